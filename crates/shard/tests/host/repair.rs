//! Fetches and repair in large groups.

use crate::harness::{CALLER, DAY, Harness, LARGE_GROUP_PEERS, create_send, get_group};
use listcast_directory::testing::create_admission;
use listcast_directory::{Change, DirectoryUpdate, PeerState};
use listcast_group::protocol::{Broadcast, CursorReport, MissingRange, ToMember, ToShard};
use listcast_group::{ErrorCode, Operation, Response};
use listcast_shard::ShardOutput;
use listcast_wire::{PeerId, PeerIndex};
use std::time::Duration;

#[test]
fn fetch_answers_that_wait_for_a_commit_have_a_bounded_size() {
    let mut harness = Harness::new(DAY);
    (0..100).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
    harness.is_disk_stalled = true;
    assert_eq!(harness.run_call(create_send(), None), Err(ErrorCode::Unavailable));
    (0..400).for_each(|_| {
        harness.send_message(ToShard::Fetch { group: get_group(), after: Some(0), max_bytes: 1 << 20, missing: None })
    });
    harness.is_disk_stalled = false;
    harness.call_host(|_, _| {});
    let get_size = |output: &ShardOutput| match output {
        ShardOutput::ToMember { message: ToMember::Messages { messages, .. }, .. } => messages.len() * 4000,
        _ => 0,
    };
    let held_bytes: usize = harness.outputs.iter().map(get_size).sum();
    assert!((1..=9 << 20).contains(&held_bytes), "the primary held {held_bytes} bytes");
    assert_eq!(harness.run_call(create_send(), None), Ok(Response::Sent { sequence: 102 }));
}

#[test]
fn many_fetches_in_a_large_group_share_a_few_multicasts() {
    let mut harness = Harness::create_large_group();
    (10..60).for_each(|number| harness.fetch_range(number, u64::from(number % 2) * 8, 20, false));
    assert_eq!(harness.outputs.len(), 6, "the first fetches are answered directly");
    let expected = (16..60).map(|number| (number, (u64::from(number % 2) * 8 + 1..=20).collect()));
    assert_eq!(harness.collect_repairs(), (3, expected.collect()));
}

#[test]
fn stream_of_fetches_for_one_hole_gets_direct_answers_only_in_its_first_round() {
    let mut harness = Harness::create_large_group();
    let count_direct_answers = |harness: &Harness| {
        let is_answer =
            |output: &&_| matches!(output, ShardOutput::ToMember { message: ToMember::Messages { .. }, .. });
        harness.outputs.iter().filter(is_answer).count()
    };
    for number in LARGE_GROUP_PEERS {
        harness.fetch_range(number, 0, 20, false);
        harness.advance_time(Duration::from_millis(if number < 16 { 1 } else { 20 }));
    }
    assert_eq!(count_direct_answers(&harness), 6);
    harness.fetch_range(CALLER, 19, 20, false);
    assert_eq!(count_direct_answers(&harness), 7, "a fetch of another hole is answered directly");
    let expected = (16..LARGE_GROUP_PEERS.end).map(|number| (number, (1..=20).collect()));
    assert_eq!(harness.collect_repairs().1, expected.collect());
}

#[test]
fn repeated_fetch_of_a_shared_hole_is_answered_directly_once_the_other_fetches_have_ended() {
    let mut harness = Harness::create_large_group();
    (10..20).for_each(|number| harness.fetch_range(number, 0, 20, false));
    harness.advance_time(Duration::from_millis(300));
    harness.outputs.clear();
    harness.fetch_range(19, 0, 20, false);
    assert!(matches!(harness.outputs[..], [ShardOutput::ToMember { message: ToMember::Messages { .. }, .. }]));
}

#[test]
fn sample_of_fetches_repairs_every_member_once_but_not_a_later_joiner() {
    let mut harness = Harness::create_large_group();
    harness.add_member(200);
    harness.run_call(create_send(), None).unwrap();
    (10..22).for_each(|number| harness.fetch_range(number, 17, 21, true));
    let (_, mut sequences) = harness.collect_repairs();
    assert_eq!(sequences.remove(&200), Some(vec![21]));
    assert_eq!(sequences, LARGE_GROUP_PEERS.chain([CALLER]).map(|number| (number, vec![18, 19, 20, 21])).collect());
}

