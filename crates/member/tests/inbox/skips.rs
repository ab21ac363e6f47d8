//! The shard starts again and skips its sequences, because it may have been restored from images.

use crate::harness::{Harness, SECOND, create_closed_interval, get_group};
use listcast_directory::Change;
use listcast_group::delivery::BehindMask;
use listcast_group::protocol::Interval;
use listcast_group::{Sequence, SubscriberId};
use listcast_member::Notice;

const JOIN_INDEX: u64 = 10;
const FLOOR: u64 = 1_000_000;
const WORKER: SubscriberId = SubscriberId(9);

fn start_generation(harness: &mut Harness) {
    let generation_id = harness.directory.version();
    harness.directory.apply_changes(vec![Change::StartGeneration { generation_id }]).unwrap();
    harness.publish_directory();
}

/// Returns a member that has read the messages up to `last_sequence`.
fn create_reader(last_sequence: Sequence) -> Harness {
    let mut harness = Harness::new();
    start_generation(&mut harness);
    harness.set_status(0, last_sequence, &[Interval::open(1, JOIN_INDEX)]);
    harness.push_statuses();
    assert_eq!(harness.read_events().len() as u64, 1 + last_sequence);
    harness
}

/// Starts the shard with the messages up to `kept_sequence`, and no ack of one.
fn restore_shard(harness: &mut Harness, kept_sequence: Sequence, intervals: &[Interval]) {
    harness.statuses.clear();
    let status = harness.set_status(0, kept_sequence, intervals);
    (status.log_index, status.index_floor, status.acknowledged.event_id) = (FLOOR + 10, FLOOR, JOIN_INDEX);
    status.skipped_ranges = vec![(kept_sequence + 1, FLOOR)];
}

fn restore_membership(harness: &mut Harness, kept_sequence: Sequence) {
    restore_shard(harness, kept_sequence, &[Interval::open(1, JOIN_INDEX)]);
}

fn save_first_message(harness: &mut Harness) {
    harness.set_status(0, FLOOR + 1, &[Interval::open(1, JOIN_INDEX)]);
    harness.deliver_multicast(0, FLOOR + 1, 2, BehindMask::ALL);
    harness.advance_time(SECOND);
}

fn flush_saved_ack(harness: &mut Harness) -> Sequence {
    harness.call_member(|member, context, _| member.flush_acks(context, 1, SECOND, None));
    harness.read_events();
    assert!(!harness.member.has_unsaved_acks());
    assert_eq!(harness.member.poll_notice(), Some(Notice::AcksFlushed { token: 1, result: Ok(()) }));
    harness.statuses[&get_group(0)].acknowledged.sequence
}

#[test]
fn skip_without_a_loss_gives_no_gap_and_keeps_the_unsaved_acks() {
    let mut harness = create_reader(5);
    harness.ack(0, 4, 0);
    restore_membership(&mut harness, 5);
    start_generation(&mut harness);
    assert!(harness.read_events().is_empty());
    assert_eq!(flush_saved_ack(&mut harness), 4);
    save_first_message(&mut harness);
    assert!(harness.fetches.is_empty());
    assert_eq!(harness.read_events(), ["1000001"]);
    assert!(!harness.member.is_absence_notice_due());
}

#[test]
fn second_skip_that_a_multicast_reveals_gives_no_gap_and_repeats_no_event() {
    const SECOND_FLOOR: u64 = 2 * FLOOR;
    let intervals = [Interval::open(1, JOIN_INDEX)];
    for last_sequence in [0, 5] {
        let mut harness = create_reader(last_sequence);
        restore_membership(&mut harness, last_sequence);
        harness.statuses.get_mut(&get_group(0)).unwrap().acknowledged.event_id = 0;
        start_generation(&mut harness);
        assert!(harness.read_events().is_empty());

        let status = harness.set_status(0, SECOND_FLOOR + 1, &intervals);
        (status.log_index, status.index_floor) = (SECOND_FLOOR + 10, SECOND_FLOOR);
        status.skipped_ranges = vec![(last_sequence + 1, SECOND_FLOOR)];
        harness.deliver_multicast(0, SECOND_FLOOR + 1, 2, BehindMask::ALL);
        harness.advance_time(SECOND);
        assert_eq!(harness.read_events(), ["2000001"], "last_sequence {last_sequence}");
    }
}

