//! One WebSocket connection: a single task that moves commands to the node, and results and events back.

use super::{
    codec::Codec,
    socket::{FramedSocket, SocketProgress},
};
use crate::{metrics::RequestTimer, state::ApiState, trace::run_trace};
use axum::extract::ws::WebSocket;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use listcast_frames::{Command, MalformedCommand, Reply, ServerItem, get_event_cost, validate_timeout};
use listcast_group::{ErrorCode, Event, MemberInfo, Operation, OperationError, Request, SubscribeOptions};
use listcast_node::{RequestSender, ResultReceiver, Subscription, TaggedResult};
use slab::Slab;
use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

/// At either limit the connection stops reading, so the client's writes block until results have been written.
const MAX_IN_FLIGHT_COMMANDS: usize = 4096;
const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
/// The largest number of results, and of events, in one write.
const BATCH_ITEM_COUNT: usize = 512;

type CommandResult = Result<Reply, OperationError>;

pub(super) struct Connection<C: Codec> {
    state: Arc<ApiState>,
    socket: FramedSocket<C>,
    request_sender: RequestSender,
    result_receiver: ResultReceiver,
    /// The requests at the node. The key is the request's tag.
    requests: Slab<InFlightRequest<C::Id>>,
    request_bytes: usize,
    status_queries: FuturesUnordered<BoxFuture<'static, (C::Id, CommandResult)>>,
    /// The answers queued since the socket was last flushed.
    unflushed_answer_count: usize,
    /// Whether a request was left unanswered, so that the client has to reconnect and retry.
    is_retry_due: bool,
    subscriber: Option<Subscriber<C::Id>>,
    result_batch: Vec<TaggedResult>,
    event_batch: Vec<Event>,
    cursors: Vec<(listcast_group::GroupName, u64)>,
}

struct InFlightRequest<Id> {
    id: Id,
    timer: RequestTimer,
    byte_count: usize,
    /// The timeout of a request with a session.
    session_timeout: Option<Duration>,
}

struct Subscriber<Id> {
    id: Id,
    subscription: Subscription,
    /// The remaining credit, if the client uses credit. The last batch may have made it negative.
    credit: Option<i64>,
}

impl<C: Codec> Connection<C> {
    pub fn new(state: Arc<ApiState>, socket: WebSocket) -> Self {
        let (request_sender, result_receiver) = state.node.open_pipeline();
        Self {
            state,
            socket: FramedSocket::new(socket),
            request_sender,
            result_receiver,
            requests: Slab::new(),
            request_bytes: 0,
            status_queries: FuturesUnordered::new(),
            unflushed_answer_count: 0,
            is_retry_due: false,
            subscriber: None,
            result_batch: Vec::new(),
            event_batch: Vec::new(),
            cursors: Vec::new(),
        }
    }

    pub async fn serve(mut self) {
        let mut stopped = pin!(self.state.stopped.clone().cancelled_owned());
        loop {
            if self.socket.is_flushed() {
                self.unflushed_answer_count = 0;
                self.collect_ready_output();
            }
            // A draining node still answers the other requests, and closes the connection when it has stopped.
            if self.is_retry_due && !self.state.is_draining() {
                break;
            }
            self.dispatch_commands().await;
            let is_flushed = self.socket.is_flushed();
            let has_requests = !self.requests.is_empty();
            tokio::select! {
                biased;
                progress = poll_fn(|context| self.socket.poll_progress(context)) => match progress {
                    SocketProgress::Advanced => {}
                    SocketProgress::Closed => break,
                },
                1.. = self.result_receiver.recv_many(&mut self.result_batch, BATCH_ITEM_COUNT),
                    if is_flushed && has_requests => {}
                result = receive_events(&mut self.subscriber, &mut self.event_batch), if is_flushed => {
                    self.handle_events(result);
                    self.collect_results();
                }
                Some((id, result)) = self.status_queries.next() => self.push_answer(id, result),
                () = &mut stopped => break,
            }
        }
        self.subscriber = None;
        self.socket.close().await;
    }

    /// Queues everything that the node has ready, so that it shares one write.
    fn collect_ready_output(&mut self) {
        self.collect_results();
        if let Some(result) = receive_events(&mut self.subscriber, &mut self.event_batch).now_or_never() {
            self.handle_events(result);
        }
    }

    fn collect_results(&mut self) {
        let mut results = std::mem::take(&mut self.result_batch);
        if results.is_empty() && !self.requests.is_empty() {
            self.result_receiver.recv_many(&mut results, BATCH_ITEM_COUNT).now_or_never();
        }
        for (tag, result) in results.drain(..) {
            let Some(request) = self.requests.try_remove(tag as usize) else { continue };
            self.request_bytes -= request.byte_count;
            self.state.metrics.record_result(&request.timer, &result);
            if result.as_ref().is_err_and(|error| self.is_interrupted(&request, error)) {
                self.is_retry_due = true;
            } else {
                self.push_answer(request.id, result.map(Reply::Response));
            }
        }
        self.result_batch = results;
    }

    /// Returns whether `request` failed only because the node stops or restarts, and its client can retry it safely.
    fn is_interrupted(&self, request: &InFlightRequest<C::Id>, error: &OperationError) -> bool {
        error.code == ErrorCode::Unavailable
            && request.session_timeout.is_some_and(|timeout| request.timer.get_elapsed() < timeout)
            && (self.state.is_draining() || !self.state.node.is_ready())
    }

