//! The controller role of one peer: dormant, a member of the Raft group, or its leader.

use crate::leader::{Leader, can_replace_member, create_outage_status, iter_successors};
use crate::output::OutputQueue;
use crate::state::{State, Tables};
use crate::{ConsensusMessage, ControllerOutput};
use documented::DocumentedFields;
use listcast_consensus::{Consensus, ConsensusOptions, LocalView, Origin, Output, RecoveryMode};
use listcast_directory::control::{
    AdmissionRequest, CommandError, FromController, OperatorCommand, Refusal, Sender, ToController,
};
use listcast_directory::{ClusterSettings, Directory, FinalId, PeerState, RecentDeltas, Removal};
use listcast_storage::{Storage, StorageError};
use listcast_wire::{PeerId, Time};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

const WITNESS_COUNT: usize = 8;
/// The limit on requests kept for a leadership that is about to begin. Further ones are redirected.
const MAX_EARLY_REQUEST_COUNT: usize = 1024;
/// The time after which a draining controller stops waiting for its replacement.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

/// The identity of the local process.
#[derive(Clone, Debug)]
pub struct ControllerOptions {
    /// The peer's ID.
    pub peer_id: PeerId,
    /// The exchange key of this process, which no other process may share.
    pub exchange_key: [u8; 32],
    /// The advertised address.
    pub address: SocketAddr,
    /// The given and the remembered addresses of other peers.
    pub seeds: Vec<SocketAddr>,
    /// The cluster that the data directory belongs to, if it has joined one.
    pub expected_cluster_id: Option<[u8; 16]>,
    /// The final ID of the successor cluster that the secret names, if it names one.
    pub successor_id: Option<FinalId>,
    /// The source of Raft IDs and of jitter, so no two processes may have the same one.
    pub random_seed: u64,
}

/// Counters since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, DocumentedFields)]
pub struct ControllerStatistics {
    /// The requests received from peers.
    pub request_count: u64,
    /// The requests dropped because the leader's queue was full.
    pub dropped_request_count: u64,
    /// The messages received from other controllers.
    pub consensus_message_count: u64,
    /// The Raft entries proposed.
    pub proposal_count: u64,
    /// The terms in which this process was the leader.
    pub leadership_count: u64,
}

/// Writes the initial state of a cluster whose only controller is `founder` to an empty `storage`. The cluster exists
/// once the checkpoint that this starts has completed.
pub fn create_cluster(storage: &mut dyn Storage, founder: PeerId, cluster_id: [u8; 16], settings: ClusterSettings) {
    create_cluster_from(storage, founder, Directory::new(cluster_id, settings));
}

/// Like [`create_cluster`], with version 0 of its directory.
pub fn create_cluster_from(storage: &mut dyn Storage, founder: PeerId, directory: Directory) {
    let tables = Tables { storage_peers: directory.is_version_6_active().then(Default::default), ..Tables::default() };
    listcast_consensus::create_group(storage, founder, State { directory, tables }, None);
}

/// The controller role of one peer. Call [`Controller::flush`] after each batch of inputs, then drain
/// [`Controller::poll_output`].
pub struct Controller {
    /// Whether the disk may have been rolled back since the cluster was created. Set it before the first input.
    pub may_be_early_image: bool,
    options: ControllerOptions,
    consensus: Consensus<State>,
    leader: Option<Box<Leader>>,
    early_requests: Vec<(Sender, ToController)>,
    /// Peers without storage. They are in no backup, so they show if the controllers have been restored from one.
    witness_addresses: Vec<SocketAddr>,
    drain_deadline: Option<Time>,
    is_isolated: bool,
    last_flush_time: Time,
    flushed_durable_count: u64,
    outputs: OutputQueue,
    statistics: ControllerStatistics,
}

fn get_origin(sender: &Sender) -> Origin {
    Origin { peer_id: sender.peer_id, process_key: sender.exchange_key, address: sender.address }
}

