//! Transfers a shard's state to a replica that the log cannot continue, while the log goes on.
//!
//! The receiver first lists the digests of the records that it has, and the sender refers to those instead of repeating
//! them. A record that changes after it was sent is sent again in the next pass. The snapshot's position is that of the moment at which
//! no change is left. Rows that are committed by then become a hole at the receiver; later ones are in the snapshot.

mod export;
mod imported_rows;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;

pub use imported_rows::IMPORTED_ROW_INDEX;
pub(crate) use receiver::SnapshotReceiver;
pub(crate) use sender::SnapshotSender;

use crate::StateMachine;
use crate::log::LogHistory;
use bytes::Bytes;
use listcast_storage::{KeyRange, Row};
use listcast_wire::{Threshold, ThresholdKind};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// While checkpoints are slow, a state up to this size is written to the write-ahead log with all its records, in one step.
const MAX_WHOLE_STATE_BYTES: u64 = 1 << 20;

/// Returns whether a snapshot of `state` can be durable without a checkpoint. A replay would not repeat requests for erasure.
pub(crate) fn can_log_whole_state(state: &impl StateMachine) -> bool {
    state.estimate_record_bytes() <= MAX_WHOLE_STATE_BYTES && !state.may_omit_erased_keys(None)
}

#[derive(Serialize, Deserialize)]
enum Item {
    /// A key and its value, which is empty for a removal.
    Record(Bytes, Bytes),
    /// The receiver's record with this ordinal among its digests.
    KnownRecord(usize),
    Row(Row),
    End(Summary),
    /// The keys of the imported rows that the receiver lacks, and that the snapshot does not include.
    OmittedRows(Vec<KeyRange>),
}

#[derive(Clone, Serialize, Deserialize)]
struct Summary {
    history: LogHistory,
    commit_index: u64,
    /// The snapshot has all rows after this index. That is `commit_index`, unless those are damaged or too many, or an
    /// earlier release has accepted them beyond the receiver's capacity.
    omitted_index: u64,
    imported_index: u64,
    state_header: Bytes,
}

/// Each transfer has another `seed`, so nobody can choose records that collide.
fn compute_digest(seed: u64, key: &[u8], value: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(value, xxh3_64_with_seed(key, seed)).to_le_bytes()
}

/// One step encodes about this much, which takes about a millisecond.
const STEP_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Snapshot, 256 << 10, 128);
/// The part of a step that staging one record takes.
const STAGING_COST_BYTES: usize = 512;
