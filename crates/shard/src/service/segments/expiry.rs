//! Measures how much of each segment is retained, and removes those that have nothing.
//!
//! The primary reads a segment's list of extents at an interval, after a purge, and once a randomly chosen message of it
//! is dropped. The random choice makes that about log n reads while n extents expire.

use super::ReadPurpose;
use crate::service::Server;
use crate::state::extents::{Extent, MAX_LIST_BYTES, decode_extent_list, iter_locations};
use crate::state::segments::{Segment, SegmentEntry, SegmentIndex};
use itertools::Itertools;
use listcast_group::{GroupName, Sequence};
use listcast_wire::{Threshold, ThresholdKind, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

const MAX_LIST_READ_COUNT: usize = 4;
/// Each list is read this many times per retention period, within these limits. The lower one applies on a scarce disk.
const READS_PER_PERIOD: u32 = 24;
const MIN_READ_INTERVAL: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(10), Duration::from_secs(1));
const MAX_READ_INTERVAL: Threshold<Duration> =
    Threshold::new(ThresholdKind::Segment, Duration::from_secs(3600), Duration::from_secs(4));
/// A segment is sparse if less than this is retained. The second value applies after a purge and on a scarce disk.
const MIN_LIVE_PERCENT: u64 = 50;
const MIN_URGENT_LIVE_PERCENT: u64 = 90;

/// What the last read of a segment's list has shown.
pub(super) struct Usage {
    /// A retained message, unless only idempotency keys are left.
    sample: Option<(GroupName, Sequence)>,
    pub has_keys: bool,
    /// What a rewrite would have, in thousandths of a segment's limit on its data or on its list.
    pub size_permille: u64,
    /// From when a sparse segment is rewritten. A member that catches up may need no rewrite at all.
    pub rewrite_time: Option<Time>,
    read_time: Time,
    /// The shard's retained messages at that time.
    message_count: u64,
}

#[derive(Default)]
pub(super) struct Expiry {
    pub usages: BTreeMap<SegmentIndex, Usage>,
    /// The segments that may have messages of a group that was purged since their last read.
    purged_indexes: BTreeSet<SegmentIndex>,
    /// The segments whose lists were due at the last review, and have not been requested since.
    due_indexes: VecDeque<SegmentIndex>,
    /// The segments whose lists are being read.
    reading_indexes: BTreeSet<SegmentIndex>,
    /// The segment whose list was requested last. The later ones go next, so an unreadable one blocks no other.
    cursor: SegmentIndex,
}

