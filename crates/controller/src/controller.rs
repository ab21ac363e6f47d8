//! The controller role of one peer: dormant, a member of the Raft group, or its leader.

use crate::consensus::{Announcement, Body, Disk, LogStore, RaftMessage, Replica, ReplicaOptions};
use crate::leader::{Leader, can_replace_voter};
use crate::output::OutputQueue;
use crate::state::{RaftId, StateError, get_run_id};
use crate::{ConsensusMessage, ControllerOutput};
use documented::DocumentedFields;
use listcast_directory::Directory;
use listcast_directory::control::{FromController, Sender, ToController};
use listcast_storage::{Storage, StorageError};
use listcast_wire::{PeerId, Time};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

/// The limit on remembered addresses of controllers that look for each other. The oldest is dropped.
const MAX_HINT_COUNT: usize = 16;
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
    /// The seed of the timers' jitter and of the choice of witnesses.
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

/// The controller role of one peer. Call [`Controller::flush`] after each batch of inputs, then drain
/// [`Controller::poll_output`].
pub struct Controller {
    options: ControllerOptions,
    disk: Disk,
    replica: Option<Box<Replica>>,
    leader: Option<Box<Leader>>,
    early_requests: Vec<(Sender, ToController)>,
    /// Controllers that have looked for the others through this peer.
    hints: Vec<(PeerId, SocketAddr)>,
    drain_deadline: Option<Time>,
    last_flush_time: Time,
    has_forked: bool,
    is_vote_forced: bool,
    outputs: OutputQueue,
    statistics: ControllerStatistics,
}

impl Controller {
    /// Resumes from `storage`. A damaged storage counts as an empty one, and data of an unknown format is an error.
    pub fn open(now: Time, options: ControllerOptions, storage: Box<dyn Storage>) -> Result<Self, StorageError> {
        let (disk, stored) = Disk::open(storage)?;
        let mut controller = Self {
            options,
            disk,
            replica: None,
            leader: None,
            early_requests: Vec::new(),
            hints: Vec::new(),
            drain_deadline: None,
            last_flush_time: now,
            has_forked: false,
            is_vote_forced: false,
            outputs: OutputQueue::new(),
            statistics: ControllerStatistics::default(),
        };
        let peer_id = controller.options.peer_id;
        let mut members = stored.store.get_members().iter();
        // A log that shows its owner's removal is still resumed, since the others may need its entries or its vote.
        let is_foreign_log = members.any(|member| member.raft_id == stored.raft_id && member.peer_id != peer_id);
        if is_foreign_log {
            controller.disk.raft_id = 0;
        } else if let Some(state) = &stored.store.state {
            controller.start_replica(now, stored.raft_id, state.directory.cluster_id(), stored.store);
        }
        Ok(controller)
    }

    /// Lets this process vote although its log is lost, or lead although its learners are silent, until it has caught up
    /// with a leader. If a voter's disk is rolled back, the election may undo committed entries, and with them saved messages.
    /// See `journal/controller-amnesia.md`.
    pub fn force_vote(&mut self) {
        self.set_vote_forced(true);
    }

    fn set_vote_forced(&mut self, is_forced: bool) {
        self.is_vote_forced = is_forced;
        self.replica.iter_mut().for_each(|replica| replica.options.is_vote_forced = is_forced);
    }

    fn start_replica(&mut self, now: Time, raft_id: RaftId, cluster_id: [u8; 16], store: LogStore) {
        let ControllerOptions { address, random_seed, ref exchange_key, .. } = self.options;
        let (run_id, is_vote_forced) = (get_run_id(exchange_key), self.is_vote_forced);
        let options = ReplicaOptions { raft_id, run_id, cluster_id, address, random_seed, is_vote_forced };
        self.stop_replica();
        self.options.expected_cluster_id = Some(cluster_id);
        match Replica::new(now, options, store) {
            Ok(replica) => self.replica = Some(Box::new(replica)),
            Err(error) => tracing::error!(%error, "could not start the controller"),
        }
    }

