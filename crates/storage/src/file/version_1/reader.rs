//! Reads and verifies a storage of format version 1: a redb database, and a log of generations in two files.

use super::super::directory::FileDirectory;
use super::super::log_format::{BLOCK_BYTES, FRAME_ALIGNMENT, LOG_NAMES, decode_version_header, iter_records};
use crate::directory::Directory;
use crate::{RowVisitor, StorageError, Version1Storage};
use bytes::{Buf, Bytes};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use std::cell::Cell;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
/// The storage ID, the checkpoint's number, the generation and offset at which replay starts, and the rows' size.
const METADATA: TableDefinition<(), [u64; 5]> = TableDefinition::new("metadata");
const FRAME_HEADER_BYTES: usize = 32;

#[derive(Debug, thiserror::Error)]
pub(super) enum ReadError {
    #[error("{0}")]
    Damaged(String),
    #[error("{0}")]
    Io(io::Error),
}

impl<E: Into<redb::Error>> From<E> for ReadError {
    fn from(error: E) -> Self {
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        match error.into() {
            redb::Error::Io(error) if !matches!(error.kind(), NotFound | UnexpectedEof | InvalidData) => {
                Self::Io(error)
            }
            error => Self::Damaged(format!("rows.redb: {error}")),
        }
    }
}

fn ensure(condition: bool, cause: &str) -> Result<(), ReadError> {
    if condition { Ok(()) } else { Err(ReadError::Damaged(cause.into())) }
}

