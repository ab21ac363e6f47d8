//! Asks the controllers to split a shard that is too busy, or has too much that cannot be sealed.

use super::Server;
use super::scans::Scan;
use crate::state::archive::Locator;
use crate::state::group::Sizes;
use crate::state::hash_ordered_map::{END_PREFIX, HashPrefix};
use listcast_directory::ShardReport;
use listcast_group::GroupName;
use listcast_wire::Time;
use std::ops::Range;
use std::time::Duration;

const WINDOW: Duration = Duration::from_secs(2);
/// A scan takes about 100 ns per group, so this interval limits it to a thousandth of the time.
const SCAN_INTERVAL_PER_GROUP: Duration = Duration::from_micros(100);
/// A state of this size is copied in about 5 s at 100 Mbit/s. Smaller shards would batch less: see
/// journal/many-groups.md.
const MAX_STATE_BYTES: u64 = 64 << 20;
/// The values of compact groups stay in rows, so they may have the size of the messages that wait to be sealed.
const MAX_COMPACT_BYTES: u64 = 512 << 20;
/// A shard splits when each half would get this many calls per window.
const BUSY_HALF_CALL_COUNT: u32 = 16_000;
/// The same while most peers hold no replica. The shard then fills a third of a 100 Mbit/s uplink at the usual size.
const SPARSE_BUSY_HALF_CALL_COUNT: u32 = 2000;
const MIN_SPARSE_PEERS_PER_SHARD: usize = 10;
/// Calls that arrive this many at a time share their wake-ups, datagrams and fsyncs, which an early split would undo.
const BATCHED_CALL_COUNT: u32 = 3;
/// A split stalls the shard for about 2 µs per group, so an early one needs another consecutive window per this many.
const GROUPS_PER_BUSY_WINDOW: usize = 4096;
/// Beyond this many shards per peer, a split for load finds no idle peer to move to.
const MAX_BUSY_SHARDS_PER_PEER: usize = 1;

#[derive(Default)]
pub(super) struct LoadMeter {
    window_end: Time,
    call_counts: [u32; 2],
    /// The number of distinct times at which those calls arrived, and the last one.
    batch_count: u32,
    batch_time: Time,
    /// The consecutive windows that have called for an early split.
    sparse_busy_window_count: usize,
    /// When the groups may next be scanned for the largest.
    next_scan_time: Time,
}

impl Server<'_> {
    pub(super) fn measure_load(&mut self, name: &GroupName) {
        let half_index = self.get_half_index(name);
        let (meter, directory) = (&mut self.service.load, self.context.directory);
        meter.call_counts[half_index] += 1;
        meter.batch_count += u32::from(std::mem::replace(&mut meter.batch_time, self.context.now) != self.context.now);
        if self.context.now >= meter.window_end {
            let is_sparse = MIN_SPARSE_PEERS_PER_SHARD * directory.shard_count() < directory.live_peer_count()
                && meter.call_counts.iter().sum::<u32>() < BATCHED_CALL_COUNT * meter.batch_count;
            let half_call_count = meter.call_counts[0].min(meter.call_counts[1]);
            let is_sparse_busy = is_sparse && half_call_count >= SPARSE_BUSY_HALF_CALL_COUNT;
            meter.sparse_busy_window_count = if is_sparse_busy { meter.sparse_busy_window_count + 1 } else { 0 };
            let is_busy = (half_call_count >= BUSY_HALF_CALL_COUNT
                || meter.sparse_busy_window_count > self.state.groups.len() / GROUPS_PER_BUSY_WINDOW)
                && directory.shard_count() < MAX_BUSY_SHARDS_PER_PEER * directory.live_peer_count();
            (meter.window_end, meter.call_counts, meter.batch_count) = (self.context.now + WINDOW, [0; 2], 0);
            self.measure_size();
            if is_busy {
                self.report_oversized();
            }
        }
    }

    /// Asks for a split if the state or the compact values are large without its largest group, which no split could divide.
    pub(super) fn measure_size(&mut self) {
        if self.is_oversized_without(Sizes::default()) && self.service.load.next_scan_time <= self.context.now {
            self.service.load.next_scan_time =
                self.context.now + WINDOW.max(SCAN_INTERVAL_PER_GROUP * self.state.groups.len() as u32);
            self.request_scan(Scan::FindLargestGroup(Sizes::default()));
        }
    }

    fn is_oversized_without(&self, group_sizes: Sizes) -> bool {
        let state_bytes = self.state.sizes.estimate_record_bytes(self.state.groups.len())
            + self.state.sizes.list_bytes
            + self.state.archive.page_records.estimate_stored_bytes()
            + (size_of::<Locator>() * self.state.archive.len()) as u64;
        state_bytes > MAX_STATE_BYTES + group_sizes.estimate_record_bytes(1) + group_sizes.list_bytes
            || self.state.sizes.compact_bytes > MAX_COMPACT_BYTES + group_sizes.compact_bytes
    }

    pub(super) fn find_largest_group(&mut self, range: Range<HashPrefix>, largest: &mut Sizes) {
        for sizes in self.state.groups.iter_range(range.clone()).map(|(_, group)| group.get_sizes()) {
            largest.recipient_count = largest.recipient_count.max(sizes.recipient_count);
            largest.list_bytes = largest.list_bytes.max(sizes.list_bytes);
            largest.compact_bytes = largest.compact_bytes.max(sizes.compact_bytes);
        }
        if range.end == END_PREFIX && self.is_oversized_without(*largest) {
            self.report_oversized();
        }
    }

    fn get_half_index(&self, name: &GroupName) -> usize {
        (name.get_hash() << self.state.shard.depth() >> 63) as usize
    }

    fn report_oversized(&mut self) {
        self.environment
            .send_report(ShardReport::Oversized { shard: self.state.shard, epoch: self.log.get_assignment().epoch });
    }
}
