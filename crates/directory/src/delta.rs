//! The entries of the directory log.

use crate::{Directory, FinalId, HostId, PeerState, ProtocolVersion, Release, ShardId};
use listcast_wire::{DirectoryVersion, PeerId, PeerIndex};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

/// One modification of the directory. A change that names a vacant index or a shard that is not a leaf has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Admits a process in the state `Up`, with the delta's version as its incarnation. It replaces the occupant of
    /// `index` and any other record of `peer_id`.
    Admit {
        /// Below [`Directory::MAX_PEER_COUNT`].
        index: PeerIndex,
        /// The peer's permanent name.
        peer_id: PeerId,
        /// Its advertised UDP address.
        address: SocketAddr,
        /// Its site. A new name gets the next [`crate::SiteId`].
        site_name: String,
        /// Its host.
        host: HostId,
        /// The X25519 public key of the process.
        exchange_key: [u8; 32],
        /// Whether it may hold shard replicas and be a controller.
        is_storage: bool,
    },
    /// Sets a peer's state and keeps its incarnation.
    SetState {
        /// The peer.
        index: PeerIndex,
        /// Its new state.
        state: PeerState,
    },
    /// Makes an index vacant. Shards and the controller list that name the index are not changed.
    Remove {
        /// The peer.
        index: PeerIndex,
    },
    /// Like `Decommission`, and records that the ID must not be admitted again.
    Revoke {
        /// The peer.
        peer_id: PeerId,
    },
    /// Records the last activated primary of a shard.
    SetPrimary {
        /// The shard.
        shard: ShardId,
        /// Its primary.
        primary: Option<PeerIndex>,
    },
    /// Replaces a shard by its two halves, which inherit its primary.
    Split {
        /// The shard.
        shard: ShardId,
    },
    /// Replaces the list of controllers.
    SetControllers {
        /// The new list.
        controllers: Vec<PeerIndex>,
    },
    /// Like `Admit`, for a new process of the peer at `index` whose other fields are unchanged. It has half the size.
    Restart {
        /// The peer.
        index: PeerIndex,
        /// The X25519 public key of the process.
        exchange_key: [u8; 32],
    },
    /// The first change of a generation of the controllers.
    StartGeneration {
        /// A random number.
        generation_id: u64,
    },
    /// Publishes the ID that the cluster has got with its second voter.
    SetFinalId {
        /// The ID.
        final_id: FinalId,
    },
    /// An operator accepts the loss of every other history that ends before this delta. As the first change of a delta,
    /// it lets the version skip ahead, so that no incarnation of a lost history is used again.
    Restore,
    /// An operator asserts that some processes' disks were not rolled back.
    TrustLogs {
        /// The highest incarnation of those processes.
        version: DirectoryVersion,
    },
    /// Stops counting a peer as a storage peer, until its next admission.
    StopStorage {
        /// The peer.
        index: PeerIndex,
    },
    /// Replaces the retention period of the cluster's settings.
    SetRetention {
        /// The new period.
        retention: Duration,
    },
    /// Removes a peer, if present, and lists it for the shards, which remove it from their groups.
    Decommission {
        /// The peer.
        peer_id: PeerId,
    },
    /// Drops decommissioned peers from that list.
    ForgetDecommissions {
        /// The version up to which every shard has removed them.
        version: DirectoryVersion,
    },
    /// Must directly precede `Remove`. Keeps the peer known for two hours. See [`Directory::is_peer_known`].
    RememberPeer {
        /// The peer.
        index: PeerIndex,
    },
    /// Says that [`Directory::REMOVAL_AGE_STEP`] has passed, and forgets the removed peers that are old enough.
    AgeRemovedPeers,
    /// Tells the members that a forced recovery of one shard may have undone their joins.
    AcceptShardLoss,
    /// Accompanies `ForgetDecommissions`. See [`Directory::forgotten_removal_version`].
    SetForgottenRemovalVersion {
        /// The version up to which every shard has removed the decommissioned peers.
        version: DirectoryVersion,
    },
    /// Makes the shards' first logs skip. See [`Directory::is_founder_unproven`].
    MarkFounderUnproven,
    /// Records the release of a peer's process. It follows an `Admit` or a `Restart` that needs it, in the same delta.
    SetRelease {
        /// The peer.
        index: PeerIndex,
        /// Its release.
        release: Release,
    },
    /// Raises [`Directory::active_version`].
    ActivateVersion {
        /// A version that every live peer supports.
        version: ProtocolVersion,
    },
    /// Changes the tokens or the namespaces.
    Tenancy(Box<crate::TenancyChange>),
    /// Replaces the number of copies of each sealed segment.
    SetSegmentCopyCount {
        /// The new number.
        copy_count: u8,
    },
    /// Accompanies `ActivateVersion`, and changes nothing. See [`Directory::lacks_tenancy_for`].
    ConfirmTenancy {
        /// The controllers' [`crate::Tenancy::revision`].
        revision: u64,
    },
    /// Replaces the homes by a predecessor's later ones, before any shard has served. It needs protocol version 6.
    InheritHomes(Box<crate::InheritedHomes>),
}

/// The changes that lead from one directory version to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// The resulting version: the previous one plus 1, or more after [`Change::Restore`].
    pub version: DirectoryVersion,
    /// The low bytes of [`Directory::history_hash`] before this delta.
    pub parent_hash: [u8; 3],
    /// The changes in order of application.
    pub changes: Vec<Change>,
}

