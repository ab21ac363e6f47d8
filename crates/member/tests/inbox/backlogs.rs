//! A member that is behind: its window, the order of its groups, and the live messages that it keeps.

use crate::fetches::create_backlogs;
use crate::harness::*;
use listcast_group::Sequence;
use listcast_group::delivery::{BehindMask, Broadcast, FetchAnswer};
use listcast_group::protocol::{Interval, ToMember};
use listcast_member::{BlockId, MemorySpool, Spool};
use listcast_wire::{DestinationSet, Lane, PeerIndex, ThresholdKind};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const ROUND_TRIP: Duration = Duration::from_millis(60);

fn send_live_messages(harness: &mut Harness, number: usize, sequences: RangeInclusive<Sequence>) {
    harness.statuses.get_mut(&get_group(number)).unwrap().last_sequence = *sequences.end();
    sequences.for_each(|sequence| harness.deliver_multicast(number, sequence, 6, BehindMask::ALL));
}

/// Answers all fetches after each round trip, until the sink has `event_count` events. Returns the numbers of round trips and
/// of fetched messages.
fn run_until_delivered(harness: &mut Harness, event_count: usize) -> (usize, usize) {
    let (mut round_trip_count, mut fetched_count) = (0, 0);
    while harness.sink.events.len() < event_count {
        assert!(round_trip_count < 1000, "only {} events are delivered", harness.sink.events.len());
        harness.advance_time(ROUND_TRIP);
        (round_trip_count, fetched_count) = (round_trip_count + 1, fetched_count + harness.answer_fetches());
    }
    (round_trip_count, fetched_count)
}

#[track_caller]
fn assert_delivered_in_order(harness: &Harness, number: usize, last_sequence: Sequence) {
    let events = harness.sink.events.iter().filter(|(group, _)| group == get_group(number).as_str());
    assert!(events.map(|(_, description)| description.parse::<Sequence>().unwrap()).eq(1..=last_sequence));
}

#[test]
fn long_backlog_is_fetched_once_with_a_window_that_grows() {
    let mut harness = create_backlogs(1, 10_000, usize::MAX);
    let (round_trip_count, fetched_count) = run_until_delivered(&mut harness, 10_000);
    assert!(
        round_trip_count <= 16 && fetched_count == 10_000,
        "{round_trip_count} round trips, {fetched_count} messages"
    );
    assert_delivered_in_order(&harness, 0, 10_000);
}

#[test]
fn messages_after_a_long_range_without_any_are_fetched() {
    let mut harness = create_backlogs(1, 1_000_005, usize::MAX);
    let (id, status) = (harness.fetches.remove(0).id, harness.statuses[&get_group(0)].clone());
    let batch = listcast_group::delivery::MessageBatch { after: 0, ..create_batch(999_999, 1_000_000) };
    harness.deliver_message(ToMember::Answers(vec![FetchAnswer {
        id,
        status,
        batch,
        lost_range: None,
        other_readers: None,
        tenancy: None,
    }]));
    assert!(run_until_delivered(&mut harness, 6).0 <= 2);
}

/// The later parts of the backlog are within the lost range, and are answered before a part that ends early.
#[test]
fn rest_of_a_short_answer_is_fetched_although_later_parts_are_lost() {
    const LAST_LOST: Sequence = 1_000_000;
    for message_count in 100..110 {
        let mut harness = create_backlogs(1, LAST_LOST, usize::MAX);
        for _ in 0..100 {
            harness.advance_time(ROUND_TRIP);
            for fetch in std::mem::take(&mut harness.fetches).into_iter().rev() {
                let through = fetch.through.min(fetch.after + 3).min(message_count).max(fetch.after);
                let lost_range = (fetch.after >= message_count).then_some((fetch.after + 1, fetch.through));
                let (status, batch) = (harness.statuses[&get_group(0)].clone(), create_batch(fetch.after, through));
                let answer =
                    FetchAnswer { id: fetch.id, status, batch, lost_range, other_readers: None, tenancy: None };
                harness.deliver_message(ToMember::Answers(vec![answer]));
            }
        }
        assert!(harness.sink.events.len() as u64 > message_count, "{:?}", harness.sink.events.last());
        let gaps = harness.sink.events.split_off(message_count as usize);
        assert_delivered_in_order(&harness, 0, message_count);
        assert!(gaps[0].1.starts_with(&format!("Lost {}..=", message_count + 1)), "{gaps:?}");
        assert!(gaps.last().unwrap().1.ends_with(&format!("..={LAST_LOST}")), "{gaps:?}");
    }
}

