//! The protocol with which a backup reads a shard from its primary, and the copy that a restore makes of the result.
//!
//! A *session* is one snapshot, and then any number of reads of the rows up to its position. See `journal/online-backup.md`.

use crate::log::LogHistory;
use crate::message::{Body, ReplicaMessage};
use bytes::Bytes;
use listcast_directory::{Epoch, LogPosition, ShardId};
use listcast_storage::{Region, Row};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Names the state of a session after one answer. A repeated request has no effect, because it has an old cursor or ordinal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportCursor {
    pub(crate) epoch: Epoch,
    pub(crate) number: u64,
}

/// A request to the primary of a shard. It needs protocol version 5.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardExportRequest {
    /// Starts a session, and returns the first bytes of its snapshot.
    Open,
    /// Returns the next bytes of the snapshot.
    ReadSnapshot(ExportCursor),
    /// Returns the rows of a part of this region, which must end at or before the snapshot's index.
    ReadRows(ExportCursor, Region),
    /// Ends the session.
    Close(ExportCursor),
    /// Like [`Self::Open`], but returns no bytes, so that [`ExportStep::AddDigests`] can follow. It needs protocol version 6.
    Resume {
        /// That of the digests.
        seed: u64,
    },
    /// A request that need not wait for the answers to earlier ones. It needs protocol version 6, and keeps the cursor.
    Step {
        /// That of the session's first answer.
        cursor: ExportCursor,
        /// The number of earlier steps. The primary answers them in this order.
        ordinal: u64,
        /// What to do.
        step: ExportStep,
    },
}

/// The contents of a [`ShardExportRequest::Step`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExportStep {
    /// Names further records that the snapshot need not repeat, from [`KnownRecords::list_digests`]. It returns no bytes.
    AddDigests(Vec<[u8; 8]>),
    /// See [`ShardExportRequest::ReadSnapshot`]. After the end, it returns no bytes.
    ReadSnapshot,
    /// See [`ShardExportRequest::ReadRows`].
    ReadRows(Region),
}

impl ExportStep {
    /// The limit on the unanswered steps of a session.
    pub const MAX_WINDOW_SIZE: usize = 8;
}

/// The records that earlier sessions have sent. The next one, with any primary, sends only those that differ.
#[derive(Default)]
pub struct KnownRecords {
    /// The encoded records by their keys.
    pub records: BTreeMap<Bytes, Bytes>,
}

/// The answer to a [`ShardExportRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardExportResponse {
    /// A piece of what [`KnownRecords::apply_snapshot`] takes.
    Snapshot {
        /// For the next request.
        cursor: ExportCursor,
        /// The bytes, which may be none.
        bytes: Bytes,
        /// Whether the snapshot ends here. It is then committed, and has every entry that was committed before the session.
        is_last: bool,
    },
    /// Every row of `covered` that is live at the snapshot's position, and possibly others.
    Rows {
        /// For the next request.
        cursor: ExportCursor,
        /// A part of the requested region.
        covered: Region,
        /// The rows.
        rows: Vec<Row>,
    },
    /// The session has ended as requested.
    Closed,
    /// The session has ended, or has not started.
    Declined(ExportRefusal),
}

/// The reason for [`ShardExportResponse::Declined`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ExportRefusal {
    /// The receiver is not the serving primary.
    #[error("its primary has changed")]
    NotPrimary,
    /// The primary's copy has holes.
    #[error("its primary lacks a part of the backlog")]
    Incomplete,
    /// The session has expired, or the request does not fit its state.
    #[error("its primary has ended the session")]
    SessionEnded,
}

/// The state of a shard at one position, without its records and rows.
pub struct ExportedSnapshot {
    /// The encoded header.
    pub header: Bytes,
    pub(crate) history: LogHistory,
}

impl ExportedSnapshot {
    /// Returns the position, which is committed.
    pub fn get_position(&self) -> LogPosition {
        self.history.get_last_position()
    }

    /// Returns whether the log has the committed entry at `position`. The rows up to it are then those of this history.
    pub fn descends_from(&self, position: LogPosition) -> bool {
        self.history.descends_from(position)
    }
}

impl ReplicaMessage {
    /// Returns the message that asks the primary of `shard`. Its answer repeats `request_id`.
    pub fn from_export_request(shard: ShardId, request_id: u64, request: ShardExportRequest) -> Self {
        Self { shard, body: Body::ExportRequest { request_id, request: request.into() } }
    }

    /// Returns whether this answers a [`ShardExportRequest`], and so is not for a replica.
    pub fn is_export_response(&self) -> bool {
        matches!(self.body, Body::ExportResponse { .. })
    }

    /// Returns the request's ID and the answer, if this [is one](Self::is_export_response).
    pub fn into_export_response(self) -> Option<(u64, ShardExportResponse)> {
        let Body::ExportResponse { request_id, response } = self.body else { return None };
        Some((request_id, *response))
    }
}
