//! The stored and transferred form of a segment: consecutive blocks, each with a checksum and a parity stripe.
//!
//! A checksum's seed is the segment's ID and the block's number, so a block is valid nowhere else.

use crate::SegmentId;
use listcast_storage::{get_sealed_bytes, seal, unseal};
use listcast_wire::{Threshold, ThresholdKind};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// A holder refuses a segment with more data.
pub const MAX_SEGMENT_BYTES: u32 = 256 << 20;
/// The data of every block but the last. With its checksum, it fills 16 KiB.
const BLOCK_BYTES: Threshold<u32> = Threshold::new(ThresholdKind::Segment, (16 << 10) - 8, 248);
/// A holder declines a longer [`Body::ReadData`](crate::Body::ReadData).
pub const MAX_DATA_READ_BYTES: usize = 256 << 10;
/// One request and one disk operation have at most this many blocks.
pub(crate) const CHUNK_BLOCK_COUNT: u32 = 16;

/// The outcome of [`SegmentId::verify_blocks`].
pub(crate) struct VerifiedBlocks {
    pub block_count: u32,
    pub is_corrected: bool,
}

impl SegmentId {
    /// Returns the numbers of all blocks.
    pub fn get_blocks(&self) -> Range<u32> {
        0..self.data_bytes.div_ceil(BLOCK_BYTES.get())
    }

    /// Returns the size of a copy.
    pub fn get_file_bytes(&self) -> u64 {
        self.get_file_offset(self.get_blocks().end)
    }

    /// Returns the existing blocks that overlap the data in `range`.
    pub fn find_blocks(&self, range: &Range<u32>) -> Range<u32> {
        range.start / BLOCK_BYTES.get()..range.end.min(self.data_bytes).div_ceil(BLOCK_BYTES.get())
    }

    /// Returns the first existing blocks of `blocks`, as many as one request may have.
    pub(crate) fn get_first_chunk(&self, blocks: &Range<u32>) -> Range<u32> {
        let end = blocks.end.min(self.get_blocks().end).min(blocks.start.saturating_add(CHUNK_BLOCK_COUNT));
        blocks.start..end.max(blocks.start)
    }

    fn get_data_offset(&self, block: u32) -> usize {
        block.saturating_mul(BLOCK_BYTES.get()).min(self.data_bytes) as usize
    }

    pub(crate) fn get_file_offset(&self, block: u32) -> u64 {
        let (data_offset, block_bytes) = (self.get_data_offset(block), BLOCK_BYTES.get() as usize);
        let last_bytes = if data_offset % block_bytes == 0 { 0 } else { get_sealed_bytes(data_offset % block_bytes) };
        (data_offset / block_bytes) as u64 * get_sealed_bytes(block_bytes) as u64 + last_bytes as u64
    }

    /// Returns the stored size of `blocks`.
    pub(crate) fn count_file_bytes(&self, blocks: &Range<u32>) -> usize {
        (self.get_file_offset(blocks.end) - self.get_file_offset(blocks.start)) as usize
    }

    fn compute_seed(&self, block: u32) -> u64 {
        let crate::UniqueId { shard, position, counter } = self.origin;
        let fields =
            [u32::from(shard).into(), position.epoch, position.index, counter, self.data_bytes.into(), block.into()];
        xxh3_64(fields.map(u64::to_le_bytes).as_flattened())
    }

    /// Returns the stored form of the first chunk of `blocks`. `data` is the whole segment.
    pub fn seal_blocks(&self, data: &[u8], blocks: &Range<u32>) -> Vec<u8> {
        assert_eq!(data.len(), self.data_bytes as usize, "data must have the length that the ID of {self} names");
        let blocks = self.get_first_chunk(blocks);
        let mut sealed = Vec::with_capacity(self.count_file_bytes(&blocks));
        for block in blocks {
            let start = sealed.len();
            sealed.extend_from_slice(&data[self.get_data_offset(block)..self.get_data_offset(block + 1)]);
            seal(&mut sealed, start, self.compute_seed(block));
        }
        sealed
    }

    /// Corrects `sealed`, which should be `blocks`, and ends it before the first block that is missing or invalid.
    pub(crate) fn verify_blocks(&self, blocks: &Range<u32>, sealed: &mut Vec<u8>) -> VerifiedBlocks {
        let (mut verified, mut start) = (VerifiedBlocks { block_count: 0, is_corrected: false }, 0);
        for block in self.get_first_chunk(blocks) {
            let end = start + self.count_file_bytes(&(block..block + 1));
            let Some(unsealed) = sealed.get_mut(start..end).and_then(|bytes| unseal(bytes, self.compute_seed(block)))
            else {
                break;
            };
            verified.block_count += 1;
            verified.is_corrected |= unsealed.is_corrected;
            start = end;
        }
        sealed.truncate(start);
        verified
    }

    /// Returns the corrected `file`, if it is a whole copy in which every block is valid.
    pub fn verify_file(&self, file: &[u8]) -> Option<Vec<u8>> {
        let mut corrected = (file.len() as u64 == self.get_file_bytes()).then(|| Vec::with_capacity(file.len()))?;
        for first_block in self.get_blocks().step_by(CHUNK_BLOCK_COUNT as usize) {
            let blocks = self.get_first_chunk(&(first_block..u32::MAX));
            let mut sealed = file[corrected.len()..][..self.count_file_bytes(&blocks)].to_vec();
            (self.verify_blocks(&blocks, &mut sealed).block_count as usize == blocks.len()).then_some(())?;
            corrected.extend(sealed);
        }
        Some(corrected)
    }

