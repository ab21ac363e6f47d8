//! Damaged files give the original contents, but for the parts that are reported as lost.

use super::*;
use crate::file::OpenError;
use crate::file::disk::Disk;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering};
use std::{fs, io};

type Files = BTreeMap<String, Vec<u8>>;

/// A closed storage, and its files at several points in time.
struct Fixture {
    _parent: tempfile::TempDir,
    directory: PathBuf,
    files_after_checkpoints: Vec<Files>,
    files: Files,
    contents: Contents,
}

fn read_files(directory: &Path) -> Files {
    let entries = directory.read_dir().unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap())).collect()
}

impl Fixture {
    fn create(checkpoint_count: u8) -> Self {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("storage");
        let mut storage = open_storage(&directory);
        let mut files_after_checkpoints = Vec::new();
        for round in 0..checkpoint_count {
            append_durably(&mut storage, &[round; 50]);
            (0..40).for_each(|index| storage.put_row(&[round, index], 1, &[0xa0 + round; 200]));
            run_checkpoint(&mut storage);
            files_after_checkpoints.push(read_files(&directory));
        }
        (1..=5).for_each(|index| append_durably(&mut storage, &[index; 60]));
        drop(storage);
        let files = read_files(&directory);
        let contents = read_contents(&mut open_storage(&directory));
        assert_eq!((contents.rows.len(), contents.records.len()), (usize::from(checkpoint_count) * 40, 5));
        Self { _parent: parent, directory, files_after_checkpoints, files, contents }
    }

    fn write_files(&self, damage: impl FnOnce(&mut Files)) -> Files {
        let mut files = self.files.clone();
        damage(&mut files);
        drop(fs::remove_dir_all(&self.directory));
        fs::create_dir(&self.directory).unwrap();
        files.iter().for_each(|(name, bytes)| fs::write(self.directory.join(name), bytes).unwrap());
        files
    }

    /// Opens the damaged files, checks that whatever is missing is reported, and returns whether anything is.
    fn is_loss_reported(&self, damage: impl FnOnce(&mut Files)) -> bool {
        self.write_files(damage);
        let mut storage = open_storage(&self.directory);
        let Contents { rows, records } = read_contents(&mut storage);
        let is_in_hole = |row: &Row| storage.get_holes().iter().any(|hole| hole.contains(&row.key, row.index));
        assert!(rows.iter().all(|row| self.contents.rows.contains(row)));
        assert!(self.contents.rows.iter().all(|row| rows.contains(row) || is_in_hole(row)));
        // Record `n` consists of the byte `n`, so any two neighbors show whether something is missing between them.
        let numbers: Vec<_> =
            [Some(0)].into_iter().chain(records.iter().map(|next| next.first().copied())).chain([Some(6)]).collect();
        assert!(numbers.windows(2).all(|pair| pair[0].zip(pair[1]).is_none_or(|(first, second)| second == first + 1)));
        assert!(records.iter().all(|record| record.is_empty() || self.contents.records.contains(record)));
        !storage.get_holes().is_empty() || numbers.contains(&None)
    }
}

#[test]
fn a_flipped_bit_in_every_file_loses_nothing() {
    let fixture = Fixture::create(2);
    for offset in (0..64).step_by(9).chain((4096..9000).step_by(29)) {
        let flip_bit = |bytes: &mut Vec<u8>| {
            let index = offset % bytes.len();
            bytes[index] ^= 1 << (offset % 8);
        };
        assert!(!fixture.is_loss_reported(|files| files.values_mut().for_each(flip_bit)), "offset {offset}");
    }
}

#[test]
fn a_zeroed_sector_in_the_log_loses_only_its_frames() {
    let fixture = Fixture::create(2);
    assert!(fixture.is_loss_reported(|files| files.get_mut("log-0").unwrap()[4096..4608].fill(0)));
    let contents = read_contents(&mut open_storage(&fixture.directory));
    assert!(contents.rows == fixture.contents.rows && contents.records.ends_with(&fixture.contents.records[3..]));
}

