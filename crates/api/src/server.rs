//! Starts and stops the API.

use crate::{
    grants::follow_revocations, http::build_router, listener::Listener, state::ApiState, stream::create_hooks,
};
use axum::Router;
use listcast_frames::{NodeAddresses, OperationKind};
use listcast_group::OperationError;
use listcast_node::{Node, NodeError, load_tokens};
use listcast_tls::TlsAcceptor;
use listcast_unix_socket::bind_listener;
use std::{
    fs, io,
    net::Ipv4Addr,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::net::{TcpListener, TcpSocket};

/// The time that connections have to write their last results after the node has stopped.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

/// A running API server.
pub struct ApiServer {
    state: Arc<ApiState>,
    router: Router,
}

impl ApiServer {
    /// Serves the API of `node` on `listener` and on an abstract Unix socket, in tasks of the current runtime. It writes
    /// the tokens and the addresses to the node's data directory, where clients and commands find them.
    pub fn start(listener: TcpListener, node: Node) -> io::Result<Self> {
        Self::start_with_tls(listener, node, None)
    }

    /// Like [`Self::start`]. With `tls_acceptor`, `listener` serves only TLS, and the clients that have the data directory
    /// get a further listener on the loopback interface, since they would know no name or CA to verify.
    pub fn start_with_tls(listener: TcpListener, node: Node, tls_acceptor: Option<TlsAcceptor>) -> io::Result<Self> {
        let api = listener.local_addr()?;
        if tls_acceptor.is_none() && !api.ip().to_canonical().is_loopback() {
            tracing::warn!(%api, "the API serves tokens and payloads in plain text on a public address; pass --tls-cert and --tls-key");
        }
        let local_listener = tls_acceptor.is_some().then(bind_loopback).transpose()?;
        let local_api = local_listener.as_ref().map(TcpListener::local_addr).transpose()?;
        let tokens = load_tokens(node.data_directory()).map_err(io::Error::other)?;
        let socket_name = format!("listcast-{}-{}", node.peer_id(), std::process::id());
        let unix_listener =
            bind_listener(&socket_name).inspect_err(|error| tracing::warn!(%error, "the API has no Unix socket"));
        let api_socket = unix_listener.is_ok().then_some(socket_name);
        let data_directory = std::path::absolute(node.data_directory())?.to_str().map(str::to_owned);
        let addresses = NodeAddresses { listen: node.local_address(), api, local_api, api_socket, data_directory };
        if let Err(error) = write_addresses(node.data_directory(), &addresses) {
            // A node on a full disk still has data to serve.
            tracing::warn!(%error, "cannot write {}; commands need --api", NodeAddresses::FILE_NAME);
        }
        tracing::info!(peer_id = %node.peer_id(), listen = %addresses.listen, api = %addresses.api, "serving the API");
        let state = Arc::new(ApiState::new(node, tokens));
        let server = Self { router: build_router(state.clone()), state };
        server
            .state
            .tasks
            .spawn(server.state.stopped.clone().run_until_cancelled_owned(follow_revocations(server.state.clone())));
        server.state.node.set_connection_hooks(create_hooks(&server.state));
        server.serve_listener(Listener::Tcp(listener, tls_acceptor));
        local_listener.into_iter().for_each(|listener| server.serve_listener(Listener::Tcp(listener, None)));
        unix_listener.into_iter().for_each(|listener| server.serve_listener(Listener::Unix(listener)));
        Ok(server)
    }

    fn serve_listener(&self, listener: Listener) {
        if let Err(error) = listener.configure_queue() {
            tracing::warn!(%error, "cannot configure the queue of API connections; a burst may lose some");
        }
        let connections = listener.serve_connections(self.state.clone(), self.router.clone());
        self.state.tasks.spawn(self.state.stopped.clone().run_until_cancelled_owned(connections));
    }

    /// Returns a function that counts a send of another protocol in `/metrics`, by its duration and its error.
    pub fn create_send_observer(&self) -> impl Fn(Duration, Option<&OperationError>) + Send + Sync + use<> {
        let state = Arc::downgrade(&self.state);
        move |duration, error| {
            let result = error.map_or(Ok(()), Err);
            state.upgrade().inspect(|state| state.metrics.record_request(OperationKind::Send, duration, result));
        }
    }

    /// Drains and stops the node while the API still answers, then closes the connections. Fails as
    /// [`Node::shutdown`] does.
    pub async fn shutdown(self) -> Result<(), NodeError> {
        self.state.is_draining.store(true, Ordering::Relaxed);
        let result = self.state.node.shutdown().await;
        self.state.stopped.cancel();
        self.state.tasks.close();
        if tokio::time::timeout(FLUSH_TIMEOUT, self.state.tasks.wait()).await.is_err() {
            tracing::debug!("an API client did not read its last results");
        }
        result
    }
}

fn bind_loopback() -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    // `Listener::configure_queue` sets the backlog.
    socket.listen(1)
}

/// Renames a complete file into position, so that no reader sees a partial one.
fn write_addresses(data_directory: &Path, addresses: &NodeAddresses) -> std::io::Result<()> {
    let path = data_directory.join(NodeAddresses::FILE_NAME);
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, serde_json::to_vec(addresses)?)?;
    // It holds no secret, and a client may run as another user.
    fs::set_permissions(&temporary_path, fs::Permissions::from_mode(0o644))?;
    fs::rename(temporary_path, path)
}
