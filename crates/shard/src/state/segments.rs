//! The sealed segments of a shard: the progress of sealing, the table of segments and their holders, and the entries
//! that change both. See `journal/backlog-tier.md`.
//!
//! A *run* seals the retained messages whose rows have a range of log indexes, in key order. A segment has those of one
//! [`Region`], and each of its extents has a *location row* with the index of the entry that added the segment.
//! Once the rows are *dropped*, the segments have the only copies of their messages.

use super::ShardState;
use super::extents::{self, Extent};
use super::group::{Group, KEY_ROW_BYTES, get_retained_size};
use super::key_extents::KeySealing;
use super::rows;
use bytes::Bytes;
use itertools::Itertools;
use listcast_directory::ShardId;
use listcast_group::{GroupName, Sequence};
use listcast_holder::{CopyId, SegmentId, UniqueId};
use listcast_storage::{KeyRange, Region, Row, Storage};
use listcast_wire::{PeerId, as_positional};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

/// The index of the entry that added a segment. It names the segment within its shard.
pub(crate) type SegmentIndex = u64;

/// The part of the header that belongs to sealing.
#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Sealing {
    /// Each retained message without a compact key whose row has at most this index is in a listed segment.
    #[n(0)]
    pub sealed_index: u64,
    #[n(1)]
    pub run: Option<Run>,
    /// The size of the messages that were saved since the last run started. It differs among the replicas after a split.
    #[n(2)]
    pub saved_bytes: u64,
    /// Rows were last given up after this entry. An earlier segment may have messages that no replica has, and may lack
    /// location rows.
    #[n(3)]
    pub loss_index: u64,
    #[n(4)]
    dropped: Option<Dropped>,
    /// Present once the runs have idempotency keys too.
    #[n(5)]
    pub keys: Option<KeySealing>,
}

/// The progress of sealing at the last [`SegmentEntry::DropRows`].
#[derive(Clone, Encode, Decode)]
struct Dropped {
    #[n(0)]
    sealed_index: u64,
    #[n(1)]
    run: Option<Run>,
    /// An estimate of the size of the messages that runs have started with, and that are still in rows.
    #[n(2)]
    run_bytes: u64,
}

#[derive(Clone, Encode, Decode)]
pub(crate) struct Run {
    /// The run has the rows after [`Sealing::sealed_index`] and up to this index.
    #[n(0)]
    pub last_index: u64,
    /// Its rows before this key are sealed.
    #[cbor(n(1), with = "as_positional")]
    pub next_key: Bytes,
}

/// One copy of a segment. It counts only while the holder's current process has confirmed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Placement {
    #[cbor(n(0), with = "as_positional")]
    pub peer: PeerId,
    #[cbor(n(1), with = "as_positional")]
    pub id: UniqueId,
    /// See [`CopyId::is_evictable`].
    #[n(2)]
    pub is_evictable: bool,
}

