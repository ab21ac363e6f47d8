//! When a shard changes its primary or its members, how long that takes, and when it waits instead.

use std::time::Duration;

use listcast_group::DEFAULT_TIMEOUT;
use listcast_sim::check::Violation;
use listcast_sim::history::CallResult;
use listcast_sim::{DiskCondition, Fault, Simulation};

use crate::load::LoadedCluster;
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

/// Offers 200 sends a second for `duration`, and returns their longest latency.
fn offer_sends(simulation: &mut Simulation, duration: Duration) -> Result<Duration, Violation> {
    let first_index = simulation.get_history().calls.len();
    for _ in 0..duration.as_millis() / 5 {
        let send = simulation.create_send(SENDER, 10, false);
        simulation.start_call(SENDER, GROUP, send, DEFAULT_TIMEOUT).unwrap();
        simulation.advance_time(MILLISECOND * 5)?;
    }
    simulation
        .wait_until(DEFAULT_TIMEOUT, |simulation| simulation.get_history().calls.last().unwrap().get_end().is_some())?;
    let calls = simulation.get_history().calls[first_index..]
        .iter()
        .inspect(|call| assert!(call.get_response().is_some(), "{call}"));
    Ok(calls.map(|call| call.get_end().unwrap().time - call.get_start().time).max().unwrap())
}

/// Returns the longest delay that the kill of a busy primary adds to a send. With `is_leader`, it also leads the controllers.
fn measure_failover_stall(seed: u64, round_trip: Duration, is_leader: bool) -> Result<Duration, Violation> {
    let mut simulation = start_cluster(seed, 2, |_| {})?;
    while let Some(leader) = simulation.find_controller_leader()
        && (simulation.find_primary(GROUP) == Some(leader)) != is_leader
    {
        simulation.apply_fault(Fault::Drain(leader))?;
        simulation.schedule_fault(SECOND, Fault::Start(leader));
        simulation.advance_time(SECOND * 5)?;
    }
    apply_faults(&mut simulation, (0..=RECEIVER).map(|peer| Fault::SetDelay(peer, round_trip / 2)))?;
    send_for(&mut simulation, SECOND * 20)?;
    let (base_latency, primary) = (offer_sends(&mut simulation, SECOND)?, list_replicas(&simulation)[0]);
    assert_eq!(simulation.find_controller_leader() == Some(primary), is_leader);
    simulation.schedule_fault(SECOND + MILLISECOND * 25 * seed as u32, Fault::Kill(primary));
    let stall = offer_sends(&mut simulation, SECOND * 3)? - base_latency;
    println!("a stall of {stall:?} at a round trip of {round_trip:?}, is_leader {is_leader}");
    Ok(stall)
}

#[test]
fn killed_primary_stalls_sends_for_at_most_half_a_second_and_eight_round_trips() -> TestResult {
    for (seed, round_trip) in (1..=3).flat_map(|seed| [0, 30, 80, 160].map(|millis| (seed, MILLISECOND * millis))) {
        assert!(measure_failover_stall(seed, round_trip, false)? <= SECOND / 2 + 8 * round_trip);
    }
    Ok(())
}

#[test]
fn election_of_a_controller_leader_adds_at_most_eight_round_trips_to_a_failover() -> TestResult {
    for (seed, round_trip) in (1..=3).flat_map(|seed| [0, 30, 80, 160].map(|millis| (seed, MILLISECOND * millis))) {
        assert!(measure_failover_stall(seed, round_trip, true)? <= SECOND / 2 + 16 * round_trip);
    }
    Ok(())
}

#[test]
fn stopping_primary_serves_while_the_controllers_elect_a_leader() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    while let Some(leader) = simulation.find_controller_leader().filter(|&peer| peer == list_replicas(&simulation)[0]) {
        simulation.apply_fault(Fault::Drain(leader))?;
        simulation.schedule_fault(SECOND, Fault::Start(leader));
        simulation.advance_time(SECOND * 5)?;
    }
    let (primary, leader) = (list_replicas(&simulation)[0], simulation.find_controller_leader().unwrap());
    apply_faults(&mut simulation, [Fault::Kill(leader), Fault::Drain(primary)])?;
    // An election starts after 300 ms.
    let max_latency = offer_sends(&mut simulation, MILLISECOND * 200)?;
    assert!(max_latency < MILLISECOND * 150, "{max_latency:?}");
    assert!(simulation.wait_until(SECOND * 5, |simulation| simulation.find_primary(GROUP) != Some(primary))?);
    simulation.check_convergence()
}

#[test]
fn new_primary_reminds_few_members() -> TestResult {
    let mut cluster = LoadedCluster::start(1, 60, 1, MILLISECOND)?;
    cluster.offer_sends(SECOND, 300)?;
    let primary = cluster.simulation.find_primary(GROUP).unwrap();
    cluster.simulation.apply_fault(Fault::Kill(primary))?;
    cluster.excluded_peers.insert(primary);
    cluster.simulation.advance_time(SECOND * 5)?;
    let successor = cluster.simulation.find_primary(GROUP).filter(|successor| *successor != primary).unwrap();
    let notification_count = cluster.simulation.get_counter(successor, "shard_notification_count");
    // The last second had 3,000 deliveries.
    assert!(notification_count <= 150, "{notification_count} notifications");
    Ok(())
}

#[test]
fn replica_with_a_slow_disk_or_link_is_replaced_within_five_seconds() -> TestResult {
    for (is_primary, is_disk_slow) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        let substitute = simulation.add_peer(true)?;
        simulation.advance_time(SECOND * 5)?;
        assert_eq!(simulation.get_counter(substitute, "shard_groups"), 0);
        let (base_latency, peer) =
            (offer_sends(&mut simulation, SECOND)?, list_replicas(&simulation)[usize::from(!is_primary)]);
        simulation.apply_fault(match is_disk_slow {
            true => Fault::SetDiskCondition(peer, DiskCondition::Slow),
            false => Fault::SetDelay(peer, MILLISECOND * 300),
        })?;
        offer_sends(&mut simulation, SECOND * 5)?;
        assert_eq!(
            simulation.get_counter(substitute, "shard_groups"),
            1,
            "is_primary {is_primary}, is_disk_slow {is_disk_slow}"
        );
        assert_ne!(simulation.find_primary(GROUP), Some(peer));
        assert!(offer_sends(&mut simulation, SECOND)? <= base_latency * 5 / 4);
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
