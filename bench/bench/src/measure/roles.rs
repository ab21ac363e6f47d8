//! The nodes' usage by role.

use super::{RunQueueWait, merge_counts};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;

/// Private memory is rounded up to this fraction of a MiB.
const MEMORY_STEPS_PER_MIB: u64 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    #[default]
    Plain,
    Controller,
    Backup,
    Primary,
    ControllerWithShard,
}

impl Role {
    /// Returns the role in the object of `GET /v1/status`.
    pub fn from_status(status: &Value) -> Self {
        let is_primary = status["primary_shards"].as_array().is_some_and(|shards| !shards.is_empty());
        let has_shard = is_primary || status["counters"]["shard_replicas"].as_u64() > Some(0);
        match (status["roles"]["is_controller"] == true, has_shard) {
            (true, true) => Self::ControllerWithShard,
            (true, false) => Self::Controller,
            (false, true) if is_primary => Self::Primary,
            (false, true) => Self::Backup,
            (false, false) => Self::Plain,
        }
    }
}

/// One node during one phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeUsage {
    pub peer: u32,
    pub cpu_us: u64,
    /// The growth of each counter that has grown.
    pub counters: BTreeMap<String, u64>,
}

/// The nodes that have one role at the end of a phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoleUsage {
    pub cpu_us: u64,
    pub run_queue: RunQueueWait,
    pub busiest_node: NodeUsage,
    /// The number of nodes by their private resident memory, in steps of [`MEMORY_STEPS_PER_MIB`].
    node_counts: BTreeMap<u64, u64>,
}

impl RoleUsage {
    pub fn new(node: NodeUsage, private_bytes: u64, run_queue: RunQueueWait) -> Self {
        let node_counts = [((private_bytes * MEMORY_STEPS_PER_MIB).div_ceil(1 << 20), 1)].into();
        Self { cpu_us: node.cpu_us, run_queue, busiest_node: node, node_counts }
    }

    pub fn merge(&mut self, other: &Self) {
        self.cpu_us += other.cpu_us;
        self.run_queue = self.run_queue.combine_counters(other.run_queue, u64::saturating_add);
        if other.busiest_node.cpu_us >= self.busiest_node.cpu_us {
            self.busiest_node = other.busiest_node.clone();
        }
        merge_counts(&mut self.node_counts, &other.node_counts);
    }

    pub fn count_nodes(&self) -> u64 {
        self.node_counts.values().sum()
    }

    /// Returns a quantile of the nodes' private memory.
    pub fn get_memory_mib(&self, quantile: f64) -> f64 {
        let (rank, mut seen_count) = (quantile * self.count_nodes() as f64, 0);
        let entry = self.node_counts.iter().find(|&(_, count)| {
            seen_count += count;
            seen_count as f64 >= rank
        });
        entry.map_or(0.0, |(&step_count, _)| step_count as f64 / MEMORY_STEPS_PER_MIB as f64)
    }
}