/// The record of a segment.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Segment {
    #[cbor(n(0), with = "as_positional")]
    pub id: SegmentId,
    /// The rows that it was built from. After a split, some of them may be of the other half.
    #[cbor(n(1), with = "as_positional")]
    pub region: Region,
    /// Where its list of extents starts.
    #[n(2)]
    pub list_offset: u32,
    /// Oldest first.
    #[n(3)]
    pub placements: Vec<Placement>,
    /// Whether it may have the payload of a deleted message.
    #[cbor(n(4), default)]
    pub needs_erasure: bool,
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) enum SegmentEntry {
    /// Starts a run of the rows before this entry.
    #[n(0)]
    StartRun,
    /// Adds the next segment of the run or, with `replaced`, one that has all retained messages of those.
    #[n(1)]
    AddSegment {
        #[n(0)]
        segment: Box<Segment>,
        #[n(1)]
        extents: Vec<Extent>,
        #[n(2)]
        replaced: Vec<SegmentIndex>,
    },
    /// Ends the run, whose remaining rows have no retained message.
    #[n(2)]
    FinishRun,
    #[n(3)]
    SetHolders {
        #[n(0)]
        index: SegmentIndex,
        #[n(1)]
        placements: Vec<Placement>,
    },
    /// Removes a segment that has no retained message of this shard, or that an operator has given up.
    #[n(4)]
    RemoveSegment(#[n(0)] SegmentIndex),
    /// Sets [`Sealing::loss_index`].
    #[n(5)]
    RecordLoss,
    /// Makes the sealed rows dead. It needs protocol version 5.
    #[n(6)]
    DropRows,
    /// Makes the later runs have the idempotency keys too. It needs protocol version 5.
    #[n(7)]
    SealKeys,
}

/// The hash and the index in the key of a segment's record.
pub(super) type SegmentKey = (u64, SegmentIndex);

#[derive(Default)]
pub(crate) struct SegmentTable {
    segments: BTreeMap<SegmentIndex, Segment>,
    indexes: BTreeMap<SegmentId, SegmentIndex>,
    /// The segments with `needs_erasure`.
    marked_indexes: BTreeSet<SegmentIndex>,
    /// The segments that were added or removed in this run of the process.
    pub change_count: u64,
    /// Whether rows were dropped while messages were in memory that have yet to be staged.
    pub(super) has_unstaged_drop: bool,
    /// The size of the segments' lists of extents.
    list_bytes: u64,
    pub(super) dirty_keys: BTreeSet<SegmentKey>,
}

pub(crate) fn get_shard_keys(shard: ShardId) -> KeyRange {
    KeyRange::from_hashes(shard.get_hash_range())
}

impl Sealing {
    /// Returns whether a run has ever started. Until then every retained message is unsealed, and none is counted.
    fn has_started(&self) -> bool {
        self.sealed_index > 0 || self.run.is_some()
    }

    /// Returns whether the row with `key` and `index` is dead if it is that of a message without a compact key.
    pub fn is_dropped(&self, key: &[u8], index: u64) -> bool {
        self.dropped.as_ref().is_some_and(|Dropped { sealed_index, run, .. }| {
            index <= *sealed_index || run.as_ref().is_some_and(|run| index <= run.last_index && key < run.next_key)
        })
    }

    /// Returns whether a row in the region of `segment` is dropped, so that the rows cannot replace it.
    ///
    /// The dropped rows include each lower key and index. The region of a rewrite is the bounding box of its inputs, so its
    /// other corners may be beyond them.
    pub fn has_dropped_rows_of(&self, segment: &Segment) -> bool {
        self.is_dropped(&segment.region.keys.start, *segment.region.indexes.start())
    }

    /// Returns the index up to which all sealed rows are dropped. A segment's index exceeds those of its rows.
    pub fn get_dropped_index(&self) -> u64 {
        self.dropped.as_ref().map_or(0, |dropped| dropped.sealed_index)
    }

    /// Returns whether a run has ended whose rows are not all dropped.
    pub fn has_undropped_run(&self) -> bool {
        self.sealed_index > self.get_dropped_index()
    }

    /// Counts a saved idempotency key.
    pub(super) fn record_key(&mut self) {
        self.keys.iter_mut().for_each(|keys| keys.saved_bytes = keys.saved_bytes.saturating_add(KEY_ROW_BYTES));
    }

    /// Counts a saved message without a compact key.
    pub(super) fn record_send(&mut self, payload: &[u8]) {
        if self.has_started() {
            self.saved_bytes = self.saved_bytes.saturating_add(get_retained_size(None, payload));
        }
    }
}

impl Group {
    /// Returns whether `sequence` is retained, is not deleted, and belongs in a segment. The values of a compact group stay in rows, because
    /// they are replaced at random.
    pub fn is_sealable(&self, sequence: Sequence) -> bool {
        let span = self.backlog.get_spans_after(sequence.saturating_sub(1)).first();
        span.is_some_and(|span| span.first <= sequence && span.byte_count > 0) && self.find_deleted(sequence).is_none()
    }
}

impl Placement {
    pub fn get_copy_id(&self, segment: SegmentId) -> CopyId {
        CopyId { segment, placement: self.id, is_evictable: self.is_evictable }
    }
}

impl Segment {
    /// Returns the first hash that `shard` shares with this segment. So a split changes only the keys of the upper half,
    /// for the segments that overlap both.
    fn get_record_hash(&self, shard: ShardId) -> u64 {
        let first_hash = self.region.keys.start.first_chunk().map_or(0, |&bytes| u64::from_be_bytes(bytes));
        first_hash.max(*shard.get_hash_range().start())
    }

    fn get_list_bytes(&self) -> u64 {
        self.id.data_bytes.saturating_sub(self.list_offset).into()
    }

    fn overlaps_shard(&self, shard: ShardId) -> bool {
        self.region.keys.overlaps(&get_shard_keys(shard))
    }
}

impl SegmentTable {
    pub fn len(&self) -> usize {
        self.segments.len()
    }

    pub fn get_segment(&self, index: SegmentIndex) -> Option<&Segment> {
        self.segments.get(&index)
    }

    pub fn find_segment(&self, id: SegmentId) -> Option<(SegmentIndex, &Segment)> {
        self.indexes.get(&id).and_then(|index| Some((*index, self.segments.get(index)?)))
    }

    /// Returns the segments in the order in which they were added.
    pub fn iter_segments(&self) -> impl Iterator<Item = (SegmentIndex, &Segment)> + Clone {
        self.iter_segments_from(0)
    }

    pub fn iter_segments_from(&self, first: SegmentIndex) -> impl Iterator<Item = (SegmentIndex, &Segment)> + Clone {
        self.segments.range(first..).map(|(index, segment)| (*index, segment))
    }

    /// Returns the segments with `needs_erasure`, in the order in which they were added.
    pub fn iter_marked_segments(&self) -> impl Iterator<Item = (SegmentIndex, &Segment)> + Clone {
        self.marked_indexes.iter().map(|index| (*index, &self.segments[index]))
    }

    /// Returns the segments that may have messages or idempotency keys of `name`, in the order in which they were added.
    pub fn iter_group_segments(&self, name: &GroupName) -> impl Iterator<Item = SegmentIndex> + use<'_> {
        let first_key = rows::get_key_region(name, 0..=0).keys.start;
        let keys = KeyRange::from_inclusive(&first_key, &rows::get_message_key(name, Sequence::MAX));
        self.iter_segments().filter(move |(_, segment)| segment.region.keys.overlaps(&keys)).map(|(index, _)| index)
    }

    /// Estimates the size of the location rows, each of which has about twice the bytes of its element of a list.
    pub(super) fn estimate_location_bytes(&self) -> u64 {
        2 * self.list_bytes
    }

    pub(super) fn iter_keys(&self, shard: ShardId) -> impl Iterator<Item = SegmentKey> {
        self.iter_segments().map(move |(index, segment)| (segment.get_record_hash(shard), index))
    }

    /// Inserts, replaces or removes a segment, and returns the previous one.
    pub(super) fn replace_segment(&mut self, index: SegmentIndex, segment: Option<Segment>) -> Option<Segment> {
        let previous = self.segments.remove(&index).inspect(|previous| _ = self.indexes.remove(&previous.id));
        self.list_bytes += segment.as_ref().map_or(0, Segment::get_list_bytes);
        self.list_bytes -= previous.as_ref().map_or(0, Segment::get_list_bytes);
        self.marked_indexes.remove(&index);
        self.marked_indexes.extend(segment.as_ref().filter(|segment| segment.needs_erasure).map(|_| index));
        self.indexes.extend(segment.as_ref().map(|segment| (segment.id, index)));
        self.segments.extend(segment.map(|segment| (index, segment)));
        self.change_count += 1;
        previous
    }

    /// Marks the segments that may have the row with `key` and `row_index`.
    pub(super) fn mark_for_erasure(&mut self, shard: ShardId, key: &[u8], row_index: u64) {
        for (&index, segment) in self.segments.iter_mut().filter(|(_, next)| next.region.contains(key, row_index)) {
            segment.needs_erasure = true;
            self.marked_indexes.insert(index);
            self.dirty_keys.insert((segment.get_record_hash(shard), index));
        }
    }

    pub(super) fn mark_all_dirty(&mut self, shard: ShardId) {
        let keys: Vec<_> = self.iter_keys(shard).collect();
        self.dirty_keys.extend(keys);
    }

    pub fn check_invariants(&self, shard: ShardId) {
        assert_eq!(self.indexes.len(), self.segments.len(), "two segments of shard {shard} have one ID");
        let marked = self.iter_segments().filter(|(_, segment)| segment.needs_erasure);
        assert!(marked.map(|(index, _)| index).eq(self.marked_indexes.iter().copied()));
        assert_eq!(self.list_bytes, self.segments.values().map(Segment::get_list_bytes).sum::<u64>());
        for (index, segment) in self.iter_segments() {
            assert!(segment.overlaps_shard(shard), "segment {index} has no key of shard {shard}");
            assert!(*segment.region.indexes.end() < index && segment.list_offset < segment.id.data_bytes);
            assert!(segment.placements.iter().map(|placement| placement.peer).all_unique(), "{segment:?}");
        }
    }

    fn remove_segment(&mut self, shard: ShardId, index: SegmentIndex) {
        let removed = self.replace_segment(index, None);
        self.dirty_keys.extend(removed.map(|segment| (segment.get_record_hash(shard), index)));
    }

    /// Keeps the segments of `low`, and returns those of `high`. Both have the ones that overlap both.
    pub(super) fn split_off(&mut self, [low, high]: [ShardId; 2]) -> Self {
        let dirty_keys = self.dirty_keys.split_off(&(*high.get_hash_range().start(), 0));
        let mut other = Self { dirty_keys, ..Self::default() };
        self.list_bytes = 0;
        for (index, segment) in std::mem::take(&mut self.segments) {
            if segment.overlaps_shard(high) {
                other.dirty_keys.insert((segment.get_record_hash(high), index));
                other.replace_segment(index, Some(segment.clone()));
            }
            self.indexes.remove(&segment.id);
            self.replace_segment(index, segment.overlaps_shard(low).then_some(segment));
        }
        other
    }
}

