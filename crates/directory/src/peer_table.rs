//! Compact storage of peer records, by index and by peer ID.

mod rows;

pub(crate) use rows::Row;

use crate::chunked_array::ChunkedArray;
use crate::{Change, HostId, Location, PeerRecord, PeerState, Release, SiteId};
use listcast_wire::{DirectoryVersion, Endpoint, PeerId, PeerIndex};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

/// The highest version, and so the highest incarnation, that fits a record: 557 years at 1,000 deltas a second.
pub(crate) const MAX_VERSION: DirectoryVersion = (1 << 44) - 1;

/// The frequently read fields. The default value is a vacant index.
#[derive(Clone, Copy, Default, PartialEq)]
#[repr(C, packed(4))]
struct HotFields {
    /// From the lowest bit: 2 bits of state, `is_storage`, `is_ipv6`, 16 bits of site and 44 bits of incarnation.
    bits: u64,
    host: u32,
}

const STATE_MASK: u64 = 0b11;
const STORAGE_FLAG: u64 = 1 << 2;
const IPV6_FLAG: u64 = 1 << 3;
const SITE_SHIFT: u32 = 4;
const INCARNATION_SHIFT: u32 = 20;

impl HotFields {
    fn from_record(record: &PeerRecord) -> Self {
        let bits = encode_state(record.state)
            | if record.is_storage { STORAGE_FLAG } else { 0 }
            | if record.address.is_ipv6() { IPV6_FLAG } else { 0 }
            | u64::from(record.site.0) << SITE_SHIFT
            | record.incarnation << INCARNATION_SHIFT;
        Self { bits, host: record.host.0 }
    }

    #[inline]
    fn get_state(self) -> Option<PeerState> {
        [None, Some(PeerState::Down), Some(PeerState::Up), Some(PeerState::Draining)][(self.bits & STATE_MASK) as usize]
    }

    #[inline]
    fn is_live(self) -> bool {
        self.bits & STATE_MASK >= encode_state(PeerState::Up)
    }

    #[inline]
    fn get_location(self, index: PeerIndex) -> Location {
        let endpoint = Endpoint { index, incarnation: self.bits >> INCARNATION_SHIFT };
        Location { endpoint, site: SiteId((self.bits >> SITE_SHIFT) as u16), host: HostId(self.host) }
    }
}

fn encode_state(state: PeerState) -> u64 {
    match state {
        PeerState::Down => 1,
        PeerState::Up => 2,
        PeerState::Draining => 3,
    }
}

/// The fields that only the transport reads.
#[derive(Clone, Copy, Default, PartialEq)]
struct ContactFields {
    exchange_key: [u8; 32],
    /// An IPv4 address, or the last four bytes of an IPv6 address.
    address_suffix: [u8; 4],
    port: u16,
}

/// A slot of the ID table holds `index + 1` below this bit and 8 bits of the ID's hash above it. Zero is empty.
const TAG_SHIFT: u32 = 24;

/// The number of consecutive indexes that share a count of live peers.
const BLOCK_LENGTH: u32 = 256;

/// Peer records in parallel arrays (71 bytes a peer, 12 more with IPv6 and 8 more after a restart), and a linear-probing
/// table from ID to index.
#[derive(Clone, Default)]
pub(crate) struct PeerTable {
    hot_fields: ChunkedArray<HotFields>,
    peer_ids: ChunkedArray<PeerId>,
    contact_fields: ChunkedArray<ContactFields>,
    ipv6_prefixes: ChunkedArray<[u8; 12]>,
    /// The incarnation with which a peer entered the table, or 0 if that is its current one.
    first_incarnations: ChunkedArray<DirectoryVersion>,
    releases: ChunkedArray<Release>,
    /// By block. After a fleet has stopped, a search for a live peer would otherwise read the whole table.
    live_counts: ChunkedArray<u16>,
    slots: ChunkedArray<u32>,
    /// Zero or a power of two, at least 4/3 of `peer_count`.
    slot_count: usize,
    pub(crate) peer_count: usize,
    pub(crate) live_peer_count: usize,
    pub(crate) index_limit: u32,
}

