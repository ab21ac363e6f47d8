//! Runs a list of phases: sends, membership changes, churn, usage samples and progress.

use super::Driver;
use crate::{
    clock::MICROSECONDS_PER_SECOND,
    measure::{MachineLoad, Second, Usage},
    phase::{NodeSelector, PRELOAD_PHASE, Phase, ScheduledPhase},
};
use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use listcast_workload::{Traffic, Workload};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::timeout;

/// A node that takes longer to report its counters adds them to the next phase.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Phases with their traffic, which takes time to compute.
pub struct PreparedPhases(Vec<(u8, Phase, Traffic)>);

/// Checks that `phases` can run with `workload`.
pub fn validate_phases(phases: &[Phase], workload: &Workload) -> Result<()> {
    ensure!(phases.len() <= PRELOAD_PHASE.into(), "a run has at most {PRELOAD_PHASE} phases, got {}", phases.len());
    for phase in phases {
        let (name, peer_count) = (&phase.name, workload.peer_count());
        phase.load.validate(workload).with_context(|| format!("phase {name:?}"))?;
        ensure!(phase.seconds > 0, "phase {name:?} needs a duration of at least 1s");
        ensure!(
            phase.growth_count == 0 || !workload.large_groups().is_empty(),
            "phase {name:?}: grow needs --large-groups"
        );
        for selector in phase.killed_peers.iter().chain(&phase.terminated_peers) {
            let NodeSelector::Index(peer) = selector else { continue };
            ensure!(*peer < peer_count, "phase {name:?}: a node index must be below {peer_count}, got {peer}");
        }
    }
    Ok(())
}

impl Driver {
    pub fn prepare_phases(&self, phases: Vec<Phase>) -> Result<PreparedPhases> {
        let prepared = (self.phases.lock().len()..).zip(phases).map(|(index, phase)| {
            ensure!(index < PRELOAD_PHASE.into(), "a run has at most {PRELOAD_PHASE} phases");
            let index = index as u8;
            let stream = u64::from(self.machine.index) << 8 | u64::from(index);
            let traffic = Traffic::new(self.senders.clone(), &phase.load, stream)?;
            Ok((index, phase, traffic))
        });
        Ok(PreparedPhases(prepared.collect::<Result<_>>()?))
    }

    /// Runs the phases without pauses, from the Unix time `start_second`. Returns when every node is back.
    pub async fn run_phases(&self, prepared: PreparedPhases, mut start_second: u64) -> Result<()> {
        let mut traffic_by_phase = Vec::new();
        for (index, phase, traffic) in prepared.0 {
            let scheduled = ScheduledPhase { index, start_second, phase };
            start_second = scheduled.get_seconds().end;
            traffic_by_phase.push((scheduled, traffic));
        }
        let phases: Vec<_> = traffic_by_phase.iter().map(|(phase, _)| phase.clone()).collect();
        self.phases.lock().extend_from_slice(&phases);
        let (result, ..) = tokio::join!(
            self.pace_sends(traffic_by_phase),
            join_all(phases.iter().map(|phase| self.run_join_burst(phase))),
            join_all(phases.iter().map(|phase| self.run_group_growth(phase))),
            self.run_churn(&phases),
            self.measure_usage(&phases),
            self.record_seconds(&phases),
        );
        result
    }

    async fn measure_usage(&self, phases: &[ScheduledPhase]) {
        let Some(first_phase) = phases.first() else { return };
        self.sample_usage(first_phase.get_time_us(0.0)).await;
        for phase in phases {
            let usage = self.sample_usage(phase.get_time_us(1.0)).await;
            self.measurements.lock().get_phase(phase.index).usage = usage;
        }
    }

    /// Returns the usage from the last call until `end_us`. Each node's interval is early by a constant time.
    async fn sample_usage(&self, end_us: u64) -> Usage {
        let spacing_us = self.sampling_window.as_micros() as u64 / self.applications.len() as u64;
        let samples = (0..self.applications.len()).map(|index| async move {
            self.shared.clock.sleep_until(end_us.saturating_sub(spacing_us * index as u64)).await;
            let application = self.get_application(index);
            if application.is_online() {
                self.sample_counters(index).await;
            }
            if let Some(process_id) = self.backend.get_process_id(index) {
                self.usage_meter.lock().sample_node(application.peer, process_id);
            }
        });
        join_all(samples).await;
        self.usage_meter.lock().finish_interval()
    }

    /// Records the role and the counters of the node at `index`.
    pub(super) async fn sample_counters(&self, index: usize) {
        let application = self.get_application(index);
        if let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, application.connection.get_status()).await {
            self.usage_meter.lock().record_status(application.peer, status);
        }
    }

    /// Adds the controllers' view to the current second of the timeline, if they answer.
    pub async fn sample_cluster_status(&self) -> Option<()> {
        let cluster = self.backend.get_cluster()?;
        let status = cluster.get_json(*cluster.list_running_nodes().last()?, "/v1/cluster").await.ok()?;
        let sample = serde_json::from_value(status).ok()?;
        self.measurements.lock().get_second(self.shared.clock.get_time_us()).cluster = Some(sample);
        Some(())
    }

    /// Returns the index of the local node that leads the shard with the lowest hashes, whose ID is a power of two.
    pub(super) async fn find_first_primary(&self) -> Option<usize> {
        let matches = (0..self.applications.len()).map(|index| async move {
            let application = Some(self.get_application(index)).filter(|application| application.is_online())?;
            let status = timeout(STATUS_TIMEOUT, application.connection.get_status()).await.ok()?.ok()?;
            status["primary_shards"]
                .as_array()?
                .iter()
                .any(|shard| shard.as_u64().is_some_and(u64::is_power_of_two))
                .then_some(index)
        });
        join_all(matches).await.into_iter().flatten().next()
    }

    /// Adds the machine's load to the timeline, and prints each second's progress.
    async fn record_seconds(&self, phases: &[ScheduledPhase]) {
        let Some(first_phase) = phases.first() else { return };
        self.shared.clock.sleep_until(first_phase.get_time_us(0.0)).await;
        let mut last_counters = MachineLoad::read_counters().unwrap_or_default();
        for scheduled in phases {
            for (number, second) in (1..).zip(scheduled.get_seconds()) {
                self.shared.clock.sleep_until((second + 1) * MICROSECONDS_PER_SECOND).await;
                let counters = MachineLoad::read_counters().unwrap_or(last_counters);
                let load =
                    counters.combine_counters(std::mem::replace(&mut last_counters, counters), u64::saturating_sub);
                let busiest_machine = (load.get_used_percent() as u8, self.machine.index);
                let sample = Second { machine_load: load, busiest_machine, ..Second::default() };
                self.measurements.lock().get_second(second * MICROSECONDS_PER_SECOND).merge(&sample);
                if let round_trip_us @ 1.. = self.shared.clock.round_trip_us.load(Relaxed) {
                    self.measurements.lock().get_phase(scheduled.index).probe_round_trip.record_duration(round_trip_us);
                }
                let counts = self.collect_second(second * MICROSECONDS_PER_SECOND);
                eprintln!(
                    "{} {number:>3}/{} s: {:>7} sends, {:>8} deliveries, {} failed, slowest {:.1} ms, CPU {}%",
                    scheduled.phase.name.escape_debug(),
                    scheduled.phase.seconds,
                    counts.acknowledged_count,
                    counts.delivery_count,
                    counts.failed_count,
                    counts.max_delivery_latency_us as f64 / 1e3,
                    busiest_machine.0,
                );
            }
        }
    }
}
