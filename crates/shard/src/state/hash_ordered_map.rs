//! A map that is partitioned by ranges of its keys' hashes, so that no operation on it takes time in proportion to its
//! length. It grows by splitting one partition, and a scan resumes at a hash.

use hashbrown::HashTable;
use listcast_directory::ShardId;
use listcast_group::GroupName;
use listcast_wire::{PeerId, Threshold, ThresholdKind, prefetch_value};
use smallvec::SmallVec;
use std::cell::Cell;
use std::ops::{Index, Range};
use xxhash_rust::xxh3::xxh3_64;

/// The first [`PREFIX_BITS`] bits of a hash.
pub(crate) type HashPrefix = u32;
pub(crate) const PREFIX_BITS: u32 = 28;
/// Greater than every [`HashPrefix`].
pub(crate) const END_PREFIX: HashPrefix = 1 << PREFIX_BITS;

const MAX_PARTITION_LENGTH: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 512, 2);
/// A step of a scan has about this many entries.
const STEP_LENGTH: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 1024, 1);

/// About as many loads as the processor can have in flight.
const PREFETCH_COUNT: usize = 32;

const _: () = assert!(PREFIX_BITS >= ShardId::MAX_DEPTH);

pub(crate) fn get_hash_prefix(hash: u64) -> HashPrefix {
    (hash >> (u64::BITS - PREFIX_BITS)) as HashPrefix
}

pub(crate) trait HashOrdered: Eq + Clone {
    fn get_prefix(&self) -> HashPrefix;

    fn get_byte_count(&self) -> usize {
        size_of::<Self>()
    }
}

impl HashOrdered for GroupName {
    fn get_prefix(&self) -> HashPrefix {
        get_hash_prefix(self.get_hash())
    }

    fn get_byte_count(&self) -> usize {
        self.as_str().len()
    }
}

impl HashOrdered for PeerId {
    fn get_prefix(&self) -> HashPrefix {
        get_hash_prefix(xxh3_64(&self.0))
    }
}

