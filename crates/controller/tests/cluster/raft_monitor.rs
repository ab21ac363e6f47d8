//! Reads the Raft messages between controllers, and checks that a term has one leader and a committed entry is never replaced.

use listcast_controller::ConsensusMessage;
use listcast_wire::{PeerId, decode};
use serde::Deserialize;
use std::collections::BTreeMap;

const APPEND_CODE: u8 = 0;

#[derive(Clone, Copy, PartialEq)]
pub enum MemberChange {
    Learners,
    /// A joint configuration with a new voter.
    Promotion,
    /// Any other joint configuration.
    Removal,
    LeaveJoint,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Generation {
    number: u64,
    id: u64,
}

/// The start of the payload of an entry that has a configuration.
#[derive(Deserialize)]
struct Configuration {
    _header: (Generation, u64, Option<[u8; 16]>, bool),
    voters: BTreeMap<PeerId, u64>,
    outgoing_voters: BTreeMap<PeerId, u64>,
}

#[derive(Deserialize)]
struct EntryFields {
    term: u64,
    index: u64,
    has_configuration: bool,
    payload: Vec<u8>,
}

/// The fields of a serialized Raft message that the tests read.
#[derive(Deserialize)]
struct RaftFields {
    type_code: u8,
    generation: Generation,
    term: u64,
    commit: u64,
    log_term: u64,
    index: u64,
    entries: Vec<EntryFields>,
}

#[derive(Default)]
pub struct RaftMonitor {
    /// The proposed changes of the group, by generation, term and index.
    pub member_changes: BTreeMap<(Generation, u64, u64), MemberChange>,
    /// The highest generation and term that have had a leader.
    pub leader_term: (Generation, u64),
    /// The generations for which a fence has been sent, and the process that sent it.
    pub fences: BTreeMap<Generation, [u8; 32]>,
    /// The size of the smallest set of voters that a recovery may have to read.
    pub min_voter_count: usize,
    last_voter_count: usize,
    /// The leader's generation and term, and the index, of the newest entry.
    last_entry: ((Generation, u64), u64),
    /// The same of the first entry that was appended after the last joint configuration had ended.
    confirmation: Option<((Generation, u64), u64)>,
    /// The exchange key of each term's leader, which identifies its process.
    leader_keys: BTreeMap<(Generation, u64), [u8; 32]>,
    /// The term of each committed index. Deltas alone do not show a lost entry whose replacement has the same delta.
    pub committed_terms: BTreeMap<u64, (Generation, u64)>,
}

impl RaftMonitor {
    pub fn check_message(&mut self, sender_key: [u8; 32], message: &ConsensusMessage) {
        let body = &serde_json::to_value(message).unwrap()["body"];
        if let Ok(generation) = Generation::deserialize(&body["Query"]["fence"]["generation"]) {
            self.fences.insert(generation, sender_key);
        }
        let fields = body.get("Raft").map(|value| RaftFields::deserialize(value).unwrap());
        let Some(append) = fields.filter(|fields| fields.type_code == APPEND_CODE) else { return };
        let (generation, leader_term) = (append.generation, (append.generation, append.term));
        let leader_key = *self.leader_keys.entry(leader_term).or_insert(sender_key);
        assert!(leader_key == sender_key, "two processes led one term; {leader_term:?}");
        self.leader_term = self.leader_term.max(leader_term);
        append
            .entries
            .iter()
            .filter(|entry| entry.has_configuration)
            .for_each(|entry| self.record_change(generation, entry));
        if let Some((&(change_generation, _, index), MemberChange::LeaveJoint)) = self.member_changes.last_key_value()
            && change_generation == generation
            && index <= append.commit
        {
            // The commit index becomes durable with the first entry that is appended after it has advanced.
            if self
                .confirmation
                .is_none_or(|(term, confirmation_index)| term != leader_term || confirmation_index <= index)
            {
                let new_entry = append.entries.last().filter(|entry| (leader_term, entry.index) > self.last_entry);
                self.confirmation = new_entry.map(|entry| (leader_term, entry.index));
            }
            if self.confirmation.is_some_and(|(_, confirmation_index)| confirmation_index <= append.commit) {
                self.min_voter_count = self.last_voter_count;
            }
        }
        self.last_entry = self.last_entry.max((leader_term, append.index + append.entries.len() as u64));
        // A generation's start entry is the only one that precedes its leader's first entry without being committed.
        let previous_position = (append.index < append.commit).then_some((append.index, append.log_term));
        let last_position = (append.log_term == append.term).then_some((append.index, append.log_term));
        let positions =
            append.entries.iter().map(|entry| (entry.index, entry.term)).chain(previous_position.or(last_position));
        for (index, term) in positions.filter(|&(index, _)| index <= append.commit) {
            let committed_term = *self.committed_terms.entry(index).or_insert((generation, term));
            assert_eq!(committed_term, (generation, term), "the log forked; index {index}");
        }
    }

    fn record_change(&mut self, generation: Generation, entry: &EntryFields) {
        let key = (generation, entry.term, entry.index);
        if self.member_changes.contains_key(&key) {
            return;
        }
        let Configuration { voters, outgoing_voters, .. } =
            decode(&entry.payload).expect("the payload has a configuration");
        let previous_change = self.member_changes.range(..key).next_back().map(|(_, &change)| change);
        let change = match (outgoing_voters.is_empty(), previous_change) {
            (true, Some(MemberChange::Promotion | MemberChange::Removal)) => MemberChange::LeaveJoint,
            (true, _) => MemberChange::Learners,
            _ if voters.iter().all(|(peer_id, raft_id)| outgoing_voters.get(peer_id) == Some(raft_id)) => {
                MemberChange::Removal
            }
            _ => MemberChange::Promotion,
        };
        self.member_changes.insert(key, change);
        (self.last_voter_count, self.min_voter_count) = (voters.len(), self.min_voter_count.min(voters.len()));
    }
}
