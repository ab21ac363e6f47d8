//! An in-memory [`Storage`] with fault injection, for tests and the simulator.
//!
//! It takes every liberty that the contract allows: deleted rows stay visible until their checkpoint completes, and
//! a crash keeps as few or as many unsynced records as the driver chooses.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::{Row, Storage, StorageError, StorageHealth};

type Rows = BTreeMap<Bytes, Bytes>;

/// The contents of a disk: what a restarted process finds. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct DiskImage {
    rows: Rows,
    records: Vec<Bytes>,
}

impl DiskImage {
    /// Returns the number of log records.
    pub fn record_count(&self) -> usize {
        self.records.len()
    }

    /// Returns the total size of the keys, values and log records.
    pub fn byte_count(&self) -> usize {
        let row_bytes: usize = self.rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        row_bytes + self.records.iter().map(Bytes::len).sum::<usize>()
    }

    /// Keeps only the first `record_count` log records, durable or not.
    pub fn truncate_log(&mut self, record_count: usize) {
        self.records.truncate(record_count);
    }
}

/// Which incomplete writes reach the disk in a crash. The default is none of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct CrashOutcome {
    /// The number of unsynced records that survive. Larger values than exist mean all of them.
    pub kept_unsynced_count: usize,
    /// Whether a running checkpoint is applied.
    pub is_checkpoint_applied: bool,
}

impl CrashOutcome {
    /// Every incomplete write survives.
    pub const KEEP_ALL: Self = Self { kept_unsynced_count: usize::MAX, is_checkpoint_applied: true };
}

#[derive(Debug)]
enum RowChange {
    Put(Bytes, Bytes),
    Delete(Bytes, Bytes),
}

impl RowChange {
    fn apply_to(&self, rows: &mut Rows) {
        match self {
            Self::Put(key, value) => {
                rows.insert(key.clone(), value.clone());
            }
            Self::Delete(first_key, last_key) => {
                let keys: Vec<Bytes> = iter_range(rows, first_key, last_key).map(|(key, _)| key.clone()).collect();
                for key in keys {
                    rows.remove(&key);
                }
            }
        }
    }
}

fn iter_range<'a>(rows: &'a Rows, first_key: &[u8], last_key: &[u8]) -> impl Iterator<Item = (&'a Bytes, &'a Bytes)> {
    let bounds = (Bound::Included(first_key), Bound::Included(last_key));
    (first_key <= last_key).then(|| rows.range::<[u8], _>(bounds)).into_iter().flatten()
}

#[derive(Debug)]
struct Checkpoint {
    changes: Vec<RowChange>,
    /// The length of the log prefix that the checkpoint discards.
    discarded_count: usize,
    /// The value of `DiskState::appended_count` when the checkpoint started.
    appended_count: u64,
}

#[derive(Debug, Default)]
struct DiskState {
    /// The rows of the last completed checkpoint and all later records, durable or not.
    image: DiskImage,
    /// `image.rows` plus the puts of the running checkpoint and the staged ones.
    visible_rows: Rows,
    staged_changes: Vec<RowChange>,
    staged_bytes: u64,
    checkpoint: Option<Checkpoint>,
    log_bytes: u64,
    appended_count: u64,
    sync_target: u64,
    durable_count: u64,
    is_automatic: bool,
    is_full: bool,
    has_read_errors: bool,
    size_shift: u32,
}

impl DiskState {
    fn check_readable(&self) -> Result<(), StorageError> {
        if self.has_read_errors { Err(StorageError("injected read error".to_owned())) } else { Ok(()) }
    }

    fn complete_checkpoint(&mut self) {
        let Some(checkpoint) = self.checkpoint.take() else { return };
        for change in &checkpoint.changes {
            change.apply_to(&mut self.image.rows);
            change.apply_to(&mut self.visible_rows);
        }
        for change in self.staged_changes.iter().filter(|change| matches!(change, RowChange::Put(..))) {
            change.apply_to(&mut self.visible_rows);
        }
        self.image.records.drain(..checkpoint.discarded_count);
        self.durable_count = self.durable_count.max(checkpoint.appended_count);
    }

