//! The bounded queue of commands from the handles to the event loop.

use crate::address::ResolvedSeeds;
use crate::rotation::{SecretFingerprints, Secrets};
use crate::stream::{ConnectionHooks, UpgradedConnection};
use crate::subscription::{SubscriptionQueue, SubscriptionState};
use listcast_connection::{
    Ack, Callback, ClientProbe, CommandResult, Identity, MAX_REFUSAL_COUNT, get_ack, reject_request,
};
use listcast_directory::Directory;
use listcast_directory::control::{HostNames, OperatorCommand};
use listcast_group::{
    ErrorCode, EventId, GroupName, Operation, OperationError, Request, Sequence, SessionId, SubscribeOptions,
};
use listcast_peer::{ClusterStatus, PeerStatus, Trace};
use listcast_wire::{PeerId, Time};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::time::Duration;
use tokio::sync::oneshot;

/// The queued size from which a command that has a result is refused as `overloaded`.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The queued size from which acks are dropped. It is higher, because an ack has no result that could report a refusal.
const MAX_QUEUED_BYTES_FOR_ACKS: usize = 2 * MAX_QUEUED_BYTES;
/// While acks follow each other within this time, they wait at most this long for a wake-up with another cause.
pub(crate) const ACK_DEFERRAL: Duration = Duration::from_millis(250);
/// This many queued commands wake the event loop even if all of them are deferred acks.
const MAX_DEFERRED_ACK_COUNT: usize = 256;
/// The capacity that an empty queue keeps.
const IDLE_CAPACITY: usize = 256;

/// Receives the result of a command.
pub(crate) type Reply<T> = oneshot::Sender<Result<T, OperationError>>;

pub(crate) enum Command {
    Submit(Request, Callback),
    SubmitForClient(Box<(Identity, Request)>, Callback, ClientProbe),
    Ack { group: GroupName, sequence: Sequence, event_id: u64 },
    FlushAcks(Duration, Callback),
    Subscribe(SubscribeOptions, SubscriptionQueue, Reply<()>),
    Unsubscribe(Arc<SubscriptionState>),
    SetHooks(ConnectionHooks),
    AddConnection(UpgradedConnection),
    CompleteQuery(u64, CommandResult),
    SetAddresses { resolved_seeds: ResolvedSeeds, new_address: Option<SocketAddr> },
    CreateSession(Reply<SessionId>),
    Evacuate(Reply<Result<Option<listcast_peer::DrainProgress>, String>>),
    GetStatus(Reply<PeerStatus>),
    GetClusterStatus(Reply<ClusterStatus>),
    GetDirectory(Reply<Directory>),
    GetHostNames(Vec<PeerId>, Reply<HostNames>),
    ListAbsentPeers(Option<PeerId>, Reply<listcast_directory::AbsentPeerPage>),
    Operate(OperatorCommand, Reply<()>),
    SetSecrets(Secrets, Reply<SecretFingerprints>),
    Trace(GroupName, Reply<Trace>),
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

    /// Returns whether this is an ack of the embedded application, with or without a result.
    fn is_local_ack(&self) -> bool {
        matches!(self, Self::Ack { .. } | Self::Submit(Request { operation: Operation::Ack { .. }, .. }, _))
    }

    fn get_queue_limit(&self) -> usize {
        match self {
            Self::Ack { .. } => MAX_QUEUED_BYTES_FOR_ACKS,
            // Each of these ends something that was within a limit when it began.
            Self::Unsubscribe(_) | Self::CompleteQuery(..) | Self::SetAddresses { .. } => usize::MAX,
            _ => MAX_QUEUED_BYTES,
        }
    }

