//! Appends frames to the log files with direct, block-aligned writes. See `journal/write-ahead-log.md`.

use super::capacity::is_lack_of_space;
use super::disk::{Disk, sync_directory};
use super::log_format::{
    BLOCK_BYTES, Frame, FrameLocation, LOG_NAMES, VERSION_HEADER_BYTES, decode_version_header, encode_version_header,
};
use crate::engine::FORMAT_VERSION;
use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// A file grows by this much at a time, in zeros, so that no other sync has to write file system metadata.
const GROWTH_BYTES: u64 = 256 << 10;
/// A recycled file is cut back to twice the used length of the other one, but not below this.
const MIN_CUT_BYTES: u64 = 12 << 20;
const IDLE_BUFFER_BYTES: usize = 128 << 10;

/// Where the next frame goes.
#[derive(Clone)]
pub(super) struct LogEnd {
    pub(super) location: FrameLocation,
    pub(super) next_number: u64,
    /// The bytes from the start of the last block to `location`. They are written again with the next frame.
    pub(super) partial_block: Vec<u8>,
    /// True after a crash during a checkpoint, until the next checkpoint.
    pub(super) is_other_file_live: bool,
}

impl LogEnd {
    pub(super) fn new(storage_id: u64, next_number: u64) -> Self {
        let location = FrameLocation { storage_id, file_index: 0, offset: BLOCK_BYTES as u64 };
        Self { location, next_number, partial_block: Vec::new(), is_other_file_live: false }
    }
}

/// A path, and the inode that it had when it was opened.
#[derive(Clone)]
pub(super) struct FileIdentity {
    pub(super) path: PathBuf,
    inode: u64,
    /// The length of the file after its last frame was synced.
    synced_length: Arc<AtomicU64>,
}

impl FileIdentity {
    /// Returns whether the file has been deleted, moved or replaced, so that the next start would not find it.
    pub(super) fn is_unlinked(&self) -> bool {
        self.path
            .metadata()
            .map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |found| found.ino() != self.inode)
    }

    /// Returns whether another program has truncated the file. Later frames can restore its length, but not its header.
    pub(super) fn is_truncated(&self) -> io::Result<bool> {
        let (mut file, mut header) = (File::open(&self.path)?, [0; VERSION_HEADER_BYTES]);
        let synced_length = self.synced_length.load(Ordering::Acquire);
        if file.metadata()?.len() < synced_length.min(self.synced_length.load(Ordering::Acquire)) {
            return Ok(true);
        }
        file.read_exact(&mut header).map(|()| decode_version_header(&header).is_none())
    }
}

struct LogFile {
    file: File,
    identity: FileIdentity,
    length: u64,
}

impl LogFile {
    fn open(path: PathBuf, disk: &dyn Disk) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(&path)?;
        let metadata = file.metadata()?;
        if metadata.len() < BLOCK_BYTES as u64 {
            disk.write_at(&file, &encode_version_header(FORMAT_VERSION), 0)?;
        }
        let length = metadata.len().max(1).next_multiple_of(BLOCK_BYTES as u64);
        if length != metadata.len() {
            file.set_len(length)?;
            disk.sync_file(&file)?;
        }
        #[cfg(target_os = "linux")]
        if let Err(error) = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT) {
            tracing::debug!(?path, %error, "the file system has no direct I/O");
        }
        let identity = FileIdentity { path, inode: metadata.ino(), synced_length: Arc::new(length.into()) };
        Ok(Self { file, identity, length })
    }
}

pub(super) struct LogWriter {
    disk: Arc<dyn Disk>,
    files: [LogFile; 2],
    pub(super) end: LogEnd,
    /// The files that are emptied when they are next recycled.
    pub(super) unerased_files: [bool; 2],
    buffer: Vec<u8>,
}

impl LogWriter {
    /// Creates the files that are absent. May be repeated after an error.
    pub(super) fn open(directory: &Path, disk: &Arc<dyn Disk>, end: &LogEnd) -> io::Result<Self> {
        let [first, second] = LOG_NAMES.map(|name| LogFile::open(directory.join(name), disk.as_ref()));
        sync_directory(directory)?;
        Ok(Self {
            disk: disk.clone(),
            files: [first?, second?],
            end: end.clone(),
            unerased_files: [false; 2],
            buffer: Vec::new(),
        })
    }

