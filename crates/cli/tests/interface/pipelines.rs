//! `listen`, `send --lines` and `group sync` with slow readers, signals and partial failures.

use crate::commands::{get_stdout, run_json, run_on_node};
use crate::support::{
    assert_failure, await_in_time, create_command, create_options, run_command, start_cluster, wait_until,
};
use listcast_local_cluster::LocalCluster;
use serde_json::Value;
use std::{fs, os::fd::OwnedFd, os::unix::net::UnixStream, process::Stdio, time::Duration};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    process::{Child, Command},
};

fn create_node_command(cluster: &LocalCluster, arguments: &[&str]) -> Command {
    let mut command = create_command(arguments);
    command.env("LISTCAST_DATA_DIR", cluster.get_data_directory(0)).stdout(Stdio::piped());
    command
}

fn write_input(cluster: &LocalCluster, text: &str) -> String {
    let path = cluster.directory().join("input.txt");
    fs::write(&path, text).unwrap();
    path.to_str().unwrap().to_owned()
}

async fn create_backlog(cluster: &LocalCluster, message_count: usize, payload_bytes: usize) {
    let file = write_input(cluster, &("x".repeat(payload_bytes) + "\n").repeat(message_count));
    run_json(cluster, &["group", "create", "room", "--member", "self"]).await;
    run_json(cluster, &["send", "room", "--lines", "--file", &file]).await;
}

async fn get_cursor(cluster: &LocalCluster) -> Value {
    cluster.get_json(0, "/v1/groups/room/members").await.unwrap()["members"][0]["cursor"].clone()
}

async fn terminate_process(process: &Child) {
    get_stdout(run_command(Command::new("sh").args(["-c", "kill $0", &process.id().unwrap().to_string()])).await);
}

#[tokio::test]
async fn listen_acknowledges_read_lines_while_its_pipe_is_full() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 300, 4000).await;
    let mut process = create_node_command(&cluster, &["listen"]).spawn().unwrap();
    let mut lines = BufReader::with_capacity(1, process.stdout.take().unwrap()).lines();
    await_in_time(lines.next_line()).await.unwrap().unwrap();
    for sequence in 1..=3 {
        await_in_time(lines.next_line()).await.unwrap().unwrap();
        wait_until(async || get_cursor(&cluster).await == sequence).await;
    }
}

#[tokio::test]
async fn listen_completes_and_acknowledges_its_lines_at_sigterm() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 600, 4096).await;
    let mut process = create_node_command(&cluster, &["listen", "--json"]).spawn().unwrap();
    let (mut stdout, mut text) = (BufReader::new(process.stdout.take().unwrap()), String::new());
    for _ in 0..3 {
        await_in_time(stdout.read_line(&mut text)).await.unwrap();
    }
    terminate_process(&process).await;
    await_in_time(stdout.read_to_string(&mut text)).await.unwrap();
    assert!(await_in_time(process.wait()).await.unwrap().success());
    let last_event: Value = serde_json::from_str(text.lines().last().unwrap()).expect("the last line is complete");
    assert_eq!(get_cursor(&cluster).await, last_event["sequence"]);
}

#[tokio::test]
async fn shared_listen_prints_little_ahead_of_its_reader() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 300, 1).await;
    let mut process = create_node_command(&cluster, &["listen", "--shared"]).spawn().unwrap();
    let (mut stdout, mut text) = (BufReader::with_capacity(1, process.stdout.take().unwrap()), String::new());
    for _ in 0..2 {
        await_in_time(stdout.read_line(&mut text)).await.unwrap();
    }
    wait_until(async || get_cursor(&cluster).await == 1).await;
    process.kill().await.unwrap();
    await_in_time(stdout.read_to_string(&mut text)).await.unwrap();
    assert!(text.lines().count() <= 5, "{text}");
}

#[tokio::test]
async fn send_lines_waits_for_the_reader_of_its_output() {
    let cluster = start_cluster(1).await;
    let file = write_input(&cluster, &"x\n".repeat(10_000));
    run_json(&cluster, &["group", "create", "room"]).await;
    let arguments = ["send", "room", "--lines", "--file", &file, "--timeout", "3s"];
    let process = create_node_command(&cluster, &arguments).spawn().unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(get_stdout(await_in_time(process.wait_with_output()).await.unwrap()).lines().count(), 10_000);
}

#[tokio::test]
async fn send_lines_names_the_saved_lines_if_its_output_is_closed() {
    let cluster = start_cluster(1).await;
    let file = write_input(&cluster, &"x\n".repeat(10_000));
    run_json(&cluster, &["group", "create", "room"]).await;
    let mut command = create_node_command(&cluster, &["send", "room", "--lines", "--file", &file]);
    let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
    drop(process.stdout.take());
    let output = await_in_time(process.wait_with_output()).await.unwrap();
    let last_sequence = &run_json(&cluster, &["group", "show", "room"]).await[0]["last_sequence"];
    assert_failure(&output, 4, &format!("lines 1 to {last_sequence} are saved"));
}

#[tokio::test]
async fn send_lines_stays_within_the_limit_of_its_client() {
    let mut options = create_options(1);
    options.max_payload_bytes = Some(1 << 20);
    let cluster = LocalCluster::start(options).await.unwrap();
    let file = write_input(&cluster, &("x".repeat(1 << 20) + "\n").repeat(400));
    run_json(&cluster, &["group", "create", "room"]).await;
    assert_eq!(run_json(&cluster, &["send", "room", "--lines", "--file", &file]).await.len(), 400);
}

