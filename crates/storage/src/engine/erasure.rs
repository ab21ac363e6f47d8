//! Marks the segments that have erased or discarded rows, so that a compaction rewrites them however full they are.

use super::manifest::Manifest;
use super::{Engine, Event, Table};
use crate::directory::Directory;
use crate::segment::{Cursor, hash_key_prefix};
use crate::{ErasedRows, KeyRange, Liveness, MaintenanceRequest, Read, Region, Row};
use bytes::Bytes;
use std::collections::BTreeSet;

#[derive(Clone, Default)]
pub(super) struct Erasure {
    /// The request that waits for the running checkpoint, which may write some of its rows.
    pub staged_rows: Option<ErasedRows>,
    pub staged_is_pending: Option<bool>,
    /// See [`crate::Storage::set_erasure_pending`].
    is_pending: bool,
    /// Whether the segments with discarded rows have yet to be marked. An undone entry may have had a deleted payload.
    has_unchecked_masks: bool,
    unchecked_regions: Vec<Region>,
    /// The regions for which segments are marked.
    regions: Vec<Region>,
    unchecked_keys: Vec<Bytes>,
    /// The keys of which a marked segment has a row.
    found_keys: BTreeSet<Bytes>,
}

/// Returns whether one of `masks` discards keys at every index. Their owner is gone, so nobody would ask to erase them later.
fn has_dropped_keys(masks: &[Region]) -> bool {
    masks.iter().any(|mask| mask.indexes == (0..=u64::MAX))
}

impl<D: Directory> Engine<D> {
    /// Requests what an earlier run has not finished. Must follow the load of the manifest.
    pub(super) fn resume_erasure(&mut self) {
        let Manifest { tables, has_unfinished_erasure, .. } = &self.manifest;
        self.erasure.is_pending =
            *has_unfinished_erasure || tables[Table::Rows as usize].iter().any(|next| has_dropped_keys(&next.masks));
        if self.erasure.is_pending {
            let regions = Vec::from_iter(has_unfinished_erasure.then(|| KeyRange::all().into()));
            let request = MaintenanceRequest::RepeatErasure(ErasedRows { keys: Vec::new(), regions });
            self.events.push_back(Event::Maintenance(request));
        }
    }

    /// Must follow each checkpoint.
    pub(super) fn start_erasure(&mut self) {
        if let Some(ErasedRows { keys, regions }) = self.erasure.staged_rows.take() {
            self.erasure.unchecked_keys.extend(keys);
            self.erasure.unchecked_regions.extend(regions);
            self.erasure.has_unchecked_masks = true;
            self.compaction.is_requested = true;
        }
    }

    /// Marks the segments that have the next key or overlap the next region, and returns whether there was one. No rewrite may be running, because
    /// its output could have a row that it has classified earlier.
    pub(super) fn check_erased_key(&mut self) -> bool {
        let segments = &mut self.manifest.tables[Table::Rows as usize];
        if std::mem::take(&mut self.erasure.has_unchecked_masks) {
            segments.iter_mut().for_each(|next| next.needs_erasure |= !next.masks.is_empty());
            self.compaction.is_requested = true;
            return true;
        }
        if let Some(region) = self.erasure.unchecked_regions.pop() {
            segments.iter_mut().for_each(|next| next.needs_erasure |= region.overlaps(&next.segment.summary.region));
            self.erasure.regions.push(region);
            self.compaction.is_requested = true;
            return true;
        }
        let Some(key) = self.erasure.unchecked_keys.pop() else {
            let Erasure { found_keys, regions, .. } = &mut self.erasure;
            if !(found_keys.is_empty() && regions.is_empty()) && segments.iter().all(|next| !next.needs_erasure) {
                (*found_keys, *regions) = Default::default();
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
    /// Must precede the manifest of each checkpoint.
    pub fn apply_staged_pending(&mut self) {
        self.is_pending = self.staged_is_pending.take().unwrap_or(self.is_pending);
    }

    /// Returns whether a crash after the write of `manifest` would forget a request.
    pub fn is_unfinished(&self, manifest: &Manifest) -> bool {
        self.is_pending
            || self.staged_rows.is_some()
            || self.has_unchecked_masks
            || !(self.unchecked_keys.is_empty() && self.unchecked_regions.is_empty())
            || manifest.tables[Table::Rows as usize].iter().any(|next| next.needs_erasure)
    }

    /// Returns the request to erase those of `rows` again that may be to be erased, and that a rewrite keeps.
    pub fn review_rows<'a>(&mut self, rows: impl Iterator<Item = (&'a Row, Liveness)>) -> Option<Event> {
        let (mut keys, mut unknown_region) = (Vec::new(), None::<Region>);
        for (Row { key, index, .. }, liveness) in rows {
            if liveness != Liveness::Dead && self.found_keys.contains(key) {
                keys.push(key.clone());
            } else if liveness == Liveness::Unknown && self.regions.iter().any(|region| region.contains(key, *index)) {
                let (first_key, first_index, last_index) = unknown_region
                    .map_or((key.clone(), *index, *index), |next| {
                        (next.keys.start, *index.min(next.indexes.start()), *index.max(next.indexes.end()))
                    });
                unknown_region =
                    Some(Region { keys: KeyRange::from_inclusive(&first_key, key), indexes: first_index..=last_index });
            }
        }
        let rows = Some(ErasedRows { keys, regions: Vec::from_iter(unknown_region) });
        let rows = rows.filter(|rows| *rows != ErasedRows::default())?;
        self.is_pending = true;
        Some(Event::Maintenance(MaintenanceRequest::RepeatErasure(rows)))
    }
}
