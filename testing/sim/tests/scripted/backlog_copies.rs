//! What it costs to move a backlog: to a returning replica, to a new one, under load, and where it does not fit.

use std::time::Duration;

use listcast_directory::control::OperatorCommand;
use listcast_group::{DEFAULT_TIMEOUT, GapReason, Response};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, Observation, PeerNumber};
use listcast_sim::{DiskCondition, DiskDamage, Fault, RunConfiguration, Simulation};
use listcast_storage::FileFault;

use crate::support::*;

const PAYLOAD_BYTES: usize = 4096;

/// Starts a cluster whose `RECEIVER` is offline and owed `message_count` messages.
fn start_with_backlog(message_count: usize, adjust: fn(&mut RunConfiguration)) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(1, 2, adjust)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    extend_backlog(&mut simulation, message_count)?;
    Ok(simulation)
}

fn extend_backlog(simulation: &mut Simulation, message_count: usize) -> TestResult {
    (0..message_count).try_for_each(|_| {
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
        acknowledge_call(simulation, SENDER, send)
    })
}

fn get_copied_bytes(simulation: &Simulation, peer: PeerNumber) -> usize {
    simulation.get_counter(peer, "shard_received_copy_bytes") as usize
}

/// Adds `count` storage peers. Returns the storage peers with a replica, and those without.
fn add_storage_peers(
    simulation: &mut Simulation,
    count: usize,
) -> Result<(Vec<PeerNumber>, Vec<PeerNumber>), Violation> {
    let added_peers = (0..count).map(|_| simulation.add_peer(true)).collect::<Result<Vec<_>, _>>()?;
    simulation.advance_time(SECOND * 10)?;
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().moving_shard_count, 0);
    Ok(STORAGE_PEERS.chain(added_peers).partition(|peer| simulation.get_counter(*peer, "shard_replicas") > 0))
}

fn offer_sends(simulation: &mut Simulation, interval: Duration, duration: Duration) -> TestResult {
    for _ in 0..duration.as_micros() / interval.as_micros() {
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
        simulation.start_call(SENDER, GROUP, send, DEFAULT_TIMEOUT).unwrap();
        simulation.advance_time(interval)?;
    }
    Ok(())
}

#[test]
fn returning_replica_receives_at_most_twice_what_it_missed() -> TestResult {
    // The first returns to the log's tail, and the second needs a snapshot.
    for missed_count in [10, 700] {
        let mut simulation = start_with_backlog(4000, |_| {})?;
        let backup = list_replicas(&simulation)[1];
        simulation.advance_time(SECOND)?;
        simulation.apply_fault(Fault::Kill(backup))?;
        extend_backlog(&mut simulation, missed_count)?;
        simulation.advance_time(SECOND * 20)?;
        simulation.apply_fault(Fault::Start(backup))?;
        simulation.advance_time(SECOND * 5)?;
        assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().under_replicated_shard_count, 0);
        assert_eq!(simulation.get_counter(backup, "shard_installed_copy_count"), u64::from(missed_count > 10));
        assert!(get_copied_bytes(&simulation, backup) <= 2 * missed_count * PAYLOAD_BYTES);
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn uncommitted_tail_costs_neither_the_backlog_nor_the_unchanged_groups() -> TestResult {
    const GROUP_COUNT: usize = 2000;
    let mut simulation = start_with_backlog(1000, |_| {})?;
    for group in 1..=GROUP_COUNT {
        simulation.complete_call(SENDER, group, Action::Create { members: (0..RECEIVER).collect(), is_open: true })?;
    }
    simulation.advance_time(SECOND * 20)?;
    let primary = list_replicas(&simulation)[0];
    let partition = block_links(primary, 0..=SENDER);
    simulation.apply_fault(Fault::AddPartition(partition.clone()))?;
    start_sends(&mut simulation, 3);
    simulation.advance_time(SECOND * 20)?;
    save_message(&mut simulation)?;
    simulation.apply_fault(Fault::RemovePartition(partition))?;
    simulation.advance_time(SECOND * 20)?;
    assert_eq!(simulation.get_counter(primary, "shard_installed_copy_count"), 1);
    assert!(get_copied_bytes(&simulation, primary) < 20 * GROUP_COUNT, "{}", get_copied_bytes(&simulation, primary));
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    assert!(simulation.wait_until(SECOND * 20, |simulation| count_messages(simulation, RECEIVER) > 1000)?);
    Ok(())
}

#[test]
fn replica_that_returns_to_a_nearly_full_disk_needs_no_second_copy() -> TestResult {
    let mut simulation = start_with_backlog(3000, |_| {})?;
    let primary = list_replicas(&simulation)[0];
    apply_faults(&mut simulation, [Fault::SetQuota(primary, 24 << 20), Fault::Kill(primary)])?;
    extend_backlog(&mut simulation, 700)?;
    simulation.apply_fault(Fault::Start(primary))?;
    let is_full = |simulation: &Simulation| simulation.get_counter(primary, "storage_full") > 0;
    assert!(!simulation.wait_until(SECOND * 10, is_full)?);
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().under_replicated_shard_count, 0);
    simulation.check_convergence()
}

