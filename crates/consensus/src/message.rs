//! The messages between two nodes. Each may be lost, repeated or reordered.

use crate::configuration::RaftId;
use crate::log::LogPosition;
use crate::raft_message::RaftMessage;
use crate::{FinalId, Generation, HistoryPosition};
use listcast_wire::{Lane, PeerId};
use raft::eraftpb::MessageType;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// An opaque message from one node's [`crate::Consensus`] to another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConsensusMessage {
    /// Absent if the sender has never joined a cluster.
    pub(crate) cluster_id: Option<[u8; 16]>,
    pub(crate) final_id: Option<FinalId>,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft(Box<RaftMessage>),
    /// The process `raft_id` has the first `byte_count` bytes of the snapshot at `index`.
    SnapshotAck {
        raft_id: RaftId,
        index: u64,
        byte_count: u64,
    },
    /// Describes the sender, and asks any node for a `Report`.
    Query {
        round: u64,
        fence: Option<Fence>,
        report: Box<Report>,
    },
    /// `round` is that of the query, or 0 without one.
    Report {
        round: u64,
        report: Box<Report>,
        member_addresses: Vec<SocketAddr>,
    },
    Dismissal(Dismissal),
}

/// Asks a member to end its Raft instance and to promise `generation` (rule 5).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Fence {
    pub member: PeerId,
    pub generation: Generation,
    /// Whether an operator asserts that the member's disk was not rolled back (rule 11).
    pub is_trusted: bool,
}

/// The configuration that is committed at `index` of `generation` does not name the process `raft_id`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Dismissal {
    pub raft_id: RaftId,
    pub generation: Generation,
    pub index: u64,
    /// Whether a majority has stored that the node is no member, so that no recovery needs its log.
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
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The ID of its Raft instance or, if none is running, of the next one.
    pub raft_id: RaftId,
    pub is_running: bool,
    pub has_leader: bool,
    pub promise: Generation,
    pub fence: FenceState,
    /// Absent if the disk is empty or damaged.
    pub log: Option<LogSummary>,
    /// The final ID and the version of the last state that was published to the node.
    pub published: (Option<FinalId>, u64),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub log_id: Option<FinalId>,
    pub position: LogPosition,
    /// Whether the log is known not to be rolled back (rule 8).
    pub is_trusted: bool,
    /// Whether the node would coordinate a recovery if its log were the best.
    pub is_candidate: bool,
    /// The position of its committed state, unless that is unknown or superseded.
    pub history_position: Option<HistoryPosition>,
    /// Whether the configuration of that state has one voter.
    pub has_sole_voter: bool,
    /// If the log is of a predecessor of the node's cluster, the version at which that predecessor has started.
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
