//! The stored copy of the peer directory. With it, a restarted node fetches only deltas, and refuses controllers whose
//! directory does not descend from its own. See `docs/reference/disk-format.md`.
//!
//! The file is a sequence of records: the chunks of a snapshot, then batches of deltas, of which the first may precede the
//! snapshot. A record is its length (4 bytes),
//! its XXH3 hash (8 bytes), both little-endian, and its bytes. Reading stops at the first damaged one.
//!
//! The position is the only part that no other peer can supply, so a second file has it as its one record.

use crate::data_directory::get_parent;
use listcast_directory::{Delta, Directory, DirectoryPosition, RecentDeltas, SnapshotDecoder};
use listcast_wire::DirectoryVersion;
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

const FILE_NAME: &str = "directory.log";
/// The approximate size of a peer in a snapshot. A directory that only grows is never rewritten.
const BYTES_PER_PEER: u64 = 70;
/// A larger directory changes all the time, so the kernel chooses when to write its appended deltas.
const MAX_SYNCED_PEER_COUNT: usize = 1024;

pub(crate) struct DirectoryFile {
    path: PathBuf,
    /// The version at the end of the file, or `None` if the next write must replace the file.
    version: Option<DirectoryVersion>,
    /// A history can fork only where a generation starts, so the deltas of another one are always synced.
    generation_id: Option<u64>,
    snapshot_bytes: u64,
}

impl DirectoryFile {
    /// Returns the file of `data_directory`, and the newest directory that can be read from it, with its last deltas.
    pub(crate) fn open(data_directory: &Path) -> (Self, Option<Directory>, RecentDeltas) {
        let (mut file, mut directory) = (
            Self { path: data_directory.join(FILE_NAME), version: None, generation_id: None, snapshot_bytes: 0 },
            None,
        );
        let mut recent_deltas = RecentDeltas::default();
        match file.read_records(&mut directory, &mut recent_deltas) {
            Ok(()) => file.version = directory.as_ref().map(Directory::version),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => {
                tracing::warn!(path = ?file.path, %error, "ignoring the damaged part of the stored directory")
            }
        }
        (file, directory, recent_deltas)
    }

    pub(crate) fn version(&self) -> Option<DirectoryVersion> {
        self.version
    }

    fn get_position_path(&self) -> PathBuf {
        self.path.with_extension("position")
    }

    /// Returns the position of the last stored directory, unless its file is absent or damaged.
    pub(crate) fn read_position(&self) -> Option<DirectoryPosition> {
        listcast_wire::decode(&read_record(&mut File::open(self.get_position_path()).ok()?).ok()?).ok()
    }

