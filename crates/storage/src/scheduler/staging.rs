//! Stages a checkpoint in small steps, so that no send waits for all of it.
//!
//! It passes over the changed records repeatedly. Each pass has at most half the records of the previous one.

use super::Partition;
use crate::Storage;
use listcast_wire::Time;
use std::time::Duration;

/// A step takes a fraction of a millisecond.
const STEP_RECORD_COUNT: usize = 64;
const STEP_BYTES: u64 = 128 << 10;
const STEP_INTERVAL: Duration = Duration::from_micros(250);

pub(super) struct Staging {
    /// The number of records that had changed at the start of this pass, and what is left of them.
    pass_count: usize,
    remaining_count: usize,
    pub next_step_time: Time,
}

fn count_dirty_records(partitions: &[&mut dyn Partition]) -> usize {
    partitions.iter().map(|partition| partition.get_dirty_count()).sum()
}

impl Staging {
    pub fn new(now: Time, partitions: &[&mut dyn Partition]) -> Self {
        let pass_count = count_dirty_records(partitions);
        Self { pass_count, remaining_count: pass_count, next_step_time: now }
    }

    /// Returns whether no record is dirty afterwards.
    pub fn run_step(&mut self, now: Time, storage: &mut dyn Storage, partitions: &mut [&mut dyn Partition]) -> bool {
        let mut is_final = false;
        if self.remaining_count == 0 {
            let dirty_count = count_dirty_records(partitions);
            is_final = dirty_count > self.pass_count / 2;
            (self.pass_count, self.remaining_count) = (dirty_count, dirty_count);
        }
        self.next_step_time = now + STEP_INTERVAL;
        let (max_bytes, mut record_count) = (storage.get_staged_bytes() + STEP_BYTES, 0);
        for partition in partitions.iter_mut() {
            while partition.stage_change(storage) {
                record_count += 1;
                if !is_final && (record_count == STEP_RECORD_COUNT || storage.get_staged_bytes() >= max_bytes) {
                    self.remaining_count = self.remaining_count.saturating_sub(record_count);
                    return count_dirty_records(partitions) == 0;
                }
            }
        }
        true
    }
}
