//! Validates a new call, and decides its effect.

use super::require;
use super::waiting::StoredRow;
use crate::service::Server;
use crate::state::entry::{Effect, Entry, Verdict};
use crate::state::group::{Admins, Group, KeyOrigin, Lifecycle, Recipient};
use crate::state::rows::hash_message;
use listcast_group::RefusalReason::*;
use listcast_group::protocol::Call;
use listcast_group::{
    CreateOptions, ErrorCode, EventId, GroupName, MAX_GROUP_MEMBERS, Operation, Refusal, SendRef, Sequence,
};
use listcast_wire::PeerId;

/// The groups of a name that may have an unexpired send under one idempotency key. It bounds the key's row.
const MAX_SENDS_PER_KEY: usize = 1024;

/// The sequence of the response and the change of the group, or the refusal.
pub(super) type Decision = Result<(Sequence, Option<Effect>), Refusal>;

pub(super) fn is_admin(group: &Group, caller: PeerId, call: &Call) -> bool {
    call.is_operator || group.admins.contains(caller)
}

/// Returns whether `caller` may send to `group`, and read all that it retains, without being a member.
pub(super) fn has_full_access(group: &Group, caller: PeerId, call: &Call) -> bool {
    group.get_settings().is_public || is_admin(group, caller, call)
}

/// Returns the last sequence of the predecessors that a purge by `caller` must spare, or 0.
pub(super) fn get_protected_sequence(group: &Group, caller: PeerId, call: &Call) -> Sequence {
    let protected = group.get_predecessor().filter(|next| !call.is_operator && !next.admins.contains(caller));
    protected.map_or(0, |next| next.last_sequence)
}

