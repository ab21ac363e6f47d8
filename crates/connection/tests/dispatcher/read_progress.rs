//! The time that a message has waited in the buffers of a working subscriber does not count toward its expiry, also after
//! that subscriber has lost the group.

use crate::harness::{Client, Node, SECOND, create_ack, create_send};
use serde_json::{Value, json};

const RETENTION_S: u32 = 8;

/// Has a subscriber work on "busy" for `message_count` seconds while the message of "ignored" waits in its buffers. Then
/// `rewind` returns the subscriber that gets that message again, and ignores it.
fn run_rewind(message_count: u32, subscribe: Value, rewind: impl Fn(&mut Node, Client) -> Client) {
    let mut node = Node::start();
    let members = [node.peer.peer_id()];
    node.call_ok(json!({"op": "create", "group": "ignored", "members": members, "retention_ms": RETENTION_S * 1000}));
    node.call_ok(create_send("ignored"));
    node.create_group("busy", 0);
    let first = node.subscribe(subscribe);
    // Acks of earlier deliveries would make the primary log the progress, which no rewind undoes.
    (0..message_count).for_each(|_| _ = node.call_ok(create_send("busy")));
    for sequence in 1..=message_count {
        node.run_for(SECOND);
        first.write_command(create_ack("busy", sequence.into()));
    }
    node.run_step();
    first.take_items();

    let next = rewind(&mut node, first);
    let count_messages =
        |node: &mut Node| node.call_ok(json!({"op": "show", "group": "ignored"}))["retained_message_count"].clone();
    node.run_for(SECOND * (RETENTION_S - 2));
    assert_eq!(next.take_fields("message", "group"), ["ignored"]);
    assert_eq!(count_messages(&mut node), 1, "the message has expired early");
    node.run_for(SECOND * RETENTION_S);
    assert_eq!(count_messages(&mut node), 0, "the ignored message has not expired");
}

/// The primary asks for the progress once per period, so the rewind comes at each second of one.
fn assert_expiry_counts_from_rewind(subscribe: Value, rewind: impl Fn(&mut Node, Client) -> Client) {
    (2 * RETENTION_S..3 * RETENTION_S).for_each(|message_count| run_rewind(message_count, subscribe.clone(), &rewind));
}

#[test]
fn takeover_keeps_the_progress_of_an_exclusive_subscriber() {
    assert_expiry_counts_from_rewind(json!({}), |node, _| node.subscribe(json!({"takeover": true})));
}

#[test]
fn disconnect_keeps_the_progress_of_a_shared_subscriber() {
    assert_expiry_counts_from_rewind(json!({"shared": true}), |node, first| {
        first.socket.borrow_mut().has_ended = true;
        node.subscribe(json!({"shared": true}))
    });
}

#[test]
fn release_keeps_the_progress_of_a_shared_subscriber() {
    assert_expiry_counts_from_rewind(json!({"shared": true}), |node, first| {
        let next = node.subscribe(json!({"shared": true}));
        assert_eq!(first.take_fields("release", "group"), ["ignored"]);
        first.write_command(json!({"op": "release", "group": "ignored"}));
        next
    });
}

#[test]
fn delay_of_acks_does_not_postpone_the_expiry_of_a_message_that_each_subscription_passes() {
    let mut node = Node::start();
    let members = [node.peer.peer_id()];
    node.call_ok(json!({"op": "create", "group": "ignored", "members": members, "retention_ms": RETENTION_S * 1000}));
    node.call_ok(create_send("ignored"));
    node.create_group("live", 0);
    let start_time = node.now;
    while node.now - start_time < SECOND * RETENTION_S * 3 / 2 {
        let worker = node.connect();
        node.call(&worker, json!({"op": "subscribe", "takeover": true}));
        node.run_for(SECOND / 10);
        let sequence = node.call_ok(create_send("live"))["sequence"].as_u64().unwrap();
        node.run_for(SECOND / 2);
        worker.write_command(create_ack("live", sequence));
        node.run_step();
    }
    assert_eq!(node.call_ok(json!({"op": "show", "group": "ignored"}))["retained_message_count"], 0);
}
