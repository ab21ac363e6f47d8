//! Removes the bytes of single dead rows, and of discarded ones, from the files. See `journal/message-deletion.md`.

use super::Partition;
use crate::{ErasedRows, Region, Storage};
use bytes::Bytes;
use listcast_wire::Time;
use std::collections::BTreeSet;
use std::time::Duration;

/// The requests of this time share their checkpoints and rewrites.
const KEY_DELAY: Duration = Duration::from_secs(5);
/// The same for regions and discarded copies, whose erasure may rewrite every segment.
const REGION_DELAY: Duration = Duration::from_secs(20);
/// Each checkpoint empties one of the log's two files, except the first after a crash during a checkpoint.
const CHECKPOINT_COUNT: u8 = 3;

#[derive(Default)]
pub(super) struct Erasure {
    keys: BTreeSet<Bytes>,
    regions: Vec<Region>,
    /// What the storage was last told.
    is_pending: bool,
    pub start_time: Option<Time>,
    is_due: bool,
    /// The checkpoints that the running erasure has yet to start.
    remaining_checkpoint_count: u8,
}

impl Erasure {
    fn schedule_start(&mut self, time: Time) {
        self.start_time = Some(self.start_time.map_or(time, |earlier| earlier.min(time)));
    }

    pub fn add_keys(&mut self, now: Time, keys: Vec<Bytes>) {
        if !keys.is_empty() {
            self.keys.extend(keys);
            self.schedule_start(now + KEY_DELAY);
        }
    }

    /// Starts an erasure even without `regions`, for the discarded rows and the log.
    pub fn add_regions(&mut self, now: Time, regions: Vec<Region>) {
        self.regions.extend(regions);
        self.schedule_start(now + REGION_DELAY);
    }

    pub fn repeat_erasure(&mut self, now: Time, ErasedRows { keys, regions }: ErasedRows) {
        if keys.is_empty() || !regions.is_empty() {
            self.add_regions(now, regions);
        }
        self.add_keys(now, keys);
        // The storage has set that by itself.
        self.is_pending = true;
    }

    /// Returns whether a checkpoint is needed.
    pub fn poll_checkpoint(&mut self, now: Time) -> bool {
        self.is_due |= self.start_time.take_if(|time| *time <= now).is_some();
        self.is_due || self.remaining_checkpoint_count > 0
    }

    /// Must precede the start of each checkpoint.
    pub fn stage_erasure(&mut self, now: Time, storage: &mut dyn Storage, partitions: &mut [&mut dyn Partition]) {
        if std::mem::take(&mut self.is_due) {
            // The entry that killed a row may have been lost.
            let is_live = |key: &Bytes| {
                partitions.iter().any(|next| next.get_keys().contains(key) && next.is_row_live(key, u64::MAX))
            };
            let keys = Vec::from_iter(std::mem::take(&mut self.keys).into_iter().filter(|key| !is_live(key)));
            for partition in partitions.iter_mut().filter(|next| next.is_pinned()) {
                let range = partition.get_keys();
                keys.iter().filter(|key| range.contains(key)).for_each(|key| partition.unpin_key(key));
            }
            // Another replica may still supply these rows.
            let is_in_hole = |key: &&Bytes| storage.get_holes().iter().any(|hole| hole.keys.contains(key));
            self.add_keys(now, keys.iter().filter(is_in_hole).cloned().collect());
            storage.erase_rows(ErasedRows { keys, regions: std::mem::take(&mut self.regions) });
            self.remaining_checkpoint_count = CHECKPOINT_COUNT;
        }
        self.remaining_checkpoint_count = self.remaining_checkpoint_count.saturating_sub(1);
        let is_pending = self.start_time.is_some() || self.remaining_checkpoint_count > 0;
        if std::mem::replace(&mut self.is_pending, is_pending) != is_pending {
            storage.set_erasure_pending(is_pending);
        }
    }
}
