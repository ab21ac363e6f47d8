//! The side of a storage that runs on the data thread. It only fills buffers, and keeps the holes.

use crate::engine::{Batch, Command, Event, LossId, Table};
use crate::holes::Holes;
use crate::{
    ErasedRows, KeyRange, Liveness, LogItem, MaintenanceRequest, Read, ReadId, ReadResult, Region, Row, Space,
    StateItem, Storage, StorageError, StorageHealth,
};
use bytes::Bytes;
use std::collections::VecDeque;
use std::ops::Range;

/// The storage is congested once the log, or the rows in memory, that no completed checkpoint covers reach these sizes.
const MAX_LOG_BYTES: u64 = 96 << 20;
const MAX_ROW_BYTES: u64 = 48 << 20;
/// They grow by these seconds of the turnover, which cover a running checkpoint and the changes during it.
const LOG_TURNOVER_SECONDS: u64 = 8;
const ROW_TURNOVER_SECONDS: u64 = 4;
/// The memory that a staged row takes besides its key and value.
const ROW_OVERHEAD_BYTES: usize = 96;
const BATCH_BYTES: usize = 56 << 10;

/// What a [`Backend`] has completed.
#[derive(Clone, Copy)]
pub struct Progress {
    pub durable_count: u64,
    pub checkpoint_count: u64,
    pub segment_bytes: u64,
    /// See [`crate::EngineStatistics`].
    pub state_bytes: u64,
    pub replaced_state_bytes: u64,
    /// Multiplies the sizes that make checkpoints due by `2^size_shift`.
    pub size_shift: u32,
}

/// An owned [`LogItem`]. `None` stands for lost records.
pub type StoredRecord = Option<Bytes>;

/// Runs a log and an engine.
pub trait Backend: Send {
    fn load_state(&mut self, visit: &mut dyn FnMut(StateItem)) -> Result<(), StorageError>;
    /// Returns the next part of the previous run's log, which is empty at its end.
    fn read_log(&mut self) -> Result<Vec<StoredRecord>, StorageError>;
    fn append_record_parts(&mut self, parts: &[&[u8]]) -> u64;
    /// With `is_checkpoint`, also sends [`Command::SetFirstFrame`] once the sync is complete.
    fn start_sync(&mut self, is_checkpoint: bool);
    /// Makes the next checkpoints empty the files that they recycle.
    fn erase_log(&mut self) {}
    fn send_command(&mut self, command: Command);
    fn poll_event(&mut self) -> Option<Event>;
    fn get_progress(&self) -> Progress;
    /// See [`Space::capacity_bytes`].
    fn get_capacity_bytes(&self, used_bytes: u64, external_bytes: u64) -> u64;
    /// See [`Storage::are_writes_failing`].
    fn are_writes_failing(&self) -> bool;
}

/// The sizes of the changes between two checkpoints.
#[derive(Clone, Copy, Default)]
struct Sizes {
    log_bytes: u64,
    state_bytes: u64,
    row_bytes: u64,
}

/// A [`Storage`] on a backend.
pub struct Store<B> {
    pub(crate) backend: B,
    batch: Batch,
    staged: Sizes,
    /// The sizes of the last checkpoint that started.
    checkpointed: Sizes,
    unstaged_bytes: u64,
    state_growth_bytes: u64,
    reserved_bytes: u64,
    appended_bytes: u64,
    replayed_bytes: u64,
    turnover_bytes_per_second: u64,
    external_bytes: u64,
    started_checkpoint_count: u64,
    holes: Holes,
    /// For each unanswered read, the holes that have overlapped it since it started.
    running_reads: VecDeque<Vec<Region>>,
    started_read_count: u64,
    finished_reads: VecDeque<(ReadId, ReadResult)>,
    requests: VecDeque<MaintenanceRequest>,
    /// Whether the checkpoint that replaces lost blocks has been requested.
    has_requested_checkpoint: bool,
    are_reads_failing: bool,
    /// Whether rows were discarded after a classification on which the running compaction may rest.
    is_liveness_stale: Option<bool>,
}

impl<B: Backend> Store<B> {
    pub(crate) fn from_backend(backend: B, holes: Vec<Region>) -> Self {
        let mut store = Self {
            backend,
            batch: Batch::default(),
            staged: Sizes::default(),
            checkpointed: Sizes::default(),
            unstaged_bytes: 0,
            state_growth_bytes: 0,
            reserved_bytes: 0,
            appended_bytes: 0,
            replayed_bytes: 0,
            turnover_bytes_per_second: 0,
            external_bytes: 0,
            started_checkpoint_count: 0,
            holes: Holes::new(holes),
            running_reads: VecDeque::new(),
            started_read_count: 0,
            finished_reads: VecDeque::new(),
            requests: VecDeque::new(),
            has_requested_checkpoint: false,
            are_reads_failing: false,
            is_liveness_stale: None,
        };
        store.receive_events();
        store
    }

