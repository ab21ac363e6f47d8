//! The keys of a copy's rows, and the reads of them.
//!
//! A key is the table's byte, the copy ID, the group's hash, its name with a length byte, and a suffix. The rows of a
//! shard are therefore one key range per table, and a split moves no message.

use listcast_directory::ShardId;
use listcast_group::{GroupName, Sequence};
use listcast_storage::{Storage, StorageError};
use listcast_wire::{PeerId, decode};
use serde::de::DeserializeOwned;

/// Distinguishes a copy that is being received from the one that it will replace. The halves of a split share it.
pub(crate) type CopyId = u64;

/// The length of the table byte and the copy ID.
const HASH_OFFSET: usize = 9;
const SCAN_BYTES: usize = 256 << 10;

/// The first byte of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Table(u8);

impl Table {
    /// One row per copy, at the first hash of its shard.
    pub const HEADERS: Self = Self(b'h');
    /// Chunks of groups, at the first hash of the shard. The suffix is the offset of the chunk's end.
    pub const GROUP_LOG: Self = Self(b'l');
    /// One row per group, in format version 1 only.
    pub const GROUPS: Self = Self(b'g');
    /// Blocks of consecutive messages. The suffix is the last sequence.
    pub const MESSAGES: Self = Self(b'm');
    /// Deleted groups that are no longer in memory. The suffix is the last sequence, which is also the value.
    pub const TOMBSTONES: Self = Self(b't');
    /// Idempotency keys, by retention period in rotation. The suffix is the sender and the key.
    pub const KEYS: [Self; 3] = [Self(b'0'), Self(b'1'), Self(b'2')];
    /// The tables, other than the messages, that have no counterpart in memory.
    pub const DISK_ONLY: [Self; 4] = [Self::TOMBSTONES, Self::KEYS[0], Self::KEYS[1], Self::KEYS[2]];

    pub fn iter_all() -> impl Iterator<Item = Self> {
        [Self::HEADERS, Self::GROUP_LOG, Self::MESSAGES].into_iter().chain(Self::DISK_ONLY)
    }

    /// Returns the table of the idempotency keys of retention period number `generation`.
    pub fn from_generation(generation: u64) -> Self {
        Self::KEYS[(generation % 3) as usize]
    }

    /// Returns a key that is at most every key of `hash`.
    pub fn get_first_key(self, copy_id: CopyId, hash: u64) -> Vec<u8> {
        let mut key = Vec::with_capacity(64);
        key.push(self.0);
        key.extend(copy_id.to_be_bytes());
        key.extend(hash.to_be_bytes());
        key
    }

    /// Returns a key that is greater than every key of `hash`. No name contains the byte 0xff.
    pub fn get_last_key(self, copy_id: CopyId, hash: u64) -> Vec<u8> {
        [self.get_first_key(copy_id, hash).as_slice(), &[0xff; 2]].concat()
    }

    pub fn get_key_range(self, copy_id: CopyId, shard: ShardId) -> (Vec<u8>, Vec<u8>) {
        let (first_hash, last_hash) = shard.get_hash_range().into_inner();
        (self.get_first_key(copy_id, first_hash), self.get_last_key(copy_id, last_hash))
    }

    pub fn get_key(self, copy_id: CopyId, group: &GroupName, suffix: &[u8]) -> Vec<u8> {
        let mut key = self.get_first_key(copy_id, group.get_hash());
        key.push(group.as_str().len() as u8);
        key.extend(group.as_str().as_bytes());
        key.extend(suffix);
        key
    }
}

/// Returns the table, the group and the suffix of `key`.
pub(crate) fn parse_key(key: &[u8]) -> Option<(Table, GroupName, &[u8])> {
    let (&name_length, rest) = key.get(HASH_OFFSET + 8..)?.split_first()?;
    let (name, suffix) = rest.split_at_checked(name_length.into())?;
    Some((Table(key[0]), str::from_utf8(name).ok()?.parse().ok()?, suffix))
}

pub(crate) fn get_message_key(copy_id: CopyId, group: &GroupName, sequence: Sequence) -> Vec<u8> {
    Table::MESSAGES.get_key(copy_id, group, &sequence.to_be_bytes())
}

pub(crate) fn get_idempotency_suffix(sender: PeerId, key: &str) -> Vec<u8> {
    [&sender.0, key.as_bytes()].concat()
}

/// Returns the smallest key that is greater than `key`.
pub(crate) fn get_next_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

pub(crate) fn decode_row<T: DeserializeOwned>(value: &[u8]) -> Result<T, StorageError> {
    decode(value).map_err(|error| StorageError(error.to_string()))
}

/// Returns the value of the last row in `first_key..=last_key`.
pub(crate) fn read_sequence(
    storage: &dyn Storage,
    first_key: &[u8],
    last_key: &[u8],
) -> Result<Option<Sequence>, StorageError> {
    storage.scan_rows(first_key, last_key, usize::MAX)?.last().map(|(_, value)| decode_row(value)).transpose()
}

/// Passes the key and value of each row in `first_key..=last_key` to `visit`, in key order.
pub(crate) fn visit_rows(
    storage: &dyn Storage,
    (mut first_key, last_key): (Vec<u8>, Vec<u8>),
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    loop {
        let rows = storage.scan_rows(&first_key, &last_key, SCAN_BYTES)?;
        let Some((key, _)) = rows.last() else { return Ok(()) };
        first_key = get_next_key(key);
        rows.iter().try_for_each(|(key, value)| visit(key, value))?;
    }
}
