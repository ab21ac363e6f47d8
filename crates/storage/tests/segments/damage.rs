//! Damage is corrected or reported, costs only the damaged part, and is repaired from other storages.

use super::*;
use listcast_storage::FileFault;

const ROW_COUNT: u64 = 600;

fn create_key(number: u64) -> Vec<u8> {
    [(number % 7).to_be_bytes(), number.to_be_bytes()].concat()
}

fn create_filled_storage(checkpoint_interval: u64) -> MemoryStorage {
    let mut storage = create_storage();
    for number in 1..=ROW_COUNT {
        storage.put_row(&create_key(number), number, &[number as u8; 40]);
        storage.put_state(&(number % 100).to_le_bytes(), &number.to_be_bytes());
        if number % checkpoint_interval == 0 {
            storage.start_checkpoint();
        }
    }
    storage
}

fn iter_random_numbers() -> impl Iterator<Item = u64> {
    (0u64..).map(|number| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()))
}

#[test]
fn a_flipped_bit_anywhere_loses_nothing() {
    let mut original = create_filled_storage(200);
    let expected = (load_state(&mut original), scan_rows(&mut original, usize::MAX));
    for random_number in iter_random_numbers().take(500) {
        let storage = restart_storage(&original);
        storage.get_disk().inject_fault(FileFault::FlippedBit, random_number);
        for mut storage in [restart_storage(&storage), storage] {
            assert!((load_state(&mut storage), scan_rows(&mut storage, usize::MAX)) == expected);
        }
    }
}

#[test]
fn a_damaged_sector_never_hides_a_row_or_record() {
    let mut original = create_filled_storage(200);
    let (expected_state, mut incomplete_count) = (load_state(&mut original).0, 0);
    let faults = [FileFault::LostWrite, FileFault::MisdirectedWrite].into_iter().cycle();
    for (fault, random_number) in faults.zip(iter_random_numbers()).take(200) {
        let storage = restart_storage(&original);
        storage.get_disk().inject_fault(fault, random_number);
        let mut compacted = restart_storage(&storage);
        compacted.get_disk().scrub_files();
        while answer_request(&mut compacted, |_, _| Liveness::Live) {}
        for mut storage in [restart_storage(&storage), restart_storage(&compacted), storage] {
            let (state, lost) = load_state(&mut storage);
            let is_lost = |key: &[u8]| lost.iter().any(|keys| keys.contains(key));
            assert!(expected_state.iter().all(|(key, value)| state.get(key) == Some(value) || is_lost(key)));
            for number in 1..=ROW_COUNT {
                let result = run_read(&mut storage, Read::from_key(create_key(number)), usize::MAX);
                assert!(result.rows.first().map_or(!result.is_complete, |row| *row.value == [number as u8; 40]));
                incomplete_count += u64::from(result.rows.is_empty());
            }
        }
    }
    assert!((1..200 * 3 * ROW_COUNT / 10).contains(&incomplete_count), "{incomplete_count} rows were lost");
}

#[test]
fn replicas_with_different_damage_repair_each_other_and_fill_a_new_one() {
    let mut storages =
        [20, 30, 200].map(create_filled_storage).into_iter().chain([create_storage()]).collect::<Vec<_>>();
    let expected = scan_rows(&mut storages[0], usize::MAX);
    storages[3].add_hole(Region { keys: KeyRange::all(), indexes: 1..=ROW_COUNT });
    let mut random_numbers = iter_random_numbers();
    for storage in &mut storages[..3] {
        while storage.poll_read().is_none() && storage.get_holes().is_empty() {
            storage.get_disk().inject_fault(FileFault::LostWrite, random_numbers.next().unwrap());
            storage.get_disk().scrub_files();
        }
    }
    for attempt in 0..4000 {
        let [receiver, holder] =
            storages.get_disjoint_mut([3 - attempt % 4, (4 - attempt % 4 + attempt / 4 % 3) % 4]).unwrap();
        let Some(hole) = receiver.get_holes().first().cloned() else { continue };
        let result = run_read(holder, Read::Scan(hole), 1000);
        if result.is_complete {
            result.rows.iter().for_each(|row| receiver.put_row(&row.key, row.index, &row.value));
            receiver.fill_hole(&result.covered);
        }
    }
    for mut storage in storages {
        storage.start_checkpoint();
        run_compaction(&mut storage, Liveness::Live);
        assert!(scan_rows(&mut restart_storage(&storage), usize::MAX) == expected);
    }
}

fn run_compaction(storage: &mut MemoryStorage, liveness: Liveness) {
    storage.start_compaction();
    while answer_request(storage, |_, _| liveness) {}
}

#[test]
fn failed_reads_delete_nothing_and_their_holes_end_with_them() {
    for is_restarted in [false, true] {
        let mut storage = create_filled_storage(20);
        let expected = scan_rows(&mut storage, usize::MAX);
        storage.get_disk().set_reads_failing(true);
        run_compaction(&mut storage, Liveness::Live);
        storage.get_disk().scrub_files();
        run_compaction(&mut storage, Liveness::Live);
        storage.start_checkpoint();
        assert!(scan_rows(&mut storage, usize::MAX).0.is_empty() && !storage.get_holes().is_empty());
        if is_restarted {
            storage = restart_storage(&storage);
        }
        storage.get_disk().set_reads_failing(false);
        run_compaction(&mut storage, Liveness::Live);
        assert_eq!(storage.get_holes(), []);
        assert!(scan_rows(&mut storage, usize::MAX) == expected);
    }
}

