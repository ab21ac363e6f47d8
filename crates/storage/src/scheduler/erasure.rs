//! Removes the bytes of single dead rows, and of discarded ones, from the files. See `journal/message-deletion.md`.

use super::Partition;
use crate::Storage;
use bytes::Bytes;
use listcast_wire::Time;
use std::collections::BTreeSet;
use std::time::Duration;

/// The requests of this time share their checkpoints and rewrites.
const KEY_DELAY: Duration = Duration::from_secs(5);
/// The same for discarded copies, whose erasure may rewrite every segment.
pub(super) const DISCARD_DELAY: Duration = Duration::from_secs(20);
/// Each checkpoint empties one of the log's two files, except the first after a crash during a checkpoint.
const CHECKPOINT_COUNT: u8 = 3;

#[derive(Default)]
pub(super) struct Erasure {
    keys: BTreeSet<Bytes>,
    pub start_time: Option<Time>,
    is_due: bool,
    /// The checkpoints that the running erasure has yet to start.
    remaining_checkpoint_count: u8,
}

impl Erasure {
    pub fn schedule_start(&mut self, time: Time) {
        self.start_time = Some(self.start_time.map_or(time, |earlier| earlier.min(time)));
    }

    pub fn add_keys(&mut self, now: Time, keys: Vec<Bytes>) {
        if !keys.is_empty() {
            self.keys.extend(keys);
            self.schedule_start(now + KEY_DELAY);
        }
    }

    /// Returns whether a checkpoint is needed.
    pub fn poll_checkpoint(&mut self, now: Time) -> bool {
        self.is_due |= self.start_time.take_if(|time| *time <= now).is_some();
        self.is_due || self.remaining_checkpoint_count > 0
    }

    /// Must precede the start of each checkpoint.
    pub fn stage_erasure(&mut self, now: Time, storage: &mut dyn Storage, partitions: &[&mut dyn Partition]) {
        if std::mem::take(&mut self.is_due) {
            // The entry that killed a row may have been lost.
            let is_live = |key: &Bytes| {
                partitions.iter().any(|next| next.get_keys().contains(key) && next.is_row_live(key, u64::MAX))
            };
            let keys = Vec::from_iter(std::mem::take(&mut self.keys).into_iter().filter(|key| !is_live(key)));
            // Another replica may still supply these rows.
            let is_in_hole = |key: &&Bytes| storage.get_holes().iter().any(|hole| hole.keys.contains(key));
            self.add_keys(now, keys.iter().filter(is_in_hole).cloned().collect());
            storage.erase_rows(keys);
            self.remaining_checkpoint_count = CHECKPOINT_COUNT;
        }
        self.remaining_checkpoint_count = self.remaining_checkpoint_count.saturating_sub(1);
    }
}
