//! Learns by how much reminders overtake the multicasts that they announce.
//!
//! Multicasts that queue before a full link look lost to the primary. Fetching them as well would keep that link full.

use listcast_wire::Time;
use std::time::Duration;

/// The longest wait for an announced message before it is fetched.
const MAX_DELAY: Duration = Duration::from_secs(8);
/// The delay exceeds the lateness by this factor, because a queue varies.
const DELAY_FACTOR: f32 = 1.5;

/// The time from a reminder to its multicast, while such multicasts keep arriving.
#[derive(Default)]
pub(super) struct Lateness {
    delay: Duration,
    /// When the last multicast arrived after its reminder.
    arrival_time: Time,
}

impl Lateness {
    /// Returns for how long an announced message should be awaited. It is zero once a whole delay has brought none.
    pub fn get_delay(&self, now: Time) -> Duration {
        if now < self.arrival_time + self.delay { self.delay } else { Duration::ZERO }
    }

    /// Records a multicast that follows its reminder. Its `lateness` is known if it has overtaken a fetch.
    pub fn record_arrival(&mut self, now: Time, lateness: Option<Duration>) {
        let needed_delay = lateness.unwrap_or_default().mul_f32(DELAY_FACTOR);
        self.delay = self.get_delay(now).max(needed_delay).min(MAX_DELAY);
        self.arrival_time = now;
    }
}
