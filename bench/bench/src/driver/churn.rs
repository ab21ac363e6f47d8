//! Stops nodes, and restarts or replaces them.

use super::{
    Driver, Machine,
    application::{Action, Call},
};
use crate::{
    arguments::CommonArguments,
    check::Violation,
    phase::{NodeSelector, ScheduledPhase},
};
use anyhow::{Context, Result};
use futures_util::future::join_all;
use listcast_local_cluster::LocalCluster;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::index::sample};
use std::time::Duration;
use tokio::time::sleep;

/// The number of joins that a replacement peer has in flight.
const REJOIN_BATCH_SIZE: usize = 64;
const REJOIN_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug)]
pub struct ChurnOptions {
    seed: u64,
    downtime: Duration,
    kill_share: f64,
    permanent_share: f64,
}

impl ChurnOptions {
    pub fn from_arguments(arguments: &CommonArguments) -> Self {
        let CommonArguments { seed, downtime, kill_share, permanent_share, .. } = *arguments;
        Self { seed, downtime, kill_share, permanent_share }
    }

    /// Returns the departures of `machine` during `scheduled`.
    fn plan_departures(&self, machine: Machine, scheduled: &ScheduledPhase) -> Vec<Departure> {
        let (phase, peers, node_count) = (&scheduled.phase, machine.get_peers(), machine.node_count as usize);
        let stream = u64::from(machine.index) << 8 | u64::from(scheduled.index);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!self.seed.rotate_left(40) ^ stream);
        let midway = Departure {
            phase: scheduled.index,
            time_us: scheduled.get_time_us(0.5),
            index: None,
            may_substitute: false,
            is_kill: true,
            is_permanent: false,
        };
        let restart_count = (phase.restart_share * node_count as f64).round() as usize;
        let restarted = sample(&mut random, node_count, restart_count).into_iter();
        let mut departures: Vec<_> = restarted.map(|index| Departure { index: Some(index), ..midway }).collect();
        for (named_peers, is_kill) in [(&phase.killed_peers, true), (&phase.terminated_peers, false)] {
            let indexes = named_peers.iter().filter_map(|selector| match selector {
                NodeSelector::Index(peer) => peers.contains(peer).then(|| Some((peer - peers.start) as usize)),
                NodeSelector::FirstPrimary => Some(None),
            });
            departures.extend(indexes.map(|index| Departure { index, is_kill, ..midway }));
        }
        // Departures are evenly spaced, and the machines take turns.
        let churn_count = phase.churn * node_count as f64 * f64::from(phase.seconds) / 60.0;
        let offset = (f64::from(machine.index) + 0.5) / f64::from(machine.count);
        for number in 0..(churn_count - offset).ceil() as u64 {
            departures.push(Departure {
                time_us: scheduled.get_time_us((number as f64 + offset) / churn_count),
                index: Some(random.random_range(0..node_count)),
                may_substitute: true,
                is_kill: random.random_bool(self.kill_share),
                is_permanent: random.random_bool(self.permanent_share),
                ..midway
            });
        }
        let rolling_count = (phase.rolling_share * node_count as f64).round() as usize;
        departures.extend((0..rolling_count).map(|index| Departure {
            time_us: scheduled.get_time_us((index as f64 + offset) / rolling_count as f64),
            index: Some(index),
            is_kill: false,
            ..midway
        }));
        departures
    }
}

#[derive(Clone, Copy, Debug)]
struct Departure {
    phase: u8,
    time_us: u64,
    /// `None` selects the busiest primary.
    index: Option<usize>,
    /// Whether the next online node departs if the one at `index` is offline.
    may_substitute: bool,
    is_kill: bool,
    is_permanent: bool,
}

impl Driver {
    /// Applies the departures of `phases`. Every node is back when this returns.
    pub(super) async fn run_churn(&self, phases: &[ScheduledPhase]) {
        let (Some(cluster), Some(last_phase)) = (self.backend.get_cluster(), phases.last()) else { return };
        let departures = phases.iter().flat_map(|phase| self.churn_options.plan_departures(self.machine, phase));
        let tasks = departures.map(|departure| async move {
            self.shared.clock.sleep_until(departure.time_us).await;
            if let Err(error) = self.apply_departure(cluster, departure, last_phase.get_time_us(1.0)).await {
                eprintln!("a node is not back: {error:#}");
                let description = format_args!("machine {}: {error:#}", self.machine.index);
                self.node_failures.lock().record_violation(Violation::NodeFailure, description);
            }
        });
        join_all(tasks).await;
    }

