//! `listcast node`.

use crate::{file_modes::ClientPaths, signal::StopSignal};
use anyhow::Context;
use bytesize::ByteSize;
use clap::builder::FalseyValueParser;
use listcast_api::ApiServer;
use listcast_node::{DEFAULT_RUNTIME_DIRECTORY, MulticastSource, Node, NodeError, NodeOptions, ThreadMode};
use listcast_tls::TlsAcceptor;
use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};
use tokio::net::TcpListener;

const FIRST_WARNING_DELAY: Duration = Duration::from_secs(3);
const MAX_WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// A stop takes at most 9 s unless it waits for the disk. Exiting during a write is as safe as a crash.
const STOP_TIMEOUT: Duration = Duration::from_millis(9500);

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The directory of the node's identity and data; created if absent
    #[arg(long = "data-dir", env = "LISTCAST_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
    /// Where a storage node keeps the marker that tells a restart from a restore; keep it out of backups
    #[arg(long = "runtime-dir", env = "LISTCAST_RUNTIME_DIR", value_name = "DIR", default_value = DEFAULT_RUNTIME_DIRECTORY)]
    runtime_directory: PathBuf,
    /// The file of the cluster secret
    #[arg(long, env = "LISTCAST_SECRET_FILE", value_name = "FILE")]
    secret_file: PathBuf,
    /// The UDP address for other peers; port 0 selects a free one
    #[arg(long, env = "LISTCAST_LISTEN", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The TCP address of the local API [default: 127.0.0.1 with the port of --listen]
    #[arg(long, env = "LISTCAST_API", value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    /// A PEM file with the certificate chain of --api and --mqtt, which then serve only TLS; a change takes effect within 2 s
    #[arg(long, env = "LISTCAST_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// A PEM file with the private key of --tls-cert
    #[arg(long, env = "LISTCAST_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// A peer through which to join; repeat the option or separate peers with commas
    #[arg(long = "seed", env = "LISTCAST_SEED", value_name = "HOST:PORT", value_delimiter = ',')]
    seeds: Vec<String>,
    /// The address under which other peers reach this node, if not --listen
    #[arg(long, env = "LISTCAST_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The name of the zone or region [default: default]
    #[arg(long, env = "LISTCAST_SITE", value_name = "NAME")]
    site: Option<String>,
    /// The name of the machine; a shard's replicas are on different hosts [default: its host name]
    #[arg(long, env = "LISTCAST_HOST", value_name = "NAME")]
    host: Option<String>,
    /// Be only a relay and a member: hold no shard and no controller vote
    #[arg(long, env = "LISTCAST_NO_STORAGE", value_parser = FalseyValueParser::new())]
    no_storage: bool,
    /// Have this peer decommissioned once it has been down for this long, such as 30s; needs --no-storage
    #[arg(long, env = "LISTCAST_LEASE", value_name = "DURATION", value_parser = listcast_local_cluster::duration::parse_duration)]
    lease: Option<Duration>,
    /// The size of stored messages, such as 20GiB, at which this node's shards refuse new sends
    #[arg(long, env = "LISTCAST_DISK_QUOTA", value_name = "SIZE")]
    disk_quota: Option<ByteSize>,
    /// The most disk space for live messages that wait while the subscriber is behind or absent [default: 1GiB]
    #[arg(long, env = "LISTCAST_SPOOL_SIZE", value_name = "SIZE")]
    spool_size: Option<ByteSize>,
    /// Multicast the messages of the shards that this node leads, instead of their senders; saves CPU in a dense cluster
    #[arg(long, env = "LISTCAST_PRIMARY_MULTICAST", value_parser = FalseyValueParser::new())]
    primary_multicast: bool,
    /// When the node uses several cores: auto, always, never or toggle. Only tests and benchmarks change it
    #[arg(long, hide = true, env = "LISTCAST_THREADS", default_value = "auto")]
    threads: ThreadMode,
    #[command(flatten)]
    mqtt: super::mqtt::MqttArguments,
    #[command(flatten)]
    expected_settings: crate::expected_settings::ExpectedSettings,
}

