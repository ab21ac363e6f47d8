//! The storage contract that the state machines are written against.

use crate::{KeyRange, Region};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A fact that a log entry established. It is the same on every replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The key.
    pub key: Bytes,
    /// The index of that entry. Of the rows with one key, that with the highest index counts.
    pub index: u64,
    /// The value.
    pub value: Bytes,
}

/// Stored data cannot be read or decoded.
#[derive(Clone, Debug, thiserror::Error)]
#[error("storage read failed: {0}")]
pub struct StorageError(pub String);

/// Whether the storage can take more data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StorageHealth {
    /// Writes succeed.
    Healthy,
    /// The quota is reached or the disk is almost full. Writes are still attempted, and retried until they succeed.
    Full,
}

/// How much the storage holds, and may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// The size of the state and the rows, in files and in memory, and the reserved bytes. Dead rows count until a
    /// compaction drops them.
    pub used_bytes: u64,
    /// The value of `used_bytes` at which the storage is full: the quota, or less if the file system has no room or
    /// writes are failing.
    pub capacity_bytes: u64,
}

impl Space {
    /// Returns the size of the data that may still be added.
    pub fn get_free_bytes(self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes)
    }

    /// Returns whether three quarters of the capacity are used.
    pub fn is_scarce(self) -> bool {
        self.used_bytes >= self.capacity_bytes / 4 * 3
    }
}

/// Identifies a read within one run.
pub type ReadId = u64;

/// Selects rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read {
    /// The row with the highest index of `first_key`, and of each key that differs from it only by a greater last byte
    /// of at most `last_byte`. Filters skip the segments that have none of them.
    Lookup {
        /// The first key.
        first_key: Bytes,
        /// The last byte of the last key.
        last_byte: u8,
    },
    /// All rows of a part of the region that includes its first key and first index. It fills another replica's hole.
    Scan(Region),
}

impl Read {
    /// Returns the lookup of exactly `key`.
    pub fn from_key(key: impl Into<Bytes>) -> Self {
        let first_key: Bytes = key.into();
        Self::Lookup { last_byte: first_key.last().copied().unwrap_or(0), first_key }
    }

    /// Returns a region that has every selected row.
    pub fn get_region(&self) -> Region {
        match self {
            Self::Lookup { first_key, last_byte } => {
                KeyRange::from_inclusive(first_key, &[get_key_prefix(first_key), &[*last_byte]].concat()).into()
            }
            Self::Scan(region) => region.clone(),
        }
    }
}

/// Returns what the keys of a [`Read::Lookup`] have in common.
pub(crate) fn get_key_prefix(key: &[u8]) -> &[u8] {
    &key[..key.len().saturating_sub(1)]
}

/// The answer to a [`Read`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResult {
    /// The verified rows of `covered` that this storage has, in key order. Dead rows may be among them.
    pub rows: Vec<Row>,
    /// The part of the read's region that was read.
    pub covered: Region,
    /// Whether no hole overlaps `covered`. Otherwise an absent row, or a newer one, may be on another replica.
    pub is_complete: bool,
    /// The parts of `covered` that were holes at some time during the read. They may overlap.
    pub holes: Vec<Region>,
}

/// What [`Storage::load_state`] finds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StateItem<'a> {
    /// A key and its value.
    Record(&'a [u8], &'a [u8]),
    /// Damage: the records of these keys may be absent or out of date.
    Lost(KeyRange),
}

/// What [`Storage::replay_log`] finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogItem<'a> {
    /// A record.
    Record(&'a [u8]),
    /// Damage: an unknown number of durable records is missing here.
    Lost,
}

/// Whether a compaction keeps a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    /// It is kept, and replaces the rows of its key that have a lower index.
    Live,
    /// It is dropped.
    Dead,
    /// It is kept, and replaces nothing.
    Unknown,
}

