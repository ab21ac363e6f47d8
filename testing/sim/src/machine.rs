//! One peer's identity and disks, and the process that currently runs on them.

use std::net::SocketAddr;
use std::time::Duration;

use listcast_peer::Peer;
use listcast_wire::{PeerId, Time};

use crate::DiskCondition;
use crate::disk::Volume;

/// The position of the shard storage in [`Machine::volumes`].
pub const SHARD_VOLUME: usize = 0;
/// The position of the controller storage in [`Machine::volumes`].
pub const CONTROLLER_VOLUME: usize = 1;

/// What a data directory holds besides the identity key and the storages.
#[derive(Clone, Default)]
pub struct ClusterFile {
    pub cluster_id: Option<[u8; 16]>,
    pub remembered_addresses: Vec<SocketAddr>,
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
    pub volumes: [Volume; 2],
    pub disk_condition: DiskCondition,
    /// Counts the starts, so that an event of an earlier process is ignored.
    pub run_count: u32,
    pub process: Option<Box<Process>>,
}

pub struct Process {
    pub peer: Peer,
    /// The events that the application has yet to read.
    pub events: Vec<listcast_group::Event>,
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

impl Process {
    pub fn new(peer: Peer, clock_offset: Duration) -> Self {
        Self {
            peer,
            events: Vec::new(),
            clock_offset,
            wake_time: None,
            spin_count: 0,
            is_paused: false,
            socket_buffer: Vec::new(),
            is_draining: false,
        }
    }

    /// Converts the simulated time to this process's clock.
    pub fn read_clock(&self, now: Time) -> Time {
        now + self.clock_offset
    }

    /// Returns the peer's next deadline in simulated time.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.peer.poll_timeout().map(|deadline| Time(deadline.0.saturating_sub(self.clock_offset.as_micros() as u64)))
    }
}
