//! Takes the application's acks, and refuses those beyond the last message. An ack is state: it raises its membership's
//! `acknowledged`, and `saved` follows once a status shows that.

use super::membership::Membership;
use super::table::Key;
use super::team_acks::{Authorization, TokenLease, refuse_token};
use super::{Inbox, Notice};
use listcast_directory::Context;
use listcast_group::{ErrorCode, EventId, GroupName, OperationError, Position, Sequence, SubscriberId};
use listcast_wire::{Time, Timers};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::time::Duration;

/// The bound on the acks that wait for a status. Further acks are refused as `overloaded`.
const MAX_UNVERIFIED_ACK_COUNT: usize = 1 << 22;
/// A late ack is confirmed if its group has had no further report for this time.
const LATE_ACK_DELAY: Duration = Duration::from_secs(2);

/// The source of an ack whose refusal its caller gets as a result.
pub(super) const NO_SUBSCRIBER: SubscriberId = SubscriberId(u32::MAX);

/// Who has given an ack.
#[derive(Clone, Copy, Debug, Default)]
pub struct AckSource {
    /// Gets the [`Notice`] of a refusal. It need not have a subscription.
    pub subscriber: SubscriberId,
    /// The ID of the team's token that has authorized the ack.
    pub token_id: Option<NonZeroU64>,
}

/// A group, a sequence, an event ID, and the ID of a team's token that has yet to be verified.
pub type UnsavedAck = (GroupName, Sequence, EventId, Option<NonZeroU64>);

/// Each sequence and token has an entry of its own, so that the refusal of one ack loses no other.
type UnverifiedKey = (Key, Sequence, Option<NonZeroU64>);

/// An ack that waits for a current status.
struct UnverifiedAck {
    subscriber: SubscriberId,
    event_id: EventId,
    time: Time,
}

fn get_key_range(key: Key) -> RangeInclusive<UnverifiedKey> {
    (key, 0, None)..=(key, Sequence::MAX, Some(NonZeroU64::MAX))
}

/// Reports are not answered, so an ack is known to be saved only once a status shows it.
#[derive(Default)]
pub(super) struct UnsavedAcks {
    /// The number of memberships with `is_unsaved`.
    pub unsaved_group_count: usize,
    unverified: BTreeMap<UnverifiedKey, UnverifiedAck>,
    pub token_lease: TokenLease,
    /// The ended memberships that are wholly acknowledged, and can be removed once that is saved.
    ended_groups: FxHashSet<Key>,
    /// The groups whose late ack has been reported, and then the positions that are being confirmed.
    late_timers: Timers<Key>,
    late_targets: FxHashMap<Key, Position>,
    pub is_draining: bool,
}

impl UnsavedAcks {
    fn set_unsaved(&mut self, membership: &mut Membership, is_unsaved: bool) {
        if std::mem::replace(&mut membership.is_unsaved, is_unsaved) != is_unsaved {
            self.unsaved_group_count =
                if is_unsaved { self.unsaved_group_count + 1 } else { self.unsaved_group_count - 1 };
        }
    }

    pub fn is_verified(&self, key: Key) -> bool {
        self.unverified.is_empty() || self.unverified.range(get_key_range(key)).next().is_none()
    }

    pub fn has_unverified_token(&self, key: Key) -> bool {
        self.unverified.range(get_key_range(key)).any(|((.., token_id), _)| token_id.is_some())
    }

    /// Fails if no further ack can wait for a status.
    pub fn check_capacity(&self) -> Result<(), OperationError> {
        if self.unverified.len() < MAX_UNVERIFIED_ACK_COUNT {
            return Ok(());
        }
        let message = format!("{MAX_UNVERIFIED_ACK_COUNT} acks wait for their shards");
        Err(OperationError::refused(ErrorCode::Overloaded, message))
    }

