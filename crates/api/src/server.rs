//! Starts and stops the API.

use crate::{http::build_router, listener::Listener, state::ApiState, stream::create_hooks};
use axum::Router;
use listcast_node::{Node, NodeError};
use listcast_unix_socket::bind_listener;
use std::{
    io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::net::TcpListener;

/// The time that connections have to write their last results after the node has stopped.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

/// A running API server.
pub struct ApiServer {
    state: Arc<ApiState>,
    router: Router,
}

impl ApiServer {
    /// Serves the API of `node` on `listener`, in tasks of the current runtime.
    pub fn start(listener: TcpListener, node: Node, tokens: listcast_auth::Tokens) -> Self {
        let state = Arc::new(ApiState::new(node, tokens));
        let server = Self { router: build_router(state.clone()), state };
        server.state.node.set_connection_hooks(create_hooks(&server.state));
        server.serve_listener(Listener::Tcp(listener));
        server
    }

    /// Also serves the API on an abstract Unix socket, and returns its name. Fails outside Linux.
    pub fn add_unix_socket(&self) -> io::Result<String> {
        let name = format!("listcast-{}-{}", self.state.node.peer_id(), std::process::id());
        self.serve_listener(Listener::Unix(bind_listener(&name)?));
        Ok(name)
    }

    fn serve_listener(&self, listener: Listener) {
        let connections = listener.serve_connections(self.state.clone(), self.router.clone());
        self.state.tasks.spawn(self.state.stopped.clone().run_until_cancelled_owned(connections));
    }

    /// Drains and stops the node while the API still answers, then closes the connections. Fails if an error
    /// stopped the node.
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
