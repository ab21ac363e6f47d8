//! The raft-rs ready loop: persists, sends and applies.

use super::Instance;
use crate::consensus::Environment;
use crate::message::Body;
use crate::raft_message::{RaftMessage, SnapshotChunk};
use crate::{ConsensusError, StateMachine};
use listcast_wire::Time;
use raft::eraftpb::{Message, MessageType};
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

impl<M: StateMachine> Instance<M> {
    pub fn get_disk_delay(&self, now: Time) -> Duration {
        self.pending_writes.front().map_or(Duration::ZERO, |write| now - write.start_time)
    }

    pub(super) fn process_readies(
        &mut self,
        now: Time,
        environment: &mut Environment<M>,
    ) -> Result<(), ConsensusError> {
        while !self.is_removed {
            let durable_count = environment.disk.get_durable_count();
            while let Some(write) = self.pending_writes.pop_front_if(|write| write.record_count <= durable_count) {
                self.node.on_persist_ready(write.ready_number);
                write.messages.into_iter().for_each(|message| self.send_message(now, message, environment));
            }
            // A snapshot is applied at once, but raft-rs must not be told before it is durable.
            self.node.advance_apply_to(self.log().applied_index.min(self.node.raft.raft_log.persisted));
            if !self.node.has_ready() {
                break;
            }
            self.process_ready(now, environment)?;
        }
        Ok(())
    }

    fn process_ready(&mut self, now: Time, environment: &mut Environment<M>) -> Result<(), ConsensusError> {
        let mut ready = self.node.ready();
        self.persist_ready(&ready, environment)?;
        let mut messages = ready.take_persisted_messages();
        // A heartbeat response acknowledges no entry, so a slow disk need not look like a lost follower.
        let heartbeat_responses =
            messages.extract_if(.., |message| message.msg_type == MessageType::MsgHeartbeatResponse);
        for message in ready.take_messages().into_iter().chain(heartbeat_responses) {
            self.send_message(now, message, environment);
        }
        let (ready_number, committed_count) = (ready.number(), ready.committed_entries().len());
        if self.pending_writes.len() >= MAX_PENDING_WRITE_COUNT {
            self.pending_writes.pop_back();
        }
        let record_count = environment.disk.synced_count;
        self.pending_writes.push_back(PendingWrite { ready_number, record_count, start_time: now, messages });
        self.node.advance_append_async(ready);
        if !self.is_removed {
            (0..committed_count).try_for_each(|_| self.apply_next_entry(now))?;
        }
        let is_leader = self.is_leader();
        environment.publish_outputs(self.node.mut_store(), is_leader);
        Ok(())
    }

    fn persist_ready(&mut self, ready: &raft::Ready, environment: &mut Environment<M>) -> Result<(), ConsensusError> {
        let (raft_id, commit_index) = (self.node.raft.id, self.node.raft.raft_log.committed);
        let log = self.node.mut_store();
        let (has_snapshot, previous_commit_index) = (!ready.snapshot().is_empty(), log.commit_index);
        if has_snapshot {
            *log = *self.pending_snapshot.take().ok_or_else(|| ConsensusError::from_cause("a snapshot has no data"))?;
        }
        ready.entries().iter().try_for_each(|entry| log.append_entry(entry.clone()))?;
        // A removed member may hold the best log. If that log still names it, it can coordinate a recovery.
        let removal_index = log.find_removal_index(raft_id).filter(|&index| index <= commit_index);
        (log.commit_index, self.is_removed) = removal_index.map_or((commit_index, false), |index| (index - 1, true));
        if has_snapshot {
            environment.disk.write_image(Some(log));
        } else if log.commit_index != previous_commit_index || !ready.entries().is_empty() {
            environment.disk.write_update(log.commit_index, ready.entries());
        }
        Ok(())
    }

    fn apply_next_entry(&mut self, now: Time) -> Result<(), ConsensusError> {
        let Some(previous) = self.node.mut_store().apply_next_entry()? else { return Ok(()) };
        let next = &self.log().configuration;
        if previous.is_joint() {
            tracing::info!(voters = ?next.voters.keys(), "the controller group changed");
        }
        for change in previous.list_changes(next) {
            self.node.apply_conf_change(&change).map_err(ConsensusError::from_cause)?;
        }
        if self.is_leader() {
            self.update_followers(now);
        }
        Ok(())
    }

    fn send_message(&mut self, now: Time, message: Message, environment: &mut Environment<M>) {
        if message.msg_type == MessageType::MsgSnapshot {
            self.start_snapshot_transfer(now, message, environment);
        } else {
            self.transmit_message(&message, None, environment);
        }
    }

    pub(super) fn transmit_message(
        &self,
        message: &Message,
        chunk: Option<SnapshotChunk>,
        environment: &mut Environment<M>,
    ) {
        let wire = RaftMessage::from_raft(self.log().configuration.generation, message);
        if let Some((address, mut wire)) = self.find_address(message.to, environment).zip(wire) {
            wire.snapshot_chunk = chunk;
            environment.send_body(address, Body::Raft(wire));
        }
    }
}