    fn complete_writes(&mut self) {
        self.durable_count = self.sync_target;
        self.complete_checkpoint();
    }
}

/// The driver's handle to a [`MemoryStorage`]: it completes writes and injects faults.
#[derive(Clone, Debug)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

impl MemoryDisk {
    fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the durable count that the started syncs will reach, or `None` if all have completed.
    pub fn get_pending_sync(&self) -> Option<u64> {
        let state = self.lock_state();
        (state.sync_target > state.durable_count).then_some(state.sync_target)
    }

    /// Returns whether a checkpoint has started and not completed.
    pub fn is_checkpoint_running(&self) -> bool {
        self.lock_state().checkpoint.is_some()
    }

    /// Makes the first `record_count` records of this run durable, as far as a sync was started for them.
    pub fn complete_sync(&self, record_count: u64) {
        let mut state = self.lock_state();
        state.durable_count = state.durable_count.max(record_count.min(state.sync_target));
    }

    /// Completes the running checkpoint, if any.
    pub fn complete_checkpoint(&self) {
        self.lock_state().complete_checkpoint();
    }

    /// Completes all started syncs and the running checkpoint, and returns whether there were any.
    pub fn complete_writes(&self) -> bool {
        let mut state = self.lock_state();
        let had_pending_writes = state.sync_target > state.durable_count || state.checkpoint.is_some();
        state.complete_writes();
        had_pending_writes
    }

    /// Returns the number of appended records that are not durable.
    pub fn get_unsynced_count(&self) -> usize {
        let state = self.lock_state();
        (state.appended_count - state.durable_count) as usize
    }

    /// Returns what a crash at this instant would leave on the disk. The storage itself is not affected.
    pub fn capture_image(&self, outcome: CrashOutcome) -> DiskImage {
        let state = self.lock_state();
        let mut image = state.image.clone();
        if let Some(checkpoint) = state.checkpoint.as_ref().filter(|_| outcome.is_checkpoint_applied) {
            checkpoint.changes.iter().for_each(|change| change.apply_to(&mut image.rows));
            image.records.drain(..checkpoint.discarded_count);
        }
        let unsynced_count = (state.appended_count - state.durable_count) as usize;
        let lost_count = unsynced_count.saturating_sub(outcome.kept_unsynced_count);
        image.truncate_log(image.record_count().saturating_sub(lost_count));
        image
    }

    /// Sets whether [`Storage::get_health`] reports [`StorageHealth::Full`]. The driver decides if writes complete.
    pub fn set_full(&self, is_full: bool) {
        self.lock_state().is_full = is_full;
    }

    /// Multiplies the reported log and staged sizes by `2^size_shift`, so that small tests reach size thresholds.
    pub fn set_size_shift(&self, size_shift: u32) {
        self.lock_state().size_shift = size_shift;
    }

    /// Sets whether [`Storage::scan_rows`] and [`Storage::replay_log`] fail.
    pub fn set_read_errors(&self, has_read_errors: bool) {
        self.lock_state().has_read_errors = has_read_errors;
    }
}

/// One run of a process on an in-memory disk. To restart, pass [`MemoryDisk::capture_image`] to a new one.
#[derive(Debug)]
pub struct MemoryStorage {
    disk: MemoryDisk,
}

impl Default for MemoryStorage {
    fn default() -> Self {
        Self::new()
    }
}

impl MemoryStorage {
    /// Creates an empty storage whose writes complete as soon as they start.
    pub fn new() -> Self {
        Self::open_automatic(DiskImage::default())
    }

