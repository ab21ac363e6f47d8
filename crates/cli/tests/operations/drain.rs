//! Drains, which end only when the node's data is safe elsewhere.

use crate::support::{assert_failure, await_in_time, create_command, create_options, run_command, wait_until};
use crate::{connect_client, parse_results, run_on_node};
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use listcast_client::{Event, SubscribeOptions};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

const MESSAGE_COUNT: u32 = 2000;

fn create_payload(number: u32) -> Vec<u8> {
    number.to_be_bytes().repeat(1000)
}

#[tokio::test]
async fn all_holders_of_a_backlog_drain_at_once_and_their_disks_are_deleted() {
    let cluster = LocalCluster::start(LocalClusterOptions { shard_count: Some(1), ..create_options(6) }).await.unwrap();
    let list_nodes = async |replica_count: u64| {
        let mut indexes = Vec::new();
        for index in 0..6 {
            let status = cluster.get_json(index, "/v1/status").await.unwrap();
            indexes.extend((status["counters"]["shard_replicas"] == replica_count).then_some(index));
        }
        indexes
    };
    wait_until(async || list_nodes(1).await.len() == 3).await;
    let (holders, others) = (list_nodes(1).await, list_nodes(0).await);
    let (client, room) = (connect_client(&cluster, others[0]).await, "room".parse().unwrap());
    client.create_group(&room, vec![client.peer_id()], false).await.unwrap();
    let sends = stream::iter(0..MESSAGE_COUNT).map(|number| client.send(&room, create_payload(number)));
    sends.buffered(32).try_collect::<Vec<_>>().await.unwrap();

    join_all(holders.iter().map(async |&index| {
        parse_results(&run_on_node(&cluster, index, &["peer", "drain"]).await);
        for &other in &others {
            let status = cluster.get_json(other, "/v1/status").await.unwrap();
            assert!(status["counters"]["shard_received_copy_bytes"].as_u64() >= Some(4000 * u64::from(MESSAGE_COUNT)));
        }
        wait_until(async || cluster.get_exit_status(index).is_some()).await;
        std::fs::remove_dir_all(cluster.get_data_directory(index)).unwrap();
    }))
    .await;

    let mut subscription = client.subscribe(SubscribeOptions::default()).await.unwrap();
    let mut received_count = 0;
    while received_count < MESSAGE_COUNT {
        if let Event::Message { payload, .. } = await_in_time(subscription.recv()).await.unwrap() {
            assert_eq!(payload, create_payload(received_count));
            received_count += 1;
        }
    }
}

#[tokio::test]
async fn drain_that_would_leave_too_few_hosts_says_why_and_keeps_serving() {
    let cluster = LocalCluster::start(create_options(3)).await.unwrap();
    parse_results(&run_on_node(&cluster, 2, &["peer", "drain"]).await);
    wait_until(async || cluster.get_json(1, "/v1/status").await.unwrap()["live_peer_count"] == 2).await;
    assert_failure(&run_on_node(&cluster, 1, &["peer", "drain"]).await, 3, "need 2 other storage hosts");
    let client = connect_client(&cluster, 1).await;
    client.create_group(&"room".parse().unwrap(), vec![client.peer_id()], false).await.unwrap();
    assert!(cluster.terminate_node(1).await.unwrap().unwrap().success());
}

#[tokio::test]
async fn drain_that_would_leave_the_controllers_no_majority_is_refused() {
    let cluster =
        LocalCluster::start(LocalClusterOptions { replica_count: Some(1), write_quorum: Some(1), ..create_options(3) })
            .await
            .unwrap();
    wait_until(async || {
        cluster.get_json(1, "/v1/cluster").await.is_ok_and(|status| status["controllers"][2].is_object())
    })
    .await;
    parse_results(&run_on_node(&cluster, 2, &["peer", "drain"]).await);
    wait_until(async || cluster.get_json(1, "/v1/status").await.unwrap()["live_peer_count"] == 2).await;
    assert_failure(&run_on_node(&cluster, 1, &["peer", "drain"]).await, 3, "no live majority");
}

#[tokio::test]
async fn drain_of_the_second_host_is_refused_although_the_first_has_a_majority_of_the_controllers() {
    let cluster = LocalCluster::start(LocalClusterOptions { nodes_per_host: 2, ..create_options(3) }).await.unwrap();
    assert_failure(&run_on_node(&cluster, 2, &["peer", "drain"]).await, 3, "need 2 other storage hosts");
    assert_eq!(cluster.get_json(2, "/v1/status").await.unwrap()["roles"]["is_draining"], false);
    parse_results(&run_on_node(&cluster, 1, &["peer", "drain"]).await);
    let client = connect_client(&cluster, 2).await;
    client.create_group(&"room".parse().unwrap(), vec![client.peer_id()], false).await.unwrap();
}

#[tokio::test]
async fn drain_whose_node_stops_answering_has_an_unknown_outcome() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    // The mock node answers only the first challenge, so the drain is sent and the status polls time out.
    let answer_challenge = async {
        let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
        while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        let response = format!("HTTP/1.1 401 Unauthorized\r\n{}: 00\r\n\r\n", listcast_auth::CHALLENGE_HEADER);
        lines.get_mut().write_all(response.as_bytes()).await.unwrap();
        lines
    };
    let mut command = create_command(&["peer", "drain", "--api", &address, "--token=00", "--timeout=100ms"]);
    let (_connection, output) = tokio::join!(await_in_time(answer_challenge), run_command(&mut command));
    assert_failure(&output, 4, "no answer from the node");
}
