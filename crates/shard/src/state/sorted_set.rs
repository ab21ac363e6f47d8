//! A sorted set in chunks. Unlike a B-tree, it takes hardly more memory than its items, whether it has six or millions.

use listcast_wire::{Threshold, ThresholdKind};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeSeq};
use smallvec::SmallVec;
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

const MAX_CHUNK_LENGTH: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 256, 2);

pub(crate) trait Keyed {
    type Key: Ord + Copy;
    /// What a reader can cache per chunk.
    type Summary: Clone + Default;

    fn get_key(&self) -> Self::Key;
}

/// Consecutive items. Each mutable access discards their summary.
#[derive(Clone)]
pub(crate) struct Chunk<T: Keyed> {
    items: Vec<T>,
    summary: OnceLock<Box<T::Summary>>,
}

impl<T: Keyed> Chunk<T> {
    pub fn get_summary(&self) -> &T::Summary {
        self.summary.get_or_init(Box::default)
    }
}

impl<T: Keyed> From<Vec<T>> for Chunk<T> {
    fn from(items: Vec<T>) -> Self {
        Self { items, summary: OnceLock::new() }
    }
}

impl<T: Keyed> Deref for Chunk<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.items
    }
}

impl<T: Keyed> DerefMut for Chunk<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        self.summary.take();
        &mut self.items
    }
}

/// Encoded as one sequence, so the chunk boundaries may differ between replicas. No chunk is empty.
#[derive(Clone)]
pub(crate) struct SortedSet<T: Keyed> {
    chunks: SmallVec<[Chunk<T>; 1]>,
    length: usize,
}

impl<T: Keyed> Default for SortedSet<T> {
    fn default() -> Self {
        Self { chunks: SmallVec::new(), length: 0 }
    }
}

impl<T: Keyed> SortedSet<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.chunks.iter().flat_map(|chunk| &chunk.items)
    }

    pub fn get_chunks(&self) -> &[Chunk<T>] {
        &self.chunks
    }

    /// The caller must not change the keys.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.chunks.iter_mut().flat_map(|chunk| chunk.iter_mut())
    }

    /// Returns the items whose key is at least `first_key`.
    pub fn iter_from(&self, first_key: T::Key) -> impl Iterator<Item = &T> {
        let (chunk_index, Ok(index) | Err(index)) = self.search_key(first_key);
        self.chunks[chunk_index..].iter().flat_map(|chunk| &chunk.items).skip(index)
    }

    pub fn get(&self, key: T::Key) -> Option<&T> {
        let (chunk_index, index) = self.search_key(key);
        index.ok().map(|index| &self.chunks[chunk_index][index])
    }

    pub fn get_mut(&mut self, key: T::Key) -> Option<&mut T> {
        let (chunk_index, index) = self.search_key(key);
        index.ok().map(|index| &mut self.chunks[chunk_index][index])
    }

    /// Adds `item`, or replaces the one with its key.
    pub fn insert(&mut self, item: T) {
        if self.chunks.is_empty() {
            self.chunks.push(Vec::new().into());
        }
        let (chunk_index, index) = self.search_key(item.get_key());
        let chunk = &mut self.chunks[chunk_index];
        let index = match index {
            Ok(index) => return chunk[index] = item,
            Err(index) => index,
        };
        if chunk.len() == chunk.capacity() {
            let added_count = chunk.len() / 8 + 1;
            chunk.reserve_exact(added_count);
        }
        chunk.insert(index, item);
        self.length += 1;
        if chunk.len() > MAX_CHUNK_LENGTH.get() {
            let upper_half = chunk.split_off(MAX_CHUNK_LENGTH.get() / 2);
            chunk.shrink_to_fit();
            self.chunks.insert(chunk_index + 1, upper_half.into());
        }
    }

    pub fn remove(&mut self, key: T::Key) -> Option<T> {
        let (chunk_index, index) = self.search_key(key);
        let (index, chunk) = (index.ok()?, &mut self.chunks[chunk_index]);
        let item = chunk.remove(index);
        self.length -= 1;
        if chunk.is_empty() {
            self.chunks.remove(chunk_index);
        } else if chunk.capacity() > 2 * chunk.len() {
            chunk.shrink_to_fit();
        }
        Some(item)
    }

    /// Removes and returns the items for which `is_selected` holds.
    pub fn extract_if(&mut self, mut is_selected: impl FnMut(&T) -> bool) -> Self {
        let mut extracted = Vec::new();
        self.chunks.retain(|chunk| {
            extracted.extend(chunk.extract_if(.., |item| is_selected(item)));
            chunk.shrink_to_fit();
            !chunk.is_empty()
        });
        self.length -= extracted.len();
        Self::from_sorted(extracted)
    }

    /// The keys of `items` must ascend strictly.
    pub fn from_sorted(items: Vec<T>) -> Self {
        let (length, mut remaining) = (items.len(), items.into_iter());
        let chunks = (0..length.div_ceil(MAX_CHUNK_LENGTH.get()))
            .map(|_| Vec::from_iter(remaining.by_ref().take(MAX_CHUNK_LENGTH.get())).into());
        Self { chunks: chunks.collect(), length }
    }

    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.chunks.into_iter().flat_map(|chunk| chunk.items)
    }

    /// Returns the index of the only chunk that can hold `key`, and the result of a binary search in it.
    fn search_key(&self, key: T::Key) -> (usize, Result<usize, usize>) {
        let Some(later_chunks) = self.chunks.get(1..) else { return (0, Err(0)) };
        let chunk_index = later_chunks.partition_point(|chunk| chunk[0].get_key() <= key);
        (chunk_index, self.chunks[chunk_index].binary_search_by_key(&key, T::get_key))
    }
}

