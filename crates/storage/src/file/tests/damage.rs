//! Damaged files give the original contents or an empty storage, and nothing in between.

use super::*;
use crate::file::OpenError;
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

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
            (0..40).for_each(|index| storage.put_row(&[round, index], vec![0xa0 + round; 200].into()));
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

    /// Opens the damaged files, checks the outcome, and returns whether they were moved aside.
    fn is_detected(&self, damage: impl FnOnce(&mut Files)) -> bool {
        let files = self.write_files(damage);
        let contents = read_contents(&mut open_storage(&self.directory));
        if self.directory.exists() {
            assert!(contents == self.contents, "undetected damage changed the contents");
            return false;
        }
        assert_eq!(contents, Contents::default());
        assert!(read_files(&self.directory.with_extension("damaged")) == files, "the damaged files were changed");
        true
    }

    fn is_bit_flip_detected(&self, name: &str, offset: usize, bit: usize) -> bool {
        self.is_detected(|files| files.get_mut(name).unwrap()[offset] ^= 1 << bit)
    }
}

#[test]
fn bit_flips_in_the_log_are_detected_or_harmless() {
    let fixture = Fixture::create(2);
    for offset in (0..64).step_by(3) {
        assert!(fixture.is_bit_flip_detected("log-0", offset, offset % 8));
    }
    let offsets = (0..64).step_by(5).chain((4096..4800).step_by(3));
    assert!(offsets.filter(|offset| fixture.is_bit_flip_detected("log-1", *offset, offset % 8)).count() > 150);
}

#[test]
fn bit_flips_in_the_row_store_are_detected_or_harmless() {
    let fixture = Fixture::create(2);
    // The byte at offset 9 selects redb's current commit.
    (0..8).for_each(|bit| _ = fixture.is_bit_flip_detected("rows.redb", 9, bit));
    let file_bytes = fixture.files["rows.redb"].len();
    let offsets = (0..320).step_by(3).chain((320..file_bytes).step_by(file_bytes / 200));
    assert!(offsets.filter(|offset| fixture.is_bit_flip_detected("rows.redb", *offset, offset % 8)).count() > 20);
}

#[test]
fn missing_and_truncated_files_are_detected() {
    for checkpoint_count in 0..3 {
        let fixture = Fixture::create(checkpoint_count);
        for (name, bytes) in &fixture.files {
            assert!(fixture.is_detected(|files| drop(files.remove(name))), "{name}");
            for length in [0, 1, 63, 64, 4095, 4096, 4200, 8192, bytes.len() / 2, bytes.len() - 4096, bytes.len() - 1] {
                let is_detected = fixture.is_detected(|files| files.get_mut(name).unwrap().truncate(length));
                assert!(is_detected || length >= bytes.len() || name == "rows.redb", "{name} at {length}");
            }
        }
    }
}

#[test]
fn files_that_do_not_belong_together_are_detected() {
    let (fixture, other) = (Fixture::create(3), Fixture::create(3));
    let is_replacement_detected =
        |name: &str, source: &Files| fixture.is_detected(|files| drop(files.insert(name.into(), source[name].clone())));
    for name in fixture.files.keys() {
        assert!(is_replacement_detected(name, &other.files), "{name}");
        assert!(is_replacement_detected(name, &fixture.files_after_checkpoints[0]), "{name}");
    }
    assert!(is_replacement_detected("rows.redb", &fixture.files_after_checkpoints[1]));
}

#[test]
fn torn_tail_is_cut_and_the_log_continues() {
    let fixture = Fixture::create(0);
    let (frame_bytes, header_bytes) = (96, 4096);
    for length in (0..5 * frame_bytes).step_by(7) {
        fixture.write_files(|files| files.get_mut("log-1").unwrap()[header_bytes + length..].fill(0));
        let mut expected = fixture.contents.records[..length / frame_bytes].to_vec();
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
        header[8] = 2;
        let checksum = xxhash_rust::xxh3::xxh3_64(&header[..56]);
        header[56..64].copy_from_slice(&checksum.to_le_bytes());
    });
    let result = FileStorage::open(&fixture.directory, FileStorageOptions::default());
    assert!(matches!(result, Err(OpenError::UnsupportedVersion { version: 2, .. })));
    assert!(read_files(&fixture.directory) == files);
}

#[test]
fn damage_after_the_open_fails_the_read_and_empties_the_next_open() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("storage");
    let mut storage = open_storage(&directory);
    // More than the cache holds.
    (0..2000u32).for_each(|index| storage.put_row(&index.to_be_bytes(), vec![0xa5; 1000].into()));
    run_checkpoint(&mut storage);
    let path = directory.join("rows.redb");
    let original = fs::read(&path).unwrap();
    fs::write(&path, original.iter().map(|&byte| if byte == 0xa5 { 0xa4 } else { byte }).collect::<Vec<_>>()).unwrap();
    assert!(storage.scan_rows(&[], &[0xff], usize::MAX).is_err());
    assert!(storage.create_monitor().get_failure().is_some());
    drop(storage);
    assert_eq!(read_contents(&mut open_storage(&directory)), Contents::default());
}
