//! `init`, and nodes that are started wrongly.

use crate::support::{
    HttpClient, assert_failure, await_in_time, create_command, run_command, start_cluster, wait_until,
};
use listcast_local_cluster::LocalCluster;
use listcast_node::{Event, Node, NodeError, NodeOptions};
use serde_json::Value;
use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Stdio};
use tokio::{net::UnixDatagram, process::Command};

/// Returns a command for a node that joins `cluster`. Options override these environment variables.
fn create_node_command(cluster: &LocalCluster, data_directory: &Path, arguments: &[&str]) -> Command {
    let mut command = create_command(&[&["node"], arguments].concat());
    command.env("LISTCAST_DATA_DIR", data_directory).env("LISTCAST_SECRET_FILE", cluster.get_secret_file());
    command.env("LISTCAST_LISTEN", "127.0.0.1:0").stderr(Stdio::piped());
    command.env("LISTCAST_SEED", cluster.get_node(0).unwrap().listen_address.to_string());
    command
}

async fn read_status(data_directory: &Path) -> Value {
    let output = run_command(create_command(&["status", "--json", "--data-dir"]).arg(data_directory)).await;
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

#[tokio::test]
async fn init_runs_once_and_node_never_creates_a_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let run = async |arguments: &[&str]| {
        let mut command = create_command(arguments);
        run_command(command.args(["--secret-file", "secret"]).current_dir(directory.path())).await
    };
    assert_failure(&run(&["init", "--data-dir", "a", "--write-quorum", "6"]).await, 1, "--write-quorum");
    assert_failure(&run(&["init", "--data-dir", "a", "--retention", "5"]).await, 2, "--retention");
    assert!(run(&["init", "--data-dir", "a", "--replicas", "3", "--retention", "5s"]).await.status.success());
    for file in ["secret", "a/identity.key", "a/monitor.token", "a/api.token", "a/operator.token"] {
        let mode = fs::metadata(directory.path().join(file)).unwrap().permissions().mode() & 0o777;
        assert_eq!(mode, if file.ends_with("api.token") { 0o640 } else { 0o600 }, "{file}");
    }
    let identity = fs::read(directory.path().join("a/identity.key")).unwrap();
    let repeated = run(&["init", "--data-dir", "a", "--replicas", "3", "--retention", "5s"]).await;
    assert!(repeated.status.success() && String::from_utf8_lossy(&repeated.stdout).contains("nothing has changed"));
    assert_eq!(fs::read(directory.path().join("a/identity.key")).unwrap(), identity);
    assert_failure(&run(&["init", "--data-dir", "a"]).await, 1, "already initialized");
    assert_failure(&run(&["node", "--data-dir", "b", "--listen", "127.0.0.1:0"]).await, 1, "--seed");
}

#[tokio::test]
async fn init_succeeds_only_if_the_directory_then_belongs_to_a_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let run_init = async || {
        let mut command = create_command(&["init", "--data-dir=data", "--secret-file=secret"]);
        run_command(command.current_dir(directory.path())).await
    };
    // The first `init` fails, and then gets the files with which a later interruption would leave it.
    let cluster_id_file = directory.path().join("data/cluster.id");
    let obstacle = directory.path().join("data/operator.token");
    fs::create_dir_all(&obstacle).unwrap();
    assert_failure(&run_init().await, 1, "operator.token");
    fs::remove_dir(obstacle).unwrap();
    listcast_node::load_peer_id(&directory.path().join("data")).unwrap();
    fs::create_dir(directory.path().join("data/controller")).unwrap();
    assert!(String::from_utf8_lossy(&run_init().await.stdout).contains("created cluster"));

    fs::remove_file(cluster_id_file).unwrap();
    fs::remove_dir_all(directory.path().join("data/controller")).unwrap();
    assert_failure(&run_init().await, 1, "belongs to no cluster");
}

