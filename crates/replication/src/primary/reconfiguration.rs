//! Moves the configuration toward the controllers' target without stalling commits, and hands the role over.

use super::follower::Follower;
use super::{Primary, REPORT_INTERVAL, Resignation};
use crate::StateMachine;
use crate::copy::ShardCopy;
use crate::environment::Environment;
use crate::message::{Body, ToBackup};
use listcast_directory::{Assignment, Configuration, Context, Directory, LogPosition, ShardReport};
use listcast_wire::{Endpoint, Lane};
use std::time::Duration;

/// The first configuration of an epoch waits at least this long for live members that are almost ready, and a resigning
/// primary for its log to reach the successor.
const MIN_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);
/// A learner joins once it is within this distance of the end of the log.
const MAX_JOIN_LAG_BYTES: u64 = 256 << 10;
/// A target without progress for this long is reported, so that the controllers replace it.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(4);
/// Each such replacement quadruples the timeout, this many times at most. If every candidate is slow, as on overloaded
/// machines, each would otherwise be replaced before its snapshot is durable.
const MAX_REPLACEMENT_BACKOFF_COUNT: u32 = 2;
/// The timeout is at least this many local syncs, because an entry waits for up to two on a disk that is just as slow.
const REPLACEMENT_SYNC_COUNT: u32 = 3;
/// The limit on that minimum. One hung sync would otherwise delay the replacements, while the blocked shard syncs no more.
const MAX_SYNC_ALLOWANCE: Duration = Duration::from_secs(12);
const SLOW_REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// A member stops being one when its drain ends.
fn is_storage_peer(directory: &Directory, endpoint: Endpoint) -> bool {
    directory.get_peer(endpoint.index).is_some_and(|record| record.is_storage)
}

impl Primary {
    fn iter_named_replicas(&self) -> impl Iterator<Item = Endpoint> {
        let proposed = self.proposal.iter().flat_map(|proposal| &proposal.members);
        self.assignment.target.iter().chain(self.assignment.get_members()).chain(proposed).copied()
    }

    /// Makes the followers the processes that need the log. Until activation, that includes the restarted members.
    /// Recovery also probes the former members, whose logs an operator may have to fall back on.
    pub(super) fn update_followers(&mut self, environment: &mut Environment) {
        let context = environment.context;
        let former_members = self.assignment.get_former_members().iter().filter(|_| self.start_index.is_none());
        let find_process = |named: Endpoint| {
            context.directory.get_live_endpoint(named.index).filter(|&live| live == named || !self.is_activated())
        };
        let named = self.iter_named_replicas().chain(former_members.copied());
        let needed: Vec<_> =
            named.filter(|named| named.index != context.local.index).filter_map(find_process).collect();
        let removed: Vec<_> = self.followers.extract_if(.., |follower| !needed.contains(&follower.endpoint)).collect();
        for follower in removed.iter().filter(|follower| context.directory.is_live(follower.endpoint)) {
            self.release_if_unneeded(environment, follower.endpoint);
            self.replacement_count =
                (self.replacement_count + u32::from(follower.is_stalled)).min(MAX_REPLACEMENT_BACKOFF_COUNT);
        }
        for endpoint in needed {
            if self.find_follower(endpoint).is_none() {
                self.round_count += 1;
                self.followers.push(Follower::new(context, &self.assignment, endpoint, self.round_count));
            }
        }
        self.is_settled = false;
    }

    /// Lets `endpoint` delete its copy if the assignment does not name its peer, and has a live and complete member.
    pub fn release_if_unneeded(&mut self, environment: &mut Environment, endpoint: Endpoint) {
        let mut named = self.iter_named_replicas().chain(self.assignment.get_former_members().iter().copied());
        if !self.is_activated() || named.any(|named| named.index == endpoint.index) {
            return;
        }
        drop(named);
        if self.assignment.iter_complete_replicas(environment.context.directory).next().is_none() {
            return self
                .unnamed_holders
                .extend((!self.unnamed_holders.contains(&endpoint.index)).then_some(endpoint.index));
        }
        self.round_count += 1;
        let body = Body::ToBackup { epoch: self.assignment.epoch, round: self.round_count, message: ToBackup::Release };
        environment.send_message(endpoint, Lane::Control, self.assignment.shard, body);
    }

