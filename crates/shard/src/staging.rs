//! Stages most of a checkpoint in small steps beforehand, so that no send waits for all of it.
//!
//! Staged rows become durable only with the checkpoint, which stages the groups that have changed again meanwhile.

use crate::disk::Disk;
use crate::replica_table::ReplicaTable;
use listcast_wire::Time;
use std::time::Duration;

/// A step takes about a millisecond.
const STEP_GROUP_COUNT: usize = 96;
const STEP_INTERVAL: Duration = Duration::from_millis(2);
/// More groups make the steps larger, so that the log and the messages in memory grow little meanwhile.
const MAX_STEP_COUNT: usize = 64;

pub(crate) struct Staging {
    /// What is left of the groups that had changed at the start. Later changes do not postpone the checkpoint.
    remaining_count: usize,
    step_count: usize,
    pub next_step_time: Time,
}

impl Staging {
    pub fn new(now: Time, table: &ReplicaTable) -> Self {
        let copies = table.replicas.values().filter_map(|replica| replica.copy.as_ref());
        let remaining_count: usize = copies.map(|copy| copy.dirty_groups.len()).sum();
        Self { remaining_count, step_count: 0, next_step_time: now }
    }

    /// Runs a step if one is due. Returns whether the checkpoint should start instead.
    pub fn run_step(&mut self, now: Time, table: &mut ReplicaTable, disk: &mut Disk) -> bool {
        if now < self.next_step_time {
            return false;
        }
        let mut group_count = STEP_GROUP_COUNT.max(self.remaining_count / (MAX_STEP_COUNT - self.step_count));
        if self.remaining_count <= group_count {
            return true;
        }
        self.remaining_count -= group_count;
        (self.step_count, self.next_step_time) = (self.step_count + 1, now + STEP_INTERVAL);
        for copy in table.replicas.values_mut().filter_map(|replica| replica.copy.as_mut()) {
            group_count -= copy.stage_groups(disk, group_count);
        }
        false
    }
}
