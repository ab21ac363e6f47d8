//! All links, with their indexes, timers, transmission order and eviction.

use crate::link::{Link, Neighbor};
use crate::packet::KeyId;
use crate::receiver::ReassemblyUsage;
use crate::replay::{HighWaterMark, MarkTable};
use listcast_wire::{Endpoint, PeerIndex, Time};
use rustc_hash::FxHashMap;
use slab::Slab;
use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

/// An unused link to an admitted neighbor shrinks to its high-water mark after this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Above this number of links to admitted neighbors, those with nothing in progress are evicted regardless of age.
const MAX_IDLE_LINKS: usize = 1024;
/// The idle timeout where eviction loses state: for incomplete frames, and for introduced neighbors, which leave no
/// mark. By then the neighbor has given up on its segments and every challenge has expired.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(30);
/// At the limit, handshakes with further processes do not complete. A seed needs one for each peer of a fleet that
/// starts at once.
const MAX_INTRODUCED_LINKS: usize = 1 << 18;
/// An introduced link takes about 1.7 kB, and a seed has one for each recent joiner, so they are evicted promptly.
const INTRODUCED_CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// The limit on the introduced links that one call examines. An idle seed has only a few calls a second.
const MAX_INTRODUCED_CHECK_COUNT: usize = 256;
const MAX_ADDRESSES_PER_LINK: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkId(usize);

struct Entry {
    link: Box<Link>,
    /// The link's key in `timers`.
    deadline: Option<Time>,
    is_in_ready_queue: bool,
    /// The addresses that lead, or once led, to an introduced neighbor.
    addresses: Vec<SocketAddr>,
}

#[derive(Default)]
pub(crate) struct LinkTable {
    entries: Slab<Entry>,
    by_index: FxHashMap<PeerIndex, LinkId>,
    by_key_id: FxHashMap<KeyId, LinkId>,
    by_address: FxHashMap<SocketAddr, KeyId>,
    marks: MarkTable,
    timers: BTreeSet<(Time, LinkId)>,
    /// May contain evicted links.
    ready_queue: VecDeque<LinkId>,
    /// Each link is in one of these queues exactly once, with the time of its next eviction check.
    admitted_checks: VecDeque<(Time, LinkId)>,
    introduced_checks: VecDeque<(Time, LinkId)>,
}

impl LinkTable {
    pub fn link_count(&self) -> usize {
        self.entries.len()
    }

    /// Finds the link to any incarnation at `index`.
    pub fn find_by_index(&self, index: PeerIndex) -> Option<LinkId> {
        self.by_index.get(&index).copied()
    }

    pub fn find_admitted(&self, endpoint: Endpoint) -> Option<LinkId> {
        self.find_by_index(endpoint.index).filter(|&id| self[id].endpoint() == Some(endpoint))
    }

    pub fn find_introduced(&self, key_id: KeyId) -> Option<LinkId> {
        self.by_key_id.get(&key_id).copied()
    }

    /// Finds the introduced process at `address`.
    pub fn find_occupant(&self, address: SocketAddr) -> Option<KeyId> {
        self.by_address.get(&address).copied()
    }

    pub fn list_admitted(&self) -> Vec<LinkId> {
        self.admitted_checks.iter().map(|&(_, id)| id).collect()
    }

    pub fn iter_introduced(&self) -> impl Iterator<Item = KeyId> {
        self.by_key_id.keys().copied()
    }

    pub fn get_mark(&self, endpoint: Endpoint) -> HighWaterMark {
        self.marks.get_mark(endpoint).unwrap_or_default()
    }

    /// Adds a link to the peer `index`. A link to an earlier incarnation is replaced, and must hold no data.
    pub fn insert_admitted(&mut self, now: Time, index: PeerIndex, link: Link) -> LinkId {
        if let Some(id) = self.find_by_index(index) {
            self[id] = link;
            return id;
        }
        let id = self.insert_entry(link);
        self.by_index.insert(index, id);
        self.admitted_checks.push_back((now + IDLE_TIMEOUT, id));
        id
    }

    pub fn can_insert_introduced(&self) -> bool {
        self.by_key_id.len() < MAX_INTRODUCED_LINKS
    }

    pub fn insert_introduced(&mut self, now: Time, key_id: KeyId, link: Link) -> LinkId {
        let id = self.insert_entry(link);
        self.by_key_id.insert(key_id, id);
        self.introduced_checks.push_back((now + INTRODUCED_CHECK_INTERVAL, id));
        id
    }

    fn insert_entry(&mut self, link: Link) -> LinkId {
        let entry = Entry { link: Box::new(link), deadline: None, is_in_ready_queue: false, addresses: Vec::new() };
        LinkId(self.entries.insert(entry))
    }

    /// Records that `address` leads to the introduced link `id`, whose neighbor is `key_id`.
    pub fn assign_address(&mut self, address: SocketAddr, key_id: KeyId, id: LinkId) {
        self.by_address.insert(address, key_id);
        let entry = &mut self.entries[id.0];
        entry.link.address = address;
        entry.addresses.retain(|&other| other != address);
        entry.addresses.push(address);
        if entry.addresses.len() > MAX_ADDRESSES_PER_LINK {
            let oldest = entry.addresses.remove(0);
            self.release_address(oldest, key_id);
        }
    }

