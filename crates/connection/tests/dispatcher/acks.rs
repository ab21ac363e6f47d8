//! What confirms an ack, and what an ack covers.

use crate::harness::{Client, Node, SECOND, create_ack, create_ack_with_id};
use listcast_group::{Operation, Request};
use serde_json::{Value, json};
use std::sync::mpsc;
use tungstenite::protocol::frame::Frame;

fn start_with_stalled_disk() -> (Node, Client) {
    let mut node = Node::start();
    node.create_group("room", 3);
    let client = node.subscribe(json!({}));
    assert_eq!(client.take_fields("message", "sequence"), [1, 2, 3]);
    node.is_disk_stalled = true;
    (node, client)
}

#[test]
fn flush_waits_for_an_earlier_ack_with_an_id() {
    let (mut node, client) = start_with_stalled_disk();
    client.write_command(create_ack_with_id("room", 3));
    assert_eq!(node.call(&client, json!({"op": "flush_acks", "timeout_ms": 300}))["outcome"], "unknown");
    client.write_command(json!({"op": "flush_acks", "id": "flush"}));
    node.run_for(SECOND / 10);
    node.is_disk_stalled = false;
    node.run_for(SECOND);
    assert_eq!(client.take_fields("result", "id"), ["ack", "flush"]);
}

#[test]
fn flush_covers_an_ack_with_an_id_whose_outcome_was_unknown() {
    let (mut node, client) = start_with_stalled_disk();
    let ack = json!({"op": "ack", "group": "room", "sequence": 3, "timeout_ms": 300});
    assert_eq!(node.call(&client, ack)["outcome"], "unknown");
    assert_eq!(node.call(&client, json!({"op": "flush_acks", "timeout_ms": 300}))["outcome"], "unknown");
}

#[test]
fn close_code_reports_an_unsaved_ack_with_an_id() {
    let (mut node, client) = start_with_stalled_disk();
    client.write_command(create_ack_with_id("room", 3));
    client.write_frame(Frame::close(None));
    node.run_for(6 * SECOND);
    assert_eq!(client.take_fields("close", "code"), [1011]);
}

#[test]
fn subscription_starts_after_an_earlier_ack_with_an_id() {
    let (mut node, client) = start_with_stalled_disk();
    client.write_command(create_ack_with_id("room", 2));
    node.run_step();
    let successor = node.subscribe(json!({"takeover": true}));
    node.is_disk_stalled = false;
    node.run_for(SECOND);
    let items = successor.take_items();
    assert_eq!(Vec::from_iter(items.iter().map(|item| &item["sequence"])), [&Value::Null, &json!(3)], "{items:?}");
}

#[test]
fn close_code_at_a_stop_reports_an_unread_ack() {
    let (mut node, acknowledging) = start_with_stalled_disk();
    let other = node.connect();
    node.dispatcher.handle_peer_stopped(&mut node.peer, node.now);
    acknowledging.write_command(create_ack("room", 3));
    other.write_command(json!({"op": "heartbeat"}));
    assert!(node.dispatcher.shut_down(node.now));
    assert_eq!(acknowledging.take_fields("close", "code"), [1011]);
    assert_eq!(other.take_fields("close", "code"), [1001]);
}

#[test]
fn acks_of_a_connection_outlast_a_restart_of_the_peer() {
    let (mut node, acknowledging) = start_with_stalled_disk();
    let other = node.connect();
    acknowledging.write_command(create_ack("room", 2));
    node.run_step();
    node.restart_peer();
    assert!(node.dispatcher.has_unreported_ack_error());
    node.run_for(10 * SECOND);
    assert_eq!(node.call(&other, json!({"op": "flush_acks"}))["type"], "result");
    assert_eq!(read_saved_cursor(&mut node), 2);
}

