//! Checks the positions from an earlier generation against their groups' fork points. See [`super::history`].
//!
//! The positions of this process are exact, so one beyond its fork point proves a loss. A cursor or an ack proves none,
//! because the application may have it from a page. It counts as undone only if a loss is known.

use super::acks::refuse_sequence;
use super::history::DeliveryRecord;
use super::table::Key;
use super::{Inbox, Notice};
use listcast_directory::Context;
use listcast_group::delivery::GroupStatus;
use listcast_group::{
    ErrorCode, EventId, GroupName, HistoryId, MessagePage, OperationError, Position, Sequence, SubscriberId,
};
use listcast_wire::{DirectoryVersion, Time};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::time::Duration;

/// A claim beyond its fork point waits this long for other groups to prove a loss, because their shards may be unavailable.
const PROOF_TIMEOUT: Duration = Duration::from_secs(30);
/// Past this, the ack calls of the earlier groups are checked again.
const MAX_CLAIMED_CALL_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct ForkChecks {
    /// The number of memberships with an `unchecked_version`.
    unchecked_count: usize,
    /// The history that the positions of each `unchecked_version` belong to.
    pub unchecked_histories: FxHashMap<DirectoryVersion, HistoryId>,
    proof_deadline: Time,
    /// The memberships that may hold back the update of the [`DeliveryRecord`].
    unresolved_keys: BTreeSet<Key>,
    /// The highest sequence of each group's ack calls that has been claimed. Its retry passes once the check has ended.
    claimed_calls: FxHashMap<GroupName, Sequence>,
    /// The pages of this generation have shown a group's sequences after the first and up to the second.
    page_ranges: FxHashMap<GroupName, (Sequence, Sequence)>,
    /// The group of the last delivery, until that is sampled.
    pub delivered_key: Option<Key>,
}

/// Returns whether `fork_point` may be too high, because a group records only those of its last generations.
fn may_fork_within_gap(fork_point: Position, status: &GroupStatus) -> bool {
    let GroupStatus { expired_through, acknowledged, ref intervals, .. } = *status;
    expired_through > acknowledged.sequence
        && intervals.iter().all(|interval| interval.get_overlap(expired_through, fork_point.sequence).is_none())
}

impl Inbox {
    /// Must follow each change of the directory. In a new generation, every membership waits for its fork point.
    /// Returns the version of that point.
    pub fn follow_history(&mut self, context: &Context) -> Option<DirectoryVersion> {
        let version = self.follow_generation(context);
        let loss_version = context.directory.get_loss_version();
        if std::mem::replace(&mut self.history.record.loss_version, loss_version) < loss_version {
            self.history.has_record_changed = true;
            self.start_join_checks();
        }
        version
    }

    /// A loss can be accepted within one generation, and a shard tells nothing to a peer whose join it has lost.
    fn start_join_checks(&mut self) {
        let mut positions = FxHashMap::default();
        for (group, sequence) in self.history.list_samples() {
            positions.insert(self.table.find_or_insert_key(&group), Position::from_sequence(sequence));
        }
        for key in Vec::from_iter(self.table.entries.iter().map(|(key, _)| key)) {
            let membership = &mut self.table.entries[key];
            let position =
                if membership.has_status() { membership.find_start_position() } else { positions.remove(&key) };
            if position.is_some() && !membership.is_unchecked() {
                membership
                    .update_rare_fields(|fields| (fields.position_before_loss, fields.is_outdated) = (position, true));
                self.fetches.cancel_fetch(key);
                self.mark_changed(key);
            }
        }
    }

    /// Ends a check of [`Self::start_join_checks`] once its fetch is answered.
    pub(super) fn check_join(&mut self, now: Time, key: Key) {
        if self.table.entries[key].finish_join_check() == Some(false) {
            self.report_undone_join(now);
        }
    }

    fn report_undone_join(&mut self, now: Time) {
        (self.history.record.owes_notice, self.history.has_record_changed) = (true, true);
        self.absence.raise_notice(now);
    }

