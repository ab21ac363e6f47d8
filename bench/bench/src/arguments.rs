//! The command line.

use crate::phase::{NodeSelector, Phase, parse_seconds, parse_share};
use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use listcast_local_cluster::LocalClusterOptions;
use listcast_local_cluster::duration::parse_duration;
use listcast_workload::Workload;
use std::{net::IpAddr, num::NonZeroUsize, path::PathBuf, time::Duration};

const MAX_PRELOAD_BYTES: u64 = bytesize::PB;

/// The arguments of `listcast bench`.
#[derive(Debug, Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct BenchArguments {
    #[command(subcommand)]
    pub(crate) command: Option<BenchCommand>,
    #[command(flatten)]
    pub(crate) local: Box<LocalArguments>,
}

#[derive(Debug, Subcommand)]
pub enum BenchCommand {
    /// Benchmark a cluster that spans several machines
    #[command(subcommand)]
    Fleet(FleetCommand),
    /// Time each other feature through each interface
    Features(crate::features::FeatureArguments),
}

#[derive(Debug, Subcommand)]
pub enum FleetCommand {
    /// Run one machine's share of the nodes and of the load, and write its result file
    Run(Box<FleetRunArguments>),
    /// Merge the machines' result files into one report
    Report(FleetReportArguments),
}

/// The arguments that `bench` and `bench fleet run` share.
#[derive(Debug, Args)]
pub struct CommonArguments {
    /// Run the peers in the driver's process, through the library
    #[arg(long, conflicts_with_all = ["executable", "node_argument", "node_cpus"])]
    pub embedded: bool,
    /// Number of nodes on this machine
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=65_536))]
    pub nodes: u32,
    /// Number of groups of log-normal size
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
    pub groups: u32,
    /// Sizes of additional large groups
    #[arg(long, value_delimiter = ',', value_name = "SIZES")]
    pub large_groups: Vec<u32>,
    /// Number of --site names, which the hosts take in turn. They steer forwarding and placement, and add no delay
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub sites: Option<u16>,
    /// Give each group members of one site, and a namespace with that home site. The groups take the sites in turn
    #[arg(long, requires = "sites")]
    pub site_local_groups: bool,
    /// Create no namespaces for --site-local-groups, so that a hash picks each group's primary
    #[arg(long, requires = "site_local_groups")]
    pub no_home_sites: bool,
    /// Give every group one more member that is absent during the load, so that every message is retained. It returns at
    /// the end, and must receive them all
    #[arg(long)]
    pub absent_member: bool,
    /// Before the load, send this many payload bytes in the whole cluster, such as 10GB. Implies --absent-member
    #[arg(long, value_name = "SIZE", value_parser = parse_preload_size)]
    pub preload_backlog: Option<u64>,
    /// Length of every preloaded payload. Long ones make the preload faster [default: as in the load]
    #[arg(long, value_name = "BYTES", requires = "preload_backlog")]
    pub preload_payload_bytes: Option<usize>,
    /// Seed of the rosters, the traffic and the churn
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Replicas per shard [default: as for `init`]
    #[arg(long)]
    pub replicas: Option<u8>,
    /// Replicas that must fsync a write [default: as for `init`]
    #[arg(long)]
    pub write_quorum: Option<u8>,
    /// Shards at creation [default: as for `init`]
    #[arg(long)]
    pub shards: Option<u32>,
    /// Hosts that hold each sealed segment; 0 turns sealing off [default: as for `init`]
    #[arg(long)]
    pub segment_copies: Option<u8>,
    /// Size of unsealed retained messages at which a shard seals them [default: as for `init`]
    #[arg(long, value_name = "SIZE")]
    pub seal_size: Option<ByteSize>,
    /// A delivery that takes longer is late, and a phase passes only if its p99 is lower
    #[arg(long, default_value = "50ms", value_parser = parse_duration)]
    pub latency_limit: Duration,
    /// Time from a node's departure to its restart or replacement, which is at the end of the load at the latest
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub downtime: Duration,
    /// Share of the departures under churn that use SIGKILL instead of SIGTERM
    #[arg(long, default_value = "50%", value_parser = parse_share)]
    pub kill_share: f64,
    /// Share of the departures under churn after which a new peer replaces the old one
    #[arg(long, default_value = "25%", value_parser = parse_share)]
    pub permanent_share: f64,
    /// Group creations in flight on this machine
    #[arg(long, default_value_t = 2048)]
    pub create_concurrency: usize,
    /// Timeout of each step before the load
    #[arg(long, default_value = "5m", value_parser = parse_duration)]
    pub setup_timeout: Duration,
    /// Time after the load within which every message must be delivered
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub drain_timeout: Duration,
    /// Directory for the nodes' data and logs, which must be empty or absent [default: a temporary directory]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The `listcast` executable of the nodes [default: this one]
    #[arg(long)]
    pub executable: Option<PathBuf>,
    /// One more argument for every node, such as --node-argument=--disk-quota=1GiB
    #[arg(long, allow_hyphen_values = true)]
    pub node_argument: Vec<String>,
    /// CPUs of the nodes, in the syntax of `taskset -c`. The nodes take lists such as 0-4/5-9 in turn
    #[arg(long, value_delimiter = '/', value_name = "LISTS")]
    pub node_cpus: Vec<String>,
    /// CPUs of the driver, in the syntax of `taskset -c`
    #[arg(long, value_name = "LIST")]
    pub driver_cpus: Option<String>,
    /// Threads that run the applications [default: one per driver CPU if those are listed, else one per 4 CPUs]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub driver_threads: Option<u16>,
    /// Shortest time between two wake-ups of an application thread. It saves CPU time, and adds to every latency
    // 1ms saves a seventh of the driver's CPU time in a fleet. It is off because it would hide short latencies, and because the
    // floor's application has no such pause. Turn it on if CPU time is the limit. See `journal/fleet-driver.md`.
    #[arg(long, value_parser = parse_duration)]
    pub driver_poll_interval: Option<Duration>,

    /// Make each application's calls on a thread and a connection of their own, so that an overload does not slow its subscriber
    // It doubles the driver's threads and connections, so use it only with few nodes. See `journal/flow-control.md`.
    #[arg(long, conflicts_with = "embedded")]
    pub separate_senders: bool,
    /// Time before each phase's start and end over which the nodes' usage is read, at about 1 ms of CPU time per node
    /// [default: 2 ms per node in a fleet, else 0]
    #[arg(long, value_parser = parse_duration)]
    pub sampling_window: Option<Duration>,
}

