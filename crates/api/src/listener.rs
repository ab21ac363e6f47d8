//! Accepts HTTP connections, and limits those that have shown no token in number and in time.

use crate::state::ApiState;
use axum::{Extension, Router};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use listcast_unix_socket::UnixStream;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use std::{collections::VecDeque, io, os::fd::AsRawFd, pin::pin, sync::Arc, time::Duration};
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::{either::Either, sync::CancellationToken};
use tower_layer::Layer;

/// A connection that has shown no token for this time is closed.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The time that a connection has before it makes room for a newer one, and to finish a response after its timeout.
const GRACE_PERIOD: Duration = Duration::from_millis(250);
/// Such connections of one listener may use a quarter of the process's descriptors, and at most this many.
const MAX_UNAUTHENTICATED_COUNT: u64 = 1024;
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(3)).with_retries(5);
const MAX_PROBE_INTERVAL_MILLISECONDS: libc::c_int = 5000;

pub(crate) type Socket = Either<TcpStream, UnixStream>;

pub(crate) enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

/// An extension of each request, through which the middleware lifts the limits of the request's connection.
#[derive(Clone, Default)]
pub(crate) struct PendingAuthentication(CancellationToken);

impl PendingAuthentication {
    pub fn mark_authenticated(&self) {
        self.0.cancel();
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
        let limit = MAX_UNAUTHENTICATED_COUNT.min(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4);
        let mut new_connections = VecDeque::<NewConnection>::new();
        let (mut error_count, mut eviction_count) = (0u64, 0u64);
        loop {
            match self.accept_socket().await {
                Ok(socket) => {
                    let authentication = PendingAuthentication::default();
                    let resolved = authentication.0.clone();
                    let task = state.tasks.spawn(serve_connection(
                        socket,
                        router.clone(),
                        authentication,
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
            if new_connections.len() as u64 > limit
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

    async fn accept_socket(&self) -> io::Result<Socket> {
        match self {
            Self::Unix(listener) => listener.accept().await?.0.try_into().map(Either::Right),
            Self::Tcp(listener) => {
                let (stream, _) = listener.accept().await?;
                stream.set_nodelay(true)?;
                // Keepalives end the subscription of an idle client whose machine has vanished.
                SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
                limit_probe_interval(&stream);
                Ok(Either::Left(stream))
            }
        }
    }
}

async fn serve_connection(
    socket: Socket,
    router: Router,
    authentication: PendingAuthentication,
    stopped: CancellationToken,
) {
    let resolved = authentication.0.clone();
    let _guard = resolved.drop_guard_ref();
    let service = TowerToHyperService::new(Extension(authentication).layer(router));
    let builder = hyper::server::conn::http1::Builder::new();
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
