//! A limit on the calls in flight that keeps their latency near a target, wherever they queue.

use listcast_group::credit::Credit;
use std::time::Duration;

/// The window grows by this in each round trip, so senders that share a queue converge to equal shares.
const INCREASE_BYTES: f32 = (4 << 10) as f32;
/// The size at which that increase makes up for the largest decrease.
const MIN_BYTES: f32 = 2.0 * INCREASE_BYTES;
/// A window that grows by a smaller factor in a round trip has found its path's capacity.
const MIN_UNSATURATED_FACTOR: f32 = 1.25;

/// In each round trip, the window is multiplied by the ratio of the target to the latency, within a factor of two.
pub(super) struct LatencyWindow {
    byte_count: f32,
    is_saturated: bool,
}

impl Default for LatencyWindow {
    fn default() -> Self {
        Self { byte_count: Credit::INITIAL.window_bytes as f32, is_saturated: false }
    }
}

impl LatencyWindow {
    pub fn get_bytes(&self) -> usize {
        self.byte_count as usize
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Records the answer to a call of `call_bytes`, after which `in_flight_bytes` remain. An unused window does not grow.
    pub fn record_answer(&mut self, call_bytes: usize, in_flight_bytes: usize, latency: Duration, target: Duration) {
        let factor = target.div_duration_f32(latency).clamp(0.5, 2.0) + INCREASE_BYTES / self.byte_count;
        if latency > target {
            self.byte_count = self.byte_count.min(MIN_BYTES.max((in_flight_bytes + call_bytes) as f32));
        }
        if factor < 1.0 || 2 * (in_flight_bytes + call_bytes) >= self.get_bytes() {
            let step = self.byte_count.min(call_bytes as f32) * (factor - 1.0);
            self.byte_count += step;
        }
        self.is_saturated = factor < MIN_UNSATURATED_FACTOR || latency >= target;
    }
}
