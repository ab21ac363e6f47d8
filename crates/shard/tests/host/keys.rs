//! The scope, the lifetime and the size of idempotency keys.

use crate::harness::{CALLER, DAY, Harness};
use crate::operations::{CALLER_ID, CallResult, PERIOD, SECOND, create_ack, create_text_send};
use listcast_group::protocol::Call;
use listcast_group::{
    ErrorCode, GroupOrder, GroupQuery, GroupSettings, GroupSummary, GroupUpdate, Operation, Response, SendOptions,
};
use std::time::Duration;

const CONFLICT: CallResult = Err(ErrorCode::IdempotencyConflict);

fn create_settings(retention: Duration) -> GroupSettings {
    GroupSettings { retention_ms: Some(retention.as_millis() as u64), ..GroupSettings::default() }
}

fn create_sent(sequence: u64) -> CallResult {
    Ok(Response::Sent { sequence })
}

impl Harness {
    fn send_with_key(&mut self, name: &str, text: &str, key: &str) -> CallResult {
        let options = SendOptions { idempotency_key: Some(key.into()), ..SendOptions::default() };
        self.call_group(name, create_text_send(text, options))
    }

    fn purge_as_operator(&mut self, name: &str) -> CallResult {
        let call = Call { is_operator: true, ..self.create_call(name, Operation::Purge) };
        self.complete_call(CALLER, call)
    }

    pub fn list_groups(&mut self, order: GroupOrder) -> Vec<GroupSummary> {
        let query = GroupQuery { order, limit: 100, ..GroupQuery::default() };
        match self.call_group("room", Operation::ListGroups(query.into())) {
            Ok(Response::Groups(page)) => page.groups,
            result => panic!("listing by {order:?}: {result:?}"),
        }
    }
}

#[test]
fn key_of_a_deleted_group_neither_drops_a_send_to_its_successor_nor_saves_a_retry() {
    let mut harness = Harness::new(DAY);
    for is_deleted in [false, true] {
        assert_eq!(harness.send_with_key("room", "first", "a"), create_sent(1));
        assert_eq!(harness.send_with_key("room", "first", "b"), create_sent(2));
        assert_eq!(harness.send_with_key("room", "second", "a"), CONFLICT);
        (!is_deleted).then(|| harness.call_group("room", Operation::Delete).unwrap());
        harness.call_group("room", create_ack(2)).unwrap();
        harness.restart_intact_host();
    }
    assert_eq!(harness.create_group("room", &[CALLER_ID], Default::default()), 3);
    for _ in 0..2 {
        assert_eq!(harness.send_with_key("room", "first", "a"), CONFLICT);
        assert_eq!(harness.send_with_key("room", "second", "a"), create_sent(3));
        assert_eq!(harness.send_with_key("room", "first", "b"), CONFLICT);
        harness.restart_intact_host();
    }
    assert_eq!(harness.fetch_backlog(CALLER, "room").1, [3]);
}

#[test]
fn key_is_no_retry_of_a_send_with_another_expected_sequence() {
    let mut harness = Harness::new(DAY);
    let send_as = |harness: &mut Harness, sequence| {
        let options = SendOptions { idempotency_key: Some("a".into()), expected_sequence: Some(sequence), key: None };
        harness.call_group("room", create_text_send("pass", options))
    };
    assert_eq!([1, 2, 1].map(|next| send_as(&mut harness, next)), [create_sent(1), CONFLICT, create_sent(1)]);
    harness.call_group("room", Operation::Delete).unwrap();
    harness.create_group("room", &[], Default::default());
    assert_eq!([1, 2].map(|next| send_as(&mut harness, next)), [CONFLICT, create_sent(2)]);
}

#[test]
fn key_lasts_for_the_longer_of_its_groups_period_and_the_clusters() {
    let mut harness = Harness::new(PERIOD);
    let names = ["short", "long", "raised", "deleted", "recreated"];
    for (name, retention) in names.into_iter().zip([SECOND, 20 * PERIOD, SECOND, 20 * PERIOD, 20 * PERIOD]) {
        harness.create_group(name, &[], create_settings(retention));
        assert_eq!(harness.send_with_key(name, "x", "a"), create_sent(1));
    }
    let update = GroupUpdate { retention_ms: Some(create_settings(20 * PERIOD).retention_ms), ..Default::default() };
    harness.call_group("raised", Operation::Update(update)).unwrap();
    ["deleted", "recreated"].into_iter().for_each(|name| _ = harness.call_group(name, Operation::Delete).unwrap());
    harness.create_group("recreated", &[], create_settings(SECOND));
    for (duration, expected) in [
        (PERIOD, [create_sent(1), create_sent(1), create_sent(1), create_sent(1), CONFLICT]),
        (19 * PERIOD - SECOND, [create_sent(2), create_sent(1), create_sent(1), create_sent(1), CONFLICT]),
        (2 * PERIOD, [create_sent(3), create_sent(2), create_sent(2), Err(ErrorCode::GroupNotFound), create_sent(2)]),
    ] {
        harness.advance_time(duration);
        harness.restart_intact_host();
        assert_eq!(names.map(|name| harness.send_with_key(name, "x", "a")), expected);
    }
    assert_eq!(harness.host.statistics().groups, 5, "the deleted group has left memory with its key");
}

