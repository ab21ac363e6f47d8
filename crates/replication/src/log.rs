//! A shard's log: batches of entries, of which the newest stay in memory until every follower has them.

use bytes::Bytes;
use listcast_directory::{Epoch, LogPosition, is_loss_between, is_same_era};
use listcast_wire::{encode, take_decoded};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A history has this many of the newest epochs. Of the older ones, it has the last of each era.
const RECENT_EPOCH_COUNT: usize = 64;
/// A replica whose era has been dropped from the history can keep and lend no row.
const MAX_HISTORY_LENGTH: usize = 512;
/// No log index reaches this, so no sum of indexes overflows.
const MAX_INDEX: u64 = 1 << 62;
/// An empty entry, and then a length of 4 GiB, which no entry has.
const SKIP_PREFIX: [u8; 6] = [0, 0xff, 0xff, 0xff, 0xff, 0x0f];
/// Follows the index of a skip for [`SkipCause::PossibleRollback`].
const ROLLBACK_SUFFIX: u8 = 1;
/// The same for [`SkipCause::MovedNames`].
const MOVE_SUFFIX: u8 = 2;

/// Why a log skips to a higher index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SkipCause {
    /// An operator has accepted the loss of entries.
    AcceptedLoss,
    /// The replicas could not prove that they have lost none.
    PossibleRollback,
    /// The shard gets names that have had indexes of other shards. It needs protocol version 5.
    MovedNames,
}

/// Consecutive entries. The primary encodes a batch once, and every replica stores and forwards the same bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// The entry before the first.
    pub previous: LogPosition,
    pub epoch: Epoch,
    /// Length-prefixed entries, or a [skip](Self::new_skip). An empty entry changes nothing.
    pub entries: Bytes,
}

impl Batch {
    /// Creates a batch with one entry, whose index is `index`. No entry has the indexes between.
    pub fn new_skip(previous: LogPosition, epoch: Epoch, index: u64, cause: SkipCause) -> Self {
        let entries = match cause {
            SkipCause::AcceptedLoss => encode(&(SKIP_PREFIX, index)),
            SkipCause::PossibleRollback => encode(&(SKIP_PREFIX, index, ROLLBACK_SUFFIX)),
            SkipCause::MovedNames => encode(&(SKIP_PREFIX, index, MOVE_SUFFIX)),
        };
        Self { previous, epoch, entries }
    }

    /// Returns the index and the cause of this batch's entry, if it is a skip.
    pub fn get_skip(&self) -> Option<(u64, SkipCause)> {
        let mut remaining = self.entries.strip_prefix(&SKIP_PREFIX)?;
        let index =
            take_decoded(&mut remaining).ok().filter(|&index| self.previous.index < index && index < MAX_INDEX)?;
        match remaining {
            [] => Some((index, SkipCause::AcceptedLoss)),
            [ROLLBACK_SUFFIX] => Some((index, SkipCause::PossibleRollback)),
            [MOVE_SUFFIX] => Some((index, SkipCause::MovedNames)),
            _ => None,
        }
    }

    /// Returns the entries before the first malformed length.
    pub fn iter_entries(&self) -> impl Iterator<Item = &[u8]> {
        let mut remaining = &self.entries[..];
        std::iter::from_fn(move || take_decoded(&mut remaining).ok())
    }

    /// Returns the memory that the batch takes.
    pub fn get_size(&self) -> u64 {
        (size_of::<TailBatch>() + self.entries.len()) as u64
    }
}

/// The last position of each recent epoch, and of each earlier era, of a log, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogHistory(Vec<LogPosition>);

impl LogHistory {
    pub fn get_last_position(&self) -> LogPosition {
        self.0.last().copied().unwrap_or_default()
    }

    pub fn advance_to(&mut self, position: LogPosition) {
        if let Some(last) = self.0.last_mut().filter(|last| last.epoch == position.epoch) {
            return *last = position;
        }
        self.0.push(position);
        if let Some(index) = self.0.len().checked_sub(RECENT_EPOCH_COUNT + 1)
            && is_same_era(self.0[index].epoch, self.0[index + 1].epoch)
        {
            self.0.remove(index);
        } else if self.0.len() > MAX_HISTORY_LENGTH {
            self.0.remove(0);
        }
    }

    /// Returns an index up to which both logs are equal. An epoch has one primary, so its entries never differ.
    pub fn get_common_index(&self, other: &Self) -> u64 {
        other.0.iter().rev().find_map(|&end| self.find_common_index(end)).unwrap_or(0)
    }

    /// Returns the index up to which this log equals one that ends at `end`, if it has entries of that epoch.
    pub fn find_common_index(&self, end: LogPosition) -> Option<u64> {
        Some(self.0.iter().find(|own| own.epoch == end.epoch)?.index.min(end.index))
    }

