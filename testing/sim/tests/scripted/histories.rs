//! Disks of another history: old images, restored backups, and replicas that return after a forced recovery.

use std::collections::BTreeMap;
use std::time::Duration;

use listcast_directory::control::OperatorCommand;
use listcast_group::{GapReason, Response, Sequence};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, GroupNumber, MessageNumber, Observation, PeerNumber};
use listcast_sim::{DiskDamage, Fault, MachineImage, Partition, RunConfiguration, Simulation};

use crate::support::*;

type Messages = BTreeMap<Sequence, MessageNumber>;

fn save_messages(simulation: &mut Simulation, group: GroupNumber, count: usize) -> Result<Messages, Violation> {
    let mut messages = Messages::new();
    for _ in 0..count {
        let send @ Action::Send { message, .. } = simulation.create_send(SENDER, 1000, false) else { unreachable!() };
        let result = simulation.complete_call(SENDER, group, send)?;
        let CallResult::Acknowledged(Response::Sent { sequence }) = result else { panic!("{result:?}") };
        messages.insert(sequence, message);
    }
    Ok(messages)
}

fn iter_observations(simulation: &Simulation, peer: PeerNumber) -> impl Iterator<Item = &Observation> {
    simulation.get_history().records.iter().filter(move |record| record.peer == peer).map(|record| &record.observation)
}

fn list_lost_gaps(simulation: &Simulation, peer: PeerNumber) -> Vec<(Sequence, Sequence)> {
    let find_gap = |observation: &Observation| match *observation {
        Observation::Gap { group: GROUP, first_sequence, last_sequence, reason } => {
            assert_eq!(reason, GapReason::Lost);
            Some((first_sequence, last_sequence))
        }
        _ => None,
    };
    iter_observations(simulation, peer).filter_map(find_gap).collect()
}

/// Asserts that `RECEIVER` gets each of `expected` under its sequence.
#[track_caller]
fn assert_delivery(simulation: &mut Simulation, group: GroupNumber, expected: &Messages) {
    simulation.apply_fault(Fault::Start(RECEIVER)).unwrap();
    simulation.advance_time(SECOND * 20).unwrap();
    let observations = Vec::from_iter(iter_observations(simulation, RECEIVER));
    for (&sequence, &message) in expected {
        let expected = Observation::Message { group, sequence, message: Some(message) };
        assert!(observations.contains(&&expected), "{expected:?} is not in {observations:?}");
    }
}

/// Starts `peer` in a partition of its own, and returns that.
fn start_without_network(simulation: &mut Simulation, peer: PeerNumber) -> Result<Partition, Violation> {
    let isolation = Partition { is_symmetric: true, ..block_links(peer, 0..16) };
    apply_faults(simulation, [Fault::AddPartition(isolation.clone()), Fault::Start(peer)])?;
    simulation.advance_time(SECOND * 4)?;
    Ok(isolation)
}

/// Follows the manual: stops all storage peers, copies their data directories, and starts them.
fn back_up_cluster(simulation: &mut Simulation) -> Result<Vec<MachineImage>, Violation> {
    simulation.advance_time(SECOND * 2)?;
    let images = STORAGE_PEERS.map(|peer| simulation.capture_image(peer)).collect();
    apply_faults(simulation, STORAGE_PEERS.map(Fault::Start))?;
    simulation.advance_time(SECOND * 10)?;
    Ok(images)
}

fn restore_cluster(simulation: &mut Simulation, images: &[MachineImage]) -> TestResult {
    STORAGE_PEERS.zip(images).try_for_each(|(peer, image)| simulation.restore_image(peer, image))?;
    apply_faults(simulation, STORAGE_PEERS.map(Fault::Start))?;
    simulation.recover_cluster(0)?;
    simulation.advance_time(SECOND * 15)
}

