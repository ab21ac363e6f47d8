//! A fleet with its workload and measurements, and the steps that the scenarios share.

use crate::Random;
use crate::check::check_fleet_history;
use crate::fleet::FleetOptions;
use crate::fleet::measurements::{Measurements, PhaseRecord};
use crate::fleet::peers::Fleet;
use crate::history::Action;
use anyhow::{Context, Result, ensure};
use listcast_peer::ClusterStatus;
use listcast_wire::Time;
use listcast_workload::{Load, Senders, Traffic, Workload};
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const STEP: Duration = Duration::from_millis(10);
const PROGRESS_INTERVAL_MICROS: u64 = 1_000_000;
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_GROUP_RATE: f64 = 500.0;
/// The set-up creates this many groups per peer and second.
const CREATIONS_PER_PEER_SECOND: f64 = 1.0;
/// The regular sends of the peers on saturated hosts are recorded in a phase with a number that is greater by this.
pub const SLOW_SENDER_PHASE_OFFSET: u8 = 128;

pub struct Experiment {
    pub options: FleetOptions,
    pub fleet: Fleet,
    pub measurements: Measurements,
    pub workload: Workload,
    pub random: Random,
    /// The phase of new sends.
    pub phase: u8,
    /// If set, only these groups are created and get traffic.
    pub selected_groups: Option<BTreeSet<u32>>,
    /// The regular traffic and the time of its next send, in seconds.
    traffic: Option<(Traffic, f64)>,
}

impl Experiment {
    /// Creates stopped machines for the peers, and `spare_count` more.
    pub fn new(options: &FleetOptions, workload: Workload, spare_count: u32) -> Self {
        Self {
            options: options.clone(),
            fleet: Fleet::new(options, options.peer_count + spare_count),
            measurements: Measurements::new(workload.clone()),
            workload,
            random: Random::seed_from_u64(options.seed),
            phase: 0,
            selected_groups: None,
            traffic: None,
        }
    }

    /// Returns a settled fleet in which the groups of the reference workload exist.
    pub fn set_up(options: &FleetOptions, large_group_sizes: Vec<u32>, spare_count: u32) -> Result<Self> {
        let workload = Workload::new(options.seed, options.peer_count, options.group_count, large_group_sizes)?;
        let mut experiment = Self::new(options, workload, spare_count);
        experiment.start_fleet()?;
        experiment.create_groups(0..experiment.workload.group_count())?;
        Ok(experiment)
    }

    /// Starts all peers by the cheapest way to simulate.
    pub fn start_fleet(&mut self) -> Result<()> {
        self.fleet.set_directory_offered(true);
        self.fleet.set_bandwidth_limited(false);
        let mut started_count = 0;
        while started_count < self.options.peer_count {
            let end_count = (4 * started_count).clamp(1, started_count + 20_000).min(self.options.peer_count);
            // The seeds shed the handshakes beyond 4,000 a second.
            let duration = (Duration::from_micros(260) * (end_count - started_count)).max(Duration::from_millis(500));
            self.start_peers(started_count..end_count, duration);
            self.run_for(duration)?;
            self.wait_for_ready_peers(end_count - (end_count - started_count) / 2)?;
            started_count = end_count;
        }
        self.wait_for_ready_peers(started_count)?;
        self.wait_until_settled()?;
        self.fleet.set_directory_offered(false);
        self.fleet.set_bandwidth_limited(true);
        Ok(())
    }

    /// Starts `peers` at random times within `duration`, with the first three peers as seeds.
    pub fn start_peers(&mut self, peers: Range<u32>, duration: Duration) {
        for peer in peers {
            let time = self.fleet.now() + duration.mul_f64(self.random.random());
            self.fleet.schedule_start(time, peer, &[0, 1, 2]);
        }
    }

    fn is_selected(&self, group: u32) -> bool {
        self.selected_groups.as_ref().is_none_or(|groups| groups.contains(&group))
    }

