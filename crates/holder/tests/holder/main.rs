//! The holder against a scripted primary.

mod harness;

use harness::{DATA_BYTES, Harness, PRIMARY, RELAY, SECOND, create_copy_id, get_shard};
use listcast_directory::{Change, ShardId};
use listcast_holder::CopyState::{Absent, Damaged, Intact, Pending};
use listcast_holder::{Body, CopyId, MemorySegmentStore, ORDER_LIFETIME, SegmentId};
use listcast_storage::FileFault;
use listcast_wire::PeerIndex;
use std::time::Duration;

/// Makes [`FileFault`] hit this sector of the only file.
fn select_sector(sector_index: u64) -> u64 {
    sector_index << 16
}

#[test]
fn copy_is_reported_intact_only_once_it_is_durable() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.machines[0].is_disk_stalled = true;
    harness.send_order(0, copy, &[PRIMARY], 1 << 30);
    harness.advance_time(SECOND);
    assert_eq!(harness.find_reported_state(0, copy), Some(Pending));
    harness.machines[0].is_disk_stalled = false;
    harness.advance_time(SECOND);
    assert_eq!(harness.find_reported_state(0, copy), Some(Intact));
    harness.restart_holder(0, true);
    assert!(harness.has_data(0, copy));
}

#[test]
fn pull_keeps_to_its_rate_and_ends_when_the_primary_is_silent() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.send_order(0, copy, &[PRIMARY], 64 << 10);
    harness.advance_time(5 * SECOND);
    assert_eq!(harness.machines[0].holder.statistics().pulled_bytes / (64 << 10), 5);
    harness.advance_time(ORDER_LIFETIME);
    assert_eq!(harness.find_reported_state(0, copy), Some(Absent));
    assert!(harness.machines[0].holder.is_idle());
}

#[test]
fn pull_takes_each_block_from_a_source_that_has_it_intact() {
    let (mut harness, copies) = (Harness::new(), [1, 2, 3].map(|counter| create_copy_id(0, counter)));
    for peer in [0, 1] {
        assert_eq!(harness.place_copy(peer, copies[peer], &[PRIMARY]), Intact);
        harness.machines[peer].store.inject_fault(FileFault::LostWrite, select_sector(100 + 40 * peer as u64));
        assert!(!harness.has_data(peer, copies[peer]));
    }
    assert_eq!(harness.place_copy(2, copies[2], &[0]), Absent);
    assert_eq!(harness.find_reported_state(0, copies[0]), Some(Damaged));
    assert_eq!(harness.place_copy(2, copies[2], &[0, 1]), Intact);
    assert!(harness.has_data(2, copies[2]));
}

#[test]
fn pull_passes_over_a_silent_source_and_fails_without_any() {
    let (mut harness, copies) = (Harness::new(), [1, 2].map(|counter| create_copy_id(0, counter)));
    harness.machines[2].is_silent = true;
    assert_eq!(harness.place_copy(0, copies[0], &[2, PRIMARY]), Intact);
    harness.is_primary_serving = false;
    assert_eq!(harness.place_copy(1, copies[1], &[2, PRIMARY]), Absent);
    assert_eq!(harness.place_copy(1, copies[1], &[]), Absent);
}

#[test]
fn scrub_finds_a_flipped_bit_and_the_holder_replaces_the_copy_from_itself() {
    let (mut harness, [old, new]) = (Harness::new(), [1, 2].map(|counter| create_copy_id(0, counter)));
    harness.place_copy(0, old, &[PRIMARY]);
    harness.machines[0].store.inject_fault(FileFault::FlippedBit, select_sector(1200));
    harness.advance_time(5 * SECOND);
    assert_eq!(harness.find_reported_state(0, old), Some(Damaged));
    assert_eq!(harness.place_copy(0, new, &[0]), Intact);
    harness.advance_time(20 * SECOND);
    assert_eq!(harness.machines[0].holder.get_copy_state(&new), Intact);
    assert!(harness.has_data(0, new));
}

#[test]
fn scrub_reads_as_many_blocks_a_second_from_small_copies_as_from_a_large_one() {
    let mut harness = Harness::new();
    harness.data.truncate(16_000);
    let copies = Vec::from_iter((0..48).map(|counter| {
        let copy = create_copy_id(counter, counter);
        CopyId { segment: SegmentId { data_bytes: 16_000, ..copy.segment }, ..copy }
    }));
    copies.iter().for_each(|&copy| assert_eq!(harness.place_copy(0, copy, &[PRIMARY]), Intact));
    harness.restart_holder(0, false);
    (0..48).for_each(|index| harness.machines[0].store.inject_fault(FileFault::FlippedBit, index));
    for (duration, expected_count) in [(SECOND / 2, 16), (SECOND, 32), (3 * SECOND, 48)] {
        harness.advance_time(duration);
        assert_eq!(harness.machines[0].holder.statistics().damage_count, expected_count);
    }
}

