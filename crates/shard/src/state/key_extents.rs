//! Idempotency keys in sealed segments, and the *fingerprint rows* that stay on the replicas. See `journal/sealed-keys.md`.
//!
//! The rows of a group's keys are sorted by a hash, their *suffix*. A *bucket* has those of one run whose suffixes start
//! with the same `depth` hexadecimal digits, and is one extent. Its fingerprint row has its location and three bytes of each
//! suffix. Each run has a *slot*, which ends the key of that row, so one lookup returns a bucket's rows of 256 runs.

use super::ShardState;
use super::extents::{Extent, Location};
use super::hash_ordered_map::get_hash_prefix;
use super::rows::{self, kind};
use bytes::Bytes;
use listcast_group::GroupName;
use listcast_storage::{Read, Row, Storage};
use listcast_wire::{Threshold, ThresholdKind, as_positional, decode_tagged, encode, encode_tagged, take_decoded};
use minicbor::{Decode, Encode};
use std::collections::VecDeque;

/// A larger bucket is divided, unless it has the greatest depth.
const MAX_BUCKET_KEY_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Segment, 256, 2);
const MAX_DEPTH: u32 = 8;
/// One new key in 17 million matches a given fingerprint, and then waits for a holder.
const FINGERPRINT_BYTES: usize = 3;
const FINGERPRINT_MASK: Threshold<u32> = Threshold::new(ThresholdKind::Segment, 0xff_ffff, 0xf);
/// A [`Bucket`] has 28 bits for its slot.
const SLOT_LIMIT: Slot = 1 << 28;
/// The slots of one lookup.
const LOOKUP_SLOT_COUNT: Slot = 256;
/// A run takes every slot or, in a simulation, only some, so that it soon needs several lookups.
const SLOT_STEP: Threshold<Slot> = Threshold::new(ThresholdKind::Segment, 1, 50);

pub(crate) type Slot = u32;

/// The part of the header that belongs to sealed keys.
#[derive(Clone, Encode, Decode)]
pub(crate) struct KeySealing {
    /// The runs of earlier releases have left the keys before this index in their rows.
    #[n(0)]
    pub first_index: u64,
    /// That of the last run.
    #[n(1)]
    pub run_slot: Slot,
    /// No bucket has it or a greater one.
    #[n(2)]
    pub free_slot: Slot,
    /// The size of the keys that were saved since the last run started.
    #[n(3)]
    pub saved_bytes: u64,
    /// The size of the earlier keys whose rows are not dropped.
    #[n(4)]
    pub run_bytes: u64,
}

/// What the element of a segment's list says of a bucket. [`Extent::first`] is then the [`Bucket`].
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct ListedKeys {
    /// The lowest and the highest index of the keys' rows.
    #[n(0)]
    pub indexes: (u64, u64),
    #[cbor(n(1), with = "as_positional")]
    pub fingerprints: Bytes,
}

/// The value of a fingerprint row.
#[derive(Encode, Decode)]
struct FingerprintRow<'a> {
    #[n(0)]
    location: Location,
    #[cbor(b(1), with = "minicbor::bytes")]
    fingerprints: &'a [u8],
}

/// The slot, the depth, and the first digits of the suffixes.
#[derive(Clone, Copy)]
pub(crate) struct Bucket(pub u64);

/// The slots and the depths of some buckets.
#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct BucketSet {
    #[n(0)]
    first_slot: Slot,
    #[n(1)]
    last_slot: Slot,
    #[n(2)]
    depth_mask: u16,
}

/// The row of a key without its group.
pub(crate) struct SealedKey {
    suffix: u128,
    index: u64,
    value: Bytes,
}

/// Divides the keys of one group, which are added in ascending order, into buckets.
pub(crate) struct BucketBuilder {
    pub group: GroupName,
    slot: Slot,
    pending: VecDeque<SealedKey>,
    /// The last suffix of the previous bucket.
    previous_suffix: Option<u128>,
}

impl KeySealing {
    pub(super) fn new(first_index: u64, saved_bytes: u64) -> Self {
        Self { first_index, run_slot: 0, free_slot: 0, saved_bytes, run_bytes: 0 }
    }

    pub(super) fn start_run(&mut self) {
        self.run_slot = self.free_slot;
        self.take_slot(self.run_slot);
        self.run_bytes = self.run_bytes.saturating_add(std::mem::take(&mut self.saved_bytes));
    }

