//! One replica's copy of a shard: the state, the log that produced it, and how much of both is durable.

use crate::StateMachine;
use crate::environment::Environment;
use crate::log::{Batch, Log, LogHistory};
use crate::persistence::append_log_record;
use crate::restaging::Restaging;
use bytes::Bytes;
use listcast_directory::{Epoch, LogPosition, ShardId};
use listcast_storage::{KeyRange, Storage, StorageHealth};
use listcast_wire::{Time, encode_into};
use std::collections::VecDeque;

/// Makes compactions keep the dead and the replaced rows of a copy.
#[derive(Clone, Default)]
pub(crate) struct Pin {
    /// The keys that are being erased.
    pub exempt_keys: std::collections::BTreeSet<Bytes>,
}

/// A batch is sealed at this size. It is also the largest buffer that a primary keeps between batches.
const MAX_BATCH_BYTES: usize = 32 << 10;

pub(crate) struct ShardCopy<M> {
    pub shard: ShardId,
    pub state: M,
    pub log: Log,
    open_batch: OpenBatch,
    /// The highest index that is known to be committed.
    pub commit_index: u64,
    /// Apart from holes, the storage has this log's live rows up to this index. Later ones may be only in memory.
    pub staged_index: u64,
    /// The end of the log that was imported, or 0. The rows of its entries have [`crate::IMPORTED_ROW_INDEX`] or, after an
    /// import by format version 2, this index.
    pub imported_index: u64,
    /// While a snapshot is being sent, the keys of the records that were staged.
    pub staged_keys: Option<Vec<Bytes>>,
    pub restaging: Restaging,
    pub is_header_dirty: bool,
    /// Present while a backup is reading the rows.
    pub pin: Option<Pin>,
    /// Whether records or entries were lost. Such a copy supplies its rows, and otherwise waits for a snapshot.
    pub is_damaged: bool,
    /// Whether the only damage is lost entries. The state is then that of a prefix of the log.
    pub is_truncated: bool,
    /// The completed checkpoint count from which the copy durably has no hole, or `None` while it has one.
    pub complete_checkpoint_count: Option<u64>,
    /// Since when a hole among its uncommitted rows has kept a primary from passing them on.
    pub blocked_tail_since: Option<Time>,
    /// Whether this run started from an earlier run's checkpoint of the copy, and the write-ahead log has every change since.
    pub is_replayable: bool,
    durability: Durability,
}

/// The entries that a primary has applied and not yet added to its log.
#[derive(Default)]
struct OpenBatch {
    epoch: Epoch,
    entry_count: u64,
    bytes: Vec<u8>,
}

#[derive(Clone, Default)]
struct Durability {
    durable_index: u64,
    /// For each later batch: the durable record count that covers it, and its last index.
    unsynced_batches: VecDeque<(u64, u64)>,
    /// Nothing is durable before this many checkpoints are complete.
    checkpoint_count: u64,
}

pub(crate) fn get_shard_keys(shard: ShardId) -> KeyRange {
    KeyRange::from_hashes(shard.get_hash_range())
}

impl<M: StateMachine> ShardCopy<M> {
    pub fn new(shard: ShardId, state: M, history: LogHistory) -> Self {
        Self {
            shard,
            state,
            log: Log::new(history),
            open_batch: OpenBatch::default(),
            commit_index: 0,
            staged_index: 0,
            imported_index: 0,
            staged_keys: None,
            restaging: Restaging::default(),
            is_header_dirty: true,
            pin: None,
            is_damaged: false,
            is_truncated: false,
            complete_checkpoint_count: Some(0),
            blocked_tail_since: None,
            is_replayable: false,
            durability: Durability::default(),
        }
    }

    /// Returns the index of the last applied entry.
    pub fn get_last_index(&self) -> u64 {
        self.log.get_last_index() + self.open_batch.entry_count
    }

    /// Returns the size of the entries after `index`.
    pub fn get_bytes_after(&self, index: u64) -> u64 {
        self.log.get_bytes_between(index, self.log.get_last_index()) + self.open_batch.bytes.len() as u64
    }

    pub fn get_intact_position(&self) -> Option<LogPosition> {
        (!self.is_damaged).then(|| self.log.get_last_position())
    }

    pub fn get_truncated_position(&self) -> Option<LogPosition> {
        self.is_truncated.then(|| self.log.get_last_position())
    }

