//! Follows a shard across a skip of its sequences.
//!
//! A shard whose log may have been rolled back continues above every sequence and event ID of a lost history, so a
//! position of that history is below all new events. It lies in a *skipped range* of its group, and stands for the
//! position before that range. See `journal/sequence-skips.md`.

use super::acks::refuse_sequence;
use super::membership::{CursorState, Membership};
use super::table::Key;
use super::{Inbox, Notice};
use listcast_directory::Context;
use listcast_group::delivery::GroupStatus;
use listcast_group::protocol::Interval;
use listcast_group::{GroupName, Position, Sequence, SubscriberId};
use listcast_wire::DirectoryVersion;

/// The ID of the controllers' generation and the version of the last accepted loss. A restore changes one of them.
pub(super) type RecoveryId = (Option<u64>, DirectoryVersion);

/// Returns whether one of `intervals` starts before `leave` and goes on after it, so that their history lacks that leave.
pub(super) fn has_interval_across(intervals: &[Interval], leave: Position) -> bool {
    intervals.iter().any(|interval| {
        interval.get_join_position().event_id < leave.event_id
            && interval.get_leave_position().is_none_or(|other| other.event_id > leave.event_id)
    })
}

impl Membership {
    /// Returns the skipped range that includes `sequence`.
    #[inline]
    pub fn find_skipped_range(&self, sequence: Sequence) -> Option<(Sequence, Sequence)> {
        self.get_skipped_ranges().iter().copied().find(|&(first, last)| (first..=last).contains(&sequence))
    }

    /// Returns the sequence that the application's position `sequence` stands for. A position within a skipped range is
    /// that of an undone message, so the rest of the range becomes a gap. The range's end is the position of that gap.
    #[inline]
    pub fn resolve_sequence(&mut self, sequence: Sequence) -> Sequence {
        let Some((first, _)) = self.find_skipped_range(sequence) else { return sequence };
        self.update_rare_fields(|fields| fields.undone_sequence = fields.undone_sequence.max(sequence));
        first.saturating_sub(1)
    }

    /// Moves `delivered` back to the last event if it has passed a skipped range without a gap. A further skip may extend
    /// that range, and its old end would then look like an undone message. Must precede the status of that skip.
    pub(super) fn rewind_skip_step(&mut self) {
        let undone_sequence = self.get_rare_fields().undone_sequence;
        let Some((first, last)) = self.find_skipped_range(self.delivered.sequence) else { return };
        if self.cursor_state != CursorState::Unverified && !(first..last).contains(&undone_sequence) {
            let joins = self.get_intervals().iter().map(Interval::get_join_position);
            let last_message = Position::from_sequence(first.saturating_sub(1));
            self.delivered = joins.filter(|join| join.sequence < first).fold(last_message, Position::max);
        }
    }

    /// Drops what this process knows of a lost history. The intervals and skipped ranges must be those of `status`,
    /// which is the first one after a skip.
    pub(super) fn discard_undone_state(&mut self, status: &GroupStatus) {
        if self.head <= status.index_floor {
            self.head = self.head.min(status.last_sequence);
        }
        self.announced_sequence = self.announced_sequence.min(self.head);
        let (position, acknowledged) = (self.acknowledged, self.resolve_position(self.acknowledged));
        // The ack of an undone join covers no message, but its sequence may now be within the gap of an accepted loss.
        let is_event_lost = position.event_id > acknowledged.event_id
            && self.find_skipped_range(position.sequence.saturating_add(1)).is_none();
        self.acknowledged = if is_event_lost { Position::default() } else { acknowledged };
        self.saved = Position::default();
        if self.cursor_state != CursorState::Unverified {
            self.delivered = self.resolve_position(self.delivered);
        }
    }

    fn resolve_position(&mut self, Position { sequence, event_id }: Position) -> Position {
        let sequence = self.resolve_sequence(sequence).min(self.head);
        Position::default().advance(self.get_intervals(), sequence, event_id)
    }

