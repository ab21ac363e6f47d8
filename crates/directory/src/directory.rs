//! The directory value: its lookups and the application of deltas.

use crate::lineage::Lineage;
use crate::peer_table::{MAX_VERSION, PeerTable};
use crate::removed_peers::{RemovedPeer, RemovedPeers};
use crate::shard_table::ShardTable;
use crate::storage_hosts::StorageHosts;
use crate::{
    Change, ClusterSettings, Delta, DeltaError, DirectoryCache, HostId, Location, PeerRecord, PeerState,
    ProtocolVersion, Release, ShardId, SiteId,
};
use bytes::Bytes;
use listcast_wire::{DirectoryVersion, Endpoint, PeerId, PeerIndex};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One version of the cluster's peers and shards. A clone costs O(1) and shares all memory. A delta is applied in
/// place if there is no clone, and otherwise copies only the chunks that it changes.
#[derive(Clone)]
pub struct Directory {
    pub(crate) contents: Arc<Contents>,
    pub(crate) cache: Option<DirectoryCache>,
}

#[derive(Clone)]
pub(crate) struct Contents {
    pub(crate) cluster_id: [u8; 16],
    pub(crate) settings: ClusterSettings,
    pub(crate) version: DirectoryVersion,
    pub(crate) history_hash: u64,
    pub(crate) active_version: ProtocolVersion,
    pub(crate) controllers: Vec<PeerIndex>,
    pub(crate) site_names: Arc<Vec<String>>,
    pub(crate) revoked_peers: Arc<BTreeSet<PeerId>>,
    /// The decommissioned peers that some shard may still hold, in ascending order of version.
    pub(crate) decommissions: Arc<Vec<(DirectoryVersion, PeerId)>>,
    pub(crate) lineage: Arc<Lineage>,
    pub(crate) tenancy: Arc<crate::Tenancy>,
    pub(crate) storage_hosts: StorageHosts,
    pub(crate) peers: PeerTable,
    pub(crate) removed_peers: RemovedPeers,
    pub(crate) shards: ShardTable,
}

impl Directory {
    /// The exclusive upper bound of peer indexes.
    pub const MAX_PEER_COUNT: u32 = 1 << 22;
    /// The maximum number of distinct site names over the life of a cluster.
    pub const MAX_SITE_COUNT: usize = 1024;

    /// Creates version 0, with no peers and `settings.initial_shard_count` shards that have no primary.
    pub fn new(cluster_id: [u8; 16], settings: ClusterSettings) -> Self {
        let contents = Contents {
            cluster_id,
            version: 0,
            active_version: Release::CURRENT.protocols.max,
            history_hash: xxh3_64_with_seed(&listcast_wire::encode(&(cluster_id, &settings)), 0),
            controllers: Vec::new(),
            site_names: Arc::default(),
            revoked_peers: Arc::default(),
            decommissions: Arc::default(),
            lineage: Arc::default(),
            tenancy: Arc::default(),
            storage_hosts: StorageHosts::default(),
            peers: PeerTable::default(),
            removed_peers: RemovedPeers::default(),
            shards: ShardTable::new(settings.initial_shard_count),
            settings,
        };
        Self { contents: Arc::new(contents), cache: None }
    }

    /// Makes this directory and its future clones share versions through `cache`. If the cache has the current
    /// version, the private copy (a decoded snapshot, for example) is released.
    pub fn attach_cache(&mut self, cache: &DirectoryCache) {
        cache.intern_contents(&mut self.contents, None);
        self.cache = Some(cache.clone());
    }

    /// Returns the attached cache.
    pub fn cache(&self) -> Option<&DirectoryCache> {
        self.cache.as_ref()
    }

    /// Returns the delta that applies `changes` to this version.
    pub fn create_delta(&self, changes: Vec<Change>) -> Delta {
        Delta { version: self.version() + 1, parent_hash: self.get_parent_hash(), changes }
    }

    fn get_parent_hash(&self) -> [u8; 3] {
        std::array::from_fn(|index| self.history_hash().to_le_bytes()[index])
    }

    /// Applies `changes` as the next version, and returns their delta.
    pub fn apply_changes(&mut self, changes: Vec<Change>) -> Result<Delta, DeltaError> {
        let delta = self.create_delta(changes);
        self.apply_delta(&delta).map(|_| delta)
    }

