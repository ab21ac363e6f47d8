//! Stores the keys, the leases and the deleted messages of a large group in records of their own, by sequence. So a
//! checkpoint encodes only what has changed, and in steps. See `journal/group-parts.md`.
//!
//! Invariant: a table is stored in parts exactly if a part has one of its elements.

use super::Group;
use super::parted_map::PartNumber;
use crate::state::Header;
use compact_str::CompactString;
use listcast_group::Sequence;
use listcast_group::protocol::Message;
use listcast_wire::{PeerId, Threshold, ThresholdKind, as_positional};
use minicbor::{Decode, Encode};

/// A table with this many elements moves to parts, and stays there until it is empty.
const MIN_PARTED_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Snapshot, 1024, 2);

/// The elements of a range of sequences, or of all of them.
#[derive(Default, Encode, Decode)]
pub(crate) struct Part {
    /// The latest message of each key, and the owner of its lease.
    #[cbor(n(0), with = "as_positional")]
    pub(super) keys: Vec<(Sequence, CompactString, Option<PeerId>)>,
    #[cbor(n(1), with = "as_positional")]
    pub(super) sizes: Vec<(Sequence, u32)>,
    #[cbor(n(2), with = "as_positional")]
    pub(super) transient: Vec<(Sequence, Option<CompactString>)>,
    #[cbor(n(3), with = "as_positional")]
    pub(super) tombstones: Vec<Message>,
}

impl Part {
    fn has_compaction(&self) -> bool {
        self.keys.len() + self.sizes.len() + self.transient.len() > 0
    }

    pub fn append_part(&mut self, other: Self) {
        self.keys.extend(other.keys);
        self.sizes.extend(other.sizes);
        self.transient.extend(other.transient);
        self.tombstones.extend(other.tombstones);
    }

    pub fn iter_deleted(&self) -> impl Iterator<Item = Sequence> {
        self.tombstones.iter().map(|message| message.sequence)
    }
}

/// Returns whether a table with `element_count` elements belongs into parts, if that differs from `is_parted`.
fn find_layout_change(is_parted: bool, element_count: usize, header: &Header) -> Option<bool> {
    let min_count = if is_parted { 1 } else { MIN_PARTED_COUNT.get() };
    Some(element_count >= min_count && header.has_version_6_rules()).filter(|&next| next != is_parted)
}

impl Group {
    /// Returns whether the compaction, and whether the deleted messages, are stored in parts.
    pub(in crate::state) fn get_parted_tables(&self) -> [bool; 2] {
        self.extras.as_ref().map_or([false; 2], |extras| {
            let has_parted_tombstones = extras.tombstones.as_ref().is_some_and(|next| next.messages.is_parted());
            [extras.compaction.as_ref().is_some_and(|next| next.sizes.is_parted()), has_parted_tombstones]
        })
    }

    /// Must follow each change. Returns the parts that have changed, except those of a table that was dropped.
    pub(in crate::state) fn update_parts(&mut self, header: &Header) -> Vec<PartNumber> {
        let mut numbers = Vec::new();
        let Some(extras) = &mut self.extras else { return numbers };
        if let Some(compaction) = &mut extras.compaction {
            compaction.drain_changed_parts(&mut numbers);
            if let Some(is_parted) =
                find_layout_change(compaction.sizes.is_parted(), compaction.count_elements(), header)
            {
                compaction.set_parted(is_parted);
                compaction.drain_changed_parts(&mut numbers);
            }
            extras.key_leases.iter_mut().for_each(|leases| leases.is_parted = compaction.sizes.is_parted());
        }
        if let Some(messages) = extras.tombstones.as_mut().map(|tombstones| &mut tombstones.messages) {
            messages.drain_changed_parts(&mut numbers);
            if let Some(is_parted) = find_layout_change(messages.is_parted(), messages.len(), header) {
                messages.set_parted(is_parted);
                messages.drain_changed_parts(&mut numbers);
            }
        }
        numbers
    }

    pub(in crate::state) fn has_part(&self, number: PartNumber) -> bool {
        self.extras.as_ref().is_some_and(|extras| {
            extras.compaction.as_ref().is_some_and(|compaction| compaction.has_part(number))
                || extras.tombstones.as_ref().is_some_and(|tombstones| tombstones.messages.has_part(number))
        })
    }

    /// Returns the part `number`, unless it is empty.
    pub(in crate::state) fn get_part(&self, number: PartNumber) -> Option<Part> {
        let (extras, mut part) = (self.extras.as_ref().filter(|_| self.has_part(number))?, Part::default());
        extras.compaction.iter().for_each(|compaction| compaction.fill_part(number, &mut part));
        if let Some(leases) = &extras.key_leases {
            part.keys.iter_mut().for_each(|(_, key, owner)| *owner = leases.find_owner(key));
        }
        let tombstones = extras.tombstones.iter().flat_map(|tombstones| tombstones.messages.iter_part(number));
        part.tombstones.extend(tombstones.map(|(_, message)| message.clone()));
        Some(part)
    }

    /// Completes a decoded record with the concatenation of its parts. Returns `None` if the record lacks one of their tables.
    pub(in crate::state) fn restore_parts(&mut self, mut all: Part) -> Option<()> {
        let extras = self.extras.as_mut()?;
        if !all.tombstones.is_empty() {
            let messages = &mut extras.tombstones.as_mut()?.messages;
            let tombstones = std::mem::take(&mut all.tombstones).into_iter().map(|next| (next.sequence, next));
            *messages = std::collections::BTreeMap::from_iter(tombstones).into();
            messages.set_parted(true);
            messages.drain_changed_parts(&mut Vec::new());
        }
        if all.has_compaction() {
            let compaction = extras.compaction.as_mut()?;
            let owners = all.keys.iter().filter_map(|(_, key, owner)| Some((key.clone(), (*owner)?)));
            extras.key_leases.iter_mut().for_each(|leases| leases.restore_owners(owners.clone().collect()));
            compaction.restore_parts(all);
            self.restore_ended_leases();
        }
        Some(())
    }
}

#[cfg(test)]
mod golden {
    use super::*;
    use listcast_golden::{Line, assert_unchanged};

    #[test]
    fn part_keeps_its_bytes() {
        assert_unchanged("golden-parts", || {
            let part = Part {
                keys: vec![(33, "leased".into(), Some(PeerId([1; 16]))), (34, "removed".into(), None)],
                sizes: vec![(33, 50), (34, 39), (35, 60)],
                transient: vec![(34, Some("removed".into())), (35, None)],
                tombstones: vec![Message { sequence: 35, is_deleted: true, ..Message::default() }],
            };
            vec![Line::new("part", &[&listcast_wire::encode_tagged(&part)])]
        });
    }
}