    /// Overwrites the position in place. It is within one sector.
    fn write_position(&self, position: Option<DirectoryPosition>, needs_sync: bool) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(self.get_position_path())?;
        let is_new = file.metadata()?.len() == 0;
        write_records(&file, position.map(|position| listcast_wire::encode(&position)))?;
        if needs_sync {
            file.sync_data()?;
        }
        if is_new { File::open(get_parent(&self.path))?.sync_all() } else { Ok(()) }
    }

    /// Durably deletes both files.
    pub(crate) fn delete_directory(&mut self) -> io::Result<()> {
        self.version = None;
        [&self.get_position_path(), &self.path]
            .into_iter()
            .filter(|path| path.exists())
            .try_for_each(fs::remove_file)?;
        File::open(get_parent(&self.path))?.sync_all()
    }

    fn read_records(&mut self, directory: &mut Option<Directory>, recent_deltas: &mut RecentDeltas) -> io::Result<()> {
        let (mut reader, mut decoder) = (BufReader::new(File::open(&self.path)?), SnapshotDecoder::new());
        let length = reader.get_ref().metadata()?.len();
        while reader.stream_position()? < length {
            let record = read_record(&mut reader)?;
            if let Some(directory) = directory {
                let mut bytes = &record[..];
                while !bytes.is_empty() {
                    let delta: Delta = listcast_wire::take_decoded(&mut bytes).map_err(io::Error::other)?;
                    if delta.version > directory.version() {
                        directory.apply_delta(&delta).map_err(io::Error::other)?;
                    } else {
                        self.snapshot_bytes = reader.stream_position()?;
                    }
                    recent_deltas.push_delta(&delta, directory);
                }
            } else {
                *directory = decoder.decode_chunk(&record).map_err(io::Error::other)?;
                self.snapshot_bytes = reader.stream_position()?;
            }
        }
        Ok(())
    }

    /// Stores `directory`. It appends `deltas`, the encodings of those from [`Self::version`] on, unless the file has
    /// outgrown a snapshot.
    pub(crate) fn write_directory(&mut self, directory: &Directory, deltas: Option<Vec<u8>>) -> io::Result<()> {
        let generation_id = directory.get_position().map(|position| position.generation_id);
        let needs_sync = generation_id != self.generation_id || directory.peer_count() <= MAX_SYNCED_PEER_COUNT;
        let position_result = self.write_position(directory.get_position(), needs_sync);
        // The nodes of a machine have equal files, and must not rewrite them at the same time.
        let limit_percent = 125 + xxh3_64(self.path.as_os_str().as_encoded_bytes()) % 26;
        let limit = self.snapshot_bytes.max(BYTES_PER_PEER * directory.peer_count() as u64) * limit_percent / 100;
        match (self.version.take().and(deltas), File::options().append(true).open(&self.path)) {
            (Some(deltas), Ok(_)) if deltas.is_empty() => {}
            (Some(deltas), Ok(file)) if (self.snapshot_bytes..limit).contains(&file.metadata()?.len()) => {
                write_records(&file, [deltas.into()])?;
                if needs_sync {
                    file.sync_data()?;
                }
            }
            // Release 0.5.0 takes a delta that the snapshot contains for damage.
            (deltas, _) => self.write_snapshot(
                directory,
                deltas.filter(|_| directory.needs_recent_deltas() && directory.is_version_6_active()),
            )?,
        }
        (self.version, self.generation_id) = (Some(directory.version()), generation_id);
        position_result
    }

    /// Replaces the file. `last_deltas` end at `directory`, and serve the peers whose stored directory is older.
    fn write_snapshot(&mut self, directory: &Directory, last_deltas: Option<Vec<u8>>) -> io::Result<()> {
        // The name is fixed, so that crashes leave at most one temporary file.
        let temporary_path = self.path.with_extension("tmp");
        let file = File::create(&temporary_path)?;
        let chunks = (0..).map_while(|chunk_index| directory.encode_snapshot_chunk(chunk_index));
        write_records(&file, chunks.chain(last_deltas.map(Into::into)))
            .and_then(|()| file.sync_data())
            .and_then(|()| fs::rename(&temporary_path, &self.path))
            .inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
        self.snapshot_bytes = file.metadata()?.len();
        File::open(get_parent(&self.path))?.sync_all()
    }
}

pub(crate) fn write_records(file: &File, records: impl IntoIterator<Item = bytes::Bytes>) -> io::Result<()> {
    let mut writer = BufWriter::new(file);
    for record in records {
        writer.write_all(&u32::try_from(record.len()).map_err(io::Error::other)?.to_le_bytes())?;
        writer.write_all(&xxh3_64(&record).to_le_bytes())?;
        writer.write_all(&record)?;
    }
    writer.flush()
}

