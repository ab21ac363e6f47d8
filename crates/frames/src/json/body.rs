//! The JSON objects of results and errors.

use super::{GroupPageBody, MessagePageBody, ReceiptsBody, StatePageBody};
use listcast_group::{BacklogHolder, ErrorCode, MemberInfo, OperationError, Outcome, Response};
use listcast_wire::PeerId;
use serde::Serialize;

/// An operation that was not acknowledged.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ErrorBody {
    /// The cause.
    #[cfg_attr(feature = "openapi", schema(value_type = String, example = "group_not_found"))]
    pub code: ErrorCode,
    /// `refused`: it has had and will have no effect. `unknown`: it may have taken effect.
    #[cfg_attr(feature = "openapi", schema(value_type = String, example = "refused"))]
    pub outcome: Outcome,
    /// The cause as text.
    pub message: String,
    /// The group's newest message, only with `sequence_conflict`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_sequence: Option<u64>,
}

/// The result of a create or a join.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FirstSequenceBody {
    /// The first message that the new members receive.
    pub first_sequence: u64,
}

/// The result of a delete or a leave.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LastSequenceBody {
    /// The last message that the former members receive.
    pub last_sequence: u64,
}

/// The result of a send or an ack.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SequenceBody {
    /// The message's position in its group.
    pub sequence: u64,
}

/// A result without fields.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EmptyBody {}

/// The summary of a group.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GroupBody {
    /// The number of current members.
    pub member_count: u32,
    /// The sequence of the newest message, or 0.
    pub last_sequence: u64,
    /// The number of stored messages: those that are owed, the history, and the values of a compact group.
    pub retained_message_count: u64,
    /// Whether any peer may join by itself.
    pub open: bool,
    /// The peers that may change the membership.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub admins: Vec<PeerId>,
    /// The size of the stored messages: their keys and payloads, and 32 bytes for each.
    pub retained_bytes: u64,
    /// How long a member may make no progress before its messages expire.
    pub retention_ms: u64,
    /// The retained bytes at which sends are refused, or null if only the group's share of the disk limits them.
    pub max_bytes: Option<u64>,
    /// How long messages stay readable although nobody is owed them.
    pub history_ms: u64,
    /// Whether each send has a key, and replaces that key's earlier value.
    pub compact: bool,
    /// Whether any peer may send and read without joining.
    pub public: bool,
    /// The members that are offline and have missed messages.
    pub absent_member_count: u32,
    /// The current and former members that are owed the most messages, at most 16.
    pub backlog_holders: Vec<BacklogHolderBody>,
}

/// A peer for which a group retains messages.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BacklogHolderBody {
    /// The peer.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub peer_id: PeerId,
    /// The number of retained messages that it has yet to acknowledge.
    pub owed_message_count: u64,
    /// False after it has left.
    pub is_member: bool,
    /// Whether its node is up. If so, its application is slow, or is not subscribed, or does not ack.
    pub is_live: bool,
}

/// A current member of a group.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MemberBody {
    /// The member.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub peer_id: PeerId,
    /// The first message of its current membership.
    pub first_sequence: u64,
    /// The highest sequence that it has acknowledged, as far as its shard has heard.
    pub cursor: u64,
    /// The number of retained messages that it has yet to acknowledge.
    pub owed_message_count: u64,
}

/// One page of a group's members.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MemberPageBody {
    /// The members in peer ID order.
    pub members: Vec<MemberBody>,
    /// The `after` of the next page, or null on the last page.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub next_after: Option<PeerId>,
}

/// The JSON object of any [`Response`].
#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum ResponseBody {
    /// Answers a create or a join.
    FirstSequence(FirstSequenceBody),
    /// Answers a delete, a purge or a leave.
    LastSequence(LastSequenceBody),
    /// Answers a send or an ack.
    Sequence(SequenceBody),
    /// Answers a change of the admins or the settings, or a transient send.
    Empty(EmptyBody),
    /// Answers a read of the summary.
    Group(GroupBody),
    /// Answers a read of the members.
    Members(MemberPageBody),
    /// Answers a read of messages.
    Messages(MessagePageBody),
    /// Answers a read of a compact group's values.
    State(StatePageBody),
    /// Answers a read of receipts.
    Receipts(ReceiptsBody),
    /// Answers a list of groups.
    Groups(GroupPageBody),
    /// Answers a request for unread counts.
    UnreadCounts(super::UnreadCountsBody),
}

impl From<OperationError> for ErrorBody {
    fn from(error: OperationError) -> Self {
        Self { code: error.code, outcome: error.outcome, message: error.message, last_sequence: error.last_sequence }
    }
}

impl From<MemberInfo> for MemberBody {
    fn from(member: MemberInfo) -> Self {
        let MemberInfo { peer_id, first_sequence, cursor, owed_message_count } = member;
        Self { peer_id, first_sequence, cursor, owed_message_count }
    }
}

impl From<BacklogHolder> for BacklogHolderBody {
    fn from(BacklogHolder { peer_id, owed_message_count, is_member, is_live }: BacklogHolder) -> Self {
        Self { peer_id, owed_message_count, is_member, is_live }
    }
}

impl From<Response> for ResponseBody {
    fn from(response: Response) -> Self {
        match response {
            Response::Created { first_sequence } | Response::Joined { first_sequence } => {
                Self::FirstSequence(FirstSequenceBody { first_sequence })
            }
            Response::Deleted { last_sequence }
            | Response::Left { last_sequence }
            | Response::Purged { last_sequence } => Self::LastSequence(LastSequenceBody { last_sequence }),
            Response::Sent { sequence } | Response::Acked { sequence } | Response::MessageDeleted { sequence } => {
                Self::Sequence(SequenceBody { sequence })
            }
            Response::AdminSet | Response::Updated | Response::TransientSent => Self::Empty(EmptyBody {}),
            Response::Group(group) => Self::Group(GroupBody {
                member_count: group.member_count,
                last_sequence: group.last_sequence,
                retained_message_count: group.retained_message_count,
                open: group.is_open,
                admins: group.admins,
                retained_bytes: group.retained_bytes,
                retention_ms: group.retention_ms,
                max_bytes: group.max_bytes,
                history_ms: group.history_ms,
                compact: group.is_compact,
                public: group.is_public,
                absent_member_count: group.absent_member_count,
                backlog_holders: group.backlog_holders.into_iter().map(BacklogHolderBody::from).collect(),
            }),
            Response::Messages(page) => Self::Messages((*page).into()),
            Response::State(page) => Self::State((*page).into()),
            Response::Receipts(receipts) => Self::Receipts((*receipts).into()),
            Response::Groups(page) => Self::Groups((*page).into()),
            Response::UnreadCounts(counts) => Self::UnreadCounts(counts.into()),
            Response::Members(page) => Self::Members(MemberPageBody {
                members: page.members.into_iter().map(MemberBody::from).collect(),
                next_after: page.next_after,
            }),
        }
    }
}