#[test]
fn window_shrinks_to_what_a_slow_link_delivers_in_a_fraction_of_a_second() {
    let mut harness = create_backlogs(1, 100_000, usize::MAX);
    run_until_delivered(&mut harness, 3000);
    let mut answered_id = 0;
    // The link now carries 250 messages a second, and no repetition of an answer.
    for _ in 0..400 {
        harness.fetches.retain(|fetch| fetch.id > answered_id);
        harness.fetches.sort_by_key(|fetch| fetch.id);
        let later_fetches = harness.fetches.split_off(1.min(harness.fetches.len()));
        let message_count = harness.fetches.first().map_or(1, |fetch| fetch.through - fetch.after);
        answered_id = harness.fetches.first().map_or(answered_id, |fetch| fetch.id);
        let fetches = std::mem::take(&mut harness.fetches);
        harness.advance_time(SECOND * message_count as u32 / 250);
        let repetitions = std::mem::replace(&mut harness.fetches, fetches);
        harness.answer_fetches();
        harness.fetches.extend(later_fetches.into_iter().chain(repetitions));
    }
    harness.fetches.retain(|fetch| fetch.id > answered_id);
    harness.fetches.sort_by_key(|fetch| fetch.id);
    harness.fetches.dedup_by_key(|fetch| fetch.id);
    let queued_count: u64 = harness.fetches.iter().map(|fetch| fetch.through - fetch.after).sum();
    assert!((4..=125).contains(&queued_count), "{queued_count} messages are requested");
}

#[test]
fn group_with_live_traffic_goes_before_any_number_of_idle_backlogs() {
    let mut harness = create_backlogs(20_000, 3, usize::MAX);
    harness.set_status(19_999, 12, &[Interval::open(1, 1)]);
    harness.push_statuses();
    run_until_delivered(&mut harness, 500);
    send_live_messages(&mut harness, 19_999, 13..=13);
    for _ in 0..3 {
        harness.advance_time(ROUND_TRIP);
        harness.answer_fetches();
    }
    assert_delivered_in_order(&harness, 19_999, 13);
    assert!(harness.sink.events.len() < 10_000);
}

#[test]
fn short_idle_backlog_does_not_wait_for_long_live_ones() {
    let mut harness = create_backlogs(50, 100_000, usize::MAX);
    (0..50).for_each(|number| send_live_messages(&mut harness, number, 100_001..=100_001));
    run_until_delivered(&mut harness, 500);
    harness.set_status(50, 1, &[Interval::open(1, 1)]).acknowledged.event_id = 1;
    harness.push_statuses();
    (0..2).for_each(|_| _ = harness.answer_fetches());
    assert_delivered_in_order(&harness, 50, 1);
}

#[test]
fn live_message_does_not_wait_for_the_check_of_idle_cursors() {
    let mut harness = Harness::new();
    (0..100_000).for_each(|number| harness.set_status(number, 5, &[Interval::open(1, 1)]).acknowledged.sequence = 5);
    let cursors = (0..100_000).map(|number| (get_group(number), 5)).collect();
    harness.call_member(|member, _, _| member.subscribe(SUBSCRIBER, "", cursors));
    harness.set_status(99_999, 7, &[Interval::open(1, 1)]);
    send_live_messages(&mut harness, 99_999, 7..=7);
    let (round_trip_count, _) = run_until_delivered(&mut harness, 2);
    assert!(round_trip_count <= 2, "{round_trip_count} round trips");
    // Every cursor is still checked.
    harness.statuses.get_mut(&get_group(99_998)).unwrap().last_sequence = 4;
    while !harness.fetches.is_empty() {
        harness.answer_fetches();
    }
    assert!(harness.take_error_message().contains("group-99998"));
}