#[test]
fn pause_between_the_passes_of_the_scrub_grows() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.place_copy(0, copy, &[PRIMARY]);
    harness.advance_time(200 * SECOND);
    harness.machines[0].store.inject_fault(FileFault::FlippedBit, select_sector(1200));
    for (duration, expected_count) in [(20 * SECOND, 0), (200 * SECOND, 1)] {
        harness.advance_time(duration);
        assert_eq!(harness.machines[0].holder.statistics().damage_count, expected_count);
    }
}

#[test]
fn delayed_release_does_not_delete_a_readmitted_copy() {
    let (mut harness, [old, new]) = (Harness::new(), [1, 2].map(|counter| create_copy_id(0, counter)));
    harness.place_copy(0, old, &[PRIMARY]);
    let statistics = harness.machines[0].holder.statistics();
    assert_eq!(harness.place_copy(0, new, &[]), Intact);
    assert_eq!(harness.machines[0].holder.statistics().stored_bytes, statistics.stored_bytes);
    harness.release_copy(1, 0, old, Duration::ZERO);
    assert!(!harness.has_data(0, old) && harness.has_data(0, new));
    harness.release_copy(1, 0, new, Duration::ZERO);
    assert_eq!(harness.machines[0].holder.statistics().stored_bytes, 0);
}

#[test]
fn copy_is_reported_to_every_descendant_shard_and_deleted_once_all_have_released_it() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.place_copy(0, copy, &[PRIMARY]);
    harness.restart_holder(0, false);
    harness.received.clear();
    harness.advance_time(SECOND);
    assert_eq!(Vec::from_iter(harness.received.iter().map(|(_, shard, _)| u32::from(*shard))), [2, 3]);
    for shard_number in [2, 2, 6] {
        harness.release_copy(shard_number, 0, copy, Duration::ZERO);
        assert!(harness.has_data(0, copy));
    }
    harness.release_copy(7, 0, copy, Duration::ZERO);
    assert!(!harness.has_data(0, copy));
    // The removal was not synced, so the copy returns as an orphan.
    harness.restart_holder(0, true);
    harness.received.clear();
    harness.advance_time(SECOND);
    assert_eq!(harness.find_reported_state(0, copy), Some(Intact));
}

#[test]
fn release_is_confirmed_is_reported_to_the_other_half_and_outlasts_a_failed_removal() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.place_copy(0, copy, &[PRIMARY]);
    harness.advance_time(300 * SECOND);
    harness.received.clear();
    harness.machines[0].store.set_removals_failing(true);
    harness.release_copy(2, 0, copy, Duration::ZERO);
    assert!(matches!(
        &harness.received[..],
        [(_, _, Body::Report(confirmed)), (_, shard, Body::Report(reported))]
            if *confirmed == [(copy, Absent)] && *shard == get_shard(3) && *reported == [(copy, Intact)]
    ));
    harness.release_copy(3, 0, copy, Duration::ZERO);
    harness.advance_time(20 * SECOND);
    assert!(harness.has_data(0, copy));
    harness.machines[0].store.set_removals_failing(false);
    harness.advance_time(5 * SECOND);
    assert!(!harness.has_data(0, copy) && harness.machines[0].holder.is_idle());
}

#[test]
fn old_process_reports_its_copies_to_a_new_primary() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.place_copy(0, copy, &[PRIMARY]);
    harness.advance_time(300 * SECOND);
    harness.received.clear();
    harness
        .directory
        .apply_changes(vec![Change::SetPrimary { shard: get_shard(3), primary: Some(PeerIndex(2)) }])
        .unwrap();
    harness.advance_time(18 * SECOND);
    assert_eq!(Vec::from_iter(harness.received.iter().map(|(_, shard, _)| u32::from(*shard))), [3]);
}

