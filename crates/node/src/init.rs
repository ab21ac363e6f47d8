//! Creation of a cluster.

use crate::data_directory::{
    CLUSTER_ID_FILE, CONTROLLER_STORE, DataDirectory, create_file_if_absent, create_private_directory, get_parent,
    sync_parent,
};
use crate::secret::{create_secret_if_absent, generate_random_bytes, read_secret};
use crate::{InitOptions, NodeError, load_tokens};
use listcast_directory::ClusterSettings;
use listcast_storage::{FileStorage, FileStorageOptions};
use listcast_transport::{ClusterSecret, Identity};
use listcast_wire::PeerId;
use std::fs;
use std::path::Path;

/// Exists from before the first file of `init` until after the last one, so that another `init` may replace them.
const UNFINISHED_INIT_FILE: &str = "init.unfinished";
const MAX_INITIAL_SHARD_COUNT: u32 = 65_536;
/// A log entry must fit a transport frame, and several must fit the bounds of the queues on its path.
const MAX_PAYLOAD_BYTES: u32 = 1 << 20;
/// A segment is a sixteenth of `seal_bytes`, and each one takes memory on every replica.
const MIN_SEAL_BYTES: u64 = 1 << 20;

/// What [`init_cluster`] created.
#[derive(Clone, Debug, serde::Serialize)]
#[non_exhaustive]
pub struct InitOutcome {
    /// The ID of the new cluster, as 32 hex digits.
    pub cluster_id: String,
    /// Whether the secret file was absent and has been generated.
    pub is_secret_created: bool,
}

/// Creates a cluster: writes its first node's data directory, and the secret file if that is absent. It blocks until
/// both are durable. A directory that a node or a finished `init` has used is refused.
pub fn init_cluster(options: InitOptions) -> Result<InitOutcome, NodeError> {
    // An earlier release may have accepted other settings.
    if !belongs_to_cluster(&options.data_directory) {
        validate_settings(&options.settings)?;
    }
    let data_directory = DataDirectory::open(&options.data_directory)?;
    let [marker_file, controller_store] =
        [UNFINISHED_INIT_FILE, CONTROLLER_STORE].map(|name| options.data_directory.join(name));
    if belongs_to_cluster(&options.data_directory) {
        return Err(NodeError::AlreadyInitialized(options.data_directory));
    }
    // Only a node creates the shards' storage.
    if data_directory.is_used() && (!marker_file.exists() || data_directory.has_shard_store()) {
        return Err(NodeError::DirectoryUsed(options.data_directory));
    }
    create_private_directory(get_parent(&options.secret_file))?;
    let is_secret_created = create_secret_if_absent(&options.secret_file)?;
    if ClusterSecret::from_bytes(&read_secret(&options.secret_file)?).get_successor_id().is_some() {
        return Err(NodeError::SuccessorSecret(options.secret_file));
    }
    create_file_if_absent(&marker_file, "")?;
    load_tokens(&options.data_directory)?;
    if controller_store.exists() {
        fs::remove_dir_all(&controller_store).map_err(NodeError::for_file("delete", &controller_store))?;
    }

    let (identity_seed, cluster_id) = (data_directory.load_identity()?, generate_random_bytes()?);
    let mut storage = FileStorage::open(controller_store, FileStorageOptions::default())
        .map_err(|error| NodeError::Storage(error.to_string()))?;
    listcast_peer::create_cluster(&mut storage, identity_seed, cluster_id, options.settings);
    storage.close().map_err(|error| NodeError::Storage(error.to_string()))?;
    data_directory.write_cluster_id(cluster_id)?;
    fs::remove_file(&marker_file)
        .and_then(|()| sync_parent(&marker_file))
        .map_err(NodeError::for_file("delete", &marker_file))?;
    Ok(InitOutcome { cluster_id: hex::encode(cluster_id), is_secret_created })
}

/// Returns whether [`init_cluster`] has finished in `data_directory`, or its node has been admitted to a cluster.
pub fn belongs_to_cluster(data_directory: &Path) -> bool {
    data_directory.join(CLUSTER_ID_FILE).exists()
}

/// Returns whether `data_directory` has an identity key, as it has on a replaced disk before its node starts.
pub fn has_identity(data_directory: &Path) -> bool {
    data_directory.join(crate::data_directory::IDENTITY_FILE).exists()
}

/// Returns the peer ID of the stopped node in `data_directory`. It creates the directory and the identity key if they
/// are absent, so a peer can be added to groups before its first start. Call [`init_cluster`] first for a first node.
pub fn load_peer_id(data_directory: &Path) -> Result<PeerId, NodeError> {
    Ok(Identity::from_seed(DataDirectory::open(data_directory)?.load_identity()?).peer_id())
}

fn validate_settings(settings: &ClusterSettings) -> Result<(), NodeError> {
    let ClusterSettings { replica_count, write_quorum, initial_shard_count, max_payload_bytes, .. } = *settings;
    let (min_quorum, copy_counts) = (replica_count.min(2), settings.get_segment_copy_range());
    let (name, reason) = if replica_count == 0 {
        ("--replicas", "expected at least 1, got 0".into())
    } else if !(min_quorum..=replica_count).contains(&write_quorum) {
        ("--write-quorum", format!("expected {min_quorum} to {replica_count} (--replicas), got {write_quorum}"))
    } else if !(1..=MAX_INITIAL_SHARD_COUNT).contains(&initial_shard_count) {
        ("--shards", format!("expected 1 to {MAX_INITIAL_SHARD_COUNT}, got {initial_shard_count}"))
    } else if max_payload_bytes > MAX_PAYLOAD_BYTES {
        ("--max-payload-bytes", format!("expected at most {MAX_PAYLOAD_BYTES}, got {max_payload_bytes}"))
    } else if let Some(count) = settings.segment_copy_count.filter(|&count| count > 0 && !copy_counts.contains(&count))
    {
        (
            "--segment-copies",
            format!("expected 0, or {write_quorum} (--write-quorum) to {}, got {count}", copy_counts.end()),
        )
    } else if settings.get_seal_bytes() < MIN_SEAL_BYTES {
        ("--seal-size", format!("expected at least {MIN_SEAL_BYTES} bytes, got {}", settings.get_seal_bytes()))
    } else if let Err(error) = listcast_group::validate_retention(settings.retention) {
        ("--retention", error.message)
    } else {
        return Ok(());
    };
    Err(NodeError::InvalidOption { name, reason })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data_directory::SHARD_STORE;

    #[test]
    fn volume_for_the_shards_is_refused_only_if_it_has_files() {
        for (name, is_accepted) in [("", true), ("lost+found", true), ("damaged", false)] {
            let directory = tempfile::tempdir().unwrap();
            fs::create_dir_all(directory.path().join(SHARD_STORE).join(name)).unwrap();
            let (data_directory, secret_file) = (directory.path().into(), directory.path().join("secret"));
            let result = init_cluster(InitOptions { data_directory, secret_file, settings: Default::default() });
            assert_eq!(result.is_ok(), is_accepted, "{name:?}: {result:?}");
        }
    }
}