#[test]
fn image_of_the_founder_alone_changes_no_shard_however_often_it_starts() -> TestResult {
    for (seed, start_count) in [(1, 1), (2, 1), (3, 1), (4, 10), (5, 10)] {
        let mut simulation = Simulation::start(RunConfiguration::new(seed, 1, 0))?;
        let image = simulation.capture_image(0);
        simulation.apply_fault(Fault::Start(0))?;
        (1..=RECEIVER).try_for_each(|peer| simulation.add_peer(peer < SENDER).map(drop))?;
        simulation.wait_until_healthy()?;
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        for group in 0..16 {
            simulation.complete_call(SENDER, group, Action::Create { members: vec![RECEIVER], is_open: true })?;
            simulation.complete_call(SENDER, group, Action::Join { peer: SENDER })?;
            save_messages(&mut simulation, group, 1)?;
        }
        simulation.apply_fault(Fault::Pause(0))?;
        // The shards that the founder leads keep their epoch until it is readmitted.
        apply_faults(&mut simulation, (1..SENDER).map(Fault::Pause))?;
        simulation.restore_image(0, &image)?;
        for _ in 0..start_count {
            simulation.apply_fault(Fault::Kill(0))?;
            let isolation = start_without_network(&mut simulation, 0)?;
            simulation.apply_fault(Fault::RemovePartition(isolation))?;
        }
        simulation.check_convergence()?;
    }
    Ok(())
}

/// Saves messages on `host_count` hosts, kills all peers, and starts the first without a network from an image of `delay`
/// after the second one's start. Some such images have a shard's first entry, which the real cluster activates later, and
/// still a sole voter.
fn fork_during_second_admission(
    host_count: PeerNumber,
    delay: Duration,
) -> Result<(Simulation, Vec<Messages>), Violation> {
    let mut simulation = Simulation::start(RunConfiguration::new(1, 1, 0))?;
    simulation.advance_time(SECOND * 2)?;
    simulation.add_peer(true)?;
    simulation.advance_time(delay)?;
    let image = simulation.copy_image(0);
    simulation.advance_time(SECOND * 2)?;
    (2..=RECEIVER).try_for_each(|peer| simulation.add_peer(peer < host_count).map(drop))?;
    simulation.wait_until_healthy()?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    let mut saved = Vec::new();
    for group in 0..16 {
        simulation.complete_call(SENDER, group, Action::Create { members: vec![RECEIVER], is_open: true })?;
        saved.push(save_messages(&mut simulation, group, 1)?);
    }
    // A failover would start a configuration that the image does not descend from.
    apply_faults(&mut simulation, (1..=SENDER).map(Fault::Kill))?;
    simulation.restore_image(0, &image)?;
    let isolation = start_without_network(&mut simulation, 0)?;
    simulation.apply_fault(Fault::RemovePartition(isolation))?;
    Ok((simulation, saved))
}

#[test]
fn image_from_during_the_admission_of_the_second_host_changes_no_shard() -> TestResult {
    for delay_milliseconds in (0..16).step_by(2) {
        fork_during_second_admission(3, MILLISECOND * delay_milliseconds)?.0.check_convergence()?;
    }
    Ok(())
}

#[test]
fn forced_recovery_prefers_intact_replicas_to_an_image_from_during_the_second_admission() -> TestResult {
    for delay_milliseconds in (0..16).step_by(2) {
        let (mut simulation, saved) = fork_during_second_admission(5, MILLISECOND * delay_milliseconds)?;
        apply_faults(&mut simulation, [1, 2].map(Fault::Start))?;
        simulation.advance_time(SECOND * 4)?;
        simulation.recover_cluster(1)?;
        (0..).zip(&saved).for_each(|(group, messages)| assert_delivery(&mut simulation, group, messages));
    }
    Ok(())
}

