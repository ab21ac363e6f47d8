//! Many requests in flight without a future for each.

use crate::Node;
use crate::inbox::Command;
use crate::responder::{Responder, reject_request};
use listcast_group::{ErrorCode, OperationError, Request, Response};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use tokio::sync::mpsc;

/// The largest number of requests of one pipeline whose results have not been received.
pub const MAX_PIPELINE_REQUESTS: usize = 65_536;

/// The tag that was passed to [`RequestSender::submit`], and the request's result.
pub type TaggedResult = (u64, Result<Response, OperationError>);

/// The submitting half of [`Node::open_pipeline`].
#[derive(Clone)]
pub struct RequestSender {
    node: Node,
    results: mpsc::UnboundedSender<TaggedResult>,
    outstanding_count: Arc<AtomicUsize>,
}

/// The receiving half of [`Node::open_pipeline`]. Results of different requests may arrive in any order.
pub struct ResultReceiver {
    results: mpsc::UnboundedReceiver<TaggedResult>,
    outstanding_count: Arc<AtomicUsize>,
}

impl Node {
    /// Opens a pipeline: requests go in with a tag, and their results come out of one queue.
    pub fn open_pipeline(&self) -> (RequestSender, ResultReceiver) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let outstanding_count = Arc::<AtomicUsize>::default();
        (
            RequestSender { node: self.clone(), results: sender, outstanding_count: outstanding_count.clone() },
            ResultReceiver { results: receiver, outstanding_count },
        )
    }
}

impl RequestSender {
    /// Enqueues `request`. On `Ok`, exactly one result with `tag` follows. The only `Err` is `overloaded`, while
    /// [`MAX_PIPELINE_REQUESTS`] requests are outstanding.
    pub fn submit(&self, tag: u64, request: Request) -> Result<(), OperationError> {
        if self.outstanding_count.fetch_add(1, Ordering::Relaxed) >= MAX_PIPELINE_REQUESTS {
            self.outstanding_count.fetch_sub(1, Ordering::Relaxed);
            let message = format!("{MAX_PIPELINE_REQUESTS} requests of this pipeline are outstanding");
            return Err(reject_request(&request, OperationError::refused(ErrorCode::Overloaded, message)));
        }
        self.node.push_command(Command::Submit(request, Responder::Pipeline(tag, self.results.clone())));
        Ok(())
    }
}

impl ResultReceiver {
    /// Returns the next result, or `None` once every sender is dropped and every result is received. Cancel safe.
    pub async fn recv(&mut self) -> Option<TaggedResult> {
        let result = self.results.recv().await?;
        self.outstanding_count.fetch_sub(1, Ordering::Relaxed);
        Some(result)
    }

    /// Appends 1 to `limit` results to `buffer` and returns their number, or 0 where [`Self::recv`] returns `None`.
    /// Cancel safe.
    pub async fn recv_many(&mut self, buffer: &mut Vec<TaggedResult>, limit: usize) -> usize {
        let result_count = self.results.recv_many(buffer, limit.max(1)).await;
        self.outstanding_count.fetch_sub(result_count, Ordering::Relaxed);
        result_count
    }
}
