//! Commands and server items, independent of their encoding. The variant order is part of the binary subprotocol.

use listcast_group::{Event, GroupName, OperationError, Request, Response, Sequence, SessionId, SubscribeOptions};
use serde::{Deserialize, Serialize};

/// The credit that an event consumes in addition to its payload and group name.
const EVENT_OVERHEAD_BYTES: usize = 64;

/// What a client asks of its node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// An operation on a group.
    Request(Request),
    /// A cumulative ack that is not answered.
    Ack {
        /// The group.
        group: GroupName,
        /// The highest processed sequence.
        sequence: Sequence,
    },
    /// Extends the credit of the connection's subscription. It is not answered.
    Credit {
        /// The amount, in units of [`get_event_cost`].
        byte_count: u64,
    },
    /// Starts the peer's subscription on this connection.
    Subscribe {
        /// The cursors and the takeover flag.
        options: SubscribeOptions,
        /// A subscription with the same ID is replaced even without `takeover`.
        subscriber_id: Option<u64>,
        /// The initial credit. Events stop while the credit is exhausted. Without it, only the socket limits them.
        credit: Option<u64>,
    },
    /// Ends the connection's subscription.
    Unsubscribe,
    /// Requests a new session ID. It is refused until the peer is admitted.
    Session,
    /// Reads the peer's status.
    Status,
    /// Reads the cluster's status.
    Cluster,
    /// Traces the forwarding tree of a group.
    Trace(GroupName),
}

/// The answer to a successful [`Command`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// Answers [`Command::Request`].
    Response(Response),
    /// Answers [`Command::Subscribe`], before the first event, and [`Command::Unsubscribe`].
    Done,
    /// Answers [`Command::Session`].
    Session(SessionId),
    /// Answers [`Command::Status`], [`Command::Cluster`] and [`Command::Trace`] with an extensible JSON object.
    Document(String),
}

/// What a node sends to a client. `Id` is the codec's type of command ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerItem<Id> {
    /// An event of the subscription.
    Event(Event),
    /// A command succeeded.
    Result {
        /// The command's ID.
        id: Id,
        /// The answer.
        reply: Reply,
    },
    /// A command failed, or the subscription that it started has ended.
    Error {
        /// The command's ID.
        id: Id,
        /// The cause.
        error: OperationError,
    },
}

/// A command that could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MalformedCommand<Id> {
    /// The command's ID, or the default value if that is unreadable too.
    pub id: Id,
    /// The cause.
    pub error: OperationError,
}

/// Returns the subscription credit that `event` consumes.
pub fn get_event_cost(event: &Event) -> u64 {
    let byte_count = match event {
        Event::Message { group, payload, .. } => group.as_str().len() + payload.len(),
        Event::Gap { group, .. } | Event::Joined { group, .. } | Event::Left { group, .. } => group.as_str().len(),
    };
    (EVENT_OVERHEAD_BYTES + byte_count) as u64
}