    fn stop_replica(&mut self) {
        (self.replica, self.leader, self.early_requests) = (None, None, Vec::new());
    }

    /// Handles a peer's request. `directory` is the local peer's own copy.
    pub fn handle_request(&mut self, now: Time, directory: Option<&Directory>, sender: Sender, request: ToController) {
        self.statistics.request_count += 1;
        self.discard_stale_leader();
        if let Some(replica) = &mut self.replica {
            if let ToController::Admit(admission) = &request {
                replica.observe_sender(&sender);
                let has_joined = admission.expected_cluster_id == Some(replica.options.cluster_id);
                if has_joined && sender.peer_id != self.options.peer_id {
                    replica.observe_former_admission();
                    if admission.is_storage && replica.lacks_storage_peer(&sender.peer_id) {
                        return replica.handle_unknown_storage_peer(now, &sender);
                    }
                }
            }
            if let Some(leader) = &mut self.leader {
                let is_accepted = leader.handle_request(now, sender, request, &mut self.outputs);
                self.statistics.dropped_request_count += u64::from(!is_accepted);
                return;
            }
            let is_about_to_lead = replica.is_leader() || replica.is_sole_voter();
            if is_about_to_lead && self.early_requests.len() < MAX_EARLY_REQUEST_COUNT {
                return self.early_requests.push((sender, request));
            }
        }
        let controllers = self.get_controller_addresses(directory);
        let leader = match &self.replica {
            Some(replica) if replica.is_current() => replica.get_leader_address(),
            _ => directory.and_then(|directory| Some(directory.get_peer(*directory.controllers().first()?)?.address)),
        };
        let leader = leader.filter(|&address| address != self.options.address);
        let message = FromController::Redirect { leader, controllers };
        self.outputs.push_back(ControllerOutput::ToPeer { to: sender.into(), message });
    }

    fn get_controller_addresses(&self, directory: Option<&Directory>) -> Vec<SocketAddr> {
        let mut addresses = Vec::new();
        if let Some(directory) = directory {
            let records = directory.controllers().iter().filter_map(|&index| directory.get_peer(index));
            addresses.extend(records.map(|record| record.address));
        }
        addresses.extend(self.replica.iter().flat_map(|replica| replica.get_member_addresses()));
        addresses.extend(self.hints.iter().map(|&(_, address)| address));
        addresses.sort_unstable();
        addresses.dedup();
        addresses
    }

    /// Handles a message from another peer's controller. `directory` is the local peer's own copy.
    pub fn handle_consensus_message(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        sender: Sender,
        ConsensusMessage { cluster_id, body }: ConsensusMessage,
    ) {
        self.statistics.consensus_message_count += 1;
        let local_cluster_id = self.options.expected_cluster_id.or(directory.map(Directory::cluster_id));
        if cluster_id.zip(local_cluster_id).is_some_and(|(remote_id, local_id)| remote_id != local_id) {
            return;
        }
        match (body, self.replica.as_deref_mut()) {
            (Body::Raft(message), _) => self.handle_raft_message(now, sender, cluster_id, *message),
            (Body::Discovery { raft_id, commit_index }, replica) => {
                if let Some(replica) = replica {
                    replica.observe_sender(&sender);
                    replica.check_for_rollback(commit_index, 0);
                    replica.offer_committed_entries(sender.address, commit_index, &mut self.outputs);
                }
                self.answer_discovery(directory, local_cluster_id, sender, raft_id);
            }
            (Body::CommittedEntries(entries), Some(replica)) => replica.handle_committed_entries(now, entries),
            (Body::Announcement(announcement), Some(replica)) => {
                let has_joined = cluster_id.is_some() && sender.peer_id != self.options.peer_id;
                replica.observe_sender(&sender);
                replica.handle_announcement(&sender, has_joined, &announcement, &mut self.outputs);
            }
            (Body::SnapshotAck { raft_id, index, byte_count }, Some(replica)) => {
                replica.handle_snapshot_ack(now, raft_id, index, byte_count, &mut self.outputs);
            }
            (Body::Restarted { raft_id, term }, Some(replica)) => {
                replica.handle_restart_notice(now, &sender, raft_id, term);
            }
            (Body::Removed { raft_id }, Some(replica)) if replica.options.raft_id == raft_id => {
                tracing::info!("this peer is no longer a controller");
                self.has_forked |= self.statistics.leadership_count > 0 && replica.is_sole_voter();
                self.stop_replica();
                self.disk.write_removal(raft_id);
            }
            _ => {}
        }
    }

