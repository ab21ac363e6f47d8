//! [`Storage`] on real files: a write-ahead log in two recycled files, and a redb database for the rows.
//!
//! The caller's thread only fills buffers. One log thread writes and syncs them, and each checkpoint runs on a thread
//! of its own. `docs/disk-format.md` describes the files.

mod changes;
mod deferred_file;
mod disk;
mod health;
mod log_format;
mod log_thread;
mod log_writer;
mod recovery;
mod row_store;
mod shared;
#[cfg(test)]
mod tests;

pub use recovery::OpenError;
pub use shared::StorageMonitor;

use crate::{Row, Storage, StorageError, StorageHealth};
use bytes::Bytes;
use changes::Changes;
use disk::{Disk, SystemDisk};
use health::HealthCheck;
use log_thread::LogThread;
use shared::{Batch, Shared};
use std::ops::{Bound, ControlFlow};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;

/// The arguments of [`FileStorage::open`].
pub struct FileStorageOptions {
    /// The total size of the rows' keys and values from which the health is [`StorageHealth::Full`].
    pub quota_bytes: Option<u64>,
    /// Called on a storage thread after a sync or a checkpoint has completed, or a write has failed.
    pub on_progress: Box<dyn Fn() + Send + Sync>,
}

impl Default for FileStorageOptions {
    fn default() -> Self {
        Self { quota_bytes: None, on_progress: Box::new(|| {}) }
    }
}

/// A [`Storage`] in one directory, which only one instance may use at a time. Until the first write it has no file and
/// no thread. Dropping it waits for the writes that have started, unless they fail.
pub struct FileStorage {
    shared: Arc<Shared>,
    health_check: HealthCheck,
    recovered_payloads: Vec<Bytes>,
    /// The records that have not been passed to the log thread.
    unsubmitted: Vec<u8>,
    appended_count: u64,
    log_bytes: u64,
    staged: Changes,
    unstaged_bytes: u64,
    /// The size of the rows when the last checkpoint started.
    checkpoint_start_row_bytes: u64,
    /// `Some` until the first write.
    unstarted_thread: Option<LogThread>,
    log_thread: Option<JoinHandle<()>>,
}

impl FileStorage {
    /// Opens the storage in `directory`, and verifies all of it. A torn log tail is cut. After any other damage the
    /// directory is renamed to `<directory>.damaged`, and the storage starts empty.
    pub fn open(directory: impl Into<PathBuf>, options: FileStorageOptions) -> Result<Self, OpenError> {
        Self::open_on_disk(directory.into(), options, Arc::new(SystemDisk))
    }

    fn open_on_disk(directory: PathBuf, options: FileStorageOptions, disk: Arc<dyn Disk>) -> Result<Self, OpenError> {
        let recovered = recovery::recover(&directory, &disk)?;
        let shared = Arc::new(Shared::new(directory, disk, options.on_progress, recovered.rows));
        let records = recovered.payloads.iter().flat_map(|payload| log_format::iter_records(payload));
        Ok(Self {
            health_check: HealthCheck::new(options.quota_bytes),
            log_bytes: records.map(|record| record.len() as u64).sum(),
            recovered_payloads: recovered.payloads,
            unsubmitted: Vec::new(),
            appended_count: 0,
            staged: Changes::default(),
            unstaged_bytes: 0,
            checkpoint_start_row_bytes: 0,
            unstarted_thread: Some(LogThread::new(shared.clone(), recovered.log_end, recovered.checkpoint)),
            log_thread: None,
            shared,
        })
    }

    /// Returns a handle that observes this storage after it has been passed to a state machine.
    pub fn create_monitor(&self) -> StorageMonitor {
        self.shared.create_monitor()
    }

    /// Waits until every appended record and a started checkpoint are durable. A failed write is not retried.
    pub fn close(mut self) -> Result<(), StorageError> {
        self.start_sync();
        self.stop_log_thread();
        self.create_monitor().get_failure().map_or(Ok(()), |cause| Err(StorageError(cause.into())))
    }

    fn wake_log_thread(&mut self) {
        if let Some(log_thread) = self.unstarted_thread.take() {
            self.log_thread = self.shared.spawn_thread("listcast-log", move || log_thread.run());
        }
        if let Some(handle) = &self.log_thread {
            handle.thread().unpark();
        }
    }

    fn stop_log_thread(&mut self) {
        self.shared.is_closing.store(true, Ordering::Release);
        if let Some(handle) = self.log_thread.take() {
            handle.thread().unpark();
            if handle.join().is_err() {
                self.shared.report_failure("the log thread panicked".into());
            }
        }
    }

