//! What a driver passes to a new peer.

use listcast_directory::Release;
use std::net::SocketAddr;

/// What a driver passes to [`crate::Peer::new`].
#[derive(Clone)]
pub struct PeerOptions {
    /// The contents of the identity key file.
    pub identity_seed: [u8; 32],
    /// The cluster secret.
    pub secret: Vec<u8>,
    /// The address at which other peers reach this one.
    pub advertised_address: SocketAddr,
    /// The name of the zone or region.
    pub site: String,
    /// The name of the machine.
    pub host: String,
    /// Whether this peer may hold shard replicas and a controller vote.
    pub is_storage: bool,
    /// Given and remembered addresses of other peers. The peer's own address may be among them.
    pub seeds: Vec<SocketAddr>,
    /// The cluster that the data directory belongs to, or `None` if the peer has never been admitted.
    pub expected_cluster_id: Option<[u8; 16]>,
    /// What the process announces about its executable: [`Release::CURRENT`], except in a test of upgrades.
    pub release: Release,
    /// The source of all randomness, keys included. It must be secret, and different for every run.
    pub random_seed: [u8; 32],
}
