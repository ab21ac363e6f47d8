//! The messages that a group retains although nobody is owed them. Each stays for `history_ms` from the time at which it
//! ceased to be owed. See `journal/history-and-retained-values.md`.

use super::Group;
use super::backlog::SequenceRange;
use super::messages::{iter_complement, merge_ranges};
use crate::state::Header;
use crate::state::entry::ClockMillis;
use itertools::Itertools;
use listcast_group::Sequence;
use serde::{Deserialize, Serialize};

/// Consecutive messages that nobody has been owed since `clock`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct UnowedRange {
    first: Sequence,
    last: Sequence,
    clock: ClockMillis,
}

/// The oldest part of a history.
#[derive(Clone, Copy, Default)]
pub(crate) struct Release {
    /// Its last sequence, or 0 if it is empty.
    pub through: Sequence,
    /// How many of the requested bytes it frees.
    pub byte_count: u64,
}

/// Appends `range`. The clocks that one element stands for differ by less than `max_span_millis`.
fn push_unowed_range(ranges: &mut Vec<UnowedRange>, range: UnowedRange, max_span_millis: u64) {
    match ranges.last_mut() {
        Some(last)
            if last.last + 1 == range.first && (last.clock ^ range.clock) >> max_span_millis.max(1).ilog2() == 0 =>
        {
            (last.last, last.clock) = (range.last, last.clock.max(range.clock));
        }
        _ => ranges.push(range),
    }
}

impl Group {
    /// Returns the sequence after which the history starts, if the group has one.
    pub fn get_history_start(&self) -> Option<Sequence> {
        self.extras.as_ref().filter(|extras| extras.settings.history_ms > 0).map(|extras| extras.history_after)
    }

    pub(super) fn is_history_valid(&self) -> bool {
        let ranges = self.get_extras().unowed_ranges.as_deref().unwrap_or_default();
        ranges.is_sorted_by(|earlier, later| earlier.last < later.first)
            && ranges.iter().all(|range| (1..=range.last).contains(&range.first) && range.last <= self.last_sequence)
    }

    /// Must precede each change of the group. A history from before protocol version 6 counts from its sends, so those date
    /// the messages that nobody is owed.
    pub(in crate::state) fn convert_history(&mut self, header: &Header) {
        if self.get_history_start().is_some()
            && self.get_extras().unowed_ranges.is_none()
            && header.has_version_6_rules()
        {
            self.trim_messages(header);
            let owed = self.compute_owed_ranges().0;
            let parts = self.iter_unowed_ranges(&owed).flat_map(|range| self.backlog.iter_parts(range));
            let ranges =
                parts.map(|part| UnowedRange { first: part.first, last: part.last, clock: part.clock }).collect();
            self.start_history(ranges);
        }
    }

    /// Makes the history include every retained message of this group. Must follow a trim.
    pub(super) fn start_history(&mut self, unowed_ranges: Vec<UnowedRange>) {
        let (after, extras) = (self.get_inherited_sequence(), self.extras.get_or_insert_default());
        (extras.history_after, extras.unowed_ranges) = (after, Some(unowed_ranges));
    }

    /// Must follow the last message if nobody is owed it.
    pub(super) fn record_unowed_message(&mut self, header: &Header) {
        let range = UnowedRange { first: self.last_sequence, last: self.last_sequence, clock: header.clock };
        let max_span_millis = self.get_max_span_millis(header);
        if let Some(ranges) = self.extras.as_mut().and_then(|extras| extras.unowed_ranges.as_mut()) {
            push_unowed_range(ranges, range, max_span_millis);
        }
    }

    /// Returns the ranges after the start of the history that are outside `owed`.
    fn iter_unowed_ranges(&self, owed: &[SequenceRange]) -> impl Iterator<Item = SequenceRange> {
        let after = self.get_history_start().unwrap_or(Sequence::MAX);
        let ranges = iter_complement(owed).filter(move |&(_, last)| last > after);
        ranges.map(move |(first, last)| (first.max(after + 1), last))
    }

    /// Dates the messages that have left `owed`, and returns the ranges that the history retains.
    pub(super) fn update_history(&mut self, owed: &[SequenceRange], header: &Header) -> Vec<SequenceRange> {
        let old_ranges = self.extras.as_mut().and_then(|extras| extras.unowed_ranges.take());
        let Some(after) = self.get_history_start() else { return Vec::new() };
        let Some(old_ranges) = old_ranges else { return vec![(after.saturating_add(1), Sequence::MAX)] };
        let (mut ranges, max_span_millis) = (Vec::with_capacity(old_ranges.len()), self.get_max_span_millis(header));
        let (mut old_ranges, first_clock) = (&old_ranges[..], header.clock.saturating_sub(self.get_history_delay()));
        let parts = self.iter_unowed_ranges(owed).flat_map(|range| self.backlog.iter_part_ranges(range));
        for (mut first, last) in merge_ranges(parts) {
            while first <= last {
                old_ranges = &old_ranges[old_ranges.iter().take_while(|old| old.last < first).count()..];
                let (end, clock) = match old_ranges.first() {
                    Some(old) if old.first <= first => (old.last.min(last), old.clock),
                    later => (later.map_or(last, |old| last.min(old.first - 1)), header.clock),
                };
                if clock >= first_clock {
                    push_unowed_range(&mut ranges, UnowedRange { first, last: end, clock }, max_span_millis);
                }
                first = end + 1;
            }
        }
        let retained = merge_ranges(ranges.iter().map(|range| (range.first, range.last))).collect();
        self.extras.get_or_insert_default().unowed_ranges = Some(ranges);
        retained
    }

