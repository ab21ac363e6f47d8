//! Compares a storage with maps, while checkpoints, compactions and crashes interleave.

use super::*;
use proptest::prelude::*;

#[derive(Clone, Default)]
struct Model {
    rows: Rows,
    state: BTreeMap<Vec<u8>, Vec<u8>>,
}

fn create_key(number: u8) -> Vec<u8> {
    [&[number / 16; 25][..], &[number % 16]].concat()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn storage_matches_the_model(steps in prop::collection::vec((0..24u8, any::<u8>(), any::<u8>()), 0..400)) {
        let mut storage = MemoryStorage::open(Default::default());
        let (mut model, mut running, mut durable) = (Model::default(), None, Model::default());
        let mut first_live_index = 0;
        for (index, (action, first, second)) in (1u64..).zip(steps) {
            storage.get_disk().set_size_shift(SIZE_SHIFT);
            let keys = KeyRange::from_inclusive(&create_key(first), &create_key(first.saturating_add(second / 2)));
            let value = vec![index as u8; usize::from(second % 4) * 20];
            match action {
                0..=3 => for key in (first..=first.saturating_add(second % 8)).map(create_key) {
                    storage.put_row(&key, index, &value);
                    model.rows.insert((key, index), value.clone());
                },
                4..=6 => {
                    storage.put_state(&create_key(first & 0xf1), &value);
                    model.state.insert(create_key(first & 0xf1), value);
                    model.state.retain(|_, value| !value.is_empty());
                }
                7 if second % 2 == 0 => {
                    model.state.retain(|key, _| !keys.contains(key));
                    storage.delete_state(keys);
                }
                7 => {
                    let region = Region { keys, indexes: index.saturating_sub(second.into())..=u64::MAX };
                    model.rows.retain(|(key, index), _| !region.contains(key, *index));
                    storage.discard_rows(region);
                }
                8..=13 => match running.take() {
                    Some(checkpoint) => {
                        storage.get_disk().complete_checkpoint();
                        durable = checkpoint;
                    }
                    None => {
                        storage.start_checkpoint();
                        running = Some(model.clone());
                    }
                },
                14 => {
                    first_live_index = first_live_index.max(index.saturating_sub(second.into()) / 2);
                    storage.start_compaction();
                }
                15..=19 => {
                    let classify_row = |_: &[u8], index| if index < first_live_index { Liveness::Dead } else { Liveness::Unknown };
                    (0..=first % 8).for_each(|_| _ = answer_request(&mut storage, classify_row));
                }
                20 if first < 64 => {
                    let outcome = CrashOutcome { kept_unsynced_count: 0, is_checkpoint_applied: second % 2 == 0 };
                    storage = MemoryStorage::open(storage.get_disk().capture_image(outcome));
                    durable = running.take().filter(|_| outcome.is_checkpoint_applied).unwrap_or(durable);
                    model = durable.clone();
                    prop_assert_eq!(load_state(&mut storage), (model.state.clone(), Vec::new()));
                }
                21 => {
                    let (mut rows, incomplete) = scan_rows(&mut storage, 8 * usize::from(second));
                    prop_assert!(incomplete.is_empty() && rows.keys().all(|key| model.rows.contains_key(key)));
                    rows.retain(|(_, index), _| *index >= first_live_index);
                    prop_assert!(rows.iter().eq(model.rows.iter().filter(|((_, index), _)| *index >= first_live_index)));
                }
                _ => {
                    let read = Read::Lookup { first_key: create_key(first).into(), last_byte: first % 16 + second % 16 };
                    let result = run_read(&mut storage, read.clone(), usize::MAX);
                    prop_assert!(result.is_complete && result.covered == read.get_region());
                    let is_expected = |(key, index): &&(Vec<u8>, u64)| result.covered.keys.contains(key) && *index >= first_live_index;
                    let expected: BTreeMap<_, _> = model.rows.keys().filter(is_expected).cloned().collect();
                    let live_rows = result.rows.iter().filter(|row| row.index >= first_live_index);
                    prop_assert!(live_rows.map(|row| (row.key.to_vec(), row.index)).eq(expected));
                }
            }
        }
    }
}
