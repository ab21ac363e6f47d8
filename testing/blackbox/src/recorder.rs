//! The two ways to record: a whole cluster on this machine, or this machine's part of a larger one.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::parse_duration;
use anyhow::{Result, bail, ensure};
use clap::{Args, ValueEnum};
use futures_util::future::OptionFuture;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use crate::check::{Report, check_history};
use crate::client::WorkloadOptions;
use crate::cluster::{AddressPlan, Cluster, ClusterOptions, run_command};
use crate::devices::run_devices;
use crate::faults::{Fault, Injector};
use crate::history::{HistoryWriter, read_history, to_microseconds};

/// The suffix of history files.
pub const HISTORY_SUFFIX: &str = ".history.jsonl";
const SHORT_RETENTION_LIMIT: Duration = Duration::from_secs(3600);

/// The options of both `run` and `record`.
#[derive(Args)]
pub struct CommonArguments {
    /// The listcast binary
    #[arg(long, default_value = "target/release/listcast")]
    binary: PathBuf,
    /// The binary of an earlier release, which runs until the fault `upgrade`
    #[arg(long)]
    initial_binary: Option<PathBuf>,
    /// The binary of the previous release, which runs until the fault `rolling-upgrade` has replaced it
    #[arg(long, conflicts_with = "initial_binary")]
    previous_binary: Option<PathBuf>,
    /// Receives the history and the nodes' logs
    #[arg(long)]
    output_directory: PathBuf,
    /// The duration of the workload
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// Seeds the workload and the fault schedule
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The faults to inject. Default: none for `record`; for `run`, all that need no other option
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    faults: Option<Vec<Fault>>,
    /// Actions per second of each client. An action is about two requests
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The number of groups that all clients share
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    groups: u32,
    /// The cluster's retention period
    #[arg(long, default_value = "24h", value_parser = parse_duration)]
    retention: Duration,
    /// The cluster's replica count. Below the default, a destroyed disk may block a shard: see the recovery rule
    #[arg(long, default_value_t = 5)]
    replicas: u8,
    /// The cluster's write quorum
    #[arg(long, default_value_t = 4)]
    write_quorum: u8,
    /// The sites that the nodes are assigned to in turn
    #[arg(long, value_delimiter = ',', default_value = "default")]
    sites: Vec<String>,
    /// The time in which the cluster must recover and deliver everything
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    recovery_timeout: Duration,
}

/// The options of `run`.
#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The number of nodes
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u32).range(6..))]
    nodes: u32,
    /// The number of hosts that the nodes are assigned to in turn. Default: one for each node
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..))]
    hosts: Option<u32>,
    /// Run in new network and mount namespaces, which allows partitions, loss and a full disk. Needs root and nft
    #[arg(long)]
    pub namespaces: bool,
}

/// The options of `record`.
#[derive(Args)]
pub struct RecordArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// Names this machine's history and nodes. It must differ between machines
    #[arg(long)]
    name: String,
    /// The number of nodes to start
    #[arg(long, default_value_t = 1)]
    nodes: u32,
    /// The data directory of a node that another program runs. Repeatable
    #[arg(long, conflicts_with = "faults")]
    attach: Vec<PathBuf>,
    /// Receives the data directories of the started nodes
    #[arg(long, default_value = "data")]
    data_directory: PathBuf,
    /// The cluster's secret, equal on all machines
    #[arg(long, default_value = "secret")]
    secret_file: PathBuf,
    /// The address of the first node. The others use the following ports
    #[arg(long, default_value = "127.0.0.1:7400")]
    listen: SocketAddr,
    /// HOST:PORT of nodes on other machines
    #[arg(long, value_delimiter = ',')]
    seed_nodes: Vec<String>,
    /// Create the cluster, unless the first node's data directory exists. For one machine only
    #[arg(long)]
    init: bool,
    /// One --host name for all started nodes. Default: a different one for each
    #[arg(long)]
    host: Option<String>,
    /// Make the started nodes serve anonymous MQTT clients, 1,000 ports above their own
    #[arg(long)]
    mqtt: bool,
    /// IP:PORT of nodes with --mqtt, to which this machine connects devices. For one machine only, which must not fail
    #[arg(long, value_delimiter = ',')]
    edges: Vec<SocketAddr>,
}

