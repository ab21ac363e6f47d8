//! The rows of the last checkpoint, in a redb database.

use super::changes::{Changes, KeyRange, RowVisitor};
use super::deferred_file::{Backend, DeferredFile};
use super::disk::Disk;
use super::log_format::LogPosition;
use bytes::Bytes;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use std::fs::File;
use std::io;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) const ROW_STORE_FILE: &str = "rows.redb";
const CACHE_BYTES: usize = 512 << 10;
const CHECKSUM_BYTES: usize = 8;
const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
const METADATA: TableDefinition<(), [u64; 5]> = TableDefinition::new("metadata");

/// Why the row store cannot be used.
#[derive(Debug, thiserror::Error)]
pub(super) enum StoreError {
    #[error("{ROW_STORE_FILE} is damaged: {0}")]
    Damaged(String),
    #[error("cannot access {ROW_STORE_FILE}: {0}")]
    Io(io::Error),
}

impl<E: Into<redb::Error>> From<E> for StoreError {
    fn from(error: E) -> Self {
        match error.into() {
            redb::Error::Io(error) if is_damage(&error) => Self::Damaged(error.to_string()),
            redb::Error::Io(error) => Self::Io(error),
            error @ redb::Error::PreviousIo => Self::Io(io::Error::other(error.to_string())),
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
    /// `None` only during `drop`.
    database: Option<Database>,
    pub(super) file: Arc<DeferredFile>,
    /// The metadata at the time of the open.
    pub(super) initial_metadata: Metadata,
}

impl RowStore {
    /// Opens and verifies the database in `file`, or creates one if `file` is empty. Nothing is written until
    /// [`DeferredFile::apply_queue`] is called.
    pub(super) fn open(file: File, disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let file = Arc::new(DeferredFile::new(file, disk)?);
        catch_panic(|| {
            let database = Database::builder()
                .set_cache_size(CACHE_BYTES)
                .set_check_integrity_on_open(true)
                .create_with_backend(Backend(file.clone()))?;
            let initial_metadata = read_metadata(&database)?;
            Ok(Self { database: Some(database), file, initial_metadata })
        })
    }

    fn get_database(&self) -> &Database {
        self.database.as_ref().expect("the database is present until the store is dropped")
    }

    pub(super) fn get_allocated_bytes(&self) -> u64 {
        self.file.get_allocated_bytes()
    }

    pub(super) fn scan_rows(&self, range: KeyRange, visit: &mut RowVisitor) -> Result<ControlFlow<()>, StoreError> {
        catch_panic(|| {
            let table = match self.get_database().begin_read()?.open_table(ROWS) {
                Err(redb::TableError::TableDoesNotExist(_)) if self.initial_metadata.checkpoint.number == 0 => {
                    return Ok(ControlFlow::Continue(()));
                }
                result => result?,
            };
            for entry in table.range(range)? {
                let (key, stored) = entry?;
                let value = verify_value(key.value(), stored.value())?;
                if visit(Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value)).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    /// Commits `changes` and `metadata`, whose `row_bytes` is the size before the changes. Returns the size after them.
    /// The commit is durable once [`DeferredFile::apply_queue`] has succeeded.
    pub(super) fn commit_changes(&self, changes: &Changes, metadata: Metadata) -> Result<u64, StoreError> {
        let Metadata { storage_id, checkpoint: Checkpoint { number, position }, mut row_bytes } = metadata;
        let get_row_bytes =
            |key: &[u8], stored: &[u8]| (key.len() + stored.len().saturating_sub(CHECKSUM_BYTES)) as u64;
        catch_panic(|| {
            let transaction = self.get_database().begin_write()?;
            let mut table = transaction.open_table(ROWS)?;
            for (first_key, last_key) in &changes.deletions {
                self.file.limit_unsynced_bytes().map_err(StoreError::Io)?;
                table.retain_in(&first_key[..]..=&last_key[..], |key, stored| {
                    row_bytes = row_bytes.saturating_sub(get_row_bytes(key, stored));
                    false
                })?;
            }
            let mut stored = Vec::new();
            for (key, value) in &changes.puts {
                self.file.limit_unsynced_bytes().map_err(StoreError::Io)?;
                stored.clear();
                stored.extend_from_slice(value);
                stored.extend_from_slice(&compute_checksum(key, value));
                row_bytes += get_row_bytes(key, &stored);
                if let Some(previous) = table.insert(&key[..], &stored[..])? {
                    row_bytes = row_bytes.saturating_sub(get_row_bytes(key, previous.value()));
                }
            }
            drop(table);
            let fields = [storage_id, number, position.generation, position.offset, row_bytes];
            transaction.open_table(METADATA)?.insert((), fields)?;
            transaction.commit()?;
            Ok(row_bytes)
        })
    }
}

impl Drop for RowStore {
    fn drop(&mut self) {
        // Closing reads and writes the file. If it fails, the next open repairs the file or finds the damage.
        drop(catch_unwind(AssertUnwindSafe(|| drop(self.database.take()))));
    }
}

fn read_metadata(database: &Database) -> Result<Metadata, StoreError> {
    let table = match database.begin_read()?.open_table(METADATA) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok(Metadata::default()),
        result => result?,
    };
    let fields = table.get(())?.ok_or_else(|| StoreError::Damaged("the metadata row is missing".into()))?;
    let [storage_id, number, generation, offset, row_bytes] = fields.value();
    Ok(Metadata {
        storage_id,
        checkpoint: Checkpoint { number, position: LogPosition { generation, offset } },
        row_bytes,
    })
}

fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(value, xxh3_64(key)).to_le_bytes()
}

/// redb verifies its own checksums only at the open.
fn verify_value<'a>(key: &[u8], stored: &'a [u8]) -> Result<&'a [u8], StoreError> {
    match stored.split_last_chunk() {
        Some((value, checksum)) if *checksum == compute_checksum(key, value) => Ok(value),
        _ => Err(StoreError::Damaged("a row does not match its checksum".into())),
    }
}

/// redb may panic on a page that was damaged after the open.
fn catch_panic<T>(function: impl FnOnce() -> Result<T, StoreError>) -> Result<T, StoreError> {
    catch_unwind(AssertUnwindSafe(function)).unwrap_or_else(|_| Err(StoreError::Damaged("redb panicked".into())))
}