impl Server<'_> {
    /// The recipients that the call concerns must be in memory.
    pub(super) fn decide_call(&mut self, caller: PeerId, call: &Call, row: StoredRow) -> Decision {
        if let Err(error) = call.operation.check_limits(self.context.directory.settings().max_payload_bytes) {
            return Err(if error.code == ErrorCode::PayloadTooLarge { PayloadTooLarge } else { OutsideLimits }.into());
        }
        // The caller's node may have been cut off since before the revocation.
        if let Some(id) =
            call.token_id.map(u64::from).filter(|&id| self.context.directory.tenancy().is_token_revoked(id))
        {
            return Err(Refusal { reason: TokenRevoked, value: id });
        }
        if let Operation::Device(device_call) = &call.operation {
            return self.decide_device_call(call, device_call, row);
        }
        if let Some(send) = call.operation.as_send() {
            return self.decide_send(caller, call, send, row);
        }
        let name = &call.group;
        match &call.operation {
            // A read is logged for its place in the order, and evaluated with each answer.
            operation if operation.is_read() => require(!self.has_ended_lease(name), DiskFull).map(|()| (0, None)),
            &Operation::Create { ref members, is_open } => {
                self.decide_create(name, members, CreateOptions { is_open, ..CreateOptions::default() }.into(), row)
            }
            Operation::CreateWithOptions { members, options } => {
                self.decide_create(name, members, options.clone(), row)
            }
            // A correct member makes no call of it.
            Operation::SendTransient { .. } => Err(OutsideLimits.into()),
            Operation::JoinOrCreate { peer, options } => {
                match (self.state.find_live_group(name), peer.unwrap_or(caller)) {
                    (Some(group), peer) => self.decide_join(name, group, peer, caller, is_admin(group, caller, call)),
                    (None, peer) => self.decide_create(name, &[peer], options.clone(), row),
                }
            }
            &Operation::DeleteMessage { sequence, requires_sender } => {
                self.decide_deletion(caller, call, (sequence, requires_sender), row)
            }
            Operation::DeviceAcks(acks) => self.decide_device_acks(name, acks),
            &Operation::Ack { sequence, event_id } => self.decide_ack(call, caller, (sequence, event_id), row),
            operation => {
                let group = self.state.groups.get(name).ok_or(GroupNotFound)?;
                let is_purge = *operation == Operation::Purge;
                let purges_keys = is_purge && call.is_operator && call.token_id.is_none() && group.has_purgeable_keys();
                let has_data = purges_keys || (is_purge && group.get_sizes().message_count > 0);
                require(group.lifecycle == Lifecycle::Live || has_data, GroupNotFound)?;
                let decision = self.decide_change(caller, call, group)?;
                if is_purge {
                    self.review_purged_segments(name);
                }
                if purges_keys {
                    self.append_lazy_entry(Entry::PurgeKeys(name.clone()));
                }
                Ok(decision)
            }
        }
    }

    /// Returns the verdict of a send that an earlier one under its idempotency key decides.
    pub(super) fn find_key_verdict(&mut self, caller: PeerId, call: &Call, row: &StoredRow) -> Option<Verdict> {
        let (Some(send), StoredRow::KeyedSend(earlier_sends)) = (call.operation.as_send(), row) else { return None };
        let digest = hash_message(send.key, send.payload, matches!(call.operation, Operation::SendLeased { .. }));
        for &(earlier, row_index) in earlier_sends {
            let skip = self
                .state
                .groups
                .get(&call.group)
                .and_then(|group| group.find_skipped_range(earlier.sequence.saturating_sub(1)));
            let is_equal = earlier.digest.is_none_or(|earlier_digest| earlier_digest == digest)
                && send
                    .expected_sequence
                    .is_none_or(|expected| expected == skip.map_or(earlier.sequence, |range| range.0));
            let find_origin = |group: &Group| group.find_key_origin((earlier, row_index), &self.state.header);
            let reason = match (self.state.groups.get(&call.group).map_or(KeyOrigin::LastGroup, find_origin), is_equal)
            {
                (KeyOrigin::LastGroup, true) => return Some(Ok(earlier.sequence)),
                (KeyOrigin::LastGroup | KeyOrigin::Unknown, false) => IdempotencyConflict,
                // A retry must not be saved again, and a new send must not be acknowledged unless it is saved.
                (KeyOrigin::Predecessor, true) => PredecessorKey,
                (KeyOrigin::Unknown, true) => UnknownKeyOrigin,
                // A device cannot tell the groups of a name apart, and its retry may have a lower expiry in its headers.
                (KeyOrigin::Predecessor, false) if caller.is_device() => IdempotencyConflict,
                (KeyOrigin::Predecessor, false) => continue,
            };
            if let Some(key) = send.idempotency_key.filter(|_| reason == UnknownKeyOrigin) {
                let (group, send) = (call.group.clone(), (earlier, row_index));
                self.append_lazy_entry(Entry::RenewKey { group, sender: caller, idempotency_key: key.into(), send });
            }
            return Some(Err(Refusal { reason, value: earlier.sequence }));
        }
        None
    }

    pub(super) fn decide_send(&mut self, caller: PeerId, call: &Call, send: SendRef, row: StoredRow) -> Decision {
        if let Some(verdict) = self.find_key_verdict(caller, call, &row) {
            return Ok((verdict?, None));
        }
        let earlier_sends = if let StoredRow::KeyedSend(earlier) = row { earlier } else { Vec::new() };
        let group = self.state.find_live_group(&call.group).ok_or(GroupNotFound)?;
        let is_leased = matches!(call.operation, Operation::SendLeased { .. });
        require(
            group.find_member(caller).is_some() || (has_full_access(group, caller, call) && !is_leased),
            NotMember,
        )?;
        require(group.is_compact || !is_leased, NotCompact)?;
        let is_retained_value = caller.is_device() && send.key.is_some();
        require(
            group.is_compact == send.key.is_some() || is_retained_value,
            if group.is_compact { KeyRequired } else { NotCompact },
        )?;
        let sequence = group.get_next_sequence(&self.state.header);
        // A sender cannot know of a skip, so the condition tests the previous message.
        if send.expected_sequence.is_some_and(|expected| expected != group.last_sequence + 1) {
            return Err(Refusal { reason: SequenceConflict, value: group.last_sequence });
        }
        if earlier_sends.len() >= MAX_SENDS_PER_KEY {
            return Err(Refusal { reason: TooManyKeyReuses, value: MAX_SENDS_PER_KEY as u64 });
        }
        let released_bytes = match self.has_ample_room(group, send) {
            true => 0,
            false => self.require_group_space(&call.group, caller, send)?,
        };
        self.require_namespace_space(&call.group, caller, send, released_bytes)?;
        let (key, idempotency_key) = (send.key.map(String::from), send.idempotency_key.map(String::from));
        let payload = send.payload.clone();
        let effect = match key {
            Some(key) if is_leased => {
                Effect::SendLeased { payload, key, idempotency_key, predecessor_sends: earlier_sends.into() }
            }
            _ if earlier_sends.is_empty() => Effect::Send { payload, key, idempotency_key },
            _ => Effect::SendWithReusedKey { payload, key, idempotency_key, predecessor_sends: earlier_sends.into() },
        };
        Ok((sequence, Some(effect)))
    }

    /// Returns the sequence after which `name` continues.
    pub(super) fn get_last_sequence(&self, name: &GroupName, row: &StoredRow) -> Sequence {
        let stored_sequence = if let &StoredRow::DeletedName(last_sequence) = row { last_sequence } else { 0 };
        let sequence_floor = self.state.header.generations.sequence_floor.max(self.get_home_sequence_floor(name));
        self.state.find_last_sequence(name).unwrap_or(stored_sequence.max(sequence_floor))
    }

    fn decide_create(
        &mut self,
        name: &GroupName,
        members: &[PeerId],
        options: Box<CreateOptions>,
        row: StoredRow,
    ) -> Decision {
        if let Some(group) = self.state.groups.get(name) {
            require(group.lifecycle != Lifecycle::Live, GroupExists)?;
            let mut former_members = members.iter().filter_map(|&peer| group.find_recipient(peer));
            require(former_members.all(Recipient::can_rejoin), TooManyMemberships)?;
        }
        self.require_member_space(name, members.len())?;
        self.require_admin_space(options.admins.len())?;
        let first_sequence = self.get_last_sequence(name, &row).max(self.state.header.skip_index) + 1;
        Ok((first_sequence, Some(Effect::Create { members: members.to_vec(), options })))
    }

    /// An ack is valid after a leave or a deletion too, and so is its repetition once the membership is forgotten.
    fn decide_ack(&self, call: &Call, caller: PeerId, ack: (Sequence, EventId), row: StoredRow) -> Decision {
        let name = &call.group;
        let ((sequence, event_id), last_sequence) = (ack, self.get_last_sequence(name, &row));
        let group = self.state.groups.get(name);
        let sequence = group.map_or(sequence, |group| group.resolve_sequence(sequence, &self.state.header));
        let recipient = group.and_then(|group| group.find_recipient(caller));
        let is_name_known = group.is_some() || matches!(row, StoredRow::DeletedName(_));
        require(is_name_known || (ack != (0, 0) && sequence <= last_sequence), GroupNotFound)?;
        if sequence > last_sequence {
            return Err(Refusal { reason: SequenceNotFound, value: last_sequence });
        }
        require(recipient.is_some() || event_id > 0 || self.state.find_live_group(name).is_none(), NotMember)?;
        // The effect counts as progress, so a repeated ack must have none.
        let is_progress = recipient
            .is_some_and(|next| next.acknowledged.advance(&next.intervals, sequence, event_id) > next.acknowledged);
        Ok((sequence, is_progress.then_some(Effect::Ack { event_id })))
    }

    fn decide_change(&self, caller: PeerId, call: &Call, group: &Group) -> Decision {
        let is_admin = is_admin(group, caller, call);
        let (sequence, effect) = match call.operation {
            Operation::Join { peer } => {
                return self.decide_join(&call.group, group, peer.unwrap_or(caller), caller, is_admin);
            }
            Operation::Leave { peer } => {
                let peer = peer.unwrap_or(caller);
                require(peer == caller || is_admin, NotAdmin)?;
                return Ok(match group.find_recipient(peer) {
                    Some(member) if member.get_open_interval().is_some() => {
                        (group.last_sequence, Some(Effect::Leave(peer)))
                    }
                    Some(former) if !group.is_forgotten(former, &self.state.header) => {
                        (former.get_last_sequence(), None)
                    }
                    _ => (0, None),
                });
            }
            Operation::Delete => (group.last_sequence, Effect::Delete),
            Operation::Purge => {
                (group.last_sequence, Effect::Purge { kept_through: get_protected_sequence(group, caller, call) })
            }
            Operation::Update(ref update) => (0, Effect::Configure(group.get_settings().apply_update(update))),
            Operation::SetAdmin { peer, is_admin: becomes_admin } => {
                let count = group.admins.len() - usize::from(group.admins.contains(peer)) + usize::from(becomes_admin);
                require(!is_admin || (1..=MAX_GROUP_MEMBERS).contains(&count), InvalidAdminCount)?;
                (0, Effect::SetAdmin { peer, is_admin: becomes_admin })
            }
            // The condition comes first, so that a contender that the winner has deposed learns that it has lost.
            Operation::ReplaceAdmins { ref admins, ref expected_admins } => {
                if let Some(expected) = expected_admins.as_ref().map(|peers| Admins::from_iter(peers.iter().copied())) {
                    let is_subset = expected.iter().all(|peer| group.admins.contains(peer));
                    require(is_subset && expected.len() == group.admins.len(), AdminsConflict)?;
                }
                (0, Effect::ReplaceAdmins(admins.clone()))
            }
            _ => unreachable!("decide_call handles the other operations"),
        };
        require(is_admin, NotAdmin)?;
        self.require_admin_space(match &effect {
            &Effect::SetAdmin { peer, is_admin: true } => usize::from(!group.admins.contains(peer)),
            Effect::ReplaceAdmins(admins) => admins.len().saturating_sub(group.admins.len()),
            _ => 0,
        })?;
        Ok((sequence, Some(effect)))
    }

    fn decide_join(&self, name: &GroupName, group: &Group, peer: PeerId, caller: PeerId, is_admin: bool) -> Decision {
        let recipient = group.find_recipient(peer);
        let interval = recipient.and_then(Recipient::get_open_interval);
        require(is_admin || (peer == caller && (group.is_open || interval.is_some())), NotAdmin)?;
        if let Some(interval) = interval {
            return Ok((interval.first_sequence, None));
        }
        require(recipient.is_none_or(Recipient::can_rejoin), TooManyMemberships)?;
        require(group.get_member_count() < MAX_GROUP_MEMBERS, TooManyMembers)?;
        self.require_member_space(name, 1)?;
        Ok((group.last_sequence + 1, Some(Effect::Join(peer))))
    }
}
