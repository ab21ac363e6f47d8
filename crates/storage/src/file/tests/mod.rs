//! Helpers for the tests of [`FileStorage`].

mod damage;
mod faults;
mod import;

use super::{FileStorage, FileStorageOptions};
use crate::{KeyRange, Liveness, LogItem, MaintenanceRequest, Read, Region, Row, Storage};
use std::path::Path;
use std::time::{Duration, Instant};

/// Everything that a reopened storage returns.
#[derive(Clone, Debug, Default, PartialEq)]
struct Contents {
    rows: Vec<Row>,
    /// An empty record stands for lost ones.
    records: Vec<Vec<u8>>,
}

fn open_storage(directory: &Path) -> FileStorage {
    FileStorage::open(directory, FileStorageOptions::default()).unwrap()
}

fn scan_all_rows(storage: &mut FileStorage) -> Vec<Row> {
    let (mut rows, mut remaining) = (Vec::new(), vec![Region::from(KeyRange::all())]);
    while let Some(region) = remaining.pop() {
        storage.start_read(Read::Scan(region.clone()), usize::MAX);
        wait_until(|| {
            let Some((_, result)) = storage.poll_read() else { return false };
            remaining.extend(region.subtract(&result.covered));
            rows.extend(result.rows);
            true
        });
    }
    rows
}

fn read_contents(storage: &mut FileStorage) -> Contents {
    let mut records = Vec::new();
    storage
        .replay_log(&mut |_, item| {
            records.push(if let LogItem::Record(record) = item { record.to_vec() } else { Vec::new() })
        })
        .unwrap();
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

/// Runs a compaction in which every row has `liveness`, until `condition` holds.
fn compact_until(storage: &mut FileStorage, liveness: Liveness, condition: impl Fn(&FileStorage) -> bool) {
    storage.start_compaction();
    wait_until(|| {
        match storage.poll_maintenance() {
            Some(MaintenanceRequest::ClassifyRows(rows)) => storage.submit_liveness(vec![liveness; rows.len()]),
            Some(MaintenanceRequest::ConfirmCompaction) => assert!(storage.finish_compaction(true)),
            _ => {}
        }
        condition(storage)
    });
}

fn run_checkpoint(storage: &mut FileStorage) {
    storage.start_checkpoint();
    wait_until(|| !storage.is_checkpoint_running());
}
