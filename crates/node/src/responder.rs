//! Delivery of exactly one result per request.

use crate::pipeline::TaggedResult;
use listcast_group::{ErrorCode, OperationError, Request, Response};
use tokio::sync::{mpsc, oneshot};

/// Receives the result of a command.
pub(crate) type Reply<T> = oneshot::Sender<Result<T, OperationError>>;

/// Where the result of a request goes.
pub(crate) enum Responder {
    Future(Reply<Response>),
    /// The channel is bounded by the pipeline's count of outstanding requests.
    Pipeline(u64, mpsc::UnboundedSender<TaggedResult>),
}

impl Responder {
    /// Discards `result` if the caller no longer waits for it.
    pub(crate) fn respond(self, result: Result<Response, OperationError>) {
        match self {
            Self::Future(sender) => drop(sender.send(result)),
            Self::Pipeline(tag, sender) => drop(sender.send((tag, result))),
        }
    }
}

/// Returns the error of a request that never reached the peer. An earlier attempt of a retry may have taken effect.
pub(crate) fn reject_request(request: &Request, refusal: OperationError) -> OperationError {
    let is_retry = request.session.is_some_and(|session| session.is_retry);
    if is_retry { OperationError::unknown(refusal.code, refusal.message) } else { refusal }
}

/// Returns the error of a command that did not start because the node has stopped.
pub(crate) fn create_stopped_error() -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, "the node has stopped")
}

/// Returns the error of a command that the peer had accepted when it stopped.
pub(crate) fn create_interrupted_error() -> OperationError {
    OperationError::unknown(ErrorCode::Unavailable, "the node stopped or restarted before the result arrived")
}
