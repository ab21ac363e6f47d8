//! A [`crate::Storage`] in memory with fault injection, for tests and the simulator. It runs the real engine.

use crate::Space;
use crate::directory::Directory;
use crate::engine::{Command, Engine, EngineStatistics, Event};
use crate::image::{DiskImage, FileFault, MemoryDirectory};
use crate::store::{Backend, Progress, Store, StoredRecord};
use crate::{StateItem, StorageError};
use bytes::Bytes;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const INFALLIBLE: &str = "files in memory do not fail";

/// Which incomplete writes reach the disk in a crash. The default is none of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct CrashOutcome {
    /// The number of unsynced records that survive. Larger values than exist mean all of them.
    pub kept_unsynced_count: usize,
    /// Whether a running checkpoint is applied.
    pub is_checkpoint_applied: bool,
}

impl CrashOutcome {
    /// Every incomplete write survives.
    pub const KEEP_ALL: Self = Self { kept_unsynced_count: usize::MAX, is_checkpoint_applied: true };
}

#[derive(Clone, Default)]
struct DiskState {
    engine: Engine<MemoryDirectory>,
    /// All records after the last completed checkpoint, durable or not.
    records: Vec<StoredRecord>,
    run_count: u64,
    is_replayed: bool,
    /// The length of the log prefix that the running checkpoint discards, and `appended_count` at its start.
    checkpoint: Option<(usize, u64)>,
    appended_count: u64,
    sync_target: u64,
    durable_count: u64,
    quota_bytes: Option<u64>,
    unavailable_bytes: u64,
    /// The last space that the storage has reported, and the one with the least room since it was last taken.
    last_space: Option<Space>,
    fullest_space: Option<Space>,
    is_automatic: bool,
    is_full: bool,
    are_writes_failing: bool,
    are_reads_deferred: bool,
}

impl DiskState {
    fn run_engine(&mut self) {
        self.engine.run_commands().expect(INFALLIBLE);
        while self.engine.step_compaction().expect(INFALLIBLE) {}
    }

    /// Runs rounds until one recovers no block, and a device that reads again no longer counts as failing.
    fn retry_lost_blocks(&mut self) {
        let count_ended_losses =
            |state: &Self| state.engine.events.iter().filter(|event| matches!(event, Event::LossEnded(_))).count();
        let mut ended_count = None;
        while ended_count.replace(count_ended_losses(self)) != ended_count
            || (self.engine.are_reads_failing() && !self.engine.directory.are_reads_failing)
        {
            self.engine.retry_lost_blocks().expect(INFALLIBLE);
        }
    }

    fn complete_checkpoint(&mut self) {
        let Some((discarded_count, appended_count)) = self.checkpoint.take() else { return };
        self.engine.commands.push_back(Command::SetFirstFrame(0));
        self.run_engine();
        while self.engine.step_checkpoint().expect(INFALLIBLE) {}
        self.records.drain(..discarded_count);
        self.durable_count = self.durable_count.max(appended_count);
    }

    fn complete_writes(&mut self) {
        self.durable_count = self.sync_target;
        self.complete_checkpoint();
    }

    fn capture_image(&self, kept_unsynced_count: usize) -> DiskImage {
        let lost_count = ((self.appended_count - self.durable_count) as usize).saturating_sub(kept_unsynced_count);
        let records = self.records[..self.records.len().saturating_sub(lost_count)].to_vec();
        let mut directory = self.engine.directory.clone();
        directory.are_reads_failing = false;
        DiskImage { directory, records, run_count: self.run_count + 1 }
    }
}

/// The driver's handle to a [`MemoryStorage`]: it completes writes and injects faults.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

impl std::fmt::Debug for MemoryDisk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("MemoryDisk").finish_non_exhaustive()
    }
}

impl MemoryDisk {
    fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the durable count that the started syncs will reach, or `None` if all have completed.
    pub fn get_pending_sync(&self) -> Option<u64> {
        let state = self.lock_state();
        (state.sync_target > state.durable_count).then_some(state.sync_target)
    }

    /// Returns whether a checkpoint has started and not completed.
    pub fn is_checkpoint_running(&self) -> bool {
        self.lock_state().checkpoint.is_some()
    }

    /// Makes the first `record_count` records of this run durable, as far as a sync was started for them.
    pub fn complete_sync(&self, record_count: u64) {
        let mut state = self.lock_state();
        state.durable_count = state.durable_count.max(record_count.min(state.sync_target));
    }

