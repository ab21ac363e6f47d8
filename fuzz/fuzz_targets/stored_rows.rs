//! Rows that pass their checksums, with arbitrary changes, and the operations that read them: a page of archived members,
//! an archived former member, a message and an idempotency key.
#![no_main]

use listcast_fuzz::harness::{Harness, create_peer_options};
use listcast_fuzz::restart::{read_contents, reopen_disk, restart_peer};
use listcast_fuzz::{apply_edit, iter_steps};
use listcast_group::{GroupUpdate, Operation};
use listcast_storage::{KeyRange, MemoryDisk, Read, Row, Storage};
use listcast_wire::PeerId;
use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

/// The position of a row's kind in its key.
const KIND_OFFSET: usize = 8;
/// These never connect. The second has also an ended membership, and the third has only that.
const ABSENT_PEERS: [Option<PeerId>; 3] = [Some(PeerId([1; 16])), Some(PeerId([2; 16])), Some(PeerId([3; 16]))];

/// The disks of a peer that has archived [`ABSENT_PEERS`], and the rows of its shard storage.
static FIXTURE: LazyLock<([MemoryDisk; 2], Vec<Row>)> = LazyLock::new(|| {
    // From protocol version 6 on, a page of archived members is a record.
    let mut options = create_peer_options();
    options.release.protocols.max = 5;
    let mut harness = Harness::start_cluster_with_options(options);
    let [first, second, third] = ABSENT_PEERS;
    let operations = [
        create_retention_update(Some(1000)),
        Operation::Join { peer: first },
        Operation::Join { peer: second },
        Operation::Join { peer: third },
        create_send(None),
        Operation::Leave { peer: second },
        Operation::Leave { peer: third },
        Operation::Join { peer: second },
        create_send(None),
    ];
    for operations in [&operations[..], &[create_retention_update(None), create_send(Some("key"))]] {
        operations.iter().for_each(|operation| _ = harness.run_operation(operation.clone()).unwrap());
        harness.run_for(Duration::from_secs(120));
    }
    // A restart causes a checkpoint, which writes the rows.
    let harness = restart_peer(harness.disks.each_ref().map(reopen_disk), 1).unwrap();
    let mut storage = reopen_disk(&harness.disks[0]);
    read_contents(&mut storage);
    storage.start_read(Read::Scan(KeyRange::all().into()), usize::MAX);
    let rows = storage.poll_read().unwrap().1.rows;
    assert_eq!(BTreeSet::from_iter(rows.iter().map(|row| row.key[KIND_OFFSET])), BTreeSet::from(*b"akmp"));
    (harness.disks, rows)
});

fn create_retention_update(retention_ms: Option<u64>) -> Operation {
    Operation::Update(GroupUpdate { retention_ms: Some(retention_ms), ..Default::default() })
}

fn create_send(idempotency_key: Option<&str>) -> Operation {
    Operation::Send { payload: "payload".into(), idempotency_key: idempotency_key.map(String::from) }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let ([shard_disk, controller_disk], mut rows) = (&FIXTURE.0, FIXTURE.1.clone());
    for (action, edit) in iter_steps(input) {
        let row = &mut rows[usize::from(action) % FIXTURE.1.len()];
        let mut value = row.value.to_vec();
        apply_edit(&mut value, edit);
        row.value = value.into();
    }
    let mut storage = reopen_disk(shard_disk);
    let (_, records) = read_contents(&mut storage);
    storage.discard_rows(KeyRange::all().into());
    rows.iter().for_each(|row| storage.put_row(&row.key, row.index, &row.value));
    storage.start_checkpoint();
    records.iter().for_each(|record| _ = storage.append_record(record));
    let mut harness = restart_peer([&storage.get_disk(), controller_disk].map(reopen_disk), 2).unwrap();
    let reads = [
        Operation::ListMembers { after: None, limit: 10 },
        Operation::GetReceipts { sequence: 2, after: None, limit: 10, wait: Duration::ZERO },
        Operation::ReadMessages { after: 0, limit: 10 },
        create_send(Some("key")),
        create_send(None),
        Operation::Describe,
    ];
    let joins = ABSENT_PEERS.map(|peer| Operation::Join { peer });
    let leaves = ABSENT_PEERS.map(|peer| Operation::Leave { peer });
    // The joins restore the recipients, and the short retention archives them again.
    for operations in [&reads[..], &joins, &reads, &[create_retention_update(Some(1000))], &leaves] {
        for operation in operations {
            let result = harness.run_operation(operation.clone());
            assert!(result.is_ok() || rows != FIXTURE.1, "{operation:?} fails on unchanged rows: {result:?}");
        }
        harness.run_for(Duration::from_secs(3));
    }
});
