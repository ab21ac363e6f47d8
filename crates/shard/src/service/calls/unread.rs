//! Counts the unread messages of several groups. It reads no row.

use super::ReceivedCall;
use super::pages::find_read_start;
use crate::service::Server;
use listcast_group::{GroupName, Operation, Response, UnreadCount};

impl Server<'_> {
    /// Returns `name` as this shard stores it, unless it is of another shard.
    pub(super) fn find_own_name(&self, name: &GroupName) -> Option<GroupName> {
        let mut name = name.clone();
        name.set_home(self.context.directory.find_home_index(&name));
        self.state.shard.contains_hash(name.get_hash()).then_some(name)
    }

    /// Answers for those groups of the call that belong to this shard.
    pub(super) fn count_unread(&self, ReceivedCall { caller, call, .. }: &ReceivedCall) -> Response {
        let Operation::CountUnread(cursors) = &call.operation else {
            unreachable!("answer_call has matched the operation")
        };
        let counts = cursors.iter().filter_map(|(name, cursor)| {
            let result = self.find_existing_group(&self.find_own_name(name)?).and_then(|group| {
                let joined_after = find_read_start(group, *caller, call)?;
                let cursor = cursor.or_else(|| Some(group.find_recipient(*caller)?.acknowledged.sequence));
                let ranges = group.iter_readable(cursor.unwrap_or(0), joined_after);
                let counts = ranges.map(|range| range.1 - range.0 + 1 - group.iter_deleted(range).count() as u64);
                Ok((counts.sum(), group.last_sequence))
            });
            let (unread_count, last_sequence) = result.unwrap_or_default();
            let error = result.err().map(|refusal| refusal.into_error(name).code);
            Some(UnreadCount { name: name.clone(), unread_count, last_sequence, error })
        });
        Response::UnreadCounts(counts.collect())
    }
}
