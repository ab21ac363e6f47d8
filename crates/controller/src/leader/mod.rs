//! The leader's decisions. Nothing here survives a change of term: a new leader rebuilds it from the committed state.
//!
//! Requests queue while an entry is in flight. The next batch is planned from them on a draft of the state, and its
//! answers are withheld until it commits.

mod admission;
mod blockage;
mod commands;
mod detector;
mod draft;
mod grace;
mod group;
mod load_index;
mod load_tree;
mod moves;
mod penalties;
mod placement;
mod rebalance;
mod repair;
mod reports;
mod shard_table;
mod status;
mod survey;
mod sweep;

pub(crate) use group::can_replace_voter;

use crate::consensus::Replica;
use crate::output::OutputQueue;
use crate::state::{Batch, State, StateError, find_peer};
use crate::{ControllerOptions, ControllerOutput};
use admission::Roster;
use commands::DecommissionProgress;
use detector::Detector;
use draft::Draft;
use group::GroupPlanner;
use listcast_directory::ShardReport;
use listcast_directory::control::{FromController, OperatorCommand, Sender, ToController};
use listcast_wire::{DirectoryVersion, Endpoint, PeerId, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use shard_table::ShardTable;
use std::collections::VecDeque;
use std::time::Duration;
use survey::SiteSurvey;
use sweep::SiteSweep;

/// The limit of each request queue. Further requests are dropped, and their senders repeat them.
const MAX_QUEUE_LENGTH: usize = 1 << 16;
/// The limit on the items that one batch takes from each queue, which keeps an entry below 1 MiB.
const MAX_BATCH_ITEM_COUNT: usize = 1024;
/// Up to this cluster size, the leader's neighbors are as typical as those of any other peer.
const MAX_SMALL_PEER_COUNT: usize = 1024;
/// A longer gap between two flushes means that the process was paused, and that its timeouts prove nothing.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(350);

pub(crate) struct Leader {
    pub term: u64,
    peer_id: PeerId,
    draft: Draft,
    roster: Roster,
    detector: Detector,
    shards: ShardTable,
    group: GroupPlanner,
    survey: SiteSurvey,
    sweep: SiteSweep,
    /// Admissions have their own queue, so that a cold start delays nothing else.
    admissions: VecDeque<(Sender, ToController)>,
    peer_requests: VecDeque<(Sender, ToController)>,
    shard_reports: VecDeque<(Sender, Endpoint, ShardReport)>,
    status_queries: VecDeque<(Sender, u64)>,
    commands: VecDeque<(Sender, u64, OperatorCommand)>,
    is_restore_pending: bool,
    /// The directory's restored version when `shards` was built. A restore changes every assignment.
    restored_version: DirectoryVersion,
    decommissions: DecommissionProgress,
    last_flush_time: Time,
    random: SmallRng,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) -> bool {
    let has_capacity = queue.len() < MAX_QUEUE_LENGTH;
    queue.extend(has_capacity.then_some(item));
    has_capacity
}

fn take_batch<T>(queue: &mut VecDeque<T>) -> Vec<T> {
    queue.drain(..queue.len().min(MAX_BATCH_ITEM_COUNT)).collect()
}

impl Leader {
    pub fn new(now: Time, term: u64, state: &State, options: &ControllerOptions) -> Self {
        let shards = ShardTable::new(now, state);
        Self {
            term,
            peer_id: options.peer_id,
            draft: Draft::new(now, state.directory.clone()),
            roster: Roster::new(now, &state.directory, &shards),
            detector: Detector::default(),
            shards,
            group: GroupPlanner::default(),
            survey: SiteSurvey::default(),
            sweep: SiteSweep::default(),
            admissions: VecDeque::new(),
            peer_requests: VecDeque::new(),
            shard_reports: VecDeque::new(),
            status_queries: VecDeque::new(),
            commands: VecDeque::new(),
            is_restore_pending: false,
            restored_version: state.directory.restored_version(),
            decommissions: DecommissionProgress::default(),
            last_flush_time: now,
            random: SmallRng::seed_from_u64(options.random_seed ^ term),
        }
    }

    /// Returns `false` if the request was dropped because its queue is full.
    pub fn handle_request(
        &mut self,
        now: Time,
        sender: Sender,
        request: ToController,
        outputs: &mut OutputQueue,
    ) -> bool {
        self.detect_pause(now);
        let endpoint = self.draft.find_endpoint(&sender).ok();
        if let Some(endpoint) = endpoint.filter(|_| matches!(request, ToController::Alive { .. })) {
            self.detector.clear_suspicion(endpoint);
        }
        match (request, endpoint) {
            (request @ ToController::Admit(_), _) => return push_bounded(&mut self.admissions, (sender, request)),
            (ToController::QueryStatus { token }, _) => return push_bounded(&mut self.status_queries, (sender, token)),
            (ToController::Command { token, command }, _) => {
                return push_bounded(&mut self.commands, (sender, token, command));
            }
            (ToController::Shards(reports), Some(endpoint)) => {
                return reports
                    .into_iter()
                    .all(|report| push_bounded(&mut self.shard_reports, (sender, endpoint, report)));
            }
            (ToController::Suspect { endpoints }, Some(reporter)) => {
                for suspect in endpoints {
                    self.detector.add_suspicion(now, &self.draft.directory, reporter, suspect);
                }
            }
            (ToController::ProbeResult { probe_id, target, round_trip_time, answer_delay }, Some(witness)) => {
                self.survey.record_probe(&self.draft.directory, witness, target, round_trip_time);
                // In a large cluster, some of the leader's many neighbors are always late.
                let is_representative =
                    sender.peer_id != self.peer_id || self.draft.directory.live_peer_count() <= MAX_SMALL_PEER_COUNT;
                let delay = if is_representative { answer_delay } else { Duration::ZERO };
                match round_trip_time {
                    Some(time) => self.detector.record_answer(now, &self.draft.directory, target, time),
                    None => self.detector.record_silence(now, probe_id, witness, target, delay),
                }
            }
            (ToController::ProbeResult { .. } | ToController::Suspect { .. }, None) => {}
            (request, _) => return push_bounded(&mut self.peer_requests, (sender, request)),
        }
        self.send_probes(now, outputs);
        true
    }

    /// Starts an investigation with the leader itself as the reporter.
    pub fn suspect_peer(&mut self, now: Time, peer_id: &PeerId, outputs: &mut OutputQueue) {
        let directory = &self.draft.directory;
        if let Some((reporter, suspect)) = self.get_local_endpoint().zip(directory.find_live_endpoint(peer_id)) {
            self.detector.add_suspicion(now, directory, reporter, suspect);
            self.send_probes(now, outputs);
        }
    }

    fn get_local_endpoint(&self) -> Option<Endpoint> {
        find_peer(&self.draft.directory, &self.peer_id).map(|(index, record)| record.get_endpoint(index))
    }

    fn send_probes(&mut self, now: Time, outputs: &mut OutputQueue) {
        let local = self.get_local_endpoint();
        self.detector.send_probes(now, &self.draft.directory, local, &mut self.random, outputs);
    }

    fn detect_pause(&mut self, now: Time) {
        let previous_time = std::mem::replace(&mut self.last_flush_time, now);
        // A leader without followers has no heartbeat, so a long gap is normal unless it overran a deadline.
        let is_overdue = |deadline: Time| now - deadline.max(previous_time) > PAUSE_THRESHOLD;
        if self.detector.poll_timeout().is_some_and(is_overdue) {
            self.detector.discard_evidence(now);
        }
        if self.shards.get_watch_deadline().is_some_and(is_overdue) {
            self.shards.postpone_watches(now);
        }
    }

    /// Releases the answers of a committed batch, and returns the next batch if it is due.
    pub fn flush(
        &mut self,
        now: Time,
        replica: &mut Replica,
        is_draining: bool,
        outputs: &mut OutputQueue,
    ) -> Result<Option<Batch>, StateError> {
        self.detect_pause(now);
        self.detector.run_timers(now);
        self.send_probes(now, outputs);
        if replica.is_idle_leader() {
            self.draft.release_messages(outputs);
        }
        let successor = group::choose_successor(now, replica, &self.draft.directory, is_draining, &mut self.random);
        if let Some(raft_id) = successor.filter(|_| !replica.is_transferring_leadership()) {
            replica.transfer_leadership(now, raft_id);
        }
        let Some(state) = replica.get_state().filter(|_| can_propose(replica)) else { return Ok(None) };
        self.draft.begin_batch(now, &state.directory);
        self.answer_status_queries(replica, outputs);
        let batch = self.plan_batch(replica, state)?;
        self.survey.send_probes(now, &self.draft.directory, &self.shards.loads, outputs);
        if batch != Batch::default() || replica.needs_entry() {
            return Ok(Some(batch));
        }
        self.draft.release_messages(outputs);
        Ok(None)
    }

    fn answer_status_queries(&mut self, replica: &Replica, outputs: &mut OutputQueue) {
        if self.status_queries.is_empty() {
            return;
        }
        let status = status::create_status(self.draft.now, &self.draft.directory, &self.shards, replica);
        for (sender, token) in take_batch(&mut self.status_queries) {
            let message = FromController::Status { token, status: Box::new(status.clone()) };
            outputs.push_back(ControllerOutput::ToPeer { to: sender.into(), message });
        }
    }

    fn sweep_sites(&mut self, failures: &[Endpoint]) {
        let Draft { now, ref directory, .. } = self.draft;
        for failed in failures.iter().filter_map(|failed| directory.get_live_location(failed.index)) {
            let Some(reporter) = self.get_local_endpoint() else { return };
            for suspect in self.sweep.record_failure(now, &self.shards.loads, failed) {
                self.detector.add_suspicion(now, directory, reporter, suspect);
            }
        }
    }

    /// Plans the peers' changes first, so that the shards are repaired against their result in the same entry.
    fn plan_batch(&mut self, replica: &Replica, state: &State) -> Result<Batch, StateError> {
        if self.plan_restore()? {
            return Ok(std::mem::take(&mut self.draft.batch));
        }
        if self.restored_version != state.directory.restored_version() {
            self.restored_version = state.directory.restored_version();
            self.shards = ShardTable::new(self.draft.now, state);
        }
        let voters = replica.get_members().iter().filter(|member| member.is_voter);
        self.plan_commands(&Vec::from_iter(voters.map(|voter| voter.peer_id)))?;
        let failures = self.detector.take_failures();
        self.sweep_sites(&failures);
        let Self { draft, roster, shards, random, .. } = self;
        for queue in [&mut self.peer_requests, &mut self.admissions] {
            for (sender, request) in take_batch(queue) {
                if let Some(deferred_request) = roster.handle_request(draft, shards, random, sender, request) {
                    queue.push_back((sender, deferred_request));
                }
            }
        }
        failures.into_iter().for_each(|endpoint| roster.mark_down(draft, endpoint));
        roster.remove_expired_peers(draft, shards);
        draft.apply_changes()?;
        roster.finish_batch(draft, shards);

        draft.batch.site_distances = self.survey.take_changes(&state.tables.site_distances);
        shards.update_site_distances(&draft.batch.site_distances);
        for (sender, endpoint, report) in take_batch(&mut self.shard_reports) {
            match report {
                ShardReport::Decommissioned { shard, version } => {
                    self.decommissions.record_report(&draft.directory, shard, version);
                }
                report => shards.handle_report(draft, sender, endpoint, report),
            }
        }
        shards.run_watches(draft);
        shards.repair_shards(draft);
        shards.rebalance_shards(draft);
        self.group.plan_change(draft, replica, state, &shards.loads);
        draft.apply_changes()?;
        shards.finish_batch(draft);
        Ok(std::mem::take(&mut draft.batch))
    }

    pub fn poll_timeout(&self, replica: &Replica) -> Option<Time> {
        let has_requests = !(self.admissions.is_empty()
            && self.peer_requests.is_empty()
            && self.shard_reports.is_empty()
            && self.commands.is_empty()
            && self.status_queries.is_empty());
        let planning_deadlines = [
            has_requests.then_some(self.last_flush_time),
            self.shards.poll_timeout(self.last_flush_time),
            self.survey.poll_timeout(),
        ];
        let planning_deadline = planning_deadlines.into_iter().flatten().min().filter(|_| can_propose(replica));
        planning_deadline.into_iter().chain(self.detector.poll_timeout()).min()
    }
}

fn can_propose(replica: &Replica) -> bool {
    replica.is_idle_leader() && !replica.is_transferring_leadership()
}