    /// Makes `slot` and the earlier ones used.
    fn take_slot(&mut self, slot: Slot) {
        self.free_slot = self.free_slot.max(slot.saturating_add(SLOT_STEP.get()));
    }

    /// Returns whether a run can start. At one run a second, the slots last for eight years.
    pub fn has_free_slot(&self) -> bool {
        self.free_slot < SLOT_LIMIT
    }
}

impl Bucket {
    fn new(slot: Slot, depth: u32, suffix: u128) -> Self {
        let digits = (suffix >> 96) as u64 & !(u64::from(u32::MAX) >> (4 * depth));
        Self(u64::from(slot) << 36 | u64::from(depth) << 32 | digits)
    }

    pub(super) fn get_slot(self) -> Slot {
        (self.0 >> 36) as Slot
    }

    fn get_depth(self) -> u32 {
        (self.0 >> 32) as u32 & 0xf
    }

    pub(super) fn get_row_key(self, group_hash: u64) -> Vec<u8> {
        let (digits, slot) = ((self.0 as u32).to_be_bytes(), self.get_slot().to_be_bytes());
        rows::create_key(group_hash, kind::FINGERPRINTS, &[&[self.get_depth() as u8], &digits, &slot])
    }
}

impl BucketSet {
    pub(super) fn from_bucket(bucket: Bucket) -> Self {
        Self { first_slot: bucket.get_slot(), last_slot: bucket.get_slot(), depth_mask: 1 << bucket.get_depth() }
    }

    pub(super) fn merge_sets(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        first.into_iter().chain(second).reduce(|first, second| Self {
            first_slot: first.first_slot.min(second.first_slot),
            last_slot: first.last_slot.max(second.last_slot),
            depth_mask: first.depth_mask | second.depth_mask,
        })
    }
}

impl SealedKey {
    pub fn from_row(row: &Row) -> Option<Self> {
        Some(Self { suffix: parse_row_key(&row.key)?.1, index: row.index, value: row.value.clone() })
    }

    /// Decodes a value of a bucket's extent.
    pub fn decode_value(bytes: &Bytes) -> Option<Self> {
        let (&suffix, mut rest) = bytes.split_first_chunk()?;
        let index = take_decoded(&mut rest).ok()?;
        Some(Self { suffix: u128::from_be_bytes(suffix), index, value: bytes.slice_ref(rest) })
    }

    pub(super) fn encode_value(&self) -> Bytes {
        [&self.suffix.to_be_bytes()[..], &encode(&self.index), &self.value].concat().into()
    }

    pub fn to_row(&self, group_hash: u64) -> Row {
        let key = rows::create_key(group_hash, kind::IDEMPOTENCY_KEY, &[&self.suffix.to_be_bytes()]).into();
        Row { key, index: self.index, value: self.value.clone() }
    }

    pub fn get_index(&self) -> u64 {
        self.index
    }
}

impl ListedKeys {
    /// Returns `None` if there is no key.
    pub(super) fn from_keys(keys: &[SealedKey]) -> Option<Self> {
        let indexes = (keys.iter().map(|key| key.index).min()?, keys.iter().map(|key| key.index).max()?);
        Some(Self { indexes, fingerprints: keys.iter().flat_map(|key| compute_fingerprint(key.suffix)).collect() })
    }

    pub(super) fn iter_fingerprints(&self) -> impl Iterator<Item = &[u8]> {
        self.fingerprints.chunks(FINGERPRINT_BYTES)
    }
}

impl BucketBuilder {
    pub fn new(group: GroupName, slot: Slot) -> Self {
        Self { group, slot, pending: VecDeque::new(), previous_suffix: None }
    }

    pub fn add_key(&mut self, key: SealedKey) {
        self.pending.push_back(key);
    }

    /// Returns the row key at which the keys that are in no bucket start.
    pub fn get_first_pending_key(&self) -> Option<Bytes> {
        self.pending.front().map(|key| key.to_row(self.group.get_hash()).key)
    }

