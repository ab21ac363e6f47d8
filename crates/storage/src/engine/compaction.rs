//! A compaction: classifies samples to find sparse segments, and rewrites segments without their dead rows.
//!
//! It uses only the masks of completed checkpoints, so it installs its result without waiting for a checkpoint. That
//! lets it free space on a disk on which a checkpoint cannot finish. The state is installed one segment at a time, so
//! its rewrite needs no room for all of it.

use super::manifest::TableSegment;
use super::policy::{estimate_live_bytes, select_row_inputs, select_state_inputs};
use super::{Engine, Event, STEP_BYTES, Table};
use crate::directory::Directory;
use crate::segment::{Cursor, SegmentId, SegmentWriter};
use crate::{KeyRange, Liveness, MaintenanceRequest, Region, Row, Space};
use std::io;

/// These bound a classification, which runs on the data thread, to about 0.2 ms.
const CLASSIFIED_ROW_COUNT: usize = 2048;
const SAMPLED_SEGMENT_COUNT: usize = 16;

#[derive(Clone, PartialEq)]
enum Phase {
    Reading,
    Classifying(Vec<Row>),
    Closing,
    AwaitingConfirmation,
    Installing,
}

#[derive(Clone)]
struct Rewrite {
    table: Table,
    input_ids: Vec<SegmentId>,
    /// Whether no older segment exists, so that the state's deletions are not needed.
    has_oldest_segment: bool,
    cursor: Cursor,
    writer: SegmentWriter,
    phase: Phase,
    /// The key of the last live row, which replaces the rows that follow it.
    live_key: Option<bytes::Bytes>,
    /// The keys that the output replaces, if the inputs have more.
    finished_keys: Option<KeyRange>,
    /// The masks of the checkpoints that have completed since the start.
    masks: Vec<Region>,
}

#[derive(Clone, Default)]
pub(super) struct Compaction {
    pub is_requested: bool,
    space: Option<Space>,
    /// A run rewrites the state once, so it ends even if an estimate is wrong.
    is_state_rewritten: bool,
    unsampled_ids: Vec<SegmentId>,
    /// The segments whose samples are being classified.
    sampled: Vec<TableSegment>,
    rewrite: Option<Box<Rewrite>>,
}

impl Compaction {
    pub fn add_masks(&mut self, masks: &[Vec<Region>; 2]) {
        if let Some(rewrite) = &mut self.rewrite {
            rewrite.masks.extend_from_slice(&masks[rewrite.table as usize]);
        }
    }
}

impl<D: Directory> Engine<D> {
    pub(super) fn start_compaction(&mut self, space: Space) {
        let compaction = &mut self.compaction;
        (compaction.is_requested, compaction.space) = (true, Some(space));
        compaction.is_state_rewritten = compaction.rewrite.as_ref().is_some_and(|next| next.table == Table::State);
        if compaction.unsampled_ids.is_empty() {
            compaction
                .unsampled_ids
                .extend(self.manifest.tables[Table::Rows as usize].iter().map(TableSegment::get_id));
        }
    }

    /// Returns whether there was a step to run.
    pub fn step_compaction(&mut self) -> io::Result<bool> {
        let Some(rewrite) = &self.compaction.rewrite else { return Ok(self.check_erased_key() || self.select_work()) };
        match rewrite.phase {
            Phase::Classifying(_) | Phase::AwaitingConfirmation => return Ok(false),
            // A manifest may name the output already, so this is repeated until it succeeds.
            Phase::Installing => self.install_rewrite()?,
            Phase::Reading | Phase::Closing => {
                if let Err(error) = self.advance_rewrite() {
                    if error.kind() == io::ErrorKind::WouldBlock {
                        return Err(error);
                    }
                    tracing::warn!(%error, "cannot rewrite a segment");
                    self.skip_failed_rewrite();
                }
            }
        }
        Ok(true)
    }

