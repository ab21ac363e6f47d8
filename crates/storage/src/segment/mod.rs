//! A segment: an immutable file of sealed blocks of sorted rows, followed by their sealed index.

mod block;
mod cursor;
mod filter;
mod rebuild;
mod slices;
mod writer;

pub(crate) use cursor::{BlockCache, Cursor, Finding};
pub(crate) use writer::SegmentWriter;

use crate::directory::{Directory, is_resource_shortage};
use crate::integrity::unseal;
use crate::interface::get_key_prefix;
use crate::{KeyRange, Region};
use block::Block;
use bytes::Bytes;
use filter::Filter;
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::{Range, RangeInclusive};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) const FILE_PREFIX: &str = "segment-";

pub(crate) type SegmentId = u64;

/// What the manifest says about a segment.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub id: SegmentId,
    /// The offsets of the index, which ends the file.
    pub index_offsets: Range<u64>,
    /// Covers all rows.
    pub region: Region,
}

#[derive(Clone, Serialize, Deserialize)]
struct BlockEntry {
    end_offset: u32,
    /// The end of the block's last key in [`Index::last_keys`].
    key_end: u32,
    first_index: u64,
    last_index: u64,
}

/// Stands for the `byte_count` bytes of rows from it to the next sample.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub key: Bytes,
    pub index: u64,
    pub is_empty: bool,
    pub byte_count: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct Index {
    blocks: Vec<BlockEntry>,
    last_keys: Bytes,
    /// Has the hash of each key's prefix.
    filter: Filter,
    samples: Vec<Sample>,
    /// It is stored after the other fields, where release 0.4.0 ignores it.
    #[serde(skip)]
    slices: slices::Slices,
}

pub(crate) struct Segment {
    pub summary: Summary,
    index: Index,
}

/// Whether stored bytes were as they had been written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Condition {
    Intact,
    Corrected,
    /// The bytes are invalid or absent.
    Lost,
    /// The read has failed with this error number.
    Unreadable(i32),
}

impl Condition {
    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost | Self::Unreadable(_))
    }

    pub fn get_error(self) -> Option<io::Error> {
        if let Self::Unreadable(number) = self { Some(io::Error::from_raw_os_error(number)) } else { None }
    }
}

pub(crate) fn get_file_name(id: SegmentId) -> String {
    format!("{FILE_PREFIX}{id:016x}")
}

pub(crate) fn hash_key_prefix(key: &[u8]) -> u64 {
    xxh3_64(get_key_prefix(key))
}

fn get_seed(id: SegmentId, offset: u64) -> u64 {
    xxh3_64_with_seed(&offset.to_le_bytes(), id)
}

/// Returns the bytes at `offsets`, or the loss that a failed read shows.
fn read_part(directory: &dyn Directory, id: SegmentId, offsets: Range<u64>) -> io::Result<Result<Vec<u8>, Condition>> {
    match directory.read_file(&get_file_name(id), offsets.start, offsets.end.saturating_sub(offsets.start) as usize) {
        Err(error) if is_resource_shortage(&error) => Err(error),
        result => Ok(result.map_err(|error| error.raw_os_error().map_or(Condition::Lost, Condition::Unreadable))),
    }
}

/// Returns the decoded data at `offsets`, or the default value if it is lost.
fn read_sealed<T: Default>(
    directory: &dyn Directory,
    id: SegmentId,
    offsets: Range<u64>,
    decode: impl FnOnce(Bytes) -> Option<T>,
) -> io::Result<(T, Condition)> {
    let mut bytes = match read_part(directory, id, offsets.clone())? {
        Ok(bytes) => bytes,
        Err(condition) => return Ok((T::default(), condition)),
    };
    let decoded = unseal(&mut bytes, get_seed(id, offsets.start)).and_then(|unsealed| {
        bytes.truncate(unsealed.data_bytes);
        Some((decode(bytes.into())?, if unsealed.is_corrected { Condition::Corrected } else { Condition::Intact }))
    });
    Ok(decoded.unwrap_or((T::default(), Condition::Lost)))
}

impl Segment {
    /// Reads the index, or rebuilds it. If the condition is a loss, the last block is lost and is not indexed.
    pub fn open(directory: &dyn Directory, summary: Summary) -> io::Result<(Self, Condition)> {
        let (segment, condition) = Self::read_index(directory, summary)?;
        if !condition.is_lost() {
            return Ok((segment, condition));
        }
        let (index, is_complete) = rebuild::rebuild_index(directory, &segment.summary);
        Ok((Self { index, ..segment }, if is_complete { Condition::Corrected } else { condition }))
    }