#[test]
fn live_messages_beyond_the_memory_are_kept_in_the_spool_and_not_fetched() {
    let mut harness = create_backlogs(2, 100, usize::MAX);
    harness.member.set_spool(Box::new(MemorySpool::new(1 << 30, None)));
    (0..2).for_each(|number| send_live_messages(&mut harness, number, 101..=5000));
    let statistics = harness.member.statistics();
    assert!(statistics.buffered_bytes < 9 << 20 && statistics.spooled_bytes > 30 << 20, "{statistics:?}");
    assert_eq!(run_until_delivered(&mut harness, 10_000).1, 200);
    (0..2).for_each(|number| assert_delivered_in_order(&harness, number, 5000));
    let statistics = harness.member.statistics();
    assert_eq!((statistics.buffered_bytes, statistics.spooled_bytes), (0, 0));
}

/// A spool that finishes no read while `is_hung` is set.
struct HangingSpool {
    spool: MemorySpool,
    is_hung: Arc<AtomicBool>,
}

impl Spool for HangingSpool {
    fn has_room(&self) -> bool {
        self.spool.has_room()
    }

    fn write_block(&mut self, id: BlockId, bytes: bytes::Bytes) {
        self.spool.write_block(id, bytes);
    }

    fn start_read(&mut self, id: BlockId) {
        self.spool.start_read(id);
    }

    fn poll_read(&mut self) -> Option<(BlockId, Option<bytes::Bytes>)> {
        if self.is_hung.load(Ordering::Relaxed) { None } else { self.spool.poll_read() }
    }

    fn remove_block(&mut self, id: BlockId) {
        self.spool.remove_block(id);
    }
}

#[test]
fn messages_of_a_hung_spool_are_fetched_and_it_is_used_again_once_it_answers() {
    let (mut harness, is_hung) = (create_backlogs(2, 100, usize::MAX), Arc::new(AtomicBool::new(true)));
    harness
        .member
        .set_spool(Box::new(HangingSpool { spool: MemorySpool::new(1 << 30, None), is_hung: is_hung.clone() }));
    (0..2).for_each(|number| send_live_messages(&mut harness, number, 101..=5000));
    assert!(harness.member.statistics().spooled_bytes > 30 << 20);
    let (round_trip_count, _) = run_until_delivered(&mut harness, 10_000);
    assert!(ROUND_TRIP * (round_trip_count as u32) < 10 * SECOND, "{round_trip_count} round trips");
    (0..2).for_each(|number| assert_delivered_in_order(&harness, number, 5000));
    for (number, is_still_hung) in [(0, true), (1, false)] {
        is_hung.store(is_still_hung, Ordering::Relaxed);
        harness.advance_time(SECOND);
        send_live_messages(&mut harness, number, 5002..=10_000);
        assert_eq!(harness.member.statistics().spooled_bytes == 0, is_still_hung);
        run_until_delivered(&mut harness, 15_000 + 5000 * number);
        assert_delivered_in_order(&harness, number, 10_000);
    }
}

#[test]
fn messages_are_kept_between_subscriptions_but_not_past_a_purge_of_which_no_status_has_arrived() {
    for expired_through in [0, 2] {
        let mut harness = create_backlogs(1, 0, usize::MAX);
        harness.call_member(|member, _, _| member.unsubscribe(SUBSCRIBER));
        send_live_messages(&mut harness, 0, 1..=3);
        let status = harness.set_status(0, 3, &[Interval::open(1, 1)]);
        status.expired_through = expired_through;
        status.purged_ranges.extend((expired_through > 0).then_some((1, 2)));
        harness.subscribe(None);
        assert_eq!(harness.answer_fetches(), 0);
        let expected = if expired_through == 0 { &["1", "2", "3"][..] } else { &["Purged 1..=2", "3"] };
        assert_eq!(harness.read_events(), expected);
    }
}

#[test]
fn buffered_messages_yield_to_a_purge_that_has_spared_an_earlier_one() {
    let mut harness = create_backlogs(1, 0, usize::MAX);
    harness.call_member(|member, _, _| member.unsubscribe(SUBSCRIBER));
    send_live_messages(&mut harness, 0, 1..=4);
    let mut intervals = [Interval::open(1, 1), Interval::open(2, 3)];
    intervals[0].close(1, 2);
    harness.set_status(0, 4, &intervals).purged_ranges = vec![(2, 3)];
    harness.subscribe(None);
    harness.answer_fetches();
    let events = harness.read_events().into_iter().filter(|event| event.starts_with("Purged") || event.len() == 1);
    assert_eq!(Vec::from_iter(events), ["1", "Purged 2..=3", "4"]);
}