    /// Returns whether a stopping peer should wait for this primary to hand over.
    pub fn can_hand_over(&self, environment: &Environment) -> bool {
        self.start_index.is_some()
            && self.followers.iter().any(|next| environment.is_up(next.endpoint) && !next.is_stalled)
    }

    pub(super) fn continue_resignation(&mut self, environment: &mut Environment) {
        let Some(Resignation { successor, is_requested, deadline }) = self.resignation else { return };
        let successor_index = successor.and_then(|next| self.find_follower(next)).map(|next| next.durable_index);
        let is_caught_up = self.batcher.is_release_committed && successor_index == Some(self.batcher.released_index);
        if environment.context.now < deadline && !is_caught_up {
            return self.schedule_review(deadline);
        }
        let report =
            ShardReport::Resign { shard: self.assignment.shard, epoch: self.assignment.epoch, successor, is_requested };
        self.repeat_report(environment, REPORT_INTERVAL, report);
    }

    pub(super) fn advance_reconfiguration<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &mut ShardCopy<M>,
    ) {
        let context = environment.context;
        let stall_deadline = self.get_local_stall_deadline(context.now);
        if let Some(deadline) = stall_deadline.filter(|deadline| context.now < *deadline) {
            self.schedule_review(deadline);
        }
        let must_leave = stall_deadline.is_some_and(|deadline| deadline <= context.now)
            || environment.host.disk_watch.is_stalled
            || self.latency_check.must_resign()
            // Until the controllers have answered the drain, they could not appoint a successor, or would prefer another one.
            || (environment.host.is_stopping && !self.assignment.target.contains(&context.local));
        let is_complete = copy.is_complete(environment);
        self.is_settled &= std::mem::replace(&mut self.is_local_complete, is_complete) == is_complete;
        if self.resignation.is_some() || (self.is_settled && !must_leave) {
            return;
        }
        let ready = self.list_ready_followers(copy);
        // While the whole cluster stops, the configuration stays as large as it is.
        let is_cluster_stopping = environment.host.is_stopping && self.assignment.target.is_empty();
        // The imported rows commit with the first configuration, so it waits for every replica that can have them all.
        let is_comparing = !self.is_activated()
            && !copy.is_import_committed()
            && self.followers.iter().any(|next| next.is_installing() && !next.is_stalled);
        if self.proposal.is_none() && !is_cluster_stopping && !is_comparing {
            self.propose_configuration(context, &ready, copy);
        }
        let Assignment { shard, epoch, activation_count, .. } = self.assignment;
        if let Some(configuration) = self.proposal.clone() {
            let report = ShardReport::Activate { shard, epoch, activation_count, configuration };
            self.repeat_report(environment, REPORT_INTERVAL, report);
        } else if let Some(successor) = self.choose_successor(environment, &ready, must_leave) {
            let deadline = context.now + self.get_answer_timeout(MIN_CATCH_UP_TIMEOUT);
            self.resignation = Some(Resignation { successor: Some(successor), is_requested: !must_leave, deadline });
            self.next_report_time = context.now;
            self.release_entries(environment, copy);
            self.schedule_review(context.now);
        } else if !self.is_activated() && self.followers.iter().any(|next| next.is_installing() && !next.is_stalled) {
            if context.now - self.phase_start >= REPORT_INTERVAL {
                self.repeat_report(environment, REPORT_INTERVAL, ShardReport::Copying { shard, epoch });
            }
        } else if let Some(report) = self.create_target_report(environment) {
            self.repeat_report(environment, SLOW_REPORT_INTERVAL, report);
        } else {
            let members = self.assignment.get_members();
            let is_settled = |next: &Follower| {
                next.is_complete
                    && members.contains(&next.endpoint)
                    && ready.contains(&next.endpoint)
                    && is_storage_peer(context.directory, next.endpoint)
            };
            self.is_settled = self.is_activated()
                && is_complete
                && self.assignment.target.first() == Some(&context.local)
                && self.followers.len() + 1 == members.len()
                && self.assignment.get_incomplete_members().is_empty()
                && self.followers.iter().all(is_settled);
            if self.is_settled {
                self.replacement_count = 0;
            }
        }
    }

    /// Returns the followers that have this epoch's first entry and keep up, in the order of preference: the complete
    /// ones first, and then the targets. So a learner with holes joins at once only if it displaces no complete copy.
    fn list_ready_followers<M>(&self, copy: &ShardCopy<M>) -> Vec<Endpoint> {
        let is_ready = |follower: &&Follower| {
            let lag_bytes = copy.log.get_bytes_between(follower.durable_index, copy.commit_index);
            !follower.is_stalled
                && Some(follower.durable_index) >= self.start_index
                && (lag_bytes <= MAX_JOIN_LAG_BYTES || self.assignment.get_members().contains(&follower.endpoint))
        };
        let find_follower = |named: Endpoint| self.followers.iter().find(|next| next.endpoint.index == named.index);
        let mut followers: Vec<_> = self.iter_named_replicas().filter_map(find_follower).filter(is_ready).collect();
        followers.sort_by_key(|follower| !follower.is_complete);
        followers.into_iter().map(|follower| follower.endpoint).collect()
    }

    fn is_complete(&self, endpoint: Endpoint) -> bool {
        self.find_follower(endpoint).map_or(self.is_local_complete, |follower| follower.is_complete)
    }

    /// Leaves the excluded followers out if the others meet the floor and one of them is complete.
    fn choose_members(&mut self, context: &Context, ready: &[Endpoint]) -> Vec<Endpoint> {
        let others: Vec<_> =
            ready.iter().copied().filter(|next| !self.space.excluded_followers.contains(next)).collect();
        let members = self.choose_healthy_members(context, &others);
        let is_sufficient = members.len() >= context.directory.get_replica_floor()
            && members.iter().any(|&next| self.is_complete(next));
        if is_sufficient { members } else { self.choose_healthy_members(context, ready) }
    }

    /// Leaves the suspended followers out if they would delay the commits, unless only they are complete.
    fn choose_healthy_members(&mut self, context: &Context, ready: &[Endpoint]) -> Vec<Endpoint> {
        let members = self.select_members(context, ready, |_| true);
        if !self.must_exclude_suspended(context, &members) {
            return members;
        }
        let healthy_members = self.select_members(context, ready, |endpoint| !self.is_suspended(endpoint));
        if healthy_members.iter().any(|&member| self.is_complete(member)) { healthy_members } else { members }
    }

    /// Takes the `ready` followers for which `is_eligible` holds, and the others only up to the floor.
    pub(super) fn select_members(
        &self,
        &Context { directory, local, .. }: &Context,
        ready: &[Endpoint],
        is_eligible: impl Fn(Endpoint) -> bool,
    ) -> Vec<Endpoint> {
        let is_leaving = !self.assignment.target.contains(&local);
        let max_count = self.assignment.get_replica_count(directory.settings()).max(if is_leaving { 2 } else { 1 });
        let get_host = |endpoint: Endpoint| directory.get_peer(endpoint.index).map(|record| record.host);
        let mut members = vec![local];
        // A peer whose drain is ending stays only if the floor needs it.
        let min_count = max_count.min(directory.get_replica_floor());
        let storage_peers = ready
            .iter()
            .filter(|&&next| is_storage_peer(directory, next) && is_eligible(next))
            .map(|&endpoint| (endpoint, max_count));
        for (endpoint, max_count) in storage_peers.chain(ready.iter().map(|&endpoint| (endpoint, min_count))) {
            // A single replica promises no second host, and must be able to move within its own.
            let shares_host = directory.settings().replica_count > 1
                && members.iter().any(|&member| get_host(member) == get_host(endpoint));
            if members.len() < max_count && !members.contains(&endpoint) && !shares_host {
                members.push(endpoint);
            }
        }
        members.sort_unstable();
        members
    }

    fn propose_configuration<M: StateMachine>(&mut self, context: &Context, ready: &[Endpoint], copy: &ShardCopy<M>) {
        let members = self.choose_members(context, ready);
        let start_index = members.iter().map(|&member| self.get_durable_index(context, member)).min();
        if members.len() < context.directory.get_replica_floor() || start_index < self.start_index {
            return;
        }
        let incomplete_members = members.iter().copied().filter(|&member| !self.is_complete(member)).collect();
        let start = LogPosition { epoch: self.assignment.epoch, index: start_index.unwrap_or(0) };
        let mut configuration = Configuration { members, start, incomplete_members, ..Configuration::default() };
        let active = self.assignment.active.as_ref();
        active.iter().for_each(|active| configuration.inherit_former_members(active, context.directory));
        // An activation clears an accepted loss, so that a later loss needs the operator's consent again.
        if self.is_activated()
            && !self.assignment.is_loss_accepted()
            && active.is_some_and(|active| active.has_same_replicas(&configuration))
        {
            return;
        }
        let is_awaited = |follower: &Follower| {
            active.is_none_or(|active| active.members.iter().any(|member| member.index == follower.endpoint.index))
                && !ready.contains(&follower.endpoint)
        };
        let activation_deadline = self.phase_start + self.get_answer_timeout(MIN_CATCH_UP_TIMEOUT);
        if !self.is_activated() && context.now < activation_deadline && self.followers.iter().any(is_awaited) {
            return self.schedule_review(activation_deadline);
        }
        // What is committed must be on a write quorum of the new members before a recovery can rely on them alone.
        if self.get_quorum_index(context, &configuration) >= copy.commit_index {
            self.proposal = Some(configuration);
            self.next_report_time = context.now;
        }
    }

    fn choose_successor(&self, environment: &Environment, ready: &[Endpoint], must_leave: bool) -> Option<Endpoint> {
        let (target, Context { directory, local, .. }) = (&self.assignment.target, environment.context);
        let get_host = |endpoint: &Endpoint| directory.get_peer(endpoint.index).map(|record| record.host);
        // The preferred primary may share a host with this one, and then cannot join until this one has left.
        let blocks_target = !target.contains(local) && target.first().and_then(get_host) == get_host(local);
        let is_acceptable = |follower: &&Follower| {
            let is_preferred = target.first() == Some(&follower.endpoint)
                && !self.is_slow(environment.context, follower)
                && follower.disk.is_none_or(|disk| !disk.is_slow)
                && !follower.suspension.is_active();
            let is_chosen = is_preferred || (blocks_target && target.contains(&follower.endpoint));
            (must_leave || (is_chosen && (follower.is_complete || !self.is_local_complete)))
                && self.assignment.get_members().contains(&follower.endpoint)
                && environment.is_up(follower.endpoint)
                && (environment.host.is_stopping || !follower.is_disk_stalled())
        };
        let candidates = ready.iter().filter_map(|&endpoint| self.find_follower(endpoint)).filter(is_acceptable);
        let successor = candidates.min_by_key(|follower| (!follower.is_complete, follower.suspension.is_active()))?;
        (self.is_activated() || must_leave).then_some(successor.endpoint)
    }

    /// Returns the report that asks for a better target, if this one cannot be reached.
    fn create_target_report(&self, environment: &Environment) -> Option<ShardReport> {
        let Assignment { shard, epoch, ref target, .. } = self.assignment;
        let is_stalled = |follower: &&Follower| {
            // A learner that has part of a snapshot is probably writing a checkpoint, and a substitute would start over.
            let timeout = REPLACEMENT_TIMEOUT * 4u32.pow(self.replacement_count.max(follower.is_installing().into()));
            let sync_allowance = REPLACEMENT_SYNC_COUNT * self.get_local_latency(environment.context.now);
            let timeout = timeout.max(sync_allowance.min(MAX_SYNC_ALLOWANCE));
            follower.is_full() || (follower.is_stalled && follower.get_waiting_time(environment.context.now) >= timeout)
        };
        if let Some(follower) = target.iter().filter_map(|&endpoint| self.find_follower(endpoint)).find(is_stalled) {
            return Some(ShardReport::Stalled { shard, epoch, replica: follower.endpoint });
        }
        if let Some(preferred) = target
            .first()
            .and_then(|&first| self.find_follower(first))
            .filter(|next| self.is_slow(environment.context, next))
        {
            return Some(ShardReport::Slow {
                shard,
                epoch,
                replica: preferred.endpoint,
                latency: preferred.latency.smoothed_time(),
            });
        }
        let is_stale = target.len() < environment.context.directory.get_replica_floor()
            || target.iter().any(|&endpoint| !environment.is_up(endpoint));
        is_stale.then(|| ShardReport::Query { shards: vec![shard] })
    }
}
