//! The bounded queue of commands from the handles to the event loop.

use crate::responder::{Reply, Responder, create_stopped_error, reject_request};
use crate::rotation::{SecretFingerprints, Secrets};
use crate::subscription::Subscriber;
use listcast_directory::Directory;
use listcast_directory::control::OperatorCommand;
use listcast_group::{ErrorCode, GroupName, Operation, OperationError, Request, Sequence, SessionId, SubscribeOptions};
use listcast_peer::{ClusterStatus, PeerStatus, Trace};
use parking_lot::{Mutex, MutexGuard};
use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};

/// The queued size from which commands other than acks are refused as `overloaded`.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The queued size from which acks are dropped. It is higher, because an ack has no result that could report a refusal.
const MAX_QUEUED_BYTES_FOR_ACKS: usize = 2 * MAX_QUEUED_BYTES;
/// This many queued commands wake the event loop even if all of them are deferred acks.
const MAX_DEFERRED_ACK_COUNT: usize = 256;
/// The capacity that an empty queue keeps.
const IDLE_CAPACITY: usize = 256;

pub(crate) enum Command {
    Submit(Request, Responder),
    Ack(GroupName, Sequence),
    Subscribe(SubscribeOptions, Subscriber, Reply<()>),
    CreateSession(Reply<SessionId>),
    GetStatus(Reply<PeerStatus>),
    GetClusterStatus(Reply<ClusterStatus>),
    GetDirectory(Reply<Directory>),
    Operate(OperatorCommand, Reply<()>),
    SetSecrets(Secrets, Reply<SecretFingerprints>),
    Trace(GroupName, Reply<Trace>),
}

