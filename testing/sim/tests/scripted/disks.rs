//! Disks that are full, of unequal size, or whose reads fail or stall.

use std::time::Duration;

use listcast_group::{CreateOptions, ErrorCode, GroupSettings, Operation};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, PeerNumber};
use listcast_sim::{DiskCondition, DiskDamage, Fault, RunConfiguration, Simulation};

use crate::support::*;

const PAYLOAD_BYTES: usize = 4096;
const SMALL_QUOTA_BYTES: u64 = 2 << 20;

/// Starts a cluster whose `RECEIVER` is offline, and whose storages checkpoint after a few messages.
fn start_without_receiver(adjust: fn(&mut RunConfiguration)) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(1, 2, adjust)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    Ok(simulation)
}

fn shrink_thresholds(configuration: &mut RunConfiguration) {
    configuration.storage_size_shift = 8;
}

/// Sends until `max_count` messages are saved or one is refused for space, and returns the number of saved ones.
fn fill_backlog(simulation: &mut Simulation, max_count: usize) -> Result<usize, Violation> {
    for saved_count in 0..max_count {
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
        match simulation.complete_call(SENDER, GROUP, send)? {
            CallResult::Acknowledged(_) => {}
            CallResult::Refused(ErrorCode::StorageFull) => return Ok(saved_count),
            result => panic!("send {saved_count} ended as {result:?}"),
        }
    }
    Ok(max_count)
}

fn get_stored_bytes(simulation: &Simulation, peer: PeerNumber) -> u64 {
    simulation.get_counter(peer, "shard_retained_bytes")
}

#[test]
fn sends_are_refused_before_the_backups_of_a_write_quorum_are_full() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    let backups = list_replicas(&simulation).split_off(2);
    apply_faults(&mut simulation, backups.iter().map(|peer| Fault::SetQuota(*peer, SMALL_QUOTA_BYTES)))?;
    let saved_count = fill_backlog(&mut simulation, 1000)?;
    assert!((300..512).contains(&saved_count), "{saved_count} sends were saved");
    simulation.advance_time(SECOND * 5)?;
    let status = simulation.query_cluster_status(SENDER)?.unwrap();
    assert_eq!((status.storage_full_peers.len(), status.under_replicated_shard_count), (3, 0));
    simulation.check_convergence()
}

#[test]
fn backup_with_a_scarce_disk_learns_each_commit_without_a_further_entry() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetQuota(peer, SMALL_QUOTA_BYTES)))?;
    fill_backlog(&mut simulation, 1000)?;
    // Sends can be refused before a disk is scarce, so the messages alone must fill four fifths of each.
    let quota_bytes = get_stored_bytes(&simulation, list_replicas(&simulation)[0]) / 4 * 5;
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetQuota(peer, quota_bytes)))?;
    for _ in 0..10 {
        simulation.advance_time(MILLISECOND * 1100)?;
        simulation.complete_call(SENDER, GROUP, Action::Describe)?;
        // The primary may have changed.
        let backup = list_replicas(&simulation)[1];
        simulation.advance_time(MILLISECOND * 10)?;
        let received_bytes = simulation.get_counter(backup, "transport_bytes_received");
        simulation.advance_time(MILLISECOND * 30)?;
        assert!(simulation.get_counter(backup, "transport_bytes_received") > received_bytes);
    }
    Ok(())
}

#[test]
fn full_backup_that_no_quorum_needs_keeps_its_reserve_and_returns_after_the_acks() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    let backup = list_replicas(&simulation)[1];
    simulation.apply_fault(Fault::SetQuota(backup, SMALL_QUOTA_BYTES))?;
    for _ in 0..5 {
        assert_eq!(fill_backlog(&mut simulation, 300)?, 300);
        simulation.advance_time(SECOND * 20)?;
    }
    let segment_bytes = simulation.get_segment_bytes(backup);
    // One response with rows may exceed the quota.
    assert!(segment_bytes < SMALL_QUOTA_BYTES + (300 << 10), "{segment_bytes} bytes are stored");
    simulation.check_convergence()
}

