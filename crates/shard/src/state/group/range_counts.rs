//! The union of a multiset of ranges from which any can be removed again, in memory that grows only with its gaps.

use super::backlog::SequenceRange;
use super::messages::merge_ranges;
use itertools::Itertools;
use listcast_group::Sequence;
use serde::{Deserialize, Serialize};
use std::collections::btree_map::{BTreeMap, Entry};

/// Past it, neighboring buckets are merged. The union may then include sequences whose ranges have been removed.
const MAX_BUCKET_COUNT: usize = if cfg!(test) { 64 } else { 32_768 };
/// Counting the gaps visits every bucket, so it is done once per this many new ones.
const CHECK_BUCKET_COUNT: usize = MAX_BUCKET_COUNT / 4;

/// The endpoints within some consecutive sequences. It has a single one unless it was merged.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Bucket {
    /// The difference between its last and first sequence.
    width: u64,
    /// The numbers of ranges that start, and that end, in it.
    counts: [u32; 2],
}

/// The buckets by their first sequence. They are disjoint, and none is empty.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RangeCounts(BTreeMap<Sequence, Bucket>);

impl RangeCounts {
    pub fn get_bucket_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the key of the bucket that has `sequence`, or else of a new one.
    fn find_key(&self, sequence: Sequence) -> Sequence {
        let previous = self.0.range(..=sequence).next_back();
        previous.filter(|(first, bucket)| sequence - **first <= bucket.width).map_or(sequence, |(first, _)| *first)
    }

    /// If buckets must be merged, those up to `obsolete_through` are merged first. With `keeps_gaps`, no other merge changes
    /// the union, and each range of the union has two buckets beyond the limit.
    pub fn insert_range(&mut self, (first, last): SequenceRange, obsolete_through: Sequence, keeps_gaps: bool) {
        let old_step_count = self.0.len() / CHECK_BUCKET_COUNT;
        for (side, sequence) in [first, last].into_iter().enumerate() {
            let bucket = self.0.entry(self.find_key(sequence)).or_insert(Bucket { width: 0, counts: [0; 2] });
            bucket.counts[side] = bucket.counts[side].saturating_add(1);
        }
        if self.0.len() <= MAX_BUCKET_COUNT || (keeps_gaps && self.0.len() / CHECK_BUCKET_COUNT == old_step_count) {
            return;
        }
        let extra_count = if keeps_gaps { 2 * merge_ranges(self.iter_union()).count() } else { 0 };
        let mut max_width = Some(0u64).filter(|_| self.0.len() > MAX_BUCKET_COUNT + extra_count);
        while let Some(width) = max_width.filter(|_| self.0.len() > MAX_BUCKET_COUNT / 4 * 3 + extra_count) {
            self.merge_buckets(|first, last, has_gap| {
                last <= obsolete_through || (last - first <= width && !(keeps_gaps && has_gap))
            });
            max_width = (width < u64::MAX).then(|| width.saturating_mul(2).max(1));
        }
    }

    /// Merges neighbors if `can_merge` accepts the first and last sequence of the result, and whether the union has a gap
    /// between them.
    fn merge_buckets(&mut self, can_merge: impl Fn(Sequence, Sequence, bool) -> bool) {
        let mut open_count = 0u64;
        let buckets = std::mem::take(&mut self.0).into_iter().map(|(first, bucket)| {
            let follows_gap = open_count == 0;
            open_count = (open_count + u64::from(bucket.counts[0])).saturating_sub(bucket.counts[1].into());
            (first, bucket, follows_gap)
        });
        let buckets = buckets.coalesce(|(first, earlier, follows_gap), (later_first, later, has_gap)| {
            let last = later_first.saturating_add(later.width);
            let counts = [0, 1].map(|side| earlier.counts[side].saturating_add(later.counts[side]));
            match can_merge(first, last, has_gap && later_first - first > earlier.width.saturating_add(1)) {
                true => Ok((first, Bucket { width: last - first, counts }, follows_gap)),
                false => Err(((first, earlier, follows_gap), (later_first, later, has_gap))),
            }
        });
        self.0 = buckets.map(|(first, bucket, _)| (first, bucket)).collect();
    }

    /// Removes a range that was inserted.
    pub fn remove_range(&mut self, (first, last): SequenceRange) {
        for (side, sequence) in [first, last].into_iter().enumerate() {
            if let Entry::Occupied(mut entry) = self.0.entry(self.find_key(sequence)) {
                entry.get_mut().counts[side] = entry.get().counts[side].saturating_sub(1);
                if entry.get().counts == [0; 2] {
                    entry.remove();
                }
            }
        }
    }