#[test]
fn kept_message_is_delivered_as_deleted_and_fetched_again_if_the_status_may_omit_it() {
    for (unlisted_version, expected_count) in [(0, 0), (7, 2)] {
        let mut harness = create_backlogs(1, 0, usize::MAX);
        harness.call_member(|member, _, _| member.unsubscribe(SUBSCRIBER));
        send_live_messages(&mut harness, 0, 1..=4);
        let deletions = listcast_group::deletions::Deletions { sequences: vec![3], unlisted_version };
        harness.set_status(0, 4, &[Interval::open(1, 1)]).deletions = deletions;
        harness.subscribe(None);
        assert_eq!(run_until_delivered(&mut harness, 4).1, expected_count);
        assert_eq!(harness.read_events(), ["1", "2", "deleted 3", "4"]);
    }
}

fn announce_deletions(harness: &mut Harness, last_sequence: Sequence, sequences: &[Sequence]) {
    harness.set_status(0, last_sequence, &[Interval::open(1, 1)]).deletions.sequences = sequences.into();
    harness.push_statuses();
}

fn read_all_events(harness: &mut Harness) -> Vec<String> {
    harness.sink.capacity = usize::MAX;
    harness.call_member(|member, _, _| member.resume_subscriber(SUBSCRIBER));
    harness.advance_time(SECOND);
    harness.read_events()
}

#[test]
fn deleted_payload_stays_erased_if_it_arrives_late_or_a_later_status_omits_it() {
    let mut harness = create_backlogs(1, 0, 0);
    harness.checks_invariants = true;
    send_live_messages(&mut harness, 0, 1..=2);
    announce_deletions(&mut harness, 4, &[2, 3]);
    send_live_messages(&mut harness, 0, 3..=4);
    announce_deletions(&mut harness, 4, &[]);
    assert_eq!(read_all_events(&mut harness), ["1", "deleted 2", "deleted 3", "4"]);
}

#[test]
fn deleted_payload_leaves_the_spool() {
    let mut harness = create_backlogs(1, 0, 0);
    harness.member.set_spool(Box::new(MemorySpool::new(1 << 30, None)));
    send_live_messages(&mut harness, 0, 1..=5000);
    let spooled_bytes = harness.member.statistics().spooled_bytes;
    harness.checks_invariants = true;
    announce_deletions(&mut harness, 5000, &[1500]);
    assert!(harness.member.statistics().spooled_bytes < spooled_bytes);
    harness.sink.capacity = usize::MAX;
    harness.take_events();
    run_until_delivered(&mut harness, 5000);
    assert_eq!(harness.read_events()[1498..1501], ["1499", "deleted 1500", "1501"]);
}

#[test]
fn buffered_message_is_not_delivered_after_the_notice_of_its_purge_which_is_confirmed() {
    let mut harness = create_backlogs(1, 0, 0);
    send_live_messages(&mut harness, 0, 1..=3);
    assert!(harness.member.statistics().buffered_bytes > 0);
    let status = harness.set_status(0, 3, &[Interval::open(1, 1)]);
    (status.expired_through, status.purged_ranges) = (2, vec![(1, 2)]);
    let status_index = status.log_index;
    harness.push_statuses();
    harness.advance_time(SECOND);
    assert_eq!(harness.reports.last().unwrap().status_index, status_index);
    assert_eq!(read_all_events(&mut harness), ["Purged 1..=2", "3"]);
}

#[test]
fn values_of_a_compact_group_are_neither_spooled_nor_kept_between_subscriptions() {
    let mut harness = create_backlogs(1, 0, 0);
    harness.member.set_spool(Box::new(MemorySpool::new(1 << 30, None)));
    let send_values = |harness: &mut Harness, after, through| {
        let mut batch = create_batch(after, through);
        batch.messages.iter_mut().for_each(|message| message.key = Some("key".into()));
        harness.call_member(|member, context, sink| {
            _ = member.handle_broadcast(context, Broadcast::Repair(get_group(0), batch), sink)
        });
        harness.member.statistics().buffered_bytes + harness.member.statistics().spooled_bytes
    };
    let max_bytes = (0..50).map(|index| send_values(&mut harness, 100 * index, 100 * index + 100)).max().unwrap();
    assert!((1 << 20..5 << 20).contains(&max_bytes), "{max_bytes} bytes");
    harness.call_member(|member, _, _| member.unsubscribe(SUBSCRIBER));
    assert_eq!(send_values(&mut harness, 5000, 5001), 0);
}

