//! Snapshots of a key-value state that changes during the transfer.

use super::{IMPORTED_ROW_INDEX, SnapshotReceiver, SnapshotSender};
use crate::StateMachine;
use crate::copy::ShardCopy;
use crate::environment::{Environment, HostState, Output};
use crate::holes::{HoleFiller, RowServer};
use crate::log::{Batch, LogHistory};
use crate::message::{Body, ReplicaMessage, RequiredSpace, RowRequest, SnapshotPart, ToPrimary};
use crate::persistence::load_replicas;
use crate::replica::Replica;
use crate::replica_table::ReplicaTable;
use bytes::Bytes;
use listcast_directory::{ClusterSettings, Context, Directory, LogPosition, NetworkConditions, ShardId};
use listcast_storage::{CrashOutcome, KeyRange, MemoryStorage, Partition, Read, Region, Storage, StorageError};
use listcast_wire::{Time, encode};
use proptest::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// An entry is a key's number and a value's, which is 0 for a removal. Each entry also puts a row.
#[derive(Default)]
struct KeyValueState {
    records: BTreeMap<Bytes, Bytes>,
    dirty_keys: BTreeSet<Bytes>,
}

impl StateMachine for KeyValueState {
    fn new(_: ShardId) -> Self {
        Self::default()
    }

    fn apply_encoded_entry(
        &mut self,
        storage: &mut dyn Storage,
        index: u64,
        entry: &Bytes,
    ) -> Result<(), StorageError> {
        let key = Bytes::from(vec![entry[0]; 9]);
        storage.put_row(&key, index, entry);
        self.dirty_keys.insert(key.clone());
        self.restore_record(&key, &vec![entry[1]; 40_000 * usize::from(entry[1])])
    }

    fn apply_skip(&mut self, _: &mut dyn Storage, _: u64, _: crate::SkipCause) {}

    fn handle_commit(&mut self, _: u64) {}

    fn split_off(&mut self, _: [ShardId; 2]) -> Self {
        unreachable!("a snapshot ends with its epoch")
    }

    fn encode_header(&self) -> Bytes {
        Bytes::new()
    }

    fn restore_header(&mut self, _: &[u8]) -> Result<(), StorageError> {
        Ok(())
    }

    fn list_record_keys(&self, cursor: u64) -> (Vec<Bytes>, Option<u64>) {
        let keys = self.records.keys().filter(|key| u64::from(key[0] % 4) == cursor);
        (keys.cloned().collect(), (cursor < 3).then_some(cursor + 1))
    }

    fn encode_record(&self, key: &[u8]) -> Bytes {
        self.records.get(key).cloned().unwrap_or_default()
    }

    fn restore_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.records.remove(key);
        self.records.extend((!value.is_empty()).then(|| (key.to_vec().into(), value.to_vec().into())));
        Ok(())
    }

    fn get_dirty_count(&self) -> usize {
        self.dirty_keys.len()
    }

    fn pop_dirty_record(&mut self, _: &mut dyn Storage) -> Option<Bytes> {
        self.dirty_keys.pop_first()
    }

    fn mark_all_dirty(&mut self) {
        self.dirty_keys.extend(self.records.keys().cloned());
    }

    fn get_unstaged_bytes(&self) -> u64 {
        0
    }

    fn estimate_stored_bytes(&self) -> u64 {
        0
    }

    fn is_row_live(&self, _: &[u8], _: u64) -> bool {
        true
    }
}

struct TestReplica {
    copy: Option<ShardCopy<KeyValueState>>,
    storage: MemoryStorage,
    was_checkpoint_slow: bool,
}

impl TestReplica {
    fn new(entries: &[[u8; 2]]) -> Self {
        let copy = Some(ShardCopy::new(ShardId::ROOT, KeyValueState::default(), LogHistory::default()));
        let mut replica = Self { copy, storage: MemoryStorage::new(), was_checkpoint_slow: false };
        replica.append_entries(1, entries);
        replica
    }

    fn append_entries(&mut self, epoch: u64, entries: &[[u8; 2]]) {
        let copy = self.copy.as_mut().unwrap();
        for entry in entries {
            let batch = Batch { previous: copy.log.get_last_position(), epoch, entries: encode(&entry[..]) };
            copy.apply_batch(&mut self.storage, batch);
        }
    }

