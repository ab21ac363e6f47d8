//! Round-trip time estimation (RFC 6298) and an additive-increase, multiplicative-decrease congestion window.

use crate::receiver::ACK_DELAY;
use std::time::Duration;

/// The round-trip time assumed before the first sample: that of a remote site.
const INITIAL_RTT_MICROS: u32 = 80_000;
/// Allows for scheduling delays at a neighbor whose round-trip time is otherwise constant.
const MIN_TIMEOUT_MARGIN_MICROS: u32 = 10_000;
const MAX_SAMPLE_MICROS: u32 = 2_000_000;

#[derive(Clone, Copy)]
pub(crate) struct RttEstimator {
    smoothed_micros: u32,
    deviation_micros: u32,
    has_sample: bool,
}

impl Default for RttEstimator {
    fn default() -> Self {
        Self { smoothed_micros: INITIAL_RTT_MICROS, deviation_micros: INITIAL_RTT_MICROS / 8, has_sample: false }
    }
}

impl RttEstimator {
    pub fn add_sample(&mut self, sample_micros: u32) {
        // A sample that spans a pause of either process must not slow down failure detection afterwards.
        let sample = sample_micros.min(2 * self.smoothed_micros + INITIAL_RTT_MICROS).min(MAX_SAMPLE_MICROS);
        if self.has_sample {
            self.deviation_micros = (3 * self.deviation_micros + self.smoothed_micros.abs_diff(sample)) / 4;
            self.smoothed_micros = (7 * self.smoothed_micros + sample) / 8;
        } else {
            *self = Self { smoothed_micros: sample, deviation_micros: sample / 8, has_sample: true };
        }
    }

    pub fn has_sample(&self) -> bool {
        self.has_sample
    }

    pub fn round_trip_time(&self) -> Duration {
        Duration::from_micros(self.smoothed_micros.into())
    }

    pub fn retransmission_timeout(&self) -> Duration {
        let margin = (4 * self.deviation_micros).max(MIN_TIMEOUT_MARGIN_MICROS);
        Duration::from_micros((self.smoothed_micros + margin).into()) + ACK_DELAY
    }
}

/// Holds a 4 KB message with a destination set of 40,000 peers, so that it needs one flight on a new link.
const INITIAL_WINDOW: usize = 32 << 10;
const MIN_WINDOW: usize = 8 << 10;
const MAX_WINDOW: usize = 1 << 20;
const INCREASE_PER_ROUND_TRIP: usize = 2800;

/// The limit on a link's unacknowledged bytes.
pub(crate) struct CongestionWindow {
    size: usize,
    slow_start_threshold: usize,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self { size: INITIAL_WINDOW, slow_start_threshold: MAX_WINDOW }
    }
}

impl CongestionWindow {
    pub fn size(&self) -> usize {
        self.size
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
