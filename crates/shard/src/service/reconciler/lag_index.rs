//! Finds the groups in which a peer is behind, so that its arrival costs no scan of all groups.

use listcast_group::GroupName;
use listcast_wire::PeerId;
use rustc_hash::{FxHashMap, FxHashSet};

pub(super) const MIN_SWEEP_LENGTH: usize = 4096;

/// In a fleet, most peers have one group in a shard, which needs no allocation.
#[derive(Default)]
struct GroupNames {
    first: Option<GroupName>,
    others: FxHashSet<GroupName>,
}

impl GroupNames {
    fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.others.len()
    }
}

/// Has every peer that the last check of a group found behind, and some that have caught up or were archived since.
#[derive(Default)]
pub(super) struct LagIndex {
    groups: FxHashMap<PeerId, GroupNames>,
    entry_count: usize,
    /// The number of entries after the last sweep.
    swept_count: usize,
}

impl LagIndex {
    pub fn insert_group(&mut self, peer: PeerId, name: &GroupName) {
        let names = self.groups.entry(peer).or_default();
        if names.first.as_ref() != Some(name) && !names.others.contains(name) {
            names.others.extend(names.first.replace(name.clone()));
            self.entry_count += 1;
        }
    }

    pub fn take_groups(&mut self, peer: PeerId) -> Vec<GroupName> {
        let names = self.groups.remove(&peer).unwrap_or_default();
        self.entry_count -= names.len();
        names.first.into_iter().chain(names.others).collect()
    }

    /// Drops the obsolete entries if the index has doubled since the last time, or is twice the shard's `recipient_count`.
    pub fn sweep_entries(&mut self, recipient_count: usize, is_behind: impl Fn(PeerId, &GroupName) -> bool) {
        if self.entry_count >= MIN_SWEEP_LENGTH.max(2 * self.swept_count.min(recipient_count)) {
            self.groups.retain(|&peer, names| {
                names.first.take_if(|name| !is_behind(peer, name));
                names.others.retain(|name| is_behind(peer, name));
                names.others.shrink_to(2 * names.others.len());
                names.len() > 0
            });
            self.groups.shrink_to(2 * self.groups.len());
            self.entry_count = self.groups.values().map(GroupNames::len).sum();
            self.swept_count = self.entry_count;
        }
    }
}
