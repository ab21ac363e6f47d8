//! The state of a shard outside a replica: what a backup must copy with it, and how a restore stores it.

use super::ShardState;
use super::segments::{Placement, Segment};
use listcast_directory::{LogPosition, ShardId};
use listcast_holder::{CopyId, SegmentId};
use listcast_replication::{StateMachine, restore_copy};
use listcast_storage::{Row, Storage, StorageError};
use listcast_wire::PeerId;

/// The decoded header and records of one shard.
pub struct ShardImage(ShardState);

impl ShardImage {
    /// Decodes the `header` and the `records` of `shard`, each a key and a value.
    pub fn decode<'a>(
        shard: ShardId,
        header: &[u8],
        records: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Result<Self, StorageError> {
        let mut state = ShardState::new(shard);
        records.into_iter().try_for_each(|(key, value)| state.restore_record(key, value))?;
        state.restore_header(header).map(|()| Self(state))
    }

    /// Returns whether `row` is of this shard, and can still be needed.
    pub fn needs_row(&self, row: &Row) -> bool {
        let hash = row.key.first_chunk().map(|&bytes| u64::from_be_bytes(bytes));
        hash.is_some_and(|hash| self.0.shard.contains_hash(hash)) && self.0.is_row_live(&row.key, row.index)
    }

    /// Estimates the size of the records and the live rows.
    pub fn estimate_stored_bytes(&self) -> u64 {
        self.0.estimate_stored_bytes()
    }

    /// Returns the sealed segments, oldest first, each with its holders.
    pub fn list_segments(&self) -> Vec<(SegmentId, Vec<PeerId>)> {
        let list_holders = |segment: &Segment| segment.placements.iter().map(|placement| placement.peer).collect();
        self.0.segments.iter_segments().map(|(_, segment)| (segment.id, list_holders(segment))).collect()
    }

    /// Returns the copy of `segment` that a restored shard lists. Both halves of a split shard name the same one.
    pub fn get_restored_copy(segment: SegmentId) -> CopyId {
        CopyId { segment, placement: segment.origin, is_evictable: false }
    }

    /// Stages a replica whose log is committed and ends at `position`, and whose segments are only at `holder`. The
    /// caller puts its rows, and starts a checkpoint.
    pub fn stage_replica(self, storage: &mut dyn Storage, position: LogPosition, holder: PeerId) {
        let Self(mut state) = self;
        let segments = Vec::from_iter(state.segments.iter_segments().map(|(index, segment)| (index, segment.clone())));
        for (index, segment) in segments {
            let CopyId { placement: id, is_evictable, .. } = Self::get_restored_copy(segment.id);
            let placements = vec![Placement { peer: holder, id, is_evictable }];
            state.segments.replace_segment(index, Some(Segment { placements, ..segment }));
        }
        restore_copy(storage, state.shard, state, position);
    }
}
