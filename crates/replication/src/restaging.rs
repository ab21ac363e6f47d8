//! Bounds the copies of a busy record that one checkpoint stages. See `journal/bugs/bug-1101-busy-record-fills-memory.md`.

use bytes::Bytes;
use listcast_storage::KeyRange;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// A smaller record is staged as often as it changes, which costs about as much as the entries that change it.
const MIN_TRACKED_BYTES: usize = 1 << 10;
/// Any other is staged this often before the last step, and only once if it has `MIN_LARGE_BYTES`.
const MAX_EARLY_COPY_COUNT: u8 = 2;
const MIN_LARGE_BYTES: usize = 128 << 10;

/// A large record that has changed after its early copy gets none in this many checkpoints, if each has to store it.
const SKIPPED_COPY_COUNT: u8 = 8;

#[derive(Default)]
pub(crate) struct Restaging {
    /// The early copies of each tracked record since the last checkpoint started.
    copy_counts: FxHashMap<Bytes, u8>,
    /// The records that get no early copy, each with the number of checkpoints for which that lasts.
    busy_records: FxHashMap<Bytes, u8>,
    /// The records that have changed since their last copy, and are no longer dirty.
    pub deferred_keys: BTreeSet<Bytes>,
}

impl Restaging {
    /// Returns whether the changed record `key` is left to the last step.
    pub fn defer_record(&mut self, key: &Bytes) -> bool {
        let is_deferred = self.copy_counts.get(key).is_some_and(|&count| count >= MAX_EARLY_COPY_COUNT)
            || self.busy_records.contains_key(key);
        self.deferred_keys.extend(is_deferred.then(|| key.clone()));
        is_deferred
    }

    /// Counts an early copy of the record `key`, whose value has `value_bytes`.
    pub fn count_copy(&mut self, key: Bytes, value_bytes: usize) {
        if value_bytes >= MIN_TRACKED_BYTES {
            *self.copy_counts.entry(key).or_default() +=
                if value_bytes < MIN_LARGE_BYTES { 1 } else { MAX_EARLY_COPY_COUNT };
        }
    }

    /// Must accompany the last step's copy of the deferred record `key`, in the checkpoint of `finished`.
    pub fn record_last_copy(&mut self, finished: &Self, key: &Bytes, value_bytes: usize) {
        let count = finished.busy_records.get(key).map_or(SKIPPED_COPY_COUNT, |count| count - 1);
        self.busy_records.extend((value_bytes >= MIN_LARGE_BYTES && count > 0).then(|| (key.clone(), count)));
    }

    /// Removes and returns the deferred records of `keys`, the upper half of a split.
    pub fn split_off(&mut self, keys: &KeyRange) -> Self {
        Self { deferred_keys: self.deferred_keys.split_off(&keys.start), ..Self::default() }
    }
}
