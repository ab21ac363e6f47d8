//! Finds the frames after the last checkpoint, and tells a torn tail from damage.

use super::log_format::{BLOCK_BYTES, FRAME_ALIGNMENT, Frame, FrameLocation, LOG_NAMES, iter_records};
use super::log_writer::LogEnd;
use crate::directory::Directory;
use crate::store::StoredRecord;
use bytes::Bytes;
use std::collections::VecDeque;
use std::io;

/// The frames that are still to replay. `None` stands for lost ones.
#[derive(Default)]
pub(super) struct LogReader(VecDeque<Option<Frame>>);

impl LogReader {
    /// Also returns where the log continues.
    pub(super) fn open(directory: &dyn Directory, storage_id: u64, first_frame: u64) -> io::Result<(Self, LogEnd)> {
        let (mut frames, mut end, mut is_end_lost) = (Vec::new(), LogEnd::new(storage_id, first_frame), true);
        let mut is_file_lost = false;
        for (file_index, name) in LOG_NAMES.into_iter().enumerate() {
            let mut file = directory.read_file(name, 0, usize::MAX)?;
            is_file_lost |= file.len() < BLOCK_BYTES;
            let found = find_frames(
                &mut file,
                FrameLocation { storage_id, file_index, offset: BLOCK_BYTES as u64 },
                first_frame,
            );
            end.is_other_file_live = !frames.is_empty() && !found.is_empty();
            if let Some(last) = found.last().filter(|last| last.number >= end.next_number) {
                let offset = last.get_end_offset();
                (end.location, end.next_number) = (FrameLocation { offset, ..last.location }, last.number + 1);
                is_end_lost = (file.len() as u64) < last.file_bytes;
                file.resize(offset as usize, 0);
                end.partial_block = file[file.len() / BLOCK_BYTES * BLOCK_BYTES..].into();
            }
            frames.extend(found);
        }
        frames.sort_by_key(|frame| frame.number);
        let (mut reader, mut expected_number) = (Self::default(), first_frame);
        for frame in frames {
            reader.0.extend((frame.number != expected_number).then_some(None));
            reader.0.push_back(Some(frame));
            expected_number = frame.number + 1;
        }
        if is_end_lost || is_file_lost {
            reader.0.push_back(None);
            // The skipped number shows the loss to every later open, until a checkpoint passes it.
            end.next_number += 1;
        }
        Ok((reader, end))
    }

    pub(super) fn count_losses(&self) -> usize {
        self.0.iter().filter(|frame| frame.is_none()).count()
    }

    /// Returns the records of the next frame that has any.
    pub(super) fn read_records(&mut self, directory: &dyn Directory) -> io::Result<Vec<StoredRecord>> {
        let mut frames = std::iter::from_fn(|| self.0.pop_front());
        let Some(frame) = frames.find(|frame| frame.is_none_or(|frame| frame.payload_bytes > 0)) else {
            self.0.shrink_to_fit();
            return Ok(Vec::new());
        };
        let Some(frame @ Frame { location: FrameLocation { file_index, offset, .. }, .. }) = frame else {
            return Ok(vec![None]);
        };
        let mut bytes =
            directory.read_file(LOG_NAMES[file_index], offset, (frame.get_end_offset() - offset) as usize)?;
        let copy_records = |payload| iter_records(payload).map(|record| Some(Bytes::copy_from_slice(record))).collect();
        Ok(frame.verify_payload(&mut bytes).map_or(vec![None], copy_records))
    }
}

/// Returns the intact frames from `location` on whose number is at least `first_frame`. A recycled file has older ones.
fn find_frames(file: &mut [u8], mut location: FrameLocation, first_frame: u64) -> Vec<Frame> {
    let (mut frames, mut is_frame_expected) = (Vec::new(), true);
    while let Some(bytes) = file.get_mut(location.offset as usize..) {
        let is_candidate = is_frame_expected || bytes.first_chunk() == Some(&location.get_marker().to_le_bytes());
        let frame = if is_candidate { Frame::decode_header(location, bytes) } else { None };
        let frame = frame.filter(|frame| frame.number >= first_frame && frame.verify_payload(bytes).is_some());
        location.offset = frame.map_or(location.offset + FRAME_ALIGNMENT as u64, |frame| frame.get_end_offset());
        is_frame_expected = frame.is_some();
        frames.extend(frame);
    }
    frames
}
