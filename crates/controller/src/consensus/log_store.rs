//! The Raft log and the applied state in memory.

use super::message::LogEntry;
use crate::state::{Batch, RaftId, RaftMember, State, StateError};
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

/// The number of applied entries that compaction keeps for followers that lag.
const RETAINED_ENTRY_COUNT: u64 = 128;

#[derive(Default)]
pub(crate) struct LogStore {
    pub hard_state: HardState,
    /// The state at `applied_index`. Absent until a learner has its first snapshot.
    pub state: Option<State>,
    pub applied_index: u64,
    /// The last term in which the log received a snapshot while it was incomplete.
    pub catch_up_term: u64,
    /// The index and term of the entry before `entries`.
    base: (u64, u64),
    entries: Vec<Entry>,
}

impl LogStore {
    pub fn install_state(&mut self, state: Option<State>, index: u64, term: u64) {
        (self.state, self.applied_index, self.base) = (state, index, (index, term));
        self.entries.clear();
        self.hard_state.commit = self.hard_state.commit.max(index);
    }

    /// Appends `entry`, replacing the entries from its index on.
    pub fn append_entry(&mut self, entry: Entry) -> Result<(), StateError> {
        if entry.index <= self.applied_index || entry.index > self.get_last_index() + 1 {
            return Err(StateError::Inconsistent("an entry does not continue the log"));
        }
        self.entries.truncate((entry.index - self.base.0 - 1) as usize);
        self.entries.push(entry);
        Ok(())
    }

    /// Applies the entry after `applied_index` and returns its contents.
    pub fn apply_next_entry(&mut self) -> Result<Batch, StateError> {
        let entry =
            self.get_unapplied_entries().first().ok_or(StateError::Inconsistent("a committed entry is missing"));
        let batch = decode_batch(entry?)?;
        self.state.as_mut().ok_or(StateError::Inconsistent("an entry precedes the snapshot"))?.apply_batch(&batch)?;
        self.applied_index += 1;
        Ok(batch)
    }

    pub fn compact_entries(&mut self) {
        let applied_count = self.applied_index - self.base.0;
        if applied_count >= 2 * RETAINED_ENTRY_COUNT {
            let last_dropped = self.entries.drain(..(applied_count - RETAINED_ENTRY_COUNT) as usize).next_back();
            self.base = last_dropped.map_or(self.base, |entry| (entry.index, entry.term));
        }
    }

    pub fn get_last_index(&self) -> u64 {
        self.base.0 + self.entries.len() as u64
    }

    /// Returns whether the log may lack entries that an erased disk had acknowledged. A snapshot has only applied
    /// entries, so the others are certain to be there only with an entry of its sender's term.
    pub fn is_incomplete(&self) -> bool {
        self.state.is_none() || self.entries.last().map_or(self.base.1, |entry| entry.term) < self.catch_up_term
    }

    pub fn get_unapplied_entries(&self) -> &[Entry] {
        &self.entries[(self.applied_index - self.base.0) as usize..]
    }

    pub fn get_applied_term(&self) -> u64 {
        raft::Storage::term(self, self.applied_index).unwrap_or_default()
    }

    pub fn get_members(&self) -> &[RaftMember] {
        self.state.as_ref().map_or(&[], |state| &state.tables.members)
    }

    pub fn iter_voters(&self) -> impl Iterator<Item = RaftId> {
        self.get_members().iter().filter(|member| member.is_voter).map(|member| member.raft_id)
    }

    pub fn is_sole_voter(&self, raft_id: RaftId) -> bool {
        self.iter_voters().eq([raft_id])
    }
}

pub(super) fn decode_batch(entry: &Entry) -> Result<Batch, StateError> {
    let payload = LogEntry::from(entry).payload;
    Ok(if payload.is_empty() { Batch::default() } else { listcast_wire::decode(&payload)? })
}

pub(super) fn create_conf_state(members: &[RaftMember]) -> ConfState {
    let select_ids =
        |is_voter| members.iter().filter(move |member| member.is_voter == is_voter).map(|member| member.raft_id);
    ConfState::from((select_ids(true), select_ids(false)))
}

impl raft::Storage for LogStore {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.hard_state.clone(), create_conf_state(self.get_members())))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let start = low.checked_sub(self.base.0 + 1).ok_or(StorageError::Compacted)? as usize;
        let entries = self.entries.get(start..start + high.saturating_sub(low) as usize);
        let mut entries = entries.ok_or(StorageError::Unavailable)?.to_vec();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.0).ok_or(StorageError::Compacted)? {
            0 => Ok(self.base.1),
            offset => Ok(self.entries.get(offset as usize - 1).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let state = self.state.as_ref().ok_or(StorageError::SnapshotTemporarilyUnavailable)?;
        let mut snapshot = Snapshot { data: state.encode_snapshot(), ..Snapshot::default() };
        snapshot.mut_metadata().index = self.applied_index;
        snapshot.mut_metadata().term = self.get_applied_term();
        Ok(snapshot)
    }
}
