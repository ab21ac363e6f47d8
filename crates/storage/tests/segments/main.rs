//! Tests of the engine and the scheduler, through the storage in memory.

mod damage;
mod memory;
mod model;
mod scheduler;

use listcast_storage::{
    CrashOutcome, KeyRange, Liveness, MaintenanceRequest, MemoryStorage, Read, ReadResult, Region, Row, StateItem,
    Storage,
};
use std::collections::BTreeMap;

/// Gives blocks of 256 bytes, and segments of 16 KiB.
const SIZE_SHIFT: u32 = 12;

type Rows = BTreeMap<(Vec<u8>, u64), Vec<u8>>;

fn create_storage() -> MemoryStorage {
    let storage = MemoryStorage::new();
    storage.get_disk().set_size_shift(SIZE_SHIFT);
    storage
}

fn restart_storage(storage: &MemoryStorage) -> MemoryStorage {
    let storage = MemoryStorage::open_automatic(storage.get_disk().capture_image(CrashOutcome::default()));
    storage.get_disk().set_size_shift(SIZE_SHIFT);
    storage
}

fn run_read(storage: &mut dyn Storage, read: Read, max_bytes: usize) -> ReadResult {
    let id = storage.start_read(read, max_bytes);
    let (finished_id, result) = storage.poll_read().unwrap();
    assert_eq!(finished_id, id);
    result
}

/// Returns every row, and the regions that are incomplete.
fn scan_rows(storage: &mut dyn Storage, max_bytes: usize) -> (Rows, Vec<Region>) {
    let (mut rows, mut incomplete, mut remaining) = (Rows::new(), Vec::new(), vec![Region::from(KeyRange::all())]);
    while let Some(region) = remaining.pop() {
        let result = run_read(storage, Read::Scan(region.clone()), max_bytes);
        assert!(result.rows.iter().all(|row| result.covered.contains(&row.key, row.index)));
        rows.extend(result.rows.iter().map(|Row { key, index, value }| ((key.to_vec(), *index), value.to_vec())));
        remaining.extend(region.subtract(&result.covered));
        incomplete.extend((!result.is_complete).then_some(result.covered));
    }
    (rows, incomplete)
}

/// Returns the records, and the ranges that are lost.
fn load_state(storage: &mut dyn Storage) -> (BTreeMap<Vec<u8>, Vec<u8>>, Vec<KeyRange>) {
    let (mut records, mut lost) = (BTreeMap::new(), Vec::new());
    let mut collect_item = |item: StateItem| match item {
        StateItem::Record(key, value) => assert!(records.insert(key.to_vec(), value.to_vec()).is_none()),
        StateItem::Lost(keys) => lost.push(keys),
    };
    storage.load_state(&mut collect_item).unwrap();
    (records, lost)
}

/// Answers one request, and returns whether there was one.
fn answer_request(storage: &mut dyn Storage, classify_row: impl Fn(&[u8], u64) -> Liveness) -> bool {
    match storage.poll_maintenance() {
        Some(MaintenanceRequest::ClassifyRows(rows)) => {
            storage.submit_liveness(rows.iter().map(|(key, index)| classify_row(key, *index)).collect());
        }
        Some(MaintenanceRequest::ConfirmCompaction) => _ = storage.finish_compaction(true),
        Some(_) => {}
        None => return false,
    }
    true
}
