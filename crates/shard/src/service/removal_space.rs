//! Decides whether the disk has room for the removal of a key, which is logged and stored before its value is freed.
//! See `journal/space-for-records.md`.

use super::Server;
use super::scans::Scan;
use crate::state::group::estimate_removal_bytes;
use listcast_wire::Time;
use std::time::Duration;

/// Each shard may take this much, also if write errors have left it no capacity.
const MIN_OVERDRAFT_BYTES: u64 = 32 << 10;
/// The space of the quorum changes without an event.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(super) enum RemovalCause {
    Call,
    EndedLease,
}

#[derive(Default)]
pub(super) struct RemovalSpace {
    /// The size of the removals that have had no free or reserved space since the disk last had free space.
    overdrawn_bytes: u64,
    /// Present while leased keys wait for space.
    pub retry_time: Option<Time>,
}

impl Server<'_> {
    /// A lease has reserved the space for its removal, unless another program or an earlier release has filled the disk.
    fn needs_overdraft(&self, cause: RemovalCause) -> bool {
        let (space, reserved_bytes) = match cause {
            RemovalCause::Call => (self.get_space(), 0),
            RemovalCause::EndedLease => (self.get_space(), self.state.sizes.reserved_bytes),
        };
        space.used_bytes >= space.capacity_bytes.saturating_add(reserved_bytes)
    }

    /// Calls, which can be refused, leave half of the overdraft to leases.
    pub(super) fn has_removal_space(&self, cause: RemovalCause) -> bool {
        let divisor = if matches!(cause, RemovalCause::Call) { 2 } else { 1 };
        !self.needs_overdraft(cause)
            || self.service.removal_space.overdrawn_bytes
                < self.get_overdraft_bytes().max(MIN_OVERDRAFT_BYTES) / divisor
    }

    /// Returns whether the removal of a key of `key_bytes` may be logged, and counts it if so.
    pub(super) fn take_removal_space(&mut self, cause: RemovalCause, key_bytes: usize) -> bool {
        if !self.needs_overdraft(cause) {
            return true;
        }
        let has_space = self.has_removal_space(cause);
        if has_space {
            self.service.removal_space.overdrawn_bytes += estimate_removal_bytes(1, key_bytes);
        } else if matches!(cause, RemovalCause::EndedLease) {
            self.service.removal_space.retry_time.get_or_insert(self.context.now + RETRY_INTERVAL);
        }
        has_space
    }

    /// Renews the overdraft once the disk has free space, and resumes the removals that have waited.
    pub(super) fn review_removal_space(&mut self) {
        if self.service.removal_space.overdrawn_bytes > 0 && self.get_free_bytes() > 0 {
            self.service.removal_space.overdrawn_bytes = 0;
        }
        if self.service.removal_space.retry_time.take_if(|time| *time <= self.context.now).is_none() {
            return;
        }
        if self.has_removal_space(RemovalCause::EndedLease) {
            self.requeue_scan(Scan::RemoveLeasedKeys);
        } else {
            self.service.removal_space.retry_time = Some(self.context.now + RETRY_INTERVAL);
        }
    }
}
