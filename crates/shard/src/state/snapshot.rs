//! A copy's in-memory state at one log position, encoded and decoded in batches while the log goes on.
//!
//! The sender encodes a group when its turn comes or, if that is earlier, just before an entry changes it.

use super::copy::{ShardCopy, SharedState};
use super::group::Group;
use super::log::LogTail;
use crate::disk::CopyId;
use bytes::Bytes;
use listcast_directory::{LogPosition, ShardId};
use listcast_group::GroupName;
use listcast_wire::{encode_into, take_decoded};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

/// A batch is a concatenation of records.
#[derive(Serialize, Deserialize)]
enum Record<'a> {
    Start { position: LogPosition, shared: Cow<'a, SharedState> },
    Group(Cow<'a, GroupName>, Cow<'a, Group>),
    End,
}

struct Encoder {
    /// The groups of the snapshot by hash, which is the order of their rows. An encoded group has no name.
    groups: Vec<(u64, Option<GroupName>)>,
    next_index: usize,
    /// A batch is closed once it has this size.
    batch_bytes: usize,
    closed_batches: VecDeque<Vec<u8>>,
    open_batch: Vec<u8>,
}

impl Encoder {
    fn encode_record(&mut self, record: &Record) {
        encode_into(record, &mut self.open_batch);
        if self.open_batch.len() >= self.batch_bytes {
            self.closed_batches.push_back(std::mem::take(&mut self.open_batch));
        }
    }

    /// Encodes the group at `index`, unless that has been done.
    fn encode_group(&mut self, index: usize, groups: &FxHashMap<GroupName, Group>) {
        if let Some((name, group)) = self.groups[index].1.take().and_then(|name| groups.get_key_value(&name)) {
            self.encode_record(&Record::Group(Cow::Borrowed(name), Cow::Borrowed(group)));
        }
    }

    fn find_unencoded_group(&self, name: &GroupName) -> Option<usize> {
        let hash = name.get_hash();
        let first_index = self.groups.partition_point(|(next_hash, _)| *next_hash < hash);
        let mut candidates = self.groups[first_index..].iter().take_while(|(next_hash, _)| *next_hash == hash);
        candidates.position(|(_, next)| next.as_ref() == Some(name)).map(|offset| first_index + offset)
    }
}

fn lock_encoder(encoder: &Mutex<Encoder>) -> MutexGuard<'_, Encoder> {
    encoder.lock().expect("only the thread that drives the host takes the lock")
}

/// The unfinished snapshots of a copy.
#[derive(Default)]
pub(crate) struct OpenSnapshots(Vec<Weak<Mutex<Encoder>>>);

impl OpenSnapshots {
    /// Must precede every change of the group `name`, other than the trimming and storing of its messages.
    pub fn preserve_group(&mut self, name: &GroupName, groups: &FxHashMap<GroupName, Group>) {
        self.0.retain(|encoder| {
            let Some(encoder) = encoder.upgrade() else { return false };
            let mut encoder = lock_encoder(&encoder);
            if let Some(index) = encoder.find_unencoded_group(name) {
                encoder.encode_group(index, groups);
            }
            true
        });
    }
}

/// The sending end. Dropping it ends the snapshot.
pub(crate) struct Snapshot(Arc<Mutex<Encoder>>);

impl Snapshot {
    pub fn new(copy: &mut ShardCopy, batch_bytes: usize) -> Self {
        let mut groups: Vec<_> = copy.groups.keys().map(|name| (name.get_hash(), Some(name.clone()))).collect();
        groups.sort_unstable();
        let (closed_batches, open_batch) = Default::default();
        let mut encoder = Encoder { groups, next_index: 0, batch_bytes, closed_batches, open_batch };
        let position = copy.log.get_last_position();
        encoder.encode_record(&Record::Start { position, shared: Cow::Borrowed(&copy.shared) });
        let encoder = Arc::new(Mutex::new(encoder));
        copy.snapshots.0.retain(|earlier| earlier.strong_count() > 0);
        copy.snapshots.0.push(Arc::downgrade(&encoder));
        Self(encoder)
    }

    /// Returns the next batch, and whether it is the last one.
    pub fn take_batch(&mut self, copy: &ShardCopy) -> (Bytes, bool) {
        let encoder = &mut *lock_encoder(&self.0);
        while encoder.closed_batches.is_empty() && encoder.next_index < encoder.groups.len() {
            encoder.encode_group(encoder.next_index, &copy.groups);
            encoder.next_index += 1;
        }
        if let Some(batch) = encoder.closed_batches.pop_front() {
            return (batch.into(), false);
        }
        encode_into(&Record::End, &mut encoder.open_batch);
        (std::mem::take(&mut encoder.open_batch).into(), true)
    }
}

