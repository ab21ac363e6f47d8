//! Which release each peer runs, and which protocol version the cluster uses.
//!
//! A release supports a range of protocol versions, and sends and stores only what the *active* one allows. So adjacent
//! releases share a cluster until an operator activates the newer version. See `journal/rolling-upgrades.md`.
//!
//! Invariant: every live peer supports the active version.

use crate::{Directory, PeerRecord};
use listcast_wire::PeerIndex;
use serde::{Deserialize, Serialize};
use std::fmt;

/// Names the messages and the stored formats that peers use.
pub type ProtocolVersion = u8;

/// The version of a cluster that has never activated one. No earlier version shares a cluster with another.
pub(crate) const FIRST_ACTIVE_VERSION: ProtocolVersion = 4;

/// An inclusive range of protocol versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolRange {
    /// The oldest version.
    pub min: ProtocolVersion,
    /// The newest version.
    pub max: ProtocolVersion,
}

impl ProtocolRange {
    /// Returns whether `version` is in the range.
    pub fn contains(self, version: ProtocolVersion) -> bool {
        (self.min..=self.max).contains(&version)
    }

    /// Returns whether a version is in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        self.min.max(other.min) <= self.max.min(other.max)
    }
}

impl fmt::Display for ProtocolRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.min == self.max { self.min.fmt(formatter) } else { write!(formatter, "{}-{}", self.min, self.max) }
    }
}

/// What a process announces about its executable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// The major, minor and patch number, or zeros for a release before 0.4.0, which announced none.
    pub number: [u8; 3],
    /// The versions that it supports.
    pub protocols: ProtocolRange,
}

const fn parse_number(text: &str) -> u8 {
    match u8::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("each part of the package's version must be below 256"),
    }
}

impl Release {
    /// This executable. The `min` of a release must be at most the `max` of the previous one.
    pub const CURRENT: Self = Self {
        number: [
            parse_number(env!("CARGO_PKG_VERSION_MAJOR")),
            parse_number(env!("CARGO_PKG_VERSION_MINOR")),
            parse_number(env!("CARGO_PKG_VERSION_PATCH")),
        ],
        protocols: ProtocolRange { min: 4, max: 6 },
    };

    /// Returns what a process announces whose options need `version`. It is admitted only once that is active.
    #[must_use]
    pub fn require_version(self, version: ProtocolVersion) -> Self {
        Self { protocols: ProtocolRange { min: self.protocols.min.max(version), ..self.protocols }, ..self }
    }

    /// Returns the number as `--version` prints it, if it is known.
    pub fn format_number(self) -> Option<String> {
        let [major, minor, patch] = self.number;
        (self.number != [0; 3]).then(|| format!("{major}.{minor}.{patch}"))
    }
}

/// That of a record which an earlier release has written. Its process has ended.
impl Default for Release {
    fn default() -> Self {
        Self { number: [0; 3], protocols: ProtocolRange { min: FIRST_ACTIVE_VERSION, max: FIRST_ACTIVE_VERSION } }
    }
}

impl Directory {
    /// The protocol version that peers may use. Only a restore lowers it.
    pub fn active_version(&self) -> ProtocolVersion {
        self.contents.active_version
    }

    /// Makes a new directory that of a cluster which a release with `version` has created, for a test of upgrades.
    #[must_use]
    pub fn with_active_version(mut self, version: ProtocolVersion) -> Self {
        assert_eq!(self.version(), 0, "the active version of a used directory cannot be lowered");
        std::sync::Arc::make_mut(&mut self.contents).active_version = version;
        self
    }

    /// Returns whether this peer may send to others, and store, what release 0.4.0 does not know.
    ///
    /// Only the creator of a message or log entry asks. Its receiver accepts it in any case, because its directory may
    /// be older. Applying an entry must not depend on the answer, which differs between replicas and replays.
    pub fn is_version_5_active(&self) -> bool {
        self.active_version() >= 5
    }

    /// Like [`Self::is_version_5_active`], for what release 0.5.0 does not know.
    pub fn is_version_6_active(&self) -> bool {
        self.active_version() >= 6
    }

    /// Returns whether it has peers, and only releases before 0.4.0 have run them. Such a cluster cannot go back anyway.
    pub fn predates_rolling_upgrades(&self) -> bool {
        self.peer_count() > 0 && self.iter_peers().all(|(index, _)| self.get_release(index) == Release::default())
    }

    /// Returns the release of the current process of the peer at `index`, which must not be vacant.
    pub fn get_release(&self, index: PeerIndex) -> Release {
        self.contents.peers.get_release(index)
    }

    /// Returns the version that an upgrade would activate: the newest that any live peer supports.
    pub fn get_target_version(&self) -> ProtocolVersion {
        let live_peers = self.iter_peers().filter(|(_, record)| record.is_live());
        live_peers.map(|(index, _)| self.get_release(index).protocols.max).fold(self.active_version(), u8::max)
    }

    /// Iterates over the live peers that do not support `version`.
    pub fn iter_outdated_peers(&self, version: ProtocolVersion) -> impl Iterator<Item = (PeerIndex, PeerRecord)> {
        self.iter_peers()
            .filter(move |(index, record)| record.is_live() && !self.get_release(*index).protocols.contains(version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::create_admission;
    use crate::{Change, ClusterSettings};
    use listcast_wire::{decode, encode};

    const NEXT_RELEASE: Release = Release { number: [0, 7, 1], protocols: ProtocolRange { min: 6, max: 7 } };

    #[test]
    fn snapshot_keeps_the_releases_and_a_new_occupant_inherits_none() {
        let mut directory = Directory::new([0; 16], ClusterSettings::default());
        let mut changes = Vec::from_iter((0..5).map(|number| create_admission(number, "site", number)));
        changes.extend([0, 1, 3, 4].map(|index| Change::SetRelease { index: PeerIndex(index), release: NEXT_RELEASE }));
        changes.extend([1, 4].map(|index| Change::Remove { index: PeerIndex(index) }));
        changes.push(create_admission(4, "site", 4));
        changes.extend([7, 6].map(|version| Change::ActivateVersion { version }));
        directory.apply_changes(changes).unwrap();
        let directory: Directory = decode(&encode(&directory)).unwrap();
        assert_eq!((directory.active_version(), directory.get_release(PeerIndex(3))), (7, NEXT_RELEASE));
        assert!(directory.iter_outdated_peers(7).map(|(index, _)| index.0).eq([2, 4]));
    }
}
