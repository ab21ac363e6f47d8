//! One connection's part in one group. [`Stream::advance`] compares what the record, the group and the device have with
//! what they should have, and takes the next step, so a later owner continues wherever an earlier one has stopped.

mod delivery;
mod requests;
mod values;

use crate::connection::Link;
use crate::outbox::{Caller, Timer};
use crate::subject::{PrefixHash, hash_pattern_prefix};
use crate::{Delivery, DeliveryId, OpenGroup};
use listcast_directory::Context;
use listcast_group::delivery::GroupStatus;
use listcast_group::device::{DeviceAck, DeviceAction, Filter, FilterEnd};
use listcast_group::edge::FromEdge;
use listcast_group::{GroupName, Operation, OperationError, Response, Sequence};
use listcast_wire::Time;
pub(crate) use requests::Change;
use requests::PendingChange;
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Duration;
use values::{UnacknowledgedRead, ValueRead};

/// The acks of this time share one call per group.
pub(crate) const ACK_DELAY: Duration = Duration::from_millis(250);

/// A stream that waits for its turn reports that this often per retention period.
const REPORT_COUNT: u32 = 16;

/// The call that a stream waits for.
enum StreamCall {
    /// Writes the group's entry in the record.
    SetFilters(Option<Vec<Filter>>),
    Join,
    Rejoin,
    Suspend,
    Mark,
    ReadValues,
    /// Reads the first page of the pending subscribe.
    ReadFirstValues,
    /// Asks whether a value of the page that has waited is deleted.
    CheckValues,
    /// Has the deliveries of the messages.
    FindDeleted(Vec<DeliveryId>),
    Leave,
    Ack(Sequence),
}

/// How far the device is told of a forced end of its membership.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Removal {
    #[default]
    None,
    /// Has the last sequence of the membership.
    Delivered(Option<Sequence>),
    Acknowledged,
}

pub(crate) struct Stream {
    group: GroupName,
    /// The group's entry in the record.
    filters: Option<Vec<Filter>>,
    /// The prefixes of the filters, under which the stream is a listener of its route. It is empty without a route.
    prefixes: SmallVec<[PrefixHash; 2]>,
    /// Whether the device is known to be no member.
    has_left: bool,
    /// Whether the device has acknowledged all that the last filters were owed.
    has_completed_filters: bool,
    /// Whether a message may have been deleted since its delivery.
    needs_deletion_check: bool,
    /// Whether its membership is known to have ended after its last filter, while it is still owed messages.
    is_suspended: bool,
    changes: VecDeque<PendingChange>,
    value_reads: VecDeque<ValueRead>,
    unacknowledged_reads: Vec<UnacknowledgedRead>,
    call: Option<StreamCall>,
    attach_id: Option<u64>,
    status: Option<Box<GroupStatus>>,
    /// The cached messages up to this one must be dropped, because they may have been deleted.
    outdated_sequence: Sequence,
    /// The last sequence that is delivered or matches no filter, the last that needs no further ack, and the last of
    /// those that the shard has confirmed.
    delivered: Sequence,
    acknowledged: Sequence,
    saved: Sequence,
    unacknowledged_count: u32,
    /// The group's retention period, as of the last attach, or 0.
    retention_millis: u64,
    /// When the device has last acknowledged a delivery of the stream, or the stream has reported a wait.
    progress_time: Time,
    removal: Removal,
    /// Whether the stream waits in its connection's queue for room in the window.
    pub is_blocked: bool,
    /// The deliveries of earlier connections that the device holds, until the stream has passed them.
    pub open_group: Option<Box<OpenGroup>>,
}

impl Stream {
    pub fn new(group: GroupName) -> Self {
        Self {
            group,
            filters: None,
            prefixes: SmallVec::new(),
            has_left: false,
            has_completed_filters: false,
            needs_deletion_check: false,
            unacknowledged_reads: Vec::new(),
            is_suspended: false,
            changes: VecDeque::new(),
            value_reads: VecDeque::new(),
            call: None,
            attach_id: None,
            status: None,
            outdated_sequence: 0,
            delivered: 0,
            acknowledged: 0,
            saved: 0,
            unacknowledged_count: 0,
            retention_millis: 0,
            progress_time: Time(0),
            removal: Removal::None,
            is_blocked: false,
            open_group: None,
        }
    }

    /// Takes the group's entry from the claimed record.
    pub fn load_filters(&mut self, filters: Vec<Filter>) {
        self.value_reads = ValueRead::list_inherited(&filters);
        self.filters = Some(filters);
    }

    pub fn get_filters(&self) -> &[Filter] {
        self.filters.as_deref().unwrap_or_default()
    }

