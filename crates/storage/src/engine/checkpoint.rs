//! A checkpoint: writes the staged rows to new segments, and then a manifest that names them.

use super::manifest::TableSegment;
use super::{Engine, Layer, LossId, STEP_BYTES, SortKey, Table};
use crate::Region;
use crate::directory::Directory;
use crate::segment::SegmentWriter;
use std::cmp::Reverse;
use std::io;
use std::ops::Bound;

#[derive(Clone)]
struct TableOutput {
    writer: SegmentWriter,
    /// The start of the rows that `writer` lacks, or `None` once it is closed.
    next_row: Option<Bound<SortKey>>,
}

#[derive(Clone)]
pub(super) struct Checkpoint {
    pub layers: [Layer; 2],
    holes: Vec<Region>,
    replaced_ids: Vec<LossId>,
    pub first_frame: Option<u64>,
    outputs: [TableOutput; 2],
    /// The size of the rows that no writer has received.
    remaining_bytes: u64,
}

impl Checkpoint {
    pub fn new(layers: [Layer; 2], holes: Vec<Region>, replaced_ids: Vec<LossId>, writer: SegmentWriter) -> Self {
        let output = TableOutput { writer, next_row: Some(Bound::Unbounded) };
        let mut outputs = [output.clone(), output];
        outputs[Table::Rows as usize].writer.has_slices = true;
        let rows = layers.iter().flat_map(|layer| &layer.rows);
        let remaining_bytes = rows.map(|(SortKey { key, .. }, value)| (key.len() + value.len()) as u64).sum();
        Self { remaining_bytes, layers, holes, replaced_ids, first_frame: None, outputs }
    }
}

impl<D: Directory> Engine<D> {
    /// Returns the space that the running checkpoint still needs, if it is ready to write.
    #[cfg(feature = "file")]
    pub fn get_checkpoint_bytes(&self) -> Option<u64> {
        self.checkpoint.as_ref().filter(|next| next.first_frame.is_some()).map(|next| next.remaining_bytes)
    }

    /// Returns whether there was a step to run.
    pub fn step_checkpoint(&mut self) -> io::Result<bool> {
        let Some(checkpoint) = &mut self.checkpoint else { return Ok(false) };
        let Some(first_frame) = checkpoint.first_frame else { return Ok(false) };
        for (layer, output) in checkpoint.layers.iter().zip(&mut checkpoint.outputs) {
            output.writer.write_files(&mut self.directory)?;
            let Some(start) = output.next_row.take() else { continue };
            let mut byte_count = 0;
            for (sort_key @ SortKey { key, index: Reverse(index), .. }, value) in
                layer.rows.range((start, Bound::Unbounded))
            {
                if byte_count > STEP_BYTES >> self.size_shift {
                    output.next_row = Some(Bound::Included(sort_key.clone()));
                    return Ok(true);
                }
                output.writer.add_row(&mut self.next_segment_id, key, *index, value);
                byte_count += key.len() + value.len();
                checkpoint.remaining_bytes -= (key.len() + value.len()) as u64;
            }
            output.writer.close_segment();
            return Ok(true);
        }

        let mut manifest = self.manifest.clone();
        (manifest.header.first_frame, manifest.header.holes) = (first_frame, checkpoint.holes.clone());
        let masks = checkpoint.layers.each_ref().map(|layer| layer.masks.clone());
        for ((segments, masks), output) in manifest.tables.iter_mut().zip(&masks).zip(&checkpoint.outputs) {
            segments.retain(|next| !masks.iter().any(|mask| mask.covers(&next.segment.summary.region)));
            segments.iter_mut().for_each(|next| next.add_masks(masks));
            segments
                .extend(output.writer.get_closed_segments().iter().map(|next| TableSegment::new(next.clone(), &[])));
        }
        for lost in manifest.tables[Table::Rows as usize].iter_mut().flat_map(|next| &mut next.lost_blocks) {
            lost.is_replaced |= checkpoint.replaced_ids.contains(&lost.id);
        }
        let has_replaced_block = !checkpoint.replaced_ids.is_empty();
        self.erasure.apply_staged_pending();
        self.install_manifest(manifest)?;
        self.compaction.is_requested |= has_replaced_block;
        self.compaction.add_masks(&masks);
        self.start_erasure();
        self.checkpoint = None;
        self.statistics.checkpoint_count += 1;
        Ok(true)
    }
}
