//! The nodes of one recorder, each with its client.

mod node;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::check::Promise;
use crate::client::{Api, Client, WorkloadOptions};
use crate::history::{Entry, HistoryWriter, to_microseconds};
pub use node::NodeProcess;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The documented 10 s, plus scheduling delay.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(13);
/// A status can predate the detection of the last fault, so it has to hold for this long.
const HEALTH_CONFIRMATION_PERIOD: Duration = Duration::from_secs(2);
const PANIC_EXIT_CODE: i32 = 101;

/// How nodes get their addresses.
pub enum AddressPlan {
    /// Consecutive IP addresses with one port, so that a packet filter can tell the nodes apart.
    ConsecutiveAddresses(Ipv4Addr, u16),
    /// Consecutive ports of one IP address.
    ConsecutivePorts(SocketAddr),
}

pub struct ClusterOptions {
    pub binary: PathBuf,
    pub initial_binary: Option<PathBuf>,
    pub previous_binary: Option<PathBuf>,
    pub name: String,
    pub data_directory: PathBuf,
    pub log_directory: PathBuf,
    pub secret_file: PathBuf,
    pub addresses: AddressPlan,
    pub external_seeds: Vec<String>,
    /// The nodes get these host names in turn. Without any, each node is a host of its own.
    pub hosts: Vec<String>,
    pub sites: Vec<String>,
    pub recovery_timeout: Duration,
    pub workload: WorkloadOptions,
    pub has_mqtt: bool,
    /// The MQTT addresses of nodes on other machines.
    pub external_edges: Vec<SocketAddr>,
    pub seed: u64,
}

pub struct Node {
    pub name: String,
    pub site: String,
    pub data_directory: PathBuf,
    pub client: Arc<Client>,
    /// `None` for a node that another program runs.
    process: Option<Mutex<NodeProcess>>,
    tasks: Mutex<JoinSet<()>>,
}

impl Node {
    pub fn lock_process(&self) -> MutexGuard<'_, NodeProcess> {
        self.process.as_ref().expect("faults are not injected into attached nodes").lock().unwrap()
    }
}

pub struct Cluster {
    pub options: ClusterOptions,
    pub history: Arc<HistoryWriter>,
    /// From the oldest to the newest.
    nodes: Mutex<Vec<Arc<Node>>>,
    node_count: AtomicU32,
    address_count: AtomicU32,
    peak_memory: AtomicU64,
}

impl Cluster {
    pub fn new(options: ClusterOptions, history: Arc<HistoryWriter>) -> Self {
        let (nodes, node_count, address_count, peak_memory) = Default::default();
        Self { options, history, nodes, node_count, address_count, peak_memory }
    }

    /// Runs `listcast init` for the first node, unless its data directory exists.
    pub fn initialize(&self, retention: Duration, replica_count: u8, write_quorum: u8) -> Result<()> {
        let directory = self.options.data_directory.join(format!("{}-0", self.options.name));
        if directory.exists() {
            return Ok(());
        }
        let mut command = Command::new(self.get_binary());
        command.arg("init").arg("--data-dir").arg(directory).arg("--secret-file").arg(&self.options.secret_file);
        command.args(["--replicas", &replica_count.to_string(), "--write-quorum", &write_quorum.to_string()]);
        run_command(command.args(["--retention", &format!("{}s", retention.as_secs())]))
    }

    pub fn get_binary(&self) -> PathBuf {
        let is_before_upgrade = self.options.workload.is_before_upgrade.load(Ordering::Relaxed);
        let previous_binary = self
            .options
            .previous_binary
            .as_ref()
            .filter(|_| !self.options.workload.is_activated.load(Ordering::Relaxed));
        self.options
            .initial_binary
            .as_ref()
            .filter(|_| is_before_upgrade)
            .or(previous_binary)
            .unwrap_or(&self.options.binary)
            .clone()
    }

