//! Accepts HTTP connections, and limits those that have shown no token in number and in time.

use crate::presence::{ClientPresence, ProbedSocket};
use crate::{limits::Limits, state::ApiState, transport::Transport};
use axum::{Extension, Router};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use listcast_auth::Role;
use listcast_connection::{Identity, Presence, is_change};
use listcast_group::{ErrorCode, OperationError, Request, Response};
use listcast_node::Node;
use listcast_tls::TlsAcceptor;
use listcast_unix_socket::UnixStream;
use socket2::{SockRef, TcpKeepalive};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, OnceLock, Weak};
use std::{collections::VecDeque, io, pin::pin, time::Duration};
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::{either::Either, sync::CancellationToken};
use tower_layer::Layer;

/// A connection that has shown no token for this time is closed.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The time that a connection has before it makes room for a newer one, and to finish a response after its timeout.
const GRACE_PERIOD: Duration = Duration::from_millis(250);
/// Limits the head of a request, and what a connection buffers of a body.
const MAX_BUFFER_BYTES: usize = 32 << 10;
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(3)).with_retries(5);
/// The kernel probes a client that has stopped reading at this interval instead of every two minutes, so that the loss of
/// its machine is noticed as soon as any other.
const MAX_PROBE_INTERVAL_MILLISECONDS: libc::c_int = 5000;
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The time after which the kernel passes on a connection that has sent nothing.
const ACCEPT_DELAY_SECONDS: libc::c_int = 7;

type Socket = Either<TcpStream, UnixStream>;

pub(crate) enum Listener {
    Tcp(TcpListener, Option<TlsAcceptor>),
    Unix(UnixListener),
}

/// An extension of each request. It does not keep the connection open.
#[derive(Clone)]
pub(crate) struct HttpConnection(Weak<ConnectionState>);

struct ConnectionState {
    presence: Arc<ClientPresence>,
    /// Cancelled when the connection is authenticated or ends.
    resolved: CancellationToken,
    permit: OnceLock<OwnedSemaphorePermit>,
}

impl HttpConnection {
    /// Replaces the limits of a connection without a token by those of `role`.
    pub fn mark_authenticated(&self, limits: &Limits, role: Role) -> Result<(), OperationError> {
        if let Some(state) = self.0.upgrade().filter(|state| state.permit.get().is_none()) {
            drop(state.permit.set(limits.reserve_connection(role)?));
            state.resolved.cancel();
        }
        Ok(())
    }

    pub fn is_authenticated(&self) -> bool {
        self.0.upgrade().is_some_and(|state| state.permit.get().is_some())
    }

    /// Returns when nobody can read the response any more.
    pub async fn wait_for_reset(&self) {
        if let Some(state) = self.0.upgrade() {
            state.presence.wait_for_reset().await;
        }
    }

    /// Submits `request`. A change starts only while the client is present, and a wait ends with the connection.
    pub async fn submit_request(
        &self,
        node: &Node,
        identity: Identity,
        request: Request,
    ) -> Result<Response, OperationError> {
        let state = self.0.clone();
        if !is_change(&request) {
            let check_presence = move || if state.strong_count() == 0 { Presence::Gone } else { Presence::Present };
            return node.submit_for_client(identity, request, Arc::new(check_presence)).await;
        }
        if let Some(state) = self.0.upgrade() {
            timeout(request.timeout, state.presence.refresh_state()).await.map_err(|_| {
                let message = "the client's machine did not answer within the timeout";
                OperationError::refused(ErrorCode::Unavailable, message)
            })?;
        }
        let probe_end = OnceLock::new();
        let check_presence =
            move || state.upgrade().map_or(Presence::Gone, |state| state.presence.check_presence(&probe_end));
        node.submit_for_client(identity, request, Arc::new(check_presence)).await
    }
}

struct NewConnection {
    accept_time: Instant,
    /// Cancelled when the connection is authenticated or ends.
    resolved: CancellationToken,
    task: AbortHandle,
}

impl Listener {
    /// Lets the kernel queue a burst of connections, and keep each TCP connection until its first bytes arrive. A client
    /// that opens thousands before it writes to any would otherwise exceed the limit of those without a token.
    pub fn configure_queue(&self) -> io::Result<()> {
        let socket = match self {
            Self::Unix(listener) => SockRef::from(listener),
            Self::Tcp(listener, _) => {
                set_tcp_option(listener, libc::TCP_DEFER_ACCEPT, ACCEPT_DELAY_SECONDS)?;
                SockRef::from(listener)
            }
        };
        // The kernel lowers this to `net.core.somaxconn`.
        socket.listen(libc::c_int::MAX)
    }

