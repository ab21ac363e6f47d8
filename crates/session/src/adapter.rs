//! The interface between [`crate::Sessions`] and a transport.

use crate::Identity;
use listcast_frames::Reply;
use listcast_group::{EventRef, GroupName, OperationError, Sequence, SessionId};

/// Names a client of an adapter, such as a connection. It has at most one subscription. A subscriber's ID is never 0.
pub type CallerId = listcast_group::SubscriberId;

/// The source of a command.
#[derive(Clone, Copy)]
pub struct Caller<'a> {
    /// Receives the command's outputs. The sends of one ID are refused together under overload.
    pub id: CallerId,
    /// What the caller may do.
    pub identity: &'a Identity,
}

/// What has become of a command that was accepted.
#[derive(Debug)]
pub enum Progress {
    /// It is complete.
    Answered(Reply),
    /// [`crate::Sessions::poll_completion`] returns its result with this token.
    Pending(u64),
    /// It has no answer, or has been answered with [`Output::Subscribed`].
    Applied,
}

/// What a caller gets besides results and the events of groups. It needs no room.
#[derive(Debug)]
pub enum Output {
    /// Its subscription has started, with this start ID. Events follow.
    Subscribed(SessionId),
    /// The node has ended its subscription.
    Unsubscribed(OperationError),
    /// The event `long_absence`.
    LongAbsence,
    /// It must release a group of its shared subscription. No event of that group follows until it has.
    Release(GroupName),
    /// Its ack of a group and a sequence has had no effect.
    AckRefused(GroupName, Sequence, OperationError),
}

/// The bounded output buffers of a transport's clients.
pub trait Adapter {
    /// Returns whether [`Self::write_event`] would succeed. Once that becomes true, the adapter must cause a flush.
    fn has_room(&self, id: CallerId) -> bool;
    /// Returns false, and writes nothing, if the caller has no room.
    fn write_event(&mut self, id: CallerId, event: EventRef<'_>) -> bool;
    /// Writes `output` behind the caller's earlier events.
    fn write_output(&mut self, id: CallerId, output: Output);
}
