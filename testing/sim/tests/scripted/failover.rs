//! When a shard changes its primary or its members, how long that takes, and when it waits instead.

use std::time::Duration;

use listcast_sim::check::Violation;
use listcast_sim::history::CallResult;
use listcast_sim::{DiskCondition, Fault, Simulation};

use crate::support::*;

fn time_send(simulation: &mut Simulation) -> Result<Duration, Violation> {
    let start_time = simulation.get_time();
    save_message(simulation)?;
    Ok(simulation.get_time() - start_time)
}

/// Sends one message after another for `duration`, and returns the longest latency.
fn send_for(simulation: &mut Simulation, duration: Duration) -> Result<Duration, Violation> {
    let (end_time, mut max_latency) = (simulation.get_time() + duration, Duration::ZERO);
    while simulation.get_time() < end_time {
        max_latency = max_latency.max(time_send(simulation)?);
        simulation.advance_time(MILLISECOND * 20)?;
    }
    Ok(max_latency)
}

#[test]
fn shard_waits_instead_of_shrinking_to_two_of_five_replicas() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let replicas = list_replicas(&simulation);
    for &backup in &replicas[1..3] {
        simulation.apply_fault(Fault::Drain(backup))?;
        send_for(&mut simulation, SECOND * 10)?;
    }
    simulation.apply_fault(Fault::Drain(replicas[3]))?;
    simulation.advance_time(SECOND * 40)?;
    let send = simulation.create_send(SENDER, 100, false);
    assert!(!matches!(simulation.complete_call(SENDER, GROUP, send)?, CallResult::Acknowledged(_)));
    simulation.check_convergence()
}

#[test]
fn send_is_saved_within_seven_round_trips_after_its_primary_is_marked_down() -> TestResult {
    for (seed, delay) in (1..=4).flat_map(|seed| [40, 80].map(|delay_millis| (seed, MILLISECOND * delay_millis))) {
        let mut simulation = start_cluster(seed, 2, |_| {})?;
        apply_faults(&mut simulation, (0..=RECEIVER).map(|peer| Fault::SetDelay(peer, delay)))?;
        let primary = list_replicas(&simulation)[0];
        send_for(&mut simulation, SECOND * 20)?;
        assert_eq!(simulation.find_primary(GROUP), Some(primary), "distance alone moved the primary");
        simulation.apply_fault(Fault::Kill(primary))?;
        let count_live_peers = |simulation: &Simulation| simulation.find_newest_directory().unwrap().live_peer_count();
        assert!(simulation.wait_until(SECOND * 20, |simulation| count_live_peers(simulation) == RECEIVER)?);
        let duration = time_send(&mut simulation)?;
        assert!(duration <= 14 * delay + 20 * MILLISECOND, "{duration:?} at a one-way delay of {delay:?}");
    }
    Ok(())
}

#[test]
fn slow_primary_loses_its_role_within_five_seconds_and_does_not_regain_it() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.settings.initial_shard_count = 8)?;
    simulation.advance_time(SECOND * 5)?;
    simulation.apply_fault(Fault::SetDelay(list_replicas(&simulation)[0], MILLISECOND * 400))?;
    send_for(&mut simulation, SECOND * 5)?;
    let max_latency = send_for(&mut simulation, SECOND * 100)?;
    assert!(max_latency < MILLISECOND * 100, "{max_latency:?}");
    simulation.check_convergence()
}

#[test]
fn primary_whose_disk_has_stalled_does_not_regain_its_role() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let primary = list_replicas(&simulation)[0];
    for (condition, duration) in [(DiskCondition::Stalled, SECOND * 3), (DiskCondition::Healthy, SECOND * 20)] {
        simulation.apply_fault(Fault::SetDiskCondition(primary, condition))?;
        send_for(&mut simulation, duration)?;
        assert_ne!(simulation.find_primary(GROUP), Some(primary), "{condition:?}");
    }
    simulation.check_convergence()
}