#[test]
fn queued_fetch_of_messages_that_are_then_trimmed_is_dropped() {
    let mut harness = Harness::create_large_group();
    (10..60).for_each(|number| harness.fetch_range(number, 0, u64::MAX, false));
    let report = CursorReport { group: get_group(), cursor: 20, confirmed_leave_index: 0, is_progressing: false };
    LARGE_GROUP_PEERS
        .chain([CALLER])
        .for_each(|number| harness.send_as_peer(number, ToShard::Report(vec![report.clone()])));
    let Ok(Response::Group(info)) = harness.run_call(Operation::Describe, None) else { panic!("no description") };
    assert_eq!(info.retained_message_count, 0);
    assert_eq!(harness.collect_repairs().0, 0);
    assert_eq!(harness.run_call(create_send(), None), Ok(Response::Sent { sequence: 21 }));
}

/// Creates a group of 2,200 members with 20 messages.
fn create_very_large_group() -> Harness {
    let mut harness = Harness::new(DAY);
    harness.run_call(Operation::Delete, None).unwrap();
    let report = CursorReport { group: get_group(), cursor: 0, confirmed_leave_index: u64::MAX, is_progressing: false };
    harness.send_message(ToShard::Report(vec![report]));
    // The odd peers share the host of `CALLER`.
    (10..210).for_each(|number| harness.apply_change(create_admission(number, "main", number % 2)));
    let offline_peers = (1..2000).map(|number: u128| PeerId(number.to_le_bytes()));
    let members = (10..210).chain([CALLER]).map(|number| PeerId([number; 16])).chain(offline_peers).collect();
    harness.run_call(Operation::Create { members, is_open: true }, None).unwrap();
    (0..20).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
    harness
}

#[test]
fn short_hole_in_a_very_large_group_is_repaired_once_for_the_host_and_within_a_budget() {
    let mut harness = create_very_large_group();
    let count_repaired_members = |(first, last_sequence): (u64, u64)| -> usize {
        let missing = Some(MissingRange { last_sequence, is_sample: false });
        harness.send_message(ToShard::Fetch { group: get_group(), after: Some(first - 1), max_bytes: 1, missing });
        harness.advance_time(Duration::from_millis(50));
        let count_destinations = |output| match output {
            ShardOutput::Multicast { destinations, message: Broadcast::Repair { .. }, .. } => {
                destinations.indexes().len()
            }
            _ => 0,
        };
        harness.outputs.drain(..).map(count_destinations).sum()
    };
    let ranges = [(1, 9), (20, 20), (1, 1), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6)];
    assert_eq!(ranges.map(count_repaired_members), [0, 0, 101, 0, 101, 101, 101, 101, 0]);
}

#[test]
fn departure_soon_after_a_send_to_a_very_large_group_is_announced_to_the_host_within_a_budget() {
    let mut harness = create_very_large_group();
    let count_notified_members = |(number, delay_ms)| -> usize {
        let index = PeerIndex(number);
        harness.advance_time(Duration::from_millis(delay_ms));
        harness.apply_change(Change::SetState { index, state: PeerState::Down });
        let update = DirectoryUpdate { departed: vec![index], ..DirectoryUpdate::default() };
        harness.call_host(|host, context| host.handle_directory_update(context, &update));
        let count_destinations = |output| match output {
            ShardOutput::Multicast { destinations, message: Broadcast::RelayFailure { .. }, .. } => {
                destinations.indexes().len()
            }
            _ => 0,
        };
        harness.outputs.drain(..).map(count_destinations).sum()
    };
    let departures = [(10, 0), (12, 0), (14, 0), (16, 0), (18, 0), (20, 0), (22, 2000), (24, 4000)];
    assert_eq!(departures.map(count_notified_members), [99, 98, 97, 96, 95, 0, 93, 0]);
}
