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
        while answer_request(&mut storage, |_, _| Liveness::Live) {}
        storage.start_checkpoint();
        assert!(scan_rows(&mut restart_storage(&storage), usize::MAX) == expected);
    }
}
