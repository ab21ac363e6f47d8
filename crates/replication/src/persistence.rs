//! Writes copies at checkpoints, and loads them and replays the write-ahead log at start.

use crate::StateMachine;
use crate::copy::{ShardCopy, get_shard_keys};
use crate::environment::Environment;
use crate::log::{Batch, LogHistory};
use crate::replica::Replica;
use crate::replica_table::{ReplicaTable, get_replica_key};
use crate::snapshot::SnapshotReceiver;
use bytes::Bytes;
use listcast_directory::{LogPosition, ShardId};
use listcast_storage::{KeyRange, LogItem, Partition, Row, StateItem, Storage, StorageError};
use listcast_wire::{as_positional, decode, decode_stored, encode, encode_tagged, transcode_to_tagged};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The committed log of each shard that a restart keeps for followers, unless the disk is scarce.
const REPLAYED_TAIL_BYTES: u64 = 256 << 10;

/// The commit index of a record of the write-ahead log whose batch has a snapshot instead of entries.
pub(crate) const SNAPSHOT_MARKER: u64 = u64::MAX;

/// The first record of a copy. Without it, the other records and the rows are discarded at the next start.
#[derive(Encode, Decode)]
struct Header {
    #[cbor(n(0), with = "as_positional")]
    shard: ShardId,
    #[cbor(n(1), with = "as_positional")]
    history: LogHistory,
    #[n(2)]
    commit_index: u64,
    #[n(3)]
    staged_index: u64,
    #[n(4)]
    imported_index: u64,
    #[cbor(n(5), with = "as_positional")]
    damage: Damage,
    #[cbor(n(6), with = "as_positional")]
    state_header: Bytes,
}

/// The header of format versions 2 and 3. **Never change it.**
#[derive(Deserialize, Encode)]
struct LegacyHeader {
    #[cbor(n(0), with = "as_positional")]
    shard: u32,
    #[cbor(n(1), with = "as_positional")]
    history: Vec<(u64, u64)>,
    #[n(2)]
    commit_index: u64,
    #[n(3)]
    staged_index: u64,
    #[n(4)]
    imported_index: u64,
    #[cbor(n(5), with = "as_positional")]
    damage: u8,
    #[cbor(n(6), with = "as_positional")]
    state_header: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Damage {
    None,
    State,
    LogOnly,
}

fn get_header_key(shard: ShardId) -> Vec<u8> {
    [&get_replica_key(shard).to_be_bytes()[..], &[0]].concat()
}

/// Encodes a record of the write-ahead log.
pub(crate) fn encode_log_record(shard: ShardId, commit_index: u64, batch: &Batch) -> Bytes {
    encode(&(shard, commit_index, batch))
}

/// Appends the result of [`encode_log_record`] to `storage`, without a copy of the entries. Returns the record count.
pub(crate) fn append_log_record(storage: &mut dyn Storage, shard: ShardId, commit_index: u64, batch: &Batch) -> u64 {
    let Batch { previous, epoch, entries } = batch;
    storage.append_record_parts(&[&encode(&(shard, commit_index, previous, epoch, entries.len())), entries])
}

impl<M: StateMachine> ShardCopy<M> {
    /// Stages the rows of a changed record, and returns its key.
    fn pop_dirty_record(&mut self, storage: &mut dyn Storage) -> Option<Bytes> {
        let key = self.state.pop_dirty_record(storage)?;
        self.staged_keys.iter_mut().for_each(|staged_keys| staged_keys.push(key.clone()));
        Some(key)
    }
}

impl<M: StateMachine> Partition for ShardCopy<M> {
    fn get_keys(&self) -> KeyRange {
        get_shard_keys(self.shard)
    }

    fn get_applied_index(&self) -> u64 {
        if self.is_damaged { self.commit_index } else { self.get_last_index() }
    }

    fn get_committed_index(&self) -> u64 {
        self.commit_index
    }

    fn get_dirty_count(&self) -> usize {
        self.state.get_dirty_count()
    }

    fn stage_change(&mut self, storage: &mut dyn Storage) -> bool {
        let key = self.pop_dirty_record(storage).or_else(|| self.restaging.deferred_keys.pop_first());
        key.map(|key| storage.put_owned_state(&key, self.state.encode_record(&key))).is_some()
    }