    fn stage_row(&mut self, table: Table, key: &[u8], index: u64, head: &[u8], tail: Bytes) -> u64 {
        let size = get_staged_size(key, head) + tail.len() as u64;
        if self.batch.add_row(table, key, index, head, tail) >= BATCH_BYTES {
            self.send_batch();
        }
        size
    }

    fn send_batch(&mut self) {
        if !self.batch.is_empty() {
            self.backend.send_command(Command::Put(std::mem::take(&mut self.batch)));
        }
    }

    fn send_in_order(&mut self, command: Command) {
        self.send_batch();
        self.backend.send_command(command);
    }

    fn add_loss(&mut self, id: LossId, regions: Vec<Region>) {
        self.running_reads.iter_mut().for_each(|holes| holes.extend_from_slice(&regions));
        self.holes.add_loss(id, regions);
    }

    fn receive_events(&mut self) {
        while let Some(event) = self.backend.poll_event() {
            match event {
                Event::Rows(rows, covered) => {
                    let holes = self.running_reads.pop_front().expect("the engine answers each read once");
                    let holes: Vec<_> = holes.iter().filter_map(|hole| hole.intersect(&covered)).collect();
                    let id = self.started_read_count - self.running_reads.len() as u64;
                    self.finished_reads
                        .push_back((id, ReadResult { rows, covered, is_complete: holes.is_empty(), holes }));
                }
                Event::Loss(id, regions) => self.add_loss(id, regions),
                Event::LossEnded(id) => self.holes.end_loss(id),
                Event::LossPersists(id) if self.get_space().get_free_bytes() == 0 && !self.are_writes_failing() => {
                    self.holes.replace_loss(id)
                }
                Event::LossPersists(_) => {}
                Event::ReadsFailing(are_reads_failing) => self.are_reads_failing = are_reads_failing,
                Event::Maintenance(request) if self.requests.contains(&request) => {}
                Event::Maintenance(request) => self.requests.push_back(request),
            }
        }
    }

    /// Returns how many times the pending changes, without `excluded_log_bytes`, reach the limit of congestion.
    fn get_lag_factor(&self, progress: Progress, excluded_log_bytes: u64) -> u64 {
        let Sizes { log_bytes, row_bytes, .. } = self.get_pending_sizes(progress);
        // Half of the shift makes congestion rare in a simulation, as it is in a real cluster.
        let size_shift = progress.size_shift / 2;
        let max_log_bytes = MAX_LOG_BYTES + LOG_TURNOVER_SECONDS * self.turnover_bytes_per_second;
        let max_row_bytes = MAX_ROW_BYTES + ROW_TURNOVER_SECONDS * self.turnover_bytes_per_second;
        (((log_bytes - excluded_log_bytes) << size_shift) / max_log_bytes)
            .max((row_bytes << size_shift) / max_row_bytes)
    }

    /// Returns the sizes of the changes that no completed checkpoint covers.
    fn get_pending_sizes(&self, progress: Progress) -> Sizes {
        let is_running = progress.checkpoint_count < self.started_checkpoint_count;
        let running = if is_running { self.checkpointed } else { Sizes::default() };
        Sizes {
            log_bytes: running.log_bytes + self.staged.log_bytes,
            state_bytes: running.state_bytes + self.staged.state_bytes,
            row_bytes: running.row_bytes + self.staged.row_bytes + self.unstaged_bytes,
        }
    }
}

fn get_staged_size(key: &[u8], value: &[u8]) -> u64 {
    (key.len() + value.len() + ROW_OVERHEAD_BYTES) as u64
}

/// Shrinks `region` so that it avoids `hole`, unless that has its first key and index.
fn avoid_hole(region: &mut Region, hole: &Region) {
    if !hole.overlaps(region) {
        return;
    }
    if hole.keys.start > region.keys.start {
        region.keys.end = hole.keys.start.clone();
    } else if hole.indexes.start() > region.indexes.start() {
        region.indexes = *region.indexes.start()..=hole.indexes.start() - 1;
    }
}

impl<B: Backend> Storage for Store<B> {
    fn load_state(&mut self, visit: &mut dyn FnMut(StateItem)) -> Result<(), StorageError> {
        self.backend.load_state(visit)
    }

