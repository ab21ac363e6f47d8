//! Returns all rows of a region in key order. A read of the storage may cover only the first log indexes of its region.

use bytes::Bytes;
use listcast_storage::{KeyRange, ReadResult, Region, Row};
use std::collections::BTreeMap;

pub(super) struct RowScan {
    /// The unread parts. Each has other indexes, and the keys up to the end of the region.
    bands: Vec<Region>,
    /// The rows that have been read and not returned: the highest index of each key, and its value.
    rows: BTreeMap<Bytes, (u64, Bytes)>,
}

impl RowScan {
    pub fn new(region: Region) -> Self {
        Self { bands: Vec::from_iter(region.overlaps(&region).then_some(region)), rows: BTreeMap::new() }
    }

    /// Returns the region to read next, unless all are read.
    pub fn get_next_read(&self) -> Option<&Region> {
        self.bands.last()
    }

    /// Adds the complete `result` of the read of [`Self::get_next_read`].
    pub fn add_result(&mut self, result: ReadResult) {
        let Region { keys, indexes } = self.bands.pop().expect("a read has been started");
        let last_index = *result.covered.indexes.end().min(indexes.end());
        let later_keys = KeyRange { start: result.covered.keys.end, end: keys.end.clone() };
        let parts = [
            Region { keys: later_keys, indexes: *indexes.start()..=last_index },
            Region { keys, indexes: last_index + 1..=*indexes.end() },
        ];
        self.bands.extend(parts.into_iter().filter(|part| part.overlaps(part)));
        self.bands.sort_by(|first, second| second.keys.start.cmp(&first.keys.start));
        for row in result.rows {
            let newest = self.rows.entry(row.key).or_default();
            if newest.0 <= row.index {
                *newest = (row.index, row.value);
            }
        }
    }

    /// Returns the newest row of the next key, unless an unread part may have an earlier one.
    pub fn pop_row(&mut self) -> Option<Row> {
        let first = self.rows.first_entry()?;
        let is_next = self.bands.last().is_none_or(|band| *first.key() < band.keys.start);
        is_next.then(|| first.remove_entry()).map(|(key, (index, value))| Row { key, index, value })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_storage::{MemoryStorage, Read, Storage};

    #[test]
    fn rows_of_many_checkpoints_come_in_key_order() {
        let (mut storage, get_key) = (MemoryStorage::new(), |index: u64| (index * 7919 % 2003).to_be_bytes());
        for index in 1..=2000 {
            storage.put_row(&get_key(index), index, &index.to_be_bytes());
            if index % 40 == 0 {
                storage.start_checkpoint();
            }
        }
        let mut scan = RowScan::new(Region { keys: KeyRange::all(), indexes: 11..=1990 });
        let (mut rows, mut max_band_count) = (Vec::new(), 0);
        while let Some(region) = scan.get_next_read() {
            storage.start_read(Read::Scan(region.clone()), 300);
            scan.add_result(storage.poll_read().unwrap().1);
            max_band_count = max_band_count.max(scan.bands.len());
            rows.extend(std::iter::from_fn(|| scan.pop_row()).map(|row| (row.key.to_vec(), row.value.to_vec())));
        }
        let mut expected: Vec<_> =
            (11..=1990).map(|index| (get_key(index).into(), index.to_be_bytes().into())).collect();
        expected.sort();
        assert!(rows == expected && max_band_count > 2, "{} rows in {max_band_count} bands", rows.len());
    }
}