    /// Loads the records that `deltas` will change into the processor's cache. In a large directory each is cold, and
    /// [`Self::apply_delta`] would wait for one at a time. See `journal/cold-node.md`.
    pub fn prefetch_deltas(&self, deltas: &[Delta]) {
        if self.cache.is_none() {
            self.contents.peers.prefetch_changes(deltas.iter().flat_map(|delta| &delta.changes));
        }
    }

    /// Advances to `delta.version`. After an error the directory is unchanged. Returns the encoding of `delta`, unless
    /// an attached cache retains the delta.
    pub fn apply_delta(&mut self, delta: &Delta) -> Result<Option<Bytes>, DeltaError> {
        let previous_hash = self.contents.history_hash;
        if let Some(successor) = self.cache.as_ref().and_then(|cache| cache.find_successor(previous_hash, delta)) {
            self.contents = successor;
            return Ok(None);
        }
        self.validate_delta(delta)?;
        let contents = Arc::make_mut(&mut self.contents);
        contents.version = delta.version;
        let encoding = listcast_wire::encode(delta);
        contents.history_hash = xxh3_64_with_seed(&encoding, previous_hash);
        delta.changes.iter().for_each(|change| contents.apply_change(change));
        contents.storage_hosts.revalidate_peers(&contents.peers, &contents.settings);
        let Some(cache) = &self.cache else { return Ok(Some(encoding)) };
        cache.intern_contents(&mut self.contents, Some((previous_hash, delta.clone())));
        Ok(None)
    }

    /// Returns the error that [`Self::apply_delta`] would return.
    pub fn validate_delta(&self, delta: &Delta) -> Result<(), DeltaError> {
        let is_restore = delta.version > self.version() && delta.changes.first() == Some(&Change::Restore);
        if delta.version != self.version() + 1 && !is_restore {
            return Err(DeltaError::UnexpectedVersion { expected: self.version() + 1, actual: delta.version });
        }
        if delta.parent_hash != self.get_parent_hash() {
            return Err(DeltaError::WrongParent(delta.version));
        }
        if delta.version > MAX_VERSION {
            return Err(DeltaError::VersionOutOfRange(delta.version));
        }
        let mut new_site_names = BTreeSet::new();
        for change in &delta.changes {
            let Change::Admit { index, site_name, .. } = change else { continue };
            if index.0 >= Self::MAX_PEER_COUNT {
                return Err(DeltaError::IndexOutOfRange(index.0));
            }
            if self.find_site(site_name).is_none() {
                new_site_names.insert(site_name);
            }
            if self.site_count() + new_site_names.len() > Self::MAX_SITE_COUNT {
                return Err(DeltaError::TooManySites(site_name.chars().take(64).collect()));
            }
        }
        Ok(())
    }

    /// Returns whether `delta` shows that this directory descends from a snapshot from which release 0.4.0 has dropped the
    /// tenancy. A follower must then replace it by a snapshot.
    pub fn lacks_tenancy_for(&self, delta: &Delta) -> bool {
        let own_revision = self.contents.tenancy.revision();
        delta
            .changes
            .iter()
            .any(|change| matches!(*change, Change::ConfirmTenancy { revision } if revision > own_revision))
    }

    /// The version of the last delta.
    #[inline]
    pub fn version(&self) -> DirectoryVersion {
        self.contents.version
    }

    /// A hash of the cluster ID, the settings and every delta so far.
    pub fn history_hash(&self) -> u64 {
        self.contents.history_hash
    }

    /// The random ID that `init` gave the cluster. It never changes: see also [`Self::final_id`].
    pub fn cluster_id(&self) -> [u8; 16] {
        self.contents.cluster_id
    }

    /// The cluster's settings.
    pub fn settings(&self) -> &ClusterSettings {
        &self.contents.settings
    }

    /// The current controllers.
    pub fn controllers(&self) -> &[PeerIndex] {
        &self.contents.controllers
    }

    /// The number of peers in any state.
    pub fn peer_count(&self) -> usize {
        self.contents.peers.peer_count
    }

    /// The number of peers that are not down.
    pub fn live_peer_count(&self) -> usize {
        self.contents.peers.live_peer_count
    }

    /// One more than the highest index ever used.
    pub fn index_limit(&self) -> u32 {
        self.contents.peers.index_limit
    }

    /// The number of shards.
    pub fn shard_count(&self) -> usize {
        self.contents.shards.shard_count
    }

    /// The number of sites that ever had a peer. Their IDs are `0..site_count`.
    pub fn site_count(&self) -> usize {
        self.contents.site_names.len()
    }