    /// Returns the state, and the writer that appends the entries which the caller applies to it.
    pub fn split_writer(&mut self, epoch: Epoch) -> (BatchWriter<'_>, &mut M) {
        self.open_batch.epoch = epoch;
        let Self { shard, commit_index, log, open_batch, durability, is_header_dirty, .. } = self;
        let (shard, commit_index) = (*shard, *commit_index);
        (BatchWriter { shard, commit_index, log, open_batch, durability, is_header_dirty }, &mut self.state)
    }

    /// Adds the open batch to the log and to the write-ahead log.
    pub fn seal_batch(&mut self, storage: &mut dyn Storage) {
        self.split_writer(self.open_batch.epoch).0.seal_batch(storage);
    }

    /// Applies another replica's `batch`, which continues the log, and adds it to the write-ahead log.
    pub fn append_batch(&mut self, storage: &mut dyn Storage, batch: Batch) {
        let record_count = append_log_record(storage, self.shard, self.commit_index, &batch);
        self.apply_batch(storage, batch);
        self.durability.unsynced_batches.push_back((record_count, self.log.get_last_index()));
    }

    pub fn apply_batch(&mut self, storage: &mut dyn Storage, batch: Batch) {
        let mut entry_count = 0;
        let entries = batch.iter_entries().filter_map(|entry| {
            entry_count += 1;
            (!entry.is_empty()).then(|| (batch.previous.index + entry_count, batch.entries.slice_ref(entry)))
        });
        self.state.apply_encoded_entries(storage, entries.fuse(), |index, error| {
            tracing::error!(shard = %self.shard, index, %error, "an entry is malformed: the copy needs a snapshot");
            self.is_damaged = true;
        });
        if let Some((index, cause)) = batch.get_skip() {
            self.state.apply_skip(storage, index, cause);
            entry_count = index - batch.previous.index;
        }
        self.is_header_dirty = true;
        self.log.push_batch(batch, entry_count);
    }

    /// Records that the entries of this log up to `index` are committed.
    pub fn advance_commit(&mut self, index: u64) {
        self.commit_index = self.commit_index.max(index.min(self.log.get_last_index()));
        self.state.handle_commit(self.commit_index);
    }

    /// Drops the committed batches up to `index`, and those beyond `max_bytes`.
    pub fn trim_log(&mut self, index: u64, max_bytes: u64) {
        self.log.trim_through(index.max(self.log.find_suffix_start(max_bytes)).min(self.commit_index));
    }

    /// Records that the storage has every row of the present state.
    pub fn mark_staged(&mut self) {
        if !self.is_damaged {
            self.staged_index = self.get_last_index();
        }
    }

    /// Returns the index up to which the rows in the storage are also those of the log `other`.
    pub fn get_reusable_index(&self, other: &LogHistory) -> u64 {
        let index = self.log.history.estimate_common_index(other, self.commit_index).min(self.staged_index);
        let is_same_import =
            index >= self.imported_index && !self.log.history.is_epoch_longer_in(other, self.imported_index);
        if is_same_import { index } else { 0 }
    }

    /// Returns whether the imported entries, if there are any, are known to be committed.
    pub fn is_import_committed(&self) -> bool {
        self.commit_index >= self.imported_index
    }

    /// Makes the present state durable once `checkpoint_count` checkpoints are complete.
    pub fn reset_durability(&mut self, checkpoint_count: u64) {
        let durable_index = self.log.get_last_index();
        self.durability = Durability { durable_index, unsynced_batches: VecDeque::new(), checkpoint_count };
        self.is_replayable &= checkpoint_count == 0;
    }

    /// Makes the present state durable once `record_count` records of the write-ahead log are.
    pub fn await_record(&mut self, record_count: u64) {
        let unsynced_batches = [(record_count, self.log.get_last_index())].into();
        self.durability = Durability { durable_index: 0, unsynced_batches, checkpoint_count: 0 };
    }

    /// Returns whether an earlier run may have left no room for a checkpoint. See `journal/bugs/bug-302-full-backups.md`
    /// and `journal/bugs/bug-1111-restored-members-fill-reserve.md`.
    pub fn may_lack_reserve(&self, environment: &Environment) -> bool {
        self.is_replayable
            && environment.get_completed_checkpoint_count() == 0
            && environment.storage.get_health() == StorageHealth::Full
    }

    /// Returns whether a completed checkpoint has the copy, and the write-ahead log every change since.
    pub fn has_checkpoint(&self, environment: &Environment) -> bool {
        self.durability.checkpoint_count <= environment.get_completed_checkpoint_count()
    }