#[test]
fn each_next_flush_reports_the_acks_that_belong_to_another_peer() {
    let (mut node, acknowledging) = start_with_stalled_disk();
    let other = node.connect();
    acknowledging.write_command(create_ack("room", 3));
    node.run_step();
    node.dispatcher.handle_peer_stopped(&mut node.peer, node.now);
    node.peer = Node::start_with_identity(1).peer;
    node.run_step();
    assert!(node.dispatcher.has_unreported_ack_error());
    for is_saved in [false, true] {
        let (sender, receiver) = mpsc::channel();
        let callback = Box::new(move |result| sender.send(result).unwrap());
        node.dispatcher.flush_acks_locally(&mut node.peer, node.now, SECOND, callback);
        assert_eq!(node.call(&other, json!({"op": "flush_acks"}))["type"] == "result", is_saved);
        assert_eq!(receiver.try_recv().unwrap().is_ok(), is_saved);
    }
}

#[test]
fn repeated_local_flush_succeeds_only_with_the_acks_from_before_an_admission() {
    for (restart_count_before, restart_count_after) in [(0, 1), (0, 2), (1, 0), (1, 1)] {
        let (mut node, _client) = start_with_stalled_disk();
        (0..restart_count_before).for_each(|_| node.restart_peer());
        node.dispatcher.ack_locally(&mut node.peer, node.now, ("room".parse().unwrap(), 2, 0));
        (0..restart_count_after).for_each(|_| node.restart_peer());
        let is_flushed = retry_local_flush(&mut node);
        assert!(is_flushed && !node.dispatcher.has_unreported_ack_error());
        node.restart();
        let sequences = node.subscribe(json!({})).take_fields("message", "sequence");
        assert_eq!(sequences, [3], "{restart_count_before} restarts before the ack, {restart_count_after} after it");
    }
}

#[test]
fn only_an_ack_with_an_id_of_a_left_covers_the_messages_that_the_cursor_has_skipped() {
    for (cursor, has_id) in [(3, true), (3, false), (2, true), (2, false)] {
        let mut node = Node::start();
        node.create_group("room", 3);
        node.call_ok(json!({"op": "leave", "group": "room"}));
        let client = node.subscribe(json!({"cursors": {"room": cursor}}));
        let mut ack = json!({"op": "ack", "group": "room", "event_id": client.take_fields("left", "event_id")[0]});
        if has_id {
            ack["id"] = json!(1);
        }
        client.write_command(ack);
        assert_eq!(node.call(&client, json!({"op": "flush_acks"}))["type"], "result");
        let sequences = node.subscribe(json!({"takeover": true})).take_fields("message", "sequence");
        assert_eq!(sequences, if cursor == 3 && has_id { vec![] } else { vec![1, 2, 3] });
    }
}

#[test]
fn acknowledged_left_repeats_only_behind_a_repeated_message() {
    let mut node = Node::start();
    node.create_group("room", 3);
    node.call_ok(json!({"op": "leave", "group": "room"}));
    let client = node.subscribe(json!({"cursors": {"room": 3}}));
    client.write_command(json!({"op": "ack", "group": "room", "event_id": client.take_fields("left", "event_id")[0]}));
    assert_eq!(node.call(&client, json!({"op": "flush_acks"}))["type"], "result");
    for (cursor, expected_count) in [(3, 0), (2, 1)] {
        let client = node.subscribe(json!({"cursors": {"room": cursor}, "takeover": true}));
        assert_eq!(client.take_fields("left", "group").len(), expected_count);
    }
}

#[test]
fn invalid_cursor_does_not_end_the_next_subscription() {
    // One of the delays lets the second `subscribe` be read in the iteration that finds the cursor invalid.
    for step_count in 1..6 {
        let mut node = Node::start();
        node.create_group("room", 1);
        let client = node.connect();
        client.write_command(json!({"op": "subscribe", "id": 1, "cursors": {"room": 9}}));
        (0..step_count).for_each(|_| node.run_step());
        node.complete_writes_without_dispatcher();
        client.write_command(json!({"op": "subscribe", "id": 2, "takeover": true}));
        node.run_for(SECOND);
        assert!(!client.take_fields("error", "id").contains(&json!(2)));
        client.socket.borrow_mut().has_ended = true;
        node.run_step();
        assert!(!node.peer.has_subscriber());
    }
}

