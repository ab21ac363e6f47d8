//! A change whose client has gone does not follow a later one.

use crate::harness::{Client, Node, SECOND, Socket, create_send};
use listcast_connection::Presence;
use listcast_group::{Operation, Outcome, Request};
use serde_json::{Value, json};
use std::sync::{Arc, mpsc};

const SEND_COUNT: u64 = 3000;

/// Starts a pipeline, applies `change_socket` to its client, and sends once more from another connection.
/// Returns that send's sequence, and the pipeline's client.
fn send_after_pipeline(node: &mut Node, change_socket: fn(&mut Socket)) -> (u64, Client) {
    node.create_group("room", 0);
    let (successor, producer) = (node.connect(), node.connect());
    (0..SEND_COUNT).for_each(|_| producer.write_command(create_send("room")));
    node.is_disk_stalled = true;
    node.run_step();
    change_socket(&mut producer.socket.borrow_mut());
    successor.write_command(create_send("room"));
    node.run_for(SECOND / 10);
    node.is_disk_stalled = false;
    node.run_for(2 * SECOND);
    (successor.take_fields("result", "sequence")[0].as_u64().unwrap(), producer)
}

fn get_last_sequence(node: &mut Node) -> u64 {
    node.call_ok(json!({"op": "show", "group": "room"}))["last_sequence"].as_u64().unwrap()
}

#[test]
fn sends_of_a_closed_connection_do_not_follow_a_later_send() {
    let changes: [fn(&mut Socket); 2] = [|socket| socket.has_ended = true, |socket| socket.resets_on_write = true];
    for change_socket in changes {
        let mut node = Node::start();
        let (sequence, _) = send_after_pipeline(&mut node, change_socket);
        assert_eq!(sequence, get_last_sequence(&mut node));
    }
}

#[test]
fn sends_of_a_silent_machine_wait_until_it_answers() {
    let mut node = Node::start();
    let (sequence, producer) = send_after_pipeline(&mut node, |socket| socket.is_silent = true);
    assert_eq!(sequence, get_last_sequence(&mut node));
    producer.socket.borrow_mut().is_silent = false;
    node.run_for(2 * SECOND);
    assert_eq!(get_last_sequence(&mut node), SEND_COUNT + 1);
}

#[test]
fn request_that_waits_beyond_its_deadline_is_refused() {
    let mut node = Node::start();
    node.create_group("room", 0);
    let client = node.connect();
    for (delay, expected) in [(SECOND / 2, json!(null)), (SECOND, json!("refused"))] {
        let mut send = create_send("room");
        let clock_us = node.call(&client, json!({"op": "clock"}))["clock_us"].as_u64().unwrap();
        send["deadline_us"] = json!(clock_us + 1_000_000);
        node.run_for(delay);
        assert_eq!(node.call(&client, send)["outcome"], expected);
    }
    assert_eq!(get_last_sequence(&mut node), 1);
}

#[test]
fn change_of_an_http_client_that_has_gone_is_refused() {
    let mut node = Node::start();
    node.create_group("room", 0);
    for (presence, expected) in [
        (Presence::Gone, Err(Outcome::Refused)),
        (Presence::Unknown, Err(Outcome::Refused)),
        (Presence::Present, Ok(())),
    ] {
        let (sender, receiver) = mpsc::channel();
        let send = Operation::Send { payload: "".into(), idempotency_key: None };
        let (request, callback) =
            (Request::new("room".parse().unwrap(), send), move |result| sender.send(result).unwrap());
        node.dispatcher.submit_for_client(
            &mut node.peer,
            node.now,
            &listcast_auth::Role::Application.into(),
            request,
            Box::new(callback),
            Arc::new(move || presence),
        );
        node.run_for(12 * SECOND);
        assert_eq!(receiver.try_recv().unwrap().map(drop).map_err(|error| error.outcome), expected);
    }
    assert_eq!(get_last_sequence(&mut node), 1);
}

#[test]
fn held_change_delays_no_other_and_precedes_those_that_follow_the_answer_to_its_probe() {
    let mut node = Node::start();
    node.create_group("room", 0);
    let (client, presence) = (node.connect(), Arc::new(std::sync::Mutex::new(Presence::Unknown)));
    let request = Request::new("room".parse().unwrap(), Operation::Send { payload: "".into(), idempotency_key: None });
    let (identity, shared_presence) = (listcast_auth::Role::Application.into(), presence.clone());
    let check_presence = Arc::new(move || *shared_presence.lock().unwrap());
    node.dispatcher.submit_for_client(&mut node.peer, node.now, &identity, request, Box::new(drop), check_presence);
    let send = json!({"op": "send", "id": 1, "group": "room", "payload": ""});
    assert_eq!(node.call(&client, send.clone())["sequence"], 1);
    *presence.lock().unwrap() = Presence::Present;
    assert_eq!(node.call(&client, send)["sequence"], 3);
}

