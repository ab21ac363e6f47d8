//! Replaces the segments that may have the payload of a deleted message.
//!
//! The marks in the table are the queue, so it outlasts a failover. The lowest index goes first, and a replacement gets the
//! highest, so steady deletions starve no segment. A shard's erasures alternate with the segments of its run, and the shards
//! of a process take turns. [`super::orphans`] repeats the release of the old copies until their holders confirm it.

use super::drafts::Purpose;
use crate::service::Server;
use crate::state::segments::{Segment, SegmentIndex};

impl Server<'_> {
    /// Returns the first marked segment that its rows or one of its copies can replace.
    pub(super) fn find_erased_segment(&self) -> Option<(SegmentIndex, &Segment)> {
        let marked = self.state.segments.iter_marked_segments();
        let failed_index = self.service.segments.drafts.failed_erasure_index;
        let (mut earlier, mut later) = (marked.clone(), marked.skip_while(|(index, _)| *index <= failed_index));
        let has_source = |(_, segment): &(_, &Segment)| match self.state.header.sealing.has_dropped_rows_of(segment) {
            true => self.has_intact_copy(segment),
            false => self.has_all_rows_of(segment),
        };
        later.find(has_source).or_else(|| earlier.find(has_source))
    }

    /// Starts the next erasure once it is this shard's turn. Returns whether the shard waits for that.
    pub(super) fn start_erasure(&mut self) -> bool {
        let Some((index, segment)) = self.find_erased_segment().filter(|_| self.can_start_draft(Purpose::Erasure))
        else {
            self.service.segments.drafts.erasure_ticket = None;
            return false;
        };
        let is_dropped = self.state.header.sealing.has_dropped_rows_of(segment);
        if !self.environment.erasure_queue.wait_for_turn(&mut self.service.segments.drafts.erasure_ticket) {
            return true;
        } else if is_dropped {
            self.start_copying(Purpose::Erasure, self.list_merged_segments(index));
        } else {
            self.start_rebuild(Purpose::Erasure, index);
        }
        // The draft has taken the ticket, unless it could not start.
        self.service.segments.drafts.erasure_ticket = None;
        false
    }
}
