//! The one table of commands in flight, and the return of their results.

use crate::held_changes::HeldChanges;
use crate::order::{ChangeLog, Presence};
use crate::window::Target;
use crate::writer::CommandId;
use crate::{Callback, ClientProbe, CommandResult, ConnectionId, Dispatcher, RequestObserver, Stream};
use listcast_frames::{Command, OperationKind};
use listcast_group::{ErrorCode, Operation, OperationError, Request, SubscriberId};
use listcast_peer::Peer;
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;
use tungstenite::protocol::frame::coding::CloseCode;

/// The caller of the requests and acks of the embedded application and of HTTP clients.
pub(crate) const LOCAL_ID: ConnectionId = SubscriberId(0);
const WAIT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Where the result of a command goes.
pub(crate) enum Recipient {
    Local(Callback),
    LocalFlush(Callback),
    Connection(CommandId, ConnectionCall),
    /// The close frame of a connection, which is answered once its acks are saved.
    Close(ConnectionId),
}

pub(crate) struct ConnectionCall {
    pub connection_id: ConnectionId,
    pub start_time: Time,
    pub target: Target,
    /// Its part of the window. A send and a wait for receipts have none.
    pub byte_count: usize,
    pub kind: Option<OperationKind>,
    pub has_session: bool,
    /// The hash of the group whose summary it reads.
    pub shown_hash: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Requests {
    pub recipients: FxHashMap<u64, Recipient>,
    /// The number of connections whose window is not empty.
    pub busy_connection_count: usize,
    /// When each target last gave a connection a result other than an error.
    pub success_times: FxHashMap<Target, Time>,
    observer: Option<RequestObserver>,
    pub changes: ChangeLog,
    pub held_changes: HeldChanges,
    /// The number of unanswered requests for the summary of each group, by its hash.
    pub show_counts: FxHashMap<u64, usize>,
    /// The waits for receipts of HTTP clients, and those whose connection has ended, by token.
    probed_waits: FxHashMap<u64, ClientProbe>,
    abandoned_waits: Vec<u64>,
    pub wait_check_time: Option<Time>,
}

impl Requests {
    /// Ends the wait for receipts `token` once its client has gone.
    pub fn watch_wait(&mut self, now: Time, token: u64, check_presence: ClientProbe) {
        self.probed_waits.insert(token, check_presence);
        self.wait_check_time.get_or_insert(now + WAIT_CHECK_INTERVAL);
    }

    /// Reports a send that has been refused at once to the observer.
    pub fn observe_excess_send(&self, error: &OperationError) {
        self.observer.iter().for_each(|observer| observer(OperationKind::Send, Duration::ZERO, Err(error)));
    }

    pub fn abandon_waits(&mut self, now: Time, tokens: impl IntoIterator<Item = u64>) {
        self.abandoned_waits.extend(tokens);
        if !self.abandoned_waits.is_empty() {
            self.wait_check_time = Some(now);
        }
    }
}

impl<S: Stream> Dispatcher<S> {
    pub(crate) fn cancel_abandoned_waits(&mut self, peer: &mut Peer, now: Time) {
        if self.requests.wait_check_time.is_none_or(|time| now < time) {
            return;
        }
        let Requests { recipients, probed_waits, abandoned_waits, wait_check_time, .. } = &mut self.requests;
        probed_waits.retain(|token, _| recipients.contains_key(token));
        abandoned_waits.extend(
            probed_waits.extract_if(|_, check_presence| check_presence() == Presence::Gone).map(|(token, _)| token),
        );
        *wait_check_time = (!probed_waits.is_empty()).then(|| now + WAIT_CHECK_INTERVAL);
        for token in std::mem::take(abandoned_waits) {
            peer.cancel_query(token);
            self.complete_command(now, token, Err(create_client_gone_error()));
        }
    }

    /// Makes the next flush of the embedded application and of each connection fail, if the sessions have lost an ack.
    pub(crate) fn report_lost_acks(&mut self) {
        if self.sessions.take_ack_loss() {
            self.clients.local_ack_error = Some(create_lost_acks_error());
            self.clients.connections.values_mut().for_each(|connection| connection.has_lost_acks = true);
        }
    }

    /// Replaces the observer of the connections' requests.
    pub fn set_observer(&mut self, observer: RequestObserver) {
        self.requests.observer = Some(observer);
    }

    /// Returns the next command that asks for a document. Pass the result and the token to [`Self::complete_command`].
    pub fn poll_query(&mut self) -> Option<(u64, Command)> {
        self.sessions.poll_query()
    }

    /// Answers the command that has `token`.
    pub fn complete_command(&mut self, now: Time, token: u64, result: CommandResult) {
        match self.requests.recipients.remove(&token) {
            Some(Recipient::Local(callback)) => callback(result),
            Some(Recipient::LocalFlush(callback)) => callback(self.clients.local_ack_error.take().map_or(result, Err)),
            Some(Recipient::Connection(command_id, call)) => {
                self.finish_call(now, token, call, Some((command_id, result)))
            }
            Some(Recipient::Close(id)) => self.finish_close(now, id, result),
            None => {}
        }
    }

