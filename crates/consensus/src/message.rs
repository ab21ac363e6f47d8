//! The messages between two nodes. Each may be lost, repeated or reordered.

use crate::configuration::RaftId;
use crate::log::LogPosition;
use crate::raft_message::RaftMessage;
use crate::{FinalId, Generation, HistoryPosition};
use listcast_wire::{Lane, PeerId, as_positional};
use minicbor::{Decode, Encode};
use raft::eraftpb::MessageType;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// An opaque message from one node's [`crate::Consensus`] to another's.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
pub struct ConsensusMessage {
    /// Absent if the sender has never joined a cluster.
    #[cbor(n(0), with = "as_positional")]
    pub(crate) cluster_id: Option<[u8; 16]>,
    #[cbor(n(1), with = "as_positional")]
    pub(crate) final_id: Option<FinalId>,
    #[n(2)]
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum Body {
    #[n(0)]
    Raft(#[cbor(n(0), with = "as_positional")] Box<RaftMessage>),
    /// The process `raft_id` has the first `byte_count` bytes of the snapshot at `index`.
    #[n(1)]
    SnapshotAck {
        #[n(0)]
        raft_id: RaftId,
        #[n(1)]
        index: u64,
        #[n(2)]
        byte_count: u64,
    },
    /// Describes the sender, and asks any node for a `Report`.
    #[n(2)]
    Query {
        #[n(0)]
        round: u64,
        #[n(1)]
        fence: Option<Fence>,
        #[n(2)]
        report: Box<Report>,
    },
    /// `round` is that of the query, or 0 without one.
    #[n(3)]
    Report {
        #[n(0)]
        round: u64,
        #[n(1)]
        report: Box<Report>,
        #[cbor(n(2), with = "as_positional")]
        member_addresses: Vec<SocketAddr>,
    },
    #[n(4)]
    Dismissal(#[n(0)] Dismissal),
}

/// Asks a member to end its Raft instance and to promise `generation` (rule 5).
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Fence {
    #[n(0)]
    pub member: PeerId,
    #[cbor(n(1), with = "as_positional")]
    pub generation: Generation,
    /// Whether an operator asserts that the member's disk was not rolled back (rule 11).
    #[n(2)]
    pub is_trusted: bool,
}

/// The configuration that is committed at `index` of `generation` does not name the process `raft_id`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Dismissal {
    #[n(0)]
    pub raft_id: RaftId,
    #[cbor(n(1), with = "as_positional")]
    pub generation: Generation,
    #[n(2)]
    pub index: u64,
    /// Whether a majority has stored that the node is no member, so that no recovery needs its log.
    #[n(3)]
    pub may_erase: bool,
}

/// Whether a process has made its promise for a fence, and has run no Raft instance since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FenceState {
    #[default]
    None,
    Syncing,
    Durable,
}

/// The condition of one process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Report {
    /// The ID of its Raft instance or, if none is running, of the next one.
    #[n(0)]
    pub raft_id: RaftId,
    #[n(1)]
    pub is_running: bool,
    #[n(2)]
    pub has_leader: bool,
    #[cbor(n(3), with = "as_positional")]
    pub promise: Generation,
    #[cbor(n(4), with = "as_positional")]
    pub fence: FenceState,
    /// Absent if the disk is empty or damaged.
    #[n(5)]
    pub log: Option<LogSummary>,
    /// The final ID and the version of the last state that was published to the node.
    #[cbor(n(6), with = "as_positional")]
    pub published: (Option<FinalId>, u64),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct LogSummary {
    #[cbor(n(0), with = "as_positional")]
    pub log_id: Option<FinalId>,
    #[cbor(n(1), with = "as_positional")]
    pub position: LogPosition,
    /// Whether the log is known not to be rolled back (rule 8).
    #[n(2)]
    pub is_trusted: bool,
    /// Whether the node would coordinate a recovery if its log were the best.
    #[n(3)]
    pub is_candidate: bool,
    /// The position of its committed state, unless that is unknown or superseded.
    #[cbor(n(4), with = "as_positional")]
    pub history_position: Option<HistoryPosition>,
    /// Whether the configuration of that state has one voter.
    #[n(5)]
    pub has_sole_voter: bool,
    /// If the log is of a predecessor of the node's cluster, the version at which that predecessor has started.
    #[n(6)]
    pub predecessor_version: Option<u64>,
}

impl Report {
    pub fn has_predecessor_log(&self) -> bool {
        self.log.is_some_and(|log| log.predecessor_version.is_some())
    }

    pub fn get_history_position(&self) -> Option<HistoryPosition> {
        self.log?.history_position
    }
}

impl Body {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Raft(message) => match message.get_type() {
                Some(MessageType::MsgHeartbeat | MessageType::MsgHeartbeatResponse) => Lane::Unreliable,
                Some(MessageType::MsgSnapshot) => Lane::Bulk,
                _ => Lane::Control,
            },
            _ => Lane::Control,
        }
    }
}
