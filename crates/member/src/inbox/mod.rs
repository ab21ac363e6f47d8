//! The receiving side. An in-order message goes straight to the sink. Every other input only changes a membership and
//! marks it; [`Inbox::flush`] then delivers what it can, and fetches the rest.

mod absence;
mod acks;
mod buffers;
mod deletions;
mod events;
mod fetches;
mod idleness;
mod lag;
mod membership;
mod read_progress;
mod reports;
mod skips;
mod spool;
mod table;
mod team_acks;
mod transients;
mod waits;

pub use absence::AbsenceState;
pub use acks::{AckSource, UnsavedAck};
pub use spool::{BlockId, MemorySpool, Spool};

use crate::outbox::Outbox;
use buffers::Origin;
use bytes::Bytes;
use listcast_directory::Context;
use listcast_group::delivery::{Broadcast, GroupStatus, MessageBatch, MulticastMessage, ReportMode};
use listcast_group::protocol::Message;
use listcast_group::{EventRef, EventSink, GroupName, OperationError, Position, Sequence, SubscriberId};
use listcast_wire::Time;
use listcast_wire::timing::{self, Stage};
use membership::CursorState;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use table::Key;

/// The cursors of unknown groups whose check one flush starts, and the number of groups with fetches at which none starts.
const CURSOR_STEP_COUNT: usize = 2048;
const MAX_CURSOR_FETCH_COUNT: usize = 1 << 15;

/// A result of the receiving side that is not an event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The result of [`crate::Member::flush_acks`].
    AcksFlushed {
        /// The token of that call.
        token: u64,
        /// Whether every earlier ack is replicated.
        result: Result<(), OperationError>,
    },
    /// An ack was beyond the group's last message, or its token was revoked. It has had no effect.
    AckRefused {
        /// Who gave it.
        subscriber: SubscriberId,
        /// Its group.
        group: GroupName,
        /// Its sequence.
        sequence: Sequence,
        /// The cause.
        error: OperationError,
    },
    /// A cursor was beyond its group's last message, so the driver must end the subscriber that gave it.
    SubscriptionFailed {
        /// Who gave it.
        subscriber: SubscriberId,
        /// Its group.
        group: GroupName,
        /// The cause.
        error: OperationError,
    },
}

#[derive(Clone, Copy)]
struct Subscriber {
    id: SubscriberId,
    /// Whether the sink has refused an event, and the driver has not resumed the subscriber since. It stays set in a drain.
    is_full: bool,
}

pub(crate) struct Inbox {
    table: table::MembershipTable,
    subscriber: Option<Subscriber>,
    /// Whether there has been one. A process that nobody reads from keeps no messages.
    has_subscribed: bool,
    /// When a subscriber last acknowledged something, or got an event of a group in which it was caught up.
    activity_time: Option<Time>,
    holders: idleness::HolderActivity,
    backpressure: idleness::Backpressure,
    read_progress: read_progress::ReadProgress,
    /// Since when the subscription has lacked the next message of each group that is incomplete.
    wait_start_times: FxHashMap<Key, Time>,
    pub absence: AbsenceState,
    /// The memberships that an input has changed since the last flush.
    changed: VecDeque<Key>,
    /// The groups that this process knows only from the subscription's cursors. Nothing of them waits for delivery, so they are
    /// checked behind all other work.
    unchecked_cursors: VecDeque<Key>,
    /// Set if the last flush has left work for the next.
    resume_time: Option<Time>,
    reports: reports::ReportQueue,
    blocked: events::BlockedGroups,
    buffers: buffers::MessageBuffers,
    fetches: fetches::FetchQueue,
    acks: acks::UnsavedAcks,
    waits: waits::AckWaits,
    lag: lag::LagSamples,
    replay_filter: transients::ReplayFilter,
    pub notices: VecDeque<Notice>,
    /// That of the last directory.
    recovery_id: Option<skips::RecoveryId>,
    rng: SmallRng,
}