    /// Returns the record at `index`, or `None` if it is vacant.
    #[inline]
    pub fn get_peer(&self, index: PeerIndex) -> Option<PeerRecord> {
        self.contents.peers.get_record(index)
    }

    /// Returns the state of the peer at `index`, or `None` if it is vacant.
    #[inline]
    pub fn get_state(&self, index: PeerIndex) -> Option<PeerState> {
        self.contents.peers.get_state(index)
    }

    /// Returns the process, site and host of the peer at `index`, if it is live.
    #[inline]
    pub fn get_live_location(&self, index: PeerIndex) -> Option<Location> {
        self.contents.peers.get_live_location(index)
    }

    /// Returns the current process of the peer at `index`, if it is live.
    #[inline]
    pub fn get_live_endpoint(&self, index: PeerIndex) -> Option<Endpoint> {
        self.get_live_location(index).map(|location| location.endpoint)
    }

    /// Returns the index of `peer_id`, whatever its state.
    #[inline]
    pub fn find_index(&self, peer_id: &PeerId) -> Option<PeerIndex> {
        self.contents.peers.find_index(peer_id)
    }

    /// Returns a version since which the peer of the current process `endpoint` has been [known](Self::is_peer_known)
    /// without interruption.
    pub fn find_listed_version(&self, endpoint: Endpoint) -> Option<DirectoryVersion> {
        self.get_peer(endpoint.index).filter(|record| record.incarnation == endpoint.incarnation)?;
        // The history that a restore has undone may have removed the peer.
        Some(self.contents.peers.get_first_incarnation(endpoint.index).max(self.restored_version()))
    }

    /// Returns the current process of `peer_id`, if it is live.
    #[inline]
    pub fn find_live_endpoint(&self, peer_id: &PeerId) -> Option<Endpoint> {
        self.get_live_endpoint(self.find_index(peer_id)?)
    }

    /// Returns whether `endpoint` is the current process of its index and is not down.
    #[inline]
    pub fn is_live(&self, endpoint: Endpoint) -> bool {
        self.get_live_endpoint(endpoint.index) == Some(endpoint)
    }

    /// Returns whether `peer_id` has been revoked.
    pub fn is_revoked(&self, peer_id: &PeerId) -> bool {
        self.contents.revoked_peers.contains(peer_id)
    }

    /// Iterates over all revoked peers.
    pub fn iter_revoked_peers(&self) -> impl Iterator<Item = PeerId> {
        self.contents.revoked_peers.iter().copied()
    }

    /// Returns whether `peer_id` has been decommissioned and has not returned, and some shard may still hold it.
    pub fn is_decommissioned(&self, peer_id: &PeerId) -> bool {
        !self.is_peer_known(peer_id)
            && self.contents.decommissions.iter().any(|(_, other_id)| other_id == peer_id)
            && !self.is_revoked(peer_id)
    }

    /// Returns the version of the last decommission or revocation that some shard may have yet to apply, or 0.
    pub fn get_last_removal_version(&self) -> DirectoryVersion {
        self.contents.decommissions.last().map_or(0, |&(version, _)| version)
    }

    /// Iterates in ascending order over the peers decommissioned or revoked after `version` that some shard may still hold.
    pub fn iter_decommissioned_after(
        &self,
        version: DirectoryVersion,
    ) -> impl ExactSizeIterator<Item = (DirectoryVersion, PeerId)> {
        let decommissions = &self.contents.decommissions;
        decommissions[decommissions.partition_point(|&(other_version, _)| other_version <= version)..].iter().copied()
    }

    /// Iterates over the peers in any state, in index order.
    pub fn iter_peers(&self) -> impl Iterator<Item = (PeerIndex, PeerRecord)> {
        (0..self.index_limit()).map(PeerIndex).filter_map(|index| Some((index, self.get_peer(index)?)))
    }

    /// Iterates once around the ring of indexes over the live peers after `index`, without `index` itself.
    /// In reverse, it yields the predecessors, nearest first.
    pub fn iter_live_successors(&self, index: PeerIndex) -> impl DoubleEndedIterator<Item = Endpoint> {
        self.iter_ring_locations(index).map(|location| location.endpoint)
    }

