//! The last deltas of a directory, which are stored with it. See `journal/bugs/bug-1027-restart-downloads-every-directory.md`.

use crate::snapshot::PEER_INDEXES_PER_CHUNK;
use crate::{Change, Delta, Directory};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// More than a peer applies between two saves of its directory.
const MAX_CHANGE_COUNT: usize = 16_384;

/// Consecutive deltas that end at a directory's version. After a restart of all peers, nobody else has them in memory.
/// A directory whose snapshot is one chunk keeps none, and no directory keeps more changes than its chunks hold peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "VecDeque<Delta>", into = "VecDeque<Delta>")]
pub struct RecentDeltas {
    deltas: VecDeque<Delta>,
    change_count: usize,
}

fn count_changes(delta: &Delta) -> usize {
    delta.changes.len().max(1)
}

impl RecentDeltas {
    /// Appends `delta`, which `directory` contains. A restore, which may skip versions, drops all deltas.
    pub fn push_delta(&mut self, delta: &Delta, directory: &Directory) {
        if !directory.needs_recent_deltas() || delta.changes.first() == Some(&Change::Restore) {
            return *self = Self::default();
        }
        self.change_count += count_changes(delta);
        self.deltas.push_back(delta.clone());
        let max_count =
            MAX_CHANGE_COUNT.min(directory.get_snapshot_chunk_count() as usize * PEER_INDEXES_PER_CHUNK as usize);
        while let Some(oldest) = self.deltas.pop_front_if(|_| self.change_count > max_count) {
            self.change_count -= count_changes(&oldest);
        }
    }

    /// Iterates over the deltas, oldest first, or over none unless they end at the version of `directory`.
    pub fn iter_deltas(&self, directory: &Directory) -> impl Iterator<Item = &Delta> + use<'_> {
        let is_current = self.deltas.back().is_some_and(|last| last.version == directory.version());
        self.deltas.iter().filter(move |_| is_current)
    }
}

impl Directory {
    /// Returns whether a snapshot is a download of several chunks, which [`RecentDeltas`] save.
    pub fn needs_recent_deltas(&self) -> bool {
        self.get_snapshot_chunk_count() > 1
    }
}

impl From<VecDeque<Delta>> for RecentDeltas {
    fn from(deltas: VecDeque<Delta>) -> Self {
        Self { change_count: deltas.iter().map(count_changes).sum(), deltas }
    }
}

impl From<RecentDeltas> for VecDeque<Delta> {
    fn from(recent: RecentDeltas) -> Self {
        recent.deltas
    }
}
