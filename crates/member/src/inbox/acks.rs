//! Takes the application's acks, refuses those beyond the last message, and has them confirmed on request.

use super::membership::Membership;
use super::table::Key;
use super::{Inbox, Notice};
use listcast_directory::Context;
use listcast_group::{
    ABSENCE_ACK_GROUP, ErrorCode, EventId, GroupName, OperationError, Position, Sequence, SubscriberId,
    get_absence_ack_group,
};
use listcast_wire::{Time, Timers};
use rustc_hash::{FxHashMap, FxHashSet};
use std::time::Duration;

/// The bound on groups whose acks wait for their first status. Further acks are refused as `overloaded`.
const MAX_UNVERIFIED_GROUP_COUNT: usize = 1 << 22;
/// A late ack is confirmed if its group has had no further report for this time.
const LATE_ACK_DELAY: Duration = Duration::from_secs(2);

/// The acks of a group that has no status yet.
#[derive(Default)]
struct UnverifiedAcks {
    subscriber: SubscriberId,
    /// The two highest sequences, so that the refusal of one does not lose the ack before it.
    sequences: [Sequence; 2],
    event_id: EventId,
}

/// Reports are not answered, so an ack is known to be saved only once a status shows it.
#[derive(Default)]
pub(super) struct UnsavedAcks {
    /// The number of memberships with `is_unsaved`.
    group_count: usize,
    unverified: FxHashMap<Key, UnverifiedAcks>,
    /// The positions that the current round has yet to save. A flush waits for the first round that starts after it.
    targets: FxHashMap<Key, Position>,
    /// The ended memberships that are wholly acknowledged, and can be removed once that is saved.
    ended_groups: FxHashSet<Key>,
    /// The groups whose late ack has been reported, and then the positions that are being confirmed.
    late_timers: Timers<Key>,
    late_targets: FxHashMap<Key, Position>,
    /// For each waiting token, whether its round has started.
    flushes: FxHashMap<u64, bool>,
    /// For each token of a flush of some groups, the positions that it waits for. That of unverified acks is unknown.
    group_flushes: FxHashMap<u64, Vec<(Key, Option<Position>)>>,
    /// The groups of those flushes, while they have an unsaved ack.
    flushed_groups: FxHashSet<Key>,
    deadlines: Timers<u64>,
    pub is_draining: bool,
}

impl UnsavedAcks {
    fn set_unsaved(&mut self, membership: &mut Membership, is_unsaved: bool) {
        if std::mem::replace(&mut membership.is_unsaved, is_unsaved) != is_unsaved {
            self.group_count = if is_unsaved { self.group_count + 1 } else { self.group_count - 1 };
        }
    }

    pub fn is_flushing(&self) -> bool {
        self.is_draining || !self.flushes.is_empty() || !self.group_flushes.is_empty()
    }

    /// Returns whether the group's ack must be sent with a fetch, so that the answer confirms it.
    pub fn needs_confirmation(&self, key: Key) -> bool {
        self.targets.contains_key(&key)
            || self.flushed_groups.contains(&key)
            || self.ended_groups.contains(&key)
            || self.late_targets.contains_key(&key)
    }

    pub fn confirm_end(&mut self, key: Key) {
        self.ended_groups.insert(key);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadlines.get_earliest().into_iter().chain(self.late_timers.get_earliest()).min()
    }

    /// Must follow each report. The primary soon asks for a lost ack of a recent message, but ever more seldom for that
    /// of an older one, and never for that of a gap.
    pub fn record_report(&mut self, now: Time, key: Key, membership: &Membership) {
        if membership.has_late_ack() {
            self.late_timers.set(key, now + LATE_ACK_DELAY);
        }
    }
}

/// Creates the error for a cursor or ack, as `kind` says, whose `sequence` is beyond `head`.
pub(super) fn refuse_sequence(kind: &str, group: &GroupName, sequence: Sequence, head: Sequence) -> OperationError {
    let message = format!("the {kind} {sequence} of group {group:?} is beyond its last sequence {head}");
    OperationError::refused(ErrorCode::InvalidRequest, message)
}

