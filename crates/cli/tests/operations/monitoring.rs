//! Metrics, alert rules, logs, traces and the dashboard's routes. tests/dashboard tests the page in a browser.

use crate::{
    get_deployment_file, parse_results, run_on_node,
    support::{HttpClient, JsonSocket, create_options, start_cluster, wait_until},
};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::{Value, json};
use std::fs;

#[tokio::test]
async fn alert_rules_use_only_exported_metrics() {
    let cluster = start_cluster(1).await;
    // The error counter has no series before the first error.
    HttpClient::new(&cluster, 0).call("POST /v1/groups/absent/messages", "").await;
    let metrics = cluster.get_text(0, "/metrics").await.unwrap();
    let exported: Vec<_> = metrics.lines().filter_map(|line| line.split(['{', ' ']).next()).collect();
    let rules = fs::read_to_string(get_deployment_file("alerts.yml")).unwrap();
    let words = rules.split(|character: char| character != '_' && !character.is_ascii_alphanumeric());
    let names: Vec<_> = words.filter(|word| word.starts_with("listcast_")).collect();
    assert!(!names.is_empty());
    for name in names {
        assert!(exported.contains(&name), "{name} is not in {metrics}");
    }
}

#[tokio::test]
async fn every_metric_has_a_help_text() {
    let cluster = start_cluster(1).await;
    let metrics = cluster.get_text(0, "/metrics").await.unwrap();
    let list_names = |prefix: &str| -> Vec<_> {
        metrics.lines().filter_map(|line| Some(line.strip_prefix(prefix)?.trim_end().split_once(' ')?.0)).collect()
    };
    assert!(list_names("# TYPE ").contains(&"listcast_storage_sync_total"));
    assert_eq!(list_names("# HELP "), list_names("# TYPE "));
}

#[tokio::test]
async fn every_log_line_is_a_json_object() {
    let options =
        LocalClusterOptions { node_arguments: vec!["--json".into(), "--log=info".into()], ..create_options(1) };
    let cluster = LocalCluster::start(options).await.unwrap();
    let peer_id = cluster.get_peer_id(0).await.unwrap();
    cluster.terminate_node(0).await.unwrap();
    let log = fs::read_to_string(cluster.get_log_file(0)).unwrap();
    let records: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    for record in &records {
        assert!(["timestamp", "level", "target", "message"].iter().all(|name| record[name].is_string()), "{record}");
    }
    assert!(records.iter().any(|record| record["peer_id"] == json!(peer_id)), "{log}");
}

#[tokio::test]
async fn subscriber_lag_shows_in_the_metrics_and_in_a_trace_until_the_ack() {
    let cluster = start_cluster(2).await;
    let (client, members) = (HttpClient::new(&cluster, 0), [cluster.get_peer_id(1).await.unwrap()]);
    client.call_ok("PUT /v1/groups/room", json!({ "members": members }).to_string()).await;
    HttpClient::new(&cluster, 1).call_ok("POST /v1/groups/room/messages", "hello").await;
    let read_lag = async || {
        let metrics = cluster.get_text(1, "/metrics").await.unwrap();
        metrics
            .lines()
            .find_map(|line| line.strip_prefix("listcast_subscriber_lag_seconds "))
            .unwrap()
            .parse::<f64>()
            .unwrap()
    };
    wait_until(async || read_lag().await >= 1.0).await;
    let trace = parse_results(&run_on_node(&cluster, 0, &["trace", "room"]).await).remove(0);
    let hop = trace["hops"].as_array().unwrap().iter().find(|hop| hop["peer_id"] == json!(members[0])).unwrap();
    assert!(hop["subscriber_lag_ms"].as_u64().unwrap() >= 1000 && trace["origin_subscriber_lag_ms"] == 0, "{trace}");
    JsonSocket::connect(&cluster, 1).await.call_ok(json!({"op": "ack", "group": "room", "sequence": 1})).await;
    wait_until(async || read_lag().await == 0.0).await;
}

#[tokio::test]
async fn trace_shows_one_copy_per_remote_site() {
    let options = LocalClusterOptions { sites: vec!["east".into(), "west".into()], ..create_options(6) };
    let cluster = LocalCluster::start(options).await.unwrap();
    let peers = parse_results(&run_on_node(&cluster, 0, &["peer", "list"]).await);
    let members: Vec<_> = peers.iter().map(|peer| &peer["peer_id"]).collect();
    HttpClient::new(&cluster, 0).call_ok("PUT /v1/groups/room", json!({ "members": members }).to_string()).await;

    let trace = parse_results(&run_on_node(&cluster, 0, &["trace", "room"]).await).remove(0);
    let remote_hops = trace["hops"].as_array().unwrap().iter().filter(|hop| hop["site"] == "west");
    let mut shape: Vec<_> =
        remote_hops.map(|hop| format!("{}:{}", hop["hop_count"], hop["destination_count"])).collect();
    shape.sort();
    assert_eq!(shape, ["1:3", "2:1", "2:1"], "{trace}");
    assert_eq!(trace["missing"], json!([]));
}

#[tokio::test]
async fn dashboard_files_are_public_and_data_is_not() {
    let cluster = start_cluster(1).await;
    let node = HttpClient::with_token_file(&cluster, 0, "dashboard.token").node;
    let origin = format!("http://{}", node.api_address);
    let printed = parse_results(&run_on_node(&cluster, 0, &["dashboard"]).await);
    assert_eq!(printed, [json!({ "url": format!("{origin}/#token={}", node.api_token) })]);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let page = client.get(&origin).send().await.unwrap();
    assert!(page.status() == 200 && page.headers().contains_key("content-security-policy"));
    for path in ["/v1/peers", "/dashboard/absent.js"] {
        assert_eq!(client.get(format!("{origin}{path}")).send().await.unwrap().status(), 401, "{path}");
    }
    assert_eq!(client.post(format!("{origin}/v1/drain")).send().await.unwrap().status(), 401);
}
