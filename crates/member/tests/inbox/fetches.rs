//! Backlogs, holes, and the deliveries that need no fetch.

use crate::harness::*;
use listcast_group::delivery::{BehindMask, Broadcast, FetchAnswer};
use listcast_group::protocol::{Interval, ToMember};
use listcast_member::Notice;

pub fn create_backlogs(group_count: usize, message_count: u64, sink_capacity: usize) -> Harness {
    let mut harness = Harness::new();
    harness.sink.capacity = sink_capacity;
    for number in 0..group_count {
        harness.set_status(number, message_count, &[Interval::open(1, 1)]).acknowledged.event_id = 1;
    }
    harness.push_statuses();
    harness
}

#[test]
fn new_process_delivers_the_first_message_of_an_idle_group_without_a_fetch() {
    let mut harness = Harness::new();
    [8, 9, 8].into_iter().for_each(|sequence| harness.deliver_multicast(0, sequence, 6, BehindMask::default()));
    harness.advance_time(SECOND);
    assert_eq!(harness.fetches, []);
    assert_eq!(harness.read_events(), ["8", "9"]);
}

#[test]
fn new_process_that_may_be_behind_gets_its_status_and_backlog_in_one_round_trip() {
    let mut harness = Harness::new();
    harness.set_status(0, 8, &[Interval::open(1, 1)]).acknowledged.sequence = 5;
    harness.deliver_multicast(0, 8, 6, BehindMask::ALL);
    assert_eq!((harness.sink.events.len(), harness.answer_fetches(), harness.fetches.len()), (0, 2, 0));
    assert_eq!(harness.read_events(), ["6", "7", "8"]);
}

#[test]
fn slow_reader_with_many_backlogs_buffers_a_bounded_size_and_receives_everything() {
    let mut harness = create_backlogs(2000, 20, 4);
    let (mut fetched_count, mut taken_count) = (0, 0);
    for _ in 0..2000 * 20 / 4 {
        fetched_count += harness.answer_fetches();
        let held_bytes = (fetched_count - taken_count) * PAYLOAD.len();
        assert!(held_bytes < 3 << 20, "the member holds {held_bytes} bytes");
        taken_count += harness.take_events().len();
    }
    assert_eq!((fetched_count, taken_count), (2000 * 20, 2000 * 20));
}

#[test]
fn short_backlogs_are_fetched_in_few_round_trips() {
    let mut harness = create_backlogs(2000, 1, usize::MAX);
    (0..10).for_each(|_| _ = harness.answer_fetches());
    assert_eq!(harness.sink.events.len(), 2000);
}

#[test]
fn live_message_waits_for_one_turn_of_any_number_of_backlogs() {
    for (group_count, message_count) in [(1, 50_000), (5000, 10)] {
        let mut harness = create_backlogs(group_count, message_count, 40);
        (0..6).for_each(|_| _ = harness.answer_fetches());
        harness.deliver_multicast(group_count, 1, 6, BehindMask::default());
        harness.take_events();
        assert!(harness.take_events().iter().any(|(group, _)| group == get_group(group_count).as_str()));
    }
}

#[test]
fn first_message_of_a_group_does_not_wait_for_the_joined_events_of_other_groups() {
    let mut harness = Harness::new();
    harness.sink.capacity = 40;
    (0..1000).for_each(|number| _ = harness.set_status(number, 0, &[Interval::open(1, 1)]));
    harness.push_statuses();
    harness.deliver_multicast(999, 1, 6, BehindMask::ALL);
    harness.take_events();
    assert!(harness.take_events().contains(&(get_group(999).to_string(), "1".to_owned())));
}

#[test]
fn messages_that_fit_neither_the_sink_nor_the_buffers_are_fetched_later() {
    let mut harness = create_backlogs(1, 0, 0);
    (1..=4000).for_each(|sequence| harness.deliver_multicast(0, sequence, 6, BehindMask::ALL));
    harness.set_status(0, 4000, &[Interval::open(1, 1)]);
    harness.sink.capacity = usize::MAX;
    harness.take_events();
    assert!(harness.sink.events.len() * PAYLOAD.len() < 13 << 20);
    harness.advance_time(SECOND);
    while harness.sink.events.len() < 4000 {
        assert!(harness.answer_fetches() > 0);
    }
    assert!(harness.read_events().into_iter().eq((1..=4000).map(|sequence| sequence.to_string())));
}

