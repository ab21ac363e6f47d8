//! The receiver list of a multicast header.

use crate::rice_code::{Indexes, decode_indexes, encode_indexes};
use crate::{DirectoryVersion, Endpoint, PeerIndex};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Makes every forwarder choose the same relays for similar sets.
pub type RelaySeed = std::num::NonZeroU8;

/// An exact set of peer indexes, with the directory version that is needed to interpret them.
///
/// It serializes as Golomb-Rice codes: about `log2(index range / count) + 1.6` bits per destination.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DestinationSet {
    version: DirectoryVersion,
    relay_seed: Option<RelaySeed>,
    indexes: Indexes,
}

impl DestinationSet {
    /// Creates a set from `indexes` in any order.
    pub fn new(version: DirectoryVersion, indexes: Vec<PeerIndex>) -> Self {
        Self::from_unsorted(version, indexes.into())
    }

    fn from_unsorted(version: DirectoryVersion, mut indexes: Indexes) -> Self {
        indexes.sort_unstable();
        indexes.dedup();
        Self { version, relay_seed: None, indexes }
    }

    /// Returns the set with `relay_seed`.
    pub fn with_relay_seed(self, relay_seed: Option<RelaySeed>) -> Self {
        Self { relay_seed, ..self }
    }

    /// The seed with which relays are chosen. Without one, each forwarder uses its own, which spreads the load but
    /// makes most hops of a large set new links.
    pub fn relay_seed(&self) -> Option<RelaySeed> {
        self.relay_seed
    }

    /// The highest incarnation among the destinations. A relay needs at least this directory version, and skips an
    /// index whose incarnation is higher, because that process was not addressed.
    pub fn version(&self) -> DirectoryVersion {
        self.version
    }

    /// The destinations in ascending order.
    pub fn indexes(&self) -> &[PeerIndex] {
        &self.indexes
    }
}

impl FromIterator<Endpoint> for DestinationSet {
    fn from_iter<I: IntoIterator<Item = Endpoint>>(endpoints: I) -> Self {
        let mut version = 0;
        let indexes = endpoints.into_iter().inspect(|endpoint| version = version.max(endpoint.incarnation));
        let indexes = indexes.map(|endpoint| endpoint.index).collect();
        Self::from_unsorted(version, indexes)
    }
}

impl Serialize for DestinationSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let codes = encode_indexes(&self.indexes);
        (self.version, self.relay_seed.map_or(0, RelaySeed::get), serde_bytes::Bytes::new(&codes)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for DestinationSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (version, relay_seed, codes): (DirectoryVersion, u8, &[u8]) = Deserialize::deserialize(deserializer)?;
        let indexes = decode_indexes(codes).ok_or_else(|| de::Error::custom("invalid Golomb-Rice destination list"))?;
        Ok(Self { version, relay_seed: RelaySeed::new(relay_seed), indexes })
    }
}