    /// Returns the last sequence that a filter can match. It is `None` if no filter needs the membership.
    fn find_last_sequence(&self) -> Option<Sequence> {
        self.get_filters().iter().filter_map(Filter::get_last_sequence).max()
    }

    /// Returns whether the filters need only the messages that exist already, and the group can know that.
    fn can_suspend(&self, link: &Link) -> bool {
        self.find_last_sequence().is_some_and(|last| last < Sequence::MAX)
            && link.context.directory.is_version_6_active()
    }

    /// Returns the last sequence of the notice that the record has in place of the filters of an earlier membership.
    fn find_stored_removal(&self) -> Option<Option<Sequence>> {
        self.get_filters().iter().find_map(|filter| match filter.end {
            Some(FilterEnd::Removed(last_sequence)) => Some(last_sequence),
            _ => None,
        })
    }

    /// Returns whether `filter` has ended, and is owed nothing more.
    fn is_complete(&self, filter: &Filter) -> bool {
        filter.get_last_sequence().is_some_and(|last| last <= self.acknowledged || last < filter.first_sequence)
    }

    fn has_complete_filter(&self) -> bool {
        self.get_filters().iter().any(|filter| self.is_complete(filter))
    }

    pub fn get_change_count(&self) -> usize {
        self.changes.len()
    }

    /// Returns the sequence after which the stream needs messages.
    pub fn get_delivered(&self) -> Sequence {
        self.delivered
    }

    /// Returns the cursor, unless the shard has confirmed it. A complete filter leaves the record first, because an ack
    /// can end its membership, which a later owner would take for a dropped one.
    pub fn find_unsaved_cursor(&self) -> Option<Sequence> {
        (self.acknowledged > self.saved && self.find_last_sequence().is_some() && !self.has_complete_filter())
            .then_some(self.acknowledged)
    }

    pub fn mark_saved(&mut self, sequence: Sequence) {
        self.saved = self.saved.max(sequence);
    }

    /// Returns whether the connection needs the stream no more.
    pub fn is_finished(&self, is_closing: bool) -> bool {
        let is_saved = self.find_unsaved_cursor().is_none() && !self.has_acknowledged_read();
        let is_settled = is_closing && !self.get_filters().is_empty() && is_saved;
        let is_gone =
            self.filters.is_none() && self.changes.is_empty() && (is_closing || self.unacknowledged_count == 0);
        self.call.is_none() && (is_settled || is_gone)
    }

    fn start_call(&mut self, link: &mut Link, call: StreamCall, name: &GroupName, operation: Operation) {
        link.shared.outbox.start_call(Caller::Stream(link.id, self.group.clone()), name, operation, true);
        self.call = Some(call);
    }

    fn call_group(&mut self, link: &mut Link, call: StreamCall, action: DeviceAction) {
        self.start_call(link, call, &self.group.clone(), link.identity.create_operation(action));
    }

    fn save_filters(&mut self, link: &mut Link, filters: Option<Vec<Filter>>) {
        // Before protocol version 6, only this connection knows of the filters that have ended.
        let is_stored = |filter: &&Filter| filter.end.is_none() || link.context.directory.is_version_6_active();
        let stored = filters.as_ref().map(|filters| filters.iter().filter(is_stored).cloned().collect());
        let operation = link.identity.create_operation(DeviceAction::SetFilters(self.group.clone(), stored));
        self.start_call(link, StreamCall::SetFilters(filters), &link.identity.session, operation);
    }

    /// Saves the filters for which `is_kept` holds, with `added`, and without those that are complete.
    fn replace_filters(&mut self, link: &mut Link, is_kept: impl Fn(&Filter) -> bool, added: Vec<Filter>) {
        let is_completed = |filter: &Filter| self.is_complete(filter);
        self.has_completed_filters = self.get_filters().iter().filter(|filter| !is_kept(filter)).count()
            == usize::from(added.last().is_some_and(is_completed));
        let filters = self.get_filters().iter().filter(|filter| is_kept(filter)).cloned().chain(added);
        self.save_filters(link, Some(filters.filter(|filter| !self.is_complete(filter)).collect()));
    }

    fn remove_listeners(&mut self, link: &mut Link) {
        if let Some(route) = link.shared.routes.get_route_mut(&self.group) {
            self.prefixes.drain(..).for_each(|hash| _ = route.listeners.remove(&(hash, link.id)));
        }
    }

    /// Must follow each attach, and each change of the filters.
    fn update_listeners(&mut self, link: &mut Link) {
        self.remove_listeners(link);
        let route = link.shared.routes.get_route_mut(&self.group);
        if let Some(route) = route.filter(|route| route.connections.contains(&link.id)) {
            let hashes = self.get_filters().iter().map(|filter| hash_pattern_prefix(&filter.pattern));
            self.prefixes = hashes.filter(|&hash| route.listeners.insert((hash, link.id))).collect();
        }
    }

