//! The rules of rules.md hold at the sizes of recovery.toml, and each of its mutants has a counterexample.

use serde::Deserialize;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

const MAX_QUICK_STATE_COUNT: u64 = 600_000;
const SOURCE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/bin/recovery-model");
const MUTANT_MANIFEST: &str = r#"
package = { name = "mutant", edition = "2024" }
dependencies = { arrayvec = "0.7", clap = { version = "4", features = ["derive"] }, stateright = "0.31" }
[workspace]
"#;

#[derive(Deserialize)]
struct Cases {
    size: Vec<Size>,
    mutant: Vec<Mutant>,
}

#[derive(Deserialize)]
struct Size {
    options: String,
    state_count: u64,
}

#[derive(Deserialize)]
struct Mutant {
    name: String,
    options: String,
    #[serde(default)]
    edits: Vec<(String, String)>,
}

fn load_cases() -> Cases {
    toml::from_str(include_str!("../recovery.toml")).unwrap()
}

fn run_model(mut command: Command, options: &str) -> String {
    let output = command.args(options.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn create_model_command() -> Command {
    Command::new(env!("CARGO_BIN_EXE_recovery-model"))
}

fn check_sizes(is_quick: bool) {
    for size in load_cases().size.iter().filter(|size| (size.state_count <= MAX_QUICK_STATE_COUNT) == is_quick) {
        let result = run_model(create_model_command(), &size.options);
        assert_eq!(result.trim(), format!("PASS {} states", size.state_count), "{}", size.options);
    }
}

/// Returns the names and contents of the model's source files with the edits of `mutant`.
fn apply_edits(mutant: &Mutant) -> [(&'static str, String); 4] {
    let read_source = |name| (name, fs::read_to_string(Path::new(SOURCE_DIRECTORY).join(name)).unwrap());
    let mut sources = ["main.rs", "controller.rs", "histories.rs", "shard.rs"].map(read_source);
    for (original, replacement) in &mutant.edits {
        let match_count: usize = sources.iter().map(|(_, text)| text.matches(original).count()).sum();
        assert_eq!(match_count, 1, "{}: matches of {original:?}", mutant.name);
        sources.iter_mut().for_each(|(_, text)| *text = text.replace(original, replacement));
    }
    sources
}

#[test]
fn rules_hold_at_small_sizes() {
    check_sizes(true);
}

#[test]
#[ignore = "visits 220 million states"]
fn rules_hold_at_large_sizes() {
    check_sizes(false);
}

#[test]
fn exceeding_an_assumption_has_a_counterexample_and_every_edit_applies() {
    for mutant in load_cases().mutant {
        apply_edits(&mutant);
        if mutant.edits.is_empty() {
            assert!(run_model(create_model_command(), &mutant.options).starts_with("FAIL"), "{}", mutant.name);
        }
    }
}

#[test]
#[ignore = "builds the model once per mutant"]
fn removing_a_rule_has_a_counterexample() {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("recovery-mutant");
    fs::create_dir_all(directory.join("src")).unwrap();
    fs::write(directory.join("Cargo.toml"), MUTANT_MANIFEST).unwrap();
    fs::copy(concat!(env!("CARGO_MANIFEST_DIR"), "/../../Cargo.lock"), directory.join("Cargo.lock")).unwrap();
    for mutant in load_cases().mutant.iter().filter(|mutant| !mutant.edits.is_empty()) {
        for (name, text) in apply_edits(mutant) {
            fs::write(directory.join("src").join(name), text).unwrap();
        }
        let mut command = Command::new(env!("CARGO"));
        command.args(["run", "--quiet", "--release", "--", "--trace"]).current_dir(&directory);
        let result = run_model(command, &mutant.options);
        print!("{}: {result}", mutant.name);
        assert!(result.starts_with("FAIL"), "{} has no counterexample", mutant.name);
    }
}
