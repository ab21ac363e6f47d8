//! Divides blocks into slices with checksums of their own, so that a lookup reads little more than its rows.
//!
//! The table of slices follows the index, and may be absent. Only whole blocks are corrected or reported as lost.

use super::block::Block;
use super::{Condition, Segment, SegmentId, get_seed, read_part};
use crate::KeyRange;
use crate::directory::Directory;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::io;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A block has at most this many slices, each of which takes about 16 bytes of memory.
const MAX_SLICE_COUNT: usize = 64;
/// The same for rows with one lookup prefix, which are read together, and whose separators are longer.
const MAX_UNIFORM_SLICE_COUNT: usize = 8;
/// It bounds the table's share of a file whose blocks are small.
const MIN_SLICE_BYTES: usize = 128;

#[derive(Clone, Serialize, Deserialize)]
struct Slice {
    end_offset: u32,
    /// The end of its separator in [`Slices::separators`].
    separator_end: u32,
    checksum: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Slices {
    slices: Vec<Slice>,
    /// For each slice, the shortest prefix of its first key that is greater than the previous key of its block. That has
    /// the bytes which its first row omits.
    separators: Vec<u8>,
}

#[derive(Clone, Default)]
pub(super) struct SliceWriter {
    table: Slices,
    block_bytes: usize,
    /// The size of the open slice.
    open_bytes: usize,
    has_several_prefixes: bool,
}

fn compute_checksum(id: SegmentId, offset: u64, bytes: &[u8]) -> u32 {
    xxh3_64_with_seed(bytes, get_seed(id, offset)) as u32
}

impl SliceWriter {
    pub fn new(block_bytes: usize) -> Self {
        Self { block_bytes, ..Self::default() }
    }

    /// Must precede a row with a new key, unless it starts a block. The other parameters are those of [`Self::close_slice`].
    pub fn start_key(&mut self, separator: &[u8], is_new_prefix: bool, id: SegmentId, written: (&[u8], u64)) {
        self.has_several_prefixes |= is_new_prefix;
        let max_count = if self.has_several_prefixes { MAX_SLICE_COUNT } else { MAX_UNIFORM_SLICE_COUNT };
        if self.open_bytes >= MIN_SLICE_BYTES.max(self.block_bytes / max_count) {
            self.close_slice(id, written);
            self.table.separators.extend_from_slice(separator);
        }
    }

    pub fn record_row(&mut self, byte_count: usize) {
        self.open_bytes += byte_count;
    }

    /// `buffer` ends with the open slice, at `end_offset` of the file.
    pub fn close_slice(&mut self, id: SegmentId, (buffer, end_offset): (&[u8], u64)) {
        let (byte_count, separator_end) = (std::mem::take(&mut self.open_bytes), self.table.separators.len() as u32);
        let checksum = compute_checksum(id, end_offset - byte_count as u64, &buffer[buffer.len() - byte_count..]);
        self.table.slices.push(Slice { end_offset: end_offset as u32, separator_end, checksum });
        self.has_several_prefixes = false;
    }

    pub fn finish_table(mut self) -> Slices {
        self.table.slices.shrink_to_fit();
        self.table.separators.shrink_to_fit();
        self.table
    }
}

impl Slices {
    pub fn is_valid(&self) -> bool {
        self.slices.is_sorted_by_key(|slice| slice.end_offset)
            && self.slices.is_sorted_by_key(|slice| slice.separator_end)
            && self.slices.last().is_none_or(|slice| slice.separator_end as usize == self.separators.len())
    }

    fn get_separator(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.slices[previous].separator_end);
        &self.separators[start as usize..self.slices[index].separator_end as usize]
    }
}

impl Segment {
    /// Returns the slices of `block` that may have `keys`, or `None` if the whole block must be read.
    pub(super) fn read_slices(
        &self,
        directory: &dyn Directory,
        block: usize,
        keys: &KeyRange,
    ) -> io::Result<Option<(Block, Condition)>> {
        let (table, id, offsets) = (&self.index.slices, self.summary.id, self.get_block_offsets(block));
        let [start, end] = [offsets.start, offsets.end]
            .map(|offset| table.slices.partition_point(|slice| u64::from(slice.end_offset) <= offset));
        let first = (start..end).take_while(|&index| *table.get_separator(index) <= *keys.start).last();
        let Some(first) = first else { return Ok(None) };
        let later_count = (first + 1..end).take_while(|&index| *table.get_separator(index) < *keys.end).count();
        let first_offset = if first == start { offsets.start } else { table.slices[first - 1].end_offset.into() };
        let slices = &table.slices[first..=first + later_count];
        let bytes = match read_part(directory, id, first_offset..slices[later_count].end_offset.into())? {
            Ok(bytes) => Bytes::from(bytes),
            Err(condition) => return Ok(Some((Block::default(), condition))),
        };
        let verify_slice = |offset: u64, slice: &Slice| {
            let end_offset = u64::from(slice.end_offset);
            let part = bytes.get((offset - first_offset) as usize..(end_offset - first_offset) as usize)?;
            (compute_checksum(id, offset, part) == slice.checksum).then_some(end_offset)
        };
        let is_intact = slices.iter().try_fold(first_offset, verify_slice).is_some();
        Ok(is_intact.then(|| (Block::from_slices(bytes, table.get_separator(first)), Condition::Intact)))
    }
}
