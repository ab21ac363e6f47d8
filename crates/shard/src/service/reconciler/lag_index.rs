//! Finds the groups in which a peer is behind, so that its arrival costs no scan of all groups.

use listcast_group::GroupName;
use listcast_wire::PeerId;
use rustc_hash::{FxHashMap, FxHashSet};

pub(super) const MIN_SWEEP_LENGTH: usize = 4096;

/// Has every peer that the last check of a group found behind, and some that have caught up since.
#[derive(Default)]
pub(super) struct LagIndex {
    groups: FxHashMap<PeerId, FxHashSet<GroupName>>,
    entry_count: usize,
    /// The number of entries after the last sweep.
    swept_count: usize,
}

impl LagIndex {
    pub fn insert_group(&mut self, peer: PeerId, name: &GroupName) {
        let names = self.groups.entry(peer).or_default();
        self.entry_count += usize::from(!names.contains(name) && names.insert(name.clone()));
    }

    pub fn take_groups(&mut self, peer: PeerId) -> FxHashSet<GroupName> {
        let names = self.groups.remove(&peer).unwrap_or_default();
        self.entry_count -= names.len();
        names
    }

    /// Drops the obsolete entries if the index has doubled since the last time.
    pub fn sweep_entries(&mut self, is_behind: impl Fn(PeerId, &GroupName) -> bool) {
        if self.entry_count >= MIN_SWEEP_LENGTH.max(2 * self.swept_count) {
            self.groups.retain(|&peer, names| {
                names.retain(|name| is_behind(peer, name));
                !names.is_empty()
            });
            self.entry_count = self.groups.values().map(FxHashSet::len).sum();
            self.swept_count = self.entry_count;
        }
    }
}
