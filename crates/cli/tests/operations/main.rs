//! The procedures of docs/operations.md, on real node processes.

mod configuration;
mod damage;
mod drain;
mod extra_replica;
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

/// Asserts success, and parses each line of standard output.
#[track_caller]
fn parse_results(output: &Output) -> Vec<Value> {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    str::from_utf8(&output.stdout).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn get_deployment_file(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(name)
}
