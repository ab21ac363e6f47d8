//! The data of a sealed segment, and the location rows that point into it.
//!
//! The data is a series of *extents* in key order, and then their list. An extent has the rows of consecutive messages of
//! one group, within one lookup prefix. So it never spans a skip of the sequences. Other extents are
//! [buckets of idempotency keys](super::key_extents). A rewritten segment ends with a *trailer*, by which a shard that has no
//! record of it finds its list.
//!
//! A replacement has an empty value, its *padding*, for each message that is gone from the middle of an extent. So it has
//! about as many extents as what it replaces, and its list fits into one log entry.

use super::key_extents::{self, Bucket, BucketBuilder, ListedKeys, SealedKey, Slot};
use super::rows::{self, kind};
use bytes::Bytes;
use itertools::Itertools;
use listcast_directory::ShardId;
use listcast_group::{GroupName, Sequence};
use listcast_holder::UniqueId;
use listcast_storage::{Read, Row, Storage};
use listcast_wire::{
    Threshold, ThresholdKind, as_positional, decode_tagged, encode, encode_tagged, encode_tagged_into,
};
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
use std::ops::Range;

/// An extent ends with the message that reaches this size, because a read transfers all of it.
const MAX_EXTENT_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Segment, 32 << 10, 512);
/// A segment ends once its list has about this size, because one entry replicates that ahead of the later sends.
pub(crate) const MAX_LIST_BYTES: usize = 64 << 10;
/// The same for the fingerprints of its keys, so that it has about as many keys as messages of the usual size.
const MAX_FINGERPRINT_BYTES: usize = 256 << 10;
/// The size of an element of the list without its group's name.
const LISTED_EXTENT_BYTES: usize = 16;
/// The offset of the list, and a checksum that also covers the IDs of the cluster and of the segment.
pub(crate) const TRAILER_BYTES: u32 = 12;

/// An element of a segment's list. An extent starts where the previous one ends.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Extent {
    #[cbor(n(0), with = "as_positional")]
    pub group: GroupName,
    #[n(1)]
    pub first: Sequence,
    /// The number of messages after the first.
    #[n(2)]
    later_count: u8,
    #[n(3)]
    byte_count: u32,
    /// Present if it has idempotency keys, and no message.
    #[n(4)]
    pub keys: Option<ListedKeys>,
    /// One bit for each sequence from `first` on, which is set if its value is padding. It needs protocol version 6.
    #[n(5)]
    padding_mask: Option<ByteArray<32>>,
}

/// The stored form of an extent.
#[derive(Encode, Decode)]
struct ExtentData {
    #[cbor(n(0), with = "as_positional")]
    group: GroupName,
    #[n(1)]
    first: Sequence,
    /// The values of the messages' rows.
    #[cbor(n(2), with = "as_positional")]
    values: Vec<Bytes>,
    /// It lets a reader take the extent without the rest of its blocks. Release 0.4.0 stored none.
    #[n(3)]
    checksum: Option<u64>,
}

impl ExtentData {
    fn compute_checksum(&self) -> u64 {
        let seed = self.group.get_hash() ^ self.first;
        self.values.iter().fold(seed, |seed, value| xxhash_rust::xxh3::xxh3_64_with_seed(value, seed))
    }
}

/// The value of a location row. The key has the extent's group and last sequence.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Location {
    #[n(0)]
    pub first: Sequence,
    /// The extent's part of the segment's data.
    #[n(1)]
    pub range: Range<u32>,
}

impl Extent {
    /// Returns the extent that the location row `row` points to. The row does not show its padding.
    pub(super) fn from_location_row(row: &Row) -> Option<Self> {
        let (group, first, last) = parse_location_row(row)?;
        let later_count = last.checked_sub(first)?.try_into().ok()?;
        Some(Self { group, first, later_count, byte_count: 0, keys: None, padding_mask: None })
    }

    pub fn get_last_sequence(&self) -> Sequence {
        self.first.saturating_add(self.later_count.into())
    }

    /// Returns the sequences of its messages, which do not include the padding.
    pub fn iter_sequences(&self) -> impl Iterator<Item = Sequence> + use<> {
        let (first, mask) = (self.first, self.padding_mask.map_or([0; 32], |mask| *mask));
        let has_message = move |offset: &u8| mask[usize::from(offset / 8)] >> (offset % 8) & 1 == 0;
        (0..=self.later_count).filter(has_message).map(move |offset| first.saturating_add(offset.into()))
    }

    /// Returns the key of its location or fingerprint row.
    pub fn get_row_key(&self) -> Vec<u8> {
        match self.keys {
            Some(_) => Bucket(self.first).get_row_key(self.group.get_hash()),
            None => get_location_key(&self.group, self.get_last_sequence()),
        }
    }
}

