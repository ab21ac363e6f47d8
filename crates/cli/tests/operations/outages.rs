//! Lost nodes, old images and backups, under default settings.

use crate::{
    parse_results, run_on_node,
    support::{EXECUTABLE, HttpClient, JsonSocket, TIMEOUT, assert_failure, create_command, run_command, wait_until},
};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::{Value, json};
use std::{fs, ops::Range, path::Path, process::Command};

const MESSAGE_COUNT: u64 = 20;

fn create_default_options(node_count: usize) -> LocalClusterOptions {
    LocalClusterOptions { timeout: TIMEOUT, ..LocalClusterOptions::new(EXECUTABLE, node_count) }
}

/// Starts a cluster in which the node at `member_index` is owed `MESSAGE_COUNT` messages of the group `room`.
async fn start_with_backlog(options: LocalClusterOptions, member_index: usize) -> LocalCluster {
    let cluster = LocalCluster::start(options).await.unwrap();
    wait_for_voters(&cluster, 0, cluster.node_count().min(5)).await;
    let http = HttpClient::new(&cluster, member_index);
    let body = json!({"members": [cluster.get_peer_id(member_index).await.unwrap()]});
    http.call_ok("PUT /v1/groups/room", body.to_string()).await;
    for _ in 0..MESSAGE_COUNT {
        http.call_ok("POST /v1/groups/room/messages", "saved").await;
    }
    cluster
}

/// Asserts that the group continues after its backlog, and that the member receives all of it.
async fn assert_backlog_intact(cluster: &LocalCluster, member_index: usize) {
    cluster.wait_until_ready(member_index).await.unwrap();
    let http = HttpClient::new(cluster, member_index);
    let result = http.call_ok("POST /v1/groups/room/messages?timeout_ms=50000", "later").await;
    assert_eq!(result["sequence"], MESSAGE_COUNT + 1);
    let mut socket = JsonSocket::connect(cluster, member_index).await;
    socket.call_ok(json!({"op": "subscribe"})).await;
    for sequence in 1..=MESSAGE_COUNT + 1 {
        assert_eq!(socket.read_message().await["sequence"], sequence);
    }
}

/// Asserts that the member receives the messages up to `last_sequence`, `lost` gaps for the sequences that a forced recovery
/// has skipped, and then a new message.
pub async fn assert_backlog_precedes_skip(cluster: &LocalCluster, member_index: usize, last_sequence: u64) {
    cluster.wait_until_ready(member_index).await.unwrap();
    let http = HttpClient::new(cluster, member_index);
    let result = http.call_ok("POST /v1/groups/room/messages?timeout_ms=50000", "later").await;
    let new_sequence = result["sequence"].as_u64().unwrap();
    assert!((1 << 45..1 << 53).contains(&new_sequence), "{new_sequence}");
    let mut socket = crate::subscribe_after_loss(cluster, member_index).await;
    for sequence in 1..=last_sequence {
        assert_eq!(socket.read_message().await["sequence"], sequence);
    }
    let mut next_sequence = last_sequence + 1;
    while next_sequence < new_sequence {
        let gap = socket.read_frame().await;
        assert_eq!((&gap["reason"], &gap["first_sequence"]), (&json!("lost"), &json!(next_sequence)), "{gap}");
        next_sequence = gap["last_sequence"].as_u64().unwrap() + 1;
    }
    let message = socket.read_message().await;
    assert_eq!((&message["sequence"], &message["payload"]), (&json!(next_sequence), &json!("bGF0ZXI=")));
}

async fn wait_for_status(cluster: &LocalCluster, index: usize, condition: impl Fn(&Value) -> bool) -> Value {
    let mut status = Value::Null;
    wait_until(async || {
        status = cluster.get_json(index, "/v1/cluster").await.unwrap_or_default();
        status.is_object() && condition(&status)
    })
    .await;
    status
}

pub async fn wait_for_voters(cluster: &LocalCluster, index: usize, min_voter_count: usize) {
    wait_for_status(cluster, index, |status| {
        let controllers = status["controllers"].as_array().unwrap();
        controllers.len() >= min_voter_count && controllers.iter().all(|controller| controller["is_voter"] == true)
    })
    .await;
}

/// Waits until `listcast status` on the node at `index` fails and prints all of `texts`.
async fn wait_for_status_text(cluster: &LocalCluster, index: usize, texts: &[String]) {
    wait_until(async || {
        let output =
            run_command(create_command(&["status", "--data-dir"]).arg(cluster.get_data_directory(index))).await;
        !output.status.success() && texts.iter().all(|text| String::from_utf8_lossy(&output.stdout).contains(text))
    })
    .await;
}

