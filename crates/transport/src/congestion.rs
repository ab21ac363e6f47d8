//! An additive-increase, multiplicative-decrease congestion window.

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