    fn release_address(&mut self, address: SocketAddr, key_id: KeyId) {
        if self.find_occupant(address) == Some(key_id) {
            self.by_address.remove(&address);
        }
    }

    /// Updates the timer and the ready queue. Must follow every change to a link.
    pub fn reschedule_link(&mut self, now: Time, id: LinkId) {
        let entry = &mut self.entries[id.0];
        let deadline = entry.link.get_deadline(now);
        if deadline != entry.deadline {
            if let Some(previous) = std::mem::replace(&mut entry.deadline, deadline) {
                self.timers.remove(&(previous, id));
            }
            self.timers.extend(deadline.map(|deadline| (deadline, id)));
        }
        if !entry.is_in_ready_queue && entry.link.has_packet(now) {
            entry.is_in_ready_queue = true;
            self.ready_queue.push_back(id);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timers.first().map(|&(deadline, _)| deadline)
    }

    pub fn pop_expired(&mut self, now: Time) -> Option<LinkId> {
        self.deadline().filter(|&deadline| deadline <= now)?;
        let (_, id) = self.timers.pop_first()?;
        self.entries[id.0].deadline = None;
        Some(id)
    }

    /// Returns the next link that has a packet to send, in round-robin order.
    pub fn pop_ready(&mut self, now: Time) -> Option<LinkId> {
        loop {
            let id = self.ready_queue.pop_front()?;
            if let Some(entry) = self.entries.get_mut(id.0) {
                entry.is_in_ready_queue = false;
                if entry.link.has_packet(now) {
                    return Some(id);
                }
            }
        }
    }

    /// Examines a few links for eviction. It runs with other work, so that eviction needs no wake-up.
    pub fn evict_idle_links(&mut self, now: Time, usage: &mut ReassemblyUsage) {
        for _ in 0..2 {
            let is_over_limit = self.admitted_checks.len() > MAX_IDLE_LINKS;
            if let Some((_, id)) = self.admitted_checks.pop_front_if(|(time, _)| is_over_limit || *time <= now) {
                let timeout = match (self[id].receiver.has_buffered_data(), is_over_limit) {
                    (true, _) => EXPIRY_TIMEOUT,
                    (false, true) => Duration::ZERO,
                    (false, false) => IDLE_TIMEOUT,
                };
                if !self.evict_if_idle(now, id, timeout, usage) {
                    self.admitted_checks.push_back((now + IDLE_TIMEOUT, id));
                }
            }
        }
        for _ in 0..MAX_INTRODUCED_CHECK_COUNT {
            let Some((_, id)) = self.introduced_checks.pop_front_if(|(time, _)| *time <= now) else { return };
            if !self.evict_if_idle(now, id, EXPIRY_TIMEOUT, usage) {
                self.introduced_checks.push_back((now + INTRODUCED_CHECK_INTERVAL, id));
            }
        }
    }

    fn evict_if_idle(&mut self, now: Time, id: LinkId, timeout: Duration, usage: &mut ReassemblyUsage) -> bool {
        let link = &self[id];
        let is_idle =
            now - link.last_used_at >= timeout && link.sender.is_idle() && link.receiver.ack_deadline().is_none();
        if is_idle {
            self.remove_link(id, usage);
        }
        is_idle
    }

    /// Removes the links to admitted neighbors and their marks. Their senders must be idle.
    pub fn clear_admitted(&mut self, usage: &mut ReassemblyUsage) {
        while let Some((_, id)) = self.admitted_checks.pop_front() {
            self.remove_link(id, usage);
        }
        self.marks = MarkTable::default();
    }

    fn remove_link(&mut self, id: LinkId, usage: &mut ReassemblyUsage) {
        let Entry { mut link, deadline, addresses, .. } = self.entries.remove(id.0);
        link.receiver.discard_through(u64::MAX, usage);
        if let Some(deadline) = deadline {
            self.timers.remove(&(deadline, id));
        }
        match link.neighbor {
            Neighbor::Admitted { endpoint, .. } => {
                self.by_index.remove(&endpoint.index);
                if link.last_heard_at.is_some() {
                    self.marks.store_mark(endpoint, link.high_water_mark());
                }
            }
            Neighbor::Introduced { exchange_key, .. } => {
                let key_id = KeyId::from_exchange_key(&exchange_key);
                self.by_key_id.remove(&key_id);
                addresses.into_iter().for_each(|address| self.release_address(address, key_id));
            }
        }
    }
}

impl Index<LinkId> for LinkTable {
    type Output = Link;

    fn index(&self, id: LinkId) -> &Link {
        &self.entries[id.0].link
    }
}

impl IndexMut<LinkId> for LinkTable {
    fn index_mut(&mut self, id: LinkId) -> &mut Link {
        &mut self.entries[id.0].link
    }
}
