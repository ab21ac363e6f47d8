//! Backups under faults, and the successors that are restored from them. The simulator audits each backup that ends.

use listcast_backup::BackupError;
use listcast_group::{GapReason, Response, Sequence};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, GroupNumber, Observation, PeerNumber};
use listcast_sim::{Fault, Partition, RunConfiguration, Simulation};
use listcast_wire::ThresholdKind;

use crate::segments::*;
use crate::support::*;

/// A backup reads about five messages a second at this rate.
const SLOW_RATE: Option<u64> = Some(5 * PAYLOAD_BYTES as u64);

/// Gives each answer and each chunk one message, and makes checkpoints and compactions frequent.
fn use_small_steps(configuration: &mut RunConfiguration) {
    configuration.lowered_thresholds.extend([ThresholdKind::Snapshot, ThresholdKind::Cluster]);
    configuration.storage_size_shift = 14;
}

/// Starts a cluster whose `RECEIVER` is offline and owed `message_count` messages.
fn start_with_backlog(message_count: usize, adjust: fn(&mut RunConfiguration)) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(1, 2, adjust)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, message_count).map(|()| simulation)
}

/// Returns the size of the new files.
#[track_caller]
fn take_backup(simulation: &mut Simulation, peer: PeerNumber) -> Result<u64, Violation> {
    simulation.start_backup(peer, None);
    Ok(simulation.finish_backup()?.unwrap().1)
}

fn send_keyed(simulation: &mut Simulation, send: Action) -> Result<Sequence, Violation> {
    match simulation.complete_call(SENDER, GROUP, send)? {
        CallResult::Acknowledged(Response::Sent { sequence }) => Ok(sequence),
        result => panic!("expected a sequence, got {result:?}"),
    }
}

/// Starts the restored `peers`, and moves the members to them.
fn start_successor(simulation: &mut Simulation, peers: &[PeerNumber]) -> TestResult {
    apply_faults(simulation, peers.iter().copied().map(Fault::Start))?;
    apply_faults(simulation, [SENDER, RECEIVER].map(Fault::Kill))?;
    simulation.distribute_secret(&[SENDER, RECEIVER])?;
    apply_faults(simulation, [SENDER, RECEIVER].map(Fault::Start))
}

/// Loses all storage peers, and restores the newest backup in `part_count` parts, with one further host.
fn replace_cluster(simulation: &mut Simulation, part_count: u16) -> TestResult {
    let peer_count = simulation.get_history().peer_ids.len();
    apply_faults(simulation, (0..peer_count).filter(|peer| ![SENDER, RECEIVER].contains(peer)).map(Fault::Retire))?;
    let peers = simulation.restore_backup(part_count)?;
    simulation.add_peer(true)?;
    start_successor(simulation, &peers)?;
    simulation.wait_until_healthy()
}

fn list_gaps(simulation: &Simulation) -> Vec<(Sequence, Sequence, GapReason)> {
    let records = simulation.get_history().records.iter().filter(|record| record.peer == RECEIVER);
    let gaps = records.filter_map(|record| match record.observation {
        Observation::Gap { first_sequence, last_sequence, reason, .. } => Some((first_sequence, last_sequence, reason)),
        _ => None,
    });
    gaps.collect()
}

/// Asserts that `RECEIVER` gets the first `message_count` sends once and in order, and then the skipped sequences as lost.
#[track_caller]
fn assert_backlog_delivered(simulation: &mut Simulation, message_count: usize) -> TestResult {
    let floor = simulation.find_newest_directory().unwrap().get_index_floor();
    simulation.wait_until(SECOND * 60, |simulation| list_gaps(simulation).iter().any(|gap| gap.1 == floor))?;
    let history = simulation.get_history();
    let sends = history.calls.iter().filter_map(|call| match call.get_response()? {
        Response::Sent { sequence } => Some((*sequence, call.get_message())),
        _ => None,
    });
    let deliveries = history.records.iter().filter(|record| record.peer == RECEIVER).filter_map(|record| {
        let Observation::Message { sequence, message, .. } = record.observation else { return None };
        Some((sequence, message))
    });
    assert_eq!(Vec::from_iter(deliveries), Vec::from_iter(sends.take(message_count)));
    let mut next_sequence = message_count as Sequence + 1;
    for (first_sequence, last_sequence, reason) in list_gaps(simulation) {
        assert_eq!((first_sequence, reason), (next_sequence, GapReason::Lost));
        next_sequence = last_sequence + 1;
    }
    assert_eq!(next_sequence, floor + 1);
    Ok(())
}

