//! The simulated network: latency by site, uplink bandwidth, delay, MTU, loss, duplication, reordering and
//! partitions.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use listcast_wire::Time;
use rand::RngExt;

use crate::history::PeerNumber;
use crate::processor::Processor;
use crate::{Random, RunConfiguration, draw_duration};

/// One-way latencies in microseconds between different sites.
const SITE_LATENCIES: [[u64; 3]; 3] = [[0, 15_000, 30_000], [15_000, 0, 40_000], [30_000, 40_000, 0]];
/// A link drops a datagram that would wait longer.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// A socket buffer of 256 kB at 100 Mbit/s.
const SEND_BUFFER_TIME: Duration = Duration::from_millis(20);
pub(crate) const DEFAULT_MTU: usize = 1500;
/// The headers of IPv6 and UDP.
const PACKET_HEADER_BYTES: usize = 48;
const FIRST_ADDRESS: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();

/// Returns an address that only the simulated network routes.
pub(crate) fn create_address(peer: PeerNumber, port: u16) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from_bits(FIRST_ADDRESS + peer as u32), port))
}

/// The inverse of [`create_address`].
pub(crate) fn find_peer(address: SocketAddr) -> Option<PeerNumber> {
    let SocketAddr::V4(address) = address else { return None };
    Some(address.ip().to_bits().checked_sub(FIRST_ADDRESS)? as PeerNumber)
}

/// The random faults of every link. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkQuality {
    /// The probability that a datagram is dropped.
    pub loss_probability: f64,
    /// The probability that it arrives twice.
    pub duplication_probability: f64,
    /// The probability that it is delayed, so that later ones pass it.
    pub reordering_probability: f64,
    /// The longest such delay.
    pub max_reordering_delay: Duration,
}

/// Drops the datagrams from one set of peers to another. Peers in neither set reach everyone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition {
    /// The peers whose datagrams are dropped.
    pub sources: BTreeSet<PeerNumber>,
    /// The peers that do not receive them.
    pub destinations: BTreeSet<PeerNumber>,
    /// Whether the opposite direction is dropped too.
    pub is_symmetric: bool,
}

impl Partition {
    fn blocks_link(&self, from: PeerNumber, to: PeerNumber) -> bool {
        let is_listed = |from, to| self.sources.contains(&from) && self.destinations.contains(&to);
        is_listed(from, to) || (self.is_symmetric && is_listed(to, from))
    }
}

/// What does not change about the links during a run.
#[derive(Clone, Copy, Debug)]
pub struct LinkModel {
    /// The one-way latency inside a site, which is also the length of the workers' time windows.
    pub local_latency: Duration,
    /// The bytes that a datagram takes on a link besides its own.
    pub framing_bytes: usize,
    /// Whether a sender waits while its socket buffer is full, and a downlink is as slow as an uplink.
    pub has_socket_buffers: bool,
}

impl Default for LinkModel {
    fn default() -> Self {
        Self { local_latency: Duration::from_micros(100), framing_bytes: 0, has_socket_buffers: false }
    }
}

pub(crate) struct Datagram {
    sender: u32,
    source_port: u16,
    pub destination_port: u16,
    pub has_passed_downlink: bool,
    pub bytes: Box<[u8]>,
}

impl Datagram {
    pub fn new((sender, source_port): (PeerNumber, u16), destination_port: u16, bytes: &[u8]) -> Self {
        Self { sender: sender as u32, source_port, destination_port, has_passed_downlink: false, bytes: bytes.into() }
    }

    pub fn get_source(&self) -> SocketAddr {
        create_address(self.sender as PeerNumber, self.source_port)
    }
}

/// The links of one machine, and the processor behind them.
#[derive(Default)]
pub(crate) struct Interface {
    uplink_idle_time: Time,
    downlink_idle_time: Time,
    /// Added to every datagram that the peer sends.
    pub extra_delay: Duration,
    pub downlink_bytes_per_second: Option<u64>,
    /// The probability that a datagram from or to the peer is dropped, besides the loss of all links.
    pub loss_probability: f64,
    /// Without one, the machine's processes take no time.
    pub processor: Option<Box<Processor>>,
}

