//! `Joined` and `Left` are repeated until they are acknowledged, and never afterwards.

use crate::harness::*;
use listcast_group::delivery::BehindMask;
use listcast_group::protocol::{Interval, ToMember};

const NO_EVENTS: [&str; 0] = [];

#[test]
fn events_are_repeated_by_every_subscription_and_process_until_they_are_acknowledged() {
    let mut harness = Harness::new();
    harness.set_status(0, 1, &[create_closed_interval((1, 1), (1, 3)), create_closed_interval((2, 4), (1, 5))]);
    let events = ["joined 1", "1", "left 3", "joined 4", "left 5"];
    for (index, (sequence, event_id)) in [(0, 1), (1, 0), (0, 3), (0, 4)].into_iter().enumerate() {
        harness.push_statuses();
        assert_eq!(harness.read_events(), events[index..]);
        harness.subscribe(None);
        assert_eq!(harness.read_events(), events[index..]);
        harness.ack(0, sequence, event_id);
        harness.call_member(|member, context, _| member.flush_acks(context, 0, SECOND, None));
        harness.answer_fetches();
        harness.restart_member();
    }
    harness.push_statuses();
    assert_eq!(harness.read_events(), ["left 5"]);
}

#[test]
fn event_ack_neither_drops_an_earlier_message_nor_covers_a_later_event() {
    let mut harness = Harness::new();
    harness.set_status(0, 2, &[Interval::open(1, 1)]);
    harness.push_statuses();
    harness.ack(0, 1, u64::MAX);
    harness.set_status(0, 2, &[create_closed_interval((1, 1), (2, 5))]);
    harness.push_statuses();
    harness.ack(0, 2, 0);
    harness.subscribe(None);
    assert_eq!(harness.read_events(), ["left 5"]);
    harness.restart_member();
    harness.ack(0, 1, 5);
    assert_eq!(harness.read_events(), ["2", "left 5"]);
}

#[test]
fn ended_membership_is_confirmed_and_forgotten_and_no_delayed_duplicate_revives_it() {
    let mut harness = Harness::new();
    let old_status = harness.set_status(0, 1, &[create_closed_interval((1, 1), (1, 3))]).clone();
    harness.push_statuses();
    assert_eq!(harness.read_events(), ["joined 1", "1", "left 3"]);
    harness.ack(0, 1, 3);
    harness.advance_time(SECOND);
    assert_eq!((harness.read_events(), harness.member.statistics().groups), (vec!["confirmed".to_owned()], 0));
    harness.deliver_multicast(0, 1, 2, BehindMask::default());
    assert_eq!(harness.read_events(), ["confirmed"]);
    harness.deliver_message(ToMember::Statuses(vec![old_status]));
    assert_eq!((harness.read_events(), harness.member.statistics().groups), (vec!["confirmed".to_owned()], 0));
}

#[test]
fn ended_membership_that_nobody_acknowledges_is_forgotten_once_the_shard_has_dropped_it() {
    let mut harness = Harness::new();
    harness.set_status(0, 0, &[create_closed_interval((1, 1), (0, 2))]);
    harness.push_statuses();
    harness.advance_time(RETENTION * 7);
    harness.set_status(0, 0, &[]);
    harness.deliver_multicast(1, 1, 2, BehindMask::default());
    harness.advance_time(SECOND);
    assert_eq!(harness.read_events(), ["joined 1", "left 2", "1", "confirmed"]);
    assert_eq!(harness.member.statistics().groups, 1);
}

#[test]
fn cursor_and_ack_of_a_group_without_a_membership_are_confirmed_and_forgotten() {
    let mut harness = Harness::new();
    harness.set_status(0, 7, &[]);
    harness.subscribe(Some(7));
    harness.ack(0, 7, 3);
    assert_eq!(harness.read_events(), ["confirmed"]);
    assert_eq!((harness.member.statistics().groups, harness.member.has_unsaved_acks()), (0, false));
    assert_eq!(harness.member.poll_notice(), None);
}

