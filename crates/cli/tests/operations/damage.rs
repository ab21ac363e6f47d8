//! Damaged and deleted files, and lagging checkpoints. `LISTCAST_BINARY` selects another release's executable.

use crate::support::{HttpClient, JsonSocket, assert_failure, create_options, wait_until};
use crate::{parse_results, run_on_node};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures_util::future::try_join_all;
use listcast_group::GroupName;
use listcast_local_cluster::LocalCluster;
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, ops::Range, os::unix::fs::FileExt};

const CLUSTER_SIZE: usize = 3;
const GROUP_COUNT: u64 = 16;
/// This many messages of 4,000 bytes cause a checkpoint at once.
const MESSAGE_COUNT: u64 = 6400;

/// Starts a cluster with groups whose only member is node 1.
async fn start_cluster() -> (LocalCluster, JsonSocket) {
    let mut options = create_options(CLUSTER_SIZE as u8);
    options.executable = std::env::var_os("LISTCAST_BINARY").map_or(options.executable, Into::into);
    let cluster = LocalCluster::start(options).await.unwrap();
    let (mut socket, members) = (JsonSocket::connect(&cluster, 0).await, [cluster.get_peer_id(1).await.unwrap()]);
    for number in 0..GROUP_COUNT {
        socket.call_ok(json!({"op": "create", "group": number.to_string(), "members": members})).await;
    }
    (cluster, socket)
}

fn create_marker(number: u64) -> String {
    format!("<message {number}>")
}