thread_local! {
    static IS_PANIC_CAUGHT: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic of the calling code would only mean that a storage of version 1 is damaged.
pub fn is_panic_caught() -> bool {
    IS_PANIC_CAUGHT.get()
}

/// redb may panic on a damaged page.
fn catch_panic<T>(function: impl FnOnce() -> Result<T, ReadError>) -> Result<T, ReadError> {
    let was_caught = IS_PANIC_CAUGHT.replace(true);
    let result = catch_unwind(AssertUnwindSafe(function));
    IS_PANIC_CAUGHT.set(was_caught);
    result.unwrap_or_else(|_| Err(ReadError::Damaged("redb panicked".into())))
}

struct LogFile {
    bytes: Bytes,
    storage_id: u64,
    generation: u64,
    salt: u64,
    previous_end_offset: u64,
}

impl LogFile {
    fn read(directory: &FileDirectory, name: &str) -> Result<Self, ReadError> {
        let bytes = Bytes::from(directory.read_file(name, 0, usize::MAX).map_err(ReadError::Io)?);
        let [_, storage_id, generation, salt, allocated_bytes, previous_end_offset] = decode_version_header(&bytes)
            .ok_or_else(|| ReadError::Damaged(format!("the header of {name} is invalid")))?;
        ensure(bytes.len() as u64 >= allocated_bytes, "a log file is truncated")?;
        Ok(Self { bytes, storage_id, generation, salt, previous_end_offset })
    }

    /// Returns the payload's length, the newest durable checkpoint's number, and the payload's checksum.
    fn decode_frame_header(&self, offset: usize) -> Option<[u64; 3]> {
        let (mut body, checksum) = self.bytes.get(offset..)?.get(..FRAME_HEADER_BYTES)?.split_last_chunk()?;
        let is_intact = u64::from_le_bytes(*checksum) == xxh3_64_with_seed(body, self.salt ^ offset as u64);
        is_intact.then(|| std::array::from_fn(|_| body.get_u64_le()))
    }

    /// Appends the records from `offset` on to `records`, and returns the offset at which they end.
    fn read_records(
        &self,
        mut offset: usize,
        checkpoint_number: u64,
        records: &mut Vec<Bytes>,
    ) -> Result<u64, ReadError> {
        while let Some([payload_bytes, frame_checkpoint, checksum]) = self.decode_frame_header(offset) {
            ensure(frame_checkpoint <= checkpoint_number, "the row store is older than the log")?;
            let payload = self.bytes[offset + FRAME_HEADER_BYTES..].get(..payload_bytes as usize);
            let Some(payload) = payload.filter(|payload| xxh3_64(payload) == checksum) else { break };
            records.extend(iter_records(payload).map(|record| self.bytes.slice_ref(record)));
            offset += (FRAME_HEADER_BYTES + payload.len()).next_multiple_of(FRAME_ALIGNMENT);
        }
        // A frame was written only after the previous one was durable, so only the last one can be torn.
        let mut later_offsets = (offset..self.bytes.len()).step_by(FRAME_ALIGNMENT).skip(1);
        ensure(later_offsets.all(|offset| self.decode_frame_header(offset).is_none()), "a log frame is invalid")?;
        Ok(offset as u64)
    }
}

pub(super) struct Reader {
    database: Option<Database>,
    records: Vec<Bytes>,
}

impl Reader {
    pub(super) fn open(directory: &FileDirectory) -> Result<Self, ReadError> {
        let [first, second] = LOG_NAMES.map(|name| LogFile::read(directory, name));
        let files = [first?, second?];
        let initial_metadata = [files[0].storage_id, 0, 1, BLOCK_BYTES as u64, 0];
        match catch_panic(|| open_database(directory)) {
            Ok((database, metadata)) => Ok(Self { database: Some(database), records: read_log(&files, metadata)? }),
            // A crash during the first checkpoint may leave any database or none, so the log decides whether one is
            // needed. redb's errors do not tell damage from an unknown format, so they prove nothing.
            Err(ReadError::Damaged(cause)) => match read_log(&files, initial_metadata) {
                Ok(records) => Ok(Self { database: None, records }),
                Err(error) => Err(ReadError::Io(io::Error::other(format!("{error} ({cause})")))),
            },
            Err(error) => Err(error),
        }
    }
}

fn open_database(directory: &FileDirectory) -> Result<(Database, [u64; 5]), ReadError> {
    let path = directory.path.join("rows.redb");
    let database = Database::builder().set_cache_size(4 << 20).set_check_integrity_on_open(true).open(path)?;
    let metadata = database.begin_read()?.open_table(METADATA)?.get(())?.map(|fields| fields.value());
    Ok((database, metadata.ok_or_else(|| ReadError::Damaged("the metadata row is missing".into()))?))
}

fn read_log(files: &[LogFile; 2], metadata: [u64; 5]) -> Result<Vec<Bytes>, ReadError> {
    let [storage_id, checkpoint_number, generation, offset, _] = metadata;
    let (file, other_file) = (&files[(generation % 2) as usize], &files[1 - (generation % 2) as usize]);
    let is_matching = files.iter().all(|file| file.storage_id == storage_id)
        && file.generation == generation
        && other_file.generation.abs_diff(generation) == 1;
    ensure(is_matching, "the log files do not belong to the checkpoint")?;
    let mut records = Vec::new();
    let end_offset = file.read_records(offset as usize, checkpoint_number, &mut records)?;
    if other_file.generation > generation {
        ensure(other_file.previous_end_offset == end_offset, "the older log file has lost its last frame")?;
        other_file.read_records(BLOCK_BYTES, checkpoint_number, &mut records)?;
    }
    Ok(records)
}

impl Version1Storage for Reader {
    fn visit_rows(&self, first_key: &[u8], last_key: &[u8], visit: &mut RowVisitor) -> Result<(), StorageError> {
        let Some(database) = &self.database else { return Ok(()) };
        let result = catch_panic(|| {
            for entry in database.begin_read()?.open_table(ROWS)?.range(first_key..=last_key)? {
                let (key, stored) = entry?;
                let (value, checksum) = stored.value().split_last_chunk().unwrap_or((&[], &[0; 8]));
                let is_intact = *checksum == xxh3_64_with_seed(value, xxh3_64(key.value())).to_le_bytes();
                ensure(is_intact, "a row does not match its checksum")?;
                visit(key.value(), value).map_err(|error| ReadError::Damaged(error.0))?;
            }
            Ok(())
        });
        result.map_err(|error| StorageError(error.to_string()))
    }

    fn get_records(&self) -> &[Bytes] {
        &self.records
    }
}
