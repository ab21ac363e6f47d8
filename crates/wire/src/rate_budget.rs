//! A rate limit that allows bursts and needs no timer.

use crate::Time;
use std::time::Duration;

/// A token bucket whose tokens are time: it refills by one second each second. It starts full.
#[derive(Debug, Default)]
pub struct RateBudget {
    /// The time at which the budget is full again.
    full_time: Time,
}

impl RateBudget {
    /// Returns whether the costs that have not been refilled amount to `burst` or more.
    pub fn is_exhausted(&self, now: Time, burst: Duration) -> bool {
        self.full_time - now >= burst
    }

    /// Takes `cost` from the budget, even if that overdraws it.
    pub fn charge_cost(&mut self, now: Time, cost: Duration) {
        self.full_time = self.full_time.max(now) + cost;
    }

    /// Charges `cost` unless the budget is exhausted, and returns whether it did.
    pub fn try_charge_cost(&mut self, now: Time, cost: Duration, burst: Duration) -> bool {
        let is_allowed = !self.is_exhausted(now, burst);
        if is_allowed {
            self.charge_cost(now, cost);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refills_at_the_rate_and_not_beyond_the_burst() {
        let (mut budget, cost, burst) = (RateBudget::default(), Duration::from_secs(1), Duration::from_secs(5));
        let allowed_counts = [0, 2, 100]
            .map(|second| (0..10).filter(|_| budget.try_charge_cost(Time(second * 1_000_000), cost, burst)).count());
        assert_eq!(allowed_counts, [5, 2, 5]);
    }
}
