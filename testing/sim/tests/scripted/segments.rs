//! Sealed segments: sealing, repair, reads, release and the room that they take.

use std::collections::BTreeSet;

use listcast_directory::control::OperatorCommand;
use listcast_group::{DEFAULT_TIMEOUT, GapReason};
use listcast_sim::check::Violation;
use listcast_sim::history::{Action, CallResult, Observation, PeerNumber};
use listcast_sim::{DiskCondition, DiskDamage, Fault, Partition, RunConfiguration, Simulation};
use listcast_storage::FileFault;

use crate::support::*;

pub const PAYLOAD_BYTES: usize = 1000;
/// The ninth byte of the key of a message's row, and of a location row.
pub const MESSAGE_KIND: u8 = b'm';
pub const LOCATION_KIND: u8 = b'x';
/// The peers beyond the replicas and the members, which [`start_with_spare_hosts`] adds.
const SPARE_PEERS: std::ops::Range<PeerNumber> = 7..12;

/// Every message starts a run, and has a segment of its own.
pub fn seal_every_message(configuration: &mut RunConfiguration) {
    configuration.enable_sealing(PAYLOAD_BYTES as u64);
}

pub fn save_messages(simulation: &mut Simulation, message_count: usize) -> TestResult {
    (0..message_count).try_for_each(|_| {
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
        acknowledge_call(simulation, SENDER, send)
    })
}

#[track_caller]
pub fn wait_for_segments(simulation: &mut Simulation, segment_count: usize) -> TestResult {
    let is_sealed = |simulation: &Simulation| simulation.list_sealed_segments().len() == segment_count;
    assert!(simulation.wait_until(SECOND * 30, is_sealed)?, "{:?}", simulation.list_sealed_segments());
    simulation.wait_until_segments_settle()
}

/// Starts a cluster whose `RECEIVER` is offline and owed `message_count` sealed messages.
pub fn start_with_segments(message_count: usize) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(1, 2, seal_every_message)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, message_count)?;
    wait_for_segments(&mut simulation, message_count).map(|()| simulation)
}

/// Starts a cluster with three replicas, `SPARE_PEERS` and two copies of each segment, which no replica then holds. Its
/// `RECEIVER` is offline.
pub fn start_sealing_cluster(seal_bytes: usize) -> Result<Simulation, Violation> {
    let mut configuration = RunConfiguration::new(1, STORAGE_PEERS.len(), 2);
    configuration.enable_sealing(seal_bytes as u64);
    let settings = &mut configuration.settings;
    (settings.initial_shard_count, settings.replica_count, settings.write_quorum) = (1, 3, 2);
    (settings.segment_copy_count, configuration.storage_size_shift) = (Some(2), 14);
    let mut simulation = Simulation::start(configuration)?;
    simulation.wait_until_healthy()?;
    acknowledge_call(&mut simulation, SENDER, Action::Create { members: vec![SENDER, RECEIVER], is_open: true })?;
    SPARE_PEERS.into_iter().try_for_each(|_| simulation.add_peer(true).map(drop))?;
    simulation.wait_until_healthy()?;
    simulation.apply_fault(Fault::Kill(RECEIVER)).map(|()| simulation)
}

/// Restarts the controllers' leader until a replica leads. The disk of a segment's holder then does not delay the leader.
pub fn move_leadership_to_replica(simulation: &mut Simulation) -> TestResult {
    for _ in 0..20 {
        let leader = simulation.find_controller_leader().unwrap();
        if list_replica_peers(simulation).contains(&leader) {
            return Ok(());
        }
        apply_faults(simulation, [Fault::Kill(leader), Fault::Start(leader)])?;
        simulation.advance_time(SECOND * 10)?;
    }
    panic!("no replica has become the leader within 20 elections");
}

/// Like [`start_sealing_cluster`], with `message_count` segments whose rows are dropped.
pub fn start_with_spare_hosts(message_count: usize) -> Result<Simulation, Violation> {
    let mut simulation = start_sealing_cluster(PAYLOAD_BYTES)?;
    save_messages(&mut simulation, message_count)?;
    wait_for_segments(&mut simulation, message_count)?;
    simulation.advance_time(SECOND * 2).map(|()| simulation)
}

