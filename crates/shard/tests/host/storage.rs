//! Checkpoints, full storage and damaged rows.

use crate::harness::{DAY, Harness, create_send};
use crate::operations::create_absent_peer;
use listcast_group::{ErrorCode, GroupSettings, Operation, Response};
use listcast_storage::{CrashOutcome, FileFault};
use listcast_wire::PeerId;
use std::time::Duration;

#[test]
fn burst_is_stored_only_if_it_stays_unacknowledged_or_keeps_growing() {
    // The first checkpoint stores the new shard.
    for (send_count, is_acknowledged, expected_counts) in [(1500, true, [1, 1]), (1500, false, [1, 2])] {
        let mut harness = Harness::new(DAY);
        (0..send_count).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
        if is_acknowledged {
            harness.run_call(Operation::Ack { sequence: send_count, event_id: 0 }, None).unwrap();
        }
        let initial_count = harness.host.statistics().checkpoint_count;
        harness.advance_time(Duration::from_secs(15));
        assert_eq!([initial_count, harness.host.statistics().checkpoint_count], expected_counts);
    }
    let mut harness = Harness::new(DAY);
    (0..6000).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
    assert!(harness.host.statistics().checkpoint_count > 1);
}

#[test]
fn full_storage_deletes_the_messages_that_the_last_ack_of_a_large_group_releases() {
    let mut harness = Harness::new(DAY);
    harness.run_call(create_send(), None).unwrap();
    for number in 10..250 {
        harness.run_call(Operation::Join { peer: Some(PeerId([number; 16])) }, None).unwrap();
    }
    harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    let initial_bytes = harness.get_stored_bytes();
    harness.disk.set_full(true);
    harness.run_call(Operation::Ack { sequence: 1, event_id: 0 }, None).unwrap();
    harness.advance_time(Duration::from_secs(5));
    assert!(harness.get_stored_bytes() <= initial_bytes - 4096);
}

#[test]
fn full_storage_deletes_obsolete_group_records_and_then_stays_idle() {
    let mut harness = Harness::new(DAY);
    for name in ["group-2", "group-3"] {
        harness.submit_call(
            name,
            Operation::Create { members: vec![listcast_wire::PeerId([crate::harness::CALLER; 16])], is_open: true },
        );
    }
    harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    let live_bytes = harness.get_stored_bytes();
    harness.run_call(create_send(), None).unwrap();
    harness.run_call(Operation::Ack { sequence: 1, event_id: 0 }, None).unwrap();
    harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    assert!(harness.get_stored_bytes() > live_bytes * 5 / 4);
    let checkpoint_count = harness.host.statistics().checkpoint_count;
    harness.disk.set_full(true);
    assert_eq!(harness.run_call(create_send(), None), Err(ErrorCode::StorageFull));
    harness.advance_time(Duration::from_secs(60));
    assert!(harness.get_stored_bytes() <= live_bytes * 9 / 8);
    // The refusal has changed its caller's record.
    assert_eq!(harness.host.statistics().checkpoint_count, checkpoint_count + 1);
}

#[test]
fn copy_with_a_lost_group_record_stays_damaged_across_restarts() {
    let mut harness = Harness::new(DAY);
    harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    let manifest_bytes =
        harness.disk.capture_image(CrashOutcome::KEEP_ALL).byte_count() as u64 - harness.get_stored_bytes();
    harness.disk.inject_fault(FileFault::LostWrite, manifest_bytes);
    for _ in 0..2 {
        harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
        assert_eq!(harness.run_call(Operation::Describe, None), Err(ErrorCode::Unavailable));
    }
}

#[test]
fn checkpoint_beside_a_busy_large_group_takes_little_space() {
    let mut harness = Harness::new(DAY);
    let members = Vec::from_iter((0..40_000).map(create_absent_peer));
    harness.create_group("large", &members, GroupSettings::default());
    // Their locators are staged after the groups.
    harness.create_group("deleted", &members[..5000], GroupSettings::default());
    harness.call_group("deleted", Operation::Delete).unwrap();
    harness.advance_time(Duration::from_secs(1));
    harness.restart_intact_host();
    harness.disk.set_quota(Some(32 << 20));
    harness.create_group("deleted", &members[5000..10_000], GroupSettings::default());
    harness.call_group("deleted", Operation::Delete).unwrap();
    harness.advance_time(Duration::from_secs(1));
    let checkpoint_count = harness.host.statistics().checkpoint_count;
    let mut last_sequence = 0;
    while harness.host.statistics().checkpoint_count == checkpoint_count {
        last_sequence += 1;
        assert_eq!(harness.call_group("large", create_send()), Ok(Response::Sent { sequence: last_sequence }));
        harness.advance_time(Duration::from_micros(250));
    }
    harness.restart_intact_host();
    assert_eq!(harness.list_retained("large"), Vec::from_iter(1..=last_sequence));
}
