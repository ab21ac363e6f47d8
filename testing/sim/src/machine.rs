//! One peer's identity, disks and application, and the process that currently runs on them.

use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, SystemTime};

use listcast_client::Role;
use listcast_connection::{AbsenceDetector, CaughtUpMark, ConnectionId, Dispatcher, Protocol};
use listcast_directory::{ClusterSettings, Directory, ProtocolVersion, RecentDeltas, Release};
use listcast_frames::Reply;
use listcast_group::{OperationError, Request, Response};
use listcast_peer::{Peer, create_cluster_from};
use listcast_storage::{CrashOutcome, MemoryStorage};
use listcast_transport::Identity;
use listcast_wire::{Incarnation, PeerId, Time};

use crate::DiskCondition;
use crate::client::Client;
use crate::disk::Volume;
use crate::driver::{CoreThread, ShardThread};
use crate::history::PeerNumber;
use crate::network::{Datagram, Interface, create_address};
use crate::socket::Socket;
use crate::subscriber::Subscriber;
use crate::usage::Usage;

type Completion = (u64, Result<Response, OperationError>);

pub const CLUSTER_ID: [u8; 16] = *b"simulatedcluster";
/// The position of the shard storage in [`Machine::volumes`].
pub const SHARD_VOLUME: usize = 0;
/// The position of the controller storage in [`Machine::volumes`].
const CONTROLLER_VOLUME: usize = 1;

/// What a data directory holds besides the identity key and the storages.
#[derive(Clone, Default)]
pub struct ClusterFile {
    pub cluster_id: Option<[u8; 16]>,
    pub remembered_addresses: Vec<SocketAddr>,
    pub directory: Option<Directory>,
    /// The deltas between the previous save and `directory`.
    pub recent_deltas: RecentDeltas,
}

pub struct Machine {
    pub identity_seed: [u8; 32],
    pub peer_id: PeerId,
    pub address: SocketAddr,
    pub site: usize,
    pub host: usize,
    pub is_storage: bool,
    /// The executable that its next process runs.
    pub release: Release,
    /// The lease of the next process.
    pub lease: Option<std::time::Duration>,
    /// Whether the peer has left permanently.
    pub is_retired: bool,
    /// Whether an operator has begun to decommission it.
    pub is_decommissioned: bool,
    /// Whether its processes neither share nor store a directory, so that their memory and CPU time are those of a node.
    pub is_probe: bool,
    /// Whether its processes use no shared cache of directories and deltas, which outlives every process.
    pub has_private_directory: bool,
    /// Whether its CPU time is measured.
    pub is_timed: bool,
    pub interface: Interface,
    pub usage: Usage,
    pub configured_seeds: Vec<SocketAddr>,
    /// Selects its secret: 0 for that of `init`, and then one for each successor cluster.
    pub secret_number: u32,
    pub cluster_file: ClusterFile,
    /// The stored mark of the absence detector.
    pub caught_up_mark: Option<CaughtUpMark>,
    /// What the marker of a node proves. A power loss or a change of the disk ends it.
    pub first_incarnation: Option<Incarnation>,
    pub volumes: [Volume; 2],
    pub segment_volume: crate::segment_volume::SegmentVolume,
    pub disk_condition: DiskCondition,
    /// Counts the starts, so that an event of an earlier process is ignored.
    pub run_count: u32,
    pub process: Option<Box<Process>>,
    /// The two sides of the application, which outlives the processes.
    pub client: Client,
    pub subscriber: Subscriber,
}

impl Machine {
    /// Returns the cluster file with the directory of `peer`, if that has one.
    pub fn create_cluster_file(&self, peer: &Peer) -> Option<ClusterFile> {
        let (directory, mut recent_deltas) = (peer.get_directory()?, RecentDeltas::default());
        let stored_directory = self.cluster_file.directory.as_ref().filter(|_| directory.needs_recent_deltas());
        let encodings = stored_directory.and_then(|stored| peer.encode_deltas_after(stored.version()));
        let mut bytes = encodings.as_deref().unwrap_or_default();
        while let Ok(delta) = listcast_wire::take_decoded(&mut bytes) {
            recent_deltas.push_delta(&delta, directory);
        }
        Some(ClusterFile {
            recent_deltas,
            cluster_id: peer.get_cluster_id(),
            remembered_addresses: peer.get_remembered_addresses(),
            directory: directory.get_position().filter(|_| !self.is_probe).map(|_| directory.clone()),
        })
    }

    pub fn new(peer: PeerNumber, identity_seed: [u8; 32]) -> Self {
        Self {
            identity_seed,
            peer_id: Identity::from_seed(identity_seed).peer_id(),
            address: create_address(peer, 1),
            site: 0,
            host: 0,
            is_storage: true,
            release: Release::CURRENT,
            lease: None,
            is_retired: false,
            is_decommissioned: false,
            is_probe: false,
            has_private_directory: false,
            is_timed: false,
            interface: Interface::default(),
            usage: Usage::default(),
            configured_seeds: Vec::new(),
            secret_number: 0,
            cluster_file: ClusterFile::default(),
            caught_up_mark: Some(CaughtUpMark::default()),
            first_incarnation: None,
            volumes: Default::default(),
            segment_volume: Default::default(),
            disk_condition: DiskCondition::Healthy,
            run_count: 0,
            process: None,
            client: Client::default(),
            subscriber: Subscriber::default(),
        }
    }

