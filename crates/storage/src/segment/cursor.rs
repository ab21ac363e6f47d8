//! Merges segments and rows in memory into one sequence, by ascending key and descending index.

use super::{Block, Condition, Segment, SegmentId};
use crate::directory::Directory;
use crate::{Region, Row};
use bytes::Bytes;
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

const MAX_CACHED_BLOCK_COUNT: usize = 32;

/// The last block that was read from each segment, with its number.
pub(crate) type BlockCache = BTreeMap<SegmentId, (usize, Block)>;

/// A block that was not intact.
#[derive(Clone, Copy)]
pub(crate) struct Finding {
    pub segment_id: SegmentId,
    pub block: usize,
    pub condition: Condition,
}

#[derive(Clone)]
struct Source {
    rows: VecDeque<Row>,
    /// The block that follows `rows`.
    next_block: Option<(Arc<Segment>, usize)>,
    masks: Vec<Region>,
    skipped_blocks: Vec<usize>,
}

impl Source {
    /// A block is read only when it may have the next row, so it sorts before the rows with its lower bound.
    fn get_sort_key(&self) -> Option<(&[u8], Option<Reverse<u64>>)> {
        let next_row = self.rows.front().map(|row| (&row.key[..], Some(Reverse(row.index))));
        next_row.or_else(|| self.next_block.as_ref().map(|(segment, block)| (segment.get_lower_bound(*block), None)))
    }
}

/// Of the rows with the same key and index, it returns that of the source that was added first.
#[derive(Clone)]
pub(crate) struct Cursor {
    region: Region,
    sources: Vec<Source>,
    previous: Option<(Bytes, u64)>,
    pub findings: Vec<Finding>,
    pub cache: BlockCache,
    /// Whether the region is small, so that only some slices of each block are read.
    pub is_lookup: bool,
}

impl Cursor {
    pub fn new(region: Region) -> Self {
        Self {
            region,
            sources: Vec::new(),
            previous: None,
            findings: Vec::new(),
            cache: BlockCache::new(),
            is_lookup: false,
        }
    }

    /// Adds sorted rows of the cursor's region.
    pub fn add_rows(&mut self, rows: VecDeque<Row>) {
        self.sources.push(Source { rows, next_block: None, masks: Vec::new(), skipped_blocks: Vec::new() });
    }

    /// Adds the rows of `segment` that are in none of `masks` and `skipped_blocks`.
    pub fn add_segment(&mut self, segment: &Arc<Segment>, masks: Vec<Region>, skipped_blocks: Vec<usize>) {
        if let Some(block) = segment.find_block(&self.region, 0) {
            self.sources.push(Source {
                rows: VecDeque::new(),
                next_block: Some((segment.clone(), block)),
                masks,
                skipped_blocks,
            });
        }
    }

    /// Skips lost blocks, and adds them to `findings`.
    pub fn read_row(&mut self, directory: &dyn Directory) -> io::Result<Option<Row>> {
        loop {
            let sort_keys =
                self.sources.iter().zip(0..).filter_map(|(next, index)| Some((next.get_sort_key()?, index)));
            let Some((_, source_index)): Option<(_, usize)> = sort_keys.min() else { return Ok(None) };
            let Source { rows, next_block, masks, skipped_blocks } = &mut self.sources[source_index];
            if let Some(row) = rows.pop_front() {
                if self.previous.as_ref().is_none_or(|(key, index)| *index != row.index || *key != row.key) {
                    self.previous = Some((row.key.clone(), row.index));
                    return Ok(Some(row));
                }
            } else if let Some((segment, block)) = next_block.clone() {
                let block_region = LazyCell::new(|| segment.get_block_region(block));
                let masks = Vec::from_iter(masks.iter().filter(|mask| mask.overlaps(&block_region)));
                if !skipped_blocks.contains(&block) && !masks.iter().any(|mask| mask.covers(&block_region)) {
                    let slices =
                        if self.is_lookup { segment.read_slices(directory, block, &self.region.keys)? } else { None };
                    let is_whole = slices.is_none();
                    let (mut reader, condition) = match (slices, self.cache.remove(&segment.summary.id)) {
                        (Some(slices), _) => slices,
                        (None, Some((cached_block, reader))) if cached_block == block => (reader, Condition::Intact),
                        (None, _) => segment.read_block(directory, block)?,
                    };
                    let block_rows = reader.decode_rows(&self.region);
                    let condition = if block_rows.is_some() { condition } else { Condition::Lost };
                    if condition != Condition::Intact {
                        self.findings.push(Finding { segment_id: segment.summary.id, block, condition });
                    } else if is_whole && self.cache.len() < MAX_CACHED_BLOCK_COUNT {
                        self.cache.insert(segment.summary.id, (block, reader));
                    }
                    *rows = block_rows.unwrap_or_default().into();
                    rows.retain(|Row { key, index, .. }| !masks.iter().any(|mask| mask.contains(key, *index)));
                }
                drop(block_region);
                *next_block = segment.find_block(&self.region, block + 1).map(|block| (segment, block));
            }
        }
    }
}
