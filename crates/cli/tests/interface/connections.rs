//! The limits, the isolation and the end of connections, and a blocked log.

use crate::support::{
    JsonSocket, assert_refused, await_in_time, create_command, create_options, start_cluster, wait_until,
};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures_util::{SinkExt, StreamExt, future::join_all};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::{Value, json};
use std::io::Write;
use std::time::Duration;
use tokio::{io::AsyncReadExt, net::TcpStream, process::Command};
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message, protocol::frame::coding::CloseCode};

fn create_send(group: &str, payload_bytes: usize) -> Value {
    let payload = STANDARD.encode(vec![0; payload_bytes]);
    json!({"op": "send", "id": group, "group": group, "payload": payload, "timeout_ms": 3_600_000})
}

async fn create_groups(socket: &mut JsonSocket, group_count: usize, members: Value) -> Vec<String> {
    let groups: Vec<_> = (0..group_count).map(|index| format!("group-{index}")).collect();
    for group in &groups {
        socket.call_ok(json!({"op": "create", "group": group, "members": members})).await;
    }
    groups
}

async fn read_close_code(socket: &mut JsonSocket) -> CloseCode {
    loop {
        if let Message::Close(frame) = await_in_time(socket.0.next()).await.unwrap().unwrap() {
            return frame.expect("the close frame has no status code").code;
        }
    }
}

/// Kills node 0, and adds the arguments that start it again to `command`.
pub async fn prepare_restart(cluster: &LocalCluster, command: &mut Command) {
    let node = cluster.get_node(0).unwrap();
    cluster.kill_node(0).await.unwrap();
    command.args(["node", "--listen", &node.listen_address.to_string(), "--api", &node.api_address.to_string()]);
    command.arg("--data-dir").arg(cluster.get_data_directory(0)).arg("--secret-file").arg(cluster.get_secret_file());
}

#[tokio::test]
async fn huge_id_is_refused_in_bounded_memory() {
    let cluster = start_cluster(1).await;
    let mut socket = JsonSocket::connect(&cluster, 0).await;
    let frame = format!(r#"{{"op":"status","id":[{}0]}}"#, r#"{"a":1},"#.repeat(2 << 20));
    assert_refused(&socket.call(&frame).await, "invalid_request");
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.get_process_id(0).unwrap())).unwrap();
    let peak_kibibytes = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    assert!(peak_kibibytes.parse::<usize>().unwrap() << 10 < 8 * frame.len(), "{peak_kibibytes} KiB");
    socket.call_ok(json!({"op": "status"})).await;
}

#[tokio::test]
async fn request_with_an_unknown_field_has_no_effect() {
    let cluster = start_cluster(1).await;
    let mut socket = JsonSocket::connect(&cluster, 0).await;
    let error = socket.call(json!({"op": "create", "group": "room", "is_open": true})).await;
    assert_refused(&error, "invalid_request");
    assert!(error["message"].as_str().unwrap().contains("is_open"), "{error}");
    assert_refused(&socket.call(json!({"op": "show", "group": "room"})).await, "group_not_found");
}

#[tokio::test]
async fn silent_connections_beyond_the_descriptor_limit_are_closed_and_others_stay() {
    let cluster = start_cluster(1).await;
    let address = cluster.get_node(0).unwrap().api_address;
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 128 && exec "$0" "$@" --log off"#, crate::support::EXECUTABLE]).kill_on_drop(true);
    prepare_restart(&cluster, &mut command).await;
    let _node = command.spawn().unwrap();
    wait_until(async || cluster.get_text(0, "/healthz").await.is_ok()).await;
    let mut authenticated = JsonSocket::connect(&cluster, 0).await;
    let mut silent_streams = Vec::new();
    for _ in 0..150 {
        silent_streams.push(await_in_time(TcpStream::connect(address)).await.unwrap());
    }
    await_in_time(JsonSocket::connect(&cluster, 0)).await.call_ok(json!({"op": "status"})).await;
    for mut stream in silent_streams {
        assert_eq!(await_in_time(stream.read(&mut [0])).await.unwrap(), 0);
    }
    authenticated.call_ok(json!({"op": "status"})).await;
}

