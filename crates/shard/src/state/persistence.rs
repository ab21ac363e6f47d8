//! Writes a copy's state to rows at a checkpoint, and loads it at start.

use super::blocks::put_messages;
use super::copy::{ShardCopy, SharedState, trim_group};
use super::log::LogTail;
use super::rows::{self, CopyId, Table, decode_row, visit_rows};
use crate::disk::Disk;
use listcast_directory::{LogPosition, ShardId};
use listcast_storage::{Storage, StorageError};
use listcast_wire::encode;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::ops::Range;

/// The value of a row of [`Table::HEADERS`]. The variant is the format version of all rows and records of the copy.
#[derive(Serialize, Deserialize)]
enum Header<'a> {
    /// The groups are in [`Table::GROUPS`]. The first checkpoint converts the copy.
    V1(CopySummary<'a>),
    /// The groups are at these offsets of [`Table::GROUP_LOG`].
    V2(CopySummary<'a>, Range<u64>),
}

#[derive(Serialize, Deserialize)]
struct CopySummary<'a> {
    shard: ShardId,
    copy_id: CopyId,
    position: LogPosition,
    group_count: usize,
    shared: Cow<'a, SharedState>,
}

impl ShardCopy {
    /// Drops the oldest part of the group log if that is due, and marks the groups whose records were in it as changed.
    pub fn compact_groups(&mut self, disk: &mut Disk) {
        if let Some(first_offset) = self.group_log.trim_records(&mut *disk.storage) {
            self.rewrite_groups_before(first_offset);
        }
    }

    /// Returns the bytes that [`Self::rewrite_group_log`] would free, unless they are too few.
    pub fn get_reclaimable_bytes(&self) -> Option<u64> {
        self.group_log.get_reclaimable_bytes().filter(|_| !self.is_damaged)
    }

    /// Drops the whole group log, and marks every group as changed.
    pub fn rewrite_group_log(&mut self, disk: &mut Disk) {
        self.group_log.retain_suffix(&mut *disk.storage, 0);
        self.rewrite_groups_before(u64::MAX);
    }

    pub(super) fn rewrite_groups_before(&mut self, offset: u64) {
        self.is_dirty = true;
        for (name, group) in self.groups.iter_mut().filter(|(_, group)| group.record.offset < offset) {
            if !std::mem::replace(&mut group.is_dirty, true) {
                self.dirty_groups.push_back(name.clone());
            }
        }
    }

    /// Stages the first `max_count` changed groups and their messages that are still owed. Returns their number.
    pub fn stage_groups(&mut self, disk: &mut Disk, max_count: usize) -> usize {
        let count = max_count.min(self.dirty_groups.len());
        for name in self.dirty_groups.drain(..count) {
            self.is_dirty = true;
            let Some(group) = self.groups.get_mut(&name) else {
                self.group_log.append_record(&mut *disk.storage, &name, None);
                continue;
            };
            trim_group(disk, self.id, &name, group);
            disk.unstored_bytes -= group.unstored.iter().map(|stored| stored.message.get_size()).sum::<usize>();
            put_messages(&mut *disk.storage, self.id, &name, std::mem::take(&mut group.unstored));
            self.group_log.append_record(&mut *disk.storage, &name, Some(group));
            group.is_dirty = false;
        }
        if self.dirty_groups.is_empty() {
            self.dirty_groups.shrink_to_fit();
        }
        count
    }

    /// Stages the header, without which the other rows are discarded at the next start.
    pub fn stage_header(&mut self, disk: &mut Disk) {
        if std::mem::take(&mut self.is_dirty) {
            let summary = CopySummary {
                shard: self.shard,
                copy_id: self.id,
                position: self.log.get_last_position(),
                group_count: if self.is_partial { usize::MAX } else { self.groups.len() },
                shared: Cow::Borrowed(&self.shared),
            };
            let header = Header::V2(summary, self.group_log.flush_records(&mut *disk.storage));
            disk.storage.put_row(&Table::HEADERS.get_key_range(self.id, self.shard).0, encode(&header));
        }
    }