    /// Returns the earliest clock from which a message of the history counts its `history_ms`.
    pub(super) fn find_history_clock(&self) -> Option<ClockMillis> {
        match &self.get_extras().unowed_ranges {
            Some(ranges) => ranges.iter().map(|range| range.clock).min(),
            None => self.backlog.get_clock_after(self.get_history_start()?),
        }
    }

    /// Returns the ranges of the history that nobody is owed. It visits the recipients only if the last trim is outdated.
    fn list_history_ranges(&self) -> Vec<SequenceRange> {
        match &self.get_extras().unowed_ranges {
            _ if self.get_history_start().is_none() => Vec::new(),
            Some(ranges) if !self.needs_trim() => {
                merge_ranges(ranges.iter().map(|next| (next.first, next.last))).collect()
            }
            _ => self.iter_unowed_ranges(&self.compute_owed_ranges().0).collect(),
        }
    }

    /// Asserts that the results of the last trim and the summaries of the chunks agree with the recipients.
    #[cfg(test)]
    pub(in crate::state) fn assert_owed_ranges_are_exact(&self) {
        let owed = self.compute_owed_ranges().0;
        let ranges = self.iter_recipients().flat_map(|next| next.iter_owed_ranges(0, Sequence::MAX));
        let ranges = ranges.chain(self.iter_held_ranges()).chain([(Sequence::MAX, Sequence::MAX)]);
        assert_eq!(owed[..], merge_ranges(ranges.sorted()).collect_vec());
        let list_parts = |ranges: Vec<SequenceRange>| {
            ranges.into_iter().flat_map(|range| self.backlog.iter_part_ranges(range)).collect_vec()
        };
        assert_eq!(list_parts(self.list_history_ranges()), list_parts(self.iter_unowed_ranges(&owed).collect()));
    }

    /// Returns the parts of the history that nobody is owed, oldest first, each with its size. With `replaced`, they are those
    /// after a send that replaces this message.
    pub fn iter_releasable_history(&self, replaced: Option<Sequence>) -> impl Iterator<Item = (SequenceRange, u64)> {
        let replaced_value =
            replaced.filter(|&sequence| !self.is_compact && self.backlog.find_span(sequence).is_some());
        self.list_history_ranges().into_iter().flat_map(move |range| {
            let parts = self.backlog.iter_parts(range).filter(|part| part.byte_count > 0);
            let keyed = self.get_compaction().into_iter().flat_map(move |compaction| {
                let sequences = compaction.iter_transient(range).filter(move |&sequence| Some(sequence) != replaced);
                let sequences = sequences.merge(replaced_value.filter(|next| (range.0..=range.1).contains(next)));
                sequences.filter_map(|next| Some(((next, next), u64::from(*compaction.sizes.get(&next)?))))
            });
            parts.map(|part| ((part.first, part.last), part.byte_count)).merge(keyed)
        })
    }

    /// Returns the size of the history that nobody is owed.
    pub fn compute_history_bytes(&self) -> u64 {
        self.iter_releasable_history(None).map(|(_, byte_count)| byte_count).sum()
    }

    /// Returns the size of the messages that somebody is owed. It scans the recipients.
    pub fn compute_owed_bytes(&self) -> u64 {
        let compute_range_bytes = |(first, last): SequenceRange| {
            let keyed_sizes =
                self.get_compaction().into_iter().flat_map(|compaction| compaction.sizes.range(first..=last));
            let spanned_bytes: u64 = self.backlog.iter_parts((first, last)).map(|part| part.byte_count).sum();
            spanned_bytes + keyed_sizes.map(|(_, &size)| u64::from(size)).sum::<u64>()
        };
        self.compute_owed_ranges().0.into_iter().filter(|(first, last)| first <= last).map(compute_range_bytes).sum()
    }

    /// Returns the shortest start of [`Self::iter_releasable_history`] that frees `byte_count` bytes, or else all of it. It
    /// includes up to `slack_bytes` more.
    pub fn plan_release(&self, byte_count: u64, slack_bytes: u64, replaced: Option<Sequence>) -> Release {
        let (mut through, mut missing_bytes) = (0, byte_count);
        let mut parts = self.iter_releasable_history(replaced);
        while let Some(((first, last), part_bytes)) = parts.next() {
            let count_messages = |bytes: u64| u128::from(bytes) * u128::from(last - first + 1);
            let find_end = |bytes: u64| {
                let count = count_messages(bytes.min(part_bytes)).div_ceil(part_bytes.max(1).into()) as u64;
                first + count.max(1) - 1
            };
            // A current retained value stays, so further messages must go in its place.
            for (sequence, size) in self.iter_spanned_values((first, last)) {
                if sequence > find_end(missing_bytes) {
                    break;
                }
                missing_bytes = missing_bytes.saturating_add(if Some(sequence) == replaced { 0 } else { size });
            }
            if missing_bytes <= part_bytes {
                let slack_count = count_messages(slack_bytes.min(part_bytes)) / u128::from(part_bytes.max(1));
                // Each former member can leave a part of one message, so the slack continues in the later parts.
                let later_ends = parts.scan(part_bytes - missing_bytes, |extra_bytes, ((_, last), part_bytes)| {
                    *extra_bytes += part_bytes;
                    (*extra_bytes <= slack_bytes).then_some(last)
                });
                let through = later_ends.last().unwrap_or(last.min(find_end(missing_bytes) + slack_count as u64));
                return Release { through, byte_count };
            }
            (through, missing_bytes) = (last, missing_bytes - part_bytes);
        }
        Release { through, byte_count: byte_count.saturating_sub(missing_bytes) }
    }

    pub(in crate::state) fn release_history(&mut self, through: Sequence, header: &Header) {
        if let Some(extras) = &mut self.extras {
            extras.history_after = extras.history_after.max(through.min(self.last_sequence));
        }
        self.trim_messages(header);
    }
}
