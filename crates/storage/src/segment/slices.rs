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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::image::MemoryDirectory;
    use crate::segment::{Cursor, SegmentWriter, get_file_name};
    use crate::{Read, Row};
    use std::cell::Cell;
    use std::sync::Arc;

    const VALUE_BYTES: usize = 300;

    /// Counts the bytes that are read, and flips a bit at `damaged_offset`.
    #[derive(Default)]
    struct CountingDirectory {
        files: MemoryDirectory,
        read_bytes: Cell<usize>,
        damaged_offset: Option<u64>,
    }

    impl Directory for CountingDirectory {
        fn write_file(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.files.write_file(name, offset, bytes)
        }

        fn sync_names(&mut self) -> io::Result<()> {
            self.files.sync_names()
        }

        fn read_file(&self, name: &str, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
            let mut bytes = self.files.read_file(name, offset, max_bytes)?;
            self.read_bytes.set(self.read_bytes.get() + bytes.len());
            let index = self.damaged_offset.and_then(|damaged| damaged.checked_sub(offset));
            index.and_then(|index| bytes.get_mut(index as usize)).into_iter().for_each(|byte| *byte ^= 1);
            Ok(bytes)
        }

        fn remove_file(&mut self, name: &str) {
            self.files.remove_file(name);
        }

        fn list_names(&self) -> io::Result<Vec<String>> {
            self.files.list_names()
        }
    }

    /// Returns the rows of 500 prefixes, each of which has 1 to 3 or, rarely, 200 keys.
    fn list_prefix_rows() -> Vec<Vec<Row>> {
        let create_row = |prefix: u32, last_byte: u8| Row {
            key: [&(prefix * 77).to_be_bytes()[..], &[last_byte]].concat().into(),
            index: 1,
            value: vec![prefix as u8 ^ last_byte; VALUE_BYTES].into(),
        };
        let count_keys = |prefix: u32| if prefix % 100 == 7 { 200 } else { 1 + prefix as u8 % 3 };
        (0..500).map(|prefix| (0..count_keys(prefix)).map(|next| create_row(prefix, next)).collect()).collect()
    }

    fn write_segment(directory: &mut CountingDirectory, has_slices: bool) -> Arc<Segment> {
        let mut writer = SegmentWriter::new(32 << 10, u64::MAX);
        writer.has_slices = has_slices;
        list_prefix_rows().iter().flatten().for_each(|row| writer.add_row(&mut 0, &row.key, row.index, &row.value));
        writer.close_segment();
        writer.write_files(directory).unwrap();
        Arc::new(Segment::open(directory, writer.get_closed_segments()[0].summary.clone()).unwrap().0)
    }

    /// Asserts that a lookup returns the `expected` rows, and returns the conditions of the blocks that were not intact.
    fn assert_lookup(directory: &CountingDirectory, segment: &Arc<Segment>, expected: &[Row]) -> Vec<Condition> {
        let (first_key, last_byte) = (expected[0].key.clone(), expected[expected.len() - 1].key[4]);
        let mut cursor = Cursor::new(Read::Lookup { first_key, last_byte }.get_region());
        cursor.is_lookup = true;
        cursor.add_segment(segment, Vec::new(), Vec::new());
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| cursor.read_row(directory).unwrap())), expected);
        cursor.findings.iter().map(|finding| finding.condition).collect()
    }

    #[test]
    fn lookups_read_under_twice_their_rows_and_also_work_without_slices() {
        for (has_slices, expected_factors) in [(true, 1..2), (false, 20..100)] {
            let mut directory = CountingDirectory::default();
            let (segment, prefix_rows) = (write_segment(&mut directory, has_slices), list_prefix_rows());
            directory.read_bytes.set(0);
            for rows in prefix_rows.iter().flat_map(|rows| rows.chunks(50)) {
                assert!(assert_lookup(&directory, &segment, rows).is_empty());
            }
            let factor = directory.read_bytes.get() / (prefix_rows.iter().flatten().count() * VALUE_BYTES);
            assert!(expected_factors.contains(&factor), "the lookups have read {factor} times their rows");
        }
    }

    #[test]
    fn damaged_slice_is_corrected_by_its_block() {
        let mut directory = CountingDirectory::default();
        let (segment, rows) = (write_segment(&mut directory, true), list_prefix_rows().remove(2));
        let file = directory.read_file(&get_file_name(0), 0, usize::MAX).unwrap();
        let offset = file.windows(VALUE_BYTES).position(|bytes| bytes == rows[0].value).unwrap();
        directory.damaged_offset = Some(offset as u64 + 9);
        assert!(assert_lookup(&directory, &segment, &rows) == [Condition::Corrected]);
    }
}