#[tokio::test]
async fn node_whose_standard_error_is_full_serves_counts_dropped_lines_and_stops() {
    let cluster = start_cluster(1).await;
    let (_unread, mut stderr) = std::os::unix::net::UnixStream::pair().unwrap();
    stderr.set_nonblocking(true).unwrap();
    while stderr.write(&[0; 64]).is_ok() {}
    stderr.set_nonblocking(false).unwrap();
    let mut command = create_command(&["--log", "trace"]);
    prepare_restart(&cluster, &mut command).await;
    let mut node = command.stderr(std::os::fd::OwnedFd::from(stderr)).spawn().unwrap();
    wait_until(async || cluster.get_text(0, "/healthz").await.is_ok()).await;
    let mut socket = JsonSocket::connect(&cluster, 0).await;
    let groups = create_groups(&mut socket, 1, json!([])).await;
    await_in_time(async {
        // The node logs each new connection.
        while JsonSocket::connect(&cluster, 0).await.call_ok(json!({"op": "status"})).await["counters"]["node_dropped_log_line_count"] == 0 {}
    })
    .await;
    socket.call_ok(create_send(&groups[0], 1)).await;
    Command::new("sh").args(["-c", &format!("kill {}", node.id().unwrap())]).status().await.unwrap();
    assert!(await_in_time(node.wait()).await.unwrap().success());
}

#[tokio::test]
async fn acks_are_saved_before_a_close_is_answered_and_before_a_terminated_node_exits() {
    let cluster = start_cluster(3).await;
    let (mut sender, members) =
        (JsonSocket::connect(&cluster, 0).await, json!([cluster.get_peer_id(2).await.unwrap()]));
    let groups = create_groups(&mut sender, 20, members).await;
    for (sequence, expected_code) in [(1, CloseCode::Normal), (2, CloseCode::Away)] {
        let mut consumer = JsonSocket::connect(&cluster, 2).await;
        consumer.call_ok(json!({"op": "subscribe"})).await;
        for group in &groups {
            sender.call_ok(create_send(group, 1)).await;
            assert_eq!(consumer.read_message().await["sequence"], sequence);
        }
        // The node finds the acks and the end at the same time.
        cluster.pause_node(2).unwrap();
        for group in &groups {
            consumer
                .0
                .feed(json!({"op": "ack", "group": group, "sequence": sequence}).to_string().into())
                .await
                .unwrap();
        }
        consumer.0.flush().await.unwrap();
        cluster.resume_node(2).unwrap();
        if expected_code == CloseCode::Normal {
            consumer.0.send(Message::Close(None)).await.unwrap();
        } else {
            cluster.terminate_node(2).await.unwrap();
        }
        assert_eq!(read_close_code(&mut consumer).await, expected_code);
        cluster.kill_node(2).await.unwrap();
        for group in &groups {
            let page = sender.call_ok(json!({"op": "members", "group": group, "timeout_ms": 50_000})).await;
            assert_eq!(page["members"][0]["cursor"], sequence, "{group}");
        }
        cluster.restart_node(2).await.unwrap();
        cluster.wait_until_settled().await.unwrap();
    }
}

#[tokio::test]
async fn silent_client_loses_its_subscription_only_if_it_promised_heartbeats() {
    let cluster = start_cluster(1).await;
    let (mut silent, mut idle) = (JsonSocket::connect(&cluster, 0).await, JsonSocket::connect(&cluster, 0).await);
    silent.call_ok(json!({"op": "subscribe"})).await;
    assert_refused(&idle.call(json!({"op": "subscribe"})).await, "subscriber_exists");
    silent.call_ok(json!({"op": "heartbeat", "timeout_ms": 200})).await;
    assert!(await_in_time(silent.0.next()).await.is_none_or(|result| result.is_err()));
    idle.call_ok(json!({"op": "subscribe"})).await;
}