/// Delivers `command` after a gap in the input. The client's machine later answers the node's writes, or resets.
fn deliver_late(node: &mut Node, client: &Client, command: Value, is_closed: bool) {
    node.run_for(SECOND);
    client.socket.borrow_mut().unacknowledged_byte_count = Some(0);
    // The first retransmitted segment need not hold the command.
    client.write_command(json!({"op": "clock"}));
    node.run_step();
    client.write_command(command);
    node.run_for(SECOND);
    match is_closed {
        true => client.socket.borrow_mut().has_ended = true,
        false => client.socket.borrow_mut().unacknowledged_byte_count = Some(0),
    }
    node.run_for(SECOND);
}

#[test]
fn retransmitted_send_follows_a_later_send_only_if_its_socket_is_open() {
    for (is_closed, expected_sequence) in [(true, 2), (false, 3)] {
        let mut node = Node::start();
        node.create_group("room", 0);
        let client = node.connect();
        node.call(&client, create_send("room"));
        node.call_ok(create_send("room"));
        deliver_late(&mut node, &client, create_send("room"), is_closed);
        assert_eq!(get_last_sequence(&mut node), expected_sequence);
    }
}

#[test]
fn retransmitted_subscribe_takes_over_only_if_its_socket_is_open() {
    for (is_closed, expected_codes) in [(true, vec![]), (false, vec!["taken_over"])] {
        let mut node = Node::start();
        let (client, successor) = (node.connect(), node.subscribe(json!({})));
        deliver_late(&mut node, &client, json!({"op": "subscribe", "takeover": true}), is_closed);
        assert_eq!(successor.take_fields("error", "code"), expected_codes);
    }
}

#[test]
fn client_that_has_acknowledged_an_answer_since_the_last_change_gets_no_probe() {
    let mut node = Node::start();
    let client = node.connect();
    node.create_group("room", 0);
    node.call(&client, json!({"op": "clock"}));
    node.run_for(SECOND);
    client.socket.borrow_mut().unacknowledged_byte_count = Some(0);
    client.write_command(create_send("room"));
    node.run_for(SECOND);
    assert_eq!((client.take_frames().len(), get_last_sequence(&mut node)), (1, 1));
}

#[test]
fn resumed_takeover_replaces_only_subscriptions_that_have_started_earlier() {
    let cases = [
        (Some("1-9"), Some("2-1"), "result"),
        (Some("1-9"), None, "error"),
        (Some("2-2"), Some("2-1"), "error"),
        (None, Some("2-1"), "error"),
    ];
    for (holder_start_id, start_id, expected_type) in cases {
        let mut node = Node::start();
        let (holder, client) = (node.connect(), node.connect());
        assert_eq!(node.call(&holder, json!({"op": "subscribe", "start_id": holder_start_id}))["type"], "result");
        assert_eq!(node.call(&client, json!({"op": "subscribe", "start_id": start_id}))["type"], expected_type);
    }
}

#[test]
fn session_counter_is_refused_for_a_second_group_also_by_the_next_peer_instance() {
    let mut node = Node::start();
    let sessions = [(); 2].map(|()| node.call_ok(json!({"op": "hello"}))["session"].clone());
    let requests = [
        (0, 2, "a", false),
        (0, 1, "b", false),
        (1, 1, "a", false),
        (0, 1, "a", true),
        (0, 1, "b", false),
        (0, 2, "b", true),
    ];
    ["a", "b"].into_iter().for_each(|group| node.create_group(group, 0));
    for (index, (session_index, counter, group, is_refused)) in requests.into_iter().enumerate() {
        if index == 5 {
            node.restart_peer();
            node.run_for(10 * SECOND);
        }
        let (client, mut send) = (node.connect(), create_send(group));
        send["session"] = json!({"id": sessions[session_index], "counter": counter, "floor": 1, "retry": index > 2});
        // The only shard would refuse the same requests, so it must not answer those.
        node.is_disk_stalled = is_refused;
        let answer = node.call(&client, send);
        assert_eq!(answer["code"].as_str(), is_refused.then_some("invalid_request"), "request {index}: {answer}");
    }
}
