//! Compares a new segment with those that it replaces, before their copies are released.

use super::ShardState;
use super::extents::Extent;
use super::hash_ordered_map::get_hash_prefix;
use super::key_extents::{self, ListedKeys};
use super::rows::{self, kind};
use itertools::Itertools;
use listcast_storage::{Region, Row};
use std::collections::{BTreeMap, BTreeSet};

/// What a replaced segment has, according to an element of its list, or to a location or fingerprint row.
pub(crate) enum ReplacedExtent {
    Messages(Extent),
    Keys {
        group_hash: u64,
        /// For a row, its indexes are those of the segment's region.
        keys: ListedKeys,
        /// Whether the segment has all keys of the group that have those indexes.
        has_all_keys: bool,
    },
}

impl ReplacedExtent {
    pub fn from_listed(extent: &Extent) -> Self {
        match extent.keys.clone() {
            Some(keys) => Self::Keys { group_hash: extent.group.get_hash(), keys, has_all_keys: false },
            None => Self::Messages(extent.clone()),
        }
    }

    /// Decodes a location or fingerprint row of the segment that a run has built from `region`.
    pub fn from_row(row: &Row, region: &Region) -> Option<Self> {
        let (group_hash, kind::FINGERPRINTS, _) = rows::parse_key(&row.key)? else {
            return Extent::from_location_row(row).map(Self::Messages);
        };
        let create_key = |suffix: u128| rows::create_key(group_hash, kind::IDEMPOTENCY_KEY, &[&suffix.to_be_bytes()]);
        let has_all_keys = [0, u128::MAX].into_iter().all(|suffix| region.keys.contains(&create_key(suffix)));
        let keys = key_extents::decode_listed_keys(row, region.indexes.clone().into_inner())?;
        Some(Self::Keys { group_hash, keys, has_all_keys })
    }
}

impl ShardState {
    /// Fails if `extents` lack a retained message or an unexpired idempotency key of `replaced`.
    pub fn verify_replacement(&self, replaced: &[ReplacedExtent], extents: &[Extent]) -> Result<(), String> {
        let mut fingerprints = BTreeMap::<u64, BTreeSet<&[u8]>>::new();
        let mut message_extents = BTreeMap::new();
        for extent in extents {
            match &extent.keys {
                Some(keys) => fingerprints.entry(extent.group.get_hash()).or_default().extend(keys.iter_fingerprints()),
                None => _ = message_extents.insert((&extent.group, extent.get_last_sequence()), extent),
            }
        }
        replaced.iter().try_for_each(|old| match old {
            ReplacedExtent::Messages(old) => {
                let (name, first) = (&old.group, old.first);
                let candidates = message_extents.range((name, first)..=(name, rows::get_last_readable(first)));
                let present = candidates.flat_map(|(_, extent)| extent.iter_sequences());
                let mut absent =
                    old.iter_sequences().merge_join_by(present, Ord::cmp).filter_map(|next| next.just_left());
                let group = self.groups.get(name);
                let lost = absent.find(|&sequence| group.is_some_and(|group| group.is_sealable(sequence)));
                lost.map_or(Ok(()), |sequence| Err(format!("the retained message {sequence} of {name:?} is absent")))
            }
            ReplacedExtent::Keys { group_hash, keys, has_all_keys } => {
                let (present, (first_index, last_index)) = (fingerprints.get(group_hash), keys.indexes);
                let is_absent = |fingerprint| present.is_none_or(|present| !present.contains(fingerprint));
                // Keys expire by the span, and a fingerprint does not say to which span its key belongs.
                let is_lost = self.iter_unexpired_key_spans(*group_hash).any(|(first, last)| {
                    if first <= first_index && last_index <= last {
                        keys.iter_fingerprints().any(is_absent)
                    } else {
                        *has_all_keys && first <= last_index && first_index <= last && present.is_none()
                    }
                });
                (!is_lost).then_some(()).ok_or_else(|| format!("a key of the group with hash {group_hash:x} is absent"))
            }
        })
    }

