//! The log and the applied state in memory. It outlives the Raft instance that wrote it.

use crate::configuration::{Configuration, Processes, RaftId};
use crate::raft_message::get_payload;
use crate::{ConsensusError, FinalId, Generation, ImportedLog, Loss, StateMachine};
use bytes::Bytes;
use listcast_wire::PeerId;
use raft::eraftpb::{Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The number of applied entries that compaction keeps for followers that lag.
const RETAINED_ENTRY_COUNT: u64 = 128;

/// The end of a log. The best log has the greatest position (rule 7).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub generation: Generation,
    pub term: u64,
    pub index: u64,
}

pub(crate) struct Log<M: StateMachine> {
    /// The state and the configuration are those at `applied_index`.
    pub state: M,
    pub configuration: Configuration,
    pub applied_index: u64,
    pub commit_index: u64,
    /// The group's final ID, if this log is known not to be of its history (rules 12, 15 and 16).
    pub superseding_id: Option<FinalId>,
    /// The outputs of the applied entries that have not been published.
    pub outputs: Vec<M::Output>,
    /// The index and term of the entry before `entries`.
    base: (u64, u64),
    entries: Vec<Entry>,
}

/// Splits an entry into the configuration that it sets and its command, which may be empty.
fn decode_entry(entry: &Entry) -> Result<(Option<Configuration>, &[u8]), ConsensusError> {
    let mut payload = &get_payload(entry)[..];
    let has_configuration = entry.entry_type == EntryType::EntryConfChangeV2;
    Ok((has_configuration.then(|| Configuration::take_decoded(&mut payload)).transpose()?, payload))
}

impl<M: StateMachine> Log<M> {
    pub fn new(state: M, configuration: Configuration, index: u64, term: u64) -> Box<Self> {
        Box::new(Self {
            state,
            configuration,
            applied_index: index,
            commit_index: index,
            superseding_id: None,
            outputs: Vec::new(),
            base: (index, term),
            entries: Vec::new(),
        })
    }

    /// Creates a log of generation 0, whose Raft IDs no process has.
    pub fn from_import(import: ImportedLog<M>) -> Box<Self> {
        let ImportedLog { committed_voters, last_voters, .. } = &import;
        let assign_ids = |voters: &BTreeSet<PeerId>| {
            let processes = committed_voters.union(last_voters).copied().zip(1..);
            processes.filter(|(peer_id, _)| voters.contains(peer_id)).collect()
        };
        let configuration = Configuration {
            log_id: (committed_voters.len().max(last_voters.len()) > 1).then_some(import.final_id),
            is_final: committed_voters.len() > 1,
            voters: assign_ids(last_voters),
            outgoing_voters: if committed_voters == last_voters {
                Processes::new()
            } else {
                assign_ids(committed_voters)
            },
            ..Configuration::default()
        };
        Self::new(import.state, configuration, import.last_index, import.last_term)
    }

    pub fn decode_snapshot(mut bytes: &[u8], index: u64, term: u64) -> Result<Box<Self>, ConsensusError> {
        if ![index, term].iter().all(|counter| (1..u64::MAX / 2).contains(counter)) {
            return Err(ConsensusError::Invalid(format!("a snapshot has index {index} and term {term}")));
        }
        let configuration = Configuration::take_decoded(&mut bytes)?;
        Ok(Self::new(M::decode_snapshot(bytes)?, configuration, index, term))
    }

    pub fn encode_snapshot(&self) -> Bytes {
        let mut buffer = Vec::new();
        listcast_wire::encode_into(&self.configuration, &mut buffer);
        self.state.encode_snapshot(&mut buffer);
        buffer.into()
    }

    /// Appends `entry`, replacing the entries from its index on.
    pub fn append_entry(&mut self, entry: Entry) -> Result<(), ConsensusError> {
        if entry.index <= self.applied_index || entry.index > self.get_last_index() + 1 {
            return Err(ConsensusError::Invalid(format!("entry {} does not continue the log", entry.index)));
        }
        decode_entry(&entry)?;
        self.entries.truncate((entry.index - self.base.0 - 1) as usize);
        self.entries.push(entry);
        Ok(())
    }

    /// Applies the entry after `applied_index`. Returns the configuration that it replaces, if it has a new one.
    pub fn apply_next_entry(&mut self) -> Result<Option<Configuration>, ConsensusError> {
        let entry = self.entries.get((self.applied_index - self.base.0) as usize);
        let (configuration, command) =
            decode_entry(entry.ok_or_else(|| ConsensusError::from_cause("a committed entry is missing"))?)?;
        if !command.is_empty() {
            self.state.apply_command(command, &mut self.outputs)?;
        }
        self.applied_index += 1;
        Ok(configuration.map(|configuration| std::mem::replace(&mut self.configuration, configuration)))
    }

