//! The state as a header and records, from which the replicated log makes checkpoints and snapshots.

use super::archive::{Archive, Locator};
use super::call_history::Caller;
use super::entry::{Entry, MAX_COUNTER};
use super::group::{Group, Sizes};
use super::hash_ordered_map::{END_PREFIX, HashPrefix, get_hash_prefix};
use super::member_page::MAX_PAGE_MEMBER_COUNT;
use super::rows::{self, kind};
use super::{Header, RecordKey, ShardState, legacy};
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_group::GroupName;
use listcast_replication::{SkipCause, StateMachine};
use listcast_storage::{Storage, StorageError};
use listcast_wire::{DecodeError, PeerId, decode, decode_stored, encode, encode_tagged};

/// The usual stored sizes of a group without its recipients, of a recipient, of a caller and of an archived recipient.
const GROUP_BYTES: u64 = 64;
const RECIPIENT_BYTES: u64 = 30;
const CALLER_BYTES: u64 = 96;
const ARCHIVED_BYTES: u64 = 64;
const NOTICE_BYTES: u64 = 40;
/// The part of `ARCHIVED_BYTES` that is in a record.
const LOCATOR_BYTES: u64 = 8;
/// The usual stored sizes of a page's row without its members, and of each member in it.
const PAGE_ROW_BYTES: u64 = 32;
const PAGE_MEMBER_BYTES: u64 = 22;

const PREFETCHED_ENTRY_COUNT: usize = 32;

/// The cursors of [`StateMachine::list_record_keys`] at which the callers, the locators and the notices start.
const FIRST_CALLER_CURSOR: u64 = END_PREFIX as u64;
const FIRST_LOCATOR_CURSOR: u64 = 2 * FIRST_CALLER_CURSOR;
const FIRST_NOTICE_CURSOR: u64 = FIRST_LOCATOR_CURSOR + 1;
/// The cursor of a page is this plus its hash without the last `PAGE_CURSOR_SHIFT` bits, which are zero.
const FIRST_PAGE_CURSOR: u64 = 1 << 47;
const PAGE_CURSOR_SHIFT: u32 = 24;
/// The records of devices come last.
const FIRST_DEVICE_CURSOR: u64 = 1 << 48;

fn convert_error(error: DecodeError) -> StorageError {
    StorageError(error.to_string())
}

/// An empty value is a removed record.
fn decode_record<T>(
    value: &[u8],
    decode_value: fn(&[u8]) -> Result<T, DecodeError>,
) -> Result<Option<T>, StorageError> {
    (!value.is_empty()).then(|| decode_value(value)).transpose().map_err(convert_error)
}

/// Returns the space that `archive` needs besides its records: its rows and the second copy of its members' records, up to
/// `ARCHIVED_BYTES` per recipient in total.
fn estimate_archive_extra_bytes(archive: &Archive) -> u64 {
    let former_count = archive.get_former_member_count() as u64;
    let member_count = archive.len() as u64 - former_count;
    let (record_bytes, row_count) =
        (archive.page_records.estimate_stored_bytes(), archive.count_unrecorded_pages() as u64);
    let row_bytes = (ARCHIVED_BYTES - LOCATOR_BYTES) * former_count
        + PAGE_ROW_BYTES * row_count
        + PAGE_MEMBER_BYTES * member_count.min(row_count * MAX_PAGE_MEMBER_COUNT as u64);
    let max_bytes = ((ARCHIVED_BYTES - LOCATOR_BYTES) * archive.len() as u64).saturating_sub(record_bytes);
    max_bytes.min(row_bytes + record_bytes + LOCATOR_BYTES * member_count)
}

impl Sizes {
    /// Estimates the size of the records of `group_count` groups with these sizes.
    pub fn estimate_record_bytes(&self, group_count: usize) -> u64 {
        GROUP_BYTES * group_count as u64 + RECIPIENT_BYTES * self.recipient_count
    }
}

