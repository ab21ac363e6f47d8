//! Stores a copy's groups as a log of their versions, so that a checkpoint writes a few large rows in key order.
//!
//! Groups are read only at start, so they need no index. A row is a chunk of whole records, and its key has the log
//! offset of its end. The last record of a name counts. See `journal/group-log.md`.

use super::entry::MAX_COUNTER;
use super::group::Group;
use super::rows::{CopyId, Table, visit_rows};
use listcast_directory::ShardId;
use listcast_group::GroupName;
use listcast_storage::{Storage, StorageError};
use listcast_wire::{encode_into, take_decoded};
use rustc_hash::FxHashMap;
use std::ops::Range;

/// Only a chunk of one record is larger. With its key, a chunk fits a page of 64 KiB.
const MAX_CHUNK_BYTES: usize = 63 << 10;

/// Where a group's last record is. The length is 0 if it has none.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecordLocation {
    pub offset: u64,
    length: u32,
}

pub(crate) struct GroupLog {
    copy_id: CopyId,
    first_hash: u64,
    /// Every group's last record starts in this range, which includes `open_chunk`.
    offsets: Range<u64>,
    /// The total length of those records.
    live_bytes: u64,
    open_chunk: Vec<u8>,
}

impl GroupLog {
    pub fn new(copy_id: CopyId, shard: ShardId) -> Self {
        let first_hash = *shard.get_hash_range().start();
        Self { copy_id, first_hash, offsets: 0..0, live_bytes: 0, open_chunk: Vec::new() }
    }

    /// Reads the log with `offsets` into `groups`. Records from before a split may name groups outside `shard`.
    pub fn load_groups(
        &mut self,
        storage: &dyn Storage,
        (shard, offsets): (ShardId, Range<u64>),
        groups: &mut FxHashMap<GroupName, Group>,
    ) -> Result<(), StorageError> {
        let create_error = || StorageError(format!("the group log does not have the offsets {offsets:?}"));
        let mut previous_end = None;
        visit_rows(storage, (self.get_chunk_key(0), self.get_chunk_key(u64::MAX)), |key, mut chunk| {
            let end = u64::from_be_bytes(*key.last_chunk().ok_or_else(create_error)?);
            let start = end.checked_sub(chunk.len() as u64).ok_or_else(create_error)?;
            if previous_end.replace(end).map_or(start > offsets.start, |previous_end| start != previous_end) {
                return Err(create_error());
            }
            while !chunk.is_empty() {
                let initial_length = chunk.len();
                let (name, group): (GroupName, Option<Group>) =
                    take_decoded(&mut chunk).map_err(|error| StorageError(error.to_string()))?;
                let (offset, length) = (end - initial_length as u64, (initial_length - chunk.len()) as u32);
                match group.filter(|_| shard.contains_hash(name.get_hash())) {
                    Some(mut group) => {
                        group.record = RecordLocation { offset, length };
                        groups.insert(name, group)
                    }
                    None => groups.remove(&name),
                };
            }
            Ok(())
        })?;
        if previous_end.unwrap_or(offsets.start) != offsets.end
            || offsets.start > offsets.end
            || offsets.end >= MAX_COUNTER
        {
            return Err(create_error());
        }
        self.offsets = offsets;
        self.live_bytes = groups.values().map(|group| u64::from(group.record.length)).sum();
        Ok(())
    }

    /// Appends the present version of the group `name`, or its removal.
    pub fn append_record(&mut self, storage: &mut dyn Storage, name: &GroupName, group: Option<&mut Group>) {
        let initial_length = self.open_chunk.len();
        encode_into(&(name, group.as_deref()), &mut self.open_chunk);
        let length = self.open_chunk.len() - initial_length;
        if self.open_chunk.len() > MAX_CHUNK_BYTES {
            self.stage_chunk(storage, initial_length);
        }
        if let Some(group) = group {
            self.release_record(group);
            group.record = RecordLocation { offset: self.offsets.end, length: length as u32 };
            self.live_bytes += length as u64;
        }
        self.offsets.end += length as u64;
    }

    /// Counts the record of `group` as obsolete.
    pub fn release_record(&mut self, group: &mut Group) {
        // A log that failed to load has counted none of its records.
        self.live_bytes = self.live_bytes.saturating_sub(std::mem::take(&mut group.record).length.into());
    }

    /// Stages the remaining records, and returns the offsets with which the log can then be loaded.
    pub fn flush_records(&mut self, storage: &mut dyn Storage) -> Range<u64> {
        self.stage_chunk(storage, self.open_chunk.len());
        self.open_chunk = Vec::new();
        self.offsets.clone()
    }

    /// If over half of the log is obsolete, stages the deletion of its oldest part and returns the new first offset. The
    /// groups with a lower one must be appended again before the next checkpoint.
    pub fn trim_records(&mut self, storage: &mut dyn Storage) -> Option<u64> {
        (self.get_obsolete_bytes() > self.live_bytes).then(|| self.retain_suffix(storage, self.live_bytes * 3 / 2))
    }

    /// Like [`Self::trim_records`], but always deletes the chunks before the last `byte_count` bytes.
    pub fn retain_suffix(&mut self, storage: &mut dyn Storage, byte_count: u64) -> u64 {
        self.flush_records(storage);
        self.offsets.start = self.offsets.end - byte_count;
        storage.delete_rows(&self.get_chunk_key(0), &self.get_chunk_key(self.offsets.start));
        self.offsets.start
    }

    /// Returns the bytes that a rewrite of all groups would free, if that is over an eighth of what it would write.
    pub fn get_reclaimable_bytes(&self) -> Option<u64> {
        Some(self.get_obsolete_bytes()).filter(|&obsolete_bytes| obsolete_bytes > self.live_bytes / 8)
    }

    fn get_obsolete_bytes(&self) -> u64 {
        (self.offsets.end - self.offsets.start).saturating_sub(self.live_bytes)
    }

    /// Stages the first `length` bytes of the open chunk, which end at the log's end.
    fn stage_chunk(&mut self, storage: &mut dyn Storage, length: usize) {
        if length > 0 {
            storage.put_row(&self.get_chunk_key(self.offsets.end), self.open_chunk[..length].to_vec().into());
            self.open_chunk.drain(..length);
        }
    }

    /// The zero byte is an empty name, which keeps the key within the shard's range.
    fn get_chunk_key(&self, end_offset: u64) -> Vec<u8> {
        [&Table::GROUP_LOG.get_first_key(self.copy_id, self.first_hash)[..], &[0], &end_offset.to_be_bytes()].concat()
    }
}
