//! Chooses the segments that a compaction rewrites.

use super::manifest::TableSegment;
use crate::Space;
use crate::segment::{Sample, hash_key_prefix};

/// Small segments are merged once there are this many.
const MERGE_COUNT: usize = 8;

/// Returns the size at which a segment ends. A rewrite needs twice that, which fits the file system's reserve.
pub(super) fn get_segment_bytes(space: Space) -> u64 {
    (space.capacity_bytes / 64).clamp(256 << 10, 64 << 20)
}

/// Returns the estimated size of the unmasked rows that satisfy `is_live`, which is called for every sample.
pub(super) fn estimate_live_bytes(next: &TableSegment, mut is_live: impl FnMut(&Sample) -> bool) -> u64 {
    let (mut live_bytes, mut total_bytes) = (0, 0);
    for sample in next.segment.get_samples() {
        total_bytes += u128::from(sample.byte_count);
        if is_live(sample) && !next.masks.iter().any(|mask| mask.contains(&sample.key, sample.index)) {
            live_bytes += u128::from(sample.byte_count);
        }
    }
    (u128::from(next.segment.get_file_bytes()) * live_bytes / total_bytes.max(1)) as u64
}

/// Returns the longest suffix of small segments in which the first is at most half, if it is long enough. So each
/// rewrite of a row at least doubles its segment.
fn find_mergeable_suffix(mut segments: Vec<&TableSegment>, segment_bytes: u64) -> Vec<&TableSegment> {
    let (mut later_bytes, mut start) = (0, segments.len());
    for (index, next) in segments.iter().enumerate().rev() {
        let file_bytes = next.segment.get_file_bytes();
        if file_bytes >= segment_bytes / 4 || later_bytes >= 2 * segment_bytes {
            break;
        }
        if file_bytes <= later_bytes && segments.len() - index >= MERGE_COUNT {
            start = index;
        }
        later_bytes += file_bytes;
    }
    segments.split_off(start)
}

/// Returns the estimated size of the records in the state's `segments` that no later one replaces.
pub(super) fn estimate_live_state_bytes(segments: &[TableSegment]) -> u64 {
    let estimate_segment = |(index, next)| {
        let is_replaced =
            |hash| segments[index + 1..].iter().any(|newer: &TableSegment| newer.segment.may_contain_prefix(hash));
        estimate_live_bytes(next, |sample| !sample.is_empty && !is_replaced(hash_key_prefix(&sample.key)))
    };
    segments.iter().enumerate().map(estimate_segment).sum()
}

/// Returns a suffix of `segments`, because the order of the state's segments matters.
pub(super) fn select_state_inputs(segments: &[TableSegment], space: Space, segment_bytes: u64) -> Vec<&TableSegment> {
    if segments.iter().any(|next| !next.lost_blocks.is_empty()) {
        return Vec::new();
    }
    let live_bytes = estimate_live_state_bytes(segments);
    let file_bytes: u64 = segments.iter().map(|next| next.segment.get_file_bytes()).sum();
    let max_dead_bytes = if space.is_scarce() { live_bytes / 8 } else { live_bytes / 2 + segment_bytes / 8 };
    if file_bytes - live_bytes > max_dead_bytes || segments.iter().any(|next| next.is_damaged) {
        return segments.iter().collect();
    }
    find_mergeable_suffix(segments.iter().collect(), segment_bytes)
}

/// Returns the damaged, marked or sparse segment whose rewrite needs the least space, or else small ones. A segment stays while
/// it may have the only copy of a lost block.
pub(super) fn select_row_inputs(segments: &[TableSegment], space: Space, segment_bytes: u64) -> Vec<&TableSegment> {
    let min_live_percent = if space.is_scarce() { 90 } else { 72 };
    let is_sparse = |next: &TableSegment| next.live_bytes * 100 < next.segment.get_file_bytes() * min_live_percent;
    let mut segments: Vec<_> = segments.iter().filter(|next| next.iter_unreplaced_blocks().next().is_none()).collect();
    let candidates = segments.iter().filter(|next| next.is_damaged || next.needs_erasure || is_sparse(next));
    if let Some(input) = candidates.min_by_key(|next| next.live_bytes) {
        return vec![input];
    }
    segments.sort_by_key(|next| std::cmp::Reverse(next.segment.get_file_bytes()));
    find_mergeable_suffix(segments, segment_bytes)
}
