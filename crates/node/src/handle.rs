//! The application's handle to a running node.

use crate::damaged_storage::remove_damaged_storage;
use crate::inbox::{Command, Inbox, Reply, StopMode};
use crate::rotation::{SecretFingerprints, Secrets};
use crate::supervisor::{Supervisor, run_blocking};
use crate::{NodeError, NodeOptions, OperationFuture};
use listcast_connection::{Callback, ClientProbe, CommandResult, Identity, create_interrupted_error};
use listcast_directory::Directory;
use listcast_directory::control::MAX_HOST_QUERY_PEERS;
use listcast_group::{ErrorCode, GroupName, Operation, OperationError, Request, Response, Sequence, SessionId};
use listcast_peer::{ClusterStatus, PeerStatus, Trace};
use listcast_wire::PeerId;
use std::collections::HashMap;
use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OnceCell, oneshot, watch};

/// A handle to a running peer. Clones are cheap. When the last clone and subscription are dropped, the node shuts down
/// in the background.
#[derive(Clone)]
pub struct Node(Arc<SharedHandle>);

struct SharedHandle {
    peer_id: PeerId,
    local_address: SocketAddr,
    advertised_address: watch::Receiver<SocketAddr>,
    data_directory: PathBuf,
    secret_file: PathBuf,
    inbox: Arc<Inbox>,
    lifecycle: watch::Receiver<Lifecycle>,
    is_threaded: watch::Receiver<bool>,
    evacuation: OnceCell<()>,
    is_shutting_down: watch::Sender<bool>,
}

#[derive(Clone)]
pub(crate) enum Lifecycle {
    NotReady,
    Ready,
    Stopped(Result<(), NodeError>),
}

impl Drop for SharedHandle {
    fn drop(&mut self) {
        self.inbox.request_stop(StopMode::Drain);
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Node({} at {})", self.0.peer_id, self.0.local_address)
    }
}

listcast_group::implement_operation_methods!(Node, submit_operation);

impl Node {
    /// Locks the data directory, binds the socket, recovers the stored state and spawns the node's task. It returns
    /// before the peer is admitted: see [`Node::wait_until_ready`]. The runtime must have I/O and time enabled.
    pub async fn start(options: NodeOptions) -> Result<Node, NodeError> {
        Self::start_supervisor(options, false).await
    }

    /// Like [`Node::start`], but the event loop gets a thread of its own, which a busy runtime cannot delay. That is
    /// cheaper for a node whose applications connect to its API, and costs an embedded one a wake-up per event.
    pub async fn start_on_thread(options: NodeOptions) -> Result<Node, NodeError> {
        Self::start_supervisor(options, true).await
    }

    async fn start_supervisor(options: NodeOptions, has_own_thread: bool) -> Result<Node, NodeError> {
        let secret_file = options.secret_file.clone();
        let mut supervisor = Supervisor::prepare(options).await?;
        supervisor.has_own_thread = has_own_thread;
        let instance = supervisor.open_peer().await?;
        let handle = SharedHandle {
            peer_id: instance.peer.peer_id(),
            local_address: supervisor.socket.local_address,
            advertised_address: supervisor.advertised_address.subscribe(),
            data_directory: supervisor.data_directory.path.clone(),
            secret_file,
            inbox: supervisor.inbox.clone(),
            lifecycle: supervisor.lifecycle.subscribe(),
            is_threaded: supervisor.is_threaded.subscribe(),
            evacuation: OnceCell::new(),
            is_shutting_down: watch::Sender::new(false),
        };
        let (data_directory, inbox) = (handle.data_directory.clone(), handle.inbox.clone());
        tokio::spawn(remove_damaged_storage(data_directory, inbox, handle.lifecycle.clone()));
        let task = Box::pin(supervisor.run(instance));
        if has_own_thread {
            let (thread, runtime) =
                (std::thread::Builder::new().name("listcast-data".into()), tokio::runtime::Handle::current());
            thread.spawn(move || runtime.block_on(task)).map_err(NodeError::for_system("start a thread"))?;
        } else {
            tokio::spawn(task);
        }
        Ok(Node(Arc::new(handle)))
    }

    /// Returns the peer's permanent name.
    pub fn peer_id(&self) -> PeerId {
        self.0.peer_id
    }

    /// Returns the address that the UDP socket is bound to.
    pub fn local_address(&self) -> SocketAddr {
        self.0.local_address
    }