    fn replay_log(&mut self, visit: &mut dyn FnMut(&mut dyn Storage, LogItem)) -> Result<(), StorageError> {
        loop {
            let records = self.backend.read_log()?;
            if records.is_empty() {
                self.replayed_bytes = self.staged.log_bytes;
                return Ok(());
            }
            for record in records {
                self.staged.log_bytes += record.as_ref().map_or(0, |record| record.len() as u64);
                visit(self, record.as_deref().map_or(LogItem::Lost, LogItem::Record));
            }
        }
    }

    fn append_record_parts(&mut self, parts: &[&[u8]]) -> u64 {
        let record_bytes: u64 = parts.iter().map(|part| part.len() as u64).sum();
        self.staged.log_bytes += record_bytes;
        self.appended_bytes += record_bytes;
        self.backend.append_record_parts(parts)
    }

    fn get_appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    fn set_turnover(&mut self, bytes_per_second: u64) {
        self.turnover_bytes_per_second = bytes_per_second;
    }

    fn start_sync(&mut self) {
        self.backend.start_sync(false);
    }

    fn get_durable_count(&self) -> u64 {
        self.backend.get_progress().durable_count
    }

    fn get_log_bytes(&self) -> u64 {
        self.staged.log_bytes << self.backend.get_progress().size_shift
    }

    fn put_state(&mut self, key: &[u8], value: &[u8]) {
        self.staged.state_bytes += self.stage_row(Table::State, key, 0, value, Bytes::new());
    }

    fn put_owned_state(&mut self, key: &[u8], value: Bytes) {
        match value.len() < BATCH_BYTES {
            true => self.put_state(key, &value),
            false => self.staged.state_bytes += self.stage_row(Table::State, key, 0, &[], value),
        }
    }

    fn delete_state(&mut self, keys: KeyRange) {
        self.staged.state_bytes += ROW_OVERHEAD_BYTES as u64;
        self.send_in_order(Command::Discard(Table::State, keys.into()));
    }

    fn put_row_parts(&mut self, key: &[u8], index: u64, head: &[u8], tail: Bytes) {
        self.staged.row_bytes += self.stage_row(Table::Rows, key, index, head, tail);
    }

    fn discard_rows(&mut self, region: Region) {
        self.holes.remove_region(&region);
        self.running_reads.iter_mut().for_each(|holes| holes.push(region.clone()));
        self.is_liveness_stale = self.is_liveness_stale.and(Some(true));
        self.staged.row_bytes += ROW_OVERHEAD_BYTES as u64;
        self.send_in_order(Command::Discard(Table::Rows, region));
    }

    fn erase_rows(&mut self, rows: ErasedRows) {
        self.send_in_order(Command::Erase(rows));
        self.backend.erase_log();
    }

    fn set_erasure_pending(&mut self, is_pending: bool) {
        self.send_in_order(Command::SetErasurePending(is_pending));
    }

    fn add_hole(&mut self, region: Region) {
        self.running_reads.iter_mut().for_each(|holes| holes.push(region.clone()));
        self.holes.add_region(region);
    }

    fn fill_hole(&mut self, region: &Region) {
        self.holes.remove_region(region);
    }

    fn supply_rows(&mut self, covered: &Region, mut rows: Vec<Row>, is_complete: bool) {
        let regions: Vec<_> = self.get_holes().iter().filter_map(|hole| hole.intersect(covered)).collect();
        rows.retain(|row| regions.iter().any(|region| region.contains(&row.key, row.index)));
        if is_complete && !self.holes.overlaps_loss(covered) {
            rows.iter().for_each(|row| self.put_row(&row.key, row.index, &row.value));
        } else if !rows.is_empty() {
            self.staged.row_bytes += rows.iter().map(|row| get_staged_size(&row.key, &row.value)).sum::<u64>();
            self.send_in_order(Command::Merge(covered.clone(), rows));
        }
        if is_complete {
            self.fill_hole(covered);
        }
    }

    fn get_holes(&self) -> &[Region] {
        self.holes.get_regions()
    }

    fn start_read(&mut self, mut read: Read, max_bytes: usize) -> ReadId {
        if let Read::Scan(region) = &mut read {
            self.get_holes().iter().for_each(|hole| avoid_hole(region, hole));
        }
        let region = read.get_region();
        let holes = self.get_holes().iter().filter(|hole| hole.overlaps(&region)).cloned().collect();
        self.running_reads.push_back(holes);
        self.send_in_order(Command::Read(read, max_bytes));
        self.started_read_count += 1;
        self.started_read_count
    }

