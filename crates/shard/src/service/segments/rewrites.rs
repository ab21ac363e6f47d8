//! Builds one segment from the retained messages of sparse or small ones whose rows are dropped. One with a deleted
//! message counts as sparse.
//!
//! It reads their lists, and then their live extents in key order, one paced range at a time.

use super::ReadPurpose;
use super::drafts::{Draft, Phase, Purpose};
use crate::service::Server;
use crate::state::extents::{self, Location, SegmentPacker};
use crate::state::key_extents::{Bucket, SealedKey};
use crate::state::rows;
use crate::state::segments::{SegmentIndex, get_shard_keys};
use itertools::Itertools;
use listcast_group::GroupName;
use listcast_storage::{KeyRange, Region};
use listcast_wire::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// Segments below this size are merged once there are this many, which keeps the table of a long history short.
const SMALL_PERMILLE: u64 = 125;
const MIN_MERGED_COUNT: usize = 8;
const MAX_INPUT_COUNT: usize = 64;
/// A read takes adjacent extents up to this size, and the next one waits for as long as this rate needs.
const READ_BYTES: u32 = 64 << 10;
const BYTES_PER_MICROSECOND: u64 = 8;

struct LiveExtent {
    segment_index: SegmentIndex,
    name: GroupName,
    location: Location,
    has_keys: bool,
}

/// A draft that is being read from other segments.
pub(super) struct Rewrite {
    /// The inputs whose lists have yet to be read. The last one goes first.
    unlisted_indexes: Vec<SegmentIndex>,
    extents: VecDeque<LiveExtent>,
    /// The number of `extents` in the running read.
    reading_count: usize,
    /// When the next read starts, unless one is running.
    pub read_time: Option<Time>,
    packer: SegmentPacker,
}

impl Server<'_> {
    /// Starts a rewrite with the first sparse or small segment and those that follow it in key order.
    pub(super) fn start_rewrite(&mut self) {
        let (now, table) = (self.context.now, &self.state.segments);
        let candidates = self.service.segments.expiry.usages.iter().filter_map(|(&index, usage)| {
            let segment = table.get_segment(index)?;
            let is_sparse = segment.needs_erasure || usage.rewrite_time.is_some_and(|time| time <= now);
            (is_sparse || usage.size_permille < SMALL_PERMILLE).then_some(())?;
            let is_readable =
                self.state.header.sealing.has_dropped_rows_of(segment) && self.count_confirmed_copies(segment) > 0;
            is_readable.then_some((&segment.region.keys.start, index, usage.size_permille, is_sparse))
        });
        let candidates = candidates.sorted().collect_vec();
        let first_sparse = candidates.iter().position(|&(.., is_sparse)| is_sparse);
        let Some(start) = first_sparse.or((candidates.len() >= MIN_MERGED_COUNT).then_some(0)) else { return };
        let (mut indexes, mut total_permille) = (Vec::new(), 0);
        for &(_, index, size_permille, _) in candidates[start..].iter().take(MAX_INPUT_COUNT) {
            total_permille += size_permille;
            indexes.extend((indexes.is_empty() || total_permille <= 1000).then_some(index));
        }
        self.start_copying(Purpose::Rewrite, indexes);
    }

    pub(super) fn start_salvage(&mut self) {
        if let Some(index) = self.find_given_up_segment() {
            self.start_copying(Purpose::Salvage, vec![index]);
        }
    }

    fn start_copying(&mut self, purpose: Purpose, indexes: Vec<SegmentIndex>) {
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
                unlisted_indexes: indexes.clone(),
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
        let (index, range) = if let Some(&index) = rewrite.unlisted_indexes.last() {
            (index, None)
        } else if let Some(first) = rewrite.extents.front() {
            let start = first.location.range.start;
            // A salvage loses only the extents that are unreadable themselves.
            let is_in_read = |(previous, next): &(&LiveExtent, &LiveExtent)| {
                (next.segment_index, next.location.range.start) == (first.segment_index, previous.location.range.end)
                    && next.location.range.end - start <= READ_BYTES
                    && purpose != Purpose::Salvage
            };
            rewrite.reading_count = 1 + rewrite.extents.iter().tuple_windows().take_while(is_in_read).count();
            (first.segment_index, Some(start..rewrite.extents[rewrite.reading_count - 1].location.range.end))
        } else {
            let packed = std::mem::replace(&mut rewrite.packer, SegmentPacker::new(0)).finish_segment();
            return self.place_draft(packed);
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
        let result = match rewrite.unlisted_indexes.pop() {
            Some(index) => self.add_live_extents(index, data),
            None => self.pack_live_messages(data),
        };
        if result.is_none() && purpose != Purpose::Salvage {
            self.postpone_draft("no holder has supplied a part of a rewritten segment");
        }
    }

    fn add_live_extents(&mut self, segment_index: SegmentIndex, list_data: Option<Vec<u8>>) -> Option<()> {
        let listed = extents::decode_extent_list(&list_data?)?;
        let live = extents::iter_locations(&listed).filter(|(next, _)| {
            self.iter_retained_ranges(next).next().is_some() || self.state.has_unexpired_keys(next)
        });
        let live = live.map(|(next, location)| LiveExtent {
            segment_index,
            name: next.group.clone(),
            location,
            has_keys: next.keys.is_some(),
        });
        let (live, (_, rewrite)) = (live.collect_vec(), self.find_rewrite()?);
        rewrite.extents.extend(live);
        if rewrite.unlisted_indexes.is_empty() {
            rewrite
                .extents
                .make_contiguous()
                .sort_by_cached_key(|next| rows::get_message_key(&next.name, next.location.first));
        }
        Some(())
    }

    fn pack_live_messages(&mut self, data: Option<Vec<u8>>) -> Option<()> {
        let Phase::Rewriting(rewrite) = &mut self.service.segments.drafts.current.as_mut()?.phase else { return None };
        let (read_extents, data) = (rewrite.extents.drain(..rewrite.reading_count).collect_vec(), data?);
        let mut remaining = &data[..];
        for LiveExtent { name, location, has_keys, .. } in read_extents {
            let (group, bytes) = (self.state.groups.get(&name), remaining.split_off(..location.range.len())?);
            let values = extents::decode_extent(&name, &location, bytes)?;
            if has_keys {
                let mut keys: Vec<_> =
                    values.iter().map(|next| SealedKey::decode_value(&next.1)).collect::<Option<_>>()?;
                keys.retain(|key| self.state.find_sealable_key_group(name.get_hash(), key.get_index()).is_some());
                rewrite.packer.add_bucket(name, Bucket(location.first), &keys);
                continue;
            }
            for (sequence, value) in values {
                if group.is_some_and(|group| group.is_sealable(sequence)) {
                    rewrite.packer.add_message(name.clone(), sequence, value);
                }
            }
        }
        Some(())
    }
}
