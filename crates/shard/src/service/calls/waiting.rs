//! Holds a call while the disk is read for it, or its group's fan-out or removal of leased keys is behind, and
//! the later calls of its peer to its group behind it.

use super::ReceivedCall;
use super::decisions::get_protected_sequence;
use super::devices::{list_device_locators, may_start_group, needs_last_sequence};
use crate::service::Server;
use crate::service::removal_space::RemovalCause;
use crate::state::archive::Locator;
use crate::state::call_history::CallStatus;
use crate::state::entry::MAX_COUNTER;
use crate::state::group::{Group, KeyOrigin};
use crate::state::rows::{self, IndexedSend};
use bytes::Bytes;
use listcast_group::{GroupName, Operation, Sequence};
use listcast_storage::{Read, ReadId, ReadResult};
use listcast_wire::{PeerId, Threshold, ThresholdKind, decode};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Further calls that would wait are told to try again.
const MAX_WAITING_BYTES: usize = 16 << 20;
const CALL_BYTES: usize = 768;
/// Beyond this many archived recipients, a purge leaves the former members there, and a deletion the members. That keeps a deleted group in memory.
const MAX_PURGE_RESTORE_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Archive, 1024, 1);

/// The calls with one key take effect in order.
type QueueKey = (PeerId, GroupName);

/// What the disk says about a call.
pub(super) enum StoredRow {
    /// The call needs no row, or a verified read has found none.
    Absent,
    /// The unexpired sends under the call's idempotency key, newest first.
    KeyedSend(Vec<IndexedSend>),
    DeletedName(Sequence),
    /// The message that the call deletes, and the index of its row.
    Message(Box<listcast_group::protocol::Message>, u64),
}

/// The row may exist only on a replica that has not answered, or the disk has no room for its recipients.
pub(super) struct RowUnavailable;

#[derive(Default)]
pub(super) struct Prerequisites {
    /// The key of the row that the call needs.
    row_key: Option<Bytes>,
    /// The recipients that are being restored for it.
    locators: Vec<Locator>,
    /// Whether it has waited for a view of its group's archive.
    has_awaited_view: bool,
    /// Whether the disk has no room for the recipients that it needs.
    pub lacks_space: bool,
    /// Its turn among the sends that wait for their group's fan-out, and the start of that wait.
    pub pacing_turn: Option<(u64, listcast_wire::Time)>,
}

/// A read of one row, which all calls that need it share. The end of each one discards the result, and so does the end
/// of a call that makes the row out of date.
struct Lookup {
    id: ReadId,
    result: Option<ReadResult>,
    queue_keys: Vec<QueueKey>,
}

#[derive(Default)]
pub(super) struct WaitingCalls {
    queues: FxHashMap<QueueKey, VecDeque<ReceivedCall>>,
    byte_count: usize,
    lookups: FxHashMap<Bytes, Lookup>,
    row_keys: FxHashMap<ReadId, Bytes>,
    /// The queues whose first call waits for recipients.
    restoring_keys: BTreeSet<QueueKey>,
    /// By group, the queues whose first call waits for the removal of leased keys.
    removal_waiters: BTreeMap<GroupName, BTreeSet<PeerId>>,
    /// By group, the queues whose first call waits for a view of the archive.
    view_waiters: BTreeMap<GroupName, BTreeSet<PeerId>>,
    /// The queues whose first call may be able to go on.
    ready_keys: Vec<QueueKey>,
}

impl ReceivedCall {
    fn get_queue_key(&self) -> QueueKey {
        (self.caller, self.call.group.clone())
    }

    fn get_size(&self) -> usize {
        CALL_BYTES + self.call.operation.get_heap_bytes()
    }

    fn get_idempotency_row_key(&self) -> Option<Bytes> {
        let idempotency_key = self.call.operation.as_send()?.idempotency_key?;
        Some(
            rows::get_idempotency_key(&self.call.group, self.call.operation.get_actor(self.caller), idempotency_key)
                .into(),
        )
    }
}

