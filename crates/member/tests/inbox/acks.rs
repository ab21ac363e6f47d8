//! Invalid cursors and acks, confirmed acks, and the report of a stalled application.

use crate::harness::*;
use listcast_group::delivery::{BehindMask, Broadcast, Report, ReportMode, SizeClass};
use listcast_group::protocol::Interval;
use listcast_group::{Position, SubscriberId};
use listcast_member::Notice;
use std::time::Duration;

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
fn cursor_beyond_the_last_sequence_is_refused_and_its_group_delivers_nothing() {
    for mut harness in [false, true].map(create_member) {
        harness.subscribe(Some(1000));
        harness.answer_fetches();
        assert_eq!(harness.take_error_message(), r#"the cursor 1000 of group "group-0" is beyond its last sequence 3"#);
        harness.answer_fetches();
        assert!(harness.sink.events.is_empty());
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
        harness.ack(0, 6, 0);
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
        harness.call_member(|member, context, _| member.flush_acks(context, 1, SECOND, None));
        harness.advance_time(SECOND);
        assert!(harness.take_error_message().contains("group-0"));
        harness.ack(0, 3, 0);
        harness.call_member(|member, context, _| member.flush_acks(context, 2, SECOND, None));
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

/// Lets `duration` pass, and returns the report of group 0 that a status then causes.
pub fn request_report(harness: &mut Harness, duration: Duration) -> Report {
    harness.advance_time(duration);
    harness.reports.clear();
    harness.push_statuses();
    harness.advance_time(SECOND);
    harness.reports.iter().find(|report| report.group == get_group(0)).unwrap().clone()
}

const RETENTION_MILLIS: u64 = RETENTION.as_millis() as u64;

#[test]
fn wait_for_an_unanswered_fetch_is_no_stall() {
    let mut harness = Harness::new();
    harness.set_status(0, 3, &[Interval::open(1, 1)]);
    harness.push_statuses();
    let report = request_report(&mut harness, RETENTION * 2);
    assert!(!report.is_stalled(RETENTION_MILLIS) && report.wait_millis >= Some(2 * RETENTION_MILLIS), "{report:?}");
    harness.read_events();
    assert!(!request_report(&mut harness, RETENTION * 3 / 4).is_stalled(RETENTION_MILLIS));
    // The wait of a later subscription neither counts nor restarts the period.
    harness.subscribe(None);
    assert!(!request_report(&mut harness, RETENTION * 2).is_stalled(RETENTION_MILLIS));
    harness.read_events();
    assert!(!request_report(&mut harness, RETENTION / 8).is_stalled(RETENTION_MILLIS));
    assert!(request_report(&mut harness, RETENTION / 4).is_stalled(RETENTION_MILLIS));
}

#[test]
fn report_says_whether_the_application_has_an_unacknowledged_message() {
    let mut harness = Harness::new();
    harness.set_status(0, 3, &[Interval::open(1, 1)]);
    harness.push_statuses();
    assert!(!request_report(&mut harness, SECOND).is_ignored);
    harness.read_events();
    assert!(request_report(&mut harness, SECOND).is_ignored);
    harness.ack(0, 3, 0);
    assert!(!request_report(&mut harness, SECOND).is_ignored);
}

#[test]
fn acks_of_another_group_do_not_postpone_the_stall_of_a_paused_or_unsubscribed_one() {
    for is_paused in [true, false] {
        let mut harness = Harness::new();
        (0..2).for_each(|number| _ = harness.set_status(number, 3, &[Interval::open(1, 1)]));
        if is_paused {
            harness.sink.refused_group = Some(get_group(0));
        } else {
            harness.call_member(|member, _, _| member.unsubscribe(SUBSCRIBER));
        }
        harness.push_statuses();
        harness.read_events();
        harness.advance_time(RETENTION);
        harness.ack(1, 1, 0);
        assert!(request_report(&mut harness, SECOND).is_stalled(RETENTION_MILLIS), "is_paused: {is_paused}");
        // Its holder has made room, which other groups have taken.
        harness.call_member(|member, _, _| member.resume_group(&get_group(0), false));
        assert!(!is_paused || !request_report(&mut harness, SECOND).is_stalled(RETENTION_MILLIS));
    }
}

#[test]
fn paused_group_makes_progress_with_the_acks_of_its_own_holder_only() {
    for (acked_number, expected_is_stalled) in [(2, false), (1, true)] {
        let mut harness = Harness::new();
        (0..3).for_each(|number| _ = harness.set_status(number, 3, &[Interval::open(1, 1)]));
        harness.sink.refused_group = Some(get_group(0));
        harness.push_statuses();
        harness.read_events();
        harness.advance_time(2 * RETENTION);
        harness.ack(acked_number, 1, 0);
        assert_eq!(request_report(&mut harness, SECOND).is_stalled(RETENTION_MILLIS), expected_is_stalled);
        // A repeated ack is no progress.
        harness.advance_time(RETENTION);
        harness.ack(acked_number, 1, 0);
        assert!(request_report(&mut harness, SECOND).is_stalled(RETENTION_MILLIS));
    }
}

#[test]
fn delivered_message_is_ignored_only_once_its_holder_has_acknowledged_a_later_delivery() {
    // The groups 0 and 2 have the same holder.
    for (acked_number, is_delivered_later, expected_is_stalled) in
        [(2, false, false), (2, true, true), (1, false, true)]
    {
        let mut harness = Harness::new();
        let numbers = if is_delivered_later { [0, acked_number] } else { [acked_number, 0] };
        for number in numbers {
            harness.set_status(number, 3, &[Interval::open(1, 1)]);
            harness.push_statuses();
            harness.read_events();
            harness.advance_time(2 * RETENTION);
        }
        harness.ack(acked_number, 1, 0);
        assert_eq!(request_report(&mut harness, SECOND).is_stalled(RETENTION_MILLIS), expected_is_stalled);
        harness.advance_time(RETENTION);
        assert!(request_report(&mut harness, SECOND).is_stalled(RETENTION_MILLIS));
    }
}

#[test]
fn new_subscription_keeps_the_progress_of_the_wait_in_the_buffers_of_the_old_one() {
    let mut harness = Harness::new();
    for number in [0, 2] {
        harness.set_status(number, 3, &[Interval::open(1, 1)]);
    }
    harness.push_statuses();
    harness.read_events();
    harness.advance_time(2 * RETENTION);
    harness.ack(2, 1, 0);
    harness.read_events();
    harness.call_member(|member, _, _| member.keep_prefix_progress(SubscriberId(1), ""));
    harness.call_member(|member, _, _| member.unsubscribe(SUBSCRIBER));
    harness.subscribe(None);
    harness.read_events();
    assert!(!request_report(&mut harness, SECOND).is_stalled(RETENTION_MILLIS));
    assert!(request_report(&mut harness, RETENTION).is_stalled(RETENTION_MILLIS));
}

#[test]
fn late_ack_is_confirmed_if_no_report_follows_and_a_prompt_one_is_not() {
    for kind in ["prompt", "polled", "gap"] {
        let mut harness = Harness::new();
        harness.set_status(0, 0, &[Interval::open(1, 1)]);
        harness.push_statuses();
        harness.set_status(0, 1, &[Interval::open(1, 1)]).expired_through = u64::from(kind == "gap");
        if kind != "gap" {
            harness.deliver_multicast(0, 1, 2, BehindMask::default());
        }
        if kind != "prompt" {
            harness.push_statuses();
        }
        assert_eq!(harness.read_events().len(), 2);
        // Every report is lost, and so are the fetches of the first seconds.
        harness.ack(0, 1, 0);
        harness.advance_time(10 * SECOND);
        harness.fetches.clear();
        harness.advance_time(10 * SECOND);
        harness.read_events();
        assert_eq!(harness.statuses[&get_group(0)].acknowledged.sequence, u64::from(kind != "prompt"), "{kind}");
        harness.advance_time(60 * SECOND);
        assert!(harness.fetches.is_empty());
    }
}

#[test]
fn ack_of_a_left_before_a_later_membership_is_confirmed() {
    let mut harness = Harness::new();
    let mut ended = Interval::open(1, 1);
    ended.close(0, 2);
    harness.set_status(0, 0, &[ended, Interval::open(1, 3)]);
    harness.push_statuses();
    assert_eq!(harness.read_events().len(), 3);
    // Every report is lost.
    harness.ack(0, 0, 3);
    harness.advance_time(10 * SECOND);
    harness.read_events();
    assert_eq!(harness.statuses[&get_group(0)].acknowledged.event_id, 3);
    harness.advance_time(60 * SECOND);
    assert!(harness.fetches.is_empty());
}

#[test]
fn cursor_and_ack_beyond_the_last_sequence_are_refused_without_a_membership_too() {
    let mut harness = Harness::new();
    harness.set_status(0, 3, &[]);
    harness.ack(0, 4, 0);
    harness.read_events();
    assert_eq!(harness.take_error_message(), r#"the ack 4 of group "group-0" is beyond its last sequence 3"#);
    harness.subscribe(Some(4));
    assert_eq!(harness.read_events(), [""; 0]);
    assert_eq!(harness.take_error_message(), r#"the cursor 4 of group "group-0" is beyond its last sequence 3"#);
}

#[test]
fn valid_ack_of_a_former_member_is_accepted_while_its_status_is_fetched_again() {
    let mut harness = Harness::new();
    harness.sink.capacity = 0;
    harness.set_status(0, 2, &[]);
    harness.subscribe(Some(1));
    harness.answer_fetches();
    let (group, size_class, report_mode) = (get_group(0), SizeClass::default(), ReportMode::Direct);
    let head = Broadcast::Head { group, size_class, sequence: 0, report_mode };
    harness.call_member(|member, context, sink| _ = member.handle_broadcast(context, head, sink));
    harness.ack(0, 1, 0);
    assert_eq!(harness.member.poll_notice(), None);
    harness.ack(0, 3, 0);
    assert_eq!(harness.take_error_message(), r#"the ack 3 of group "group-0" is beyond its last sequence 2"#);
}

fn set_capacity(harness: &mut Harness, capacity: usize) -> Vec<String> {
    harness.sink.capacity = capacity;
    harness.call_member(|member, _, _| member.resume_subscriber(SUBSCRIBER));
    harness.read_events()
}

#[test]
fn repeated_delivery_keeps_the_progress_of_the_wait_for_its_turn() {
    for (is_paused, is_acknowledging) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut harness = Harness::new();
        (0..3).for_each(|number| _ = harness.set_status(number, 3, &[Interval::open(1, 1)]));
        harness.push_statuses();
        harness.read_events();
        match is_paused {
            true => harness.sink.refused_group = Some(get_group(0)),
            false => harness.sink.capacity = 0,
        }
        harness.subscribe(None);
        harness.read_events();
        harness.advance_time(2 * RETENTION);
        harness.ack(2, is_acknowledging.into(), 0);
        if harness.sink.refused_group.take().is_some() {
            harness.call_member(|member, _, _| member.resume_group(&get_group(0), false));
        }
        assert!(set_capacity(&mut harness, usize::MAX).contains(&"3".to_owned()));
        let report = request_report(&mut harness, SECOND);
        assert_eq!(report.is_stalled(RETENTION_MILLIS), !is_acknowledging, "is_paused: {is_paused}, {report:?}");
        assert!(request_report(&mut harness, RETENTION).is_stalled(RETENTION_MILLIS));
    }
}

#[test]
fn time_without_room_and_without_an_ack_adds_up_across_subscriptions() {
    let mut harness = Harness::new();
    (0..2).for_each(|number| _ = harness.set_status(number, 3, &[Interval::open(1, 1)]));
    harness.statuses.values_mut().for_each(|status| status.acknowledged = Position::from_sequence(1));
    harness.sink.capacity = 0;
    harness.push_statuses();
    let run_subscription = |harness: &mut Harness| {
        harness.call_member(|member, _, _| member.unsubscribe(SUBSCRIBER));
        harness.advance_time(RETENTION);
        harness.subscribe(None);
        harness.advance_time(RETENTION);
        harness.read_events();
        let report = request_report(harness, RETENTION * 3 / 8);
        (report.is_stalled(RETENTION_MILLIS), report.is_ignored)
    };
    let reports = [(); 3].map(|()| run_subscription(&mut harness));
    assert_eq!(reports, [(false, true), (false, true), (true, true)]);
    harness.ack(1, 2, 0);
    let reports = [(); 3].map(|()| run_subscription(&mut harness));
    assert_eq!(reports, [(false, false), (false, false), (true, false)]);
}

#[test]
fn later_flush_of_a_group_delays_no_earlier_flush() {
    let (mut harness, groups) = (Harness::new(), vec![crate::harness::get_group(0)]);
    harness.set_status(0, 2, &[Interval::open(1, 10)]);
    harness.push_statuses();
    harness.read_events();
    harness.ack(0, 1, 0);
    harness.call_member(|member, context, _| member.flush_acks(context, 1, SECOND, Some(&groups)));
    harness.call_member(|member, context, _| member.flush_acks(context, 2, SECOND, None));
    harness.ack(0, 2, 0);
    harness.call_member(|member, context, _| member.flush_acks(context, 3, SECOND, Some(&groups)));
    for expected_tokens in [&[1, 2][..], &[3]] {
        harness.answer_fetches();
        let notices = Vec::from_iter(std::iter::from_fn(|| harness.member.poll_notice()));
        assert_eq!(notices.len(), expected_tokens.len());
        assert!(expected_tokens.iter().all(|&token| notices.contains(&Notice::AcksFlushed { token, result: Ok(()) })));
    }
}
