//! The crash semantics of `MemoryStorage`.

use super::*;
use listcast_storage::{DiskImage, LogItem};

fn list_keys(storage: &mut dyn Storage) -> Vec<u8> {
    scan_rows(storage, usize::MAX).0.keys().map(|(key, _)| key[0]).collect()
}

/// Returns the row keys and the concatenated records of `image`.
fn read_image(image: DiskImage) -> (Vec<u8>, Vec<u8>) {
    let mut storage = MemoryStorage::open(image);
    let mut records = Vec::new();
    storage
        .replay_log(&mut |_, item| {
            if let LogItem::Record(record) = item {
                records.extend_from_slice(record)
            }
        })
        .unwrap();
    (list_keys(&mut storage), records)
}

#[test]
fn crash_keeps_durable_records_and_applies_a_checkpoint_atomically() {
    let mut storage = MemoryStorage::open(DiskImage::default());
    let disk = storage.get_disk();
    storage.append_record(b"1");
    storage.start_sync();
    disk.complete_writes();
    storage.append_record(b"2");
    storage.put_row(b"a", 1, &[]);
    storage.start_checkpoint();
    storage.append_record(b"3");
    storage.put_row(b"b", 1, &[]);

    let crash = |kept_unsynced_count, is_checkpoint_applied| {
        read_image(disk.capture_image(CrashOutcome { kept_unsynced_count, is_checkpoint_applied }))
    };
    assert_eq!(crash(0, false), (vec![], b"1".to_vec()));
    assert_eq!(crash(9, false), (vec![], b"123".to_vec()));
    assert_eq!(crash(0, true), (b"a".to_vec(), vec![]));
    assert_eq!(crash(9, true), (b"a".to_vec(), b"3".to_vec()));
}

#[test]
fn row_staged_during_a_checkpoint_outlives_its_deletions() {
    let mut storage = MemoryStorage::open(DiskImage::default());
    storage.put_row(b"a", 1, &[]);
    storage.put_row(b"b", 1, &[]);
    storage.discard_rows(KeyRange::all().into());
    storage.start_checkpoint();
    storage.put_row(b"b", 1, &[]);
    assert_eq!(list_keys(&mut storage), b"b");
    storage.get_disk().complete_checkpoint();
    assert_eq!(list_keys(&mut storage), b"b");
}
