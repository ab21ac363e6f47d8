//! One whole run: start, faults under load, and convergence.

use std::hash::{Hash, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use listcast_wire::Time;
use rand::RngExt;

use crate::check::{Promise, Violation, check_history};
use crate::history::{Observation, format_time};
use crate::injector::Injector;
use crate::{FaultKind, RunConfiguration, Simulation};

/// How long the workload of a run without faults lasts at least.
const FAULT_FREE_DURATION: Duration = Duration::from_secs(40);

/// What a run did. Equal seeds give equal reports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunReport {
    /// The first broken promise.
    pub violation: Option<Violation>,
    /// Whether the cluster recovered. It need not if destructive faults overlapped.
    pub has_converged: bool,
    /// The simulated time of the run.
    pub duration: Duration,
    /// The number of calls.
    pub call_count: usize,
    /// The number of calls that were acknowledged.
    pub acknowledged_count: usize,
    /// The number of calls whose outcome stayed unknown.
    pub unknown_count: usize,
    /// The number of messages that subscribers received.
    pub delivery_count: usize,
    /// The number of gap notices that subscribers received.
    pub gap_count: usize,
    /// The number of `long_absence` events that subscribers received.
    pub absence_count: usize,
    /// The number of decommissioned peers.
    pub decommission_count: usize,
    /// The number of shards beyond the initial ones.
    pub split_count: usize,
    /// The number of sealed segments.
    pub segment_count: usize,
    /// The number of comparisons of a sealed message with its row.
    pub compared_message_count: usize,
    /// The number of messages, values and notices that MQTT clients received.
    pub device_delivery_count: usize,
    /// The number of transient messages that subscribers received.
    pub transient_count: usize,
    /// The number of backups that have ended and were checked.
    pub backup_count: usize,
    /// The number of datagrams sent.
    pub datagram_count: u64,
    /// A hash of the times of all results and deliveries.
    pub fingerprint: u64,
}

/// Runs the configuration that `seed` selects.
pub fn run_seed(seed: u64) -> RunReport {
    run_configuration(RunConfiguration::from_seed(seed))
}

/// Runs `configuration`. A panic in a state machine is reported as a violation.
pub fn run_configuration(configuration: RunConfiguration) -> RunReport {
    let mut simulation = None;
    let result = catch_unwind(AssertUnwindSafe(|| run_phases(simulation.insert(Simulation::start(configuration)?))));
    let result = result.unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        let time = format_time(crate::trace::get_time());
        Promise::NoCrash.fail(format!("panic at {time}: {}", text.unwrap_or("no message")))
    });
    let report = simulation.as_ref().map(summarize_run).unwrap_or_default();
    RunReport { has_converged: result == Ok(true), violation: result.err(), ..report }
}

/// Returns whether the cluster converged.
fn run_phases(simulation: &mut Simulation) -> Result<bool, Violation> {
    let images = Injector::capture_early_image(simulation)?;
    Injector::lose_history(simulation)?;
    // Some runs start their faults while the cluster is still forming.
    let configuration = &simulation.cluster.configuration;
    if !configuration.fault_kinds.contains(&FaultKind::LostHistory)
        && (simulation.cluster.random.random_bool(0.9)
            || configuration.overlaps_destructive_faults
            || configuration.fault_kinds.is_empty())
    {
        simulation.wait_until_healthy()?;
    }
    if simulation.cluster.configuration.fault_kinds.contains(&FaultKind::HomeSiteChange) {
        simulation.create_random_homes()?;
    }
    simulation.start_workload();
    simulation.start_random_backups();
    if simulation.cluster.configuration.fault_kinds.is_empty() {
        simulation.advance_time(FAULT_FREE_DURATION)?;
    }
    let result = Injector::inject_faults(simulation, images).and_then(|is_recoverable| {
        simulation.heal_faults()?;
        simulation.stop_workload();
        if simulation.cluster.configuration.fault_kinds.contains(&FaultKind::UnequalDisks) {
            simulation.check_deliveries_within_quotas()?;
        }
        match simulation.wait_until_healthy() {
            Err(violation) if !is_recoverable && violation.promise == Promise::Progress => Ok(false),
            // A cluster that calls itself healthy must have everything, whatever the faults were.
            result => result
                .and_then(|()| simulation.check_last_backup())
                .and_then(|()| simulation.check_service())
                .and_then(|()| simulation.check_no_later_absence())
                .map(|()| true),
        }
    });
    if result != Ok(true) {
        // A violation of safety is the better evidence, and the only one that counts in an unrecoverable run.
        simulation.heal_faults()?;
        check_history(&simulation.history, &[])?;
    }
    result
}

fn summarize_run(simulation: &Simulation) -> RunReport {
    let (calls, records) = (&simulation.history.calls, &simulation.history.records);
    let mut hasher = rustc_hash::FxHasher::default();
    calls.iter().for_each(|call| call.get_end().hash(&mut hasher));
    records.iter().for_each(|record| (record.stamp, record.peer).hash(&mut hasher));
    simulation.history.mqtt.items.iter().for_each(|(stamp, number, _)| (stamp, number).hash(&mut hasher));
    let initial_shard_count = simulation.cluster.configuration.settings.initial_shard_count as usize;
    let shard_count = simulation.find_newest_directory().map_or(0, |directory| directory.shard_count());
    RunReport {
        violation: None,
        has_converged: false,
        duration: simulation.get_time() - Time(0),
        call_count: calls.len(),
        acknowledged_count: calls.iter().filter(|call| call.get_response().is_some()).count(),
        unknown_count: calls.iter().filter(|call| call.get_end().is_none()).count(),
        delivery_count: records
            .iter()
            .filter(|record| matches!(record.observation, Observation::Message { .. }))
            .count(),
        gap_count: records.iter().filter(|record| matches!(record.observation, Observation::Gap { .. })).count(),
        absence_count: records.iter().filter(|record| record.observation == Observation::LongAbsence).count(),
        decommission_count: simulation.history.decommissions.len(),
        split_count: shard_count.saturating_sub(initial_shard_count),
        segment_count: simulation.segment_checker.known_segments.len(),
        compared_message_count: simulation.segment_checker.compared_message_count,
        device_delivery_count: simulation.history.mqtt.count_deliveries(),
        transient_count: (simulation.history.features.events.iter())
            .filter(|(.., event)| matches!(event, listcast_group::Event::Transient { .. }))
            .count(),
        backup_count: simulation.backups.checked_count,
        datagram_count: simulation.get_datagram_count(),
        fingerprint: hasher.finish(),
    }
}
