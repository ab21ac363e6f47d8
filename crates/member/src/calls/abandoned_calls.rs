//! The groups whose last write has timed out in flight. It may still take effect, until a later call of its group is logged.

use listcast_group::GroupName;
use rustc_hash::FxHashMap;

/// Beyond this number, the groups are forgotten, and every group counts as having such a write.
const MAX_GROUP_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct AbandonedCalls {
    counters: FxHashMap<GroupName, u64>,
    /// The highest counter of the forgotten groups.
    forgotten_counter: u64,
}

impl AbandonedCalls {
    pub fn insert_call(&mut self, group: &GroupName, counter: u64) {
        if self.counters.len() >= MAX_GROUP_COUNT {
            self.forgotten_counter =
                std::mem::take(&mut self.counters).into_values().fold(self.forgotten_counter, u64::max);
        }
        let highest_counter = self.counters.entry(group.clone()).or_default();
        *highest_counter = counter.max(*highest_counter);
    }

    /// Records that the call `counter` of `group` is logged, so that no earlier one can be any more.
    pub fn record_logged_call(&mut self, group: &GroupName, counter: u64) {
        if !self.counters.is_empty() && self.counters.get(group).is_some_and(|&abandoned| abandoned < counter) {
            self.counters.remove(group);
        }
    }

    /// Returns the highest counter of `group` that may still take effect, or 0.
    pub fn get_highest_counter(&self, group: &GroupName) -> u64 {
        self.counters.get(group).copied().unwrap_or(0).max(self.forgotten_counter)
    }
}