impl ShardState {
    fn encode_key(&self, key: &RecordKey) -> Bytes {
        Bytes::from(match key {
            RecordKey::Group(name) => rows::create_key(name.get_hash(), kind::GROUP, &[name.as_str().as_bytes()]),
            RecordKey::Part(name, number) => {
                rows::create_key(name.get_hash(), kind::PART, &[name.as_str().as_bytes(), &number.to_be_bytes(), &[0]])
            }
            RecordKey::Caller(peer) => rows::create_key(*self.shard.get_hash_range().start(), kind::CALLER, &[&peer.0]),
            RecordKey::Device((hash, device)) => rows::create_key(*hash, kind::DEVICE, &[&device.0]),
            RecordKey::Notice((peer, hash)) => rows::create_key(*hash, kind::NOTICE, &[&peer.0]),
            RecordKey::Segment((hash, index)) => rows::create_key(*hash, kind::SEGMENT, &[&index.to_be_bytes()]),
            RecordKey::Page(hash) => rows::create_key(*hash, kind::MEMBER_PAGE, &[&[0]]),
            RecordKey::Locators(bucket) => {
                rows::create_key(*self.shard.get_hash_range().start(), kind::LOCATORS, &[&bucket.to_be_bytes(), &[0]])
            }
        })
    }

    fn decode_key(&self, key: &[u8]) -> Option<RecordKey> {
        match rows::parse_key(key).filter(|(hash, ..)| self.shard.contains_hash(*hash))? {
            (hash, kind::GROUP, name) => {
                rows::parse_name(hash, name).filter(|name| name.get_hash() == hash).map(RecordKey::Group)
            }
            (hash, kind::PART, [suffix @ .., 0]) => {
                let (name, &number) = suffix.split_last_chunk()?;
                let name = rows::parse_name(hash, name).filter(|name| name.get_hash() == hash)?;
                Some(RecordKey::Part(name, u64::from_be_bytes(number)))
            }
            (_, kind::CALLER, peer) => Some(RecordKey::Caller(PeerId(peer.try_into().ok()?))),
            (hash, kind::DEVICE, device) => Some(RecordKey::Device((hash, PeerId(device.try_into().ok()?)))),
            (hash, kind::NOTICE, peer) => Some(RecordKey::Notice((PeerId(peer.try_into().ok()?), hash))),
            (hash, kind::SEGMENT, index) => {
                Some(RecordKey::Segment((hash, u64::from_be_bytes(index.try_into().ok()?))))
            }
            (hash, kind::MEMBER_PAGE, [0]) if Locator::for_page(hash).get_row_hash() == hash => {
                Some(RecordKey::Page(hash))
            }
            (_, kind::LOCATORS, &[high, low, 0]) => Some(RecordKey::Locators(u16::from_be_bytes([high, low]))),
            _ => None,
        }
    }

    /// Returns the size that the recipients of `name` and `added_count` more have as archived former members, if it
    /// exceeds `max_bytes`. It scans the archive only if that is large enough.
    pub fn find_excessive_member_bytes(&self, name: &GroupName, added_count: usize, max_bytes: u64) -> Option<u64> {
        let group = self.groups.get(name);
        let known_count = added_count as u64 + group.map_or(0, |group| group.get_sizes().recipient_count);
        let find_excess = |archived_count: usize| {
            let member_bytes = (known_count + archived_count as u64) * (ARCHIVED_BYTES + name.as_str().len() as u64);
            (member_bytes > max_bytes).then_some(member_bytes)
        };
        find_excess(self.archive.len())?;
        find_excess(self.archive.list_group_locators(name, group.map_or(0, Group::get_page_count), true).len())
    }

