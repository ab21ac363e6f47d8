//! The benchmark on many machines. Every machine runs the same steps, and none coordinates the others.

mod audit;
mod clock_sync;
mod mesh;
mod run;

use crate::{
    arguments::FleetReportArguments,
    report::{MachineResult, Report, publish_report},
};
use anyhow::{Context, Result};
pub use run::run_machine;
use std::fs;

pub fn merge_results(arguments: &FleetReportArguments) -> Result<()> {
    let mut results = Vec::new();
    for path in &arguments.files {
        let describe_error = || format!("cannot read {}", path.display());
        let bytes = fs::read(path).with_context(describe_error)?;
        // `fleet run` creates its file at the start, so a machine that failed or was lost leaves an empty one.
        if !bytes.is_empty() {
            results.push(MachineResult::decode(&bytes).with_context(describe_error)?);
        }
    }
    publish_report(&Report::merge_results(&results)?, &arguments.output)
}
