//! A connection is always read, and what connections hold has totals.

use crate::harness::{Client, Node, SECOND, create_ack, create_send};
use listcast_auth::Role;
use listcast_connection::Protocol;
use listcast_frames::{Command, MAX_CURSOR_COUNT, binary};
use listcast_group::{Operation, Request};
use serde_json::{Value, json};
use std::sync::Arc;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

const MAX_WAIT_COUNT: usize = 4096;

fn create_wait() -> Value {
    json!({"op": "receipts", "id": "wait", "group": "room", "sequence": 1, "wait_ms": 3_600_000})
}

/// Creates a group whose summary has about 1 MB.
fn create_large_group(node: &mut Node) {
    let admins: Vec<_> = (1..30_000).map(|number| format!("{number:032x}")).collect();
    node.call_ok(json!({"op": "create", "group": "large", "admins": admins}));
}

fn request_unread_results(client: &Client, request_count: usize) {
    client.socket.borrow_mut().is_full = true;
    (0..request_count).for_each(|_| client.write_command(json!({"op": "show", "group": "large"})));
}

#[test]
fn waits_for_receipts_block_no_other_command() {
    let mut node = Node::start();
    node.create_group("room", 1);
    let client = node.subscribe(json!({}));
    (0..1000).for_each(|_| client.write_command(create_wait()));
    assert_eq!(node.call(&client, create_send("room"))["sequence"], 2);
    client.write_command(create_ack("room", 1));
    node.run_for(5 * SECOND);
    assert_eq!(client.take_fields("result", "id").len(), 1000);
}

#[test]
fn timeouts_of_a_silent_shard_delay_no_other_command() {
    let mut node = Node::start();
    node.create_group("room", 0);
    let client = node.connect();
    node.is_disk_stalled = true;
    // About 6 MiB are unresolved, and some time out in each step after the first 100.
    let send = json!({"op": "send", "group": "room", "payload": "AAAA".repeat(1365), "timeout_ms": 500}).to_string();
    for step in 0..130 {
        (0..15).for_each(|_| client.write_frame(Frame::message(send.clone(), OpCode::Data(Data::Text), true)));
        client.write_command(json!({"op": "flush_acks", "id": step}));
        node.run_step();
        (0..3).for_each(|_| node.flush());
        assert_eq!(client.take_fields("result", "id"), [step]);
    }
}

#[test]
fn sends_that_the_node_refuses_by_itself_are_no_progress_of_a_silent_shard() {
    for (field, length, code) in [("payload", 5464, "payload_too_large"), ("idempotency_key", 256, "invalid_request")] {
        let mut node = Node::start();
        node.create_group("room", 0);
        let client = node.connect();
        node.is_disk_stalled = true;
        let send = json!({"op": "send", "group": "room", "payload": "AAAA".repeat(1365)}).to_string();
        let mut refused_send = create_send("room");
        refused_send[field] = json!("A".repeat(length));
        assert_eq!(node.call(&client, refused_send.clone())["code"], code);
        // The unresolved sends exceed the window after 70 steps.
        for step in 0..100 {
            client.write_command(refused_send.clone());
            (0..15).for_each(|_| client.write_frame(Frame::message(send.clone(), OpCode::Data(Data::Text), true)));
            client.write_command(json!({"op": "flush_acks", "id": step}));
            node.run_step();
            (0..3).for_each(|_| node.flush());
            assert_eq!(client.take_fields("result", "id"), [step], "{code}");
        }
    }
}

#[test]
fn waits_end_with_their_connection() {
    for is_http in [false, true] {
        let mut node = Node::start();
        node.create_group("room", 1);
        let client = node.connect();
        for _ in 0..MAX_WAIT_COUNT {
            if is_http {
                let wait = Operation::GetReceipts { sequence: 1, after: None, limit: 1, wait: 3600 * SECOND };
                let request = Request::new("room".parse().unwrap(), wait);
                node.dispatcher.submit_for_client(
                    &mut node.peer,
                    node.now,
                    &Role::Application.into(),
                    request,
                    Box::new(drop),
                    Arc::new(|| listcast_connection::Presence::Gone),
                );
            } else {
                client.write_command(create_wait());
            }
        }
        assert_eq!(node.call(&client, json!({"op": "groups"}))["code"], "overloaded");
        client.socket.borrow_mut().has_ended = true;
        node.run_for(2 * SECOND);
        node.call_ok(json!({"op": "groups"}));
    }
}