#[test]
fn backlog_survives_the_replacement_of_a_disk_every_three_seconds() -> TestResult {
    // One uplink would copy the backlog in 4 s.
    let mut simulation = start_with_backlog(1000, |configuration| configuration.uplink_bytes_per_second = 1_000_000)?;
    for peer in STORAGE_PEERS.cycle().take(15) {
        apply_faults(&mut simulation, [Fault::DamageDisk(peer, DiskDamage::Erase), Fault::Start(peer)])?;
        simulation.advance_time(SECOND * 3)?;
    }
    simulation.check_convergence()
}

/// Stops all holders faster than their backlog is copied. Returns the only one that keeps its disk.
fn stop_all_holders() -> Result<(Simulation, PeerNumber), Violation> {
    stop_all_holders_after(|_| Ok(()))
}

fn stop_all_holders_after(prepare: fn(&mut Simulation) -> TestResult) -> Result<(Simulation, PeerNumber), Violation> {
    let mut simulation = start_with_backlog(3000, |configuration| configuration.uplink_bytes_per_second = 250_000)?;
    prepare(&mut simulation)?;
    let (holders, others) = add_storage_peers(&mut simulation, 5)?;
    for &holder in &holders {
        simulation.apply_fault(Fault::Drain(holder))?;
        simulation.advance_time(SECOND * 3)?;
    }
    apply_faults(&mut simulation, holders[1..].iter().map(|peer| Fault::Retire(*peer)))?;
    save_message(&mut simulation)?;
    assert!(others.iter().all(|peer| get_copied_bytes(&simulation, *peer) < 2000 * PAYLOAD_BYTES));
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().under_replicated_shard_count, 1);
    Ok((simulation, holders[0]))
}

#[test]
fn backlog_that_no_live_peer_has_is_reported_until_an_operator_gives_it_up() -> TestResult {
    let (mut simulation, _) = stop_all_holders()?;
    simulation.advance_time(SECOND * 100)?;
    let outage = simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards.remove(0);
    assert!(outage.may_lose_data && outage.awaited_peers.len() == 5, "{outage:?}");
    let epoch = outage.recoverable_epoch.unwrap();
    simulation.submit_command(
        SENDER,
        OperatorCommand::RecoverShard { shard: outage.shard, epoch, wall_time: simulation.get_wall_time() },
    );
    simulation.advance_time(SECOND * 20)?;
    let status = simulation.query_cluster_status(SENDER)?.unwrap();
    assert_eq!((status.unavailable_shard_count, status.under_replicated_shard_count), (0, 0));
    let keyed_send = simulation.create_send(SENDER, 100, true);
    acknowledge_call(&mut simulation, SENDER, keyed_send)?;

    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.advance_time(SECOND * 100)?;
    let (mut next_sequence, mut lost_count) = (1, 0);
    for record in simulation.get_history().records.iter().filter(|record| record.peer == RECEIVER) {
        let (first, last) = match record.observation {
            Observation::Message { sequence, .. } => (sequence, sequence),
            Observation::Gap { first_sequence, last_sequence, reason, .. } => {
                assert_eq!(reason, GapReason::Lost);
                lost_count += last_sequence + 1 - first_sequence;
                (first_sequence, last_sequence)
            }
            _ => continue,
        };
        assert_eq!(first, std::mem::replace(&mut next_sequence, last + 1));
    }
    assert_eq!(next_sequence, 3003);
    assert!((1..3000).contains(&lost_count), "{lost_count} messages were lost");
    Ok(())
}

