//! The most recent deltas, kept for neighbors that are behind.

use listcast_directory::{Delta, Directory};
use listcast_wire::{DirectoryVersion, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// About two minutes of the reference fleet's churn. The oldest deltas are dropped beyond it, unless they are recent.
const MAX_HISTORY_BYTES: usize = 384 * 1024;
/// In a burst, deltas are kept for this long. Otherwise a pause of seconds would cost a peer a whole snapshot.
const RECENT_DURATION: Duration = Duration::from_secs(30);
const MAX_RECENT_BYTES: usize = 4 << 20;
/// The memory that an entry needs besides its encoding.
const ENTRY_OVERHEAD_BYTES: usize = 40;
/// An answer ends after the delta that reaches this number of changes.
const MAX_CHANGES_PER_ANSWER: usize = 1024;

/// The encodings of the deltas that end at the directory's version. Peers that share a directory cache read its deltas
/// and keep none of their own.
#[derive(Default)]
pub(crate) struct History {
    entries: VecDeque<(Time, Box<[u8]>)>,
    byte_count: usize,
}

impl History {
    /// Records the `encoding` of the delta that the directory has just applied.
    pub fn record_delta(&mut self, now: Time, encoding: &[u8]) {
        self.byte_count += encoding.len() + ENTRY_OVERHEAD_BYTES;
        self.entries.push_back((now, encoding.into()));
        self.release_expired(now);
    }

    pub fn release_expired(&mut self, now: Time) {
        while self.byte_count > MAX_HISTORY_BYTES
            && let Some((_, entry)) = self
                .entries
                .pop_front_if(|(time, _)| now - *time > RECENT_DURATION || self.byte_count > MAX_RECENT_BYTES)
        {
            self.byte_count -= entry.len() + ENTRY_OVERHEAD_BYTES;
        }
    }

    /// Returns the first deltas after `version`, or `None` if the history does not reach back that far.
    pub fn get_deltas_after(&self, directory: &Directory, version: DirectoryVersion) -> Option<Vec<Delta>> {
        let (mut deltas, mut change_count) = (Vec::new(), 0);
        for previous_version in version..directory.version() {
            let delta = self.get_delta(directory, previous_version + 1)?;
            change_count += delta.changes.len().max(1);
            deltas.push(delta);
            if change_count >= MAX_CHANGES_PER_ANSWER {
                break;
            }
        }
        Some(deltas)
    }

    /// Returns whether a peer at `version` can catch up from this history.
    pub fn covers_version(&self, directory: &Directory, version: DirectoryVersion) -> bool {
        version >= directory.version() || self.get_delta(directory, version + 1).is_some()
    }

    fn get_delta(&self, directory: &Directory, version: DirectoryVersion) -> Option<Delta> {
        if let Some(cache) = directory.cache() {
            return cache.get_delta(version);
        }
        let age = usize::try_from(directory.version().checked_sub(version)?).ok()?;
        listcast_wire::decode(&self.entries.iter().nth_back(age)?.1).ok()
    }
}
