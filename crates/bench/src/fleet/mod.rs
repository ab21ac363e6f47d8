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
use std::{fs, path::PathBuf};

pub fn merge_results(arguments: &FleetReportArguments) -> Result<()> {
    let read_result = |path: &PathBuf| {
        let result = fs::read(path).map_err(Into::into).and_then(|bytes| MachineResult::decode(&bytes));
        result.with_context(|| format!("cannot read {}", path.display()))
    };
    let results: Vec<_> = arguments.files.iter().map(read_result).collect::<Result<_>>()?;
    publish_report(&Report::merge_results(&results)?, &arguments.output)
}
