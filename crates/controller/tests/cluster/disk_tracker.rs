//! Records every state of each disk, and which disk faults the cluster has not repaired yet.

use crate::harness::Cluster;
use listcast_storage::{CrashOutcome, DiskImage, MemoryDisk};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
struct DiskHistory {
    images: Vec<DiskImage>,
    /// The number of unsynced records and the pending sync, of which each write changes at least one.
    progress: (usize, Option<u64>),
}

impl DiskHistory {
    /// Adds the state after each unsynced record, unless it is already among the last images.
    fn record_writes(&mut self, disk: &MemoryDisk) {
        let unsynced_count = disk.get_unsynced_count();
        for kept_unsynced_count in 1..=unsynced_count {
            let image = disk.capture_image(CrashOutcome { kept_unsynced_count, is_checkpoint_applied: false });
            if self.images.iter().rev().take(unsynced_count).all(|known| known.byte_count() != image.byte_count()) {
                self.images.push(image);
            }
        }
    }
}

#[derive(Default)]
pub struct DiskTracker {
    /// The node whose disk was rolled back, until it has caught up.
    pub rolled_back_node: Option<usize>,
    /// The nodes that have lost their logs, until they have caught up.
    pub empty_nodes: BTreeSet<usize>,
    histories: BTreeMap<usize, DiskHistory>,
}

impl DiskTracker {
    /// Must be called after each event of `cluster`.
    pub fn observe_disks(&mut self, cluster: &Cluster) {
        for node in 0..cluster.nodes.len() {
            let Some(process) = &cluster.nodes[node].process else { continue };
            let history = self.histories.entry(node).or_default();
            let progress = (process.disk.get_unsynced_count(), process.disk.get_pending_sync());
            if std::mem::replace(&mut history.progress, progress) != progress && progress.0 > 0 {
                history.record_writes(&process.disk);
            }
            if process.controller.get_directory().is_some()
                && !cluster.is_provisional_fork(node)
                && process.disk.get_pending_sync().is_none()
            {
                self.rolled_back_node.take_if(|rolled_back_node| *rolled_back_node == node);
                self.empty_nodes.remove(&node);
            }
        }
    }

    /// Returns the states after the last `write_count` writes of `node`.
    pub fn list_rollback_images(&self, node: usize, write_count: usize) -> Vec<&DiskImage> {
        let images = self.histories.get(&node).into_iter().flat_map(|history| history.images.iter().rev());
        images.take(write_count).collect()
    }
}