    pub fn poll_durable_index(&mut self, environment: &Environment) -> u64 {
        let Durability { durable_index, unsynced_batches, checkpoint_count } = &mut self.durability;
        if *checkpoint_count > 0 && environment.get_completed_checkpoint_count() < *checkpoint_count {
            return 0;
        }
        *checkpoint_count = 0;
        let durable_count = environment.storage.get_durable_count();
        while let Some((_, index)) = unsynced_batches.pop_front_if(|(record_count, _)| *record_count <= durable_count) {
            *durable_index = index;
        }
        *durable_index
    }

    /// Returns whether the copy durably has no hole.
    pub fn is_complete(&self, environment: &Environment) -> bool {
        self.complete_checkpoint_count.is_some_and(|count| count <= environment.get_completed_checkpoint_count())
    }

    /// Returns whether only a checkpoint keeps the copy from being complete.
    pub fn is_completing(&self, environment: &Environment) -> bool {
        self.complete_checkpoint_count.is_some() && !self.is_complete(environment)
    }

    /// Turns this copy into that of `children[0]`, and returns that of `children[1]`.
    pub fn split_off(&mut self, children: [ShardId; 2]) -> Self {
        assert_eq!(self.open_batch.entry_count, 0, "a primary's role ends before its shard splits");
        (self.shard, self.is_header_dirty) = (children[0], true);
        Self {
            shard: children[1],
            state: self.state.split_off(children),
            pin: self.pin.clone(),
            log: self.log.clone(),
            open_batch: OpenBatch::default(),
            staged_keys: None,
            restaging: self.restaging.split_off(&get_shard_keys(children[1])),
            durability: self.durability.clone(),
            ..*self
        }
    }
}

/// Encodes a primary's entries into batches.
pub(crate) struct BatchWriter<'a> {
    shard: ShardId,
    pub commit_index: u64,
    log: &'a mut Log,
    open_batch: &'a mut OpenBatch,
    durability: &'a mut Durability,
    is_header_dirty: &'a mut bool,
}

impl BatchWriter<'_> {
    pub fn get_last_index(&self) -> u64 {
        self.log.get_last_index() + self.open_batch.entry_count
    }

    pub fn descends_from(&self, position: LogPosition) -> bool {
        self.log.history.descends_from(position)
    }

    pub fn has_legacy_entries(&self) -> bool {
        self.log.history.get_legacy_index() > 0
    }

    pub fn get_uncommitted_bytes(&self) -> u64 {
        self.log.get_bytes_between(self.commit_index, self.log.get_last_index()) + self.open_batch.bytes.len() as u64
    }

    pub fn append_entry(&mut self, storage: &mut dyn Storage, entry: &[u8]) {
        encode_into(&entry.len(), &mut self.open_batch.bytes);
        self.open_batch.bytes.extend_from_slice(entry);
        self.open_batch.entry_count += 1;
        if self.open_batch.bytes.len() >= MAX_BATCH_BYTES {
            self.seal_batch(storage);
        }
    }

    fn seal_batch(&mut self, storage: &mut dyn Storage) {
        let OpenBatch { epoch, entry_count, bytes } = self.open_batch;
        if *entry_count == 0 {
            return;
        }
        let batch =
            Batch { previous: self.log.get_last_position(), epoch: *epoch, entries: Bytes::copy_from_slice(bytes) };
        bytes.clear();
        bytes.shrink_to(MAX_BATCH_BYTES);
        let entry_count = std::mem::take(entry_count);
        self.push_batch(storage, batch, entry_count);
    }

    /// Appends a skip to `index`, which must be above the last one. It does not change the state.
    pub fn skip_to_index(&mut self, storage: &mut dyn Storage, index: u64) {
        self.seal_batch(storage);
        let previous = self.log.get_last_position();
        let skip = Batch::new_skip(previous, self.open_batch.epoch, index, crate::SkipCause::MovedNames);
        self.push_batch(storage, skip, index - previous.index);
    }

    fn push_batch(&mut self, storage: &mut dyn Storage, batch: Batch, entry_count: u64) {
        let record_count = append_log_record(storage, self.shard, self.commit_index, &batch);
        self.log.push_batch(batch, entry_count);
        self.durability.unsynced_batches.push_back((record_count, self.log.get_last_index()));
        *self.is_header_dirty = true;
    }
}