    /// Ends the stream's route, and forgets its status.
    pub fn detach(&mut self, link: &mut Link) {
        self.remove_listeners(link);
        self.status = None;
        link.shared.routes.detach(&mut link.shared.outbox, link.id, &self.group, self.attach_id.take());
    }

    /// Drops what only the device waits for, because its connection is closing.
    pub fn abandon_device(&mut self, link: &mut Link) {
        self.changes.clear();
        self.value_reads.clear();
        self.detach(link);
    }

    pub fn advance(&mut self, link: &mut Link) {
        while self.call.is_none() && self.take_step(link) {
            self.finish_repetitions(link);
        }
        self.finish_repetitions(link);
    }

    /// Returns whether a further step may be possible.
    fn take_step(&mut self, link: &mut Link) -> bool {
        if self.continue_removal(link) || self.check_deletions(link) || self.deliver_values(link) {
            return true;
        }
        if self.has_complete_filter() {
            self.replace_filters(link, |_| true, Vec::new());
        } else if self.has_acknowledged_read() {
            self.save_acknowledged_reads(link);
            return true;
        } else if !self.is_suspended && self.can_suspend(link) && self.is_suspension_next(link) {
            self.call_group(link, StreamCall::Suspend, DeviceAction::Suspend);
        } else if self.is_removal_unstored() && link.is_serving {
            // The filters are still those of the ended membership, so no change can start.
        } else if !self.changes.is_empty() {
            return self.continue_change(link);
        } else if self.filters.as_ref().is_some_and(Vec::is_empty) {
            match self.has_left {
                // The receipts of the group would otherwise count the device's last messages as missed.
                false if self.has_completed_filters && link.context.directory.is_version_6_active() => {
                    self.call_group(link, StreamCall::Leave, DeviceAction::LeaveAcknowledged);
                }
                false if self.acknowledged > self.saved => self.save_cursor(link),
                false => self.call_group(link, StreamCall::Leave, DeviceAction::Leave),
                true => self.save_filters(link, None),
            }
        } else if link.is_serving {
            return self.deliver_through(link, Sequence::MAX);
        } else if self.find_unsaved_cursor().is_some() {
            self.save_cursor(link);
        }
        false
    }

    fn save_cursor(&mut self, link: &mut Link) {
        let sequence = self.acknowledged;
        let ack = DeviceAck { device: link.identity.device, epoch: link.identity.epoch, sequence };
        self.start_call(link, StreamCall::Ack(sequence), &self.group.clone(), Operation::DeviceAcks(vec![ack]));
    }

    fn is_removal_unstored(&self) -> bool {
        self.removal != Removal::None && self.find_stored_removal().is_none()
    }

    /// Replaces the filters by the notice of their removal, which then ends no filter that is added later.
    fn store_removal(&mut self, link: &mut Link, last_sequence: Option<Sequence>) {
        let end = Some(FilterEnd::Removed(last_sequence));
        let notice = Filter { pattern: String::new(), options: 0, first_sequence: 1, end, value_boundary: None };
        self.replace_filters(link, |_| false, vec![notice]);
    }

    /// Returns whether a pending change can store a notice for which the window has no room.
    fn can_store_removal(&self, link: &Link) -> bool {
        !self.changes.is_empty() && self.find_stored_removal().is_none() && link.context.directory.is_version_6_active()
    }

    /// Returns whether it has taken a step. A change does not wait for the notice's ack, but stores the notice instead.
    fn continue_removal(&mut self, link: &mut Link) -> bool {
        match (self.removal, self.find_stored_removal()) {
            (Removal::Acknowledged, stored) => {
                self.removal = Removal::None;
                self.replace_filters(
                    link,
                    |filter| stored.is_some() && filter.get_last_sequence().is_some(),
                    Vec::new(),
                );
            }
            (Removal::Delivered(last_sequence), None)
                if !self.changes.is_empty() && link.context.directory.is_version_6_active() =>
            {
                self.store_removal(link, last_sequence);
            }
            (Removal::None, Some(last_sequence)) if link.is_serving => {
                if !self.has_room(link) {
                    self.wait_for_window(link);
                    return false;
                }
                self.removal = Removal::Delivered(last_sequence);
                self.push_delivery(link, Delivery::Removed { last_sequence });
            }
            _ => return false,
        }
        true
    }

