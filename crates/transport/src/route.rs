//! Paths through several relays, which make reachability transitive: one witness keeps a peer live, so every peer that has
//! a chain of working links to it must be able to use that chain.
//!
//! A search is a random walk. Each relay forwards the content to its destination, also over a route that it knows, and
//! passes the search on to one further peer. Some walks start at a controller, because the leader has a route to every
//! primary. So a route is found at random only once. A reply names the relays of its request, so it may take any path.

use crate::crypto::{ClusterSecret, Purpose};
use crate::detour::{SCAN_LENGTH, get_probe_interval};
use crate::packet::{ADDRESS_SIZE, MAC_SIZE, encode_address, kind, read_address, read_array};
use listcast_directory::Directory;
use listcast_wire::{PeerIndex, RateBudget, Time};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

pub(crate) const MAX_RELAY_COUNT: usize = 6;
const MAX_CACHED_ROUTE_COUNT: usize = 32;
const MAX_RECENT_ADDRESS_COUNT: usize = 16;
/// The share of a search's steps that go to a peer whose link has recently worked. The others discover further links.
const KNOWN_HOP_PROBABILITY: f64 = 0.75;
/// The share of the searches that start at a controller.
const CONTROLLER_HOP_PROBABILITY: f64 = 0.5;
/// A hello that follows an answer by this much shows that the answer was lost. Sooner, it may be a copy over another path.
const LOST_ANSWER_AGES: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(30);
const IS_SEARCH: u8 = 0x80;

/// The addresses of the relays to a neighbor, the nearest first. A direct path has none.
pub(crate) type Route = Vec<SocketAddr>;

pub(crate) fn encode_route<'a>(route: impl IntoIterator<Item = &'a SocketAddr>) -> Vec<u8> {
    let mut bytes = Vec::new();
    route.into_iter().for_each(|&address| encode_address(address, &mut bytes));
    bytes
}

pub(crate) fn decode_route(mut bytes: &[u8]) -> Route {
    std::iter::from_fn(|| read_address(&mut bytes)).collect()
}

/// Returns the size of the envelope of a datagram that passes `relay_count` relays.
pub(crate) fn get_envelope_size(relay_count: usize) -> usize {
    if relay_count == 0 { 0 } else { 1 + MAC_SIZE + 1 + relay_count * ADDRESS_SIZE }
}

/// The hops of a relayed datagram, except the sender and the receiver of its current hop.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct AddressEnvelope {
    /// The source first.
    pub previous_hops: Vec<SocketAddr>,
    /// The destination last. Empty on the last hop.
    pub next_hops: Vec<SocketAddr>,
    pub is_search: bool,
}

impl AddressEnvelope {
    pub fn encode(&self, secret: &ClusterSecret, content: &[u8]) -> Vec<u8> {
        let kind = if self.next_hops.is_empty() { kind::FROM_ADDRESS_RELAY } else { kind::TO_ADDRESS_RELAY };
        let counts = (self.previous_hops.len() as u8) << 4 | self.next_hops.len() as u8;
        let hops = encode_route(self.previous_hops.iter().chain(&self.next_hops));
        let body = [&[counts | (u8::from(self.is_search) * IS_SEARCH)], &hops[..], content].concat();
        [&[kind][..], &secret.compute_mac::<MAC_SIZE>(Purpose::Envelope, &[&[kind], &body]), &body].concat()
    }

    /// Returns the envelope and the content of `datagram`, if it is authentic.
    pub fn decode<'a>(secret: &ClusterSecret, mut datagram: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let input = &mut datagram;
        let (kind, mac): ([u8; 1], [u8; MAC_SIZE]) = (read_array(input)?, read_array(input)?);
        secret.verify_mac(Purpose::Envelope, &[&kind, input], &mac).then_some(())?;
        let [flags] = read_array(input)?;
        let mut read_hops = |count: u8| (0..count).map(|_| read_address(input)).collect::<Option<Vec<_>>>();
        let (previous_hops, next_hops) = (read_hops((flags & !IS_SEARCH) >> 4)?, read_hops(flags & 0xf)?);
        let envelope = Self { previous_hops, next_hops, is_search: flags & IS_SEARCH != 0 };
        (1..=MAX_RELAY_COUNT).contains(&envelope.count_relays()).then_some((envelope, datagram))
    }

    pub fn count_relays(&self) -> usize {
        self.previous_hops.len() + self.next_hops.len()
    }

    /// Returns the source of a datagram whose last relay is `from`, and the route back to it.
    pub fn get_return_route(&self, from: SocketAddr) -> Option<(SocketAddr, Route)> {
        let (&source, relays) = self.previous_hops.split_first()?;
        Some((source, [from].into_iter().chain(relays.iter().rev().copied()).collect()))
    }
}

