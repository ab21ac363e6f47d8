//! Ranges of keys, and rectangles of keys and log indexes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::ops::RangeInclusive;

/// The keys from `start` up to, but excluding, `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// The first key.
    pub start: Bytes,
    /// The first key after the range.
    pub end: Bytes,
}

impl KeyRange {
    /// Every valid key. No key may start with nine bytes of 0xff.
    pub const fn all() -> Self {
        Self { start: Bytes::new(), end: Bytes::from_static(&[0xff; 9]) }
    }

    /// Returns the keys whose first eight bytes are a big-endian number in `hashes`.
    pub fn from_hashes(hashes: RangeInclusive<u64>) -> Self {
        let encode_hash = |hash: u64| Bytes::copy_from_slice(&hash.to_be_bytes());
        let start = if *hashes.start() == 0 { Bytes::new() } else { encode_hash(*hashes.start()) };
        Self { start, end: hashes.end().checked_add(1).map_or(Self::all().end, encode_hash) }
    }

    /// Returns the keys in `first_key..=last_key`.
    pub fn from_inclusive(first_key: &[u8], last_key: &[u8]) -> Self {
        Self { start: Bytes::copy_from_slice(first_key), end: [last_key, &[0]].concat().into() }
    }

    /// Returns the keys that start with `prefix`.
    pub fn from_prefix(prefix: &[u8]) -> Self {
        let increment = |index: usize| [&prefix[..index], &[prefix[index] + 1]].concat().into();
        let end = prefix.iter().rposition(|&byte| byte < 0xff).map_or(Self::all().end, increment);
        Self { start: Bytes::copy_from_slice(prefix), end }
    }

    /// Returns whether `key` is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && *key < *self.end
    }

    /// Returns whether a key is in both ranges.
    pub fn overlaps(&self, other: &Self) -> bool {
        (&self.start).max(&other.start) < (&self.end).min(&other.end)
    }
}

/// The rows whose key is in `keys` and whose log index is in `indexes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    /// The keys.
    pub keys: KeyRange,
    /// The log indexes.
    pub indexes: RangeInclusive<u64>,
}

impl From<KeyRange> for Region {
    fn from(keys: KeyRange) -> Self {
        Self { keys, indexes: 0..=u64::MAX }
    }
}

impl Region {
    /// Returns whether the row with `key` and `index` is in the region.
    pub fn contains(&self, key: &[u8], index: u64) -> bool {
        self.indexes.contains(&index) && self.keys.contains(key)
    }

    /// Returns whether every row of `other` is in the region.
    pub fn covers(&self, other: &Self) -> bool {
        self.contains(&other.keys.start, *other.indexes.start())
            && other.keys.end <= self.keys.end
            && other.indexes.end() <= self.indexes.end()
    }

    /// Returns whether a row can be in both regions.
    pub fn overlaps(&self, other: &Self) -> bool {
        !self.intersect_indexes(&other.indexes).is_empty() && self.keys.overlaps(&other.keys)
    }

    /// Returns the rows that are in both regions, if there are any.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        self.overlaps(other).then(|| {
            let start = (&self.keys.start).max(&other.keys.start).clone();
            let end = (&self.keys.end).min(&other.keys.end).clone();
            Self { keys: KeyRange { start, end }, indexes: self.intersect_indexes(&other.indexes) }
        })
    }

    /// Returns up to four disjoint regions that have the rows that are not in `other`. Those with the indexes of
    /// `other` come first.
    pub fn subtract(&self, other: &Self) -> Vec<Self> {
        let Some(Self { keys, indexes }) = self.intersect(other) else { return vec![self.clone()] };
        let sides = [(self.keys.start.clone(), keys.start), (keys.end, self.keys.end.clone())];
        let mut parts: Vec<Self> = (sides.into_iter().filter(|(start, end)| start < end))
            .map(|(start, end)| Self { keys: KeyRange { start, end }, indexes: indexes.clone() })
            .collect();
        if self.indexes.start() < indexes.start() {
            parts.push(Self { keys: self.keys.clone(), indexes: *self.indexes.start()..=indexes.start() - 1 });
        }
        if indexes.end() < self.indexes.end() {
            parts.push(Self { keys: self.keys.clone(), indexes: indexes.end() + 1..=*self.indexes.end() });
        }
        parts
    }

    pub(crate) fn intersect_indexes(&self, indexes: &RangeInclusive<u64>) -> RangeInclusive<u64> {
        *self.indexes.start().max(indexes.start())..=*self.indexes.end().min(indexes.end())
    }
}

/// Removes the rows of `removed` from the disjoint `regions`.
pub(crate) fn remove_region(regions: &mut Vec<Region>, removed: &Region) {
    if regions.iter().any(|region| region.overlaps(removed)) {
        for region in std::mem::replace(regions, Vec::with_capacity(regions.len())) {
            if region.overlaps(removed) { regions.extend(region.subtract(removed)) } else { regions.push(region) }
        }
    }
}

/// Adds the rows of `added` to the disjoint `regions`.
pub(crate) fn add_region(regions: &mut Vec<Region>, added: Region) {
    if added.overlaps(&added) && !regions.iter().any(|region| region.covers(&added)) {
        remove_region(regions, &added);
        regions.push(added);
    }
}

/// Drops each of `regions` that another covers. For regions with disjoint keys, it takes the time of a sort.
pub(crate) fn remove_covered_regions(regions: &mut Vec<Region>) {
    fn get_sort_key(region: &Region) -> impl Ord {
        (&region.keys.start, Reverse(&region.keys.end), region.indexes.start(), Reverse(region.indexes.end()))
    }
    // A region then follows all that cover it.
    regions.sort_by(|first, second| get_sort_key(first).cmp(&get_sort_key(second)));
    let mut open_regions: Vec<Region> = Vec::new();
    regions.retain(|region| {
        open_regions.retain(|open| region.keys.start < open.keys.end);
        let is_kept = !open_regions.iter().any(|open| open.covers(region));
        open_regions.extend(is_kept.then(|| region.clone()));
        is_kept
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_covered_regions_are_removed_from_those_of_many_shards() {
        const SHARD_COUNT: u64 = 1 << 17;
        let create_region =
            |first: u64, last: u64, indexes| Region { keys: KeyRange::from_hashes(first..=last), indexes };
        let shard_regions = (0..SHARD_COUNT).map(|shard| create_region(shard, shard, 1..=9));
        let (wide, tall) = (create_region(0, 9, 1..=9), create_region(5, 5, 0..=3));
        let mut regions = Vec::from_iter(shard_regions.clone().rev().chain(shard_regions.clone()));
        regions.extend([tall.clone(), create_region(3, 7, 2..=9), wide.clone()]);
        remove_covered_regions(&mut regions);
        assert!(regions.into_iter().eq([wide, tall].into_iter().chain(shard_regions.skip(10))));
    }
}