    /// Handles the shard's decision on the stream's call, unless that is `superseded`.
    pub fn handle_result(&mut self, link: &mut Link, result: Result<Response, OperationError>) {
        match (self.call.take().expect("only a stream with a call gets a result"), result) {
            (StreamCall::ReadValues, result) => self.handle_values(result.ok()),
            (StreamCall::ReadFirstValues, result) => self.handle_first_values(result.ok()),
            (StreamCall::CheckValues, result) => self.handle_checked_values(result.ok()),
            (StreamCall::FindDeleted(ids), result) => self.handle_deleted(link, &ids, result.ok()),
            (StreamCall::Ack(sequence), _) => self.mark_saved(sequence),
            (StreamCall::Suspend, _) => self.is_suspended = true,
            (_, Err(error)) => self.fail_change(link, error),
            (StreamCall::SetFilters(filters), _) => {
                self.filters = filters;
                if self.find_last_sequence().is_none() {
                    self.detach(link);
                }
                self.update_listeners(link);
                if self.find_unsaved_cursor().is_some() {
                    self.schedule_ack(link);
                }
            }
            (StreamCall::Leave, _) => self.has_left = true,
            (call @ (StreamCall::Join | StreamCall::Rejoin | StreamCall::Mark), Ok(response)) => {
                let Response::Acked { sequence: first_sequence } = response else { return };
                if matches!(call, StreamCall::Join) {
                    self.delivered = first_sequence.saturating_sub(1);
                    (self.acknowledged, self.saved) = (self.delivered, self.delivered);
                }
                if !matches!(call, StreamCall::Mark) {
                    // An earlier status lacks the new membership.
                    self.is_suspended = false;
                    self.detach(link);
                }
                self.set_boundary(first_sequence);
            }
        }
    }

    /// Handles the device's ack of a delivery, after which `delivered` was `sequence`. Returns whether a step may follow.
    pub fn handle_ack(&mut self, link: &mut Link, sequence: Sequence) -> bool {
        self.unacknowledged_count -= 1;
        self.progress_time = link.context.now;
        self.unacknowledged_reads.iter_mut().for_each(UnacknowledgedRead::handle_ack);
        // No earlier delivery is unacknowledged when a notice is delivered.
        if matches!(self.removal, Removal::Delivered(_)) {
            self.removal = Removal::Acknowledged;
        }
        self.raise_cursor(link, sequence);
        let is_removal_due = self.unacknowledged_count == 0 && !self.is_membership_open();
        self.removal == Removal::Acknowledged
            || is_removal_due
            || self.has_complete_filter()
            || self.has_acknowledged_read()
    }

    /// Must follow an ack of the device. Tells the group if its messages wait behind the deliveries of others, because that
    /// time must not count toward their expiry after the connection has ended.
    pub fn report_wait(&mut self, link: &mut Link) {
        let Context { now, directory, .. } = *link.context;
        let interval = Duration::from_millis(self.retention_millis).min(directory.settings().retention) / REPORT_COUNT;
        let is_waiting = self.unacknowledged_count > 0 || self.is_blocked;
        if is_waiting && !interval.is_zero() && now - self.progress_time >= interval {
            self.progress_time = now;
            let message = FromEdge::ReportProgress(self.group.clone(), link.identity.device);
            link.shared.outbox.send_to_shard(link.context, directory.get_group_hash(&self.group), message);
        }
    }

    /// Raises the cursor to `sequence`, or to `delivered` if the device has acknowledged everything.
    fn raise_cursor(&mut self, link: &mut Link, sequence: Sequence) {
        let sequence = if self.unacknowledged_count == 0 { self.delivered } else { sequence };
        if sequence > self.acknowledged {
            self.acknowledged = sequence;
            self.schedule_ack(link);
        }
    }

    fn schedule_ack(&self, link: &mut Link) {
        link.shared.unsaved_streams.insert((self.group.clone(), link.id));
        link.shared.outbox.start_timer(Timer::SaveAcks, link.context.now + ACK_DELAY);
    }

    /// Panics if the stream is inconsistent with its `unacknowledged_count` deliveries in the window.
    pub fn check_invariants(&self, unacknowledged_count: usize, is_routed: bool) {
        assert_eq!(self.unacknowledged_count as usize, unacknowledged_count, "the deliveries of {:?}", self.group);
        assert!(self.acknowledged <= self.delivered, "the cursor of {:?} has passed its deliveries", self.group);
        assert!(is_routed || (self.status.is_none() && self.attach_id.is_none()), "{:?} has no route", self.group);
        assert_eq!(is_routed, !self.prefixes.is_empty(), "the listeners of {:?}", self.group);
        assert!(!is_routed || !self.get_filters().is_empty(), "{:?} has a route and no filter", self.group);
    }
}
