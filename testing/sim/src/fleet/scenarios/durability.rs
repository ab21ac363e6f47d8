//! The windows in which a shard lacks a replica, and the loss rate that follows for the reference fleet.

use super::churn::is_live;
use crate::fleet::experiment::Experiment;
use crate::fleet::{FleetOptions, Report};
use crate::worker::Command;
use anyhow::{Context, Result};
use listcast_workload::MAX_PAYLOAD_BYTES;
use std::time::Duration;

/// The primary's uplink carries four copies of each send.
const BACKLOG_SEND_INTERVAL: Duration = Duration::from_millis(2);

/// Options of [`run_durability`].
#[derive(Clone, Debug, clap::Args)]
pub struct DurabilityOptions {
    /// The number of primaries that are killed, one at a time.
    #[arg(long = "trials", default_value_t = 10)]
    pub trial_count: u32,
    /// The size of the backlog that an offline member leaves.
    #[arg(long, default_value_t = 64)]
    pub backlog_megabytes: u32,
    /// The size of the large group.
    #[arg(long = "members", default_value_t = 800)]
    pub member_count: u32,
}

/// The seconds from a kill until the peer is marked down, its shards serve, and they have all their replicas.
#[derive(Clone, Copy, Default)]
struct Windows {
    detection: f64,
    failover: f64,
    repair: f64,
}

/// Kills the primaries of ordinary groups, of a large group and of a group with a backlog.
pub fn run_durability(fleet_options: &FleetOptions, options: &DurabilityOptions) -> Result<Report> {
    let mut experiment = Experiment::set_up(fleet_options, vec![options.member_count], 0)?;
    let (large_group, mut report) = (experiment.workload.large_groups().start, Report::default());
    let windows = measure_repairs(&mut experiment, &mut report, large_group, options.trial_count)?;
    let group = options.trial_count;
    create_backlog(&mut experiment, group, options.backlog_megabytes)?;
    let backlog_windows = kill_primary(&mut experiment, group)?;
    add_windows(&mut report, "backlog", backlog_windows);
    let copy_rate = f64::from(options.backlog_megabytes) * 1e6 / (backlog_windows.repair - backlog_windows.detection);
    report.add_figure("backlog: copy rate, MB/s", copy_rate / 1e6);
    experiment.start_peers(0..fleet_options.peer_count, Duration::ZERO);
    experiment.check_deliveries()?;
    let tail_losses = model::SHARD_COUNT * model::get_losses_per_year(5, 4, windows.failover);
    report.add_figure("shards lost per year: log tail", tail_losses);
    for (label, extra_count) in [("with", 1), ("without", 0)] {
        for retained_share in [0.2, 1.0] {
            let name = format!("shards lost per year: {retained_share} of a day retained, {label} the extra replica");
            report.add_figure(name, model::sum_backlog_losses(extra_count, retained_share, windows.repair, copy_rate));
        }
    }
    Ok(report)
}

/// Returns the longest windows of `trial_count` ordinary primaries.
fn measure_repairs(
    experiment: &mut Experiment,
    report: &mut Report,
    large_group: u32,
    trial_count: u32,
) -> Result<Windows> {
    let mut longest = Windows::default();
    for group in 0..trial_count {
        let Windows { detection, failover, repair } = kill_primary(experiment, group)?;
        longest.detection = longest.detection.max(detection);
        longest.failover = longest.failover.max(failover);
        longest.repair = longest.repair.max(repair);
    }
    add_windows(report, "longest", longest);
    add_windows(report, "large group", kill_primary(experiment, large_group)?);
    Ok(longest)
}

fn add_windows(report: &mut Report, label: &str, windows: Windows) {
    report.add_figure(format!("{label}: detection, s"), windows.detection);
    report.add_figure(format!("{label}: failover, s"), windows.failover);
    report.add_figure(format!("{label}: repair, s"), windows.repair);
}

