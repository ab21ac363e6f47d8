//! Opens a storage directory. Only proven damage sets it aside; any other failure is an error that changes nothing.

use super::directory::FileDirectory;
use super::disk::{Disk, get_parent, remove_directory_if_present, sync_directory};
use super::log_format::{LOG_NAMES, VERSION_HEADER_BYTES, decode_version_header};
use super::log_reader::LogReader;
use super::log_writer::LogEnd;
use crate::directory::Directory;
use crate::engine::{Engine, MANIFEST_NAMES, ManifestError, READABLE_VERSIONS};
use crate::segment::FILE_PREFIX;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem, ResourceBusy};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Why a storage cannot be opened. Its data is unchanged.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another release wrote the storage.
    #[error(
        "{path:?} has disk format version {version}, but this release reads only the versions {READABLE_VERSIONS:?}"
    )]
    UnsupportedVersion {
        /// The directory.
        path: PathBuf,
        /// Its version.
        version: u64,
    },
    /// A system call or a conversion failed, for a reason that proves no damage.
    #[error("cannot open {path:?}: {cause}")]
    Io {
        /// The directory.
        path: PathBuf,
        /// The error.
        cause: io::Error,
    },
}

/// A storage whose threads have not started.
pub(super) struct Opened {
    pub(super) engine: Engine<FileDirectory>,
    pub(super) log_reader: LogReader,
    pub(super) log_end: LogEnd,
    /// Whether the directory has yet to be created.
    pub(super) is_new: bool,
}

pub(super) fn open_directory(path: &Path, disk: &Arc<dyn Disk>) -> Result<Opened, OpenError> {
    let create_error = |cause| OpenError::Io { path: path.into(), cause };
    let random_number = RandomState::new().hash_one(());
    let engine = Engine::new(FileDirectory::new(path, disk.clone()), random_number);
    let mut opened =
        Opened { engine, log_reader: LogReader::default(), log_end: LogEnd::new(random_number, 0), is_new: true };
    if get_parent(path).metadata().and_then(|_| path.try_exists()).map_err(create_error)? {
        match load_directory(&mut opened) {
            Ok(()) => opened.is_new = false,
            Err(ManifestError::Io(cause)) => return Err(create_error(cause)),
            Err(ManifestError::UnsupportedVersion(version)) => {
                return Err(OpenError::UnsupportedVersion { path: path.into(), version });
            }
            Err(error @ ManifestError::Lost) => {
                move_aside(&opened.engine.directory, &error.to_string()).map_err(create_error)?
            }
        }
    }
    Ok(opened)
}

/// Returns the format version that a log file names.
pub(super) fn read_version(directory: &FileDirectory) -> io::Result<Option<u64>> {
    let [first, second] = LOG_NAMES.map(|name| directory.read_file(name, 0, VERSION_HEADER_BYTES));
    Ok([first?, second?].iter().filter_map(|header| Some(decode_version_header(header)?[0])).max())
}

fn load_directory(Opened { engine, log_reader, log_end, .. }: &mut Opened) -> Result<(), ManifestError> {
    if let Some(version) = read_version(&engine.directory)?.filter(|version| !READABLE_VERSIONS.contains(version)) {
        return Err(ManifestError::UnsupportedVersion(version));
    }
    // A killed process may have left writes in the page cache, and what is recovered counts as durable.
    for name in LOG_NAMES.into_iter().chain(MANIFEST_NAMES) {
        match File::open(engine.directory.path.join(name)).and_then(|file| engine.directory.disk.sync_file(&file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.map_err(|error| io::Error::new(error.kind(), format!("cannot sync {name}: {error}")))?,
        }
    }
    engine.load_manifest()?;
    let header = engine.get_header();
    (*log_reader, *log_end) = LogReader::open(&engine.directory, header.storage_id, header.first_frame)?;
    if let loss_count @ 1.. = log_reader.count_losses() {
        tracing::error!(directory = ?engine.directory.path, loss_count, "the write-ahead log has lost frames");
        engine.statistics.lost_block_count += loss_count as u64;
    }
    Ok(())
}

/// Returns where a damaged storage in `directory` is kept: beside it, or inside it if it is a mount point.
pub fn get_damaged_paths(directory: &Path) -> [PathBuf; 2] {
    [directory.with_added_extension("damaged"), directory.join("damaged")]
}

fn is_data_file(name: &str) -> bool {
    LOG_NAMES.contains(&name) || MANIFEST_NAMES.contains(&name) || name.starts_with(FILE_PREFIX)
}

pub(super) fn move_aside(files: &FileDirectory, cause: &str) -> io::Result<()> {
    let directory: &Path = &files.path;
    let [mut destination, inner_destination] = get_damaged_paths(directory);
    remove_directory_if_present(&destination)?;
    match files.disk.rename_path(directory, &destination) {
        // An unwritable parent fails the rename before a mount point does.
        Err(error) if matches!(error.kind(), ResourceBusy | PermissionDenied | ReadOnlyFilesystem) => {
            let names = Vec::from_iter(files.list_names()?.into_iter().filter(|name| is_data_file(name)));
            if names.is_empty() {
                return Ok(());
            }
            destination = inner_destination;
            fs::create_dir_all(&destination)?;
            names.iter().try_for_each(|name| fs::rename(directory.join(name), destination.join(name)))?;
            sync_directory(&destination)?;
        }
        result => result?,
    }
    tracing::error!(?directory, ?destination, cause, "the storage is damaged; moving it aside and starting empty");
    sync_directory(get_parent(&destination))
}
