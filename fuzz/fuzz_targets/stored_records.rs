//! Log records and state records that pass their checksums, with arbitrary changes, at the start of a peer.
#![no_main]

use listcast_fuzz::harness::{Harness, create_peer_options};
use listcast_fuzz::{apply_edit, iter_steps};
use listcast_peer::Peer;
use listcast_storage::{CrashOutcome, DiskImage, LogItem, MemoryStorage, StateItem, Storage};
use listcast_wire::Time;
use std::sync::LazyLock;

/// The state and the log records of one storage.
type Contents = (Vec<(Vec<u8>, Vec<u8>)>, Vec<Vec<u8>>);

/// The contents of the shard storage and of the controller storage of a peer that has served.
static CONTENTS: LazyLock<[Contents; 2]> = LazyLock::new(|| {
    Harness::start_cluster().disks.map(|disk| read_contents(disk.capture_image(CrashOutcome::KEEP_ALL)))
});

fn read_contents(image: DiskImage) -> Contents {
    let (mut storage, mut state, mut records) = (MemoryStorage::open(image), Vec::new(), Vec::new());
    let mut collect_state = |item: StateItem| {
        if let StateItem::Record(key, value) = item {
            state.push((key.to_vec(), value.to_vec()));
        }
    };
    storage.load_state(&mut collect_state).unwrap();
    let mut collect_record = |_: &mut dyn Storage, item: LogItem| {
        if let LogItem::Record(record) = item {
            records.push(record.to_vec());
        }
    };
    storage.replay_log(&mut collect_record).unwrap();
    (state, records)
}

fn create_storage((rows, records): Contents) -> Box<MemoryStorage> {
    let mut storage = MemoryStorage::new();
    rows.into_iter().for_each(|(key, value)| storage.put_state(&key, &value));
    storage.start_checkpoint();
    records.iter().for_each(|record| _ = storage.append_record(record));
    Box::new(MemoryStorage::open_automatic(storage.get_disk().capture_image(CrashOutcome::KEEP_ALL)))
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut contents = CONTENTS.clone();
    for (action, edit) in iter_steps(input) {
        let ((rows, records), index) = (&mut contents[usize::from(action % 2)], usize::from(action / 4));
        if action & 2 == 0 {
            records.get_mut(index).into_iter().for_each(|record| apply_edit(record, edit));
        } else if let Some((_, row)) = rows.get_mut(index) {
            apply_edit(row, edit);
        }
    }
    let storages = contents.map(create_storage);
    let disks = storages.each_ref().map(|storage| storage.get_disk());
    let options = listcast_peer::PeerOptions { random_seed: [9; 32], ..create_peer_options() };
    let [shard_storage, controller_storage] = storages;
    if let Ok(peer) = Peer::new(Time(0), options, shard_storage, controller_storage) {
        Harness { peer, disks, neighbors: Vec::new(), events: Vec::new(), now: Time(0) }
            .run_for(std::time::Duration::from_secs(2));
    }
});