impl Interface {
    /// Returns whether the interface drops the next datagram.
    pub fn draw_loss(&self, random: &mut Random) -> bool {
        self.loss_probability > 0.0 && random.random_bool(self.loss_probability)
    }
}

pub(crate) struct Network {
    pub quality: LinkQuality,
    pub partitions: Vec<Partition>,
    /// Larger IP packets are dropped silently.
    pub mtu: usize,
    pub bytes_per_second: u64,
    /// The site of each peer.
    pub sites: Vec<u8>,
    model: LinkModel,
}

impl Network {
    pub fn new(configuration: &RunConfiguration) -> Self {
        Self {
            quality: configuration.link_quality,
            partitions: Vec::new(),
            mtu: DEFAULT_MTU,
            bytes_per_second: configuration.uplink_bytes_per_second,
            sites: Vec::new(),
            model: configuration.link_model,
        }
    }

    /// Returns when a datagram starts to pass the link that is busy until `idle_time`, unless its queue is full.
    fn queue_datagram(
        &self,
        now: Time,
        idle_time: &mut Time,
        bytes_per_second: u64,
        byte_count: usize,
    ) -> Option<Time> {
        let start = Some(now.max(*idle_time)).filter(|&start| start - now <= MAX_QUEUE_DELAY)?;
        *idle_time = Time(start.0 + (byte_count + self.model.framing_bytes) as u64 * 1_000_000 / bytes_per_second);
        Some(start)
    }

    /// Returns when the socket becomes writable, if it is not.
    pub fn get_writable_time(&self, now: Time, source: &Interface) -> Option<Time> {
        let backlog = source.uplink_idle_time - now;
        (self.model.has_socket_buffers && backlog > SEND_BUFFER_TIME).then(|| now + (backlog - SEND_BUFFER_TIME / 2))
    }

    /// Returns when the process gets a datagram that reaches its downlink now, unless it is dropped.
    pub fn queue_arrival(&self, now: Time, destination: &mut Interface, byte_count: usize) -> Option<Time> {
        match destination.downlink_bytes_per_second.or(self.model.has_socket_buffers.then_some(self.bytes_per_second)) {
            Some(rate) => self.queue_datagram(now, &mut destination.downlink_idle_time, rate, byte_count),
            None => Some(now),
        }
    }

    /// Returns the times at which a datagram's copies reach the downlink of `to`.
    pub fn route_datagram(
        &self,
        random: &mut Random,
        now: Time,
        source: &mut Interface,
        (from, to): (PeerNumber, PeerNumber),
        byte_count: usize,
    ) -> [Option<Time>; 2] {
        if self.queue_datagram(now, &mut source.uplink_idle_time, self.bytes_per_second, byte_count).is_none()
            || self.partitions.iter().any(|partition| partition.blocks_link(from, to))
            || byte_count + PACKET_HEADER_BYTES > self.mtu
            || random.random_bool(self.quality.loss_probability)
            || source.draw_loss(random)
        {
            return [None; 2];
        }
        let latency = Duration::from_micros(SITE_LATENCIES[usize::from(self.sites[from])][usize::from(self.sites[to])]);
        let arrival = source.uplink_idle_time + source.extra_delay + latency.max(self.model.local_latency);
        let is_reordered = random.random_bool(self.quality.reordering_probability);
        let is_duplicated = random.random_bool(self.quality.duplication_probability);
        let mut draw_late_arrival =
            || arrival + draw_duration(random, Duration::ZERO, self.quality.max_reordering_delay);
        [Some(if is_reordered { draw_late_arrival() } else { arrival }), is_duplicated.then(draw_late_arrival)]
    }
}
