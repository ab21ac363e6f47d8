//! A rolling restart and the loss of hosts, on busy hosts under the regular traffic. See `journal/moving-roles.md`.

use crate::CpuCost;
use crate::fleet::experiment::Experiment;
use crate::fleet::peers::WORKER_COUNT;
use crate::fleet::{FleetOptions, Report};
use crate::worker::Command;
use anyhow::Result;
use std::collections::BTreeSet;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Options of [`run_moving_roles`].
#[derive(Clone, Debug, clap::Args)]
pub struct MovingRoleOptions {
    /// The processes of a host share one core, and run this many times slower than on an idle machine.
    #[arg(long, default_value_t = 4)]
    pub core_divisor: u32,
    /// The percentage of the peers that restart in each second, in the order of their numbers.
    #[arg(long, default_value_t = 1.0)]
    pub restart_percentage: f64,
    /// The number of hosts that are lost in the last phase. Each has a primary.
    #[arg(long = "lost-hosts", default_value_t = 1)]
    pub lost_host_count: usize,
    /// The length of each phase.
    #[arg(long, default_value_t = 10)]
    pub phase_seconds: u64,
}

/// Measures a phase without faults, one with a rolling restart, and one that starts with the loss of hosts.
pub fn run_moving_roles(fleet_options: &FleetOptions, options: &MovingRoleOptions) -> Result<Report> {
    let host_count = fleet_options.get_host_count().next_multiple_of(WORKER_COUNT as u32);
    let fleet_options = &FleetOptions { host_count: Some(host_count), ..fleet_options.clone() };
    let (mut experiment, mut report) = (Experiment::set_up(fleet_options, Vec::new(), 0)?, Report::default());
    let (simulation, cost) = (&mut experiment.fleet.simulation, CpuCost::from_core_divisor(options.core_divisor));
    (0..host_count as usize).for_each(|peer| simulation.share_cores(peer, 1));
    (0..fleet_options.peer_count as usize).for_each(|peer| simulation.set_cpu_cost(peer, cost));
    let duration = Duration::from_secs(options.phase_seconds);

    experiment.start_traffic()?;
    let steady_phase = experiment.begin_phase();
    experiment.run_for(duration)?;
    let restart_phase = experiment.begin_phase();
    let restart_rate = f64::from(fleet_options.peer_count) * options.restart_percentage / 100.0;
    let restart_count = fleet_options.peer_count.min((restart_rate * duration.as_secs_f64()) as u32);
    report.add_latencies(
        "stop of a peer",
        restart_peers(&mut experiment, restart_count, duration / restart_count.max(1))?,
    );
    // The last sends of that phase would be lost with their hosts.
    experiment.begin_phase();
    experiment.run_for(Duration::from_secs(1))?;
    let loss_phase = experiment.begin_phase();
    kill_hosts(&mut experiment, options.lost_host_count);
    experiment.run_for(duration)?;
    experiment.check_deliveries()?;
    for (label, phase) in [("steady", steady_phase), ("rolling restart", restart_phase), ("lost hosts", loss_phase)] {
        report.add_phase(label, experiment.take_phase(phase));
    }
    Ok(report)
}

/// Stops one of the first `count` peers per `interval`, and starts each when it has exited. Returns the durations of
/// the stops, in microseconds.
fn restart_peers(experiment: &mut Experiment, count: u32, interval: Duration) -> Result<Vec<u32>> {
    let start_time = experiment.fleet.now();
    let mut stopping_peers = Vec::from_iter((0..count).map(|peer| (peer, start_time + interval * peer)));
    stopping_peers.iter().for_each(|&(peer, time)| experiment.fleet.schedule_command(time, peer, Command::Drain));
    let mut durations = Vec::new();
    while !stopping_peers.is_empty() {
        experiment.run_for(POLL_INTERVAL)?;
        let (now, fleet) = (experiment.fleet.now(), &mut experiment.fleet);
        for (peer, time) in Vec::from_iter(stopping_peers.extract_if(.., |(peer, _)| fleet.get_peer(*peer).is_none())) {
            durations.push((now - time).as_micros() as u32);
            fleet.schedule_start(now, peer, &[0, 1, 2]);
        }
    }
    Ok(durations)
}

fn kill_hosts(experiment: &mut Experiment, host_count: usize) {
    let Experiment { fleet, options, .. } = experiment;
    let primaries = fleet.directory().iter_shards().filter_map(|(_, primary)| fleet.find_number(primary?));
    let hosts = BTreeSet::from_iter(primaries.take(host_count).map(|peer| options.get_host(peer)));
    for peer in (0..options.peer_count).filter(|&peer| hosts.contains(&options.get_host(peer))) {
        fleet.schedule_command(fleet.now(), peer, Command::Kill);
    }
}
