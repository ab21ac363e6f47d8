//! Owns a node's resources, and replaces its peer instance when that cannot continue.

use crate::address::{ResolvedSeeds, Seeds, choose_advertised_address, choose_source_ip, validate_seeds};
use crate::blocking::BlockingTask;
use crate::data_directory::{CONTROLLER_STORE, DataDirectory, SEGMENT_STORE, SHARD_STORE};
use crate::directory_file::DirectoryFile;
use crate::event_loop::{EventLoop, Exit};
use crate::handle::Lifecycle;
use crate::handover_file::{take_handover_record, write_handover_record};
use crate::inbox::Inbox;
use crate::log_marker::{LogMarker, MarkerEvidence, read_wall_clock};
use crate::poller::{Poller, Readiness};
use crate::rotation::Secrets;
use crate::secret::generate_random_bytes;
use crate::session_counters_file::{read_session_counters, write_session_counters};
use crate::socket::Socket;
use crate::spool::FileSpool;
use crate::stream::{QueryHandler, SocketStream};
use crate::{DirectoryCache, NodeError, NodeOptions};
use listcast_connection::Dispatcher;
use listcast_holder::FileSegmentStore;
use listcast_peer::{Continuity, MulticastSource, Peer, PeerOptions};
use listcast_storage::{Conversion, FileStorage, FileStorageOptions, StorageMonitor, copy_unchanged, import_version_1};
use listcast_transport::Identity;
use listcast_wire::Time;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::watch;

/// Limits the restart rate while a disk keeps failing.
const STORAGE_RESTART_DELAY: Duration = Duration::from_millis(500);

/// The time that clients have to read their last results after the node has stopped.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);
/// A correct client never needs the session counters, so a disk that hangs must not make the stop fail.
const COUNTERS_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// One incarnation of the peer, with its two stores.
pub(crate) struct PeerInstance {
    pub(crate) peer: Box<Peer>,
    pub(crate) directory_file: Arc<Mutex<DirectoryFile>>,
    pub(crate) monitors: [StorageMonitor; 2],
    /// Only a storage peer has one.
    pub(crate) log_marker: Option<LogMarker>,
}

/// The events of one wait, other than the UDP socket's.
pub(crate) struct PollSummary {
    pub(crate) connection_count: usize,
    /// Whether the timer has expired, or another thread has woken a blocking loop.
    pub(crate) has_signal: bool,
    /// Whether more sockets are ready.
    pub(crate) has_more: bool,
}

pub(crate) struct Supervisor {
    pub(crate) data_directory: Arc<DataDirectory>,
    pub(crate) socket: Socket,
    pub(crate) poller: Poller,
    pub(crate) dispatcher: Dispatcher<SocketStream>,
    pub(crate) query_handler: Option<QueryHandler>,
    pub(crate) has_own_thread: bool,
    pub(crate) thread_mode: crate::ThreadMode,
    /// The handles' copy of whether the event loop uses further threads.
    pub(crate) is_threaded: watch::Sender<bool>,
    pub(crate) seeds: Seeds,
    /// The [`ResolvedSeeds::given_count`] of the seeds in `peer_options`.
    given_seed_count: usize,
    /// The option from which the advertised address is chosen, and the handles' copy of the result.
    pub(crate) advertise: Option<String>,
    pub(crate) advertised_address: watch::Sender<std::net::SocketAddr>,
    pub(crate) peer_options: PeerOptions,
    /// They replace the secret in `peer_options`, which is that of the start.
    pub(crate) secrets: Secrets,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) lifecycle: watch::Sender<Lifecycle>,
    pub(crate) restart_count: u64,
    runtime_directory: PathBuf,
    disk_quota: Option<u64>,
    spool_bytes: u64,
    multicast_source: MulticastSource,
    lease: Option<std::time::Duration>,
    directory_cache: Option<DirectoryCache>,
}

