//! Group operations, their results, subscription events, and the protocol between members and shards.

mod error;
mod event;
mod methods;
mod name;
mod operation;
mod position;
pub mod protocol;
mod sink;

pub use error::{ErrorCode, OperationError, Outcome};
pub use event::{Event, GapReason, SubscribeOptions};
pub use methods::{OperationFuture, extract_value};
pub use name::GroupName;
pub use operation::{
    DEFAULT_TIMEOUT, GroupInfo, MAX_GROUP_MEMBERS, MAX_IDEMPOTENCY_KEY_BYTES, MAX_PAGE_MEMBERS,
    MAX_UNCONFIRMED_MEMBERSHIPS, MemberInfo, MemberPage, Operation, Request, Response, SessionId, SessionTag,
};
pub use position::{EventId, Position, get_head_position};
pub use sink::{EventRef, EventSink, SubscriberId};

/// The position of a message in its group. The first message has sequence 1.
pub type Sequence = u64;
