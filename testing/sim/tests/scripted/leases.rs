//! Absent peers are decommissioned after their lease or the cluster's peer expiry, and never before.

use std::time::Duration;

use listcast_sim::check::Violation;
use listcast_sim::history::{Action, Observation, PeerNumber};
use listcast_sim::{Fault, Simulation};
use listcast_wire::ThresholdKind;

use crate::support::*;

const LEASE: Duration = Duration::from_secs(30);
const MAX_DELAY: Duration = Duration::from_secs(15);
const MINUTE: Duration = Duration::from_secs(60);

type CreateFault = fn(PeerNumber) -> Fault;

fn start_with_lease() -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    assert!(simulation.restart_with_lease(RECEIVER, LEASE)?);
    Ok(simulation)
}

fn assert_expiry(simulation: &mut Simulation, peer: PeerNumber, timeout: Duration) -> TestResult {
    assert!(simulation.wait_until(timeout, |simulation| simulation.has_expired(peer))?);
    Ok(())
}

fn has_absence_notice(simulation: &Simulation, peer: PeerNumber) -> bool {
    let mut records = simulation.get_history().records.iter();
    records.any(|record| record.peer == peer && matches!(record.observation, Observation::LongAbsence))
}

#[test]
fn lease_ends_in_time_and_the_returning_peer_is_told() -> TestResult {
    let isolation = || block_links(RECEIVER, 0..RECEIVER);
    for (fault, repair) in [
        (Fault::Kill(RECEIVER), Fault::Start(RECEIVER)),
        (Fault::Pause(RECEIVER), Fault::Resume(RECEIVER)),
        (Fault::AddPartition(isolation()), Fault::RemovePartition(isolation())),
    ] {
        let mut simulation = start_with_lease()?;
        simulation.apply_fault(fault)?;
        simulation.check_listed_until(RECEIVER, simulation.get_time() + LEASE)?;
        assert_expiry(&mut simulation, RECEIVER, MAX_DELAY - SECOND)?;
        simulation.apply_fault(repair)?;
        assert!(simulation.wait_until(MINUTE, |simulation| has_absence_notice(simulation, RECEIVER))?);
        assert!(simulation.is_ready(RECEIVER));
    }
    Ok(())
}

#[test]
fn expired_peer_returns_during_the_outage_of_a_shard_without_its_old_membership() -> TestResult {
    for (fault, repair) in [(Fault::Pause as CreateFault, Fault::Resume as CreateFault), (Fault::Kill, Fault::Start)] {
        let mut simulation = start_cluster(1, 2, |configuration| {
            (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
        })?;
        assert!(simulation.restart_with_lease(RECEIVER, LEASE)?);
        simulation.apply_fault(fault(RECEIVER))?;
        save_message(&mut simulation)?;
        let primary = simulation.find_primary(GROUP).unwrap();
        simulation.apply_fault(fault(primary))?;
        assert_expiry(&mut simulation, RECEIVER, LEASE + MAX_DELAY)?;
        simulation.apply_fault(repair(RECEIVER))?;
        assert!(simulation.wait_until(MINUTE, |simulation| has_absence_notice(simulation, RECEIVER))?);
        assert!(simulation.is_ready(RECEIVER));

        simulation.apply_fault(repair(primary))?;
        for _ in 0..2000 {
            start_sends(&mut simulation, 1);
            simulation.advance_time(5 * MILLISECOND)?;
        }
        save_message(&mut simulation)?;
        assert_eq!(count_messages(&simulation, RECEIVER), 0);
        acknowledge_call(&mut simulation, RECEIVER, Action::Join { peer: RECEIVER })?;
        save_message(&mut simulation)?;
        simulation.advance_time(5 * SECOND)?;
        assert_eq!(count_messages(&simulation, RECEIVER), 1);
    }
    Ok(())
}

#[test]
fn expired_peer_waits_until_every_shard_has_removed_it_before_version_6() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        configuration.initial_version = 5;
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
    })?;
    assert!(simulation.restart_with_lease(RECEIVER, LEASE)?);
    let primary = simulation.find_primary(GROUP).unwrap();
    apply_faults(&mut simulation, [Fault::Pause(primary), Fault::Pause(RECEIVER)])?;
    assert_expiry(&mut simulation, RECEIVER, LEASE + MAX_DELAY)?;
    simulation.apply_fault(Fault::Resume(RECEIVER))?;
    simulation.advance_time(MINUTE)?;
    assert!(simulation.has_expired(RECEIVER) && !simulation.is_ready(RECEIVER));
    simulation.apply_fault(Fault::Resume(primary))?;
    assert!(simulation.wait_until(MINUTE, |simulation| has_absence_notice(simulation, RECEIVER))?);
    Ok(())
}

