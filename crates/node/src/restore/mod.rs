//! Creation of a data directory of a successor cluster from a backup.

#[cfg(test)]
mod golden;

use crate::data_directory::{
    CONTROLLER_STORE, DataDirectory, SEGMENT_STORE, SHARD_STORE, UNFINISHED_RESTORE_FILE, create_file_if_absent,
    create_private_directory, get_parent, replace_file, sync_parent,
};
use crate::secret::{
    format_fingerprint, generate_random_bytes, generate_successor_secret, read_secret, write_new_secret,
};
use crate::{NodeError, belongs_to_cluster, load_tokens};
use listcast_backup::{Part, RestoreOptions, RestoreTarget, SuccessorOptions};
use listcast_holder::{CopyId, FileSegmentStore};
use listcast_storage::{FileStorage, FileStorageOptions, ImportTarget, Storage, StorageError};
use listcast_transport::{ClusterSecret, Identity};
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io, thread};

const STORES: [&str; 3] = [SHARD_STORE, CONTROLLER_STORE, SEGMENT_STORE];

/// A data directory to which [`listcast_backup::Backup::restore`] writes, on the thread that has created this value. No
/// node starts in it before [`Self::finish`].
pub struct RestoredDirectory {
    shards: FileStorage,
    controller: FileStorage,
    /// It holds the lock, so it is dropped last.
    data_directory: DataDirectory,
    /// What the restore needs to know of this directory and its secret.
    pub options: RestoreOptions,
    /// Whether the secret file has been generated.
    pub is_secret_created: bool,
}

/// Returns the files of the store `path`, which may be a volume of its own.
fn list_store_files(path: &Path) -> io::Result<Vec<fs::DirEntry>> {
    let entries = if path.exists() { path.read_dir()?.collect::<io::Result<_>>()? } else { Vec::new() };
    Ok(entries.into_iter().filter(|entry: &fs::DirEntry| entry.file_name() != "lost+found").collect())
}

/// Generates the secret of a restore, which ends with `restore_tag`, and returns whether it has. An existing `secret_file`
/// is refused, because another cluster may have it, unless `marker_file` shows that it is from an unfinished attempt.
fn prepare_secret(secret_file: &Path, marker_file: &Path, restore_tag: &str) -> Result<bool, NodeError> {
    if secret_file.exists() {
        let secret = read_secret(secret_file)?;
        if fs::read_to_string(marker_file).ok() != Some(format_fingerprint(&secret)) {
            return Err(NodeError::SecretExists(secret_file.into()));
        }
        // The other parts may have a copy already.
        if secret.ends_with(restore_tag.as_bytes()) {
            return Ok(false);
        }
        fs::remove_file(secret_file).map_err(NodeError::for_file("delete", secret_file))?;
    }
    let secret = generate_successor_secret()? + restore_tag;
    replace_file(marker_file, &format_fingerprint(secret.as_bytes()))?;
    create_private_directory(get_parent(secret_file))?;
    write_new_secret(secret_file, &secret).map(|()| true)
}

impl RestoredDirectory {
    /// Prepares `path` for `part`. It may hold an `identity.key`, or what an unfinished restore has left, which is deleted.
    /// The first part generates `secret_file`, and the others need a copy of it. `restore_tag` is
    /// [`listcast_backup::Backup::get_restore_tag`].
    pub fn create(path: &Path, secret_file: &Path, part: Part, restore_tag: &str) -> Result<Self, NodeError> {
        let (data_directory, marker_file) = (DataDirectory::lock_path(path)?, path.join(UNFINISHED_RESTORE_FILE));
        let mut old_files = Vec::new();
        for store in STORES.map(|name| path.join(name)) {
            old_files.extend(list_store_files(&store).map_err(NodeError::for_file("list", &store))?);
        }
        if !marker_file.exists() && (belongs_to_cluster(path) || !old_files.is_empty()) {
            return Err(NodeError::RestoreOverData(path.into()));
        }
        let is_secret_created = part.is_first() && prepare_secret(secret_file, &marker_file, restore_tag)?;
        let secret = read_secret(secret_file)?;
        let final_id = ClusterSecret::from_bytes(&secret).get_successor_id();
        let final_id = (final_id.filter(|_| secret.ends_with(restore_tag.as_bytes())))
            .ok_or_else(|| NodeError::SecretOfOtherRestore(secret_file.into()))?;
        create_file_if_absent(&marker_file, "")?;
        for file in old_files.iter().map(fs::DirEntry::path) {
            let result = if file.is_dir() { fs::remove_dir_all(&file) } else { fs::remove_file(&file) };
            result.map_err(NodeError::for_file("delete", &file))?;
        }
        let open_storage = |name| {
            let this_thread = thread::current();
            let options = FileStorageOptions { quota_bytes: None, on_progress: Box::new(move || this_thread.unpark()) };
            FileStorage::open(path.join(name), options).map_err(|error| NodeError::Storage(error.to_string()))
        };
        let (wall_time, generation_id) =
            (UNIX_EPOCH.elapsed().unwrap_or_default(), u64::from_le_bytes(generate_random_bytes()?));
        let peer_id = Identity::from_seed(data_directory.load_identity()?).peer_id();
        let options =
            RestoreOptions { part, peer_id, successor: SuccessorOptions { final_id, wall_time, generation_id } };
        let (shards, controller) = (open_storage(SHARD_STORE)?, open_storage(CONTROLLER_STORE)?);
        Ok(Self { shards, controller, data_directory, options, is_secret_created })
    }

    /// Makes the directory durable, as one of the cluster `cluster_id` that succeeds the final ID `predecessor_id`.
    pub fn finish(self, cluster_id: [u8; 16], predecessor_id: listcast_directory::FinalId) -> Result<(), NodeError> {
        let Self { shards, controller, data_directory, options, .. } = self;
        shards.close().and(controller.close()).map_err(|error| NodeError::Storage(error.to_string()))?;
        // A node without a controller's store insists on seeds.
        let controller_store = data_directory.path.join(CONTROLLER_STORE);
        if !options.part.is_first() {
            for file in list_store_files(&controller_store).map_err(NodeError::for_file("list", &controller_store))? {
                fs::remove_file(file.path()).map_err(NodeError::for_file("delete", &file.path()))?;
            }
            // This fails for a symbolic link or a mount point, which the node then uses.
            drop(fs::remove_dir(controller_store));
        }
        load_tokens(&data_directory.path)?;
        data_directory.write_cluster_id(cluster_id)?;
        data_directory.write_restore_ids(predecessor_id, options.successor.final_id)?;
        let marker_file = data_directory.path.join(UNFINISHED_RESTORE_FILE);
        fs::remove_file(&marker_file)
            .and_then(|()| sync_parent(&marker_file))
            .map_err(NodeError::for_file("delete", &marker_file))
    }
}

impl RestoreTarget for RestoredDirectory {
    fn get_shard_storage(&mut self) -> &mut dyn ImportTarget {
        &mut self.shards
    }

    fn get_controller_storage(&mut self) -> &mut dyn Storage {
        &mut self.controller
    }

    fn write_segment(&mut self, copy: CopyId, file: Vec<u8>) -> Result<(), StorageError> {
        let path = self.data_directory.path.join(SEGMENT_STORE);
        FileSegmentStore::write_copy(&path, copy, file).map_err(|error| StorageError(format!("{path:?}: {error}")))
    }
}
