//! The disk quota.

use crate::{
    connect_client,
    support::{await_in_time, create_options, wait_until},
};
use listcast_client::{ErrorCode, Event, Outcome, SubscribeOptions};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};

const PAYLOAD_BYTES: usize = 4096;
const QUOTA_BYTES: usize = 6 << 20;
/// A message counts toward the quota from the flush that follows its call, wherever it is stored.
const MAX_EXCESS_BYTES: usize = 1 << 20;

#[tokio::test]
async fn sends_are_refused_at_the_quota_until_the_backlog_is_consumed() {
    let node_arguments = vec![format!("--disk-quota={QUOTA_BYTES}")];
    let cluster = LocalCluster::start(LocalClusterOptions { node_arguments, ..create_options(3) }).await.unwrap();
    let client = connect_client(&cluster, 0).await;
    let room = "room".parse().unwrap();
    client.create_group(&room, vec![client.peer_id()], false).await.unwrap();

    let mut saved_count = 0;
    let error = loop {
        match client.send(&room, vec![saved_count as u8; PAYLOAD_BYTES]).await {
            Ok(_) => saved_count += 1,
            Err(error) => break error,
        }
        assert!(
            saved_count * PAYLOAD_BYTES <= QUOTA_BYTES + MAX_EXCESS_BYTES,
            "{saved_count} messages exceed the quota"
        );
    };
    assert_eq!((error.code, error.outcome), (ErrorCode::StorageFull, Outcome::Refused));
    assert!(saved_count * PAYLOAD_BYTES >= QUOTA_BYTES * 3 / 4, "refused after only {saved_count} messages");
    let mut metrics = String::new();
    for index in 0..3 {
        metrics += &cluster.get_text(index, "/metrics").await.unwrap();
    }
    assert!(metrics.contains("\nlistcast_storage_full 1\n"));
    crate::support::wait_until(async || {
        cluster.get_json(0, "/v1/cluster").await.unwrap()["storage_full_peers"][0].is_string()
    })
    .await;

    let mut subscription = client.subscribe(SubscribeOptions::default()).await.unwrap();
    let mut received_count = 0;
    while received_count < saved_count {
        if let Event::Message { sequence, payload, .. } = await_in_time(subscription.recv()).await.unwrap() {
            assert_eq!(payload, vec![received_count as u8; PAYLOAD_BYTES]);
            client.ack(&room, sequence);
            received_count += 1;
        }
    }
    wait_until(async || client.send(&room, "after").await.is_ok()).await;
    assert_eq!(client.describe_group(&room).await.unwrap().last_sequence, saved_count as u64 + 1);
}