impl ShardState {
    /// Returns the rows that the run has yet to seal. Its keys are empty if the rest belongs to another half.
    pub fn find_unsealed_region(&self) -> Option<Region> {
        let (Sealing { sealed_index, run, .. }, keys) = (&self.header.sealing, get_shard_keys(self.shard));
        let Run { last_index, next_key } = run.as_ref()?;
        let keys = KeyRange { start: keys.start.max(next_key.clone()), end: keys.end };
        Some(Region { keys, indexes: sealed_index.saturating_add(1)..=*last_index })
    }

    /// Returns a region with the location and fingerprint rows of the segment at `index`, and no other row.
    pub fn find_location_region(&self, index: SegmentIndex) -> Option<Region> {
        let KeyRange { start, end } = &self.segments.get_segment(index)?.region.keys;
        let parse_hash = |key: &Bytes| key.first_chunk().copied().map(u64::from_be_bytes);
        let keys = KeyRange::from_hashes(parse_hash(start).unwrap_or(0)..=parse_hash(end).unwrap_or(u64::MAX));
        Region { keys, indexes: index..=index }.intersect(&get_shard_keys(self.shard).into())
    }

    /// Returns whether the extent of the location or fingerprint row `row` may have a retained message or an unexpired key.
    pub fn is_extent_needed(&self, row: &Row) -> bool {
        let Some(segment) = self.segments.get_segment(row.index) else { return false };
        match (rows::parse_sequence_key(rows::kind::LOCATION, &row.key), rows::parse_key(&row.key)) {
            (Some((name, _)), _) => extents::decode_location(row).is_none_or(|(location, last)| {
                let group = self.groups.get(&name);
                group.is_some_and(|group| group.iter_retained(location.first.saturating_sub(1), last).next().is_some())
            }),
            (_, Some((hash, rows::kind::FINGERPRINTS, _))) => {
                self.has_key_rows(hash, segment.region.indexes.clone().into_inner())
            }
            _ => true,
        }
    }

