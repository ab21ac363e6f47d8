//! The one table of commands in flight, and the return of their results.

use crate::window::Target;
use crate::writer::CommandId;
use crate::{Callback, CommandResult, ConnectionId, Dispatcher, RequestObserver, Stream};
use listcast_frames::{Command, OperationKind, Reply, ServerItem};
use listcast_group::{ErrorCode, GroupName, OperationError, Request, Sequence, SubscriberId};
use listcast_peer::{Notice, Peer};
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::{collections::VecDeque, time::Duration};
use tungstenite::protocol::frame::coding::CloseCode;

/// The source of an embedded application's acks.
const LOCAL_ID: ConnectionId = SubscriberId(0);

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
    pub byte_count: usize,
    pub kind: Option<OperationKind>,
    pub has_session: bool,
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
}

impl Requests {
    pub fn add_caller(&mut self, caller: Caller) -> u64 {
        self.last_token += 1;
        self.callers.insert(self.last_token, caller);
        self.last_token
    }
}

impl<S: Stream> Dispatcher<S> {
    /// Starts an embedded application's request.
    pub fn submit_locally(&mut self, peer: &mut Peer, now: Time, request: Request, callback: Callback) {
        self.subscribers.observe_request(peer, &request);
        peer.submit_request(now, self.requests.add_caller(Caller::Local(callback)), request);
    }

    /// Applies an embedded application's ack. If it is refused, the next [`Self::flush_acks_locally`] fails.
    pub fn ack_locally(&mut self, peer: &mut Peer, now: Time, group: &GroupName, sequence: Sequence, event_id: u64) {
        self.subscribers.observe_ack(peer, group, sequence, event_id);
        peer.record_ack(now, self.subscribers.find_local_id().unwrap_or(LOCAL_ID), group, sequence, event_id);
    }

    /// Calls `callback` once every earlier ack is replicated, or with an error.
    pub fn flush_acks_locally(&mut self, peer: &mut Peer, now: Time, timeout: Duration, callback: Callback) {
        peer.flush_acks(now, self.requests.add_caller(Caller::Local(callback)), timeout);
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
            Some(Caller::Local(callback)) => callback(result),
            Some(Caller::Connection(call)) => self.finish_call(now, call, Some(result)),
            Some(Caller::Close(id)) => match (self.modify_connection(id), result) {
                (Some(connection), Ok(_)) => connection.begin_close(now, CloseCode::Normal, ""),
                (Some(connection), Err(error)) => {
                    connection.begin_close(now, CloseCode::Error, &format!("acks may be unsaved: {error}"));
                }
                (None, _) => {}
            },
            None => {}
        }
    }

    /// Returns the token of `call`.
    pub(crate) fn start_call(&mut self, call: ConnectionCall) -> u64 {
        if let Some(connection) = self.connections.get_mut(&call.connection_id) {
            self.requests.busy_connection_count += usize::from(connection.window.is_empty());
            connection.window.add_request(call.start_time, call.target, call.byte_count);
        }
        self.requests.add_caller(Caller::Connection(call))
    }

    /// Without a `result`, the client has to retry on another connection.
    fn finish_call(&mut self, now: Time, call: ConnectionCall, result: Option<CommandResult>) {
        if let Some(Ok(_)) = result {
            self.requests.success_times.insert(call.target, now);
        }
        let Some(connection) = self.modify_connection(call.connection_id) else { return };
        match result {
            Some(result) => connection.writer.push_answer(call.command_id, result),
            None => connection.is_interrupted = true,
        }
        connection.window.remove_request(now, call.target, call.byte_count);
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
        while let Some(notice) = peer.poll_notice() {
            self.handle_notice(now, notice);
        }
    }

    fn handle_notice(&mut self, now: Time, notice: Notice) {
        match notice {
            Notice::AcksFlushed { token, result } => {
                let is_local = matches!(self.requests.callers.get(&token), Some(Caller::Local(_)));
                let result = self.requests.local_ack_error.take_if(|_| is_local).map_or(result, Err);
                self.complete_command(now, token, result.map(|()| Reply::Done));
            }
            Notice::AckRefused { subscriber, group, sequence, error } => {
                if subscriber == LOCAL_ID || Some(subscriber) == self.subscribers.find_local_id() {
                    tracing::warn!(%error, "an ack was refused");
                    self.requests.local_ack_error = Some(error);
                } else if let Some(connection) = self.modify_connection(subscriber) {
                    connection.writer.push_item(ServerItem::AckError { group, sequence, error });
                }
            }
            Notice::SubscriptionFailed { subscriber, error } => {
                if self.subscribers.find_index(subscriber).is_some() {
                    self.end_subscriptions(error);
                }
            }
        }
    }

    pub(crate) fn interrupt_requests(&mut self, now: Time) {
        let can_retry = |_: &u64, caller: &mut Caller| matches!(caller, Caller::Connection(call) if call.has_session);
        for (_, caller) in self.requests.callers.extract_if(can_retry).collect::<Vec<_>>() {
            if let Caller::Connection(call) = caller {
                self.finish_call(now, call, None);
            }
        }
        for token in self.requests.callers.keys().copied().collect::<Vec<_>>() {
            self.complete_command(now, token, Err(create_interrupted_error()));
        }
    }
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
