//! The state that the caller's thread, the log thread and the checkpoint thread share.

use super::changes::Changes;
use super::disk::Disk;
use super::recovery::DAMAGE_MARKER_FILE;
use super::row_store::{RowStore, StoreError};
use crate::StorageError;
use documented::DocumentedFieldsOpt;
use parking_lot::Mutex;
use serde::Serialize;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Encoded records that one sync makes durable.
#[derive(Default)]
pub(super) struct Batch {
    pub(super) payload: Vec<u8>,
    /// The durable count after that sync. Meaningless if `payload` is empty.
    pub(super) record_count: u64,
}

/// The log thread's input. Its size is bounded by the state machine, which refuses work while syncs lag.
#[derive(Default)]
pub(super) struct Queue {
    /// Requests a checkpoint, and holds the records that precede it.
    pub(super) batch_before_checkpoint: Option<Batch>,
    pub(super) batch: Batch,
    /// Set by the checkpoint thread once the row store has committed.
    pub(super) is_checkpoint_committed: bool,
    /// Whether a checkpoint keeps the priority of the process.
    pub(super) is_checkpoint_urgent: bool,
}

#[derive(Default, DocumentedFieldsOpt, Serialize)]
pub(super) struct Observed {
    #[serde(skip)]
    failure: OnceLock<String>,
    /// Syncs of the write-ahead log.
    pub(super) sync_count: AtomicU64,
    /// Microseconds spent syncing the write-ahead log.
    pub(super) sync_microseconds: AtomicU64,
    /// Bytes written to the write-ahead log.
    pub(super) written_log_bytes: AtomicU64,
    /// Checkpoints completed.
    pub(super) checkpoint_count: AtomicU64,
    /// Bytes in the row store now.
    pub(super) row_bytes: AtomicU64,
    /// Disk writes that failed.
    pub(super) write_error_count: AtomicU64,
}

/// Observes a [`super::FileStorage`]. It does not keep the files open.
#[derive(Clone)]
pub struct StorageMonitor(Arc<Observed>);

impl StorageMonitor {
    /// Returns the cause if the storage can make no more progress. The driver must then drop it and open it again, as
    /// after a crash.
    pub fn get_failure(&self) -> Option<&str> {
        self.0.failure.get().map(String::as_str)
    }

    /// Returns the description of the counter `storage_<statistic>`.
    pub fn get_counter_help(statistic: &str) -> Option<&'static str> {
        Observed::get_field_docs(statistic).ok()
    }

    /// Returns a struct of integers. `row_bytes` is a gauge, and the other fields count up from the open.
    pub fn get_statistics(&self) -> impl Serialize {
        &*self.0
    }
}

pub(super) struct Shared {
    pub(super) directory: PathBuf,
    pub(super) disk: Arc<dyn Disk>,
    pub(super) on_progress: Box<dyn Fn() + Send + Sync>,
    pub(super) queue: Mutex<Queue>,
    /// The changes of the running checkpoint.
    pub(super) checkpoint_changes: Mutex<Option<Arc<Changes>>>,
    /// Empty until the first checkpoint.
    pub(super) rows: OnceLock<RowStore>,
    pub(super) durable_count: AtomicU64,
    /// The number of threads whose last write failed.
    pub(super) retrying_thread_count: AtomicU64,
    pub(super) is_closing: AtomicBool,
    pub(super) observed: Arc<Observed>,
}

impl Shared {
    pub(super) fn new(
        directory: PathBuf,
        disk: Arc<dyn Disk>,
        on_progress: Box<dyn Fn() + Send + Sync>,
        rows: Option<RowStore>,
    ) -> Self {
        let row_bytes = rows.as_ref().map_or(0, |rows| rows.initial_metadata.row_bytes).into();
        Self {
            directory,
            disk,
            on_progress,
            queue: Mutex::default(),
            checkpoint_changes: Mutex::default(),
            rows: rows.map_or_else(OnceLock::new, OnceLock::from),
            durable_count: AtomicU64::default(),
            retrying_thread_count: AtomicU64::default(),
            is_closing: AtomicBool::default(),
            observed: Arc::new(Observed { row_bytes, ..Observed::default() }),
        }
    }

    pub(super) fn create_monitor(&self) -> StorageMonitor {
        StorageMonitor(self.observed.clone())
    }

    pub(super) fn spawn_thread(&self, name: &str, body: impl FnOnce() + Send + 'static) -> Option<JoinHandle<()>> {
        let handle = thread::Builder::new().name(name.into()).spawn(body);
        handle.map_err(|error| self.report_failure(format!("cannot start thread {name}: {error}"))).ok()
    }

    pub(super) fn report_failure(&self, cause: String) {
        self.observed.failure.get_or_init(|| format!("{:?}: {cause}", self.directory));
        (self.on_progress)();
    }

    /// Fails the storage. Damage is also recorded on the disk, because redb may since have copied a damaged page under
    /// a valid checksum, and the next open would then not find it.
    pub(super) fn report_store_error(&self, error: StoreError) -> StorageError {
        let cause = error.to_string();
        if matches!(error, StoreError::Damaged(_))
            && let Err(error) = std::fs::write(self.directory.join(DAMAGE_MARKER_FILE), &cause)
        {
            tracing::warn!(directory = ?self.directory, %error, "cannot write the damage marker");
        }
        self.report_failure(cause.clone());
        StorageError(cause)
    }

    /// Calls `write` until it succeeds, and reports the storage as full meanwhile. Returns `None` if the storage is
    /// closed first.
    pub(super) fn retry_write<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> Option<T> {
        let mut error = match write() {
            Ok(value) => return Some(value),
            Err(error) => error,
        };
        tracing::error!(directory = ?self.directory, %error, "a write failed; retrying until it succeeds");
        self.retrying_thread_count.fetch_add(1, Ordering::Relaxed);
        (self.on_progress)();
        let (start_time, mut value) = (Instant::now(), None);
        while value.is_none() {
            self.observed.write_error_count.fetch_add(1, Ordering::Relaxed);
            if self.is_closing.load(Ordering::Acquire) {
                self.report_failure(format!("cannot write: {error}"));
                return None;
            }
            thread::sleep(RETRY_INTERVAL);
            value = write().map_err(|next_error| error = next_error).ok();
        }
        tracing::info!(directory = ?self.directory, duration = ?start_time.elapsed(), "writes succeed again");
        self.retrying_thread_count.fetch_sub(1, Ordering::Relaxed);
        value
    }
}
