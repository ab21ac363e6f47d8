//! The shard's state as a replicated state machine.

use super::copy::{ShardCopy, SharedState};
use super::rows::{Kind, decode_row, get_message_key, parse_key};
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_replication::StateMachine;
use listcast_storage::{Storage, StorageError};
use listcast_wire::encode;

impl StateMachine for ShardCopy {
    fn new(shard: ShardId) -> Self {
        Self::new(shard, SharedState::default())
    }

    fn apply_encoded_entry(
        &mut self,
        storage: &mut dyn Storage,
        index: u64,
        entry: &Bytes,
    ) -> Result<(), StorageError> {
        decode_row(entry).map(|entry| self.apply_entry(storage, index, entry))
    }

    fn split_off(&mut self, children: [ShardId; 2]) -> Self {
        self.split_off(children)
    }

    fn encode_header(&self) -> Bytes {
        encode(&self.shared)
    }

    fn restore_header(&mut self, header: &[u8]) -> Result<(), StorageError> {
        self.shared = decode_row(header)?;
        self.is_valid().then_some(()).ok_or_else(|| StorageError("the state is inconsistent".into()))
    }

    fn list_record_keys(&self) -> Vec<Bytes> {
        self.groups.keys().map(|name| Kind::GROUP.get_key(name, &[]).into()).collect()
    }

    fn encode_record(&self, key: &[u8]) -> Bytes {
        parse_key(key).and_then(|(_, name, _)| self.groups.get(&name)).map(encode).unwrap_or_default()
    }

    fn restore_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        let (_, name, _) = parse_key(key).ok_or_else(|| StorageError("a group's key is malformed".into()))?;
        _ = if value.is_empty() { self.groups.remove(&name) } else { self.groups.insert(name, decode_row(value)?) };
        Ok(())
    }

    fn get_dirty_count(&self) -> usize {
        self.dirty_groups.len()
    }

    fn pop_dirty_record(&mut self, storage: &mut dyn Storage) -> Option<Bytes> {
        let name = self.dirty_groups.pop_front()?;
        self.trim_group(&name);
        if let Some(group) = self.groups.get_mut(&name) {
            for stored in std::mem::take(&mut group.unstored) {
                self.unstored_bytes -= stored.message.get_size();
                storage.put_row(&get_message_key(&name, stored.message.sequence), stored.log_index, &encode(&stored));
            }
            group.is_dirty = false;
        }
        Some(Kind::GROUP.get_key(&name, &[]).into())
    }

    fn get_unstaged_bytes(&self) -> u64 {
        self.unstored_bytes as u64
    }

    fn estimate_stored_bytes(&self) -> u64 {
        self.groups.values().map(|group| 256 * (1 + group.get_retained_count())).sum()
    }

    fn mark_all_dirty(&mut self) {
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