impl Server<'_> {
    pub(super) fn is_space_scarce(&self) -> bool {
        self.log.get_quorum_space(&*self.environment.storage).is_scarce()
    }

    fn get_read_interval(&self) -> Duration {
        let interval = self.context.directory.settings().retention / READS_PER_PERIOD;
        interval.clamp(MIN_READ_INTERVAL.get(), MAX_READ_INTERVAL.get())
    }

    /// Schedules a review of the segments that may have messages of `name`.
    pub(in crate::service) fn review_purged_segments(&mut self, name: &GroupName) {
        self.service.segments.expiry.purged_indexes.extend(self.state.segments.iter_group_segments(name));
    }

    pub(super) fn review_expiry(&mut self) {
        let (now, interval, is_scarce) = (self.context.now, self.get_read_interval(), self.is_space_scarce());
        let (loss_index, state, expiry) = (self.get_loss_index(), &*self.state, &mut self.service.segments.expiry);
        expiry.usages.retain(|&index, _| state.segments.get_segment(index).is_some());
        expiry.purged_indexes.retain(|&index| state.segments.get_segment(index).is_some());
        let is_outdated = |Usage { sample, read_time, message_count, .. }: &Usage| {
            let may_free_space = is_scarce && *message_count != state.sizes.message_count;
            now - *read_time >= if may_free_space { MIN_READ_INTERVAL.get() } else { interval }
                || sample.as_ref().is_some_and(|(name, sequence)| {
                    !state.groups.get(name).is_some_and(|group| group.is_sealable(*sequence))
                })
        };
        let due = state.segments.iter_segments().filter(|(index, _)| {
            let is_requested = *index <= loss_index || expiry.purged_indexes.contains(index);
            (is_requested || expiry.usages.get(index).is_none_or(is_outdated))
                && !expiry.reading_indexes.contains(index)
        });
        expiry.due_indexes = due.map(|(index, _)| index).collect();
        expiry.due_indexes.rotate_left(expiry.due_indexes.partition_point(|&index| index <= expiry.cursor));
        self.start_list_reads();
    }

    pub(super) fn start_list_reads(&mut self) {
        while let expiry = &mut self.service.segments.expiry
            && expiry.reading_indexes.len() < MAX_LIST_READ_COUNT
            && let Some(index) = expiry.due_indexes.pop_front()
        {
            let Some(segment) = self.state.segments.get_segment(index) else { continue };
            expiry.cursor = index;
            expiry.reading_indexes.insert(index);
            self.start_range_read(index, segment.list_offset..segment.id.data_bytes, ReadPurpose::ExtentList(index));
        }
    }

    /// Returns the ranges of the messages of `extent` that this shard retains.
    pub(super) fn iter_retained_ranges(&self, extent: &Extent) -> impl Iterator<Item = (Sequence, Sequence)> {
        let (after, last) = (extent.first.saturating_sub(1), extent.get_last_sequence());
        let group = self.state.groups.get(&extent.group).filter(|_| extent.keys.is_none());
        group.into_iter().flat_map(move |group| group.iter_spanned(after, last))
    }

    /// Returns the number of messages of `extent` that this shard retains, and the last of them.
    fn count_retained_messages(&self, extent: &Extent) -> (u64, Sequence) {
        let retained = self.iter_retained_ranges(extent).flat_map(|(first, last)| first..=last);
        let stored = retained.merge_join_by(extent.iter_sequences(), Ord::cmp).filter_map(|next| next.both());
        stored.fold((0, 0), |(count, _), (sequence, _)| (count + 1, sequence))
    }

    /// Handles the `data` of the list of the segment at `index`. A list that cannot be read removes nothing.
    pub(super) fn handle_extent_list(&mut self, index: SegmentIndex, data: Option<Vec<u8>>) {
        self.service.segments.expiry.reading_indexes.remove(&index);
        let Some(extents) = data.and_then(|data| decode_extent_list(&data)) else { return };
        let Some(segment) = self.state.segments.get_segment(index) else { return };
        match self.measure_usage(index, segment, &extents) {
            None => self.remove_segment(index),
            Some(usage) if index <= self.get_loss_index() => {
                // The same segment at a new index gets its location rows again, which the loss may have taken.
                let segment = segment.clone().into();
                self.append_segment_entry(SegmentEntry::AddSegment { segment, extents, replaced: vec![index] });
                // Otherwise its list would be read again, ahead of those of the segments for which readers wait.
                self.service.segments.expiry.usages.insert(self.log.get_last_index(), usage);
                self.service.segments.has_finished_expiry = true;
                self.request_review();
            }
            Some(usage) => {
                self.service.segments.expiry.purged_indexes.remove(&index);
                self.service.segments.expiry.usages.insert(index, usage);
            }
        }
    }

    /// Returns `None` if `extents` have no retained message and no unexpired idempotency key.
    fn measure_usage(&self, index: SegmentIndex, segment: &Segment, extents: &[Extent]) -> Option<Usage> {
        let (mut live_bytes, mut last_messages, mut bucket_count) = (0, Vec::new(), 0);
        for (extent, location) in iter_locations(extents) {
            if self.state.has_unexpired_keys(extent) {
                (live_bytes, bucket_count) = (live_bytes + location.range.len() as u64, bucket_count + 1);
            }
            let (count, last) = self.count_retained_messages(extent);
            live_bytes += location.range.len() as u64 * count / extent.iter_sequences().count().max(1) as u64;
            last_messages.extend((count > 0).then_some((&extent.group, last)));
        }
        let sample = last_messages.get(self.draw_number(index) as usize % last_messages.len().max(1));
        let live_count = Some(last_messages.len() as u64 + bucket_count).filter(|&count| count > 0)?;
        let list_bytes = u64::from(segment.id.data_bytes - segment.list_offset) * live_count / extents.len() as u64;
        let (now, expiry) = (self.context.now, &self.service.segments.expiry);
        let is_below = |percent| live_bytes * 100 < u64::from(segment.list_offset) * percent;
        let is_urgent = expiry.purged_indexes.contains(&index) || self.is_space_scarce();
        // After a split, this shard would not learn of the deletions in the other half.
        let has_foreign_extent = extents.iter().any(|extent| !self.state.shard.contains_hash(extent.group.get_hash()));
        let rewrite_time = match expiry.usages.get(&index).and_then(|usage| usage.rewrite_time) {
            _ if is_urgent && is_below(MIN_URGENT_LIVE_PERCENT) => Some(now),
            None => (is_below(MIN_LIVE_PERCENT) || has_foreign_extent).then(|| now + self.get_read_interval()),
            earlier_time => earlier_time,
        };
        let size_permille =
            (1000 * live_bytes / self.get_max_data_bytes() as u64).max(1000 * list_bytes / MAX_LIST_BYTES as u64);
        let (sample, message_count) =
            (sample.map(|&(name, last)| (name.clone(), last)), self.state.sizes.message_count);
        Some(Usage { sample, has_keys: bucket_count > 0, size_permille, rewrite_time, read_time: now, message_count })
    }

    /// Removes the segment at `index`, which has no retained message or has been given up.
    pub(super) fn remove_segment(&mut self, index: SegmentIndex) {
        if let Some(segment) = self.state.segments.get_segment(index).cloned() {
            self.append_segment_entry(SegmentEntry::RemoveSegment(index));
            self.release_segment(&segment);
            self.service.segments.has_finished_expiry = true;
            self.request_review();
        }
    }
}
