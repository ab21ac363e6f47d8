//! One subscription of the application, across any number of connections: its buffered events and its credit.

use crate::acks::AckTable;
use listcast_frames::{Command, Subscribe, compute_event_cost, get_event_cost};
use listcast_group::{ErrorCode, Event, GapReason, GroupName, OperationError, Position, SessionId};
use std::{collections::VecDeque, task::Waker};

const PAGE_CURSOR_COUNT: usize = 512;

pub(crate) enum InboxItem {
    Event(Event),
    /// No event of the group up to this one will be repeated. It is an [`Event::Left`] that the application does not see.
    Confirmation(Event),
}

pub(crate) enum Phase {
    Unsent,
    Requested,
    Active,
    Ended(OperationError),
}

pub(crate) struct Inbox {
    /// The ID of the subscribe command, the same on each connection.
    pub id: u64,
    pub phase: Phase,
    /// The next subscribe command, without its cursors. It has a `start_id` once the subscription has started.
    pub request: Subscribe,
    pub has_requested_takeover: bool,
    pub waker: Option<Waker>,
    /// Bounded by the credit plus one batch of the node, and as much again of transient messages.
    events: VecDeque<InboxItem>,
    consumed_bytes: u64,
    /// The size of the transient messages in `events`. They cost no credit.
    transient_bytes: u64,
}

impl Inbox {
    pub fn new(id: u64, request: Subscribe) -> Self {
        let (waker, events, transient_bytes) = Default::default();
        Self {
            id,
            phase: Phase::Unsent,
            request,
            has_requested_takeover: false,
            waker,
            events,
            consumed_bytes: 0,
            transient_bytes,
        }
    }