#[test]
fn forced_recovery_prefers_intact_replicas_to_an_image_from_after_an_earlier_forced_recovery() -> TestResult {
    let mut simulation = Simulation::start(RunConfiguration::new(1, STORAGE_PEERS.len(), 0))?;
    (SENDER..=RECEIVER).try_for_each(|_| simulation.add_peer(false).map(drop))?;
    simulation.advance_time(SECOND * 10)?;
    apply_faults(&mut simulation, STORAGE_PEERS.skip(1).map(Fault::Retire))?;
    simulation.advance_time(SECOND * 20)?;
    // `recover_cluster` would wait for a second host.
    simulation.create_successor_secret(&[0, SENDER, RECEIVER])?;
    for _ in 0..8 {
        simulation.advance_time(SECOND * 5)?;
        let status = simulation.query_cluster_status(0)?.unwrap();
        for command in status.plan_recovery(true, true, simulation.get_wall_time()) {
            simulation.submit_command(0, command);
        }
    }
    assert!(simulation.get_directory(0).unwrap().restored_version() > 0);
    let image = simulation.copy_image(0);
    let second_peer = simulation.add_peer(true)?;
    simulation.advance_time(SECOND * 2)?;
    (0..3).try_for_each(|_| simulation.add_peer(true).map(drop))?;
    simulation.advance_time(SECOND * 20)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    // The last group is the only one of a shard that peer 0 still leads, so no later batch stores its commit index.
    let mut saved = Vec::new();
    for group in 0..28 {
        simulation.complete_call(SENDER, group, Action::Create { members: vec![RECEIVER], is_open: true })?;
        saved.push(save_messages(&mut simulation, group, 1)?);
    }
    apply_faults(&mut simulation, [SENDER].into_iter().chain(second_peer..second_peer + 4).map(Fault::Kill))?;
    simulation.restore_image(0, &image)?;
    let isolation = start_without_network(&mut simulation, 0)?;
    simulation.apply_fault(Fault::RemovePartition(isolation))?;
    apply_faults(&mut simulation, [second_peer, second_peer + 1].map(Fault::Start))?;
    simulation.advance_time(SECOND * 4)?;
    simulation.recover_cluster(second_peer)?;
    (0..).zip(&saved).for_each(|(group, messages)| assert_delivery(&mut simulation, group, messages));
    Ok(())
}

#[test]
fn image_of_a_sole_voter_with_the_final_id_rejoins_the_cluster_that_has_grown() -> TestResult {
    for (seed, start_count) in [(1, 1), (2, 1), (3, 3)] {
        let mut simulation = Simulation::start(RunConfiguration::new(seed, 2, 0))?;
        simulation.wait_until_healthy()?;
        apply_faults(&mut simulation, [Fault::Retire(1)])?;
        simulation.create_successor_secret(&[0])?;
        simulation.advance_time(SECOND * 5)?;
        let version = simulation.query_cluster_status(0)?.unwrap().directory_version;
        let wall_time = simulation.get_wall_time();
        simulation
            .submit_command(0, OperatorCommand::RecoverControllers { accepts_data_loss: true, version, wall_time });
        simulation.advance_time(SECOND * 5)?;
        assert_eq!(simulation.query_cluster_status(0)?.unwrap().controllers.len(), 1);
        let image = simulation.capture_image(0);
        simulation.apply_fault(Fault::Start(0))?;
        (2..=RECEIVER).try_for_each(|_| simulation.add_peer(true).map(drop))?;
        simulation.advance_time(SECOND * 5)?;
        simulation.submit_command(0, OperatorCommand::TrustLogs { version: u64::MAX });
        simulation.wait_until_healthy()?;
        acknowledge_call(&mut simulation, SENDER, Action::Create { members: vec![SENDER, RECEIVER], is_open: true })?;
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        let saved = save_messages(&mut simulation, GROUP, 3)?;
        simulation.restore_image(0, &image)?;
        for _ in 0..start_count {
            simulation.apply_fault(Fault::Kill(0))?;
            let isolation = start_without_network(&mut simulation, 0)?;
            simulation.apply_fault(Fault::RemovePartition(isolation))?;
        }
        simulation.heal_faults()?;
        simulation.wait_until_healthy()?;
        assert_delivery(&mut simulation, GROUP, &saved);
    }
    Ok(())
}

#[test]
fn shards_of_another_cluster_neither_stop_nor_replace_a_shard() -> TestResult {
    let mut other = start_cluster(7, 2, |configuration| configuration.settings.initial_shard_count = 2)?;
    other.apply_fault(Fault::Kill(RECEIVER))?;
    for _ in 0..5 {
        save_messages(&mut other, GROUP, 10)?;
        back_up_cluster(&mut other)?;
    }
    let foreign_image = other.capture_image(0);
    let mut simulation = start_cluster(1, 2, |_| {})?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, GROUP, 10)?;
    let replicas = list_replicas(&simulation);
    let image = simulation.capture_image(replicas[1]).with_shards_of(&foreign_image);
    simulation.restore_image(replicas[1], &image)?;
    apply_faults(&mut simulation, [Fault::Kill(replicas[0]), Fault::Start(replicas[1])])?;
    simulation.advance_time(SECOND * 20)?;
    simulation.check_convergence()
}

