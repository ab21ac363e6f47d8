//! The sequences that a group has skipped without an accepted loss. No message has them, and nobody is owed a gap for them.
//!
//! A group skips at its first send after its log has, so `last_sequence` is always that of a message. No position, gap or
//! membership that the shard stores ends within a skipped range.

use super::Group;
use super::backlog::SequenceRange;
use crate::state::Header;
use listcast_group::Sequence;

/// A group remembers this many skips, and each earlier one that precedes a retained message or may precede the
/// message of an unexpired idempotency key.
const RECENT_SKIP_COUNT: usize = 8;

impl Group {
    /// Returns the sequence of the next message.
    pub fn get_next_sequence(&self, header: &Header) -> Sequence {
        self.last_sequence.max(header.skip_index) + 1
    }

    /// Sets `last_sequence` for the message `sequence`.
    pub(super) fn advance_sequence(&mut self, sequence: Sequence, header: &Header) {
        if sequence > self.last_sequence + 1 {
            let first_retained = self.backlog.get_spans_after(0).first().map_or(Sequence::MAX, |span| span.first);
            let old_ranges = &self.skipped_ranges[..self.skipped_ranges.len().saturating_sub(RECENT_SKIP_COUNT - 1)];
            // A range ends at the log's index of its skip, so the entry of the next message precedes the next range's end.
            let ranges = old_ranges.iter().zip(self.skipped_ranges.iter().skip(1));
            let obsolete_ranges = ranges.take_while(|(range, next_range)| {
                range.1 + 1 < first_retained
                    && !(header.has_version_6_rules() && self.has_key_rows((range.1, next_range.1)))
            });
            let obsolete_count = obsolete_ranges.count();
            self.skipped_ranges =
                [&self.skipped_ranges[obsolete_count..], &[(self.last_sequence + 1, sequence - 1)]].concat().into();
        }
        self.last_sequence = sequence;
    }

    pub(super) fn are_skipped_ranges_valid(&self) -> bool {
        self.skipped_ranges.is_sorted_by(|first, second| first.1 < second.0)
            && self.skipped_ranges.iter().all(|&(first, last)| (1..=last).contains(&first) && last < self.last_sequence)
    }

    /// Returns the ranges that the group has skipped, and the one that its next send will skip, in ascending order.
    pub fn iter_skipped_ranges(&self, header: &Header) -> impl Iterator<Item = SequenceRange> {
        let next_range =
            (self.last_sequence < header.skip_index).then_some((self.last_sequence + 1, header.skip_index));
        self.skipped_ranges.iter().copied().chain(next_range)
    }

    /// Returns the range that the group has skipped and that includes `sequence`.
    pub fn find_skipped_range(&self, sequence: Sequence) -> Option<SequenceRange> {
        self.skipped_ranges.iter().copied().find(|&(first, last)| (first..=last).contains(&sequence))
    }

    /// Returns the sequence that a position stands for: itself, or the one before the skipped range that includes it.
    pub fn resolve_sequence(&self, sequence: Sequence, header: &Header) -> Sequence {
        let range = self.iter_skipped_ranges(header).find(|&(first, last)| (first..=last).contains(&sequence));
        range.map_or(sequence, |(first, _)| first - 1)
    }

    /// Returns the parts of `range` that the group has not skipped, in ascending order.
    pub fn iter_unskipped(&self, (first, last): SequenceRange) -> impl DoubleEndedIterator<Item = SequenceRange> {
        let ranges = &self.skipped_ranges;
        let parts = (0..ranges.len() + 1).map(move |index| {
            let part_first = index.checked_sub(1).map_or(0, |previous| ranges[previous].1 + 1);
            (first.max(part_first), last.min(ranges.get(index).map_or(Sequence::MAX, |next| next.0 - 1)))
        });
        parts.filter(|(first, last)| first <= last)
    }

    /// Returns the number of sends in a `range` that somebody is owed.
    pub fn count_sends(&self, range: SequenceRange) -> u64 {
        self.iter_unskipped(range).map(|part| self.backlog.count_sends(part)).sum()
    }

    /// Returns the last message of `range` that is not retained.
    pub(super) fn find_last_missing(&self, range: SequenceRange) -> Option<Sequence> {
        self.iter_unskipped(range).rev().find_map(|part| self.backlog.find_last_missing(part))
    }
}
