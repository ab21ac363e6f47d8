//! The one table of commands in flight, and the return of their results.

use crate::local_acks::LocalAcks;
use crate::order::ChangeLog;
use crate::refused_acks::{Ack, RefusedAcks};
use crate::window::Target;
use crate::writer::CommandId;
use crate::{Callback, ClientProbe, CommandResult, ConnectionId, Dispatcher, Identity, RequestObserver, Stream};
use listcast_auth::Role;
use listcast_frames::{Command, OperationKind, Reply, ServerItem};
use listcast_group::{ErrorCode, GroupName, Operation, OperationError, Request, Response, Sequence, SubscriberId};
use listcast_peer::{Notice, Peer};
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::collections::{VecDeque, hash_map::Entry};
use std::time::Duration;
use tungstenite::protocol::frame::coding::CloseCode;

/// The source of an embedded application's acks.
pub(crate) const LOCAL_ID: ConnectionId = SubscriberId(0);
const WAIT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum Caller {
    Local(Callback),
    Connection(ConnectionCall),
    /// The close frame of a connection, which is answered once its acks are saved.
    Close(ConnectionId),
}

pub(crate) struct ConnectionCall {
    pub connection_id: ConnectionId,
    pub command_id: CommandId,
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
    callers: FxHashMap<u64, Caller>,
    last_token: u64,
    /// The number of connections whose window is not empty.
    pub busy_connection_count: usize,
    /// When each target last gave a connection a result other than an error.
    pub success_times: FxHashMap<Target, Time>,
    pub queries: VecDeque<(u64, Command)>,
    observer: Option<RequestObserver>,
    local_ack_error: Option<OperationError>,
    pub local_acks: LocalAcks,
    pub refused_acks: RefusedAcks,
    pub changes: ChangeLog,
    /// The number of unanswered requests for the summary of each group, by its hash.
    pub show_counts: FxHashMap<u64, usize>,
    /// The waits for receipts of HTTP clients, and those whose connection has ended, by token.
    probed_waits: FxHashMap<u64, ClientProbe>,
    abandoned_waits: Vec<u64>,
    pub wait_check_time: Option<Time>,
}

impl Requests {
    pub fn add_caller(&mut self, caller: Caller) -> u64 {
        self.last_token += 1;
        self.callers.insert(self.last_token, caller);
        self.last_token
    }

    /// Reports a send that has been refused at once to the observer.
    pub fn observe_excess_send(&self, result: &Result<Response, OperationError>) {
        self.observer.iter().for_each(|observer| observer(OperationKind::Send, Duration::ZERO, result));
    }

    pub fn abandon_waits(&mut self, now: Time, tokens: impl IntoIterator<Item = u64>) {
        self.abandoned_waits.extend(tokens);
        if !self.abandoned_waits.is_empty() {
            self.wait_check_time = Some(now);
        }
    }
}

impl<S: Stream> Dispatcher<S> {
    /// Starts an embedded application's request.
    pub fn submit_locally(&mut self, peer: &mut Peer, now: Time, request: Request, callback: Callback) {
        let token = self.requests.add_caller(Caller::Local(callback));
        self.requests.local_acks.observe_request(&request);
        self.requests.refused_acks.observe_request(LOCAL_ID, token, &request);
        let role = if request.is_operator { Role::Operator } else { Role::Application };
        self.start_local_request(peer, now, &role.into(), token, request);
    }

    /// Records an embedded application's ack that a full queue has kept from the peer.
    pub fn record_local_refusal(&mut self, ack: Ack) {
        self.requests.refused_acks.record_refusal(LOCAL_ID, ack);
    }

    fn start_local_request(&mut self, peer: &mut Peer, now: Time, identity: &Identity, token: u64, request: Request) {
        self.subscribers.observe_request(peer, &request);
        // A new connection checks its client anyway.
        if !self.connections.is_empty() && is_change(&request) {
            self.requests.changes.record_change(LOCAL_ID, &request.group);
        }
        if let Err(error) = listcast_session::submit(peer, now, LOCAL_ID, identity, token, request) {
            self.complete_command(now, token, Err(error));
        }
    }

