//! What one peer is owed in one group.

use super::gaps::GapDetails;
use super::lag::LagSummary;
use super::messages::OwedRanges;
use super::receipts::ReceiptSteps;
use crate::state::entry::{ClockMillis, MAX_COUNTER};
use crate::state::sorted_set::Keyed;
use listcast_directory::Directory;
use listcast_group::protocol::{Interval, Intervals};
use listcast_group::{MAX_UNCONFIRMED_MEMBERSHIPS, Position, Sequence};
use listcast_wire::{Endpoint, PeerId, PeerIndex};
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The index that a peer had at the last lookup. It is atomic only because a static value contains its type.
#[derive(Debug, Default)]
pub(crate) struct IndexHint(AtomicU32);

impl Clone for IndexHint {
    fn clone(&self) -> Self {
        Self::default()
    }
}

/// A peer that is a member, is still owed something, or left within the retention period.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recipient {
    pub peer: PeerId,
    pub acknowledged: Position,
    /// It gets a gap in place of its unacknowledged messages up to this one.
    pub expired_through: Sequence,
    /// Its last progress or, if that is later, about when it fell behind. Once a former member is owed no message, it is
    /// not before its last gap arose.
    pub progress_clock: ClockMillis,
    /// Empty once the peer has left and acknowledged everything. `acknowledged` is then the position of its leave.
    pub intervals: Intervals,
    #[serde(deserialize_with = "super::gaps::deserialize_details")]
    pub gap_details: Option<Box<GapDetails>>,
    #[serde(skip)]
    pub index_hint: IndexHint,
}

/// Has the order of [`PeerId`], and compares faster.
pub(super) fn get_sort_key(peer: PeerId) -> u128 {
    u128::from_be_bytes(peer.0)
}

fn has_sequence_after(interval: &Interval, after: Sequence) -> bool {
    interval.get_overlap(after, Sequence::MAX).is_some()
}

/// What is cached per chunk of recipients. Each field is computed at its first use.
#[derive(Clone, Default)]
pub(crate) struct RecipientSummary {
    pub(super) receipt_steps: OnceLock<ReceiptSteps>,
    pub(super) owed_ranges: OnceLock<OwedRanges>,
    pub(super) lags: OnceLock<LagSummary>,
}

impl Keyed for Recipient {
    type Key = u128;
    type Summary = RecipientSummary;

    fn get_key(&self) -> u128 {
        get_sort_key(self.peer)
    }
}

impl Recipient {
    /// Creates a member that joins at `join_index`, after the message `last_sequence`.
    pub(super) fn new(peer: PeerId, last_sequence: Sequence, join_index: u64, progress_clock: ClockMillis) -> Self {
        let intervals = [Interval::open(last_sequence + 1, join_index)].into();
        Self {
            peer,
            acknowledged: Position::from_sequence(last_sequence),
            expired_through: 0,
            progress_clock,
            intervals,
            gap_details: None,
            index_hint: IndexHint::default(),
        }
    }

    /// Like [`Directory::find_live_endpoint`], but usually without its chain of three dependent cache misses.
    pub fn find_live_endpoint(&self, directory: &Directory) -> Option<Endpoint> {
        if directory
            .get_peer(PeerIndex(self.index_hint.0.load(Relaxed)))
            .is_none_or(|record| record.peer_id != self.peer)
        {
            let index = (!self.peer.is_device()).then(|| directory.find_index(&self.peer))??;
            self.index_hint.0.store(index.0, Relaxed);
        }
        directory.get_live_endpoint(PeerIndex(self.index_hint.0.load(Relaxed)))
    }

    pub fn is_valid(&self) -> bool {
        let leave_sequences =
            self.intervals.iter().filter_map(Interval::get_leave_position).map(|leave| leave.sequence);
        leave_sequences.chain([self.progress_clock, self.acknowledged.sequence]).all(|value| value < MAX_COUNTER)
            && self.intervals.is_sorted_by(|first, second| first.get_last_sequence() < second.first_sequence)
    }

