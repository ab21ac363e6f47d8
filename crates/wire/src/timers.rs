//! A set of keyed deadlines.

use crate::Time;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::hash::Hash;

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
        self.order.first().map(|(deadline, _)| *deadline)
    }
}
