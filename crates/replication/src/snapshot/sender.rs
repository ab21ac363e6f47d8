//! The primary's end of a snapshot.

use super::imported_rows::{IMPORTED_ROW_INDEX, RowDigestSender};
use super::{Item, STAGING_COST_BYTES, STEP_BYTES, Summary, compute_digest};
use crate::StateMachine;
use crate::copy::ShardCopy;
use crate::log::LogHistory;
use crate::message::{RequiredSpace, SnapshotPart};
use bytes::Bytes;
use listcast_storage::{Partition, Read, ReadId, ReadResult, Region, Storage};
use listcast_wire::encode_into;
use rustc_hash::FxHashMap;
use std::collections::{BTreeSet, VecDeque};

const PART_BYTES: usize = 64 << 10;
/// A run of items ends with the one that reaches this size.
const RUN_BYTES: usize = PART_BYTES * 3 / 4;
/// The number of parts that may be unacknowledged.
const WINDOW_PART_COUNT: usize = 8;
/// Further digests are ignored, so their records are sent whole.
const MAX_DIGEST_COUNT: usize = 1 << 22;
/// No log is this far from committed. A copy that format version 2 has imported dates its whole backlog to one entry.
const MAX_ROW_BYTES: usize = 32 << 20;

enum Phase {
    Digests(RequiredSpace),
    ImportedRows,
    Records,
    /// Reads the uncommitted rows of the regions, which the summary follows.
    Rows(Summary, Vec<Region>, Option<ReadId>),
    Finished,
}

pub(crate) struct SnapshotSender {
    phase: Phase,
    seed: u64,
    /// The ordinal of each of the receiver's digests.
    known_records: FxHashMap<[u8; 8], usize>,
    digest_count: usize,
    /// Present if the imported rows are compared.
    imported_rows: Option<RowDigestSender>,
    /// The keys that this pass has yet to send.
    pending_keys: BTreeSet<Bytes>,
    /// The keys of the next pass.
    changed_keys: BTreeSet<Bytes>,
    /// The cursor of the keys that have yet to be added to `pending_keys`.
    key_cursor: Option<u64>,
    /// The number of [`ShardCopy::staged_keys`] that have been added to `changed_keys`.
    seen_key_count: usize,
    /// The dirty records that are staged before more are encoded, so that they are not sent twice.
    staging_count: usize,
    /// Whether the next pass starts once those are staged.
    is_between_passes: bool,
    /// The sizes of the records of this pass and of the previous one.
    pass_bytes: usize,
    previous_pass_bytes: usize,
    /// Once the passes stop shrinking, the rest is encoded at once, so that a snapshot ends however fast records change.
    is_paced: bool,
    /// The rows up to this index are omitted even if they are not committed.
    pub min_omitted_index: u64,
    /// The size of the items that were still to be sent when the position was fixed.
    pub final_bytes: usize,
    /// The snapshot's log index, once it is fixed.
    pub index: Option<u64>,
    row_bytes: usize,
    encoded_items: Vec<u8>,
    /// Whole items that precede `encoded_items`. The receiver buffers one such run at a time.
    encoded_runs: VecDeque<Bytes>,
    unsent_bytes: Bytes,
    pub unacked_parts: VecDeque<SnapshotPart>,
    pub acked_count: u64,
}

impl SnapshotSender {
    pub fn new<M: StateMachine>(copy: &mut ShardCopy<M>, seed: u64, required_space: RequiredSpace) -> Self {
        Self {
            phase: Phase::Digests(required_space),
            seed,
            known_records: FxHashMap::default(),
            digest_count: 0,
            imported_rows: None,
            is_between_passes: false,
            pass_bytes: 0,
            previous_pass_bytes: usize::MAX,
            is_paced: true,
            min_omitted_index: 0,
            final_bytes: 0,
            changed_keys: BTreeSet::new(),
            pending_keys: BTreeSet::new(),
            key_cursor: Some(0),
            seen_key_count: copy.staged_keys.get_or_insert_default().len(),
            staging_count: copy.state.get_dirty_count(),
            index: None,
            row_bytes: 0,
            encoded_items: Vec::new(),
            encoded_runs: VecDeque::new(),
            unsent_bytes: Bytes::new(),
            unacked_parts: VecDeque::new(),
            acked_count: 0,
        }
    }