impl Inbox {
    #[inline]
    pub fn ack(&mut self, context: &Context, subscriber: SubscriberId, group: &str, ack: (Sequence, EventId)) {
        match self.table.find_key(group) {
            _ if ack == (0, 0) && group == ABSENCE_ACK_GROUP => self.absence.confirm_event(),
            Some(key) => {
                let membership = &mut self.table.entries[key];
                let ack = (membership.resolve_sequence(ack.0), ack.1);
                if membership.has_status() && ack.0 <= membership.head {
                    self.apply_ack(context, key, ack);
                } else {
                    self.handle_unknown_ack(subscriber, group, ack);
                }
            }
            None => self.handle_unknown_ack(subscriber, group, ack),
        }
    }

    fn apply_ack(&mut self, context: &Context, key: Key, (sequence, event_id): (Sequence, EventId)) {
        let membership = &mut self.table.entries[key];
        if !membership.apply_ack(context.now, sequence, event_id) {
            return;
        }
        if let Some(subscriber) = self.subscriber {
            self.activity_time = Some(context.now);
            self.backpressure.record_ack(context.now, subscriber.is_full);
            self.holders.record_ack(key);
        }
        self.reports.queue_report(context, key, membership);
        self.acks.set_unsaved(membership, true);
        if membership.acknowledged > membership.delivered {
            self.mark_changed(key);
        }
    }

    /// An application has read only messages that this process or an earlier one knew of, and a status covers those.
    /// So a higher ack is refused at once: while the shard was being asked, later sends could make it valid.
    #[cold]
    fn handle_unknown_ack(&mut self, subscriber: SubscriberId, group: &str, (sequence, event_id): (Sequence, EventId)) {
        let Ok(group) = group.parse::<GroupName>() else { return };
        let error = match self.table.find_key(group.as_str()).map(|key| &self.table.entries[key]) {
            Some(membership) if membership.has_status() && !membership.is_outdated() => {
                // Only a status without an interval has a bound above `head`, and no ack changes that status.
                if sequence <= membership.get_sequence_bound() {
                    return;
                }
                refuse_sequence("ack", &group, sequence, membership.get_sequence_bound())
            }
            None if self.acks.unverified.len() >= MAX_UNVERIFIED_GROUP_COUNT => {
                let message = format!("the acks of {MAX_UNVERIFIED_GROUP_COUNT} groups wait for their shards");
                OperationError::refused(ErrorCode::Overloaded, message)
            }
            _ => {
                let key = self.table.find_or_insert_key(&group);
                self.defer_ack(subscriber, key, (sequence, event_id));
                return self.mark_changed(key);
            }
        };
        self.notices.push_back(Notice::AckRefused { subscriber, group, sequence, error });
    }

    /// Ends the subscription, whose cursor of the group `key` is beyond `head`.
    pub(super) fn refuse_cursor(&mut self, key: Key, head: Sequence) {
        if let Some(subscriber) = self.subscriber {
            let membership = &self.table.entries[key];
            let error = refuse_sequence("cursor", &membership.name, membership.delivered.sequence, head);
            self.notices.push_back(Notice::SubscriptionFailed { subscriber: subscriber.id, error });
            self.replace_subscriber(None);
        }
    }

    /// Keeps an ack for [`Self::verify_acks`].
    fn defer_ack(&mut self, subscriber: SubscriberId, key: Key, (sequence, event_id): (Sequence, EventId)) {
        let acks = self.acks.unverified.entry(key).or_default();
        if sequence != acks.sequences[1] {
            acks.sequences[0] = acks.sequences[0].max(sequence);
            acks.sequences.sort_unstable();
        }
        (acks.subscriber, acks.event_id) = (subscriber, acks.event_id.max(event_id));
        self.acks.set_unsaved(&mut self.table.entries[key], true);
    }

    /// Records an ack call that the shard has replicated.
    pub fn handle_saved_ack(
        &mut self,
        context: &Context,
        group: &GroupName,
        (sequence, event_id): (Sequence, EventId),
    ) {
        let key = self.table.find_or_insert_key(group);
        let membership = &mut self.table.entries[key];
        let sequence = membership.resolve_sequence(sequence);
        if membership.has_status() && sequence <= membership.head {
            self.apply_ack(context, key, (sequence, event_id));
            self.table.entries[key].mark_ack_saved(sequence, event_id);
            self.verify_acks(context, key);
        } else {
            self.require_current_status(key);
        }
    }

