//! Reports a full disk while there is still room for the writes that free space.

use super::disk::{DiskSpace, get_parent};
use super::shared::Shared;
use std::cell::Cell;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

/// The free space to keep, or a twentieth of the file system if that is less.
const RESERVE_BYTES: u64 = 256 << 20;
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Holds a part of the reserve, which other programs could otherwise take.
const RESERVE_FILE: &str = "reserve";

fn get_reserve_bytes(space: &DiskSpace) -> u64 {
    RESERVE_BYTES.min(space.total_bytes / 20)
}

fn get_reserve_file_bytes(directory: &Path) -> u64 {
    directory.join(RESERVE_FILE).metadata().map_or(0, |metadata| metadata.len())
}

/// Sizes the reserve file to about a sixteenth of the segments, and at most half of the reserve.
pub(super) fn resize_reserve_file(shared: &Shared) -> io::Result<()> {
    let (segment_bytes, file_bytes) =
        (shared.observed.row_bytes.load(Ordering::Relaxed), get_reserve_file_bytes(&shared.directory));
    let space = shared.disk.get_space(&shared.directory)?;
    let target_bytes = (segment_bytes / 16).min(get_reserve_bytes(&space) / 2) >> 20 << 20;
    if target_bytes < file_bytes || (target_bytes > file_bytes && space.available_bytes >= get_reserve_bytes(&space)) {
        let file = std::fs::File::create(shared.directory.join(RESERVE_FILE))?;
        if target_bytes > 0 {
            rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, target_bytes)?;
        }
    }
    Ok(())
}

/// Deletes the reserve file if `error` says that the file system is full.
pub(super) fn release_reserve_file(directory: &Path, error: &io::Error) {
    if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
        drop(std::fs::remove_file(directory.join(RESERVE_FILE)));
    }
}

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
            let reserve_bytes = get_reserve_bytes(&space).saturating_sub(get_reserve_file_bytes(&shared.directory));
            segment_bytes.saturating_add(space.available_bytes).saturating_sub(reserve_bytes)
        });
        self.last_reading.set(Some((now + SPACE_CHECK_INTERVAL, capacity_bytes.min(self.quota_bytes))));
        capacity_bytes.min(self.quota_bytes)
    }
}
