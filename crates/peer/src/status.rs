//! What a peer reports about itself.

use listcast_wire::{DirectoryVersion, Endpoint, PeerId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// The state of one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The peer's permanent name.
    pub peer_id: PeerId,
    /// Whether the peer is admitted, has the directory and is not marked down.
    pub is_ready: bool,
    /// Why the peer is not ready, as text for an operator.
    pub not_ready_reason: Option<String>,
    /// The cluster's ID as 32 hex digits, once admitted.
    pub cluster_id: Option<String>,
    /// The index and incarnation of this process, once admitted.
    pub endpoint: Option<Endpoint>,
    /// The advertised address.
    pub address: SocketAddr,
    /// The name of the zone or region.
    pub site: String,
    /// The name of the machine.
    pub host: String,
    /// The number of peers that the local directory does not mark down.
    pub live_peer_count: usize,
    /// The version of the local directory, or 0 before admission.
    pub directory_version: DirectoryVersion,
    /// What the peer does besides forwarding and membership.
    pub roles: PeerRoles,
    /// The shards that the directory lists this peer as the primary of.
    pub primary_shards: Vec<listcast_directory::ShardId>,
    /// What a drain of this peer waits for.
    pub drain: Option<crate::DrainProgress>,
    /// The statistics of every role, named `<role>_<statistic>`.
    pub counters: BTreeMap<String, u64>,
}

/// What a peer does besides forwarding and membership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRoles {
    /// Whether it may hold shard replicas.
    pub is_storage: bool,
    /// Whether the directory lists it as a controller.
    pub is_controller: bool,
    /// Whether it leads the controllers.
    pub is_controller_leader: bool,
    /// Whether it answers status queries: as the leader or, while there is none, as the controller with the best log.
    pub reports_cluster_status: bool,
    /// Whether it is handing over its roles before it exits.
    pub is_draining: bool,
}
