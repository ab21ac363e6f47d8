//! Serves the sessions of backups: a snapshot, and then the rows that are live at its position.
//!
//! While a session exists, compactions keep all rows of the copy, except the erased ones, which the session keeps in memory.
//! A hole ends it, because the replica that fills the hole may have dropped rows that the snapshot needs.

use super::Primary;
use crate::StateMachine;
use crate::copy::{ShardCopy, get_shard_keys};
use crate::environment::Environment;
use crate::export::{ExportCursor, ExportRefusal, ShardExportRequest, ShardExportResponse};
use crate::message::Body;
use crate::snapshot::SnapshotSender;
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_storage::{Read, ReadId, ReadResult, Region, Row};
use listcast_wire::{Endpoint, Lane, Threshold, ThresholdKind, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A session ends this long after its last request.
const SESSION_TIMEOUT: Duration = Duration::from_secs(30);
/// A further session ends the one that has been idle for longest.
const MAX_SESSION_COUNT: usize = 4;
/// An answer ends with the key that reaches this size.
const ROW_RESPONSE_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Snapshot, 256 << 10, 512);
/// A session ends once this much of its snapshot has been erased. The backup then takes a new snapshot of the shard.
const MAX_ERASED_BYTES: usize = 64 << 20;

/// The process that waits for an answer, and the ID of its request.
#[derive(Clone, Copy)]
pub(crate) struct Requester {
    pub endpoint: Endpoint,
    pub request_id: u64,
}

impl Requester {
    pub fn send_response(self, environment: &mut Environment, shard: ShardId, response: ShardExportResponse) {
        let has_data = matches!(response, ShardExportResponse::Snapshot { .. } | ShardExportResponse::Rows { .. });
        let body = Body::ExportResponse { request_id: self.request_id, response: response.into() };
        environment.send_message(self.endpoint, if has_data { Lane::Backlog } else { Lane::Data }, shard, body);
    }
}

enum Phase {
    Opening,
    Snapshot(Box<SnapshotSender>),
    /// The snapshot at this index has been encoded. Its end waits for the commit.
    Committing(u64, Bytes),
    /// The snapshot at this index has been sent.
    Rows(u64, Option<ReadId>),
}

pub(super) struct Session {
    /// The one in the answer to the last request.
    cursor: ExportCursor,
    requester: Requester,
    is_answered: bool,
    phase: Phase,
    deadline: Time,
    erased_rows: ErasedRows,
}

/// The rows of a snapshot that have been erased since, by key.
#[derive(Default)]
struct ErasedRows {
    rows: BTreeMap<Bytes, Row>,
    byte_count: usize,
}

impl ErasedRows {
    /// Adds those of `covered` that `rows` lack. If they exceed the size of a response, `covered` ends earlier.
    fn complete_rows(&self, covered: &mut Region, rows: &mut Vec<Row>) {
        let erased = self.rows.range(covered.keys.start.clone()..).map(|(_, row)| row);
        let erased = erased.take_while(|row| covered.keys.contains(&row.key));
        let is_absent = |row: &&Row| rows.binary_search_by(|other| other.key.cmp(&row.key)).is_err();
        let absent = erased.filter(|row| covered.indexes.contains(&row.index)).filter(is_absent);
        let (mut added_rows, mut added_bytes, mut end_key) = (Vec::new(), 0, None);
        for row in absent {
            if added_bytes >= ROW_RESPONSE_BYTES.get() {
                end_key = Some(row.key.clone());
                break;
            }
            added_bytes += row.key.len() + row.value.len();
            added_rows.push(row.clone());
        }
        covered.keys.end = end_key.unwrap_or_else(|| covered.keys.end.clone());
        rows.retain(|row| covered.keys.contains(&row.key));
        rows.append(&mut added_rows);
        rows.sort_by(|first, second| first.key.cmp(&second.key));
    }
}

impl Session {
    /// Keeps `row` if the snapshot may need it. One that has no index yet will follow the row's erasure.
    pub fn keep_row(&mut self, row: &Row) {
        let snapshot_index = match &self.phase {
            Phase::Opening => None,
            Phase::Snapshot(sender) => sender.index,
            Phase::Committing(index, _) | Phase::Rows(index, _) => Some(*index),
        };
        if snapshot_index >= Some(row.index) {
            self.erased_rows.byte_count += size_of::<Row>() + row.key.len() + row.value.len();
            self.erased_rows.rows.insert(row.key.clone(), row.clone());
        }
    }

    pub fn get_snapshot_mut(&mut self) -> Option<&mut SnapshotSender> {
        if let Phase::Snapshot(sender) = &mut self.phase { Some(sender) } else { None }
    }

    fn send_response(&mut self, environment: &mut Environment, shard: ShardId, response: ShardExportResponse) {
        if !std::mem::replace(&mut self.is_answered, true) {
            self.requester.send_response(environment, shard, response);
        }
    }
}

