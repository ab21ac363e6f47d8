//! One replica's copy of a shard, and the application of log entries to it.

use super::call_history::CallHistory;
use super::entry::{CallEntry, ClockMillis, Entry, MAX_COUNTER};
use super::group::{Group, StoredMessage};
use super::rows::{self, Kind};
use crate::disk::Disk;
use listcast_directory::ShardId;
use listcast_group::protocol::Message;
use listcast_group::{GroupName, Operation, Position, Sequence};
use listcast_storage::{Read, Storage, StorageError};
use listcast_wire::{PeerId, encode};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The replicated state that does not belong to one group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SharedState {
    pub clock: ClockMillis,
    /// The number of whole retention periods on the clock.
    pub key_generation: u64,
    /// The generation at whose start the newest idempotency key is deleted.
    pub key_expiry_generation: u64,
    pub history: CallHistory,
}

pub(crate) struct ShardCopy {
    pub shard: ShardId,
    applied_index: u64,
    pub shared: SharedState,
    pub groups: FxHashMap<GroupName, Group>,
    /// The size of the messages that the next checkpoint would have to store.
    pub unstored_bytes: usize,
    /// The groups with [`Group::is_dirty`], and those whose removal is not staged.
    pub dirty_groups: VecDeque<GroupName>,
}

impl ShardCopy {
    pub fn new(shard: ShardId, shared: SharedState) -> Self {
        Self {
            shard,
            applied_index: 0,
            shared,
            groups: FxHashMap::default(),
            unstored_bytes: 0,
            dirty_groups: VecDeque::new(),
        }
    }

    /// Applies `entry`. An entry from before a split may name groups of the other half, which are skipped.
    pub fn apply_entry(&mut self, storage: &mut dyn Storage, index: u64, entry: Entry) {
        self.applied_index = index;
        match entry {
            Entry::Call(call) => self.apply_call(storage, call),
            Entry::Cursors { peer, reports } => reports
                .iter()
                .for_each(|report| self.apply_ack(&report.group, peer, (report.cursor, report.confirmed_leave_index))),
            Entry::Progress(groups) => {
                for progress in groups {
                    progress
                        .recipients
                        .into_iter()
                        .for_each(|(peer, position)| self.apply_progress(&progress.group, peer, position));
                }
            }
            Entry::ExpireForPeers { group: name, through, peers } => {
                if let Some(group) = self.modify_group(&name) {
                    for peer in peers {
                        if let Some(recipient) = group.recipients.get_mut(peer) {
                            recipient.expired_through = recipient.expired_through.max(through);
                        }
                    }
                    self.trim_group(&name);
                }
            }
            Entry::Tick { clock, retention_millis, forgotten_callers } => {
                forgotten_callers.iter().for_each(|peer| self.shared.history.forget_caller(peer));
                self.apply_tick(storage, clock.min(MAX_COUNTER - 1), retention_millis.min(MAX_COUNTER));
            }
            Entry::Expire { group: name, through, stalled_before } => {
                if let Some(group) = self.modify_group(&name) {
                    group.expire_messages(through, stalled_before);
                    self.trim_group(&name);
                }
            }
        }
    }

    fn apply_call(&mut self, storage: &mut dyn Storage, call: CallEntry) {
        let (hash, clock, log_index) = (call.group.get_hash(), self.shared.clock, self.applied_index);
        self.shared.history.record_call(&call, hash, clock);
        let CallEntry { caller, group: name, verdict: Ok(sequence), effect: Some(operation), .. } = call else {
            return;
        };
        if !self.shard.contains_hash(hash) || !self.is_valid_effect(&name, &operation, sequence) {
            return;
        }
        match &operation {
            Operation::Create { .. } => _ = self.groups.entry(name.clone()).or_default(),
            Operation::Send { idempotency_key: Some(key), .. } => {
                self.put_row(
                    storage,
                    rows::get_idempotency_key(&name, self.shared.key_generation, caller, key),
                    sequence,
                );
                self.shared.key_expiry_generation = self.shared.key_generation + 2;
            }
            Operation::Ack { .. } => {
                return self.apply_ack(&name, caller, (sequence, 0));
            }
            _ => {}
        }
        let Some(group) = self.modify_group(&name) else { return };
        match operation {
            Operation::Create { mut members, is_open } => {
                (group.exists, group.is_open, group.admins) = (true, is_open, [caller].into());
                group.last_sequence = sequence.saturating_sub(1);
                members.sort_unstable();
                members.into_iter().for_each(|peer| group.add_member(peer, log_index, clock));
                group.recipients.shrink_to_fit();
            }
            Operation::Delete => {
                (group.exists, group.admins) = (false, Default::default());
                group.remove_all_members(log_index);
            }
            Operation::Join { peer } => group.add_member(peer.unwrap_or(caller), log_index, clock),
            Operation::Leave { peer } => group.remove_member(peer.unwrap_or(caller), log_index),
            Operation::SetAdmin { peer, is_admin } => {
                group.admins.retain(|admin| *admin != peer);
                group.admins.extend(is_admin.then_some(peer));
            }
            Operation::Send { payload, .. } => {
                let message = Message { sequence, sender: caller, key: None, payload };
                self.unstored_bytes += group.add_message(StoredMessage { log_index, clock, message });
            }
            _ => {}
        }
    }

    /// Returns false for a sequence that no primary assigns, which would break the order of the group's messages.
    fn is_valid_effect(&self, name: &GroupName, operation: &Operation, sequence: Sequence) -> bool {
        let is_next = || self.groups.get(name).is_none_or(|group| sequence == group.last_sequence + 1);
        sequence < MAX_COUNTER && (!matches!(operation, Operation::Create { .. } | Operation::Send { .. }) || is_next())
    }