#[test]
fn keys_of_a_name_that_is_created_again_and_again_expire_in_time() {
    let mut harness = Harness::new(PERIOD);
    for number in 0..1000 {
        harness.create_group("match", &[], Default::default());
        harness.send_with_key("match", "x", &number.to_string()).unwrap();
        assert!(number < 100 || harness.send_with_key("match", "x", &(number - 100).to_string()) == CONFLICT);
        harness.call_group("match", Operation::Delete).unwrap();
        harness.advance_time(PERIOD / 101);
    }
    assert!(harness.list_groups(GroupOrder::Backlog)[0].idempotency_key_bytes < 150 * 40);
}

#[test]
fn keys_count_toward_the_share_of_their_name_and_the_operator_can_find_and_free_them() {
    const QUOTA_BYTES: u64 = 2 << 20;
    let mut harness = Harness::new(DAY);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    harness.create_group("busy", &[], Default::default());
    let mut key_count = 0;
    for _ in 0..20 {
        while harness.send_with_key("busy", "x", &key_count.to_string()).is_ok() {
            key_count += 1;
        }
        harness.advance_time(30 * SECOND);
    }
    assert!(harness.get_stored_bytes() < QUOTA_BYTES * 9 / 10);
    (0..20).for_each(|_| _ = harness.send_text("room", &"x".repeat(4000)));
    harness.purge_as_operator("busy").unwrap();
    harness.call_group("busy", Operation::Delete).unwrap();
    assert_eq!(harness.call_group("busy", Operation::Purge), Err(ErrorCode::GroupNotFound));
    assert_eq!(harness.send_with_key("busy", "x", "0"), create_sent(1));
    let first = harness.list_groups(GroupOrder::Backlog).remove(0);
    assert_eq!((first.name.as_str(), first.is_deleted, first.idempotency_key_bytes), ("busy", true, 40 * key_count));
    harness.purge_as_operator("busy").unwrap();
    harness.advance_time(60 * SECOND);
    assert!(harness.get_stored_bytes() < QUOTA_BYTES / 10);
    assert_eq!(harness.create_group("busy", &[], Default::default()), key_count + 1);
}

#[test]
fn key_of_a_deleted_group_lasts_for_its_period_after_a_successor_has_reused_it() {
    let mut harness = Harness::new(PERIOD);
    for (text, retention) in [("first", 20 * PERIOD), ("second", PERIOD), ("third", PERIOD)] {
        let sequence = harness.create_group("match", &[], create_settings(retention));
        assert_eq!(harness.send_with_key("match", text, "a"), create_sent(sequence));
        harness.call_group("match", Operation::Delete).unwrap();
    }
    harness.create_group("match", &[], Default::default());
    assert_eq!(["first", "second", "third"].map(|text| harness.send_with_key("match", text, "a")), [CONFLICT; 3]);
    for (duration, expected) in [(20 * PERIOD - SECOND, CONFLICT), (2 * PERIOD, create_sent(4))] {
        harness.advance_time(duration);
        harness.restart_intact_host();
        assert_eq!(harness.send_with_key("match", "first", "a"), expected);
    }
}

#[test]
fn key_that_1024_deleted_groups_have_is_refused_until_one_expires() {
    let mut harness = Harness::new(PERIOD);
    for sequence in 1..=1024 {
        harness.create_group("match", &[], Default::default());
        assert_eq!(harness.send_with_key("match", &sequence.to_string(), "a"), create_sent(sequence));
        harness.call_group("match", Operation::Delete).unwrap();
        harness.advance_time(if sequence == 1 { PERIOD * 3 / 4 } else { Duration::ZERO });
    }
    harness.create_group("match", &[], Default::default());
    assert_eq!(harness.send_with_key("match", "next", "a"), CONFLICT);
    harness.advance_time(PERIOD * 3 / 4);
    assert_eq!(["1024", "next"].map(|text| harness.send_with_key("match", text, "a")), [CONFLICT, create_sent(1025)]);
}
