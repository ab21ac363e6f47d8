//! Names of peers, of their processes and of directory versions.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::{fmt, str::FromStr};

/// The permanent name of a peer, derived from its identity key. Written as 32 hex digits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct PeerId(#[cbor(with = "minicbor::bytes")] pub [u8; 16]);

/// The first bytes of every device's ID. The ID of a peer has them with a probability of 2^-40.
const DEVICE_PREFIX: [u8; 5] = [0xde, 0x71, 0xce, 0, 0];

impl PeerId {
    /// Returns the ID of a device, which is a member and a sender but not in the directory.
    pub const fn from_device_hash(hash: [u8; 11]) -> Self {
        let mut bytes = [0; 16];
        let (prefix, rest) = bytes.split_at_mut(DEVICE_PREFIX.len());
        prefix.copy_from_slice(&DEVICE_PREFIX);
        rest.copy_from_slice(&hash);
        Self(bytes)
    }

    /// Returns whether this is the ID of a device.
    #[inline]
    pub fn is_device(self) -> bool {
        self.0.starts_with(&DEVICE_PREFIX)
    }
}

/// The text is not a peer ID.
#[derive(Debug, thiserror::Error)]
#[error("a peer ID must be 32 hex digits, got {0:?}")]
pub struct ParsePeerIdError(String);

impl FromStr for PeerId {
    type Err = ParsePeerIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text.trim()).map(Self).map_err(|_| ParsePeerIdError(text.chars().take(64).collect()))
    }
}

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for PeerId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
    }
}

impl<'de> Deserialize<'de> for PeerId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(Self)
        }
    }
}

/// A dense number that the directory assigns to a peer. It is reused after the peer is removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct PeerIndex(pub u32);

/// The position of a change in the directory log.
pub type DirectoryVersion = u64;

/// The directory version that admitted one run of a peer's process. A restart gives a higher one.
pub type Incarnation = DirectoryVersion;

/// One run of one peer's process. No two processes ever have the same endpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Endpoint {
    /// The peer's index.
    #[n(0)]
    pub index: PeerIndex,
    /// The run of its process.
    #[n(1)]
    pub incarnation: Incarnation,
}

/// How the transport carries a frame. A reliable lane delivers at most once and in order per neighbor, and gives up
/// on a neighbor that does not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Reliable, with the highest priority: consensus, failure detection and shard recovery.
    Control,
    /// Reliable: requests, replication and fan-out.
    Data,
    /// Reliable, after the two above: snapshots and pages.
    Bulk,
    /// Reliable, for what members have missed. It takes only the bandwidth that all other traffic leaves on its path.
    Backlog,
    /// Sent once and not acknowledged, for frames that their protocol supersedes, such as heartbeats.
    Unreliable,
    /// For frames whose loss their protocol repairs within a few round trips. They are not acknowledged, and are sent
    /// twice under heavy random loss.
    Recoverable,
    /// Like [`Lane::Recoverable`], for the last hop of a multicast. Its repair is slow, so less loss justifies a copy.
    LastHop,
}

impl Lane {
    /// Returns whether the transport always acknowledges and retransmits the frames of this lane.
    pub fn is_reliable(self) -> bool {
        !matches!(self, Self::Unreliable | Self::Recoverable | Self::LastHop)
    }

    /// Returns whether the transport acknowledges the frames of this lane only on a detour or at a high rate.
    pub fn is_recoverable(self) -> bool {
        matches!(self, Self::Recoverable | Self::LastHop)
    }

    /// Returns the lane of a request that has been sent `attempt_count` times before. A repeat is acknowledged, so that
    /// the transport reports a dead neighbor or finds a detour to a live one.
    pub fn select_for_attempt(attempt_count: u32) -> Self {
        if attempt_count == 0 { Self::Recoverable } else { Self::Data }
    }
}

/// Authenticates bytes from one process to another, whichever peers relay them.
pub type PairMac = [u8; 8];
