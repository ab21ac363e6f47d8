//! One storage directory of a simulated machine, across the runs of its process.

use listcast_storage::{CrashOutcome, DiskImage, FileFault, MemoryDisk, MemoryStorage, Space};
use rand::RngExt;
use std::time::Duration;

use crate::Random;

/// How a machine's disk behaves. It outlasts restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskCondition {
    /// Writes take the configured time.
    Healthy,
    /// Writes take 10 ms to 2 s.
    Slow,
    /// The storage reports that it is full, and writes still complete.
    AtQuota,
    /// The storage reports that it is full, and no write completes.
    Full,
    /// No write completes, and nothing is reported.
    Stalled,
    /// Writes complete, and reads only together with a checkpoint.
    StalledReads,
    /// The storage has this capacity in bytes, and writes complete.
    Small(u64),
    /// Every read of a file fails, and no byte changes.
    FailingReads,
    /// The storage reports device errors, and its repeated writes complete.
    FailingWrites,
    /// Writes take this long.
    Delayed(Duration),
    /// Checkpoints take this much longer.
    SlowCheckpoints(Duration),
}

/// What happens to the disk of a stopped process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskDamage {
    /// Everything but the identity key is lost, and the peer gets a new address.
    Erase,
    /// The contents return to the last [`crate::Fault::BackUpDisk`].
    RollBack,
    /// Each log loses a random suffix, durable records included.
    Truncate,
    /// A random record of each log is unreadable.
    LoseRecord,
}

/// Disk work that completes later.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Write {
    Sync {
        record_count: u64,
    },
    Checkpoint,
    /// The started reads, and a step of a compaction.
    Reads,
}

#[derive(Default)]
pub(crate) struct Volume {
    /// The contents while no process runs.
    pub image: DiskImage,
    backup: DiskImage,
    handle: Option<MemoryDisk>,
    quota_bytes: Option<u64>,
    is_syncing: bool,
    is_checkpointing: bool,
    is_reading: bool,
}

impl Volume {
    pub fn open_storage(&mut self, condition: DiskCondition, size_shift: u32) -> Box<MemoryStorage> {
        let storage = MemoryStorage::open(std::mem::take(&mut self.image));
        storage.get_disk().set_size_shift(size_shift);
        (self.handle, self.is_syncing, self.is_checkpointing) = (Some(storage.get_disk()), false, false);
        self.is_reading = false;
        storage.get_disk().set_reads_deferred(true);
        // A process that cannot read its state exits, and its supervisor starts it until it can.
        self.set_condition(if condition == DiskCondition::FailingReads { DiskCondition::Healthy } else { condition });
        Box::new(storage)
    }

    /// Ends the run with `outcome`, or with a random legal one.
    pub fn close_storage(&mut self, random: &mut Random, outcome: Option<CrashOutcome>) {
        let Some(handle) = self.handle.take() else { return };
        self.image = handle.capture_image(outcome.unwrap_or_else(|| CrashOutcome {
            kept_unsynced_count: random.random_range(0..=handle.get_unsynced_count()),
            is_checkpoint_applied: random.random(),
        }));
    }

    pub fn set_quota(&mut self, quota_bytes: u64) {
        self.quota_bytes = Some(quota_bytes);
        self.handle.iter().for_each(|handle| handle.set_quota(self.quota_bytes));
    }

    pub fn set_condition(&self, condition: DiskCondition) {
        if let Some(handle) = &self.handle {
            handle.set_full(matches!(condition, DiskCondition::AtQuota | DiskCondition::Full));
            handle.set_quota(if let DiskCondition::Small(bytes) = condition { Some(bytes) } else { self.quota_bytes });
            handle.set_reads_failing(condition == DiskCondition::FailingReads);
            handle.set_writes_failing(condition == DiskCondition::FailingWrites);
        }
    }

    pub fn damage_file(&mut self, random: &mut Random, fault: FileFault) {
        match &self.handle {
            Some(handle) => handle.inject_fault(fault, random.random()),
            None => self.image.inject_fault(fault, random.random()),
        }
    }

    pub fn get_segment_bytes(&self) -> u64 {
        self.handle.as_ref().map_or(0, |disk| disk.get_statistics().segment_bytes)
    }

    pub fn take_fullest_space(&self) -> Option<Space> {
        self.handle.as_ref()?.take_fullest_space()
    }

    pub fn scrub_files(&self) {
        self.handle.iter().for_each(MemoryDisk::scrub_files);
    }

    /// Returns what a power loss would leave now.
    pub fn copy_image(&self) -> DiskImage {
        match &self.handle {
            Some(handle) => handle.capture_image(CrashOutcome::default()),
            None => self.image.clone(),
        }
    }

    pub fn save_backup(&mut self) {
        self.backup = self.copy_image();
    }

    pub fn apply_damage(&mut self, random: &mut Random, damage: DiskDamage) {
        match damage {
            DiskDamage::Erase => self.image = DiskImage::default(),
            DiskDamage::RollBack => self.image = self.backup.clone(),
            DiskDamage::LoseRecord => self.image.damage_record(random.random_range(0..=self.image.record_count())),
            DiskDamage::Truncate => {
                let record_count = self.image.record_count();
                let max_lost_count = if random.random() { record_count } else { record_count.min(4) };
                self.image.truncate_log(record_count - random.random_range(0..=max_lost_count));
            }
        }
    }

    /// Returns the next write that the process has started and the disk has not. One of each kind runs at a time.
    pub fn poll_write(&mut self, condition: DiskCondition) -> Option<Write> {
        let handle = self.handle.as_ref()?;
        if !self.is_syncing
            && let Some(record_count) = handle.get_pending_sync()
        {
            self.is_syncing = true;
            return Some(Write::Sync { record_count });
        }
        if !self.is_reading && condition != DiskCondition::StalledReads && handle.has_pending_reads() {
            self.is_reading = true;
            return Some(Write::Reads);
        }
        let starts_checkpoint = !self.is_checkpointing && handle.is_checkpoint_running();
        self.is_checkpointing |= starts_checkpoint;
        starts_checkpoint.then_some(Write::Checkpoint)
    }

    pub fn complete_write(&mut self, write: Write) {
        let Some(handle) = &self.handle else { return };
        match write {
            Write::Sync { record_count } => {
                self.is_syncing = false;
                handle.complete_sync(record_count);
            }
            Write::Reads => {
                self.is_reading = false;
                handle.complete_reads();
            }
            Write::Checkpoint => {
                self.is_checkpointing = false;
                handle.complete_checkpoint();
            }
        }
    }
}
