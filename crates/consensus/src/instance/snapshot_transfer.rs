//! Sends a snapshot in acknowledged chunks, because a fleet's snapshot exceeds the largest frame.

use super::Instance;
use super::timers::MAX_ELECTION_TIMEOUT;
use crate::StateMachine;
use crate::configuration::RaftId;
use crate::consensus::Environment;
use crate::raft_message::SnapshotChunk;
use listcast_wire::Time;
use raft::SnapshotStatus;
use raft::eraftpb::Message;

const CHUNK_BYTES: usize = 256 << 10;

pub(super) struct SnapshotTransfer {
    message: Message,
    sent_bytes: usize,
    /// The transfer starts again unless the last chunk is acknowledged by then.
    deadline: Time,
}

impl<M: StateMachine> Instance<M> {
    pub(super) fn start_snapshot_transfer(&mut self, now: Time, message: Message, environment: &mut Environment<M>) {
        self.send_next_chunk(now, SnapshotTransfer { message, sent_bytes: 0, deadline: now }, environment);
    }

    fn send_next_chunk(&mut self, now: Time, mut transfer: SnapshotTransfer, environment: &mut Environment<M>) {
        let snapshot = transfer.message.get_snapshot();
        let end = snapshot.data.len().min(transfer.sent_bytes + CHUNK_BYTES);
        let chunk = SnapshotChunk {
            index: snapshot.get_metadata().index,
            term: snapshot.get_metadata().term,
            offset: transfer.sent_bytes as u64,
            is_last: end == snapshot.data.len(),
            bytes: snapshot.data.slice(transfer.sent_bytes..end),
        };
        self.transmit_message(&transfer.message, Some(chunk), environment);
        (transfer.sent_bytes, transfer.deadline) = (end, now + MAX_ELECTION_TIMEOUT);
        self.leadership.transfers.insert(transfer.message.to, transfer);
    }

    /// `progress` is the snapshot's index and the number of its bytes that `raft_id` has.
    pub fn handle_snapshot_ack(
        &mut self,
        now: Time,
        raft_id: RaftId,
        progress: (u64, u64),
        environment: &mut Environment<M>,
    ) {
        let is_acknowledged = |_: &RaftId, transfer: &mut SnapshotTransfer| {
            (transfer.message.get_snapshot().get_metadata().index, transfer.sent_bytes as u64) == progress
        };
        let transfer = self.leadership.transfers.extract_if(raft_id..=raft_id, is_acknowledged).next();
        if let Some((_, transfer)) = transfer {
            self.leadership.record_progress(now, raft_id);
            self.send_next_chunk(now, transfer, environment);
        }
    }

    pub(super) fn expire_snapshot_transfers(&mut self, now: Time) {
        self.leadership.transfers.retain(|&raft_id, transfer| {
            let is_running = self.node.raft.prs().get(raft_id).is_some_and(|progress| progress.pending_snapshot != 0);
            if is_running && now > transfer.deadline {
                self.node.report_snapshot(raft_id, SnapshotStatus::Failure);
            }
            is_running && now <= transfer.deadline
        });
    }
}
