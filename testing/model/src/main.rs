//! Checks the model within the bounds given on the command line.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use listcast_model::{Bounds, PlantedBug, ShardModel, check_model};

/// Checks listcast's shard recovery and reconfiguration exhaustively.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    bounds: Bounds,
    /// A bug to plant in the protocol.
    #[arg(long)]
    bug: Option<PlantedBug>,
    /// The number of threads.
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let verdict = check_model(&ShardModel::new(arguments.bounds, arguments.bug), arguments.threads.get());
    println!("{} states", verdict.state_count);
    if let Some((invariant, actions)) = verdict.counterexample {
        println!("violated: {invariant}\n{actions:?}");
        return ExitCode::FAILURE;
    }
    verdict.unreached_situations.iter().for_each(|situation| println!("not reached: {situation}"));
    println!("all invariants hold");
    ExitCode::SUCCESS
}
