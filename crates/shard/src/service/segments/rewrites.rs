//! Builds one segment from the retained messages of sparse or small ones whose rows are dropped, or from those of one
//! with a deleted message.
//!
//! It reads their lists, and then their live extents in key order, one paced range at a time.
//! A salvage also reads the [unlisted](super::unlisted) extents that overlap those of its segment.

use super::ReadPurpose;
use super::drafts::{Draft, Phase, Purpose};
use super::unlisted::UnlistedExtent;
use crate::service::Server;
use crate::service::row_scan::RowScan;
use crate::state::extents::{self, Extent, Location, SegmentPacker};
use crate::state::key_extents::{Bucket, SealedKey};
use crate::state::replacements::ReplacedExtent;
use crate::state::rows;
use crate::state::segments::{SegmentIndex, get_shard_keys};
use bytes::Bytes;
use itertools::Itertools;
use listcast_group::{GroupName, Sequence};
use listcast_holder::SegmentId;
use listcast_storage::{KeyRange, Read, ReadId, ReadResult, Region};
use listcast_wire::Time;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

/// Segments below this size are merged once there are this many, which keeps the table of a long history short.
const SMALL_PERMILLE: u64 = 125;
const MIN_MERGED_COUNT: usize = 8;
const MAX_INPUT_COUNT: usize = 64;
/// A read takes adjacent extents up to this size, and the next one waits for as long as this rate needs.
const READ_BYTES: u32 = 64 << 10;
const BYTES_PER_MICROSECOND: u64 = 8;
const SCAN_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Listed(SegmentIndex),
    Unlisted(SegmentId),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    first_key: Bytes,
    index: SegmentIndex,
    size_permille: u64,
    is_sparse: bool,
}

struct LiveExtent {
    source: Source,
    name: GroupName,
    location: Location,
    has_keys: bool,
    /// The sequences, or the bucket, of the replaced extent that it supplies. A salvage may have several for one.
    replaced: RangeInclusive<Sequence>,
}

impl LiveExtent {
    fn get_sort_key(&self) -> (Vec<u8>, bool) {
        (rows::get_message_key(&self.name, *self.replaced.start()), self.has_keys)
    }
}

/// A draft that is being read from other segments.
pub(super) struct Rewrite {
    /// The inputs whose lists have yet to be read. The last one goes first.
    unread_indexes: Vec<SegmentIndex>,
    /// The scan of the location rows with which a salvage starts, and its running read.
    location_scan: Option<(ReadId, RowScan)>,
    extents: VecDeque<LiveExtent>,
    /// The number of `extents` in the running read.
    reading_count: usize,
    /// When the next read starts, unless one is running.
    pub read_time: Option<Time>,
    /// What has been read for the current replaced extent.
    values: Vec<(Sequence, Bytes)>,
    packer: SegmentPacker,
}