    /// Returns the ranges of indexes in which each key of a group with `hash` is unexpired, and belongs in a segment.
    fn iter_unexpired_key_spans(&self, hash: u64) -> impl Iterator<Item = (u64, u64)> {
        let first_index = self.header.sealing.keys.as_ref().map_or(u64::MAX, |keys| keys.first_index);
        let groups = self.groups.iter_prefix(get_hash_prefix(hash)).filter(move |(name, _)| name.get_hash() == hash);
        groups.flat_map(|(_, group)| group.iter_own_key_spans()).filter(move |span| first_index <= span.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::entry::{Effect, Entry};
    use crate::state::extents::SegmentPacker;
    use crate::state::key_extents::SealedKey;
    use crate::state::segments::{Segment, SegmentEntry};
    use crate::state::tests::apply_effect;
    use bytes::Bytes;
    use listcast_directory::ShardId;
    use listcast_group::Sequence;
    use listcast_holder::{SegmentId, UniqueId};
    use listcast_replication::StateMachine;
    use listcast_storage::{KeyRange, MemoryStorage, Read, Storage};
    use listcast_wire::PeerId;

    const NAME: &str = "room";
    /// The message with sequence `n` and its idempotency key have the index `n + SEND_INDEX_OFFSET`.
    const SEND_INDEX_OFFSET: u64 = 3;

    /// Returns a state that retains the messages 1 to 4 of `NAME`, and their idempotency keys.
    fn create_state(storage: &mut dyn Storage) -> ShardState {
        let mut state = ShardState::new(ShardId::ROOT);
        state.apply_entry(storage, 1, Entry::Upgrade);
        state.apply_entry(storage, 2, Entry::Segments(SegmentEntry::SealKeys));
        let create = Effect::Create { members: vec![PeerId([2; 16])], options: Default::default() };
        apply_effect(&mut state, storage, 3, NAME, 1, create);
        for sequence in 1..=4 {
            let send = Effect::Send { payload: "a".into(), key: None, idempotency_key: Some(sequence.to_string()) };
            apply_effect(&mut state, storage, sequence + SEND_INDEX_OFFSET, NAME, sequence, send);
        }
        state
    }

    /// Returns the list of a segment with the keys of the sends `key_sequences`, and the messages `sequences`.
    fn pack_extents(key_sequences: &[Sequence], sequences: &[Sequence]) -> Vec<Extent> {
        let (name, mut packer) = (NAME.parse().unwrap(), SegmentPacker::new(0));
        let create_row = |sequence: &Sequence| Row {
            key: rows::get_idempotency_key(&name, PeerId([1; 16]), &sequence.to_string()).into(),
            index: sequence + SEND_INDEX_OFFSET,
            value: Bytes::new(),
        };
        for row in key_sequences.iter().map(create_row).sorted_by_key(|row| row.key.clone()) {
            packer.add_key(&name, 0, SealedKey::from_row(&row).unwrap());
        }
        sequences.iter().for_each(|&sequence| packer.add_message(name.clone(), sequence, "value".into()));
        packer.finish_segment().map_or(Vec::new(), |packed| packed.extents)
    }

    fn create_segment(region: Region) -> Segment {
        let origin = UniqueId { shard: ShardId::ROOT, position: Default::default(), counter: 0 };
        let id = SegmentId { origin, data_bytes: 2 };
        Segment { id, region, list_offset: 1, placements: Vec::new(), needs_erasure: false }
    }

    #[test]
    fn rewrite_needs_every_retained_message_and_unexpired_key() {
        let (all, state) = ([1, 2, 3, 4], create_state(&mut MemoryStorage::new()));
        let replaced = pack_extents(&all, &[1, 2, 3, 4, 5]).iter().map(ReplacedExtent::from_listed).collect_vec();
        assert_eq!(state.verify_replacement(&replaced, &pack_extents(&all, &all)), Ok(()));
        for part in all.into_iter().combinations(3).chain([Vec::new()]) {
            assert!(state.verify_replacement(&replaced, &pack_extents(&all, &part)).is_err(), "messages {part:?}");
            assert!(state.verify_replacement(&replaced, &pack_extents(&part, &all)).is_err(), "keys {part:?}");
        }
    }

    #[test]
    fn rebuild_needs_what_the_rows_of_its_segment_point_to() {
        let (all, storage) = ([1, 2, 3, 4], &mut MemoryStorage::new());
        let (mut state, region) = (create_state(storage), Region { keys: KeyRange::all(), indexes: 1..=7 });
        let (segment, extents) = (create_segment(region.clone()).into(), pack_extents(&all, &all));
        state.apply_entry(storage, 8, Entry::Segments(SegmentEntry::AddSegment { segment, extents, replaced: vec![] }));
        storage.start_read(Read::Scan(state.find_location_region(8).unwrap()), usize::MAX);
        let rows = storage.poll_read().unwrap().1.rows;
        let replaced = rows.iter().filter_map(|row| ReplacedExtent::from_row(row, &region)).collect_vec();
        assert_eq!(state.verify_replacement(&replaced, &pack_extents(&all, &all)), Ok(()));
        assert!(state.verify_replacement(&replaced, &pack_extents(&all, &[1, 2, 4])).is_err());
        assert!(state.verify_replacement(&replaced, &pack_extents(&[], &all)).is_err());
    }

    /// The region is that of a merge of the first run with the start of a stalled one, in the upper half of a split.
    #[test]
    fn rows_of_a_merged_segment_are_dropped_even_beyond_the_progress_of_a_run() {
        let (storage, mut state) = (&mut MemoryStorage::new(), ShardState::new(ShardId::ROOT));
        let create_region = |hashes, indexes| Region { keys: KeyRange::from_hashes(hashes), indexes };
        let segment = create_segment(create_region(0..=9, 11..=20)).into();
        for (index, entry) in [
            (10, SegmentEntry::StartRun),
            (11, SegmentEntry::FinishRun),
            (20, SegmentEntry::StartRun),
            (21, SegmentEntry::AddSegment { segment, extents: Vec::new(), replaced: Vec::new() }),
            (22, SegmentEntry::DropRows),
        ] {
            state.apply_entry(storage, index, Entry::Segments(entry));
        }
        let has_dropped_rows =
            |indexes| state.header.sealing.has_dropped_rows_of(&create_segment(create_region(1 << 63..=!0, indexes)));
        assert!(has_dropped_rows(1..=20) && !has_dropped_rows(11..=20));
    }
}
