//! Plants each bug of `mutants.toml` in a copy of the sources, and runs the simulator until a seed fails.
//!
//! Invariants:
//! - The repository's own sources are only read.
//! - A bug counts as caught only by a seed or a script that passes without it.

mod mutant;
mod scratch;

use anyhow::{Result, ensure};
use clap::Parser;
use mutant::Mutant;
use scratch::Scratch;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, ExitCode};

/// Plants protocol bugs one at a time, and prints the checker and the number of seeds that caught each.
#[derive(Parser)]
struct Arguments {
    /// The names of the bugs to plant [default: all].
    names: Vec<String>,
    /// The number of seeds after which a bug has survived.
    #[arg(long, default_value_t = 20_000)]
    seed_count: u64,
    /// The number of threads of builds and simulations [default: the number of cores].
    #[arg(long)]
    threads: Option<usize>,
    /// The Cargo profile. `dev` builds much faster, and suits the bugs that need few seeds.
    #[arg(long, default_value = "release")]
    profile: String,
}

/// Returns the lowest seed that fails, and the name of its checker.
fn find_failure(
    simulator: &Path,
    mutant: &Mutant,
    seeds: Range<u64>,
    thread_count: usize,
) -> Result<Option<(u64, String)>> {
    let output = Command::new(simulator)
        .args(["run", "--max-failures=1", &format!("--threads={thread_count}")])
        .args([format!("--first-seed={}", seeds.start), format!("--seed-count={}", seeds.end - seeds.start)])
        .args(mutant.is_mqtt.then_some("--mqtt"))
        .output()?;
    let parse_failure = |line: &str| {
        let mut fields = line.strip_prefix("seed ")?.split(": ");
        Some((fields.next()?.parse().ok()?, fields.next()?.to_owned()))
    };
    let failure = String::from_utf8_lossy(&output.stdout).lines().filter_map(parse_failure).min();
    ensure!(output.status.success() || failure.is_some(), "{simulator:?} ended with {}", output.status);
    Ok(failure)
}

/// Returns the table cells of the checker and the number of seeds that catch `mutant`.
fn catch_by_seeds(
    scratch: &Scratch,
    mutant: &Mutant,
    original: &Path,
    seed_count: u64,
    thread_count: usize,
) -> Result<Option<String>> {
    let simulator = scratch.run_with_mutant(mutant, || scratch.build_simulator())?;
    let mut first_seed = 0;
    while let Some((seed, checker)) = find_failure(&simulator, mutant, first_seed..seed_count, thread_count)? {
        if find_failure(original, mutant, seed..seed + 1, 1)?.is_none() {
            return Ok(Some(format!("{checker} | {}", seed + 1)));
        }
        eprintln!("seed {seed} fails without any bug, and does not count");
        first_seed = seed + 1;
    }
    Ok(None)
}

/// Returns the table cells that name `script`, if it catches `mutant`.
fn catch_by_script(scratch: &Scratch, mutant: &Mutant, script: &str) -> Result<Option<String>> {
    let has_passed = scratch.run_with_mutant(mutant, || scratch.run_script(mutant.get_test_target(), script))?;
    Ok((!has_passed).then(|| format!("`{script}` | script")))
}

fn main() -> Result<ExitCode> {
    let Arguments { names, seed_count, threads, profile } = Arguments::parse();
    let thread_count = threads.unwrap_or(std::thread::available_parallelism()?.get());
    let mut mutants = mutant::load_mutants()?;
    for name in &names {
        ensure!(mutants.iter().any(|mutant| mutant.name == *name), "mutants.toml has no bug named {name:?}");
    }
    mutants.retain(|mutant| names.is_empty() || names.contains(&mutant.name));
    let scratch = Scratch::synchronize(thread_count, profile)?;
    let original = scratch.build_original()?;
    for (mutant, script) in mutants.iter().filter_map(|mutant| Some((mutant, mutant.script.as_ref()?))) {
        ensure!(scratch.run_script(mutant.get_test_target(), script)?, "{script} fails without any bug");
    }
    let mut exit_code = ExitCode::SUCCESS;
    println!("| Bug | Checker | Seeds |\n|---|---|---|");
    for mutant in &mutants {
        let evidence = match &mutant.script {
            Some(script) => catch_by_script(&scratch, mutant, script)?,
            None => catch_by_seeds(&scratch, mutant, &original, seed_count, thread_count)?,
        };
        if evidence.is_none() {
            exit_code = ExitCode::FAILURE;
        }
        println!("| `{}` | {} |", mutant.name, evidence.as_deref().unwrap_or("SURVIVED | "));
    }
    Ok(exit_code)
}