    fn select_work(&mut self) -> bool {
        let (compaction, [state, rows]) = (&mut self.compaction, &self.manifest.tables);
        if !compaction.is_requested || !compaction.sampled.is_empty() {
            return false;
        }
        if !compaction.unsampled_ids.is_empty() {
            let ids = compaction
                .unsampled_ids
                .split_off(compaction.unsampled_ids.len().saturating_sub(SAMPLED_SEGMENT_COUNT));
            compaction.sampled.extend(rows.iter().filter(|next| ids.contains(&next.get_id())).cloned());
            if !compaction.sampled.is_empty() {
                let samples = compaction.sampled.iter().flat_map(|next| next.segment.get_samples());
                let keys = samples.map(|sample| (sample.key.clone(), sample.index)).collect();
                self.events.push_back(Event::Maintenance(MaintenanceRequest::ClassifyRows(keys)));
            }
            return true;
        }
        let space = compaction.space.unwrap_or(Space { used_bytes: 0, capacity_bytes: u64::MAX });
        let (table, inputs) = match std::mem::replace(&mut compaction.is_state_rewritten, true) {
            false => (Table::State, select_state_inputs(state, space, self.get_segment_bytes(space))),
            true => (Table::Rows, select_row_inputs(rows, space, self.get_segment_bytes(space))),
        };
        if inputs.is_empty() {
            (self.compaction.is_requested, self.compaction.is_state_rewritten) =
                (table == Table::State, table == Table::State);
            return true;
        }
        let mut cursor = Cursor::new(KeyRange::all().into());
        inputs
            .iter()
            .rev()
            .for_each(|next| cursor.add_segment(&next.segment, next.masks.clone(), next.list_lost_blocks()));
        let mut writer = self.create_writer(space);
        writer.has_slices = table == Table::Rows;
        self.compaction.rewrite = Some(Box::new(Rewrite {
            table,
            input_ids: inputs.iter().map(|next| next.get_id()).collect(),
            has_oldest_segment: inputs.len() == self.manifest.tables[table as usize].len(),
            cursor,
            writer,
            phase: Phase::Reading,
            live_key: None,
            finished_keys: None,
            masks: Vec::new(),
        }));
        true
    }

    fn advance_rewrite(&mut self) -> io::Result<()> {
        let Some(rewrite) = &mut self.compaction.rewrite else { return Ok(()) };
        rewrite.writer.write_files(&mut self.directory)?;
        if rewrite.phase == Phase::Closing {
            rewrite.phase = Phase::Installing;
            if rewrite.table == Table::Rows {
                rewrite.phase = Phase::AwaitingConfirmation;
                self.events.push_back(Event::Maintenance(MaintenanceRequest::ConfirmCompaction));
            }
            return Ok(());
        }
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        while rows.len() < CLASSIFIED_ROW_COUNT
            && byte_count <= STEP_BYTES >> self.size_shift
            && let Some(row) = rewrite.cursor.read_row(&self.directory)?
        {
            byte_count += row.key.len() + row.value.len();
            if rewrite.table == Table::Rows {
                rows.push(row);
            } else if !(rewrite.has_oldest_segment && row.value.is_empty()) {
                rewrite.writer.add_row(&mut self.next_segment_id, &row.key, row.index, &row.value);
                if !rewrite.writer.get_closed_segments().is_empty() {
                    (rewrite.finished_keys, rewrite.phase) =
                        (Some(KeyRange::from_inclusive(&[], &row.key)), Phase::Closing);
                    break;
                }
            }
        }
        let findings = std::mem::take(&mut rewrite.cursor.findings);
        // The output would lack rows that the input may still have.
        if findings.iter().any(|finding| finding.condition.is_lost()) {
            self.abandon_rewrite();
            self.compaction.is_requested = true;
        } else if byte_count == 0 {
            rewrite.writer.close_segment();
            rewrite.phase = Phase::Closing;
        } else if rewrite.table == Table::Rows {
            let keys = rows.iter().map(|row| (row.key.clone(), row.index)).collect();
            self.events.push_back(Event::Maintenance(MaintenanceRequest::ClassifyRows(keys)));
            rewrite.phase = Phase::Classifying(rows);
        }
        self.report_findings(&findings);
        Ok(())
    }

