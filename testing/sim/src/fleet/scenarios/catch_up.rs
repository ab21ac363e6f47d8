//! Members that return after an absence, while their groups keep sending.

use crate::Fault;
use crate::fleet::experiment::Experiment;
use crate::fleet::peers::BYTES_PER_SECOND;
use crate::fleet::{FleetOptions, Report};
use crate::history::Action;
use crate::worker::Command;
use anyhow::{Result, ensure};
use listcast_workload::Workload;
use rand::RngExt;
use std::ops::Range;
use std::time::Duration;

/// The peers before these two hold the shards.
const SENDER: u32 = 7;
const MEMBER: u32 = 8;
const STEP: Duration = Duration::from_millis(10);
const LARGE_PAYLOAD_BYTES: usize = 4096;
const SMALL_PAYLOAD_BYTES: usize = 200;
/// What a large live message takes of a link, with the headers of its datagrams.
const LARGE_WIRE_BYTES: f64 = 4600.0;
const LIVE_GROUP_COUNT: u32 = 50;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(300);
const DOWNTIME: Duration = Duration::from_secs(5);

/// Options of [`run_backlog`].
#[derive(Clone, Debug, clap::Args)]
pub struct BacklogOptions {
    /// The messages of 4 KiB that the member has missed.
    #[arg(long = "messages", default_value_t = 30_000)]
    pub message_count: u32,
    /// The round trip of the member's link.
    #[arg(long, default_value_t = 60)]
    pub round_trip_ms: u64,
    /// The percentage of that link that the group's live messages take.
    #[arg(long, default_value_t = 30.0)]
    pub live_percentage: f64,
}

/// Options of [`run_many_groups`].
#[derive(Clone, Debug, clap::Args)]
pub struct ManyGroupsOptions {
    /// The messages of 200 bytes that the member has missed in each idle group.
    #[arg(long = "messages", default_value_t = 3)]
    pub message_count: u32,
    /// The round trip of the member's link.
    #[arg(long, default_value_t = 60)]
    pub round_trip_ms: u64,
}

/// Options of [`run_restarts`].
#[derive(Clone, Debug, clap::Args)]
pub struct RestartOptions {
    /// The percentage of the peers that restart. None of them holds a replica or a vote.
    #[arg(long = "percentage", default_value_t = 30.0)]
    pub restart_percentage: f64,
}

/// Sends from [`SENDER`] to `groups` in turn, at a fixed rate.
struct SteadySends {
    groups: Range<u32>,
    rate: f64,
    payload_bytes: usize,
    due_count: f64,
    send_count: u32,
}

impl SteadySends {
    fn new(groups: Range<u32>, rate: f64, payload_bytes: usize) -> Self {
        Self { groups, rate, payload_bytes, due_count: 0.0, send_count: 0 }
    }

    /// Runs for one [`STEP`], in which `send_count` does not pass `max_count`.
    fn run_step(&mut self, experiment: &mut Experiment, max_count: u32) -> Result<()> {
        self.due_count += self.rate * STEP.as_secs_f64();
        let step_count = max_count.min(self.due_count as u32) - self.send_count;
        for index in 0..step_count {
            let time = experiment.fleet.now() + STEP * index / step_count;
            let group = self.groups.start + self.send_count % self.groups.len() as u32;
            experiment.fleet.schedule_send(time, SENDER, group, self.payload_bytes, experiment.phase);
            self.send_count += 1;
        }
        experiment.run_for(STEP)
    }

    fn send_messages(mut self, experiment: &mut Experiment, message_count: u32) -> Result<()> {
        while self.send_count < message_count {
            self.run_step(experiment, message_count)?;
        }
        experiment.run_for(Duration::from_secs(2))
    }
}

