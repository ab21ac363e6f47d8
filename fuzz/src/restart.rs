//! Reads the storages of a peer, and restarts it on changed ones.

use crate::harness::{Harness, create_peer_options};
use listcast_peer::{Peer, PeerOptions};
use listcast_storage::{CrashOutcome, LogItem, MemoryDisk, MemoryStorage, StateItem, Storage};
use listcast_wire::Time;
use std::time::Duration;

/// The state and the log records of one storage.
pub type Contents = (Vec<(Vec<u8>, Vec<u8>)>, Vec<Vec<u8>>);

/// Opens a copy of `disk`.
pub fn reopen_disk(disk: &MemoryDisk) -> MemoryStorage {
    MemoryStorage::open_automatic(disk.capture_image(CrashOutcome::KEEP_ALL))
}

pub fn read_contents(storage: &mut MemoryStorage) -> Contents {
    let (mut state, mut records) = (Vec::new(), Vec::new());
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

/// Runs a peer on its shard storage and controller storage for 2 s. Returns `None` if it refuses to start.
/// Each run on the same storages needs its own `seed`.
pub fn restart_peer(storages: [MemoryStorage; 2], seed: u8) -> Option<Harness> {
    let disks = storages.each_ref().map(MemoryStorage::get_disk);
    let options = PeerOptions { random_seed: [seed; 32], ..create_peer_options() };
    let [shard_storage, controller_storage] = storages.map(Box::new);
    let peer = Peer::new(Time(0), options, shard_storage, controller_storage).ok()?;
    let mut harness = Harness { peer, disks, neighbors: Vec::new(), events: Vec::new(), now: Time(0) };
    harness.run_for(Duration::from_secs(2));
    Some(harness)
}
