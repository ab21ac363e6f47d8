//! The settings of the whole cluster.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const MAX_SEGMENT_COPY_COUNT: u8 = 16;

/// The settings of the whole cluster. `init` fixes all but `retention` and `segment_copy_count`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ClusterSettings {
    /// The number of replicas that each shard should have.
    #[n(0)]
    pub replica_count: u8,
    /// The number of fsyncs that a write needs while its shard has at least that many replicas.
    #[n(1)]
    pub write_quorum: u8,
    /// The time without progress after which a member's messages expire.
    #[n(2)]
    pub retention: Duration,
    /// The number of shards at creation.
    #[n(3)]
    pub initial_shard_count: u32,
    /// Shards split until there is one for this many storage peers. They also split by size and load. Few shards are
    /// cheaper, because each one batches its fsyncs, but load their hosts unevenly. See `journal/slice-tail.md`.
    #[n(4)]
    pub peers_per_shard: u32,
    /// The largest payload that a send may carry.
    #[n(5)]
    pub max_payload_bytes: u32,
    /// The number of hosts that hold each sealed segment, or `None` for `replica_count`. With 0, nothing is sealed.
    #[n(6)]
    pub segment_copy_count: Option<u8>,
    /// A shard seals its retained messages whenever this many bytes of them are unsealed, or `None` for 512 MiB.
    #[n(7)]
    pub seal_bytes: Option<u64>,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            replica_count: 5,
            write_quorum: 4,
            retention: Duration::from_secs(24 * 3600),
            initial_shard_count: 8,
            peers_per_shard: 150,
            max_payload_bytes: 4096,
            segment_copy_count: None,
            seal_bytes: None,
        }
    }
}

impl ClusterSettings {
    /// Returns the value of `segment_copy_count` that applies. A sealed message has at least the copies of a new one,
    /// although release 0.4.0 has accepted a lower value.
    pub fn get_segment_copy_count(&self) -> usize {
        match self.segment_copy_count.unwrap_or(self.replica_count) {
            0 => 0,
            count => count.max(self.write_quorum.min(self.replica_count)).into(),
        }
    }

    /// Returns the values of `segment_copy_count` that an operator may choose for a cluster that seals.
    pub fn get_segment_copy_range(&self) -> std::ops::RangeInclusive<u8> {
        self.write_quorum..=MAX_SEGMENT_COPY_COUNT.max(self.replica_count)
    }

    /// Returns the value of `seal_bytes` that applies.
    pub fn get_seal_bytes(&self) -> u64 {
        self.seal_bytes.unwrap_or(512 << 20)
    }

    /// Returns the size of the smallest configuration that may accept writes.
    pub fn get_min_replica_count(&self) -> usize {
        usize::from(self.replica_count.min(2))
    }

    /// Returns the number of replicas, of a configuration of `member_count`, that meet every write quorum.
    pub fn get_read_quorum(&self, member_count: usize) -> usize {
        member_count.saturating_sub(self.get_write_quorum(member_count)) + 1
    }

    /// Returns the write quorum of a configuration of `member_count` replicas. A replica beyond `replica_count`, which
    /// a shard has during a move, raises the quorum, so the recovery quorum does not grow.
    pub fn get_write_quorum(&self, member_count: usize) -> usize {
        member_count.min(self.write_quorum.into()) + member_count.saturating_sub(self.replica_count.into())
    }
}