/// Builds the data of one segment from message rows in key order.
pub(crate) struct SegmentPacker {
    data: Vec<u8>,
    extents: Vec<Extent>,
    list_bytes: usize,
    /// The extent that can still grow, and the size of its values.
    open_extent: Option<ExtentData>,
    open_bytes: usize,
    open_keys: Option<BucketBuilder>,
    fingerprint_bytes: usize,
}

/// The result of a [`SegmentPacker`].
pub(crate) struct PackedSegment {
    pub data: Vec<u8>,
    pub list_offset: u32,
    pub extents: Vec<Extent>,
}

impl PackedSegment {
    pub fn append_trailer(&mut self, cluster_id: [u8; 16], origin: UniqueId) {
        self.data.extend(encode_trailer(self.list_offset, cluster_id, origin));
    }
}

fn encode_trailer(list_offset: u32, cluster_id: [u8; 16], origin: UniqueId) -> Vec<u8> {
    let checksum = xxhash_rust::xxh3::xxh3_64(&encode(&(list_offset, cluster_id, origin)));
    [&list_offset.to_le_bytes()[..], &checksum.to_le_bytes()].concat()
}

/// Returns the offset of the list, if the cluster `cluster_id` has written `trailer` for the segment `origin`.
pub(crate) fn decode_list_offset(trailer: &[u8], cluster_id: [u8; 16], origin: UniqueId) -> Option<u32> {
    let list_offset = u32::from_le_bytes(*trailer.first_chunk()?);
    (trailer == encode_trailer(list_offset, cluster_id, origin)).then_some(list_offset)
}

impl SegmentPacker {
    /// Reserves memory for `expected_bytes`, so that growing copies nothing.
    pub fn new(expected_bytes: usize) -> Self {
        let data = Vec::with_capacity(expected_bytes + expected_bytes / 8);
        Self {
            data,
            extents: Vec::new(),
            list_bytes: 0,
            open_extent: None,
            open_bytes: 0,
            open_keys: None,
            fingerprint_bytes: 0,
        }
    }

    /// Returns whether the data has reached `max_bytes`, or the list its limit.
    pub fn is_full(&self, max_bytes: usize) -> bool {
        self.data.len() + self.open_bytes >= max_bytes
            || self.list_bytes >= MAX_LIST_BYTES
            || self.fingerprint_bytes >= MAX_FINGERPRINT_BYTES
    }

    /// Pads the open extent up to the next message, `sequence` of `group`, if `is_padded` accepts each sequence between.
    pub fn pad_extent(&mut self, group: &GroupName, sequence: Sequence, is_padded: impl Fn(Sequence) -> bool) {
        if let Some(open) = self.open_extent.as_mut().filter(|open| open.group == *group)
            && self.open_bytes < MAX_EXTENT_BYTES.get()
            && sequence <= rows::get_last_readable(open.first)
            && let gap = (open.first + open.values.len() as u64..sequence)
            && gap.clone().all(is_padded)
        {
            open.values.extend(gap.map(|_| Bytes::new()));
        }
    }

    pub fn add_message(&mut self, group: GroupName, sequence: Sequence, value: Bytes) {
        self.pack_buckets(true);
        let is_continued = self.open_extent.as_ref().is_some_and(|open| {
            sequence.checked_sub(open.first) == Some(open.values.len() as u64)
                && sequence <= rows::get_last_readable(open.first)
                && open.group == group
        });
        if !is_continued || self.open_bytes >= MAX_EXTENT_BYTES.get() {
            self.close_extent();
        }
        self.open_bytes += value.len();
        self.open_extent
            .get_or_insert(ExtentData { group, first: sequence, values: Vec::new(), checksum: None })
            .values
            .push(value);
    }

    /// Adds the next `key` of `group`, for a bucket of `slot`.
    pub fn add_key(&mut self, group: &GroupName, slot: Slot, key: SealedKey) {
        self.pack_buckets(self.open_keys.as_ref().is_some_and(|open| open.group.get_hash() != group.get_hash()));
        self.open_keys.get_or_insert_with(|| BucketBuilder::new(group.clone(), slot)).add_key(key);
    }

    /// Removes the last keys, whose bucket may have further ones. Returns the row key of the first of them.
    pub fn remove_open_keys(&mut self) -> Option<Bytes> {
        self.open_keys.take()?.get_first_pending_key()
    }

    fn pack_buckets(&mut self, has_all_keys: bool) {
        let Some(mut open) = self.open_keys.take() else { return };
        while let Some((bucket, keys)) = open.pop_bucket(has_all_keys) {
            self.add_bucket(open.group.clone(), bucket, &keys);
        }
        self.open_keys = (!has_all_keys).then_some(open);
    }

