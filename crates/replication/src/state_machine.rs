//! What the replicated log needs from the state that it replicates.

use crate::SkipCause;
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_storage::{Storage, StorageError};

/// The deterministic state of one shard. It has three parts:
///
/// - a small *header*, which every checkpoint and snapshot includes;
/// - *records*, which are in memory. A key starts with a big-endian hash of the shard and a byte in `1..0xff`;
/// - *rows*, which are only in the [`Storage`]. A row has the index of the entry that established it.
///
/// No method reads the storage or the directory.
pub trait StateMachine: Sized {
    /// Creates the state before the first entry.
    fn new(shard: ShardId) -> Self;

    /// Applies the encoded entry at `index`. An entry from before a split may concern the other half.
    fn apply_encoded_entry(&mut self, storage: &mut dyn Storage, index: u64, entry: &Bytes)
    -> Result<(), StorageError>;

    /// Applies `entries`, each with its index, and passes those that are malformed to `report_error`.
    fn apply_encoded_entries(
        &mut self,
        storage: &mut dyn Storage,
        entries: impl Iterator<Item = (u64, Bytes)>,
        mut report_error: impl FnMut(u64, StorageError),
    ) {
        for (index, entry) in entries {
            self.apply_encoded_entry(storage, index, &entry).unwrap_or_else(|error| report_error(index, error));
        }
    }

    /// Applies the entry by which the log skips to `index`. The entries of any lost history had lower indexes.
    fn apply_skip(&mut self, storage: &mut dyn Storage, index: u64, cause: SkipCause);

    /// Reports that the entries up to `index` are committed. Until then, a row that they have made dead is still put by
    /// [`Self::pop_dirty_record`], so a replica whose last entries never commit has all rows of the earlier ones.
    fn handle_commit(&mut self, index: u64);

    /// Turns this state into that of `children[0]`, and returns that of `children[1]`.
    fn split_off(&mut self, children: [ShardId; 2]) -> Self;

    /// Encodes the header.
    fn encode_header(&self) -> Bytes;

    /// Replaces the header. It is called once, after all calls of [`Self::restore_record`].
    fn restore_header(&mut self, header: &[u8]) -> Result<(), StorageError>;

    /// Returns a page of the keys of all records, and the cursor of the next page, if any. The first has the cursor 0. The
    /// pages have each record that exists from the first to the last.
    fn list_record_keys(&self, cursor: u64) -> (Vec<Bytes>, Option<u64>);

    /// Encodes the record `key`. The result is empty if there is none.
    fn encode_record(&self, key: &[u8]) -> Bytes;

    /// Inserts or replaces the record `key`, or removes it if `value` is empty. The record is not dirty afterwards.
    fn restore_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError>;

    /// Returns the number of records that were changed or removed since [`Self::pop_dirty_record`] returned them.
    fn get_dirty_count(&self) -> usize;

    /// Takes one dirty record, puts the rows that it still holds in memory, and returns its key.
    fn pop_dirty_record(&mut self, storage: &mut dyn Storage) -> Option<Bytes>;

    /// Makes every record dirty.
    fn mark_all_dirty(&mut self);

    /// Returns the size of the rows that [`Self::pop_dirty_record`] has yet to put. It takes constant time.
    fn get_unstaged_bytes(&self) -> u64;

    /// Returns whether many of those rows may be dead. They take space until a checkpoint and a compaction.
    fn has_dead_unstaged_rows(&self) -> bool {
        false
    }

    /// Estimates the size of the records, the live rows and the reserved space.
    fn estimate_stored_bytes(&self) -> u64;

    /// Estimates the size of the records. It takes constant time.
    fn estimate_record_bytes(&self) -> u64 {
        0
    }

    /// Returns the space for the later entries that this state has promised. It takes constant time.
    fn get_reserved_bytes(&self) -> u64 {
        0
    }

    /// Returns whether the row can still be needed. A dead row stays dead.
    fn is_row_live(&self, key: &[u8], index: u64) -> bool;

    /// Returns the keys of dead rows that must leave the disk at once, and that no earlier call has returned.
    fn take_erased_keys(&mut self) -> Vec<Bytes> {
        Vec::new()
    }

    /// Returns whether rows of `old` may have to leave the disk although [`Self::take_erased_keys`] omits them. `old` is the
    /// state that this one replaces, or `None` if that is damaged.
    fn may_omit_erased_keys(&self, _old: Option<&Self>) -> bool {
        false
    }

    /// Returns whether a row from another replica may have to leave the disk although [`Self::take_erased_keys`] omits it.
    fn may_omit_erased_row(&self, _key: &[u8]) -> bool {
        false
    }
}