#[test]
fn each_return_renews_the_whole_lease() -> TestResult {
    let mut simulation = start_with_lease()?;
    for _ in 0..4 {
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        simulation.schedule_fault(LEASE - MILLISECOND, Fault::Start(RECEIVER));
        simulation.check_listed_until(RECEIVER, simulation.get_time() + LEASE + SECOND)?;
    }
    save_message(&mut simulation)?;
    simulation.check_convergence()
}

#[test]
fn outage_of_the_controllers_renews_the_lease() -> TestResult {
    // A sole controller stays the leader across its pause.
    let outages: [(CreateFault, CreateFault, usize); 3] =
        [(Fault::CutPower, Fault::Start, 5), (Fault::Pause, Fault::Resume, 5), (Fault::Pause, Fault::Resume, 1)];
    for (create_fault, create_repair, storage_count) in outages {
        let mut simulation = Simulation::start(listcast_sim::RunConfiguration::new(1, storage_count, 1))?;
        let peer = storage_count;
        simulation.advance_time(10 * SECOND)?;
        assert!(simulation.restart_with_lease(peer, LEASE)?);
        simulation.advance_time(2 * LEASE)?;
        simulation.apply_fault(Fault::Drain(peer))?;
        simulation.advance_time(LEASE - SECOND)?;
        apply_faults(&mut simulation, (0..storage_count).map(create_fault))?;
        simulation.advance_time(10 * MINUTE)?;
        apply_faults(&mut simulation, (0..storage_count).map(create_repair))?;
        simulation.check_listed_until(peer, simulation.get_time() + LEASE)?;
        assert_expiry(&mut simulation, peer, MAX_DELAY)?;
    }
    Ok(())
}

#[test]
fn peer_expiry_outlasts_the_leaders_and_the_removal_from_the_directory() -> TestResult {
    let (mut simulation, period) = (start_cluster(1, 2, |_| {})?, 15 * MINUTE);
    assert!(simulation.set_peer_expiry(SENDER, period)?);
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    let end_time = simulation.get_time() + period;
    for _ in 0..2 {
        simulation.check_listed_until(RECEIVER, simulation.get_time() + 2 * MINUTE)?;
        let leader = simulation.find_controller_leader().unwrap();
        simulation.apply_fault(Fault::Kill(leader))?;
        simulation.schedule_fault(5 * SECOND, Fault::Start(leader));
    }
    simulation.check_listed_until(RECEIVER, end_time)?;
    assert_eq!(simulation.find_newest_directory().unwrap().find_index(&simulation.get_peer_id(RECEIVER)), None);
    assert_expiry(&mut simulation, RECEIVER, 2 * MINUTE + MAX_DELAY)
}

#[test]
fn peer_whose_expiry_is_forgotten_is_still_told() -> TestResult {
    let mut simulation =
        start_cluster(1, 9, |configuration| configuration.lowered_thresholds = vec![ThresholdKind::Cluster])?;
    assert!(simulation.set_peer_expiry(SENDER, SECOND)?);
    for peer in RECEIVER..RECEIVER + 7 {
        simulation.apply_fault(Fault::Kill(peer))?;
        assert_expiry(&mut simulation, peer, MINUTE)?;
        simulation.advance_time(SECOND)?;
    }
    let new_peer = simulation.add_peer(false)?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    assert!(simulation.wait_until(MINUTE, |simulation| has_absence_notice(simulation, RECEIVER))?);
    apply_faults(
        &mut simulation,
        [SENDER, new_peer].into_iter().flat_map(|peer| [Fault::Kill(peer), Fault::Start(peer)]),
    )?;
    simulation.advance_time(10 * SECOND)?;
    assert!(!has_absence_notice(&simulation, SENDER) && !has_absence_notice(&simulation, new_peer));
    Ok(())
}