/// Starts a run of 16 segments, and returns once the first is listed. The run needs over a second for the others.
pub fn start_slow_run() -> Result<Simulation, Violation> {
    let mut simulation = start_sealing_cluster(16 * PAYLOAD_BYTES)?;
    move_leadership_to_replica(&mut simulation)?;
    let condition = DiskCondition::Delayed(MILLISECOND * 30);
    apply_faults(&mut simulation, iter_storage_peers().map(|peer| Fault::SetDiskCondition(peer, condition)))?;
    save_messages(&mut simulation, 16)?;
    assert!(simulation.wait_until(SECOND * 30, |simulation| !simulation.list_sealed_segments().is_empty())?);
    Ok(simulation)
}

pub fn iter_storage_peers() -> impl Iterator<Item = PeerNumber> {
    STORAGE_PEERS.chain(SPARE_PEERS)
}

pub fn list_replica_peers(simulation: &Simulation) -> Vec<PeerNumber> {
    iter_storage_peers().filter(|&peer| simulation.get_counter(peer, "shard_groups") > 0).collect()
}

pub fn list_first_holders(simulation: &Simulation) -> BTreeSet<PeerNumber> {
    simulation.list_sealed_segments().pop_first().unwrap().1
}

pub fn count_gaps(simulation: &Simulation, expected_reason: GapReason) -> usize {
    let is_gap = |observation: &Observation| matches!(observation, Observation::Gap { reason, .. } if *reason == expected_reason);
    simulation
        .get_history()
        .records
        .iter()
        .filter(|record| record.peer == RECEIVER && is_gap(&record.observation))
        .count()
}

/// Makes every replica lose the blocks with the rows of `GROUP` and `kind`.
pub fn lose_rows(simulation: &mut Simulation, kind: u8) -> TestResult {
    // The backups turn their last messages into rows at a deferred checkpoint.
    simulation.advance_time(SECOND * 20)?;
    let replicas = list_replica_peers(simulation);
    replicas.iter().for_each(|&peer| simulation.lose_rows(peer, GROUP, kind));
    apply_faults(simulation, replicas.into_iter().map(Fault::Start))?;
    simulation.advance_time(SECOND * 30)
}

/// Runs `listcast shard recover`, which gives up the rows that no replica has.
pub fn accept_row_loss(simulation: &mut Simulation) -> TestResult {
    let outage = simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards.remove(0);
    let (epoch, wall_time) = (outage.recoverable_epoch.unwrap(), simulation.get_wall_time());
    simulation.submit_command(SENDER, OperatorCommand::RecoverShard { shard: outage.shard, epoch, wall_time });
    simulation.advance_time(SECOND * 10)
}

#[test]
fn backlog_is_sealed_and_collected_on_two_three_and_many_hosts() -> TestResult {
    for host_count in [2, 3, 5, 9] {
        let mut configuration = RunConfiguration::new(1, host_count, 1);
        configuration.enable_sealing(16 * 4 * PAYLOAD_BYTES as u64);
        let mut simulation = Simulation::start(configuration)?;
        simulation.wait_until_healthy()?;
        acknowledge_call(&mut simulation, 0, Action::Create { members: vec![host_count], is_open: true })?;
        simulation.apply_fault(Fault::Kill(host_count))?;
        for _ in 0..200 {
            let send = simulation.create_send(0, PAYLOAD_BYTES, false);
            acknowledge_call(&mut simulation, 0, send)?;
        }
        simulation.advance_time(SECOND * 20)?;
        let segments = simulation.list_sealed_segments();
        assert!((35..=55).contains(&segments.len()), "{} segments", segments.len());
        assert!(segments.values().all(|holders| holders.len() == host_count.min(5)), "{segments:?}");
        simulation.check_convergence()?;
        assert!((0..host_count).all(|peer| simulation.list_stored_copies(peer).is_empty()));
    }
    Ok(())
}

#[test]
fn new_primaries_continue_a_run_and_its_orphans_are_deleted() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| configuration.enable_sealing(16 * PAYLOAD_BYTES as u64))?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    (0..5).try_for_each(|peer| {
        simulation.apply_fault(Fault::SetDiskCondition(peer, DiskCondition::Delayed(MILLISECOND * 10)))
    })?;
    for _ in 0..64 {
        let send = simulation.create_send(SENDER, PAYLOAD_BYTES, false);
        simulation.start_call(SENDER, GROUP, send, DEFAULT_TIMEOUT).unwrap();
    }
    for segment_count in [5, 20, 40] {
        assert!(
            simulation
                .wait_until(SECOND * 30, |simulation| simulation.list_sealed_segments().len() >= segment_count)?
        );
        let primary = simulation.find_primary(GROUP).unwrap();
        simulation.advance_time(MILLISECOND * 70)?;
        simulation.apply_fault(Fault::Kill(primary))?;
        simulation.advance_time(SECOND * 2)?;
        simulation.apply_fault(Fault::Start(primary))?;
    }
    wait_for_segments(&mut simulation, 64)?;
    simulation.check_convergence()
}

