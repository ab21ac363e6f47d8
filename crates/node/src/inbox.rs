//! The bounded queue of commands from the handles to the event loop, and the acks, which need no order.

use crate::address::ResolvedSeeds;
use crate::rotation::{SecretFingerprints, Secrets};
use crate::stream::{ConnectionHooks, UpgradedConnection};
use crate::subscription::{SubscriptionQueue, SubscriptionState};
use listcast_connection::{AckTable, Callback, ClientProbe, CommandResult, Identity, reject_request};
use listcast_directory::Directory;
use listcast_directory::control::{HostNames, OperatorCommand};
use listcast_frames::Subscribe;
use listcast_group::{ErrorCode, EventId, GroupName, Operation, OperationError, Outcome, Request, Sequence, SessionId};
use listcast_peer::{ClusterStatus, PeerStatus, Trace};
use listcast_wire::{PeerId, Time};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::time::Duration;
use tokio::sync::oneshot;

/// The queued size from which a command that has a result is refused as `overloaded`.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// While acks follow each other within this time, they wait at most this long for a wake-up with another cause.
pub(crate) const ACK_DEFERRAL: Duration = Duration::from_millis(250);
/// The acks of this many groups wake the event loop even if they are deferred.
const MAX_DEFERRED_ACK_COUNT: usize = 256;
/// The capacity that an empty queue keeps.
const IDLE_CAPACITY: usize = 256;

/// Receives the result of a command.
pub(crate) type Reply<T> = oneshot::Sender<Result<T, OperationError>>;

pub(crate) enum Command {
    Submit(Request, Callback),
    SubmitForClient(Box<(Identity, Request)>, Callback, ClientProbe),
    FlushAcks(Duration, Callback),
    Subscribe(Box<Subscribe>, SubscriptionQueue, Reply<()>),
    Unsubscribe(Arc<SubscriptionState>),
    AckAbsence(Arc<SubscriptionState>),
    SetHooks(ConnectionHooks),
    AddConnection(UpgradedConnection),
    CloseRevokedConnections,
    CompleteQuery(u64, CommandResult),
    SetAddresses { resolved_seeds: ResolvedSeeds, new_address: Option<SocketAddr> },
    CreateSession(Reply<SessionId>),
    Evacuate(Reply<Result<Option<listcast_peer::DrainProgress>, String>>),
    GetStatus(Reply<PeerStatus>),
    GetClusterStatus(Reply<ClusterStatus>),
    GetDirectory(Reply<Directory>),
    GetHostNames(Vec<PeerId>, Reply<HostNames>),
    ListAbsentPeers(Option<PeerId>, Reply<listcast_directory::AbsentPeerPage>),
    ReadExport(Box<listcast_peer::ExportRequest>, Reply<listcast_peer::ExportResponse>),
    Operate(OperatorCommand, Reply<()>),
    SetSecrets(Secrets, Reply<SecretFingerprints>),
    Trace(GroupName, Reply<Trace>),
    Device(Box<crate::device::DeviceRequest>),
}