    /// Returns the position of entry `index`, unless its epoch may have been dropped from this history.
    pub fn find_position(&self, index: u64) -> Option<LogPosition> {
        let ordinal = self.0.iter().position(|end| end.index >= index)?;
        let is_recent = self.0.len() - ordinal < RECENT_EPOCH_COUNT;
        (index > 0 && is_recent).then_some(LogPosition { index, ..self.0[ordinal] })
    }

    /// Returns whether `other` has more entries of the epoch that ends at `index` in this log.
    pub fn is_epoch_longer_in(&self, other: &Self, index: u64) -> bool {
        let mut ends = self.0.iter().filter(|own| index > 0 && own.index == index);
        ends.any(|own| other.0.iter().any(|end| end.epoch == own.epoch && end.index > index))
    }

    /// Returns whether this log has the entries up to `position`, which every later primary of its era has adopted.
    pub fn descends_from(&self, position: LogPosition) -> bool {
        let is_descendant = |own: &LogPosition| {
            is_same_era(own.epoch, position.epoch) && own.epoch >= position.epoch && own.index >= position.index
        };
        position.index == 0 || self.0.iter().any(is_descendant)
    }

    /// Like [`Self::get_common_index`], but also for the committed entries of epochs that `other` has forgotten. Returns 0
    /// if `other` may have undone entries that are committed in this log, because those have discarded earlier rows.
    pub fn estimate_common_index(&self, other: &Self, commit_index: u64) -> u64 {
        let first_recent = other.0.len().checked_sub(RECENT_EPOCH_COUNT).map(|index| other.0[index]);
        let find_common_position = |own: &LogPosition| {
            let committed = LogPosition { index: own.index.min(commit_index), ..*own };
            let is_forgotten = first_recent.is_some_and(|first| own.epoch < first.epoch);
            (other.find_common_index(*own).map(|index| LogPosition { index, ..*own }))
                .or_else(|| (is_forgotten && other.descends_from(committed)).then_some(committed))
        };
        let Some(common) = self.0.iter().rev().find_map(find_common_position) else { return 0 };
        let (own_end, other_end) = (self.get_last_position(), other.get_last_position());
        // The stored commit index lags, so after a loss every later entry counts as committed.
        let may_be_committed = commit_index > common.index || is_loss_between(common.epoch, other_end.epoch);
        if common.index < own_end.index.min(other_end.index) && may_be_committed { 0 } else { common.index }
    }

    /// Returns the index of the last entry that a release with format version 1 or 2 has appended, or 0.
    pub fn get_legacy_index(&self) -> u64 {
        self.get_era_end(0).index
    }

    /// Returns the last position in the era of `epoch`, or the default one.
    pub fn get_era_end(&self, epoch: Epoch) -> LogPosition {
        self.0.iter().rfind(|end| is_same_era(end.epoch, epoch)).copied().unwrap_or_default()
    }

    pub fn is_valid(&self) -> bool {
        self.0.len() <= MAX_HISTORY_LENGTH && self.0.iter().all(|position| position.index < MAX_INDEX)
    }
}

#[derive(Clone)]
struct TailBatch {
    /// The size of all earlier batches, from an arbitrary origin.
    offset: u64,
    batch: Batch,
}

#[derive(Clone, Default)]
pub(crate) struct Log {
    pub history: LogHistory,
    tail: VecDeque<TailBatch>,
    end_offset: u64,
}

impl Log {
    pub fn new(history: LogHistory) -> Self {
        Self { history, ..Self::default() }
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.history.get_last_position()
    }

    pub fn get_last_index(&self) -> u64 {
        self.get_last_position().index
    }

    pub fn push_batch(&mut self, batch: Batch, entry_count: u64) {
        assert_eq!(batch.previous, self.get_last_position(), "a batch must continue the log");
        self.history.advance_to(LogPosition { epoch: batch.epoch, index: batch.previous.index + entry_count });
        let offset = self.end_offset;
        self.end_offset += batch.get_size();
        self.tail.push_back(TailBatch { offset, batch });
    }

    /// Returns the number of batches in memory that have an entry up to `index`.
    fn count_through(&self, index: u64) -> usize {
        self.tail.partition_point(|next| next.batch.previous.index < index)
    }

    fn get_end_position(&self, batch_count: usize) -> LogPosition {
        self.tail.get(batch_count).map_or(self.get_last_position(), |next| next.batch.previous)
    }

    /// Returns the position of entry `index` if it ends a batch and all later batches are in memory.
    pub fn get_position(&self, index: u64) -> Option<LogPosition> {
        Some(self.get_end_position(self.count_through(index))).filter(|position| position.index == index)
    }

    /// Returns the batches in memory after entry `index`, each with its last index.
    pub fn iter_batches(&self, index: u64) -> impl Iterator<Item = (&Batch, u64)> {
        (self.count_through(index)..self.tail.len())
            .map(|ordinal| (&self.tail[ordinal].batch, self.get_end_position(ordinal + 1).index))
    }

