//! The leader's decisions. Nothing here survives a change of term: a new leader rebuilds it from the committed state.
//!
//! Requests queue while an entry is in flight. The next batch is planned from them on a draft of the state, and its
//! answers are withheld until it commits.

mod admission;
mod admission_queue;
mod awaited_peers;
mod blockage;
mod commands;
mod connectivity;
mod decommissions;
mod detector;
mod draft;
mod drains;
mod expiry;
mod exports;
mod grace;
mod group;
mod homes;
mod host_ids;
mod inheritance;
mod load_index;
mod load_tree;
mod moves;
mod penalties;
mod placement;
mod rebalance;
mod removals;
mod repair;
mod reports;
mod roll_call;
mod segments;
mod shard_table;
mod slowness;
mod status;
mod survey;
mod sweep;
mod takeover;
mod tenancy;
mod tolerance;

pub(crate) use group::{can_replace_member, iter_successors};
pub(crate) use status::create_outage_status;

use crate::output::OutputQueue;
use crate::state::{Batch, State, find_peer};
use crate::{ControllerOptions, ControllerOutput};
use admission::Roster;
use admission_queue::AdmissionQueue;
use connectivity::ConnectivityChecks;
use decommissions::DecommissionProgress;
use detector::Detector;
use draft::Draft;
use expiry::Expiries;
use group::GroupPlanner;
use listcast_consensus::{Consensus, FinalId, Generation, MAX_DISK_DELAY, Member, MemberHealth};
use listcast_directory::control::{AdmissionRequest, FromController, OperatorCommand, Sender, ToController};
use listcast_directory::{Change, DeltaError, PeerState, ProposalOutcome, Release, ShardReport};
use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use removals::DeferredCommands;
use roll_call::RollCall;
use shard_table::ShardTable;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use survey::SiteSurvey;
use sweep::SiteSweep;

/// The limit of each request queue. Further requests are dropped, and their senders repeat them.
const MAX_QUEUE_LENGTH: usize = 1 << 16;
/// The limit on the items that one batch takes from each queue, which keeps an entry below 1 MiB.
const MAX_BATCH_ITEM_COUNT: usize = 1024;
/// A delta costs every peer more than a change does. So requests that change peers wait this long after the last ones,
/// unless [`FULL_DELTA_REQUEST_COUNT`] are queued. Failures and shard reports do not wait.
const ROSTER_INTERVAL: Duration = Duration::from_millis(100);
const MIN_ROSTER_INTERVAL_PEER_COUNT: usize = 10_000;
const FULL_DELTA_REQUEST_COUNT: usize = 64;
/// A longer gap between two flushes means that the process was paused, and that its timeouts prove nothing.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(350);
/// The founder's first start has this [`Generation::number`].
const FOUNDING_GENERATION_NUMBER: u64 = 1;

