//! The first seconds of a busy shard's new primary, which has no keys of the shard's members. See `journal/slow-hosts.md`.

use crate::CpuCost;
use crate::fleet::experiment::Experiment;
use crate::fleet::peers::Counters;
use crate::fleet::{FleetOptions, Report};
use crate::worker::Command;
use anyhow::{Context, Result};
use listcast_workload::Workload;
use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const SAMPLES_PER_SECOND: usize = 5;
const PHASE_SECONDS: usize = 5;
/// About the time of X25519 and the key derivation on an idle machine.
pub(super) const KEY_AGREEMENT_COST: Duration = Duration::from_micros(35);
const SAMPLED_COUNTERS: [&str; 7] = [
    "shard_send_count",
    "transport_key_agreements",
    "transport_datagrams_received",
    "transport_datagrams_sent",
    "shard_notification_count",
    "shard_fetch_count",
    "peer_shed_request_count",
];

/// Options of [`run_new_primary`].
#[derive(Clone, Debug, clap::Args)]
pub struct NewPrimaryOptions {
    /// The processes run this many times slower than on an idle machine.
    #[arg(long, default_value_t = 4)]
    pub core_divisor: u32,
    /// The duration of the traffic before the change of the primary, in which the backups agree their keys.
    #[arg(long, default_value_t = 4)]
    pub warm_up_seconds: u64,
    /// Kills the old primary. Otherwise it hands over.
    #[arg(long = "kill")]
    pub should_kill: bool,
    /// Charges no CPU time for key agreements.
    #[arg(long = "free-keys")]
    pub has_free_keys: bool,
}

/// Offers only the traffic of the busiest group's shard, stops its primary, and measures each of the next seconds.
pub fn run_new_primary(fleet_options: &FleetOptions, options: &NewPrimaryOptions) -> Result<Report> {
    let workload = Workload::new(fleet_options.seed, fleet_options.peer_count, fleet_options.group_count, Vec::new())?;
    let (mut experiment, mut report) = (Experiment::new(fleet_options, workload, 0), Report::default());
    experiment.start_fleet()?;
    experiment.fleet.set_bandwidth_limited(false);
    let shard = experiment.fleet.find_shard(0);
    let groups = (0..fleet_options.group_count).filter(|&group| experiment.fleet.find_shard(group) == shard);
    experiment.selected_groups = Some(groups.collect());
    experiment.create_groups(0..fleet_options.group_count)?;
    experiment.start_traffic()?;
    experiment.run_for(Duration::from_secs(options.warm_up_seconds))?;
    let per_key_agreement = KEY_AGREEMENT_COST * options.core_divisor * u32::from(!options.has_free_keys);
    let cost = CpuCost { per_key_agreement, ..CpuCost::from_core_divisor(options.core_divisor) };
    // The old primary takes no CPU time, so that it is not replaced for its slowness first.
    let old_primary = experiment.find_primary(0).context("the shard of group 0 has no primary")?;
    for peer in (0..fleet_options.peer_count).filter(|&peer| peer != old_primary) {
        experiment.fleet.simulation.set_cpu_cost(peer as usize, cost);
    }
    experiment.run_for(Duration::from_secs(1))?;

    let mut phases = Vec::new();
    let mut previous_sample = sample_primary(&experiment);
    let count_keys =
        |experiment: &Experiment, peer| experiment.fleet.get_peer(peer).map_or(0, |peer| peer.count_key_agreements());
    let key_counts = Vec::from_iter((0..fleet_options.peer_count).map(|peer| count_keys(&experiment, peer)));
    for second in 0..=PHASE_SECONDS {
        if second == 1 {
            let command = if options.should_kill { Command::Kill } else { Command::Drain };
            experiment.fleet.schedule_command(experiment.fleet.now(), old_primary, command);
        }
        phases.push(experiment.begin_phase());
        for _ in 0..SAMPLES_PER_SECOND {
            experiment.run_for(SAMPLE_INTERVAL)?;
            let sample = sample_primary(&experiment);
            if let Some((primary, counters)) = &sample {
                let earlier = previous_sample.filter(|(previous_primary, _)| previous_primary == primary);
                let get_increase = |name| counters[name] - earlier.as_ref().map_or(0, |(_, counters)| counters[name]);
                tracing::info!(second, primary, increases = ?SAMPLED_COUNTERS.map(|name| (name, get_increase(name))));
            }
            previous_sample = sample;
        }
    }
    let successor = experiment.find_primary(0).context("the shard of group 0 has no successor")?;
    let key_count = count_keys(&experiment, successor) - key_counts[successor as usize];
    report.add_figure("key agreements of the successor", key_count as f64);
    experiment.begin_phase();
    experiment.check_deliveries()?;
    for (second, phase) in phases.into_iter().enumerate() {
        let label = if second == 0 { "before".into() } else { format!("second {second}") };
        report.add_phase(&label, experiment.take_phase(phase));
    }
    Ok(report)
}

/// Returns the primary of group 0 and its counters, if it is running.
fn sample_primary(experiment: &Experiment) -> Option<(u32, Counters)> {
    let primary = experiment.find_primary(0)?;
    Some((primary, experiment.fleet.get_peer(primary)?.get_status().counters))
}
