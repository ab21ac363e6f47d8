//! The receiving side: reorders arrivals, repairs holes and queues events for the subscriber.

use crate::digests::MembershipDigests;
use crate::fetch_queue::FetchQueue;
use crate::holes::Holes;
use crate::outbox::Outbox;
use crate::position::Position;
use crate::reports::{ReportSchedule, send_reports};
use listcast_directory::Context;
use listcast_group::protocol::{
    Audit, Broadcast, CursorReport, GroupStatus, Message, MissingRange, SizeClass, ToShard,
};
use listcast_group::{DEFAULT_TIMEOUT, Event, GroupName, Sequence};
use listcast_wire::{Lane, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The bound on events that the subscriber has yet to take. Past it, groups wait for their turn.
const MAX_READY_BYTES: usize = 1 << 20;
/// The bound on multicast messages that wait for a predecessor or for room. Past it, they are fetched later.
const MAX_BUFFERED_BYTES: usize = 2 << 20;
/// A group that is further behind than this fetches its messages and buffers none.
const MAX_REORDER_DISTANCE: Sequence = 8192;
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The time for which a group that was left is remembered, so that a delayed duplicate is recognized.
const SETTLED_LIFETIME: Duration = Duration::from_secs(600);

/// The state that ends with a subscription.
#[derive(Default)]
struct Subscription {
    ready: VecDeque<Event>,
    ready_bytes: usize,
    buffers: FxHashMap<GroupName, BTreeMap<Sequence, Message>>,
    buffered_bytes: usize,
    /// The groups that wait for room in `ready`, in arrival order and as a set.
    blocked_queue: VecDeque<GroupName>,
    blocked: FxHashSet<GroupName>,
    fetches: FetchQueue,
    holes: Holes,
    has_taken_event: bool,
    last_take_time: Time,
    last_ack_time: Option<Time>,
}

pub(crate) struct Inbox {
    /// Boxed, because over half of the table's slots are vacant after it has grown.
    positions: FxHashMap<GroupName, Box<Position>>,
    digests: MembershipDigests,
    subscription: Option<Box<Subscription>>,
    reports: ReportSchedule,
    /// Groups in which a leave was confirmed since the last flush.
    left_groups: Vec<GroupName>,
    settled_groups: VecDeque<(Time, GroupName)>,
    rng: SmallRng,
}

impl Inbox {
    pub fn new(random_seed: u64) -> Self {
        Self {
            positions: FxHashMap::default(),
            digests: MembershipDigests::new(),
            subscription: None,
            reports: ReportSchedule::default(),
            left_groups: Vec::new(),
            settled_groups: VecDeque::new(),
            rng: SmallRng::seed_from_u64(random_seed),
        }
    }

    pub fn subscribe(&mut self, context: &Context, cursors: Vec<(GroupName, Sequence)>) {
        self.unsubscribe();
        self.positions.retain(|_, position| {
            position.is_synchronized() || position.head > 0 || position.acked > 0 || position.has_unverified_ack()
        });
        self.positions.values_mut().for_each(|position| position.rewind(None));
        for (group, cursor) in cursors {
            self.positions.entry(group).or_default().rewind(Some(cursor));
        }
        self.subscription = Some(Box::new(Subscription { last_take_time: context.now, ..Subscription::default() }));
        for group in self.positions.keys().cloned().collect::<Vec<_>>() {
            self.resume_group(context, &group);
        }
    }

    pub fn unsubscribe(&mut self) {
        for event in self.subscription.take().into_iter().flat_map(|subscription| subscription.ready) {
            if let Event::Left { group, last_sequence, .. } = event
                && let Some(position) = self.positions.get_mut(&group)
            {
                position.restore_leave(last_sequence);
            }
        }
    }

    pub fn has_subscriber(&self) -> bool {
        self.subscription.is_some()
    }

    pub fn is_catching_up(&self) -> bool {
        self.subscription.as_ref().is_some_and(|subscription| subscription.fetches.is_window_limited())
    }

    pub fn get_group_count(&self) -> usize {
        self.positions.len()
    }

    pub fn is_sequence_known(&self, group: &GroupName, sequence: Sequence) -> bool {
        self.positions.get(group).is_some_and(|position| sequence <= position.head)
    }

    /// Records an ack for a later report. Returns false if only the shard can tell whether `sequence` exists.
    pub fn record_ack(&mut self, context: &Context, group: &GroupName, sequence: Sequence) -> bool {
        let Some(position) = self.positions.get_mut(group) else { return false };
        if sequence > position.head {
            position.set_unverified_ack(sequence, context.now + DEFAULT_TIMEOUT);
            return false;
        }
        if let Some(subscription) = &mut self.subscription {
            subscription.last_ack_time = Some(context.now);
        }
        if sequence > position.acked {
            position.acked = sequence;
            if !std::mem::replace(&mut position.is_report_scheduled, true) {
                self.reports.schedule_report(context, &mut self.rng, group.clone(), position.size_class);
            }
        }
        true
    }

    /// Records an ack that the shard has replicated.
    pub fn record_replicated_ack(&mut self, context: &Context, group: GroupName, sequence: Sequence) {
        if let Some(subscription) = &mut self.subscription {
            subscription.last_ack_time = Some(context.now);
        }
        let position = self.positions.entry(group).or_default();
        position.acked = position.acked.max(sequence);
    }

    /// Forgets an ack of a sequence that the shard does not know.
    pub fn discard_unverified_ack(&mut self, group: &GroupName) {
        if let Some(position) = self.positions.get_mut(group) {
            position.discard_unverified_ack();
        }
    }

    pub fn handle_broadcast(&mut self, context: &Context, broadcast: Broadcast) {
        match broadcast {
            Broadcast::Message { group, size_class, message } => {
                if let Some(subscription) = &mut self.subscription {
                    subscription.holes.record_arrival(context.now, &group, message.sequence);
                }
                self.handle_sequence(context, &group, size_class, message.sequence, Some(message));
            }
            Broadcast::Repair { group, size_class, messages } => {
                for message in messages {
                    self.handle_sequence(context, &group, size_class, message.sequence, Some(message));
                }
            }
            Broadcast::Head { group, size_class, sequence } => {
                self.handle_sequence(context, &group, size_class, sequence, None);
                self.schedule_report(context, &group);
            }
            Broadcast::RelayFailure { group, size_class, sequence } => {
                // The newest message may still be on its way, so it gets the usual wait.
                self.resume_group(context, &group);
                self.handle_sequence(context, &group, size_class, sequence, None);
            }
            Broadcast::Status(status) => self.handle_status(context, *status, None),
        }
    }

    /// Handles a multicast that shows that `sequence` exists, and that may carry its `message`.
    fn handle_sequence(
        &mut self,
        context: &Context,
        group: &GroupName,
        size_class: SizeClass,
        sequence: Sequence,
        mut message: Option<Message>,
    ) {
        let position = self.positions.entry(group.clone()).or_default();
        position.raise_head(context.now, sequence);
        position.size_class = size_class;
        if let Some(subscription) = &mut self.subscription {
            let has_room = subscription.release_events(group, position, &mut message);
            if let Some(message) = message
                && subscription.buffered_bytes < MAX_BUFFERED_BYTES
                && message.sequence.saturating_sub(position.delivered.max(position.acked)) <= MAX_REORDER_DISTANCE
            {
                subscription.buffer_message(group, position, message);
            }
            if has_room && !position.is_synchronized() && size_class.get_bit_count() < 8 {
                subscription.fetches.queue_fetch(group);
            } else if has_room && position.is_behind() {
                subscription.wait_for_multicast(context, &mut self.rng, group, position);
            }
        }
    }

    /// Handles a status that was pushed, or that answers a fetch together with `fetched` messages.
    pub fn handle_status(&mut self, context: &Context, status: GroupStatus, fetched: Option<Vec<Message>>) {
        let group = status.group.clone();
        let position = self.positions.entry(group.clone()).or_default();
        let (previous_delivered, was_settled) = (position.delivered, position.is_settled());
        let is_report_lost = position.acked > status.cursor
            || status
                .intervals
                .iter()
                .any(|interval| (1..=position.confirmed_leave_index).contains(&interval.leave_index));
        let previous_hash = position.get_membership_hash();
        position.apply_status(context.now, status);
        self.digests.replace_membership(&group, previous_hash, position.get_membership_hash());
        if position.is_settled() && !was_settled {
            self.settled_groups.push_back((context.now + SETTLED_LIFETIME, group.clone()));
        }
        if let (Some(subscription), Some(messages)) = (&mut self.subscription, fetched) {
            subscription.fetches.finish_fetch(&group, &messages);
            messages.into_iter().for_each(|message| subscription.buffer_message(&group, position, message));
            subscription.release_events(&group, position, &mut None);
            // An answer without progress comes from a deposed primary, so the retry must not spin.
            if position.delivered == previous_delivered && position.is_behind() {
                subscription.fetches.delay_fetch(&group, || (Sequence::MAX, context.now + FETCH_RETRY_DELAY));
                return;
            }
        }
        self.resume_group(context, &group);
        if is_report_lost {
            self.schedule_report(context, &group);
        }
    }

    /// Applies the statuses of `audit`, and returns its answer.
    pub fn handle_audit(&mut self, context: &Context, audit: Audit) -> Option<ToShard> {
        let (group, log_index) = audit.statuses.first().map(|status| (status.group.clone(), status.log_index))?;
        audit.statuses.into_iter().for_each(|status| self.handle_status(context, status, None));
        let is_digest_equal = self.digests.get_digest(&audit.hash_range) == audit.digest;
        Some(ToShard::AuditAnswer { group, log_index, is_digest_equal })
    }

    pub fn handle_redirect(&mut self, context: &Context, group: &GroupName) {
        if let Some(subscription) = &mut self.subscription
            && subscription.fetches.cancel_fetch(group)
        {
            subscription.fetches.delay_fetch(group, || (Sequence::MAX, context.now + FETCH_RETRY_DELAY));
        }
    }

    /// Releases what `group` has available, and fetches the rest without waiting for a multicast.
    fn resume_group(&mut self, context: &Context, group: &GroupName) {
        let (Some(subscription), Some(position)) = (&mut self.subscription, self.positions.get_mut(group)) else {
            return;
        };
        let has_room = subscription.release_events(group, position, &mut None);
        if position.is_behind() {
            if has_room {
                subscription.fetches.queue_fetch(group);
            }
            self.schedule_report(context, group);
        }
    }

    fn schedule_report(&mut self, context: &Context, group: &GroupName) {
        if let Some(position) = self.positions.get_mut(group)
            && !std::mem::replace(&mut position.is_report_scheduled, true)
        {
            self.reports.schedule_report(context, &mut self.rng, group.clone(), position.size_class);
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        let subscription = self.subscription.as_mut()?;
        let event = subscription.ready.pop_front()?;
        subscription.ready_bytes -= get_event_size(&event);
        subscription.has_taken_event = true;
        if let Event::Joined { group, .. } | Event::Left { group, .. } = &event
            && let Some(position) = self.positions.get_mut(group)
        {
            let count_queued = || {
                subscription.ready.iter().filter(|&queued| matches!((queued, &event), (Event::Left { last_sequence: first, .. }, Event::Left { last_sequence: second, .. }) if first == second) && queued.group() == event.group()).count()
            };
            let is_leave_confirmed = match event {
                Event::Left { last_sequence, .. } => position.handle_left_taken(last_sequence, count_queued),
                _ => position.handle_joined_taken(),
            };
            self.left_groups.extend(is_leave_confirmed.then(|| group.clone()));
        }
        Some(event)
    }

    /// Runs due timers and uses the room that the subscriber has made. `is_draining` sends every report now.
    pub fn flush(&mut self, context: &Context, outbox: &mut Outbox, is_draining: bool) {
        while let Some(group) = self.left_groups.pop() {
            self.schedule_report(context, &group);
        }
        while let Some(group) = self.subscription.as_mut().and_then(|subscription| subscription.pop_blocked_group()) {
            self.resume_group(context, &group);
        }
        self.run_fetches(context, outbox);
        let (horizon, lane) = if is_draining { (Time(u64::MAX), Lane::Data) } else { (context.now, Lane::Unreliable) };
        while let Some(groups) = self.reports.batches.pop_due(horizon) {
            let reports = groups.into_iter().filter_map(|group| self.create_report(context, group)).collect();
            send_reports(context, outbox, lane, reports);
        }
        while let Some((_, group)) = self.settled_groups.pop_front_if(|(expiry, _)| *expiry <= context.now) {
            if self.positions.get(&group).is_some_and(|position| position.is_settled()) {
                self.positions.remove(&group);
            }
        }
    }

    fn run_fetches(&mut self, context: &Context, outbox: &mut Outbox) {
        let Some(subscription) = &mut self.subscription else { return };
        if std::mem::take(&mut subscription.has_taken_event) {
            subscription.last_take_time = context.now;
        }
        while let Some((group, awaited)) = subscription.fetches.pop_due(context.now) {
            let Some(position) = self.positions.get(&group).filter(|position| position.is_behind()) else { continue };
            // A large group's fetch may be answered by a multicast, and its members must not all retry at once.
            let is_backing_off = awaited == Sequence::MAX && position.size_class.is_large();
            if is_backing_off || (position.delivered >= awaited && position.is_synchronized()) {
                subscription.wait_for_multicast(context, &mut self.rng, &group, position);
            } else {
                subscription.fetches.queue_fetch(&group);
            }
        }
        let count_missing = |group: &GroupName| {
            self.positions.get(group).map_or(0, |position| position.head.saturating_sub(position.delivered))
        };
        while subscription.has_room_for_fetch()
            && let Some((group, max_bytes)) = subscription.fetches.start_fetch(context, count_missing)
        {
            match (self.positions.get(&group), outbox.find_primary(context, &group)) {
                (Some(position), Some(primary)) if !subscription.blocked.contains(&group) => {
                    let after = position.is_synchronized().then_some(position.delivered);
                    let (is_sample, lane) = subscription.holes.record_fetch(context.now, &group, position);
                    let missing = position.needs_only_messages().then(|| MissingRange {
                        last_sequence: subscription.find_last_missing(&group, position),
                        is_sample,
                    });
                    outbox.statistics.fetch_count += 1;
                    outbox.send_to_shard(primary, lane, ToShard::Fetch { group, after, max_bytes, missing });
                }
                _ => {
                    subscription.fetches.cancel_fetch(&group);
                    subscription.fetches.delay_fetch(&group, || (Sequence::MAX, context.now + FETCH_RETRY_DELAY * 2));
                }
            }
        }
    }

    fn create_report(&mut self, context: &Context, group: GroupName) -> Option<CursorReport> {
        let position = self.positions.get_mut(&group)?;
        position.is_report_scheduled = false;
        let is_recent = |time: Time| context.now - time < context.directory.settings().retention / 2;
        let is_progressing = self.subscription.as_ref().is_some_and(|subscription| {
            subscription.last_ack_time.is_some_and(is_recent)
                || (position.is_behind() && is_recent(subscription.last_take_time))
        });
        let Position { acked: cursor, confirmed_leave_index, .. } = **position;
        Some(CursorReport { group, cursor, confirmed_leave_index, is_progressing })
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let fetch_timeout = self.subscription.as_ref().and_then(|subscription| subscription.fetches.poll_timeout());
        fetch_timeout.into_iter().chain(self.reports.batches.get_earliest()).min()
    }
}

impl Subscription {
    /// Moves the available events of `group` to `ready`, using `arrival` if it is in order. Returns false if the room
    /// ran out first; the group then resumes when its turn comes.
    fn release_events(&mut self, group: &GroupName, position: &mut Position, arrival: &mut Option<Message>) -> bool {
        let mut buffer = self.buffers.get_mut(group);
        let has_room = loop {
            if self.ready_bytes >= MAX_READY_BYTES {
                break false;
            }
            let take_message = |sequence: Sequence| {
                arrival.take_if(|message| message.sequence == sequence).or_else(|| {
                    buffer.as_mut()?.remove(&sequence).inspect(|message| self.buffered_bytes -= message.get_size())
                })
            };
            let Some(event) = position.pop_event(group, take_message) else { break true };
            self.ready_bytes += get_event_size(&event);
            self.ready.push_back(event);
        };
        if let Some(buffer) = buffer {
            while let Some(first) = buffer.first_entry().filter(|first| *first.key() <= position.delivered) {
                self.buffered_bytes -= first.remove().get_size();
            }
            if buffer.is_empty() {
                self.buffers.remove(group);
            }
        }
        if !position.is_behind() {
            self.fetches.cancel_fetch(group);
            self.holes.close_hole(group);
        }
        if !has_room && self.blocked.insert(group.clone()) {
            self.blocked_queue.push_back(group.clone());
        }
        has_room
    }

    fn wait_for_multicast(&mut self, context: &Context, rng: &mut SmallRng, group: &GroupName, position: &Position) {
        self.fetches.delay_fetch(group, || self.holes.schedule_fetch(context, rng, group, position));
    }

    /// Returns the highest known sequence that is not buffered.
    fn find_last_missing(&self, group: &GroupName, position: &Position) -> Sequence {
        let buffered = self.buffers.get(group).into_iter().flat_map(|buffer| buffer.keys().rev());
        let top_count =
            buffered.zip((1..=position.head).rev()).take_while(|(found, expected)| *found == expected).count();
        position.head - top_count as u64
    }

    fn buffer_message(&mut self, group: &GroupName, position: &Position, message: Message) {
        if message.sequence > position.delivered {
            self.buffered_bytes += message.get_size();
            let replaced = self.buffers.entry(group.clone()).or_default().insert(message.sequence, message);
            self.buffered_bytes -= replaced.map_or(0, |message| message.get_size());
        }
    }

    /// The answers of blocked groups are released before more are fetched. Other buffered messages wait for a fetch.
    fn has_room_for_fetch(&self) -> bool {
        self.ready_bytes < MAX_READY_BYTES && (self.buffered_bytes < MAX_BUFFERED_BYTES || self.blocked.is_empty())
    }

    fn pop_blocked_group(&mut self) -> Option<GroupName> {
        let has_room = self.ready_bytes < MAX_READY_BYTES / 2;
        self.blocked_queue.pop_front_if(|_| has_room).inspect(|group| _ = self.blocked.remove(group))
    }
}

fn get_event_size(event: &Event) -> usize {
    size_of::<Event>() + if let Event::Message { payload, .. } = event { payload.len() } else { 0 }
}