#[test]
fn deleted_name_whose_row_an_operator_gave_up_reuses_no_sequence() -> TestResult {
    const GROUPS: std::ops::Range<usize> = 1..17;
    const CREATE: Action = Action::Create { members: Vec::new(), is_open: true };
    let (mut simulation, _) = stop_all_holders_after(|simulation| {
        for group in GROUPS {
            for action in [CREATE, simulation.create_send(SENDER, 100, false), Action::Delete] {
                simulation.complete_call(SENDER, group, action)?;
            }
        }
        extend_backlog(simulation, 700)
    })?;
    simulation.advance_time(SECOND * 100)?;
    let outage = simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards.remove(0);
    let (epoch, wall_time) = (outage.recoverable_epoch.unwrap(), simulation.get_wall_time());
    simulation.submit_command(SENDER, OperatorCommand::RecoverShard { shard: outage.shard, epoch, wall_time });
    simulation.advance_time(SECOND * 20)?;
    for group in GROUPS {
        let result = simulation.complete_call(SENDER, group, CREATE)?;
        assert!(matches!(result, CallResult::Acknowledged(Response::Created { first_sequence: 2.. })), "{result:?}");
    }
    Ok(())
}

#[test]
fn forced_recovery_ends_only_after_it_has_given_up_the_missing_backlog() -> TestResult {
    let (mut simulation, _) = stop_all_holders()?;
    simulation.accept_loss(SENDER)?;
    simulation.advance_time(SECOND * 100)?;
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards, []);
    Ok(())
}

/// Returns whether the controllers have removed `peer`.
fn try_decommission(simulation: &mut Simulation, peer: PeerNumber) -> Result<bool, Violation> {
    let peer_id = simulation.get_peer_id(peer);
    simulation.submit_command(SENDER, OperatorCommand::Decommission { peer_id });
    simulation.advance_time(SECOND * 3)?;
    Ok(simulation.find_newest_directory().unwrap().find_index(&peer_id).is_none())
}

fn assert_backlog_is_delivered(simulation: &mut Simulation, message_count: usize) -> TestResult {
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    assert!(simulation.wait_until(SECOND * 400, |simulation| count_messages(simulation, RECEIVER) >= message_count)?);
    Ok(())
}

#[test]
fn former_member_with_the_last_copy_is_not_decommissioned() -> TestResult {
    let (mut simulation, holder) = stop_all_holders()?;
    assert!(!try_decommission(&mut simulation, holder)?);
    simulation.apply_fault(Fault::Start(holder))?;
    assert_backlog_is_delivered(&mut simulation, 3001)
}

#[test]
fn member_with_the_only_log_is_not_decommissioned_for_one_with_an_empty_disk() -> TestResult {
    let mut simulation = start_with_backlog(10, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
    })?;
    let holders = add_storage_peers(&mut simulation, 0)?.0;
    let faults = [Fault::Kill(holders[0]), Fault::DamageDisk(holders[1], DiskDamage::Erase), Fault::Start(holders[1])];
    apply_faults(&mut simulation, faults)?;
    simulation.advance_time(SECOND * 10)?;
    assert!(!try_decommission(&mut simulation, holders[0])?);
    assert!(try_decommission(&mut simulation, RECEIVER)?);
    Ok(())
}

