//! Sharing of directory versions between the peers of one process.

use crate::directory::Contents;
use crate::{Delta, Directory};
use listcast_wire::DirectoryVersion;
use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError, RwLock, Weak};

/// The recent directory versions of one cluster. Of the directories attached to a cache, the first to apply a delta
/// computes the result and the others share it, so many peers in one process need the memory and time of one.
///
/// A node with a single peer has no use for it: the retained versions prevent updates in place.
#[derive(Clone)]
pub struct DirectoryCache(Arc<RwLock<CacheState>>);

struct CacheState {
    capacity: usize,
    entries: BTreeMap<DirectoryVersion, CacheEntry>,
    partitions: BTreeMap<[u8; 4], Weak<RwLock<CacheState>>>,
}

struct CacheEntry {
    /// The history hash of the previous version and the delta applied to it, unless this came from a snapshot.
    derivation: Option<(u64, Delta)>,
    contents: Arc<Contents>,
}

impl DirectoryCache {
    /// Creates a cache that retains the newest `capacity` versions. A peer further behind computes its own copies
    /// until it reaches a retained version.
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(RwLock::new(CacheState { capacity, entries: BTreeMap::new(), partitions: BTreeMap::new() })))
    }

    /// Returns the separate cache of the peers whose secret has `secret_fingerprint`. It lasts while one of them uses it.
    pub fn open_partition(&self, secret_fingerprint: [u8; 4]) -> Self {
        let mut state = self.0.write().unwrap_or_else(PoisonError::into_inner);
        state.partitions.retain(|_, partition| partition.strong_count() > 0);
        let existing = state.partitions.get(&secret_fingerprint).and_then(Weak::upgrade);
        let partition = existing.map_or_else(|| Self::new(state.capacity), Self);
        state.partitions.insert(secret_fingerprint, Arc::downgrade(&partition.0));
        partition
    }

    /// Returns the newest retained version.
    pub fn get_newest(&self) -> Option<Directory> {
        let state = self.0.read().unwrap_or_else(PoisonError::into_inner);
        let (_, entry) = state.entries.last_key_value()?;
        Some(Directory { contents: entry.contents.clone(), cache: Some(self.clone()) })
    }

    /// Returns the delta that led to `version`, if it is retained.
    pub fn get_delta(&self, version: DirectoryVersion) -> Option<Delta> {
        let state = self.0.read().unwrap_or_else(PoisonError::into_inner);
        state.entries.get(&version)?.derivation.as_ref().map(|(_, delta)| delta.clone())
    }

    pub(crate) fn find_successor(&self, previous_hash: u64, delta: &Delta) -> Option<Arc<Contents>> {
        let state = self.0.read().unwrap_or_else(PoisonError::into_inner);
        let entry = state.entries.get(&delta.version)?;
        let (cached_hash, cached_delta) = entry.derivation.as_ref()?;
        (*cached_hash == previous_hash && cached_delta == delta).then(|| entry.contents.clone())
    }

    /// Replaces `contents` by the cached value with the same history, or else caches it.
    pub(crate) fn intern_contents(&self, contents: &mut Arc<Contents>, derivation: Option<(u64, Delta)>) {
        let mut state = self.0.write().unwrap_or_else(PoisonError::into_inner);
        match state.entries.get_mut(&contents.version) {
            Some(entry) if entry.contents.history_hash == contents.history_hash => {
                *contents = entry.contents.clone();
                entry.derivation = entry.derivation.take().or(derivation);
            }
            _ => {
                state.entries.insert(contents.version, CacheEntry { derivation, contents: contents.clone() });
                if state.entries.len() > state.capacity {
                    state.entries.pop_first();
                }
            }
        }
    }
}

impl std::fmt::Debug for DirectoryCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("DirectoryCache").finish_non_exhaustive()
    }
}
