//! The protocol between peers and the controllers.
//!
//! Every message may be lost, repeated or reordered, and every request is idempotent. The peer repeats a request until
//! its answer arrives or its effect shows in the directory. Only the leader acts on requests, and it sends only
//! committed state. Any other peer, controller or not, answers [`FromController::Redirect`]. The leader is also the
//! first entry of the directory's controller list, so a peer repeats its pending requests when that entry changes.

pub use crate::status::{
    AwaitedPeer, ClusterStatus, ControllerOutage, ControllerStatus, HomeSiteStatus, PeerContact, UnavailableShard,
};

use crate::{DirectoryPosition, Epoch, ProtocolVersion, Release, ShardDirective, ShardId, ShardReport};
use listcast_wire::{DirectoryVersion, Endpoint, Incarnation, Lane, PeerId, as_positional};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

/// The longest site or host name, in bytes.
pub const MAX_NAME_BYTES: usize = 255;
/// The most peers in one [`ToController::QueryHostNames`], which keeps the answer below 64 KiB.
pub const MAX_HOST_QUERY_PEERS: usize = 200;

/// Peers with their host names.
pub type HostNames = Vec<(PeerId, String)>;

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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct AdmissionRequest {
    /// A random number of this process, returned in [`FromController::Admitted`].
    #[n(0)]
    pub nonce: u64,
    /// The address that other peers should use.
    #[cbor(n(1), with = "as_positional")]
    pub address: SocketAddr,
    /// The site name, of at most [`MAX_NAME_BYTES`].
    #[n(2)]
    pub site: String,
    /// The host name, of at most [`MAX_NAME_BYTES`].
    #[n(3)]
    pub host: String,
    /// Whether the peer may hold shards and be a controller.
    #[n(4)]
    pub is_storage: bool,
    /// The cluster that the data directory belongs to, if it has joined one.
    #[cbor(n(5), with = "as_positional")]
    pub expected_cluster_id: Option<[u8; 16]>,
    /// `None` at first, then the value from [`FromController::AdmissionConflict`].
    #[n(6)]
    pub replaced_incarnation: Option<Incarnation>,
    /// Whether the process has a directory. A large cluster admits none without: see [`FromController::FetchDirectory`].
    #[n(7)]
    pub has_directory: bool,
    /// The position of the last directory that the peer has followed. The leader's directory must contain it.
    #[cbor(n(8), with = "as_positional")]
    pub position: Option<DirectoryPosition>,
    /// The release of the process, which must support the active protocol version.
    #[cbor(n(9), with = "as_positional")]
    pub release: Release,
    /// The removals on a disk that is a predecessor's. The leader repeats them before it admits the peer.
    #[cbor(n(10), with = "as_positional")]
    pub inherited_removals: Option<crate::InheritedRemovals>,
    /// The time for which the peer may be down before it is decommissioned. With one, `release` must exclude protocol
    /// version 4, whose controllers would ignore it.
    #[n(11)]
    pub lease: Option<Duration>,
    /// The directory on a disk that is a predecessor's. The leader takes what it lacks of it before it admits the peer.
    #[n(12)]
    pub inherited_directory: Option<crate::InheritedDirectory>,
}

impl AdmissionRequest {
    /// Returns whether it has a list that the leader has asked for with [`FromController::SendRemovals`].
    fn has_inherited_list(&self) -> bool {
        self.inherited_removals.as_ref().is_some_and(|inherited| !inherited.removals.is_empty())
            || self.inherited_directory.as_ref().is_some_and(|inherited| inherited.tenancy.is_some())
    }
}

