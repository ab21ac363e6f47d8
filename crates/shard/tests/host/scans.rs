//! Work that concerns all groups takes several steps in a large shard, and still reaches each group.

use crate::harness::{DAY, Harness, OFFLINE_PEER};
use crate::operations::{SECOND, create_absent_peer, create_text_send};
use listcast_directory::Change;
use listcast_group::protocol::ToShard;
use listcast_group::{GroupQuery, GroupSettings, Operation, Response, SendOptions};

const GROUP_COUNT: u64 = 4000;
const OFFLINE: u8 = OFFLINE_PEER.0[0];

fn get_name(number: u64) -> String {
    format!("chat-{number:04}")
}

/// Returns a harness whose groups each owe `OFFLINE_PEER` a message.
fn create_large_shard() -> Harness {
    let mut harness = Harness::new(DAY);
    for name in (0..GROUP_COUNT).map(get_name) {
        harness.create_group(&name, &[OFFLINE_PEER], GroupSettings::default());
        harness.send_text(&name, "x");
    }
    harness
}

#[test]
fn send_is_answered_during_a_list_of_groups() {
    let mut harness = create_large_shard();
    let query = GroupQuery { after: Some(get_name(999)), limit: 100, ..GroupQuery::default() };
    for operation in [Operation::ListGroups(query.into()), create_text_send("x", SendOptions::default())] {
        let call = harness.create_call("room", operation);
        harness.send_message(ToShard::Call(call));
    }
    assert_eq!(harness.take_results(), [Ok(Response::Sent { sequence: 1 })]);
    harness.advance_time(SECOND);
    let Some(Ok(Response::Groups(page))) = harness.take_results().pop() else { panic!("expected a page") };
    assert!(page.groups.iter().map(|group| group.name.to_string()).eq((1000..1100).map(get_name)));
    assert_eq!(page.next_after, Some(get_name(1099)));
}

#[test]
fn new_primary_notifies_a_member_of_every_group() {
    for is_arrival_seen in [false, true] {
        let mut harness = create_large_shard();
        if !is_arrival_seen {
            harness.admit_peer(OFFLINE);
        }
        harness.restart_intact_host();
        harness.advance_time(SECOND);
        if is_arrival_seen {
            harness.announce_arrival(OFFLINE);
            harness.advance_time(SECOND);
        }
        let names = harness.take_statuses(OFFLINE).concat().into_iter().map(|status| status.group);
        assert_eq!(std::collections::BTreeSet::from_iter(names).len() as u64, GROUP_COUNT);
    }
}

#[test]
fn decommission_and_shorter_retention_reach_every_group() {
    for change in [Change::Decommission { peer_id: OFFLINE_PEER }, Change::SetRetention { retention: 8 * SECOND }] {
        let mut harness = create_large_shard();
        harness.announce_change(change);
        let retained_counts = std::collections::BTreeSet::from_iter((0..60_000).map(|_| {
            harness.advance_time(SECOND / 5000);
            harness.host.statistics().retained_messages
        }));
        assert!(retained_counts.contains(&0) && retained_counts.len() > 2, "{retained_counts:?}");
    }
}

#[test]
fn messages_expire_on_time_after_deleted_groups_have_filled_the_schedule() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    harness.send_text("chat", "x");
    for name in (0..GROUP_COUNT).map(get_name) {
        harness.create_group(&name, &[], GroupSettings::default());
        harness.send_text(&name, "x");
        harness.call_group(&name, Operation::Delete).unwrap();
    }
    for (duration, expected_count) in [(DAY, 1), (DAY / 24, 0)] {
        harness.advance_time(duration);
        assert_eq!(harness.host.statistics().retained_messages, expected_count);
    }
}

#[test]
fn arriving_member_is_notified_after_other_peers_have_filled_the_lag_index() {
    let mut harness = Harness::new(DAY);
    let peers: Vec<_> = [OFFLINE_PEER].into_iter().chain((0..2000).map(create_absent_peer)).collect();
    for (name, member_count) in [("large", 2000), ("small", 2)] {
        harness.create_group(name, &peers[..member_count], GroupSettings::default());
    }
    for round in 1..20 {
        let departing: Vec<_> = (0..1000).map(|number| create_absent_peer(round * 2000 + number)).collect();
        harness.create_group(&get_name(round), &departing, GroupSettings::default());
        harness.advance_time(2 * SECOND);
        departing.into_iter().for_each(|peer_id| harness.announce_change(Change::Decommission { peer_id }));
        harness.advance_time(2 * SECOND);
        harness.announce_change(Change::ForgetDecommissions { version: harness.directory.version() });
    }
    harness.announce_arrival(OFFLINE);
    assert_eq!(harness.take_statuses(OFFLINE).concat().len(), 2);
}
