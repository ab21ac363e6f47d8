//! The totals of what HTTP clients can make a node hold: descriptors, connections and bodies.

use listcast_auth::Role;
use listcast_group::{ErrorCode, OperationError};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_UNAUTHENTICATED_COUNT: usize = 1024;
const MAX_HTTP_CONNECTION_COUNT: usize = 4096;
/// The bodies of requests and responses share this size. Those of the read-only tokens have as much again.
const MAX_TOTAL_BODY_BYTES: usize = 64 << 20;
/// The part of a body that only the number of connections limits, so that large bodies block no small one.
const UNCOUNTED_BODY_BYTES: usize = 8 << 10;

/// An HTTP connection takes two descriptors, and a WebSocket one. Together they leave 3/8 of the limit to the storage.
pub(crate) struct Limits {
    /// The connections of one listener that have shown no token.
    pub max_unauthenticated_count: usize,
    pub max_stream_count: usize,
    max_http_count: usize,
    http_connections: Arc<Semaphore>,
    body_bytes: Arc<Semaphore>,
    monitor_body_bytes: Arc<Semaphore>,
}

/// One body's part of the total, until it is dropped.
pub(crate) struct BodyReservation(OwnedSemaphorePermit);

impl Limits {
    /// Also raises the process's soft limit of descriptors to its hard limit.
    pub fn new() -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
            tracing::warn!(%error, "cannot raise the limit of open files");
        }
        let descriptor_count = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |count| count as usize);
        let max_http_count = MAX_HTTP_CONNECTION_COUNT.min(descriptor_count / 16);
        Self {
            max_unauthenticated_count: MAX_UNAUTHENTICATED_COUNT.min(descriptor_count / 16),
            max_stream_count: descriptor_count / 4,
            max_http_count,
            http_connections: Semaphore::new(max_http_count).into(),
            body_bytes: Semaphore::new(MAX_TOTAL_BODY_BYTES).into(),
            monitor_body_bytes: Semaphore::new(MAX_TOTAL_BODY_BYTES).into(),
        }
    }

    /// Counts an HTTP connection with a token of `role`, until the result is dropped.
    pub fn reserve_connection(&self, role: Role) -> Result<OwnedSemaphorePermit, OperationError> {
        let limit = role.get_connection_limit(self.max_http_count);
        let permit = self.http_connections.clone().try_acquire_owned().ok();
        permit.filter(|_| self.max_http_count - self.http_connections.available_permits() <= limit).ok_or_else(|| {
            OperationError::refused(ErrorCode::Overloaded, format!("the node has {limit} HTTP connections"))
        })
    }

    /// Returns an empty reservation for a client with `role`.
    pub fn start_body(&self, role: Role) -> BodyReservation {
        let semaphore = if role < Role::Application { &self.monitor_body_bytes } else { &self.body_bytes };
        BodyReservation(semaphore.clone().try_acquire_many_owned(0).expect("the semaphore is never closed"))
    }
}

impl BodyReservation {
    pub fn release_all(&mut self) {
        drop(self.0.split(self.0.num_permits()));
    }

    /// Extends it to a body of `byte_count` bytes.
    pub fn extend_to(&mut self, byte_count: usize) -> Result<(), OperationError> {
        let missing_bytes = byte_count.saturating_sub(UNCOUNTED_BODY_BYTES + self.0.num_permits());
        let permit = self.0.semaphore().clone().try_acquire_many_owned(missing_bytes.try_into().unwrap_or(u32::MAX));
        permit.map(|permit| self.0.merge(permit)).map_err(|_| {
            let message = format!("the bodies of all HTTP requests and responses exceed {MAX_TOTAL_BODY_BYTES} bytes");
            OperationError::refused(ErrorCode::Overloaded, message)
        })
    }
}