    /// Inserts, replaces or removes a whole group.
    pub fn replace_group(&mut self, name: GroupName, group: Option<Group>) {
        let new_sizes = group.as_ref().map(Group::get_sizes).unwrap_or_default();
        let replaced = match group {
            Some(group) => Some(std::mem::replace(self.groups.get_or_insert_default(&name), group)),
            None => self.groups.remove(&name),
        };
        let old_sizes = replaced.as_ref().map(Group::get_sizes).unwrap_or_default();
        self.sizes.replace_part(old_sizes, new_sizes);
        self.namespace_sizes.replace_group(&name, old_sizes, new_sizes);
    }
}

impl StateMachine for ShardState {
    fn new(shard: ShardId) -> Self {
        let (header, groups, history, archive, notices, sizes, dirty_keys, trimmed_messages) = Default::default();
        Self {
            shard,
            header,
            groups,
            history,
            archive,
            notices,
            parts: Default::default(),
            devices: Default::default(),
            segments: Default::default(),
            sizes,
            namespace_sizes: Default::default(),
            dirty_keys,
            erased_keys: Vec::new(),
            trimmed_messages,
        }
    }

    fn apply_encoded_entry(
        &mut self,
        storage: &mut dyn Storage,
        index: u64,
        entry: &Bytes,
    ) -> Result<(), StorageError> {
        self.apply_entry(storage, index, Entry::decode(entry).map_err(convert_error)?);
        Ok(())
    }

    fn apply_encoded_entries(
        &mut self,
        storage: &mut dyn Storage,
        entries: impl Iterator<Item = (u64, Bytes)>,
        mut report_error: impl FnMut(u64, StorageError),
    ) {
        let mut decoded = Vec::with_capacity(PREFETCHED_ENTRY_COUNT);
        let mut entries = entries.filter_map(|(index, bytes)| {
            Some((index, Entry::decode(&bytes).map_err(|error| report_error(index, convert_error(error))).ok()?))
        });
        loop {
            decoded.extend(entries.by_ref().take(PREFETCHED_ENTRY_COUNT));
            if decoded.is_empty() {
                return;
            }
            // One call has nothing to overlap with.
            if !matches!(decoded[..], [(_, Entry::Call(_))]) {
                self.prefetch_entries(decoded.iter().map(|(_, entry)| entry));
            }
            decoded.drain(..).for_each(|(index, entry)| self.apply_entry(storage, index, entry));
        }
    }

    fn apply_skip(&mut self, storage: &mut dyn Storage, index: u64, cause: SkipCause) {
        if cause != SkipCause::MovedNames {
            self.skip_sequences(storage, index, cause);
        }
    }

    fn handle_commit(&mut self, index: u64) {
        while self.trimmed_messages.pop_front_if(|(trim_index, ..)| *trim_index <= index).is_some() {}
        if self.trimmed_messages.is_empty() {
            self.trimmed_messages.shrink_to(256);
        }
    }

    fn split_off(&mut self, [low, high]: [ShardId; 2]) -> Self {
        let (header, history, archive) = (self.header.clone(), self.history.clone(), self.archive.extract_shard(high));
        let groups = self.groups.split_off(get_hash_prefix(*high.get_hash_range().start()));
        let mut other =
            Self { header, groups, history, archive, notices: self.notices.extract_shard(high), ..Self::new(high) };
        other.groups.iter_mut().for_each(|(_, group)| other.sizes.replace_part(Sizes::default(), group.get_sizes()));
        other.segments = self.segments.split_off([low, high]);
        other.parts = self.parts.extract_shard(high);
        other.devices = self.devices.split_off(high);
        self.sizes.replace_part(other.sizes, Sizes::default());
        self.namespace_sizes = Default::default();
        (other.dirty_keys, self.dirty_keys) = self.dirty_keys.drain(..).partition(|key| match key {
            RecordKey::Group(name) => high.contains_hash(name.get_hash()),
            RecordKey::Caller(_)
            | RecordKey::Device(_)
            | RecordKey::Locators(_)
            | RecordKey::Notice(_)
            | RecordKey::Page(_)
            | RecordKey::Part(..)
            | RecordKey::Segment(_) => false,
        });
        (other.trimmed_messages, self.trimmed_messages) =
            self.trimmed_messages.drain(..).partition(|(_, name, _)| high.contains_hash(name.get_hash()));
        // Both halves keep every caller, and those of the upper half have new keys.
        for (&peer, caller) in other.history.callers.iter_mut() {
            caller.set_dirty(true);
            other.dirty_keys.push_back(RecordKey::Caller(peer));
        }
        self.shard = low;
        other
    }

