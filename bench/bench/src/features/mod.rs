//! Times each feature other than the steady send, through each interface, on small and large inputs.
//!
//! Invariants:
//! - Each interface and feature set gets a fresh cluster.
//! - A wrong result, or a missing, repeated, reordered or altered message, fails the run.

mod fixture;
mod interface;
mod sets;
mod table;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use fixture::Fixture;
use interface::InterfaceKind;
use sets::FeatureSet;
use std::path::PathBuf;
use table::Table;

#[derive(Debug, Args)]
pub struct FeatureArguments {
    /// The `listcast` executable [default: this one]
    #[arg(long)]
    executable: Option<PathBuf>,
    /// The `sdk` directory of a checkout in which the TypeScript client is built; `python3` must find the Python client
    #[arg(long, value_name = "DIR")]
    sdk_directory: Option<PathBuf>,
    /// The interfaces to measure [default: all, but python and typescript only with --sdk-directory]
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

/// Prints a Markdown table. The interfaces' clients get a runtime of two threads.
pub async fn run_features(arguments: FeatureArguments) -> Result<()> {
    let (_cancel_signal, cancellation) = tokio::sync::oneshot::channel::<()>();
    let run_until_cancelled = move || {
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
            tokio::select! {
                result = measure_features(arguments) => result,
                _ = cancellation => Ok(()),
            }
        })
    };
    tokio::task::spawn_blocking(run_until_cancelled).await?
}

async fn measure_features(arguments: FeatureArguments) -> Result<()> {
    let executable = arguments.executable.clone().unwrap_or(std::env::current_exe()?);
    let (mut kinds, feature_sets) = (select_values(&arguments.interfaces).to_vec(), select_values(&arguments.features));
    if arguments.interfaces.is_empty() && arguments.sdk_directory.is_none() {
        kinds.retain(|kind| !kind.needs_sdk());
    }
    let mut table = Table::default();
    for _ in 0..arguments.runs {
        for &feature_set in feature_sets {
            for &kind in kinds.iter().filter(|&&kind| feature_set.is_available_through(kind)) {
                let is_embedded = kind == InterfaceKind::Library || matches!(feature_set, FeatureSet::EmbeddedApi);
                let mut fixture = Fixture::start(&executable, &arguments, kind, is_embedded, &mut table).await?;
                let result = feature_set.measure_features(&mut fixture).await;
                fixture.stop().await?;
                result.with_context(|| format!("{feature_set:?} through {kind:?}"))?;
            }
        }
    }
    print!("{}", table.format_markdown(&kinds));
    Ok(())
}

/// Returns `selected`, or all values if it is empty.
fn select_values<T: ValueEnum>(selected: &[T]) -> &[T] {
    if selected.is_empty() { T::value_variants() } else { selected }
}
