//! Decides when a storage checkpoints and compacts, for all the partitions that share it.

mod erasure;
mod liveness;
mod staging;
mod turnover;

use crate::{KeyRange, MaintenanceRequest, Storage, StorageHealth};
use listcast_wire::Time;
use liveness::Classifier;
use staging::Staging;
use std::time::Duration;
use turnover::Turnover;

/// A checkpoint is due when the log, or the data in memory, has been at these sizes for `DEFERRAL`, or reaches
/// `BURST_FACTOR` times them. Most messages are acknowledged within that time, and never become rows.
const LOG_BYTES: u64 = 8 << 20;
const MEMORY_BYTES: u64 = 4 << 20;
const DEFERRAL: Duration = Duration::from_secs(10);
const BURST_FACTOR: u64 = 4;
/// The sizes of a burst grow by this much of the [turnover]. Memory then holds the messages that await their acks.
const LOG_TURNOVER_MILLIS: u64 = 4000;
const MEMORY_TURNOVER_MILLIS: u64 = 2000;
/// Sizes and deferral vary by this much either way, so that the replicas of a partition do not checkpoint together.
const JITTER_PERCENT: u64 = 35;
/// The time from a change to the compaction that frees its dead rows. It grows by as much for each GiB that is stored.
const COMPACTION_DELAY: Duration = Duration::from_secs(1);
/// The growth for each GiB while space is scarce, when sends may be refused until the compaction. Sampling a GiB takes
/// about 0.2 ms of the caller's thread.
const SCARCE_DELAY_PER_GIBIBYTE: Duration = Duration::from_millis(10);
/// While data is refused, a checkpoint is due once the live data has shrunk by this fraction of the capacity.
const SHRINKAGE_DIVISOR: u64 = 128;

/// A replicated state machine that owns a range of a storage's keys.
pub trait Partition {
    /// Returns its keys, in the state and in the rows.
    fn get_keys(&self) -> KeyRange;
    /// Returns the index of the last log entry that it has applied.
    fn get_applied_index(&self) -> u64;
    /// Returns the index of the last log entry that it knows to be committed.
    fn get_committed_index(&self) -> u64;
    /// Returns the number of records that have changed since they were staged.
    fn get_dirty_count(&self) -> usize;
    /// Stages one changed record and its rows. Returns false if there was none.
    fn stage_change(&mut self, storage: &mut dyn Storage) -> bool;
    /// Like [`Self::stage_change`], but may leave a record that this checkpoint has already staged to [`Self::stage_header`].
    fn stage_or_defer_change(&mut self, storage: &mut dyn Storage) -> bool {
        self.stage_change(storage)
    }
    /// Stages whatever else a checkpoint needs. No record is dirty, and the checkpoint starts next.
    fn stage_header(&mut self, storage: &mut dyn Storage);
    /// Marks every record, and the header, as changed.
    fn mark_all_dirty(&mut self);
    /// Returns whether a row is still needed. A dead row must stay dead, and so must the older rows of its key.
    fn is_row_live(&self, key: &[u8], index: u64) -> bool;
    /// Returns whether its dead and replaced rows must be kept for now, because an earlier state is being read.
    fn is_pinned(&self) -> bool {
        false
    }
    /// Exempts `key`, which is being erased, from the present pin.
    fn unpin_key(&mut self, _key: &bytes::Bytes) {}
    /// Returns whether it is pinned, and `key` is not exempt.
    fn is_key_pinned(&self, _key: &[u8]) -> bool {
        self.is_pinned()
    }
}

/// Call [`Scheduler::run`] after each batch of inputs, at [`Scheduler::poll_timeout`] and on storage progress.
#[derive(Default)]
pub struct Scheduler {
    /// Whether the user refuses some data for space, although the storage may not be full.
    pub is_refusing_data: bool,
    /// The user's estimate of its live data. It only decides when a checkpoint is worth its cost.
    pub live_bytes: u64,
    /// The user's estimate of its records. Their growth takes space before a checkpoint has stored it.
    pub record_bytes: u64,
    /// Their size at the starts of the last two checkpoints, the later one second, or else at the start of this run.
    checkpoint_record_bytes: Option<[u64; 2]>,
    started_count: u64,
    is_checkpoint_requested: bool,
    /// Chosen anew for each checkpoint.
    jitter_percent: Option<u64>,
    deferral_end: Option<Time>,
    staging: Option<Staging>,
    classifier: Classifier,
    erasure: erasure::Erasure,
    turnover: Turnover,
    /// The log's size, the used space and the completed count when `compaction_time` was last considered.
    observed_progress: Option<(u64, u64, u64)>,
    compaction_time: Option<Time>,
    /// The size of the live data at the start of this run's last checkpoint.
    checkpoint_live_bytes: Option<u64>,
}