    /// Iterates over the peers on `host` among the 4,096 live ones before `index` in the ring, nearest first.
    pub fn iter_host_predecessors(&self, index: PeerIndex, host: HostId) -> impl Iterator<Item = Endpoint> {
        const MAX_SCAN_LENGTH: usize = 4096;
        let locations = self.iter_ring_locations(index).rev().take(MAX_SCAN_LENGTH);
        locations.filter(move |location| location.host == host).map(|location| location.endpoint)
    }

    fn iter_ring_locations(&self, index: PeerIndex) -> impl DoubleEndedIterator<Item = Location> {
        let (peers, limit) = (&self.contents.peers, self.index_limit());
        peers
            .iter_live_locations(index.0.saturating_add(1)..limit)
            .chain(peers.iter_live_locations(0..index.0.min(limit)))
    }

    /// Returns a uniformly chosen live peer that is determined by `random_value`.
    pub fn choose_live_peer(&self, random_value: u64) -> Option<Endpoint> {
        const PROBE_COUNT: u64 = 16;
        let draw_below = |limit, attempt| xxh3_64_with_seed(&random_value.to_le_bytes(), attempt).checked_rem(limit);
        let probe_index =
            |attempt| self.get_live_endpoint(PeerIndex(draw_below(self.index_limit().into(), attempt)? as u32));
        (0..PROBE_COUNT).find_map(probe_index).or_else(|| {
            let rank = draw_below(self.live_peer_count() as u64, PROBE_COUNT)?;
            Some(self.contents.peers.find_live_location(rank as usize)?.endpoint)
        })
    }

    /// Returns the name of `site`.
    pub fn get_site_name(&self, site: SiteId) -> Option<&str> {
        self.contents.site_names.get(usize::from(site.0)).map(String::as_str)
    }

    /// Returns the site called `site_name`.
    pub fn find_site(&self, site_name: &str) -> Option<SiteId> {
        self.contents.find_site(site_name)
    }

    /// Returns the shard that contains `hash`.
    #[inline]
    pub fn find_shard(&self, hash: u64) -> ShardId {
        self.contents.shards.find_leaf(hash)
    }

    /// Returns whether `shard` exists and has not been split.
    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.contents.shards.is_leaf(shard)
    }

    /// Returns the index of the last activated primary of `shard`, whatever its state.
    #[inline]
    pub fn get_primary_index(&self, shard: ShardId) -> Option<PeerIndex> {
        self.contents.shards.get_primary(shard)
    }

    /// Returns the current process of the last activated primary of `shard`, if it is live. This is where to send a
    /// request; only the receiver knows whether it serves the shard.
    #[inline]
    pub fn get_primary(&self, shard: ShardId) -> Option<Endpoint> {
        self.get_live_endpoint(self.get_primary_index(shard)?)
    }

    /// Iterates over the shards and the indexes of their primaries, in ID order.
    pub fn iter_shards(&self) -> impl Iterator<Item = (ShardId, Option<PeerIndex>)> {
        self.contents.shards.iter_leaves(0..u32::MAX)
    }

    /// Returns the heap bytes of the peer and shard tables, including those shared with clones.
    pub fn get_heap_bytes(&self) -> usize {
        self.contents.peers.get_heap_bytes()
            + self.contents.removed_peers.get_heap_bytes()
            + self.contents.shards.get_heap_bytes()
    }

    /// Returns whether both directories are the same allocation.
    pub fn shares_contents(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.contents, &other.contents)
    }
}