    /// Returns the next bucket once no later key can belong to it, so that no two extents of a slot have the same one.
    pub fn pop_bucket(&mut self, has_all_keys: bool) -> Option<(Bucket, Vec<SealedKey>)> {
        let first = self.pending.front()?.suffix;
        let excess = self.pending.get(MAX_BUCKET_KEY_COUNT.get()).map(|key| key.suffix);
        if excess.is_none() && !has_all_keys {
            return None;
        }
        let find_excluding_depth = |other: u128| (first ^ other).leading_zeros() / 4 + 1;
        let depth = excess.into_iter().chain(self.previous_suffix).map(find_excluding_depth).max().unwrap_or(0);
        let get_bucket = |suffix| Bucket::new(self.slot, depth.min(MAX_DEPTH), suffix);
        let key_count = self.pending.partition_point(|key| get_bucket(key.suffix).0 == get_bucket(first).0);
        if key_count == self.pending.len() && !has_all_keys {
            return None;
        }
        self.previous_suffix = Some(self.pending[key_count - 1].suffix);
        Some((get_bucket(first), self.pending.drain(..key_count).collect()))
    }
}

fn compute_fingerprint(suffix: u128) -> [u8; FINGERPRINT_BYTES] {
    let [bytes @ .., _] = (suffix as u32 & FINGERPRINT_MASK.get()).to_le_bytes();
    bytes
}

/// Returns the group's hash and the suffix, if `row_key` is that of an idempotency key.
pub(crate) fn parse_row_key(row_key: &[u8]) -> Option<(u64, u128)> {
    let (hash, _, suffix) = rows::parse_key(row_key).filter(|&(_, kind, _)| kind == kind::IDEMPOTENCY_KEY)?;
    Some((hash, u128::from_be_bytes(suffix.try_into().ok()?)))
}

/// Puts the fingerprint row of `extent`, for the segment that the entry at `index` adds.
pub(super) fn put_fingerprints(storage: &mut dyn Storage, index: u64, extent: &Extent, location: Location) {
    let fingerprints = extent.keys.as_ref().map_or(&[][..], |keys| &keys.fingerprints);
    storage.put_row(&extent.get_row_key(), index, &encode_tagged(&FingerprintRow { location, fingerprints }));
}

/// Returns the location in the fingerprint row `row`, and whether its bucket may have the key with `suffix`.
pub(crate) fn match_fingerprint(row: &Row, suffix: u128) -> Option<(Location, bool)> {
    let FingerprintRow { location, fingerprints } = decode_tagged(&row.value).ok()?;
    Some((location, fingerprints.as_chunks().0.contains(&compute_fingerprint(suffix))))
}

/// Returns the keys of the fingerprint row `row`, whose rows are within `indexes`.
pub(super) fn decode_listed_keys(row: &Row, indexes: (u64, u64)) -> Option<ListedKeys> {
    let FingerprintRow { fingerprints, .. } = decode_tagged(&row.value).ok()?;
    Some(ListedKeys { indexes, fingerprints: Bytes::copy_from_slice(fingerprints) })
}

impl ShardState {
    /// Returns a group with `hash` if the key of such a group whose row has `index` belongs in a segment.
    pub fn find_sealable_key_group(&self, hash: u64, index: u64) -> Option<&GroupName> {
        self.header.sealing.keys.as_ref().filter(|keys| keys.first_index <= index)?;
        let mut groups = self.groups.iter_prefix(get_hash_prefix(hash));
        groups.find(|(name, group)| group.has_key_row(index) && name.get_hash() == hash).map(|(name, _)| name)
    }

    /// Returns whether a segment has the idempotency key's row with `row_key` and `index`, and no replica needs it.
    pub fn is_key_row_dropped(&self, row_key: &[u8], index: u64) -> bool {
        let sealing = &self.header.sealing;
        sealing.keys.as_ref().is_some_and(|keys| keys.first_index <= index) && sealing.is_dropped(row_key, index)
    }

    /// Returns whether a key of `extent` may be unexpired.
    pub fn has_unexpired_keys(&self, extent: &Extent) -> bool {
        extent.keys.as_ref().is_some_and(|keys| self.has_key_rows(extent.group.get_hash(), keys.indexes))
    }

    /// Returns whether a group with `hash` may have an unexpired key from the first to the last of `indexes`.
    pub(super) fn has_key_rows(&self, hash: u64, indexes: (u64, u64)) -> bool {
        let mut groups = self.groups.iter_prefix(get_hash_prefix(hash));
        groups.any(|(name, group)| group.has_key_rows(indexes) && name.get_hash() == hash)
    }

