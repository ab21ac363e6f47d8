//! The errors of calls that their shard has not answered.

use listcast_directory::Context;
use listcast_group::{ErrorCode, Operation, OperationError, Request};

pub(super) fn describe_timeout(context: &Context, Request { group, operation, timeout, .. }: &Request) -> String {
    let shard = context.directory.find_group_shard(&group);
    let has_primary = context.directory.get_primary(shard).is_some();
    let cause = if has_primary { "" } else { ": it has no primary; `listcast status` gives the reason" };
    // The name in a listing only routes the call to the shard.
    let owner =
        if matches!(operation, Operation::ListGroups(_)) { String::new() } else { format!(" of group {group:?}") };
    format!("shard {shard}{owner} did not answer within {timeout:.1?}{cause}")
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

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::{ClusterSettings, Directory, NetworkConditions};
    use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};

    #[test]
    fn timeout_names_a_group_but_not_the_routing_name_of_a_listing() {
        let directory = &Directory::new([1; 16], ClusterSettings::default());
        let (local, network) = (Endpoint { index: PeerIndex(1), incarnation: 1 }, &NetworkConditions::UNMEASURED);
        let context = Context { now: Time(0), directory, local, local_id: PeerId([1; 16]), network };
        let message = describe_timeout(&context, &Request::list_groups(Default::default()));
        assert!(message.starts_with("shard ") && !message.contains("group"), "{message}");
        let message = describe_timeout(&context, &Request::new("room".parse().unwrap(), Operation::Describe));
        assert!(message.contains("of group \"room\""), "{message}");
    }
}
