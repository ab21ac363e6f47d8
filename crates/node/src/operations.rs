//! Typed forms of [`Node::submit`]. Each enqueues its request when it is called, not when its future is first polled.

use crate::Node;
use bytes::Bytes;
use listcast_group::{
    ErrorCode, GroupInfo, GroupName, MemberPage, Operation, OperationError, Request, Response, Sequence,
};
use listcast_wire::PeerId;

/// The future of a typed operation. It borrows nothing.
pub trait OperationFuture<T>: Future<Output = Result<T, OperationError>> + Send + 'static {}

impl<T, F: Future<Output = Result<T, OperationError>> + Send + 'static> OperationFuture<T> for F {}

/// Submits `$operation`, and returns a future of `$value`, which is taken from a response that matches `$pattern`.
macro_rules! submit_typed {
    ($node:expr, $group:expr, $operation:expr, $pattern:pat => $value:expr) => {{
        let response = $node.submit(Request::new($group.clone(), $operation));
        async move {
            match response.await? {
                $pattern => Ok($value),
                other => Err(OperationError::unknown(ErrorCode::Unavailable, format!("unexpected response {other:?}"))),
            }
        }
    }};
}

impl Node {
    /// Sends a message to every member, and returns its sequence once it is saved.
    pub fn send<P: Into<Bytes>>(&self, group: &GroupName, payload: P) -> impl OperationFuture<Sequence> + use<P> {
        self.submit_send(group, payload.into(), None)
    }

    /// Like [`Node::send`], but sends with the same `idempotency_key` take effect once within the retention period.
    pub fn send_idempotent<P: Into<Bytes>>(
        &self,
        group: &GroupName,
        payload: P,
        idempotency_key: &str,
    ) -> impl OperationFuture<Sequence> + use<P> {
        self.submit_send(group, payload.into(), Some(idempotency_key.into()))
    }

    fn submit_send(
        &self,
        group: &GroupName,
        payload: Bytes,
        idempotency_key: Option<String>,
    ) -> impl OperationFuture<Sequence> + use<> {
        submit_typed!(self, group, Operation::Send { payload, idempotency_key }, Response::Sent { sequence } => sequence)
    }

    /// Creates a group with this peer as its admin, and returns the sequence that its first message will have.
    pub fn create_group(
        &self,
        group: &GroupName,
        members: Vec<PeerId>,
        is_open: bool,
    ) -> impl OperationFuture<Sequence> + use<> {
        let operation = Operation::Create { members, is_open };
        submit_typed!(self, group, operation, Response::Created { first_sequence } => first_sequence)
    }

    /// Deletes a group, and returns the sequence of its last message. Saved messages are still delivered.
    pub fn delete_group(&self, group: &GroupName) -> impl OperationFuture<Sequence> + use<> {
        submit_typed!(self, group, Operation::Delete, Response::Deleted { last_sequence } => last_sequence)
    }

    /// Adds `peer`, or this peer if it is `None`, and returns the first sequence that the member receives.
    pub fn join(&self, group: &GroupName, peer: Option<PeerId>) -> impl OperationFuture<Sequence> + use<> {
        submit_typed!(self, group, Operation::Join { peer }, Response::Joined { first_sequence } => first_sequence)
    }

    /// Removes `peer`, or this peer if it is `None`, and returns the last sequence that the member receives.
    pub fn leave(&self, group: &GroupName, peer: Option<PeerId>) -> impl OperationFuture<Sequence> + use<> {
        submit_typed!(self, group, Operation::Leave { peer }, Response::Left { last_sequence } => last_sequence)
    }

    /// Grants or revokes the admin role.
    pub fn set_admin(&self, group: &GroupName, peer: PeerId, is_admin: bool) -> impl OperationFuture<()> + use<> {
        submit_typed!(self, group, Operation::SetAdmin { peer, is_admin }, Response::AdminSet => ())
    }

    /// Like [`Node::ack`], but completes once the cursor is replicated.
    pub fn ack_durably(&self, group: &GroupName, sequence: Sequence) -> impl OperationFuture<()> + use<> {
        submit_typed!(self, group, Operation::Ack { sequence }, Response::Acked { .. } => ())
    }

    /// Returns the summary of a group.
    pub fn describe_group(&self, group: &GroupName) -> impl OperationFuture<GroupInfo> + use<> {
        submit_typed!(self, group, Operation::Describe, Response::Group(info) => *info)
    }

    /// Returns up to `limit` members whose peer IDs are greater than `after`.
    pub fn list_members(
        &self,
        group: &GroupName,
        after: Option<PeerId>,
        limit: u32,
    ) -> impl OperationFuture<MemberPage> + use<> {
        submit_typed!(self, group, Operation::ListMembers { after, limit }, Response::Members(page) => *page)
    }
}