/// A message from a peer to the controllers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum ToController {
    /// Answered by `Admitted`, `AdmissionConflict`, `FetchDirectory`, `SendRemovals` or `Refused`.
    #[n(0)]
    Admit(#[n(0)] AdmissionRequest),
    /// These processes do not answer the sender. No answer; repeated with backoff while that lasts.
    #[n(1)]
    Suspect {
        /// The silent processes.
        #[n(0)]
        endpoints: Vec<Endpoint>,
        /// By how much the slowest of them has been slower than the others of its site.
        #[n(1)]
        answer_delay: Duration,
    },
    /// The answer to [`FromController::Probe`].
    #[n(2)]
    ProbeResult {
        /// The ID from the request.
        #[n(0)]
        probe_id: u64,
        /// The probed process.
        #[n(1)]
        target: Endpoint,
        /// The time until the target answered, or `None` if it did not. A late answer causes a second result.
        #[n(2)]
        round_trip_time: Option<Duration>,
        /// How much later than usual the target has answered or, if it has not, the sender's live neighbors.
        #[n(3)]
        answer_delay: Duration,
    },
    /// The sender is alive, and this is its condition. It clears a suspicion and reverts a `Down` state. Sent in answer
    /// to [`FromController::Ping`], on finding itself marked down, and when a field changes. Answered by
    /// `AliveConfirmed` or `Refused`.
    #[n(3)]
    Alive {
        /// Whether the process is shutting down and should hold no role. It never reverts.
        #[n(0)]
        is_draining: bool,
        /// Whether the shard storage is full.
        #[n(1)]
        is_storage_full: bool,
    },
    /// The process exits now and is marked down without a probe. Answered by `ExitConfirmed`.
    #[n(4)]
    Exit,
    /// Reports of the sender's shard replicas.
    #[n(5)]
    Shards(#[n(0)] Vec<ShardReport>),
    /// Answered by `Status`. The sender need not be admitted.
    #[n(6)]
    QueryStatus {
        /// Returned in the answer.
        #[n(0)]
        token: u64,
    },
    /// Answered by `CommandResult`. The sender need not be admitted.
    #[n(7)]
    Command {
        /// Returned in the answer.
        #[n(0)]
        token: u64,
        /// The command.
        #[cbor(n(1), with = "as_positional")]
        command: OperatorCommand,
    },
    /// The answer to [`FromController::CheckPort`].
    #[n(8)]
    PortStatus {
        /// The process.
        #[n(0)]
        target: Endpoint,
        /// Whether its socket still exists.
        #[n(1)]
        is_open: bool,
    },
    /// Answered by `HostNames`.
    #[n(9)]
    QueryHostNames {
        /// Returned in the answer.
        #[n(0)]
        token: u64,
        /// Those beyond [`MAX_HOST_QUERY_PEERS`] are ignored.
        #[n(1)]
        peer_ids: Vec<PeerId>,
    },
    /// Answered by `AbsentPeers`. It needs protocol version 5.
    #[n(10)]
    QueryAbsentPeers {
        /// Returned in the answer.
        #[n(0)]
        token: u64,
        /// The last peer of the previous page.
        #[n(1)]
        after: Option<PeerId>,
    },
    /// Asks for a chunk of the controllers' state, for a backup. Answered by `State`, if the sender is a storage peer. It
    /// needs protocol version 5.
    #[n(11)]
    ReadState {
        /// Returned in the answer.
        #[n(0)]
        token: u64,
        /// The [`StateChunk::next_cursor`] of the previous chunk. Without one, the state is at least as new as the request.
        #[n(1)]
        cursor: Option<StateCursor>,
    },
}

/// An operator's request to the controllers. A repeated or delayed copy has no further effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorCommand {
    /// Removes a peer and refuses its identity from then on.
    Revoke {
        /// The identity to refuse.
        peer_id: PeerId,
    },
    /// Removes a peer from the directory and from all groups.
    Decommission {
        /// The peer, which need not be in the directory.
        peer_id: PeerId,
    },
    /// Replaces the cluster's retention period by compare-and-swap.
    SetRetention {
        /// The new period.
        retention: Duration,
        /// The current period.
        expected_retention: Duration,
    },
    /// Starts a recovery of controllers that have no leader, on the assertion that no running one's disk was rolled back.
    RecoverControllers {
        /// Whether to start the successor cluster that the nodes' secret names, from the best log of its predecessor.
        accepts_data_loss: bool,
        /// [`ClusterStatus::directory_version`] during the outage.
        version: DirectoryVersion,
        /// The Unix time of the command: see [`crate::AcceptedLoss`].
        wall_time: Duration,
    },
    /// Makes the same assertion for the shards: see [`crate::Change::TrustLogs`].
    TrustLogs {
        /// A recent [`ClusterStatus::directory_version`].
        version: DirectoryVersion,
    },
    /// A command of release 0.3.0, which the controllers' stored refusals may contain. It is always refused.
    RetiredRestore(DirectoryVersion, Duration),
    /// Makes a blocked shard continue from the intact logs that its primary has seen, at the risk of data loss.
    RecoverShard {
        /// The shard.
        shard: ShardId,
        /// From [`UnavailableShard::recoverable_epoch`].
        epoch: Epoch,
        /// The Unix time of the command: see [`crate::AcceptedLoss`].
        wall_time: Duration,
    },
    /// Marks the sender as draining, unless too few hosts would remain without it and the other draining peers.
    BeginDrain,
    /// Stops counting the draining sender as a storage peer. It succeeds once no shard and no controller needs it.
    FinishDrain,
    /// If too few hosts are live for the shards' floor, stops counting the storage peers that are down.
    LowerReplicaTarget {
        /// A recent [`ClusterStatus::directory_version`]. Later processes are not affected.
        version: DirectoryVersion,
    },
    /// Raises the active protocol version, unless a live peer does not support `version`.
    ActivateVersion {
        /// The new version.
        version: ProtocolVersion,
    },
    /// Replaces, by compare-and-swap, the time after which an absent peer without a lease is decommissioned. It needs
    /// protocol version 5.
    SetPeerExpiry {
        /// The new time, or `None` for never.
        peer_expiry: Option<Duration>,
        /// The current one.
        expected_peer_expiry: Option<Duration>,
    },
    /// Changes the tokens or the namespaces by compare-and-swap.
    ChangeTenancy {
        /// The current [`crate::Tenancy::revision`].
        revision: u64,
        /// The change.
        change: crate::TenancyChange,
    },
    /// Replaces the number of copies of each sealed segment by compare-and-swap. It needs protocol version 5.
    SetSegmentCopyCount {
        /// The new number, within [`crate::ClusterSettings::get_segment_copy_range`].
        copy_count: u8,
        /// The current value of the setting.
        expected_copy_count: Option<u8>,
    },
    /// Replaces all of these settings or none. It needs protocol version 6.
    SetSettings(SettingsChange),
    /// Gives every peer `long_absence`, because the trusted disks may be old copies. It needs protocol version 6.
    AnnounceLoss {
        /// A [`ClusterStatus::directory_version`] from before they were trusted. A later accepted loss has had the same effect.
        version: DirectoryVersion,
    },
}

