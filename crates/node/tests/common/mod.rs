//! A cluster of embedded nodes on loopback.
#![allow(dead_code, reason = "each test binary uses a part")]

use listcast_node::{
    ClusterSettings, Event, GroupName, InitOptions, Node, NodeOptions, OperationError, Sequence, Subscription,
    init_cluster,
};
use std::path::PathBuf;
use std::time::Duration;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestCluster {
    directory: TempDir,
    pub nodes: Vec<Node>,
}

impl TestCluster {
    /// Runs `init` for node 0, and starts no node.
    pub fn create(replica_count: u8, write_quorum: u8) -> Self {
        drop(
            tracing_subscriber::fmt()
                .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
                .with_test_writer()
                .try_init(),
        );
        let cluster = Self { directory: tempfile::tempdir().unwrap(), nodes: Vec::new() };
        let settings = ClusterSettings { replica_count, write_quorum, ..ClusterSettings::default() };
        init_cluster(InitOptions { settings, ..cluster.create_init_options(0) }).unwrap();
        cluster
    }

    /// Starts `node_count` nodes with three replicas per shard, and waits until every shard has them.
    pub async fn start(node_count: usize) -> Self {
        let mut cluster = Self::create(3, 2);
        for _ in 0..node_count {
            cluster.add_node().await;
        }
        cluster.wait_until_replicated().await;
        cluster
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("node-{index}"))
    }

    pub fn create_init_options(&self, index: usize) -> InitOptions {
        let (data_directory, secret_file) = (self.get_data_directory(index), self.directory.path().join("secret"));
        InitOptions { data_directory, secret_file, settings: ClusterSettings::default() }
    }

    /// Returns options with a free port, a distinct host, and every other node as a seed.
    pub fn create_node_options(&self, index: usize) -> NodeOptions {
        let InitOptions { data_directory, secret_file, .. } = self.create_init_options(index);
        let others = self.nodes.iter().enumerate().filter(|(other_index, _)| *other_index != index);
        NodeOptions {
            seeds: others.map(|(_, node)| node.local_address().to_string()).collect(),
            host: Some(format!("host-{index}")),
            ..NodeOptions::new(data_directory, secret_file, "127.0.0.1:0".parse().unwrap())
        }
    }

    pub async fn add_node(&mut self) {
        let node = Node::start(self.create_node_options(self.nodes.len())).await.unwrap();
        run_with_timeout(node.wait_until_ready()).await.unwrap();
        self.nodes.push(node);
    }

    /// Starts a stopped node again on a new port, and waits until it is ready.
    pub async fn restart_node(&mut self, index: usize) {
        let node = Node::start(self.create_node_options(index)).await.unwrap();
        assert_eq!(node.peer_id(), self.nodes[index].peer_id());
        run_with_timeout(node.wait_until_ready()).await.unwrap();
        self.nodes[index] = node;
    }

    pub async fn wait_until_replicated(&self) {
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        loop {
            let status = self.nodes[0].get_cluster_status().await;
            if status.as_ref().is_ok_and(|status| {
                status.live_peer_count == self.nodes.len()
                    && status.unavailable_shard_count == 0
                    && status.under_replicated_shard_count == 0
            }) {
                return;
            }
            assert!(tokio::time::Instant::now() < deadline, "the shards are not replicated: {status:?}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Creates a group of all nodes.
    pub async fn create_group(&self, name: &str) -> GroupName {
        let group = name.parse().unwrap();
        self.nodes[0].create_group(&group, self.nodes.iter().map(Node::peer_id).collect(), false).await.unwrap();
        group
    }

    pub async fn abort_nodes(&self) {
        for node in &self.nodes {
            node.abort().await.unwrap();
        }
    }
}

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.expect("the future did not complete within the timeout")
}

/// Sends the messages `sequences`, pipelined. Each payload is its expected sequence.
pub async fn send_messages(node: &Node, group: &GroupName, sequences: std::ops::RangeInclusive<Sequence>) {
    let sends: Vec<_> = sequences.map(|sequence| (sequence, node.send(group, sequence.to_string()))).collect();
    for (sequence, send) in sends {
        assert_eq!(send.await, Ok(sequence));
    }
}

/// Returns the next message's group and sequence, after checking its payload.
pub async fn receive_message(subscription: &mut Subscription) -> Result<(GroupName, Sequence), OperationError> {
    loop {
        match run_with_timeout(subscription.recv()).await? {
            Event::Message { group, sequence, payload, .. } => {
                assert_eq!(payload, sequence.to_string());
                return Ok((group, sequence));
            }
            Event::Joined { .. } => {}
            event => panic!("unexpected event {event:?}"),
        }
    }
}

pub async fn expect_messages(
    subscription: &mut Subscription,
    group: &GroupName,
    sequences: std::ops::RangeInclusive<Sequence>,
) {
    for sequence in sequences {
        assert_eq!(receive_message(subscription).await, Ok((group.clone(), sequence)));
    }
}

pub async fn wait_for_counter(node: &Node, name: &str, minimum: u64) {
    run_with_timeout(async {
        while !node.get_status().await.is_ok_and(|status| status.counters[name] >= minimum) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}
