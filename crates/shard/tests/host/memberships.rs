//! Ended memberships, and the notifications and audits of members.

use crate::harness::{DAY, Harness, OFFLINE_PEER, create_send, get_group};
use listcast_group::protocol::{Broadcast, CursorReport, ToMember, ToShard, hash_membership};
use listcast_group::{ErrorCode, Operation};
use listcast_shard::ShardOutput;
use listcast_wire::PeerId;
use std::collections::BTreeSet;
use std::time::Duration;

#[test]
fn ack_frees_the_messages_after_those_of_an_offline_former_member() {
    let mut harness = Harness::new(DAY);
    let peer = Some(OFFLINE_PEER);
    for operation in
        [Operation::Join { peer }, create_send(), Operation::Ack { sequence: 1 }, Operation::Leave { peer }]
    {
        harness.run_call(operation, None).unwrap();
    }
    for sequence in 2..5 {
        harness.run_call(create_send(), None).unwrap();
        harness.run_call(Operation::Ack { sequence }, None).unwrap();
        assert_eq!(harness.host.statistics().retained_messages, 1);
    }
}

/// Confirms every leave of `CALLER` in a report with `cursor`, and returns the number of its remaining intervals.
fn confirm_leaves(harness: &mut Harness, cursor: u64) -> usize {
    let report = CursorReport { group: get_group(), cursor, confirmed_leave_index: u64::MAX, is_progressing: false };
    harness.send_message(ToShard::Report(vec![report]));
    harness.outputs.clear();
    harness.send_message(ToShard::Fetch { group: get_group(), after: None, max_bytes: 0, missing: None });
    let [ShardOutput::ToMember { message: ToMember::Messages { status, .. }, .. }] = &harness.outputs[..] else {
        panic!("expected one answer, got {:?}", harness.outputs);
    };
    status.intervals.len()
}

#[test]
fn report_that_an_ack_has_overtaken_does_not_drop_an_ended_membership() {
    let mut harness = Harness::new(DAY);
    for operation in [create_send(), Operation::Delete, Operation::Ack { sequence: 1 }] {
        harness.run_call(operation, None).unwrap();
    }
    assert_eq!([0, 1].map(|cursor| confirm_leaves(&mut harness, cursor)), [1, 0]);
}

#[test]
fn empty_membership_above_the_last_ack_is_dropped() {
    let (mut harness, peer) = (Harness::new(DAY), None);
    for operation in
        [create_send(), Operation::Leave { peer }, create_send(), Operation::Join { peer }, Operation::Leave { peer }]
    {
        harness.run_call(operation, None).unwrap();
    }
    assert_eq!(confirm_leaves(&mut harness, 1), 0);
}

#[test]
fn memberships_of_a_peer_that_confirms_nothing_are_bounded() {
    let run_membership = |harness: &mut Harness, has_message: bool| {
        harness.run_call(Operation::Join { peer: Some(OFFLINE_PEER) }, None)?;
        if has_message {
            harness.run_call(create_send(), None)?;
        }
        harness.run_call(Operation::Leave { peer: Some(OFFLINE_PEER) }, None)
    };
    let retention = Duration::from_secs(60);
    let mut harness = Harness::new(retention);
    assert_eq!((0..5000).find_map(|_| run_membership(&mut harness, false).err()), None);
    assert_eq!((0..5000).find_map(|_| run_membership(&mut harness, true).err()), Some(ErrorCode::Overloaded));
    harness.advance_time(retention * 2);
    assert_eq!((0..100).find_map(|_| run_membership(&mut harness, true).err()), None);
}

#[test]
fn member_that_never_acknowledges_does_not_delay_the_notification_of_a_new_message() {
    let mut harness = Harness::new(DAY);
    harness.run_call(create_send(), None).unwrap();
    for sequence in 2..6 {
        harness.advance_time(Duration::from_secs(300 + sequence));
        harness.run_call(create_send(), None).unwrap();
        harness.advance_time(Duration::from_secs(2));
        let is_head = |output: &ShardOutput| matches!(output, ShardOutput::Multicast { message: Broadcast::Head { sequence: head, .. }, .. } if *head == sequence);
        assert!(harness.outputs.iter().any(is_head), "no notification of sequence {sequence}");
    }
}

#[test]
fn statuses_of_a_burst_share_a_frame_and_precede_the_first_message() {
    const MEMBER: u8 = 2;
    let mut harness = Harness::new(DAY);
    harness.admit_peer(MEMBER);
    harness.advance_time(Duration::from_secs(1));
    let create_groups = |harness: &mut Harness, numbers: std::ops::Range<u32>| {
        for number in numbers {
            let operation = Operation::Create { members: vec![PeerId([MEMBER; 16])], is_open: true };
            harness.submit_call(&format!("room-{number}"), operation);
        }
    };
    create_groups(&mut harness, 0..10);
    assert_eq!(harness.list_status_counts(MEMBER), [1]);
    harness.submit_call("room-9", create_send());
    assert_eq!(harness.list_status_counts(MEMBER), [1, 9]);
    create_groups(&mut harness, 10..15);
    harness.advance_time(Duration::from_millis(50));
    assert_eq!(harness.list_status_counts(MEMBER), [1, 9, 5]);
}

#[test]
fn failover_of_100_000_groups_costs_an_informed_member_one_page() {
    let mut harness = Harness::new(DAY);
    harness.restart_with_silent_groups(100_000);
    let audits = harness.answer_audits(600, true);
    assert_eq!(audits.iter().map(|audit| audit.statuses.len()).collect::<Vec<_>>(), [64]);
    assert_eq!(audits[0].statuses[63].group.as_str(), "group-100000");
    assert_eq!(harness.host.poll_timeout(), None);
}

#[test]
fn audit_is_repeated_with_backoff_and_pages_through_all_silent_memberships() {
    let mut harness = Harness::new(DAY);
    harness.restart_with_silent_groups(1000);
    harness.advance_time(Duration::from_secs(60));
    assert_eq!(harness.take_audits().len(), 6);
    let audits = harness.answer_audits(600, false);
    let statuses: Vec<_> = audits.iter().flat_map(|audit| &audit.statuses).collect();
    let groups: BTreeSet<_> = statuses.iter().map(|status| &status.group).collect();
    assert_eq!((statuses.len(), groups.len()), (1000, 1000));
    assert_eq!(audits[0].digest, statuses.iter().fold(0, |digest, next| digest ^ hash_membership(&next.intervals)));
}

#[test]
fn members_whose_status_was_multicast_are_audited_at_a_bounded_rate() {
    let mut harness = Harness::new(DAY);
    harness.run_call(Operation::Delete, None).unwrap();
    (10..210).for_each(|number| harness.admit_peer(number));
    let members = (10..210).map(|number| PeerId([number; 16])).collect();
    harness.run_call(Operation::Create { members, is_open: true }, None).unwrap();
    harness.advance_time(Duration::from_millis(1500));
    assert_eq!(harness.take_audits().len(), 128);
    // From the first message on, the cursors account for the memberships.
    harness.run_call(create_send(), None).unwrap();
    harness.advance_time(Duration::from_secs(60));
    assert_eq!(harness.take_audits(), []);
}
