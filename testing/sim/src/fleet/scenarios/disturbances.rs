//! Packet loss and a surge of the load, on busy hosts under the regular traffic. See `journal/loss-and-surges.md`.

use super::new_primary::KEY_AGREEMENT_COST;
use crate::CpuCost;
use crate::fleet::experiment::Experiment;
use crate::fleet::peers::WORKER_COUNT;
use crate::fleet::{FleetOptions, Report};
use anyhow::Result;
use std::time::Duration;

/// The counters that are reported for each send of a phase.
const REPORTED_COUNTERS: [&str; 6] = [
    "transport_key_agreements",
    "transport_datagrams_sent",
    "member_call_retry_count",
    "shard_notification_count",
    "shard_fetch_count",
    "peer_shed_request_count",
];

/// Options of [`run_disturbance`].
#[derive(Clone, Debug, clap::Args)]
pub struct DisturbanceOptions {
    /// The cores of each host.
    #[arg(long = "cores", default_value_t = 1)]
    pub core_count: usize,
    /// The processes run this many times slower than on an idle machine.
    #[arg(long, default_value_t = 4)]
    pub core_divisor: u32,
    /// The longest time for which a process waits after an input, in milliseconds.
    #[arg(long, default_value_t = 20)]
    pub wake_up_delay_ms: u64,
    /// The percentage of all datagrams that are dropped during the disturbance.
    #[arg(long, default_value_t = 0.0)]
    pub loss_percentage: f64,
    /// The factor of the rate of sends during the disturbance.
    #[arg(long, default_value_t = 1.0)]
    pub load_factor: f64,
    /// The length of the disturbance. The phase before it and the two after it are half as long.
    #[arg(long, default_value_t = 6)]
    pub phase_seconds: u64,
}

/// Measures a phase before the disturbance, the disturbance, and two phases after it.
pub fn run_disturbance(fleet_options: &FleetOptions, options: &DisturbanceOptions) -> Result<Report> {
    let host_count = fleet_options.get_host_count().next_multiple_of(WORKER_COUNT as u32);
    let fleet_options = &FleetOptions { host_count: Some(host_count), ..fleet_options.clone() };
    let (mut experiment, mut report) = (Experiment::set_up(fleet_options, Vec::new(), 0)?, Report::default());
    let per_key_agreement = KEY_AGREEMENT_COST * options.core_divisor;
    let cost = CpuCost { per_key_agreement, ..CpuCost::from_core_divisor(options.core_divisor) };
    let simulation = &mut experiment.fleet.simulation;
    (0..host_count as usize).for_each(|peer| simulation.share_cores(peer, options.core_count));
    for peer in 0..fleet_options.peer_count as usize {
        simulation.set_cpu_cost(peer, cost);
        simulation.set_wake_up_delay(peer, Duration::from_millis(options.wake_up_delay_ms));
    }

    let (duration, mut phases) = (Duration::from_secs(options.phase_seconds), Vec::new());
    for (label, is_disturbed) in [("before", false), ("during", true), ("recovery", false), ("after", false)] {
        let (loss_percentage, load_factor, duration) = match is_disturbed {
            true => (options.loss_percentage, options.load_factor, duration),
            false => (0.0, 1.0, duration / 2),
        };
        experiment.fleet.simulation.cluster.network.quality.loss_probability = loss_percentage / 100.0;
        experiment.options.send_rate = fleet_options.send_rate * load_factor;
        experiment.start_traffic()?;
        let (phase, start_counters) = (experiment.begin_phase(), experiment.fleet.sum_counters());
        experiment.run_for(duration)?;
        let (counters, send_count) =
            (experiment.fleet.sum_counters(), experiment.options.send_rate * duration.as_secs_f64());
        tracing::debug!(?counters);
        let rates = REPORTED_COUNTERS.map(|name| (name, (counters[name] - start_counters[name]) as f64 / send_count));
        phases.push((label, phase, rates));
    }
    experiment.check_deliveries()?;
    for (label, phase, rates) in phases {
        report.add_phase(label, experiment.take_phase(phase));
        rates.into_iter().for_each(|(name, rate)| report.add_figure(format!("{label}: {name} per send"), rate));
    }
    Ok(report)
}
