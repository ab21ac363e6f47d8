//! The commands that talk to a node, `cluster up` and `demo`.

use crate::support::{assert_failure, await_in_time, create_command, create_options, run_command, start_cluster};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::{Value, json};
use std::{
    fs,
    path::Path,
    process::{Output, Stdio},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, Command},
};

pub async fn run_on_node(cluster: &LocalCluster, arguments: &[&str]) -> Output {
    run_command(create_command(arguments).env("LISTCAST_DATA_DIR", cluster.get_data_directory(0))).await
}

#[track_caller]
pub fn get_stdout(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub async fn run_json(cluster: &LocalCluster, arguments: &[&str]) -> Vec<Value> {
    let stdout = get_stdout(run_on_node(cluster, &[arguments, &["--json"]].concat()).await);
    stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn commands_create_send_and_listen() {
    let cluster = start_cluster(1).await;
    let path = cluster.directory().join("input.txt");
    let file = path.to_str().unwrap();
    fs::write(file, format!("\u{feff}{}\r\n\r\nself\r\n", "AB".repeat(16))).unwrap();
    run_json(&cluster, &["group", "create", "room", "--members-file", file]).await;
    assert_eq!(run_json(&cluster, &["group", "show", "room"]).await[0]["member_count"], 2);
    assert_eq!(run_json(&cluster, &["group", "members", "room"]).await.len(), 2);
    let utf16: Vec<u8> = "\u{feff}self\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    for contents in [&utf16[..], b"self,Zo\xeb\r\n"] {
        fs::write(file, contents).unwrap();
        assert_eq!(run_json(&cluster, &["group", "sync", "room", file]).await[0]["member_count"], 1);
    }

    assert_eq!(run_json(&cluster, &["send", "room", "\u{1b}[2J"]).await, [json!({"sequence": 1})]);
    fs::write(file, "a\r\nb").unwrap();
    assert_eq!(run_json(&cluster, &["send", "room", "--lines", "--file", file]).await.len(), 2);
    let text = get_stdout(run_on_node(&cluster, &["listen", "--count", "1"]).await);
    assert!(text.ends_with(": \\u{1b}[2J\n"), "{text:?}");
    let events = run_json(&cluster, &["listen", "room", "--count", "2"]).await;
    assert_eq!(events.iter().map(|event| &event["payload"]).collect::<Vec<_>>(), ["YQ==", "Yg=="]);

    assert_eq!(run_json(&cluster, &["group", "leave", "room"]).await, [json!({"last_sequence": 3})]);
    assert_eq!(run_json(&cluster, &["group", "join", "room"]).await, [json!({"first_sequence": 4})]);
    run_json(&cluster, &["group", "delete", "room"]).await;
    assert_eq!(run_json(&cluster, &["status"]).await[0]["cluster"]["unavailable_shard_count"], 0);
}

#[tokio::test]
async fn exit_code_tells_refused_from_unknown() {
    let cluster = start_cluster(1).await;
    run_json(&cluster, &["group", "create", "room"]).await;
    assert_failure(&run_on_node(&cluster, &["send", "absent", "a"]).await, 3, "group_not_found");
    assert_failure(&run_on_node(&cluster, &["send", "room", &"x".repeat(4097)]).await, 3, "payload_too_large");
    assert_failure(&run_on_node(&cluster, &["send", "", "a"]).await, 2, "1 to 255 bytes");
    let api = cluster.get_node(0).unwrap().api_address.to_string();
    assert_failure(&run_on_node(&cluster, &["status", "--api", &api, "--token", "wrong"]).await, 3, "unauthorized");

    // The command has been answered once, so it writes its second line to a node that is connected but paused.
    let mut command = create_command(&["send", "room", "--lines", "--timeout", "5s"]);
    command.env("LISTCAST_DATA_DIR", cluster.get_data_directory(0));
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut input, mut lines) =
        (process.stdin.take().unwrap(), BufReader::new(process.stdout.take().unwrap()).lines());
    input.write_all(b"first\n").await.unwrap();
    assert_eq!(await_in_time(lines.next_line()).await.unwrap().unwrap(), "saved in \"room\" as sequence 1");
    cluster.pause_node(0).unwrap();
    input.write_all(b"second\n").await.unwrap();
    drop(input);
    assert_failure(
        &await_in_time(process.wait_with_output()).await.unwrap(),
        4,
        "outcome unknown (unavailable): line 2",
    );

    cluster.kill_node(0).await.unwrap();
    assert_failure(&run_on_node(&cluster, &["send", "room", "a"]).await, 3, "cannot connect");
}