    pub fn confirm_end(&mut self, key: Key) {
        self.ended_groups.insert(key);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.late_timers.get_earliest()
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
    /// Returns whether the group's ack must be sent with a fetch, so that the answer confirms it.
    pub(super) fn needs_confirmation(&self, key: Key) -> bool {
        self.waits.has_target(key) || self.acks.ended_groups.contains(&key) || self.acks.late_targets.contains_key(&key)
    }

    #[inline]
    pub fn ack(&mut self, context: &Context, mut source: AckSource, group: &str, ack: (Sequence, EventId)) {
        source.token_id = source.token_id.filter(|_| context.directory.is_version_6_active());
        let Some(key) = self.table.find_key(group) else { return self.handle_unknown_ack(context, source, group, ack) };
        let membership = &mut self.table.entries[key];
        let ack = (membership.resolve_sequence(ack.0), ack.1);
        if !membership.has_status()
            || ack.0 > membership.head
            || self.acks.token_lease.authorize_ack(context, source.token_id, context.now) != Authorization::Granted
        {
            return self.handle_unknown_ack(context, source, group, ack);
        }
        self.apply_ack(context, key, ack);
        if source.token_id.is_some() && self.acks.token_lease.start_renewal(context.now) {
            self.acks.late_targets.insert(key, self.table.entries[key].acknowledged);
            self.mark_changed(key);
        }
    }

    /// Returns whether a team's ack of `group` waits for a status.
    pub fn has_unverified_token(&self, group: &GroupName) -> bool {
        self.table.find_key(group.as_str()).is_some_and(|key| self.acks.has_unverified_token(key))
    }

    pub fn is_beyond_head(&self, group: &GroupName, sequence: Sequence) -> bool {
        let membership = self.table.find_key(group.as_str()).map(|key| &self.table.entries[key]);
        membership.is_some_and(|next| {
            next.has_status() && sequence > next.head && next.find_skipped_range(sequence).is_none()
        })
    }

    pub(super) fn apply_ack(&mut self, context: &Context, key: Key, (sequence, event_id): (Sequence, EventId)) {
        let membership = &mut self.table.entries[key];
        self.read_progress.record_ack(context.now, key, membership, sequence);
        if !membership.apply_ack(context.now, sequence, event_id) {
            return;
        }
        self.record_activity(context.now, key);
        let membership = &mut self.table.entries[key];
        self.reports.queue_report(context, key, membership);
        self.acks.set_unsaved(membership, true);
        if membership.acknowledged > membership.delivered {
            self.mark_changed(key);
        }
    }

    /// Records that the application has acknowledged something new of the group `key`.
    #[inline]
    fn record_activity(&mut self, now: Time, key: Key) {
        if let Some(subscriber) = self.subscriber {
            self.activity_time = Some(now);
            self.backpressure.record_ack(now, subscriber.is_full);
            self.holders.record_ack(key);
        }
    }

    /// An application has read only messages that this process or an earlier one knew of, and a status covers those.
    /// So a higher ack is refused at once: while the shard was being asked, later sends could make it valid.
    #[cold]
    fn handle_unknown_ack(&mut self, context: &Context, source: AckSource, group: &str, ack: (Sequence, EventId)) {
        let (Ok(group), (sequence, _)) = (group.parse::<GroupName>(), ack) else { return };
        let error = match self.table.find_key(group.as_str()).map(|key| &self.table.entries[key]) {
            Some(membership) if membership.has_status() && !membership.is_outdated() && sequence > membership.head => {
                // Only a status without an interval has a bound above `head`, and no ack changes that status.
                if sequence <= membership.get_sequence_bound() {
                    return;
                }
                refuse_sequence("ack", &group, sequence, membership.get_sequence_bound())
            }
            _ if let Err(error) = self.acks.check_capacity() => error,
            _ => {
                let key = self.table.find_or_insert_key(&group);
                self.defer_new_ack(context.now, source, key, ack);
                if source.token_id.is_some() && !self.table.entries[key].is_outdated() {
                    self.require_current_status(key);
                }
                return self.mark_changed(key);
            }
        };
        self.notices.push_back(Notice::AckRefused { subscriber: source.subscriber, group, sequence, error });
    }

    /// Pauses a group whose cursor is beyond `head`, until the driver has ended its subscription.
    pub(super) fn refuse_cursor(&mut self, key: Key, head: Sequence) {
        let (Some(subscriber), membership) = (self.subscriber, &mut self.table.entries[key]) else { return };
        let error = refuse_sequence("cursor", &membership.name, membership.delivered.sequence, head);
        self.notices.push_back(Notice::SubscriptionFailed {
            subscriber: subscriber.id,
            group: membership.name.clone(),
            error,
        });
        membership.rewind(None);
        membership.update_rare_fields(|fields| fields.is_paused = true);
    }

    /// Defers an ack that has just arrived. That of a further delivered message counts as activity at once, because the
    /// application's other groups must not expire during an outage of this one's shard.
    pub(super) fn defer_new_ack(&mut self, now: Time, source: AckSource, key: Key, ack: (Sequence, EventId)) {
        let (membership, (sequence, _)) = (&self.table.entries[key], ack);
        let delivered_sequence = membership.delivered.sequence;
        let covering_keys = (key, sequence, None)..=(key, delivered_sequence, Some(NonZeroU64::MAX));
        if membership.acknowledged.sequence < sequence
            && sequence <= delivered_sequence
            && self.acks.unverified.range(covering_keys).next().is_none()
        {
            self.read_progress.record_ack(now, key, membership, sequence);
            self.record_activity(now, key);
        }
        self.defer_ack(now, source, key, ack);
    }

    /// Keeps an ack for [`Self::verify_acks`].
    pub(super) fn defer_ack(
        &mut self,
        now: Time,
        source: AckSource,
        key: Key,
        (sequence, event_id): (Sequence, EventId),
    ) {
        let new_ack = UnverifiedAck { subscriber: source.subscriber, event_id, time: now };
        let ack = self.acks.unverified.entry((key, sequence, source.token_id)).or_insert(new_ack);
        (ack.event_id, ack.time) = (ack.event_id.max(event_id), ack.time.max(now));
        self.acks.set_unsaved(&mut self.table.entries[key], true);
    }

    /// Follows a shard's success for an ack of a group in which this peer was owed nothing. It may have joined since.
    pub fn handle_void_ack(&mut self, group: &GroupName) {
        self.table.find_key(group.as_str()).into_iter().for_each(|key| self.require_current_status(key));
    }

    /// Applies or refuses the acks that have waited for a status, and notes those that are saved.
    pub(super) fn verify_acks(&mut self, context: &Context, key: Key) {
        if !self.table.entries[key].has_status() || self.table.entries[key].is_outdated() {
            return;
        }
        if !self.acks.is_verified(key) {
            self.apply_deferred_acks(context, key);
            self.verify_durable_acks(context, key);
        }
        self.remove_saved_targets(key);
        let membership = &self.table.entries[key];
        // A skip lowers the acks of undone events.
        let is_saved = |target: &Position| membership.acknowledged.min(*target) <= membership.saved;
        if self.acks.late_targets.get(&key).is_some_and(is_saved) {
            self.acks.late_targets.remove(&key);
        }
        if membership.is_member() || !membership.has_intervals() || membership.acknowledged < membership.get_received()
        {
            self.acks.ended_groups.remove(&key);
        }
        let is_unsaved = membership.saved < membership.acknowledged || !self.acks.is_verified(key);
        self.acks.set_unsaved(&mut self.table.entries[key], is_unsaved);
    }

    /// Asks for a further status if the token of an ack needs a later one.
    fn apply_deferred_acks(&mut self, context: &Context, key: Key) {
        let UnsavedAcks { unverified, token_lease, .. } = &mut self.acks;
        let is_decided = |&(.., token_id): &UnverifiedKey, ack: &mut UnverifiedAck| {
            token_lease.authorize_ack(context, token_id, ack.time) != Authorization::Pending
        };
        for ((_, sequence, token_id), ack) in Vec::from_iter(unverified.extract_if(get_key_range(key), is_decided)) {
            let (membership, subscriber) = (&mut self.table.entries[key], ack.subscriber);
            let error = match self.acks.token_lease.authorize_ack(context, token_id, ack.time) {
                Authorization::Revoked(id) => refuse_token(id),
                _ => match membership.resolve_sequence(sequence) {
                    sequence if sequence <= membership.head => {
                        self.apply_ack(context, key, (sequence, ack.event_id));
                        continue;
                    }
                    sequence if sequence <= membership.get_sequence_bound() => continue,
                    sequence => refuse_sequence("ack", &membership.name, sequence, membership.get_sequence_bound()),
                },
            };
            if subscriber != NO_SUBSCRIBER {
                self.notices.push_back(Notice::AckRefused {
                    subscriber,
                    group: membership.name.clone(),
                    sequence,
                    error,
                });
            }
        }
        if !self.acks.is_verified(key) {
            self.require_current_status(key);
        }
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

    pub fn begin_drain(&mut self) {
        self.acks.is_draining = true;
        // Further events would cause further acks, so that some would always be unsaved.
        self.subscriber.iter_mut().for_each(|subscriber| subscriber.is_full = true);
    }

    pub fn has_unsaved_acks(&self) -> bool {
        self.acks.unsaved_group_count > 0 || self.absence.has_unsaved_acks()
    }

    pub fn is_acknowledged(&self, group: &GroupName, sequence: Sequence, event_id: EventId) -> bool {
        let Some(key) = self.table.find_key(group.as_str()) else { return false };
        let membership = &self.table.entries[key];
        // The group delivers nothing until its deferred acks are applied.
        let deferred =
            self.acks.unverified.range(get_key_range(key)).filter(|((_, next, _), _)| *next <= membership.head);
        let (last_sequence, last_event_id) =
            deferred.fold((0, 0), |(_, id), (&(_, next, _), ack)| (next, ack.event_id.max(id)));
        membership.is_acknowledged(sequence, event_id)
            || (membership.is_outdated() && sequence <= last_sequence && event_id <= last_event_id)
    }

    pub fn list_unsaved_acks(&self) -> Vec<UnsavedAck> {
        let applied = self.table.entries.iter().filter(|(_, next)| next.is_unsaved && next.saved < next.acknowledged);
        let applied =
            applied.map(|(_, next)| (next.name.clone(), next.acknowledged.sequence, next.acknowledged.event_id, None));
        let deferred = self.acks.unverified.iter().map(|(&(key, sequence, token_id), ack)| {
            (self.table.entries[key].name.clone(), sequence, ack.event_id, token_id)
        });
        applied.chain(deferred).collect()
    }

    pub(super) fn check_ack_invariants(&self) {
        self.waits.check_invariants();
        for &(key, ..) in self.acks.unverified.keys() {
            assert!(self.table.entries[key].is_unsaved, "an unverified ack counts as saved");
            assert!(self.acks.unsaved_group_count > 0, "the count of unsaved groups is too low");
        }
    }
}
