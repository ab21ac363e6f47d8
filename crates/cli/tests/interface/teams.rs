//! The life of a cluster's tokens, and the quotas of namespaces.

use crate::support::{
    HttpClient, JsonSocket, assert_failure, assert_refused, await_in_time, create_command, run_command, start_cluster,
    wait_until,
};
use futures_util::{StreamExt, future::join_all};
use listcast_local_cluster::LocalCluster;
use serde_json::{Value, json};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};
use std::{collections::BTreeSet, fs, path::Path, process::Output};
use tokio_tungstenite::tungstenite::Message;

/// The documented limit.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);

async fn try_command(cluster: &LocalCluster, index: usize, arguments: &str) -> Output {
    let arguments = Vec::from_iter(arguments.split(' '));
    run_command(create_command(&arguments).arg("--data-dir").arg(cluster.get_data_directory(index))).await
}

async fn read_output(cluster: &LocalCluster, index: usize, arguments: &str) -> String {
    let output = try_command(cluster, index, arguments).await;
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// Creates it through the last node. `rights` are separated by spaces.
pub async fn create_token(cluster: &LocalCluster, prefix: &str, rights: &str) -> String {
    let arguments = format!("token create --prefix={prefix} --rights {}", rights.replace(' ', ","));
    read_output(cluster, cluster.node_count() - 1, &arguments).await
}

pub fn use_token(cluster: &LocalCluster, index: usize, token: &str) -> HttpClient {
    let mut http = HttpClient::new(cluster, index);
    http.node.api_token = token.to_owned();
    http
}

pub async fn read_peer_id(cluster: &LocalCluster, index: usize) -> Value {
    HttpClient::new(cluster, index).call_ok("GET /v1/status", "").await["peer_id"].take()
}

/// Returns the code of the close frame.
async fn wait_for_close(socket: &mut JsonSocket) -> u16 {
    loop {
        if let Message::Close(frame) = await_in_time(socket.0.next()).await.unwrap().unwrap() {
            return frame.unwrap().code.into();
        }
    }
}

/// Returns the files under `directory`, each with whether the owner's Unix group can read it.
fn list_files(directory: &Path, is_reachable: bool) -> Vec<(std::path::PathBuf, bool)> {
    let get_mode = |path: &Path| fs::metadata(path).map_or(0, |metadata| metadata.permissions().mode());
    let is_reachable = is_reachable && get_mode(directory) & 0o010 != 0;
    let list_path = |path: std::path::PathBuf| match (path.is_dir(), get_mode(&path) & 0o040 != 0) {
        (true, _) => list_files(&path, is_reachable),
        (false, is_readable) => vec![(path, is_reachable && is_readable)],
    };
    fs::read_dir(directory).unwrap().flat_map(|entry| list_path(entry.unwrap().path())).collect()
}

#[tokio::test]
async fn token_is_valid_on_every_node_through_restarts_and_is_stored_nowhere() {
    let cluster = start_cluster(3).await;
    let tokens = join_all((0..12).map(|_| create_token(&cluster, "team-a/", "read admin"))).await;
    assert_eq!(BTreeSet::from_iter(tokens.iter().map(|token| token.split('_').nth(1))).len(), tokens.len());
    read_output(&cluster, 0, &format!("token revoke {}", tokens[1])).await;
    let list = read_output(&cluster, 1, "token list --json").await;
    assert_eq!(list.lines().count(), tokens.len() - 1);
    cluster.add_node().await.unwrap();
    for index in 0..cluster.node_count() {
        use_token(&cluster, index, &tokens[0]).call_ok("GET /v1/status", "").await;
        cluster.terminate_node(index).await.unwrap();
        cluster.restart_node(index).await.unwrap();
        use_token(&cluster, index, &tokens[0]).call_ok("GET /v1/status", "").await;
        for token in [&tokens[1], &format!("{}0", tokens[0])] {
            assert_refused(&use_token(&cluster, index, token).call("GET /v1/status", "").await.1, "unauthorized");
        }
    }
    let secret = tokens[0].rsplit('_').next().unwrap();
    assert!(!list.contains(secret));
    for (path, _) in list_files(cluster.directory(), false) {
        assert!(!String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).contains(secret), "{path:?}");
    }
    assert_refused(&HttpClient::new(&cluster, 0).call("GET /v1/tokens", "").await.1, "forbidden");
    for (arguments, expected_text) in [
        ("token revoke 99", "no token with the ID 99"),
        ("token create --prefix a/ --rights write", "expected one of `send`, `read`, `join`, `admin`"),
        (&format!("token create --prefix {} --rights read", "a".repeat(129)), "at most 128 bytes"),
    ] {
        assert_failure(&try_command(&cluster, 0, arguments).await, 3, expected_text);
    }
}

