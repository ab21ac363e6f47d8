//! Proves that the shards' storage was not rolled back since an earlier process.
//!
//! The *marker* is a file outside the data directory that names the last synced frame of the log. It outlasts a process,
//! but no image of the data directory has it. Without a matching marker nothing is lost: the shards only skip sequences.
//! See `journal/sequence-skips.md`.

use crate::NodeError;
use crate::data_directory::{CONTROLLER_STORE, DataDirectory, SHARD_STORE};
use crate::directory_file::{read_record, write_records};
use crate::secret::generate_random_bytes;
use listcast_peer::Peer;
use listcast_storage::FileStorage;
use listcast_wire::{Incarnation, PeerId, Time, decode, encode};
use serde::{Deserialize, Serialize};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Seek};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

/// Has the random ID of the current chain of processes, in the data directory.
const CHAIN_FILE: &str = "chain.id";
/// An older marker proves nothing, because the volume may have served on another host since, and have been rolled back.
const MAX_AGE: Duration = Duration::from_secs(3600);
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);
/// Markers of this age are deleted, because their nodes may never start again.
const DELETION_AGE: Duration = Duration::from_secs(24 * 3600);
/// Its modification time is that of the last search for such markers, which reads all.
const CLEANUP_FILE: &str = "last-cleanup";
const CLEANUP_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
struct Marker {
    /// An image of the whole machine has the marker too, but starts with another boot ID.
    boot_id: String,
    /// Changes at each start without a proof. Within a chain, frame numbers only grow.
    chain_id: [u8; 16],
    /// See [`listcast_peer::Continuity::first_incarnation`].
    first_incarnation: Option<Incarnation>,
    frame_count: u64,
}

/// Follows the [`WriteTime`] in a marker's file, and tells the chain's file from a copy of it. A volume that has served on
/// another host can return with the same bytes. Releases before 0.6.0 ignore it.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct ChainOrigin {
    chain_id: [u8; 16],
    /// A restore of files changes the inode or its change time, which no program can set.
    inode: u64,
    change_time: (i64, i64),
    /// A snapshot of a block device keeps both, but the kernel numbers each attachment of a device.
    disk_sequence: Option<String>,
}

impl ChainOrigin {
    fn read_origin(chain_path: &Path, chain_id: [u8; 16]) -> Option<Self> {
        let metadata = chain_path.metadata().ok()?;
        let (major, minor) = (rustix::fs::major(metadata.dev()), rustix::fs::minor(metadata.dev()));
        // A partition has the number of its disk.
        let disk_sequence = ["diskseq", "../diskseq"]
            .into_iter()
            .find_map(|name| fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/{name}")).ok());
        let change_time = (metadata.ctime(), metadata.ctime_nsec());
        Some(Self { chain_id, inode: metadata.ino(), change_time, disk_sequence })
    }
}

/// What the files show before the storage is opened, which may rewrite them.
pub(crate) struct MarkerEvidence {
    path: PathBuf,
    chain_path: PathBuf,
    /// Whether no process with markers has used this data or this identity, and the data cannot be an old image.
    is_first_chain_trusted: bool,
}

impl MarkerEvidence {
    pub(crate) fn collect(runtime_directory: &Path, data_directory: &DataDirectory, peer_id: PeerId) -> Self {
        let user_directory = runtime_directory.join(format!("listcast-{}", rustix::process::geteuid().as_raw()));
        let (path, chain_path) = (user_directory.join(peer_id.to_string()), data_directory.path.join(CHAIN_FILE));
        // Earlier releases wrote no marker. Their last write stands in for it, whose time most restores keep.
        let is_origin_trusted = || match data_directory.has_shard_store() {
            true => has_recent_write(&data_directory.path),
            false => data_directory.path.join(CONTROLLER_STORE).exists(),
        };
        let is_first_chain_trusted = !path.exists() && !chain_path.exists() && is_origin_trusted();
        Self { path, chain_path, is_first_chain_trusted }
    }

    /// Returns the marker of the previous process, if it describes a storage with `frame_count` frames.
    fn read_matching_marker(&self, mut file: &File, boot_id: &str, frame_count: u64) -> Option<Marker> {
        let marker: Marker = decode(&read_record(&mut file).ok()?).ok()?;
        let origin = read_record(&mut file).and_then(|_| read_record(&mut file)).ok();
        let origin = origin.and_then(|record| decode::<Option<ChainOrigin>>(&record).ok()?);
        let is_copy = origin
            .filter(|origin| origin.chain_id == marker.chain_id)
            .is_some_and(|origin| Some(origin) != ChainOrigin::read_origin(&self.chain_path, marker.chain_id));
        let is_matching = get_marker_age(&self.path)? < MAX_AGE
            && !is_copy
            && marker.boot_id == boot_id
            && fs::read(&self.chain_path).ok()? == marker.chain_id
            && marker.frame_count <= frame_count;
        is_matching.then_some(marker)
    }
}

/// Returns an ID that changes at each start of the node in `data_directory` that may be a restore, or an empty string.
pub fn read_chain_id(data_directory: &Path) -> String {
    hex::encode(fs::read(data_directory.join(CHAIN_FILE)).unwrap_or_default())
}

fn get_age(path: &Path) -> Option<Duration> {
    let time = path.metadata().and_then(|metadata| metadata.modified()).ok()?;
    // The clock may have been stepped back.
    Some(time.elapsed().unwrap_or_else(|error| error.duration()))
}

/// Follows the [`Marker`] in its file. Releases before 0.6.0 ignore it, and leave it in place when they write a later marker.
#[derive(Serialize, Deserialize)]
struct WriteTime {
    frame_count: u64,
    time_since_boot: Duration,
}

fn read_boot_id() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

fn read_time_since_boot() -> Duration {
    Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::Boottime)).unwrap_or_default()
}