#[test]
fn accepted_loss_spares_the_backlog_of_a_holder_that_has_just_returned() -> TestResult {
    let (mut simulation, holder) = stop_all_holders()?;
    simulation.advance_time(SECOND * 100)?;
    let outage = simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards.remove(0);
    let command = OperatorCommand::RecoverShard {
        shard: outage.shard,
        epoch: outage.recoverable_epoch.unwrap(),
        wall_time: simulation.get_wall_time(),
    };
    simulation.apply_fault(Fault::Start(holder))?;
    simulation.submit_command(SENDER, command);
    simulation.advance_time(SECOND * 3)?;
    for _ in 0..60 {
        assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards, []);
        simulation.advance_time(SECOND)?;
    }
    // The consent does not extend to a later absence.
    simulation.apply_fault(Fault::Kill(holder))?;
    simulation.advance_time(SECOND * 60)?;
    simulation.apply_fault(Fault::Start(holder))?;
    assert_backlog_is_delivered(&mut simulation, 3001)
}

#[test]
fn replaced_holder_supplies_the_backlog_after_its_successors_have_lost_it() -> TestResult {
    let mut simulation = start_with_backlog(400, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
        configuration.uplink_bytes_per_second = 100_000;
    })?;
    add_storage_peers(&mut simulation, 3)?;
    let list_holders = |simulation: &Simulation| {
        let peers = STORAGE_PEERS.chain(RECEIVER + 1..RECEIVER + 4);
        Vec::from_iter(peers.filter(|peer| simulation.get_counter(*peer, "shard_groups") > 0))
    };
    simulation.advance_time(SECOND * 100)?;
    let replaced = list_holders(&simulation)[0];
    simulation.apply_fault(Fault::Kill(replaced))?;
    simulation.advance_time(SECOND * 100)?;
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().moving_shard_count, 0);
    for successor in list_holders(&simulation) {
        simulation.apply_fault(Fault::Retire(successor))?;
        simulation.advance_time(SECOND * 3)?;
    }
    simulation.advance_time(SECOND * 60)?;
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shard_count, 1);
    simulation.apply_fault(Fault::Start(replaced))?;
    simulation.advance_time(SECOND * 60)?;
    assert_backlog_is_delivered(&mut simulation, 400)
}

#[test]
fn former_member_supplies_the_backlog_that_no_member_has() -> TestResult {
    let (mut simulation, holder) = stop_all_holders()?;
    simulation.apply_fault(Fault::Start(holder))?;
    simulation.advance_time(SECOND * 300)?;
    simulation.check_convergence()
}

#[test]
fn deposed_primary_with_an_uncommitted_tail_supplies_the_backlog_that_no_member_has() -> TestResult {
    let mut simulation = start_with_backlog(400, |configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
        configuration.uplink_bytes_per_second = 100_000;
    })?;
    let primary = list_replicas(&simulation)[0];
    let backup = add_storage_peers(&mut simulation, 0)?.0.into_iter().find(|peer| *peer != primary).unwrap();
    simulation.apply_fault(Fault::AddPartition(block_links(primary, 0..=SENDER)))?;
    save_message(&mut simulation)?;
    simulation.apply_fault(Fault::DamageDisk(backup, DiskDamage::Erase))?;
    save_message(&mut simulation)?;
    simulation.check_convergence()
}

