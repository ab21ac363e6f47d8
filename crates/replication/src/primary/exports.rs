//! Serves the sessions of backups: a snapshot, and then the rows that are live at its position.
//!
//! While a session exists, compactions keep all rows of the copy, except the erased ones, which the session keeps in memory.
//! A hole ends it, because the replica that fills the hole may have dropped rows that the snapshot needs.

use super::Primary;
use crate::StateMachine;
use crate::copy::{ShardCopy, get_shard_keys};
use crate::environment::Environment;
use crate::export::{ExportCursor, ExportRefusal, ExportStep, ShardExportRequest, ShardExportResponse};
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
    /// Has the seed of the digests that follow, if any do.
    Opening(Option<u64>),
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
    /// The steps that wait for the answers to earlier ones, by their ordinals, and the number that have started.
    waiting_steps: BTreeMap<u64, (Requester, ExportStep)>,
    step_count: u64,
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
            Phase::Opening(_) => None,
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

    fn send_no_bytes(&mut self, environment: &mut Environment, shard: ShardId) {
        let (cursor, is_last) = (self.cursor, matches!(self.phase, Phase::Rows(..)));
        self.send_response(environment, shard, ShardExportResponse::Snapshot { cursor, bytes: Bytes::new(), is_last });
    }

    fn decline_requests(&mut self, environment: &mut Environment, shard: ShardId, refusal: ExportRefusal) {
        self.send_response(environment, shard, ShardExportResponse::Declined(refusal));
        for (requester, _) in std::mem::take(&mut self.waiting_steps).into_values() {
            requester.send_response(environment, shard, ShardExportResponse::Declined(refusal));
        }
    }

    fn has_due_step(&self) -> bool {
        self.is_answered && self.waiting_steps.contains_key(&self.step_count)
    }

    /// Starts the next step if it is due. Returns `false` if it does not fit the phase.
    fn start_step(&mut self, environment: &mut Environment, shard: ShardId) -> bool {
        let due_step = self.is_answered.then(|| self.waiting_steps.remove(&self.step_count));
        let Some((requester, step)) = due_step.flatten() else { return true };
        (self.requester, self.is_answered, self.step_count) = (requester, false, self.step_count + 1);
        match (step, &mut self.phase) {
            (ExportStep::AddDigests(digests), Phase::Snapshot(sender)) => {
                sender.add_digests(digests);
                self.send_no_bytes(environment, shard);
            }
            (ExportStep::ReadSnapshot, Phase::Snapshot(_)) => {}
            (ExportStep::ReadSnapshot, Phase::Rows(..)) => self.send_no_bytes(environment, shard),
            (ExportStep::ReadRows(region), Phase::Rows(index, read_id))
                if region.overlaps(&region)
                    && (Region { keys: get_shard_keys(shard), indexes: 0..=*index }).covers(&region) =>
            {
                *read_id = Some(environment.storage.start_read(Read::Scan(region), ROW_RESPONSE_BYTES.get()));
            }
            _ => return false,
        }
        true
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
        let (cursor, ordinal, step) = match request {
            ShardExportRequest::Open => return self.open_session(environment, requester, None),
            ShardExportRequest::Resume { seed } => return self.open_session(environment, requester, Some(seed)),
            ShardExportRequest::Close(cursor) => {
                self.exports.retain(|session| session.cursor != cursor || !session.is_answered);
                return requester.send_response(environment, shard, ShardExportResponse::Closed);
            }
            ShardExportRequest::ReadSnapshot(cursor) => (cursor, None, ExportStep::ReadSnapshot),
            ShardExportRequest::ReadRows(cursor, region) => (cursor, None, ExportStep::ReadRows(region)),
            ShardExportRequest::Step { cursor, ordinal, step } => (cursor, Some(ordinal), step),
        };
        let is_named = |session: &mut Session| {
            let ordinal_limit = session.step_count + ExportStep::MAX_WINDOW_SIZE as u64;
            session.cursor == cursor && ordinal.map_or(session.is_answered, |ordinal| ordinal < ordinal_limit)
        };
        let Some(mut session) = self.exports.extract_if(.., is_named).next() else {
            return requester.send_response(
                environment,
                shard,
                ShardExportResponse::Declined(ExportRefusal::SessionEnded),
            );
        };
        if ordinal.is_none() {
            session.cursor = self.issue_cursor();
        }
        if let Some(ordinal) = ordinal.or(Some(session.step_count)).filter(|&ordinal| ordinal >= session.step_count) {
            session.waiting_steps.insert(ordinal, (requester, step));
        }
        self.exports.push(Session { deadline, ..session });
    }

    fn issue_cursor(&mut self) -> ExportCursor {
        self.round_count += 1;
        ExportCursor { epoch: self.assignment.epoch, number: self.round_count }
    }

    fn open_session(&mut self, environment: &mut Environment, requester: Requester, seed: Option<u64>) {
        if self.exports.len() >= MAX_SESSION_COUNT {
            self.exports.remove(0).decline_requests(environment, self.assignment.shard, ExportRefusal::SessionEnded);
        }
        let cursor = self.issue_cursor();
        self.exports.push(Session {
            cursor,
            requester,
            is_answered: false,
            waiting_steps: BTreeMap::new(),
            step_count: 0,
            phase: Phase::Opening(seed),
            deadline: environment.context.now + SESSION_TIMEOUT,
            erased_rows: ErasedRows::default(),
        });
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
            self.exports.remove(ordinal).decline_requests(environment, shard, ExportRefusal::Incomplete);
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
                _ if session.start_step(environment, shard) => return true,
                _ => ExportRefusal::SessionEnded,
            };
            session.decline_requests(environment, shard, refusal);
            false
        });
        copy.pin = (!sessions.is_empty()).then(|| copy.pin.take().unwrap_or_default());
        for session in &mut sessions {
            self.schedule_review(session.deadline);
            if let Phase::Opening(seed) = session.phase {
                // A deposed primary cannot commit this, so its snapshot never ends.
                self.open_log(copy).0.append_barrier(environment.storage, now);
                session.phase = Phase::Snapshot(SnapshotSender::for_export(copy, seed.unwrap_or(0)).into());
                if seed.is_some() {
                    session.send_no_bytes(environment, shard);
                }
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
            // Other work runs between two steps.
            if session.has_due_step() {
                self.schedule_review(now);
            }
        }
        self.exports = sessions;
    }
}