impl Delta {
    /// Returns whether the delta raises the active protocol version.
    pub fn is_activation(&self) -> bool {
        self.changes.iter().any(|change| matches!(change, Change::ActivateVersion { .. }))
    }

    /// Returns the heap bytes that the delta owns.
    pub fn get_heap_bytes(&self) -> usize {
        let get_owned_bytes = |change: &Change| match change {
            Change::Admit { site_name, .. } => site_name.capacity(),
            Change::SetControllers { controllers } => controllers.capacity() * size_of::<PeerIndex>(),
            Change::Tenancy(change) => size_of_val(&**change),
            Change::InheritHomes(homes) => listcast_wire::encode(homes).len(),
            _ => 0,
        };
        self.changes.capacity() * size_of::<Change>() + self.changes.iter().map(get_owned_bytes).sum::<usize>()
    }
}

/// Why a delta was refused. The directory is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeltaError {
    /// The delta does not follow the directory's version.
    #[error("expected a delta with version {expected}, got {actual}")]
    UnexpectedVersion {
        /// The directory's version plus 1.
        expected: DirectoryVersion,
        /// The delta's version.
        actual: DirectoryVersion,
    },
    /// The delta belongs to another history.
    #[error("the delta with version {0} does not descend from the local directory")]
    WrongParent(DirectoryVersion),
    /// The version does not fit the 44 bits that a record has for its incarnation.
    #[error("directory version {0} exceeds 2^44 - 1")]
    VersionOutOfRange(DirectoryVersion),
    /// An admission uses an index of [`Directory::MAX_PEER_COUNT`] or more.
    #[error("peer index {0} is not below the limit of {limit}", limit = Directory::MAX_PEER_COUNT)]
    IndexOutOfRange(u32),
    /// The admissions would raise the number of sites above [`Directory::MAX_SITE_COUNT`].
    #[error("site {0:?} exceeds the limit of {limit} sites", limit = Directory::MAX_SITE_COUNT)]
    TooManySites(String),
}

/// What roles are told after the directory advanced by one or more deltas or by a snapshot. An index may be repeated
/// and may be in several lists; the directory has its current state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DirectoryUpdate {
    /// Peers that were admitted, restarted or came back up.
    pub arrived: Vec<PeerIndex>,
    /// Peers that were marked down or removed, and the old incarnations of restarted peers.
    pub departed: Vec<PeerIndex>,
    /// Peers that began to drain.
    pub draining: Vec<PeerIndex>,
    /// Shards whose primary was set, and the results of splits.
    pub shards: Vec<ShardId>,
    /// Some unused names may have another home.
    pub may_change_homes: bool,
    /// A snapshot replaced the directory, so anything may have changed.
    pub is_reset: bool,
}

impl DirectoryUpdate {
    /// Returns the update that stands for a snapshot.
    pub fn new_reset() -> Self {
        Self { is_reset: true, ..Self::default() }
    }

    /// Adds the effects of `delta` on `before`, the directory that it has not been applied to yet.
    pub fn record_delta(&mut self, before: &Directory, delta: &Delta) {
        for change in &delta.changes {
            match *change {
                Change::Admit { index, ref peer_id, .. } => {
                    self.departed.extend(before.get_state(index).map(|_| index));
                    self.departed.extend(before.find_index(peer_id).filter(|&old_index| old_index != index));
                    self.arrived.push(index);
                }
                Change::Restart { index, .. } => {
                    self.departed.push(index);
                    self.arrived.push(index);
                }
                Change::SetState { index, state: PeerState::Up } => self.arrived.push(index),
                Change::SetState { index, state: PeerState::Draining } => {
                    self.arrived.extend((before.get_state(index) == Some(PeerState::Down)).then_some(index));
                    self.draining.push(index);
                }
                Change::SetState { index, state: PeerState::Down } | Change::Remove { index } => {
                    self.departed.push(index);
                }
                Change::Revoke { ref peer_id } | Change::Decommission { ref peer_id } => {
                    self.departed.extend(before.find_index(peer_id))
                }
                Change::SetPrimary { shard, .. } => self.shards.push(shard),
                Change::Split { shard } => self.shards.extend(shard.get_children().into_iter().flatten()),
                Change::Tenancy(ref change) => {
                    self.may_change_homes |= matches!(**change, crate::TenancyChange::EndProposal(_))
                }
                Change::InheritHomes(_) => self.may_change_homes = true,
                Change::Restore => self.is_reset = true,
                Change::SetControllers { .. }
                | Change::StartGeneration { .. }
                | Change::SetFinalId { .. }
                | Change::TrustLogs { .. }
                | Change::AcceptShardLoss
                | Change::MarkFounderUnproven
                | Change::StopStorage { .. }
                | Change::SetRetention { .. }
                | Change::SetSegmentCopyCount { .. }
                | Change::ForgetDecommissions { .. }
                | Change::SetForgottenRemovalVersion { .. }
                | Change::RememberPeer { .. }
                | Change::SetRelease { .. }
                | Change::ActivateVersion { .. }
                | Change::ConfirmTenancy { .. }
                | Change::AgeRemovedPeers => {}
            }
        }
    }
}
