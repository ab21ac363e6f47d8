//! Sends and receives a whole copy of a shard while its log goes on.
//!
//! The in-memory state goes first. From then on the receiver applies appends, while the rows arrive in the background.

use crate::disk::Disk;
use crate::message::TransferPart;
use crate::state::blocks::{put_messages, read_messages};
use crate::state::copy::ShardCopy;
use crate::state::group::StoredMessage;
use crate::state::rows::{self, Table};
use crate::state::snapshot::{MessageRange, Snapshot, apply_batch};
use bytes::Bytes;
use listcast_directory::{Context, ShardId};
use listcast_group::Sequence;
use listcast_storage::{Row, StorageError};
use listcast_wire::{decode, encode};
use std::collections::{BTreeMap, VecDeque};

pub(crate) const PART_BYTES: usize = 64 << 10;
/// A batch of the state ends with the group that reaches this size, so most batches are one part.
const BATCH_BYTES: usize = PART_BYTES * 3 / 4;
/// The number of parts that may be unacknowledged. On a saturated uplink, each append waits behind them.
const WINDOW_PART_COUNT: u64 = 8;
/// The same while the copy has priority over new calls.
const PRIORITY_WINDOW_PART_COUNT: u64 = 32;

pub(crate) struct OutgoingTransfer {
    /// Present until its last batch is taken.
    snapshot: Option<Snapshot>,
    /// The part of the current batch that is still to send.
    batch: Bytes,
    state_part_count: u64,
    /// The message ranges that are still to send.
    ranges: Vec<MessageRange>,
    /// The key ranges that are still to send.
    key_ranges: Vec<(Vec<u8>, Vec<u8>)>,
    is_end_sent: bool,
    sent_count: u64,
    acked_count: u64,
}

impl OutgoingTransfer {
    pub fn new(copy: &mut ShardCopy) -> Self {
        Self {
            snapshot: Some(Snapshot::new(copy, BATCH_BYTES)),
            batch: Bytes::new(),
            state_part_count: 0,
            ranges: Vec::new(),
            key_ranges: Table::DISK_ONLY.map(|table| table.get_key_range(copy.id, copy.shard)).into(),
            is_end_sent: false,
            sent_count: 0,
            acked_count: 0,
        }
    }

    /// Returns whether the acknowledgment is news.
    pub fn handle_ack(&mut self, part_count: u64) -> bool {
        let is_progress = (self.acked_count + 1..=self.sent_count).contains(&part_count);
        if is_progress {
            self.acked_count = part_count;
        }
        is_progress
    }

    fn is_state_sent(&self) -> bool {
        self.snapshot.is_none() && self.batch.is_empty()
    }

    /// Returns whether the receiver can apply appends.
    pub fn is_state_received(&self) -> bool {
        self.is_state_sent() && self.acked_count >= self.state_part_count
    }

    /// Returns the next part and its number, if the window has room.
    pub fn poll_part(
        &mut self,
        copy: &mut ShardCopy,
        disk: &mut Disk,
        has_priority: bool,
    ) -> Result<Option<(u64, TransferPart)>, StorageError> {
        let window_part_count = if has_priority { PRIORITY_WINDOW_PART_COUNT } else { WINDOW_PART_COUNT };
        if self.is_end_sent || self.sent_count >= self.acked_count + window_part_count {
            return Ok(None);
        }
        let part = if self.is_state_sent() {
            let rows = self.read_rows(copy, disk)?;
            self.is_end_sent = rows.is_empty();
            if self.is_end_sent {
                TransferPart::End { index: copy.log.get_last_index() }
            } else {
                TransferPart::Rows(rows)
            }
        } else {
            self.take_state_part(copy)
        };
        self.sent_count += 1;
        Ok(Some((self.sent_count - 1, part)))
    }

    fn take_state_part(&mut self, copy: &ShardCopy) -> TransferPart {
        if let Some(snapshot) = self.snapshot.as_mut().filter(|_| self.batch.is_empty()) {
            let (batch, ranges) = snapshot.take_batch(copy);
            self.batch = batch;
            if let Some(ranges) = ranges {
                (self.snapshot, self.ranges) = (None, ranges);
            }
        }
        self.state_part_count += 1;
        let bytes = self.batch.split_to(self.batch.len().min(PART_BYTES));
        TransferPart::State { bytes, is_last: self.batch.is_empty() }
    }

