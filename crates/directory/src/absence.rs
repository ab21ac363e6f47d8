//! The peers that are down or were removed from the directory, until they return or are decommissioned.

use crate::{Release, SiteId};
use listcast_wire::{PeerId, as_positional};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

/// The shortest lease or peer expiry.
pub const MIN_EXPIRY_PERIOD: Duration = Duration::from_secs(1);
/// The most peers in one [`AbsentPeerPage`], which keeps it below 64 KiB.
pub const MAX_ABSENT_PAGE_PEERS: usize = 160;

/// What the controllers know of an absent peer's last process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct AbsentPeer {
    /// Its identity.
    #[n(0)]
    pub peer_id: PeerId,
    /// Its advertised address.
    #[cbor(n(1), with = "as_positional")]
    pub address: SocketAddr,
    /// Its site.
    #[cbor(n(2), with = "as_positional")]
    pub site: SiteId,
    /// The name of its host.
    #[n(3)]
    pub host: String,
    /// Whether it was a storage peer.
    #[n(4)]
    pub is_storage: bool,
    /// Its release.
    #[cbor(n(5), with = "as_positional")]
    pub release: Release,
    /// Its lease.
    #[n(6)]
    pub lease: Option<Duration>,
    /// A lower bound of the time since it was marked down. Outages of the controllers do not count.
    #[n(7)]
    pub absent_time: Duration,
}

/// Absent peers in the order of their IDs. A page with fewer than [`MAX_ABSENT_PAGE_PEERS`] is the last.
pub type AbsentPeerPage = Vec<AbsentPeer>;
