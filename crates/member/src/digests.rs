//! The digests of a member's current memberships, with which it answers an audit without reading its groups.

use listcast_group::GroupName;
use std::ops::RangeInclusive;

/// A bucket holds the groups whose hashes agree in the 8 bits above this many.
const BUCKET_SHIFT: u32 = 56;

pub(crate) struct MembershipDigests([u32; 1 << (u64::BITS - BUCKET_SHIFT)]);

impl MembershipDigests {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| 0))
    }

    /// Records that the `hash_membership` of `group` has changed from `previous_hash` to `hash`.
    pub fn replace_membership(&mut self, group: &GroupName, previous_hash: u32, hash: u32) {
        self.0[(group.get_hash() >> BUCKET_SHIFT) as usize] ^= previous_hash ^ hash;
    }

    /// Returns the digest of the buckets that overlap `hash_range`. For a shard that is smaller than a bucket, it may
    /// cover other groups too. That only costs further pages, and such a shard has few of the member's groups.
    pub fn get_digest(&self, hash_range: &RangeInclusive<u64>) -> u32 {
        let indexes = (hash_range.start() >> BUCKET_SHIFT)..=(hash_range.end() >> BUCKET_SHIFT);
        indexes.fold(0, |digest, index| digest ^ self.0[index as usize])
    }
}
