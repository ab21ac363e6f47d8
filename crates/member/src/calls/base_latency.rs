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
/// A group's target follows the mean latency up to this multiple of the base, so one stall does not admit a long queue.
const MAX_MEAN_FACTOR: u32 = 3;
/// A sender gets this rate for a group at any latency.
pub(super) const MIN_GROUP_BYTES_PER_SECOND: f32 = 1e6;
/// The groups' windows count as full in a period once they have limited half as much as that rate. Jitter makes a window
/// limit a few calls even while its group is at the minimum rate.
const MAX_LIMITED_BYTES: usize = (MIN_GROUP_BYTES_PER_SECOND * PERIOD.as_secs_f32() / 2.0) as usize;

/// The samples since `start_time`.
#[derive(Default)]
struct Period {
    start_time: Time,
    min_latency: Duration,
    latency_sum: Duration,
    sample_count: u32,
    was_shard_window_full: bool,
    group_limited_bytes: usize,
}

impl Period {
    fn new(start_time: Time) -> Self {
        Self { start_time, min_latency: Duration::MAX, ..Self::default() }
    }
}

/// The shortest latency. It follows a disk or a route that has become slower.
pub(super) struct BaseLatency {
    latency: Duration,
    /// The mean latency of the last period in which no window was full, or that of a later period if it was shorter.
    mean_latency: Duration,
    period: Period,
}

impl BaseLatency {
    pub fn new(now: Time, latency: Duration) -> Self {
        Self { latency, mean_latency: latency, period: Period::new(now) }
    }

    /// Records a call. The sender may have caused its latency if `is_shard_window_full`, or if `group_limited_bytes` is not 0.
    /// That is the call's size if its group's window was full and above the minimum rate.
    pub fn add_sample(&mut self, now: Time, latency: Duration, is_shard_window_full: bool, group_limited_bytes: usize) {
        if now - self.period.start_time >= PERIOD {
            self.finish_period(now);
        }
        let period = &mut self.period;
        period.was_shard_window_full |= is_shard_window_full;
        period.group_limited_bytes += group_limited_bytes;
        period.latency_sum += latency;
        period.sample_count += 1;
        (self.latency, period.min_latency) = (self.latency.min(latency), period.min_latency.min(latency));
    }

    fn finish_period(&mut self, now: Time) {
        let period = std::mem::replace(&mut self.period, Period::new(now));
        let mean_latency = period.latency_sum / period.sample_count;
        if period.was_shard_window_full || period.group_limited_bytes > MAX_LIMITED_BYTES {
            let raised_latency = (period.min_latency * 5 / 4).saturating_sub(QUEUEING_DELAY) * 2 / 3;
            self.latency = self.latency.max(raised_latency.min(MAX_BUSY_RAISE));
            self.mean_latency = self.mean_latency.min(mean_latency);
        } else {
            self.latency = self.latency.max(period.min_latency.min(MAX_IDLE_RAISE));
            self.mean_latency = mean_latency;
        }
    }

    /// Returns the latency that all calls to the shard together may cause.
    pub fn get_shard_target(&self) -> Duration {
        self.latency * 3 / 2 + QUEUEING_DELAY
    }

    /// Returns the latency that the calls of one group may cause while the shard has other callers. It follows the mean, because
    /// on a busy machine most calls take far longer than the fastest one. See `journal/group-window.md`.
    pub fn get_group_target(&self) -> Duration {
        self.mean_latency.clamp(self.latency, self.latency * MAX_MEAN_FACTOR) * 5 / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_target_follows_the_mean_latency_unless_a_full_window_may_have_caused_it() {
        let mut base = BaseLatency::new(Time(0), Duration::from_millis(8));
        // Each row is two periods of 50 samples that alternate between two latencies, and the target after them.
        let rows = [
            ((8, 8), (false, 0), 10),
            ((8, 24), (true, 0), 10),
            ((8, 24), (false, 4000), 10),
            ((8, 24), (false, 2000), 20),
            ((40, 56), (false, 4000), 20),
            ((8, 16), (true, 0), 15),
            ((8, 900), (false, 0), 30),
            ((40, 56), (false, 2000), 60),
        ];
        for (index, ((low_ms, high_ms), (is_shard_window_full, limited_bytes), expected_ms)) in (0..).zip(rows) {
            for step in 0..100 {
                let latency = Duration::from_millis(if step % 2 == 0 { low_ms } else { high_ms });
                base.add_sample(Time(index * 500_000 + step * 5000), latency, is_shard_window_full, limited_bytes);
            }
            assert_eq!(base.get_group_target(), Duration::from_millis(expected_ms), "row {index}");
        }
    }
}