#[tokio::test]
async fn trace_shows_each_remote_member_once() {
    let cluster = start_cluster(3).await;
    let members =
        [cluster.get_peer_id(1).await.unwrap().to_string(), cluster.get_peer_id(2).await.unwrap().to_string()];
    run_json(&cluster, &["group", "create", "room", "--member", &members.join(",")]).await;
    let text = get_stdout(run_on_node(&cluster, &["trace", "room"]).await);
    assert!(members.iter().all(|member| text.matches(member).count() == 1), "{text}");
    assert_eq!(text.matches("no subscriber").count(), 2, "{text}");
    assert_eq!(cluster.get_json(0, "/v1/groups/room/trace").await.unwrap()["missing"], json!([]));
    let unknown_peer = "ab".repeat(16);
    run_json(&cluster, &["group", "join", "room", "--peer", &unknown_peer]).await;
    let text = get_stdout(run_on_node(&cluster, &["trace", "room"]).await);
    assert!(text.ends_with(&format!("{unknown_peer}, which is down or unknown\n")), "{text}");
    assert_failure(&run_on_node(&cluster, &["trace", "absent"]).await, 3, "group_not_found");
}

/// Starts `cluster up` in `directory`, and returns its process and its nodes.
async fn start_cluster_up(directory: &Path, arguments: &[&str]) -> (Child, Vec<Value>) {
    let mut command = create_command(&["cluster", "up", "--json", "--dir"]);
    let mut process = command.arg(directory).args(arguments).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    let cluster: Value = serde_json::from_str(&await_in_time(lines.next_line()).await.unwrap().unwrap()).unwrap();
    (process, cluster["nodes"].as_array().unwrap().clone())
}

#[tokio::test]
async fn cluster_up_owns_its_directory_and_restarts_all_of_its_nodes() {
    let directory = tempfile::tempdir().unwrap();
    let (mut process, nodes) = start_cluster_up(directory.path(), &["--nodes", "2"]).await;
    let second_output = run_command(create_command(&["cluster", "up", "--dir"]).arg(directory.path())).await;
    assert_failure(&second_output, 1, "already running");
    let data_directory = nodes[0]["data_directory"].as_str().unwrap();
    get_stdout(run_command(&mut create_command(&["group", "create", "room", "--data-dir", data_directory])).await);

    let process_id = process.id().unwrap().to_string();
    get_stdout(run_command(Command::new("sh").args(["-c", "kill $0", &process_id])).await);
    assert!(await_in_time(process.wait()).await.unwrap().success());
    let (_process, restarted_nodes) = start_cluster_up(directory.path(), &[]).await;
    let list_peer_ids = |nodes: &[Value]| Vec::from_iter(nodes.iter().map(|node| node["peer_id"].clone()));
    assert_eq!(list_peer_ids(&restarted_nodes), list_peer_ids(&nodes));
    get_stdout(run_command(&mut create_command(&["group", "show", "room", "--data-dir", data_directory])).await);
}

#[tokio::test]
async fn cluster_up_reports_each_node_that_exits() {
    let mut command = create_command(&["cluster", "up", "--json", "--nodes", "2"]);
    let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    let cluster: Value = serde_json::from_str(&await_in_time(lines.next_line()).await.unwrap().unwrap()).unwrap();
    let mut error_lines = BufReader::new(process.stderr.take().unwrap()).lines();
    for index in [1, 0] {
        let process_id = cluster["nodes"][index]["process_id"].to_string();
        get_stdout(run_command(Command::new("sh").args(["-c", "kill -KILL $0", &process_id])).await);
        let line = await_in_time(error_lines.next_line()).await.unwrap().unwrap();
        assert!(line.starts_with(&format!("node {index} has exited (signal: 9")), "{line}");
    }
    get_stdout(run_command(Command::new("sh").args(["-c", "kill $0", &process.id().unwrap().to_string()])).await);
    assert!(await_in_time(process.wait()).await.unwrap().success());
}

#[tokio::test]
async fn cluster_up_rejoins_a_first_node_whose_directory_is_gone() {
    let directory = tempfile::tempdir().unwrap();
    let (mut process, _) = start_cluster_up(directory.path(), &[]).await;
    get_stdout(run_command(Command::new("sh").args(["-c", "kill $0", &process.id().unwrap().to_string()])).await);
    assert!(await_in_time(process.wait()).await.unwrap().success());
    let cluster_id_file = directory.path().join("node-0/cluster.id");
    let cluster_id = fs::read(&cluster_id_file).unwrap();
    fs::remove_dir_all(directory.path().join("node-0")).unwrap();
    let (_process, nodes) = start_cluster_up(directory.path(), &[]).await;
    assert_eq!((nodes.len(), fs::read(cluster_id_file).unwrap()), (5, cluster_id));
}

