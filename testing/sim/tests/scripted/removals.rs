//! The check that keeps the holder of a last copy through a drain, a decommission, a revocation and an expiry.

use std::time::Duration;

use listcast_directory::control::OperatorCommand;
use listcast_sim::check::Violation;
use listcast_sim::history::PeerNumber;
use listcast_sim::{DiskCondition, Fault, RunConfiguration, Simulation};

use crate::dropped_rows::assert_all_delivered;
use crate::segments::*;
use crate::support::*;

/// The time after which the directory no longer has a peer that is down.
const LONG_ABSENCE: Duration = Duration::from_secs(630);

/// Returns whether the controllers accept a decommission or a revocation of `peer`.
fn try_removals(simulation: &mut Simulation, peer: PeerNumber) -> Result<bool, Violation> {
    let peer_id = simulation.get_peer_id(peer);
    Ok(simulation.complete_command_through(SENDER, OperatorCommand::Decommission { peer_id })?
        || simulation.complete_command_through(SENDER, OperatorCommand::Revoke { peer_id })?)
}

fn is_in_directory(simulation: &Simulation, peer: PeerNumber) -> bool {
    simulation.get_directory(SENDER).unwrap().find_index(&simulation.get_peer_id(peer)).is_some()
}

fn set_quotas(simulation: &mut Simulation, holders: &[PeerNumber], byte_count: u64) -> TestResult {
    let others = iter_storage_peers().filter(|peer| !holders.contains(peer));
    apply_faults(simulation, others.map(|peer| Fault::SetQuota(peer, byte_count)))
}

/// Returns a cluster with one segment, and its two holders.
fn start_with_holders() -> Result<(Simulation, Vec<PeerNumber>), Violation> {
    let simulation = start_with_spare_hosts(1)?;
    let holders = Vec::from_iter(list_first_holders(&simulation));
    Ok((simulation, holders))
}

#[test]
fn last_copy_on_a_peer_without_storage_is_kept_and_then_drained() -> TestResult {
    let (mut simulation, holders) = start_with_holders()?;
    set_quotas(&mut simulation, &holders, 1000)?;
    simulation.disable_storage(holders[1]);
    apply_faults(&mut simulation, [Fault::Retire(holders[0]), Fault::Kill(holders[1]), Fault::Start(holders[1])])?;
    simulation.advance_time(SECOND * 10)?;
    assert!(!try_removals(&mut simulation, holders[1])?);
    assert!(simulation.evacuate_peers(&holders[1..], SECOND * 10)?.is_empty());
    set_quotas(&mut simulation, &holders, 1 << 30)?;
    assert_eq!(simulation.evacuate_peers(&holders[1..], SECOND * 60)?, holders[1..]);
    assert_all_delivered(&mut simulation, 1)
}

#[test]
fn last_holder_that_has_left_the_directory_is_kept_also_during_a_failover() -> TestResult {
    let (mut simulation, holders) = start_with_holders()?;
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill))?;
    simulation.advance_time(LONG_ABSENCE)?;
    assert!(!is_in_directory(&simulation, holders[0]) && !try_removals(&mut simulation, holders[0])?);
    let primary = simulation.find_primary(GROUP).unwrap();
    simulation.apply_fault(Fault::Pause(primary))?;
    for _ in 0..10 {
        simulation.advance_time(MILLISECOND * 300)?;
        assert!(!try_removals(&mut simulation, holders[0])?);
    }
    apply_faults(&mut simulation, [Fault::Resume(primary), Fault::Start(holders[0])])?;
    assert_all_delivered(&mut simulation, 1)?;
    assert!(try_removals(&mut simulation, holders[1])?);
    Ok(())
}

#[test]
fn holder_expires_only_once_another_one_has_its_segments() -> TestResult {
    let (mut simulation, holders) = start_with_holders()?;
    // Without a subscriber, the message stays retained.
    simulation.apply_fault(Fault::HangApplication(RECEIVER))?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    let command = OperatorCommand::SetPeerExpiry { peer_expiry: Some(SECOND * 5), expected_peer_expiry: None };
    assert!(simulation.complete_command_through(SENDER, command)?);
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill))?;
    simulation.advance_time(SECOND * 40)?;
    assert!(holders.iter().all(|&peer| is_in_directory(&simulation, peer)));
    simulation.apply_fault(Fault::Start(holders[0]))?;
    assert!(simulation.wait_until(SECOND * 20, |simulation| !is_in_directory(simulation, holders[1]))?);
    Ok(())
}