impl Controller {
    /// Resumes from `storage`. A damaged storage counts as an empty one, and data of an unknown format is an error.
    pub fn open(now: Time, mut options: ControllerOptions, storage: Box<dyn Storage>) -> Result<Self, StorageError> {
        let ControllerOptions { peer_id, address, successor_id, random_seed, .. } = options;
        let consensus = Consensus::open(
            ConsensusOptions { peer_id, address, seeds: Vec::new(), successor_id, random_seed },
            storage,
        )?;
        let directory = consensus.get_stored_state().map(|state: &State| &state.directory);
        options.expected_cluster_id = directory.map(Directory::cluster_id).or(options.expected_cluster_id);
        let peers = directory.into_iter().flat_map(Directory::iter_peers).map(|(_, record)| record);
        let witnesses = peers.filter(|record| record.is_live() && !record.is_storage).take(WITNESS_COUNT);
        let seeds = std::mem::take(&mut options.seeds);
        let mut controller = Self {
            may_be_early_image: false,
            options,
            witness_addresses: witnesses.map(|record| record.address).collect(),
            consensus,
            leader: None,
            early_requests: Vec::new(),
            drain_deadline: None,
            is_isolated: false,
            flushed_durable_count: 0,
            last_flush_time: now,
            outputs: OutputQueue::new(),
            statistics: ControllerStatistics::default(),
        };
        controller.set_seeds(seeds);
        controller.update_view(None);
        Ok(controller)
    }

    /// Sets whether other peers cannot reach this one at its advertised address, in which case it does not lead.
    pub fn set_isolated(&mut self, is_isolated: bool) {
        self.is_isolated = is_isolated;
    }

    fn update_view(&mut self, directory: Option<&Directory>) {
        let list_addresses = |directory: &Directory| {
            directory.controllers().iter().filter_map(|&index| Some(directory.get_peer(index)?.address)).collect()
        };
        self.consensus.set_view(LocalView {
            cluster_id: self.options.expected_cluster_id.or(directory.map(Directory::cluster_id)),
            final_id: directory.and_then(Directory::final_id),
            version: directory.map_or(0, Directory::version),
            peer_count: directory.map_or(0, Directory::live_peer_count),
            member_addresses: directory.map(list_addresses).unwrap_or_default(),
        });
    }

    /// Handles a peer's request. `directory` is the local peer's own copy.
    pub fn handle_request(&mut self, now: Time, directory: Option<&Directory>, sender: Sender, request: ToController) {
        self.statistics.request_count += 1;
        if let ToController::Admit(admission) = &request {
            self.observe_admission(now, &sender, admission);
        }
        self.discard_stale_leader();
        if self.leader.is_some() {
            return self.pass_to_leader(now, sender, request);
        }
        let has_capacity = self.early_requests.len() < MAX_EARLY_REQUEST_COUNT;
        if self.consensus.is_leader() && has_capacity {
            return self.early_requests.push((sender, request));
        }
        self.update_view(directory);
        let message =
            self.answer_in_outage(now, &request).unwrap_or_else(|| self.create_redirect(now, directory, &request));
        self.outputs.push_back(ControllerOutput::ToPeer { to: sender.into(), message });
        // After a restart of the whole cluster, the peers' next requests may be seconds away.
        if matches!(request, ToController::Admit(_)) && self.is_leaderless() && has_capacity {
            self.early_requests.retain(|(other, _)| other.peer_id != sender.peer_id);
            self.early_requests.push((sender, request));
        }
    }

    fn is_leaderless(&self) -> bool {
        self.consensus.has_log() && self.consensus.get_leader_address().is_none()
    }