#[tokio::test]
async fn requests_for_an_unavailable_shard_hold_back_no_other() {
    let options = LocalClusterOptions {
        replica_count: Some(1),
        write_quorum: Some(1),
        shard_count: Some(8),
        ..create_options(3)
    };
    let cluster = LocalCluster::start(options).await.unwrap();
    let mut socket = JsonSocket::connect(&cluster, 0).await;
    let groups = create_groups(&mut socket, 64, json!([])).await;
    cluster.pause_node(2).unwrap();
    let mut answers = Vec::new();
    for group in &groups {
        socket.write_frame(json!({"op": "show", "id": group, "group": group, "timeout_ms": 3000})).await;
    }
    for _ in &groups {
        answers.push(socket.read_frame().await);
    }
    let find_group = |kind| answers.iter().find(|answer| answer["type"] == kind).unwrap()["id"].as_str().unwrap();
    for _ in 0..1100 {
        socket.write_frame(create_send(find_group("error"), 4096)).await;
    }
    assert_eq!(socket.call_ok(create_send(find_group("result"), 1)).await["sequence"], 1);
    socket.0.send(Message::Ping("ping".into())).await.unwrap();
    assert_eq!(await_in_time(socket.0.next()).await.unwrap().unwrap(), Message::Pong("ping".into()));
}

#[tokio::test]
async fn connections_that_flood_one_group_with_bounded_windows_cause_no_refusal() {
    flood_one_group(20).await;
}

#[tokio::test]
async fn connections_that_flood_one_group_without_a_window_cause_no_refusal_in_other_groups() {
    flood_one_group(FLOOD_SEND_COUNT).await;
}

const FLOOD_SEND_COUNT: usize = 1200;

/// Each of 12 connections keeps `window_count` sends unanswered. They may be refused only if that is all of them.
async fn flood_one_group(window_count: usize) {
    let cluster = start_cluster(1).await;
    let mut socket = JsonSocket::connect(&cluster, 0).await;
    let groups = create_groups(&mut socket, 50, json!([])).await;
    let flood_send = Message::text(create_send(&groups[0], 4096).to_string());
    let floods = join_all((0..12).map(async |_| {
        let mut socket = JsonSocket::connect(&cluster, 0).await;
        for index in 0..FLOOD_SEND_COUNT + window_count {
            if index >= window_count {
                let answer = socket.read_frame().await;
                let is_refused = answer["code"] == "overloaded" && answer["outcome"] == "refused";
                assert!(answer["type"] == "result" || (is_refused && window_count == FLOOD_SEND_COUNT), "{answer}");
            }
            if index < FLOOD_SEND_COUNT {
                await_in_time(socket.0.send(flood_send.clone())).await.unwrap();
            }
        }
    }));
    let other_sends = async {
        for group in groups[1..].iter().cycle() {
            socket.call_ok(create_send(group, 1)).await;
        }
    };
    tokio::select! { _ = floods => {}, () = other_sends => {} }
}

#[tokio::test]
async fn monitor_token_reads_summaries_and_neither_sends_nor_subscribes() {
    let cluster = start_cluster(1).await;
    let groups = create_groups(&mut JsonSocket::connect(&cluster, 0).await, 1, json!([])).await;
    let token = std::fs::read_to_string(cluster.get_data_directory(0).join("monitor.token")).unwrap();
    let uri = format!("ws://{}/v1/stream", cluster.get_node(0).unwrap().api_address).parse().unwrap();
    let request = ClientRequestBuilder::new(uri).with_header("Authorization", format!("Bearer {}", token.trim()));
    let mut monitor = JsonSocket(tokio_tungstenite::connect_async(request).await.unwrap().0);
    let ack = json!({"op": "ack", "group": groups[0], "sequence": 1});
    for request in
        [create_send(&groups[0], 1), ack, json!({"op": "subscribe"}), json!({"op": "delete", "group": groups[0]})]
    {
        assert_refused(&monitor.call(request).await, "forbidden");
    }
    assert_eq!(monitor.call_ok(json!({"op": "show", "group": groups[0]})).await["last_sequence"], 0);
}

