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

/// The most jitter that a group's target includes, as a multiple of the base.
const MAX_JITTER_FACTOR: u32 = 2;

/// The shortest latency. It follows a disk or a route that has become slower.
pub(super) struct BaseLatency {
    latency: Duration,
    /// The excess of a period's mean over its minimum. It grows only after a period in which no window was full.
    jitter: Duration,
    period_start: Time,
    period_minimum: Duration,
    /// The sum and the number of the period's samples.
    period_total: (Duration, u32),
    was_window_full: bool,
}

impl BaseLatency {
    pub fn new(now: Time, latency: Duration) -> Self {
        let (jitter, period_total) = Default::default();
        Self { latency, jitter, period_start: now, period_minimum: latency, period_total, was_window_full: false }
    }

    /// Records a call. `is_window_full` says that the sender may have caused its latency.
    pub fn add_sample(&mut self, now: Time, latency: Duration, is_window_full: bool) {
        if now - self.period_start >= PERIOD {
            let raised_latency = match self.was_window_full {
                false => MAX_IDLE_RAISE.min(self.period_minimum),
                true => MAX_BUSY_RAISE.min((self.period_minimum * 5 / 4).saturating_sub(QUEUEING_DELAY) * 2 / 3),
            };
            let spread = (self.period_total.0 / self.period_total.1.max(1)).saturating_sub(self.period_minimum);
            let jitter = if self.was_window_full { self.jitter.min(spread) } else { spread };
            *self = Self { latency: self.latency.max(raised_latency), jitter, ..Self::new(now, latency) };
        }
        self.period_total = (self.period_total.0 + latency, self.period_total.1 + 1);
        self.was_window_full |= is_window_full;
        (self.latency, self.period_minimum) = (self.latency.min(latency), self.period_minimum.min(latency));
    }

    /// Returns the latency that all calls to the shard together may cause.
    pub fn get_shard_target(&self) -> Duration {
        self.latency * 3 / 2 + QUEUEING_DELAY
    }

    /// Returns the latency that the calls of one group may cause while the shard has other callers. Without the jitter, the
    /// pauses of a busy machine would count as that group's queue. See `journal/io-threads.md`.
    pub fn get_group_target(&self) -> Duration {
        self.latency * 5 / 4 + self.jitter.min(self.latency * MAX_JITTER_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_target_includes_only_the_jitter_that_no_full_window_has_caused() {
        let mut base = BaseLatency::new(Time(0), Duration::from_millis(8));
        // Each row is two periods whose samples alternate between two latencies, and the target after them.
        let rows = [
            (8, 8, false, 10),
            (8, 24, true, 10),
            (8, 24, false, 18),
            (40, 90, true, 18),
            (8, 12, true, 12),
            (8, 900, false, 26),
        ];
        for (index, (low_ms, high_ms, is_window_full, expected_ms)) in (0..).zip(rows) {
            for step in 0..100 {
                let latency = Duration::from_millis(if step % 2 == 0 { low_ms } else { high_ms });
                base.add_sample(Time(index * 500_000 + step * 5000), latency, is_window_full);
            }
            assert_eq!(base.get_group_target(), Duration::from_millis(expected_ms), "row {index}");
        }
    }
}
