//! What the controllers learn of the sealed segments. They know no single one.

use crate::ShardId;
use crate::SiteId;
use listcast_wire::{DirectoryVersion, PeerId, as_positional};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The sealed segments of one shard, as its primary sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SegmentSummary {
    /// The version of the directory that has said which holders are live.
    #[n(0)]
    pub version: DirectoryVersion,
    /// The counts.
    #[n(1)]
    pub totals: SegmentTotals,
    /// The segments that have been unreadable for a while. Only a forced recovery gives them up.
    #[n(2)]
    pub missing_count: u64,
    /// The listed holders of the missing segments.
    #[n(3)]
    pub awaited_peers: Vec<PeerId>,
    /// The listed holders of segments of which no other peer has a confirmed copy. Only a leader of release 0.5.0 reads it.
    #[n(4)]
    pub needed_peers: Vec<PeerId>,
    /// The sites that have all confirmed copies of a segment.
    #[cbor(n(5), with = "as_positional", default)]
    pub critical_sites: BTreeSet<SiteId>,
}

/// The controllers' question which of some storage peers the segments of a shard need, or the primary's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HolderCheck {
    /// The shard.
    #[cbor(n(0), with = "as_positional")]
    pub shard: ShardId,
    /// It is the same in each repetition of the question, and in the answers.
    #[n(1)]
    pub token: u64,
    /// The version of the directory that has all earlier removals.
    #[n(2)]
    pub version: DirectoryVersion,
    /// The peers in the order of their removal. An answer has those that must stay.
    #[n(3)]
    pub peers: Vec<PeerId>,
}

/// Counts sealed segments. One that two shards share counts twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SegmentTotals {
    /// The number of segments.
    #[n(0)]
    pub segment_count: u64,
    /// Their size, counting one copy of each.
    #[n(1)]
    pub byte_count: u64,
    /// The segments with fewer confirmed copies than they should have.
    #[n(2)]
    pub under_replicated_count: u64,
    /// The least number of hosts that are not draining and have confirmed a copy of one segment, if there are segments.
    #[n(3)]
    pub lowest_copy_count: Option<usize>,
}

impl SegmentTotals {
    /// Adds the segments of `other`.
    pub fn add_totals(&mut self, other: &Self) {
        self.segment_count = self.segment_count.saturating_add(other.segment_count);
        self.byte_count = self.byte_count.saturating_add(other.byte_count);
        self.under_replicated_count = self.under_replicated_count.saturating_add(other.under_replicated_count);
        self.lowest_copy_count = self.lowest_copy_count.into_iter().chain(other.lowest_copy_count).min();
    }
}

impl SegmentSummary {
    /// The limit on each list of peers.
    pub const MAX_PEER_COUNT: usize = 64;

    /// Counts a segment that has `copy_count` of its `target_count` copies.
    pub fn add_segment(&mut self, byte_count: u32, copy_count: usize, target_count: usize) {
        self.totals.add_totals(&SegmentTotals {
            segment_count: 1,
            byte_count: byte_count.into(),
            under_replicated_count: (copy_count < target_count).into(),
            lowest_copy_count: Some(copy_count),
        });
    }
}
