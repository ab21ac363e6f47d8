//! Decides which copies fit on the disk.
//!
//! The shards' storage counts evictable copies as free space, and refuses sends once it is three quarters full. So they
//! are gone before that, and never cost a send.

use super::Holder;
use crate::CopyId;
use listcast_directory::Context;
use listcast_storage::Space;

/// The twelfths of the capacity up to which a copy is admitted, and from which evictable ones are deleted.
const MAX_EVICTABLE_TWELFTHS: u64 = 6;
const EVICTION_TWELFTHS: u64 = 8;
const MAX_REQUIRED_TWELFTHS: u64 = 9;

impl Holder {
    /// Returns the size of all segments, and of those whose copies are all evictable. Linked copies count once.
    pub(super) fn measure_sizes(&self) -> (u64, u64) {
        let ids: Vec<_> = self.copies.keys().collect();
        ids.chunk_by(|first, second| first.segment == second.segment).fold((0, 0), |(stored, evictable), ids| {
            let file_bytes = ids[0].segment.get_file_bytes();
            (stored + file_bytes, evictable + if ids.iter().all(|id| id.is_evictable) { file_bytes } else { 0 })
        })
    }

    /// Must follow every change of the copies.
    pub(super) fn update_sizes(&mut self) {
        (self.statistics.stored_bytes, self.evictable_bytes) = self.measure_sizes();
        self.statistics.copies = self.copies.len() as u64;
        self.store.set_evictable_bytes(self.evictable_bytes);
    }

    fn is_within_limit(&self, shard_space: Space, added_bytes: u64, twelfths: u64) -> bool {
        let used_bytes = shard_space.used_bytes.saturating_add(self.statistics.stored_bytes + added_bytes);
        used_bytes <= shard_space.capacity_bytes / 12 * twelfths
    }

    /// Returns whether the new copy `id` fits, also if the store has a file system of its own.
    pub(super) fn has_room(&self, shard_space: Space, id: &CopyId) -> bool {
        let twelfths = if id.is_evictable { MAX_EVICTABLE_TWELFTHS } else { MAX_REQUIRED_TWELFTHS };
        let (file_bytes, free_bytes) = (id.segment.get_file_bytes(), self.store.measure_free_bytes());
        let store_capacity_bytes = free_bytes.saturating_add(self.statistics.stored_bytes);
        self.is_within_limit(shard_space, file_bytes, twelfths)
            && self.statistics.stored_bytes + file_bytes <= store_capacity_bytes / 12 * twelfths
    }

    pub(super) fn evict_copies(&mut self, context: &Context, shard_space: Space) {
        if self.evictable_bytes == 0 || self.is_within_limit(shard_space, 0, EVICTION_TWELFTHS) {
            return;
        }
        let (all_ids, mut evicted_ids): (Vec<_>, _) = (self.copies.keys().copied().collect(), Vec::new());
        for ids in all_ids.chunk_by(|first, second| first.segment == second.segment) {
            if ids.iter().all(|id| id.is_evictable) && !self.is_within_limit(shard_space, 0, EVICTION_TWELFTHS) {
                ids.iter().for_each(|id| self.remove_copy(id));
                evicted_ids.extend(ids);
                self.statistics.stored_bytes -= ids[0].segment.get_file_bytes();
                self.statistics.eviction_count += 1;
            }
        }
        tracing::info!(copy_count = evicted_ids.len(), "deleting copies of sealed segments to make room");
        self.update_sizes();
        self.send_reports(context, evicted_ids);
    }
}
