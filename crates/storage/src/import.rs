//! What the conversion of a storage of format version 1 reads and writes.

use crate::{Storage, StorageError};

/// Takes a key and its value.
pub type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> Result<(), StorageError> + 'a;

/// A verified storage of format version 1: the rows of its last checkpoint, and the log after it.
pub trait Version1Storage {
    /// Passes the rows in `first_key..=last_key` to `visit`, in key order.
    fn visit_rows(&self, first_key: &[u8], last_key: &[u8], visit: &mut RowVisitor) -> Result<(), StorageError>;

    /// Returns the log's records.
    fn get_records(&self) -> &[bytes::Bytes];
}

/// The new storage. It replaces the old one only once the conversion has succeeded.
pub trait ImportTarget {
    /// Returns the storage, after a checkpoint if much is staged. Such a checkpoint discards the appended records.
    fn get_storage(&mut self) -> Result<&mut dyn Storage, StorageError>;

    /// Waits for a checkpoint. Staged changes that none follows are lost.
    fn run_checkpoint(&mut self) -> Result<(), StorageError>;
}

/// Writes the contents of an old storage to a new one.
pub type Conversion = fn(&dyn Version1Storage, &mut dyn ImportTarget) -> Result<(), StorageError>;

/// The [`Conversion`] that turns the rows into the state's records, and keeps the log.
pub fn copy_unchanged(source: &dyn Version1Storage, target: &mut dyn ImportTarget) -> Result<(), StorageError> {
    source.visit_rows(&[], &[0xff; 8], &mut |key, value| {
        target.get_storage().map(|storage| storage.put_state(key, value))
    })?;
    target.run_checkpoint()?;
    let storage = target.get_storage()?;
    source.get_records().iter().for_each(|record| _ = storage.append_record(record));
    Ok(())
}