#[test]
fn full_peers_that_were_cut_off_get_their_replicas_back() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetQuota(peer, SMALL_QUOTA_BYTES)))?;
    fill_backlog(&mut simulation, 1000)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetQuota(peer, SMALL_QUOTA_BYTES / 2)))?;
    simulation.advance_time(SECOND * 3)?;
    apply_faults(&mut simulation, [3, 4].map(Fault::Pause))?;
    simulation.advance_time(SECOND * 20)?;
    simulation.heal_faults()?;
    simulation.advance_time(SECOND * 10)?;
    simulation.check_convergence()
}

#[test]
fn full_peer_substitutes_for_a_crashed_one_below_the_replica_floor() -> TestResult {
    let mut simulation = start_without_receiver(|configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 3)
    })?;
    fill_backlog(&mut simulation, 10)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetDiskCondition(peer, DiskCondition::AtQuota)))?;
    simulation.advance_time(SECOND * 3)?;
    let primary = list_replicas(&simulation)[0];
    assert!(get_stored_bytes(&simulation, primary) > 0);
    simulation.apply_fault(Fault::Kill(primary))?;
    simulation.advance_time(SECOND * 10)?;
    acknowledge_call(&mut simulation, SENDER, Action::Describe)?;
    simulation.check_convergence()
}

#[test]
fn substitute_without_room_for_the_backlog_leaves_space_for_sends() -> TestResult {
    let configure = |configuration: &mut RunConfiguration| {
        shrink_thresholds(configuration);
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 2)
    };
    // The two survivors meet the floor, so no copy starts.
    check_substitute_margin(configure, 0..1)
}

#[test]
fn new_copy_leaves_the_margin_at_first_although_every_holder_is_live() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    let peer = store_large_backlog(&mut simulation)?.0[1];
    apply_faults(&mut simulation, [Fault::DamageDisk(peer, DiskDamage::Erase), Fault::Start(peer)])?;
    // The whole copy takes about 30 ms, which `wait_until` could miss.
    let deadline = simulation.get_time() + SECOND * 10;
    while simulation.get_counter(peer, "shard_received_copy_bytes") == 0 {
        assert!(simulation.get_time() < deadline, "the copy has not started");
        simulation.advance_time(MILLISECOND)?;
    }
    // One of the responses ends within the margin of this quota.
    simulation.apply_fault(Fault::SetQuota(peer, 9_700_000))?;
    simulation.advance_time(SECOND * 9)?;
    let early_bytes = simulation.get_counter(peer, "shard_received_copy_bytes");
    simulation.advance_time(SECOND * 9)?;
    let final_bytes = simulation.get_counter(peer, "shard_received_copy_bytes");
    assert!((3 * SMALL_QUOTA_BYTES..final_bytes).contains(&early_bytes), "{early_bytes}, then {final_bytes} bytes");
    Ok(())
}

fn require_three_replicas(configuration: &mut RunConfiguration) {
    shrink_thresholds(configuration);
    (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 3)
}

#[test]
fn substitute_leaves_space_for_sends_also_if_every_commit_needs_it() -> TestResult {
    check_substitute_margin(require_three_replicas, 3 * SMALL_QUOTA_BYTES + 1..u64::MAX)
}

/// Stores a backlog of 10 MiB, and returns the storage peers with and without it.
fn store_large_backlog(simulation: &mut Simulation) -> Result<(Vec<PeerNumber>, Vec<PeerNumber>), Violation> {
    assert_eq!(fill_backlog(simulation, 2500)?, 2500);
    Ok(list_replicas(simulation).into_iter().partition(|&peer| simulation.get_segment_bytes(peer) > SMALL_QUOTA_BYTES))
}

#[test]
fn full_replica_moves_to_a_disk_that_it_fills_to_over_two_thirds() -> TestResult {
    for rank in 0..2 {
        let mut simulation = start_without_receiver(require_three_replicas)?;
        let (replicas, substitutes) = store_large_backlog(&mut simulation)?;
        apply_faults(&mut simulation, substitutes.iter().map(|peer| Fault::SetQuota(*peer, 13 << 20)))?;
        simulation.apply_fault(Fault::SetQuota(replicas[rank], 9 << 20))?;
        simulation.advance_time(SECOND * 20)?;
        assert_eq!(fill_backlog(&mut simulation, 10)?, 10, "rank {rank}");
    }
    Ok(())
}

