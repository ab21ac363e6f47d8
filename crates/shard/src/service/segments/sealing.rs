//! Builds segments from the rows, and drops the rows once their segments are safe.
//!
//! The header has the progress of a run, so a new primary repeats at most one segment.

use super::drafts::{Draft, Phase, Purpose};
use crate::service::Server;
use crate::service::row_scan::RowScan;
use crate::state::extents::SegmentPacker;
use crate::state::key_extents::{self, KeySealing, SealedKey, Slot};
use crate::state::replacements::ReplacedExtent;
use crate::state::rows;
use crate::state::segments::{SegmentEntry, SegmentIndex, get_shard_keys};
use listcast_storage::{Read, ReadId, ReadResult, Region};
use listcast_wire::{Threshold, ThresholdKind};

/// A run of `seal_bytes` has this many segments, unless they would be larger than the limit.
const SEGMENTS_PER_RUN: u64 = 16;
const MAX_DATA_BYTES: u64 = 32 << 20;
const SCAN_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Segment, 256 << 10, 256);

/// A draft that is being read from the rows.
pub(super) struct Scan {
    rows: RowScan,
    /// The scan that follows while `rows` are the location and fingerprint rows of a replaced segment.
    next_rows: Option<RowScan>,
    read_id: Option<ReadId>,
    packer: SegmentPacker,
    /// That of its buckets of idempotency keys.
    slot: Slot,
}

