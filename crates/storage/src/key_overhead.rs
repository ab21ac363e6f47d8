//! Estimates what keys add to the size of rows. A segment stores each key prefix again, so that depends on how the rows
//! of a prefix were spread over time, which only the storage knows.

use crate::segment::Segment;

/// The keys of live rows, without the first 8 bytes of each, as their owner knows them.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowKeys {
    /// The number of rows.
    pub row_count: u64,
    /// The size of one key per row.
    pub total_bytes: u64,
    /// The size of one key per run of adjacent rows whose keys differ only in their last bytes.
    pub distinct_bytes: u64,
}

impl std::ops::Add for RowKeys {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            row_count: self.row_count.saturating_add(other.row_count),
            total_bytes: self.total_bytes.saturating_add(other.total_bytes),
            distinct_bytes: self.distinct_bytes.saturating_add(other.distinct_bytes),
        }
    }
}

/// Describes all rows in the segments. It includes dead rows, so that a drop does not change its ratios.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyOverhead {
    segment_count: u64,
    prefix_count: u64,
    key_bytes: u64,
    file_bytes: u64,
}

impl KeyOverhead {
    pub(crate) fn add_segment(self, segment: &Segment) -> Self {
        Self {
            segment_count: self.segment_count + 1,
            prefix_count: self.prefix_count + segment.get_prefix_count() as u64,
            key_bytes: self.key_bytes + segment.estimate_key_bytes(),
            file_bytes: self.file_bytes + segment.get_file_bytes(),
        }
    }

    /// Returns the size in segments of the rows that take `byte_count` bytes without their `keys`. It adds at most
    /// one key per row, however many keys the dead rows have.
    pub fn estimate_stored_bytes(self, byte_count: u64, keys: RowKeys) -> u64 {
        let scale_key_bytes = |numerator: u64, denominator: u64| {
            (self.key_bytes as f64 * numerator as f64 / denominator.max(1) as f64) as u64
        };
        let proportional_bytes = scale_key_bytes(byte_count, self.file_bytes - self.key_bytes);
        let sampled_bytes = proportional_bytes.min(scale_key_bytes(keys.row_count, self.prefix_count));
        // Dead rows may have longer keys than the live ones.
        let max_bytes = keys.total_bytes.min(keys.distinct_bytes.saturating_mul(self.segment_count + 1));
        byte_count.saturating_add(sampled_bytes.min(max_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_sampled_keys_add_at_most_the_keys_of_the_rows() {
        let overhead = KeyOverhead { segment_count: 9, prefix_count: 100, key_bytes: 26_000, file_bytes: 50_000 };
        let keys = RowKeys { row_count: 100, total_bytes: 1600, distinct_bytes: 1600 };
        assert_eq!(overhead.estimate_stored_bytes(48_400, keys), 50_000);
    }
}
