//! One connection's part in one group. [`Stream::advance`] compares what the record, the group and the device have with
//! what they should have, and takes the next step, so a later owner continues wherever an earlier one has stopped.

mod delivery;
mod requests;

use crate::connection::Link;
use crate::outbox::{Caller, Timer};
use listcast_group::delivery::GroupStatus;
use listcast_group::device::{DeviceAck, DeviceAction, Filter};
use listcast_group::{GroupName, Operation, OperationError, Response, Sequence};
pub(crate) use requests::Change;
use requests::PendingChange;
use std::collections::VecDeque;
use std::time::Duration;

/// The acks of this time share one call per group.
const ACK_DELAY: Duration = Duration::from_millis(250);

/// The call that a stream waits for.
enum StreamCall {
    /// Writes the group's entry in the record.
    SetFilters(Option<Vec<Filter>>),
    Join,
    Mark,
    ReadValues,
    Leave,
    Ack(Sequence),
}

/// How far the device is told of a forced end of its membership.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Removal {
    #[default]
    None,
    Delivered,
    Acknowledged,
}

pub(crate) struct Stream {
    group: GroupName,
    /// The group's entry in the record.
    filters: Option<Vec<Filter>>,
    /// Whether the device is known to be no member.
    has_left: bool,
    changes: VecDeque<PendingChange>,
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
    removal: Removal,
    /// Whether the stream waits in its connection's queue for room in the window.
    pub is_blocked: bool,
}

impl Stream {
    pub fn new(group: GroupName) -> Self {
        Self {
            group,
            filters: None,
            has_left: false,
            changes: VecDeque::new(),
            call: None,
            attach_id: None,
            status: None,
            outdated_sequence: 0,
            delivered: 0,
            acknowledged: 0,
            saved: 0,
            unacknowledged_count: 0,
            removal: Removal::None,
            is_blocked: false,
        }
    }

    /// Takes the group's entry from the claimed record.
    pub fn load_filters(&mut self, filters: Vec<Filter>) {
        self.filters = Some(filters);
    }

    pub fn get_filters(&self) -> &[Filter] {
        self.filters.as_deref().unwrap_or_default()
    }

    pub fn get_change_count(&self) -> usize {
        self.changes.len()
    }

    /// Returns the sequence after which the stream needs messages.
    pub fn get_delivered(&self) -> Sequence {
        self.delivered
    }

    /// Returns the cursor, unless the shard has confirmed it.
    pub fn find_unsaved_cursor(&self) -> Option<Sequence> {
        (self.acknowledged > self.saved && !self.get_filters().is_empty()).then_some(self.acknowledged)
    }

    pub fn mark_saved(&mut self, sequence: Sequence) {
        self.saved = self.saved.max(sequence);
    }

    /// Returns whether the connection needs the stream no more.
    pub fn is_finished(&self, is_closing: bool) -> bool {
        let is_settled = is_closing && !self.get_filters().is_empty() && self.find_unsaved_cursor().is_none();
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
        let operation = link.identity.create_operation(DeviceAction::SetFilters(self.group.clone(), filters.clone()));
        self.start_call(link, StreamCall::SetFilters(filters), &link.identity.session, operation);
    }

    /// Ends the stream's route, and forgets its status.
    pub fn detach(&mut self, link: &mut Link) {
        self.status = None;
        link.shared.routes.detach(&mut link.shared.outbox, link.id, &self.group, self.attach_id.take());
    }

    /// Drops what only the device waits for, because its connection is closing.
    pub fn abandon_device(&mut self, link: &mut Link) {
        self.changes.clear();
        self.detach(link);
    }

    pub fn advance(&mut self, link: &mut Link) {
        while self.call.is_none() && self.take_step(link) {}
    }

    /// Returns whether a further step may be possible.
    fn take_step(&mut self, link: &mut Link) -> bool {
        if self.removal == Removal::Acknowledged {
            self.save_filters(link, Some(Vec::new()));
        } else if !self.changes.is_empty() && self.removal == Removal::None {
            return self.continue_change(link);
        } else if self.filters.as_ref().is_some_and(Vec::is_empty) {
            match self.has_left {
                false => self.call_group(link, StreamCall::Leave, DeviceAction::Leave),
                true => self.save_filters(link, None),
            }
        } else if link.is_serving {
            self.deliver_through(link, Sequence::MAX);
        } else if let Some(sequence) = self.find_unsaved_cursor() {
            let ack = DeviceAck { device: link.identity.device, epoch: link.identity.epoch, sequence };
            self.start_call(link, StreamCall::Ack(sequence), &self.group.clone(), Operation::DeviceAcks(vec![ack]));
        }
        false
    }

    /// Handles the shard's decision on the stream's call, unless that is `superseded`.
    pub fn handle_result(&mut self, link: &mut Link, result: Result<Response, OperationError>) {
        match (self.call.take().expect("only a stream with a call gets a result"), result) {
            (StreamCall::ReadValues, result) => self.handle_values(result.ok()),
            (StreamCall::Ack(sequence), _) => self.mark_saved(sequence),
            (_, Err(error)) => self.fail_change(link, error),
            (StreamCall::SetFilters(filters), _) => {
                if filters.as_ref().is_none_or(Vec::is_empty) {
                    self.detach(link);
                    self.end_removal();
                }
                self.filters = filters;
            }
            (StreamCall::Leave, _) => self.has_left = true,
            (call @ (StreamCall::Join | StreamCall::Mark), Ok(response)) => {
                let Response::Acked { sequence: first_sequence } = response else { return };
                if matches!(call, StreamCall::Join) {
                    self.delivered = first_sequence.saturating_sub(1);
                    (self.acknowledged, self.saved) = (self.delivered, self.delivered);
                }
                self.set_boundary(first_sequence);
            }
        }
    }

    fn end_removal(&mut self) {
        if std::mem::take(&mut self.removal) != Removal::None {
            self.changes.front_mut().into_iter().for_each(PendingChange::restart);
        }
    }

    /// Handles the device's ack of a delivery, after which `delivered` was `sequence`. Returns whether a step may follow.
    pub fn handle_ack(&mut self, link: &mut Link, sequence: Sequence) -> bool {
        self.unacknowledged_count -= 1;
        if self.unacknowledged_count == 0 && self.removal == Removal::Delivered {
            self.removal = Removal::Acknowledged;
        }
        self.raise_cursor(link, sequence);
        self.removal == Removal::Acknowledged || self.filters.is_none()
    }

    /// Raises the cursor to `sequence`, or to `delivered` if the device has acknowledged everything.
    fn raise_cursor(&mut self, link: &mut Link, sequence: Sequence) {
        let sequence = if self.unacknowledged_count == 0 { self.delivered } else { sequence };
        if sequence > self.acknowledged {
            self.acknowledged = sequence;
            link.shared.unsaved_streams.insert((self.group.clone(), link.id));
            link.shared.outbox.start_timer(Timer::SaveAcks, link.context.now + ACK_DELAY);
        }
    }

    /// Panics if the stream is inconsistent with its `unacknowledged_count` deliveries in the window.
    pub fn check_invariants(&self, unacknowledged_count: usize, is_routed: bool) {
        assert_eq!(self.unacknowledged_count as usize, unacknowledged_count, "the deliveries of {:?}", self.group);
        assert!(self.acknowledged <= self.delivered, "the cursor of {:?} has passed its deliveries", self.group);
        assert!(is_routed || (self.status.is_none() && self.attach_id.is_none()), "{:?} has no route", self.group);
        assert!(!is_routed || !self.get_filters().is_empty(), "{:?} has a route and no filter", self.group);
    }
}
