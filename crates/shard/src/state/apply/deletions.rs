//! Applies the deletion of a message, and lists the rows that this replica must erase.

use super::Target;
use crate::state::{ShardState, rows};
use listcast_group::GroupName;
use listcast_group::protocol::Message;
use listcast_wire::PeerId;

/// The length limit of [`Header::recent_deletions`](crate::state::Header::recent_deletions).
const MAX_RECENT_COUNT: usize = 256;

impl ShardState {
    /// Returns whether the recent deletions may start after the last one that `old` has.
    pub(in crate::state) fn has_unlisted_deletions(&self, old: Option<&Self>) -> bool {
        let recent = &self.header.recent_deletions;
        recent.len() >= MAX_RECENT_COUNT && old.is_none_or(|old| !old.header.recent_deletions.contains(&recent[0]))
    }

    /// Returns whether the row with `key` may be that of a deleted message, also of a group that has left memory since.
    pub(in crate::state) fn may_be_deleted_row(&self, key: &[u8]) -> bool {
        rows::parse_message_key(key).is_some_and(|(name, sequence)| {
            self.groups.get(&name).is_none_or(|group| {
                group.may_be_deleted(sequence)
                    || (sequence <= group.get_inherited_sequence() && !group.is_retained(sequence))
            })
        })
    }

    /// `row_index` is that of the message's row, or any within the region of the segment that it was read from.
    pub(super) fn apply_deletion(
        &mut self,
        target: Target,
        name: &GroupName,
        (tombstone, row_index): (Message, u64),
        (caller, saved_at_ms): (PeerId, Option<u64>),
    ) {
        let (sequence, index) = (tombstone.sequence, target.1);
        if !self.groups.get(name).is_some_and(|group| group.is_retained(sequence)) {
            return;
        }
        self.update_group(target, name, |group, header| {
            group.delete_message((caller, tombstone), (index, saved_at_ms), header)
        });
        let key = rows::get_message_key(name, sequence);
        self.segments.mark_for_erasure(self.shard, &key, row_index);
        self.erased_keys.push(key.into());
        let recent = &mut self.header.recent_deletions;
        recent.push_back((name.clone(), sequence));
        recent.drain(..recent.len().saturating_sub(MAX_RECENT_COUNT));
    }
}
