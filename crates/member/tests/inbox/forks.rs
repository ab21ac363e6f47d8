//! The shard starts again in a new generation of the controllers, from its own disks or from images.

use crate::harness::{Harness, SECOND, SUBSCRIBER, get_group};
use listcast_directory::{Change, Delta};
use listcast_group::credit::Credit;
use listcast_group::delivery::BehindMask;
use listcast_group::protocol::{Interval, ToMember};
use listcast_group::{
    ErrorCode, MessageInfo, MessagePage, Operation, Position, PositionKind, Request, Response, Sequence, SubscriberId,
};
use listcast_member::{Member, Notice};

const JOIN_INDEX: u64 = 10;
const FORK_INDEX: u64 = 1000;
const WORKER: SubscriberId = SubscriberId(9);

fn start_generation(harness: &mut Harness, generation_id: u64) {
    harness.directory.apply_changes(vec![Change::StartGeneration { generation_id }]).unwrap();
}

fn set_last_sequence(harness: &mut Harness, last_sequence: Sequence) {
    harness.set_status(0, last_sequence, &[Interval::open(1, JOIN_INDEX)]);
}

/// Returns a member of the first generation that has read the messages up to `last_sequence`.
fn create_reader(last_sequence: Sequence) -> Harness {
    let mut harness = Harness::new();
    start_generation(&mut harness, 1);
    harness.directory.apply_changes(vec![Change::SetFinalId { final_id: [1; 16] }]).unwrap();
    harness.publish_directory();
    set_last_sequence(&mut harness, last_sequence);
    harness.push_statuses();
    assert_eq!(harness.read_events().len() as u64, 1 + last_sequence);
    harness
}

/// Starts the shard with the messages up to `fork_sequence` and no ack of one, and saves those up to `last_sequence`.
fn restart_shard(harness: &mut Harness, fork_sequence: Sequence, last_sequence: Sequence) {
    start_generation(harness, harness.directory.version() + 1);
    harness.statuses.clear();
    harness.fork_point = Position { sequence: fork_sequence, event_id: FORK_INDEX };
    let status = harness.set_status(0, last_sequence, &[Interval::open(1, JOIN_INDEX)]);
    (status.log_index, status.acknowledged.event_id) = (FORK_INDEX, JOIN_INDEX);
}

fn accept_loss(harness: &mut Harness) {
    let delta = Delta {
        version: harness.directory.restored_version() + (1 << 37),
        ..harness.directory.create_delta(vec![Change::Restore])
    };
    harness.directory.apply_delta(&delta).unwrap();
    harness.statuses.get_mut(&get_group(0)).unwrap().log_index = harness.directory.get_index_floor();
}

/// Starts a process without a subscription, with or without the record of the previous one.
fn restart_process(harness: &mut Harness, has_record: bool) {
    let record = harness.member.take_delivery_record();
    harness.member = Member::new(2);
    harness.member.restore_delivery_record(if has_record { record } else { Default::default() });
    harness.fetches.clear();
    harness.publish_directory();
}

fn read_from_cursor(harness: &mut Harness, cursor: Option<Sequence>) -> Vec<String> {
    harness.subscribe(cursor);
    harness.push_statuses();
    harness.read_events()
}

fn get_saved_ack(harness: &mut Harness) -> Sequence {
    harness.call_member(|member, context, _| member.flush_acks(context, 1, SECOND));
    harness.read_events();
    assert!(!harness.member.has_unsaved_acks());
    harness.statuses[&get_group(0)].acknowledged.sequence
}

/// Submits an ack with an ID, and returns the code with which the member itself refuses it.
fn submit_ack(harness: &mut Harness, sequence: Sequence) -> Option<ErrorCode> {
    let request = Request::new(get_group(0), Operation::Ack { sequence, event_id: 0 });
    harness.call_member(|member, context, _| member.submit_request(context, 7, request));
    harness.member.poll_completion().map(|(_, result)| result.unwrap_err().code)
}

