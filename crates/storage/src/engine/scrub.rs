//! The scrub: reads every block from the device, so that damage is repaired before a reader needs the block.

use super::Engine;
use super::manifest::TableSegment;
use crate::directory::Directory;
use crate::segment::{Condition, Finding, SegmentId};
use std::io;

/// A pass has the segments that existed at its start, so it ends however fast others are written.
#[derive(Clone)]
pub(super) struct ScrubPass {
    /// The last one is being read.
    segment_ids: Vec<SegmentId>,
    next_block: usize,
}

impl<D: Directory> Engine<D> {
    /// Verifies the next block, and returns its size. At the end of a pass, verifies the manifest and returns `None`.
    pub fn scrub_block(&mut self) -> io::Result<Option<u64>> {
        let segments = || self.manifest.tables.iter().flatten();
        let pass = self.scrub_pass.get_or_insert_with(|| ScrubPass {
            segment_ids: segments().rev().map(TableSegment::get_id).collect(),
            next_block: 0,
        });
        let mut found = None;
        while found.is_none()
            && let Some(&id) = pass.segment_ids.last()
        {
            found = segments().find(|next| next.get_id() == id && pass.next_block < next.segment.get_block_count());
            if found.is_none() {
                pass.segment_ids.pop();
                pass.next_block = 0;
            }
        }
        let Some(next @ TableSegment { segment, .. }) = found else {
            self.manifest_files.verify_files(&self.directory);
            if self.manifest_files.needs_rewrite {
                self.rewrite_manifest()?;
            }
            self.scrub_pass = None;
            return Ok(None);
        };
        let (segment_id, block) = (next.get_id(), pass.next_block);
        let offsets = segment.get_block_offsets(block);
        let byte_count = offsets.end.saturating_sub(offsets.start);
        let mut condition = match next.lost_blocks.iter().any(|lost| lost.block == block) {
            true => Condition::Lost,
            false => segment.read_block_from_device(&self.directory, block)?,
        };
        // The index in memory is intact, so a rewrite repairs any damage to the stored one.
        if block == 0 && condition == Condition::Intact && !segment.verify_index(&self.directory)? {
            condition = Condition::Corrected;
        }
        pass.next_block += 1;
        if condition != Condition::Intact {
            self.report_findings(&[Finding { segment_id, block, condition }]);
        }
        self.statistics.scrubbed_bytes += byte_count;
        Ok(Some(byte_count))
    }
}

#[cfg(test)]
mod tests {
    use crate::Space;
    use crate::engine::{Batch, Command, Engine, Table};
    use crate::image::MemoryDirectory;

    #[test]
    fn pass_ends_although_segments_are_written_faster_than_they_are_read() {
        let mut engine = Engine::new(MemoryDirectory::default(), 0);
        let space = Space { used_bytes: 0, capacity_bytes: u64::MAX };
        let is_pass_finished = |index| {
            let mut batch = Batch::default();
            batch.add_row(Table::Rows, b"key", index, b"value", Default::default());
            let checkpoint = Command::StartCheckpoint { holes: Vec::new(), replaced_ids: Vec::new(), space };
            engine.commands.extend([Command::Put(batch), checkpoint, Command::SetFirstFrame(0)]);
            engine.run_commands().unwrap();
            while engine.step_checkpoint().unwrap() {}
            engine.scrub_block().unwrap().is_none()
        };
        assert!((0..10).any(is_pass_finished));
    }
}
