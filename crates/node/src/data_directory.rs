//! The files of a data directory other than its stores. See `docs/reference/disk-format.md`.

use crate::NodeError;
use crate::secret::{generate_random_bytes, read_trimmed_file};
use listcast_connection::CaughtUpMark;
use listcast_directory::FinalId;
use listcast_transport::ClusterSecret;
use std::collections::BTreeSet;
use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const SHARD_STORE: &str = "shards";
pub(crate) const CONTROLLER_STORE: &str = "controller";
pub(crate) const SEGMENT_STORE: &str = "sealed";
pub(crate) const IDENTITY_FILE: &str = "identity.key";
pub(crate) const CLUSTER_ID_FILE: &str = "cluster.id";
/// The mark with a time, which earlier releases wrote, and the one without that replaces it.
const CAUGHT_UP_FILE: &str = "caught-up.time";
const ABSENCE_PREFIXES_FILE: &str = "absence.prefixes";
const ABSENCE_VERSION_FILE: &str = "absence.version";
/// Exists from before the first file of a restore until after the last one.
pub(crate) const UNFINISHED_RESTORE_FILE: &str = "restore.unfinished";
/// Exists once the directory belongs to a successor. It has the final ID of the backup's cluster, or zeros.
const PREDECESSOR_ID_FILE: &str = "predecessor.id";
/// Has the final ID of a restored directory until its first start.
const SUCCESSOR_ID_FILE: &str = "successor.id";
const PEERS_FILE: &str = "peers.txt";

/// A data directory that no other node can use until this value is dropped.
pub(crate) struct DataDirectory {
    pub(crate) path: PathBuf,
    /// The directory itself is locked, because a lock file can be deleted and cannot be created on a full disk.
    lock: File,
}

impl Drop for DataDirectory {
    fn drop(&mut self) {
        // Closing is not enough: a child that another thread is spawning shares the lock until its `exec`.
        let _ = self.lock.unlock();
    }
}

impl DataDirectory {
    /// Creates the directory if it is absent, and locks it.
    pub(crate) fn open(path: &Path) -> Result<Self, NodeError> {
        let directory = Self::lock_path(path)?;
        let is_unfinished = path.join(UNFINISHED_RESTORE_FILE).exists();
        if is_unfinished { Err(NodeError::RestoreUnfinished(path.into())) } else { Ok(directory) }
    }

