//! [`Storage`] on real files.
//!
//! The caller's thread only fills buffers. One thread writes and syncs the log, and another one runs the engine.

mod capacity;
mod directory;
mod disk;
mod engine_thread;
mod log_format;
mod log_reader;
mod log_thread;
mod log_writer;
mod open;
mod shared;
#[cfg(test)]
mod tests;
mod version_1;

pub use open::{OpenError, get_damaged_paths};
pub use shared::StorageMonitor;
pub use version_1::{import_version_1, is_panic_caught};

use crate::engine::{Command, Event};
use crate::store::{Backend, Progress, Store, StoredRecord};
use crate::{StateItem, Storage, StorageError};
use capacity::Capacity;
use disk::{Disk, SystemDisk};
use engine_thread::EngineThread;
use log_thread::LogThread;
use open::Opened;
use shared::Shared;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

/// The arguments with which a [`FileStorage`] is opened.
pub struct FileStorageOptions {
    /// The size of the state and the rows from which the storage is full.
    pub quota_bytes: Option<u64>,
    /// Called on a storage thread after a sync, a read or a checkpoint has completed, or a write has failed.
    pub on_progress: Box<dyn Fn() + Send + Sync>,
}

impl Default for FileStorageOptions {
    fn default() -> Self {
        Self { quota_bytes: None, on_progress: Box::new(|| {}) }
    }
}

/// A [`Storage`] in one directory, which only one instance may use at a time. An empty one has no file and no thread
/// until its first use. Dropping it waits for the writes that have started, unless they fail.
pub type FileStorage = Store<FileBackend>;

impl FileStorage {
    /// Opens the storage in `directory`, which reads its log and its indexes. If both manifests are damaged, the
    /// directory is renamed to `<directory>.damaged`, and the storage starts empty. The files of a mount point move to
    /// `<directory>/damaged` instead.
    pub fn open(directory: impl Into<PathBuf>, options: FileStorageOptions) -> Result<Self, OpenError> {
        Self::open_on_disk(directory.into(), options, Arc::new(SystemDisk))
    }

    fn open_on_disk(directory: PathBuf, options: FileStorageOptions, disk: Arc<dyn Disk>) -> Result<Self, OpenError> {
        // The free space, and the location of a damaged storage, are those of a link's target.
        let directory = if directory.is_symlink() {
            directory.canonicalize().unwrap_or_else(|_| disk::follow_links(&directory))
        } else {
            directory
        };
        let opened = Box::new(open::open_directory(&directory, &disk)?);
        let shared = Arc::new(Shared::new(directory, disk, options.on_progress));
        shared.store_statistics(opened.engine.statistics);
        capacity::measure_damaged_segments(&shared);
        let holes = opened.engine.get_header().holes.clone();
        let backend = FileBackend {
            shared,
            capacity: Capacity::new(options.quota_bytes),
            unsubmitted: Vec::new(),
            appended_count: 0,
            opened: Some(opened),
            threads: None,
        };
        Ok(Self::from_backend(backend, holes))
    }

    /// Returns a handle that observes this storage after it has been passed to a state machine.
    pub fn create_monitor(&self) -> StorageMonitor {
        self.backend.shared.create_monitor()
    }

    /// Returns the number of frames that the log has ever had. The storage must be unused since it was opened.
    pub fn get_opened_frame_count(&self) -> u64 {
        self.backend.opened.as_ref().expect("the storage is unused").log_end.next_number
    }

    /// Has the log's thread call `on_frame` with that number after each sync, before it reports the sync.
    pub fn observe_frames(&self, on_frame: impl Fn(u64) + Send + Sync + 'static) {
        assert!(self.backend.shared.on_frame.set(Box::new(on_frame)).is_ok(), "a storage has one observer of frames");
    }

    /// Waits until every appended record and a started checkpoint are durable. A failed write is not retried.
    pub fn close(mut self) -> Result<(), StorageError> {
        self.start_sync();
        let monitor = self.create_monitor();
        drop(self);
        monitor.get_failure().map_or(Ok(()), |cause| Err(StorageError(cause.into())))
    }
}

struct Threads {
    log_thread: JoinHandle<()>,
    engine_thread: Option<JoinHandle<()>>,
    /// Its size is bounded by the caller, which obeys [`Storage::is_congested`] and limits its reads.
    commands: Arc<Sender<Command>>,
    events: Receiver<Event>,
}

pub struct FileBackend {
    shared: Arc<Shared>,
    capacity: Capacity,
    /// The records that have not been passed to the log thread.
    unsubmitted: Vec<u8>,
    appended_count: u64,
    /// Present until the threads start.
    opened: Option<Box<Opened>>,
    threads: Option<Threads>,
}

