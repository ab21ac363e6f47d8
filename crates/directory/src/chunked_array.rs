//! A sparse copy-on-write array.

use std::sync::Arc;

/// With its 16 bytes of reference counts, a chunk of 256 elements would just exceed one of the allocator's size classes.
pub(crate) const CHUNK_LENGTH: usize = 252;

/// An unbounded array whose unwritten elements are `T::default()`. Clones share their chunks until one is written.
#[derive(Clone, Default)]
pub(crate) struct ChunkedArray<T> {
    chunks: Vec<Option<Arc<[T]>>>,
}

impl<T: Copy + Default + PartialEq> ChunkedArray<T> {
    #[inline]
    pub(crate) fn get(&self, index: usize) -> T {
        let chunk = self.chunks.get(index / CHUNK_LENGTH).and_then(Option::as_deref);
        chunk.and_then(|chunk| chunk.get(index % CHUNK_LENGTH)).copied().unwrap_or_default()
    }

    pub(crate) fn set(&mut self, index: usize, value: T) {
        if self.get(index) != value {
            self.get_chunk_mut(index)[index % CHUNK_LENGTH] = value;
        }
    }

    /// Returns the chunk of `index`, at least up to that index. It grows in powers of two, so a short array stays small.
    pub(crate) fn get_chunk_mut(&mut self, index: usize) -> &mut [T] {
        let (chunk_index, offset) = (index / CHUNK_LENGTH, index % CHUNK_LENGTH);
        if self.chunks.len() <= chunk_index {
            self.chunks.resize(chunk_index + 1, None);
        }
        let chunk = self.chunks[chunk_index].get_or_insert_default();
        if chunk.len() <= offset {
            let length =
                if chunk_index == 0 { (offset + 1).next_power_of_two().min(CHUNK_LENGTH) } else { CHUNK_LENGTH };
            *chunk = (0..length).map(|offset| chunk.get(offset).copied().unwrap_or_default()).collect();
        }
        Arc::make_mut(chunk)
    }

    /// Reads the cache lines that a write to each of `indexes` needs. The loop is short, so the misses overlap.
    pub(crate) fn prefetch_elements(&self, indexes: impl Iterator<Item = usize>) {
        for index in indexes {
            if let Some(Some(chunk)) = self.chunks.get(index / CHUNK_LENGTH) {
                std::hint::black_box((Arc::strong_count(chunk), chunk.get(index % CHUNK_LENGTH).copied()));
            }
        }
    }

    /// Returns the heap bytes of the array, shared chunks included.
    pub(crate) fn get_heap_bytes(&self) -> usize {
        let chunk_bytes = self.chunks.iter().flatten().map(|chunk| size_of_val(&**chunk) + 2 * size_of::<usize>());
        chunk_bytes.sum::<usize>() + self.chunks.capacity() * size_of::<Option<Arc<[T]>>>()
    }
}