    /// Returns a group with `hash` that has sealed keys, and the lookups of the buckets that may have that with `suffix`.
    pub fn plan_fingerprint_lookups(&self, hash: u64, suffix: u128) -> Option<(GroupName, Vec<Read>)> {
        let groups = self.groups.iter_prefix(get_hash_prefix(hash)).filter(|(name, _)| name.get_hash() == hash);
        let sets = groups.filter_map(|(name, group)| Some((name, Some(group.find_sealed_buckets()?))));
        let (name, set) = sets.reduce(|first, second| (first.0, BucketSet::merge_sets(first.1, second.1)))?;
        let BucketSet { first_slot, last_slot, depth_mask } = set?;
        let mut lookups = Vec::new();
        for depth in (0..=MAX_DEPTH).filter(|depth| depth_mask >> depth & 1 == 1) {
            for part in first_slot / LOOKUP_SLOT_COUNT..=last_slot.min(SLOT_LIMIT - 1) / LOOKUP_SLOT_COUNT {
                let first_key = Bucket::new(part * LOOKUP_SLOT_COUNT, depth, suffix).get_row_key(hash).into();
                lookups.push(Read::Lookup { first_key, last_byte: u8::MAX });
            }
        }
        Some((name.clone(), lookups))
    }

    /// Records the buckets among `extents` in the header and in their groups.
    pub(super) fn record_buckets(&mut self, storage: &mut dyn Storage, index: u64, extents: &[Extent]) {
        for (extent, keys) in extents.iter().filter_map(|extent| Some((extent, extent.keys.as_ref()?))) {
            let (hash, bucket) = (extent.group.get_hash(), Bucket(extent.first));
            self.header.sealing.keys.iter_mut().for_each(|sealing| sealing.take_slot(bucket.get_slot()));
            let groups = self.groups.iter_prefix(get_hash_prefix(hash)).filter(|(name, _)| name.get_hash() == hash);
            for name in Vec::from_iter(groups.map(|(name, _)| name.clone())) {
                self.update_group((storage, index), &name, |group, _| group.record_bucket(keys.indexes, bucket));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use itertools::Itertools;
    use xxhash_rust::xxh3::xxh3_128;

    /// Returns the buckets of the sorted `suffixes`. The builder is replaced after every `segment_length` buckets.
    fn build_buckets(suffixes: &[u128], segment_length: usize) -> Vec<(Bucket, Vec<u128>)> {
        let (mut buckets, mut start) = (Vec::new(), 0);
        while start < suffixes.len() {
            let (mut builder, first_count) = (BucketBuilder::new("room".parse().unwrap(), 7), buckets.len());
            for (number, &suffix) in suffixes.iter().enumerate().skip(start) {
                builder.add_key(SealedKey { suffix, index: 1, value: Bytes::new() });
                while let Some((bucket, keys)) = builder.pop_bucket(number + 1 == suffixes.len()) {
                    start += keys.len();
                    buckets.push((bucket, keys.iter().map(|key| key.suffix).collect()));
                }
                if buckets.len() - first_count >= segment_length {
                    break;
                }
            }
        }
        buckets
    }

    #[test]
    fn each_key_is_in_one_bucket_that_its_suffix_selects() {
        let uniform = |count: u32| (0..count).map(|number| xxh3_128(&number.to_le_bytes())).collect_vec();
        let colliding = uniform(1000).into_iter().map(|suffix| suffix >> 32 | 5 << 120);
        let cases = [(uniform(256), 1), (uniform(30_000), 1), (colliding.chain(uniform(600)).collect(), 9)];
        for ((mut suffixes, max_depth_count), segment_length) in cases.into_iter().cartesian_product([3, usize::MAX]) {
            suffixes.sort();
            let buckets = build_buckets(&suffixes, segment_length);
            assert!(buckets.iter().flat_map(|(_, keys)| keys).eq(&suffixes));
            assert!(buckets.iter().map(|(bucket, _)| bucket.0).all_unique());
            // The first bucket of a segment has no previous key to exclude, so it may have any lower depth.
            let depth_count = buckets.iter().map(|(bucket, _)| bucket.get_depth()).unique().count();
            assert!(depth_count <= max_depth_count || segment_length < usize::MAX, "{depth_count} depths");
            for (bucket, keys) in buckets {
                assert!(keys.len() <= 256 || bucket.get_depth() == MAX_DEPTH);
                assert!(keys.iter().all(|&suffix| Bucket::new(7, bucket.get_depth(), suffix).0 == bucket.0));
            }
        }
    }
}
