//! The deltas that have arrived after a gap.

use listcast_directory::Delta;
use listcast_wire::DirectoryVersion;
use std::collections::BTreeMap;

/// About 10,000 changes. Beyond it, the newest deltas are dropped and fetched again later.
const MAX_EARLY_BYTES: usize = 2 << 20;
/// The memory of an entry of the map, whose nodes may be half empty.
const ENTRY_BYTES: usize = 2 * size_of::<(DirectoryVersion, Delta)>();

#[derive(Default)]
pub(crate) struct EarlyDeltas {
    deltas: BTreeMap<DirectoryVersion, Delta>,
    byte_count: usize,
}

fn get_size(delta: &Delta) -> usize {
    ENTRY_BYTES + delta.get_heap_bytes()
}

impl EarlyDeltas {
    pub fn insert_delta(&mut self, delta: Delta) {
        self.byte_count += get_size(&delta);
        self.byte_count -= self.deltas.insert(delta.version, delta).as_ref().map_or(0, get_size);
        while self.byte_count > MAX_EARLY_BYTES
            && let Some((_, newest)) = self.deltas.pop_last()
        {
            self.byte_count -= get_size(&newest);
        }
    }

    /// Returns the delta that leads to `version`, and drops the earlier ones.
    pub fn take_delta(&mut self, version: DirectoryVersion) -> Option<Delta> {
        while let Some(entry) = self.deltas.first_entry().filter(|entry| *entry.key() <= version) {
            let delta = entry.remove();
            self.byte_count -= get_size(&delta);
            if delta.version == version {
                return Some(delta);
            }
        }
        if self.deltas.is_empty() {
            // An emptied map keeps its root node.
            self.deltas = BTreeMap::new();
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::Change;
    use listcast_wire::PeerIndex;

    #[test]
    fn keeps_the_oldest_deltas_within_the_byte_limit() {
        let mut early = EarlyDeltas::default();
        for version in (2..100).rev().chain(2..100) {
            let changes = vec![Change::SetControllers { controllers: vec![PeerIndex(0); 50_000] }];
            early.insert_delta(Delta { version, parent_hash: [0; 3], changes });
        }
        // Ten deltas of 200 kB fit.
        assert!((3..100).filter(|&version| early.take_delta(version).is_some()).eq(3..12));
        assert_eq!(early.byte_count, 0);
    }
}