    /// Starts the request of an HTTP client. A change is refused if that has gone, because it may have sent a later one
    /// that has already started. A wait for receipts ends when it goes.
    pub fn submit_for_client(
        &mut self,
        peer: &mut Peer,
        now: Time,
        identity: &Identity,
        request: Request,
        callback: Callback,
        is_client_gone: ClientProbe,
    ) {
        if is_change(&request) && is_client_gone() {
            return callback(Err(reject_request(&request, create_client_gone_error())));
        }
        let is_wait = is_wait(&request);
        let token = self.requests.add_caller(Caller::Local(callback));
        self.start_local_request(peer, now, identity, token, request);
        if is_wait {
            self.requests.probed_waits.insert(token, is_client_gone);
            self.requests.wait_check_time.get_or_insert(now + WAIT_CHECK_INTERVAL);
        }
    }

    pub(crate) fn cancel_abandoned_waits(&mut self, peer: &mut Peer, now: Time) {
        if self.requests.wait_check_time.is_none_or(|time| now < time) {
            return;
        }
        let Requests { callers, probed_waits, abandoned_waits, wait_check_time, .. } = &mut self.requests;
        probed_waits.retain(|token, _| callers.contains_key(token));
        abandoned_waits.extend(probed_waits.extract_if(|_, is_client_gone| is_client_gone()).map(|(token, _)| token));
        *wait_check_time = (!probed_waits.is_empty()).then(|| now + WAIT_CHECK_INTERVAL);
        for token in std::mem::take(abandoned_waits) {
            peer.cancel_query(token);
            self.complete_command(now, token, Err(create_client_gone_error()));
        }
    }

    /// Returns whether an embedded application's next flush would fail for a refused or lost ack.
    pub fn has_unreported_ack_error(&self) -> bool {
        self.requests.local_ack_error.is_some()
            || !self.requests.local_acks.is_empty()
            || self.requests.refused_acks.find_error(LOCAL_ID).is_some()
    }

    /// Makes the next flush of the embedded application and of each connection fail.
    pub(crate) fn report_lost_acks(&mut self) {
        self.requests.local_ack_error = Some(create_lost_acks_error());
        self.connections.values_mut().for_each(|connection| connection.has_lost_acks = true);
    }

    /// Applies an embedded application's ack. If it is refused, the next [`Self::flush_acks_locally`] fails.
    pub fn ack_locally(&mut self, peer: &mut Peer, now: Time, group: &GroupName, sequence: Sequence, event_id: u64) {
        self.subscribers.observe_ack(peer, group, sequence, event_id);
        self.requests.refused_acks.observe_ack(LOCAL_ID, group, sequence, event_id);
        if let Some(ack) = self.requests.local_acks.record_ack(peer, now, group, sequence, event_id) {
            self.record_local_refusal(ack);
        }
    }

    /// Must precede a flush of the embedded application, and each delivery.
    pub(crate) fn repeat_local_acks(&mut self, peer: &mut Peer, now: Time) {
        if !self.requests.local_acks.repeat_acks(peer, now) {
            self.requests.local_ack_error = Some(create_lost_acks_error());
        }
    }

    /// Calls `callback` once every earlier ack is replicated, or with an error.
    pub fn flush_acks_locally(&mut self, peer: &mut Peer, now: Time, timeout: Duration, callback: Callback) {
        let token = self.requests.add_caller(Caller::Local(callback));
        self.repeat_local_acks(peer, now);
        self.requests.refused_acks.observe_flush(peer, LOCAL_ID, token);
        peer.flush_acks(now, token, timeout);
    }

    /// Replaces the observer of the connections' requests.
    pub fn set_observer(&mut self, observer: RequestObserver) {
        self.requests.observer = Some(observer);
    }

    /// Returns the next command that asks for a document. Pass the result and the token to [`Self::complete_command`].
    pub fn poll_query(&mut self) -> Option<(u64, Command)> {
        self.requests.queries.pop_front()
    }

    /// Answers the command that has `token`.
    pub fn complete_command(&mut self, now: Time, token: u64, result: CommandResult) {
        match self.requests.callers.remove(&token) {
            Some(Caller::Local(callback)) => callback(self.requests.refused_acks.check_result(LOCAL_ID, token, result)),
            Some(Caller::Connection(call)) => self.finish_call(now, token, call, Some(result)),
            Some(Caller::Close(id)) => {
                match (self.requests.refused_acks.check_result(id, token, result), self.modify_connection(id)) {
                    (Ok(_), Some(connection)) => connection.begin_close(now, CloseCode::Normal, ""),
                    (Err(error), Some(connection)) => {
                        connection.begin_close(now, CloseCode::Error, &format!("acks may be unsaved: {error}"));
                    }
                    (_, None) => {}
                }
            }
            None => {}
        }
    }