#[test]
fn successor_on_any_number_of_hosts_has_the_backlog_and_the_keys_and_repeats_no_sequence() -> TestResult {
    for part_count in [1, 3, 6] {
        let mut simulation = start_with_backlog(39, |configuration| {
            configuration.enable_sealing(16 * PAYLOAD_BYTES as u64);
            (configuration.settings.initial_shard_count, configuration.storage_size_shift) = (4, 14);
        })?;
        let keyed_send = simulation.create_send(SENDER, 100, true);
        assert_eq!(send_keyed(&mut simulation, keyed_send.clone())?, 40);
        simulation.advance_time(SECOND * 10)?;
        assert!(!simulation.list_sealed_segments().is_empty());
        take_backup(&mut simulation, 0)?;
        save_messages(&mut simulation, 5)?;
        replace_cluster(&mut simulation, part_count)?;
        assert_backlog_delivered(&mut simulation, 40)?;
        assert_eq!(send_keyed(&mut simulation, keyed_send)?, 40);
        let new_send = simulation.create_send(SENDER, 100, true);
        assert!(send_keyed(&mut simulation, new_send)? > 45);
        simulation.wait_until_segments_settle()?;
    }
    Ok(())
}

#[test]
fn later_backup_copies_only_what_an_ended_or_a_killed_one_lacks() -> TestResult {
    let mut simulation = start_with_backlog(100, use_small_steps)?;
    simulation.start_backup(0, SLOW_RATE);
    simulation.advance_time(SECOND * 15)?;
    assert!(simulation.kill_backup());
    assert!(simulation.get_backup_store().files.borrow().contains_key("backups/00000001.incomplete"));
    let resumed_count = take_backup(&mut simulation, 1)? as usize / PAYLOAD_BYTES;
    save_messages(&mut simulation, 10)?;
    let added_count = take_backup(&mut simulation, 2)? as usize / PAYLOAD_BYTES;
    assert!((25..60).contains(&resumed_count) && (10..15).contains(&added_count), "{resumed_count}, {added_count}");
    replace_cluster(&mut simulation, 1)?;
    assert_backlog_delivered(&mut simulation, 110)
}

#[test]
fn backup_continues_through_failovers_a_restart_of_its_node_and_splits() -> TestResult {
    let mut simulation = start_with_backlog(100, |configuration| {
        use_small_steps(configuration);
        configuration.settings.peers_per_shard = 6;
    })?;
    let shard_count = simulation.find_newest_directory().unwrap().shard_count();
    let node = list_replicas(&simulation)[1];
    simulation.start_backup(node, SLOW_RATE);
    for is_primary in [true, false, true] {
        simulation.advance_time(SECOND * 2)?;
        let peer = if is_primary { simulation.find_primary(GROUP).unwrap() } else { node };
        simulation.apply_fault(Fault::Kill(peer))?;
        simulation.schedule_fault(SECOND, Fault::Start(peer));
    }
    (0..10).try_for_each(|_| simulation.add_peer(true).map(drop))?;
    assert!(
        simulation.wait_until(SECOND * 30, |next| next.find_newest_directory().unwrap().shard_count() > shard_count)?
    );
    assert!(simulation.is_backup_running());
    let (summary, written_bytes) = simulation.finish_backup()?.unwrap();
    assert!(summary.shard_count > shard_count && written_bytes < 120 * PAYLOAD_BYTES as u64, "{summary:?}");
    replace_cluster(&mut simulation, 2)?;
    assert_backlog_delivered(&mut simulation, 100)
}