/// Returns the age of the marker at `path`. No step of the wall clock changes that of one with a [`WriteTime`] of this boot.
fn get_marker_age(path: &Path) -> Option<Duration> {
    let read_age = || {
        let mut file = File::open(path).ok()?;
        let marker: Marker = decode(&read_record(&mut file).ok()?).ok()?;
        let write_time: WriteTime = decode(&read_record(&mut file).ok()?).ok()?;
        let is_current = write_time.frame_count == marker.frame_count && marker.boot_id == read_boot_id().ok()?;
        read_time_since_boot().checked_sub(write_time.time_since_boot).filter(|_| is_current)
    };
    read_age().or_else(|| get_age(path))
}

/// Returns whether a store in `data_directory` was written within [`MAX_AGE`], and since this machine has booted.
/// A restore that sets the time of a file changes its inode later.
fn has_recent_write(data_directory: &Path) -> bool {
    let uptime = Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::Monotonic)).unwrap_or_default();
    let stores =
        [SHARD_STORE, CONTROLLER_STORE].into_iter().filter_map(|name| data_directory.join(name).read_dir().ok());
    let is_original = |file: fs::Metadata| (file.ctime(), file.ctime_nsec()) == (file.mtime(), file.mtime_nsec());
    let entries = stores.flatten().flatten().filter(|entry| entry.metadata().is_ok_and(is_original));
    entries.filter_map(|entry| get_age(&entry.path())).any(|age| age < MAX_AGE.min(uptime))
}

/// Opens the marker at `path`, in a directory that no other user can change.
fn open_marker_file(path: &Path) -> io::Result<File> {
    let directory = path.parent().expect("the path of a marker has its user's directory");
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let metadata = directory.symlink_metadata()?;
    if !metadata.is_dir() || metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other("another user can change its directory"));
    }
    delete_abandoned_markers(directory)?;
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Deletes the markers of [`DELETION_AGE`] in `directory`, unless any node has done that within [`CLEANUP_INTERVAL`].
fn delete_abandoned_markers(directory: &Path) -> io::Result<()> {
    let cleanup_path = directory.join(CLEANUP_FILE);
    if get_age(&cleanup_path).is_none_or(|age| age >= CLEANUP_INTERVAL) {
        File::create(cleanup_path)?;
        let paths = directory.read_dir()?.flatten().map(|entry| entry.path());
        paths.filter(|path| get_marker_age(path) > Some(DELETION_AGE)).for_each(|path| drop(fs::remove_file(path)));
    }
    Ok(())
}

struct MarkerFile {
    path: PathBuf,
    /// `None` after a failure.
    file: Option<File>,
    marker: Marker,
    origin: Option<ChainOrigin>,
}

impl MarkerFile {
    fn write_marker(&mut self) {
        let Some(file) = &mut self.file else { return };
        let write_time = WriteTime { frame_count: self.marker.frame_count, time_since_boot: read_time_since_boot() };
        if let Err(error) = file
            .rewind()
            .and_then(|()| write_records(file, [encode(&self.marker), encode(&write_time), encode(&self.origin)]))
        {
            // An out-of-date marker would vouch for an old image.
            drop(fs::remove_file(&self.path));
            self.file = None;
            log_unusable_marker(&self.path, &error);
        }
    }
}

fn log_unusable_marker(path: &Path, error: &io::Error) {
    tracing::warn!(?path, %error, "cannot use --runtime-dir, so sequences may skip after a restart of most storage nodes");
}

/// Keeps the marker of one peer instance up to date.
pub(crate) struct LogMarker {
    file: Arc<Mutex<MarkerFile>>,
    /// That of the marker.
    pub(crate) first_incarnation: Option<Incarnation>,
    refresh_time: Time,
}