impl Command {
    fn estimate_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::Submit(request, _) => request.operation.get_heap_bytes(),
            Self::SubmitForClient(request, ..) => size_of_val(&**request) + request.1.operation.get_heap_bytes(),
            Self::Subscribe(options, ..) => size_of_val(&options.cursors[..]),
            _ => 0,
        };
        size_of::<Self>() + heap_bytes
    }

    /// Returns the arguments of an ack that has a result.
    fn get_ack(&self) -> Option<(&GroupName, Sequence, EventId)> {
        let Self::Submit(Request { group, operation: Operation::Ack { sequence, event_id }, .. }, _) = self else {
            return None;
        };
        Some((group, *sequence, *event_id))
    }

    fn get_queue_limit(&self) -> usize {
        match self {
            // Each of these ends something that was within a limit when it began.
            Self::Unsubscribe(_) | Self::AckAbsence(_) | Self::CompleteQuery(..) | Self::SetAddresses { .. } => {
                usize::MAX
            }
            Self::Device(request) if !request.is_refusable() => usize::MAX,
            _ => MAX_QUEUED_BYTES,
        }
    }

    pub(crate) fn reject(self, error: OperationError) {
        match self {
            Self::Submit(request, callback) => callback(Err(reject_request(&request, error))),
            Self::SubmitForClient(request, callback, _) => callback(Err(reject_request(&request.1, error))),
            Self::FlushAcks(_, callback) => callback(Err(error)),
            Self::Unsubscribe(_) | Self::AckAbsence(_) | Self::SetAddresses { .. } => {}
            Self::SetHooks(_) | Self::CloseRevokedConnections | Self::AddConnection(_) | Self::CompleteQuery(..) => {}
            Self::Subscribe(_, _, reply) | Self::Operate(_, reply) => drop(reply.send(Err(error))),
            Self::CreateSession(reply) => drop(reply.send(Err(error))),
            Self::SetSecrets(_, reply) => drop(reply.send(Err(error))),
            Self::Device(request) => request.reject(error),
            Self::Trace(_, reply) => drop(reply.send(Err(error))),
            Self::Evacuate(reply) => drop(reply.send(Err(error))),
            Self::GetStatus(reply) => drop(reply.send(Err(error))),
            Self::GetClusterStatus(reply) => drop(reply.send(Err(error))),
            Self::GetHostNames(_, reply) => drop(reply.send(Err(error))),
            Self::ListAbsentPeers(_, reply) => drop(reply.send(Err(error))),
            Self::ReadExport(_, reply) => drop(reply.send(Err(error))),
            Self::GetDirectory(reply) => drop(reply.send(Err(error))),
        }
    }
}

/// How the node has been asked to stop. A later variant overrides an earlier one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum StopMode {
    Drain,
    Abort,
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// Whether the event loop has been woken since it last took commands. It changes only while `queue` is locked.
    is_woken: AtomicBool,
    queue: Mutex<Queue>,
    /// Present while the peer's core has a thread of its own.
    core_waker: Mutex<Option<Waker>>,
}

pub(crate) struct InboxState {
    pub stop_mode: Option<StopMode>,
    /// Whether the event loop must take commands again within [`ACK_DEFERRAL`], because no ack will wake it.
    pub are_acks_deferred: bool,
}

#[derive(Default)]
struct Queue {
    commands: VecDeque<Command>,
    queued_bytes: usize,
    stop_mode: Option<StopMode>,
    is_closed: bool,
    waker: Option<Waker>,
    are_acks_deferred: bool,
    last_ack_time: Option<Time>,
    acks: AckTable,
    /// Whether an ack was lost, for the limit of `acks` or after the node's stop. Every later flush fails.
    has_lost_ack: bool,
}

impl Queue {
    fn record_ack(&mut self, group: &GroupName, sequence: Sequence, event_id: EventId) {
        self.has_lost_ack |= self.is_closed || !self.acks.record_ack(group, sequence, event_id);
    }

    fn has_unapplied_acks(&self) -> bool {
        self.has_lost_ack || !self.acks.is_empty() || self.commands.iter().any(|command| command.get_ack().is_some())
    }
}

impl Inbox {
    /// Enqueues `command`, or answers it with an error if the queue is full or the node has stopped.
    pub(crate) fn push_command(&self, command: Command) {
        let mut queue = self.queue.lock();
        let is_flush_futile = queue.has_lost_ack && matches!(command, Command::FlushAcks(..));
        if queue.is_closed || queue.queued_bytes >= command.get_queue_limit() || is_flush_futile {
            let mut error = OperationError::refused(ErrorCode::Overloaded, "the node's command queue is full");
            // The ack takes effect, and only its confirmation fails.
            if let Some((group, sequence, event_id)) = command.get_ack() {
                queue.record_ack(group, sequence, event_id);
                error.outcome = Outcome::Unknown;
            }
            let error = if queue.is_closed { create_stopped_error() } else { error };
            drop(queue);
            return command.reject(error);
        }
        queue.queued_bytes += command.estimate_bytes();
        queue.commands.push_back(command);
        self.wake_locked(&queue);
    }