fn check_substitute_margin(configure: fn(&mut RunConfiguration), expected_bytes: std::ops::Range<u64>) -> TestResult {
    let mut simulation = start_without_receiver(configure)?;
    let (replicas, substitutes) = store_large_backlog(&mut simulation)?;
    apply_faults(&mut simulation, substitutes.iter().map(|peer| Fault::SetQuota(*peer, 4 * SMALL_QUOTA_BYTES)))?;
    simulation.apply_fault(Fault::Kill(replicas[1]))?;
    simulation.advance_time(SECOND * 30)?;
    let copied_bytes: u64 = substitutes.iter().map(|peer| simulation.get_segment_bytes(*peer)).sum();
    assert!(expected_bytes.contains(&copied_bytes), "{copied_bytes} bytes are copied to {substitutes:?}");
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().storage_full_peers, []);
    simulation.check_convergence()
}

#[test]
fn reads_that_fail_on_every_replica_lose_nothing() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    fill_backlog(&mut simulation, 200)?;
    simulation.advance_time(SECOND * 20)?;
    apply_faults(
        &mut simulation,
        STORAGE_PEERS.map(|peer| Fault::SetDiskCondition(peer, DiskCondition::FailingReads)),
    )?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Scrub))?;
    fill_backlog(&mut simulation, 50)?;
    simulation.advance_time(SECOND * 20)?;
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shard_count, 1);
    simulation.check_convergence()
}

#[test]
fn replica_whose_reads_fail_does_not_store_its_rows_again() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    fill_backlog(&mut simulation, 200)?;
    simulation.advance_time(SECOND * 20)?;
    let backup = list_replicas(&simulation)[1];
    simulation.apply_fault(Fault::SetDiskCondition(backup, DiskCondition::FailingReads))?;
    for _ in 0..3 {
        simulation.apply_fault(Fault::Scrub(backup))?;
        simulation.advance_time(SECOND * 5)?;
    }
    let stored_bytes = simulation.get_counter(backup, "shard_received_copy_bytes");
    assert!(stored_bytes < PAYLOAD_BYTES as u64, "{stored_bytes} bytes were stored again");
    simulation.check_convergence()
}

#[test]
fn replica_whose_reads_fail_moves_to_a_spare_host() -> TestResult {
    for position in 0..2 {
        let mut simulation = start_without_receiver(shrink_thresholds)?;
        fill_backlog(&mut simulation, 200)?;
        simulation.add_peer(true)?;
        simulation.advance_time(SECOND * 20)?;
        let mut replicas = list_replicas(&simulation);
        replicas.retain(|&peer| simulation.get_counter(peer, "shard_groups") > 0);
        let failing_peer = replicas[position];
        let faults = [Fault::SetDiskCondition(failing_peer, DiskCondition::FailingReads), Fault::Scrub(failing_peer)];
        apply_faults(&mut simulation, faults)?;
        simulation.advance_time(SECOND * 20)?;
        assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().under_replicated_shard_count, 0);
        assert_eq!(simulation.get_counter(failing_peer, "shard_groups"), 0);
        simulation.check_convergence()?;
    }
    Ok(())
}

#[test]
fn backup_whose_reads_stall_delays_a_new_copy_by_one_timeout() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    store_large_backlog(&mut simulation)?;
    simulation.advance_time(SECOND * 20)?;
    let replicas = list_replicas(&simulation);
    simulation.apply_fault(Fault::SetDiskCondition(replicas[1], DiskCondition::StalledReads))?;
    apply_faults(&mut simulation, [Fault::DamageDisk(replicas[2], DiskDamage::Erase), Fault::Start(replicas[2])])?;
    simulation.advance_time(SECOND * 14)?;
    let copied_bytes = simulation.get_counter(replicas[2], "shard_received_copy_bytes");
    assert!(copied_bytes >= 2500 * PAYLOAD_BYTES as u64, "{copied_bytes} bytes are copied");
    simulation.check_convergence()
}

