//! Finds the groups in which a peer is behind, so that its arrival costs no scan of all groups.

use super::watch::is_behind;
use crate::state::ShardState;
use crate::state::group::Group;
use crate::state::hash_ordered_map::{HashOrdered, HashPrefix};
use listcast_group::GroupName;
use listcast_wire::{PeerId, Threshold, ThresholdKind};
use std::collections::BTreeSet;

pub(super) const MIN_SWEEP_LENGTH: Threshold<usize> = Threshold::new(ThresholdKind::Scan, 4096, 1);
const SWEEP_STEP_LENGTH: usize = 512;
/// A group with more recipients has one key, which every arrival looks at, instead of one for each of them.
const MAX_INDEXED_RECIPIENT_COUNT: Threshold<u64> = Threshold::new(ThresholdKind::Scan, 1024, 3);
/// Takes the place of the peer in such a key.
const ANY_PEER: HashPrefix = HashPrefix::MAX;

/// Has every peer that the last check of a group found behind, and some that have caught up or were archived since.
#[derive(Default)]
pub(super) struct LagIndex {
    /// The hash prefixes of a peer and of a group.
    keys: BTreeSet<(HashPrefix, HashPrefix)>,
    /// The keys that the sweep has yet to examine: two for each insertion, so that it outruns them.
    sweep_debt: usize,
    sweep_cursor: (HashPrefix, HashPrefix),
}

impl LagIndex {
    pub fn insert_group(&mut self, peer: PeerId, name: &GroupName, group: &Group) {
        let is_large = group.get_sizes().recipient_count > MAX_INDEXED_RECIPIENT_COUNT.get();
        let key = (if is_large { ANY_PEER } else { peer.get_prefix() }, name.get_prefix());
        self.sweep_debt += 2 * usize::from(self.keys.insert(key));
    }

    /// Returns the hash prefixes of the groups in which `peer` may be behind. Other peers may share its keys, so only
    /// the sweep removes them.
    pub fn list_groups(&self, peer: PeerId) -> Vec<HashPrefix> {
        let own_keys = self.keys.range((peer.get_prefix(), 0)..=(peer.get_prefix(), HashPrefix::MAX));
        own_keys.chain(self.keys.range((ANY_PEER, 0)..)).map(|&(_, prefix)| prefix).collect()
    }

    /// Drops some obsolete keys, if there are more keys than `state` has recipients in memory.
    pub fn sweep_entries(&mut self, state: &ShardState) {
        let step_length = SWEEP_STEP_LENGTH.max(std::mem::take(&mut self.sweep_debt));
        if self.keys.len() <= MIN_SWEEP_LENGTH.get().max(state.sizes.recipient_count as usize / 4 * 5) {
            return;
        }
        let examined: Vec<_> = self.keys.range(self.sweep_cursor..).take(step_length + 1).copied().collect();
        self.sweep_cursor = examined.get(step_length).copied().unwrap_or_default();
        for key @ (peer_prefix, group_prefix) in examined {
            let is_needed = state.groups.iter_prefix(group_prefix).any(|(_, group)| {
                let mut laggards = group.iter_recipients().filter(|next| is_behind(next, group.last_sequence));
                laggards.any(|next| peer_prefix == ANY_PEER || peer_prefix == next.peer.get_prefix())
            });
            if !is_needed {
                self.keys.remove(&key);
            }
        }
    }
}