#[test]
fn copies_are_repaired_after_a_departure_an_empty_disk_a_rollback_and_damage() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    apply_faults(&mut simulation, iter_storage_peers().map(Fault::BackUpDisk))?;
    save_messages(&mut simulation, 19)?;
    wait_for_segments(&mut simulation, 20)?;
    let segment_ids = Vec::from_iter(simulation.list_sealed_segments().into_keys());
    let list_faults: [fn(PeerNumber) -> Vec<Fault>; 4] = [
        |peer| vec![Fault::DamageDisk(peer, DiskDamage::RollBack), Fault::Start(peer)],
        |peer| vec![Fault::DamageDisk(peer, DiskDamage::Erase), Fault::Start(peer)],
        |peer| vec![Fault::DamageFiles(peer, FileFault::LostWrite)],
        |peer| vec![Fault::Retire(peer)],
    ];
    for list_faults in list_faults {
        let holder = *simulation.list_sealed_segments().pop_last().unwrap().1.last().unwrap();
        apply_faults(&mut simulation, list_faults(holder))?;
        simulation.wait_until_segments_settle()?;
        assert!(simulation.list_sealed_segments().keys().eq(&segment_ids));
    }
    simulation.check_convergence()
}

/// No hourly query and no scrub may be what finds the missing copies.
#[test]
fn restarted_holder_counts_only_once_it_has_confirmed_its_copies() -> TestResult {
    let mut simulation = start_with_segments(3)?;
    let holder = list_replicas(&simulation)[1];
    simulation.advance_time(SECOND)?;
    apply_faults(&mut simulation, [Fault::DamageDisk(holder, DiskDamage::RollBack), Fault::Start(holder)])?;
    assert!(simulation.wait_until(SECOND * 4, |simulation| simulation.list_stored_copies(holder).len() == 3)?);
    Ok(())
}

#[test]
fn returning_holder_counts_again_without_a_transfer() -> TestResult {
    let mut simulation = start_with_segments(5)?;
    let holder = list_replicas(&simulation)[1];
    let copies = simulation.list_stored_copies(holder);
    simulation.apply_fault(Fault::Kill(holder))?;
    simulation.advance_time(SECOND * 20)?;
    assert_eq!(simulation.get_counter(simulation.find_primary(GROUP).unwrap(), "shard_under_replicated_segments"), 5);
    simulation.apply_fault(Fault::Start(holder))?;
    simulation.advance_time(SECOND * 20)?;
    assert_eq!(simulation.get_counter(simulation.find_primary(GROUP).unwrap(), "shard_under_replicated_segments"), 0);
    assert_eq!(
        (simulation.list_stored_copies(holder), simulation.get_counter(holder, "holder_pulled_bytes")),
        (copies, 0)
    );
    Ok(())
}

#[test]
fn segment_without_a_live_holder_is_built_again_from_rows_that_are_not_dropped() -> TestResult {
    let mut simulation = start_slow_run()?;
    let (old_id, holders) = simulation.list_sealed_segments().pop_first().unwrap();
    apply_faults(&mut simulation, holders.into_iter().map(Fault::Kill))?;
    let is_replaced = |simulation: &Simulation| !simulation.list_sealed_segments().contains_key(&old_id);
    assert!(simulation.wait_until(SECOND * 30, is_replaced)?);
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    assert!(simulation.wait_until(SECOND * 30, |simulation| count_messages(simulation, RECEIVER) == 16)?);
    simulation.check_convergence()
}

