//! `listcast bench`: runs the reference workload on one machine or a fleet, and checks every delivery.
//!
//! Invariants:
//! - The load is open-loop: latency starts at the scheduled time of a send, however late the driver or the cluster is.
//! - A refused, unknown or undelivered send has infinite latency.
//! - One driver, workload and checker serve every backend, and the local benchmark is a fleet of one machine.
//! - The checker's data never passes through the system under test.

mod arguments;
mod backend;
mod check;
mod clock;
mod driver;
mod features;
mod fleet;
mod local;
mod measure;
mod phase;
mod report;

use anyhow::{Result, bail};
pub use arguments::BenchArguments;
use arguments::{BenchCommand, FleetCommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Runs the command. Fails if the checker finds a wrong or missing delivery, after printing the report.
///
/// Nodes are started from the current executable, which must be `listcast`, unless `--executable` names another.
pub async fn run_bench(arguments: BenchArguments) -> Result<()> {
    // The driver holds a socket per node. If the limit cannot be raised, a later error names the cause.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let command = async {
        match arguments.command {
            None => local::run_local(*arguments.local).await,
            Some(BenchCommand::Features(arguments)) => features::run_features(arguments).await,
            Some(BenchCommand::Fleet(FleetCommand::Run(arguments))) => fleet::run_machine(*arguments).await,
            Some(BenchCommand::Fleet(FleetCommand::Report(arguments))) => fleet::merge_results(&arguments),
        }
    };
    // Dropping `command` ends the nodes and deletes their temporary directory.
    tokio::select! {
        result = Box::pin(command) => result,
        Ok(()) = tokio::signal::ctrl_c() => bail!("interrupted"),
    }
}