#[test]
fn unanswered_fetch_is_repeated_with_backoff() {
    let mut harness = create_backlogs(1, 5000, usize::MAX);
    harness.advance_time(SECOND * 10);
    let early_count = std::mem::take(&mut harness.fetches).len();
    harness.advance_time(SECOND * 40);
    assert!((5..=9).contains(&early_count) && (8..=10).contains(&harness.fetches.len()), "{early_count}");
}

#[test]
fn fetches_of_all_groups_share_the_backoff_from_a_silent_primary() {
    let mut harness = Harness::new();
    harness.admit_peers();
    for number in 0..200 {
        harness.deliver_multicast(number, 2, 6, BehindMask::ALL);
        harness.advance_time(SECOND / 10);
    }
    assert!(harness.fetch_times.len() < 70, "{}", harness.fetch_times.len());
}

#[test]
fn first_answer_of_a_silent_primary_releases_the_fetches_that_wait_for_its_backoff() {
    let mut harness = Harness::new();
    harness.admit_peers();
    (0..2).for_each(|number| _ = harness.set_status(number, 2, &[Interval::open(1, 1)]));
    harness.deliver_multicast(0, 2, 6, BehindMask::ALL);
    while harness.fetches.len() < 8 {
        harness.advance_time(SECOND / 1000);
    }
    harness.deliver_multicast(1, 2, 6, BehindMask::ALL);
    assert_eq!(harness.fetches.len(), 8);
    harness.answer_fetches();
    assert!(harness.fetches.iter().any(|fetch| fetch.report.group == get_group(1)));
}

#[test]
fn member_of_a_large_group_names_its_hole_and_backs_off_until_a_repair_arrives() {
    let mut harness = create_backlogs(1, 0, usize::MAX);
    [3, 5].into_iter().for_each(|sequence| harness.deliver_multicast(0, sequence, 40_000, BehindMask::ALL));
    harness.advance_time(SECOND * 60);
    let ranges: Vec<_> = harness.fetches.drain(..).map(|fetch| (fetch.after, fetch.through)).collect();
    assert!((4..=20).contains(&ranges.len()) && ranges.iter().all(|&range| range == (0, 2)), "{ranges:?}");
    let repair = Broadcast::Repair(get_group(0), create_batch(0, 2));
    harness.call_member(|member, context, sink| _ = member.handle_broadcast(context, repair, sink));
    harness.deliver_multicast(0, 4, 40_000, BehindMask::ALL);
    harness.advance_time(SECOND * 60);
    assert_eq!(harness.fetches, []);
    assert_eq!(harness.read_events(), ["1", "2", "3", "4", "5"]);
}

#[test]
fn replaced_messages_of_a_compact_group_are_skipped_without_a_gap() {
    let mut harness = create_backlogs(1, 9, usize::MAX);
    let mut batch = create_batch(0, 7);
    batch.messages.retain(|message| message.sequence % 3 == 0);
    let (id, status) = (harness.fetches.remove(0).id, harness.statuses[&get_group(0)].clone());
    harness.deliver_message(ToMember::Answers(vec![FetchAnswer {
        id,
        status,
        batch,
        lost_range: None,
        other_readers: None,
        tenancy: None,
    }]));
    assert_eq!(harness.read_events(), ["3", "6", "8", "9"]);
}

#[test]
fn rewind_of_a_partly_delivered_batch_repeats_every_unacknowledged_message() {
    let mut harness = create_backlogs(1, 10, 4);
    harness.answer_fetches();
    harness.ack(0, 1, 0);
    harness.call_member(|member, _, sink| {
        member.resume_group(&get_group(0), true);
        (sink.events, sink.capacity) = (Vec::new(), usize::MAX);
        member.resume_subscriber(SUBSCRIBER);
    });
    harness.answer_fetches();
    assert!(harness.read_events().into_iter().eq((2..=10).map(|sequence| sequence.to_string())));
}