impl FileBackend {
    /// Returns `None` after a failure has been reported.
    fn start_threads(&mut self) -> Option<&Threads> {
        if let Some(opened) = self.opened.take() {
            let Opened { mut engine, log_end, is_new, .. } = *opened;
            let ((commands, command_receiver), (event_sender, events), shared) = (channel(), channel(), &self.shared);
            let log_thread = LogThread { shared: shared.clone(), commands: commands.clone() };
            let commands = Arc::new(commands);
            let weak_commands = Arc::downgrade(&commands);
            let wake_engine = move || _ = weak_commands.upgrade().map(|commands| commands.send(Command::Wake));
            engine.directory.on_written = Some(Arc::new(wake_engine));
            let engine_thread = EngineThread::new(engine, shared.clone(), event_sender);
            self.threads = Some(Threads {
                log_thread: shared.spawn_thread("listcast-log", move || log_thread.run(log_end, is_new))?,
                engine_thread: shared.spawn_thread("listcast-rows", move || engine_thread.run(command_receiver)),
                commands,
                events,
            });
        }
        self.threads.as_ref()
    }

    fn get_opened(&mut self) -> &mut Opened {
        self.opened.as_mut().expect("the state and the log are read once, at the start")
    }
}

impl Drop for FileBackend {
    fn drop(&mut self) {
        self.shared.is_closing.store(true, Ordering::Release);
        if let Some(Threads { log_thread, engine_thread, commands, .. }) = self.threads.take() {
            drop(commands);
            log_thread.thread().unpark();
            [log_thread].into_iter().chain(engine_thread).for_each(|handle| drop(handle.join()));
        }
    }
}

impl Backend for FileBackend {
    fn load_state(&mut self, visit: &mut dyn FnMut(StateItem)) -> Result<(), StorageError> {
        self.get_opened().engine.load_state(visit).map_err(|error| StorageError(error.to_string()))
    }

    fn read_log(&mut self) -> Result<Vec<StoredRecord>, StorageError> {
        let Opened { engine, log_reader, is_new, .. } = self.get_opened();
        let records = log_reader.read_records(&engine.directory).map_err(|error| StorageError(error.to_string()))?;
        if records.is_empty() && !*is_new {
            self.start_threads();
        }
        Ok(records)
    }

    fn append_record_parts(&mut self, parts: &[&[u8]]) -> u64 {
        log_format::append_record(&mut self.unsubmitted, parts);
        self.appended_count += 1;
        self.appended_count
    }

    fn start_sync(&mut self, is_checkpoint: bool) {
        if self.unsubmitted.is_empty() && !is_checkpoint {
            return;
        }
        let mut queue = self.shared.queue.lock();
        if queue.batch.payload.is_empty() {
            std::mem::swap(&mut queue.batch.payload, &mut self.unsubmitted);
        } else {
            queue.batch.payload.append(&mut self.unsubmitted);
        }
        queue.batch.record_count = self.appended_count;
        if is_checkpoint {
            queue.batch_before_checkpoint = Some(std::mem::take(&mut queue.batch));
        }
        drop(queue);
        self.start_threads().inspect(|threads| threads.log_thread.thread().unpark());
    }

    fn erase_log(&mut self) {
        self.shared.queue.lock().erases_log = true;
    }

    fn send_command(&mut self, command: Command) {
        match &mut self.opened {
            // Staged changes need no thread, and the replay stages some while it still reads through the engine.
            Some(opened) if !matches!(command, Command::Read(..) | Command::StartCompaction(_)) => {
                opened.engine.commands.push_back(command);
            }
            _ => _ = self.start_threads().map(|threads| threads.commands.send(command)),
        }
    }

    fn poll_event(&mut self) -> Option<Event> {
        match &mut self.opened {
            Some(opened) => opened.engine.events.pop_front(),
            None => self.threads.as_ref()?.events.try_recv().ok(),
        }
    }

    fn get_progress(&self) -> Progress {
        Progress {
            durable_count: self.shared.durable_count.load(Ordering::Acquire),
            checkpoint_count: self.shared.observed.checkpoint_count.load(Ordering::Acquire),
            segment_bytes: self.shared.observed.row_bytes.load(Ordering::Relaxed),
            state_bytes: self.shared.state_bytes.load(Ordering::Relaxed),
            replaced_state_bytes: self.shared.replaced_state_bytes.load(Ordering::Relaxed),
            size_shift: 0,
        }
    }

    fn get_capacity_bytes(&self, used_bytes: u64, external_bytes: u64) -> u64 {
        self.capacity.get_bytes(&self.shared, std::time::Instant::now(), used_bytes, external_bytes)
    }

    fn are_writes_failing(&self) -> bool {
        self.shared.are_writes_failing()
    }
}
