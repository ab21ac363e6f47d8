//! A full disk, failing syncs, slow checkpoints and power loss.

use super::*;
use crate::StorageHealth;
use crate::file::disk::{Disk, DiskSpace, SystemDisk};
use parking_lot::Mutex;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

#[derive(Debug, Default)]
struct Faults {
    is_full: bool,
    /// The names of the threads whose writes, or syncs, fail or block.
    full_thread: Option<&'static str>,
    failing_sync_thread: Option<&'static str>,
    blocked_sync_thread: Option<&'static str>,
    /// The number of writes after which the next is torn and all later ones fail.
    writes_until_crash: Option<usize>,
    has_crashed: bool,
    /// The size beyond which the files of a directory cannot grow.
    size_limit: Option<(u64, std::path::PathBuf)>,
    /// The size of a file system that has only the subdirectories of this directory.
    file_system: Option<(u64, std::path::PathBuf)>,
    is_at_thread_limit: bool,
    are_removals_failing: bool,
    /// A directory whose own file system is full, unlike those of its subdirectories.
    full_directory: Option<std::path::PathBuf>,
}

impl Faults {
    fn get_file_system_space(&self) -> Option<DiskSpace> {
        let (total_bytes, parent) = self.file_system.as_ref()?;
        let used_bytes = parent.read_dir().unwrap().map(|entry| get_directory_bytes(&entry.unwrap().path())).sum();
        Some(DiskSpace { total_bytes: *total_bytes, available_bytes: total_bytes.saturating_sub(used_bytes) })
    }
}

#[derive(Debug, Default)]
struct FaultyDisk(Mutex<Faults>);

fn is_current_thread(name: Option<&str>) -> bool {
    name.is_some() && std::thread::current().name() == name
}

fn get_directory_bytes(directory: &Path) -> u64 {
    directory.read_dir().into_iter().flatten().filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum()
}

impl Disk for FaultyDisk {
    fn write_at(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut faults = self.0.lock();
        let growth_bytes = (offset + bytes.len() as u64).saturating_sub(file.metadata()?.len());
        let is_over_limit = (faults.size_limit.as_ref())
            .is_some_and(|(max_bytes, directory)| get_directory_bytes(directory) + growth_bytes > *max_bytes);
        let is_over_limit =
            is_over_limit || faults.get_file_system_space().is_some_and(|space| space.available_bytes < growth_bytes);
        if is_over_limit || faults.is_full || faults.has_crashed || is_current_thread(faults.full_thread) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if faults.writes_until_crash == Some(0) {
            faults.has_crashed = true;
            file.write_all_at(&bytes[..bytes.len() / 8192 * 4096], offset)?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        faults.writes_until_crash = faults.writes_until_crash.map(|count| count - 1);
        file.write_all_at(bytes, offset)
    }

    fn sync_file(&self, _: &File) -> io::Result<()> {
        wait_until(|| !is_current_thread(self.0.lock().blocked_sync_thread));
        if is_current_thread(self.0.lock().failing_sync_thread) { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        if self.0.lock().are_removals_failing {
            Err(rustix::io::Errno::IO.into())
        } else {
            SystemDisk.remove_file(path)
        }
    }

    fn spawn_writer(&self, write: Box<dyn FnOnce() + Send>) -> io::Result<()> {
        if self.0.lock().is_at_thread_limit {
            Err(rustix::io::Errno::AGAIN.into())
        } else {
            SystemDisk.spawn_writer(write)
        }
    }

    fn get_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let faults = self.0.lock();
        if let Some(space) = faults.get_file_system_space() {
            return Ok(space);
        }
        let is_full = faults.is_full
            || faults.full_directory.as_deref() == Some(path)
            || faults
                .size_limit
                .as_ref()
                .is_some_and(|(max_bytes, directory)| get_directory_bytes(directory) > max_bytes / 4 * 3);
        Ok(DiskSpace { total_bytes: 1 << 40, available_bytes: if is_full { 0 } else { 1 << 39 } })
    }
}

struct Fixture {
    parent: tempfile::TempDir,
    disk: Arc<FaultyDisk>,
}

impl Fixture {
    fn create() -> Self {
        Self { parent: tempfile::tempdir().unwrap(), disk: Arc::default() }
    }

