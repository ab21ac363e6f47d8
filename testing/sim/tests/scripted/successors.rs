//! Successor clusters, and the predecessors that keep running beside them on one network.

use std::ops::Range;

use listcast_directory::FinalId;
use listcast_directory::control::OperatorCommand;
use listcast_group::{Response, Sequence};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, Observation, PeerNumber};
use listcast_sim::{DiskDamage, Fault, Partition, RunConfiguration, Simulation};
use listcast_wire::PeerId;

use crate::support::*;

const ABSENT_PEERS: Range<PeerNumber> = 1..5;

/// Starts a cluster whose `GROUP` has all storage peers as members.
fn start_storage_cluster(seed: u64) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::start(RunConfiguration::new(seed, STORAGE_PEERS.len(), 0))?;
    simulation.wait_until_healthy()?;
    acknowledge_call(&mut simulation, 0, Action::Create { members: STORAGE_PEERS.collect(), is_open: true })?;
    simulation.advance_time(SECOND)?;
    Ok(simulation)
}

/// Starts a successor from `founder` and a new peer, which it returns. The other peers keep their secret.
fn found_successor(simulation: &mut Simulation, founder: PeerNumber) -> Result<PeerNumber, Violation> {
    simulation.create_successor_secret(&[founder])?;
    let new_peer = simulation.add_peer(true)?;
    simulation.accept_loss(founder)?;
    Ok(new_peer)
}

fn send_through(simulation: &mut Simulation, peer: PeerNumber) -> Result<Option<Sequence>, Violation> {
    let send = simulation.create_send(peer, 100, false);
    Ok(match simulation.complete_call(peer, GROUP, send)? {
        CallResult::Acknowledged(Response::Sent { sequence }) => Some(sequence),
        _ => None,
    })
}

fn get_final_id(simulation: &Simulation, peer: PeerNumber) -> Option<FinalId> {
    simulation.get_directory(peer)?.final_id()
}

#[track_caller]
fn assert_delivered(simulation: &mut Simulation, peer: PeerNumber, sequences: &[Sequence]) {
    simulation.advance_time(SECOND * 10).unwrap();
    for expected in sequences {
        let mut records = simulation.get_history().records.iter().filter(|record| record.peer == peer);
        let is_delivered = records.any(|record| {
            matches!(record.observation, Observation::Message { group: GROUP, sequence, .. } if sequence == *expected)
        });
        assert!(is_delivered, "peer {peer} lacks sequence {expected}");
    }
}

fn count_notices(simulation: &Simulation, peer: PeerNumber) -> usize {
    let records = simulation.get_history().records.iter();
    records.filter(|record| record.peer == peer && record.observation == Observation::LongAbsence).count()
}

/// A rehearsal beside a live cluster has the same disks, commands and messages as a recovery whose absent nodes return.
#[test]
fn predecessor_and_successor_keep_their_sends_through_any_restarts() -> TestResult {
    for is_predecessor_running in [false, true] {
        let mut simulation = start_storage_cluster(1)?;
        let predecessor_id = get_final_id(&simulation, 1);
        apply_faults(&mut simulation, ABSENT_PEERS.filter(|_| !is_predecessor_running).map(Fault::Kill))?;
        let new_peer = found_successor(&mut simulation, 0)?;
        let (mut old_sequences, mut new_sequences) = (Vec::new(), Vec::new());
        for restarted_peers in [ABSENT_PEERS.collect(), vec![0, new_peer], Vec::from_iter(0..=new_peer)] {
            apply_faults(&mut simulation, restarted_peers.iter().copied().map(Fault::Kill))?;
            apply_faults(&mut simulation, restarted_peers.into_iter().map(Fault::Start))?;
            simulation.advance_time(SECOND * 30)?;
            old_sequences.push(send_through(&mut simulation, 1)?.expect("the predecessor serves"));
            new_sequences.push(send_through(&mut simulation, 0)?.expect("the successor serves"));
        }
        assert!(ABSENT_PEERS.into_iter().all(|peer| get_final_id(&simulation, peer) == predecessor_id));
        assert_ne!(get_final_id(&simulation, 0), predecessor_id);
        assert_delivered(&mut simulation, 2, &old_sequences);
        assert_delivered(&mut simulation, 0, &new_sequences);
        assert_eq!(count_notices(&simulation, 2), 0);
    }
    Ok(())
}

