//! When a group moves between shared subscribers.

use crate::harness::{Client, Node, SECOND, create_ack, create_ack_with_id, create_send};
use serde_json::{Value, json};
use tungstenite::protocol::frame::Frame;

/// Returns a worker that holds two groups with three messages each.
fn start_holder() -> (Node, Client) {
    let mut node = Node::start();
    ["a", "b"].into_iter().for_each(|group| node.create_group(group, 3));
    let holder = node.subscribe(json!({"shared": true, "subscriber_id": 1}));
    assert_eq!(holder.take_fields("message", "group").len(), 6);
    (node, holder)
}

/// Adds a worker, and returns it with the group that `holder` is asked to release.
fn add_worker(node: &mut Node, holder: &Client) -> (Client, String) {
    let worker = node.subscribe(json!({"shared": true}));
    (worker, holder.take_fields("release", "group")[0].as_str().unwrap().into())
}

fn create_release(group: &str) -> Value {
    json!({"op": "release", "group": group})
}

#[test]
fn holder_gets_no_event_of_a_group_until_it_has_answered_the_release() {
    for leaves_and_joins in [false, true] {
        let (mut node, holder) = start_holder();
        if leaves_and_joins {
            ["a", "b"].into_iter().for_each(|group| _ = node.call_ok(json!({"op": "leave", "group": group})));
            node.run_for(SECOND);
        }
        let (visitor, group) = add_worker(&mut node, &holder);
        visitor.socket.borrow_mut().has_ended = true;
        if leaves_and_joins {
            holder.write_command(json!({"op": "ack", "group": group, "sequence": 3, "event_id": u64::MAX}));
            node.run_for(5 * SECOND);
            assert_eq!(holder.take_fields("left_confirmed", "group"), [group.as_str()]);
            node.call_ok(json!({"op": "join", "group": group}));
        }
        node.call_ok(create_send(&group));
        node.run_for(70 * SECOND);
        assert_eq!(holder.take_items(), [Value::Null; 0]);
        holder.write_command(create_ack(&group, 1));
        holder.write_command(create_release(&group));
        node.run_for(SECOND);
        assert_eq!(holder.take_fields("message", "sequence"), if leaves_and_joins { vec![4] } else { vec![2, 3, 4] });
    }
}

#[test]
fn overdue_group_moves_to_a_later_worker_and_stays_there() {
    let (mut node, holder) = start_holder();
    let (visitor, group) = add_worker(&mut node, &holder);
    visitor.socket.borrow_mut().has_ended = true;
    node.run_for(70 * SECOND);
    let successor = node.subscribe(json!({"shared": true}));
    assert_eq!(successor.take_fields("message", "sequence"), [1, 2, 3]);
    holder.write_command(create_release(&group));
    node.run_for(SECOND);
    assert_eq!([holder.take_items(), successor.take_items()].concat(), [Value::Null; 0]);
}

#[test]
fn group_moves_after_an_ack_with_an_id() {
    let (mut node, holder) = start_holder();
    let (successor, group) = add_worker(&mut node, &holder);
    successor.take_items();
    node.is_disk_stalled = true;
    holder.write_command(create_ack_with_id(&group, 2));
    holder.write_command(create_release(&group));
    node.run_for(SECOND / 2);
    assert_eq!(successor.take_items(), [Value::Null; 0]);
    node.is_disk_stalled = false;
    node.run_for(SECOND);
    assert_eq!(successor.take_fields("message", "sequence"), [3]);
}

#[test]
fn groups_of_a_broken_connection_wait_briefly_for_its_subscriber() {
    for does_return in [true, false] {
        let mut node = Node::start();
        let [first, other] = [1, 2].map(|id| node.subscribe(json!({"shared": true, "subscriber_id": id})));
        ["a", "b"].into_iter().for_each(|group| node.create_group(group, 2));
        let group = first.take_fields("message", "group")[0].as_str().unwrap().to_owned();
        other.take_items();
        first.socket.borrow_mut().has_ended = true;
        node.run_for(SECOND);
        node.connect().write_command(create_ack(&group, 1));
        let successor =
            if does_return { node.subscribe(json!({"shared": true, "subscriber_id": 1})) } else { other.clone() };
        node.run_for(3 * SECOND);
        assert_eq!(successor.take_fields("message", "sequence"), [2]);
        assert_eq!(other.take_items(), [Value::Null; 0]);
    }
}

fn create_release_at(group: &str, sequence: u64) -> Value {
    json!({"op": "release", "group": group, "sequence": sequence, "subscriber_id": 1})
}

