//! How long a history lasts, and what `max_bytes` drops of it.

use crate::harness::{DAY, Harness, OFFLINE_PEER};
use crate::operations::{CALLER_ID, SECOND, create_absent_peer, create_ack, create_text_send};
use listcast_directory::{Change, ClusterSettings};
use listcast_group::{ErrorCode, GroupSettings, GroupUpdate, Operation, SendOptions};

const HOUR_MS: u64 = 3_600_000;
/// What a message of [`send_messages`] counts.
const MESSAGE_BYTES: u64 = 100;

fn create_settings(history_ms: u64, max_bytes: Option<u64>) -> GroupSettings {
    GroupSettings { history_ms, max_bytes, ..GroupSettings::default() }
}

fn send_messages(harness: &mut Harness, name: &str, message_count: u64) {
    (0..message_count).for_each(|_| _ = harness.send_text(name, &"x".repeat(68)));
}

fn set_max_bytes(harness: &mut Harness, max_bytes: u64) {
    let update = GroupUpdate { max_bytes: Some(Some(max_bytes)), ..GroupUpdate::default() };
    harness.call_group("chat", Operation::Update(update)).unwrap();
}

/// Returns the number of retained messages after each of the further durations in `delays_s`. It makes no call.
fn count_retained_after<const N: usize>(harness: &mut Harness, delays_s: [u32; N]) -> [u64; N] {
    delays_s.map(|seconds| {
        harness.advance_time(seconds * SECOND);
        harness.host.statistics().retained_messages
    })
}

#[test]
fn send_that_max_bytes_refuses_drops_no_history() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[CALLER_ID], create_settings(HOUR_MS, Some(4096)));
    send_messages(&mut harness, "chat", 20);
    harness.call_group("chat", create_ack(19)).unwrap();
    let results = [3965, 3964].map(|length| {
        let result = harness.call_group("chat", create_text_send(&"y".repeat(length), SendOptions::default()));
        (result.err(), harness.list_retained("chat"))
    });
    assert_eq!(results, [(Some(ErrorCode::StorageFull), Vec::from_iter(1..=20)), (None, vec![20, 21])]);
}

#[test]
fn namespace_quota_refuses_a_send_without_dropping_history() {
    for (quota_bytes, expected_error, expected_first) in [(2999, Some(ErrorCode::StorageFull), 1), (3000, None, 2)] {
        let mut harness = Harness::new(DAY);
        harness.create_group("team/chat", &[], create_settings(HOUR_MS, Some(30 * MESSAGE_BYTES)));
        send_messages(&mut harness, "team/chat", 30);
        harness.set_team_quota(quota_bytes);
        let result = harness.call_group("team/chat", create_text_send(&"x".repeat(68), SendOptions::default()));
        assert_eq!(result.err(), expected_error);
        let expected = Vec::from_iter(expected_first..expected_first + 30);
        assert_eq!(harness.list_retained("team/chat"), expected);
    }
}

#[test]
fn lowered_max_bytes_keeps_the_newest_messages_that_fit() {
    for (fitting_count, is_owed) in [(10, false), (10, true), (1000, false), (1000, true)] {
        let mut harness = Harness::new(DAY);
        harness.create_group("chat", &[CALLER_ID], create_settings(HOUR_MS, None));
        send_messages(&mut harness, "chat", 10_000);
        (!is_owed).then(|| harness.call_group("chat", create_ack(10_000)).unwrap());
        set_max_bytes(&mut harness, fitting_count * MESSAGE_BYTES);
        harness.advance_time(SECOND);
        harness.call_group("chat", create_ack(10_000)).unwrap();
        let [count] = count_retained_after(&mut harness, [1]);
        assert!((fitting_count - fitting_count / 64..=fitting_count).contains(&count), "{count} of {fitting_count}");
        assert_eq!(harness.list_retained("chat"), Vec::from_iter(10_001 - count..=10_000));
    }
}

