//! The state of a subscription: buffered events, credit, and the progress of the application in each group.

use crate::{acks::AckTable, progress::GroupProgress};
use listcast_frames::{Command, binary, get_event_cost};
use listcast_group::{ErrorCode, Event, GroupName, OperationError, SubscribeOptions};
use rustc_hash::FxHashMap;
use std::{
    collections::{BTreeSet, VecDeque},
    task::{Poll, Waker},
};

const PAGE_CURSOR_COUNT: usize = 512;

pub(crate) struct InboxItem {
    pub event: Event,
    /// The event is a `Left` that the application does not see. It says that no event up to it will be repeated.
    pub is_confirmation: bool,
}

/// One subscription of the application, across any number of connections.
pub(crate) struct Inbox {
    /// The ID of the subscribe command, the same on each connection.
    pub id: u64,
    phase: Phase,
    pub has_started: bool,
    takeover: bool,
    is_shared: bool,
    /// The groups that another shared subscriber gets once the application has processed what it has read.
    releasing_groups: BTreeSet<GroupName>,
    unsent_releases: Vec<GroupName>,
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
    pub fn new(id: u64, options: SubscribeOptions, is_shared: bool, window_bytes: u64) -> Self {
        let create_progress = |(group, cursor)| (group, GroupProgress::with_cursor(cursor));
        Self {
            id,
            phase: Phase::Unsent,
            has_started: false,
            takeover: options.takeover,
            is_shared,
            releasing_groups: BTreeSet::new(),
            unsent_releases: Vec::new(),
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
        self.releasing_groups.clear();
        self.unsent_releases.clear();
        if self.is_shared {
            self.discard_events(|_| true);
        }
    }

    pub fn begin_release(&mut self, group: GroupName) {
        if matches!(self.phase, Phase::Active) {
            self.discard_events(|name| *name == group);
            self.releasing_groups.insert(group.clone());
            self.try_release(&group);
        }
    }

    /// Returns whether a release of `group` has become due.
    pub fn try_release(&mut self, group: &GroupName) -> bool {
        let is_due =
            self.releasing_groups.contains(group) && self.groups.get(group).is_none_or(GroupProgress::is_processed);
        if is_due {
            self.groups.remove(group);
            self.unsent_releases.extend(self.releasing_groups.take(group));
        }
        is_due
    }

    fn discard_events(&mut self, is_selected: impl Fn(&GroupName) -> bool) {
        self.events.retain(|InboxItem { event, .. }| {
            let is_discarded = event.group().is_some_and(&is_selected);
            self.consumed_bytes += if is_discarded { get_event_cost(event) } else { 0 };
            !is_discarded
        });
    }

    pub fn has_commands(&self) -> bool {
        match self.phase {
            Phase::Unsent => true,
            Phase::Active => self.is_credit_due() || !self.unsent_releases.is_empty(),
            Phase::Requested | Phase::Ended(_) => false,
        }
    }

    /// Appends a credit grant and the releases to `frame`, or the subscribe command and its cursors to `queued_frames`.
    pub fn write_commands(&mut self, frame: &mut Vec<u8>, queued_frames: &mut VecDeque<Vec<u8>>) {
        if matches!(self.phase, Phase::Unsent) {
            return self.write_subscribe(queued_frames);
        }
        let credit = Command::Credit { byte_count: std::mem::take(&mut self.consumed_bytes) };
        for command in self.unsent_releases.drain(..).map(Command::Release).chain([credit]) {
            binary::encode_command(binary::NO_ID, &command, frame);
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
            // This moves an empty ring back to its first slot, which is the only one in the cache.
            if self.events.is_empty() {
                self.events.clear();
            }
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
            let InboxItem { event, is_confirmation } = self.events.pop_front()?;
            self.consumed_bytes += get_event_cost(&event);
            if !is_confirmation {
                if self.record_event(&event) {
                    return Some(event);
                }
            } else if let Event::Left { group, event_id, .. } = event
                && self.groups.get(&group).is_none_or(|progress| progress.event_id <= event_id)
            {
                self.groups.remove(&group);
                acks.remove_group(&group);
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
        self.discard_events(|_| true);
        self.consumed_bytes = 0;
        self.phase = Phase::Requested;
        let mut cursors = self
            .groups
            .iter()
            .filter(|_| !self.is_shared)
            .filter_map(|(group, progress)| Some((group.clone(), progress.cursor?)));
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
            is_shared: self.is_shared,
            cluster_id: None,
        };
        binary::encode_command(self.id, &command, frames.push_back_mut(Vec::new()));
    }

    /// Returns false for an event that the application has received already.
    fn record_event(&mut self, event: &Event) -> bool {
        let Some(group) = event.group() else { return true };
        let progress = match self.groups.get_mut(group) {
            Some(progress) => progress,
            None => self.groups.entry(group.clone()).or_default(),
        };
        match *event {
            // After a reconnect, a shared subscription resumes behind the acks.
            Event::Message { sequence, .. } | Event::Gap { last_sequence: sequence, .. }
                if self.is_shared && sequence <= progress.verified_sequence =>
            {
                return false;
            }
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