#[test]
fn quorum_of_the_predecessor_saves_nothing_with_the_successor_secret_and_joins_later() -> TestResult {
    let mut simulation = start_storage_cluster(1)?;
    apply_faults(&mut simulation, ABSENT_PEERS.map(Fault::Kill))?;
    let new_peer = found_successor(&mut simulation, 0)?;
    let saved = send_through(&mut simulation, 0)?.expect("the successor serves");
    apply_faults(&mut simulation, [0, new_peer].map(Fault::Kill))?;
    simulation.distribute_secret(&Vec::from_iter(ABSENT_PEERS))?;
    apply_faults(&mut simulation, ABSENT_PEERS.map(Fault::Start))?;
    simulation.advance_time(SECOND * 30)?;
    assert!(ABSENT_PEERS.into_iter().all(|peer| simulation.get_directory(peer).is_none()));
    simulation.heal_faults()?;
    simulation.wait_until_healthy()?;
    assert_delivered(&mut simulation, 1, &[saved]);
    assert!(STORAGE_PEERS.into_iter().all(|peer| count_notices(&simulation, peer) > 0));
    Ok(())
}

#[test]
fn peer_that_is_first_admitted_to_a_successor_gets_no_notice() -> TestResult {
    let mut simulation = start_storage_cluster(1)?;
    simulation.recover_cluster(0)?;
    let new_peer = simulation.add_peer(false)?;
    for _ in 0..2 {
        simulation.advance_time(SECOND * 10)?;
        apply_faults(&mut simulation, [Fault::Kill(new_peer), Fault::Start(new_peer)])?;
    }
    assert_eq!(count_notices(&simulation, new_peer), 0);
    assert!(count_notices(&simulation, 0) > 0);
    Ok(())
}

#[test]
fn withdrawn_successor_secret_leaves_the_cluster_as_it_was() -> TestResult {
    let mut simulation = start_storage_cluster(1)?;
    let (final_id, peers) = (get_final_id(&simulation, 0), Vec::from_iter(STORAGE_PEERS));
    simulation.create_successor_secret(&peers)?;
    simulation.advance_time(SECOND * 30)?;
    assert!(simulation.query_cluster_status(0)?.unwrap().outage.unwrap().can_start_successor);
    simulation.withdraw_secret(&peers)?;
    simulation.check_convergence()?;
    assert_eq!(get_final_id(&simulation, 0), final_id);
    Ok(())
}

#[test]
fn two_successors_with_one_secret_stay_apart() -> TestResult {
    let mut simulation = start_storage_cluster(1)?;
    let partition = Partition { sources: [0, 1].into(), destinations: [2, 3, 4].into(), is_symmetric: true };
    simulation.apply_fault(Fault::AddPartition(partition.clone()))?;
    simulation.create_successor_secret(&Vec::from_iter(STORAGE_PEERS))?;
    [0, 2].into_iter().try_for_each(|peer| simulation.accept_loss(peer))?;
    let saved = [send_through(&mut simulation, 0)?.unwrap(), send_through(&mut simulation, 2)?.unwrap()];
    simulation.apply_fault(Fault::RemovePartition(partition))?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Kill).chain(STORAGE_PEERS.map(Fault::Start)))?;
    simulation.advance_time(SECOND * 30)?;
    for (peer, sequence) in [0, 2].into_iter().zip(saved) {
        let next_sequence = send_through(&mut simulation, peer)?.expect("each successor serves");
        assert_delivered(&mut simulation, peer + 1, &[sequence, next_sequence]);
    }
    Ok(())
}

#[test]
fn second_successor_continues_from_the_first_although_older_disks_have_later_generations() -> TestResult {
    let mut simulation = start_storage_cluster(1)?;
    let new_peer = found_successor(&mut simulation, 0)?;
    acknowledge_call(&mut simulation, 0, Action::Join { peer: new_peer })?;
    simulation.apply_fault(Fault::Kill(new_peer))?;
    for _ in 0..5 {
        apply_faults(&mut simulation, ABSENT_PEERS.map(Fault::Kill).chain(ABSENT_PEERS.map(Fault::Start)))?;
        simulation.advance_time(SECOND * 5)?;
    }
    simulation.apply_fault(Fault::Start(new_peer))?;
    simulation.recover_cluster(1)?;
    simulation.wait_until_healthy()?;
    let saved = send_through(&mut simulation, 1)?.expect("the second successor serves");
    assert_delivered(&mut simulation, new_peer, &[saved]);
    Ok(())
}