impl CommonArguments {
    fn create_cluster_options(&self, name: &str, addresses: AddressPlan) -> ClusterOptions {
        ClusterOptions {
            binary: self.binary.clone(),
            initial_binary: self.initial_binary.clone(),
            previous_binary: self.previous_binary.clone(),
            name: name.into(),
            data_directory: self.output_directory.join("data"),
            log_directory: self.output_directory.clone(),
            secret_file: self.output_directory.join("secret"),
            addresses,
            external_seeds: Vec::new(),
            hosts: Vec::new(),
            sites: self.sites.clone(),
            recovery_timeout: self.recovery_timeout,
            workload: WorkloadOptions {
                group_count: self.groups as usize,
                actions_per_second: self.rate.into(),
                has_short_retention: self.retention < SHORT_RETENTION_LIMIT,
                is_before_upgrade: Arc::new(self.initial_binary.is_some().into()),
                is_activated: Arc::new((self.initial_binary.is_none() && self.previous_binary.is_none()).into()),
                home_groups: Arc::default(),
            },
            has_mqtt: false,
            external_edges: Vec::new(),
            seed: self.seed,
        }
    }

    fn open_cluster(&self, options: ClusterOptions) -> Result<(Cluster, PathBuf)> {
        std::fs::create_dir_all(&self.output_directory)?;
        std::fs::create_dir_all(&options.data_directory)?;
        let path = self.output_directory.join(format!("{}{HISTORY_SUFFIX}", options.name));
        Ok((Cluster::new(options, Arc::new(HistoryWriter::open(&path, self.retention)?)), path))
    }

    /// Returns the faults given, or else those of `default` that the other options allow.
    fn select_faults(&self, default: Vec<Fault>, has_namespaces: bool) -> Result<Vec<Fault>> {
        let is_possible = |fault: &Fault| match fault {
            Fault::Offline => self.retention < SHORT_RETENTION_LIMIT,
            Fault::Upgrade => self.initial_binary.is_some(),
            Fault::RollingUpgrade => self.previous_binary.is_some(),
            Fault::SiteLoss => self.sites.len() > 1,
            _ => has_namespaces || !fault.needs_namespaces(),
        };
        let Some(faults) = &self.faults else { return Ok(default.into_iter().filter(is_possible).collect()) };
        match faults.iter().find(|fault| !is_possible(fault)) {
            Some(Fault::Offline) => bail!("the fault Offline needs a --retention below {SHORT_RETENTION_LIMIT:?}"),
            Some(Fault::Upgrade) => bail!("the fault Upgrade needs --initial-binary"),
            Some(Fault::RollingUpgrade) => bail!("the fault RollingUpgrade needs --previous-binary"),
            Some(Fault::SiteLoss) => bail!("the fault SiteLoss needs at least two --sites"),
            Some(fault) => bail!("the fault {fault:?} needs `run --namespaces`"),
            None => Ok(faults.clone()),
        }
    }
}

/// Records a whole cluster under faults and checks the history. With `arguments.namespaces`, the process must already
/// be in network and mount namespaces of its own.
pub async fn run_cluster(arguments: &RunArguments) -> Result<Report> {
    let common = &arguments.common;
    let is_empty = common.output_directory.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "--output-directory {} is not empty", common.output_directory.display());
    let default_faults = Fault::value_variants().iter().copied().filter(|fault| *fault != Fault::Backlog).collect();
    let faults = common.select_faults(default_faults, arguments.namespaces)?;
    if arguments.namespaces {
        run_command(Command::new("ip").args(["link", "set", "lo", "up"]))?;
    }
    // A random block of loopback addresses keeps a stopped node's address from being taken by another program.
    let first_address = Ipv4Addr::new(127, rand::random_range(1..255), rand::random_range(0..240), 1);
    let addresses = AddressPlan::ConsecutiveAddresses(first_address, rand::random_range(10_000..30_000));
    let hosts = (0..arguments.hosts.unwrap_or(0)).map(|index| format!("host-{index}")).collect();
    // Devices need the activation of --binary, and with a short retention period a fault could end a session.
    let is_activated = common.previous_binary.is_none() || faults.contains(&Fault::RollingUpgrade);
    let has_devices = common.initial_binary.is_none() && is_activated && common.retention >= SHORT_RETENTION_LIMIT;
    let (cluster, history_path) = common.open_cluster(ClusterOptions {
        hosts,
        has_mqtt: has_devices,
        ..common.create_cluster_options("node", addresses)
    })?;
    let has_workload_ended = AtomicBool::new(false);
    let recording = async {
        cluster.initialize(common.retention, common.replicas, common.write_quorum)?;
        for _ in 0..arguments.nodes {
            cluster.add_node().await?;
        }
        if cluster.wait_until_healthy().await {
            let end_time = cluster.history.start_time + to_microseconds(common.duration);
            Injector::new(&cluster, common.retention, common.seed).run_schedule(&faults, end_time, true).await?;
        }
        end_workload(&cluster, &has_workload_ended);
        wait_until_complete(&cluster, &history_path).await
    };
    supervise_recording(&cluster, recording, has_devices.then_some(&has_workload_ended)).await?;
    let report = check_history(&read_history(&history_path)?, 0);
    if report.violations.is_empty() {
        std::fs::remove_dir_all(&cluster.options.data_directory)?;
    }
    Ok(report)
}

