//! Peers leave for good under traffic, and are decommissioned at a steady rate.

use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use anyhow::{Result, ensure};
use listcast_directory::control::OperatorCommand;
use listcast_wire::get_encoded_length;
use std::time::Duration;

/// Options of [`run_decommissions`].
#[derive(Clone, Debug, clap::Args)]
pub struct DecommissionOptions {
    /// The number of peers that leave.
    #[arg(long = "departures", default_value_t = 500)]
    pub departure_count: u32,
    /// The departures per second.
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u32).range(1..))]
    pub departure_rate: u32,
    /// Sets the cluster's peer expiry to this many seconds, in place of an operator's command for each peer.
    #[arg(long = "peer-expiry")]
    pub peer_expiry_seconds: Option<u64>,
}

/// Kills and decommissions the last peers, and fails unless the directory and every replica end without a record of them.
pub fn run_decommissions(fleet_options: &FleetOptions, options: &DecommissionOptions) -> Result<Report> {
    ensure!(options.departure_count <= fleet_options.peer_count / 2, "--departures exceeds half of --peers");
    let (mut experiment, mut report) = (Experiment::set_up(fleet_options, Vec::new(), 0)?, Report::default());
    let remaining_count = fleet_options.peer_count - options.departure_count;
    let (initial_bytes, mut max_listed_count) = (get_encoded_length(experiment.fleet.directory()), 0);
    let count_listed = |experiment: &Experiment| experiment.fleet.directory().iter_decommissioned_after(0).len();
    if let Some(seconds) = options.peer_expiry_seconds {
        ensure!(experiment.fleet.simulation.set_peer_expiry(0, Duration::from_secs(seconds))?, "cannot set the expiry");
        // A new leader expires no peer of a large cluster in its first minute.
        experiment.run_for(Duration::from_secs(60))?;
    }
    let phase = experiment.begin_phase();
    experiment.start_traffic()?;
    for peer in remaining_count..fleet_options.peer_count {
        experiment.fleet.kill_and_measure_heap(peer);
        if options.peer_expiry_seconds.is_none() {
            let command = OperatorCommand::Decommission { peer_id: experiment.fleet.get_peer_id(peer) };
            experiment.fleet.simulation.submit_command(0, command);
        }
        experiment.run_for(Duration::from_secs(1) / options.departure_rate)?;
        max_listed_count = max_listed_count.max(count_listed(&experiment));
    }
    let duration = experiment.wait_until("the directory has forgotten every decommissioned peer", |experiment| {
        Ok(count_listed(experiment) == 0 && experiment.fleet.directory().peer_count() == remaining_count as usize)
    })?;
    experiment.check_deliveries()?;
    experiment.wait_until_settled()?;
    let rosters = (0..fleet_options.group_count).map(|group| experiment.workload.get_roster(group));
    let member_count: usize =
        rosters.map(|roster| roster.iter_members().filter(|&peer| peer < remaining_count).count()).sum();
    let expected_count = (member_count * experiment.fleet.directory().get_replica_target()) as u64;
    experiment.wait_until("the replicas hold only the remaining members", |experiment| {
        experiment.run_for(Duration::from_secs(1))?;
        let counters = experiment.fleet.sum_counters();
        Ok(counters["shard_recipients"] + counters["shard_archived_recipients"] == expected_count)
    })?;
    report.add_figure("most decommissioned peers in the directory", max_listed_count as f64);
    report.add_figure("the last one is forgotten after, s", duration.as_secs_f64());
    let freed_bytes = initial_bytes as f64 - get_encoded_length(experiment.fleet.directory()) as f64;
    report.add_figure("directory bytes freed per peer", freed_bytes / f64::from(options.departure_count));
    report.add_phase("decommissions", experiment.take_phase(phase));
    Ok(report)
}
