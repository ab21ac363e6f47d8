//! Embedded nodes on one runtime thread deliver messages through stops, restarts and lost disks.

mod common;

use common::{TestCluster, expect_messages, receive_message, run_with_timeout, send_messages, wait_for_counter};
use listcast_directory::control::Refusal;
use listcast_node::{DirectoryCache, ErrorCode, Event, Node, NodeOptions, Outcome, SubscribeOptions};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

#[tokio::test]
async fn every_member_receives_pipelined_sends_in_order() {
    let cluster = TestCluster::start(5).await;
    let group = cluster.create_group("room").await;
    let mut subscriptions = Vec::new();
    for node in &cluster.nodes {
        subscriptions.push(node.subscribe(SubscribeOptions::default()).await.unwrap());
    }
    // Nobody reads yet, and the messages exceed the subscriptions' buffers.
    send_messages(&cluster.nodes[1], &group, 1..=1000).await;
    send_messages(&cluster.nodes[2], &group, 1001..=2000).await;
    for subscription in &mut subscriptions {
        expect_messages(subscription, &group, 1..=2000).await;
    }
    assert!(cluster.nodes[0].get_status().await.unwrap().counters["storage_sync_count"] > 0);
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn subscription_is_exclusive_until_taken_over_or_dropped() {
    let mut cluster = TestCluster::create(1, 1);
    cluster.add_node().await;
    let (node, group) = (&cluster.nodes[0], cluster.create_group("room").await);
    let mut first = node.subscribe(SubscribeOptions::default()).await.unwrap();
    send_messages(node, &group, 1..=5).await;
    expect_messages(&mut first, &group, 1..=2).await;
    assert_eq!(node.subscribe(SubscribeOptions::default()).await.err().unwrap().code, ErrorCode::SubscriberExists);

    let mut second =
        node.subscribe(SubscribeOptions { cursors: vec![(group.clone(), 2)], takeover: true }).await.unwrap();
    assert_eq!(receive_message(&mut first).await.unwrap_err().code, ErrorCode::TakenOver);
    drop(first);
    expect_messages(&mut second, &group, 3..=4).await;
    node.ack(&group, 4);
    drop(second);

    let mut third = node.subscribe(SubscribeOptions::default()).await.unwrap();
    expect_messages(&mut third, &group, 5..=5).await;
    node.shutdown().await.unwrap();
    assert_eq!(receive_message(&mut third).await.unwrap_err().code, ErrorCode::Unavailable);
    assert_eq!(node.send(&group, "late").await.unwrap_err().outcome, Outcome::Refused);
}

/// The second case has more deletions than a status lists.
#[tokio::test]
async fn subscription_returns_no_payload_that_was_deleted_before_it_was_read() {
    let mut cluster = TestCluster::create(1, 1);
    cluster.add_node().await;
    let node = &cluster.nodes[0];
    for (name, deleted) in [("few", 5..=6), ("many", 5..=304)] {
        let group = cluster.create_group(name).await;
        let mut subscription = node.subscribe_prefix(name, SubscribeOptions::default()).await.unwrap();
        send_messages(node, &group, 1..=1100).await;
        for sequence in deleted.clone().rev() {
            node.delete_message(&group, sequence).await.unwrap();
        }
        // The answer to a later call follows the last notice.
        send_messages(node, &group, 1101..=1101).await;
        for expected_sequence in 0..=1101 {
            match run_with_timeout(subscription.recv()).await.unwrap() {
                Event::Message { sequence, payload, is_deleted, .. } => {
                    let is_expected = deleted.contains(&sequence);
                    assert_eq!(
                        (sequence, is_deleted, payload.is_empty()),
                        (expected_sequence, is_expected, is_expected)
                    );
                }
                event => assert!(expected_sequence == 0 && matches!(event, Event::Joined { .. }), "{event:?}"),
            }
        }
    }
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn send_with_a_repeated_key_takes_effect_once_across_a_restart() {
    let mut cluster = TestCluster::start(3).await;
    let group = cluster.create_group("room").await;
    assert_eq!(cluster.nodes[0].send_with_key(&group, "1", "key").await, Ok(1));
    assert_eq!(cluster.nodes[0].send_with_key(&group, "1", "key").await, Ok(1));
    let error = cluster.nodes[0].send_with_key(&group, "other", "key").await.unwrap_err();
    assert_eq!(error.code, ErrorCode::IdempotencyConflict);
    // A key belongs to its sender.
    assert_eq!(cluster.nodes[1].send_with_key(&group, "2", "key").await, Ok(2));

    cluster.nodes[0].abort().await.unwrap();
    cluster.restart_node(0).await;
    cluster.wait_until_replicated().await;
    assert_eq!(cluster.nodes[0].send_with_key(&group, "1", "key").await, Ok(1));
    let error = cluster.nodes[0].send_with_key(&group, "other", "key").await.unwrap_err();
    assert_eq!(error.code, ErrorCode::IdempotencyConflict);
    assert_eq!(cluster.nodes[0].send_with_key(&group, "3", "other key").await, Ok(3));
    expect_messages(&mut cluster.nodes[2].subscribe(SubscribeOptions::default()).await.unwrap(), &group, 1..=3).await;
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn sends_continue_while_each_node_stops_and_returns() {
    let mut cluster = TestCluster::start(4).await;
    let group = cluster.create_group("room").await;
    for (index, sequences) in [1..=10, 11..=20, 21..=30, 31..=40].into_iter().enumerate() {
        let node = &cluster.nodes[index];
        if index % 2 == 0 { node.shutdown().await } else { node.abort().await }.unwrap();
        send_messages(&cluster.nodes[(index + 1) % 4], &group, sequences).await;
        cluster.restart_node(index).await;
        cluster.wait_until_replicated().await;
    }
    for node in &cluster.nodes {
        expect_messages(&mut node.subscribe(SubscribeOptions::default()).await.unwrap(), &group, 1..=40).await;
    }
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn node_with_only_its_identity_or_a_damaged_log_catches_up() {
    let mut cluster = TestCluster::start(4).await;
    let group = cluster.create_group("room").await;
    send_messages(&cluster.nodes[0], &group, 1..=20).await;
    cluster.nodes[1].ack_durably(&group, 10).await.unwrap();

    cluster.nodes[1].abort().await.unwrap();
    let directory = cluster.get_data_directory(1);
    let identity = fs::read(directory.join("identity.key")).unwrap();
    fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
    fs::write(directory.join("identity.key"), identity).unwrap();
    cluster.restart_node(1).await;
    cluster.wait_until_replicated().await;

    cluster.nodes[2].abort().await.unwrap();
    fs::write(cluster.get_data_directory(2).join("shards/log-1"), "damaged").unwrap();
    cluster.restart_node(2).await;
    wait_for_counter(&cluster.nodes[2], "storage_lost_block_count", 1).await;

    send_messages(&cluster.nodes[1], &group, 21..=30).await;
    for (index, sequences) in [(1, 11..=30), (2, 1..=30)] {
        let mut subscription = cluster.nodes[index].subscribe(SubscribeOptions::default()).await.unwrap();
        // Without its disk, the node cannot tell how long it was away.
        if index == 1 {
            assert_eq!(run_with_timeout(subscription.recv()).await, Ok(Event::LongAbsence));
        }
        expect_messages(&mut subscription, &group, sequences).await;
    }
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn primary_whose_rows_are_damaged_while_it_runs_is_repaired_and_serves_nothing_wrong() {
    const MESSAGE_COUNT: u64 = 2000;
    let cluster = TestCluster::start(3).await;
    let group = cluster.create_group("room").await;
    // The backlog is large enough to move to segments.
    let payload = vec![0xa5; 4000];
    for _ in 0..MESSAGE_COUNT / 100 {
        for send in Vec::from_iter((0..100).map(|_| cluster.nodes[0].send(&group, payload.clone()))) {
            send.await.unwrap();
        }
    }
    let directory = cluster.nodes[0].get_directory().await.unwrap();
    let primary = directory.get_primary(directory.find_shard(group.get_hash())).unwrap();
    let primary_id = directory.get_peer(primary.index).unwrap().peer_id;
    let index = cluster.nodes.iter().position(|node| node.peer_id() == primary_id).unwrap();
    wait_for_counter(&cluster.nodes[index], "storage_row_bytes", 2 << 20).await;

    let entries = fs::read_dir(cluster.get_data_directory(index).join("shards")).unwrap().map(Result::unwrap);
    for path in
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("segment")).map(|entry| entry.path())
    {
        let file = fs::File::options().write(true).open(&path).unwrap();
        for (block_index, block) in fs::read(&path).unwrap().chunks(256).enumerate() {
            if block == [0xa5; 256] {
                file.write_all_at(&[0], block_index as u64 * 256).unwrap();
            }
        }
    }
    let mut subscription = cluster.nodes[(index + 1) % 3].subscribe(SubscribeOptions::default()).await.unwrap();
    let mut next_sequence = 1;
    while next_sequence <= MESSAGE_COUNT {
        let event = run_with_timeout(subscription.recv()).await.unwrap();
        if !matches!(event, Event::Joined { .. }) {
            let sender = cluster.nodes[0].peer_id();
            let (group, payload) = (group.clone(), payload.clone().into());
            let saved_at_ms = Some(event.clone().into_message().unwrap().1.saved_at_ms.unwrap());
            assert!(
                event
                    == Event::Message {
                        group,
                        sequence: next_sequence,
                        sender,
                        key: None,
                        payload,
                        saved_at_ms,
                        is_deleted: false
                    },
                "{next_sequence}"
            );
            next_sequence += 1;
        }
    }
    wait_for_counter(&cluster.nodes[index], "storage_lost_block_count", 1).await;
    cluster.wait_until_replicated().await;
    cluster.abort_nodes().await;
}

/// No peer answers the founder in time, so it leads a second, empty cluster until the intact controllers contact it.
#[tokio::test]
async fn founder_that_starts_first_on_its_initial_image_loses_no_message() {
    let mut cluster = TestCluster::create(5, 4);
    let store_directory = cluster.get_data_directory(0).join("controller");
    let paths = fs::read_dir(store_directory).unwrap().map(|entry| entry.unwrap().path());
    let initial_files: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
    for _ in 0..5 {
        cluster.add_node().await;
    }
    cluster.wait_until_replicated().await;
    let group = cluster.create_group("room").await;
    send_messages(&cluster.nodes[1], &group, 1..=10).await;
    cluster.abort_nodes().await;
    initial_files.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
    fs::remove_dir_all(cluster.get_data_directory(0).join("shards")).unwrap();
    for name in ["directory.log", "directory.position"] {
        fs::remove_file(cluster.get_data_directory(0).join(name)).unwrap();
    }
    for index in 0..5 {
        let mut options = cluster.create_node_options(index);
        options.listen = cluster.nodes[index].local_address();
        cluster.nodes[index] = Node::start(options).await.unwrap();
        if index == 0 {
            run_with_timeout(cluster.nodes[0].wait_until_ready()).await.unwrap();
        }
    }
    wait_for_counter(&cluster.nodes[0], "node_restart_count", 1).await;
    for node in &cluster.nodes {
        run_with_timeout(node.wait_until_ready()).await.unwrap();
    }
    cluster.wait_until_replicated().await;
    send_messages(&cluster.nodes[0], &group, 11..=20).await;
    for node in &cluster.nodes {
        expect_messages(&mut node.subscribe(SubscribeOptions::default()).await.unwrap(), &group, 1..=20).await;
    }
    cluster.abort_nodes().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_cluster_restarts_from_its_disks() {
    let mut cluster = TestCluster::start(3).await;
    let group = cluster.create_group("room").await;
    send_messages(&cluster.nodes[0], &group, 1..=100).await;
    cluster.abort_nodes().await;
    for index in 0..3 {
        let mut options = cluster.create_node_options(index);
        options.listen = cluster.nodes[index].local_address();
        options.seeds.clear();
        cluster.nodes[index] = Node::start(options).await.unwrap();
    }
    for node in &cluster.nodes {
        run_with_timeout(node.wait_until_ready()).await.unwrap();
    }
    send_messages(&cluster.nodes[2], &group, 101..=110).await;
    for node in &cluster.nodes {
        expect_messages(&mut node.subscribe(SubscribeOptions::default()).await.unwrap(), &group, 1..=110).await;
    }
    cluster.abort_nodes().await;
}

/// A crashed peer can refuse restored controllers only with a version that it has stored.
#[tokio::test]
async fn nodes_of_two_clusters_share_a_directory_cache() {
    let (cache, mut clusters) = (DirectoryCache::new(64), [TestCluster::create(3, 2), TestCluster::create(3, 2)]);
    for cluster in &mut clusters {
        for index in 0..3 {
            let options = NodeOptions { directory_cache: Some(cache.clone()), ..cluster.create_node_options(index) };
            cluster.nodes.push(Node::start(options).await.unwrap());
            run_with_timeout(cluster.nodes[index].wait_until_ready()).await.unwrap();
        }
        cluster.wait_until_replicated().await;
    }
    for cluster in &clusters {
        send_messages(&cluster.nodes[2], &cluster.create_group("room").await, 1..=1).await;
        cluster.abort_nodes().await;
    }
}

#[tokio::test]
async fn small_cluster_stores_every_version_of_its_directory() {
    let cluster = TestCluster::start(3).await;
    let read_directory = || fs::read(cluster.get_data_directory(2).join("directory.log")).ok();
    run_with_timeout(async {
        for hour_count in 1..=10 {
            let stored = read_directory();
            cluster.nodes[0].set_retention(std::time::Duration::from_secs(3600 * hour_count)).await.unwrap();
            while read_directory() == stored {
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            }
        }
    })
    .await;
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn shutdown_reports_an_ack_error_unless_a_flush_has() {
    for is_flushed in [false, true] {
        let cluster = TestCluster::start(3).await;
        let (node, group) = (&cluster.nodes[0], cluster.create_group("room").await);
        send_messages(node, &group, 1..=1).await;
        node.ack(&group, 100);
        if is_flushed {
            run_with_timeout(node.flush_acks()).await.unwrap_err();
        }
        assert_eq!(run_with_timeout(node.shutdown()).await.is_ok(), is_flushed);
    }
}

#[tokio::test]
async fn shutdown_reports_an_ack_that_followed_an_earlier_stop() {
    let cluster = TestCluster::start(3).await;
    let (node, group) = (&cluster.nodes[0], cluster.create_group("room").await);
    send_messages(node, &group, 1..=1).await;
    run_with_timeout(node.shutdown()).await.unwrap();
    node.ack(&group, 1);
    assert!(matches!(run_with_timeout(node.shutdown()).await, Err(listcast_node::NodeError::UnsavedAcks)));
}

#[tokio::test]
async fn shutdown_reports_a_durable_ack_that_the_command_queue_has_refused() {
    let cluster = TestCluster::start(3).await;
    let (node, group) = (&cluster.nodes[0], cluster.create_group("room").await);
    send_messages(node, &group, 1..=1).await;
    run_with_timeout(node.shutdown()).await.unwrap();
    node.ack_durably(&group, 1).await.unwrap_err();
    assert!(matches!(run_with_timeout(node.shutdown()).await, Err(listcast_node::NodeError::UnsavedAcks)));
}

#[tokio::test]
async fn durable_ack_takes_effect_although_the_command_queue_is_full() {
    let cluster = TestCluster::start(3).await;
    let group = cluster.create_group("room").await;
    send_messages(&cluster.nodes[0], &group, 1..=1).await;
    for node in &cluster.nodes[..2] {
        // The node runs on this thread, so the send fills the queue until the next `await`.
        let send = node.send(&group, vec![0; 32 << 20]);
        let error = node.ack_durably(&group, 1).await.unwrap_err();
        assert_eq!((error.code, error.outcome), (ErrorCode::Overloaded, listcast_node::Outcome::Unknown));
        run_with_timeout(send).await.unwrap_err();
    }
    run_with_timeout(cluster.nodes[0].flush_acks()).await.unwrap();
    run_with_timeout(cluster.nodes[1].shutdown()).await.unwrap();
    let page = run_with_timeout(cluster.nodes[0].list_members(&group, None, 10)).await.unwrap();
    assert_eq!(page.members.iter().filter(|member| member.cursor == 1).count(), 2);
}

#[tokio::test]
async fn shutdown_after_an_abort_fails_only_with_an_unsaved_ack() {
    let cluster = TestCluster::start(3).await;
    let (node, group) = (&cluster.nodes[0], cluster.create_group("room").await);
    send_messages(node, &group, 1..=1).await;
    for other_node in &cluster.nodes[1..] {
        other_node.abort().await.unwrap();
        other_node.shutdown().await.unwrap();
    }
    node.ack(&group, 1);
    // Commands are applied in order, so the ack has left the queue.
    node.get_status().await.unwrap();
    node.abort().await.unwrap();
    assert!(matches!(run_with_timeout(node.shutdown()).await, Err(listcast_node::NodeError::UnsavedAcks)));
}

#[tokio::test]
async fn peer_without_its_stored_directory_refuses_restored_controllers() {
    let mut cluster = TestCluster::start(3).await;
    let copy_directory = |source: &Path, destination: &Path| {
        assert!(std::process::Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
    };
    let member_options = NodeOptions { is_storage: false, ..cluster.create_node_options(3) };
    for is_restored in [false, true] {
        cluster.abort_nodes().await;
        for index in 0..3 {
            let options =
                NodeOptions { listen: cluster.nodes[index].local_address(), ..cluster.create_node_options(index) };
            let (path, image_path) = (&options.data_directory, options.data_directory.with_extension("image"));
            if is_restored {
                fs::remove_dir_all(path).and_then(|()| fs::rename(image_path, path)).unwrap();
            } else {
                copy_directory(path, &image_path);
            }
            cluster.nodes[index] = Node::start(options).await.unwrap();
        }
        run_with_timeout(cluster.nodes[0].wait_until_ready()).await.unwrap();
        let member = Node::start(member_options.clone()).await.unwrap();
        let is_refused = run_with_timeout(async {
            loop {
                match member.get_status().await.unwrap().not_ready_reason {
                    None => break false,
                    Some(reason) if reason.contains(&Refusal::Diverged.to_string()) => break true,
                    Some(_) => tokio::time::sleep(std::time::Duration::from_millis(10)).await,
                }
            }
        });
        assert_eq!(is_refused.await, is_restored);
        member.shutdown().await.unwrap();
        assert_eq!(fs::remove_file(member_options.data_directory.join("directory.log")).is_err(), is_restored);
    }
    cluster.abort_nodes().await;
}
