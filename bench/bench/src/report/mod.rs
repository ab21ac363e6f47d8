//! Turns the machines' results into a table, JSON and plots.

mod audits;
mod backlog;
mod machines;
mod overload;
mod overview;
mod plot;
mod result;
mod stages;
mod steps;
mod summary;
mod table;
mod time_shares;

use crate::arguments::OutputArguments;
use anyhow::{Context, Result};
pub use audits::AuditSummary;
pub use result::{MachineResult, RunDescription, Setup};
use std::{fs, io::Write, path::Path};
pub use summary::{PhaseSummary, Report};

/// Prints and writes `report`. Fails afterwards if it is not correct.
pub fn publish_report(report: &Report, output: &OutputArguments) -> Result<()> {
    let text = if output.json {
        serde_json::to_string(report)?
    } else {
        table::format_report(report, output.timeline, output.logs)
    };
    writeln!(std::io::stdout(), "{text}")?;
    if let Some(directory) = &output.report_dir {
        write_report(report, directory)
            .with_context(|| format!("cannot write the report to {}", directory.display()))?;
    }
    report.require_correct()
}

fn write_report(report: &Report, directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)?;
    let mut markdown = format!("# Benchmark report\n\n```text\n{}\n```\n", table::format_report(report, false, false));
    for (name, svg) in plot::draw_plots(report)? {
        fs::write(directory.join(format!("{name}.svg")), svg)?;
        markdown += &format!("\n![{name}]({name}.svg)\n");
    }
    fs::write(directory.join("report.md"), markdown)?;
    Ok(fs::write(directory.join("report.json"), serde_json::to_vec_pretty(report)?)?)
}
