//! Finds the groups in which a peer is behind, so that its arrival costs no scan of all groups.

use crate::state::hash_ordered_map::{HashOrdered, HashPrefix};
use listcast_group::GroupName;
use listcast_wire::PeerId;
use std::collections::BTreeSet;

pub(super) const MIN_SWEEP_LENGTH: usize = 4096;
const SWEEP_STEP_LENGTH: usize = 512;

/// The halves of a peer's ID, which compare faster than its bytes, and the prefix of a group's hash.
type Key = (u64, u64, HashPrefix);

fn create_key(peer: PeerId, prefix: HashPrefix) -> Key {
    let number = u128::from_le_bytes(peer.0);
    (number as u64, (number >> u64::BITS) as u64, prefix)
}

/// Has every peer that the last check of a group found behind, and some that have caught up or were archived since.
#[derive(Default)]
pub(super) struct LagIndex {
    keys: BTreeSet<Key>,
    /// The keys that the sweep has yet to examine: two for each insertion, so that it outruns them.
    sweep_debt: usize,
    sweep_cursor: Key,
}

impl LagIndex {
    pub fn insert_group(&mut self, peer: PeerId, name: &GroupName) {
        self.sweep_debt += 2 * usize::from(self.keys.insert(create_key(peer, name.get_prefix())));
    }

    /// Removes and returns the hash prefixes of the groups of `peer`.
    pub fn take_groups(&mut self, peer: PeerId) -> Vec<HashPrefix> {
        let range = create_key(peer, 0)..=create_key(peer, HashPrefix::MAX);
        self.keys.extract_if(range, |_| true).map(|(.., prefix)| prefix).collect()
    }

    /// Drops some obsolete keys. The shard has `recipient_count` recipients in memory.
    pub fn sweep_entries(&mut self, recipient_count: usize, is_behind: impl Fn(PeerId, HashPrefix) -> bool) {
        let step_length = SWEEP_STEP_LENGTH.max(std::mem::take(&mut self.sweep_debt));
        if self.keys.len() > MIN_SWEEP_LENGTH.max(recipient_count + recipient_count / 4) {
            let examined: Vec<_> = self.keys.range(self.sweep_cursor..).take(step_length + 1).copied().collect();
            self.sweep_cursor = examined.get(step_length).copied().unwrap_or_default();
            for key @ (low, high, prefix) in examined {
                if !is_behind(PeerId((u128::from(high) << u64::BITS | u128::from(low)).to_le_bytes()), prefix) {
                    self.keys.remove(&key);
                }
            }
        }
    }
}
