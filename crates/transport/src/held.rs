//! Packets from insiders that cannot be decrypted until the directory or the local endpoint advances.

use crate::detour::Path;
use listcast_wire::{DirectoryVersion, Time};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

/// At the limit, the oldest packet is dropped. Its sender retransmits it.
const MAX_HELD_PACKETS: usize = 128;
const HOLD_DURATION: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// How a packet arrived.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub received_at: Time,
    pub from: SocketAddr,
    pub path: Path,
}

#[derive(Default)]
pub(crate) struct HeldPackets {
    packets: VecDeque<(Arrival, Vec<u8>)>,
    reported_version: DirectoryVersion,
    next_report_at: Time,
}

impl HeldPackets {
    pub fn hold_packet(&mut self, arrival: Arrival, packet: &[u8]) {
        if self.packets.len() == MAX_HELD_PACKETS {
            self.packets.pop_front();
        }
        self.packets.push_back((arrival, packet.to_vec()));
    }

    /// The arrival time of the oldest packet.
    pub fn oldest_arrival(&self) -> Option<Time> {
        self.packets.front().map(|(arrival, _)| arrival.received_at)
    }

    /// Removes all packets, and returns those that have not expired.
    pub fn take_packets(&mut self, now: Time) -> impl Iterator<Item = (Arrival, Vec<u8>)> + use<> {
        let packets = std::mem::take(&mut self.packets);
        packets.into_iter().filter(move |(arrival, _)| now - arrival.received_at < HOLD_DURATION)
    }

    /// Returns whether the need for `version` should be reported now, and records the report if so.
    pub fn take_report(&mut self, now: Time, version: DirectoryVersion) -> bool {
        let is_due = version > self.reported_version || now >= self.next_report_at;
        if is_due {
            self.reported_version = self.reported_version.max(version);
            self.next_report_at = now + REPORT_INTERVAL;
        }
        is_due
    }
}
