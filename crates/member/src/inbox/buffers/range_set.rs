//! A set of sequences as sorted ranges. A change near either end takes constant time.

use listcast_group::Sequence;
use std::collections::VecDeque;

/// The first and the last sequence of each range. They do not touch.
#[derive(Default)]
pub(super) struct RangeSet(VecDeque<(Sequence, Sequence)>);

impl RangeSet {
    /// Returns the index of the first range that ends at or after `sequence`.
    fn search_range(&self, sequence: Sequence) -> usize {
        self.0.partition_point(|&(_, last)| last < sequence)
    }

    /// Returns the first range that ends at or after `sequence`.
    pub fn find_range(&self, sequence: Sequence) -> Option<(Sequence, Sequence)> {
        self.0.get(self.search_range(sequence)).copied()
    }

    pub fn contains(&self, sequence: Sequence) -> bool {
        self.find_range(sequence).is_some_and(|(first, _)| first <= sequence)
    }

    /// Returns the first part of `first..=last` that is not in the set.
    pub fn find_missing_range(&self, first: Sequence, last: Sequence) -> Option<(Sequence, Sequence)> {
        match self.find_range(first) {
            _ if first > last => None,
            None => Some((first, last)),
            Some((kept_first, _)) if first < kept_first => Some((first, last.min(kept_first - 1))),
            Some((_, kept_last)) => self.find_missing_range(kept_last.checked_add(1)?, last),
        }
    }

    /// Adds `first..=last`, all of which must be missing.
    pub fn insert_range(&mut self, first: Sequence, mut last: Sequence) {
        debug_assert_eq!(self.find_missing_range(first, last), Some((first, last)));
        let index = self.search_range(first);
        let touches_previous = index > 0 && self.0[index - 1].1 + 1 == first;
        let next = self.0.get_mut(index).filter(|(next_first, _)| next_first - 1 == last);
        match (touches_previous, next) {
            (false, None) => {
                self.0.reserve_exact(usize::from(self.0.is_empty()));
                self.0.insert(index, (first, last));
            }
            (false, Some((next_first, _))) => *next_first = first,
            (true, next) => {
                if let Some(&mut (_, next_last)) = next {
                    last = next_last;
                    self.0.remove(index);
                }
                self.0[index - 1].1 = last;
            }
        }
    }

    /// Removes all sequences of `first..=last`.
    pub fn remove_range(&mut self, first: Sequence, last: Sequence) {
        let mut index = self.search_range(first);
        while let Some(&(kept_first, kept_last)) = self.0.get(index).filter(|&&(kept_first, _)| kept_first <= last) {
            if kept_last > last {
                self.0[index].0 = last + 1;
            } else {
                self.0.remove(index);
            }
            if kept_first < first {
                self.0.insert(index, (kept_first, first - 1));
                index += 1;
            }
        }
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = (Sequence, Sequence)> {
        self.0.iter().copied()
    }

    /// Panics if a range is empty, or does not leave a gap after the previous one.
    pub fn check_invariants(&self) {
        assert!(self.iter_ranges().all(|(first, last)| first <= last), "a range is empty");
        assert!(self.iter_ranges().is_sorted_by(|left, right| left.1 < right.0 - 1), "two ranges touch");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use std::collections::BTreeSet;

    #[test]
    fn random_changes_match_a_set_of_single_sequences() {
        for offset in [1, Sequence::MAX - 40] {
            let (mut ranges, mut expected, mut rng) =
                (RangeSet::default(), BTreeSet::new(), SmallRng::seed_from_u64(1));
            for _ in 0..5000 {
                let start = rng.random_range(0..=40);
                let (first, last) = (offset + start, offset + (start + rng.random_range(0..8)).min(40));
                let missing = (first..=last).skip_while(|sequence| expected.contains(sequence));
                let missing = Vec::from_iter(missing.take_while(|sequence| !expected.contains(sequence)));
                let missing_range = ranges.find_missing_range(first, last);
                assert_eq!(missing_range, missing.first().copied().zip(missing.last().copied()));
                if let Some((first, last)) = missing_range.filter(|_| rng.random_ratio(3, 4)) {
                    ranges.insert_range(first, last);
                    expected.extend(missing);
                } else {
                    ranges.remove_range(first, last);
                    expected.retain(|sequence| !(first..=last).contains(sequence));
                }
                ranges.check_invariants();
                assert!(ranges.iter_ranges().flat_map(|(first, last)| first..=last).eq(expected.iter().copied()));
                assert_eq!(ranges.contains(first), expected.contains(&first));
            }
        }
    }
}
