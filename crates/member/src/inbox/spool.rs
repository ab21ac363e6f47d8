//! Temporary storage for the messages that a member keeps and that do not fit its memory.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// Names a block within one [`Spool`]. It is never reused.
pub type BlockId = u64;

/// Holds blocks of bytes for the lifetime of one process. No method blocks. A block may be lost at any time, because the
/// member can fetch its messages again, but a read never returns other bytes than were written.
pub trait Spool: Send {
    /// Returns whether [`Self::write_block`] may be called.
    fn has_room(&self) -> bool;

    /// Stores `bytes` under the new `id`.
    fn write_block(&mut self, id: BlockId, bytes: Bytes);

    /// Starts a read, after which the driver flushes the member. The block stays stored.
    fn start_read(&mut self, id: BlockId);

    /// Returns the next finished read. Its bytes are `None` if the block is lost.
    fn poll_read(&mut self) -> Option<(BlockId, Option<Bytes>)>;

    /// Frees the block `id`.
    fn remove_block(&mut self, id: BlockId);
}

/// A [`Spool`] for tests and simulations. A read is finished at once.
#[derive(Default)]
pub struct MemorySpool {
    blocks: FxHashMap<BlockId, Bytes>,
    reads: VecDeque<BlockId>,
    byte_count: usize,
    max_bytes: usize,
    loss_interval: Option<u64>,
}

impl MemorySpool {
    /// Creates a spool that is full from `max_bytes` on, and loses one block in every `loss_interval`.
    pub fn new(max_bytes: usize, loss_interval: Option<u64>) -> Self {
        Self { max_bytes, loss_interval, ..Self::default() }
    }
}

impl Spool for MemorySpool {
    fn has_room(&self) -> bool {
        self.byte_count < self.max_bytes
    }

    fn write_block(&mut self, id: BlockId, bytes: Bytes) {
        assert!(self.has_room(), "block {id} is written to a full spool");
        self.byte_count += bytes.len();
        assert!(self.blocks.insert(id, bytes).is_none(), "block {id} is written twice");
    }

    fn start_read(&mut self, id: BlockId) {
        self.reads.push_back(id);
    }

    fn poll_read(&mut self) -> Option<(BlockId, Option<Bytes>)> {
        let id = self.reads.pop_front()?;
        let is_lost = self.loss_interval.is_some_and(|interval| id.is_multiple_of(interval));
        Some((id, self.blocks.get(&id).filter(|_| !is_lost).cloned()))
    }

    fn remove_block(&mut self, id: BlockId) {
        self.byte_count -= self.blocks.remove(&id).expect("a block is removed once").len();
    }
}
