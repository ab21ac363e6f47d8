//! The overload test: the peak rate, multiples of it, floods on one group, and the recovery from each.

use super::LocalBench;
use crate::{arguments::LocalArguments, phase::Phase, report::Report};
use anyhow::{Context, Result};
use listcast_workload::Load;

const PROBE_SECONDS: u32 = 3;
const STEP_FACTOR: f64 = 1.25;
/// Probing ends once the acknowledged sends are less than this share of the offered ones, or after this many probes.
const MIN_ACKNOWLEDGED_SHARE: f64 = 0.8;
const MAX_PROBE_COUNT: usize = 50;
/// The load before and after an overload, and beside a flood, as a share of the peak rate.
const NORMAL_SHARE: f64 = 0.3;
const NORMAL_SECONDS: u32 = 4;
/// The latency must be normal this long after an overload.
const RECOVERY_SECONDS: u32 = 2;

impl LocalBench {
    /// Varies the load of the last of `phases`. The others run once before it.
    pub(super) async fn run_overloads(&self, mut phases: Vec<Phase>, arguments: &LocalArguments) -> Result<Report> {
        let template = phases.pop().context("an overload test needs a phase")?;
        // The margin keeps rounding from making the groups' total less than the rate.
        let uniform_share = arguments.uniform.then(|| 1.001 / f64::from(arguments.common.groups));
        let create_phase = |name: &str, seconds, rate: f64, flood_rate: f64| {
            let hot_group_share = (rate * template.load.hot_group_share + flood_rate) / (rate + flood_rate);
            let max_group_rate = uniform_share.map(|share| share * rate);
            let load = Load { rate: rate + flood_rate, hot_group_share, max_group_rate, ..template.load };
            Phase { name: name.into(), seconds, load, ..template.clone() }
        };
        let (mut report, mut rate) = (self.create_report()?, template.load.rate);
        let first_probe_index = phases.len();
        for _ in 0..MAX_PROBE_COUNT {
            phases.push(create_phase("probe", PROBE_SECONDS, rate, 0.0));
            report = self.run_step(std::mem::take(&mut phases)).await?;
            let summary = report.phases.last().context("the report has no phase")?;
            if !report.is_correct || summary.sends_per_second < MIN_ACKNOWLEDGED_SHARE * rate {
                break;
            }
            rate = (rate * STEP_FACTOR).ceil();
        }
        let probes = report.phases.iter().enumerate().skip(first_probe_index);
        let peak = probes.max_by(|left, right| left.1.deliveries_per_second.total_cmp(&right.1.deliveries_per_second));
        let (peak_phase, peak_rate) =
            peak.map(|(index, summary)| (index, summary.sends_per_second.max(1.0))).context("no probe has run")?;
        let normal_rate = NORMAL_SHARE * peak_rate;
        let overloads = arguments
            .overload
            .iter()
            .map(|factor| create_phase(&format!("overload {factor}x"), template.seconds, factor * peak_rate, 0.0));
        let floods =
            arguments.overload.iter().filter(|_| template.load.hot_group_share < 1.0).map(|factor| {
                create_phase(&format!("flood {factor}x"), template.seconds, normal_rate, factor * peak_rate)
            });
        for phase in overloads.chain(floods) {
            let [before, recovery, after] =
                [("before", NORMAL_SECONDS), ("recovery", RECOVERY_SECONDS), ("after", NORMAL_SECONDS)]
                    .map(|(name, seconds)| create_phase(name, seconds, normal_rate, 0.0));
            if report.is_correct {
                report = self.run_step(vec![before, phase, recovery, after]).await?;
            }
        }
        Ok(Report { peak_phase: Some(peak_phase), ..report })
    }
}
