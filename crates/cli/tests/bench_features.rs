//! Every feature gives the expected results through every interface.

use std::process::Command;

#[test]
fn small_inputs_pass_every_check() {
    let output =
        Command::new(env!("CARGO_BIN_EXE_listcast")).args(["bench", "features", "--divisor=200"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("| join, 200 members |"));
}
