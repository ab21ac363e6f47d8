//! The receiving half of a link: reordering, reassembly and acknowledgments.

use crate::interface::FrameList;
use crate::payload::{Ack, Chunk, MAX_SEGMENTS_IN_FLIGHT, RELIABLE_LANE_COUNT, SegmentHeader};
use crate::send_queue::MAX_FRAME_SIZE;
use listcast_wire::Time;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

/// The longest time that an acknowledgment waits for reverse traffic to carry it. A bare acknowledgment costs a wake-up
/// on both sides, but every retransmission timeout includes this delay.
pub const ACK_DELAY: Duration = Duration::from_millis(8);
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
    has_duplicate: bool,
}

pub(crate) struct Receiver {
    next_sequence: u64,
    /// The encoded chunks of segments above `next_sequence`.
    reordered: BTreeMap<u64, Box<[u8]>>,
    /// The incomplete frame of each reliable lane. Empty if there is none, or if it was dropped.
    partial_frames: [Vec<u8>; RELIABLE_LANE_COUNT],
    pending_ack: Option<PendingAck>,
    /// Consecutive segments that were repeated after their acknowledgment had been sent.
    lost_ack_count: u32,
}

impl Receiver {
    pub fn new(next_sequence: u64) -> Self {
        Self {
            next_sequence,
            reordered: BTreeMap::new(),
            partial_frames: Default::default(),
            pending_ack: None,
            lost_ack_count: 0,
        }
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

    /// If the segment `sequence` shows that an acknowledgment was lost, returns how many were lost consecutively.
    pub fn count_lost_acks(&mut self, sequence: u64) -> Option<u32> {
        if sequence >= self.next_sequence {
            self.lost_ack_count = 0;
            return None;
        }
        self.count_repetition()
    }

    /// Like [`Self::count_lost_acks`], for a repeated segment or a probe in its place.
    pub fn count_repetition(&mut self) -> Option<u32> {
        // Duplicates that accumulated during a pause of this process arrive while the acknowledgment is pending.
        self.pending_ack.is_none().then(|| {
            self.lost_ack_count = self.lost_ack_count.saturating_add(1);
            self.lost_ack_count
        })
    }

    /// Accepts a segment, and returns the frames that are now complete and in order.
    pub fn handle_segment<'a>(
        &mut self,
        now: Time,
        header: SegmentHeader,
        chunks: Cow<'a, [u8]>,
        usage: &mut ReassemblyUsage,
    ) -> FrameList<'a> {
        let mut frames = FrameList::new();
        if header.base_sequence > self.next_sequence {
            self.discard_through(header.base_sequence, usage);
            self.next_sequence = header.base_sequence;
        }
        let is_urgent = header.is_urgent || header.sequence != self.next_sequence || !self.reordered.is_empty();
        let is_duplicate = header.sequence < self.next_sequence || self.reordered.contains_key(&header.sequence);
        self.schedule_ack(now, is_urgent, is_duplicate);
        if header.sequence == self.next_sequence {
            self.consume_segment(chunks, usage, &mut frames);
            while let Some(chunks) = self.reordered.remove(&self.next_sequence) {
                usage.bytes -= chunks.len() + SEGMENT_OVERHEAD;
                self.consume_segment(Cow::Owned(chunks.into()), usage, &mut frames);
            }
        } else if header.sequence > self.next_sequence && usage.bytes < MAX_REASSEMBLY_BYTES {
            self.reordered.entry(header.sequence).or_insert_with(|| {
                usage.bytes += chunks.len() + SEGMENT_OVERHEAD;
                chunks.into()
            });
        }
        frames
    }

    fn schedule_ack(&mut self, now: Time, is_urgent: bool, is_duplicate: bool) {
        let latest = (now + ACK_DELAY).0;
        let delayed = self.ack_deadline().unwrap_or(Time(latest - latest % ACK_GRANULARITY_MICROS));
        self.pending_ack = Some(PendingAck {
            deadline: if is_urgent { delayed.min(now) } else { delayed },
            // A duplicate of an acknowledged segment shows a lost acknowledgment, which must not stretch the timeouts.
            has_duplicate: self.pending_ack.as_ref().is_some_and(|ack| is_duplicate || ack.has_duplicate),
        });
    }

    fn consume_segment<'a>(&mut self, chunks: Cow<'a, [u8]>, usage: &mut ReassemblyUsage, frames: &mut FrameList<'a>) {
        self.next_sequence += 1;
        frames.reserve(Chunk::decode_all(&chunks).count());
        match chunks {
            Cow::Borrowed(chunks) => frames.extend(self.append_chunks(chunks, usage)),
            Cow::Owned(chunks) => {
                frames.extend(self.append_chunks(&chunks, usage).map(|frame| frame.into_owned().into()))
            }
        }
    }

    fn append_chunks<'a>(
        &mut self,
        chunks: &'a [u8],
        usage: &mut ReassemblyUsage,
    ) -> impl Iterator<Item = Cow<'a, [u8]>> {
        Chunk::decode_all(chunks)
            .filter_map(|chunk| append_chunk(self.partial_frames.get_mut(chunk.lane as usize)?, &chunk, usage))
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

    /// Takes the pending acknowledgment, due or not, unless it needs a selective part.
    pub fn take_cumulative_ack(&mut self) -> Option<Ack<'static>> {
        let pending = self.pending_ack.take_if(|_| self.reordered.is_empty())?;
        Some(Ack { next_sequence: self.next_sequence, has_duplicate: pending.has_duplicate, bitmap: &[] })
    }

    /// Takes the pending acknowledgment, due or not. `bitmap` is an empty buffer for the selective part.
    pub fn take_ack<'a>(&mut self, bitmap: &'a mut Vec<u8>) -> Option<Ack<'a>> {
        let pending = self.pending_ack.take()?;
        for bit in self.reordered.keys().map(|sequence| (sequence - self.next_sequence) as usize) {
            debug_assert!(bit < MAX_SEGMENTS_IN_FLIGHT, "a segment is within the window of its base sequence");
            bitmap.resize(bit / 8 + 1, 0);
            bitmap[bit / 8] |= 1 << (bit % 8);
        }
        Some(Ack { next_sequence: self.next_sequence, has_duplicate: pending.has_duplicate, bitmap })
    }
}