#[test]
fn start_of_a_successor_survives_a_crash_of_all_nodes_at_any_time() -> TestResult {
    for delay in (0..24).map(|step| MILLISECOND * step) {
        let mut simulation = start_storage_cluster(1 + delay.as_millis() as u64)?;
        simulation.apply_fault(Fault::Kill(4))?;
        let saved = send_through(&mut simulation, 0)?.expect("the predecessor serves");
        simulation.create_successor_secret(&Vec::from_iter(STORAGE_PEERS))?;
        simulation.advance_time(SECOND * 5)?;
        let status = simulation.query_cluster_status(0)?.unwrap();
        simulation.submit_command(0, status.plan_recovery(true, true, simulation.get_wall_time())[0]);
        simulation.advance_time(delay)?;
        apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Kill).chain((0..4).map(Fault::Start)))?;
        simulation.accept_loss(0)?;
        simulation.heal_faults()?;
        simulation.wait_until_healthy()?;
        assert_delivered(&mut simulation, 4, &[saved]);
    }
    Ok(())
}

fn iter_received_sequences(simulation: &Simulation, peer: PeerNumber) -> impl Iterator<Item = Sequence> {
    let records = simulation.get_history().records.iter().filter(move |record| record.peer == peer);
    records.filter_map(|record| match record.observation {
        Observation::Message { group: GROUP, sequence, .. } => Some(sequence),
        _ => None,
    })
}

/// Submits `command` for each of `peer_ids` through `SENDER`, and waits until every shard has made the removals.
fn remove_peers(
    simulation: &mut Simulation,
    peer_ids: impl IntoIterator<Item = PeerId>,
    command: fn(PeerId) -> OperatorCommand,
) -> TestResult {
    for peer_id in peer_ids {
        simulation.submit_command(SENDER, command(peer_id));
        simulation.advance_time(MILLISECOND * 20)?;
    }
    simulation.advance_time(SECOND * 15)?;
    assert_eq!(simulation.get_directory(SENDER).unwrap().iter_decommissioned_after(0).len(), 0);
    Ok(())
}

const REVOKED_PEER: PeerNumber = RECEIVER + 1;
const RETURNED_PEER: PeerNumber = RECEIVER + 2;

/// Asserts that `RECEIVER` and `REVOKED_PEER` are no members, and that the first gets no message when it starts.
#[track_caller]
fn assert_peers_removed(simulation: &mut Simulation) {
    simulation.apply_fault(Fault::Start(RECEIVER)).unwrap();
    simulation.advance_time(SECOND * 15).unwrap();
    let saved = send_through(simulation, SENDER).unwrap().expect("the shard serves");
    assert_delivered(simulation, SENDER, &[saved]);
    assert_eq!(iter_received_sequences(simulation, RECEIVER).next(), None);
    let result = simulation.complete_call(SENDER, GROUP, Action::Describe).unwrap();
    let CallResult::Acknowledged(Response::Group(summary)) = result else { panic!("{result:?}") };
    assert_eq!(summary.member_count, 2);
}

