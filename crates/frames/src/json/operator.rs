//! The JSON objects of the operators' routes.

use listcast_wire::PeerId;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// One page of the peers in a node's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PeerPageBody {
    /// The peers, in the order of their directory indexes.
    pub peers: Vec<PeerBody>,
    /// The directory's sites, also those whose peers it has dropped, ten minutes after they went down.
    pub sites: Vec<String>,
    /// The `after` of the next page, or null on the last page.
    pub next_after: Option<u32>,
}

/// A peer's directory entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PeerBody {
    /// The peer's permanent name.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub peer_id: PeerId,
    /// Its advertised UDP address.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
    /// Its site.
    pub site: String,
    /// Its host name, or null if the controllers' leader did not supply it within one second.
    pub host: Option<String>,
    /// `up`, `draining` or `down`.
    pub state: String,
    /// Whether it may hold shard replicas and be a controller.
    pub is_storage: bool,
}

/// The cluster secrets that a node uses, as fingerprints that can be compared between nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SecretBody {
    /// The secret with which it sends.
    pub fingerprint: String,
    /// The second secret that it accepts during a rotation.
    pub accepted_fingerprint: Option<String>,
}

/// The settings of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SettingsBody {
    /// How long a member may make no progress before it gets a gap notice, unless its group sets that.
    pub retention_ms: u64,
    /// The number of replicas that each shard should have.
    pub replica_count: u8,
    /// The number of fsyncs that a write needs.
    pub write_quorum: u8,
    /// The current number of shards.
    pub shard_count: usize,
    /// The largest payload that a send may carry.
    pub max_payload_bytes: u32,
}
