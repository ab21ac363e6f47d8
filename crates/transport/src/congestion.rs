//! An additive-increase, multiplicative-decrease congestion window that tolerates random loss on a long path.
//! See `journal/loss-redundancy.md`.

use listcast_wire::Time;
use std::time::Duration;

/// Holds a 4 KB message with a destination set of 40,000 peers, so that it needs one flight on a new link.
const INITIAL_WINDOW: usize = 32 << 10;
const MIN_WINDOW: usize = 8 << 10;
const MAX_WINDOW: usize = 1 << 20;
const INCREASE_PER_ROUND_TRIP: usize = 2800;
/// A round trip shows a queue if it exceeds the shortest by this fraction.
const QUEUEING_DIVISOR: u32 = 8;
/// A link that has delivered nothing for this long has no queue of its own, so its shortest round trip is measured again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Without a queue, this fraction of the acknowledged bytes may be lost, and at once a quarter of the window.
const TOLERATED_LOSS_DIVISOR: usize = 8;

/// The limit on a link's unacknowledged bytes.
pub(crate) struct CongestionWindow {
    size: usize,
    slow_start_threshold: usize,
    min_round_trip_time: Duration,
    last_delivery_time: Time,
    has_queue: bool,
    /// The bytes that may be lost before the window shrinks.
    tolerated_bytes: usize,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            size: INITIAL_WINDOW,
            slow_start_threshold: MAX_WINDOW,
            min_round_trip_time: Duration::MAX,
            last_delivery_time: Time::default(),
            has_queue: false,
            tolerated_bytes: 0,
        }
    }
}

impl CongestionWindow {
    pub fn size(&self) -> usize {
        self.size
    }

    /// Returns whether a queue or an earlier loss shows that the path limits the rate, and not only this window.
    pub fn is_path_limiting(&self) -> bool {
        self.has_queue || (self.slow_start_threshold..MAX_WINDOW).contains(&self.size)
    }

    pub fn record_delivery(&mut self, now: Time, acked_bytes: usize, round_trip_time: Duration) {
        if now - std::mem::replace(&mut self.last_delivery_time, now) >= IDLE_TIMEOUT {
            self.min_round_trip_time = Duration::MAX;
        }
        self.min_round_trip_time = self.min_round_trip_time.min(round_trip_time);
        self.has_queue = round_trip_time - self.min_round_trip_time >= self.min_round_trip_time / QUEUEING_DIVISOR;
        self.tolerated_bytes = (self.tolerated_bytes + acked_bytes / TOLERATED_LOSS_DIVISOR).min(self.size / 4);
    }

    /// Returns whether the loss of `lost_bytes` is taken for random.
    pub fn try_tolerate_loss(&mut self, lost_bytes: usize) -> bool {
        let remainder = self.tolerated_bytes.checked_sub(lost_bytes).filter(|_| !self.has_queue);
        self.tolerated_bytes = remainder.unwrap_or(0);
        remainder.is_some()
    }

    pub fn handle_ack(&mut self, acked_bytes: usize) {
        let is_slow_start = self.size < self.slow_start_threshold;
        let increase = if is_slow_start { acked_bytes } else { INCREASE_PER_ROUND_TRIP * acked_bytes / self.size };
        self.size = (self.size + increase).min(MAX_WINDOW);
    }

    pub fn handle_loss(&mut self) {
        self.size = (self.size * 7 / 10).max(MIN_WINDOW);
        self.slow_start_threshold = self.size;
    }

    /// Restarts slow start after consecutive timeouts.
    pub fn collapse(&mut self) {
        self.slow_start_threshold = self.slow_start_threshold.min((self.size * 7 / 10).max(INITIAL_WINDOW));
        self.size = MIN_WINDOW;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn path_limits_the_rate_only_with_a_queue_or_after_a_loss() {
        let results = [(100, false), (120, false), (100, true)].map(|(round_trip_millis, has_loss)| {
            let mut window = CongestionWindow::default();
            window.record_delivery(Time(0), 10_000, Duration::from_millis(100));
            window.record_delivery(Time(0), 10_000, Duration::from_millis(round_trip_millis));
            if has_loss {
                window.handle_loss();
            }
            window.is_path_limiting()
        });
        assert_eq!(results, [false, true, true]);
    }

    #[test]
    fn loss_is_tolerated_only_if_it_is_rare_and_comes_without_a_queue() {
        let results = [(100, 1000), (100, 3000), (120, 1000)].map(|(round_trip_millis, lost_bytes)| {
            let mut window = CongestionWindow::default();
            window.record_delivery(Time(0), 10_000, Duration::from_millis(100));
            window.record_delivery(Time(0), 10_000, Duration::from_millis(round_trip_millis));
            window.try_tolerate_loss(lost_bytes)
        });
        assert_eq!(results, [true, false, false]);
    }
}