/// Chooses the steps of searches, and remembers their results beyond the lifetime of a link.
pub(crate) struct RouteFinder {
    /// The latest confirmed routes by destination, the newest first.
    routes: VecDeque<(SocketAddr, Route)>,
    /// The latest source addresses of envelopes and hellos, the newest first. A replay can add any address.
    recent_sources: VecDeque<SocketAddr>,
    /// The latest addresses whose handshake has timed out and not succeeded since, the newest first.
    silent_addresses: VecDeque<SocketAddr>,
    /// The latest addresses that have not completed a handshake after an answer, and the time of the first such answer.
    answered_addresses: VecDeque<(SocketAddr, Time)>,
    /// For the searches of this process, and for those of others.
    budgets: [RateBudget; 2],
    shared_route_budget: RateBudget,
    random: SmallRng,
}

impl RouteFinder {
    pub fn new(seed: u64) -> Self {
        let (routes, recent_sources, silent_addresses, answered_addresses, budgets, shared_route_budget) =
            Default::default();
        Self {
            routes,
            recent_sources,
            silent_addresses,
            answered_addresses,
            budgets,
            shared_route_budget,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn record_source(&mut self, address: SocketAddr) {
        add_recent_address(&mut self.recent_sources, address);
    }

    pub fn record_timeout(&mut self, address: SocketAddr) {
        add_recent_address(&mut self.silent_addresses, address);
    }

    pub fn has_timed_out(&self, address: SocketAddr) -> bool {
        self.silent_addresses.contains(&address)
    }

    /// Records the answer to a first hello from `address`, and returns whether an earlier answer seems lost.
    pub fn record_answer(&mut self, now: Time, address: SocketAddr) -> bool {
        self.answered_addresses.retain(|&(_, time)| now - time < LOST_ANSWER_AGES.end);
        if let Some(&(_, time)) = self.answered_addresses.iter().find(|&&(other, _)| other == address) {
            return LOST_ANSWER_AGES.contains(&(now - time));
        }
        self.answered_addresses.truncate(MAX_RECENT_ADDRESS_COUNT - 1);
        self.answered_addresses.push_front((address, now));
        false
    }

    pub fn record_handshake(&mut self, address: SocketAddr) {
        self.answered_addresses.retain(|&(other, _)| other != address);
    }

    pub fn record_route(&mut self, destination: SocketAddr, route: &[SocketAddr]) {
        self.silent_addresses.retain(|&other| other != destination);
        self.routes.retain(|&(other, _)| other != destination);
        if !route.is_empty() {
            self.routes.truncate(MAX_CACHED_ROUTE_COUNT - 1);
            self.routes.push_front((destination, route.to_vec()));
        }
    }

    pub fn find_route(&self, destination: SocketAddr) -> Option<&Route> {
        self.routes.iter().find(|&&(other, _)| other == destination).map(|(_, route)| route)
    }

    /// Returns the latest route through several relays to any destination, unless the rate limit is reached. The links across a
    /// partition lead to all peers behind it.
    pub fn take_shared_route(
        &mut self,
        now: Time,
        directory: &Directory,
        destination: SocketAddr,
        late_ack_delay: Duration,
    ) -> Option<Route> {
        let (_, route) = self.routes.iter().find(|(_, route)| route.len() > 1)?;
        let route: Route = route.iter().copied().take_while(|&relay| relay != destination).collect();
        let (interval, burst) = get_probe_interval(directory, late_ack_delay);
        let is_new = !route.is_empty() && self.find_route(destination) != Some(&route);
        (is_new && self.shared_route_budget.try_charge_cost(now, interval, burst)).then_some(route)
    }

    /// Returns the envelope that completes the search in `envelope` over a known route, without a loop.
    pub fn complete_search(&self, envelope: &AddressEnvelope) -> Option<AddressEnvelope> {
        let route = self.find_route(*envelope.next_hops.last()?)?;
        let (previous_hops, next_hops) = (envelope.previous_hops.clone(), [&route[..], &envelope.next_hops].concat());
        let has_loop = route.iter().any(|relay| previous_hops.contains(relay));
        Some(AddressEnvelope { previous_hops, next_hops, is_search: false })
            .filter(|completed| envelope.is_search && !has_loop && completed.count_relays() <= MAX_RELAY_COUNT + 1)
    }

    /// Returns the first relay of a search without a directory. `latest_relay` may have no other link, so half of the searches
    /// start at a random recent source.
    pub fn select_first_hop(&mut self, latest_relay: SocketAddr, destination: SocketAddr) -> Option<SocketAddr> {
        let sources = self.recent_sources.iter().copied().filter(|&source| source != destination);
        let uses_latest = latest_relay != destination && self.random.random();
        if uses_latest { Some(latest_relay) } else { sources.choose(&mut self.random) }
    }

    /// Returns the next peer of the search in `envelope`, unless the rate limit is reached. It may be marked down, which
    /// a partition causes. `known_peers` have recently been reached directly.
    pub fn select_next_hop(
        &mut self,
        now: Time,
        (directory, local): (&Directory, Option<PeerIndex>),
        envelope: &AddressEnvelope,
        known_peers: &[PeerIndex],
        late_ack_delay: Duration,
    ) -> Option<SocketAddr> {
        let (interval, burst) = get_probe_interval(directory, late_ack_delay);
        let budget = &mut self.budgets[usize::from(!envelope.previous_hops.is_empty())];
        budget.try_charge_cost(now, interval, burst).then_some(())?;
        if envelope.previous_hops.is_empty() && self.random.random_bool(CONTROLLER_HOP_PROBABILITY) {
            let controllers = directory.controllers().iter().filter(|&&index| Some(index) != local);
            let records = controllers.filter_map(|&index| directory.get_peer(index));
            let candidates = records.filter(|record| record.is_live() && !envelope.next_hops.contains(&record.address));
            if let Some(record) = candidates.choose(&mut self.random) {
                return Some(record.address);
            }
        }
        let cached_hop = self.find_route(*envelope.next_hops.last()?).map(|route| route[0]);
        if cached_hop.is_some_and(|hop| !envelope.previous_hops.contains(&hop)) && self.random.random() {
            return cached_hop;
        }
        let index_limit = directory.index_limit().max(1);
        let start = self.random.random_range(0..index_limit);
        let scanned = (0..SCAN_LENGTH.min(index_limit)).map(|offset| PeerIndex((start + offset) % index_limit));
        let indexes = known_peers.iter().copied().chain(scanned.filter(|index| !known_peers.contains(index)));
        let (known_hops, other_hops): (Vec<_>, Vec<_>) = (indexes.filter(|&index| Some(index) != local))
            .filter_map(|index| Some((index, directory.get_peer(index)?.address)))
            .filter(|(_, address)| !envelope.previous_hops.contains(address) && !envelope.next_hops.contains(address))
            .partition(|(index, address)| {
                let is_first_relay = self.routes.iter().any(|(_, route)| route[0] == *address);
                is_first_relay || known_peers.contains(index) || self.recent_sources.contains(address)
            });
        let is_known =
            other_hops.is_empty() || (!known_hops.is_empty() && self.random.random_bool(KNOWN_HOP_PROBABILITY));
        if is_known { known_hops } else { other_hops }.choose(&mut self.random).map(|&(_, address)| address)
    }
}

fn add_recent_address(addresses: &mut VecDeque<SocketAddr>, address: SocketAddr) {
    addresses.retain(|&other| other != address);
    addresses.truncate(MAX_RECENT_ADDRESS_COUNT - 1);
    addresses.push_front(address);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn envelope_is_accepted_only_whole_and_with_a_valid_number_of_relays() {
        let secret = ClusterSecret::from_bytes(b"secret");
        let create_hops = |count: usize| vec![SocketAddr::from(([192, 0, 2, 1], 1)); count];
        for (previous_count, next_count) in (0..8).flat_map(|first| (0..8).map(move |second| (first, second))) {
            let (previous_hops, next_hops) = (create_hops(previous_count), create_hops(next_count));
            let envelope = AddressEnvelope { previous_hops, next_hops, is_search: next_count == 1 };
            let datagram = envelope.encode(&secret, b"content");
            let is_valid = (1..=MAX_RELAY_COUNT).contains(&envelope.count_relays());
            assert!(!is_valid || datagram[get_envelope_size(envelope.count_relays())..] == *b"content");
            assert_eq!(AddressEnvelope::decode(&secret, &datagram), is_valid.then_some((envelope, &b"content"[..])));
            assert!((0..datagram.len()).all(|size| AddressEnvelope::decode(&secret, &datagram[..size]).is_none()));
        }
    }
}
