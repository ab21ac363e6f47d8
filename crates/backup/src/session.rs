//! One session with the primary of a shard, with several requests in flight.

use crate::source::{Reader, report_unavailable};
use crate::{BackupError, Source};
use futures_util::StreamExt;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesOrdered;
use listcast_directory::ShardId;
use listcast_peer::{ExportRequest, ExportResponse};
use listcast_shard::{ExportCursor, ExportStep, ShardExportRequest, ShardExportResponse};
use std::time::Duration;

/// The window starts with one request, and grows by one with each answer within this time. A slower answer halves it,
/// because further requests would only queue behind a slow link or the rate limit, until they time out.
const MAX_PARALLEL_LATENCY: Duration = Duration::from_secs(1);

type TimedResponse = (Result<ShardExportResponse, BackupError>, Duration);

pub(crate) struct Session<'a, S> {
    reader: &'a Reader<'a, S>,
    shard: ShardId,
    cursor: ExportCursor,
    /// The number of steps that were requested. It is `None` before protocol version 6, which has no window.
    step_count: Option<u64>,
    window_size: usize,
    responses: FuturesOrdered<LocalBoxFuture<'a, TimedResponse>>,
}

pub(crate) fn report_shard_failure(shard: ShardId, cause: impl std::fmt::Display) -> BackupError {
    report_unavailable(format_args!("shard {shard}"), cause)
}

pub(crate) fn report_wrong_response(shard: ShardId) -> BackupError {
    report_shard_failure(shard, "its primary has answered another request")
}

async fn call_primary(
    reader: &Reader<'_, impl Source>,
    shard: ShardId,
    request: ShardExportRequest,
) -> Result<ShardExportResponse, BackupError> {
    let select = |response| if let ExportResponse::Shard(response) = response { Some(response) } else { None };
    match reader.read_export(format!("shard {shard}"), ExportRequest::Shard(shard, request), select).await? {
        ShardExportResponse::Declined(refusal) => Err(report_shard_failure(shard, refusal)),
        response => Ok(response),
    }
}

impl<'a, S: Source> Session<'a, S> {
    /// Starts a session with `request`, and returns it with the first answer.
    pub async fn open(
        reader: &'a Reader<'a, S>,
        shard: ShardId,
        request: ShardExportRequest,
        has_window: bool,
    ) -> Result<(Self, ShardExportResponse), BackupError> {
        let response = call_primary(reader, shard, request).await?;
        let ShardExportResponse::Snapshot { cursor, .. } = response else { return Err(report_wrong_response(shard)) };
        let (step_count, responses) = (has_window.then_some(0), FuturesOrdered::new());
        Ok((Self { reader, shard, cursor, step_count, window_size: 1, responses }, response))
    }

    /// Returns the number of further requests that the window allows.
    pub fn count_free_slots(&self) -> usize {
        self.window_size.saturating_sub(self.responses.len())
    }

    pub fn request_step(&mut self, step: ExportStep) {
        let (reader, shard, cursor) = (self.reader, self.shard, self.cursor);
        let request = match (self.step_count, step) {
            (Some(ordinal), step) => ShardExportRequest::Step { cursor, ordinal, step },
            (None, ExportStep::ReadSnapshot) => ShardExportRequest::ReadSnapshot(cursor),
            (None, ExportStep::ReadRows(region)) => ShardExportRequest::ReadRows(cursor, region),
            (None, ExportStep::AddDigests(_)) => unreachable!("only a session with a window resumes a snapshot"),
        };
        self.step_count = self.step_count.map(|count| count + 1);
        self.responses.push_back(Box::pin(async move {
            let start_time = reader.source.get_elapsed_time();
            (call_primary(reader, shard, request).await, reader.source.get_elapsed_time() - start_time)
        }));
    }

    /// Returns the answer to the oldest request, if one is in flight.
    pub async fn receive_response(&mut self) -> Result<Option<ShardExportResponse>, BackupError> {
        let Some((response, latency)) = self.responses.next().await else { return Ok(None) };
        let response = response?;
        if let ShardExportResponse::Snapshot { cursor, .. } | ShardExportResponse::Rows { cursor, .. } = response {
            self.cursor = cursor;
        }
        self.window_size = match self.step_count {
            Some(_) if latency < MAX_PARALLEL_LATENCY => ExportStep::MAX_WINDOW_SIZE.min(self.window_size + 1),
            _ => self.window_size.div_ceil(2),
        };
        Ok(Some(response))
    }

    pub async fn close(self) {
        // The session would expire by itself.
        drop(call_primary(self.reader, self.shard, ShardExportRequest::Close(self.cursor)).await);
    }
}
