//! Accepts HTTP connections, and limits those that have shown no token in number and in time.

use crate::presence::{ClientPresence, ProbedSocket};
use crate::{limits::Limits, state::ApiState};
use axum::{Extension, Router};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use listcast_auth::Role;
use listcast_connection::ClientProbe;
use listcast_group::{ErrorCode, OperationError};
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
const MAX_PROBE_INTERVAL_MILLISECONDS: libc::c_int = 5000;

pub(crate) type Socket = Either<TcpStream, UnixStream>;

pub(crate) enum Listener {
    Tcp(TcpListener),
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

    /// Must precede a change, so that the probe shows a client that has gone before its request arrived.
    pub async fn refresh_presence(&self, duration: Duration) -> Result<(), OperationError> {
        let Some(state) = self.0.upgrade() else { return Ok(()) };
        timeout(duration, state.presence.refresh_state()).await.map_err(|_| {
            OperationError::refused(ErrorCode::Unavailable, "the client's machine did not answer within the timeout")
        })
    }

    pub fn create_probe(self) -> ClientProbe {
        Arc::new(move || self.0.upgrade().is_none_or(|state| state.presence.is_gone()))
    }
}

struct NewConnection {
    accept_time: Instant,
    /// Cancelled when the connection is authenticated or ends.
    resolved: CancellationToken,
    task: AbortHandle,
}

impl Listener {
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
                    let task = state.tasks.spawn(serve_connection(
                        socket,
                        router.clone(),
                        connection.into(),
                        state.stopped.clone(),
                    ));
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

    /// Returns a duplicate of the socket's descriptor, and the socket.
    async fn accept_socket(&self) -> io::Result<(OwnedFd, Socket)> {
        match self {
            Self::Unix(listener) => {
                let (stream, _) = listener.accept().await?;
                Ok((stream.as_fd().try_clone_to_owned()?, Either::Right(stream.try_into()?)))
            }
            Self::Tcp(listener) => {
                let (stream, _) = listener.accept().await?;
                stream.set_nodelay(true)?;
                // Keepalives end the subscription of an idle client whose machine has vanished.
                SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
                limit_probe_interval(&stream);
                Ok((stream.as_fd().try_clone_to_owned()?, Either::Left(stream)))
            }
        }
    }
}

async fn serve_connection(socket: Socket, router: Router, state: Arc<ConnectionState>, stopped: CancellationToken) {
    let resolved = &state.resolved;
    let _guard = resolved.drop_guard_ref();
    let service = TowerToHyperService::new(Extension(HttpConnection(Arc::downgrade(&state))).layer(router));
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.max_buf_size(MAX_BUFFER_BYTES);
    let socket = ProbedSocket { socket, presence: state.presence.clone() };
    let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service).with_upgrades());
    tokio::select! {
        _ = &mut connection => return,
        Err(_) = timeout(AUTHENTICATION_TIMEOUT, resolved.cancelled()) => {
            tracing::debug!(timeout = ?AUTHENTICATION_TIMEOUT, "closing an API connection without a token");
        }
        () = stopped.cancelled() => {}
    }
    connection.as_mut().graceful_shutdown();
    drop(timeout(GRACE_PERIOD, connection).await);
}

/// Makes the kernel probe a client that has stopped reading every few seconds instead of every two minutes, so that the
/// loss of its machine is noticed as soon as any other. A kernel before 6.15 refuses the option.
#[allow(unsafe_code, reason = "socket2 does not have TCP_RTO_MAX_MS")]
fn limit_probe_interval(stream: &TcpStream) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let (value, length) = (std::ptr::from_ref(&MAX_PROBE_INTERVAL_MILLISECONDS), size_of::<libc::c_int>());
    // SAFETY: `value` points to a constant of `length` bytes.
    unsafe { libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value.cast(), length as _) };
}
