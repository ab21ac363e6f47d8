//! Restarting, draining, listing and revoking peers.

use crate::{
    connect_client,
    load::Load,
    parse_results, run_on_node,
    support::{HttpClient, assert_failure, assert_refused, await_in_time, start_cluster, wait_until},
};
use listcast_client::{Event, SubscribeOptions};
use serde_json::json;

#[tokio::test]
async fn rolling_restart_under_load_loses_nothing() {
    let cluster = start_cluster(5).await;
    let load = Load::start(&cluster, 5).await;
    for index in 0..5 {
        assert!(cluster.terminate_node(index).await.unwrap().unwrap().success());
        cluster.restart_node(index).await.unwrap();
        cluster.wait_until_settled().await.unwrap();
        load.wait_for_progress().await;
    }
    load.assert_complete().await;
}

#[tokio::test]
async fn drained_node_exits_and_its_shards_move() {
    let cluster = start_cluster(4).await;
    let load = Load::start(&cluster, 3).await;
    let peer_id = cluster.get_peer_id(3).await.unwrap();
    assert_eq!(parse_results(&run_on_node(&cluster, 3, &["peer", "drain"]).await), [json!({})]);
    wait_until(async || cluster.get_exit_status(3).is_some()).await;
    assert!(cluster.terminate_node(3).await.unwrap().unwrap().success());
    cluster.wait_until_settled().await.unwrap();
    load.assert_complete().await;

    let peers = parse_results(&run_on_node(&cluster, 0, &["peer", "list"]).await);
    let absent: Vec<_> = peers.iter().filter(|peer| peer["state"] != "up").map(|peer| &peer["peer_id"]).collect();
    assert_eq!((peers.len(), absent), (4, vec![&json!(peer_id)]));
    let mut command = crate::support::create_command(&["peer", "drain", "--timeout=1s"]);
    let output = crate::support::run_command(command.env("LISTCAST_DATA_DIR", cluster.get_data_directory(3))).await;
    assert_failure(&output, 3, "no answer from the node");
}

#[tokio::test]
async fn revoked_peer_exits_and_is_not_admitted_again() {
    let cluster = start_cluster(4).await;
    let load = Load::start(&cluster, 3).await;
    let peer_id = cluster.get_peer_id(3).await.unwrap().to_string();
    assert_failure(&run_on_node(&cluster, 3, &["peer", "revoke", &peer_id]).await, 3, "its own peer");
    let http = HttpClient::with_token_file(&cluster, 0, "operator.token");
    assert_refused(&http.call("POST /v1/peers/abc/revoke", "").await.1, "invalid_request");

    parse_results(&run_on_node(&cluster, 0, &["peer", "revoke", &peer_id]).await);
    wait_until(async || cluster.get_exit_status(3).is_some()).await;
    assert!(cluster.check_process(3).unwrap_err().to_string().contains("revoked"));
    assert!(cluster.restart_node(3).await.is_err());
    assert_eq!(cluster.terminate_node(3).await.unwrap().unwrap().code(), Some(78));
    cluster.wait_until_settled().await.unwrap();
    load.assert_complete().await;
}

#[tokio::test]
async fn decommissioned_peer_exits_and_gets_long_absence_once_if_it_returns() {
    let cluster = start_cluster(3).await;
    let index = cluster.add_node_with_arguments(&["--no-storage"]).await.unwrap();
    let (peer_id, room) = (cluster.get_peer_id(index).await.unwrap(), "room".parse().unwrap());
    let admin = connect_client(&cluster, 0).await;
    admin.create_group(&room, vec![peer_id], false).await.unwrap();
    // The directory forgets the decommission before the peer can see it.
    cluster.pause_node(index).unwrap();
    let read_version = async || cluster.get_json(0, "/v1/status").await.unwrap()["directory_version"].as_u64().unwrap();
    wait_until(async || cluster.get_json(0, "/v1/status").await.unwrap()["live_peer_count"] == 3).await;
    cluster.wait_until_settled().await.unwrap();
    let version = read_version().await;
    parse_results(&run_on_node(&cluster, 0, &["peer", "decommission", &peer_id.to_string()]).await);
    wait_until(async || read_version().await >= version + 2).await;
    cluster.resume_node(index).unwrap();
    wait_until(async || cluster.get_exit_status(index).is_some()).await;
    assert_eq!(cluster.terminate_node(index).await.unwrap().unwrap().code(), Some(78));

    for is_notice_expected in [true, false] {
        cluster.spawn_node_with_arguments(index, &["--no-storage"]).unwrap();
        cluster.wait_until_ready(index).await.unwrap();
        admin.create_group(&format!("{is_notice_expected}").parse().unwrap(), vec![peer_id], false).await.unwrap();
        let mark_file = cluster.get_data_directory(index).join("absence.version");
        let mark = std::fs::read(&mark_file).unwrap();
        let client = connect_client(&cluster, index).await;
        let mut subscription = client.subscribe(SubscribeOptions::default()).await.unwrap();
        let event = await_in_time(subscription.recv()).await.unwrap();
        assert_eq!(event == Event::LongAbsence, is_notice_expected, "{event:?}");
        client.ack_message(&event);
        wait_until(async || !is_notice_expected || std::fs::read(&mark_file).unwrap() != mark).await;
        cluster.terminate_node(index).await.unwrap();
    }
}

#[tokio::test]
async fn peer_list_is_paged() {
    let cluster = start_cluster(3).await;
    let http = HttpClient::new(&cluster, 0);
    let all = http.call_ok("GET /v1/peers?limit=3", "").await;
    let first = http.call_ok("GET /v1/peers?limit=2", "").await;
    let second = http.call_ok(&format!("GET /v1/peers?after={}", first["next_after"]), "").await;
    assert_eq!(
        all,
        json!({"peers": [first["peers"][0], first["peers"][1], second["peers"][0]], "sites": ["default"], "next_after": null})
    );
    assert_refused(&http.call("GET /v1/peers?limit=0", "").await.1, "invalid_request");
}

#[tokio::test]
async fn peer_list_has_host_names_only_while_a_leader_answers() {
    let cluster = start_cluster(3).await;
    let http = HttpClient::new(&cluster, 0);
    for index in 0..3 {
        let status = HttpClient::new(&cluster, index).call_ok("GET /v1/status", "").await;
        let peer_id = status["peer_id"].as_str().unwrap();
        let peers = parse_results(&run_on_node(&cluster, index, &["peer", "list"]).await);
        let mut peer = peers.into_iter().find(|peer| peer["peer_id"] == peer_id).unwrap();
        assert_eq!(peer["host"].as_str().unwrap(), status["host"]);
        let request = format!("GET /v1/peers?peer_ids={peer_id},{}", "f".repeat(32));
        assert_eq!(http.call_ok(&request, "").await["peers"], json!([peer]));
        peer["host"] = json!(null);
        assert_eq!(http.call_ok(&format!("{request}&host_names=false"), "").await["peers"], json!([peer]));
    }
    assert_refused(&http.call("GET /v1/peers?peer_ids=abc", "").await.1, "invalid_request");

    for index in 1..3 {
        cluster.kill_node(index).await.unwrap();
    }
    wait_until(async || {
        let peers = parse_results(&run_on_node(&cluster, 0, &["peer", "list"]).await);
        assert_eq!(peers.len(), 3);
        peers.iter().all(|peer| peer.get("host") == Some(&json!(null)))
    })
    .await;
}
