//! Appends frames to the log files with direct, block-aligned writes. See `journal/write-ahead-log.md`.

use super::disk::{Disk, get_parent, remove_directory_if_present, sync_directory};
use super::log_format::{
    BLOCK_BYTES, FRAME_ALIGNMENT, FRAME_HEADER_BYTES, FileHeader, FrameHeader, LogPosition, get_file_index,
    get_frame_bytes, get_log_path,
};
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

/// A file grows by this much at a time, in zeros, so that no other sync has to write file system metadata.
const GROWTH_BYTES: u64 = 256 << 10;
/// A recycled file is cut back to twice the length of the generation before it, but not below this.
const MIN_CUT_BYTES: u64 = 12 << 20;
const WRITE_BUFFER_BYTES: usize = 128 << 10;

/// Where the next frame goes.
#[derive(Clone)]
pub(super) struct LogEnd {
    /// The headers of `log-0` and `log-1`.
    pub(super) headers: [FileHeader; 2],
    pub(super) position: LogPosition,
    /// The bytes from the start of the last block to `position`. They are written again with the next frame.
    pub(super) partial_block: Vec<u8>,
}

pub(super) struct LogWriter {
    disk: Arc<dyn Disk>,
    files: [File; 2],
    end: LogEnd,
    is_header_changed: bool,
    /// Has room for [`WRITE_BUFFER_BYTES`] at a block-aligned address.
    write_buffer: Vec<u8>,
}

impl LogEnd {
    /// Returns the end of a log that has yet to be created.
    pub(super) fn generate() -> Self {
        let (storage_id, position) = (generate_random_number(), LogPosition::default());
        let headers = [0, 1].map(|generation| FileHeader {
            storage_id,
            generation,
            salt: generate_random_number(),
            allocated_bytes: position.offset,
            previous_end_offset: position.offset,
        });
        Self { headers, position, partial_block: Vec::new() }
    }
}

impl LogWriter {
    /// Opens the log in `directory`, and creates the directory atomically if it is absent. May be retried.
    pub(super) fn open(directory: &Path, disk: &Arc<dyn Disk>, end: &LogEnd) -> io::Result<Self> {
        if !directory.try_exists()? {
            create_directory(directory, disk.as_ref(), &end.headers)?;
        }
        sync_directory(get_parent(directory))?;
        Ok(Self {
            disk: disk.clone(),
            files: [open_direct(&get_log_path(directory, 0))?, open_direct(&get_log_path(directory, 1))?],
            end: end.clone(),
            is_header_changed: false,
            write_buffer: vec![0; WRITE_BUFFER_BYTES + BLOCK_BYTES],
        })
    }

    pub(super) fn get_position(&self) -> LogPosition {
        self.end.position
    }

    /// Starts the next generation in the other file, whose frames must all precede the last durable checkpoint. It
    /// reaches the disk with the next frame.
    pub(super) fn start_generation(&mut self) {
        let generation = self.end.position.generation + 1;
        let header = &mut self.end.headers[get_file_index(generation)];
        header.generation = generation;
        header.salt = generate_random_number();
        let cut_bytes = MIN_CUT_BYTES.max((2 * self.end.position.offset).next_multiple_of(GROWTH_BYTES));
        header.allocated_bytes = header.allocated_bytes.min(cut_bytes);
        header.previous_end_offset = self.end.position.offset;
        self.end.position = LogPosition { generation, offset: BLOCK_BYTES as u64 };
        self.end.partial_block.clear();
        self.is_header_changed = true;
    }

    /// Writes and syncs one frame. After an error it must be called again with the same arguments. Every unsynced byte
    /// is then written again, because a failed sync may have dropped it.
    pub(super) fn write_frame(&mut self, payload: &[u8], checkpoint_number: u64) -> io::Result<()> {
        let LogPosition { generation, offset } = self.end.position;
        let file_index = get_file_index(generation);
        let (file, header) = (&self.files[file_index], &mut self.end.headers[file_index]);
        let mut output = BlockOutput { disk: self.disk.as_ref(), file, buffer: &mut self.write_buffer };
        let end_offset = offset + get_frame_bytes(payload) as u64;

        if end_offset > header.allocated_bytes {
            let allocated_bytes = end_offset.next_multiple_of(GROWTH_BYTES);
            output
                .write_blocks(header.allocated_bytes, io::repeat(0).take(allocated_bytes - header.allocated_bytes))?;
            self.disk.sync_file(file)?;
            header.allocated_bytes = allocated_bytes;
            self.is_header_changed = true;
        }
        if self.is_header_changed {
            output.write_blocks(0, &header.encode()[..])?;
        }
        let frame_header = FrameHeader::encode(payload, checkpoint_number, header.salt, offset);
        let padding = &[0; FRAME_ALIGNMENT][..get_frame_bytes(payload) - FRAME_HEADER_BYTES - payload.len()];
        let contents = self.end.partial_block.chain(&frame_header[..]).chain(payload).chain(padding);
        let partial_block = output.write_blocks(offset - self.end.partial_block.len() as u64, contents)?;
        self.disk.sync_file(file)?;

        self.end.partial_block.clear();
        self.end.partial_block.extend_from_slice(partial_block);
        self.end.position.offset = end_offset;
        if std::mem::take(&mut self.is_header_changed)
            && offset == BLOCK_BYTES as u64
            && header.allocated_bytes >= MIN_CUT_BYTES
        {
            // A failure only wastes space.
            drop(file.set_len(header.allocated_bytes));
        }
        Ok(())
    }
}

struct BlockOutput<'a> {
    disk: &'a dyn Disk,
    file: &'a File,
    buffer: &'a mut [u8],
}

impl BlockOutput<'_> {
    /// Writes `contents` at the block-aligned `offset`, pads the last block with zeros, and returns its other bytes.
    fn write_blocks(&mut self, mut offset: u64, mut contents: impl Read) -> io::Result<&[u8]> {
        let alignment_offset = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let buffer = &mut self.buffer[alignment_offset..][..WRITE_BUFFER_BYTES];
        loop {
            let mut length = 0;
            while let read_bytes @ 1.. = contents.read(&mut buffer[length..])? {
                length += read_bytes;
            }
            let padded_length = length.next_multiple_of(BLOCK_BYTES);
            buffer[length..padded_length].fill(0);
            self.disk.write_at(self.file, &buffer[..padded_length], offset)?;
            if length < WRITE_BUFFER_BYTES {
                return Ok(&buffer[length - length % BLOCK_BYTES..length]);
            }
            offset += length as u64;
        }
    }
}

fn create_directory(directory: &Path, disk: &dyn Disk, headers: &[FileHeader; 2]) -> io::Result<()> {
    let temporary_directory = directory.with_added_extension("new");
    remove_directory_if_present(&temporary_directory)?;
    // The data directory may have been created by the user, with a mode that lets others read the payloads.
    DirBuilder::new().mode(0o700).create(&temporary_directory)?;
    for (file_index, header) in headers.iter().enumerate() {
        let file = File::create(get_log_path(&temporary_directory, file_index))?;
        let mut block = header.encode();
        block.resize(BLOCK_BYTES, 0);
        disk.write_at(&file, &block, 0)?;
        disk.sync_file(&file)?;
    }
    sync_directory(&temporary_directory)?;
    fs::rename(temporary_directory, directory)
}

/// Bypasses the page cache where the file system allows it.
fn open_direct(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().write(true).open(path)?;
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT) {
        tracing::debug!(?path, %error, "the file system has no direct I/O");
    }
    Ok(file)
}

fn generate_random_number() -> u64 {
    RandomState::new().hash_one(())
}
