//! The benchmark on many machines. Every machine runs the same steps, and writes its own result file.

mod audit;
mod backlog;
mod barrier;
mod clock_sync;
mod mesh;
mod result_file;
mod run;
mod setup;

use crate::{
    arguments::FleetReportArguments,
    report::{MachineResult, Report, publish_report},
};
use anyhow::Result;
pub use run::run_machine;
use std::fs;

pub fn merge_results(arguments: &FleetReportArguments) -> Result<()> {
    let read_result = |path| MachineResult::decode(&fs::read(path)?);
    let mut results = Vec::new();
    for path in &arguments.files {
        // The report names the machine as missing.
        match read_result(path) {
            Ok(result) => results.push(result),
            Err(error) => eprintln!("cannot read {}: {error:#}", path.display()),
        }
    }
    publish_report(&Report::merge_results(&results)?, &arguments.output)
}