/// Records this machine's nodes until the workload's duration and the recovery timeout have passed since the history's
/// anchor. A second call with the same arguments continues the history of a killed one.
pub async fn record_machine(arguments: &RecordArguments) -> Result<()> {
    let common = &arguments.common;
    let faults = common.select_faults(Vec::new(), false)?;
    let has_devices = !arguments.edges.is_empty();
    ensure!(arguments.nodes > 0 || !arguments.attach.is_empty() || has_devices, "--nodes 0 needs --attach or --edges");
    ensure!(arguments.nodes > 0 || faults.is_empty(), "--faults needs --nodes above 0");
    let (cluster, _) = common.open_cluster(ClusterOptions {
        data_directory: arguments.data_directory.clone(),
        secret_file: arguments.secret_file.clone(),
        external_seeds: arguments.seed_nodes.clone(),
        hosts: Vec::from_iter(arguments.host.clone()),
        has_mqtt: arguments.mqtt,
        external_edges: arguments.edges.clone(),
        ..common.create_cluster_options(&arguments.name, AddressPlan::ConsecutivePorts(arguments.listen))
    })?;
    let has_workload_ended = AtomicBool::new(false);
    let recording = async {
        if arguments.init {
            cluster.initialize(common.retention, common.replicas, common.write_quorum)?;
        }
        for _ in 0..arguments.nodes {
            cluster.add_node().await?;
        }
        for data_directory in &arguments.attach {
            cluster.attach_node(data_directory).await?;
        }
        let end_time = cluster.history.start_time + to_microseconds(common.duration);
        let seed = xxhash_rust::xxh3::xxh3_64_with_seed(arguments.name.as_bytes(), common.seed);
        Injector::new(&cluster, common.retention, seed).run_schedule(&faults, end_time, false).await?;
        end_workload(&cluster, &has_workload_ended);
        let remaining = end_time + to_microseconds(common.recovery_timeout) - cluster.history.get_time();
        sleep(Duration::from_micros(remaining.max(0) as u64)).await;
        Ok(())
    };
    supervise_recording(&cluster, recording, has_devices.then_some(&has_workload_ended)).await
}

/// Runs `recording` while the nodes are supervised, and stops them however it ends. With `has_workload_ended`, it also
/// runs the devices.
async fn supervise_recording(
    cluster: &Cluster,
    recording: impl Future<Output = Result<()>>,
    has_workload_ended: Option<&AtomicBool>,
) -> Result<()> {
    let devices = OptionFuture::from(has_workload_ended.map(|flag| run_devices(cluster, flag)));
    let mut termination = signal(SignalKind::terminate())?;
    let result = tokio::select! {
        result = recording => result,
        Some(()) = devices => unreachable!("the devices never end"),
        result = cluster.supervise_nodes() => result,
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("received SIGINT")),
        _ = termination.recv() => Err(anyhow::anyhow!("received SIGTERM")),
    };
    cluster.stop_nodes();
    cluster.history.flush();
    result
}

fn end_workload(cluster: &Cluster, has_workload_ended: &AtomicBool) {
    has_workload_ended.store(true, Ordering::Relaxed);
    cluster.history.report_fault("the workload ends".into());
    cluster.get_nodes().iter().for_each(|node| node.client.end_workload());
}

/// Waits until two consecutive checks find nothing missing, or until the recovery timeout.
async fn wait_until_complete(cluster: &Cluster, history_path: &Path) -> Result<()> {
    let deadline = Instant::now() + cluster.options.recovery_timeout;
    let mut complete_count = 0;
    while complete_count < 2 && Instant::now() < deadline {
        sleep(crate::client::OPERATION_TIMEOUT).await;
        cluster.history.flush();
        let path = history_path.to_owned();
        let report = tokio::task::spawn_blocking(move || read_history(&path).map(|records| check_history(&records, 0)));
        complete_count = if report.await??.is_incomplete { 0 } else { complete_count + 1 };
    }
    Ok(())
}
