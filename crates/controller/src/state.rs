//! The replicated state and the log entries that change it.

use bytes::Bytes;
use listcast_directory::{
    Assignment, ClusterSettings, Delta, DeltaError, Directory, PeerRecord, ShardId, SiteId, SnapshotDecoder,
    SnapshotError,
};
use listcast_wire::{DecodeError, DirectoryVersion, PeerId, PeerIndex, encode_into};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Names one enrollment of a peer in the Raft group. IDs only grow.
pub(crate) type RaftId = u64;

/// Names one run of a process.
pub(crate) type RunId = u64;

/// The round-trip time in milliseconds between two sites, the lower ID first.
pub(crate) type SiteDistances = BTreeMap<(SiteId, SiteId), u32>;

/// The Raft ID of the peer that created the cluster.
pub(crate) const FOUNDER_ID: RaftId = 1;

/// Returns the version with which a restore continues after `known_version`. The gap exceeds three days of the reference
/// fleet's changes, and covers the lost versions that no peer has reported.
pub(crate) fn get_restored_version(known_version: DirectoryVersion) -> DirectoryVersion {
    known_version.saturating_add(1 << 24)
}

/// Derives the run ID from the exchange key, which is fresh in every process.
pub(crate) fn get_run_id(exchange_key: &[u8; 32]) -> RunId {
    xxhash_rust::xxh3::xxh3_64(exchange_key)
}

/// A voter or a learner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RaftMember {
    pub raft_id: RaftId,
    pub peer_id: PeerId,
    pub is_voter: bool,
}

/// A single-server change of the Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MemberChange {
    AddLearner { raft_id: RaftId, peer_id: PeerId, run_id: RunId },
    Promote(RaftId),
    Remove(RaftId),
}

/// One Raft entry: the results of the leader's decisions, which followers apply without deciding anything.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub deltas: Vec<Delta>,
    /// New records. Each replaces the record of its shard or of that shard's parent.
    pub assignments: Vec<Arc<Assignment>>,
    /// Whether each of these peers' storage is full.
    pub storage_changes: Vec<(PeerIndex, bool)>,
    pub site_distances: SiteDistances,
    pub member_change: Option<MemberChange>,
}

/// Replicated or stored bytes are unusable.
#[derive(Debug, thiserror::Error)]
pub(crate) enum StateError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Delta(#[from] DeltaError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Storage(#[from] listcast_storage::StorageError),
    #[error(transparent)]
    Raft(#[from] raft::Error),
    #[error("inconsistent controller state: {0}")]
    Inconsistent(&'static str),
}

/// The replicated state besides the directory.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tables {
    /// Has no record for a shard that has never had a storage peer.
    pub assignments: BTreeMap<ShardId, Arc<Assignment>>,
    pub full_peers: BTreeSet<PeerIndex>,
    pub site_distances: SiteDistances,
    pub members: Vec<RaftMember>,
    pub last_raft_id: RaftId,
}

/// Everything that the Raft group replicates.
pub(crate) struct State {
    pub directory: Directory,
    pub tables: Tables,
}

impl State {
    pub fn new(founder: PeerId, cluster_id: [u8; 16], settings: ClusterSettings) -> Self {
        let members = vec![RaftMember { raft_id: FOUNDER_ID, peer_id: founder, is_voter: true }];
        let tables = Tables { members, last_raft_id: FOUNDER_ID, ..Tables::default() };
        Self { directory: Directory::new(cluster_id, settings), tables }
    }

    pub fn apply_batch(&mut self, batch: &Batch) -> Result<(), StateError> {
        for delta in &batch.deltas {
            let skipped_count = delta.version.saturating_sub(self.directory.version() + 1);
            self.directory.apply_delta(delta)?;
            // Replicas may hold epochs and revisions of the lost history.
            for assignment in self.tables.assignments.values_mut().take_while(|_| skipped_count > 0) {
                let assignment = Arc::make_mut(assignment);
                assignment.epoch += skipped_count;
                assignment.revision += skipped_count;
                assignment.directory_version = delta.version;
            }
        }
        let tables = &mut self.tables;
        for assignment in &batch.assignments {
            if let Some(parent) = assignment.shard.get_parent() {
                tables.assignments.remove(&parent);
            }
            tables.assignments.insert(assignment.shard, assignment.clone());
        }
        for &(index, is_full) in &batch.storage_changes {
            _ = if is_full { tables.full_peers.insert(index) } else { tables.full_peers.remove(&index) };
        }
        tables.site_distances.extend(&batch.site_distances);
        match batch.member_change {
            Some(MemberChange::AddLearner { raft_id, peer_id, .. }) => {
                tables.members.push(RaftMember { raft_id, peer_id, is_voter: false });
                tables.last_raft_id = raft_id;
            }
            Some(MemberChange::Promote(raft_id)) => {
                tables.members.iter_mut().for_each(|member| member.is_voter |= member.raft_id == raft_id);
            }
            Some(MemberChange::Remove(raft_id)) => tables.members.retain(|member| member.raft_id != raft_id),
            None => {}
        }
        Ok(())
    }

    /// Encodes the directory's chunks and the tables. Only one chunk at a time exists outside the result.
    pub fn encode_snapshot(&self) -> Bytes {
        let chunk_count = self.directory.get_snapshot_chunk_count();
        let mut buffer = Vec::new();
        encode_into(&chunk_count, &mut buffer);
        for chunk in (0..chunk_count).filter_map(|chunk_index| self.directory.encode_snapshot_chunk(chunk_index)) {
            encode_into(&chunk, &mut buffer);
        }
        encode_into(&self.tables, &mut buffer);
        buffer.into()
    }

    pub fn decode_snapshot(bytes: &[u8]) -> Result<Self, StateError> {
        let (chunks, tables): (Vec<&[u8]>, Tables) = listcast_wire::decode(bytes)?;
        let raft_ids: BTreeSet<_> = tables.members.iter().map(|member| member.raft_id).filter(|&id| id != 0).collect();
        if raft_ids.len() != tables.members.len() || !tables.members.iter().any(|member| member.is_voter) {
            return Err(StateError::Inconsistent("the Raft members need distinct nonzero IDs and a voter"));
        }
        let mut decoder = SnapshotDecoder::new();
        let directory = chunks.iter().try_fold(None, |_, chunk| decoder.decode_chunk(chunk))?;
        Ok(Self { directory: directory.ok_or(StateError::Inconsistent("the directory is incomplete"))?, tables })
    }
}

/// Returns the index and the record of `peer_id`, whatever its state.
pub(crate) fn find_peer(directory: &Directory, peer_id: &PeerId) -> Option<(PeerIndex, PeerRecord)> {
    let index = directory.find_index(peer_id)?;
    Some((index, directory.get_peer(index)?))
}
