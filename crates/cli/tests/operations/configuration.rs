//! The configuration file, the files in deploy/, and shell completions.

use crate::{
    get_deployment_file, parse_results, run_on_node,
    support::{assert_failure, create_command, create_options, run_command, wait_until},
};
use listcast_local_cluster::LocalCluster;
use serde_json::json;
use std::{fs, path::Path, process::Stdio};
use tokio::process::Command;

fn create_configured_command(path: &Path, arguments: &[&str]) -> Command {
    let mut command = create_command(arguments);
    command.env("LISTCAST_CONFIG", path);
    command
}

#[tokio::test]
async fn option_overrides_variable_which_overrides_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("listcast.toml");
    let lines = [
        "\u{feff}data-dir = 'data' # relative to this file",
        "secret-file = 'secret'",
        "",
        "replicas = 1",
        "shards = 2",
        "seed = []",
        "json = true",
        "listen = '127.0.0.1:0'",
        "site = 'from-file'",
        "host = 'from-file'",
    ];
    fs::write(&path, lines.join("\r\n")).unwrap();
    parse_results(&run_command(create_command(&["init", "--config"]).arg(&path)).await);
    assert!(directory.path().join("data/identity.key").exists());

    let variables = [("LISTCAST_SITE", "from-variable"), ("LISTCAST_HOST", "from-variable")];
    for (arguments, variables, expected) in [
        (&["node"][..], &[][..], ["from-file", "from-file"]),
        (&["node", "--host=from-option"], &variables, ["from-variable", "from-option"]),
    ] {
        let mut command = create_configured_command(&path, arguments);
        let mut node = command.envs(variables.iter().copied()).stderr(Stdio::null()).spawn().unwrap();
        let run_status = async |arguments| run_command(&mut create_configured_command(&path, arguments)).await;
        wait_until(async || run_status(&["status"]).await.status.success()).await;
        let status = parse_results(&run_status(&["status", "--json"]).await).remove(0);
        assert_eq!(json!([status["site"], status["host"]]), json!(expected));
        assert_eq!(status["cluster"]["shard_count"], 2);
        assert!(run_status(&["status"]).await.stdout.starts_with(b"peer "), "`json` is for `node` and `init` only");
        node.kill().await.unwrap();
        fs::remove_file(directory.path().join("data/addresses.json")).unwrap();
    }
}

#[tokio::test]
async fn errors_name_the_file_the_line_and_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("listcast.toml");
    assert_failure(&run_command(&mut create_configured_command(&path, &["node"])).await, 1, "cannot read");
    for (text, expected) in [
        ("\ndata_dir = 'a'", "line 2: key \"data_dir\": unknown key; expected one of advertise, api, data-dir"),
        ("listen = 7400", "line 1: key \"listen\": invalid value \"7400\": invalid socket address"),
        ("replicas = 300", "invalid value \"300\""),
        ("no-storage = 'yes'", "expected true or false"),
        ("site = ['a', 'b']", "got a value of type array"),
        ("[node]\nsite = 'a'", "key \"node\": unknown key"),
        ("site = 'a'\nsite = 'b'", "duplicate key"),
        ("\n\nsite = east", "line 3"),
    ] {
        fs::write(&path, text).unwrap();
        let output = run_command(&mut create_configured_command(&path, &["node"])).await;
        assert_failure(&output, 1, expected);
        assert_failure(&output, 1, "listcast.toml");
    }
}

#[tokio::test]
async fn deployment_files_match_the_command_line() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_configured_command(&get_deployment_file("listcast.toml"), &["init"]);
    command.args(["--data-dir=data", "--secret-file=secret", "--seed="]).current_dir(&directory);
    parse_results(&run_command(&mut command).await);

    let unit = fs::read_to_string(get_deployment_file("listcast.service")).unwrap();
    for line in unit.lines().filter(|line| line.starts_with("Exec")) {
        let arguments: Vec<_> = line.split(' ').skip(1).chain(["--help"]).collect();
        assert!(run_command(&mut create_command(&arguments)).await.status.success(), "{line}");
    }
}

#[tokio::test]
async fn bash_completes_subcommands_and_options() {
    let script = String::from_utf8(run_command(&mut create_command(&["completions", "bash"])).await.stdout).unwrap();
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("script"), script).unwrap();
    for (subcommand, prefix, expected) in [("peer", "dr", "drain\n"), ("node", "--disk", "--disk-quota\n")] {
        let completion = format!(
            "source ./script; COMP_WORDS=(listcast {subcommand} {prefix}); COMP_CWORD=2; \
             _listcast listcast {prefix} {subcommand}; echo \"${{COMPREPLY[@]}}\""
        );
        let output = run_command(Command::new("bash").args(["-c", &completion]).current_dir(&directory)).await;
        assert_eq!(String::from_utf8_lossy(&output.stdout), expected);
    }
}

#[tokio::test]
async fn node_refuses_a_cluster_setting_that_was_changed_in_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("listcast.toml");
    let text = "data-dir = 'data'\nsecret-file = 'secret'\nlisten = '127.0.0.1:0'\nreplicas = 1\nretention = '2 days'";
    fs::write(&path, text).unwrap();
    assert!(run_command(&mut create_configured_command(&path, &["init"])).await.status.success());
    fs::write(&path, text.replace("2 days", "1h")).unwrap();
    for subcommand in ["node", "init"] {
        assert_failure(&run_command(&mut create_configured_command(&path, &[subcommand])).await, 1, "retention");
    }
}

#[tokio::test]
async fn unchanged_configuration_stays_valid_after_the_retention_has_changed() {
    let cluster = LocalCluster::start(create_options(3)).await.unwrap();
    parse_results(&run_on_node(&cluster, 0, &["cluster", "settings", "--retention", "72h"]).await);
    let read_record = |index| fs::read_to_string(cluster.get_data_directory(index).join("settings.json"));
    let index = cluster.add_node_with_arguments(&["--retention=24h"]).await.unwrap();
    wait_until(async || read_record(index).is_ok() || cluster.get_exit_status(index).is_some()).await;
    assert_eq!(cluster.get_exit_status(index), None);

    cluster.restart_node(0).await.unwrap();
    wait_until(async || read_record(0).unwrap().contains("259200s")).await;
    for (retention, is_accepted) in [("24h", true), ("72h", true), ("1h", false)] {
        let mut command = create_command(&["init", "--replicas=3", "--write-quorum=2", "--retention", retention]);
        command.arg("--data-dir").arg(cluster.get_data_directory(0));
        let output = run_command(command.arg("--secret-file").arg(cluster.get_secret_file())).await;
        assert_eq!(output.status.success(), is_accepted, "{retention}: {output:?}");
    }
}
