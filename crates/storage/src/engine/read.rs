//! Reads through the layers in memory and the segments.

use super::{Batch, Engine, Event, Layer, SortKey, Table};
use crate::directory::Directory;
use crate::segment::{BlockCache, Cursor, hash_key_prefix};
use crate::{KeyRange, Read, Region, Row, StateItem};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;

/// A scan narrows its indexes to those of about this many segments, because it reads a block of each.
const SCAN_SEGMENT_COUNT: usize = 8;

/// Collects rows up to the end of the key that reaches `max_bytes`.
struct Page {
    rows: VecDeque<Row>,
    remaining_bytes: usize,
}

impl Page {
    fn new(max_bytes: usize) -> Self {
        Self { rows: VecDeque::new(), remaining_bytes: max_bytes.max(1) }
    }

    /// Returns whether `row` was added.
    fn add_row(&mut self, row: Row) -> bool {
        let has_room = self.remaining_bytes > 0 || self.rows.back().is_some_and(|last| last.key == row.key);
        if has_room {
            self.remaining_bytes = self.remaining_bytes.saturating_sub(row.key.len() + row.value.len());
            self.rows.push_back(row);
        }
        has_room
    }
}

impl Layer {
    fn read_page(&self, region: &Region, masks: &[Region], max_bytes: usize) -> VecDeque<Row> {
        let mut page = Page::new(max_bytes);
        (self.rows.range(SortKey::new(region.keys.start.clone(), u64::MAX)..))
            .take_while(|(SortKey { key, .. }, _)| *key < region.keys.end)
            .filter(|(SortKey { key, index: Reverse(index), .. }, _)| {
                region.indexes.contains(index) && !masks.iter().any(|mask| mask.contains(key, *index))
            })
            .all(|(SortKey { key, index, .. }, value)| {
                page.add_row(Row { key: key.clone(), index: index.0, value: value.clone() })
            });
        page.rows
    }
}

impl<D: Directory> Engine<D> {
    /// Returns a cursor that is valid for the first `max_bytes` of the rows of `region`.
    fn create_cursor(&self, region: &Region, prefix_hash: Option<u64>, max_bytes: usize) -> Cursor {
        let (mut cursor, mut masks) = (Cursor::new(region.clone()), Vec::new());
        for layers in [&self.staged].into_iter().chain(self.checkpoint.as_ref().map(|checkpoint| &checkpoint.layers)) {
            let layer = &layers[Table::Rows as usize];
            cursor.add_rows(layer.read_page(region, &masks, max_bytes));
            masks.extend(layer.masks.iter().filter(|mask| mask.overlaps(region)).cloned());
        }
        for next in &self.manifest.tables[Table::Rows as usize] {
            if prefix_hash.is_none_or(|hash| next.segment.may_contain_prefix(hash)) {
                let own_masks = next.masks.iter().filter(|mask| mask.overlaps(region));
                cursor.add_segment(
                    &next.segment,
                    masks.iter().chain(own_masks).cloned().collect(),
                    next.list_lost_blocks(),
                );
            }
        }
        cursor
    }

    pub(super) fn execute_read(&mut self, read: &Read, max_bytes: usize, cache: &mut BlockCache) -> io::Result<()> {
        let (mut region, prefix_hash) = match read {
            Read::Lookup { first_key, .. } => (read.get_region(), Some(hash_key_prefix(first_key))),
            Read::Scan(region) => (self.narrow_scan(region), None),
        };
        let mut cursor = self.create_cursor(&region, prefix_hash, max_bytes);
        let mut page = Page::new(max_bytes);
        (cursor.cache, cursor.is_lookup) = (std::mem::take(cache), prefix_hash.is_some());
        while cursor.read_row(&self.directory)?.is_some_and(|row| page.add_row(row)) {}
        *cache = cursor.cache;
        if let Some(last) = page.rows.back().filter(|_| page.remaining_bytes == 0) {
            region.keys = KeyRange::from_inclusive(&region.keys.start, &last.key);
        }
        let mut rows = Vec::from(page.rows);
        if let Read::Lookup { first_key, .. } = read {
            rows.retain(|row| row.key.len() == first_key.len());
            rows.dedup_by(|later, earlier| later.key == earlier.key);
        }
        self.report_findings(&cursor.findings);
        self.events.push_back(Event::Rows(rows, region));
        Ok(())
    }

    pub(super) fn merge_rows(&mut self, region: &Region, rows: &[Row]) -> io::Result<()> {
        let mut cursor = self.create_cursor(region, None, usize::MAX);
        let mut missing_rows: BTreeMap<_, _> =
            rows.iter().map(|row| ((row.key.clone(), Reverse(row.index)), row.value.clone())).collect();
        while let Some(row) = cursor.read_row(&self.directory)? {
            missing_rows.remove(&(row.key, Reverse(row.index)));
        }
        self.report_findings(&cursor.findings);
        let mut batch = Batch::default();
        for ((key, Reverse(index)), value) in missing_rows {
            batch.add_row(Table::Rows, &key, index, &[], value);
        }
        self.stage_batch(batch);
        Ok(())
    }

    fn narrow_scan(&self, region: &Region) -> Region {
        let segments = self.manifest.tables[Table::Rows as usize].iter().map(|next| &next.segment);
        let mut last_indexes: Vec<u64> = segments
            .filter_map(|segment| Some(*segment.get_block_indexes(segment.find_block(region, 0)?).end()))
            .collect();
        if last_indexes.len() <= 2 * SCAN_SEGMENT_COUNT {
            return region.clone();
        }
        let last_index = *last_indexes.select_nth_unstable(SCAN_SEGMENT_COUNT - 1).1;
        Region { keys: region.keys.clone(), indexes: region.intersect_indexes(&(0..=last_index)) }
    }

    pub fn load_state(&mut self, visit: &mut dyn FnMut(StateItem)) -> io::Result<()> {
        let mut cursor = Cursor::new(KeyRange::all().into());
        for next in self.manifest.tables[Table::State as usize].iter().rev() {
            cursor.add_segment(&next.segment, next.masks.clone(), next.list_lost_blocks());
        }
        while let Some(row) = cursor.read_row(&self.directory)? {
            if !row.value.is_empty() {
                visit(StateItem::Record(&row.key, &row.value));
            }
        }
        // Lost state is discarded, which an error of the whole device must not cause.
        cursor.findings.iter().find_map(|finding| finding.condition.get_error()).map_or(Ok(()), Err)?;
        self.report_findings(&cursor.findings);
        for next in &self.manifest.tables[Table::State as usize] {
            let regions = next.lost_blocks.iter().flat_map(|lost| next.get_unmasked_regions(lost.block));
            regions.for_each(|region| visit(StateItem::Lost(region.keys)));
        }
        Ok(())
    }
}
