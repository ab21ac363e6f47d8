//! The extra replica of a shard with a large backlog.

use crate::{
    connect_client,
    support::{await_in_time, create_options, wait_until},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use listcast_client::{Event, SubscribeOptions};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use std::time::Duration;

/// With a payload limit of 1 MiB, 4,096 messages are a large backlog.
const MESSAGE_COUNT: u32 = 5000;
/// The backlog is reviewed sixteen times in this period.
const RETENTION: Duration = Duration::from_secs(160);

/// Returns the running nodes that have a whole copy of the only shard.
async fn list_holders(cluster: &LocalCluster) -> Vec<usize> {
    let mut holders = Vec::new();
    for index in cluster.list_running_nodes() {
        let metrics = cluster.get_text(index, "/metrics").await.unwrap();
        holders.extend(metrics.contains("\nlistcast_shard_groups 1\n").then_some(index));
    }
    holders
}

#[tokio::test]
async fn large_backlog_has_an_extra_replica_until_it_is_consumed() {
    let (shard_count, max_payload_bytes, retention) = (Some(1), Some(1 << 20), Some(RETENTION));
    let options = LocalClusterOptions { shard_count, max_payload_bytes, retention, ..create_options(6) };
    let cluster = LocalCluster::start(options).await.unwrap();
    let client = connect_client(&cluster, 0).await;
    let room = "room".parse().unwrap();
    client.create_group(&room, vec![client.peer_id()], false).await.unwrap();
    wait_until(async || list_holders(&cluster).await.len() == 3).await;

    let sends = stream::iter(0..MESSAGE_COUNT).map(|number| client.send(&room, number.to_be_bytes().to_vec()));
    sends.buffered(256).try_collect::<Vec<_>>().await.unwrap();
    wait_until(async || list_holders(&cluster).await.len() == 4).await;
    cluster.wait_until_settled().await.unwrap();
    let holder = list_holders(&cluster).await.into_iter().find(|&index| index != 0).unwrap();
    cluster.kill_node(holder).await.unwrap();
    wait_until(async || list_holders(&cluster).await.len() == 4).await;

    let mut subscription = client.subscribe(SubscribeOptions::default()).await.unwrap();
    let mut received_count = 0;
    while received_count < MESSAGE_COUNT {
        if let Event::Message { sequence, payload, .. } = await_in_time(subscription.recv()).await.unwrap() {
            assert_eq!(payload[..], received_count.to_be_bytes());
            client.ack(&room, sequence);
            received_count += 1;
        }
    }
    wait_until(async || list_holders(&cluster).await.len() == 3).await;
}
