//! Removes the segments that have no retained message.
//!
//! The primary remembers one retained message of each segment, and reads the segment's list of extents only once that is
//! dropped. A random choice makes that about log n reads for n extents.

use super::ReadPurpose;
use crate::service::Server;
use crate::state::extents::{Extent, decode_extent_list};
use crate::state::segments::{SegmentEntry, SegmentIndex};
use itertools::Itertools;
use listcast_group::{GroupName, Sequence};
use std::collections::{BTreeMap, BTreeSet};

const MAX_LIST_READ_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Expiry {
    retained_messages: BTreeMap<SegmentIndex, (GroupName, Sequence)>,
    /// The segments whose lists are being read.
    reading_indexes: BTreeSet<SegmentIndex>,
    /// The segment whose list was requested last. The later ones go next, so an unreadable one blocks no other.
    cursor: SegmentIndex,
}

impl Server<'_> {
    pub(super) fn review_expiry(&mut self) {
        let (state, expiry) = (&*self.state, &mut self.service.segments.expiry);
        expiry.retained_messages.retain(|&index, (name, sequence)| {
            state.segments.get_segment(index).is_some()
                && state.groups.get(name).is_some_and(|group| group.is_sealable(*sequence))
        });
        let due = state.segments.iter_segments().filter(|(index, _)| {
            !expiry.retained_messages.contains_key(index) && !expiry.reading_indexes.contains(index)
        });
        let due = due.map(|(index, segment)| (index, segment.list_offset..segment.id.data_bytes));
        let due = due.sorted_by_key(|(index, _)| *index <= expiry.cursor);
        for (index, range) in due.take(MAX_LIST_READ_COUNT - expiry.reading_indexes.len()) {
            self.service.segments.expiry.cursor = index;
            self.service.segments.expiry.reading_indexes.insert(index);
            self.start_range_read(index, range, ReadPurpose::ExtentList(index));
        }
    }

    /// Handles the `data` of the list of the segment at `index`. A list that cannot be read removes nothing.
    pub(super) fn handle_extent_list(&mut self, index: SegmentIndex, data: Option<Vec<u8>>) {
        self.service.segments.expiry.reading_indexes.remove(&index);
        let Some(extents) = data.and_then(|data| decode_extent_list(&data)) else { return };
        let find_last_retained = |extent: &Extent| {
            let group = self.state.groups.get(&extent.group)?;
            let (_, last) = group.iter_retained(extent.first.saturating_sub(1), extent.get_last_sequence()).last()?;
            Some((extent.group.clone(), last))
        };
        let (earlier, later) = extents.split_at(self.draw_number(index) as usize % extents.len().max(1));
        match later.iter().chain(earlier).find_map(find_last_retained) {
            Some(message) => _ = self.service.segments.expiry.retained_messages.insert(index, message),
            None => self.remove_segment(index),
        }
    }

    /// Removes the segment at `index`, which has no retained message.
    pub(super) fn remove_segment(&mut self, index: SegmentIndex) {
        if let Some(segment) = self.state.segments.get_segment(index).cloned() {
            self.append_segment_entry(SegmentEntry::RemoveSegment(index));
            self.release_segment(&segment);
            self.service.segments.review_time = Some(self.context.now);
        }
    }
}
