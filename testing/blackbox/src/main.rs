//! The command line of the black-box test.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use listcast_blackbox::check::{Report, check_history};
use listcast_blackbox::history::{Record, read_history, to_microseconds};
use listcast_blackbox::recorder::{HISTORY_SUFFIX, RecordArguments, RunArguments, record_machine, run_cluster};

/// Holds the process ID once `unshare` has created the namespaces, so that no inherited value can skip that step.
const NAMESPACE_VARIABLE: &str = "BLACKBOX_UNSHARED_PROCESS";

/// Checks listcast's promises on real processes under faults. Exits with 1 on a violation and 2 on any other failure.
#[derive(Parser)]
enum Arguments {
    /// Start a cluster on this machine, inject faults under load, and check the history
    Run(RunArguments),
    /// Record this machine's part of a cluster. Repeat the command to continue after it was killed
    Record(RecordArguments),
    /// Merge and check histories
    Check {
        /// History files, or directories to search for them
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// The largest difference between two machines' wall clocks when their recordings started, plus drift
        #[arg(long, default_value = "100ms", value_parser = listcast_blackbox::parse_duration)]
        clock_error: Duration,
    },
}

fn main() -> ExitCode {
    match run_subcommand(Arguments::parse()) {
        Ok(None) => ExitCode::SUCCESS,
        Ok(Some(report)) => {
            println!("{report}");
            ExitCode::from(u8::from(!report.violations.is_empty()))
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run_subcommand(arguments: Arguments) -> Result<Option<Report>> {
    let create_runtime = || tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    match arguments {
        Arguments::Run(arguments) => {
            if arguments.namespaces {
                enter_namespaces()?;
            }
            create_runtime()?.block_on(run_cluster(&arguments)).map(Some)
        }
        Arguments::Record(arguments) => create_runtime()?.block_on(record_machine(&arguments)).map(|()| None),
        Arguments::Check { paths, clock_error } => {
            let mut records = Vec::new();
            for path in &paths {
                collect_records(path, &mut records)?;
            }
            Ok(Some(check_history(&records, to_microseconds(clock_error))))
        }
    }
}

/// Executes this program again in new network and mount namespaces, unless that has happened.
fn enter_namespaces() -> Result<()> {
    let process_id = std::process::id().to_string();
    if std::env::var(NAMESPACE_VARIABLE).is_ok_and(|value| value == process_id) {
        return Ok(());
    }
    let mut command = Command::new("unshare");
    command.args(["--net", "--mount"]).arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
    Err(command.env(NAMESPACE_VARIABLE, process_id).exec()).context("cannot execute unshare")
}

fn collect_records(path: &Path, records: &mut Vec<Record>) -> Result<()> {
    if !path.is_dir() {
        records.extend(read_history(path)?);
        return Ok(());
    }
    for entry in path.read_dir()? {
        let path = entry?.path();
        if path.is_dir() || path.to_string_lossy().ends_with(HISTORY_SUFFIX) {
            collect_records(&path, records)?;
        }
    }
    Ok(())
}
