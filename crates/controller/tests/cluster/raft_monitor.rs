//! Reads the Raft messages between controllers, and checks that a term has one leader and a committed entry is never replaced.

use listcast_controller::ConsensusMessage;
use listcast_directory::{Assignment, Delta, SiteId};
use listcast_wire::{PeerId, PeerIndex, decode};
use serde::Deserialize;
use std::collections::BTreeMap;

const APPEND_CODE: u8 = 0;
pub const PRE_VOTE_REQUEST_CODE: u8 = 4;
pub const PRE_VOTE_RESPONSE_CODE: u8 = 5;

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub enum LogCondition {
    Current,
    Restored,
    Empty,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub enum MemberChange {
    AddLearner { raft_id: u64, peer_id: PeerId, run_id: u64 },
    Promote(u64),
    Remove(u64),
}

/// The encoding of an entry's payload.
type Batch =
    (Vec<Delta>, Vec<Assignment>, Vec<(PeerIndex, bool)>, BTreeMap<(SiteId, SiteId), u32>, Option<MemberChange>);

#[derive(Deserialize)]
struct EntryFields {
    term: u64,
    index: u64,
    is_member_change: bool,
    payload: Vec<u8>,
}

/// The fields of a serialized Raft message that the tests read.
#[derive(Deserialize)]
pub struct RaftFields {
    pub type_code: u8,
    pub log_condition: LogCondition,
    pub reject: bool,
    pub to: u64,
    pub from: u64,
    term: u64,
    commit: u64,
    log_term: u64,
    index: u64,
    entries: Vec<EntryFields>,
}

pub fn parse_message(message: &ConsensusMessage) -> Option<RaftFields> {
    let value = serde_json::to_value(message).unwrap();
    Some(RaftFields::deserialize(value["body"].get("Raft")?).unwrap())
}

#[derive(Default)]
pub struct RaftMonitor {
    /// The proposed changes of the group, by term and index.
    pub member_changes: BTreeMap<(u64, u64), MemberChange>,
    /// The highest term that has had a leader.
    pub leader_term: u64,
    /// The exchange key of each term's leader, which identifies its process.
    leader_keys: BTreeMap<u64, [u8; 32]>,
    /// The term of each committed index. Deltas alone do not show a lost entry whose replacement has the same delta.
    committed_terms: BTreeMap<u64, u64>,
}

impl RaftMonitor {
    pub fn check_message(&mut self, sender_key: [u8; 32], message: &ConsensusMessage) {
        let Some(append) = parse_message(message).filter(|fields| fields.type_code == APPEND_CODE) else { return };
        let leader_key = *self.leader_keys.entry(append.term).or_insert(sender_key);
        assert!(leader_key == sender_key, "two processes led one term; term {}", append.term);
        self.leader_term = self.leader_term.max(append.term);
        for entry in append.entries.iter().filter(|entry| entry.is_member_change) {
            let (.., change): Batch = decode(&entry.payload).expect("the payload is a batch");
            self.member_changes.insert((entry.term, entry.index), change.expect("the batch has a member change"));
        }
        let positions = append.entries.iter().map(|entry| (entry.index, entry.term));
        for (index, term) in positions.chain([(append.index, append.log_term)]) {
            if index <= append.commit {
                assert_eq!(*self.committed_terms.entry(index).or_insert(term), term, "the log forked; index {index}");
            }
        }
    }

    /// Returns the change that the sender of the vote `request` has logged but does not know to be committed.
    pub fn find_pending_change(&self, request: &RaftFields) -> Option<MemberChange> {
        let mut changes = self.member_changes.range(..=(request.log_term, request.index));
        changes.rfind(|((_, index), _)| (request.commit + 1..=request.index).contains(index)).map(|(_, &change)| change)
    }
}