    fn observe_admission(&mut self, now: Time, sender: &Sender, admission: &AdmissionRequest) {
        self.consensus.observe_origin(now, get_origin(sender));
        let cluster_id = self.consensus.get_stored_state().map(|state| state.directory.cluster_id());
        if let Some(position) =
            admission.position.filter(|_| cluster_id.is_some() && admission.expected_cluster_id == cluster_id)
        {
            self.consensus.observe_published_state(Some(position.final_id), position.version);
        }
    }

    fn pass_to_leader(&mut self, now: Time, sender: Sender, request: ToController) {
        // A sole voter that does not know a storage peer of its cluster is an old image, and would overwrite its data.
        if let ToController::Admit(AdmissionRequest { is_storage: true, expected_cluster_id: Some(cluster_id), .. }) =
            request
            && let Some(State { directory, .. }) = self.consensus.get_committed_state()
            && directory.final_id().or(self.consensus.get_committed_final_id()).is_none()
            && directory.cluster_id() == cluster_id
            && directory.find_index(&sender.peer_id).is_none()
            && !directory.is_revoked(&sender.peer_id)
            && sender.peer_id != self.options.peer_id
        {
            let message = FromController::Refused(sender.peer_id, Refusal::Diverged);
            self.outputs.push_back(ControllerOutput::ToPeer { to: sender.into(), message });
        } else if let ToController::QueryHostNames { token, ref peer_ids } = request {
            let names = self.consensus.get_committed_state().map(|state| state.list_host_names(peer_ids));
            let message = FromController::HostNames { token, names: names.unwrap_or_default() };
            self.outputs.push_back(ControllerOutput::ToPeer { to: sender.into(), message });
        } else if let ToController::QueryAbsentPeers { token, after } = request {
            let Some((state, leader)) = self.consensus.get_committed_state().zip(self.leader.as_ref()) else { return };
            let message =
                FromController::AbsentPeers { token, peers: state.list_absent_peers(after, leader.get_clock()) };
            self.outputs.push_back(ControllerOutput::ToPeer { to: sender.into(), message });
        } else if let Some(leader) = &mut self.leader {
            let is_accepted = leader.handle_request(now, sender, request, &mut self.outputs);
            self.statistics.dropped_request_count += u64::from(!is_accepted);
        }
    }

    /// While there is no leader, the controller with the best log answers operators.
    fn answer_in_outage(&mut self, now: Time, request: &ToController) -> Option<FromController> {
        match *request {
            ToController::QueryStatus { token } => {
                let (outage, state) = (self.consensus.get_outage(now)?, self.consensus.get_stored_state()?);
                let status = Box::new(create_outage_status(now, state, &outage, self.options.exchange_key));
                Some(FromController::Status { token, status })
            }
            ToController::Command {
                token,
                command: command @ OperatorCommand::RecoverControllers { accepts_data_loss, version, wall_time },
            } => {
                self.consensus.get_outage(now)?;
                let mode = if accepts_data_loss { RecoveryMode::AcceptDataLoss } else { RecoveryMode::TrustDisks };
                let is_current = self.consensus.get_stored_state()?.directory.version() == version;
                let has_started = is_current && self.consensus.start_recovery(now, mode, wall_time);
                let result = has_started.then_some(()).ok_or(CommandError::Conflict);
                Some(FromController::CommandResult { token, command, result })
            }
            _ => None,
        }
    }

    fn create_redirect(&self, now: Time, directory: Option<&Directory>, request: &ToController) -> FromController {
        let is_from_operator = matches!(request, ToController::QueryStatus { .. } | ToController::Command { .. });
        let find_coordinator = || is_from_operator.then(|| self.consensus.find_coordinator_address(now)).flatten();
        let find_listed_leader = || {
            let directory = directory.filter(|_| !self.consensus.has_log())?;
            Some(directory.get_peer(*directory.controllers().first()?)?.address)
        };
        let leader = self.consensus.get_leader_address().or_else(find_coordinator).or_else(find_listed_leader);
        let leader = leader.filter(|&address| address != self.options.address);
        let peer_count = directory.map(Directory::index_limit);
        FromController::Redirect { leader, controllers: self.consensus.list_member_addresses(now), peer_count }
    }