    pub(super) fn get_identities(&self) -> [&FileIdentity; 2] {
        self.files.each_ref().map(|file| &file.identity)
    }

    /// Continues in the other file, unless that has frames after the last completed checkpoint.
    pub(super) fn switch_file(&mut self) {
        if std::mem::take(&mut self.end.is_other_file_live) {
            return;
        }
        let location = &mut self.end.location;
        let cut_bytes = MIN_CUT_BYTES.max((2 * location.offset).next_multiple_of(GROWTH_BYTES));
        (location.file_index, location.offset) = (1 - location.file_index, BLOCK_BYTES as u64);
        self.end.partial_block.clear();
        let LogFile { file, identity, length } = &mut self.files[location.file_index];
        let is_unerased = &mut self.unerased_files[location.file_index];
        let cut_bytes = if *is_unerased { BLOCK_BYTES as u64 } else { cut_bytes };
        identity.synced_length.fetch_min(cut_bytes, Ordering::AcqRel);
        if *length > cut_bytes && file.set_len(cut_bytes).is_ok() {
            *length = cut_bytes;
        }
        *is_unerased &= *length > cut_bytes;
    }

    /// Restores the headers and lengths of truncated files. It must follow a frame, whose number shows the loss to an open.
    pub(super) fn restore_files(&mut self) -> io::Result<()> {
        let header =
            fill_aligned(&mut self.buffer, BLOCK_BYTES, |block| block.extend(encode_version_header(FORMAT_VERSION)));
        self.files.iter().try_for_each(|LogFile { file, length, .. }| {
            file.set_len(*length)?;
            self.disk.write_at(file, header, 0)?;
            self.disk.sync_file(file)
        })
    }

    /// Writes and syncs one frame. After an error it must be called again with the same payload. Every unsynced byte
    /// is then written again, because a failed sync may have dropped it.
    pub(super) fn write_frame(&mut self, payload: &[u8]) -> io::Result<()> {
        let LogEnd { location, next_number, partial_block, .. } = &mut self.end;
        let (LogFile { file, identity, length }, buffer) = (&mut self.files[location.file_index], &mut self.buffer);
        let mut frame =
            Frame { location: *location, number: *next_number, payload_bytes: payload.len(), file_bytes: 0 };
        let (start_offset, end_offset) = (location.offset - partial_block.len() as u64, frame.get_end_offset());
        if end_offset > *length {
            let mut grow_file = |step_bytes| {
                let new_length = end_offset.next_multiple_of(step_bytes);
                let zeros = fill_aligned(buffer, (new_length - *length) as usize, |_| {});
                self.disk.write_at(file, zeros, *length).map(|()| new_length)
            };
            // The last free blocks may have to take the acks that free the disk.
            let new_length = match grow_file(GROWTH_BYTES) {
                Err(error) if is_lack_of_space(&error) => grow_file(BLOCK_BYTES as u64),
                result => result,
            }?;
            self.disk.sync_file(file)?;
            *length = new_length;
        }
        frame.file_bytes = *length;
        let used_bytes = (end_offset - start_offset) as usize;
        let blocks = fill_aligned(buffer, used_bytes.next_multiple_of(BLOCK_BYTES), |buffer| {
            buffer.extend_from_slice(partial_block);
            frame.encode_into(payload, buffer);
        });
        self.disk.write_at(file, blocks, start_offset)?;
        self.disk.sync_file(file)?;
        identity.synced_length.store(*length, Ordering::Release);

        blocks[used_bytes / BLOCK_BYTES * BLOCK_BYTES..used_bytes].clone_into(partial_block);
        (location.offset, *next_number) = (end_offset, frame.number + 1);
        buffer.clear();
        buffer.shrink_to(IDLE_BUFFER_BYTES.max(2 * used_bytes.min(4 * IDLE_BUFFER_BYTES)));
        Ok(())
    }
}

/// Returns `byte_count` bytes at a block-aligned address of `buffer`: what `append` adds, and then zeros.
fn fill_aligned(buffer: &mut Vec<u8>, byte_count: usize, append: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
    buffer.clear();
    buffer.reserve(BLOCK_BYTES + byte_count);
    let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    buffer.resize(start, 0);
    append(buffer);
    buffer.resize(start + byte_count, 0);
    &buffer[start..]
}
