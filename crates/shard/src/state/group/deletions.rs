//! The deleted messages of a group. Each is kept here without its payload for as long as it is retained, and hides its row
//! and its copy in a sealed segment, which are then dead. A replaced value stays until everybody has acknowledged its sequence,
//! because a member or an edge may have buffered it. See `journal/message-deletion.md`.

use super::backlog::{SequenceRange, contains_sequence};
use super::messages::iter_complement;
use super::parted_map::PartedMap;
use super::{Group, Recipient, StoredMessage};
use crate::state::Header;
use listcast_group::deletions::{Deletions, MAX_LISTED_COUNT};
use listcast_group::protocol::Message;
use listcast_group::{MAX_DELETED_MESSAGES, Sequence};
use listcast_wire::PeerId;
use serde::{Deserialize, Serialize};

/// The usual encoded size of a deleted message.
const TOMBSTONE_BYTES: usize = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Tombstones {
    /// The first is retained or unacknowledged. Later ones may have been dropped.
    pub messages: PartedMap<Message>,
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

    /// Returns whether `recipient` may have buffered a message after `acknowledged` that was deleted or purged.
    pub fn has_removed_payloads(&self, recipient: &Recipient, acknowledged: Sequence) -> bool {
        let is_purged = || self.list_purged_ranges(recipient).last().is_some_and(|range| range.1 > acknowledged);
        self.iter_deleted((acknowledged.saturating_add(1), Sequence::MAX)).next().is_some()
            || ((recipient.expired_through > acknowledged || recipient.gap_details.is_some()) && is_purged())
    }

    /// Returns the tombstones that make room at the limit. The highest stay, so that every list is complete or says that it
    /// is not.
    fn iter_evictable_tombstones(&self, header: &Header) -> impl Iterator<Item = Sequence> {
        let kept_count = if header.has_version_6_rules() { MAX_LISTED_COUNT.get() + 1 } else { 0 };
        let last = self.iter_deleted((0, Sequence::MAX)).nth_back(kept_count).unwrap_or(0);
        // A span retains all of its messages, so their tombstones are not visited.
        let unspanned = Vec::from_iter(iter_complement(&Vec::from_iter(self.iter_spanned(0, last))));
        let deleted = unspanned.into_iter().flat_map(|range| self.iter_deleted(range));
        deleted.take_while(move |&sequence| sequence <= last).filter(|&sequence| !self.is_retained(sequence))
    }

    fn is_tombstone_limit_reached(&self) -> bool {
        self.get_tombstones().is_some_and(|next| next.messages.len() >= MAX_DELETED_MESSAGES)
    }

    pub fn has_room_for_deletion(&self, header: &Header) -> bool {
        !self.is_tombstone_limit_reached() || self.iter_evictable_tombstones(header).next().is_some()
    }

    /// Returns the key of `message` if its deletion appends a removal, because it is that key's current value.
    pub fn find_removed_key<'a>(&self, message: &'a Message, header: &Header) -> Option<&'a str> {
        let compaction = self.get_compaction().filter(|_| header.has_version_6_rules())?;
        (message.key.as_deref())
            .filter(|key| compaction.has_value(key) && compaction.find_latest_sequence(key) == Some(message.sequence))
    }

    /// Replaces a retained message by `tombstone`. If that is a current value, appends the removal of its key as a message of
    /// `caller`, for which no limit applies.
    pub(in crate::state) fn delete_message(
        &mut self,
        (caller, tombstone): (PeerId, Message),
        (log_index, saved_at_ms): (u64, Option<u64>),
        header: &Header,
    ) {
        let key = self.find_removed_key(&tombstone, header).map(str::to_owned);
        self.add_tombstone(tombstone, header);
        if key.is_some() {
            let sequence = self.get_next_sequence(header);
            let message = Message { sequence, sender: caller, key, saved_at_ms, ..Message::default() };
            self.add_message(StoredMessage { log_index, message }, header);
        }
    }

    fn add_tombstone(&mut self, message: Message, header: &Header) {
        let evicted = self.is_tombstone_limit_reached().then(|| Vec::from_iter(self.iter_evictable_tombstones(header)));
        let tombstones = self.extras.get_or_insert_default().tombstones.get_or_insert_default();
        evicted.iter().flatten().for_each(|sequence| _ = tombstones.messages.remove(sequence));
        tombstones.deletion_count = tombstones.deletion_count.saturating_add(1);
        tombstones.last_sequence = tombstones.last_sequence.max(message.sequence);
        tombstones.messages.insert(message.sequence, message);
        // Without the ranges that are owed, only the earlier rules can drop one.
        self.trim_tombstones(&[(0, Sequence::MAX)], header);
    }

    /// Must follow a trim to the ranges `retained`.
    pub(super) fn trim_tombstones(&mut self, retained: &[SequenceRange], header: &Header) {
        let may_be_buffered = |sequence| header.has_version_6_rules() && contains_sequence(retained, sequence);
        let find_dropped = |group: &Self| {
            let first = group.iter_deleted((0, Sequence::MAX)).next();
            first.filter(|&next| !group.is_retained(next) && !may_be_buffered(next))
        };
        while let Some(sequence) = find_dropped(self) {
            self.extras.get_or_insert_default().tombstones.get_or_insert_default().messages.remove(&sequence);
        }
    }
}