/// Returns the interval between the repetitions that are sent reliably, so that the transport finds a detour. The
/// retransmissions of thousands of members would keep a slow primary overloaded.
fn get_reliable_stride(context: &Context) -> u32 {
    (context.directory.live_peer_count() as u32 / 128).clamp(1, 4)
}

/// Returns whether `status` is from a primary that has yet to skip to the floor of the last accepted loss.
fn precedes_accepted_loss(context: &Context, status: &GroupStatus) -> bool {
    status.log_index < context.directory.get_index_floor()
}

impl Inbox {
    pub fn new(random_seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(random_seed);
        Self {
            table: Default::default(),
            subscriber: None,
            has_subscribed: false,
            activity_time: None,
            holders: Default::default(),
            backpressure: Default::default(),
            read_progress: Default::default(),
            wait_start_times: FxHashMap::default(),
            absence: AbsenceState::default(),
            changed: VecDeque::new(),
            unchecked_cursors: VecDeque::new(),
            resume_time: None,
            reports: reports::ReportQueue::new(rng.random()),
            blocked: Default::default(),
            buffers: Default::default(),
            fetches: Default::default(),
            acks: Default::default(),
            waits: Default::default(),
            lag: Default::default(),
            replay_filter: Default::default(),
            notices: VecDeque::new(),
            recovery_id: None,
            rng,
        }
    }

    /// Delivers the groups that start with `prefix` again, after `cursors` or else their acks. Other groups go on.
    pub fn subscribe(&mut self, id: SubscriberId, prefix: &str, cursors: Vec<(GroupName, Sequence)>) {
        if prefix.is_empty() || self.subscriber.is_none_or(|subscriber| subscriber.id != id) {
            self.replace_subscriber(Some(Subscriber { id, is_full: self.acks.is_draining }));
        } else {
            self.rewind_groups(prefix);
            self.resume_subscriber(id);
        }
        self.has_subscribed = true;
        for (key, membership) in
            self.table.entries.iter_mut().filter(|(_, next)| next.name.as_str().starts_with(prefix))
        {
            // Kept messages may have been purged since they arrived.
            if self.buffers.has_messages(key) {
                membership.update_rare_fields(|fields| fields.is_outdated = true);
            }
        }
        self.table.reserve_entries(cursors.len().saturating_sub(self.table.entries.len()));
        for (group, cursor) in cursors {
            let key = self.table.find_or_insert_key(&group);
            self.table.entries[key].rewind(Some(cursor));
            if !self.table.entries[key].is_changed {
                self.unchecked_cursors.push_back(key);
            }
        }
    }

    /// Forgets what the groups that start with `prefix` have delivered, and their cursors.
    fn rewind_groups(&mut self, prefix: &str) {
        let entries = self.table.entries.iter().filter(|(_, membership)| membership.name.as_str().starts_with(prefix));
        for key in Vec::from_iter(entries.map(|(key, _)| key)) {
            // A value of a compact group may have been replaced since it arrived.
            self.buffers.discard_through(key, u64::MAX);
            self.fetches.cancel_fetch(key);
            self.table.entries[key].rewind(None);
            self.mark_changed(key);
        }
    }

    pub fn unsubscribe(&mut self, id: SubscriberId) {
        if self.subscriber.is_some_and(|subscriber| subscriber.id == id) {
            self.replace_subscriber(None);
        }
    }

    fn replace_subscriber(&mut self, subscriber: Option<Subscriber>) {
        (self.subscriber, self.blocked, self.unchecked_cursors) = (subscriber, Default::default(), VecDeque::new());
        (self.holders, self.backpressure.ack_time, self.read_progress) = Default::default();
        self.buffers.discard_values();
        self.fetches.cancel_all();
        self.changed.clear();
        for (key, membership) in &mut self.table.entries {
            membership.rewind(None);
            (membership.is_streaming, membership.blocked_queue, membership.is_changed) = (false, None, true);
            self.changed.push_back(key);
        }
        // This is the order of the rows on the shards' disks.
        self.changed.make_contiguous().sort_by_cached_key(|&key| self.table.entries[key].name.get_hash());
    }

