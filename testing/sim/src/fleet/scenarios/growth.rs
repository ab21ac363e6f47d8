//! A cluster that grows from three peers under traffic, and a restart of the whole fleet.

use crate::CpuCost;
use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use crate::usage::Usage;
use crate::worker::Command;
use anyhow::{Result, ensure};
use listcast_wire::Time;
use listcast_workload::Workload;
use rand::RngExt;
use std::time::Duration;

const FIRST_PEER_COUNT: u32 = 3;
const LOCAL_SEED_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const START_TIMEOUT: Duration = Duration::from_secs(300);
const IDLE_DURATION: Duration = Duration::from_secs(3);

/// Options of [`run_growth`].
#[derive(Clone, Debug, Default, clap::Args)]
pub struct GrowthOptions {
    /// The time over which the hosts start, one after another and site by site.
    #[arg(long, default_value_t = 1)]
    pub start_seconds: u64,
    /// Lets each host start this many peers at a time instead, as `listcast bench fleet` does.
    #[arg(long, conflicts_with = "start_seconds")]
    pub start_concurrency: Option<usize>,
    /// The usual duration of an fsync.
    #[arg(long = "sync-ms")]
    pub sync_millis: Option<u64>,
    /// Gives each peer one part in this many of a core, which limits it instead of its link.
    #[arg(long)]
    pub core_divisor: Option<u32>,
    /// Gives the peers the directory from the simulator, which is needed above about 30,000 peers.
    #[arg(long, requires = "skip_restart")]
    pub offer_directory: bool,
    /// Skips the restart of the whole fleet.
    #[arg(long)]
    pub skip_restart: bool,
}

/// Starts all other peers while the first three send to 200 groups, then kills and restarts every peer.
pub fn run_growth(fleet_options: &FleetOptions, options: &GrowthOptions) -> Result<Report> {
    let fleet_options = &FleetOptions { send_rate: 200.0, ..fleet_options.clone() };
    let workload = Workload::new(fleet_options.seed, FIRST_PEER_COUNT, 200, Vec::new())?;
    let (mut experiment, mut report) = (Experiment::new(fleet_options, workload, 0), Report::default());
    let (peer_count, start_duration) = (fleet_options.peer_count, Duration::from_secs(options.start_seconds));
    experiment.fleet.set_directory_offered(options.offer_directory);
    experiment.start_peers(0..FIRST_PEER_COUNT, Duration::ZERO);
    experiment.wait_for_ready_peers(FIRST_PEER_COUNT)?;
    experiment.create_groups(0..experiment.workload.group_count())?;
    if let Some(millis) = options.sync_millis {
        experiment.fleet.simulation.cluster.configuration.sync_latency = Duration::from_millis(millis);
    }
    if let Some(cost) = options.core_divisor.map(CpuCost::from_core_divisor) {
        (0..peer_count as usize).for_each(|peer| experiment.fleet.simulation.set_cpu_cost(peer, cost));
        experiment.fleet.set_bandwidth_limited(false);
    }
    let phase = experiment.begin_phase();
    experiment.start_traffic()?;
    measure_start(&mut experiment, &mut report, "growth", |experiment, report| {
        match options.start_concurrency {
            Some(concurrency) => report.add_latencies("start of a peer", start_peers_in_turn(experiment, concurrency)?),
            None => start_hosts(experiment, start_duration),
        }
        Ok(())
    })?;
    measure_balance(&experiment, &mut report);
    experiment.check_deliveries()?;
    report.add_phase("growth", experiment.take_phase(phase));

    let start = get_leader_state(&experiment);
    experiment.run_for(IDLE_DURATION)?;
    report.add_usage("idle leader", experiment.fleet.sum_leader_usage() - start.1, IDLE_DURATION);
    let controllers = experiment.fleet.directory().controllers().iter().take(2);
    let controllers: Vec<_> = controllers.filter_map(|&index| experiment.fleet.find_number(index)).collect();
    for (label, peer) in ["the leader", "another controller"].into_iter().zip(controllers) {
        let heap_bytes = experiment.fleet.kill_and_measure_heap(peer).unwrap_or(0);
        report.add_figure(format!("heap of {label}, MiB"), heap_bytes as f64 / f64::from(1 << 20));
    }
    if !options.skip_restart {
        (0..peer_count).for_each(|peer| experiment.fleet.schedule_command(experiment.fleet.now(), peer, Command::Kill));
        experiment.run_for(Duration::from_secs(1))?;
        experiment.start_peers(0..peer_count, start_duration);
        measure_start(&mut experiment, &mut report, "restart", |_, _| Ok(()))?;
        experiment.start_traffic()?;
        experiment.run_for(Duration::from_secs(1))?;
        experiment.check_deliveries()?;
    }
    Ok(report)
}

