//! A rolling upgrade. Embedded nodes that announce one more protocol version stand for the next release.

use crate::{
    load::Load,
    parse_results, run_on_node,
    support::{assert_failure, create_options, wait_until},
};
use listcast_api::ApiServer;
use listcast_local_cluster::LocalCluster;
use listcast_node::{Node, NodeOptions, ProtocolRange, Release};
use serde_json::{Value, json};
use std::{fs, net::SocketAddr};
use tokio::net::TcpListener;

const NODE_COUNT: usize = 4;
const OLD_VERSION: u8 = Release::CURRENT.protocols.max;
const NEW_VERSION: u8 = OLD_VERSION + 1;
const NEXT_RELEASE: Release =
    Release { number: [9, 8, 7], protocols: ProtocolRange { min: OLD_VERSION, max: NEW_VERSION } };

/// Replaces the process of the node at `index`, whose addresses stay.
async fn start_next_release(
    cluster: &LocalCluster,
    index: usize,
    (listen, api): (SocketAddr, SocketAddr),
) -> ApiServer {
    assert!(cluster.terminate_node(index).await.unwrap().unwrap().success());
    let options = NodeOptions {
        host: Some(create_options(NODE_COUNT as u8).format_host(index)),
        release: NEXT_RELEASE,
        ..NodeOptions::new(cluster.get_data_directory(index), cluster.get_secret_file(), listen)
    };
    let node = Node::start(options).await.unwrap();
    let server = ApiServer::start(TcpListener::bind(api).await.unwrap(), node.clone()).unwrap();
    node.wait_until_ready().await.unwrap();
    server
}

async fn read_upgrade(cluster: &LocalCluster) -> Value {
    parse_results(&run_on_node(cluster, 0, &["cluster", "upgrade"]).await).remove(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_under_load_is_activated_after_the_last_peer() {
    let cluster = LocalCluster::start(create_options(NODE_COUNT as u8)).await.unwrap();
    let nodes = Vec::from_iter((0..NODE_COUNT).map(|index| cluster.get_node(index).unwrap()));
    let last_index = NODE_COUNT - 1;
    let last_peer = cluster.get_peer_id(last_index).await.unwrap().to_string();
    let load = Load::start(&cluster, last_index).await;
    let release = json!({
        "version": env!("CARGO_PKG_VERSION"),
        "min_protocol_version": Release::CURRENT.protocols.min,
        "max_protocol_version": OLD_VERSION,
        "live_peer_count": NODE_COUNT,
        "down_peer_count": 0,
    });
    assert_eq!(read_upgrade(&cluster).await["releases"], json!([release]));

    let mut servers = Vec::new();
    for (index, node) in nodes.iter().enumerate() {
        if index == last_index {
            wait_until(async || read_upgrade(&cluster).await["outdated_peer_count"] == 1).await;
            let peers = parse_results(&run_on_node(&cluster, 0, &["peer", "list"]).await);
            let is_listed_version = |peer: &Value| {
                peer["version"] == if peer["peer_id"] == last_peer { env!("CARGO_PKG_VERSION") } else { "9.8.7" }
            };
            assert!(peers.len() == NODE_COUNT && peers.iter().all(is_listed_version), "{peers:?}");
            let output = run_on_node(&cluster, 0, &["cluster", "upgrade", "--activate"]).await;
            assert_failure(&output, 3, &format!("{last_peer} at {}", node.listen_address));
            assert_eq!(read_upgrade(&cluster).await["active_version"], OLD_VERSION);
        }
        servers.push(start_next_release(&cluster, index, (node.listen_address, node.api_address)).await);
        load.wait_for_progress().await;
    }
    for _ in 0..2 {
        let results = parse_results(&run_on_node(&cluster, 0, &["cluster", "upgrade", "--activate"]).await);
        assert_eq!(results[0]["active_version"], NEW_VERSION);
    }
    wait_until(async || read_upgrade(&cluster).await["active_version"] == NEW_VERSION).await;

    servers.pop().unwrap().shutdown().await.unwrap();
    cluster.spawn_node(last_index).unwrap();
    wait_until(async || cluster.get_exit_status(last_index).is_some()).await;
    assert_eq!(cluster.get_exit_status(last_index).unwrap().code(), Some(78));
    let log = fs::read_to_string(cluster.get_log_file(last_index)).unwrap();
    assert!(log.contains(&format!("the cluster has activated protocol version {NEW_VERSION}")), "{log}");
    load.assert_complete().await;
}