#[test]
fn message_that_overtakes_the_status_of_a_rejoin_follows_the_joined_event() {
    let (mut harness, first_interval) = (Harness::new(), create_closed_interval((1, 1), (0, 2)));
    harness.set_status(0, 0, &[first_interval]);
    harness.push_statuses();
    harness.set_status(0, 1, &[first_interval, Interval::open(1, 6)]);
    harness.deliver_multicast(0, 1, 2, BehindMask::ALL);
    assert_eq!(harness.read_events(), ["joined 1", "left 2", "joined 6", "1"]);
}

#[test]
fn gaps_name_their_reasons_and_stay_within_the_memberships() {
    let mut harness = Harness::new();
    let status = harness.set_status(0, 12, &[create_closed_interval((2, 1), (8, 20)), Interval::open(11, 30)]);
    (status.acknowledged.sequence, status.purged_ranges, status.expired_through) = (3, vec![(1, 5)], 11);
    harness.subscribe(Some(0));
    let expected =
        ["Acknowledged 2..=3", "Purged 4..=5", "Expired 6..=8", "left 20", "joined 30", "Expired 11..=11", "12"];
    assert_eq!(harness.read_events(), expected);
    harness.subscribe(Some(12));
    assert_eq!(harness.read_events(), NO_EVENTS);
}

#[test]
fn events_from_before_the_subscription_yield_to_live_traffic() {
    let mut harness = Harness::new();
    (0..5000).for_each(|number| _ = harness.set_status(number, 0, &[Interval::open(1, 1)]));
    harness.sink.capacity = 0;
    harness.push_statuses();
    harness.subscribe(None);
    harness.sink.capacity = usize::MAX;
    let mut event_count = 0;
    for sequence in 1..=10 {
        harness.deliver_multicast(4999, sequence, 2, BehindMask::ALL);
        let events = [harness.read_events(), harness.read_events()].concat();
        assert!(events.contains(&sequence.to_string()));
        event_count += events.len();
        harness.advance_time(SECOND / 10);
    }
    assert!((1000..1200).contains(&event_count), "{event_count}");
    let status = harness.set_status(5000, 0, &[Interval::open(1, 7)]).clone();
    harness.deliver_message(ToMember::Statuses(vec![status]));
    assert!(harness.sink.events.iter().any(|(_, event)| event == "joined 7"));
    harness.advance_time(SECOND / 4);
    assert_eq!(event_count + harness.read_events().len(), 5011);
}

#[test]
fn events_from_before_the_subscription_are_paced_without_traffic_and_alternate_between_shards() {
    let mut harness = Harness::new();
    (0..40_000).for_each(|number| _ = harness.set_status(number, 0, &[Interval::open(1, 1)]));
    harness.sink.capacity = 0;
    harness.push_statuses();
    harness.subscribe(None);
    harness.sink.capacity = usize::MAX;
    let events = [harness.take_events(), harness.take_events()].concat();
    assert!((1000..20_000).contains(&events.len()), "{}", events.len());
    let get_eighth = |(name, _): &(String, _)| name.parse::<listcast_group::GroupName>().unwrap().get_hash() >> 61;
    assert_eq!(std::collections::BTreeSet::from_iter(events[..100].iter().map(get_eighth)).len(), 8);
    harness.advance_time(std::time::Duration::from_secs(10));
    assert_eq!(events.len() + harness.take_events().len(), 40_000);
}

#[test]
fn gap_is_purged_only_within_the_purged_bounds() {
    let mut harness = Harness::new();
    let status = harness.set_status(0, 6, &[Interval::open(1, 1)]);
    (status.purged_ranges, status.expired_through) = (vec![(3, 4)], 5);
    harness.push_statuses();
    assert_eq!(harness.read_events(), ["joined 1", "Expired 1..=2", "Purged 3..=4", "Expired 5..=5", "6"]);
}

#[test]
fn gap_between_two_purged_ranges_is_expired() {
    let mut harness = Harness::new();
    let status = harness.set_status(0, 3, &[Interval::open(1, 1)]);
    (status.purged_ranges, status.expired_through) = (vec![(1, 1), (3, 3)], 3);
    harness.push_statuses();
    assert_eq!(harness.read_events(), ["joined 1", "Purged 1..=1", "Expired 2..=2", "Purged 3..=3"]);
}
