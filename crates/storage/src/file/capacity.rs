//! Reports a full disk while there is still room for the writes that free space.

use super::disk::get_parent;
use super::shared::Shared;
use std::cell::Cell;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

/// The free space to keep, or a twentieth of the file system if that is less.
const RESERVE_BYTES: u64 = 256 << 20;
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Capacity {
    quota_bytes: u64,
    /// Until when the last reading of the file system's capacity holds, and its value.
    last_reading: Cell<Option<(Instant, u64)>>,
}

impl Capacity {
    pub(super) fn new(quota_bytes: Option<u64>) -> Self {
        Self { quota_bytes: quota_bytes.unwrap_or(1 << 50), last_reading: Cell::new(None) }
    }

    /// Returns the size that the segments may reach.
    pub(super) fn get_bytes(&self, shared: &Shared) -> u64 {
        let (now, segment_bytes) = (Instant::now(), shared.observed.row_bytes.load(Ordering::Relaxed));
        if shared.retrying_thread_count.load(Ordering::Relaxed) > 0 {
            return segment_bytes.min(self.quota_bytes);
        }
        if let Some((_, capacity_bytes)) = self.last_reading.get().filter(|(time, _)| now < *time) {
            return capacity_bytes;
        }
        let capacity_bytes = shared.disk.get_space(get_parent(&shared.directory)).map_or(u64::MAX, |space| {
            let reserve_bytes = RESERVE_BYTES.min(space.total_bytes / 20);
            segment_bytes.saturating_add(space.available_bytes).saturating_sub(reserve_bytes)
        });
        self.last_reading.set(Some((now + SPACE_CHECK_INTERVAL, capacity_bytes.min(self.quota_bytes))));
        capacity_bytes.min(self.quota_bytes)
    }
}