    /// Answers a close frame with the `result` of the flush of its acks.
    pub(crate) fn finish_close(&mut self, now: Time, id: ConnectionId, result: CommandResult) {
        let Some(connection) = self.clients.modify_connection(id) else { return };
        match result.and_then(|_| {
            if connection.has_lost_acks && connection.has_unflushed_acks {
                Err(create_lost_acks_error())
            } else {
                Ok(())
            }
        }) {
            Ok(()) => connection.begin_close(now, CloseCode::Normal, ""),
            Err(error) => connection.begin_close(now, CloseCode::Error, &format!("acks may be unsaved: {error}")),
        }
    }

    #[inline]
    pub(crate) fn start_call(&mut self, token: u64, command_id: CommandId, call: ConnectionCall) {
        let ConnectionCall { connection_id, start_time, target, byte_count, kind, shown_hash, .. } = call;
        self.requests.recipients.insert(token, Recipient::Connection(command_id, call));
        if let Some(hash) = shown_hash {
            *self.requests.show_counts.entry(hash).or_default() += 1;
        }
        match self.clients.connections.get_mut(&connection_id) {
            Some(_) if kind == Some(OperationKind::Send) => {}
            Some(connection) if byte_count == 0 => _ = connection.wait_tokens.insert(token),
            Some(connection) => {
                self.requests.busy_connection_count += usize::from(connection.window.is_empty());
                connection.window.add_request(start_time, target, byte_count);
            }
            None => {}
        }
    }

    /// Without an `answer`, the client has to retry on another connection.
    fn finish_call(&mut self, now: Time, token: u64, call: ConnectionCall, answer: Option<(CommandId, CommandResult)>) {
        if let Some(Entry::Occupied(mut count)) = call.shown_hash.map(|hash| self.requests.show_counts.entry(hash)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        if let Some((_, Ok(_))) = answer {
            self.requests.success_times.insert(call.target, now);
        }
        use ErrorCode::{InvalidRequest, Overloaded, PayloadTooLarge, Unavailable};
        // The peer gives these errors by itself, at a timeout or a limit, while the shard is silent.
        let is_shard_answer = !matches!(
            answer,
            None | Some((
                _,
                Err(OperationError { code: Unavailable | Overloaded | PayloadTooLarge | InvalidRequest, .. })
            ))
        );
        let Some(connection) = self.clients.modify_connection(call.connection_id) else { return };
        match answer {
            Some((command_id, result)) => connection.writer.push_answer(command_id, result),
            None => connection.is_interrupted = true,
        }
        if call.byte_count == 0 {
            connection.wait_tokens.remove(&token);
            return;
        }
        if is_shard_answer {
            connection.window.record_progress(call.target, now);
        }
        connection.window.remove_request(call.target, call.byte_count);
        self.requests.busy_connection_count -= usize::from(connection.window.is_empty());
    }

    pub(crate) fn collect_results(&mut self, peer: &mut Peer, now: Time) {
        while !self.requests.recipients.is_empty()
            && let Some((token, result)) = self.sessions.poll_completion(peer)
        {
            if let Some(observer) = &self.requests.observer
                && let Some(Recipient::Connection(_, ConnectionCall { kind: Some(kind), start_time, .. })) =
                    self.requests.recipients.get(&token)
            {
                observer(*kind, now - *start_time, result.as_ref().map(drop));
            }
            self.complete_command(now, token, result);
        }
    }

    pub(crate) fn interrupt_requests(&mut self, now: Time) {
        self.requests.held_changes.refuse_all();
        let can_retry = |_: &u64, recipient: &mut Recipient| matches!(recipient, Recipient::Connection(_, call) if call.has_session);
        for (token, recipient) in self.requests.recipients.extract_if(can_retry).collect::<Vec<_>>() {
            if let Recipient::Connection(_, call) = recipient {
                self.finish_call(now, token, call, None);
            }
        }
        for token in self.requests.recipients.keys().copied().collect::<Vec<_>>() {
            self.complete_command(now, token, Err(create_interrupted_error()));
        }
    }
}

/// Returns whether `request` is neither a read nor an ack.
pub fn is_change(request: &Request) -> bool {
    matches!(OperationKind::from(&request.operation), OperationKind::Send | OperationKind::Membership)
}

pub(crate) fn is_wait(request: &Request) -> bool {
    matches!(request.operation, Operation::GetReceipts { wait, .. } if !wait.is_zero())
}

pub(crate) fn create_lost_acks_error() -> OperationError {
    OperationError::unknown(ErrorCode::Unavailable, "the node stopped or restarted before earlier acks were replicated")
}

pub(crate) fn create_client_gone_error() -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, "the client has closed its connection")
}

/// Returns the error of a command that the peer had accepted when it stopped.
pub fn create_interrupted_error() -> OperationError {
    OperationError::unknown(ErrorCode::Unavailable, "the node stopped or restarted before the result arrived")
}

/// Returns the error of a request that never reached the peer. An earlier attempt of a retry may have taken effect.
pub fn reject_request(request: &Request, refusal: OperationError) -> OperationError {
    let is_retry = request.session.is_some_and(|session| session.is_retry);
    if is_retry { OperationError::unknown(refusal.code, refusal.message) } else { refusal }
}