#[test]
fn peer_that_has_never_subscribed_suspects_no_message_of_the_first_generation() {
    let mut harness = create_reader(0);
    accept_loss(&mut harness);
    restart_process(&mut harness, false);
    assert_eq!(submit_ack(&mut harness, 3), None);
}

#[test]
fn cursor_of_a_lost_history_hides_no_gap_of_later_messages() {
    let mut harness = create_reader(5);
    // The shard takes the expired messages for ones from before the fork.
    restart_shard(&mut harness, 3, 6);
    harness.statuses.get_mut(&get_group(0)).unwrap().expired_through = 3;
    accept_loss(&mut harness);
    restart_process(&mut harness, true);
    assert_eq!(read_from_cursor(&mut harness, Some(5)), ["Expired 1..=3", "Lost 4..=5", "6"]);
}

#[test]
fn restart_of_the_shard_keeps_the_position_and_the_unsaved_acks() {
    let mut harness = create_reader(5);
    harness.ack(0, 4, 0);
    restart_shard(&mut harness, 5, 7);
    harness.publish_directory();
    assert_eq!(harness.read_events(), ["6", "7"]);
    assert_eq!(get_saved_ack(&mut harness), 4);
}

#[test]
fn running_member_gets_a_gap_for_each_reused_sequence_and_reports_no_undone_ack() {
    let mut harness = create_reader(5);
    harness.ack(0, 5, 0);
    restart_shard(&mut harness, 1, 3);
    harness.publish_directory();
    harness.advance_time(SECOND);
    assert_eq!(harness.read_events(), ["Lost 2..=3"]);
    assert!(harness.reports.iter().all(|report| report.acknowledged.sequence <= 1));
    assert_eq!(get_saved_ack(&mut harness), 1);
    set_last_sequence(&mut harness, 6);
    (4..=6).for_each(|sequence| harness.deliver_multicast(0, sequence, 2, BehindMask::ALL));
    assert_eq!(harness.read_events(), ["Lost 4..=4", "Lost 5..=5", "6"]);
}

#[test]
fn traffic_of_a_generation_that_the_member_has_yet_to_follow_is_not_taken_for_a_lost_history() {
    let mut harness = create_reader(5);
    restart_shard(&mut harness, 5, 6);
    harness.deliver_multicast(0, 6, 2, BehindMask::ALL);
    harness.push_statuses();
    harness.publish_directory();
    assert_eq!(harness.read_events(), ["6"]);
}

#[test]
fn next_process_finds_the_loss_by_a_sample_and_checks_the_cursors() {
    for (cursor, expected) in [(None, ["Lost 1..=3", "4", "5"].as_slice()), (Some(4), &["Lost 1..=4", "5"])] {
        let mut harness = create_reader(3);
        restart_shard(&mut harness, 0, 5);
        restart_process(&mut harness, true);
        assert_eq!(read_from_cursor(&mut harness, cursor), expected);
        // The gap has not been acknowledged.
        restart_process(&mut harness, true);
        assert_eq!(read_from_cursor(&mut harness, cursor), expected);
    }
}

#[test]
fn cursor_from_a_page_skips_messages_after_an_ordinary_restart() {
    let mut harness = create_reader(3);
    restart_shard(&mut harness, 3, 6);
    restart_process(&mut harness, true);
    assert_eq!(read_from_cursor(&mut harness, Some(5)), ["6"]);
}

#[test]
fn cursor_after_a_recovery_gives_a_gap_only_beyond_the_fork_point() {
    for (cursor, expected) in [(2, ["3", "4", "5"].as_slice()), (4, &["Lost 4..=4", "5"])] {
        let mut harness = create_reader(0);
        restart_shard(&mut harness, 3, 5);
        accept_loss(&mut harness);
        restart_process(&mut harness, false);
        assert_eq!(read_from_cursor(&mut harness, Some(cursor)), expected);
    }
}

