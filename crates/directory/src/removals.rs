//! Decommissions and revocations that outlast an accepted loss. See
//! `journal/bugs/bug-258-recovery-returns-removed-peers.md`.

use crate::{Directory, ShardId};
use listcast_wire::{DirectoryVersion, PeerId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The decommissions that a shard's log has lost, and that the directory no longer lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoneRemovals {
    /// The shard.
    pub shard: ShardId,
    /// The version up to which the shard has reported its removals.
    pub start_version: DirectoryVersion,
    /// The version up to which it has made them once it has removed `peers` and the revoked peers.
    pub end_version: DirectoryVersion,
    /// The peers whose last decommission is after `start_version`, and not after `end_version`.
    pub peers: Vec<PeerId>,
}

/// The removal of a peer from a predecessor of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Removal {
    /// The peer was decommissioned at this version.
    Decommission(DirectoryVersion, PeerId),
    /// The identity was revoked.
    Revocation(PeerId),
}

/// What a peer that moves to a successor knows of the predecessor's removals. The successor may start from older logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedRemovals {
    /// The hash of the whole list, which most peers of a cluster share.
    pub hash: u64,
    /// The list, or nothing until the leader has asked for it.
    pub removals: Vec<Removal>,
}

impl InheritedRemovals {
    /// The limit on the list, which takes about 25 bytes per removal.
    pub const MAX_COUNT: usize = 1 << 18;

    /// Returns `None` without `removals`. Beyond the limit, it omits the oldest decommissions.
    pub fn new(removals: &BTreeSet<Removal>) -> Option<Self> {
        let removals = Vec::from_iter(removals.iter().rev().take(Self::MAX_COUNT).copied());
        let hash = xxhash_rust::xxh3::xxh3_64(&listcast_wire::encode(&removals));
        (!removals.is_empty()).then_some(Self { hash, removals })
    }

    /// Returns only the revocations, under another hash, or `None` if the list has been sent and has none.
    pub fn into_revocations(mut self) -> Option<Self> {
        let is_summary = self.removals.is_empty();
        self.removals.retain(|removal| matches!(removal, Removal::Revocation(_)));
        (is_summary || !self.removals.is_empty()).then_some(Self { hash: !self.hash, ..self })
    }
}

impl Directory {
    /// The version up to which every shard had removed the decommissioned and revoked peers, which are no longer listed.
    /// A shard that is below it has lost a part of its log.
    pub fn forgotten_removal_version(&self) -> DirectoryVersion {
        self.contents.lineage.forgotten_removal_version
    }

    /// Iterates over the revocations, and the listed decommissions of the peers that have not returned.
    pub fn iter_removals(&self) -> impl Iterator<Item = Removal> {
        let decommissions = self
            .iter_decommissioned_after(0)
            .filter(|(_, peer_id)| !self.is_revoked(peer_id) && !self.is_peer_known(peer_id));
        let decommissions = decommissions.map(|(version, peer_id)| Removal::Decommission(version, peer_id));
        decommissions.chain(self.iter_revoked_peers().map(Removal::Revocation))
    }
}