    fn stage_or_defer_change(&mut self, storage: &mut dyn Storage) -> bool {
        let Some(key) = self.pop_dirty_record(storage) else { return false };
        if !self.restaging.defer_record(&key) {
            let value = self.state.encode_record(&key);
            self.restaging.count_copy(key.clone(), value.len());
            storage.put_owned_state(&key, value);
        }
        true
    }

    fn stage_header(&mut self, storage: &mut dyn Storage) {
        let finished = std::mem::take(&mut self.restaging);
        for key in &finished.deferred_keys {
            let value = self.state.encode_record(key);
            self.restaging.record_last_copy(&finished, key, value.len());
            storage.put_owned_state(key, value);
        }
        self.seal_batch(storage);
        self.mark_staged();
        if std::mem::take(&mut self.is_header_dirty) {
            let Self { shard, commit_index, staged_index, imported_index, is_damaged, .. } = *self;
            let (history, state_header) = (self.log.history.clone(), self.state.encode_header());
            let damage = match (is_damaged, self.is_truncated) {
                (false, _) => Damage::None,
                (true, false) => Damage::State,
                (true, true) => Damage::LogOnly,
            };
            let header = Header { shard, history, commit_index, staged_index, imported_index, damage, state_header };
            storage.put_state(&get_header_key(shard), &encode_tagged(&header));
        }
    }

    fn mark_all_dirty(&mut self) {
        self.is_header_dirty = true;
        self.state.mark_all_dirty();
    }

    fn is_row_live(&self, key: &[u8], index: u64) -> bool {
        self.is_damaged || self.state.is_row_live(key, index)
    }

    fn is_pinned(&self) -> bool {
        self.pin.is_some()
    }

    fn unpin_key(&mut self, key: &Bytes) {
        self.pin.iter_mut().for_each(|pin| _ = pin.exempt_keys.insert(key.clone()));
    }

