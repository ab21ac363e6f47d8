//! The service's only access to the replicated log.

use super::Primary;
use crate::outbox::Environment;
use crate::state::copy::ShardCopy;
use crate::state::entry::Entry;
use listcast_directory::{Assignment, Context};
use listcast_wire::Time;

pub(crate) struct LogHandle<'a> {
    primary: &'a mut Primary,
    last_index: u64,
    uncommitted_bytes: u64,
}

impl<'a> LogHandle<'a> {
    pub fn new(primary: &'a mut Primary, copy: &ShardCopy) -> Self {
        let uncommitted_bytes = copy.log.get_bytes_between(primary.commit_index, u64::MAX);
        Self { primary, last_index: copy.log.get_last_index(), uncommitted_bytes }
    }

    pub fn get_last_index(&self) -> u64 {
        self.last_index
    }

    pub fn get_commit_index(&self) -> u64 {
        self.primary.commit_index
    }

    pub fn get_uncommitted_bytes(&self) -> u64 {
        self.uncommitted_bytes
    }

    pub fn get_assignment(&self) -> &Assignment {
        &self.primary.assignment
    }

    /// Appends `entry` and applies it to `state`. It is replicated lazily unless [`Self::request_commit`] follows.
    pub fn append_entry(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        state: &mut ShardCopy,
        entry: Entry,
    ) {
        self.primary.append_lazy_entry(context, environment, state, entry);
        self.last_index = state.log.get_last_index();
        self.uncommitted_bytes = state.log.get_bytes_between(self.primary.commit_index, u64::MAX);
    }

    pub fn count_awaited_entry(&mut self) {
        self.primary.batch.entry_count += 1;
    }

    /// Makes the next batch replicate all entries.
    pub fn request_commit(&mut self, now: Time) {
        if !self.needs_barrier() {
            self.primary.release_deadline = Some(now);
        }
    }

    /// Returns whether every entry may have reached a follower. An entry that has not serves as a barrier.
    pub fn needs_barrier(&self) -> bool {
        self.last_index == self.primary.released_index
    }
}