    /// Handles a message from another peer's controller. `directory` is the local peer's own copy.
    pub fn handle_consensus_message(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        sender: Sender,
        message: ConsensusMessage,
    ) {
        self.statistics.consensus_message_count += 1;
        self.update_view(directory);
        self.consensus.handle_message(now, get_origin(&sender), message);
    }

    /// Acts on the inputs so far, on storage progress and on due timers.
    pub fn flush(&mut self, now: Time) {
        (self.last_flush_time, self.flushed_durable_count) = (now, self.consensus.get_durable_count());
        loop {
            self.consensus.flush(now);
            self.outputs.extend(std::iter::from_fn(|| self.consensus.poll_output()).map(|output| match output {
                Output::Send { address, lane, message } => ControllerOutput::ToController { address, lane, message },
                Output::Committed { output: delta, is_leader } => ControllerOutput::Delta { delta, is_leader },
            }));
            self.discard_stale_leader();
            self.start_leader_if_elected(now);
            let Some(leader) = &mut self.leader else { return };
            if leader.transfer_if_unfit(now, &mut self.consensus, self.drain_deadline.is_some() || self.is_isolated) {
                continue;
            }
            match leader.flush(now, &mut self.consensus, &mut self.outputs) {
                Ok(true) => self.statistics.proposal_count += 1,
                Ok(false) => return,
                Err(error) => {
                    tracing::error!(%error, "the controller leader failed and resigns");
                    self.consensus.resign();
                }
            }
        }
    }

    /// Returns whether a sync has completed since the last [`Self::flush`] started.
    pub fn has_disk_progress(&self) -> bool {
        self.consensus.get_durable_count() != self.flushed_durable_count
    }

    fn discard_stale_leader(&mut self) {
        self.leader.take_if(|leader| Some(leader.leadership) != self.consensus.get_leadership());
    }

    fn start_leader_if_elected(&mut self, now: Time) {
        if self.leader.is_none()
            && self.consensus.is_idle_leader()
            && let Some((leadership, state)) = self.consensus.get_leadership().zip(self.consensus.get_committed_state())
        {
            let leader = self.leader.insert(Box::new(Leader::new(
                now,
                leadership,
                state,
                &self.options,
                self.may_be_early_image,
            )));
            if let Some(peer_id) = self.consensus.get_previous_leader() {
                leader.suspect_peer(now, &peer_id, &mut self.outputs);
            }
            self.statistics.leadership_count += 1;
            for (sender, request) in std::mem::take(&mut self.early_requests) {
                self.pass_to_leader(now, sender, request);
            }
        } else if !self.consensus.is_leader() && !self.is_leaderless() {
            self.early_requests = Vec::new();
        }
    }

    /// Returns the next action for the driver.
    pub fn poll_output(&mut self) -> Option<ControllerOutput> {
        let output = self.outputs.pop_front();
        if output.is_none() {
            self.outputs.shrink_to(if self.is_controller() { 64 } else { 0 });
        }
        output
    }

    /// Returns the time of the next required [`Self::flush`]. A dormant controller has none, and needs no flush on
    /// storage progress either.
    pub fn poll_timeout(&self) -> Option<Time> {
        let leader_deadline = self.leader.as_ref().and_then(|leader| leader.poll_timeout(self.consensus.can_propose()));
        leader_deadline.into_iter().chain(self.consensus.poll_timeout()).min()
    }

