//! Which messages of a compact group exist: each key's latest value, and the removals and replaced values still owed.

use super::backlog::SequenceRange;
use super::latest_messages::LatestMessages;
use super::messages::iter_complement;
use super::parted_map::{PartNumber, PartedMap};
use super::parts::Part;
use compact_str::CompactString;
use listcast_group::{MAX_GROUP_KEYS, Sequence};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

/// The usual encoded size of an element of a map, without its key string.
const ELEMENT_BYTES: usize = 5;

type StoredCompaction = (
    BTreeMap<CompactString, Sequence>,
    BTreeMap<Sequence, u32>,
    BTreeMap<Sequence, Option<CompactString>>,
    u64,
    Sequence,
);

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "StoredCompaction")]
pub(crate) struct Compaction {
    /// The latest message of each key that has a value and, up to [`MAX_GROUP_KEYS`] in all, of the keys whose removal
    /// is still owed. No later message replaces one of the other removals.
    latest: LatestMessages,
    /// The size of every message that exists, and that no span of the backlog counts.
    pub(super) sizes: PartedMap<u32>,
    /// Those that exist only while they are owed: removals, with their key in `latest` or else an empty one, and
    /// replaced messages.
    transient: PartedMap<Option<CompactString>>,
    pub(super) byte_count: u64,
    /// The group's last sequence at the latest leave. A message up to it may be the last value of an ended membership.
    pub(super) last_leave_sequence: Sequence,
    /// The removals in `latest`.
    #[serde(skip)]
    latest_removals: BTreeSet<Sequence>,
    /// The replaced messages in `transient`. With it, a trim visits only the messages that it drops.
    #[serde(skip)]
    replaced_sequences: BTreeSet<Sequence>,
    /// The total length of the keys in `latest` and `transient`.
    #[serde(skip)]
    key_bytes: usize,
    /// The last argument and the present result of [`Self::count_bytes_through`].
    #[serde(skip)]
    counted_prefix: (Sequence, u64),
}

fn count_key_bytes(
    latest: &BTreeMap<CompactString, Sequence>,
    transient: &BTreeMap<Sequence, Option<CompactString>>,
) -> usize {
    latest.keys().chain(transient.values().flatten()).map(CompactString::len).sum()
}

impl From<StoredCompaction> for Compaction {
    fn from((latest, sizes, transient, byte_count, last_leave_sequence): StoredCompaction) -> Self {
        let latest_removals = latest.values().copied().filter(|sequence| transient.contains_key(sequence)).collect();
        let key_bytes = count_key_bytes(&latest, &transient);
        let replaced_sequences = transient.iter().filter(|(_, key)| key.is_none()).map(|(&next, _)| next).collect();
        Self {
            latest: latest.into(),
            sizes: sizes.into(),
            transient: transient.into(),
            byte_count,
            last_leave_sequence,
            latest_removals,
            replaced_sequences,
            key_bytes,
            counted_prefix: (0, 0),
        }
    }
}

impl Compaction {
    /// Returns whether `key` has a value, or may get one.
    pub fn has_room_for_value(&self, key: &str) -> bool {
        self.latest.len().saturating_sub(self.latest_removals.len()) < MAX_GROUP_KEYS || self.has_value(key)
    }

    pub fn has_value(&self, key: &str) -> bool {
        self.latest.get(key).is_some_and(|sequence| !self.latest_removals.contains(sequence))
    }

    pub fn find_latest_sequence(&self, key: &str) -> Option<Sequence> {
        self.latest.get(key).copied()
    }

    /// Estimates the encoded size of the keys, the sequences and the sizes.
    pub fn estimate_key_bytes(&self) -> usize {
        self.key_bytes + ELEMENT_BYTES * (self.latest.len() + self.sizes.len() + self.transient.len())
    }

    /// Returns whether a key has a value, or a removal that is still owed.
    pub fn has_keys(&self) -> bool {
        !self.latest.is_empty()
    }

    pub fn get_message_count(&self) -> usize {
        self.sizes.len()
    }

    /// Returns the sequence and the size of the latest message of `key`, unless a span counts that.
    pub fn find_latest(&self, key: &str) -> Option<(Sequence, u64)> {
        self.sizes.get_key_value(self.latest.get(key)?).map(|(&sequence, &size)| (sequence, size.into()))
    }

