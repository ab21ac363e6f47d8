//! Detours for introduced neighbors, so that a peer joins, and controllers agree, through any peer that reaches both ends.
//!
//! An unanswered hello is also sent through relays. An answer takes the path of its request, and a neighbor's packets take
//! the path of its latest handshake.

use super::Transport;
use crate::neighbor::{Introduction, Name};
use crate::neighbor_table::NeighborId;
use crate::packet::{create_address_envelope, kind, verify_address_envelope};
use listcast_directory::Directory;
use listcast_wire::Time;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

/// These repetitions of a hello also go through relays. After them, the address is probably unused.
const SEARCH_ATTEMPTS: RangeInclusive<u32> = 2..=5;

impl Transport {
    /// Sends hellos through relays to `address`, which has not answered `attempt_count` direct ones.
    pub(super) fn search_address_detour(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        address: SocketAddr,
        attempt_count: u32,
    ) {
        if !SEARCH_ATTEMPTS.contains(&attempt_count) {
            return;
        }
        let mut relays = Vec::from_iter(self.relays.hello_relay);
        if let Some((directory, local)) = directory.zip(self.protector.local) {
            let indexes = self.relays.select_hello_relays(now, directory, local.index, self.late_acks.get_delay(now));
            relays.extend(indexes.into_iter().filter_map(|index| Some(directory.get_peer(index)?.address)));
        }
        let hello = self.create_hello(now, address, None).encode(&self.protector.secret, None);
        for relay in relays.into_iter().filter(|&relay| relay != address) {
            self.statistics.detour_probes_sent += 1;
            self.queue_through_relay(Some(relay), address, hello.clone());
        }
    }

    /// Repeats the searches that have run before this process knew of any relay.
    pub(super) fn repeat_detour_searches(&mut self, now: Time) {
        for (address, attempt_count) in self.dialer.list_dials() {
            self.search_address_detour(now, None, address, attempt_count.min(*SEARCH_ATTEMPTS.end()));
        }
    }

    pub(super) fn queue_through_relay(
        &mut self,
        relay: Option<SocketAddr>,
        destination: SocketAddr,
        datagram: Vec<u8>,
    ) {
        let Some(relay) = relay else { return self.queue_datagram(destination, datagram) };
        self.queue_datagram(
            relay,
            create_address_envelope(&self.protector.secret, kind::TO_ADDRESS_RELAY, destination, &datagram),
        );
    }

    /// If `id` is an introduced neighbor with a relay, moves its datagrams of `size` bytes from `buffer[start..]` into
    /// envelopes, and returns true.
    #[inline]
    pub(super) fn divert_to_relay(&mut self, id: NeighborId, size: usize, start: usize, buffer: &mut Vec<u8>) -> bool {
        let Name::Introduced(introduction) = &self.neighbors[id].session.name else { return false };
        let Introduction { relay: relay @ Some(_), address, .. } = **introduction else { return false };
        for datagram in buffer.split_off(start).chunks(size) {
            self.queue_through_relay(relay, address, datagram.to_vec());
        }
        true
    }

    /// Forwards the content of the envelope `datagram`, without keeping state.
    pub(super) fn relay_by_address(&mut self, source: SocketAddr, datagram: &[u8]) -> Option<()> {
        let (destination, content) = verify_address_envelope(&self.protector.secret, datagram)?;
        self.queue_datagram(
            destination,
            create_address_envelope(&self.protector.secret, kind::FROM_ADDRESS_RELAY, source, content),
        );
        self.statistics.datagrams_relayed += 1;
        Some(())
    }
}