#[test]
fn unread_results_block_neither_acks_nor_the_heartbeat_timeout() {
    let mut node = Node::start();
    node.create_group("room", 1);
    create_large_group(&mut node);
    let client = node.subscribe(json!({}));
    node.call(&client, json!({"op": "heartbeat", "timeout_ms": 2000}));
    request_unread_results(&client, 30);
    for _ in 0..4 {
        node.run_for(SECOND);
        client.write_command(json!({"op": "heartbeat", "timeout_ms": 2000}));
    }
    client.write_command(create_ack("room", 1));
    node.run_step();
    node.call_ok(json!({"op": "flush_acks"}));
    assert_eq!(node.call_ok(json!({"op": "members", "group": "room"}))["members"][0]["cursor"], 1);
    assert!(node.peer.has_subscriber());
    request_unread_results(&client, 1000);
    node.run_for(3 * SECOND);
    assert!(!node.peer.has_subscriber());
}

#[test]
fn end_of_a_connection_that_is_not_read_frees_its_subscription() {
    let mut node = Node::start();
    create_large_group(&mut node);
    let client = node.subscribe(json!({}));
    request_unread_results(&client, 1000);
    node.run_for(SECOND);
    client.socket.borrow_mut().has_ended = true;
    node.run_for(6 * SECOND);
    assert!(!node.peer.has_subscriber());
}

#[test]
fn heartbeat_that_the_node_has_yet_to_read_counts() {
    let mut node = Node::start();
    let client = node.connect();
    node.call(&client, json!({"op": "heartbeat", "timeout_ms": 2000}));
    client.write_command(json!({"op": "heartbeat", "timeout_ms": 2000}));
    node.now = node.now + 3 * SECOND;
    node.flush();
    assert_eq!(node.dispatcher.statistics().connections, 1);
}

#[test]
fn pipeline_of_summaries_holds_few_copies() {
    let mut node = Node::start();
    create_large_group(&mut node);
    let (client, call_count) = (node.connect(), node.peer.get_status().counters["member_call_count"]);
    request_unread_results(&client, 200);
    node.run_for(SECOND);
    assert!(node.peer.get_status().counters["member_call_count"] - call_count < 40);
    client.socket.borrow_mut().is_full = false;
    node.run_for(SECOND);
    assert_eq!(client.take_frames().len(), 200);
}

#[test]
fn unread_output_has_a_total() {
    let mut node = Node::start();
    create_large_group(&mut node);
    let small = node.connect();
    small.socket.borrow_mut().is_full = true;
    small.write_command(json!({"op": "heartbeat"}));
    (0..150).for_each(|_| request_unread_results(&node.connect(), 1));
    node.run_for(SECOND);
    assert!((120..=129).contains(&node.dispatcher.statistics().connections));
    assert!(node.dispatcher.get_stream(small.id).is_some());
}

#[test]
fn incomplete_messages_have_a_total_whatever_their_size() {
    let mut node = Node::start();
    let clients: Vec<_> = (0..200).map(|_| node.connect()).collect();
    for client in &clients {
        client.write_frame(Frame::message(vec![b' '; 1_000_000], OpCode::Data(Data::Text), true));
        client.socket.borrow_mut().to_node.pop_back();
    }
    node.run_for(SECOND);
    let codes: Vec<_> = clients.iter().flat_map(|client| client.take_fields("close", "code")).collect();
    assert_eq!(codes, vec![1013; clients.len() - (128 << 20) / 1_000_000]);
}

#[test]
fn pages_of_cursors_have_a_total() {
    let mut node = Node::start();
    let mut page = Vec::new();
    binary::encode_command(0, &Command::Cursors(vec![("g".parse().unwrap(), 0); MAX_CURSOR_COUNT / 8]), &mut page);
    let clients = [5, 4].map(|page_count| {
        let client = node.connect_with(Protocol::Binary, Role::Application);
        (0..page_count)
            .for_each(|_| client.write_frame(Frame::message(page.clone(), OpCode::Data(Data::Binary), true)));
        node.run_for(SECOND);
        client
    });
    let mut subscribe = Vec::new();
    binary::encode_command(1, &Command::Subscribe(Box::default()), &mut subscribe);
    clients[0].write_frame(Frame::message(subscribe, OpCode::Data(Data::Binary), true));
    node.run_step();
    let answer = binary::take_server_item(&mut &clients[0].take_frames()[0].1[..]).unwrap();
    assert!(format!("{answer:?}").contains("Overloaded"), "{answer:?}");
}

