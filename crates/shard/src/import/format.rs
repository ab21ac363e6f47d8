//! The shard records of release 0.1.0. These types are frozen: the order of their fields and variants is the format.
#![expect(dead_code, reason = "some fields are decoded only to be skipped")]

use bytes::Bytes;
use serde::Deserialize;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

pub(super) type Peer = [u8; 16];
/// The issuing node's incarnation, and a number.
pub(super) type SessionId = (u64, u64);
pub(super) type Verdict = Result<u64, ErrorCode>;

/// The first bytes of the keys. A copy ID, a hash, a name with a length byte and a suffix follow.
pub(super) const HEADER_TABLE: u8 = b'h';
pub(super) const GROUP_LOG_TABLE: u8 = b'l';
pub(super) const MESSAGE_TABLE: u8 = b'm';
pub(super) const TOMBSTONE_TABLE: u8 = b't';

pub(super) fn get_key_table(generation: u64) -> u8 {
    b'0' + (generation % 3) as u8
}

#[derive(Deserialize)]
pub(super) enum Header {
    /// Only development builds before the release wrote it.
    V1(CopySummary),
    /// The range has the offsets of the group log.
    V2(CopySummary, Range<u64>),
}

#[derive(Clone, Deserialize)]
pub(super) struct CopySummary {
    pub shard: u32,
    pub copy_id: u64,
    pub epoch: u64,
    pub index: u64,
    pub group_count: usize,
    pub clock: u64,
    pub key_generation: u64,
    pub key_expiry_generation: u64,
    pub callers: BTreeMap<Peer, Caller>,
}

#[derive(Clone, Default, Deserialize)]
pub(super) struct Caller {
    pub incarnation: u64,
    pub last_call_clock: u64,
    pub window: Window,
    /// Least recently used first.
    pub sessions: Vec<(SessionId, Window)>,
    pub highest_forgotten_session: SessionId,
}

#[derive(Clone, Default, Deserialize)]
pub(super) struct Window {
    pub floor: u64,
    pub calls: VecDeque<LoggedCall>,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct LoggedCall {
    pub counter: u64,
    pub group_hash: u64,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub(super) enum ErrorCode {
    Unauthorized,
    InvalidRequest,
    GroupNotFound,
    GroupExists,
    NotMember,
    Forbidden,
    PayloadTooLarge,
    Overloaded,
    Unavailable,
    Superseded,
    StorageFull,
    SubscriberExists,
    TakenOver,
    SessionExpired,
}

#[derive(Default, Deserialize)]
pub(super) struct Group {
    pub exists: bool,
    pub is_open: bool,
    pub admins: Vec<Peer>,
    pub last_sequence: u64,
    pub member_count: usize,
    pub recipients: BTreeMap<Peer, Recipient>,
    pub retained: Vec<(u64, u64)>,
}

#[derive(Default, Deserialize)]
pub(super) struct Recipient {
    pub cursor: u64,
    pub expired_through: u64,
    pub progress_clock: u64,
    pub intervals: Vec<Interval>,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Interval {
    pub first_sequence: u64,
    pub last_sequence: u64,
    pub join_index: u64,
    /// 0 while the interval is open.
    pub leave_index: u64,
}

#[derive(Deserialize)]
pub(super) struct StoredMessage {
    pub clock: u64,
    pub sequence: u64,
    pub sender: Peer,
    pub payload: Bytes,
}

#[derive(Deserialize)]
pub(super) struct LogRecord<'a> {
    pub copy_id: u64,
    pub shard: u32,
    pub entry: &'a [u8],
}

#[derive(Deserialize)]
pub(super) enum Entry {
    StartEpoch(u64),
    Barrier,
    Call(Box<CallEntry>),
    Cursors { peer: Peer, reports: Vec<CursorReport> },
    Tick { clock: u64, retention_millis: u64, forgotten_callers: Vec<Peer> },
    Expire { group: String, through: u64, stalled_before: u64 },
}

#[derive(Deserialize)]
pub(super) struct CallEntry {
    pub caller: Peer,
    pub incarnation: u64,
    pub counter: u64,
    pub floor: u64,
    pub session: Option<SessionTag>,
    pub group: String,
    pub verdict: Verdict,
    pub effect: Option<Operation>,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct SessionTag {
    pub id: SessionId,
    pub counter: u64,
    pub floor: u64,
    pub is_retry: bool,
}

#[derive(Deserialize)]
pub(super) struct CursorReport {
    pub group: String,
    pub cursor: u64,
    pub confirmed_leave_index: u64,
    pub is_progressing: bool,
}

#[derive(Deserialize)]
pub(super) enum Operation {
    Create { members: Vec<Peer>, is_open: bool },
    Delete,
    Join { peer: Option<Peer> },
    Leave { peer: Option<Peer> },
    SetAdmin { peer: Peer, is_admin: bool },
    Send { payload: Bytes, idempotency_key: Option<String> },
    Ack { sequence: u64 },
    Describe,
    ListMembers { after: Option<Peer>, limit: u32 },
}
