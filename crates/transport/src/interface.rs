//! The values that the transport exchanges with its caller.

use bytes::Bytes;
use documented::DocumentedFields;
use listcast_wire::{DirectoryVersion, Endpoint, PeerId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::borrow::Cow;
use std::net::SocketAddr;

/// Where a frame goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Destination {
    /// A process in the directory.
    Admitted(Endpoint),
    /// Whichever holder of the cluster secret listens at the address. Needs no directory, but a handshake.
    Address(SocketAddr),
}

/// The authenticated origin of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The current process of a peer in the directory, which may be marked down.
    Admitted {
        /// The sending process.
        endpoint: Endpoint,
    },
    /// A process that proved the cluster secret and its identity in a handshake.
    Introduced {
        /// The peer whose identity key signed `exchange_key`.
        peer_id: PeerId,
        /// The X25519 public key of the sending process.
        exchange_key: [u8; 32],
        /// An address at which the process answered a challenge.
        address: SocketAddr,
    },
}

/// Frames in the order of their delivery. Each is a part of a datagram, unless it was reassembled or reordered.
pub type FrameList<'a> = SmallVec<[Cow<'a, [u8]>; 2]>;

/// The frames that one datagram has completed.
#[derive(Debug)]
pub struct ReceivedFrames<'a> {
    /// Who sent them.
    pub source: Source,
    /// At least one frame.
    pub frames: FrameList<'a>,
    /// False if the datagram has caused no event, no transmission and no earlier timeout.
    pub needs_poll: bool,
}

/// What the transport reports to its caller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransportEvent {
    /// A frame has waited for the directory, or comes from this process itself.
    Frame {
        /// Who sent it.
        source: Source,
        /// Its bytes.
        frame: Bytes,
    },
    /// A live neighbor acknowledged nothing, directly or over a detour, for 150 ms plus a retransmission timeout
    /// during which this process was running. Repeated with backoff.
    Unresponsive {
        /// The neighbor.
        endpoint: Endpoint,
    },
    /// The transport gave up on reliable frames, because the neighbor did not answer for seconds or is not live in the
    /// directory. Frames whose acknowledgment was lost are among them.
    Undelivered {
        /// The neighbor.
        endpoint: Endpoint,
        /// The frames, in send order within each lane.
        frames: Vec<Bytes>,
    },
    /// A datagram came from a process that the local directory does not contain yet. It is held for a short time.
    DirectoryBehind {
        /// The source address of the datagram.
        address: SocketAddr,
        /// The directory version that admitted its sender.
        version: DirectoryVersion,
    },
    /// A holder of the cluster secret has no protocol version in common with this process, so no frame passes between the two.
    IncompatibleVersion {
        /// The source address of its hello.
        address: SocketAddr,
        /// Its versions.
        protocols: listcast_directory::ProtocolRange,
    },
    /// A holder of the cluster secret has another cluster ID, so no frame passes between the two.
    OtherCluster {
        /// The source address of its hello.
        address: SocketAddr,
    },
}

/// Describes the datagrams that `poll_transmit` appended to its buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// Where to send them.
    pub destination: SocketAddr,
    /// If there are several, the size of each one except the last, which may be shorter.
    pub segment_size: Option<usize>,
}

/// The frame was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the frame exceeds 8 MiB or the space left in the send queue")]
pub struct QueueFull;

/// Counters since the start of the process, and current sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, DocumentedFields)]
pub struct TransportStatistics {
    /// Datagrams of every kind that were transmitted.
    pub datagrams_sent: u64,
    /// UDP payload bytes transmitted.
    pub bytes_sent: u64,
    /// Datagrams that arrived, valid or not.
    pub datagrams_received: u64,
    /// UDP payload bytes that arrived.
    pub bytes_received: u64,
    /// Frames accepted for sending.
    pub frames_sent: u64,
    /// Frames delivered to the caller.
    pub frames_received: u64,
    /// Frames refused because a send queue was full.
    pub frames_refused: u64,
    /// Reliable frames that the transport gave up on.
    pub frames_undelivered: u64,
    /// Incoming frames dropped at the reassembly limit.
    pub frames_dropped: u64,
    /// Datagrams that repeated a segment.
    pub retransmissions: u64,
    /// Acknowledgments that showed a retransmission to have been needed.
    pub repaired_losses: u64,
    /// Incoming datagrams that short gaps in packet numbers show to be lost, without queueing.
    pub datagrams_lost: u64,
    /// Incoming datagrams of recently heard neighbors that have waited in queues for 15 ms or more.
    pub datagrams_delayed: u64,
    /// Recoverable frames that were sent with an acknowledgment, because of a detour or their rate.
    pub recoverable_frames_acknowledged: u64,
    /// Second copies of datagrams, sent because of random loss.
    pub redundant_datagrams_sent: u64,
    /// Datagrams that carried only an acknowledgment.
    pub bare_acks_sent: u64,
    /// Probes sent through third peers in search of a detour.
    pub detour_probes_sent: u64,
    /// Datagrams forwarded for other peers' detours.
    pub datagrams_relayed: u64,
    /// Datagrams that were malformed, forged, or from or for a process that has been replaced.
    pub datagrams_rejected: u64,
    /// Datagrams dropped as duplicates.
    pub datagrams_replayed: u64,
    /// Well-formed datagrams that failed the cluster secret check. Usually one side has the wrong secret.
    pub wrong_secret_datagrams: u64,
    /// Addresses that answered no handshake for seconds: nothing listens there, or it has another secret.
    pub handshake_timeouts: u64,
    /// Hellos that were queued or dropped, because too many new processes began a handshake at once.
    pub handshakes_shed: u64,
    /// X25519 agreements.
    pub key_agreements: u64,
    /// Processes with which this one currently shares a key.
    pub neighbor_count: u64,
    /// Neighbors that currently have state for reliable frames.
    pub link_count: u64,
    /// Bytes currently queued or unacknowledged.
    pub queued_bytes: u64,
    /// Bytes currently held for reordering and reassembly.
    pub reassembly_bytes: u64,
}
