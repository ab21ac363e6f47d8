//! The data directories of release 0.1.0 that have splits, sessions and retired names.

use crate::{
    fixture::{get_fixture_directory, read_counters, start_archive, write_archive},
    support::{JsonSocket, assert_refused, create_options, wait_until},
};
use base64::{Engine, engine::general_purpose::STANDARD};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::{Value, json};
use std::{collections::BTreeSet, fs, time::Duration};

const ARCHIVE_NAME: &str = "0.1.0-split.tar.xz";
const BASE_PORT: u16 = 17_410;
/// Each phase has this many groups of each kind, so that every shard has some.
const GROUP_COUNT: u64 = 16;

/// Returns a phase's requests of `session`, and the sequence that each gets. One to an absent group gets none.
fn list_session_requests(session: &Value, phase: u64) -> Vec<(Value, Option<u64>)> {
    let create_request = |number: u64, kind: &str, counter: u64| {
        let session = json!({"id": session, "counter": counter, "floor": 1, "retry": false});
        let (group, payload) = (format!("{kind}/{number}"), STANDARD.encode(number.to_string()));
        json!({"op": "send", "id": 1, "group": group, "payload": payload, "session": session})
    };
    let create_pair = |number| {
        [
            (create_request(number, "live", 2 * number + 1), Some(1)),
            (create_request(number, "absent", 2 * number + 2), None),
        ]
    };
    (phase * GROUP_COUNT..(phase + 1) * GROUP_COUNT).flat_map(create_pair).collect()
}

async fn write_phase(cluster: &LocalCluster, socket: &mut JsonSocket, session: &Value, phase: u64) {
    let members = [cluster.get_peer_id(1).await.unwrap()];
    for number in phase * GROUP_COUNT..(phase + 1) * GROUP_COUNT {
        socket.call_ok(json!({"op": "create", "group": format!("live/{number}"), "members": members})).await;
        for operation in ["create", "send", "delete"] {
            socket.call_ok(json!({"op": operation, "group": format!("retired/{number}"), "payload": ""})).await;
        }
    }
    for (request, sequence) in list_session_requests(session, phase) {
        assert_eq!(socket.call(request).await["sequence"].as_u64(), sequence);
    }
    // A tick moves the deleted names to their own rows.
    tokio::time::sleep(Duration::from_secs(65)).await;
}

/// Makes the shards of `groups` busy until there are `shard_count` shards.
async fn cause_split(cluster: &LocalCluster, socket: &mut JsonSocket, groups: &[String], shard_count: u64) {
    while read_counters(cluster, "shard_replicas").await.iter().any(|&count| count < shard_count) {
        for group in groups.iter().cycle().take(2000) {
            socket.write_frame(json!({"op": "show", "id": 1, "group": group})).await;
        }
        for _ in 0..2000 {
            socket.read_frame().await;
        }
    }
    cluster.wait_until_settled().await.unwrap();
}

#[tokio::test]
#[ignore = "writes the fixture with the executable of release 0.1.0 in LISTCAST_BINARY"]
async fn write_split_fixture() {
    let executable = std::env::var_os("LISTCAST_BINARY").unwrap().into();
    let options =
        LocalClusterOptions { executable, base_port: Some(BASE_PORT), shard_count: Some(1), ..create_options(3) };
    let cluster = LocalCluster::start(options).await.unwrap();
    let mut socket = JsonSocket::connect(&cluster, 0).await;
    let session = socket.call_ok(json!({"op": "session"})).await["session"].clone();
    fs::write(cluster.get_data_directory(0).join("session.json"), session.to_string()).unwrap();
    let mut groups: Vec<String> = (0..64).map(|number| number.to_string()).collect();
    write_phase(&cluster, &mut socket, &session, 0).await;
    cause_split(&cluster, &mut socket, &groups, 2).await;
    // A start causes a checkpoint.
    for index in 0..3 {
        cluster.restart_node(index).await.unwrap();
        cluster.wait_until_settled().await.unwrap();
    }
    wait_until(async || !read_counters(&cluster, "storage_checkpoint_count").await.contains(&0)).await;
    let mut socket = JsonSocket::connect(&cluster, 0).await;
    groups.retain(|name| name.parse::<listcast_client::GroupName>().unwrap().get_hash() >> 63 == 0);
    cause_split(&cluster, &mut socket, &groups, 3).await;
    write_phase(&cluster, &mut socket, &session, 1).await;
    write_archive(&cluster, &get_fixture_directory().join(ARCHIVE_NAME)).await;
}

#[tokio::test]
async fn splits_sessions_and_retired_names_of_the_first_release_are_read() {
    let (cluster, _resources) = start_archive(&get_fixture_directory().join(ARCHIVE_NAME), BASE_PORT).await;
    let session =
        serde_json::from_slice(&fs::read(cluster.get_data_directory(0).join("session.json")).unwrap()).unwrap();
    let (mut socket, mut member) = (JsonSocket::connect(&cluster, 0).await, JsonSocket::connect(&cluster, 1).await);
    for number in 0..2 * GROUP_COUNT {
        let created = socket.call_ok(json!({"op": "create", "group": format!("retired/{number}")})).await;
        assert_eq!(created["first_sequence"], 2);
        socket.call_ok(json!({"op": "create", "group": format!("absent/{number}")})).await;
    }
    let mut expected_messages = BTreeSet::new();
    for (mut request, sequence) in [0, 1].into_iter().flat_map(|phase| list_session_requests(&session, phase)) {
        request["session"]["retry"] = json!(true);
        let answer = socket.call(&request).await;
        assert_eq!(answer["sequence"].as_u64(), sequence, "{answer}");
        match sequence {
            Some(_) => _ = expected_messages.insert(json!([request["group"], 1, request["payload"]]).to_string()),
            None => assert_refused(&answer, "group_not_found"),
        }
    }
    member.call_ok(json!({"op": "subscribe"})).await;
    while !expected_messages.is_empty() {
        let message = member.read_message().await;
        assert!(
            expected_messages.remove(&json!([message["group"], message["sequence"], message["payload"]]).to_string())
        );
    }
}
