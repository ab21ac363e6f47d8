//! Starts and stops the API.

use crate::{http::build_router, state::ApiState};
use axum::serve::ListenerExt;
use listcast_node::{Node, NodeError};
use socket2::{SockRef, TcpKeepalive};
use std::{
    io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::net::{TcpListener, TcpStream};

/// The time that connections have to write their last results after the node has stopped.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
const KEEPALIVE_TIME: Duration = Duration::from_secs(15);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// A running API server.
pub struct ApiServer {
    state: Arc<ApiState>,
}

impl ApiServer {
    /// Serves the API of `node` on `listener`, in tasks of the current runtime. `token` is the bearer token.
    pub fn start(listener: TcpListener, node: Node, token: String) -> Self {
        let state = Arc::new(ApiState::new(node, token));
        let listener = listener.tap_io(|stream| {
            if let Err(error) = configure_stream(stream) {
                tracing::debug!(%error, "cannot set the options of an API connection");
            }
        });
        let server = axum::serve(listener, build_router(state.clone()))
            .with_graceful_shutdown(state.stopped.clone().cancelled_owned());
        state.tasks.spawn(server.into_future());
        Self { state }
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

/// Keepalives end the subscription of a client whose machine has vanished.
fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_INTERVAL))
}
