//! The lifecycle of the node processes.

use crate::{ChildProcess, LocalClusterOptions, ProcessGroup, Signal, port::PortReservation};
use anyhow::{Context, Result, ensure};
use futures_util::{TryStreamExt, stream};
use listcast_frames::{NodeAddresses, TOKEN_FILE_NAME};
use std::{
    env, fs, io,
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroUsize,
    path::{Path, PathBuf},
    process::{Command, ExitStatus},
    sync::{Mutex, MutexGuard, PoisonError},
};
use tempfile::TempDir;

/// The number of local nodes that a starting node gets as seeds.
const LOCAL_SEED_COUNT: usize = 3;
/// The exit code of a node whose identity is revoked, decommissioned or in use.
const PERMANENT_EXIT_CODE: i32 = 78;

/// How to reach one node.
#[derive(Clone, Debug)]
pub struct NodeInfo {
    /// The address on which it listens for peers.
    pub listen_address: SocketAddr,
    /// The address of its HTTP and WebSocket API.
    pub api_address: SocketAddr,
    /// The bearer token of its API.
    pub api_token: String,
}

#[derive(Default)]
struct NodeState {
    /// The API has the TCP port of the same number.
    listen_port_reservation: Option<PortReservation>,
    addresses: Option<NodeAddresses>,
    /// `None` while the node is stopped on purpose.
    process: Option<ChildProcess>,
    is_paused: bool,
}

/// Node processes on this machine, addressed by index. Dropping it kills them.
///
/// Methods that take an index panic if no node has that index.
pub struct LocalCluster {
    // Fields drop in this order: the processes end before their directory is deleted.
    process_group: ProcessGroup,
    nodes: Mutex<Vec<NodeState>>,
    directory: PathBuf,
    _temporary_directory: Option<TempDir>,
    pub(crate) options: LocalClusterOptions,
    pub(crate) http_client: reqwest::Client,
}

impl LocalCluster {
    /// Starts a cluster and waits until it has settled.
    pub async fn start(options: LocalClusterOptions) -> Result<Self> {
        let cluster = Self::launch(options).await?;
        cluster.wait_until_settled().await?;
        Ok(cluster)
    }

    /// Like [`Self::start`], for a cluster that users may have changed: further peers may run, and a node that the cluster
    /// refuses permanently stays stopped. At least one node runs.
    pub async fn start_or_resume(options: LocalClusterOptions) -> Result<Self> {
        let cluster = Self::prepare(options).await?;
        cluster.spawn_nodes(true).await?;
        cluster.wait_until_shards_settled().await?;
        Ok(cluster)
    }

    /// Starts the nodes and waits until each is ready, but not until the shards have their replicas.
    pub async fn launch(options: LocalClusterOptions) -> Result<Self> {
        let cluster = Self::prepare(options).await?;
        cluster.start_nodes().await?;
        Ok(cluster)
    }

    /// Creates the directory and, if `options` say so, the cluster. [`Self::start_nodes`] must follow.
    pub async fn prepare(options: LocalClusterOptions) -> Result<Self> {
        ensure!(options.node_count > 0, "a cluster needs at least 1 node, got 0");
        let cluster = Self::prepare_directory(options)?;
        if cluster.options.should_create && cluster.find_joined_node().is_none() {
            cluster.run_init().await?;
        }
        Ok(cluster)
    }

    /// Starts the nodes of a prepared cluster, and waits until each is ready.
    pub async fn start_nodes(&self) -> Result<()> {
        self.spawn_nodes(false).await
    }