    /// Makes the snapshot compare the imported rows if they are not committed, or if the receiver's `history` does not
    /// continue the same import.
    pub fn plan_comparison<M: StateMachine>(&mut self, copy: &ShardCopy<M>, history: Option<&LogHistory>) {
        let has_diverged = history.is_some_and(|other| copy.log.history.get_common_index(other) <= copy.imported_index);
        if copy.imported_index > 0 && (has_diverged || !copy.is_import_committed()) {
            self.imported_rows = Some(RowDigestSender::new(copy.get_keys(), self.seed));
        }
    }

    /// Returns whether the receiver has installed the snapshot.
    pub fn is_installed(&self) -> bool {
        matches!(self.phase, Phase::Finished)
            && self.encoded_items.is_empty()
            && self.encoded_runs.is_empty()
            && self.unsent_bytes.is_empty()
            && self.unacked_parts.is_empty()
    }

    /// Returns whether the acknowledgment is new.
    pub fn handle_ack(&mut self, part_count: u64, digests: Vec<[u8; 8]>, has_more_digests: bool) -> bool {
        let new_count = part_count.saturating_sub(self.acked_count);
        if !(1..=self.unacked_parts.len() as u64).contains(&new_count) {
            return false;
        }
        self.unacked_parts.drain(..new_count as usize);
        self.acked_count = part_count;
        if let Phase::Digests(_) = self.phase {
            self.add_digests(digests);
            if !has_more_digests {
                self.phase = if self.imported_rows.is_some() { Phase::ImportedRows } else { Phase::Records };
            }
        } else if let (Phase::ImportedRows, Some(imported_rows)) = (&self.phase, &mut self.imported_rows)
            && imported_rows.handle_answer(digests, &mut self.encoded_items)
        {
            self.phase = Phase::Records;
        }
        true
    }

    /// Takes the digests of the receiver's next records.
    pub fn add_digests(&mut self, digests: Vec<[u8; 8]>) {
        let first_ordinal = self.digest_count;
        self.digest_count += digests.len();
        self.known_records.extend(digests.into_iter().zip(first_ordinal..MAX_DIGEST_COUNT));
    }

    /// Queues the records in `staged_keys` again. With `is_cleared`, the caller empties that list afterwards.
    pub fn queue_staged_keys(&mut self, staged_keys: &[Bytes], is_cleared: bool) {
        if self.index.is_none() {
            self.changed_keys.extend(staged_keys[self.seen_key_count..].iter().cloned());
        }
        self.seen_key_count = if is_cleared { 0 } else { staged_keys.len() };
    }

    pub fn is_reading(&self, read_id: ReadId) -> bool {
        matches!(self.phase, Phase::Rows(.., Some(id)) if id == read_id)
            || self.imported_rows.as_ref().is_some_and(|imported_rows| imported_rows.is_reading(read_id))
    }

    pub fn handle_read(&mut self, result: ReadResult) {
        if let (Phase::ImportedRows, Some(imported_rows)) = (&self.phase, &mut self.imported_rows) {
            return imported_rows.handle_read(result);
        }
        let Phase::Rows(summary, regions, read_id) = &mut self.phase else { return };
        *read_id = None;
        self.row_bytes += result.rows.iter().map(|row| row.key.len() + row.value.len()).sum::<usize>();
        let last_index = summary.history.get_last_position().index;
        let hole_end = result.holes.iter().map(|hole| *hole.indexes.end()).max().unwrap_or(0);
        let omitted_index = if self.row_bytes > MAX_ROW_BYTES { last_index } else { hole_end.min(last_index) };
        summary.omitted_index = summary.omitted_index.max(omitted_index);
        regions.retain(|_| omitted_index < last_index);
        *regions = regions.iter().flat_map(|region| region.subtract(&result.covered)).collect();
        result.rows.into_iter().for_each(|row| encode_into(&Item::Row(row), &mut self.encoded_items));
    }

