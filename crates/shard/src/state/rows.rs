//! The keys of a shard's records and rows, the values of its rows, and which rows are live.
//!
//! A key is a big-endian hash, a kind byte and a suffix. A shard is therefore one key range, and a split moves nothing.

use super::archive::{ArchivedRecipient, Locator};
use super::entry::MAX_COUNTER;
use super::hash_ordered_map::get_hash_prefix;
use super::member_page::decode_page;
use super::{ShardState, legacy};
use listcast_group::protocol::Message;
use listcast_group::{GroupName, Sequence};
use listcast_storage::{KeyRange, Read, ReadResult, Region, Row, Storage};
use listcast_wire::{Extended, PeerId, decode_stored, encode, encode_into, encode_tagged, take_decoded};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

/// The ninth byte of a key.
pub(super) mod kind {
    /// A record. The suffix is the name.
    pub const GROUP: u8 = b'g';
    /// A record with a part of a large group. The suffix is the name, the number of the part, and a zero byte.
    pub const PART: u8 = b'h';
    /// A record at the shard's first hash. The suffix is the peer ID.
    pub const CALLER: u8 = b'c';
    /// A record at the shard's first hash. The suffix is the number of a bucket of locators, and a zero byte.
    pub const LOCATORS: u8 = b'l';
    /// A record of an owed `long_absence`. The suffix is the peer ID.
    pub const NOTICE: u8 = b'n';
    /// A record of a sealed segment, at its first hash in the shard. The suffix is the index of the entry that added it.
    pub const SEGMENT: u8 = b's';
    /// A record of a device's fence or session, at the hash of the name. The suffix is the device's ID.
    pub const DEVICE: u8 = b'v';
    /// A row with an archived former member. The suffix is a hash of the peer.
    pub const FORMER_MEMBER: u8 = b'a';
    /// A row with archived members, or the record that replaces it. The suffix is a zero byte.
    pub const MEMBER_PAGE: u8 = b'p';
    /// A row. The suffix is the name's length, the name and the sequence.
    pub const MESSAGE: u8 = b'm';
    /// A row with the location of an extent in a sealed segment. The suffix is that of its last message.
    pub const LOCATION: u8 = b'x';
    /// A row with the fingerprints and the location of sealed idempotency keys. The suffix is their bucket.
    pub const FINGERPRINTS: u8 = b'y';
    /// A row with the last sequence of a name whose group has left memory. The suffix is the name and its length.
    pub const DELETED_NAME: u8 = b'd';
    /// A row. The suffix is a 128-bit hash of the name, the sender and the idempotency key.
    pub const IDEMPOTENCY_KEY: u8 = b'k';
}

/// The start of the value of an idempotency key's row.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "StoredKeyedSend", into = "StoredKeyedSend")]
pub(crate) struct KeyedSend {
    pub sequence: Sequence,
    /// The result of [`hash_message`]. Release 0.1.0 stored none, so its keys match every payload.
    pub digest: Option<u64>,
    /// Whether an earlier release has saved the send, and [`Entry::RenewKey`](super::entry::Entry::RenewKey) its row.
    pub is_renewed: bool,
}

/// The sequence with [`RENEWED_FLAG`], and the digest.
type StoredKeyedSend = (u64, Option<u64>);
const RENEWED_FLAG: u64 = MAX_COUNTER << 1;

impl From<KeyedSend> for StoredKeyedSend {
    fn from(send: KeyedSend) -> Self {
        (send.sequence | if send.is_renewed { RENEWED_FLAG } else { 0 }, send.digest)
    }
}

impl From<StoredKeyedSend> for KeyedSend {
    fn from((flagged_sequence, digest): StoredKeyedSend) -> Self {
        Self { sequence: flagged_sequence & !RENEWED_FLAG, digest, is_renewed: flagged_sequence & RENEWED_FLAG != 0 }
    }
}

/// A send, and the index of the entry that saved it.
pub(crate) type IndexedSend = (KeyedSend, u64);

pub(super) fn encode_key_row(send: KeyedSend, predecessor_sends: &[IndexedSend]) -> Vec<u8> {
    let mut value = Vec::new();
    encode_into(&send, &mut value);
    predecessor_sends.iter().for_each(|predecessor_send| encode_into(predecessor_send, &mut value));
    value
}

/// Returns the sends in the row of an idempotency key, newest first. Each is of another group of the name.
pub(crate) fn decode_key_row(row: &Row) -> Option<Vec<IndexedSend>> {
    let mut rest = &row.value[..];
    let mut sends = vec![(take_decoded(&mut rest).ok()?, row.index)];
    while !rest.is_empty() {
        sends.push(take_decoded(&mut rest).ok()?);
    }
    Some(sends)
}

pub(crate) fn hash_message(key: Option<&str>, payload: &[u8], is_leased: bool) -> u64 {
    xxh3_64_with_seed(payload, key.map_or(0, |key| xxh3_64(key.as_bytes())) ^ u64::from(is_leased))
}