    fn receive_part(&mut self, receiver: &mut SnapshotReceiver<KeyValueState>, part: SnapshotPart) -> Option<()> {
        let directory = &Directory::new(Default::default(), ClusterSettings::default());
        let (now, local, local_id) = Default::default();
        let context = &Context { now, directory, local, local_id, network: &NetworkConditions::UNMEASURED };
        let host = &mut HostState { was_checkpoint_slow: self.was_checkpoint_slow, ..HostState::default() };
        let environment = &mut Environment { context, storage: &mut self.storage, host };
        receiver.handle_part(environment, &mut self.copy, part)
    }
}

fn generate_entries() -> impl Strategy<Value = Vec<[u8; 2]>> {
    prop::collection::vec([1..12u8, 0..3u8], 0..24)
}

/// Returns the bytes that a snapshot of `entries` takes, if `concurrent_entries` are appended after each of its parts.
fn measure_busy_snapshot(entries: &[[u8; 2]], concurrent_entries: &[[u8; 2]], max_bytes: usize) -> Option<usize> {
    let (mut primary, mut backup) = (TestReplica::new(entries), TestReplica::new(&[]));
    let mut sender = SnapshotSender::new(primary.copy.as_mut().unwrap(), 1, RequiredSpace::default());
    let (mut receiver, mut sent_bytes) = (SnapshotReceiver::new(ShardId::ROOT, None), 0);
    while !sender.is_installed() {
        let copy = primary.copy.as_mut().unwrap();
        copy.advance_commit(u64::MAX);
        let (_, part) = sender.poll_part(&mut primary.storage, copy)?;
        if let SnapshotPart::Items { bytes, .. } = &part {
            sent_bytes = Some(sent_bytes + bytes.len()).filter(|byte_count| *byte_count <= max_bytes)?;
            let is_busy = sender.index.is_none() && sender.acked_count.is_multiple_of(8);
            primary.append_entries(1, if is_busy { concurrent_entries } else { &[] });
        }
        backup.receive_part(&mut receiver, part)?;
        sender.handle_ack(receiver.part_count, Vec::new(), false);
    }
    assert!(backup.copy?.state.records == primary.copy?.state.records);
    Some(sent_bytes)
}

#[test]
fn busy_large_record_among_many_small_ones_is_sent_a_few_times() {
    let (large_entry, large_bytes) = ([200, 50], 50 * 40_000);
    let entries = Vec::from_iter((1..100).map(|key| [key, 1]).chain([large_entry]));
    assert!(measure_busy_snapshot(&entries, &[large_entry], 100 * 40_000 + 5 * large_bytes).is_some());
}

#[test]
fn changing_records_may_exceed_the_buffer_of_the_receiver() {
    // These take 136 MiB, and all of them change after each part.
    let entries = Vec::from_iter((1..=14).map(|key| [key, 255]));
    let mut primary = TestReplica::new(&entries);
    let mut sender = SnapshotSender::new(primary.copy.as_mut().unwrap(), 1, RequiredSpace::default());
    let (mut backup, mut receiver) = (TestReplica::new(&[]), SnapshotReceiver::new(ShardId::ROOT, None));
    while !sender.is_installed() {
        let copy = primary.copy.as_mut().unwrap();
        copy.advance_commit(u64::MAX);
        copy.state.mark_all_dirty();
        backup.receive_part(&mut receiver, sender.poll_part(&mut primary.storage, copy).unwrap().1).unwrap();
        sender.handle_ack(receiver.part_count, Vec::new(), false);
    }
    assert!(backup.copy.unwrap().state.records == primary.copy.unwrap().state.records);
}

#[test]
fn record_of_over_128_mib_is_copied() {
    let (mut primary, mut backup) = (TestReplica::new(&[]), TestReplica::new(&[]));
    let copy = primary.copy.as_mut().unwrap();
    copy.state.records.insert(vec![1; 9].into(), vec![1; 129 << 20].into());
    let mut sender = SnapshotSender::new(copy, 1, RequiredSpace::default());
    let mut receiver = SnapshotReceiver::new(ShardId::ROOT, None);
    while !sender.is_installed() {
        backup.receive_part(&mut receiver, sender.poll_part(&mut primary.storage, copy).unwrap().1).unwrap();
        sender.handle_ack(receiver.part_count, Vec::new(), false);
    }
    assert!(backup.copy.unwrap().state.records == copy.state.records);
}