#[test]
fn rows_stay_while_a_backup_reads_them_and_go_after_it_is_killed() -> TestResult {
    for is_killed in [false, true] {
        let mut simulation = start_with_backlog(100, use_small_steps)?;
        let primary = simulation.find_primary(GROUP).unwrap();
        simulation.start_backup(0, SLOW_RATE);
        simulation.advance_time(SECOND * 2)?;
        simulation.apply_fault(Fault::Start(RECEIVER))?;
        simulation.advance_time(SECOND * 12)?;
        assert_eq!(simulation.get_counter(primary, "shard_retained_messages"), 0);
        assert!(simulation.get_segment_bytes(primary) > 100 * PAYLOAD_BYTES as u64);
        if is_killed {
            assert!(simulation.kill_backup());
        } else {
            assert!(simulation.finish_backup()?.unwrap().1 > 100 * PAYLOAD_BYTES as u64);
        }
        let timeout = if is_killed { SECOND * 35 } else { SECOND * 5 };
        assert!(simulation.wait_until(timeout, |next| next.get_segment_bytes(primary) < 10 * PAYLOAD_BYTES as u64)?);
    }
    Ok(())
}

#[test]
fn backup_takes_a_later_snapshot_if_a_segment_is_deleted_before_it_is_copied() -> TestResult {
    let mut simulation = start_with_spare_hosts(20)?;
    simulation.start_backup(0, Some(PAYLOAD_BYTES as u64));
    simulation.advance_time(SECOND * 8)?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.finish_backup()?.unwrap();
    assert!(simulation.get_backup_store().files.borrow().keys().all(|name| !name.starts_with("segments/")));
    Ok(())
}

#[test]
fn backup_waits_for_the_holders_of_a_segment_and_then_names_it() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    let (segment, holders) = simulation.list_sealed_segments().pop_first().unwrap();
    let node = list_replica_peers(&simulation)[0];
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill))?;
    simulation.start_backup(node, None);
    let error = simulation.finish_backup()?.unwrap_err();
    assert!(
        matches!(error, BackupError::Unavailable { .. }) && error.to_string().contains(&segment.to_string()),
        "{error}"
    );
    simulation.start_backup(node, None);
    simulation.schedule_fault(SECOND * 30, Fault::Start(*holders.first().unwrap()));
    simulation.finish_backup()?.unwrap();
    Ok(())
}

#[test]
fn successor_has_a_group_whose_name_got_a_home_site_during_the_backup() -> TestResult {
    const MOVED_GROUP: usize = 1;
    // The backlog keeps only one shard's copy unfinished.
    let mut simulation = start_with_backlog(100, |configuration| {
        use_small_steps(configuration);
        configuration.settings.initial_shard_count = 4;
    })?;
    let create_group = |simulation: &mut Simulation| {
        simulation.complete_call(SENDER, MOVED_GROUP, Action::Create { members: Vec::new(), is_open: true })
    };
    create_group(&mut simulation)?;
    simulation.start_backup(0, SLOW_RATE);
    simulation.advance_time(5 * SECOND)?;
    simulation.complete_call(SENDER, MOVED_GROUP, Action::Delete)?;
    assert!(simulation.create_home_namespace(SENDER, "group-1", 0)?);
    create_group(&mut simulation)?;
    assert!(simulation.is_backup_running());
    simulation.finish_backup()?.unwrap();
    replace_cluster(&mut simulation, 2)?;
    assert_eq!(create_group(&mut simulation)?, CallResult::Refused(listcast_group::ErrorCode::GroupExists));
    simulation.wait_until_primaries_are_home()
}

/// The primary's own node still has the old directory, and so asks the deposed primary.
#[test]
fn deposed_primary_gives_no_snapshot() -> TestResult {
    let mut simulation = start_with_backlog(1, |_| {})?;
    let primary = simulation.find_primary(GROUP).unwrap();
    simulation.advance_time(SECOND * 3)?;
    let sources = (0..=RECEIVER).filter(|&peer| peer != primary).collect();
    let partition = Partition { sources, destinations: [primary].into(), is_symmetric: true };
    simulation.apply_fault(Fault::AddPartition(partition.clone()))?;
    simulation.apply_fault(Fault::Pause(primary))?;
    save_messages(&mut simulation, 3)?;
    simulation.apply_fault(Fault::Resume(primary))?;
    simulation.start_backup(primary, None);
    simulation.schedule_fault(SECOND, Fault::RemovePartition(partition));
    simulation.finish_backup()?.unwrap();
    Ok(())
}

