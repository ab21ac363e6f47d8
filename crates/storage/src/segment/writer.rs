//! Writes sorted rows to one or more new segments.

use super::filter::Filter;
use super::slices::SliceWriter;
use super::{BlockEntry, Index, Sample, Segment, SegmentId, Summary, get_file_name, get_seed, hash_key_prefix};
use crate::directory::Directory;
use crate::integrity::seal;
use crate::interface::get_key_prefix;
use crate::{KeyRange, Region};
use bytes::Bytes;
use listcast_wire::encode_into;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

/// A segment with enough rows has between half this many samples and this many.
const MAX_SAMPLE_COUNT: usize = 128;

/// The segment that is being written.
#[derive(Clone, Default)]
pub(super) struct OpenSegment {
    id: SegmentId,
    /// The bytes from `buffer_offset` on. Those from `block_start` on are the open block.
    buffer: Vec<u8>,
    buffer_offset: u64,
    block_start: usize,
    block_indexes: Option<(u64, u64)>,
    last_key: Vec<u8>,
    blocks: Vec<BlockEntry>,
    last_keys: Vec<u8>,
    prefix_hashes: Vec<u64>,
    samples: Vec<Sample>,
    sample_bytes: u32,
    slices: Option<SliceWriter>,
}

/// Adding rows only fills memory, so that [`SegmentWriter::write_files`] can be repeated after an error.
#[derive(Clone)]
pub(crate) struct SegmentWriter {
    block_bytes: usize,
    segment_bytes: u64,
    /// Whether the rows will be looked up.
    pub has_slices: bool,
    open: Option<OpenSegment>,
    closed: Vec<Arc<Segment>>,
    unwritten: VecDeque<(SegmentId, u64, Vec<u8>)>,
}

impl SegmentWriter {
    /// A block and a segment end once they have reached these sizes.
    pub fn new(block_bytes: usize, segment_bytes: u64) -> Self {
        Self {
            block_bytes,
            segment_bytes,
            has_slices: false,
            open: None,
            closed: Vec::new(),
            unwritten: VecDeque::new(),
        }
    }

    /// Adds a row that follows the previous one. A new segment takes its ID from `next_id`.
    pub fn add_row(&mut self, next_id: &mut SegmentId, key: &[u8], index: u64, value: &[u8]) {
        let segment = self.open.get_or_insert_with(|| OpenSegment {
            slices: self.has_slices.then(|| SliceWriter::new(self.block_bytes)),
            ..OpenSegment::new(std::mem::replace(next_id, next_id.wrapping_add(1)))
        });
        segment.add_row(key, index, value);
        if segment.buffer.len() - segment.block_start >= self.block_bytes {
            segment.close_block();
            if segment.get_end_offset() >= self.segment_bytes {
                self.close_segment();
            }
        }
    }

    /// Must follow the last row.
    pub fn close_segment(&mut self) {
        let Some(mut open) = self.open.take() else { return };
        open.close_block();
        let (id, index_start) = (open.id, open.get_end_offset());
        let first_index = open.blocks.iter().map(|block| block.first_index).fold(u64::MAX, u64::min);
        let last_index = open.blocks.iter().map(|block| block.last_index).fold(0, u64::max);
        let keys = KeyRange::from_inclusive(&open.samples[0].key, &open.last_key);
        let index = open.take_index();
        encode_into(&(&index, &index.slices), &mut open.buffer);
        seal(&mut open.buffer, open.block_start, get_seed(id, index_start));
        let index_offsets = index_start..open.buffer_offset + open.buffer.len() as u64;
        let summary = Summary { id, index_offsets, region: Region { keys, indexes: first_index..=last_index } };
        self.closed.push(Arc::new(Segment { summary, index }));
        self.unwritten.push_back((id, open.buffer_offset, open.buffer));
    }

    /// Writes and syncs the closed blocks.
    pub fn write_files(&mut self, directory: &mut dyn Directory) -> io::Result<()> {
        if let Some(open) = self.open.as_mut().filter(|open| open.block_start > 0) {
            self.unwritten.push_back((open.id, open.buffer_offset, open.take_closed_blocks()));
        }
        while let Some((id, offset, bytes)) = self.unwritten.front() {
            directory.write_file(&get_file_name(*id), *offset, bytes)?;
            self.unwritten.pop_front();
        }
        Ok(())
    }

    pub fn get_closed_segments(&self) -> &[Arc<Segment>] {
        &self.closed
    }

