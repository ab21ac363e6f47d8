//! Commands and server items, independent of their encoding. The variant order is part of the binary subprotocol.

use listcast_group::{
    Event, GroupName, Operation, OperationError, Request, Response, Sequence, SessionId, SubscribeOptions,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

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
        /// The highest processed sequence, or 0.
        sequence: Sequence,
        /// The last processed membership event, or 0.
        event_id: u64,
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
        /// The cluster that the cursors belong to. A node of another cluster refuses the command.
        cluster_id: Option<String>,
        /// Whether the subscriber divides the groups with other shared ones.
        is_shared: bool,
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
    /// Adds a page of cursors to the connection's next [`Command::Subscribe`]. It is not answered.
    Cursors(Vec<(GroupName, Sequence)>),
    /// Waits until every ack that the node has received is replicated.
    FlushAcks {
        /// The time after which the command fails.
        timeout: Duration,
    },
    /// Shows that the client is alive, and is answered at once.
    Heartbeat {
        /// From now on, the node closes the connection after this long without input.
        timeout: Option<Duration>,
    },
    /// Answers [`ServerItem::Release`], after the acks of all processed events. It is not answered.
    Release(GroupName),
    /// Reads the node's clock, and is answered at once.
    Clock,
    /// A [`Command::Request`] that is refused unless it starts in time.
    RequestWithDeadline {
        /// The request.
        request: Request,
        /// The value of [`Reply::Clock`] from which the request is refused.
        deadline_us: u64,
    },
    /// A command of release 0.3.0, which is answered with a constant.
    History,
    /// A command of release 0.3.0, which has no effect.
    Position(RetiredPosition),
    /// A command of release 0.3.0, which counts as a [`Command::Ack`].
    AckPosition(RetiredPosition),
    /// A command of release 0.3.0, which has no effect.
    CursorPosition(RetiredPosition),
    /// Says that the next [`Command::Subscribe`] continues a subscription of an earlier connection. It is not answered.
    Resume {
        /// The result of a [`Command::Session`] that directly preceded the subscription's start.
        start_id: SessionId,
        /// Whether it replaces the resumed subscriptions with a lower `start_id`.
        takeover: bool,
    },
    /// A [`Command::FlushAcks`] that need not wait for the acks of other groups.
    FlushGroupAcks {
        /// The time after which the command fails.
        timeout: Duration,
        /// At most [`crate::MAX_FLUSH_GROUP_COUNT`] groups.
        groups: Vec<GroupName>,
    },
}

/// A group, a sequence, an event ID and the ID of a history. Sequences need no history, because none is used twice.
pub type RetiredPosition = (GroupName, Sequence, u64, String);

impl Command {
    /// Returns the command's operation on a group, if it has one.
    pub fn get_request(&self) -> Option<&Request> {
        match self {
            Self::Request(request) | Self::RequestWithDeadline { request, .. } => Some(request),
            _ => None,
        }
    }
}

/// The answer to a successful [`Command`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// Answers [`Command::Request`].
    Response(Response),
    /// Answers [`Command::Subscribe`], before the first event, and the other commands without a value.
    Done,
    /// Answers [`Command::Session`].
    Session {
        /// The new session.
        id: SessionId,
        /// The cluster's permanent ID. Cursors, acks and sessions mean nothing in another cluster.
        cluster_id: String,
    },
    /// Answers [`Command::Status`], [`Command::Cluster`] and [`Command::Trace`] with an extensible JSON object.
    Document(String),
    /// Answers [`Command::Clock`] with monotonic microseconds, which have a meaning only on this connection.
    Clock(u64),
    /// Answers [`Command::History`].
    History(String),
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
    /// A [`Command::Ack`] was refused, and has no effect.
    AckError {
        /// The ack's group.
        group: GroupName,
        /// The ack's sequence.
        sequence: Sequence,
        /// The cause.
        error: OperationError,
    },
    /// No event of a group up to `event_id` will be repeated, so a client may forget it. It consumes credit.
    LeftConfirmed {
        /// The group.
        group: GroupName,
        /// The last event that is covered.
        event_id: u64,
    },
    /// Asks a shared subscriber to give a group up. No event of that group follows.
    Release {
        /// The group.
        group: GroupName,
    },
}

impl<Id> ServerItem<Id> {
    /// Converts the command ID, if the item has one.
    pub fn map_id<Other>(self, convert: impl FnOnce(Id) -> Other) -> ServerItem<Other> {
        match self {
            Self::Event(event) => ServerItem::Event(event),
            Self::Result { id, reply } => ServerItem::Result { id: convert(id), reply },
            Self::Error { id, error } => ServerItem::Error { id: convert(id), error },
            Self::AckError { group, sequence, error } => ServerItem::AckError { group, sequence, error },
            Self::Release { group } => ServerItem::Release { group },
            Self::LeftConfirmed { group, event_id } => ServerItem::LeftConfirmed { group, event_id },
        }
    }
}

/// A command that could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MalformedCommand<Id> {
    /// The command's ID, or the default value if that is unreadable too.
    pub id: Id,
    /// The cause.
    pub error: OperationError,
    /// Whether it was a [`Command::Cursors`], without which the next subscription must not start.
    pub is_cursor_page: bool,
}

impl<Id: Default> From<OperationError> for MalformedCommand<Id> {
    fn from(error: OperationError) -> Self {
        Self { id: Id::default(), error, is_cursor_page: false }
    }
}

/// A message event that borrows its contents.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "the fields are those of Event::Message")]
pub struct MessageItem<'a> {
    pub group: &'a str,
    pub sequence: Sequence,
    pub sender: listcast_wire::PeerId,
    pub key: Option<&'a str>,
    pub payload: &'a [u8],
}

/// The `operation` label of a request in the metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    /// A send.
    Send,
    /// Any other change of a group.
    Membership,
    /// An ack that is answered.
    Ack,
    /// An operation that changes nothing.
    Read,
}

impl From<&Operation> for OperationKind {
    fn from(operation: &Operation) -> Self {
        match operation {
            Operation::Send { .. } | Operation::SendWithOptions { .. } | Operation::SendLeased { .. } => Self::Send,
            Operation::Ack { .. } => Self::Ack,
            _ if operation.is_read() => Self::Read,
            _ => Self::Membership,
        }
    }
}

/// Returns the subscription credit that `event` consumes.
pub fn get_event_cost(event: &Event) -> u64 {
    let payload = if let Event::Message { payload, .. } = event { &payload[..] } else { &[] };
    compute_event_cost(event.group().map_or("", GroupName::as_str), payload)
}

/// Returns the subscription credit that an event of `group` with `payload` consumes.
pub fn compute_event_cost(group: &str, payload: &[u8]) -> u64 {
    (EVENT_OVERHEAD_BYTES + group.len() + payload.len()) as u64
}
