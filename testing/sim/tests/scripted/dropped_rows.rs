//! Segments as the only copies of their messages: replicas, status, drains, decommissions and rewrites.

use std::collections::BTreeSet;

use listcast_directory::control::OperatorCommand;
use listcast_directory::{ClusterSettings, SegmentTotals};
use listcast_group::GapReason;
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, PeerNumber};
use listcast_sim::{DiskCondition, DiskDamage, Fault, RunConfiguration, Simulation};
use listcast_storage::FileFault;

use crate::segments::*;
use crate::support::*;

fn query_totals(simulation: &mut Simulation) -> Result<SegmentTotals, Violation> {
    Ok(simulation.query_cluster_status(SENDER)?.unwrap().segments.unwrap())
}

fn sum_counters(simulation: &Simulation, peers: impl Iterator<Item = PeerNumber>, name: &str) -> u64 {
    peers.map(|peer| simulation.get_counter(peer, name)).sum()
}

#[track_caller]
pub fn assert_all_delivered(simulation: &mut Simulation, message_count: usize) -> TestResult {
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.wait_until(SECOND * 60, |simulation| count_messages(simulation, RECEIVER) == message_count)?;
    assert_eq!((count_messages(simulation, RECEIVER), count_gaps(simulation, GapReason::Lost)), (message_count, 0));
    Ok(())
}

/// Returns whether the controllers have accepted the command.
fn try_decommission(simulation: &mut Simulation, peer: PeerNumber) -> Result<bool, Violation> {
    let peer_id = simulation.get_peer_id(peer);
    simulation.submit_command(SENDER, OperatorCommand::Decommission { peer_id });
    simulation.advance_time(SECOND * 5)?;
    Ok(simulation.get_directory(SENDER).unwrap().find_index(&peer_id).is_none())
}

#[test]
fn new_replica_copies_no_sealed_message() -> TestResult {
    let mut simulation = start_sealing_cluster(64 * PAYLOAD_BYTES)?;
    save_messages(&mut simulation, 2000)?;
    simulation.advance_time(SECOND * 30)?;
    let replicas = list_replica_peers(&simulation);
    simulation.apply_fault(Fault::Retire(replicas[0]))?;
    simulation.advance_time(SECOND * 20)?;
    let substitutes =
        Vec::from_iter(list_replica_peers(&simulation).into_iter().filter(|next| !replicas.contains(next)));
    let copied_bytes = sum_counters(&simulation, substitutes.iter().copied(), "shard_received_copy_bytes");
    assert!(!substitutes.is_empty() && copied_bytes < 200 * PAYLOAD_BYTES as u64, "{copied_bytes} bytes were copied");
    assert_all_delivered(&mut simulation, 2000)
}

#[test]
fn rows_stay_while_a_segment_has_too_few_confirmed_copies() -> TestResult {
    let mut simulation = start_slow_run()?;
    let (first_id, holders) = simulation.list_sealed_segments().pop_first().unwrap();
    let replicas = list_replica_peers(&simulation);
    let spares = Vec::from_iter(iter_storage_peers().filter(|peer| !replicas.contains(peer)));
    let set_spare_disks = |condition| spares.iter().map(move |&peer| Fault::SetDiskCondition(peer, condition));
    // The next segment is being placed until the holders are marked down. Full disks then stop the run and the rebuild.
    apply_faults(&mut simulation, set_spare_disks(DiskCondition::Delayed(SECOND * 5)))?;
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Retire))?;
    let peer_ids = Vec::from_iter(holders.iter().map(|&peer| simulation.get_peer_id(peer)));
    let are_down = |next: &Simulation| {
        peer_ids.iter().all(|id| next.get_directory(SENDER).unwrap().find_live_endpoint(id).is_none())
    };
    assert!(simulation.wait_until(SECOND * 20, are_down)?);
    apply_faults(&mut simulation, iter_storage_peers().map(|peer| Fault::SetQuota(peer, 1000)))?;
    apply_faults(&mut simulation, set_spare_disks(DiskCondition::Healthy))?;
    simulation.advance_time(SECOND * 30)?;
    assert!(simulation.list_sealed_segments().contains_key(&first_id));
    apply_faults(&mut simulation, iter_storage_peers().map(|peer| Fault::SetQuota(peer, 1 << 30)))?;
    simulation.advance_time(SECOND * 40)?;
    assert!(!simulation.list_sealed_segments().contains_key(&first_id));
    assert_all_delivered(&mut simulation, 16)
}

