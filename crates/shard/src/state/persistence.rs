//! Writes a copy's state to rows at a checkpoint, and loads it at start.

use super::blocks::put_messages;
use super::copy::{ShardCopy, SharedState, trim_group};
use super::log::LogTail;
use super::rows::{self, CopyId, Table, decode_row};
use crate::disk::Disk;
use listcast_directory::{LogPosition, ShardId};
use listcast_storage::{Storage, StorageError};
use listcast_wire::encode;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

const SCAN_BYTES: usize = 256 << 10;

/// The value of a row of [`Table::HEADERS`]. The variant is the format version of all rows and records of the copy.
#[derive(Serialize, Deserialize)]
enum Header<'a> {
    V1 { shard: ShardId, copy_id: CopyId, position: LogPosition, group_count: usize, shared: Cow<'a, SharedState> },
}

impl ShardCopy {
    /// Stages the first `max_count` changed groups and their messages that are still owed. Returns their number.
    pub fn stage_groups(&mut self, disk: &mut Disk, max_count: usize) -> usize {
        let count = max_count.min(self.dirty_groups.len());
        for name in self.dirty_groups.drain(..count) {
            let Some(group) = self.groups.get_mut(&name) else { continue };
            trim_group(disk, self.id, &name, group);
            disk.unstored_bytes -= group.unstored.iter().map(|stored| stored.message.get_size()).sum::<usize>();
            put_messages(&mut *disk.storage, self.id, &name, std::mem::take(&mut group.unstored));
            disk.storage.put_row(&Table::GROUPS.get_key(self.id, &name, &[]), encode(group));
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
            let header = Header::V1 {
                shard: self.shard,
                copy_id: self.id,
                position: self.log.get_last_position(),
                group_count: if self.is_partial { usize::MAX } else { self.groups.len() },
                shared: Cow::Borrowed(&self.shared),
            };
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
    let Header::V1 { shard, copy_id, position, group_count, shared } = header;
    let mut copy = ShardCopy::new(shard, copy_id, LogTail::new(position), shared.into_owned());
    let result = visit_rows(storage, Table::GROUPS.get_key_range(copy_id, shard), |key, value| {
        let (_, name, _) = rows::parse_key(key).ok_or_else(|| StorageError("a group's key is malformed".into()))?;
        copy.groups.insert(name, decode_row(value)?);
        Ok(())
    });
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

fn visit_rows(
    storage: &dyn Storage,
    (mut first_key, last_key): (Vec<u8>, Vec<u8>),
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    loop {
        let rows = storage.scan_rows(&first_key, &last_key, SCAN_BYTES)?;
        let Some((key, _)) = rows.last() else { return Ok(()) };
        first_key = rows::get_next_key(key);
        rows.iter().try_for_each(|(key, value)| visit(key, value))?;
    }
}

fn delete_existing_rows(storage: &mut dyn Storage, first_key: &[u8], last_key: &[u8]) -> Result<(), StorageError> {
    if first_key < last_key && !storage.scan_rows(first_key, last_key, 1)?.is_empty() {
        storage.delete_rows(first_key, last_key);
    }
    Ok(())
}
