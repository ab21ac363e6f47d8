//! Replaces a storage of format version 1 by its conversion. A crash at any point leaves one of the two whole.

mod reader;

pub use reader::is_panic_caught;

use super::directory::FileDirectory;
use super::disk::{SystemDisk, follow_links, get_parent, remove_directory_if_present, sync_directory};
use super::open::{move_aside, read_version};
use super::shared::RETRY_INTERVAL;
use super::{FileStorage, FileStorageOptions, OpenError};
use crate::{Conversion, ImportTarget, Storage, StorageError};
use reader::{ReadError, Reader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{fs, io, thread};

const CHECKPOINT_BYTES: u64 = 32 << 20;

/// Converts the storage in `directory` if it has format version 1. That needs as much free space as its rows take.
pub fn import_version_1(directory: &Path, convert: Conversion) -> Result<(), OpenError> {
    import_directory(&follow_links(directory), convert).map_err(|cause| OpenError::Io { path: directory.into(), cause })
}

fn import_directory(directory: &Path, convert: Conversion) -> io::Result<()> {
    let [converted, replaced] = ["converted", "replaced"].map(|extension| directory.with_added_extension(extension));
    let files = FileDirectory::new(directory, Arc::new(SystemDisk));
    if read_version(&files)? == Some(1) {
        if directory.metadata()?.dev() != get_parent(directory).metadata()?.dev() {
            return Err(io::Error::other(
                "a mount point cannot be replaced by its conversion from disk format version 1; move its files into a \
                 subdirectory, mount the disk elsewhere, and link to that subdirectory",
            ));
        }
        tracing::info!(?directory, "converting a storage of disk format version 1");
        remove_directory_if_present(&converted)?;
        remove_directory_if_present(&replaced)?;
        let source = match Reader::open(&files) {
            Ok(source) => source,
            Err(ReadError::Damaged(cause)) => return move_aside(&files, &cause),
            Err(ReadError::Io(error)) => return Err(error),
        };
        if let Err(error) = write_conversion(source, &converted, convert) {
            return remove_directory_if_present(&converted).and(Err(error));
        }
        fs::rename(directory, &replaced)?;
        sync_directory(get_parent(directory))?;
    }
    if replaced.try_exists()? {
        if !directory.try_exists()? {
            fs::rename(converted, directory)?;
        }
        sync_directory(get_parent(directory))?;
        fs::remove_dir_all(replaced)?;
    }
    Ok(())
}

fn write_conversion(source: Reader, directory: &Path, convert: Conversion) -> io::Result<()> {
    let this_thread = thread::current();
    let options = FileStorageOptions { quota_bytes: None, on_progress: Box::new(move || this_thread.unpark()) };
    let mut target = FileStorage::open(directory, options).map_err(io::Error::other)?;
    let result = convert(&source, &mut target).and_then(|()| target.close());
    result.map_err(|StorageError(cause)| io::Error::other(format!("cannot convert disk format version 1: {cause}")))
}

impl ImportTarget for FileStorage {
    fn get_storage(&mut self) -> Result<&mut dyn Storage, StorageError> {
        if self.get_staged_bytes() >= CHECKPOINT_BYTES {
            self.run_checkpoint()?;
        }
        Ok(self)
    }

    fn run_checkpoint(&mut self) -> Result<(), StorageError> {
        self.start_checkpoint();
        while self.is_checkpoint_running() {
            let is_retrying = self.backend.shared.retrying_thread_count.load(Ordering::Relaxed) > 0;
            if let Some(cause) = self.create_monitor().get_failure().or(is_retrying.then_some("a write failed")) {
                return Err(StorageError(cause.into()));
            }
            thread::park_timeout(RETRY_INTERVAL);
        }
        Ok(())
    }
}