fn create_send(number: u64) -> Value {
    // With a constant padding, a block's parity would repeat the marker.
    let padding =
        (0..500).map(|index| format!("{:08x}", (number * 500 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32));
    let text = create_marker(number) + &padding.collect::<String>();
    let (group, payload) = ((number % GROUP_COUNT).to_string(), STANDARD.encode(&text[..4000]));
    json!({"op": "send", "id": number, "group": group, "payload": payload, "timeout_ms": 60_000})
}

async fn send_messages(socket: &mut JsonSocket, numbers: Range<u64>) {
    for window in Vec::from_iter(numbers).chunks(200) {
        for &number in window {
            socket.write_frame(create_send(number)).await;
        }
        for _ in window {
            let result = socket.read_frame().await;
            assert_eq!(result["sequence"], result["id"].as_u64().unwrap() / GROUP_COUNT + 1, "{result}");
        }
    }
}

async fn expect_messages(cluster: &LocalCluster, message_count: u64) {
    let mut socket = JsonSocket::connect(cluster, 1).await;
    socket.call_ok(json!({"op": "subscribe"})).await;
    read_messages(&mut socket, message_count).await;
}

async fn read_messages(socket: &mut JsonSocket, message_count: u64) {
    let mut cursors = BTreeMap::new();
    for _ in 0..message_count {
        let message = socket.read_message().await;
        let group_number: u64 = message["group"].as_str().unwrap().parse().unwrap();
        let cursor = cursors.entry(group_number).or_insert(0);
        assert!(message["payload"] == create_send(*cursor * GROUP_COUNT + group_number)["payload"]);
        *cursor += 1;
    }
}

async fn read_counter(cluster: &LocalCluster, index: usize, name: &str) -> u64 {
    cluster.get_json(index, "/v1/status").await.ok().and_then(|status| status["counters"][name].as_u64()).unwrap_or(0)
}

async fn store_backlog(cluster: &LocalCluster, socket: &mut JsonSocket, first_number: u64) {
    send_messages(socket, first_number..MESSAGE_COUNT).await;
    for index in 0..CLUSTER_SIZE {
        wait_until(async || read_counter(cluster, index, "storage_row_bytes").await > 2 << 20).await;
    }
}

/// Overwrites the start of each `pattern` in each of the node's shard files, once there is one. A node may
/// still be copying the row, and a merge may move it during a scan.
async fn replace_bytes(cluster: &LocalCluster, index: usize, pattern: impl AsRef<[u8]>, replacement: &[u8]) {
    wait_until(async || try_replace_bytes(cluster, index, pattern.as_ref(), replacement)).await;
}

fn try_replace_bytes(cluster: &LocalCluster, index: usize, pattern: &[u8], replacement: &[u8]) -> bool {
    let mut replaced_count = 0;
    for path in
        fs::read_dir(cluster.get_data_directory(index).join("shards")).unwrap().map(|entry| entry.unwrap().path())
    {
        let (Ok(file), Ok(bytes)) = (fs::File::options().write(true).open(&path), fs::read(&path)) else { continue };
        for offset in
            (0..bytes.len()).filter(|&offset| bytes[offset] == pattern[0] && bytes[offset..].starts_with(pattern))
        {
            file.write_all_at(replacement, offset as u64).unwrap();
            replaced_count += 1;
        }
    }
    replaced_count > 0
}

async fn restart_cluster(cluster: &LocalCluster) {
    try_join_all((0..CLUSTER_SIZE).map(|index| cluster.kill_node(index))).await.unwrap();
    try_join_all((0..CLUSTER_SIZE).map(|index| cluster.restart_node(index))).await.unwrap();
}

#[tokio::test]
async fn flipped_bit_in_a_stored_key_hides_no_idempotency_key() {
    let (cluster, mut socket) = start_cluster().await;
    let mut send = create_send(0);
    send["idempotency_key"] = json!("<idempotency key>");
    socket.call_ok(send.clone()).await;
    store_backlog(&cluster, &mut socket, 1).await;
    // The row's key starts with the group's hash and the kind `k`. A segment may omit its first bytes.
    let key_part = [&"0".parse::<GroupName>().unwrap().get_hash().to_be_bytes()[2..], b"k"].concat();
    for index in 0..CLUSTER_SIZE {
        replace_bytes(&cluster, index, &key_part, &[key_part[0] ^ 1]).await;
    }
    expect_messages(&cluster, MESSAGE_COUNT).await;
    assert_eq!(socket.call_ok(send).await["sequence"], 1);
}

#[tokio::test]
async fn flipped_bit_on_every_replica_loses_nothing() {
    let (cluster, mut socket) = start_cluster().await;
    store_backlog(&cluster, &mut socket, 0).await;
    // The first messages are in segments, and the last ones usually only in the log.
    for (index, number) in (0..CLUSTER_SIZE).zip(0..).chain((0..CLUSTER_SIZE).zip(MESSAGE_COUNT - 300..)) {
        replace_bytes(&cluster, index, create_marker(number), &[b'<' ^ 1]).await;
    }
    restart_cluster(&cluster).await;
    expect_messages(&cluster, MESSAGE_COUNT).await;
}

#[tokio::test]
async fn lost_sector_on_every_replica_is_found_and_repaired_without_a_reader() {
    let (cluster, mut socket) = start_cluster().await;
    send_messages(&mut socket, 0..1500).await;
    for index in 0..CLUSTER_SIZE {
        wait_until(async || read_counter(&cluster, index, "storage_row_bytes").await > 2 << 20).await;
    }
    for index in 0..CLUSTER_SIZE {
        replace_bytes(&cluster, index, create_marker(300 + index as u64), &[0; 512]).await;
    }
    for index in 0..CLUSTER_SIZE {
        wait_until(async || read_counter(&cluster, index, "storage_lost_block_count").await > 0).await;
        assert_eq!(read_counter(&cluster, index, "node_restart_count").await, 0);
    }
    expect_messages(&cluster, 1500).await;
}

fn truncate_logs(cluster: &LocalCluster, directory_name: &str) {
    for (index, name) in (0..CLUSTER_SIZE).flat_map(|index| [(index, "log-0"), (index, "log-1")]) {
        let path = cluster.get_data_directory(index).join(directory_name).join(name);
        fs::File::options().write(true).open(path).unwrap().set_len(0).unwrap();
    }
}

#[tokio::test]
async fn logs_that_are_truncated_under_running_nodes_are_restored_from_memory() {
    let (cluster, mut socket) = start_cluster().await;
    send_messages(&mut socket, 0..160).await;
    truncate_logs(&cluster, "shards");
    send_messages(&mut socket, 160..320).await;
    for index in 0..CLUSTER_SIZE {
        let path = cluster.get_data_directory(index).join("shards/log-1");
        wait_until(async || fs::read(&path).unwrap().starts_with(b"LISTCAST")).await;
        wait_until(async || read_counter(&cluster, index, "storage_row_bytes").await > 160 * 4000).await;
    }
    restart_cluster(&cluster).await;
    expect_messages(&cluster, 320).await;
}

#[tokio::test]
async fn shards_whose_logs_are_all_truncated_continue_from_a_checkpoint_after_a_forced_recovery() {
    let (cluster, mut socket) = start_cluster().await;
    store_backlog(&cluster, &mut socket, 0).await;
    try_join_all((0..CLUSTER_SIZE).map(|index| cluster.kill_node(index))).await.unwrap();
    truncate_logs(&cluster, "shards");
    try_join_all((0..CLUSTER_SIZE).map(|index| cluster.restart_node(index))).await.unwrap();
    wait_until(async || {
        let status = cluster.get_json(0, "/v1/cluster").await.unwrap_or_default();
        let outages = status["unavailable_shards"].as_array().into_iter().flatten();
        status["shard_count"] == outages.filter(|outage| outage["recoverable_epoch"].is_u64()).count()
    })
    .await;
    assert_failure(&run_on_node(&cluster, 0, &["cluster", "recover"]).await, 3, "--accept-data-loss");
    parse_results(&run_on_node(&cluster, 0, &["cluster", "recover", "--accept-data-loss"]).await);
    cluster.wait_until_settled().await.unwrap();
    restart_cluster(&cluster).await;
    read_messages(&mut crate::subscribe_after_loss(&cluster, 1).await, 400).await;
    HttpClient::new(&cluster, 0).call_ok("POST /v1/groups/0/messages?timeout_ms=60000", "next").await;
}

#[tokio::test]
async fn storage_that_is_deleted_under_each_node_in_turn_is_rebuilt() {
    let (cluster, mut socket) = start_cluster().await;
    send_messages(&mut socket, 0..320).await;
    for index in 0..CLUSTER_SIZE {
        fs::remove_dir_all(cluster.get_data_directory(index).join("shards")).unwrap();
        wait_until(async || read_counter(&cluster, index, "node_restart_count").await > 0).await;
        wait_until(async || read_counter(&cluster, index, "storage_row_bytes").await > 320 * 4000).await;
        cluster.wait_until_settled().await.unwrap();
    }
    restart_cluster(&cluster).await;
    expect_messages(&cluster, 320).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn memory_is_bounded_while_checkpoints_stall_and_in_the_replay() {
    const MAX_MEMORY_KIB: u64 = 250 << 10;
    let (cluster, mut socket) = start_cluster().await;
    let assert_memory_bounded = || {
        for process_id in (0..CLUSTER_SIZE).map(|index| cluster.get_process_id(index).unwrap()) {
            let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
            let peak_kib: u64 =
                status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap();
            assert!(peak_kib < MAX_MEMORY_KIB, "a node has used {peak_kib} KiB");
        }
    };
    // Opening a FIFO blocks, so every checkpoint stalls at its manifest, with no error.
    let manifests =
        Vec::from_iter((0..CLUSTER_SIZE).map(|index| cluster.get_data_directory(index).join("shards/manifest-0")));
    for manifest in &manifests {
        assert!(std::process::Command::new("mkfifo").arg(manifest.with_extension("fifo")).status().unwrap().success());
        fs::rename(manifest.with_extension("fifo"), manifest).unwrap();
    }
    let (mut sent_count, mut saved_count) = (0, 0);
    while saved_count == sent_count {
        for _ in 0..GROUP_COUNT * 8 {
            let mut send = create_send(sent_count);
            (send["timeout_ms"], sent_count) = (json!(5000), sent_count + 1);
            socket.write_frame(send).await;
        }
        for _ in 0..GROUP_COUNT * 8 {
            saved_count += u64::from(socket.read_frame().await["type"] == "result");
        }
        assert_memory_bounded();
    }
    assert!(saved_count > MESSAGE_COUNT, "only {saved_count} sends were saved");
    (0..CLUSTER_SIZE).for_each(|index| cluster.pause_node(index).unwrap());
    manifests.iter().for_each(|manifest| fs::remove_file(manifest).unwrap());
    restart_cluster(&cluster).await;
    expect_messages(&cluster, saved_count).await;
    HttpClient::new(&cluster, 0).call_ok("POST /v1/groups/0/messages?timeout_ms=60000", "next").await;
    assert_memory_bounded();
}