/// The settings that an operator replaces, each as its new and its expected value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsChange {
    /// See [`OperatorCommand::SetSegmentCopyCount`].
    pub segment_copy_count: Option<(u8, Option<u8>)>,
    /// See [`OperatorCommand::SetPeerExpiry`].
    pub peer_expiry: Option<(Option<Duration>, Option<Duration>)>,
    /// See [`OperatorCommand::SetRetention`].
    pub retention: Option<(Duration, Duration)>,
}

/// Why an [`OperatorCommand`] was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CommandError {
    /// The command no longer applies. An earlier copy of it may be the cause.
    #[error("the state of the cluster changed during the request; check the status")]
    Conflict,
    /// The command came from a revoked peer.
    #[error("this peer's identity has been revoked")]
    SenderRevoked,
    /// The peer's vote is needed.
    #[error("without that peer the controllers would have no live majority; add or start storage nodes first")]
    ControllerQuorum,
    /// The peer's replica is needed.
    #[error(
        "without that peer shard {0} would have too few complete live copies; start the peers that are down, wait, or \
         drain it. If their disks are lost, run `listcast cluster recover` first"
    )]
    ShardQuorum(ShardId),
    /// The peer's host is needed.
    #[error("without that peer there would be too few storage hosts to save a message; add one first")]
    TooFewHosts,
    /// The list of decommissioned peers is full.
    #[error("too many decommissioned peers are waiting to leave their groups; check for unavailable shards")]
    TooManyDecommissions,
    /// A drain would leave the shards below their floor.
    #[error(
        "its shards need {required_count} other storage hosts that are neither down nor draining, and there are \
         {available_count}: add a host, or decommission the peers that are gone for good"
    )]
    TooFewRemainingHosts {
        /// The replica floor after the drain.
        required_count: usize,
        /// The other hosts with a storage peer that is up.
        available_count: usize,
    },
    /// A draining peer is still a voter, or a member of a shard.
    #[error("the controllers and the shards have yet to remove this peer from their configurations")]
    RolesRemain,
    /// An activation would exclude live peers.
    #[error(
        "{peer_count} live peers, among them {peer_id}, do not support protocol version {version}; upgrade them first"
    )]
    OutdatedPeers {
        /// The requested version.
        version: ProtocolVersion,
        /// The number of those peers.
        peer_count: usize,
        /// The first of them.
        peer_id: PeerId,
    },
}