    pub fn has_started(&self) -> bool {
        self.request.start_id.is_some()
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn count_absences(&self) -> usize {
        self.events.iter().filter(|item| matches!(item, InboxItem::Event(Event::LongAbsence))).count()
    }

    pub fn has_commands(&self) -> bool {
        match self.phase {
            Phase::Unsent => true,
            Phase::Active => Some(2 * self.consumed_bytes) >= self.request.credit,
            Phase::Requested | Phase::Ended(_) => false,
        }
    }

    /// Passes a credit grant, or the subscribe command and its cursors, to `write_command`.
    pub fn write_commands(&mut self, acks: &AckTable, mut write_command: impl FnMut(u64, &Command)) {
        if matches!(self.phase, Phase::Active) {
            return write_command(0, &Command::Credit { byte_count: std::mem::take(&mut self.consumed_bytes) });
        }
        // The node repeats the buffered events of groups: the cursors cover only what the application has received.
        self.discard_events(|_| true);
        (self.phase, self.consumed_bytes) = (Phase::Requested, 0);
        self.has_requested_takeover |= self.request.takeover;
        // Those of a shared subscription skip nothing. They let the node report a gap after the messages that a restore has undone.
        let mut cursors = acks.groups.iter().filter_map(|(group, progress)| Some((group.clone(), progress.cursor?)));
        let mut page = Vec::from_iter(cursors.by_ref().take(PAGE_CURSOR_COUNT));
        while page.len() == PAGE_CURSOR_COUNT {
            write_command(0, &Command::Cursors(page));
            page = cursors.by_ref().take(PAGE_CURSOR_COUNT).collect();
        }
        write_command(self.id, &Command::Subscribe(Box::new(Subscribe { cursors: page, ..self.request.clone() })));
    }

    pub fn handle_disconnect(&mut self) {
        if !self.has_ended() {
            self.phase = Phase::Unsent;
        }
        // The groups may move to another worker.
        if self.request.is_shared {
            self.discard_events(|_| true);
        }
    }

    pub fn discard_events(&mut self, is_selected: impl Fn(&GroupName) -> bool) {
        self.events.retain(|(InboxItem::Event(event) | InboxItem::Confirmation(event))| {
            let is_discarded = event.group().is_some_and(&is_selected);
            self.transient_bytes -= if is_discarded { get_transient_size(event) } else { 0 };
            self.consumed_bytes += if is_discarded { get_event_cost(event) } else { 0 };
            !is_discarded
        });
    }

    pub fn handle_start(&mut self, start_id: SessionId) {
        if matches!(self.phase, Phase::Requested) {
            (self.phase, self.request.start_id, self.request.takeover) = (Phase::Active, Some(start_id), false);
            self.wake_application();
        }
    }

    pub fn handle_error(&mut self, mut error: OperationError) {
        if self.has_started() && error.code == ErrorCode::SubscriberExists {
            error = OperationError::refused(ErrorCode::TakenOver, "another subscriber started during a reconnect");
        }
        // The next subscriber receives the buffered events, because they are not acknowledged.
        self.events.clear();
        self.phase = Phase::Ended(error);
        self.wake_application();
    }

    pub fn push_item(&mut self, item: InboxItem) {
        // An event before the subscribe result belongs to an earlier subscription on this connection.
        if matches!(self.phase, Phase::Active) {
            if let InboxItem::Event(event @ Event::Transient { .. }) = &item {
                if Some(self.transient_bytes) >= self.request.credit {
                    return;
                }
                self.transient_bytes += get_transient_size(event);
            }
            // This moves an empty ring back to its first slot, which is the only one in the cache.
            if self.events.is_empty() {
                self.events.clear();
            }
            self.events.push_back(item);
            self.wake_application();
        }
    }

    fn wake_application(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Returns the next event and records it in its group's progress.
    pub fn take_event(&mut self, acks: &mut AckTable) -> Option<Event> {
        loop {
            let item = self.events.pop_front()?;
            let (InboxItem::Event(event) | InboxItem::Confirmation(event)) = &item;
            self.consumed_bytes += get_event_cost(event);
            match item {
                InboxItem::Event(event @ Event::Transient { .. }) => {
                    self.transient_bytes -= get_transient_size(&event);
                    return Some(event);
                }
                InboxItem::Event(mut event) => {
                    if record_event(acks, &mut event) {
                        return Some(event);
                    }
                }
                InboxItem::Confirmation(Event::Left { group, event_id, .. })
                    if acks.groups.get(&group).is_some_and(|progress| progress.event_id <= event_id) =>
                {
                    acks.groups.remove(&group);
                }
                InboxItem::Confirmation(_) => {}
            }
        }
    }
}

fn get_transient_size(event: &Event) -> u64 {
    if let Event::Transient { group, payload, .. } = event { compute_event_cost(group.as_str(), payload) } else { 0 }
}

/// Returns false for an event that the subscription has returned already, and removes such sequences from a gap. After a
/// reconnect, a shared subscription resumes behind the acks.
fn record_event(acks: &mut AckTable, event: &mut Event) -> bool {
    let Some(group) = event.group() else {
        acks.absences.record_event();
        return true;
    };
    let progress = acks.get_progress(group);
    let cursor = progress.cursor.unwrap_or(0);
    match *event {
        Event::Message { sequence, .. } if sequence > cursor => progress.record_delivery(sequence, sequence),
        Event::Gap { ref mut first_sequence, last_sequence, reason, .. } if last_sequence > cursor => {
            *first_sequence = (cursor + 1).max(*first_sequence);
            progress.record_delivery(*first_sequence, last_sequence);
            if reason == GapReason::Acknowledged {
                progress.mark_range(0, last_sequence);
            }
        }
        Event::Joined { first_sequence, event_id, .. } if event_id > progress.event_id => {
            progress.record_event(Position { sequence: first_sequence.saturating_sub(1), event_id })
        }
        Event::Left { last_sequence, event_id, .. } if event_id > progress.event_id => {
            progress.record_event(Position { sequence: last_sequence, event_id })
        }
        _ => return false,
    }
    progress.is_released = false;
    true
}
