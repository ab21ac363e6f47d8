//! Stages a copy's records and rows at a checkpoint, and loads the records at start.

use super::copy::{ShardCopy, SharedState};
use super::log::LogTail;
use super::rows::{Kind, decode_row, get_message_key, parse_key};
use crate::disk::{CopyId, Disk};
use listcast_directory::{LogPosition, ShardId};
use listcast_storage::{KeyRange, Partition, StateItem, Storage, StorageError};
use listcast_wire::encode;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

#[derive(Serialize, Deserialize)]
struct Header<'a> {
    shard: ShardId,
    copy_id: CopyId,
    position: LogPosition,
    is_damaged: bool,
    shared: Cow<'a, SharedState>,
}

impl Partition for ShardCopy {
    fn get_keys(&self) -> KeyRange {
        KeyRange::from_hashes(self.shard.get_hash_range())
    }

    fn get_applied_index(&self) -> u64 {
        self.log.get_last_index()
    }

    /// A copy with an entry that never commits is replaced together with all its rows.
    fn get_committed_index(&self) -> u64 {
        self.log.get_last_index()
    }

    fn get_dirty_count(&self) -> usize {
        self.dirty_groups.len()
    }

    fn stage_change(&mut self, storage: &mut dyn Storage) -> bool {
        let Some(name) = self.dirty_groups.pop_front() else { return false };
        self.trim_group(&name);
        let record = self.groups.get_mut(&name).map(|group| {
            for stored in std::mem::take(&mut group.unstored) {
                self.unstored_bytes -= stored.message.get_size();
                storage.put_row(&get_message_key(&name, stored.message.sequence), stored.log_index, &encode(&stored));
            }
            group.is_dirty = false;
            encode(group)
        });
        storage.put_state(&Kind::GROUP.get_key(&name, &[]), &record.unwrap_or_default());
        true
    }

    fn stage_header(&mut self, storage: &mut dyn Storage) {
        if std::mem::take(&mut self.is_dirty) {
            let (position, shared) = (self.log.get_last_position(), Cow::Borrowed(&self.shared));
            let header = Header { shard: self.shard, copy_id: self.id, position, is_damaged: self.is_damaged, shared };
            let key = [&self.shard.get_hash_range().start().to_be_bytes()[..], &[Kind::HEADER.0]].concat();
            storage.put_state(&key, &encode(&header));
        }
    }

    fn mark_all_dirty(&mut self) {
        self.is_dirty = true;
        for (name, group) in &mut self.groups {
            if !std::mem::replace(&mut group.is_dirty, true) {
                self.dirty_groups.push_back(name.clone());
            }
        }
    }

    fn is_row_live(&self, key: &[u8], _: u64) -> bool {
        let Some((kind, name, suffix)) = parse_key(key) else { return false };
        let number = suffix.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes));
        match kind {
            Kind::MESSAGE => self.groups.get(&name).is_some_and(|group| group.is_retained(number)),
            Kind::IDEMPOTENCY_KEY => number >= self.shared.key_generation.saturating_sub(1),
            _ => true,
        }
    }
}

impl ShardCopy {
    /// Stages the deletion of every record and row of this copy's shard.
    pub fn delete(&self, disk: &mut Disk) {
        disk.storage.delete_state(self.get_keys());
        disk.storage.discard_rows(self.get_keys().into());
        disk.scheduler.request_checkpoint();
    }
}

/// Loads the copies of the last checkpoint.
pub(crate) fn load_copies(storage: &mut dyn Storage) -> Result<Vec<ShardCopy>, StorageError> {
    let (mut copies, mut result) = (Vec::new(), Ok(()));
    storage.load_state(&mut |item| result = result.clone().and_then(|()| load_item(&mut copies, item)))?;
    match copies.iter().find(|copy| !copy.is_valid()) {
        Some(copy) => Err(StorageError(format!("the stored state of {:?} is inconsistent", copy.shard))),
        None => result.map(|()| copies),
    }
}

fn load_item(copies: &mut Vec<ShardCopy>, item: StateItem) -> Result<(), StorageError> {
    match item {
        StateItem::Lost(keys) => copies.retain(|copy| !copy.get_keys().overlaps(&keys)),
        StateItem::Record(key, value) => match parse_key(key) {
            Some((_, name, _)) => {
                if let Some(copy) = copies.last_mut().filter(|copy| copy.shard.contains_hash(name.get_hash())) {
                    copy.groups.insert(name, decode_row(value)?);
                }
            }
            None => {
                let Header { shard, copy_id, position, is_damaged, shared } = decode_row(value)?;
                copies.push(ShardCopy {
                    is_damaged,
                    ..ShardCopy::new(shard, copy_id, LogTail::new(position), shared.into_owned())
                });
            }
        },
    }
    Ok(())
}
