//! Moves the configuration toward the controllers' target without stalling sends, and hands the role over.

use super::follower::{Follower, STALL_TIMEOUT};
use super::{Leader, Primary, REPORT_INTERVAL, Resignation};
use crate::message::{Body, ToBackup};
use crate::outbox::Environment;
use listcast_directory::{Configuration, Context, LogPosition, PeerState, ShardReport};
use listcast_wire::{Endpoint, Lane};
use std::time::Duration;

/// How long the first configuration of an epoch waits for live replicas that are almost ready.
const ACTIVATION_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a resigning primary waits for its log to reach the successor.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(200);
/// A learner joins once it is within this distance of the end of the log.
const MAX_JOIN_LAG_BYTES: u64 = 256 << 10;
/// A target without progress for this long is reported, so that the controllers replace it.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(4);
/// Each such replacement quadruples the timeout, this many times at most. If every candidate is slow, as on overloaded
/// machines, each would otherwise be replaced before its copy is durable.
const MAX_REPLACEMENT_BACKOFF_COUNT: u32 = 2;
/// The controllers replace a primary that has neither activated nor reported a copy for 2 s.
const COPY_REPORT_INTERVAL: Duration = Duration::from_millis(500);
const SLOW_REPORT_INTERVAL: Duration = Duration::from_secs(2);

impl Primary {
    pub(super) fn find_follower(&self, endpoint: Endpoint) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.endpoint == endpoint)
    }

    fn iter_named_replicas(&self) -> impl Iterator<Item = Endpoint> {
        let proposed = self.proposal.iter().flat_map(|proposal| &proposal.members);
        self.assignment.target.iter().chain(self.assignment.get_members()).chain(proposed).copied()
    }

    /// Returns the processes that need the log. Until activation, that includes the restarted members.
    fn get_needed_followers(&self, context: &Context) -> Vec<Endpoint> {
        let find_process = |named: Endpoint| {
            context.directory.get_live_endpoint(named.index).filter(|&live| live == named || !self.is_activated())
        };
        self.iter_named_replicas().filter(|named| named.index != context.local.index).filter_map(find_process).collect()
    }

    pub(super) fn add_followers(&mut self, context: &Context) {
        for endpoint in self.get_needed_followers(context) {
            if self.find_follower(endpoint).is_none() {
                self.round_count += 1;
                self.followers.push(Follower::new(context.now, endpoint, self.round_count));
            }
        }
    }

    pub(super) fn update_followers(&mut self, context: &Context, environment: &mut Environment) {
        let needed = self.get_needed_followers(context);
        let removed: Vec<Follower> =
            self.followers.extract_if(.., |follower| !needed.contains(&follower.endpoint)).collect();
        for follower in removed.iter().filter(|follower| context.directory.is_live(follower.endpoint)) {
            self.release_if_unneeded(environment, follower.endpoint);
            self.replacement_count =
                (self.replacement_count + u32::from(follower.is_stalled)).min(MAX_REPLACEMENT_BACKOFF_COUNT);
        }
        self.add_followers(context);
        self.is_settled = false;
    }

    /// Lets `endpoint` delete its copy if no configuration or target names its peer.
    pub fn release_if_unneeded(&mut self, environment: &mut Environment, endpoint: Endpoint) {
        if self.is_activated() && self.iter_named_replicas().all(|named| named.index != endpoint.index) {
            self.round_count += 1;
            let body = Body::ToBackup { round: self.round_count, message: ToBackup::Release };
            environment.send_to_replica(endpoint, Lane::Control, self.assignment.shard, self.epoch(), body);
        }
    }

    /// Returns whether a draining peer should wait for this primary to hand over.
    pub fn can_hand_over(&self, context: &Context) -> bool {
        let is_candidate = |follower: &Follower| is_up(context, follower.endpoint) && !follower.is_stalled;
        (self.start_index.is_some() || self.resignation.is_some()) && self.followers.iter().any(is_candidate)
    }

    pub(super) fn continue_resignation(&mut self, context: &Context, environment: &mut Environment) {
        let Some(Resignation { successor, deadline }) = self.resignation else { return };
        let successor_index =
            successor.and_then(|successor| self.find_follower(successor)).map(|next| next.durable_index);
        let is_caught_up = self.commit_index == self.released_index && successor_index == Some(self.released_index);
        if context.now < deadline && !is_caught_up {
            return self.schedule_review(deadline);
        }
        let report = ShardReport::Resign { shard: self.assignment.shard, epoch: self.epoch(), successor };
        self.repeat_report(context.now, environment, REPORT_INTERVAL, report);
    }
}

