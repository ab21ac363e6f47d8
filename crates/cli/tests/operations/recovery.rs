//! Forcing the recovery of a shard whose disks are gone.

use crate::{
    outages::assert_backlog_precedes_skip,
    parse_results, run_on_node,
    support::{HttpClient, assert_failure, assert_refused, create_command, create_options, run_command, wait_until},
};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::json;
use std::{fs, os::unix::fs::PermissionsExt};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

/// Returns 4 nodes with 4 replicas and a write quorum of 2. Their only shard has one message, one erased disk and three restarted logs.
async fn start_blocked_cluster() -> LocalCluster {
    let cluster =
        LocalCluster::start(LocalClusterOptions { shard_count: Some(1), replica_count: Some(4), ..create_options(4) })
            .await
            .unwrap();
    let http = HttpClient::with_token_file(&cluster, 0, "operator.token");
    let members = json!({"members": [cluster.get_peer_id(0).await.unwrap()]});
    http.call_ok("PUT /v1/groups/room", members.to_string()).await;
    http.call_ok("POST /v1/groups/room/messages", "before").await;
    let output = run_on_node(&cluster, 0, &["shard", "recover", "1", "--accept-data-loss"]).await;
    assert_failure(&output, 3, "does not list shard 1 as unavailable");

    (0..4).for_each(|index| cluster.pause_node(index).unwrap());
    for index in 0..4 {
        cluster.kill_node(index).await.unwrap();
    }
    let identity_file = cluster.get_data_directory(2).join("identity.key");
    let saved_identity_file = cluster.directory().join("identity.key");
    fs::rename(&identity_file, &saved_identity_file).unwrap();
    cluster.erase_node(2).await.unwrap();
    fs::create_dir(cluster.get_data_directory(2)).unwrap();
    fs::rename(&saved_identity_file, &identity_file).unwrap();
    (0..4).for_each(|index| cluster.spawn_node(index).unwrap());
    for index in 0..4 {
        cluster.wait_until_ready(index).await.unwrap();
    }
    cluster
}

#[tokio::test]
async fn blocked_shard_serves_again_only_after_forced_recovery() {
    let cluster = start_blocked_cluster().await;
    let http = HttpClient::with_token_file(&cluster, 0, "operator.token");
    let erased_peer = cluster.get_peer_id(2).await.unwrap();
    wait_until(async || {
        let outage = &http.call("GET /v1/cluster", "").await.1["unavailable_shards"][0];
        outage["recoverable_epoch"].is_u64() && outage["awaited_peers"] == json!([erased_peer])
    })
    .await;
    let status = run_command(create_command(&["status", "--data-dir"]).arg(cluster.get_data_directory(1))).await;
    assert!(String::from_utf8_lossy(&status.stdout).contains("listcast cluster recover\n"));

    assert_failure(&run_on_node(&cluster, 1, &["shard", "recover", "1"]).await, 2, "--accept-data-loss");
    for path in ["1/recover", "0/recover?accept_data_loss=true", "2/recover?accept_data_loss=true"] {
        assert_refused(&http.call(&format!("POST /v1/shards/{path}"), "").await.1, "invalid_request");
    }
    assert_refused(&http.call("GET /v1/groups/room?timeout_ms=1000", "").await.1, "unavailable");

    parse_results(&run_on_node(&cluster, 1, &["shard", "recover", "1", "--accept-data-loss"]).await);
    cluster.wait_until_settled().await.unwrap();
    assert!(fs::read_to_string(cluster.get_log_file(1)).unwrap().contains("acknowledged operations may be lost"));
    let storage_directory = fs::metadata(cluster.get_data_directory(2).join("shards")).unwrap();
    assert_eq!(storage_directory.permissions().mode() & 0o777, 0o700);
    // The write quorum of the first message had two disks, of which at most one was erased.
    assert_backlog_precedes_skip(&cluster, 0, 1).await;
    let mut socket = crate::subscribe_after_loss(&cluster, 0).await;
    assert_eq!(socket.read_message().await["payload"], "YmVmb3Jl");
}

#[tokio::test]
async fn peer_that_is_decommissioned_after_a_forced_recovery_exits() {
    let cluster = LocalCluster::start(create_options(4)).await.unwrap();
    let peer_id = cluster.get_peer_id(3).await.unwrap().to_string();
    crate::create_successor_secret(&cluster, 0..4).await;
    parse_results(&run_on_node(&cluster, 3, &["cluster", "recover", "--accept-data-loss"]).await);
    cluster.wait_until_settled().await.unwrap();
    parse_results(&run_on_node(&cluster, 0, &["peer", "decommission", &peer_id]).await);
    wait_until(async || {
        let log = fs::read_to_string(cluster.get_log_file(3)).unwrap();
        assert!(!log.contains("joining again"), "{log}");
        log.contains("error: this peer has been decommissioned")
    })
    .await;
}

#[tokio::test]
async fn operator_command_waits_for_the_admission_of_a_node_that_answers() {
    let cluster = LocalCluster::start(create_options(1)).await.unwrap();
    let index = cluster.add_node_with_arguments(&["--no-storage"]).await.unwrap();
    for index in [index, 0] {
        cluster.terminate_node(index).await.unwrap();
    }
    cluster.spawn_node_with_arguments(index, &["--no-storage"]).unwrap();
    wait_until(async || cluster.get_text(index, "/livez").await.is_ok()).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let arguments = ["peer", "list", "--api", &listener.local_addr().unwrap().to_string()];
    // The controller starts only once the proxy has seen a refusal.
    let run_proxy = async {
        loop {
            let (mut client_reader, mut client_writer) = listener.accept().await.unwrap().0.into_split();
            let node_address = cluster.get_node(index).unwrap().api_address;
            let (mut node_reader, mut node_writer) = TcpStream::connect(node_address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut node_writer).await });
            let mut response = Vec::with_capacity(4096);
            node_reader.read_buf(&mut response).await.unwrap();
            client_writer.write_all(&response).await.unwrap();
            tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut client_writer).await });
            if response.starts_with(b"HTTP/1.1 503") && cluster.get_process_id(0).is_none() {
                cluster.spawn_node(0).unwrap();
            }
        }
    };
    tokio::select! {
        output = run_on_node(&cluster, index, &arguments) => assert_eq!(parse_results(&output).len(), 2),
        () = run_proxy => {}
    }
}

#[tokio::test]
async fn operator_commands_retry_until_the_node_answers() {
    for arguments in [["cluster", "recover"], ["peer", "list"], ["cluster", "settings"], ["secret", "reload"]] {
        let cluster = LocalCluster::start(create_options(1)).await.unwrap();
        let address = cluster.get_node(0).unwrap().api_address;
        cluster.kill_node(0).await.unwrap();
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        let (output, ()) = tokio::join!(run_on_node(&cluster, 0, &arguments), async {
            // The node starts only after an attempt has failed.
            drop(listener.accept().await.unwrap());
            // A child that another test is spawning shares the socket until `exec`, so a close would not free the port.
            let socket = std::net::TcpStream::from(std::os::fd::OwnedFd::from(listener.into_std().unwrap()));
            socket.shutdown(std::net::Shutdown::Both).unwrap();
            cluster.spawn_node(0).unwrap();
            cluster.wait_until_ready(0).await.unwrap();
        });
        parse_results(&output);
    }
}