#[test]
fn missing_and_truncated_files_are_reported() {
    for checkpoint_count in 0..3 {
        let fixture = Fixture::create(checkpoint_count);
        for (name, bytes) in &fixture.files {
            assert_eq!(
                fixture.is_loss_reported(|files| drop(files.remove(name))),
                !name.starts_with("manifest"),
                "{name}"
            );
            let is_needed = name.starts_with("segment") || *name == format!("log-{}", checkpoint_count % 2);
            for length in [0, 1, 63, 64, 4095, 4096, 4200, 8192, bytes.len() / 2, bytes.len() - 1] {
                let is_reported = fixture.is_loss_reported(|files| files.get_mut(name).unwrap().truncate(length));
                if name.starts_with("segment") && length == bytes.len() - 1 {
                    assert!(!is_reported, "the index of {name} was not rebuilt");
                } else {
                    assert!(is_reported || length >= bytes.len() || !is_needed, "{name} at {length}");
                }
            }
        }
    }
}

#[test]
fn a_loss_at_the_end_of_the_log_is_reported_until_a_checkpoint() {
    let fixture = Fixture::create(0);
    fixture.write_files(|files| files.get_mut("log-0").unwrap().truncate(4500));
    append_durably(&mut open_storage(&fixture.directory), b"next");
    assert_eq!(read_contents(&mut open_storage(&fixture.directory)).records, [&[1; 60][..], &[], b"next"]);
    run_checkpoint(&mut open_storage(&fixture.directory));
    assert_eq!(read_contents(&mut open_storage(&fixture.directory)), Contents::default());
}

#[test]
fn files_of_another_storage_or_an_earlier_time_are_not_read() {
    let (fixture, other) = (Fixture::create(3), Fixture::create(3));
    let is_replacement_reported =
        |name: &str, bytes: &Vec<u8>| fixture.is_loss_reported(|files| drop(files.insert(name.into(), bytes.clone())));
    let segments: Vec<_> = fixture.files.iter().filter(|(name, _)| name.starts_with("segment")).collect();
    assert!(is_replacement_reported(segments[0].0, segments[1].1));
    for source in [&other.files, &fixture.files_after_checkpoints[0]] {
        assert!(is_replacement_reported("log-1", &source["log-1"]));
    }
    for name in ["manifest-0", "manifest-1"] {
        assert!(!is_replacement_reported(name, &fixture.files_after_checkpoints[1][name]));
        fixture.write_files(|files| drop(files.insert(name.into(), other.files[name].clone())));
        assert!(FileStorage::open(&fixture.directory, FileStorageOptions::default()).is_err());
    }
}

#[test]
fn a_storage_without_a_manifest_is_set_aside_unchanged() {
    let fixture = Fixture::create(1);
    let files = fixture.write_files(|files| files.retain(|name, _| !name.starts_with("manifest")));
    assert_eq!(read_contents(&mut open_storage(&fixture.directory)), Contents::default());
    assert!(read_files(&fixture.directory.with_extension("damaged")) == files);
}

#[derive(Debug)]
struct MountedDisk {
    /// The error of each rename of a directory.
    error_kind: io::ErrorKind,
    /// The number of renames of files that succeed before one fails.
    success_count: AtomicIsize,
}

impl Disk for MountedDisk {
    fn rename_path(&self, source: &Path, destination: &Path) -> io::Result<()> {
        if source.is_dir() || self.success_count.fetch_sub(1, Ordering::Relaxed) == 0 {
            return Err(self.error_kind.into());
        }
        fs::rename(source, destination)
    }
}

fn open_failing_mount_point(directory: &Path, error_kind: io::ErrorKind, success_count: isize) -> FileStorage {
    let disk = MountedDisk { error_kind, success_count: success_count.into() };
    FileStorage::open_on_disk(directory.into(), FileStorageOptions::default(), Arc::new(disk)).unwrap()
}

fn open_mount_point(directory: &Path) -> FileStorage {
    open_failing_mount_point(directory, io::ErrorKind::ResourceBusy, isize::MAX)
}