impl Server<'_> {
    /// Starts a rewrite with the first sparse or small segment.
    pub(super) fn start_rewrite(&mut self) {
        let candidates = self.list_rewrite_candidates();
        let first_sparse = candidates.iter().find(|candidate| candidate.is_sparse);
        if let Some(first) = first_sparse.or(candidates.first().filter(|_| candidates.len() >= MIN_MERGED_COUNT)) {
            self.start_copying(Purpose::Rewrite, self.list_merged_segments(first.index));
        }
    }

    /// Returns the readable segments that are sparse or small, in key order.
    fn list_rewrite_candidates(&self) -> Vec<Candidate> {
        let (now, table) = (self.context.now, &self.state.segments);
        let candidates = self.service.segments.expiry.usages.iter().filter_map(|(&index, usage)| {
            let segment = table.get_segment(index)?;
            let is_sparse = usage.rewrite_time.is_some_and(|time| time <= now);
            (is_sparse || segment.needs_erasure || usage.size_permille < SMALL_PERMILLE).then_some(())?;
            let is_readable = self.state.header.sealing.has_dropped_rows_of(segment) && self.has_intact_copy(segment);
            let (first_key, size_permille) = (segment.region.keys.start.clone(), usage.size_permille);
            is_readable.then_some(Candidate { first_key, index, size_permille, is_sparse })
        });
        candidates.sorted().collect()
    }

    /// Returns `first_index`, and the candidates that follow it in key order and fit into one segment with it.
    pub(super) fn list_merged_segments(&self, first_index: SegmentIndex) -> Vec<SegmentIndex> {
        let candidates = self.list_rewrite_candidates().into_iter().skip_while(|next| next.index != first_index);
        let (mut indexes, mut total_permille) = (vec![first_index], 0);
        for Candidate { index, size_permille, .. } in candidates.take(MAX_INPUT_COUNT) {
            total_permille += size_permille;
            indexes.extend((index != first_index && total_permille <= 1000).then_some(index));
        }
        indexes
    }

    pub(super) fn start_salvage(&mut self) {
        let Some(search) = self.service.segments.unlisted_search.as_ref().filter(|next| next.is_finished()) else {
            return;
        };
        let has_unlisted_extents = search.has_extents();
        let has_source = |segment| has_unlisted_extents || !self.list_sources(segment).is_empty();
        let (readable, lost): (Vec<_>, Vec<_>) = (self.list_given_up_segments().into_iter())
            .partition(|&index| self.state.segments.get_segment(index).is_some_and(has_source));
        lost.into_iter().for_each(|index| self.remove_segment(index));
        let Some(&index) = readable.first() else { return };
        self.start_copying(Purpose::Salvage, vec![index]);
        if let Some(region) = self.state.find_location_region(index).filter(|_| has_unlisted_extents) {
            self.continue_location_scan(RowScan::new(region));
        }
    }

    /// Returns `result` unless the salvage has started that read.
    pub(super) fn handle_salvage_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let scan = self.find_rewrite().and_then(|(_, next)| next.location_scan.take_if(|(read_id, _)| *read_id == id));
        let Some((_, mut rows)) = scan else { return Some(result) };
        if result.is_complete {
            rows.add_result(result);
            self.continue_location_scan(rows);
        } else {
            self.postpone_draft("no replica has supplied the location rows of a hole");
        }
        None
    }

    /// Adds the unlisted extents that overlap those of the location rows in `rows`, and reads further rows.
    fn continue_location_scan(&mut self, mut rows: RowScan) {
        let segments = &mut self.service.segments;
        let (Some(Draft { phase: Phase::Rewriting(rewrite), .. }), Some(search)) =
            (segments.drafts.current.as_deref_mut(), &segments.unlisted_search)
        else {
            return;
        };
        let overlapping = std::iter::from_fn(|| rows.pop_row()).flat_map(|row| search.find_overlapping_extents(&row));
        for (replaced, UnlistedExtent { segment, name, location, has_keys }) in overlapping {
            rewrite.extents.push_back(LiveExtent {
                source: Source::Unlisted(segment),
                name,
                location,
                has_keys,
                replaced,
            });
        }
        let start_read = |region: &Region| self.environment.storage.start_read(Read::Scan(region.clone()), SCAN_BYTES);
        rewrite.location_scan = rows.get_next_read().map(start_read).map(|read_id| (read_id, rows));
        rewrite.read_time = rewrite.location_scan.is_none().then_some(self.context.now);
    }

    pub(super) fn start_copying(&mut self, purpose: Purpose, indexes: Vec<SegmentIndex>) {
        let regions = indexes.iter().filter_map(|&index| Some(self.state.segments.get_segment(index)?.region.clone()));
        let region = regions.reduce(|first, second| Region {
            keys: KeyRange { start: first.keys.start.min(second.keys.start), end: first.keys.end.max(second.keys.end) },
            indexes: *first.indexes.start().min(second.indexes.start())
                ..=*first.indexes.end().max(second.indexes.end()),
        });
        if let Some(region) = region.and_then(|region| region.intersect(&get_shard_keys(self.state.shard).into()))
            && self.check_candidate_hosts(purpose)
        {
            let rewrite = Rewrite {
                unread_indexes: indexes.clone(),
                location_scan: None,
                values: Vec::new(),
                extents: VecDeque::new(),
                reading_count: 0,
                read_time: Some(self.context.now),
                packer: SegmentPacker::new(self.get_max_data_bytes()),
            };
            self.start_draft(purpose, region, indexes, Phase::Rewriting(rewrite));
        }
    }

    fn find_rewrite(&mut self) -> Option<(Purpose, &mut Rewrite)> {
        match self.service.segments.drafts.current.as_deref_mut()? {
            Draft { purpose, phase: Phase::Rewriting(rewrite), .. } => Some((*purpose, rewrite)),
            _ => None,
        }
    }

    /// Starts the next read of the rewrite if it is due, or places the result.
    pub(super) fn continue_rewrite(&mut self) {
        let now = self.context.now;
        let Some((purpose, rewrite)) = self.find_rewrite() else { return };
        if rewrite.read_time.take_if(|time| *time <= now).is_none() {
            return;
        }
        let (source, range) = if let Some(&index) = rewrite.unread_indexes.last() {
            (Source::Listed(index), None)
        } else if let Some(first) = rewrite.extents.front() {
            let start = first.location.range.start;
            // A salvage loses only the extents that are unreadable themselves.
            let is_in_read = |(previous, next): &(&LiveExtent, &LiveExtent)| {
                (next.source, next.location.range.start) == (first.source, previous.location.range.end)
                    && next.location.range.end - start <= READ_BYTES
                    && purpose != Purpose::Salvage
            };
            rewrite.reading_count = 1 + rewrite.extents.iter().tuple_windows().take_while(is_in_read).count();
            (first.source, Some(start..rewrite.extents[rewrite.reading_count - 1].location.range.end))
        } else {
            let packed = std::mem::replace(&mut rewrite.packer, SegmentPacker::new(0)).finish_segment();
            return self.place_draft(packed);
        };
        let index = match source {
            Source::Listed(index) => index,
            Source::Unlisted(id) => {
                return self.start_unlisted_read(id, range.unwrap_or_default(), ReadPurpose::Rewrite);
            }
        };
        let Some(segment) = self.state.segments.get_segment(index) else {
            return self.postpone_draft("a rewritten segment has been removed");
        };
        self.start_range_read(index, range.unwrap_or(segment.list_offset..segment.id.data_bytes), ReadPurpose::Rewrite);
    }

    /// Handles the result of the rewrite's read. Only a salvage goes on without it.
    pub(super) fn handle_rewrite_read(&mut self, data: Option<Vec<u8>>) {
        let delay = Duration::from_micros(data.as_ref().map_or(0, Vec::len) as u64 / BYTES_PER_MICROSECOND);
        let read_time = self.context.now + delay;
        let Some((purpose, rewrite)) = self.find_rewrite() else { return };
        rewrite.read_time = Some(read_time);
        let result = match rewrite.unread_indexes.pop() {
            Some(index) => self.add_live_extents(index, data),
            None => self.pack_live_messages(data),
        };
        if result.is_none() && purpose != Purpose::Salvage {
            self.postpone_draft("no holder has supplied a part of a rewritten segment");
        }
    }

    /// Returns whether `extent` has a retained message or an unexpired key.
    pub(super) fn is_extent_live(&self, extent: &Extent) -> bool {
        self.iter_retained_ranges(extent).next().is_some() || self.state.has_unexpired_keys(extent)
    }

    fn add_live_extents(&mut self, index: SegmentIndex, list_data: Option<Vec<u8>>) -> Option<()> {
        let listed = list_data.and_then(|data| extents::decode_extent_list(&data));
        let draft = self.service.segments.drafts.current.as_mut()?;
        if draft.purpose != Purpose::Salvage {
            draft.replaced_extents.extend(listed.iter().flatten().map(ReplacedExtent::from_listed));
        }
        let live = listed.iter().flat_map(|listed| extents::iter_locations(listed));
        let live = live.filter(|(next, _)| self.is_extent_live(next)).map(|(next, location)| LiveExtent {
            source: Source::Listed(index),
            name: next.group.clone(),
            location,
            has_keys: next.keys.is_some(),
            replaced: next.first..=next.get_last_sequence(),
        });
        let (live, (_, rewrite)) = (live.collect_vec(), self.find_rewrite()?);
        rewrite.extents.extend(live);
        if rewrite.unread_indexes.is_empty() {
            rewrite.extents.make_contiguous().sort_by_cached_key(LiveExtent::get_sort_key);
        }
        listed.map(drop)
    }

    /// Returns `None` if `data` lacks an extent of the running read.
    fn pack_live_messages(&mut self, data: Option<Vec<u8>>) -> Option<()> {
        let Draft { region, phase: Phase::Rewriting(rewrite), .. } =
            self.service.segments.drafts.current.as_deref_mut()?
        else {
            return None;
        };
        let can_pad = self.context.directory.is_version_6_active();
        let (mut remaining, mut is_complete) = (data.as_deref().unwrap_or_default(), true);
        for _ in 0..rewrite.reading_count {
            let extent = rewrite.extents.pop_front()?;
            let bytes = remaining.split_off(..extent.location.range.len());
            let values = bytes.and_then(|bytes| extents::decode_extent(&extent.name, &extent.location, bytes));
            is_complete &= values.is_some();
            rewrite.values.extend(values.into_iter().flatten());
            if rewrite.extents.front().is_some_and(|next| next.get_sort_key() == extent.get_sort_key()) {
                continue;
            }
            let (LiveExtent { name, replaced, has_keys, .. }, mut values) =
                (extent, std::mem::take(&mut rewrite.values));
            if has_keys {
                let values = values.into_iter().map(|(_, value)| value).sorted().dedup();
                let mut keys: Vec<_> = values.map(|value| SealedKey::decode_value(&value)).collect::<Option<_>>()?;
                keys.retain(|key| {
                    region.indexes.contains(&key.get_index())
                        && self.state.find_sealable_key_group(name.get_hash(), key.get_index()).is_some()
                });
                rewrite.packer.add_bucket(name, Bucket(*replaced.start()), &keys);
                continue;
            }
            values.sort_by_key(|(sequence, _)| *sequence);
            values.dedup_by_key(|(sequence, _)| *sequence);
            let group = self.state.groups.get(&name);
            let is_sealable = |sequence| group.is_some_and(|group| group.is_sealable(sequence));
            // Another segment may have a message that is outside the replaced extent.
            let is_padded = |sequence| can_pad && (replaced.contains(&sequence) || !is_sealable(sequence));
            for (sequence, value) in values {
                if replaced.contains(&sequence) && is_sealable(sequence) {
                    rewrite.packer.pad_extent(&name, sequence, is_padded);
                    rewrite.packer.add_message(name.clone(), sequence, value);
                }
            }
        }
        is_complete.then_some(())
    }
}
