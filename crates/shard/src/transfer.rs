//! Sends and receives a whole copy of a shard while its log goes on.
//!
//! The in-memory state goes first. From then on the receiver applies appends, while the rows arrive in the background.

use crate::disk::Disk;
use crate::message::TransferPart;
use crate::state::copy::ShardCopy;
use crate::state::snapshot::{Snapshot, apply_batch};
use bytes::Bytes;
use listcast_directory::{Context, ShardId};
use listcast_storage::{Partition, Read, Region, Row, StorageError};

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
    /// The rows that are still to send.
    regions: Vec<Region>,
    is_end_sent: bool,
    sent_count: u64,
    acked_count: u64,
}

impl OutgoingTransfer {
    pub fn new(copy: &mut ShardCopy, disk: &mut Disk) -> Self {
        while copy.stage_change(&mut *disk.storage) {}
        Self {
            snapshot: Some(Snapshot::new(copy, BATCH_BYTES)),
            batch: Bytes::new(),
            state_part_count: 0,
            regions: vec![Region { keys: copy.get_keys(), indexes: 0..=copy.log.get_last_index() }],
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
            let rows = self.read_rows(disk)?;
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
            let is_last;
            (self.batch, is_last) = snapshot.take_batch(copy);
            self.snapshot.take_if(|_| is_last);
        }
        self.state_part_count += 1;
        let bytes = self.batch.split_to(self.batch.len().min(PART_BYTES));
        TransferPart::State { bytes, is_last: self.batch.is_empty() }
    }

    fn read_rows(&mut self, disk: &mut Disk) -> Result<Vec<Row>, StorageError> {
        while let Some(region) = self.regions.pop() {
            let result = disk.read_blocking(Read::Scan(region.clone()), PART_BYTES);
            if !result.is_complete {
                return Err(StorageError("some rows are in a damaged block".into()));
            }
            self.regions.extend(region.subtract(&result.covered).into_iter().rev());
            if !result.rows.is_empty() {
                return Ok(result.rows);
            }
        }
        Ok(Vec::new())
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
        match (part, &mut self.copy) {
            (TransferPart::State { bytes, is_last }, None) => {
                self.batch.extend_from_slice(&bytes);
                if is_last {
                    let copy_id = self.partial_copy.as_ref().map(|copy| copy.id);
                    let copy_id = copy_id.unwrap_or_else(|| disk.create_copy_id(context.local.incarnation));
                    if apply_batch(&mut self.partial_copy, (shard, copy_id), &std::mem::take(&mut self.batch))? {
                        self.copy =
                            self.partial_copy.take().map(|copy| ShardCopy { incoming_rows: Some(Vec::new()), ..copy });
                    }
                }
            }
            (TransferPart::Rows(rows), Some(copy)) => copy.incoming_rows.as_mut()?.extend(rows),
            (TransferPart::End { index }, Some(_)) => self.end_index = Some(index),
            _ => return None,
        }
        self.part_count += 1;
        Some(())
    }

    /// Returns the copy once it is whole.
    pub fn take_whole_copy(&mut self) -> Option<ShardCopy> {
        let end_index = self.end_index?;
        self.copy.take_if(|copy| copy.log.get_last_index() >= end_index)
    }
}
