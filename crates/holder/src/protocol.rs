//! The messages among holders and primaries. Each may be lost, delayed or repeated.

use crate::{CopyId, SegmentId};
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_wire::{Endpoint, Lane, Threshold, ThresholdKind};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// A holder gives up an [`Order`] that has not been repeated for this long.
pub const ORDER_LIFETIME: Duration = Duration::from_secs(8);
/// A [`Body::Segments`] of this length may be followed by another.
pub const MAX_LISTED_SEGMENT_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Segment, 1024, 2);

/// A part of a process that sends and receives a [`SegmentMessage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Its [`crate::Holder`].
    Holder,
    /// Its service as the primary of this shard.
    Primary(ShardId),
    /// Its reads for a backup. It needs protocol version 5.
    Exporter,
}

/// A role of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    /// The process, which may be the local one.
    pub endpoint: Endpoint,
    /// The role.
    pub role: Role,
}

impl Address {
    /// Returns the address of the holder in the process `endpoint`.
    pub fn for_holder(endpoint: Endpoint) -> Self {
        Self { endpoint, role: Role::Holder }
    }
}

/// A message between two roles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentMessage {
    /// The role in the sending process.
    pub sender: Role,
    /// The role in the receiving process.
    pub receiver: Role,
    /// The contents.
    pub body: Body,
}

/// The contents of a [`SegmentMessage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Asks for blocks. The answer is [`Self::Blocks`].
    Read {
        /// The segment.
        segment: SegmentId,
        /// The numbers of the blocks.
        blocks: Range<u32>,
    },
    /// The first requested blocks, as far as the sender has them intact.
    Blocks {
        /// The segment.
        segment: SegmentId,
        /// The number of the first requested block.
        first_block: u32,
        /// The blocks as they are stored. It is empty if the sender declines.
        sealed: Bytes,
    },
    /// Asks a holder to keep a copy. The answer is a [`Self::Report`], now and when the pull has ended.
    Place(Box<Order>),
    /// Asks a holder for a [`Self::Report`] of copies that the sender's shard lists.
    Query(Vec<CopyId>),
    /// Tells a holder that the sender's shard has committed never to list these copies. Without a quarantine, the answer is
    /// a [`Self::Report`] of them as absent, except from release 0.5.0.
    Release {
        /// The copies.
        copies: Vec<CopyId>,
        /// The time from the first such message until one takes effect. Another history may list the copies.
        quarantine: Duration,
    },
    /// The states of copies at the sending holder.
    Report(Vec<(CopyId, CopyState)>),
    /// Like [`Self::Place`], which may fill three quarters of the disk. It needs protocol version 5.
    PlaceWithin {
        /// The request.
        order: Box<Order>,
        /// How full the disk may be with the copy. Above 100, the holder uses a part of its reserve.
        max_percent: u8,
        /// Whether the blocks take only the bandwidth that other traffic leaves. A repeated order may change it.
        is_background: bool,
    },
    /// Asks a primary to release those of the sender's copies that their segments can do without, because its disk is
    /// crowded or drained. It needs protocol version 5.
    Shed(Vec<CopyId>),
    /// Asks a holder for data that has a checksum of its own. The answer is [`Self::Data`]. It needs version 5.
    ReadData {
        /// The segment.
        segment: SegmentId,
        /// The part of its data.
        range: Range<u32>,
    },
    /// Data that the sender has not verified.
    Data {
        /// The segment.
        segment: SegmentId,
        /// The requested part of its data.
        range: Range<u32>,
        /// It is empty if the sender declines.
        unverified: Bytes,
    },
    /// Like [`Self::Read`], with an answer on [`Lane::Backlog`]. It needs protocol version 5.
    ReadInBackground {
        /// The segment.
        segment: SegmentId,
        /// The numbers of the blocks.
        blocks: Range<u32>,
    },
    /// Asks a holder for its segments that may have keys of the sender's shard. The answer is [`Self::Segments`]. It needs
    /// protocol version 5.
    ListSegments {
        /// The last ID of the previous page.
        after: Option<SegmentId>,
    },
    /// One page of the sender's segments.
    Segments {
        /// That of the request.
        after: Option<SegmentId>,
        /// In ascending order.
        ids: Vec<SegmentId>,
    },
}

/// A primary's request for a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    /// The new copy.
    pub copy: CopyId,
    /// Where its blocks are, in the order of preference.
    pub sources: Vec<Address>,
    /// The rate of the pull. Faster orders also start first.
    pub bytes_per_second: u64,
}

/// What a holder knows of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// It is durable, and no damage has been found.
    Intact,
    /// Some of its blocks may be unreadable, or the reads of the disk hang or fail. What is readable is still served.
    Damaged,
    /// Its order is waiting or running.
    Pending,
    /// The holder does not have it. An order for it was refused or has failed.
    Absent,
}

/// A message that the driver must send.
#[derive(Debug)]
pub struct Output {
    /// The receiving process.
    pub to: Endpoint,
    /// The transport lane.
    pub lane: Lane,
    /// The message.
    pub message: SegmentMessage,
}

impl Output {
    /// Addresses `body` from the local role `sender`.
    pub fn new(sender: Role, to: Address, body: Body) -> Self {
        let has_data = matches!(&body, Body::Blocks { sealed: bytes, .. } | Body::Data { unverified: bytes, .. } if !bytes.is_empty());
        let lane = if has_data { Lane::Bulk } else { Lane::Data };
        Self { to: to.endpoint, lane, message: SegmentMessage { sender, receiver: to.role, body } }
    }
}
