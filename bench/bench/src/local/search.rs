//! The search for the highest rate that passes.

use super::LocalBench;
use crate::{phase::Phase, report::Report};
use anyhow::{Context, Result};
use listcast_workload::Load;

const PROBE_SECONDS: u32 = 3;
/// The factor between probes until one has passed and one has failed.
const STEP_FACTOR: f64 = 1.5;
/// Probing ends when the lowest failed rate is within this factor of the highest passed one. Each failure of a phase of
/// full duration then divides the rate by it.
const RESOLUTION: f64 = 1.11;
const MAX_PHASE_COUNT: usize = 60;

/// Chooses rates: short probes with two attempts each, then phases of full duration until one passes.
#[derive(Clone, Copy, Debug)]
struct RateSearch {
    rate: f64,
    passed_rate: f64,
    failed_rate: f64,
    is_retry: bool,
    is_confirming: bool,
}

impl RateSearch {
    fn new(rate: f64) -> Self {
        Self { rate, passed_rate: 0.0, failed_rate: f64::INFINITY, is_retry: false, is_confirming: false }
    }

    /// Takes the result at `self.rate`, and returns whether that rate is the answer.
    fn record_result(&mut self, has_passed: bool) -> bool {
        if self.is_confirming {
            self.rate /= if has_passed { 1.0 } else { RESOLUTION };
            return has_passed;
        }
        self.is_retry = !has_passed && !self.is_retry;
        if !self.is_retry {
            *(if has_passed { &mut self.passed_rate } else { &mut self.failed_rate }) = self.rate;
            self.is_confirming = self.failed_rate <= self.passed_rate * RESOLUTION;
            self.rate = match (self.passed_rate, self.failed_rate) {
                (passed_rate, _) if self.is_confirming => passed_rate,
                (passed_rate, f64::INFINITY) => passed_rate * STEP_FACTOR,
                (0.0, failed_rate) => failed_rate / STEP_FACTOR,
                (passed_rate, failed_rate) => (passed_rate * failed_rate).sqrt(),
            };
        }
        false
    }
}

impl LocalBench {
    /// Varies the rate of the last of `phases`. The others run once before it.
    pub(super) async fn search_rate(&self, mut phases: Vec<Phase>) -> Result<Report> {
        let template = phases.pop().context("a search needs a phase")?;
        let mut search = RateSearch::new(template.load.rate);
        loop {
            let (name, seconds) =
                if search.is_confirming { ("confirmation", template.seconds) } else { ("probe", PROBE_SECONDS) };
            let load = Load { rate: search.rate.round(), ..template.load };
            phases.push(Phase { name: name.into(), seconds, load, ..template.clone() });
            let mut report = self.run_step(std::mem::take(&mut phases)).await?;
            let summary = report.phases.last().context("the report has no phase")?;
            let p99_ms = summary.delivery.map_or(0.0, |latency| latency.p99_ms.0);
            eprintln!(
                "{} sends/s {}: p99 {p99_ms:.1} ms",
                load.rate,
                if summary.has_passed { "passed" } else { "failed" }
            );
            if search.record_result(summary.has_passed) {
                report.search_result = Some(report.phases.len() - 1);
            }
            if report.search_result.is_some()
                || !report.is_correct
                || report.phases.len() >= MAX_PHASE_COUNT
                || search.rate < 1.0
            {
                return Ok(report);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_ends_just_below_the_sustained_capacity_from_either_side() {
        for start_rate in [1000.0, 500_000.0] {
            let mut search = RateSearch::new(start_rate);
            let get_capacity = |search: &RateSearch| if search.is_confirming { 20_000.0 } else { 30_000.0 };
            assert!((0..MAX_PHASE_COUNT).any(|_| search.record_result(search.rate <= get_capacity(&search))));
            assert!((20_000.0 / RESOLUTION..=20_000.0).contains(&search.rate), "{search:?}");
        }
    }
}