    pub fn get_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().unwrap().clone()
    }

    pub fn get_peak_memory(&self) -> u64 {
        self.peak_memory.load(Ordering::Relaxed)
    }

    pub fn allocate_address(&self) -> SocketAddr {
        let index = self.address_count.fetch_add(1, Ordering::Relaxed);
        match self.options.addresses {
            AddressPlan::ConsecutiveAddresses(first, port) => {
                (Ipv4Addr::from_bits(first.to_bits() + index), port).into()
            }
            AddressPlan::ConsecutivePorts(first) => (first.ip(), first.port().wrapping_add(index as u16)).into(),
        }
    }

    /// Returns a process with a new address, which is not started yet.
    pub fn create_process(&self, name: &str, host_index: usize, site: &str) -> NodeProcess {
        let (options, host) =
            (&self.options, self.options.hosts.iter().cycle().nth(host_index).map_or(name, String::as_str));
        let arguments =
            ["--secret-file", &options.secret_file.to_string_lossy(), "--host", host, "--site", site].map(String::from);
        NodeProcess {
            binary: self.get_binary(),
            data_directory: options.data_directory.join(name),
            log_path: options.log_directory.join(format!("{name}.log")),
            arguments: arguments.into(),
            address: self.allocate_address(),
            seeds: self.list_seeds(),
            has_mqtt: options.has_mqtt && self.get_binary() == options.binary,
            disk_quota: None,
            may_fail: false,
            is_draining: false,
            child: None,
        }
    }

    /// Starts a node with a new name and address, and its client.
    pub async fn add_node(&self) -> Result<()> {
        let index = self.node_count.fetch_add(1, Ordering::Relaxed) as usize;
        let name = format!("{}-{index}", self.options.name);
        let mut process = self.create_process(&name, index, &self.options.sites[index % self.options.sites.len()]);
        process.start()?;
        self.start_client(name, process.data_directory.clone(), Some(process)).await
    }

    /// Starts a client for the node that another program runs in `data_directory`.
    pub async fn attach_node(&self, data_directory: &Path) -> Result<()> {
        self.node_count.fetch_add(1, Ordering::Relaxed);
        self.start_client(data_directory.display().to_string(), data_directory.into(), None).await
    }

    async fn start_client(&self, name: String, data_directory: PathBuf, process: Option<NodeProcess>) -> Result<()> {
        let api = Api::new(data_directory.clone())?;
        let deadline = Instant::now() + self.options.recovery_timeout;
        let status = loop {
            match api.get_json("/v1/status").await {
                Ok(status) => break status,
                Err(error) if Instant::now() > deadline => bail!("{name} does not serve its API: {error:#}"),
                Err(_) => sleep(POLL_INTERVAL / 4).await,
            }
        };
        let peer_id = status["peer_id"].as_str().context("the status has no \"peer_id\"")?;
        let uses_session = self.node_count.load(Ordering::Relaxed).is_multiple_of(2);
        let seed = xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), self.options.seed);
        let (client, tasks) =
            Client::start(api, peer_id, self.history.clone(), self.options.workload.clone(), uses_session, seed);
        self.history.report_fault(format!("{name} is peer {}", client.peer));
        let site = status["site"].as_str().unwrap_or_default().into();
        let node =
            Node { name, site, data_directory, client, process: process.map(Mutex::new), tasks: Mutex::new(tasks) };
        self.nodes.lock().unwrap().push(Arc::new(node));
        Ok(())
    }

    /// Forgets a stopped node and deletes its disk.
    pub fn retire_node(&self, node: &Arc<Node>) -> Result<()> {
        self.nodes.lock().unwrap().retain(|other| !Arc::ptr_eq(other, node));
        node.tasks.lock().unwrap().abort_all();
        self.history.append(&node.client.peer, Entry::Retirement);
        Ok(std::fs::remove_dir_all(&node.data_directory)?)
    }

    /// Runs `listcast peer drain`, and retires the node as soon as that has succeeded.
    pub async fn drain_node(&self, node: &Arc<Node>) -> Result<()> {
        node.lock_process().is_draining = true;
        let mut command = tokio::process::Command::new(self.get_binary());
        command.args(["peer", "drain", "--data-dir"]).arg(&node.data_directory).kill_on_drop(true);
        let output = timeout(self.options.recovery_timeout, command.output()).await;
        let output = output.with_context(|| format!("the drain of {} does not end", node.name))??;
        ensure!(output.status.success(), "cannot drain {}: {}", node.name, String::from_utf8_lossy(&output.stderr));
        node.lock_process().kill();
        self.retire_node(node)
    }

    fn list_seeds(&self) -> Vec<String> {
        let nodes = self.get_nodes();
        let local_seeds = nodes.iter().filter(|node| node.process.is_some()).take(3);
        let local_seeds = local_seeds.map(|node| node.lock_process().address.to_string());
        local_seeds.chain(self.options.external_seeds.iter().cloned()).collect()
    }

    pub fn list_edges(&self) -> Vec<SocketAddr> {
        let nodes = self.get_nodes().into_iter().filter(|node| node.process.is_some());
        let local_edges = nodes.filter_map(|node| node.lock_process().get_mqtt_address());
        local_edges.chain(self.options.external_edges.iter().copied()).collect()
    }

    /// Starts a stopped node. Without `has_seeds` it depends on the peers that it remembers.
    pub fn start_node(&self, node: &Node, has_seeds: bool) -> Result<()> {
        let seeds = if has_seeds { self.list_seeds() } else { Vec::new() };
        let mut process = node.lock_process();
        process.seeds = seeds;
        process.start()
    }

    /// Sends SIGTERM and waits for the exit.
    pub async fn terminate_node(&self, node: &Node) {
        let child = {
            let mut process = node.lock_process();
            process.send_signal(Signal::TERM);
            process.child.take()
        };
        let Some(mut child) = child else { return };
        let deadline = Instant::now() + TERMINATION_TIMEOUT;
        while matches!(child.try_wait(), Ok(None)) && Instant::now() < deadline {
            sleep(POLL_INTERVAL / 10).await;
        }
        let status = child.try_wait().ok().flatten();
        if status.is_none_or(|status| status.code() == Some(PANIC_EXIT_CODE)) {
            let description = format!("{} has exit status {status:?} after SIGTERM", node.name);
            self.history.report_anomaly(&node.client.peer, Promise::Process, description);
        }
        let _ = (child.kill(), child.wait());
    }

    /// Stops the clients and the nodes, and reports panics that did not end a process.
    pub fn stop_nodes(&self) {
        for node in std::mem::take(&mut *self.nodes.lock().unwrap()) {
            node.tasks.lock().unwrap().abort_all();
            if node.process.is_some() {
                node.lock_process().kill();
            }
        }
        for index in 0..self.node_count.load(Ordering::Relaxed) {
            let path = self.options.log_directory.join(format!("{}-{index}.log", self.options.name));
            let log = std::fs::read(&path).unwrap_or_default();
            if let Some(line) = String::from_utf8_lossy(&log).lines().find(|line| line.contains("panicked at")) {
                self.history.report_anomaly("", Promise::Process, format!("{}: {line}", path.display()));
            }
        }
    }

    /// Restarts and reports nodes that exit by themselves, samples their memory, and records pauses of this process.
    pub async fn supervise_nodes(&self) -> Result<()> {
        loop {
            let start = self.history.get_time();
            sleep(POLL_INTERVAL).await;
            let was_paused = self.history.get_time() - start > to_microseconds(10 * POLL_INTERVAL);
            for node in self.get_nodes() {
                if was_paused {
                    self.history.append(&node.client.peer, Entry::Pause { start });
                }
                if node.process.is_some() {
                    self.supervise_node(&node)?;
                }
            }
            self.history.flush();
        }
    }

    fn supervise_node(&self, node: &Node) -> Result<()> {
        let mut process = node.lock_process();
        let bytes = process.read_peak_memory().unwrap_or(0);
        if self.peak_memory.fetch_max(bytes, Ordering::Relaxed) >> 20 < bytes >> 20 {
            self.history.append("", Entry::PeakMemory { bytes });
        }
        let Some(status) = process.poll_exit().filter(|_| !process.is_draining) else { return Ok(()) };
        if !(process.may_fail && status.code() == Some(1)) {
            self.history.report_anomaly(
                &node.client.peer,
                Promise::Process,
                format!("{} ended with {status}", node.name),
            );
        }
        process.start()
    }

    /// Waits until every node is ready and every shard is fully replicated. Reports a violation if that takes too long.
    pub async fn wait_until_healthy(&self) -> bool {
        self.wait_until_healthy_before(Instant::now() + self.options.recovery_timeout).await
    }

    pub async fn wait_until_healthy_before(&self, deadline: Instant) -> bool {
        let mut healthy_since = None;
        loop {
            match self.check_health().await {
                Ok(()) if healthy_since.get_or_insert_with(Instant::now).elapsed() >= HEALTH_CONFIRMATION_PERIOD => {
                    return true;
                }
                Ok(()) => {}
                Err(error) if Instant::now() > deadline => {
                    let description = format!("unhealthy after {:?}: {error:#}", self.options.recovery_timeout);
                    self.history.report_anomaly("", Promise::Recovery, description);
                    return false;
                }
                Err(_) => healthy_since = None,
            }
            sleep(2 * POLL_INTERVAL).await;
        }
    }

    pub async fn check_health(&self) -> Result<()> {
        let nodes = self.get_nodes();
        for node in &nodes {
            let status = node.client.api.get_json("/v1/status").await.with_context(|| node.name.clone())?;
            ensure!(status["is_ready"] == true, "{} is not ready: {}", node.name, status["not_ready_reason"]);
        }
        let status = nodes.first().context("the cluster has no node")?.client.api.get_json("/v1/cluster").await?;
        let has_all_peers = status["live_peer_count"].as_u64() >= Some(nodes.len() as u64);
        let has_all_replicas = status["unavailable_shard_count"] == 0 && status["under_replicated_shard_count"] == 0;
        ensure!(has_all_peers && has_all_replicas, "{status}");
        Ok(())
    }
}

/// Runs `command` to its end, and fails with its standard error unless it succeeds.
pub fn run_command(command: &mut Command) -> Result<()> {
    let output = tokio::task::block_in_place(|| command.output()).with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