#[test]
fn released_group_moves_once_its_position_is_acknowledged() {
    let (mut node, holder) = start_holder();
    let (successor, group) = add_worker(&mut node, &holder);
    holder.write_command(create_release_at(&group, 2));
    holder.write_command(create_ack(&group, 1));
    node.run_for(50 * SECOND);
    assert!(successor.take_fields("message", "sequence").is_empty());
    holder.write_command(create_ack(&group, 2));
    node.run_for(SECOND);
    assert_eq!([holder, successor].map(|worker| worker.take_fields("message", "sequence")).concat(), [3]);
}

#[test]
fn timeout_of_a_released_group_outlasts_reconnects_and_later_subscriptions() {
    let (mut node, mut holder) = start_holder();
    holder.write_command(create_ack("b", 3));
    for round in 0..3 {
        holder.write_command(create_release_at("a", 3));
        holder.write_command(json!({"op": "subscribe", "shared": true, "subscriber_id": 1}));
        node.run_for(25 * SECOND);
        assert_eq!(holder.take_fields("message", "sequence").len(), if round == 2 { 3 } else { 0 });
        holder.socket.borrow_mut().has_ended = true;
        holder = node.connect();
    }
}

#[test]
fn replaced_worker_is_told() {
    let (mut node, holder) = start_holder();
    let successor = node.subscribe(json!({"shared": true, "subscriber_id": 1}));
    assert_eq!(holder.take_fields("error", "code"), ["taken_over"]);
    assert_eq!(successor.take_fields("message", "group").len(), 6);
}

#[test]
fn orderly_stop_waits_for_the_releases_and_saves_their_acks() {
    let (mut node, holder) = start_holder();
    node.dispatcher.begin_drain(node.now);
    node.run_for(4 * SECOND);
    assert!(!node.peer.is_drained());
    let groups = holder.take_fields("release", "group");
    assert_eq!(groups.len(), 2);
    for group in groups.iter().filter_map(Value::as_str) {
        holder.write_command(create_ack(group, 2));
        holder.write_command(create_release(group));
    }
    node.run_for(SECOND);
    assert!(node.peer.is_drained() && !node.peer.has_unsaved_acks());
    assert_eq!(holder.take_items(), [Value::Null; 0]);
}

#[test]
fn stopping_node_serves_requests_until_the_last_release() {
    let (mut node, holder) = start_holder();
    node.dispatcher.begin_drain(node.now);
    node.run_for(6 * SECOND);
    assert_eq!(node.call(&holder, create_send("a"))["sequence"], 4);
    for group in ["a", "b"] {
        holder.write_command(create_ack(group, 3));
        holder.write_command(create_release(group));
    }
    node.run_step();
    assert_eq!(node.call(&holder, create_send("a"))["code"], "unavailable");
    node.run_for(SECOND / 2);
    assert!(node.peer.is_drained() && !node.peer.has_unsaved_acks());
}

#[test]
fn stopping_node_refuses_requests_after_the_release_timeout() {
    let (mut node, holder) = start_holder();
    node.dispatcher.begin_drain(node.now);
    node.run_for(7 * SECOND + SECOND / 2);
    assert_eq!(node.call(&holder, create_send("a"))["code"], "unavailable");
    assert!(node.peer.is_drained());
}

#[test]
fn groups_wait_after_a_start_for_the_acks_of_other_workers() {
    let mut node = Node::start();
    node.create_group("a", 3);
    node.dispatcher.handle_peer_stopped(&mut node.peer, node.now);
    let first = node.subscribe(json!({"shared": true}));
    node.connect().write_command(create_ack("a", 2));
    node.run_for(SECOND);
    assert_eq!(first.take_fields("message", "sequence"), [3]);
}

#[test]
fn stopping_node_issues_sessions_while_it_waits_for_releases() {
    let (mut node, holder) = start_holder();
    node.dispatcher.begin_drain(node.now);
    node.run_for(2 * SECOND);
    assert_eq!(node.call(&holder, json!({"op": "session"}))["type"], "result");
}

#[test]
fn groups_wait_for_their_holder_while_no_other_worker_is_subscribed() {
    for does_return in [true, false] {
        let (mut node, holder) = start_holder();
        let other = node.subscribe(json!({"shared": true, "subscriber_id": 2}));
        [holder, other].iter().for_each(|worker| worker.socket.borrow_mut().has_ended = true);
        node.run_for(100 * SECOND);
        let other = node.subscribe(json!({"shared": true, "subscriber_id": 2}));
        assert_eq!(other.take_fields("message", "sequence").len(), 0);
        let successor =
            if does_return { node.subscribe(json!({"shared": true, "subscriber_id": 1})) } else { other.clone() };
        node.run_for(2 * SECOND);
        // A holder that returns is asked for one of its two groups.
        assert_eq!(successor.take_fields("message", "sequence").len(), if does_return { 3 } else { 6 });
        assert_eq!(other.take_items(), [Value::Null; 0]);
    }
}