#[test]
fn messages_that_were_read_after_the_recovery_give_no_gap_at_a_reconnect_or_a_restart() {
    let mut harness = create_reader(0);
    restart_shard(&mut harness, 0, 3);
    accept_loss(&mut harness);
    restart_process(&mut harness, true);
    assert_eq!(read_from_cursor(&mut harness, None), ["1", "2", "3"]);
    assert_eq!(read_from_cursor(&mut harness, Some(2)), ["3"]);
    restart_process(&mut harness, true);
    assert_eq!(read_from_cursor(&mut harness, Some(2)), ["3"]);
}

#[test]
fn repeated_ack_of_a_lost_history_drops_no_message_without_a_gap() {
    for is_call in [false, true] {
        let mut harness = create_reader(0);
        restart_shard(&mut harness, 1, 4);
        accept_loss(&mut harness);
        restart_process(&mut harness, true);
        if is_call {
            assert_eq!(submit_ack(&mut harness, 3), Some(ErrorCode::Unavailable));
            harness.read_events();
            assert_eq!(submit_ack(&mut harness, 3), Some(ErrorCode::InvalidRequest));
            assert_eq!(read_from_cursor(&mut harness, None), ["1", "Lost 2..=3", "4"]);
        } else {
            harness.ack(0, 3, 0);
            assert_eq!(get_saved_ack(&mut harness), 1);
            assert_eq!(read_from_cursor(&mut harness, None), ["Lost 2..=3", "4"]);
        }
    }
}

#[test]
fn read_position_of_a_shared_subscriber_gives_a_gap_after_a_recovery() {
    let mut harness = create_reader(0);
    restart_shard(&mut harness, 0, 3);
    accept_loss(&mut harness);
    restart_process(&mut harness, true);
    harness.call_member(|member, _, _| member.claim_read_positions(WORKER, vec![(get_group(0), 2)]));
    assert_eq!(read_from_cursor(&mut harness, None), ["Lost 1..=2", "3"]);
}

#[test]
fn read_position_beyond_the_last_message_ends_only_its_subscriber() {
    let mut harness = create_reader(0);
    restart_shard(&mut harness, 0, 3);
    restart_process(&mut harness, true);
    harness.call_member(|member, _, _| member.claim_read_positions(WORKER, vec![(get_group(0), 1000)]));
    assert_eq!(read_from_cursor(&mut harness, None), ["1", "2", "3"]);
    assert!(matches!(harness.member.poll_notice(), Some(Notice::SubscriptionFailed { subscriber: WORKER, .. })));
}

#[test]
fn undone_membership_gives_long_absence_and_keeps_its_reused_range() {
    for is_recovered in [false, true] {
        let mut harness = create_reader(3);
        restart_shard(&mut harness, 0, 0);
        harness.set_status(0, 0, &[]);
        harness.publish_directory();
        assert!(harness.read_events().is_empty() && harness.member.is_absence_notice_due());
        if is_recovered {
            accept_loss(&mut harness);
            harness.publish_directory();
            assert_eq!(harness.read_events(), ["confirmed"]);
        } else {
            harness.set_status(0, 4, &[Interval::open(1, FORK_INDEX + 1)]);
            harness.push_statuses();
            assert_eq!(harness.read_events(), ["joined 1001", "Lost 1..=3", "4"]);
        }
    }
}

#[test]
fn undone_join_gives_long_absence_until_it_is_acknowledged_also_after_a_restart_within_the_process() {
    let mut ended_interval = Interval::open(1, 2);
    ended_interval.close(0, 3);
    for (intervals, should_restart) in [(&[][..], true), (&[ended_interval], false)] {
        let mut harness = create_reader(0);
        restart_shard(&mut harness, 0, 0);
        harness.set_status(0, 0, intervals).acknowledged = Position::default();
        accept_loss(&mut harness);
        if should_restart {
            let record = harness.member.take_restart_record();
            harness.member = Member::new(2);
            harness.member.restore_delivery_record(record);
        }
        harness.publish_directory();
        harness.read_events();
        assert!(harness.member.is_absence_notice_due());
        restart_process(&mut harness, true);
        assert!(harness.member.is_absence_notice_due());
        harness.call_member(|member, context, _| member.get_absence_state().record_event(context.now));
        harness.member.get_absence_state().confirm_event();
        assert!(harness.member.has_delivery_record_changed());
        restart_process(&mut harness, true);
        assert!(!harness.member.is_absence_notice_due());
    }
}