/// What the storage needs from its user. [`crate::Scheduler`] handles all of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MaintenanceRequest {
    /// Call [`Storage::submit_liveness`] for these keys and indexes.
    ClassifyRows(Vec<(Bytes, u64)>),
    /// Call [`Storage::finish_compaction`].
    ConfirmCompaction,
    /// The stored state is damaged. Delete all of it, put it again, and start a checkpoint.
    RewriteState,
    /// The log is truncated, or old and not verified by the scrub, or a lost block is replaced. Start a checkpoint.
    StartCheckpoint,
    /// A compaction has kept these rows, or an earlier run has not finished their erasure. Pass them to
    /// [`Storage::erase_rows`].
    RepeatErasure(ErasedRows),
}

/// Dead rows whose bytes must leave the files. The discarded ones are always included.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ErasedRows {
    /// Their keys, as far as those are known.
    pub keys: Vec<Bytes>,
    /// Any dead row of these regions.
    pub regions: Vec<Region>,
}

/// A write-ahead log, a *state* that is read only at start, and *rows* that are read at any time. Only the two methods
/// that run at start wait for the disk. The driver wakes the state machine whenever the storage has made progress.
///
/// After a crash, the state, the rows and the holes are those of the last completed checkpoint, and the log is a prefix
/// of the records appended since that checkpoint started that includes every durable one.
pub trait Storage: Send {
    /// Passes the state of the last checkpoint to `visit`, records in key order. Called before any write.
    fn load_state(&mut self, visit: &mut dyn FnMut(StateItem)) -> Result<(), StorageError>;

    /// Passes the log that survived the previous run to `visit`, in order. Called once, after [`Storage::load_state`]
    /// and before any append. `visit` may stage changes. What both return is durable.
    fn replay_log(&mut self, visit: &mut dyn FnMut(&mut dyn Storage, LogItem)) -> Result<(), StorageError>;

    /// Buffers `record` and returns the number of records appended in this run, this one included.
    fn append_record(&mut self, record: &[u8]) -> u64 {
        self.append_record_parts(&[record])
    }

    /// Like [`Storage::append_record`], for the concatenation of `parts`.
    fn append_record_parts(&mut self, parts: &[&[u8]]) -> u64;

    /// Starts making every appended record durable.
    fn start_sync(&mut self);

    /// Returns the number of records appended in this run that are durable.
    fn get_durable_count(&self) -> u64;

    /// Returns the size of the log records, replayed ones included, since the last checkpoint started.
    fn get_log_bytes(&self) -> u64;

    /// Returns the size of all records appended in this run.
    fn get_appended_bytes(&self) -> u64;

    /// Sets the bytes per second that are logged and soon dead. [`Storage::is_congested`] allows some seconds of them more.
    fn set_turnover(&mut self, bytes_per_second: u64);

    /// Stages a record of the state for the next checkpoint. An empty `value` deletes the record.
    fn put_state(&mut self, key: &[u8], value: &[u8]);

    /// Like [`Storage::put_state`], but may leave the copying of a large `value` to another thread.
    fn put_owned_state(&mut self, key: &[u8], value: Bytes) {
        self.put_state(key, &value);
    }

    /// Stages the deletion of the state's records in `keys`, in order with [`Storage::put_state`].
    fn delete_state(&mut self, keys: KeyRange);

    /// Stages a row for the next checkpoint. Reads that start later see it.
    fn put_row(&mut self, key: &[u8], index: u64, value: &[u8]) {
        self.put_row_parts(key, index, value, Bytes::new());
    }

    /// Like [`Storage::put_row`], for the concatenation of `head` and `tail`. The caller's thread does not read `tail`.
    fn put_row_parts(&mut self, key: &[u8], index: u64, head: &[u8], tail: Bytes);

    /// Stages the removal of the rows and holes in `region`, in order with [`Storage::put_row`]. It is for a copy that
    /// is dropped or replaced; single rows are removed by compactions.
    fn discard_rows(&mut self, region: Region);

    /// Must directly precede [`Storage::start_checkpoint`]. After that checkpoint, each segment is rewritten that may have one
    /// of `rows`. Two further checkpoints remove the earlier records from the log's files.
    fn erase_rows(&mut self, rows: ErasedRows);

