//! Row changes that are not yet in the row store, and reads that see through them.

use super::row_store::{RowStore, StoreError};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::ControlFlow::{self, Break, Continue};

pub(super) type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);
pub(super) type RowVisitor<'a> = dyn FnMut(Bytes, Bytes) -> ControlFlow<()> + 'a;

/// The net effect of a sequence of changes: first all of `deletions`, then all of `puts`.
#[derive(Default)]
pub(super) struct Changes {
    /// Disjoint inclusive ranges, from the first key to the last.
    pub(super) deletions: BTreeMap<Bytes, Bytes>,
    pub(super) puts: BTreeMap<Bytes, Bytes>,
    put_bytes: usize,
    deletion_bytes: usize,
}

impl Changes {
    pub(super) fn get_put_bytes(&self) -> u64 {
        self.put_bytes as u64
    }

    pub(super) fn get_deletion_bytes(&self) -> u64 {
        self.deletion_bytes as u64
    }

    /// Returns changes that change nothing, and have the size of these. They stand in for changes that are committed.
    pub(super) fn create_placeholder(&self) -> Self {
        Self { put_bytes: self.put_bytes, deletion_bytes: self.deletion_bytes, ..Self::default() }
    }

    pub(super) fn put_row(&mut self, key: &[u8], value: Bytes) {
        self.put_bytes += key.len() + value.len();
        if let Some(previous) = self.puts.insert(Bytes::copy_from_slice(key), value) {
            self.put_bytes -= key.len() + previous.len();
        }
    }

    pub(super) fn delete_rows(&mut self, first_key: &[u8], last_key: &[u8]) {
        if first_key > last_key {
            return;
        }
        let (mut first_key, mut last_key) = (Bytes::copy_from_slice(first_key), Bytes::copy_from_slice(last_key));
        for (key, value) in self.puts.extract_if(first_key.clone()..=last_key.clone(), |_, _| true) {
            self.put_bytes -= key.len() + value.len();
        }
        let merge_start = self.find_deletion_start(&first_key).unwrap_or(&first_key).clone();
        for (first, last) in self.deletions.extract_if(merge_start..=last_key.clone(), |_, _| true) {
            self.deletion_bytes -= first.len() + last.len();
            (first_key, last_key) = (first_key.min(first), last_key.max(last));
        }
        self.deletion_bytes += first_key.len() + last_key.len();
        self.deletions.insert(first_key, last_key);
    }

    /// Returns the first key of the deletion that contains `key`.
    fn find_deletion_start(&self, key: &[u8]) -> Option<&Bytes> {
        let (first, last) = self.deletions.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (key <= &last[..]).then_some(first)
    }

    /// Returns the parts of the non-empty `range` that no deletion covers, in order. Some may be empty.
    fn iter_undeleted_ranges<'a>(&'a self, (start, end): KeyRange<'a>) -> impl Iterator<Item = KeyRange<'a>> {
        let search_start = match start {
            Included(key) | Excluded(key) => self.find_deletion_start(key).map_or(start, |first| Included(&first[..])),
            Unbounded => Unbounded,
        };
        let mut deletions = self.deletions.range::<[u8], _>((search_start, end));
        let mut next_start = Some(start);
        std::iter::from_fn(move || {
            let (start, deletion) = (next_start?, deletions.next());
            next_start = deletion.map(|(_, last)| Excluded(&last[..]));
            Some((start, deletion.map_or(end, |(first, _)| Excluded(&first[..]))))
        })
    }
}

fn is_range_empty(range: KeyRange) -> bool {
    match range {
        (Included(start), Included(end)) => start > end,
        (Included(start) | Excluded(start), Included(end) | Excluded(end)) => start >= end,
        _ => false,
    }
}

/// Visits the rows in `range` in key order, as they are after `layers`, newest first, are applied to `store`. Deleted
/// ranges are skipped without being read.
pub(super) fn scan_layers(
    layers: &[&Changes],
    store: Option<&RowStore>,
    range: KeyRange,
    visit: &mut RowVisitor,
) -> Result<ControlFlow<()>, StoreError> {
    if is_range_empty(range) {
        return Ok(Continue(()));
    }
    let Some((layer, older_layers)) = layers.split_first() else {
        return store.map_or(Ok(Continue(())), |store| store.scan_rows(range, visit));
    };
    let mut puts = layer.puts.range::<[u8], _>(range).peekable();
    for undeleted in layer.iter_undeleted_ranges(range) {
        let mut merge_row = |older_key: Bytes, older_value: Bytes| {
            while let Some((key, value)) = puts.next_if(|(key, _)| **key < older_key) {
                visit(key.clone(), value.clone())?;
            }
            let replacement = puts.next_if(|(key, _)| **key == older_key);
            visit(older_key, replacement.map_or(older_value, |(_, value)| value.clone()))
        };
        if scan_layers(older_layers, store, undeleted, &mut merge_row)?.is_break() {
            return Ok(Break(()));
        }
    }
    Ok(puts.try_for_each(|(key, value)| visit(key.clone(), value.clone())))
}