impl<T: Keyed> SortedSet<T> {
    /// Returns `None` unless the keys of `items` ascend.
    pub fn try_from_sorted(items: Vec<T>) -> Option<Self> {
        items.is_sorted_by(|first, second| first.get_key() < second.get_key()).then(|| Self::from_sorted(items))
    }
}

impl<T: Keyed + Serialize> Serialize for SortedSet<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.length))?;
        self.iter().try_for_each(|item| sequence.serialize_element(item))?;
        sequence.end()
    }
}

impl<'de, T: Keyed + Deserialize<'de>> Deserialize<'de> for SortedSet<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::try_from_sorted(Vec::deserialize(deserializer)?)
            .ok_or_else(|| de::Error::custom("the keys do not ascend"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::{decode, encode};
    use std::collections::BTreeSet;

    impl Keyed for u32 {
        type Key = u32;
        type Summary = ();

        fn get_key(&self) -> u32 {
            *self
        }
    }

    #[test]
    fn behaves_like_a_b_tree() {
        const KEY_COUNT: u32 = 1999;
        // The strides give an ascending, a scattered and a descending order of insertion.
        for stride in [1, 761, KEY_COUNT - 1] {
            let (mut set, mut expected) = (SortedSet::<u32>::default(), BTreeSet::new());
            for step in 1..=5000 {
                let (key, removed_key) = (step * stride % KEY_COUNT, step / 2 * 7 % KEY_COUNT);
                assert_eq!(set.get(key).is_some(), !expected.insert(key));
                set.insert(key);
                assert_eq!(set.remove(removed_key), expected.take(&removed_key));
                assert_eq!(set.iter_from(key + 1).next(), expected.range(key + 1..).next());
                if step % 1500 == 0 {
                    let extracted = set.extract_if(|key| (300..1000).contains(key));
                    assert!(extracted.into_items().eq(expected.extract_if(300..1000, |_| true)));
                } else if step % 2200 == 0 {
                    set = decode(&encode(&set)).unwrap();
                }
            }
            assert_eq!(set.len(), expected.len());
            assert!(set.into_items().eq(expected));
        }
    }
}
