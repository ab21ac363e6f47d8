//! The reference traffic without faults: what a send costs, and how soon a lost last message is repaired.

use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use crate::worker::Command;
use anyhow::{Context, Result};
use std::time::Duration;

const WARM_UP_DURATION: Duration = Duration::from_secs(4);
const MEASURED_DURATION: Duration = Duration::from_secs(4);

/// Divides the fleet's counters by the number of sends.
pub fn run_traffic(fleet_options: &FleetOptions) -> Result<Report> {
    let (mut experiment, mut report) = (Experiment::set_up(fleet_options, Vec::new(), 0)?, Report::default());
    experiment.begin_phase();
    experiment.start_traffic()?;
    experiment.run_for(WARM_UP_DURATION)?;
    let (phase, start, start_usage) =
        (experiment.begin_phase(), experiment.fleet.sum_counters(), experiment.fleet.sum_usage());
    experiment.run_for(MEASURED_DURATION)?;
    let (end, usage) = (experiment.fleet.sum_counters(), experiment.fleet.sum_usage() - start_usage);
    let get_increase = |name: &str| (end[name] - start[name]) as f64;
    report.add_figure("shards", experiment.fleet.directory().shard_count() as f64);
    for (label, count) in [
        ("deliveries", get_increase("member_delivery_count")),
        ("datagrams", usage.sent_datagram_count as f64),
        ("reported positions", get_increase("member_cursor_report_count")),
        ("report frames", get_increase("peer_report_frame_count")),
        ("notifications", get_increase("shard_notification_count")),
        ("fetches", get_increase("shard_fetch_count")),
        ("log entries", get_increase("shard_entry_count")),
    ] {
        report.add_figure(format!("{label} per send"), count / get_increase("shard_send_count"));
    }
    experiment.check_deliveries()?;
    report.add_phase("traffic", experiment.take_phase(phase));
    measure_lost_message(&mut experiment, &mut report)?;
    Ok(report)
}

/// Kills the sender to a small, idle group before its multicast.
fn measure_lost_message(experiment: &mut Experiment, report: &mut Report) -> Result<()> {
    experiment.run_for(WARM_UP_DURATION)?;
    let find_sender = |group| {
        let roster = Some(experiment.workload.get_roster(group)).filter(|roster| (3..16).contains(&roster.size()))?;
        let status = experiment.fleet.get_peer(roster.get_member(0))?.get_status();
        (!status.roles.is_controller && status.counters["shard_replicas"] == 0).then_some((group, roster.get_member(0)))
    };
    let (group, sender) =
        (0..experiment.options.group_count).find_map(find_sender).context("every sender holds a role")?;
    let (phase, start_time) = (experiment.begin_phase(), experiment.fleet.now());
    experiment.fleet.schedule_command(start_time, sender, Command::KillAtAcknowledgment);
    experiment.fleet.schedule_send(start_time, sender, group, 200, phase);
    experiment.check_deliveries()?;
    report.add_phase("lost last message", experiment.take_phase(phase));
    Ok(())
}