#[test]
fn running_member_gets_a_gap_and_every_send_after_each_restore_of_one_backup() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    save_messages(&mut simulation, GROUP, 2)?;
    let images = back_up_cluster(&mut simulation)?;
    let mut received = save_messages(&mut simulation, GROUP, 5)?;
    assert_delivery(&mut simulation, GROUP, &received);
    assert_eq!(list_lost_gaps(&simulation, RECEIVER), []);
    for is_receiver_stopped in [false, true] {
        let (&cursor, _) = received.last_key_value().unwrap();
        apply_faults(&mut simulation, is_receiver_stopped.then_some(Fault::Kill(RECEIVER)))?;
        restore_cluster(&mut simulation, &images)?;
        received = save_messages(&mut simulation, GROUP, 8)?;
        assert_delivery(&mut simulation, GROUP, &received);
        let (&first_sequence, _) = received.first_key_value().unwrap();
        let gaps = Vec::from_iter(list_lost_gaps(&simulation, RECEIVER).into_iter().filter(|gap| gap.1 > cursor));
        assert_eq!((gaps[0].0, gaps[gaps.len() - 1].1), (cursor + 1, first_sequence - 1));
        assert!(first_sequence < 1 << 53);
    }
    Ok(())
}

#[test]
fn running_member_gets_the_messages_of_a_group_that_is_created_again_after_a_restore() -> TestResult {
    const UNDONE_GROUP: GroupNumber = 1;
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let images = back_up_cluster(&mut simulation)?;
    save_messages(&mut simulation, GROUP, 50)?;
    for is_restored in [false, true] {
        if is_restored {
            restore_cluster(&mut simulation, &images)?;
        }
        let create = Action::Create { members: vec![SENDER, RECEIVER], is_open: true };
        simulation.complete_call(SENDER, UNDONE_GROUP, create)?;
        let saved = save_messages(&mut simulation, UNDONE_GROUP, 3)?;
        assert_delivery(&mut simulation, UNDONE_GROUP, &saved);
    }
    let is_join = |observation: &&Observation| matches!(observation, Observation::Joined { group: UNDONE_GROUP, .. });
    assert_eq!(iter_observations(&simulation, RECEIVER).filter(is_join).count(), 2);
    Ok(())
}

#[test]
fn forced_recovery_of_a_shard_gives_out_no_sequence_twice() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
    })?;
    let holders = Vec::from_iter(STORAGE_PEERS.filter(|&peer| simulation.get_counter(peer, "shard_replicas") > 0));
    save_messages(&mut simulation, GROUP, 2)?;
    simulation.advance_time(SECOND)?;
    apply_faults(&mut simulation, [Fault::BackUpDisk(holders[0])])?;
    let lost = save_messages(&mut simulation, GROUP, 5)?;
    assert_delivery(&mut simulation, GROUP, &lost);
    let faults =
        [Fault::Kill(holders[1]), Fault::DamageDisk(holders[0], DiskDamage::RollBack), Fault::Start(holders[0])];
    apply_faults(&mut simulation, faults)?;
    simulation.advance_time(SECOND * 10)?;
    let outage = simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards.remove(0);
    let (shard, epoch, wall_time) = (outage.shard, outage.recoverable_epoch.unwrap(), simulation.get_wall_time());
    simulation.submit_command(SENDER, OperatorCommand::RecoverShard { shard, epoch, wall_time });
    simulation.advance_time(SECOND * 5)?;
    let saved = save_messages(&mut simulation, GROUP, 8)?;
    assert_delivery(&mut simulation, GROUP, &saved);
    assert_eq!(list_lost_gaps(&simulation, RECEIVER), [(8, saved.first_key_value().unwrap().0 - 1)]);
    // Later failovers skip nothing.
    apply_faults(&mut simulation, [Fault::Start(holders[1])])?;
    back_up_cluster(&mut simulation)?;
    assert!(save_messages(&mut simulation, GROUP, 1)?.contains_key(&(saved.last_key_value().unwrap().0 + 1)));
    Ok(())
}