pub(super) fn create_key(hash: u64, kind: u8, suffix_parts: &[&[u8]]) -> Vec<u8> {
    let mut key = Vec::with_capacity(9 + suffix_parts.iter().map(|part| part.len()).sum::<usize>());
    key.extend(hash.to_be_bytes());
    key.push(kind);
    suffix_parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

/// Returns the hash, the kind and the suffix.
pub(super) fn parse_key(key: &[u8]) -> Option<(u64, u8, &[u8])> {
    let (&[hash @ .., kind], suffix) = key.split_first_chunk::<9>()?;
    Some((u64::from_be_bytes(hash), kind, suffix))
}

/// Returns the name in a key that starts with `hash`, which shows its home.
pub(super) fn parse_name(hash: u64, bytes: &[u8]) -> Option<GroupName> {
    let mut name: GroupName = str::from_utf8(bytes).ok()?.parse().ok()?;
    name.set_home(listcast_wire::HomeIndex::from_hash(hash));
    Some(name)
}

fn parse_locator(hash: u64, suffix: &[u8]) -> Option<Locator> {
    Some(Locator::from_hashes(hash, u32::from_be_bytes(suffix.try_into().ok()?)))
}

pub(crate) fn get_archive_key(locator: Locator) -> Vec<u8> {
    match locator.is_member() {
        true => create_key(locator.get_row_hash(), kind::MEMBER_PAGE, &[&[0]]),
        false => create_key(locator.get_row_hash(), kind::FORMER_MEMBER, &[&locator.get_peer_hash().to_be_bytes()]),
    }
}

/// Returns the page of `locator`, or the rows of all former members at its address, up to `last_index`.
pub(crate) fn get_archive_region(locator: Locator, last_index: u64) -> Region {
    let row_kind = if locator.is_member() { kind::MEMBER_PAGE } else { kind::FORMER_MEMBER };
    Region { keys: KeyRange::from_prefix(&create_key(locator.get_row_hash(), row_kind, &[])), indexes: 0..=last_index }
}

/// Like [`decode_archive_row`], for a row of [`get_archive_region`].
pub(crate) fn decode_scanned_archive_row(row: &Row) -> Vec<(Locator, ArchivedRecipient)> {
    let locator = parse_key(&row.key).and_then(|(hash, row_kind, suffix)| match row_kind {
        kind::MEMBER_PAGE => Some(Locator::for_page(hash)),
        _ => parse_locator(hash, suffix),
    });
    locator.map_or_else(Vec::new, |locator| decode_archive_row(locator, &row.value))
}

pub(super) fn encode_former_member(archived: &ArchivedRecipient) -> bytes::Bytes {
    encode_tagged(archived)
}

fn decode_former_member(value: &[u8]) -> Option<ArchivedRecipient> {
    decode_stored(value, legacy::convert_former_member).ok()
}

/// Returns the recipients in the row of `locator`, each with its own locator. Some may have been restored since.
pub(crate) fn decode_archive_row(locator: Locator, value: &[u8]) -> Vec<(Locator, ArchivedRecipient)> {
    let recipients =
        if locator.is_member() { decode_page(value) } else { decode_former_member(value).map(|former| vec![former]) };
    let pairs = recipients.into_iter().flatten().map(|next| (locator.with_peer(next.recipient.peer), next));
    pairs.filter(|(locator, archived)| locator.matches_recipient(archived)).collect()
}

pub(crate) fn get_deleted_name_key(name: &GroupName) -> Vec<u8> {
    create_key(name.get_hash(), kind::DELETED_NAME, &[name.as_str().as_bytes(), &[name.as_str().len() as u8]])
}

pub(crate) fn get_idempotency_key(name: &GroupName, sender: PeerId, idempotency_key: &str) -> Vec<u8> {
    let suffix = xxh3_128(&encode(&(name, sender, idempotency_key))).to_be_bytes();
    create_key(name.get_hash(), kind::IDEMPOTENCY_KEY, &[&suffix])
}

/// Returns the rows of the idempotency keys of `name` that the entries at `indexes` have put.
pub(crate) fn get_key_region(name: &GroupName, indexes: std::ops::RangeInclusive<u64>) -> Region {
    Region { keys: KeyRange::from_prefix(&create_key(name.get_hash(), kind::IDEMPOTENCY_KEY, &[])), indexes }
}

pub(crate) fn get_message_key(name: &GroupName, sequence: Sequence) -> Vec<u8> {
    get_sequence_key(kind::MESSAGE, name, sequence)
}

pub(super) fn get_sequence_key(kind: u8, name: &GroupName, sequence: Sequence) -> Vec<u8> {
    let text = name.as_str().as_bytes();
    create_key(name.get_hash(), kind, &[&[text.len() as u8], text, &sequence.to_be_bytes()])
}

/// Returns the group and the sequence, if `key` is that of a message.
pub(crate) fn parse_message_key(key: &[u8]) -> Option<(GroupName, Sequence)> {
    parse_sequence_key(kind::MESSAGE, key)
}

pub(super) fn parse_sequence_key(expected_kind: u8, key: &[u8]) -> Option<(GroupName, Sequence)> {
    let (hash, _, suffix) = parse_key(key).filter(|&(_, kind, _)| kind == expected_kind)?;
    let (name, &sequence) = suffix.get(1..)?.split_last_chunk()?;
    Some((parse_name(hash, name)?, u64::from_be_bytes(sequence)))
}

/// Puts the row of the message that the entry at `index` saved.
pub(crate) fn put_message(storage: &mut dyn Storage, name: &GroupName, index: u64, message: Message) {
    let head = encode_message_head(&message);
    storage.put_row_parts(&get_message_key(name, message.sequence), index, &head, message.payload);
}

/// Returns the row that [`put_message`] puts.
pub(crate) fn encode_message(name: &GroupName, index: u64, message: &Message) -> Row {
    let value = [&encode_message_head(message)[..], &message.payload].concat().into();
    Row { key: get_message_key(name, message.sequence).into(), index, value }
}

fn encode_message_head(message: &Message) -> Vec<u8> {
    let mut head = Vec::with_capacity(32);
    encode_into(&(message.sender, Extended::new(&message.key, message.saved_at_ms)), &mut head);
    head
}

pub(crate) fn decode_message(row: &Row) -> Option<Message> {
    let mut rest = &row.value[..];
    let (sender, extended_key) = take_decoded(&mut rest).ok()?;
    let (key, saved_at_ms) = Extended::into_parts(extended_key);
    Some(Message {
        sequence: u64::from_be_bytes(*row.key.last_chunk()?),
        sender,
        key,
        payload: row.value.slice_ref(rest),
        saved_at_ms,
        is_deleted: false,
    })
}

/// Returns the last message that one read from `first` on can return.
pub(crate) fn get_last_readable(first: Sequence) -> Sequence {
    first | 0xff
}

/// Returns the read of the messages from `first` to `last`, or to [`get_last_readable`].
pub(crate) fn get_message_read(name: &GroupName, first: Sequence, last: Sequence) -> Read {
    Read::Lookup { first_key: get_message_key(name, first).into(), last_byte: last.min(get_last_readable(first)) as u8 }
}

impl ShardState {
    /// Returns whether `result` shows that no replica has the row of a retained message, as after a forced recovery. The
    /// row must have been put before the read started.
    pub fn is_row_lost(&self, name: &GroupName, sequence: Sequence, result: &ReadResult) -> bool {
        let key = get_message_key(name, sequence);
        result.is_complete
            && result.covered.keys.contains(&key)
            && result.rows.iter().all(|row| row.key != key)
            && self
                .groups
                .get(name)
                .is_some_and(|group| group.is_retained(sequence) && group.find_deleted(sequence).is_none())
    }

    /// Names with the same hash can only keep each other's rows for longer.
    fn is_key_row_live(&self, name_hash: u64, index: u64) -> bool {
        let mut groups = self.groups.iter_prefix(get_hash_prefix(name_hash));
        self.header.generations.get_key_indexes().is_some_and(|(first, last)| (first..=last).contains(&index))
            || groups.any(|(name, group)| group.has_key_row(index) && name.get_hash() == name_hash)
    }

    /// Like [`Self::is_row_live`], but also true for an unexpired idempotency key that only segments need to have.
    pub fn is_row_valid(&self, key: &[u8], index: u64) -> bool {
        match parse_key(key) {
            Some((hash, kind::IDEMPOTENCY_KEY, _)) => self.is_key_row_live(hash, index),
            _ => self.is_row_live(key, index),
        }
    }

    /// Returns whether the row with `key`, which the entry at `index` put, can still be needed.
    pub fn is_row_live(&self, key: &[u8], index: u64) -> bool {
        let is_needed = |(name, sequence)| {
            self.groups.get(&name).is_some_and(|group| match group.is_sealable(sequence) {
                true => !self.header.sealing.is_dropped(key, index) || group.is_spanned_value(sequence),
                false => group.is_retained(sequence) && group.find_deleted(sequence).is_none(),
            })
        };
        parse_key(key).is_some_and(|(hash, kind, suffix)| match kind {
            kind::MESSAGE => parse_message_key(key).is_some_and(is_needed),
            kind::LOCATION | kind::FINGERPRINTS => self.segments.get_segment(index).is_some(),
            kind::IDEMPOTENCY_KEY => !self.is_key_row_dropped(key, index) && self.is_key_row_live(hash, index),
            kind::DELETED_NAME => index >= self.header.generations.first_name_index,
            kind::MEMBER_PAGE => self.archive.is_page_live(hash, index),
            kind::FORMER_MEMBER => parse_locator(hash, suffix).is_some_and(|locator| self.archive.contains(locator)),
            _ => false,
        })
    }
}
