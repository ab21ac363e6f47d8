//! Why and when the parts of a recipient's gap arose.

use super::Recipient;
use super::backlog::SequenceRange;
use crate::state::entry::ClockMillis;
use listcast_group::Sequence;
use listcast_group::protocol::Interval;
use listcast_wire::impl_serde_as_tagged;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Deserializer};

/// Past it, the two oldest purged ranges are merged, together with the expired messages between them.
const MAX_PURGED_RANGE_COUNT: usize = 1024;

/// The part of a [`Recipient`] that most lack. It is tagged, so a new field of a recipient belongs here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct GapDetails {
    /// The parts of the gap that purges have dropped, in order. The other parts have expired. A range that follows a
    /// message which its purge has spared is beyond `expired_through`, and includes the start of each interval that it overlaps.
    #[n(0)]
    purged_ranges: Vec<SequenceRange>,
    /// The last sequences of ended memberships, in order, each with a clock by which the gap had reached it.
    #[n(1)]
    expiry_clocks: Vec<(Sequence, ClockMillis)>,
}

impl_serde_as_tagged!(GapDetails);

impl GapDetails {
    /// Makes the first purged range start at `new_first` if it starts at `old_first`.
    pub(super) fn replace_purge_start(&mut self, old_first: Sequence, new_first: Sequence) {
        if let Some(range) = self.purged_ranges.first_mut().filter(|range| range.0 == old_first) {
            range.0 = new_first;
        }
    }
}

/// Drops details that have only removed fields, so that a loaded recipient equals a replayed one.
pub(super) fn deserialize_details<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Box<GapDetails>>, D::Error> {
    Ok(Option::<Box<GapDetails>>::deserialize(deserializer)?.filter(|details| **details != GapDetails::default()))
}

impl Recipient {
    pub fn get_purged_ranges(&self) -> &[SequenceRange] {
        self.gap_details.as_ref().map_or(&[], |details| &details.purged_ranges)
    }

    /// Returns the end of the purged range that includes `sequence`.
    pub(super) fn find_purge_end(&self, sequence: Sequence) -> Option<Sequence> {
        let ranges = &self.gap_details.as_ref()?.purged_ranges;
        let range = ranges.get(ranges.partition_point(|range| range.1 < sequence))?;
        (range.0 <= sequence).then_some(range.1)
    }

    /// Returns whether one membership has both `sequence` and a later one. That ends a predecessor only if it is assumed.
    pub(super) fn has_interval_across(&self, sequence: Sequence) -> bool {
        self.intervals.iter().any(|next| (next.first_sequence..next.get_last_sequence()).contains(&sequence))
    }

    /// Raises `expired_through` over the purged ranges that no owed message precedes any longer. Must follow a rise of that
    /// or of `acknowledged`.
    pub(super) fn extend_gap(&mut self) {
        let after = self.expired_through.max(self.acknowledged.sequence);
        let later_ranges = self.get_purged_ranges().iter().rev().take_while(|range| range.1 > after);
        let last = later_ranges.map(|range| range.1).find(|&last| self.get_first_owed(last).is_none());
        let last = last.filter(|&last| self.intervals.iter().any(|next| next.get_overlap(after, last).is_some()));
        self.expired_through = last.unwrap_or(self.expired_through);
    }

    /// Records the purge of the owed messages from `first`, which is one of them, up to `through`.
    pub(super) fn record_purge(&mut self, first: Sequence, through: Sequence) {
        self.gap_details.iter_mut().for_each(|details| details.purged_ranges.retain(|range| range.0 < first));
        let is_adjacent = self.get_purged_ranges().last().is_some_and(|range| {
            !self.has_gap_within(range.1, first - 1) && self.iter_owed_ranges(range.1, first - 1).next().is_none()
        });
        let ranges = &mut self.gap_details.get_or_insert_default().purged_ranges;
        let first = ranges.pop_if(|_| is_adjacent).map_or(first, |previous| previous.0);
        ranges.reserve_exact(1);
        ranges.push((first, through));
        if ranges.len() > MAX_PURGED_RANGE_COUNT {
            ranges[0].0 = ranges.remove(0).0;
        }
    }

    /// Must follow a rise of `expired_through`. The gap of a single membership is dated by `progress_clock`.
    pub(super) fn record_expiry_clock(&mut self, clock: ClockMillis) {
        let mut last_sequences = self.intervals.iter().map(Interval::get_last_sequence);
        if self.intervals.len() > 1
            && let Some(last) = last_sequences.rfind(|&last| last <= self.expired_through)
            && last > self.get_expired_before(ClockMillis::MAX).max(self.acknowledged.sequence)
        {
            self.gap_details.get_or_insert_default().expiry_clocks.push((last, clock));
        }
    }

    /// Returns a sequence up to which the gap is known to have arisen before `clock`.
    pub(super) fn get_expired_before(&self, clock: ClockMillis) -> Sequence {
        let mut expiry_clocks = self.gap_details.iter().flat_map(|details| &details.expiry_clocks);
        expiry_clocks.rfind(|(_, expiry_clock)| *expiry_clock < clock).map_or(0, |(sequence, _)| *sequence)
    }

    /// Must follow a rise of `acknowledged`.
    pub(super) fn trim_gap_details(&mut self) {
        let after = self.acknowledged.sequence;
        self.gap_details.take_if(|details| {
            details.purged_ranges.retain(|&(_, last)| last > after);
            details.expiry_clocks.retain(|&(last, _)| last > after);
            details.purged_ranges.is_empty() && details.expiry_clocks.is_empty()
        });
    }
}