    /// Replaces the addresses through which a controller without a leader looks for the others.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {
        self.consensus.set_seeds([&self.witness_addresses[..], &seeds].concat());
    }

    /// Starts handing over the leadership. The peer must also report that it is draining, so that it is replaced.
    pub fn begin_drain(&mut self, now: Time) {
        self.consensus.begin_drain();
        self.drain_deadline.get_or_insert(now + DRAIN_TIMEOUT);
    }

    /// Returns whether the process can exit: it has handed over all that it can, or has waited long enough.
    pub fn is_drained(&self) -> bool {
        let Some(State { directory, .. }) = self.consensus.get_committed_state() else { return true };
        let (members, local_id) = (self.consensus.list_members(self.last_flush_time), self.options.peer_id);
        let can_hand_over = self.consensus.is_leader()
            && iter_successors(&members, directory, local_id, PeerState::Up).next().is_some();
        let has_timed_out = self.drain_deadline.is_some_and(|deadline| self.last_flush_time >= deadline);
        has_timed_out || !(can_hand_over || can_replace_member(directory, &local_id))
    }

    /// Returns whether this process has led from an image of a sole voter, and has since heard from the real
    /// cluster. Its directory is then not the cluster's, so the process must restart.
    pub fn has_forked(&self) -> bool {
        self.consensus.has_forked()
    }

    /// Returns whether the controller's log, and so the rest of its disk, is known to be of another history.
    pub fn is_log_superseded(&self) -> bool {
        self.consensus.is_log_superseded()
    }

    fn get_predecessor_state(&self) -> Option<&State> {
        self.consensus.get_stored_state().filter(|_| self.consensus.has_predecessor_log())
    }

    /// Returns the directory in the log, if it is a predecessor's.
    pub fn get_predecessor_directory(&self) -> Option<&Directory> {
        self.get_predecessor_state().map(|state| &state.directory)
    }

    /// Returns the removals that only the log has, if it is a predecessor's. It omits the decommissioned peers that have
    /// returned.
    pub fn list_predecessor_removals(&self) -> Vec<Removal> {
        let Some(state) = self.get_predecessor_state() else { return Vec::new() };
        let versions = state.tables.decommission_versions.iter();
        let versions = versions.filter(|(peer_id, _)| state.directory.find_index(peer_id).is_none());
        let decommissions = versions.map(|(&peer_id, &version)| Removal::Decommission(version, peer_id));
        decommissions.chain(state.tables.deferred_revocations.iter().copied().map(Removal::Revocation)).collect()
    }

    /// Panics unless the committed state is consistent.
    pub fn check_invariants(&self) {
        self.consensus.get_committed_state().into_iter().for_each(State::check_lifecycle_invariants);
    }

    /// Returns whether this controller knows `peer_id` as another one or, if it leads, as the holder of a replica.
    pub fn has_role(&self, peer_id: &PeerId) -> bool {
        let Some(State { directory, .. }) = self.consensus.get_stored_state() else { return false };
        directory.find_index(peer_id).is_some_and(|index| {
            directory.controllers().contains(&index)
                || self.leader.as_ref().is_some_and(|leader| leader.has_replica(index))
        })
    }

    /// Returns whether this peer holds a controller's log.
    pub fn is_controller(&self) -> bool {
        self.consensus.has_log()
    }

    /// Returns whether this peer is the leader and accepts requests.
    pub fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// Returns whether this peer is the leader, or is a controller that follows one.
    pub fn has_leader(&self) -> bool {
        self.is_leader() || self.consensus.get_leader_address().is_some()
    }

    /// Returns whether this peer answers status queries.
    pub fn reports_status(&self) -> bool {
        self.is_leader() || self.consensus.get_outage(self.last_flush_time).is_some()
    }

    /// Returns the committed directory, if this process is a voter or a learner.
    pub fn get_directory(&self) -> Option<&Directory> {
        self.consensus.get_committed_state().map(|state| &state.directory)
    }

    /// Returns the last deltas of [`Self::get_directory`].
    pub fn get_recent_deltas(&self) -> Option<&RecentDeltas> {
        self.consensus.get_committed_state().map(|state| &state.tables.recent_deltas)
    }

    /// The counters since the process started.
    pub fn statistics(&self) -> ControllerStatistics {
        self.statistics
    }
}
