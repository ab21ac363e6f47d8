//! The thread that syncs the log with group commit, and the checkpoint threads that it starts.

use super::changes::Changes;
use super::disk::sync_directory;
use super::log_writer::{LogEnd, LogWriter};
use super::row_store::{Checkpoint, Metadata, ROW_STORE_FILE, RowStore, StoreError};
use super::shared::{Batch, Shared};
use std::fs::OpenOptions;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// The capacity that each of the three circulating batch buffers keeps.
const IDLE_BUFFER_BYTES: usize = 64 << 10;
/// How often a closing log thread checks whether a checkpoint thread has ended without a commit.
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct LogThread {
    shared: Arc<Shared>,
    initial_end: LogEnd,
    durable_checkpoint: Checkpoint,
    running_checkpoint: Option<(Checkpoint, JoinHandle<()>)>,
}

impl LogThread {
    pub(super) fn new(shared: Arc<Shared>, initial_end: LogEnd, durable_checkpoint: Checkpoint) -> Self {
        Self { shared, initial_end, durable_checkpoint, running_checkpoint: None }
    }

    pub(super) fn run(mut self) {
        let shared = self.shared.clone();
        if let Some(mut writer) =
            shared.retry_write(|| LogWriter::open(&shared.directory, &shared.disk, &self.initial_end))
        {
            self.write_until_closed(&mut writer);
        }
        if let Some((_, handle)) = self.running_checkpoint.take() {
            drop(handle.join());
        }
    }

    /// Like the methods below, it returns `None` after it has reported a failure.
    fn write_until_closed(&mut self, writer: &mut LogWriter) -> Option<()> {
        let mut batch = Batch::default();
        loop {
            let is_closing = self.shared.is_closing.load(Ordering::Acquire);
            let is_checkpoint_over = self.running_checkpoint.as_ref().is_none_or(|(_, handle)| handle.is_finished());
            let mut queue = self.shared.queue.lock();
            std::mem::swap(&mut batch, &mut queue.batch);
            let earlier_batch = queue.batch_before_checkpoint.take();
            let is_checkpoint_committed = std::mem::take(&mut queue.is_checkpoint_committed);
            drop(queue);

            if let Some(mut earlier_batch) = earlier_batch {
                self.start_checkpoint(writer, &mut earlier_batch, &mut batch)?;
            } else if is_checkpoint_committed {
                self.complete_checkpoint(writer, &mut batch)?;
            } else if !batch.payload.is_empty() {
                self.write_batch(writer, &mut batch)?;
            } else if !is_closing {
                thread::park();
            } else if is_checkpoint_over {
                // A frame after the last batch lets the next open tell damage to that batch from a torn write.
                return self.write_batch(writer, &mut batch);
            } else {
                thread::park_timeout(CLOSE_POLL_INTERVAL);
            }
        }
    }

    fn write_batch(&self, writer: &mut LogWriter, batch: &mut Batch) -> Option<()> {
        let (shared, start_time) = (&self.shared, Instant::now());
        shared.retry_write(|| writer.write_frame(&batch.payload, self.durable_checkpoint.number))?;
        shared.observed.sync_count.fetch_add(1, Ordering::Relaxed);
        shared.observed.sync_microseconds.fetch_add(start_time.elapsed().as_micros() as u64, Ordering::Relaxed);
        shared.observed.written_log_bytes.fetch_add(batch.payload.len() as u64, Ordering::Relaxed);
        if !batch.payload.is_empty() {
            shared.durable_count.store(batch.record_count, Ordering::Release);
            (shared.on_progress)();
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
            if !shared.queue.lock().is_checkpoint_urgent {
                #[cfg(target_os = "linux")]
                lower_thread_priority();
            }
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