impl Scheduler {
    /// Returns the value of [`Scheduler::get_completed_count`] at which the present state is durable.
    pub fn request_checkpoint(&mut self) -> u64 {
        self.is_checkpoint_requested = true;
        self.started_count + 1
    }

    /// Has the rows of `keys`, which are dead or about to be, removed from the files within seconds.
    pub fn request_erasure(&mut self, now: Time, keys: Vec<bytes::Bytes>) {
        self.erasure.add_keys(now, keys);
    }

    /// Has the rows and the log records of a deleted partition removed from the files.
    pub fn request_discard_erasure(&mut self, now: Time) {
        self.erasure.add_regions(now, Vec::new());
    }

    /// Has all dead rows of `keys` removed from the files, by a rewrite of each segment that overlaps them.
    pub fn request_range_erasure(&mut self, now: Time, keys: crate::KeyRange) {
        self.erasure.add_regions(now, vec![keys.into()]);
    }

    /// Returns the number of completed checkpoints.
    pub fn get_completed_count(&self, storage: &dyn Storage) -> u64 {
        self.started_count - u64::from(storage.is_checkpoint_running())
    }

    /// Returns when [`Scheduler::run`] must be called next.
    pub fn poll_timeout(&self) -> Option<Time> {
        let step_time = self.staging.as_ref().map(|staging| staging.next_step_time);
        [self.deferral_end, step_time, self.compaction_time, self.classifier.deadline, self.erasure.start_time]
            .into_iter()
            .flatten()
            .min()
    }

    /// Does the work that is due, and returns whether a checkpoint has started. `seed` must differ between hosts and
    /// over time. `unstaged_bytes` is the size of the rows that `partitions`, which are in key order, hold in memory.
    pub fn run<'a, P: Partition + 'a>(
        &mut self,
        now: Time,
        seed: u64,
        storage: &mut dyn Storage,
        unstaged_bytes: u64,
        partitions: impl Iterator<Item = &'a mut P>,
    ) -> bool {
        storage.set_unstaged_bytes(unstaged_bytes);
        let record_bytes = *self.checkpoint_record_bytes.get_or_insert([self.record_bytes; 2]);
        let stored_record_bytes = record_bytes[usize::from(!storage.is_checkpoint_running())];
        storage.set_state_growth(self.record_bytes.saturating_sub(stored_record_bytes));
        self.turnover.record_sizes(now, storage.get_appended_bytes(), self.live_bytes);
        storage.set_turnover(self.turnover.get_bytes_per_second());
        let needs_space = self.schedule_compaction(now, storage)
            && (storage.get_health() == StorageHealth::Full
                || (self.is_refusing_data && self.has_storage_shrunk(storage, unstaged_bytes)));
        self.is_checkpoint_requested |= self.erasure.poll_checkpoint(now);
        let request = storage.poll_maintenance();
        let is_staging_due = self.poll_staging_due(now, seed, storage, unstaged_bytes);
        if request.is_none() && self.classifier.deadline.is_none() && !is_staging_due && !needs_space {
            return false;
        }
        let partitions = &mut partitions.map(|next| next as &mut dyn Partition).collect::<Vec<_>>()[..];
        // Only a checkpoint frees deleted records, and dead rows that are in memory.
        self.is_checkpoint_requested |= needs_space
            && (storage.get_staged_bytes() > 0 || partitions.iter().any(|partition| partition.get_dirty_count() > 0));
        self.handle_requests(now, storage, request, partitions);
        if !self.poll_staging_due(now, seed, storage, unstaged_bytes)
            || !self.staging.get_or_insert_with(|| Staging::new(now, partitions)).run_step(now, storage, partitions)
        {
            return false;
        }
        partitions.iter_mut().for_each(|partition| partition.stage_header(storage));
        storage.set_unstaged_bytes(0);
        self.erasure.stage_erasure(now, storage, partitions);
        storage.start_checkpoint();
        self.started_count += 1;
        self.turnover.record_checkpoint();
        self.checkpoint_record_bytes = Some([record_bytes[1], self.record_bytes]);
        self.checkpoint_live_bytes = Some(self.live_bytes);
        (self.is_checkpoint_requested, self.jitter_percent, self.deferral_end, self.staging) =
            (false, None, None, None);
        true
    }

    /// Returns whether a compaction has started.
    fn schedule_compaction(&mut self, now: Time, storage: &mut dyn Storage) -> bool {
        let is_due = self.compaction_time.take_if(|time| *time <= now).is_some();
        if is_due {
            storage.start_compaction();
        }
        let progress = (storage.get_log_bytes(), storage.get_space().used_bytes, self.get_completed_count(storage));
        if self.observed_progress.replace(progress) != Some(progress) {
            self.request_compaction(now, storage);
        }
        is_due
    }

