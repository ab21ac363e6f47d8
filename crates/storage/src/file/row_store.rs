//! The rows of the last checkpoint, in a log-structured merge tree. A checkpoint adds one sorted table.

use super::changes::{Changes, KeyRange, RowVisitor};
use super::log_format::LogPosition;
use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, Guard, SeqNo, SequenceNumberCounter};
use std::io;
use std::ops::{Bound, ControlFlow};
use std::path::Path;
use std::sync::Arc;

pub(super) const ROW_STORE_FILE: &str = "rows.lsm";
const CACHE_BYTES: u64 = 512 << 10;
/// No state machine uses this key.
const METADATA_KEY: &[u8] = &[0xff; 32];

/// Why the row store cannot be used.
#[derive(Debug, thiserror::Error)]
pub(super) enum StoreError {
    #[error("{ROW_STORE_FILE} is damaged: {0}")]
    Damaged(String),
    #[error("cannot access {ROW_STORE_FILE}: {0}")]
    Io(io::Error),
}

impl From<lsm_tree::Error> for StoreError {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) if !is_damage(&error) => Self::Io(error),
            error => Self::Damaged(error.to_string()),
        }
    }
}

/// Returns whether `error` concerns the stored bytes, and not the process, such as its permissions or limits.
pub(super) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData)
}

/// Identifies a checkpoint.
#[derive(Clone, Copy, Default)]
pub(super) struct Checkpoint {
    /// Counts the checkpoints of the storage. It is 0 before the first.
    pub(super) number: u64,
    /// Where replay starts.
    pub(super) position: LogPosition,
}

/// What the row store holds besides the rows.
#[derive(Clone, Copy, Default)]
pub(super) struct Metadata {
    pub(super) storage_id: u64,
    pub(super) checkpoint: Checkpoint,
    /// The total size of the keys and values.
    pub(super) row_bytes: u64,
}

pub(super) struct RowStore {
    tree: AnyTree,
    sequence_counter: SequenceNumberCounter,
    /// The metadata at the time of the open.
    pub(super) initial_metadata: Metadata,
}

impl RowStore {
    /// Opens the tree in the storage's `directory`, or creates it.
    pub(super) fn open(directory: &Path) -> Result<Self, StoreError> {
        let sequence_counter = SequenceNumberCounter::default();
        let tree = Config::new(directory.join(ROW_STORE_FILE), sequence_counter.clone(), Default::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .open()?;
        sequence_counter.set(tree.get_highest_seqno().unwrap_or(0) + 1);
        let initial_metadata = read_metadata(&tree)?;
        Ok(Self { tree, sequence_counter, initial_metadata })
    }

    pub(super) fn get_allocated_bytes(&self) -> u64 {
        self.tree.disk_space()
    }

    pub(super) fn scan_rows(&self, range: KeyRange, visit: &mut RowVisitor) -> Result<ControlFlow<()>, StoreError> {
        // Only a point read uses the Bloom filters.
        if let (Bound::Included(key), true) = (range.0, range.0 == range.1) {
            let Some(value) = self.tree.get(key, SeqNo::MAX)? else { return Ok(ControlFlow::Continue(())) };
            return Ok(visit(Bytes::copy_from_slice(key), Bytes::copy_from_slice(&value)));
        }
        for guard in self.tree.range::<&[u8], _>(range, SeqNo::MAX, None) {
            let (key, value) = guard.into_inner()?;
            if &*key != METADATA_KEY && visit(Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Commits `changes` and `metadata` durably. Returns the size of the tables, obsolete rows included.
    pub(super) fn commit_changes(&self, changes: &Changes, metadata: Metadata) -> Result<u64, StoreError> {
        let Metadata { storage_id, checkpoint: Checkpoint { number, position }, .. } = metadata;
        let sequence = self.sequence_counter.next();
        // The tree has no range tombstones.
        for (first_key, last_key) in &changes.deletions {
            for guard in self.tree.range(&first_key[..]..=&last_key[..], SeqNo::MAX, None) {
                let key = guard.key()?;
                if !changes.puts.contains_key(&key[..]) {
                    self.tree.remove(key, sequence);
                }
            }
        }
        for (key, value) in &changes.puts {
            self.tree.insert(&key[..], &value[..], sequence);
        }
        let fields = [storage_id, number, position.generation, position.offset].map(u64::to_le_bytes);
        self.tree.insert(METADATA_KEY, fields.as_flattened(), sequence);
        self.tree.flush_active_memtable(sequence)?;
        self.tree.compact(Arc::new(Leveled::default()), self.sequence_counter.get())?;
        Ok(self.tree.disk_space())
    }
}

fn read_metadata(tree: &AnyTree) -> Result<Metadata, StoreError> {
    let Some(value) = tree.get(METADATA_KEY, SeqNo::MAX)? else { return Ok(Metadata::default()) };
    let fields = <[[u8; 8]; 4]>::try_from(value.as_chunks().0);
    let fields = fields.map_err(|_| StoreError::Damaged("the metadata row is malformed".into()))?;
    let [storage_id, number, generation, offset] = fields.map(u64::from_le_bytes);
    let checkpoint = Checkpoint { number, position: LogPosition { generation, offset } };
    Ok(Metadata { storage_id, checkpoint, row_bytes: tree.disk_space() })
}
