//! The wire format.
//!
//! ```text
//! channel tag  1 byte
//! flags        1 byte, from the lowest bit: kind (2), lane (2), is traced, is cluster-wide, format version (2)
//! counts       1 byte: hop count (5), remaining retries (3)
//! trace        if traced: origin and trace ID
//! route        nothing or a destination set, by kind
//! body         the remaining bytes
//! ```
//!
//! A frame for a single destination therefore has 3 bytes of header. A report has only the tag, the flags and a
//! [`TraceReport`]. The variable-length fields are postcard.

use crate::TraceId;
use bytes::Bytes;
use listcast_wire::{DestinationSet, Endpoint, Lane, encode_into};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 2;
const FORMAT_SHIFT: u32 = 6;
const KIND_MASK: u8 = 0b11;
const KIND_DIRECT: u8 = 0;
const KIND_LIST: u8 = 1;
const KIND_REPORT: u8 = 3;
const LANE_SHIFT: u32 = 2;
const TRACED_FLAG: u8 = 1 << 4;
const CLUSTER_WIDE_FLAG: u8 = 1 << 5;
const RETRY_SHIFT: u32 = 5;
const MAX_RETRY_COUNT: u8 = 7;
pub(crate) const MAX_HOP_COUNT: u8 = 31;

/// The fields that a frame passes on to its branches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub(crate) lane: Lane,
    /// The transmissions so far, including the one that carries this header.
    pub(crate) hop_count: u8,
    pub(crate) remaining_retries: u8,
    pub(crate) trace: Option<TraceTag>,
    pub(crate) is_cluster_wide: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TraceTag {
    pub(crate) origin: Endpoint,
    pub(crate) trace_id: TraceId,
}

/// The destinations of a frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// Only the receiver of the frame.
    Direct,
    List(DestinationSet),
}

/// A frame with a body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct DataFrame<'a> {
    pub(crate) header: Header,
    pub(crate) route: Route,
    pub(crate) body: &'a [u8],
}

/// What each receiver of a traced frame sends to its origin. [`crate::TraceHop`] describes the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TraceReport {
    pub(crate) trace_id: TraceId,
    pub(crate) parent: Endpoint,
    pub(crate) hop_count: u8,
    pub(crate) destination_count: u32,
    pub(crate) is_destination: bool,
    pub(crate) has_subscriber: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Frame<'a> {
    Data(DataFrame<'a>),
    /// From protocol version 5, the subscriber's lag in milliseconds follows the report.
    Report(TraceReport, Option<u64>),
}

pub(crate) fn encode_data(channel_tag: u8, header: &Header, route: &Route, body: &[u8]) -> Bytes {
    let (kind, route_capacity) = match route {
        Route::Direct => (KIND_DIRECT, 0),
        Route::List(destinations) => (KIND_LIST, 16 + destinations.indexes().len() * 2),
    };
    let lane_code: u8 = match header.lane {
        Lane::Control => 0,
        Lane::Data | Lane::Recoverable | Lane::LastHop => 1,
        Lane::Bulk | Lane::Backlog => 2,
        Lane::Unreliable => 3,
    };
    let flags = FORMAT_VERSION << FORMAT_SHIFT
        | kind
        | lane_code << LANE_SHIFT
        | header.trace.map_or(0, |_| TRACED_FLAG)
        | if header.is_cluster_wide { CLUSTER_WIDE_FLAG } else { 0 };
    let counts = header.hop_count.min(MAX_HOP_COUNT) | header.remaining_retries.min(MAX_RETRY_COUNT) << RETRY_SHIFT;
    let mut buffer = Vec::with_capacity(3 + route_capacity + body.len());
    buffer.extend_from_slice(&[channel_tag, flags, counts]);
    if let Some(trace) = &header.trace {
        encode_into(trace, &mut buffer);
    }
    match route {
        Route::Direct => {}
        Route::List(destinations) => encode_into(destinations, &mut buffer),
    }
    buffer.extend_from_slice(body);
    buffer.into()
}

pub(crate) fn encode_report(channel_tag: u8, report: &TraceReport, lag_ms: Option<u64>) -> Bytes {
    let mut buffer = vec![channel_tag, FORMAT_VERSION << FORMAT_SHIFT | KIND_REPORT];
    encode_into(report, &mut buffer);
    lag_ms.iter().for_each(|lag_ms| encode_into(lag_ms, &mut buffer));
    buffer.into()
}

/// Returns whether `frame` is only for its receiver, so that handling it causes no output and no timeout.
#[inline]
pub fn is_last_hop(frame: &[u8]) -> bool {
    frame.get(1).is_some_and(|flags| flags & (KIND_MASK | TRACED_FLAG | CLUSTER_WIDE_FLAG) == KIND_DIRECT)
}

/// Returns `None` if `frame` is malformed or has another tag or format version.
#[inline]
pub(crate) fn decode_frame(channel_tag: u8, frame: &[u8]) -> Option<Frame<'_>> {
    let mut remainder = frame;
    let (tag, flags): (u8, u8) = take_field(&mut remainder)?;
    if tag != channel_tag || flags >> FORMAT_SHIFT != FORMAT_VERSION {
        return None;
    }
    if flags & KIND_MASK == KIND_REPORT {
        return Some(Frame::Report(take_field(&mut remainder)?, take_field(&mut remainder)));
    }
    let counts: u8 = take_field(&mut remainder)?;
    let header = Header {
        lane: [Lane::Control, Lane::Data, Lane::Backlog, Lane::Unreliable][usize::from(flags >> LANE_SHIFT & 0b11)],
        hop_count: counts & MAX_HOP_COUNT,
        remaining_retries: counts >> RETRY_SHIFT,
        is_cluster_wide: flags & CLUSTER_WIDE_FLAG != 0,
        trace: if flags & TRACED_FLAG == 0 { None } else { Some(take_field(&mut remainder)?) },
    };
    let route = match flags & KIND_MASK {
        KIND_LIST => Route::List(take_field(&mut remainder)?),
        _ => Route::Direct,
    };
    Some(Frame::Data(DataFrame { header, route, body: remainder }))
}

fn take_field<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (field, remainder) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = remainder;
    Some(field)
}
