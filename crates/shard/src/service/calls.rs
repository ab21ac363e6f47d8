//! Validates members' calls, logs their verdicts and answers them.

use super::Server;
use crate::outbox::{MulticastSource, ShardOutput};
use crate::state::call_history::Admission;
use crate::state::entry::{CallEntry, Entry, Verdict};
use crate::state::group::Group;
use listcast_group::credit::Credit;
use listcast_group::protocol::{Call, ToMember};
use listcast_group::{
    ErrorCode, GroupInfo, GroupName, MAX_GROUP_MEMBERS, MAX_PAGE_MEMBERS, MemberInfo, MemberPage, Operation, Response,
    Sequence,
};
use listcast_storage::{StorageError, StorageHealth};
use listcast_wire::{Endpoint, Lane, PeerId};

/// The verdict of a new call, and whether the call changes the group.
type Decision = (Verdict, bool);

impl Server<'_> {
    pub(super) fn handle_call(&mut self, from: Endpoint, caller: PeerId, mut call: Call) -> Result<(), StorageError> {
        if matches!(call.operation, Operation::Ack { .. } | Operation::Describe | Operation::ListMembers { .. }) {
            // These can be repeated freely, and must not supersede the session's other operations.
            call.session = None;
        }
        let (verdict, is_effective) = match self.state.shared.history.admit_call(caller, from.incarnation, &call) {
            Admission::Ignore => return Ok(()),
            admission if self.is_backlogged() || matches!(admission, Admission::OutOfOrder) => {
                self.environment.send_redirect(self.context, from, call.group, Some(self.context.local));
                return Ok(());
            }
            Admission::Duplicate(verdict) => {
                self.append_barrier();
                return self.answer_call(from, caller, call, (verdict, false));
            }
            Admission::Retry(verdict) => (verdict, false),
            _ => self.decide_call(caller, &call)?,
        };
        self.append_entry(Entry::Call(CallEntry {
            caller,
            incarnation: from.incarnation,
            counter: call.counter,
            floor: call.floor,
            session: call.session,
            group: call.group.clone(),
            verdict,
            effect: is_effective.then(|| call.operation.clone()),
        }));
        self.arm_tick();
        self.measure_load(&call.group);
        self.answer_call(from, caller, call, (verdict, is_effective))
    }

    fn decide_call(&mut self, caller: PeerId, call: &Call) -> Result<Decision, StorageError> {
        let disk = &mut self.environment.disk;
        let group = self.state.groups.get(&call.group);
        if let Operation::Send { idempotency_key: Some(key), .. } = &call.operation
            && let Some(sequence) = self.state.read_idempotency_key(disk, &call.group, caller, key)?
        {
            return Ok((Ok(sequence), false));
        }
        let result = match (&call.operation, group.filter(|group| group.exists)) {
            (Operation::Create { .. }, Some(_)) => Err(ErrorCode::GroupExists),
            (Operation::Create { members, .. }, None)
                if group.is_some_and(|deleted| members.iter().any(|&peer| !deleted.can_add_member(peer))) =>
            {
                Err(ErrorCode::Overloaded)
            }
            (Operation::Create { members, .. }, None) => {
                let first_sequence = self.state.read_last_sequence(disk, &call.group)?.unwrap_or(0) + 1;
                self.check_room(members.len()).map(|()| (first_sequence, true))
            }
            // An ack is valid after a leave or a deletion too, and so is its repetition.
            (&Operation::Ack { sequence }, existing) => match self.state.read_last_sequence(disk, &call.group)? {
                None => Err(ErrorCode::GroupNotFound),
                Some(last_sequence) if sequence > last_sequence => Err(ErrorCode::InvalidRequest),
                Some(_) if existing.is_some_and(|group| group.find_recipient(caller).is_none()) => {
                    Err(ErrorCode::NotMember)
                }
                Some(_) => Ok((sequence, true)),
            },
            (_, None) => Err(ErrorCode::GroupNotFound),
            (operation, Some(group)) => self.decide_operation(caller, operation, group),
        };
        Ok((result.map(|(sequence, _)| sequence), result.is_ok_and(|(_, is_effective)| is_effective)))
    }

    /// Decides an operation on an existing group. Returns its sequence and whether it changes the group.
    fn decide_operation(
        &self,
        caller: PeerId,
        operation: &Operation,
        group: &Group,
    ) -> Result<(Sequence, bool), ErrorCode> {
        let require = |condition: bool, code: ErrorCode| if condition { Ok(()) } else { Err(code) };
        match *operation {
            Operation::Send { ref payload, .. } => {
                let max_payload_bytes = self.context.directory.settings().max_payload_bytes as usize;
                require(payload.len() <= max_payload_bytes, ErrorCode::PayloadTooLarge)?;
                require(group.is_member(caller) || group.is_admin(caller), ErrorCode::NotMember)?;
                self.check_room(0)?;
                Ok((group.last_sequence + 1, true))
            }
            Operation::Join { peer } => {
                let peer = peer.unwrap_or(caller);
                let interval = group.find_recipient(peer).and_then(|recipient| recipient.get_open_interval());
                let is_allowed = peer == caller && (group.is_open || interval.is_some());
                require(is_allowed || group.is_admin(caller), ErrorCode::Forbidden)?;
                match interval {
                    Some(interval) => Ok((interval.first_sequence, false)),
                    None if !group.can_add_member(peer) => Err(ErrorCode::Overloaded),
                    None => self.check_room(group.member_count + 1).map(|()| (group.last_sequence + 1, true)),
                }
            }
            Operation::Leave { peer } => {
                let peer = peer.unwrap_or(caller);
                require(peer == caller || group.is_admin(caller), ErrorCode::Forbidden)?;
                Ok(
                    match group
                        .find_recipient(peer)
                        .map(|recipient| (recipient.acknowledged.sequence, recipient.intervals.last()))
                    {
                        Some((_, Some(interval))) if interval.is_open() => (group.last_sequence, true),
                        Some((_, Some(interval))) => (interval.get_last_sequence(), false),
                        Some((cursor, None)) => (cursor, false),
                        None => (0, false),
                    },
                )
            }
            Operation::Delete => {
                require(group.is_admin(caller), ErrorCode::Forbidden).map(|()| (group.last_sequence, true))
            }
            Operation::SetAdmin { peer, is_admin } => {
                require(group.is_admin(caller), ErrorCode::Forbidden)?;
                let admin_count = group.admins.len() - usize::from(group.is_admin(peer)) + usize::from(is_admin);
                require((1..=MAX_GROUP_MEMBERS).contains(&admin_count), ErrorCode::InvalidRequest).map(|()| (0, true))
            }
            _ => Ok((0, false)),
        }
    }

    fn check_room(&self, member_count: usize) -> Result<(), ErrorCode> {
        match self.environment.disk.storage.get_health() {
            _ if member_count > MAX_GROUP_MEMBERS => Err(ErrorCode::InvalidRequest),
            StorageHealth::Full => Err(ErrorCode::StorageFull),
            StorageHealth::Healthy => Ok(()),
        }
    }

    /// Answers a logged call and tells the members concerned. A repeated call tells them again, because the first
    /// answer and its notifications may have been lost together.
    fn answer_call(
        &mut self,
        from: Endpoint,
        caller: PeerId,
        Call { counter, group: name, operation, session, .. }: Call,
        (verdict, is_effective): Decision,
    ) -> Result<(), StorageError> {
        let mut fan_out = None;
        match (&operation, verdict) {
            (Operation::Send { .. }, Ok(sequence)) if is_effective => {
                fan_out = self.begin_fan_out(&name, sequence);
                let is_source = self.environment.multicast_source == MulticastSource::Primary;
                if let Some((fan_out, send)) = fan_out.take_if(|_| is_source).zip(operation.as_send()) {
                    let body = fan_out.encode_message(&name, sequence, caller, send);
                    self.hold_output(
                        ShardOutput::Multicast { destinations: fan_out.destinations, lane: Lane::Data, body },
                        None,
                    );
                }
                self.environment.statistics.send_count += 1;
            }
            // A retransmission of the saved call. Its sender ignores every answer but the first that arrives.
            (Operation::Send { idempotency_key: None, .. }, Ok(sequence))
                if session.is_none_or(|tag| !tag.is_retry) =>
            {
                fan_out = self.repeat_fan_out(&name, sequence);
            }
            (Operation::Create { .. } | Operation::Delete, Ok(_)) => self.handle_recipient_change(&name, None),
            (Operation::Join { peer } | Operation::Leave { peer }, Ok(_)) => {
                self.handle_recipient_change(&name, Some(peer.unwrap_or(caller)));
            }
            _ => {}
        }
        let result = verdict.and_then(|sequence| self.create_response(&name, &operation, sequence));
        self.hold_answer(
            from,
            Lane::Recoverable,
            name,
            ToMember::Reply { counter, result, fan_out, credit: Credit::INITIAL },
        );
        Ok(())
    }

    fn create_response(
        &mut self,
        name: &GroupName,
        operation: &Operation,
        sequence: Sequence,
    ) -> Result<Response, ErrorCode> {
        Ok(match *operation {
            Operation::Create { .. } => Response::Created { first_sequence: sequence },
            Operation::Delete => Response::Deleted { last_sequence: sequence },
            Operation::Join { .. } => Response::Joined { first_sequence: sequence },
            Operation::Leave { .. } => Response::Left { last_sequence: sequence },
            Operation::SetAdmin { .. } => Response::AdminSet,
            Operation::Send { .. } => Response::Sent { sequence },
            Operation::Ack { .. } => Response::Acked { sequence },
            Operation::Describe => {
                self.state.trim_group(name);
                Response::Group(Box::new(describe_group(self.find_existing_group(name)?)))
            }
            Operation::ListMembers { after, limit } => {
                Response::Members(Box::new(list_members(self.find_existing_group(name)?, after, limit)))
            }
            _ => return Err(ErrorCode::InvalidRequest),
        })
    }

    pub(super) fn find_existing_group(&self, name: &GroupName) -> Result<&Group, ErrorCode> {
        self.state.groups.get(name).filter(|group| group.exists).ok_or(ErrorCode::GroupNotFound)
    }
}

fn describe_group(group: &Group) -> GroupInfo {
    GroupInfo {
        member_count: group.member_count as u32,
        last_sequence: group.last_sequence,
        retained_message_count: group.get_retained_count(),
        is_open: group.is_open,
        admins: group.admins.to_vec(),
        ..GroupInfo::default()
    }
}

fn list_members(group: &Group, after: Option<PeerId>, limit: u32) -> MemberPage {
    let mut members = group.recipients.iter_after(after).filter_map(|recipient| {
        let first_sequence = recipient.get_open_interval()?.first_sequence;
        Some(MemberInfo { peer_id: recipient.peer, first_sequence, cursor: recipient.acknowledged.sequence })
    });
    let page: Vec<MemberInfo> = members.by_ref().take(limit.min(MAX_PAGE_MEMBERS) as usize).collect();
    MemberPage { next_after: members.next().and(page.last()).map(|last| last.peer_id), members: page }
}