    /// Returns whether a send that replaces the message `sequence` leaves it to a trim to drop it.
    pub fn precedes_leave(&self, sequence: Sequence) -> bool {
        sequence <= self.last_leave_sequence
    }

    /// Returns whether the message `sequence` is a key's value or, if it is after `history_start`, its removal.
    pub(super) fn is_public(&self, sequence: Sequence, history_start: Sequence) -> bool {
        self.transient.get(&sequence).is_none_or(|removed_key| removed_key.is_some() && sequence > history_start)
    }

    /// Returns the removals and the replaced messages in `range`.
    pub(super) fn iter_transient(&self, (first, last): SequenceRange) -> impl Iterator<Item = Sequence> {
        self.transient.range(first..=last).map(|(&sequence, _)| sequence)
    }

    /// Returns the sequences of the values whose key is greater than `after`, in key order.
    pub fn iter_values(&self, after: Option<&str>) -> impl Iterator<Item = Sequence> + use<'_> {
        let keys = self.latest.range::<str, _>((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        keys.map(|(_, &sequence)| sequence).filter(|sequence| !self.transient.contains_key(sequence))
    }

    /// Returns the key whose latest message is `sequence`. It scans the keys of a small group.
    pub fn find_key(&self, sequence: Sequence) -> Option<&str> {
        if let Some(inverse) = &self.latest.by_sequence {
            return inverse.get(&sequence).map(CompactString::as_str);
        }
        self.latest.iter().find(|(_, latest)| **latest == sequence).map(|(key, _)| key.as_str())
    }

    pub(super) fn insert_size(&mut self, sequence: Sequence, size: u32) {
        self.sizes.insert(sequence, size);
        self.byte_count = self.byte_count.saturating_add(size.into());
        self.counted_prefix.1 += if (1..=self.counted_prefix.0).contains(&sequence) { size.into() } else { 0 };
    }

    /// Returns the size of the messages up to `last`. It visits them only if `last` differs from that of the previous call.
    pub(super) fn count_bytes_through(&mut self, last: Sequence) -> u64 {
        if self.counted_prefix.0 != last {
            let sizes = self.sizes.range(1..).take_while(|(sequence, _)| **sequence <= last);
            self.counted_prefix = (last, sizes.map(|(_, &size)| u64::from(size)).sum());
        }
        self.counted_prefix.1
    }

    /// Adds a key that has no latest message.
    pub(super) fn insert_key(&mut self, key: &str, sequence: Sequence) {
        self.latest.insert(key, sequence);
        self.key_bytes += key.len();
    }

    /// Removes `key`, and returns its latest message. If `is_kept` accepts that, it stays as a replaced one.
    pub(super) fn remove_key(&mut self, key: &str, is_kept: impl FnOnce(Sequence) -> bool) -> Option<Sequence> {
        let sequence = self.latest.remove(key)?;
        self.latest_removals.remove(&sequence);
        self.key_bytes -= key.len() + self.transient.remove(&sequence).flatten().map_or(0, |key| key.len());
        if self.sizes.contains_key(&sequence) && is_kept(sequence) {
            self.keep_replaced_message(sequence);
        } else {
            self.drop_message(sequence);
        }
        Some(sequence)
    }

    pub(super) fn add_message(&mut self, key: &str, sequence: Sequence, size: u32, is_removal: bool) {
        self.insert_size(sequence, size);
        if is_removal {
            self.transient.insert(sequence, Some(key.into()));
            self.latest_removals.insert(sequence);
        }
        let replaced = self.latest.insert(key, sequence);
        replaced.iter().for_each(|replaced| _ = self.latest_removals.remove(replaced));
        let replaced_key = replaced.and_then(|replaced| self.transient.remove(&replaced)).flatten();
        self.key_bytes += key.len() * (usize::from(is_removal) + usize::from(replaced.is_none()));
        self.key_bytes -= replaced_key.map_or(0, |key| key.len());
        match replaced {
            None => {}
            Some(replaced) if replaced <= self.last_leave_sequence => self.keep_replaced_message(replaced),
            Some(replaced) => self.drop_message(replaced),
        }
        if self.latest.len() > MAX_GROUP_KEYS
            && let Some(oldest) = self.latest_removals.pop_first()
            && let Some(Some(removed_key)) = self.transient.get_mut(&oldest)
        {
            let removed_key = std::mem::take(removed_key);
            self.forget_removed_key(removed_key);
        }
    }

    fn keep_replaced_message(&mut self, sequence: Sequence) {
        self.transient.insert(sequence, None);
        self.replaced_sequences.insert(sequence);
    }

    /// Removes `key`, which has been taken out of `transient`, from `latest`.
    fn forget_removed_key(&mut self, key: CompactString) {
        self.key_bytes -= key.len() * (1 + usize::from(self.latest.remove(&key).is_some()));
    }

    /// Drops the values of a deleted group, as soon as they are not owed.
    pub(super) fn clear_values(&mut self) {
        for sequence in self.latest.take_sequences() {
            if self.sizes.contains_key(&sequence) {
                self.keep_replaced_message(sequence);
            }
        }
        self.latest_removals.clear();
        self.key_bytes = count_key_bytes(&self.latest, &self.transient);
    }

    /// Drops the removals outside `owed`, and the replaced messages that no ended membership is owed.
    pub(super) fn retain_ranges(&mut self, owed: &[SequenceRange], owed_after_leave: &[SequenceRange]) {
        let mut obsolete = Vec::new();
        for (first, last) in iter_complement(owed).take_while(|_| self.transient.len() > self.replaced_sequences.len())
        {
            obsolete.extend(self.transient.range(first..=last).filter(|(_, key)| key.is_some()).map(|(&next, _)| next));
        }
        for (first, last) in iter_complement(owed_after_leave).take_while(|_| !self.replaced_sequences.is_empty()) {
            obsolete.extend(self.replaced_sequences.range(first..=last));
        }
        for sequence in obsolete {
            self.transient.remove(&sequence).flatten().into_iter().for_each(|key| self.forget_removed_key(key));
            self.latest_removals.remove(&sequence);
            self.replaced_sequences.remove(&sequence);
            self.drop_message(sequence);
        }
    }

    fn drop_message(&mut self, sequence: Sequence) {
        let size = self.sizes.remove(&sequence).map_or(0, u64::from);
        self.byte_count = self.byte_count.saturating_sub(size);
        self.counted_prefix.1 -= if (1..=self.counted_prefix.0).contains(&sequence) { size } else { 0 };
    }
}

impl Compaction {
    pub(super) fn count_elements(&self) -> usize {
        self.latest.len().max(self.sizes.len()).max(self.transient.len())
    }

