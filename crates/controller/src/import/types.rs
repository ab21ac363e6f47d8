//! The types that release 0.1.0 stored, in their postcard order. **Never change them.**

use bytes::Bytes;
use serde::Deserialize;
use std::net::SocketAddr;
use std::time::Duration;

pub type PeerId = [u8; 16];
pub type PeerIndex = u32;
pub type ShardId = u32;
/// The index and the incarnation.
pub type Endpoint = (PeerIndex, u64);
pub type SiteDistances = Vec<((u16, u16), u32)>;

#[derive(Deserialize)]
pub enum Record {
    Update(LogUpdate),
    ImageChunk { is_first: bool, is_last: bool, bytes: Bytes },
}

#[derive(Default, Deserialize)]
pub struct Image {
    _removed_id: u64,
    pub raft_id: u64,
    pub applied_index: u64,
    pub applied_term: u64,
    /// The directory's encoded [`Chunk`]s, and the [`Tables`].
    pub state: Option<Bytes>,
    pub tail: LogUpdate,
}

#[derive(Default, Deserialize)]
pub struct LogUpdate {
    pub term: u64,
    _vote: u64,
    pub commit: u64,
    pub entries: Vec<LogEntry>,
}

#[derive(Deserialize)]
pub struct LogEntry {
    pub term: u64,
    pub index: u64,
    _is_member_change: bool,
    /// A [`Batch`], or empty.
    pub payload: Bytes,
}

#[derive(Deserialize)]
pub struct Batch {
    /// The version and the changes of each delta.
    pub deltas: Vec<(u64, Vec<Change>)>,
    pub assignments: Vec<Assignment>,
    pub storage_changes: Vec<(PeerIndex, bool)>,
    pub site_distances: SiteDistances,
    pub member_change: Option<MemberChange>,
}

#[derive(Deserialize)]
pub enum MemberChange {
    AddLearner { raft_id: u64, peer_id: PeerId, _run_id: u64 },
    Promote(u64),
    Remove(u64),
}

#[derive(Deserialize)]
pub enum Change {
    Admit {
        index: PeerIndex,
        peer_id: PeerId,
        address: SocketAddr,
        site_name: String,
        host: u32,
        exchange_key: [u8; 32],
        is_storage: bool,
    },
    SetState {
        index: PeerIndex,
        state: PeerState,
    },
    Remove {
        index: PeerIndex,
    },
    Revoke {
        peer_id: PeerId,
    },
    SetPrimary {
        shard: ShardId,
        primary: Option<PeerIndex>,
    },
    Split {
        shard: ShardId,
    },
    SetControllers {
        controllers: Vec<PeerIndex>,
    },
    Restart {
        index: PeerIndex,
        exchange_key: [u8; 32],
    },
}

#[derive(Deserialize)]
pub struct Tables {
    pub assignments: Vec<(ShardId, Assignment)>,
    pub full_peers: Vec<PeerIndex>,
    pub site_distances: SiteDistances,
    pub members: Vec<RaftMember>,
    _last_raft_id: u64,
}

#[derive(Deserialize)]
pub struct RaftMember {
    pub raft_id: u64,
    pub peer_id: PeerId,
    pub is_voter: bool,
}

#[derive(Deserialize)]
pub struct Assignment {
    pub shard: ShardId,
    pub revision: u64,
    pub directory_version: u64,
    pub epoch: u64,
    pub primary: Endpoint,
    pub active: Option<Configuration>,
    pub activation_count: u64,
    pub target: Vec<Endpoint>,
}

#[derive(Deserialize)]
pub struct Configuration {
    pub members: Vec<Endpoint>,
    pub start_epoch: u64,
    pub start_index: u64,
}

#[derive(Deserialize)]
pub struct Chunk {
    _format_version: u8,
    pub history_hash: u64,
    _chunk_index: u32,
    pub header: Option<Header>,
    pub peers: Vec<(PeerIndex, PeerRecord)>,
    pub shards: Vec<(ShardId, Option<PeerIndex>)>,
}

#[derive(Deserialize)]
pub struct Header {
    _chunk_count: u32,
    pub cluster_id: [u8; 16],
    pub settings: ClusterSettings,
    pub version: u64,
    _peer_count: u32,
    pub index_limit: u32,
    pub controllers: Vec<PeerIndex>,
    pub site_names: Vec<String>,
    pub revoked_peers: Vec<PeerId>,
}

#[derive(Deserialize)]
pub struct ClusterSettings {
    pub replica_count: u8,
    pub write_quorum: u8,
    pub retention: Duration,
    pub initial_shard_count: u32,
    pub peers_per_shard: u32,
    pub max_payload_bytes: u32,
}

#[derive(Deserialize)]
pub struct PeerRecord {
    pub peer_id: PeerId,
    pub incarnation: u64,
    pub address: SocketAddr,
    pub site: u16,
    pub host: u32,
    pub exchange_key: [u8; 32],
    pub is_storage: bool,
    pub state: PeerState,
}

#[derive(Deserialize)]
pub enum PeerState {
    Up,
    Draining,
    Down,
}
