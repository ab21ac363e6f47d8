//! The messages between the replicas of a shard.

use bytes::Bytes;
use listcast_directory::{Epoch, LogPosition, ShardId};
use listcast_storage::Row;
use serde::{Deserialize, Serialize};

/// A message between two replicas of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMessage {
    pub(crate) shard: ShardId,
    /// The primary's epoch, or the highest epoch that the backup has promised.
    pub(crate) epoch: Epoch,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    ToBackup {
        /// Counts the primary's attempts to synchronize this backup. Answers of earlier rounds are ignored.
        round: u64,
        message: ToBackup,
    },
    ToPrimary {
        round: u64,
        message: ToPrimary,
    },
    /// Asks the primary for fewer calls, because they compete with a copy that the sender is sending. It has no epoch.
    Yield,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ToBackup {
    /// Asks for [`ToPrimary::Position`]. Like every message of a primary, it fences the earlier epochs.
    Probe,
    /// Encoded log entries. Answered by an ack once they are durable, or at once if there are none.
    Append {
        previous: LogPosition,
        entries: Vec<Bytes>,
        /// Every follower has the entries up to this index.
        trim_index: u64,
    },
    /// One part of a whole copy. Parts count from 0 within a round.
    Transfer { number: u64, part: TransferPart },
    /// The receiver is neither a member nor a target, and may delete its copy.
    Release,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TransferPart {
    /// A piece of a batch of the in-memory state. Appends may follow the last piece of the last batch.
    State { bytes: Bytes, is_last: bool },
    /// Stored messages, idempotency keys and tombstones.
    Rows(Vec<Row>),
    /// The copy is whole once its log reaches `index`, by when every row that was not sent is obsolete.
    End { index: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ToPrimary {
    /// The end of the backup's log, or `None` if it is absent or damaged. Also the rejection of an append or a part.
    Position(Option<LogPosition>),
    /// The backup's log is a prefix of the primary's.
    Ack {
        /// The entries that it holds durably, as part of a whole copy.
        durable_index: u64,
        /// The entries that it has received.
        received_index: u64,
    },
    /// The number of transfer parts received.
    TransferAck { part_count: u64 },
    /// The sender holds a copy and does not know whether it is needed.
    Inquire,
    /// The rejection of a message of an earlier epoch. It says nothing about the log: its receiver may have been
    /// appointed again, in the epoch that it names.
    Superseded,
}
