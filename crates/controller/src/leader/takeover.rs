//! Keeps a copy of a running peer's data directory from taking over its identity.
//!
//! A process at the address of its predecessor has shown that the predecessor is gone. One at another address waits while
//! the leader pings the predecessor, and is refused if that answers.

use listcast_wire::{Endpoint, Time};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// A predecessor that has not answered within this time is replaced.
const CHALLENGE_TIMEOUT: Duration = Duration::from_millis(500);
/// A challenge is forgotten after this time, which is longer than the interval between a process's requests.
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum TakeoverVerdict {
    /// The predecessor must be pinged, and the request repeated.
    Pending,
    Allowed,
    Refused,
}

struct Challenge {
    successor_key: [u8; 32],
    started_at: Time,
    is_answered: bool,
}

#[derive(Default)]
pub(super) struct Takeovers {
    /// By predecessor.
    challenges: FxHashMap<Endpoint, Challenge>,
}

impl Takeovers {
    /// Decides whether the process with `successor_key` may replace the live `predecessor`.
    pub fn check_takeover(&mut self, now: Time, predecessor: Endpoint, successor_key: [u8; 32]) -> TakeoverVerdict {
        let is_current = |challenge: &Challenge| now - challenge.started_at < CHALLENGE_LIFETIME;
        let running = self
            .challenges
            .remove(&predecessor)
            .filter(|challenge| challenge.successor_key == successor_key && is_current(challenge));
        let challenge = running.unwrap_or(Challenge { successor_key, started_at: now, is_answered: false });
        if challenge.is_answered {
            return TakeoverVerdict::Refused;
        }
        if now - challenge.started_at >= CHALLENGE_TIMEOUT {
            return TakeoverVerdict::Allowed;
        }
        if self.challenges.len() == self.challenges.capacity() {
            self.challenges.retain(|_, challenge| is_current(challenge));
        }
        self.challenges.insert(predecessor, challenge);
        TakeoverVerdict::Pending
    }

    pub fn record_alive(&mut self, endpoint: Endpoint) {
        self.challenges.entry(endpoint).and_modify(|challenge| challenge.is_answered = true);
    }
}