/// Returns a cluster and its backup that has just restarted on an empty disk. One uplink copies the backlog in 1.7 s.
fn start_copy() -> Result<(Simulation, PeerNumber), Violation> {
    let mut simulation = start_with_backlog(8000, |configuration| configuration.uplink_bytes_per_second = 20_000_000)?;
    // The admission of the controllers' leader would wait for an election, whose duration is random.
    let leader = simulation.find_controller_leader();
    let learner = list_replicas(&simulation)[1..].iter().copied().find(|&peer| Some(peer) != leader).unwrap();
    apply_faults(&mut simulation, [Fault::DamageDisk(learner, DiskDamage::Erase), Fault::Start(learner)])?;
    Ok((simulation, learner))
}

#[test]
fn copy_ends_while_sends_saturate_the_primary() -> TestResult {
    for condition in [DiskCondition::Healthy, DiskCondition::Stalled] {
        let (mut simulation, learner) = start_copy()?;
        simulation.schedule_fault(SECOND / 2, Fault::SetDiskCondition(learner, condition));
        let primary = list_replicas(&simulation)[0];
        let initial_count = simulation.get_counter(primary, "shard_send_count");
        // With four followers, one send per millisecond needs 82% of the primary's uplink.
        offer_sends(&mut simulation, MILLISECOND / 2, SECOND * 4)?;
        assert!(condition == DiskCondition::Stalled || get_copied_bytes(&simulation, learner) >= 8000 * PAYLOAD_BYTES);
        let send_count = simulation.get_counter(primary, "shard_send_count") - initial_count;
        assert!(send_count > 4 * 800, "{condition:?}: {send_count} sends");
    }
    Ok(())
}

#[test]
fn copy_delays_no_send_of_a_shard_with_spare_capacity() -> TestResult {
    for condition in [DiskCondition::Healthy, DiskCondition::Slow] {
        let (mut simulation, learner) = start_copy()?;
        simulation.apply_fault(Fault::SetDiskCondition(learner, condition))?;
        let first_index = simulation.get_history().calls.len();
        offer_sends(&mut simulation, SECOND / 400, SECOND * 5)?;
        simulation.advance_time(SECOND)?;
        for call in &simulation.get_history().calls[first_index..] {
            assert!(call.get_response().is_some(), "{call}");
            assert!(call.get_end().unwrap().time - call.get_start().time < MILLISECOND * 100, "{condition:?}: {call}");
        }
    }
    Ok(())
}

