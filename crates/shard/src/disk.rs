//! The host's storage, with the bookkeeping of syncs and checkpoints that all its replicas share.

use listcast_directory::ShardId;
use listcast_storage::{Read, ReadId, ReadResult, Scheduler, Storage};
use listcast_wire::{Incarnation, encode_into};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Distinguishes the log records of a copy from those of the one that it replaced. The halves of a split share it.
pub(crate) type CopyId = u64;

/// A record of the write-ahead log: one encoded entry of one copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct LogRecord<'a> {
    pub copy_id: CopyId,
    pub shard: ShardId,
    #[serde(serialize_with = "serialize_bytes")]
    pub entry: &'a [u8],
}

fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub(crate) struct Disk {
    pub storage: Box<dyn Storage>,
    /// Whether an appended record is waited for.
    pub needs_sync: bool,
    pub scheduler: Scheduler,
    finished_reads: VecDeque<(ReadId, ReadResult)>,
    created_copy_count: u64,
    record_buffer: Vec<u8>,
}

impl Disk {
    pub fn new(storage: Box<dyn Storage>) -> Self {
        Self {
            storage,
            needs_sync: false,
            scheduler: Scheduler::default(),
            finished_reads: VecDeque::new(),
            created_copy_count: 0,
            record_buffer: Vec::new(),
        }
    }

    /// Returns the durable record count at which `record` is durable.
    pub fn append_record(&mut self, record: &LogRecord) -> u64 {
        self.record_buffer.clear();
        self.record_buffer.shrink_to(16 << 10);
        encode_into(record, &mut self.record_buffer);
        self.storage.append_record(&self.record_buffer)
    }

    /// Waits for the storage thread. The results of other reads are kept for [`Disk::poll_read`].
    pub fn read_blocking(&mut self, read: Read, max_bytes: usize) -> ReadResult {
        let id = self.storage.start_read(read, max_bytes);
        loop {
            match self.storage.poll_read() {
                Some((finished_id, result)) if finished_id == id => return result,
                Some(finished) => self.finished_reads.push_back(finished),
                None => std::thread::yield_now(),
            }
        }
    }

    #[allow(dead_code)]
    pub fn poll_read(&mut self) -> Option<(ReadId, ReadResult)> {
        self.finished_reads.pop_front().or_else(|| self.storage.poll_read())
    }

    pub fn get_completed_checkpoint_count(&self) -> u64 {
        self.scheduler.get_completed_count(&*self.storage)
    }

    /// Returns an ID that no row or record of this or an earlier run has.
    pub fn create_copy_id(&mut self, incarnation: Incarnation) -> CopyId {
        self.created_copy_count += 1;
        (incarnation << 24) + self.created_copy_count
    }
}
