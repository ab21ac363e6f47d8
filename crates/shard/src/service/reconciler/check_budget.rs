//! Limits the checks of all shards of a process while it serves calls, so that catch-up work cannot starve them.

use super::BURST_DURATION;
use listcast_wire::{RateBudget, Time};
use std::time::Duration;

/// The interval between the checks that no call has paid for.
const CHECK_INTERVAL: Duration = Duration::from_micros(200);
/// The limit ends this long after the last call.
const LIMIT_DURATION: Duration = Duration::from_millis(100);
/// A call causes one check, and a second if an ack is late.
const CHECKS_PER_CALL: u32 = 2;
/// Covers the checks that become due together.
const MAX_PREPAID_CHECK_COUNT: u32 = 8192;

#[derive(Default)]
pub(crate) struct CheckBudget {
    budget: RateBudget,
    prepaid_check_count: u32,
    limited_until: Time,
}

impl CheckBudget {
    pub fn record_call(&mut self, now: Time) {
        self.prepaid_check_count = MAX_PREPAID_CHECK_COUNT.min(self.prepaid_check_count + CHECKS_PER_CALL);
        self.limited_until = now + LIMIT_DURATION;
    }

    pub fn is_exhausted(&self, now: Time) -> bool {
        now < self.limited_until
            && self.budget.is_exhausted(now, BURST_DURATION + CHECK_INTERVAL * self.prepaid_check_count)
    }

    pub fn charge_check(&mut self, now: Time) {
        match self.prepaid_check_count.checked_sub(1) {
            Some(count) => self.prepaid_check_count = count,
            None if now < self.limited_until => self.budget.charge_cost(now, CHECK_INTERVAL),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of a million due checks run in a second with `calls_per_millisecond`.
    fn count_checks(calls_per_millisecond: usize) -> usize {
        let (mut budget, mut check_count) = (CheckBudget::default(), 0);
        for now in (0..1000).map(|millisecond| Time(millisecond * 1000)) {
            (0..calls_per_millisecond).for_each(|_| budget.record_call(now));
            while check_count < 1_000_000 && !budget.is_exhausted(now) {
                budget.charge_check(now);
                check_count += 1;
            }
        }
        check_count
    }

    #[test]
    fn checks_are_limited_only_during_calls_and_keep_up_with_them() {
        assert_eq!([0, 1, 200].map(|rate| count_checks(rate) / 1000), [1000, 7, 405]);
    }
}
