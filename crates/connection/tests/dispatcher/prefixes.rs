//! Several services subscribe on one node, each to its own prefix.

use crate::harness::{Client, Node, SECOND, create_ack, create_send};
use serde_json::{Value, json};

fn start_node() -> Node {
    let mut node = Node::start();
    ["a/1", "a/2", "b/1", "c"].into_iter().for_each(|group| node.create_group(group, 2));
    node
}

/// Returns the messages as `group:sequence`, by group.
fn take_messages(client: &Client) -> Vec<String> {
    let mut messages = Vec::from_iter(client.take_items().into_iter().filter(|item| item["type"] == "message"));
    messages.sort_by_key(|message| message["group"].to_string());
    messages.iter().map(|message| format!("{}:{}", message["group"].as_str().unwrap(), message["sequence"])).collect()
}

#[test]
fn each_subscription_gets_only_its_groups_and_is_not_rewound_by_another() {
    let mut node = start_node();
    let first = node.subscribe(json!({"prefix": "a/", "cursors": {"a/2": 1}}));
    assert_eq!(take_messages(&first), ["a/1:1", "a/1:2", "a/2:2"]);
    for expected in [vec!["b/1:1", "b/1:2"], vec!["b/1:2"]] {
        let second = node.subscribe(json!({"prefix": "b/", "takeover": true}));
        assert_eq!(take_messages(&second), expected);
        second.write_command(create_ack("b/1", 1));
    }
    ["a/1", "c"].into_iter().for_each(|group| _ = node.call_ok(create_send(group)));
    node.run_for(SECOND);
    assert_eq!(take_messages(&first), ["a/1:3"]);
    assert_eq!(take_messages(&node.subscribe(json!({"prefix": "c"}))), ["c:1", "c:2", "c:3"]);
}

#[test]
fn overlapping_prefixes_conflict_and_a_takeover_ends_only_those() {
    let mut node = start_node();
    let [first, second, third] = ["a/1", "a/2", "b/"].map(|prefix| node.subscribe(json!({"prefix": prefix})));
    let client = node.connect();
    for prefix in ["", "a", "a/1", "a/1/x"] {
        assert_eq!(node.call(&client, json!({"op": "subscribe", "prefix": prefix}))["code"], "subscriber_exists");
    }
    assert_eq!(take_messages(&node.subscribe(json!({"prefix": "a/", "takeover": true}))).len(), 4);
    let codes = [first, second, third].map(|client| client.take_fields("error", "code"));
    assert_eq!(codes, [vec![json!("taken_over")], vec![json!("taken_over")], vec![]]);
}

#[test]
fn service_without_credit_delays_no_other_and_loses_nothing() {
    let mut node = start_node();
    let stalled = node.subscribe(json!({"prefix": "a/", "credit": 1}));
    let other = node.subscribe(json!({"prefix": "b/"}));
    ["a/1", "b/1"].into_iter().for_each(|group| _ = node.call_ok(create_send(group)));
    node.run_for(SECOND);
    assert_eq!((take_messages(&stalled).len(), take_messages(&other).len()), (0, 3));
    stalled.write_command(json!({"op": "credit", "credit": 1 << 20}));
    node.run_for(SECOND);
    assert_eq!(take_messages(&stalled), ["a/1:1", "a/1:2", "a/1:3", "a/2:1", "a/2:2"]);
}

#[test]
fn workers_share_a_prefix_beside_an_exclusive_subscription() {
    let mut node = Node::start();
    let workers = [(); 2].map(|()| node.subscribe(json!({"prefix": "a/", "shared": true})));
    let other = node.subscribe(json!({"prefix": "b/"}));
    ["a/1", "a/2", "b/1"].into_iter().for_each(|group| node.create_group(group, 1));
    node.run_for(SECOND);
    assert_eq!(workers.each_ref().map(|worker| take_messages(worker).len()), [1, 1]);
    assert_eq!(take_messages(&other), ["b/1:1"]);
    let client = node.connect();
    assert_eq!(
        node.call(&client, json!({"op": "subscribe", "prefix": "a", "shared": true}))["code"],
        "subscriber_exists"
    );
}

#[test]
fn invalid_cursor_ends_only_its_own_subscription() {
    let mut node = start_node();
    let other = node.subscribe(json!({"prefix": "b/"}));
    for cursors in [json!({"a/1": 9}), json!({"c": 1})] {
        let client = node.subscribe(json!({"prefix": "a/", "cursors": cursors}));
        assert_eq!(client.take_fields("error", "code"), ["invalid_request"]);
    }
    assert_eq!(take_messages(&node.subscribe(json!({"prefix": "a/1"}))), ["a/1:1", "a/1:2"]);
    assert_eq!(other.take_fields("error", "code"), [Value::Null; 0]);
}

#[test]
fn groups_of_a_disconnected_worker_wait_for_a_successor_of_its_own_prefix() {
    let mut node = start_node();
    let _other_service = node.subscribe(json!({"prefix": "b/", "shared": true}));
    node.subscribe(json!({"prefix": "a/", "shared": true, "subscriber_id": 1})).socket.borrow_mut().has_ended = true;
    node.run_for(10 * SECOND);
    let successor = node.subscribe(json!({"prefix": "a/", "shared": true}));
    assert!(take_messages(&successor).is_empty());
    node.run_for(2 * SECOND);
    assert_eq!(take_messages(&successor).len(), 4);
}

