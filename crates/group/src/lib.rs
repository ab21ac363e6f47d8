//! Group operations, their results, subscription events, and the protocol between members and shards.

pub mod credit;
pub mod deletions;
pub mod delivery;
pub mod device;
pub mod edge;
mod error;
mod event;
pub mod headers;
mod limits;
mod methods;
mod name;
mod operation;
mod options;
mod position;
pub mod protocol;
mod refusal;
mod response;
mod sink;
pub mod transient;

pub use error::{ErrorCode, OperationError, Outcome};
pub use event::{Event, GapReason, SubscribeOptions};
pub use limits::{
    MAX_COMPACT_MESSAGES, MAX_DELETED_MESSAGES, MAX_GROUP_KEYS, MAX_GROUP_MEMBERS, MAX_IDEMPOTENCY_KEY_BYTES,
    MAX_KEY_BYTES, MAX_PAGE_BYTES, MAX_PAGE_LENGTH, MAX_PAGE_MEMBERS, MAX_SESSION_CALL_COUNT, MAX_SESSION_COUNT,
    MAX_UNCONFIRMED_MEMBERSHIPS, MAX_UNREAD_GROUPS, MESSAGE_OVERHEAD_BYTES, validate_retention,
};
pub use methods::{OperationFuture, extract_value};
pub use name::GroupName;
pub use operation::{DEFAULT_TIMEOUT, Operation, Request, SendRef, SessionId, SessionTag};
pub use options::{CreateOptions, GroupOrder, GroupQuery, GroupSettings, GroupSortKey, GroupUpdate, SendOptions};
pub use position::{EventId, Position, get_head_position};
pub use refusal::{Refusal, RefusalReason};
pub use response::{
    BacklogHolder, GroupInfo, GroupPage, GroupSummary, MemberInfo, MemberPage, MessageInfo, MessagePage, Receipts,
    Response, StatePage, UnreadCount,
};
pub use sink::{EventRef, EventSink, SubscriberId};

/// The position of a message in its group. The first message has sequence 1.
pub type Sequence = u64;

/// An ack of this group with sequence 0 and event ID 0 confirms that the application has read [`Event::LongAbsence`].
/// It has no effect on a group of that name.
pub const ABSENCE_ACK_GROUP: &str = "long_absence";

/// Returns [`ABSENCE_ACK_GROUP`] as a name.
pub fn get_absence_ack_group() -> GroupName {
    ABSENCE_ACK_GROUP.parse().expect("ABSENCE_ACK_GROUP is a valid group name")
}
