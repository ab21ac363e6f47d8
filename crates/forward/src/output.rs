//! What a forwarder asks of its driver, and its counters.

use crate::Trace;
use bytes::Bytes;
use documented::DocumentedFields;
use listcast_wire::{DirectoryVersion, Endpoint, Lane};
use serde::{Deserialize, Serialize};

/// An action for the driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ForwardOutput {
    /// Pass `frame` to the transport.
    Send {
        /// The next hop, never the local peer.
        to: Endpoint,
        /// The lane that the origin chose.
        lane: Lane,
        /// The frame, which starts with the channel tag.
        frame: Bytes,
    },
    /// Another peer called [`crate::Forwarder::send_to_all`].
    DeliverClusterWide {
        /// The previous hop.
        from: Endpoint,
        /// The origin's bytes.
        body: Bytes,
    },
    /// A frame is held until the directory reaches `version`.
    NeedDirectory {
        /// The neighbor that has that version, or `None` if the frame originated locally.
        from: Option<Endpoint>,
        /// The version needed.
        version: DirectoryVersion,
    },
    /// Every destination of a trace has reported, or the trace timed out.
    TraceCompleted(Box<Trace>),
}

/// Counters since the forwarder was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, DocumentedFields)]
pub struct ForwardStatistics {
    /// Multicasts that started here.
    pub originated_count: u64,
    /// Frames received from neighbors.
    pub received_frame_count: u64,
    /// Bodies delivered locally.
    pub delivered_count: u64,
    /// Delivered bodies that were sent to all peers.
    pub cluster_wide_count: u64,
    /// Frames passed to the transport.
    pub sent_frame_count: u64,
    /// Bytes passed to the transport.
    pub sent_bytes: u64,
    /// Frames that went to another site.
    pub cross_site_frame_count: u64,
    /// Listed destinations that were down, removed or restarted.
    pub skipped_destination_count: u64,
    /// Unacknowledged frames that were sent again on another path.
    pub rerouted_frame_count: u64,
    /// Unacknowledged frames that were not rerouted, because a retry limit was reached.
    pub abandoned_frame_count: u64,
    /// Frames that waited for a newer directory.
    pub held_frame_count: u64,
    /// Frames dropped because too many were waiting for a newer directory, or it did not arrive in time.
    pub stale_directory_drop_count: u64,
    /// Frames dropped at the hop limit.
    pub hop_limit_drop_count: u64,
    /// Frames that could not be decoded.
    pub malformed_frame_count: u64,
}