#[test]
fn silent_primary_costs_the_same_however_many_fetches_are_queued() {
    const GROUP_COUNT: usize = 50_000;
    let [few_count, many_count] = [1000, GROUP_COUNT].map(|group_count| {
        let mut harness = create_backlogs(group_count, 1, usize::MAX);
        harness.advance_time(SECOND * 10);
        harness.fetches.len()
    });
    assert!(few_count == many_count && many_count < 500, "{few_count} and {many_count} fetches");
    let mut harness = create_backlogs(GROUP_COUNT, 1, usize::MAX);
    harness.advance_time(SECOND * 10);
    let mut event_count = 0;
    for _ in 0..10 {
        event_count += harness.read_events().len();
        harness.advance_time(SECOND * 2);
    }
    assert_eq!(event_count, GROUP_COUNT);
}

#[test]
fn flush_of_acks_neither_waits_for_a_backlog_nor_is_confirmed_by_its_answers() {
    let mut harness = create_backlogs(1, 5000, usize::MAX);
    harness.answer_fetches();
    harness.ack(0, 1, 0);
    let backlog_count = harness.fetches.len();
    harness.call_member(|member, context, _| member.flush_acks(context, 1, SECOND * 10, None));
    let confirmation = harness.fetches.split_off(backlog_count);
    assert!(matches!(&confirmation[..], [fetch] if fetch.needs_commit && !fetch.is_backlog && fetch.max_bytes == 0));
    assert!(harness.answer_fetches() > 0);
    assert_eq!(harness.member.poll_notice(), None);
    harness.fetches = confirmation;
    harness.answer_fetches();
    assert_eq!(harness.member.poll_notice(), Some(Notice::AcksFlushed { token: 1, result: Ok(()) }));
}

#[test]
fn member_on_a_slow_host_fetches_a_hole_within_two_seconds() {
    let mut harness = create_backlogs(1, 0, usize::MAX);
    (0..20).for_each(|_| harness.network.add_round_trip_sample(listcast_directory::SiteId(0), SECOND * 2));
    harness.deliver_multicast(0, 2, 4000, BehindMask::ALL);
    harness.advance_time(SECOND * 2);
    assert_eq!(harness.fetches.len(), 1);
}

#[test]
fn all_holes_of_a_group_take_one_round_trip() {
    let mut harness = create_backlogs(1, 0, usize::MAX);
    for sequence in (1..=50).filter(|sequence| sequence % 10 != 1) {
        harness.deliver_multicast(0, sequence, 6, BehindMask::ALL);
    }
    harness.set_status(0, 50, &[Interval::open(1, 1)]);
    harness.push_statuses();
    assert_eq!(harness.answer_fetches(), 5);
    let sequences = harness.take_events().into_iter().map(|(_, description)| description);
    assert!(sequences.eq((1..=50).map(|sequence| sequence.to_string())));
}

/// Returns a member of a group of `member_count` that has waited for `missing_sequences`, and has the others up to 100.
fn create_member_with_holes(member_count: usize, missing_sequences: &[u64]) -> Harness {
    let mut harness = create_backlogs(1, 0, usize::MAX);
    harness.set_status(0, 100, &[Interval::open(1, 1)]);
    for sequence in (1..=100).filter(|sequence| !missing_sequences.contains(sequence)) {
        harness.deliver_multicast(0, sequence, member_count, BehindMask::ALL);
    }
    while harness.fetches.is_empty() {
        harness.advance_time(SECOND / 1000);
    }
    harness
}

#[test]
fn holes_of_a_large_group_are_fetched_in_parallel_within_a_limit_for_all_members() {
    let request_counts = [100, 1024, 40_000]
        .map(|member_count| create_member_with_holes(member_count, &[10, 20, 30, 40, 50, 60]).fetches.len());
    assert_eq!(request_counts, [6, 4, 1]);
}

#[test]
fn direct_answer_makes_the_other_holes_of_a_very_large_group_due_at_once() {
    let mut harness = create_member_with_holes(40_000, &[10, 20, 30, 40, 50, 60]);
    assert_eq!([(); 2].map(|()| harness.answer_fetches()), [1, 5]);
    assert_eq!(harness.take_events().len(), 100);
}

#[test]
fn report_names_the_awaited_message_only_in_a_large_group() {
    let awaited_sequences = [6, 100].map(|member_count| {
        let mut harness = create_member_with_holes(member_count, &[10, 20]);
        harness.advance_time(SECOND);
        harness.reports.last().unwrap().awaited_sequence
    });
    assert_eq!(awaited_sequences, [0, 10]);
}