    /// Completes the running checkpoint, if any.
    pub fn complete_checkpoint(&self) {
        self.lock_state().complete_checkpoint();
    }

    /// Completes all started syncs and the running checkpoint, and returns whether there were any.
    pub fn complete_writes(&self) -> bool {
        let mut state = self.lock_state();
        let had_pending_writes = state.sync_target > state.durable_count || state.checkpoint.is_some();
        state.complete_writes();
        had_pending_writes
    }

    /// Sets whether reads and the steps of compactions wait for [`MemoryDisk::complete_reads`]. At first they do not.
    pub fn set_reads_deferred(&self, are_reads_deferred: bool) {
        self.lock_state().are_reads_deferred = are_reads_deferred;
    }

    /// Returns whether [`MemoryDisk::complete_reads`] has work.
    pub fn has_pending_reads(&self) -> bool {
        !self.lock_state().engine.commands.is_empty()
    }

    /// Completes the started reads, and runs a compaction until it needs an answer.
    pub fn complete_reads(&self) {
        self.lock_state().run_engine();
    }

    /// Completes only the first of the started reads.
    pub fn complete_first_read(&self) {
        let mut state = self.lock_state();
        let commands = &mut state.engine.commands;
        let Some(index) = commands.iter().position(|command| matches!(command, Command::Read { .. })) else { return };
        let later_commands = commands.split_off(index + 1);
        state.run_engine();
        state.engine.commands = later_commands;
    }

    /// Returns the number of appended records that are not durable.
    pub fn get_unsynced_count(&self) -> usize {
        let state = self.lock_state();
        (state.appended_count - state.durable_count) as usize
    }

    /// Returns the reported space with the least room since the previous call.
    pub fn take_fullest_space(&self) -> Option<Space> {
        let state = &mut *self.lock_state();
        std::mem::replace(&mut state.fullest_space, state.last_space)
    }

    /// Returns the engine's counters.
    pub fn get_statistics(&self) -> EngineStatistics {
        self.lock_state().engine.statistics
    }

    /// Returns what a crash at this instant would leave on the disk. The storage itself is not affected.
    pub fn capture_image(&self, outcome: CrashOutcome) -> DiskImage {
        let state = self.lock_state();
        if state.checkpoint.is_none() || !outcome.is_checkpoint_applied {
            return state.capture_image(outcome.kept_unsynced_count);
        }
        let mut state = state.clone();
        state.complete_checkpoint();
        state.capture_image(outcome.kept_unsynced_count)
    }

    /// Damages a segment or a manifest under the running storage. `random_number` selects the bytes.
    pub fn inject_fault(&self, fault: FileFault, random_number: u64) {
        self.lock_state().engine.directory.inject_fault(fault, random_number);
    }

    /// Sets whether every read of this run fails, which changes no byte. Their end also retries the lost blocks.
    pub fn set_reads_failing(&self, are_reads_failing: bool) {
        let mut state = self.lock_state();
        if std::mem::replace(&mut state.engine.directory.are_reads_failing, are_reads_failing) && !are_reads_failing {
            state.retry_lost_blocks();
        }
    }

    /// Reads the lost blocks again, and runs one pass of the scrub.
    pub fn scrub_files(&self) {
        let mut state = self.lock_state();
        if !state.engine.directory.is_empty() {
            state.retry_lost_blocks();
            while state.engine.scrub_block().expect(INFALLIBLE).is_some() {}
            state.run_engine();
        }
    }

    /// Sets whether the storage reports that it is full, as it does while writes fail. The driver decides if writes complete.
    pub fn set_full(&self, is_full: bool) {
        self.lock_state().is_full = is_full;
    }

    /// Sets whether the storage reports device errors, which also make it full. The driver decides if writes complete.
    pub fn set_writes_failing(&self, are_writes_failing: bool) {
        self.lock_state().are_writes_failing = are_writes_failing;
    }

    /// Sets the part of the capacity that another program has taken.
    pub fn set_unavailable_bytes(&self, byte_count: u64) {
        self.lock_state().unavailable_bytes = byte_count;
    }

    /// Sets the storage's capacity, which is unlimited at first.
    pub fn set_quota(&self, quota_bytes: Option<u64>) {
        self.lock_state().quota_bytes = quota_bytes;
    }