    /// Returns whether a restore is now known to have undone the join of this membership, or its leave.
    fn take_undone_join(&mut self) -> bool {
        if !self.has_status() || self.is_outdated() {
            return false;
        }
        let (fields, intervals) = (self.get_rare_fields(), self.get_intervals());
        let is_start_undone = fields.unchecked_start.is_some_and(|start| {
            intervals.iter().all(|interval| interval.get_leave_position().is_some_and(|leave| leave <= start))
        });
        // Without an interval, no gap can follow the undone messages that the application has read.
        let has_unreported_messages = intervals.is_empty() && fields.has_undone_position();
        self.update_rare_fields(|fields| {
            (fields.unchecked_start, fields.is_leave_undone) = (None, false);
            fields.undone_sequence *= u64::from(!has_unreported_messages);
        });
        is_start_undone || has_unreported_messages || fields.is_leave_undone
    }
}

impl Inbox {
    /// Must follow each change of the directory. After what may be a restore, every membership gets a new status,
    /// because a shard tells nothing to a peer whose join it has lost.
    pub fn follow_recoveries(&mut self, context: &Context) {
        let recovery_id = (context.directory.last_generation_id(), context.directory.get_loss_version());
        if self.recovery_id.replace(recovery_id).is_none_or(|previous_id| previous_id == recovery_id) {
            return;
        }
        for key in Vec::from_iter(self.table.entries.iter().map(|(key, _)| key)) {
            let start = self.table.entries[key].find_start_position();
            self.table.entries[key]
                .update_rare_fields(|fields| fields.unchecked_start = fields.unchecked_start.or(start));
            self.require_current_status(key);
        }
    }

    /// Returns whether only [`Self::follow_recoveries`] needs the status of the group `key`, and the application waits for nothing.
    pub(super) fn is_idle_after_recovery(&self, key: Key) -> bool {
        let membership = &self.table.entries[key];
        let (fields, acknowledged) = (membership.get_rare_fields(), membership.acknowledged);
        let last_sequence = membership.head.max(membership.announced_sequence);
        fields.unchecked_start.is_some()
            && fields.read_position.is_none()
            && membership.cursor_state != CursorState::Unverified
            && membership.delivered >= acknowledged
            && acknowledged.advance(membership.get_intervals(), last_sequence, membership.status_index) == acknowledged
            && self.acks.is_verified(key)
            && !self.buffers.has_messages(key)
    }

    /// Compares the first intervals of a group, from a status with `index_floor`, with the leave that has removed it.
    pub(super) fn check_leave(&mut self, key: Key, index_floor: u64) {
        let Some(leave) = self.table.find_leave(key) else { return };
        let membership = &mut self.table.entries[key];
        if leave.event_id <= index_floor && has_interval_across(membership.get_intervals(), leave) {
            membership.resolve_sequence(leave.sequence);
            membership.update_rare_fields(|fields| fields.is_leave_undone = true);
        }
        if membership.has_intervals() && membership.status_index >= leave.event_id {
            self.table.forget_leave(key);
        }
    }

    /// Raises `long_absence` if the group's new status lacks a membership that the application has had.
    pub(super) fn check_join(&mut self, context: &Context, key: Key) {
        if self.table.entries[key].take_undone_join() {
            self.absence.raise_notice(context.now);
        }
    }

    /// Takes the last sequences that the shared subscriber `worker` has read. It drops the events up to them as repeats,
    /// so they are checked like cursors.
    pub fn add_read_positions(&mut self, worker: SubscriberId, positions: Vec<(GroupName, Sequence)>) {
        for (group, sequence) in positions.into_iter().filter(|&(_, sequence)| sequence > 0) {
            let key = self.table.find_or_insert_key(&group);
            let membership = &mut self.table.entries[key];
            if membership.has_status()
                && !membership.is_outdated()
                && membership.resolve_sequence(sequence) <= membership.head
            {
                continue;
            }
            membership
                .update_rare_fields(|fields| fields.read_position = fields.read_position.max(Some((sequence, worker))));
            self.require_current_status(key);
        }
    }

    /// Ends the shared subscriber whose read position is beyond the group's current status.
    pub(super) fn verify_read_position(&mut self, key: Key) {
        let membership = &mut self.table.entries[key];
        let Some((sequence, subscriber)) = membership.get_rare_fields().read_position else { return };
        if membership.has_status() && !membership.is_outdated() {
            membership.update_rare_fields(|fields| fields.read_position = None);
            if membership.resolve_sequence(sequence) > membership.get_sequence_bound() {
                let error = refuse_sequence("cursor", &membership.name, sequence, membership.get_sequence_bound());
                self.notices.push_back(Notice::SubscriptionFailed {
                    subscriber,
                    group: membership.name.clone(),
                    error,
                });
            }
        }
    }
}
