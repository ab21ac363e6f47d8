//! Commands and server items, independent of their encoding. The variant order is part of the binary subprotocol.

use listcast_group::{Event, GroupName, Operation, OperationError, Request, Response, Sequence, SessionId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The credit that an event consumes in addition to its payload and group name.
const EVENT_OVERHEAD_BYTES: usize = 64;

/// What a client asks of its node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Asks for a new session, the cluster's ID and the node's clock. It is refused until the peer is admitted.
    Hello,
    /// An operation on a group.
    Request {
        /// The request.
        request: Request,
        /// The value of the node's clock from which the request is refused.
        deadline_us: Option<u64>,
    },
    /// A cumulative ack that is not answered.
    Ack {
        /// The group.
        group: GroupName,
        /// The highest processed sequence, or 0.
        sequence: Sequence,
        /// The last processed membership event, or 0.
        event_id: u64,
    },
    /// Waits until the acks that the node has received are replicated.
    FlushAcks {
        /// The time after which the command fails.
        timeout: Duration,
        /// At most [`crate::MAX_FLUSH_GROUP_COUNT`] groups, to wait for no other.
        groups: Option<Vec<GroupName>>,
    },
    /// Adds a page of cursors to the connection's next [`Command::Subscribe`]. It is not answered.
    Cursors(Vec<(GroupName, Sequence)>),
    /// Starts the connection's subscription.
    Subscribe(Box<Subscribe>),
    /// Ends the connection's subscription.
    Unsubscribe,
    /// Extends the credit of the connection's subscription. It is not answered.
    Credit {
        /// The amount, in units of [`get_event_cost`].
        byte_count: u64,
    },
    /// Gives up a group of a shared subscription. It is not answered.
    Release(Release),
    /// Shows that the client is alive, and is answered at once.
    Heartbeat {
        /// From now on, the node closes the connection after this long without input.
        timeout: Option<Duration>,
    },
    /// Reads the peer's status.
    Status,
    /// Reads the cluster's status.
    Cluster,
    /// Traces the forwarding tree of a group.
    Trace(GroupName),
}

/// The parameters of [`Command::Subscribe`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscribe {
    /// The subscription covers the groups whose names start with it.
    pub prefix: String,
    /// Each listed group resumes after the given sequence. Other groups resume after their last ack.
    pub cursors: Vec<(GroupName, Sequence)>,
    /// Whether to end the subscriptions with an overlapping prefix instead of being refused.
    pub takeover: bool,
    /// Whether the subscriber divides the groups with the other shared ones of its prefix.
    pub is_shared: bool,
    /// A subscription with the same ID is replaced even without `takeover`.
    pub subscriber_id: Option<u64>,
    /// The [`Reply::Subscribed`] of the subscription that this one resumes. It replaces the resumed ones that started earlier.
    pub start_id: Option<SessionId>,
    /// The initial credit. Events stop while the credit is exhausted. Without it, only the socket limits them.
    pub credit: Option<u64>,
    /// The cluster that the cursors belong to. A node of another cluster refuses the command.
    pub cluster_id: Option<String>,
}

/// The parameters of [`Command::Release`]. The group moves once `sequence` and `event_id` are acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The group.
    pub group: GroupName,
    /// The last message or gap that is still being processed, or 0.
    pub sequence: Sequence,
    /// The membership event behind it that is still being processed, or 0.
    pub event_id: u64,
    /// The ID with which the client has subscribed. With it, the group stays held through a reconnect.
    pub subscriber_id: Option<u64>,
}

impl From<Request> for Command {
    fn from(request: Request) -> Self {
        Self::Request { request, deadline_us: None }
    }
}

impl Command {
    /// Returns the command's operation on a group, if it has one.
    pub fn get_request(&self) -> Option<&Request> {
        if let Self::Request { request, .. } = self { Some(request) } else { None }
    }
}

/// The answer to a successful [`Command`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// Answers [`Command::Request`].
    Response(Response),
    /// Answers the commands without a value.
    Done,
    /// Answers [`Command::Hello`].
    Hello {
        /// The new session.
        session: SessionId,
        /// The cluster's permanent ID. Cursors, acks and sessions mean nothing in another cluster.
        cluster_id: String,
        /// Monotonic microseconds, which have a meaning only on this connection.
        clock_us: u64,
    },
    /// Answers [`Command::Subscribe`], before the first event.
    Subscribed {
        /// Orders this subscription's start among those of all subscriptions of the peer.
        start_id: SessionId,
    },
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
    /// Whether it may have been a [`Command::Cursors`] or another part of a `subscribe`, without which the next subscription must not start.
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
    pub saved_at_ms: Option<u64>,
    pub is_deleted: bool,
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
            Operation::Send { .. }
            | Operation::SendWithOptions { .. }
            | Operation::SendLeased { .. }
            | Operation::SendTransient { .. } => Self::Send,
            Operation::Ack { .. } => Self::Ack,
            _ if operation.is_read() => Self::Read,
            _ => Self::Membership,
        }
    }
}

/// Returns the subscription credit that `event` consumes.
pub fn get_event_cost(event: &Event) -> u64 {
    let payload = match event {
        Event::Transient { .. } => return 0,
        Event::Message { payload, .. } => &payload[..],
        _ => &[],
    };
    compute_event_cost(event.group().map_or("", GroupName::as_str), payload)
}

/// Returns the subscription credit that an event of `group` with `payload` consumes.
pub fn compute_event_cost(group: &str, payload: &[u8]) -> u64 {
    (EVENT_OVERHEAD_BYTES + group.len() + payload.len()) as u64
}
