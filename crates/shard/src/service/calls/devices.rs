//! Decides the calls that edges make for devices. All but a send take effect by an entry that precedes that of the call.

use super::decisions::Decision;
use super::require;
use super::waiting::StoredRow;
use crate::service::Server;
use crate::state::archive::Locator;
use crate::state::devices::{DeviceEntry, DeviceKey};
use crate::state::entry::{Entry, Verdict};
use crate::state::group::Recipient;
use crate::state::{ShardState, rows};
use listcast_group::RefusalReason::{
    DeviceRevoked, GroupNotFound, NotMember, OutsideLimits, PredecessorKey, SequenceConflict, Superseded,
    TooManyMembers, TooManySessions,
};
use listcast_group::device::{
    DeliveredMessage, DeviceAck, DeviceAction, DeviceCall, DeviceSend, MAX_ACCOUNT_SESSION_COUNT,
    MAX_STORED_FILTER_COUNT, OTHER_DEVICE, Owner, RepeatTerms, SessionScope, SessionTerms, YIELD_PERIOD, YieldTerms,
    is_transient,
};
use listcast_group::edge::ToEdge;
use listcast_group::headers::{Headers, strip_headers};
use listcast_group::protocol::Call;
use listcast_group::{GroupName, MAX_GROUP_MEMBERS, Operation, Refusal};
use listcast_wire::PeerId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The most chains of sends that a primary follows. The rest of a forgotten one is refused, and its edge repeats that.
const MAX_LINK_COUNT: usize = 1 << 16;

/// Returns whether a device's `operation` needs the last sequence of its name, which a deleted name has in a row.
pub(super) fn needs_last_sequence(operation: &Operation) -> bool {
    let Operation::Device(call) = operation else { return false };
    matches!(
        call.action,
        DeviceAction::Create
            | DeviceAction::Mark
            | DeviceAction::EndFilter
            | DeviceAction::Join { creates_group: true }
            | DeviceAction::JoinForSession { creates_group: true, .. }
    )
}

/// Returns whether `operation`, of a peer or a device, creates its group if that does not exist.
pub(super) fn may_start_group(operation: &Operation) -> bool {
    let Operation::Device(call) = operation else { return operation.may_create_group() };
    matches!(
        call.action,
        DeviceAction::Create
            | DeviceAction::Join { creates_group: true }
            | DeviceAction::JoinForSession { creates_group: true, .. }
    )
}

/// Covers the idempotency key, the subject and the application's bytes. A repetition may have a lower expiry among its
/// properties.
fn compute_send_digest(device: PeerId, send: &DeviceSend) -> u64 {
    let subject = Headers::decode_prefix(device, &send.payload).unwrap_or_default().subject;
    let seed = rows::hash_message(send.idempotency_key.as_deref(), subject.as_bytes(), false);
    xxh3_64_with_seed(strip_headers(device, &send.payload), seed)
}

/// Returns the archived recipients that the devices' `operation` on `name` concerns.
pub(super) fn list_device_locators(state: &ShardState, name: &GroupName, operation: &Operation) -> Vec<Locator> {
    match operation {
        Operation::DeviceAcks(acks) => acks.iter().filter_map(|ack| state.find_archived(name, ack.device)).collect(),
        Operation::Device(call)
            if matches!(
                call.action,
                DeviceAction::Join { .. }
                    | DeviceAction::JoinForSession { .. }
                    | DeviceAction::Suspend
                    | DeviceAction::EndFilter
                    | DeviceAction::Leave
                    | DeviceAction::LeaveAcknowledged
            ) =>
        {
            state.find_archived(name, call.device).into_iter().collect()
        }
        _ => Vec::new(),
    }
}

