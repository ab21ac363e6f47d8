//! Keeps the primaries' summaries of their sealed segments, for the status, forced recoveries and removals of peers.
//!
//! Only [`Assignment::sealed_since`] is replicated. It tells a new leader whose summaries it must wait for.

use super::Leader;
use super::draft::Draft;
use super::shard_table::ShardTable;
use crate::state::find_peer;
use listcast_directory::control::CommandError;
use listcast_directory::{Assignment, Change, SegmentSummary, ShardId};
use listcast_wire::{DirectoryVersion, PeerId, PeerIndex, Time};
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
        summary.needed_peers.truncate(SegmentSummary::MAX_PEER_COUNT);
        let has_segments = summary.totals.segment_count > 0;
        self.segments.reports.insert(assignment.shard, (assignment.epoch, draft.now, summary));
        if has_segments != assignment.sealed_since.is_some() {
            assignment.sealed_since = has_segments.then(|| draft.directory.version());
            self.store_assignment(draft.now, assignment, false);
        } else if !has_segments {
            // The primary reports for as long as its record has segments.
            self.send_assignment(assignment.primary.index, assignment.shard);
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

    /// Returns each shard that has segments, with its summary.
    pub fn iter_sealed_shards(&self, now: Time) -> impl Iterator<Item = (ShardId, Option<&SegmentSummary>)> {
        let sealed = self.assignments.values().filter(|assignment| assignment.sealed_since.is_some());
        sealed.map(move |assignment| (assignment.shard, self.find_segment_summary(now, assignment.shard)))
    }
}

impl Leader {
    pub(super) fn set_segment_copy_count(&mut self, copy_count: u8, expected: Option<u8>) -> Result<(), CommandError> {
        let (directory, current) = (&self.draft.directory, self.draft.directory.settings().segment_copy_count);
        let is_valid =
            directory.is_version_5_active() && directory.settings().get_segment_copy_range().contains(&copy_count);
        if is_valid && current == expected {
            self.shards.segments.change_version = directory.version() + 1;
            self.draft.changes.push(Change::SetSegmentCopyCount { copy_count });
            return Ok(());
        }
        (current == Some(copy_count)).then_some(()).ok_or(CommandError::Conflict)
    }

    /// Fails if the peer at `index` may have the last copy of a sealed segment.
    pub(super) fn check_segment_copies(&self, index: PeerIndex) -> Result<(), CommandError> {
        let Some(record) = self.draft.directory.get_peer(index).filter(|record| record.is_storage) else {
            return Ok(());
        };
        let is_unsafe = |shard: &ShardId| {
            self.deferred.needed_holders.get(shard).is_none_or(|peers| peers.contains(&record.peer_id))
        };
        let unsafe_shard = self.shards.iter_sealed_shards(self.draft.now).map(|(shard, _)| shard).find(is_unsafe);
        unsafe_shard.map_or(Ok(()), |shard| Err(CommandError::ShardQuorum(shard)))
    }

    /// Fails if a summary says that a segment needs `peer_id`, which has been down for too long to be in the directory.
    pub(super) fn check_removed_holder(&self, peer_id: PeerId) -> Result<(), CommandError> {
        let mut shards = self.shards.iter_sealed_shards(self.draft.now);
        let needing =
            shards.find(|(_, summary)| summary.is_some_and(|summary| summary.needed_peers.contains(&peer_id)));
        needing.map_or(Ok(()), |(shard, _)| Err(CommandError::ShardQuorum(shard)))
    }

    /// Must precede the removal of a live peer, whose copies the summaries still count.
    pub(super) fn record_holder_removal(&mut self, peer_id: PeerId) {
        let (directory, segments) = (&self.draft.directory, &mut self.shards.segments);
        if find_peer(directory, &peer_id).is_some_and(|(_, record)| record.is_storage && record.is_live()) {
            segments.change_version = directory.version() + 1;
        }
    }
}
