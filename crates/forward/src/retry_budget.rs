//! The limit on a forwarder's repair traffic.

use crate::ForwardOptions;

/// A token bucket that regular traffic refills, so that rerouting cannot multiply the load when neighbors are slow
/// instead of dead.
#[derive(Debug, Default)]
pub(crate) struct RetryBudget {
    spent_bytes: usize,
}

impl RetryBudget {
    /// A small frame costs as much CPU time as a full datagram.
    const MIN_FRAME_BYTES: usize = 1400;

    pub(crate) fn record_regular_frame(&mut self, options: &ForwardOptions, frame_length: usize) {
        let earned_bytes = frame_length.max(Self::MIN_FRAME_BYTES).saturating_mul(options.retry_percent) / 100;
        self.spent_bytes = self.spent_bytes.saturating_sub(earned_bytes);
    }

    pub(crate) fn record_retry_frame(&mut self, frame_length: usize) {
        self.spent_bytes += frame_length.max(Self::MIN_FRAME_BYTES);
    }

    pub(crate) fn is_exhausted(&self, options: &ForwardOptions) -> bool {
        self.spent_bytes >= options.retry_burst_bytes
    }
}
