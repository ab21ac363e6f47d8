//! Operations on a group and their results.

use crate::{GroupName, Sequence};
use bytes::Bytes;
use listcast_wire::{Incarnation, PeerId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The timeout of an operation whose caller sets none.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// The largest number of members of one group.
pub const MAX_GROUP_MEMBERS: usize = 200_000;
/// The largest number of one peer's past memberships of one group whose messages it has yet to acknowledge.
pub const MAX_UNCONFIRMED_MEMBERSHIPS: usize = 1024;
/// The length limit of an idempotency key.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;
/// The largest page of [`Operation::ListMembers`].
pub const MAX_PAGE_MEMBERS: u32 = 10_000;

/// An operation on one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Creates the group, with the caller as its admin.
    Create {
        /// The first members. The caller is a member only if it is listed.
        members: Vec<PeerId>,
        /// Whether any peer may join by itself.
        is_open: bool,
    },
    /// Deletes the group. Saved messages are still delivered.
    Delete,
    /// Adds a member.
    Join {
        /// The new member, or `None` for the caller.
        peer: Option<PeerId>,
    },
    /// Removes a member.
    Leave {
        /// The member, or `None` for the caller.
        peer: Option<PeerId>,
    },
    /// Grants or revokes the admin role. The last admin cannot be revoked.
    SetAdmin {
        /// The peer.
        peer: PeerId,
        /// Whether it becomes an admin.
        is_admin: bool,
    },
    /// Sends a message to every member.
    Send {
        /// The application's bytes.
        payload: Bytes,
        /// Within the retention period, the sends of one peer to one group with the same key take effect once.
        idempotency_key: Option<String>,
    },
    /// Advances the caller's cursor, and answers once that is replicated.
    Ack {
        /// The highest processed sequence.
        sequence: Sequence,
    },
    /// Reads the group's summary.
    Describe,
    /// Reads one page of members, in peer ID order.
    ListMembers {
        /// The last peer of the previous page.
        after: Option<PeerId>,
        /// The page size, 1 to [`MAX_PAGE_MEMBERS`].
        limit: u32,
    },
}

/// The result of an acknowledged operation. Each variant answers the [`Operation`] in the same position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The group exists.
    Created {
        /// The sequence of its first message.
        first_sequence: Sequence,
    },
    /// The group is deleted.
    Deleted {
        /// The sequence of its last message.
        last_sequence: Sequence,
    },
    /// The peer is a member.
    Joined {
        /// The first message that it receives.
        first_sequence: Sequence,
    },
    /// The peer is not a member.
    Left {
        /// The last message that it receives, or 0 if it has not been a member within the retention period. It may
        /// also be 0 if the membership ended before the group was created again.
        last_sequence: Sequence,
    },
    /// The role is set.
    AdminSet,
    /// The message is saved.
    Sent {
        /// Its position in the group.
        sequence: Sequence,
    },
    /// The cursor is replicated.
    Acked {
        /// The acknowledged sequence.
        sequence: Sequence,
    },
    /// The group's summary.
    Group(Box<GroupInfo>),
    /// One page of members.
    Members(Box<MemberPage>),
}

/// The summary of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInfo {
    /// The number of current members.
    pub member_count: u32,
    /// The sequence of the newest message, or 0.
    pub last_sequence: Sequence,
    /// The number of messages that are stored because a peer is still owed them.
    pub retained_message_count: u64,
    /// Whether any peer may join by itself.
    pub is_open: bool,
    /// The peers that may change the membership.
    pub admins: Vec<PeerId>,
}

/// A current member of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    /// The member.
    pub peer_id: PeerId,
    /// The first message of its current membership.
    pub first_sequence: Sequence,
    /// The highest sequence that it has acknowledged, as far as its shard has heard.
    pub cursor: Sequence,
}

/// One page of a group's members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberPage {
    /// The members in peer ID order.
    pub members: Vec<MemberInfo>,
    /// The `after` of the next page, if there is one.
    pub next_after: Option<PeerId>,
}

/// Names a client session of one peer. The node issues it, and a later session has a greater ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId {
    /// The incarnation of the node that issued the ID.
    pub incarnation: Incarnation,
    /// Distinguishes the sessions of that incarnation.
    pub number: u64,
}

/// Numbers an operation within a client session, so that a retry is recognized even through a restarted node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionTag {
    /// The session.
    pub id: SessionId,
    /// Grows with each new operation of the session. A retry keeps its number.
    pub counter: u64,
    /// The session's lowest counter that may still be retried. The shard forgets the results below it.
    pub floor: u64,
    /// Whether an earlier attempt may have taken effect. If so, only the shard's answer can be `refused`.
    pub is_retry: bool,
}

/// An operation as an application submits it. One peer's requests for one group take effect in submission order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The group.
    pub group: GroupName,
    /// What to do.
    pub operation: Operation,
    /// Set by client libraries.
    pub session: Option<SessionTag>,
    /// The time after which the request ends as refused or unknown.
    pub timeout: Duration,
}

impl Request {
    /// Creates a request without a session and with [`DEFAULT_TIMEOUT`].
    pub fn new(group: GroupName, operation: Operation) -> Self {
        Self { group, operation, session: None, timeout: DEFAULT_TIMEOUT }
    }
}