    async fn spawn_nodes(&self, skips_refused_nodes: bool) -> Result<()> {
        // A node with an empty directory needs a running one as its seed.
        let first_index = self.find_joined_node().filter(|&index| index < self.node_count()).unwrap_or(0);
        self.spawn_node(first_index)?;
        self.wait_until_bound(first_index).await?;
        let start_node = |index| async move {
            if index != first_index {
                self.spawn_node(index)?;
            }
            let result = self.wait_until_ready(index).await;
            let is_refused =
                self.get_exit_status(index).is_some_and(|status| status.code() == Some(PERMANENT_EXIT_CODE));
            if is_refused && skips_refused_nodes { self.kill_node(index).await } else { result }
        };
        let concurrency = self.options.start_concurrency.map(NonZeroUsize::get);
        stream::iter((0..self.options.node_count).map(Ok)).try_for_each_concurrent(concurrency, start_node).await
    }

    fn prepare_directory(options: LocalClusterOptions) -> Result<Self> {
        let (directory, temporary_directory) = match &options.directory {
            Some(directory) => (directory.clone(), None),
            None => {
                let directory = TempDir::with_prefix("listcast-").context("cannot create a temporary directory")?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let cluster = Self {
            process_group: ProcessGroup::new()?,
            nodes: Mutex::default(),
            directory,
            _temporary_directory: temporary_directory,
            http_client: reqwest::Client::builder().no_proxy().tls_certs_only([]).pool_max_idle_per_host(0).build()?,
            options,
        };
        for index in 0..cluster.options.node_count {
            let addresses = cluster.read_addresses(index).ok();
            cluster.lock_nodes().push(NodeState { addresses, ..NodeState::default() });
        }
        Ok(cluster)
    }

    async fn run_init(&self) -> Result<()> {
        let mut command = self.create_command("init", 0);
        command.args(self.options.format_init_arguments());
        let output = tokio::process::Command::from(command).output().await;
        let output = output.with_context(|| format!("cannot run {}", self.options.executable.display()))?;
        ensure!(output.status.success(), "`listcast init` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(())
    }

    /// Returns the first node whose data directory belongs to a cluster.
    fn find_joined_node(&self) -> Option<usize> {
        let mut indexes = 0..Self::count_existing_nodes(&self.directory);
        indexes.find(|&index| self.get_data_directory(index).join("cluster.id").exists())
    }

    /// Returns the number of nodes that an earlier cluster has left in `directory`, up to the last that still exists.
    pub fn count_existing_nodes(directory: &Path) -> usize {
        let names = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.file_name());
        let indexes = names.filter_map(|name| name.to_str()?.strip_prefix("node-")?.parse::<u16>().ok());
        indexes.max().map_or(0, |index| usize::from(index) + 1)
    }

    /// Returns the number of nodes, stopped ones included.
    pub fn node_count(&self) -> usize {
        self.lock_nodes().len()
    }

    /// Returns the directory that holds the data directories and logs.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of the cluster secret.
    pub fn get_secret_file(&self) -> PathBuf {
        self.options.secret_file.clone().unwrap_or_else(|| self.directory.join("secret"))
    }

    /// Returns a node's `--data-dir`.
    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        join_node_directory(&self.directory, index)
    }

    /// Returns the file that receives a node's output.
    pub fn get_log_file(&self, index: usize) -> PathBuf {
        self.directory.join(format!("node-{index}.log"))
    }

    /// Returns a node's process ID, or `None` if it is stopped.
    pub fn get_process_id(&self, index: usize) -> Option<u32> {
        self.lock_nodes()[index].process.as_ref().map(ChildProcess::process_id)
    }

    /// Returns the exit status of a node that has ended although it was not stopped.
    pub fn get_exit_status(&self, index: usize) -> Option<ExitStatus> {
        self.lock_nodes()[index].process.as_mut()?.get_exit_status()
    }

    /// Returns the indexes of the nodes that are neither stopped nor paused.
    pub fn list_running_nodes(&self) -> Vec<usize> {
        let nodes = self.lock_nodes();
        (0..nodes.len()).filter(|&index| nodes[index].process.is_some() && !nodes[index].is_paused).collect()
    }

    /// Returns the addresses and the token of a node that has started at least once.
    pub fn get_node(&self, index: usize) -> Result<NodeInfo> {
        let addresses =
            self.lock_nodes()[index].addresses.clone().with_context(|| format!("node {index} has no address"))?;
        let token_file = self.get_data_directory(index).join(TOKEN_FILE_NAME);
        let token = fs::read_to_string(&token_file).with_context(|| format!("cannot read {}", token_file.display()))?;
        Ok(NodeInfo { listen_address: addresses.listen, api_address: addresses.api, api_token: token.trim().into() })
    }

    /// Starts one more node, waits until it is ready, and returns its index.
    pub async fn add_node(&self) -> Result<usize> {
        self.add_node_with_arguments(&[]).await
    }

    /// Like [`Self::add_node`], with further `arguments` for this start only.
    pub async fn add_node_with_arguments(&self, arguments: &[&str]) -> Result<usize> {
        let index = {
            let mut nodes = self.lock_nodes();
            nodes.push(NodeState::default());
            nodes.len() - 1
        };
        self.spawn_node_with_arguments(index, arguments)?;
        self.wait_until_ready(index).await?;
        Ok(index)
    }

    /// Sends SIGKILL to a node and waits until it has ended. Does nothing if it is stopped.
    pub async fn kill_node(&self, index: usize) -> Result<()> {
        self.stop_node(index, Signal::KILL).await.map(drop)
    }

    /// Sends SIGTERM to a node and waits until it has ended. Returns its exit status, or `None` if it was stopped.
    pub async fn terminate_node(&self, index: usize) -> Result<Option<ExitStatus>> {
        self.resume_node(index)?;
        self.stop_node(index, Signal::TERM).await
    }

    /// Sends SIGSTOP to a node, and waits until it has stopped.
    pub fn pause_node(&self, index: usize) -> Result<()> {
        self.lock_nodes()[index].is_paused = true;
        self.send_signal(index, Signal::STOP)
    }

    /// Sends SIGCONT to a node.
    pub fn resume_node(&self, index: usize) -> Result<()> {
        self.lock_nodes()[index].is_paused = false;
        self.send_signal(index, Signal::CONT)
    }

    /// Kills a node if it runs, starts it on the same ports, and waits until it is ready.
    pub async fn restart_node(&self, index: usize) -> Result<()> {
        self.kill_node(index).await?;
        self.spawn_node(index)?;
        self.wait_until_ready(index).await
    }

    /// Kills a node and deletes its data directory, so that the next start on its ports is a new peer.
    pub async fn erase_node(&self, index: usize) -> Result<()> {
        self.kill_node(index).await?;
        let directory = self.get_data_directory(index);
        fs::remove_dir_all(&directory).with_context(|| format!("cannot delete {}", directory.display()))
    }

    /// Starts a stopped node and returns at once. Call [`Self::wait_until_ready`] before its next start.
    pub fn spawn_node(&self, index: usize) -> Result<()> {
        self.spawn_node_with_arguments(index, &[])
    }

    /// Like [`LocalCluster::spawn_node`], with further `arguments` for this start only.
    pub fn spawn_node_with_arguments(&self, index: usize, arguments: &[&str]) -> Result<()> {
        ensure!(self.get_process_id(index).is_none(), "node {index} is running already");
        let NodeAddresses { listen, api, .. } = self.choose_addresses(index)?;
        let mut command = self.create_command("node", index);
        command.args([format!("--listen={listen}"), format!("--api={api}")]);
        command
            .args(self.options.advertised_ip.map(|ip| format!("--advertise={}", SocketAddr::new(ip, listen.port()))));
        command.arg(format!("--host={}", self.options.format_host(index)));
        command.args(self.options.get_site(index).map(|site| format!("--site={site}")));
        command.args(self.list_seeds(index).iter().map(|seed| format!("--seed={seed}")));
        command.args(&self.options.node_arguments).args(arguments);
        match fs::remove_file(self.get_data_directory(index).join(NodeAddresses::FILE_NAME)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
        let process = ChildProcess::spawn(command, &self.get_log_file(index))?;
        let node = &mut self.lock_nodes()[index];
        (node.process, node.is_paused) = (Some(process), false);
        Ok(())
    }

    /// Waits until a node has bound its ports, and remembers them for its restarts.
    pub(crate) async fn wait_until_bound(&self, index: usize) -> Result<()> {
        let description = format!("node {index} to bind its ports");
        let addresses = self.wait_until(&description, &[index], || async { self.read_addresses(index) }).await?;
        self.lock_nodes()[index].addresses = Some(addresses);
        Ok(())
    }

    async fn stop_node(&self, index: usize, signal: Signal) -> Result<Option<ExitStatus>> {
        let Some(mut process) = self.lock_nodes()[index].process.take() else { return Ok(None) };
        process.send_signal(signal)?;
        let check_exit = || std::future::ready(process.get_exit_status().context("it is still running"));
        let exit_status = self.wait_until(&format!("node {index} to exit"), &[], check_exit).await?;
        Ok(Some(exit_status))
    }

    fn send_signal(&self, index: usize, signal: Signal) -> Result<()> {
        self.lock_nodes()[index].process.as_mut().map_or(Ok(()), |process| process.send_signal(signal))
    }

    fn create_command(&self, subcommand: &str, index: usize) -> Command {
        let mut command = self.process_group.create_command(&self.options.executable, self.options.get_cpu_list(index));
        command.arg(subcommand);
        command.arg("--data-dir").arg(self.get_data_directory(index)).arg("--secret-file").arg(self.get_secret_file());
        // An inherited `LISTCAST_SEED` or `LISTCAST_ADVERTISE` belongs to another cluster.
        for (name, _) in env::vars_os() {
            if name.to_str().is_some_and(|name| name.starts_with("LISTCAST_") && name != "LISTCAST_LOG") {
                command.env_remove(name);
            }
        }
        command
    }

    fn choose_addresses(&self, index: usize) -> Result<NodeAddresses> {
        let node = &mut self.lock_nodes()[index];
        let (listen_port, api_port) = match (self.options.base_port, &node.addresses) {
            (Some(base_port), _) => {
                let api_port = u16::try_from(usize::from(base_port) + 2 * index + 1);
                let api_port =
                    api_port.with_context(|| format!("base port {base_port} is too high for node {index}"))?;
                (api_port - 1, api_port)
            }
            (None, Some(addresses)) => (addresses.listen.port(), addresses.api.port()),
            (None, None) => {
                let reservation = PortReservation::reserve_port().context("cannot reserve a port")?;
                let port = node.listen_port_reservation.insert(reservation).port;
                (port, port)
            }
        };
        Ok(NodeAddresses {
            local_api: None,
            api_socket: None,
            data_directory: None,
            listen: (self.options.listen_ip, listen_port).into(),
            api: (Ipv4Addr::LOCALHOST, api_port).into(),
        })
    }

    fn list_seeds(&self, index: usize) -> Vec<String> {
        let ip = self.options.advertised_ip.unwrap_or(self.options.listen_ip);
        let nodes = self.lock_nodes();
        let others = self.options.seeds.iter().cloned();
        let running = nodes.iter().enumerate().filter(|&(other, node)| other != index && node.process.is_some());
        let addresses = running.filter_map(|(_, node)| node.addresses.as_ref()).take(LOCAL_SEED_COUNT);
        addresses.map(|addresses| SocketAddr::new(ip, addresses.listen.port()).to_string()).chain(others).collect()
    }

    fn read_addresses(&self, index: usize) -> Result<NodeAddresses> {
        let path = self.get_data_directory(index).join(NodeAddresses::FILE_NAME);
        Ok(serde_json::from_slice(&fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?)?)
    }

    fn lock_nodes(&self) -> MutexGuard<'_, Vec<NodeState>> {
        self.nodes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn join_node_directory(cluster_directory: &Path, index: usize) -> PathBuf {
    cluster_directory.join(format!("node-{index}"))
}