    /// Stages the deletion of every row of this copy.
    pub fn delete(self, disk: &mut Disk) {
        let unstored = self.groups.values().flat_map(|group| &group.unstored);
        disk.unstored_bytes -= unstored.map(|stored| stored.message.get_size()).sum::<usize>();
        for (first_key, last_key) in Table::iter_all().map(|table| table.get_key_range(self.id, self.shard)) {
            disk.storage.delete_rows(&first_key, &last_key);
        }
        disk.request_checkpoint();
    }
}

/// Loads the copies of the last checkpoint, and stages the deletion of the rows that belong to none of them.
pub(crate) fn load_copies(storage: &mut dyn Storage) -> Result<Vec<ShardCopy>, StorageError> {
    let mut copies = Vec::new();
    let all_headers = (Table::HEADERS.get_first_key(0, 0), Table::HEADERS.get_last_key(CopyId::MAX, u64::MAX));
    visit_rows(storage, all_headers, |_, value| {
        let copy = load_copy(storage, decode_row(value)?);
        if !copy.is_valid() {
            return Err(StorageError(format!("the stored state of {:?} is inconsistent", copy.shard)));
        }
        copies.push(copy);
        Ok(())
    })?;
    // Every group of format version 1 has been marked as changed.
    delete_existing_rows(
        storage,
        &Table::GROUPS.get_first_key(0, 0),
        &Table::GROUPS.get_last_key(CopyId::MAX, u64::MAX),
    )?;
    for table in Table::iter_all() {
        let mut first_key = table.get_first_key(0, 0);
        for copy in &copies {
            // Only a header has the first key of a range, and no header lies outside the ranges.
            let (last_key, next_first_key) = table.get_key_range(copy.id, copy.shard);
            if table != Table::HEADERS {
                delete_existing_rows(storage, &first_key, &last_key)?;
            }
            first_key = next_first_key;
        }
        delete_existing_rows(storage, &first_key, &table.get_last_key(CopyId::MAX, u64::MAX))?;
    }
    Ok(copies)
}

fn load_copy(storage: &dyn Storage, header: Header) -> ShardCopy {
    let (CopySummary { shard, copy_id, position, group_count, shared }, offsets) = match header {
        Header::V1(summary) => (summary, None),
        Header::V2(summary, offsets) => (summary, Some(offsets)),
    };
    let mut copy = ShardCopy::new(shard, copy_id, LogTail::new(position), shared.into_owned());
    let result = match offsets {
        Some(offsets) => copy.group_log.load_groups(storage, (shard, offsets), &mut copy.groups),
        None => load_group_rows(storage, &mut copy),
    };
    match result {
        Err(error) => copy.mark_damaged(&error),
        Ok(()) if copy.groups.len() != group_count => {
            copy.mark_damaged(&StorageError(format!("expected {group_count} groups, found {}", copy.groups.len())));
        }
        Ok(()) => {}
    }
    copy.is_partial = copy.is_damaged;
    copy
}

fn load_group_rows(storage: &dyn Storage, copy: &mut ShardCopy) -> Result<(), StorageError> {
    visit_rows(storage, Table::GROUPS.get_key_range(copy.id, copy.shard), |key, value| {
        let (_, name, _) = rows::parse_key(key).ok_or_else(|| StorageError("a group's key is malformed".into()))?;
        copy.groups.insert(name.clone(), decode_row(value)?);
        copy.modify_group(&name);
        Ok(())
    })
}

