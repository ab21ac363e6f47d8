//! Loads the memory that a batch of work needs before the work starts, so that its cache misses overlap. One entry alone
//! would wait for four in a row: the table, the group, its members and its messages. See `journal/cpu-per-send.md`.

use super::ShardState;
use super::entry::{CallEntry, Entry};
use super::group::Group;

impl ShardState {
    pub(super) fn prefetch_entries<'a>(&self, entries: impl Iterator<Item = &'a Entry> + Clone) {
        let calls = entries.clone().filter_map(|entry| if let Entry::Call(call) = entry { Some(call) } else { None });
        self.groups.prefetch_values(calls.clone().map(|call| &call.group), Group::prefetch_newest_messages);
        self.history.callers.prefetch_values(calls.map(|CallEntry { caller, .. }| caller), |_| {});
        let progress = entries.flat_map(|entry| if let Entry::Progress(groups) = entry { &groups[..] } else { &[] });
        self.groups.prefetch_values(progress.map(|progress| &progress.group), Group::prefetch_for_trim);
    }
}