async fn describe_peers(cluster: &LocalCluster, indexes: Range<usize>) -> Vec<String> {
    let mut texts = Vec::new();
    for index in indexes {
        texts.push(format!("{} on host \"host-{index}\"", cluster.get_peer_id(index).await.unwrap()));
    }
    texts
}

/// Pauses the nodes first, so that none sees another fail.
async fn kill_nodes(cluster: &LocalCluster, indexes: Range<usize>) {
    indexes.clone().for_each(|index| cluster.pause_node(index).unwrap());
    for index in indexes {
        cluster.kill_node(index).await.unwrap();
    }
}

fn copy_directory(source: &Path, destination: &Path) {
    _ = fs::remove_dir_all(destination);
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

async fn stop_nodes_one_by_one(cluster: &LocalCluster) {
    for index in 0..cluster.node_count() {
        cluster.terminate_node(index).await.unwrap();
        // The shards and the controllers shrink as far as they ever would.
        if index + 1 < cluster.node_count() {
            wait_for_status(cluster, index + 1, |status| {
                status["moving_shard_count"] == 0 || status["outage"].is_object()
            })
            .await;
        }
    }
}

#[tokio::test]
async fn cluster_that_was_stopped_node_by_node_starts_without_the_last() {
    let cluster = start_with_backlog(create_default_options(7), 0).await;
    stop_nodes_one_by_one(&cluster).await;
    (0..6).for_each(|index| cluster.spawn_node(index).unwrap());
    assert_backlog_intact(&cluster, 0).await;
}

#[tokio::test]
async fn failures_do_not_lower_the_replica_target() {
    let cluster = start_with_backlog(create_default_options(5), 0).await;
    assert_eq!(wait_for_status(&cluster, 4, |_| true).await["tolerated_host_loss_count"], 2);
    for (index, expected_tolerance) in [(0, 1), (1, 0), (2, 0)] {
        cluster.kill_node(index).await.unwrap();
        let is_final = |status: &Value| status["moving_shard_count"] == 0 || status["outage"].is_object();
        let status =
            wait_for_status(&cluster, 4, |status| status["live_peer_count"] == 4 - index && is_final(status)).await;
        assert_eq!(status["under_replicated_shard_count"], 8, "{status}");
        assert_eq!(status["tolerated_host_loss_count"], expected_tolerance, "{status}");
    }
    wait_until(async || {
        let metrics = cluster.get_text(3, "/metrics").await.unwrap() + &cluster.get_text(4, "/metrics").await.unwrap();
        metrics.lines().any(|line| line.contains("under_replicated") && line.ends_with(" 8"))
    })
    .await;
}

#[tokio::test]
async fn bare_majority_names_the_absent_nodes_and_continues_after_one_command() {
    for (node_count, started_count) in [(3, 2), (5, 3)] {
        let cluster = start_with_backlog(create_default_options(node_count), 0).await;
        let absent_peers = describe_peers(&cluster, started_count..node_count).await;
        kill_nodes(&cluster, 0..node_count).await;
        (0..started_count).for_each(|index| cluster.spawn_node(index).unwrap());
        for index in 0..started_count {
            wait_for_status_text(&cluster, index, &absent_peers).await;
        }
        let output =
            run_command(create_command(&["cluster", "recover", "--data-dir"]).arg(cluster.get_data_directory(1))).await;
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && text.contains("risk: ") && text.contains(&absent_peers[0]), "{output:?}");
        assert_backlog_intact(&cluster, 0).await;
    }
}

#[tokio::test]
async fn minority_continues_only_with_accepted_data_loss() {
    let cluster = start_with_backlog(create_default_options(5), 0).await;
    kill_nodes(&cluster, 0..5).await;
    (0..2).for_each(|index| cluster.spawn_node(index).unwrap());
    wait_for_status_text(&cluster, 0, &["--accept-data-loss".into(), "2 of 5".into()]).await;
    let output = run_on_node(&cluster, 0, &["cluster", "recover", "--accept-data-loss"]).await;
    assert_failure(&output, 3, "secret create-successor");
    crate::create_successor_secret(&cluster, 0..2).await;
    let output =
        run_command(create_command(&["cluster", "recover", "--data-dir"]).arg(cluster.get_data_directory(0))).await;
    assert_failure(&output, 3, "--accept-data-loss");
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(text.matches("no leader: ").count(), 1, "{text}");
    parse_results(&run_on_node(&cluster, 0, &["cluster", "recover", "--accept-data-loss"]).await);
    // Two of five disks meet every write quorum of four.
    assert_backlog_precedes_skip(&cluster, 0, MESSAGE_COUNT).await;
    for index in 2..5 {
        cluster.restart_node(index).await.unwrap();
    }
    cluster.wait_until_settled().await.unwrap();
    assert_eq!(wait_for_status(&cluster, 0, |_| true).await["replica_target"], 5);
}

