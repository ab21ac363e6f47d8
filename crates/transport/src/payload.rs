//! The encrypted part of a packet.

use crate::crypto::TAG_SIZE;
use crate::detour::Path;
use crate::packet::{ADDRESS_SIZE, COUNTER_SIZE, ENVELOPE_SIZE, MAX_HEADER_SIZE, read_array, read_counter};
use crate::redundancy::LossSignal;
use crate::route::MAX_RELAY_COUNT;
use bytes::{Buf, BufMut};
use listcast_wire::{Lane, PeerIndex};

const HAS_ACK: u8 = 1;
const HAS_SEGMENT: u8 = 2;
const IS_URGENT: u8 = 4;
const IS_PROBE: u8 = 8;
const HAS_PROBE_REPLY: u8 = 16;
const HAS_DUPLICATE: u8 = 32;
const HAS_ECHO: u8 = 64;
const HAS_LOSS_SIGNAL: u8 = 128;
const DIRECT_PATH: u32 = u32::MAX;
const ROUTED_PATH: u32 = u32::MAX - 1;

const LANE_MASK: u8 = 7;
const IS_FIRST: u8 = 8;
const IS_LAST: u8 = 16;
/// The lanes in the order of their wire values, which is also their priority.
pub(crate) const LANES: [Lane; 5] = [Lane::Control, Lane::Data, Lane::Bulk, Lane::Backlog, Lane::Unreliable];
pub(crate) const RELIABLE_LANE_COUNT: usize = 4;

/// The flags, the timestamp, the echo and the loss signal.
const COMMON_HEADER_SIZE: usize = 1 + 4 + 4 + 2;
const ACK_SIZE: usize = COUNTER_SIZE + 1;
const SEGMENT_HEADER_SIZE: usize = COUNTER_SIZE + 2;
pub(crate) const CHUNK_HEADER_SIZE: usize = 3;
/// Fills a datagram after its last chunk. It reads as the start of a truncated chunk.
pub(crate) const PADDING: u8 = 0xff;
/// The part of a datagram that a segment's chunks may not use. It includes an acknowledgment and an envelope, so that
/// the segment can be retransmitted on any path.
pub(crate) const SEGMENT_OVERHEAD: usize =
    ENVELOPE_SIZE + MAX_HEADER_SIZE + TAG_SIZE + COMMON_HEADER_SIZE + ACK_SIZE + SEGMENT_HEADER_SIZE;
/// The most segments that may be unacknowledged on a link: the bits of the longest [`Ack::bitmap`].
pub(crate) const MAX_SEGMENTS_IN_FLIGHT: usize = 8 * u8::MAX as usize;

#[derive(Clone, Copy)]
pub(crate) struct Ack<'a> {
    /// Every segment below this sequence has arrived.
    pub next_sequence: u64,
    /// Whether a segment arrived again while an acknowledgment was pending, so that its retransmission was needless.
    pub has_duplicate: bool,
    /// Bit `n` is set if the segment `next_sequence + n` has arrived.
    pub bitmap: &'a [u8],
}

#[derive(Clone, Copy)]
pub(crate) struct SegmentHeader {
    pub sequence: u64,
    /// The sender will never again transmit a segment below this sequence.
    pub base_sequence: u64,
    /// Requests an acknowledgment without delay.
    pub is_urgent: bool,
}

/// How a probe arrived.
#[derive(Clone, Copy)]
pub(crate) struct ProbeReply {
    pub path: Path,
    /// The size of its packet.
    pub size: u16,
}

/// The fields that precede the chunks.
#[derive(Clone, Copy, Default)]
pub(crate) struct PayloadHeader<'a> {
    /// The low bits of the sender's clock, in microseconds.
    pub timestamp: u32,
    /// A timestamp of the receiver, plus the microseconds since it arrived.
    pub echoed_timestamp: Option<u32>,
    pub loss_signal: Option<LossSignal>,
    pub ack: Option<Ack<'a>>,
    pub segment: Option<SegmentHeader>,
    pub is_probe: bool,
    /// Whether this probe takes the place of a retransmission.
    pub is_stall_probe: bool,
    pub probe_reply: Option<ProbeReply>,
    /// The encoded addresses of the relays that the answered probe has passed, if its path was [`Path::Routed`]. Empty if
    /// the reply returns through them: behind a NAT, the addresses that one end sees are of no use to the other.
    pub probe_route: &'a [u8],
}

