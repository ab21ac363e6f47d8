//! Stretches every link's timeouts while acknowledgments arrive late. See `journal/congestion-collapse.md`.
//!
//! A round-trip sample echoes the latest transmission, so it misses the time for which an overloaded neighbor or
//! network held the earlier ones. And a link that carries one frame a minute learns nothing from its own history.

use listcast_wire::Time;
use std::time::Duration;

const MAX_DELAY: Duration = Duration::from_secs(2);
/// One late acknowledgment at most doubles the estimate and adds this, so one paused neighbor changes little.
const MAX_STEP: Duration = Duration::from_millis(100);
const HALF_LIFE: Duration = Duration::from_secs(2);

/// A decaying maximum of the times that needlessly retransmitted segments took to be acknowledged.
#[derive(Default)]
pub(crate) struct LateAckEstimator {
    delay: Duration,
    recorded_at: Time,
}

impl LateAckEstimator {
    pub fn record_late_ack(&mut self, now: Time, delay: Duration) {
        let estimate = self.get_delay(now);
        // The margin keeps the next equally late acknowledgment from causing a retransmission.
        let raised = (delay + delay / 2).min(2 * estimate + MAX_STEP).min(MAX_DELAY);
        if raised > estimate {
            (self.delay, self.recorded_at) = (raised, now);
        }
    }

    pub fn get_delay(&self, now: Time) -> Duration {
        let half_life_count = (now - self.recorded_at).as_secs() / HALF_LIFE.as_secs();
        if half_life_count < 8 { self.delay / (1 << half_life_count) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_needs_repeated_evidence_and_decays() {
        let mut estimator = LateAckEstimator::default();
        estimator.record_late_ack(Time(0), Duration::from_secs(5));
        assert_eq!(estimator.get_delay(Time(0)), MAX_STEP);
        (0..10).for_each(|_| estimator.record_late_ack(Time(0), Duration::from_secs(5)));
        assert_eq!(estimator.get_delay(Time(0)), MAX_DELAY);
        assert_eq!(estimator.get_delay(Time(0) + 2 * HALF_LIFE), MAX_DELAY / 4);
        assert_eq!(estimator.get_delay(Time(0) + 8 * HALF_LIFE), Duration::ZERO);
    }
}