    fn read_rows(&mut self, copy: &mut ShardCopy, disk: &mut Disk) -> Result<Vec<Row>, StorageError> {
        let (mut rows, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < PART_BYTES && !(self.ranges.is_empty() && self.key_ranges.is_empty()) {
            let max_bytes = PART_BYTES - total_bytes;
            let batch = match self.ranges.pop() {
                Some(range) => self.read_message_rows(copy, disk, range, max_bytes)?,
                None => self.read_other_rows(disk, max_bytes)?,
            };
            total_bytes += batch.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
            rows.extend(batch);
        }
        Ok(rows)
    }

    /// Reads the start of what is still owed in a range, and queues the rest of the range.
    fn read_message_rows(
        &mut self,
        copy: &mut ShardCopy,
        disk: &mut Disk,
        (name, first, last): MessageRange,
        max_bytes: usize,
    ) -> Result<Vec<Row>, StorageError> {
        copy.trim_group(disk, &name);
        let Some(group) = copy.groups.get(&name) else { return Ok(Vec::new()) };
        let mut overlaps = group.retained.iter().map(|range| (range.0.max(first), range.1.min(last)));
        let Some(range) = overlaps.find(|(first, last)| first <= last) else { return Ok(Vec::new()) };
        let messages = read_messages(&*disk.storage, copy.id, (&name, group), range, max_bytes)?;
        self.ranges.push((name.clone(), range.0 + messages.len() as u64, last));
        let get_key = |sequence: Sequence| rows::get_message_key(copy.id, &name, sequence).into();
        Ok(messages.iter().map(|stored| (get_key(stored.message.sequence), encode(stored))).collect())
    }

    fn read_other_rows(&mut self, disk: &Disk, max_bytes: usize) -> Result<Vec<Row>, StorageError> {
        let Some((first_key, last_key)) = self.key_ranges.pop() else { return Ok(Vec::new()) };
        let rows = disk.storage.scan_rows(&first_key, &last_key, max_bytes)?;
        self.key_ranges.extend(rows.last().map(|(key, _)| (rows::get_next_key(key), last_key)));
        Ok(rows)
    }
}

#[derive(Default)]
pub(crate) struct IncomingTransfer {
    pub part_count: u64,
    /// The part count that the primary was last told.
    pub acked_count: u64,
    batch: Vec<u8>,
    /// The groups that have arrived, until the state is complete.
    partial_copy: Option<ShardCopy>,
    /// Present once the state has arrived. It has no header row, so a crash discards it.
    pub copy: Option<ShardCopy>,
    end_index: Option<u64>,
}

impl IncomingTransfer {
    /// Returns `None` if the part is malformed or out of order.
    pub fn handle_part(
        &mut self,
        context: &Context,
        disk: &mut Disk,
        shard: ShardId,
        part: TransferPart,
    ) -> Option<()> {
        match (part, &self.copy) {
            (TransferPart::State { bytes, is_last }, None) => {
                self.batch.extend_from_slice(&bytes);
                if is_last {
                    let copy_id = self.partial_copy.as_ref().map(|copy| copy.id);
                    let copy_id = copy_id.unwrap_or_else(|| disk.create_copy_id(context.local.incarnation));
                    if apply_batch(&mut self.partial_copy, disk, (shard, copy_id), &std::mem::take(&mut self.batch))? {
                        self.copy = self.partial_copy.take();
                    }
                }
            }
            (TransferPart::Rows(rows), Some(copy)) => {
                // Messages arrive one per row. As blocks they cost a checkpoint much less.
                let mut messages = BTreeMap::<_, VecDeque<StoredMessage>>::new();
                for (key, value) in rows {
                    let (table, name, suffix) = rows::parse_key(&key)?;
                    if table != Table::MESSAGES {
                        disk.storage.put_row(&table.get_key(copy.id, &name, suffix), value);
                        continue;
                    }
                    let stored: StoredMessage = decode(&value).ok()?;
                    if copy.groups.get(&name).is_some_and(|group| group.is_retained(stored.message.sequence)) {
                        messages.entry(name).or_default().push_back(stored);
                    }
                }
                for (name, messages) in messages {
                    put_messages(&mut *disk.storage, copy.id, &name, messages);
                }
            }
            (TransferPart::End { index }, Some(_)) => self.end_index = Some(index),
            _ => return None,
        }
        self.part_count += 1;
        Some(())
    }

    /// Stages the deletion of the rows that have arrived.
    pub fn delete_rows(self, disk: &mut Disk) {
        self.copy.or(self.partial_copy).into_iter().for_each(|copy| copy.delete(disk));
    }

    /// Returns the copy once it is whole.
    pub fn take_whole_copy(&mut self) -> Option<ShardCopy> {
        let end_index = self.end_index?;
        self.copy.take_if(|copy| copy.log.get_last_index() >= end_index)
    }
}