    pub(crate) fn record_ack(&self, group: &GroupName, sequence: Sequence, event_id: EventId) {
        let mut queue = self.queue.lock();
        queue.record_ack(group, sequence, event_id);
        if !queue.are_acks_deferred || queue.acks.count_groups() >= MAX_DEFERRED_ACK_COUNT {
            self.wake_locked(&queue);
        }
    }

    /// Moves up to `limit` commands to `batch`, and all acks to the empty table `acks`, which the caller must apply first.
    /// This consumes the earlier wake-ups, so the caller must flush the peer afterwards.
    pub(crate) fn take_commands(
        &self,
        now: Time,
        batch: &mut Vec<Command>,
        acks: &mut AckTable,
        limit: usize,
    ) -> InboxState {
        let queue = &mut *self.queue.lock();
        let is_ack_recent = queue.last_ack_time.is_some_and(|time| now - time <= ACK_DEFERRAL);
        if !queue.acks.is_empty() {
            std::mem::swap(acks, &mut queue.acks);
            (queue.last_ack_time, queue.are_acks_deferred) = (Some(now), true);
        }
        for command in queue.commands.drain(..limit.min(queue.commands.len())) {
            queue.queued_bytes -= command.estimate_bytes();
            batch.push(command);
        }
        queue.are_acks_deferred &= is_ack_recent && queue.stop_mode.is_none();
        self.is_woken.store(!queue.commands.is_empty(), Ordering::Release);
        if queue.commands.is_empty() {
            queue.commands.shrink_to(IDLE_CAPACITY);
        }
        InboxState { stop_mode: queue.stop_mode, are_acks_deferred: queue.are_acks_deferred }
    }

    pub(crate) fn request_stop(&self, mode: StopMode) {
        let mut queue = self.queue.lock();
        queue.stop_mode = queue.stop_mode.max(Some(mode));
        self.wake_locked(&queue);
    }

    pub(crate) fn is_stop_requested(&self) -> bool {
        self.queue.lock().stop_mode.is_some()
    }

    pub(crate) fn is_abort_requested(&self) -> bool {
        self.queue.lock().stop_mode == Some(StopMode::Abort)
    }

    /// Returns whether an ack is queued, or was lost.
    pub(crate) fn has_unapplied_acks(&self) -> bool {
        self.queue.lock().has_unapplied_acks()
    }

    /// Makes [`Self::has_unapplied_acks`] report an ack that was lost after it had left the queue.
    pub(crate) fn record_dropped_ack(&self) {
        self.queue.lock().has_lost_ack = true;
    }

    /// Rejects the queued commands and all later ones.
    pub(crate) fn close(&self) {
        let queue = {
            let queue = &mut *self.queue.lock();
            let has_lost_ack = queue.has_unapplied_acks();
            std::mem::replace(queue, Queue { is_closed: true, has_lost_ack, ..Queue::default() })
        };
        queue.commands.into_iter().for_each(|command| command.reject(create_stopped_error()));
    }

    pub(crate) fn wake_event_loop(&self) {
        self.wake_locked(&self.queue.lock());
    }

    /// Wakes the thread that runs the peer's core.
    pub(crate) fn wake_core(&self) {
        let waker = self.core_waker.lock().clone();
        waker.map_or_else(|| self.wake_event_loop(), Waker::wake);
    }

    /// The core must be flushed afterwards.
    pub(crate) fn set_core_waker(&self, waker: Option<Waker>) {
        *self.core_waker.lock() = waker;
    }

    /// The caller must check [`Self::is_woken`] afterwards.
    pub(crate) fn set_waker(&self, waker: Waker) {
        self.queue.lock().waker = Some(waker);
    }

    pub(crate) fn is_woken(&self) -> bool {
        self.is_woken.load(Ordering::Acquire)
    }