impl Contents {
    fn apply_change(&mut self, change: &Change) {
        match *change {
            Change::Admit { index, peer_id, address, ref site_name, host, exchange_key, is_storage } => {
                let (site, incarnation, state) = (self.intern_site(site_name), self.version, PeerState::Up);
                let record = PeerRecord { peer_id, incarnation, address, site, host, exchange_key, is_storage, state };
                self.peers.insert_record(index, &record);
                if let Some(removed) = self.removed_peers.take_peer(&peer_id) {
                    self.peers.set_first_incarnation(index, removed.first_incarnation);
                }
                self.storage_hosts.add_peer(&self.peers, &self.settings, index);
            }
            Change::Restart { index, exchange_key } => self.peers.restart_peer(index, self.version, exchange_key),
            Change::SetState { index, state } => self.peers.set_state(index, state),
            Change::RememberPeer { index } => {
                if let Some(PeerRecord { peer_id, .. }) = self.peers.get_record(index) {
                    let first_incarnation = self.peers.get_first_incarnation(index);
                    self.removed_peers.insert_peer(RemovedPeer { peer_id, first_incarnation, age_step_count: 0 });
                }
            }
            Change::SetRelease { index, release } => self.peers.set_release(index, release),
            Change::ActivateVersion { version } => self.active_version = self.active_version.max(version),
            Change::ConfirmTenancy { .. } => {}
            Change::AgeRemovedPeers => self.removed_peers.advance_ages(),
            Change::Remove { index } => self.peers.remove_record(index),
            Change::Revoke { peer_id } => {
                self.remove_peer(&peer_id);
                Arc::make_mut(&mut self.revoked_peers).insert(peer_id);
                Arc::make_mut(&mut self.decommissions).push((self.version, peer_id));
            }
            Change::SetPrimary { shard, primary } => {
                if self.shards.is_leaf(shard) {
                    self.shards.insert_leaf(shard, primary);
                }
            }
            Change::Tenancy(ref change) => {
                Arc::make_mut(&mut self.tenancy).apply_change(change, self.active_version >= 6)
            }
            Change::InheritHomes(ref homes) => self.inherit_homes(homes),
            Change::Split { shard } => self.shards.split_leaf(shard),
            Change::SetControllers { ref controllers } => self.controllers.clone_from(controllers),
            Change::StartGeneration { generation_id } => {
                Arc::make_mut(&mut self.lineage).start_generation(self.version, generation_id, &self.settings);
            }
            Change::SetFinalId { final_id } => Arc::make_mut(&mut self.lineage).final_id = Some(final_id),
            Change::Restore => {
                let predecessor_version =
                    std::mem::replace(&mut Arc::make_mut(&mut self.lineage).restored_version, self.version);
                // The directory is the same on every replica and in every replay, so an earlier entry keeps its effect.
                if self.active_version >= 6 {
                    Arc::make_mut(&mut self.tenancy).start_successor(predecessor_version, self.version);
                }
            }
            Change::AcceptShardLoss => Arc::make_mut(&mut self.lineage).shard_loss_version = self.version,
            Change::MarkFounderUnproven => Arc::make_mut(&mut self.lineage).is_founder_unproven = true,
            Change::TrustLogs { version } => {
                let lineage = Arc::make_mut(&mut self.lineage);
                lineage.trusted_version = lineage.trusted_version.max(version);
            }
            Change::StopStorage { index } => {
                if let Some(record) = self.peers.get_record(index) {
                    self.peers.insert_record(index, &PeerRecord { is_storage: false, ..record });
                }
            }
            Change::SetSegmentCopyCount { copy_count } => self.settings.segment_copy_count = Some(copy_count),
            Change::SetRetention { retention } => {
                let replaced_period = std::mem::replace(&mut self.settings.retention, retention);
                Arc::make_mut(&mut self.lineage).retention_history.record_replacement(replaced_period, self.version);
            }
            Change::Decommission { peer_id } => {
                self.remove_peer(&peer_id);
                Arc::make_mut(&mut self.decommissions).push((self.version, peer_id));
            }
            Change::ForgetDecommissions { version } => {
                Arc::make_mut(&mut self.decommissions).retain(|&(other_version, _)| other_version > version);
            }
            Change::SetForgottenRemovalVersion { version } => {
                Arc::make_mut(&mut self.lineage).forgotten_removal_version = version;
            }
        }
    }

    fn remove_peer(&mut self, peer_id: &PeerId) {
        self.removed_peers.take_peer(peer_id);
        if let Some(index) = self.peers.find_index(peer_id) {
            self.peers.remove_record(index);
        }
    }

    fn find_site(&self, site_name: &str) -> Option<SiteId> {
        self.site_names.iter().position(|name| name == site_name).map(|position| SiteId(position as u16))
    }

    pub(crate) fn intern_site(&mut self, site_name: &str) -> SiteId {
        self.find_site(site_name).unwrap_or_else(|| {
            Arc::make_mut(&mut self.site_names).push(site_name.to_owned());
            SiteId(self.site_names.len() as u16 - 1)
        })
    }
}

/// Directories are equal if they have the same history.
impl PartialEq for Directory {
    fn eq(&self, other: &Self) -> bool {
        (self.version(), self.history_hash()) == (other.version(), other.history_hash())
    }
}

impl Eq for Directory {}

impl fmt::Debug for Directory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Directory")
            .field("version", &self.version())
            .field("peer_count", &self.peer_count())
            .field("shard_count", &self.shard_count())
            .finish_non_exhaustive()
    }
}