    pub fn get_open_interval(&self) -> Option<&Interval> {
        self.intervals.last().filter(|interval| interval.is_open())
    }

    /// Returns the last sequence of a former member.
    pub fn get_last_sequence(&self) -> Sequence {
        self.intervals.last().map_or(self.acknowledged.sequence, Interval::get_last_sequence)
    }

    /// Returns the ranges after `after` and up to `through` that the peer is owed, has not acknowledged and can get.
    pub fn iter_owed_ranges(
        &self,
        after: Sequence,
        through: Sequence,
    ) -> impl DoubleEndedIterator<Item = (Sequence, Sequence)> {
        let after = after.max(self.acknowledged.sequence).max(self.expired_through);
        self.intervals.iter().filter_map(move |interval| {
            let range = interval.get_overlap(after, through)?;
            self.find_purge_end(range.0).map_or(Some(range), |last_purged| interval.get_overlap(last_purged, through))
        })
    }

    pub fn get_first_owed(&self, through: Sequence) -> Option<Sequence> {
        self.iter_owed_ranges(0, through).next().map(|(first, _)| first)
    }

    /// Returns whether the peer has yet to acknowledge a gap.
    pub fn has_gap(&self) -> bool {
        self.has_gap_within(0, Sequence::MAX)
    }

    /// Returns whether a gap that the peer has yet to acknowledge has a sequence after `after` and up to `through`.
    pub(super) fn has_gap_within(&self, after: Sequence, through: Sequence) -> bool {
        let (after, through) = (after.max(self.acknowledged.sequence), through.min(self.expired_through));
        self.intervals.iter().any(|next| next.get_overlap(after, through).is_some())
    }

    /// Returns the number of the first intervals that ended before `log_index`, and whose messages are acknowledged or
    /// at most `outdated_through`.
    pub(super) fn count_outdated_intervals(&self, log_index: u64, outdated_through: Sequence) -> usize {
        let after = self.acknowledged.sequence.max(outdated_through);
        self.intervals
            .iter()
            .take_while(|next| !has_sequence_after(next, after) && next.leave_index < log_index)
            .count()
    }

    /// Drops the first `count` intervals, which have ended, as if the peer had acknowledged them.
    pub(super) fn drop_intervals(&mut self, count: usize) {
        let leaves = self.intervals.drain(..count).filter_map(|interval| interval.get_leave_position());
        self.acknowledged = leaves.fold(self.acknowledged, Position::max);
        self.intervals.shrink_to_fit();
        self.trim_gap_details();
    }

    /// Returns whether another interval fits.
    pub fn can_rejoin(&self) -> bool {
        self.intervals.len() < MAX_UNCONFIRMED_MEMBERSHIPS
    }

    /// Returns whether a device is a member, or can become one after [`Self::make_room_for_interval`].
    pub fn can_resume(&self) -> bool {
        self.can_rejoin() || self.get_open_interval().is_some() || self.find_redundant_interval().is_some()
    }

    /// Returns the index of an interval, other than the first, that is empty or has expired together with its predecessor.
    fn find_redundant_interval(&self) -> Option<usize> {
        (1..self.intervals.len()).find(|&index| !has_sequence_after(&self.intervals[index], self.expired_through))
    }

    /// At the limit, removes one ended interval. Only a device, and a join of format version 2, need that.
    pub(super) fn make_room_for_interval(&mut self) {
        if self.intervals.len() < MAX_UNCONFIRMED_MEMBERSHIPS {
            return;
        }
        if !has_sequence_after(&self.intervals[0], self.acknowledged.sequence) {
            self.drop_intervals(1);
        } else if let Some(index) = self.find_redundant_interval() {
            let removed = self.intervals.remove(index);
            if has_sequence_after(&removed, 0) {
                self.intervals[index - 1].close(removed.get_last_sequence(), removed.leave_index);
            }
        }
    }
}
