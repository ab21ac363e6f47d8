//! Batching the leader's deltas for the multicast to all peers.

use listcast_directory::Delta;
use listcast_wire::{DirectoryVersion, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// A batch is sent early when it has this many changes, so that in a burst few peers need to ask the leader for them.
const MAX_BATCH_CHANGES: usize = 512;
/// A controller that does not lead keeps at most this many changes. The oldest are dropped.
const MAX_STANDBY_CHANGES: usize = 4 * MAX_BATCH_CHANGES;
/// What one datagram holds besides the headers of the transport and the forwarder.
const DATAGRAM_BODY_BYTES: usize = 1270;

/// Returns the usual time between two batches: 10 ms up to 16 peers, 100 ms at 1,000 and 1 s from 10,000. Every
/// batch wakes every peer, so a large fleet, whose directory changes all the time, trades latency for idle CPU.
pub(crate) fn get_spread_interval(peer_count: usize) -> Duration {
    Duration::from_micros(((2500 * peer_count.isqrt()).max(100 * peer_count) as u64).clamp(10_000, 1_000_000))
}

/// The committed deltas that have not been spread. The first one after a quiet interval does not wait.
#[derive(Default)]
pub(crate) struct Spreader {
    deltas: Vec<Delta>,
    change_count: usize,
    byte_count: usize,
    /// The number of deltas that fit one datagram.
    fitting_count: usize,
    /// From this time on, a batch leaves when it is about to need a second datagram.
    full_batch_time: Time,
    next_batch_time: Time,
}

impl Spreader {
    pub fn add_delta(&mut self, delta: Delta) {
        self.change_count += delta.changes.len().max(1);
        self.byte_count += listcast_wire::get_encoded_length(&delta);
        self.fitting_count += usize::from(self.byte_count <= DATAGRAM_BODY_BYTES);
        self.deltas.push(delta);
    }

    /// Returns the batch that is due.
    pub fn poll_batch(&mut self, now: Time, peer_count: usize) -> Option<Vec<Delta>> {
        let batch_length = if now >= self.next_batch_time || self.change_count >= MAX_BATCH_CHANGES {
            self.deltas.len()
        } else if now >= self.full_batch_time && self.fitting_count + 1 == self.deltas.len() {
            self.fitting_count
        } else {
            0
        };
        if batch_length == 0 {
            return None;
        }
        let interval = get_spread_interval(peer_count);
        let next = Self { full_batch_time: now + interval / 2, next_batch_time: now + interval, ..Self::default() };
        let mut batch = std::mem::replace(self, next).deltas;
        batch.drain(batch_length..).for_each(|delta| self.add_delta(delta));
        Some(batch)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.deltas.is_empty()).then_some(self.next_batch_time)
    }
}

/// The committed deltas that another leader has not been seen to spread. If it fails first, its successor must spread
/// them, or every peer has a gap that only the controllers can fill.
#[derive(Default)]
pub(crate) struct StandbyDeltas {
    deltas: VecDeque<Delta>,
    change_count: usize,
    /// The deltas up to this version have reached all peers. The latest batch may still be on its way to some.
    spread_version: DirectoryVersion,
}

impl StandbyDeltas {
    pub fn add_delta(&mut self, delta: Delta) {
        self.change_count += delta.changes.len().max(1);
        self.deltas.push_back(delta);
        self.drop_obsolete_deltas();
    }

    pub fn handle_batch(&mut self, batch: &[Delta]) {
        let previous_version = batch.first().map_or(0, |delta| delta.version.saturating_sub(1));
        self.spread_version = self.spread_version.max(previous_version);
        self.drop_obsolete_deltas();
    }

    fn drop_obsolete_deltas(&mut self) {
        while let Some(delta) = self
            .deltas
            .pop_front_if(|delta| delta.version <= self.spread_version || self.change_count > MAX_STANDBY_CHANGES)
        {
            self.change_count -= delta.changes.len().max(1);
        }
    }

    pub fn take_deltas(&mut self) -> VecDeque<Delta> {
        std::mem::take(self).deltas
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::Change;
    use listcast_wire::PeerIndex;

    /// Commits `rate` restarts a second for ten seconds, and returns the batches of a fleet.
    fn spread_restarts(rate: u64) -> Vec<Vec<Delta>> {
        let (mut spreader, mut batches) = (Spreader::default(), Vec::new());
        for version in 0..10 * rate {
            let changes = vec![Change::Restart { index: PeerIndex(100_000), exchange_key: [1; 32] }];
            spreader.add_delta(Delta { version, parent_hash: [0; 3], changes });
            batches.extend(spreader.poll_batch(Time(version * 1_000_000 / rate), 150_000));
        }
        batches.extend(spreader.poll_batch(Time(11_000_000), 150_000));
        assert!(batches.iter().flatten().map(|delta| delta.version).eq(0..10 * rate));
        batches
    }

    #[test]
    fn ordinary_churn_takes_one_datagram_per_batch() {
        let batches = spread_restarts(45);
        assert!(batches.iter().all(|batch| listcast_wire::encode(batch).len() <= DATAGRAM_BODY_BYTES + 1));
        assert!(batches.len() <= 16, "{} batches", batches.len());
    }

    #[test]
    fn faster_churn_keeps_the_interval() {
        assert_eq!(spread_restarts(200).len(), 11);
    }
}
