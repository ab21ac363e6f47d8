//! The state of a subscription: buffered events, credit, and the progress of the application in each group.

use crate::{acks::AckTable, progress::GroupProgress};
use listcast_frames::{Command, binary, get_event_cost};
use listcast_group::{ErrorCode, Event, GroupName, OperationError, SubscribeOptions};
use rustc_hash::FxHashMap;
use std::{
    collections::VecDeque,
    task::{Poll, Waker},
};

const PAGE_CURSOR_COUNT: usize = 512;

pub(crate) enum InboxItem {
    Event(Event),
    /// No event of `group` up to `event_id` will be repeated.
    LeftConfirmed {
        group: GroupName,
        event_id: u64,
    },
}

/// One subscription of the application, across any number of connections.
pub(crate) struct Inbox {
    /// The ID of the subscribe command, the same on each connection.
    pub id: u64,
    phase: Phase,
    pub has_started: bool,
    takeover: bool,
    /// Lets the node tell this subscription's own dead connection from another subscriber.
    subscriber_id: u64,
    /// Bounded by `window_bytes` plus one batch of the node.
    events: VecDeque<InboxItem>,
    pub groups: FxHashMap<GroupName, GroupProgress>,
    window_bytes: u64,
    consumed_bytes: u64,
    waker: Option<Waker>,
}

enum Phase {
    Unsent,
    Requested,
    Active,
    Ended(OperationError),
}

impl Inbox {
    pub fn new(id: u64, options: SubscribeOptions, window_bytes: u64) -> Self {
        let create_progress = |(group, cursor)| (group, GroupProgress::with_cursor(cursor));
        Self {
            id,
            phase: Phase::Unsent,
            has_started: false,
            takeover: options.takeover,
            subscriber_id: rand::random(),
            events: VecDeque::new(),
            groups: options.cursors.into_iter().map(create_progress).collect(),
            window_bytes: window_bytes.max(2),
            consumed_bytes: 0,
            waker: None,
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    pub fn handle_disconnect(&mut self) {
        if !self.has_ended() {
            self.phase = Phase::Unsent;
        }
    }

    pub fn has_commands(&self) -> bool {
        matches!(self.phase, Phase::Unsent) || self.is_credit_due()
    }

    /// Appends a credit grant to `frame`, or the subscribe command and its cursors to `queued_frames`.
    pub fn write_commands(&mut self, frame: &mut Vec<u8>, queued_frames: &mut VecDeque<Vec<u8>>) {
        let byte_count = std::mem::take(&mut self.consumed_bytes);
        match self.phase {
            Phase::Unsent => self.write_subscribe(queued_frames),
            _ => binary::encode_command(binary::NO_ID, &Command::Credit { byte_count }, frame),
        }
    }

    pub fn is_credit_due(&self) -> bool {
        matches!(self.phase, Phase::Active) && self.consumed_bytes >= self.window_bytes / 2
    }

    pub fn handle_started(&mut self) {
        if matches!(self.phase, Phase::Requested) {
            self.phase = Phase::Active;
            self.has_started = true;
            self.wake_application();
        }
    }

    pub fn handle_error(&mut self, mut error: OperationError) {
        if self.has_started && error.code == ErrorCode::SubscriberExists {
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
            self.events.push_back(item);
            self.wake_application();
        }
    }

    pub fn wake_application(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Returns the next event and records it in its group's progress.
    pub fn take_event(&mut self, acks: &mut AckTable) -> Option<Event> {
        loop {
            match self.events.pop_front()? {
                InboxItem::Event(event) => {
                    self.consumed_bytes += get_event_cost(&event);
                    if self.record_event(&event) {
                        return Some(event);
                    }
                }
                InboxItem::LeftConfirmed { group, event_id } => {
                    if self.groups.get(&group).is_none_or(|progress| progress.event_id <= event_id) {
                        self.groups.remove(&group);
                        acks.remove_group(&group);
                    }
                    self.consumed_bytes += get_event_cost(&Event::Left { group, last_sequence: 0, event_id });
                }
            }
        }
    }

    pub fn poll_error(&mut self, waker: &Waker) -> Poll<OperationError> {
        if let Phase::Ended(error) = &self.phase {
            return Poll::Ready(error.clone());
        }
        self.waker = Some(waker.clone());
        Poll::Pending
    }

    fn write_subscribe(&mut self, frames: &mut VecDeque<Vec<u8>>) {
        // The node repeats the buffered events of groups: the cursors cover only what the application has received.
        self.events.retain(|item| matches!(item, InboxItem::Event(Event::LongAbsence)));
        self.phase = Phase::Requested;
        let mut cursors = self.groups.iter().filter_map(|(group, progress)| Some((group.clone(), progress.cursor?)));
        let last_page = loop {
            let page: Vec<_> = cursors.by_ref().take(PAGE_CURSOR_COUNT).collect();
            if page.len() < PAGE_CURSOR_COUNT {
                break page;
            }
            binary::encode_command(binary::NO_ID, &Command::Cursors(page), frames.push_back_mut(Vec::new()));
        };
        let command = Command::Subscribe {
            options: SubscribeOptions { cursors: last_page, takeover: self.takeover && !self.has_started },
            subscriber_id: Some(self.subscriber_id),
            credit: Some(self.window_bytes),
            is_shared: false,
            cluster_id: None,
        };
        binary::encode_command(self.id, &command, frames.push_back_mut(Vec::new()));
    }

    /// Returns false for a membership event that the application has received already.
    fn record_event(&mut self, event: &Event) -> bool {
        let Some(group) = event.group() else { return true };
        let progress = match self.groups.get_mut(group) {
            Some(progress) => progress,
            None => self.groups.entry(group.clone()).or_default(),
        };
        match *event {
            Event::Message { sequence, .. } => progress.record_delivery(sequence, sequence),
            Event::Gap { first_sequence, last_sequence, .. } => progress.record_delivery(first_sequence, last_sequence),
            Event::Joined { event_id, .. } | Event::Left { event_id, .. } if event_id > progress.event_id => {
                progress.event_id = event_id;
            }
            _ => return false,
        }
        true
    }
}
