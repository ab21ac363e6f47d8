//! Finds the recipients that were moved to rows. Each leaves 8 bytes in memory, so no read looks for one that is absent.

use super::entry::{ClockMillis, MAX_COUNTER};
use super::generations::MAX_GENERATION_COUNT;
use super::group::Recipient;
use super::hash_ordered_map::{HashPrefix, get_hash_prefix};
use super::page_records::PageRecords;
use super::sorted_set::{Keyed, SortedSet};
use bytes::Bytes;
use itertools::Itertools;
use listcast_directory::ShardId;
use listcast_group::{GroupName, Sequence};
use listcast_wire::{PeerId, as_positional};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

const ADDRESS_BITS: u32 = 34;
const MEMBER_FLAG: u64 = 1 << ADDRESS_BITS;
const PEER_SHIFT: u32 = ADDRESS_BITS + 1;
const GENERATION_MASK: u64 = 63;
/// This many consecutive addresses are always in one shard.
const BLOCK_ADDRESS_COUNT: u64 = 1 << (ADDRESS_BITS - ShardId::MAX_DEPTH);
/// The locators that agree in the bits from this one on share a record.
const BUCKET_SHIFT: u32 = u64::BITS - 10;

const _: () = assert!(MAX_GENERATION_COUNT as u64 <= GENERATION_MASK && GENERATION_MASK < BLOCK_ADDRESS_COUNT);

pub(super) type Bucket = u16;

/// What a row holds of an archived recipient.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct ArchivedRecipient {
    #[cbor(n(0), with = "as_positional")]
    pub group: GroupName,
    #[cbor(n(1), with = "as_positional")]
    pub recipient: Recipient,
    /// Those of its group, which may leave memory.
    #[n(2)]
    pub last_sequence: Sequence,
    #[n(3)]
    pub purged_through: Sequence,
    /// The index of the entry that has added it to a hold, or 0. A hold that has started by then retains its messages.
    /// Format version 2 stored the index of the hold's start.
    #[n(4)]
    pub hold_id: u64,
    /// A clock since which the peer has been absent. Earlier formats may lack it.
    #[n(5)]
    pub absent_clock: Option<ClockMillis>,
}

impl ArchivedRecipient {
    fn is_valid(&self) -> bool {
        self.last_sequence.max(self.absent_clock.unwrap_or(0)) < MAX_COUNTER && self.recipient.is_valid()
    }
}

/// A hash of a peer, a flag, and the address of the row that holds its recipient. An address is the first bits of a hash
/// in the group's shard. A former member has a row of its own at the group's hash, and current members share *pages* at
/// the first free addresses from there on. A recipient whose locator is taken stays in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Locator(u64);

pub(super) fn hash_peer(peer: PeerId) -> u32 {
    (xxh3_64(&peer.0) >> PEER_SHIFT) as u32
}

fn get_address(hash: u64) -> u64 {
    hash >> (u64::BITS - ADDRESS_BITS)
}

/// Returns the first hash of the address after that of `row_hash`.
pub(crate) fn get_next_row_hash(row_hash: u64) -> Option<u64> {
    (row_hash | u64::MAX >> ADDRESS_BITS).checked_add(1)
}

fn get_page_address(name: &GroupName, page_number: u32) -> u64 {
    let address = get_address(name.get_hash());
    address - address % BLOCK_ADDRESS_COUNT + (address + u64::from(page_number)) % BLOCK_ADDRESS_COUNT
}

impl Locator {
    pub fn for_former_member(name: &GroupName, peer: PeerId) -> Self {
        Self::from_hashes(name.get_hash(), hash_peer(peer))
    }

    pub(super) fn for_member(name: &GroupName, page_number: u32, peer: PeerId) -> Self {
        Self(u64::from(hash_peer(peer)) << PEER_SHIFT | MEMBER_FLAG | get_page_address(name, page_number))
    }