#[test]
fn quarantine_delays_a_release_and_ends_if_a_shard_lists_the_copy() {
    let (mut harness, copy, quarantine) = (Harness::new(), create_copy_id(0, 1), 10 * SECOND);
    harness.place_copy(0, copy, &[PRIMARY]);
    harness.release_copy(1, 0, copy, quarantine);
    harness.advance_time(quarantine / 2);
    harness.send_message((PRIMARY, get_shard(2)), 0, Body::Query(vec![copy]));
    for _ in 0..2 {
        harness.release_copy(1, 0, copy, quarantine);
        harness.advance_time(quarantine / 2);
        assert!(harness.has_data(0, copy));
    }
    harness.release_copy(1, 0, copy, quarantine);
    assert!(!harness.has_data(0, copy));
}

#[test]
fn new_copies_fill_three_quarters_of_the_disk_and_a_crowded_holder_deletes_none() {
    let mut harness = Harness::new();
    let copies = [0, 1, 2, 3].map(|counter| create_copy_id(counter, 9));
    let (legacy, file_bytes) = (CopyId { is_evictable: true, ..copies[0] }, copies[0].segment.get_file_bytes());
    // The capacity of the shards' storage is what the copies leave.
    let set_capacity = |harness: &mut Harness| {
        let machine = &mut harness.machines[0];
        machine.shard_space.capacity_bytes = 3 * file_bytes + 100 - machine.holder.statistics().stored_bytes;
    };
    for (copy, expected_state) in [(legacy, Intact), (copies[1], Intact), (copies[2], Absent)] {
        set_capacity(&mut harness);
        assert_eq!(harness.place_copy(0, copy, &[PRIMARY]), expected_state);
    }
    for (copy, is_stored) in [(copies[2], true), (copies[3], false)] {
        set_capacity(&mut harness);
        let order = harness.create_order(copy, &[PRIMARY], 1 << 30);
        harness.send_message(
            (PRIMARY, ShardId::ROOT),
            0,
            Body::PlaceWithin { order, max_percent: 100, is_background: false },
        );
        harness.advance_time(SECOND);
        assert_eq!(harness.has_data(0, copy), is_stored);
    }
    harness.machines[0].shard_space.used_bytes = 5 * file_bytes;
    harness.advance_time(SECOND * 61);
    assert!(harness.received.iter().any(|(.., body)| matches!(body, Body::Shed(ids) if ids.len() == 3)));
    assert!([legacy, copies[1], copies[2]].into_iter().all(|copy| harness.has_data(0, copy)));
}

#[test]
fn drained_holder_refuses_orders_and_waits_for_every_shard_but_not_for_a_quarantine() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.place_copy(0, copy, &[PRIMARY]);
    harness.machines[0].holder.begin_evacuation();
    assert_eq!(harness.place_copy(0, create_copy_id(1, 1), &[PRIMARY]), Absent);
    for (shard_number, expected_count) in [(2, 1), (3, 0)] {
        let is_request = |(_, shard, body): &(_, ShardId, Body)| {
            u32::from(*shard) == shard_number && matches!(body, Body::Shed(ids) if *ids == [copy])
        };
        assert!(harness.received.iter().any(is_request));
        harness.release_copy(shard_number, 0, copy, SECOND * 100);
        assert_eq!(harness.machines[0].holder.count_unreleased_copies(), expected_count);
    }
    assert!(harness.has_data(0, copy));
}

/// The scripted primary answers no read in the background.
#[test]
fn background_pull_ends_in_the_foreground_once_it_is_promoted_or_delays_another_order() {
    for promoted_counter in [0, 1] {
        let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
        for (copy, is_background) in [(copy, true), (create_copy_id(promoted_counter, 1), false)] {
            let order = harness.create_order(copy, &[PRIMARY], 1 << 30);
            harness.send_message(
                (PRIMARY, ShardId::ROOT),
                0,
                Body::PlaceWithin { order, max_percent: 94, is_background },
            );
        }
        assert!(harness.received.iter().any(|(.., body)| matches!(body, Body::ReadInBackground { .. })));
        harness.advance_time(SECOND * 3);
        assert!(harness.has_data(0, copy));
    }
}

#[test]
fn order_beyond_the_queue_is_not_refused_and_its_repetition_succeeds() {
    let mut harness = Harness::new();
    let copies: Vec<_> = (1..=12).map(|placement_counter| create_copy_id(0, placement_counter)).collect();
    harness.machines[0].is_disk_stalled = true;
    copies.iter().for_each(|&copy| harness.send_order(0, copy, &[PRIMARY], 1 << 30));
    assert_eq!(harness.find_reported_state(0, copies[11]), None);
    harness.machines[0].is_disk_stalled = false;
    harness.advance_time(SECOND);
    assert_eq!(harness.place_copy(0, copies[11], &[PRIMARY]), Intact);
}