    /// Stages whether the user has an erasure to start, or checkpoints of one. After a crash during an erasure, the
    /// storage requests that of all its dead rows, because it does not store the keys.
    fn set_erasure_pending(&mut self, is_pending: bool);

    /// Stages a hole: rows of `region` may exist that this storage lacks.
    fn add_hole(&mut self, region: Region);

    /// Stages the removal of `region` from the holes. Its rows must have been put.
    fn fill_hole(&mut self, region: &Region);

    /// Stages those of another replica's `rows` of `covered` that are in holes and that this storage lacks. With
    /// `is_complete`, `covered` has no other row, and is removed from the holes.
    fn supply_rows(&mut self, covered: &Region, rows: Vec<Row>, is_complete: bool);

    /// Returns the holes, which are disjoint. A block that cannot be read adds one, which may span several shards and
    /// rows of other blocks, and which ends if the block can be read again.
    fn get_holes(&self) -> &[Region];

    /// Starts a read that stops after the key whose rows bring the size to `max_bytes` or more.
    fn start_read(&mut self, read: Read, max_bytes: usize) -> ReadId;

    /// Returns the next finished read. Reads finish in the order in which they started.
    fn poll_read(&mut self) -> Option<(ReadId, ReadResult)>;

    /// Returns the reads that have started and not finished.
    fn get_running_reads(&self) -> Range<ReadId>;

    /// Returns the memory that the staged changes take.
    fn get_staged_bytes(&self) -> u64;

    /// Sets the size of the data that the caller holds in memory and has yet to stage.
    fn set_unstaged_bytes(&mut self, byte_count: u64);

    /// Sets by how much the caller's records have grown since the last completed checkpoint, whether or not they are staged.
    fn set_state_growth(&mut self, byte_count: u64);

    /// Sets the size of the writes that the caller cannot refuse later. It counts as used.
    fn set_reserved_bytes(&mut self, byte_count: u64);

    /// Starts an atomic write that applies the staged changes and discards every log record appended so far.
    /// It implies [`Storage::start_sync`], and must not be called while a checkpoint is running.
    fn start_checkpoint(&mut self);

    /// Returns whether the last checkpoint has yet to become durable.
    fn is_checkpoint_running(&self) -> bool;

    /// Returns whether checkpoints lag so far that the caller must accept no more data. That bounds the memory, now
    /// and in a replay. A full storage may lag twice as far, not counting the replayed log, because its checkpoint waits for
    /// the entries that free space.
    fn is_congested(&self) -> bool;

    /// Returns whether a healthy storage lags less than twice as far. That headroom is for a replica that no other can replace.
    fn has_headroom(&self) -> bool;

    /// Returns whether a write is being repeated after an error other than a lack of space. The storage is then full.
    fn are_writes_failing(&self) -> bool;

    /// Returns whether `region` has a lost block while the device fails reads of intact ones. Its rows are then probably
    /// not lost, and a second copy of them would be a hole again.
    fn are_reads_failing(&self, region: &Region) -> bool;

    /// Starts looking for sparse, small or damaged segments and rewriting them, unless that is going on.
    fn start_compaction(&mut self);

    /// Returns the next thing that the storage needs.
    fn poll_maintenance(&mut self) -> Option<MaintenanceRequest>;

    /// Answers [`MaintenanceRequest::ClassifyRows`], with one element per row.
    fn submit_liveness(&mut self, liveness: Vec<Liveness>);

    /// Answers [`MaintenanceRequest::ConfirmCompaction`] with whether the log entries on which the classifications
    /// rested are committed. Returns whether the compaction takes effect, which a [`Storage::discard_rows`] also prevents.
    fn finish_compaction(&mut self, is_committed: bool) -> bool;

    /// Sets the size of the other files that count toward the quota. The capacity is what they leave.
    fn set_external_bytes(&mut self, byte_count: u64);

    /// Returns how much the storage holds, and may hold.
    fn get_space(&self) -> Space;

    /// Returns whether the storage can take more data.
    fn get_health(&self) -> StorageHealth {
        let space = self.get_space();
        if space.used_bytes >= space.capacity_bytes { StorageHealth::Full } else { StorageHealth::Healthy }
    }
}
