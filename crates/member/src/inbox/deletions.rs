//! Removes the payloads of deleted messages from the buffers and from the sink. So a later status need not list them again.

use super::Inbox;
use super::buffers::Lookup;
use super::table::Key;
use listcast_group::delivery::{GroupStatus, MessageBatch};
use listcast_group::{EventSink, Position};

impl Inbox {
    /// Adopts `status`, unless a newer one is known. A flush must follow, with the group marked as changed.
    pub(super) fn adopt_status(&mut self, key: Key, status: GroupStatus) {
        let membership = &mut self.table.entries[key];
        let (previous, index_floor) = (membership.get_rare_fields().deletions, status.index_floor);
        let had_intervals = membership.has_intervals();
        membership.apply_status(status);
        if !had_intervals {
            self.check_leave(key, index_floor);
        }
        let membership = &mut self.table.entries[key];
        let deletions = membership.get_rare_fields().deletions;
        let Some(deletions) = deletions.filter(|deletions| previous.as_ref() != Some(deletions)) else { return };
        let outdated_sequence = deletions.find_outdated_sequence(previous.as_deref());
        membership.update_rare_fields(|fields| {
            fields.outdated_sequence = fields.outdated_sequence.max(Some(outdated_sequence));
        });
        self.buffers.discard_through(key, outdated_sequence);
        let is_new = |sequence: &&_| previous.as_ref().is_none_or(|previous| !previous.contains(**sequence));
        deletions.sequences.iter().filter(is_new).for_each(|&sequence| self.buffers.erase_payload(key, sequence));
    }

    /// Returns whether `batch`, which was read at `status`, may have a payload whose later deletion no status lists.
    pub(super) fn is_batch_outdated(&self, key: Key, status: &GroupStatus, batch: &MessageBatch) -> bool {
        let membership = &self.table.entries[key];
        let deletions = membership.get_rare_fields().deletions.filter(|_| status.log_index < membership.status_index);
        deletions.is_some_and(|deletions| batch.after < deletions.find_outdated_sequence(Some(&status.deletions)))
    }

    /// Must precede the buffering of `batch`, which the notice of a deletion may have overtaken.
    pub(super) fn erase_listed_payloads(&self, key: Key, batch: &mut MessageBatch) {
        if let Some(deletions) = self.table.entries[key].get_rare_fields().deletions {
            let deleted = batch.messages.iter_mut().filter(|message| deletions.contains(message.sequence));
            deleted.for_each(|message| message.erase_payload());
        }
    }

    /// Passes the group's new deletions to the sink, and delivers the events that the sink drops again.
    pub(super) fn erase_queued_payloads(&mut self, sink: &mut dyn EventSink, key: Key) {
        let membership = &mut self.table.entries[key];
        let Some(outdated_sequence) = membership.get_rare_fields().outdated_sequence else { return };
        membership.update_rare_fields(|fields| fields.outdated_sequence = None);
        let deletions = membership.get_rare_fields().deletions.unwrap_or_default();
        if let Some(first_dropped) = sink.erase_payloads(&membership.name, &deletions.sequences, outdated_sequence) {
            let joins = membership.get_intervals().iter().map(|interval| interval.get_join_position());
            let earlier_joins = joins.filter(|join| join.sequence < first_dropped);
            let position = earlier_joins.fold(Position::from_sequence(first_dropped - 1), Position::max);
            membership.delivered = membership.delivered.min(position);
        }
    }

    /// Panics if the buffers have a payload that the newest status lists as deleted.
    pub(super) fn check_deletion_invariant(&self) {
        for (key, membership) in &self.table.entries {
            for &sequence in membership.get_rare_fields().deletions.iter().flat_map(|deletions| &deletions.sequences) {
                if let Lookup::Found(message) = self.buffers.find_message(key, sequence) {
                    assert!(
                        message.is_deleted || message.sequence > sequence,
                        "deleted message {sequence} has its payload"
                    );
                }
            }
        }
    }
}
