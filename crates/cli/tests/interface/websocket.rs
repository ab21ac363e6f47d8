//! The JSON WebSocket.

use crate::support::{HttpClient, JsonSocket, assert_refused, create_options, start_cluster, wait_until};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures_util::SinkExt;
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::{Map, Value, json};
use std::time::Duration;
use tokio_tungstenite::tungstenite::Message;

/// Creates "room" with one node as its member, and returns a connection to node 0.
async fn create_room(cluster: &LocalCluster, member_index: usize) -> JsonSocket {
    let mut socket = JsonSocket::connect(cluster, 0).await;
    let members = [cluster.get_peer_id(member_index).await.unwrap()];
    socket.call_ok(json!({"op": "create", "group": "room", "members": members})).await;
    socket
}

async fn subscribe(cluster: &LocalCluster, index: usize, cursors: Value) -> JsonSocket {
    let mut socket = JsonSocket::connect(cluster, index).await;
    socket.call_ok(json!({"op": "subscribe", "cursors": cursors, "takeover": true})).await;
    socket
}

/// Pipelines the sends, and checks that each has the sequence of its ID.
async fn send_messages(socket: &mut JsonSocket, message_count: u64, payload: &[u8]) {
    const PIPELINE_LENGTH: usize = 200;
    let payload = STANDARD.encode(payload);
    for first_id in (1..=message_count).step_by(PIPELINE_LENGTH) {
        let ids = (first_id..=message_count).take(PIPELINE_LENGTH);
        for id in ids.clone() {
            socket.write_frame(json!({"op": "send", "id": id, "group": "room", "payload": payload})).await;
        }
        for _ in ids {
            let result = socket.read_frame().await;
            assert_eq!(result["sequence"], result["id"], "{result}");
        }
    }
}

#[tokio::test]
async fn subscriber_receives_exactly_its_membership_interval() {
    let cluster = start_cluster(3).await;
    let (mut sender, mut subscriber) =
        (JsonSocket::connect(&cluster, 0).await, subscribe(&cluster, 1, json!({})).await);
    let (sender_id, peer) = (cluster.get_peer_id(0).await.unwrap(), cluster.get_peer_id(1).await.unwrap());
    let send = json!({"op": "send", "group": "room", "payload": "aGk="});
    let join = json!({"op": "join", "group": "room", "peer": peer});
    sender.call_ok(json!({"op": "create", "group": "room", "members": [], "open": true})).await;
    for request in [&send, &join, &send, &json!({"op": "leave", "group": "room", "peer": peer}), &send, &join] {
        sender.call_ok(request.clone()).await;
    }
    for expected in [
        json!({"type": "joined", "group": "room", "first_sequence": 2}),
        json!({"type": "message", "group": "room", "sequence": 2, "sender": sender_id, "payload": "aGk="}),
        json!({"type": "left", "group": "room", "last_sequence": 2}),
        json!({"type": "joined", "group": "room", "first_sequence": 4}),
    ] {
        let mut frame = subscriber.read_frame().await;
        let event_id = frame.as_object_mut().unwrap().remove("event_id");
        assert_eq!(frame.as_object_mut().unwrap().remove("saved_at_ms").is_some(), expected["type"] == "message");
        assert_eq!((event_id.is_some_and(|id| id.is_u64()), &frame), (expected["type"] != "message", &expected));
    }
}

#[tokio::test]
async fn malformed_frames_get_errors_and_the_connection_survives() {
    let cluster = start_cluster(1).await;
    let mut socket = create_room(&cluster, 0).await;
    for text in ["", "{", "[1]", "null", &format!("{{\"id\":{}", "[".repeat(100_000))] {
        let error = socket.call(text).await;
        assert_refused(&error, "invalid_request");
        assert_eq!(error["id"], Value::Null);
    }
    for request in [
        json!({"id": 1}),
        json!({"id": 2, "op": "absent"}),
        json!({"id": "text", "op": "send", "group": "room"}),
        json!({"id": 4, "op": "send", "group": "room", "payload": "!"}),
        json!({"id": 5, "op": "send", "group": "", "payload": ""}),
        json!({"id": 6, "op": "ack", "group": "room", "sequence": -1}),
        json!({"id": 7, "op": "join", "group": "room", "peer": "abc"}),
        json!({"id": 8, "op": "subscribe", "cursors": []}),
        json!({"id": 9, "op": "delete", "group": "room", "timeout_ms": u64::MAX}),
    ] {
        let error = socket.call(&request).await;
        assert_refused(&error, "invalid_request");
        assert_eq!((&error["type"], &error["id"]), (&json!("error"), &request["id"]));
    }
    socket.0.send(Message::binary(vec![1, 2, 3])).await.unwrap();
    assert_refused(&socket.read_frame().await, "invalid_request");
    let oversized = json!({"op": "send", "id": 1, "group": "room", "payload": STANDARD.encode([0; 4097])});
    assert_refused(&socket.call(oversized).await, "payload_too_large");
    send_messages(&mut socket, 1, b"").await;
}

