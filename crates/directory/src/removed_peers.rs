//! The peers that were removed recently. Shards keep their sessions, so a readmission continues their listing.

use crate::Directory;
use listcast_wire::{DirectoryVersion, PeerId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// A peer outlasts this many steps, so at least two hours: twice the longest timeout of a client's retries.
const MAX_AGE_STEP_COUNT: u8 = 8;
/// Further peers are forgotten at their removal.
const MAX_REMOVED_PEER_COUNT: usize = 1 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RemovedPeer {
    pub peer_id: PeerId,
    pub first_incarnation: DirectoryVersion,
    pub age_step_count: u8,
}

/// In the order of their IDs, by the first byte. Clones share each list until it is written.
#[derive(Clone, Default)]
pub(crate) struct RemovedPeers(Arc<BTreeMap<u8, Arc<Vec<RemovedPeer>>>>);

impl RemovedPeers {
    pub fn len(&self) -> usize {
        self.0.values().map(|peers| peers.len()).sum()
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = &RemovedPeer> {
        self.0.values().flat_map(|peers| peers.iter())
    }

    fn find_position(&self, peer_id: &PeerId) -> Option<usize> {
        self.0.get(&peer_id.0[0])?.binary_search_by_key(peer_id, |peer| peer.peer_id).ok()
    }

    pub fn insert_peer(&mut self, peer: RemovedPeer) {
        if self.len() < MAX_REMOVED_PEER_COUNT {
            let peers = Arc::make_mut(Arc::make_mut(&mut self.0).entry(peer.peer_id.0[0]).or_default());
            if let Err(position) = peers.binary_search_by_key(&peer.peer_id, |next| next.peer_id) {
                peers.insert(position, peer);
            }
        }
    }

    pub fn take_peer(&mut self, peer_id: &PeerId) -> Option<RemovedPeer> {
        let position = self.find_position(peer_id)?;
        Some(Arc::make_mut(Arc::make_mut(&mut self.0).get_mut(&peer_id.0[0])?).remove(position))
    }

    pub fn advance_ages(&mut self) {
        Arc::make_mut(&mut self.0).retain(|_, peers| {
            let kept = peers.iter().filter(|peer| peer.age_step_count < MAX_AGE_STEP_COUNT);
            *peers =
                Arc::new(kept.map(|&peer| RemovedPeer { age_step_count: peer.age_step_count + 1, ..peer }).collect());
            !peers.is_empty()
        });
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.0.values().map(|peers| peers.capacity() * size_of::<RemovedPeer>()).sum()
    }
}

impl Directory {
    /// The least time between two [`crate::Change::AgeRemovedPeers`].
    pub const REMOVAL_AGE_STEP: Duration = Duration::from_secs(15 * 60);

    /// Returns whether `peer_id` is listed, or was removed so recently that the shards must keep its sessions.
    pub fn is_peer_known(&self, peer_id: &PeerId) -> bool {
        self.find_index(peer_id).is_some() || self.contents.removed_peers.find_position(peer_id).is_some()
    }

    /// Returns whether [`crate::Change::AgeRemovedPeers`] would have an effect.
    pub fn has_removed_peers(&self) -> bool {
        self.contents.removed_peers.iter_peers().next().is_some()
    }
}
