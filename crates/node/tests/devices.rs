//! Devices connect through embedded nodes, share groups with peers, and resume at another node.

mod common;

use common::{TestCluster, expect_messages, run_with_timeout, send_messages, wait_for_counter};
use listcast_node::{
    Account, ConnectOptions, Delivery, Device, DeviceCommand, DeviceEvent, ErrorCode, GroupName, Node, Publication,
    Sequence, Subscribe, SubscribeOptions, Will,
};
use std::ops::RangeInclusive;
use std::time::Duration;

async fn receive_event(device: &mut Device) -> DeviceEvent {
    run_with_timeout(device.recv()).await
}

async fn connect(node: &Node, options: ConnectOptions, expected_filter_count: usize) -> Device {
    let mut device = node.connect_device(options).await.unwrap();
    let event = receive_event(&mut device).await;
    assert!(
        matches!(&event, DeviceEvent::Connected { subscriptions, .. } if subscriptions.len() == expected_filter_count),
        "{event:?}"
    );
    device
}

fn create_options(session: &str) -> ConnectOptions {
    ConnectOptions::new(session.parse().unwrap())
}

async fn connect_subscriber(node: &Node, session: &str, group: &GroupName) -> Device {
    let mut device = connect(node, create_options(session), 0).await;
    device.send(DeviceCommand::Subscribe(7, Subscribe::new(group.clone(), "#"))).unwrap();
    assert_eq!(receive_event(&mut device).await, DeviceEvent::Subscribed(7, Ok(1)));
    device
}

/// Acknowledges the messages `sequences`, each of which has its sequence as its payload.
async fn expect_deliveries(device: &mut Device, sequences: RangeInclusive<Sequence>) {
    for sequence in sequences {
        let event = receive_event(device).await;
        let DeviceEvent::Delivery(id, _, Delivery::Message(message, _)) = event else { panic!("{event:?}") };
        assert_eq!((message.sequence, &message.payload), (sequence, &sequence.to_string().into()));
        device.send(DeviceCommand::Ack(id)).unwrap();
    }
}

#[tokio::test]
async fn device_shares_a_group_with_peers_and_resumes_after_its_node_is_killed() {
    let cluster = TestCluster::start(5).await;
    let (group, nodes) = (cluster.create_group("room").await, &cluster.nodes);
    let mut subscription = nodes[0].subscribe(SubscribeOptions::default()).await.unwrap();
    let mut phone = connect_subscriber(&nodes[1], "phone", &group).await;
    let mut sender = connect(&nodes[2], create_options("sender"), 0).await;
    for sequence in 1..=50 {
        sender
            .send(DeviceCommand::Publish(sequence, Publication::new(group.clone(), "chat", sequence.to_string())))
            .unwrap();
    }
    for sequence in 1..=50 {
        assert_eq!(receive_event(&mut sender).await, DeviceEvent::Published(sequence, Ok(sequence)));
    }
    expect_messages(&mut subscription, &group, 1..=50).await;
    expect_deliveries(&mut phone, 1..=50).await;
    phone.send(DeviceCommand::Disconnect { discards_will: true, expiry: None }).unwrap();
    assert_eq!(receive_event(&mut phone).await, DeviceEvent::Closed(Ok(())));

    let mut phone = connect(&nodes[3], create_options("phone"), 1).await;
    nodes[3].abort().await.unwrap();
    assert!(
        matches!(receive_event(&mut phone).await, DeviceEvent::Closed(Err(error)) if error.code == ErrorCode::Unavailable)
    );
    send_messages(&nodes[0], &group, 51..=500).await;
    let mut phone = connect(&nodes[4], create_options("phone"), 1).await;
    expect_deliveries(&mut phone, 51..=500).await;
    let _successor = connect(&nodes[1], create_options("phone"), 1).await;
    assert!(
        matches!(receive_event(&mut phone).await, DeviceEvent::Closed(Err(error)) if error.code == ErrorCode::TakenOver)
    );
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn session_survives_a_restart_and_a_dropped_device_sends_its_will() {
    let mut cluster = TestCluster::create(1, 1);
    cluster.add_node().await;
    let group: GroupName = "created/by/device".parse().unwrap();
    let mut observer = connect_subscriber(&cluster.nodes[0], "observer", &group).await;
    cluster.nodes[0].shutdown().await.unwrap();
    assert!(matches!(receive_event(&mut observer).await, DeviceEvent::Closed(Err(_))));
    cluster.restart_node(0).await;
    let will = Will { publication: Publication::new(group, "status", "1"), delay: Duration::ZERO, token: None };
    drop(connect(&cluster.nodes[0], ConnectOptions { will: Some(will), ..create_options("phone") }, 0).await);
    wait_for_counter(&cluster.nodes[0], "edge_publication_count", 1).await;
    expect_deliveries(&mut connect(&cluster.nodes[0], create_options("observer"), 1).await, 1..=1).await;
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn shard_stores_a_limited_number_of_sessions_of_one_user() {
    let mut cluster = TestCluster::create(1, 1);
    cluster.add_node().await;
    let directory = cluster.nodes[0].get_directory().await.unwrap();
    let names = (0..).map(|index| format!("session-{index}").parse::<GroupName>().unwrap());
    let mut names = names.filter(|name| directory.find_group_shard(name) == directory.find_shard(0));
    let create_options = |session: &GroupName, prefix: &str| ConnectOptions {
        account: Some(Account { prefix: prefix.into(), user: "alice".into() }),
        ..ConnectOptions::new(session.clone())
    };
    let (stored_names, mut devices) = (Vec::from_iter(names.by_ref().take(1024)), Vec::new());
    for name in &stored_names {
        devices.push(cluster.nodes[0].connect_device(create_options(name, "a/")).await.unwrap());
    }
    for mut device in devices {
        assert!(matches!(receive_event(&mut device).await, DeviceEvent::Connected { .. }));
    }
    cluster.nodes[0].shutdown().await.unwrap();
    cluster.restart_node(0).await;
    let (node, new_name) = (&cluster.nodes[0], names.next().unwrap());
    let event = receive_event(&mut node.connect_device(create_options(&new_name, "a/")).await.unwrap()).await;
    assert!(matches!(&event, DeviceEvent::Closed(Err(error)) if error.code == ErrorCode::StorageFull), "{event:?}");
    connect(node, create_options(&new_name, "b/"), 0).await;
    let options = ConnectOptions { expiry: Some(Duration::ZERO), ..create_options(&stored_names[0], "a/") };
    drop(connect(node, options, 0).await);
    run_with_timeout(async {
        while let DeviceEvent::Closed(_) =
            node.connect_device(create_options(&new_name, "a/")).await.unwrap().recv().await
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    cluster.abort_nodes().await;
}
