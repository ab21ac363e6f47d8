//! Decides when a checkpoint is due, and stages most of it in small steps beforehand, so that no send waits for all of it.
//!
//! Staged rows become durable only with the checkpoint, which stages the groups that have changed again meanwhile.

use crate::disk::Disk;
use crate::replica_table::ReplicaTable;
use listcast_wire::Time;
use std::time::Duration;

/// A checkpoint is due when the write-ahead log, the messages in memory or the staged rows reach these sizes.
const LOG_BYTES: u64 = 8 << 20;
const UNSTORED_BYTES: u64 = 4 << 20;
const STAGED_BYTES: u64 = 1 << 20;
/// Those sizes are multiplied by the host's groups divided by this, up to `MAX_LIMIT_FACTOR`. With many groups, frequent
/// checkpoints would rewrite a page for each send, and store messages that are about to be acknowledged.
const GROUPS_PER_LIMIT: usize = 12_288;
const MAX_LIMIT_FACTOR: u64 = 16;
/// A checkpoint is deferred for this long, unless a size reaches `BURST_FACTOR` times its constant. That is twice the
/// longest period of cursor reports, so most messages are acknowledged before a checkpoint would store them.
const DEFERRAL: Duration = Duration::from_secs(10);
const BURST_FACTOR: u64 = 4;
/// Sizes and deferral vary by this much either way. A shard's replicas would otherwise stall together, and so stall its sends.
const JITTER_PERCENT: u64 = 35;
/// A step takes about a millisecond.
const STEP_GROUP_COUNT: usize = 96;
const STEP_MESSAGE_BYTES: usize = 512 << 10;
const STEP_INTERVAL: Duration = Duration::from_millis(2);
/// More groups make the steps larger, so that the log and the messages in memory grow little during a pass.
const MAX_STEP_COUNT: usize = 64;
/// The last step may stage this many groups.
const FINAL_GROUP_COUNT: usize = 4 * STEP_GROUP_COUNT;

/// When the next checkpoint is due.
pub(crate) struct CheckpointLimits {
    factor: u64,
    jitter_percent: u64,
    /// The end of the deferral, while a limit is exceeded.
    pub deadline: Option<Time>,
}

impl CheckpointLimits {
    /// `seed` must differ between hosts, and between the checkpoints of one host.
    pub fn new(table: &ReplicaTable, seed: u64) -> Self {
        let group_count: usize = table.iter_copies().map(|copy| copy.groups.len()).sum();
        Self {
            factor: ((group_count / GROUPS_PER_LIMIT) as u64).clamp(1, MAX_LIMIT_FACTOR),
            jitter_percent: 100 - JITTER_PERCENT + seed % (2 * JITTER_PERCENT + 1),
            deadline: None,
        }
    }

    /// Returns whether a checkpoint is due, and updates `deadline`.
    pub fn poll_due(&mut self, now: Time, disk: &Disk) -> bool {
        let sizes = [
            (disk.storage.get_log_bytes(), LOG_BYTES),
            (disk.storage.get_staged_bytes(), STAGED_BYTES),
            (disk.unstored_bytes as u64, UNSTORED_BYTES),
        ];
        let percent = self.jitter_percent;
        let is_reached = |factor: u64| sizes.iter().any(|&(size, limit)| size >= limit * factor * percent / 100);
        self.deadline = is_reached(self.factor).then(|| self.deadline.unwrap_or(now + DEFERRAL * percent as u32 / 100));
        self.deadline.is_some_and(|deadline| deadline <= now || is_reached(BURST_FACTOR))
    }
}

/// Passes over the changed groups. Each pass has at most half the groups of the previous one, so they end.
pub(crate) struct Staging {
    /// The number of groups that had changed at the start of this pass, and what is left of them.
    pass_count: usize,
    remaining_count: usize,
    step_group_count: usize,
    pub next_step_time: Time,
}

fn count_dirty_groups(table: &ReplicaTable) -> usize {
    table.iter_copies().map(|copy| copy.dirty_groups.len()).sum()
}

impl Staging {
    pub fn start(now: Time, table: &mut ReplicaTable, disk: &mut Disk, limits: &CheckpointLimits) -> Self {
        let copies = table.replicas.values_mut().flat_map(|replica| replica.iter_copies());
        copies.for_each(|copy| copy.compact_groups(disk));
        let pass_count = count_dirty_groups(table);
        let step_group_count = STEP_GROUP_COUNT.max(pass_count / (MAX_STEP_COUNT * limits.factor as usize));
        Self { pass_count, remaining_count: pass_count, step_group_count, next_step_time: now }
    }

    /// Runs a step if one is due. Returns whether the checkpoint should start instead.
    pub fn run_step(&mut self, now: Time, table: &mut ReplicaTable, disk: &mut Disk) -> bool {
        if now < self.next_step_time {
            return false;
        }
        if self.remaining_count <= self.step_group_count {
            let dirty_count = count_dirty_groups(table);
            if dirty_count <= FINAL_GROUP_COUNT.max(self.step_group_count) || dirty_count > self.pass_count / 2 {
                return true;
            }
            (self.pass_count, self.remaining_count) = (dirty_count, dirty_count);
        }
        self.next_step_time = now + STEP_INTERVAL;
        let (initial_bytes, mut group_count) = (disk.unstored_bytes, 0);
        for copy in table.iter_copies_mut() {
            while group_count < self.step_group_count && copy.stage_groups(disk, 1) > 0 {
                group_count += 1;
                if initial_bytes - disk.unstored_bytes >= STEP_MESSAGE_BYTES {
                    self.remaining_count -= group_count;
                    return false;
                }
            }
        }
        self.remaining_count -= self.step_group_count;
        false
    }
}