    pub fn create_groups(&mut self, groups: Range<u32>) -> Result<()> {
        let groups = Vec::from_iter(groups.filter(|&group| self.is_selected(group)));
        let expected_count = self.measurements.created_count + groups.len() as u32;
        let rate = (CREATIONS_PER_PEER_SECOND * f64::from(self.options.peer_count)).max(5000.0);
        for (position, group) in groups.into_iter().enumerate() {
            let roster = self.workload.get_roster(group);
            let action =
                Action::Create { members: roster.iter_members().map(|peer| peer as usize).collect(), is_open: true };
            let time = self.fleet.now() + STEP.mul_f64(self.random.random());
            self.fleet.schedule_call(time, roster.get_member(0), group, action);
            if position % (rate * STEP.as_secs_f64()) as usize == 0 {
                self.run_for(STEP)?;
            }
        }
        self.wait_until("all groups exist", |experiment| Ok(experiment.measurements.created_count == expected_count))?;
        self.run_for(Duration::from_secs(1))
    }

    /// Starts the regular traffic of the options.
    pub fn start_traffic(&mut self) -> Result<()> {
        let senders = Arc::new(Senders::new(&self.workload, 0..self.workload.peer_count()));
        let (rate, max_group_rate) = (self.options.send_rate, Some(MAX_GROUP_RATE));
        let load = Load { rate, max_group_rate, ..Load::default() };
        self.traffic = Some((Traffic::new(senders, &load, self.random.random())?, get_seconds(self.fleet.now())));
        Ok(())
    }

    /// Starts a new phase for the sends from now on, and returns it.
    pub fn begin_phase(&mut self) -> u8 {
        self.phase += 1;
        self.phase
    }

    /// Returns the phase of a new send by `sender`.
    pub fn get_sender_phase(&self, sender: u32) -> u8 {
        self.phase + SLOW_SENDER_PHASE_OFFSET * u8::from(self.measurements.saturated_peers.contains(&(sender as usize)))
    }

    pub fn take_phase(&mut self, phase: u8) -> PhaseRecord {
        self.measurements.phases.remove(&phase).unwrap_or_default()
    }

    pub fn find_primary(&self, group: u32) -> Option<u32> {
        self.fleet.find_number(self.fleet.directory().get_primary(self.fleet.find_shard(group))?.index)
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        let end_time = self.fleet.now() + duration;
        while self.fleet.now() < end_time {
            let (start_time, step_end) = (self.fleet.now(), end_time.min(self.fleet.now() + STEP));
            self.schedule_sends(step_end);
            self.fleet.simulation.advance_time(step_end - start_time)?;
            self.measurements.read_history(&self.fleet)?;
            if start_time.0 / PROGRESS_INTERVAL_MICROS != step_end.0 / PROGRESS_INTERVAL_MICROS {
                self.log_progress();
            }
        }
        Ok(())
    }

    fn schedule_sends(&mut self, end_time: Time) {
        let Some((mut traffic, mut next_seconds)) = self.traffic.take() else { return };
        while next_seconds < get_seconds(end_time)
            && let Some(send) = traffic.next()
        {
            if self.is_selected(send.group) {
                self.fleet.schedule_send(
                    Time((next_seconds * 1e6) as u64),
                    send.sender,
                    send.group,
                    send.payload_bytes,
                    self.get_sender_phase(send.sender),
                );
            }
            next_seconds -= (1.0 - self.random.random::<f64>()).ln() / traffic.get_rate();
        }
        self.traffic = Some((traffic, next_seconds));
    }

    fn log_progress(&mut self) {
        tracing::trace!(counters = ?self.fleet.sum_counters());
        let directory = self.fleet.directory();
        tracing::info!(
            seconds = self.fleet.now().0 / 1_000_000,
            version = directory.version(),
            live = directory.live_peer_count(),
            ready = self.fleet.count_ready_peers(),
            shards = directory.shard_count(),
            groups = self.measurements.created_count,
            deliveries = self.measurements.delivery_count,
            events = self.fleet.simulation.cluster.count_events(),
            leader = ?self.fleet.leader(),
            leader_bytes = self.fleet.sum_leader_usage().sent_bytes,
            leader_drops = self.fleet.sum_leader_usage().dropped_datagram_count,
        );
    }

