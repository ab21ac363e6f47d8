//! Classifies rows for a compaction, and confirms it once the state that classified them is committed.
//!
//! A partition applies entries before they commit. An entry that kills a row may still be lost, and the row needed again.

use super::Partition;
use crate::{KeyRange, Liveness};
use bytes::Bytes;
use listcast_wire::Time;
use std::time::Duration;

/// A partition that has not committed by then is stalled. Its rows are kept, so that it delays no other's compaction.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

/// The partitions of `keys` have to commit `index`.
struct Dependency {
    keys: KeyRange,
    index: u64,
}

impl Dependency {
    /// A log that is shorter than `index` has been replaced, together with its uncommitted rows.
    fn is_pending(&self, partitions: &[&mut dyn Partition]) -> bool {
        let is_behind = |next: &dyn Partition| next.get_committed_index() < self.index.min(next.get_applied_index());
        partitions.iter().any(|next| is_behind(*next) && next.get_keys().overlaps(&self.keys))
    }
}

#[derive(Default)]
pub(super) struct Classifier {
    /// What the dead rows since the last confirmation rest on.
    dependencies: Vec<Dependency>,
    stalled: Vec<Dependency>,
    /// Present while a confirmation waits.
    pub deadline: Option<Time>,
}

impl Classifier {
    pub fn classify_rows(&mut self, rows: &[(Bytes, u64)], partitions: &[&mut dyn Partition]) -> Vec<Liveness> {
        self.stalled.retain(|dependency| dependency.is_pending(partitions));
        let ranges: Vec<KeyRange> = partitions.iter().map(|partition| partition.get_keys()).collect();
        let mut has_dead_row = vec![false; partitions.len()];
        let classify_row = |(key, index): &(Bytes, u64)| {
            let partition_index = ranges.partition_point(|keys| keys.end <= key);
            if !ranges.get(partition_index).is_some_and(|keys| keys.contains(key))
                || *index > partitions[partition_index].get_committed_index()
                || partitions[partition_index].is_key_pinned(key)
                || self.stalled.iter().any(|dependency| dependency.keys.contains(key))
            {
                Liveness::Unknown
            } else if partitions[partition_index].is_row_live(key, *index) {
                Liveness::Live
            } else {
                has_dead_row[partition_index] = true;
                Liveness::Dead
            }
        };
        let liveness = rows.iter().map(classify_row).collect();
        for ((partition, keys), _) in partitions.iter().zip(ranges).zip(has_dead_row).filter(|(_, has_row)| *has_row) {
            self.dependencies.retain(|dependency| dependency.keys != keys);
            self.dependencies.push(Dependency { keys, index: partition.get_applied_index() });
        }
        liveness
    }

    pub fn has_stalled_partition(&self) -> bool {
        !self.stalled.is_empty()
    }

    pub fn start_confirmation(&mut self, now: Time) {
        self.deadline = Some(now + COMMIT_TIMEOUT);
    }

    /// Returns whether every dependency is committed, once that holds or the timeout has passed.
    pub fn poll_confirmation(&mut self, now: Time, partitions: &[&mut dyn Partition]) -> Option<bool> {
        let deadline = self.deadline?;
        self.dependencies.retain(|dependency| dependency.is_pending(partitions));
        let is_committed = self.dependencies.is_empty();
        (is_committed || deadline <= now).then(|| {
            self.stalled.append(&mut self.dependencies);
            self.deadline = None;
            is_committed
        })
    }
}
