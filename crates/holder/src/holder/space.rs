//! Decides which copies fit on the disk, and asks the shards to release copies when the disk is crowded or drained.
//!
//! The copies and the shards' storage share one capacity. The holder never deletes a copy to make room.

use super::{Copy, Holder};
use crate::{Body, CopyId};
use listcast_directory::Context;
use listcast_storage::Space;
use listcast_wire::{Threshold, ThresholdKind, Time};
use std::time::Duration;

/// A [`Body::Place`] may fill this much of the capacity. The rest is for the shards' rows and for repairs.
pub(super) const NEW_DATA_PERCENT: u8 = 75;
/// No order exceeds the capacity by more than this, which is a part of the file system's reserve.
const MAX_EXCESS_BYTES: u64 = 64 << 20;
/// The intervals of [`Body::Shed`] while the holder is drained, and while its disk is crowded.
const EVACUATION_INTERVAL: Duration = Duration::from_secs(1);
const CROWDED_INTERVAL: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(60), Duration::from_secs(2));

#[derive(Default)]
pub(super) struct Shedding {
    pub is_evacuating: bool,
    pub next_time: Time,
}

impl Holder {
    /// Returns the size of all segments. Linked copies count once.
    pub(super) fn measure_stored_bytes(&self) -> u64 {
        let ids: Vec<_> = self.copies.keys().collect();
        ids.chunk_by(|first, second| first.segment == second.segment).map(|ids| ids[0].segment.get_file_bytes()).sum()
    }

    pub(super) fn insert_copy(&mut self, id: CopyId, copy: Copy) {
        let is_first_copy = self.iter_segment_copies(id.segment).next().is_none();
        if self.copies.insert(id, copy).is_none() {
            self.statistics.copies += 1;
            self.statistics.stored_bytes += if is_first_copy { id.segment.get_file_bytes() } else { 0 };
            self.reports.add_placement(id.placement.shard);
        }
    }

    /// Leaves the file of `id` to the caller.
    pub(super) fn forget_copy(&mut self, id: &CopyId) {
        if self.copies.remove(id).is_some() {
            let is_last_copy = self.iter_segment_copies(id.segment).next().is_none();
            self.statistics.copies -= 1;
            self.statistics.stored_bytes -= if is_last_copy { id.segment.get_file_bytes() } else { 0 };
            self.reports.remove_placement(id.placement.shard);
        }
    }

    /// Returns whether `added_bytes` more fill at most `percent` of `space` and the copies together.
    fn is_within_limit(&self, space: Space, added_bytes: u64, percent: u8) -> bool {
        let capacity_bytes = space.capacity_bytes.saturating_add(self.statistics.stored_bytes);
        let limit =
            (capacity_bytes / 100).saturating_mul(percent.into()).min(capacity_bytes.saturating_add(MAX_EXCESS_BYTES));
        space.used_bytes.saturating_add(self.statistics.stored_bytes + added_bytes) <= limit
    }

    /// Returns whether the new copy `id` fits, also if the store has a file system of its own.
    pub(super) fn has_room(&self, shard_space: Space, id: &CopyId, percent: u8) -> bool {
        let (file_bytes, store_space) =
            (id.segment.get_file_bytes(), Space { used_bytes: 0, capacity_bytes: self.store.measure_free_bytes() });
        self.is_within_limit(shard_space, file_bytes, percent)
            && self.is_within_limit(store_space, file_bytes, percent.min(100))
    }

    /// Makes the holder refuse orders, and ask for the release of all its copies.
    pub fn begin_evacuation(&mut self) {
        if !self.shedding.is_evacuating {
            self.shedding = Shedding { is_evacuating: true, next_time: Time::default() };
        }
    }

    pub(super) fn shed_copies(&mut self, context: &Context, shard_space: Space) {
        if context.now < self.shedding.next_time {
            return;
        }
        let is_evacuating = self.shedding.is_evacuating;
        self.shedding.next_time =
            context.now + if is_evacuating { EVACUATION_INTERVAL } else { CROWDED_INTERVAL.get() };
        if (is_evacuating || !self.is_within_limit(shard_space, 0, NEW_DATA_PERCENT))
            && context.directory.is_version_5_active()
        {
            self.send_to_shards(
                context,
                self.copies.keys().copied().collect(),
                |_| true,
                |_, ids| Body::Shed(ids.to_vec()),
            );
        }
    }
}
