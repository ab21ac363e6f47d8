//! The protocol between peers and the controllers.
//!
//! Every message may be lost, repeated or reordered, and every request is idempotent. The peer repeats a request until
//! its answer arrives or its effect shows in the directory. Only the leader acts on requests, and it sends only
//! committed state. Any other peer, controller or not, answers [`FromController::Redirect`]. The leader is also the
//! first entry of the directory's controller list, so a peer repeats its pending requests when that entry changes.
//!
//! Every peer owns a `listcast_controller::Controller`, which is dormant until the leader enrolls it:
//!
//! ```text
//! create_cluster(&mut dyn Storage, founder: PeerId, cluster_id: [u8; 16], ClusterSettings)
//! Controller::open(now, ControllerOptions, Box<dyn Storage>) -> Result<Controller, StorageError>
//! ControllerOptions { peer_id, exchange_key, address, seeds, expected_cluster_id, random_seed: u64 }
//!
//! handle_request(now, Option<&Directory>, Sender, ToController)
//! handle_consensus_message(now, Option<&Directory>, Sender, ConsensusMessage)   // opaque, serde
//! flush(now)   // after each batch of inputs, at poll_timeout and on storage progress
//! poll_output() -> Option<ControllerOutput>;  poll_timeout() -> Option<Time>
//! set_seeds(Vec<SocketAddr>);  begin_drain(now);  is_drained();  is_controller();  is_leader();  statistics()
//! get_directory() -> Option<&Directory>   // the committed directory, on a controller
//!
//! ControllerOutput::ToPeer { to: Recipient, message: FromController }   // on Lane::Control
//! ControllerOutput::ToController { address, lane, message: ConsensusMessage }
//! ControllerOutput::Delta { delta: Delta, is_leader: bool }   // committed; the leader spreads it
//! ```
//!
//! The `Option<&Directory>` is the peer's own copy. The composition loops back whatever is addressed to itself.

use crate::{Epoch, ShardDirective, ShardId, ShardReport};
use listcast_wire::{DirectoryVersion, Endpoint, Incarnation, Lane, PeerId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

/// The longest site or host name, in bytes.
pub const MAX_NAME_BYTES: usize = 255;

/// The authenticated origin of a message to a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender {
    /// The peer's identity.
    pub peer_id: PeerId,
    /// The exchange key of its process. The controllers derive the sender's endpoint from it.
    pub exchange_key: [u8; 32],
    /// The address at which it receives answers.
    pub address: SocketAddr,
    /// Its endpoint, if the message came over an admitted link.
    pub endpoint: Option<Endpoint>,
}

/// The destination of a message from a controller. An answer takes the kind of link that its request came over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipient {
    /// Used if `endpoint` is absent or not live in the local directory, or the local process is not admitted.
    pub address: SocketAddr,
    /// The admitted process.
    pub endpoint: Option<Endpoint>,
}

impl From<Sender> for Recipient {
    fn from(sender: Sender) -> Self {
        Self { address: sender.address, endpoint: sender.endpoint }
    }
}

/// Asks to enter the directory as the current process of the sender's identity.
///
/// A request with the exchange key that the directory already holds is answered with the same endpoint. Replacing
/// another process is a compare-and-swap on its incarnation, so the delayed request of an older process fails.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionRequest {
    /// A random number of this process, returned in [`FromController::Admitted`].
    pub nonce: u64,
    /// The address that other peers should use.
    pub address: SocketAddr,
    /// The site name, of at most [`MAX_NAME_BYTES`].
    pub site: String,
    /// The host name, of at most [`MAX_NAME_BYTES`].
    pub host: String,
    /// Whether the peer may hold shards and be a controller.
    pub is_storage: bool,
    /// The cluster that the data directory belongs to, if it has joined one.
    pub expected_cluster_id: Option<[u8; 16]>,
    /// `None` at first, then the value from [`FromController::AdmissionConflict`].
    pub replaced_incarnation: Option<Incarnation>,
    /// Whether the process has a directory. A large cluster admits none without: see [`FromController::FetchDirectory`].
    pub has_directory: bool,
}

