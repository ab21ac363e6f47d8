//! Bounds the node's clock, so that the node can refuse a change that has timed out at the client.

use listcast_frames::{Command, binary};
use std::time::{Duration, SystemTime};
use tokio::time::Instant;

pub(crate) const HELLO_ID: u64 = 1;
/// The two clocks' rates differ by at most one part in this number. chrony may slew each by one twelfth, in opposite
/// directions.
const DRIFT_DIVISOR: u32 = 5;

/// A reading of the client's monotonic clock and of its wall clock.
#[derive(Clone, Copy)]
struct Timestamp {
    monotonic: Instant,
    wall: SystemTime,
}

impl Timestamp {
    fn new(now: Instant) -> Self {
        Self { monotonic: now, wall: SystemTime::now() }
    }

    /// Includes a system suspend, which the monotonic clock omits. The wall clock can step, so this is no lower bound.
    fn measure_max_age(self, now: Instant) -> Duration {
        (now - self.monotonic).max(self.wall.elapsed().unwrap_or_default())
    }
}

/// What one connection knows of its node's clock.
#[derive(Default)]
pub(crate) struct NodeClock {
    /// The lowest and the highest value that the clock can have had at an instant.
    sample: Option<(Timestamp, Duration, Duration)>,
    request_time: Option<Timestamp>,
    is_requested: bool,
}

impl NodeClock {
    pub fn request_sample(&mut self, now: Instant, frame: &mut Vec<u8>) {
        if !std::mem::replace(&mut self.is_requested, true) {
            self.request_time = Some(Timestamp::new(now));
            binary::encode_command(HELLO_ID, &Command::Hello, frame);
        }
    }

    /// Requests a sample if one is due. Returns false if a change with `timeout` has to wait for it.
    pub fn prepare_deadline(&mut self, now: Instant, timeout: Duration, frame: &mut Vec<u8>) -> bool {
        let Some((lower, upper)) = self.get_bounds(now) else { return true };
        // This is less than what the drift leaves of `timeout`, so the deadline is ahead of the upper bound.
        let max_uncertainty = timeout * 2 / 3;
        if upper - lower > max_uncertainty / 2 {
            self.request_sample(now, frame);
        }
        upper - lower <= max_uncertainty
    }

    /// Returns a value in microseconds that the node's clock has reached when `timeout` ends.
    pub fn compute_deadline(&self, now: Instant, timeout: Duration) -> Option<u64> {
        self.get_bounds(now + timeout).map(|(lower, _)| lower.as_micros() as u64)
    }

    /// `now` must have been read after the answer arrived.
    pub fn handle_answer(&mut self, now: Instant, clock_us: Option<u64>) {
        self.is_requested = false;
        let Some((time, request_time)) = clock_us.map(Duration::from_micros).zip(self.request_time) else { return };
        let (lower, upper) = (time, time + request_time.measure_max_age(now));
        self.sample = Some(match self.get_bounds(now) {
            // The previous bounds narrow those of a delayed answer, unless a clock has jumped.
            Some(previous) if previous.0 <= upper && lower <= previous.1 => {
                (Timestamp::new(now), lower.max(previous.0), upper.min(previous.1))
            }
            _ => (Timestamp::new(now), lower, upper),
        });
    }

    fn get_bounds(&self, now: Instant) -> Option<(Duration, Duration)> {
        let (time, lower, upper) = self.sample?;
        let (age, max_age) = (now - time.monotonic, time.measure_max_age(now));
        Some((lower + age - age / DRIFT_DIVISOR, upper + max_age + max_age / DRIFT_DIVISOR))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn add_sample(clock: &mut NodeClock, request_time: Instant, delay: Duration, clock_seconds: u64) {
        clock.request_sample(request_time, &mut Vec::new());
        clock.handle_answer(request_time + delay, Some(clock_seconds * 1_000_000));
    }

    #[test]
    fn change_waits_until_a_sample_is_precise_enough() {
        let (mut clock, start, mut frame) = (NodeClock::default(), Instant::now(), Vec::new());
        add_sample(&mut clock, start, 2 * SECOND, 100);
        assert!(!clock.prepare_deadline(start + 2 * SECOND, SECOND, &mut frame) && !frame.is_empty());
        clock.handle_answer(start + 2 * SECOND, Some(102_000_000));
        assert!(clock.prepare_deadline(start + 2 * SECOND, SECOND, &mut frame));
        assert!(!clock.prepare_deadline(start + 600 * SECOND, SECOND, &mut frame));
    }

    #[test]
    fn change_waits_for_a_sample_that_was_requested_after_a_suspend() {
        let (mut clock, now, mut frame) = (NodeClock::default(), Instant::now(), Vec::new());
        let (timeout, suspend_duration) = (100 * SECOND, 200 * SECOND);
        add_sample(&mut clock, now, Duration::ZERO, 100);
        clock.sample.as_mut().unwrap().0.wall -= suspend_duration;
        assert!(!clock.prepare_deadline(now, timeout, &mut frame) && !frame.is_empty());
        // A second suspend delays the answer.
        clock.sample.as_mut().unwrap().0.wall -= suspend_duration;
        clock.request_time.as_mut().unwrap().wall -= suspend_duration;
        clock.handle_answer(now, Some(300_000_000));
        assert!(!clock.prepare_deadline(now, timeout, &mut frame));
        clock.handle_answer(now, Some(500_000_000));
        assert!(clock.prepare_deadline(now, timeout, &mut frame));
        assert_eq!(clock.compute_deadline(now, timeout), Some(580_000_000));
    }

    #[test]
    fn deadline_follows_a_jump_of_the_clock_but_not_a_delayed_answer() {
        let (mut clock, start) = (NodeClock::default(), Instant::now());
        add_sample(&mut clock, start, Duration::ZERO, 100);
        add_sample(&mut clock, start + SECOND, 8 * SECOND, 101);
        assert_eq!(clock.compute_deadline(start + 9 * SECOND, SECOND), Some(108_000_000));
        add_sample(&mut clock, start + 20 * SECOND, Duration::ZERO, 110);
        assert_eq!(clock.compute_deadline(start + 20 * SECOND, SECOND), Some(110_800_000));
    }
}
