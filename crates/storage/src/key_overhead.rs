//! Estimates what keys add to the size of rows. A segment stores each key prefix again, so that depends on how the rows
//! of a prefix were spread over time, which only the storage knows.

use crate::segment::Segment;

/// The part of a key that the owner of the rows counts itself.
const COUNTED_KEY_BYTES: usize = 8;

/// Describes all rows in the segments. It includes dead rows, so that a drop does not change its ratios.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyOverhead {
    prefix_count: u64,
    key_bytes: u64,
    file_bytes: u64,
}

impl KeyOverhead {
    pub(crate) fn add_segment(self, segment: &Segment) -> Self {
        let (samples, prefix_count) = (segment.get_samples(), segment.get_prefix_count() as u64);
        let sampled_bytes: usize = samples.iter().map(|next| next.key.len().saturating_sub(COUNTED_KEY_BYTES)).sum();
        let key_bytes = prefix_count * sampled_bytes as u64 / samples.len().max(1) as u64;
        Self {
            prefix_count: self.prefix_count + prefix_count,
            // Neighboring prefixes can share most of their bytes.
            key_bytes: self.key_bytes + key_bytes.min(segment.get_file_bytes() / 10 * 9),
            file_bytes: self.file_bytes + segment.get_file_bytes(),
        }
    }

    /// Returns the size in segments of `row_count` rows that take `byte_count` bytes without their keys. It adds at most
    /// one key per row, however many keys the dead rows have.
    pub fn estimate_stored_bytes(self, byte_count: u64, row_count: u64) -> u64 {
        let scale_key_bytes = |numerator: u64, denominator: u64| {
            (self.key_bytes as f64 * numerator as f64 / denominator.max(1) as f64) as u64
        };
        let proportional_bytes = scale_key_bytes(byte_count, self.file_bytes - self.key_bytes);
        byte_count.saturating_add(proportional_bytes.min(scale_key_bytes(row_count, self.prefix_count)))
    }
}