impl PeerTable {
    #[inline]
    pub(crate) fn get_state(&self, index: PeerIndex) -> Option<PeerState> {
        self.hot_fields.get(index.0 as usize).get_state()
    }

    #[inline]
    pub(crate) fn get_live_location(&self, index: PeerIndex) -> Option<Location> {
        let hot_fields = self.hot_fields.get(index.0 as usize);
        hot_fields.is_live().then(|| hot_fields.get_location(index))
    }

    #[inline]
    pub(crate) fn get_record(&self, index: PeerIndex) -> Option<PeerRecord> {
        let position = index.0 as usize;
        let hot_fields = self.hot_fields.get(position);
        let state = hot_fields.get_state()?;
        let Location { endpoint, site, host } = hot_fields.get_location(index);
        let ContactFields { exchange_key, address_suffix, port } = self.contact_fields.get(position);
        let ip_address = if hot_fields.bits & IPV6_FLAG == 0 {
            IpAddr::from(address_suffix)
        } else {
            let mut octets = [0; 16];
            octets[..12].copy_from_slice(&self.ipv6_prefixes.get(position));
            octets[12..].copy_from_slice(&address_suffix);
            IpAddr::from(octets)
        };
        Some(PeerRecord {
            peer_id: self.peer_ids.get(position),
            incarnation: endpoint.incarnation,
            address: SocketAddr::new(ip_address, port),
            site,
            host,
            exchange_key,
            is_storage: hot_fields.bits & STORAGE_FLAG != 0,
            state,
        })
    }

    #[inline]
    pub(crate) fn find_index(&self, peer_id: &PeerId) -> Option<PeerIndex> {
        self.find_slot(peer_id).map(|(_, index)| index)
    }

    /// Returns an incarnation since which the peer at `index` has been in the table, which is 0 if `index` is vacant.
    pub(crate) fn get_first_incarnation(&self, index: PeerIndex) -> DirectoryVersion {
        match self.first_incarnations.get(index.0 as usize) {
            0 => self.hot_fields.get(index.0 as usize).get_location(index).endpoint.incarnation,
            incarnation => incarnation,
        }
    }

    pub(crate) fn set_first_incarnation(&mut self, index: PeerIndex, incarnation: DirectoryVersion) {
        self.first_incarnations.set(index.0 as usize, incarnation);
    }

    pub(crate) fn get_release(&self, index: PeerIndex) -> Release {
        self.releases.get(index.0 as usize)
    }

    /// Does nothing if `index` is vacant.
    pub(crate) fn set_release(&mut self, index: PeerIndex, release: Release) {
        if self.get_state(index).is_some() {
            self.releases.set(index.0 as usize, release);
        }
    }

    pub(crate) fn iter_live_locations(
        &self,
        Range { start, end }: Range<u32>,
    ) -> impl DoubleEndedIterator<Item = Location> + Clone {
        let blocks = (start / BLOCK_LENGTH..end.div_ceil(BLOCK_LENGTH))
            .filter(|&block| self.live_counts.get(block as usize) > 0);
        let indexes =
            blocks.flat_map(move |block| start.max(block * BLOCK_LENGTH)..end.min((block + 1) * BLOCK_LENGTH));
        indexes.filter_map(|index| self.get_live_location(PeerIndex(index)))
    }

    /// Returns the live peer that follows `rank` others in index order.
    pub(crate) fn find_live_location(&self, mut rank: usize) -> Option<Location> {
        let start = (0..self.index_limit).step_by(BLOCK_LENGTH as usize).find(|start| {
            let live_count = self.live_counts.get((start / BLOCK_LENGTH) as usize);
            rank.checked_sub(live_count.into()).map(|remainder| rank = remainder).is_none()
        })?;
        self.iter_live_locations(start..self.index_limit).nth(rank)
    }