#[test]
fn segment_needs_a_write_quorum_of_holders() -> TestResult {
    let mut simulation = start_cluster(1, 2, seal_every_message)?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    let backups = list_replicas(&simulation).split_off(3);
    // These quotas leave room for the rows, and none for a copy.
    apply_faults(&mut simulation, backups.iter().map(|&peer| Fault::SetQuota(peer, 9000)))?;
    let send = simulation.create_send(SENDER, 4000, false);
    acknowledge_call(&mut simulation, SENDER, send)?;
    assert!(!simulation.wait_until(SECOND * 10, |simulation| !simulation.list_sealed_segments().is_empty())?);
    simulation.apply_fault(Fault::SetQuota(backups[0], 1 << 30))?;
    assert!(simulation.wait_until(SECOND * 10, |simulation| !simulation.list_sealed_segments().is_empty())?);
    assert_eq!(list_first_holders(&simulation).len(), 4);
    Ok(())
}

#[test]
fn member_gets_the_messages_that_only_segments_have() -> TestResult {
    for is_loss_accepted in [false, true] {
        let mut simulation = start_with_spare_hosts(300)?;
        lose_rows(&mut simulation, MESSAGE_KIND)?;
        if is_loss_accepted {
            accept_row_loss(&mut simulation)?;
        }
        simulation.apply_fault(Fault::Start(RECEIVER))?;
        simulation.advance_time(SECOND * 10)?;
        assert_eq!((count_messages(&simulation, RECEIVER), count_gaps(&simulation, GapReason::Lost)), (300, 0));
        let read_count = simulation.get_counter(simulation.find_primary(GROUP).unwrap(), "shard_sealed_read_count");
        assert!(read_count >= 300, "{read_count}");
        listcast_sim::check::check_history(simulation.get_history(), &[RECEIVER])?;
    }
    Ok(())
}

#[test]
fn unreachable_segment_delays_its_reader_and_gives_no_gap() -> TestResult {
    let mut simulation = start_with_spare_hosts(3)?;
    let holders = list_first_holders(&simulation);
    apply_faults(&mut simulation, holders.into_iter().map(Fault::Kill).chain([Fault::Start(RECEIVER)]))?;
    simulation.advance_time(SECOND * 60)?;
    assert_eq!((count_messages(&simulation, RECEIVER), count_gaps(&simulation, GapReason::Lost)), (0, 0));
    simulation.check_convergence()?;
    assert_eq!(count_messages(&simulation, RECEIVER), 3);
    Ok(())
}

#[test]
fn hole_among_the_locations_gives_no_gap() -> TestResult {
    let mut simulation = start_with_spare_hosts(3)?;
    lose_rows(&mut simulation, LOCATION_KIND)?;
    simulation.apply_fault(Fault::Start(RECEIVER))?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!((count_messages(&simulation, RECEIVER), count_gaps(&simulation, GapReason::Lost)), (0, 0));
    // These holders cannot supply the lists of extents before the rows are given up.
    let holders = list_first_holders(&simulation);
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill))?;
    // One of them may have led the controllers, and a new leader learns of the outage from the primary's next report.
    simulation.advance_time(SECOND)?;
    accept_row_loss(&mut simulation)?;
    simulation.advance_time(SECOND * 20)?;
    assert_eq!((count_messages(&simulation, RECEIVER), count_gaps(&simulation, GapReason::Lost)), (0, 0));
    apply_faults(&mut simulation, holders.into_iter().map(Fault::Start))?;
    assert!(simulation.wait_until(SECOND * 30, |simulation| count_messages(simulation, RECEIVER) == 3)?);
    assert_eq!(count_gaps(&simulation, GapReason::Lost), 0);
    Ok(())
}

#[test]
fn rows_with_a_hole_are_neither_sealed_nor_dropped() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        configuration.enable_sealing(8 * PAYLOAD_BYTES as u64);
        configuration.storage_size_shift = 14;
    })?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, 5)?;
    simulation.advance_time(SECOND * 20)?;
    let mut replicas = list_replicas(&simulation);
    let intact_replica = replicas.pop().unwrap();
    simulation.apply_fault(Fault::Pause(intact_replica))?;
    replicas.iter().for_each(|&peer| simulation.lose_rows(peer, GROUP, MESSAGE_KIND));
    apply_faults(&mut simulation, replicas.into_iter().map(Fault::Start))?;
    simulation.advance_time(SECOND * 20)?;
    let outage = simulation.query_cluster_status(SENDER)?.unwrap().unavailable_shards.remove(0);
    assert!(outage.reason.contains("backlog"), "{outage:?}");
    save_messages(&mut simulation, 5)?;
    simulation.advance_time(SECOND * 20)?;
    // A reader would also get dropped rows until their compaction.
    simulation.apply_fault(Fault::Resume(intact_replica))?;
    simulation.advance_time(SECOND * 30)?;
    simulation.heal_faults()?;
    assert!(simulation.wait_until(SECOND * 30, |simulation| count_messages(simulation, RECEIVER) == 10)?);
    Ok(())
}