    /// Returns the address at which other peers reach this one.
    pub fn advertised_address(&self) -> SocketAddr {
        *self.0.advertised_address.borrow()
    }

    /// Returns a channel that tells whether the node is so loaded that it uses further threads.
    #[doc(hidden)]
    pub fn watch_threads(&self) -> watch::Receiver<bool> {
        self.0.is_threaded.clone()
    }

    /// Returns the path of the data directory.
    pub fn data_directory(&self) -> &std::path::Path {
        &self.0.data_directory
    }

    /// Returns whether the peer is admitted and can serve.
    pub fn is_ready(&self) -> bool {
        self.0.lifecycle.has_changed().is_ok() && matches!(*self.0.lifecycle.borrow(), Lifecycle::Ready)
    }

    /// Waits, without a timeout, until the peer is admitted and can serve. Fails if the node stops first.
    pub async fn wait_until_ready(&self) -> Result<(), NodeError> {
        match self.wait_for_lifecycle(|lifecycle| !matches!(lifecycle, Lifecycle::NotReady)).await {
            Lifecycle::Stopped(result) => result.and(Err(NodeError::Stopped)),
            _ => Ok(()),
        }
    }

    /// Waits until the node has released its socket and data directory. Fails if an error stopped it.
    pub async fn wait_until_stopped(&self) -> Result<(), NodeError> {
        match self.wait_for_lifecycle(|lifecycle| matches!(lifecycle, Lifecycle::Stopped(_))).await {
            Lifecycle::Stopped(result) => result,
            _ => Ok(()),
        }
    }

    /// Waits until [`Node::shutdown`] has started, also as the last step of [`Node::drain`]. A shutdown waits for the
    /// disk without a timeout, so a process that must exit can start its own here.
    pub async fn wait_for_shutdown_start(&self) {
        drop(self.0.is_shutting_down.subscribe().wait_for(|&is_shutting_down| is_shutting_down).await);
    }

    /// Returns the cell that is set once a drain has moved the node's roles.
    pub(crate) fn get_evacuation(&self) -> &OnceCell<()> {
        &self.0.evacuation
    }

    pub(crate) fn wake_event_loop(&self) {
        self.0.inbox.wake_event_loop();
    }

    async fn wait_for_lifecycle(&self, predicate: fn(&Lifecycle) -> bool) -> Lifecycle {
        let mut receiver = self.0.lifecycle.clone();
        let lifecycle = receiver.wait_for(predicate).await;
        lifecycle.map_or(Lifecycle::Stopped(Err(NodeError::TaskFailed)), |lifecycle| lifecycle.clone())
    }

    /// Hands over the node's primary and controller roles for at most 8 s, then stops it. Fails with
    /// [`NodeError::UnsavedAcks`] if an ack may be unsaved for which [`Self::flush_acks`] would fail.
    pub async fn shutdown(&self) -> Result<(), NodeError> {
        self.0.inbox.request_stop(StopMode::Drain);
        self.0.is_shutting_down.send_replace(true);
        self.wait_until_stopped().await?;
        // The node may have stopped earlier, and its subscription returns the buffered events after that.
        if self.0.inbox.has_unapplied_acks() { Err(NodeError::UnsavedAcks) } else { Ok(()) }
    }

    /// Stops the node without telling any other peer, as a crash would.
    pub async fn abort(&self) -> Result<(), NodeError> {
        self.0.inbox.request_stop(StopMode::Abort);
        self.wait_until_stopped().await
    }

    /// Enqueues `request` at once, so the requests for one group take effect in call order. Dropping the future does
    /// not cancel the request.
    pub fn submit(&self, request: Request) -> impl OperationFuture<Response> + use<> {
        receive_response(self.start_command(|callback| Command::Submit(request, callback)))
    }

    /// Like [`Self::submit`], for the client of a server. A change starts only when `check_presence` finds the
    /// client present, and a wait for receipts ends once it has gone.
    pub fn submit_for_client(
        &self,
        identity: Identity,
        request: Request,
        check_presence: ClientProbe,
    ) -> impl OperationFuture<Response> + use<> {
        receive_response(
            self.start_command(|callback| {
                Command::SubmitForClient((identity, request).into(), callback, check_presence)
            }),
        )
    }

