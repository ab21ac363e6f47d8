//! The contents of transport frames. The first byte of a frame is its channel tag.

use listcast_cluster::ClusterMessage;
use listcast_controller::ConsensusMessage;
use listcast_directory::control::{FromController, ToController};
use listcast_forward::Envelope;
use listcast_group::protocol::{ToMember, ToShard};
use listcast_shard::ReplicaMessage;
use listcast_wire::{as_tagged, audit_variants};
use serde::{Deserialize, Serialize};

/// The tag of the forwarder's frames, which it encodes itself. No variant of [`Message`] has this index.
pub(crate) const FORWARD_CHANNEL_TAG: u8 = 0x7f;

/// A point-to-point message. Postcard writes the variant index first, so that is the channel tag: add variants at the
/// end. Control messages are tagged, so a release skips the fields that a later one has added. The others are on the send
/// path. See `docs/changing-formats.md`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Cluster(#[serde(with = "as_tagged")] ClusterMessage),
    ToController(#[serde(with = "as_tagged")] ToController),
    FromController(#[serde(with = "as_tagged")] FromController),
    Consensus(#[serde(with = "as_tagged")] ConsensusMessage),
    ToShard(ToShard),
    ToMember(ToMember),
    Replica(ReplicaMessage),
    ReportsToRelay(Vec<Envelope>),
    MergedReports(Vec<Envelope>),
    Segment(listcast_holder::SegmentMessage),
}

impl Message {
    /// See [`audit_variants`].
    #[inline]
    pub fn audit_variants(&self) {
        match self {
            Self::Cluster(message) => audit_variants(message),
            Self::ToController(message) => audit_variants(message),
            Self::FromController(message) => audit_variants(message),
            Self::Consensus(message) => audit_variants(message),
            _ => audit_variants(self),
        }
    }
}