#[test]
fn long_run_drops_only_the_rows_that_it_has_passed() -> TestResult {
    let mut simulation = start_sealing_cluster(4 * PAYLOAD_BYTES)?;
    let (replicas, condition) = (list_replica_peers(&simulation), DiskCondition::Delayed(MILLISECOND * 30));
    let holders = iter_storage_peers().filter(|peer| !replicas.contains(peer));
    apply_faults(&mut simulation, holders.map(|peer| Fault::SetDiskCondition(peer, condition)))?;
    // The second run has the messages that are saved during the first, and takes several compactions.
    save_messages(&mut simulation, 200)?;
    assert!(simulation.wait_until(SECOND * 60, |simulation| simulation.list_sealed_segments().len() >= 120)?);
    let copied_bytes = sum_counters(&simulation, iter_storage_peers(), "shard_received_copy_bytes");
    simulation.apply_fault(Fault::Retire(replicas[0]))?;
    wait_for_segments(&mut simulation, 200)?;
    let copied_bytes = sum_counters(&simulation, iter_storage_peers(), "shard_received_copy_bytes") - copied_bytes;
    assert!(copied_bytes < 150 * PAYLOAD_BYTES as u64, "{copied_bytes} bytes were copied");
    assert_all_delivered(&mut simulation, 200)
}

#[test]
fn status_counts_the_copies_and_names_the_holders_of_a_missing_segment() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    let totals = query_totals(&mut simulation)?;
    assert_eq!((totals.segment_count, totals.under_replicated_count, totals.lowest_copy_count), (1, 0, Some(2)));
    let holders = list_first_holders(&simulation);
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill))?;
    simulation.advance_time(SECOND * 30)?;
    let status = simulation.query_cluster_status(SENDER)?.unwrap();
    assert_eq!((status.under_replicated_shard_count, status.tolerated_host_loss_count), (1, 0));
    assert_eq!(status.segments.unwrap().lowest_copy_count, Some(0));
    let outage = &status.unavailable_shards[0];
    assert!(
        outage.may_lose_data
            && holders.iter().all(|&peer| outage.awaited_peers.contains(&simulation.get_peer_id(peer)))
    );
    simulation.check_convergence()?;
    assert_eq!(query_totals(&mut simulation)?.under_replicated_count, 0);
    Ok(())
}

#[test]
fn missing_segment_ends_the_outage_of_its_shard_once_none_of_its_messages_and_keys_is_needed() -> TestResult {
    for has_idempotency_key in [false, true] {
        let mut simulation = start_with_spare_hosts(0)?;
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, has_idempotency_key);
        acknowledge_call(&mut simulation, SENDER, send)?;
        assert!(simulation.wait_until(SECOND * 30, |simulation| !simulation.list_sealed_segments().is_empty())?);
        simulation.advance_time(SECOND * 5)?;
        let holders = BTreeSet::from_iter(simulation.list_sealed_segments().into_values().flatten());
        apply_faults(&mut simulation, holders.into_iter().map(Fault::Retire))?;
        let count_outages = |simulation: &mut Simulation| {
            simulation.advance_time(SECOND * 30)?;
            Ok::<_, Violation>(simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shard_count)
        };
        assert_eq!(count_outages(&mut simulation)?, 1);
        acknowledge_call(&mut simulation, SENDER, Action::Purge { is_operator: false })?;
        // The group retains a message again, which the missing segment does not have.
        save_messages(&mut simulation, 1)?;
        assert_eq!(count_outages(&mut simulation)?, usize::from(has_idempotency_key));
        assert_all_delivered(&mut simulation, 1)?;
    }
    Ok(())
}

#[test]
fn reader_continues_at_once_if_a_loss_is_accepted_while_a_new_primary_reads_the_lists() -> TestResult {
    // With the default thresholds, a primary needs a minute for the lists of these segments.
    let mut simulation = start_cluster(1, 2, |configuration| configuration.settings.seal_bytes = Some(16_000))?;
    iter_storage_peers().skip(STORAGE_PEERS.len()).try_for_each(|_| simulation.add_peer(true).map(drop))?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    for _ in 0..16 {
        save_messages(&mut simulation, 16)?;
        simulation.advance_time(SECOND * 2)?;
    }
    wait_for_segments(&mut simulation, 256)?;
    lose_rows(&mut simulation, LOCATION_KIND)?;
    accept_row_loss(&mut simulation)?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.advance_time(SECOND * 3)?;
    assert_eq!(count_messages(&simulation, RECEIVER), 256);
    Ok(())
}

