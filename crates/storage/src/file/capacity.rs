//! Reports a full disk while there is still room for the writes that free space.

use super::disk::{DiskSpace, get_parent};
use super::shared::Shared;
use crate::segment::FILE_PREFIX;
use std::cell::Cell;
use std::io;
use std::path::{Path, PathBuf};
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

/// Returns the segments of the storage that was set aside as damaged, and notes their size.
pub(super) fn measure_damaged_segments(shared: &Shared) -> Vec<(PathBuf, u64)> {
    let entries = shared.directory.with_added_extension("damaged").read_dir().into_iter().flatten().flatten();
    let segments: Vec<_> = entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(FILE_PREFIX))
        .filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len())))
        .collect();
    shared.damaged_bytes.store(segments.iter().map(|(_, byte_count)| byte_count).sum(), Ordering::Relaxed);
    segments
}

/// Deletes segments of the storage that was set aside, until `byte_count` bytes can be written outside the reserve.
pub(super) fn remove_damaged_segments(shared: &Shared, byte_count: u64) {
    let is_short = || {
        let space = shared.disk.get_space(get_parent(&shared.directory));
        space.is_ok_and(|space| space.available_bytes < get_reserve_bytes(&space) + byte_count)
    };
    if shared.damaged_bytes.load(Ordering::Relaxed) == 0 || !is_short() {
        return;
    }
    for (path, _) in measure_damaged_segments(shared).into_iter().take_while(|_| is_short()) {
        tracing::warn!(?path, "the disk is almost full: deleting a segment of the damaged storage");
        drop(std::fs::remove_file(path));
    }
    measure_damaged_segments(shared);
}

/// Fails if a checkpoint that has yet to write `byte_count` bytes would take the space that the log and the compactions
/// need to free more.
pub(super) fn admit_checkpoint(shared: &Shared, byte_count: u64) -> io::Result<()> {
    remove_damaged_segments(shared, byte_count);
    let Ok(space) = shared.disk.get_space(&shared.directory) else { return Ok(()) };
    let free_bytes = space.available_bytes.saturating_add(get_reserve_file_bytes(&shared.directory));
    if byte_count <= free_bytes - (get_reserve_bytes(&space).min(free_bytes) / 2) {
        return Ok(());
    }
    let message = format!("a checkpoint of {byte_count} bytes waits for space, with {free_bytes} bytes free");
    Err(io::Error::new(io::ErrorKind::StorageFull, message))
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
            // Acks and purges can change every record, and a checkpoint then writes the whole state again.
            let reserve_bytes = reserve_bytes + shared.state_bytes.load(Ordering::Relaxed);
            let free_bytes = space.available_bytes.saturating_add(shared.damaged_bytes.load(Ordering::Relaxed));
            segment_bytes.saturating_add(free_bytes).saturating_sub(reserve_bytes)
        });
        self.last_reading.set(Some((now + SPACE_CHECK_INTERVAL, capacity_bytes.min(self.quota_bytes))));
        capacity_bytes.min(self.quota_bytes)
    }
}
