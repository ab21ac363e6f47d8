//! Fetches and repair in large groups.

use crate::harness::{CALLER, DAY, Harness, LARGE_GROUP_PEERS, create_report, create_send, get_group};
use listcast_group::protocol::{ToMember, ToShard};
use listcast_group::{ErrorCode, Operation, Position, Response};
use listcast_shard::ShardOutput;
use std::time::Duration;

#[test]
fn fetch_answers_that_wait_for_a_commit_have_a_bounded_size() {
    let mut harness = Harness::new(DAY);
    (0..100).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
    harness.is_disk_stalled = true;
    assert_eq!(harness.run_call(create_send(), None), Err(ErrorCode::Unavailable));
    (0..400).for_each(|_| harness.fetch_range(CALLER, 0, 100));
    harness.advance_time(Duration::from_millis(500));
    harness.is_disk_stalled = false;
    harness.call_host(|_, _| {});
    let get_size = |output: &ShardOutput| match output {
        ShardOutput::ToMember { message: ToMember::Answers(answers), .. } => answers[0].batch.messages.len() * 4000,
        _ => 0,
    };
    let held_bytes: usize = harness.outputs.iter().map(get_size).sum();
    assert!((1..=9 << 20).contains(&held_bytes), "the primary held {held_bytes} bytes");
    assert_eq!(harness.run_call(create_send(), None), Ok(Response::Sent { sequence: 102 }));
}

#[test]
fn many_fetches_in_a_large_group_share_a_few_multicasts() {
    let mut harness = Harness::create_large_group();
    (10..60).for_each(|number| harness.fetch_range(number, u64::from(number % 2) * 8, 12));
    assert_eq!(harness.outputs.len(), 16, "the first fetches of each hole are answered directly");
    let expected = (26..60).map(|number| (number, if number % 2 == 0 { 1..=8 } else { 9..=12 }.collect()));
    assert_eq!(harness.collect_repairs(), (2, expected.collect()));
}

#[test]
fn burst_of_fetches_repairs_every_member_once_but_not_a_later_joiner() {
    let mut harness = Harness::new(DAY);
    (10..200).for_each(|number| harness.add_member(number));
    harness.run_call(create_send(), None).unwrap();
    harness.send_message(ToShard::ConfirmFanOut(get_group(), 1));
    harness.add_member(200);
    for _ in 0..2 {
        (10..150).for_each(|number| harness.fetch_range(number, 0, 1));
        harness.advance_time(Duration::from_millis(100));
    }
    let expected =
        (10..200).chain([CALLER]).map(|number| (number, vec![1; 1 + usize::from((10..150).contains(&number))]));
    assert_eq!(harness.collect_repairs(), (2, expected.collect()));
}

#[test]
fn primary_multicasts_only_the_messages_whose_senders_do_not_confirm_it() {
    let mut harness = Harness::create_large_group();
    (21..=33).for_each(|_| _ = harness.run_call(create_send(), None).unwrap());
    harness.send_message(ToShard::ConfirmFanOut(get_group(), 32));
    let expected = LARGE_GROUP_PEERS.chain([CALLER]).map(|number| (number, (21..=31).chain([33]).collect()));
    assert_eq!(harness.collect_repairs(), (3, expected.collect()));
}

#[test]
fn collected_fetch_of_messages_that_are_then_trimmed_is_dropped() {
    let mut harness = Harness::create_large_group();
    (10..60).for_each(|number| harness.fetch_range(number, 0, u64::MAX));
    let report = create_report(get_group(), Position::from_sequence(20));
    for number in LARGE_GROUP_PEERS.chain([CALLER]) {
        let fetch = listcast_group::delivery::Fetch {
            is_backlog: false,
            missing_ranges: Vec::new(),
            id: 0,
            report: report.clone(),
            after: 0,
            through: 0,
            max_bytes: 0,
            needs_commit: true,
        };
        harness.send_as_peer(number, ToShard::Fetches(vec![fetch]));
    }
    assert_eq!(harness.collect_repairs().0, 0);
    let Ok(Response::Group(info)) = harness.run_call(Operation::Describe, None) else { panic!("no description") };
    assert_eq!(info.retained_message_count, 0);
    assert_eq!(harness.run_call(create_send(), None), Ok(Response::Sent { sequence: 21 }));
}
