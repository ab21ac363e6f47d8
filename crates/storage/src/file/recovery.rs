//! Verifies a storage directory at the open, and tells a torn tail from damage.

use super::disk::{Disk, get_parent, remove_directory_if_present, sync_directory};
use super::log_format::{
    BLOCK_BYTES, FILE_HEADER_BYTES, FORMAT_VERSION, FRAME_ALIGNMENT, FileHeader, FrameHeader, HeaderError, LogPosition,
    get_file_index, get_frame_bytes, get_log_path,
};
use super::log_writer::LogEnd;
use super::row_store::{Checkpoint, ROW_STORE_FILE, RowStore, StoreError, is_damage};
use bytes::Bytes;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Holds the cause of damage that was found while the storage was open.
pub(super) const DAMAGE_MARKER_FILE: &str = "damaged.txt";

/// Why a storage cannot be opened. Its data is unchanged.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another release wrote the storage.
    #[error("{path:?} has disk format version {version}, but this release reads only version {FORMAT_VERSION}")]
    UnsupportedVersion {
        /// The file that names the version.
        path: PathBuf,
        /// Its version.
        version: u64,
    },
    /// A system call failed for a reason other than the stored bytes, such as a missing permission.
    #[error("cannot open {path:?}: {cause}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The system's error.
        cause: io::Error,
    },
}

enum RecoveryError {
    Damaged(String),
    Open(OpenError),
}

pub(super) struct Recovered {
    pub(super) rows: Option<RowStore>,
    pub(super) checkpoint: Checkpoint,
    /// The payloads of the frames after the checkpoint.
    pub(super) payloads: Vec<Bytes>,
    pub(super) log_end: LogEnd,
}

/// The intact frames of one generation.
struct Generation {
    /// Each frame's offset and payload.
    frames: Vec<(u64, Bytes)>,
    checkpoint_number: u64,
    end_offset: u64,
    partial_block: Vec<u8>,
}

pub(super) fn recover(directory: &Path, disk: &Arc<dyn Disk>) -> Result<Recovered, OpenError> {
    let create_error = |cause| OpenError::Io { path: directory.into(), cause };
    if directory.try_exists().map_err(create_error)? {
        match verify_directory(directory, disk) {
            Ok(recovered) => return Ok(recovered),
            Err(RecoveryError::Open(error)) => return Err(error),
            Err(RecoveryError::Damaged(cause)) => move_aside(directory, &cause).map_err(create_error)?,
        }
    }
    Ok(Recovered { rows: None, checkpoint: Checkpoint::default(), payloads: Vec::new(), log_end: LogEnd::generate() })
}

fn move_aside(directory: &Path, cause: &str) -> io::Result<()> {
    let destination = directory.with_added_extension("damaged");
    tracing::error!(?directory, ?destination, cause, "the storage is damaged; moving it aside and starting empty");
    remove_directory_if_present(&destination)?;
    fs::rename(directory, destination)?;
    sync_directory(get_parent(directory))
}

fn verify_directory(directory: &Path, disk: &Arc<dyn Disk>) -> Result<Recovered, RecoveryError> {
    let headers = match [0, 1].map(|file_index| read_header(&get_log_path(directory, file_index))) {
        [Ok(first), Ok(second)] => [first, second],
        [Err(error @ RecoveryError::Open(_)), _] | [_, Err(error)] | [Err(error), _] => return Err(error),
    };
    if let Ok(cause) = fs::read(directory.join(DAMAGE_MARKER_FILE)) {
        return Err(RecoveryError::Damaged(String::from_utf8_lossy(&cause).into()));
    }
    let is_pair = headers[0].storage_id == headers[1].storage_id
        && headers[0].generation.abs_diff(headers[1].generation) == 1
        && get_file_index(headers[0].generation) == 0;
    ensure(is_pair, "the two log files do not belong together")?;

    // A crash during the first checkpoint may leave any row store or none, so the log decides whether one is needed.
    let (rows, store_damage) = match open_row_store(directory, disk) {
        Ok(rows) => (Some(rows).filter(|rows| rows.initial_metadata.checkpoint.number > 0), None),
        Err(StoreError::Damaged(cause)) => (None, Some(cause)),
        Err(StoreError::Io(cause)) => return Err(classify_error(&directory.join(ROW_STORE_FILE), cause)),
    };
    let is_same_storage = rows.as_ref().is_none_or(|rows| rows.initial_metadata.storage_id == headers[0].storage_id);
    ensure(is_same_storage, "the row store belongs to another log")?;
    let checkpoint = rows.as_ref().map(|rows| rows.initial_metadata.checkpoint).unwrap_or_default();
    let (payloads, log_end) =
        read_log(directory, disk.as_ref(), headers, checkpoint).map_err(|error| match (error, store_damage) {
            (RecoveryError::Damaged(cause), Some(store_cause)) => {
                RecoveryError::Damaged(format!("{cause} ({ROW_STORE_FILE}: {store_cause})"))
            }
            (error, _) => error,
        })?;
    // If there is no space for redb's repairs, the next checkpoint writes them.
    if let Some(Ok(Err(cause))) = rows.as_ref().map(|rows| rows.file.apply_queue()) {
        return Err(RecoveryError::Open(OpenError::Io { path: directory.join(ROW_STORE_FILE), cause }));
    }
    Ok(Recovered { rows, checkpoint, payloads, log_end })
}

