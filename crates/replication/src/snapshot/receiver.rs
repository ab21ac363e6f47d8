//! The backup's end of a snapshot. Nothing of it reaches the storage before all of it has arrived.
//!
//! A checkpoint makes it durable. Where an earlier run has left no room for one, or checkpoints are slow, a record of the
//! write-ahead log does.

use super::imported_rows::{IMPORTED_ROW_INDEX, RowDigestReceiver};
use super::{Item, STAGING_COST_BYTES, STEP_BYTES, Summary, can_log_whole_state, compute_digest};
use crate::StateMachine;
use crate::copy::{ShardCopy, get_shard_keys};
use crate::environment::Environment;
use crate::log::Batch;
use crate::message::{SnapshotPart, ToPrimary};
use crate::persistence::{SNAPSHOT_MARKER, encode_log_record};
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_storage::{Partition, ReadId, ReadResult, Region, Row, Storage};
use listcast_wire::{encode_into, take_decoded};
use std::collections::BTreeSet;

/// The limit on the uncommitted rows.
const MAX_BUFFERED_BYTES: usize = 128 << 20;
/// No segment can store a larger record. Any smaller one must be accepted, or its shard could never be copied.
const MAX_RECORD_BYTES: usize = u32::MAX as usize;
/// A snapshot that changes more becomes durable only with a checkpoint.
const MAX_LOGGED_STATE_BYTES: usize = 32 << 20;
/// Each page of digests costs a round trip, so it takes several steps.
const DIGEST_PAGE_BYTES: usize = 8 * STEP_BYTES.value;

pub(crate) struct SnapshotReceiver<M> {
    shard: ShardId,
    pub part_count: u64,
    /// `None` once it is installed.
    state: Option<M>,
    /// The records of the old copy, and the digests of the first ones.
    known_keys: Vec<Bytes>,
    digests: Vec<[u8; 8]>,
    /// The cursor of the keys that have yet to be added to `known_keys`.
    key_cursor: Option<u64>,
    /// The first of `digests` that belongs into the next ack.
    page_start: usize,
    seed: u64,
    encoded_items: Vec<u8>,
    rows: Vec<Row>,
    row_bytes: usize,
    /// Present once the sender has begun to compare the imported rows.
    imported_rows: Option<RowDigestReceiver>,
}

impl<M: StateMachine> SnapshotReceiver<M> {
    pub fn new(shard: ShardId, old_copy: Option<&ShardCopy<M>>) -> Self {
        Self {
            shard,
            part_count: 0,
            state: Some(M::new(shard)),
            known_keys: Vec::new(),
            key_cursor: old_copy.map(|_| 0),
            digests: Vec::new(),
            page_start: 0,
            seed: 0,
            encoded_items: Vec::new(),
            rows: Vec::new(),
            row_bytes: 0,
            imported_rows: None,
        }
    }

    pub fn is_installed(&self) -> bool {
        self.state.is_none()
    }

    /// Returns the read for which the ack of the last part waits.
    pub fn get_read_id(&self) -> Option<ReadId> {
        self.imported_rows.as_ref()?.get_read_id()
    }

    pub fn handle_read(&mut self, storage: &mut dyn Storage, result: ReadResult) {
        if let Some(imported_rows) = &mut self.imported_rows {
            imported_rows.handle_read(storage, self.seed, result);
        }
    }

    pub fn create_ack(&self) -> ToPrimary {
        let missing_digests = self.imported_rows.iter().flat_map(|imported_rows| &imported_rows.missing_digests);
        ToPrimary::SnapshotAck {
            part_count: self.part_count,
            digests: self.digests[self.page_start..].iter().chain(missing_digests).copied().collect(),
            has_more_digests: self.digests.len() < self.known_keys.len() || self.key_cursor.is_some(),
        }
    }

    /// Handles the next part. The last one replaces `copy`. Returns `None` if the part is malformed.
    pub fn handle_part(
        &mut self,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy<M>>,
        part: SnapshotPart,
    ) -> Option<()> {
        (self.part_count, self.page_start) = (self.part_count + 1, self.digests.len());
        self.imported_rows.iter_mut().for_each(|imported_rows| imported_rows.missing_digests.clear());
        match part {
            SnapshotPart::RowDigests(page) => {
                let shard_keys = get_shard_keys(self.shard);
                let is_valid = shard_keys.contains(&page.keys.start)
                    && (&page.keys.start..=&shard_keys.end).contains(&&page.keys.end);
                let imported_rows = is_valid.then(|| self.imported_rows.get_or_insert_default())?;
                imported_rows.handle_page(environment.storage, *page);
            }
            SnapshotPart::DigestRequest { seed, .. } => {
                self.seed = seed;
                self.key_cursor.take_if(|_| copy.is_none());
                copy.iter_mut().for_each(|copy| self.compute_digests(environment, copy));
            }
            SnapshotPart::Items { bytes, is_aligned } => {
                environment.host.statistics.received_copy_bytes += bytes.len() as u64;
                self.encoded_items.extend_from_slice(&bytes);
                if is_aligned && let Some(summary) = self.decode_items(copy.as_ref())? {
                    self.install_copy(environment, copy, summary)?;
                }
            }
        }
        (self.encoded_items.len() <= MAX_RECORD_BYTES && self.row_bytes <= MAX_BUFFERED_BYTES).then_some(())
    }