fn delete_existing_rows(storage: &mut dyn Storage, first_key: &[u8], last_key: &[u8]) -> Result<(), StorageError> {
    if first_key < last_key && !storage.scan_rows(first_key, last_key, 1)?.is_empty() {
        storage.delete_rows(first_key, last_key);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::Backup;
    use crate::replica::Role;
    use crate::replica_table::ReplicaTable;
    use crate::staging::{CheckpointLimits, Staging};
    use crate::state::entry::{CallEntry, Entry};
    use bytes::Bytes;
    use listcast_group::{GroupName, Operation};
    use listcast_storage::{CrashOutcome, MemoryDisk, MemoryStorage};
    use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
    use proptest::prelude::*;
    use std::collections::BTreeMap;

    struct Host {
        copies: Vec<ShardCopy>,
        disk: Disk,
        handle: MemoryDisk,
    }

    impl Host {
        fn new() -> Self {
            let storage = MemoryStorage::open_automatic(Default::default());
            let copies = vec![ShardCopy::new(ShardId::ROOT, 1, LogTail::default(), SharedState::default())];
            let mut host = Self { copies, handle: storage.get_disk(), disk: Disk::new(Box::new(storage)) };
            host.copies[0].persist_by_checkpoint(&mut host.disk);
            host
        }

        fn restart(&self) -> Self {
            let mut storage = MemoryStorage::open_automatic(self.handle.capture_image(CrashOutcome::default()));
            let copies = load_copies(&mut storage).unwrap();
            Self { copies, handle: storage.get_disk(), disk: Disk::new(Box::new(storage)) }
        }

        /// Creates the group `number`, or else sends to it or removes it. Those with members take up to 90 kB.
        fn change_group(&mut self, number: u16) {
            let group: GroupName = format!("room{number}").parse().unwrap();
            let copy = self.copies.iter_mut().find(|copy| copy.shard.contains_hash(group.get_hash())).unwrap();
            let member_count = u128::from(number % 2 * number).pow(2) * 4;
            let members = (0..member_count).map(|index| PeerId(index.to_be_bytes())).collect();
            let (sequence, operation) = match copy.groups.get(&group) {
                None => (1, Operation::Create { members, is_open: true }),
                Some(_) if member_count == 0 => (0, Operation::Delete),
                Some(group) => {
                    (group.last_sequence + 1, Operation::Send { payload: "x".into(), idempotency_key: None })
                }
            };
            let (caller, counter) = (PeerId::default(), copy.log.get_last_index() + 1);
            let (verdict, effect) = (Ok(sequence), Some(operation));
            let call =
                CallEntry { caller, incarnation: 1, counter, floor: counter, session: None, group, verdict, effect };
            copy.apply_entry(&mut self.disk, Entry::Call(call), Bytes::new());
            let tick = Entry::Tick { clock: 0, retention_millis: 1000, forgotten_callers: Vec::new() };
            copy.apply_entry(&mut self.disk, tick, Bytes::new());
        }

        fn run_checkpoint(&mut self) {
            for copy in &mut self.copies {
                copy.compact_groups(&mut self.disk);
                copy.stage_groups(&mut self.disk, usize::MAX);
                copy.stage_header(&mut self.disk);
            }
            self.disk.storage.start_checkpoint();
        }

        fn encode_groups(&self) -> Vec<(ShardId, bool, BTreeMap<GroupName, Bytes>)> {
            let encode_copy =
                |copy: &ShardCopy| copy.groups.iter().map(|(name, group)| (name.clone(), encode(group))).collect();
            self.copies.iter().map(|copy| (copy.shard, copy.is_damaged, encode_copy(copy))).collect()
        }
    }

    #[test]
    fn any_missing_chunk_is_damage_even_if_older_records_remain() {
        let mut host = Host::new();
        for number in [29, 1, 1, 1] {
            host.change_group(number);
            host.run_checkpoint();
        }
        let chunks = host.disk.storage.scan_rows(b"l", b"m", usize::MAX).unwrap();
        assert_eq!(chunks.len(), 4);
        for (key, _) in chunks {
            let mut damaged = host.restart();
            damaged.disk.storage.delete_rows(&key, &key);
            damaged.disk.storage.start_checkpoint();
            assert!(damaged.restart().copies[0].is_damaged);
        }
    }

    #[test]
    fn group_log_of_an_incoming_copy_is_compacted() {
        let (mut host, mut table) = (Host::new(), ReplicaTable::default());
        let limits = CheckpointLimits::new(&table, 0);
        for _ in 0..20 {
            host.change_group(29);
            let mut backup = Backup::new(Endpoint { index: PeerIndex(0), incarnation: 1 }, ShardId::ROOT, 1);
            backup.incoming.get_or_insert_default().copy = host.copies.pop();
            table.get_or_create(ShardId::ROOT).unwrap().role = Role::Backup(Box::new(backup));
            Staging::start(Time(0), &mut table, &mut host.disk, &limits);
            let replica = table.get_or_create(ShardId::ROOT).unwrap();
            replica.stage_checkpoint(&mut host.disk);
            host.disk.storage.start_checkpoint();
            let Role::Backup(backup) = &mut replica.role else { unreachable!() };
            host.copies.extend(backup.incoming.take().unwrap().copy);
        }
        let chunk_count = host.disk.storage.scan_rows(b"l", b"m", usize::MAX).unwrap().len();
        assert!(chunk_count <= 3, "{chunk_count} records of one group");
    }

    #[test]
    fn format_version_1_is_converted_by_one_checkpoint() {
        let (mut source, mut host) = (Host::new(), Host::new());
        (0..20).for_each(|number| source.change_group(number));
        for (name, group) in &source.copies[0].groups {
            host.disk.storage.put_row(&Table::GROUPS.get_key(1, name, &[]), encode(group));
        }
        let header = (0u8, ShardId::ROOT, 1u64, LogPosition::default(), 20usize, SharedState::default());
        host.disk.storage.put_row(&Table::HEADERS.get_first_key(1, 0), encode(&header));
        host.disk.storage.start_checkpoint();
        let mut interrupted = host.restart();
        interrupted.copies[0].stage_groups(&mut interrupted.disk, 10);
        let mut converted = interrupted.restart();
        converted.run_checkpoint();
        assert_eq!(converted.restart().encode_groups(), source.encode_groups());
        assert_eq!(converted.disk.storage.scan_rows(b"g", b"h", 1).unwrap(), []);
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default()
        })]

        #[test]
        fn checkpoints_keep_every_group_in_bounded_space(steps in prop::collection::vec((0..24u8, 0..30u16), 0..300)) {
            let mut host = Host::new();
            for (action, number) in steps.into_iter().chain([(0, 0); 4]) {
                let index = usize::from(number) % host.copies.len();
                match action {
                    0..=3 => {
                        host.run_checkpoint();
                        let restarted = host.restart();
                        prop_assert!(restarted.encode_groups() == host.encode_groups());
                        host = if action == 0 { restarted } else { host };
                    }
                    4 => _ = host.copies[index].stage_groups(&mut host.disk, 2),
                    5 => host.copies[index].compact_groups(&mut host.disk),
                    6 if host.copies.len() < 3 => {
                        let children = host.copies[index].shard.get_children().unwrap();
                        let high = host.copies[index].split_off(children);
                        host.copies.insert(index + 1, high);
                    }
                    7 if number < 10 => host.copies[index].rewrite_group_log(&mut host.disk),
                    _ => host.change_group(number),
                }
            }
            let groups = host.copies.iter().flat_map(|copy| &copy.groups);
            let live_bytes: usize = groups.map(|(name, group)| encode(&(name, Some(group))).len()).sum();
            let chunks = host.disk.storage.scan_rows(b"l", b"m", usize::MAX).unwrap();
            let stored_bytes: usize = chunks.iter().map(|(_, chunk)| chunk.len()).sum();
            prop_assert!(stored_bytes <= 2 * live_bytes + 3 * (90 << 10), "{stored_bytes} for {live_bytes}");
        }
    }
}
