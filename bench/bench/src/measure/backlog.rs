//! The figures of a run with absent members.

use super::merge_counts;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The nodes' counters that a [`BacklogSample`] sums, with their labels in the report.
pub const BACKLOG_COUNTERS: [(&str, &str); 9] = [
    ("shard_retained_bytes", "retained bytes in all replicas"),
    ("shard_primaries", "shards"),
    ("shard_sealing_shards", "  that are sealing"),
    ("shard_segments", "sealed segments"),
    ("shard_under_replicated_segments", "  with too few copies"),
    ("holder_copies", "segment copies"),
    ("holder_stored_bytes", "bytes in segment copies"),
    ("shard_sealed_bytes", "bytes sealed by the running nodes"),
    ("shard_segment_repair_count", "copies repaired by the running nodes"),
];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MessageTotal {
    pub message_count: u64,
    pub bytes: u64,
}

impl MessageTotal {
    pub fn merge(&mut self, other: Self) {
        self.message_count += other.message_count;
        self.bytes += other.bytes;
    }
}

/// The preload or the catch-up.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Transfer {
    pub payloads: MessageTotal,
    /// The time of the slowest machine.
    pub seconds: f64,
}

impl Transfer {
    fn merge(&mut self, other: &Self) {
        self.payloads.merge(other.payloads);
        self.seconds = self.seconds.max(other.seconds);
    }
}

/// What the cluster retains while no load runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BacklogSample {
    /// The sum over the groups, so before replication.
    pub retained: MessageTotal,
    /// The sum of each of [`BACKLOG_COUNTERS`] over the nodes.
    pub counters: BTreeMap<String, u64>,
}

impl BacklogSample {
    fn merge(&mut self, other: &Self) {
        self.retained.merge(other.retained);
        merge_counts(&mut self.counters, &other.counters);
    }
}

/// A step that has not run is `None`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BacklogFigures {
    pub preload: Option<Transfer>,
    pub before_load: Option<BacklogSample>,
    pub after_load: Option<BacklogSample>,
    /// From the subscription of the absent members to their last message.
    pub catch_up: Option<Transfer>,
}

impl BacklogFigures {
    pub fn merge(&mut self, other: &Self) {
        for (total, part) in [(&mut self.preload, &other.preload), (&mut self.catch_up, &other.catch_up)] {
            part.iter().for_each(|part| total.get_or_insert_default().merge(part));
        }
        for (total, part) in [(&mut self.before_load, &other.before_load), (&mut self.after_load, &other.after_load)] {
            part.iter().for_each(|part| total.get_or_insert_default().merge(part));
        }
    }
}