    /// Adds a whole `bucket`, unless it has no key.
    pub fn add_bucket(&mut self, group: GroupName, bucket: Bucket, keys: &[SealedKey]) {
        let Some(listed) = ListedKeys::from_keys(keys) else { return };
        self.close_extent();
        self.fingerprint_bytes += listed.fingerprints.len();
        let values = keys.iter().map(SealedKey::encode_value).collect();
        self.write_extent(ExtentData { group, first: bucket.0, values, checksum: None }, Some(listed));
    }

    fn close_extent(&mut self) {
        self.open_extent.take().into_iter().for_each(|extent| self.write_extent(extent, None));
    }

    fn write_extent(&mut self, mut extent: ExtentData, keys: Option<ListedKeys>) {
        extent.checksum = Some(extent.compute_checksum());
        let offset = self.data.len();
        encode_tagged_into(&extent, &mut self.data);
        (self.open_bytes, self.list_bytes) = (0, self.list_bytes + LISTED_EXTENT_BYTES + extent.group.as_str().len());
        let (later_count, byte_count) = ((extent.values.len() - 1) as u8, (self.data.len() - offset) as u32);
        let mut padding_mask = None;
        for offset in extent.values.iter().positions(Bytes::is_empty) {
            padding_mask.get_or_insert([0; 32])[offset / 8] |= 1 << (offset % 8);
        }
        let (ExtentData { group, first, .. }, padding_mask) = (extent, padding_mask.map(ByteArray::from));
        self.extents.push(Extent { group, first, later_count, byte_count, keys, padding_mask });
    }

    /// Returns `None` if no message was added.
    pub fn finish_segment(mut self) -> Option<PackedSegment> {
        self.pack_buckets(true);
        self.close_extent();
        let list_offset = self.data.len() as u32;
        encode_tagged_into(&self.extents, &mut self.data);
        (!self.extents.is_empty()).then_some(PackedSegment { data: self.data, list_offset, extents: self.extents })
    }
}

/// Decodes the data of a segment from its list's offset on.
pub(crate) fn decode_extent_list(data: &[u8]) -> Option<Vec<Extent>> {
    decode_tagged(data).ok()
}

/// Returns the sequences and the row values of the extent `data`, if that is the one of `name` that `location` describes.
pub(crate) fn decode_extent(name: &GroupName, location: &Location, data: &[u8]) -> Option<Vec<(Sequence, Bytes)>> {
    decode_accepted_extent(name, location, data, |_| true)
}

/// Like [`decode_extent`], for `data` that nothing else has verified.
pub(crate) fn decode_unverified_extent(
    name: &GroupName,
    location: &Location,
    data: &[u8],
) -> Option<Vec<(Sequence, Bytes)>> {
    decode_accepted_extent(name, location, data, |extent| extent.checksum == Some(extent.compute_checksum()))
}

fn decode_accepted_extent(
    name: &GroupName,
    location: &Location,
    data: &[u8],
    is_accepted: impl Fn(&ExtentData) -> bool,
) -> Option<Vec<(Sequence, Bytes)>> {
    let extent = decode_tagged::<ExtentData>(data).ok()?;
    (extent.group.get_hash() == name.get_hash() && extent.first == location.first && is_accepted(&extent))
        .then(|| (extent.first..=Sequence::MAX).zip(extent.values).filter(|(_, value)| !value.is_empty()).collect())
}

/// Returns each of a segment's `extents` with its location.
pub(crate) fn iter_locations(extents: &[Extent]) -> impl Iterator<Item = (&Extent, Location)> {
    extents.iter().scan(0u32, |offset, extent| {
        let start = std::mem::replace(offset, offset.saturating_add(extent.byte_count));
        Some((extent, Location { first: extent.first, range: start..*offset }))
    })
}

/// Puts the location or fingerprint rows of those `extents` that belong to `shard`, for the segment that the entry at `index` adds.
pub(super) fn put_locations(storage: &mut dyn Storage, shard: ShardId, index: u64, extents: &[Extent]) {
    for (extent, location) in iter_locations(extents).filter(|(next, _)| shard.contains_hash(next.group.get_hash())) {
        if extent.keys.is_some() {
            key_extents::put_fingerprints(storage, index, extent, location);
            continue;
        }
        storage.put_row(&extent.get_row_key(), index, &encode_tagged(&location));
    }
}

/// Returns the read of the locations of the messages from `first` to [`rows::get_last_readable`].
pub(crate) fn get_location_read(name: &GroupName, first: Sequence) -> Read {
    Read::Lookup { first_key: get_location_key(name, first).into(), last_byte: u8::MAX }
}

pub(crate) fn get_location_key(name: &GroupName, last: Sequence) -> Vec<u8> {
    rows::get_sequence_key(kind::LOCATION, name, last)
}