impl<'a> PayloadHeader<'a> {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.push(
            (u8::from(self.ack.is_some()) * HAS_ACK)
                | (u8::from(self.ack.is_some_and(|ack| ack.has_duplicate)) * HAS_DUPLICATE)
                | (u8::from(self.segment.is_some()) * HAS_SEGMENT)
                | (u8::from(self.segment.map_or(self.is_stall_probe, |segment| segment.is_urgent)) * IS_URGENT)
                | (u8::from(self.is_probe) * IS_PROBE)
                | (u8::from(self.probe_reply.is_some()) * HAS_PROBE_REPLY)
                | (u8::from(self.echoed_timestamp.is_some()) * HAS_ECHO)
                | (u8::from(self.loss_signal.is_some()) * HAS_LOSS_SIGNAL),
        );
        buffer.put_u32(self.timestamp);
        if let Some(timestamp) = self.echoed_timestamp {
            buffer.put_u32(timestamp);
        }
        if let Some(LossSignal { hop_count, rate_per_mille }) = self.loss_signal {
            buffer.extend_from_slice(&[hop_count, rate_per_mille]);
        }
        if let Some(ack) = self.ack {
            buffer.put_uint(ack.next_sequence, COUNTER_SIZE);
            buffer.push(ack.bitmap.len() as u8);
            buffer.extend_from_slice(ack.bitmap);
        }
        if let Some(segment) = self.segment {
            buffer.put_uint(segment.sequence, COUNTER_SIZE);
            buffer.put_u16((segment.sequence - segment.base_sequence) as u16);
        }
        if let Some(ProbeReply { path, size }) = self.probe_reply {
            buffer.put_u32(match path {
                Path::Direct => DIRECT_PATH,
                Path::Routed => ROUTED_PATH,
                Path::Detour(relay) => relay.0,
            });
            buffer.put_u16(size);
            if path == Path::Routed {
                buffer.push((self.probe_route.len() / ADDRESS_SIZE) as u8);
                buffer.extend_from_slice(self.probe_route);
            }
        }
    }

    /// Returns the header and the encoded chunks.
    pub fn decode(mut input: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let flags = input.try_get_u8().ok()?;
        let mut header =
            Self { timestamp: input.try_get_u32().ok()?, is_probe: flags & IS_PROBE != 0, ..Self::default() };
        header.is_stall_probe = flags & (IS_PROBE | IS_URGENT | HAS_SEGMENT) == IS_PROBE | IS_URGENT;
        if flags & HAS_ECHO != 0 {
            header.echoed_timestamp = Some(input.try_get_u32().ok()?);
        }
        if flags & HAS_LOSS_SIGNAL != 0 {
            let [hop_count, rate_per_mille] = read_array(&mut input)?;
            header.loss_signal = Some(LossSignal { hop_count, rate_per_mille });
        }
        if flags & HAS_ACK != 0 {
            let next_sequence = read_counter(&mut input)?;
            let bitmap_size = usize::from(input.try_get_u8().ok()?);
            let (has_duplicate, bitmap) = (flags & HAS_DUPLICATE != 0, input.split_off(..bitmap_size)?);
            header.ack = Some(Ack { next_sequence, has_duplicate, bitmap });
        }
        if flags & HAS_SEGMENT != 0 {
            let sequence = read_counter(&mut input)?;
            let distance = input.try_get_u16().ok().filter(|&value| usize::from(value) < MAX_SEGMENTS_IN_FLIGHT)?;
            header.segment = Some(SegmentHeader {
                sequence,
                base_sequence: sequence.checked_sub(distance.into())?,
                is_urgent: flags & IS_URGENT != 0,
            });
        }
        if flags & HAS_PROBE_REPLY != 0 {
            let path = match input.try_get_u32().ok()? {
                DIRECT_PATH => Path::Direct,
                ROUTED_PATH => Path::Routed,
                relay => Path::Detour(PeerIndex(relay)),
            };
            header.probe_reply = Some(ProbeReply { path, size: input.try_get_u16().ok()? });
            if path == Path::Routed {
                let relay_count = usize::from(input.try_get_u8().ok()?);
                (relay_count <= MAX_RELAY_COUNT).then_some(())?;
                header.probe_route = input.split_off(..relay_count * ADDRESS_SIZE)?;
            }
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

    /// Yields the chunks in `input`, up to the first truncated or invalid one.
    pub fn decode_all(mut input: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let flags = input.try_get_u8().ok()?;
            let size = usize::from(input.try_get_u16().ok()?);
            Some(Self {
                lane: *LANES.get(usize::from(flags & LANE_MASK))?,
                is_first: flags & IS_FIRST != 0,
                is_last: flags & IS_LAST != 0,
                bytes: input.split_off(..size)?,
            })
        })
    }
}
