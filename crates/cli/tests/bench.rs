//! Runs small benchmarks on real processes. They assert counts and the checker's verdict, never times.

use listcast_local_cluster::{ChildProcess, ProcessGroup};
use serde_json::Value;
use std::{
    fs,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    path::Path,
    process::{Command, Output},
    thread,
    time::{Duration, Instant},
};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_listcast");
const FLEET_MACHINE_COUNT: u16 = 4;
/// One for the driver, and two for each of two nodes.
const PORTS_PER_MACHINE: u16 = 5;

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

/// Returns the first of `count` free ports below the ephemeral range.
fn find_free_ports(count: u16) -> u16 {
    let is_free = |port| {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok() && UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
    };
    let start = 20_000 + (std::process::id() % 500) as u16 * count;
    (start..32_000).step_by(count.into()).find(|&first| (first..first + count).all(is_free)).unwrap()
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

#[test]
fn invalid_arguments_are_refused_before_any_node_starts() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("--nodes 4 --kill 4", "must be below 4"),
        ("--nodes 4 --large-groups 5", "peer_count (4)"),
        ("--groups 10 --max-group-rate 1", "cannot carry"),
        ("--embedded --churn 2%", "only node processes"),
        ("fleet report absent.bin", "absent.bin"),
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
    fs::write(directory.join("secret"), "0123456789abcdef".repeat(4)).unwrap();
    let first_port = find_free_ports(FLEET_MACHINE_COUNT * PORTS_PER_MACHINE);
    let format_address = |index| format!("127.0.0.1:{}", first_port + index * PORTS_PER_MACHINE);
    let addresses = (0..FLEET_MACHINE_COUNT).map(format_address).collect::<Vec<_>>().join(",");
    let start_machine = |index| {
        let arguments = format!(
            "bench fleet run --machines {addresses} --machine-index {index} --secret-file secret --output {index}.bin
             --dir {index} --nodes 2 --groups 50 --replicas 3 --write-quorum 2 --exchange-timeout 10s
             --phase duration=1s,rate=100,audit=60s --phase duration=12s,rate=100"
        );
        let mut command = process_group.create_command(EXECUTABLE, None);
        command.current_dir(directory).args(arguments.split_whitespace());
        ChildProcess::spawn(command, &directory.join(format!("{index}.log"))).unwrap()
    };
    let read_log = |index: usize| fs::read_to_string(directory.join(format!("{index}.log"))).unwrap();
    let mut machines: Vec<_> = (0..FLEET_MACHINE_COUNT).map(start_machine).collect();

    let mut lost_machine = machines.pop().unwrap();
    wait_until("the load to start", || read_log(3).contains("2/12 s") || lost_machine.get_exit_status().is_some());
    assert_eq!(lost_machine.get_exit_status(), None, "{}", read_log(3));
    drop(lost_machine);
    for (index, machine) in machines.iter_mut().enumerate() {
        wait_until("the driver to exit", || machine.get_exit_status().is_some());
        assert!(machine.get_exit_status().unwrap().success(), "{}", read_log(index));
    }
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
