//! The bytes of a log file: a header block, then one frame per sync. See `docs/disk-format.md`.

use bytes::{Buf, BufMut};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The format version of a whole storage directory.
pub(super) const FORMAT_VERSION: u64 = 1;
/// The unit and alignment of writes. The first block of a file is its header.
pub(super) const BLOCK_BYTES: usize = 4096;
pub(super) const FRAME_ALIGNMENT: usize = 8;
pub(super) const FRAME_HEADER_BYTES: usize = 32;
pub(super) const FILE_HEADER_BYTES: usize = 64;
const MAGIC: &[u8; 8] = b"LISTCAST";

/// A frame boundary in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LogPosition {
    pub(super) generation: u64,
    pub(super) offset: u64,
}

impl Default for LogPosition {
    /// The start of a new log.
    fn default() -> Self {
        Self { generation: 1, offset: BLOCK_BYTES as u64 }
    }
}

/// Generations alternate between two files.
pub(super) fn get_file_index(generation: u64) -> usize {
    (generation % 2) as usize
}

pub(super) fn get_log_path(directory: &Path, file_index: usize) -> PathBuf {
    directory.join(format!("log-{file_index}"))
}

#[derive(Clone, Copy)]
pub(super) struct FileHeader {
    /// Random, and the same in both log files and the row store.
    pub(super) storage_id: u64,
    pub(super) generation: u64,
    /// Random for each generation. It seeds the frames' checksums, so neither a frame of an earlier generation nor a
    /// frame inside a user's payload is ever valid.
    pub(super) salt: u64,
    /// The pre-written length. A shorter file has been truncated.
    pub(super) allocated_bytes: u64,
    /// Where the previous generation ends.
    pub(super) previous_end_offset: u64,
}

pub(super) enum HeaderError {
    Damaged,
    UnsupportedVersion(u64),
}

impl FileHeader {
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        let Self { storage_id, generation, salt, allocated_bytes, previous_end_offset } = *self;
        for field in [FORMAT_VERSION, storage_id, generation, salt, allocated_bytes, previous_end_offset] {
            bytes.put_u64_le(field);
        }
        bytes.put_u64_le(xxh3_64(&bytes));
        bytes
    }

    pub(super) fn decode(file: &[u8]) -> Result<Self, HeaderError> {
        let (body, checksum) =
            file.get(..FILE_HEADER_BYTES).and_then(<[u8]>::split_last_chunk).ok_or(HeaderError::Damaged)?;
        let is_intact = u64::from_le_bytes(*checksum) == xxh3_64(body);
        let mut fields = body.strip_prefix(MAGIC).filter(|_| is_intact).ok_or(HeaderError::Damaged)?;
        let [version, storage_id, generation, salt, allocated_bytes, previous_end_offset] =
            std::array::from_fn(|_| fields.get_u64_le());
        if version != FORMAT_VERSION {
            return Err(HeaderError::UnsupportedVersion(version));
        }
        Ok(Self { storage_id, generation, salt, allocated_bytes, previous_end_offset })
    }
}

pub(super) struct FrameHeader {
    payload_bytes: usize,
    /// The newest checkpoint that was durable when the frame was written.
    pub(super) checkpoint_number: u64,
    payload_checksum: u64,
}

impl FrameHeader {
    pub(super) fn encode(payload: &[u8], checkpoint_number: u64, salt: u64, offset: u64) -> [u8; FRAME_HEADER_BYTES] {
        let mut bytes = [0; FRAME_HEADER_BYTES];
        let (body, mut checksum) = bytes.split_at_mut(FRAME_HEADER_BYTES - 8);
        let mut fields = &mut *body;
        for field in [payload.len() as u64, checkpoint_number, xxh3_64(payload)] {
            fields.put_u64_le(field);
        }
        checksum.put_u64_le(xxh3_64_with_seed(body, salt ^ offset));
        bytes
    }

    /// Returns the header at `offset` if it was written there in the generation that has `salt`.
    pub(super) fn decode(file: &[u8], salt: u64, offset: usize) -> Option<Self> {
        let (mut body, checksum) = file.get(offset..)?.get(..FRAME_HEADER_BYTES)?.split_last_chunk()?;
        if u64::from_le_bytes(*checksum) != xxh3_64_with_seed(body, salt ^ offset as u64) {
            return None;
        }
        let [payload_bytes, checkpoint_number, payload_checksum] = std::array::from_fn(|_| body.get_u64_le());
        Some(Self { payload_bytes: payload_bytes.try_into().ok()?, checkpoint_number, payload_checksum })
    }

    /// Returns the payload of the frame at `offset` if it is intact.
    pub(super) fn get_payload<'a>(&self, file: &'a [u8], offset: usize) -> Option<&'a [u8]> {
        let payload = file.get(offset + FRAME_HEADER_BYTES..)?.get(..self.payload_bytes)?;
        (xxh3_64(payload) == self.payload_checksum).then_some(payload)
    }
}

/// Returns the size of a frame with its header and padding.
pub(super) fn get_frame_bytes(payload: &[u8]) -> usize {
    (FRAME_HEADER_BYTES + payload.len()).next_multiple_of(FRAME_ALIGNMENT)
}

pub(super) fn append_record(payload: &mut Vec<u8>, record: &[u8]) {
    payload.put_u32_le(u32::try_from(record.len()).expect("a log record is smaller than 4 GiB"));
    payload.extend_from_slice(record);
}

pub(super) fn iter_records(mut payload: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = payload.try_get_u32_le().ok()?;
        payload.split_off(..length as usize)
    })
}
