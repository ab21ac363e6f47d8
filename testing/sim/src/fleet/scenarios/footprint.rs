//! The memory and the idle CPU time of single peers that share nothing with the others.

use crate::fleet::churn::Churn;
use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use crate::usage::Usage;
use anyhow::Result;
use std::time::Duration;

const PROBE_COUNT: usize = 8;
const CHURN_PERCENT: f64 = 2.0;
const IDLE_DURATION: Duration = Duration::from_secs(10);
const TRAFFIC_DURATION: Duration = Duration::from_secs(3);

/// Restarts a few peers with a directory of their own, and measures them under churn: idle, and then with traffic.
pub fn run_footprint(fleet_options: &FleetOptions) -> Result<Report> {
    let mut experiment = Experiment::set_up(fleet_options, Vec::new(), fleet_options.peer_count / 100)?;
    let mut report = Report::default();
    measure_footprint(&mut experiment, &mut report, &mut Churn::new(fleet_options.peer_count))?;
    Ok(report)
}

pub(super) fn measure_footprint(experiment: &mut Experiment, report: &mut Report, churn: &mut Churn) -> Result<()> {
    let is_ordinary = |&peer: &u32| experiment.fleet.get_peer(peer).is_some_and(|peer| !peer.get_roles().is_controller);
    let probes: Vec<_> = (0..experiment.options.peer_count).rev().filter(is_ordinary).take(PROBE_COUNT).collect();
    for &peer in &probes {
        experiment.fleet.kill_and_measure_heap(peer);
        let machine = experiment.fleet.get_machine_mut(peer);
        (machine.is_probe, machine.is_timed) = (true, true);
        experiment.fleet.schedule_start(experiment.fleet.now(), peer, &[0, 1, 2]);
    }
    let restart_duration = experiment.wait_until("the probes are ready", |experiment| {
        Ok(probes.iter().all(|&peer| experiment.fleet.get_peer(peer).is_some_and(|peer| peer.is_ready())))
    })?;
    report.add_figure("restart until ready, s", restart_duration.as_secs_f64());
    churn.run_for(experiment, CHURN_PERCENT, Duration::from_secs(3))?;

    let sum_usage = |experiment: &Experiment| {
        probes.iter().fold(Usage::default(), |total, &peer| total + experiment.fleet.get_machine(peer).usage)
    };
    let start_usage = sum_usage(experiment);
    churn.run_for(experiment, CHURN_PERCENT, IDLE_DURATION)?;
    let (usage, duration) = (sum_usage(experiment) - start_usage, IDLE_DURATION * probes.len() as u32);
    report.add_usage("idle peer", usage, duration);
    report.add_figure("idle peer: wake-ups/s", usage.wake_count as f64 / duration.as_secs_f64());

    experiment.begin_phase();
    experiment.start_traffic()?;
    experiment.run_for(TRAFFIC_DURATION)?;
    let heap_sizes = probes.iter().filter_map(|&peer| experiment.fleet.kill_and_measure_heap(peer));
    report.add_figure("largest heap of a peer, MiB", heap_sizes.max().unwrap_or(0) as f64 / f64::from(1 << 20));
    let primaries: Vec<_> = (0..PROBE_COUNT as u32).filter_map(|group| experiment.find_primary(group)).collect();
    let heap_sizes = primaries.iter().filter_map(|&peer| experiment.fleet.kill_and_measure_heap(peer));
    let heap_bytes = heap_sizes.max().unwrap_or(0);
    report.add_figure(
        "largest heap of a busy primary, without the directory, MiB",
        heap_bytes as f64 / f64::from(1 << 20),
    );
    let directory_bytes = experiment.fleet.directory().get_heap_bytes();
    report.add_figure("directory, MiB", directory_bytes as f64 / f64::from(1 << 20));
    experiment.check_deliveries()?;
    experiment.wait_until_settled().map(drop)
}