#[tokio::test]
async fn revocation_and_expiry_end_open_subscriptions_and_no_other_connection() {
    let cluster = start_cluster(3).await;
    let [revoked_token, other_token] =
        [create_token(&cluster, "", "read").await, create_token(&cluster, "", "read").await];
    let expiring_token = read_output(&cluster, 0, "token create --prefix= --rights read --expires 4s").await;
    let expiry_time = Instant::now() + Duration::from_secs(4);
    let mut sockets = Vec::new();
    for (index, token) in [(0, &revoked_token), (1, &expiring_token), (2, &other_token)] {
        let mut socket = JsonSocket::connect_to(&use_token(&cluster, index, token).node).await;
        socket.call_ok(json!({"op": "subscribe"})).await;
        sockets.push(socket);
    }
    read_output(&cluster, 2, &format!("token revoke {revoked_token}")).await;
    for (index, token, end_time) in [(0, &revoked_token, Instant::now()), (1, &expiring_token, expiry_time)] {
        assert_eq!(wait_for_close(&mut sockets[index]).await, 1008);
        assert!(end_time.elapsed() < REVOCATION_TIMEOUT);
        assert_refused(&use_token(&cluster, index, token).call("GET /v1/status", "").await.1, "unauthorized");
        JsonSocket::connect(&cluster, index).await.call_ok(json!({"op": "subscribe"})).await;
    }
    sockets[2].call_ok(json!({"op": "heartbeat"})).await;
}

#[tokio::test]
async fn new_pod_with_a_token_as_its_api_token_joins_closed_groups_and_sees_only_its_team() {
    let cluster = start_cluster(2).await;
    let owner = HttpClient::new(&cluster, 0);
    for name in ["team-a%2Froom", "team-b%2Froom", "team-"] {
        owner.call_ok(&format!("PUT /v1/groups/{name}"), json!({"open": name != "team-a%2Froom"}).to_string()).await;
    }
    assert_failure(&try_command(&cluster, 1, "group join team-a/room").await, 3, "not an admin");
    let token = create_token(&cluster, "team-a/", "send read join").await;
    fs::write(cluster.get_data_directory(1).join("api.token"), format!("{token}\n")).unwrap();
    cluster.terminate_node(1).await.unwrap();
    cluster.restart_node(1).await.unwrap();

    assert_failure(&try_command(&cluster, 1, "send team-a/room payload").await, 3, "not a member");
    read_output(&cluster, 1, "group join team-a/room").await;
    assert!(read_output(&cluster, 1, "send team-a/room payload").await.ends_with("sequence 1"));
    assert_failure(&try_command(&cluster, 1, "group join team-b/room").await, 3, "covers only the names");
    let (http, mut socket) = (use_token(&cluster, 1, &token), JsonSocket::connect(&cluster, 1).await);
    for (prefix, order) in [("", "name"), ("team-", "backlog"), ("team-a/r", "rate")] {
        let http_page = http.call_ok(&format!("GET /v1/groups?prefix={prefix}&sort={order}"), "").await;
        for page in [http_page, socket.call_ok(json!({"op": "groups", "prefix": prefix, "sort": order})).await] {
            let names = Vec::from_iter(page["groups"].as_array().unwrap().iter().map(|group| &group["name"]));
            assert_eq!(names, [&json!("team-a/room")]);
        }
    }
}