#[test]
fn running_reader_of_undone_messages_gets_a_gap_and_every_new_message() {
    for is_announced in [false, true] {
        let mut harness = create_reader(5);
        harness.ack(0, 5, 0);
        restore_membership(&mut harness, 2);
        if is_announced {
            start_generation(&mut harness);
            assert_eq!(flush_saved_ack(&mut harness), 2);
            harness.deliver_multicast(0, 3, 2, BehindMask::ALL);
        }
        save_first_message(&mut harness);
        assert_eq!(harness.read_events(), ["Lost 6..=1000000", "1000001"]);
        harness.ack(0, FLOOR, 0);
        assert_eq!(flush_saved_ack(&mut harness), 2);
        harness.subscribe(None);
        assert_eq!(harness.read_events(), ["1000001"]);
    }
}

#[test]
fn cursor_of_a_lost_history_hides_no_new_message() {
    let cases = [(2, &["1000001"][..]), (7, &["Lost 8..=1000000", "1000001"]), (FLOOR, &["1000001"])];
    for ((cursor, expected), is_saved_first) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        let mut harness = Harness::new();
        restore_membership(&mut harness, 2);
        if is_saved_first {
            harness.set_status(0, FLOOR + 1, &[Interval::open(1, JOIN_INDEX)]);
        }
        harness.subscribe(Some(cursor));
        let mut events = harness.read_events();
        save_first_message(&mut harness);
        events.extend(harness.read_events());
        assert_eq!(events, expected, "cursor {cursor}");
    }
}

#[test]
fn cursor_and_ack_above_the_floor_are_refused() {
    let mut harness = Harness::new();
    restore_membership(&mut harness, 2);
    harness.subscribe(Some(FLOOR + 1));
    harness.read_events();
    assert!(harness.take_error_message().contains("the cursor 1000001"));
    harness.ack(0, FLOOR + 1, 0);
    assert!(harness.take_error_message().contains("the ack 1000001"));
}

#[test]
fn repeated_ack_of_a_lost_history_covers_only_the_kept_messages() {
    let mut harness = Harness::new();
    restore_membership(&mut harness, 2);
    harness.set_status(0, FLOOR + 1, &[Interval::open(1, JOIN_INDEX)]);
    harness.ack(0, 7, 0);
    assert_eq!(harness.read_events(), ["Lost 8..=1000000", "1000001"]);
    assert_eq!(flush_saved_ack(&mut harness), 2);
}

#[test]
fn leave_before_the_first_new_message_follows_the_undone_ones() {
    let mut harness = create_reader(5);
    harness.ack(0, 5, 0);
    restore_shard(&mut harness, 2, &[create_closed_interval((1, JOIN_INDEX), (2, FLOOR + 5))]);
    harness.push_statuses();
    assert_eq!(harness.read_events(), ["left 1000005"]);
}

#[test]
fn ack_of_an_undone_membership_event_does_not_block_a_flush() {
    let mut harness = create_reader(2);
    harness.set_status(0, 2, &[create_closed_interval((1, JOIN_INDEX), (2, 20)), Interval::open(3, 30)]);
    harness.push_statuses();
    harness.ack(0, 2, 30);
    restore_membership(&mut harness, 2);
    harness.push_statuses();
    harness.call_member(|member, context, _| member.flush_acks(context, 1, SECOND, None));
    assert_eq!(harness.fetches[0].report.acknowledged.event_id, 0);
    harness.read_events();
    assert!(!harness.member.has_unsaved_acks());
}

#[test]
fn ack_of_an_undone_join_gives_no_acknowledged_gap_after_an_accepted_loss() {
    let mut harness = create_reader(5);
    harness.set_status(0, 7, &[create_closed_interval((1, JOIN_INDEX), (5, 20)), Interval::open(8, 30)]);
    harness.push_statuses();
    harness.ack(0, 5, 30);
    restore_membership(&mut harness, FLOOR);
    harness.statuses.get_mut(&get_group(0)).unwrap().skipped_ranges.clear();
    harness.push_statuses();
    harness.subscribe(Some(5));
    assert!(harness.take_events().is_empty());
    assert_eq!(harness.fetches.last().unwrap().after, 5);
}