    pub fn resume_subscriber(&mut self, id: SubscriberId) {
        if let Some(subscriber) = self.subscriber.as_mut().filter(|subscriber| subscriber.id == id) {
            subscriber.is_full = self.acks.is_draining;
        }
    }

    pub fn has_subscriber(&self) -> bool {
        self.subscriber.is_some()
    }

    pub fn set_spool(&mut self, spool: Box<dyn Spool>) {
        assert!(self.buffers.spool.replace(spool).is_none(), "a member has one spool");
    }

    /// Returns the size of the messages that wait in memory, and of those in the spool.
    pub fn get_buffered_bytes(&self) -> (usize, usize) {
        (self.buffers.get_resident_bytes(), self.buffers.get_spooled_bytes())
    }

    /// Panics if the buffers or the fetches are inconsistent. It holds after each flush.
    pub fn check_invariants(&self) {
        self.buffers.check_invariants();
        self.fetches.check_invariants();
        self.check_ack_invariants();
        self.check_deletion_invariant();
    }

    pub fn get_oldest_unacknowledged_time(&self) -> Option<Time> {
        self.lag.get_oldest_time()
    }

    pub fn get_group_count(&self) -> usize {
        self.table.entries.len()
    }

    pub fn prefetch_memberships<'a>(&self, groups: impl Iterator<Item = &'a str>) {
        self.table.prefetch_memberships(groups);
    }

    fn mark_changed(&mut self, key: Key) {
        let membership = &mut self.table.entries[key];
        membership.is_streaming = false;
        if !std::mem::replace(&mut membership.is_changed, true) {
            self.changed.push_back(key);
        }
    }

    /// Holds back the group's deliveries until a fetch that starts now is answered.
    fn require_current_status(&mut self, key: Key) {
        self.table.entries[key].update_rare_fields(|fields| fields.is_outdated = true);
        self.fetches.cancel_fetch(key);
        self.mark_changed(key);
    }

    #[inline]
    pub fn handle_broadcast(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sink: &mut dyn EventSink,
        broadcast: Broadcast,
    ) -> bool {
        if let Broadcast::Message(message) = &broadcast {
            timing::record_stage(Stage::MulticastRead, message.payload);
        }
        self.blocked.multicast_time = Some(context.now);
        let is_period_running = self.reports.poll_timeout().is_some() && !self.reports.is_due(context.now);
        match broadcast {
            Broadcast::Message(message) if self.try_deliver_message(context, sink, &message) => {
                outbox.statistics.delivery_count += 1;
                !is_period_running
            }
            Broadcast::Transient(message) => {
                let is_delivered = self.deliver_transient(context, sink, message);
                outbox.statistics.transient_delivery_count += u64::from(is_delivered);
                outbox.statistics.transient_drop_count += u64::from(!is_delivered);
                false
            }
            broadcast => {
                self.record_broadcast(context, broadcast);
                true
            }
        }
    }

    /// Writes `message` to the sink if it is the subscription's next event.
    #[inline]
    fn try_deliver_message(&mut self, context: &Context, sink: &mut dyn EventSink, message: &MulticastMessage) -> bool {
        let &MulticastMessage { group, size_class, sequence, sender, key: message_key, payload, saved_at_ms, .. } =
            message;
        let (Some(subscriber), Some(key)) = (&mut self.subscriber, self.table.find_key(group)) else { return false };
        let membership = &mut self.table.entries[key];
        if subscriber.is_full || !membership.is_streaming || membership.head.checked_add(1) != Some(sequence) {
            return false;
        }
        let payload = listcast_group::headers::strip_headers(sender, payload);
        let event =
            EventRef::Message { group, sequence, sender, key: message_key, payload, saved_at_ms, is_deleted: false };
        if !sink.push_event(subscriber.id, event) {
            subscriber.is_full = !sink.accepts_other_groups();
            return false;
        }
        timing::record_stage(Stage::Delivered, payload);
        (membership.head, membership.delivered) = (sequence, Position::from_sequence(sequence));
        membership.size_class = size_class;
        if membership.await_ack(context.now) {
            self.activity_time = Some(context.now);
        }
        self.reports.queue_report(context, key, membership);
        true
    }

    #[cold]
    fn record_broadcast(&mut self, context: &Context, broadcast: Broadcast) {
        match broadcast {
            Broadcast::Message(message) => self.record_message(context, message),
            Broadcast::ForEdges(_) | Broadcast::Transient(_) => {}
            Broadcast::Repair(group, batch) => {
                let key = self.record_sequence(context, &group, batch.through);
                self.handle_repair(context, key, batch);
            }
            Broadcast::Head { group, size_class, sequence, report_mode } => {
                let key = self.record_sequence(context, &group, sequence);
                let membership = &mut self.table.entries[key];
                membership.expect_membership();
                membership.update_rare_fields(|fields| fields.is_polled |= report_mode == ReportMode::Direct);
                membership.report_mode = membership.report_mode.max(Some(report_mode));
                membership.size_class = size_class;
            }
            Broadcast::Status(status, size_class) => {
                let key = self.table.find_or_insert_key(&status.group);
                self.table.entries[key].size_class = size_class;
                self.handle_status(context, *status);
            }
        }
    }

    fn record_message(&mut self, context: &Context, message: MulticastMessage) {
        let MulticastMessage { size_class, behind_mask, sequence, sender, payload, saved_at_ms, .. } = message;
        let (Ok(group), Some(after)) = (message.group.parse(), sequence.checked_sub(1)) else { return };
        let key = self.record_sequence(context, &group, sequence);
        let membership = &mut self.table.entries[key];
        membership.size_class = size_class;
        if sequence <= membership.announced_sequence && !size_class.is_large() {
            self.record_late_multicast(context.now, key, sequence);
        }
        if !self.table.entries[key].has_status()
            && !behind_mask.contains(context.local.index)
            && sequence > self.table.get_watermark(context.directory, key).sequence
            && self.table.find_leave(key).is_none()
        {
            self.table.entries[key].infer_status(sequence);
            self.verify_inputs(context, key, false);
        }
        let (message_key, payload) = (message.key.map(str::to_owned), Bytes::copy_from_slice(payload));
        let message = Message { sequence, sender, key: message_key, payload, saved_at_ms, is_deleted: false };
        self.buffer_multicast(key, MessageBatch { after, through: sequence, messages: vec![message] });
    }

    fn record_sequence(&mut self, context: &Context, group: &GroupName, sequence: Sequence) -> Key {
        let key = self.table.find_or_insert_key(group);
        self.table.entries[key].raise_head(sequence);
        self.reports.queue_report(context, key, &mut self.table.entries[key]);
        self.mark_changed(key);
        key
    }

    /// Returns whether the primary should omit this member from a group's multicasts. That ends once all that the group lacks is
    /// requested, so that it can become current.
    fn declines_multicasts(&self, key: Key) -> bool {
        (self.buffers.is_full() || self.fetches.is_crowded_out(key)) && self.fetches.is_queued(key)
    }

    fn buffer_multicast(&mut self, key: Key, batch: MessageBatch) {
        // Full buffers must take the message that they wait for.
        let is_next = self.table.entries[key].find_owed_range(0).is_some_and(|(first, _)| batch.after < first);
        let has_room = match buffers::has_values(&batch) {
            true => self.subscriber.is_some() && self.buffers.has_room_for_values(),
            false => !self.buffers.is_full() || (self.buffers.has_reserve() && !self.fetches.is_queued(key)),
        };
        if has_room || (is_next && self.subscriber.is_some_and(|subscriber| !subscriber.is_full)) {
            self.buffer_batch(key, batch, Origin::Multicast);
        }
    }

    fn buffer_batch(&mut self, key: Key, mut batch: MessageBatch, origin: Origin) {
        if self.has_subscribed {
            self.erase_listed_payloads(key, &mut batch);
            self.buffers.insert_batch(key, self.table.entries[key].delivered.sequence, batch, origin);
        }
    }

    /// Handles a status that the primary has sent because it lacks a report.
    pub fn handle_status(&mut self, context: &Context, status: GroupStatus) {
        if precedes_accepted_loss(context, &status) {
            return;
        }
        let key = self.table.find_or_insert_key(&status.group);
        let (received, last_sequence) = (self.table.entries[key].get_received(), status.last_sequence);
        if self.table.entries[key].has_status()
            || status.log_index > self.table.get_watermark(context.directory, key).log_index
        {
            self.adopt_status(key, status);
        }
        let membership = &mut self.table.entries[key];
        membership.announced_sequence = membership.announced_sequence.max(last_sequence);
        self.reports.queue_report(context, key, membership);
        if membership.has_status() && membership.get_received() == received {
            membership.report_mode = membership.report_mode.max(Some(ReportMode::Direct));
        }
        self.verify_inputs(context, key, false);
    }

    /// Checks the application's cursor and ack against a new status. `is_status_current` says that the status was taken
    /// after the subscription started.
    fn verify_inputs(&mut self, context: &Context, key: Key, is_status_current: bool) {
        self.mark_changed(key);
        self.table.entries[key].verify_cursor(is_status_current);
        self.verify_acks(context, key);
        self.verify_read_position(key);
        let membership = &self.table.entries[key];
        let (cursor, head) = (membership.delivered.sequence, membership.get_sequence_bound());
        let is_beyond_head = cursor > head && membership.find_skipped_range(cursor).is_none();
        if is_status_current && membership.cursor_state == CursorState::Unverified && is_beyond_head {
            self.refuse_cursor(key, head);
        }
    }

    /// Delivers what the inputs and the sink's room allow, and sends the fetches and reports that are due.
    #[inline]
    pub fn flush(&mut self, context: &Context, outbox: &mut Outbox, sink: &mut dyn EventSink) {
        self.update_holder_activity(context.now, sink);
        self.read_progress.update_positions(&self.table, sink);
        if self.reports.is_due(context.now) {
            self.send_reports(context, outbox, sink);
        }
        self.absence.send_acks(context, outbox);
        self.confirm_late_acks(context.now);
        if self.acks.is_draining || !self.waits.is_empty() {
            self.advance_waits(context.now);
        }
        self.resume_time = None;
        if !self.unchecked_cursors.is_empty() {
            self.check_cursors(context.now);
        }
        if !self.changed.is_empty() || !self.blocked.is_empty() {
            self.deliver_events(context, outbox, sink);
        }
        let is_full = self.subscriber.is_some_and(|subscriber| subscriber.is_full) && !self.acks.is_draining;
        self.backpressure.update_state(context.now, is_full);
        if !self.buffers.is_empty() {
            self.advance_spool(context.now);
        }
        if !self.fetches.is_empty() {
            self.send_fetches(context, outbox, sink);
        }
    }

    fn check_cursors(&mut self, now: Time) {
        if self.fetches.get_group_count() < MAX_CURSOR_FETCH_COUNT {
            for _ in 0..CURSOR_STEP_COUNT {
                let Some(key) = self.unchecked_cursors.pop_front() else {
                    return self.unchecked_cursors.shrink_to_fit();
                };
                self.mark_changed_if_present(key);
            }
            self.resume_time = Some(now);
        }
    }

    fn advance_spool(&mut self, now: Time) {
        self.buffers.release_memory();
        self.buffers.start_reads(self.subscriber.is_some_and(|subscriber| subscriber.is_full));
        while let Some(key) = self.buffers.poll_read() {
            self.mark_changed_if_present(key);
            self.resume_time = Some(now);
        }
        for key in self.buffers.expire_reads(now) {
            self.mark_changed_if_present(key);
            self.resume_time = Some(now);
        }
    }

    fn mark_changed_if_present(&mut self, key: Key) {
        if self.table.entries.contains(key) {
            self.mark_changed(key);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        [self.reports.poll_timeout(), self.fetches.poll_timeout(), self.acks.poll_timeout(), self.blocked.resume_time]
            .into_iter()
            .flatten()
            .chain(self.absence.poll_timeout())
            .chain(self.waits.poll_timeout())
            .chain(self.buffers.poll_timeout())
            .chain(self.resume_time)
            .min()
    }
}
