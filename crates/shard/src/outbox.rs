//! Outgoing messages, and the environment that every handler of this crate receives.

use crate::ShardStatistics;
use crate::service::{CheckBudget, SharingDetector};
use listcast_directory::{Context, ShardReport};
use listcast_group::GroupName;
use listcast_group::delivery::FanOut;
use listcast_group::protocol::ToMember;
use listcast_group::transient::{ConfirmedMembers, MemberAnswer};
use listcast_replication::ReplicaMessage;
use listcast_storage::Storage;
use listcast_wire::{DestinationSet, Endpoint, Lane, PeerIndex, RateBudget, Time};
use std::collections::VecDeque;

/// A message that the driver must send. An endpoint may be the local process.
#[derive(Debug)]
pub enum ShardOutput {
    /// A message to one member.
    ToMember {
        /// The receiver.
        to: Endpoint,
        /// The transport lane.
        lane: Lane,
        /// The message.
        message: ToMember,
    },
    /// A message to another replica.
    ToReplica {
        /// The receiver.
        to: Endpoint,
        /// The transport lane.
        lane: Lane,
        /// The message.
        message: ReplicaMessage,
    },
    /// A message to a holder of sealed segments.
    Segment(listcast_holder::Output),
    /// A message to the controllers.
    ToController(ShardReport),
    /// No message: the driver should agree the pair keys with these members of a shard that this host may take over.
    PrepareKeys(Vec<Endpoint>),
    /// A message to many members.
    Multicast {
        /// The receivers.
        destinations: DestinationSet,
        /// The transport lane.
        lane: Lane,
        /// An encoded [`listcast_group::delivery::Broadcast`].
        body: bytes::Bytes,
    },
}

impl ShardOutput {
    /// Returns the destination list that the output carries.
    pub(crate) fn get_destinations(&self) -> &[PeerIndex] {
        match self {
            Self::Multicast { destinations, .. }
            | Self::ToMember { message: ToMember::Reply { fan_out: Some(FanOut { destinations, .. }), .. }, .. }
            | Self::ToMember {
                message: ToMember::Members(_, MemberAnswer::Confirmed(ConfirmedMembers { destinations, .. })),
                ..
            }
            | Self::ToMember { message: ToMember::Destinations { result: Ok(destinations), .. }, .. } => {
                destinations.indexes()
            }
            _ => &[],
        }
    }

    pub(crate) fn count_destinations(&self) -> usize {
        self.get_destinations().len()
    }
}

/// Who starts the multicast of a saved message. Peers with different values interoperate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MulticastSource {
    /// The sender, which gets the destinations with its acknowledgment. From 1,024 peers on, the primary is the source of
    /// up to 64 Mbit/s of copies, and the senders of the rest.
    #[default]
    Sender,
    /// The shard's primary, which packs the messages of many senders for one member into one datagram. That saves 40% of
    /// the datagrams of a dense cluster. It is not the default because a primary then sends every copy of its shard's
    /// messages. Use it where CPU is short and uplinks are fast. See journal/multicast-source.md.
    Primary,
}

/// What the replicas of one host share.
pub(crate) struct Environment {
    pub storage: Box<dyn Storage>,
    pub outputs: VecDeque<ShardOutput>,
    pub statistics: ShardStatistics,
    pub multicast_source: MulticastSource,
    /// Limits the multicasts that the primaries start instead of their senders.
    pub multicast_budget: RateBudget,
    /// See [`listcast_replication::Continuity::read_wall_clock`].
    pub read_wall_clock: std::sync::Arc<dyn Fn(Time) -> std::time::Duration + Send + Sync>,
    /// When this process last shed an input or made senders pause.
    pub overload_time: Option<Time>,
    /// Until when the flood of a large group explains a late primary.
    pub own_load_deadline: Time,
    pub check_budget: CheckBudget,
    pub sharing: SharingDetector,
    /// The shard that has a clone may build a segment, which it holds in memory.
    pub sealing_permit: std::sync::Arc<()>,
    /// The first shard of it may build one more, which erases a deleted message.
    pub erasure_queue: crate::erasure_queue::ErasureQueue,
    /// Whether a shard waits for its messages to become rows.
    pub needs_checkpoint: bool,
}

impl Environment {
    pub fn send_report(&mut self, report: ShardReport) {
        self.outputs.push_back(ShardOutput::ToController(report));
    }

    /// Tells the member `to` to try `group` again, at `primary` if that is known.
    pub fn send_redirect(&mut self, context: &Context, to: Endpoint, group: GroupName, primary: Option<Endpoint>) {
        let message = ToMember::Redirect { group, primary, directory_version: context.directory.version() };
        self.outputs.push_back(ShardOutput::ToMember { to, lane: Lane::Data, message });
    }
}
