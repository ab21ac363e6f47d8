//! The numbers from which a cluster continues after an accepted loss, and a shard after a start that may be a restore.
//!
//! The lost history has given out directory versions, log indexes and sequences of which no disk may know. Only the wall
//! clock outlasts a restore, so the cluster continues from numbers that grow with it, faster than any history uses them.

use crate::{Assignment, Directory};
use listcast_wire::DirectoryVersion;
use std::ops::Range;
use std::time::Duration;

/// The start of 2020, as a Unix time.
const CLOCK_ORIGIN: Duration = Duration::from_secs(1_577_836_800);
const VERSIONS_PER_MILLISECOND: u128 = 2;
/// A million per second. Versions are below 2^44, so indexes and sequences stay exact in JavaScript.
const INDEXES_PER_VERSION: u64 = 1 << 9;
/// The years 2021 to 2159. A lower restored version was stored before restores had an index floor.
const CLOCK_VERSIONS: Range<DirectoryVersion> = 1 << 36..1 << 43;
/// What is skipped, at least, without a usable clock. It exceeds three days of the reference fleet's changes.
const FALLBACK_VERSION_COUNT: u64 = 1 << 24;

/// An operator's acceptance of a loss.
#[derive(Clone, Copy, Debug)]
pub struct AcceptedLoss {
    /// The Unix time of the command.
    pub wall_time: Duration,
    /// Separates two restores of one backup if the clock is wrong.
    pub random_value: u64,
}

impl AcceptedLoss {
    /// Returns a version above those of a lost history that has reached at least `known_version`.
    pub fn choose_version(&self, known_version: DirectoryVersion) -> DirectoryVersion {
        let elapsed_time = self.wall_time.saturating_sub(CLOCK_ORIGIN);
        let clock_version = u64::try_from(elapsed_time.as_millis() * VERSIONS_PER_MILLISECOND).ok();
        clock_version.filter(|version| CLOCK_VERSIONS.contains(version) && *version > known_version + 1).unwrap_or_else(
            || {
                let skipped_count = FALLBACK_VERSION_COUNT + self.random_value % FALLBACK_VERSION_COUNT;
                known_version.max(CLOCK_VERSIONS.start).saturating_add(skipped_count)
            },
        )
    }

    /// Returns the index floor for a forced recovery of the shard of `assignment`.
    pub fn choose_index_floor(&self, directory: &Directory, assignment: &Assignment) -> u64 {
        self.choose_version(assignment.get_floor_version().max(directory.version())) * INDEXES_PER_VERSION
    }
}

impl Directory {
    /// Returns the index floor that the last restore has given to every shard, or 0.
    pub fn get_index_floor(&self) -> u64 {
        if self.restored_version() < CLOCK_VERSIONS.start { 0 } else { self.restored_version() * INDEXES_PER_VERSION }
    }
}

impl Assignment {
    /// Returns an index above those of any lost history of a log that ends at `last_index`. If `wall_time` is wrong, the
    /// random part of the epoch separates two starts from one image.
    pub fn choose_skip_index(&self, wall_time: Duration, last_index: u64) -> u64 {
        let version =
            AcceptedLoss { wall_time, random_value: self.epoch }.choose_version(last_index / INDEXES_PER_VERSION);
        version.saturating_mul(INDEXES_PER_VERSION)
    }

    /// Returns the index to which a primary must skip before it serves. No lost history has reached it, and so none has
    /// given out a higher sequence or event ID.
    pub fn get_index_floor(&self, directory: &Directory) -> u64 {
        self.active.as_ref().map_or(0, |active| active.index_floor).max(directory.get_index_floor())
    }

    /// Returns the version that a restore must exceed to make the log of this shard skip.
    pub fn get_floor_version(&self) -> DirectoryVersion {
        self.active.as_ref().map_or(0, |active| active.index_floor.max(active.start.index) / INDEXES_PER_VERSION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_OF_2027: Duration = Duration::from_secs(1_798_761_600);

    #[test]
    fn later_restore_of_one_backup_continues_above_the_earlier_one() {
        let choose_version = |elapsed_seconds, known_version| {
            let wall_time = START_OF_2027 + Duration::from_secs(elapsed_seconds);
            AcceptedLoss { wall_time, random_value: 0 }.choose_version(known_version)
        };
        let repeated_version = choose_version(2, choose_version(0, 100) + 50);
        assert!(choose_version(3, 100) > repeated_version + 1000);
    }

    #[test]
    fn wrong_clock_still_skips_and_keeps_indexes_exact_in_javascript() {
        let known_version = AcceptedLoss { wall_time: START_OF_2027, random_value: 0 }.choose_version(0);
        for wall_time in [Duration::ZERO, START_OF_2027 - Duration::from_secs(1), 10 * START_OF_2027, Duration::MAX] {
            let versions =
                [1, 2].map(|random_value| AcceptedLoss { wall_time, random_value }.choose_version(known_version));
            assert!(versions[0] != versions[1] && versions[0] >= known_version + FALLBACK_VERSION_COUNT);
            assert!(versions[1] * INDEXES_PER_VERSION < 1 << 53);
        }
    }
}