/// Returns the group, the first and the last sequence of the extent, if `row` is a location row.
pub(crate) fn parse_location_row(row: &Row) -> Option<(GroupName, Sequence, Sequence)> {
    let (name, last) = rows::parse_sequence_key(kind::LOCATION, &row.key)?;
    Some((name, decode_location(row)?.0.first, last))
}

/// Returns the location in `row`, and the last sequence of its extent.
pub(crate) fn decode_location(row: &Row) -> Option<(Location, Sequence)> {
    Some((decode_tagged(&row.value).ok()?, u64::from_be_bytes(*row.key.last_chunk()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trailer_is_valid_only_for_its_cluster_and_its_segment() {
        let mut packer = SegmentPacker::new(0);
        packer.add_message("room".parse().unwrap(), 7, "ab".into());
        let mut packed = packer.finish_segment().unwrap();
        let origin = UniqueId { shard: ShardId::ROOT, position: Default::default(), counter: 1 };
        packed.append_trailer([1; 16], origin);
        let trailer = &packed.data[packed.data.len() - TRAILER_BYTES as usize..];
        assert_eq!(decode_list_offset(trailer, [1; 16], origin), Some(packed.list_offset));
        assert_eq!(decode_list_offset(trailer, [2; 16], origin), None);
        assert_eq!(decode_list_offset(trailer, [1; 16], UniqueId { counter: 2, ..origin }), None);
        assert_eq!(decode_extent_list(&packed.data[packed.list_offset as usize..]).unwrap().len(), 1);
    }

    /// The group has 62,000 messages with the longest name, and every second one is deleted.
    #[test]
    fn padding_keeps_the_list_of_a_replacement_as_short_as_that_of_its_input() {
        let name: GroupName = "x".repeat(255).parse().unwrap();
        let (sequences, mut packer) = ((1 << 47..(1 << 47) + 62_000).step_by(2), SegmentPacker::new(0));
        for sequence in sequences.clone() {
            packer.pad_extent(&name, sequence, |_| true);
            packer.add_message(name.clone(), sequence, "value".into());
        }
        let PackedSegment { data, list_offset, .. } = packer.finish_segment().unwrap();
        let extents = decode_extent_list(&data[list_offset as usize..]).unwrap();
        assert_eq!(extents.len(), 62_000usize.div_ceil(256));
        assert!(extents.iter().flat_map(Extent::iter_sequences).eq(sequences.clone()));
        let decoded = iter_locations(&extents).flat_map(|(_, location)| {
            let bytes = &data[location.range.start as usize..location.range.end as usize];
            decode_unverified_extent(&name, &location, bytes).unwrap()
        });
        assert!(decoded.eq(sequences.map(|sequence| (sequence, "value".into()))));
    }

    #[test]
    fn extent_ends_at_a_skip_a_lookup_prefix_another_group_and_its_size_limit() {
        let [room, other]: [GroupName; 2] = ["room", "other"].map(|name| name.parse().unwrap());
        let small_sequences = (1..=600).chain([602, 1 << 47]).map(|sequence| (&room, sequence, 3));
        let messages: Vec<_> =
            small_sequences.chain((1..=5).map(|next| (&other, (1 << 47) + next, 12 << 10))).collect();
        let mut packer = SegmentPacker::new(0);
        for &(name, sequence, byte_count) in &messages {
            packer.add_message(name.clone(), sequence, vec![sequence as u8; byte_count].into());
        }
        let PackedSegment { data, list_offset, .. } = packer.finish_segment().unwrap();
        let extents = decode_extent_list(&data[list_offset as usize..]).unwrap();
        let lengths: Vec<_> = extents.iter().map(|extent| extent.get_last_sequence() - extent.first + 1).collect();
        assert_eq!(lengths, [255, 256, 89, 1, 1, 3, 2]);
        let decoded = iter_locations(&extents).flat_map(|(extent, location)| {
            let bytes = &data[location.range.start as usize..location.range.end as usize];
            assert!(decode_extent(&"third".parse().unwrap(), &location, bytes).is_none());
            let messages = decode_unverified_extent(&extent.group, &location, bytes);
            for offset in (0..bytes.len()).step_by(bytes.len().div_ceil(100)) {
                let mut damaged = bytes.to_vec();
                damaged[offset] ^= 1;
                assert!([&None, &messages].contains(&&decode_unverified_extent(&extent.group, &location, &damaged)));
            }
            messages.unwrap()
        });
        let expected = messages.iter().map(|&(_, sequence, size)| (sequence, Bytes::from(vec![sequence as u8; size])));
        assert!(decoded.eq(expected));
        assert!(SegmentPacker::new(0).finish_segment().is_none());
    }
}