    /// Returns the next part and its number, if the window has room.
    pub fn poll_part<M: StateMachine>(
        &mut self,
        storage: &mut dyn Storage,
        copy: &mut ShardCopy<M>,
    ) -> Option<(u64, SnapshotPart)> {
        let part = match self.phase {
            Phase::Digests(_) | Phase::ImportedRows if !self.unacked_parts.is_empty() => return None,
            Phase::ImportedRows => SnapshotPart::RowDigests(self.imported_rows.as_mut()?.poll_page(storage)?.into()),
            Phase::Digests(required_space) => SnapshotPart::DigestRequest { seed: self.seed, required_space },
            _ if self.unacked_parts.len() >= WINDOW_PART_COUNT => return None,
            _ => {
                if self.unsent_bytes.is_empty() {
                    self.encode_records(storage, copy);
                    self.read_rows(storage);
                    self.unsent_bytes =
                        self.encoded_runs.pop_front().unwrap_or_else(|| std::mem::take(&mut self.encoded_items).into());
                }
                // An empty part of a step that only staged records paces the next one.
                if self.unsent_bytes.is_empty() && self.index.is_some() {
                    return None;
                }
                let bytes = self.unsent_bytes.split_to(self.unsent_bytes.len().min(PART_BYTES));
                SnapshotPart::Items { bytes, is_aligned: self.unsent_bytes.is_empty() }
            }
        };
        self.unacked_parts.push_back(part.clone());
        Some((self.acked_count + self.unacked_parts.len() as u64 - 1, part))
    }

    fn encode_records<M: StateMachine>(&mut self, storage: &mut dyn Storage, copy: &mut ShardCopy<M>) {
        let mut step_bytes = 0;
        while self.index.is_none()
            && (!self.is_paced || (step_bytes < STEP_BYTES.get() && self.encoded_items.len() < RUN_BYTES))
        {
            if self.staging_count > 0 {
                self.staging_count -= 1;
                step_bytes += STAGING_COST_BYTES * usize::from(copy.stage_change(storage));
                self.queue_staged_keys(copy.staged_keys.as_deref().unwrap_or_default(), false);
            } else if let Some(key) = self.pending_keys.pop_first() {
                let value = copy.state.encode_record(&key);
                step_bytes += key.len() + value.len();
                self.pass_bytes += key.len() + value.len();
                self.changed_keys.remove(&key);
                let ordinal = self.known_records.get(&compute_digest(self.seed, &key, &value)).copied();
                encode_into(&ordinal.map_or(Item::Record(key, value), Item::KnownRecord), &mut self.encoded_items);
                if !self.is_paced && self.encoded_items.len() >= RUN_BYTES {
                    self.encoded_runs.push_back(std::mem::take(&mut self.encoded_items).into());
                }
            } else if let Some(cursor) = self.key_cursor {
                let keys;
                (keys, self.key_cursor) = copy.state.list_record_keys(cursor);
                self.pending_keys.extend(keys);
            } else if std::mem::take(&mut self.is_between_passes) {
                self.pending_keys = std::mem::take(&mut self.changed_keys);
            } else {
                self.queue_staged_keys(copy.staged_keys.as_deref().unwrap_or_default(), false);
                (self.staging_count, self.is_between_passes) = (copy.state.get_dirty_count(), true);
                self.is_paced &= self.pass_bytes < self.previous_pass_bytes / 4 * 3;
                self.previous_pass_bytes = std::mem::take(&mut self.pass_bytes);
                if self.staging_count == 0 && self.changed_keys.is_empty() {
                    self.fix_position(storage, copy);
                }
            }
        }
    }

    fn fix_position<M: StateMachine>(&mut self, storage: &mut dyn Storage, copy: &mut ShardCopy<M>) {
        copy.seal_batch(storage);
        copy.mark_staged();
        let (index, commit_index) = (copy.get_last_index(), copy.commit_index);
        let (history, state_header) = (copy.log.history.clone(), copy.state.encode_header());
        let omitted_index = commit_index.max(if self.imported_rows.is_some() { 0 } else { self.min_omitted_index });
        let summary =
            Summary { history, commit_index, omitted_index, imported_index: copy.imported_index, state_header };
        let known_index = omitted_index.max(if self.imported_rows.is_some() { IMPORTED_ROW_INDEX } else { 0 });
        let region = (known_index < index).then(|| Region { keys: copy.get_keys(), indexes: known_index + 1..=index });
        (self.phase, self.index) = (Phase::Rows(summary, Vec::from_iter(region), None), Some(index));
        self.known_records = FxHashMap::default();
        self.final_bytes = self.encoded_runs.iter().map(Bytes::len).sum::<usize>() + self.encoded_items.len();
    }

    fn read_rows(&mut self, storage: &mut dyn Storage) {
        let Phase::Rows(_, regions, read_id @ None) = &mut self.phase else { return };
        if let Some(region) = regions.first() {
            *read_id = Some(storage.start_read(Read::Scan(region.clone()), WINDOW_PART_COUNT * PART_BYTES));
        } else if let Phase::Rows(summary, ..) = std::mem::replace(&mut self.phase, Phase::Finished) {
            encode_into(&Item::End(summary), &mut self.encoded_items);
        }
    }
}
