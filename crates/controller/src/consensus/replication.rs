//! The raft-rs ready loop: proposes, persists, sends and applies.

use super::message::Body;
use super::persistence::Disk;
use super::replica::Replica;
use crate::ControllerOutput;
use crate::output::OutputQueue;
use crate::state::{Batch, MemberChange, RaftId, State, StateError};
use listcast_wire::Time;
use raft::eraftpb::{ConfChange, ConfChangeType, Message, MessageType};
use std::net::SocketAddr;
use std::time::Duration;

/// The limit on writes in progress. Beyond it, messages that wait for the disk are dropped.
const MAX_PENDING_WRITE_COUNT: usize = 256;

/// A raft-rs `Ready` whose records are not durable yet.
pub(super) struct PendingWrite {
    ready_number: u64,
    record_count: u64,
    start_time: Time,
    messages: Vec<Message>,
}

/// A removed member erases its log when it is told. That waits for the commit of an entry that was proposed after the
/// removal was applied: until then, the others could restart without knowing that it is committed, and need its vote.
pub(super) struct PendingRemoval {
    raft_id: RaftId,
    address: Option<SocketAddr>,
    /// The end of the log when the removal was applied.
    last_index: u64,
}

fn create_conf_change(change: MemberChange) -> ConfChange {
    let (change_type, node_id) = match change {
        MemberChange::AddLearner { raft_id, .. } => (ConfChangeType::AddLearnerNode, raft_id),
        MemberChange::Promote(raft_id) => (ConfChangeType::AddNode, raft_id),
        MemberChange::Remove(raft_id) => (ConfChangeType::RemoveNode, raft_id),
    };
    ConfChange { change_type, node_id, ..ConfChange::default() }
}

impl Replica {
    /// Appends `batch` to the log of an idle leader that is not transferring its leadership.
    pub fn propose_batch(&mut self, batch: &Batch) -> Result<(), StateError> {
        let payload = Vec::from(listcast_wire::encode(batch));
        Ok(match batch.member_change {
            Some(change) => self.node.propose_conf_change(payload, create_conf_change(change)),
            None => self.node.propose(Vec::new(), payload),
        }?)
    }

    /// Returns whether a removed member cannot be told until another entry, even an empty one, has committed.
    pub fn needs_entry(&self) -> bool {
        self.pending_removal.is_some()
    }

    /// Returns the time for which the oldest write has been waiting for the disk.
    pub fn get_disk_delay(&self, now: Time) -> Duration {
        self.pending_writes.front().map_or(Duration::ZERO, |write| now - write.start_time)
    }

    /// Runs due timers and everything that raft-rs has to do. After an error the replica must be discarded.
    pub fn flush(
        &mut self,
        now: Time,
        seeds: &[SocketAddr],
        disk: &mut Disk,
        outputs: &mut OutputQueue,
    ) -> Result<(), StateError> {
        self.process_readies(now, disk, outputs)?;
        self.run_election_timer(now);
        self.run_discovery_timer(now, seeds, outputs);
        self.process_readies(now, disk, outputs)?;
        let store = self.node.store();
        // This process follows only leaders that were elected, or that enrolled it, after it started. An entry of such a
        // leader's term therefore comes after everything that an earlier process acknowledged.
        self.is_current |= self.node.raft.leader_id != raft::INVALID_ID && store.get_applied_term() == self.get_term();
        disk.compact_log(self.options.raft_id, store);
        if !self.transfers.is_sending() {
            self.node.mut_store().compact_entries();
        }
        Ok(())
    }

    fn process_readies(&mut self, now: Time, disk: &mut Disk, outputs: &mut OutputQueue) -> Result<(), StateError> {
        loop {
            let durable_count = disk.get_durable_count();
            while let Some(write) = self.pending_writes.pop_front_if(|write| write.record_count <= durable_count) {
                self.node.on_persist_ready(write.ready_number);
                write.messages.into_iter().for_each(|message| self.send_message(now, message, outputs));
            }
            // A snapshot is applied at once, but raft-rs must not be told before it is durable.
            self.node.advance_apply_to(self.node.store().applied_index.min(self.node.raft.raft_log.persisted));
            if !self.node.has_ready() {
                return Ok(());
            }
            self.process_ready(now, disk, outputs)?;
        }
    }

