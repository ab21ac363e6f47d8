//! The wire form of raft-rs's messages. No byte from the network or the disk reaches its protobuf parser.

use crate::Generation;
use crate::configuration::RaftId;
use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

/// The Raft messages that cross the network. An index into this table is the wire code.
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    term: u64,
    index: u64,
    has_configuration: bool,
    /// The configuration, if there is one, and then the command.
    payload: Bytes,
}

pub(crate) fn get_payload(entry: &Entry) -> &Bytes {
    if entry.entry_type == EntryType::EntryConfChangeV2 { &entry.context } else { &entry.data }
}

impl From<&Entry> for LogEntry {
    fn from(entry: &Entry) -> Self {
        let has_configuration = entry.entry_type == EntryType::EntryConfChangeV2;
        Self { term: entry.term, index: entry.index, has_configuration, payload: get_payload(entry).clone() }
    }
}

impl From<LogEntry> for Entry {
    fn from(LogEntry { term, index, has_configuration, payload }: LogEntry) -> Self {
        if has_configuration {
            Self { term, index, entry_type: EntryType::EntryConfChangeV2, context: payload, ..Self::default() }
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
    pub generation: Generation,
    pub to: RaftId,
    pub from: RaftId,
    pub snapshot_chunk: Option<SnapshotChunk>,
    type_code: u8,
    term: u64,
    commit: u64,
    commit_term: u64,
    log_term: u64,
    index: u64,
    entries: Vec<LogEntry>,
    reject: bool,
    reject_hint: u64,
}

impl RaftMessage {
    /// Returns `None` for a type that does not cross the network. A snapshot's data is left out.
    pub fn from_raft(generation: Generation, message: &Message) -> Option<Box<Self>> {
        Some(Box::new(Self {
            generation,
            to: message.to,
            from: message.from,
            snapshot_chunk: None,
            type_code: MESSAGE_TYPES.iter().position(|&message_type| message_type == message.msg_type)? as u8,
            term: message.term,
            commit: message.commit,
            commit_term: message.commit_term,
            log_term: message.log_term,
            index: message.index,
            entries: message.entries.iter().map(LogEntry::from).collect(),
            reject: message.reject,
            reject_hint: message.reject_hint,
        }))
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
}
