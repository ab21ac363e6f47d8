//! The state of a subscription: buffered events, credit, and the progress of the application in each group.

use crate::{acks::AckTable, clock::CLOCK_ID, progress::GroupProgress};
use listcast_frames::{Command, binary, get_event_cost};
use listcast_group::{ErrorCode, Event, GapReason, GroupName, OperationError, SessionId, SubscribeOptions};
use rustc_hash::{FxHashMap, FxHashSet};
use std::{
    collections::{BTreeSet, VecDeque},
    task::{Poll, Waker},
    time::Duration,
};
use tokio::time::Instant;

const PAGE_CURSOR_COUNT: usize = 512;
pub(crate) const START_COMMAND_ID: u64 = CLOCK_ID + 1;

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
    pub has_requested_takeover: bool,
    takeover: bool,
    /// Lets the node order its start and those of other subscriptions, which may reconnect first.
    start_id: Option<SessionId>,
    is_shared: bool,
    /// The groups that another shared subscriber gets once the application has processed what it has read.
    releasing_groups: BTreeSet<GroupName>,
    unsent_releases: Vec<GroupName>,
    /// The groups whose running handlers delay the `unsubscribe` of a closed shared subscription.
    pub draining_groups: FxHashSet<GroupName>,
    /// Whether a closed subscription has to subscribe without credit, so that the node asks it for all its groups.
    is_resubscribe_due: bool,
    /// Whether it is closed, and the node has not ended it since. Otherwise it could displace its successor.
    can_resubscribe: bool,
    /// The groups whose buffered events are still to be dropped, in one pass for many releases.
    discarded_groups: FxHashSet<GroupName>,
    /// The progress of the previous subscription, which acks apply to until this one has started.
    previous_groups: FxHashMap<GroupName, GroupProgress>,
    /// The progress of earlier subscriptions' running handlers, until this unshared one delivers in their group.
    earlier_groups: FxHashMap<GroupName, GroupProgress>,
    /// Lets the node tell this client's own dead connection from another subscriber. All of a client's
    /// subscriptions have the same one, so that a shared one gets the groups of the previous one.
    subscriber_id: u64,
    /// Bounded by `window_bytes` plus one batch of the node.
    events: VecDeque<InboxItem>,
    groups: FxHashMap<GroupName, GroupProgress>,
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
    pub fn new(
        id: u64,
        options: SubscribeOptions,
        is_shared: bool,
        window_bytes: u64,
        mut previous: Option<Self>,
    ) -> Self {
        let create_progress = |(group, cursor)| (group, GroupProgress::with_cursor(cursor));
        let mut groups: FxHashMap<_, _> = options.cursors.into_iter().map(create_progress).collect();
        let start_id = previous.as_ref().and_then(|inbox| inbox.start_id);
        let previous_id = previous.as_ref().map(|inbox| inbox.subscriber_id);
        let mut earlier_groups = previous
            .as_mut()
            .filter(|_| !is_shared)
            .map(|inbox| std::mem::take(&mut inbox.earlier_groups))
            .unwrap_or_default();
        let (draining_groups, mut previous_groups) = previous
            .map(|inbox| {
                (
                    inbox.draining_groups,
                    if inbox.has_started {
                        inbox.groups
                    } else {
                        let inherited = inbox.groups.into_iter().filter(|(_, progress)| progress.is_inherited);
                        inbox.previous_groups.into_iter().chain(inherited).collect()
                    },
                )
            })
            .unwrap_or_default();
        for (group, mut progress) in previous_groups.extract_if(|group, _| is_shared && draining_groups.contains(group))
        {
            progress.is_inherited = true;
            groups.insert(group, progress);
        }
        earlier_groups
            .extend(previous_groups.extract_if(|_, progress| !is_shared && progress.has_unprocessed_messages()));
        Self {
            id,
            phase: Phase::Unsent,
            has_started: false,
            has_requested_takeover: false,
            takeover: options.takeover,
            start_id,
            is_shared,
            releasing_groups: BTreeSet::new(),
            unsent_releases: Vec::new(),
            draining_groups: FxHashSet::default(),
            is_resubscribe_due: false,
            can_resubscribe: false,
            discarded_groups: FxHashSet::default(),
            previous_groups,
            earlier_groups,
            subscriber_id: previous_id.unwrap_or_else(rand::random),
            events: VecDeque::new(),
            groups,
            window_bytes: window_bytes.max(2),
            consumed_bytes: 0,
            waker: None,
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    /// Returns the progress that an ack of `group` applies to.
    pub fn get_progress(&mut self, group: &GroupName) -> Option<&mut GroupProgress> {
        let progress = self.groups.get_mut(group).filter(|progress| self.has_started || progress.is_inherited);
        progress.or_else(|| self.previous_groups.get_mut(group)).or_else(|| self.earlier_groups.get_mut(group))
    }

    /// Returns the progress that the ack of `sequence` in `group` applies to.
    pub fn get_message_progress(&mut self, group: &GroupName, sequence: u64) -> Option<&mut GroupProgress> {
        if self.earlier_groups.get(group).is_some_and(|progress| progress.has_delivered(sequence)) {
            self.earlier_groups.get_mut(group)
        } else {
            self.get_progress(group)
        }
    }

    /// Like [`Self::get_progress`], but a subscription that has started may have only unread events of `group`.
    pub fn get_or_create_progress(&mut self, group: &GroupName) -> Option<&mut GroupProgress> {
        if self.has_started { Some(self.groups.entry(group.clone()).or_default()) } else { self.get_progress(group) }
    }

    /// Applies a cumulative ack of a sequence that is known to exist to the handlers of earlier subscriptions.
    pub fn confirm_earlier_ack(&mut self, group: &GroupName, sequence: u64) {
        if let Some(earlier) = self.earlier_groups.get_mut(group) {
            earlier.mark_processed(0, sequence);
        }
    }

    /// Ends the subscription at the application's request.
    pub fn close(&mut self, error: OperationError) {
        self.handle_error(error);
        if self.is_shared {
            let held = self.groups.iter().filter(|(_, progress)| self.has_started || progress.is_inherited);
            let unprocessed = held.filter(|(_, progress)| !progress.is_processed());
            self.draining_groups = unprocessed.map(|(group, _)| group.clone()).collect();
            (self.is_resubscribe_due, self.can_resubscribe) = (!self.draining_groups.is_empty(), true);
        }
    }

    pub fn handle_disconnect(&mut self) {
        if !self.has_ended() {
            self.phase = Phase::Unsent;
        }
        // A disconnect cancels the release, but not the timeout of a closed subscription's handlers.
        for group in std::mem::take(&mut self.releasing_groups) {
            if !self.has_ended()
                && let Some(progress) = self.groups.get_mut(&group)
                && !progress.is_inherited
            {
                progress.handover_deadline = None;
            }
        }
        self.unsent_releases.clear();
        self.is_resubscribe_due = self.can_resubscribe && !self.draining_groups.is_empty();
        if self.is_shared {
            self.discard_events(|_| true);
        }
    }

    pub fn begin_release(&mut self, group: GroupName) {
        if matches!(self.phase, Phase::Active) || !self.draining_groups.is_empty() {
            self.discarded_groups.insert(group.clone());
            self.releasing_groups.insert(group.clone());
            self.try_release(&group);
        }
    }

    /// Starts the timeout of each new handover, and abandons the handlers of expired ones. Returns the next deadline.
    pub fn expire_handovers(&mut self, now: Instant, timeout: Duration) -> Option<Instant> {
        let mut deadlines = Vec::new();
        for group in self.list_handover_groups() {
            let progress = self.groups.get_mut(&group);
            let deadline = progress.map_or(now, |progress| *progress.handover_deadline.get_or_insert(now + timeout));
            if deadline > now {
                deadlines.push(deadline);
            } else {
                self.abandon_group(group);
            }
        }
        deadlines.into_iter().min()
    }

    /// Stops waiting for the acks that a release or an `unsubscribe` needs.
    pub fn abandon_handlers(&mut self) {
        for group in self.list_handover_groups() {
            self.abandon_group(group);
        }
    }

    fn list_handover_groups(&self) -> Vec<GroupName> {
        self.releasing_groups.iter().chain(&self.draining_groups).cloned().collect()
    }

    fn abandon_group(&mut self, group: GroupName) {
        self.draining_groups.remove(&group);
        if self.releasing_groups.remove(&group) {
            self.groups.remove(&group);
            self.unsent_releases.push(group);
        }
    }

    /// Must follow an ack of `group`. Returns whether a release or the `unsubscribe` may have become due.
    pub fn advance_handover(&mut self, group: &GroupName) -> bool {
        let is_drained = self.draining_groups.contains(group)
            && self.groups.get(group).is_none_or(GroupProgress::is_processed)
            && self.draining_groups.remove(group);
        self.try_release(group) || is_drained
    }

    /// Returns whether a release of `group` has become due.
    fn try_release(&mut self, group: &GroupName) -> bool {
        let is_due =
            self.releasing_groups.contains(group) && self.groups.get(group).is_none_or(GroupProgress::is_processed);
        if is_due {
            self.groups.remove(group);
            self.unsent_releases.extend(self.releasing_groups.take(group));
        }
        is_due
    }

    fn drop_discarded_events(&mut self) {
        if !self.discarded_groups.is_empty() {
            let groups = std::mem::take(&mut self.discarded_groups);
            self.discard_events(|group| groups.contains(group));
        }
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
            Phase::Active => {
                self.is_credit_due() || !self.unsent_releases.is_empty() || !self.discarded_groups.is_empty()
            }
            Phase::Ended(_) => {
                !self.draining_groups.is_empty() && (self.is_resubscribe_due || !self.unsent_releases.is_empty())
            }
            Phase::Requested => false,
        }
    }

    /// Appends a credit grant and the releases to `frame`, or the subscribe command and its cursors to `queued_frames`.
    pub fn write_commands(&mut self, frame: &mut Vec<u8>, queued_frames: &mut VecDeque<Vec<u8>>) {
        self.drop_discarded_events();
        if matches!(self.phase, Phase::Unsent) || std::mem::take(&mut self.is_resubscribe_due) {
            self.write_start(frame);
            return self.write_subscribe(queued_frames);
        }
        let credit =
            (!self.has_ended()).then(|| Command::Credit { byte_count: std::mem::take(&mut self.consumed_bytes) });
        for command in self.unsent_releases.drain(..).map(Command::Release).chain(credit) {
            binary::encode_command(binary::NO_ID, &command, frame);
        }
    }

    pub fn is_credit_due(&self) -> bool {
        matches!(self.phase, Phase::Active) && self.consumed_bytes >= self.window_bytes / 2
    }

    pub fn handle_start_id(&mut self, start_id: SessionId) {
        if !self.has_started {
            self.start_id = Some(start_id);
        }
    }

    pub fn handle_started(&mut self) {
        if matches!(self.phase, Phase::Requested) {
            self.phase = Phase::Active;
            self.has_started = true;
            self.previous_groups = FxHashMap::default();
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
        (self.is_resubscribe_due, self.can_resubscribe) = (false, false);
        self.wake_application();
    }

    pub fn push_item(&mut self, item: InboxItem) {
        // An event before the subscribe result belongs to an earlier subscription on this connection.
        if matches!(self.phase, Phase::Active) {
            if !self.discarded_groups.is_empty()
                && item.event.group().is_some_and(|group| self.discarded_groups.contains(group))
            {
                self.drop_discarded_events();
            }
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
        self.drop_discarded_events();
        loop {
            let InboxItem { mut event, is_confirmation } = self.events.pop_front()?;
            self.consumed_bytes += get_event_cost(&event);
            if !is_confirmation {
                if self.record_event(&mut event) {
                    return Some(event);
                }
            } else if let Event::Left { group, event_id, .. } = event
                && self.groups.get(&group).is_none_or(|progress| progress.event_id <= event_id)
            {
                self.earlier_groups.remove(&group);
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

    /// Requests the `start_id` of a new subscription, or names that of a resumed one.
    fn write_start(&self, frame: &mut Vec<u8>) {
        if !self.has_started && !self.has_ended() {
            binary::encode_command(START_COMMAND_ID, &Command::Session, frame);
        } else if let Some(start_id) = self.start_id {
            let takeover = !self.has_ended();
            binary::encode_command(binary::NO_ID, &Command::Resume { start_id, takeover }, frame);
        }
    }

    fn write_subscribe(&mut self, frames: &mut VecDeque<Vec<u8>>) {
        // The node repeats the buffered events of groups: the cursors cover only what the application has received.
        self.discard_events(|_| true);
        self.consumed_bytes = 0;
        if !self.has_ended() {
            self.phase = Phase::Requested;
        }
        let takeover = self.takeover && !self.has_started && !self.has_ended();
        self.has_requested_takeover |= takeover;
        // Without credit, no group resumes before its release, which waits for the handlers of a closed subscription.
        let has_handlers = self.groups.values().any(|progress| progress.is_inherited && !progress.is_processed());
        // Those of a shared subscription skip nothing. They let the node report a gap after the messages that a restore has undone.
        let mut cursors = self.groups.iter().filter_map(|(group, progress)| Some((group.clone(), progress.cursor?)));
        let last_page = loop {
            let page: Vec<_> = cursors.by_ref().take(PAGE_CURSOR_COUNT).collect();
            if page.len() < PAGE_CURSOR_COUNT {
                break page;
            }
            binary::encode_command(binary::NO_ID, &Command::Cursors(page), frames.push_back_mut(Vec::new()));
        };
        let command = Command::Subscribe {
            options: SubscribeOptions { cursors: last_page, takeover },
            subscriber_id: Some(self.subscriber_id),
            credit: Some(if has_handlers || self.has_ended() { 0 } else { self.window_bytes }),
            is_shared: self.is_shared,
            cluster_id: None,
        };
        let frame = frames.push_back_mut(Vec::new());
        binary::encode_command(self.id, &command, frame);
        if has_handlers && !self.has_ended() {
            binary::encode_command(binary::NO_ID, &Command::Credit { byte_count: self.window_bytes }, frame);
        }
    }

    /// Returns false for an event that the application has received already, and removes such sequences from a gap.
    fn record_event(&mut self, event: &mut Event) -> bool {
        let Some(group) = event.group() else { return true };
        let progress = match self.groups.get_mut(group) {
            Some(progress) => progress,
            None => self.groups.entry(group.clone()).or_default(),
        };
        // A group that the node no longer had with this subscriber comes without a release.
        if progress.is_inherited {
            *progress = GroupProgress::default();
        }
        if !self.earlier_groups.is_empty()
            && matches!(event, Event::Message { .. } | Event::Gap { .. })
            && let Some(earlier) = self.earlier_groups.remove(group)
        {
            progress.adopt_handlers(earlier);
        }
        match *event {
            // After a reconnect, a shared subscription resumes behind the acks.
            Event::Message { sequence, .. } | Event::Gap { last_sequence: sequence, .. }
                if self.is_shared && sequence <= progress.verified_sequence =>
            {
                return false;
            }
            Event::Message { sequence, .. } => progress.record_delivery(sequence, sequence),
            Event::Gap { ref mut first_sequence, last_sequence, reason, .. } => {
                let read_sequence = if self.is_shared { progress.verified_sequence } else { 0 };
                progress.record_delivery(*first_sequence, last_sequence);
                if reason == GapReason::Acknowledged {
                    progress.mark_processed(*first_sequence, last_sequence);
                }
                *first_sequence = (read_sequence + 1).max(*first_sequence);
            }
            Event::Joined { event_id, .. } | Event::Left { event_id, .. } if event_id > progress.event_id => {
                (progress.event_id, progress.has_unprocessed_event) = (event_id, true);
            }
            _ => return false,
        }
        true
    }
}
