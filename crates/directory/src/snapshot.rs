//! The encoding of a whole directory as a sequence of chunks, so that neither side holds the whole encoding.

use crate::directory::Contents;
use crate::lineage::Lineage;
use crate::peer_table::{MAX_VERSION, PeerTable, Row};
use crate::release::FIRST_ACTIVE_VERSION;
use crate::removed_peers::{RemovedPeer, RemovedPeers};
use crate::shard_table::ShardTable;
use crate::storage_hosts::StorageHosts;
use crate::{ClusterSettings, Directory, Location, ProtocolVersion, Release, ShardId, Tenancy, legacy};
use bytes::Bytes;
use listcast_wire::{
    DecodeError, DirectoryVersion, PeerId, PeerIndex, as_positional, decode_tagged, encode_tagged, impl_serde_as_tagged,
};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

const FORMAT_VERSION: u8 = 4;
const MIN_FORMAT_VERSION: u8 = 3;
/// The last protocol version whose snapshots have no [`Header::encoder_version`].
const LAST_UNMARKED_VERSION: ProtocolVersion = 5;
pub(crate) const PEER_INDEXES_PER_CHUNK: u32 = 512;
const SHARD_IDS_PER_CHUNK: u32 = 1024;
const REMOVED_PEERS_PER_CHUNK: usize = 1024;

/// The index of the variant is the format version.
#[derive(Serialize, Deserialize)]
enum VersionedChunk {
    Version0(Unsupported),
    Version1(Unsupported),
    Version2(Unsupported),
    #[serde(skip_serializing)]
    Version3(Chunk<legacy::SnapshotHeader>),
    Version4(Chunk, ReleaseRuns),
}

/// The releases of a chunk's listed peers, each with the number of consecutive peers that have it.
type ReleaseRuns = Vec<(Release, u16)>;

#[derive(Serialize, Deserialize)]
enum Unsupported {}

