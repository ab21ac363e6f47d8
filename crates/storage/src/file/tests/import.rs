//! The replacement of a storage of format version 1. `crates/cli/tests/fixtures` has real ones.

use super::*;
use crate::{StorageError, copy_unchanged, import_version_1};
use std::fs;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Writes a log with one record, which follows `checkpoint_count` checkpoints.
fn write_old_log(directory: &Path, checkpoint_count: u64) {
    let encode_checked = |fields: &[u64], seed| {
        let bytes: Vec<u8> = fields.iter().flat_map(|field| field.to_le_bytes()).collect();
        [&bytes[..], &xxh3_64_with_seed(&bytes, seed).to_le_bytes()].concat()
    };
    fs::create_dir(directory).unwrap();
    for generation in [0, 1] {
        let mut file = encode_checked(&[u64::from_le_bytes(*b"LISTCAST"), 1, 7, generation, 0, 4096, 4096], 0);
        file.resize(4096, 0);
        let payload = b"\x03\0\0\0old";
        file.extend(encode_checked(&[payload.len() as u64, checkpoint_count, xxh3_64(payload)], 4096));
        fs::write(directory.join(format!("log-{generation}")), [&file[..], payload].concat()).unwrap();
    }
}

#[test]
fn import_that_was_interrupted_at_any_step_is_completed() {
    // The extensions of the old and of the new directory after each step.
    for extensions in [["", "converted"], ["replaced", "converted"], ["replaced", ""]] {
        let parent = tempfile::tempdir().unwrap();
        let (directory, scratch) = (parent.path().join("storage"), parent.path().join("scratch"));
        write_old_log(&directory.with_extension(extensions[0]), 0);
        write_old_log(&scratch, 0);
        import_version_1(&scratch, copy_unchanged).unwrap();
        fs::rename(scratch, directory.with_extension(extensions[1])).unwrap();
        import_version_1(&directory, copy_unchanged).unwrap();
        assert_eq!(read_contents(&mut open_storage(&directory)).records, [b"old"]);
        assert_eq!(parent.path().read_dir().unwrap().count(), 1);
    }
}

#[test]
fn failed_conversion_keeps_the_old_storage() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("storage");
    write_old_log(&directory, 0);
    assert!(
        import_version_1(&directory, |_, target| target.run_checkpoint().and(Err(StorageError("injected".into()))))
            .is_err()
    );
    assert!(FileStorage::open(&directory, FileStorageOptions::default()).is_err());
    import_version_1(&directory, copy_unchanged).unwrap();
    assert_eq!(read_contents(&mut open_storage(&directory)).records, [b"old"]);
}

#[test]
fn row_store_in_an_unknown_format_is_an_error_that_sets_nothing_aside() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("storage");
    write_old_log(&directory, 1);
    fs::write(directory.join("rows.redb"), [1; 4096]).unwrap();
    assert!(import_version_1(&directory, copy_unchanged).unwrap_err().to_string().contains("rows.redb"));
    assert_eq!(fs::read(directory.join("rows.redb")).unwrap(), [1; 4096]);
}

#[test]
fn linked_storage_is_converted_at_its_target_also_after_an_interruption() {
    let parent = tempfile::tempdir().unwrap();
    let (link, disk) = (parent.path().join("storage"), parent.path().join("disk"));
    fs::create_dir(&disk).unwrap();
    write_old_log(&disk.join("target"), 0);
    std::os::unix::fs::symlink("disk/target/", &link).unwrap();
    import_version_1(&link, copy_unchanged).unwrap();
    assert!(link.is_symlink());
    fs::rename(disk.join("target"), disk.join("target.converted")).unwrap();
    write_old_log(&disk.join("target.replaced"), 0);
    import_version_1(&link, copy_unchanged).unwrap();
    assert_eq!(read_contents(&mut open_storage(&link)).records, [b"old"]);
    assert_eq!([parent.path(), &disk].map(|directory| directory.read_dir().unwrap().count()), [2, 1]);
}