    fn handle_events(&mut self, result: Result<usize, OperationError>) {
        self.state.metrics.events.inc_by(self.event_batch.len() as u64);
        if let Some(Subscriber { credit: Some(credit), .. }) = &mut self.subscriber {
            *credit = credit.saturating_sub_unsigned(self.event_batch.iter().map(get_event_cost).sum());
        }
        for event in self.event_batch.drain(..) {
            self.socket.codec.push_item(ServerItem::Event(event));
        }
        if let Err(error) = result {
            self.end_subscription(error);
        }
    }

    fn end_subscription(&mut self, error: OperationError) {
        if let Some(subscriber) = self.subscriber.take() {
            self.push_answer(subscriber.id, Err(error));
        }
    }

    fn push_answer(&mut self, id: C::Id, result: CommandResult) {
        self.unflushed_answer_count += 1;
        self.socket.codec.push_item(match result {
            Ok(reply) => ServerItem::Result { id, reply },
            Err(error) => ServerItem::Error { id, error },
        });
    }

    fn has_room(&self) -> bool {
        self.requests.len() + self.status_queries.len() + self.unflushed_answer_count < MAX_IN_FLIGHT_COMMANDS
            && self.request_bytes < MAX_IN_FLIGHT_BYTES
    }

    async fn dispatch_commands(&mut self) {
        while self.has_room()
            && !self.is_retry_due
            && let Some(decoded) = self.socket.codec.take_command()
        {
            match decoded {
                Ok((id, command)) => self.dispatch_command(id, command).await,
                Err(MalformedCommand { id, error }) => self.push_answer(id, Err(error)),
            }
        }
    }

    async fn dispatch_command(&mut self, id: C::Id, command: Command) {
        match command {
            Command::Request(request) => self.submit_request(id, request),
            Command::Ack { group, sequence, .. } => self.state.node.ack(&group, sequence),
            Command::Credit { byte_count } => {
                if let Some(Subscriber { credit: Some(credit), .. }) = &mut self.subscriber {
                    *credit = credit.saturating_add_unsigned(byte_count);
                }
            }
            Command::Cursors(mut cursors) => self.cursors.append(&mut cursors),
            Command::Heartbeat { .. } => self.push_answer(id, Ok(Reply::Done)),
            Command::FlushAcks { .. } => {
                self.push_answer(id, Err(listcast_frames::refuse_invalid("this node does not support flush_acks")))
            }
            Command::Subscribe { mut options, subscriber_id, credit, .. } => {
                options.cursors.append(&mut self.cursors);
                let result = self.start_subscription(id.clone(), options, subscriber_id, credit).await;
                self.push_answer(id, result);
            }
            Command::Unsubscribe => {
                self.subscriber = None;
                self.push_answer(id, Ok(Reply::Done));
            }
            Command::Session => {
                let result = self.state.node.create_session().await;
                let status = self.state.node.get_status().await;
                let cluster_id = status.ok().and_then(|status| status.cluster_id).unwrap_or_default();
                self.push_answer(id, result.map(|id| Reply::Session { id, cluster_id }));
            }
            Command::Status => {
                let result = self.state.node.get_status().await;
                self.push_answer(id, result.map(create_document));
            }
            Command::Cluster => {
                let state = self.state.clone();
                let query = async move { (id, state.node.get_cluster_status().await.map(create_document)) };
                self.status_queries.push(query.boxed());
            }
            Command::Trace(group) => {
                let state = self.state.clone();
                let query = async move { (id, run_trace(&state.node, group).await.map(create_document)) };
                self.status_queries.push(query.boxed());
            }
        }
    }

    fn submit_request(&mut self, id: C::Id, request: Request) {
        if let Err(error) = validate_timeout(request.timeout) {
            return self.push_answer(id, Err(error));
        }
        let byte_count = estimate_memory(&request.operation);
        let timer = RequestTimer::start(&request.operation);
        let session_timeout = request.session.map(|_| request.timeout);
        if let Err(error) = self.request_sender.submit(self.requests.vacant_key() as u64, request) {
            return self.push_answer(id, Err(error));
        }
        self.requests.insert(InFlightRequest { id, timer, byte_count, session_timeout });
        self.request_bytes += byte_count;
    }

    async fn start_subscription(
        &mut self,
        id: C::Id,
        options: SubscribeOptions,
        subscriber_id: Option<u64>,
        credit: Option<u64>,
    ) -> CommandResult {
        let subscription = self.state.subscribe(options, subscriber_id).await?;
        let credit = credit.map(|credit| i64::try_from(credit).unwrap_or(i64::MAX));
        self.subscriber = Some(Subscriber { id, subscription, credit });
        Ok(Reply::Done)
    }
}

/// Waits for events. It never completes without a subscription that has credit.
async fn receive_events<Id>(
    subscriber: &mut Option<Subscriber<Id>>,
    events: &mut Vec<Event>,
) -> Result<usize, OperationError> {
    match subscriber {
        Some(Subscriber { subscription, credit: None | Some(1..), .. }) => {
            subscription.recv_many(events, BATCH_ITEM_COUNT).await
        }
        _ => std::future::pending().await,
    }
}

/// Returns the bytes that `operation` or its response holds beyond a fixed size.
fn estimate_memory(operation: &Operation) -> usize {
    match operation {
        Operation::Send { payload, idempotency_key } => payload.len() + idempotency_key.as_ref().map_or(0, String::len),
        Operation::Create { members, .. } => size_of_val(members.as_slice()),
        Operation::ListMembers { limit, .. } => (*limit as usize).saturating_mul(size_of::<MemberInfo>()),
        _ => 0,
    }
}

fn create_document(status: impl serde::Serialize) -> Reply {
    Reply::Document(serde_json::to_string(&status).expect("a status is an object with string keys"))
}