    /// Like [`Self::open`], but also takes the directory of an unfinished restore.
    pub(crate) fn lock_path(path: &Path) -> Result<Self, NodeError> {
        create_private_directory(path)?;
        let lock = File::open(path).map_err(NodeError::for_file("open", path))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), lock }),
            Err(TryLockError::WouldBlock) => Err(NodeError::DirectoryInUse(path.into())),
            Err(TryLockError::Error(error)) => Err(NodeError::for_file("lock", path)(error)),
        }
    }

    /// Returns whether `init` or a node has written to the directory.
    pub(crate) fn is_used(&self) -> bool {
        [IDENTITY_FILE, CLUSTER_ID_FILE, CONTROLLER_STORE].iter().any(|name| self.path.join(name).exists())
            || self.has_shard_store()
    }

    /// Returns whether the shards' directory exists and is not an empty volume.
    pub(crate) fn has_shard_store(&self) -> bool {
        let path = self.path.join(SHARD_STORE);
        let is_empty = path
            .read_dir()
            .is_ok_and(|mut entries| entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == "lost+found")));
        path.exists() && !is_empty
    }

    /// Returns the seed of the identity key, and generates it first if the file is absent.
    pub(crate) fn load_identity(&self) -> Result<[u8; 32], NodeError> {
        let path = self.path.join(IDENTITY_FILE);
        if create_file_if_absent(&path, &format_checked_hex(&generate_random_bytes::<32>()?))? {
            // A new peer has missed nothing.
            self.write_caught_up_mark(CaughtUpMark::default())?;
        } else if ![CAUGHT_UP_FILE, ABSENCE_VERSION_FILE].iter().any(|name| self.path.join(name).exists()) {
            // Only release 0.1.0 leaves addresses without these files. It dropped no membership, so none is dropped
            // until seven retention periods after it last ran.
            let last_run_time = self.path.join(PEERS_FILE).metadata().and_then(|metadata| metadata.modified());
            let time = Some(last_run_time.unwrap_or(SystemTime::UNIX_EPOCH));
            self.write_caught_up_mark(CaughtUpMark { time, directory_version: 0 })?;
        }
        parse_checked_hex(&read_trimmed_file(&path)?).ok_or(NodeError::InvalidIdentity(path))
    }

    /// Returns `None` if the peer has never been admitted, or if the file is damaged.
    pub(crate) fn read_cluster_id(&self) -> Option<[u8; 16]> {
        let path = self.path.join(CLUSTER_ID_FILE);
        let cluster_id = parse_checked_hex(&read_trimmed_file(&path).ok()?);
        if cluster_id.is_none() {
            tracing::warn!(?path, "ignoring a damaged cluster ID file");
        }
        cluster_id
    }

    pub(crate) fn write_cluster_id(&self, cluster_id: [u8; 16]) -> Result<(), NodeError> {
        replace_file(&self.path.join(CLUSTER_ID_FILE), &format_checked_hex(&cluster_id))
    }

    pub(crate) fn write_restore_ids(&self, predecessor_id: FinalId, successor_id: FinalId) -> Result<(), NodeError> {
        replace_file(&self.path.join(PREDECESSOR_ID_FILE), &format_checked_hex(&predecessor_id))?;
        replace_file(&self.path.join(SUCCESSOR_ID_FILE), &format_checked_hex(&successor_id))
    }

    /// Records that the node has joined a successor, unless a restore has done that.
    pub(crate) fn record_succession(&self) -> Result<(), NodeError> {
        let path = self.path.join(PREDECESSOR_ID_FILE);
        if read_final_id(&path).is_some() {
            Ok(())
        } else {
            replace_file(&path, &format_checked_hex(&FinalId::default()))
        }
    }

    /// Fails as [`check_secret_succession`] does, and at the first start of a restored directory unless `secret` is that of
    /// its restore.
    pub(crate) fn confirm_successor_secret(&self, secret: &[u8]) -> Result<(), NodeError> {
        check_secret_succession(&self.path, secret)?;
        let path = self.path.join(SUCCESSOR_ID_FILE);
        let Some(successor_id) = read_final_id(&path) else { return Ok(()) };
        if ClusterSecret::from_bytes(secret).get_successor_id() != Some(successor_id) {
            return Err(NodeError::RestoreSecretMismatch(self.path.clone()));
        }
        std::fs::remove_file(&path).map_err(NodeError::for_file("remove", &path))
    }

    /// Returns `None` if the file is absent or damaged.
    pub(crate) fn read_caught_up_mark(&self) -> Option<CaughtUpMark> {
        let read_file = |name| read_trimmed_file(&self.path.join(name)).ok();
        let Some(contents) = read_file(CAUGHT_UP_FILE) else {
            let directory_version = u64::from_be_bytes(parse_checked_hex(&read_file(ABSENCE_VERSION_FILE)?)?);
            return Some(CaughtUpMark { time: None, directory_version });
        };
        let value = u128::from_be_bytes(parse_checked_hex(&contents)?);
        let time = UNIX_EPOCH.checked_add(Duration::from_millis(value as u64))?;
        Some(CaughtUpMark { time: Some(time), directory_version: (value >> 64) as u64 })
    }

    pub(crate) fn write_caught_up_mark(&self, mark: CaughtUpMark) -> Result<(), NodeError> {
        let time_path = self.path.join(CAUGHT_UP_FILE);
        if let Some(time) = mark.time {
            let milliseconds = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
            let value = u128::from(mark.directory_version) << 64 | u128::from(milliseconds);
            return replace_file(&time_path, &format_checked_hex(&value.to_be_bytes()));
        }
        replace_file(
            &self.path.join(ABSENCE_VERSION_FILE),
            &format_checked_hex(&mark.directory_version.to_be_bytes()),
        )?;
        match std::fs::remove_file(&time_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| sync_parent(&time_path)).map_err(NodeError::for_file("remove", &time_path)),
        }
    }

    /// Returns the prefixes that have confirmed the last `long_absence`, if there was one. A damaged line confirms nothing.
    pub(crate) fn read_absence_prefixes(&self) -> Option<BTreeSet<String>> {
        let contents = match std::fs::read(self.path.join(ABSENCE_PREFIXES_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
            result => result.unwrap_or_default(),
        };
        let parse_line = |line: &str| String::from_utf8(hex::decode(line.trim().strip_suffix('*')?).ok()?).ok();
        Some(String::from_utf8_lossy(&contents).lines().filter_map(parse_line).collect())
    }

    pub(crate) fn write_absence_prefixes(&self, prefixes: &BTreeSet<String>) -> Result<(), NodeError> {
        let lines = String::from_iter(prefixes.iter().map(|prefix| hex::encode(prefix) + "*\n"));
        replace_file(&self.path.join(ABSENCE_PREFIXES_FILE), &lines)
    }

    /// Returns the remembered addresses of other peers. They are only hints, so a damaged line is skipped.
    pub(crate) fn read_peer_addresses(&self) -> Vec<SocketAddr> {
        let contents = read_trimmed_file(&self.path.join(PEERS_FILE)).unwrap_or_default();
        String::from_utf8_lossy(&contents).lines().filter_map(|line| line.trim().parse().ok()).collect()
    }

    pub(crate) fn write_peer_addresses(&self, addresses: &[SocketAddr]) -> Result<(), NodeError> {
        let contents: String = addresses.iter().map(|address| format!("{address}\n")).collect();
        replace_file(&self.path.join(PEERS_FILE), &contents)
    }
}

