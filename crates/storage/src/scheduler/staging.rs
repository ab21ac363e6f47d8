//! Stages a checkpoint in small steps, so that no send waits for all of it.
//!
//! Each step stages as many records as have changed since the previous one, and some more. So it ends however fast
//! records change, and a step costs little more than the inputs before it. Each partition gets its share of a step. One that
//! finished early would stage its busy records again in every later step. It defers the large ones among them to the last.

use super::Partition;
use crate::Storage;
use listcast_wire::Time;
use std::time::Duration;

/// A step takes a fraction of a millisecond.
const STEP_RECORD_COUNT: usize = 64;
const STEP_BYTES: u64 = 128 << 10;
/// A step also stages this multiple of the bytes that were logged since the previous one. A row costs little against its
/// entry, and every message that arrives before the last step becomes one.
const LOGGED_BYTES_FACTOR: u64 = 8;
const STEP_INTERVAL: Duration = Duration::from_micros(250);

pub(super) struct Staging {
    /// The number of dirty records after the previous step.
    dirty_count: usize,
    /// The storage's appended bytes at the previous step, if there was one.
    appended_bytes: Option<u64>,
    pub next_step_time: Time,
}

fn count_dirty_records(partitions: &[&mut dyn Partition]) -> usize {
    partitions.iter().map(|partition| partition.get_dirty_count()).sum()
}

impl Staging {
    pub fn new(now: Time, partitions: &[&mut dyn Partition]) -> Self {
        Self { dirty_count: count_dirty_records(partitions), appended_bytes: None, next_step_time: now }
    }

    /// Returns whether no record is dirty afterwards.
    pub fn run_step(&mut self, now: Time, storage: &mut dyn Storage, partitions: &mut [&mut dyn Partition]) -> bool {
        let dirty_count = count_dirty_records(partitions);
        let changed_count = dirty_count.saturating_sub(self.dirty_count);
        self.next_step_time = now + STEP_INTERVAL;
        let appended_bytes = storage.get_appended_bytes();
        let logged_bytes = self.appended_bytes.replace(appended_bytes).map_or(0, |previous| appended_bytes - previous);
        let max_bytes = storage.get_staged_bytes() + STEP_BYTES + LOGGED_BYTES_FACTOR * logged_bytes;
        let mut record_count = 0;
        'step: for partition in partitions.iter_mut() {
            let share =
                (partition.get_dirty_count() * (changed_count + STEP_RECORD_COUNT)).div_ceil(dirty_count.max(1));
            for _ in 0..share {
                if !partition.stage_or_defer_change(storage) {
                    break;
                }
                record_count += 1;
                if record_count > changed_count && storage.get_staged_bytes() >= max_bytes {
                    break 'step;
                }
            }
        }
        self.dirty_count = count_dirty_records(partitions);
        self.dirty_count == 0
    }
}