#[test]
fn primary_whose_reads_stall_hands_over_its_role() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    fill_backlog(&mut simulation, 200)?;
    simulation.advance_time(SECOND * 20)?;
    let primary = list_replicas(&simulation)[0];
    apply_faults(
        &mut simulation,
        [Fault::SetDiskCondition(primary, DiskCondition::StalledReads), Fault::Start(RECEIVER)],
    )?;
    assert!(simulation.wait_until(SECOND * 15, |simulation| count_messages(simulation, RECEIVER) == 200)?);
    assert_ne!(list_replicas(&simulation)[0], primary);
    simulation.check_convergence()
}

fn call_history_group(simulation: &mut Simulation, operation: Operation) -> TestResult {
    simulation.start_feature_call(SENDER, "feature/history", operation);
    simulation.advance_time(SECOND * 2)
}

fn create_history_send() -> Operation {
    Operation::SendWithOptions { payload: vec![1; PAYLOAD_BYTES].into(), options: Default::default() }
}

/// Creates a group with a history of five messages, and returns the retained bytes of the primary.
fn create_history(simulation: &mut Simulation) -> Result<u64, Violation> {
    let settings = GroupSettings { history_ms: 86_400_000, ..GroupSettings::default() };
    let options = CreateOptions { settings, ..CreateOptions::default() }.into();
    call_history_group(simulation, Operation::CreateWithOptions { members: Vec::new(), options })?;
    (0..5).try_for_each(|_| call_history_group(simulation, create_history_send()))?;
    let history_bytes = get_stored_bytes(simulation, list_replicas(simulation)[0]);
    assert!(history_bytes >= 5 * PAYLOAD_BYTES as u64);
    Ok(history_bytes)
}

fn grow_history(simulation: &mut Simulation, message_count: usize, interval: Duration) -> TestResult {
    (0..message_count).try_for_each(|_| {
        simulation.start_feature_call(SENDER, "feature/history", create_history_send());
        simulation.advance_time(interval)
    })
}

fn count_retained_messages(simulation: &Simulation) -> u64 {
    simulation.get_counter(list_replicas(simulation)[0], "shard_retained_messages")
}

#[test]
fn history_survives_failing_writes_on_every_replica_and_one_disk_that_stays_full() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let history_bytes = create_history(&mut simulation)?;
    let (primary, backup) = (list_replicas(&simulation)[0], list_replicas(&simulation)[1]);

    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetDiskCondition(peer, DiskCondition::AtQuota)))?;
    call_history_group(&mut simulation, create_history_send())?;
    simulation.apply_fault(Fault::SetQuota(primary, 1))?;
    call_history_group(&mut simulation, create_history_send())?;
    assert_eq!(list_replicas(&simulation)[0], primary);
    assert_eq!(get_stored_bytes(&simulation, backup), history_bytes);
    Ok(())
}

#[test]
fn history_survives_one_full_disk_while_another_replica_is_absent() -> TestResult {
    let mut simulation = start_cluster(1, 2, |_| {})?;
    let history_bytes = create_history(&mut simulation)?;
    let replicas = list_replicas(&simulation);
    simulation.apply_fault(Fault::SetQuota(replicas[4], 1))?;
    call_history_group(&mut simulation, create_history_send())?;
    simulation.apply_fault(Fault::Kill(replicas[3]))?;
    simulation.advance_time(SECOND * 10)?;
    assert!(get_stored_bytes(&simulation, replicas[1]) >= history_bytes);
    Ok(())
}

#[test]
fn small_disk_that_every_commit_would_need_costs_neither_the_history_nor_the_sends() -> TestResult {
    let mut simulation = start_without_receiver(|configuration| configuration.settings.write_quorum = 5)?;
    create_history(&mut simulation)?;
    fill_backlog(&mut simulation, 100)?;
    let [primary, backup, ..] = list_replicas(&simulation)[..] else { panic!("the shard has no backup") };
    let stored_bytes = get_stored_bytes(&simulation, primary);
    let quota = Fault::SetQuota(backup, stored_bytes * 9 / 8);
    apply_faults(&mut simulation, [Fault::DamageDisk(backup, DiskDamage::Erase), Fault::Start(backup), quota])?;
    simulation.advance_time(SECOND * 20)?;
    assert_eq!(get_stored_bytes(&simulation, list_replicas(&simulation)[0]), stored_bytes);
    assert_eq!(fill_backlog(&mut simulation, 100)?, 100);
    Ok(())
}

