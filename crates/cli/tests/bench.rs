//! Runs small benchmarks on real processes. They assert counts and the checker's verdict, never times.

use listcast_local_cluster::{ChildProcess, ProcessGroup};
use serde_json::Value;
use std::{
    fs,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Output},
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_listcast");
/// One for the driver, and two for each of two nodes and the absent member.
const PORTS_PER_MACHINE: u16 = 7;
const PORTS_PER_FLEET: u16 = 4 * PORTS_PER_MACHINE;

fn run_bench(directory: &Path, arguments: &str) -> Output {
    Command::new(EXECUTABLE).current_dir(directory).arg("bench").args(arguments.split_whitespace()).output().unwrap()
}

/// Returns the report of a command whose check must pass.
fn get_report(directory: &Path, arguments: &str) -> Value {
    let output = run_bench(directory, &format!("{arguments} --json"));
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_str(&stdout).unwrap_or_else(|error| panic!("{error}: {stderr}"));
    assert_eq!(stdout.lines().count(), 1, "expected one line of JSON");
    assert!(output.status.success() && report["is_correct"] == true, "{}\n{stderr}", report["verdict"]);
    assert!(report["verdict"]["audited_count"].as_u64() > Some(0), "{}", report["verdict"]);
    report
}

fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(300);
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the first of [`PORTS_PER_FLEET`] free ports below the ephemeral range. No two calls return the same ports.
fn find_free_ports() -> u16 {
    static NEXT_PORT: Mutex<Option<u16>> = Mutex::new(None);
    let is_free = |port| {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok() && UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
    };
    let mut next_port = NEXT_PORT.lock().unwrap();
    let start = next_port.unwrap_or(20_000 + (std::process::id() % 400) as u16 * PORTS_PER_FLEET);
    let mut candidates = (start..32_000).step_by(PORTS_PER_FLEET.into());
    let first_port = candidates.find(|&first| (first..first + PORTS_PER_FLEET).all(is_free)).unwrap();
    *next_port = Some(first_port + PORTS_PER_FLEET);
    first_port
}

/// Starts up to four drivers of two nodes each. Returns them and the first one's port.
fn start_fleet(
    directory: &Path,
    process_group: &ProcessGroup,
    machine_count: u16,
    arguments: &str,
) -> (Vec<ChildProcess>, u16) {
    fs::write(directory.join("secret"), "0123456789abcdef".repeat(4)).unwrap();
    let first_port = find_free_ports();
    let format_address = |index| format!("127.0.0.1:{}", first_port + index * PORTS_PER_MACHINE);
    let addresses = (0..machine_count).map(format_address).collect::<Vec<_>>().join(",");
    let start_machine = |index| {
        let arguments = format!(
            "bench fleet run --machines {addresses} --machine-index {index} --secret-file secret --output {index}.bin
             --dir {index} --nodes 2 --groups 50 --replicas 3 --write-quorum 2 --exchange-timeout 10s {arguments}"
        );
        let mut command = process_group.create_command(EXECUTABLE, None);
        command.current_dir(directory).args(arguments.split_whitespace());
        ChildProcess::spawn(command, &directory.join(format!("{index}.log"))).unwrap()
    };
    ((0..machine_count).map(start_machine).collect(), first_port)
}

fn read_log(directory: &Path, machine_index: usize) -> String {
    fs::read_to_string(directory.join(format!("{machine_index}.log"))).unwrap()
}

fn wait_for_drivers(directory: &Path, machines: &mut [ChildProcess]) {
    for (index, machine) in machines.iter_mut().enumerate() {
        wait_until("the driver to exit", || machine.get_exit_status().is_some());
        assert!(machine.get_exit_status().unwrap().success(), "{}", read_log(directory, index));
    }
}

#[test]
fn overload_test_offers_multiples_of_the_peak_rate() {
    let directory = tempfile::tempdir().unwrap();
    // The window makes the first probe the last.
    let arguments = "--nodes 2 --groups 10 --rate 50000 --window 1 --overload 3 --uniform --duration 1s --warm-up 0s";
    let report = get_report(directory.path(), arguments);
    let phases = report["phases"].as_array().unwrap();
    let peak_rate = phases[report["peak_phase"].as_u64().unwrap() as usize]["sends_per_second"].as_f64().unwrap();
    for (name, factor) in [("overload 3x", 3.0), ("flood 3x", 3.3), ("after", 0.3)] {
        let phase = phases.iter().find(|phase| phase["name"] == name).unwrap();
        assert!((phase["load"]["rate"].as_f64().unwrap() / peak_rate - factor).abs() < 1e-6, "{phase}");
        assert!(phase["owed_deliveries_per_second"].as_f64() >= phase["sends_per_second"].as_f64(), "{phase}");
    }
}