    fn poll_read(&mut self) -> Option<(ReadId, ReadResult)> {
        self.receive_events();
        self.finished_reads.pop_front()
    }

    fn get_running_reads(&self) -> Range<ReadId> {
        self.started_read_count + 1 - self.running_reads.len() as u64..self.started_read_count + 1
    }

    fn get_staged_bytes(&self) -> u64 {
        (self.staged.state_bytes + self.staged.row_bytes) << self.backend.get_progress().size_shift
    }

    fn set_unstaged_bytes(&mut self, byte_count: u64) {
        self.unstaged_bytes = byte_count;
    }

    fn set_state_growth(&mut self, byte_count: u64) {
        self.state_growth_bytes = byte_count;
    }

    fn set_reserved_bytes(&mut self, byte_count: u64) {
        self.reserved_bytes = byte_count;
    }

    fn start_checkpoint(&mut self) {
        assert!(!self.is_checkpoint_running(), "start_checkpoint was called while a checkpoint is running");
        let (holes, replaced_ids) = (self.holes.stored.clone(), std::mem::take(&mut self.holes.replaced_ids));
        self.has_requested_checkpoint = false;
        let space = self.get_space();
        self.send_in_order(Command::StartCheckpoint { holes, replaced_ids, space });
        self.checkpointed = std::mem::take(&mut self.staged);
        self.started_checkpoint_count += 1;
        self.backend.start_sync(true);
    }

    fn is_checkpoint_running(&self) -> bool {
        self.backend.get_progress().checkpoint_count < self.started_checkpoint_count
    }

    fn are_reads_failing(&self, region: &Region) -> bool {
        self.are_reads_failing && self.holes.overlaps_loss(region)
    }

    fn are_writes_failing(&self) -> bool {
        self.backend.are_writes_failing()
    }

    fn is_congested(&self) -> bool {
        let progress = self.backend.get_progress();
        // An earlier run may have filled the log, and only further entries can free the space for its checkpoint.
        let replayed_bytes = if progress.checkpoint_count == 0 { self.replayed_bytes } else { 0 };
        self.get_lag_factor(progress, 0) > 0
            && (self.get_lag_factor(progress, replayed_bytes) > 1 || self.get_health() == StorageHealth::Healthy)
    }

    fn has_headroom(&self) -> bool {
        self.get_lag_factor(self.backend.get_progress(), 0) <= 1 && self.get_health() == StorageHealth::Healthy
    }

    fn start_compaction(&mut self) {
        let progress = self.backend.get_progress();
        if progress.segment_bytes > 0 {
            let space = self.get_space();
            let used_bytes = space.used_bytes + progress.replaced_state_bytes;
            self.backend.send_command(Command::StartCompaction(Space { used_bytes, ..space }));
        }
    }

    fn poll_maintenance(&mut self) -> Option<MaintenanceRequest> {
        self.receive_events();
        if !self.holes.replaced_ids.is_empty() && !std::mem::replace(&mut self.has_requested_checkpoint, true) {
            self.requests.push_back(MaintenanceRequest::StartCheckpoint);
        }
        self.requests.pop_front()
    }

    fn submit_liveness(&mut self, liveness: Vec<Liveness>) {
        self.is_liveness_stale.get_or_insert(false);
        self.backend.send_command(Command::SubmitLiveness(liveness));
    }

    fn finish_compaction(&mut self, is_committed: bool) -> bool {
        let is_confirmed = self.is_liveness_stale.take() != Some(true) && is_committed;
        self.backend.send_command(Command::FinishCompaction { is_confirmed });
        is_confirmed
    }

    fn set_external_bytes(&mut self, byte_count: u64) {
        self.external_bytes = byte_count;
    }

    fn get_space(&self) -> Space {
        let progress = self.backend.get_progress();
        let Sizes { state_bytes, row_bytes, .. } = self.get_pending_sizes(progress);
        // A record counts once while a checkpoint replaces it. The capacity leaves room for the second copy.
        let stored_state_bytes = progress.state_bytes.saturating_sub(progress.replaced_state_bytes);
        let stored_bytes = progress.segment_bytes.saturating_sub(progress.replaced_state_bytes);
        // It does so only for the stored records, so their growth counts twice.
        let added_state_bytes = state_bytes.saturating_sub(stored_state_bytes).max(2 * self.state_growth_bytes);
        let used_bytes = stored_bytes + added_state_bytes + row_bytes + self.reserved_bytes;
        Space { used_bytes, capacity_bytes: self.backend.get_capacity_bytes(used_bytes, self.external_bytes) }
    }
}