#[test]
fn holders_of_a_first_segment_are_not_all_decommissioned_for_its_dropped_rows() -> TestResult {
    for delay in [0, 100, 300, 1000].map(Duration::from_millis) {
        let mut simulation = start_sealing_cluster(PAYLOAD_BYTES)?;
        move_leadership_to_replica(&mut simulation)?;
        save_messages(&mut simulation, 1)?;
        assert!(simulation.wait_until(SECOND * 30, |simulation| !simulation.list_sealed_segments().is_empty())?);
        simulation.advance_time(delay)?;
        list_first_holders(&simulation).into_iter().for_each(|peer| simulation.start_decommission(SENDER, peer));
        simulation.advance_time(SECOND * 30)?;
        assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shard_count, 0, "after {delay:?}");
        assert_all_delivered(&mut simulation, 1)?;
    }
    Ok(())
}

#[test]
fn holder_is_drained_while_a_commit_takes_longer_than_the_check() -> TestResult {
    let (mut simulation, holders) = start_with_holders()?;
    let replicas = list_replica_peers(&simulation);
    let condition = DiskCondition::Delayed(MILLISECOND * 1600);
    apply_faults(&mut simulation, replicas.into_iter().map(|peer| Fault::SetDiskCondition(peer, condition)))?;
    assert_eq!(simulation.evacuate_peers(&holders[..1], SECOND * 30)?, holders[..1]);
    Ok(())
}

/// A segment lists five copies at most, so the fourth repair unlists that of a holder that is down. The holder is paused,
/// because after a restart it would report its copy before the release is repeated.
#[test]
fn repeated_release_spares_a_copy_that_has_become_the_last_one() -> TestResult {
    let (mut simulation, _) = start_with_holders()?;
    let (replicas, mut stopped_peers) = (list_replica_peers(&simulation), Vec::new());
    let find_unlisted = |simulation: &Simulation, peers: &[PeerNumber]| {
        peers.iter().copied().find(|peer| !list_first_holders(simulation).contains(peer))
    };
    while find_unlisted(&simulation, &stopped_peers).is_none() {
        let holders = list_first_holders(&simulation);
        let holder =
            holders.into_iter().find(|peer| !stopped_peers.contains(peer) && !replicas.contains(peer)).unwrap();
        stopped_peers.push(holder);
        simulation.apply_fault(Fault::Pause(holder))?;
        simulation.advance_time(SECOND * 20)?;
    }
    let last_holder = find_unlisted(&simulation, &stopped_peers).unwrap();
    let other_holders = list_first_holders(&simulation).into_iter().filter(|peer| !stopped_peers.contains(peer));
    apply_faults(&mut simulation, other_holders.map(Fault::Kill))?;
    simulation.advance_time(SECOND * 20)?;
    simulation.apply_fault(Fault::Resume(last_holder))?;
    simulation.advance_time(SECOND * 20)?;
    assert_all_delivered(&mut simulation, 1)
}

#[test]
fn decommission_counts_no_voter_whose_failure_is_not_detected_yet() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
    })?;
    let needed_peers = [simulation.find_controller_leader(), simulation.find_primary(GROUP)];
    let voters = Vec::from_iter(STORAGE_PEERS.filter(|&peer| !needed_peers.contains(&Some(peer))));
    apply_faults(&mut simulation, [Fault::Pause(voters[0]), Fault::Pause(voters[1])])?;
    assert!(!try_removals(&mut simulation, voters[2])?);
    Ok(())
}

#[test]
fn crash_right_after_the_decommission_of_one_of_three_voters_needs_no_recovery() -> TestResult {
    const HOST_COUNT: usize = 3;
    for (removed_offset, is_stopped) in [(0, false), (1, false), (1, true)] {
        let mut simulation = Simulation::start(RunConfiguration::new(1, HOST_COUNT, 1))?;
        simulation.wait_until_healthy()?;
        let removed_peer = (simulation.find_controller_leader().unwrap() + removed_offset) % HOST_COUNT;
        if is_stopped {
            simulation.apply_fault(Fault::Retire(removed_peer))?;
            simulation.advance_time(SECOND * 10)?;
        }
        let peer_id = simulation.get_peer_id(removed_peer);
        simulation.start_decommission(HOST_COUNT, removed_peer);
        let is_removed = |next: &Simulation| next.find_newest_directory().unwrap().find_index(&peer_id).is_none();
        assert!(simulation.wait_until(SECOND * 2, is_removed)?);
        let other_peers = (0..HOST_COUNT).filter(|&peer| peer != removed_peer);
        apply_faults(&mut simulation, other_peers.clone().map(Fault::Kill).chain([Fault::Retire(removed_peer)]))?;
        apply_faults(&mut simulation, other_peers.map(Fault::Start))?;
        simulation.advance_time(SECOND * 30)?;
        let status = simulation.query_cluster_status(HOST_COUNT)?.unwrap();
        assert!(status.outage.is_none() && status.unavailable_shard_count == 0, "{status:?}");
    }
    Ok(())
}
