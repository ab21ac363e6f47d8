//! Runs a range of seeds, replays one with tracing output, or runs a fleet scenario.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use clap::{Args, Parser};
use listcast_sim::check::Promise;
use listcast_sim::fleet::FleetCommand;
use listcast_sim::{RunConfiguration, RunReport, run_configuration, trace};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Simulates listcast clusters under faults and checks every promise.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds and lists those that fail.
    Run(RunArguments),
    /// Runs a scenario with up to 150,000 peers and prints its figures. RUST_LOG=listcast_sim::fleet=info shows the progress.
    Fleet(Box<FleetCommand>),
    /// Runs one seed and prints its trace.
    Replay {
        /// The seed.
        seed: u64,
        /// Which events to print, such as "info,listcast_shard=trace". "debug" includes every call and delivery.
        #[arg(long, env = "RUST_LOG", default_value = "debug")]
        filter: String,
        #[command(flatten)]
        workload: WorkloadArguments,
    },
}

#[derive(Args)]
struct WorkloadArguments {
    /// Every seed has MQTT clients, and an even one has no fault of the cluster.
    #[arg(long = "mqtt")]
    is_mqtt: bool,
}

impl WorkloadArguments {
    fn create_configuration(&self, seed: u64) -> RunConfiguration {
        if self.is_mqtt { RunConfiguration::from_mqtt_seed(seed) } else { RunConfiguration::from_seed(seed) }
    }
}

#[derive(Args)]
struct RunArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
    /// The number of threads [default: the number of cores].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Starts no more seeds after this many failures.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
}

#[derive(Default)]
struct Summary {
    totals: BTreeMap<&'static str, u64>,
    failed_seeds: BTreeMap<Promise, Vec<u64>>,
    run_count: u64,
}

impl Summary {
    fn add_report(&mut self, seed: u64, report: RunReport) {
        self.run_count += 1;
        let counts = [
            ("acknowledged calls", report.acknowledged_count as u64),
            ("backups", report.backup_count as u64),
            ("calls", report.call_count as u64),
            ("converged runs", report.has_converged.into()),
            ("datagrams", report.datagram_count),
            ("decommissions", report.decommission_count as u64),
            ("long absences", report.absence_count as u64),
            ("deliveries", report.delivery_count as u64),
            ("deliveries to devices", report.device_delivery_count as u64),
            ("gap notices", report.gap_count as u64),
            ("sealed messages compared", report.compared_message_count as u64),
            ("sealed segments", report.segment_count as u64),
            ("shard splits", report.split_count as u64),
            ("simulated seconds", report.duration.as_secs()),
            ("unknown calls", report.unknown_count as u64),
        ];
        counts.into_iter().for_each(|(name, count)| *self.totals.entry(name).or_default() += count);
        if let Some(violation) = report.violation {
            println!("seed {seed}: {violation}");
            self.failed_seeds.entry(violation.promise).or_default().push(seed);
        }
    }

    fn count_failures(&self) -> usize {
        self.failed_seeds.values().map(Vec::len).sum()
    }
}

fn run_range(arguments: &RunArguments) -> bool {
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let end_seed = arguments.first_seed.saturating_add(arguments.seed_count);
    let next_seed = &AtomicU64::new(arguments.first_seed);
    let (sender, receiver) = mpsc::sync_channel(thread_count);
    let (start, mut summary) = (Instant::now(), Summary::default());
    std::thread::scope(|scope| {
        for sender in vec![sender; thread_count] {
            scope.spawn(move || {
                let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
                let run_seed = |seed| run_configuration(arguments.workload.create_configuration(seed));
                seeds.take_while(|seed| *seed < end_seed).try_for_each(|seed| sender.send((seed, run_seed(seed))).ok())
            });
        }
        let mut last_progress = start;
        for (seed, report) in receiver {
            summary.add_report(seed, report);
            if summary.count_failures() >= arguments.max_failures {
                next_seed.fetch_max(end_seed, Ordering::Relaxed);
            }
            if last_progress.elapsed() >= PROGRESS_INTERVAL {
                last_progress = Instant::now();
                eprintln!(
                    "{} of {} seeds, {} failed",
                    summary.run_count,
                    arguments.seed_count,
                    summary.count_failures()
                );
            }
        }
    });
    let (run_count, failure_count) = (summary.run_count, summary.count_failures());
    println!("{run_count} seeds in {:.1?} on {thread_count} threads, {failure_count} failed", start.elapsed());
    summary.totals.iter().for_each(|(name, total)| println!("{total:>14} {name}"));
    summary.failed_seeds.iter().for_each(|(promise, seeds)| println!("failed {promise:?}: {seeds:?}"));
    failure_count == 0
}

fn replay_seed(configuration: RunConfiguration, filter: &str) -> bool {
    trace::install_subscriber(filter);
    println!("{configuration:?}");
    let (seed, mut report) = (configuration.seed, run_configuration(configuration));
    let violation = report.violation.take();
    println!("{report:?}");
    violation.inspect(|violation| println!("seed {seed}: {violation}")).is_none()
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Run(arguments) => run_range(&arguments),
        Command::Fleet(command) => command.run_scenario().inspect_err(|error| eprintln!("{error:#}")).is_ok(),
        Command::Replay { seed, filter, workload } => replay_seed(workload.create_configuration(seed), &filter),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
