//! The header of a directory snapshot as releases 0.2.0 and 0.3.0 stored it. **Never change these types.**
//!
//! Each is decoded by position and encoded again as format version 4 would have.

use listcast_wire::{PeerId, as_positional, as_tagged};
use minicbor::Encode;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Deserialize, Encode)]
pub(crate) struct SnapshotHeader {
    #[n(0)]
    chunk_count: u32,
    #[cbor(n(1), with = "as_positional")]
    cluster_id: [u8; 16],
    #[n(2)]
    settings: (u8, u8, Duration, u32, u32, u32),
    #[n(3)]
    version: u64,
    #[n(4)]
    peer_count: u32,
    #[n(5)]
    index_limit: u32,
    #[n(6)]
    controllers: Vec<u32>,
    #[cbor(n(7), with = "as_positional")]
    site_names: Vec<String>,
    #[cbor(n(8), with = "as_positional")]
    revoked_peers: Vec<PeerId>,
    #[cbor(n(9), with = "as_positional")]
    decommissions: Vec<(u64, PeerId)>,
    #[cbor(n(10), with = "as_positional")]
    lineage: TaggedLineage,
}

#[derive(Serialize, Deserialize)]
struct TaggedLineage(#[serde(serialize_with = "as_tagged::serialize")] Lineage);

#[derive(Deserialize, Encode)]
#[serde(from = "StoredLineage")]
struct Lineage {
    #[cbor(n(0), with = "as_positional")]
    final_id: Option<[u8; 16]>,
    #[n(1)]
    generations: Vec<(u64, u64)>,
    #[n(2)]
    restored_version: u64,
    #[n(3)]
    trusted_version: u64,
    #[n(4)]
    shard_loss_version: u64,
    #[cbor(n(5), with = "as_positional")]
    retention_history: Vec<(Duration, u64)>,
}

/// The `u128` has `trusted_version` in its low half and, since 0.3.0, `shard_loss_version` in its high half.
type StoredLineage = (Option<[u8; 16]>, Vec<(u64, u64)>, u64, u128, Vec<(Duration, u64)>);

impl From<StoredLineage> for Lineage {
    fn from((final_id, generations, restored_version, versions, retention_history): StoredLineage) -> Self {
        let (trusted_version, shard_loss_version) = (versions as u64, (versions >> u64::BITS) as u64);
        Self { final_id, generations, restored_version, trusted_version, shard_loss_version, retention_history }
    }
}