    fn follow_generation(&mut self, context: &Context) -> Option<DirectoryVersion> {
        if !self.history.is_changed_in(context.directory) {
            return None;
        }
        self.sample_delivery();
        // An unchecked position may yet prove an earlier loss.
        if self.forks.unchecked_count == 0 {
            self.history.locate_restore(context.directory);
            self.forks.unchecked_histories.clear();
        }
        let is_first_generation = !self.history.has_generation();
        let previous_id = self.get_history_id();
        let missed_version = self.history.follow_directory(context.directory);
        if let Some((version, history_id)) = missed_version.zip(previous_id) {
            self.forks.unchecked_histories.entry(version).or_insert(history_id);
        }
        let version = if is_first_generation { self.history.fork_version } else { missed_version };
        self.fetches.cancel_all();
        self.named.is_history_changed = true;
        self.forks.claimed_calls.clear();
        if version.is_some() {
            (self.buffers, self.forks.proof_deadline) = (Default::default(), context.now + PROOF_TIMEOUT);
            self.forks.page_ranges.clear();
            for group in &self.history.record.memberships {
                let key = self.table.find_or_insert_key(group);
                self.table.entries[key].update_rare_fields(|fields| fields.was_member = true);
            }
        }
        // The samples of an older record have been checked when its generation ended.
        if version.is_some() && version == self.history.fork_version {
            for (group, sequence) in self.history.list_samples() {
                let key = self.table.find_or_insert_key(&group);
                self.table.entries[key].raise_delivered_sequence(sequence);
            }
        }
        for key in Vec::from_iter(self.table.entries.iter().map(|(key, _)| key)) {
            self.table.entries[key].update_rare_fields(|fields| {
                if fields.unchecked_version.is_none() && version.is_some() {
                    fields.unchecked_version = version;
                    self.forks.unchecked_count += 1;
                }
            });
            if self.table.entries[key].get_reused_range().is_some() {
                self.table.entries[key].expect_membership();
            }
            self.forks.unresolved_keys.insert(key);
            self.mark_changed(key);
        }
        if self.forks.unchecked_count == 0 {
            self.history.mark_checked();
        }
        version
    }

    /// Returns whether an ack or a cursor of `sequence` needs [`Self::claim_position`].
    #[inline]
    pub(super) fn needs_fork_check(&self, sequence: Sequence) -> bool {
        self.history.may_have_lost(sequence) || self.forks.unchecked_count > 0
    }

    /// Has a position of the application checked, unless this peer is known to have delivered it. That of a shared
    /// `worker` is checked in no other way.
    pub(super) fn claim_position(&mut self, key: Key, sequence: Sequence, worker: Option<SubscriberId>) {
        let needs_check = self.history.fork_version.is_some() && (worker.is_some() || self.needs_fork_check(sequence));
        if self.history.is_record_outdated {
            self.forks.unresolved_keys.insert(key);
        }
        let membership = &mut self.table.entries[key];
        let reused_through = membership.get_reused_range().map_or(0, |(_, through)| through);
        let known_sequence = membership.get_delivered_sequence().max(reused_through);
        let claim = Some((sequence, worker));
        if needs_check && sequence > known_sequence && claim > membership.get_rare_fields().claim {
            membership.update_rare_fields(|fields| fields.claim = claim);
            self.fetches.cancel_fetch(key);
            self.mark_changed(key);
        }
    }

    /// Takes the last sequences that a shared subscriber has read. It drops the events up to them as repeats.
    pub fn claim_read_positions(&mut self, worker: SubscriberId, positions: Vec<(GroupName, Sequence)>) {
        if self.history.fork_version.is_some() {
            for (group, sequence) in positions {
                let key = self.table.find_or_insert_key(&group);
                self.claim_position(key, sequence, Some(worker));
            }
        }
    }

    /// Refuses an ack call whose `sequence` a lost history may have given out, until its gap has been delivered.
    pub fn check_ack_call(&mut self, group: &GroupName, sequence: Sequence) -> Result<(), OperationError> {
        // An application that has read up to `sequence` in pages relies only on the position at which those began.
        // The ack of a peer with a subscriber may be of a delivery, whoever has read the pages.
        let page_range = self.forks.page_ranges.get(group).filter(|(_, through)| {
            sequence <= *through && !self.history.has_subscribed() && self.history.may_have_lost(sequence)
        });
        let sequence = page_range.map_or(sequence, |&(after, _)| after.min(sequence));
        if sequence > 0
            && self.history.may_have_lost(sequence)
            && self.forks.claimed_calls.get(group).is_none_or(|&claimed| claimed < sequence)
        {
            if self.forks.claimed_calls.len() >= MAX_CLAIMED_CALL_COUNT {
                self.forks.claimed_calls.clear();
            }
            self.forks.claimed_calls.insert(group.clone(), sequence);
            let key = self.table.find_or_insert_key(group);
            self.claim_position(key, sequence, None);
        }
        let Some(key) = self.table.find_key(group.as_str()) else { return Ok(()) };
        let membership = &self.table.entries[key];
        if sequence > 0 && self.history.may_have_lost(sequence) && membership.awaits_fork_point() {
            let message = format!("the ack {sequence} of group {group:?} is being checked after a restore; retry it");
            return Err(OperationError::refused(ErrorCode::Unavailable, message));
        }
        let known_sequence = membership.limit_ack(sequence);
        if known_sequence < sequence {
            let message = format!(
                "a restore may have given the sequences of group {group:?} after {known_sequence} to other messages, so the \
                 ack {sequence} is refused; subscribe for their gap, or acknowledge a message from after the recovery"
            );
            return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
        }
        Ok(())
    }

