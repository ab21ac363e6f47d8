//! The options of a cluster, and the command-line arguments that follow from them.

use std::{
    net::{IpAddr, Ipv4Addr},
    num::NonZeroUsize,
    path::PathBuf,
    time::Duration,
};

/// What to start. A field that is `None` leaves the choice to `listcast`, unless it says otherwise.
#[derive(Clone, Debug)]
pub struct LocalClusterOptions {
    /// The `listcast` executable.
    pub executable: PathBuf,
    /// The number of nodes to start.
    pub node_count: usize,
    /// Holds the secret, and each node's data directory and log. A cluster that exists there is started again.
    /// `None` uses a temporary directory that is deleted with the cluster.
    pub directory: Option<PathBuf>,
    /// `init --replicas`.
    pub replica_count: Option<u8>,
    /// `init --write-quorum`.
    pub write_quorum: Option<u8>,
    /// `init --retention`.
    pub retention: Option<Duration>,
    /// `init --shards`.
    pub shard_count: Option<u32>,
    /// `init --max-payload-bytes`.
    pub max_payload_bytes: Option<u32>,
    /// `init --segment-copies`.
    pub segment_copy_count: Option<u8>,
    /// `init --seal-size`.
    pub seal_bytes: Option<u64>,
    /// The number of consecutive nodes that share a `--host` name.
    pub nodes_per_host: usize,
    /// The start of each `--host` name, which the host's index completes.
    pub host_prefix: String,
    /// The `--site` names, which the hosts take in turn.
    pub sites: Vec<String>,
    /// More arguments for every `listcast node`.
    pub node_arguments: Vec<String>,
    /// Lists of CPUs in the syntax of `taskset -c`, which the nodes take in turn. Without any, nodes use every CPU.
    pub cpu_lists: Vec<String>,
    /// The address on which nodes listen for peers. The API always listens on loopback.
    pub listen_ip: IpAddr,
    /// The address under which peers reach the nodes, if it is not `listen_ip`.
    pub advertised_ip: Option<IpAddr>,
    /// Node `i` listens for peers on `base_port + 2 * i` and serves the API on the next port. `None` uses free ports.
    pub base_port: Option<u16>,
    /// Seeds on other machines, as `HOST:PORT`.
    pub seeds: Vec<String>,
    /// Whether to create the cluster. If false, the nodes join through `seeds`.
    pub should_create: bool,
    /// The cluster secret. `None` uses `secret` in `directory`.
    pub secret_file: Option<PathBuf>,
    /// The most nodes that have been started and are not ready yet. `None` starts all at once, which the restart of a
    /// whole cluster needs.
    pub start_concurrency: Option<NonZeroUsize>,
    /// The timeout of each wait for a node or for the cluster.
    pub timeout: Duration,
}

impl LocalClusterOptions {
    /// Creates the options of a temporary loopback cluster in which each node is its own host.
    pub fn new(executable: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            executable: executable.into(),
            node_count,
            directory: None,
            replica_count: None,
            write_quorum: None,
            retention: None,
            shard_count: None,
            max_payload_bytes: None,
            segment_copy_count: None,
            seal_bytes: None,
            nodes_per_host: 1,
            host_prefix: "host-".into(),
            sites: Vec::new(),
            node_arguments: Vec::new(),
            cpu_lists: Vec::new(),
            listen_ip: Ipv4Addr::LOCALHOST.into(),
            advertised_ip: None,
            base_port: None,
            seeds: Vec::new(),
            should_create: true,
            secret_file: None,
            start_concurrency: None,
            timeout: Duration::from_secs(120),
        }
    }

    pub(crate) fn format_init_arguments(&self) -> impl Iterator<Item = String> {
        let arguments = [
            self.replica_count.map(|count| format!("--replicas={count}")),
            self.write_quorum.map(|count| format!("--write-quorum={count}")),
            self.retention.map(|retention| format!("--retention={}ms", retention.as_millis())),
            self.max_payload_bytes.map(|bytes| format!("--max-payload-bytes={bytes}")),
            self.shard_count.map(|count| format!("--shards={count}")),
            self.segment_copy_count.map(|count| format!("--segment-copies={count}")),
            self.seal_bytes.map(|bytes| format!("--seal-size={bytes}")),
        ];
        arguments.into_iter().flatten()
    }

    /// Returns the `--host` name of the node at `index`.
    pub fn format_host(&self, index: usize) -> String {
        format!("{}{}", self.host_prefix, self.get_host_index(index))
    }

    /// Returns the `--site` name of the node at `index`.
    pub fn get_site(&self, index: usize) -> Option<&str> {
        self.sites.get(self.get_host_index(index).checked_rem(self.sites.len())?).map(String::as_str)
    }

    /// Returns the CPUs of the node at `index`.
    pub fn get_cpu_list(&self, index: usize) -> Option<&str> {
        self.cpu_lists.get(index.checked_rem(self.cpu_lists.len())?).map(String::as_str)
    }

    fn get_host_index(&self, index: usize) -> usize {
        index / self.nodes_per_host.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_of_one_host_share_a_site() {
        let sites = vec!["east".into(), "west".into()];
        let options = LocalClusterOptions { nodes_per_host: 2, sites, ..LocalClusterOptions::new("listcast", 6) };
        let sites: Vec<_> = (0..6).filter_map(|index| options.get_site(index)).collect();
        assert_eq!(sites, ["east", "east", "west", "west", "east", "east"]);
        assert_eq!(options.format_host(3), "host-1");
    }
}
