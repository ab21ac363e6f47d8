//! The peer's side of a detached shard host.

use super::worker::{HostCall, Input, OwnedContext, ShardWorker, Shared, append_batch};
use super::{FlushSummary, HostStatus};
use listcast_directory::Context;
use listcast_shard::{ShardHost, ShardOutput};
use listcast_wire::{DirectoryVersion, Time};
use std::sync::{Arc, PoisonError};
use std::task::Waker;
use std::time::Duration;

/// At either limit the peer waits for the running batch, and runs the queued one itself. So a backlog forms in the socket,
/// where it is shed, and a host that hangs or panics takes the whole peer with it.
pub(super) const MAX_QUEUED_INPUT_COUNT: usize = 4096;
pub(super) const MAX_WORKER_DELAY: Duration = Duration::from_millis(50);

const QUEUE_HAS_HOST: &str = "only the queue takes the host";

pub(super) struct WorkerQueue {
    shared: Arc<Shared>,
    worker_waker: Waker,
    /// The inputs since the last flush.
    inputs: Vec<Input>,
    /// Identifies the latest context among the inputs.
    context_key: (Time, DirectoryVersion),
    outputs: Vec<ShardOutput>,
    /// The host's state after the outputs that the peer has taken.
    pub status: HostStatus,
}

impl WorkerQueue {
    pub fn new(host: ShardHost, context: &Context, worker_waker: Waker, peer_waker: Waker) -> (Self, ShardWorker) {
        let (status, context_key) = (HostStatus::from_host(&host, context.now), get_context_key(context));
        let shared = Shared::new(host, context, status, peer_waker);
        let worker = ShardWorker(shared.clone());
        (Self { shared, worker_waker, inputs: Vec::new(), context_key, outputs: Vec::new(), status }, worker)
    }

    fn push_context(&mut self, context: &Context) {
        self.context_key = get_context_key(context);
        self.inputs.push(Input::Context(OwnedContext::from_context(context)));
    }

    fn update_context(&mut self, context: &Context) {
        if self.context_key != get_context_key(context) {
            self.push_context(context);
        }
    }

    pub fn push_input(&mut self, context: &Context, input: Input) {
        self.update_context(context);
        self.inputs.push(input);
    }

    /// The context is always replaced, because a directory update may replace a version by another with the same number.
    pub fn push_call(&mut self, context: Option<&Context>, call: HostCall) {
        context.inspect(|context| self.push_context(context));
        self.inputs.push(Input::Call(call));
    }

    /// Passes the inputs to the worker, which then flushes the host, and takes the outputs of the finished batches.
    pub fn exchange_batches(&mut self, context: &Context, route_output: impl FnMut(ShardOutput)) -> FlushSummary {
        self.update_context(context);
        let mut mailbox = self.shared.lock_mailbox();
        let oldest_time = mailbox.running_time.or(mailbox.queued_time);
        let is_behind = mailbox.inputs.len() >= MAX_QUEUED_INPUT_COUNT
            || oldest_time.is_some_and(|time| context.now - time >= MAX_WORKER_DELAY);
        if is_behind {
            drop(mailbox);
            self.shared.run_batch();
            mailbox = self.shared.lock_mailbox();
        }
        append_batch(&mut mailbox.inputs, &mut self.inputs);
        mailbox.queued_time.get_or_insert(context.now);
        // The queued flush handles this timeout, and wakes the peer because the summary then differs.
        mailbox.status.summary.timeout.take_if(|timeout| *timeout <= context.now);
        self.status = mailbox.status;
        std::mem::swap(&mut mailbox.outputs, &mut self.outputs);
        drop(mailbox);
        if oldest_time.is_none() || is_behind {
            self.worker_waker.wake_by_ref();
        }
        self.outputs.drain(..).for_each(route_output);
        self.status.summary
    }

    pub fn read_host<T>(&self, read: impl FnOnce(&ShardHost) -> T) -> T {
        read(&self.shared.lock_state().as_ref().expect(QUEUE_HAS_HOST).host)
    }

    /// Ends the worker, once the host has had all its inputs.
    pub fn take_host(mut self, route_output: impl FnMut(ShardOutput)) -> ShardHost {
        let mut mailbox = self.shared.lock_mailbox();
        append_batch(&mut mailbox.inputs, &mut self.inputs);
        mailbox.queued_time.get_or_insert(self.context_key.0);
        drop(mailbox);
        self.shared.run_batch();
        let host = self.shared.lock_state().take().expect(QUEUE_HAS_HOST).host;
        std::mem::take(&mut self.shared.lock_mailbox().outputs).into_iter().for_each(route_output);
        host
    }
}

impl Drop for WorkerQueue {
    /// The storage must be closed when the peer is gone, because a new one may open it.
    fn drop(&mut self) {
        drop(self.shared.state.lock().unwrap_or_else(PoisonError::into_inner).take());
        self.worker_waker.wake_by_ref();
    }
}

fn get_context_key(context: &Context) -> (Time, DirectoryVersion) {
    (context.now, context.directory.version())
}