#[test]
fn ack_of_long_absence_may_have_an_id() {
    let mut node = Node::start();
    node.peer.get_absence_state().raise_notice(node.now);
    let client = node.subscribe(json!({}));
    assert!(node.peer.is_absence_notice_due());
    assert_eq!(node.call(&client, create_ack("long_absence", 0))["type"], "result");
    assert!(!node.peer.is_absence_notice_due());
}

#[test]
fn cursor_of_a_deleted_group_is_confirmed() {
    let mut node = Node::start();
    node.create_group("room", 3);
    node.call_ok(json!({"op": "delete", "group": "room"}));
    node.call_ok(json!({"op": "ack", "group": "room", "sequence": 3, "event_id": u64::MAX}));
    node.run_for(120 * SECOND);
    assert_eq!(node.subscribe(json!({"cursors": {"room": 3}})).take_fields("left_confirmed", "group"), ["room"]);
}

fn read_saved_cursor(node: &mut Node) -> Value {
    node.call_ok(json!({"op": "members", "group": "room"}))["members"][0]["cursor"].take()
}

/// Asserts that the ack of sequence 3, whose confirmation has failed, fails each flush until it is saved.
fn assert_ack_is_saved_later(mut node: Node, client: &Client) {
    assert!(node.peer.has_unsaved_acks());
    node.is_disk_stalled = false;
    node.run_for(10 * SECOND);
    assert_eq!(node.call(client, json!({"op": "flush_acks"}))["type"], "result");
    assert_eq!(read_saved_cursor(&mut node), 3);
}

#[test]
fn ack_with_an_id_outlasts_its_timeout_behind_an_unanswered_call() {
    let (mut node, client) = start_with_stalled_disk();
    client.write_command(json!({"op": "send", "group": "room", "payload": "", "timeout_ms": 60_000}));
    node.run_for(20 * SECOND);
    let ack = json!({"op": "ack", "group": "room", "sequence": 3, "timeout_ms": 300});
    assert_eq!(node.call(&client, ack)["outcome"], "unknown");
    assert_ack_is_saved_later(node, &client);
}

fn write_late_ack(node: &mut Node, client: &Client, sequence: u64) {
    let ack = json!({"op": "ack", "group": "room", "sequence": sequence, "deadline_us": 1});
    assert_eq!(node.call(client, ack)["outcome"], "unknown");
}

#[test]
fn ack_whose_deadline_has_passed_takes_effect() {
    let (mut node, client) = start_with_stalled_disk();
    write_late_ack(&mut node, &client, 3);
    assert_eq!(node.call(&client, json!({"op": "flush_acks", "timeout_ms": 300}))["outcome"], "unknown");
    assert_ack_is_saved_later(node, &client);
}

#[test]
fn ack_takes_effect_although_the_window_is_full() {
    let (mut node, client) = start_with_stalled_disk();
    // Each takes 1 KiB of the window.
    (0..18_000).for_each(|_| client.write_command(json!({"op": "join", "group": "room", "timeout_ms": 60_000})));
    node.run_for(10 * SECOND);
    let answer = node.call(&client, create_ack("room", 3));
    assert!(answer["message"].as_str().unwrap().contains("this connection has too many requests"), "{answer}");
    assert_eq!(answer["outcome"], "unknown");
    assert_ack_is_saved_later(node, &client);
}

#[test]
fn invalid_acks_have_no_effect_and_lose_no_valid_one() {
    let (mut node, client) = start_with_stalled_disk();
    node.is_disk_stalled = false;
    [9, 2, 10, 11].into_iter().for_each(|sequence| client.write_command(create_ack_with_id("room", sequence)));
    node.run_for(SECOND);
    let mut codes = Vec::from_iter(client.take_items().iter().map(|answer| answer["code"].to_string()));
    codes.sort();
    assert_eq!(codes, ["\"invalid_request\"", "\"invalid_request\"", "\"invalid_request\"", "null"]);
    assert_eq!(read_saved_cursor(&mut node), 2);
}