    fn submit_records(&mut self, batch: &mut Batch) {
        if batch.payload.is_empty() {
            std::mem::swap(&mut batch.payload, &mut self.unsubmitted);
        } else {
            batch.payload.append(&mut self.unsubmitted);
        }
        batch.record_count = self.appended_count;
    }
}

impl Drop for FileStorage {
    fn drop(&mut self) {
        self.stop_log_thread();
    }
}

impl Storage for FileStorage {
    fn replay_log(&mut self, visit: &mut dyn FnMut(&dyn Storage, &[u8])) -> Result<(), StorageError> {
        for payload in std::mem::take(&mut self.recovered_payloads) {
            log_format::iter_records(&payload).for_each(|record| visit(self, record));
        }
        Ok(())
    }

    fn append_record(&mut self, record: &[u8]) -> u64 {
        log_format::append_record(&mut self.unsubmitted, record);
        self.log_bytes += record.len() as u64;
        self.appended_count += 1;
        self.appended_count
    }

    fn start_sync(&mut self) {
        if !self.unsubmitted.is_empty() {
            let shared = self.shared.clone();
            self.submit_records(&mut shared.queue.lock().batch);
            self.wake_log_thread();
        }
    }

    fn get_durable_count(&self) -> u64 {
        self.shared.durable_count.load(Ordering::Acquire)
    }

    fn get_log_bytes(&self) -> u64 {
        self.log_bytes
    }

    fn put_row(&mut self, key: &[u8], value: Bytes) {
        self.staged.put_row(key, value);
    }

    fn delete_rows(&mut self, first_key: &[u8], last_key: &[u8]) {
        self.staged.delete_rows(first_key, last_key);
    }

    fn get_staged_bytes(&self) -> u64 {
        self.staged.get_put_bytes() + self.staged.get_deletion_bytes()
    }

    fn scan_rows(&self, first_key: &[u8], last_key: &[u8], max_bytes: usize) -> Result<Vec<Row>, StorageError> {
        let (mut rows, mut total_bytes) = (Vec::new(), 0);
        let mut collect_row = |key: Bytes, value: Bytes| {
            total_bytes += key.len() + value.len();
            rows.push((key, value));
            if total_bytes >= max_bytes { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        // The changes are read before the store: applying them twice has no effect, but missing them would.
        let running = self.shared.checkpoint_changes.lock().clone();
        let layers = [&self.staged].into_iter().chain(running.as_deref()).collect::<Vec<_>>();
        let range = (Bound::Included(first_key), Bound::Included(last_key));
        match changes::scan_layers(&layers, self.shared.rows.get(), range, &mut collect_row) {
            Ok(_) => Ok(rows),
            Err(error) => Err(self.shared.report_store_error(error)),
        }
    }

    fn start_checkpoint(&mut self) {
        let shared = self.shared.clone();
        self.checkpoint_start_row_bytes = shared.observed.row_bytes.load(Ordering::Relaxed);
        let changes = Arc::new(std::mem::take(&mut self.staged));
        let previous = shared.checkpoint_changes.lock().replace(changes);
        assert!(previous.is_none(), "start_checkpoint was called while a checkpoint is running");
        let mut queue = shared.queue.lock();
        self.submit_records(&mut queue.batch);
        queue.batch_before_checkpoint = Some(std::mem::take(&mut queue.batch));
        drop(queue);
        self.log_bytes = 0;
        self.wake_log_thread();
    }

    fn set_checkpoint_urgency(&mut self, is_urgent: bool) {
        self.shared.queue.lock().is_checkpoint_urgent = is_urgent;
    }

    fn is_checkpoint_running(&self) -> bool {
        self.shared.checkpoint_changes.lock().is_some()
    }

    fn set_unstaged_bytes(&mut self, byte_count: u64) {
        self.unstaged_bytes = byte_count;
    }

    fn get_health(&self) -> StorageHealth {
        // The observed size includes a checkpoint's rows from its commit on, which is before the checkpoint ends.
        let row_bytes = match &*self.shared.checkpoint_changes.lock() {
            Some(changes) => self.checkpoint_start_row_bytes + changes.get_put_bytes(),
            None => self.shared.observed.row_bytes.load(Ordering::Relaxed),
        };
        self.health_check.get_health(&self.shared, row_bytes + self.staged.get_put_bytes() + self.unstaged_bytes)
    }
}
