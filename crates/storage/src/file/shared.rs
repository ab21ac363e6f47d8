//! The state that the caller's thread, the log thread and the engine thread share.

use super::capacity::{is_lack_of_space, release_reserve_file, remove_damaged_segments};
use super::disk::Disk;
use super::log_writer::FileIdentity;
use crate::EngineStatistics;
use documented::DocumentedFieldsOpt;
use parking_lot::Mutex;
use serde::Serialize;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Encoded records that one sync makes durable.
#[derive(Default)]
pub(super) struct LogBatch {
    pub(super) payload: Vec<u8>,
    /// The durable count after that sync. Meaningless if `payload` is empty.
    pub(super) record_count: u64,
}

/// The log thread's input. Its size is bounded by the state machine, which refuses work while syncs lag.
#[derive(Default)]
pub(super) struct Queue {
    /// Requests a checkpoint, and holds the records that precede it.
    pub(super) batch_before_checkpoint: Option<LogBatch>,
    pub(super) batch: LogBatch,
    /// Whether the requested checkpoint starts an erasure.
    pub(super) erases_log: bool,
}

#[derive(Default, DocumentedFieldsOpt, Serialize)]
pub(super) struct Observed {
    #[serde(skip)]
    failure: OnceLock<String>,
    #[serde(skip)]
    pub(super) activated_format_version: AtomicU64,
    /// Syncs of the write-ahead log.
    pub(super) sync_count: AtomicU64,
    /// Microseconds spent syncing the write-ahead log.
    pub(super) sync_microseconds: AtomicU64,
    /// Bytes written to the write-ahead log.
    pub(super) written_log_bytes: AtomicU64,
    /// Checkpoints completed.
    pub(super) checkpoint_count: AtomicU64,
    /// Bytes in segment files now.
    pub(super) row_bytes: AtomicU64,
    /// Disk writes that failed.
    pub(super) write_error_count: AtomicU64,
    /// Bytes that compactions wrote.
    pub(super) compacted_bytes: AtomicU64,
    /// Bytes that the scrub verified.
    pub(super) scrubbed_bytes: AtomicU64,
    /// Damaged segments that were repaired without another replica.
    pub(super) corrected_segment_count: AtomicU64,
    /// Damaged blocks, indexes and parts of the log that had to come from memory or from another replica.
    pub(super) lost_block_count: AtomicU64,
}

impl Observed {
    /// Returns whether a checkpoint has completed, or the size of the segments has changed.
    pub(super) fn store_statistics(&self, statistics: EngineStatistics) -> bool {
        self.compacted_bytes.store(statistics.compacted_bytes, Ordering::Relaxed);
        self.scrubbed_bytes.store(statistics.scrubbed_bytes, Ordering::Relaxed);
        self.corrected_segment_count.store(statistics.corrected_segment_count, Ordering::Relaxed);
        self.lost_block_count.store(statistics.lost_block_count, Ordering::Relaxed);
        let previous_bytes = self.row_bytes.swap(statistics.segment_bytes, Ordering::Relaxed);
        let previous_count = self.checkpoint_count.swap(statistics.checkpoint_count, Ordering::Release);
        (previous_bytes, previous_count) != (statistics.segment_bytes, statistics.checkpoint_count)
    }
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

    /// Has the format version raised to `version` within two seconds, or when the storage closes. Earlier releases then
    /// refuse the storage. It cannot be undone.
    pub fn activate_format(&self, version: u8) {
        self.0.activated_format_version.fetch_max(version.into(), Ordering::Relaxed);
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
    pub(super) on_frame: OnceLock<Box<dyn Fn(u64) + Send + Sync>>,
    pub(super) queue: Mutex<Queue>,
    /// Present once the directory exists.
    pub(super) log_files: OnceLock<[FileIdentity; 2]>,
    /// Makes the next checkpoint restore the log files.
    pub(super) is_log_truncated: AtomicBool,
    pub(super) durable_count: AtomicU64,
    /// The number of threads whose last write failed.
    pub(super) retrying_thread_count: AtomicU64,
    /// Whether the latest write error was not a lack of space.
    is_device_error: AtomicBool,
    /// The size of the state's segments.
    pub(super) state_bytes: AtomicU64,
    pub(super) replaced_state_bytes: AtomicU64,
    /// The size of the segments of the storage that was set aside as damaged.
    pub(super) damaged_bytes: AtomicU64,
    pub(super) is_closing: AtomicBool,
    pub(super) observed: Arc<Observed>,
}

impl Shared {
    pub(super) fn new(directory: PathBuf, disk: Arc<dyn Disk>, on_progress: Box<dyn Fn() + Send + Sync>) -> Self {
        Self {
            directory,
            disk,
            on_progress,
            on_frame: OnceLock::new(),
            queue: Mutex::default(),
            log_files: OnceLock::new(),
            is_log_truncated: AtomicBool::default(),
            durable_count: AtomicU64::default(),
            retrying_thread_count: AtomicU64::default(),
            is_device_error: AtomicBool::default(),
            state_bytes: AtomicU64::default(),
            replaced_state_bytes: AtomicU64::default(),
            damaged_bytes: AtomicU64::default(),
            is_closing: AtomicBool::default(),
            observed: Arc::default(),
        }
    }

