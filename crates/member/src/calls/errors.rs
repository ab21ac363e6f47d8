//! The limits that a sender checks, and the error messages of calls.

use listcast_directory::{ClusterSettings, Context};
use listcast_group::{
    ErrorCode, GroupName, MAX_GROUP_MEMBERS, MAX_IDEMPOTENCY_KEY_BYTES, MAX_PAGE_MEMBERS, MAX_UNCONFIRMED_MEMBERSHIPS,
    Operation, OperationError, Request,
};

pub(super) fn check_limits(settings: &ClusterSettings, operation: &Operation) -> Result<(), OperationError> {
    let (code, subject, value, limits) = match operation {
        Operation::Send { idempotency_key: Some(key), .. } if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => {
            (ErrorCode::InvalidRequest, "idempotency key length", key.len(), 1..=MAX_IDEMPOTENCY_KEY_BYTES)
        }
        Operation::Send { payload, .. } => {
            (ErrorCode::PayloadTooLarge, "payload length", payload.len(), 0..=settings.max_payload_bytes as usize)
        }
        Operation::Create { members, .. } => {
            (ErrorCode::InvalidRequest, "member count", members.len(), 0..=MAX_GROUP_MEMBERS)
        }
        Operation::ListMembers { limit, .. } => {
            (ErrorCode::InvalidRequest, "page limit", *limit as usize, 1..=MAX_PAGE_MEMBERS as usize)
        }
        _ => return Ok(()),
    };
    if limits.contains(&value) {
        return Ok(());
    }
    let (low, high) = limits.into_inner();
    Err(OperationError::refused(code, format!("the {subject} must be {low} to {high}, got {value}")))
}

pub(super) fn describe_timeout(context: &Context, Request { group, timeout, .. }: &Request) -> String {
    let shard = context.directory.find_shard(group.get_hash());
    let has_primary = context.directory.get_primary(shard).is_some();
    let cause = if has_primary { "" } else { ": it has no primary; `listcast status` gives the reason" };
    format!("shard {shard} of group {group:?} did not answer within {timeout:.1?}{cause}")
}

/// Creates the error of a call that its shard has not answered.
pub(super) fn create_local_error(
    request: &Request,
    was_transmitted: bool,
    code: ErrorCode,
    message: String,
) -> OperationError {
    let is_read = matches!(request.operation, Operation::Describe | Operation::ListMembers { .. });
    if !is_read && (was_transmitted || request.session.is_some_and(|tag| tag.is_retry)) {
        OperationError::unknown(code, message)
    } else {
        OperationError::refused(code, message)
    }
}

/// Turns a shard's error code into an error with a message.
pub(crate) fn describe_error(code: ErrorCode, group: &GroupName, operation: &Operation) -> OperationError {
    let message = match (code, operation) {
        (ErrorCode::GroupNotFound, _) => format!("group {group:?} does not exist"),
        (ErrorCode::GroupExists, _) => format!("group {group:?} exists already"),
        (ErrorCode::NotMember, _) => format!("this peer is not a member of group {group:?}"),
        (ErrorCode::Forbidden, _) => format!("this peer is not an admin of group {group:?}"),
        (ErrorCode::StorageFull, _) => format!("the disk of the shard of group {group:?} is full or at its quota"),
        (ErrorCode::Overloaded, _) => {
            format!(
                "a new member has {MAX_UNCONFIRMED_MEMBERSHIPS} past memberships of group {group:?} with unread messages"
            )
        }
        (ErrorCode::Superseded, _) => format!("a later operation of this session on group {group:?} took effect first"),
        (ErrorCode::SessionExpired, _) => {
            return OperationError::unknown(code, format!("the shard of group {group:?} has forgotten this session"));
        }
        (ErrorCode::InvalidRequest, Operation::Ack { sequence }) => {
            format!("group {group:?} has no message with sequence {sequence} yet")
        }
        (ErrorCode::InvalidRequest, Operation::SetAdmin { .. }) => {
            format!("group {group:?} needs 1 to {MAX_GROUP_MEMBERS} admins")
        }
        (ErrorCode::InvalidRequest, _) => format!("group {group:?} has reached {MAX_GROUP_MEMBERS} members"),
        _ => format!("the shard of group {group:?} refused the operation: {code:?}"),
    };
    OperationError::refused(code, message)
}