impl Server<'_> {
    pub(in crate::service) fn append_device_entry(&mut self, entry: DeviceEntry) {
        self.append_lazy_entry(Entry::Device(entry.into()));
    }

    pub(super) fn decide_device_acks(&mut self, name: &GroupName, acks: &[DeviceAck]) -> Decision {
        let hash = name.get_hash();
        // A restore for a call does not end an absence, and no directory shows the return of a device.
        acks.iter().for_each(|ack| self.service.restores.forget_absent_clock(name, ack.device));
        let current = acks.iter().filter(|ack| ack.epoch >= self.state.devices.get_epoch((hash, ack.device)));
        let current = Vec::from_iter(current.copied());
        // The last ack of a connection may follow the will that an adoption has sent, and must not count as saved then.
        require(!current.is_empty(), Superseded)?;
        self.append_device_entry(DeviceEntry::Acks(name.clone(), current));
        self.review_after_device_change(name);
        Ok((0, None))
    }

    pub(super) fn decide_device_call(&mut self, call: &Call, device_call: &DeviceCall, row: StoredRow) -> Decision {
        let (name, &DeviceCall { device, epoch, ref action }) = (&call.group, device_call);
        let key = (name.get_hash(), device);
        if let DeviceAction::ConditionalClaim { scope: Some(scope), .. } = action
            && self.select_device(name, scope) != device
        {
            return Ok((OTHER_DEVICE, None));
        }
        self.check_revocation(device_call)?;
        let number = match *action {
            DeviceAction::Claim(owner, ref terms) => self.claim_session(name, device, owner, Some(terms))?,
            DeviceAction::ConditionalClaim { owner, ref terms, waits_for_release, yield_terms, ref scope } => {
                let session = self.state.devices.find_session(key);
                let is_owner = session.is_some_and(|next| next.owner == Some(owner));
                let connection_epoch = session.and_then(|next| next.connection_epoch).unwrap_or(0);
                require(is_owner || yield_terms.is_none_or(|next| connection_epoch <= next.first_epoch), Superseded)?;
                let is_followed = |terms: YieldTerms| self.has_later_claim(key, owner.edge, terms.age_millis);
                require(is_owner || !yield_terms.is_some_and(is_followed), Superseded)?;
                let is_overtaken = self.state.devices.get_epoch(key) != epoch
                    || yield_terms.is_some_and(|yield_terms| self.harms_recent_claim(key, terms, yield_terms));
                if !is_owner && is_overtaken {
                    0
                } else if let Some(other) = self.find_other_connection(key, owner).filter(|_| waits_for_release) {
                    self.send_to_edge(other.edge, ToEdge::RequestRelease { connection: other.connection });
                    0
                } else {
                    scope.iter().try_for_each(|scope| self.require_session_room(key, scope))?;
                    let epoch = self.claim_session(name, device, owner, Some(terms))?;
                    scope.iter().for_each(|scope| self.assign_account(key, scope.account));
                    epoch
                }
            }
            DeviceAction::Adopt(owner) => {
                self.require_session(key, epoch)?;
                require(self.state.devices.find_session(key).is_some_and(|next| next.owner.is_none()), Superseded)?;
                self.claim_session(name, device, owner, None)?
            }
            DeviceAction::Release { owner, discards_will, expiry_millis } => {
                self.release_session((key, epoch), owner, DeviceEntry::Release { key, discards_will, expiry_millis })?
            }
            DeviceAction::Withdraw(owner) => self.release_session((key, epoch), owner, DeviceEntry::Withdraw(key))?,
            DeviceAction::SetFilters(ref group, ref filters) => {
                self.require_session(key, epoch)?;
                let groups = self.state.devices.find_session(key).map(|session| &session.state.groups);
                if let Some(groups) = groups.filter(|groups| filters.is_some() && !groups.contains_group(group)) {
                    require(groups.len() < MAX_STORED_FILTER_COUNT, OutsideLimits)?;
                    self.require_admin_space(1)?;
                }
                self.append_device_entry(DeviceEntry::SetFilters(key, group.clone(), filters.clone()));
                0
            }
            DeviceAction::DiscardWill => {
                self.require_session(key, epoch)?;
                self.append_device_entry(DeviceEntry::DiscardWill(key));
                0
            }
            DeviceAction::ClearDueWill => {
                self.require_session(key, epoch)?;
                self.append_device_entry(DeviceEntry::ClearDueWill(key));
                0
            }
            DeviceAction::SetState(ref state) => {
                self.require_session(key, epoch)?;
                // A slice would keep its whole datagram in memory.
                self.append_device_entry(DeviceEntry::SetState(key, state.to_vec().into()));
                0
            }
            DeviceAction::Create => {
                self.pass_fence(key, epoch).and_then(|()| self.create_group(name, &row)).map(|()| 0)?
            }
            DeviceAction::Join { creates_group } | DeviceAction::JoinForSession { creates_group, .. } => {
                self.pass_fence(key, epoch)?;
                if creates_group {
                    self.create_group(name, &row)?;
                }
                let is_rejoin = matches!(action, DeviceAction::JoinForSession { is_rejoin: true, .. });
                let recipient = self.state.find_live_group(name).and_then(|group| group.find_recipient(device));
                require(!is_rejoin || recipient.is_none_or(Recipient::can_resume), OutsideLimits)?;
                if let DeviceAction::JoinForSession { session_hash, .. } = *action
                    && self.state.devices.get_record(key).is_some_and(|next| next.session_hash != Some(session_hash))
                {
                    self.append_device_entry(DeviceEntry::SetSessionHash(key, session_hash));
                }
                self.join_group(name, device, if is_rejoin { DeviceEntry::Rejoin } else { DeviceEntry::Join })?
            }
            DeviceAction::Suspend => {
                self.pass_fence(key, epoch)?;
                self.service.restores.forget_absent_clock(name, device);
                self.append_device_entry(DeviceEntry::Suspend(name.clone(), device));
                self.review_changed_group(name, &Operation::Leave { peer: Some(device) });
                0
            }
            DeviceAction::Mark => self.pass_fence(key, epoch).map(|()| self.get_last_sequence(name, &row) + 1)?,
            DeviceAction::EndFilter => {
                self.pass_fence(key, epoch)?;
                self.service.restores.forget_absent_clock(name, device);
                if self.state.find_live_group(name).is_some_and(|group| group.is_compact) {
                    self.append_device_entry(DeviceEntry::EndFilter(name.clone(), device));
                }
                self.get_last_sequence(name, &row) + 1
            }
            DeviceAction::FindDeleted(ref messages) => {
                let Some(group) = self.state.groups.get(name) else { return Ok((0, None)) };
                let is_deleted = |&DeliveredMessage { sequence, is_value }| match is_value {
                    true => group.may_be_deleted(sequence),
                    false => group.find_deleted(sequence).is_some(),
                };
                messages.iter().position(is_deleted).map_or(0, |index| index as u64 + 1)
            }
            DeviceAction::Leave | DeviceAction::LeaveAcknowledged => {
                self.pass_fence(key, epoch)?;
                self.service.restores.forget_absent_clock(name, device);
                if let (DeviceAction::LeaveAcknowledged, Some(group)) = (action, self.state.groups.get(name)) {
                    let ack = DeviceAck { device, epoch, sequence: group.last_sequence };
                    self.append_device_entry(DeviceEntry::Acks(name.clone(), vec![ack]));
                }
                self.append_device_entry(DeviceEntry::Leave(name.clone(), device));
                self.review_after_device_change(name);
                0
            }
            DeviceAction::Send(ref send, link) => {
                self.pass_fence(key, epoch)?;
                if link.repeat_terms.is_some_and(|terms| terms.is_probe) {
                    return match self.find_key_verdict(device, call, &row).ok_or(SequenceConflict)? {
                        Ok(sequence) | Err(Refusal { reason: PredecessorKey, value: sequence }) => Ok((sequence, None)),
                        Err(refusal) => Err(refusal),
                    };
                }
                let decided_links = &self.service.calls.decided_links;
                require(link.previous.is_none_or(|id| decided_links.contains(&(device, epoch, id))), SequenceConflict)?;
                let tenancy = self.context.directory.tenancy();
                let mut changes = tenancy.iter_topic_changes(link.topic_version.unwrap_or(u32::MAX));
                require(!changes.any(|change| change.overlaps(name.as_str())), SequenceConflict)?;
                return self.decide_device_send((call, key), (send, link.repeat_terms), row);
            }
        };
        Ok((number, None))
    }

    fn decide_device_send(
        &mut self,
        (call, key): (&Call, DeviceKey),
        (send, terms): (&DeviceSend, Option<RepeatTerms>),
        row: StoredRow,
    ) -> Decision {
        let device = key.1;
        let is_repetition = terms.is_some_and(|terms| terms.is_repetition);
        // A removal that has found no group is complete, so its key is not retried. Some clients mark no repetition.
        let is_removal = terms.is_some() && send.key.is_some() && strip_headers(device, &send.payload).is_empty();
        // A new attempt with the same key may have been saved since the refusal.
        if (is_repetition || is_removal)
            && let Some(refusal) = self.state.devices.find_refusal(key, || compute_send_digest(device, send))
            && (is_repetition || refusal.reason == GroupNotFound)
            && self.find_key_verdict(device, call, &row).is_none()
        {
            return Err(refusal);
        }
        let is_final = |refusal: Refusal, terms: RepeatTerms| match refusal.reason {
            GroupNotFound => !send.creates_group,
            _ => terms.accepts_refusals && !is_transient(&refusal.into_error(&call.group)),
        };
        // The send would delete a group that has just been created for its first value.
        let is_unused = self.state.find_live_group(&call.group).is_some_and(|group| group.is_unused());
        let decision = require(send.key.is_some() || !is_unused, GroupNotFound)
            .and_then(|()| self.decide_send(device, call, send.as_send(), row));
        match (decision, terms) {
            // A device's group comes and goes with its members, so its deletion says nothing about the key.
            (Err(Refusal { reason: PredecessorKey, value }), _) => Ok((value, None)),
            // The record is no message, so it must take neither the last free space nor the reserve.
            (Err(refusal), Some(terms)) if is_final(refusal, terms) && self.has_archive_space() => {
                let (digest, max_count) = (compute_send_digest(device, send), terms.max_unanswered_count);
                self.append_device_entry(DeviceEntry::RecordRefusedSend { key, digest, refusal, max_count });
                Err(refusal)
            }
            (decision, _) => decision,
        }
    }

    /// Lets the next send of the chain pass, unless the edge or the device will repeat `call`.
    pub(super) fn advance_chain(&mut self, call: &Call, verdict: Verdict) {
        let Operation::Device(device_call) = &call.operation else { return };
        let DeviceCall { device, epoch, action: DeviceAction::Send(ref send, link) } = **device_call else { return };
        let links = &mut self.service.calls.decided_links;
        let is_in_turn = link.previous.is_none_or(|id| links.remove(&(device, epoch, id)));
        let is_repeated = |refusal: Refusal| match refusal.reason {
            GroupNotFound => send.creates_group,
            SequenceConflict => true,
            _ => link.ends_at_refusal || is_transient(&refusal.into_error(&call.group)),
        };
        if links.len() >= MAX_LINK_COUNT {
            links.clear();
        }
        links.extend(link.id.filter(|_| is_in_turn && !verdict.is_err_and(is_repeated)).map(|id| (device, epoch, id)));
    }

    /// Returns the device of the session `name` of `scope`. A revocation outlasts the session.
    fn select_device(&self, name: &GroupName, scope: &SessionScope) -> PeerId {
        let mut devices = [scope.scoped_device, scope.unscoped_device].into_iter();
        (self.state.devices.select_device(name.get_hash(), scope))
            .or_else(|| devices.find(|device| self.context.directory.is_revoked(device)))
            .unwrap_or_else(|| scope.get_default_device())
    }

    fn require_session_room(&self, key: DeviceKey, scope: &SessionScope) -> Result<(), Refusal> {
        let is_full = self.state.devices.get_session_count(scope.account) >= MAX_ACCOUNT_SESSION_COUNT;
        match scope.is_limited && is_full && self.state.devices.find_session(key).is_none() {
            true => Err(Refusal { reason: TooManySessions, value: MAX_ACCOUNT_SESSION_COUNT.into() }),
            false => Ok(()),
        }
    }

    fn assign_account(&mut self, key: DeviceKey, account: u64) {
        if self.state.devices.find_session(key).is_some_and(|session| session.account != Some(account)) {
            self.append_device_entry(DeviceEntry::SetAccount(key, account));
        }
    }

    /// A revoked device can only leave its groups, and end its session.
    fn check_revocation(&self, call: &DeviceCall) -> Result<(), Refusal> {
        use DeviceAction::{Claim, ConditionalClaim, Create, Join, JoinForSession, Send};
        let is_restricted = matches!(
            call.action,
            Claim(..) | ConditionalClaim { .. } | Create | Join { .. } | JoinForSession { .. } | Send(..)
        );
        let reason = if self.context.directory.is_version_6_active() { DeviceRevoked } else { NotMember };
        require(!(is_restricted && self.context.directory.is_revoked(&call.device)), reason)
    }

    /// Refuses an earlier epoch than that of `key`, and records a later one.
    fn pass_fence(&mut self, key: DeviceKey, epoch: u64) -> Result<(), Refusal> {
        let fence = self.state.devices.get_epoch(key);
        if epoch > fence {
            self.append_device_entry(DeviceEntry::RaiseFence(key, epoch));
        }
        require(epoch >= fence, Superseded)
    }

    fn require_session(&self, key: DeviceKey, epoch: u64) -> Result<(), Refusal> {
        let record = self.state.devices.get_record(key);
        require(record.is_some_and(|record| record.epoch == epoch && record.session.is_some()), Superseded)
    }

    /// Returns the owner of the session, if that is a connection of a live edge and differs from `owner`.
    fn find_other_connection(&self, key: DeviceKey, owner: Owner) -> Option<Owner> {
        let session = self.state.devices.find_session(key).filter(|session| session.disconnect_clock.is_none())?;
        session.owner.filter(|&other| other != owner && self.context.directory.is_live(other.edge))
    }

    pub(in crate::service) fn is_epoch_recent(&self, key: DeviceKey) -> bool {
        let record = self.state.devices.get_record(key).filter(|record| record.session.is_some());
        record.is_some_and(|record| u128::from(self.get_age_millis(record.clock)) < YIELD_PERIOD.as_millis())
    }

    /// Returns whether the session's epoch was recent, and a claim with `terms` would end that connection,
    /// cancel its will, or shorten the life of its filters.
    fn harms_recent_claim(&self, key: DeviceKey, terms: &SessionTerms, yield_terms: YieldTerms) -> bool {
        let Some(session) = self.state.devices.find_session(key).filter(|_| yield_terms.is_epoch_recent) else {
            return false;
        };
        let Some(disconnect_clock) = session.disconnect_clock else { return true };
        let lapse = session.get_lapse(self.get_age_millis(disconnect_clock), false);
        let has_filters = !lapse.is_expired && session.state.groups.has_filters();
        let ends_filters = terms.is_clean || terms.expiry_millis < session.expiry_millis || yield_terms.may_end_filters;
        (session.will.is_some() && !lapse.is_will_due) || (has_filters && ends_filters)
    }

    /// Returns the epoch of `owner`.
    fn claim_session(
        &mut self,
        name: &GroupName,
        device: PeerId,
        owner: Owner,
        terms: Option<&SessionTerms>,
    ) -> Result<u64, Refusal> {
        let key = (name.get_hash(), device);
        // A failover has kept the entry of the claim, but not that of its call.
        if self.state.devices.find_session(key).is_some_and(|session| session.owner == Some(owner)) {
            return Ok(self.state.devices.get_epoch(key));
        }
        self.restore_displaced_will(key);
        let lapse = match self.state.devices.find_session(key) {
            Some(session) => {
                let age_millis = session.disconnect_clock.map_or(0, |clock| self.get_age_millis(clock));
                session.get_lapse(age_millis, terms.is_some_and(|terms| terms.is_clean))
            }
            None => self.require_admin_space(1).map(|()| Default::default())?,
        };
        self.mark_restored_session(key);
        self.append_device_entry(DeviceEntry::Claim {
            name: name.clone(),
            device,
            owner,
            terms: terms.cloned(),
            lapse,
        });
        if terms.is_some() {
            self.service.sessions.record_claim(self.context.now, key, owner.edge);
        }
        self.raise_status_floor(name);
        self.review_device(key);
        Ok(self.state.devices.get_epoch(key))
    }

    fn release_session(
        &mut self,
        (key, epoch): (DeviceKey, u64),
        owner: Owner,
        entry: DeviceEntry,
    ) -> Result<u64, Refusal> {
        if self.state.devices.find_session(key).is_some_and(|session| session.owner == Some(owner)) {
            self.append_device_entry(entry);
            self.review_device(key);
        } else {
            // Only a repeated release finds its epoch. After an eviction or a claim, the will may have been sent.
            self.require_session(key, epoch)?;
        }
        Ok(0)
    }

    fn create_group(&mut self, name: &GroupName, row: &StoredRow) -> Result<(), Refusal> {
        if self.state.find_live_group(name).is_none() {
            self.require_member_space(name, 1)?;
            let first_sequence = self.get_last_sequence(name, row).max(self.state.header.skip_index) + 1;
            self.discard_row(&rows::get_deleted_name_key(name));
            self.append_device_entry(DeviceEntry::CreateGroup { name: name.clone(), first_sequence });
        }
        Ok(())
    }

    /// Returns the first sequence of the new membership.
    fn join_group(
        &mut self,
        name: &GroupName,
        device: PeerId,
        create_entry: fn(GroupName, PeerId) -> DeviceEntry,
    ) -> Result<u64, Refusal> {
        let group = self.state.find_live_group(name).ok_or(GroupNotFound)?;
        let first_sequence = group.last_sequence + 1;
        require(group.get_member_count() < MAX_GROUP_MEMBERS, TooManyMembers)?;
        self.require_member_space(name, 1)?;
        self.service.restores.forget_absent_clock(name, device);
        self.append_device_entry(create_entry(name.clone(), device));
        self.log.record_new_data();
        self.review_after_device_change(name);
        Ok(first_sequence)
    }

    /// Schedules the trim that a large group has put off.
    fn review_after_device_change(&mut self, name: &GroupName) {
        self.review_changed_group(name, &Operation::Ack { sequence: 0, event_id: 0 });
    }
}