#[test]
fn late_multicast_keeps_the_fetch_of_a_backlog() {
    let mut harness = create_backlogs(1, 1000, usize::MAX);
    harness.answer_fetches();
    harness.deliver_multicast(0, harness.fetches[0].after + 1, 6, BehindMask::ALL);
    let event_count = harness.sink.events.len();
    harness.fetches.truncate(1);
    assert_eq!(event_count + harness.answer_fetches() - 1, harness.sink.events.len());
}

#[test]
fn announced_messages_are_awaited_while_multicasts_overtake_their_fetches() {
    let mut harness = create_backlogs(1, 0, 100);
    // Returns whether the announcement of `sequence` has caused a fetch within `duration`.
    let is_fetched_within = |harness: &mut Harness, sequence, duration| {
        harness.fetches.clear();
        harness.set_status(0, sequence, &[Interval::open(1, 1)]).acknowledged.event_id = 1;
        harness.push_statuses();
        harness.advance_time(duration);
        !harness.fetches.is_empty()
    };
    assert!(is_fetched_within(&mut harness, 1, SECOND));
    for sequence in 1..5 {
        harness.deliver_multicast(0, sequence, 6, BehindMask::default());
        assert!(!is_fetched_within(&mut harness, sequence + 1, SECOND), "sequence {sequence}");
    }
    // Message 5 is lost, and no further multicast is late.
    harness.advance_time(SECOND);
    harness.answer_fetches();
    assert_eq!(harness.read_events(), ["1", "2", "3", "4", "5"]);
    assert!(is_fetched_within(&mut harness, 6, SECOND / 100));
}

#[test]
fn answer_after_a_long_silence_does_not_lengthen_the_timeout_of_later_fetches() {
    let mut harness = create_backlogs(1, 10_000, 100_000);
    harness.advance_time(SECOND * 100);
    assert!(harness.answer_fetches() > 0);
    // The fetches that this answer has caused are lost.
    assert!(!std::mem::take(&mut harness.fetches).is_empty());
    harness.advance_time(SECOND * 20);
    assert!(!harness.fetches.is_empty());
}

/// Returns a member of 256 that has verified the idle group 0 with 0.4 ms of queueing, and has yet to verify group 1.
fn create_member_with_unverified_group() -> Harness {
    let mut harness = Harness::new();
    harness.admit_peers();
    harness.checks_invariants = true;
    for micros in [1, 1000, 1000, 1000, 1000] {
        harness.network.add_round_trip_sample(listcast_directory::SiteId(0), std::time::Duration::from_micros(micros));
    }
    (0..2).for_each(|number| harness.set_status(number, 0, &[Interval::open(1, 1)]).acknowledged.event_id = 1);
    harness.subscribe(Some(0));
    harness.advance_time(SECOND / 1000);
    assert_eq!(harness.fetches.len(), 1);
    harness.answer_fetches();
    harness.call_member(|member, _, _| member.subscribe(SUBSCRIBER, "", [(get_group(1), 0)].into_iter().collect()));
    harness.advance_time(SECOND / 4);
    assert!(harness.fetches.is_empty());
    harness
}

#[test]
fn verification_of_idle_groups_is_paced_by_latency_and_peer_count() {
    let mut harness = create_member_with_unverified_group();
    harness.advance_time(SECOND * 2);
    assert!(harness.fetches.iter().any(|fetch| fetch.report.group == get_group(1)));
}

#[test]
fn announced_message_does_not_wait_for_the_paced_verification() {
    let mut harness = create_member_with_unverified_group();
    harness.set_status(1, 1, &[Interval::open(1, 1)]);
    harness.push_statuses();
    harness.answer_fetches();
    assert_eq!(harness.read_events(), ["1"]);
}

#[test]
fn recovery_of_the_controllers_verifies_an_idle_group_at_the_same_pace_and_a_live_one_at_once() {
    let mut harness = create_member_with_unverified_group();
    harness.advance_time(SECOND * 2);
    harness.answer_fetches();
    harness.directory.apply_changes(vec![listcast_directory::Change::StartGeneration { generation_id: 1 }]).unwrap();
    harness.publish_directory();
    assert!(harness.fetches.is_empty());
    harness.set_status(1, 1, &[Interval::open(1, 1)]).acknowledged.event_id = 1;
    harness.push_statuses();
    while harness.answer_fetches() > 0 {}
    assert_eq!(harness.read_events(), ["1"]);
}
