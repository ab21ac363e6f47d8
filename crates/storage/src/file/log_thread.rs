//! Syncs the log with group commit, on the log thread or inline, and starts the checkpoint threads.

use super::changes::Changes;
use super::disk::sync_directory;
use super::log_writer::{LogEnd, LogWriter};
use super::row_store::{Checkpoint, Metadata, ROW_STORE_FILE, RowStore, StoreError};
use super::shared::{Batch, Shared};
use parking_lot::{Mutex, MutexGuard};
use std::fs::OpenOptions;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// The capacity that each of the three circulating batch buffers keeps.
const IDLE_BUFFER_BYTES: usize = 64 << 10;
/// How often a closing log thread checks whether a checkpoint thread has ended without a commit.
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Whichever thread holds the lock may write.
pub(super) struct Log {
    shared: Arc<Shared>,
    state: Mutex<LogState>,
}

struct LogState {
    shared: Arc<Shared>,
    initial_end: LogEnd,
    /// `None` until the log thread has opened the files, after a failure, and once the storage is closed.
    writer: Option<LogWriter>,
    batch: Batch,
    durable_checkpoint: Checkpoint,
    running_checkpoint: Option<(Checkpoint, JoinHandle<()>)>,
}

enum Step {
    Written,
    Idle,
    WaitingToClose,
}

impl Log {
    pub(super) fn new(shared: Arc<Shared>, initial_end: LogEnd, durable_checkpoint: Checkpoint) -> Self {
        let state = LogState {
            shared: shared.clone(),
            initial_end,
            writer: None,
            batch: Batch::default(),
            durable_checkpoint,
            running_checkpoint: None,
        };
        Self { shared, state: Mutex::new(state) }
    }

    /// The body of the log thread.
    pub(super) fn run_thread(&self) {
        let (shared, mut state) = (&self.shared, self.state.lock());
        state.writer = shared.retry_write(|| LogWriter::open(&shared.directory, &shared.disk, &state.initial_end));
        while let Some(step) = state.write_or_close(LogState::run_step) {
            match step {
                Step::Written => {}
                Step::Idle => MutexGuard::unlocked(&mut state, thread::park),
                Step::WaitingToClose => thread::park_timeout(CLOSE_POLL_INTERVAL),
            }
        }
        if let Some((_, handle)) = state.running_checkpoint.take() {
            drop(handle.join());
        }
    }

    /// Syncs the queued batch on the calling thread. Returns `None` if the log thread has to do that.
    pub(super) fn try_sync_inline(&self) -> Option<()> {
        self.state.try_lock()?.write_or_close(|state, writer, batch| {
            let mut queue = self.shared.queue.lock();
            // The records before a checkpoint must reach the log first.
            if queue.batch_before_checkpoint.is_some() {
                return Some(None);
            }
            std::mem::swap(batch, &mut queue.batch);
            drop(queue);
            if batch.payload.is_empty() { Some(Some(())) } else { state.sync_batch(writer, batch).map(Some) }
        })?
    }
}

impl LogState {
    /// Calls `write`, and closes the files if it returns `None`, so that no frame follows a lost one.
    fn write_or_close<T>(
        &mut self,
        write: impl FnOnce(&mut Self, &mut LogWriter, &mut Batch) -> Option<T>,
    ) -> Option<T> {
        let (mut writer, mut batch) = (self.writer.take()?, std::mem::take(&mut self.batch));
        let value = write(self, &mut writer, &mut batch)?;
        (self.writer, self.batch) = (Some(writer), batch);
        Some(value)
    }

    /// Returns `None` after the last frame. Like the methods below, it also does after it has reported a failure.
    fn run_step(&mut self, writer: &mut LogWriter, batch: &mut Batch) -> Option<Step> {
        let is_closing = self.shared.is_closing.load(Ordering::Acquire);
        let is_checkpoint_over = self.running_checkpoint.as_ref().is_none_or(|(_, handle)| handle.is_finished());
        let mut queue = self.shared.queue.lock();
        std::mem::swap(batch, &mut queue.batch);
        let earlier_batch = queue.batch_before_checkpoint.take();
        let is_checkpoint_committed = std::mem::take(&mut queue.is_checkpoint_committed);
        drop(queue);

        if let Some(mut earlier_batch) = earlier_batch {
            self.start_checkpoint(writer, &mut earlier_batch, batch)?;
        } else if is_checkpoint_committed {
            self.complete_checkpoint(writer, batch)?;
        } else if !batch.payload.is_empty() {
            self.write_batch(writer, batch)?;
        } else if !is_closing {
            return Some(Step::Idle);
        } else if is_checkpoint_over {
            // A frame after the last batch lets the next open tell damage to that batch from a torn write.
            return self.write_batch(writer, batch).and(None);
        } else {
            return Some(Step::WaitingToClose);
        }
        Some(Step::Written)
    }

