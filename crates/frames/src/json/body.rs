//! The JSON objects of results and errors.

use listcast_group::{ErrorCode, MemberInfo, OperationError, Outcome, Response};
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
    /// The number of messages that are stored because a peer is still owed them.
    pub retained_message_count: u64,
    /// Whether any peer may join by itself.
    pub open: bool,
    /// The peers that may change the membership.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub admins: Vec<PeerId>,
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
    /// Answers a delete or a leave.
    LastSequence(LastSequenceBody),
    /// Answers a send or an ack.
    Sequence(SequenceBody),
    /// Answers a change of the admin role.
    Empty(EmptyBody),
    /// Answers a read of the summary.
    Group(GroupBody),
    /// Answers a read of the members.
    Members(MemberPageBody),
}

impl From<OperationError> for ErrorBody {
    fn from(error: OperationError) -> Self {
        Self { code: error.code, outcome: error.outcome, message: error.message }
    }
}

impl From<MemberInfo> for MemberBody {
    fn from(member: MemberInfo) -> Self {
        Self { peer_id: member.peer_id, first_sequence: member.first_sequence, cursor: member.cursor }
    }
}

impl From<Response> for ResponseBody {
    fn from(response: Response) -> Self {
        match response {
            Response::Created { first_sequence } | Response::Joined { first_sequence } => {
                Self::FirstSequence(FirstSequenceBody { first_sequence })
            }
            Response::Deleted { last_sequence } | Response::Left { last_sequence } => {
                Self::LastSequence(LastSequenceBody { last_sequence })
            }
            Response::Sent { sequence } | Response::Acked { sequence } => Self::Sequence(SequenceBody { sequence }),
            Response::AdminSet => Self::Empty(EmptyBody {}),
            Response::Group(group) => Self::Group(GroupBody {
                member_count: group.member_count,
                last_sequence: group.last_sequence,
                retained_message_count: group.retained_message_count,
                open: group.is_open,
                admins: group.admins,
            }),
            Response::Members(page) => Self::Members(MemberPageBody {
                members: page.members.into_iter().map(MemberBody::from).collect(),
                next_after: page.next_after,
            }),
        }
    }
}
