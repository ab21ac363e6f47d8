//! Detects a worker that reads quickly and still falls behind. Its peer then sends no faster than it reads.

use listcast_wire::Time;
use std::time::Duration;

/// A worker falls behind if events have waited throughout an interval of this length, in which it has read
/// `MIN_READ_BYTES`. A slower one catches up later, and delays no send.
const INTERVAL: Duration = Duration::from_millis(20);
const MIN_READ_BYTES: usize = 40 << 10;

#[derive(Default)]
pub(crate) struct LagDetector {
    /// Set while events wait.
    interval_start: Option<Time>,
    read_bytes: usize,
    is_falling_behind: bool,
}

impl LagDetector {
    pub fn record_event(&mut self, byte_count: usize) {
        self.read_bytes += byte_count;
    }

    /// Must follow each flush. `is_blocked` says that an event has not fitted.
    pub fn update_state(&mut self, now: Time, is_blocked: bool) {
        match self.interval_start {
            _ if !is_blocked => *self = Self::default(),
            Some(start_time) if now - start_time < INTERVAL => {}
            start_time => {
                let min_bytes = start_time.map(|time| MIN_READ_BYTES as f32 * (now - time).div_duration_f32(INTERVAL));
                let is_falling_behind = min_bytes.is_some_and(|bytes| self.read_bytes as f32 >= bytes);
                *self = Self { interval_start: Some(now), read_bytes: 0, is_falling_behind };
            }
        }
    }

    pub fn is_falling_behind(&self) -> bool {
        self.is_falling_behind
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fast_subscriber_with_waiting_events_falls_behind() {
        let results =
            [(4000, true), (1000, true), (0, true), (4000, false)].map(|(bytes_per_millisecond, is_blocked)| {
                let mut detector = LagDetector::default();
                for time_ms in 0..100 {
                    detector.record_event(bytes_per_millisecond);
                    detector.update_state(Time(time_ms * 1000), is_blocked);
                }
                detector.is_falling_behind()
            });
        assert_eq!(results, [true, false, false, false]);
    }
}