#[test]
fn holders_that_come_back_empty_lose_no_listed_copy() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    let holders = list_first_holders(&simulation);
    for &peer in &holders {
        apply_faults(&mut simulation, [Fault::BackUpDisk(peer), Fault::DamageDisk(peer, DiskDamage::Erase)])?;
    }
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Start).chain([Fault::Start(RECEIVER)]))?;
    simulation.advance_time(SECOND * 60)?;
    assert_eq!((list_first_holders(&simulation), count_gaps(&simulation, GapReason::Lost)), (holders.clone(), 0));
    let peer = *holders.first().unwrap();
    apply_faults(&mut simulation, [Fault::DamageDisk(peer, DiskDamage::RollBack), Fault::Start(peer)])?;
    assert_all_delivered(&mut simulation, 1)
}

#[test]
fn absent_holder_of_the_last_copies_cannot_be_decommissioned() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    let holders = Vec::from_iter(list_first_holders(&simulation));
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill))?;
    simulation.advance_time(SECOND * 15)?;
    assert!(!try_decommission(&mut simulation, holders[0])?);
    simulation.apply_fault(Fault::Start(holders[1]))?;
    simulation.advance_time(SECOND * 5)?;
    assert!(try_decommission(&mut simulation, holders[0])?);
    Ok(())
}

#[test]
fn holder_is_not_decommissioned_for_a_copy_whose_failure_is_not_detected_yet() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    let holders = Vec::from_iter(list_first_holders(&simulation));
    // A repair would make the decommission safe.
    let others = iter_storage_peers().filter(|peer| !holders.contains(peer));
    apply_faults(&mut simulation, others.map(|peer| Fault::SetQuota(peer, 1000)).chain([Fault::Retire(holders[0])]))?;
    assert!(!try_decommission(&mut simulation, holders[1])?);
    assert_all_delivered(&mut simulation, 1)
}

#[test]
fn concurrent_decommissions_leave_a_copy() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    let peer_ids = Vec::from_iter(list_first_holders(&simulation).into_iter().map(|peer| simulation.get_peer_id(peer)));
    list_first_holders(&simulation).into_iter().for_each(|peer| simulation.start_decommission(SENDER, peer));
    simulation.advance_time(SECOND * 10)?;
    assert!(peer_ids.iter().any(|peer_id| simulation.get_directory(SENDER).unwrap().find_index(peer_id).is_none()));
    assert_all_delivered(&mut simulation, 1)
}

#[test]
fn drains_of_all_holders_end_when_other_hosts_have_the_segments() -> TestResult {
    let mut simulation = start_with_spare_hosts(40)?;
    let holders = Vec::from_iter(list_first_holders(&simulation));
    assert_eq!(simulation.evacuate_peers(&holders, SECOND * 60)?.len(), 2);
    assert!(
        simulation.list_sealed_segments().values().all(|peers| peers
            .iter()
            .filter(|next| !holders.contains(next))
            .count()
            >= 2)
    );
    apply_faults(&mut simulation, holders.into_iter().map(Fault::Retire))?;
    assert_all_delivered(&mut simulation, 40)
}

#[test]
fn drain_needs_no_more_copies_than_hosts_remain_and_waits_for_their_disks() -> TestResult {
    let mut simulation = start_with_segments(3)?;
    assert_eq!(simulation.evacuate_peers(&[0], SECOND * 60)?, [0]);
    assert!(simulation.list_sealed_segments().values().all(|holders| holders.len() == 4));

    let mut simulation = start_with_spare_hosts(1)?;
    let holders = list_first_holders(&simulation);
    let others = Vec::from_iter(iter_storage_peers().filter(|peer| !holders.contains(peer)));
    apply_faults(&mut simulation, others.iter().map(|&peer| Fault::SetQuota(peer, 1000)))?;
    let drained = [*holders.first().unwrap()];
    assert!(simulation.evacuate_peers(&drained, SECOND * 30)?.is_empty());
    apply_faults(&mut simulation, others.iter().map(|&peer| Fault::SetQuota(peer, 1 << 30)))?;
    assert_eq!(simulation.evacuate_peers(&drained, SECOND * 60)?, drained);
    Ok(())
}

