//! Detours for introduced neighbors, so that a peer joins, and controllers agree, through any peer that reaches both ends.
//!
//! An unanswered hello is also sent through relays. An answer takes the path of its request, and searches for another if
//! that hello is repeated. A neighbor's packets take the path of its latest handshake.
//! The same envelopes carry the packets of any neighbor that needs several relays.

use super::Transport;
use crate::neighbor_table::NeighborId;
use crate::route::{AddressEnvelope, MAX_RELAY_COUNT};
use listcast_directory::Directory;
use listcast_wire::Time;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

/// These repetitions of a hello also go through single relays. After them, the address is probably unused.
const SEARCH_ATTEMPTS: RangeInclusive<u32> = 2..=5;
/// From this repetition on, single relays have had two rounds, and random walks join them.
const FIRST_WALK_ATTEMPT: u32 = 4;
const WALKS_PER_ROUND: usize = 2;

impl Transport {
    /// Sends hellos through relays to `address`, which has not answered `attempt_count` direct ones.
    pub(super) fn search_address_detour(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        address: SocketAddr,
        attempt_count: u32,
    ) {
        // An unreliable frame causes one hello, so a dial may time out with few attempts.
        let needs_walks = attempt_count >= FIRST_WALK_ATTEMPT || self.routes.has_timed_out(address);
        if attempt_count < *SEARCH_ATTEMPTS.start() && !needs_walks {
            return;
        }
        let hello = self.create_hello(now, address, None).encode(&self.protector.secret, None);
        self.search_route(now, directory, address, needs_walks, |_| hello.clone());
        // Without a directory, the walk has already used one of the known relays.
        if !SEARCH_ATTEMPTS.contains(&attempt_count) || (needs_walks && directory.is_none()) {
            return;
        }
        let mut relays = Vec::from_iter(self.relays.hello_relay);
        if let Some((directory, local)) = directory.zip(self.protector.local) {
            let indexes = self.relays.select_hello_relays(now, directory, local.index, self.late_acks.get_delay(now));
            relays.extend(indexes.into_iter().filter_map(|index| Some(directory.get_peer(index)?.address)));
        }
        for relay in relays.into_iter().filter(|&relay| relay != address) {
            self.statistics.detour_probes_sent += 1;
            self.queue_through_relays(&[relay], address, hello.clone());
        }
    }

    /// Repeats the searches that have run before this process knew of any relay.
    pub(super) fn repeat_detour_searches(&mut self, now: Time) {
        for (address, attempt_count) in self.dialer.list_dials() {
            self.search_address_detour(now, None, address, attempt_count.min(*SEARCH_ATTEMPTS.end()));
        }
    }

    /// Sends results of `create_probe` over the known routes to `destination`, and, if `needs_walks`, on random walks.
    pub(super) fn search_route(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        destination: SocketAddr,
        needs_walks: bool,
        mut create_probe: impl FnMut(&mut Self) -> Vec<u8>,
    ) {
        let late_ack_delay = self.late_acks.get_delay(now);
        let shared_route =
            directory.and_then(|directory| self.routes.take_shared_route(now, directory, destination, late_ack_delay));
        for route in self.routes.find_route(destination).cloned().into_iter().chain(shared_route) {
            let probe = create_probe(self);
            self.statistics.detour_probes_sent += 1;
            self.queue_through_relays(&route, destination, probe);
        }
        let envelope = AddressEnvelope { previous_hops: Vec::new(), next_hops: vec![destination], is_search: true };
        let walk_count = if directory.is_some() { WALKS_PER_ROUND } else { 1 };
        for _ in (0..walk_count).filter(|_| needs_walks) {
            let latest_relay = self.relays.hello_relay.filter(|_| directory.is_none());
            let seed = latest_relay.and_then(|relay| self.routes.select_first_hop(relay, destination));
            let Some(relay) = seed.or_else(|| self.select_next_hop(now, directory, &envelope)) else { return };
            let probe = create_probe(self);
            self.statistics.detour_probes_sent += 1;
            self.queue_datagram(relay, envelope.encode(&self.protector.secret, &probe));
        }
    }

    fn select_next_hop(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        envelope: &AddressEnvelope,
    ) -> Option<SocketAddr> {
        let (local, known_peers) = (self.protector.local.map(|local| local.index), self.relays.list_known_peers());
        self.routes.select_next_hop(now, (directory?, local), envelope, &known_peers, self.late_acks.get_delay(now))
    }

    pub(super) fn queue_through_relays(&mut self, route: &[SocketAddr], destination: SocketAddr, datagram: Vec<u8>) {
        let Some((&relay, later_relays)) = route.split_first() else {
            return self.queue_datagram(destination, datagram);
        };
        let next_hops = [later_relays, &[destination]].concat();
        let envelope = AddressEnvelope { previous_hops: Vec::new(), next_hops, is_search: false };
        self.queue_datagram(relay, envelope.encode(&self.protector.secret, &datagram));
    }

    /// If `id` has a route, moves its datagrams of `size` bytes from `buffer[start..]` into envelopes, and returns true.
    #[inline]
    pub(super) fn divert_to_relay(
        &mut self,
        id: NeighborId,
        (destination, size): (SocketAddr, usize),
        start: usize,
        buffer: &mut Vec<u8>,
    ) -> bool {
        let route @ [_, ..] = self.neighbors[id].get_route() else { return false };
        let route = route.to_vec();
        for datagram in buffer.split_off(start).chunks(size) {
            self.queue_through_relays(&route, destination, datagram.to_vec());
        }
        true
    }

    /// Forwards the content of the envelope `datagram` to its next hop, and continues a search.
    pub(super) fn relay_by_address(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Option<()> {
        let (mut envelope, content) = AddressEnvelope::decode(&self.protector.secret, datagram)?;
        envelope.next_hops.first()?;
        self.routes.record_source(from);
        envelope.previous_hops.push(from);
        let is_continued = envelope.is_search && envelope.count_relays() <= MAX_RELAY_COUNT;
        if let Some(relay) = is_continued.then(|| self.select_next_hop(now, directory, &envelope)).flatten() {
            self.queue_datagram(relay, envelope.encode(&self.protector.secret, content));
        }
        let completed = self.routes.complete_search(&envelope);
        for mut envelope in [AddressEnvelope { is_search: false, ..envelope }].into_iter().chain(completed) {
            let next_hop = envelope.next_hops.remove(0);
            self.queue_datagram(next_hop, envelope.encode(&self.protector.secret, content));
        }
        self.statistics.datagrams_relayed += 1;
        Some(())
    }
}
