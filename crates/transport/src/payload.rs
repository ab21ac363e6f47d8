//! The encrypted part of a packet.

use crate::crypto::TAG_SIZE;
use crate::detour::Path;
use crate::packet::{COUNTER_SIZE, ENVELOPE_SIZE, MAX_DATAGRAM_SIZE, MAX_HEADER_SIZE, read_counter};
use bytes::{Buf, BufMut};
use listcast_wire::{Lane, PeerIndex};

const HAS_ACK: u8 = 1;
const HAS_SEGMENT: u8 = 2;
const IS_URGENT: u8 = 4;
const IS_PROBE: u8 = 8;
const HAS_PROBE_REPLY: u8 = 16;
const HAS_DUPLICATE: u8 = 32;
const DIRECT_PATH: u32 = u32::MAX;

const LANE_MASK: u8 = 3;
const IS_FIRST: u8 = 4;
const IS_LAST: u8 = 8;
/// The lanes in the order of their wire values, which is also their priority.
pub(crate) const LANES: [Lane; 4] = [Lane::Control, Lane::Data, Lane::Bulk, Lane::Unreliable];

const ACK_SIZE: usize = COUNTER_SIZE + 4 + 1;
const SEGMENT_HEADER_SIZE: usize = COUNTER_SIZE + 2 + 4;
pub(crate) const CHUNK_HEADER_SIZE: usize = 3;
/// The space for chunks in a packet. It leaves room for an acknowledgment and an envelope, so that a segment can be
/// retransmitted on any path without being split.
pub(crate) const CHUNK_CAPACITY: usize =
    MAX_DATAGRAM_SIZE - ENVELOPE_SIZE - MAX_HEADER_SIZE - TAG_SIZE - 1 - ACK_SIZE - SEGMENT_HEADER_SIZE;
/// The most segments that may be unacknowledged on a link.
pub(crate) const MAX_SEGMENTS_IN_FLIGHT: usize = 1024;

#[derive(Clone, Copy)]
pub(crate) struct Ack<'a> {
    /// Every segment below this sequence has arrived.
    pub next_sequence: u64,
    /// The timestamp of the latest segment, plus the microseconds that this acknowledgment was delayed.
    pub echoed_timestamp: u32,
    /// Whether a segment arrived twice since the last acknowledgment, so that its retransmission was needless.
    pub has_duplicate: bool,
    /// Bit `n` is set if the segment `next_sequence + n` has arrived.
    pub bitmap: &'a [u8],
}

#[derive(Clone, Copy)]
pub(crate) struct SegmentHeader {
    pub sequence: u64,
    /// The sender will never again transmit a segment below this sequence.
    pub base_sequence: u64,
    /// The low bits of the sender's clock, in microseconds.
    pub timestamp: u32,
    /// Requests an acknowledgment without delay.
    pub is_urgent: bool,
}

/// The fields that precede the chunks.
#[derive(Clone, Copy, Default)]
pub(crate) struct PayloadHeader<'a> {
    pub ack: Option<Ack<'a>>,
    pub segment: Option<SegmentHeader>,
    pub is_probe: bool,
    /// The path on which a probe arrived.
    pub probe_reply: Option<Path>,
}

impl<'a> PayloadHeader<'a> {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.push(
            (u8::from(self.ack.is_some()) * HAS_ACK)
                | (u8::from(self.ack.is_some_and(|ack| ack.has_duplicate)) * HAS_DUPLICATE)
                | (u8::from(self.segment.is_some()) * HAS_SEGMENT)
                | (u8::from(self.segment.is_some_and(|segment| segment.is_urgent)) * IS_URGENT)
                | (u8::from(self.is_probe) * IS_PROBE)
                | (u8::from(self.probe_reply.is_some()) * HAS_PROBE_REPLY),
        );
        if let Some(ack) = self.ack {
            buffer.put_uint(ack.next_sequence, COUNTER_SIZE);
            buffer.put_u32(ack.echoed_timestamp);
            buffer.push(ack.bitmap.len() as u8);
            buffer.extend_from_slice(ack.bitmap);
        }
        if let Some(segment) = self.segment {
            buffer.put_uint(segment.sequence, COUNTER_SIZE);
            buffer.put_u16((segment.sequence - segment.base_sequence) as u16);
            buffer.put_u32(segment.timestamp);
        }
        match self.probe_reply {
            Some(Path::Direct) => buffer.put_u32(DIRECT_PATH),
            Some(Path::Detour(relay)) => buffer.put_u32(relay.0),
            None => {}
        }
    }

    /// Returns the header and the encoded chunks.
    pub fn decode(mut input: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let flags = input.try_get_u8().ok()?;
        let mut header = Self { is_probe: flags & IS_PROBE != 0, ..Self::default() };
        if flags & HAS_ACK != 0 {
            let next_sequence = read_counter(&mut input)?;
            let echoed_timestamp = input.try_get_u32().ok()?;
            let bitmap_size = usize::from(input.try_get_u8().ok()?);
            let (has_duplicate, bitmap) = (flags & HAS_DUPLICATE != 0, input.split_off(..bitmap_size)?);
            header.ack = Some(Ack { next_sequence, echoed_timestamp, has_duplicate, bitmap });
        }
        if flags & HAS_SEGMENT != 0 {
            let sequence = read_counter(&mut input)?;
            let distance = input.try_get_u16().ok().filter(|&value| usize::from(value) < MAX_SEGMENTS_IN_FLIGHT)?;
            header.segment = Some(SegmentHeader {
                sequence,
                base_sequence: sequence.checked_sub(distance.into())?,
                timestamp: input.try_get_u32().ok()?,
                is_urgent: flags & IS_URGENT != 0,
            });
        }
        if flags & HAS_PROBE_REPLY != 0 {
            header.probe_reply = Some(match input.try_get_u32().ok()? {
                DIRECT_PATH => Path::Direct,
                relay => Path::Detour(PeerIndex(relay)),
            });
        }
        Some((header, input))
    }
}

/// A frame, or a fragment of one.
pub(crate) struct Chunk<'a> {
    pub lane: Lane,
    pub is_first: bool,
    pub is_last: bool,
    pub bytes: &'a [u8],
}

impl<'a> Chunk<'a> {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.push(self.lane as u8 | (u8::from(self.is_first) * IS_FIRST) | (u8::from(self.is_last) * IS_LAST));
        buffer.put_u16(self.bytes.len() as u16);
        buffer.extend_from_slice(self.bytes);
    }

    /// Yields the chunks in `input`, up to the first truncated one.
    pub fn decode_all(mut input: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let flags = input.try_get_u8().ok()?;
            let size = usize::from(input.try_get_u16().ok()?);
            Some(Self {
                lane: LANES[usize::from(flags & LANE_MASK)],
                is_first: flags & IS_FIRST != 0,
                is_last: flags & IS_LAST != 0,
                bytes: input.split_off(..size)?,
            })
        })
    }
}
