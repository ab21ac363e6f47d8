//! Starts and stops the API.

use crate::{http::build_router, state::ApiState};
use axum::{
    Router,
    serve::{Listener, ListenerExt},
};
use listcast_node::{Node, NodeError};
use listcast_unix_socket::{UnixStream, bind_listener};
use socket2::{SockRef, TcpKeepalive};
use std::{
    fmt::Debug,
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
    router: Router,
}

impl ApiServer {
    /// Serves the API of `node` on `listener`, in tasks of the current runtime.
    pub fn start(listener: TcpListener, node: Node, tokens: listcast_auth::Tokens) -> Self {
        let state = Arc::new(ApiState::new(node, tokens));
        let server = Self { router: build_router(state.clone()), state };
        let listener = listener.tap_io(|stream| {
            if let Err(error) = configure_stream(stream) {
                tracing::debug!(%error, "cannot set the options of an API connection");
            }
        });
        server.serve_listener(listener);
        server
    }

    /// Also serves the API on an abstract Unix socket, and returns its name. Fails outside Linux.
    pub fn add_unix_socket(&self) -> io::Result<String> {
        let name = format!("listcast-{}-{}", self.state.node.peer_id(), std::process::id());
        self.serve_listener(UnixListener(bind_listener(&name)?));
        Ok(name)
    }

    fn serve_listener(&self, listener: impl Listener<Addr: Debug>) {
        let server = axum::serve(listener, self.router.clone())
            .with_graceful_shutdown(self.state.stopped.clone().cancelled_owned());
        self.state.tasks.spawn(server.into_future());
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

struct UnixListener(tokio::net::UnixListener);

impl Listener for UnixListener {
    type Io = UnixStream;
    type Addr = ();

    async fn accept(&mut self) -> (UnixStream, ()) {
        loop {
            match Listener::accept(&mut self.0).await.0.try_into() {
                Ok(stream) => return (stream, ()),
                Err(error) => tracing::debug!(%error, "cannot register an API connection"),
            }
        }
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Keepalives end the subscription of a client whose machine has vanished.
fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_INTERVAL))
}