#[test]
fn shard_waits_for_its_part_and_takes_no_disk_of_the_predecessor() -> TestResult {
    let mut simulation = start_with_backlog(10, |configuration| configuration.settings.initial_shard_count = 2)?;
    take_backup(&mut simulation, 0)?;
    save_messages(&mut simulation, 10)?;
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Kill))?;
    apply_faults(&mut simulation, (0..3).map(Fault::Retire))?;
    let peers = simulation.restore_backup(2)?;
    simulation.distribute_secret(&[3, 4])?;
    start_successor(&mut simulation, &[peers[0], 3, 4])?;
    simulation.advance_time(SECOND * 60)?;
    let status = simulation.query_cluster_status(SENDER)?.unwrap();
    assert!(status.unavailable_shard_count > 0 && status.unavailable_shard_count < status.shard_count, "{status:?}");
    simulation.apply_fault(Fault::Start(peers[1]))?;
    simulation.wait_until_healthy()?;
    assert_backlog_delivered(&mut simulation, 10)
}

#[test]
fn successor_survives_the_crashes_of_its_first_nodes_and_can_be_backed_up() -> TestResult {
    for delay in [0, 500, 3000, 5010, 5050, 5200, 6000].map(|count| MILLISECOND * count) {
        let mut simulation =
            start_with_backlog(20, |configuration| configuration.enable_sealing(8 * PAYLOAD_BYTES as u64))?;
        simulation.advance_time(SECOND * 5)?;
        take_backup(&mut simulation, 0)?;
        apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Retire))?;
        let peers = simulation.restore_backup(3)?;
        apply_faults(&mut simulation, peers.iter().copied().map(Fault::Start))?;
        simulation.advance_time(delay)?;
        apply_faults(&mut simulation, peers.iter().copied().map(Fault::CutPower))?;
        apply_faults(&mut simulation, peers.iter().copied().map(Fault::Start))?;
        take_backup(&mut simulation, peers[2])?;
        replace_cluster(&mut simulation, 1)?;
        assert_backlog_delivered(&mut simulation, 20)?;
    }
    Ok(())
}

/// Starts a cluster whose only shard has `group_count` further groups, and `message_count` messages.
fn start_with_groups(group_count: GroupNumber, message_count: usize) -> Result<Simulation, Violation> {
    let mut simulation = start_with_backlog(message_count, use_small_steps)?;
    for group in 1..=group_count {
        simulation.complete_call(SENDER, group, Action::Create { members: vec![SENDER], is_open: true })?;
    }
    simulation.advance_time(SECOND * 5).map(|()| simulation)
}

#[test]
fn records_and_rows_of_a_distant_primary_are_read_with_a_window() -> TestResult {
    for (group_count, message_count) in [(400, 0), (0, 200)] {
        let mut simulation = start_with_groups(group_count, message_count)?;
        let node = list_replicas(&simulation)[1];
        simulation.apply_fault(Fault::SetDelay(node, MILLISECOND * 100))?;
        let start_time = simulation.get_time();
        take_backup(&mut simulation, node)?;
        let duration = simulation.get_time() - start_time;
        // With one request in flight, it takes over 11 s.
        assert!(duration < SECOND * 8, "{group_count} groups and {message_count} messages took {duration:?}");
    }
    Ok(())
}

#[test]
fn snapshot_resumes_if_the_primary_changes_faster_than_it_is_read() -> TestResult {
    let mut simulation = start_with_groups(400, 0)?;
    simulation.start_backup(0, Some(2000));
    let start_time = simulation.get_time();
    simulation.finish_backup()?.unwrap();
    let duration = simulation.get_time() - start_time;
    simulation.start_backup(0, Some(2000));
    for _ in 0..8 {
        simulation.advance_time(duration / 2)?;
        let primary = simulation.find_primary(GROUP).unwrap();
        simulation.apply_fault(Fault::Kill(primary))?;
        simulation.schedule_fault(SECOND, Fault::Start(primary));
    }
    assert!(!simulation.is_backup_running(), "a backup without faults took {duration:?}");
    simulation.finish_backup()?.unwrap();
    Ok(())
}
