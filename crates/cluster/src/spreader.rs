//! Batching the leader's deltas for the multicast to all peers.

use listcast_directory::{Change, Delta, PeerState};
use listcast_wire::{DirectoryVersion, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// A batch is sent early when it has this many changes, so that in a burst few peers need to ask the leader for them.
/// That many admissions fit the 32 KiB that the transport sends to a neighbor without acknowledgments.
const MAX_BATCH_CHANGES: usize = 384;
/// A controller that does not lead keeps at most this many changes. The oldest are dropped.
const MAX_STANDBY_CHANGES: usize = 4 * MAX_BATCH_CHANGES;
/// From this size on, a batch that only has departures waits this long for an arrival or a new primary. A peer that is
/// listed for longer costs a few unanswered datagrams, and a batch costs one for every peer.
const MIN_DEFERRING_PEER_COUNT: usize = 2000;
const DEPARTURE_DELAY: Duration = Duration::from_secs(1);
/// Up to this many batches with new primaries leave within one interval. Further ones leave two per interval.
const MAX_URGENT_BATCH_COUNT: u32 = 8;

/// Returns the usual time between two batches: 10 ms up to 16 peers, 100 ms at 1,000 and 2 s from 20,000. Every
/// batch wakes every peer, so a large fleet, whose directory changes all the time, trades latency for idle CPU.
pub(crate) fn get_spread_interval(peer_count: usize) -> Duration {
    Duration::from_micros(((2500 * peer_count.isqrt()).max(100 * peer_count) as u64).clamp(10_000, 2_000_000))
}

/// How soon the peers need a change. One that needs an arrival sooner fetches it, but nothing reveals a new role.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    #[default]
    Departure,
    Arrival,
    NewRole,
}

fn get_urgency(change: &Change) -> Urgency {
    match change {
        Change::SetPrimary { .. } | Change::SetControllers { .. } => Urgency::NewRole,
        Change::Remove { .. } | Change::SetState { state: PeerState::Down | PeerState::Draining, .. } => {
            Urgency::Departure
        }
        _ => Urgency::Arrival,
    }
}

/// The committed deltas that have not been spread. The first one after a quiet interval does not wait.
#[derive(Default)]
pub(crate) struct Spreader {
    deltas: Vec<Delta>,
    change_count: usize,
    urgency: Urgency,
    /// The time of the first poll with a delta.
    start_time: Option<Time>,
    deadline: Option<Time>,
    next_batch_time: Time,
    next_urgent_batch_time: Time,
    /// The time by which the earlier batches would have left at two per interval.
    sustained_time: Time,
}

impl Spreader {
    pub fn add_delta(&mut self, delta: Delta) {
        self.change_count += delta.changes.len().max(1);
        self.urgency = delta.changes.iter().map(get_urgency).fold(self.urgency, Ord::max);
        self.deltas.push(delta);
    }

    /// Returns the batch that is due.
    pub fn poll_batch(&mut self, now: Time, peer_count: usize) -> Option<Vec<Delta>> {
        self.deltas.first()?;
        let start_time = *self.start_time.get_or_insert(now);
        let deadline = *self.deadline.insert(match self.urgency {
            Urgency::NewRole => self.next_urgent_batch_time.min(self.next_batch_time),
            Urgency::Departure if peer_count >= MIN_DEFERRING_PEER_COUNT => {
                self.next_batch_time.max(start_time + DEPARTURE_DELAY)
            }
            Urgency::Departure | Urgency::Arrival => self.next_batch_time,
        });
        if now < deadline && self.change_count < MAX_BATCH_CHANGES {
            return None;
        }
        let interval = get_spread_interval(peer_count);
        let (cost, burst) = (interval / 2, interval / 2 * (MAX_URGENT_BATCH_COUNT - 3));
        let debt = (self.sustained_time - now).min(burst) + cost;
        let next = Self {
            next_batch_time: now + interval,
            next_urgent_batch_time: now + debt.saturating_sub(burst).max(cost / MAX_URGENT_BATCH_COUNT),
            sustained_time: now + debt,
            ..Self::default()
        };
        Some(std::mem::replace(self, next).deltas)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadline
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

    /// Commits `change` `rate` times a second for ten seconds, and returns the times of a fleet's batches in ms.
    fn spread_changes(rate: u64, change: &Change) -> Vec<u64> {
        let (mut spreader, mut times, mut versions) = (Spreader::default(), Vec::new(), Vec::new());
        for version in 0..12 * rate {
            if version < 10 * rate {
                spreader.add_delta(Delta { version, parent_hash: [0; 3], changes: vec![change.clone()] });
            }
            if let Some(batch) = spreader.poll_batch(Time(version * 1_000_000 / rate), 150_000) {
                versions.extend(batch.iter().map(|delta| delta.version));
                times.push(version * 1000 / rate);
            }
        }
        assert!(versions.into_iter().eq(0..10 * rate));
        times
    }

    #[test]
    fn churn_wakes_each_peer_once_in_two_seconds() {
        let change = Change::Restart { index: PeerIndex(100_000), exchange_key: [1; 32] };
        assert_eq!([45, 180].map(|rate| spread_changes(rate, &change).len()), [6, 6]);
    }

    #[test]
    fn new_primaries_wait_125_ms_and_a_long_series_of_them_one_second() {
        let change = Change::SetPrimary { shard: listcast_directory::ShardId::ROOT, primary: None };
        assert_eq!(spread_changes(40, &change)[..10], [0, 125, 250, 375, 500, 625, 1000, 2000, 3000, 4000]);
    }
}