/// Returns the name of one of `--sites`.
pub fn format_site_name(index: u32) -> String {
    format!("site-{index}")
}

fn parse_preload_size(text: &str) -> Result<u64, String> {
    let bytes = text.parse::<ByteSize>().ok().map(|size| size.as_u64());
    bytes.filter(|bytes| (1..=MAX_PRELOAD_BYTES).contains(bytes)).ok_or("expected a size from 1B to 1PB".into())
}

impl CommonArguments {
    pub fn has_absent_members(&self) -> bool {
        self.absent_member || self.preload_backlog.is_some()
    }

    /// Returns the number of sites that get a namespace.
    pub fn get_home_site_count(&self) -> u32 {
        self.sites.filter(|&count| count > 1 && self.site_local_groups && !self.no_home_sites).map_or(0, u32::from)
    }

    pub fn create_workload(&self, machine_count: u32) -> Result<Workload> {
        let peer_count = self.nodes.checked_mul(machine_count).context("there are too many nodes")?;
        let workload = Workload::new(self.seed, peer_count, self.groups, self.large_groups.clone())?;
        let Some(site_count) = self.sites.filter(|_| self.site_local_groups) else { return Ok(workload) };
        // In a fleet, each machine is one host.
        let peers_per_host = if machine_count > 1 { self.nodes } else { 1 };
        workload.with_site_local_groups(site_count.into(), peers_per_host).context("--site-local-groups")
    }

    pub fn create_cluster_options(&self) -> Result<LocalClusterOptions> {
        if let Some(directory) = &self.dir {
            let is_empty = directory.read_dir().map_or(true, |mut entries| entries.next().is_none());
            anyhow::ensure!(is_empty, "--dir {} is not empty: a benchmark needs a new cluster", directory.display());
        }
        let executable = self.executable.clone().map_or_else(std::env::current_exe, Ok)?;
        Ok(LocalClusterOptions {
            directory: self.dir.clone(),
            replica_count: self.replicas,
            write_quorum: self.write_quorum,
            shard_count: self.shards,
            segment_copy_count: self.segment_copies,
            seal_bytes: self.seal_size.map(|size| size.as_u64()),
            node_arguments: self.node_argument.clone(),
            cpu_lists: self.node_cpus.clone(),
            timeout: self.setup_timeout,
            ..LocalClusterOptions::new(executable, self.nodes as usize)
        })
    }
}

