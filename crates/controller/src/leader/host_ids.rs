//! Gives the storage hosts different IDs, also if their names have the same hash.

use crate::state::State;
use compact_str::CompactString;
use listcast_directory::HostId;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub(super) struct HostIds {
    by_name: FxHashMap<CompactString, HostId>,
    used_ids: FxHashSet<HostId>,
}

impl HostIds {
    pub fn new(state: &State) -> Self {
        let storage_peers = state.directory.iter_peers().filter(|(_, record)| record.is_storage);
        let by_name: FxHashMap<_, _> = storage_peers
            .filter_map(|(index, record)| Some((state.tables.host_names.get(index.0 as usize)?.clone(), record.host)))
            .filter(|(name, _)| !name.is_empty())
            .collect();
        Self { used_ids: by_name.values().copied().collect(), by_name }
    }

    /// Returns the ID of the host called `name`. With `is_storage`, no other storage host has it.
    pub fn assign_id(&mut self, name: &str, is_storage: bool) -> HostId {
        if let Some(&id) = self.by_name.get(name) {
            return id;
        }
        let mut id = HostId::from_name(name);
        if is_storage {
            while !self.used_ids.insert(id) {
                id.0 = id.0.wrapping_add(1);
            }
            self.by_name.insert(name.into(), id);
        }
        id
    }
}