/// The prefixes of a partition share their first bits, from which a [`HashTable`] takes its tags.
fn mix_prefix(prefix: HashPrefix) -> u64 {
    u64::from(prefix).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[derive(Clone)]
struct Partition<K, V> {
    /// The prefix and the index of each of `entries`.
    slots: HashTable<(HashPrefix, u32)>,
    entries: Vec<(K, V)>,
}

impl<K: HashOrdered, V> Partition<K, V> {
    fn from_entries(mut entries: Vec<(K, V)>) -> Self {
        entries.shrink_to_fit();
        let mut partition = Self { slots: HashTable::with_capacity(entries.len()), entries };
        (0..partition.entries.len()).for_each(|index| partition.insert_slot(index));
        partition
    }

    fn insert_slot(&mut self, index: usize) {
        let prefix = self.entries[index].0.get_prefix();
        self.slots.insert_unique(mix_prefix(prefix), (prefix, index as u32), |slot| mix_prefix(slot.0));
    }

    fn find_index(&self, prefix: HashPrefix, key: &K) -> Option<usize> {
        let is_match = |slot: &(_, u32)| slot.0 == prefix && self.entries[slot.1 as usize].0 == *key;
        self.slots.find(mix_prefix(prefix), is_match).map(|slot| slot.1 as usize)
    }

    fn prefetch_prefix(&self, prefix: HashPrefix) -> Option<&V> {
        let entry = &self.entries[self.slots.find(mix_prefix(prefix), |slot| slot.0 == prefix)?.1 as usize];
        prefetch_value(entry);
        Some(&entry.1)
    }

    fn push_entry(&mut self, entry: (K, V)) -> usize {
        let index = self.entries.len();
        if index == self.entries.capacity() {
            self.entries.reserve_exact(index / 4 + 1);
        }
        self.entries.push(entry);
        self.insert_slot(index);
        index
    }

    fn remove_entry(&mut self, index: usize) -> V {
        let last_index = self.entries.len() - 1;
        for removed_index in [index, last_index] {
            let hash = mix_prefix(self.entries[removed_index].0.get_prefix());
            if let Ok(slot) = self.slots.find_entry(hash, |slot| slot.1 as usize == removed_index) {
                slot.remove();
            }
        }
        let (_, value) = self.entries.swap_remove(index);
        if self.entries.capacity() > 4 * self.entries.len() + 16 {
            *self = Self::from_entries(std::mem::take(&mut self.entries));
        } else if index < last_index {
            self.insert_slot(index);
        }
        value
    }
}

#[derive(Clone)]
pub(crate) struct HashOrderedMap<K, V> {
    /// The first prefix of each partition but the first.
    boundaries: Vec<HashPrefix>,
    partitions: Vec<Partition<K, V>>,
    length: usize,
    key_bytes: usize,
    /// The indexes of the partition and the entry that were last found. A call looks up its group about eight times.
    last_found: Cell<(usize, usize)>,
}

impl<K: HashOrdered, V> Default for HashOrderedMap<K, V> {
    fn default() -> Self {
        Self {
            boundaries: Vec::new(),
            partitions: vec![Partition::from_entries(Vec::new())],
            length: 0,
            key_bytes: 0,
            last_found: Cell::default(),
        }
    }
}

impl<K: HashOrdered, V> HashOrderedMap<K, V> {
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns the total size of the keys.
    pub fn get_key_bytes(&self) -> usize {
        self.key_bytes
    }

    fn find_partition_index(&self, prefix: HashPrefix) -> usize {
        self.boundaries.partition_point(|&boundary| boundary <= prefix)
    }

    /// Returns the index of the partition of `key`, and that of its entry.
    fn search_key(&self, key: &K) -> (usize, Option<usize>) {
        let (partition_index, index) = self.last_found.get();
        if self
            .partitions
            .get(partition_index)
            .and_then(|next| next.entries.get(index))
            .is_some_and(|entry| entry.0 == *key)
        {
            return (partition_index, Some(index));
        }
        let prefix = key.get_prefix();
        let partition_index = self.find_partition_index(prefix);
        let index = self.partitions[partition_index].find_index(prefix, key);
        index.into_iter().for_each(|index| self.last_found.set((partition_index, index)));
        (partition_index, index)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let (partition_index, index) = self.search_key(key);
        Some(&self.partitions[partition_index].entries[index?].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let (partition_index, index) = self.search_key(key);
        Some(&mut self.partitions[partition_index].entries[index?].1)
    }

    /// Starts loading the value whose key probably has `prefix`, and returns it.
    pub fn prefetch_prefix(&self, prefix: HashPrefix) -> Option<&V> {
        self.partitions[self.find_partition_index(prefix)].prefetch_prefix(prefix)
    }

    /// Starts loading the values of `keys`, and then passes each to `prefetch_contents`. It may skip one, or pass another.
    pub fn prefetch_values<'a>(&self, keys: impl Iterator<Item = &'a K>, prefetch_contents: impl Fn(&V))
    where
        K: 'a,
    {
        let mut prefixes = keys.map(K::get_prefix).peekable();
        while prefixes.peek().is_some() {
            let find_partition = |prefix| (prefix, &self.partitions[self.find_partition_index(prefix)]);
            let partitions: SmallVec<[_; PREFETCH_COUNT]> =
                prefixes.by_ref().take(PREFETCH_COUNT).map(find_partition).collect();
            // This loop is short and compares no key, so the misses of several iterations overlap.
            let values = partitions.iter().filter_map(|&(prefix, partition)| partition.prefetch_prefix(prefix));
            values.collect::<SmallVec<[_; PREFETCH_COUNT]>>().iter().for_each(|value| prefetch_contents(value));
        }
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn get_or_insert_default(&mut self, key: &K) -> &mut V
    where
        V: Default,
    {
        let (mut partition_index, index) = self.search_key(key);
        let index = index.unwrap_or_else(|| {
            if self.partitions[partition_index].entries.len() >= MAX_PARTITION_LENGTH.get() {
                let mut prefixes: Vec<_> = self.partitions[partition_index].slots.iter().map(|slot| slot.0).collect();
                self.add_boundary(*prefixes.select_nth_unstable(MAX_PARTITION_LENGTH.get() / 2).1);
                partition_index = self.find_partition_index(key.get_prefix());
            }
            self.length += 1;
            self.key_bytes += key.get_byte_count();
            self.partitions[partition_index].push_entry((key.clone(), V::default()))
        });
        &mut self.partitions[partition_index].entries[index].1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (partition_index, index) = self.search_key(key);
        let value = self.partitions[partition_index].remove_entry(index?);
        self.length -= 1;
        self.key_bytes -= key.get_byte_count();
        if self.partitions[partition_index].entries.is_empty() && !self.boundaries.is_empty() {
            self.partitions.remove(partition_index);
            self.boundaries.remove(partition_index.saturating_sub(1));
        }
        Some(value)
    }

    /// Makes a partition start at `prefix`, and returns its index.
    fn add_boundary(&mut self, prefix: HashPrefix) -> usize {
        1 + self.boundaries.binary_search(&prefix).unwrap_or_else(|index| {
            let mut lower = std::mem::take(&mut self.partitions[index].entries);
            let upper = lower.extract_if(.., |(key, _)| key.get_prefix() >= prefix).collect();
            self.partitions.splice(index..=index, [lower, upper].map(Partition::from_entries));
            self.boundaries.insert(index, prefix);
            index
        })
    }

    /// Removes and returns the entries from `prefix` on.
    pub fn split_off(&mut self, prefix: HashPrefix) -> Self {
        let index = self.add_boundary(prefix);
        let (boundaries, partitions) = (self.boundaries.split_off(index), self.partitions.split_off(index));
        self.boundaries.pop();
        let length = partitions.iter().map(|partition| partition.entries.len()).sum();
        let key_bytes = partitions.iter().flat_map(|next| &next.entries).map(|(key, _)| key.get_byte_count()).sum();
        (self.length, self.key_bytes) = (self.length - length, self.key_bytes - key_bytes);
        Self { boundaries, partitions, length, key_bytes, last_found: Cell::default() }
    }

    /// Returns the prefixes of the step of a scan that starts at `cursor`. The last step ends at [`END_PREFIX`].
    pub fn get_step_range(&self, cursor: HashPrefix) -> Range<HashPrefix> {
        let mut entry_count = 0;
        let mut ends = self.partitions.iter().zip(&self.boundaries).skip(self.find_partition_index(cursor));
        let last = ends.find(|(partition, _)| {
            entry_count += partition.entries.len();
            entry_count >= STEP_LENGTH.get()
        });
        cursor..last.map_or(END_PREFIX, |(_, &end)| end)
    }

    /// Returns the entries with a prefix in `range`, in no particular order.
    pub fn iter_range(&self, range: Range<HashPrefix>) -> impl Iterator<Item = (&K, &V)> {
        let [first, last] = [range.start, range.end.max(range.start + 1) - 1].map(|end| self.find_partition_index(end));
        let entries = self.partitions[first..=last].iter().flat_map(|partition| &partition.entries);
        entries.filter(move |(key, _)| range.contains(&key.get_prefix())).map(|(key, value)| (key, value))
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.partitions.iter_mut().flat_map(|partition| &mut partition.entries).map(|(key, value)| (&*key, value))
    }

    /// Returns the entries with `prefix`.
    pub fn iter_prefix(&self, prefix: HashPrefix) -> impl Iterator<Item = &(K, V)> {
        let partition = &self.partitions[self.find_partition_index(prefix)];
        let slots = partition.slots.iter_hash(mix_prefix(prefix)).filter(move |slot| slot.0 == prefix);
        slots.map(|slot| &partition.entries[slot.1 as usize])
    }
}

impl<K: HashOrdered, V> Index<&K> for HashOrderedMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use itertools::Itertools;
    use std::collections::BTreeMap;

    /// Three consecutive keys share a prefix.
    impl HashOrdered for u32 {
        fn get_prefix(&self) -> HashPrefix {
            get_hash_prefix(xxh3_64(&(self / 3).to_le_bytes()))
        }
    }

    fn list_entries(map: &HashOrderedMap<u32, u32>) -> Vec<(u32, u32)> {
        map.iter_range(0..END_PREFIX).map(|(key, value)| (*key, *value)).sorted().collect()
    }

    #[test]
    fn behaves_like_a_b_tree_while_it_grows_shrinks_and_splits() {
        let (mut map, mut expected) = (HashOrderedMap::<u32, u32>::default(), BTreeMap::new());
        for step in 0..60_000 {
            let key = step * 761 % 7001;
            if (step / 15_000 % 2 == 0) == (step % 16 > 0) {
                *map.get_or_insert_default(&key) += step;
                *expected.entry(key).or_default() += step;
            } else {
                assert_eq!(map.remove(&key), expected.remove(&key));
            }
            assert_eq!((map.get(&(key / 2)), map.len()), (expected.get(&(key / 2)), expected.len()));
            assert_eq!(map.iter_prefix(key.get_prefix()).count(), expected.range(key / 3 * 3..key / 3 * 3 + 3).count());
            if step % 5000 == 4999 {
                let upper = expected.extract_if(.., |next, _| next.get_prefix() >= key.get_prefix()).collect_vec();
                assert_eq!(list_entries(&map.split_off(key.get_prefix())), upper);
                assert_eq!(list_entries(&map), Vec::from_iter(expected.clone()));
            }
        }
    }

    #[test]
    fn scan_visits_each_permanent_key_once_while_others_come_and_go() {
        let mut map = HashOrderedMap::<u32, u32>::default();
        (0..5000).for_each(|key| _ = map.get_or_insert_default(&key));
        let (mut cursor, mut visited_keys) = (0, Vec::new());
        while cursor < END_PREFIX {
            let range = map.get_step_range(cursor);
            assert!(map.iter_range(range.clone()).count() < STEP_LENGTH.get() + MAX_PARTITION_LENGTH.get());
            cursor = range.end;
            visited_keys.extend(map.iter_range(range).map(|(key, _)| *key).filter(|key| *key < 20));
            for key in 20..10_000 {
                if map.remove(&key).is_none() {
                    map.get_or_insert_default(&key);
                }
            }
        }
        assert!(visited_keys.into_iter().sorted().eq(0..20));
    }
}