#[test]
fn ack_after_a_recovery_is_trusted_for_the_sequences_that_pages_have_shown() {
    let refusal = Some(ErrorCode::Unavailable);
    for (second_after, has_subscribed, expected) in [(2, false, None), (3, false, refusal), (2, true, refusal)] {
        let mut harness = create_reader(0);
        restart_shard(&mut harness, 0, 4);
        accept_loss(&mut harness);
        restart_process(&mut harness, has_subscribed);
        for (after, sequence) in [(0, 2), (second_after, 4)] {
            let request = Request::new(get_group(0), Operation::ReadMessages { after, limit: 2 });
            harness.call_member(|member, context, _| member.submit_request(context, 6, request));
            let messages =
                vec![MessageInfo { sequence, sender: Default::default(), key: None, payload: Default::default() }];
            let page = MessagePage { messages, first_available_sequence: 1, next_after: None };
            let (counter, result) = (harness.calls.pop().unwrap().counter, Ok(Response::Messages(page.into())));
            harness.deliver_message(ToMember::Reply { counter, result, fan_out: None, credit: Credit::INITIAL });
            assert!(harness.member.poll_completion().is_some());
        }
        assert_eq!(submit_ack(&mut harness, 4), expected);
    }
}

#[test]
fn ack_call_of_an_earlier_generation_names_its_fork_point() {
    let mut harness = create_reader(5);
    assert_eq!(submit_ack(&mut harness, 5), None);
    assert_eq!(harness.calls.pop().unwrap().fork_version, None);
    restart_shard(&mut harness, 1, 6);
    harness.publish_directory();
    harness.advance_time(3 * SECOND);
    assert_eq!(harness.calls.pop().unwrap().fork_version, Some(harness.directory.version()));
}

#[test]
fn peer_that_has_followed_an_undone_generation_suspects_no_earlier_one() {
    check_restore_is_located(Harness::publish_directory);
}

#[test]
fn next_process_of_a_peer_that_has_followed_an_undone_generation_suspects_no_earlier_one() {
    check_restore_is_located(|harness| restart_process(harness, true));
}

fn check_restore_is_located(follow_restore: fn(&mut Harness)) {
    let mut harness = create_reader(0);
    restart_shard(&mut harness, 0, 4);
    restart_process(&mut harness, false);
    let backup = harness.directory.clone();
    start_generation(&mut harness, 100);
    harness.publish_directory();
    harness.directory = backup;
    restart_shard(&mut harness, 4, 4);
    let expected_version = harness.directory.version();
    accept_loss(&mut harness);
    follow_restore(&mut harness);
    for _ in 0..2 {
        assert_eq!(submit_ack(&mut harness, 4), Some(ErrorCode::Unavailable));
        assert_eq!(harness.fetches.last().unwrap().fork_version, Some(expected_version));
        restart_process(&mut harness, true);
    }
}

#[test]
fn ack_call_after_a_recovery_waits_for_the_check_of_a_named_position() {
    let mut harness = create_reader(5);
    let history_id = harness.member.get_history_id().unwrap();
    restart_shard(&mut harness, 6, 6);
    accept_loss(&mut harness);
    restart_process(&mut harness, false);
    let position = listcast_group::HistoryPosition { group: get_group(0), sequence: 5, event_id: 0, history_id };
    harness.call_member(|member, context, _| {
        member.claim_named_position(context, WORKER, position, PositionKind::Read).unwrap()
    });
    assert_eq!(submit_ack(&mut harness, 5), Some(ErrorCode::Unavailable));
}

