//! The leaves of the shard tree and their primaries.

use crate::ShardId;
use crate::chunked_array::ChunkedArray;
use listcast_wire::PeerIndex;
use std::ops::Range;

const NOT_A_LEAF: u32 = 0;
const NO_PRIMARY: u32 = 1;
const PRIMARY_OFFSET: u32 = 2;

/// One word per shard ID: `NOT_A_LEAF`, `NO_PRIMARY`, or the primary's index plus `PRIMARY_OFFSET`.
#[derive(Clone, Default)]
pub(crate) struct ShardTable {
    entries: ChunkedArray<u32>,
    /// One more than the highest leaf ID.
    pub(crate) id_limit: u32,
    pub(crate) shard_count: usize,
}

impl ShardTable {
    pub(crate) fn new(shard_count: u32) -> Self {
        let shard_count = shard_count.clamp(1, 1 << ShardId::MAX_DEPTH);
        let mut table = Self::default();
        let shards = (shard_count..2 * shard_count).filter_map(|number| ShardId::try_from(number).ok());
        shards.for_each(|shard| table.insert_leaf(shard, None));
        table
    }

    #[inline]
    pub(crate) fn is_leaf(&self, shard: ShardId) -> bool {
        self.get_entry(shard) != NOT_A_LEAF
    }

    #[inline]
    pub(crate) fn get_primary(&self, shard: ShardId) -> Option<PeerIndex> {
        self.get_entry(shard).checked_sub(PRIMARY_OFFSET).map(PeerIndex)
    }

    #[inline]
    pub(crate) fn find_leaf(&self, hash: u64) -> ShardId {
        let max_depth = self.id_limit.saturating_sub(1).checked_ilog2().unwrap_or(0);
        let mut candidates = (0..=max_depth).rev().map(|depth| ShardId::from_hash(hash, depth));
        candidates.find(|&shard| self.is_leaf(shard)).unwrap_or(ShardId::ROOT)
    }

    pub(crate) fn iter_leaves(&self, ids: Range<u32>) -> impl Iterator<Item = (ShardId, Option<PeerIndex>)> {
        let shards = (ids.start..ids.end.min(self.id_limit)).filter_map(|number| ShardId::try_from(number).ok());
        shards.filter(|&shard| self.is_leaf(shard)).map(|shard| (shard, self.get_primary(shard)))
    }

    pub(crate) fn insert_leaf(&mut self, shard: ShardId, primary: Option<PeerIndex>) {
        self.shard_count += usize::from(!self.is_leaf(shard));
        self.id_limit = self.id_limit.max(u32::from(shard) + 1);
        let entry = primary.map_or(NO_PRIMARY, |index| index.0.saturating_add(PRIMARY_OFFSET));
        self.entries.set(u32::from(shard) as usize, entry);
    }

    /// Does nothing unless `shard` is a leaf above the maximum depth.
    pub(crate) fn split_leaf(&mut self, shard: ShardId) {
        let Some(children) = shard.get_children().filter(|_| self.is_leaf(shard)) else { return };
        let primary = self.get_primary(shard);
        children.into_iter().for_each(|child| self.insert_leaf(child, primary));
        self.entries.set(u32::from(shard) as usize, NOT_A_LEAF);
        self.shard_count -= 1;
    }

    pub(crate) fn get_heap_bytes(&self) -> usize {
        self.entries.get_heap_bytes()
    }

    #[inline]
    fn get_entry(&self, shard: ShardId) -> u32 {
        self.entries.get(u32::from(shard) as usize)
    }
}
