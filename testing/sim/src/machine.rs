//! One peer's identity and disks, and the process that currently runs on them.

use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, SystemTime};

use listcast_client::Role;
use listcast_connection::{AbsenceDetector, CaughtUpMark, ConnectionId, Dispatcher, Protocol};
use listcast_frames::Reply;
use listcast_group::{OperationError, Request, Response};
use listcast_peer::Peer;
use listcast_wire::{PeerId, Time};

use crate::DiskCondition;
use crate::disk::Volume;
use crate::socket::Socket;

type Completion = (u64, Result<Response, OperationError>);

/// The position of the shard storage in [`Machine::volumes`].
pub const SHARD_VOLUME: usize = 0;
/// The position of the controller storage in [`Machine::volumes`].
pub const CONTROLLER_VOLUME: usize = 1;

/// What a data directory holds besides the identity key and the storages.
#[derive(Clone, Default)]
pub struct ClusterFile {
    pub cluster_id: Option<[u8; 16]>,
    pub remembered_addresses: Vec<SocketAddr>,
    pub directory: Option<listcast_directory::Directory>,
}

pub struct Machine {
    pub identity_seed: [u8; 32],
    /// Known from the first start on.
    pub peer_id: PeerId,
    pub address: SocketAddr,
    pub site: usize,
    pub host: usize,
    pub is_storage: bool,
    /// Whether the peer has left permanently.
    pub is_retired: bool,
    pub cluster_file: ClusterFile,
    /// The stored time at which the application was last caught up.
    pub caught_up_mark: Option<CaughtUpMark>,
    pub volumes: [Volume; 2],
    pub disk_condition: DiskCondition,
    /// Counts the starts, so that an event of an earlier process is ignored.
    pub run_count: u32,
    pub process: Option<Box<Process>>,
}

pub struct Process {
    pub peer: Peer,
    pub dispatcher: Dispatcher<Socket>,
    pub absence: AbsenceDetector,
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
    pub socket_buffer: Vec<(SocketAddr, Vec<u8>)>,
    pub is_draining: bool,
}

pub fn read_wall_clock(now: Time) -> SystemTime {
    SystemTime::UNIX_EPOCH + (now - Time(0))
}

impl Process {
    pub fn new(peer: Peer, absence: AbsenceDetector, clock_offset: Duration) -> Self {
        Self {
            peer,
            dispatcher: Dispatcher::default(),
            absence,

            completions: channel(),
            clock_offset,
            wake_time: None,
            spin_count: 0,
            is_paused: false,
            socket_buffer: Vec::new(),
            is_draining: false,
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

    pub fn poll_completion(&mut self) -> Option<Completion> {
        self.completions.1.try_recv().ok()
    }

    /// Runs one iteration of the node's event loop, but for its UDP socket.
    pub fn flush(&mut self, now: Time) {
        let (now, wall_time) = (self.read_clock(now), read_wall_clock(now));
        if let Some(notice_time) = self.absence.check_if_due(&self.peer, now, || wall_time) {
            tracing::trace!(?notice_time, caught_up_mark = ?self.absence.get_mark(), "absence checked");
            self.dispatcher.set_long_absence(notice_time);
        }
        self.dispatcher.flush(&mut self.peer, now);
        self.dispatcher.write_streams(now);
    }

    /// Converts the simulated time to this process's clock.
    pub fn read_clock(&self, now: Time) -> Time {
        now + self.clock_offset
    }

    /// Returns the peer's next deadline in simulated time.
    pub fn poll_timeout(&self) -> Option<Time> {
        let deadline = [self.peer.poll_timeout(), self.dispatcher.poll_timeout(), self.absence.poll_timeout()]
            .into_iter()
            .flatten()
            .min();
        deadline.map(|deadline| Time(deadline.0.saturating_sub(self.clock_offset.as_micros() as u64)))
    }
}