    fn encode_header(&self) -> Bytes {
        encode_tagged(&self.header)
    }

    fn restore_header(&mut self, header: &[u8]) -> Result<(), StorageError> {
        let header: Header = decode_stored(header, legacy::convert_header).map_err(convert_error)?;
        if header.clock.max(header.retention_millis).max(header.skip_index) >= MAX_COUNTER
            || !header.generations.is_valid()
        {
            return Err(StorageError(format!("the header of shard {} has a value out of range", self.shard)));
        }
        self.erased_keys.extend(
            header.recent_deletions.iter().map(|(name, sequence)| rows::get_message_key(name, *sequence).into()),
        );
        self.header = header;
        self.assemble_groups()
    }

    fn list_record_keys(&self, cursor: u64) -> (Vec<Bytes>, Option<u64>) {
        let (keys, next_cursor): (Vec<_>, _) = if cursor < FIRST_CALLER_CURSOR {
            let range = self.groups.get_step_range(cursor as HashPrefix);
            let keys = self.groups.iter_range(range.clone()).flat_map(|(name, group)| {
                let parts = self.iter_part_numbers(name, group).map(|number| RecordKey::Part(name.clone(), number));
                [RecordKey::Group(name.clone())].into_iter().chain(parts)
            });
            (keys.collect(), Some(range.end.into()))
        } else if cursor < FIRST_LOCATOR_CURSOR {
            let range = self.history.callers.get_step_range((cursor - FIRST_CALLER_CURSOR) as HashPrefix);
            let keys = self.history.callers.iter_range(range.clone()).map(|(peer, _)| RecordKey::Caller(*peer));
            (keys.collect(), Some(FIRST_CALLER_CURSOR + u64::from(range.end)))
        } else if cursor < FIRST_NOTICE_CURSOR {
            let keys = self.archive.list_buckets().into_iter().map(RecordKey::Locators);
            let keys = keys.chain(self.segments.iter_keys(self.shard).map(RecordKey::Segment));
            (keys.collect(), (self.notices.len() > 0).then_some(FIRST_NOTICE_CURSOR))
        } else if let Some(cursor) = cursor.checked_sub(FIRST_DEVICE_CURSOR) {
            let (keys, next_cursor) = self.devices.list_keys(cursor);
            (keys.into_iter().map(RecordKey::Device).collect(), next_cursor.map(|next| FIRST_DEVICE_CURSOR + next))
        } else if let Some(cursor) = cursor.checked_sub(FIRST_PAGE_CURSOR) {
            let (hashes, next_hash) = self.archive.page_records.list_hashes(cursor << PAGE_CURSOR_SHIFT);
            let next_cursor = next_hash.map(|hash| FIRST_PAGE_CURSOR + (hash >> PAGE_CURSOR_SHIFT));
            (hashes.into_iter().map(RecordKey::Page).collect(), next_cursor)
        } else {
            let (keys, next_cursor) = self.notices.list_keys((cursor - FIRST_NOTICE_CURSOR) as u32);
            let next_cursor = next_cursor.map(|next| FIRST_NOTICE_CURSOR + u64::from(next));
            (keys.into_iter().map(RecordKey::Notice).collect(), next_cursor)
        };
        let page_cursor =
            (cursor < FIRST_PAGE_CURSOR && self.archive.page_records.len() > 0).then_some(FIRST_PAGE_CURSOR);
        let device_cursor = (cursor < FIRST_DEVICE_CURSOR && self.devices.len() > 0).then_some(FIRST_DEVICE_CURSOR);
        (keys.iter().map(|key| self.encode_key(key)).collect(), next_cursor.or(page_cursor).or(device_cursor))
    }

