//! The reads of which a backup consists. A storage peer passes each one on to the process that can answer it.

use bytes::Bytes;
use listcast_directory::control::{StateChunk, StateCursor};
use listcast_directory::{ProtocolVersion, ShardId};
use listcast_holder::SegmentId;
use listcast_shard::{ShardExportRequest, ShardExportResponse};
use listcast_wire::PeerId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// One read of a backup. None changes the cluster's data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ExportRequest {
    /// Describes the local directory.
    Describe,
    /// Reads a chunk of the controllers' state.
    Controllers(Option<StateCursor>),
    /// Reads from the primary of a shard.
    Shard(ShardId, ShardExportRequest),
    /// Reads verified blocks of a sealed segment.
    Segment {
        /// The segment.
        segment: SegmentId,
        /// The peers that may have it.
        holders: Vec<PeerId>,
        /// The numbers of at most [`Self::MAX_BLOCK_COUNT`] blocks.
        blocks: Range<u32>,
    },
}

impl ExportRequest {
    /// The limit on the blocks of one [`Self::Segment`].
    pub const MAX_BLOCK_COUNT: u32 = 64;

    /// Returns the body of the HTTP request.
    pub fn encode(&self) -> Bytes {
        listcast_wire::encode(self)
    }
}

impl ExportResponse {
    /// Decodes the body of the HTTP response.
    pub fn decode(body: &[u8]) -> Result<Self, listcast_wire::DecodeError> {
        listcast_wire::decode(body)
    }
}

/// The answer to the [`ExportRequest`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ExportResponse {
    /// The description.
    Describe(ClusterDescription),
    /// The chunk.
    Controllers(StateChunk),
    /// The primary's answer.
    Shard(ShardExportResponse),
    /// The blocks as they are stored.
    Segment(Bytes),
}

/// What a backup needs of the directory before it has the controllers' state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterDescription {
    /// The ID that `init` has given the cluster, which its successors keep.
    pub cluster_id: [u8; 16],
    /// The version at which the cluster has succeeded another, or 0.
    pub restored_version: u64,
    /// The active protocol version.
    pub protocol_version: ProtocolVersion,
    /// The shards.
    pub shards: Vec<ShardId>,
    /// See [`listcast_directory::Homes::move_count`].
    pub home_move_count: u64,
}
