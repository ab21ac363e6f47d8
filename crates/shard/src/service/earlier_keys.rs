//! Counts the idempotency keys from before the upgrade, which only their rows know. It reads one group at a time, and
//! logs each step, so a new primary continues after it.

use super::Server;
use crate::state::entry::{EarlierKeys, Entry};
use crate::state::group::Lifecycle;
use crate::state::hash_ordered_map::{END_PREFIX, HashPrefix};
use crate::state::rows;
use itertools::Itertools;
use listcast_group::GroupName;
use listcast_storage::{Read, ReadId, ReadResult, Region};
use listcast_wire::Time;
use std::collections::BTreeMap;
use std::time::Duration;

const READ_BYTES: usize = 64 << 10;
/// The delay after a read that no replica could answer, and while the log is backlogged.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct KeyCounter {
    /// The end of the running step.
    end_prefix: Option<HashPrefix>,
    /// The rows that the step has yet to count. `read_id` is for the last element.
    regions: Vec<(GroupName, Region)>,
    read_id: Option<ReadId>,
    /// The key counts of each group, by the last index of their generation.
    counts: BTreeMap<GroupName, BTreeMap<u64, u64>>,
    pub retry_time: Option<Time>,
}

impl Server<'_> {
    pub(super) fn count_earlier_keys(&mut self) {
        let counter = &mut self.service.key_counter;
        counter.retry_time.take_if(|time| *time <= self.context.now);
        if counter.read_id.is_some() || counter.retry_time.is_some() {
            return;
        }
        while let Some((first_index, last_index)) = self.state.header.generations.get_key_indexes()
            && self.state.header.uncounted_prefix < END_PREFIX
        {
            if self.is_backlogged() {
                self.service.key_counter.retry_time = Some(self.context.now + RETRY_DELAY);
                return;
            } else if let Some((_, region)) = self.service.key_counter.regions.last() {
                self.service.key_counter.read_id = Some(self.start_read(Read::Scan(region.clone()), READ_BYTES));
                return;
            } else if let Some(end_prefix) = self.service.key_counter.end_prefix.take() {
                self.append_key_counts(end_prefix);
            } else {
                let range = self.state.groups.get_step_range(self.state.header.uncounted_prefix);
                self.service.key_counter.end_prefix = Some(range.end);
                let groups = self.state.groups.iter_range(range);
                self.service.key_counter.regions = groups
                    .filter(|(_, group)| group.last_sequence > 0 && group.lifecycle != Lifecycle::Retired)
                    .map(|(name, _)| (name.clone(), rows::get_key_region(name, first_index..=last_index)))
                    .collect();
            }
        }
    }

    fn append_key_counts(&mut self, end_prefix: HashPrefix) {
        let list_keys = |counts: BTreeMap<u64, u64>| {
            let generations = self.state.header.generations.iter_earlier_keys();
            generations
                .filter_map(|keys| Some(EarlierKeys { key_count: *counts.get(&keys.last_index)?, ..keys }))
                .collect()
        };
        let counts = std::mem::take(&mut self.service.key_counter.counts);
        let groups = counts.into_iter().map(|(name, counts)| (name, list_keys(counts))).collect();
        self.append_untimed_entry(Entry::CountEarlierKeys { end_prefix, groups });
    }

    /// Returns `result` unless the count has started that read.
    pub(super) fn handle_key_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let counter = &mut self.service.key_counter;
        if counter.read_id.take_if(|read_id| *read_id == id).is_none() {
            return Some(result);
        } else if !result.is_complete {
            counter.retry_time = Some(self.context.now + RETRY_DELAY);
            return None;
        }
        let (name, region) = counter.regions.pop()?;
        counter.regions.extend(region.subtract(&result.covered).into_iter().map(|rest| (name.clone(), rest)));
        let indexes =
            result.rows.iter().dedup_by(|first, second| first.key == second.key).map(|row| row.index).collect_vec();
        for keys in self.state.header.generations.iter_earlier_keys() {
            let key_count = indexes.iter().filter(|index| (keys.first_index..=keys.last_index).contains(index)).count();
            if key_count > 0 {
                *counter.counts.entry(name.clone()).or_default().entry(keys.last_index).or_default() +=
                    key_count as u64;
            }
        }
        None
    }
}
