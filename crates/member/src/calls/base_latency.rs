//! The latency of a shard's calls without a queue, and the targets that follow from it.

use listcast_wire::Time;
use std::time::Duration;

/// The calls to a shard may take one and a half times the base latency plus this. It covers the jitter of a busy machine.
const QUEUEING_DELAY: Duration = Duration::from_millis(100);
/// After a period in which no window was full, the base rises to that period's shortest latency. Otherwise it rises only
/// until the target exceeds that latency by a quarter.
const PERIOD: Duration = Duration::from_millis(250);
/// It rises no further in each of these cases. Senders that took each other's queue for the base would lengthen that queue.
const MAX_IDLE_RAISE: Duration = Duration::from_millis(250);
const MAX_BUSY_RAISE: Duration = Duration::from_millis(80);

/// The shortest latency. It follows a disk or a route that has become slower.
pub(super) struct BaseLatency {
    latency: Duration,
    period_start: Time,
    period_minimum: Duration,
    was_window_full: bool,
}

impl BaseLatency {
    pub fn new(now: Time, latency: Duration) -> Self {
        Self { latency, period_start: now, period_minimum: latency, was_window_full: false }
    }

    /// Records a call. `is_window_full` says that the sender may have caused its latency.
    pub fn add_sample(&mut self, now: Time, latency: Duration, is_window_full: bool) {
        if now - self.period_start >= PERIOD {
            let raised_latency = match self.was_window_full {
                false => MAX_IDLE_RAISE.min(self.period_minimum),
                true => MAX_BUSY_RAISE.min((self.period_minimum * 5 / 4).saturating_sub(QUEUEING_DELAY) * 2 / 3),
            };
            *self = Self { latency: self.latency.max(raised_latency), ..Self::new(now, latency) };
        }
        self.was_window_full |= is_window_full;
        (self.latency, self.period_minimum) = (self.latency.min(latency), self.period_minimum.min(latency));
    }

    /// Returns the latency that all calls to the shard together may cause.
    pub fn get_shard_target(&self) -> Duration {
        self.latency * 3 / 2 + QUEUEING_DELAY
    }

    /// Returns the latency that the calls of one group may cause while the shard has other callers.
    pub fn get_group_target(&self) -> Duration {
        self.latency * 5 / 4
    }
}