impl Supervisor {
    /// Validates `options` and acquires the data directory and the socket.
    pub(crate) async fn prepare(options: NodeOptions) -> Result<Self, NodeError> {
        let (site, host, seed_names) = (options.get_site()?, options.get_host()?, validate_seeds(&options.seeds)?);
        let lease = options.get_lease()?;
        let (path, secret_file, has_seeds) = (options.data_directory, options.secret_file, !seed_names.is_empty());
        let (secrets, data_directory, remembered, identity_seed) = run_blocking(move || {
            let secrets = Secrets::read_files(&secret_file)?;
            let data_directory = DataDirectory::open(&path)?;
            data_directory.confirm_successor_secret(&secrets.current)?;
            let remembered = data_directory.read_peer_addresses();
            if !has_seeds && remembered.is_empty() && !path.join(CONTROLLER_STORE).exists() {
                return Err(NodeError::NoSeeds(path));
            }
            let identity_seed = data_directory.load_identity()?;
            Ok((secrets, data_directory, remembered, identity_seed))
        })
        .await?;
        let mut socket = Socket::bind(options.listen)?;
        let seeds = Seeds { names: seed_names, remembered, local_address: socket.local_address };
        let ResolvedSeeds { addresses: seed_addresses, given_count: given_seed_count } =
            seeds.clone().resolve_for_start().await;
        let advertised_address =
            choose_advertised_address(options.advertise.as_deref(), &seeds, &seed_addresses).await?;
        socket.source_ip = choose_source_ip(options.advertise.as_deref(), socket.local_address, advertised_address);
        let peer_options = PeerOptions {
            identity_seed,
            secret: secrets.current.clone(),
            advertised_address,
            site,
            host,
            is_storage: options.is_storage,
            seeds: seed_addresses,
            expected_cluster_id: data_directory.read_cluster_id(),
            release: options.release,
            random_seed: generate_random_bytes()?,
        };
        Ok(Self {
            data_directory: Arc::new(data_directory),
            poller: Poller::new(&socket).map_err(NodeError::for_system("create an epoll instance"))?,
            socket,
            dispatcher: Dispatcher::default(),
            query_handler: None,
            has_own_thread: false,
            thread_mode: options.thread_mode,
            is_threaded: watch::Sender::new(false),
            seeds,
            given_seed_count,
            advertise: options.advertise,
            advertised_address: watch::Sender::new(advertised_address),
            peer_options,
            secrets,
            inbox: Arc::default(),
            lifecycle: watch::Sender::new(Lifecycle::NotReady),
            restart_count: 0,
            runtime_directory: options.runtime_directory,
            disk_quota: options.disk_quota,
            spool_bytes: options.spool_bytes,
            multicast_source: options.multicast_source,
            lease,
            directory_cache: options.directory_cache,
        })
    }

    /// Replaces the seeds of later peers.
    pub(crate) fn set_seeds(&mut self, seeds: ResolvedSeeds) {
        ResolvedSeeds { addresses: self.peer_options.seeds, given_count: self.given_seed_count } = seeds;
    }

    /// Chooses the source address again, because the machine's addresses or the advertised one may have changed.
    pub(crate) fn update_source_ip(&mut self) {
        let advertised_address = self.peer_options.advertised_address;
        self.socket.source_ip =
            choose_source_ip(self.advertise.as_deref(), self.socket.local_address, advertised_address);
    }

    /// Opens the stores and recovers a peer from them.
    pub(crate) async fn open_peer(&self) -> Result<PeerInstance, NodeError> {
        let (data_directory, inbox) = (self.data_directory.clone(), self.inbox.clone());
        let (peer_options, disk_quota, now) = (self.peer_options.clone(), self.disk_quota, self.poller.get_time());
        let runtime_directory = self.runtime_directory.clone();
        let recover = move || recover_peer(&data_directory, &runtime_directory, &inbox, peer_options, disk_quota, now);
        let mut instance = run_blocking(recover).await?;
        self.secrets.apply_to_peer(&mut instance.peer);
        instance.peer.set_port_checker(crate::port_check::check_local_port);
        let (path, inbox) = (self.data_directory.path.clone(), self.inbox.clone());
        instance.peer.set_spool(Box::new(FileSpool::new(path, self.spool_bytes, move || inbox.wake_event_loop())));
        instance.peer.set_multicast_source(self.multicast_source);
        self.lease.inspect(|&lease| instance.peer.set_lease(lease));
        if let Some(cache) = &self.directory_cache {
            // A new node does not know the ID of its cluster, so only its secret excludes the directory of another one.
            let secret = listcast_peer::ClusterSecret::from_bytes(&self.secrets.current);
            let cache = cache.open_partition(secret.compute_fingerprint());
            instance.peer.set_directory_cache(cache.clone());
            let is_own =
                |cluster_id| self.peer_options.expected_cluster_id.is_none_or(|expected| expected == cluster_id);
            if let Some(directory) = cache.get_newest().filter(|directory| is_own(directory.cluster_id())) {
                instance.peer.offer_directory(now, &directory);
            }
        }
        Ok(instance)
    }