    /// Applies or refuses the acks that have waited for a status, and notes those that are saved.
    pub(super) fn verify_acks(&mut self, context: &Context, key: Key) {
        if !self.table.entries[key].has_status() || self.table.entries[key].is_outdated() {
            return;
        }
        if let Some(UnverifiedAcks { subscriber, sequences, event_id }) = self.acks.unverified.remove(&key) {
            for sequence in sequences {
                let membership = &mut self.table.entries[key];
                let sequence = membership.resolve_sequence(sequence);
                if sequence <= membership.head {
                    self.apply_ack(context, key, (sequence, event_id));
                } else if sequence > membership.get_sequence_bound() {
                    let group = membership.name.clone();
                    let error = refuse_sequence("ack", &group, sequence, membership.get_sequence_bound());
                    self.notices.push_back(Notice::AckRefused { subscriber, group, sequence, error });
                }
            }
            self.acks.targets.entry(key).and_modify(|target| *target = self.table.entries[key].acknowledged);
        }
        let membership = &self.table.entries[key];
        // A skip lowers the acks of undone events.
        let is_saved = |target: &Position| membership.acknowledged.min(*target) <= membership.saved;
        if self.acks.targets.get(&key).is_some_and(is_saved) {
            self.acks.targets.remove(&key);
        }
        if self.acks.late_targets.get(&key).is_some_and(is_saved) {
            self.acks.late_targets.remove(&key);
        }
        if membership.is_member() || !membership.has_intervals() || membership.acknowledged < membership.get_received()
        {
            self.acks.ended_groups.remove(&key);
        }
        let is_unsaved = membership.saved < membership.acknowledged;
        if !is_unsaved {
            self.acks.flushed_groups.remove(&key);
        }
        self.acks.set_unsaved(&mut self.table.entries[key], is_unsaved);
    }

    #[inline]
    pub(super) fn confirm_late_acks(&mut self, now: Time) {
        while let Some(key) = self.acks.late_timers.pop_due(now) {
            let Some(membership) = self.table.entries.get_mut(key).filter(|next| next.has_late_ack()) else { continue };
            if self.wait_start_times.contains_key(&key) {
                // Its fetches report the ack, and one that needs a commit could share no answer.
                self.acks.late_timers.set(key, now + LATE_ACK_DELAY);
            } else {
                membership.update_rare_fields(|fields| fields.is_polled = false);
                self.acks.late_targets.insert(key, membership.acknowledged);
                self.mark_changed(key);
            }
        }
    }

    pub fn flush_acks(&mut self, token: u64, deadline: Time) {
        self.acks.flushes.insert(token, false);
        self.acks.deadlines.set(token, deadline);
    }

    /// Waits for the present acks of `groups`, independently of the rounds and of later flushes.
    pub fn flush_group_acks(&mut self, token: u64, deadline: Time, groups: &[GroupName]) {
        let mut targets = Vec::new();
        for group in groups {
            if let Some(key) = self.table.find_key(group.as_str()).filter(|&key| self.table.entries[key].is_unsaved) {
                targets.push((
                    key,
                    (!self.acks.unverified.contains_key(&key)).then_some(self.table.entries[key].acknowledged),
                ));
                self.acks.flushed_groups.insert(key);
                self.mark_changed(key);
            }
        }
        self.acks.group_flushes.insert(token, targets);
        self.acks.deadlines.set(token, deadline);
    }

    fn advance_group_flushes(&mut self) {
        let is_saved = |(key, target): &mut (Key, Option<Position>)| {
            let Some(membership) = self.table.entries.get(*key).filter(|_| self.acks.flushed_groups.contains(key))
            else {
                return true;
            };
            if !self.acks.unverified.contains_key(key) {
                target.get_or_insert(membership.acknowledged);
            }
            target.is_some_and(|target| target <= membership.saved)
        };
        let is_complete = |_: &u64, targets: &mut Vec<_>| {
            while targets.pop_if(is_saved).is_some() {}
            targets.is_empty() && !self.absence.has_unsaved_acks()
        };
        for (token, _) in self.acks.group_flushes.extract_if(is_complete) {
            self.acks.deadlines.cancel(&token);
            self.notices.push_back(Notice::AcksFlushed { token, result: Ok(()) });
        }
        if self.acks.group_flushes.is_empty() {
            self.acks.flushed_groups.clear();
        }
    }