    /// Returns the part of a copy from the first to the last byte of the data in `range`, if a holder serves that.
    pub(crate) fn find_file_range(&self, range: &Range<u32>) -> Option<Range<u64>> {
        let find_offset =
            |offset: u32| self.get_file_offset(offset / BLOCK_BYTES.get()) + u64::from(offset % BLOCK_BYTES.get());
        ((1..=MAX_DATA_READ_BYTES).contains(&range.len()) && range.end <= self.data_bytes)
            .then(|| find_offset(range.start)..find_offset(range.end - 1) + 1)
    }

    /// Removes the checksums and the parity from `stored`, which is the [`Self::find_file_range`] of `range`.
    pub(crate) fn remove_block_trailers(range: &Range<u32>, stored: &mut Vec<u8>) {
        let block_bytes = BLOCK_BYTES.get() as usize;
        let mut data_bytes = stored.len().min(block_bytes - range.start as usize % block_bytes);
        let second_offset = data_bytes + get_sealed_bytes(block_bytes) - block_bytes;
        for offset in (second_offset..stored.len()).step_by(get_sealed_bytes(block_bytes)) {
            let part = offset..stored.len().min(offset + block_bytes);
            stored.copy_within(part.clone(), data_bytes);
            data_bytes += part.len();
        }
        stored.truncate(data_bytes);
    }

    /// Returns the data in `range`, given the verified blocks that [`Self::find_blocks`] selects for it.
    pub fn extract_data(&self, range: &Range<u32>, sealed: &[u8]) -> Vec<u8> {
        let (blocks, mut data) = (self.find_blocks(range), Vec::with_capacity(sealed.len()));
        for (block, bytes) in blocks.zip(sealed.chunks(get_sealed_bytes(BLOCK_BYTES.get() as usize))) {
            let (offset, end) = (self.get_data_offset(block), self.get_data_offset(block + 1));
            let part = offset.max(range.start as usize) - offset..end.min(range.end as usize) - offset;
            data.extend_from_slice(bytes.get(part).unwrap_or_default());
        }
        data
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CopyId;

    fn create_segment(data_bytes: u32) -> (SegmentId, Vec<u8>) {
        let copy = CopyId::parse_file_name(&format!("1-2-3-4.{data_bytes}.1-2-3-5.required")).unwrap();
        (copy.segment, (0..data_bytes).map(|index| (index % 251) as u8).collect())
    }

    #[test]
    fn every_range_is_extracted_from_its_blocks() {
        let block_bytes = BLOCK_BYTES.get();
        for data_bytes in [1, block_bytes - 1, block_bytes, block_bytes + 1, 3 * block_bytes] {
            let (segment, data) = create_segment(data_bytes);
            assert_eq!(segment.seal_blocks(&data, &(0..u32::MAX)).len() as u64, segment.get_file_bytes());
            let offsets = [0, 1, block_bytes - 1, block_bytes, block_bytes + 1, data_bytes];
            for range in offsets.iter().flat_map(|&start| offsets.map(|end| start..end.min(data_bytes))) {
                let expected = data.get(range.start as usize..range.end as usize).unwrap_or_default();
                let sealed = segment.seal_blocks(&data, &segment.find_blocks(&range));
                assert_eq!(segment.extract_data(&range, &sealed), expected, "{range:?} of {data_bytes}");
                let file = segment.seal_blocks(&data, &segment.get_blocks());
                let offsets = segment.find_file_range(&range).unwrap_or_default();
                let mut stored = file[offsets.start as usize..offsets.end as usize].to_vec();
                SegmentId::remove_block_trailers(&range, &mut stored);
                assert_eq!(stored, expected, "{range:?} of {data_bytes}");
            }
        }
    }

    #[test]
    fn verification_corrects_a_bit_and_stops_at_wider_damage_or_at_a_misplaced_block() {
        let (segment, data) = create_segment(3 * BLOCK_BYTES.get());
        let (original, block_bytes) = (segment.seal_blocks(&data, &(0..3)), segment.get_file_offset(1) as usize);
        let mut sealed = original.clone();
        sealed[7] ^= 1;
        sealed[2 * block_bytes..][..512].fill(0xee);
        let verified = segment.verify_blocks(&(0..3), &mut sealed);
        assert_eq!((verified.block_count, verified.is_corrected), (2, true));
        assert_eq!(sealed, original[..2 * block_bytes]);
        assert_eq!(segment.verify_blocks(&(1..3), &mut original.clone()).block_count, 0);
        let other = SegmentId { origin: crate::UniqueId { counter: 9, ..segment.origin }, ..segment };
        assert_eq!(other.verify_blocks(&(0..3), &mut original.clone()).block_count, 0);
    }

    /// Copies outlive releases, so their bytes must never change.
    #[test]
    fn stored_form_is_stable() {
        let (segment, data) = create_segment(20_000);
        let sealed = segment.seal_blocks(&data, &segment.get_blocks());
        assert_eq!((sealed.len(), xxh3_64(&sealed)), (20_176, 12_195_952_354_003_499_500));
    }
}
