//! The unlogged messages between edges and shard primaries. Each may be lost, repeated or reordered.
//!
//! A primary has a *route* for each name that an edge has attached to, and multicasts the name's messages to its edges.
//! Routes are soft state: an edge polls each of its shards, and attaches again when its route table there has another ID.

use crate::delivery::{Fetch, GroupStatus, MessageBatch};
use crate::device::{Epoch, SessionState};
use crate::{GroupName, Sequence};
use listcast_wire::{PeerId, implement_extended_serde};
use serde::{Deserialize, Serialize};

/// Is set in the tokens of an edge's calls and in the IDs of its fetches, and in none of the member's own.
pub const EDGE_ID_FLAG: u64 = 1 << 63;

/// Names the routes of one edge at one primary. A table that has lost a route has another ID.
pub type RouteTableId = u64;

/// The committed state of a name, as far as all its devices share it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    /// The shard log index at which it was taken.
    pub log_index: u64,
    /// A status from before this index may miss a removal or a takeover, so it permits no delivery.
    pub status_floor: u64,
    /// The group's newest message.
    pub last_sequence: Sequence,
}

/// Asks for a route, and for the state of one device under a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attach {
    /// Grows with each attach and detach of the edge.
    pub id: u64,
    /// A group, or a session's name.
    pub name: GroupName,
    /// The device.
    pub device: PeerId,
    /// Whether the answer includes the session.
    pub needs_session: bool,
}

/// The answer to an [`Attach`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attachment {
    /// The ID of the request.
    pub id: u64,
    /// The table that has the route.
    pub table_id: RouteTableId,
    /// The name's head.
    pub head: Head,
    /// The device's fence, or 0.
    pub epoch: Epoch,
    /// Its membership.
    pub status: GroupStatus,
    /// Its session, if that was asked for and exists.
    pub session: Option<SessionState>,
    /// Whether the session got its epoch within [`crate::device::YIELD_PERIOD`]. Needs protocol version 6.
    pub is_epoch_recent: bool,
    /// The group's retention period, or 0. Needs protocol version 6.
    pub retention_millis: u64,
}

implement_extended_serde!(Attachment { id, table_id, head, epoch, status, [session + is_epoch_recent, retention_millis] });

/// A device's membership from before a restore. The backup may have copied its session's record at another time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The group.
    pub group: GroupName,
    /// The device.
    pub device: PeerId,
    /// Its fence in the group, which a later join raises.
    pub epoch: Epoch,
    /// The hash of the session's name, by the directory.
    pub session_hash: u64,
}

/// A message from an edge to a primary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromEdge {
    /// Answered by [`ToEdge::Attachments`], except for the names of other shards.
    Attach(Vec<Attach>),
    /// Removes the routes that no later attach has asked for. Not answered.
    Detach {
        /// Counts like [`Attach::id`].
        id: u64,
        /// The names.
        names: Vec<GroupName>,
    },
    /// Answered by [`ToEdge::Heads`].
    Poll {
        /// The table and the batch of the last answer that has arrived.
        confirmed: (RouteTableId, u64),
    },
    /// Answered like a member's fetch.
    Fetch(PeerId, Box<Fetch>),
    /// Answers [`ToEdge::ListActiveDevices`] for this group.
    ActiveDevices(GroupName, Vec<PeerId>),
    /// Answered by [`ToEdge::DropMembership`] if the session's record lacks the group. Needs protocol version 6.
    VerifyMembership(Membership),
    /// The device acknowledges earlier deliveries, while the messages of this group wait for their turn. That counts as
    /// progress. Not answered. Needs protocol version 6.
    ReportProgress(GroupName, PeerId),
}

/// A message from a primary to one edge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToEdge {
    /// The answers to attaches.
    Attachments(Vec<Attachment>),
    /// The names that have changed since the last confirmed batch. It repairs a lost multicast.
    Heads {
        /// The hash that the poll was sent to.
        hash: u64,
        /// The edge's table.
        table_id: RouteTableId,
        /// The number of this batch.
        batch_number: u64,
        /// The changed names.
        heads: Vec<(GroupName, Head)>,
    },
    /// Asks the primary's own edge to adopt a session whose will or expiry is due.
    Adopt {
        /// The session's name.
        name: GroupName,
        /// Its device.
        device: PeerId,
        /// Its epoch.
        epoch: Epoch,
    },
    /// Tells the owner of a session that another connection waits for it. Needs protocol version 6.
    RequestRelease {
        /// See [`crate::device::Owner::connection`].
        connection: u64,
    },
    /// Asks for the connected devices of a group whose messages must not expire. Needs protocol version 6.
    ListActiveDevices {
        /// The group.
        name: GroupName,
        /// A device is active unless it has had a delivery for this long, and has acknowledged none.
        period_millis: u64,
    },
    /// Asks the primary's own edge to pass this to the session's shard. Needs protocol version 6.
    VerifyMembership(Membership),
    /// Asks the edge to leave the group for the device. Needs protocol version 6.
    DropMembership(Membership),
}

/// A multicast to the edges of a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeUpdate {
    /// The name.
    pub name: GroupName,
    /// Its head after the change.
    pub head: Head,
    /// The new message, if there is one.
    pub batch: MessageBatch,
}