#[tokio::test]
async fn teams_on_one_node_get_only_their_events_and_cannot_end_each_others_subscriptions() {
    let cluster = start_cluster(1).await;
    let (http, members) = (HttpClient::new(&cluster, 0), json!({"members": [read_peer_id(&cluster, 0).await]}));
    let mut nodes = Vec::new();
    for team in ["a", "b"] {
        nodes.push(use_token(&cluster, 0, &create_token(&cluster, &format!("{team}/"), "read").await).node);
    }
    for name in ["a%2Froom", "b%2Froom", "other"] {
        http.call_ok(&format!("PUT /v1/groups/{name}"), members.to_string()).await;
    }
    for (round, is_shared) in [(1, false), (2, true)] {
        let subscribe = json!({"op": "subscribe", "takeover": true, "shared": is_shared, "subscriber_id": 1});
        let mut sockets = Vec::new();
        for node in &nodes {
            let mut socket = JsonSocket::connect_to(node).await;
            socket.call_ok(subscribe.clone()).await;
            sockets.push(socket);
        }
        for name in ["other", "b%2Froom", "a%2Froom"] {
            http.call_ok(&format!("POST /v1/groups/{name}/messages"), "payload").await;
        }
        for (socket, group) in sockets.iter_mut().zip(["a/room", "b/room"]) {
            loop {
                let event = socket.read_frame().await;
                assert_eq!(event["group"], group, "{event}");
                if event["sequence"] == round {
                    break;
                }
            }
            socket.call_ok(json!({"op": "ack", "group": group, "sequence": round})).await;
        }
    }

    let mut whole_socket = JsonSocket::connect(&cluster, 0).await;
    whole_socket.call_ok(json!({"op": "subscribe", "takeover": true, "subscriber_id": 1})).await;
    let takeover = json!({"op": "subscribe", "id": 1, "takeover": true, "subscriber_id": 1});
    assert_refused(&JsonSocket::connect_to(&nodes[0]).await.call(takeover).await, "subscriber_exists");
}

#[tokio::test]
async fn group_of_the_node_can_read_only_what_a_client_needs() {
    let cluster = start_cluster(2).await;
    for index in 0..2 {
        let files = list_files(&cluster.get_data_directory(index), true);
        let names = files.iter().filter(|(_, is_readable)| *is_readable).map(|(path, _)| path.file_name().unwrap());
        assert_eq!(BTreeSet::from_iter(names), ["addresses.json", "api.token"].map(std::ffi::OsStr::new).into());
    }
}

/// Sends 4,000 bytes to each of `paths` in turn, and returns the number of sends until each has been refused in a row.
async fn fill_groups(http: &HttpClient, paths: &[String]) -> usize {
    let (mut saved_count, mut refusal_count) = (0, 0);
    for path in paths.iter().cycle() {
        match http.call(&format!("POST {path}/messages"), vec![0; 4000]).await {
            (200, _) => (saved_count, refusal_count) = (saved_count + 1, 0),
            (_, error) => {
                assert_refused(&error, "storage_full");
                assert!(error["message"].as_str().unwrap().contains("namespace"), "{error}");
                refusal_count += 1;
            }
        }
        if refusal_count == paths.len() || saved_count > 1000 {
            break;
        }
    }
    saved_count
}

