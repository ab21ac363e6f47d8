//! What the driver measures. Every type merges across threads and machines.

mod backlog;
mod histogram;
mod logs;
mod machine;
mod roles;
mod stages;
mod statistics;
mod usage;

pub use backlog::{BACKLOG_COUNTERS, BacklogFigures, BacklogSample, MessageTotal, Transfer};
pub use histogram::Histogram;
pub use logs::{LogDigest, LogReader};
pub use machine::{MachineLoad, RunQueueWait, StepUsage};
pub use roles::{NodeUsage, Role, RoleUsage};
pub use stages::{StageEvent, StageEvents};
pub use statistics::{ClusterSample, Measurements, PhaseStatistics, Second, SizeClass};
pub use usage::{Usage, UsageMeter};

use std::collections::BTreeMap;

/// Adds each count in `other` to `total`.
pub fn merge_counts<K: Ord + Clone>(total: &mut BTreeMap<K, u64>, other: &BTreeMap<K, u64>) {
    for (key, count) in other {
        *total.entry(key.clone()).or_default() += count;
    }
}