#[test]
fn cursor_with_a_history_gives_a_gap_only_for_existing_messages() {
    for (cursor, expected) in [(1, ["2", "3", "4"].as_slice()), (3, &["Lost 2..=3", "4"]), (1000, &[])] {
        let mut harness = create_reader(0);
        let history_id = harness.member.get_history_id().unwrap();
        restart_shard(&mut harness, 1, 4);
        restart_process(&mut harness, false);
        let position =
            listcast_group::HistoryPosition { group: get_group(0), sequence: cursor, event_id: 0, history_id };
        harness.call_member(|member, context, _| {
            member.claim_named_position(context, SUBSCRIBER, position, PositionKind::Cursor).unwrap()
        });
        assert_eq!(read_from_cursor(&mut harness, Some(cursor)), expected);
        if expected.is_empty() {
            assert!(harness.take_error_message().contains("beyond its last sequence 4"));
            assert_eq!(read_from_cursor(&mut harness, None), ["1", "2", "3", "4"]);
        }
    }
}

#[test]
fn loss_within_one_generation_gives_long_absence_only_for_an_undone_join() {
    let closed_interval = crate::harness::create_closed_interval((1, JOIN_INDEX), (2, FORK_INDEX));
    for intervals in [&[][..], &[Interval::open(1, JOIN_INDEX)], &[closed_interval]] {
        for (should_restart, is_one_shard) in [(false, false), (true, false), (false, true)] {
            let mut harness = create_reader(2);
            harness.set_status(0, 2, intervals);
            if is_one_shard {
                harness.directory.apply_changes(vec![Change::AcceptShardLoss]).unwrap();
            } else {
                accept_loss(&mut harness);
            }
            if should_restart {
                restart_process(&mut harness, true);
            }
            harness.publish_directory();
            harness.read_events();
            assert_eq!(harness.member.is_absence_notice_due(), intervals.is_empty());
        }
    }
}

#[test]
fn named_position_of_an_undone_join_gives_long_absence_on_a_restored_peer() {
    for (sequence, event_id, is_undone) in [(2, JOIN_INDEX, false), (3, 0, true), (0, FORK_INDEX + 1, true)] {
        let mut harness = create_reader(0);
        let history_id = harness.member.get_history_id().unwrap();
        restart_shard(&mut harness, 2, 2);
        harness.set_status(0, 2, &[]);
        restart_process(&mut harness, false);
        let position = listcast_group::HistoryPosition { group: get_group(0), sequence, event_id, history_id };
        harness.call_member(|member, context, _| {
            member.claim_named_position(context, WORKER, position, PositionKind::Read).unwrap()
        });
        harness.read_events();
        assert_eq!(harness.member.is_absence_notice_due(), is_undone);
    }
}

#[test]
fn sequence_from_after_a_recovery_is_checked_only_against_the_next_restore() {
    let mut harness = create_reader(0);
    restart_shard(&mut harness, 0, 4);
    let first_version = harness.directory.version();
    accept_loss(&mut harness);
    restart_process(&mut harness, false);
    let mut cases = vec![(4, first_version)];
    for generation_id in [100, 101] {
        let (backup, floor) = (harness.directory.clone(), harness.directory.get_index_floor());
        start_generation(&mut harness, generation_id);
        harness.publish_directory();
        harness.directory = backup;
        restart_shard(&mut harness, floor + 4, floor + 4);
        cases.push((floor + 4, harness.directory.version()));
        accept_loss(&mut harness);
        restart_process(&mut harness, true);
    }
    for (sequence, expected_version) in cases {
        restart_process(&mut harness, true);
        assert_eq!(submit_ack(&mut harness, sequence), Some(ErrorCode::Unavailable));
        assert_eq!(harness.fetches.last().unwrap().fork_version, Some(expected_version));
    }
}