    /// Returns whether much of the last checkpoint's data is dead. Before this run's first checkpoint,
    /// the replayed log may have deleted any amount.
    fn has_storage_shrunk(&self, storage: &dyn Storage, unstaged_bytes: u64) -> bool {
        let remaining_bytes = self.live_bytes.saturating_sub(unstaged_bytes);
        let shrinkage_bytes = self.checkpoint_live_bytes.unwrap_or(u64::MAX).saturating_sub(remaining_bytes);
        shrinkage_bytes > storage.get_space().capacity_bytes / SHRINKAGE_DIVISOR
    }

    fn request_compaction(&mut self, now: Time, storage: &dyn Storage) {
        let space = storage.get_space();
        if space.used_bytes > 0 {
            let delay_per_gibibyte = if space.is_scarce() { SCARCE_DELAY_PER_GIBIBYTE } else { COMPACTION_DELAY };
            let time = now + COMPACTION_DELAY + delay_per_gibibyte * (space.used_bytes >> 30) as u32;
            self.compaction_time = Some(self.compaction_time.map_or(time, |earlier| earlier.min(time)));
        }
    }

    fn handle_requests(
        &mut self,
        now: Time,
        storage: &mut dyn Storage,
        mut request: Option<MaintenanceRequest>,
        partitions: &mut [&mut dyn Partition],
    ) {
        loop {
            if let Some(is_committed) = self.classifier.poll_confirmation(now, partitions)
                && !storage.finish_compaction(is_committed)
            {
                self.request_compaction(now, storage);
            }
            match request.take().or_else(|| storage.poll_maintenance()) {
                None => return,
                Some(MaintenanceRequest::ClassifyRows(rows)) => {
                    storage.submit_liveness(self.classifier.classify_rows(&rows, partitions));
                    if self.classifier.has_stalled_partition() || partitions.iter().any(|next| next.is_pinned()) {
                        self.request_compaction(now, storage);
                    }
                }
                Some(MaintenanceRequest::ConfirmCompaction) => self.classifier.start_confirmation(now),
                Some(MaintenanceRequest::RewriteState) => {
                    storage.delete_state(KeyRange::all());
                    partitions.iter_mut().for_each(|partition| partition.mark_all_dirty());
                    (self.is_checkpoint_requested, self.staging) = (true, None);
                }
                Some(MaintenanceRequest::RepeatErasure(rows)) => self.erasure.repeat_erasure(now, rows),
                Some(MaintenanceRequest::StartCheckpoint) => self.is_checkpoint_requested = true,
            }
        }
    }

    /// Returns whether a step of a checkpoint's staging is due, and updates `deferral_end`.
    fn poll_staging_due(&mut self, now: Time, seed: u64, storage: &dyn Storage, unstaged_bytes: u64) -> bool {
        if let Some(staging) = &self.staging {
            return staging.next_step_time <= now;
        }
        if storage.is_checkpoint_running() {
            return false;
        }
        let percent = *self.jitter_percent.get_or_insert(100 - JITTER_PERCENT + seed % (2 * JITTER_PERCENT + 1));
        let (log_bytes, memory_bytes) = (storage.get_log_bytes(), storage.get_staged_bytes() + unstaged_bytes);
        let get_turnover_bytes = |millis: u64| self.turnover.get_bytes_per_second() * millis / 1000;
        let is_large = log_bytes * 100 >= LOG_BYTES * percent || memory_bytes * 100 >= MEMORY_BYTES * percent;
        let is_burst = log_bytes * 100
            >= (BURST_FACTOR * LOG_BYTES + get_turnover_bytes(LOG_TURNOVER_MILLIS)) * percent
            || memory_bytes.saturating_sub(get_turnover_bytes(MEMORY_TURNOVER_MILLIS)) * 100
                >= BURST_FACTOR * MEMORY_BYTES * percent;
        let deferral_end = is_large.then(|| self.deferral_end.unwrap_or(now + DEFERRAL * percent as u32 / 100));
        self.is_checkpoint_requested |= is_burst
            || deferral_end.is_some_and(|time| time <= now)
            || storage.is_congested()
            // The log's two files must fit a small disk.
            || (log_bytes >= LOG_BYTES / 8 && log_bytes >= storage.get_space().capacity_bytes / 16);
        self.deferral_end = deferral_end.filter(|_| !self.is_checkpoint_requested);
        self.is_checkpoint_requested
    }
}
