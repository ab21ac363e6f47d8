//! The disk contract that the holder is written against.

use crate::CopyId;
use std::io;

/// Identifies an operation within one run.
pub type OperationId = u64;

/// Work for a [`SegmentStore`]. All but reads run in the order in which they started.
#[derive(Debug)]
pub enum Operation {
    /// Returns bytes of a copy, and fewer if its file ends before them.
    Read {
        /// The copy.
        copy: CopyId,
        /// The offset in its file.
        offset: u64,
        /// The size to read.
        byte_count: usize,
        /// Whether the bytes must come from the device, and not from a cache.
        is_uncached: bool,
    },
    /// Writes to the *incoming* file, which no restart keeps.
    Write {
        /// The offset in that file.
        offset: u64,
        /// The bytes.
        bytes: Vec<u8>,
    },
    /// Turns the incoming file into this copy, atomically and durably.
    Commit(CopyId),
    /// Deletes the incoming file, if there is one.
    Discard,
    /// Durably gives the bytes of a copy another ID. They are freed with their last ID.
    Link {
        /// The existing copy.
        source: CopyId,
        /// The new copy.
        target: CopyId,
    },
    /// Durably records that a copy is damaged.
    MarkDamaged(CopyId),
    /// Deletes a copy. It may be back after a crash.
    Remove(CopyId),
}

/// The copies of one holder. The driver wakes the state machine whenever an operation has ended.
pub trait SegmentStore: Send {
    /// Returns the copies that the previous run has left, and whether each is truncated or marked as damaged. Called once,
    /// at the start.
    fn take_initial_copies(&mut self) -> Vec<(CopyId, bool)>;

    /// Starts `operation`.
    fn start_operation(&mut self, id: OperationId, operation: Operation);

    /// Returns the next operation that has ended. Only a read has bytes.
    fn poll_completion(&mut self) -> Option<(OperationId, io::Result<Vec<u8>>)>;

    /// Returns the free space of the store's file system.
    fn measure_free_bytes(&self) -> u64;
}