    async fn apply_departure(&self, cluster: &LocalCluster, departure: Departure, end_us: u64) -> Result<()> {
        let node_count = self.applications.len();
        let first_index = match departure.index {
            Some(index) => index,
            None => match self.find_first_primary().await {
                Some(index) => index,
                None => return Ok(()),
            },
        };
        let candidates =
            (0..if departure.may_substitute { node_count } else { 1 }).map(|step| (first_index + step) % node_count);
        let Some(index) = candidates.into_iter().find(|&index| self.get_application(index).is_online()) else {
            return Ok(());
        };
        let application = self.get_application(index);
        application.set_offline();
        self.stop_node(cluster, index, departure).await?;
        if departure.is_permanent {
            application.record_departure();
            cluster.erase_node(index).await?;
        }
        let clock = &self.shared.clock;
        sleep(self.churn_options.downtime.min(clock.get_duration_until(end_us))).await;
        cluster.restart_node(index).await?;
        if departure.is_permanent {
            self.replace_application(index, departure.phase).await?;
        } else {
            application.connection.get_status().await.with_context(|| format!("cannot reconnect to node {index}"))?;
        }
        self.get_application(index).set_online();
        eprintln!("node {index} is back");
        Ok(())
    }

    async fn stop_node(&self, cluster: &LocalCluster, index: usize, departure: Departure) -> Result<()> {
        cluster.check_process(index)?;
        self.sample_counters(index).await;
        if let Some(process_id) = cluster.get_process_id(index) {
            self.usage_meter.lock().retire_node(self.get_application(index).peer, process_id);
        }
        let signal = if departure.is_kill { "SIGKILL" } else { "SIGTERM" };
        let kind = format!("{signal}, then {}", if departure.is_permanent { "replaced" } else { "restarted" });
        eprintln!("node {index}: {kind}");
        *self.measurements.lock().get_phase(departure.phase).departures.entry(kind).or_default() += 1;
        if departure.is_kill { cluster.kill_node(index).await } else { cluster.terminate_node(index).await.map(drop) }
    }

    /// Connects to the new peer at `index`, and joins the groups of the initial peer with that number.
    async fn replace_application(&self, index: usize, phase: u8) -> Result<()> {
        let application = self.connect_application(index, true).await?;
        let departed = std::mem::replace(&mut *self.applications[index].write(), application.clone());
        self.departed_applications.lock().push(departed);
        self.start_application(index).await?;
        let workload = &self.shared.workload;
        let groups: Vec<_> =
            self.senders.iter_groups().filter(|&group| workload.get_roster(group).contains(application.peer)).collect();
        for batch in groups.chunks(REJOIN_BATCH_SIZE) {
            let scheduled_us = self.shared.clock.get_time_us();
            for &group in batch {
                application.queue_call(Call { action: Action::Join(group), phase, scheduled_us }).await;
            }
            while application.has_unfinished_calls() {
                sleep(REJOIN_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rolling_restart_terminates_each_node_once_and_the_machines_take_turns() {
        let options = ChurnOptions { seed: 1, downtime: Duration::ZERO, kill_share: 0.5, permanent_share: 0.25 };
        let phase = "duration=6s,rolling-share=100%".parse().unwrap();
        let scheduled = ScheduledPhase { index: 0, start_second: 0, phase };
        let list_departures = |index| {
            let departures = options.plan_departures(Machine { index, count: 2, node_count: 3 }, &scheduled);
            assert!(departures.iter().all(|departure| !departure.is_kill && !departure.is_permanent));
            Vec::from_iter(
                departures.iter().map(|departure| (departure.index.unwrap(), (departure.time_us + 500) / 1000)),
            )
        };
        assert_eq!([0, 1].map(list_departures), [[(0, 500), (1, 2500), (2, 4500)], [(0, 1500), (1, 3500), (2, 5500)]]);
    }

    #[test]
    fn machines_together_reach_the_churn_rate_in_a_short_phase() {
        let options = ChurnOptions { seed: 1, downtime: Duration::ZERO, kill_share: 0.5, permanent_share: 0.25 };
        let phase = "duration=10s,churn=2%,kill=151".parse().unwrap();
        let scheduled = ScheduledPhase { index: 0, start_second: 100, phase };
        let machines = (0..1000).map(|index| Machine { index, count: 1000, node_count: 150 });
        let departures: Vec<_> = machines.flat_map(|machine| options.plan_departures(machine, &scheduled)).collect();
        assert_eq!(departures.len(), 500 + 1);
        assert!(departures.iter().all(|departure| (100_000_000..110_000_000).contains(&departure.time_us)));
        assert!((220..280).contains(&departures.iter().filter(|departure| departure.is_kill).count()));
    }
}
