//! The state of a subscription: buffered events, credit, and the position of the application in each group.

use listcast_frames::{Command, binary, get_event_cost};
use listcast_group::{ErrorCode, Event, GroupName, OperationError, Sequence, SubscribeOptions};
use std::{
    collections::{HashMap, VecDeque},
    task::{Poll, Waker},
};

/// One subscription of the application, across any number of connections.
pub(crate) struct Inbox {
    /// The ID of the subscribe command, the same on each connection.
    pub id: u64,
    phase: Phase,
    has_started: bool,
    takeover: bool,
    /// Lets the node tell this subscription's own dead connection from another subscriber.
    subscriber_id: u64,
    /// Bounded by `window_bytes` plus one batch of the node.
    events: VecDeque<Event>,
    positions: HashMap<GroupName, GroupPosition>,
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

/// What the application has received of one group.
#[derive(Default)]
struct GroupPosition {
    cursor: Option<Sequence>,
    /// The last membership event: the sequence that precedes it, and whether it was a join.
    membership: Option<(Sequence, bool)>,
}

impl Inbox {
    pub fn new(id: u64, options: SubscribeOptions, window_bytes: u64) -> Self {
        let create_position = |(group, cursor)| (group, GroupPosition { cursor: Some(cursor), membership: None });
        Self {
            id,
            phase: Phase::Unsent,
            has_started: false,
            takeover: options.takeover,
            subscriber_id: rand::random(),
            events: VecDeque::new(),
            positions: options.cursors.into_iter().map(create_position).collect(),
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

    /// Appends the subscribe command or a credit grant to `frame` if one is due.
    pub fn write_commands(&mut self, frame: &mut Vec<u8>) {
        match self.phase {
            Phase::Unsent => self.write_subscribe(frame),
            Phase::Active if self.is_credit_due() => {
                let byte_count = std::mem::take(&mut self.consumed_bytes);
                binary::encode_command(binary::NO_ID, &Command::Credit { byte_count }, frame);
            }
            _ => {}
        }
    }

    pub fn is_credit_due(&self) -> bool {
        self.consumed_bytes >= self.window_bytes / 2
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

    pub fn handle_event(&mut self, event: Event) {
        // An event before the subscribe result belongs to an earlier subscription on this connection.
        if matches!(self.phase, Phase::Active) {
            self.events.push_back(event);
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

    pub fn poll_started(&mut self, waker: &Waker) -> Poll<Result<(), OperationError>> {
        if self.has_started { Poll::Ready(Ok(())) } else { self.poll_error(waker).map(Err) }
    }

    /// Returns the next event and advances its group's position.
    pub fn take_event(&mut self) -> Option<Event> {
        while let Some(event) = self.events.pop_front() {
            self.consumed_bytes += get_event_cost(&event);
            if self.advance_position(&event) {
                return Some(event);
            }
        }
        None
    }

    pub fn poll_error(&mut self, waker: &Waker) -> Poll<OperationError> {
        if let Phase::Ended(error) = &self.phase {
            return Poll::Ready(error.clone());
        }
        self.waker = Some(waker.clone());
        Poll::Pending
    }

    fn write_subscribe(&mut self, frame: &mut Vec<u8>) {
        // The node sends the buffered events again, because the cursors cover only what the application has received.
        self.events.clear();
        self.consumed_bytes = 0;
        self.phase = Phase::Requested;
        let cursors = self.positions.iter().filter_map(|(group, position)| Some((group.clone(), position.cursor?)));
        let command = Command::Subscribe {
            options: SubscribeOptions { cursors: cursors.collect(), takeover: self.takeover && !self.has_started },
            subscriber_id: Some(self.subscriber_id),
            credit: Some(self.window_bytes),
            cluster_id: None,
        };
        binary::encode_command(self.id, &command, frame);
    }

    /// Returns false for a membership event that the application has received already.
    fn advance_position(&mut self, event: &Event) -> bool {
        let Some(group) = event.group() else { return true };
        let position = match self.positions.get_mut(group) {
            Some(position) => position,
            None => self.positions.entry(group.clone()).or_default(),
        };
        match *event {
            Event::Message { sequence, .. } | Event::Gap { last_sequence: sequence, .. } => {
                position.cursor = Some(sequence);
                true
            }
            Event::Joined { first_sequence, .. } => position.record_membership(first_sequence.saturating_sub(1), true),
            Event::Left { last_sequence, .. } => position.record_membership(last_sequence, false),
            Event::LongAbsence => true,
        }
    }
}

impl GroupPosition {
    fn record_membership(&mut self, sequence: Sequence, is_join: bool) -> bool {
        let is_repeat = self.membership.is_some_and(|last| sequence < last.0 || last == (sequence, is_join));
        if !is_repeat {
            self.membership = Some((sequence, is_join));
        }
        !is_repeat
    }
}
