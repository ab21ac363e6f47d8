//! The state of one Raft member, and the admission of messages to raft-rs.

use super::discovery::Discovery;
use super::election::Election;
use super::log_store::LogStore;
use super::message::{Body, LogCondition, RaftMessage};
use super::replication::{PendingRemoval, PendingWrite};
use super::snapshot_transfer::SnapshotTransfers;
use crate::output::OutputQueue;
use crate::state::{RaftId, RaftMember, RunId, State, StateError, find_peer, get_run_id};
use listcast_directory::control::Sender;
use listcast_wire::{PeerId, Time};
use raft::eraftpb::{Message, MessageType};
use raft::{RawNode, StateRole};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// A member that is silent for this long is replaced, even if the directory calls it live.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A member that lags without progress for this long is replaced.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// A member that has answered within this time may receive the leadership.
const RESPONSIVE_WINDOW: Duration = Duration::from_millis(300);
/// The limit on known contacts, which include members that the local configuration does not have yet.
const MAX_CONTACT_COUNT: usize = 64;

pub(crate) struct ReplicaOptions {
    pub raft_id: RaftId,
    pub run_id: RunId,
    pub cluster_id: [u8; 16],
    pub address: SocketAddr,
    pub random_seed: u64,
    /// Whether an empty log votes like a restored one.
    pub is_vote_forced: bool,
}

/// The last authenticated origin of a member's messages, which overrides the directory.
#[derive(Clone, Copy)]
pub(super) struct Contact {
    pub peer_id: PeerId,
    pub address: SocketAddr,
    pub run_id: RunId,
}

/// The leader's record of another member, valid for one term.
#[derive(Clone, Copy)]
pub(super) struct Follower {
    pub last_response_time: Time,
    pub last_progress_time: Time,
    pub matched_index: u64,
    pub has_restarted: bool,
}

/// The leader's assessment of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemberHealth {
    /// It answers, and has an entry of this term and nearly every committed one.
    Synchronized,
    Lagging,
    /// It has restarted, is silent or makes no progress.
    Failed,
}

pub(crate) struct Replica {
    pub options: ReplicaOptions,
    pub(super) node: RawNode<LogStore>,
    /// Whether this process has caught up with a leader, or been one.
    pub(super) is_current: bool,
    pub(super) contacts: BTreeMap<RaftId, Contact>,
    pub(super) followers: BTreeMap<RaftId, Follower>,
    pub(super) election: Election,
    pub(super) discovery: Discovery,
    pub(super) transfers: SnapshotTransfers,
    pub(super) pending_writes: VecDeque<PendingWrite>,
    /// The record count at which the current term and vote are durable.
    pub(super) term_record_count: u64,
    pub(super) pending_removal: Option<PendingRemoval>,
}

impl Replica {
    pub fn new(now: Time, options: ReplicaOptions, store: LogStore) -> Result<Self, StateError> {
        // `tick` is never called, so the tick counts and the randomized timeout of raft-rs have no effect.
        let config = raft::Config {
            id: options.raft_id,
            applied: store.applied_index,
            pre_vote: true,
            max_size_per_msg: 512 << 10,
            max_inflight_msgs: 8,
            ..raft::Config::default()
        };
        config.validate()?;
        let mut replica = Self {
            node: RawNode::new(&config, store, &slog::Logger::root(slog::Discard, slog::o!()))?,
            is_current: false,
            contacts: BTreeMap::new(),
            followers: BTreeMap::new(),
            election: Election::new(now, options.random_seed),
            discovery: Discovery::new(now),
            transfers: SnapshotTransfers::default(),
            pending_writes: VecDeque::new(),
            term_record_count: 0,
            pending_removal: None,
            options,
        };
        replica.reset_election_timer(now);
        Ok(replica)
    }

    pub fn get_state(&self) -> Option<&State> {
        self.node.store().state.as_ref()
    }

    pub fn get_members(&self) -> &[RaftMember] {
        self.node.store().get_members()
    }