/// Otherwise every holder counts as refusing, and none is left for other repairs or for a replacement.
#[test]
fn repair_without_an_intact_source_is_not_tried_on_every_holder() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    for holder in list_first_holders(&simulation) {
        apply_faults(&mut simulation, (0..32).map(|_| Fault::DamageFiles(holder, FileFault::LostWrite)))?;
    }
    simulation.advance_time(SECOND * 30)?;
    let failure_count: u64 =
        iter_storage_peers().map(|peer| simulation.get_counter(peer, "holder_refusal_count")).sum();
    assert!((1..=12).contains(&failure_count), "{failure_count} orders have failed");
    Ok(())
}

#[test]
fn unlisted_copy_of_a_segment_that_lacks_copies_is_readmitted_without_a_transfer() -> TestResult {
    let mut simulation = start_with_segments(3)?;
    let holder = list_replicas(&simulation)[1];
    let old_copies = simulation.list_stored_copies(holder);
    // The empty disk gets copies with new IDs, and is then replaced by the old one.
    let faults = [Fault::BackUpDisk(holder), Fault::DamageDisk(holder, DiskDamage::Erase), Fault::Start(holder)];
    apply_faults(&mut simulation, faults)?;
    simulation.wait_until_segments_settle()?;
    apply_faults(&mut simulation, [Fault::DamageDisk(holder, DiskDamage::RollBack), Fault::Start(holder)])?;
    apply_faults(&mut simulation, [Fault::SetDiskCondition(holder, DiskCondition::FailingWrites)])?;
    simulation.advance_time(SECOND * 10)?;
    apply_faults(&mut simulation, [Fault::SetDiskCondition(holder, DiskCondition::Healthy)])?;
    simulation.advance_time(SECOND * 30)?;
    let copies = simulation.list_stored_copies(holder);
    assert!(copies.len() == 3 && copies.iter().all(|copy| !old_copies.contains(copy)), "{copies:?}");
    assert_eq!(simulation.get_counter(holder, "holder_pulled_bytes"), 0);
    Ok(())
}

#[test]
fn forced_recovery_gives_up_a_segment_without_a_live_holder() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    let holders = list_first_holders(&simulation);
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Kill).chain([Fault::Start(RECEIVER)]))?;
    simulation.advance_time(SECOND * 30)?;
    assert_eq!(count_gaps(&simulation, GapReason::Lost), 0);
    accept_row_loss(&mut simulation)?;
    assert!(simulation.wait_until(SECOND * 20, |simulation| count_gaps(simulation, GapReason::Lost) == 1)?);
    apply_faults(&mut simulation, holders.iter().copied().map(Fault::Start))?;
    simulation.advance_time(SECOND * 30)?;
    assert!(holders.iter().all(|&holder| simulation.list_stored_copies(holder).len() == 1), "expected a quarantine");
    Ok(())
}

#[test]
fn deposed_primary_releases_nothing() -> TestResult {
    let mut simulation = start_with_spare_hosts(1)?;
    let (holders, primary) = (list_first_holders(&simulation), simulation.find_primary(GROUP).unwrap());
    // The primary applies the purge, and reads the segment's list, but reaches no other replica.
    let partition = Partition { is_symmetric: true, ..block_links(primary, list_replica_peers(&simulation)) };
    let replicas = list_replica_peers(&simulation).into_iter().filter(|peer| *peer != primary);
    apply_faults(&mut simulation, replicas.map(Fault::Pause).chain([Fault::AddPartition(partition)]))?;
    simulation.start_call(SENDER, GROUP, Action::Purge { is_operator: false }, SECOND).unwrap();
    assert!(simulation.wait_until(SECOND, |simulation| simulation.get_counter(primary, "shard_segments") == 0)?);
    simulation.advance_time(MILLISECOND * 500)?;
    assert!(holders.iter().all(|&holder| simulation.list_stored_copies(holder).len() == 1));
    simulation.apply_fault(Fault::Kill(primary))?;
    simulation.check_convergence()
}

