//! Finds the groups in which a peer is behind, so that its arrival costs no scan of all groups.

use listcast_group::GroupName;
use listcast_wire::PeerId;
use std::collections::BTreeSet;

pub(super) const MIN_SWEEP_LENGTH: usize = 4096;

/// Has every peer that the last check of a group found behind, and some that have caught up or were archived since.
#[derive(Default)]
pub(super) struct LagIndex {
    /// No entry lacks its name. `None` only bounds the range of a peer.
    entries: BTreeSet<(PeerId, Option<GroupName>)>,
    /// The number of entries after the last sweep.
    swept_count: usize,
}

impl LagIndex {
    pub fn insert_group(&mut self, peer: PeerId, name: &GroupName) {
        self.entries.insert((peer, Some(name.clone())));
    }

    pub fn take_groups(&mut self, peer: PeerId) -> Vec<GroupName> {
        let count = self.entries.range((peer, None)..).take_while(|entry| entry.0 == peer).count();
        self.entries.extract_if((peer, None).., |_| true).take(count).filter_map(|entry| entry.1).collect()
    }

    /// Drops the obsolete entries if the index has doubled since the last time, or is twice the shard's `recipient_count`.
    pub fn sweep_entries(&mut self, recipient_count: usize, is_behind: impl Fn(PeerId, &GroupName) -> bool) {
        if self.entries.len() >= MIN_SWEEP_LENGTH.max(2 * self.swept_count.min(recipient_count)) {
            self.entries.retain(|(peer, name)| name.as_ref().is_some_and(|name| is_behind(*peer, name)));
            self.swept_count = self.entries.len();
        }
    }
}
