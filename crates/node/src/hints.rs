//! Saves what the next run needs to find its cluster: the cluster ID and some peers' addresses.

use crate::NodeError;
use crate::data_directory::DataDirectory;
use listcast_peer::Peer;
use listcast_wire::{DirectoryVersion, Time};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinHandle;

/// The interval between saves doubles from the minimum to the maximum, because a cluster changes most when it is new.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct HintWriter {
    data_directory: Arc<DataDirectory>,
    saved_version: Option<DirectoryVersion>,
    earliest_save_time: Time,
    interval: Duration,
    write_task: Option<JoinHandle<()>>,
}

impl HintWriter {
    pub(crate) fn new(data_directory: Arc<DataDirectory>) -> Self {
        let earliest_save_time = Time::default();
        Self { data_directory, saved_version: None, earliest_save_time, interval: MIN_INTERVAL, write_task: None }
    }

    /// Starts a save if one is due, and returns the time of the next one.
    pub(crate) fn save_if_due(&mut self, peer: &Peer, now: Time) -> Option<Time> {
        let version = peer.get_directory()?.version();
        if self.saved_version == Some(version) {
            return None;
        }
        if now >= self.earliest_save_time {
            self.earliest_save_time = now + self.interval;
            self.interval = MAX_INTERVAL.min(self.interval * 2);
            if self.write_task.as_ref().is_none_or(JoinHandle::is_finished) {
                self.saved_version = Some(version);
                self.write_task = self.start_save(peer);
                return None;
            }
        }
        Some(self.earliest_save_time)
    }

    /// Saves once more, and returns when no write is running.
    pub(crate) async fn finish(&mut self, peer: &mut Peer) {
        if let Some(task) = self.write_task.take() {
            drop(task.await);
        }
        if let Some(task) = self.start_save(peer) {
            drop(task.await);
        }
    }

    fn start_save(&self, peer: &Peer) -> Option<JoinHandle<()>> {
        let cluster_id = peer.get_directory().and(peer.get_cluster_id())?;
        let (data_directory, addresses) = (self.data_directory.clone(), peer.get_remembered_addresses());
        Some(tokio::task::spawn_blocking(move || {
            if let Err(error) = write_changed_hints(&data_directory, cluster_id, addresses) {
                tracing::warn!(%error, "cannot save the cluster ID and peer addresses");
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
