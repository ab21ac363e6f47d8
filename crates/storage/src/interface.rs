//! The storage contract that the state machines are written against.

use bytes::Bytes;

/// A key and its value.
pub type Row = (Bytes, Bytes);

/// Stored data could not be read, or failed its checksum.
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

/// A write-ahead log and a key-value store. No method waits for a write: the driver wakes the state machine when
/// [`Storage::get_durable_count`] or [`Storage::is_checkpoint_running`] changes.
///
/// After a crash, the rows are those of the last completed checkpoint, and the log is a prefix of the records appended
/// since that checkpoint started that includes every durable one.
pub trait Storage: Send {
    /// Passes each log record that survived the previous run to `visit`, in order. Called once, before any write.
    /// Those records and the rows are durable, even if the previous run had not synced them.
    fn replay_log(&mut self, visit: &mut dyn FnMut(&dyn Storage, &[u8])) -> Result<(), StorageError>;

    /// Buffers `record` and returns the number of records appended in this run, this one included.
    fn append_record(&mut self, record: &[u8]) -> u64;

    /// Starts making every appended record durable.
    fn start_sync(&mut self);

    /// Returns the number of records appended in this run that are durable.
    fn get_durable_count(&self) -> u64;

    /// Returns the size of the log records, replayed ones included, since the last checkpoint started.
    fn get_log_bytes(&self) -> u64;

    /// Stages a row for the next checkpoint. Reads see it at once.
    fn put_row(&mut self, key: &[u8], value: Bytes);

    /// Stages the deletion of the keys in `first_key..=last_key`, in order with [`Storage::put_row`]. Reads may see
    /// the deleted rows until the checkpoint completes.
    fn delete_rows(&mut self, first_key: &[u8], last_key: &[u8]);

    /// Returns the size of the staged changes.
    fn get_staged_bytes(&self) -> u64;

    /// Returns the rows in `first_key..=last_key` in key order, and stops after the row whose key and value bring the
    /// total to `max_bytes` or more.
    fn scan_rows(&self, first_key: &[u8], last_key: &[u8], max_bytes: usize) -> Result<Vec<Row>, StorageError>;

    /// Starts an atomic write that applies the staged changes and discards every log record appended so far.
    /// It implies [`Storage::start_sync`], and must not be called while a checkpoint is running.
    fn start_checkpoint(&mut self);

    /// Sets whether anything waits for the checkpoints that start from now on. Others yield the CPU to the event loops.
    fn set_checkpoint_urgency(&mut self, _is_urgent: bool) {}

    /// Returns whether the last checkpoint has yet to become durable.
    fn is_checkpoint_running(&self) -> bool;

    /// Sets the size of the data that the caller holds in memory and has yet to stage. It counts toward a quota.
    fn set_unstaged_bytes(&mut self, _byte_count: u64) {}

    /// Returns whether the storage can take more data.
    fn get_health(&self) -> StorageHealth;
}
