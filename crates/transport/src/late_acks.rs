//! The estimate with which timeouts stretch while answers arrive late. See `journal/congestion-collapse.md`.
//!
//! A mean and its deviation miss the long tail of an overloaded machine, so this follows the maximum.

use listcast_wire::Time;
use std::time::Duration;

const MAX_DELAY: Duration = Duration::from_secs(2);
/// One delay at most doubles the estimate and adds this, so one paused neighbor changes little.
const MAX_STEP: Duration = Duration::from_millis(100);
const HALF_LIFE: Duration = Duration::from_secs(2);

/// A decaying maximum of delays.
#[derive(Default)]
pub(crate) struct DelayEstimator {
    delay: Duration,
    recorded_at: Time,
}

impl DelayEstimator {
    pub fn record_delay(&mut self, now: Time, delay: Duration) {
        let estimate = self.get_delay(now);
        let raised = delay.min(2 * estimate + MAX_STEP).min(MAX_DELAY);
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
        let mut estimator = DelayEstimator::default();
        estimator.record_delay(Time(0), Duration::from_secs(5));
        assert_eq!(estimator.get_delay(Time(0)), MAX_STEP);
        (0..10).for_each(|_| estimator.record_delay(Time(0), Duration::from_secs(5)));
        assert_eq!(estimator.get_delay(Time(0)), MAX_DELAY);
        assert_eq!(estimator.get_delay(Time(0) + 2 * HALF_LIFE), MAX_DELAY / 4);
        assert_eq!(estimator.get_delay(Time(0) + 8 * HALF_LIFE), Duration::ZERO);
    }
}
