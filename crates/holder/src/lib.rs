//! The holder role: keeps copies of immutable segments for the shards' primaries, as opaque bytes. It knows no group.
//!
//! A holder pulls a segment from the peers that a primary names, serves ranges of it, scrubs it, reports its copies, and
//! deletes those that are released. `journal/backlog-tier.md` has the design.
//!
//! Invariants:
//! - A copy is reported as intact only once all its blocks are verified and durable.
//! - No unverified byte leaves a [`Holder`] or a [`RangeReader`], except in a field that is named `unverified`.
//! - A copy is deleted only if shards that cover the shard of its placement have released that very placement, or if it
//!   is evictable and the disk is needed. Silence releases nothing.
//! - No method waits for a read or a write, and no byte from the disk or the network causes a panic.

mod blocks;
#[cfg(feature = "file")]
mod file;
#[cfg(test)]
mod golden;
mod holder;
mod identifiers;
mod memory;
mod protocol;
mod reader;
mod store;

pub use blocks::{MAX_DATA_READ_BYTES, MAX_SEGMENT_BYTES};
#[cfg(feature = "file")]
pub use file::FileSegmentStore;
pub use holder::{Holder, HolderStatistics};
pub use identifiers::{CopyId, SegmentId, UniqueId};
pub use memory::{MemorySegmentStore, SegmentImage};
pub use protocol::{
    Address, Body, CopyState, MAX_LISTED_SEGMENT_COUNT, ORDER_LIFETIME, Order, Output, Role, SegmentMessage,
};
pub use reader::{FinishedRead, RangeReadId, RangeReader};
pub use store::{Operation, OperationId, SegmentStore};
