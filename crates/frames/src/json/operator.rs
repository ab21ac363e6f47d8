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
    /// The release of its last process.
    #[serde(flatten)]
    pub release: ReleaseBody,
}

/// A peer that is down or was removed from the directory, and is not decommissioned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AbsentPeerBody {
    /// Its last process. The state is `down`.
    #[serde(flatten)]
    pub peer: PeerBody,
    /// The time since it was marked down, without the outages of the controllers.
    pub absent_ms: u64,
    /// Its lease, or null.
    pub lease_ms: Option<u64>,
}

/// One page of the absent peers, in the order of their IDs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AbsentPeerPageBody {
    /// The peers.
    pub peers: Vec<AbsentPeerBody>,
    /// The `after` of the next page, or null.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub next_after: Option<PeerId>,
}

/// What a process announces about its executable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ReleaseBody {
    /// The number that `--version` prints, or null for a release before 0.4.0.
    pub version: Option<String>,
    /// The oldest protocol version that it supports.
    pub min_protocol_version: u8,
    /// The newest one.
    pub max_protocol_version: u8,
}

/// The number of peers that run one release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ReleaseCountBody {
    /// The release.
    #[serde(flatten)]
    pub release: ReleaseBody,
    /// The peers that are up or draining.
    pub live_peer_count: usize,
    /// The peers that are down.
    pub down_peer_count: usize,
}

/// The progress of a rolling upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UpgradeBody {
    /// The protocol version that the cluster uses.
    pub active_version: u8,
    /// The newest protocol version that a live peer supports. An activation enables it.
    pub target_version: u8,
    /// The releases of the peers, oldest first.
    pub releases: Vec<ReleaseCountBody>,
    /// The number of live peers that do not support `target_version`.
    pub outdated_peer_count: usize,
    /// Up to 20 of them.
    pub outdated_peers: Vec<PeerBody>,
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
    /// How long a peer without a lease may be absent before it is decommissioned, or null for no limit.
    #[serde(default)]
    pub peer_expiry_ms: Option<u64>,
    /// The number of hosts that should hold each sealed segment, or 0 if nothing is sealed.
    #[serde(default)]
    pub segment_copy_count: usize,
}