#[test]
fn backlog_of_a_predecessor_makes_max_bytes_drop_no_further_history() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    send_messages(&mut harness, "chat", 10_000);
    harness.call_group("chat", Operation::Delete).unwrap();
    harness.create_group("chat", &[], create_settings(HOUR_MS, Some(50 * MESSAGE_BYTES)));
    send_messages(&mut harness, "chat", 51);
    assert_eq!(harness.list_retained("chat"), Vec::from_iter(10_002..=10_051));
}

#[test]
fn history_counts_from_the_last_ack_also_if_it_is_set_after_the_send() {
    for initial_ms in [15_000, 0] {
        let mut harness = Harness::new(DAY);
        harness.create_group("chat", &[CALLER_ID], create_settings(initial_ms, None));
        send_messages(&mut harness, "chat", 2);
        let update = GroupUpdate { history_ms: Some(15_000), ..GroupUpdate::default() };
        harness.call_group("chat", Operation::Update(update)).unwrap();
        harness.advance_time(100 * SECOND);
        harness.call_group("chat", create_ack(1)).unwrap();
        harness.advance_time(10 * SECOND);
        harness.call_group("chat", create_ack(2)).unwrap();
        assert_eq!(count_retained_after(&mut harness, [5, 5]), [2, 1]);
        harness.restart_intact_host();
        assert_eq!(count_retained_after(&mut harness, [5, 5]), [1, 0]);
    }
}

#[test]
fn message_that_a_former_member_is_owed_prolongs_no_other_history() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[CALLER_ID], create_settings(15_000, None));
    send_messages(&mut harness, "chat", 1);
    harness.call_group("chat", Operation::Leave { peer: None }).unwrap();
    send_messages(&mut harness, "chat", 5);
    assert_eq!(count_retained_after(&mut harness, [15, 5]), [6, 1]);
    harness.call_group("chat", create_ack(1)).unwrap();
    assert_eq!(count_retained_after(&mut harness, [15, 5]), [1, 0]);
}

#[test]
fn activation_of_version_6_prolongs_only_the_history_that_is_still_owed() {
    let mut harness = Harness::with_version(ClusterSettings::default(), 5);
    harness.create_group("chat", &[CALLER_ID], create_settings(15_000, None));
    send_messages(&mut harness, "chat", 3);
    harness.call_group("chat", create_ack(2)).unwrap();
    harness.advance_time(10 * SECOND);
    harness.announce_change(Change::ActivateVersion { version: 6 });
    harness.call_group("chat", create_ack(3)).unwrap();
    assert_eq!(count_retained_after(&mut harness, [5, 5, 5, 5]), [3, 1, 1, 0]);
}

#[test]
fn max_bytes_drops_the_history_between_the_messages_of_many_former_members() {
    const FORMER_COUNT: u64 = 40_000;
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[], create_settings(HOUR_MS, None));
    for peer in (0..FORMER_COUNT).map(create_absent_peer).map(Some) {
        for operation in [Operation::Join { peer }, Operation::Leave { peer }] {
            harness.call_group("chat", operation).unwrap();
            send_messages(&mut harness, "chat", 1);
        }
        harness.advance_time(SECOND / 10_000);
    }
    set_max_bytes(&mut harness, (FORMER_COUNT + 1) * MESSAGE_BYTES);
    send_messages(&mut harness, "chat", 1);
    assert_eq!(harness.describe_group("chat").retained_message_count, FORMER_COUNT + 1);
}

#[test]
fn messages_of_many_former_members_do_not_count_with_the_size_of_the_history_between_them() {
    const FORMER_COUNT: u64 = 2000;
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[], create_settings(HOUR_MS, None));
    for peer in (0..FORMER_COUNT).map(create_absent_peer).map(Some) {
        harness.call_group("chat", Operation::Join { peer }).unwrap();
        send_messages(&mut harness, "chat", 1);
        harness.call_group("chat", Operation::Leave { peer }).unwrap();
        harness.send_text("chat", &"x".repeat(3000));
    }
    set_max_bytes(&mut harness, FORMER_COUNT * MESSAGE_BYTES * 11 / 10);
    send_messages(&mut harness, "chat", 1);
}