/// Saves messages of 32 groups in turn, so that each segment has several groups.
fn save_to_many_groups(simulation: &mut Simulation, message_count: usize) -> Result<usize, Violation> {
    for group in 1..32 {
        simulation.complete_call(SENDER, group, Action::Create { members: vec![RECEIVER], is_open: true })?;
    }
    for index in 0..message_count {
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
        if !matches!(simulation.complete_call(SENDER, index % 32, send)?, CallResult::Acknowledged(_)) {
            return Ok(index);
        }
        simulation.advance_time(MILLISECOND * 20)?;
    }
    Ok(message_count)
}

#[test]
fn purges_free_their_part_of_shared_segments_even_on_full_disks() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.enable_sealing(128 << 10))?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetQuota(peer, 1 << 20)))?;
    let saved_count = save_to_many_groups(&mut simulation, 2000)?;
    let held_bytes = simulation.get_counter(0, "holder_stored_bytes");
    assert!(saved_count < 1024 && held_bytes > 512 << 10, "{saved_count} messages, {held_bytes} bytes sealed");
    for group in (1..32).filter(|group| group % 4 != 0) {
        simulation.complete_call(SENDER, group, Action::Purge { is_operator: false })?;
    }
    simulation.advance_time(SECOND * 60)?;
    let remaining_bytes = simulation.get_counter(0, "holder_stored_bytes");
    // A quarter is retained. A message takes 1,200 bytes in these small blocks, and a tenth of a segment may be dead.
    assert!(remaining_bytes < saved_count as u64 / 4 * 1200 * 10 / 9, "{remaining_bytes} of {held_bytes} bytes remain");
    assert!(sum_counters(&simulation, STORAGE_PEERS, "shard_segment_rewrite_count") > 0);
    save_messages(&mut simulation, 100)?;
    simulation.check_convergence()
}

#[test]
fn rewrite_of_an_unreadable_segment_replaces_nothing() -> TestResult {
    let mut simulation = start_sealing_cluster(128 << 10)?;
    save_to_many_groups(&mut simulation, 128)?;
    simulation.advance_time(SECOND * 10)?;
    for group in (1..32).filter(|group| group % 2 == 1) {
        simulation.complete_call(SENDER, group, Action::Purge { is_operator: false })?;
    }
    // Lists are read, and then every read fails before the rewrite starts at the next review.
    let count_served_bytes = |next: &Simulation| sum_counters(next, iter_storage_peers(), "holder_served_bytes");
    let served_bytes = count_served_bytes(&simulation);
    assert!(simulation.wait_until(SECOND * 10, |simulation| count_served_bytes(simulation) > served_bytes)?);
    simulation.advance_time(MILLISECOND * 20)?;
    let replicas = list_replica_peers(&simulation);
    let holders = iter_storage_peers().filter(|peer| !replicas.contains(peer));
    apply_faults(&mut simulation, holders.map(|peer| Fault::SetDiskCondition(peer, DiskCondition::FailingReads)))?;
    simulation.advance_time(SECOND * 20)?;
    simulation.check_convergence()
}

#[test]
fn surplus_copies_leave_a_crowded_disk_after_the_copy_count_is_lowered() -> TestResult {
    let mut simulation = start_with_spare_hosts(8)?;
    for (copy_count, expected_copy_count) in [(4, Some(2)), (1, Some(4)), (2, Some(4))] {
        simulation.submit_command(SENDER, OperatorCommand::SetSegmentCopyCount { copy_count, expected_copy_count });
        simulation.advance_time(SECOND * 10)?;
        assert_eq!(query_totals(&mut simulation)?.lowest_copy_count, Some(4));
    }
    let replicas = list_replica_peers(&simulation);
    apply_faults(
        &mut simulation,
        iter_storage_peers().filter(|peer| !replicas.contains(peer)).map(|peer| Fault::SetQuota(peer, 1000)),
    )?;
    simulation.advance_time(SECOND * 10)?;
    assert!(simulation.list_sealed_segments().values().all(|holders| holders.len() == 2));
    assert_all_delivered(&mut simulation, 8)
}