impl Command {
    fn estimate_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::Submit(Request { operation: Operation::Send { payload, .. }, .. }, _) => payload.len(),
            Self::Submit(Request { operation: Operation::Create { members, .. }, .. }, _) => size_of_val(&members[..]),
            Self::Subscribe(options, ..) => size_of_val(&options.cursors[..]),
            _ => 0,
        };
        size_of::<Self>() + heap_bytes
    }

    fn reject(self, error: OperationError) {
        match self {
            Self::Submit(request, responder) => responder.respond(Err(reject_request(&request, error))),
            Self::Ack(..) => {}
            Self::Subscribe(_, _, reply) | Self::Operate(_, reply) => drop(reply.send(Err(error))),
            Self::CreateSession(reply) => drop(reply.send(Err(error))),
            Self::SetSecrets(_, reply) => drop(reply.send(Err(error))),
            Self::Trace(_, reply) => drop(reply.send(Err(error))),
            Self::GetStatus(reply) => drop(reply.send(Err(error))),
            Self::GetClusterStatus(reply) => drop(reply.send(Err(error))),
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
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    commands: VecDeque<Command>,
    queued_bytes: usize,
    stop_mode: Option<StopMode>,
    is_closed: bool,
    /// Whether the event loop has been woken since it last took commands.
    is_woken: bool,
    waker: Option<Waker>,
    /// Whether the event loop will soon run anyway, so that an ack need not wake it.
    is_ack_deferred: bool,
}

impl Inbox {
    /// Enqueues `command`, or answers it with an error if the queue is full or the node has stopped.
    pub(crate) fn push_command(&self, command: Command) {
        let is_ack = matches!(command, Command::Ack(..));
        let limit = if is_ack { MAX_QUEUED_BYTES_FOR_ACKS } else { MAX_QUEUED_BYTES };
        let mut queue = self.queue.lock();
        if queue.is_closed {
            drop(queue);
            return command.reject(create_stopped_error());
        }
        if queue.queued_bytes >= limit {
            drop(queue);
            return command.reject(OperationError::refused(ErrorCode::Overloaded, "the node's command queue is full"));
        }
        queue.queued_bytes += command.estimate_bytes();
        queue.commands.push_back(command);
        let can_wait = is_ack && queue.is_ack_deferred && queue.commands.len() < MAX_DEFERRED_ACK_COUNT;
        if !can_wait {
            wake_and_unlock(queue);
        }
    }

    /// Lets acks wait for the next [`Self::take_commands`], for which the caller must set a timer.
    pub(crate) fn defer_acks(&self) {
        self.queue.lock().is_ack_deferred = true;
    }

    /// Moves up to `limit` commands to `batch`, and returns the stop request, if any. This consumes the earlier
    /// wake-ups, so the caller must flush the peer afterwards.
    pub(crate) fn take_commands(&self, batch: &mut Vec<Command>, limit: usize) -> Option<StopMode> {
        let queue = &mut *self.queue.lock();
        for command in queue.commands.drain(..limit.min(queue.commands.len())) {
            queue.queued_bytes -= command.estimate_bytes();
            batch.push(command);
        }
        (queue.is_woken, queue.is_ack_deferred) = (!queue.commands.is_empty(), false);
        if queue.commands.is_empty() {
            queue.commands.shrink_to(IDLE_CAPACITY);
        }
        queue.stop_mode
    }

    pub(crate) fn request_stop(&self, mode: StopMode) {
        let mut queue = self.queue.lock();
        queue.stop_mode = queue.stop_mode.max(Some(mode));
        wake_and_unlock(queue);
    }

    pub(crate) fn is_stop_requested(&self) -> bool {
        self.queue.lock().stop_mode.is_some()
    }

    /// Rejects the queued commands and all later ones.
    pub(crate) fn close(&self) {
        let queue = std::mem::replace(&mut *self.queue.lock(), Queue { is_closed: true, ..Queue::default() });
        queue.commands.into_iter().for_each(|command| command.reject(create_stopped_error()));
    }

    pub(crate) fn wake_event_loop(&self) {
        wake_and_unlock(self.queue.lock());
    }

    pub(crate) fn poll_woken(&self, context: &Context<'_>) -> Poll<()> {
        let mut queue = self.queue.lock();
        if queue.is_woken {
            return Poll::Ready(());
        }
        queue.waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        Poll::Pending
    }
}

fn wake_and_unlock(mut queue: MutexGuard<'_, Queue>) {
    queue.is_woken = true;
    let waker = queue.waker.take();
    drop(queue);
    waker.into_iter().for_each(Waker::wake);
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_group::{Outcome, Response, SessionTag};
    use tokio::sync::oneshot;

    fn push_send(inbox: &Inbox, is_retry: bool) -> oneshot::Receiver<Result<Response, OperationError>> {
        let operation = Operation::Send { payload: vec![0; MAX_QUEUED_BYTES].into(), idempotency_key: None };
        let mut request = Request::new("room".parse().unwrap(), operation);
        request.session = Some(SessionTag { id: SessionId::default(), counter: 1, floor: 1, is_retry });
        let (sender, receiver) = oneshot::channel();
        inbox.push_command(Command::Submit(request, Responder::Future(sender)));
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
        inbox.push_command(Command::Ack("room".parse().unwrap(), 1));
        let mut batch = Vec::new();
        inbox.take_commands(&mut batch, 10);
        assert!(matches!(batch[..], [Command::Submit(..), Command::Ack(..)]));
        assert!(push_send(&inbox, false).try_recv().is_err());
    }

    #[test]
    fn deferred_acks_wake_the_event_loop_only_together_with_another_command() {
        let inbox = Inbox::default();
        let is_woken = || inbox.poll_woken(&Context::from_waker(Waker::noop())).is_ready();
        let push_ack = || inbox.push_command(Command::Ack("room".parse().unwrap(), 1));
        inbox.defer_acks();
        push_ack();
        assert!(!is_woken());
        let _queued = push_send(&inbox, false);
        assert!(is_woken());
        inbox.take_commands(&mut Vec::new(), 10);
        push_ack();
        assert!(is_woken());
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