pub(crate) fn read_record(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut length, mut hash, mut record) = ([0; 4], [0; 8], Vec::new());
    reader.read_exact(&mut length)?;
    reader.read_exact(&mut hash)?;
    reader.take(u32::from_le_bytes(length).into()).read_to_end(&mut record)?;
    let is_intact = record.len() == u32::from_le_bytes(length) as usize && xxh3_64(&record) == u64::from_le_bytes(hash);
    is_intact.then_some(record).ok_or_else(|| io::Error::other("a record does not match its hash"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::{Change, ClusterSettings, testing::create_admission};

    /// Stores 40 versions with one admission each, reopening the file for each. Returns them and the number of rewrites.
    fn store_versions(path: &Path, peer_count: u8) -> (Vec<Directory>, usize) {
        let (mut directory, mut versions, mut rewrite_count) =
            (Directory::new([1; 16], ClusterSettings::default()), Vec::new(), 0);
        for number in 0..40 {
            let (mut file, stored, _) = DirectoryFile::open(path);
            assert_eq!(stored.as_ref(), versions.last());
            let delta = directory.apply_changes(vec![create_admission(number % peer_count, "site", 0)]).unwrap();
            let snapshot_bytes = file.snapshot_bytes;
            file.write_directory(&directory, Some(listcast_wire::encode(&delta).into())).unwrap();
            rewrite_count += usize::from(file.snapshot_bytes != snapshot_bytes);
            versions.push(directory.clone());
        }
        (versions, rewrite_count)
    }

    #[test]
    fn replaced_records_cause_rewrites_and_growth_does_not() {
        let [growth_count, churn_count] =
            [40, 20].map(|peer_count| store_versions(tempfile::tempdir().unwrap().path(), peer_count).1);
        assert!(growth_count <= 3 && (growth_count + 1..=7).contains(&churn_count), "{growth_count}, {churn_count}");
    }

    #[test]
    fn large_directory_keeps_the_deltas_since_the_previous_save_through_a_rewrite() {
        let (path, mut directory) = (tempfile::tempdir().unwrap(), Directory::new([1; 16], ClusterSettings::default()));
        let admit_peer = |number| {
            let mut change = create_admission(number, "site", 0);
            if let Change::Admit { index, .. } = &mut change {
                index.0 += 400;
            }
            change
        };
        let activation = Change::ActivateVersion { version: 6 };
        directory.apply_changes((0..200).map(admit_peer).chain([activation]).collect()).unwrap();
        DirectoryFile::open(path.path()).0.write_directory(&directory, None).unwrap();
        let (mut deltas, mut rewrite_count) = (Vec::new(), 0);
        for _ in 0..8 {
            deltas.push(directory.apply_changes((0..50).map(admit_peer).collect()).unwrap());
            let (mut file, ..) = DirectoryFile::open(path.path());
            let length = fs::metadata(&file.path).unwrap().len();
            file.write_directory(&directory, Some(listcast_wire::encode(deltas.last().unwrap()).into())).unwrap();
            if fs::metadata(&file.path).unwrap().len() < length {
                deltas.drain(..deltas.len() - 1);
                rewrite_count += 1;
            }
            let (_, stored, recent_deltas) = DirectoryFile::open(path.path());
            assert_eq!(stored.as_ref(), Some(&directory));
            assert!(recent_deltas.iter_deltas(&directory).eq(&deltas));
        }
        assert!(rewrite_count > 0);
    }

    #[test]
    fn damaged_file_yields_an_earlier_version_or_none_and_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let ((versions, _), path) = (store_versions(directory.path(), 20), directory.path().join(FILE_NAME));
        let original = fs::read(&path).unwrap();
        for offset in (0..original.len()).step_by(97) {
            let mut flipped = original.clone();
            flipped[offset] ^= 0x80;
            for damaged in [&flipped[..], &original[..offset]] {
                fs::write(&path, damaged).unwrap();
                let (mut file, stored, _) = DirectoryFile::open(directory.path());
                assert!(stored.is_none_or(|stored| versions[..39].contains(&stored)), "offset {offset}");
                file.write_directory(&versions[39], None).unwrap();
                assert_eq!(DirectoryFile::open(directory.path()).1.as_ref(), versions.last());
            }
        }
    }
}
