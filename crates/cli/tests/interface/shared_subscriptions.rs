//! Several workers share one peer's groups.

use crate::support::{JsonSocket, assert_refused, start_cluster};
use listcast_local_cluster::LocalCluster;
use serde_json::{Value, json};
use std::collections::BTreeMap;

const GROUPS: [&str; 4] = ["a", "b", "c", "d"];

async fn create_groups(cluster: &LocalCluster) -> JsonSocket {
    let (mut sender, members) = (JsonSocket::connect(cluster, 0).await, [cluster.get_peer_id(0).await.unwrap()]);
    for group in GROUPS {
        sender.call_ok(json!({"op": "create", "group": group, "members": members})).await;
    }
    sender
}

async fn send_to_all(sender: &mut JsonSocket, round_count: usize) {
    for group in GROUPS.repeat(round_count) {
        sender.call_ok(json!({"op": "send", "group": group, "payload": ""})).await;
    }
}

async fn start_worker(cluster: &LocalCluster, credit: Option<u64>) -> JsonSocket {
    let mut worker = JsonSocket::connect(cluster, 0).await;
    worker.call_ok(json!({"op": "subscribe", "shared": true, "credit": credit})).await;
    worker
}

/// Expects exactly `sequences` of each of `group_count` groups, and returns those groups.
async fn expect_messages(worker: &mut JsonSocket, group_count: usize, sequences: &[u64]) -> Vec<String> {
    let mut received = BTreeMap::<String, Vec<Value>>::new();
    for _ in 0..group_count * sequences.len() {
        let mut message = worker.read_message().await;
        received.entry(message["group"].as_str().unwrap().into()).or_default().push(message["sequence"].take());
    }
    assert!(received.values().all(|actual| actual == sequences), "{received:?}");
    received.into_keys().collect()
}

#[tokio::test]
async fn groups_move_from_their_last_ack_when_a_worker_is_added_or_lost() {
    let cluster = start_cluster(1).await;
    let (mut sender, mut first) = (create_groups(&cluster).await, start_worker(&cluster, None).await);
    send_to_all(&mut sender, 2).await;
    expect_messages(&mut first, 4, &[1, 2]).await;
    assert_refused(&sender.call(json!({"op": "subscribe"})).await, "subscriber_exists");

    let mut second = start_worker(&cluster, None).await;
    let releases = [first.read_frame().await, first.read_frame().await];
    send_to_all(&mut sender, 1).await;
    expect_messages(&mut first, 2, &[3]).await;
    for release in &releases {
        assert_eq!(release["type"], "release");
        first.write_frame(json!({"op": "ack", "group": release["group"], "sequence": 1})).await;
        first.write_frame(json!({"op": "release", "group": release["group"]})).await;
    }
    let moved_groups = expect_messages(&mut second, 2, &[2, 3]).await;
    // The ack of a former holder counts too.
    first.call_ok(json!({"op": "ack", "group": moved_groups[0], "sequence": 2})).await;
    second.write_frame(json!({"op": "ack", "group": moved_groups[1], "sequence": 2})).await;

    drop(second);
    assert_eq!(expect_messages(&mut first, 2, &[3]).await, moved_groups);
    sender.call_ok(json!({"op": "subscribe", "takeover": true})).await;
    assert_refused(&first.read_frame().await, "taken_over");
}

#[tokio::test]
async fn worker_without_credit_holds_back_only_its_own_groups() {
    let cluster = start_cluster(1).await;
    let (mut stalled, mut reading) = (start_worker(&cluster, Some(0)).await, start_worker(&cluster, None).await);
    send_to_all(&mut create_groups(&cluster).await, 100).await;
    let sequences = Vec::from_iter(1..=100);
    let mut groups = expect_messages(&mut reading, 2, &sequences).await;
    stalled.write_frame(json!({"op": "credit", "credit": 1 << 20})).await;
    groups.extend(expect_messages(&mut stalled, 2, &sequences).await);
    groups.sort();
    assert_eq!(groups, GROUPS);
}
