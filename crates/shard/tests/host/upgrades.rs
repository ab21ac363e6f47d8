//! State that entries have built by the rules of format version 2.

use crate::harness::{DAY, Harness, OFFLINE_PEER, get_group};
use crate::lifetime::rewrite_disk;
use crate::operations::{PERIOD, SECOND, create_absent_peer, create_ack, create_text_send};
use listcast_group::protocol::ToMember;
use listcast_group::{ErrorCode, GroupSettings, Operation, Outcome, Response, SendOptions};
use listcast_shard::ShardOutput;

/// The three entries with which a release upgrades a shard, and three of the same lengths that change nothing.
const UPGRADE_ENTRIES: [u8; 8] = [1, 11, 3, 18, 0, 0, 1, 28];
const NEUTRAL_ENTRIES: [u8; 8] = [1, 9, 3, 7, 0, 0, 1, 9];

/// Restarts the host on a log without its upgrade entries, so the upgrade follows all present entries.
fn repeat_upgrade(harness: &mut Harness) {
    rewrite_disk(harness, |_, records| {
        let find_entry = |record: &[u8]| record.windows(8).position(|bytes| bytes == UPGRADE_ENTRIES);
        let (offset, record) = records.iter_mut().find_map(|record| Some((find_entry(record)?, record))).unwrap();
        record[offset..][..8].copy_from_slice(&NEUTRAL_ENTRIES);
    });
}

#[test]
fn former_members_that_were_archived_before_the_upgrade_retain_only_what_they_are_owed() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    (0..20).for_each(|_| _ = harness.send_text("chat", "x"));
    let peers: Vec<_> = (0..600).map(create_absent_peer).collect();
    peers.iter().for_each(|&peer| _ = harness.call_group("chat", Operation::Join { peer: Some(peer) }).unwrap());
    harness.send_text("chat", "x");
    for peer in [OFFLINE_PEER].into_iter().chain(peers) {
        harness.call_group("chat", Operation::Leave { peer: Some(peer) }).unwrap();
    }
    harness.advance_time(SECOND);
    repeat_upgrade(&mut harness);
    harness.announce_arrival(OFFLINE_PEER.0[0]);
    assert_eq!(harness.fetch_backlog(OFFLINE_PEER.0[0], "chat").1, Vec::from_iter(1..=21));
    harness.call_as_peer(OFFLINE_PEER.0[0], "chat", create_ack(21)).unwrap();
    harness.advance_time(SECOND);
    assert_eq!(harness.describe_group("chat").retained_message_count, 1);
    harness.advance_time(DAY / 100);
    assert_eq!(harness.host.statistics().archived_recipients, 601);
}

#[test]
fn archived_member_proves_that_a_key_from_before_the_upgrade_is_of_its_group() {
    let settings = GroupSettings { retention_ms: Some(1000), ..GroupSettings::default() };
    let send = create_text_send("x", SendOptions { idempotency_key: Some("a".into()), ..SendOptions::default() });
    for (is_recreated, expected) in
        [(false, Ok(Response::Sent { sequence: 1 })), (true, Err(ErrorCode::IdempotencyConflict))]
    {
        let mut harness = Harness::new(PERIOD);
        harness.create_group("chat", &[OFFLINE_PEER][usize::from(is_recreated)..], settings);
        harness.call_group("chat", send.clone()).unwrap();
        if is_recreated {
            harness.call_group("chat", Operation::Delete).unwrap();
            harness.create_group("chat", &[OFFLINE_PEER], settings);
            harness.send_text("chat", "x");
        }
        harness.advance_time(4 * SECOND);
        repeat_upgrade(&mut harness);
        assert_eq!(harness.host.statistics().archived_recipients, 1);
        assert_eq!(harness.call_group("chat", send.clone()), expected);
    }
}