fn is_up(context: &Context, endpoint: Endpoint) -> bool {
    context.directory.is_live(endpoint) && context.directory.get_state(endpoint.index) == Some(PeerState::Up)
}

impl Leader<'_> {
    pub(super) fn advance_reconfiguration(&mut self) {
        let now = self.context.now;
        let stall_deadline = self.primary.local_waiting_since.map(|since| since + STALL_TIMEOUT);
        let is_disk_stalled = stall_deadline.is_some_and(|deadline| deadline <= now);
        if let Some(deadline) = stall_deadline.filter(|_| !is_disk_stalled) {
            self.primary.schedule_review(deadline);
        }
        let must_leave = is_disk_stalled || self.environment.is_draining;
        if self.primary.resignation.is_some() || (self.primary.is_settled && !must_leave) {
            return;
        }
        // While the whole cluster stops, each member that a configuration drops would need a whole copy after the start.
        let is_cluster_stopping = self.environment.is_draining && self.primary.assignment.target.is_empty();
        if self.primary.proposal.is_none() && !is_cluster_stopping {
            self.propose_configuration();
        }
        let (shard, epoch) = (self.primary.assignment.shard, self.primary.epoch());
        if let Some(configuration) = self.primary.proposal.clone() {
            let activation_count = self.primary.assignment.activation_count;
            let report = ShardReport::Activate { shard, epoch, activation_count, configuration };
            self.primary.repeat_report(now, self.environment, REPORT_INTERVAL, report);
        } else if let Some(successor) = self.choose_successor(must_leave) {
            self.primary.resignation =
                Some(Resignation { successor: Some(successor), deadline: now + HANDOVER_TIMEOUT });
            self.primary.next_report_time = now;
            self.append_barrier();
            self.primary.release_deadline = Some(now);
        } else if !self.primary.is_activated() && self.primary.followers.iter().any(Follower::is_copying) {
            self.primary.repeat_report(
                now,
                self.environment,
                COPY_REPORT_INTERVAL,
                ShardReport::Copying { shard, epoch },
            );
        } else if let Some(report) = self.create_target_report() {
            self.primary.repeat_report(now, self.environment, SLOW_REPORT_INTERVAL, report);
        } else {
            let is_member = |follower: &Follower| self.primary.assignment.get_members().contains(&follower.endpoint);
            self.primary.is_settled = self.primary.is_activated()
                && self.primary.assignment.target.first() == Some(&self.context.local)
                && self.primary.followers.len() + 1 == self.primary.assignment.get_members().len()
                && self.primary.followers.iter().all(|follower| is_member(follower) && self.is_ready(follower));
            if self.primary.is_settled {
                self.primary.replacement_count = 0;
            }
        }
    }

    /// Returns whether `follower` has the whole shard, this epoch's first entry, and keeps up.
    fn is_ready(&self, follower: &Follower) -> bool {
        let lag_bytes = self.copy.log.get_bytes_between(follower.durable_index, self.primary.commit_index);
        !follower.is_stalled
            && Some(follower.durable_index) >= self.primary.start_index
            && (lag_bytes <= MAX_JOIN_LAG_BYTES || self.primary.assignment.get_members().contains(&follower.endpoint))
    }

    /// Returns the ready replicas in the order of preference: the targets, then the other members.
    fn iter_ready_followers(&self) -> impl Iterator<Item = Endpoint> {
        let find_follower =
            |named: Endpoint| self.primary.followers.iter().find(|next| next.endpoint.index == named.index);
        let followers = self.primary.iter_named_replicas().filter_map(find_follower);
        followers.filter(|follower| self.is_ready(follower)).map(|follower| follower.endpoint)
    }

    fn choose_members(&self) -> Vec<Endpoint> {
        let Context { directory, local, .. } = *self.context;
        let is_leaving = !self.primary.assignment.target.contains(&local);
        let max_count =
            self.primary.assignment.get_replica_count(directory.settings()).max(if is_leaving { 2 } else { 1 });
        let get_host = |endpoint: Endpoint| directory.get_peer(endpoint.index).map(|record| record.host);
        let mut members = vec![local];
        for endpoint in self.iter_ready_followers() {
            // A single replica promises no second host, and must be able to move within its own.
            let shares_host = directory.settings().replica_count > 1
                && members.iter().any(|&member| get_host(member) == get_host(endpoint));
            if members.len() < max_count && !members.contains(&endpoint) && !shares_host {
                members.push(endpoint);
            }
        }
        members
    }

    fn propose_configuration(&mut self) {
        let members = self.choose_members();
        let primary = &*self.primary;
        let active_members = primary.assignment.get_members();
        let is_unchanged =
            members.len() == active_members.len() && members.iter().all(|next| active_members.contains(next));
        let start_index = members.iter().map(|&member| self.get_durable_index(member)).min();
        if (is_unchanged && primary.is_activated())
            || members.len() < self.context.directory.settings().get_min_replica_count()
            || start_index < primary.start_index
        {
            return;
        }
        let is_awaited = |follower: &Follower| {
            let was_member = active_members.iter().any(|member| member.index == follower.endpoint.index);
            (was_member || active_members.is_empty()) && !self.is_ready(follower)
        };
        let activation_deadline = primary.phase_start + ACTIVATION_TIMEOUT;
        if !primary.is_activated() && self.context.now < activation_deadline && primary.followers.iter().any(is_awaited)
        {
            return self.primary.schedule_review(activation_deadline);
        }
        let start = LogPosition { epoch: primary.epoch(), index: start_index.unwrap_or(0) };
        let configuration = Configuration { members, start, ..Configuration::default() };
        // What is committed must be on a write quorum of the new members before a recovery can rely on them alone.
        if self.get_quorum_index(&configuration) >= primary.commit_index {
            self.primary.proposal = Some(configuration);
            self.primary.next_report_time = self.context.now;
        }
    }

    fn choose_successor(&self, must_leave: bool) -> Option<Endpoint> {
        let target = &self.primary.assignment.target;
        let is_acceptable = |endpoint: &Endpoint| {
            let is_preferred = target.first() == Some(endpoint);
            // The preferred primary may share a host with this one, and then cannot join until this one has left.
            let is_detour = !target.contains(&self.context.local) && target.contains(endpoint) && self.blocks_target();
            (must_leave || is_preferred || is_detour)
                && self.primary.assignment.get_members().contains(endpoint)
                && is_up(self.context, *endpoint)
        };
        self.iter_ready_followers().find(is_acceptable).filter(|_| self.primary.is_activated() || must_leave)
    }

    /// Returns whether the preferred primary is on the local host.
    fn blocks_target(&self) -> bool {
        let get_host = |endpoint: &Endpoint| self.context.directory.get_peer(endpoint.index).map(|record| record.host);
        self.primary.assignment.target.first().and_then(get_host) == get_host(&self.context.local)
    }

    /// Returns the report that asks for a better target, if this one cannot be reached.
    fn create_target_report(&self) -> Option<ShardReport> {
        let assignment = &self.primary.assignment;
        let (shard, epoch) = (assignment.shard, assignment.epoch);
        // A learner that has taken part of a copy is probably writing a checkpoint, and a substitute would start over.
        let get_timeout = |follower: &Follower| {
            REPLACEMENT_TIMEOUT * 4u32.pow(self.primary.replacement_count.max(follower.has_partial_copy().into()))
        };
        let is_stalled = |target: &&Endpoint| {
            let follower = self.primary.find_follower(**target).filter(|follower| follower.is_stalled);
            follower.is_some_and(|follower| {
                follower.has_timed_out || follower.get_waiting_time(self.context.now) >= get_timeout(follower)
            })
        };
        if let Some(&replica) = assignment.target.iter().find(is_stalled) {
            return Some(ShardReport::Stalled { shard, epoch, replica });
        }
        let is_stale = assignment.target.len() < self.context.directory.settings().get_min_replica_count()
            || assignment.target.iter().any(|&target| !is_up(self.context, target));
        is_stale.then(|| ShardReport::Query { shards: vec![shard] })
    }
}