#[test]
fn history_that_has_outgrown_an_absent_needed_disk_stays_after_its_return() -> TestResult {
    let mut simulation = start_without_receiver(|configuration| configuration.settings.write_quorum = 5)?;
    create_history(&mut simulation)?;
    let backup = list_replicas(&simulation)[1];
    apply_faults(&mut simulation, [Fault::SetQuota(backup, SMALL_QUOTA_BYTES), Fault::Kill(backup)])?;
    simulation.advance_time(SECOND * 5)?;
    grow_history(&mut simulation, 1000, MILLISECOND * 5)?;
    simulation.apply_fault(Fault::Start(backup))?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(count_retained_messages(&simulation), 1005);
    call_history_group(&mut simulation, Operation::Purge)?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(fill_backlog(&mut simulation, 10)?, 10);
    Ok(())
}

#[test]
fn lowered_quota_of_a_needed_disk_refuses_sends_until_a_purge_and_drops_no_history() -> TestResult {
    check_lowered_quota(|configuration| configuration.settings.write_quorum = 5, SECOND)?;
    check_lowered_quota(
        |configuration| {
            shrink_thresholds(configuration);
            configuration.settings.write_quorum = 5;
        },
        SECOND * 30,
    )
}

fn check_lowered_quota(configure: fn(&mut RunConfiguration), idle_duration: Duration) -> TestResult {
    let mut simulation = start_without_receiver(configure)?;
    create_history(&mut simulation)?;
    grow_history(&mut simulation, 600, MILLISECOND * 5)?;
    simulation.advance_time(idle_duration)?;
    simulation.apply_fault(Fault::SetQuota(list_replicas(&simulation)[1], SMALL_QUOTA_BYTES))?;
    simulation.advance_time(SECOND * 90)?;
    assert_eq!(count_retained_messages(&simulation), 605);
    assert_eq!(fill_backlog(&mut simulation, 1)?, 0);
    simulation.advance_time(SECOND * 90)?;
    assert_eq!(count_retained_messages(&simulation), 605);
    call_history_group(&mut simulation, Operation::Purge)?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(fill_backlog(&mut simulation, 10)?, 10);
    Ok(())
}

/// Returns a cluster with a history of 1,005 messages, and its replicas. The last one has room for half of them.
fn start_with_outgrown_disk() -> Result<(Simulation, Vec<PeerNumber>), Violation> {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    create_history(&mut simulation)?;
    let replicas = list_replicas(&simulation);
    simulation.apply_fault(Fault::SetQuota(replicas[4], SMALL_QUOTA_BYTES))?;
    grow_history(&mut simulation, 1000, MILLISECOND * 5)?;
    simulation.advance_time(SECOND * 30)?;
    Ok((simulation, replicas))
}

#[test]
fn growth_on_a_disk_that_no_commit_needed_drops_no_history_when_another_host_is_lost() -> TestResult {
    let (mut simulation, replicas) = start_with_outgrown_disk()?;
    simulation.apply_fault(Fault::Kill(replicas[3]))?;
    simulation.advance_time(SECOND * 10)?;
    assert_eq!(fill_backlog(&mut simulation, 1)?, 1);
    simulation.advance_time(SECOND * 90)?;
    simulation.decommission_peer(replicas[3])?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(simulation.find_newest_directory().unwrap().storage_host_count(), 4);
    assert_eq!(count_retained_messages(&simulation), 1006);
    Ok(())
}

#[test]
fn second_smallest_disk_limits_a_history_that_has_outgrown_the_smallest() -> TestResult {
    for absent_count in 0..2 {
        let (mut simulation, replicas) = start_with_outgrown_disk()?;
        simulation.apply_fault(Fault::SetQuota(replicas[1], 4 * SMALL_QUOTA_BYTES))?;
        apply_faults(&mut simulation, replicas[2..][..absent_count].iter().copied().map(Fault::Kill))?;
        for round in 0..16 {
            grow_history(&mut simulation, 100, MILLISECOND * 20)?;
            simulation.advance_time(SECOND * 2)?;
            assert_eq!(fill_backlog(&mut simulation, 1)?, 1, "round {round} with {absent_count} absent hosts");
        }
        let stored_bytes = count_retained_messages(&simulation) * PAYLOAD_BYTES as u64;
        assert!((3 * SMALL_QUOTA_BYTES..4 * SMALL_QUOTA_BYTES * 5 / 6).contains(&stored_bytes), "{stored_bytes}");
    }
    Ok(())
}