    fn answer_discovery(
        &mut self,
        directory: Option<&Directory>,
        cluster_id: Option<[u8; 16]>,
        sender: Sender,
        raft_id: RaftId,
    ) {
        self.hints.retain(|&(peer_id, _)| peer_id != sender.peer_id);
        self.hints.truncate(MAX_HINT_COUNT - 1);
        self.hints.insert(0, (sender.peer_id, sender.address));
        let announcement = Announcement {
            commit_index: self.replica.as_ref().map_or(0, |replica| replica.get_commit_index()),
            directory_version: directory.map_or(0, Directory::version),
            controllers: self.get_controller_addresses(directory),
        };
        let is_removed = self.replica.as_ref().is_some_and(|replica| replica.has_removed(raft_id));
        let body = if is_removed { Body::Removed { raft_id } } else { Body::Announcement(announcement) };
        self.outputs.push_back(body.into_output(cluster_id, sender.address));
    }

    fn handle_raft_message(&mut self, now: Time, sender: Sender, cluster_id: Option<[u8; 16]>, message: RaftMessage) {
        let Some(cluster_id) = cluster_id.filter(|_| message.recipient == self.options.peer_id) else { return };
        let raft_id = self.replica.as_ref().map_or(0, |replica| replica.options.raft_id);
        if message.to <= self.disk.removed_id || message.to < raft_id {
            return;
        }
        if message.to > raft_id {
            // The disk has nothing under this ID: either the peer is being enrolled, or its log is lost.
            let is_authorized = message.authorized_run == Some(get_run_id(&self.options.exchange_key));
            if !message.is_from_leader() || !is_authorized {
                let notice = Body::Restarted { raft_id: message.to, term: message.term };
                // A disk that knows only an earlier ID was not erased, so it is the one rollback that is tolerated.
                let is_rolled_back = (1..message.to).contains(&self.disk.raft_id);
                let vote = message.create_empty_vote(&sender, self.is_vote_forced || is_rolled_back);
                let body = vote.map_or(notice, |vote| Body::Raft(Box::new(vote)));
                return self.outputs.push_back(body.into_output(Some(cluster_id), sender.address));
            }
            // A peer has one ID at a time, so the group has removed all its earlier ones.
            self.disk.removed_id = message.to - 1;
            self.disk.write_image(message.to, &LogStore::default(), None);
            self.start_replica(now, message.to, cluster_id, LogStore::default());
        }
        if let Some(replica) = &mut self.replica {
            replica.handle_raft_message(now, &sender, message, &mut self.outputs);
        }
    }

    /// Acts on the inputs so far, on storage progress and on due timers.
    pub fn flush(&mut self, now: Time) {
        self.last_flush_time = now;
        if let Err(error) = self.advance_replica(now) {
            // Continuing under the same ID with an empty log would break what this process has acknowledged.
            tracing::error!(%error, "the controller failed and waits to be replaced");
            self.disk.removed_id = self.replica.as_ref().map_or(0, |replica| replica.options.raft_id);
            self.stop_replica();
        }
        if self.replica.as_ref().is_some_and(|replica| replica.is_current()) {
            self.set_vote_forced(false);
        }
    }