/// A message from a peer to the controllers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToController {
    /// Answered by `Admitted`, `AdmissionConflict`, `FetchDirectory` or `Refused`.
    Admit(AdmissionRequest),
    /// These processes do not answer the sender. No answer; repeated with backoff while that lasts.
    Suspect {
        /// The silent processes.
        endpoints: Vec<Endpoint>,
    },
    /// The answer to [`FromController::Probe`].
    ProbeResult {
        /// The ID from the request.
        probe_id: u64,
        /// The probed process.
        target: Endpoint,
        /// The time until the target answered, or `None` if it did not. A late answer causes a second result.
        round_trip_time: Option<Duration>,
        /// How late the sender's live neighbors have recently answered.
        answer_delay: Duration,
    },
    /// The sender is alive, and this is its condition. It clears a suspicion and reverts a `Down` state. Sent in answer
    /// to [`FromController::Ping`], on finding itself marked down, and when a field changes. Answered by
    /// `AliveConfirmed` or `Refused`.
    Alive {
        /// Whether the process is shutting down and should hold no role. It never reverts.
        is_draining: bool,
        /// Whether the shard storage is full.
        is_storage_full: bool,
    },
    /// The process exits now and is marked down without a probe. Answered by `ExitConfirmed`.
    Exit,
    /// Marks a peer down and refuses its identity from then on. Answered by `RevokeConfirmed`.
    Revoke {
        /// The identity to refuse.
        peer_id: PeerId,
    },
    /// Reports of the sender's shard replicas.
    Shards(Vec<ShardReport>),
    /// Answered by `Status`. The sender need not be admitted.
    QueryStatus {
        /// Returned in the answer.
        token: u64,
    },
    /// An operator accepts data loss: a blocked shard continues from the intact logs that its primary has seen.
    /// Answered by `RecoveryResult`.
    ForceRecovery {
        /// The shard.
        shard: ShardId,
        /// From [`UnavailableShard::recoverable_epoch`]. A delayed request cannot affect a later outage.
        epoch: Epoch,
    },
}

impl ToController {
    /// Returns the lane that carries this message in a cluster of `peer_count` peers. After the loss of a site, most
    /// peers of a large one report at once, and their retransmissions would keep the leader's link full.
    pub fn get_lane(&self, peer_count: usize) -> Lane {
        const MAX_RELIABLE_REPORTER_COUNT: usize = 4096;
        match self {
            Self::Suspect { .. } if peer_count > MAX_RELIABLE_REPORTER_COUNT => Lane::Unreliable,
            _ => Lane::Control,
        }
    }
}

/// A message from a controller, or from any peer that was taken for one, to a peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromController {
    /// The sender is not the leader and has dropped the request.
    Redirect {
        /// The leader, if the sender knows one. It may be stale: follow a chain of redirects with a delay.
        leader: Option<SocketAddr>,
        /// The controllers that the sender knows, possibly none.
        controllers: Vec<SocketAddr>,
    },
    /// The process is in the directory from version `endpoint.incarnation` on.
    Admitted {
        /// The value from the request. Any other value shows an answer to an earlier process at the same address.
        nonce: u64,
        /// The ID of the cluster.
        cluster_id: [u8; 16],
        /// The endpoint of the admitted process.
        endpoint: Endpoint,
        /// The committed directory version.
        directory_version: DirectoryVersion,
        /// A few live peers to fetch the directory from, near ones first. Empty for the first peer.
        snapshot_sources: Vec<SocketAddr>,
    },
    /// Another process of this identity is in the directory. A process that was never admitted repeats its request at
    /// once with this `replaced_incarnation`. One that was admitted ignores this, and learns from the directory whether
    /// it has been superseded.
    AdmissionConflict {
        /// The incarnation of the other process.
        current_incarnation: Incarnation,
    },
    /// The request was refused.
    Refused(Refusal),
    /// The receiver is under suspicion, and answers [`ToController::Alive`] at once.
    Ping,
    /// Asks the receiver to contact `target` now, and to send [`ToController::ProbeResult`] when the target answers or
    /// after about 200 ms plus a few round trips.
    Probe {
        /// Returned in the answer.
        probe_id: u64,
        /// The process to contact.
        target: Endpoint,
    },
    /// The condition in an `Alive` message is committed.
    AliveConfirmed {
        /// The value from the request.
        is_draining: bool,
        /// The value from the request.
        is_storage_full: bool,
        /// The committed directory version.
        directory_version: DirectoryVersion,
    },
    /// The process is marked down.
    ExitConfirmed,
    /// The identity is revoked.
    RevokeConfirmed {
        /// The value from the request.
        peer_id: PeerId,
    },
    /// Assignments for the receiver's shard replicas.
    Shards(ShardDirective),
    /// The answer to `QueryStatus`.
    Status {
        /// The value from the request.
        token: u64,
        /// The leader's view.
        status: Box<ClusterStatus>,
    },
    /// The process must download the directory before it asks for admission again. An admitted process is used as a
    /// relay and a replica at once, and would be taken for dead during a long download.
    FetchDirectory {
        /// The ID of the cluster.
        cluster_id: [u8; 16],
        /// A few live peers to fetch it from, near ones first.
        snapshot_sources: Vec<SocketAddr>,
    },
    /// The answer to `ForceRecovery`.
    RecoveryResult {
        /// The value from the request.
        shard: ShardId,
        /// The value from the request.
        epoch: Epoch,
        /// False if the shard is no longer blocked in `epoch`, which an earlier copy of the request may have caused.
        is_applied: bool,
    },
}

