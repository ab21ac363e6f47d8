//! Batching the leader's deltas for the multicast to all peers.

use listcast_directory::{Change, Delta, PeerState};
use listcast_wire::{DirectoryVersion, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// A batch is sent early when it has this many changes, so that in a burst few peers need to ask the leader for them.
const MAX_BATCH_CHANGES: usize = 512;
/// A controller that does not lead keeps at most this many changes. The oldest are dropped.
const MAX_STANDBY_CHANGES: usize = 4 * MAX_BATCH_CHANGES;
/// From this size on, a batch that only has departures waits this long for an arrival or a new primary. A peer that is
/// listed for longer costs a few unanswered datagrams, and a batch costs one for every peer.
const MIN_DEFERRING_PEER_COUNT: usize = 2000;
const DEPARTURE_DELAY: Duration = Duration::from_secs(1);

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
    is_urgent: bool,
    /// Set while the batch is not urgent.
    deferral_end: Option<Time>,
    next_batch_time: Time,
}

impl Spreader {
    pub fn add_delta(&mut self, delta: Delta) {
        self.change_count += delta.changes.len().max(1);
        let is_departure = |change: &Change| {
            matches!(
                change,
                Change::Remove { .. } | Change::SetState { state: PeerState::Down | PeerState::Draining, .. }
            )
        };
        self.is_urgent |= !delta.changes.iter().all(is_departure);
        self.deltas.push(delta);
    }

    /// Returns the batch that is due.
    pub fn poll_batch(&mut self, now: Time, peer_count: usize) -> Option<Vec<Delta>> {
        let is_deferred = !self.is_urgent && !self.deltas.is_empty() && peer_count >= MIN_DEFERRING_PEER_COUNT;
        self.deferral_end = is_deferred.then(|| self.deferral_end.unwrap_or(now + DEPARTURE_DELAY));
        if now < self.poll_timeout()? && self.change_count < MAX_BATCH_CHANGES {
            return None;
        }
        Some(
            std::mem::replace(self, Self { next_batch_time: now + get_spread_interval(peer_count), ..Self::default() })
                .deltas,
        )
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.deltas.is_empty()).then(|| self.deferral_end.unwrap_or(self.next_batch_time))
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
    fn churn_wakes_each_peer_once_a_second() {
        assert_eq!([45, 200].map(|rate| spread_restarts(rate).len()), [11, 11]);
    }
}
