//! Wrong options and data directories give errors that name the cause.

mod common;

use common::{TestCluster, run_with_timeout};
use listcast_node::{ErrorCode, Node, NodeError, NodeOptions, Outcome, init_cluster};

#[tokio::test]
async fn used_directory_and_port_are_refused() {
    let mut cluster = TestCluster::create(1, 1);
    assert!(matches!(init_cluster(cluster.create_init_options(0)), Err(NodeError::AlreadyInitialized(_))));
    assert!(matches!(Node::start(cluster.create_node_options(1)).await, Err(NodeError::NoSeeds(_))));
    cluster.add_node().await;
    assert!(matches!(Node::start(cluster.create_node_options(0)).await, Err(NodeError::DirectoryInUse(_))));
    let options = NodeOptions { listen: cluster.nodes[0].local_address(), ..cluster.create_node_options(1) };
    assert!(matches!(Node::start(options).await, Err(NodeError::Bind { .. })));
    cluster.abort_nodes().await;
}

#[test]
fn invalid_settings_create_nothing() {
    let cluster = TestCluster::create(1, 1);
    for (replica_count, write_quorum, max_payload_bytes) in [(0, 0, 1), (3, 1, 1), (3, 4, 1), (3, 2, 8 << 20)] {
        let mut options = cluster.create_init_options(1);
        options.settings.max_payload_bytes = max_payload_bytes;
        (options.settings.replica_count, options.settings.write_quorum) = (replica_count, write_quorum);
        assert!(matches!(init_cluster(options), Err(NodeError::InvalidOption { .. })));
        assert!(!cluster.get_data_directory(1).exists());
    }
}

#[tokio::test]
async fn node_with_another_secret_is_not_admitted_and_refuses_requests() {
    let (mut cluster, other) = (TestCluster::create(1, 1), TestCluster::create(1, 1));
    cluster.add_node().await;
    let secret_file = other.create_init_options(0).secret_file;
    let node = Node::start(NodeOptions { secret_file, ..cluster.create_node_options(1) }).await.unwrap();
    let error = node.send(&"room".parse().unwrap(), "hello").await.unwrap_err();
    assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, Outcome::Refused));
    assert!(node.get_status().await.unwrap().not_ready_reason.is_some());
    node.shutdown().await.unwrap();
    assert!(matches!(node.wait_until_ready().await, Err(NodeError::Stopped)));
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn seed_of_another_cluster_is_named_and_skipped() {
    let (mut first, mut second) = (TestCluster::create(1, 1), TestCluster::create(1, 1));
    std::fs::copy(first.create_init_options(0).secret_file, second.create_init_options(0).secret_file).unwrap();
    first.add_node().await;
    second.add_node().await;
    let options = NodeOptions { is_storage: false, ..first.create_node_options(1) };
    let node = Node::start(options.clone()).await.unwrap();
    run_with_timeout(node.wait_until_ready()).await.unwrap();
    node.shutdown().await.unwrap();

    let options = NodeOptions { seeds: second.create_node_options(1).seeds, ..options };
    let node = Node::start(options.clone()).await.unwrap();
    run_with_timeout(node.wait_until_ready()).await.unwrap();
    assert_eq!(node.get_status().await.unwrap().cluster_id, first.nodes[0].get_status().await.unwrap().cluster_id);
    node.shutdown().await.unwrap();

    first.abort_nodes().await;
    let node = Node::start(options).await.unwrap();
    run_with_timeout(async {
        while !node.get_status().await.unwrap().not_ready_reason.unwrap().contains("belongs to another cluster") {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    })
    .await;
    node.abort().await.unwrap();
    second.abort_nodes().await;
}