    /// Estimates the size of the retained messages and the idempotency keys that no run has started with.
    pub fn estimate_unsealed_bytes(&self) -> u64 {
        let sealing = &self.header.sealing;
        self.get_sealable_bytes().min(if sealing.has_started() { sealing.saved_bytes } else { u64::MAX })
            + self.sizes.key_bytes.min(sealing.keys.as_ref().map_or(u64::MAX, |keys| keys.saved_bytes))
    }

    /// Estimates the size of the idempotency keys whose rows are not dropped.
    pub fn estimate_key_row_bytes(&self) -> u64 {
        let keys = self.header.sealing.keys.as_ref();
        self.sizes.key_bytes.min(keys.map_or(u64::MAX, |keys| keys.run_bytes.saturating_add(keys.saved_bytes)))
    }

    fn get_sealable_bytes(&self) -> u64 {
        self.sizes.retained_bytes - self.sizes.compact_bytes
    }

    /// Estimates the size of the retained messages without a compact key whose rows are not dropped. Those that were
    /// acknowledged since the last run may still count.
    pub fn estimate_sealable_row_bytes(&self) -> u64 {
        let Sealing { saved_bytes, dropped, .. } = &self.header.sealing;
        self.get_sealable_bytes()
            .min(dropped.as_ref().map_or(u64::MAX, |next| next.run_bytes.saturating_add(*saved_bytes)))
    }

    /// Estimates the size of the retained messages and the idempotency keys that only segments have.
    pub fn estimate_dropped_bytes(&self) -> u64 {
        self.get_sealable_bytes() - self.estimate_sealable_row_bytes() + self.sizes.key_bytes
            - self.estimate_key_row_bytes()
    }