pub async fn run_node(arguments: NodeArguments) -> anyhow::Result<()> {
    let mut stop_signal = StopSignal::install()?;
    if arguments.host.is_none() && !arguments.no_storage && std::env::var_os("KUBERNETES_SERVICE_HOST").is_some() {
        tracing::warn!("--host defaults to the pod's name, so replicas may share a machine; pass spec.nodeName");
    }
    // The API is bound first, so that a node that cannot serve never joins the cluster.
    let api_address = arguments.api.unwrap_or((Ipv4Addr::LOCALHOST, arguments.listen.port()).into());
    let listener = TcpListener::bind(api_address).await.with_context(|| format!("cannot bind --api {api_address}"))?;
    let tls_acceptor = match (arguments.tls_cert.clone(), arguments.tls_key.clone()) {
        (Some(certificate_path), Some(key_path)) => Some(TlsAcceptor::load_files(certificate_path, key_path)?),
        (None, None) => None,
        // The parser does not check the values of a configuration file against each other.
        _ => anyhow::bail!("--tls-cert and --tls-key must be set together"),
    };
    let mqtt_listeners = arguments.mqtt.clone().bind_listeners()?;
    let data_directory = arguments.data_directory.clone();
    let client_paths = ClientPaths::find_absent(&data_directory);
    let expected_settings = arguments.expected_settings.clone();
    // A conversion of the storage can take minutes, and may be interrupted at any point.
    let node = tokio::select! {
        node = Node::start_on_thread(arguments.into_node_options()) => node?,
        () = stop_signal.wait() => return Ok(()),
    };
    tokio::spawn(crate::scheduling::select_scheduling_policy(node.clone()));
    let server = ApiServer::start_with_tls(listener, node.clone(), tls_acceptor.clone())?;
    // It follows the API, which raises the limit of open files, and serves until the node has closed its devices.
    let _mqtt_server = mqtt_listeners
        .map(|next| next.start_server(node.clone(), tls_acceptor, Box::new(server.create_send_observer())))
        .transpose()?;
    client_paths.set_modes();
    // This does not wait for admission, which may need nodes that the operator starts only after this one.
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot notify the service manager at NOTIFY_SOCKET");
    }
    tokio::spawn(crate::heap::release_free_memory(node.watch_threads()));
    tokio::select! {
        _ = node.wait_until_stopped() => {}
        () = node.wait_for_shutdown_start() => {}
        () = log_admission_delay(&node) => {}
        () = stop_signal.wait() => {}
        Err(error) = expected_settings.verify(&node, &data_directory) => return stop_server(server).await.map(|()| Err(error))?,
    }
    let result = tokio::time::timeout(STOP_TIMEOUT, stop_server(server)).await;
    Ok(result
        .with_context(|| format!("exiting after {STOP_TIMEOUT:?} without waiting for the disk's last writes"))??)
}

async fn stop_server(server: ApiServer) -> Result<(), NodeError> {
    match server.shutdown().await {
        // The log and the close frames report it, and the stop itself has succeeded.
        Err(NodeError::UnsavedAcks) => Ok(()),
        result => result,
    }
}

/// Logs why the node is not ready, at growing intervals, until it first is. It never returns.
async fn log_admission_delay(node: &Node) {
    let mut interval = FIRST_WARNING_DELAY;
    while tokio::time::timeout(interval, node.wait_until_ready()).await.is_err() {
        if let Some(reason) = node.get_status().await.ok().and_then(|status| status.not_ready_reason) {
            tracing::warn!(?reason, "the node is not ready");
        }
        interval = MAX_WARNING_INTERVAL.min(interval * 2);
    }
    std::future::pending().await
}

impl NodeArguments {
    fn into_node_options(self) -> NodeOptions {
        let seeds = self.seeds.iter().map(|seed| seed.trim()).filter(|seed| !seed.is_empty());
        NodeOptions {
            release: listcast_node::Release::CURRENT,
            directory_cache: None,
            seeds: seeds.map(str::to_owned).collect(),
            data_directory: self.data_directory,
            runtime_directory: self.runtime_directory,
            secret_file: self.secret_file,
            listen: self.listen,
            advertise: self.advertise,
            site: self.site,
            host: self.host,
            is_storage: !self.no_storage,
            lease: self.lease,
            disk_quota: self.disk_quota.map(|size| size.as_u64()),
            spool_bytes: self.spool_size.map_or(listcast_node::DEFAULT_SPOOL_BYTES, |size| size.as_u64()),
            thread_mode: self.threads,
            multicast_source: if self.primary_multicast { MulticastSource::Primary } else { MulticastSource::Sender },
        }
    }
}
