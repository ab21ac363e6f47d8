//! Neighbors that recently failed to acknowledge.

use listcast_wire::{Endpoint, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long a neighbor is avoided after the transport last reported it.
const SUSPICION_DURATION: Duration = Duration::from_secs(10);
/// When the table is full, the oldest suspicion is forgotten.
const MAX_SUSPECT_COUNT: usize = 256;
/// When the set is full, it is cleared, and a frame may be rerouted once more.
const MAX_REROUTED_FRAME_COUNT: usize = 4096;

/// Entries expire lazily, so the table needs no timer.
#[derive(Debug, Default)]
pub(crate) struct Suspects {
    expiry_times: BTreeMap<Endpoint, Time>,
    /// Hashes of the frames that have been rerouted and that the transport may report again.
    rerouted_frames: BTreeSet<(Endpoint, u64)>,
}

impl Suspects {
    /// Starts or extends the suspicion of `endpoint`.
    pub(crate) fn insert_suspect(&mut self, now: Time, endpoint: Endpoint) {
        if self.expiry_times.insert(endpoint, now + SUSPICION_DURATION).is_some() {
            return;
        }
        while let Some((&oldest, &expires_at)) = self.expiry_times.iter().min_by_key(|&(_, expires_at)| expires_at)
            && (expires_at <= now || self.expiry_times.len() > MAX_SUSPECT_COUNT)
        {
            self.expiry_times.remove(&oldest);
            self.clear_rerouted(oldest);
        }
    }

    pub(crate) fn is_suspected(&self, now: Time, endpoint: Endpoint) -> bool {
        self.expiry_times.get(&endpoint).is_some_and(|&expires_at| now < expires_at)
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
        self.rerouted_frames.extract_if((endpoint, 0)..=(endpoint, u64::MAX), |_| true).for_each(drop);
    }
}