    /// Records a `page` that the application has read after the sequence `after`.
    pub fn record_page(&mut self, group: &GroupName, after: Sequence, page: &MessagePage) {
        let Some(through) =
            page.messages.last().map(|last| last.sequence).filter(|_| self.history.fork_version.is_some())
        else {
            return;
        };
        if self.forks.page_ranges.len() >= MAX_CLAIMED_CALL_COUNT {
            self.forks.page_ranges.clear();
        }
        let range = self.forks.page_ranges.entry(group.clone()).or_insert((after, through));
        let is_contiguous = after <= range.1 && range.0 <= through;
        *range = if is_contiguous { (after.min(range.0), through.max(range.1)) } else { (after, through) };
    }

    /// Returns the version whose fork point the shard must check an ack call against, if the application has `ack` from
    /// an earlier history. `missed_version` is the result of a [`Self::follow_history`] since the call was made.
    pub fn find_ack_version(
        &self,
        group: &GroupName,
        ack: (Sequence, EventId),
        missed_version: Option<DirectoryVersion>,
    ) -> Option<DirectoryVersion> {
        let version = self.table.find_key(group.as_str()).and_then(|key| {
            let membership = &self.table.entries[key];
            let is_delivered = (1..=membership.get_delivered_sequence()).contains(&ack.0);
            self.named
                .find_version(key, if ack.0 > 0 { (ack.0, 0) } else { ack })
                .or(membership.get_rare_fields().unchecked_version.filter(|_| is_delivered))
        });
        version.or(missed_version.filter(|_| self.history.may_have_lost(ack.0)))
    }

    /// Returns the version whose fork point the group waits for.
    pub(super) fn find_fork_version(&self, key: Key) -> Option<DirectoryVersion> {
        let fields = self.table.entries[key].get_rare_fields();
        // A claim can outlast the `fork_version` that it was made under. No fork point follows the highest version.
        let claim_version =
            fields.claim.map(|(sequence, _)| self.history.get_claim_version(sequence).unwrap_or(DirectoryVersion::MAX));
        fields.unchecked_version.or(fields.named_version).or(claim_version)
    }