#[test]
fn holder_with_a_hole_supplies_the_rows_that_it_has_as_incomplete() {
    let TestReplica { mut copy, mut storage, .. } = TestReplica::new(&[[1, 1], [2, 1]]);
    let history = copy.as_mut().map(|copy| {
        copy.mark_staged();
        copy.log.history.clone()
    });
    let region = Region { keys: KeyRange::all(), indexes: 1..=2 };
    storage.add_hole(region.clone());
    let (mut table, mut server) = (ReplicaTable::default(), RowServer::default());
    table.insert_replica(Replica::new(ShardId::ROOT, copy));
    let directory = &Directory::new(Default::default(), ClusterSettings::default());
    let (now, local, local_id) = Default::default();
    let context = &Context { now, directory, local, local_id, network: &NetworkConditions::UNMEASURED };
    let environment = &mut Environment { context, storage: &mut storage, host: &mut HostState::default() };
    let responses = [false, true].map(|accepts_incomplete| {
        let (region, history) = (region.clone(), history.clone().unwrap());
        let request = RowRequest { request_id: 1, region, is_urgent: false, accepts_incomplete, history };
        server.handle_request(environment, &mut table, (local, ShardId::ROOT), request);
        if let Some((read_id, result)) = environment.storage.poll_read() {
            server.handle_read(environment, &mut table, read_id, result);
        }
        match environment.host.outputs.pop_front() {
            Some(Output::ToReplica(_, _, ReplicaMessage { body: Body::RowResponse { rows, .. }, .. })) => {
                rows.map(|rows| (rows.rows.len(), rows.is_complete))
            }
            output => panic!("expected a response, got {output:?}"),
        }
    });
    assert_eq!(responses, [None, Some((2, false))]);
}

/// Restarts `replica` on a full disk on which no checkpoint ends.
fn restart_on_full_disk(replica: &mut TestReplica) {
    replica.storage = MemoryStorage::open(replica.storage.get_disk().capture_image(CrashOutcome::default()));
    replica.storage.get_disk().set_full(true);
    let (mut table, _) = load_replicas(&mut replica.storage).unwrap();
    replica.copy = table.find_by_shard(ShardId::ROOT).unwrap().copy.take();
}

#[test]
fn snapshot_on_a_disk_that_an_earlier_release_has_filled_is_durable_without_a_checkpoint_and_keeps_the_logged_rows() {
    let entries = [[1, 1], [2, 1], [3, 1], [1, 0], [4, 1]];
    let (mut primary, mut backup) = (TestReplica::new(&entries), TestReplica::new(&entries[..1]));
    let copy = backup.copy.as_mut().unwrap();
    while copy.stage_change(&mut backup.storage) {}
    copy.stage_header(&mut backup.storage);
    backup.storage.start_checkpoint();
    let batch = Batch { previous: copy.log.get_last_position(), epoch: 1, entries: encode(&entries[1][..]) };
    copy.append_batch(&mut backup.storage, batch);
    backup.storage.start_sync();
    restart_on_full_disk(&mut backup);

    primary.append_entries(1 << 41, &[[5, 1]]);
    let copy = primary.copy.as_mut().unwrap();
    let mut sender = SnapshotSender::new(copy, 1, RequiredSpace::default());
    sender.min_omitted_index = copy.log.history.get_legacy_index();
    transfer_snapshot(sender, &mut primary, &mut backup);
    backup.storage.start_sync();
    backup.storage.get_disk().complete_sync(u64::MAX);
    restart_on_full_disk(&mut backup);

    let [primary_copy, copy] = [primary.copy, backup.copy].map(Option::unwrap);
    assert_eq!(copy.get_intact_position(), primary_copy.get_intact_position());
    assert!(copy.state.records == primary_copy.state.records);
    assert_eq!(backup.storage.get_holes(), [Region { keys: copy.get_keys(), indexes: 3..=5 }]);
    backup.storage.fill_hole(&KeyRange::all().into());
    backup.storage.start_read(Read::Scan(KeyRange::all().into()), usize::MAX);
    let rows = backup.storage.poll_read().unwrap().1.rows;
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.index)), [1, 2, 6]);
}