/// Returns a fleet with `group_count` groups, whose only member is [`MEMBER`]. Its links are unlimited.
fn set_up_member(fleet_options: &FleetOptions, group_count: u32) -> Result<Experiment> {
    let options = FleetOptions { peer_count: MEMBER + 1, site_count: 1, ..fleet_options.clone() };
    let mut experiment = Experiment::new(&options, Workload::new(options.seed, SENDER, group_count, Vec::new())?, 0);
    for peer in [SENDER, MEMBER] {
        experiment.fleet.get_machine_mut(peer).is_storage = false;
    }
    experiment.start_fleet()?;
    experiment.fleet.set_bandwidth_limited(false);
    for group in 0..group_count {
        let action = Action::Create { members: vec![MEMBER as usize], is_open: true };
        experiment.fleet.schedule_call(experiment.fleet.now(), SENDER, group, action);
        if group % 200 == 0 {
            experiment.run_for(STEP)?;
        }
    }
    experiment.wait_until("all groups exist", |experiment| Ok(experiment.measurements.created_count == group_count))?;
    Ok(experiment)
}

/// Starts [`MEMBER`] behind a limited link, and runs `live_sends` until it has its `missed_count` missed messages and
/// the live ones. Returns the time from its subscription until then.
fn measure_return(
    experiment: &mut Experiment,
    report: &mut Report,
    round_trip_ms: u64,
    missed_count: u32,
    mut live_sends: SteadySends,
) -> Result<Duration> {
    let (member, first_delivery_count) = (MEMBER as usize, experiment.measurements.delivery_count);
    experiment.fleet.simulation.apply_fault(Fault::LimitDownlink(member, BYTES_PER_SECOND))?;
    experiment.fleet.simulation.apply_fault(Fault::SetDelay(member, Duration::from_millis(round_trip_ms)))?;
    experiment.fleet.schedule_start(experiment.fleet.now(), MEMBER, &[0, 1, 2]);
    experiment.wait_until("the member is subscribed", |experiment| {
        Ok(experiment.fleet.get_machine(MEMBER).subscriber.is_connected())
    })?;
    let (phase, start_time) = (experiment.begin_phase(), experiment.fleet.now());
    // The live messages of one round trip and one step may be on their way.
    let transit_count = (live_sends.rate * (Duration::from_millis(round_trip_ms) + STEP).as_secs_f64()).ceil() as u64;
    while experiment.measurements.missed_delivery_count < u64::from(missed_count)
        || experiment.measurements.delivery_count + transit_count
            < first_delivery_count + u64::from(missed_count + live_sends.send_count)
    {
        ensure!(experiment.fleet.now() - start_time < CATCH_UP_TIMEOUT, "no catch-up within {CATCH_UP_TIMEOUT:?}");
        live_sends.run_step(experiment, u32::MAX)?;
    }
    let duration = experiment.fleet.now() - start_time;
    report.add_figure("catch-up, s", duration.as_secs_f64());
    experiment.check_deliveries()?;
    let delivery_count = (experiment.measurements.delivery_count - first_delivery_count) as f64;
    let get_counter = |name| experiment.fleet.simulation.get_counter(member, name) as f64;
    report.add_figure("bytes received per delivery", get_counter("transport_bytes_received") / delivery_count);
    report.add_figure("fetches", get_counter("member_fetch_count"));
    report.add_phase("live messages", experiment.take_phase(phase));
    Ok(duration)
}

fn stop_member(experiment: &mut Experiment) -> Result<()> {
    experiment.check_deliveries()?;
    // The acks are replicated.
    experiment.run_for(Duration::from_secs(3))?;
    experiment.fleet.schedule_command(experiment.fleet.now(), MEMBER, Command::Kill);
    experiment.run_for(Duration::from_secs(2))
}

