//! Backlogs, holes, and the deliveries that need no fetch.

use crate::harness::*;
use listcast_directory::SiteId;
use listcast_group::delivery::{BehindMask, Broadcast, FetchAnswer};
use listcast_group::protocol::{Interval, ToMember};
use listcast_wire::Time;

fn create_backlogs(group_count: usize, message_count: u64, sink_capacity: usize) -> Harness {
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
        harness.answer_fetches();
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
    (1..=2000).for_each(|sequence| harness.deliver_multicast(0, sequence, 6, BehindMask::ALL));
    harness.set_status(0, 2000, &[Interval::open(1, 1)]);
    harness.sink.capacity = usize::MAX;
    harness.take_events();
    assert!(harness.sink.events.len() * PAYLOAD.len() < 4 << 20);
    harness.advance_time(SECOND);
    while harness.sink.events.len() < 2000 {
        assert!(harness.answer_fetches() > 0);
    }
    assert!(harness.read_events().into_iter().eq((1..=2000).map(|sequence| sequence.to_string())));
}

#[test]
fn unanswered_fetch_is_repeated_with_backoff() {
    let mut harness = create_backlogs(1, 5000, usize::MAX);
    harness.advance_time(SECOND * 10);
    let early_count = std::mem::take(&mut harness.fetches).len();
    harness.advance_time(SECOND * 40);
    assert!((5..=8).contains(&early_count) && (8..=10).contains(&harness.fetches.len()), "{early_count}");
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
    harness.deliver_message(ToMember::Answers(vec![FetchAnswer { id, status, batch, lost_range: None }]));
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
fn timeout_with_many_queued_fetches_is_handled_in_bounded_steps() {
    const GROUP_COUNT: usize = 50_000;
    // The primary answers nothing. The flushes that park its fetches follow each other at the same time, and only once.
    create_backlogs(GROUP_COUNT, 1, usize::MAX).call_member(|member, context, sink| {
        let mut immediate_flush_count = 0;
        for _ in 0..50 {
            let now = member.poll_timeout().unwrap();
            member.flush(&listcast_directory::Context { now, ..*context }, sink);
            immediate_flush_count += usize::from(member.poll_timeout() == Some(now));
        }
        assert!((5..=7).contains(&immediate_flush_count), "{immediate_flush_count}");
    });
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
fn backlog_yields_to_late_multicasts_only_on_a_congested_link() {
    for is_congested in [false, true] {
        let mut harness = create_backlogs(100, 200, usize::MAX);
        harness.advance_time(SECOND / 10);
        harness.network.congested_until = Time(0) + SECOND * is_congested.into();
        harness.deliver_multicast(99, 1, 6, BehindMask::ALL);
        harness.answer_fetches();
        assert_eq!(harness.fetches.is_empty(), is_congested);
        if is_congested {
            // 8 MB of live messages wait for the backlogs.
            for number in 0..100 {
                (201..=220).for_each(|sequence| harness.deliver_multicast(number, sequence, 6, BehindMask::ALL));
                harness.set_status(number, 220, &[Interval::open(1, 1)]);
            }
            harness.advance_time(SECOND / 4);
            while let [fetch, ..] = &harness.fetches[..] {
                assert!(fetch.through <= 200 && !fetch.declines_multicasts, "{fetch:?}");
                harness.answer_fetches();
            }
            assert_eq!(harness.sink.events.len(), 100 * 220);
        }
    }
}

#[test]
fn long_backlog_that_yields_to_multicasts_takes_turns_with_other_groups() {
    let mut harness = create_backlogs(3, 5000, usize::MAX);
    harness.advance_time(SECOND / 10);
    harness.network.congested_until = Time(u64::MAX);
    harness.deliver_multicast(2, 1, 6, BehindMask::ALL);
    harness.answer_fetches();
    harness.advance_time(SECOND / 4);
    let mut groups = std::collections::BTreeSet::new();
    for _ in 0..3 {
        assert_eq!(harness.fetches.len(), 1);
        groups.insert(harness.fetches[0].report.group.to_string());
        harness.answer_fetches();
    }
    assert_eq!(groups.len(), 3);
}

#[test]
fn many_backlogs_that_yield_to_multicasts_all_advance_within_one_window() {
    let mut harness = create_backlogs(50, 1000, usize::MAX);
    harness.advance_time(SECOND / 10);
    harness.network.congested_until = Time(u64::MAX);
    harness.deliver_multicast(2, 1, 6, BehindMask::ALL);
    harness.answer_fetches();
    harness.advance_time(SECOND / 4);
    let mut groups = std::collections::BTreeSet::new();
    for _ in 0..4 {
        groups.extend(harness.fetches.iter().map(|fetch| fetch.report.group.to_string()));
        harness.answer_fetches();
    }
    assert_eq!(groups.len(), 50);
}

#[test]
fn multicasts_that_stay_late_without_fetches_do_not_stop_a_backlog() {
    let mut harness = create_backlogs(2, 1000, usize::MAX);
    harness.network.congested_until = Time(u64::MAX);
    for sequence in 1..=300 {
        harness.advance_time(SECOND / 30);
        harness.deliver_multicast(1, sequence, 6, BehindMask::ALL);
        harness.answer_fetches();
    }
    assert_eq!(harness.sink.events.len(), 2000);
}

#[test]
fn flush_of_acks_keeps_the_answer_in_flight_but_is_not_confirmed_by_it() {
    for delay in [SECOND / 100, SECOND * 9] {
        let mut harness = create_backlogs(1, 5000, usize::MAX);
        harness.answer_fetches();
        harness.ack(0, 1, 0);
        harness.call_member(|member, context, _| member.flush_acks(context, 1, SECOND * 10));
        harness.advance_time(delay);
        let first_id = harness.fetches[0].id;
        assert!(harness.fetches.iter().all(|fetch| fetch.needs_commit == (fetch.id != first_id)));
        assert_eq!(harness.fetches.last().unwrap().needs_commit, delay > SECOND);
        harness.fetches.truncate(1);
        harness.answer_fetches();
        assert_eq!(harness.member.poll_notice(), None);
        assert!(delay > SECOND || harness.fetches[0].needs_commit);
    }
}

#[test]
fn neighboring_holes_take_one_round_trip_on_a_long_path() {
    for (round_trip_time, expected_count) in [(SECOND / 1000, 10), (SECOND / 5, 50)] {
        let mut harness = create_backlogs(1, 0, usize::MAX);
        harness.network.add_round_trip_sample(SiteId(0), round_trip_time);
        for sequence in (1..=50).filter(|sequence| sequence % 10 != 1) {
            harness.deliver_multicast(0, sequence, 6, BehindMask::ALL);
        }
        harness.set_status(0, 50, &[Interval::open(1, 1)]);
        harness.push_statuses();
        harness.answer_fetches();
        let sequences = harness.take_events().into_iter().map(|(_, description)| description);
        assert!(sequences.eq((1..=expected_count).map(|sequence| sequence.to_string())));
    }
}

#[test]
fn fetch_of_a_backlog_declines_multicasts_once_they_fill_the_buffers() {
    for (multicast_count, expected) in [(10, false), (250, true)] {
        let mut harness = create_backlogs(1, 1000, usize::MAX);
        (1..=multicast_count).for_each(|offset| harness.deliver_multicast(0, 1000 + offset, 6, BehindMask::ALL));
        harness.answer_fetches();
        assert_eq!(harness.fetches[0].declines_multicasts, expected);
    }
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
fn fetch_of_a_backlog_declines_multicasts_while_answers_are_slow() {
    for (delay, expected) in [(SECOND / 100, false), (SECOND / 2, true)] {
        let mut harness = create_backlogs(2, 100_000, usize::MAX);
        harness.network.add_round_trip_sample(SiteId(0), SECOND / 1000);
        let has_declined = (1..=40).any(|round| {
            harness.advance_time(delay * round / 40);
            // The other group's fetch stays in flight.
            harness.fetches.retain(|fetch| fetch.report.group == get_group(0));
            harness.answer_fetches();
            harness.fetches.iter().any(|fetch| fetch.declines_multicasts)
        });
        assert_eq!(has_declined, expected);
    }
}
