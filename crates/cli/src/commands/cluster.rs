//! `listcast cluster`.

use super::{backup, recover, restore, settings, upgrade};
use crate::{output::Output, signal::StopSignal};
use anyhow::{Context, bail};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::json;
use std::{
    env,
    fmt::Write,
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};
use tokio::signal::unix::{SignalKind, signal};

const DEFAULT_NODE_COUNT: usize = 5;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Run node processes on this machine until Ctrl-C
    Up(UpArguments),
    /// Show or change the cluster's settings
    Settings(settings::SettingsArguments),
    /// Show the peers' releases, or activate a new protocol version
    Upgrade(upgrade::UpgradeArguments),
    /// Make the controllers and all shards continue from the running nodes' disks
    Recover(recover::RecoverArguments),
    /// Take an incremental backup of the running cluster through a storage node, or list or verify backups
    Backup(backup::BackupArguments),
    /// Create a data directory of a successor cluster from a backup
    Restore(restore::RestoreArguments),
}

#[derive(clap::Args)]
pub struct UpArguments {
    /// The number of nodes [default: those of the cluster in --dir, or else 5]
    #[arg(long, env = "LISTCAST_NODES", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// The directory of the nodes' data and logs; a cluster that exists there is started again [default: temporary]
    #[arg(long = "dir", env = "LISTCAST_DIR", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Node i listens on this port + 2i, and serves its API on the next port [default: free ports]
    #[arg(long, env = "LISTCAST_BASE_PORT", value_name = "PORT")]
    base_port: Option<u16>,
    /// Site names, which the nodes take in turn [default: one site]
    #[arg(long, env = "LISTCAST_SITES", value_name = "NAME,...", value_delimiter = ',')]
    sites: Vec<String>,
}

pub async fn run_cluster(command: ClusterCommand, output: Output) -> anyhow::Result<()> {
    match command {
        ClusterCommand::Up(arguments) => run_local_cluster(arguments, output).await,
        ClusterCommand::Settings(arguments) => settings::run_settings(arguments, output).await,
        ClusterCommand::Upgrade(arguments) => upgrade::run_upgrade(arguments, output).await,
        ClusterCommand::Backup(arguments) => backup::run_backup(arguments, output).await,
        ClusterCommand::Restore(arguments) => restore::run_restore(arguments, output).await,
        ClusterCommand::Recover(arguments) => recover::run_recover(arguments, output).await,
    }
}

async fn run_local_cluster(arguments: UpArguments, output: Output) -> anyhow::Result<()> {
    let mut stop_signal = StopSignal::install()?;
    let _directory_lock = arguments.directory.as_deref().map(lock_directory).transpose()?;
    let existing_count = arguments.directory.as_deref().map(LocalCluster::count_existing_nodes);
    let default_count = existing_count.filter(|&count| count > 0).unwrap_or(DEFAULT_NODE_COUNT);
    let node_count = arguments.nodes.map_or(default_count, usize::from);
    let options = LocalClusterOptions {
        directory: arguments.directory,
        base_port: arguments.base_port,
        sites: arguments.sites,
        // With more replicas, a shard accepts no write on a single host.
        replica_count: (node_count == 1).then_some(1),
        ..create_cluster_options(node_count)?
    };
    let cluster = tokio::select! {
        cluster = LocalCluster::start_or_resume(options) => cluster?,
        () = stop_signal.wait() => return Ok(()),
    };
    print_nodes(&cluster, output).await?;
    // Dropping the cluster kills all nodes at once: there is no peer left to hand roles to, and saved data is on disk.
    tokio::select! {
        result = report_node_exits(&cluster) => result,
        () = stop_signal.wait() => Ok(()),
    }
}

/// Prints a line to standard error for each node that exits. It returns only on an error.
async fn report_node_exits(cluster: &LocalCluster) -> anyhow::Result<()> {
    let mut child_signal = signal(SignalKind::child()).context("cannot handle SIGCHLD")?;
    let mut running_indexes = cluster.list_running_nodes();
    loop {
        running_indexes.retain(|&index| {
            let Some(status) = cluster.get_exit_status(index) else { return true };
            let line = format!("node {index} has exited ({status}); see {:?}\n", cluster.get_log_file(index));
            // A closed standard error must not stop the other nodes.
            _ = io::Write::write_all(&mut io::stderr(), line.as_bytes());
            false
        });
        child_signal.recv().await;
    }
}

/// Excludes a second `cluster up`, which would delete the running nodes' address files before its own nodes fail.
fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let file = fs::create_dir_all(directory).and_then(|()| File::open(directory));
    let file = file.with_context(|| format!("cannot open --dir {directory:?}"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("a cluster is already running in --dir {directory:?}"),
        result => result.map(|()| file).with_context(|| format!("cannot lock --dir {directory:?}")),
    }
}

/// Returns the options of a temporary cluster of processes of this executable.
pub fn create_cluster_options(node_count: usize) -> anyhow::Result<LocalClusterOptions> {
    Ok(LocalClusterOptions::new(env::current_exe().context("cannot find the listcast executable")?, node_count))
}

async fn print_nodes(cluster: &LocalCluster, output: Output) -> anyhow::Result<()> {
    let mut nodes = Vec::new();
    let mut text = format!("{:<32}  {:<15}  {:<7}  DATA DIRECTORY\n", "PEER ID", "API", "PID");
    let running_indexes = cluster.list_running_nodes();
    for index in 0..cluster.node_count() {
        if !running_indexes.contains(&index) {
            output.print_progress(format!(
                "node {index} cannot rejoin the cluster; see {:?}",
                cluster.get_log_file(index)
            ))?;
            continue;
        }
        let (node, peer_id) = (cluster.get_node(index)?, cluster.get_peer_id(index).await?);
        let (directory, process_id) = (cluster.get_data_directory(index), cluster.get_process_id(index));
        writeln!(text, "{peer_id}  {:<15}  {:<7}  {directory:?}", node.api_address, process_id.unwrap_or_default())?;
        nodes.push(json!({
            "peer_id": peer_id,
            "listen": node.listen_address,
            "api": node.api_address,
            "process_id": process_id,
            "data_directory": directory.to_string_lossy(),
        }));
    }
    write!(
        text,
        "\nThe cluster is ready; Ctrl-C stops it. In another terminal:\n  export LISTCAST_DATA_DIR={:?}\n  \
         listcast group create room --member self --open\n  listcast send room hello\n  listcast listen",
        std::path::absolute(cluster.get_data_directory(running_indexes[0]))?
    )?;
    Ok(output.print_result(&json!({ "nodes": nodes }), text)?)
}
