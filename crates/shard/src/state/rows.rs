//! The keys of a shard's records and rows, and the rows of messages.
//!
//! A key is the group's hash, a kind byte, the name with a length byte, and a suffix. A shard is therefore one key
//! range, and a split moves nothing.

use super::group::{Group, StoredMessage};
use crate::disk::Disk;
use listcast_group::{GroupName, Sequence};
use listcast_storage::{Read, ReadResult, StorageError};
use listcast_wire::{PeerId, decode};
use serde::de::DeserializeOwned;

/// The ninth byte of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Kind(pub u8);

impl Kind {
    /// A record with no suffix.
    pub const GROUP: Self = Self(b'g');
    /// A row whose suffix is the sequence.
    pub const MESSAGE: Self = Self(b'm');
    /// A row with the last sequence of a deleted group that is no longer in memory.
    pub const TOMBSTONE: Self = Self(b't');
    /// A row whose suffix is the generation, the sender and the key.
    pub const IDEMPOTENCY_KEY: Self = Self(b'k');

    pub fn get_key(self, group: &GroupName, suffix: &[u8]) -> Vec<u8> {
        let name = group.as_str().as_bytes();
        [&group.get_hash().to_be_bytes()[..], &[self.0, name.len() as u8], name, suffix].concat()
    }
}

/// Returns the kind, the group and the suffix of `key`.
pub(crate) fn parse_key(key: &[u8]) -> Option<(Kind, GroupName, &[u8])> {
    let (&[kind, name_length], rest) = key.get(8..)?.split_first_chunk()?;
    let (name, suffix) = rest.split_at_checked(name_length.into())?;
    Some((Kind(kind), str::from_utf8(name).ok()?.parse().ok()?, suffix))
}

pub(crate) fn get_message_key(group: &GroupName, sequence: Sequence) -> Vec<u8> {
    Kind::MESSAGE.get_key(group, &sequence.to_be_bytes())
}

pub(crate) fn get_idempotency_key(group: &GroupName, generation: u64, sender: PeerId, key: &str) -> Vec<u8> {
    Kind::IDEMPOTENCY_KEY.get_key(group, &[&generation.to_be_bytes()[..], &sender.0, key.as_bytes()].concat())
}

pub(crate) fn decode_row<T: DeserializeOwned>(value: &[u8]) -> Result<T, StorageError> {
    decode(value).map_err(|error| StorageError(error.to_string()))
}

/// Returns the read of the messages from `first` to `last`, or to the end of their aligned span of 256 sequences.
pub(crate) fn get_message_read(group: &GroupName, first: Sequence, last: Sequence) -> Read {
    Read::Lookup { first_key: get_message_key(group, first).into(), last_byte: last.min(first | 0xff) as u8 }
}

/// Returns the consecutive messages from `first` on that `result` has.
pub(crate) fn decode_messages(first: Sequence, result: &ReadResult) -> Vec<StoredMessage> {
    let messages = result.rows.iter().map_while(|row| decode::<StoredMessage>(&row.value).ok());
    messages
        .zip(first..)
        .map_while(|(stored, expected)| (stored.message.sequence == expected).then_some(stored))
        .collect()
}

/// Returns a non-empty prefix of the retained messages `first..=last`, of about `max_bytes`. It waits for the disk.
pub(crate) fn read_messages(
    disk: &mut Disk,
    (name, group): (&GroupName, &Group),
    (first, last): (Sequence, Sequence),
    max_bytes: usize,
) -> Result<Vec<StoredMessage>, StorageError> {
    let mut total_bytes = 0;
    let mut has_room = |StoredMessage { message, .. }: &StoredMessage| {
        total_bytes += message.get_size();
        total_bytes - message.get_size() < max_bytes && message.sequence <= last
    };
    let messages: Vec<_> = if group.unstored.front().is_none_or(|stored| first < stored.message.sequence) {
        let result = disk.read_blocking(get_message_read(name, first, last), max_bytes);
        decode_messages(first, &result).into_iter().take_while(has_room).collect()
    } else {
        group.unstored.range(group.search_unstored(first)..).take_while(|stored| has_room(stored)).cloned().collect()
    };
    if messages.is_empty() || messages.iter().zip(first..).any(|(stored, expected)| stored.message.sequence != expected)
    {
        return Err(StorageError(format!("a message in {first}..={last} of group {name:?} is missing")));
    }
    Ok(messages)
}