#[test]
fn creation_in_a_mount_point_with_an_unwritable_parent_continues_after_an_error() {
    for success_count in 0..4 {
        let directory = tempfile::tempdir().unwrap();
        let mut storage = open_failing_mount_point(directory.path(), io::ErrorKind::PermissionDenied, success_count);
        append_durably(&mut storage, b"first");
        drop(storage);
        assert_eq!(read_contents(&mut open_mount_point(directory.path())).records, [b"first".to_vec()]);
    }
}

#[test]
fn mount_point_without_a_manifest_starts_empty_and_keeps_its_files() {
    let fixture = Fixture::create(1);
    let files =
        fixture.write_files(|files| files.retain(|name, _| name.starts_with("log") || name.starts_with("segment")));
    fs::create_dir(fixture.directory.join("lost+found")).unwrap();
    // The second open finds no file of a storage, as on a new volume.
    drop(open_mount_point(&fixture.directory));
    append_durably(&mut open_mount_point(&fixture.directory), b"first");
    let Contents { rows, records } = read_contents(&mut open_mount_point(&fixture.directory));
    assert!(rows.is_empty() && records == [b"first".to_vec()]);
    assert!(read_files(&fixture.directory.join("damaged")) == files && fixture.directory.join("lost+found").exists());
}

#[test]
fn volume_that_is_mounted_after_the_open_is_not_overwritten() {
    let fixture = Fixture::create(1);
    fixture.write_files(Files::clear);
    let mut storage = open_mount_point(&fixture.directory);
    fixture.write_files(|_| {});
    storage.append_record(b"first");
    assert!(storage.close().is_err());
    assert_eq!(read_contents(&mut open_mount_point(&fixture.directory)), fixture.contents);
}

#[test]
fn absent_target_of_a_link_is_created() {
    let parent = tempfile::tempdir().unwrap();
    let [link, target] = ["link", "target"].map(|name| parent.path().join(name));
    std::os::unix::fs::symlink("target", &link).unwrap();
    let mut storage = open_storage(&link);
    storage.append_record(b"first");
    storage.close().unwrap();
    assert_eq!(read_contents(&mut open_storage(&target)).records, [b"first".to_vec()]);
}

#[test]
fn torn_tail_is_cut_and_the_log_continues() {
    let fixture = Fixture::create(0);
    let (frame_bytes, header_bytes) = (176, 4096 + 112);
    for length in (0..5 * frame_bytes).step_by(8) {
        fixture.write_files(|files| files.get_mut("log-0").unwrap()[header_bytes + length..].fill(0));
        // A frame that lacks only parity is intact.
        let mut expected = fixture.contents.records[..(length + 32) / frame_bytes].to_vec();
        let mut storage = open_storage(&fixture.directory);
        assert_eq!(read_contents(&mut storage).records, expected);
        append_durably(&mut storage, b"next");
        drop(storage);
        expected.push(b"next".into());
        assert_eq!(read_contents(&mut open_storage(&fixture.directory)).records, expected);
    }
}

#[test]
fn newer_format_version_is_an_error_that_changes_nothing() {
    let fixture = Fixture::create(1);
    let files = fixture.write_files(|files| {
        files.remove("log-1");
        let header = files.get_mut("log-0").unwrap();
        header[8] = 7;
        let checksum = xxhash_rust::xxh3::xxh3_64(&header[..56]);
        header[56..64].copy_from_slice(&checksum.to_le_bytes());
    });
    let result = FileStorage::open(&fixture.directory, FileStorageOptions::default());
    assert!(matches!(result, Err(OpenError::UnsupportedVersion { version: 7, .. })));
    assert!(read_files(&fixture.directory) == files);
}

