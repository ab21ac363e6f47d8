//! Times each feature other than the steady send, through each interface, on small and large inputs.
//!
//! Invariants:
//! - Each interface and feature set gets a fresh cluster.
//! - A wrong result, or a missing, repeated, reordered or altered message, fails the run.

mod features;
mod fixture;
mod interface;
mod table;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use features::FeatureSet;
use fixture::Fixture;
use interface::InterfaceKind;
use std::path::PathBuf;
use table::Table;

/// Times each feature of listcast through each interface, and prints a Markdown table.
#[derive(Parser)]
struct Arguments {
    /// The `listcast` executable [default: beside this one]
    #[arg(long)]
    executable: Option<PathBuf>,
    /// The interfaces to measure [default: all]
    #[arg(long, value_delimiter = ',')]
    interfaces: Vec<InterfaceKind>,
    /// The feature sets to measure [default: all]
    #[arg(long, value_delimiter = ',')]
    features: Vec<FeatureSet>,
    /// Divides the large inputs and the repetition counts
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    divisor: u32,
    /// The number of runs, of which the table shows the median
    #[arg(long, default_value_t = 1)]
    runs: u32,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let executable = arguments.executable.unwrap_or(std::env::current_exe()?.with_file_name("listcast"));
    let (kinds, feature_sets) = (select_values(&arguments.interfaces), select_values(&arguments.features));
    let mut table = Table::default();
    for _ in 0..arguments.runs {
        for &feature_set in feature_sets {
            for &kind in kinds.iter().filter(|&&kind| feature_set.is_available_through(kind)) {
                let mut fixture = Fixture::start(&executable, kind, arguments.divisor as usize, &mut table).await?;
                let result = feature_set.measure_features(&mut fixture).await;
                fixture.stop().await?;
                result.with_context(|| format!("{feature_set:?} through {kind:?}"))?;
            }
        }
    }
    print!("{}", table.format_markdown(kinds));
    Ok(())
}

/// Returns `selected`, or all values if it is empty.
fn select_values<T: ValueEnum>(selected: &[T]) -> &[T] {
    if selected.is_empty() { T::value_variants() } else { selected }
}