    /// Runs until `is_met` holds, and returns the time that this took.
    pub fn wait_until(
        &mut self,
        condition: &str,
        mut is_met: impl FnMut(&mut Self) -> Result<bool>,
    ) -> Result<Duration> {
        let start_time = self.fleet.now();
        while !is_met(self)? {
            let elapsed = self.fleet.now() - start_time;
            ensure!(elapsed < WAIT_TIMEOUT, "timeout of {WAIT_TIMEOUT:?} while waiting until {condition}");
            self.run_for(STEP.max(elapsed / 50))?;
        }
        Ok(self.fleet.now() - start_time)
    }

    pub fn wait_for_ready_peers(&mut self, count: u32) -> Result<Duration> {
        self.wait_until("the peers are ready", |experiment| Ok(experiment.fleet.count_ready_peers() >= count))
    }

    /// Asks the controller leader for its status. Returns `None` if there is no answer.
    pub fn query_status(&mut self) -> Result<Option<ClusterStatus>> {
        let leader = self.fleet.leader().unwrap_or(0);
        self.fleet.simulation.start_status_query(leader as usize);
        loop {
            self.run_for(STEP)?;
            let answer = self.fleet.simulation.status_query.1.take();
            if answer.is_some() || self.fleet.get_peer(leader).is_none() {
                return Ok(answer.and_then(Result::ok));
            }
        }
    }

    pub fn wait_for_status(&mut self, condition: &str, is_met: impl Fn(ClusterStatus) -> bool) -> Result<Duration> {
        self.wait_until(condition, |experiment| Ok(experiment.query_status()?.is_some_and(&is_met)))
    }

    /// Runs until every shard serves with its target, in two successive answers of the controllers.
    pub fn wait_until_settled(&mut self) -> Result<Duration> {
        let mut previous_version = None;
        self.wait_until("every shard is settled", |experiment| {
            let status = experiment.query_status()?;
            tracing::debug!(?status);
            let is_settled = |status: &ClusterStatus| {
                status.unavailable_shard_count + status.under_replicated_shard_count + status.moving_shard_count == 0
            };
            let version = status.filter(is_settled).map(|status| status.directory_version);
            experiment.run_for(Duration::from_millis(100))?;
            Ok(std::mem::replace(&mut previous_version, version) == version && version.is_some())
        })
    }

    fn check_history(&self) -> Result<()> {
        let machines = &self.fleet.simulation.cluster.machines;
        ensure!(!machines.iter().any(|machine| machine.client.has_open_calls()), "a call has no result");
        let running_peers = Vec::from_iter((0..machines.len()).filter(|&peer| machines[peer].process.is_some()));
        Ok(check_fleet_history(self.fleet.simulation.get_history(), &running_peers)?)
    }

    /// Stops the traffic, and runs until nothing has been delivered for `idle_duration`. Returns the time until the last delivery.
    pub fn drain_deliveries(&mut self, idle_duration: Duration) -> Result<Duration> {
        self.traffic = None;
        let mut last_change = (self.measurements.delivery_count, self.fleet.now());
        let duration = self.wait_until("the deliveries end", |experiment| {
            if last_change.0 != experiment.measurements.delivery_count {
                last_change = (experiment.measurements.delivery_count, experiment.fleet.now());
            }
            Ok(experiment.fleet.now() - last_change.1 >= idle_duration)
        })?;
        Ok(duration - idle_duration)
    }

    /// Stops the traffic, and runs until every running member has received exactly what it is owed.
    pub fn check_deliveries(&mut self) -> Result<()> {
        self.traffic = None;
        let start_time = self.fleet.now();
        loop {
            self.run_for(Duration::from_secs(1))?;
            let result = self.check_history();
            if result.is_ok() || self.fleet.now() - start_time > Duration::from_secs(60) {
                return result.context("deliveries are incomplete after 60 s");
            }
        }
    }
}

pub fn get_seconds(time: Time) -> f64 {
    time.0 as f64 / 1e6
}
