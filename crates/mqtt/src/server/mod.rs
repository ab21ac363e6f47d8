//! The listeners and the threads.

mod client;
mod key_file;
mod registry;
mod transport;
mod websocket;

use crate::client::SessionRegistry;
use crate::connection::Policy;
use crate::refusal::Refusal;
use crate::token::Authenticator;
use crate::topic::{RESERVED_PREFIX, is_valid_topic};
use key_file::KeyFile;
use listcast_group::OperationError;
use listcast_node::{Node, isolate_panics};
use listcast_tls::TlsAcceptor;
use parking_lot::RwLock;
use registry::Registry;
use rustix::process::{Resource, getrlimit};
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

const MAX_THREAD_COUNT: usize = 4;
/// The most connections that have yet to show a token.
const MAX_HANDSHAKE_COUNT: u64 = 4096;
/// If none of them ends within this time, they count as stalled.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// The interval at which the key file and the cluster's settings are read.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Gets the duration of each publication that the cluster has answered, and its error.
pub type PublicationObserver = Box<dyn Fn(Duration, Option<&OperationError>) + Send + Sync>;

/// The settings of a node's MQTT server.
#[derive(Clone, Debug, Default)]
pub struct MqttOptions {
    /// The address for MQTT over TCP.
    pub address: Option<SocketAddr>,
    /// The address for MQTT over WebSocket.
    pub websocket_address: Option<SocketAddr>,
    /// A JSON Web Key Set, whose keys verify the clients' tokens. A change takes effect within 2 s.
    pub key_file: Option<PathBuf>,
    /// Whether every client may use every topic without a token. It excludes `key_file`.
    pub is_anonymous: bool,
    /// Precedes each topic of the clients. It is empty, or ends with `/`.
    pub topic_prefix: String,
    /// The longest Keep Alive of a client of MQTT 5.
    pub max_keep_alive_seconds: Option<u16>,
}

/// The sockets and the keys of a server that has yet to start.
pub struct MqttListeners {
    /// Each has whether it is for WebSocket.
    listeners: Vec<(std::net::TcpListener, bool)>,
    authenticator: Authenticator,
    key_file: Option<KeyFile>,
    options: MqttOptions,
}

/// A running server. Dropping it ends its threads, and its connections as lost ones.
pub struct MqttServer {
    _stop: DropGuard,
}

struct AcceptedStream {
    stream: TcpStream,
    is_websocket: bool,
}

struct ServerState {
    node: Node,
    tls_acceptor: Option<TlsAcceptor>,
    observe_publication: PublicationObserver,
    authenticator: RwLock<Arc<Authenticator>>,
    policy: watch::Sender<Arc<Policy>>,
    registry: Registry,
    sessions: SessionRegistry,
    descriptor_limit: u64,
    handshake_permits: Arc<Semaphore>,
    /// Ends the connections that have no CONNECT packet after their grace period.
    eviction: Notify,
}

fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let listener = std::net::TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    // The kernel lowers this to `net.core.somaxconn`.
    socket2::SockRef::from(&listener).listen(i32::MAX).map(|()| listener)
}

impl MqttListeners {
    /// Checks `options`, reads the keys and binds the addresses.
    pub fn bind(options: MqttOptions) -> io::Result<Self> {
        let prefix = &options.topic_prefix;
        if !(prefix.is_empty()
            || is_valid_topic(prefix) && prefix.ends_with('/') && !prefix.starts_with(RESERVED_PREFIX))
        {
            return Err(io::Error::other(format!("the MQTT prefix must be a topic that ends with /, got {prefix:?}")));
        }
        let mut key_file = None;
        let authenticator = match (&options.key_file, options.is_anonymous) {
            (Some(_), true) => return Err(io::Error::other("--mqtt-jwks and --mqtt-anonymous exclude each other")),
            (Some(path), false) => KeyFile::open(path.clone()).map(|(file, keys)| {
                key_file = Some(file);
                keys
            })?,
            (None, true) => Authenticator::Anonymous,
            (None, false) => {
                tracing::warn!("every MQTT client is refused; pass --mqtt-jwks, or --mqtt-anonymous for development");
                Authenticator::Keys(Vec::new())
            }
        };
        let addresses = [(options.address, false), (options.websocket_address, true)];
        let listeners = addresses.into_iter().filter_map(|(address, is_websocket)| {
            let address = address?;
            let describe_error = |error| io::Error::other(format!("cannot bind the MQTT address {address}: {error}"));
            Some(bind_listener(address).map(|listener| (listener, is_websocket)).map_err(describe_error))
        });
        Ok(Self { listeners: listeners.collect::<Result<_, _>>()?, authenticator, key_file, options })
    }

