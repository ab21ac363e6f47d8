//! Why an operation was not acknowledged.

use crate::Sequence;
use serde::{Deserialize, Serialize};

/// The cause of a failure. The variant order is part of the disk and wire formats: add new codes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The API token is missing or wrong.
    Unauthorized,
    /// The request is malformed or outside a limit.
    InvalidRequest,
    /// The group does not exist.
    GroupNotFound,
    /// The group exists already.
    GroupExists,
    /// The caller is not a member of the group.
    NotMember,
    /// The operation needs an admin of the group.
    Forbidden,
    /// The payload exceeds the cluster's limit.
    PayloadTooLarge,
    /// A queue is full. Retry with backoff.
    Overloaded,
    /// The peer or the group's shard did not answer within the timeout.
    Unavailable,
    /// A later operation of the same session took effect first, so this retry never will.
    Superseded,
    /// The group has reached `max_bytes` or its share of the disk, or the disk of its shard is full.
    StorageFull,
    /// The peer has another subscriber.
    SubscriberExists,
    /// Another subscriber took the subscription over.
    TakenOver,
    /// The shard no longer remembers the session of this retry.
    SessionExpired,
    /// The idempotency key was used for another payload.
    IdempotencyConflict,
    /// The send would not get its `expected_sequence`.
    SequenceConflict,
    /// The group's admins are not the `expected_admins`.
    AdminsConflict,
}

/// What a failed operation did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It has had and will have no effect.
    Refused,
    /// It may have taken effect.
    Unknown,
}

/// An operation that was not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct OperationError {
    /// The cause.
    pub code: ErrorCode,
    /// Whether the operation may have taken effect.
    pub outcome: Outcome,
    /// The cause as text.
    pub message: String,
    /// The group's newest message, with [`ErrorCode::SequenceConflict`] or the refusal of a member's durable ack beyond it.
    #[serde(default)]
    pub last_sequence: Option<Sequence>,
}

impl OperationError {
    /// Creates an error for an operation that has had and will have no effect.
    pub fn refused(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, outcome: Outcome::Refused, message: message.into(), last_sequence: None }
    }

    /// Creates an error for an operation that may have taken effect.
    pub fn unknown(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, outcome: Outcome::Unknown, message: message.into(), last_sequence: None }
    }
}