    fn open_with_quota(&self, quota_bytes: Option<u64>) -> FileStorage {
        let options = FileStorageOptions { quota_bytes, ..FileStorageOptions::default() };
        FileStorage::open_on_disk(self.parent.path().join("storage"), options, self.disk.clone()).unwrap()
    }

    fn open_storage(&self) -> FileStorage {
        self.open_with_quota(None)
    }

    fn set_faults(&self, faults: Faults) {
        *self.disk.0.lock() = faults;
    }
}

fn wait_for_retry(storage: &FileStorage) {
    let get_error_count = || storage.backend.shared.observed.write_error_count.load(Ordering::Relaxed);
    let initial_count = get_error_count();
    wait_until(|| get_error_count() > initial_count + 1);
    assert_eq!(storage.get_health(), StorageHealth::Full);
}

#[test]
fn failed_log_write_or_sync_is_not_durable_until_a_retry_succeeds() {
    let fixture = Fixture::create();
    let mut storage = fixture.open_storage();
    let faults = [
        Faults { is_full: true, ..Faults::default() },
        Faults { failing_sync_thread: Some("listcast-log"), ..Faults::default() },
        Faults { is_full: true, ..Faults::default() },
    ];
    for faults in faults {
        let is_device_error = !faults.is_full;
        fixture.set_faults(faults);
        let record_count = storage.append_record(b"record");
        storage.start_sync();
        wait_for_retry(&storage);
        assert_eq!(storage.are_writes_failing(), is_device_error);
        assert_eq!(storage.get_durable_count(), record_count - 1);
        fixture.set_faults(Faults::default());
        wait_until(|| storage.get_durable_count() == record_count && storage.get_health() == StorageHealth::Healthy);
        assert!(!storage.are_writes_failing());
    }
    drop(storage);
    assert_eq!(read_contents(&mut fixture.open_storage()).records, [b"record"; 3]);
}

#[test]
fn log_grows_into_the_last_free_blocks() {
    let fixture = Fixture::create();
    let (mut storage, directory) = (fixture.open_storage(), fixture.parent.path().join("storage"));
    append_durably(&mut storage, &[1; 200 << 10]);
    let size_limit = Some((get_directory_bytes(&directory) + (128 << 10), directory));
    fixture.set_faults(Faults { size_limit, ..Faults::default() });
    (0..15).for_each(|_| append_durably(&mut storage, &[2; 10 << 10]));
    drop(storage);
    assert_eq!(read_contents(&mut fixture.open_storage()).records.len(), 16);
}

#[test]
fn checkpoint_waits_for_space_while_reads_and_syncs_continue() {
    let fixture = Fixture::create();
    let mut storage = fixture.open_storage();
    for round in 1..=2u8 {
        fixture.set_faults(Faults { full_thread: Some("listcast-rows"), ..Faults::default() });
        (0..200).for_each(|index| storage.put_row(&[round, index], 1, &[index; 5000]));
        let expected = scan_all_rows(&mut storage);
        storage.start_checkpoint();
        wait_for_retry(&storage);
        append_durably(&mut storage, b"record");
        assert!(storage.is_checkpoint_running() && scan_all_rows(&mut storage) == expected);
        fixture.set_faults(Faults::default());
        wait_until(|| !storage.is_checkpoint_running());
        drop(storage);
        storage = fixture.open_storage();
        assert!(read_contents(&mut storage) == Contents { rows: expected, records: vec![b"record".into()] });
    }
}

#[test]
fn restart_on_a_full_disk_keeps_the_data_and_resumes() {
    let fixture = Fixture::create();
    let mut storage = fixture.open_storage();
    storage.put_row(b"key", 1, b"value");
    run_checkpoint(&mut storage);
    append_durably(&mut storage, b"record");
    fixture.set_faults(Faults { is_full: true, ..Faults::default() });
    storage.append_record(b"lost");
    assert!(storage.close().is_err());

    let mut storage = fixture.open_storage();
    let rows = vec![Row { key: "key".into(), index: 1, value: "value".into() }];
    assert_eq!(read_contents(&mut storage), Contents { rows: rows.clone(), records: vec![b"record".into()] });
    assert_eq!(storage.get_health(), StorageHealth::Full);
    fixture.set_faults(Faults::default());
    wait_until(|| storage.get_health() == StorageHealth::Healthy);
    run_checkpoint(&mut storage);
    drop(storage);
    assert_eq!(read_contents(&mut fixture.open_storage()), Contents { rows, records: Vec::new() });
}

#[test]
fn blocked_checkpoint_delays_no_sync_and_a_failed_one_is_repeated() {
    let fixture = Fixture::create();
    let mut storage = fixture.open_storage();
    storage.put_row(b"first", 1, b"value");
    run_checkpoint(&mut storage);
    fixture.set_faults(Faults { blocked_sync_thread: Some("listcast-rows"), ..Faults::default() });
    storage.put_row(b"second", 1, b"value");
    storage.start_checkpoint();
    for _ in 0..50 {
        append_durably(&mut storage, b"record");
        assert_eq!(scan_all_rows(&mut storage).len(), 2);
    }
    fixture.set_faults(Faults { failing_sync_thread: Some("listcast-rows"), ..Faults::default() });
    wait_for_retry(&storage);
    assert!(storage.is_checkpoint_running());
    fixture.set_faults(Faults::default());
    wait_until(|| !storage.is_checkpoint_running());
    drop(storage);
    assert_eq!(read_contents(&mut fixture.open_storage()).records.len(), 50);
}

#[test]
fn quota_counts_staged_and_stored_rows_until_they_are_deleted() {
    let fixture = Fixture::create();
    let mut storage = fixture.open_with_quota(Some(1000));
    assert_eq!(storage.get_health(), StorageHealth::Healthy);
    storage.put_row(b"key", 1, &[0; 1000]);
    assert_eq!(storage.get_health(), StorageHealth::Full);
    run_checkpoint(&mut storage);
    assert_eq!(storage.get_health(), StorageHealth::Full);
    compact_until(&mut storage, Liveness::Dead, |storage| storage.get_health() == StorageHealth::Healthy);
}

#[test]
fn dead_segments_are_freed_on_a_disk_without_a_free_byte() {
    let fixture = Fixture::create();
    let mut storage = fixture.open_storage();
    (0..200).for_each(|index| storage.put_row(&[0, index], 1, &[index; 5000]));
    run_checkpoint(&mut storage);
    let directory = fixture.parent.path().join("storage");
    fixture.set_faults(Faults { size_limit: Some((get_directory_bytes(&directory), directory)), ..Faults::default() });
    (0..100).for_each(|index| storage.put_row(&[1, index], 2, &[index; 5000]));
    storage.start_checkpoint();
    wait_for_retry(&storage);
    compact_until(&mut storage, Liveness::Dead, |storage| storage.get_health() == StorageHealth::Healthy);
    assert!(!storage.is_checkpoint_running());
    drop(storage);
    assert_eq!(read_contents(&mut fixture.open_storage()).rows.len(), 100);
}

#[test]
fn reserve_file_lets_the_log_grow_on_a_disk_that_another_program_has_filled() {
    let fixture = Fixture::create();
    let (mut storage, directory) = (fixture.open_storage(), fixture.parent.path().join("storage"));
    (0..17).for_each(|index| storage.put_row(&[index], 1, &vec![index; 1 << 20]));
    run_checkpoint(&mut storage);
    wait_until(|| directory.join("reserve").metadata().is_ok_and(|metadata| metadata.len() == 1 << 20));
    fixture.set_faults(Faults { size_limit: Some((get_directory_bytes(&directory), directory)), ..Faults::default() });
    append_durably(&mut storage, &vec![1; 512 << 10]);
}

#[test]
fn failed_sync_at_the_open_is_an_error_that_sets_nothing_aside() {
    let fixture = Fixture::create();
    append_durably(&mut fixture.open_storage(), b"record");
    fixture.set_faults(Faults { failing_sync_thread: Some("opener"), ..Faults::default() });
    let (directory, disk) = (fixture.parent.path().join("storage"), fixture.disk.clone());
    let open = move || FileStorage::open_on_disk(directory, FileStorageOptions::default(), disk).err();
    let error = std::thread::Builder::new().name("opener".into()).spawn(open).unwrap().join().unwrap();
    assert!(error.unwrap().to_string().contains("Input/output error"));
    assert_eq!(read_contents(&mut fixture.open_storage()).records, [b"record"]);
}

/// Appends numbered records from `first_number`, and checkpoints them as one row each, until the disk crashes or
/// `record_count` are written. Returns the number after the last durable record.
fn write_until_crash(fixture: &Fixture, storage: &mut FileStorage, first_number: u8, record_count: u8) -> u8 {
    let has_crashed = || fixture.disk.0.lock().has_crashed;
    for number in first_number..first_number + record_count {
        let appended_count = storage.append_record(&[number; 9000]);
        if number % 3 == 0 {
            (0..=number).for_each(|key| storage.put_row(&[key], 1, &[key; 500]));
            storage.start_checkpoint();
        }
        storage.start_sync();
        let is_checkpoint_due = number % 3 == 2;
        let is_done =
            || storage.get_durable_count() == appended_count && !(is_checkpoint_due && storage.is_checkpoint_running());
        wait_until(|| is_done() || has_crashed());
        if has_crashed() {
            break;
        }
    }
    first_number + storage.get_durable_count() as u8
}

fn check_two_crashes(writes_until_crash: usize) {
    let fixture = Fixture::create();
    let (mut storage, mut next_number) = (fixture.open_storage(), 0);
    for writes_until_crash in [Some(writes_until_crash), Some(writes_until_crash * 7 % 31), None] {
        fixture.set_faults(Faults { writes_until_crash, ..Faults::default() });
        let durable_number = write_until_crash(&fixture, &mut storage, next_number, 10);
        drop(storage);
        fixture.set_faults(Faults::default());
        storage = fixture.open_storage();
        let Contents { rows, records } = read_contents(&mut storage);
        let numbers: Vec<u8> =
            rows.iter().map(|row| row.key[0]).chain(records.iter().map(|record| record[0])).collect();
        next_number = numbers.len() as u8;
        assert_eq!(numbers, Vec::from_iter(0..next_number));
        assert!(next_number >= durable_number, "a durable record was lost");
        assert!(!fixture.parent.path().join("storage.damaged").exists(), "a crash was taken for damage");
    }
}

#[test]
fn crash_at_any_write_keeps_every_durable_record() {
    // The cases run in parallel because each waits for a retry interval.
    std::thread::scope(|scope| {
        for first_count in 0..10 {
            scope.spawn(move || (first_count..80).step_by(10).for_each(check_two_crashes));
        }
    });
}

/// Puts `count` records of 5,000 bytes.
fn put_records(storage: &mut FileStorage, count: u16, value: u8) {
    (0..count).for_each(|index| storage.put_state(&[&index.to_be_bytes()[..], &[0]].concat(), &[value; 5000]));
}

fn get_segment_bytes(storage: &FileStorage) -> u64 {
    storage.backend.shared.observed.row_bytes.load(Ordering::Relaxed)
}

#[test]
fn dead_rows_are_freed_although_the_rewrite_of_the_state_does_not_fit() {
    let fixture = Fixture::create();
    let mut storage = fixture.open_with_quota(Some(2 << 20));
    (0..200).for_each(|index| storage.put_row(&[0, index], 1, &[index; 5000]));
    for value in [1, 2] {
        put_records(&mut storage, 100, value);
        run_checkpoint(&mut storage);
    }
    let (directory, initial_bytes) = (fixture.parent.path().join("storage"), get_segment_bytes(&storage));
    fixture.set_faults(Faults { size_limit: Some((get_directory_bytes(&directory), directory)), ..Faults::default() });
    compact_until(&mut storage, Liveness::Dead, |storage| get_segment_bytes(storage) < initial_bytes - 1_000_000);
}

#[test]
fn state_is_compacted_in_less_space_than_it_takes() {
    let fixture = Fixture::create();
    let mut storage = fixture.open_with_quota(Some(16 << 20));
    for value in [1, 2] {
        put_records(&mut storage, 1000, value);
        run_checkpoint(&mut storage);
    }
    let directory = fixture.parent.path().join("storage");
    let size_limit = Some((get_directory_bytes(&directory) + (600 << 10), directory));
    fixture.set_faults(Faults { size_limit, ..Faults::default() });
    compact_until(&mut storage, Liveness::Live, |storage| get_segment_bytes(storage) < 5_200_000);
    drop(storage);
    let mut values = Vec::new();
    let mut collect_value = |item: crate::StateItem| match item {
        crate::StateItem::Record(_, value) => values.push(value[0]),
        lost => panic!("{lost:?}"),
    };
    fixture.open_storage().load_state(&mut collect_value).unwrap();
    assert_eq!(values, [2; 1000]);
}

#[test]
fn checkpoint_that_does_not_fit_leaves_the_free_space_to_the_log() {
    let fixture = Fixture::create();
    let (mut storage, parent) = (fixture.open_storage(), fixture.parent.path().to_owned());
    append_durably(&mut storage, b"record");
    fixture.set_faults(Faults { file_system: Some((4 << 20, parent)), ..Faults::default() });
    (0..1000u16).for_each(|index| storage.put_row(&index.to_be_bytes(), 1, &[1; 5000]));
    storage.start_checkpoint();
    wait_for_retry(&storage);
    append_durably(&mut storage, &vec![1; 2 << 20]);
}

#[test]
fn storage_that_was_set_aside_yields_its_space_only_when_that_is_needed() {
    let fixture = Fixture::create();
    let (parent, damaged_directory) = (fixture.parent.path().to_owned(), fixture.parent.path().join("storage.damaged"));
    std::fs::create_dir(&damaged_directory).unwrap();
    (0..6).for_each(|id| std::fs::write(damaged_directory.join(format!("segment-{id}")), vec![1; 1 << 20]).unwrap());
    fixture.set_faults(Faults { file_system: Some((10 << 20, parent)), ..Faults::default() });
    let mut storage = fixture.open_storage();
    for (first_key, expected_bytes) in [(0u16, 6 << 20), (400, 5 << 20), (800, 3 << 20)] {
        assert!(storage.get_space().get_free_bytes() > 2_000_000);
        (first_key..first_key + 400).for_each(|key| storage.put_row(&key.to_be_bytes(), 1, &[1; 5000]));
        run_checkpoint(&mut storage);
        assert_eq!(get_directory_bytes(&damaged_directory), expected_bytes);
    }
}

#[test]
fn checkpoint_completes_at_the_limit_on_threads() {
    let fixture = Fixture::create();
    fixture.set_faults(Faults { is_at_thread_limit: true, ..Faults::default() });
    let mut storage = fixture.open_storage();
    storage.put_row(b"key", 1, b"value");
    run_checkpoint(&mut storage);
    drop(storage);
    assert_eq!(read_contents(&mut fixture.open_storage()).rows.len(), 1);
}

#[test]
fn failed_sync_makes_the_storage_full() {
    let fixture = Fixture::create();
    let mut storage = fixture.open_storage();
    append_durably(&mut storage, b"record");
    assert!(!storage.get_space().is_scarce());
    fixture.set_faults(Faults { failing_sync_thread: Some("listcast-log"), ..Faults::default() });
    storage.append_record(b"record");
    storage.start_sync();
    wait_for_retry(&storage);
    assert!(storage.are_writes_failing() && storage.get_space().get_free_bytes() == 0);
}

#[test]
fn space_is_that_of_the_storage_if_it_is_a_mount_point() {
    let fixture = Fixture::create();
    append_durably(&mut fixture.open_storage(), b"record");
    fixture.set_faults(Faults { full_directory: Some(fixture.parent.path().into()), ..Faults::default() });
    assert!(!fixture.open_storage().get_space().is_scarce());
}

#[test]
fn failed_removal_of_a_segment_is_retried() {
    let fixture = Fixture::create();
    let (mut storage, directory) = (fixture.open_storage(), fixture.parent.path().join("storage"));
    let count_segments = || {
        let names = directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with(crate::segment::FILE_PREFIX)).count()
    };
    storage.put_row(b"key", 1, b"value");
    run_checkpoint(&mut storage);
    fixture.set_faults(Faults { are_removals_failing: true, ..Faults::default() });
    storage.discard_rows(KeyRange::all().into());
    run_checkpoint(&mut storage);
    assert_eq!(count_segments(), 1);
    fixture.set_faults(Faults::default());
    wait_until(|| count_segments() == 0);
}