    /// If the condition is a loss, the segment has no block.
    pub fn read_index(directory: &dyn Directory, summary: Summary) -> io::Result<(Self, Condition)> {
        let is_valid = |index: &Index| {
            index.blocks.is_sorted_by_key(|block| block.key_end)
                && index.slices.is_valid()
                && index.blocks.last().is_some_and(|block| block.key_end as usize == index.last_keys.len())
        };
        let decode = |bytes: Bytes| {
            let (index, rest) = postcard::take_from_bytes(&bytes).ok()?;
            Some(Index { slices: postcard::from_bytes(rest).unwrap_or_default(), ..index }).filter(is_valid)
        };
        let (index, condition) = read_sealed(directory, summary.id, summary.index_offsets.clone(), decode)?;
        Ok((Self { summary, index }, condition))
    }

    /// Returns whether the index on the device is intact.
    pub fn verify_index(&self, directory: &dyn Directory) -> io::Result<bool> {
        let Summary { id, index_offsets, .. } = &self.summary;
        directory.evict_from_cache(&get_file_name(*id), index_offsets.start, 0);
        Ok(read_sealed(directory, *id, index_offsets.clone(), |_| Some(()))?.1 == Condition::Intact)
    }

    pub fn get_file_bytes(&self) -> u64 {
        self.summary.index_offsets.end
    }

    pub fn get_block_count(&self) -> usize {
        self.index.blocks.len()
    }

    /// Returns false for the block that stands for those whose index could not be rebuilt.
    pub fn is_block_indexed(&self, block: usize) -> bool {
        self.index.blocks[block].end_offset > 0
    }

    pub fn get_samples(&self) -> &[Sample] {
        &self.index.samples
    }

    /// `hash` comes from [`hash_key_prefix`].
    pub fn may_contain_prefix(&self, hash: u64) -> bool {
        self.index.filter.may_contain(hash)
    }

    fn get_last_key(&self, block: usize) -> &[u8] {
        let start = block.checked_sub(1).map_or(0, |previous| self.index.blocks[previous].key_end);
        &self.index.last_keys[start as usize..self.index.blocks[block].key_end as usize]
    }

    /// Returns a key that is at most every key of `block`.
    fn get_lower_bound(&self, block: usize) -> &[u8] {
        block.checked_sub(1).map_or(&self.summary.region.keys.start, |previous| self.get_last_key(previous))
    }

    pub fn get_block_indexes(&self, block: usize) -> RangeInclusive<u64> {
        self.index.blocks[block].first_index..=self.index.blocks[block].last_index
    }

    pub fn get_block_region(&self, block: usize) -> Region {
        let keys = KeyRange::from_inclusive(self.get_lower_bound(block), self.get_last_key(block));
        Region { keys, indexes: self.get_block_indexes(block) }
    }

    pub fn get_block_offsets(&self, block: usize) -> Range<u64> {
        let start = block.checked_sub(1).map_or(0, |previous| self.index.blocks[previous].end_offset);
        start.into()..self.index.blocks[block].end_offset.into()
    }

    /// Returns the first block from `first_block` on that may have a row of `region`.
    pub fn find_block(&self, region: &Region, first_block: usize) -> Option<usize> {
        if !self.summary.region.overlaps(region) {
            return None;
        }
        let blocks = &self.index.blocks;
        let is_before = |block: usize| *self.get_last_key(block) < *region.keys.start;
        let start = blocks.partition_point(|entry| blocks.element_offset(entry).is_some_and(is_before));
        (start.max(first_block)..blocks.len())
            .find(|&block| !region.intersect_indexes(&self.get_block_indexes(block)).is_empty())
            .filter(|&block| *self.get_lower_bound(block) < *region.keys.end)
    }

    /// Verifies `block` without the page cache.
    pub fn read_block_from_device(&self, directory: &dyn Directory, block: usize) -> io::Result<Condition> {
        let offsets = self.get_block_offsets(block);
        let byte_count = offsets.end.saturating_sub(offsets.start) as usize;
        directory.evict_from_cache(&get_file_name(self.summary.id), offsets.start, byte_count);
        let (mut reader, condition) = self.read_block(directory, block)?;
        Ok(reader.decode_rows(&self.summary.region).map_or(Condition::Lost, |_| condition))
    }

    pub fn read_block(&self, directory: &dyn Directory, block: usize) -> io::Result<(Block, Condition)> {
        read_sealed(directory, self.summary.id, self.get_block_offsets(block), |bytes| Some(Block::new(bytes)))
    }
}
