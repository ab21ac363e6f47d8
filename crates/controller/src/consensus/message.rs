//! Messages between controllers, and their conversion from and to the types of raft-rs.

use crate::ControllerOutput;
use crate::state::{RaftId, RunId, get_run_id};
use bytes::Bytes;
use listcast_directory::control::Sender;
use listcast_wire::{DirectoryVersion, Lane, PeerId};
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// The Raft messages that cross the network. A position in this table is the wire code.
const MESSAGE_TYPES: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

/// An opaque message from one peer's [`crate::Controller`] to another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConsensusMessage {
    /// Absent if the sender has never joined a cluster.
    pub(crate) cluster_id: Option<[u8; 16]>,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft(Box<RaftMessage>),
    /// The receiver of a snapshot has its first `byte_count` bytes.
    SnapshotAck {
        raft_id: RaftId,
        index: u64,
        byte_count: u64,
    },
    /// The process may have lost what `raft_id` acknowledged, and does not follow the leader of `term`.
    Restarted {
        raft_id: RaftId,
        term: u64,
    },
    /// A controller without a leader looks for the others. Any peer answers with `Announcement`.
    Discovery {
        raft_id: RaftId,
        commit_index: u64,
    },
    Announcement(Announcement),
    /// Committed entries from the asker's commit index on, from a member that cannot become the leader.
    CommittedEntries(Vec<LogEntry>),
    /// The leader has committed the removal of `raft_id`.
    Removed {
        raft_id: RaftId,
    },
}

/// What a peer knows about the controllers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub commit_index: u64,
    pub directory_version: DirectoryVersion,
    pub controllers: Vec<SocketAddr>,
}

/// How far a voter's log can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LogCondition {
    /// The process has caught up with a leader since it started, so it has lost nothing.
    Current,
    /// The log was read from a disk that may have been rolled back.
    Restored,
    /// The log is lost, and not yet wholly replaced.
    Empty,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    pub index: u64,
    pub is_member_change: bool,
    /// An encoded batch, or empty in the first entry of a term.
    pub payload: Bytes,
}

impl From<&Entry> for LogEntry {
    fn from(entry: &Entry) -> Self {
        let is_member_change = entry.entry_type == EntryType::EntryConfChange;
        let payload = if is_member_change { &entry.context } else { &entry.data };
        Self { term: entry.term, index: entry.index, is_member_change, payload: payload.clone() }
    }
}