/// Restores a backup that has a backlog, which the undone history has purged. A peer of that history returns and leads.
#[test]
fn disk_that_returns_after_a_restore_keeps_the_restored_backlog() -> TestResult {
    for restart_count in [0, 70] {
        let mut simulation = start_cluster(1, 2, |configuration| configuration.storage_size_shift = 11)?;
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        let mut saved = save_messages(&mut simulation, GROUP, 50)?;
        let images = back_up_cluster(&mut simulation)?;
        save_messages(&mut simulation, GROUP, 50)?;
        acknowledge_call(&mut simulation, SENDER, Action::Purge { is_operator: false })?;
        save_messages(&mut simulation, GROUP, 200)?;
        simulation.advance_time(SECOND * 30)?;
        let undone_image = simulation.capture_image(0);
        restore_cluster(&mut simulation, &images)?;
        saved.extend(save_messages(&mut simulation, GROUP, 50)?);
        simulation.apply_fault(Fault::Kill(0))?;
        for _ in 0..restart_count {
            let primary = simulation.find_primary(GROUP).unwrap();
            apply_faults(
                &mut simulation,
                [Fault::Kill(primary)].into_iter().chain((primary != 0).then_some(Fault::Start(primary))),
            )?;
            simulation.advance_time(SECOND * 4)?;
        }
        simulation.restore_image(0, &undone_image)?;
        simulation.apply_fault(Fault::Start(0))?;
        // The others then copy the backlog from the peer that has returned.
        for peer in STORAGE_PEERS.skip(1) {
            simulation.advance_time(SECOND * 20)?;
            apply_faults(&mut simulation, [Fault::DamageDisk(peer, DiskDamage::Erase), Fault::Start(peer)])?;
        }
        assert_delivery(&mut simulation, GROUP, &saved);
    }
    Ok(())
}

#[test]
fn peer_that_returns_with_the_halves_of_a_restored_shard_gets_its_replica() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.settings.peers_per_shard = 3)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    let saved = save_messages(&mut simulation, GROUP, 5)?;
    let images = back_up_cluster(&mut simulation)?;
    let late_peer = simulation.add_peer(true)?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(simulation.find_newest_directory().unwrap().shard_count(), 2);
    let undone_image = simulation.capture_image(0);
    simulation.apply_fault(Fault::Retire(late_peer))?;
    restore_cluster(&mut simulation, &images)?;
    assert_eq!(simulation.find_newest_directory().unwrap().shard_count(), 1);
    simulation.restore_image(0, &undone_image)?;
    simulation.heal_faults()?;
    simulation.wait_until_healthy()?;
    assert_delivery(&mut simulation, GROUP, &saved);
    Ok(())
}

#[test]
fn controller_log_that_a_restore_has_undone_does_not_block_the_next_start() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let images = back_up_cluster(&mut simulation)?;
    (0..4).try_for_each(|_| back_up_cluster(&mut simulation).map(drop))?;
    let undone_image = simulation.capture_image(0);
    restore_cluster(&mut simulation, &images)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Kill))?;
    simulation.restore_image(0, &undone_image)?;
    simulation.heal_faults()?;
    simulation.wait_until_healthy()
}

#[test]
fn image_of_the_founder_alone_finds_a_cluster_that_no_longer_contacts_it() -> TestResult {
    let mut simulation = Simulation::start(RunConfiguration::new(1, 1, 0))?;
    let image = simulation.capture_image(0);
    simulation.apply_fault(Fault::Start(0))?;
    (1..10).try_for_each(|_| simulation.add_peer(true).map(drop))?;
    simulation.wait_until_healthy()?;
    simulation.restore_image(0, &image)?;
    simulation.advance_time(SECOND * 60)?;
    start_without_network(&mut simulation, 0)?;
    simulation.advance_time(SECOND * 60)?;
    simulation.check_convergence()
}