impl ToController {
    /// Returns the lane that carries this message in a cluster of `peer_count` peers. After the loss of a site, most
    /// peers of a large one report at once, and their retransmissions would keep the leader's link full. So would
    /// those of peers that start at once.
    pub fn get_lane(&self, peer_count: usize) -> Lane {
        const MAX_RELIABLE_REPORTER_COUNT: usize = 4096;
        match self {
            Self::Suspect { .. } if peer_count > MAX_RELIABLE_REPORTER_COUNT => Lane::Unreliable,
            Self::Admit(request) if !request.has_inherited_list() => Lane::Unreliable,
            _ => Lane::Control,
        }
    }
}

impl FromController {
    /// Returns the lane that carries this message. A lost redirect is made up for by the answer to the next attempt.
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Redirect { .. } => Lane::Unreliable,
            Self::State { .. } => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}

/// A message from a controller, or from any peer that was taken for one, to a peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum FromController {
    /// The sender is not the leader and has dropped the request.
    #[n(0)]
    Redirect {
        /// The leader, if the sender knows one. It may be stale: follow a chain of redirects with a delay.
        #[cbor(n(0), with = "as_positional")]
        leader: Option<SocketAddr>,
        /// The controllers that the sender knows, possibly none.
        #[cbor(n(1), with = "as_positional")]
        controllers: Vec<SocketAddr>,
        /// The index limit of the sender's directory, if it has one. It bounds the backoff of a peer that has none.
        #[n(2)]
        peer_count: Option<u32>,
    },
    /// The leader needs the list of [`AdmissionRequest::inherited_removals`], or the tenancy of
    /// [`AdmissionRequest::inherited_directory`]. The next request has both.
    #[n(1)]
    SendRemovals {
        /// The value from the request.
        #[n(0)]
        nonce: u64,
    },
    /// The process is in the directory from version `endpoint.incarnation` on.
    #[n(2)]
    Admitted {
        /// The value from the request. Any other value shows an answer to an earlier process at the same address.
        #[n(0)]
        nonce: u64,
        /// The ID of the cluster.
        #[cbor(n(1), with = "as_positional")]
        cluster_id: [u8; 16],
        /// The endpoint of the admitted process.
        #[n(2)]
        endpoint: Endpoint,
        /// The committed directory version.
        #[n(3)]
        directory_version: DirectoryVersion,
        /// A few live peers to fetch the directory from, near ones first. Empty for the first peer.
        #[cbor(n(4), with = "as_positional")]
        snapshot_sources: Vec<SocketAddr>,
        /// The version at which the peer was last decommissioned, and so lost its groups without a notice.
        #[n(5)]
        decommission_version: Option<DirectoryVersion>,
    },
    /// Another process of this identity is in the directory. A process that was never admitted repeats its request at
    /// once with this `replaced_incarnation`. One that was admitted ignores this, and learns from the directory whether
    /// it has been superseded.
    #[n(3)]
    AdmissionConflict {
        /// The peer that has asked. Another one may have its address by now.
        #[n(0)]
        peer_id: PeerId,
        /// The incarnation of the other process.
        #[n(1)]
        current_incarnation: Incarnation,
    },
    /// The request of this peer was refused. Another one may have its address by now.
    #[n(4)]
    Refused(#[n(0)] PeerId, #[cbor(n(1), with = "as_positional")] Refusal),
    /// The receiver is under suspicion, and answers [`ToController::Alive`] at once.
    #[n(5)]
    Ping,
    /// Asks the receiver to contact `target` now, and to send [`ToController::ProbeResult`] when the target answers or
    /// after about 200 ms plus a few round trips.
    #[n(6)]
    Probe {
        /// Returned in the answer.
        #[n(0)]
        probe_id: u64,
        /// The process to contact.
        #[n(1)]
        target: Endpoint,
    },
    /// The condition in an `Alive` message is committed.
    #[n(7)]
    AliveConfirmed {
        /// The value from the request.
        #[n(0)]
        is_draining: bool,
        /// The value from the request.
        #[n(1)]
        is_storage_full: bool,
        /// The committed directory version.
        #[n(2)]
        directory_version: DirectoryVersion,
    },
    /// The process is marked down.
    #[n(8)]
    ExitConfirmed,
    /// Assignments for the receiver's shard replicas.
    #[n(9)]
    Shards(#[n(0)] ShardDirective),
    /// The answer to `QueryStatus`.
    #[n(10)]
    Status {
        /// The value from the request.
        #[n(0)]
        token: u64,
        /// The leader's view.
        #[n(1)]
        status: Box<ClusterStatus>,
    },
    /// The process must download the directory before it asks for admission again. An admitted process is used as a
    /// relay and a replica at once, and would be taken for dead during a long download.
    #[n(11)]
    FetchDirectory {
        /// The ID of the cluster.
        #[cbor(n(0), with = "as_positional")]
        cluster_id: [u8; 16],
        /// A few live peers to fetch it from, near ones first.
        #[cbor(n(1), with = "as_positional")]
        snapshot_sources: Vec<SocketAddr>,
    },
    /// The answer to `Command`.
    #[n(12)]
    CommandResult {
        /// The value from the request.
        #[n(0)]
        token: u64,
        /// The value from the request.
        #[cbor(n(1), with = "as_positional")]
        command: OperatorCommand,
        /// Whether the command has taken effect.
        #[cbor(n(2), with = "as_positional")]
        result: Result<(), CommandError>,
    },
    /// Asks a peer on the host of `target` whether that process still has its socket. Only one that can tell answers.
    #[n(13)]
    CheckPort {
        /// The suspected process.
        #[n(0)]
        target: Endpoint,
    },
    /// The answer to `QueryHostNames`.
    #[n(14)]
    HostNames {
        /// The value from the request.
        #[n(0)]
        token: u64,
        /// The host name of each requested peer that is in the leader's directory.
        #[n(1)]
        names: HostNames,
    },
    /// The answer to `QueryAbsentPeers`.
    #[n(15)]
    AbsentPeers {
        /// The value from the request.
        #[n(0)]
        token: u64,
        /// The page.
        #[n(1)]
        peers: crate::AbsentPeerPage,
    },
    /// The answer to `ReadState`.
    #[n(16)]
    State {
        /// The value from the request.
        #[n(0)]
        token: u64,
        /// `None` if the leader no longer has the state of the cursor.
        #[cbor(n(1), with = "as_positional")]
        chunk: Option<StateChunk>,
    },
}

/// The hash of an encoded state of the controllers, and an offset in it.
pub type StateCursor = (u64, u64);

/// A piece of the controllers' encoded state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateChunk {
    /// The bytes.
    pub bytes: bytes::Bytes,
    /// Present unless this is the last piece.
    pub next_cursor: Option<StateCursor>,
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
    /// The peer has been decommissioned, and the shards are removing it from its groups.
    Decommissioned,
    /// The leader's directory does not descend from the peer's. The leader may be deposed, so the peer keeps asking.
    Diverged,
    /// The admitted process of this identity has just answered at this address.
    IdentityInUse(SocketAddr),
    /// Like `NotAdmitted`, for a peer that was decommissioned at this version. A process from before it must exit.
    DecommissionedAt(DirectoryVersion),
    /// The release of the process does not support this protocol version, which is the active one.
    UnsupportedVersion(ProtocolVersion),
    /// The peer has expired, and the shards are removing it from its groups. It is admitted after that, and keeps asking.
    Expiring,
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::WrongCluster => "the data directory belongs to another cluster",
            Self::Revoked => "this peer's identity has been revoked",
            Self::Superseded => "another process has taken over this peer's identity",
            Self::IdentityInUse(_) => "a running process has this peer's identity",
            Self::NotAdmitted => "this peer is not in the directory",
            Self::NameTooLong => "the site or host name is longer than 255 bytes",
            Self::DirectoryFull => "the directory has reached its limit of peers or sites",
            Self::Decommissioned | Self::DecommissionedAt(_) => "this peer has been decommissioned",
            Self::Expiring => "this peer has expired, and can join again once every shard has removed it from its groups",
            Self::UnsupportedVersion(_) => {
"this node's release does not support the cluster's active protocol version; see `listcast cluster upgrade`"
}
            Self::Diverged => {
                "the controllers' directory does not descend from this peer's; if they were restored from a backup, \
                 start a successor cluster with `listcast secret create-successor`"
            }
        })
    }
}