impl Server<'_> {
    pub(super) fn is_behind_waiting_call(&self, received: &ReceivedCall) -> bool {
        let queues = &self.service.calls.waiting.queues;
        !queues.is_empty()
            && queues.contains_key(&received.get_queue_key())
            && !matches!(self.classify_call(received), CallStatus::Abandoned | CallStatus::Duplicate(_))
    }

    /// Returns whether a call waits for recipients, which archiving could undo.
    pub(in crate::service) fn is_call_restoring(&self) -> bool {
        !self.service.calls.waiting.restoring_keys.is_empty()
    }

    pub(super) fn enqueue_call(&mut self, mut received: ReceivedCall) {
        let (waiting, queue_key) = (&self.service.calls.waiting, received.get_queue_key());
        let get_number = |next: &ReceivedCall| (next.from.incarnation, next.call.counter);
        let last_number = waiting.queues.get(&queue_key).and_then(VecDeque::back).map(get_number);
        if Some(get_number(&received)) <= last_number {
            return;
        }
        if waiting.byte_count > MAX_WAITING_BYTES {
            self.release_call(&mut received);
            return self.request_repetition(received.from, received.call.group);
        }
        // The reads of a pipeline overlap.
        if let Some(row_key) = received.get_idempotency_row_key() {
            self.join_lookup(&mut received, row_key);
        }
        if let Operation::Join { peer } | Operation::Leave { peer } = received.call.operation
            && let Some(locator) = self.state.find_archived(&received.call.group, peer.unwrap_or(received.caller))
        {
            self.request_restore(locator, false);
        }
        let waiting = &mut self.service.calls.waiting;
        waiting.byte_count += received.get_size();
        waiting.queues.entry(queue_key).or_default().push_back(received);
    }

    /// Returns whether the recipients that the call concerns are in memory or in a view, or lack the space for that.
    /// Otherwise they are being read.
    pub(super) fn poll_recipients(&mut self, received: &mut ReceivedCall) -> bool {
        let mut locators = std::mem::take(&mut received.prerequisites.locators);
        while locators.pop_if(|locator| !self.state.archive.contains(*locator)).is_some() {}
        received.prerequisites.lacks_space = false;
        if self.state.archive.len() > 0 && (locators.is_empty() || self.update_restore_allowance() == 0) {
            let needed_locators = self.list_needed_locators(received);
            let needed_locators = needed_locators.filter(|all| all.is_empty() || self.update_restore_allowance() > 0);
            received.prerequisites.lacks_space = needed_locators.is_none();
            locators = needed_locators.unwrap_or_default();
            locators.iter().for_each(|&locator| self.request_restore(locator, true));
        }
        received.prerequisites.locators = locators;
        let is_ready = received.prerequisites.locators.is_empty();
        self.service.calls.waiting.restoring_keys.extend((!is_ready).then(|| received.get_queue_key()));
        is_ready && self.poll_view(received)
    }

    /// Returns false while the call waits for a view of its group's archive.
    fn poll_view(&mut self, ReceivedCall { caller, call, prerequisites, .. }: &mut ReceivedCall) -> bool {
        let (state, name) = (&*self.state, &call.group);
        let sequence = match call.operation {
            Operation::GetReceipts { sequence, .. }
                if self
                    .find_receipt_group(name, sequence)
                    .is_ok_and(|group| state.may_have_archived_recipient(group, sequence)) =>
            {
                Some(sequence)
            }
            Operation::Describe if state.groups.get(name).is_some_and(Group::has_held_recipients) => None,
            Operation::DescribeBacklog if state.groups.get(name).is_some_and(Group::may_have_archived_holders) => None,
            _ => return true,
        };
        let is_ready = self.poll_archive_view(name, sequence, prerequisites.has_awaited_view);
        if !is_ready {
            prerequisites.has_awaited_view = true;
            self.service.calls.waiting.view_waiters.entry(name.clone()).or_default().insert(*caller);
        }
        is_ready
    }

    pub(in crate::service) fn resume_view_waiters(&mut self, name: &GroupName) {
        let waiting = &mut self.service.calls.waiting;
        waiting
            .ready_keys
            .extend(waiting.view_waiters.remove(name).into_iter().flatten().map(|peer| (peer, name.clone())));
        self.resume_ready_queues();
    }

    /// Returns false while the call's group has keys whose lease has ended. So no call sees a part of those removals, or
    /// takes a sequence among them. Acks depend on neither. Without space for the removals, sends and reads are refused
    /// instead, and the calls that free space proceed.
    pub(super) fn poll_key_removals(&mut self, ReceivedCall { caller, call, .. }: &ReceivedCall) -> bool {
        let is_ready = !self.is_removing_leased_keys(&call.group)
            || matches!(call.operation, Operation::Ack { .. } | Operation::DeviceAcks(_));
        if !is_ready {
            self.service.calls.waiting.removal_waiters.entry(call.group.clone()).or_default().insert(*caller);
        }
        is_ready
    }

    fn is_removing_leased_keys(&self, name: &GroupName) -> bool {
        self.has_ended_lease(name) && self.has_removal_space(RemovalCause::EndedLease)
    }

    pub(super) fn has_ended_lease(&self, name: &GroupName) -> bool {
        self.state.groups.get(name).is_some_and(|group| group.find_ended_lease().is_some())
    }

    /// Must follow each step of the removal of leased keys.
    pub(in crate::service) fn resume_removal_waiters(&mut self) {
        for (name, callers) in std::mem::take(&mut self.service.calls.waiting.removal_waiters) {
            if self.is_removing_leased_keys(&name) {
                self.service.calls.waiting.removal_waiters.insert(name, callers);
            } else {
                self.service.calls.waiting.ready_keys.extend(callers.into_iter().map(|caller| (caller, name.clone())));
            }
        }
        self.resume_ready_queues();
    }

    /// Returns false while archived members are being restored, whose memberships may prove the origin of a key in `row`.
    pub(super) fn poll_key_origin(&mut self, received: &mut ReceivedCall, row: &StoredRow) -> bool {
        let (state, name) = (&*self.state, &received.call.group);
        let (StoredRow::KeyedSend(sends), Some(group)) = (row, state.groups.get(name)) else { return true };
        if sends.iter().all(|&send| group.find_key_origin(send, &state.header) != KeyOrigin::Unknown) {
            return true;
        }
        received.prerequisites.locators = state.list_archived_members(name);
        received.prerequisites.locators.iter().for_each(|&locator| self.request_restore(locator, true));
        self.poll_recipients(received)
    }

    /// Returns `None` if the call needs a whole group's or peer's recipients, and those do not fit into the free space.
    fn list_needed_locators(&self, ReceivedCall { caller, call, .. }: &ReceivedCall) -> Option<Vec<Locator>> {
        let (state, name) = (&*self.state, &call.group);
        let group = state.groups.get(name);
        let find_archived =
            |peers: &[PeerId]| peers.iter().filter_map(|&peer| state.find_archived(name, peer)).collect();
        // Listing a group's locators scans the archive, so the number of its members is tested first.
        let member_count = group.map_or(0, Group::get_archived_member_count);
        let have_members_space = || member_count == 0 || self.has_restore_space(member_count);
        let require_space = |locators: Vec<Locator>| {
            (locators.is_empty() || self.has_restore_space(locators.len())).then_some(locators)
        };
        let list_members = || have_members_space().then(|| state.list_archived_members(name));
        let is_deferred = group.is_some_and(Group::has_deferred_deletion);
        if is_deferred && may_start_group(&call.operation) {
            let locators = list_members()?;
            if !locators.is_empty() {
                return Some(locators);
            }
        }
        match &call.operation {
            Operation::Create { members, .. } | Operation::CreateWithOptions { members, .. } => {
                require_space(find_archived(members))
            }
            Operation::Join { peer } | Operation::JoinOrCreate { peer, .. } | Operation::Leave { peer } => {
                Some(find_archived(&[peer.unwrap_or(*caller)]))
            }
            Operation::Delete
                if state.header.has_version_6_rules()
                    && (member_count > MAX_PURGE_RESTORE_COUNT.get() || !have_members_space()) =>
            {
                Some(Vec::new())
            }
            Operation::Delete | Operation::ListMembers { .. } if !is_deferred => list_members(),
            Operation::Purge => {
                let Some(group) = group else { return Some(Vec::new()) };
                let kept_through = get_protected_sequence(group, *caller, call);
                let can_defer_all = || group.can_defer_member_purge(kept_through, &state.header);
                if !have_members_space() {
                    return can_defer_all().then(Vec::new);
                }
                let mut locators = state.list_all_archived(name);
                let max_count = if self.has_archive_space() { MAX_PURGE_RESTORE_COUNT.get() } else { 1 };
                if locators.len() > max_count && group.can_defer_purge(kept_through) {
                    locators.retain(|locator| locator.is_member());
                }
                locators.sort_unstable_by_key(|locator| locator.get_row_hash());
                let single_locator = (locators.len() == 1).then(|| locators.clone());
                require_space(locators).or_else(|| can_defer_all().then(Vec::new)).or(single_locator)
            }
            Operation::GetReceipts { .. } | Operation::DescribeBacklog => Some(Vec::new()),
            Operation::CountUnread(cursors) => {
                let names = cursors.iter().filter_map(|(name, _)| self.find_own_name(name));
                Some(names.filter_map(|name| state.find_archived(&name, *caller)).collect())
            }
            Operation::ListGroups(query) => require_space(
                query.member.into_iter().flat_map(|peer| state.archive.iter_peer_locators(peer)).collect(),
            ),
            operation if operation.is_for_devices() => Some(list_device_locators(state, name, operation)),
            _ => Some(find_archived(&[*caller])),
        }
    }

    /// Returns the row that the call's verdict depends on, unless that is being read.
    pub(super) fn poll_row(&mut self, received: &mut ReceivedCall) -> Option<Result<StoredRow, RowUnavailable>> {
        if let Some(row_key) = self.find_deleted_row_key(&received.call) {
            self.join_lookup(received, row_key.clone());
            let result = self.service.calls.waiting.lookups[&row_key].result.as_ref()?;
            let row = result
                .rows
                .last()
                .and_then(|row| Some(StoredRow::Message(rows::decode_message(row)?.into(), row.index)));
            return Some(row.or(result.is_complete.then_some(StoredRow::Absent)).ok_or(RowUnavailable));
        }
        let name = &received.call.group;
        let needs_name = (needs_last_sequence(&received.call.operation)
            || received.call.operation.may_create_group()
            || matches!(received.call.operation, Operation::Ack { .. }))
            && self.state.find_last_sequence(name).is_none()
            && self.state.header.generations.get_name_bytes() > 0;
        let name_key = needs_name.then(|| rows::get_deleted_name_key(name).into());
        let Some(row_key) = name_key.or_else(|| received.get_idempotency_row_key()) else {
            return Some(Ok(StoredRow::Absent));
        };
        self.join_lookup(received, row_key.clone());
        let result = self.service.calls.waiting.lookups[&row_key].result.as_ref()?;
        let row = match result.rows.last().filter(|row| self.state.is_row_valid(&row.key, row.index)) {
            None => Some(StoredRow::Absent),
            Some(row) if needs_name => {
                decode(&row.value).ok().filter(|last| *last < MAX_COUNTER).map(StoredRow::DeletedName)
            }
            Some(row) => rows::decode_key_row(row).map(|mut sends| {
                sends.retain(|&(_, index)| self.state.is_row_valid(&row.key, index));
                StoredRow::KeyedSend(sends)
            }),
        };
        Some(row.filter(|_| result.is_complete).ok_or(RowUnavailable))
    }

    /// Starts the read of `row_key` unless that has been done, and lets its end resume the call's queue.
    fn join_lookup(&mut self, received: &mut ReceivedCall, row_key: Bytes) {
        if !self.service.calls.waiting.lookups.contains_key(&row_key) {
            let id = self.start_read(Read::from_key(row_key.clone()), 1);
            let waiting = &mut self.service.calls.waiting;
            waiting.row_keys.insert(id, row_key.clone());
            waiting.lookups.insert(row_key.clone(), Lookup { id, result: None, queue_keys: Vec::new() });
        }
        let (lookups, queue_key) = (&mut self.service.calls.waiting.lookups, received.get_queue_key());
        if let Some(lookup) = lookups.get_mut(&row_key).filter(|lookup| lookup.queue_keys.last() != Some(&queue_key)) {
            lookup.queue_keys.push(queue_key);
        }
        received.prerequisites.row_key = Some(row_key);
    }

    /// Ends a call that is in no queue.
    pub(super) fn release_call(&mut self, received: &mut ReceivedCall) {
        self.discard_lookup(received);
        self.resume_ready_queues();
    }

    fn discard_lookup(&mut self, received: &mut ReceivedCall) {
        received.prerequisites.row_key.take().into_iter().for_each(|row_key| self.discard_row(&row_key));
    }

    /// Discards what has been read of `row_key`. The calls that still need it start another read.
    pub(super) fn discard_row(&mut self, row_key: &[u8]) {
        let waiting = &mut self.service.calls.waiting;
        if let Some(lookup) = waiting.lookups.remove(row_key) {
            waiting.row_keys.remove(&lookup.id);
            waiting.ready_keys.extend(lookup.queue_keys);
        }
    }

    /// Returns `result` unless a waiting call has started that read.
    pub(super) fn handle_lookup(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let waiting = &mut self.service.calls.waiting;
        let Some(lookup) = waiting.row_keys.remove(&id).and_then(|key| waiting.lookups.get_mut(&key)) else {
            return Some(result);
        };
        lookup.result = Some(result);
        waiting.ready_keys.append(&mut lookup.queue_keys);
        self.resume_ready_queues();
        None
    }

    /// Must follow the removal of locators from the archive.
    pub(in crate::service) fn resume_restoring_calls(&mut self) {
        let waiting = &mut self.service.calls.waiting;
        waiting.ready_keys.extend(std::mem::take(&mut waiting.restoring_keys));
        self.resume_ready_queues();
    }

    pub(super) fn resume_queue(&mut self, queue_key: QueueKey) {
        self.service.calls.waiting.ready_keys.push(queue_key);
        self.resume_ready_queues();
    }

    fn resume_ready_queues(&mut self) {
        while let Some(queue_key) = self.service.calls.waiting.ready_keys.pop() {
            let Some(mut queue) = self.service.calls.waiting.queues.remove(&queue_key) else { continue };
            while let Some(mut finished) = queue.pop_front_if(|first| self.try_call(first)) {
                self.service.calls.waiting.byte_count -= finished.get_size();
                self.discard_lookup(&mut finished);
            }
            if !queue.is_empty() {
                self.service.calls.waiting.queues.insert(queue_key, queue);
            }
        }
    }
}
