//! Saves what the next run needs to find and recognize its cluster: the cluster ID, some peers' addresses, and the
//! directory.

use crate::NodeError;
use crate::blocking::BlockingTask;
use crate::data_directory::DataDirectory;
use crate::directory_file::DirectoryFile;
use crate::rotation::Secrets;
use listcast_peer::PeerCore;
use listcast_wire::{Backoff, DirectoryVersion, Time};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

/// The interval between saves doubles from the minimum to the maximum, because a cluster changes most when it is new.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(60);
/// A directory of up to this many peers is saved at every version.
pub(crate) const MAX_EAGER_PEER_COUNT: usize = 64;
/// A save is also due at this size of unsaved deltas. The peer retains twice as much, and without them the file is rewritten.
const MAX_UNSAVED_BYTES: u64 = 384 << 10;

pub(crate) struct HintWriter {
    data_directory: Arc<DataDirectory>,
    /// Locked by the event loop only while no write is running.
    directory_file: Arc<Mutex<DirectoryFile>>,
    seen_version: Option<DirectoryVersion>,
    saved_version: Option<DirectoryVersion>,
    saved_delta_bytes: u64,
    generation_id: Option<u64>,
    earliest_save_time: Time,
    backoff: Backoff,
    write_task: Option<BlockingTask<()>>,
}

impl HintWriter {
    pub(crate) fn new(data_directory: Arc<DataDirectory>, directory_file: Arc<Mutex<DirectoryFile>>) -> Self {
        let (seen_version, saved_version, generation_id, earliest_save_time, backoff, write_task) = Default::default();
        Self {
            data_directory,
            directory_file,
            seen_version,
            saved_version,
            saved_delta_bytes: 0,
            generation_id,
            earliest_save_time,
            backoff,
            write_task,
        }
    }

    /// Starts a save if one is due, and returns the time of the next one.
    pub(crate) fn save_if_due(&mut self, peer: &PeerCore, secrets: &Secrets, now: Time) -> Option<Time> {
        let directory = peer.get_directory()?;
        if self.seen_version.replace(directory.version()) != self.seen_version {
            // A stopped cluster's backup forks where a generation starts, so a new one is saved at once. Images of running
            // nodes fork at any version. In a large cluster, many other peers have saved one of the lost versions.
            let generation_id = directory.get_position().map(|position| position.generation_id);
            if std::mem::replace(&mut self.generation_id, generation_id) != generation_id
                || directory.peer_count() <= MAX_EAGER_PEER_COUNT
            {
                (self.earliest_save_time, self.backoff) = (now, Backoff::default());
            }
        }
        if self.saved_version == self.seen_version {
            return None;
        }
        let delta_bytes = peer.count_applied_delta_bytes();
        if now >= self.earliest_save_time || delta_bytes >= self.saved_delta_bytes + MAX_UNSAVED_BYTES {
            if self.write_task.as_ref().is_none_or(BlockingTask::is_finished) {
                // The clock's low bits differ between the nodes of a machine, which then save at different times.
                self.earliest_save_time =
                    now + Backoff::add_jitter(self.backoff.next_delay(MIN_INTERVAL, MAX_INTERVAL), now.0);
                (self.saved_version, self.saved_delta_bytes) = (self.seen_version, delta_bytes);
                self.write_task = self.start_save(peer, secrets);
                return None;
            }
            self.earliest_save_time = now + MIN_INTERVAL / 50;
        }
        Some(self.earliest_save_time)
    }

    /// Saves once more, and returns when no write is running.
    pub(crate) async fn finish(&mut self, peer: &mut PeerCore, secrets: &Secrets) {
        if let Some(task) = self.write_task.take() {
            task.join().await;
        }
        if let Some(task) = self.start_save(peer, secrets) {
            task.join().await;
        }
    }

    fn start_save(&self, peer: &PeerCore, secrets: &Secrets) -> Option<BlockingTask<()>> {
        let (directory, addresses) = (peer.get_directory()?.clone(), peer.get_remembered_addresses());
        let (data_directory, directory_file) = (self.data_directory.clone(), self.directory_file.clone());
        let stored_version = directory_file.lock().unwrap_or_else(PoisonError::into_inner).version();
        let deltas = stored_version.and_then(|version| peer.encode_deltas_after(version));
        // Until then, the node can go back to release 0.5.0, which rotates secrets without their prefix.
        let successor_id = secrets.get_common_successor_id().filter(|_| directory.is_version_6_active());
        let is_in_successor = successor_id.is_some_and(|id| directory.final_id() == Some(id));
        Some(BlockingTask::start(move || {
            if is_in_successor && let Err(error) = data_directory.record_succession() {
                tracing::warn!(%error, "cannot record that this node has joined a successor cluster");
            }
            if let Err(error) = write_changed_hints(&data_directory, directory.cluster_id(), addresses) {
                tracing::warn!(%error, "cannot save the cluster ID and peer addresses");
            }
            // Without a position, the next run could not tell whether the controllers' directory descends from it.
            let mut directory_file = directory_file.lock().unwrap_or_else(PoisonError::into_inner);
            if directory.get_position().is_some()
                && let Err(error) = directory_file.write_directory(&directory, deltas)
            {
                tracing::warn!(%error, "cannot save the directory");
            }
        }))
    }
}

fn write_changed_hints(
    data_directory: &DataDirectory,
    cluster_id: [u8; 16],
    mut addresses: Vec<SocketAddr>,
) -> Result<(), NodeError> {
    if data_directory.read_cluster_id() != Some(cluster_id) {
        data_directory.write_cluster_id(cluster_id)?;
    }
    addresses.sort_unstable();
    if !addresses.is_empty() && data_directory.read_peer_addresses() != addresses {
        data_directory.write_peer_addresses(&addresses)?;
    }
    Ok(())
}