    pub(super) fn apply_segment_entry(&mut self, storage: &mut dyn Storage, index: u64, entry: SegmentEntry) {
        let row_bytes = self.estimate_sealable_row_bytes();
        let (sealing, table, shard) = (&mut self.header.sealing, &mut self.segments, self.shard);
        match entry {
            SegmentEntry::SealKeys if sealing.run.is_some() => {}
            SegmentEntry::SealKeys => {
                // The keys from before the upgrade belong to no span of a group.
                let first_index = sealing.sealed_index.max(self.header.upgrade_index.unwrap_or(index)) + 1;
                sealing.keys.get_or_insert(KeySealing::new(first_index, self.sizes.key_bytes));
            }
            SegmentEntry::StartRun => {
                sealing.keys.iter_mut().filter(|_| sealing.run.is_none()).for_each(KeySealing::start_run);
                sealing.run.get_or_insert(Run { last_index: index, next_key: Bytes::new() });
                sealing.saved_bytes = 0;
                sealing.dropped.iter_mut().for_each(|dropped| dropped.run_bytes = row_bytes);
            }
            SegmentEntry::AddSegment { segment, extents, replaced } => {
                if let Some(run) = sealing.run.as_mut().filter(|_| replaced.is_empty()) {
                    run.next_key = segment.region.keys.end.clone();
                }
                replaced.into_iter().for_each(|replaced_index| table.remove_segment(shard, replaced_index));
                if segment.overlaps_shard(shard) {
                    extents::put_locations(storage, shard, index, &extents);
                    table.dirty_keys.insert((segment.get_record_hash(shard), index));
                    table.replace_segment(index, Some(*segment));
                }
                self.record_buckets(storage, index, &extents);
            }
            SegmentEntry::FinishRun => {
                sealing.sealed_index = sealing.run.take().map_or(sealing.sealed_index, |run| run.last_index);
            }
            SegmentEntry::SetHolders { index, placements } => {
                if let Some(segment) = table.segments.get_mut(&index) {
                    segment.placements = placements;
                    table.dirty_keys.insert((segment.get_record_hash(shard), index));
                }
            }
            SegmentEntry::RemoveSegment(index) => table.remove_segment(shard, index),
            SegmentEntry::RecordLoss => sealing.loss_index = index,
            SegmentEntry::DropRows => {
                sealing.keys.iter_mut().filter(|_| sealing.run.is_none()).for_each(|keys| keys.run_bytes = 0);
                let segments = table.segments.values().filter(|segment| !sealing.has_dropped_rows_of(segment));
                let freed_bytes: u64 = segments.map(|segment| u64::from(segment.id.data_bytes)).sum();
                let run_bytes = sealing.run.as_ref().map_or(0, |_| row_bytes.saturating_sub(sealing.saved_bytes));
                let (sealed_index, run, run_bytes) =
                    (sealing.sealed_index, sealing.run.clone(), run_bytes.saturating_sub(freed_bytes));
                table.has_unstaged_drop = self.sizes.unstored_bytes > 0;
                sealing.dropped = Some(Dropped { sealed_index, run, run_bytes });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::entry::Entry;
    use listcast_wire::decode_tagged;

    /// Segments and entries outlive releases, so these bytes of release 0.4.0 must keep their meaning.
    #[test]
    fn stored_segment_and_its_entry_keep_their_meaning() {
        let data: &[u8] = b"\x80\0\x83E\x04room\x07F\x02\x02ab\x01c\x80\0\x81\x84E\x04room\x07\x01\x11";
        let entry: &[u8] = b"\x17?\x82\x01\x83\x84E\x01\x02\x03\x04\x1eM\0\t\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\t\x11\x81\x83PppppppppppppppppD\x01\x02\x03\x05\xf5\x81\x84E\x04room\x07\x01\x11\x81\x06";
        let name = "room".parse().unwrap();
        let Ok(Entry::Segments(SegmentEntry::AddSegment { segment, extents, replaced })) = Entry::decode(&entry.into())
        else {
            panic!("expected an AddSegment");
        };
        let copy = segment.placements[0].get_copy_id(segment.id);
        assert_eq!(copy.to_string(), format!("1-2-3-4.{}.1-2-3-5.evictable", data.len()));
        assert_eq!((&segment.region, replaced), (&Region { keys: KeyRange::all(), indexes: 1..=9 }, vec![6]));
        for extents in [extents, decode_tagged(&data[segment.list_offset as usize..]).unwrap()] {
            let (extent, location) = extents::iter_locations(&extents).exactly_one().ok().unwrap();
            let messages = extents::decode_extent(&name, &location, &data[..location.range.end as usize]);
            assert_eq!((extent.get_last_sequence(), messages), (8, Some(vec![(7, "ab".into()), (8, "c".into())])));
        }
    }
}