impl Server<'_> {
    /// A holder of release 0.4.0 would only double the writes, because no row can be dropped yet.
    pub(super) fn is_sealing_due(&self) -> bool {
        let (directory, sealing) = (self.context.directory, &self.state.header.sealing);
        let is_run_due = self.state.estimate_unsealed_bytes() >= directory.settings().get_seal_bytes()
            && directory.settings().get_segment_copy_count() > 0
            && sealing.keys.as_ref().is_none_or(KeySealing::has_free_slot);
        (is_run_due || sealing.run.is_some() || sealing.has_undropped_run()) && directory.is_version_5_active()
    }

    pub(super) fn get_max_data_bytes(&self) -> usize {
        (self.context.directory.settings().get_seal_bytes() / SEGMENTS_PER_RUN).clamp(1, MAX_DATA_BYTES) as usize
    }

    /// Starts a run, or its next segment.
    pub(super) fn continue_run(&mut self) {
        let (unsealed_bytes, region) = (self.state.estimate_unsealed_bytes(), self.state.find_unsealed_region());
        let is_due = region.is_some() || unsealed_bytes >= self.context.directory.settings().get_seal_bytes();
        if !is_due || !self.is_sealing_due() || !self.check_candidate_hosts(Purpose::Run) {
            return;
        }
        match region {
            None => {
                tracing::info!(shard = %self.state.shard, unsealed_bytes, "sealing the retained messages");
                if self.state.sizes.key_bytes > 0 && self.state.header.sealing.keys.is_none() {
                    self.append_segment_entry(SegmentEntry::SealKeys);
                }
                self.append_segment_entry(SegmentEntry::StartRun);
            }
            Some(region) => self.start_row_scan(Purpose::Run, region, Vec::new()),
        }
    }

    /// Starts building the segment at `index` again from its rows.
    pub(super) fn start_rebuild(&mut self, purpose: Purpose, index: SegmentIndex) {
        let segment = self.state.segments.get_segment(index);
        if let Some(region) = segment.and_then(|next| next.region.intersect(&get_shard_keys(self.state.shard).into()))
            && self.check_candidate_hosts(purpose)
        {
            self.start_row_scan(purpose, region, vec![index]);
        }
    }

    /// Starts a draft once the rows of `region` are committed and in the storage.
    fn start_row_scan(&mut self, purpose: Purpose, region: Region, replaced: Vec<SegmentIndex>) {
        if self.log.get_commit_index() < *region.indexes.end() {
            return;
        } else if self.log.get_staged_index() < *region.indexes.end() {
            return self.environment.needs_checkpoint = true;
        }
        let (rows, packer) = (RowScan::new(region.clone()), SegmentPacker::new(self.get_max_data_bytes()));
        // A replacement may divide its keys differently, so its buckets need a slot of their own.
        let get_slot = |keys: &KeySealing| if purpose == Purpose::Run { keys.run_slot } else { keys.free_slot };
        let slot = self.state.header.sealing.keys.as_ref().map_or(0, get_slot);
        // An operator has accepted the loss of a segment without placements.
        let is_verified = |&&index: &&SegmentIndex| {
            self.state.segments.get_segment(index).is_some_and(|old| !old.placements.is_empty())
        };
        let (rows, next_rows) =
            match replaced.first().filter(is_verified).and_then(|&index| self.state.find_location_region(index)) {
                Some(location_region) => (RowScan::new(location_region), Some(rows)),
                None => (rows, None),
            };
        let scan = Scan { rows, next_rows, read_id: None, packer, slot };
        self.start_draft(purpose, region, replaced, Phase::Scanning(scan));
        self.continue_scan();
    }

    /// Returns `result` unless the draft has started that read.
    pub(super) fn handle_scan_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let Some(Draft { phase: Phase::Scanning(scan), .. }) = self.service.segments.drafts.current.as_deref_mut()
        else {
            return Some(result);
        };
        if scan.read_id.take_if(|read_id| *read_id == id).is_none() {
            return Some(result);
        } else if result.is_complete {
            scan.rows.add_result(result);
            self.continue_scan();
        } else {
            self.postpone_draft("no replica has supplied the rows of a hole");
        }
        None
    }

    /// Packs the rows that have been read, and reads more unless sends need the disk.
    pub(super) fn continue_scan(&mut self) {
        let (max_bytes, is_backlogged) = (self.get_max_data_bytes(), self.is_backlogged());
        let Some(draft) = self.service.segments.drafts.current.as_deref_mut() else { return };
        let Phase::Scanning(Scan { rows, next_rows, read_id: read_id @ None, packer, slot }) = &mut draft.phase else {
            return;
        };
        if next_rows.is_some() {
            let location_rows = std::iter::from_fn(|| rows.pop_row());
            draft
                .replaced_extents
                .extend(location_rows.filter_map(|row| ReplacedExtent::from_row(&row, &draft.region)));
        }
        if let Some(next_rows) = next_rows.take_if(|_| rows.get_next_read().is_none()) {
            *rows = next_rows;
        }
        let can_pad = draft.purpose != Purpose::Run && self.context.directory.is_version_6_active();
        let mut is_full = false;
        while !is_full && let Some(row) = rows.pop_row() {
            let message = rows::parse_message_key(&row.key).filter(|(name, sequence)| {
                self.state.groups.get(name).is_some_and(|group| group.is_sealable(*sequence))
            });
            let key_group = key_extents::parse_row_key(&row.key)
                .and_then(|(hash, _)| self.state.find_sealable_key_group(hash, row.index));
            if message.is_none() && key_group.is_none() {
                continue;
            }
            // A replacement has a part of what fitted before.
            is_full = draft.purpose == Purpose::Run && packer.is_full(max_bytes);
            if is_full {
                draft.region.keys.end = packer.remove_open_keys().unwrap_or_else(|| row.key.to_vec().into());
            } else if let Some((name, sequence)) = message {
                let group = self.state.groups.get(&name).filter(|_| can_pad);
                packer.pad_extent(&name, sequence, |absent| group.is_some_and(|group| !group.is_sealable(absent)));
                packer.add_message(name, sequence, row.value);
            } else if let Some((name, key)) = key_group.zip(SealedKey::from_row(&row)) {
                packer.add_key(name, *slot, key);
            }
        }
        match rows.get_next_read().filter(|_| !is_full) {
            Some(_) if is_backlogged => {}
            Some(region) => {
                *read_id = Some(self.environment.storage.start_read(Read::Scan(region.clone()), SCAN_BYTES.get()))
            }
            None => {
                let packed = std::mem::replace(packer, SegmentPacker::new(0)).finish_segment();
                self.place_draft(packed);
            }
        }
    }

    /// Drops the sealed rows at the end of a run, during a long one, and when it is stuck, as on full disks. Each of their
    /// segments must have its location rows, and confirmed copies on as many hosts as a write needs.
    pub(super) fn review_drop(&mut self) {
        let (directory, sealing) = (self.context.directory, &self.state.header.sealing);
        let segments = self.state.segments.iter_segments_from(sealing.get_dropped_index());
        let mut segments = segments.filter(|(_, next)| !sealing.has_dropped_rows_of(next));
        let byte_count: u64 = segments.clone().map(|(_, segment)| u64::from(segment.id.data_bytes)).sum();
        let is_due = sealing.has_undropped_run()
            || byte_count >= directory.settings().get_seal_bytes()
            || (byte_count > 0 && self.service.segments.drafts.has_failed(Purpose::Run));
        let min_count = self.get_min_copy_count();
        // The controllers ask only such a shard before they remove a holder.
        let is_announced = self.log.get_assignment().sealed_since.is_some();
        let is_safe = |(index, segment)| {
            is_announced
                && index > sealing.loss_index
                && self.count_lasting_copies(&self.list_copies(segment)) >= min_count
        };
        if is_due && directory.is_version_5_active() && segments.all(is_safe) {
            drop(segments);
            self.append_segment_entry(SegmentEntry::DropRows);
        }
    }
}