    /// Serves connections until it is cancelled.
    pub async fn serve_connections(self, state: Arc<ApiState>, router: Router) {
        let limit = state.limits.max_unauthenticated_count;
        let mut new_connections = VecDeque::<NewConnection>::new();
        let (mut error_count, mut eviction_count) = (0u64, 0u64);
        loop {
            match self.accept_socket().await {
                Ok((duplicate, socket)) => {
                    let resolved = CancellationToken::new();
                    let presence = Arc::new(ClientPresence::new(duplicate));
                    let connection = ConnectionState { presence, resolved: resolved.clone(), permit: OnceLock::new() };
                    let task = state.tasks.spawn(listcast_node::isolate_panics(serve_connection(
                        socket,
                        self.get_tls_acceptor(),
                        router.clone(),
                        connection.into(),
                        state.stopped.clone(),
                    )));
                    new_connections.retain(|connection| !connection.resolved.is_cancelled());
                    new_connections.push_back(NewConnection {
                        accept_time: Instant::now(),
                        resolved,
                        task: task.abort_handle(),
                    });
                }
                Err(error) => {
                    error_count += 1;
                    if error_count.is_power_of_two() {
                        tracing::warn!(%error, count = error_count, "cannot accept an API connection");
                    }
                    sleep(GRACE_PERIOD).await;
                }
            }
            if new_connections.len() > limit
                && let Some(oldest) = new_connections.pop_front()
                && timeout_at(oldest.accept_time + GRACE_PERIOD, oldest.resolved.cancelled()).await.is_err()
            {
                oldest.task.abort();
                eviction_count += 1;
                if eviction_count.is_power_of_two() {
                    tracing::warn!(limit, count = eviction_count, "closing the oldest API connection without a token");
                }
            }
        }
    }

    fn get_tls_acceptor(&self) -> Option<TlsAcceptor> {
        match self {
            Self::Tcp(_, acceptor) => acceptor.clone(),
            Self::Unix(_) => None,
        }
    }

    /// Returns a duplicate of the socket's descriptor, and the socket.
    async fn accept_socket(&self) -> io::Result<(OwnedFd, Socket)> {
        match self {
            Self::Unix(listener) => {
                let (stream, _) = listener.accept().await?;
                Ok((stream.as_fd().try_clone_to_owned()?, Either::Right(stream.try_into()?)))
            }
            Self::Tcp(listener, _) => {
                let (stream, _) = listener.accept().await?;
                stream.set_nodelay(true)?;
                // Keepalives end the subscription of an idle client whose machine has vanished.
                SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
                // A kernel before 6.15 refuses the option.
                drop(set_tcp_option(&stream, TCP_RTO_MAX_MS, MAX_PROBE_INTERVAL_MILLISECONDS));
                Ok((stream.as_fd().try_clone_to_owned()?, Either::Left(stream)))
            }
        }
    }
}

async fn serve_connection(
    socket: Socket,
    tls_acceptor: Option<TlsAcceptor>,
    router: Router,
    state: Arc<ConnectionState>,
    stopped: CancellationToken,
) {
    let resolved = &state.resolved;
    let _guard = resolved.drop_guard_ref();
    let deadline = Instant::now() + AUTHENTICATION_TIMEOUT;
    let transport = match (socket, tls_acceptor) {
        (Either::Left(stream), Some(acceptor)) => {
            match stopped.run_until_cancelled(timeout_at(deadline, acceptor.accept_stream(stream))).await {
                Some(Ok(Ok(stream))) => Transport::Tls(stream.into()),
                Some(Ok(Err(error))) => return tracing::debug!(%error, "a TLS handshake has failed"),
                Some(Err(_)) | None => return,
            }
        }
        (Either::Left(stream), None) => Transport::Tcp(stream),
        (Either::Right(stream), _) => Transport::Unix(stream),
    };
    let service = TowerToHyperService::new(Extension(HttpConnection(Arc::downgrade(&state))).layer(router));
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.max_buf_size(MAX_BUFFER_BYTES).half_close(true);
    let socket = ProbedSocket::new(transport, state.presence.clone());
    let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service).with_upgrades());
    tokio::select! {
        _ = &mut connection => return,
        Err(_) = timeout_at(deadline, resolved.cancelled()) => {
            tracing::debug!(timeout = ?AUTHENTICATION_TIMEOUT, "closing an API connection without a token");
        }
        () = stopped.cancelled() => {}
    }
    connection.as_mut().graceful_shutdown();
    drop(timeout(GRACE_PERIOD, connection).await);
}

#[allow(unsafe_code, reason = "socket2 has neither TCP_RTO_MAX_MS nor TCP_DEFER_ACCEPT")]
fn set_tcp_option(socket: &impl AsRawFd, name: libc::c_int, value: libc::c_int) -> io::Result<()> {
    let (value, length) = (std::ptr::from_ref(&value), size_of::<libc::c_int>());
    // SAFETY: `value` points to a variable of `length` bytes that outlives the call.
    let status = unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, name, value.cast(), length as _) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