/// Fails if `secret` may be that of a cluster which `data_directory` has left for a successor. See
/// `journal/successor-secrets.md`.
pub(crate) fn check_secret_succession(data_directory: &Path, secret: &[u8]) -> Result<(), NodeError> {
    let secret_id = ClusterSecret::from_bytes(secret).get_successor_id();
    match read_final_id(&data_directory.join(PREDECESSOR_ID_FILE)) {
        Some(predecessor_id) if secret_id.is_none_or(|secret_id| secret_id == predecessor_id) => {
            Err(NodeError::PredecessorSecret(data_directory.into()))
        }
        _ => Ok(()),
    }
}

fn read_final_id(path: &Path) -> Option<FinalId> {
    parse_checked_hex(&read_trimmed_file(path).ok()?)
}

/// Creates `path` and its missing ancestors durably, with mode 0700.
pub(crate) fn create_private_directory(path: &Path) -> Result<(), NodeError> {
    let missing_count = path.ancestors().take_while(|path| !path.as_os_str().is_empty() && !path.is_dir()).count();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .and_then(|()| path.ancestors().take(missing_count).try_for_each(sync_parent))
        .map_err(NodeError::for_file("create directory", path))
}

/// Creates `path` atomically with mode 0600 unless it exists. Returns whether it created the file.
pub(crate) fn create_file_if_absent(path: &Path, contents: &str) -> Result<bool, NodeError> {
    if path.exists() {
        return Ok(false);
    }
    match write_temporary_file(path, contents).and_then(|file| Ok(file.persist_noclobber(path)?)) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
        result => result.and_then(|_| sync_parent(path)).map(|()| true).map_err(NodeError::for_file("create", path)),
    }
}

pub(crate) fn replace_file(path: &Path, contents: &str) -> Result<(), NodeError> {
    write_temporary_file(path, contents)
        .and_then(|file| Ok(file.persist(path)?))
        .and_then(|_| sync_parent(path))
        .map_err(NodeError::for_file("write", path))
}

fn write_temporary_file(final_path: &Path, contents: &str) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(get_parent(final_path))?;
    file.write_all(contents.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

pub(crate) fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Appends a checksum, because a flipped bit would otherwise give another valid identity or cluster ID.
fn format_checked_hex(bytes: &[u8]) -> String {
    format!("{} {:016x}\n", hex::encode(bytes), xxh3_64(bytes))
}

fn parse_checked_hex<const LENGTH: usize>(text: &[u8]) -> Option<[u8; LENGTH]> {
    let mut fields = str::from_utf8(text).ok()?.split_ascii_whitespace();
    let bytes: [u8; LENGTH] = hex::decode(fields.next()?).ok()?.try_into().ok()?;
    fields.all(|checksum| u64::from_str_radix(checksum, 16) == Ok(xxh3_64(&bytes))).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn lock_is_exclusive_until_dropped() {
        let path = tempfile::tempdir().unwrap();
        let first = DataDirectory::open(path.path()).unwrap();
        assert!(matches!(DataDirectory::open(path.path()), Err(NodeError::DirectoryInUse(_))));
        drop(first);
        DataDirectory::open(path.path()).unwrap();
    }

    #[test]
    fn damaged_identity_never_becomes_another_identity() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path()).unwrap();
        let identity = directory.load_identity().unwrap();
        let identity_path = path.path().join(IDENTITY_FILE);
        let original = fs::read(&identity_path).unwrap();
        for bit in 0..original.len() * 8 {
            let mut damaged = original.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&identity_path, damaged).unwrap();
            assert_eq!(directory.load_identity().unwrap_or(identity), identity, "bit {bit}");
        }
        fs::write(&identity_path, format!("{}\r\n", hex::encode_upper(identity))).unwrap();
        assert_eq!(directory.load_identity().unwrap(), identity);
    }

    #[test]
    fn damaged_hints_are_ignored() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path()).unwrap();
        directory.write_cluster_id([7; 16]).unwrap();
        assert_eq!(directory.read_cluster_id(), Some([7; 16]));
        fs::write(path.path().join(CLUSTER_ID_FILE), "07").unwrap();
        assert_eq!(directory.read_cluster_id(), None);
        fs::write(path.path().join(PEERS_FILE), b"\xff\n\n127.0.0.1:1\r\n").unwrap();
        assert_eq!(directory.read_peer_addresses(), ["127.0.0.1:1".parse().unwrap()]);
    }

    #[test]
    fn drop_releases_the_lock_although_a_child_process_has_its_descriptor() {
        let directory = tempfile::tempdir().unwrap();
        let _inherited = DataDirectory::open(directory.path()).unwrap().lock.try_clone().unwrap();
        assert!(DataDirectory::open(directory.path()).is_ok());
    }
}