/// The earliest hosts and their site hold all shards at first, which is the hardest order for the placement.
fn start_hosts(experiment: &mut Experiment, duration: Duration) {
    let Experiment { fleet, options, random, .. } = experiment;
    let mut peers: Vec<_> = (FIRST_PEER_COUNT..options.peer_count).collect();
    peers.sort_by_key(|&peer| (options.get_site(peer), options.get_host(peer)));
    for (position, peer) in (0..).zip(peers) {
        let share = (f64::from(position) + random.random::<f64>()) / f64::from(options.peer_count);
        fleet.schedule_start(fleet.now() + duration.mul_f64(share), peer, &[0, 1, 2]);
    }
}

/// Each host starts its next peer when fewer than `concurrency` are not ready. Returns the time that each took, in microseconds.
fn start_peers_in_turn(experiment: &mut Experiment, concurrency: usize) -> Result<Vec<u32>> {
    let (peer_count, host_count) = (experiment.options.peer_count, experiment.options.get_host_count());
    let list_peers = |host| (host..peer_count).step_by(host_count as usize).filter(|&peer| peer >= FIRST_PEER_COUNT);
    let mut hosts = Vec::from_iter((0..host_count).map(|host| (host, list_peers(host), Vec::<(u32, Time)>::new())));
    let mut latencies = Vec::new();
    while latencies.len() < (peer_count - FIRST_PEER_COUNT) as usize {
        let (now, fleet) = (experiment.fleet.now(), &mut experiment.fleet);
        for (host, waiting_peers, starting_peers) in &mut hosts {
            let is_ready = |&mut (peer, _): &mut (u32, Time)| fleet.get_peer(peer).is_some_and(|peer| peer.is_ready());
            latencies.extend(starting_peers.extract_if(.., is_ready).map(|(_, time)| (now - time).as_micros() as u32));
            ensure!(starting_peers.iter().all(|&(_, time)| now - time < START_TIMEOUT), "host {host} is not ready");
            for peer in waiting_peers.take(concurrency - starting_peers.len()) {
                let local_seeds = (*host..peer).step_by(host_count as usize).take(LOCAL_SEED_COUNT);
                fleet.schedule_start(now, peer, &Vec::from_iter(local_seeds.chain(0..FIRST_PEER_COUNT)));
                starting_peers.push((peer, now));
            }
        }
        experiment.run_for(POLL_INTERVAL)?;
    }
    Ok(latencies)
}

fn measure_balance(experiment: &Experiment, report: &mut Report) {
    let Experiment { fleet, options, .. } = experiment;
    let mut site_counts = vec![0; options.site_count as usize];
    let mut host_counts = vec![0; options.get_host_count() as usize];
    for peer in fleet.directory().iter_shards().filter_map(|(_, primary)| fleet.find_number(primary?)) {
        site_counts[options.get_site(peer) as usize] += 1;
        host_counts[options.get_host(peer) as usize] += 1;
    }
    for (name, counts) in [("site", site_counts), ("host", host_counts)] {
        report.add_figure(format!("primaries per {name}: fewest"), counts.iter().copied().min().unwrap_or(0).into());
        report.add_figure(format!("primaries per {name}: most"), counts.iter().copied().max().unwrap_or(0).into());
    }
}

fn get_leader_state(experiment: &Experiment) -> (Time, Usage) {
    (experiment.fleet.now(), experiment.fleet.sum_leader_usage())
}

fn measure_start(
    experiment: &mut Experiment,
    report: &mut Report,
    label: &str,
    start_peers: impl FnOnce(&mut Experiment, &mut Report) -> Result<()>,
) -> Result<()> {
    let (start_time, start_usage) = get_leader_state(experiment);
    let (peer_count, start_total) = (experiment.options.peer_count, experiment.fleet.sum_usage());
    start_peers(experiment, report)?;
    experiment.wait_for_ready_peers(peer_count)?;
    report.add_figure(format!("{label}: all peers ready, s"), (experiment.fleet.now() - start_time).as_secs_f64());
    experiment.wait_until_settled()?;
    let (duration, usage) = (experiment.fleet.now() - start_time, experiment.fleet.sum_leader_usage() - start_usage);
    report.add_figure(format!("{label}: all shards settled, s"), duration.as_secs_f64());
    report.add_figure(format!("{label}: shards"), experiment.fleet.directory().shard_count() as f64);
    report.add_usage(&format!("{label}: leader"), usage, duration);
    let get_share = |total: u64| total as f64 / f64::from(peer_count);
    report.add_figure(format!("{label}: leader datagrams received per peer"), get_share(usage.received_datagram_count));
    let total = experiment.fleet.sum_usage() - start_total;
    report.add_figure(format!("{label}: kB received per peer"), get_share(total.received_bytes) / 1e3);
    let counters = experiment.fleet.sum_counters();
    tracing::debug!(?counters);
    for name in [
        "cluster_catch_up_requests",
        "cluster_controller_requests",
        "cluster_snapshots_installed",
        "cluster_suspicions_reported",
        "controller_leadership_count",
        "shard_activation_count",
        "transport_handshakes_shed",
        "transport_key_agreements",
    ] {
        report.add_figure(format!("{label}: {name}"), counters[name] as f64);
    }
    Ok(())
}
