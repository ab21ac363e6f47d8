//! The errors of calls that their shard has not answered.

use listcast_directory::Context;
use listcast_group::{ErrorCode, OperationError, Request};

pub(super) fn describe_timeout(context: &Context, Request { group, timeout, .. }: &Request) -> String {
    let shard = context.directory.find_group_shard(&group);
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
    if !request.operation.is_read() && (was_transmitted || request.session.is_some_and(|tag| tag.is_retry)) {
        OperationError::unknown(code, message)
    } else {
        OperationError::refused(code, message)
    }
}