    /// Returns the token of `call`.
    pub(crate) fn start_call(&mut self, call: ConnectionCall) -> u64 {
        let ConnectionCall { connection_id, start_time, target, byte_count, kind, shown_hash, .. } = call;
        let token = self.requests.add_caller(Caller::Connection(call));
        if let Some(hash) = shown_hash {
            *self.requests.show_counts.entry(hash).or_default() += 1;
        }
        match self.connections.get_mut(&connection_id) {
            Some(_) if kind == Some(OperationKind::Send) => {}
            Some(connection) if byte_count == 0 => _ = connection.wait_tokens.insert(token),
            Some(connection) => {
                self.requests.busy_connection_count += usize::from(connection.window.is_empty());
                connection.window.add_request(start_time, target, byte_count);
            }
            None => {}
        }
        token
    }

    /// Without a `result`, the client has to retry on another connection.
    fn finish_call(&mut self, now: Time, token: u64, call: ConnectionCall, result: Option<CommandResult>) {
        if let Some(Entry::Occupied(mut count)) = call.shown_hash.map(|hash| self.requests.show_counts.entry(hash)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        if let Some(Ok(_)) = result {
            self.requests.success_times.insert(call.target, now);
        }
        use ErrorCode::{InvalidRequest, Overloaded, PayloadTooLarge, Unavailable};
        // The peer gives these errors by itself, at a timeout or a limit, while the shard is silent.
        let is_shard_answer = !matches!(
            result,
            None | Some(Err(OperationError { code: Unavailable | Overloaded | PayloadTooLarge | InvalidRequest, .. }))
        );
        let result = result
            .filter(|_| self.connections.contains_key(&call.connection_id))
            .map(|result| self.requests.refused_acks.check_result(call.connection_id, token, result));
        self.requests.refused_acks.remove_command(token);
        let Some(connection) = self.modify_connection(call.connection_id) else { return };
        match result {
            Some(result) => connection.writer.push_answer(call.command_id, result),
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
        while !self.requests.callers.is_empty()
            && let Some((token, result)) = peer.poll_completion()
        {
            if let Some(observer) = &self.requests.observer
                && let Some(Caller::Connection(ConnectionCall { kind: Some(kind), start_time, .. })) =
                    self.requests.callers.get(&token)
            {
                observer(*kind, now - *start_time, &result);
            }
            self.complete_command(now, token, result.map(Reply::Response));
        }
        self.collect_notices(peer, now);
    }

    pub(crate) fn collect_notices(&mut self, peer: &mut Peer, now: Time) {
        while let Some(notice) = peer.poll_notice() {
            self.handle_notice(peer, now, notice);
        }
    }

    fn handle_notice(&mut self, peer: &mut Peer, now: Time, notice: Notice) {
        match notice {
            Notice::AcksFlushed { token, result } => {
                let source = match self.requests.callers.get(&token) {
                    Some(Caller::Local(_)) => LOCAL_ID,
                    Some(Caller::Connection(ConnectionCall { connection_id: id, .. }) | Caller::Close(id)) => *id,
                    None => return,
                };
                let result = self.requests.local_ack_error.take_if(|_| source == LOCAL_ID).map_or(result, Err);
                // The refusal of an earlier ack may have arrived after the start of the flush.
                self.requests.refused_acks.remove_covered_acks(peer, source);
                let result = result.and_then(|()| self.requests.refused_acks.find_error(source).map_or(Ok(()), Err));
                self.complete_command(now, token, result.map(|()| Reply::Done));
            }
            Notice::AckRefused { subscriber, group, sequence, error } => {
                self.requests.refused_acks.revoke_ack(subscriber, &group, sequence);
                if subscriber == LOCAL_ID {
                    tracing::warn!(%error, "an ack was refused");
                    self.requests.local_ack_error = Some(error);
                } else if let Some(connection) = self.modify_connection(subscriber) {
                    connection.writer.push_item(ServerItem::AckError { group, sequence, error });
                }
            }
            Notice::SubscriptionFailed { subscriber, error } => self.fail_subscription(peer, subscriber, error),
        }
    }

    pub(crate) fn interrupt_requests(&mut self, now: Time) {
        let can_retry = |_: &u64, caller: &mut Caller| matches!(caller, Caller::Connection(call) if call.has_session);
        for (token, caller) in self.requests.callers.extract_if(can_retry).collect::<Vec<_>>() {
            if let Caller::Connection(call) = caller {
                self.finish_call(now, token, call, None);
            }
        }
        for token in self.requests.callers.keys().copied().collect::<Vec<_>>() {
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

fn create_client_gone_error() -> OperationError {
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
