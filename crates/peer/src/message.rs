//! The contents of transport frames. The first byte of a frame is its channel tag.

use listcast_cluster::ClusterMessage;
use listcast_controller::ConsensusMessage;
use listcast_directory::control::{FromController, ToController};
use listcast_forward::Envelope;
use listcast_group::protocol::{ToMember, ToShard};
use listcast_shard::ReplicaMessage;
use serde::{Deserialize, Serialize};

/// The tag of the forwarder's frames, which it encodes itself. No variant of [`Message`] has this index.
pub(crate) const FORWARD_CHANNEL_TAG: u8 = 0x7f;

/// A point-to-point message. Postcard writes the variant index first, so that is the channel tag: add variants at the
/// end. The transport's protocol version covers this format.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Cluster(ClusterMessage),
    ToController(ToController),
    FromController(FromController),
    Consensus(ConsensusMessage),
    ToShard(ToShard),
    ToMember(ToMember),
    Replica(ReplicaMessage),
    ReportsToRelay(Vec<Envelope>),
    MergedReports(Vec<Envelope>),
    Segment(listcast_holder::SegmentMessage),
}