#[test]
fn snapshot_of_a_diverged_log_is_durable_without_a_checkpoint_after_any_start_on_a_full_disk() {
    let [mut primary, mut backup] = [(); 2].map(|()| TestReplica::new(&[]));
    primary.append_entries(1 << 41, &[[1, 1]]);
    primary.append_entries(2 << 41, &[[3, 1]]);
    backup.append_entries(1 << 41, &[[1, 1], [2, 1]]);
    let copy = backup.copy.as_mut().unwrap();
    while copy.stage_change(&mut backup.storage) {}
    copy.stage_header(&mut backup.storage);
    backup.storage.start_checkpoint();
    restart_on_full_disk(&mut backup);

    let sender = SnapshotSender::new(primary.copy.as_mut().unwrap(), 1, RequiredSpace::default());
    transfer_snapshot(sender, &mut primary, &mut backup);
    backup.storage.start_sync();
    backup.storage.get_disk().complete_sync(u64::MAX);
    restart_on_full_disk(&mut backup);
    let [primary_copy, copy] = [primary.copy, backup.copy].map(Option::unwrap);
    assert_eq!(copy.get_intact_position(), primary_copy.get_intact_position());
    assert!(copy.state.records == primary_copy.state.records);
}

#[test]
fn snapshot_is_durable_without_a_checkpoint_only_while_checkpoints_are_slow() {
    for was_checkpoint_slow in [false, true] {
        let entries = [[1, 1], [2, 1], [3, 1], [1, 0], [4, 1]];
        let (mut primary, mut backup) = (TestReplica::new(&entries), TestReplica::new(&entries[..1]));
        let copy = backup.copy.as_mut().unwrap();
        while copy.stage_change(&mut backup.storage) {}
        copy.stage_header(&mut backup.storage);
        backup.storage.start_checkpoint();
        let batch = Batch { previous: copy.log.get_last_position(), epoch: 1, entries: encode(&entries[1][..]) };
        copy.append_batch(&mut backup.storage, batch);
        backup.was_checkpoint_slow = was_checkpoint_slow;

        let sender = SnapshotSender::new(primary.copy.as_mut().unwrap(), 1, RequiredSpace::default());
        transfer_snapshot(sender, &mut primary, &mut backup);
        backup.storage.start_sync();
        restart_on_full_disk(&mut backup);
        let expected_count = if was_checkpoint_slow { entries.len() } else { 2 };
        let [expected, copy] = [TestReplica::new(&entries[..expected_count]).copy, backup.copy].map(Option::unwrap);
        assert_eq!(copy.get_intact_position(), expected.get_intact_position());
        assert!(copy.state.records == expected.state.records);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn snapshot_has_the_state_of_its_position_and_every_row_outside_its_hole(
        [common, diverged, missed, concurrent] in [(); 4].map(|()| generate_entries()),
    ) {
        let [mut primary, mut backup] = [(); 2].map(|()| TestReplica::new(&common));
        backup.append_entries(1, &diverged[diverged.len().min(12)..]);
        primary.append_entries(2, &missed);
        let commit_index = (common.len() + missed.len()) as u64;
        primary.copy.as_mut().unwrap().advance_commit(commit_index);
        let mut sender = SnapshotSender::new(primary.copy.as_mut().unwrap(), 1, RequiredSpace::default());
        let mut receiver = SnapshotReceiver::new(ShardId::ROOT, backup.copy.as_ref());
        let mut concurrent_chunks = concurrent.chunks(2);
        while !sender.is_installed() {
            primary.append_entries(2, concurrent_chunks.next().unwrap_or_default());
            let copy = primary.copy.as_mut().unwrap();
            // A checkpoint stages records during the transfer too.
            copy.stage_change(&mut primary.storage);
            primary.storage.poll_read().into_iter().for_each(|(_, result)| sender.handle_read(result));
            let (_, part) = match sender.poll_part(&mut primary.storage, copy) { Some(part) => part, None => continue };
            backup.receive_part(&mut receiver, part).unwrap();
            let ToPrimary::SnapshotAck { part_count, digests, has_more_digests } = receiver.create_ack() else { panic!() };
            prop_assert!(sender.handle_ack(part_count, digests, has_more_digests));
        }
        let installed = backup.copy.unwrap();
        let entries = &[common, missed, concurrent].concat()[..installed.get_last_index() as usize];
        prop_assert!(installed.state.records == TestReplica::new(entries).copy.unwrap().state.records);
        for index in 1..100 {
            backup.storage.start_read(Read::Scan(Region { keys: KeyRange::all(), indexes: index..=index }), usize::MAX);
            let (_, result) = backup.storage.poll_read().unwrap();
            prop_assert!(result.is_complete || index <= commit_index);
            let expected_value = entries.get(index as usize - 1).filter(|_| result.is_complete);
            let values: Vec<_> = result.rows.iter().map(|row| &row.value[..]).collect();
            prop_assert_eq!(values, Vec::from_iter(expected_value));
        }
    }

    #[test]
    fn arbitrary_items_cause_no_panic(numbers in prop::collection::vec(prop_oneof![4 => 0..4u64, 1 => Just(u64::MAX)], 0..12)) {
        let bytes = numbers.iter().flat_map(encode).collect();
        let mut backup = TestReplica::new(&[[1, 1]]);
        let mut receiver = SnapshotReceiver::new(ShardId::ROOT, backup.copy.as_ref());
        backup.receive_part(&mut receiver, SnapshotPart::Items { bytes, is_aligned: true });
    }
}

/// Returns a replica that has imported a log which ends at `position`, with a row of `value_bytes` for each of `entries`.
fn import_replica(position: LogPosition, entries: &[(u32, u8)], value_bytes: usize) -> TestReplica {
    let mut replica = TestReplica::new(&[]);
    let copy = replica.copy.as_mut().unwrap();
    copy.log.history.advance_to(position);
    (copy.imported_index, copy.staged_index) = (position.index, position.index);
    for &(number, value) in entries {
        let key = [&[0; 8][..], &number.to_be_bytes()].concat();
        replica.storage.put_row(&key, IMPORTED_ROW_INDEX, &vec![value; value_bytes]);
    }
    replica
}

/// Starts an epoch on `primary`, and transfers its snapshot. Returns the size of the items.
fn transfer_first_snapshot(primary: &mut TestReplica, backup: &mut TestReplica) -> usize {
    primary.append_entries(9, &[[1, 0]]);
    let copy = primary.copy.as_mut().unwrap();
    let mut sender = SnapshotSender::new(copy, 1, RequiredSpace::default());
    sender.plan_comparison(copy, backup.copy.as_ref().map(|copy| &copy.log.history));
    transfer_snapshot(sender, primary, backup)
}

/// Returns the size of the items.
fn transfer_snapshot(mut sender: SnapshotSender, primary: &mut TestReplica, backup: &mut TestReplica) -> usize {
    let copy = primary.copy.as_mut().unwrap();
    let (mut receiver, mut item_bytes) = (SnapshotReceiver::new(ShardId::ROOT, backup.copy.as_ref()), 0);
    while !sender.is_installed() {
        primary.storage.poll_read().into_iter().for_each(|(_, result)| sender.handle_read(result));
        let Some((_, part)) = sender.poll_part(&mut primary.storage, copy) else { continue };
        item_bytes += if let SnapshotPart::Items { bytes, .. } = &part { bytes.len() } else { 0 };
        backup.receive_part(&mut receiver, part).unwrap();
        while let Some((_, result)) = backup.storage.poll_read() {
            receiver.handle_read(&mut backup.storage, result);
        }
        let ToPrimary::SnapshotAck { part_count, digests, has_more_digests } = receiver.create_ack() else { panic!() };
        assert!(sender.handle_ack(part_count, digests, has_more_digests));
    }
    item_bytes
}

/// Returns the number and the first byte of each row of `import_replica`, whatever its index and the holes.
fn list_imported_rows(replica: &mut TestReplica) -> Vec<(u32, u8)> {
    replica.storage.fill_hole(&KeyRange::all().into());
    replica.storage.start_read(Read::Scan(KeyRange::from_prefix(&[0; 8]).into()), usize::MAX);
    let rows = replica.storage.poll_read().unwrap().1.rows;
    rows.iter().map(|row| (u32::from_be_bytes(*row.key.last_chunk().unwrap()), row.value[0])).collect()
}

fn create_entries(numbers: impl Iterator<Item = u32>) -> Vec<(u32, u8)> {
    numbers.map(|number| (number, 1)).collect()
}

#[test]
fn imported_replica_receives_only_the_rows_that_differ_and_has_no_hole() {
    let expected_rows = create_entries((0..1000).filter(|number| number % 300 != 0));
    // It lacks some rows, has another value of one, and has some that the primary lacks.
    let mut lagging_rows = create_entries((0..1010).filter(|number| number % 250 != 1));
    lagging_rows[500].1 = 2;
    for (epoch, index) in [(1, 40), (2, 40), (2, 60)] {
        let mut primary = import_replica(LogPosition { epoch: 2, index: 50 }, &expected_rows, 40_000);
        let mut backup = import_replica(LogPosition { epoch, index }, &lagging_rows, 40_000);
        assert_eq!(backup.copy.as_ref().unwrap().get_reusable_index(&primary.copy.as_ref().unwrap().log.history), 0);
        assert!(transfer_first_snapshot(&mut primary, &mut backup) < 6 * 40_000);
        assert_eq!(backup.storage.get_holes(), []);
        assert_eq!(list_imported_rows(&mut backup), expected_rows);
    }
}

#[test]
fn imported_replica_that_lacks_too_much_keeps_its_rows_and_has_holes_for_the_others() {
    let is_held = |number: &u32| number % 10 < 3;
    let mut primary = import_replica(LogPosition { epoch: 2, index: 50 }, &create_entries(0..100), 1 << 20);
    let held_rows = create_entries((0..100).filter(is_held));
    let mut backup = import_replica(LogPosition { epoch: 1, index: 40 }, &held_rows, 1 << 20);
    transfer_first_snapshot(&mut primary, &mut backup);
    let (holes, rows) = (backup.storage.get_holes().to_vec(), list_imported_rows(&mut backup));
    assert!(rows.len() < 100 && held_rows.iter().all(|row| rows.contains(row)));
    for number in 0..100u32 {
        let key = [&[0; 8][..], &number.to_be_bytes()].concat();
        assert_ne!(rows.contains(&(number, 1)), holes.iter().any(|hole| hole.contains(&key, IMPORTED_ROW_INDEX)));
    }
}

#[test]
fn imported_rows_in_a_hole_of_the_sender_stay_and_too_many_unmatched_ones_become_a_hole() {
    let mut primary = import_replica(LogPosition { epoch: 2, index: 50 }, &create_entries((10..2000).step_by(2)), 1);
    let get_key = |number: u32| [&[0; 8][..], &number.to_be_bytes()].concat();
    primary.storage.add_hole(Region { keys: KeyRange::from_inclusive(&get_key(0), &get_key(9)), indexes: 1..=1 });
    let mut backup = import_replica(LogPosition { epoch: 1, index: 40 }, &create_entries(0..2000), 1);
    transfer_first_snapshot(&mut primary, &mut backup);
    let (holes, rows) = (backup.storage.get_holes().to_vec(), list_imported_rows(&mut backup));
    for number in 0..2000 {
        let is_in_hole = holes.iter().any(|hole| hole.contains(&get_key(number), IMPORTED_ROW_INDEX));
        assert_eq!(is_in_hole, !(10..523).contains(&number), "{number}");
        assert_eq!(rows.contains(&(number, 1)), number < 10 || (number % 2 == 0 && !is_in_hole), "{number}");
    }
}

#[test]
fn many_holes_are_assigned_to_the_copies_at_most_once_per_delay() {
    let (TestReplica { copy, mut storage, .. }, mut table) =
        (TestReplica::new(&[[1, 1]; 1200]), ReplicaTable::default());
    let keys = copy.as_ref().unwrap().get_keys();
    table.replicas.insert(0, Replica::new(ShardId::ROOT, copy).into());
    (1..1200).step_by(2).for_each(|index| storage.add_hole(Region { keys: keys.clone(), indexes: index..=index }));
    let directory = &Directory::new(Default::default(), ClusterSettings::default());
    let (mut filler, (local, local_id)) = (HoleFiller::default(), Default::default());
    let hole_counts = [0, 1000, 1_000_000].map(Time).map(|now| {
        // Each assignment drops this hole, because no copy can have rows in it.
        storage.add_hole(Region { keys: keys.clone(), indexes: 2000..=2000 });
        let context = &Context { now, directory, local, local_id, network: &NetworkConditions::UNMEASURED };
        let environment = &mut Environment { context, storage: &mut storage, host: &mut HostState::default() };
        filler.run(environment, &mut table, &mut Vec::new());
        storage.get_holes().len()
    });
    assert_eq!(hole_counts, [600, 601, 600]);
}