    fn is_key_pinned(&self, key: &[u8]) -> bool {
        self.pin.as_ref().is_some_and(|pin| !pin.exempt_keys.contains(key))
    }
}

impl<M: StateMachine> ShardCopy<M> {
    /// Must accompany the staging of `rows` from another replica, which supplies dead ones too until it has erased them.
    pub fn erase_received_rows(&self, environment: &mut Environment, rows: &[Row]) {
        let keys = rows.iter().map(|row| &row.key).filter(|key| self.state.may_omit_erased_row(key));
        if let Some((first, last)) = keys.clone().min().zip(keys.max()) {
            let keys = KeyRange::from_inclusive(first, last);
            environment.host.scheduler.request_range_erasure(environment.context.now, keys);
        }
    }
}

/// Stages a copy that was converted from another format, with `state` at `position`. The caller puts its rows at
/// [`crate::IMPORTED_ROW_INDEX`], and starts a checkpoint.
pub fn import_copy<M: StateMachine>(storage: &mut dyn Storage, shard: ShardId, state: M, position: LogPosition) {
    let mut copy = create_copy_at(shard, state, position);
    copy.imported_index = position.index;
    stage_new_copy(storage, copy);
}

/// Stages a copy from a backup, with `state` at the committed `position`. The caller puts its rows, and starts a checkpoint.
pub fn restore_copy<M: StateMachine>(storage: &mut dyn Storage, shard: ShardId, state: M, position: LogPosition) {
    let mut copy = create_copy_at(shard, state, position);
    copy.advance_commit(position.index);
    stage_new_copy(storage, copy);
}

fn create_copy_at<M: StateMachine>(shard: ShardId, state: M, position: LogPosition) -> ShardCopy<M> {
    let mut history = LogHistory::default();
    history.advance_to(position);
    ShardCopy::new(shard, state, history)
}

fn stage_new_copy<M: StateMachine>(storage: &mut dyn Storage, mut copy: ShardCopy<M>) {
    copy.mark_all_dirty();
    while copy.stage_change(storage) {}
    copy.stage_header(storage);
}

/// Stages the deletion of the records, rows and holes of `keys`.
pub(crate) fn delete_keys(storage: &mut dyn Storage, keys: KeyRange) {
    storage.delete_state(keys.clone());
    storage.discard_rows(keys.into());
}

/// Loads the copies of the last checkpoint and replays the log. Also returns whether that has records of another copy.
pub(crate) fn load_replicas<M: StateMachine>(
    storage: &mut dyn Storage,
) -> Result<(ReplicaTable<M>, bool), StorageError> {
    let (mut table, mut has_foreign_record) = (ReplicaTable::default(), false);
    for copy in load_copies(storage)? {
        table.insert_replica(Replica::new(copy.shard, Some(copy)));
    }
    // A snapshot takes more space on the follower's disk than the entries that it replaces.
    let is_scarce = storage.get_space().is_scarce();
    let tail_bytes = if is_scarce { table.compute_max_tail_bytes() } else { REPLAYED_TAIL_BYTES };
    // The shards with a record after the last lost one, which shows that none of theirs was lost.
    let mut continued_shards: Option<BTreeSet<ShardId>> = None;
    storage.replay_log(&mut |storage, item| {
        let record = if let LogItem::Record(bytes) = item { decode::<(ShardId, u64, Batch)>(bytes).ok() } else { None };
        let Some((shard, commit_index, batch)) = record else {
            continued_shards = Some(BTreeSet::new());
            return;
        };
        table.split_down_to(shard);
        has_foreign_record |= table.find_by_shard(shard).is_none();
        // Any other record follows a snapshot whose checkpoint did not complete.
        if let Some(copy) = table.find_by_shard(shard).and_then(|replica| replica.copy.as_mut())
            && copy.get_intact_position() == Some(batch.previous)
        {
            if commit_index == SNAPSHOT_MARKER {
                copy.is_damaged = SnapshotReceiver::replay_snapshot(storage, copy, &batch.entries).is_none();
            } else {
                copy.apply_batch(storage, batch);
                copy.advance_commit(commit_index);
                copy.trim_log(0, tail_bytes);
            }
            continued_shards.iter_mut().for_each(|shards| _ = shards.insert(shard));
        }
    })?;
    for copy in table.iter_copies_mut() {
        if !copy.is_damaged && continued_shards.as_ref().is_some_and(|shards| !shards.contains(&copy.shard)) {
            (copy.is_damaged, copy.is_truncated) = (true, true);
        }
        if copy.is_damaged {
            tracing::error!(shard = %copy.shard, "the copy is damaged, and waits for a snapshot");
        }
        copy.reset_durability(0);
    }
    Ok((table, has_foreign_record))
}

fn load_copies<M: StateMachine>(storage: &mut dyn Storage) -> Result<Vec<ShardCopy<M>>, StorageError> {
    let mut loaded: Vec<(Header, M, KeyRange)> = Vec::new();
    let (mut lost_ranges, mut has_orphan) = (Vec::new(), false);
    storage.load_state(&mut |item| match item {
        StateItem::Lost(keys) => lost_ranges.push(keys),
        StateItem::Record(key, value) => match loaded.last_mut().filter(|(.., keys)| keys.contains(key)) {
            Some((header, state, _)) => {
                if state.restore_record(key, value).is_err() {
                    header.damage = Damage::State;
                }
            }
            None => match decode_stored::<Header>(value, transcode_to_tagged::<LegacyHeader>) {
                Ok(header @ Header { shard, .. }) if key == get_header_key(shard) && header.history.is_valid() => {
                    loaded.push((header, M::new(shard), get_shard_keys(shard)));
                }
                _ => has_orphan = true,
            },
        },
    })?;
    // An out-of-date header could describe rows that were discarded since.
    loaded.retain(|(header, ..)| !lost_ranges.iter().any(|lost| lost.contains(&get_header_key(header.shard))));
    if has_orphan || !lost_ranges.is_empty() {
        let starts = [KeyRange::all().start].into_iter().chain(loaded.iter().map(|(.., keys)| keys.end.clone()));
        let ends = loaded.iter().map(|(.., keys)| keys.start.clone()).chain([KeyRange::all().end]);
        for (start, end) in starts.zip(ends).filter(|(start, end)| start < end) {
            delete_keys(storage, KeyRange { start, end });
        }
    }
    let create_copy = |(header, mut state, keys): (Header, M, KeyRange)| {
        let is_restored = state.restore_header(&header.state_header).is_ok();
        let mut copy = ShardCopy::new(header.shard, state, header.history);
        let is_state_lost = !is_restored || lost_ranges.iter().any(|lost| lost.overlaps(&keys));
        copy.is_damaged = header.damage != Damage::None || is_state_lost;
        copy.is_truncated = header.damage == Damage::LogOnly && !is_state_lost;
        copy.is_replayable = true;
        copy.advance_commit(header.commit_index);
        (copy.staged_index, copy.imported_index) = (header.staged_index, header.imported_index);
        copy
    };
    Ok(loaded.into_iter().map(create_copy).collect())
}
