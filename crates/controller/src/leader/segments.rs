//! Keeps the primaries' summaries of their sealed segments, for the status and for forced recoveries.
//!
//! Only [`Assignment::sealed_since`] is replicated. It tells a leader which shards it must ask before it removes a peer.

use super::Leader;
use super::draft::Draft;
use super::shard_table::ShardTable;
use crate::state::find_peer;
use listcast_directory::{Assignment, SegmentSummary, ShardId};
use listcast_wire::{DirectoryVersion, PeerId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A primary repeats its summary every 3 s. An older one than this no longer describes the shard.
const SUMMARY_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct SegmentSummaries {
    /// Each with the epoch of its sender and its time.
    reports: BTreeMap<ShardId, (u64, Time, Box<SegmentSummary>)>,
    /// The last version at which a storage peer has come or gone, or the number of copies has changed.
    pub change_version: DirectoryVersion,
}

impl SegmentSummaries {
    pub fn remove_summary(&mut self, shard: ShardId) {
        self.reports.remove(&shard);
    }
}

impl ShardTable {
    pub fn record_segment_summary(
        &mut self,
        draft: &Draft,
        mut assignment: Assignment,
        mut summary: Box<SegmentSummary>,
    ) {
        summary.awaited_peers.truncate(SegmentSummary::MAX_PEER_COUNT);
        summary.needed_peers = Vec::new();
        let has_segments = summary.totals.segment_count > 0;
        self.segments.reports.insert(assignment.shard, (assignment.epoch, draft.now, summary));
        if has_segments && assignment.sealed_since.is_none() {
            assignment.sealed_since = Some(draft.directory.version());
            self.store_assignment(draft.now, assignment, false);
        }
    }

    /// Returns the recent summary of the current primary of `shard`.
    pub fn find_segment_summary(&self, now: Time, shard: ShardId) -> Option<&SegmentSummary> {
        let (epoch, time, summary) = self.segments.reports.get(&shard)?;
        (self.assignments.get(&shard)?.epoch == *epoch && now - *time < SUMMARY_LIFETIME).then_some(summary)
    }

    pub fn has_missing_segments(&self, now: Time, shard: ShardId) -> bool {
        self.find_segment_summary(now, shard).is_some_and(|summary| summary.missing_count > 0)
    }

    /// Returns each shard whose segments may have the only copies of its messages.
    pub fn iter_sealed_shards(&self) -> impl Iterator<Item = ShardId> {
        self.assignments.values().filter(|next| next.sealed_since.is_some()).map(|assignment| assignment.shard)
    }
}

impl Leader {
    /// Must precede the removal of a live peer, whose copies the summaries still count.
    pub(super) fn record_holder_removal(&mut self, peer_id: PeerId) {
        let (directory, segments) = (&self.draft.directory, &mut self.shards.segments);
        if find_peer(directory, &peer_id).is_some_and(|(_, record)| record.is_storage && record.is_live()) {
            segments.change_version = directory.version() + 1;
        }
    }
}
