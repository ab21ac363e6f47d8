//! The file under redb, which never reports a full disk.
//!
//! After a failed write redb serves no read until it is reopened, and opening writes too. So from the first write that
//! finds no space, every operation is queued in memory, syncs included, and [`DeferredFile::apply_queue`] performs them
//! later in the same order. The file is thus always in a state that a crash of redb could have left. The queue holds at
//! most one transaction, because the next one starts only when it is empty.

use super::disk::{Disk, is_out_of_space};
use parking_lot::RwLock;
use redb::BackendError;
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const MAX_UNSYNCED_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
enum FileOperation {
    Write { offset: u64, bytes: Arc<[u8]> },
    SetLength(u64),
    Sync,
}

#[derive(Debug)]
struct State {
    /// The length after the queued operations.
    length: u64,
    is_deferring: bool,
    queue: VecDeque<FileOperation>,
}

/// One thread at a time commits, while others read. A reader also writes when redb evicts a buffered page. No lock
/// is held during a write or a sync.
#[derive(Debug)]
pub(super) struct DeferredFile {
    file: File,
    disk: Arc<dyn Disk>,
    state: RwLock<State>,
    unsynced_bytes: AtomicU64,
}

impl DeferredFile {
    /// Defers every operation until the first [`Self::apply_queue`], so a file that fails to open stays unchanged.
    pub(super) fn new(file: File, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let state = State { length: file.metadata()?.len(), is_deferring: true, queue: VecDeque::new() };
        Ok(Self { file, disk, state: RwLock::new(state), unsynced_bytes: AtomicU64::new(0) })
    }

    pub(super) fn get_allocated_bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |metadata| metadata.blocks() * 512)
    }

    /// Performs the queued operations. The outer error means that there is no space, and the call may be repeated.
    /// The inner error is final: a failed sync may have dropped written pages, so a second one would prove nothing.
    pub(super) fn apply_queue(&self) -> io::Result<io::Result<()>> {
        while let Some(operation) = self.peek_or_stop_deferring() {
            let result = match &operation {
                FileOperation::Write { offset, bytes } => self.disk.write_at(&self.file, bytes, *offset),
                FileOperation::SetLength(length) => self.file.set_len(*length),
                FileOperation::Sync => self.sync_once(),
            };
            match result {
                Err(error) if is_out_of_space(&error) => return Err(error),
                Err(error) => return Ok(Err(error)),
                Ok(()) => drop(self.state.write().queue.pop_front()),
            }
        }
        Ok(Ok(()))
    }

    /// Both happen under one lock, so that a concurrent write cannot stay in the queue while later ones bypass it.
    fn peek_or_stop_deferring(&self) -> Option<FileOperation> {
        let mut state = self.state.write();
        if state.queue.is_empty() {
            state.is_deferring = false;
            state.queue.shrink_to_fit();
        }
        state.queue.front().cloned()
    }

    /// Wraps the error, so that not even ENOSPC leads to a second attempt.
    fn sync_once(&self) -> io::Result<()> {
        self.disk.sync_file(&self.file).map_err(io::Error::other)
    }

    fn sync_or_defer(&self) -> io::Result<()> {
        self.unsynced_bytes.store(0, Ordering::Relaxed);
        self.perform_or_defer(|| self.sync_once(), || FileOperation::Sync)
    }

    /// Syncs if much has been written. The log's syncs would wait behind one large sync at the end of a commit.
    pub(super) fn limit_unsynced_bytes(&self) -> io::Result<()> {
        if self.unsynced_bytes.load(Ordering::Relaxed) >= MAX_UNSYNCED_BYTES { self.sync_or_defer() } else { Ok(()) }
    }

    fn perform_or_defer(
        &self,
        perform: impl FnOnce() -> io::Result<()>,
        create_operation: impl FnOnce() -> FileOperation,
    ) -> io::Result<()> {
        if !self.state.read().is_deferring {
            match perform() {
                Err(error) if is_out_of_space(&error) => {}
                result => return result,
            }
        }
        let mut state = self.state.write();
        state.is_deferring = true;
        state.queue.push_back(create_operation());
        Ok(())
    }

    /// Fills `output` with the bytes at `offset` as they will be after the queued operations.
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let state = self.state.read();
        let end = offset.checked_add(output.len() as u64).filter(|end| *end <= state.length);
        let end = end.ok_or(io::ErrorKind::UnexpectedEof)?;
        if state.queue.is_empty() {
            return self.file.read_exact_at(output, offset);
        }
        let get_index = |position: u64| (position.clamp(offset, end) - offset) as usize;
        let (present, absent) = output.split_at_mut(get_index(self.file.metadata()?.len()));
        self.file.read_exact_at(present, offset)?;
        absent.fill(0);
        for operation in &state.queue {
            match operation {
                FileOperation::Write { offset: write_offset, bytes } => {
                    let target = &mut output[get_index(*write_offset)..get_index(write_offset + bytes.len() as u64)];
                    if !target.is_empty() {
                        let source = &bytes[offset.saturating_sub(*write_offset) as usize..];
                        target.copy_from_slice(&source[..target.len()]);
                    }
                }
                FileOperation::SetLength(length) => output[get_index(*length)..].fill(0),
                FileOperation::Sync => {}
            }
        }
        Ok(())
    }
}

/// redb's handle to a [`DeferredFile`].
#[derive(Debug)]
pub(super) struct Backend(pub(super) Arc<DeferredFile>);

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.state.read().length)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_at(offset, output)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.0.perform_or_defer(|| self.0.file.set_len(length), || FileOperation::SetLength(length))?;
        self.0.state.write().length = length;
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.sync_or_defer()?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.0.unsynced_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let write = || self.0.disk.write_at(&self.0.file, bytes, offset);
        self.0.perform_or_defer(write, || FileOperation::Write { offset, bytes: bytes.into() })?;
        let mut state = self.0.state.write();
        state.length = state.length.max(offset + bytes.len() as u64);
        Ok(())
    }
}
