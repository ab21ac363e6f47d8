//! Answering peers whose directory is behind, with deltas if possible and with a snapshot otherwise.

use crate::ClusterMessage;
use crate::follower::Follower;
use listcast_directory::Directory;
use listcast_wire::{DirectoryVersion, Time};
use std::time::Duration;

/// A pinned version keeps alive the chunks that later deltas replace. Beyond this count the oldest is released.
const MAX_PINNED_COUNT: usize = 2;
const PIN_LIFETIME: Duration = Duration::from_secs(5);

/// The directory versions that other peers are downloading. All downloads share them, so there is no state per client.
#[derive(Default)]
pub(crate) struct SnapshotServer {
    pinned: Vec<(Directory, Time)>,
}

impl SnapshotServer {
    /// Returns the answer to a peer whose directory is at `version`.
    pub fn answer_request(
        &mut self,
        now: Time,
        follower: &Follower,
        version: Option<DirectoryVersion>,
    ) -> Option<ClusterMessage> {
        let Some(directory) = follower.directory() else {
            return Some(ClusterMessage::Deltas { deltas: Vec::new(), latest_version: 0 });
        };
        let history = follower.history();
        if let Some(deltas) = version.and_then(|version| history.get_deltas_after(directory, version)) {
            return Some(ClusterMessage::Deltas { deltas, latest_version: directory.version() });
        }
        if directory.get_snapshot_chunk_count() == 1 {
            return create_chunk(directory, 0);
        }
        let newest_pinned_version = self.pinned.last().map(|(pinned, _)| pinned.version());
        let usable_version = newest_pinned_version.filter(|&pinned| history.covers_version(directory, pinned));
        if usable_version.is_none() {
            if self.pinned.len() == MAX_PINNED_COUNT {
                self.pinned.remove(0);
            }
            self.pinned.push((directory.clone(), now));
        }
        self.get_chunk(now, usable_version.unwrap_or(directory.version()), 0)
    }

    /// Returns a chunk of the snapshot at `version`, if that is pinned.
    pub fn get_chunk(&mut self, now: Time, version: DirectoryVersion, chunk_index: u32) -> Option<ClusterMessage> {
        let (directory, expiry) = self.pinned.iter_mut().find(|(directory, _)| directory.version() == version)?;
        *expiry = now + PIN_LIFETIME;
        create_chunk(directory, chunk_index)
    }

    pub fn release_expired(&mut self, now: Time) {
        self.pinned.retain(|&(_, expiry)| now < expiry);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.pinned.iter().map(|&(_, expiry)| expiry).min()
    }
}

fn create_chunk(directory: &Directory, chunk_index: u32) -> Option<ClusterMessage> {
    let bytes = directory.encode_snapshot_chunk(chunk_index)?;
    Some(ClusterMessage::Chunk { version: directory.version(), chunk_index, bytes })
}