impl LogMarker {
    /// Checks the previous marker against `storage`, which must be unused, and replaces it before each later sync is reported.
    pub(crate) fn start(evidence: MarkerEvidence, storage: &FileStorage) -> Result<Self, NodeError> {
        let frame_count = storage.get_opened_frame_count();
        let opened = read_boot_id().and_then(|boot_id| Ok((boot_id, open_marker_file(&evidence.path)?)));
        let (boot_id, file) = opened.inspect_err(|error| log_unusable_marker(&evidence.path, error)).ok().unzip();
        let boot_id = boot_id.unwrap_or_default();
        let marker = match file.as_ref().and_then(|file| evidence.read_matching_marker(file, &boot_id, frame_count)) {
            Some(previous) => Marker { frame_count, ..previous },
            None => {
                let (chain_id, first_incarnation) =
                    (generate_random_bytes()?, evidence.is_first_chain_trusted.then_some(0));
                // It needs no sync, because a power loss ends the chain anyway.
                fs::write(&evidence.chain_path, chain_id)
                    .unwrap_or_else(|error| log_unusable_marker(&evidence.chain_path, &error));
                Marker { boot_id, chain_id, first_incarnation, frame_count }
            }
        };
        let first_incarnation = marker.first_incarnation;
        let origin = ChainOrigin::read_origin(&evidence.chain_path, marker.chain_id);
        let mut marker_file = MarkerFile { path: evidence.path, file, marker, origin };
        marker_file.write_marker();
        let file = Arc::new(Mutex::new(marker_file));
        let observed_file = file.clone();
        storage.observe_frames(move |frame_count| {
            update_marker(&observed_file, |marker| marker.frame_count = frame_count);
        });
        Ok(Self { file, first_incarnation, refresh_time: Time::default() })
    }

    /// Names the first admitted process of a new chain, and keeps an idle node's marker from expiring. Returns when it
    /// must be called again.
    #[inline]
    pub(crate) fn refresh_if_due(&mut self, peer: &Peer, now: Time) -> Time {
        let first_incarnation = self.first_incarnation.or_else(|| peer.get_incarnation());
        if now >= self.refresh_time || first_incarnation != self.first_incarnation {
            (self.first_incarnation, self.refresh_time) = (first_incarnation, now + REFRESH_INTERVAL);
            update_marker(&self.file, |marker| marker.first_incarnation = first_incarnation);
        }
        self.refresh_time
    }
}

fn update_marker(file: &Mutex<MarkerFile>, update: impl FnOnce(&mut Marker)) {
    let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
    update(&mut file.marker);
    file.write_marker();
}

/// Returns the Unix time.
pub(crate) fn read_wall_clock(_: Time) -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marker_matches_only_its_boot_its_chain_and_no_earlier_frame_until_it_expires() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let (path, chain_path) = (directory.path().join("user/marker"), directory.path().join(CHAIN_FILE));
        fs::write(&chain_path, [1; 16])?;
        let marker = Marker { boot_id: "boot".into(), chain_id: [1; 16], first_incarnation: Some(3), frame_count: 7 };
        MarkerFile { path: path.clone(), file: Some(open_marker_file(&path)?), marker, origin: None }.write_marker();
        let evidence = MarkerEvidence { path, chain_path, is_first_chain_trusted: false };
        let is_matching = |boot_id, frame_count| {
            evidence.read_matching_marker(&open_marker_file(&evidence.path).unwrap(), boot_id, frame_count).is_some()
        };
        assert_eq!([6, 7, 8].map(|frame_count| is_matching("boot", frame_count)), [false, true, true]);
        assert!(!is_matching("other", 7));
        fs::write(&evidence.chain_path, [2; 16])?;
        assert!(!is_matching("boot", 7));
        fs::write(&evidence.chain_path, [1; 16])?;
        open_marker_file(&evidence.path)?.set_modified(SystemTime::now() - MAX_AGE)?;
        assert!(!is_matching("boot", 7));
        Ok(())
    }

    #[test]
    fn step_of_the_wall_clock_does_not_age_a_marker() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("user/marker");
        let marker = Marker { boot_id: read_boot_id()?, chain_id: [1; 16], first_incarnation: None, frame_count: 7 };
        MarkerFile { path: path.clone(), file: Some(open_marker_file(&path)?), marker, origin: None }.write_marker();
        open_marker_file(&path)?.set_modified(SystemTime::now() - DELETION_AGE * 2)?;
        assert!(get_marker_age(&path).is_some_and(|age| age < MAX_AGE));
        Ok(())
    }

    #[test]
    fn only_one_start_per_cleanup_interval_deletes_abandoned_markers() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let [abandoned_path, path, cleanup_path] =
            ["abandoned", "marker", CLEANUP_FILE].map(|name| directory.path().join("user").join(name));
        open_marker_file(&abandoned_path)?.set_modified(SystemTime::now() - DELETION_AGE * 2)?;
        open_marker_file(&path)?;
        assert!(abandoned_path.exists());
        File::open(cleanup_path)?.set_modified(SystemTime::now() - CLEANUP_INTERVAL)?;
        open_marker_file(&path)?;
        assert!(!abandoned_path.exists() && path.exists());
        Ok(())
    }
}
