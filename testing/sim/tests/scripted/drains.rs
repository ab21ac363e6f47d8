//! Which drains the controllers accept, and what a drained peer still counts for.

use listcast_directory::PeerState;
use listcast_sim::check::Violation;
use listcast_sim::history::PeerNumber;
use listcast_sim::{DiskCondition, DiskDamage, Fault, Simulation};

use crate::support::*;

fn get_state(simulation: &Simulation, peer: PeerNumber) -> Option<PeerState> {
    let directory = simulation.find_newest_directory().unwrap();
    directory.get_state(directory.find_index(&simulation.get_peer_id(peer))?)
}

/// Returns the numbers of storage hosts and of controllers.
fn count_hosts(simulation: &Simulation) -> (usize, usize) {
    let directory = simulation.find_newest_directory().unwrap();
    (directory.storage_host_count(), directory.controllers().len())
}

/// Drains `peers` at once, and retires those whose drain succeeds.
fn remove_peers(simulation: &mut Simulation, peers: &[PeerNumber]) -> Result<Vec<PeerNumber>, Violation> {
    let drained_peers = simulation.evacuate_peers(peers, SECOND * 30)?;
    apply_faults(simulation, drained_peers.iter().map(|&peer| Fault::Retire(peer)))?;
    simulation.advance_time(SECOND * 3)?;
    Ok(drained_peers)
}

#[test]
fn cluster_that_drains_have_shrunk_survives_a_restart() -> TestResult {
    for seed in 1..=4 {
        let mut simulation = start_cluster(seed, 2, |_| {})?;
        assert_eq!(remove_peers(&mut simulation, &[0, 1])?.len(), 2);
        assert_eq!(count_hosts(&simulation), (3, 3));
        assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().under_replicated_shard_count, 0);
        simulation.apply_fault(Fault::Kill(2))?;
        save_message(&mut simulation)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn simultaneous_drains_of_all_peers_leave_two_that_are_not_draining() -> TestResult {
    for seed in 1..=4 {
        let mut simulation = start_cluster(seed, 2, |_| {})?;
        save_message(&mut simulation)?;
        let drained_peers = remove_peers(&mut simulation, &Vec::from_iter(STORAGE_PEERS))?;
        assert_eq!((drained_peers.len(), count_hosts(&simulation)), (3, (2, 2)));
        let mut other_peers = STORAGE_PEERS.filter(|peer| !drained_peers.contains(peer));
        assert!(other_peers.all(|peer| get_state(&simulation, peer) == Some(PeerState::Up)));
        save_message(&mut simulation)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn drain_that_has_started_waits_for_a_host_that_fails() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    assert_eq!(remove_peers(&mut simulation, &[0])?, [0]);
    assert!(simulation.evacuate_peers(&[1], MILLISECOND * 100)?.is_empty());
    assert_eq!(get_state(&simulation, 1), Some(PeerState::Draining));
    apply_faults(&mut simulation, [Fault::Kill(2), Fault::Kill(3)])?;
    assert!(simulation.evacuate_peers(&[1], SECOND * 10)?.is_empty());
    apply_faults(&mut simulation, [Fault::Start(2), Fault::Start(3)])?;
    assert_eq!(remove_peers(&mut simulation, &[1])?, [1]);
    simulation.check_convergence()
}

#[test]
fn only_a_completed_drain_lowers_the_host_count_and_only_until_the_peer_returns() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    assert!(simulation.evacuate_peers(&[0], MILLISECOND * 100)?.is_empty());
    assert_eq!(get_state(&simulation, 0), Some(PeerState::Draining));
    simulation.apply_fault(Fault::Kill(0))?;
    assert_eq!(simulation.evacuate_peers(&[1], SECOND * 30)?, [1]);
    assert_eq!(count_hosts(&simulation), (4, 4));
    apply_faults(&mut simulation, [Fault::DamageDisk(1, DiskDamage::Erase), Fault::Start(1), Fault::Start(0)])?;
    simulation.check_convergence()?;
    assert_eq!(count_hosts(&simulation), (5, 5));
    Ok(())
}

#[test]
fn drain_ends_only_when_every_other_host_has_a_complete_copy() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.uplink_bytes_per_second = 250_000)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    for _ in 0..1000 {
        let send = simulation.create_send(SENDER, 4096, false);
        acknowledge_call(&mut simulation, SENDER, send)?;
    }
    simulation.add_peer(true)?;
    simulation.advance_time(SECOND)?;
    assert_eq!(simulation.evacuate_peers(&[1], SECOND * 100)?, [1]);
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().under_replicated_shard_count, 0);
    Ok(())
}

#[test]
fn write_errors_of_a_backup_block_no_drain() -> TestResult {
    for position in [0, 2] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        let replicas = list_replicas(&simulation);
        simulation.apply_fault(Fault::SetDiskCondition(replicas[1], DiskCondition::FailingWrites))?;
        for _ in 0..20 {
            start_sends(&mut simulation, 10);
            simulation.advance_time(SECOND)?;
        }
        assert_eq!(remove_peers(&mut simulation, &[replicas[position]])?, [replicas[position]]);
        save_message(&mut simulation)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn stopping_member_waits_for_the_replica_that_the_floor_needs() -> TestResult {
    for position in [0, 1] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        assert_eq!(remove_peers(&mut simulation, &[3, 4])?.len(), 2);
        let replicas = list_replicas(&simulation);
        // This backup needs a snapshot, whose checkpoint takes one to three seconds.
        apply_faults(&mut simulation, [Fault::Kill(replicas[2]), Fault::DamageDisk(replicas[2], DiskDamage::Erase)])?;
        simulation.advance_time(SECOND * 10)?;
        simulation.apply_fault(Fault::SetDiskCondition(replicas[2], DiskCondition::Delayed(SECOND)))?;
        simulation.apply_fault(Fault::Start(replicas[2]))?;
        assert!(simulation.wait_until(SECOND * 20, |next| get_state(next, replicas[2]) == Some(PeerState::Up))?);
        simulation.advance_time(MILLISECOND * 100)?;
        simulation.apply_fault(Fault::Drain(replicas[position]))?;
        for _ in 0..8 {
            simulation.advance_time(MILLISECOND * 100)?;
            let deadline = simulation.get_time() + MILLISECOND * 500;
            save_message(&mut simulation)?;
            assert!(simulation.get_time() < deadline, "position {position}");
        }
        simulation.check_convergence()?;
    }
    Ok(())
}
