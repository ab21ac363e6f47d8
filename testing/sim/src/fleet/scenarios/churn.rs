//! Regular traffic without churn, at 2% and 10% a minute, and through the loss of a site.

use crate::fleet::churn::Churn;
use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use anyhow::{Context, Result};
use listcast_peer::Peer;
use std::time::Duration;

/// Options of [`run_churn`].
#[derive(Clone, Debug, clap::Args)]
pub struct ChurnOptions {
    /// The length of each phase.
    #[arg(long, default_value_t = 20)]
    pub phase_seconds: u64,
    /// For each phase, the percentage of the peers that leave or join in a minute.
    #[arg(long, value_delimiter = ',', default_value = "0,2,10")]
    pub percentages: Vec<f64>,
}

/// Runs one phase per churn rate. With three sites, the site of the controller leader is then killed.
pub fn run_churn(fleet_options: &FleetOptions, options: &ChurnOptions) -> Result<Report> {
    let mut experiment = Experiment::set_up(fleet_options, Vec::new(), fleet_options.peer_count / 20)?;
    let mut report = Report::default();
    measure_churn(&mut experiment, &mut report, &mut Churn::new(fleet_options.peer_count), options)?;
    measure_site_loss(&mut experiment, &mut report)?;
    Ok(report)
}

pub(super) fn measure_churn(
    experiment: &mut Experiment,
    report: &mut Report,
    churn: &mut Churn,
    options: &ChurnOptions,
) -> Result<()> {
    let duration = Duration::from_secs(options.phase_seconds);
    let get_label = |percentage: f64| format!("churn {percentage}%");
    let first_phase = experiment.begin_phase() + 1;
    experiment.start_traffic()?;
    experiment.run_for(Duration::from_secs(5))?;
    for &percentage in &options.percentages {
        let (label, fleet) = (get_label(percentage), &experiment.fleet);
        let (start_usage, start_leader_usage) = (fleet.sum_usage(), fleet.sum_leader_usage());
        let (start_count, start_departure_count) = (experiment.measurements.delivery_count, churn.departure_count);
        experiment.begin_phase();
        churn.run_for(experiment, percentage, duration)?;
        let datagram_count = (experiment.fleet.sum_usage() - start_usage).sent_datagram_count;
        let ratio = datagram_count as f64 / (experiment.measurements.delivery_count - start_count) as f64;
        report.add_figure(format!("{label}: departures"), f64::from(churn.departure_count - start_departure_count));
        report.add_figure(format!("{label}: datagrams per delivery"), ratio);
        let peer_seconds = f64::from(experiment.options.peer_count) * duration.as_secs_f64();
        report.add_figure(format!("{label}: datagrams per peer and second"), datagram_count as f64 / peer_seconds);
        report.add_usage(
            &format!("{label}: leader"),
            experiment.fleet.sum_leader_usage() - start_leader_usage,
            duration,
        );
    }
    experiment.check_deliveries()?;
    for (phase, &percentage) in (first_phase..).zip(&options.percentages) {
        report.add_phase(&get_label(percentage), experiment.take_phase(phase));
    }
    Ok(())
}

/// Does nothing with fewer than three sites.
pub(super) fn measure_site_loss(experiment: &mut Experiment, report: &mut Report) -> Result<()> {
    if experiment.options.site_count < 3 {
        return Ok(());
    }
    let (start_time, start_usage) = (experiment.fleet.now(), experiment.fleet.sum_leader_usage());
    let site = experiment.options.get_site(experiment.fleet.leader().unwrap_or(0));
    let machine_count = experiment.fleet.machine_count();
    let (lost_peers, survivors): (Vec<_>, Vec<_>) =
        (0..machine_count).partition(|&peer| experiment.options.get_site(peer) == site);
    let has_replica = |peer: &Peer| peer.get_status().counters["shard_replicas"] > 0;
    let lost_replicas: Vec<_> =
        lost_peers.iter().copied().filter(|&peer| experiment.fleet.get_peer(peer).is_some_and(has_replica)).collect();
    lost_peers.iter().for_each(|&peer| _ = experiment.fleet.kill_and_measure_heap(peer));
    let phase = experiment.begin_phase();
    experiment.start_traffic()?;
    let mut evicted_peers = std::collections::BTreeSet::new();
    // The directory may still list a peer that the last phase of churn has killed.
    let is_healthy =
        |&peer: &u32| is_live(experiment, peer) && experiment.fleet.get_peer(peer).is_some_and(|peer| peer.is_ready());
    let survivors: Vec<_> = survivors.into_iter().filter(is_healthy).collect();
    let (mut detection_duration, mut recovery_duration) = (None, None);
    let duration = experiment.wait_until("the site is marked down and every shard serves", |experiment| {
        let is_evicted = |&peer: &u32| !is_live(experiment, peer) && experiment.fleet.get_peer(peer).is_some();
        evicted_peers.extend(survivors.iter().copied().filter(is_evicted));
        let is_detected = |peer: u32| !is_live(experiment, peer) || experiment.fleet.get_peer(peer).is_some();
        let elapsed = experiment.fleet.now() - start_time;
        detection_duration = detection_duration.or(lost_peers.iter().copied().all(is_detected).then_some(elapsed));
        // The controllers count a shard as available until they have marked its replicas down.
        if recovery_duration.is_none() && lost_replicas.iter().copied().all(is_detected) {
            let is_available = experiment.query_status()?.is_some_and(|status| status.unavailable_shard_count == 0);
            recovery_duration = is_available.then_some(experiment.fleet.now() - start_time);
        }
        Ok(detection_duration.and(recovery_duration).is_some())
    })?;
    report.add_figure("site loss: all marked down, s", detection_duration.unwrap_or(duration).as_secs_f64());
    report.add_figure("site loss: survivors marked down", evicted_peers.len() as f64);
    report.add_figure("site loss: all shards available, s", recovery_duration.unwrap_or(duration).as_secs_f64());
    let leader = experiment.fleet.leader().and_then(|leader| experiment.fleet.get_peer(leader));
    let counters = leader.context("the controllers have no leader")?.get_status().counters;
    for name in ["controller_request_count", "transport_key_agreements"] {
        report.add_figure(format!("site loss: leader: {name}"), counters[name] as f64);
    }
    report.add_usage("site loss: leader", experiment.fleet.sum_leader_usage() - start_usage, duration);
    experiment.check_deliveries()?;
    report.add_phase("site loss", experiment.take_phase(phase));
    Ok(())
}

pub(super) fn is_live(experiment: &Experiment, peer: u32) -> bool {
    experiment.fleet.directory().find_live_endpoint(&experiment.fleet.get_peer_id(peer)).is_some()
}
