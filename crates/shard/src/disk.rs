//! The host's storage, with the bookkeeping of syncs and checkpoints that all its replicas share.

use crate::state::rows::CopyId;
use listcast_directory::ShardId;
use listcast_storage::Storage;
use listcast_wire::{Incarnation, encode_into};
use serde::{Deserialize, Serialize};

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
    pub needs_checkpoint: bool,
    /// Requests a checkpoint that is staged in steps, while other work goes on.
    pub needs_staging: bool,
    /// The size of the messages in memory that the next checkpoint would have to store.
    pub unstored_bytes: usize,
    started_checkpoint_count: u64,
    created_copy_count: u64,
    record_buffer: Vec<u8>,
}

impl Disk {
    pub fn new(storage: Box<dyn Storage>) -> Self {
        Self {
            storage,
            needs_sync: false,
            needs_checkpoint: false,
            needs_staging: false,
            unstored_bytes: 0,
            started_checkpoint_count: 0,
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

    /// Returns the completed checkpoint count at which the present state is durable.
    pub fn request_checkpoint(&mut self) -> u64 {
        self.needs_checkpoint = true;
        self.started_checkpoint_count + 1
    }

    /// With `is_receiving_copy`, the checkpoint is urgent even if nothing waits yet: the copy will before it ends.
    pub fn start_checkpoint(&mut self, is_receiving_copy: bool) {
        self.storage.set_checkpoint_urgency(self.needs_checkpoint || is_receiving_copy);
        self.storage.start_checkpoint();
        self.started_checkpoint_count += 1;
        (self.needs_checkpoint, self.needs_staging) = (false, false);
    }

    pub fn get_completed_checkpoint_count(&self) -> u64 {
        self.started_checkpoint_count - u64::from(self.storage.is_checkpoint_running())
    }

    /// Returns an ID that no row or record of this or an earlier run has.
    pub fn create_copy_id(&mut self, incarnation: Incarnation) -> CopyId {
        self.created_copy_count += 1;
        (incarnation << 24) + self.created_copy_count
    }
}