#[test]
fn paused_replica_receives_no_log_when_the_remaining_ones_fill() -> TestResult {
    let (mut simulation, replicas) = start_with_outgrown_disk()?;
    simulation.apply_fault(Fault::Kill(replicas[3]))?;
    simulation.advance_time(SECOND * 10)?;
    assert_eq!(fill_backlog(&mut simulation, 10)?, 10);
    let expected_bytes = get_stored_bytes(&simulation, replicas[4]);
    assert!(expected_bytes < get_stored_bytes(&simulation, replicas[0]));
    simulation.apply_fault(Fault::SetDiskCondition(replicas[1], DiskCondition::AtQuota))?;
    simulation.advance_time(SECOND * 3)?;
    assert_eq!(get_stored_bytes(&simulation, replicas[4]), expected_bytes);
    Ok(())
}

#[test]
fn absence_of_one_of_two_small_disks_raises_no_share() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    let small_peers = list_replicas(&simulation).split_off(3);
    apply_faults(&mut simulation, small_peers.iter().map(|peer| Fault::SetQuota(*peer, SMALL_QUOTA_BYTES)))?;
    assert_eq!(fill_backlog(&mut simulation, 100)?, 100);
    simulation.apply_fault(Fault::Kill(small_peers[0]))?;
    simulation.advance_time(SECOND * 10)?;
    let saved_count = 100 + fill_backlog(&mut simulation, 900)?;
    assert!((300..420).contains(&saved_count), "{saved_count} sends were saved");
    simulation.check_convergence()
}

#[test]
fn full_disk_that_the_floor_needs_refuses_sends_and_drops_no_history() -> TestResult {
    let (mut simulation, replicas) = start_with_outgrown_disk()?;
    apply_faults(&mut simulation, [replicas[2], replicas[3]].map(Fault::Kill))?;
    simulation.advance_time(SECOND * 10)?;
    assert_eq!(fill_backlog(&mut simulation, 1)?, 0);
    simulation.advance_time(SECOND * 90)?;
    simulation.apply_fault(Fault::Start(replicas[2]))?;
    simulation.advance_time(SECOND * 10)?;
    simulation.decommission_peer(replicas[3])?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(simulation.find_newest_directory().unwrap().storage_host_count(), 4);
    assert_eq!(count_retained_messages(&simulation), 1005);
    Ok(())
}

#[test]
fn disk_that_fills_while_another_host_is_down_causes_no_refusal() -> TestResult {
    let mut simulation = start_without_receiver(shrink_thresholds)?;
    let replicas = list_replicas(&simulation);
    apply_faults(&mut simulation, [Fault::SetQuota(replicas[4], SMALL_QUOTA_BYTES), Fault::Kill(replicas[3])])?;
    for _ in 0..4 {
        simulation.advance_time(SECOND * 20)?;
        assert_eq!(fill_backlog(&mut simulation, 300)?, 300);
    }
    let segment_bytes = simulation.get_segment_bytes(replicas[4]);
    assert!(segment_bytes < SMALL_QUOTA_BYTES + (300 << 10), "{segment_bytes} bytes are stored");
    simulation.apply_fault(Fault::Kill(replicas[0]))?;
    simulation.advance_time(SECOND * 10)?;
    acknowledge_call(&mut simulation, SENDER, Action::Describe)?;
    simulation.check_convergence()
}

