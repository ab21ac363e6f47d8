//! Exponential backoff for every retry in the workspace.

use std::time::Duration;

/// Counts the consecutive attempts of one operation. The base delay is a parameter of each call, so that it can follow
/// a [`crate::RoundTripEstimator`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backoff {
    attempt_count: u8,
}

impl Backoff {
    /// Returns `base` doubled `attempt_count` times. The result is at most `max`, unless `base` itself is longer.
    pub fn compute_delay(base: Duration, max: Duration, attempt_count: u32) -> Duration {
        base.saturating_mul(1 << attempt_count.min(31)).min(max).max(base)
    }

    /// Scales `delay` by a factor from 0.75 to 1.25 that `random_value` selects, so that peers do not retry together.
    pub fn add_jitter(delay: Duration, random_value: u64) -> Duration {
        (delay / 1024).saturating_mul(768 + (random_value % 513) as u32)
    }

    /// Records an attempt, and returns the delay until the next one: `base` at first, then doubling up to `max`.
    pub fn next_delay(&mut self, base: Duration, max: Duration) -> Duration {
        let delay = Self::compute_delay(base, max, self.attempt_count());
        self.attempt_count = self.attempt_count.saturating_add(1);
        delay
    }

    /// The attempts since the last reset, saturating at 255.
    pub fn attempt_count(&self) -> u32 {
        self.attempt_count.into()
    }

    /// Starts again from the base delay, after progress.
    pub fn reset(&mut self) {
        self.attempt_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn delay_doubles_up_to_the_maximum_until_reset() {
        let mut backoff = Backoff::default();
        assert_eq!([(); 5].map(|()| backoff.next_delay(SECOND, 5 * SECOND).as_secs()), [1, 2, 4, 5, 5]);
        assert!((0..1000).all(|_| backoff.next_delay(SECOND, 5 * SECOND) == 5 * SECOND));
        assert_eq!(backoff.next_delay(9 * SECOND, 5 * SECOND), 9 * SECOND);
        backoff.reset();
        assert_eq!(backoff.next_delay(SECOND, 5 * SECOND), SECOND);
    }

    #[test]
    fn jitter_stays_within_a_quarter() {
        let delays = [0, 512].map(|random_value| Backoff::add_jitter(1024 * SECOND, random_value).as_secs());
        assert_eq!(delays, [768, 1280]);
    }
}