#[test]
fn retry_of_a_send_from_before_the_upgrade_ends_as_unknown_without_a_write_quorum_of_complete_replicas() {
    let create_send =
        |key: &str| create_text_send("x", SendOptions { idempotency_key: Some(key.into()), ..SendOptions::default() });
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    harness.call_group("chat", create_send("before")).unwrap();
    repeat_upgrade(&mut harness);
    harness.call_group("chat", create_send("after")).unwrap();
    for (key, expected) in
        [("before", Err((ErrorCode::Unavailable, Outcome::Unknown))), ("after", Ok(2)), ("new", Ok(3))]
    {
        // The stalled disk defers the activation that tells which replicas are complete.
        harness.is_disk_stalled = true;
        harness.restart_intact_host();
        harness.outputs.clear();
        harness.submit_call("chat", create_send(key));
        harness.is_disk_stalled = false;
        harness.call_host(|_, _| {});
        let result = harness.outputs.drain(..).find_map(|output| match output {
            ShardOutput::ToMember { message: ToMember::Reply { result, .. }, .. } => Some(
                result.map_err(|refusal| refusal.into_error(&get_group())).map_err(|error| (error.code, error.outcome)),
            ),
            _ => None,
        });
        assert_eq!(result, Some(expected.map(|sequence| Response::Sent { sequence })), "{key}");
    }
    assert_eq!(harness.call_group("chat", create_send("before")), Ok(Response::Sent { sequence: 1 }));
}

fn create_keyed_send(number: usize) -> Operation {
    create_text_send("x", SendOptions { idempotency_key: Some(number.to_string()), ..SendOptions::default() })
}

#[test]
fn keys_from_before_the_upgrade_count_once_toward_their_group_until_they_expire() {
    let mut harness = Harness::new(PERIOD);
    for (name, retention_ms) in [("chat", None), ("long", Some(3 * PERIOD.as_millis() as u64))] {
        harness.create_group(name, &[], GroupSettings { retention_ms, ..GroupSettings::default() });
    }
    let mut send_keys = |name, numbers: std::ops::Range<usize>, delay| {
        numbers.for_each(|number| _ = harness.call_group(name, create_keyed_send(number)).unwrap());
        harness.advance_time(delay);
    };
    send_keys("chat", 0..5000, PERIOD * 3 / 4);
    send_keys("chat", 5000..5010, SECOND);
    send_keys("long", 0..20, SECOND);
    repeat_upgrade(&mut harness);
    for (delay, expected) in [(SECOND, [5010, 20]), (PERIOD * 3 / 4, [10, 20]), (PERIOD, [0, 20]), (2 * PERIOD, [0, 0])]
    {
        harness.advance_time(delay);
        harness.restart_intact_host();
        let groups = harness.list_groups(listcast_group::GroupOrder::Backlog);
        let count_keys =
            |name| groups.iter().find(|group| group.name.as_str() == name).unwrap().idempotency_key_bytes / 40;
        assert_eq!(["chat", "long"].map(count_keys), expected);
    }
}

#[test]
fn retry_that_keeps_ending_as_unknown_is_never_saved_again() {
    let mut harness = Harness::new(PERIOD);
    harness.create_group("chat", &[], GroupSettings::default());
    harness.call_group("chat", create_keyed_send(0)).unwrap();
    repeat_upgrade(&mut harness);
    for _ in 0..8 {
        assert_eq!(harness.call_group("chat", create_keyed_send(0)), Err(ErrorCode::IdempotencyConflict));
        harness.advance_time(PERIOD / 2);
    }
    harness.advance_time(PERIOD);
    assert_eq!(harness.call_group("chat", create_keyed_send(0)), Ok(Response::Sent { sequence: 2 }));
}

#[test]
fn retry_that_keeps_ending_as_unknown_renews_no_other_key() {
    let mut harness = Harness::new(PERIOD);
    harness.create_group("chat", &[], GroupSettings::default());
    (0..10).for_each(|number| _ = harness.call_group("chat", create_keyed_send(number)).unwrap());
    repeat_upgrade(&mut harness);
    for _ in 0..64 {
        assert_eq!(harness.call_group("chat", create_keyed_send(0)), Err(ErrorCode::IdempotencyConflict));
        harness.advance_time(PERIOD / 32);
    }
    harness.restart_intact_host();
    let groups = harness.list_groups(listcast_group::GroupOrder::Backlog);
    assert_eq!(groups.iter().map(|group| group.idempotency_key_bytes).sum::<u64>(), 40);
    assert_eq!(harness.call_group("chat", create_keyed_send(1)), Ok(Response::Sent { sequence: 11 }));
    assert_eq!(harness.call_group("chat", create_keyed_send(0)), Err(ErrorCode::IdempotencyConflict));
}
