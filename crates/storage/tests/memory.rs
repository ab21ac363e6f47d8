//! The crash semantics of `MemoryStorage`.

use bytes::Bytes;
use listcast_storage::{CrashOutcome, DiskImage, MemoryStorage, Storage};

fn list_keys(storage: &dyn Storage) -> Vec<u8> {
    storage.scan_rows(b"a", b"z", usize::MAX).unwrap().iter().map(|(key, _)| key[0]).collect()
}

/// Returns the row keys and the concatenated records of `image`.
fn read_image(image: DiskImage) -> (Vec<u8>, Vec<u8>) {
    let mut storage = MemoryStorage::open(image);
    let mut records = Vec::new();
    storage.replay_log(&mut |_, record| records.extend_from_slice(record)).unwrap();
    (list_keys(&storage), records)
}

#[test]
fn crash_keeps_durable_records_and_applies_a_checkpoint_atomically() {
    let mut storage = MemoryStorage::open(DiskImage::default());
    let disk = storage.get_disk();
    storage.append_record(b"1");
    storage.start_sync();
    disk.complete_writes();
    storage.append_record(b"2");
    storage.put_row(b"a", Bytes::new());
    storage.start_checkpoint();
    storage.append_record(b"3");
    storage.put_row(b"b", Bytes::new());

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
    storage.put_row(b"a", Bytes::new());
    storage.put_row(b"b", Bytes::new());
    storage.delete_rows(b"a", b"z");
    storage.start_checkpoint();
    storage.put_row(b"b", Bytes::new());
    assert_eq!(list_keys(&storage), b"ab");
    storage.get_disk().complete_checkpoint();
    assert_eq!(list_keys(&storage), b"b");
}
