//! The simulated network: latency by site, uplink bandwidth, delay, MTU, loss, duplication, reordering and
//! partitions.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use listcast_wire::Time;
use rand::RngExt;

use crate::history::PeerNumber;
use crate::{Random, draw_duration};

/// One-way latencies in microseconds between sites.
const SITE_LATENCIES: [[u64; 3]; 3] = [[100, 15_000, 30_000], [15_000, 100, 40_000], [30_000, 40_000, 100]];
/// An uplink drops a datagram that would wait longer.
const MAX_UPLINK_DELAY: Duration = Duration::from_millis(100);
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

struct Interface {
    site: usize,
    uplink_idle_time: Time,
    /// Added to every datagram that the peer sends.
    extra_delay: Duration,
}

pub(crate) struct Network {
    pub quality: LinkQuality,
    pub partitions: Vec<Partition>,
    /// Larger IP packets are dropped silently.
    pub mtu: usize,
    pub datagram_count: u64,
    uplink_bytes_per_second: u64,
    interfaces: Vec<Interface>,
}

impl Network {
    pub fn new(quality: LinkQuality, uplink_bytes_per_second: u64) -> Self {
        Self {
            quality,
            partitions: Vec::new(),
            mtu: DEFAULT_MTU,
            datagram_count: 0,
            uplink_bytes_per_second,
            interfaces: Vec::new(),
        }
    }

    /// Connects the peer with the next number.
    pub fn add_interface(&mut self, site: usize) {
        self.interfaces.push(Interface { site, uplink_idle_time: Time(0), extra_delay: Duration::ZERO });
    }

    pub fn set_extra_delay(&mut self, peer: PeerNumber, delay: Duration) {
        self.interfaces[peer].extra_delay = delay;
    }

    /// Returns the arrival times of a datagram's copies.
    pub fn route_datagram(
        &mut self,
        random: &mut Random,
        now: Time,
        from: PeerNumber,
        to: PeerNumber,
        byte_count: usize,
    ) -> [Option<Time>; 2] {
        self.datagram_count += 1;
        let destination_site = self.interfaces[to].site;
        let source = &mut self.interfaces[from];
        if source.uplink_idle_time - now > MAX_UPLINK_DELAY {
            return [None; 2];
        }
        let serialization_time = Duration::from_micros(byte_count as u64 * 1_000_000 / self.uplink_bytes_per_second);
        source.uplink_idle_time = source.uplink_idle_time.max(now) + serialization_time;
        let is_blocked = self.partitions.iter().any(|partition| partition.blocks_link(from, to));
        if is_blocked
            || byte_count + PACKET_HEADER_BYTES > self.mtu
            || random.random_bool(self.quality.loss_probability)
        {
            return [None; 2];
        }
        let arrival = source.uplink_idle_time
            + source.extra_delay
            + Duration::from_micros(SITE_LATENCIES[source.site][destination_site]);
        let is_reordered = random.random_bool(self.quality.reordering_probability);
        let is_duplicated = random.random_bool(self.quality.duplication_probability);
        let mut draw_late_arrival =
            || arrival + draw_duration(random, Duration::ZERO, self.quality.max_reordering_delay);
        [Some(if is_reordered { draw_late_arrival() } else { arrival }), is_duplicated.then(draw_late_arrival)]
    }
}