    fn encode_record(&self, key: &[u8]) -> Bytes {
        let value = self.decode_key(key).and_then(|key| match key {
            RecordKey::Group(name) => self.groups.get(&name).map(encode_tagged),
            RecordKey::Part(name, number) => self.groups.get(&name)?.get_part(number).as_ref().map(encode_tagged),
            RecordKey::Caller(peer) => {
                self.history.callers.get(&peer).map(|stored| stored.load_caller().encode_record())
            }
            RecordKey::Locators(bucket) => self.archive.get_record(bucket).as_ref().map(encode),
            RecordKey::Page(hash) => self.archive.page_records.encode_record(hash),
            RecordKey::Segment((_, index)) => self.segments.get_segment(index).map(encode_tagged),
            RecordKey::Device(key) => self.devices.get_record(key).map(encode_tagged),
            RecordKey::Notice(key) => self.notices.get_notice(key).map(encode_tagged),
        });
        value.unwrap_or_default()
    }

    fn restore_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        match self.decode_key(key).ok_or_else(|| StorageError(format!("the record key {key:?} is malformed")))? {
            RecordKey::Group(name) => {
                match decode_record::<Group>(value, |value| decode_stored(value, legacy::convert_group))? {
                    Some(group) if !group.is_valid() => {
                        return Err(StorageError(format!("the record of group {name:?} is inconsistent")));
                    }
                    mut group => {
                        group.iter_mut().for_each(Group::restore_ended_leases);
                        let deleted = group.iter().flat_map(|group| group.iter_deleted((0, u64::MAX)));
                        self.erased_keys.extend(deleted.map(|sequence| rows::get_message_key(&name, sequence).into()));
                        self.replace_group(name, group)
                    }
                }
            }
            RecordKey::Part(name, number) => {
                self.parts.restore_record(
                    &name,
                    number,
                    decode_record(value, |value| listcast_wire::decode_tagged(value))?,
                );
            }
            RecordKey::Page(hash) => _ = self.archive.page_records.restore_record(hash, value),
            RecordKey::Device(key) => {
                self.devices.restore_record(key, decode_record(value, |value| listcast_wire::decode_tagged(value))?);
            }
            RecordKey::Caller(peer) => match value {
                [] => _ = self.history.callers.remove(&peer),
                _ => {
                    *self.history.callers.get_or_insert_default(&peer) =
                        Caller::decode_record(value).map_err(convert_error)?.into();
                }
            },
            RecordKey::Notice(key) => self
                .notices
                .restore_record(key, decode_record(value, |value| decode_stored(value, legacy::convert_notice))?),
            RecordKey::Segment((_, index)) => {
                self.segments
                    .replace_segment(index, decode_record(value, |value| listcast_wire::decode_tagged(value))?);
            }
            RecordKey::Locators(bucket) => (self
                .archive
                .restore_record(bucket, decode_record(value, |value| decode(value))?.unwrap_or_default()))
            .ok_or_else(|| StorageError(format!("the record of bucket {bucket} has a locator of another bucket")))?,
        }
        Ok(())
    }

    fn get_dirty_count(&self) -> usize {
        self.dirty_keys.len()
            + self.parts.dirty_count
            + self.archive.dirty_buckets.len()
            + self.archive.page_records.dirty_hashes.len()
            + self.notices.dirty_keys.len()
            + self.devices.dirty_keys.len()
            + self.segments.dirty_keys.len()
    }

    fn pop_dirty_record(&mut self, storage: &mut dyn Storage) -> Option<Bytes> {
        let key = self
            .dirty_keys
            .pop_front()
            .or_else(|| self.pop_dirty_part().map(|(name, number)| RecordKey::Part(name, number)))
            .or_else(|| self.archive.dirty_buckets.pop_first().map(RecordKey::Locators))
            .or_else(|| self.archive.page_records.dirty_hashes.pop_first().map(RecordKey::Page))
            .or_else(|| self.segments.dirty_keys.pop_first().map(RecordKey::Segment))
            .or_else(|| self.devices.dirty_keys.pop_first().map(RecordKey::Device))
            .or_else(|| self.notices.dirty_keys.pop_first().map(RecordKey::Notice))?;
        if self.dirty_keys.is_empty() {
            self.segments.has_unstaged_drop = false;
            self.dirty_keys.shrink_to(1024);
        }
        self.prefetch_dirty_groups();
        for (_, name, stored) in self.trimmed_messages.drain(..) {
            rows::put_message(storage, &name, stored.log_index, stored.message);
        }
        if let RecordKey::Group(name) = &key
            && let Some(group) = self.groups.get_mut(name)
        {
            self.sizes.unstored_bytes -= group.get_sizes().unstored_bytes;
            group.take_unstored().for_each(|stored| rows::put_message(storage, name, stored.log_index, stored.message));
            group.is_dirty = false;
        } else if let RecordKey::Caller(peer) = &key
            && let Some(caller) = self.history.callers.get_mut(peer)
        {
            caller.set_dirty(false);
        }
        Some(self.encode_key(&key))
    }

    fn mark_all_dirty(&mut self) {
        let groups = self.groups.iter_mut().filter_map(|(name, group)| {
            (!std::mem::replace(&mut group.is_dirty, true)).then(|| RecordKey::Group(name.clone()))
        });
        let callers = self
            .history
            .callers
            .iter_mut()
            .filter_map(|(&peer, caller)| (!caller.set_dirty(true)).then_some(RecordKey::Caller(peer)));
        self.dirty_keys.extend(groups.chain(callers));
        self.parts.mark_all_dirty();
        self.archive.mark_all_dirty();
        self.archive.page_records.mark_all_dirty();
        self.notices.mark_all_dirty();
        self.devices.mark_all_dirty();
        self.segments.mark_all_dirty(self.shard);
    }

    fn get_unstaged_bytes(&self) -> u64 {
        self.sizes.unstored_bytes
    }

    fn has_dead_unstaged_rows(&self) -> bool {
        self.segments.has_unstaged_drop && self.sizes.unstored_bytes > 0
    }

    fn estimate_stored_bytes(&self) -> u64 {
        (self.sizes.get_stored_bytes() - self.estimate_dropped_bytes()).saturating_add(
            self.estimate_record_bytes()
                + self.sizes.reserved_bytes
                + self.segments.estimate_location_bytes()
                + estimate_archive_extra_bytes(&self.archive)
                + self.header.archived_name_length.estimate_total_bytes(self.archive.get_former_member_count())
                + self.header.generations.get_name_bytes(),
        )
    }

    fn get_reserved_bytes(&self) -> u64 {
        self.sizes.reserved_bytes
    }

    fn estimate_record_bytes(&self) -> u64 {
        self.sizes.estimate_record_bytes(self.groups.len())
            + self.groups.get_key_bytes() as u64
            + self.sizes.list_bytes
            + CALLER_BYTES * self.history.callers.len() as u64
            + NOTICE_BYTES * self.notices.len() as u64
            + self.devices.estimate_stored_bytes()
            + LOCATOR_BYTES * self.archive.len() as u64
            + self.archive.page_records.estimate_stored_bytes()
    }

    fn take_erased_keys(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.erased_keys)
    }

    fn may_omit_erased_keys(&self, old: Option<&Self>) -> bool {
        self.has_unlisted_deletions(old)
    }

    fn may_omit_erased_row(&self, key: &[u8]) -> bool {
        self.has_unlisted_deletions(None) && self.may_be_deleted_row(key)
    }

    fn is_row_live(&self, key: &[u8], index: u64) -> bool {
        Self::is_row_live(self, key, index)
    }
}
