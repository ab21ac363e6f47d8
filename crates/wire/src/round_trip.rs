//! Round-trip time estimation as in RFC 6298, from which every request timeout derives.

use std::time::Duration;

/// Allows for scheduling delays at a responder whose round-trip time is otherwise constant.
const MIN_TIMEOUT_MARGIN_MICROSECONDS: u32 = 10_000;
/// One sample counts as at most twice the smoothed time plus this, so a paused process changes the estimate little.
const MAX_SAMPLE_EXCESS_MICROSECONDS: u32 = 100_000;
const MAX_SAMPLE_MICROSECONDS: u32 = 4_000_000;

/// A smoothed round-trip time and its mean deviation. Keep one per kind of request, or per site: most pairs of peers
/// exchange too little to have their own.
///
/// Measure a repeated request from its first transmission, or a timeout that is too short can never grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundTripEstimator {
    smoothed_microseconds: u32,
    deviation_microseconds: u32,
    has_sample: bool,
}

impl Default for RoundTripEstimator {
    /// Assumes the round-trip time to a remote site.
    fn default() -> Self {
        Self::INITIAL
    }
}

impl RoundTripEstimator {
    /// The estimate before any measurement: 80 ms, with a timeout of 120 ms.
    pub const INITIAL: Self = Self::new(Duration::from_millis(80));

    /// Creates an estimator that assumes `initial_time` until its first sample.
    pub const fn new(initial_time: Duration) -> Self {
        let microseconds = convert_to_microseconds(initial_time);
        Self { smoothed_microseconds: microseconds, deviation_microseconds: microseconds / 8, has_sample: false }
    }

    /// Adds the measured time from a request to its response.
    pub fn add_sample(&mut self, sample: Duration) {
        let sample =
            convert_to_microseconds(sample).min(2 * self.smoothed_microseconds + MAX_SAMPLE_EXCESS_MICROSECONDS);
        if self.has_sample {
            let error = self.smoothed_microseconds.abs_diff(sample);
            self.deviation_microseconds = (3 * self.deviation_microseconds + error) / 4;
            self.smoothed_microseconds = (7 * self.smoothed_microseconds + sample) / 8;
        } else {
            *self = Self { smoothed_microseconds: sample, deviation_microseconds: sample / 8, has_sample: true };
        }
    }

    /// Whether the estimate rests on a measurement.
    pub fn has_sample(&self) -> bool {
        self.has_sample
    }

    /// The smoothed round-trip time.
    pub fn smoothed_time(&self) -> Duration {
        Duration::from_micros(self.smoothed_microseconds.into())
    }

    /// The smoothed distance of the samples from [`Self::smoothed_time`].
    pub fn deviation(&self) -> Duration {
        Duration::from_micros(self.deviation_microseconds.into())
    }

    /// Returns the time after which a response is overdue: the smoothed time plus four deviations, or plus 10 ms if that
    /// is more.
    pub fn get_timeout(&self) -> Duration {
        let margin = (4 * self.deviation_microseconds).max(MIN_TIMEOUT_MARGIN_MICROSECONDS);
        Duration::from_micros((self.smoothed_microseconds + margin).into())
    }
}

const fn convert_to_microseconds(duration: Duration) -> u32 {
    let microseconds = duration.as_micros();
    if microseconds < MAX_SAMPLE_MICROSECONDS as u128 { microseconds as u32 } else { MAX_SAMPLE_MICROSECONDS }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_samples(estimator: &mut RoundTripEstimator, count: usize, milliseconds: u64) {
        (0..count).for_each(|_| estimator.add_sample(Duration::from_millis(milliseconds)));
    }

    #[test]
    fn timeout_follows_a_lasting_change_and_not_one_pause() {
        let mut estimator = RoundTripEstimator::default();
        add_samples(&mut estimator, 1, 2);
        assert_eq!(estimator.get_timeout(), Duration::from_millis(12));
        add_samples(&mut estimator, 1, 60_000);
        assert!(estimator.get_timeout() < Duration::from_millis(130));
        add_samples(&mut estimator, 100, 800);
        assert_eq!(estimator.get_timeout().as_millis(), 809);
    }
}