#[tokio::test]
async fn quota_counts_all_shards_and_refuses_only_the_sends_of_its_namespace() {
    let cluster = start_cluster(3).await;
    let http = HttpClient::new(&cluster, 0);
    let paths = Vec::from_iter((0..32).map(|index| format!("/v1/groups/team-a%2F{index}")));
    for path in paths.iter().map(String::as_str).chain(["/v1/groups/team-b%2F0", "/v1/groups/team-a"]) {
        http.call_ok(&format!("PUT {path}"), json!({"members": [read_peer_id(&cluster, 0).await]}).to_string()).await;
    }
    let send_to = async |path: &str| http.call(&format!("POST {path}/messages"), vec![0; 4000]).await.0 == 200;
    // A message retains 4,032 bytes, so the quota is 200 of them. The earlier ones count too.
    join_all((0..50).map(|_| send_to(&paths[0]))).await;
    read_output(&cluster, 1, "namespace create team-a/ --max-bytes 806400").await;
    read_output(&cluster, 0, "namespace create team-b/ --max-bytes 1MiB").await;
    assert_eq!(fill_groups(&http, &paths[..1]).await, 150);
    http.call_ok(&format!("POST {}/purge", paths[0]), "").await;
    wait_until(async || send_to(&paths[1]).await).await;
    http.call_ok(&format!("POST {}/purge", paths[1]), "").await;

    let saved_count = fill_groups(&http, &paths).await;
    assert!((175..=250).contains(&saved_count), "{saved_count}");
    assert!(send_to("/v1/groups/team-b%2F0").await && send_to("/v1/groups/team-a").await);

    // New primaries and a new leader count again.
    for index in [1, 2, 0] {
        cluster.terminate_node(index).await.unwrap();
        cluster.restart_node(index).await.unwrap();
    }
    let http = HttpClient::new(&cluster, 0);
    let total_count = saved_count + fill_groups(&http, &paths).await;
    assert!((175..=250).contains(&total_count), "{total_count}");
    read_output(&cluster, 2, "namespace update team-a/ --max-bytes default").await;
    wait_until(async || http.call(&format!("POST {}/messages", paths[0]), vec![0; 4000]).await.0 == 200).await;
}

#[tokio::test]
async fn namespaces_are_created_listed_updated_and_deleted() {
    let cluster = start_cluster(1).await;
    let read_json = async |arguments: &str| -> Value {
        serde_json::from_str(&read_output(&cluster, 0, &format!("namespace {arguments} --json")).await).unwrap()
    };
    let mut expected = json!({"prefix": "a%b/", "max_bytes": 1024, "group_levels": 2, "site": null});
    assert_eq!(read_json("create a%b/ --max-bytes 1KiB --group-levels 2").await, expected);
    expected["max_bytes"] = Value::Null;
    assert_eq!(read_json("update a%b/ --max-bytes default").await, expected);
    assert_eq!(read_json("list").await, expected);
    for (arguments, expected_text) in
        [("create a", "overlap"), ("create a%b/", "exists"), ("update b --max-bytes 1KiB", "does not exist")]
    {
        assert_failure(&try_command(&cluster, 0, &format!("namespace {arguments}")).await, 3, expected_text);
    }
    read_json("delete a%b/").await;
    assert_eq!(read_output(&cluster, 0, "namespace list --json").await, "");
}

#[tokio::test]
async fn namespace_gets_only_a_known_site_and_keeps_its_groups_when_it_is_deleted() {
    let cluster = start_cluster(1).await;
    for arguments in ["group create chat/lobby", "namespace create games/ --site default", "group create games/1"] {
        read_output(&cluster, 0, arguments).await;
    }
    let namespace = read_output(&cluster, 0, "namespace update games/ --group-levels 1 --json").await;
    assert_eq!(serde_json::from_str::<Value>(&namespace).unwrap()["site"], "default");
    for (arguments, expected_text) in [
        ("chat/ --site default", "a group has it"),
        ("news/ --site mars", "has no storage node"),
        ("games/eu/ --site default", "overlap"),
        ("* --site default", "must not be empty or start with"),
    ] {
        assert_failure(&try_command(&cluster, 0, &format!("namespace create {arguments}")).await, 3, expected_text);
    }
    for arguments in ["delete games/", "create games/ --site default", "delete games/"] {
        read_output(&cluster, 0, &format!("namespace {arguments}")).await;
        assert!(read_output(&cluster, 0, "group list --prefix games/").await.contains("games/1"));
        assert_failure(&try_command(&cluster, 0, "group create games/1").await, 3, "exists");
    }
}