    pub fn get_term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn get_commit_index(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    pub fn is_current(&self) -> bool {
        self.is_current
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub fn is_voter(&self) -> bool {
        self.iter_voters().any(|raft_id| raft_id == self.options.raft_id)
    }

    pub fn is_sole_voter(&self) -> bool {
        self.node.store().is_sole_voter(self.options.raft_id)
    }

    pub(super) fn iter_voters(&self) -> impl Iterator<Item = RaftId> {
        self.node.store().iter_voters()
    }

    /// Returns whether this is the leader and has applied its whole log.
    pub fn is_idle_leader(&self) -> bool {
        self.is_leader() && self.node.store().applied_index == self.node.raft.raft_log.last_index()
    }

    pub fn get_leader_address(&self) -> Option<SocketAddr> {
        self.find_member_address(self.node.raft.leader_id).map(|(_, address)| address)
    }

    /// Returns the peer that led before this member's current term as leader.
    pub fn get_previous_leader(&self) -> Option<PeerId> {
        self.find_member_address(self.election.last_leader_id).map(|(peer_id, _)| peer_id)
    }

    pub fn get_member_addresses(&self) -> Vec<SocketAddr> {
        let addresses = self.get_members().iter().filter_map(|member| self.find_member_address(member.raft_id));
        addresses.map(|(_, address)| address).collect()
    }

    pub(super) fn find_member_address(&self, raft_id: RaftId) -> Option<(PeerId, SocketAddr)> {
        if let Some(contact) = self.contacts.get(&raft_id) {
            return Some((contact.peer_id, contact.address));
        }
        let peer_id = self.get_members().iter().find(|member| member.raft_id == raft_id)?.peer_id;
        if raft_id == self.options.raft_id {
            return Some((peer_id, self.options.address));
        }
        Some((peer_id, find_peer(&self.get_state()?.directory, &peer_id)?.1.address))
    }

    /// Returns the leader's assessment of the member `raft_id`.
    pub fn get_member_health(&self, now: Time, raft_id: RaftId) -> MemberHealth {
        let Some(follower) = self.followers.get(&raft_id) else {
            return if raft_id == self.options.raft_id { MemberHealth::Synchronized } else { MemberHealth::Lagging };
        };
        let silence = now - follower.last_response_time;
        let matched_index = self.node.raft.prs().get(raft_id).map_or(0, |progress| progress.matched);
        // Under constant load a distant member is always a few entries behind.
        let is_caught_up = self.node.raft.raft_log.match_term(matched_index, self.get_term())
            && matched_index + 8 >= self.get_commit_index();
        if follower.has_restarted || silence > SILENCE_TIMEOUT || now - follower.last_progress_time > PROGRESS_TIMEOUT {
            MemberHealth::Failed
        } else if silence < RESPONSIVE_WINDOW && is_caught_up {
            MemberHealth::Synchronized
        } else {
            MemberHealth::Lagging
        }
    }

    pub fn has_member_restarted(&self, raft_id: RaftId) -> bool {
        self.followers.get(&raft_id).is_some_and(|follower| follower.has_restarted)
    }

    /// Records the address and the run of `sender`, if it is a member.
    pub fn observe_sender(&mut self, sender: &Sender) {
        if let Some(member) = self.get_members().iter().find(|member| member.peer_id == sender.peer_id) {
            self.record_contact(member.raft_id, sender);
        }
    }

    fn record_contact(&mut self, raft_id: RaftId, sender: &Sender) {
        let run_id = get_run_id(&sender.exchange_key);
        if raft_id != self.options.raft_id {
            self.contacts.insert(raft_id, Contact { peer_id: sender.peer_id, address: sender.address, run_id });
        }
        if self.contacts.len() > MAX_CONTACT_COUNT {
            self.contacts.pop_first();
        }
    }

    /// Returns whether `raft_id` is known to belong to a peer other than `sender`.
    fn is_impersonation(&self, raft_id: RaftId, sender: &Sender) -> bool {
        self.find_member_address(raft_id).is_some_and(|(peer_id, _)| peer_id != sender.peer_id)
    }

    pub fn handle_raft_message(
        &mut self,
        now: Time,
        sender: &Sender,
        mut wire: RaftMessage,
        outputs: &mut OutputQueue,
    ) {
        if self.is_impersonation(wire.from, sender) {
            return;
        }
        self.record_contact(wire.from, sender);
        self.check_for_rollback(wire.commit, 0);
        let is_from_leader = wire.is_from_leader();
        if is_from_leader && !self.is_current && wire.authorized_run != Some(self.options.run_id) {
            let body = Body::Restarted { raft_id: wire.to, term: wire.term };
            return outputs.push_back(body.into_output(Some(self.options.cluster_id), sender.address));
        }
        let is_for_other_run = wire.authorized_run.is_some_and(|run_id| run_id != self.options.run_id);
        let (log_condition, chunk) = (wire.log_condition, wire.snapshot_chunk.take());
        let Some(mut message) = wire.into_raft() else { return };
        let (term, from) = (message.term, message.from);
        let last_index = self.node.raft.raft_log.last_index();
        match message.msg_type {
            MessageType::MsgHeartbeat if message.commit > last_index => {}
            MessageType::MsgTimeoutNow if self.node.raft.raft_log.applied < self.node.store().applied_index => {}
            MessageType::MsgAppendResponse if message.index > last_index => {}
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                if let Some(follower) = self.followers.get_mut(&from).filter(|_| term == self.node.raft.term) {
                    follower.last_response_time = now;
                }
                self.step_message(now, message);
            }
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.handle_vote_request(now, sender, message)
            }
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse if is_for_other_run => {}
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                self.handle_vote(now, message, log_condition, get_run_id(&sender.exchange_key));
            }
            MessageType::MsgSnapshot => {
                if let Some(snapshot) = chunk.and_then(|chunk| self.receive_chunk(sender.address, chunk, outputs)) {
                    message.set_snapshot(snapshot);
                    self.step_message(now, message);
                }
            }
            _ => self.step_message(now, message),
        }
        if is_from_leader && (self.node.raft.term, self.node.raft.leader_id) == (term, from) {
            self.record_leader_contact(now);
        }
    }

    pub fn handle_restart_notice(&mut self, now: Time, sender: &Sender, raft_id: RaftId, term: u64) {
        if term != self.get_term() || self.is_impersonation(raft_id, sender) {
            return;
        }
        let is_authorized = self.election.authorized_runs.get(&raft_id) == Some(&get_run_id(&sender.exchange_key));
        if let Some(follower) = self.followers.get_mut(&raft_id).filter(|_| !is_authorized) {
            follower.has_restarted = true;
            self.check_quorum(now);
        }
    }

    pub(super) fn step_message(&mut self, now: Time, message: Message) {
        if let Err(error) = self.node.step(message) {
            tracing::debug!(%error, "ignored a Raft message");
        }
        self.observe_role(now);
    }

    pub(super) fn get_log_condition(&self) -> LogCondition {
        if self.is_current {
            LogCondition::Current
        } else if self.node.store().is_incomplete() && !self.options.is_vote_forced {
            LogCondition::Empty
        } else {
            LogCondition::Restored
        }
    }

    /// Converts `message` for the wire. Returns `None` if its recipient has no known address.
    pub(super) fn prepare_message(&self, message: &Message) -> Option<(SocketAddr, RaftMessage)> {
        let (recipient, address) = self.find_member_address(message.to)?;
        let mut wire = RaftMessage::from_raft(message, recipient, self.get_log_condition())?;
        if self.is_leader() && message.term == self.get_term() {
            wire.authorized_run = self.election.authorized_runs.get(&message.to).copied();
        }
        Some((address, wire))
    }

    pub(super) fn send_body(&self, address: SocketAddr, body: Body, outputs: &mut OutputQueue) {
        outputs.push_back(body.into_output(Some(self.options.cluster_id), address));
    }

    pub fn poll_timeout(&self) -> Time {
        self.get_discovery_deadline().map_or(self.election.deadline, |deadline| deadline.min(self.election.deadline))
    }
}