#[test]
fn monitor_token_leaves_connections_to_the_application_and_reads_no_receipts() {
    let mut node = Node::start();
    node.dispatcher.limit_connections(4);
    let monitors = [(); 4].map(|()| node.connect_with(Protocol::Json, Role::Monitor));
    assert_eq!(monitors[3].take_fields("close", "code"), [1013]);
    node.create_group("room", 1);
    assert_eq!(node.call(&monitors[0], create_wait())["code"], "forbidden");
}

#[test]
fn close_frame_behind_waiting_requests_frees_the_subscription_if_the_output_fails() {
    let mut node = Node::start();
    create_large_group(&mut node);
    let client = node.subscribe(json!({}));
    request_unread_results(&client, 30);
    client.write_frame(Frame::close(None));
    node.run_for(SECOND);
    client.socket.borrow_mut().is_broken = true;
    node.run_for(SECOND);
    assert!(!node.peer.has_subscriber());
}

#[test]
fn output_that_the_client_has_read_during_a_pause_of_the_node_counts_as_a_heartbeat() {
    let mut node = Node::start();
    create_large_group(&mut node);
    let client = node.connect();
    node.call(&client, json!({"op": "heartbeat", "timeout_ms": 2000}));
    request_unread_results(&client, 1000);
    node.run_for(SECOND);
    client.socket.borrow_mut().is_full = false;
    node.now = node.now + 3 * SECOND;
    node.flush();
    assert_eq!(node.dispatcher.statistics().connections, 1);
}

fn count_pongs(client: &Client) -> usize {
    client.take_frames().iter().filter(|(opcode, _)| *opcode == OpCode::Control(Control::Pong)).count()
}

#[test]
fn unresolved_sends_block_no_later_command() {
    let mut node = Node::start();
    node.create_group("room", 0);
    let client = node.connect();
    node.is_disk_stalled = true;
    let send = json!({"op": "send", "group": "room", "payload": "AAAA".repeat(1365)}).to_string();
    (0..9000).for_each(|_| client.write_frame(Frame::message(send.clone(), OpCode::Data(Data::Text), true)));
    node.run_for(SECOND);
    assert!(client.socket.borrow().to_node.is_empty(), "the node has stopped reading");
    let codes = client.take_fields("error", "code");
    assert!((1000..1500).contains(&codes.len()) && codes.iter().all(|code| code == "overloaded"), "{}", codes.len());
}

#[test]
fn client_gets_pongs_while_its_ping_is_queued_behind_waiting_requests() {
    let mut node = Node::start();
    node.create_group("room", 0);
    let client = node.connect();
    node.is_disk_stalled = true;
    (0..32_000).for_each(|_| client.write_command(json!({"op": "join", "group": "room", "timeout_ms": 60_000})));
    node.run_for(SECOND / 2);
    client.take_frames();
    for _ in 0..2 {
        node.run_for(SECOND / 2);
        assert!(!client.socket.borrow().to_node.is_empty(), "the node has read all requests");
        assert!(!client.take_frames().is_empty(), "the node has been silent for 500 ms");
    }
}

#[test]
fn client_gets_pongs_while_its_message_arrives_slowly_but_not_while_it_is_idle() {
    let mut node = Node::start();
    let client = node.connect();
    client.write_command(json!({"op": "status", "id": "x".repeat(200)}));
    let mut input = std::mem::take(&mut client.socket.borrow_mut().to_node);
    for _ in 0..20 {
        client.socket.borrow_mut().to_node.extend(input.pop_front());
        node.run_for(SECOND / 10);
    }
    assert!((5..=8).contains(&count_pongs(&client)));
    client.socket.borrow_mut().to_node.extend(input);
    node.run_for(SECOND);
    client.take_frames();
    node.run_for(10 * SECOND);
    assert_eq!(count_pongs(&client), 0);
}