#[test]
fn groups_of_a_disconnected_worker_move_to_a_worker_of_any_narrower_prefix() {
    for (prefix, expected_count) in [("a/", 4), ("b/", 2), ("c", 2)] {
        let mut node = start_node();
        let worker = node.subscribe(json!({"shared": true, "subscriber_id": 1}));
        node.run_for(SECOND);
        assert_eq!(take_messages(&worker).len(), 8);
        worker.socket.borrow_mut().has_ended = true;
        node.run_for(10 * SECOND);
        let successor = node.subscribe(json!({"prefix": prefix, "shared": true}));
        node.run_for(3 * SECOND);
        assert_eq!(take_messages(&successor).len(), expected_count, "{prefix}");
    }
}

fn gets_long_absence(node: &mut Node, prefix: &str) -> bool {
    node.run_step();
    !node.subscribe(json!({"prefix": prefix, "takeover": true})).take_fields("long_absence", "type").is_empty()
}

#[test]
fn ack_of_long_absence_without_a_subscription_covers_only_its_own_prefix() {
    for reconnects in [false, true] {
        let mut node = start_node();
        node.peer.get_absence_state().raise_notice(node.now);
        let _other_service = node.subscribe(json!({"prefix": "b/"}));
        let subscribe = json!({"op": "subscribe", "prefix": "a/", "subscriber_id": 1});
        let mut client = node.connect();
        node.call(&client, subscribe.clone());
        if reconnects {
            client.socket.borrow_mut().has_ended = true;
            client = node.connect();
        }
        client.write_command(json!({"op": "unsubscribe"}));
        client.write_command(create_ack("long_absence", 0));
        node.call(&client, subscribe);
        assert_eq!(["a/", "b/"].map(|prefix| gets_long_absence(&mut node, prefix)), [false, true]);
    }
}

#[test]
fn one_ack_of_long_absence_after_subscriptions_of_two_prefixes_confirms_neither() {
    let mut node = start_node();
    node.peer.get_absence_state().raise_notice(node.now);
    let client = node.subscribe(json!({"prefix": "a/"}));
    client.write_command(json!({"op": "unsubscribe"}));
    node.call(&client, json!({"op": "subscribe", "prefix": "b/"}));
    client.write_command(create_ack("long_absence", 0));
    assert_eq!(["a/", "b/"].map(|prefix| gets_long_absence(&mut node, prefix)), [true, true]);
}

#[test]
fn each_long_absence_needs_its_own_ack() {
    for ack_count in [1, 2] {
        let mut node = start_node();
        let [prompt, slow] = ["a/", "b/"].map(|prefix| node.subscribe(json!({"prefix": prefix})));
        for _ in 0..2 {
            node.peer.get_absence_state().raise_notice(node.now);
            node.run_for(SECOND);
            prompt.write_command(create_ack("long_absence", 0));
            node.run_for(SECOND);
        }
        assert_eq!(slow.take_fields("long_absence", "type").len(), 2);
        (0..ack_count).for_each(|_| slow.write_command(create_ack("long_absence", 0)));
        assert_eq!(gets_long_absence(&mut node, "b/"), ack_count == 1);
    }
}

#[test]
fn library_does_not_confirm_long_absence_with_the_ack_of_a_later_message() {
    let mut node = start_node();
    node.peer.get_absence_state().raise_notice(node.now);
    node.subscribe(json!({"prefix": "b/", "subscriber_id": 1})).write_command(create_ack("b/1", 2));
    assert!(gets_long_absence(&mut node, "b/"));
}

#[test]
fn long_absence_reaches_each_service_until_that_one_confirms_it() {
    let mut node = start_node();
    node.peer.get_absence_state().raise_notice(node.now);
    let steps = [
        ("a/", true, Some(create_ack("long_absence", 0))),
        ("b/", true, None),
        ("a/", false, None),
        ("b/", true, Some(create_ack("b/1", 1))),
        ("b/", false, None),
        ("a/1", false, None),
        ("", true, Some(create_ack("long_absence", 0))),
        ("c", false, None),
    ];
    for (index, (prefix, is_expected, ack)) in steps.into_iter().enumerate() {
        let client = node.subscribe(json!({"prefix": prefix, "takeover": true}));
        assert_eq!(client.take_fields("long_absence", "type").len(), usize::from(is_expected), "step {index}");
        ack.into_iter().for_each(|ack| client.write_command(ack));
        node.run_step();
    }
}

#[test]
fn live_message_overtakes_the_backlog_beside_an_idle_service() {
    let mut node = Node::start();
    let (sender, peer_id) = (node.connect(), node.peer.peer_id());
    for group in (0..600).map(|index| format!("a/{index}")) {
        sender.write_command(json!({"op": "create", "group": group, "members": [peer_id]}));
        (0..4).for_each(|_| sender.write_command(create_send(&group)));
    }
    node.run_for(SECOND);
    node.create_group("a/live", 0);
    let _idle = node.subscribe(json!({"prefix": "b/"}));
    let service = node.subscribe(json!({"prefix": "a/", "credit": 1}));
    for _ in 0..3 {
        node.call_ok(create_send("a/live"));
        let is_delivered = (0..4).any(|_| {
            service.write_command(json!({"op": "credit", "credit": 1000}));
            node.run_for(SECOND / 50);
            take_messages(&service).iter().any(|message| message.starts_with("a/live"))
        });
        assert!(is_delivered, "the live message has waited for four grants of credit");
    }
}