#[tokio::test]
async fn cluster_up_restarts_without_a_revoked_node_and_beside_a_further_peer() {
    let directory = tempfile::tempdir().unwrap();
    let (mut process, nodes) = start_cluster_up(directory.path(), &[]).await;
    let get_field = |index: usize, name: &str| nodes[index][name].as_str().unwrap();
    let options = LocalClusterOptions {
        should_create: false,
        secret_file: Some(directory.path().join("secret")),
        seeds: vec![get_field(1, "listen").into()],
        node_arguments: vec!["--no-storage".into()],
        ..create_options(1)
    };
    let _further_peer = LocalCluster::launch(options).await.unwrap();
    let arguments = ["peer", "revoke", get_field(0, "peer_id"), "--data-dir", get_field(1, "data_directory")];
    get_stdout(run_command(&mut create_command(&arguments)).await);
    get_stdout(run_command(Command::new("sh").args(["-c", "kill $0", &process.id().unwrap().to_string()])).await);
    assert!(await_in_time(process.wait()).await.unwrap().success());
    assert_eq!(start_cluster_up(directory.path(), &[]).await.1.len(), 4);
}

#[tokio::test]
async fn cluster_up_chooses_no_ephemeral_api_port() {
    let directory = tempfile::tempdir().unwrap();
    let (_process, nodes) = start_cluster_up(directory.path(), &["--nodes", "2"]).await;
    for node in nodes {
        let address: std::net::SocketAddr = node["api"].as_str().unwrap().parse().unwrap();
        assert!(address.port() < 32_768, "another socket can get {address} before the restart");
    }
}

#[tokio::test]
async fn demo_passes_its_check() {
    let stdout = get_stdout(run_command(&mut create_command(&["demo", "--json"])).await);
    let report: Value = serde_json::from_str(&stdout).unwrap();
    assert_eq!((&report["acknowledged_count"], &report["delivery_count"]), (&json!(1200), &json!(7200)), "{report}");
}

#[tokio::test]
async fn listen_acknowledges_only_what_has_left_the_pipe() {
    let cluster = start_cluster(1).await;
    let path = cluster.directory().join("lines.txt");
    fs::write(&path, "line\n".repeat(200)).unwrap();
    run_json(&cluster, &["group", "create", "room", "--member", "self"]).await;
    run_json(&cluster, &["send", "room", "--lines", "--file", path.to_str().unwrap()]).await;

    let mut command = create_command(&["listen", "--data-dir"]);
    let mut process = command.arg(cluster.get_data_directory(0)).stdout(Stdio::piped()).spawn().unwrap();
    // Without read-ahead, the reader takes exactly the join and three messages.
    let mut lines = BufReader::with_capacity(1, process.stdout.take().unwrap()).lines();
    for _ in 0..4 {
        await_in_time(lines.next_line()).await.unwrap().unwrap();
    }
    drop(lines);
    assert!(await_in_time(process.wait()).await.unwrap().success());
    assert_eq!(run_json(&cluster, &["group", "members", "room"]).await[0]["cursor"], 3);
}

#[tokio::test]
async fn send_lines_keeps_the_order_and_stops_at_an_oversized_line() {
    let cluster = start_cluster(1).await;
    let path = cluster.directory().join("lines.txt");
    let numbers: String = (1..=2000).map(|number| format!("{number}\n")).collect();
    fs::write(&path, format!("{numbers}{}\n{numbers}", "x".repeat(4097))).unwrap();
    run_json(&cluster, &["group", "create", "room", "--member", "self"]).await;
    let output = run_on_node(&cluster, &["send", "room", "--lines", "--file", path.to_str().unwrap()]).await;
    assert_failure(&output, 4, "(payload_too_large): line 2001");
    assert_failure(&output, 4, "lines 1 to 2000 are saved");
    assert_eq!(run_json(&cluster, &["group", "show", "room"]).await[0]["last_sequence"], 2000);
    let text = get_stdout(run_on_node(&cluster, &["listen", "--count", "2000"]).await);
    assert!(text.lines().filter_map(|line| Some(line.split_once(": ")?.1)).eq(numbers.lines()));
}