#[test]
fn backlog_is_copied_only_to_where_it_fits_and_then_stays() -> TestResult {
    for (spare_quota_bytes, expected_copy_count) in [(8 << 20, 0), (64 << 20, 3)] {
        let mut simulation = start_with_backlog(2200, |_| {})?;
        let (holders, others) = add_storage_peers(&mut simulation, 3)?;
        apply_faults(&mut simulation, others.iter().map(|peer| Fault::SetQuota(*peer, spare_quota_bytes)))?;
        apply_faults(&mut simulation, holders.iter().map(|peer| Fault::SetQuota(*peer, 8 << 20)))?;
        let count_copies = |simulation: &Simulation| -> u64 {
            holders.iter().chain(&others).map(|peer| simulation.get_counter(*peer, "shard_installed_copy_count")).sum()
        };
        let initial_count = count_copies(&simulation);
        simulation.advance_time(SECOND * 200)?;
        assert_eq!(count_copies(&simulation) - initial_count, expected_copy_count);
        let status = simulation.query_cluster_status(SENDER)?.unwrap();
        assert_eq!((status.unavailable_shard_count, status.under_replicated_shard_count), (0, 0));
        simulation.apply_fault(Fault::Start(RECEIVER))?;
        simulation.advance_time(SECOND * 20)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn group_that_has_its_share_of_equal_disks_causes_no_endless_copies() -> TestResult {
    let mut simulation = start_with_backlog(0, |_| {})?;
    let (holders, others) = add_storage_peers(&mut simulation, 3)?;
    let peers = [holders, others].concat();
    apply_faults(&mut simulation, peers.iter().map(|peer| Fault::SetQuota(*peer, 8 << 20)))?;
    offer_sends(&mut simulation, MILLISECOND * 2, SECOND * 5)?;
    let mut count_copies = || {
        simulation.advance_time(SECOND * 30)?;
        assert!(peers.iter().any(|peer| simulation.get_counter(*peer, "storage_full") > 0));
        Ok(peers.iter().map(|peer| simulation.get_counter(*peer, "shard_installed_copy_count")).sum::<u64>())
    };
    assert_eq!(count_copies()?, count_copies()?);
    Ok(())
}

#[test]
fn decommissioning_every_holder_waits_for_copies_of_the_backlog() -> TestResult {
    let mut simulation = start_with_backlog(4000, |configuration| configuration.uplink_bytes_per_second = 2_000_000)?;
    let holders = add_storage_peers(&mut simulation, 5)?.0;
    for holder in holders {
        let peer_id = simulation.get_peer_id(holder);
        // The simulator reports the exit of a decommissioned process as a violation.
        let exit = (0..3000).find_map(|_| {
            simulation.submit_command(SENDER, OperatorCommand::Decommission { peer_id });
            simulation.advance_time(MILLISECOND * 50).err()
        });
        assert!(exit.as_ref().is_some_and(|exit| exit.details.contains("has been decommissioned")), "{exit:?}");
        simulation.apply_fault(Fault::Kill(holder))?;
    }
    simulation.advance_time(SECOND * 60)?;
    let status = simulation.query_cluster_status(SENDER)?.unwrap();
    assert_eq!((status.unavailable_shard_count, status.under_replicated_shard_count), (0, 0), "{status:?}");
    Ok(())
}

#[test]
fn paused_holder_is_not_decommissioned_while_the_recovery_of_its_shard_needs_it() -> TestResult {
    let adjustments: [fn(&mut RunConfiguration); 2] = [
        |configuration| (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2),
        |configuration| (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 2),
    ];
    for adjust in adjustments {
        let mut simulation = start_with_backlog(1, adjust)?;
        let holders = add_storage_peers(&mut simulation, 0)?.0;
        let primary = list_replicas(&simulation)[0];
        simulation.apply_fault(Fault::Pause(primary))?;
        simulation.schedule_fault(SECOND * 20, Fault::Resume(primary));
        simulation.decommission_peer(holders.into_iter().find(|peer| *peer != primary).unwrap())?;
        simulation.decommission_peer(primary)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn uncommitted_rows_that_one_disk_has_lost_block_no_shard() -> TestResult {
    for seed in 1..=8 {
        let mut simulation = start_cluster(seed, 2, |configuration| configuration.storage_size_shift = 14)?;
        let primary = list_replicas(&simulation)[0];
        save_message(&mut simulation)?;
        let partition = block_links(primary, STORAGE_PEERS);
        simulation.apply_fault(Fault::AddPartition(partition.clone()))?;
        start_sends(&mut simulation, 3);
        simulation.advance_time(MILLISECOND * 100)?;
        simulation.apply_fault(Fault::DamageFiles(primary, FileFault::LostWrite))?;
        apply_faults(
            &mut simulation,
            [Fault::Kill(primary), Fault::RemovePartition(partition), Fault::Start(primary)],
        )?;
        simulation.advance_time(SECOND * 20)?;
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn drain_of_a_peer_without_a_role_waits_until_the_controllers_can_give_it_none() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.settings.peers_per_shard = 100)?;
    add_storage_peers(&mut simulation, 3)?;
    let peer = simulation.add_peer(true)?;
    simulation.wait_until_healthy()?;
    let directory = simulation.find_newest_directory().unwrap();
    assert!(!directory.controllers().contains(&directory.find_index(&simulation.get_peer_id(peer)).unwrap()));
    assert_eq!(simulation.get_counter(peer, "shard_replicas"), 0);
    simulation.apply_fault(Fault::SetDelay(peer, MILLISECOND * 200))?;
    assert!(simulation.evacuate_peers(&[peer], MILLISECOND * 100)?.is_empty());
    assert_eq!(simulation.evacuate_peers(&[peer], SECOND * 10)?, [peer]);
    Ok(())
}

#[test]
fn substitute_keeps_its_margin_while_the_returned_holder_catches_up() -> TestResult {
    const QUOTA_BYTES: u64 = 16 << 20;
    let mut simulation = start_with_backlog(4000, |configuration| {
        configuration.storage_size_shift = 8;
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 2)
    })?;
    let is_replica = |peer: &PeerNumber| simulation.get_counter(*peer, "shard_replicas") > 0;
    let (replicas, substitutes): (Vec<_>, Vec<_>) = list_replicas(&simulation).into_iter().partition(is_replica);
    apply_faults(&mut simulation, substitutes.iter().map(|peer| Fault::SetQuota(*peer, QUOTA_BYTES / 2)))?;
    simulation.apply_fault(Fault::Kill(replicas[1]))?;
    simulation.advance_time(SECOND * 30)?;
    apply_faults(&mut simulation, substitutes.iter().map(|peer| Fault::SetQuota(*peer, QUOTA_BYTES)))?;
    simulation.advance_time(SECOND * 5)?;
    let sum_copied_bytes =
        |simulation: &Simulation| -> usize { substitutes.iter().map(|peer| get_copied_bytes(simulation, *peer)).sum() };
    let copied_bytes = sum_copied_bytes(&simulation);
    assert!(copied_bytes as u64 > QUOTA_BYTES / 4 * 3, "{copied_bytes} bytes are copied");
    // The holder has to fetch the whole backlog over a slow link, and the last rows wait 10 s for its own margin.
    simulation.apply_fault(Fault::DamageDisk(replicas[1], DiskDamage::Erase))?;
    simulation.apply_fault(Fault::SetDelay(replicas[1], MILLISECOND * 100))?;
    simulation.apply_fault(Fault::Start(replicas[1]))?;
    assert!(simulation.wait_until(SECOND * 20, |next| get_copied_bytes(next, replicas[1]) > 1 << 20)?);
    let backlog_bytes = simulation.get_segment_bytes(replicas[0]);
    simulation.apply_fault(Fault::SetQuota(replicas[1], backlog_bytes + backlog_bytes / 32))?;
    simulation.advance_time(SECOND * 60)?;
    assert_eq!(sum_copied_bytes(&simulation), copied_bytes);
    simulation.check_convergence()
}

#[test]
fn copy_to_a_slow_disk_does_not_delay_the_log() -> TestResult {
    const SYNC_LATENCY: Duration = Duration::from_millis(1100);
    let mut simulation = start_with_backlog(0, |configuration| configuration.storage_size_shift = 8)?;
    let replicas = list_replicas(&simulation);
    simulation.apply_fault(Fault::Kill(replicas[1]))?;
    extend_backlog(&mut simulation, 12_000)?;
    simulation.apply_fault(Fault::Kill(replicas[2]))?;
    simulation.apply_fault(Fault::SetDiskCondition(replicas[1], DiskCondition::Delayed(SYNC_LATENCY)))?;
    simulation.apply_fault(Fault::Start(replicas[1]))?;
    simulation.advance_time(SECOND * 8)?;
    simulation.apply_fault(Fault::Kill(replicas[3]))?;
    simulation.advance_time(SECOND * 10)?;
    let copied_bytes = get_copied_bytes(&simulation, replicas[1]);
    for _ in 0..15 {
        let start_time = simulation.get_time();
        save_message(&mut simulation)?;
        let latency = simulation.get_time() - start_time;
        assert!(latency < 2 * SYNC_LATENCY + MILLISECOND * 100, "a send took {latency:?}");
    }
    assert!(get_copied_bytes(&simulation, replicas[1]) > copied_bytes + (4 << 20));
    simulation.check_convergence()
}