    /// The body of the node's task.
    pub(crate) async fn run(mut self, instance: PeerInstance) {
        let inbox_guard = InboxGuard(self.inbox.clone());
        if let Some(prefixes) = self.data_directory.read_absence_prefixes() {
            self.dispatcher.restore_absence_prefixes(prefixes);
        }
        if let Some(record) = take_handover_record(&self.data_directory.path) {
            self.dispatcher.restore_handover_record(record);
        }
        self.dispatcher.replace_session_counters(read_session_counters(&self.data_directory.path).unwrap_or_default());
        let result = self.run_instances(instance).await.and_then(|()| {
            // An abort succeeds regardless, so a `shutdown` after it finds the loss in the inbox.
            if self.dispatcher.has_unreported_ack_error() {
                self.inbox.record_dropped_ack();
            }
            let has_lost_acks = self.inbox.has_unapplied_acks();
            if has_lost_acks && !self.inbox.is_abort_requested() { Err(NodeError::UnsavedAcks) } else { Ok(()) }
        });
        if let Err(error) = &result {
            tracing::error!(%error, "the node has stopped");
        }
        let (counters, path) =
            (self.dispatcher.replace_session_counters(Default::default()), self.data_directory.path.clone());
        let counters_task = (!counters.is_empty() && !self.inbox.is_abort_requested())
            .then(|| BlockingTask::start(move || write_session_counters(&path, &counters)));
        if let Some(record) = self.dispatcher.take_handover_record().filter(|_| !self.inbox.is_abort_requested()) {
            let data_directory = self.data_directory.clone();
            let write_record = move || {
                write_handover_record(&data_directory.path, &record);
                Ok(())
            };
            drop(run_blocking(write_record).await);
        }
        let deadline = self.poller.get_time() + CLOSE_TIMEOUT;
        while !self.write_last_output() && self.poller.get_time() < deadline {
            tokio::time::sleep(CLOSE_TIMEOUT / 50).await;
        }
        if let Some(task) = counters_task
            && tokio::time::timeout(COUNTERS_WRITE_TIMEOUT, task.join()).await.is_err()
        {
            tracing::warn!(
                "stopping without the session counters, whose write has taken over {COUNTERS_WRITE_TIMEOUT:?}"
            );
        }
        let lifecycle = self.lifecycle.clone();
        drop((inbox_guard, self));
        lifecycle.send_replace(Lifecycle::Stopped(result));
    }

    /// Returns whether every connection has taken its last results and its close frame.
    fn write_last_output(&mut self) -> bool {
        self.poll_sockets(false);
        self.dispatcher.shut_down(self.poller.get_time())
    }

    /// Marks the ready sockets, after waiting for any event if `may_block`.
    #[inline]
    pub(crate) fn poll_sockets(&mut self, may_block: bool) -> PollSummary {
        let (mut connection_count, mut has_signal) = (0, false);
        let has_more = self.poller.poll_events(may_block, |readiness| match readiness {
            Readiness::Socket => self.socket.is_readable = true,
            Readiness::Signal => has_signal = true,
            Readiness::Connection { id, has_input, has_ended } => {
                self.dispatcher
                    .get_stream(id)
                    .into_iter()
                    .for_each(|stream| stream.handle_readiness(has_input, has_ended));
                self.dispatcher.handle_ready(id);
                connection_count += 1;
            }
        });
        PollSummary { connection_count, has_signal, has_more }
    }

    async fn run_instances(&mut self, mut instance: PeerInstance) -> Result<(), NodeError> {
        loop {
            instance.peer.set_given_seed_count(self.given_seed_count);
            let exit = EventLoop::new(self, &mut instance).run().await;
            let cluster_id = instance.peer.get_cluster_id();
            // Closing a store waits for its threads.
            run_blocking(move || {
                drop(instance);
                Ok(())
            })
            .await?;
            match exit? {
                Exit::Fatal(error) => return Err(error.into()),
                Exit::Stopped => return Ok(()),
                Exit::UnsavedAcks => return Err(NodeError::UnsavedAcks),
                _ if self.inbox.is_stop_requested() => return Ok(()),
                Exit::Removed => tracing::warn!("the cluster has removed this process; joining again"),
                Exit::Moved => tracing::warn!("the secret names another cluster; joining that one"),
                Exit::AddressChanged(address) => {
                    tracing::warn!(%address, "this machine's address has changed; joining again");
                    self.peer_options.advertised_address = address;
                    self.update_source_ip();
                    self.advertised_address.send_replace(address);
                }
                Exit::StorageFailed(cause) => {
                    tracing::error!(cause, "the storage failed; restarting the peer");
                    tokio::time::sleep(STORAGE_RESTART_DELAY).await;
                }
            }
            self.restart_count += 1;
            self.seeds.remembered = self.data_directory.read_peer_addresses();
            // No client is served between two peers, so only the next one resolves the names, in the background.
            self.set_seeds(self.seeds.append_remembered(&self.peer_options.seeds[..self.given_seed_count]));
            self.peer_options.expected_cluster_id = self.peer_options.expected_cluster_id.or(cluster_id);
            self.peer_options.random_seed = generate_random_bytes()?;
            instance = self.open_peer().await?;
        }
    }
}

