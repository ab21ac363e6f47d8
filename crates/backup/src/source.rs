//! Reads from the cluster, at a limited rate, and repeats what has failed.

use crate::BackupError;
use listcast_group::{ErrorCode, OperationError};
use listcast_peer::{ExportRequest, ExportResponse};
use listcast_wire::{Backoff, get_encoded_length};
use std::cell::Cell;
use std::fmt::Display;
use std::time::Duration;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// A storage node of the running cluster, and a clock.
#[allow(async_fn_in_trait, reason = "a backup runs on one thread")]
pub trait Source {
    /// Passes `request` to the node. An error is final unless it is `unavailable` or `overloaded`.
    async fn read_export(&self, request: ExportRequest) -> Result<ExportResponse, OperationError>;

    /// Returns the time since a fixed moment.
    fn get_elapsed_time(&self) -> Duration;

    /// Returns once `duration` has passed.
    async fn sleep(&self, duration: Duration);
}

pub(crate) struct Reader<'a, S> {
    pub source: &'a S,
    pub bytes_per_second: Option<u64>,
    /// When the responses so far are paid for.
    resume_time: Cell<Duration>,
}

pub(crate) fn report_unavailable(subject: impl Display, cause: impl Display) -> BackupError {
    BackupError::Unavailable { subject: subject.to_string(), cause: cause.to_string() }
}

impl<'a, S: Source> Reader<'a, S> {
    pub fn new(source: &'a S, bytes_per_second: Option<u64>) -> Self {
        Self { source, bytes_per_second, resume_time: Cell::default() }
    }

    /// Makes one attempt to read a part of `subject`. `select` takes the expected variant from the response.
    pub async fn read_export<T>(
        &self,
        subject: impl Display,
        request: ExportRequest,
        select: fn(ExportResponse) -> Option<T>,
    ) -> Result<T, BackupError> {
        let start_time = self.source.get_elapsed_time();
        let response = self.source.read_export(request).await.map_err(|error| match error.code {
            ErrorCode::Unavailable | ErrorCode::Overloaded => report_unavailable(&subject, error.message),
            _ => BackupError::Refused(error),
        })?;
        if let Some(rate) = self.bytes_per_second {
            let cost = Duration::from_secs_f64(get_encoded_length(&response) as f64 / rate.max(1) as f64);
            self.resume_time.update(|time| time.max(start_time) + cost);
            self.source.sleep(self.resume_time.get().saturating_sub(self.source.get_elapsed_time())).await;
        }
        select(response).ok_or_else(|| report_unavailable(subject, "the node has answered another request"))
    }
}

/// The failures of one part of a backup since it last made progress.
pub(crate) struct Retry {
    timeout: Duration,
    first_failure_time: Option<Duration>,
    backoff: Backoff,
}

impl Retry {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, first_failure_time: None, backoff: Backoff::default() }
    }

    /// Waits for the next attempt. Returns `error` if that cannot help, or if the timeout has passed.
    pub async fn wait_after(&mut self, source: &impl Source, error: BackupError) -> Result<(), BackupError> {
        let now = source.get_elapsed_time();
        if !matches!(error, BackupError::Unavailable { .. })
            || now - *self.first_failure_time.get_or_insert(now) >= self.timeout
        {
            return Err(error);
        }
        source.sleep(self.backoff.next_delay(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
        Ok(())
    }

    /// Calls `attempt` until it succeeds, or [`Self::wait_after`] fails.
    pub async fn repeat_attempts<T>(
        mut self,
        source: &impl Source,
        attempt: impl AsyncFn() -> Result<T, BackupError>,
    ) -> Result<T, BackupError> {
        loop {
            match attempt().await {
                Ok(value) => return Ok(value),
                Err(error) => self.wait_after(source, error).await?,
            }
        }
    }
}