/// Adds `chunk` to its lane's incomplete frame, and returns the frame if that completes it.
fn append_chunk<'a>(
    partial_frame: &mut Vec<u8>,
    chunk: &Chunk<'a>,
    usage: &mut ReassemblyUsage,
) -> Option<Cow<'a, [u8]>> {
    let mut frame = std::mem::take(partial_frame);
    usage.bytes -= frame.len();
    match (chunk.is_first, chunk.is_last) {
        (true, true) => return Some(Cow::Borrowed(chunk.bytes)),
        // Most frames that span segments end in the next one.
        (true, false) => frame = Vec::with_capacity(2 * chunk.bytes.len()),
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
        return Some(Cow::Owned(frame));
    }
    usage.bytes += size;
    *partial_frame = frame;
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payload::PayloadHeader;
    use crate::sender::Sender;
    use listcast_wire::Lane;
    use proptest::prelude::*;

    /// Mostly zero bytes, so that sequences and sizes are often plausible.
    fn generate_payload() -> impl Strategy<Value = Vec<u8>> {
        let byte = prop_oneof![12 => Just(0), 3 => 0..16u8, 1 => any::<u8>()];
        (any::<u8>(), prop::collection::vec(byte, 0..80)).prop_map(|(flags, rest)| [vec![flags], rest].concat())
    }

    proptest! {
        /// Payloads are authenticated, so only a faulty peer can send these.
        #[test]
        fn arbitrary_payloads_keep_the_byte_counts_consistent(
            payloads in prop::collection::vec(generate_payload(), 0..100),
        ) {
            let (mut receiver, mut usage) = (Receiver::new(0), ReassemblyUsage::default());
            let (mut sender, mut queued_bytes) = (Sender::new(0), 0);
            sender.queue.push_frame(Lane::Data, vec![0; 100_000].into(), &mut queued_bytes).unwrap();
            for (payload, number) in payloads.iter().zip(1..) {
                sender.transmit_segment(Time(number), 1000);
                let Some((header, chunks)) = PayloadHeader::decode(payload) else { continue };
                if let Some(ack) = header.ack {
                    sender.handle_ack(Time(number), ack, Duration::ZERO, &mut queued_bytes);
                }
                if let Some(segment) = header.segment {
                    receiver.handle_segment(Time(number), segment, chunks.into(), &mut usage);
                    receiver.take_ack(&mut Vec::new());
                }
            }
            receiver.discard_through(u64::MAX, &mut usage);
            sender.take_frames(&mut queued_bytes);
            prop_assert_eq!((usage.bytes, queued_bytes), (0, 0));
        }
    }

    #[test]
    fn large_frame_is_dropped_at_the_reassembly_limit_and_a_small_one_is_not() {
        let mut usage = ReassemblyUsage { bytes: MAX_REASSEMBLY_BYTES / 3 * 2, dropped_frames: 0 };
        let mut partial_frame = Vec::new();
        for (chunk_count, expected_size) in [(100, None), (4, Some(4000))] {
            let mut frame = None;
            for number in 1..=chunk_count {
                let chunk = Chunk {
                    lane: Lane::Data,
                    is_first: number == 1,
                    is_last: number == chunk_count,
                    bytes: &[0; 1000],
                };
                frame = append_chunk(&mut partial_frame, &chunk, &mut usage);
            }
            assert_eq!(frame.map(|frame| frame.len()), expected_size);
        }
        assert_eq!((usage.bytes, usage.dropped_frames), (MAX_REASSEMBLY_BYTES / 3 * 2, 1));
    }
}
