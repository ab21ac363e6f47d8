//! Regular traffic without churn, at 2% and 10% a minute, and through the loss of a site.

use crate::churn::Churn;
use crate::experiment::Experiment;
use crate::{FleetOptions, Report};
use anyhow::Result;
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
        let (start_count, start_departure_count) = (experiment.checker.delivery_count, churn.departure_count);
        experiment.begin_phase();
        churn.run_for(experiment, percentage, duration)?;
        let datagram_count = (experiment.fleet.sum_usage() - start_usage).sent_datagram_count;
        let ratio = datagram_count as f64 / (experiment.checker.delivery_count - start_count) as f64;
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
    lost_peers.iter().for_each(|&peer| _ = experiment.fleet.kill_and_measure_heap(peer));
    let phase = experiment.begin_phase();
    experiment.start_traffic()?;
    let mut evicted_peers = std::collections::BTreeSet::new();
    let survivors: Vec<_> = survivors.into_iter().filter(|&peer| is_live(experiment, peer)).collect();
    let detection_duration = experiment.wait_until("the site is marked down", |experiment| {
        let is_evicted = |&peer: &u32| !is_live(experiment, peer) && experiment.fleet.get_peer(peer).is_some();
        evicted_peers.extend(survivors.iter().copied().filter(is_evicted));
        let is_detected = |&peer: &u32| !is_live(experiment, peer) || experiment.fleet.get_peer(peer).is_some();
        Ok(lost_peers.iter().all(is_detected))
    })?;
    report.add_figure("site loss: all marked down, s", detection_duration.as_secs_f64());
    report.add_figure("site loss: survivors marked down", evicted_peers.len() as f64);
    experiment.wait_for_status("every shard is available", |status| status.unavailable_shard_count == 0)?;
    let duration = experiment.fleet.now() - start_time;
    report.add_figure("site loss: all shards available, s", duration.as_secs_f64());
    report.add_usage("site loss: leader", experiment.fleet.sum_leader_usage() - start_usage, duration);
    experiment.check_deliveries()?;
    report.add_phase("site loss", experiment.take_phase(phase));
    Ok(())
}

pub(super) fn is_live(experiment: &Experiment, peer: u32) -> bool {
    experiment.fleet.directory().find_live_endpoint(&experiment.fleet.get_peer_id(peer)).is_some()
}