#[test]
fn every_delivery_is_right_through_restarts_replacements_and_joins() {
    let directory = tempfile::tempdir().unwrap();
    let report = get_report(
        directory.path(),
        "--nodes 8 --groups 50 --large-groups 4 --downtime 1s --permanent-share 1 --report-dir report
         --phase duration=1s,rate=100
         --phase duration=4s,rate=100,large-group-rate=5,joins=40,grow=3,kill=0
         --phase duration=3s,rate=100,churn=1
         --phase duration=5s,rate=100,churn=1",
    );
    let steady = &report["phases"][0];
    assert_eq!(steady["acknowledgment"]["count"], 100);
    assert_eq!(report["phases"][1]["departures"]["SIGKILL, then restarted"], 1);
    assert_eq!(report["phases"][3]["departures"].as_object().unwrap().len(), 1);
    for counter in ["transport_datagrams_sent", "transport_bytes_sent", "storage_sync_count"] {
        assert!(report["phases"][1]["resources"]["counters"][counter].is_u64(), "the report needs {counter}");
    }
    assert!(directory.path().join("report/latency.svg").is_file());
}

#[test]
fn embedded_peers_run_a_list_of_rates() {
    let directory = tempfile::tempdir().unwrap();
    let report =
        get_report(directory.path(), "--embedded --nodes 5 --groups 50 --rate 50,100 --warm-up 0s --duration 1s");
    assert_eq!([0, 1].map(|index| &report["phases"][index]["acknowledgment"]["count"]), [50, 100]);
}

/// Asserts that at least `preload_bytes` were retained before the load, and that the absent members have received those
/// messages and the load's.
fn assert_backlog_delivered(report: &Value, preload_bytes: u64) {
    let backlog = &report["backlog"];
    let get_number = |path: &str| backlog.pointer(path).and_then(Value::as_u64).unwrap_or_else(|| panic!("{backlog}"));
    assert!((preload_bytes..preload_bytes + 20_000).contains(&get_number("/preload/payloads/bytes")), "{backlog}");
    let [preloaded_count, count_before, count_after, received_count] =
        ["preload/payloads", "before_load/retained", "after_load/retained", "catch_up/payloads"]
            .map(|path| get_number(&format!("/{path}/message_count")));
    assert!(preloaded_count <= count_before && count_before < count_after, "{backlog}");
    assert_eq!(received_count, count_after);
    assert!(get_number("/catch_up/payloads/bytes") > preload_bytes, "{backlog}");
    assert_eq!(report["audits"].as_array().unwrap().last().unwrap()["covers_backlog"], true);
}

#[test]
fn preloaded_backlog_is_sealed_and_delivered_after_churn() {
    let directory = tempfile::tempdir().unwrap();
    let report = get_report(
        directory.path(),
        "--nodes 6 --groups 30 --shards 1 --replicas 3 --write-quorum 2 --seal-size 1MiB --segment-copies 2 --downtime 1s
         --preload-backlog 3MB --preload-payload-bytes 4096 --phase duration=8s,rate=50 --phase duration=6s,rate=50,churn=1",
    );
    assert_backlog_delivered(&report, 3_000_000);
    assert_eq!(report["phases"][0]["acknowledgment"]["count"], 400);
    assert_eq!(report["phases"][1]["departures"].as_object().unwrap().len(), 1);
    let counters = &report["backlog"]["after_load"]["counters"];
    assert!(counters["holder_copies"].as_u64() > Some(0) && counters["shard_primaries"] == 1, "{counters}");
}

#[test]
fn embedded_peers_deliver_a_preloaded_backlog() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--embedded --nodes 3 --groups 20 --preload-backlog 100kB --rate 50 --warm-up 0s --duration 1s";
    assert_backlog_delivered(&get_report(directory.path(), arguments), 100_000);
}

#[test]
fn check_fails_if_the_backlog_is_lost() {
    let directory = tempfile::tempdir().unwrap();
    // With this retention period, the absent member's messages expire during the load.
    let script = directory.path().join("node.sh");
    fs::write(&script, format!("#!/bin/sh\nLISTCAST_RETENTION=3s exec '{EXECUTABLE}' \"$@\"\n")).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    let arguments = "--executable ./node.sh --nodes 2 --groups 5 --preload-backlog 10kB --drain-timeout 10s --json
                     --phase duration=1s,rate=10 --phase duration=12s";
    let output = run_bench(directory.path(), arguments);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert!(!output.status.success() && report["audits"][0]["covers_backlog"] == true, "{report}");
    assert!(report["verdict"]["violations"]["gap_notice"].is_u64(), "{}", report["verdict"]);
    assert!(report["verdict"]["undelivered_count"].as_u64() > Some(0), "{}", report["verdict"]);
}