    /// Does what `listcast init` does.
    pub fn create_cluster(&mut self, settings: ClusterSettings, version: ProtocolVersion) {
        let mut storage = MemoryStorage::new();
        let directory = Directory::new(CLUSTER_ID, settings).with_active_version(version);
        create_cluster_from(&mut storage, self.peer_id, directory);
        self.volumes[CONTROLLER_VOLUME].image = storage.get_disk().capture_image(CrashOutcome::KEEP_ALL);
        (self.cluster_file.cluster_id, self.first_incarnation) = (Some(CLUSTER_ID), Some(0));
    }

    /// Returns the process if it is running and not paused.
    pub fn get_active_process(&mut self) -> Option<&mut Process> {
        self.process.as_deref_mut().filter(|process| !process.is_paused)
    }

    pub fn get_secret(&self) -> Vec<u8> {
        match self.secret_number {
            0 => b"the secret of a simulated cluster".to_vec(),
            number => format!("{}{number:064}", listcast_peer::ClusterSecret::SUCCESSOR_PREFIX).into_bytes(),
        }
    }

    pub fn list_seeds(&self) -> Vec<SocketAddr> {
        [&self.configured_seeds[..], &self.cluster_file.remembered_addresses].concat()
    }
}

pub struct Process {
    pub peer: Peer,
    pub dispatcher: Dispatcher<Socket>,
    pub absence: AbsenceDetector,
    pub core_thread: CoreThread,
    pub shard_thread: ShardThread,
    /// The tokens and results of the calls that have ended.
    completions: (Sender<Completion>, Receiver<Completion>),
    /// The difference between the process's monotonic clock and the simulated time.
    pub clock_offset: Duration,
    /// The time of the one wake-up event that is valid.
    pub wake_time: Option<Time>,
    /// The number of consecutive flushes that left a timer due.
    pub spin_count: u32,
    pub is_paused: bool,
    /// The datagrams that arrived during a pause.
    pub socket_buffer: Vec<Datagram>,
    pub is_draining: bool,
    pub checks_invariants: bool,
    /// See [`crate::worker::Command`] for these two.
    pub is_killed_at_acknowledgment: bool,
    pub is_forwarding: bool,
}

fn read_wall_clock(now: Time) -> SystemTime {
    SystemTime::UNIX_EPOCH + (now - Time(0))
}

impl Process {
    pub fn new(peer: Peer, absence: AbsenceDetector, clock_offset: Duration) -> Self {
        Self {
            peer,
            dispatcher: Dispatcher::default(),
            absence,
            core_thread: CoreThread::default(),
            shard_thread: ShardThread::default(),
            completions: channel(),
            clock_offset,
            wake_time: None,
            spin_count: 0,
            is_paused: false,
            socket_buffer: Vec::new(),
            is_draining: false,
            checks_invariants: false,
            is_killed_at_acknowledgment: false,
            is_forwarding: true,
        }
    }

    /// Returns a new connection of the application.
    pub fn open_connection(&mut self, now: Time) -> ConnectionId {
        let id = self.dispatcher.allocate_id();
        self.dispatcher.add_connection(
            self.read_clock(now),
            id,
            Socket::default(),
            Protocol::Binary,
            Role::Application,
            &[],
        );
        id
    }

    pub fn submit_request(&mut self, now: Time, token: u64, request: Request) {
        let (now, sender) = (self.read_clock(now), self.completions.0.clone());
        let get_response = |reply| if let Reply::Response(response) = reply { response } else { panic!("{reply:?}") };
        let callback = move |result: Result<Reply, _>| drop(sender.send((token, result.map(get_response))));
        self.dispatcher.submit_locally(&mut self.peer, now, request, Box::new(callback));
    }

    pub fn handle_datagram(&mut self, now: Time, mut datagram: Datagram) {
        let now = self.read_clock(now);
        self.peer.handle_datagram(now, datagram.get_source(), &mut datagram.bytes, &mut self.dispatcher);
    }

    pub fn poll_completion(&mut self) -> Option<Completion> {
        self.completions.1.try_recv().ok()
    }

    /// Runs one iteration of the node's event loop, but for its UDP socket.
    pub fn flush(&mut self, now: Time) {
        let (now, wall_time) = (self.read_clock(now), read_wall_clock(now));
        self.absence.update_mark(&mut self.peer, now, || wall_time);
        self.dispatcher.flush(&mut self.peer, now);
        if self.checks_invariants {
            self.peer.check_member_invariants();
            self.peer.check_controller_invariants();
            self.dispatcher.check_invariants();
            self.peer.check_edge_invariants();
        }
        self.absence.update_mark(&mut self.peer, now, || wall_time);
        self.dispatcher.write_streams(now);
    }

    /// Converts the simulated time to this process's clock.
    pub fn read_clock(&self, now: Time) -> Time {
        now + self.clock_offset
    }

    /// Returns the peer's next deadline in simulated time.
    pub fn poll_timeout(&self) -> Option<Time> {
        let deadline = [self.peer.poll_timeout(), self.dispatcher.poll_timeout()].into_iter().flatten().min();
        let deadline = self.core_thread.poll_timeout(&self.peer, deadline);
        deadline.map(|deadline| Time(deadline.0.saturating_sub(self.clock_offset.as_micros() as u64)))
    }
}