    /// Returns the bound address for WebSocket or for TCP.
    pub fn get_address(&self, is_websocket: bool) -> Option<SocketAddr> {
        self.listeners.iter().find(|listener| listener.1 == is_websocket)?.0.local_addr().ok()
    }

    /// Serves the devices of `node`. With `tls_acceptor`, both listeners serve only TLS.
    pub fn start_server(
        self,
        node: Node,
        tls_acceptor: Option<TlsAcceptor>,
        observe_publication: PublicationObserver,
    ) -> io::Result<MqttServer> {
        let Self { listeners, authenticator, key_file, options } = self;
        let MqttOptions { topic_prefix, max_keep_alive_seconds, .. } = options;
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let state = Arc::new(ServerState {
            node,
            tls_acceptor,
            observe_publication,
            authenticator: RwLock::new(authenticator.into()),
            policy: watch::Sender::new(Policy { topic_prefix, max_keep_alive_seconds, ..Policy::default() }.into()),
            registry: Registry::default(),
            sessions: SessionRegistry::default(),
            descriptor_limit,
            handshake_permits: Semaphore::new(MAX_HANDSHAKE_COUNT.min(descriptor_limit / 16) as usize).into(),
            eviction: Notify::new(),
        });
        let stop = CancellationToken::new();
        let server = MqttServer { _stop: stop.clone().drop_guard() };
        let thread_count = thread::available_parallelism()?.get().div_ceil(4).min(MAX_THREAD_COUNT);
        let workers = (0..thread_count).map(|_| start_worker(stop.clone())).collect::<io::Result<Arc<[_]>>>()?;
        for (listener, is_websocket) in listeners {
            let (address, has_tls) = (listener.local_addr()?, state.tls_acceptor.is_some());
            tracing::info!(%address, is_websocket, has_tls, "serving MQTT");
            if !address.ip().to_canonical().is_loopback() && (options.is_anonymous || !has_tls) {
                tracing::warn!(%address, "a public MQTT address should have --mqtt-jwks, --tls-cert and --tls-key");
            }
            let listener = (workers[0].enter(), TcpListener::from_std(listener)?).1;
            workers[0].spawn(accept_clients(state.clone(), listener, is_websocket, workers.clone()));
        }
        key_file.map(|file| file.follow_changes(Arc::downgrade(&state))).transpose()?;
        workers[0].spawn(follow_settings(state.clone()));
        workers[0].spawn(async move {
            loop {
                sleep(CLEANUP_INTERVAL).await;
                state.registry.remove_unused_entries(Instant::now());
                state.sessions.remove_unused_entries();
            }
        });
        Ok(server)
    }
}

/// Each thread has a runtime of its own, because work stealing would wake a second thread for most deliveries.
fn start_worker(stop: CancellationToken) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name("mqtt".into()).spawn(move || runtime.block_on(stop.cancelled()))?;
    Ok(handle)
}

async fn accept_clients(state: Arc<ServerState>, listener: TcpListener, is_websocket: bool, workers: Arc<[Handle]>) {
    // The size limit of a packet is a setting of the cluster.
    while state.node.wait_until_ready().await.is_ok() && state.refresh_policy().await.is_err() {
        sleep(ACCEPT_RETRY_DELAY).await;
    }
    let mut error_count = 0u64;
    for worker in workers.iter().cycle() {
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => {
                let permit = state.reserve_handshake().await;
                worker.spawn(isolate_panics(client::serve_client(
                    state.clone(),
                    AcceptedStream { stream, is_websocket },
                    permit,
                )));
            }
            Err(error) => {
                error_count += 1;
                if error_count.is_power_of_two() {
                    tracing::warn!(%error, count = error_count, "cannot accept an MQTT connection");
                }
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn follow_settings(state: Arc<ServerState>) {
    loop {
        sleep(REFRESH_INTERVAL).await;
        drop(state.refresh_policy().await);
    }
}

impl ServerState {
    /// The kernel assigns the lowest free descriptor, so its number counts the open files of the whole process. The rest
    /// of the limit is for the storage and the API.
    fn has_room_for(&self, stream: &TcpStream) -> bool {
        (stream.as_raw_fd() as u64) < self.descriptor_limit / 8 * 5
    }

    /// While handshakes end, new connections wait in the kernel. Evicting any would waste the work that they have cost.
    async fn reserve_handshake(&self) -> OwnedSemaphorePermit {
        loop {
            match timeout(STALL_TIMEOUT, self.handshake_permits.clone().acquire_owned()).await {
                Ok(permit) => return permit.expect("the semaphore is never closed"),
                Err(_) => self.eviction.notify_waiters(),
            }
        }
    }

    async fn refresh_policy(&self) -> Result<(), Refusal> {
        let directory = self.node.get_directory().await?;
        self.policy.send_if_modified(|policy| policy.apply_directory(&directory));
        Ok(())
    }
}