impl From<LogEntry> for Entry {
    fn from(LogEntry { term, index, is_member_change, payload }: LogEntry) -> Self {
        if is_member_change {
            Self { term, index, entry_type: EntryType::EntryConfChange, context: payload, ..Self::default() }
        } else {
            Self { term, index, data: payload, ..Self::default() }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub index: u64,
    pub term: u64,
    pub offset: u64,
    pub is_last: bool,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub recipient: PeerId,
    /// From a leader: the run of the recipient that it enrolled, or that it knew before its election began.
    /// In a vote: the run that asked for it.
    pub authorized_run: Option<RunId>,
    pub log_condition: LogCondition,
    pub snapshot_chunk: Option<SnapshotChunk>,
    pub to: RaftId,
    pub from: RaftId,
    pub term: u64,
    pub commit: u64,
    type_code: u8,
    commit_term: u64,
    log_term: u64,
    index: u64,
    entries: Vec<LogEntry>,
    reject: bool,
    reject_hint: u64,
}

/// Makes `vote` count only for the process `candidate`. After a rollback, the next one may ask in the same term with a
/// shorter log. The run ID is kept in `context`, which raft-rs leaves empty in a vote.
pub(super) fn bind_vote(vote: &mut Message, candidate: &Sender) {
    vote.context = listcast_wire::encode(&get_run_id(&candidate.exchange_key));
}

fn get_bound_run(message: &Message) -> Option<RunId> {
    let is_vote =
        matches!(message.msg_type, MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse);
    is_vote.then(|| listcast_wire::decode(&message.context).ok()).flatten()
}

impl RaftMessage {
    /// Returns `None` for a type that does not cross the network. A snapshot's data is left out.
    pub fn from_raft(message: &Message, recipient: PeerId, log_condition: LogCondition) -> Option<Self> {
        Some(Self {
            recipient,
            authorized_run: get_bound_run(message),
            log_condition,
            snapshot_chunk: None,
            to: message.to,
            from: message.from,
            term: message.term,
            commit: message.commit,
            type_code: MESSAGE_TYPES.iter().position(|&message_type| message_type == message.msg_type)? as u8,
            commit_term: message.commit_term,
            log_term: message.log_term,
            index: message.index,
            entries: message.entries.iter().map(LogEntry::from).collect(),
            reject: message.reject,
            reject_hint: message.reject_hint,
        })
    }

    /// Returns `None` if the fields break an assumption of raft-rs.
    pub fn into_raft(self) -> Option<Message> {
        let are_counters_valid = self.term > 0 && self.term.max(self.index) < u64::MAX / 2;
        let is_contiguous = || self.entries.iter().zip(self.index + 1..).all(|(entry, index)| entry.index == index);
        // raft-rs gives an index beyond its log the term 0, so it would take that term for a match.
        let has_missing_term = self.get_type() == Some(MessageType::MsgAppend)
            && ((self.log_term == 0 && self.index > 0) || self.entries.iter().any(|entry| entry.term == 0));
        if self.from == 0 || self.from == self.to || !are_counters_valid || !is_contiguous() || has_missing_term {
            return None;
        }
        Some(Message {
            msg_type: self.get_type()?,
            to: self.to,
            from: self.from,
            term: self.term,
            commit: self.commit,
            commit_term: self.commit_term,
            log_term: self.log_term,
            index: self.index,
            entries: self.entries.into_iter().map(Entry::from).collect(),
            reject: self.reject,
            reject_hint: self.reject_hint,
            ..Message::default()
        })
    }

    pub fn get_type(&self) -> Option<MessageType> {
        MESSAGE_TYPES.get(usize::from(self.type_code)).copied()
    }

    pub fn is_from_leader(&self) -> bool {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgSnapshot, MsgTimeoutNow};
        matches!(self.get_type(), Some(MsgAppend | MsgHeartbeat | MsgSnapshot | MsgTimeoutNow))
    }

    /// Returns the vote of a peer whose log is lost, if this is a request for one. It needs no state, because an
    /// election counts at most one such vote, on top of a quorum that intersects every other. With `is_forced`, it
    /// counts as the vote of a rolled-back disk, of which an election tolerates one.
    pub fn create_empty_vote(&self, candidate: &Sender, is_forced: bool) -> Option<Self> {
        let msg_type = match self.get_type()? {
            MessageType::MsgRequestPreVote => MessageType::MsgRequestPreVoteResponse,
            MessageType::MsgRequestVote => MessageType::MsgRequestVoteResponse,
            _ => return None,
        };
        let mut vote = Message { msg_type, to: self.from, from: self.to, term: self.term, ..Message::default() };
        bind_vote(&mut vote, candidate);
        Self::from_raft(&vote, candidate.peer_id, if is_forced { LogCondition::Restored } else { LogCondition::Empty })
    }
}

impl Body {
    pub fn into_output(self, cluster_id: Option<[u8; 16]>, address: SocketAddr) -> ControllerOutput {
        let message_type = if let Self::Raft(message) = &self { message.get_type() } else { None };
        let lane = match message_type {
            Some(MessageType::MsgHeartbeat | MessageType::MsgHeartbeatResponse) => Lane::Unreliable,
            Some(MessageType::MsgSnapshot) => Lane::Bulk,
            _ => Lane::Control,
        };
        ControllerOutput::ToController { address, lane, message: ConsensusMessage { cluster_id, body: self } }
    }
}
