//! The frames that wait for transmission to one neighbor, and the limits on their size.

use crate::QueueFull;
use crate::payload::{CHUNK_HEADER_SIZE, Chunk, LANES, RELIABLE_LANE_COUNT};
use bytes::Bytes;
use listcast_wire::Lane;
use std::collections::VecDeque;
use std::ops::Range;

/// The largest frame.
pub const MAX_FRAME_SIZE: usize = 8 << 20;
/// Charged for each frame on top of its bytes, so that the limits also bound the number of frames.
const FRAME_OVERHEAD: usize = 64;
/// The limit per neighbor and lane.
const NEIGHBOR_LIMIT: usize = 16 << 20;
/// The total over all neighbors and lanes at which a lane refuses frames. Lower priorities are refused first.
const TOTAL_LIMITS: [usize; RELIABLE_LANE_COUNT] = [96 << 20, 80 << 20, 48 << 20, 48 << 20];
/// Above the first total, only a neighbor with less than the reserve gets further repairable frames, up to the second.
pub(crate) const REPAIRABLE_SHARED_LIMIT: usize = 16 << 20;
pub(crate) const REPAIRABLE_TOTAL_LIMIT: usize = 42 << 20;
pub(crate) const REPAIRABLE_NEIGHBOR_RESERVE: usize = 16 << 10;

/// A part of a frame that was assigned to a segment.
pub(crate) struct Fragment {
    pub lane: Lane,
    /// The whole frame.
    pub frame: Bytes,
    range: Range<u32>,
}

impl Fragment {
    pub fn is_last(&self) -> bool {
        self.range.end as usize == self.frame.len()
    }

    pub fn encoded_size(&self) -> usize {
        CHUNK_HEADER_SIZE + self.range.len()
    }

    pub fn encode(&self, buffer: &mut Vec<u8>) {
        let bytes = &self.frame[self.range.start as usize..self.range.end as usize];
        Chunk { lane: self.lane, is_first: self.range.start == 0, is_last: self.is_last(), bytes }.encode(buffer);
    }
}

#[derive(Default)]
struct LaneQueue {
    frames: VecDeque<Bytes>,
    /// How much of the first frame has been taken.
    offset: usize,
    /// Includes frames that were taken and not yet released.
    charged_bytes: usize,
}

/// One queue per reliable lane. `total_bytes` parameters are the node-wide sum of all queues' charged bytes.
#[derive(Default)]
pub(crate) struct SendQueue {
    lanes: [LaneQueue; RELIABLE_LANE_COUNT],
}

impl SendQueue {
    /// Queues `frame`. One of an unacknowledged lane moves to the data lane.
    pub fn push_frame(&mut self, lane: Lane, frame: Bytes, total_bytes: &mut usize) -> Result<(), QueueFull> {
        let lane = if lane.is_reliable() { lane } else { Lane::Data } as usize;
        let charge = frame.len() + FRAME_OVERHEAD;
        let queue = &mut self.lanes[lane];
        if frame.len() > MAX_FRAME_SIZE
            || queue.charged_bytes + charge > NEIGHBOR_LIMIT
            || *total_bytes + charge > TOTAL_LIMITS[lane]
        {
            return Err(QueueFull);
        }
        queue.charged_bytes += charge;
        *total_bytes += charge;
        queue.frames.push_back(frame);
        Ok(())
    }

    /// Replaces the queued `frame` if `replacement` is under half of its untransmitted part. The first fragment of
    /// `replacement` makes the receiver discard the transmitted part.
    pub fn try_replace_frame(&mut self, frame: &Bytes, replacement: Bytes, total_bytes: &mut usize) -> bool {
        let position = self.lanes.iter_mut().find_map(|queue| {
            let index = queue.frames.iter().position(|queued| std::ptr::eq(&queued[..], &frame[..]))?;
            Some((queue, index))
        });
        let Some((queue, index)) = position else { return false };
        let transmitted_bytes = if index == 0 { queue.offset } else { 0 };
        if 2 * replacement.len() >= frame.len() - transmitted_bytes {
            return false;
        }
        queue.offset -= transmitted_bytes;
        queue.charged_bytes -= frame.len() - replacement.len();
        *total_bytes -= frame.len() - replacement.len();
        queue.frames[index] = replacement;
        true
    }

    /// Returns the size of the frames that are queued or unacknowledged.
    pub fn get_charged_bytes(&self) -> usize {
        self.lanes.iter().map(|queue| queue.charged_bytes).sum()
    }

    /// The same for the reliable `lane` and those of a higher priority.
    pub fn get_bytes_ahead(&self, lane: Lane) -> usize {
        self.lanes[..=lane as usize].iter().map(|queue| queue.charged_bytes).sum()
    }

    pub fn count_frames(&self) -> usize {
        self.lanes.iter().map(|queue| queue.frames.len()).sum()
    }

    pub fn has_frames(&self) -> bool {
        self.lanes.iter().any(|queue| !queue.frames.is_empty())
    }

    /// Returns whether a lane other than [`Lane::Backlog`] has frames.
    pub fn has_foreground_frames(&self) -> bool {
        self.lanes[..Lane::Backlog as usize].iter().any(|queue| !queue.frames.is_empty())
    }

    pub fn has_frames_in_lane(&self, lane: Lane) -> bool {
        !self.lanes[lane as usize].frames.is_empty()
    }

    /// Takes a fragment of at most `space` encoded bytes from the reliable lane with the highest priority, down to
    /// `last_lane`.
    pub fn take_fragment(&mut self, space: usize, last_lane: Lane) -> Option<Fragment> {
        let space = space.checked_sub(CHUNK_HEADER_SIZE).filter(|&space| space > 0)?;
        let mut lanes = self.lanes[..=last_lane as usize].iter_mut().zip(LANES);
        let (queue, lane) = lanes.find(|(queue, _)| !queue.frames.is_empty())?;
        let frame_size = queue.frames[0].len();
        let end = frame_size.min(queue.offset + space);
        let range = queue.offset as u32..end as u32;
        queue.offset = if end == frame_size { 0 } else { end };
        let frame = if end == frame_size { queue.frames.pop_front()? } else { queue.frames[0].clone() };
        Some(Fragment { lane, frame, range })
    }

    /// Stops charging for a frame that was taken completely.
    pub fn release_frame(&mut self, lane: Lane, frame: &Bytes, total_bytes: &mut usize) {
        self.lanes[lane as usize].charged_bytes -= frame.len() + FRAME_OVERHEAD;
        *total_bytes -= frame.len() + FRAME_OVERHEAD;
    }

    /// Removes all frames, and stops charging for those that were taken.
    pub fn take_frames(&mut self, total_bytes: &mut usize) -> impl Iterator<Item = (Lane, Bytes)> + use<> {
        let lanes = std::mem::take(&mut self.lanes);
        *total_bytes -= lanes.iter().map(|queue| queue.charged_bytes).sum::<usize>();
        lanes.into_iter().zip(LANES).flat_map(|(queue, lane)| queue.frames.into_iter().map(move |frame| (lane, frame)))
    }

    pub fn iter_frames(&self) -> impl Iterator<Item = (Lane, &Bytes)> {
        self.lanes.iter().zip(LANES).flat_map(|(queue, lane)| queue.frames.iter().map(move |frame| (lane, frame)))
    }
}
