//! Decides the deletion of a message, and keeps its row from every reader until that is erased.

use super::decisions::{Decision, get_protected_sequence, is_admin};
use super::require;
use super::waiting::StoredRow;
use crate::service::Server;
use crate::state::entry::Effect;
use crate::state::rows;
use bytes::Bytes;
use listcast_group::RefusalReason::{DiskFull, GroupNotFound, MessageNotRetained, NotSender, TooManyDeletedMessages};
use listcast_group::protocol::{Call, Message};
use listcast_group::{GroupName, MAX_DELETED_MESSAGES, Operation, Refusal, Sequence};
use listcast_storage::ReadResult;
use listcast_wire::PeerId;

impl Server<'_> {
    /// Returns the key of the row that has the sender of the message which `call` deletes, unless memory decides the call.
    pub(super) fn find_deleted_row_key(&self, call: &Call) -> Option<Bytes> {
        let Operation::DeleteMessage { sequence, .. } = call.operation else { return None };
        let group = self.state.groups.get(&call.group)?;
        (group.is_retained(sequence) && group.find_unstored(sequence).is_none())
            .then(|| rows::get_message_key(&call.group, sequence).into())
    }

    /// A message can also be deleted while a deleted group still owes it.
    pub(super) fn decide_deletion(
        &mut self,
        caller: PeerId,
        call: &Call,
        (sequence, requires_sender): (Sequence, bool),
        row: StoredRow,
    ) -> Decision {
        let group = self.state.groups.get(&call.group).ok_or(GroupNotFound)?;
        let (message, row_index) = match (group.find_unstored(sequence), &row) {
            // An earlier primary may have sealed a message that has no row on this replica yet.
            (Some(message), _) if group.is_retained(sequence) || message.is_deleted => {
                (message, group.find_unstored_index(sequence).unwrap_or(u64::MAX))
            }
            (None, StoredRow::Message(message, row_index)) => (&**message, *row_index),
            _ => return Err(Refusal { reason: MessageNotRetained, value: sequence }),
        };
        let acts_as_admin = is_admin(group, caller, call) && sequence > get_protected_sequence(group, caller, call);
        if message.sender != caller && (requires_sender || !acts_as_admin) {
            return Err(Refusal { reason: NotSender, value: sequence });
        } else if message.is_deleted && group.find_removed_key(message, &self.state.header).is_none() {
            return Ok((sequence, None));
        } else if !group.has_room_for_deletion(&self.state.header) {
            return Err(Refusal { reason: TooManyDeletedMessages, value: MAX_DELETED_MESSAGES as u64 });
        }
        // A tombstone grows the group's record before its payload is freed.
        require(self.get_free_bytes() > 0, DiskFull)?;
        let tombstone = Message { payload: Bytes::new(), is_deleted: true, ..message.clone() }.into();
        if !message.is_deleted {
            self.log.keep_exported_row(|| rows::encode_message(&call.group, row_index, message));
        }
        self.mark_draft_for_erasure(&rows::get_message_key(&call.group, sequence), row_index);
        Ok((sequence, Some(Effect::DeleteMessage { tombstone, row_index })))
    }

    /// Returns the key and the sequence of the removal that `effect` appends, if it deletes a current value.
    pub(super) fn find_appended_removal(&self, name: &GroupName, effect: &Effect) -> Option<(String, Sequence)> {
        let Effect::DeleteMessage { tombstone, .. } = effect else { return None };
        let (group, header) = (self.state.groups.get(name)?, &self.state.header);
        Some((group.find_removed_key(tombstone, header)?.to_owned(), group.get_next_sequence(header)))
    }

    /// Removes the rows of deleted messages from `result`. Its reader finds those messages in memory.
    pub(in crate::service) fn remove_deleted_rows(&self, result: &mut ReadResult) {
        let Some((name, _)) = result.rows.first().and_then(|row| rows::parse_message_key(&row.key)) else { return };
        let group = self.state.groups.get(&name);
        if group.is_none_or(|group| group.has_deletions()) {
            result.rows.retain(|row| {
                let sequence = row.key.last_chunk().map(|&bytes| Sequence::from_be_bytes(bytes));
                group.zip(sequence).is_some_and(|(group, sequence)| !group.may_be_deleted(sequence))
            });
        }
    }
}
