//! The records that hold the [parts](super::group::Part) of the large groups.

use super::group::{Group, Part, PartNumber};
use super::{ShardState, rows};
use listcast_directory::ShardId;
use listcast_group::GroupName;
use listcast_storage::StorageError;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
struct PartSets {
    /// The parts that have not changed since they were stored, and that are not empty.
    clean: BTreeSet<PartNumber>,
    dirty: BTreeSet<PartNumber>,
}

/// Equal names with different homes have different records.
type GroupKey = (u64, GroupName);

fn get_group_key(name: &GroupName) -> GroupKey {
    (name.get_hash(), name.clone())
}

#[derive(Default)]
pub(super) struct PartTable {
    groups: BTreeMap<GroupKey, PartSets>,
    /// The groups with a dirty part, and the number of those parts.
    dirty_groups: BTreeSet<GroupKey>,
    pub dirty_count: usize,
    /// The parts that wait for the header, because the records arrive in any order.
    restored: BTreeMap<GroupKey, BTreeMap<PartNumber, Part>>,
}

impl PartTable {
    pub fn mark_dirty(&mut self, name: &GroupName, numbers: Vec<PartNumber>) {
        if numbers.is_empty() {
            return;
        }
        let sets = self.groups.entry(get_group_key(name)).or_default();
        if sets.dirty.is_empty() {
            self.dirty_groups.insert(get_group_key(name));
        }
        for number in numbers {
            sets.clean.remove(&number);
            self.dirty_count += usize::from(sets.dirty.insert(number));
        }
    }

    pub fn mark_group_dirty(&mut self, name: &GroupName) {
        let clean = self.groups.get(&get_group_key(name)).into_iter().flat_map(|sets| &sets.clean);
        self.mark_dirty(name, clean.copied().collect());
    }

    pub fn mark_all_dirty(&mut self) {
        Vec::from_iter(self.groups.keys().cloned()).iter().for_each(|(_, name)| self.mark_group_dirty(name));
    }

    pub fn restore_record(&mut self, name: &GroupName, number: PartNumber, part: Option<Part>) {
        let parts = self.restored.entry(get_group_key(name)).or_default();
        _ = match part {
            Some(part) => parts.insert(number, part),
            None => parts.remove(&number),
        };
    }

    /// Removes and returns the parts of the groups of `shard`.
    pub fn extract_shard(&mut self, shard: ShardId) -> Self {
        let groups = BTreeMap::from_iter(self.groups.extract_if(.., |(hash, _), _| shard.contains_hash(*hash)));
        let dirty_count = groups.values().map(|sets| sets.dirty.len()).sum();
        self.dirty_count -= dirty_count;
        let dirty_groups = self.dirty_groups.extract_if(.., |(hash, _)| shard.contains_hash(*hash)).collect();
        Self { groups, dirty_groups, dirty_count, restored: BTreeMap::new() }
    }
}

impl ShardState {
    /// Returns the parts of `group` that are not empty.
    pub(super) fn iter_part_numbers(&self, name: &GroupName, group: &Group) -> impl Iterator<Item = PartNumber> {
        let sets =
            group.get_parted_tables().contains(&true).then(|| self.parts.groups.get(&get_group_key(name))).flatten();
        sets.into_iter()
            .flat_map(|sets| sets.clean.iter().chain(sets.dirty.iter().filter(|&&next| group.has_part(next))))
            .copied()
    }

    pub(super) fn pop_dirty_part(&mut self) -> Option<(GroupName, PartNumber)> {
        let table = &mut self.parts;
        let key @ (_, name) = &table.dirty_groups.first()?.clone();
        let sets = table.groups.get_mut(key).expect("a dirty group has parts");
        let number = sets.dirty.pop_first().expect("a dirty group has a dirty part");
        sets.clean.extend(self.groups.get(name).is_some_and(|group| group.has_part(number)).then_some(number));
        table.dirty_count -= 1;
        if sets.dirty.is_empty() {
            table.dirty_groups.remove(key);
            if sets.clean.is_empty() {
                table.groups.remove(key);
            }
        }
        Some((name.clone(), number))
    }

    /// Adds the restored parts to their groups. Must follow the last record.
    pub(super) fn assemble_groups(&mut self) -> Result<(), StorageError> {
        for (key, parts) in std::mem::take(&mut self.parts.restored).into_iter().filter(|(_, parts)| !parts.is_empty())
        {
            let (name, clean, mut all) = (key.1.clone(), parts.keys().copied().collect(), Part::default());
            parts.into_values().for_each(|part| all.append_part(part));
            self.erased_keys.extend(all.iter_deleted().map(|sequence| rows::get_message_key(&name, sequence).into()));
            let mut group = self.groups.get(&name).cloned();
            if group.as_mut().and_then(|group| group.restore_parts(all)).is_none() {
                return Err(StorageError(format!("group {name:?} has parts of a table that its record lacks")));
            }
            self.parts.groups.insert(key, PartSets { clean, dirty: BTreeSet::new() });
            self.replace_group(name, group);
        }
        Ok(())
    }
}
