//! Sets of keyed deadlines.

use crate::Time;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::time::Duration;

/// At most one deadline per key. A cancelled deadline is removed at once, so it causes no wake-up. Equal deadlines
/// are due in the order in which they were set.
#[derive(Debug)]
pub struct Timers<K> {
    /// Each deadline has a serial number, which compares faster than a key.
    deadlines: FxHashMap<K, (Time, u64)>,
    order: BTreeMap<(Time, u64), K>,
    set_count: u64,
}

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self { deadlines: FxHashMap::default(), order: BTreeMap::new(), set_count: 0 }
    }
}

impl<K: Clone + Eq + Hash> Timers<K> {
    /// Sets or replaces the deadline of `key`.
    pub fn set(&mut self, key: K, deadline: Time) {
        self.set_count += 1;
        let position = (deadline, self.set_count);
        match self.deadlines.entry(key.clone()) {
            Entry::Occupied(previous) if previous.get().0 == deadline => return,
            Entry::Occupied(mut previous) => _ = self.order.remove(&previous.insert(position)),
            Entry::Vacant(entry) => _ = entry.insert(position),
        }
        self.order.insert(position, key);
    }

    /// Returns whether `key` has a deadline.
    pub fn contains(&self, key: &K) -> bool {
        self.deadlines.contains_key(key)
    }

    /// Removes the deadline of `key`, if it has one.
    pub fn cancel(&mut self, key: &K) {
        if let Some(position) = self.deadlines.remove(key) {
            self.order.remove(&position);
        }
    }

    /// Removes and returns a key whose deadline is at or before `now`.
    pub fn pop_due(&mut self, now: Time) -> Option<K> {
        self.get_earliest().filter(|&deadline| deadline <= now)?;
        let (_, key) = self.order.pop_first()?;
        self.deadlines.remove(&key);
        Some(key)
    }

    /// Returns the earliest deadline.
    pub fn get_earliest(&self) -> Option<Time> {
        // An emptied set keeps its root node, which would be a cache miss.
        if self.order.is_empty() { None } else { self.order.first_key_value().map(|((deadline, _), _)| *deadline) }
    }
}

/// Deadlines with slack, merged into batches so that many keys share one wake-up. They cannot be cancelled.
#[derive(Debug)]
pub struct TimerBatches<K> {
    batches: BTreeMap<Time, Vec<K>>,
}

impl<K> Default for TimerBatches<K> {
    fn default() -> Self {
        Self { batches: BTreeMap::new() }
    }
}

/// A longer batch would save few wake-ups, and delay other inputs by milliseconds.
const FULL_BATCH_LENGTH: usize = 1024;

impl<K> TimerBatches<K> {
    /// Adds `key` to a batch that is due at most `slack` after `earliest`.
    pub fn insert(&mut self, key: K, earliest: Time, slack: Duration) {
        match self.batches.range_mut(earliest..=earliest + slack).find(|(_, batch)| batch.len() < FULL_BATCH_LENGTH) {
            Some((_, batch)) => batch.push(key),
            None => self.batches.entry(earliest + slack).or_default().push(key),
        }
    }

    /// Removes and returns a batch that is due at or before `now`.
    pub fn pop_due(&mut self, now: Time) -> Option<Vec<K>> {
        self.batches.first_entry().filter(|batch| *batch.key() <= now).map(|batch| batch.remove())
    }

    /// Returns the earliest deadline.
    pub fn get_earliest(&self) -> Option<Time> {
        self.batches.keys().next().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_batch_takes_no_later_key() {
        let mut batches = TimerBatches::default();
        (0..2500).for_each(|key| batches.insert(key, Time(key), Duration::from_secs(1)));
        let lengths = std::iter::from_fn(|| batches.pop_due(Time(1_002_500))).map(|batch| batch.len());
        assert_eq!(lengths.collect::<Vec<_>>(), [1024, 1024, 452]);
    }
}