#[tokio::test]
async fn second_subscriber_needs_takeover_and_resumes_after_the_cursor_or_the_ack() {
    let cluster = start_cluster(1).await;
    let mut sender = create_room(&cluster, 0).await;
    send_messages(&mut sender, 5, b"hi").await;
    let mut first = subscribe(&cluster, 0, json!({})).await;
    for sequence in 1..=5 {
        assert_eq!(first.read_message().await["sequence"], sequence);
    }
    assert_refused(&sender.call(json!({"op": "subscribe", "id": 2})).await, "subscriber_exists");
    first.call_ok(json!({"op": "ack", "group": "room", "sequence": 2})).await;

    let mut second = subscribe(&cluster, 0, json!({})).await;
    assert_refused(&first.read_frame().await, "taken_over");
    assert_eq!(second.read_message().await["sequence"], 3);

    let mut cursors: Map<_, _> = (0..100_000).map(|index| (format!("group-{index}"), json!(0))).collect();
    cursors.insert("room".into(), json!(4));
    assert_eq!(subscribe(&cluster, 0, cursors.into()).await.read_message().await["sequence"], 5);

    first.write_frame(json!({"op": "ack", "group": "room", "sequence": 5})).await;
    let http = HttpClient::new(&cluster, 0);
    wait_until(async || http.call_ok("GET /v1/groups/room/members", "").await["members"][0]["cursor"] == 5).await;
}

#[tokio::test]
async fn subscriber_that_stops_reading_is_held_back_and_loses_nothing() {
    const MESSAGE_COUNT: u64 = 10_000;
    let cluster = start_cluster(3).await;
    let mut subscriber = subscribe(&cluster, 1, json!({})).await;
    send_messages(&mut create_room(&cluster, 1).await, MESSAGE_COUNT, &[7; 4096]).await;

    let metrics = cluster.get_text(1, "/metrics").await.unwrap();
    let event_count = metrics.lines().find_map(|line| line.strip_prefix("listcast_stream_events_total "));
    assert!(event_count.unwrap().parse::<u64>().unwrap() < MESSAGE_COUNT, "the API buffered every event");
    for sequence in 1..=MESSAGE_COUNT {
        assert_eq!(subscriber.read_message().await["sequence"], sequence);
    }
}

#[tokio::test]
async fn retry_under_a_session_takes_effect_once_across_a_restart() {
    let cluster = start_cluster(3).await;
    create_room(&cluster, 1).await;
    let mut socket = JsonSocket::connect(&cluster, 1).await;
    let session = socket.call_ok(json!({"op": "session"})).await["session"].take();
    let create_send = |counter: u64, is_retry: bool| {
        let tag = json!({"id": session, "counter": counter, "floor": 1, "retry": is_retry});
        json!({"op": "send", "group": "room", "payload": "", "session": tag, "timeout_ms": 50_000})
    };
    assert_eq!(socket.call_ok(create_send(1, false)).await["sequence"], 1);
    cluster.restart_node(1).await.unwrap();
    let mut socket = JsonSocket::connect(&cluster, 1).await;
    assert_eq!(socket.call_ok(create_send(1, true)).await["sequence"], 1);
    assert_eq!(socket.call_ok(create_send(2, true)).await["sequence"], 2);
}

#[tokio::test]
async fn member_that_was_offline_beyond_retention_gets_a_gap() {
    let options = LocalClusterOptions { retention: Some(Duration::from_secs(1)), ..create_options(3) };
    let cluster = LocalCluster::start(options).await.unwrap();
    let mut sender = create_room(&cluster, 2).await;
    cluster.terminate_node(2).await.unwrap();
    send_messages(&mut sender, 3, b"hi").await;
    wait_until(async || sender.call_ok(json!({"op": "show", "group": "room"})).await["retained_message_count"] == 0)
        .await;

    cluster.restart_node(2).await.unwrap();
    let mut subscriber = subscribe(&cluster, 2, json!({"room": 0})).await;
    let mut event = subscriber.read_frame().await;
    if event["type"] == "joined" {
        event = subscriber.read_frame().await;
    }
    assert_eq!(
        event,
        json!({"type": "gap", "group": "room", "first_sequence": 1, "last_sequence": 3, "reason": "expired"})
    );
}