pub(crate) struct Leader {
    /// The generation and the term.
    pub leadership: (Generation, u64),
    peer_id: PeerId,
    may_be_early_image: bool,
    draft: Draft,
    roster: Roster,
    detector: Detector,
    connectivity: ConnectivityChecks,
    shards: ShardTable,
    group: GroupPlanner,
    survey: SiteSurvey,
    sweep: SiteSweep,
    roll_call: RollCall,
    awaited_peers: awaited_peers::AwaitedPeers,
    /// Admissions have their own queue, so that a cold start delays nothing else.
    admissions: AdmissionQueue,
    peer_requests: VecDeque<(Sender, ToController)>,
    shard_reports: VecDeque<(Sender, Endpoint, ShardReport)>,
    status_queries: VecDeque<(Sender, u64)>,
    exports: exports::StateExports,
    commands: VecDeque<(Sender, u64, OperatorCommand)>,
    deferred: DeferredCommands,
    decommissions: DecommissionProgress,
    expiries: Expiries,
    namespace_usage: tenancy::UsageTotals,
    /// The requests for admission that have inherited removals, and the hashes of the lists that have been repeated.
    inheriting_admissions: VecDeque<(Sender, AdmissionRequest)>,
    inherited_hashes: rustc_hash::FxHashSet<u64>,
    /// The highest revision of a predecessor's tenancy that this leader has merged.
    inherited_tenancy_revision: u64,
    /// The same for other successors, by their restored versions.
    sibling_tenancy_revisions: std::collections::BTreeMap<listcast_wire::DirectoryVersion, u64>,
    /// The highest one that it has merged together with its homes.
    inherited_homes_revision: u64,
    /// The processes that are draining for good, as far as they have told this leader.
    draining_peers: BTreeSet<Endpoint>,
    /// The voters that cannot vote, as of this batch. The directory shows one whose disk has failed as up.
    failed_voters: Vec<PeerId>,
    next_roster_time: Time,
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
    pub fn new(
        now: Time,
        leadership: (Generation, u64),
        state: &State,
        options: &ControllerOptions,
        may_be_early_image: bool,
    ) -> Self {
        let shards = ShardTable::new(now, state);
        Self {
            leadership,
            peer_id: options.peer_id,
            may_be_early_image,
            draft: Draft::new(now, state.directory.clone()),
            roster: Roster::new(now, state, &shards),
            detector: Detector::default(),
            connectivity: ConnectivityChecks::default(),
            shards,
            group: GroupPlanner::default(),
            survey: SiteSurvey::default(),
            sweep: SiteSweep::default(),
            roll_call: RollCall::new(&state.directory),
            awaited_peers: Default::default(),
            admissions: AdmissionQueue::default(),
            peer_requests: VecDeque::new(),
            shard_reports: VecDeque::new(),
            status_queries: VecDeque::new(),
            exports: Default::default(),
            commands: VecDeque::new(),
            deferred: DeferredCommands::default(),
            decommissions: DecommissionProgress::default(),
            expiries: Expiries::new(now, state),
            namespace_usage: Default::default(),
            inheriting_admissions: VecDeque::new(),
            inherited_hashes: Default::default(),
            inherited_tenancy_revision: 0,
            sibling_tenancy_revisions: Default::default(),
            inherited_homes_revision: 0,
            draining_peers: BTreeSet::new(),
            failed_voters: Vec::new(),
            next_roster_time: now,
            last_flush_time: now,
            random: SmallRng::seed_from_u64(options.random_seed ^ leadership.1),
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
        self.awaited_peers.record_message(now, sender.peer_id);
        let endpoint = self.draft.find_endpoint(&sender).ok();
        match endpoint {
            Some(endpoint) => self.roll_call.confirm_process(endpoint),
            None => (self.draft.directory.find_live_endpoint(&sender.peer_id).into_iter())
                .for_each(|predecessor| self.roll_call.record_successor(now, predecessor, &self.shards)),
        }
        let answering_peer = endpoint.and_then(|endpoint| match request {
            ToController::Alive { .. } => Some(endpoint),
            ToController::ProbeResult { target, round_trip_time: Some(_), .. } => Some(target),
            _ => None,
        });
        if let Some(suspect) = answering_peer.filter(|&peer| self.detector.is_investigating(peer)) {
            self.check_connectivity(suspect, outputs);
        }
        if let Some(endpoint) = endpoint.filter(|_| matches!(request, ToController::Alive { .. })) {
            self.detector.clear_suspicion(endpoint);
            self.deferred.silent_replicas.remove(&endpoint);
        }
        match (request, endpoint) {
            (ToController::Admit(request), _)
                if request.inherited_removals.is_some() || request.inherited_directory.is_some() =>
            {
                return push_bounded(&mut self.inheriting_admissions, (sender, request));
            }
            (ToController::Admit(mut request), _) => {
                // After a restart of all nodes, no other source has a newer directory, and the predecessor is as silent.
                let predecessor = self.draft.directory.find_live_endpoint(&sender.peer_id);
                request.has_directory |= request.position.is_some()
                    && predecessor.is_some_and(|predecessor| !self.roll_call.is_confirmed(predecessor));
                // This answer reveals no change, so it waits for no commit.
                let Some(message) =
                    self.roster.request_download(&self.draft.directory, &mut self.random, &sender, &request)
                else {
                    return self.admissions.push_request(sender, ToController::Admit(request));
                };
                outputs.push_back(ControllerOutput::ToPeer { to: sender.into(), message });
            }
            (ToController::QueryStatus { token }, _) => return push_bounded(&mut self.status_queries, (sender, token)),
            (ToController::ReadState { token, cursor }, endpoint) => {
                let record = endpoint.and_then(|endpoint| self.draft.directory.get_peer(endpoint.index));
                if record.is_some_and(|record| record.is_storage) {
                    self.exports.handle_request(now, sender, token, cursor, outputs);
                }
            }
            (ToController::Command { token, command }, _) => {
                return push_bounded(&mut self.commands, (sender, token, command));
            }
            (ToController::Shards(reports), Some(endpoint)) => {
                if reports.iter().any(|report| matches!(report, ShardReport::NoProgress { .. })) {
                    self.check_connectivity(endpoint, outputs);
                }
                for report in reports {
                    if let ShardReport::Slow { replica, latency, .. } = report {
                        self.detector.record_delay(now, &self.draft.directory, replica, latency);
                    } else if let ShardReport::SlowPrimary { latency, .. } = report {
                        self.detector.record_delay(now, &self.draft.directory, endpoint, latency);
                    }
                    if let ShardReport::Silent { primary, answer_delay } = report {
                        self.detector.add_suspicion(now, &self.draft.directory, endpoint, primary, answer_delay);
                    } else if let ShardReport::NeededHolders(answer) = report {
                        self.record_needed_holders(endpoint, answer);
                    } else if !push_bounded(&mut self.shard_reports, (sender, endpoint, report)) {
                        return false;
                    }
                }
            }
            (ToController::Suspect { endpoints, answer_delay }, Some(reporter)) => {
                for suspect in endpoints.into_iter().filter(|&suspect| {
                    !self.roll_call.expects_successor(now, suspect, &self.draft.directory, &self.shards)
                }) {
                    self.detector.add_suspicion(now, &self.draft.directory, reporter, suspect, answer_delay);
                }
            }
            (ToController::ProbeResult { probe_id, target, round_trip_time, answer_delay }, Some(witness)) => {
                self.survey.record_probe(&self.draft.directory, witness, target, round_trip_time);
                if round_trip_time.is_some() {
                    self.connectivity.record_answer(witness, target);
                    self.detector.record_answer(now, &self.draft.directory, target, answer_delay);
                } else {
                    self.connectivity.record_silence(&self.draft.directory, probe_id, witness, target, outputs);
                    self.detector.record_silence(now, probe_id, witness, target, answer_delay);
                }
            }
            (ToController::PortStatus { target, is_open }, Some(witness)) => {
                self.detector.record_port_status(&self.draft.directory, witness, target, is_open)
            }
            (
                ToController::PortStatus { .. } | ToController::ProbeResult { .. } | ToController::Suspect { .. },
                None,
            ) => {}
            (request, _) => return push_bounded(&mut self.peer_requests, (sender, request)),
        }
        self.send_probes(now, outputs);
        true
    }

    /// Starts an investigation with the leader itself as the reporter.
    pub fn suspect_peer(&mut self, now: Time, peer_id: &PeerId, outputs: &mut OutputQueue) {
        let directory = &self.draft.directory;
        if let Some((reporter, suspect)) = self.get_local_endpoint().zip(directory.find_live_endpoint(peer_id)) {
            self.detector.add_suspicion(now, directory, reporter, suspect, Duration::ZERO);
            self.send_probes(now, outputs);
        }
    }

    fn check_connectivity(&mut self, primary: Endpoint, outputs: &mut OutputQueue) {
        if let Some(local) = self.get_local_endpoint().filter(|_| !self.detector.is_busy()) {
            self.connectivity.start_check(&self.draft.directory, &self.shards, local, primary, outputs);
        }
    }

    pub fn has_replica(&self, index: PeerIndex) -> bool {
        self.shards.loads.is_named(index)
    }

    /// Returns the time by which absences are measured.
    pub fn get_clock(&self) -> Duration {
        self.expiries.clock
    }

    fn get_local_endpoint(&self) -> Option<Endpoint> {
        find_peer(&self.draft.directory, &self.peer_id).map(|(index, record)| record.get_endpoint(index))
    }

    fn send_probes(&mut self, now: Time, outputs: &mut OutputQueue) {
        let local = self.get_local_endpoint();
        self.detector.send_probes(now, &self.draft.directory, &self.shards, local, &mut self.random, outputs);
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

    /// Starts handing over the leadership if this peer should not keep it. Returns whether it did.
    pub fn transfer_if_unfit(&mut self, now: Time, consensus: &mut Consensus<State>, must_resign: bool) -> bool {
        let directory = &self.draft.directory;
        let is_storage = find_peer(directory, &self.peer_id).is_some_and(|(_, record)| record.is_storage);
        let is_disk_stalled = consensus.get_disk_delay(now) >= MAX_DISK_DELAY;
        if is_storage && !must_resign && !is_disk_stalled && !self.group.is_dismissed(now, self.peer_id) {
            return false;
        }
        let members = consensus.list_members(now);
        let mut choose_successor =
            |state| iter_successors(&members, directory, self.peer_id, state).choose(&mut self.random);
        // A restarted process votes before it is admitted, and its admission needs this disk.
        let successor = choose_successor(PeerState::Up)
            .or_else(|| is_disk_stalled.then(|| choose_successor(PeerState::Down)).flatten());
        successor.is_some_and(|peer_id| consensus.transfer_leadership(now, &peer_id))
    }

    /// Releases the answers of a committed batch, and proposes the next entry if one is due. Returns whether it did.
    pub fn flush(
        &mut self,
        now: Time,
        consensus: &mut Consensus<State>,
        outputs: &mut OutputQueue,
    ) -> Result<bool, DeltaError> {
        self.detect_pause(now);
        self.detector.run_timers(now);
        self.roll_call.send_pings(now, &self.draft.directory, &self.shards, outputs);
        self.send_probes(now, outputs);
        if consensus.is_idle_leader() {
            self.draft.release_messages(outputs);
        }
        let Some(state) = consensus.get_committed_state().filter(|_| consensus.can_propose()) else { return Ok(false) };
        let members = consensus.list_members(now);
        self.draft.begin_batch(now, &state.directory);
        self.expiries.begin_batch(now, state);
        // A status must not promise the fault tolerance of voters that a recovery cannot rely on yet.
        let is_confirmed = consensus.is_configuration_confirmed();
        if is_confirmed {
            self.answer_status_queries(state, &members, outputs);
        }
        let needs_commit = self.exports.answer_first_requests(state, &mut self.draft);
        let batch = self.plan_batch(state, &members, consensus.get_committed_final_id(), is_confirmed)?;
        self.ping_silent_replicas(now, outputs);
        let (directory, loads) = (&self.draft.directory, &self.shards.loads);
        self.survey.send_probes(now, directory, loads, outputs);
        let desired_members = self.group.choose_members(now, directory, loads, &members, self.peer_id);
        let command = (needs_commit || batch != Batch::default()).then(|| batch.encode_command());
        if command.is_none() {
            self.draft.release_messages(outputs);
        }
        Ok(consensus.propose_entry(now, &command.unwrap_or_default(), desired_members))
    }

    fn answer_status_queries(&mut self, state: &State, members: &[Member], outputs: &mut OutputQueue) {
        if self.status_queries.is_empty() {
            return;
        }
        let mut status =
            status::create_leader_status(self.draft.now, state, (&self.shards, &self.roll_call), members, self.peer_id);
        status.diverged_peers = self.roster.diverged_peers.iter().copied().collect();
        self.expiries.complete_status(state, &mut status);
        self.awaited_peers.complete_status(self.draft.now, &state.directory, &mut status, outputs);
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
                self.detector.add_suspicion(now, directory, reporter, suspect, Duration::ZERO);
            }
        }
    }

