//! Decides whether the disk has room for restored recipients, each of which grows its group's record.
//! See `journal/space-for-records.md`.

use super::Server;

/// What a restored recipient takes: its part of the entry, and of both copies of the record during a checkpoint.
const RESTORED_BYTES: u64 = 128;
/// The shards of a full disk may together restore this fraction of its capacity, and at most this size, so that returning
/// peers get their messages and members can leave. That is under a sixth of the storage's reserve.
const OVERDRAFT_DIVISOR: u64 = 128;
const MAX_OVERDRAFT_BYTES: u64 = 32 << 20;
/// Each shard may restore this many, also if write errors have left it no capacity.
const MIN_ALLOWED_COUNT: u64 = 256;

impl Server<'_> {
    /// Returns whether `added_count` recipients fit into the free space, after those that are queued.
    pub(super) fn has_restore_space(&self, added_count: usize) -> bool {
        (self.service.restores.get_queued_count() + added_count) as u64 * RESTORED_BYTES <= self.get_free_bytes()
    }

    /// Returns how many more recipients may be restored. On a full disk, each one that leaves memory makes room for another.
    pub(super) fn update_restore_allowance(&mut self) -> u64 {
        let (space, count) = (self.get_space(), self.state.sizes.recipient_count);
        let allowed_count =
            ((space.get_free_bytes() + self.get_overdraft_bytes()) / RESTORED_BYTES).max(MIN_ALLOWED_COUNT);
        let full_count = &mut self.service.restores.full_recipient_count;
        *full_count = (space.get_free_bytes() == 0).then(|| full_count.unwrap_or(count));
        (full_count.unwrap_or(count) + allowed_count).saturating_sub(count)
    }

    /// Returns this shard's part of the overdraft of a full disk.
    pub(super) fn get_overdraft_bytes(&self) -> u64 {
        let directory = self.context.directory;
        let copy_count = directory.shard_count() * usize::from(directory.settings().replica_count);
        let local_count = copy_count.div_ceil(directory.storage_host_count().max(1)).min(directory.shard_count());
        MAX_OVERDRAFT_BYTES.min(self.get_space().capacity_bytes / OVERDRAFT_DIVISOR) / local_count.max(1) as u64
    }
}
