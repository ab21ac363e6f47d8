//! Appends entries, replicates them in batches, and advances the commit index.

use super::follower::Follower;
use super::{Leader, Primary, copy_priority};
use crate::outbox::Environment;
use crate::state::copy::ShardCopy;
use crate::state::entry::{Entry, get_tick_interval};
use listcast_directory::{Configuration, Context};
use listcast_storage::StorageError;
use listcast_wire::{Endpoint, Time, encode};
use smallvec::SmallVec;
use std::time::Duration;

/// The longest that an entry which nobody waits for is kept back, to share the datagrams and fsyncs of a later one.
const MAX_LAZY_DELAY: Duration = Duration::from_secs(1);
const MAX_LAZY_BYTES: u64 = 32 << 10;
/// The longest that a batch waits for the commit of the previous one, whose fsyncs it would otherwise queue behind.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(4);
/// A batch of this many awaited entries shares its fsyncs well enough, and waits for nothing.
const FULL_BATCH_ENTRY_COUNT: u32 = 8;

/// The entries since the last release.
#[derive(Default)]
pub(super) struct Batch {
    start_time: Time,
    min_duration: Duration,
    /// Lazy entries do not count.
    pub entry_count: u32,
}

impl Primary {
    /// Appends an entry that need not be replicated soon.
    pub(super) fn append_lazy_entry(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        copy: &mut ShardCopy,
        entry: Entry,
    ) {
        let bytes = encode(&entry);
        copy.append_entry(&mut environment.disk, entry, bytes);
        environment.statistics.entry_count += 1;
        let delay = MAX_LAZY_DELAY.min(get_tick_interval(context.directory.settings().retention));
        self.release_deadline.get_or_insert(context.now + delay);
    }

    /// Returns whether no replica is joining, leaving or taking over.
    pub(super) fn is_steady(&self) -> bool {
        self.is_settled && self.resignation.is_none()
    }

    pub(super) fn get_release_time(&self) -> Option<Time> {
        let deadline = self.release_deadline?;
        if self.is_throttled() {
            return Some(deadline.max(self.batch.start_time + copy_priority::THROTTLED_INTERVAL));
        }
        if !self.is_steady() || self.batch.entry_count >= FULL_BATCH_ENTRY_COUNT {
            return Some(deadline);
        }
        let commit_delay = if self.commit_index < self.released_index { MAX_BATCH_DELAY } else { Duration::ZERO };
        Some(deadline.max(self.batch.start_time + self.batch.min_duration.max(commit_delay)))
    }
}

impl Leader<'_> {
    /// Appends an entry that the next flush replicates.
    pub(super) fn append_entry(&mut self, entry: Entry) {
        self.primary.append_lazy_entry(self.context, self.environment, self.copy, entry);
        self.primary.batch.entry_count += 1;
        self.primary.release_deadline = Some(self.context.now);
    }

    pub(super) fn append_barrier(&mut self) {
        if self.copy.log.get_last_index() == self.primary.released_index {
            self.append_entry(Entry::Barrier);
        }
    }

    pub(super) fn replicate_entries(&mut self) -> Result<(), StorageError> {
        self.advance_commit();
        self.update_copy_priority();
        let unreleased_bytes = self.copy.log.get_bytes_between(self.primary.released_index, u64::MAX);
        let is_batch_large = unreleased_bytes >= MAX_LAZY_BYTES && !self.primary.is_throttled();
        if self.primary.get_release_time().is_some_and(|time| time <= self.context.now || is_batch_large) {
            self.release_entries();
            // Another shard's sync may have made the entries durable already.
            self.advance_commit();
        }
        self.update_spares();
        let Self { primary, copy, context, environment } = self;
        let needed_indexes = primary.followers.iter().map(|follower| match follower.get_needed_index() {
            Some(index) => index,
            None if follower.is_stalled || follower.is_queued() => u64::MAX,
            None => 0,
        });
        let trim_index = needed_indexes.fold(primary.commit_index, u64::min);
        copy.log.trim_through(trim_index);
        // Copies share the uplink. In sequence, the first one protects a large backlog several times sooner.
        let is_sequential = primary.assignment.has_extra_replica(context.directory.settings());
        let mut is_copy_running = is_sequential && primary.followers.iter().any(Follower::is_copying);
        let mut is_state_sent = false;
        for (rank, follower) in primary.followers.iter_mut().enumerate() {
            let was_fit = (follower.is_stalled, follower.durable_index > 0);
            follower.advance_mode(context.now, environment, copy, &mut primary.round_count, !is_copy_running);
            is_copy_running |= is_sequential && follower.is_copying();
            follower.send_probe(context.now, environment, &primary.assignment);
            let released_index = primary.spares.get_released_index(rank, follower).unwrap_or(primary.released_index);
            let (indexes, has_priority) = ((released_index, trim_index), primary.copy_priority.has_priority());
            follower.send_log(context.now, environment, &primary.assignment, copy, indexes, has_priority)?;
            primary.is_settled &= was_fit == (follower.is_stalled, follower.durable_index > 0);
            is_state_sent |= follower.get_needed_index() > Some(primary.released_index);
        }
        // A transfer's state includes the unreleased entries, which then cannot serve as a barrier.
        if is_state_sent {
            self.release_entries();
        }
        Ok(())
    }

    fn release_entries(&mut self) {
        let primary = &mut *self.primary;
        primary.release_deadline = None;
        primary.batch =
            Batch { start_time: self.context.now, min_duration: self.environment.commit_interval, entry_count: 0 };
        primary.released_index = self.copy.log.get_last_index();
        primary.local_waiting_since.get_or_insert(self.context.now);
        self.environment.disk.needs_sync = true;
    }

    fn advance_commit(&mut self) {
        let primary = &mut *self.primary;
        let durable_index = self.copy.poll_durable_index(&self.environment.disk).min(primary.released_index);
        if durable_index >= primary.released_index {
            primary.local_waiting_since = None;
        } else if durable_index > primary.local_durable_index {
            primary.local_waiting_since = Some(self.context.now);
        }
        primary.local_durable_index = durable_index;
        if !self.primary.is_activated() {
            return;
        }
        let configurations = self.primary.assignment.active.iter().chain(&self.primary.proposal);
        let quorum_index = configurations.map(|configuration| self.get_quorum_index(configuration)).min();
        let primary = &mut *self.primary;
        primary.commit_index = primary.commit_index.max(quorum_index.unwrap_or(0));
    }

    pub(super) fn get_durable_index(&self, endpoint: Endpoint) -> u64 {
        if endpoint == self.context.local {
            return self.primary.local_durable_index;
        }
        self.primary.find_follower(endpoint).map_or(0, |follower| follower.durable_index)
    }

    /// Returns the highest index that is durable on a write quorum of `configuration`.
    pub(super) fn get_quorum_index(&self, configuration: &Configuration) -> u64 {
        let members = &configuration.members;
        let mut indexes: SmallVec<[u64; 8]> = members.iter().map(|&member| self.get_durable_index(member)).collect();
        indexes.sort_unstable();
        let write_quorum = self.context.directory.settings().get_write_quorum(members.len());
        indexes.get(members.len().saturating_sub(write_quorum)).copied().unwrap_or(0)
    }
}
