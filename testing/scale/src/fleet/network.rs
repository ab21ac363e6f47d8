//! Addresses, and the model of the links.

use crate::FleetOptions;
use listcast_wire::Time;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

/// The one-way delay inside a site, and so the length of a time window.
pub const MIN_DELAY: Duration = Duration::from_micros(500);
const ROUND_TRIP_MILLIS: [[u64; 3]; 3] = [[1, 30, 60], [30, 1, 80], [60, 80, 1]];
/// 100 Mbit/s for each peer, in each direction.
const NANOS_PER_BYTE: u64 = 80;
/// Ethernet, IP and UDP.
const HEADER_BYTES: usize = 66;
/// A socket buffer of 256 kB. Beyond it the sender waits.
const SEND_BUFFER_TIME: Duration = Duration::from_millis(20);
/// Beyond this queue, an arriving datagram is dropped.
const RECEIVE_BUFFER_TIME: Duration = Duration::from_millis(100);
const FIRST_ADDRESS: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();

pub fn get_address(peer: u32) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from_bits(FIRST_ADDRESS + peer), 7000))
}

pub fn find_peer(address: SocketAddr) -> Option<u32> {
    let IpAddr::V4(address) = address.ip() else { return None };
    address.to_bits().checked_sub(FIRST_ADDRESS)
}

pub fn get_delay(options: &FleetOptions, from: u32, to: u32) -> Duration {
    Duration::from_micros(500 * ROUND_TRIP_MILLIS[options.get_site(from) as usize][options.get_site(to) as usize])
}

/// One direction of a peer's link.
#[derive(Default)]
pub struct Link {
    idle_time: Time,
}

impl Link {
    /// Queues a datagram, and returns the time in which it passes the link.
    pub fn queue_datagram(&mut self, now: Time, length: usize) -> Range<Time> {
        let start_time = self.idle_time.max(now);
        self.idle_time = start_time + Duration::from_nanos((length + HEADER_BYTES) as u64 * NANOS_PER_BYTE);
        start_time..self.idle_time
    }

    /// Returns when the socket becomes writable, if it is not.
    pub fn get_writable_time(&self, now: Time) -> Option<Time> {
        (self.idle_time - now > SEND_BUFFER_TIME).then(|| now + (self.idle_time - now - SEND_BUFFER_TIME / 2))
    }

    pub fn can_receive(&self, now: Time) -> bool {
        self.idle_time - now < RECEIVE_BUFFER_TIME
    }
}
