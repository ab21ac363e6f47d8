//! The unacknowledged frames of one batch of work, in buffers that all neighbors share.

use crate::neighbor_table::NeighborId;
use crate::payload::{CHUNK_HEADER_SIZE, Chunk, PADDING};
use bytes::Bytes;
use listcast_wire::{Lane, Time};
use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::ops::Range;

/// A neighbor gets at most this much without congestion control in each window of 2^14 microseconds, about 2 MB/s.
const BUDGET_BYTES: usize = 32 << 10;
const BUDGET_WINDOW_SHIFT: u32 = 14;
/// The limit on the frames of all neighbors.
const MAX_STAGED_BYTES: usize = 8 << 20;
/// Each buffer shrinks to this size when a batch has left.
const RETAINED_BYTES: usize = 32 << 10;

/// The bytes of a frame.
pub(crate) enum Content {
    /// A part of [`Staging::buffer`].
    Encoded(Range<usize>),
    Shared(Bytes),
}

impl Content {
    pub fn len(&self) -> usize {
        match self {
            Self::Encoded(range) => range.len(),
            Self::Shared(bytes) => bytes.len(),
        }
    }
}

/// The index of a staged frame, plus one.
type FrameNumber = NonZeroU32;

struct StagedFrame {
    content: Content,
    needs_copy: bool,
    /// The next frame to the same neighbor.
    next: Option<FrameNumber>,
}

/// The part of a neighbor's record that belongs to [`Staging`].
#[derive(Default)]
pub(crate) struct StagingState {
    last_frame: Option<FrameNumber>,
    budget_window: u16,
    used_bytes: u16,
}

impl StagingState {
    pub fn has_frames(&self) -> bool {
        self.last_frame.is_some()
    }

    /// Records that the neighbor's frames have been taken with [`Staging::pop_neighbor`].
    pub fn clear_frames(&mut self) {
        self.last_frame = None;
    }
}

/// The part of a neighbor's frames that has not been written yet.
pub(crate) struct Cursor {
    frame: Option<FrameNumber>,
    offset: usize,
}

impl Cursor {
    pub fn is_finished(&self) -> bool {
        self.frame.is_none()
    }
}

#[derive(Default)]
pub(crate) struct Staging {
    /// Callers encode their frames at its end.
    pub buffer: Vec<u8>,
    frames: Vec<StagedFrame>,
    /// Each neighbor that has frames, with the first one.
    neighbors: VecDeque<(NeighborId, FrameNumber)>,
    staged_bytes: usize,
}

impl Staging {
    /// Charges a frame of `size` bytes to a neighbor's `state`. Returns false if it needs congestion control.
    pub fn try_reserve(&mut self, now: Time, state: &mut StagingState, size: usize) -> bool {
        let window = (now.0 >> BUDGET_WINDOW_SHIFT) as u16;
        if window != state.budget_window && !state.has_frames() {
            (state.budget_window, state.used_bytes) = (window, 0);
        }
        let used_bytes = usize::from(state.used_bytes) + CHUNK_HEADER_SIZE + size;
        let is_allowed = used_bytes <= BUDGET_BYTES && self.staged_bytes < MAX_STAGED_BYTES;
        if is_allowed {
            state.used_bytes = used_bytes as u16;
            self.staged_bytes += size + size_of::<StagedFrame>();
        }
        is_allowed
    }

    pub fn push_frame(&mut self, id: NeighborId, state: &mut StagingState, content: Content, needs_copy: bool) {
        let number = FrameNumber::MIN.saturating_add(self.frames.len() as u32);
        self.frames.push(StagedFrame { content, needs_copy, next: None });
        match state.last_frame.replace(number) {
            Some(previous) => self.frames[previous.get() as usize - 1].next = Some(number),
            None => self.neighbors.push_back((id, number)),
        }
    }

    /// Converts `content`, which is the latest frame and has not been staged, to owned bytes.
    pub fn take_bytes(&mut self, content: Content) -> Bytes {
        match content {
            Content::Shared(bytes) => bytes,
            Content::Encoded(range) if range.start == 0 && range.end > RETAINED_BYTES => {
                std::mem::take(&mut self.buffer).into()
            }
            Content::Encoded(range) => {
                let bytes = Bytes::copy_from_slice(&self.buffer[range.clone()]);
                self.buffer.truncate(range.start);
                bytes
            }
        }
    }

    pub fn discard_frames(&mut self, id: NeighborId, state: &mut StagingState) {
        if state.last_frame.take().is_some() {
            self.neighbors.retain(|&(other, _)| other != id);
        }
    }

    /// Returns the next neighbor that has frames. If there is none, it releases the frames of all earlier ones.
    pub fn pop_neighbor(&mut self) -> Option<(NeighborId, Cursor)> {
        let next = self.neighbors.pop_front().map(|(id, first)| (id, Cursor { frame: Some(first), offset: 0 }));
        if next.is_none() && (self.staged_bytes > 0 || self.buffer.capacity() > RETAINED_BYTES) {
            self.staged_bytes = 0;
            self.buffer.clear();
            self.frames.clear();
            self.buffer.shrink_to(RETAINED_BYTES);
            self.frames.shrink_to(RETAINED_BYTES / size_of::<StagedFrame>());
            self.neighbors.shrink_to(RETAINED_BYTES / size_of::<StagedFrame>());
        }
        next
    }

    /// Returns whether a frame from `cursor` on must be sent twice.
    pub fn needs_copy(&self, cursor: &Cursor) -> bool {
        let get_frame = |number: FrameNumber| &self.frames[number.get() as usize - 1];
        std::iter::successors(cursor.frame.map(get_frame), |frame| frame.next.map(get_frame))
            .any(|frame| frame.needs_copy)
    }

    /// Appends chunks to `output` until `cursor` is finished or `output` has exactly `max_length` bytes. Datagrams of
    /// equal size can share a system call.
    pub fn write_chunks(&self, cursor: &mut Cursor, max_length: usize, output: &mut Vec<u8>) {
        while let Some(number) = cursor.frame {
            let space = max_length.saturating_sub(output.len() + CHUNK_HEADER_SIZE);
            if space == 0 {
                return output.resize(max_length, PADDING);
            }
            let frame = &self.frames[number.get() as usize - 1];
            let remainder = match &frame.content {
                Content::Encoded(range) => &self.buffer[range.start + cursor.offset..range.end],
                Content::Shared(bytes) => &bytes[cursor.offset..],
            };
            let (is_first, is_last) = (cursor.offset == 0, remainder.len() <= space);
            let bytes = &remainder[..remainder.len().min(space)];
            Chunk { lane: Lane::Unreliable, is_first, is_last, bytes }.encode(output);
            if is_last {
                *cursor = Cursor { frame: frame.next, offset: 0 };
            } else {
                cursor.offset += space;
            }
        }
    }
}
