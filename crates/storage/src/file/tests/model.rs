//! Random operations against an in-memory model.

use super::*;
use bytes::Bytes;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

#[derive(Clone, Debug)]
enum Step {
    Append { length: usize },
    Sync,
    Put { key: Vec<u8>, length: usize },
    Delete { first_key: Vec<u8>, last_key: Vec<u8> },
    Scan { first_key: Vec<u8>, last_key: Vec<u8>, max_bytes: usize },
    StartCheckpoint,
    Reopen,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let key = || prop::collection::vec(0..4u8, 0..4);
    let length = || prop_oneof![8 => 0..40usize, 2 => 4000..4200usize, 1 => 120_000..300_000usize];
    prop_oneof![
        6 => length().prop_map(|length| Step::Append { length }),
        3 => Just(Step::Sync),
        10 => (key(), length()).prop_map(|(key, length)| Step::Put { key, length }),
        4 => (key(), key()).prop_map(|(first_key, last_key)| Step::Delete { first_key, last_key }),
        8 => (key(), key(), length()).prop_map(|(first_key, last_key, max_bytes)| Step::Scan { first_key, last_key, max_bytes }),
        2 => Just(Step::StartCheckpoint),
        1 => Just(Step::Reopen),
    ]
}

fn scan_model(rows: &BTreeMap<Bytes, Bytes>, first_key: &[u8], last_key: &[u8], max_bytes: usize) -> Vec<Row> {
    let (mut result, mut total_bytes) = (Vec::new(), 0);
    for (key, value) in rows.iter().filter(|(key, _)| (first_key..=last_key).contains(&&key[..])) {
        result.push((key.clone(), value.clone()));
        total_bytes += key.len() + value.len();
        if total_bytes >= max_bytes {
            break;
        }
    }
    result
}

fn check_steps(steps: Vec<Step>) {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("storage");
    let mut storage = open_storage(&directory);
    let (mut rows, mut saved) = (BTreeMap::<Bytes, Bytes>::new(), Contents::default());
    for (step_index, step) in steps.into_iter().chain([Step::Reopen]).enumerate() {
        match step {
            Step::Append { length } => {
                saved.records.push(vec![step_index as u8; length]);
                storage.append_record(&vec![step_index as u8; length]);
            }
            Step::Sync => storage.start_sync(),
            Step::Put { key, length } => {
                let value = Bytes::from(vec![step_index as u8; length]);
                storage.put_row(&key, value.clone());
                rows.insert(key.into(), value);
            }
            Step::Delete { first_key, last_key } => {
                storage.delete_rows(&first_key, &last_key);
                rows.retain(|key, _| !(&first_key[..]..=&last_key[..]).contains(&&key[..]));
            }
            Step::Scan { first_key, last_key, max_bytes } => {
                let expected = scan_model(&rows, &first_key, &last_key, max_bytes);
                assert!(storage.scan_rows(&first_key, &last_key, max_bytes).unwrap() == expected, "step {step_index}");
            }
            Step::StartCheckpoint => {
                wait_until(|| !storage.is_checkpoint_running());
                storage.start_checkpoint();
                assert_eq!(storage.get_staged_bytes(), 0);
                saved = Contents { rows: rows.clone().into_iter().collect(), records: Vec::new() };
            }
            Step::Reopen => {
                storage.close().unwrap();
                storage = open_storage(&directory);
                assert!(read_contents(&mut storage) == saved, "step {step_index}");
                rows = saved.rows.iter().cloned().collect();
                let row_bytes = rows.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
                assert_eq!(storage.shared.observed.row_bytes.load(Ordering::Relaxed), row_bytes);
            }
        }
        assert_eq!(storage.get_log_bytes(), saved.records.iter().map(|record| record.len() as u64).sum::<u64>());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn storage_matches_the_model(steps in prop::collection::vec(generate_step(), 0..200)) {
        check_steps(steps);
    }
}

#[test]
fn unwritten_storage_has_no_file_and_no_thread() {
    let parent = tempfile::tempdir().unwrap();
    let mut storage = open_storage(&parent.path().join("storage"));
    assert_eq!(read_contents(&mut storage), Contents::default());
    storage.start_sync();
    assert!(storage.log_thread.is_none());
    storage.close().unwrap();
    assert_eq!(parent.path().read_dir().unwrap().count(), 0);
}

#[test]
fn recycled_files_replay_no_stale_record_and_shrink_after_a_burst() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("storage");
    let mut storage = open_storage(&directory);
    append_durably(&mut storage, &vec![0; 20 << 20]);
    // Equal sizes put each generation's frames at the offsets of the stale ones.
    for record_count in [9, 8, 7, 6, 2] {
        run_checkpoint(&mut storage);
        (0..record_count).for_each(|_| append_durably(&mut storage, &[record_count; 100]));
    }
    drop(storage);
    assert_eq!(read_contents(&mut open_storage(&directory)).records, [[2; 100]; 2]);
    assert!(directory.join("log-1").metadata().unwrap().len() <= 12 << 20);
}
