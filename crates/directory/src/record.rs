//! What the directory knows about one peer.

use listcast_wire::{Endpoint, Incarnation, PeerId, PeerIndex};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// The controllers' view of a peer's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PeerState {
    /// The process is running.
    Up,
    /// The process is running, but should hold no role.
    Draining,
    /// The process is believed to have stopped. After a false suspicion it returns to `Up` with the same incarnation.
    Down,
}

/// The position of a site's name in the directory's site table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u16);

/// Stands for a host name. It is the hash of the name, unless another storage host already has that ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(pub u32);

impl HostId {
    /// Returns the hash of `name`.
    pub fn from_name(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32)
    }
}

/// A copy of one peer's directory entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// The peer's permanent name.
    pub peer_id: PeerId,
    /// The directory version that admitted its current process.
    pub incarnation: Incarnation,
    /// Its advertised UDP address.
    pub address: SocketAddr,
    /// Its site.
    pub site: SiteId,
    /// Its host.
    pub host: HostId,
    /// The X25519 public key of its current process.
    pub exchange_key: [u8; 32],
    /// Whether it may hold shard replicas and be a controller.
    pub is_storage: bool,
    /// The state of its current process.
    pub state: PeerState,
}

impl PeerRecord {
    /// Returns whether the state is not [`PeerState::Down`].
    pub fn is_live(&self) -> bool {
        self.state != PeerState::Down
    }

    /// Returns the endpoint of the peer's current process, given the record's `index`.
    pub fn get_endpoint(&self, index: PeerIndex) -> Endpoint {
        Endpoint { index, incarnation: self.incarnation }
    }
}

/// The fields of a live peer that forwarding needs. Reading them touches 12 bytes instead of the whole record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    /// The peer's current process.
    pub endpoint: Endpoint,
    /// Its site.
    pub site: SiteId,
    /// Its host.
    pub host: HostId,
}