    /// Opens `image`. Writes complete only through [`MemoryStorage::get_disk`].
    pub fn open(image: DiskImage) -> Self {
        let log_bytes = image.records.iter().map(|record| record.len() as u64).sum();
        let state = DiskState { visible_rows: image.rows.clone(), image, log_bytes, ..DiskState::default() };
        Self { disk: MemoryDisk(Arc::new(Mutex::new(state))) }
    }

    /// Opens `image`. Writes complete as soon as they start.
    pub fn open_automatic(image: DiskImage) -> Self {
        let storage = Self::open(image);
        storage.disk.lock_state().is_automatic = true;
        storage
    }

    /// Returns the driver's handle, which outlives the storage.
    pub fn get_disk(&self) -> MemoryDisk {
        self.disk.clone()
    }
}

impl Storage for MemoryStorage {
    fn replay_log(&mut self, visit: &mut dyn FnMut(&dyn Storage, &[u8])) -> Result<(), StorageError> {
        let records = {
            let state = self.disk.lock_state();
            state.check_readable()?;
            state.image.records.clone()
        };
        records.iter().for_each(|record| visit(self, record));
        Ok(())
    }

    fn append_record(&mut self, record: &[u8]) -> u64 {
        let mut state = self.disk.lock_state();
        state.image.records.push(Bytes::copy_from_slice(record));
        state.log_bytes += record.len() as u64;
        state.appended_count += 1;
        state.appended_count
    }

    fn start_sync(&mut self) {
        let mut state = self.disk.lock_state();
        state.sync_target = state.appended_count;
        if state.is_automatic {
            state.complete_writes();
        }
    }

    fn get_durable_count(&self) -> u64 {
        self.disk.lock_state().durable_count
    }

    fn get_log_bytes(&self) -> u64 {
        let state = self.disk.lock_state();
        state.log_bytes << state.size_shift
    }

    fn put_row(&mut self, key: &[u8], value: Bytes) {
        let mut state = self.disk.lock_state();
        state.staged_bytes += (key.len() + value.len()) as u64;
        let change = RowChange::Put(Bytes::copy_from_slice(key), value);
        change.apply_to(&mut state.visible_rows);
        state.staged_changes.push(change);
    }

    fn delete_rows(&mut self, first_key: &[u8], last_key: &[u8]) {
        let mut state = self.disk.lock_state();
        state.staged_bytes += (first_key.len() + last_key.len()) as u64;
        let change = RowChange::Delete(Bytes::copy_from_slice(first_key), Bytes::copy_from_slice(last_key));
        state.staged_changes.push(change);
    }

    fn get_staged_bytes(&self) -> u64 {
        let state = self.disk.lock_state();
        state.staged_bytes << state.size_shift
    }

    fn scan_rows(&self, first_key: &[u8], last_key: &[u8], max_bytes: usize) -> Result<Vec<Row>, StorageError> {
        let state = self.disk.lock_state();
        state.check_readable()?;
        let mut rows = Vec::new();
        let mut total_bytes = 0;
        for (key, value) in iter_range(&state.visible_rows, first_key, last_key) {
            rows.push((key.clone(), value.clone()));
            total_bytes += key.len() + value.len();
            if total_bytes >= max_bytes {
                break;
            }
        }
        Ok(rows)
    }

    /// # Panics
    ///
    /// If a checkpoint is running, which the contract forbids.
    fn start_checkpoint(&mut self) {
        {
            let mut state = self.disk.lock_state();
            assert!(state.checkpoint.is_none(), "start_checkpoint was called while a checkpoint is running");
            state.checkpoint = Some(Checkpoint {
                changes: std::mem::take(&mut state.staged_changes),
                discarded_count: state.image.records.len(),
                appended_count: state.appended_count,
            });
            state.staged_bytes = 0;
            state.log_bytes = 0;
        }
        self.start_sync();
    }

    fn is_checkpoint_running(&self) -> bool {
        self.disk.is_checkpoint_running()
    }

    fn get_health(&self) -> StorageHealth {
        if self.disk.lock_state().is_full { StorageHealth::Full } else { StorageHealth::Healthy }
    }
}
