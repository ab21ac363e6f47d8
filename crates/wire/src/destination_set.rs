//! The receiver list of a multicast header.

use crate::{DirectoryVersion, Endpoint, PeerIndex};
use serde::{Deserialize, Serialize};

/// An exact set of peer indexes, with the directory version that is needed to interpret them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DestinationSet {
    version: DirectoryVersion,
    indexes: Vec<PeerIndex>,
}

impl DestinationSet {
    /// Creates a set from `indexes` in any order.
    pub fn new(version: DirectoryVersion, mut indexes: Vec<PeerIndex>) -> Self {
        indexes.sort_unstable();
        indexes.dedup();
        Self { version, indexes }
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
        Self::new(version, indexes)
    }
}
