//! The side of a detached shard host that another thread may run.

use super::HostStatus;
use listcast_directory::{Context, Directory, NetworkConditions};
use listcast_group::protocol::ToShard;
use listcast_shard::{ReplicaMessage, ShardHost, ShardOutput};
use listcast_wire::{Endpoint, PeerId, Time};
use smallvec::SmallVec;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;

/// The groups of the calls among this many inputs are loaded together, so that their cache misses overlap.
const PREFETCH_INPUT_COUNT: usize = 24;

pub(super) type HostCall = Box<dyn FnOnce(&mut ShardHost, &Context) + Send>;

pub(super) enum Input {
    /// Applies to the inputs that follow.
    Context(Box<OwnedContext>),
    FromMember(Endpoint, PeerId, ToShard),
    FromReplica(Endpoint, ReplicaMessage),
    Call(HostCall),
}

pub(crate) struct OwnedContext {
    pub now: Time,
    pub directory: Directory,
    pub local: Endpoint,
    pub local_id: PeerId,
    pub network: NetworkConditions,
}

impl OwnedContext {
    pub fn from_context(&Context { now, directory, local, local_id, network }: &Context) -> Box<Self> {
        Box::new(Self { now, directory: directory.clone(), local, local_id, network: *network })
    }

    pub fn as_context(&self) -> Context<'_> {
        let Self { now, ref directory, local, local_id, ref network } = *self;
        Context { now, directory, local, local_id, network }
    }
}

/// Is locked for the whole of a batch.
pub(super) struct WorkerState {
    pub host: ShardHost,
    context: Box<OwnedContext>,
    inputs: Vec<Input>,
    outputs: Vec<ShardOutput>,
}

/// Is locked only to exchange whole batches, and never before the state.
pub(super) struct Mailbox {
    pub inputs: Vec<Input>,
    /// The time of the oldest flush that is in `inputs`, and that of the batch that is running.
    pub queued_time: Option<Time>,
    pub running_time: Option<Time>,
    pub outputs: Vec<ShardOutput>,
    /// The host's state after it has produced `outputs`.
    pub status: HostStatus,
}

pub(super) struct Shared {
    /// Absent once the host is attached again, or dropped.
    pub state: Mutex<Option<WorkerState>>,
    mailbox: Mutex<Mailbox>,
    peer_waker: Waker,
}

impl Shared {
    pub fn new(host: ShardHost, context: &Context, status: HostStatus, peer_waker: Waker) -> Arc<Self> {
        let context = OwnedContext::from_context(context);
        let state = WorkerState { host, context, inputs: Vec::new(), outputs: Vec::new() };
        let mailbox =
            Mailbox { inputs: Vec::new(), queued_time: None, running_time: None, outputs: Vec::new(), status };
        Arc::new(Self { state: Mutex::new(Some(state)), mailbox: Mutex::new(mailbox), peer_waker })
    }

    /// Passes a panic of the worker on to the peer.
    pub fn lock_state(&self) -> MutexGuard<'_, Option<WorkerState>> {
        self.state.lock().expect("the shard host has panicked on another thread")
    }

    pub fn lock_mailbox(&self) -> MutexGuard<'_, Mailbox> {
        self.mailbox.lock().expect("an exchange of batches does not panic")
    }

    /// Handles all queued inputs, flushes the host once, and wakes the peer if it has to act.
    pub fn run_batch(&self) -> WorkerProgress {
        let mut guard = self.lock_state();
        let Some(state) = &mut *guard else { return WorkerProgress::Ended };
        let mut mailbox = self.lock_mailbox();
        let Some(queued_time) = mailbox.queued_time.take() else { return WorkerProgress::Idle };
        mailbox.running_time = Some(queued_time);
        std::mem::swap(&mut mailbox.inputs, &mut state.inputs);
        drop(mailbox);

        state.handle_inputs();
        let WorkerState { host, context, outputs, .. } = state;
        host.flush(&context.as_context());
        outputs.extend(std::iter::from_fn(|| host.poll_output()));
        let status = HostStatus::from_host(host, context.now);

        let mut mailbox = self.lock_mailbox();
        let needs_wake = !outputs.is_empty() || mailbox.status.summary != status.summary;
        append_batch(&mut mailbox.outputs, outputs);
        (mailbox.status, mailbox.running_time) = (status, None);
        drop((mailbox, guard));
        if needs_wake {
            self.peer_waker.wake_by_ref();
        }
        WorkerProgress::Busy
    }
}

/// Moves all of `batch` to the end of `queue`, without a copy if that is empty.
pub(crate) fn append_batch<T>(queue: &mut Vec<T>, batch: &mut Vec<T>) {
    if queue.is_empty() { std::mem::swap(queue, batch) } else { queue.append(batch) }
}

impl WorkerState {
    fn handle_inputs(&mut self) {
        let Self { host, context, inputs, .. } = self;
        let mut remaining = inputs.drain(..);
        while remaining.len() > 0 {
            let hashes: SmallVec<[u64; PREFETCH_INPUT_COUNT]> =
                remaining.as_slice().iter().take(PREFETCH_INPUT_COUNT).filter_map(get_call_hash).collect();
            if hashes.len() > 1 {
                host.prefetch_for_calls(&context.as_context(), &hashes);
            }
            for input in remaining.by_ref().take(PREFETCH_INPUT_COUNT) {
                match input {
                    Input::Context(next_context) => *context = next_context,
                    Input::FromMember(from, from_id, message) => {
                        host.handle_member_message(&context.as_context(), from, from_id, message)
                    }
                    Input::FromReplica(from, message) => {
                        host.handle_replica_message(&context.as_context(), from, message)
                    }
                    Input::Call(call) => call(host, &context.as_context()),
                }
            }
        }
    }
}

fn get_call_hash(input: &Input) -> Option<u64> {
    if let Input::FromMember(.., ToShard::Call(call)) = input { Some(call.group.get_hash()) } else { None }
}

/// The result of [`ShardWorker::run_batch`] and [`crate::CoreWorker::run_batch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkerProgress {
    /// It has run a batch, and another may be queued.
    Busy,
    /// It has nothing to do until it is woken.
    Idle,
    /// The peer has taken the work back, or has been dropped.
    Ended,
}

/// Runs the shards that [`crate::PeerCore::detach_shards`] has detached. It needs no clock, timer or socket.
pub struct ShardWorker(pub(super) Arc<Shared>);

impl ShardWorker {
    /// Handles the inputs of all flushes of the peer since the last call.
    pub fn run_batch(&self) -> WorkerProgress {
        self.0.run_batch()
    }
}