#[tokio::test]
async fn subscription_uses_its_pages_of_cursors_unless_one_is_malformed_or_the_cluster_differs() {
    let cluster = start_cluster(1).await;
    let mut socket = JsonSocket::connect(&cluster, 0).await;
    let groups = create_groups(&mut socket, 2, json!([cluster.get_peer_id(0).await.unwrap()])).await;
    for group in groups.iter().chain(&groups) {
        socket.call_ok(create_send(group, 1)).await;
    }
    let malformed_page = json!({"op": "cursors", "cursors": {"group-0": -1}});
    for request in
        [malformed_page, json!({"op": "subscribe"}), json!({"op": "subscribe", "cluster_id": "0".repeat(32)})]
    {
        assert_refused(&socket.call(request).await, "invalid_request");
    }
    for group in &groups {
        socket.write_frame(json!({"op": "cursors", "cursors": {group: 1}})).await;
    }
    let cluster_id = socket.call_ok(json!({"op": "session"})).await["cluster_id"].take();
    socket.call_ok(json!({"op": "subscribe", "cluster_id": cluster_id})).await;
    for _ in &groups {
        assert_eq!(socket.read_message().await["sequence"], 2);
    }
}

#[tokio::test]
async fn subscription_starts_with_long_absence_if_the_caught_up_time_is_old_or_unknown() {
    let cluster = start_cluster(1).await;
    let members = json!([cluster.get_peer_id(0).await.unwrap()]);
    let path = cluster.get_data_directory(0).join("caught-up.time");
    for (number, contents) in [None, Some("0000000000000001"), None, Some("damaged")].into_iter().enumerate() {
        cluster.kill_node(0).await.unwrap();
        contents.inspect(|contents| std::fs::write(&path, contents).unwrap());
        cluster.restart_node(0).await.unwrap();
        let mut socket = JsonSocket::connect(&cluster, 0).await;
        socket.call_ok(json!({"op": "subscribe"})).await;
        let create = json!({"op": "create", "group": number.to_string(), "members": members});
        JsonSocket::connect(&cluster, 0).await.call_ok(create).await;
        if contents.is_some() {
            // A subscriber that acknowledges nothing may not have read the notice.
            tokio::time::sleep(Duration::from_millis(2500)).await;
            socket = JsonSocket::connect(&cluster, 0).await;
            socket.call_ok(json!({"op": "subscribe", "takeover": true})).await;
            assert_eq!(socket.read_frame().await["type"], "long_absence");
        }
        let joined = socket.read_frame().await;
        assert_eq!(joined["type"], "joined");
        socket
            .call_ok(json!({"op": "ack", "group": joined["group"], "sequence": 0, "event_id": joined["event_id"]}))
            .await;
        wait_until(async || !path.exists()).await;
    }
}

#[tokio::test]
async fn idle_application_of_the_client_library_gets_one_long_absence() {
    let cluster = start_cluster(1).await;
    let path = cluster.get_data_directory(0).join("caught-up.time");
    cluster.kill_node(0).await.unwrap();
    std::fs::write(&path, "damaged").unwrap();
    cluster.restart_node(0).await.unwrap();
    let client = listcast_client::Client::connect(listcast_client::ClientOptions::from_data_directory(
        cluster.get_data_directory(0),
    ))
    .await
    .unwrap();
    let mut subscription = client.subscribe(Default::default()).await.unwrap();
    assert_eq!(subscription.recv().await.unwrap(), listcast_group::Event::LongAbsence);
    wait_until(async || !path.exists()).await;
    let mut socket = JsonSocket::connect(&cluster, 0).await;
    socket.call_ok(json!({"op": "subscribe", "takeover": true})).await;
    let create = json!({"op": "create", "group": "g", "members": [cluster.get_peer_id(0).await.unwrap()]});
    JsonSocket::connect(&cluster, 0).await.call_ok(create).await;
    assert_eq!(socket.read_frame().await["type"], "joined");
}
