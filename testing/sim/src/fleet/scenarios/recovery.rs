//! Correlated restarts and partitions on hosts whose processes share their cores. See `journal/readmission.md`.

use crate::fleet::experiment::Experiment;
use crate::fleet::peers::WORKER_COUNT;
use crate::fleet::{FleetOptions, Report};
use crate::machine::ClusterFile;
use crate::worker::Command;
use crate::{CpuCost, Partition};
use anyhow::{Context, Result};
use rand::RngExt;
use std::collections::BTreeSet;
use std::time::Duration;

const WARM_UP_DURATION: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAVE_ROUND_COUNT: u32 = 4;
/// The time of X25519 and the key derivation on an idle machine, with the share of a signature check.
const KEY_AGREEMENT_COST: Duration = Duration::from_micros(50);
/// A second with a smaller share of acknowledged sends belongs to the outage.
const MIN_ACKNOWLEDGED_SHARE: f64 = 0.999;

/// The fault of [`run_recovery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CorrelatedFault {
    /// Random peers are killed, and start again.
    Restart,
    /// The last hosts are cut off from the others.
    Partition,
    /// Every peer with a role is killed, and starts again. Nothing serves meanwhile.
    Outage,
}

/// Options of [`run_recovery`].
#[derive(Clone, Debug, clap::Args)]
pub struct RecoveryOptions {
    /// The kind of the fault.
    #[arg(long, value_enum, default_value_t = CorrelatedFault::Restart)]
    pub fault: CorrelatedFault,
    /// The percentage of the peers that restart, or of the hosts that are cut off.
    #[arg(long, default_value_t = 100)]
    pub percentage: u32,
    /// The duration of the fault.
    #[arg(long, default_value_t = 5)]
    pub fault_seconds: u32,
    /// The time over which the killed peers start.
    #[arg(long, default_value_t = 3)]
    pub start_seconds: u64,
    /// The duration of the traffic after the fault.
    #[arg(long, default_value_t = 30)]
    pub recovery_seconds: u32,
    /// The number of cores that the processes of a host share.
    #[arg(long = "cores", default_value_t = 3)]
    pub core_count: usize,
    /// The processes run this many times slower than on an idle machine.
    #[arg(long, default_value_t = 2)]
    pub core_divisor: u32,
    /// The killed peers start from directories of different ages, as nodes do, and share no deltas. Each has its own copy.
    #[arg(long = "stale-directories")]
    pub has_stale_directories: bool,
}

/// Injects the fault under the regular traffic, and measures each second until the end of the recovery phase.
pub fn run_recovery(fleet_options: &FleetOptions, options: &RecoveryOptions) -> Result<Report> {
    let host_count = fleet_options.host_count.unwrap_or(1).next_multiple_of(WORKER_COUNT as u32);
    let fleet_options = &FleetOptions { host_count: Some(host_count), ..fleet_options.clone() };
    let (mut experiment, mut report) = (Experiment::set_up(fleet_options, Vec::new(), 0)?, Report::default());
    let per_key_agreement = KEY_AGREEMENT_COST * options.core_divisor;
    let cost = CpuCost { per_key_agreement, ..CpuCost::from_core_divisor(options.core_divisor) };
    experiment.fleet.set_bandwidth_limited(false);
    let stale_files = options.has_stale_directories.then(|| create_stale_files(&mut experiment)).transpose()?;
    experiment.start_traffic()?;
    experiment.run_for(WARM_UP_DURATION)?;
    let simulation = &mut experiment.fleet.simulation;
    (0..host_count as usize).for_each(|peer| simulation.share_cores(peer, options.core_count));
    (0..fleet_options.peer_count as usize).for_each(|peer| simulation.set_cpu_cost(peer, cost));
    let mut samples = Vec::new();
    sample_seconds(&mut experiment, 2, &mut samples)?;

    let killed_peers = inject_fault(&mut experiment, options);
    sample_seconds(&mut experiment, options.fault_seconds, &mut samples)?;
    report.add_figure("fault: datagrams per peer and second", samples[samples.len() - 1].datagram_rate);
    experiment.fleet.simulation.cluster.network.partitions.clear();
    for peer in killed_peers {
        if let Some(files) = &stale_files {
            let machine = experiment.fleet.get_machine_mut(peer);
            (machine.cluster_file, machine.has_private_directory) = (files[peer as usize].clone(), true);
        }
        experiment.start_peers(peer..peer + 1, Duration::from_secs(options.start_seconds));
    }
    let first_index = samples.len();
    sample_seconds(&mut experiment, options.recovery_seconds, &mut samples)?;
    let check_result = experiment.check_deliveries();

    let mut outage_seconds = 0;
    for (index, sample) in samples.iter().enumerate() {
        let offered_count = experiment.fleet.message_phases.iter().filter(|&&phase| phase == sample.phase).count();
        let mut record = experiment.take_phase(sample.phase);
        record.latencies.sort_unstable();
        let share = record.acknowledged_count as f64 / offered_count as f64;
        let (second, p50) = (index as i64 - first_index as i64, record.latencies.get(record.latencies.len() / 2));
        tracing::info!(second, share, failed = record.failed_count, p50, ?sample);
        outage_seconds = if share < MIN_ACKNOWLEDGED_SHARE { second.max(-1) + 1 } else { outage_seconds };
    }
    let is_unready = |sample: &Sample| sample.ready_count < fleet_options.peer_count;
    let unready_seconds = samples[first_index..].iter().rposition(is_unready).map_or(1, |index| index + 2);
    let leader_change_count = samples.windows(2).filter(|pair| pair[0].leader != pair[1].leader).count();
    report.add_figure("recovery: 99.9% acknowledged, s", outage_seconds as f64);
    report.add_figure("recovery: all peers ready, s", unready_seconds as f64);
    report.add_figure("changes of the leader", leader_change_count as f64);
    report.add_figure("chunks of snapshots", experiment.fleet.sum_counters()["cluster_snapshot_chunks_served"] as f64);
    check_result.map(|()| report)
}

