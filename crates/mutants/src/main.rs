//! Plants each bug of `mutants.toml` in a copy of the sources, and runs the simulator until a seed fails.
//!
//! Invariants:
//! - The repository's own sources are only read.
//! - A bug counts as caught only by a seed that passes without it.

mod mutant;
mod scratch;

use anyhow::{Result, ensure};
use clap::Parser;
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
}

/// Returns the lowest seed that fails, and the name of its checker.
fn find_failure(simulator: &Path, seeds: Range<u64>, thread_count: usize) -> Result<Option<(u64, String)>> {
    let output = Command::new(simulator)
        .args(["run", "--max-failures=1", &format!("--threads={thread_count}")])
        .args([format!("--first-seed={}", seeds.start), format!("--seed-count={}", seeds.end - seeds.start)])
        .output()?;
    let parse_failure = |line: &str| {
        let mut fields = line.strip_prefix("seed ")?.split(": ");
        Some((fields.next()?.parse().ok()?, fields.next()?.to_owned()))
    };
    let failure = String::from_utf8_lossy(&output.stdout).lines().filter_map(parse_failure).min();
    ensure!(output.status.success() || failure.is_some(), "{simulator:?} ended with {}", output.status);
    Ok(failure)
}

fn main() -> Result<ExitCode> {
    let Arguments { names, seed_count, threads } = Arguments::parse();
    let thread_count = threads.unwrap_or(std::thread::available_parallelism()?.get());
    let mut mutants = mutant::load_mutants()?;
    for name in &names {
        ensure!(mutants.iter().any(|mutant| mutant.name == *name), "mutants.toml has no bug named {name:?}");
    }
    mutants.retain(|mutant| names.is_empty() || names.contains(&mutant.name));
    let scratch = Scratch::synchronize(thread_count)?;
    let original = scratch.build_original()?;
    let mut exit_code = ExitCode::SUCCESS;
    println!("| Bug | Checker | Seeds |\n|---|---|---|");
    for mutant in &mutants {
        if let Some((seed, checker)) = find_failure(&scratch.build_mutant(mutant)?, 0..seed_count, thread_count)? {
            ensure!(find_failure(&original, seed..seed + 1, 1)?.is_none(), "seed {seed} fails without any bug");
            println!("| `{}` | {checker} | {} |", mutant.name, seed + 1);
        } else {
            println!("| `{}` | survived | {seed_count} |", mutant.name);
            exit_code = ExitCode::FAILURE;
        }
    }
    Ok(exit_code)
}