    fn process_ready(&mut self, now: Time, disk: &mut Disk, outputs: &mut OutputQueue) -> Result<(), StateError> {
        let mut ready = self.node.ready();
        self.persist_ready(&ready, disk)?;
        let is_term_durable = disk.get_durable_count() >= self.term_record_count;
        let mut urgent_messages = ready.take_messages();
        let mut messages = ready.take_persisted_messages();
        // A heartbeat response acknowledges no entry, so a slow disk need not look like a lost follower.
        urgent_messages
            .extend(messages.extract_if(.., |message| message.msg_type == MessageType::MsgHeartbeatResponse));
        if is_term_durable {
            urgent_messages.into_iter().for_each(|message| self.send_message(now, message, outputs));
        } else {
            messages.append(&mut urgent_messages);
        }
        let (ready_number, committed_count) = (ready.number(), ready.committed_entries().len());
        if self.pending_writes.len() >= MAX_PENDING_WRITE_COUNT {
            self.pending_writes.pop_back();
        }
        let write = PendingWrite { ready_number, record_count: disk.synced_count, start_time: now, messages };
        self.pending_writes.push_back(write);
        self.node.advance_append_async(ready);
        for _ in 0..committed_count {
            self.apply_next_entry(now, outputs)?;
        }
        Ok(())
    }

    fn persist_ready(&mut self, ready: &raft::Ready, disk: &mut Disk) -> Result<(), StateError> {
        let store = self.node.mut_store();
        let previous_vote = (store.hard_state.term, store.hard_state.vote);
        if let Some(hard_state) = ready.hs() {
            store.hard_state = hard_state.clone();
        }
        let has_snapshot = !ready.snapshot().is_empty();
        if has_snapshot {
            let (metadata, state) = (ready.snapshot().get_metadata(), State::decode_snapshot(&ready.snapshot().data)?);
            if store.is_incomplete() {
                store.catch_up_term = store.hard_state.term;
            }
            store.install_state(Some(state), metadata.index, metadata.term);
        }
        ready.entries().iter().try_for_each(|entry| store.append_entry(entry.clone()))?;
        if has_snapshot {
            disk.write_image(self.options.raft_id, store, Some(ready.snapshot().data.clone()));
        } else if ready.hs().is_some() || !ready.entries().is_empty() {
            disk.write_update(&store.hard_state, ready.entries(), ready.must_sync());
        }
        if previous_vote != (store.hard_state.term, store.hard_state.vote) {
            self.term_record_count = disk.synced_count;
        }
        Ok(())
    }

    fn apply_next_entry(&mut self, now: Time, outputs: &mut OutputQueue) -> Result<(), StateError> {
        let batch = self.node.mut_store().apply_next_entry()?;
        let is_leader = self.is_leader();
        outputs.extend(batch.deltas.into_iter().map(|delta| ControllerOutput::Delta { delta, is_leader }));
        let removal = self.pending_removal.take_if(|removal| removal.last_index < self.node.store().applied_index);
        if let Some(PendingRemoval { raft_id, address: Some(address), .. }) = removal.filter(|_| is_leader) {
            self.send_body(address, Body::Removed { raft_id }, outputs);
        }
        let Some(change) = batch.member_change else { return Ok(()) };
        tracing::info!(?change, "the controller group changed");
        self.node.apply_conf_change(&create_conf_change(change))?;
        match change {
            MemberChange::AddLearner { raft_id, run_id, .. } if is_leader => {
                self.election.authorized_runs.insert(raft_id, run_id);
                self.election.deadline = now;
            }
            MemberChange::Remove(raft_id) => {
                let address = self.contacts.remove(&raft_id).map(|contact| contact.address);
                let last_index = self.node.raft.raft_log.last_index();
                self.pending_removal = Some(PendingRemoval { raft_id, address, last_index });
                self.election.authorized_runs.remove(&raft_id);
            }
            _ => {}
        }
        if is_leader && !self.is_voter() {
            // An earlier leader proposed this member's removal.
            self.node.raft.become_follower(self.get_term(), raft::INVALID_ID);
            self.observe_role(now);
        } else if is_leader {
            self.update_followers(now);
        }
        Ok(())
    }

    fn send_message(&mut self, now: Time, message: Message, outputs: &mut OutputQueue) {
        if let Some(request) = self.copy_vote_request_for_learner(&message) {
            self.send_message(now, request, outputs);
        }
        if message.msg_type == MessageType::MsgSnapshot {
            self.start_snapshot_transfer(now, message, outputs);
        } else if let Some((address, wire)) = self.prepare_message(&message) {
            self.send_body(address, Body::Raft(Box::new(wire)), outputs);
        }
    }
}
