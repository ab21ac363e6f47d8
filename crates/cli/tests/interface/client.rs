//! The Rust client against real nodes.

use crate::support::{TIMEOUT, await_in_time, start_cluster};
use futures_util::future::join_all;
use listcast_client::{Client, ClientOptions, ErrorCode, Event, GroupName, SubscribeOptions, Subscription};
use listcast_local_cluster::LocalCluster;

async fn connect_client(cluster: &LocalCluster, index: usize) -> Client {
    let mut options = ClientOptions::from_data_directory(cluster.get_data_directory(index));
    options.timeout = TIMEOUT;
    Client::connect(options).await.unwrap()
}

async fn create_room(client: &Client) -> (GroupName, Subscription) {
    let room = "room".parse().unwrap();
    let mut subscription = client.subscribe(SubscribeOptions::default()).await.unwrap();
    client.create_group(&room, vec![client.peer_id()], false).await.unwrap();
    assert!(matches!(await_in_time(subscription.recv()).await, Ok(Event::Joined { first_sequence: 1, .. })));
    (room, subscription)
}

async fn expect_message(subscription: &mut Subscription, expected_sequence: u64, expected_payload: &[u8]) {
    let event = await_in_time(subscription.recv()).await.unwrap();
    let Event::Message { sequence, payload, .. } = event else { panic!("expected a message, got {event:?}") };
    assert_eq!((sequence, &payload[..]), (expected_sequence, expected_payload));
}

#[tokio::test]
async fn restarts_of_the_node_do_not_show() {
    const BATCH_SEND_COUNT: u64 = 2000;
    let cluster = start_cluster(4).await;
    let client = connect_client(&cluster, 1).await;
    let (room, mut subscription) = create_room(&client).await;
    for (batch_index, is_crash) in (0..).zip([true, false]) {
        let sequences = batch_index * BATCH_SEND_COUNT + 1..=(batch_index + 1) * BATCH_SEND_COUNT;
        let sends: Vec<_> = sequences.clone().map(|sequence| client.send(&room, sequence.to_string())).collect();
        for sequence in sequences.clone() {
            expect_message(&mut subscription, sequence, sequence.to_string().as_bytes()).await;
            client.ack(&room, sequence);
            if sequence == *sequences.start() {
                if !is_crash {
                    assert!(cluster.terminate_node(1).await.unwrap().unwrap().success());
                }
                cluster.restart_node(1).await.unwrap();
            }
        }
        assert_eq!(join_all(sends).await, sequences.map(Ok).collect::<Vec<_>>());
    }
}

#[tokio::test]
async fn unread_subscription_does_not_block_sends() {
    let cluster = start_cluster(1).await;
    let client = connect_client(&cluster, 0).await;
    let (room, mut subscription) = create_room(&client).await;
    let results = join_all((0..8000).map(|_| client.send(&room, vec![1; 4096]))).await;
    for (sequence, result) in (1..).zip(results) {
        assert_eq!(result, Ok(sequence));
        expect_message(&mut subscription, sequence, &[1; 4096]).await;
    }
}

#[tokio::test]
async fn takeover_ends_the_subscription_and_not_the_client() {
    let cluster = start_cluster(1).await;
    let (first, second) = (connect_client(&cluster, 0).await, connect_client(&cluster, 0).await);
    let (room, mut subscription) = create_room(&first).await;
    let error = second.subscribe(SubscribeOptions::default()).await.err().unwrap();
    assert_eq!(error.code, ErrorCode::SubscriberExists);
    let _successor = second.subscribe(SubscribeOptions { cursors: Vec::new(), takeover: true }).await.unwrap();
    assert_eq!(await_in_time(subscription.recv()).await.unwrap_err().code, ErrorCode::TakenOver);
    assert_eq!(first.send(&room, "a").await, Ok(1));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn either_socket_suffices_and_both_need_the_token() {
    let cluster = start_cluster(1).await;
    let (source, copy) = (cluster.get_data_directory(0), tempfile::tempdir().unwrap());
    for (field, unreachable_value) in [("api", "127.0.0.1:0"), ("api_socket", "listcast-test-absent")] {
        let text = std::fs::read_to_string(source.join("addresses.json")).unwrap();
        let mut addresses: serde_json::Value = text.parse().unwrap();
        addresses[field] = unreachable_value.into();
        std::fs::write(copy.path().join("addresses.json"), addresses.to_string()).unwrap();
        let connect = || Client::connect(ClientOptions::from_data_directory(copy.path()));
        std::fs::write(copy.path().join("api.token"), "wrong").unwrap();
        assert!(matches!(connect().await, Err(listcast_client::ConnectError::Unauthorized(_))), "without {field}");
        std::fs::copy(source.join("api.token"), copy.path().join("api.token")).unwrap();
        let client = connect().await.unwrap();
        assert_eq!(client.get_status().await.unwrap()["peer_id"], client.peer_id().to_string());
    }
}