/// Adds the records of `batch` to `copy`, which the first batch creates, and stages the rows of its groups. Their
/// retained messages have yet to be stored. Returns whether the state is complete, or `None` if `batch` is malformed.
pub(crate) fn apply_batch(
    copy: &mut Option<ShardCopy>,
    (shard, copy_id): (ShardId, CopyId),
    mut batch: &[u8],
) -> Option<bool> {
    let mut is_complete = false;
    while !batch.is_empty() && !is_complete {
        match (take_decoded(&mut batch).ok()?, &mut *copy) {
            (Record::Start { position, shared }, None) => {
                let empty_copy = ShardCopy::new(shard, copy_id, LogTail::new(position), shared.into_owned());
                *copy = Some(empty_copy.is_valid().then_some(empty_copy)?);
            }
            (Record::Group(name, group), Some(copy)) if group.is_valid() && shard.contains_hash(name.get_hash()) => {
                copy.groups.insert(GroupName::clone(&name), group.into_owned());
                copy.modify_group(&name);
            }
            (Record::End, Some(_)) => is_complete = true,
            _ => return None,
        }
    }
    Some(is_complete)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Disk;
    use crate::state::entry::{CallEntry, Entry};
    use listcast_group::{Operation, Sequence};
    use listcast_storage::{MemoryStorage, Partition};
    use listcast_wire::{PeerId, encode};
    use proptest::prelude::*;
    use std::collections::BTreeMap;

    fn create_copy() -> ShardCopy {
        ShardCopy::new(ShardId::ROOT, 1, LogTail::default(), SharedState::default())
    }

    fn create_disk() -> Disk {
        Disk::new(Box::new(MemoryStorage::new()))
    }

    fn create_call(counter: u64, group: GroupName, sequence: Sequence, operation: Operation) -> Entry {
        let (caller, verdict, effect) = (PeerId::default(), Ok(sequence), Some(operation));
        Entry::Call(CallEntry { caller, incarnation: 1, counter, floor: 1, session: None, group, verdict, effect })
    }

    /// Applies a creation and sends with the given sequences.
    fn apply_calls(copy: &mut ShardCopy, disk: &mut Disk, sequences: &[u64]) {
        for (counter, &sequence) in (1..).zip(sequences) {
            let operation = match counter {
                1 => Operation::Create { members: vec![PeerId::default()], is_open: true },
                _ => Operation::Send { payload: Bytes::new(), idempotency_key: None },
            };
            copy.apply_entry(
                &mut *disk.storage,
                create_call(counter, "g".parse().unwrap(), sequence, operation),
                Bytes::new(),
            );
        }
    }

    /// Returns an entry that a primary could append next.
    fn create_entry(copy: &ShardCopy, (action, number): (u8, u8)) -> Entry {
        let (name, counter): (GroupName, _) = (format!("g{number}").parse().unwrap(), copy.log.get_last_index() + 1);
        let group = copy.groups.get(&name);
        let last_sequence = group.map_or(0, |group| group.last_sequence);
        let (sequence, operation) = match action {
            0 => return Entry::Tick { clock: 100 * counter, retention_millis: 300, forgotten_callers: Vec::new() },
            _ if !group.is_some_and(|group| group.exists) => {
                let members = vec![PeerId::default(); usize::from(number % 2)];
                (last_sequence + 1, Operation::Create { members, is_open: true })
            }
            1 => (last_sequence, Operation::Delete),
            2 => (last_sequence, Operation::Ack { sequence: last_sequence }),
            3 => (last_sequence + 1, Operation::Join { peer: None }),
            _ => (last_sequence + 1, Operation::Send { payload: Bytes::new(), idempotency_key: None }),
        };
        create_call(counter, name, sequence, operation)
    }

    fn encode_groups(copy: &mut ShardCopy, disk: &mut Disk) -> BTreeMap<GroupName, Bytes> {
        while copy.stage_change(&mut *disk.storage) {}
        copy.groups.iter().map(|(name, group)| (name.clone(), encode(group))).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn entries_between_batches_do_not_change_the_snapshot(
            earlier_steps in prop::collection::vec((0..6u8, 0..12u8), 0..80),
            later_steps in prop::collection::vec((0..6u8, 0..12u8), 0..80),
            batch_bytes in 1..200usize,
        ) {
            let (mut original, mut expected, mut received) = (create_copy(), create_copy(), None);
            let [mut original_disk, mut expected_disk, mut received_disk] = [(); 3].map(|()| create_disk());
            for step in earlier_steps {
                let entry = create_entry(&original, step);
                original.apply_entry(&mut *original_disk.storage, entry.clone(), Bytes::new());
                expected.apply_entry(&mut *expected_disk.storage, entry, Bytes::new());
            }
            let (mut snapshot, mut later_steps) = (Snapshot::new(&mut original, batch_bytes), later_steps.into_iter());
            loop {
                for step in later_steps.by_ref().take(8) {
                    original.apply_entry(&mut *original_disk.storage, create_entry(&original, step), Bytes::new());
                }
                let (batch, is_last) = snapshot.take_batch(&original);
                let is_complete = apply_batch(&mut received, (ShardId::ROOT, 2), &batch);
                prop_assert_eq!(is_complete, Some(is_last));
                if is_last { break; } }
            let mut received = received.unwrap();
            prop_assert_eq!(received.log.get_last_position(), expected.log.get_last_position());
            prop_assert_eq!(
                encode_groups(&mut received, &mut received_disk),
                encode_groups(&mut expected, &mut expected_disk)
            );
        }

        #[test]
        fn extreme_integers_in_a_state_or_an_entry_cause_no_panic(
            offset: prop::sample::Index,
            value in prop_oneof![0..4u64, Just(u64::MAX)],
            sequences in prop::collection::vec(prop_oneof![0..6u64, Just(u64::MAX)], 0..8),
        ) {
            let (disk, mut original, mut received) = (&mut create_disk(), create_copy(), None);
            apply_calls(&mut original, disk, &[1, 1, 2]);
            let mut bytes = Snapshot::new(&mut original, usize::MAX).take_batch(&original).0.to_vec();
            let offset = offset.index(bytes.len());
            bytes.splice(offset..=offset, encode(&value));
            if let (Some(true), Some(mut copy)) = (apply_batch(&mut received, (ShardId::ROOT, 2), &bytes), received) {
                apply_calls(&mut copy, disk, &sequences);
                while copy.stage_change(&mut *disk.storage) {}
                prop_assert!(copy.is_valid());
            }
        }
    }
}
