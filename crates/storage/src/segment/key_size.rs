//! Measures the keys of a segment in a fixed subset of its blocks, so that a restart does not change the result.

use super::{Segment, Summary};
use crate::directory::Directory;
use std::io;

/// The part of a key that the owner of the rows counts itself.
const COUNTED_KEY_BYTES: usize = 8;
const MAX_MEASURED_BLOCK_COUNT: usize = 16;
/// Keys are not measured if the index's estimate is at most the size of the file divided by this.
const NEGLIGIBLE_SIZE_DIVISOR: u64 = 32;

/// Returns the overhead of a key of which `stored_bytes` are stored.
pub(super) fn get_overhead_bytes(stored_bytes: usize) -> u64 {
    stored_bytes.saturating_sub(COUNTED_KEY_BYTES) as u64
}

impl Segment {
    /// Returns the size of the keys in the file, without the first 8 bytes of each.
    pub fn estimate_key_bytes(&self) -> u64 {
        self.estimate_key_bytes_from_index().min(self.measured_key_bytes.unwrap_or(u64::MAX))
    }

    /// The samples favor large rows, whose keys may be longer than the others.
    fn estimate_key_bytes_from_index(&self) -> u64 {
        let samples = self.get_samples();
        let sampled_bytes: u64 = samples.iter().map(|next| get_overhead_bytes(next.key.len())).sum();
        let key_bytes = self.get_prefix_count() as u64 * sampled_bytes / samples.len().max(1) as u64;
        // Neighboring prefixes can share most of their bytes.
        key_bytes.min(self.get_file_bytes() / 10 * 9)
    }

    /// Returns evenly spaced block numbers, or none if the size of the keys is negligible.
    pub(super) fn iter_measured_blocks(&self) -> impl Iterator<Item = usize> {
        let is_negligible = self.estimate_key_bytes_from_index() <= self.get_file_bytes() / NEGLIGIBLE_SIZE_DIVISOR;
        let block_count = self.get_block_count();
        let measured_count = if is_negligible { 0 } else { block_count.min(MAX_MEASURED_BLOCK_COUNT) };
        (0..measured_count).map(move |index| (2 * index + 1) * block_count / (2 * measured_count))
    }

    /// Extrapolates from `block_key_bytes` of the measured blocks, and adds the index, which is mostly keys.
    pub(super) fn set_measured_key_bytes(&mut self, block_key_bytes: &[u64]) {
        let Summary { index_offsets, .. } = &self.summary;
        let scaled_bytes = block_key_bytes.iter().sum::<u64>() * self.get_block_count() as u64;
        let key_bytes = scaled_bytes.checked_div(block_key_bytes.len() as u64);
        self.measured_key_bytes = key_bytes.map(|bytes| bytes + index_offsets.end.saturating_sub(index_offsets.start));
    }

    /// Repeats the writer's measurement. It skips lost blocks, which reads and the scrub report.
    pub fn measure_keys(&mut self, directory: &dyn Directory) -> io::Result<()> {
        let mut block_key_bytes = Vec::new();
        for block in self.iter_measured_blocks().filter(|&block| self.is_block_indexed(block)) {
            let (reader, condition) = self.read_block(directory, block)?;
            block_key_bytes.extend(reader.count_key_bytes().filter(|_| !condition.is_lost()));
        }
        self.set_measured_key_bytes(&block_key_bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::image::MemoryDirectory;
    use crate::segment::SegmentWriter;

    #[test]
    fn long_keys_of_large_rows_do_not_inflate_the_estimate_before_or_after_a_restart() {
        let (mut directory, mut writer) = (MemoryDirectory::default(), SegmentWriter::new(16 << 10, u64::MAX));
        let mut expected_bytes = 0;
        for number in 0..10_000u64 {
            let (name_bytes, value_bytes) = if number % 31 == 0 { (250, 4000) } else { (16, 10) };
            let key = [&(number << 50).to_be_bytes()[..], &vec![1; name_bytes]].concat();
            writer.add_row(&mut 0, &key, number, &vec![0; value_bytes]);
            expected_bytes += name_bytes as u64;
        }
        writer.close_segment();
        writer.write_files(&mut directory).unwrap();
        let written = &writer.get_closed_segments()[0];
        let key_bytes = written.estimate_key_bytes();
        assert!((expected_bytes..expected_bytes * 5 / 4).contains(&key_bytes), "{key_bytes} for {expected_bytes}");

        let (mut opened, _) = Segment::open(&directory, written.summary.clone()).unwrap();
        opened.measure_keys(&directory).unwrap();
        assert_eq!(opened.estimate_key_bytes(), key_bytes);
    }
}
