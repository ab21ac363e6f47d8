//! Log records and state records that pass their checksums, with arbitrary changes, at the start of a peer.
#![no_main]

use listcast_fuzz::harness::Harness;
use listcast_fuzz::restart::{Contents, read_contents, reopen_disk, restart_peer};
use listcast_fuzz::{apply_edit, iter_steps};
use listcast_storage::{MemoryStorage, Storage};
use std::sync::LazyLock;

/// The contents of the shard storage and of the controller storage of a peer that has served.
static CONTENTS: LazyLock<[Contents; 2]> =
    LazyLock::new(|| Harness::start_cluster().disks.map(|disk| read_contents(&mut reopen_disk(&disk))));

fn create_storage((rows, records): Contents) -> MemoryStorage {
    let mut storage = MemoryStorage::new();
    rows.into_iter().for_each(|(key, value)| storage.put_state(&key, &value));
    storage.start_checkpoint();
    records.iter().for_each(|record| _ = storage.append_record(record));
    reopen_disk(&storage.get_disk())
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
    restart_peer(contents.map(create_storage), 9);
});