#[test]
fn replica_on_a_small_disk_moves_to_a_spare_host_before_a_send_is_refused() -> TestResult {
    for rank in 0..2 {
        let mut simulation = start_without_receiver(|configuration| {
            (configuration.settings.replica_count, configuration.settings.write_quorum) = (3, 2)
        })?;
        let mut replicas = list_replicas(&simulation);
        replicas.retain(|&peer| simulation.get_counter(peer, "shard_replicas") > 0);
        create_history(&mut simulation)?;
        simulation.apply_fault(Fault::SetQuota(replicas[rank], SMALL_QUOTA_BYTES))?;
        grow_history(&mut simulation, 600, MILLISECOND * 100)?;
        assert_eq!(count_retained_messages(&simulation), 605, "rank {rank}");
    }
    Ok(())
}

#[test]
fn shard_that_cannot_commit_counts_as_unavailable() -> TestResult {
    let mut simulation = start_without_receiver(|configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (1, 1)
    })?;
    simulation.apply_fault(Fault::SetDiskCondition(list_replicas(&simulation)[0], DiskCondition::Stalled))?;
    start_sends(&mut simulation, 1);
    simulation.advance_time(SECOND * 10)?;
    let status = simulation.query_cluster_status(SENDER)?.unwrap();
    assert!(status.unavailable_shards[0].reason.contains("no progress"), "{status:?}");
    simulation.check_convergence()
}

#[test]
fn failed_reads_of_uncommitted_rows_do_not_cost_the_primary_its_copy() -> TestResult {
    let mut simulation = start_without_receiver(|configuration| {
        (configuration.settings.replica_count, configuration.settings.write_quorum) = (2, 2);
        configuration.storage_size_shift = 14;
    })?;
    let primary = list_replicas(&simulation)[0];
    let initial_count = simulation.get_counter(primary, "shard_installed_copy_count");
    simulation.apply_fault(Fault::AddPartition(block_links(primary, STORAGE_PEERS)))?;
    start_sends(&mut simulation, 3);
    simulation.advance_time(MILLISECOND * 50)?;
    apply_faults(
        &mut simulation,
        [Fault::SetDiskCondition(primary, DiskCondition::FailingReads), Fault::Scrub(primary)],
    )?;
    simulation.advance_time(MILLISECOND * 10)?;
    simulation.check_convergence()?;
    assert_eq!(simulation.get_counter(primary, "shard_installed_copy_count"), initial_count);
    Ok(())
}

#[test]
fn empty_disk_with_a_thousand_shards_is_rebuilt() -> TestResult {
    let mut simulation = start_without_receiver(|configuration| configuration.settings.initial_shard_count = 1024)?;
    fill_backlog(&mut simulation, 10)?;
    let peer = list_replicas(&simulation)[1];
    apply_faults(&mut simulation, [Fault::DamageDisk(peer, DiskDamage::Erase), Fault::Start(peer)])?;
    simulation.advance_time(SECOND * 10)?;
    assert_eq!(simulation.query_cluster_status(SENDER)?.unwrap().under_replicated_shard_count, 0);
    assert_eq!(simulation.get_counter(peer, "shard_replicas"), 1024);
    Ok(())
}

#[test]
fn status_counts_no_full_disk_among_the_tolerated_losses() -> TestResult {
    for (host_count, expected_count) in [(5, 0), (6, 1), (7, 2)] {
        let mut simulation = start_cluster(1, 2, |_| {})?;
        (STORAGE_PEERS.len()..host_count).try_for_each(|_| simulation.add_peer(true).map(drop))?;
        simulation.wait_until_healthy()?;
        let list_others = |simulation: &Simulation, excluded| {
            let primary = simulation.find_primary(GROUP).unwrap();
            Vec::from_iter(STORAGE_PEERS.filter(|&peer| peer != primary && Some(peer) != excluded))
        };
        let full_peer = list_others(&simulation, None)[0];
        simulation.apply_fault(Fault::SetDiskCondition(full_peer, DiskCondition::AtQuota))?;
        simulation.advance_time(SECOND * 30)?;
        let status = simulation.query_cluster_status(SENDER)?.unwrap();
        assert_eq!((status.storage_full_peers.len(), status.tolerated_host_loss_count), (1, expected_count));
        let lost_peers = list_others(&simulation, Some(full_peer)).into_iter().take(expected_count);
        apply_faults(&mut simulation, lost_peers.map(Fault::Retire))?;
        simulation.advance_time(SECOND * 30)?;
        save_message(&mut simulation)?;
    }
    Ok(())
}