    /// Stages the old copy first, which may change its records and makes its rows reusable.
    fn compute_digests(&mut self, environment: &mut Environment, copy: &mut ShardCopy<M>) {
        let mut page_bytes = 0;
        while page_bytes < DIGEST_PAGE_BYTES && copy.stage_change(environment.storage) {
            page_bytes += STAGING_COST_BYTES;
        }
        while page_bytes < DIGEST_PAGE_BYTES {
            if let Some(key) = self.known_keys.get(self.digests.len()) {
                let value = copy.state.encode_record(key);
                page_bytes += key.len() + value.len();
                self.digests.push(compute_digest(self.seed, key, &value));
            } else {
                let Some(cursor) = self.key_cursor else { return };
                let keys;
                (keys, self.key_cursor) = copy.state.list_record_keys(cursor);
                self.known_keys.extend(keys);
            }
        }
    }

    /// Returns the summary if the items end with it.
    fn decode_items(&mut self, old_copy: Option<&ShardCopy<M>>) -> Option<Option<Summary>> {
        let (state, encoded_items) = (self.state.as_mut()?, std::mem::take(&mut self.encoded_items));
        let mut remaining = &encoded_items[..];
        while !remaining.is_empty() {
            match take_decoded(&mut remaining).ok()? {
                Item::Record(key, value) => state.restore_record(&key, &value).ok()?,
                Item::KnownRecord(ordinal) => {
                    let (key, digest) = self.known_keys.get(ordinal).zip(self.digests.get(ordinal))?;
                    let value = old_copy?.state.encode_record(key);
                    (compute_digest(self.seed, key, &value) == *digest).then_some(())?;
                    state.restore_record(key, &value).ok()?;
                }
                Item::Row(row) => {
                    self.row_bytes += size_of::<Row>() + row.key.len() + row.value.len();
                    self.rows.push(row);
                }
                Item::OmittedRows(ranges) => self.imported_rows.as_mut()?.holes.extend(ranges),
                Item::End(summary) => return Some(Some(summary)),
            }
        }
        Some(None)
    }

    fn install_copy(
        &mut self,
        environment: &mut Environment,
        copy: &mut Option<ShardCopy<M>>,
        summary: Summary,
    ) -> Option<()> {
        let state = self.take_state(&summary)?;
        let mut old_copy = copy.take();
        if old_copy.as_ref().is_some_and(|old| state.may_omit_erased_keys((!old.is_damaged).then_some(&old.state))) {
            environment.host.scheduler.request_range_erasure(environment.context.now, get_shard_keys(self.shard));
        }
        let kept_index = old_copy.as_mut().map_or(0, |old_copy| {
            while old_copy.stage_change(environment.storage) {}
            old_copy.mark_staged();
            old_copy.get_reusable_index(&summary.history)
        });
        // A log that continues the sender's import needs no comparison, and keeps its later rows too.
        let imported_rows = self.imported_rows.take().filter(|_| kept_index <= summary.imported_index);
        let kept_index = if imported_rows.is_some() { IMPORTED_ROW_INDEX } else { kept_index };
        let is_whole = environment.host.was_checkpoint_slow
            && environment.context.directory.is_version_6_active()
            && environment.storage.has_headroom()
            && can_log_whole_state(&state);
        let logged_copy = old_copy.filter(|old_copy| {
            imported_rows.is_none()
                && (old_copy.may_lack_reserve(environment) || (is_whole && old_copy.has_checkpoint(environment)))
        });
        let record = (logged_copy.as_ref())
            .and_then(|old_copy| self.encode_snapshot(old_copy, &state, &summary, kept_index, is_whole));
        if let Some(imported_rows) = imported_rows {
            imported_rows.install_rows(environment.storage, &get_shard_keys(self.shard), &state, &self.rows);
        }
        let installed = copy.insert(self.stage_copy(environment.storage, state, summary, kept_index));
        installed.erase_received_rows(environment, &self.rows);
        let checkpoint_count = environment.host.scheduler.request_checkpoint();
        if let Some((record, old_copy)) = record.zip(logged_copy) {
            installed.await_record(environment.storage.append_record(&record));
            (installed.is_replayable, environment.host.needs_sync) = (true, true);
            // The rows that have filled the old copy's holes still need a checkpoint.
            installed.complete_checkpoint_count = installed
                .complete_checkpoint_count
                .map(|_| old_copy.complete_checkpoint_count.unwrap_or(checkpoint_count));
        } else {
            installed.reset_durability(checkpoint_count);
        }
        environment.host.statistics.installed_snapshot_count += 1;
        *self = Self { state: None, part_count: self.part_count, ..Self::new(self.shard, None) };
        Some(())
    }