    pub fn apply_entries_through(&mut self, index: u64) -> Result<(), ConsensusError> {
        (self.applied_index..index).try_for_each(|_| self.apply_next_entry().map(drop))
    }

    /// Applies every entry, committed or not, and adds the start entry of the generation of `configuration`.
    pub fn append_start_entry(
        &mut self,
        configuration: Configuration,
        loss: Option<Loss>,
    ) -> Result<(), ConsensusError> {
        let LogPosition { term, index, .. } = self.get_position();
        self.apply_entries_through(index)?;
        self.state.start_generation(configuration.generation.id, loss, &mut self.outputs)?;
        self.configuration = Configuration { start_index: index + 1, ..configuration };
        (self.applied_index, self.commit_index, self.base) = (index + 1, index + 1, (index + 1, term));
        self.entries.clear();
        self.superseding_id = None;
        Ok(())
    }

    pub fn compact_entries(&mut self) {
        let applied_count = self.applied_index - self.base.0;
        if applied_count >= 2 * RETAINED_ENTRY_COUNT {
            let last_dropped = self.entries.drain(..(applied_count - RETAINED_ENTRY_COUNT) as usize).next_back();
            self.base = last_dropped.map_or(self.base, |entry| (entry.index, entry.term));
        }
    }

    /// Returns whether the applied state is committed, which the start entry of a generation need not be (rule 10).
    pub fn is_state_committed(&self) -> bool {
        self.applied_index > self.configuration.start_index
    }

    pub fn get_last_index(&self) -> u64 {
        self.base.0 + self.entries.len() as u64
    }

    pub fn get_position(&self) -> LogPosition {
        let term = self.entries.last().map_or(self.base.1, |entry| entry.term);
        LogPosition { generation: self.configuration.generation, term, index: self.get_last_index() }
    }

    pub fn get_applied_term(&self) -> u64 {
        raft::Storage::term(self, self.applied_index).unwrap_or_default()
    }

    pub fn get_unapplied_entries(&self) -> &[Entry] {
        &self.entries[(self.applied_index - self.base.0) as usize..]
    }

    /// Returns the state's version at the end of the log.
    pub fn get_last_version(&self) -> u64 {
        let entries = self.get_unapplied_entries().iter().filter_map(|entry| decode_entry(entry).ok());
        self.state.get_version_after(entries.map(|(_, command)| command).filter(|command| !command.is_empty()))
    }

    /// Iterates over the applied configuration and the later ones, each with an index at which it holds.
    fn iter_configurations(&self) -> impl Iterator<Item = (u64, Configuration)> {
        let entries = self.get_unapplied_entries().iter();
        let unapplied = entries.filter_map(|entry| Some((entry.index, decode_entry(entry).ok()?.0?)));
        std::iter::once((self.applied_index, self.configuration.clone())).chain(unapplied)
    }

    pub fn get_last_configuration(&self) -> Configuration {
        self.iter_configurations().last().unwrap_or_default().1
    }

    /// Returns the index of the entry that removes the process `raft_id`.
    pub fn find_removal_index(&self, raft_id: RaftId) -> Option<u64> {
        let removal = self.iter_configurations().skip(1).find(|(_, next)| next.find_peer(raft_id).is_none());
        removal.map(|(index, _)| index)
    }

    /// Returns every set of voters from the applied entry on, the oldest first (rule 9).
    pub fn list_voter_sets(&self) -> Vec<Processes> {
        let mut sets = Vec::new();
        for (_, configuration) in self.iter_configurations() {
            let new_sets = Vec::from_iter(configuration.iter_voter_sets().filter(|set| !sets.contains(*set)).cloned());
            sets.extend(new_sets);
        }
        sets
    }

    /// Returns the members that are in any of [`Self::list_voter_sets`].
    pub fn list_members(&self) -> BTreeSet<PeerId> {
        self.list_voter_sets().into_iter().flat_map(Processes::into_keys).collect()
    }
}

impl<M: StateMachine> raft::Storage for Log<M> {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let hard_state =
            HardState { term: self.get_position().term, commit: self.commit_index, ..HardState::default() };
        Ok(RaftState::new(hard_state, self.configuration.create_conf_state()))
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
        let mut snapshot = Snapshot { data: self.encode_snapshot(), ..Snapshot::default() };
        snapshot.mut_metadata().index = self.applied_index;
        snapshot.mut_metadata().term = self.get_applied_term();
        Ok(snapshot)
    }
}