#[test]
fn undone_leave_gives_a_notice_and_a_lost_gap_and_a_kept_one_gives_neither() {
    let (ended, later) = (create_closed_interval((1, JOIN_INDEX), (5, 20)), Interval::open(FLOOR + 1, FLOOR + 5));
    let cases = [
        (2, Interval::open(1, JOIN_INDEX), &["1", "2", "Lost 6..=1000000", "1000001"][..], true),
        (5, later, &["joined 1000005", "1000001"], false),
    ];
    for (kept_sequence, interval, expected_events, is_notice_expected) in cases {
        let mut harness = create_reader(5);
        harness.set_status(0, 5, &[ended]);
        harness.push_statuses();
        assert_eq!(harness.read_events(), ["left 20"]);
        harness.ack(0, 5, 20);
        harness.set_status(0, 5, &[]);
        harness.push_statuses();
        assert_eq!(harness.read_events(), ["confirmed"]);

        restore_shard(&mut harness, kept_sequence, &[interval]);
        harness.set_status(0, FLOOR + 1, &[interval]);
        harness.deliver_multicast(0, FLOOR + 1, 2, BehindMask::default());
        harness.advance_time(SECOND);
        assert_eq!(harness.read_events(), expected_events);
        assert_eq!(harness.member.is_absence_notice_due(), is_notice_expected);
    }
}

#[test]
fn undone_leave_whose_ack_is_not_confirmed_gives_a_notice() {
    let ended = create_closed_interval((1, JOIN_INDEX), (5, 20));
    for (interval, is_notice_expected) in [(Interval::open(1, JOIN_INDEX), true), (ended, false)] {
        let mut harness = create_reader(5);
        harness.set_status(0, 5, &[ended]);
        harness.push_statuses();
        assert_eq!(harness.read_events(), ["left 20"]);
        restore_shard(&mut harness, 5, &[interval]);
        harness.push_statuses();
        assert_eq!(harness.member.is_absence_notice_due(), is_notice_expected);
    }
}

#[test]
fn purged_sequences_of_an_accepted_loss_are_a_lost_gap() {
    let mut harness = Harness::new();
    let status = harness.set_status(0, FLOOR + 2, &[Interval::open(1, JOIN_INDEX)]);
    (status.log_index, status.index_floor, status.acknowledged.event_id) = (FLOOR + 10, FLOOR, JOIN_INDEX);
    (status.expired_through, status.lost_through, status.purged_ranges) = (FLOOR + 2, FLOOR, vec![(1, FLOOR + 2)]);
    harness.push_statuses();
    assert_eq!(harness.read_events(), ["Lost 1..=1000000", "Purged 1000001..=1000002"]);
}

#[test]
fn expired_sequences_of_an_accepted_loss_are_a_lost_gap() {
    let mut harness = Harness::new();
    let status = harness.set_status(0, FLOOR + 3, &[Interval::open(1, JOIN_INDEX)]);
    (status.log_index, status.index_floor, status.acknowledged.event_id) = (FLOOR + 10, FLOOR, JOIN_INDEX);
    (status.expired_through, status.lost_through) = (FLOOR + 2, FLOOR);
    harness.push_statuses();
    assert_eq!(harness.read_events(), ["Lost 1..=1000000", "Expired 1000001..=1000002", "1000003"]);
}

#[test]
fn read_position_of_a_shared_subscriber_is_checked_like_a_cursor() {
    for (position, expected) in
        [(7, &["1", "2", "Lost 8..=1000000", "1000001"][..]), (FLOOR + 2, &["1", "2", "1000001"])]
    {
        let mut harness = Harness::new();
        restore_membership(&mut harness, 2);
        harness.set_status(0, FLOOR + 1, &[Interval::open(1, JOIN_INDEX)]);
        harness.call_member(|member, _, _| member.add_read_positions(WORKER, vec![(get_group(0), position)]));
        assert_eq!(harness.read_events(), expected);
        let has_failed =
            matches!(harness.member.poll_notice(), Some(Notice::SubscriptionFailed { subscriber: WORKER, .. }));
        assert_eq!(has_failed, position > FLOOR);
    }
}

#[test]
fn undone_join_gives_long_absence_to_a_running_member_and_to_a_cursor() {
    let mut harness = create_reader(0);
    restore_shard(&mut harness, 2, &[]);
    start_generation(&mut harness);
    harness.read_events();
    assert!(harness.member.is_absence_notice_due());

    for (cursor, is_undone) in [(2, false), (5, true)] {
        harness.restart_member();
        harness.subscribe(Some(cursor));
        harness.read_events();
        assert_eq!(harness.member.is_absence_notice_due(), is_undone);
    }
}
