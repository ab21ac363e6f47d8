//! Neighbors that recently failed to acknowledge, and the relays that are known to reach them.

use listcast_wire::{Endpoint, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long a neighbor is avoided after the transport last reported it.
const SUSPICION_DURATION: Duration = Duration::from_secs(10);
/// The shortest time between probes of the direct path to a suspect that is reached through a relay.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// When the table is full, the oldest suspicion is forgotten.
const MAX_SUSPECT_COUNT: usize = 256;
/// When the set is full, it is cleared, and a frame may be rerouted once more.
const MAX_REROUTED_FRAME_COUNT: usize = 4096;

#[derive(Debug)]
struct Suspect {
    expires_at: Time,
    next_probe_at: Time,
    /// A third peer through which a frame has reached the suspect since it was last reported.
    relay: Option<Endpoint>,
}

/// Entries expire lazily, so the table needs no timer.
#[derive(Debug, Default)]
pub(crate) struct Suspects {
    suspects: BTreeMap<Endpoint, Suspect>,
    /// Hashes of the frames that have been rerouted and that the transport may report again.
    rerouted_frames: BTreeSet<(Endpoint, u64)>,
    last_confirmed_relay: Option<Endpoint>,
}

impl Suspects {
    /// Starts or extends the suspicion of `endpoint`. Returns its relay, which needs a new confirmation.
    pub(crate) fn insert_suspect(&mut self, now: Time, endpoint: Endpoint) -> Option<Endpoint> {
        let previous = self
            .suspects
            .insert(endpoint, Suspect { expires_at: now + SUSPICION_DURATION, next_probe_at: now, relay: None });
        // An entry outlives its suspicion, so that its relay is tried first if the direct path fails again.
        self.suspects.retain(|_, suspect| now < suspect.expires_at + SUSPICION_DURATION);
        if self.suspects.len() > MAX_SUSPECT_COUNT {
            let oldest = self.suspects.iter().min_by_key(|(_, suspect)| suspect.expires_at).map(|(&oldest, _)| oldest);
            self.suspects.retain(|&suspect, _| Some(suspect) != oldest);
        }
        self.rerouted_frames.retain(|(next_hop, _)| self.suspects.contains_key(next_hop));
        previous.and_then(|suspect| suspect.relay)
    }

    pub(crate) fn is_suspected(&self, now: Time, endpoint: Endpoint) -> bool {
        self.suspects.get(&endpoint).is_some_and(|suspect| now < suspect.expires_at)
    }

    /// Returns the confirmed relay to use instead of the direct path to `endpoint`.
    pub(crate) fn get_relay(&self, now: Time, endpoint: Endpoint) -> Option<Endpoint> {
        let relay = self.suspects.get(&endpoint).filter(|suspect| now < suspect.expires_at)?.relay?;
        (!self.is_suspected(now, relay)).then_some(relay)
    }

    pub(crate) fn remove_suspect(&mut self, endpoint: Endpoint) {
        self.suspects.remove(&endpoint);
    }

    /// Returns whether a probe of `endpoint` is due, and if so, counts it as sent.
    pub(crate) fn claim_probe(&mut self, now: Time, endpoint: Endpoint) -> bool {
        let suspect = self.suspects.get_mut(&endpoint).filter(|suspect| suspect.next_probe_at <= now);
        suspect.map(|suspect| suspect.next_probe_at = now + PROBE_INTERVAL).is_some()
    }

    /// Keeps using `relay` for as long as it is confirmed and no probe is answered.
    pub(crate) fn confirm_relay(&mut self, now: Time, endpoint: Endpoint, relay: Endpoint) {
        if let Some(suspect) = self.suspects.get_mut(&endpoint) {
            suspect.relay = Some(relay);
            suspect.expires_at = now + SUSPICION_DURATION;
            self.last_confirmed_relay = Some(relay);
        }
    }

    pub(crate) fn last_confirmed_relay(&self) -> Option<Endpoint> {
        self.last_confirmed_relay
    }

    /// Returns whether this is the first report of `frame` for `endpoint`.
    pub(crate) fn mark_rerouted(&mut self, endpoint: Endpoint, frame: &[u8]) -> bool {
        if self.rerouted_frames.len() >= MAX_REROUTED_FRAME_COUNT {
            self.rerouted_frames.clear();
        }
        self.rerouted_frames.insert((endpoint, xxhash_rust::xxh3::xxh3_64(frame)))
    }

    /// Forgets the frames for `endpoint`, which the transport no longer holds.
    pub(crate) fn clear_rerouted(&mut self, endpoint: Endpoint) {
        self.rerouted_frames.retain(|&(next_hop, _)| next_hop != endpoint);
    }
}