#[test]
fn closed_worker_keeps_only_the_groups_of_its_running_handlers() {
    for does_reconnect in [false, true] {
        let (mut node, mut holder) = start_holder();
        if does_reconnect {
            holder.socket.borrow_mut().has_ended = true;
            holder = node.connect();
        }
        ["a", "b"].into_iter().for_each(|group| holder.write_command(create_release_at(group, 2)));
        holder.write_command(json!({"op": "unsubscribe"}));
        let other = node.subscribe(json!({"shared": true}));
        holder.write_command(create_ack("a", 2));
        node.create_group("c", 1);
        node.run_for(10 * SECOND);
        assert_eq!(other.take_fields("message", "sequence"), [3, 1]);
        holder.socket.borrow_mut().has_ended = true;
        node.run_for(3 * SECOND);
        assert_eq!(other.take_fields("message", "group"), ["b"; 3]);
    }
}

#[test]
fn unsaved_acks_of_a_worker_outlast_restarts() {
    let (mut node, holder) = start_holder();
    node.is_disk_stalled = true;
    node.dispatcher.begin_drain(node.now);
    for (group, sequence) in [("a", 3), ("b", 2)] {
        holder.write_command(create_ack(group, sequence));
        holder.write_command(create_release(group));
    }
    node.run_for(8 * SECOND);
    assert!(node.peer.has_unsaved_acks());
    node.restart();
    assert_eq!(node.subscribe(json!({"shared": true})).take_fields("message", "sequence"), [3]);
}

#[test]
fn unreleased_groups_wait_for_their_holder_after_a_restart() {
    let (mut node, _) = start_holder();
    node.dispatcher.begin_drain(node.now);
    node.run_for(8 * SECOND);
    node.restart();
    node.restart();
    let other = node.subscribe(json!({"shared": true}));
    assert_eq!(other.take_fields("message", "sequence").len(), 0);
    node.run_for(2 * SECOND);
    assert_eq!(other.take_fields("message", "sequence").len(), 6);
}

#[test]
fn group_that_found_no_holder_resumes_after_a_hung_worker_has_gone() {
    let (mut node, hung_worker) = start_holder();
    let closed_worker = node.subscribe(json!({"shared": true, "subscriber_id": 2}));
    node.run_for(70 * SECOND);
    closed_worker.write_command(json!({"op": "unsubscribe"}));
    node.run_for(SECOND);
    hung_worker.socket.borrow_mut().has_ended = true;
    let successor = node.subscribe(json!({"shared": true}));
    node.run_for(3 * SECOND);
    assert_eq!(successor.take_fields("message", "sequence").len(), 6);
}

#[test]
fn reservation_does_not_expire_while_the_node_stops() {
    let (mut node, holder) = start_holder();
    node.subscribe(json!({"shared": true}));
    node.dispatcher.begin_drain(node.now);
    holder.socket.borrow_mut().has_ended = true;
    node.run_for(6 * SECOND);
    node.restart();
    assert_eq!(node.subscribe(json!({"shared": true})).take_fields("message", "sequence").len(), 0);
}

#[test]
fn close_frame_without_an_unsubscribe_keeps_the_groups_for_their_holder() {
    let (mut node, holder) = start_holder();
    let other = node.subscribe(json!({"shared": true}));
    holder.write_frame(Frame::close(None));
    node.run_for(SECOND);
    assert_eq!(other.take_fields("message", "sequence").len(), 0);
    node.run_for(2 * SECOND);
    assert_eq!(other.take_fields("message", "sequence").len(), 6);
}

#[test]
fn unanswered_acks_with_an_id_outlast_a_restart() {
    let (mut node, holder) = start_holder();
    node.is_disk_stalled = true;
    for (group, sequence) in [("a", 3), ("b", 2)] {
        holder.write_command(create_ack_with_id(group, sequence));
    }
    holder.write_command(json!({"op": "unsubscribe"}));
    node.run_for(SECOND);
    node.restart();
    assert_eq!(node.subscribe(json!({"shared": true})).take_fields("message", "sequence"), [3]);
}
