//! The shard host, which is either *attached*, and runs within the peer's calls, or *detached* to a [`ShardWorker`].
//!
//! A detached host gets the same inputs in the same order, each with the time and the directory of its arrival, and
//! reads no clock. So it does what an attached one would do whose outputs are delayed, and no timer expires before an
//! earlier input is handled. See `journal/worker-threads.md`.

mod queue;
#[cfg(test)]
pub(crate) mod tests;
mod worker;

pub(crate) use worker::{OwnedContext, append_batch};
pub use worker::{ShardWorker, WorkerProgress};

use listcast_directory::Context;
use listcast_group::protocol::ToShard;
use listcast_shard::{ReplicaMessage, ShardActivity, ShardHost, ShardOutput};
use listcast_storage::{Space, StorageHealth};
use listcast_wire::{Endpoint, PeerId, Time};
use queue::WorkerQueue;
use std::task::Waker;
use worker::Input;

/// What the peer must act on after a flush of the host.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FlushSummary {
    pub timeout: Option<Time>,
    pub is_full: bool,
    pub is_waiting_for_disk: bool,
    pub is_drained: bool,
}

impl FlushSummary {
    fn from_host(host: &ShardHost) -> Self {
        Self {
            timeout: host.poll_timeout(),
            is_full: host.get_storage_health() == StorageHealth::Full,
            is_waiting_for_disk: host.is_waiting_for_disk(),
            is_drained: host.is_drained(),
        }
    }
}

/// What the peer reads of a detached host too often to wait for its lock.
#[derive(Clone, Copy)]
struct HostStatus {
    summary: FlushSummary,
    quorum_deadline: Time,
    activity: ShardActivity,
    space: Space,
}

impl HostStatus {
    fn from_host(host: &ShardHost, now: Time) -> Self {
        Self {
            summary: FlushSummary::from_host(host),
            quorum_deadline: host.get_quorum_deadline(),
            activity: host.get_activity(now),
            space: host.get_space(),
        }
    }
}

/// The peer's access to its [`ShardHost`].
pub(crate) struct Shards {
    /// Exactly one of these is present.
    host: Option<ShardHost>,
    queue: Option<Box<WorkerQueue>>,
}

const DETACHED_HAS_QUEUE: &str = "a detached host has a queue";

impl Shards {
    pub fn new(host: ShardHost) -> Self {
        Self { host: Some(host), queue: None }
    }

    /// Returns `None` if the host is detached already.
    pub fn detach_host(&mut self, context: &Context, worker_waker: Waker, peer_waker: Waker) -> Option<ShardWorker> {
        let (queue, worker) = WorkerQueue::new(self.host.take()?, context, worker_waker, peer_waker);
        self.queue = Some(queue.into());
        Some(worker)
    }

    /// Handles the inputs that the worker has yet to take, and passes the remaining outputs to `route_output`.
    pub fn attach_host(&mut self, route_output: impl FnMut(ShardOutput)) {
        if let Some(queue) = self.queue.take() {
            self.host = Some(queue.take_host(route_output));
        }
    }

    pub fn is_detached(&self) -> bool {
        self.host.is_none()
    }

    fn get_queue(&self) -> &WorkerQueue {
        self.queue.as_ref().expect(DETACHED_HAS_QUEUE)
    }

    fn get_queue_mut(&mut self) -> &mut WorkerQueue {
        self.queue.as_mut().expect(DETACHED_HAS_QUEUE)
    }

    pub fn handle_member_message(&mut self, context: &Context, from: Endpoint, from_id: PeerId, message: ToShard) {
        match &mut self.host {
            Some(host) => host.handle_member_message(context, from, from_id, message),
            None => self.get_queue_mut().push_input(context, Input::FromMember(from, from_id, message)),
        }
    }

    pub fn handle_replica_message(&mut self, context: &Context, from: Endpoint, message: ReplicaMessage) {
        match &mut self.host {
            Some(host) => host.handle_replica_message(context, from, message),
            None => self.get_queue_mut().push_input(context, Input::FromReplica(from, message)),
        }
    }

    /// Gives the host a rare input, in order with the others. A flush must follow.
    pub fn handle_input(&mut self, context: &Context, handle: impl FnOnce(&mut ShardHost, &Context) + Send + 'static) {
        match &mut self.host {
            Some(host) => handle(host, context),
            None => self.get_queue_mut().push_call(Some(context), Box::new(handle)),
        }
    }

    /// Like [`Self::handle_input`], for a change that needs no context.
    pub fn update_host(&mut self, update: impl FnOnce(&mut ShardHost) + Send + 'static) {
        match &mut self.host {
            Some(host) => update(host),
            None => self.get_queue_mut().push_call(None, Box::new(|host, _| update(host))),
        }
    }

    /// Returns the result of `read`. A detached host finishes its batch first, and may have further inputs queued.
    pub fn read_host<T>(&self, read: impl FnOnce(&ShardHost) -> T) -> T {
        match &self.host {
            Some(host) => read(host),
            None => self.get_queue().read_host(read),
        }
    }

    /// Returns the host unless it is detached.
    pub fn get_attached_host(&mut self) -> Option<&mut ShardHost> {
        self.host.as_mut()
    }

    /// Flushes the host, or asks its worker to, and passes the outputs that are ready to `route_output`.
    pub fn flush(&mut self, context: &Context, route_output: impl FnMut(ShardOutput)) -> FlushSummary {
        let Some(host) = &mut self.host else { return self.get_queue_mut().exchange_batches(context, route_output) };
        host.flush(context);
        std::iter::from_fn(|| host.poll_output()).for_each(route_output);
        FlushSummary::from_host(host)
    }

    /// See [`ShardHost::refresh_quorum`].
    pub fn refresh_quorum(&mut self, context: &Context) -> bool {
        if let Some(host) = &mut self.host {
            return host.refresh_quorum(context);
        }
        self.handle_input(context, |host, context| _ = host.refresh_quorum(context));
        true
    }

    pub fn has_quorum(&self, now: Time) -> bool {
        now < self.host.as_ref().map_or_else(|| self.get_queue().status.quorum_deadline, ShardHost::get_quorum_deadline)
    }

    pub fn is_drained(&self) -> bool {
        self.host.as_ref().map_or_else(|| self.get_queue().status.summary.is_drained, ShardHost::is_drained)
    }

    pub fn get_activity(&self, now: Time) -> ShardActivity {
        self.host.as_ref().map_or_else(|| self.get_queue().status.activity, |host| host.get_activity(now))
    }

    pub fn get_space(&self) -> Space {
        self.host.as_ref().map_or_else(|| self.get_queue().status.space, ShardHost::get_space)
    }
}