#[tokio::test]
async fn cold_backup_is_restored_while_a_peer_without_storage_runs() {
    let cluster = start_with_backlog(create_default_options(3), 0).await;
    cluster.add_node_with_arguments(&["--no-storage"]).await.unwrap();
    cluster.wait_until_settled().await.unwrap();
    let get_backup_directory = |index| cluster.directory().join(format!("backup-{index}"));
    kill_nodes(&cluster, 0..3).await;
    (0..3).for_each(|index| copy_directory(&cluster.get_data_directory(index), &get_backup_directory(index)));
    (0..3).for_each(|index| cluster.spawn_node(index).unwrap());
    let http = HttpClient::new(&cluster, 3);
    wait_until(async || [200, 409].contains(&http.call("PUT /v1/groups/after-backup", "").await.0)).await;

    kill_nodes(&cluster, 0..3).await;
    (0..3).for_each(|index| copy_directory(&get_backup_directory(index), &cluster.get_data_directory(index)));
    // One controller cannot elect a leader, so the peer reports its later version before any election.
    for indexes in [0..1, 1..3] {
        indexes.for_each(|index| cluster.spawn_node(index).unwrap());
        wait_for_status_text(&cluster, 3, &["but a peer has seen".into()]).await;
    }
    crate::create_successor_secret(&cluster, 0..4).await;
    parse_results(&run_on_node(&cluster, 3, &["cluster", "recover", "--accept-data-loss"]).await);
    assert_backlog_precedes_skip(&cluster, 0, MESSAGE_COUNT).await;
    wait_until(async || http.call("GET /v1/groups/after-backup", "").await.0 == 404).await;
}

#[tokio::test]
async fn cluster_survives_the_loss_of_its_largest_site() {
    let sites = ["a", "a", "a", "b", "b", "c"].map(String::from).into();
    let cluster = start_with_backlog(LocalClusterOptions { sites, ..create_default_options(6) }, 5).await;
    wait_for_status(&cluster, 5, |status| status["critical_sites"] == json!([])).await;
    kill_nodes(&cluster, 0..3).await;
    assert_backlog_intact(&cluster, 5).await;
    wait_for_status(&cluster, 5, |status| status["critical_sites"].as_array().unwrap().len() == 2).await;
}

#[tokio::test]
async fn revocation_that_would_lose_a_quorum_is_refused() {
    let cluster = start_with_backlog(create_default_options(3), 0).await;
    let revoke_peer = async |index| {
        run_on_node(&cluster, 0, &["peer", "revoke", &cluster.get_peer_id(index).await.unwrap().to_string()]).await
    };
    parse_results(&revoke_peer(2).await);
    assert_failure(&revoke_peer(1).await, 3, "no live majority");
    assert_backlog_intact(&cluster, 0).await;
}

#[tokio::test]
async fn cluster_that_was_stopped_node_by_node_survives_the_loss_of_the_last_two_disks() {
    let cluster = start_with_backlog(create_default_options(7), 0).await;
    let lost_peers = describe_peers(&cluster, 5..7).await;
    stop_nodes_one_by_one(&cluster).await;
    for index in 5..7 {
        cluster.erase_node(index).await.unwrap();
    }
    (0..7).for_each(|index| cluster.spawn_node(index).unwrap());
    for index in 0..7 {
        // A node that is still starting is awaited too, and the command is refused without it.
        let get_awaited_count = |status: &Value| status["awaited_peers"].as_array().map(Vec::len);
        wait_for_status(&cluster, index, |status| get_awaited_count(status) == Some(2)).await;
        wait_for_status_text(&cluster, index, &lost_peers).await;
    }
    parse_results(&run_on_node(&cluster, 6, &["cluster", "recover"]).await);
    assert_backlog_intact(&cluster, 0).await;
}