    /// Loads the cache lines that `changes` will modify.
    pub(crate) fn prefetch_changes<'a>(&self, changes: impl Iterator<Item = &'a Change>) {
        let (mut states, mut contacts, mut identities) = (Vec::new(), Vec::new(), Vec::new());
        for change in changes {
            let (index, has_new_contact) = match *change {
                Change::Admit { index, peer_id, .. } => {
                    identities.push((index.0 as usize, Some(peer_id)));
                    (index, true)
                }
                Change::Remove { index } => {
                    identities.push((index.0 as usize, None));
                    (index, false)
                }
                Change::Restart { index, .. } => (index, true),
                Change::SetState { index, .. } => (index, false),
                _ => continue,
            };
            states.push(index.0 as usize);
            contacts.extend(has_new_contact.then_some(index.0 as usize));
        }
        self.hot_fields.prefetch_elements(states.into_iter());
        self.contact_fields.prefetch_elements(contacts.into_iter());
        self.peer_ids.prefetch_elements(identities.iter().map(|&(position, _)| position));
        let peer_ids = identities.into_iter().map(|(position, id)| id.unwrap_or_else(|| self.peer_ids.get(position)));
        self.slots.prefetch_elements(peer_ids.map(|peer_id| self.hash_peer_id(&peer_id).0));
    }

    /// Stores `record` at `index`, and removes both the previous occupant and any other record of the same peer.
    pub(crate) fn insert_record(&mut self, index: PeerIndex, record: &PeerRecord) {
        let position = index.0 as usize;
        let previous_index = self.find_index(&record.peer_id);
        if previous_index != Some(index) {
            previous_index.into_iter().chain([index]).for_each(|index| self.remove_record(index));
            self.reserve_slots(self.peer_count + 1);
            self.peer_ids.set(position, record.peer_id);
            self.insert_slot(index);
            self.peer_count += 1;
            self.index_limit = self.index_limit.max(index.0 + 1);
        }
        self.first_incarnations.set(position, self.get_first_incarnation(index));
        let mut contact = ContactFields { exchange_key: record.exchange_key, ..Default::default() };
        contact.port = record.address.port();
        match record.address.ip() {
            IpAddr::V4(address) => contact.address_suffix = address.octets(),
            IpAddr::V6(address) => {
                let [prefix @ .., _, _, _, _] = address.octets();
                contact.address_suffix = (address.to_bits() as u32).to_be_bytes();
                self.ipv6_prefixes.set(position, prefix);
            }
        }
        self.contact_fields.set(position, contact);
        self.set_hot_fields(index, HotFields::from_record(record));
    }

    /// Replaces the process of the peer at `index`, without the cache misses of the ID table. Does nothing if it is vacant.
    pub(crate) fn restart_peer(&mut self, index: PeerIndex, incarnation: DirectoryVersion, exchange_key: [u8; 32]) {
        let (position, hot_fields) = (index.0 as usize, self.hot_fields.get(index.0 as usize));
        if hot_fields.get_state().is_some() {
            self.first_incarnations.set(position, self.get_first_incarnation(index));
            let kept_bits = hot_fields.bits & ((1 << INCARNATION_SHIFT) - 1) & !STATE_MASK;
            let bits = kept_bits | encode_state(PeerState::Up) | incarnation << INCARNATION_SHIFT;
            self.contact_fields.set(position, ContactFields { exchange_key, ..self.contact_fields.get(position) });
            self.set_hot_fields(index, HotFields { bits, ..hot_fields });
        }
    }

    /// Does nothing if `index` is vacant.
    pub(crate) fn set_state(&mut self, index: PeerIndex, state: PeerState) {
        let hot_fields = self.hot_fields.get(index.0 as usize);
        if hot_fields.get_state().is_some() {
            let bits = hot_fields.bits & !STATE_MASK | encode_state(state);
            self.set_hot_fields(index, HotFields { bits, ..hot_fields });
        }
    }

    /// Does nothing if `index` is vacant.
    pub(crate) fn remove_record(&mut self, index: PeerIndex) {
        let slot = self.get_state(index).and_then(|_| self.find_slot(&self.peer_ids.get(index.0 as usize)));
        if let Some((slot_position, _)) = slot {
            self.remove_slot(slot_position);
            self.set_hot_fields(index, HotFields::default());
            self.first_incarnations.set(index.0 as usize, 0);
            self.releases.set(index.0 as usize, Release::default());
            self.peer_count -= 1;
        }
    }

    /// Grows the ID table so that it holds `peer_count` peers.
    pub(crate) fn reserve_slots(&mut self, peer_count: usize) {
        if peer_count * 4 <= self.slot_count * 3 {
            return;
        }
        self.slot_count = (peer_count * 4).div_ceil(3).next_power_of_two();
        self.slots = ChunkedArray::default();
        for index in (0..self.index_limit).map(PeerIndex) {
            if self.get_state(index).is_some() {
                self.insert_slot(index);
            }
        }
    }

    pub(crate) fn get_heap_bytes(&self) -> usize {
        self.hot_fields.get_heap_bytes()
            + self.peer_ids.get_heap_bytes()
            + self.contact_fields.get_heap_bytes()
            + self.ipv6_prefixes.get_heap_bytes()
            + self.first_incarnations.get_heap_bytes()
            + self.releases.get_heap_bytes()
            + self.live_counts.get_heap_bytes()
            + self.slots.get_heap_bytes()
    }

    fn set_hot_fields(&mut self, index: PeerIndex, hot_fields: HotFields) {
        let (was_live, is_live) = (self.hot_fields.get(index.0 as usize).is_live(), hot_fields.is_live());
        self.live_peer_count = self.live_peer_count + usize::from(is_live) - usize::from(was_live);
        let block = (index.0 / BLOCK_LENGTH) as usize;
        self.live_counts.set(block, self.live_counts.get(block) + u16::from(is_live) - u16::from(was_live));
        self.hot_fields.set(index.0 as usize, hot_fields);
    }

    /// Returns the first slot position to probe for `peer_id`, and its tag.
    #[inline]
    fn hash_peer_id(&self, peer_id: &PeerId) -> (usize, u32) {
        let hash = xxhash_rust::xxh3::xxh3_64(&peer_id.0);
        (self.wrap_position(hash as usize), (hash >> 56) as u32)
    }

    #[inline]
    fn wrap_position(&self, slot_position: usize) -> usize {
        slot_position & self.slot_count.saturating_sub(1)
    }

    #[inline]
    fn find_slot(&self, peer_id: &PeerId) -> Option<(usize, PeerIndex)> {
        let (mut slot_position, tag) = self.hash_peer_id(peer_id);
        loop {
            let slot = self.slots.get(slot_position);
            let index = decode_slot(slot)?;
            if slot >> TAG_SHIFT == tag && self.peer_ids.get(index.0 as usize) == *peer_id {
                return Some((slot_position, index));
            }
            slot_position = self.wrap_position(slot_position + 1);
        }
    }

    fn insert_slot(&mut self, index: PeerIndex) {
        let (mut slot_position, tag) = self.hash_peer_id(&self.peer_ids.get(index.0 as usize));
        while self.slots.get(slot_position) != 0 {
            slot_position = self.wrap_position(slot_position + 1);
        }
        self.slots.set(slot_position, tag << TAG_SHIFT | (index.0 + 1));
    }

    /// Deletes by shifting later slots back, so churn leaves no tombstones.
    fn remove_slot(&mut self, mut empty_position: usize) {
        let mut slot_position = self.wrap_position(empty_position + 1);
        while let Some(index) = decode_slot(self.slots.get(slot_position)) {
            let (home_position, _) = self.hash_peer_id(&self.peer_ids.get(index.0 as usize));
            let probe_distance = self.wrap_position(slot_position.wrapping_sub(home_position));
            if probe_distance >= self.wrap_position(slot_position.wrapping_sub(empty_position)) {
                self.slots.set(empty_position, self.slots.get(slot_position));
                empty_position = slot_position;
            }
            slot_position = self.wrap_position(slot_position + 1);
        }
        self.slots.set(empty_position, 0);
    }
}

#[inline]
fn decode_slot(slot: u32) -> Option<PeerIndex> {
    (slot & ((1 << TAG_SHIFT) - 1)).checked_sub(1).map(PeerIndex)
}