#[tokio::test]
async fn init_creates_no_cluster_beside_that_of_a_seed() {
    let cluster = start_cluster(1).await;
    let data_directory = cluster.directory().join("new");
    let mut command = create_command(&["init", "--seed", &cluster.get_node(0).unwrap().listen_address.to_string()]);
    command.arg("--data-dir").arg(&data_directory).arg("--secret-file").arg(cluster.get_secret_file());
    assert_failure(&run_command(&mut command).await, 3, "already belongs to a cluster");
    assert!(!data_directory.exists());
}

#[tokio::test]
async fn sigterm_ends_a_start_that_waits_for_the_disk() {
    let directory = tempfile::tempdir().unwrap();
    let secret_file = directory.path().join("secret");
    assert!(run_command(Command::new("mkfifo").arg(&secret_file)).await.status.success());
    let mut command = create_command(&["node", "--data-dir=data", "--secret-file=secret", "--listen=127.0.0.1:0"]);
    let mut process = command.current_dir(directory.path()).spawn().unwrap();
    // This returns once the node has opened the file, whose read then blocks.
    let open_file = tokio::task::spawn_blocking(move || fs::File::options().write(true).open(secret_file));
    let _writer = await_in_time(open_file).await.unwrap().unwrap();
    run_command(Command::new("sh").args(["-c", "kill $0", &process.id().unwrap().to_string()])).await;
    assert!(await_in_time(process.wait()).await.unwrap().success());
}

#[tokio::test]
async fn directory_or_port_in_use_is_named() {
    let cluster = start_cluster(1).await;
    let http = HttpClient::new(&cluster, 0);
    let output = run_command(&mut create_node_command(&cluster, &cluster.get_data_directory(0), &[])).await;
    assert_failure(&output, 1, "in use by another node");
    for (option, address) in [("--listen", http.node.listen_address), ("--api", http.node.api_address)] {
        let mut command =
            create_node_command(&cluster, &cluster.directory().join("new"), &[option, &address.to_string()]);
        let output = run_command(command.env("LISTCAST_API", "127.0.0.1:0")).await;
        assert_failure(&output, 1, &format!("{address}: Address already in use"));
    }
    assert_eq!(read_status(&cluster.get_data_directory(0)).await["is_ready"], true);
}

#[tokio::test]
async fn service_manager_is_notified_once_the_api_is_served() {
    let cluster = start_cluster(1).await;
    let (data_directory, socket_path) = (cluster.directory().join("new"), cluster.directory().join("notify"));
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    let mut command = create_node_command(&cluster, &data_directory, &[]);
    cluster.kill_node(0).await.unwrap();
    let _node = command.env("NOTIFY_SOCKET", socket_path).stderr(Stdio::null()).spawn().unwrap();
    let mut buffer = [0; 64];
    let length = await_in_time(socket.recv(&mut buffer)).await.unwrap();
    assert_eq!(&buffer[..length], b"READY=1\n");
    assert_eq!(read_status(&data_directory).await["is_ready"], false);
}

#[tokio::test]
async fn secret_admits_with_a_trailing_newline_and_not_with_other_content() {
    let cluster = start_cluster(1).await;
    let secret = fs::read_to_string(cluster.get_secret_file()).unwrap();
    let start_node = |name: &str, secret: String| {
        let (directory, secret_file) =
            (cluster.directory().join(name), cluster.directory().join(name).with_extension("secret"));
        fs::write(&secret_file, secret).unwrap();
        let mut command = create_node_command(&cluster, &directory, &["--no-storage"]);
        (command.env("LISTCAST_SECRET_FILE", secret_file).stderr(Stdio::null()).spawn().unwrap(), directory)
    };
    let (_outsider, outsider_directory) = start_node("outsider", "0".repeat(64));
    let (_insider, insider_directory) = start_node("insider", format!("{}\r\n", secret.trim()));
    wait_until(async || read_status(&insider_directory).await["is_ready"] == true).await;
    wait_until(async || {
        read_status(&outsider_directory).await["not_ready_reason"].as_str().is_some_and(|text| text.contains("secret"))
    })
    .await;
    let mut send = create_command(&["send", "room", "a", "--timeout", "500ms", "--data-dir"]);
    assert_failure(&run_command(send.arg(&outsider_directory)).await, 3, "unavailable");
    assert_eq!(cluster.get_json(0, "/v1/cluster").await.unwrap()["live_peer_count"], 2);
}