    fn write_batch(&self, writer: &mut LogWriter, batch: &mut Batch) -> Option<()> {
        let has_records = !batch.payload.is_empty();
        self.sync_batch(writer, batch)?;
        if has_records {
            (self.shared.on_progress)();
        }
        Some(())
    }

    fn sync_batch(&self, writer: &mut LogWriter, batch: &mut Batch) -> Option<()> {
        let (shared, start_time) = (&self.shared, Instant::now());
        shared.retry_write(|| writer.write_frame(&batch.payload, self.durable_checkpoint.number))?;
        shared.observed.sync_count.fetch_add(1, Ordering::Relaxed);
        shared.observed.sync_microseconds.fetch_add(start_time.elapsed().as_micros() as u64, Ordering::Relaxed);
        shared.observed.written_log_bytes.fetch_add(batch.payload.len() as u64, Ordering::Relaxed);
        if !batch.payload.is_empty() {
            shared.durable_count.store(batch.record_count, Ordering::Release);
        }
        batch.payload.clear();
        batch.payload.shrink_to(IDLE_BUFFER_BYTES);
        Some(())
    }

    fn start_checkpoint(&mut self, writer: &mut LogWriter, earlier: &mut Batch, later: &mut Batch) -> Option<()> {
        if !earlier.payload.is_empty() {
            self.write_batch(writer, earlier)?;
        }
        // After a crash during a checkpoint both files hold live frames, and this checkpoint ends inside the newer one.
        if self.durable_checkpoint.position.generation == writer.get_position().generation {
            writer.start_generation();
        }
        let checkpoint = Checkpoint { number: self.durable_checkpoint.number + 1, position: writer.get_position() };
        // The generation must be durable before the row store refers to it.
        self.write_batch(writer, later)?;

        let (shared, log_thread) = (self.shared.clone(), thread::current());
        let changes = shared.checkpoint_changes.lock().clone().unwrap_or_default();
        let row_bytes = shared.observed.row_bytes.load(Ordering::Relaxed);
        let metadata = Metadata { storage_id: self.initial_end.headers[0].storage_id, checkpoint, row_bytes };
        let handle = self.shared.spawn_thread("listcast-rows", move || {
            #[cfg(target_os = "linux")]
            lower_thread_priority();
            if write_checkpoint(&shared, &changes, metadata).is_some() {
                // Freeing many rows takes milliseconds, for which no sync should wait.
                shared.checkpoint_changes.lock().replace(changes.create_placeholder().into());
                drop(changes);
                shared.queue.lock().is_checkpoint_committed = true;
                log_thread.unpark();
            }
        })?;
        self.running_checkpoint = Some((checkpoint, handle));
        Some(())
    }

    /// Records the checkpoint's number in the log before anyone relies on it. A row store that later falls back to an
    /// earlier commit is then recognized as damaged.
    fn complete_checkpoint(&mut self, writer: &mut LogWriter, batch: &mut Batch) -> Option<()> {
        let (checkpoint, handle) = self.running_checkpoint.take()?;
        self.durable_checkpoint = checkpoint;
        let result = self.write_batch(writer, batch);
        drop(handle.join());
        result?;
        self.shared.checkpoint_changes.lock().take();
        self.shared.observed.checkpoint_count.fetch_add(1, Ordering::Relaxed);
        (self.shared.on_progress)();
        Some(())
    }
}

/// Lets the event loops of a busy machine run before a checkpoint. On Linux, the nice value belongs to the thread.
#[cfg(target_os = "linux")]
fn lower_thread_priority() {
    const NICE_INCREMENT: i32 = 10;
    if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
        tracing::debug!(%error, "cannot lower the priority of a checkpoint");
    }
}

/// The body of a checkpoint thread. Returns `Some` once the commit is durable, and `None` after reporting a failure.
fn write_checkpoint(shared: &Shared, changes: &Changes, metadata: Metadata) -> Option<()> {
    let rows = match shared.rows.get() {
        Some(rows) => rows,
        None => create_row_store(shared)?,
    };
    let apply_queue = || {
        let result = shared.retry_write(|| rows.file.apply_queue())?;
        result.map_err(|error| shared.report_store_error(StoreError::Io(error))).ok()
    };
    apply_queue()?;
    let row_bytes = rows.commit_changes(changes, metadata).map_err(|error| shared.report_store_error(error)).ok()?;
    apply_queue()?;
    shared.observed.row_bytes.store(row_bytes, Ordering::Relaxed);
    Some(())
}

fn create_row_store(shared: &Shared) -> Option<&RowStore> {
    let file = shared.retry_write(|| {
        let path = shared.directory.join(ROW_STORE_FILE);
        let file = OpenOptions::new().read(true).write(true).create(true).truncate(true).open(path)?;
        sync_directory(&shared.directory)?;
        Ok(file)
    })?;
    let rows = RowStore::open(file, shared.disk.clone()).map_err(|error| shared.report_store_error(error)).ok()?;
    Some(shared.rows.get_or_init(|| rows))
}