#[derive(Debug, Args)]
pub struct OutputArguments {
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Add one row per second to the table
    #[arg(long)]
    pub timeline: bool,
    /// Add the first and last lines of each kind in the nodes' logs, which a fleet's result files keep
    #[arg(long)]
    pub logs: bool,
    /// Also write the report, as Markdown and JSON with SVG plots, to this directory
    #[arg(long)]
    pub report_dir: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub struct LocalArguments {
    /// Sends per second. A list runs one phase per rate on the same cluster
    #[arg(long, default_value = "1000", value_delimiter = ',')]
    pub rate: Vec<f64>,
    /// Search, starting at --rate, for the highest rate that passes for --duration
    #[arg(long, conflicts_with_all = ["kill", "terminate", "restart_share", "join_burst"])]
    pub search: bool,
    /// Find the peak rate, starting at --rate. Then offer each of these multiples of it for --duration, first with the same
    /// traffic and then as a flood on one group
    #[arg(long, value_delimiter = ',', value_name = "FACTORS", conflicts_with_all = [
        "search", "kill", "terminate", "restart_share", "churn", "join_burst", "max_group_rate", "large_groups",
    ])]
    pub overload: Vec<f64>,
    /// With --overload, give all groups the same rate
    #[arg(long, requires = "overload")]
    pub uniform: bool,
    /// Send with durable=false. A lost delivery fails the run. With --nats-server, publish through core NATS
    #[arg(long, conflicts_with_all = [
        "search", "overload", "kill", "terminate", "restart_share", "churn", "join_burst", "phase", "absent_member",
        "preload_backlog",
    ])]
    pub transient: bool,
    /// Length of every payload [default: log-normal, with a median of 200]
    #[arg(long, value_name = "BYTES")]
    pub payload_bytes: Option<usize>,
    /// Unresolved calls at which an application skips its sends [default: no limit]
    #[arg(long, value_name = "COUNT")]
    pub window: Option<NonZeroUsize>,
    /// Duration of each measured phase
    #[arg(long, default_value = "10s", value_parser = parse_seconds)]
    pub duration: u32,
    /// Duration of the load before the first measured phase
    #[arg(long, default_value = "2s", value_parser = parse_seconds)]
    pub warm_up: u32,
    /// Sends per second to the large groups together, 4 KB each
    #[arg(long, default_value_t = 10.0)]
    pub large_group_rate: f64,
    /// Highest rate of one group
    #[arg(long)]
    pub max_group_rate: Option<f64>,
    /// Share of the sends that goes to one group, in addition to its Zipf share
    #[arg(long, default_value = "0", value_parser = parse_share)]
    pub hot_group_share: f64,
    /// Indexes of nodes that get SIGKILL midway, or `primary` for the busiest primary
    #[arg(long, value_delimiter = ',', value_name = "INDEXES")]
    pub kill: Vec<NodeSelector>,
    /// Indexes of nodes that get SIGTERM midway, or `primary`
    #[arg(long, value_delimiter = ',', value_name = "INDEXES")]
    pub terminate: Vec<NodeSelector>,
    /// Share of the nodes that gets SIGKILL midway
    #[arg(long, default_value = "0", value_parser = parse_share)]
    pub restart_share: f64,
    /// Share of the nodes that departs per minute, such as 2%
    #[arg(long, default_value = "0", value_parser = parse_share)]
    pub churn: f64,
    /// Add a phase of 10 s in which this many groups change membership
    #[arg(long, value_name = "COUNT")]
    pub join_burst: Option<u32>,
    /// Run these phases instead, without pauses. See `bench fleet run --help` for the syntax
    #[arg(long, conflicts_with_all = [
        "rate", "search", "duration", "warm_up", "large_group_rate", "max_group_rate", "hot_group_share", "kill",
        "terminate", "restart_share", "churn", "join_burst", "overload", "payload_bytes", "window",
    ])]
    pub phase: Vec<Phase>,
    /// Nodes that share a --host name
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..), conflicts_with = "site_local_groups")]
    pub nodes_per_host: u32,
    /// Node i uses this port + 2i and the next. Below the ephemeral range, no other program takes them during a restart
    /// [default: free ports]
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
    /// Measure three servers of this NATS executable instead, with --nodes clients. Needs the cargo feature `nats`
    #[arg(long, value_name = "PATH", conflicts_with_all = [
        "embedded", "absent_member", "preload_backlog", "segment_copies", "seal_size",
    ])]
    pub nats_server: Option<PathBuf>,
    /// Let NATS acknowledge without fsync
    #[arg(long, requires = "nats_server")]
    pub nats_no_fsync: bool,
    #[command(flatten)]
    pub common: CommonArguments,
    #[command(flatten)]
    pub output: OutputArguments,
}

