//! An additive-increase, multiplicative-decrease congestion window that tolerates random loss on a long path.
//! See `journal/loss-redundancy.md`.

use listcast_wire::Time;
use std::time::Duration;

/// Holds a 4 KB message with a destination set of 40,000 peers, so that it needs one flight on a new link.
const INITIAL_WINDOW: usize = 32 << 10;
const MIN_WINDOW: usize = 8 << 10;
const MAX_WINDOW: usize = 1 << 20;
const INCREASE_PER_ROUND_TRIP: usize = 2800;
/// Without a queue, the window grows by at least this fraction per round trip. A long path would otherwise take minutes to fill.
const UNQUEUED_INCREASE_DIVISOR: usize = 8;
/// A round trip shows a queue if it exceeds the shortest by this fraction.
const QUEUEING_DIVISOR: u32 = 8;
/// A link that has delivered nothing for this long has no queue of its own, so its shortest round trip is measured again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Without a queue, this fraction of the acknowledged bytes may be lost, and at once a quarter of the window.
const TOLERATED_LOSS_DIVISOR: usize = 8;
/// A paced link may send `INITIAL_WINDOW` at once, or the bytes of this time, which exceeds the granularity of timers.
pub(crate) const PACING_BURST_DURATION: Duration = Duration::from_millis(4);

/// Bursts cause shorter queues on links that have spare bandwidth.
const LONG_QUEUE_DELAY: Duration = Duration::from_millis(10);

/// The limit on a link's unacknowledged bytes.
pub(crate) struct CongestionWindow {
    size: usize,
    slow_start_threshold: usize,
    min_round_trip_time: Duration,
    last_delivery_time: Time,
    has_queue: bool,
    has_long_queue: bool,
    /// The bytes that may be lost before the window shrinks.
    tolerated_bytes: usize,
    /// By how much the transmissions were ahead of the pacing rate at `transmission_time`.
    burst_bytes: usize,
    transmission_time: Time,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            size: INITIAL_WINDOW,
            slow_start_threshold: MAX_WINDOW,
            min_round_trip_time: Duration::MAX,
            last_delivery_time: Time::default(),
            has_queue: false,
            has_long_queue: false,
            tolerated_bytes: 0,
            burst_bytes: 0,
            transmission_time: Time::default(),
        }
    }
}

impl CongestionWindow {
    pub fn size(&self) -> usize {
        self.size
    }

    /// Returns whether the round trips show a queue of [`LONG_QUEUE_DELAY`] on the path.
    pub fn has_long_queue(&self) -> bool {
        self.has_long_queue
    }

    /// Returns whether a queue or an earlier loss shows that the path limits the rate, and not only this window.
    pub fn is_path_limiting(&self) -> bool {
        self.has_queue || self.is_limited_by_loss()
    }

    fn is_limited_by_loss(&self) -> bool {
        (self.slow_start_threshold..MAX_WINDOW).contains(&self.size)
    }

    /// Returns the bytes per second that spread the window over the shortest round trip. After an idle time, the whole
    /// window would otherwise leave at once, so it could not grow beyond the path's queue.
    fn get_pacing_rate(&self) -> Option<f32> {
        (self.is_limited_by_loss() && self.size > INITIAL_WINDOW && self.min_round_trip_time > PACING_BURST_DURATION)
            .then(|| self.size as f32 / self.min_round_trip_time.min(IDLE_TIMEOUT).as_secs_f32())
    }

    pub fn record_transmission(&mut self, now: Time, byte_count: usize) {
        let duration = now - std::mem::replace(&mut self.transmission_time, now);
        let add_bytes = |rate| self.burst_bytes.saturating_sub((rate * duration.as_secs_f32()) as usize) + byte_count;
        self.burst_bytes = self.get_pacing_rate().map_or(0, add_bytes);
    }

    /// Returns the time before which pacing allows no transmission.
    pub fn get_pacing_time(&self) -> Option<Time> {
        let rate = self.get_pacing_rate()?;
        let max_bytes = INITIAL_WINDOW.max((rate * PACING_BURST_DURATION.as_secs_f32()) as usize);
        Some(self.transmission_time + Duration::from_secs_f32(self.burst_bytes.checked_sub(max_bytes)? as f32 / rate))
    }

    pub fn record_delivery(&mut self, now: Time, acked_bytes: usize, round_trip_time: Duration) {
        if now - std::mem::replace(&mut self.last_delivery_time, now) >= IDLE_TIMEOUT {
            self.min_round_trip_time = Duration::MAX;
        }
        self.min_round_trip_time = self.min_round_trip_time.min(round_trip_time);
        self.has_queue = round_trip_time - self.min_round_trip_time >= self.min_round_trip_time / QUEUEING_DIVISOR;
        self.has_long_queue = self.has_queue && round_trip_time - self.min_round_trip_time >= LONG_QUEUE_DELAY;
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
        let min_increase = if self.has_queue { 0 } else { acked_bytes / UNQUEUED_INCREASE_DIVISOR };
        let increase = match is_slow_start {
            true => acked_bytes,
            false => min_increase.max(INCREASE_PER_ROUND_TRIP * acked_bytes / self.size),
        };
        self.size = (self.size + increase).min(MAX_WINDOW);
    }

    pub fn handle_loss(&mut self) {
        self.size = (self.size * 7 / 10).max(MIN_WINDOW);
        self.slow_start_threshold = self.size;
    }

    /// Restarts slow start after consecutive timeouts. If `outstanding_bytes` fit the smallest window, they cannot have
    /// overloaded the path, so the threshold stays.
    pub fn collapse(&mut self, outstanding_bytes: usize) {
        if outstanding_bytes >= MIN_WINDOW {
            self.slow_start_threshold = self.slow_start_threshold.min((self.size * 7 / 10).max(INITIAL_WINDOW));
        }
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
    fn timeouts_shorten_the_next_slow_start_only_if_the_link_was_busy() {
        let sizes = [200, INITIAL_WINDOW].map(|outstanding_bytes| {
            let mut window = CongestionWindow::default();
            window.collapse(outstanding_bytes);
            (0..7).for_each(|_| window.handle_ack(window.size()));
            window.size()
        });
        assert!(sizes[0] == MAX_WINDOW && sizes[1] < 2 * INITIAL_WINDOW, "{sizes:?}");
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