#[test]
fn small_segments_are_merged() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.enable_sealing(256 << 10))?;
    simulation.complete_call(SENDER, 1, Action::Create { members: vec![SENDER], is_open: true })?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, 270)?;
    simulation.advance_time(SECOND * 5)?;
    let segment_count = simulation.list_sealed_segments().len();
    // The acknowledged messages of the second group start a run for each small message of the first.
    for _ in 0..24 {
        save_message(&mut simulation)?;
        for _ in 0..66 {
            let send = simulation.create_send(SENDER, 4000, false);
            simulation.complete_call(SENDER, 1, send)?;
        }
        simulation.advance_time(SECOND * 2)?;
    }
    simulation.advance_time(SECOND * 10)?;
    assert!(simulation.list_sealed_segments().len() < segment_count + 10, "{:?}", query_totals(&mut simulation)?);
    assert_all_delivered(&mut simulation, 294)
}

#[test]
fn forced_recovery_keeps_the_readable_extents_of_a_damaged_segment() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration: &mut RunConfiguration| {
        configuration.enable_sealing(1 << 20);
        configuration.settings =
            ClusterSettings { replica_count: 1, write_quorum: 1, ..configuration.settings.clone() };
    })?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, 1100)?;
    simulation.advance_time(SECOND * 20)?;
    let holder = *list_first_holders(&simulation).first().unwrap();
    simulation.damage_segment(holder, FileFault::LostWrite);
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.advance_time(SECOND * 40)?;
    assert!(count_messages(&simulation, RECEIVER) < 1100 && count_gaps(&simulation, GapReason::Lost) == 0);
    accept_row_loss(&mut simulation)?;
    simulation.advance_time(SECOND * 60)?;
    let delivered_count = count_messages(&simulation, RECEIVER);
    assert!((1090..1100).contains(&delivered_count), "{delivered_count} messages; a segment has 65");
    Ok(())
}

#[test]
fn forced_recovery_from_logs_that_precede_a_rewrite_keeps_its_messages_and_keys() -> TestResult {
    let mut simulation = start_sealing_cluster(64 * PAYLOAD_BYTES)?;
    simulation.complete_call(SENDER, 1, Action::Create { members: vec![RECEIVER], is_open: true })?;
    let seal_keyed_sends = |simulation: &mut Simulation| {
        let mut sends = Vec::new();
        for _ in 0..5 {
            let send = simulation.create_send(SENDER, 10, true);
            sends.push((send.clone(), simulation.complete_call(SENDER, GROUP, send)?));
        }
        for _ in 0..62 {
            let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
            simulation.complete_call(SENDER, 1, send)?;
        }
        simulation.advance_time(SECOND * 30).map(|()| sends)
    };
    let kept_sends = seal_keyed_sends(&mut simulation)?;
    let old_segments = simulation.list_sealed_segments();
    let old_images = Vec::from_iter(iter_storage_peers().map(|peer| simulation.copy_image(peer)));
    // The rewrites also have messages and keys that the old logs lack.
    let undone_sends = seal_keyed_sends(&mut simulation)?;
    simulation.complete_call(SENDER, 1, Action::Purge { is_operator: false })?;
    simulation.advance_time(SECOND * 30)?;
    assert!(simulation.list_sealed_segments().keys().all(|id| !old_segments.contains_key(id)));
    for (peer, old_image) in iter_storage_peers().zip(old_images) {
        let image = simulation.capture_image(peer).with_shards_of(&old_image);
        simulation.restore_image(peer, &image)?;
    }
    apply_faults(&mut simulation, iter_storage_peers().map(Fault::Start))?;
    simulation.advance_time(SECOND * 30)?;
    accept_row_loss(&mut simulation)?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(count_messages(&simulation, RECEIVER), kept_sends.len());
    for (send, expected) in kept_sends {
        assert_eq!(simulation.complete_call(SENDER, GROUP, send)?, expected);
    }
    let (send, undone_result) = undone_sends[0].clone();
    let result = simulation.complete_call(SENDER, GROUP, send)?;
    assert!(matches!(result, CallResult::Acknowledged(_)) && result != undone_result, "{result:?}");
    Ok(())
}