#[derive(Debug, Args)]
#[command(args_override_self = true)]
pub struct FleetRunArguments {
    /// HOST:PORT of every machine's driver, in the same order everywhere. Its nodes use the next 2 * --nodes ports,
    /// and an absent member two more
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDRESSES")]
    pub machines: Vec<String>,
    /// This machine's index in --machines. Machine 0 creates the cluster and is the reference clock
    #[arg(long)]
    pub machine_index: u32,
    /// File with the cluster secret, the same on every machine
    #[arg(long)]
    pub secret_file: PathBuf,
    /// File that receives this machine's result. It is replaced every few seconds
    #[arg(long)]
    pub output: PathBuf,
    /// One phase as KEY=VALUE,... with the keys name, duration, rate, max-group-rate, hot-group-share,
    /// large-group-rate, payload-bytes, window, churn, joins, grow, kill, terminate, restart-share and rolling-share.
    /// Values are for the whole fleet. With audit=DRAIN_TIMEOUT, the load pauses after the phase for an audit
    #[arg(long, required = true)]
    pub phase: Vec<Phase>,
    /// Unix time in seconds before which the first phase does not start [default: when every machine is ready]
    #[arg(long)]
    pub start_time: Option<u64>,
    /// Unix time in seconds by which the phases should have ended, without their audits. After a slow set-up, the first
    /// phase loses up to two thirds of its duration
    #[arg(long)]
    pub end_time: Option<u64>,
    /// Shell command that every machine runs before its nodes start. START_TIME holds a Unix time in seconds that is the
    /// same on all machines, and about a second ahead
    #[arg(long, value_name = "COMMAND")]
    pub baseline_command: Option<String>,
    /// HOST:PORT of a seed node [default: the first node of each of the first three machines]
    #[arg(long)]
    pub seed_address: Vec<String>,
    /// The --site name of this machine's nodes
    #[arg(long, conflicts_with = "sites")]
    pub site: Option<String>,
    /// Address to listen on [default: the address of this machine's entry in --machines]
    #[arg(long)]
    pub listen_ip: Option<IpAddr>,
    /// Nodes that start at a time on this machine
    #[arg(long, default_value = "4")]
    pub start_concurrency: NonZeroUsize,
    /// Time after the start of all nodes at which the run goes on although the cluster has not settled
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    pub settle_timeout: Duration,
    /// Time for which the machines wait for the next late one. They then go on without it, until it has caught up
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub exchange_timeout: Duration,
    #[command(flatten)]
    pub common: CommonArguments,
}

#[derive(Debug, Args)]
pub struct FleetReportArguments {
    /// The result files of one run
    #[arg(required = true)]
    pub files: Vec<PathBuf>,
    #[command(flatten)]
    pub output: OutputArguments,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_arguments(line: &str) -> Result<(), clap::Error> {
        BenchArguments::augment_args(clap::Command::new("bench")).try_get_matches_from(line.split(' ')).map(drop)
    }

    #[test]
    fn options_that_would_be_ignored_are_refused() {
        parse_arguments("bench --rate 10,20 --kill 1,2").unwrap();
        parse_arguments("bench --phase duration=1s --phase duration=2s,rate=5").unwrap();
        parse_arguments("bench fleet report a b --json").unwrap();
        assert!(parse_arguments("bench --phase duration=1s --rate 5").is_err());
        assert!(parse_arguments("bench --search --kill 1").is_err());
    }
}
