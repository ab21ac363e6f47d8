//! Rebuilds the lost index of a segment from its blocks. A block ends at the row that its checksum follows.

use super::block::EncodedRow;
use super::writer::OpenSegment;
use super::{BlockEntry, Index, Summary, get_file_name, get_seed};
use crate::directory::Directory;
use crate::integrity::{find_checksum, get_sealed_bytes};
use crate::interface::get_key_prefix;
use xxhash_rust::xxh3::Xxh3;

/// An unreadable sector costs the blocks of one such read, and all later ones.
const READ_BYTES: usize = 32 << 10;

/// Returns the rows of the intact block at the start of `bytes`, and its sealed size.
fn decode_block(bytes: &[u8], seed: u64) -> Option<(Vec<EncodedRow<'_>>, usize)> {
    let (mut rows, mut hasher, mut rest) = (Vec::new(), Xxh3::with_seed(seed), bytes);
    loop {
        let (row, later_bytes): (EncodedRow, _) = postcard::take_from_bytes(rest).ok()?;
        // Only zeroed bytes decode as a row without a key.
        (row.0 > 0 || !row.1.is_empty()).then_some(())?;
        hasher.update(&rest[..rest.len() - later_bytes.len()]);
        rows.push(row);
        rest = later_bytes;
        if find_checksum(rest) == Some(hasher.digest()) {
            return Some((rows, get_sealed_bytes(bytes.len() - rest.len())));
        }
    }
}

/// Returns the index of the blocks before the first damaged one, and whether that is all of them. Otherwise the index
/// ends with one block without bytes, which stands for the rest of the segment.
pub(super) fn rebuild_index(directory: &dyn Directory, summary: &Summary) -> (Index, bool) {
    let (name, end_offset, mut bytes) = (get_file_name(summary.id), summary.index_offsets.start as usize, Vec::new());
    while bytes.len() < end_offset
        && let Ok(part) = directory.read_file(&name, bytes.len() as u64, READ_BYTES.min(end_offset - bytes.len()))
        && !part.is_empty()
    {
        bytes.extend(part);
    }
    let (mut segment, mut offset) = (OpenSegment::new(summary.id), 0);
    while let Some((rows, sealed_bytes)) =
        bytes.get(offset..).and_then(|rest| decode_block(rest, get_seed(summary.id, offset as u64)))
    {
        let mut key = Vec::new();
        for (shared_bytes, suffix, index, value) in rows {
            key.truncate(shared_bytes);
            key.extend_from_slice(suffix);
            segment.add_row(&key, index, value);
        }
        segment.close_block();
        segment.take_closed_blocks();
        offset += sealed_bytes;
    }
    let mut index = segment.take_index();
    if offset < end_offset {
        let (first_index, last_index) = summary.region.indexes.clone().into_inner();
        index.last_keys = [&index.last_keys, get_key_prefix(&summary.region.keys.end)].concat().into();
        index.blocks.push(BlockEntry { end_offset: 0, key_end: index.last_keys.len() as u32, first_index, last_index });
    }
    (index, offset >= end_offset)
}
