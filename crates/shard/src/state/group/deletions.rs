//! The deleted messages of a group. Each is kept here without its payload for as long as it is retained, and hides its row
//! and its copy in a sealed segment, which are then dead. See `journal/message-deletion.md`.

use super::Group;
use super::backlog::SequenceRange;
use listcast_group::deletions::{Deletions, MAX_LISTED_COUNT};
use listcast_group::protocol::Message;
use listcast_group::{MAX_DELETED_MESSAGES, Sequence};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The usual encoded size of a deleted message.
const TOMBSTONE_BYTES: usize = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Tombstones {
    /// The first is retained. Later ones may have been dropped.
    messages: BTreeMap<Sequence, Message>,
    /// The number of all deletions, and the highest sequence among them.
    deletion_count: u64,
    last_sequence: Sequence,
}

impl Group {
    fn get_tombstones(&self) -> Option<&Tombstones> {
        self.extras.as_ref()?.tombstones.as_deref()
    }

    pub(super) fn estimate_tombstone_bytes(&self) -> u64 {
        self.get_tombstones().map_or(0, |next| (TOMBSTONE_BYTES * next.messages.len()) as u64)
    }

    pub fn find_deleted(&self, sequence: Sequence) -> Option<&Message> {
        self.get_tombstones()?.messages.get(&sequence)
    }

    /// Returns the deleted sequences within `range`, which is not empty.
    pub fn iter_deleted(&self, (first, last): SequenceRange) -> impl DoubleEndedIterator<Item = Sequence> {
        self.get_tombstones().into_iter().flat_map(move |next| next.messages.range(first..=last).map(|(key, _)| *key))
    }

    pub fn has_deletions(&self) -> bool {
        self.get_tombstones().is_some()
    }

    /// Returns whether a row of `sequence` may have a payload that was deleted. A dead row can be read until its compaction.
    pub fn may_be_deleted(&self, sequence: Sequence) -> bool {
        self.get_tombstones().is_some_and(|next| {
            next.messages.contains_key(&sequence) || (sequence <= next.last_sequence && !self.is_retained(sequence))
        })
    }

    /// Returns what a peer must know that has acknowledged the messages up to `after`.
    pub fn list_deletions(&self, after: Sequence) -> Deletions {
        let Some(tombstones) = self.get_tombstones() else { return Deletions::default() };
        let mut deleted = self.iter_deleted((after.saturating_add(1), Sequence::MAX)).rev();
        let mut sequences = Vec::from_iter(deleted.by_ref().take(MAX_LISTED_COUNT.get()));
        sequences.reverse();
        Deletions { sequences, unlisted_version: deleted.next().map_or(0, |_| tombstones.deletion_count) }
    }

    pub fn has_room_for_deletion(&self) -> bool {
        self.get_tombstones().is_none_or(|Tombstones { messages, .. }| {
            messages.len() < MAX_DELETED_MESSAGES || messages.keys().any(|&sequence| !self.is_retained(sequence))
        })
    }

    pub(in crate::state) fn add_tombstone(&mut self, message: Message) {
        let mut tombstones = self.extras.get_or_insert_default().tombstones.take().unwrap_or_default();
        if tombstones.messages.len() >= MAX_DELETED_MESSAGES {
            tombstones.messages.retain(|&sequence, _| self.is_retained(sequence));
        }
        tombstones.deletion_count = tombstones.deletion_count.saturating_add(1);
        tombstones.last_sequence = tombstones.last_sequence.max(message.sequence);
        tombstones.messages.insert(message.sequence, message);
        self.extras.get_or_insert_default().tombstones = Some(tombstones);
        self.trim_tombstones();
    }

    /// Must follow a trim.
    pub(super) fn trim_tombstones(&mut self) {
        let find_dropped =
            |group: &Self| group.iter_deleted((0, Sequence::MAX)).next().filter(|&next| !group.is_retained(next));
        while let Some(sequence) = find_dropped(self) {
            self.extras.get_or_insert_default().tombstones.get_or_insert_default().messages.remove(&sequence);
        }
    }
}