    /// Returns the received state, or `None` if `summary` is malformed.
    fn take_state(&mut self, summary: &Summary) -> Option<M> {
        let Summary { history, omitted_index, state_header, .. } = summary;
        let is_valid = history.is_valid() && *omitted_index <= history.get_last_position().index;
        let mut state = self.state.take().filter(|_| is_valid)?;
        state.restore_header(state_header).ok().map(|()| state)
    }

    /// Replaces the stored state, and the rows after `kept_index`. Returns the new copy.
    fn stage_copy(&self, storage: &mut dyn Storage, state: M, summary: Summary, kept_index: u64) -> ShardCopy<M> {
        let Summary { history, commit_index, omitted_index, imported_index, .. } = summary;
        let (keys, index) = (get_shard_keys(self.shard), history.get_last_position().index);
        storage.delete_state(keys.clone());
        storage.discard_rows(Region { keys: keys.clone(), indexes: kept_index + 1..=u64::MAX });
        let included = Region { keys: keys.clone(), indexes: kept_index.max(omitted_index) + 1..=index };
        for row in self.rows.iter().filter(|row| included.contains(&row.key, row.index)) {
            storage.put_row(&row.key, row.index, &row.value);
        }
        if kept_index < omitted_index {
            storage.add_hole(Region { keys: keys.clone(), indexes: kept_index + 1..=omitted_index });
        }
        let mut installed = ShardCopy::new(self.shard, state, history);
        if storage.get_holes().iter().any(|hole| hole.keys.overlaps(&keys)) {
            installed.complete_checkpoint_count = None;
        }
        installed.imported_index = imported_index;
        installed.advance_commit(commit_index);
        installed.mark_staged();
        installed.mark_all_dirty();
        installed
    }

    /// Returns a record of the write-ahead log that turns `old_copy` into `state`, unless it is damaged or differs too much.
    /// With `is_whole` it has the unchanged records too, which a replay from a later checkpoint may have staged differently.
    fn encode_snapshot(
        &self,
        old_copy: &ShardCopy<M>,
        state: &M,
        summary: &Summary,
        kept_index: u64,
        is_whole: bool,
    ) -> Option<Bytes> {
        let (previous, mut bytes) = (old_copy.get_intact_position()?, Vec::new());
        encode_into(&(kept_index, compute_state_digest(state)), &mut bytes);
        for key in iter_record_keys(&old_copy.state).chain(iter_record_keys(state)).collect::<BTreeSet<_>>() {
            let value = state.encode_record(&key);
            if is_whole || value != old_copy.state.encode_record(&key) {
                encode_into(&Item::Record(key, value), &mut bytes);
                (bytes.len() <= MAX_LOGGED_STATE_BYTES).then_some(())?;
            }
        }
        let rows = self.rows.iter().filter(|row| row.index > kept_index);
        rows.for_each(|row| encode_into(&Item::Row(row.clone()), &mut bytes));
        encode_into(&Item::End(summary.clone()), &mut bytes);
        let batch = Batch { previous, epoch: previous.epoch, entries: bytes.into() };
        Some(encode_log_record(self.shard, SNAPSHOT_MARKER, &batch))
    }

    /// Replaces `copy` by the snapshot in a record of the write-ahead log. Returns `None` if `bytes` are malformed, or if
    /// the result differs from the state that was received.
    pub fn replay_snapshot(storage: &mut dyn Storage, copy: &mut ShardCopy<M>, mut bytes: &[u8]) -> Option<()> {
        let (kept_index, digest): (u64, u64) = take_decoded(&mut bytes).ok()?;
        let mut receiver = Self { encoded_items: bytes.into(), ..Self::new(copy.shard, None) };
        while copy.stage_change(storage) {}
        for key in iter_record_keys(&copy.state) {
            receiver.state.as_mut()?.restore_record(&key, &copy.state.encode_record(&key)).ok()?;
        }
        let summary = receiver.decode_items(None)??;
        let state = receiver.take_state(&summary)?;
        (kept_index <= copy.get_last_index() && compute_state_digest(&state) == digest).then_some(())?;
        *copy = receiver.stage_copy(storage, state, summary, kept_index);
        copy.is_replayable = true;
        Some(())
    }
}

fn iter_record_keys(state: &impl StateMachine) -> impl Iterator<Item = Bytes> {
    let mut next_cursor = Some(0);
    let list_page = move || {
        let keys;
        (keys, next_cursor) = state.list_record_keys(next_cursor?);
        Some(keys)
    };
    std::iter::from_fn(list_page).flatten()
}

fn compute_state_digest(state: &impl StateMachine) -> u64 {
    let digests = iter_record_keys(state).map(|key| compute_digest(0, &key, &state.encode_record(&key)));
    digests.map(u64::from_le_bytes).fold(0, u64::wrapping_add)
}
