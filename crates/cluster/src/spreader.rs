//! Batching the leader's deltas for the multicast to all peers.

use listcast_directory::Delta;
use listcast_wire::Time;
use std::time::Duration;

/// A batch is sent early when it has this many changes, so that in a burst few peers need to ask the leader for them.
const MAX_BATCH_CHANGES: usize = 512;

/// Returns the shortest time between two batches: 10 ms up to 16 peers, 100 ms at 1,000 and 1 s from 10,000. Every
/// batch wakes every peer, so a large fleet, whose directory changes all the time, trades latency for idle CPU.
pub(crate) fn get_spread_interval(peer_count: usize) -> Duration {
    Duration::from_micros(((2500 * peer_count.isqrt()).max(100 * peer_count) as u64).clamp(10_000, 1_000_000))
}

/// The committed deltas that have not been spread. The first one after a quiet interval does not wait.
#[derive(Default)]
pub(crate) struct Spreader {
    deltas: Vec<Delta>,
    change_count: usize,
    next_batch_time: Time,
}

impl Spreader {
    pub fn add_delta(&mut self, delta: Delta) {
        self.change_count += delta.changes.len().max(1);
        self.deltas.push(delta);
    }

    pub fn poll_batch(&mut self, now: Time, peer_count: usize) -> Option<Vec<Delta>> {
        if self.deltas.is_empty() || (now < self.next_batch_time && self.change_count < MAX_BATCH_CHANGES) {
            return None;
        }
        (self.change_count, self.next_batch_time) = (0, now + get_spread_interval(peer_count));
        Some(std::mem::take(&mut self.deltas))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.deltas.is_empty()).then_some(self.next_batch_time)
    }
}
