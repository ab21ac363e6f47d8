//! Adds the rows to a snapshot that no hole may have. See [`StateMachine::list_required_rows`].
//!
//! Most are read before the records, because the log is kept from the snapshot's position until its end. Only those that
//! were put meanwhile follow the position.

use super::Item;
use crate::StateMachine;
use crate::copy::ShardCopy;
use bytes::Bytes;
use listcast_storage::{Read, ReadId, ReadResult, Storage};
use listcast_wire::{Threshold, ThresholdKind, encode_into};
use std::collections::BTreeSet;

/// The reads that start together, once the rows of the previous ones are being sent.
const BATCH_READ_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Snapshot, 256, 2);

#[derive(Default)]
pub(super) struct RequiredRowSender {
    /// The receiver has the rows up to this index.
    known_index: u64,
    /// The end of the log when the keys were last listed. It is `None` if the snapshot has no such rows.
    listed_index: Option<u64>,
    pending_keys: Vec<Bytes>,
    reads: BTreeSet<ReadId>,
}

impl RequiredRowSender {
    pub fn new<M: StateMachine>(copy: &ShardCopy<M>, known_index: u64) -> Self {
        let rows = copy.state.list_required_rows().filter(|(_, index)| index.is_none_or(|index| index > known_index));
        let pending_keys = rows.map(|(key, _)| key).collect();
        Self { known_index, listed_index: Some(copy.get_last_index()), pending_keys, reads: BTreeSet::new() }
    }

    /// Adds the rows that were put since [`Self::new`].
    pub fn add_later_rows<M: StateMachine>(&mut self, copy: &ShardCopy<M>) {
        if let Some(listed_index) = self.listed_index {
            let rows = copy.state.list_required_rows().filter(|(_, index)| *index > Some(listed_index));
            self.pending_keys.extend(rows.map(|(key, _)| key));
        }
    }

    pub fn is_finished(&self) -> bool {
        self.pending_keys.is_empty() && self.reads.is_empty()
    }

    pub fn is_reading(&self, read_id: ReadId) -> bool {
        self.reads.contains(&read_id)
    }

    /// Starts the next batch, unless one is running.
    pub fn start_reads(&mut self, storage: &mut dyn Storage) {
        if self.reads.is_empty() {
            let keys = self.pending_keys.drain(self.pending_keys.len().saturating_sub(BATCH_READ_COUNT.get())..);
            self.reads.extend(keys.map(|key| storage.start_read(Read::from_key(key), 1)));
        }
    }

    /// A sender with a hole passes on what it has, which its own snapshot has included.
    pub fn handle_read(&mut self, read_id: ReadId, result: ReadResult, encoded_items: &mut Vec<u8>) {
        self.reads.remove(&read_id);
        let rows = result.rows.into_iter().filter(|row| row.index > self.known_index);
        rows.for_each(|row| encode_into(&Item::RequiredRow(row), encoded_items));
    }
}
