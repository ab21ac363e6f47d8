//! Invalid cursors and acks, confirmed acks, and the report of a stalled application.

use crate::harness::*;
use listcast_group::delivery::BehindMask;
use listcast_group::protocol::Interval;
use listcast_member::Notice;

/// Returns a member of a group with three messages, which has its status only if `has_status`.
fn create_member(has_status: bool) -> Harness {
    let mut harness = Harness::new();
    harness.set_status(0, 3, &[Interval::open(1, 1)]);
    if has_status {
        harness.push_statuses();
        harness.read_events();
    }
    harness
}

#[test]
fn cursor_beyond_the_last_sequence_ends_the_subscription() {
    for mut harness in [false, true].map(create_member) {
        harness.subscribe(Some(1000));
        harness.answer_fetches();
        assert_eq!(harness.take_error_message(), r#"the cursor 1000 of group "group-0" is beyond its last sequence 3"#);
        assert!(!harness.member.has_subscriber());
    }
}

#[test]
fn cursor_that_only_the_shard_knows_is_accepted() {
    let mut harness = create_member(true);
    harness.set_status(0, 6, &[Interval::open(1, 1)]);
    harness.subscribe(Some(5));
    assert_eq!((harness.read_events(), harness.member.poll_notice()), (vec!["6".to_owned()], None));
}

#[test]
fn ack_beyond_the_last_sequence_is_refused_and_has_no_effect() {
    for mut harness in [false, true].map(create_member) {
        harness.ack(0, 2, 0);
        harness.ack(0, 5, 0);
        harness.answer_fetches();
        assert_eq!(harness.take_error_message(), r#"the ack 5 of group "group-0" is beyond its last sequence 3"#);
        harness.set_status(0, 6, &[Interval::open(1, 1)]);
        harness.push_statuses();
        harness.subscribe(None);
        assert_eq!(harness.read_events(), ["3", "4", "5", "6"]);
    }
}

#[test]
fn flush_succeeds_only_once_the_shard_has_every_earlier_ack() {
    for mut harness in [false, true].map(create_member) {
        harness.ack(0, 2, 0);
        harness.call_member(|member, context, _| member.flush_acks(context, 1, SECOND));
        harness.advance_time(SECOND);
        assert!(harness.take_error_message().contains("group-0"));
        harness.ack(0, 3, 0);
        harness.call_member(|member, context, _| member.flush_acks(context, 2, SECOND));
        while harness.statuses[&get_group(0)].acknowledged.sequence < 3 {
            assert!(harness.member.poll_notice().is_none() && !harness.fetches.is_empty());
            harness.answer_fetches();
        }
        assert_eq!(harness.member.poll_notice(), Some(Notice::AcksFlushed { token: 2, result: Ok(()) }));
    }
}

#[test]
fn drain_saves_the_acks_before_and_after_its_start() {
    let mut harness = create_member(true);
    harness.ack(0, 2, 0);
    harness.call_member(|member, _, _| member.begin_drain());
    harness.ack(0, 3, 0);
    assert!(harness.member.has_unsaved_acks());
    harness.read_events();
    assert_eq!((harness.statuses[&get_group(0)].acknowledged.sequence, harness.member.has_unsaved_acks()), (3, false));
}

#[test]
fn drain_ends_the_deliveries() {
    let mut harness = create_member(true);
    harness.call_member(|member, _, _| member.begin_drain());
    harness.deliver_multicast(0, 4, 2, BehindMask::default());
    assert_eq!(harness.read_events(), [""; 0]);
    harness.subscribe(None);
    assert_eq!(harness.read_events(), [""; 0]);
}

#[test]
fn application_is_stalled_only_in_a_group_whose_messages_it_has_ignored_for_the_retention_period() {
    let mut harness = create_member(true);
    harness.deliver_multicast(1, 1, 2, BehindMask::default());
    harness.deliver_multicast(1, 2, 2, BehindMask::default());
    // Group 2 waits for its turn.
    harness.sink.capacity = 0;
    (1..3).for_each(|number| _ = harness.set_status(number, 2, &[Interval::open(1, 1)]));
    let list_stalls = |harness: &mut Harness| {
        harness.advance_time(RETENTION * 3 / 4);
        harness.reports.clear();
        harness.push_statuses();
        harness.advance_time(SECOND);
        harness.reports.sort_by_key(|report| report.group.clone());
        harness.reports.iter().map(|report| report.is_stalled(RETENTION.as_millis() as u64)).collect::<Vec<_>>()
    };
    assert_eq!(list_stalls(&mut harness), [false, false, false]);
    harness.ack(1, 1, 0);
    assert_eq!(list_stalls(&mut harness), [true, false, false]);
    assert_eq!(list_stalls(&mut harness), [true, true, true]);
}
