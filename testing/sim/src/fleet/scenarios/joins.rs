//! Bursts of membership changes under traffic.

use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use crate::history::Action;
use anyhow::{Context, Result};
use rand::RngExt;
use std::mem::take;
use std::time::Duration;

/// The size of the group that grows.
pub(super) const FIRST_MEMBER_COUNT: u32 = 6;
/// The number of joins whose cost is compared between the two sizes.
const SAMPLED_JOIN_COUNT: usize = 20;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// Options of [`run_joins`].
#[derive(Clone, Debug, clap::Args)]
pub struct JoinOptions {
    /// The number of groups that change in the burst. A peer joins each, and leaves again from every other one.
    #[arg(long = "changed-groups", default_value_t = 5000)]
    pub changed_group_count: u32,
    /// The length of the burst.
    #[arg(long, default_value_t = 10)]
    pub burst_seconds: u64,
    /// The size to which one group grows during the burst, while it gets one send per second.
    #[arg(long = "grown-members", default_value_t = 800)]
    pub grown_member_count: u32,
}

/// Measures sends and joins before and during a burst, and the cost of a join before and after a group has grown.
pub fn run_joins(fleet_options: &FleetOptions, options: &JoinOptions) -> Result<Report> {
    let mut experiment = Experiment::set_up(fleet_options, vec![FIRST_MEMBER_COUNT], 0)?;
    let (group, mut report) = (experiment.workload.large_groups().start, Report::default());
    measure_joins(&mut experiment, &mut report, group, options)?;
    Ok(report)
}

pub(super) fn measure_joins(
    experiment: &mut Experiment,
    report: &mut Report,
    group: u32,
    options: &JoinOptions,
) -> Result<()> {
    let (roster, duration) = (experiment.workload.get_roster(group), Duration::from_secs(options.burst_seconds));
    let mut joiners = roster.iter_non_members();
    measure_join_cost(experiment, report, "small group", group, &mut joiners)?;
    experiment.begin_phase();
    experiment.start_traffic()?;
    experiment.run_for(Duration::from_secs(1))?;
    let baseline_phase = experiment.begin_phase();
    experiment.run_for(duration / 2)?;
    let phase = experiment.begin_phase();
    schedule_changes(experiment, options.changed_group_count, duration);
    for peer in joiners.by_ref().take(options.grown_member_count as usize) {
        let delay = duration.mul_f64(experiment.random.random());
        schedule_call(experiment, delay, peer, group, Action::Join { peer: peer as usize });
    }
    for second in 0..options.burst_seconds {
        let time = experiment.fleet.now() + Duration::from_secs(second);
        experiment.fleet.schedule_send(time, roster.get_member(0), group, 200, phase);
    }
    experiment.run_for(duration)?;
    experiment.check_deliveries()?;
    report.add_phase("sends before the burst", experiment.take_phase(baseline_phase));
    report.add_phase("sends in the burst", experiment.take_phase(phase));
    report.add_figure("joins and leaves", experiment.measurements.membership_latencies.len() as f64);
    report.add_latencies("joins and leaves", take(&mut experiment.measurements.membership_latencies));
    // Members spread their cursor reports over about 1 ms per member, after a period of up to 5 s.
    experiment.run_for(Duration::from_millis(options.grown_member_count.into()) + Duration::from_secs(5))?;
    measure_join_cost(experiment, report, "grown group", group, &mut joiners)
}

fn schedule_call(experiment: &mut Experiment, delay: Duration, peer: u32, group: u32, action: Action) {
    experiment.fleet.schedule_call(experiment.fleet.now() + delay, peer, group, action);
}

/// Changes the busiest groups, where a mistake would show.
pub(super) fn schedule_changes(experiment: &mut Experiment, group_count: u32, duration: Duration) {
    for group in 0..group_count.min(experiment.workload.regular_group_count()) {
        let Some(peer) = experiment.workload.get_roster(group).iter_non_members().next() else { continue };
        let join_delay = duration.mul_f64(experiment.random.random());
        schedule_call(experiment, join_delay, peer, group, Action::Join { peer: peer as usize });
        if group % 2 == 1 {
            let leave_delay = join_delay + (duration - join_delay).mul_f64(experiment.random.random());
            schedule_call(experiment, leave_delay, peer, group, Action::Leave { peer: peer as usize });
        }
    }
}

/// Reports what the primary sends and computes for one join, without other traffic.
fn measure_join_cost(
    experiment: &mut Experiment,
    report: &mut Report,
    label: &str,
    group: u32,
    joiners: &mut impl Iterator<Item = u32>,
) -> Result<()> {
    let primary = experiment.find_primary(group).context("the growing group has no primary")?;
    let mut costs = Vec::new();
    experiment.fleet.get_machine_mut(primary).is_timed = true;
    for peer in joiners.take(SAMPLED_JOIN_COUNT) {
        let start_usage = experiment.fleet.get_machine(primary).usage;
        schedule_call(experiment, Duration::ZERO, peer, group, Action::Join { peer: peer as usize });
        experiment.run_for(SAMPLE_INTERVAL * experiment.options.site_count.pow(2))?;
        costs.push(experiment.fleet.get_machine(primary).usage - start_usage);
    }
    // The median leaves out the pings that happen to arrive meanwhile, and the replies that share a backup's datagram.
    costs.sort_by_key(|usage| usage.sent_bytes);
    let sent_bytes = costs.get(costs.len() / 2).map_or(f64::NAN, |usage| usage.sent_bytes as f64);
    let cpu_micros = costs.iter().map(|usage| usage.cpu_time.as_secs_f64() * 1e6).fold(f64::NAN, f64::min);
    report.add_figure(format!("join of the {label}: bytes from the primary"), sent_bytes);
    report.add_figure(format!("join of the {label}: CPU of the primary, us"), cpu_micros);
    experiment.check_deliveries()?;
    experiment.measurements.membership_latencies.clear();
    Ok(())
}
