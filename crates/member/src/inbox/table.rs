//! The memberships that this process has heard of, by name and by a small key.

use super::membership::Membership;
use hashbrown::HashTable;
use listcast_directory::Directory;
use listcast_group::{GroupName, Position, Sequence};
use listcast_wire::prefetch_value;
use rustc_hash::{FxBuildHasher, FxHashMap};
use slab::Slab;
use smallvec::SmallVec;
use std::hash::BuildHasher;

/// Names a membership in queues. It is reused after a removal, so a queued key may name another group or none.
pub(super) type Key = usize;

/// The hash space has 4,096 buckets of [`Watermark`].
const WATERMARK_BIT_COUNT: u32 = 12;

/// The table remembers at least this many of the latest leaves, and at most twice as many.
const MIN_LEAVE_COUNT: usize = 14_000;

/// Upper bounds on what was known of the removed groups of one bucket. A status or multicast below them may be a
/// delayed duplicate from a membership that has ended, so it counts only as a reason to ask the shard.
#[derive(Clone, Copy, Default)]
pub(super) struct Watermark {
    pub sequence: Sequence,
    pub log_index: u64,
}

#[derive(Default)]
pub(super) struct MembershipTable {
    keys: HashTable<u32>,
    pub entries: Slab<Membership>,
    watermarks: FxHashMap<u16, Watermark>,
    /// The acknowledged `left` of each removed group by the hash of its name, in a newer and an older generation.
    leaves: [FxHashMap<u64, Position>; 2],
}

fn hash_name(name: &str) -> u64 {
    FxBuildHasher.hash_one(name)
}

fn get_bucket(hash: u64) -> u16 {
    (hash >> (u64::BITS - WATERMARK_BIT_COUNT)) as u16
}

impl MembershipTable {
    #[inline]
    pub fn find_key(&self, name: &str) -> Option<Key> {
        let key = self.keys.find(hash_name(name), |&key| self.entries[key as Key].name.as_str() == name)?;
        Some(*key as Key)
    }

    /// Starts loading the memberships that `names` probably have. Comparing a name would wait for that memory.
    pub fn prefetch_memberships<'a>(&self, names: impl Iterator<Item = &'a str>) {
        // `Slab::get` reads the entry, and only a short loop overlaps many such reads.
        let keys: SmallVec<[u32; 32]> =
            names.filter_map(|name| self.keys.find(hash_name(name), |_| true).copied()).collect();
        keys.into_iter().filter_map(|key| self.entries.get(key as Key)).for_each(prefetch_value);
    }

    pub fn find_or_insert_key(&mut self, name: &GroupName) -> Key {
        self.find_key(name.as_str()).unwrap_or_else(|| {
            let key = self.entries.insert(Membership::new(name.without_home()));
            let hash_key = |&key: &u32| hash_name(self.entries[key as Key].name.as_str());
            self.keys.insert_unique(hash_name(name.as_str()), key as u32, hash_key);
            key
        })
    }

    pub fn reserve_entries(&mut self, count: usize) {
        self.entries.reserve(count);
        self.keys.reserve(count, |&key| hash_name(self.entries[key as Key].name.as_str()));
    }

    pub fn remove_membership(&mut self, directory: &Directory, key: Key) {
        let Membership { name, head, status_index, acknowledged, .. } = self.entries.remove(key);
        if let Ok(entry) = self.keys.find_entry(hash_name(name.as_str()), |&found| found as Key == key) {
            entry.remove();
        }
        if acknowledged.event_id > 0 {
            if self.leaves[0].len() >= MIN_LEAVE_COUNT {
                self.leaves[1] = std::mem::take(&mut self.leaves[0]);
            }
            self.leaves[0].insert(name.get_hash(), acknowledged);
        }
        let watermark = self.watermarks.entry(get_bucket(directory.get_group_hash(&name))).or_default();
        watermark.sequence = watermark.sequence.max(head);
        watermark.log_index = watermark.log_index.max(status_index);
    }

    /// Returns the position at which this process has last seen the group `key` end. Only a status shows whether that holds.
    pub fn find_leave(&self, key: Key) -> Option<Position> {
        let hash = self.entries[key].name.get_hash();
        self.leaves.iter().find_map(|leaves| leaves.get(&hash)).copied()
    }

    pub fn forget_leave(&mut self, key: Key) {
        let hash = self.entries[key].name.get_hash();
        self.leaves.iter_mut().for_each(|leaves| _ = leaves.remove(&hash));
    }

    /// Returns bounds that also cover the time before the group's name has got a home site.
    pub fn get_watermark(&self, directory: &Directory, key: Key) -> Watermark {
        let name = &self.entries[key].name;
        let [old, new] = [name.get_hash(), directory.get_group_hash(name)].map(|hash| self.find_watermark(hash));
        Watermark { sequence: old.sequence.max(new.sequence), log_index: old.log_index.max(new.log_index) }
    }

    pub fn find_watermark(&self, group_hash: u64) -> Watermark {
        self.watermarks.get(&get_bucket(group_hash)).copied().unwrap_or_default()
    }
}
