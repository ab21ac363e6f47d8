//! How a process enters and leaves the Raft group (rules 2, 3 and 10).

use crate::configuration::RaftId;
use crate::instance::Instance;
use crate::log::Log;
use crate::message::{Body, Dismissal};
use crate::raft_message::{RaftMessage, SnapshotChunk};
use crate::{Consensus, ConsensusError, Generation, Origin, StateMachine};
use listcast_wire::Time;
use raft::eraftpb::{Message, MessageType};
use std::net::SocketAddr;

/// Larger snapshots are dropped. One of a million peers takes about 100 MB.
const MAX_SNAPSHOT_BYTES: usize = 1 << 30;

#[derive(Default)]
pub(crate) struct IncomingSnapshot {
    /// The sender and the snapshot's index.
    source: (RaftId, u64),
    bytes: Vec<u8>,
}

impl<M: StateMachine> Consensus<M> {
    pub(crate) fn handle_raft_message(&mut self, now: Time, origin: Origin, mut wire: RaftMessage) {
        let (generation, chunk) = (wire.generation, wire.snapshot_chunk.take());
        let Some(message) = wire.into_raft() else { return };
        let is_own_generation = |instance: &Instance<M>| instance.log().configuration.generation == generation;
        if message.to != self.raft_id || !self.instance.as_deref().is_none_or(is_own_generation) {
            if message.msg_type == MessageType::MsgHeartbeat {
                self.send_report(now, origin.address, 0);
            }
            return;
        }
        self.environment.contacts.record_origin(now, origin, Some(message.from));
        if message.msg_type == MessageType::MsgSnapshot {
            let log = chunk.and_then(|chunk| self.receive_chunk(origin.address, message.from, chunk));
            let log = log.filter(|log| log.configuration.generation == generation);
            if let Some(Err(error)) = log.map(|log| self.install_snapshot(now, origin, message, log)) {
                self.discard_log(&error);
            }
        } else if let Some(instance) = &mut self.instance {
            instance.handle_message(now, origin.peer_id, message);
        } else {
            self.request_snapshot(origin.address, generation, &message);
        }
    }

    /// Answers a leader like a follower with an empty log. The process starts no Raft instance, and so casts no vote,
    /// before it has a log of that generation.
    fn request_snapshot(&mut self, address: SocketAddr, generation: Generation, message: &Message) {
        let msg_type = match message.msg_type {
            MessageType::MsgAppend => MessageType::MsgAppendResponse,
            MessageType::MsgHeartbeat => MessageType::MsgHeartbeatResponse,
            _ => return,
        };
        let Message { from: to, to: from, term, index, .. } = *message;
        let response = Message { msg_type, to, from, term, index, reject: true, ..Message::default() };
        if let Some(wire) = RaftMessage::from_raft(generation, &response) {
            self.environment.send_body(address, Body::Raft(wire));
        }
    }

    /// Adds a chunk. Returns the snapshot once it is complete, if it names this process and has this group's ID.
    fn receive_chunk(&mut self, address: SocketAddr, from: RaftId, chunk: SnapshotChunk) -> Option<Box<Log<M>>> {
        if chunk.offset == 0 {
            self.incoming_snapshot = IncomingSnapshot { source: (from, chunk.index), bytes: Vec::new() };
        }
        let IncomingSnapshot { source, bytes } = &mut self.incoming_snapshot;
        if (*source, bytes.len() as u64) != ((from, chunk.index), chunk.offset) || bytes.len() > MAX_SNAPSHOT_BYTES {
            return None;
        }
        bytes.extend_from_slice(&chunk.bytes);
        if !chunk.is_last {
            let body = Body::SnapshotAck { raft_id: self.raft_id, index: chunk.index, byte_count: bytes.len() as u64 };
            self.environment.send_body(address, body);
            return None;
        }
        let log = Log::decode_snapshot(&std::mem::take(bytes), chunk.index, chunk.term)
            .inspect_err(|error| tracing::warn!(%error, "ignored a malformed controller snapshot"))
            .ok()?;
        let is_own_group = self.environment.final_id.is_none_or(|final_id| log.configuration.log_id == Some(final_id));
        let names_process = log.configuration.find_peer(self.raft_id) == Some(self.environment.options.peer_id);
        (is_own_group && names_process).then_some(log)
    }

    fn install_snapshot(
        &mut self,
        now: Time,
        origin: Origin,
        mut message: Message,
        log: Box<Log<M>>,
    ) -> Result<(), ConsensusError> {
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (log.applied_index, log.get_applied_term());
        metadata.set_conf_state(log.configuration.create_conf_state());
        match &mut self.instance {
            Some(instance) => instance.handle_snapshot(now, origin.peer_id, message, log),
            // The new instance has the snapshot already, and acknowledges it once it is durable.
            None => self.start_instance(now, log)?.handle_message(now, origin.peer_id, message),
        }
        Ok(())
    }

    /// Replaces the stored log by `log`, which names this process, and starts Raft on it.
    pub(crate) fn start_instance(&mut self, now: Time, log: Box<Log<M>>) -> Result<&mut Instance<M>, ConsensusError> {
        assert!(self.instance.is_none(), "Raft ID {} already has an instance", self.raft_id);
        self.environment.disk.write_image(Some(&log));
        (self.idle_log, self.fenced, self.recovery, self.is_trusted) = (None, None, None, true);
        Ok(self.instance.insert(Instance::new(now, self.raft_id, *log, &mut self.environment)?))
    }

    /// The leader may be deposed, so its word counts only if it is at least as recent as the local log.
    pub(crate) fn handle_dismissal(&mut self, Dismissal { raft_id, generation, index, may_erase }: Dismissal) {
        let Some(log) = self.get_log().filter(|_| raft_id == self.raft_id) else { return };
        let covers_index = |local_index| (generation, index) >= (log.configuration.generation, local_index);
        if self.instance.is_some() {
            // A generation that never committed may have been abandoned for an earlier one.
            if covers_index(log.applied_index) || (!log.is_state_committed() && !self.has_leader()) {
                self.end_instance();
            }
        } else if may_erase
            && (covers_index(log.get_last_index()) || log.superseding_id.is_some() || self.has_predecessor_log())
        {
            tracing::info!("this peer is no longer a controller");
            (self.idle_log, self.is_trusted) = (None, false);
            self.environment.disk.write_image::<M>(None);
        }
    }
}
