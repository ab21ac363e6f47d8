//! The messages between the replicas of a shard.

use crate::continuity::ContinuityReport;
use crate::log::{Batch, LogHistory};
use bytes::Bytes;
use listcast_directory::{Epoch, LogPosition, ShardId};
use listcast_storage::{KeyRange, Region, Row, Space};
use listcast_wire::{Endpoint, PeerIndex};
use serde::{Deserialize, Serialize};

/// A message between two replicas of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMessage {
    pub(crate) shard: ShardId,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Every such message fences the earlier epochs.
    ToBackup {
        epoch: Epoch,
        /// Counts the primary's attempts to synchronize this backup. Messages of earlier rounds are ignored.
        round: u64,
        message: ToBackup,
    },
    ToPrimary {
        epoch: Epoch,
        round: u64,
        message: ToPrimary,
    },
    /// Rejects a message of an epoch before this one.
    Superseded(Epoch),
    /// The sender holds a copy and does not know whether it is needed.
    Inquire,
    RowRequest(Box<RowRequest>),
    /// The rows of a part of the requested region, or `None` if the sender can supply no part.
    RowResponse {
        request_id: u64,
        rows: Option<Box<RegionRows>>,
        /// Whether the sender has rows of the region, but too many other requests.
        is_busy: bool,
    },
    Ping(u64),
    Pong(u64),
    /// From any storage peer. It needs protocol version 5.
    ExportRequest {
        request_id: u64,
        request: Box<crate::ShardExportRequest>,
    },
    ExportResponse {
        request_id: u64,
        response: Box<crate::ShardExportResponse>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowRequest {
    pub request_id: u64,
    pub region: Region,
    /// Whether a read waits for the rows.
    pub is_urgent: bool,
    /// Whether a holder without a complete part of `region` should send the rows that it has.
    pub accepts_incomplete: bool,
    /// The sender's log. A holder whose own has diverged supplies only the rows before that point.
    pub history: LogHistory,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RegionRows {
    pub covered: Region,
    pub rows: Vec<Row>,
    /// Whether `covered` has no other row.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ToBackup {
    /// Answered by an ack once the batch is durable. A batch without entries asks for an ack at once.
    Append {
        batch: Batch,
        /// Empty unless the receiver lags.
        later_batches: Vec<Batch>,
        commit_index: u64,
        /// No follower needs the entries up to this index.
        trim_index: u64,
    },
    /// The final indexes of a shard that has become idle. It is not answered.
    Commit { commit_index: u64, trim_index: u64 },
    /// Asks for [`ToPrimary::Log`]. A recovering primary names the end of its own log.
    Probe(Option<LogPosition>),
    /// One part of a snapshot. Parts count from 0 within a round.
    Snapshot { number: u64, part: SnapshotPart },
    /// The peers from which the receiver can fill its holes. Answered by an ack.
    Holders(Vec<PeerIndex>),
    /// Asks for [`ToPrimary::RoundTrip`] to these members.
    MeasureRoundTrip { token: u64, members: Vec<Endpoint> },
    /// The receiver's copy is not needed, and may be deleted.
    Release,
    /// Unless it is the last, the receiver reports the primary if no other one follows in time.
    Heartbeat { is_last: bool },
    /// A group has been refused for its share of the space, so a receiver whose space is scarce counts as full.
    ShareRefused,
    /// The receiver's space is scarce, although most replicas have room.
    RequestMove,
    /// Asks whether the receiver still follows the sender. Answered by [`ToPrimary::Checked`]. From version 5 on.
    Check(u64),
    /// The replica floor needs the receiver, which may use the headroom of a congested storage. From version 6 on.
    UseHeadroom,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SnapshotPart {
    /// Asks for the next digests of the records that the receiver has.
    DigestRequest { seed: u64, required_space: RequiredSpace },
    /// A piece of a sequence of encoded items. With `is_aligned`, it ends where an item does.
    Items { bytes: Bytes, is_aligned: bool },
    /// Asks which of these imported rows the receiver lacks. Its ack has their digests.
    RowDigests(Box<RowDigests>),
}

/// The imported rows that the sender of a snapshot has in `keys`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowDigests {
    pub keys: KeyRange,
    /// The sender may lack rows of these keys.
    pub holes: Vec<KeyRange>,
    pub digests: Vec<[u8; 8]>,
}

/// A receiver without a copy refuses a snapshot unless it has this space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequiredSpace {
    pub bytes: u64,
    /// The copy must leave this much free, or a third of the disk if that is less.
    pub margin_bytes: u64,
    /// The free space of the scarce disk from which the copy moves. The copy then only has to leave clearly more.
    pub source_free_bytes: Option<u64>,
}

/// A log that is neither absent nor damaged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IntactLog {
    pub position: LogPosition,
    pub history: LogHistory,
    /// The entries up to this index are known to be committed.
    pub commit_index: u64,
    /// All batches after the position in the probe, or none if they are too large or do not continue it.
    pub suffix: Vec<Batch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub durable_index: u64,
    pub received_index: u64,
    /// If the batches after `received_index` were lost or overtaken, their last index. Otherwise 0.
    pub missing_index: u64,
    /// Whether the copy durably has no hole.
    pub is_complete: bool,
    pub disk: DiskReport,
}

/// The condition of a host's storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskReport {
    pub space: Space,
    /// Whether its reads or its checkpoints make no progress.
    pub is_stalled: bool,
    /// Whether `space` is full because of a device error.
    pub are_writes_failing: bool,
    /// Whether a primary on this host has recently resigned for its slow syncs.
    pub is_slow: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ToPrimary {
    /// Precedes the answer to a probe.
    Disk(DiskReport),
    /// The backup's log is a prefix of the primary's.
    Ack(Ack),
    /// The answer to a probe. Also the rejection of an append or a snapshot part.
    Log(Option<IntactLog>, ContinuityReport),
    /// The number of snapshot parts received. If the last asked for digests, also those and whether more follow.
    SnapshotAck { part_count: u64, digests: Vec<[u8; 8]>, has_more_digests: bool },
    /// The copy would not fit on the backup's disk.
    NoSpace,
    /// The backup's longest round trip to the named members.
    RoundTrip { token: u64, microseconds: u32 },
    /// Precedes the answer to a probe if the log has lost the entries after this position. Only a forced recovery uses it.
    Truncated(LogPosition),
    /// The answer to [`ToBackup::Check`].
    Checked(u64),
}
