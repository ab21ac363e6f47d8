//! Where a group stood at its shard's fork points. Unlike the ages of the backlog, this outlasts the messages.

use super::Group;
use crate::state::Header;
use listcast_group::Sequence;
use listcast_wire::PeerId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// As many generations as a client's history ID names.
const MAX_ENTRY_COUNT: usize = 8;

/// The log index of each fork point whose generation has added sequences, and the last sequence before those. Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ForkSequences(SmallVec<[(u64, Sequence); 1]>);

impl ForkSequences {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn add_entry(&mut self, entry: (u64, Sequence)) {
        if self.0.last().is_none_or(|last| last.0 < entry.0) {
            self.0.drain(..self.0.len().saturating_sub(MAX_ENTRY_COUNT - 1));
            self.0.push(entry);
        }
    }

    pub fn add_later_entries(&mut self, other: &Self) {
        other.0.iter().for_each(|&entry| self.add_entry(entry));
    }

    /// The result is exact unless its entry has been dropped, and an upper bound otherwise.
    pub fn find_sequence(&self, fork_index: u64) -> Option<Sequence> {
        self.0.iter().find(|(index, _)| *index >= fork_index).map(|&(_, sequence)| sequence)
    }
}

impl Group {
    /// Sets `last_sequence` for a send or a skip.
    pub(in crate::state) fn advance_sequence(&mut self, sequence: Sequence, header: &Header) {
        if let Some(fork_index) = header.fork_points.get_last_index() {
            self.fork_sequences.add_entry((fork_index, self.last_sequence));
        }
        self.last_sequence = sequence;
    }

    /// Returns the last sequence at the fork point `fork_index`, if the group or its recipient `peer` knows of a later one.
    pub(in crate::state) fn find_fork_sequence(&self, fork_index: u64, peer: PeerId) -> Option<Sequence> {
        let archived_sequence =
            self.find_recipient(peer).and_then(|recipient| recipient.find_fork_sequence(fork_index));
        self.fork_sequences.find_sequence(fork_index).into_iter().chain(archived_sequence).min()
    }
}
