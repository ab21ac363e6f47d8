//! The driver's interface. The roles are not connected yet, so a peer is never admitted.
#![allow(missing_docs, unused_variables, clippy::ptr_arg)]

use crate::{PeerOptions, PeerStatus};
use listcast_directory::ClusterSettings;
use listcast_group::{
    ErrorCode, Event, GroupName, OperationError, Request, Response, Sequence, SessionId, SubscribeOptions,
};
use listcast_storage::{Storage, StorageError};
use listcast_wire::{PeerId, Time};
use std::net::SocketAddr;

/// Will be re-exported from the transport.
pub struct Transmit {
    pub destination: SocketAddr,
    pub segment_size: Option<usize>,
}

pub use listcast_directory::control::ClusterStatus;

/// Will be re-exported from the cluster role. Why the process must exit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FatalError {
    #[error("the data directory belongs to another cluster")]
    WrongCluster,
    #[error("a newer process has taken over this peer's identity")]
    Superseded,
    #[error("this peer's identity has been revoked")]
    Revoked,
}

pub fn create_cluster(
    controller_storage: &mut dyn Storage,
    identity_seed: [u8; 32],
    cluster_id: [u8; 16],
    settings: ClusterSettings,
) {
}

pub struct Peer {}

fn refuse() -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, "this peer is not admitted yet")
}

impl Peer {
    pub fn new(
        now: Time,
        options: PeerOptions,
        shard_storage: Box<dyn Storage>,
        controller_storage: Box<dyn Storage>,
    ) -> Result<Self, StorageError> {
        Ok(Self {})
    }
    pub fn peer_id(&self) -> PeerId {
        PeerId::default()
    }
    /// Cheap, unlike `get_status`.
    pub fn is_ready(&self) -> bool {
        false
    }
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, datagram: &mut [u8]) {}
    pub fn submit_request(&mut self, now: Time, token: u64, request: Request) {}
    pub fn ack(&mut self, now: Time, group: &GroupName, sequence: Sequence) {}
    pub fn create_session(&mut self, now: Time) -> Result<SessionId, OperationError> {
        Err(refuse())
    }
    pub fn subscribe(&mut self, now: Time, options: SubscribeOptions) -> Result<(), OperationError> {
        Err(refuse())
    }
    pub fn unsubscribe(&mut self) {}
    pub fn has_subscriber(&self) -> bool {
        false
    }
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {}
    pub fn begin_drain(&mut self, now: Time) {}
    pub fn is_drained(&self) -> bool {
        true
    }
    /// Whether the directory has removed this process, after a long pause or partition. The driver then drops the
    /// peer, reopens both storages and creates a new peer with a new `random_seed`, as after a restart.
    pub fn needs_restart(&self) -> bool {
        false
    }
    pub fn flush(&mut self, now: Time) {}
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<Transmit> {
        None
    }
    pub fn poll_completion(&mut self) -> Option<(u64, Result<Response, OperationError>)> {
        None
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        None
    }
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }
    pub fn get_status(&self) -> PeerStatus {
        unreachable!("the roles are not connected yet")
    }
    pub fn query_cluster_status(&mut self, now: Time, token: u64) {}
    pub fn poll_cluster_status(&mut self) -> Option<(u64, Result<ClusterStatus, OperationError>)> {
        None
    }
    /// Bans an identity from the cluster. The result comes from `poll_revocation` within 2 s.
    pub fn revoke_peer(&mut self, now: Time, token: u64, peer_id: PeerId) {}
    pub fn poll_revocation(&mut self) -> Option<(u64, Result<(), OperationError>)> {
        None
    }
    pub fn get_directory(&self) -> Option<&listcast_directory::Directory> {
        None
    }
    pub fn get_cluster_id(&self) -> Option<[u8; 16]> {
        None
    }
    pub fn get_remembered_addresses(&self) -> Vec<SocketAddr> {
        Vec::new()
    }
    pub fn get_fatal_error(&self) -> Option<&FatalError> {
        None
    }
}