    pub(super) fn apply_liveness(&mut self, liveness: Vec<Liveness>) {
        let mut liveness = liveness.into_iter().chain(std::iter::repeat(Liveness::Unknown));
        for sampled in self.compaction.sampled.drain(..) {
            let live_bytes = estimate_live_bytes(&sampled, |_| liveness.next() != Some(Liveness::Dead));
            let segments = self.manifest.tables[Table::Rows as usize].iter_mut();
            segments.filter(|next| next.get_id() == sampled.get_id()).for_each(|next| next.live_bytes = live_bytes);
        }
        let Some(rewrite) = &mut self.compaction.rewrite else { return };
        let Phase::Classifying(rows) = &rewrite.phase else { return };
        let layers = [&self.staged].into_iter().chain(self.checkpoint.as_ref().map(|checkpoint| &checkpoint.layers));
        let masks: Vec<_> =
            layers.flat_map(|layers| &layers[Table::Rows as usize].masks).chain(&rewrite.masks).collect();
        let liveness = Vec::from_iter(liveness.take(rows.len()));
        self.events.extend(self.erasure.review_rows(rows.iter().zip(liveness.iter().copied())));
        for (row, liveness) in rows.iter().zip(liveness) {
            if liveness != Liveness::Dead && rewrite.live_key.as_ref() != Some(&row.key) {
                rewrite.writer.add_row(&mut self.next_segment_id, &row.key, row.index, &row.value);
                // A row that has been discarded since the start is of another log, and replaces nothing.
                let is_replacing =
                    liveness == Liveness::Live && !masks.iter().any(|mask| mask.contains(&row.key, row.index));
                rewrite.live_key = is_replacing.then(|| row.key.clone());
            }
        }
        rewrite.phase = Phase::Reading;
    }

    pub(super) fn finish_compaction(&mut self, is_confirmed: bool) {
        match self.compaction.rewrite.as_mut().filter(|rewrite| rewrite.phase == Phase::AwaitingConfirmation) {
            Some(rewrite) if is_confirmed => rewrite.phase = Phase::Installing,
            Some(_) => self.abandon_rewrite(),
            None => {}
        }
    }

    /// Goes on with the rows after the state, and with the other segments that seem dead after one that was not. Their
    /// removal needs no space.
    fn skip_failed_rewrite(&mut self) {
        let Some(rewrite) = &self.compaction.rewrite else { return };
        let mut is_continued = rewrite.table == Table::State;
        for next in &mut self.manifest.tables[Table::Rows as usize] {
            if next.live_bytes == 0 && rewrite.input_ids.contains(&next.get_id()) {
                (next.live_bytes, is_continued) = (next.segment.get_file_bytes(), true);
            }
        }
        self.abandon_rewrite();
        self.compaction.is_requested = is_continued;
    }

    /// Also ends the run. The next one tries again.
    fn abandon_rewrite(&mut self) {
        self.compaction.is_requested = false;
        if let Some(rewrite) = self.compaction.rewrite.take() {
            rewrite.writer.remove_files(&mut self.directory);
        }
    }

    fn install_rewrite(&mut self) -> io::Result<()> {
        let Some(rewrite) = &self.compaction.rewrite else { return Ok(()) };
        let mut manifest = self.manifest.clone();
        let segments = &mut manifest.tables[rewrite.table as usize];
        let is_input = |next: &TableSegment| rewrite.input_ids.contains(&next.get_id());
        let first_index = segments.iter().position(is_input).unwrap_or(0);
        let inputs: Vec<_> = segments.extract_if(.., |next| is_input(next)).collect();
        // A checkpoint may have removed an input while it was read.
        if inputs.len() < rewrite.input_ids.len() {
            self.rewrite_manifest()?;
            self.abandon_rewrite();
            return Ok(());
        }
        let outputs = rewrite.writer.get_closed_segments().iter();
        let finished = Region::from(rewrite.finished_keys.clone().unwrap_or(KeyRange::all()));
        let (inputs, mut remaining): (Vec<_>, Vec<_>) = inputs
            .into_iter()
            .partition(|next| rewrite.finished_keys.is_none() || finished.covers(&next.segment.summary.region));
        remaining.iter_mut().for_each(|next| next.add_masks(std::slice::from_ref(&finished)));
        let remaining_ids: Vec<_> = remaining.iter().map(TableSegment::get_id).collect();
        remaining.extend(outputs.map(|next| TableSegment::new(next.clone(), &rewrite.masks)));
        segments.splice(first_index..first_index, remaining);
        let written_bytes: u64 = rewrite.writer.get_closed_segments().iter().map(|next| next.get_file_bytes()).sum();
        self.install_manifest(manifest)?;
        // The rewrite has read these blocks, so another read lost them.
        let lost_blocks = inputs.iter().flat_map(TableSegment::iter_unreplaced_blocks);
        self.events.extend(lost_blocks.map(|lost| Event::LossEnded(lost.id)));
        self.statistics.compacted_bytes += written_bytes;
        self.compaction.rewrite.take_if(|_| remaining_ids.is_empty());
        if let Some(rewrite) = &mut self.compaction.rewrite {
            rewrite.writer.forget_closed_segments();
            (rewrite.input_ids, rewrite.finished_keys, rewrite.phase) = (remaining_ids, None, Phase::Reading);
        }
        Ok(())
    }
}