#[test]
fn ack_with_an_id_names_the_cause_if_this_peer_is_owed_nothing() {
    let mut node = Node::start();
    node.call_ok(json!({"op": "create", "group": "room", "members": [], "open": true}));
    let client = node.connect();
    for (group, expected_code) in [("room", "not_member"), ("absent", "group_not_found")] {
        assert_eq!(node.call(&client, create_ack(group, u64::from(group == "absent")))["code"], expected_code);
    }
}

#[test]
fn close_code_at_a_stop_reports_an_ack_whose_confirmation_has_failed() {
    let (mut node, client) = start_with_stalled_disk();
    write_late_ack(&mut node, &client, 3);
    node.dispatcher.handle_peer_stopped(&mut node.peer, node.now);
    assert!(node.dispatcher.shut_down(node.now));
    assert_eq!(client.take_fields("close", "code"), [1011]);
}

#[test]
fn flush_of_groups_waits_only_for_their_acks() {
    for create_command in [create_ack, create_ack_with_id] {
        let (mut node, client) = start_with_stalled_disk();
        client.write_command(create_command("room", 3));
        let create_flush = |group| json!({"op": "flush_acks", "groups": [group], "timeout_ms": 300});
        assert_eq!(node.call(&client, create_flush("other"))["type"], "result");
        assert_eq!(node.call(&client, create_flush("room"))["outcome"], "unknown");
        node.is_disk_stalled = false;
        assert_eq!(node.call(&client, create_flush("room"))["type"], "result");
        assert!(!node.peer.has_unsaved_acks());
    }
}

/// Returns whether one of three flushes of the embedded application succeeds.
fn retry_local_flush(node: &mut Node) -> bool {
    (0..3).any(|_| {
        let (sender, receiver) = mpsc::channel();
        let callback = Box::new(move |result| sender.send(result).unwrap());
        node.dispatcher.flush_acks_locally(&mut node.peer, node.now, SECOND, callback);
        node.run_for(10 * SECOND);
        receiver.try_recv().unwrap().is_ok()
    })
}

fn interrupt_local_ack_request(node: &mut Node, sequence: u64) {
    let request = Request::new("room".parse().unwrap(), Operation::Ack { sequence, event_id: 0 });
    node.dispatcher.submit_locally(&mut node.peer, node.now, request, Box::new(|result| assert!(result.is_err())));
    node.restart_peer();
}

#[test]
fn local_flush_saves_an_ack_request_that_a_restart_has_interrupted() {
    let (mut node, _client) = start_with_stalled_disk();
    interrupt_local_ack_request(&mut node, 2);
    assert!(retry_local_flush(&mut node));
    node.restart();
    assert_eq!(node.subscribe(json!({})).take_fields("message", "sequence"), [3]);
}

#[test]
fn local_flush_saves_an_interrupted_ack_request_without_a_status() {
    let mut node = Node::start();
    node.create_group("room", 3);
    node.restart_peer();
    // The status of a group with a backlog arrives soon after the admission.
    while !node.peer.is_admitted() {
        node.run_step();
    }
    interrupt_local_ack_request(&mut node, 2);
    assert!(retry_local_flush(&mut node));
    assert_eq!(read_saved_cursor(&mut node), 2);
}

#[test]
fn local_flush_saves_any_number_of_acks_from_before_an_admission() {
    let (mut node, _client) = start_with_stalled_disk();
    node.restart_peer();
    for sequence in std::iter::repeat_n(1, 1 << 18).chain([2]) {
        node.dispatcher.ack_locally(&mut node.peer, node.now, ("room".parse().unwrap(), sequence, 0));
    }
    assert!(retry_local_flush(&mut node));
    assert_eq!(read_saved_cursor(&mut node), 2);
}