    /// Returns a locator in the page whose key starts with `row_hash`.
    pub(super) fn for_page(row_hash: u64) -> Self {
        Self(MEMBER_FLAG | get_address(row_hash))
    }

    /// Returns the locator of a former member.
    pub(super) fn from_hashes(group_hash: u64, peer_hash: u32) -> Self {
        Self(u64::from(peer_hash) << PEER_SHIFT | get_address(group_hash) & !GENERATION_MASK)
    }

    pub fn is_member(self) -> bool {
        self.0 & MEMBER_FLAG != 0
    }

    fn get_address(self) -> u64 {
        self.0 % MEMBER_FLAG
    }

    /// Returns the hash with which the row's key starts.
    pub fn get_row_hash(self) -> u64 {
        self.0 << (u64::BITS - ADDRESS_BITS)
    }

    /// Returns the hash prefixes of the groups that it can belong to.
    pub(super) fn get_group_prefixes(self) -> Range<HashPrefix> {
        let offset_mask = u64::MAX >> ShardId::MAX_DEPTH;
        get_hash_prefix(self.get_row_hash() & !offset_mask)..get_hash_prefix(self.get_row_hash() | offset_mask) + 1
    }

    pub(super) fn get_peer_hash(self) -> u32 {
        (self.0 >> PEER_SHIFT) as u32
    }

    /// Returns the locator of `peer` at the same address.
    pub fn with_peer(self, peer: PeerId) -> Self {
        Self(u64::from(hash_peer(peer)) << PEER_SHIFT | (self.0 % (1 << PEER_SHIFT)))
    }

    /// Returns whether it can belong to a group with `group_hash` whose page numbers are less than `page_count`.
    pub(super) fn matches_group(self, group_hash: u64, page_count: u32) -> bool {
        let (address, first_address) = (self.get_address(), get_address(group_hash));
        if !self.is_member() {
            return address == first_address & !GENERATION_MASK;
        }
        address ^ first_address < BLOCK_ADDRESS_COUNT
            && address.wrapping_sub(first_address) % BLOCK_ADDRESS_COUNT < page_count.into()
    }

    pub fn matches_recipient(self, archived: &ArchivedRecipient) -> bool {
        self == self.with_peer(archived.recipient.peer)
            && archived.is_valid()
            && self.is_member() == archived.recipient.get_open_interval().is_some()
            && self.matches_group(archived.group.get_hash(), u32::MAX)
    }
}

/// A locator. That of a former member also has the number of the generation after whose end its row is restored.
#[derive(Clone, Copy)]
struct Slot(u64);

impl Slot {
    fn is_in_generations(self, generation_mask: u64) -> bool {
        self.0 & MEMBER_FLAG == 0 && generation_mask >> (self.0 & GENERATION_MASK) & 1 == 1
    }
}

impl Keyed for Slot {
    type Key = Locator;
    type Summary = ();

    fn get_key(&self) -> Locator {
        Locator(if self.0 & MEMBER_FLAG == 0 { self.0 & !GENERATION_MASK } else { self.0 })
    }
}

/// Some locators, by their address.
#[derive(Default)]
pub(crate) struct LocatorSet(BTreeSet<(u64, Locator)>);

impl LocatorSet {
    pub fn insert(&mut self, locator: Locator) {
        self.0.insert((locator.get_address(), locator));
    }

    pub fn remove(&mut self, locator: Locator) {
        self.0.remove(&(locator.get_address(), locator));
    }

    pub fn contains(&self, locator: Locator) -> bool {
        self.0.contains(&(locator.get_address(), locator))
    }

    /// Returns whether one of them can belong to the group `name`, whose page numbers are less than `page_count`.
    pub fn matches_group(&self, name: &GroupName, page_count: u32) -> bool {
        let start = get_address(name.get_hash()) & !(BLOCK_ADDRESS_COUNT - 1);
        let mut block = self.0.range((start, Locator(0))..(start + BLOCK_ADDRESS_COUNT, Locator(0)));
        block.any(|(_, locator)| locator.matches_group(name.get_hash(), page_count))
    }
}