#[test]
fn only_replica_refuses_after_a_rollback_within_its_epoch_until_an_operator_accepts_the_loss() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
    })?;
    let replica = simulation.find_primary(GROUP).unwrap();
    simulation.apply_fault(Fault::BackUpDisk(replica))?;
    save_messages(&mut simulation, GROUP, 3)?;
    simulation.advance_time(MILLISECOND * 200)?;
    apply_faults(&mut simulation, [Fault::DamageDisk(replica, DiskDamage::RollBack), Fault::Start(replica)])?;
    simulation.advance_time(SECOND * 10)?;
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shard_count, 1);
    simulation.accept_loss(SENDER)?;
    let saved = save_messages(&mut simulation, GROUP, 3)?;
    assert_delivery(&mut simulation, GROUP, &saved);
    Ok(())
}

#[test]
fn sends_before_the_recovery_of_restored_nodes_get_new_sequences_and_are_delivered() -> TestResult {
    for (is_receiver_stopped, send_count) in [(false, 3), (false, 8), (true, 3), (true, 8)] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        simulation.apply_fault(Fault::Kill(SENDER))?;
        let images = back_up_cluster(&mut simulation)?;
        let sender_image = simulation.capture_image(SENDER);
        simulation.apply_fault(Fault::Start(SENDER))?;
        simulation.advance_time(SECOND * 2)?;
        let undone = save_messages(&mut simulation, GROUP, 5)?;
        assert_delivery(&mut simulation, GROUP, &undone);
        // No peer that the restored nodes can reach knows of the undone history.
        let isolation = Partition { is_symmetric: true, ..block_links(RECEIVER, 0..16) };
        apply_faults(&mut simulation, is_receiver_stopped.then_some(Fault::Kill(RECEIVER)))?;
        simulation.apply_fault(Fault::AddPartition(isolation.clone()))?;
        let mut images = images.iter().chain([&sender_image]).enumerate();
        images.try_for_each(|(peer, image)| simulation.restore_image(peer, image))?;
        apply_faults(&mut simulation, (0..=SENDER).map(Fault::Start))?;
        simulation.advance_time(SECOND * 10)?;
        let saved = save_messages(&mut simulation, GROUP, send_count)?;
        simulation.apply_fault(Fault::RemovePartition(isolation))?;
        simulation.advance_time(SECOND * 10)?;
        simulation.recover_cluster(0)?;
        let later = save_messages(&mut simulation, GROUP, 1)?;
        assert_delivery(&mut simulation, GROUP, &later);
        assert!(saved.keys().next() > undone.keys().next_back());
        assert_delivery(&mut simulation, GROUP, &saved);
    }
    Ok(())
}

#[test]
fn sends_through_images_of_running_nodes_get_new_sequences_and_are_delivered_without_a_recovery() -> TestResult {
    for (is_receiver_stopped, send_count) in [(false, 3), (false, 8), (true, 3), (true, 8)] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        let kept = save_messages(&mut simulation, GROUP, 2)?;
        simulation.advance_time(SECOND * 5)?;
        apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::BackUpDisk))?;
        let undone = save_messages(&mut simulation, GROUP, 5)?;
        assert_delivery(&mut simulation, GROUP, &undone);
        apply_faults(&mut simulation, is_receiver_stopped.then_some(Fault::Kill(RECEIVER)))?;
        apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::DamageDisk(peer, DiskDamage::RollBack)))?;
        apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Start))?;
        simulation.advance_time(SECOND * 10)?;
        let mut saved = save_messages(&mut simulation, GROUP, send_count)?;
        simulation.apply_fault(Fault::Start(RECEIVER))?;
        simulation.advance_time(SECOND * 10)?;
        saved.extend(save_messages(&mut simulation, GROUP, 3)?);
        simulation.advance_time(SECOND * 10)?;
        assert!(saved.keys().next() > undone.keys().next_back());
        assert_delivery(&mut simulation, GROUP, &saved);
        assert!(list_lost_gaps(&simulation, RECEIVER).iter().all(|(first, _)| !kept.contains_key(first)));
    }
    Ok(())
}

