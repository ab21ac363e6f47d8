//! The application's handle.

use crate::{
    ClientOptions, ConnectError, ConnectionState, Subscription,
    calls::CallResult,
    connect::open_first_socket,
    driver::{Driver, Shared},
};
use futures_util::FutureExt;
use listcast_frames::{Command, Reply, Subscribe, json::TraceBody, validate_timeout};
use listcast_group::{
    ErrorCode, Event, GroupName, Operation, OperationError, Request, Response, Sequence, SubscribeOptions,
};
use listcast_wire::PeerId;
use std::{fmt, sync::Arc, time::Duration};
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

/// A connection to one node. Clones share it. An operation is queued when its method is called, not when its future is
/// polled, so call order is effect order, and dropping the future does not cancel it.
#[derive(Clone)]
pub struct Client(Arc<Handle>);

struct Handle {
    shared: Arc<Shared>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.lock_state().begin_close();
    }
}

listcast_group::implement_operation_methods!(Client, submit);

impl Client {
    /// Connects to the node and starts the client's task on the current tokio runtime. The node need not be admitted
    /// yet: operations wait for that within their timeouts.
    pub async fn connect(options: ClientOptions) -> Result<Self, ConnectError> {
        let (socket, peer_id) = open_first_socket(&options).await?;
        let shared = Arc::new(Shared::new(options, peer_id));
        tokio::spawn(Driver::new(shared.clone(), socket).run());
        Ok(Self(Arc::new(Handle { shared })))
    }

    /// Returns the node's peer ID.
    pub fn peer_id(&self) -> PeerId {
        self.shared().peer_id
    }

    /// Returns the ID of the cluster that sequences and cursors belong to, once the client has been connected.
    pub fn cluster_id(&self) -> Option<String> {
        self.shared().lock_state().cluster_id.clone()
    }

    /// Returns a receiver of the current state of the connection and of its changes.
    pub fn watch_connection_state(&self) -> watch::Receiver<ConnectionState> {
        self.shared().lock_state().connection_state.subscribe()
    }

    /// Submits any operation with the client's default timeout.
    pub fn submit(
        &self,
        group: GroupName,
        operation: Operation,
    ) -> impl Future<Output = Result<Response, OperationError>> + use<> {
        self.submit_with_timeout(group, operation, self.shared().options.timeout)
    }

    /// Submits any operation.
    pub fn submit_with_timeout(
        &self,
        group: GroupName,
        operation: Operation,
        timeout: Duration,
    ) -> impl Future<Output = Result<Response, OperationError>> + use<> {
        self.call(Request { timeout, ..Request::new(group, operation) }.into(), timeout).map(|result| match result? {
            Reply::Response(response) => Ok(response),
            other => Err(create_mismatch_error(other)),
        })
    }

    /// Subscribes to all of the peer's groups.
    pub async fn subscribe(&self, options: SubscribeOptions) -> Result<Subscription, OperationError> {
        self.subscribe_prefix("", options).await
    }

    /// Subscribes to the groups whose names start with `prefix`. Other clients may subscribe to prefixes that do not overlap.
    pub async fn subscribe_prefix(
        &self,
        prefix: &str,
        options: SubscribeOptions,
    ) -> Result<Subscription, OperationError> {
        let SubscribeOptions { cursors, takeover } = options;
        Subscription::start(
            self.clone(),
            Subscribe { prefix: prefix.into(), cursors, takeover, ..Subscribe::default() },
        )
        .await
    }

    /// Starts a subscription that divides the peer's groups with other shared ones. Each group resumes after its ack.
    pub async fn subscribe_shared(&self) -> Result<Subscription, OperationError> {
        self.subscribe_shared_prefix("").await
    }

    /// Like [`Self::subscribe_shared`], for the groups whose names start with `prefix`.
    pub async fn subscribe_shared_prefix(&self, prefix: &str) -> Result<Subscription, OperationError> {
        Subscription::start(self.clone(), Subscribe { prefix: prefix.into(), is_shared: true, ..Subscribe::default() })
            .await
    }

    /// Marks one event as processed. Its group's cursor advances only over the messages and gaps that all are.
    pub fn ack_message(&self, event: &Event) {
        let mut state = self.shared().lock_state();
        match event {
            Event::Message { group, sequence, .. } => state.record_processed(group, *sequence, *sequence),
            Event::Gap { group, first_sequence, last_sequence, .. } => {
                state.record_processed(group, *first_sequence, *last_sequence)
            }
            Event::Joined { group, event_id, .. } | Event::Left { group, event_id, .. } => {
                state.record_processed_event(group, *event_id)
            }
            Event::LongAbsence => state.ack_absence(),
            Event::Transient { .. } => {}
        }
    }

    /// Acknowledges all messages of `group` up to `sequence`. Concurrent handlers need [`Self::ack_message`] instead.
    /// A `sequence` beyond the group's last one has no effect: the refusal is logged, and [`Self::close`] returns it.
    pub fn ack(&self, group: &GroupName, sequence: Sequence) {
        self.shared().lock_state().record_processed(group, 0, sequence);
    }

    /// Reads the object of `GET /v1/status`.
    pub async fn get_status(&self) -> Result<serde_json::Value, OperationError> {
        self.get_document(Command::Status).await
    }

    /// Reads the object of `GET /v1/cluster`.
    pub async fn get_cluster_status(&self) -> Result<serde_json::Value, OperationError> {
        self.get_document(Command::Cluster).await
    }

    /// Sends a probe along the paths of a send to `group`, and returns its tree. No application receives the probe.
    pub async fn trace_group(&self, group: &GroupName) -> Result<TraceBody, OperationError> {
        serde_json::from_value(self.get_document(Command::Trace(group.clone())).await?).map_err(create_mismatch_error)
    }

    /// Ends the subscription, refuses new operations of all clones, waits for the unresolved ones, saves the acks and
    /// disconnects. It fails if the acks are not replicated within the timeout, or if one was refused. Dropping the last
    /// clone does the same in the background. Within that timeout it also waits for the acks of a shared subscription's
    /// running handlers.
    pub async fn close(&self) -> Result<(), OperationError> {
        let mut connection_state = self.watch_connection_state();
        self.shared().lock_state().begin_close();
        loop {
            if let Some(result) = self.shared().lock_state().close_result.clone() {
                return result;
            }
            connection_state.changed().await.expect("the state owns the sender");
        }
    }

    pub(crate) fn shared(&self) -> &Shared {
        &self.0.shared
    }

    async fn get_document(&self, command: Command) -> Result<serde_json::Value, OperationError> {
        match self.call(command, self.shared().options.timeout).await? {
            Reply::Document(text) => serde_json::from_str(&text).map_err(create_mismatch_error),
            other => Err(create_mismatch_error(other)),
        }
    }

    fn call(&self, command: Command, timeout: Duration) -> impl Future<Output = CallResult> + use<> {
        let receiver = self.start_call(command, timeout);
        async move {
            let create_error = || OperationError::unknown(ErrorCode::Unavailable, "the client's task has stopped");
            receiver?.await.unwrap_or_else(|_| Err(create_error()))
        }
    }

    fn start_call(&self, command: Command, timeout: Duration) -> Result<oneshot::Receiver<CallResult>, OperationError> {
        let (now, timeout) = (Instant::now(), validate_timeout(timeout)?);
        self.shared().lock_state().start_call(command, now, timeout)
    }
}

fn create_mismatch_error(answer: impl fmt::Debug) -> OperationError {
    OperationError::unknown(ErrorCode::Unavailable, format!("the node's answer does not fit the request: {answer:?}"))
}
