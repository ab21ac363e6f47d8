//! Every feature gives the expected results through every interface.

use std::process::Command;

#[test]
fn small_inputs_pass_every_check() {
    // This puts `listcast` beside the benchmark's executable.
    let mut build = Command::new(env!("CARGO"));
    build.args(["build", "--workspace", "--bin", "listcast"]).args((!cfg!(debug_assertions)).then_some("--release"));
    assert!(build.status().unwrap().success());
    let output = Command::new(env!("CARGO_BIN_EXE_listcast-feature-bench")).arg("--divisor=200").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("| join, 200 members |"));
}