    pub fn begin_drain(&mut self) {
        self.acks.is_draining = true;
        // Further events would cause further acks, so that some would always be unsaved.
        self.subscriber.iter_mut().for_each(|subscriber| subscriber.is_full = true);
    }

    pub fn has_unsaved_acks(&self) -> bool {
        self.acks.group_count > 0 || self.absence.has_unsaved_acks()
    }

    pub fn is_acknowledged(&self, group: &GroupName, sequence: Sequence, event_id: EventId) -> bool {
        self.table
            .find_key(group.as_str())
            .is_some_and(|key| self.table.entries[key].is_acknowledged(sequence, event_id))
    }

    pub fn has_sequence(&self, group: &GroupName, sequence: Sequence) -> bool {
        let membership = self.table.find_key(group.as_str()).map(|key| &self.table.entries[key]);
        membership
            .is_some_and(|membership| sequence <= membership.head || membership.find_skipped_range(sequence).is_some())
    }

    pub fn list_unsaved_acks(&self) -> Vec<(GroupName, Sequence, EventId)> {
        let mut acks = Vec::new();
        for (key, membership) in self.table.entries.iter().filter(|(_, membership)| membership.is_unsaved) {
            if membership.saved < membership.acknowledged {
                let Position { sequence, event_id } = membership.acknowledged;
                acks.push((membership.name.clone(), sequence, event_id));
            }
            if let Some(unverified) = self.acks.unverified.get(&key) {
                acks.extend(
                    unverified.sequences.map(|sequence| (membership.name.clone(), sequence, unverified.event_id)),
                );
            }
        }
        acks
    }

    /// Ends the flushes whose round is complete or whose timeout has passed, and starts the next round.
    pub(super) fn advance_flushes(&mut self, context: &Context) {
        if self.acks.targets.is_empty() && !self.absence.has_unsaved_acks() {
            let is_all_saved = self.acks.group_count == 0;
            for (token, _) in self.acks.flushes.extract_if(|_, has_started| *has_started || is_all_saved) {
                self.acks.deadlines.cancel(&token);
                self.notices.push_back(Notice::AcksFlushed { token, result: Ok(()) });
            }
        }
        self.advance_group_flushes();
        // While one shard holds up a round, the acks of the others are still saved at a drain.
        if self.acks.is_draining || (self.acks.targets.is_empty() && !self.acks.flushes.is_empty()) {
            self.start_round();
        }
        while let Some(token) = self.acks.deadlines.pop_due(context.now) {
            self.acks.flushes.remove(&token);
            let keys: Vec<Key> = match self.acks.group_flushes.remove(&token) {
                Some(targets) => targets
                    .into_iter()
                    .map(|(key, _)| key)
                    .filter(|key| self.acks.flushed_groups.contains(key))
                    .collect(),
                None => self.acks.targets.keys().copied().collect(),
            };
            let absence_group = self.absence.has_unsaved_acks().then(get_absence_ack_group);
            let group_count = keys.len() + usize::from(absence_group.is_some());
            let mut groups =
                keys.iter().filter_map(|&key| Some(&self.table.entries.get(key)?.name)).chain(&absence_group);
            let example = groups.next().map(|group| format!(", such as {group:?},")).unwrap_or_default();
            let message = format!("the acks of {group_count} groups{example} were not confirmed in time");
            let result = Err(OperationError::unknown(ErrorCode::Unavailable, message));
            self.notices.push_back(Notice::AcksFlushed { token, result });
        }
    }

    fn start_round(&mut self) {
        if self.acks.targets.is_empty() {
            self.acks.flushes.values_mut().for_each(|has_started| *has_started = true);
        }
        if self.acks.targets.len() < self.acks.group_count {
            let unsaved =
                self.table.entries.iter().filter(|(key, next)| next.is_unsaved && !self.acks.targets.contains_key(key));
            for key in unsaved.map(|(key, _)| key).collect::<Vec<_>>() {
                self.acks.targets.insert(key, self.table.entries[key].acknowledged);
                self.mark_changed(key);
            }
        }
    }
}