    /// Returns the size of the batches in memory after `after` and up to `through`.
    pub fn get_bytes_between(&self, after: u64, through: u64) -> u64 {
        let get_offset = |index| self.tail.get(self.count_through(index)).map_or(self.end_offset, |next| next.offset);
        if after < through { get_offset(through) - get_offset(after) } else { 0 }
    }

    /// Returns the lowest index after which the batches in memory take at most `max_bytes`.
    pub fn find_suffix_start(&self, max_bytes: u64) -> u64 {
        self.get_end_position(self.tail.partition_point(|next| self.end_offset - next.offset > max_bytes)).index
    }

    pub fn trim_through(&mut self, index: u64) {
        while !self.tail.is_empty() && self.get_end_position(1).index <= index {
            self.tail.pop_front();
        }
        if self.tail.capacity() > 8 * self.tail.len() + 64 {
            self.tail.shrink_to(2 * self.tail.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Creates a log with one batch of two entries for each element of `epochs`.
    fn create_log(epochs: &[Epoch]) -> Log {
        let mut log = Log::default();
        for &epoch in epochs {
            log.push_batch(Batch { previous: log.get_last_position(), epoch, entries: vec![0, 0].into() }, 2);
        }
        log
    }

    #[test]
    fn common_index_ends_where_the_epochs_part() {
        let get_common_index = |left, right| create_log(left).history.get_common_index(&create_log(right).history);
        assert_eq!(get_common_index(&[1, 1], &[1, 1, 1, 3]), 4);
        assert_eq!(get_common_index(&[1, 1, 1], &[1, 3, 3]), 2);
        assert_eq!(get_common_index(&[1, 2, 2], &[1, 1, 3]), 2);
        assert_eq!(get_common_index(&[2], &[1, 3]), 0);
    }

    #[test]
    fn committed_rows_stay_valid_after_more_epochs_than_a_history_holds() {
        let (old, forked) = (create_log(&[1, 1]).history, create_log(&[1, 2]).history);
        assert_eq!(old.estimate_common_index(&create_log(&Vec::from_iter(1..100)).history, 4), 4);
        assert_eq!(old.estimate_common_index(&forked, 2), 2);
    }

    /// Returns the epoch of the appointment `count` in `era`.
    fn create_epoch(era: u64, count: u64) -> Epoch {
        ((1000 + count) << 32) | era
    }

    #[test]
    fn log_with_undone_commits_has_no_reusable_row() {
        let (first, after_loss) = (create_epoch(1, 1), create_epoch(2, 1 << 16));
        let undone = create_log(&[first, first]).history;
        assert_eq!(undone.estimate_common_index(&create_log(&[first]).history, 4), 2);
        assert_eq!(undone.estimate_common_index(&create_log(&[first, create_epoch(2, 2)]).history, 4), 0);
        assert_eq!(undone.estimate_common_index(&create_log(&[first, after_loss]).history, 2), 0);
        assert_eq!(undone.estimate_common_index(&create_log(&[first, first, after_loss]).history, 4), 4);
    }

    #[test]
    fn forgotten_epoch_counts_only_if_a_later_one_of_its_era_is_in_the_history() {
        let era = |era, counts: std::ops::Range<u64>| Vec::from_iter(counts.map(|count| create_epoch(era, count)));
        let current = create_log(&[era(1, 0..100), era(2, 100..200)].concat()).history;
        assert_eq!(current.0.len(), RECENT_EPOCH_COUNT + 1);
        for (epochs, expected_index) in [
            (era(1, 0..50), 100),
            (era(1, 0..102), 0),
            ([era(1, 0..100), era(2, 100..110)].concat(), 220),
            ([era(1, 0..100), era(3, 100..110)].concat(), 0),
            (era(4, 0..50), 0),
        ] {
            let old = create_log(&epochs).history;
            assert_eq!(old.estimate_common_index(&current, old.get_last_position().index), expected_index);
            assert_eq!(current.descends_from(old.get_last_position()), expected_index > 0);
        }
    }

    #[test]
    fn history_stays_bounded() {
        let history = create_log(&Vec::from_iter((0..2000).map(|count| create_epoch(count, count)))).history;
        assert!(history.is_valid() && history.0.len() == MAX_HISTORY_LENGTH);
    }

    #[test]
    fn trimming_keeps_whole_batches() {
        let mut log = create_log(&[1, 1, 2]);
        log.trim_through(3);
        let epochs = [0, 2, 3, 4, 6, 7].map(|index| log.get_position(index).map(|position| position.epoch));
        assert_eq!(epochs, [None, Some(1), None, Some(1), Some(2), None]);
        assert_eq!(log.iter_batches(2).map(|(_, last_index)| last_index).collect::<Vec<_>>(), [4, 6]);
        assert_eq!(log.find_suffix_start(log.get_bytes_between(4, 6)), 4);
    }
}
