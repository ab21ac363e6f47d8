//! Settings, history, compact groups, conditional changes, receipts and lists, through HTTP and the commands.

use crate::{
    commands::{get_stdout, run_json, run_on_node},
    support::{HttpClient, assert_failure, assert_refused, await_in_time, create_command, start_cluster},
};
use serde_json::{Value, json};
use std::{fs, process::Stdio};
use tokio::io::{AsyncBufReadExt, BufReader};

fn list_fields(items: &[Value], name: &str) -> Value {
    items.iter().map(|item| item[name].clone()).collect()
}

#[tokio::test]
async fn http_changes_settings_and_reads_history_receipts_and_lists() {
    let cluster = start_cluster(1).await;
    let (http, peer_id) = (HttpClient::new(&cluster, 0), cluster.get_peer_id(0).await.unwrap());
    http.call_ok("PUT /v1/groups/room", json!({"members": [peer_id], "max_bytes": 9999}).to_string()).await;
    http.call_ok("PATCH /v1/groups/room", r#"{"max_bytes": null, "history_ms": 60000}"#).await;
    assert_refused(&http.call("PATCH /v1/groups/room", r#"{"compact": true}"#).await.1, "invalid_request");
    let group = http.call_ok("GET /v1/groups/room", "").await;
    assert_eq!(json!([group["max_bytes"], group["history_ms"]]), json!([null, 60000]));

    let start_ms = listcast_node::read_unix_time_ms();
    http.call_ok("POST /v1/groups/room/messages?expected_sequence=1", "hi").await;
    let (status, conflict) = http.call("POST /v1/groups/room/messages?expected_sequence=1", "").await;
    assert_eq!((status, &conflict["last_sequence"]), (409, &json!(1)));
    let messages = &http.call_ok("GET /v1/groups/room/messages?after=0&limit=5", "").await["messages"];
    let saved_at_ms = messages[0]["saved_at_ms"].as_u64().unwrap();
    assert!((start_ms..=listcast_node::read_unix_time_ms()).contains(&saved_at_ms));
    assert_eq!(*messages, json!([{"sequence": 1, "sender": peer_id, "payload": "aGk=", "saved_at_ms": saved_at_ms}]));
    assert_eq!(http.call_ok("GET /v1/groups/room/receipts/1?wait_ms=1", "").await["pending"], json!([peer_id]));
    assert_refused(&http.call("GET /v1/groups/room/receipts/first", "").await.1, "invalid_request");
    assert_eq!(http.call_ok("GET /v1/groups?member=self&sort=backlog", "").await["groups"][0]["name"], "room");
    assert_eq!(http.call_ok("POST /v1/groups/room/purge", "").await, json!({"last_sequence": 1}));
    assert_eq!(http.call_ok("GET /v1/groups/room", "").await["retained_bytes"], 0);

    http.call_ok("PUT /v1/groups/presence", r#"{"compact": true}"#).await;
    http.call_ok("POST /v1/groups/presence/messages?key=a%2Fb", "hi").await;
    assert_eq!(http.call_ok("GET /v1/groups/presence/state", "").await["entries"][0]["key"], "a/b");
}

#[tokio::test]
async fn operator_acts_as_an_admin_of_any_group() {
    let cluster = start_cluster(1).await;
    let (http, operator) = (HttpClient::new(&cluster, 0), HttpClient::with_token_file(&cluster, 0, "operator.token"));
    let absent_admins = json!({"admins": ["ab".repeat(16)]}).to_string();
    http.call_ok("PUT /v1/groups/room", "").await;
    http.call_ok("PUT /v1/groups/room/admins", absent_admins).await;
    assert_refused(&http.call("POST /v1/groups/room/purge", "").await.1, "forbidden");
    operator.call_ok("POST /v1/groups/room/purge", "").await;

    run_json(&cluster, &["group", "update", "room", "--retention", "2 days", "--max-bytes", "1MiB"]).await;
    let group = http.call_ok("GET /v1/groups/room", "").await;
    assert_eq!(json!([group["retention_ms"], group["max_bytes"]]), json!([172_800_000, 1 << 20]));
    assert_failure(&run_on_node(&cluster, &["group", "delete", "room"]).await, 3, "forbidden");
    run_json(&cluster, &["group", "admins", "room", "--admin", "self", "--operator"]).await;
    run_json(&cluster, &["group", "delete", "room"]).await;
}

#[tokio::test]
async fn commands_create_on_join_page_backward_count_unread_and_delete_a_message() {
    let cluster = start_cluster(1).await;
    run_json(&cluster, &["group", "join", "room", "--create", "--public", "--history", "1h"]).await;
    assert_eq!(run_json(&cluster, &["group", "show", "room"]).await[0]["public"], true);
    for _ in 0..4 {
        run_json(&cluster, &["send", "room", "text"]).await;
    }
    run_json(&cluster, &["group", "delete-message", "room", "4"]).await;
    let history = run_json(&cluster, &["group", "history", "room", "--before", "latest", "--limit", "2"]).await;
    assert_eq!(
        [list_fields(&history, "sequence"), list_fields(&history, "deleted")],
        [json!([3, 4]), json!([null, true])]
    );
    let history = run_json(&cluster, &["group", "history", "room", "--before", "3"]).await;
    assert_eq!(list_fields(&history, "sequence"), json!([1, 2]));
    let counts = run_json(&cluster, &["group", "unread", "absent", "--cursor", "room=1"]).await;
    assert_eq!(list_fields(&counts, "unread_count"), json!([0, 2]));
    assert_eq!(list_fields(&counts, "error"), json!(["group_not_found", null]));
}

#[tokio::test]
async fn state_omits_the_key_of_a_deleted_value() {
    let cluster = start_cluster(1).await;
    run_json(&cluster, &["group", "create", "presence", "--compact"]).await;
    run_json(&cluster, &["send", "presence", "online", "--key", "alice"]).await;
    run_json(&cluster, &["send", "presence", "away", "--key", "bob"]).await;
    run_json(&cluster, &["group", "delete-message", "presence", "1"]).await;
    let peer_id = cluster.get_peer_id(0).await.unwrap();
    let text = get_stdout(run_on_node(&cluster, &["group", "state", "presence"]).await);
    assert_eq!(text, format!("\"presence\" 2 key \"bob\" from {peer_id}: away\n"));
}

#[tokio::test]
async fn commands_read_history_state_receipts_and_lists() {
    let cluster = start_cluster(1).await;
    run_json(&cluster, &["group", "create", "presence", "--compact", "--member", "self"]).await;
    for key in ["b", "a", "b"] {
        run_json(&cluster, &["send", "presence", "online", "--key", key]).await;
    }
    assert_eq!(list_fields(&run_json(&cluster, &["group", "state", "presence"]).await, "key"), json!(["a", "b"]));
    let history = run_json(&cluster, &["group", "history", "presence", "--after", "1", "--limit", "1"]).await;
    assert_eq!(list_fields(&history, "sequence"), json!([2]));
    assert_eq!(
        list_fields(&run_json(&cluster, &["group", "list", "--prefix", "p"]).await, "name"),
        json!(["presence"])
    );
    let arguments = ["group", "receipts", "presence", "3", "--wait", "1ms"];
    assert_failure(&run_on_node(&cluster, &arguments).await, 1, "1 peers are still pending");
    run_json(&cluster, &["listen", "--count", "2"]).await;
    assert_eq!(run_json(&cluster, &arguments).await[0]["acknowledged_count"], 1);
}

#[tokio::test]
async fn tail_follows_a_group_and_leaves_its_messages_to_the_subscriber() {
    let cluster = start_cluster(1).await;
    run_json(&cluster, &["group", "create", "room", "--member", "self"]).await;
    let mut command = create_command(&["tail", "room", "--data-dir"]);
    let mut process = command.arg(cluster.get_data_directory(0)).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    for text in ["first", "second"] {
        run_json(&cluster, &["send", "room", text]).await;
        assert!(await_in_time(lines.next_line()).await.unwrap().unwrap().ends_with(text));
    }
    let events = run_json(&cluster, &["listen", "--count", "2"]).await;
    assert_eq!(list_fields(&events, "type"), json!(["joined", "message", "message"]));
    drop(lines);
    assert!(await_in_time(process.wait()).await.unwrap().success());
}

#[tokio::test]
async fn tail_logs_the_removal_that_it_misses_in_a_compact_group() {
    let cluster = start_cluster(1).await;
    run_json(&cluster, &["group", "create", "presence", "--compact"]).await;
    for (key, text) in [("a", "online"), ("b", ""), ("c", "online")] {
        run_json(&cluster, &["send", "presence", text, "--key", key]).await;
    }
    let output = run_on_node(&cluster, &["tail", "presence", "--after", "0", "--count", "2"]).await;
    assert!(String::from_utf8(output.stderr).unwrap().contains("sequences 2 to 2 are no longer stored"));
}

#[tokio::test]
async fn sync_makes_the_members_equal_to_a_file() {
    let cluster = start_cluster(1).await;
    let path = cluster.directory().join("members.txt");
    let sync_members = async |text: String| {
        fs::write(&path, text).unwrap();
        let result = run_json(&cluster, &["group", "sync", "room", path.to_str().unwrap()]).await.remove(0);
        json!([result["added_count"], result["removed_count"]])
    };
    let list_peers = |range: std::ops::Range<u32>| Vec::from_iter(range.map(|index| format!("{index:032x}")));
    run_json(&cluster, &["group", "create", "room", "--member", "self"]).await;
    run_json(&cluster, &["send", "room", "owed"]).await;
    assert_eq!(sync_members(list_peers(0..2000).join("\n")).await, json!([2000, 1]));
    assert_eq!(sync_members(list_peers(1500..2100).join("\n")).await, json!([100, 1500]));
    assert_eq!(
        list_fields(&run_json(&cluster, &["group", "members", "room"]).await, "peer_id"),
        json!(list_peers(1500..2100))
    );
    let listing = get_stdout(run_on_node(&cluster, &["group", "members", "room"]).await);
    assert!(listing.contains(&format!("# former member {}", cluster.get_peer_id(0).await.unwrap())));
    assert_eq!(sync_members(listing).await, json!([0, 0]));
}