/// Kills a member, and sends to the group from another.
fn create_backlog(experiment: &mut Experiment, group: u32, megabytes: u32) -> Result<()> {
    let (roster, phase) = (experiment.workload.get_roster(group), experiment.begin_phase());
    experiment.start_peers(0..experiment.options.peer_count, Duration::ZERO);
    experiment.wait_for_ready_peers(experiment.options.peer_count)?;
    experiment.fleet.kill_and_measure_heap(roster.get_member(1));
    experiment.run_for(Duration::from_secs(3))?;
    for _ in 0..megabytes as usize * 1_000_000 / MAX_PAYLOAD_BYTES {
        experiment.fleet.schedule_send(experiment.fleet.now(), roster.get_member(0), group, MAX_PAYLOAD_BYTES, phase);
        experiment.run_for(BACKLOG_SEND_INTERVAL)?;
    }
    experiment.check_deliveries()
}

/// No traffic runs, so only the ring's pings detect the failure. That is the slowest case.
fn kill_primary(experiment: &mut Experiment, group: u32) -> Result<Windows> {
    experiment.wait_until_settled()?;
    let (start_time, peer) = (experiment.fleet.now(), experiment.find_primary(group).context("no primary")?);
    experiment.fleet.schedule_command(start_time, peer, Command::Kill);
    let detection = experiment.wait_until("the peer is down", |experiment| Ok(!is_live(experiment, peer)))?;
    experiment.wait_for_status("its shards serve", |status| status.unavailable_shard_count == 0)?;
    let failover = experiment.fleet.now() - start_time;
    experiment.wait_for_status("its shards are repaired", |status| status.under_replicated_shard_count == 0)?;
    let [detection, failover, repair] =
        [detection, failover, experiment.fleet.now() - start_time].map(|duration| duration.as_secs_f64());
    Ok(Windows { detection, failover, repair })
}

/// The reference fleet, in which departures are independent and a tenth of them destroy the disk.
mod model {
    pub const SHARD_COUNT: f64 = 65_536.0;
    const GROUP_COUNT: u32 = 3_000_000;
    const DISK_LOSSES_PER_SECOND: f64 = 0.1 * 0.01 / 60.0;
    const SECONDS_PER_DAY: f64 = 86_400.0;
    /// From this backlog on, a shard with the default payload limit has an extra replica.
    const LARGE_MESSAGE_COUNT: f64 = 1_048_576.0;
    const RECORD_BYTES: f64 = 500.0;
    /// The rates `min(500, ZIPF_SCALE / rank)` add up to 500,000 sends per second.
    const ZIPF_SCALE: f64 = 43_700.0;

    /// Returns how often `fatal_count` of one shard's disks are lost within `window_seconds`.
    pub fn get_losses_per_year(replica_count: i32, fatal_count: i32, window_seconds: f64) -> f64 {
        let probability = 1.0 - (-DISK_LOSSES_PER_SECOND * window_seconds).exp();
        let choice_count: f64 =
            (1..fatal_count).map(|next| f64::from(replica_count - next) / f64::from(next)).product();
        let first_losses = f64::from(replica_count) * DISK_LOSSES_PER_SECOND * 365.0 * SECONDS_PER_DAY;
        first_losses * choice_count * probability.powi(fatal_count - 1)
    }

    /// Adds up all shards. Each holds one of the busiest groups and an equal share of the others.
    pub fn sum_backlog_losses(extra_count: i32, retained_share: f64, base_seconds: f64, copy_rate: f64) -> f64 {
        let get_send_rate = |rank: u32| (ZIPF_SCALE / f64::from(rank)).min(500.0);
        let shared_rate = (SHARD_COUNT as u32 + 1..=GROUP_COUNT).map(get_send_rate).sum::<f64>() / SHARD_COUNT;
        let get_losses = |rank| {
            let message_count = (get_send_rate(rank) + shared_rate) * SECONDS_PER_DAY * retained_share;
            let replica_count = 5 + if message_count >= LARGE_MESSAGE_COUNT { extra_count } else { 0 };
            get_losses_per_year(replica_count, replica_count, base_seconds + message_count * RECORD_BYTES / copy_rate)
        };
        (1..=SHARD_COUNT as u32).map(get_losses).sum()
    }
}