/// The mean length of the group names in the rows of former members, with `FRACTION_BITS` fractional bits. A locator
/// does not show its name, so a lost row or a split leaves the mean as it is.
#[derive(Clone, Copy, Default, Encode, Decode)]
#[cbor(transparent)]
pub(super) struct MeanNameLength(u32);

impl MeanNameLength {
    const FRACTION_BITS: u32 = 24;

    /// Adds `added_count` rows with `name` to `row_count` others.
    pub fn add_rows(&mut self, row_count: usize, added_count: usize, name: &GroupName) {
        let added_length = ((added_count * name.as_str().len()) as u64) << Self::FRACTION_BITS;
        let total_length = u64::from(self.0) * row_count as u64 + added_length;
        self.0 = (total_length / (row_count + added_count).max(1) as u64) as u32;
    }

    /// Removes `removed_count` rows whose names have `removed_bytes` in total, and leaves `row_count` others.
    pub fn remove_rows(&mut self, row_count: usize, removed_count: usize, removed_bytes: usize) {
        let total_length = u64::from(self.0) * (row_count + removed_count) as u64;
        let remaining_length = total_length.saturating_sub((removed_bytes as u64) << Self::FRACTION_BITS);
        self.0 = remaining_length.checked_div(row_count as u64).unwrap_or(0).try_into().unwrap_or(u32::MAX);
    }

    pub fn estimate_total_bytes(self, row_count: usize) -> u64 {
        (u64::from(self.0) * row_count as u64) >> Self::FRACTION_BITS
    }
}

#[derive(Default)]
pub(crate) struct Archive {
    slots: SortedSet<Slot>,
    /// The sum of `page_lengths`.
    member_count: usize,
    /// The number of locators of each page, by its address.
    page_lengths: BTreeMap<u64, u32>,
    /// The index of the entry that has put each of those pages, if this process has applied it.
    page_indexes: BTreeMap<u64, u64>,
    /// Has only pages of `page_lengths`.
    pub page_records: PageRecords,
    /// The hashes and the values of the pages that were put last, for the primary to log as records. It is not stored.
    pub new_pages: Vec<(u64, Bytes)>,
    /// The buckets that have changed since their record was last stored.
    pub(super) dirty_buckets: BTreeSet<Bucket>,
}

impl Archive {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub(super) fn get_former_member_count(&self) -> usize {
        self.slots.len().saturating_sub(self.member_count)
    }

    pub fn contains(&self, locator: Locator) -> bool {
        self.slots.get(locator).is_some()
    }

    /// Returns the number of members that are still archived in the page whose key starts with `row_hash`.
    fn get_page_length(&self, row_hash: u64) -> usize {
        self.page_lengths.get(&get_address(row_hash)).map_or(0, |&length| length as usize)
    }

    /// Returns whether the page that the entry at `index` has put at `row_hash` may have an archived member, and has no
    /// record. Addresses are reused, and a compaction drops a replaced row by itself only if it reads the newer one
    /// too.
    pub fn is_page_live(&self, row_hash: u64, index: u64) -> bool {
        self.get_page_length(row_hash) > 0
            && self.page_records.find_page(row_hash).is_none()
            && self.page_indexes.get(&get_address(row_hash)).is_none_or(|&last_index| index >= last_index)
    }

    /// Adds the `locators` of the page that the entry at `index` has put.
    pub(super) fn insert_page(&mut self, locators: impl Iterator<Item = Locator>, index: u64) {
        for locator in locators {
            self.insert(locator, 0);
            self.page_indexes.insert(locator.get_address(), index);
        }
    }

    /// Skips a page without members, such as one of the other half of a split.
    pub(super) fn add_page_record(&mut self, row_hash: u64, page: &[u8]) {
        if self.get_page_length(row_hash) > 0 {
            self.page_records.set_record(Locator::for_page(row_hash).get_row_hash(), page);
        }
    }

