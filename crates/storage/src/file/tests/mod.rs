//! Helpers for the tests of [`FileStorage`].

mod damage;
mod faults;
mod model;

use super::{FileStorage, FileStorageOptions};
use crate::{Row, Storage};
use std::path::Path;
use std::time::{Duration, Instant};

/// Everything that a reopened storage returns.
#[derive(Clone, Debug, Default, PartialEq)]
struct Contents {
    rows: Vec<Row>,
    records: Vec<Vec<u8>>,
}

fn open_storage(directory: &Path) -> FileStorage {
    FileStorage::open(directory, FileStorageOptions::default()).unwrap()
}

fn scan_all_rows(storage: &FileStorage) -> Vec<Row> {
    storage.scan_rows(&[], &[0xff; 8], usize::MAX).unwrap()
}

fn read_contents(storage: &mut FileStorage) -> Contents {
    let mut records = Vec::new();
    storage.replay_log(&mut |_, record| records.push(record.to_vec())).unwrap();
    Contents { rows: scan_all_rows(storage), records }
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not become true within the timeout");
        std::thread::sleep(Duration::from_micros(200));
    }
}

fn append_durably(storage: &mut FileStorage, record: &[u8]) {
    let record_count = storage.append_record(record);
    storage.start_sync();
    wait_until(|| storage.get_durable_count() == record_count);
}

fn run_checkpoint(storage: &mut FileStorage) {
    storage.start_checkpoint();
    wait_until(|| !storage.is_checkpoint_running());
}