    fn advance_replica(&mut self, now: Time) -> Result<(), StateError> {
        if let Some(replica) = self.replica.as_ref().filter(|replica| replica.is_rolled_back()) {
            self.has_forked |= replica.is_current();
            tracing::warn!("other peers know a later state than the controller's disk, which is treated as empty");
            // This is the one rollback that an election tolerates.
            self.force_vote();
            self.stop_replica();
        }
        loop {
            let Some(replica) = &mut self.replica else { return Ok(()) };
            replica.flush(now, &self.options.seeds, &mut self.disk, &mut self.outputs)?;
            self.discard_stale_leader();
            self.start_leader_if_elected(now);
            let (Some(replica), Some(leader)) = (&mut self.replica, &mut self.leader) else { return Ok(()) };
            let was_transferring = replica.is_transferring_leadership();
            match leader.flush(now, replica, self.drain_deadline.is_some(), &mut self.outputs)? {
                Some(batch) => replica.propose_batch(&batch)?,
                None if replica.is_transferring_leadership() && !was_transferring => continue,
                None => return Ok(()),
            }
            self.statistics.proposal_count += 1;
        }
    }

    fn discard_stale_leader(&mut self) {
        let term = self.replica.as_ref().filter(|replica| replica.is_leader()).map(|replica| replica.get_term());
        self.leader.take_if(|leader| Some(leader.term) != term);
    }

    fn start_leader_if_elected(&mut self, now: Time) {
        let Some(replica) = self.replica.as_deref().filter(|_| self.leader.is_none()) else { return };
        if let Some(state) = replica.get_state().filter(|_| replica.is_idle_leader()) {
            let mut leader = Leader::new(now, replica.get_term(), state, &self.options);
            if let Some(peer_id) = replica.get_previous_leader() {
                leader.suspect_peer(now, &peer_id, &mut self.outputs);
            }
            for (sender, request) in std::mem::take(&mut self.early_requests) {
                leader.handle_request(now, sender, request, &mut self.outputs);
            }
            self.statistics.leadership_count += 1;
            self.leader = Some(Box::new(leader));
        } else if !replica.is_leader() && !replica.is_sole_voter() {
            self.early_requests.clear();
        }
    }

    /// Returns the next action for the driver.
    pub fn poll_output(&mut self) -> Option<ControllerOutput> {
        let output = self.outputs.pop_front();
        if output.is_none() {
            self.outputs.shrink_to(if self.replica.is_some() { 64 } else { 0 });
        }
        output
    }

    /// Returns the time of the next required [`Self::flush`]. A dormant controller has none.
    pub fn poll_timeout(&self) -> Option<Time> {
        let replica = self.replica.as_ref()?;
        let leader_deadline = self.leader.as_ref().and_then(|leader| leader.poll_timeout(replica));
        leader_deadline.into_iter().chain([replica.poll_timeout()]).min()
    }

    /// Replaces the addresses through which a controller without a leader looks for the others.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {
        self.options.seeds = seeds;
    }

    /// Starts handing over the leadership. The peer must also report that it is draining, so that it is replaced.
    pub fn begin_drain(&mut self, now: Time) {
        self.drain_deadline.get_or_insert(now + DRAIN_TIMEOUT);
    }

    /// Returns whether the process can exit: it has left the group, cannot be replaced, or has waited long enough.
    pub fn is_drained(&self) -> bool {
        let Some(replica) = &self.replica else { return true };
        let is_replaceable = replica.get_state().is_some_and(|state| can_replace_voter(state, &self.options.peer_id));
        let has_timed_out = self.drain_deadline.is_some_and(|deadline| self.last_flush_time >= deadline);
        !is_replaceable || !replica.is_current() || has_timed_out
    }

    /// Returns whether this process elected itself from an old disk that named no other voter, and has since heard from
    /// the real group. Its directory is then not the cluster's, so the process must restart.
    pub fn has_forked(&self) -> bool {
        self.has_forked
    }

    /// Returns whether this peer is a voter or a learner.
    pub fn is_controller(&self) -> bool {
        self.replica.is_some()
    }

    /// Returns whether this peer is the leader and accepts requests.
    pub fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// Returns the committed directory, if this is a controller that has caught up since it started.
    pub fn get_directory(&self) -> Option<&Directory> {
        let replica = self.replica.as_ref().filter(|replica| replica.is_current())?;
        replica.get_state().map(|state| &state.directory)
    }

    /// The counters since the process started.
    pub fn statistics(&self) -> ControllerStatistics {
        self.statistics
    }
}
