//! What the driver measures. Every type merges across threads and machines.

mod histogram;
mod statistics;
mod usage;

pub use histogram::Histogram;
pub use statistics::{Measurements, PhaseStatistics, Second, SizeClass};
pub use usage::{Usage, UsageMeter};

use std::collections::BTreeMap;

/// Adds each count in `other` to `total`.
pub fn merge_counts<K: Ord + Clone>(total: &mut BTreeMap<K, u64>, other: &BTreeMap<K, u64>) {
    for (key, count) in other {
        *total.entry(key.clone()).or_default() += count;
    }
}