    /// Handles the answer for [`Self::find_fork_version`], before its `status` is applied.
    pub(super) fn handle_fork_point(
        &mut self,
        context: &Context,
        key: Key,
        mut fork_point: Position,
        status: &GroupStatus,
    ) {
        let (last_sequence, exact_point) = (status.last_sequence.max(fork_point.sequence), fork_point);
        if self.history.may_have_lost(0) && may_fork_within_gap(fork_point, status) {
            fork_point.sequence = fork_point.sequence.min(status.acknowledged.sequence);
        }
        // No interval reaches past the fork that a gap or a `left` could belong to.
        let mut leaves = status.intervals.iter().map(|interval| interval.get_leave_position());
        let is_undone = leaves.all(|leave| leave.is_some_and(|leave| leave.event_id <= fork_point.event_id));
        let membership = &mut self.table.entries[key];
        let fields = membership.get_rare_fields();
        if fields.unchecked_version.is_some() {
            membership.update_rare_fields(|fields| (fields.unchecked_version, fields.was_member) = (None, false));
            self.forks.unchecked_count -= 1;
            // A sample may be of a membership that had ended before the fork.
            let was_sampled = !membership.has_status()
                && fields.delivered_sequence > 0
                && (status.intervals.is_empty() || membership.is_beyond(fork_point));
            let was_member = membership.is_member() || fields.was_member || was_sampled;
            if membership.is_beyond(fork_point) {
                membership.discard_undone_state(fork_point, &status.intervals);
                self.acks.lower_target(key, membership.acknowledged);
                self.history.mark_undone();
            }
            if was_member && is_undone && self.history.may_have_lost(0) {
                self.report_undone_join(context.now);
            }
            if self.forks.unchecked_count == 0 {
                self.history.mark_checked();
            }
        } else if let Some(version) = fields.named_version {
            // A shard that skips before it first serves has a fork point above every position of the lost history.
            let follows_skip =
                version <= context.directory.restored_version() && exact_point.event_id >= self.history.index_floor;
            let last_leave = status.intervals.last().and_then(|interval| interval.get_leave_position());
            let intact_end = if follows_skip { last_leave.unwrap_or_default() } else { exact_point };
            // A restored peer has no record of its own. A reused range shows that this loss has been reported.
            if is_undone
                && membership.get_reused_range().is_none()
                && !self.absence.is_due()
                && self.named.has_event_after(key, version, intact_end, exact_point)
            {
                self.report_undone_join(context.now);
            }
            self.resolve_named_claims(key, fork_point, status.acknowledged.sequence, last_sequence);
        } else if let Some((sequence, worker)) = fields.claim {
            let after = fork_point.sequence.max(membership.get_delivered_sequence()).max(status.acknowledged.sequence);
            let exists = sequence <= last_sequence;
            if sequence > after && (exists || worker.is_some()) {
                if self.history.may_have_lost(sequence) {
                    membership.extend_reused_range(after, sequence);
                } else if self.forks.unchecked_count > 0 && context.now < self.forks.proof_deadline {
                    return;
                } else if let Some(subscriber) = worker.filter(|_| !exists) {
                    let error = refuse_sequence("cursor", &membership.name, sequence, last_sequence);
                    self.notices.push_back(Notice::SubscriptionFailed { subscriber, error });
                }
            }
            membership.update_rare_fields(|fields| fields.claim = None);
        }
    }

    /// Updates the [`DeliveryRecord`] once a subscription has no unchecked position and no unacknowledged reused range.
    #[cold]
    pub(super) fn advance_delivery_record(&mut self) {
        while let Some(&key) = self.forks.unresolved_keys.first() {
            if self.table.entries.get(key).is_some_and(|membership| membership.has_earlier_position()) {
                return;
            }
            self.forks.unresolved_keys.pop_first();
        }
        self.history.update_record();
    }

    fn sample_delivery(&mut self) {
        if !self.history.is_record_outdated
            && let Some(membership) = self.forks.delivered_key.take().and_then(|key| self.table.entries.get(key))
        {
            self.history.add_sample(&membership.name, membership.get_delivered_sequence());
        }
    }

    #[inline]
    pub fn has_delivery_record_changed(&self) -> bool {
        self.history.has_record_changed
            || (self.forks.delivered_key.is_some() && !self.history.is_record_outdated)
            || (self.history.record.owes_notice && !self.absence.is_due())
            || (!self.history.record.memberships.is_empty() && self.are_memberships_checked())
    }

    fn are_memberships_checked(&self) -> bool {
        self.history.has_generation() && self.forks.unchecked_count == 0
    }

    /// Returns the record with all current memberships, so that the next member notices those that a restore has undone.
    pub fn take_restart_record(&mut self) -> DeliveryRecord {
        let mut record = self.take_delivery_record();
        if self.history.has_generation() {
            let memberships =
                self.table.entries.iter().filter(|(_, next)| next.is_member() || next.get_rare_fields().was_member);
            record.memberships = memberships.map(|(_, next)| next.name.clone()).collect();
        }
        record
    }

    pub fn take_delivery_record(&mut self) -> DeliveryRecord {
        self.sample_delivery();
        self.history.has_record_changed = false;
        self.history.record.owes_notice &= self.absence.is_due();
        if self.are_memberships_checked() {
            self.history.record.memberships = Vec::new();
        }
        self.history.record.clone()
    }

    pub fn restore_delivery_record(&mut self, record: DeliveryRecord) {
        if record.owes_notice {
            self.absence.raise_notice(Time::default());
        }
        self.history.record = record;
    }

    pub(super) fn remove_membership(&mut self, key: Key) {
        self.history.remove_sample(&self.table.entries[key].name);
        self.forks.delivered_key.take_if(|delivered_key| *delivered_key == key);
        self.table.remove_membership(key);
    }
}