    /// Scales the size thresholds down by `2^size_shift`, so that small tests reach them.
    pub fn set_size_shift(&self, size_shift: u32) {
        self.lock_state().engine.size_shift = size_shift;
    }
}

impl Backend for MemoryDisk {
    fn load_state(&mut self, visit: &mut dyn FnMut(StateItem)) -> Result<(), StorageError> {
        self.lock_state().engine.load_state(visit).expect(INFALLIBLE);
        Ok(())
    }

    fn read_log(&mut self) -> Result<Vec<StoredRecord>, StorageError> {
        let mut state = self.lock_state();
        Ok(if std::mem::replace(&mut state.is_replayed, true) { Vec::new() } else { state.records.clone() })
    }

    fn append_record_parts(&mut self, parts: &[&[u8]]) -> u64 {
        let mut state = self.lock_state();
        state.records.push(Some(Bytes::from(parts.concat())));
        state.appended_count += 1;
        state.appended_count
    }

    fn start_sync(&mut self, is_checkpoint: bool) {
        let mut state = self.lock_state();
        state.sync_target = state.appended_count;
        if is_checkpoint {
            state.checkpoint = Some((state.records.len(), state.appended_count));
        }
        if state.is_automatic {
            state.complete_writes();
        }
    }

    fn send_command(&mut self, command: Command) {
        let mut state = self.lock_state();
        state.engine.commands.push_back(command);
        if !state.are_reads_deferred {
            state.run_engine();
        }
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.lock_state().engine.events.pop_front()
    }

    fn get_progress(&self) -> Progress {
        let DiskState { engine, durable_count, .. } = &*self.lock_state();
        let EngineStatistics { checkpoint_count, segment_bytes, state_bytes, replaced_state_bytes, .. } =
            engine.statistics;
        Progress {
            durable_count: *durable_count,
            checkpoint_count,
            segment_bytes,
            state_bytes,
            replaced_state_bytes,
            size_shift: engine.size_shift,
        }
    }

    fn are_writes_failing(&self) -> bool {
        self.lock_state().are_writes_failing
    }

    fn get_capacity_bytes(&self, used_bytes: u64, external_bytes: u64) -> u64 {
        let mut state = self.lock_state();
        let quota_bytes = state.quota_bytes.unwrap_or(1 << 50).saturating_sub(external_bytes);
        let capacity_bytes = if state.is_full || state.are_writes_failing {
            state.engine.statistics.segment_bytes - state.engine.statistics.replaced_state_bytes
        } else {
            quota_bytes.saturating_sub(state.unavailable_bytes)
        };
        let space = Space { used_bytes, capacity_bytes };
        state.last_space = Some(space);
        state.fullest_space = [space].into_iter().chain(state.fullest_space).min_by_key(|next| next.get_free_bytes());
        capacity_bytes
    }
}

/// One run of a process on an in-memory disk. To restart, pass [`MemoryDisk::capture_image`] to a new one.
pub type MemoryStorage = Store<MemoryDisk>;

impl Default for MemoryStorage {
    fn default() -> Self {
        Self::new()
    }
}

impl MemoryStorage {
    /// Creates an empty storage whose writes complete as soon as they start.
    pub fn new() -> Self {
        Self::open_automatic(DiskImage::default())
    }

    /// Opens `image`. Writes complete only through [`MemoryStorage::get_disk`]. An image that has lost both manifests
    /// opens empty.
    pub fn open(DiskImage { directory, mut records, run_count }: DiskImage) -> Self {
        let mut engine = Engine::new(directory, run_count << 32);
        if !engine.directory.is_empty() && engine.load_manifest().is_err() {
            engine.directory.list_names().expect(INFALLIBLE).iter().for_each(|name| engine.directory.remove_file(name));
            records.clear();
        }
        let holes = engine.get_header().holes.clone();
        let mut state = DiskState { engine, records, run_count, ..DiskState::default() };
        state.retry_lost_blocks();
        Self::from_backend(MemoryDisk(Arc::new(Mutex::new(state))), holes)
    }

    /// Opens `image`. Writes complete as soon as they start.
    pub fn open_automatic(image: DiskImage) -> Self {
        let storage = Self::open(image);
        storage.backend.lock_state().is_automatic = true;
        storage
    }

    /// Returns the driver's handle, which outlives the storage.
    pub fn get_disk(&self) -> MemoryDisk {
        self.backend.clone()
    }
}
