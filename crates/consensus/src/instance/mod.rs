//! One run of raft-rs under one Raft ID, driven by deadlines instead of ticks.

mod membership;
mod ready;
mod snapshot_transfer;
mod timers;

pub use membership::{Member, MemberHealth};

use crate::configuration::RaftId;
use crate::consensus::Environment;
use crate::log::Log;
use crate::{ConsensusError, StateMachine};
use listcast_wire::{PeerId, Time};
use membership::Leadership;
use raft::eraftpb::{Message, MessageType};
use raft::{RawNode, StateRole};
use rand::RngExt;
use ready::PendingWrite;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use timers::Timers;

/// The limit on remembered senders that the applied configuration does not name.
const MAX_UNNAMED_SENDER_COUNT: usize = 32;

pub(crate) struct Instance<M: StateMachine> {
    node: RawNode<Log<M>>,
    timers: Timers,
    /// It is reset whenever the role or the term changes.
    leadership: Leadership,
    /// A leader or a candidate may be newer than the applied configuration.
    unnamed_senders: BTreeMap<RaftId, PeerId>,
    pending_writes: VecDeque<PendingWrite>,
    /// The decoded snapshot that raft-rs has accepted.
    pending_snapshot: Option<Box<Log<M>>>,
    is_removed: bool,
}

impl<M: StateMachine> Instance<M> {
    pub fn new(
        now: Time,
        raft_id: RaftId,
        log: Log<M>,
        environment: &mut Environment<M>,
    ) -> Result<Box<Self>, ConsensusError> {
        // `tick` is never called, so the tick counts and the randomized timeout of raft-rs have no effect.
        let config = raft::Config {
            id: raft_id,
            applied: log.applied_index,
            pre_vote: true,
            max_size_per_msg: 512 << 10,
            max_inflight_msgs: 8,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let waiting_peer_count =
            if log.get_last_configuration().generation.number > 1 { environment.view.peer_count } else { 0 };
        let mut instance = Box::new(Self {
            node: RawNode::new(&config, log, &logger).map_err(ConsensusError::from_cause)?,
            timers: Timers::new(now, waiting_peer_count, environment.random.random()),
            leadership: Leadership::default(),
            unnamed_senders: BTreeMap::new(),
            pending_writes: VecDeque::new(),
            pending_snapshot: None,
            is_removed: false,
        });
        instance.reset_election_timer(now);
        Ok(instance)
    }

    pub fn log(&self) -> &Log<M> {
        self.node.store()
    }

    pub fn into_log(self) -> Box<Log<M>> {
        Box::new(self.node.raft.r.raft_log.store)
    }

    /// Returns whether the removal of this process is committed, so that the instance must end.
    pub fn is_removed(&self) -> bool {
        self.is_removed
    }

    pub fn get_term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn has_leader(&self) -> bool {
        self.node.raft.leader_id != raft::INVALID_ID
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub fn is_idle_leader(&self) -> bool {
        self.is_leader() && self.log().applied_index == self.node.raft.raft_log.last_index()
    }

    fn find_peer(&self, raft_id: RaftId) -> Option<PeerId> {
        self.log().configuration.find_peer(raft_id).or_else(|| self.unnamed_senders.get(&raft_id).copied())
    }

    fn find_address(&self, raft_id: RaftId, environment: &Environment<M>) -> Option<SocketAddr> {
        environment.find_address(self.log(), &self.find_peer(raft_id)?)
    }

    pub fn find_leader_address(&self, environment: &Environment<M>) -> Option<SocketAddr> {
        self.find_address(self.node.raft.leader_id, environment)
    }

    pub fn get_previous_leader(&self) -> Option<PeerId> {
        self.find_peer(self.timers.last_leader_id)
    }

    /// Leads the first term of a generation without votes. No other process can have a log of that generation, and so
    /// campaign in it, before it has seen this term.
    pub fn assume_leadership(&mut self, now: Time) {
        self.node.raft.become_candidate();
        self.node.raft.become_leader();
        self.node.raft.bcast_append();
        self.observe_role(now);
    }

    pub fn handle_message(&mut self, now: Time, sender: PeerId, message: Message) {
        use MessageType::*;
        let (message_type, term, from) = (message.msg_type, message.term, message.from);
        match self.find_peer(from) {
            Some(peer_id) if peer_id != sender => return,
            Some(_) => {}
            None if self.unnamed_senders.len() < MAX_UNNAMED_SENDER_COUNT => {
                _ = self.unnamed_senders.insert(from, sender)
            }
            None => self.unnamed_senders = [(from, sender)].into(),
        }
        let last_index = self.node.raft.raft_log.last_index();
        match message_type {
            // raft-rs panics on these.
            MsgHeartbeat if message.commit > last_index => return,
            MsgAppendResponse if message.index > last_index => return,
            MsgTimeoutNow if self.node.raft.raft_log.applied < self.log().applied_index => return,
            MsgRequestPreVote if !self.admit_pre_vote_request(now, &message) => return,
            MsgAppendResponse | MsgHeartbeatResponse if term == self.get_term() => {
                self.leadership.record_response(now, from)
            }
            _ => {}
        }
        if let Err(error) = self.node.step(message) {
            tracing::debug!(%error, "ignored a Raft message");
        }
        self.observe_role(now);
        let is_from_leader = matches!(message_type, MsgAppend | MsgHeartbeat | MsgSnapshot);
        if is_from_leader && (self.get_term(), self.node.raft.leader_id) == (term, from) {
            self.record_leader_contact(now);
        }
    }

    /// Handles the `message` whose snapshot decodes to `log`.
    pub fn handle_snapshot(&mut self, now: Time, sender: PeerId, message: Message, log: Box<Log<M>>) {
        self.handle_message(now, sender, message);
        if self.node.snap().is_some_and(|snapshot| snapshot.get_metadata().index == log.applied_index) {
            self.pending_snapshot = Some(log);
        }
    }

    /// Runs due timers and everything that raft-rs has to do. After an error the instance must be discarded.
    pub fn flush(&mut self, now: Time, environment: &mut Environment<M>) -> Result<(), ConsensusError> {
        self.timers.is_campaign_delayed = environment.is_draining;
        self.process_readies(now, environment)?;
        self.run_timer(now, &environment.contacts);
        self.process_readies(now, environment)?;
        if self.leadership.transfers.is_empty() {
            self.node.mut_store().compact_entries();
        }
        Ok(())
    }
}