    /// See [`Observed::store_statistics`].
    pub(super) fn store_statistics(&self, statistics: EngineStatistics) -> bool {
        self.state_bytes.store(statistics.state_bytes, Ordering::Relaxed);
        self.replaced_state_bytes.store(statistics.replaced_state_bytes, Ordering::Relaxed);
        self.observed.store_statistics(statistics)
    }

    pub(super) fn create_monitor(&self) -> StorageMonitor {
        StorageMonitor(self.observed.clone())
    }

    pub(super) fn spawn_thread(
        self: &Arc<Self>,
        name: &'static str,
        body: impl FnOnce() -> Option<()> + Send + 'static,
    ) -> Option<JoinHandle<()>> {
        let shared = self.clone();
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            if catch_unwind(AssertUnwindSafe(body)).is_err() {
                shared.report_failure(format!("thread {name} panicked"));
            }
        });
        handle.map_err(|error| self.report_failure(format!("cannot start thread {name}: {error}"))).ok()
    }

    pub(super) fn report_failure(&self, cause: String) {
        self.observed.failure.get_or_init(|| format!("{:?}: {cause}", self.directory));
        (self.on_progress)();
    }

    /// Fails the storage, and returns `None`, if the next start would not find `file`.
    pub(super) fn check_linked(&self, file: &FileIdentity) -> Option<()> {
        if file.is_unlinked() {
            self.report_failure(format!("{:?} has been deleted or replaced", file.path));
            return None;
        }
        Some(())
    }

    /// The storage is full from a thread's first error until it calls [`Shared::report_write_recovery`].
    pub(super) fn report_write_error(&self, error: &io::Error, is_first: bool) {
        self.observed.write_error_count.fetch_add(1, Ordering::Relaxed);
        self.is_device_error.store(!is_lack_of_space(error), Ordering::Relaxed);
        release_reserve_file(&self.directory, error);
        remove_damaged_segments(self, 0);
        if error.kind() == io::ErrorKind::NotFound {
            self.report_failure("a file that is being written has been deleted".into());
        }
        if is_first {
            tracing::error!(directory = ?self.directory, %error, "a write failed; retrying until it succeeds");
            self.retrying_thread_count.fetch_add(1, Ordering::Release);
            (self.on_progress)();
        }
    }

    pub(super) fn are_writes_failing(&self) -> bool {
        self.retrying_thread_count.load(Ordering::Acquire) > 0 && self.is_device_error.load(Ordering::Relaxed)
    }

    pub(super) fn report_write_recovery(&self) {
        tracing::info!(directory = ?self.directory, "writes succeed again");
        self.retrying_thread_count.fetch_sub(1, Ordering::Relaxed);
        (self.on_progress)();
    }

    /// Calls `write` until it succeeds. Returns `None` if the storage is closed first.
    pub(super) fn retry_write<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> Option<T> {
        let mut is_first = true;
        loop {
            match write() {
                Ok(value) if is_first => return Some(value),
                Ok(value) => {
                    self.report_write_recovery();
                    return Some(value);
                }
                Err(error) if self.is_closing.load(Ordering::Acquire) => {
                    self.report_failure(format!("cannot write: {error}"));
                    return None;
                }
                Err(error) => self.report_write_error(&error, std::mem::take(&mut is_first)),
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }
}
