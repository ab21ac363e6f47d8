//! Appends entries, replicates them in batches, and releases the outputs that a commit makes true.

use super::follower::Follower;
use super::{Leader, Primary, copy_priority};
use crate::outbox::ShardOutput;
use crate::state::entry::{Entry, get_tick_interval};
use listcast_directory::Configuration;
use listcast_group::GroupName;
use listcast_group::protocol::{Message, ToMember};
use listcast_storage::StorageError;
use listcast_wire::{Endpoint, Lane, Time, encode};
use smallvec::SmallVec;
use std::time::Duration;

/// The longest that an entry which nobody waits for is kept back, to share the datagrams and fsyncs of a later one.
const MAX_LAZY_DELAY: Duration = Duration::from_secs(1);
const MAX_LAZY_BYTES: u64 = 32 << 10;
/// The longest that a batch waits for the commit of the previous one, whose fsyncs it would otherwise queue behind.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(4);
/// A batch of this many awaited entries shares its fsyncs well enough, and waits for nothing.
const FULL_BATCH_ENTRY_COUNT: u32 = 8;
/// Past any of these bounds, members are told to try again.
const MAX_UNCOMMITTED_BYTES: u64 = 4 << 20;
const MAX_HELD_OUTPUT_COUNT: usize = 16_384;
const MAX_HELD_DESTINATION_COUNT: usize = 1 << 20;
/// Past this size of answers that wait for a commit, further fetches are told to try again.
pub(super) const MAX_HELD_MESSAGE_BYTES: usize = 8 << 20;

fn get_fetched_bytes(output: &ShardOutput) -> usize {
    let ShardOutput::ToMember { message: ToMember::Messages { messages, .. }, .. } = output else { return 0 };
    messages.iter().map(Message::get_size).sum()
}

/// The entries since the last release.
#[derive(Default)]
pub(super) struct Batch {
    start_time: Time,
    min_duration: Duration,
    /// Lazy entries do not count.
    entry_count: u32,
}

impl Primary {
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
    /// Appends an entry that need not be replicated soon.
    pub(super) fn append_lazy_entry(&mut self, entry: Entry) {
        let bytes = encode(&entry);
        self.copy.append_entry(&mut self.environment.disk, entry, bytes);
        self.environment.statistics.entry_count += 1;
        let delay = MAX_LAZY_DELAY.min(get_tick_interval(self.context.directory.settings().retention));
        self.primary.release_deadline.get_or_insert(self.context.now + delay);
    }

    /// Appends an entry that the next flush replicates.
    pub(super) fn append_entry(&mut self, entry: Entry) {
        self.append_lazy_entry(entry);
        self.primary.batch.entry_count += 1;
        self.primary.release_deadline = Some(self.context.now);
    }

    /// Ensures that outputs held from now on are released only if this process is still the primary now.
    pub(super) fn append_barrier(&mut self) {
        // No follower can acknowledge an entry before it is released, so an unreleased one serves as well.
        if self.copy.log.get_last_index() == self.primary.released_index {
            self.append_entry(Entry::Barrier);
        }
    }

    /// Sends `output` once the state that it was derived from is committed.
    pub(super) fn hold_output(&mut self, output: ShardOutput, redirected_group: Option<GroupName>) {
        let last_index = self.copy.log.get_last_index();
        if last_index > self.primary.released_index {
            self.primary.release_deadline = Some(self.context.now);
        }
        self.primary.held_message_bytes += get_fetched_bytes(&output);
        self.primary.held_destination_count += output.count_destinations();
        self.primary.held_outputs.push_back((last_index, output, redirected_group));
    }

    /// Holds the answer to a request for `group`.
    pub(super) fn hold_answer(&mut self, to: Endpoint, lane: Lane, group: GroupName, message: ToMember) {
        self.hold_output(ShardOutput::ToMember { to, lane, message }, Some(group));
    }

    pub(super) fn is_backlogged(&self) -> bool {
        self.primary.held_outputs.len() >= MAX_HELD_OUTPUT_COUNT
            || self.primary.held_destination_count >= MAX_HELD_DESTINATION_COUNT
            || self.copy.log.get_bytes_between(self.primary.commit_index, u64::MAX) >= MAX_UNCOMMITTED_BYTES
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
        while let Some((_, output, _)) = primary.held_outputs.pop_front_if(|held| held.0 <= primary.commit_index) {
            primary.held_message_bytes -= get_fetched_bytes(&output);
            primary.held_destination_count -= output.count_destinations();
            self.environment.outputs.push_back(output);
        }
        if primary.held_outputs.is_empty() {
            primary.held_outputs.shrink_to(64);
        }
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
