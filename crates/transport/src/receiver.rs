//! The receiving half of a link: reordering, reassembly and acknowledgments.

use crate::payload::{Ack, Chunk, MAX_SEGMENTS_IN_FLIGHT, SegmentHeader};
use crate::send_queue::MAX_FRAME_SIZE;
use bytes::Bytes;
use listcast_wire::{Lane, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// The longest time that an acknowledgment waits for reverse traffic to carry it. A bare acknowledgment costs a wake-up
/// on both sides, but every retransmission timeout includes this delay.
pub const ACK_DELAY: Duration = Duration::from_millis(24);
/// Acknowledgment deadlines are rounded down to this, so that one wake-up serves several neighbors.
const ACK_GRANULARITY_MICROS: u64 = ACK_DELAY.as_micros() as u64 / 4;
/// At this node-wide total, reordered segments are not accepted and a frame that grows is dropped.
const MAX_REASSEMBLY_BYTES: usize = 48 << 20;
/// Frames up to this size may use the last third of the limit, so that large frames cannot starve them.
const SMALL_FRAME_SIZE: usize = 64 << 10;
const SEGMENT_OVERHEAD: usize = 64;

/// Node-wide reassembly counters.
#[derive(Default)]
pub(crate) struct ReassemblyUsage {
    pub bytes: usize,
    pub dropped_frames: u64,
}

struct PendingAck {
    deadline: Time,
    /// The neighbor's clock minus ours, as of the latest segment's arrival.
    timestamp_offset: u32,
}

pub(crate) struct Receiver {
    next_sequence: u64,
    /// The encoded chunks of segments above `next_sequence`.
    reordered: BTreeMap<u64, Box<[u8]>>,
    /// The incomplete frame of each reliable lane. Empty if there is none, or if it was dropped.
    partial_frames: [Vec<u8>; 3],
    pending_ack: Option<PendingAck>,
}

impl Receiver {
    pub fn new(next_sequence: u64) -> Self {
        Self { next_sequence, reordered: BTreeMap::new(), partial_frames: Default::default(), pending_ack: None }
    }

    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn ack_deadline(&self) -> Option<Time> {
        self.pending_ack.as_ref().map(|ack| ack.deadline)
    }

    pub fn has_buffered_data(&self) -> bool {
        !self.reordered.is_empty() || self.partial_frames.iter().any(|frame| !frame.is_empty())
    }

    /// Accepts a segment, and passes each frame that is now complete and in order to `deliver`.
    pub fn handle_segment(
        &mut self,
        now: Time,
        header: SegmentHeader,
        chunks: &[u8],
        usage: &mut ReassemblyUsage,
        deliver: &mut impl FnMut(Bytes),
    ) {
        if header.base_sequence > self.next_sequence {
            self.discard_through(header.base_sequence, usage);
            self.next_sequence = header.base_sequence;
        }
        let is_urgent = header.is_urgent || header.sequence != self.next_sequence || !self.reordered.is_empty();
        self.schedule_ack(now, header.timestamp, is_urgent);
        if header.sequence == self.next_sequence {
            self.consume_segment(chunks, usage, deliver);
            while let Some(chunks) = self.reordered.remove(&self.next_sequence) {
                usage.bytes -= chunks.len() + SEGMENT_OVERHEAD;
                self.consume_segment(&chunks, usage, deliver);
            }
        } else if header.sequence > self.next_sequence && usage.bytes < MAX_REASSEMBLY_BYTES {
            self.reordered.entry(header.sequence).or_insert_with(|| {
                usage.bytes += chunks.len() + SEGMENT_OVERHEAD;
                chunks.into()
            });
        }
    }

    fn schedule_ack(&mut self, now: Time, timestamp: u32, is_urgent: bool) {
        let latest = (now + ACK_DELAY).0;
        let delayed = self.ack_deadline().unwrap_or(Time(latest - latest % ACK_GRANULARITY_MICROS));
        self.pending_ack = Some(PendingAck {
            deadline: if is_urgent { delayed.min(now) } else { delayed },
            timestamp_offset: timestamp.wrapping_sub(now.0 as u32),
        });
    }

    fn consume_segment(&mut self, chunks: &[u8], usage: &mut ReassemblyUsage, deliver: &mut impl FnMut(Bytes)) {
        self.next_sequence += 1;
        for chunk in Chunk::decode_all(chunks).filter(|chunk| chunk.lane != Lane::Unreliable) {
            if let Some(frame) = append_chunk(&mut self.partial_frames[chunk.lane as usize], &chunk, usage) {
                deliver(frame);
            }
        }
    }

    /// Drops the incomplete frames, and the reordered segments up to and including `sequence`.
    pub fn discard_through(&mut self, sequence: u64, usage: &mut ReassemblyUsage) {
        for frame in &mut self.partial_frames {
            usage.bytes -= std::mem::take(frame).len();
        }
        while let Some(entry) = self.reordered.first_entry().filter(|entry| *entry.key() <= sequence) {
            usage.bytes -= entry.remove().len() + SEGMENT_OVERHEAD;
        }
    }

    /// Takes the pending acknowledgment, due or not. `bitmap` is an empty buffer for the selective part.
    pub fn take_ack<'a>(&mut self, now: Time, bitmap: &'a mut Vec<u8>) -> Option<Ack<'a>> {
        let pending = self.pending_ack.take()?;
        for bit in self.reordered.keys().map(|sequence| (sequence - self.next_sequence) as usize) {
            debug_assert!(bit < MAX_SEGMENTS_IN_FLIGHT, "a segment is within the window of its base sequence");
            bitmap.resize(bit / 8 + 1, 0);
            bitmap[bit / 8] |= 1 << (bit % 8);
        }
        let echoed_timestamp = pending.timestamp_offset.wrapping_add(now.0 as u32);
        Some(Ack { next_sequence: self.next_sequence, echoed_timestamp, bitmap })
    }
}

/// Adds `chunk` to its lane's incomplete frame, and returns the frame if that completes it.
fn append_chunk(partial_frame: &mut Vec<u8>, chunk: &Chunk<'_>, usage: &mut ReassemblyUsage) -> Option<Bytes> {
    let mut frame = std::mem::take(partial_frame);
    usage.bytes -= frame.len();
    match (chunk.is_first, chunk.is_last) {
        (true, true) => return Some(Bytes::copy_from_slice(chunk.bytes)),
        (true, false) => frame = Vec::new(),
        (false, _) if frame.is_empty() => return None,
        (false, _) => {}
    }
    let size = frame.len() + chunk.bytes.len();
    let limit = if size <= SMALL_FRAME_SIZE { MAX_REASSEMBLY_BYTES } else { MAX_REASSEMBLY_BYTES / 3 * 2 };
    if size > MAX_FRAME_SIZE || usage.bytes + size > limit {
        usage.dropped_frames += 1;
        return None;
    }
    frame.extend_from_slice(chunk.bytes);
    if chunk.is_last {
        return Some(frame.into_boxed_slice().into());
    }
    usage.bytes += size;
    *partial_frame = frame;
    None
}