    /// Plans the peers' changes first, so that the shards are repaired against their result in the same entry.
    fn plan_batch(
        &mut self,
        state: &State,
        members: &[Member],
        final_id: Option<FinalId>,
        is_configuration_confirmed: bool,
    ) -> Result<Batch, DeltaError> {
        let mut voters = Vec::from_iter(members.iter().filter(|member| member.has_vote).map(|voter| voter.peer_id));
        voters.sort_by_key(|&voter| voter != self.peer_id);
        if let Some(final_id) = final_id.filter(|_| state.directory.final_id().is_none()) {
            self.draft.changes.push(Change::SetFinalId { final_id });
            self.draft.apply_changes()?;
        }
        if !state.directory.is_version_5_active() && state.directory.predates_rolling_upgrades() {
            self.draft.changes.push(Change::ActivateVersion { version: Release::CURRENT.protocols.max });
            self.draft.apply_changes()?;
        }
        // An image can only start a generation, and only the founder's marker goes back to the creation of the cluster.
        let is_founder_alone = voters.len() == 1 && final_id.or(state.directory.final_id()).is_none();
        let has_restarted = is_founder_alone || self.leadership.0.number > FOUNDING_GENERATION_NUMBER;
        let is_forming = || state.tables.assignments.values().any(|assignment| assignment.active.is_none());
        if self.may_be_early_image
            && has_restarted
            && !state.directory.is_founder_unproven()
            && (state.tables.assignments.is_empty() || is_forming())
        {
            self.draft.changes.push(Change::MarkFounderUnproven);
            self.draft.apply_changes()?;
        }
        // A removal is checked only against `voters`, so it waits while the previous voters are still needed.
        if is_configuration_confirmed {
            let has_failed = |member: &&Member| !member.is_voting || member.health == MemberHealth::Failed;
            let failed_voters = members.iter().filter(|member| member.has_vote).filter(has_failed);
            self.failed_voters = failed_voters.map(|voter| voter.peer_id).collect();
            self.plan_commands(state, &voters)?;
            self.plan_deferred_revocations(state, &voters)?;
        }
        self.plan_deferred_home(state)?;
        self.plan_inherited_removals(state)?;
        let failures = self.detector.take_failures();
        self.sweep_sites(&failures);
        self.detector.silent_hosts.drain(..).for_each(|host| self.shards.avoid_silent_host(self.draft.now, host));
        let is_roster_due = self.get_roster_deadline().is_some_and(|deadline| deadline <= self.draft.now);
        let local = self.get_local_endpoint();
        let Self { draft, roster, shards, random, expiries, .. } = self;
        if is_roster_due {
            for (sender, request) in take_batch(&mut self.peer_requests).into_iter().chain(self.admissions.take_batch())
            {
                match roster.handle_request(draft, shards, random, (state, &mut expiries.update), sender, request) {
                    Some(request @ ToController::Admit(_)) => _ = self.admissions.push_request(sender, request),
                    Some(request) => self.peer_requests.push_back((sender, request)),
                    None => {}
                }
            }
        }
        if !draft.changes.is_empty() && draft.directory.peer_count() >= MIN_ROSTER_INTERVAL_PEER_COUNT {
            self.next_roster_time = draft.now + ROSTER_INTERVAL;
        }
        failures.into_iter().for_each(|endpoint| roster.mark_down(draft, endpoint));
        roster.remove_long_absent_peers(draft, shards);
        self.plan_expiries(state);
        let Self { draft, roster, shards, .. } = self;
        draft.apply_changes()?;
        roster.finish_batch(draft, shards);

        draft.batch.site_distances = self.survey.take_changes(&state.tables.site_distances);
        shards.update_site_distances(&draft.batch.site_distances);
        for (sender, endpoint, report) in take_batch(&mut self.shard_reports) {
            match report {
                ShardReport::Decommissioned { shard, version } => {
                    self.decommissions.handle_report(draft, state, endpoint, (shard, version));
                }
                ShardReport::AbsentBacklog { shard, byte_count } => {
                    if draft.directory.get_primary_index(shard) == Some(endpoint.index) {
                        self.expiries.record_retained_bytes(shard, byte_count);
                    }
                }
                ShardReport::NamespaceUsage(usage) => self.namespace_usage.handle_report(draft, endpoint, usage),
                report => shards.handle_report(draft, sender, endpoint, report),
            }
        }
        self.connectivity.replace_primaries(draft, shards, local);
        if let Some(ProposalOutcome::Created(_)) = shards.review_proposal(draft) {
            self.survey.measure_again(draft.now);
        }
        shards.follow_home_sites(&draft.directory);
        shards.run_watches(draft);
        shards.repair_shards(draft);
        shards.rebalance_shards(draft);
        let controllers: Vec<_> = voters.iter().filter_map(|voter| draft.directory.find_index(voter)).collect();
        if controllers != draft.directory.controllers() {
            draft.changes.push(Change::SetControllers { controllers });
        }
        draft.batch.host_names.retain(|(index, name)| state.tables.host_names.get(index.0 as usize) != Some(name));
        draft.apply_changes()?;
        shards.finish_batch(draft);
        draft.batch.recently_slow_hosts = Some(shards.recently_slow_hosts.list_hosts())
            .filter(|hosts| *hosts != state.tables.recently_slow_hosts && draft.directory.is_version_5_active());
        self.expiries.finish_batch(draft, state);
        Ok(std::mem::take(&mut draft.batch))
    }

    fn get_roster_deadline(&self) -> Option<Time> {
        match self.admissions.len() + self.peer_requests.len() {
            0 => None,
            FULL_DELTA_REQUEST_COUNT.. => Some(self.last_flush_time),
            _ => Some(self.next_roster_time.max(self.last_flush_time)),
        }
    }

    pub fn poll_timeout(&self, can_propose: bool) -> Option<Time> {
        let has_commands = !self.commands.is_empty() && self.deferred.is_empty();
        let has_requests = has_commands
            || self.exports.has_requests()
            || !(self.shard_reports.is_empty() && self.status_queries.is_empty());
        let planning_deadlines = [
            has_requests.then_some(self.last_flush_time),
            self.shards.poll_timeout(self.last_flush_time),
            self.survey.poll_timeout(),
            self.deferred.poll_timeout(),
            self.expiries.poll_timeout(),
            self.get_roster_deadline(),
        ];
        let planning_deadline = planning_deadlines.into_iter().flatten().min().filter(|_| can_propose);
        planning_deadline.into_iter().chain(self.detector.poll_timeout()).chain(self.roll_call.poll_timeout()).min()
    }
}
