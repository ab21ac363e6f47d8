//! Why a shard refused a call. A refusal is small, because it is logged and remembered for repetitions of the call.

use crate::{
    ErrorCode, GroupName, MAX_COMPACT_MESSAGES, MAX_GROUP_KEYS, MAX_GROUP_MEMBERS, MAX_UNCONFIRMED_MEMBERSHIPS,
    OperationError, Outcome,
};
use serde::{Deserialize, Serialize};

/// The variant order is part of the disk format: add new reasons at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Refusal::into_error` describes each variant")]
pub enum RefusalReason {
    GroupNotFound,
    GroupExists,
    NotMember,
    NotAdmin,
    OutsideLimits,
    PayloadTooLarge,
    TooManyMembers,
    TooManyMemberships,
    TooManyKeys,
    TooManyAbsentPeers,
    InvalidAdminCount,
    KeyRequired,
    NotCompact,
    SequenceNotFound,
    SequenceConflict,
    AdminsConflict,
    IdempotencyConflict,
    CounterReused,
    Superseded,
    SessionExpired,
    DiskFull,
    DiskShareReached,
    MaxBytesReached,
    PredecessorKey,
    SequenceBeforeFirst,
    TooManyCompactMessages,
    TooManyKeyReuses,
    UnknownKeyOrigin,
    SequenceUndone,
    TooFewCopies,
    ReceiptsDropped,
    NamespaceFull,
    /// The group's members receive its messages more slowly than they are sent. From version 5 on.
    FanOutBehind,
    MessageNotRetained,
    NotSender,
    TooManyDeletedMessages,
    /// From version 6 on.
    DeviceRevoked,
    /// From version 6 on.
    TokenRevoked,
    /// Needs protocol version 6.
    TooManySessions,
}

/// A shard's refusal of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// The cause.
    pub reason: RefusalReason,
    /// The number that the error message names, or 0.
    pub value: u64,
}

impl From<RefusalReason> for Refusal {
    fn from(reason: RefusalReason) -> Self {
        Self { reason, value: 0 }
    }
}

