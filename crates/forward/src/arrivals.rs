//! Tells the processes that were admitted in the last few seconds from the established ones.
//!
//! A new process may still be downloading the directory, and its neighbors may not know it yet, so it is a slow relay.

use listcast_wire::{DirectoryVersion, Incarnation, Time};
use std::time::Duration;

/// A process is established between one and two times this long after its admission was seen.
const MIN_AGE: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Arrivals {
    /// `None` before the first directory, all of whose processes count as established.
    established_version: Option<DirectoryVersion>,
    /// An earlier and the latest version, each with the time at which it becomes the established one.
    pending_versions: [(Time, DirectoryVersion); 2],
}

impl Arrivals {
    pub(crate) fn record_version(&mut self, now: Time, version: DirectoryVersion) {
        self.established_version = self.get_established_version(now).or(Some(version));
        let [earlier, latest] = &mut self.pending_versions;
        *latest = (now + MIN_AGE, version);
        if earlier.0 <= now {
            *earlier = *latest;
        }
    }

    pub(crate) fn is_established(&self, now: Time, incarnation: Incarnation) -> bool {
        self.get_established_version(now).is_none_or(|version| incarnation <= version)
    }

    fn get_established_version(&self, now: Time) -> Option<DirectoryVersion> {
        let due_versions = self.pending_versions.iter().filter(|(time, _)| *time <= now);
        Some(due_versions.fold(self.established_version?, |highest, &(_, version)| highest.max(version)))
    }
}
