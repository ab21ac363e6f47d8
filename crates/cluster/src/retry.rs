//! A retry timer with exponential backoff and jitter.

use listcast_wire::{Backoff, Time};
use rand::RngExt;
use rand::rngs::SmallRng;
use std::time::Duration;

pub(crate) const FIRST_DELAY: Duration = Duration::from_millis(100);
pub(crate) const MAX_DELAY: Duration = Duration::from_secs(2);

/// When to send the next attempt of a request. The default is stopped.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Retry {
    deadline: Option<Time>,
    attempt_count: u32,
}

impl Retry {
    /// Creates a timer whose first attempt is due at `deadline`.
    pub fn new(deadline: Time) -> Self {
        Self { deadline: Some(deadline), attempt_count: 0 }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.deadline
    }

    pub fn attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// Makes the next attempt due no later than `deadline`, and starts the timer if it is stopped.
    pub fn expedite_attempt(&mut self, deadline: Time) {
        self.deadline = Some(self.deadline.map_or(deadline, |current| current.min(deadline)));
    }

    /// Like [`Self::expedite_attempt`], after an answer. The next attempt takes the place of the last one, so that only
    /// silence lengthens the backoff.
    pub fn replace_attempt(&mut self, deadline: Time) {
        if self.deadline.is_none_or(|current| current > deadline) {
            *self = Self { deadline: Some(deadline), attempt_count: self.attempt_count.saturating_sub(1) };
        }
    }

    /// If an attempt is due, schedules the next one and returns the number of earlier attempts.
    pub fn poll_attempt(&mut self, now: Time, random: &mut SmallRng) -> Option<u32> {
        self.poll_attempt_with_delay(now, |attempt| Backoff::compute_delay(FIRST_DELAY, MAX_DELAY, attempt), random)
    }

    /// Like [`Self::poll_attempt`]. `get_delay` maps the number of earlier attempts to the time until the next one.
    pub fn poll_attempt_with_delay(
        &mut self,
        now: Time,
        get_delay: impl FnOnce(u32) -> Duration,
        random: &mut SmallRng,
    ) -> Option<u32> {
        self.deadline.filter(|&deadline| deadline <= now)?;
        let attempt = self.attempt_count;
        let delay = get_delay(attempt);
        self.deadline = Some(now + Backoff::add_jitter(delay, random.random()));
        self.attempt_count = attempt.saturating_add(1);
        Some(attempt)
    }
}
