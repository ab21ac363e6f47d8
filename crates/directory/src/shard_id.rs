//! Shards as prefixes of the 64-bit hash space.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::RangeInclusive;

/// A node of the binary tree over the hash space: 1 is the root, and `n` splits into `2n` and `2n + 1`.
/// The shards of a cluster are the leaves. A cluster created with `n` shards has the IDs `n..2n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct ShardId(u32);

impl ShardId {
    /// The shard that covers every hash.
    pub const ROOT: Self = Self(1);
    /// The depth at which shards stop splitting.
    pub const MAX_DEPTH: u32 = 20;

    /// Returns the shard at `depth` (at most [`Self::MAX_DEPTH`]) that contains `hash`.
    pub fn from_hash(hash: u64, depth: u32) -> Self {
        Self(1 << depth | hash.checked_shr(64 - depth).unwrap_or(0) as u32)
    }

    /// The length of the hash prefix in bits.
    pub fn depth(self) -> u32 {
        self.0.ilog2()
    }

    /// Returns the shard that this one was split from.
    pub fn get_parent(self) -> Option<Self> {
        Self::try_from(self.0 / 2).ok()
    }

    /// Returns the two halves, or `None` at [`Self::MAX_DEPTH`].
    pub fn get_children(self) -> Option<[Self; 2]> {
        (self.depth() < Self::MAX_DEPTH).then_some([Self(self.0 * 2), Self(self.0 * 2 + 1)])
    }

    /// Returns the hashes that belong to this shard.
    pub fn get_hash_range(self) -> RangeInclusive<u64> {
        let first_hash = u64::from(self.0).checked_shl(64 - self.depth()).unwrap_or(0);
        first_hash..=first_hash | u64::MAX >> self.depth()
    }

    /// Returns whether `hash` belongs to this shard.
    pub fn contains_hash(self, hash: u64) -> bool {
        Self::from_hash(hash, self.depth()) == self
    }

    /// Returns whether `other` is this shard or was split from it.
    pub fn contains_shard(self, other: Self) -> bool {
        other.depth().checked_sub(self.depth()).is_some_and(|shift| other.0 >> shift == self.0)
    }

    /// Returns whether a hash belongs to both shards.
    pub fn overlaps_shard(self, other: Self) -> bool {
        self.contains_shard(other) || other.contains_shard(self)
    }
}

impl TryFrom<u32> for ShardId {
    type Error = &'static str;

    fn try_from(number: u32) -> Result<Self, Self::Error> {
        (1..2 << Self::MAX_DEPTH).contains(&number).then_some(Self(number)).ok_or("shard ID is not in 1..2^21")
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl From<ShardId> for u32 {
    fn from(shard: ShardId) -> u32 {
        shard.0
    }
}
