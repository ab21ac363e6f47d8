//! A cluster of release 0.1.0 whose last node stopped before the others.

use crate::{
    connect_client,
    fixture::{get_fixture_directory, read_counters, start_archive, write_archive},
    support::{HttpClient, await_in_time, create_options, wait_until},
};
use listcast_client::{Event, Sequence, SubscribeOptions};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};

const ARCHIVE_NAME: &str = "0.1.0-lagging.tar.xz";
const BASE_PORT: u16 = 17_440;
const LAGGING_INDEX: usize = 2;
const COMMON_COUNT: Sequence = 1000;
const MESSAGE_COUNT: Sequence = 1020;

fn create_payload(sequence: Sequence) -> Vec<u8> {
    sequence.to_be_bytes().repeat(500)
}

#[tokio::test]
#[ignore = "writes the fixture with the executable of release 0.1.0 in LISTCAST_BINARY"]
async fn write_lagging_fixture() {
    let executable = std::env::var_os("LISTCAST_BINARY").unwrap().into();
    let options =
        LocalClusterOptions { executable, base_port: Some(BASE_PORT), shard_count: Some(1), ..create_options(3) };
    let cluster = LocalCluster::launch(options).await.unwrap();
    wait_until(async || read_counters(&cluster, "shard_replicas").await.iter().all(|&count| count > 0)).await;
    let (http, peer_id) = (HttpClient::new(&cluster, 0), cluster.get_peer_id(0).await.unwrap());
    http.call_ok("PUT /v1/groups/room", serde_json::json!({ "members": [peer_id] }).to_string()).await;
    for sequence in 1..=MESSAGE_COUNT {
        if sequence == COMMON_COUNT + 1 {
            cluster.terminate_node(LAGGING_INDEX).await.unwrap();
        }
        assert_eq!(http.call_ok("POST /v1/groups/room/messages", create_payload(sequence)).await["sequence"], sequence);
    }
    write_archive(&cluster, &get_fixture_directory().join(ARCHIVE_NAME)).await;
}

#[tokio::test]
async fn lagging_replica_keeps_its_converted_backlog_and_receives_the_rest() {
    let (cluster, _resources) = start_archive(&get_fixture_directory().join(ARCHIVE_NAME), BASE_PORT).await;
    let copied_bytes = read_counters(&cluster, "shard_received_copy_bytes").await[LAGGING_INDEX];
    assert!((4000 * (MESSAGE_COUNT - COMMON_COUNT)..400 * MESSAGE_COUNT).contains(&copied_bytes), "{copied_bytes}");
    let client = connect_client(&cluster, 0).await;
    let (mut subscription, mut received_count) = (client.subscribe(SubscribeOptions::default()).await.unwrap(), 0);
    while received_count < MESSAGE_COUNT {
        if let Event::Message { payload, .. } = await_in_time(subscription.recv()).await.unwrap() {
            received_count += 1;
            assert_eq!(payload, create_payload(received_count));
        }
    }
}
