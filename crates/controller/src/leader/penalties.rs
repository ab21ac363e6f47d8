//! Peers that placement avoids for a while. Each further penalty of a process lasts twice as long, so retries die down.

use listcast_wire::{Backoff, PeerIndex, Time, Timers};
use std::collections::BTreeMap;
use std::time::Duration;

const MIN_DURATION: Duration = Duration::from_secs(30);
const MAX_DURATION: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub(super) struct Penalties {
    /// Whether each peer's penalty is running, and the duration of its next one.
    peers: BTreeMap<PeerIndex, (bool, Backoff)>,
    deadlines: Timers<PeerIndex>,
}

impl Penalties {
    pub fn contains(&self, index: PeerIndex) -> bool {
        self.peers.get(&index).is_some_and(|(is_running, _)| *is_running)
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = PeerIndex> {
        self.peers.iter().filter(|(_, (is_running, _))| *is_running).map(|(index, _)| *index)
    }

    /// Returns false if the peer's penalty is running already.
    pub fn start_penalty(&mut self, now: Time, index: PeerIndex) -> bool {
        let (is_running, backoff) = self.peers.entry(index).or_default();
        if !*is_running {
            self.deadlines.set(index, now + backoff.next_delay(MIN_DURATION, MAX_DURATION));
        }
        !std::mem::replace(is_running, true)
    }

    /// Replaces the peer's running penalty with a first one, unless it is the first.
    pub fn reset_backoff(&mut self, now: Time, index: PeerIndex) {
        if self.peers.get(&index).is_some_and(|(is_running, backoff)| *is_running && backoff.attempt_count() > 1) {
            self.forget_peer(index);
            self.start_penalty(now, index);
        }
    }

    pub fn pop_expired(&mut self, now: Time) -> Option<PeerIndex> {
        let index = self.deadlines.pop_due(now)?;
        self.peers.entry(index).or_default().0 = false;
        Some(index)
    }

    pub fn forget_peer(&mut self, index: PeerIndex) {
        self.peers.remove(&index);
        self.deadlines.cancel(&index);
    }
}
