//! A short run of the black-box test on the workspace's `listcast` binary.

use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;

/// Returns `LISTCAST_BINARY`, or builds the binary. Its features are those of a workspace build, which it can then reuse.
fn locate_binary() -> PathBuf {
    if let Some(path) = std::env::var_os("LISTCAST_BINARY") {
        return path.into();
    }
    let mut command = Command::new(env!("CARGO"));
    command.args(["build", "--workspace", "--bin", "listcast", "--message-format", "json-render-diagnostics"]);
    let output = command.args((!cfg!(debug_assertions)).then_some("--release")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    messages.flatten().find_map(|message| message["executable"].as_str().map(PathBuf::from)).unwrap()
}

/// Returns the report of a run without violations.
fn run_blackbox(arguments: &[&str]) -> String {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_listcast-blackbox"));
    command.args(["run", "--nodes", "6", "--rate", "25", "--duration", "1s"]);
    command.args(arguments);
    let output =
        command.arg("--binary").arg(locate_binary()).arg("--output-directory").arg(directory.path()).output().unwrap();
    let (report, faults) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{faults}{report}The history and logs are in {}", directory.keep().display());
    report.into()
}

#[test]
fn keeps_every_promise_through_process_and_disk_faults() {
    let report = run_blackbox(&[
        "--faults",
        "kill,terminate,pause,restart-all,empty-disk,bit-rot",
        "--recovery-timeout",
        "120s",
    ]);
    assert!(
        ["transient deliveries", "deliveries of deleted messages"].iter().all(|name| report.contains(name)),
        "{report}"
    );
}

#[test]
fn keeps_every_promise_through_skips_of_sequences() {
    let report = run_blackbox(&["--faults", "reboot,kill,reboot,restart-all", "--recovery-timeout", "120s"]);
    assert!(report.contains("skips of a group"), "{report}");
}

#[test]
fn keeps_every_promise_with_home_sites_and_in_a_backup() {
    let faults = "home-site,home-site,backup,site-loss";
    let report = run_blackbox(&["--faults", faults, "--sites", "a,b,c", "--recovery-timeout", "120s"]);
    assert!(["home sites", "pages read from backups"].iter().all(|name| report.contains(name)), "{report}");
}

#[test]
fn keeps_every_promise_beside_a_rehearsal() {
    run_blackbox(&["--faults", "rehearsal", "--recovery-timeout", "120s"]);
}

#[test]
fn keeps_every_promise_through_an_overload() {
    run_blackbox(&["--faults", "overload", "--recovery-timeout", "120s"]);
}
