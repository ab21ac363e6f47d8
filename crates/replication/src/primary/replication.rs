//! Sends the log and snapshots to the followers, and advances the commit index.

use super::follower::Follower;
use super::{Primary, is_surplus};
use crate::copy::ShardCopy;
use crate::environment::Environment;
use crate::message::RequiredSpace;
use crate::{Event, StateMachine};
use listcast_directory::{Configuration, Context, PeerState};
use listcast_wire::Endpoint;
use listcast_wire::timing::Stage;
use smallvec::SmallVec;
use std::time::Duration;

/// Entries of this size share their datagrams and syncs well enough, and wait for nothing.
const FULL_RELEASE_BYTES: u64 = 48 << 10;
/// The followers learn of the last commit after this time without entries.
const COMMIT_NOTICE_DELAY: Duration = Duration::from_millis(500);
/// The same while a follower's disk is scarce. Each of its compactions waits for the commit of the entries that it has.
const SCARCE_COMMIT_NOTICE_DELAY: Duration = Duration::from_millis(20);
/// A replica that is absent or stalled can catch up from the log while it lacks this fraction of a full tail.
const ABSENT_TAIL_DIVISOR: u64 = 8;

impl Primary {
    pub(super) fn replicate_entries<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &mut ShardCopy<M>,
    ) {
        let now = environment.context.now;
        self.advance_commit(environment, copy);
        let is_full = || copy.get_bytes_after(self.batcher.released_index) >= FULL_RELEASE_BYTES;
        let is_due = self.batcher.get_release_time().is_some_and(|time| time <= now || is_full());
        let is_idle = is_due && copy.commit_index == copy.get_last_index();
        if is_due {
            self.release_entries(environment, copy);
        }
        self.update_spares(environment.context, copy);
        self.review_space(environment, copy);
        let trim_index = self.get_trim_index(environment, copy);
        let extra_bytes = self.followers.iter().map(|follower| follower.extra_tail_bytes).max().unwrap_or(0);
        copy.trim_log(trim_index, environment.host.max_tail_bytes + extra_bytes);
        let required_space = self.admit_new_copy(environment, copy);
        let holders = self.followers.iter().any(|next| next.needs_holders(now)).then(|| self.list_holders());
        self.mark_required_followers(environment);
        for (rank, follower) in self.followers.iter_mut().enumerate() {
            let fitness = follower.get_fitness();
            follower.advance_mode(environment, copy, &mut self.round_count, required_space);
            follower.send_probe(environment, None);
            follower.send_snapshot(environment, copy, self.are_snapshots_withheld);
            let released_index = self.spares.get_released_index(rank).unwrap_or(self.batcher.released_index);
            follower.send_log(environment, copy, released_index, trim_index);
            if let Some(holders) = &holders {
                let is_surplus = is_surplus(environment.context.directory, &self.assignment, follower.endpoint);
                follower.send_holders(environment, if is_surplus { &[] } else { holders });
            }
            if is_idle {
                follower.send_commit(environment, copy.commit_index, trim_index);
            }
            self.is_settled &= fitness == follower.get_fitness();
        }
        if let Some(staged_keys) = copy.staged_keys.take() {
            let mut snapshot_index = None;
            let exported_snapshots = self.exports.iter_mut().filter_map(|session| session.get_snapshot_mut());
            for snapshot in self.followers.iter_mut().filter_map(Follower::get_snapshot_mut).chain(exported_snapshots) {
                snapshot.queue_staged_keys(&staged_keys, true);
                (snapshot_index, copy.staged_keys) = (snapshot_index.max(snapshot.index), Some(Vec::new()));
            }
            // A snapshot includes the unreleased entries, which then cannot serve as a barrier.
            if snapshot_index > Some(self.batcher.released_index) {
                self.release_entries(environment, copy);
            }
        }
    }

    /// Finds the late followers that the replica floor needs.
    fn mark_required_followers(&mut self, environment: &Environment) {
        let Context { now, directory, local, .. } = *environment.context;
        let is_available = |follower: &Follower| !follower.is_stalled && environment.is_up(follower.endpoint);
        let has_late_follower = self.followers.iter().any(|next| next.is_late(now)) && directory.is_version_6_active();
        let available_count = has_late_follower.then(|| {
            self.followers.iter().filter(|next| is_available(next)).count() + usize::from(environment.is_up(local))
        });
        for follower in &mut self.followers {
            let other_count = available_count.map(|count| count - usize::from(is_available(follower)));
            follower.is_required =
                follower.is_late(now) && other_count.is_some_and(|count| count < directory.get_replica_floor());
        }
    }

    pub(super) fn release_entries<M: StateMachine>(&mut self, environment: &mut Environment, copy: &mut ShardCopy<M>) {
        environment.host.round_trips.released_bytes += copy.get_bytes_after(self.batcher.released_index);
        copy.seal_batch(environment.storage);
        environment.host.needs_sync |= copy.get_last_index() > self.batcher.released_index;
        self.batcher.has_home_site = environment.context.directory.homes().find_site(self.assignment.shard).is_some();
        self.batcher.record_release(
            environment.context.now,
            copy.get_last_index(),
            environment.host.min_batch_interval,
        );
        // Another shard's sync may have made the entries durable already.
        self.advance_commit(environment, copy);
    }

    /// Returns the index up to which no replica needs the log.
    fn get_trim_index<M>(&self, environment: &Environment, copy: &ShardCopy<M>) -> u64 {
        let get_absent_index = || copy.log.find_suffix_start(environment.host.max_tail_bytes / ABSENT_TAIL_DIVISOR);
        let is_holder_absent = self.assignment.active.as_ref().is_some_and(|active| {
            let is_present =
                |member: &Endpoint| *member == environment.context.local || self.find_follower(*member).is_some();
            !active.former_members.is_empty() || !(self.is_settled || active.members.iter().all(is_present))
        });
        let needed_indexes = self.followers.iter().map(|follower| match follower.get_needed_index() {
            index if follower.is_stalled => index.max(get_absent_index()),
            index => index,
        });
        needed_indexes.chain(is_holder_absent.then(get_absent_index)).fold(copy.commit_index, u64::min)
    }

    /// Returns the space that a follower without a copy must have, or `None` if no such copy may start now.
    fn admit_new_copy<M: StateMachine>(
        &mut self,
        environment: &Environment,
        copy: &ShardCopy<M>,
    ) -> Option<RequiredSpace> {
        let context = environment.context;
        self.followers.iter().find(|follower| follower.is_empty())?;
        let stored_bytes = *self.stored_bytes.get_or_insert_with(|| copy.state.estimate_stored_bytes());
        let Some(active) = &self.assignment.active else { return Some(RequiredSpace::default()) };
        let directory = context.directory;
        // Below the floor nothing commits, so nothing could free space either. Filling holes stops at a full disk.
        let copy_count = 1 + self.followers.iter().filter(|next| !next.is_empty() && !next.is_stalled).count();
        let bytes = if copy_count < directory.get_replica_floor() { 0 } else { stored_bytes };
        let is_drain =
            active.members.iter().any(|member| directory.get_state(member.index) == Some(PeerState::Draining));
        let is_move = !is_drain && copy_count >= directory.get_replica_target();
        let margin_bytes = if is_drain {
            0
        } else if is_move {
            // The receiver of a move would otherwise soon pass the copy on.
            u64::MAX
        } else if directory.settings().get_write_quorum(copy_count + 1) > copy_count {
            // Every commit would need the receiver, so a full one would stop the sends.
            self.space.get_present(environment.storage.get_space()).get_free_bytes() / 2
        } else {
            0
        };
        let source_free_bytes = self.find_scarce_source_bytes(environment).filter(|_| is_move);
        Some(RequiredSpace { bytes, margin_bytes, source_free_bytes })
    }

    /// Returns the least free space of a scarce member that is not in the target.
    fn find_scarce_source_bytes(&self, environment: &Environment) -> Option<u64> {
        let find_space = |&member: &Endpoint| match self.find_follower(member) {
            Some(follower) => follower.disk.map(|disk| disk.space),
            None => (member == environment.context.local).then(|| environment.storage.get_space()),
        };
        let sources = self.assignment.get_members().iter().filter(|member| !self.assignment.target.contains(member));
        sources.filter_map(find_space).filter(|space| space.is_scarce()).map(|space| space.get_free_bytes()).min()
    }

    fn advance_commit<M: StateMachine>(&mut self, environment: &mut Environment, copy: &mut ShardCopy<M>) {
        let context = environment.context;
        let durable_index = copy.poll_durable_index(environment).min(self.batcher.released_index);
        if let Some(since) = self.local_waiting_since.filter(|_| durable_index > self.local_durable_index) {
            self.latency_check.sync_latency = context.now - since;
        }
        if durable_index == self.batcher.released_index {
            self.local_waiting_since = None;
        } else if durable_index > self.local_durable_index || self.local_waiting_since.is_none() {
            self.local_waiting_since = Some(context.now);
        }
        self.local_durable_index = durable_index;
        self.batcher.record_stage(Stage::Synced, durable_index);
        if self.is_activated() && copy.commit_index < self.batcher.released_index {
            let configurations = self.assignment.active.iter().chain(&self.proposal);
            let quorum_index = configurations.map(|configuration| self.get_quorum_index(context, configuration)).min();
            if let Some(index) = quorum_index.filter(|index| *index > copy.commit_index) {
                assert!(index <= self.batcher.released_index, "an unreleased entry cannot be on a quorum");
                copy.advance_commit(index);
                self.batcher.record_stage(Stage::Committed, index);
                environment.host.events.push_back(Event::Committed(copy.shard, index));
                let is_scarce = self.followers.iter().any(|next| next.disk.is_some_and(|disk| disk.space.is_scarce()));
                let delay = if is_scarce { SCARCE_COMMIT_NOTICE_DELAY } else { COMMIT_NOTICE_DELAY };
                self.batcher.request_release(context.now + delay);
            }
        }
        self.batcher.is_release_committed = copy.commit_index >= self.batcher.released_index;
    }

    pub(super) fn get_durable_index(&self, context: &Context, endpoint: Endpoint) -> u64 {
        if endpoint == context.local {
            return self.local_durable_index;
        }
        self.find_follower(endpoint).map_or(0, |follower| follower.durable_index)
    }

    /// Returns the highest index that is durable on a write quorum of `configuration`, and whose loss in the rollback of
    /// one disk a recovery would notice: a second log has it, or the controllers have it as the configuration's start.
    pub(super) fn get_quorum_index(&self, context: &Context, configuration: &Configuration) -> u64 {
        let members = &configuration.members;
        let mut indexes: SmallVec<[u64; 8]> =
            members.iter().map(|&member| self.get_durable_index(context, member)).collect();
        indexes.sort_unstable();
        let write_quorum = context.directory.settings().get_write_quorum(members.len());
        if write_quorum == 1 && context.directory.controllers().len() > 1 {
            return configuration.start.index.max(indexes.iter().nth_back(1).copied().unwrap_or(0));
        }
        indexes.get(members.len().saturating_sub(write_quorum)).copied().unwrap_or(0)
    }
}
