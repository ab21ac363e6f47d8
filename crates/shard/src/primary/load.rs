//! Asks the controllers to split a shard that has grown too large or too busy, and for an extra replica.

use super::Leader;
use listcast_directory::ShardReport;
use listcast_group::GroupName;
use listcast_wire::Time;
use std::time::Duration;

const WINDOW: Duration = Duration::from_secs(2);
/// A shard's state is encoded in one piece when it is copied.
const MAX_GROUP_COUNT: usize = 8192;
/// A backlog of this many messages of the usual size is copied within tens of seconds.
const MAX_BACKLOG_COUNT: u64 = 500_000;
/// A shard splits when each half would get this many calls per window.
const BUSY_HALF_CALL_COUNT: u32 = 16_000;
/// The same while most peers hold no replica. The shard then fills a third of a 100 Mbit/s uplink at the usual size.
const SPARSE_BUSY_HALF_CALL_COUNT: u32 = 2000;
const MIN_SPARSE_PEERS_PER_SHARD: usize = 10;
/// Beyond this many shards per peer, a split for load finds no idle peer to move to.
const MAX_BUSY_SHARDS_PER_PEER: usize = 1;
/// A backlog gets an extra replica once its messages could have this size, which takes minutes to copy. It loses the
/// replica below half of that. See journal/extra-replica.md.
const EXTRA_REPLICA_BACKLOG_BYTES: u64 = 4 << 30;

#[derive(Default)]
pub(super) struct LoadMeter {
    window_end: Time,
    call_counts: [u32; 2],
}

impl Leader<'_> {
    pub(super) fn measure_load(&mut self, name: &GroupName) {
        let half_index = self.get_half_index(name);
        let (meter, directory) = (&mut self.primary.load, self.context.directory);
        meter.call_counts[half_index] += 1;
        if self.context.now >= meter.window_end {
            let is_sparse = MIN_SPARSE_PEERS_PER_SHARD * directory.shard_count() < directory.live_peer_count();
            let busy_count = if is_sparse { SPARSE_BUSY_HALF_CALL_COUNT } else { BUSY_HALF_CALL_COUNT };
            let is_busy = meter.call_counts.iter().all(|&count| count >= busy_count)
                && directory.shard_count() < MAX_BUSY_SHARDS_PER_PEER * directory.live_peer_count();
            *meter = LoadMeter { window_end: self.context.now + WINDOW, call_counts: [0; 2] };
            if is_busy || self.copy.groups.len() > MAX_GROUP_COUNT {
                self.report_oversized();
            }
            self.review_replica_count();
        }
    }

    pub(super) fn has_extra_replica(&self) -> bool {
        self.primary.assignment.has_extra_replica(self.context.directory.settings())
    }

    /// Asks for an extra replica while the backlog is large. A cluster without replication gets none.
    pub(super) fn review_replica_count(&mut self) {
        let settings = self.context.directory.settings();
        let message_count: u64 = self.copy.groups.values().map(|group| group.get_retained_count()).sum();
        let threshold = EXTRA_REPLICA_BACKLOG_BYTES >> u32::from(self.has_extra_replica());
        let needs_extra_replica =
            settings.replica_count > 1 && message_count.saturating_mul(settings.max_payload_bytes.into()) >= threshold;
        if needs_extra_replica != self.has_extra_replica() {
            let (shard, epoch) = (self.copy.shard, self.primary.epoch());
            self.environment.send_report(ShardReport::Backlog { shard, epoch, needs_extra_replica });
        }
    }

    /// Asks for a split if the backlog is large and does not belong to one group, which no split could divide.
    pub(super) fn report_backlog_size(&mut self) {
        let counts = self.copy.groups.values().map(|group| group.get_retained_count());
        let (total, largest) = counts.fold((0, 0), |(total, largest), count| (total + count, count.max(largest)));
        if total - largest > MAX_BACKLOG_COUNT || self.copy.groups.len() > MAX_GROUP_COUNT {
            self.report_oversized();
        }
    }

    fn get_half_index(&self, name: &GroupName) -> usize {
        (name.get_hash() << self.copy.shard.depth() >> 63) as usize
    }

    fn report_oversized(&mut self) {
        self.environment.send_report(ShardReport::Oversized { shard: self.copy.shard, epoch: self.primary.epoch() });
    }
}