#[test]
fn group_declines_multicasts_only_while_the_buffers_are_full_and_its_backlog_is_not_requested() {
    for (last_sequence, expected) in [(11_000, false), (14_000, true)] {
        let mut harness = create_backlogs(1, 10_000, usize::MAX);
        harness.member.set_spool(Box::new(MemorySpool::new(1 << 20, None)));
        harness.answer_fetches();
        send_live_messages(&mut harness, 0, 10_001..=last_sequence);
        harness.answer_fetches();
        assert!(harness.fetches.iter().all(|fetch| fetch.report.declines_multicasts == expected));
        run_until_delivered(&mut harness, last_sequence as usize);
        harness.advance_time(SECOND);
        assert!(!harness.reports.last().unwrap().declines_multicasts);
        assert_delivered_in_order(&harness, 0, last_sequence);
    }
}

#[test]
fn answer_is_multicast_to_the_other_readers_and_their_multicasts_are_not_fetched() {
    let mut harness = create_backlogs(1, 1000, usize::MAX);
    harness.answer_fetches();
    let (fetch, status) = (harness.fetches.remove(0), harness.statuses[&get_group(0)].clone());
    assert_eq!(fetch.missing_ranges, [(fetch.after + 1, 1000)]);
    let (batch, readers) = (create_batch(fetch.after, fetch.through), DestinationSet::new(1, vec![PeerIndex(7)]));
    let body = listcast_wire::encode(&Broadcast::Repair(get_group(0), batch.clone()));
    let answer = FetchAnswer {
        id: fetch.id,
        status,
        batch,
        lost_range: None,
        other_readers: Some(readers.clone()),
        tenancy: None,
    };
    harness.deliver_message(ToMember::Answers(vec![answer]));
    assert_eq!(harness.multicasts, [(readers, Lane::Backlog, body)]);
    let repair = Broadcast::Repair(get_group(0), create_batch(300, 900));
    harness.call_member(|member, context, sink| _ = member.handle_broadcast(context, repair, sink));
    assert_eq!(run_until_delivered(&mut harness, 1000).1, 400 - fetch.through as usize);
    assert_delivered_in_order(&harness, 0, 1000);
}

#[test]
fn every_message_is_delivered_once_in_order_whatever_is_lost_or_reordered_or_fits_the_spool() {
    ThresholdKind::set_lowered(&[ThresholdKind::CatchUp]);
    for seed in 0..60 {
        let (random, mut harness) = (&mut SmallRng::seed_from_u64(seed), create_backlogs(3, 40, 5));
        let spool = MemorySpool::new([0, 40_000, 1 << 30][seed as usize % 3], (seed % 2 == 0).then_some(3));
        harness.member.set_spool(Box::new(spool));
        harness.checks_invariants = true;
        let (mut heads, mut events) = ([40; 3], Vec::new());
        for _ in 0..600 {
            let number = random.random_range(0..3);
            match random.random_range(0..10) {
                0..4 => {
                    heads[number] += random.random_range(1..3);
                    send_live_messages(&mut harness, number, heads[number]..=heads[number]);
                }
                4 => {
                    let after = random.random_range(0..heads[number]);
                    let repair =
                        Broadcast::Repair(get_group(number), create_batch(after, heads[number].min(after + 5)));
                    harness.call_member(|member, context, sink| _ = member.handle_broadcast(context, repair, sink));
                }
                5 => harness.advance_time(ROUND_TRIP),
                6 => events.extend(harness.take_events()),
                _ => {
                    harness.fetches.shuffle(random);
                    harness.fetches.retain(|_| random.random_bool(0.9));
                    let later_fetches = harness.fetches.split_off(harness.fetches.len() / 2);
                    harness.answer_fetches();
                    harness.fetches.extend(later_fetches);
                }
            }
        }
        harness.sink.capacity = usize::MAX;
        events.extend(harness.take_events());
        harness.sink.events.splice(0..0, events);
        run_until_delivered(&mut harness, heads.iter().sum::<u64>() as usize);
        (0..3).for_each(|number| assert_delivered_in_order(&harness, number, heads[number]));
        let statistics = harness.member.statistics();
        assert_eq!((statistics.buffered_bytes, statistics.spooled_bytes), (0, 0), "seed {seed}");
    }
}
