//! Rotating the cluster secret.

use crate::{
    load::Load,
    parse_results, run_on_node,
    support::{assert_failure, create_command, start_cluster, wait_until},
};
use listcast_local_cluster::LocalCluster;
use serde_json::{Value, json};
use std::{fs, process::Stdio};

const NEW_SECRET: &str = "a new secret of enough length\r\n";

/// Reloads one node after the other while traffic flows, and returns the fingerprints, on which all must agree.
async fn reload_nodes(cluster: &LocalCluster, load: &Load) -> Value {
    let mut results = Vec::new();
    for index in 0..cluster.node_count() {
        results.extend(parse_results(&run_on_node(cluster, index, &["secret", "reload"]).await));
        load.wait_for_progress().await;
    }
    results.dedup();
    assert_eq!(results.len(), 1, "{results:?}");
    results.remove(0)
}

async fn count_wrong_secret_datagrams(cluster: &LocalCluster, index: usize) -> u64 {
    let status = cluster.get_json(index, "/v1/status").await.unwrap();
    status["counters"]["transport_wrong_secret_datagrams"].as_u64().unwrap()
}

#[tokio::test]
async fn rotation_under_load_loses_nothing_and_locks_out_the_old_secret() {
    let cluster = start_cluster(4).await;
    let load = Load::start(&cluster, 4).await;
    let (current, accepted) = (cluster.get_secret_file(), cluster.directory().join("secret.accepted"));
    let old_secret = fs::read(&current).unwrap();

    fs::write(&accepted, NEW_SECRET).unwrap();
    let first = reload_nodes(&cluster, &load).await;
    let (old, new) = (&first["fingerprint"], &first["accepted_fingerprint"]);
    assert!(new.is_string() && new != old, "{first}");

    fs::write(&current, NEW_SECRET).unwrap();
    fs::write(&accepted, &old_secret).unwrap();
    // A restart reads both files too, and the node joins peers that still send with the old secret.
    cluster.restart_node(3).await.unwrap();
    assert_eq!(reload_nodes(&cluster, &load).await, json!({ "fingerprint": new, "accepted_fingerprint": old }));

    fs::remove_file(&accepted).unwrap();
    assert_eq!(reload_nodes(&cluster, &load).await, json!({ "fingerprint": new, "accepted_fingerprint": null }));
    cluster.add_node().await.unwrap();
    cluster.wait_until_settled().await.unwrap();
    load.assert_complete().await;

    let count_before = count_wrong_secret_datagrams(&cluster, 0).await;
    fs::write(cluster.directory().join("old-secret"), old_secret).unwrap();
    let mut command = create_command(&["node", "--data-dir=outsider", "--secret-file=old-secret"]);
    command.args(["--listen=127.0.0.1:0", &format!("--seed={}", cluster.get_node(0).unwrap().listen_address)]);
    let _outsider = command.current_dir(cluster.directory()).stderr(Stdio::null()).spawn().unwrap();
    wait_until(async || count_wrong_secret_datagrams(&cluster, 0).await >= count_before + 2).await;
    assert_eq!(parse_results(&run_on_node(&cluster, 0, &["peer", "list"]).await).len(), 5);
}

#[tokio::test]
async fn failed_reload_changes_nothing() {
    let cluster = start_cluster(2).await;
    let load = Load::start(&cluster, 2).await;
    let accepted = cluster.directory().join("secret.accepted");
    fs::write(cluster.get_secret_file(), NEW_SECRET).unwrap();
    fs::write(&accepted, "short").unwrap();
    assert_failure(&run_on_node(&cluster, 0, &["secret", "reload"]).await, 3, "secret.accepted");

    // Replacing the secret in one step would cut the node off.
    fs::remove_file(&accepted).unwrap();
    assert_failure(&run_on_node(&cluster, 0, &["secret", "reload"]).await, 3, "one step at a time");
    load.assert_complete().await;
}