    /// Removes the ranges that start after `through`, and ends the others there at the latest.
    pub fn truncate_ranges(&mut self, through: Sequence) {
        self.0.retain(|&first, _| first <= through);
        let [start_count, end_count] =
            [0, 1].map(|side| self.0.values().map(|bucket| bucket.counts[side]).fold(0, u32::saturating_add));
        if let Some((&first, bucket)) = self.0.iter_mut().next_back() {
            // A merged bucket may count the starts of removed ranges.
            bucket.width = bucket.width.min(through - first);
            bucket.counts[1] = bucket.counts[1].saturating_add(start_count.saturating_sub(end_count));
        }
    }

    /// Returns the union as disjoint ascending ranges.
    pub fn iter_union(&self) -> impl Iterator<Item = SequenceRange> {
        let (mut open_count, mut start) = (0u64, 0);
        self.0.iter().filter_map(move |(&first, bucket)| {
            start = if open_count == 0 { first } else { start };
            open_count = (open_count + u64::from(bucket.counts[0])).saturating_sub(bucket.counts[1].into());
            (open_count == 0).then(|| (start, first.saturating_add(bucket.width)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn adjacent_ranges_have_no_gap_that_needs_buckets() {
        let mut counts = RangeCounts::default();
        (1..=1000).for_each(|sequence| counts.insert_range((sequence, sequence), 0, true));
        assert!(counts.get_bucket_count() <= MAX_BUCKET_COUNT + CHECK_BUCKET_COUNT);
        assert_eq!(merge_ranges(counts.iter_union()).collect_vec(), [(1, 1000)]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn union_covers_the_remaining_ranges_and_is_exact_until_a_merge(
            steps in prop::collection::vec((1..400u64, 0..40u64, any::<prop::sample::Index>(), 0..3u8), 0..200),
            obsolete_through in 0..100u64,
        ) {
            let (mut counts, mut ranges, mut is_exact) = (RangeCounts::default(), Vec::new(), true);
            for (first, length, index, action) in steps {
                if action == 0 && !ranges.is_empty() {
                    counts.remove_range(ranges.swap_remove(index.index(ranges.len())));
                } else {
                    is_exact &= counts.0.len() + 2 <= MAX_BUCKET_COUNT;
                    ranges.push((first, if length == 39 { Sequence::MAX } else { first + length / 8 }));
                    counts.insert_range(ranges[ranges.len() - 1], obsolete_through, false);
                }
                prop_assert!(counts.0.len() <= MAX_BUCKET_COUNT);
            }
            let union = counts.iter_union().collect_vec();
            for sequence in 0..450 {
                let [expected, actual] =
                    [&ranges, &union].map(|list| list.iter().any(|&(first, last)| (first..=last).contains(&sequence)));
                prop_assert!(actual == expected || (actual && !is_exact), "sequence {}", sequence);
            }
            ranges.into_iter().for_each(|range| counts.remove_range(range));
            prop_assert!(counts.0.is_empty());
        }

        #[test]
        fn merges_keep_the_gaps_and_bound_the_other_buckets(
            ranges in prop::collection::vec((1..2000u64, 0..30u64), 0..600),
        ) {
            let (mut counts, mut max_union_count) = (RangeCounts::default(), 0);
            for &(first, length) in &ranges {
                counts.insert_range((first, first + length), 0, true);
                max_union_count = max_union_count.max(counts.iter_union().count());
                prop_assert!(counts.0.len() <= MAX_BUCKET_COUNT + CHECK_BUCKET_COUNT + 2 * max_union_count);
            }
            let expected = ranges.iter().flat_map(|&(first, length)| first..=first + length).sorted().dedup();
            prop_assert!(counts.iter_union().flat_map(|(first, last)| first..=last).eq(expected));
        }

        #[test]
        fn truncation_keeps_the_earlier_ranges_and_no_later_sequence(
            ranges in prop::collection::vec((1..400u64, 0..5u64), 0..200),
            through in 0..400u64,
        ) {
            let ranges = ranges.into_iter().map(|(first, length)| (first, first + length));
            let (mut earlier, later): (Vec<_>, Vec<_>) =
                ranges.filter(|&(first, last)| last <= through || through < first).partition(|range| range.1 <= through);
            let mut counts = RangeCounts::default();
            earlier.iter().interleave(&later).for_each(|&range| counts.insert_range(range, 0, false));
            counts.truncate_ranges(through);
            while let Some(removed) = earlier.pop() {
                counts.remove_range(removed);
                let union = counts.iter_union().collect_vec();
                prop_assert!(union.iter().all(|range| range.1 <= through));
                prop_assert!(earlier.iter().all(|range| union.iter().any(|next| next.0 <= range.0 && range.1 <= next.1)));
            }
        }
    }
}
