//! Sets of keyed deadlines.

use crate::Time;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::time::Duration;

/// At most one deadline per key. A cancelled deadline is removed at once, so it causes no wake-up.
#[derive(Debug)]
pub struct Timers<K> {
    deadlines: FxHashMap<K, Time>,
    order: BTreeSet<(Time, K)>,
}

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self { deadlines: FxHashMap::default(), order: BTreeSet::new() }
    }
}

impl<K: Clone + Ord + Hash> Timers<K> {
    /// Sets or replaces the deadline of `key`.
    pub fn set(&mut self, key: K, deadline: Time) {
        match self.deadlines.insert(key.clone(), deadline) {
            Some(previous) if previous == deadline => return,
            Some(previous) => _ = self.order.remove(&(previous, key.clone())),
            None => {}
        }
        self.order.insert((deadline, key));
    }

    /// Returns whether `key` has a deadline.
    pub fn contains(&self, key: &K) -> bool {
        self.deadlines.contains_key(key)
    }

    /// Removes the deadline of `key`, if it has one.
    pub fn cancel(&mut self, key: &K) {
        if let Some((key, deadline)) = self.deadlines.remove_entry(key) {
            self.order.remove(&(deadline, key));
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
        if self.order.is_empty() { None } else { self.order.first().map(|(deadline, _)| *deadline) }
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