impl Refusal {
    /// Returns the error that the application gets for its operation on `group`.
    pub fn into_error(self, group: &GroupName) -> OperationError {
        use {ErrorCode as Code, RefusalReason::*};
        let value = self.value;
        let (code, message) = match self.reason {
            GroupNotFound => (Code::GroupNotFound, format!("group {group:?} does not exist")),
            GroupExists => (Code::GroupExists, format!("group {group:?} exists already")),
            NotMember => (Code::NotMember, format!("this peer is not a member of group {group:?}")),
            DeviceRevoked => (Code::Forbidden, "the ID of this device's session has been revoked".into()),
            TooManySessions => (
                Code::StorageFull,
                format!("the user has {value} sessions in the shard of this one, which is the limit"),
            ),
            TokenRevoked => (Code::Unauthorized, format!("the token with the ID {value} has been revoked")),
            NotAdmin => (Code::Forbidden, format!("this peer is not an admin of group {group:?}")),
            OutsideLimits => (Code::InvalidRequest, format!("a parameter for group {group:?} is outside its limits")),
            PayloadTooLarge => (Code::PayloadTooLarge, "the payload exceeds the cluster's limit".into()),
            TooManyMembers => {
                (Code::InvalidRequest, format!("group {group:?} has reached {MAX_GROUP_MEMBERS} members"))
            }
            TooManyMemberships => (
                Code::Overloaded,
                format!(
                    "a new member has {MAX_UNCONFIRMED_MEMBERSHIPS} past memberships of group {group:?} that it \
                     has not acknowledged"
                ),
            ),
            FanOutBehind => {
                (Code::Overloaded, format!("group {group:?} is sent more messages than its members receive"))
            }
            TooManyKeys => (Code::StorageFull, format!("group {group:?} has reached {MAX_GROUP_KEYS} keys")),
            TooManyCompactMessages => (
                Code::StorageFull,
                format!(
                    "group {group:?} retains {MAX_COMPACT_MESSAGES} messages, most of them removals and replaced values \
                     that some peer has yet to acknowledge"
                ),
            ),
            TooManyAbsentPeers => (
                Code::Overloaded,
                format!("group {group:?} owes notices to {value} offline peers; receipts cover {MAX_GROUP_MEMBERS}"),
            ),
            InvalidAdminCount => {
                (Code::InvalidRequest, format!("group {group:?} needs 1 to {MAX_GROUP_MEMBERS} admins"))
            }
            KeyRequired => (Code::InvalidRequest, format!("group {group:?} is compact, so a send needs a key")),
            NotCompact => (Code::InvalidRequest, format!("group {group:?} is not compact, so it has no keys")),
            SequenceNotFound => (
                Code::InvalidRequest,
                format!("group {group:?} has no message with that sequence; its last sequence is {value}"),
            ),
            SequenceUndone => (
                Code::InvalidRequest,
                format!("group {group:?} has no message with that sequence; it has skipped those after {value}"),
            ),
            SequenceBeforeFirst => (
                Code::InvalidRequest,
                format!("group {group:?} has no message with that sequence; its first sequence is {value}"),
            ),
            ReceiptsDropped => (
                Code::InvalidRequest,
                format!(
                    "group {group:?} has no receipts up to sequence {value}, because it has forgotten a former member that \
                     never acknowledged that message"
                ),
            ),
            SequenceConflict => (
                Code::SequenceConflict,
                format!("expected_sequence does not follow the last sequence of group {group:?}, which is {value}"),
            ),
            AdminsConflict => {
                (Code::AdminsConflict, format!("the admins of group {group:?} differ from expected_admins"))
            }
            IdempotencyConflict => (
                Code::IdempotencyConflict,
                format!("the idempotency key was used for another request, at sequence {value} of group {group:?}"),
            ),
            TooManyKeyReuses => (
                Code::IdempotencyConflict,
                format!("{value} deleted groups named {group:?} still have this idempotency key; use another key"),
            ),
            PredecessorKey => (
                Code::IdempotencyConflict,
                format!(
                    "this send was saved with its idempotency key as sequence {value} of a deleted group {group:?}; \
                     use another key to send it to a later group of that name"
                ),
            ),
            UnknownKeyOrigin => (
                Code::IdempotencyConflict,
                format!(
                    "an earlier release saved this send with its idempotency key as sequence {value} of {group:?}, and \
                     did not record whether that group was deleted since; if this is a retry, it is saved, and \
                     otherwise it needs another key"
                ),
            ),
            TooFewCopies => (
                Code::Unavailable,
                format!(
                    "an earlier release logged this send as sequence {value} of group {group:?}, and a write quorum may \
                     not have stored it yet; repeat it once the shard's replicas have free space"
                ),
            ),
            MessageNotRetained => {
                (Code::InvalidRequest, format!("group {group:?} retains no message with sequence {value}"))
            }
            NotSender => {
                (Code::Forbidden, format!("only its sender or an admin may delete message {value} of group {group:?}"))
            }
            TooManyDeletedMessages => (Code::StorageFull, format!("group {group:?} retains {value} deleted messages")),
            CounterReused => (Code::InvalidRequest, "the session counter was used for another request".into()),
            Superseded => {
                (Code::Superseded, format!("a later operation of this session on group {group:?} took effect first"))
            }
            SessionExpired => {
                (Code::SessionExpired, format!("the shard of group {group:?} has forgotten this session or operation"))
            }
            DiskFull => {
                (Code::StorageFull, format!("the disk of the shard of group {group:?} is full or at its quota"))
            }
            DiskShareReached => (
                Code::StorageFull,
                format!(
                    "group {group:?} stores {value} bytes of messages and idempotency keys, or of memberships, which is its \
                     share of its shard's disk or quota"
                ),
            ),
            NamespaceFull => {
                (Code::StorageFull, format!("the namespace of group {group:?} has reached its max_bytes of {value}"))
            }
            MaxBytesReached => (Code::StorageFull, format!("group {group:?} has reached its max_bytes of {value}")),
        };
        let outcome = if matches!(self.reason, SessionExpired | UnknownKeyOrigin | TooFewCopies) {
            Outcome::Unknown
        } else {
            Outcome::Refused
        };
        OperationError { code, outcome, message, last_sequence: (self.reason == SequenceConflict).then_some(value) }
    }
}