#[test]
fn leave_after_a_checked_loss_gives_the_next_process_no_long_absence() {
    let mut harness = create_reader(2);
    accept_loss(&mut harness);
    harness.publish_directory();
    set_last_sequence(&mut harness, 3);
    assert_eq!(harness.read_events(), ["3"]);
    harness.set_status(0, 3, &[]);
    restart_process(&mut harness, true);
    harness.read_events();
    assert!(!harness.member.is_absence_notice_due());
}

#[test]
fn named_position_of_an_undone_join_gives_long_absence_if_the_fork_point_follows_the_skip() {
    let ended_interval = crate::harness::create_closed_interval((1, JOIN_INDEX), (2, JOIN_INDEX + 5));
    for (intervals, is_after_recovery, is_undone) in
        [(&[][..], false, true), (&[ended_interval], false, false), (&[], true, false)]
    {
        let mut harness = create_reader(0);
        let mut history_id = harness.member.get_history_id().unwrap();
        restart_shard(&mut harness, 0, 0);
        accept_loss(&mut harness);
        let floor = harness.directory.get_index_floor();
        if is_after_recovery {
            harness.publish_directory();
            history_id = harness.member.get_history_id().unwrap();
            restart_shard(&mut harness, 0, 0);
        }
        harness.set_status(0, floor, intervals).log_index = floor + 1;
        harness.fork_point = Position { sequence: floor, event_id: floor + 1 };
        restart_process(&mut harness, false);
        let position =
            listcast_group::HistoryPosition { group: get_group(0), sequence: 2, event_id: JOIN_INDEX, history_id };
        harness.call_member(|member, context, _| {
            member.claim_named_position(context, WORKER, position, PositionKind::Read).unwrap()
        });
        harness.read_events();
        assert_eq!(harness.member.is_absence_notice_due(), is_undone);
    }
}

#[test]
fn unsaved_ack_keeps_its_history_through_restarts_before_its_check() {
    let mut harness = create_reader(3);
    harness.ack(0, 3, 0);
    restart_shard(&mut harness, 1, 4);
    harness.publish_directory();
    for _ in 0..2 {
        let [position] = harness.member.list_verified_acks().try_into().unwrap();
        restart_process(&mut harness, false);
        harness.call_member(|member, context, _| {
            member.claim_named_position(context, SUBSCRIBER, position, PositionKind::Ack).unwrap()
        });
    }
    assert_eq!(get_saved_ack(&mut harness), 1);
    assert_eq!(read_from_cursor(&mut harness, None), ["Lost 2..=3", "4"]);
}

#[test]
fn named_ack_gives_long_absence_for_an_undone_join_but_not_for_a_leave_before_the_fork() {
    for (sequence, event_id, follows_skip, is_undone) in [
        (2, FORK_INDEX, false, false),
        (2, FORK_INDEX, true, false),
        (3, FORK_INDEX, false, false),
        (2, 0, false, false),
        (3, 0, false, true),
        (0, FORK_INDEX + 1, false, true),
    ] {
        let mut harness = create_reader(0);
        let history_id = harness.member.get_history_id().unwrap();
        restart_shard(&mut harness, 2, 2);
        harness.set_status(0, 2, &[]);
        if follows_skip {
            accept_loss(&mut harness);
            let floor = harness.directory.get_index_floor();
            harness.set_status(0, floor, &[]).log_index = floor + 1;
            harness.fork_point = Position { sequence: floor, event_id: floor + 1 };
        }
        restart_process(&mut harness, false);
        let position = listcast_group::HistoryPosition { group: get_group(0), sequence, event_id, history_id };
        harness.call_member(|member, context, _| {
            member.claim_named_position(context, WORKER, position, PositionKind::Ack).unwrap()
        });
        harness.read_events();
        assert_eq!(harness.member.is_absence_notice_due(), is_undone, "sequence {sequence}, event ID {event_id}");
    }
}
