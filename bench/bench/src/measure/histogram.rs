//! A latency histogram with infinite samples and a small encoding.

use serde::{Deserialize, Serialize};

/// Each power of two has 32 buckets, so a quantile is at most 3.2% too high.
const PRECISION_BITS: u32 = 5;

/// Durations in microseconds, in log-linear buckets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    buckets: Vec<u64>,
    max_us: u64,
    infinite_count: u64,
}

impl Histogram {
    pub fn record_duration(&mut self, duration_us: u64) {
        let shift = (duration_us | 1).ilog2().saturating_sub(PRECISION_BITS);
        let index = ((shift as usize) << PRECISION_BITS) + (duration_us >> shift) as usize;
        if index >= self.buckets.len() {
            self.buckets.resize(index + 1, 0);
        }
        self.buckets[index] += 1;
        self.max_us = self.max_us.max(duration_us);
    }

    pub fn record_infinite(&mut self, count: u64) {
        self.infinite_count += count;
    }

    pub fn merge(&mut self, other: &Self) {
        self.buckets.resize(self.buckets.len().max(other.buckets.len()), 0);
        self.buckets.iter_mut().zip(&other.buckets).for_each(|(total, count)| *total += count);
        self.max_us = self.max_us.max(other.max_us);
        self.infinite_count += other.infinite_count;
    }

    pub fn get_count(&self) -> u64 {
        self.buckets.iter().sum::<u64>() + self.infinite_count
    }

    pub fn infinite_count(&self) -> u64 {
        self.infinite_count
    }

    /// Returns an upper bound of the quantile, which may be infinite, or `None` without samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let count = self.get_count();
        let rank = ((quantile * count as f64).ceil() as u64).max(1);
        let mut seen_count = 0;
        for (index, bucket) in self.buckets.iter().enumerate() {
            seen_count += bucket;
            if seen_count >= rank {
                let shift = (index >> PRECISION_BITS).saturating_sub(1);
                let upper_us = (index - (shift << PRECISION_BITS) + 1) as f64 * (shift as f64).exp2() - 1.0;
                return Some(upper_us.min(self.max_us as f64) / 1e3);
            }
        }
        (count > 0).then_some(f64::INFINITY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_upper_bounds_within_the_precision() {
        let mut histogram = Histogram::default();
        (1..=100_000).for_each(|duration_us| histogram.record_duration(duration_us));
        for quantile in [0.0001, 0.001, 0.5, 0.99, 0.999, 1.0] {
            let ratio = histogram.get_quantile_ms(quantile).unwrap() / (quantile * 100.0);
            assert!((0.9999..1.032).contains(&ratio), "quantile {quantile}: ratio {ratio}");
        }
    }

    #[test]
    fn infinite_samples_count_toward_quantiles() {
        let (mut histogram, mut failures) = (Histogram::default(), Histogram::default());
        assert_eq!(histogram.get_quantile_ms(0.5), None);
        (0..995).for_each(|_| histogram.record_duration(2000));
        failures.record_infinite(5);
        histogram.merge(&failures);
        assert_eq!(histogram.get_quantile_ms(0.99), Some(2.0));
        assert_eq!(histogram.get_quantile_ms(0.999), Some(f64::INFINITY));
    }
}