#[tokio::test]
async fn directory_of_another_cluster_is_refused() {
    let (cluster, other_cluster) = tokio::join!(start_cluster(1), start_cluster(2));
    other_cluster.kill_node(0).await.unwrap();
    other_cluster.kill_node(1).await.unwrap();
    for index in 0..2 {
        let log_file = other_cluster.get_log_file(index);
        let mut command = create_node_command(&cluster, &other_cluster.get_data_directory(index), &[]);
        let mut node = command.stderr(fs::File::create(&log_file).unwrap()).spawn().unwrap();
        wait_until(async || fs::read_to_string(&log_file).unwrap().contains("belongs to another cluster")).await;
        node.kill().await.unwrap();
    }
    assert_eq!(cluster.get_json(0, "/v1/cluster").await.unwrap()["live_peer_count"], 1);
}

async fn start_embedded_node(cluster: &LocalCluster, directory: &Path) -> (Node, listcast_api::ApiServer) {
    let mut options = NodeOptions::new(directory, cluster.get_secret_file(), "127.0.0.1:0".parse().unwrap());
    (options.seeds, options.is_storage) = (vec![cluster.get_node(0).unwrap().listen_address.to_string()], false);
    let node = Node::start(options).await.unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = listcast_api::ApiServer::start(listener, node.clone()).unwrap();
    (node, server)
}

#[tokio::test]
async fn commands_reach_an_embedded_node_that_serves_the_api() {
    let cluster = start_cluster(1).await;
    let directory = cluster.directory().join("embedded");
    let (node, server) = start_embedded_node(&cluster, &directory).await;
    wait_until(async || read_status(&directory).await["is_ready"] == true).await;
    node.create_group(&"room".parse().unwrap(), vec![node.peer_id()], false).await.unwrap();
    let mut subscription = node.subscribe(Default::default()).await.unwrap();
    assert_eq!(read_status(&directory).await["has_subscriber"], true);
    let credentials = listcast_client::ClientOptions::from_data_directory(&directory).load_credentials().unwrap();
    let request =
        reqwest::Client::builder().no_proxy().build().unwrap().get(format!("http://{}/metrics", credentials.address));
    let metrics = request.bearer_auth(credentials.token).send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("\nlistcast_ready 1\n"), "{metrics}");
    for arguments in [&["secret", "reload"][..], &["send", "room", "hi"]] {
        let output = run_command(create_command(arguments).arg("--data-dir").arg(&directory)).await;
        assert!(output.status.success(), "{output:?}");
    }
    assert!(matches!(await_in_time(subscription.recv()).await, Ok(Event::Joined { .. })));
    assert!(matches!(await_in_time(subscription.recv()).await, Ok(Event::Message { payload, .. }) if payload == "hi"));
    await_in_time(server.shutdown()).await.unwrap();
}

#[tokio::test]
async fn shutdown_of_the_api_server_reports_an_unsaved_ack() {
    let cluster = start_cluster(1).await;
    let (node, server) = start_embedded_node(&cluster, &cluster.directory().join("embedded")).await;
    await_in_time(node.wait_until_ready()).await.unwrap();
    let group = "room".parse().unwrap();
    node.create_group(&group, vec![node.peer_id()], false).await.unwrap();
    node.ack(&group, 100);
    assert!(matches!(await_in_time(server.shutdown()).await, Err(NodeError::UnsavedAcks)));
}