    pub(super) fn set_parted(&mut self, is_parted: bool) {
        self.latest.set_parted(is_parted);
        self.sizes.set_parted(is_parted);
        self.transient.set_parted(is_parted);
    }

    pub(super) fn drain_changed_parts(&mut self, numbers: &mut Vec<PartNumber>) {
        self.latest.by_sequence.iter_mut().for_each(|inverse| inverse.drain_changed_parts(numbers));
        self.sizes.drain_changed_parts(numbers);
        self.transient.drain_changed_parts(numbers);
    }

    pub(super) fn has_part(&self, number: PartNumber) -> bool {
        self.sizes.has_part(number)
            || self.transient.has_part(number)
            || self.latest.by_sequence.as_ref().is_some_and(|inverse| inverse.has_part(number))
    }

    pub(super) fn fill_part(&self, number: PartNumber, part: &mut Part) {
        let keys = self.latest.by_sequence.iter().flat_map(|inverse| inverse.iter_part(number));
        part.keys.extend(keys.map(|(sequence, key)| (sequence, key.clone(), None)));
        part.sizes.extend(self.sizes.iter_part(number).map(|(sequence, &size)| (sequence, size)));
        // A removal's key is among the part's keys unless it is empty, so a removal takes no more space than its value.
        let transient = self.transient.iter_part(number);
        part.transient.extend(transient.map(|(sequence, key)| (sequence, key.as_ref().map(|_| "".into()))));
    }

    /// Replaces all elements by those of `all`, and marks no part as changed.
    pub(super) fn restore_parts(&mut self, all: Part) {
        let (sizes, mut transient) = (all.sizes.into_iter().collect(), BTreeMap::from_iter(all.transient));
        for (sequence, key, _) in &all.keys {
            if let Some(Some(removed_key)) = transient.get_mut(sequence) {
                removed_key.clone_from(key);
            }
        }
        let latest = all.keys.into_iter().map(|(sequence, key, _)| (key, sequence)).collect();
        *self = Self::from((latest, sizes, transient, self.byte_count, self.last_leave_sequence));
        self.set_parted(true);
        self.drain_changed_parts(&mut Vec::new());
    }
}