#[tokio::test]
async fn sync_reports_a_refusal_only_without_an_effect() {
    let cluster = start_cluster(2).await;
    let (peer, other) = (cluster.get_peer_id(0).await.unwrap().to_string(), "ab".repeat(16));
    let mut command = create_command(&["group", "create", "room", "--member", &peer, "--data-dir"]);
    get_stdout(run_command(command.arg(cluster.get_data_directory(1))).await);
    for (text, exit_code) in [(format!("{peer}\n{other}"), 3), (other, 4)] {
        let file = write_input(&cluster, &text);
        assert_failure(&run_on_node(&cluster, &["group", "sync", "room", &file]).await, exit_code, "forbidden");
    }
}

#[tokio::test]
async fn command_waits_for_a_node_that_restarts() {
    let cluster = start_cluster(1).await;
    run_json(&cluster, &["group", "create", "room"]).await;
    cluster.kill_node(0).await.unwrap();
    let process = create_node_command(&cluster, &["send", "room", "a", "--timeout", "60s"]).spawn().unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.restart_node(0).await.unwrap();
    get_stdout(await_in_time(process.wait_with_output()).await.unwrap());
}

#[tokio::test]
async fn listen_refuses_a_list_in_one_cursor_before_it_prints() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 1, 1).await;
    let output = run_on_node(&cluster, &["listen", "--count", "1", "--cursor", "room=1,other=0"]).await;
    assert_failure(&output, 1, "one --cursor per group");
    assert!(output.stdout.is_empty());
}

#[tokio::test]
async fn listen_acknowledges_nothing_of_a_full_socket_whose_reader_exits() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 600, 4000).await;
    let (reader, writer) = UnixStream::pair().unwrap();
    let mut process = create_node_command(&cluster, &["listen"]).stdout(OwnedFd::from(writer)).spawn().unwrap();
    // A socket that takes nothing between two polls is full, and the next write blocks.
    let mut previous_byte_count = 0;
    wait_until(async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let byte_count = rustix::io::ioctl_fionread(&reader).unwrap();
        byte_count > 0 && std::mem::replace(&mut previous_byte_count, byte_count) == byte_count
    })
    .await;
    drop(reader);
    await_in_time(process.wait()).await.unwrap();
    assert_eq!(get_cursor(&cluster).await, 0);
}

#[tokio::test]
async fn listen_refuses_a_list_of_cursors_whatever_its_separator_and_first_group() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 1, 1).await;
    for list in ["absent=1,room=1", "my room=1,room=1", "room=1;other=0", "room=1\nother=0", "room=1 , other=0"] {
        let output = run_on_node(&cluster, &["listen", "--count", "1", "--no-ack", "--cursor", list]).await;
        assert_failure(&output, 1, "one --cursor per group");
        assert!(output.stdout.is_empty(), "{list:?}");
    }
    run_json(&cluster, &["group", "create", "room=1,other"]).await;
    run_json(&cluster, &["listen", "--count", "1", "--cursor", "room=1,other=0"]).await;
}

#[tokio::test]
async fn show_names_the_backlog_holders_of_a_deleted_group() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 2, 1).await;
    run_json(&cluster, &["group", "delete", "room"]).await;
    let holder = format!("former member {} is owed 2 messages", cluster.get_peer_id(0).await.unwrap());
    assert_failure(&run_on_node(&cluster, &["group", "show", "room"]).await, 3, &holder);
}

#[tokio::test]
async fn listen_acknowledges_nothing_of_a_closed_socket_whose_error_another_writer_has_taken() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 1, 4000).await;
    let (reader, writer) = UnixStream::pair().unwrap();
    let stdout = OwnedFd::from(writer.try_clone().unwrap());
    let mut process = create_node_command(&cluster, &["listen"]).stdout(stdout).spawn().unwrap();
    wait_until(async || rustix::io::ioctl_fionread(&reader).unwrap() > 4000).await;
    let process_id = process.id().unwrap().to_string();
    get_stdout(run_command(Command::new("sh").args(["-c", "kill -STOP $0", &process_id])).await);
    drop(reader);
    wait_until(async || writer.take_error().unwrap().is_some()).await;
    get_stdout(run_command(Command::new("sh").args(["-c", "kill -CONT $0", &process_id])).await);
    await_in_time(process.wait()).await.unwrap();
    assert_eq!(get_cursor(&cluster).await, 0);
}

#[tokio::test]
async fn listen_acknowledges_the_last_line_of_a_socket_whose_reader_then_closes() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 20, 1).await;
    for sequence in 1..=20 {
        let (reader, writer) = UnixStream::pair().unwrap();
        let mut command = create_node_command(&cluster, &["listen", "--count", "1"]);
        let mut process = command.stdout(OwnedFd::from(writer)).spawn().unwrap();
        drop(command);
        let read_message =
            || std::io::BufRead::lines(std::io::BufReader::new(reader)).any(|line| line.unwrap().ends_with(": x"));
        assert!(await_in_time(tokio::task::spawn_blocking(read_message)).await.unwrap());
        assert!(await_in_time(process.wait()).await.unwrap().success());
        assert_eq!(get_cursor(&cluster).await, sequence);
    }
}

#[tokio::test]
async fn listen_accepts_a_cursor_that_resembles_a_list_if_no_message_can_repeat() {
    let cluster = start_cluster(1).await;
    create_backlog(&cluster, 1, 1).await;
    run_json(&cluster, &["group", "create", "chat"]).await;
    for [cursor, argument] in [["tenant=5:room=0", "--cursor=room=0"], ["tenant=5:chat=0", "room"]] {
        run_json(&cluster, &["listen", "--count", "1", "--no-ack", "--cursor", cursor, argument]).await;
    }
}