#[tokio::test]
async fn decommissioned_peer_leaves_its_groups_and_lowers_the_replica_target() {
    let cluster = start_with_backlog(create_default_options(5), 4).await;
    let (http, lost_peer) = (HttpClient::new(&cluster, 0), cluster.get_peer_id(4).await.unwrap().to_string());
    cluster.erase_node(4).await.unwrap();
    assert_eq!(http.call(&format!("POST /v1/peers/{lost_peer}/decommission"), "").await.0, 403);
    parse_results(&run_on_node(&cluster, 0, &["peer", "decommission", &lost_peer]).await);
    wait_until(async || {
        let group = http.call("GET /v1/groups/room", "").await.1;
        group["member_count"] == 0 && group["retained_message_count"] == 0
    })
    .await;
    wait_for_status(&cluster, 0, |status| {
        let controller_count = status["controllers"].as_array().unwrap().len();
        status["replica_target"] == 4 && status["under_replicated_shard_count"] == 0 && controller_count == 4
    })
    .await;
}

#[tokio::test]
async fn changed_retention_expires_an_existing_backlog_and_survives_a_restart() {
    let cluster = start_with_backlog(create_default_options(3), 0).await;
    let http = HttpClient::new(&cluster, 0);
    assert_eq!(http.call("PATCH /v1/cluster/settings", r#"{"retention_ms": 1}"#).await.0, 403);
    assert_failure(&run_on_node(&cluster, 1, &["cluster", "settings", "--retention=99ms"]).await, 3, "must be 100 to");
    parse_results(&run_on_node(&cluster, 1, &["cluster", "settings", "--retention=2s"]).await);
    wait_until(async || http.call("GET /v1/groups/room", "").await.1["retained_message_count"] == 0).await;
    kill_nodes(&cluster, 0..3).await;
    (0..3).for_each(|index| cluster.spawn_node(index).unwrap());
    cluster.wait_until_ready(2).await.unwrap();
    assert_eq!(parse_results(&run_on_node(&cluster, 2, &["cluster", "settings"]).await)[0]["retention_ms"], 2000);
}

#[tokio::test]
async fn founder_image_draws_no_intact_peer_into_a_second_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let [founder, image, secret] = ["node-0", "image", "secret"].map(|name| directory.path().join(name));
    let mut init = create_command(&["init", "--data-dir"]);
    assert!(run_command(init.arg(&founder).arg("--secret-file").arg(secret)).await.status.success());
    copy_directory(&founder, &image);
    let options = LocalClusterOptions { directory: Some(directory.path().into()), ..create_default_options(6) };
    let cluster = start_with_backlog(options, 2).await;
    wait_for_voters(&cluster, 0, 6).await;

    // Beside its running cluster, the image rejoins.
    cluster.kill_node(0).await.unwrap();
    copy_directory(&image, &founder);
    cluster.restart_node(0).await.unwrap();
    cluster.wait_until_settled().await.unwrap();
    wait_for_voters(&cluster, 0, 6).await;

    // With an empty node, it forms a cluster of its own, whose nodes are then the first seeds of the others.
    kill_nodes(&cluster, 0..6).await;
    copy_directory(&image, &founder);
    cluster.erase_node(1).await.unwrap();
    for index in 0..2 {
        cluster.restart_node(index).await.unwrap();
    }
    cluster.wait_until_settled().await.unwrap();
    wait_for_voters(&cluster, 0, 2).await;
    cluster.spawn_node(2).unwrap();
    wait_for_status_text(&cluster, 2, &["ready             false".into()]).await;
    (3..6).for_each(|index| cluster.spawn_node(index).unwrap());
    assert_backlog_intact(&cluster, 2).await;
    assert_eq!(wait_for_status(&cluster, 0, |_| true).await["live_peer_count"], 2);
}

#[tokio::test]
async fn image_from_before_the_second_node_refuses_the_clusters_cursors_and_ends_its_own_clients_when_it_rejoins() {
    let cluster = LocalCluster::launch(create_default_options(1)).await.unwrap();
    let (founder, image) = (cluster.get_data_directory(0), cluster.directory().join("image"));
    cluster.kill_node(0).await.unwrap();
    copy_directory(&founder, &image);
    cluster.restart_node(0).await.unwrap();
    for _ in 0..2 {
        cluster.add_node().await.unwrap();
    }
    wait_for_voters(&cluster, 0, 3).await;
    let session = JsonSocket::connect(&cluster, 0).await.call_ok(json!({"op": "session"})).await;

    kill_nodes(&cluster, 0..3).await;
    copy_directory(&image, &founder);
    cluster.restart_node(0).await.unwrap();
    let client = crate::connect_client(&cluster, 0).await;
    wait_until(async || client.cluster_id().is_some()).await;
    assert_ne!(client.cluster_id().unwrap(), session["cluster_id"].as_str().unwrap());

    (1..3).for_each(|index| cluster.spawn_node(index).unwrap());
    let state = client.watch_connection_state();
    wait_until(async || format!("{:?}", *state.borrow()).contains("the cursors belong to cluster")).await;
}
