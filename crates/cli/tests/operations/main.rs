//! The procedures of docs/guides, on real node processes.

mod configuration;
mod damage;
mod drain;
mod feature_fixture;
mod fixture;
mod lagging_fixture;
mod load;
mod monitoring;
mod outages;
mod peers;
mod quota;
mod recovery;
mod secret;
mod split_fixture;
#[path = "../interface/support.rs"]
#[allow(dead_code, reason = "the interface tests use the rest")]
mod support;
mod upgrade;

use listcast_client::{Client, ClientOptions};
use listcast_local_cluster::LocalCluster;
use serde_json::Value;
use std::{
    path::{Path, PathBuf},
    process::Output,
};

async fn connect_client(cluster: &LocalCluster, index: usize) -> Client {
    let mut options = ClientOptions::from_data_directory(cluster.get_data_directory(index));
    options.timeout = support::TIMEOUT;
    Client::connect(options).await.unwrap()
}

/// Runs `listcast --json` with `arguments` against the node at `index`.
async fn run_on_node(cluster: &LocalCluster, index: usize, arguments: &[&str]) -> Output {
    let mut command = support::create_command(arguments);
    command.args(["--json", "--timeout=60s", "--data-dir"]).arg(cluster.get_data_directory(index));
    support::run_command(&mut command).await
}

/// Gives the cluster a successor secret, and reloads it on the nodes at `indexes`.
async fn create_successor_secret(cluster: &LocalCluster, indexes: std::ops::Range<usize>) {
    let new_file = cluster.directory().join("successor");
    let mut command = support::create_command(&["--json", "secret", "create-successor"]);
    let created = parse_results(&support::run_command(command.arg(&new_file)).await);
    support::assert_failure(&support::run_command(&mut command).await, 1, "needs a new secret");
    std::fs::rename(new_file, cluster.get_secret_file()).unwrap();
    for index in indexes {
        assert_eq!(parse_results(&run_on_node(cluster, index, &["secret", "reload"]).await), created);
    }
}

/// Subscribes on the node at `index` after an accepted loss, and requires `long_absence` as the first event.
async fn subscribe_after_loss(cluster: &LocalCluster, index: usize) -> support::JsonSocket {
    let mut socket = support::JsonSocket::connect(cluster, index).await;
    socket.call_ok(serde_json::json!({"op": "subscribe", "takeover": true})).await;
    assert_eq!(socket.read_frame().await["type"], "long_absence");
    socket
}

/// Asserts success, and parses each line of standard output.
#[track_caller]
fn parse_results(output: &Output) -> Vec<Value> {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    str::from_utf8(&output.stdout).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn get_deployment_file(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(name)
}