impl Primary {
    pub fn handle_export_request(
        &mut self,
        environment: &mut Environment,
        requester: Requester,
        request: ShardExportRequest,
    ) {
        let (shard, deadline) = (self.assignment.shard, environment.context.now + SESSION_TIMEOUT);
        let mut erased_rows = ErasedRows::default();
        let mut take_phase = |cursor| {
            let is_named = |session: &mut Session| session.cursor == cursor && session.is_answered;
            let session = self.exports.extract_if(.., is_named).next()?;
            erased_rows = session.erased_rows;
            Some(session.phase)
        };
        let phase = match request {
            ShardExportRequest::Open => Some(Phase::Opening),
            ShardExportRequest::ReadSnapshot(cursor) => {
                take_phase(cursor).filter(|phase| matches!(phase, Phase::Snapshot(_)))
            }
            ShardExportRequest::ReadRows(cursor, region) => match take_phase(cursor) {
                Some(Phase::Rows(index, _))
                    if region.overlaps(&region)
                        && (Region { keys: get_shard_keys(shard), indexes: 0..=index }).covers(&region) =>
                {
                    let read_id = environment.storage.start_read(Read::Scan(region), ROW_RESPONSE_BYTES.get());
                    Some(Phase::Rows(index, Some(read_id)))
                }
                _ => None,
            },
            ShardExportRequest::Close(cursor) => {
                take_phase(cursor);
                return requester.send_response(environment, shard, ShardExportResponse::Closed);
            }
        };
        let refusal = ShardExportResponse::Declined(ExportRefusal::SessionEnded);
        let Some(phase) = phase else { return requester.send_response(environment, shard, refusal) };
        if self.exports.len() >= MAX_SESSION_COUNT {
            self.exports.remove(0).send_response(environment, shard, refusal);
        }
        self.round_count += 1;
        let cursor = ExportCursor { epoch: self.assignment.epoch, number: self.round_count };
        self.exports.push(Session { cursor, requester, is_answered: false, phase, deadline, erased_rows });
    }

    /// Returns `result` unless a session has waited for it.
    pub fn handle_export_read(
        &mut self,
        environment: &mut Environment,
        id: ReadId,
        result: ReadResult,
    ) -> Option<ReadResult> {
        let find_session = |session: &Session| match session.phase {
            Phase::Rows(index, read_id) => (read_id == Some(id)).then_some(index),
            _ => None,
        };
        let found = self.exports.iter().enumerate().find_map(|(ordinal, next)| Some((ordinal, find_session(next)?)));
        let Some((ordinal, index)) = found else { return Some(result) };
        let (shard, ReadResult { mut covered, mut rows, is_complete, .. }) = (self.assignment.shard, result);
        if is_complete {
            let session = &mut self.exports[ordinal];
            session.phase = Phase::Rows(index, None);
            session.erased_rows.complete_rows(&mut covered, &mut rows);
            session.send_response(
                environment,
                shard,
                ShardExportResponse::Rows { cursor: session.cursor, covered, rows },
            );
        } else {
            let refusal = ShardExportResponse::Declined(ExportRefusal::Incomplete);
            self.exports.remove(ordinal).send_response(environment, shard, refusal);
        }
        None
    }

    /// Ends the sessions that cannot go on, and answers the requests for snapshots.
    pub(super) fn serve_exports<M: StateMachine>(&mut self, environment: &mut Environment, copy: &mut ShardCopy<M>) {
        let (now, shard, mut sessions) = (environment.context.now, copy.shard, std::mem::take(&mut self.exports));
        sessions.retain_mut(|session| {
            let refusal = match copy.complete_checkpoint_count {
                _ if !self.is_serving() => ExportRefusal::NotPrimary,
                None => ExportRefusal::Incomplete,
                _ if session.deadline <= now || session.erased_rows.byte_count > MAX_ERASED_BYTES => {
                    ExportRefusal::SessionEnded
                }
                _ => return true,
            };
            session.send_response(environment, shard, ShardExportResponse::Declined(refusal));
            false
        });
        copy.pin = (!sessions.is_empty()).then(|| copy.pin.take().unwrap_or_default());
        for session in &mut sessions {
            self.schedule_review(session.deadline);
            if matches!(session.phase, Phase::Opening) {
                // A deposed primary cannot commit this, so its snapshot never ends.
                self.open_log(copy).0.append_barrier(environment.storage, now);
                session.phase = Phase::Snapshot(SnapshotSender::for_export(copy).into());
            }
            if let (Phase::Snapshot(sender), false) = (&mut session.phase, session.is_answered) {
                let bytes = sender.take_exported_bytes(environment.storage, copy);
                match sender.index.filter(|_| sender.is_installed()) {
                    Some(index) => {
                        self.open_log(copy).0.request_commit(now);
                        session.phase = Phase::Committing(index, bytes);
                    }
                    None => {
                        let response = ShardExportResponse::Snapshot { cursor: session.cursor, bytes, is_last: false };
                        session.send_response(environment, shard, response);
                    }
                }
            }
            if let Phase::Committing(index, bytes) = &session.phase
                && *index <= copy.commit_index
            {
                let response =
                    ShardExportResponse::Snapshot { cursor: session.cursor, bytes: bytes.clone(), is_last: true };
                session.phase = Phase::Rows(*index, None);
                session.send_response(environment, shard, response);
            }
        }
        self.exports = sessions;
    }
}
