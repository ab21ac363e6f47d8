//! All neighbors, and the timers, transmission order and eviction of their links.

use crate::link::Link;
use crate::neighbor::{Name, Neighbor, Session};
use crate::packet::KeyId;
use crate::receiver::ReassemblyUsage;
use crate::staging::StagingState;
use listcast_wire::{Endpoint, PeerIndex, Time};
use rustc_hash::FxHashMap;
use slab::Slab;
use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

/// An unused link to an admitted neighbor is dropped after this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Above this number of links to admitted neighbors, those with nothing in progress are evicted regardless of age.
const MAX_IDLE_LINKS: usize = 1024;
/// The idle timeout where eviction loses state: for incomplete frames, and for introduced neighbors, which are dropped
/// with their link. By then the neighbor has given up on its segments and every challenge has expired.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(30);
/// At the limit, handshakes with further processes do not complete. A seed needs one for each peer of a fleet that
/// starts at once.
const MAX_INTRODUCED_COUNT: usize = 1 << 18;
/// The limit on the links that one call examines for eviction. An idle seed has only a few calls a second.
const MAX_CHECK_COUNT: usize = 256;
const MAX_ADDRESSES_PER_NEIGHBOR: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NeighborId(u32);

#[derive(Default)]
pub(crate) struct NeighborTable {
    neighbors: Slab<Neighbor>,
    by_index: FxHashMap<PeerIndex, NeighborId>,
    timers: BTreeSet<(Time, NeighborId)>,
    /// May contain neighbors that have lost their link.
    ready_queue: VecDeque<NeighborId>,
    /// Each link with the time of its next eviction check. May contain removed neighbors.
    eviction_checks: VecDeque<(Time, NeighborId)>,
    /// No check is due before this time, unless there are too many links.
    next_check_time: Time,
    link_count: usize,
    by_key_id: FxHashMap<KeyId, NeighborId>,
    by_address: FxHashMap<SocketAddr, KeyId>,
}

impl NeighborTable {
    pub fn neighbor_count(&self) -> usize {
        self.neighbors.len()
    }

    pub fn link_count(&self) -> usize {
        self.link_count
    }

    /// Finds any incarnation at `index`.
    pub fn find_by_index(&self, index: PeerIndex) -> Option<NeighborId> {
        self.by_index.get(&index).copied()
    }

    pub fn find_admitted(&self, endpoint: Endpoint) -> Option<NeighborId> {
        self.find_by_index(endpoint.index).filter(|&id| self[id].session.endpoint() == Some(endpoint))
    }

    pub fn find_introduced(&self, key_id: KeyId) -> Option<NeighborId> {
        self.by_key_id.get(&key_id).copied()
    }

    /// Finds the introduced process at `address`.
    pub fn find_occupant(&self, address: SocketAddr) -> Option<KeyId> {
        self.by_address.get(&address).copied()
    }

    pub fn list_admitted(&self) -> Vec<NeighborId> {
        let admitted = self.neighbors.iter().filter(|(_, neighbor)| neighbor.session.endpoint().is_some());
        admitted.map(|(key, _)| NeighborId(key as u32)).collect()
    }