/// Answers the queued commands when the task ends, also by a panic or with its runtime.
struct InboxGuard(Arc<Inbox>);

impl Drop for InboxGuard {
    fn drop(&mut self) {
        self.0.close();
    }
}

fn recover_peer(
    data_directory: &DataDirectory,
    runtime_directory: &Path,
    inbox: &Arc<Inbox>,
    peer_options: PeerOptions,
    disk_quota: Option<u64>,
    now: Time,
) -> Result<PeerInstance, NodeError> {
    let open_storage = |name, quota_bytes, convert: Conversion| {
        let inbox = inbox.clone();
        let options = FileStorageOptions { quota_bytes, on_progress: Box::new(move || inbox.wake_core()) };
        let path = data_directory.path.join(name);
        import_version_1(&path, convert)
            .and_then(|()| FileStorage::open(path, options))
            .map_err(|error| NodeError::Storage(error.to_string()))
    };
    let peer_id = Identity::from_seed(peer_options.identity_seed).peer_id();
    let evidence = peer_options.is_storage.then(|| MarkerEvidence::collect(runtime_directory, data_directory, peer_id));
    let (shards, controller) = (
        open_storage(SHARD_STORE, disk_quota, listcast_peer::import_shards)?,
        open_storage(CONTROLLER_STORE, None, copy_unchanged)?,
    );
    let log_marker = evidence.map(|evidence| LogMarker::start(evidence, &shards)).transpose()?;
    let (path, inbox) = (data_directory.path.join(SEGMENT_STORE), inbox.clone());
    let segments = FileSegmentStore::open(path.clone(), Arc::new(move || inbox.wake_core()));
    let monitors = [shards.create_monitor(), controller.create_monitor()];
    let mut peer = Peer::new(now, peer_options, Box::new(shards), Box::new(controller))
        .map_err(|error| NodeError::Storage(format!("cannot recover {:?}: {error}", data_directory.path)))?;
    let first_incarnation = log_marker.as_ref().and_then(|marker| marker.first_incarnation);
    peer.set_continuity(Continuity { first_incarnation, read_wall_clock: Arc::new(read_wall_clock) });
    match segments {
        Ok(segments) => peer.set_segment_store(Box::new(segments)),
        // Their shards replace the copies, and a drain waits while one of them may be the last.
        Err(error) => tracing::error!(?path, %error, "cannot open the sealed segments, so this node holds none"),
    }
    let (mut directory_file, directory, recent_deltas) = DirectoryFile::open(&data_directory.path);
    if directory.is_some_and(|directory| !peer.restore_directory(now, &directory, &recent_deltas))
        || directory_file.read_position().is_some_and(|position| !peer.restore_position(position))
    {
        let describe_error =
            |error| format!("cannot delete the stored directory in {:?}: {error}", data_directory.path);
        directory_file.delete_directory().map_err(|error| NodeError::Storage(describe_error(error)))?;
    }
    Ok(PeerInstance { peer: Box::new(peer), directory_file: Arc::new(directory_file.into()), monitors, log_marker })
}

pub(crate) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T, NodeError> + Send + 'static,
) -> Result<T, NodeError> {
    BlockingTask::start(function).join().await.unwrap_or(Err(NodeError::TaskFailed))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inbox::Command;

    #[tokio::test]
    async fn source_address_is_chosen_again_with_the_seeds() {
        let directory = tempfile::tempdir().unwrap();
        let [data_directory, secret_file] = ["data", "secret"].map(|name| directory.path().join(name));
        let options = NodeOptions::new(&data_directory, &secret_file, "127.0.0.1:0".parse().unwrap());
        crate::init_cluster(crate::InitOptions { data_directory, secret_file, settings: Default::default() }).unwrap();
        let mut supervisor = Supervisor::prepare(options).await.unwrap();
        supervisor.socket.source_ip = Some("127.0.0.7".parse().unwrap());
        let mut instance = supervisor.open_peer().await.unwrap();
        let command = Command::SetAddresses { resolved_seeds: ResolvedSeeds::default(), new_address: None };
        EventLoop::new(&mut supervisor, &mut instance).apply_command(Time(0), command);
        assert_eq!(supervisor.socket.source_ip, None);
    }
}
