//! Marks the segments that have erased or discarded rows, so that a compaction rewrites them however full they are.

use super::{Engine, Event, Table};
use crate::directory::Directory;
use crate::segment::{Cursor, hash_key_prefix};
use crate::{Liveness, MaintenanceRequest, Read, Region, Row};
use bytes::Bytes;
use std::collections::BTreeSet;

#[derive(Clone, Default)]
pub(super) struct Erasure {
    /// The keys that wait for the running checkpoint, which may write rows of them.
    pub staged_keys: Option<Vec<Bytes>>,
    unchecked_keys: Vec<Bytes>,
    /// The keys of which a marked segment has a row.
    found_keys: BTreeSet<Bytes>,
}

/// Returns whether one of `masks` discards keys at every index. Their owner is gone, so nobody would ask to erase them later.
pub(super) fn has_dropped_keys(masks: &[Region]) -> bool {
    masks.iter().any(|mask| mask.indexes == (0..=u64::MAX))
}

impl<D: Directory> Engine<D> {
    /// Must follow each checkpoint.
    pub(super) fn start_erasure(&mut self) {
        if let Some(keys) = self.erasure.staged_keys.take() {
            self.erasure.unchecked_keys.extend(keys);
            let segments = self.manifest.tables[Table::Rows as usize].iter_mut();
            segments.for_each(|next| next.needs_erasure |= has_dropped_keys(&next.masks));
            self.compaction.is_requested = true;
        }
    }

    /// Marks the segments that have the next key, and returns whether there was one. No rewrite may be running, because
    /// its output could have a row that it has classified earlier.
    pub(super) fn check_erased_key(&mut self) -> bool {
        let segments = &mut self.manifest.tables[Table::Rows as usize];
        let Some(key) = self.erasure.unchecked_keys.pop() else {
            if !self.erasure.found_keys.is_empty() && segments.iter().all(|next| !next.needs_erasure) {
                self.erasure.found_keys.clear();
            }
            return false;
        };
        let (region, hash, mut findings) =
            (Read::from_key(key.clone()).get_region(), hash_key_prefix(&key), Vec::new());
        for next in segments.iter_mut().filter(|next| next.segment.may_contain_prefix(hash)) {
            let mut cursor = Cursor::new(region.clone());
            cursor.add_segment(&next.segment, Vec::new(), next.list_lost_blocks());
            if !matches!(cursor.read_row(&self.directory), Ok(None)) {
                next.needs_erasure = true;
                self.erasure.found_keys.insert(key.clone());
            }
            findings.append(&mut cursor.findings);
        }
        self.report_findings(&findings);
        true
    }
}

impl Erasure {
    /// Returns the request to erase `row` again, if it is to be erased and a rewrite keeps it.
    pub fn review_row(&self, row: &Row, liveness: Liveness) -> Option<Event> {
        (liveness != Liveness::Dead && self.found_keys.contains(&row.key))
            .then(|| Event::Maintenance(MaintenanceRequest::RepeatErasure(vec![row.key.clone()])))
    }
}