    fn wake_locked(&self, queue: &Queue) {
        if !self.is_woken.swap(true, Ordering::AcqRel) {
            queue.waker.iter().for_each(Waker::wake_by_ref);
        }
    }
}

/// Returns the error of a command that did not start because the node has stopped.
pub(crate) fn create_stopped_error() -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, "the node has stopped")
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_group::SessionTag;

    fn push_send(inbox: &Inbox, is_retry: bool) -> oneshot::Receiver<CommandResult> {
        let operation = Operation::Send { payload: vec![0; MAX_QUEUED_BYTES].into(), idempotency_key: None };
        let mut request = Request::new("room".parse().unwrap(), operation);
        request.session = Some(SessionTag { id: SessionId::default(), counter: 1, floor: 1, is_retry });
        let (sender, receiver) = oneshot::channel();
        inbox.push_command(Command::Submit(request, Box::new(|result| drop(sender.send(result)))));
        receiver
    }

    #[test]
    fn full_queue_refuses_requests_but_not_acks_and_never_calls_a_retry_refused() {
        let inbox = Inbox::default();
        let _queued = push_send(&inbox, false);
        for (is_retry, outcome) in [(false, Outcome::Refused), (true, Outcome::Unknown)] {
            let error = push_send(&inbox, is_retry).try_recv().unwrap().unwrap_err();
            assert_eq!((error.code, error.outcome), (ErrorCode::Overloaded, outcome));
        }
        let room: GroupName = "room".parse().unwrap();
        (1..=1 << 20).for_each(|sequence| inbox.record_ack(&room, sequence, 0));
        let (sender, mut receiver) = oneshot::channel();
        let request = Request::new(room.clone(), Operation::Ack { sequence: 1 << 21, event_id: 7 });
        inbox.push_command(Command::Submit(request, Box::new(|result| drop(sender.send(result)))));
        assert_eq!(receiver.try_recv().unwrap().unwrap_err().outcome, Outcome::Unknown);
        let (mut batch, mut table, mut acks) = (Vec::new(), AckTable::default(), Vec::new());
        inbox.take_commands(Time::default(), &mut batch, &mut table, 10);
        table.drain_acks(|ack| acks.push(ack));
        assert!(matches!(batch[..], [Command::Submit(..)]) && !inbox.has_unapplied_acks());
        assert_eq!(acks, [(room.clone(), 1 << 20, 7), (room, 1 << 21, 7)]);
        assert!(push_send(&inbox, false).try_recv().is_err());
    }

    #[test]
    fn deferred_acks_wake_the_event_loop_only_together_with_another_command() {
        let inbox = Inbox::default();
        let push_ack = || inbox.record_ack(&"room".parse().unwrap(), 1, 0);
        let take_commands = |now| inbox.take_commands(now, &mut Vec::new(), &mut AckTable::default(), 10);
        for is_deferred in [false, true] {
            push_ack();
            assert_eq!(take_commands(Time::default()).are_acks_deferred, is_deferred);
        }
        push_ack();
        assert!(!inbox.is_woken());
        let _queued = push_send(&inbox, false);
        assert!(inbox.is_woken());
        take_commands(Time::default() + 2 * ACK_DEFERRAL);
        push_ack();
        assert!(inbox.is_woken());
    }

    #[test]
    fn ack_counts_as_unapplied_while_it_is_queued_and_after_the_stop() {
        for is_queued_first in [true, false] {
            let inbox = Inbox::default();
            let push_ack = || inbox.record_ack(&"room".parse().unwrap(), 1, 0);
            is_queued_first.then(push_ack);
            inbox.close();
            assert_eq!(inbox.has_unapplied_acks(), is_queued_first);
            push_ack();
            assert!(inbox.has_unapplied_acks());
        }
    }

    #[test]
    fn closing_refuses_queued_and_later_requests() {
        let inbox = Inbox::default();
        let queued = push_send(&inbox, false);
        inbox.close();
        for mut receiver in [queued, push_send(&inbox, false)] {
            assert_eq!(receiver.try_recv().unwrap(), Err(create_stopped_error()));
        }
    }
}