#[test]
fn peer_that_is_paused_through_a_forced_recovery_and_its_decommission_gets_no_later_message() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    simulation.apply_fault(Fault::Pause(RECEIVER))?;
    simulation.create_successor_secret(&Vec::from_iter(0..=SENDER))?;
    simulation.accept_loss(0)?;
    let peer_id = simulation.get_peer_id(RECEIVER);
    simulation.submit_command(0, OperatorCommand::Decommission { peer_id });
    simulation.advance_time(SECOND * 20)?;
    simulation.apply_fault(Fault::Resume(RECEIVER))?;
    for has_secret in [false, true] {
        simulation.distribute_secret(has_secret.then_some(RECEIVER).as_slice())?;
        save_messages(&mut simulation, GROUP, 1)?;
        simulation.advance_time(SECOND * 30)?;
        assert_eq!(simulation.find_newest_directory().unwrap().find_index(&peer_id).is_some(), has_secret);
    }
    assert!(!iter_observations(&simulation, RECEIVER).any(|next| matches!(next, Observation::Message { .. })));
    Ok(())
}

#[test]
fn only_replica_acknowledges_no_send_whose_rollback_would_go_unnoticed() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1);
    })?;
    let replica = simulation.find_primary(GROUP).unwrap();
    simulation.advance_time(SECOND * 5)?;
    let partition = Partition { is_symmetric: true, ..block_links(replica, (0..16).filter(|&peer| peer != SENDER)) };
    let sender_partition =
        Partition { is_symmetric: true, ..block_links(SENDER, (0..16).filter(|&peer| peer != replica)) };
    let faults = [Fault::BackUpDisk(replica), Fault::AddPartition(partition), Fault::AddPartition(sender_partition)];
    apply_faults(&mut simulation, faults)?;
    let send = simulation.create_send(SENDER, 1000, false);
    let result = simulation.complete_call(SENDER, GROUP, send)?;
    assert!(!matches!(result, CallResult::Acknowledged(_)), "{result:?}");
    simulation.apply_fault(Fault::DamageDisk(replica, DiskDamage::RollBack))?;
    simulation.check_convergence()
}

#[test]
fn paused_storage_peers_that_a_recovery_has_dropped_count_again_after_their_return() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    apply_faults(&mut simulation, (2..5).map(Fault::Pause))?;
    simulation.advance_time(SECOND * 5)?;
    simulation.recover_cluster(0)?;
    assert_eq!(simulation.find_newest_directory().unwrap().get_replica_target(), 2);
    apply_faults(&mut simulation, (2..5).map(Fault::Resume))?;
    simulation.advance_time(SECOND * 60)?;
    assert_eq!(simulation.find_newest_directory().unwrap().get_replica_target(), 5);
    simulation.apply_fault(Fault::Kill(0))?;
    save_message(&mut simulation)
}

#[test]
fn forced_recovery_continues_from_the_best_log_of_the_replaced_replicas() -> TestResult {
    for do_members_return_empty in [false, true] {
        let mut simulation = start_cluster(1, 2, |configuration| {
            (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
        })?;
        let mut running_peers = Vec::from_iter(STORAGE_PEERS);
        running_peers.extend([simulation.add_peer(true)?, simulation.add_peer(true)?]);
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        let (mut saved, mut killed_peers) = (Messages::new(), Vec::new());
        for (message_count, kill_count) in [(3, 1), (3, 1), (0, 2)] {
            simulation.advance_time(SECOND * 30)?;
            saved.extend(save_messages(&mut simulation, GROUP, message_count)?);
            let holders = running_peers.extract_if(.., |peer| simulation.get_counter(*peer, "shard_replicas") > 0);
            let holders = Vec::from_iter(holders.take(kill_count));
            apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill))?;
            killed_peers.extend(holders);
        }
        for &member in killed_peers[2..].iter().filter(|_| do_members_return_empty) {
            apply_faults(&mut simulation, [Fault::DamageDisk(member, DiskDamage::Erase), Fault::Start(member)])?;
        }
        for &replaced_peer in &killed_peers[..2] {
            simulation.apply_fault(Fault::Start(replaced_peer))?;
            simulation.advance_time(SECOND * 15)?;
        }
        let outage = simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards.remove(0);
        assert!(outage.may_lose_data && outage.recoverable_epoch.is_some(), "{outage:?}");
        simulation.accept_loss(SENDER)?;
        simulation.apply_fault(Fault::Start(RECEIVER))?;
        assert_delivery(&mut simulation, GROUP, &saved);
    }
    Ok(())
}