    /// Returns the page of `locator` if a record has replaced its row, which may then be absent or an earlier one.
    pub fn find_page_record(&self, locator: Locator) -> Option<&[u8]> {
        self.page_records.find_page(locator.get_row_hash()).filter(|_| locator.is_member())
    }

    pub(super) fn count_unrecorded_pages(&self) -> usize {
        self.page_lengths.len().saturating_sub(self.page_records.len())
    }

    pub fn lacks_page_records(&self) -> bool {
        self.page_records.len() < self.page_lengths.len()
    }

    /// Returns a locator in the first page from `first_hash` on that has no record.
    pub fn find_unrecorded_page(&self, first_hash: u64) -> Option<Locator> {
        let pages =
            self.page_lengths.range(get_address(first_hash)..).map(|(address, _)| Locator(MEMBER_FLAG | address));
        let mut recorded_hashes = self.page_records.iter_hashes(Locator::for_page(first_hash).get_row_hash());
        pages.into_iter().find(|page| recorded_hashes.next() != Some(page.get_row_hash()))
    }

    pub(super) fn find_free_page_number(&self, name: &GroupName, first_number: u32) -> Option<u32> {
        (first_number..BLOCK_ADDRESS_COUNT as u32)
            .find(|&next| !self.page_lengths.contains_key(&get_page_address(name, next)))
    }

    /// Returns the locators of `peer`, and of the few peers with the same hash.
    pub fn iter_peer_locators(&self, peer: PeerId) -> impl Iterator<Item = Locator> {
        let peer_hash = hash_peer(peer);
        let locators = self.slots.iter_from(Locator::from_hashes(0, peer_hash)).map(Slot::get_key);
        locators.take_while(move |locator| locator.get_peer_hash() == peer_hash)
    }

    /// Returns those of [`Self::iter_peer_locators`] whose address is in the block of `group_hash`.
    pub(super) fn iter_nearby_locators(&self, group_hash: u64, peer: PeerId) -> impl Iterator<Item = Locator> {
        let block_start = Locator::from_hashes(group_hash, hash_peer(peer)).0 & !(BLOCK_ADDRESS_COUNT - 1);
        [block_start, block_start | MEMBER_FLAG].into_iter().flat_map(|start| {
            self.slots
                .iter_from(Locator(start))
                .map(Slot::get_key)
                .take_while(move |next| next.0 - start < BLOCK_ADDRESS_COUNT)
        })
    }

    /// Returns the locators of the members of `name`, or of all its recipients, and of the few groups with a similar
    /// hash, in ascending order. It scans the archive, at about a nanosecond per locator.
    pub(super) fn list_group_locators(
        &self,
        name: &GroupName,
        page_count: u32,
        has_former_members: bool,
    ) -> Vec<Locator> {
        let (hash, locators) = (name.get_hash(), self.slots.iter().map(Slot::get_key));
        locators
            .filter(|next| next.matches_group(hash, page_count) && (has_former_members || next.is_member()))
            .collect()
    }

    /// `generation` is 0 for a member.
    pub(super) fn insert(&mut self, locator: Locator, generation: u8) {
        self.dirty_buckets.insert((locator.0 >> BUCKET_SHIFT) as Bucket);
        self.insert_slot(Slot(locator.0 | u64::from(generation)));
    }

    fn insert_slot(&mut self, slot: Slot) {
        let (locator, old_length) = (slot.get_key(), self.slots.len());
        self.slots.insert(slot);
        if locator.is_member() && self.slots.len() > old_length {
            *self.page_lengths.entry(locator.get_address()).or_default() += 1;
            self.member_count += 1;
        }
    }

    pub(super) fn remove(&mut self, locator: Locator) -> bool {
        let is_removed = self.remove_slot(locator);
        self.dirty_buckets.extend(is_removed.then_some((locator.0 >> BUCKET_SHIFT) as Bucket));
        if locator.is_member() && self.get_page_length(locator.get_row_hash()) == 0 {
            self.page_records.set_record(locator.get_row_hash(), &[]);
        }
        is_removed
    }