fn open_row_store(directory: &Path, disk: &Arc<dyn Disk>) -> Result<RowStore, StoreError> {
    let file = OpenOptions::new().read(true).write(true).open(directory.join(ROW_STORE_FILE))?;
    // A killed process may have left writes in the page cache, and what is recovered counts as durable.
    disk.sync_file(&file)?;
    RowStore::open(file, disk.clone())
}

fn read_header(path: &Path) -> Result<FileHeader, RecoveryError> {
    let mut bytes = [0; FILE_HEADER_BYTES];
    let file_bytes = File::open(path)
        .and_then(|mut file| file.read_exact(&mut bytes).and_then(|()| file.metadata()))
        .map_err(|cause| classify_error(path, cause))?
        .len();
    match FileHeader::decode(&bytes) {
        Ok(header) if file_bytes >= header.allocated_bytes => Ok(header),
        Ok(_) => Err(RecoveryError::Damaged(format!("{path:?} is truncated"))),
        Err(HeaderError::Damaged) => Err(RecoveryError::Damaged(format!("the header of {path:?} is invalid"))),
        Err(HeaderError::UnsupportedVersion(version)) => {
            Err(RecoveryError::Open(OpenError::UnsupportedVersion { path: path.into(), version }))
        }
    }
}

/// Returns the payloads after `checkpoint`, and where they end.
fn read_log(
    directory: &Path,
    disk: &dyn Disk,
    mut headers: [FileHeader; 2],
    checkpoint: Checkpoint,
) -> Result<(Vec<Bytes>, LogEnd), RecoveryError> {
    let LogPosition { generation: first_generation, offset: start_offset } = checkpoint.position;
    let first_index = get_file_index(first_generation);
    let (first_header, other_header) = (headers[first_index], headers[1 - first_index]);
    ensure(first_header.generation == first_generation, "the log does not contain the checkpoint's generation")?;

    let mut log = read_generation(directory, disk, &first_header)?;
    let is_boundary = start_offset == log.end_offset || log.frames.iter().any(|(offset, _)| *offset == start_offset);
    ensure(is_boundary, "the log does not contain the checkpoint's position")?;
    log.frames.retain(|(offset, _)| *offset >= start_offset);
    if other_header.generation > first_generation {
        ensure(other_header.previous_end_offset == log.end_offset, "the older log file has lost its last frame")?;
        let next = read_generation(directory, disk, &other_header)?;
        log.frames.extend(next.frames);
        log = Generation {
            frames: log.frames,
            checkpoint_number: log.checkpoint_number.max(next.checkpoint_number),
            ..next
        };
    }
    ensure(log.checkpoint_number <= checkpoint.number, "the row store is older than the log")?;

    let position = LogPosition { generation: first_generation.max(other_header.generation), offset: log.end_offset };
    // A crash may have kept the frame that made the file grow and lost the header that was written with it.
    let header = &mut headers[get_file_index(position.generation)];
    header.allocated_bytes = header.allocated_bytes.max(position.offset.next_multiple_of(BLOCK_BYTES as u64));
    let payloads = log.frames.into_iter().map(|(_, payload)| payload).collect();
    Ok((payloads, LogEnd { headers, position, partial_block: log.partial_block }))
}

fn read_generation(directory: &Path, disk: &dyn Disk, header: &FileHeader) -> Result<Generation, RecoveryError> {
    let path = get_log_path(directory, get_file_index(header.generation));
    let file = File::open(&path).and_then(|file| disk.sync_file(&file)).and_then(|()| fs::read(&path));
    let file = Bytes::from(file.map_err(|cause| classify_error(&path, cause))?);
    let (mut frames, mut checkpoint_number, mut offset) = (Vec::new(), 0, BLOCK_BYTES);
    while let Some(frame) = FrameHeader::decode(&file, header.salt, offset) {
        checkpoint_number = frame.checkpoint_number;
        let Some(payload) = frame.get_payload(&file, offset) else { break };
        frames.push((offset as u64, file.slice_ref(payload)));
        offset += get_frame_bytes(payload);
    }
    // A frame is written only after the previous one is durable, so only the last one can be torn.
    let mut later_offsets = (offset..file.len()).step_by(FRAME_ALIGNMENT).skip(1);
    let has_later_frame = later_offsets.any(|offset| FrameHeader::decode(&file, header.salt, offset).is_some());
    match file.get(offset - offset % BLOCK_BYTES..offset) {
        Some(partial_block) if !has_later_frame => {
            Ok(Generation { frames, checkpoint_number, end_offset: offset as u64, partial_block: partial_block.into() })
        }
        _ => Err(RecoveryError::Damaged(format!("the frame at offset {offset} of {path:?} is invalid"))),
    }
}

fn ensure(condition: bool, cause: &str) -> Result<(), RecoveryError> {
    if condition { Ok(()) } else { Err(RecoveryError::Damaged(cause.into())) }
}

/// An unreadable sector is damage too. While the storage is open it only causes a restart, which reads it again.
fn classify_error(path: &Path, cause: io::Error) -> RecoveryError {
    if is_damage(&cause) || cause.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) {
        return RecoveryError::Damaged(format!("cannot read {path:?}: {cause}"));
    }
    RecoveryError::Open(OpenError::Io { path: path.into(), cause })
}