    /// Returns whether a decoded copy has the invariants that the other methods rely on.
    pub fn is_valid(&self) -> bool {
        let SharedState { clock, key_generation, .. } = self.shared;
        self.applied_index.max(clock).max(key_generation) < MAX_COUNTER && self.groups.values().all(Group::is_valid)
    }

    fn apply_ack(&mut self, name: &GroupName, peer: PeerId, (sequence, event_id): (Sequence, u64)) {
        let Some(recipient) = self.groups.get(name).and_then(|group| group.find_recipient(peer)) else { return };
        let position = recipient.acknowledged.advance(&recipient.intervals, sequence, event_id);
        if position > recipient.acknowledged {
            self.apply_progress(name, peer, position);
        }
    }

    fn apply_progress(&mut self, name: &GroupName, peer: PeerId, position: Position) {
        let clock = self.shared.clock;
        if let Some(group) = self.modify_group(name)
            && group.apply_progress(peer, position, clock)
        {
            self.unstored_bytes -= group.trim_messages().0;
        }
    }

    fn apply_tick(&mut self, storage: &mut dyn Storage, clock: ClockMillis, retention_millis: u64) {
        self.shared.clock = clock;
        // A generation outlasts the retention period by the two ticks by which the clock of a key can be early.
        if clock / (retention_millis + retention_millis / 4).max(1) > self.shared.key_generation {
            self.shared.key_generation += 1;
        }
        let names: Vec<GroupName> =
            self.groups.iter().filter(|(_, group)| group.has_tombstone()).map(|(name, _)| name.clone()).collect();
        for name in names {
            self.remove_tombstones(storage, &name, clock.saturating_sub(retention_millis));
        }
    }

    /// Forgets the peers that settled before `settled_before`, and moves a deleted group without any to its own table.
    fn remove_tombstones(&mut self, storage: &mut dyn Storage, name: &GroupName, settled_before: ClockMillis) {
        let Some(group) = self.groups.get_mut(name) else { return };
        let (recipient_count, exists) = (group.recipients.len(), group.exists);
        group.recipients.retain(|next| !next.intervals.is_empty() || (exists && next.progress_clock >= settled_before));
        if !exists && group.recipients.is_empty() {
            self.unstored_bytes -= group.trim_messages().0;
            let last_sequence = group.last_sequence;
            self.put_row(storage, Kind::TOMBSTONE.get_key(name, &[]), last_sequence);
            self.modify_group(name);
            self.groups.remove(name);
        } else if group.recipients.len() < recipient_count {
            self.modify_group(name);
        }
    }

    /// Returns the group, and marks its record as out of date.
    pub fn modify_group(&mut self, name: &GroupName) -> Option<&mut Group> {
        let group = self.groups.get_mut(name)?;
        if !std::mem::replace(&mut group.is_dirty, true) {
            self.dirty_groups.push_back(name.clone());
        }
        Some(group)
    }

    /// Makes the group's retained messages exactly those that are owed.
    pub fn trim_group(&mut self, name: &GroupName) {
        // A group that is not dirty was trimmed by the last checkpoint.
        if let Some(group) = self.groups.get_mut(name).filter(|group| group.is_dirty) {
            self.unstored_bytes -= group.trim_messages().0;
        }
    }

    /// Returns the last sequence that the name has had, or `None` if it has never been used.
    pub fn read_last_sequence(&self, disk: &mut Disk, name: &GroupName) -> Result<Option<Sequence>, StorageError> {
        if let Some(group) = self.groups.get(name) {
            return Ok(Some(group.last_sequence));
        }
        read_sequence(disk, Kind::TOMBSTONE.get_key(name, &[]))
    }

    /// Returns the sequence of the send that used `key`.
    pub fn read_idempotency_key(
        &self,
        disk: &mut Disk,
        name: &GroupName,
        sender: PeerId,
        key: &str,
    ) -> Result<Option<Sequence>, StorageError> {
        for generation in self.shared.key_generation.saturating_sub(1)..=self.shared.key_generation {
            if let Some(sequence) = read_sequence(disk, rows::get_idempotency_key(name, generation, sender, key))? {
                return Ok(Some(sequence));
            }
        }
        Ok(None)
    }

    /// Turns this copy into that of the child `low`, and returns that of the child `high`.
    pub fn split_off(&mut self, [low, high]: [ShardId; 2]) -> Self {
        let mut other = Self::new(high, self.shared.clone());
        let is_high = |name: &GroupName| high.contains_hash(name.get_hash());
        other.groups.reserve(self.groups.len() / 2);
        other.groups.extend(self.groups.extract_if(|name, _| is_high(name)));
        (other.dirty_groups, self.dirty_groups) = self.dirty_groups.drain(..).partition(is_high);
        let unstored = other.groups.values().flat_map(|group| &group.unstored);
        other.unstored_bytes = unstored.map(|stored| stored.message.get_size()).sum();
        self.unstored_bytes -= other.unstored_bytes;
        self.shard = low;
        self.groups.shrink_to_fit();
        other
    }

    fn put_row(&mut self, storage: &mut dyn Storage, key: Vec<u8>, sequence: Sequence) {
        storage.put_row(&key, self.applied_index, &encode(&sequence));
    }
}

fn read_sequence(disk: &mut Disk, key: Vec<u8>) -> Result<Option<Sequence>, StorageError> {
    let result = disk.read_blocking(Read::from_key(key), usize::MAX);
    if !result.is_complete {
        return Err(StorageError("a row is in a damaged block".into()));
    }
    result.rows.first().map(|row| rows::decode_row(&row.value)).transpose()
}
