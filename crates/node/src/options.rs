//! The arguments of `init` and of a node.

use crate::{NodeError, ThreadMode};
use listcast_directory::{ClusterSettings, DirectoryCache, Release};
use listcast_peer::MulticastSource;
use std::net::SocketAddr;
use std::path::PathBuf;

/// The site of a node that names none.
pub const DEFAULT_SITE: &str = "default";
/// The default of [`NodeOptions::runtime_directory`].
pub const DEFAULT_RUNTIME_DIRECTORY: &str = "/dev/shm";
/// The size of the spool of a node that names none.
pub const DEFAULT_SPOOL_BYTES: u64 = 1 << 30;
const MAX_NAME_BYTES: usize = 255;

/// The arguments of [`crate::init_cluster`].
#[derive(Clone, Debug)]
pub struct InitOptions {
    /// The first node's data directory. It is created if absent.
    pub data_directory: PathBuf,
    /// The file that holds the cluster secret. It is created if absent.
    pub secret_file: PathBuf,
    /// The settings of the new cluster.
    pub settings: ClusterSettings,
}

/// The arguments of [`crate::Node::start`].
#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// Holds the identity and all stored data. It is created if absent.
    pub data_directory: PathBuf,
    /// The file that holds the cluster secret.
    pub secret_file: PathBuf,
    /// Where a storage node keeps the marker that tells a restart from a restore. It must outlast the process, and be
    /// in no backup or snapshot of `data_directory`.
    pub runtime_directory: PathBuf,
    /// The UDP address to bind. Port 0 selects a free port.
    pub listen: SocketAddr,
    /// The `HOST:PORT` at which other peers reach this one. The default is the bound address or, if its IP address is
    /// unspecified, the local address on the route to a seed, or else this machine's only non-loopback address.
    pub advertise: Option<String>,
    /// The `HOST:PORT` of peers to join through. Names are resolved again while the node searches for the controllers.
    pub seeds: Vec<String>,
    /// The zone or region. The default is [`DEFAULT_SITE`].
    pub site: Option<String>,
    /// The machine. Replicas of a shard are on different hosts. The default is the machine's own name.
    pub host: Option<String>,
    /// Whether the node may hold shard replicas and a controller vote.
    pub is_storage: bool,
    /// The time for which this peer may be down before the controllers decommission it. It needs `is_storage` off.
    pub lease: Option<std::time::Duration>,
    /// The size of the stored shard data, in bytes, from which new sends are refused.
    pub disk_quota: Option<u64>,
    /// The most bytes of temporary files for the live messages that wait while this node's subscriber is behind or absent.
    pub spool_bytes: u64,
    /// Who multicasts the messages of the shards that this node leads.
    pub multicast_source: MulticastSource,
    /// When a node from [`crate::Node::start_on_thread`] uses further threads. Only tests and benchmarks change it.
    #[doc(hidden)]
    pub thread_mode: ThreadMode,
    /// Give the same cache to all nodes of one process, and those with the same secret hold one directory between them.
    pub directory_cache: Option<DirectoryCache>,
    /// What the node announces about its executable. Only a test of upgrades changes it.
    #[doc(hidden)]
    pub release: Release,
}

impl NodeOptions {
    /// Creates the options of a storage peer with no seeds.
    pub fn new(data_directory: impl Into<PathBuf>, secret_file: impl Into<PathBuf>, listen: SocketAddr) -> Self {
        Self {
            data_directory: data_directory.into(),
            secret_file: secret_file.into(),
            runtime_directory: DEFAULT_RUNTIME_DIRECTORY.into(),
            listen,
            advertise: None,
            seeds: Vec::new(),
            site: None,
            host: None,
            is_storage: true,
            lease: None,
            disk_quota: None,
            spool_bytes: DEFAULT_SPOOL_BYTES,
            multicast_source: MulticastSource::default(),
            thread_mode: ThreadMode::default(),
            directory_cache: None,
            release: Release::CURRENT,
        }
    }

    pub(crate) fn get_lease(&self) -> Result<Option<std::time::Duration>, NodeError> {
        let min_lease = listcast_directory::MIN_EXPIRY_PERIOD;
        let reason = match self.lease {
            Some(_) if self.is_storage => {
                "it needs --no-storage, because a storage peer may hold the last copy of a message".into()
            }
            Some(lease) if lease < min_lease => format!("expected at least {min_lease:?}, got {lease:?}"),
            lease => return Ok(lease),
        };
        Err(NodeError::InvalidOption { name: "--lease", reason })
    }

    pub(crate) fn get_site(&self) -> Result<String, NodeError> {
        validate_name("--site", self.site.as_deref().unwrap_or(DEFAULT_SITE))
    }

    pub(crate) fn get_host(&self) -> Result<String, NodeError> {
        let machine_name = gethostname::gethostname();
        validate_name("--host", self.host.as_deref().unwrap_or(&machine_name.to_string_lossy()))
    }
}

fn validate_name(option_name: &'static str, value: &str) -> Result<String, NodeError> {
    let value = value.trim();
    if !(1..=MAX_NAME_BYTES).contains(&value.len()) {
        let reason = format!("expected 1 to {MAX_NAME_BYTES} bytes, got {}", value.len());
        return Err(NodeError::InvalidOption { name: option_name, reason });
    }
    Ok(value.to_owned())
}