    pub(crate) fn reject(self, error: OperationError) {
        match self {
            Self::Submit(request, callback) => callback(Err(reject_request(&request, error))),
            Self::SubmitForClient(request, callback, _) => callback(Err(reject_request(&request.1, error))),
            Self::FlushAcks(_, callback) => callback(Err(error)),
            Self::Ack { .. } | Self::Unsubscribe(_) | Self::SetAddresses { .. } => {}
            Self::SetHooks(_) | Self::AddConnection(_) | Self::CompleteQuery(..) => {}
            Self::Subscribe(_, _, reply) | Self::Operate(_, reply) => drop(reply.send(Err(error))),
            Self::CreateSession(reply) => drop(reply.send(Err(error))),
            Self::SetSecrets(_, reply) => drop(reply.send(Err(error))),
            Self::Trace(_, reply) => drop(reply.send(Err(error))),
            Self::Evacuate(reply) => drop(reply.send(Err(error))),
            Self::GetStatus(reply) => drop(reply.send(Err(error))),
            Self::GetClusterStatus(reply) => drop(reply.send(Err(error))),
            Self::GetHostNames(_, reply) => drop(reply.send(Err(error))),
            Self::ListAbsentPeers(_, reply) => drop(reply.send(Err(error))),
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
    stop_request: tokio::sync::Notify,
}

pub(crate) struct InboxState {
    pub stop_mode: Option<StopMode>,
    /// Whether the event loop must take commands again within [`ACK_DEFERRAL`], because no ack will wake it.
    pub are_acks_deferred: bool,
    /// The event loop must record them before it applies the commands, which may repeat or flush them.
    pub refused_acks: FxHashSet<Ack>,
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
    /// Whether an ack has been dropped since the last `FlushAcks`.
    has_dropped_ack: bool,
    /// The ack requests that the full queue has refused since the event loop last took commands.
    refused_acks: FxHashSet<Ack>,
    /// The highest sequence of the plain acks that were dropped in that time, which covers the lower ones.
    dropped_sequences: FxHashMap<(GroupName, EventId), Sequence>,
}

impl Queue {
    fn has_unapplied_acks(&self) -> bool {
        self.has_dropped_ack
            || !self.refused_acks.is_empty()
            || !self.dropped_sequences.is_empty()
            || self.commands.iter().any(Command::is_local_ack)
    }

    fn record_refusal(&mut self, command: &Command) {
        // One ack beyond the limit suffices to make each flush fail.
        let can_record = |ack_count: usize| !self.is_closed && ack_count <= MAX_REFUSAL_COUNT;
        match command {
            Command::Submit(request, _) if can_record(self.refused_acks.len()) => {
                self.refused_acks.extend(get_ack(request))
            }
            // The ack of `long_absence` must not be repeated, because it could confirm a later notice.
            Command::Ack { group, sequence, event_id }
                if can_record(self.dropped_sequences.len()) && (*sequence, *event_id) != (0, 0) =>
            {
                self.has_dropped_ack = true;
                let highest_sequence = self.dropped_sequences.entry((group.clone(), *event_id)).or_default();
                *highest_sequence = (*highest_sequence).max(*sequence);
            }
            _ => self.has_dropped_ack |= command.is_local_ack(),
        }
    }

    fn take_refused_acks(&mut self) -> FxHashSet<Ack> {
        let mut acks = std::mem::take(&mut self.refused_acks);
        for ((group, event_id), sequence) in std::mem::take(&mut self.dropped_sequences) {
            acks.insert((group, sequence, event_id));
        }
        acks
    }
}

impl Inbox {
    /// Enqueues `command`, or answers it with an error if the queue is full or the node has stopped.
    pub(crate) fn push_command(&self, command: Command) {
        let mut queue = self.queue.lock();
        let is_ack = matches!(command, Command::Ack { .. });
        let is_overloaded = queue.queued_bytes >= command.get_queue_limit()
            || (matches!(command, Command::FlushAcks(..)) && std::mem::take(&mut queue.has_dropped_ack));
        if queue.is_closed || is_overloaded {
            queue.record_refusal(&command);
            let is_closed = queue.is_closed;
            drop(queue);
            let overloaded_error = OperationError::refused(ErrorCode::Overloaded, "the node's command queue is full");
            return command.reject(if is_closed { create_stopped_error() } else { overloaded_error });
        }
        queue.queued_bytes += command.estimate_bytes();
        queue.commands.push_back(command);
        let can_wait = is_ack && queue.are_acks_deferred && queue.commands.len() < MAX_DEFERRED_ACK_COUNT;
        if !can_wait {
            self.wake_locked(&queue);
        }
    }

    /// Moves up to `limit` commands to `batch`. This consumes the earlier wake-ups, so the caller must flush the peer
    /// afterwards.
    pub(crate) fn take_commands(&self, now: Time, batch: &mut Vec<Command>, limit: usize) -> InboxState {
        let queue = &mut *self.queue.lock();
        let is_ack_recent = queue.last_ack_time.is_some_and(|time| now - time <= ACK_DEFERRAL);
        for command in queue.commands.drain(..limit.min(queue.commands.len())) {
            if matches!(command, Command::Ack { .. }) {
                (queue.last_ack_time, queue.are_acks_deferred) = (Some(now), true);
            }
            queue.queued_bytes -= command.estimate_bytes();
            batch.push(command);
        }
        queue.are_acks_deferred &= is_ack_recent && queue.stop_mode.is_none();
        self.is_woken.store(!queue.commands.is_empty(), Ordering::Release);
        if queue.commands.is_empty() {
            queue.commands.shrink_to(IDLE_CAPACITY);
        }
        InboxState {
            stop_mode: queue.stop_mode,
            are_acks_deferred: queue.are_acks_deferred,
            refused_acks: queue.take_refused_acks(),
        }
    }

    pub(crate) fn request_stop(&self, mode: StopMode) {
        let mut queue = self.queue.lock();
        queue.stop_mode = queue.stop_mode.max(Some(mode));
        self.wake_locked(&queue);
        self.stop_request.notify_one();
    }

    /// Returns once a stop has been requested, for the time in which no event loop runs.
    pub(crate) async fn wait_for_stop_request(&self) {
        self.stop_request.notified().await;
    }

    pub(crate) fn is_stop_requested(&self) -> bool {
        self.queue.lock().stop_mode.is_some()
    }

    pub(crate) fn is_abort_requested(&self) -> bool {
        self.queue.lock().stop_mode == Some(StopMode::Abort)
    }

    /// Returns whether an ack is queued, or was dropped and no flush has reported that.
    pub(crate) fn has_unapplied_acks(&self) -> bool {
        self.queue.lock().has_unapplied_acks()
    }

    /// Makes [`Self::has_unapplied_acks`] report an ack that was lost after it had left the queue.
    pub(crate) fn record_dropped_ack(&self) {
        self.queue.lock().has_dropped_ack = true;
    }

    /// Rejects the queued commands and all later ones.
    pub(crate) fn close(&self) {
        let queue = {
            let queue = &mut *self.queue.lock();
            let has_dropped_ack = queue.has_unapplied_acks();
            std::mem::replace(queue, Queue { is_closed: true, has_dropped_ack, ..Queue::default() })
        };
        queue.commands.into_iter().for_each(|command| command.reject(create_stopped_error()));
    }

    pub(crate) fn wake_event_loop(&self) {
        self.wake_locked(&self.queue.lock());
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
    use listcast_group::{Outcome, SessionTag};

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
        inbox.push_command(Command::Ack { group: "room".parse().unwrap(), sequence: 1, event_id: 0 });
        let mut batch = Vec::new();
        inbox.take_commands(Time::default(), &mut batch, 10);
        assert!(matches!(batch[..], [Command::Submit(..), Command::Ack { .. }]));
        assert!(push_send(&inbox, false).try_recv().is_err());
    }

    #[test]
    fn deferred_acks_wake_the_event_loop_only_together_with_another_command() {
        let inbox = Inbox::default();
        let push_ack = || inbox.push_command(Command::Ack { group: "room".parse().unwrap(), sequence: 1, event_id: 0 });
        for is_deferred in [false, true] {
            push_ack();
            assert_eq!(inbox.take_commands(Time::default(), &mut Vec::new(), 10).are_acks_deferred, is_deferred);
        }
        push_ack();
        assert!(!inbox.is_woken());
        let _queued = push_send(&inbox, false);
        assert!(inbox.is_woken());
        inbox.take_commands(Time::default() + 2 * ACK_DEFERRAL, &mut Vec::new(), 10);
        push_ack();
        assert!(inbox.is_woken());
    }

    #[test]
    fn dropped_ack_counts_as_unapplied_until_a_flush_has_failed() {
        let inbox = Inbox::default();
        inbox.queue.lock().queued_bytes = MAX_QUEUED_BYTES_FOR_ACKS;
        inbox.push_command(Command::Ack { group: "room".parse().unwrap(), sequence: 1, event_id: 0 });
        inbox.queue.lock().queued_bytes = 0;
        assert!(inbox.has_unapplied_acks());
        inbox.push_command(Command::FlushAcks(Duration::ZERO, Box::new(|result| assert!(result.is_err()))));
        let refused_acks = inbox.take_commands(Time::default(), &mut Vec::new(), 10).refused_acks;
        assert_eq!(Vec::from_iter(refused_acks), [("room".parse().unwrap(), 1, 0)]);
        assert!(!inbox.has_unapplied_acks());
    }

    #[test]
    fn full_queue_records_only_the_highest_dropped_sequence_of_each_group() {
        let inbox = Inbox::default();
        inbox.queue.lock().queued_bytes = MAX_QUEUED_BYTES_FOR_ACKS;
        let [room, lobby] = ["room", "lobby"].map(|name| name.parse::<GroupName>().unwrap());
        let push_ack = |group: &GroupName, sequence, event_id| {
            inbox.push_command(Command::Ack { group: group.clone(), sequence, event_id })
        };
        let last_sequence = MAX_REFUSAL_COUNT as Sequence + 2;
        (1..=last_sequence).chain([1]).for_each(|sequence| push_ack(&room, sequence, 0));
        push_ack(&room, 0, 7);
        push_ack(&lobby, 3, 0);
        let refused_acks = inbox.take_commands(Time::default(), &mut Vec::new(), 10).refused_acks;
        assert_eq!(refused_acks.len(), 3);
        assert_eq!(refused_acks, FxHashSet::from_iter([(room.clone(), last_sequence, 0), (room, 0, 7), (lobby, 3, 0)]));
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
