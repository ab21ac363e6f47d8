//! The bytes of a log file: a version block, then one frame per sync. See `docs/reference/disk-format.md`.

use crate::integrity::{get_sealed_bytes, seal, unseal};
use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

pub(super) const LOG_NAMES: [&str; 2] = ["log-0", "log-1"];
/// The unit and alignment of writes. The first block of a file has its version.
pub(super) const BLOCK_BYTES: usize = 4096;
pub(super) const FRAME_ALIGNMENT: usize = 8;
pub(super) const FRAME_HEADER_BYTES: usize = get_sealed_bytes(32);
pub(super) const VERSION_HEADER_BYTES: usize = 64;
const MAGIC: &[u8; 8] = b"LISTCAST";

/// Every format version starts its log files with this layout, so that every release recognizes the others' files.
pub(super) fn encode_version_header(version: u64) -> Vec<u8> {
    let mut bytes = [*MAGIC, version.to_le_bytes()].concat();
    bytes.resize(VERSION_HEADER_BYTES - 8, 0);
    bytes.put_u64_le(xxh3_64(&bytes));
    bytes
}

/// Returns the version, followed by five fields that only version 1 uses.
pub(super) fn decode_version_header(file: &[u8]) -> Option<[u64; 6]> {
    let (body, checksum) = file.get(..VERSION_HEADER_BYTES)?.split_last_chunk()?;
    let mut fields = body.strip_prefix(MAGIC).filter(|_| u64::from_le_bytes(*checksum) == xxh3_64(body))?;
    Some(std::array::from_fn(|_| fields.get_u64_le()))
}

/// Where a frame starts.
#[derive(Clone, Copy)]
pub(super) struct FrameLocation {
    pub(super) storage_id: u64,
    pub(super) file_index: usize,
    pub(super) offset: u64,
}

impl FrameLocation {
    /// Returns the first field of a frame here, and the seed of its checksums. Users do not know the storage ID, so no
    /// payload can pass for a frame.
    pub(super) fn get_marker(self) -> u64 {
        self.storage_id ^ (self.offset + self.file_index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Frame {
    pub(super) location: FrameLocation,
    /// Consecutive frames have consecutive numbers, also across the two files.
    pub(super) number: u64,
    pub(super) payload_bytes: usize,
    /// The file's length when the frame was written. A shorter file has been truncated.
    pub(super) file_bytes: u64,
}

impl Frame {
    pub(super) fn get_end_offset(&self) -> u64 {
        let frame_bytes = FRAME_HEADER_BYTES + get_sealed_bytes(self.payload_bytes);
        self.location.offset + frame_bytes.next_multiple_of(FRAME_ALIGNMENT) as u64
    }

    /// Appends the frame to `buffer`, without its padding.
    pub(super) fn encode_into(&self, payload: &[u8], buffer: &mut Vec<u8>) {
        let (marker, start) = (self.location.get_marker(), buffer.len());
        [marker, self.number, payload.len() as u64, self.file_bytes]
            .into_iter()
            .for_each(|field| buffer.put_u64_le(field));
        seal(buffer, start, marker);
        buffer.extend_from_slice(payload);
        seal(buffer, start + FRAME_HEADER_BYTES, marker ^ !self.number);
    }

    /// Decodes the header at the start of `bytes`, if it was written at `location`.
    pub(super) fn decode_header(location: FrameLocation, bytes: &mut [u8]) -> Option<Self> {
        unseal(bytes.get_mut(..FRAME_HEADER_BYTES)?, location.get_marker())?;
        let mut fields = &bytes[8..];
        let [number, payload_bytes, file_bytes] = std::array::from_fn(|_| fields.get_u64_le());
        let is_valid = payload_bytes <= bytes.len() as u64 && number < u64::MAX / 2;
        is_valid.then_some(Self { location, number, payload_bytes: payload_bytes as usize, file_bytes })
    }

    /// Returns the payload if it is intact. `bytes` starts with the frame's header.
    pub(super) fn verify_payload<'a>(&self, bytes: &'a mut [u8]) -> Option<&'a [u8]> {
        let sealed = bytes.get_mut(FRAME_HEADER_BYTES..)?.get_mut(..get_sealed_bytes(self.payload_bytes))?;
        unseal(sealed, self.location.get_marker() ^ !self.number).map(|_| &sealed[..self.payload_bytes])
    }
}

pub(super) fn append_record(payload: &mut Vec<u8>, parts: &[&[u8]]) {
    let record_bytes: usize = parts.iter().map(|part| part.len()).sum();
    payload.put_u32_le(u32::try_from(record_bytes).expect("a log record is smaller than 4 GiB"));
    parts.iter().for_each(|part| payload.extend_from_slice(part));
}

pub(super) fn iter_records(mut payload: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = payload.try_get_u32_le().ok()?;
        payload.split_off(..length as usize)
    })
}

#[cfg(test)]
mod golden {
    use super::*;
    use listcast_golden::{Line, assert_unchanged};

    fn create_lines() -> Vec<Line> {
        let (mut payload, mut bytes) = (Vec::new(), Vec::new());
        [&b"first"[..], b"second"].into_iter().for_each(|record| append_record(&mut payload, &[record]));
        let location = FrameLocation { storage_id: 1001, file_index: 1, offset: 4104 };
        Frame { location, number: 1002, payload_bytes: payload.len(), file_bytes: 8192 }
            .encode_into(&payload, &mut bytes);
        vec![
            Line::new("header", &[&encode_version_header(crate::engine::FORMAT_VERSION)]),
            Line::new("frame", &[&bytes]),
        ]
    }

    #[test]
    fn log_keeps_its_bytes() {
        assert_unchanged("golden/log", create_lines);
    }
}
