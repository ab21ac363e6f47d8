//! The scrub: reads every block from the device, so that damage is repaired before a reader needs the block.

use super::Engine;
use crate::directory::Directory;
use crate::segment::{Condition, Finding, get_file_name};
use std::io;

impl<D: Directory> Engine<D> {
    /// Verifies the next block, and returns its size. At the end of a pass, verifies the manifest and returns `None`.
    pub fn scrub_block(&mut self) -> io::Result<Option<u64>> {
        let (next_id, next_block) = self.scrub_position;
        let remaining = self.iter_segments().filter_map(|next| {
            let block = if next.get_id() == next_id { next_block } else { 0 };
            (next.get_id() >= next_id && block < next.segment.get_block_count()).then_some((&next.segment, block))
        });
        let Some((segment, block)) = remaining.min_by_key(|(segment, _)| segment.summary.id) else {
            self.manifest_files.verify_files(&self.directory);
            if self.manifest_files.needs_rewrite {
                self.rewrite_manifest()?;
            }
            self.scrub_position = (0, 0);
            return Ok(None);
        };
        let (segment_id, offsets) = (segment.summary.id, segment.get_block_offsets(block));
        let byte_count = offsets.end.saturating_sub(offsets.start);
        self.directory.evict_from_cache(&get_file_name(segment_id), offsets.start, byte_count as usize);
        let (_, mut condition) = segment.read_block(&self.directory, block)?;
        // The index in memory is intact, so a rewrite repairs any damage to the stored one.
        if block == 0 && condition == Condition::Intact && !segment.verify_index(&self.directory)? {
            condition = Condition::Corrected;
        }
        if condition != Condition::Intact {
            self.report_findings(&[Finding { segment_id, block, condition }]);
        }
        self.scrub_position = (segment_id, block + 1);
        self.statistics.scrubbed_bytes += byte_count;
        Ok(Some(byte_count))
    }
}
