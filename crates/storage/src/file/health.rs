//! Reports a full disk while there is still room for the writes that free space.

use super::disk::get_parent;
use super::row_store::RowStore;
use super::shared::Shared;
use crate::StorageHealth;
use std::cell::Cell;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

/// The free space to keep, or a twentieth of the file system if that is less.
const RESERVE_BYTES: u64 = 256 << 20;
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The interval while the free space exceeds the reserve many times over.
const RELAXED_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const RELAXED_SPACE_BYTES: u64 = 16 * RESERVE_BYTES;

pub(super) struct HealthCheck {
    quota_bytes: Option<u64>,
    /// Until when the last reading of the free space holds, and whether it was below the reserve.
    last_space_check: Cell<Option<(Instant, bool)>>,
}

impl HealthCheck {
    pub(super) fn new(quota_bytes: Option<u64>) -> Self {
        Self { quota_bytes, last_space_check: Cell::new(None) }
    }

    /// `used_bytes` is the size of the rows, with those that are not yet in the row store.
    pub(super) fn get_health(&self, shared: &Shared, used_bytes: u64) -> StorageHealth {
        let row_bytes = shared.observed.row_bytes.load(Ordering::Relaxed);
        let is_full = self.quota_bytes.is_some_and(|quota_bytes| used_bytes >= quota_bytes)
            || shared.retrying_thread_count.load(Ordering::Relaxed) > 0
            || self.is_space_low(shared, row_bytes);
        if is_full { StorageHealth::Full } else { StorageHealth::Healthy }
    }

    fn is_space_low(&self, shared: &Shared, row_bytes: u64) -> bool {
        let now = Instant::now();
        if let Some((_, is_low)) = self.last_space_check.get().filter(|(time, _)| now < *time) {
            return is_low;
        }
        let space = shared.disk.get_space(get_parent(&shared.directory));
        let is_ample = space.as_ref().is_ok_and(|space| space.available_bytes >= RELAXED_SPACE_BYTES);
        let is_low = space.is_ok_and(|space| {
            // The row store seldom shrinks, so its free pages count, or deleting a backlog would never end the refusals.
            // Rows take at most about three times their size. Free pages are of no use to the log, so they can make up
            // only part of the reserve.
            let reusable_bytes =
                shared.rows.get().map_or(0, RowStore::get_allocated_bytes).saturating_sub(3 * row_bytes);
            let reserve_bytes = RESERVE_BYTES.min(space.total_bytes / 20);
            space.available_bytes.saturating_add(reusable_bytes.min(reserve_bytes / 2)) < reserve_bytes
        });
        let interval = if is_ample { RELAXED_CHECK_INTERVAL } else { SPACE_CHECK_INTERVAL };
        self.last_space_check.set(Some((now + interval, is_low)));
        is_low
    }
}
