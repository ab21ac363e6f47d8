//! Finds the recipients that were moved to rows. Each leaves 8 bytes in memory, so no read looks for one that is absent.

use super::entry::MAX_COUNTER;
use super::generations::MAX_GENERATION_COUNT;
use super::group::Recipient;
use super::sorted_set::{Keyed, SortedSet};
use listcast_directory::ShardId;
use listcast_group::{GroupName, Sequence};
use listcast_wire::PeerId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const PEER_BITS: u32 = 30;
const GROUP_BITS: u32 = 28;
const GENERATION_BITS: u32 = u64::BITS - PEER_BITS - GROUP_BITS;
/// Stands for the generation of a current member, which is never dropped.
pub(super) const MEMBER_GENERATION: u8 = MAX_GENERATION_COUNT;

const _: () = assert!(GROUP_BITS >= ShardId::MAX_DEPTH && MEMBER_GENERATION < 1 << GENERATION_BITS);

/// The value of an archived recipient's row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ArchivedRecipient {
    pub group: GroupName,
    pub recipient: Recipient,
    /// Those of its group, which may leave memory.
    pub last_sequence: Sequence,
    pub purged_through: Sequence,
    /// The ID of the hold that retains its messages, or 0.
    pub hold_id: u64,
}

impl ArchivedRecipient {
    pub fn is_valid(&self) -> bool {
        self.last_sequence < MAX_COUNTER && self.recipient.is_valid()
    }
}

/// Names the row of an archived recipient: a hash of the peer, and then the first bits of the group's hash. A recipient
/// whose locator is taken stays in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Locator(pub(super) u64);

fn hash_peer(peer: PeerId) -> u32 {
    (xxh3_64(&peer.0) >> (u64::BITS - PEER_BITS)) as u32
}

impl Locator {
    pub fn new(name: &GroupName, peer: PeerId) -> Self {
        Self::from_hashes(name.get_hash(), hash_peer(peer))
    }

    pub fn from_hashes(group_hash: u64, peer_hash: u32) -> Self {
        Self(u64::from(peer_hash % (1 << PEER_BITS)) << GROUP_BITS | group_hash >> (u64::BITS - GROUP_BITS))
    }

    /// Returns a hash that is always in the group's shard.
    pub fn get_group_hash(self) -> u64 {
        self.0 << (u64::BITS - GROUP_BITS)
    }

    pub fn get_peer_hash(self) -> u32 {
        (self.0 >> GROUP_BITS) as u32
    }
}

/// A locator, and the number of the generation with which its row is dropped.
#[derive(Clone, Copy)]
struct Slot(u64);

impl Slot {
    fn get_generation(self) -> u8 {
        (self.0 % (1 << GENERATION_BITS)) as u8
    }
}

impl Keyed for Slot {
    type Key = Locator;

    fn get_key(&self) -> Locator {
        Locator(self.0 >> GENERATION_BITS)
    }
}

#[derive(Default)]
pub(crate) struct Archive(SortedSet<Slot>);

impl Archive {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn contains(&self, locator: Locator) -> bool {
        self.0.get(locator).is_some()
    }

    pub fn iter_locators(&self) -> impl Iterator<Item = Locator> {
        self.0.iter().map(Slot::get_key)
    }

    pub(super) fn iter_locators_from(&self, first: Locator) -> impl Iterator<Item = Locator> {
        self.0.iter_from(first).map(Slot::get_key)
    }

    /// Returns the locators of `peer`, and of the few peers with the same hash.
    pub fn iter_peer_locators(&self, peer: PeerId) -> impl Iterator<Item = Locator> {
        let peer_hash = hash_peer(peer);
        let locators = self.0.iter_from(Locator::from_hashes(0, peer_hash)).map(Slot::get_key);
        locators.take_while(move |locator| locator.get_peer_hash() == peer_hash)
    }

    /// Returns the locators of the members of `name`, or of all its recipients, and of the few groups with the same
    /// hash. It scans the archive, at about a nanosecond per locator.
    pub fn list_group_locators(&self, name: &GroupName, has_former_members: bool) -> Vec<Locator> {
        let group_hash = Locator::from_hashes(name.get_hash(), 0).get_group_hash();
        let slots = self.0.iter().filter(|slot| slot.get_key().get_group_hash() == group_hash);
        slots
            .filter(|slot| has_former_members || slot.get_generation() == MEMBER_GENERATION)
            .map(Slot::get_key)
            .collect()
    }

    pub(super) fn get_generation(&self, locator: Locator) -> Option<u8> {
        self.0.get(locator).map(|slot| slot.get_generation())
    }

    pub(super) fn insert(&mut self, locator: Locator, generation: u8) {
        self.0.insert(Slot(locator.0 << GENERATION_BITS | u64::from(generation.min(MEMBER_GENERATION))));
    }

    pub(super) fn remove(&mut self, locator: Locator) -> bool {
        self.0.remove(locator).is_some()
    }

    /// Removes and returns the locators whose generation number has its bit in `generation_mask`.
    pub(super) fn extract_generations(&mut self, generation_mask: u64) -> Self {
        Self(self.0.extract_if(|slot| generation_mask >> slot.get_generation() & 1 == 1))
    }

    pub(super) fn extract_shard(&mut self, shard: ShardId) -> Self {
        Self(self.0.extract_if(|slot| shard.contains_hash(slot.get_key().get_group_hash())))
    }
}