    /// Completes once every earlier ack is replicated. It fails if one was refused or lost since the previous call.
    pub async fn flush_acks(&self) -> Result<(), OperationError> {
        let result = self.start_command(|callback| Command::FlushAcks(listcast_group::DEFAULT_TIMEOUT, callback));
        result.await.unwrap_or_else(|_| Err(create_interrupted_error())).map(drop)
    }

    fn start_command(&self, create_command: impl FnOnce(Callback) -> Command) -> oneshot::Receiver<CommandResult> {
        let (sender, receiver) = oneshot::channel();
        self.push_command(create_command(Box::new(|result| drop(sender.send(result)))));
        receiver
    }

    fn submit_operation(&self, group: GroupName, operation: Operation) -> impl OperationFuture<Response> + use<> {
        self.submit(Request::new(group, operation))
    }

    /// Reports that the application has processed `group` up to `sequence`. An ack that is lost in a crash
    /// only causes redelivery to a later subscription without cursors, and the next ack replaces it.
    pub fn ack(&self, group: &GroupName, sequence: Sequence) {
        self.record_ack(group, sequence, 0);
    }

    pub(crate) fn record_ack(&self, group: &GroupName, sequence: Sequence, event_id: u64) {
        self.0.inbox.record_ack(group, sequence, event_id);
    }

    /// Issues a session ID, under which a client library numbers its requests.
    pub async fn create_session(&self) -> Result<SessionId, OperationError> {
        self.call(Command::CreateSession).await
    }

    /// Returns the state of this peer. Its counters include the node's own, named `node_*` and `storage_*`.
    pub async fn get_status(&self) -> Result<PeerStatus, OperationError> {
        self.call(Command::GetStatus).await
    }

    /// Asks the controllers for the state of the cluster.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus, OperationError> {
        self.call(Command::GetClusterStatus).await
    }

    /// Asks the controllers' leader for the host names of `peer_ids`, and returns those that arrive within `timeout`.
    pub async fn get_host_names(&self, peer_ids: &[PeerId], timeout: Duration) -> HashMap<PeerId, String> {
        let queries = peer_ids.chunks(MAX_HOST_QUERY_PEERS).map(|chunk| {
            let (node, chunk) = (self.clone(), chunk.to_vec());
            async move {
                let query = node.call(|reply| Command::GetHostNames(chunk, reply));
                tokio::time::timeout(timeout, query).await.ok().and_then(Result::ok).unwrap_or_default()
            }
        });
        tokio::task::JoinSet::from_iter(queries).join_all().await.into_iter().flatten().collect()
    }

    /// Returns the local peer directory, or `unavailable` before admission.
    pub async fn get_directory(&self) -> Result<Directory, OperationError> {
        self.call(Command::GetDirectory).await
    }

    /// Sends a probe along the paths that a send to `group` would take from this peer, and returns the tree within 5 s.
    /// No application receives the probe.
    pub async fn trace_group(&self, group: GroupName) -> Result<Trace, OperationError> {
        self.call(|reply| Command::Trace(group, reply)).await
    }

    /// Reads the secret file again, and `<secret file>.accepted` if that exists: a second secret that is accepted from
    /// other peers. It refuses to skip a step of a rotation. After an error nothing has changed.
    pub async fn reload_secret(&self) -> Result<SecretFingerprints, OperationError> {
        let (secret_file, data_directory) = (self.0.secret_file.clone(), self.0.data_directory.clone());
        let secrets = run_blocking(move || Secrets::read_files(&secret_file)?.check_succession(&data_directory)).await;
        let secrets = secrets.map_err(|error| OperationError::refused(ErrorCode::InvalidRequest, error.to_string()))?;
        self.call(|reply| Command::SetSecrets(secrets, reply)).await
    }

    pub(crate) fn push_command(&self, command: Command) {
        self.0.inbox.push_command(command);
    }

    pub(crate) async fn call<T>(&self, create_command: impl FnOnce(Reply<T>) -> Command) -> Result<T, OperationError> {
        let (sender, receiver) = oneshot::channel();
        self.push_command(create_command(sender));
        receiver.await.unwrap_or_else(|_| Err(create_interrupted_error()))
    }
}

async fn receive_response(result: oneshot::Receiver<CommandResult>) -> Result<Response, OperationError> {
    match result.await.unwrap_or_else(|_| Err(create_interrupted_error()))? {
        listcast_frames::Reply::Response(response) => Ok(response),
        reply => unreachable!("a request was answered with {reply:?}"),
    }
}
