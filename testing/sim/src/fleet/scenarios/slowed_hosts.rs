//! The whole reference load on busy hosts, of which some lose a part of their CPU time. See `journal/slow-hosts.md`.

use super::joins::schedule_changes;
use crate::CpuCost;
use crate::fleet::churn::Churn;
use crate::fleet::experiment::{Experiment, SLOW_SENDER_PHASE_OFFSET};
use crate::fleet::peers::WORKER_COUNT;
use crate::fleet::{FleetOptions, Report};
use anyhow::Result;
use listcast_workload::MAX_PAYLOAD_BYTES;
use rand::RngExt;
use rand::seq::index::sample;
use std::mem::take;
use std::time::Duration;

const LARGE_SEND_INTERVAL: Duration = Duration::from_millis(100);
const CHURN_PERCENTAGE: f64 = 2.0;

/// Options of [`run_slowed_hosts`].
#[derive(Clone, Debug, clap::Args)]
pub struct SlowedHostOptions {
    /// The size of the group that gets ten sends of 4 KB a second.
    #[arg(long = "members", default_value_t = 800)]
    pub member_count: u32,
    /// The cores of each host.
    #[arg(long = "cores", default_value_t = 1)]
    pub core_count: usize,
    /// The processes of a healthy host run this many times slower than on an idle machine.
    #[arg(long = "healthy-divisor", default_value_t = 4)]
    pub healthy_divisor: u32,
    /// The share of its CPU time that each slowed host keeps from the second phase on.
    #[arg(long = "cpu-percentages", value_delimiter = ',', default_value = "70,70,30")]
    pub cpu_percentages: Vec<u32>,
    /// The length of each phase.
    #[arg(long, default_value_t = 10)]
    pub phase_seconds: u64,
}

/// Measures the phases before the slowdown, at its onset, in a join burst and after the slowdown, all under churn.
pub fn run_slowed_hosts(fleet_options: &FleetOptions, options: &SlowedHostOptions) -> Result<Report> {
    let host_count = fleet_options.get_host_count().next_multiple_of(WORKER_COUNT as u32);
    let fleet_options = &FleetOptions { host_count: Some(host_count), ..fleet_options.clone() };
    let mut experiment = Experiment::set_up(fleet_options, vec![options.member_count], fleet_options.peer_count / 20)?;
    let hosts = sample(&mut experiment.random, host_count as usize, options.cpu_percentages.len()).into_vec();
    tracing::info!(?hosts, "chose the slowed hosts");
    let find_cpu_percentage = |peer: usize| {
        let index = hosts.iter().position(|&host| host == fleet_options.get_host(peer as u32) as usize)?;
        Some(options.cpu_percentages[index])
    };
    let machines = 0..experiment.fleet.machine_count() as usize;
    experiment.measurements.saturated_peers =
        machines.clone().filter(|&peer| find_cpu_percentage(peer).is_some()).collect();
    (0..host_count as usize).for_each(|peer| experiment.fleet.simulation.share_cores(peer, options.core_count));

    let (mut churn, duration) = (Churn::new(fleet_options.peer_count), Duration::from_secs(options.phase_seconds));
    let (mut report, mut phases) = (Report::default(), Vec::new());
    experiment.start_traffic()?;
    for (label, is_slowed) in [("before", false), ("onset", true), ("join burst", true), ("after", false)] {
        for peer in machines.clone() {
            let percentage = find_cpu_percentage(peer).filter(|_| is_slowed).unwrap_or(100);
            let cost = CpuCost::from_core_divisor(options.healthy_divisor).with_cpu_percentage(percentage);
            experiment.fleet.simulation.set_cpu_cost(peer, cost);
        }
        phases.push((label, experiment.begin_phase()));
        if label == "join burst" {
            schedule_changes(&mut experiment, fleet_options.peer_count / 4, duration);
        }
        schedule_large_sends(&mut experiment, duration);
        churn.run_for(&mut experiment, CHURN_PERCENTAGE, duration)?;
    }
    experiment.check_deliveries()?;
    for (label, phase) in phases {
        let mut record = experiment.take_phase(phase);
        let mut slow_record = experiment.take_phase(phase + SLOW_SENDER_PHASE_OFFSET);
        let last_latencies = take(&mut record.last_established_latencies).into_values().collect();
        report.add_latencies(&format!("{label}: last healthy member of the large group"), last_latencies);
        report.add_latencies(&format!("{label}: members on slowed hosts"), take(&mut record.saturated_latencies));
        report.add_phase(&format!("{label}: healthy senders"), record);
        report.add_phase(&format!("{label}: senders on slowed hosts"), take(&mut slow_record));
    }
    Ok(report)
}

fn schedule_large_sends(experiment: &mut Experiment, duration: Duration) {
    let group = experiment.workload.large_groups().start;
    for index in 0..duration.div_duration_f64(LARGE_SEND_INTERVAL) as u32 {
        let sender = experiment.workload.get_roster(group).get_member(experiment.random.random());
        let (time, phase) = (experiment.fleet.now() + LARGE_SEND_INTERVAL * index, experiment.get_sender_phase(sender));
        experiment.fleet.schedule_send(time, sender, group, MAX_PAYLOAD_BYTES, phase);
    }
}
