//! Sends a snapshot in acknowledged chunks, because a fleet's snapshot exceeds the largest frame.

use super::log_store::create_conf_state;
use super::message::{Body, SnapshotChunk};
use super::replica::Replica;
use crate::output::OutputQueue;
use crate::state::{RaftId, State};
use listcast_wire::Time;
use raft::SnapshotStatus;
use raft::eraftpb::{Message, Snapshot};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

const CHUNK_BYTES: usize = 256 << 10;
/// Larger snapshots are dropped by the receiver. One of a million peers takes about 100 MB.
const MAX_SNAPSHOT_BYTES: usize = 1 << 30;
/// A transfer starts again if a chunk is not acknowledged within this time.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct SnapshotTransfers {
    outgoing: BTreeMap<RaftId, OutgoingTransfer>,
    /// The index of the snapshot being received, and its bytes so far.
    incoming: (u64, Vec<u8>),
}

struct OutgoingTransfer {
    message: Message,
    sent_bytes: usize,
    deadline: Time,
}

impl SnapshotTransfers {
    pub fn clear_outgoing(&mut self) {
        self.outgoing.clear();
    }

    pub fn is_sending(&self) -> bool {
        !self.outgoing.is_empty()
    }
}

impl Replica {
    pub(super) fn start_snapshot_transfer(&mut self, now: Time, message: Message, outputs: &mut OutputQueue) {
        let raft_id = message.to;
        self.transfers.outgoing.insert(raft_id, OutgoingTransfer { message, sent_bytes: 0, deadline: now });
        self.send_next_chunk(now, raft_id, outputs);
    }

    fn send_next_chunk(&mut self, now: Time, raft_id: RaftId, outputs: &mut OutputQueue) {
        let Some(mut transfer) = self.transfers.outgoing.remove(&raft_id) else { return };
        let snapshot = transfer.message.get_snapshot();
        let end = snapshot.data.len().min(transfer.sent_bytes + CHUNK_BYTES);
        if let Some((address, mut wire)) = self.prepare_message(&transfer.message) {
            wire.snapshot_chunk = Some(SnapshotChunk {
                index: snapshot.get_metadata().index,
                term: snapshot.get_metadata().term,
                offset: transfer.sent_bytes as u64,
                is_last: end == snapshot.data.len(),
                bytes: snapshot.data.slice(transfer.sent_bytes..end),
            });
            self.send_body(address, Body::Raft(Box::new(wire)), outputs);
        }
        (transfer.sent_bytes, transfer.deadline) = (end, now + CHUNK_TIMEOUT);
        self.transfers.outgoing.insert(raft_id, transfer);
    }

    pub fn handle_snapshot_ack(
        &mut self,
        now: Time,
        raft_id: RaftId,
        index: u64,
        byte_count: u64,
        outputs: &mut OutputQueue,
    ) {
        let Some(transfer) = self.transfers.outgoing.get(&raft_id) else { return };
        if (transfer.message.get_snapshot().get_metadata().index, transfer.sent_bytes as u64) == (index, byte_count) {
            self.followers.entry(raft_id).and_modify(|follower| follower.last_progress_time = now);
            self.send_next_chunk(now, raft_id, outputs);
        }
    }

    pub(super) fn expire_snapshot_transfers(&mut self, now: Time) {
        self.transfers.outgoing.retain(|&raft_id, transfer| {
            let is_running = self.node.raft.prs().get(raft_id).is_some_and(|progress| progress.pending_snapshot != 0);
            if is_running && now > transfer.deadline {
                self.node.report_snapshot(raft_id, SnapshotStatus::Failure);
            }
            is_running && now <= transfer.deadline
        });
    }

    /// Adds a chunk, and returns the snapshot once it is complete and valid.
    pub(super) fn receive_chunk(
        &mut self,
        leader: SocketAddr,
        chunk: SnapshotChunk,
        outputs: &mut OutputQueue,
    ) -> Option<Snapshot> {
        if chunk.offset == 0 {
            self.transfers.incoming = (chunk.index, Vec::new());
        }
        let (index, bytes) = &mut self.transfers.incoming;
        if (*index, bytes.len() as u64) != (chunk.index, chunk.offset) || bytes.len() > MAX_SNAPSHOT_BYTES {
            return None;
        }
        bytes.extend_from_slice(&chunk.bytes);
        if !chunk.is_last {
            let (raft_id, byte_count) = (self.options.raft_id, bytes.len() as u64);
            self.send_body(leader, Body::SnapshotAck { raft_id, index: chunk.index, byte_count }, outputs);
            return None;
        }
        let mut snapshot = Snapshot { data: std::mem::take(bytes).into(), ..Snapshot::default() };
        let state = State::decode_snapshot(&snapshot.data)
            .inspect_err(|error| tracing::warn!(%error, "ignored a malformed controller snapshot"))
            .ok()?;
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (chunk.index, chunk.term);
        metadata.set_conf_state(create_conf_state(&state.tables.members));
        Some(snapshot)
    }
}