#[test]
fn both_halves_of_a_split_keep_a_segment_until_neither_needs_it() -> TestResult {
    const GROUP_COUNT: usize = 16;
    let mut simulation = start_cluster(1, 2, |configuration| {
        configuration.enable_sealing(1 << 20);
        configuration.settings.peers_per_shard = 5;
    })?;
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    let shard_count = simulation.find_newest_directory().unwrap().shard_count();
    for group in 1..=GROUP_COUNT {
        simulation.complete_call(SENDER, group, Action::Create { members: vec![RECEIVER], is_open: true })?;
    }
    for index in 0..600 * shard_count {
        let send = simulation.create_send(SENDER, 2000, false);
        simulation.complete_call(SENDER, 1 + index % GROUP_COUNT, send)?;
    }
    simulation.advance_time(SECOND * 20)?;
    let segment_ids = Vec::from_iter(simulation.list_sealed_segments().into_keys());
    (0..15).try_for_each(|_| simulation.add_peer(true).map(drop))?;
    let is_split = |simulation: &Simulation| simulation.find_newest_directory().unwrap().shard_count() > shard_count;
    assert!(simulation.wait_until(SECOND * 30, is_split)?);
    // Later, each half rewrites its part of a shared segment.
    simulation.advance_time(SECOND * 2)?;
    assert!(segment_ids.iter().all(|id| simulation.list_sealed_segments().contains_key(id)));
    for group in 1..=GROUP_COUNT {
        simulation.complete_call(SENDER, group, Action::Purge { is_operator: false })?;
        simulation.advance_time(SECOND * 2)?;
    }
    simulation.check_convergence()
}

#[test]
fn copy_of_another_history_stays_for_seven_retention_periods() -> TestResult {
    let mut simulation = start_cluster(1, 2, |configuration| {
        seal_every_message(configuration);
        configuration.settings.retention = SECOND * 20;
    })?;
    simulation.advance_time(SECOND * 2)?;
    let old_images = Vec::from_iter(STORAGE_PEERS.map(|peer| simulation.copy_image(peer)));
    simulation.apply_fault(Fault::Kill(RECEIVER))?;
    save_messages(&mut simulation, 1)?;
    wait_for_segments(&mut simulation, 1)?;
    for (peer, old_image) in STORAGE_PEERS.zip(old_images) {
        let image = simulation.capture_image(peer).with_shards_of(&old_image);
        simulation.restore_image(peer, &image)?;
    }
    apply_faults(&mut simulation, STORAGE_PEERS.map(Fault::Start))?;
    simulation.advance_time(SECOND * 10)?;
    assert!(simulation.find_primary(GROUP).is_some() && simulation.list_sealed_segments().is_empty());
    for (duration, expected_count) in [(SECOND * 120, 1), (SECOND * 60, 0)] {
        simulation.advance_time(duration)?;
        assert!(STORAGE_PEERS.into_iter().all(|peer| simulation.list_stored_copies(peer).len() == expected_count));
    }
    Ok(())
}

#[test]
fn segments_make_a_full_cluster_refuse_no_send_earlier() -> TestResult {
    let count_saved_messages = |adjust: fn(&mut RunConfiguration)| {
        let mut simulation = start_cluster(1, 2, adjust)?;
        simulation.apply_fault(Fault::Kill(RECEIVER))?;
        apply_faults(&mut simulation, STORAGE_PEERS.map(|peer| Fault::SetQuota(peer, 1 << 20)))?;
        for saved_count in 0.. {
            let send = simulation.create_send(SENDER, 4000, false);
            if !matches!(simulation.complete_call(SENDER, GROUP, send)?, CallResult::Acknowledged(_)) {
                let used_bytes = simulation.get_counter(0, "holder_stored_bytes");
                return Ok((saved_count, used_bytes));
            }
            simulation.advance_time(MILLISECOND * 100)?;
        }
        unreachable!("the quota ends the loop")
    };
    let (unsealed_count, _) = count_saved_messages(|_| {})?;
    let (sealed_count, held_bytes) = count_saved_messages(|configuration| configuration.enable_sealing(64 << 10))?;
    assert!(sealed_count * 100 >= unsealed_count * 99, "{sealed_count} of {unsealed_count}");
    assert!(held_bytes > 512 << 10 && sealed_count * 4000 < 1 << 20, "{held_bytes} bytes are sealed");
    Ok(())
}