#[test]
fn failing_or_stalled_disk_fails_the_order_and_not_the_next_one() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.machines[0].store.set_writes_failing(true);
    assert_eq!(harness.place_copy(0, copy, &[PRIMARY]), Absent);
    harness.machines[0].store.set_writes_failing(false);
    harness.machines[0].is_disk_stalled = true;
    assert_eq!(harness.place_copy(0, copy, &[PRIMARY]), Absent);
    harness.machines[0].is_disk_stalled = false;
    assert_eq!(harness.place_copy(0, copy, &[PRIMARY]), Intact);
    assert!(harness.has_data(0, copy));
}

#[test]
fn hung_sync_fails_its_order_and_leaves_no_copy() {
    let (mut harness, [stored, linked]) = (Harness::new(), [1, 2].map(|counter| create_copy_id(0, counter)));
    harness.place_copy(0, stored, &[PRIMARY]);
    for copy in [create_copy_id(1, 1), linked] {
        harness.machines[0].store.set_syncs_hanging(true);
        assert_eq!(harness.place_copy(0, copy, &[PRIMARY]), Absent);
        harness.machines[0].store.set_syncs_hanging(false);
        harness.advance_time(SECOND);
        assert!(harness.has_data(0, stored) && !harness.has_data(0, copy));
    }
}

#[test]
fn disk_whose_reads_hang_or_fail_confirms_no_copy_and_takes_none() {
    for set_fault in [MemorySegmentStore::set_reads_hanging, MemorySegmentStore::set_reads_failing] {
        let (mut harness, copies) = (Harness::new(), [0, 1].map(|counter| create_copy_id(counter, 1)));
        copies.iter().for_each(|&copy| assert_eq!(harness.place_copy(0, copy, &[PRIMARY]), Intact));
        // The scrub now pauses for minutes.
        harness.advance_time(300 * SECOND);
        set_fault(&harness.machines[0].store, true);
        harness.received.clear();
        harness.send_message((PRIMARY, ShardId::ROOT), 0, Body::Query(copies.into()));
        assert!(copies.iter().all(|&copy| harness.find_reported_state(0, copy) != Some(Intact)));
        harness.advance_time(6 * SECOND);
        assert_eq!(copies.map(|copy| harness.find_reported_state(0, copy)), [Some(Damaged); 2]);
        assert_eq!(harness.place_copy(0, create_copy_id(2, 1), &[PRIMARY]), Absent);
        set_fault(&harness.machines[0].store, false);
        assert_eq!(harness.place_copy(0, create_copy_id(2, 2), &[PRIMARY]), Intact);
        harness.restart_holder(0, false);
        assert_eq!(harness.machines[0].holder.get_copy_state(&copies[1]), Intact);
    }
}

#[test]
fn restart_keeps_the_damage_that_the_scrub_has_found() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.place_copy(0, copy, &[PRIMARY]);
    harness.machines[0].store.inject_fault(FileFault::LostWrite, select_sector(1200));
    harness.advance_time(5 * SECOND);
    harness.restart_holder(0, true);
    assert_eq!(harness.machines[0].holder.get_copy_state(&copy), Damaged);
}

#[test]
fn invalid_requests_are_declined_and_a_peer_without_storage_is_ignored() {
    let (mut harness, copy) = (Harness::new(), create_copy_id(0, 1));
    harness.place_copy(0, copy, &[PRIMARY]);
    for data_bytes in [0, u32::MAX] {
        let invalid = CopyId { segment: SegmentId { data_bytes, ..copy.segment }, ..copy };
        assert_eq!(harness.place_copy(0, invalid, &[PRIMARY]), Absent);
    }
    for (start, end) in [(DATA_BYTES, u32::MAX), (u32::MAX, u32::MAX), (9, 3)] {
        harness.send_message((PRIMARY, ShardId::ROOT), 0, Body::Read { segment: copy.segment, blocks: start..end });
        assert!(matches!(harness.received.last(), Some((0, _, Body::Blocks { sealed, .. })) if sealed.is_empty()));
    }
    harness.send_message((RELAY, ShardId::ROOT), 0, Body::Release { copies: vec![copy], quarantine: Duration::ZERO });
    assert_eq!(harness.machines[0].holder.get_copy_state(&copy), Intact);
}