/// Restarts some peers in several rounds. Returns the file that each peer has saved after a random one of them.
fn create_stale_files(experiment: &mut Experiment) -> Result<Vec<ClusterFile>> {
    let peer_count = experiment.options.peer_count;
    let save_rounds = Vec::from_iter((0..peer_count).map(|_| experiment.random.random_range(1..SAVE_ROUND_COUNT)));
    let mut files = vec![ClusterFile::default(); peer_count as usize];
    for round in 0..SAVE_ROUND_COUNT {
        for peer in (0..peer_count).filter(|&peer| round == 0 || round == save_rounds[peer as usize]) {
            let machine = experiment.fleet.get_machine_mut(peer);
            let file = machine.process.as_ref().and_then(|process| machine.create_cluster_file(&process.peer));
            files[peer as usize] = file.context("a peer is not admitted")?;
            machine.cluster_file = files[peer as usize].clone();
        }
        let peer = peer_count - 1 - round;
        experiment.fleet.schedule_command(experiment.fleet.now(), peer, Command::Kill);
        experiment.run_for(SAMPLE_INTERVAL / 2)?;
        experiment.start_peers(peer..peer + 1, Duration::ZERO);
        experiment.run_for(SAMPLE_INTERVAL)?;
        experiment.wait_for_ready_peers(peer_count)?;
    }
    Ok(files)
}

/// Returns the peers that it has killed.
fn inject_fault(experiment: &mut Experiment, options: &RecoveryOptions) -> Vec<u32> {
    let Experiment { fleet, options: fleet_options, random, .. } = experiment;
    let peers = 0..fleet_options.peer_count;
    let killed_peers: Vec<_> = match options.fault {
        CorrelatedFault::Restart => peers.filter(|_| random.random_range(0..100) < options.percentage).collect(),
        CorrelatedFault::Outage => {
            let statuses = peers.filter_map(|peer| Some((peer, fleet.get_peer(peer)?.get_status())));
            let statuses =
                statuses.filter(|(_, status)| status.roles.is_controller || status.counters["shard_replicas"] > 0);
            statuses.map(|(peer, _)| peer).collect()
        }
        CorrelatedFault::Partition => {
            let first_host = fleet_options.get_host_count() * (100 - options.percentage.min(100)) / 100;
            let (sources, destinations): (BTreeSet<_>, _) =
                peers.map(|peer| peer as usize).partition(|&peer| fleet_options.get_host(peer as u32) >= first_host);
            fleet.simulation.cluster.network.partitions.push(Partition { sources, destinations, is_symmetric: true });
            Vec::new()
        }
    };
    killed_peers.iter().for_each(|&peer| fleet.schedule_command(fleet.now(), peer, Command::Kill));
    killed_peers
}

/// The state at the end of one [`SAMPLE_INTERVAL`].
#[derive(Debug)]
struct Sample {
    /// The phase of the interval's sends.
    phase: u8,
    ready_count: u32,
    leader: Option<u32>,
    /// The datagrams that a running peer has sent on average.
    datagram_rate: f64,
}

fn sample_seconds(experiment: &mut Experiment, count: u32, samples: &mut Vec<Sample>) -> Result<()> {
    for _ in 0..count {
        let (phase, start_usage) = (experiment.begin_phase(), experiment.fleet.sum_usage());
        experiment.run_for(SAMPLE_INTERVAL)?;
        let fleet = &experiment.fleet;
        let running_count = (0..fleet.machine_count()).filter_map(|peer| fleet.get_peer(peer)).count();
        let datagram_rate = (fleet.sum_usage() - start_usage).sent_datagram_count as f64 / running_count.max(1) as f64;
        let sample = Sample { phase, ready_count: fleet.count_ready_peers(), leader: fleet.leader(), datagram_rate };
        tracing::info!(?sample);
        samples.push(sample);
    }
    Ok(())
}