/// Measures how much of its link of 100 Mbit/s a member uses for the backlog of one busy group.
pub fn run_backlog(fleet_options: &FleetOptions, options: &BacklogOptions) -> Result<Report> {
    let (mut experiment, mut report) = (set_up_member(fleet_options, 1)?, Report::default());
    stop_member(&mut experiment)?;
    SteadySends::new(0..1, 1500.0, LARGE_PAYLOAD_BYTES).send_messages(&mut experiment, options.message_count)?;
    let live_bytes_per_second = BYTES_PER_SECOND as f64 * options.live_percentage / 100.0;
    let live_sends = SteadySends::new(0..1, live_bytes_per_second / LARGE_WIRE_BYTES, LARGE_PAYLOAD_BYTES);
    let duration =
        measure_return(&mut experiment, &mut report, options.round_trip_ms, options.message_count, live_sends)?;
    let spare_bytes = (BYTES_PER_SECOND as f64 - live_bytes_per_second) * duration.as_secs_f64();
    let payload_bytes = f64::from(options.message_count) * LARGE_PAYLOAD_BYTES as f64;
    report.add_figure("missed payloads, % of the spare bandwidth", 100.0 * payload_bytes / spare_bytes);
    Ok(report)
}

/// Restarts a member that has a cursor in each of the options' idle groups, beside 50 groups with two sends a second each.
pub fn run_many_groups(fleet_options: &FleetOptions, options: &ManyGroupsOptions) -> Result<Report> {
    let (idle_count, group_count) = (fleet_options.group_count, fleet_options.group_count + LIVE_GROUP_COUNT);
    let (mut experiment, mut report) = (set_up_member(fleet_options, group_count)?, Report::default());
    let create_sends = |groups| SteadySends::new(groups, 15_000.0, SMALL_PAYLOAD_BYTES);
    create_sends(0..group_count).send_messages(&mut experiment, group_count)?;
    stop_member(&mut experiment)?;
    let (idle_missed_count, live_missed_count) = (idle_count * options.message_count, 20 * LIVE_GROUP_COUNT);
    create_sends(0..idle_count).send_messages(&mut experiment, idle_missed_count)?;
    create_sends(idle_count..group_count).send_messages(&mut experiment, live_missed_count)?;
    let live_sends = SteadySends::new(idle_count..group_count, 2.0 * f64::from(LIVE_GROUP_COUNT), SMALL_PAYLOAD_BYTES);
    let missed_count = idle_missed_count + live_missed_count;
    measure_return(&mut experiment, &mut report, options.round_trip_ms, missed_count, live_sends)?;
    Ok(report)
}

/// Kills a part of the fleet under the reference traffic, and starts it again after `DOWNTIME`.
pub fn run_restarts(fleet_options: &FleetOptions, options: &RestartOptions) -> Result<Report> {
    let (mut experiment, mut report) = (Experiment::set_up(fleet_options, Vec::new(), 0)?, Report::default());
    experiment.start_traffic()?;
    experiment.run_for(Duration::from_secs(3))?;
    let has_no_role = |&peer: &u32| {
        let status = experiment.fleet.get_peer(peer).map(|peer| peer.get_status());
        status.is_some_and(|status| !status.roles.is_controller && status.counters["shard_replicas"] == 0)
    };
    let restart_count = (f64::from(fleet_options.peer_count) * options.restart_percentage / 100.0) as usize;
    let peers = Vec::from_iter((3..fleet_options.peer_count).filter(has_no_role).take(restart_count));
    let (kill_time, start_time) = (experiment.fleet.now(), experiment.fleet.now() + DOWNTIME);
    for &peer in &peers {
        experiment.fleet.schedule_command(kill_time, peer, Command::Kill);
        let delay = Duration::from_millis(experiment.random.random_range(0..100));
        experiment.fleet.schedule_start(start_time + delay, peer, &[0, 1, 2]);
    }
    experiment.run_for(DOWNTIME)?;
    let phase = experiment.begin_phase();
    experiment.run_for(Duration::from_secs(10))?;
    experiment.check_deliveries()?;
    report.add_figure("restarted peers", peers.len() as f64);
    report.add_figure("missed messages", experiment.measurements.missed_delivery_count as f64);
    report.add_figure("catch-up, s", (experiment.measurements.last_missed_delivery_time - start_time).as_secs_f64());
    report.add_phase("live messages", experiment.take_phase(phase));
    Ok(report)
}
