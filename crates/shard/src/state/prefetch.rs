//! Loads the memory that a batch of work needs before the work starts, so that its cache misses overlap. One entry alone
//! would wait for four in a row: the table, the group, its members and its messages. See `journal/cpu-per-send.md`.

use super::entry::{CallEntry, Entry};
use super::group::Group;
use super::{RecordKey, ShardState};

const PREFETCHED_RECORD_COUNT: usize = 16;

impl ShardState {
    pub(super) fn prefetch_entries<'a>(&self, entries: impl Iterator<Item = &'a Entry> + Clone) {
        let calls = entries.clone().filter_map(|entry| if let Entry::Call(call) = entry { Some(call) } else { None });
        self.groups.prefetch_values(calls.clone().map(|call| &call.group), Group::prefetch_newest_messages);
        self.history.callers.prefetch_values(calls.map(|CallEntry { caller, .. }| caller), |_| {});
        let progress = entries.flat_map(|entry| if let Entry::Progress(groups) = entry { &groups[..] } else { &[] });
        self.groups.prefetch_values(progress.map(|progress| &progress.group), Group::prefetch_for_trim);
    }

    /// Loads the groups that are staged next. Must follow each removal of a dirty key.
    pub(super) fn prefetch_dirty_groups(&self) {
        if self.dirty_keys.len().is_multiple_of(PREFETCHED_RECORD_COUNT) {
            let keys = self.dirty_keys.iter().take(PREFETCHED_RECORD_COUNT);
            let names = keys.filter_map(|key| if let RecordKey::Group(name) = key { Some(name) } else { None });
            self.groups.prefetch_values(names, Group::prefetch_for_trim);
        }
    }
}