    /// Must follow their installation, after which [`SegmentWriter::remove_files`] must spare them.
    pub fn forget_closed_segments(&mut self) {
        self.closed.clear();
    }

    pub fn remove_files(self, directory: &mut dyn Directory) {
        let ids = self.closed.iter().map(|segment| segment.summary.id).chain(self.open.map(|open| open.id));
        ids.for_each(|id| directory.remove_file(&get_file_name(id)));
    }
}

impl OpenSegment {
    pub fn new(id: SegmentId) -> Self {
        Self { id, ..Self::default() }
    }

    /// Returns the bytes of the blocks that were closed since the last call.
    pub fn take_closed_blocks(&mut self) -> Vec<u8> {
        let mut rest = Vec::with_capacity(self.buffer.capacity());
        rest.extend(self.buffer.drain(self.block_start..));
        self.buffer_offset += std::mem::take(&mut self.block_start) as u64;
        std::mem::replace(&mut self.buffer, rest)
    }

    /// Must follow the last block.
    pub fn take_index(&mut self) -> Index {
        self.blocks.shrink_to_fit();
        let (last_keys, filter) = (Bytes::copy_from_slice(&self.last_keys), Filter::from_hashes(&self.prefix_hashes));
        Index {
            blocks: std::mem::take(&mut self.blocks),
            last_keys,
            filter,
            samples: std::mem::take(&mut self.samples),
            slices: self.slices.take().map(SliceWriter::finish_table).unwrap_or_default(),
        }
    }

    fn get_end_offset(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    pub fn add_row(&mut self, key: &[u8], index: u64, value: &[u8]) {
        let is_new_prefix = self.prefix_hashes.is_empty() || get_key_prefix(key) != get_key_prefix(&self.last_key);
        if is_new_prefix {
            self.prefix_hashes.push(hash_key_prefix(key));
        }
        let previous_key = if self.block_indexes.is_some() { &self.last_key[..] } else { &[] };
        let shared_bytes = key.iter().zip(previous_key).take_while(|(first, second)| first == second).count();
        let (start, start_offset) = (self.buffer.len(), self.get_end_offset());
        if let Some((slices, separator)) = self.slices.as_mut().zip(key.get(..=shared_bytes))
            && self.block_indexes.is_some()
        {
            slices.start_key(separator, is_new_prefix, self.id, (&self.buffer, start_offset));
        }
        encode_into(&(shared_bytes, key.len() - shared_bytes), &mut self.buffer);
        self.buffer.extend_from_slice(&key[shared_bytes..]);
        encode_into(&(index, value.len()), &mut self.buffer);
        self.buffer.extend_from_slice(value);
        key.clone_into(&mut self.last_key);
        let (first_index, last_index) = self.block_indexes.unwrap_or((index, index));
        self.block_indexes = Some((first_index.min(index), last_index.max(index)));

        let byte_count = (self.buffer.len() - start) as u32;
        self.slices.iter_mut().for_each(|slices| slices.record_row(byte_count as usize));
        match self.samples.last_mut() {
            Some(sample) if sample.byte_count + byte_count <= self.sample_bytes => sample.byte_count += byte_count,
            _ => self.add_sample(Sample { key: key.to_vec().into(), index, is_empty: value.is_empty(), byte_count }),
        }
    }

    fn add_sample(&mut self, sample: Sample) {
        self.samples.push(sample);
        while self.samples.len() > MAX_SAMPLE_COUNT {
            self.sample_bytes = self.sample_bytes.saturating_mul(2).max(16);
            self.samples.dedup_by(|later, earlier| {
                let is_merged = earlier.byte_count + later.byte_count <= self.sample_bytes;
                earlier.byte_count += if is_merged { later.byte_count } else { 0 };
                is_merged
            });
        }
    }

    pub fn close_block(&mut self) {
        let Some((first_index, last_index)) = self.block_indexes.take() else { return };
        let data_end = self.get_end_offset();
        self.slices.iter_mut().for_each(|slices| slices.close_slice(self.id, (&self.buffer, data_end)));
        seal(&mut self.buffer, self.block_start, get_seed(self.id, self.buffer_offset + self.block_start as u64));
        self.block_start = self.buffer.len();
        self.last_keys.extend_from_slice(&self.last_key);
        let end_offset = u32::try_from(self.get_end_offset()).expect("a segment is smaller than 4 GiB");
        self.blocks.push(BlockEntry { end_offset, key_end: self.last_keys.len() as u32, first_index, last_index });
    }
}