    pub fn iter_sessions_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.neighbors.iter_mut().map(|(_, neighbor)| &mut neighbor.session)
    }

    pub fn can_insert_introduced(&self) -> bool {
        self.by_key_id.len() < MAX_INTRODUCED_COUNT
    }

    /// Adds a neighbor whose index or exchange key is not in the table.
    pub fn insert_neighbor(&mut self, session: Session) -> NeighborId {
        let id = NeighborId(self.neighbors.vacant_key() as u32);
        let previous = match &session.name {
            Name::Admitted { index, .. } => self.by_index.insert(*index, id),
            Name::Introduced(introduction) => {
                self.by_key_id.insert(KeyId::from_exchange_key(&introduction.exchange_key), id)
            }
        };
        assert!(previous.is_none(), "two sessions with one key would repeat nonces");
        self.neighbors.insert(Neighbor { session, staging: StagingState::default(), link: None, next_sequence: 0 });
        id
    }

    /// Removes a neighbor that has no staged or queued frames.
    pub fn remove_neighbor(&mut self, id: NeighborId, usage: &mut ReassemblyUsage) {
        self.close_link(id, usage);
        match self.neighbors.remove(id.0 as usize).session.name {
            Name::Admitted { index, .. } => _ = self.by_index.remove(&index),
            Name::Introduced(introduction) => {
                let key_id = KeyId::from_exchange_key(&introduction.exchange_key);
                self.by_key_id.remove(&key_id);
                introduction.known_addresses.iter().for_each(|&address| self.release_address(address, key_id));
                // A fleet's start leaves the leader's tables at about 10 MB.
                if self.by_key_id.len() >= MAX_IDLE_LINKS && self.by_key_id.len().is_power_of_two() {
                    self.by_address.shrink_to(2 * self.by_address.len());
                    self.by_key_id.shrink_to(2 * self.by_key_id.len());
                    self.eviction_checks.shrink_to(2 * self.eviction_checks.len());
                }
            }
        }
    }

    /// Records that `address` leads to the introduced neighbor `id`.
    pub fn assign_address(&mut self, address: SocketAddr, id: NeighborId) {
        let Some(introduction) = self[id].session.introduction_mut() else { return };
        let key_id = KeyId::from_exchange_key(&introduction.exchange_key);
        introduction.address = address;
        introduction.known_addresses.retain(|&other| other != address);
        introduction.known_addresses.push(address);
        if introduction.known_addresses.len() > MAX_ADDRESSES_PER_NEIGHBOR {
            let oldest = introduction.known_addresses.remove(0);
            self.release_address(oldest, key_id);
        }
        self.by_address.insert(address, key_id);
    }

    fn release_address(&mut self, address: SocketAddr, key_id: KeyId) {
        if self.find_occupant(address) == Some(key_id) {
            self.by_address.remove(&address);
        }
    }

    /// Returns the link to `id`, which is created if needed, and marks it as used.
    pub fn open_link(&mut self, now: Time, id: NeighborId) -> &mut Link {
        let Neighbor { session, link, next_sequence, .. } = &mut self.neighbors[id.0 as usize];
        let link = link.get_or_insert_with(|| {
            self.link_count += 1;
            self.eviction_checks.push_back((now + IDLE_TIMEOUT, id));
            // Every earlier segment has used a packet number, so this sequence is above theirs.
            Box::new(Link::new(now, session.next_packet_number, *next_sequence))
        });
        link.last_used_at = now;
        link
    }

    fn close_link(&mut self, id: NeighborId, usage: &mut ReassemblyUsage) {
        let Some(mut link) = self[id].link.take() else { return };
        assert!(link.sender.is_idle(), "the queued bytes of a closed link would stay charged");
        self.link_count -= 1;
        self[id].next_sequence = link.receiver.next_sequence();
        link.receiver.discard_through(u64::MAX, usage);
        if let Some(deadline) = link.deadline {
            self.timers.remove(&(deadline, id));
        }
    }

    /// Updates the timer and the ready queue. Must follow every change to a link.
    pub fn reschedule_link(&mut self, now: Time, id: NeighborId) {
        let Some(link) = &mut self.neighbors[id.0 as usize].link else { return };
        let deadline = link.get_deadline(now);
        if deadline != link.deadline {
            if let Some(previous) = std::mem::replace(&mut link.deadline, deadline) {
                self.timers.remove(&(previous, id));
            }
            self.timers.extend(deadline.map(|deadline| (deadline, id)));
        }
        if !link.is_in_ready_queue && link.has_packet(now) {
            link.is_in_ready_queue = true;
            self.ready_queue.push_back(id);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        // An emptied set keeps its root node, which would be a cache miss.
        if self.timers.is_empty() { None } else { self.timers.first().map(|&(deadline, _)| deadline) }
    }

    pub fn pop_expired(&mut self, now: Time) -> Option<NeighborId> {
        self.deadline().filter(|&deadline| deadline <= now)?;
        let (_, id) = self.timers.pop_first()?;
        self[id].link.as_mut()?.deadline = None;
        Some(id)
    }

    /// Returns the next neighbor whose link has a packet to send, in round-robin order.
    pub fn pop_ready(&mut self, now: Time) -> Option<NeighborId> {
        loop {
            let id = self.ready_queue.pop_front()?;
            if let Some(link) = self.neighbors.get_mut(id.0 as usize).and_then(|neighbor| neighbor.link.as_mut()) {
                link.is_in_ready_queue = false;
                if link.has_packet(now) {
                    return Some(id);
                }
            }
        }
    }

    /// Examines the links that are due for eviction. It runs with other work, so that eviction needs no wake-up.
    #[inline]
    pub fn evict_idle_links(&mut self, now: Time, usage: &mut ReassemblyUsage) {
        if now >= self.next_check_time || self.link_count > MAX_IDLE_LINKS {
            self.run_eviction_checks(now, usage);
            self.next_check_time = self.eviction_checks.front().map_or(now + IDLE_TIMEOUT, |&(time, _)| time);
        }
    }

    fn run_eviction_checks(&mut self, now: Time, usage: &mut ReassemblyUsage) {
        for check_count in 0..MAX_CHECK_COUNT {
            // A call adds at most one link, so two early checks are enough to return below the limit.
            let is_over_limit = check_count < 2 && self.link_count > MAX_IDLE_LINKS + self.by_key_id.len();
            let Some((_, id)) = self.eviction_checks.pop_front_if(|(time, _)| is_over_limit || *time <= now) else {
                return;
            };
            let Some(Neighbor { session, staging, link: Some(link), .. }) = self.neighbors.get(id.0 as usize) else {
                continue;
            };
            let is_introduced = session.endpoint().is_none();
            let timeout = match (is_introduced || link.receiver.has_buffered_data(), is_over_limit) {
                (true, _) => EXPIRY_TIMEOUT,
                (false, true) => Duration::ZERO,
                (false, false) => IDLE_TIMEOUT,
            };
            let is_idle = link.sender.is_idle() && link.receiver.ack_deadline().is_none() && !staging.has_frames();
            if !is_idle || now - link.last_used_at < timeout {
                self.eviction_checks.push_back((now + IDLE_TIMEOUT, id));
            } else if is_introduced {
                self.remove_neighbor(id, usage);
            } else {
                self.close_link(id, usage);
            }
        }
    }
}

impl Index<NeighborId> for NeighborTable {
    type Output = Neighbor;

    fn index(&self, id: NeighborId) -> &Neighbor {
        &self.neighbors[id.0 as usize]
    }
}

impl IndexMut<NeighborId> for NeighborTable {
    fn index_mut(&mut self, id: NeighborId) -> &mut Neighbor {
        &mut self.neighbors[id.0 as usize]
    }
}