    fn remove_slot(&mut self, locator: Locator) -> bool {
        let (is_removed, address) = (self.slots.remove(locator).is_some(), locator.get_address());
        if is_removed && locator.is_member() {
            self.member_count -= 1;
            match self.page_lengths.remove(&address) {
                Some(length @ 2..) => _ = self.page_lengths.insert(address, length - 1),
                _ => _ = self.page_indexes.remove(&address),
            }
        }
        is_removed
    }

    /// Returns the former members whose generation number has its bit in `generation_mask`.
    pub fn list_generation_locators(&self, generation_mask: u64) -> Vec<Locator> {
        self.slots.iter().filter(|slot| slot.is_in_generations(generation_mask)).map(Slot::get_key).collect()
    }

    /// Removes the locators of [`Self::list_generation_locators`], as the ticks of format version 2 did.
    pub(super) fn drop_generations(&mut self, generation_mask: u64) {
        let dropped = self.slots.extract_if(|slot| slot.is_in_generations(generation_mask)).into_items();
        self.dirty_buckets.extend(dropped.map(|slot| (slot.0 >> BUCKET_SHIFT) as Bucket).dedup());
    }

    /// Removes and returns the locators of `shard`. All buckets of both parts are dirty afterwards.
    pub(super) fn extract_shard(&mut self, shard: ShardId) -> Self {
        self.mark_all_dirty();
        let slots = self.slots.extract_if(|slot| shard.contains_hash(slot.get_key().get_row_hash()));
        let first_address = get_address(*shard.get_hash_range().start());
        let (page_lengths, page_indexes) =
            (self.page_lengths.split_off(&first_address), self.page_indexes.split_off(&first_address));
        let member_count = page_lengths.values().map(|&length| length as usize).sum();
        self.member_count -= member_count;
        let page_records = self.page_records.split_off(*shard.get_hash_range().start());
        let mut other = Self { slots, member_count, page_lengths, page_indexes, page_records, ..Self::default() };
        other.mark_all_dirty();
        other
    }

    fn iter_bucket(&self, bucket: Bucket) -> impl Iterator<Item = u64> {
        let slots = self.slots.iter_from(Locator(u64::from(bucket) << BUCKET_SHIFT)).map(|slot| slot.0);
        slots.take_while(move |slot| slot >> BUCKET_SHIFT == bucket.into())
    }

    /// Returns the buckets that are not empty.
    pub(super) fn list_buckets(&self) -> Vec<Bucket> {
        (0..=(u64::MAX >> BUCKET_SHIFT) as Bucket).filter(|&bucket| self.iter_bucket(bucket).next().is_some()).collect()
    }

    pub(super) fn mark_all_dirty(&mut self) {
        self.dirty_buckets.extend(self.list_buckets());
    }

    /// Returns the record of `bucket`, unless it is empty: the difference of each slot from the previous one.
    pub(super) fn get_record(&self, bucket: Bucket) -> Option<Vec<u64>> {
        let slots = [u64::from(bucket) << BUCKET_SHIFT].into_iter().chain(self.iter_bucket(bucket));
        let differences = slots.tuple_windows().map(|(previous, slot)| slot - previous).collect_vec();
        (!differences.is_empty()).then_some(differences)
    }

    /// Replaces `bucket`. Returns `None` if `differences` lead beyond it.
    pub(super) fn restore_record(&mut self, bucket: Bucket, differences: Vec<u64>) -> Option<()> {
        self.iter_bucket(bucket).collect_vec().into_iter().for_each(|slot| _ = self.remove_slot(Slot(slot).get_key()));
        let mut slot = u64::from(bucket) << BUCKET_SHIFT;
        for difference in differences {
            slot = slot.checked_add(difference).filter(|slot| slot >> BUCKET_SHIFT == bucket.into())?;
            self.insert_slot(Slot(slot));
        }
        Some(())
    }
}