/// The reason for [`FromController::Refused`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// `expected_cluster_id` is not the ID of this cluster.
    WrongCluster,
    /// The identity has been revoked.
    Revoked,
    /// The directory holds another process of this identity. The answer may be stale or meant for an earlier process at
    /// the same address, so the peer checks the directory.
    Superseded,
    /// The directory does not hold this identity, as after a long time down. The peer asks for admission again.
    NotAdmitted,
    /// The site or host name is longer than [`MAX_NAME_BYTES`].
    NameTooLong,
    /// The directory has reached its limit of peers or of sites.
    DirectoryFull,
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::WrongCluster => "the data directory belongs to another cluster",
            Self::Revoked => "this peer's identity has been revoked",
            Self::Superseded => "another process has taken over this peer's identity",
            Self::NotAdmitted => "this peer is not in the directory",
            Self::NameTooLong => "the site or host name is longer than 255 bytes",
            Self::DirectoryFull => "the directory has reached its limit of peers or sites",
        })
    }
}

/// The leader's view of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The committed directory version.
    pub directory_version: DirectoryVersion,
    /// The peers that are not marked down.
    pub live_peer_count: usize,
    /// The number of shards.
    pub shard_count: usize,
    /// The shards that are not activated in their epoch, lack a live primary, or lack a live write quorum.
    pub unavailable_shard_count: usize,
    /// The shards with fewer live members than the replica count or, if that is less, the number of storage hosts.
    pub under_replicated_shard_count: usize,
    /// The shards whose members or primary differ from their target.
    pub moving_shard_count: usize,
    /// The controllers, the leader first.
    pub controllers: Vec<ControllerStatus>,
    /// The number of live peers by site name.
    pub live_peers_by_site: BTreeMap<String, usize>,
    /// Up to [`ClusterStatus::MAX_LISTED_SHARDS`] unavailable shards, those with a `recoverable_epoch` first.
    pub unavailable_shards: Vec<UnavailableShard>,
}

impl ClusterStatus {
    /// The limit on the length of `unavailable_shards`.
    pub const MAX_LISTED_SHARDS: usize = 64;
}

/// One controller in a [`ClusterStatus`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerStatus {
    /// Its identity.
    pub peer_id: PeerId,
    /// Whether it is the leader.
    pub is_leader: bool,
    /// Whether it votes. Otherwise it is a learner that is catching up.
    pub is_voter: bool,
}

/// A shard that refuses operations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnavailableShard {
    /// The shard.
    pub shard: ShardId,
    /// The peers whose return would let it recover.
    pub awaited_peers: Vec<PeerId>,
    /// The cause, for operators.
    pub reason: String,
    /// The shard's epoch, if it has no safe recovery and [`ToController::ForceRecovery`] would apply.
    pub recoverable_epoch: Option<Epoch>,
}