#[test]
fn fleet_shares_the_preload_and_delivers_it() {
    let (directory, process_group) = (tempfile::tempdir().unwrap(), ProcessGroup::new().unwrap());
    let directory = directory.path();
    let arguments = "--preload-backlog 300kB --phase duration=2s,rate=50";
    let (mut machines, _) = start_fleet(directory, &process_group, 2, arguments);
    wait_for_drivers(directory, &mut machines);
    assert_backlog_delivered(&get_report(directory, "fleet report 0.bin 1.bin"), 300_000);
}

#[test]
fn site_local_groups_have_only_the_peers_of_one_site() {
    let (directory, process_group) = (tempfile::tempdir().unwrap(), ProcessGroup::new().unwrap());
    let directory = directory.path();
    // Each site has two peers, so each group has exactly those, and nobody can join it.
    let arguments = "--sites 2 --site-local-groups --phase duration=1s,rate=100,joins=10";
    let (mut machines, _) = start_fleet(directory, &process_group, 2, arguments);
    let local_report = get_report(directory, &format!("--nodes 4 --groups 50 {arguments}"));
    wait_for_drivers(directory, &mut machines);
    for report in [local_report, get_report(directory, "fleet report 0.bin 1.bin")] {
        let phase = &report["phases"][0];
        let send_count = phase["acknowledgment"]["count"].as_u64().unwrap();
        assert!(phase["delivery"]["count"] == 2 * send_count && phase["membership_change"].is_null(), "{phase}");
    }
}

#[test]
fn invalid_arguments_are_refused_before_any_node_starts() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("--nodes 4 --kill 4", "must be below 4"),
        ("--nodes 4 --large-groups 5", "peer_count (4)"),
        ("--groups 10 --max-group-rate 1", "cannot carry"),
        ("--embedded --churn 2%", "only node processes"),
        ("fleet report absent.bin", "absent.bin"),
        ("--site-local-groups", "--sites"),
        ("--nodes 4 --sites 2 --site-local-groups --large-groups 3", "at least 3 peers in each site"),
        ("--preload-backlog 0", "1B to 1PB"),
        ("--preload-backlog 10XB", "1B to 1PB"),
        ("--preload-backlog 1MB --rate 0", "every phase has the rate 0"),
        ("--preload-backlog 1MB --preload-payload-bytes 5000", "--preload-payload-bytes"),
    ] {
        let output = run_bench(directory.path(), arguments);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(expected) && !stderr.contains("starting"), "{stderr}");
    }
}

#[test]
fn fleet_audits_every_remaining_delivery_after_a_machine_is_lost() {
    let (directory, process_group) = (tempfile::tempdir().unwrap(), ProcessGroup::new().unwrap());
    let directory = directory.path();
    let arguments = "--phase duration=1s,rate=100,audit=60s --phase duration=12s,rate=100";
    let (mut machines, first_port) = start_fleet(directory, &process_group, 4, arguments);

    let mut lost_machine = machines.pop().unwrap();
    wait_until("the load to start", || {
        read_log(directory, 3).contains("2/12 s") || lost_machine.get_exit_status().is_some()
    });
    assert_eq!(lost_machine.get_exit_status(), None, "{}", read_log(directory, 3));
    drop(lost_machine);
    wait_for_drivers(directory, &mut machines);
    // The lost driver got SIGKILL. Its nodes must have ended with it.
    let node_port = first_port + 3 * PORTS_PER_MACHINE + 1;
    assert!(UdpSocket::bind((Ipv4Addr::LOCALHOST, node_port)).is_ok());
    let report = get_report(directory, "fleet report 0.bin 1.bin 2.bin 3.bin");
    assert_eq!(report["missing_machines"], serde_json::json!([3]));
    // The lost machine's file alone has the whole fleet's first audit.
    let partial: Value = serde_json::from_slice(&run_bench(directory, "fleet report 3.bin --json").stdout).unwrap();
    assert_eq!([&partial["audits"][0]["outcome"], &partial["outcome"]], ["passed", "unfinished"]);
    assert_eq!(partial["audits"][0], report["audits"][0]);
}
