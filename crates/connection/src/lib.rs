//! The adapters between `listcast_session` and applications: WebSocket connections, and callbacks for HTTP and embedding.
//!
//! A [`Dispatcher`] makes no system call and reads no clock. The node gives it sockets as [`Stream`]s, and a test gives
//! it buffers.
//!
//! Invariants:
//! - A connection's requests reach the peer in the order sent, and each gets at most one answer. Only acks without an ID,
//!   credit, hellos and heartbeats overtake a request that waits.
//! - A change whose client has gone does not follow another client's change of that group, and its `subscribe` displaces
//!   no subscriber.
//! - No request starts after its deadline.
//! - Each connection has one output buffer, which the member writes events into, so nothing overtakes.
//! - What the connections hold is counted against totals. A client that stops reading loses no event.
//! - A connection that takes no more requests still takes acks, until its input ends.

mod clients;
mod commands;
mod connection;
mod dispatcher;
mod excess;
mod held_changes;
mod local;
mod order;
mod reader;
mod requests;
mod revocations;
mod usage;
mod waiting;
mod window;
mod writer;

pub use clients::EventQueue;
pub use dispatcher::Dispatcher;
pub use listcast_session::{
    AbsenceDetector, Ack, AckTable, CaughtUpMark, HandoverRecord, Identity, SessionCounters, TokenGrant,
};
pub use order::{MAX_INPUT_GAP, Presence};
pub use requests::{create_interrupted_error, is_change, reject_request};

use documented::DocumentedFields;
use listcast_frames::{OperationKind, Reply, binary};
use listcast_group::OperationError;
use listcast_wire::Time;
use std::{io, sync::Arc, time::Duration};

/// Names a connection, or an embedded application's subscription.
pub type ConnectionId = listcast_group::SubscriberId;
/// The outcome of a command.
pub type CommandResult = Result<Reply, OperationError>;
/// Receives the outcome of an embedded application's command.
pub type Callback = Box<dyn FnOnce(CommandResult) + Send + Sync>;
/// Receives the kind, the duration and the outcome of each request of a connection.
pub type RequestObserver = Box<dyn Fn(OperationKind, Duration, Result<(), &OperationError>) + Send + Sync>;

/// Returns whether the client of a request that did not come through a [`Stream`] still waits. It may write a probe.
pub type ClientProbe = Arc<dyn Fn() -> Presence + Send + Sync>;

/// What the operating system knows of a stream, whatever has been read from it.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamState {
    /// Whether [`Stream::read_into`] would return bytes or the end.
    pub has_input: bool,
    /// Whether the client has closed or reset its end.
    pub has_ended: bool,
}

/// A byte stream that returns `WouldBlock` instead of waiting. Its owner then calls [`Dispatcher::handle_ready`].
pub trait Stream {
    /// Appends at most the spare capacity of `buffer`, and returns the number of bytes, or 0 at the end of the stream.
    fn read_into(&mut self, buffer: &mut Vec<u8>) -> io::Result<usize>;
    /// Writes a prefix of `bytes`, and returns its length.
    fn write_from(&mut self, bytes: &[u8]) -> io::Result<usize>;
    /// Returns whether the other end's machine has stopped answering. It is called every few seconds.
    fn is_dead(&mut self) -> bool;
    /// Returns whether written bytes are unacknowledged, and the other end's machine has sent nothing for `duration`.
    fn is_silent(&mut self, duration: Duration) -> bool;
    /// Returns how many of the written bytes the other end's machine has yet to acknowledge, or `None` if the input cannot
    /// be a closed socket's retransmission. The default suits a stream that loses nothing.
    fn count_unacknowledged_bytes(&self) -> Option<u64> {
        None
    }
    /// Returns the present state, even if the owner has not yet called [`Dispatcher::handle_ready`] for it.
    fn poll_state(&mut self) -> StreamState;
    /// Returns the clock of the client's deadlines, in microseconds. Unlike `now`, it includes a stall within the current
    /// iteration. The default suits a driver whose iterations take no time.
    fn read_clock(&self, now: Time) -> u64 {
        now.0
    }
}

/// The encoding of a connection's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// One JSON object per text message.
    Json,
    /// The binary subprotocol.
    Binary,
}

impl Protocol {
    /// The values of `Sec-WebSocket-Protocol`, in order of preference.
    pub const SUBPROTOCOLS: [(&str, Self); 1] = [(binary::SUBPROTOCOL, Self::Binary)];
}

/// The counters of a [`Dispatcher`].
#[derive(Clone, Copy, Debug, serde::Serialize, DocumentedFields)]
pub struct StreamStatistics {
    /// Events written to subscribers.
    pub events_total: u64,
    /// WebSocket connections that are open now.
    pub connections: u64,
    /// Subscribers that are attached now.
    pub subscribers: u64,
}