/// Returns a storage with a lost block of rows, whose segment has not been rewritten.
fn create_damaged_storage(mut storage: MemoryStorage) -> MemoryStorage {
    let mut random_numbers = iter_random_numbers();
    while storage.poll_read().is_none() && storage.get_holes().is_empty() {
        storage.get_disk().inject_fault(FileFault::LostWrite, random_numbers.next().unwrap());
        storage.get_disk().scrub_files();
    }
    storage
}

fn fill_holes(receiver: &mut MemoryStorage, holder: &mut MemoryStorage) {
    while let Some(hole) = receiver.get_holes().first().cloned() {
        let result = run_read(holder, Read::Scan(hole), 1000);
        receiver.supply_rows(&result.covered, result.rows, result.is_complete);
    }
}

#[test]
fn filled_hole_stays_filled_wherever_a_restart_follows_its_checkpoint() {
    let (mut holder, mut storage) = (create_filled_storage(200), create_damaged_storage(create_filled_storage(200)));
    let expected = scan_rows(&mut holder, usize::MAX);
    fill_holes(&mut storage, &mut holder);
    storage.start_checkpoint();
    while {
        assert!(scan_rows(&mut restart_storage(&storage), usize::MAX) == expected);
        answer_request(&mut storage, |_, _| Liveness::Live)
    } {}
}

#[test]
fn hole_that_covers_rows_of_other_blocks_stores_none_of_them_again() {
    let create_wide_storage = || {
        let mut storage = create_storage();
        (1..=ROW_COUNT)
            .for_each(|number| storage.put_row(&[&[1], &number.to_be_bytes()[..]].concat(), number, &[1; 40]));
        storage.start_checkpoint();
        storage.put_row(&[0], 1, &[1]);
        storage.put_row(&[2], ROW_COUNT, &[1]);
        storage.start_checkpoint();
        storage
    };
    let (mut holder, mut storage) = (create_wide_storage(), create_wide_storage());
    let initial_bytes = storage.get_space().used_bytes;
    storage.get_disk().set_reads_failing(true);
    run_read(&mut storage, Read::from_key(vec![0]), 1);
    let [hole] = &storage.get_holes().to_vec()[..] else { panic!("expected one hole") };
    let rows = run_read(&mut holder, Read::Scan(hole.clone()), usize::MAX).rows;
    assert_eq!(rows.len() as u64, ROW_COUNT + 2);
    storage.get_disk().set_reads_deferred(true);
    storage.supply_rows(hole, rows, true);
    storage.get_disk().set_reads_failing(false);
    storage.start_checkpoint();
    assert!(storage.get_space().used_bytes < initial_bytes + 1000);
}

#[test]
fn full_storage_gives_up_a_block_that_stays_invalid_and_keeps_its_hole() {
    let mut storage = create_damaged_storage(create_filled_storage(200));
    let holes = storage.get_holes().to_vec();
    let mut run_rounds = |is_full: bool| {
        storage.get_disk().set_quota(is_full.then_some(1));
        (0..20).for_each(|_| storage.get_disk().scrub_files());
        run_compaction(&mut storage, Liveness::Dead);
        storage.start_checkpoint();
        run_compaction(&mut storage, Liveness::Dead);
        assert_eq!(restart_storage(&storage).get_holes(), holes);
        scan_rows(&mut storage, usize::MAX).0.len()
    };
    assert!(run_rounds(false) > 0);
    assert_eq!(run_rounds(true), 0);
}

#[test]
fn erasure_removes_the_rows_of_undone_entries() {
    let mut storage = create_storage();
    (1..=20u8).for_each(|index| storage.put_row(&[index], index.into(), &[index; 20]));
    storage.put_row(&[21], 21, b"undone payload");
    storage.start_checkpoint();
    storage.discard_rows(Region { keys: KeyRange::all(), indexes: 21..=u64::MAX });
    storage.erase_rows(listcast_storage::ErasedRows { keys: vec![vec![22].into()], regions: Vec::new() });
    storage.start_checkpoint();
    storage.start_compaction();
    while answer_request(&mut storage, |_, _| Liveness::Live) {}
    let image = storage.get_disk().capture_image(listcast_storage::CrashOutcome::default());
    assert!(image.contains_bytes(&[20; 20]) && !image.contains_bytes(b"undone payload"));
}

#[test]
fn discarded_row_replaces_no_older_row_in_a_compaction() {
    let mut storage = create_storage();
    storage.put_row(b"name", 1, b"saved");
    storage.put_row(b"name", 2, b"uncommitted");
    storage.put_row(b"unused", 1, &[1; 100]);
    storage.start_checkpoint();
    storage.discard_rows(Region { keys: KeyRange::all(), indexes: 2..=u64::MAX });
    for _ in 0..2 {
        storage.start_compaction();
        while answer_request(&mut storage, |key, _| if key == b"name" { Liveness::Live } else { Liveness::Dead }) {}
    }
    assert!(storage.get_disk().get_statistics().compacted_bytes > 0);
    assert_eq!(scan_rows(&mut storage, usize::MAX).0, Rows::from([((b"name".to_vec(), 1), b"saved".to_vec())]));
}