#[test]
fn the_scrub_finds_a_lost_block_that_nobody_reads() {
    let fixture = Fixture::create(2);
    let name = fixture.files.keys().find(|name| name.starts_with("segment")).unwrap();
    fixture.write_files(|files| files.get_mut(name).unwrap()[..512].fill(0));
    let mut storage = open_storage(&fixture.directory);
    storage.replay_log(&mut |_, _| {}).unwrap();
    assert_eq!(storage.get_holes(), []);
    compact_until(&mut storage, Liveness::Live, |storage| !storage.get_holes().is_empty());
    run_checkpoint(&mut storage);
    drop(storage);
    let mut storage = open_storage(&fixture.directory);
    let [hole] = &storage.get_holes().to_vec()[..] else { panic!("expected one hole") };
    assert!(fixture.directory.join(name).exists());
    storage.supply_rows(hole, fixture.contents.rows.clone(), true);
    run_checkpoint(&mut storage);
    compact_until(&mut storage, Liveness::Live, |_| !fixture.directory.join(name).exists());
    drop(storage);
    assert!(read_contents(&mut open_storage(&fixture.directory)).rows == fixture.contents.rows);
}

#[test]
fn segment_that_cannot_be_opened_is_a_hole_until_it_can() {
    let fixture = Fixture::create(2);
    let (name, bytes) = fixture.files.iter().find(|(name, _)| name.starts_with("segment")).unwrap();
    let path = fixture.directory.join(name);
    let replace_with_link_loop = || fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(&path, &path));
    for is_at_start in [false, true] {
        fixture.write_files(|_| {});
        is_at_start.then(replace_with_link_loop).transpose().unwrap();
        let mut storage = open_storage(&fixture.directory);
        (!is_at_start).then(replace_with_link_loop).transpose().unwrap();
        assert_eq!((read_contents(&mut storage).rows.len(), storage.get_holes().len()), (40, 1));
        run_checkpoint(&mut storage);
        fs::write(path.with_extension("new"), bytes).unwrap();
        fs::rename(path.with_extension("new"), &path).unwrap();
        compact_until(&mut storage, Liveness::Live, |storage| storage.get_holes().is_empty());
        assert!(scan_all_rows(&mut storage) == fixture.contents.rows);
    }
}

#[test]
fn lost_index_is_rebuilt_from_the_blocks() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("storage");
    let mut storage = open_storage(&directory);
    (0..200).for_each(|index| storage.put_row(&[index, 0], index.into(), &[index; 1000]));
    run_checkpoint(&mut storage);
    drop(storage);
    let (name, bytes) = read_files(&directory).into_iter().find(|(name, _)| name.starts_with("segment")).unwrap();
    // The first length loses the end of the index, and the second also the blocks from the fourth on.
    for (length, expected_count) in [(bytes.len() - 512, 200), (110_000, 99)] {
        fs::write(directory.join(&name), &bytes[..length]).unwrap();
        let mut storage = open_storage(&directory);
        assert_eq!(read_contents(&mut storage).rows.len(), expected_count);
        assert_eq!(storage.get_holes().len(), usize::from(expected_count < 200));
        storage.start_read(Read::from_key(vec![50, 0]), 1);
        wait_until(|| storage.poll_read().inspect(|(_, result)| assert_eq!(result.rows.len(), 1)).is_some());
    }
}

#[test]
fn nothing_becomes_durable_in_a_deleted_or_moved_directory() {
    let removals: [fn(&Path); 2] =
        [|path| fs::remove_dir_all(path).unwrap(), |path| fs::rename(path, path.with_extension("moved")).unwrap()];
    for remove_directory in removals {
        let fixture = Fixture::create(1);
        let mut storage = open_storage(&fixture.directory);
        append_durably(&mut storage, b"first");
        remove_directory(&fixture.directory);
        storage.append_record(b"second");
        storage.start_sync();
        wait_until(|| storage.create_monitor().get_failure().is_some() || storage.get_durable_count() == 2);
        assert_eq!(storage.get_durable_count(), 1);
    }
}

#[test]
fn an_idle_storage_notices_a_deleted_file() {
    let cases = ["log-0", "segment"].map(|prefix| {
        let fixture = Fixture::create(1);
        let mut storage = open_storage(&fixture.directory);
        append_durably(&mut storage, b"record");
        fs::remove_file(fixture.directory.join(fixture.files.keys().find(|name| name.starts_with(prefix)).unwrap()))
            .unwrap();
        (storage, fixture)
    });
    wait_until(|| cases.iter().all(|(storage, _)| storage.create_monitor().get_failure().is_some()));
}