impl VersionedChunk {
    fn into_current(self) -> Result<(Chunk, ReleaseRuns), DecodeError> {
        Ok(match self {
            Self::Version3(Chunk { history_hash, chunk_index, header, peer_rows, shards }) => {
                let header = header.map(|header| decode_tagged(&encode_tagged(&header))).transpose()?;
                (Chunk { history_hash, chunk_index, header, peer_rows, shards }, Vec::new())
            }
            Self::Version4(chunk, releases) => (chunk, releases),
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Chunk<H = Header> {
    history_hash: u64,
    chunk_index: u32,
    /// Present in the first chunk only.
    header: Option<H>,
    /// The listed peers or, in the chunks after those, the removed ones.
    peer_rows: Bytes,
    shards: Vec<(ShardId, Option<PeerIndex>)>,
}

#[derive(Encode, Decode)]
struct Header {
    #[n(0)]
    chunk_count: u32,
    #[cbor(n(1), with = "as_positional")]
    cluster_id: [u8; 16],
    #[n(2)]
    settings: ClusterSettings,
    #[n(3)]
    version: DirectoryVersion,
    #[n(4)]
    peer_count: u32,
    #[n(5)]
    index_limit: u32,
    #[n(6)]
    controllers: Vec<PeerIndex>,
    #[cbor(n(7), with = "as_positional")]
    site_names: Arc<Vec<String>>,
    #[cbor(n(8), with = "as_positional")]
    revoked_peers: Arc<BTreeSet<PeerId>>,
    #[cbor(n(9), with = "as_positional")]
    decommissions: Arc<Vec<(DirectoryVersion, PeerId)>>,
    #[cbor(n(10), with = "as_positional")]
    lineage: Arc<Lineage>,
    #[n(11)]
    active_version: Option<ProtocolVersion>,
    #[n(12)]
    tenancy: Option<Box<Tenancy>>,
    /// The newest protocol version of the release that has encoded the snapshot, once version 6 is active. A release drops
    /// the fields of later versions when it encodes a directory again, and those before 0.6.0 drop this one too.
    #[n(13)]
    encoder_version: Option<ProtocolVersion>,
}

impl_serde_as_tagged!(Header);

/// Why a snapshot chunk was refused. The decoder is unchanged.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    /// The bytes are not a chunk.
    #[error("directory snapshot: {0}")]
    Malformed(#[from] DecodeError),
    /// The chunk has another format version.
    #[error("directory snapshot has format version {0}, expected {MIN_FORMAT_VERSION} to {FORMAT_VERSION}")]
    UnsupportedFormat(u8),
    /// The chunk is not the next one.
    #[error("expected directory snapshot chunk {expected}, got {actual}")]
    UnexpectedChunk {
        /// The index of the next chunk.
        expected: u32,
        /// The index of the refused chunk.
        actual: u32,
    },
    /// The chunk belongs to another directory version than the first chunk.
    #[error("directory snapshot chunk belongs to another version than the first chunk")]
    MixedVersions,
    /// A release that has missed the activation of this protocol version has encoded the snapshot.
    #[error("directory snapshot lacks the fields of protocol version {0}, because an earlier release has written it")]
    OutdatedEncoder(ProtocolVersion),
    /// A field is out of range.
    #[error("directory snapshot has an invalid {0}")]
    InvalidField(&'static str),
}

impl Directory {
    /// Returns whether the serialized directory `bytes` is refused as [`SnapshotError::OutdatedEncoder`].
    pub fn has_outdated_encoder(bytes: &[u8]) -> bool {
        let first_chunk = listcast_wire::decode::<Vec<_>>(bytes).ok().and_then(|chunks| chunks.into_iter().next());
        matches!(
            first_chunk.map(|chunk| SnapshotDecoder::new().add_chunk(chunk)),
            Some(Err(SnapshotError::OutdatedEncoder(_)))
        )
    }

    /// Returns the number of chunks in this version's snapshot. A small cluster has one.
    pub fn get_snapshot_chunk_count(&self) -> u32 {
        let shard_chunk_count = self.contents.shards.id_limit.div_ceil(SHARD_IDS_PER_CHUNK);
        let removed_chunk_count = self.contents.removed_peers.len().div_ceil(REMOVED_PEERS_PER_CHUNK) as u32;
        (count_listed_chunks(&self.contents) + removed_chunk_count).max(shard_chunk_count).max(1)
    }

    /// Encodes one chunk (about 35 kB), or returns `None` if `chunk_index` is past the last. All chunks of a snapshot
    /// must come from the same version, on any peer.
    pub fn encode_snapshot_chunk(&self, chunk_index: u32) -> Option<Bytes> {
        (chunk_index < self.get_snapshot_chunk_count()).then(|| listcast_wire::encode(&self.build_chunk(chunk_index)))
    }

    fn build_chunk(&self, chunk_index: u32) -> VersionedChunk {
        let contents = &*self.contents;
        let header = (chunk_index == 0).then(|| Header {
            chunk_count: self.get_snapshot_chunk_count(),
            cluster_id: contents.cluster_id,
            settings: contents.settings.clone(),
            version: contents.version,
            peer_count: self.peer_count() as u32,
            index_limit: self.index_limit(),
            controllers: contents.controllers.clone(),
            site_names: contents.site_names.clone(),
            revoked_peers: contents.revoked_peers.clone(),
            decommissions: contents.decommissions.clone(),
            lineage: contents.lineage.clone(),
            tenancy: (contents.tenancy.revision() > 0).then(|| Tenancy::clone(&contents.tenancy).into()),
            active_version: Some(contents.active_version),
            encoder_version: self.is_version_6_active().then_some(Release::CURRENT.protocols.max),
        });
        let chunk = Chunk {
            history_hash: contents.history_hash,
            chunk_index,
            header,
            peer_rows: encode_rows(contents, chunk_index),
            shards: contents.shards.iter_leaves(get_chunk_range(chunk_index, SHARD_IDS_PER_CHUNK)).collect(),
        };
        VersionedChunk::Version4(chunk, list_release_runs(contents, chunk_index))
    }
}

fn count_listed_chunks(contents: &Contents) -> u32 {
    contents.peers.index_limit.div_ceil(PEER_INDEXES_PER_CHUNK)
}

fn encode_rows(contents: &Contents, chunk_index: u32) -> Bytes {
    let Some(offset) = chunk_index.checked_sub(count_listed_chunks(contents)) else {
        return contents.peers.encode_rows(get_chunk_range(chunk_index, PEER_INDEXES_PER_CHUNK)).into();
    };
    let peers = contents.removed_peers.iter_peers().skip(offset as usize * REMOVED_PEERS_PER_CHUNK);
    let peers = Vec::from_iter(peers.take(REMOVED_PEERS_PER_CHUNK));
    if peers.is_empty() { Bytes::new() } else { listcast_wire::encode(&peers) }
}

fn iter_listed_indexes(contents: &Contents, chunk_index: u32) -> impl Iterator<Item = PeerIndex> {
    let indexes = get_chunk_range(chunk_index, PEER_INDEXES_PER_CHUNK).map(PeerIndex);
    indexes.filter(|&index| contents.peers.get_state(index).is_some())
}

fn list_release_runs(contents: &Contents, chunk_index: u32) -> ReleaseRuns {
    let indexes = iter_listed_indexes(contents, chunk_index);
    let releases = Vec::from_iter(indexes.map(|index| contents.peers.get_release(index)));
    releases.chunk_by(Release::eq).map(|run| (run[0], run.len() as u16)).collect()
}

fn get_chunk_range(chunk_index: u32, length: u32) -> Range<u32> {
    chunk_index.saturating_mul(length)..chunk_index.saturating_add(1).saturating_mul(length)
}

/// Builds a directory from the chunks of one snapshot, in order.
#[derive(Default)]
pub struct SnapshotDecoder {
    contents: Option<Contents>,
    next_chunk_index: u32,
    chunk_count: u32,
}

impl SnapshotDecoder {
    /// Creates a decoder that expects chunk 0.
    pub fn new() -> Self {
        Self::default()
    }

    /// The index of the chunk that [`Self::decode_chunk`] expects.
    pub fn next_chunk_index(&self) -> u32 {
        self.next_chunk_index
    }

    /// The number of chunks in the snapshot, once the first has been added.
    pub fn chunk_count(&self) -> u32 {
        self.chunk_count
    }

    /// Adds the next chunk. After the last one, returns the directory and expects chunk 0 again.
    pub fn decode_chunk(&mut self, bytes: &[u8]) -> Result<Option<Directory>, SnapshotError> {
        check_format_version(listcast_wire::decode(bytes)?)?;
        self.add_chunk(listcast_wire::decode(bytes)?)
    }

    fn add_chunk(&mut self, chunk: VersionedChunk) -> Result<Option<Directory>, SnapshotError> {
        let (chunk, release_runs) = chunk.into_current()?;
        if chunk.chunk_index != self.next_chunk_index {
            return Err(SnapshotError::UnexpectedChunk { expected: self.next_chunk_index, actual: chunk.chunk_index });
        }
        let ((rows, removed_peers), contents) = match (chunk.header, &mut self.contents) {
            (Some(header), empty @ None) => {
                let chunk_count = header.chunk_count;
                let contents = create_contents(header, chunk.history_hash)?;
                let rows = decode_rows(&contents, chunk.chunk_index, &chunk.peer_rows)?;
                self.chunk_count = chunk_count;
                (rows, empty.insert(contents))
            }
            (None, Some(contents)) if contents.history_hash == chunk.history_hash => {
                (decode_rows(contents, chunk.chunk_index, &chunk.peer_rows)?, contents)
            }
            (None, Some(_)) => return Err(SnapshotError::MixedVersions),
            _ => return Err(SnapshotError::InvalidField("header")),
        };
        contents.peers.insert_rows(&rows);
        let releases = release_runs.into_iter().flat_map(|(release, count)| std::iter::repeat_n(release, count.into()));
        for (index, release) in Vec::from_iter(iter_listed_indexes(contents, chunk.chunk_index).zip(releases)) {
            contents.peers.set_release(index, release);
        }
        removed_peers.into_iter().for_each(|peer| contents.removed_peers.insert_peer(peer));
        chunk.shards.iter().for_each(|&(shard, primary)| contents.shards.insert_leaf(shard, primary));
        self.next_chunk_index += 1;
        if self.next_chunk_index < self.chunk_count {
            return Ok(None);
        }
        contents.storage_hosts = StorageHosts::scan_peers(&contents.peers, &contents.settings, |_| true);
        Ok(std::mem::take(self).contents.map(|contents| Directory { contents: Arc::new(contents), cache: None }))
    }
}

fn check_format_version(format_version: u8) -> Result<(), SnapshotError> {
    (MIN_FORMAT_VERSION..=FORMAT_VERSION)
        .contains(&format_version)
        .then_some(())
        .ok_or(SnapshotError::UnsupportedFormat(format_version))
}

fn check_field(is_valid: bool, field_name: &'static str) -> Result<(), SnapshotError> {
    is_valid.then_some(()).ok_or(SnapshotError::InvalidField(field_name))
}

fn create_contents(header: Header, history_hash: u64) -> Result<Contents, SnapshotError> {
    let active_version = header.active_version.unwrap_or(FIRST_ACTIVE_VERSION);
    if header.encoder_version.unwrap_or(LAST_UNMARKED_VERSION) < active_version.min(Release::CURRENT.protocols.max) {
        return Err(SnapshotError::OutdatedEncoder(active_version));
    }
    check_field(header.version <= MAX_VERSION, "version")?;
    check_field(header.index_limit <= Directory::MAX_PEER_COUNT, "index_limit")?;
    check_field(header.peer_count <= header.index_limit, "peer_count")?;
    check_field(header.site_names.len() <= Directory::MAX_SITE_COUNT, "site count")?;
    let mut peers = PeerTable::default();
    peers.reserve_slots(header.peer_count as usize);
    peers.index_limit = header.index_limit;
    let Header {
        cluster_id, settings, version, controllers, site_names, revoked_peers, decommissions, lineage, ..
    } = header;
    let shards = ShardTable::default();
    Ok(Contents {
        cluster_id,
        settings,
        version,
        history_hash,
        active_version,
        controllers,
        site_names,
        revoked_peers,
        decommissions,
        lineage,
        tenancy: header.tenancy.unwrap_or_default().into(),
        storage_hosts: StorageHosts::default(),
        peers,
        removed_peers: RemovedPeers::default(),
        shards,
    })
}

fn decode_rows(
    contents: &Contents,
    chunk_index: u32,
    bytes: &[u8],
) -> Result<(Vec<Row>, Vec<RemovedPeer>), SnapshotError> {
    if chunk_index >= count_listed_chunks(contents) && !bytes.is_empty() {
        return Ok((Vec::new(), listcast_wire::decode(bytes)?));
    }
    let is_valid = |Location { endpoint, site, .. }| {
        endpoint.index.0 < contents.peers.index_limit
            && endpoint.incarnation <= contents.version
            && usize::from(site.0) < contents.site_names.len()
    };
    let rows = PeerTable::decode_rows(bytes, get_chunk_range(chunk_index, PEER_INDEXES_PER_CHUNK), is_valid);
    Ok((rows.ok_or(SnapshotError::InvalidField("peer record"))?, Vec::new()))
}

/// A directory inside a larger value is the sequence of its snapshot chunks.
impl Serialize for Directory {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq((0..self.get_snapshot_chunk_count()).map(|chunk_index| self.build_chunk(chunk_index)))
    }
}

impl<'de> Deserialize<'de> for Directory {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(SnapshotDecoder::new())
    }
}

impl<'de> de::Visitor<'de> for SnapshotDecoder {
    type Value = Directory;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the chunks of a directory snapshot")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut chunks: A) -> Result<Directory, A::Error> {
        let mut directory = None;
        while let Some(chunk) = chunks.next_element()? {
            directory = self.add_chunk(chunk).map_err(de::Error::custom)?;
        }
        directory.ok_or_else(|| de::Error::custom("directory snapshot ends before its last chunk"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_that_an_earlier_release_has_encoded_after_an_activation_is_refused() {
        for (active_version, is_accepted) in [(4, true), (5, true), (6, false), (7, false)] {
            let directory = Directory::new([0; 16], ClusterSettings::default()).with_active_version(active_version);
            let mut chunk = directory.build_chunk(0);
            assert!(SnapshotDecoder::new().decode_chunk(&listcast_wire::encode(&chunk)).is_ok());
            let VersionedChunk::Version4(Chunk { header: Some(header), .. }, _) = &mut chunk else { unreachable!() };
            header.encoder_version = None;
            assert_eq!(SnapshotDecoder::new().decode_chunk(&listcast_wire::encode(&chunk)).is_ok(), is_accepted);
            assert_eq!(Directory::has_outdated_encoder(&listcast_wire::encode(&vec![chunk])), !is_accepted);
        }
    }
}
