//! Constants that select the code for large shards and clusters. The simulator lowers them, so that its few peers and
//! groups run that code too. A node never does.

use std::cell::Cell;

/// Thresholds that are lowered together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThresholdKind {
    /// When recipients are archived, and how many share a page, a read or an entry.
    Archive,
    /// The partitions of a shard's tables, and the steps of its scans.
    Scan,
    /// The steps of a snapshot.
    Snapshot,
    /// The cluster sizes from which reports, directory changes and admissions take other paths.
    Cluster,
    /// The buffers, spool blocks and fetches of a member that is behind.
    CatchUp,
    /// The blocks and extents of sealed segments, the intervals of their upkeep, and the clusters that seal.
    Segment,
}

thread_local! {
    static LOWERED_MASK: Cell<u8> = const { Cell::new(0) };
}

impl ThresholdKind {
    /// Every kind but [`Self::Segment`], which has an effect only together with a low `seal_bytes`.
    pub const ALL: [Self; 5] = [Self::Archive, Self::Scan, Self::Snapshot, Self::Cluster, Self::CatchUp];

    /// Lowers the thresholds of `kinds` on this thread, and restores all others.
    pub fn set_lowered(kinds: &[Self]) {
        LOWERED_MASK.set(kinds.iter().fold(0, |mask, &kind| mask | 1 << kind as u8));
    }
}

/// A constant with a second value for the simulator.
pub struct Threshold<T> {
    kind: ThresholdKind,
    /// The value in a node.
    pub value: T,
    lowered_value: T,
}

impl<T: Copy> Threshold<T> {
    /// Creates a threshold that is `value`, or `lowered_value` while `kind` is lowered.
    pub const fn new(kind: ThresholdKind, value: T, lowered_value: T) -> Self {
        Self { kind, value, lowered_value }
    }

    /// Returns the value that applies on this thread.
    #[inline]
    pub fn get(&self) -> T {
        if LOWERED_MASK.get() >> self.kind as u8 & 1 == 0 { self.value } else { self.lowered_value }
    }
}
