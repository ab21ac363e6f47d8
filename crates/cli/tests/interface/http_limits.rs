//! What HTTP clients can make a node hold, and requests whose client has gone.

use crate::support::{HttpClient, JsonSocket, assert_refused, await_in_time, start_cluster, wait_until};
use listcast_local_cluster::LocalCluster;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

/// Opens a connection, and writes the head of a request with `body_bytes`.
async fn start_request(cluster: &LocalCluster, route: &str, token: &str, body_bytes: usize) -> TcpStream {
    let mut stream = await_in_time(TcpStream::connect(cluster.get_node(0).unwrap().api_address)).await.unwrap();
    let head = format!("{route} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {body_bytes}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    stream
}

async fn read_status(stream: &mut TcpStream) -> String {
    let mut line = String::new();
    await_in_time(BufReader::new(stream).read_line(&mut line)).await.unwrap();
    line.split(' ').nth(1).unwrap_or_default().into()
}

#[tokio::test]
async fn body_of_a_probe_is_refused_before_it_is_complete() {
    let cluster = start_cluster(1).await;
    for route in ["GET /healthz", "GET /livez"] {
        let mut stream = start_request(&cluster, route, "", 16 << 20).await;
        stream.write_all(&[b' '; 2048]).await.unwrap();
        assert_eq!(read_status(&mut stream).await, "400");
    }
}

#[tokio::test]
async fn incomplete_bodies_have_a_total_that_blocks_no_small_request() {
    let cluster = start_cluster(1).await;
    let (http, mut streams) = (HttpClient::new(&cluster, 0), Vec::new());
    for _ in 0..4 {
        streams.push(start_request(&cluster, "PUT /v1/groups/room", &http.node.api_token, 16 << 20).await);
        streams.last_mut().unwrap().write_all(&vec![b' '; (16 << 20) - 1]).await.unwrap();
    }
    http.call_ok("PUT /v1/groups/small", vec![b' '; 4096]).await;
    let mut stream = start_request(&cluster, "PUT /v1/groups/room", &http.node.api_token, 16 << 20).await;
    stream.write_all(&vec![b' '; (16 << 20) - 1]).await.unwrap();
    streams.push(stream);
    let mut statuses = Vec::new();
    for stream in streams.iter_mut().rev() {
        stream.write_all(b" ").await.unwrap();
        statuses.push(read_status(stream).await);
    }
    assert!(statuses.contains(&"429".into()) && statuses.contains(&"200".into()), "{statuses:?}");
    http.call_ok("PUT /v1/groups/other", vec![b' '; 16 << 20]).await;
}

#[tokio::test]
async fn connections_with_a_token_leave_descriptors_to_the_storage() {
    let cluster = start_cluster(1).await;
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", r#"ulimit -n 128 && exec "$0" "$@" --log off"#, crate::support::EXECUTABLE]).kill_on_drop(true);
    crate::connections::prepare_restart(&cluster, &mut command).await;
    let node = command.spawn().unwrap();
    wait_until(async || cluster.get_text(0, "/healthz").await.is_ok()).await;
    let token = cluster.get_node(0).unwrap().api_token;
    let (mut sockets, mut streams, mut last_status) = (Vec::new(), Vec::new(), String::new());
    for _ in 0..150 {
        sockets.push(await_in_time(JsonSocket::connect(&cluster, 0)).await);
        streams.push(start_request(&cluster, "GET /v1/status", &token, 0).await);
        last_status = read_status(streams.last_mut().unwrap()).await;
    }
    assert_eq!(last_status, "429");
    assert!(std::fs::read_dir(format!("/proc/{}/fd", node.id().unwrap())).unwrap().count() <= 96);
    assert_eq!(read_status(&mut start_request(&cluster, "GET /livez", "", 0).await).await, "200");
    sockets[0].call_ok(json!({"op": "create", "group": "room"})).await;
}

#[tokio::test]
async fn send_whose_client_has_gone_does_not_follow_a_later_one() {
    let cluster = start_cluster(1).await;
    let (mut socket, token) = (JsonSocket::connect(&cluster, 0).await, cluster.get_node(0).unwrap().api_token);
    socket.call_ok(json!({"op": "create", "group": "room"})).await;
    for _ in 0..10 {
        cluster.pause_node(0).unwrap();
        let mut stream = start_request(&cluster, "POST /v1/groups/room/messages", &token, 1).await;
        stream.write_all(b"x").await.unwrap();
        // A process that another test is starting holds a copy of the descriptor, so closing it may not end the connection.
        stream.into_std().unwrap().shutdown(std::net::Shutdown::Both).unwrap();
        socket.write_frame(json!({"op": "send", "group": "room", "payload": ""})).await;
        cluster.resume_node(0).unwrap();
        let sequence = socket.read_frame().await["sequence"].take();
        assert_eq!(HttpClient::new(&cluster, 0).call_ok("GET /v1/groups/room", "").await["last_sequence"], sequence);
    }
}

#[tokio::test]
async fn query_that_is_not_utf8_is_refused() {
    let cluster = start_cluster(1).await;
    let http = HttpClient::new(&cluster, 0);
    http.call_ok("PUT /v1/groups/room", r#"{"compact": true}"#).await;
    for route in [
        "POST /v1/groups/room/messages?key=M%FCller",
        "POST /v1/groups/room/messages?key=%zz",
        "GET /v1/groups?prefix=%FC",
    ] {
        assert_refused(&http.call(route, "").await.1, "invalid_request");
    }
    http.call_ok("POST /v1/groups/room/messages?key=M%C3%BCller", "x").await;
    assert_eq!(http.call_ok("GET /v1/groups/room/state", "").await["entries"][0]["key"], "Müller");
}

#[tokio::test]
async fn monitor_token_reads_no_receipts() {
    let cluster = start_cluster(1).await;
    let monitor = HttpClient::with_token_file(&cluster, 0, "monitor.token");
    assert_refused(&monitor.call("GET /v1/groups/room/receipts/1", "").await.1, "forbidden");
}

#[tokio::test]
async fn head_of_a_request_is_refused_at_its_limit() {
    let cluster = start_cluster(1).await;
    let mut stream = await_in_time(TcpStream::connect(cluster.get_node(0).unwrap().api_address)).await.unwrap();
    let head = format!("{:x<1$}", "GET /livez HTTP/1.1\r\nPadding: ", 32 << 10);
    stream.write_all(head.as_bytes()).await.unwrap();
    assert_eq!(read_status(&mut stream).await, "431");
}

#[tokio::test]
async fn node_raises_its_soft_limit_of_descriptors() {
    let cluster = start_cluster(1).await;
    let mut command = tokio::process::Command::new("sh");
    let script = r#"ulimit -n 512 && ulimit -Sn 128 && exec "$0" "$@" --log off"#;
    command.args(["-c", script, crate::support::EXECUTABLE]).kill_on_drop(true);
    crate::connections::prepare_restart(&cluster, &mut command).await;
    let node = command.spawn().unwrap();
    wait_until(async || cluster.get_text(0, "/healthz").await.is_ok()).await;
    let limits = std::fs::read_to_string(format!("/proc/{}/limits", node.id().unwrap())).unwrap();
    let line = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
    assert_eq!(line.split_whitespace().next(), Some("512"));
}
