//! The messages that the cluster roles of two peers exchange. Any of them may be lost, repeated or reordered.

use bytes::Bytes;
use listcast_directory::Delta;
use listcast_wire::{DirectoryVersion, Lane, as_positional};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// A message between the cluster roles of two peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum ClusterMessage {
    /// Asks for a `Pong`.
    #[n(0)]
    Ping {
        /// The sender's clock in microseconds.
        #[n(0)]
        timestamp: u64,
        /// The sender's directory version.
        #[n(1)]
        version: DirectoryVersion,
        /// Whether it and its answer are acknowledged, so that the transport searches for a detour.
        #[n(2)]
        is_reliable: bool,
    },
    /// The answer to `Ping`.
    #[n(1)]
    Pong {
        /// The value from the request.
        #[n(0)]
        timestamp: u64,
        /// The sender's directory version.
        #[n(1)]
        version: DirectoryVersion,
        /// The value from the request.
        #[n(2)]
        is_reliable: bool,
        /// Whether the sender's directory lists the requesting process, and so this goes to its advertised address.
        #[n(3)]
        is_listed: bool,
        /// Whether no primary or controller answers the sender, which may be true of the receiver too.
        #[n(4)]
        is_isolated: bool,
        /// Whether the sender is a controller with a leader, or a primary with a write quorum.
        #[n(5)]
        has_quorum: bool,
    },
    /// Answered by `Deltas` if the receiver's history reaches back to `version`, else by chunk 0 of a snapshot.
    #[n(2)]
    RequestDirectory {
        /// The sender's cluster. A peer of another cluster does not answer.
        #[cbor(n(0), with = "as_positional")]
        cluster_id: [u8; 16],
        /// The sender's directory version, or `None` if it has no directory.
        #[n(1)]
        version: Option<DirectoryVersion>,
        /// Whether the sender has asked another peer before. If not, one with a directory is referred instead of
        /// being sent a large snapshot, because the receiver's history may be unusually short.
        #[n(2)]
        is_repeated: bool,
        /// The version that the sender waits for, if the receiver is its ancestor in the tree of sources. A receiver that
        /// lacks that version fetches it, and the sender asks again.
        #[n(3)]
        needed_version: Option<DirectoryVersion>,
    },
    /// The deltas after the requested version, possibly none or only the first ones.
    #[n(3)]
    Deltas {
        /// Consecutive deltas.
        #[cbor(n(0), with = "as_positional")]
        deltas: Vec<Delta>,
        /// The sender's directory version, or 0 if it has no directory.
        #[n(1)]
        latest_version: DirectoryVersion,
    },
    /// Asks for a later chunk of a snapshot. Not answered if the sender has released that snapshot.
    #[n(4)]
    RequestChunk {
        /// The version of the snapshot.
        #[n(0)]
        version: DirectoryVersion,
        /// The position of the chunk.
        #[n(1)]
        chunk_index: u32,
    },
    /// One chunk of a snapshot.
    #[n(5)]
    Chunk {
        /// The version of the snapshot.
        #[n(0)]
        version: DirectoryVersion,
        /// The position of the chunk.
        #[n(1)]
        chunk_index: u32,
        /// Input for [`listcast_directory::SnapshotDecoder`].
        #[cbor(n(2), with = "as_positional")]
        bytes: Bytes,
    },
    /// The answer to `RequestDirectory` of a peer that is busy with other clients.
    #[n(6)]
    Referral {
        /// The peers to ask instead.
        #[cbor(n(0), with = "as_positional")]
        sources: Vec<SocketAddr>,
    },
    /// Asks for an `AdmissionStatus`. It needs protocol version 6.
    #[n(7)]
    QueryAdmission,
    /// The answer to `QueryAdmission`.
    #[n(8)]
    AdmissionStatus {
        /// Whether the controllers have admitted the sending process.
        #[n(0)]
        is_admitted: bool,
    },
}

impl ClusterMessage {
    /// Returns the lane that carries this message.
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Ping { is_reliable: true, .. } | Self::Pong { is_reliable: true, .. } => Lane::Control,
            Self::Ping { .. } | Self::Pong { .. } | Self::QueryAdmission | Self::AdmissionStatus { .. } => {
                Lane::Unreliable
            }
            Self::RequestDirectory { .. } | Self::RequestChunk { .. } | Self::Deltas { .. } | Self::Referral { .. } => {
                Lane::Control
            }
            Self::Chunk { .. } => Lane::Bulk,
        }
    }
}
