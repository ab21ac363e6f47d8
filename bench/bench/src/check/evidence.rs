//! What ledgers hand to the auditor: one record per send and one per membership.

use listcast_group::Sequence;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Returns a message's term in a digest, which is the wrapping sum of its messages' terms.
pub fn hash_message(sequence: Sequence, checksum: u64) -> u64 {
    xxh3_64_with_seed(&checksum.to_le_bytes(), sequence)
}

/// A send whose sequence its sender knows, from the acknowledgment or from its own delivery.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SavedMessage {
    pub group: u32,
    pub sequence: Sequence,
    pub checksum: u64,
    pub phase: u8,
}

/// The messages of one group that one peer received.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Received {
    pub first_sequence: Sequence,
    pub last_sequence: Sequence,
    pub count: u64,
    pub digest: u64,
}

/// The last message that a member must receive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwedEnd {
    /// The group's last message.
    Head,
    /// The `last_sequence` of its leave.
    Left(Sequence),
    /// Any prefix is right, because the peer departed permanently or the outcome of its leave is unknown.
    Unknown,
}

/// One peer's membership of one group. A member of the initial roster that received nothing has no receipt.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub group: u32,
    pub peer: u32,
    pub is_initial_member: bool,
    pub owed_first: Sequence,
    pub owed_end: OwedEnd,
    pub received: Received,
}

/// The highest latency of one message of a large group among some members.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Completion {
    pub group: u32,
    pub sequence: Sequence,
    /// Whether the members' nodes have never been stopped.
    pub is_undisturbed: bool,
    /// Whether their machine has been healthy in the message's phase.
    pub is_machine_healthy: bool,
    pub latency_us: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    pub messages: Vec<SavedMessage>,
    /// The group of each send that may or may not have taken effect.
    pub unknown_sends: Vec<u32>,
    pub receipts: Vec<Receipt>,
    pub completions: Vec<Completion>,
    /// Peers that are owed nothing as initial members, because they departed permanently.
    pub departed_peers: Vec<u32>,
}

impl Evidence {
    /// Splits the records by group into `part_count` parts.
    pub fn partition(self, part_count: usize) -> Vec<Self> {
        let mut parts = vec![Self { departed_peers: self.departed_peers, ..Self::default() }; part_count];
        let get_index = |group: u32| group as usize % part_count;
        self.messages.into_iter().for_each(|message| parts[get_index(message.group)].messages.push(message));
        self.unknown_sends.into_iter().for_each(|group| parts[get_index(group)].unknown_sends.push(group));
        self.receipts.into_iter().for_each(|receipt| parts[get_index(receipt.group)].receipts.push(receipt));
        self.completions.into_iter().for_each(|record| parts[get_index(record.group)].completions.push(record));
        parts
    }

    pub fn append(&mut self, other: Self) {
        self.messages.extend(other.messages);
        self.unknown_sends.extend(other.unknown_sends);
        self.receipts.extend(other.receipts);
        self.completions.extend(other.completions);
        self.departed_peers.extend(other.departed_peers);
    }
}