#[test]
fn forced_shard_repeats_its_undone_removals_and_keeps_a_later_join() -> TestResult {
    for revocation_count in [0, 1100] {
        let mut simulation = start_cluster(1, 4, |configuration| {
            (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
        })?;
        let holders = Vec::from_iter(STORAGE_PEERS.filter(|&peer| simulation.get_counter(peer, "shard_replicas") > 0));
        simulation.advance_time(SECOND)?;
        apply_faults(&mut simulation, [Fault::BackUpDisk(holders[0])])?;
        apply_faults(&mut simulation, (RECEIVER..=RETURNED_PEER).map(Fault::Kill))?;
        // These IDs sort before that of `REVOKED_PEER`.
        let other_ids = (0..revocation_count).map(|number| PeerId(u128::to_be_bytes(number)));
        let revoked_ids = other_ids.chain([simulation.get_peer_id(REVOKED_PEER)]);
        remove_peers(&mut simulation, revoked_ids, |peer_id| OperatorCommand::Revoke { peer_id })?;
        let decommissioned_ids = [RECEIVER, RETURNED_PEER].map(|peer| simulation.get_peer_id(peer));
        remove_peers(&mut simulation, decommissioned_ids, |peer_id| OperatorCommand::Decommission { peer_id })?;
        let rollback = [Fault::DamageDisk(holders[0], DiskDamage::RollBack), Fault::Start(holders[0])];
        apply_faults(
            &mut simulation,
            [Fault::Kill(holders[1]), Fault::Start(RETURNED_PEER)].into_iter().chain(rollback),
        )?;
        simulation.advance_time(SECOND * 10)?;
        // The join waits for the shard, and arrives before its removals.
        let join = Action::Join { peer: RETURNED_PEER };
        assert!(simulation.start_call(RETURNED_PEER, GROUP, join, SECOND * 60).is_some());
        simulation.accept_loss(SENDER)?;
        assert_peers_removed(&mut simulation);
    }
    Ok(())
}

#[test]
fn successor_repeats_the_removals_that_a_later_disk_knows_of() -> TestResult {
    let mut simulation = start_cluster(1, 4, |_| {})?;
    let images = Vec::from_iter(STORAGE_PEERS.map(|peer| simulation.copy_image(peer)));
    apply_faults(&mut simulation, [RECEIVER, REVOKED_PEER].map(Fault::Kill))?;
    let [decommissioned_id, revoked_id] = [RECEIVER, REVOKED_PEER].map(|peer| simulation.get_peer_id(peer));
    remove_peers(&mut simulation, [decommissioned_id], |peer_id| OperatorCommand::Decommission { peer_id })?;
    // Only a controller's log has the decommission, and only the members' directories have the revocation.
    let late_image = simulation.copy_image(4);
    remove_peers(&mut simulation, [revoked_id], |peer_id| OperatorCommand::Revoke { peer_id })?;
    STORAGE_PEERS.zip(&images).try_for_each(|(peer, image)| simulation.restore_image(peer, image))?;
    simulation.restore_image(4, &late_image)?;
    apply_faults(&mut simulation, (0..4).map(Fault::Start))?;
    simulation.recover_cluster(0)?;
    simulation.apply_fault(Fault::Start(4))?;
    simulation.advance_time(SECOND * 30)?;
    assert!(simulation.get_directory(0).unwrap().is_revoked(&revoked_id));
    assert_peers_removed(&mut simulation);
    Ok(())
}

#[test]
fn successor_spares_a_moved_peer_that_has_left_the_directory() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let images = Vec::from_iter(STORAGE_PEERS.map(|peer| simulation.copy_image(peer)));
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    let moved_id = simulation.get_peer_id(RECEIVER);
    remove_peers(&mut simulation, [moved_id], |peer_id| OperatorCommand::Decommission { peer_id })?;
    let late_image = simulation.copy_image(4);
    STORAGE_PEERS.zip(&images).try_for_each(|(peer, image)| simulation.restore_image(peer, image))?;
    simulation.restore_image(4, &late_image)?;
    apply_faults(&mut simulation, (0..4).map(Fault::Start))?;
    simulation.recover_cluster(0)?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    assert!(simulation.wait_until(SECOND * 30, |next| next.get_directory(RECEIVER).is_some())?);
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    assert!(
        simulation.wait_until(SECOND * 700, |next| next.get_directory(0).unwrap().find_index(&moved_id).is_none())?
    );
    simulation.apply_fault(Fault::Start(4))?;
    simulation.advance_time(SECOND * 30)?;
    let result = simulation.complete_call(SENDER, GROUP, Action::Describe)?;
    assert!(
        matches!(&result, CallResult::Acknowledged(Response::Group(summary)) if summary.member_count == 2),
        "{result:?}"
    );
    Ok(())
}

#[test]
fn forced_recovery_gives_up_no_replica_that_waits_for_its_admission() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 2);
    })?;
    simulation.advance_time(SECOND * 5)?;
    let mut replicas = list_replicas(&simulation);
    replicas.retain(|&peer| simulation.get_counter(peer, "shard_groups") > 0);
    apply_faults(&mut simulation, replicas[..2].iter().copied().map(Fault::Kill))?;
    simulation.advance_time(SECOND * 10)?;
    let plan_recovery = |simulation: &mut Simulation| {
        let status = simulation.query_cluster_status(SENDER).unwrap().unwrap();
        (status.plan_recovery(true, true, simulation.get_wall_time()), status)
    };
    assert!(matches!(plan_recovery(&mut simulation).0[..], [OperatorCommand::RecoverShard { .. }]));

    // A peer without a directory downloads one before its admission.
    simulation.apply_fault(Fault::DamageDisk(replicas[0], DiskDamage::Erase))?;
    apply_faults(&mut simulation, [Fault::SetDelay(replicas[0], SECOND / 2), Fault::Start(replicas[0])])?;
    for _ in 0..200 {
        simulation.advance_time(MILLISECOND * 50)?;
        let (commands, status) = plan_recovery(&mut simulation);
        if status.awaited_peers.iter().any(|peer| peer.is_starting()) {
            assert!(status.may_recovery_lose_data());
            assert!(matches!(commands[..], [OperatorCommand::TrustLogs { .. }]), "{commands:?}");
            return Ok(());
        }
    }
    panic!("the status has never listed the starting replica");
}
