//! The local copy of the directory.

use crate::ClusterStatistics;
use crate::early_deltas::EarlyDeltas;
use crate::history::History;
use listcast_directory::{Delta, Directory, DirectoryCache, DirectoryUpdate, RecentDeltas};
use listcast_wire::{DirectoryVersion, Time, encode};

/// Applies deltas in order, and records what the other roles must be told.
#[derive(Default)]
pub(crate) struct Follower {
    cluster_id: Option<[u8; 16]>,
    directory: Option<Directory>,
    cache: Option<DirectoryCache>,
    history: History,
    early_deltas: EarlyDeltas,
    update: Option<DirectoryUpdate>,
}

impl Follower {
    pub fn new(cluster_id: Option<[u8; 16]>) -> Self {
        Self { cluster_id, ..Self::default() }
    }

    pub fn cluster_id(&self) -> Option<[u8; 16]> {
        self.cluster_id
    }

    /// Fixes the cluster, and drops a directory of another one.
    pub fn set_cluster_id(&mut self, cluster_id: [u8; 16]) {
        self.cluster_id = Some(cluster_id);
        self.directory.take_if(|directory| directory.cluster_id() != cluster_id);
    }

    pub fn set_cache(&mut self, cache: DirectoryCache) {
        if let Some(directory) = &mut self.directory {
            directory.attach_cache(&cache);
        }
        (self.cache, self.history) = (Some(cache), History::default());
    }

    pub fn directory(&self) -> Option<&Directory> {
        self.directory.as_ref()
    }

    pub fn release_expired(&mut self, now: Time) {
        self.history.release_expired(now, self.directory.as_ref().map_or(0, Directory::peer_count));
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// The directory's version, or 0 without a directory.
    pub fn version(&self) -> DirectoryVersion {
        self.directory.as_ref().map_or(0, Directory::version)
    }

    /// Applies `delta` if it is the next one, keeps it if it is a later one, and ignores it otherwise.
    pub fn handle_delta(&mut self, now: Time, delta: Delta, statistics: &mut ClusterStatistics) {
        if self.directory.is_none() || delta.version <= self.version() {
            return;
        }
        if delta.version == self.version() + 1 {
            self.apply_delta(now, &delta, statistics);
        } else {
            self.early_deltas.insert_delta(delta);
        }
        self.apply_early_deltas(now, statistics);
    }

    /// Returns whether `snapshot` belongs to this cluster and descends from the directory.
    pub fn is_newer_snapshot(&self, snapshot: &Directory) -> bool {
        let position = self.directory.as_ref().and_then(Directory::get_position);
        snapshot.version() > self.version()
            && position.is_none_or(|position| snapshot.contains_position(&position))
            && self.cluster_id.is_none_or(|expected| expected == snapshot.cluster_id())
    }

    /// Replaces the directory if `snapshot` is newer. Its `recent_deltas` become the history.
    pub fn install_snapshot(
        &mut self,
        now: Time,
        mut snapshot: Directory,
        recent_deltas: &RecentDeltas,
        statistics: &mut ClusterStatistics,
    ) {
        if !self.is_newer_snapshot(&snapshot) {
            return;
        }
        if let Some(cache) = &self.cache {
            snapshot.attach_cache(cache);
        }
        statistics.snapshots_installed += 1;
        (self.directory, self.update) = (Some(snapshot), Some(DirectoryUpdate::new_reset()));
        self.replace_history(now, recent_deltas);
        self.apply_early_deltas(now, statistics);
    }

    /// Replaces the history by the `recent_deltas` of the directory.
    pub fn replace_history(&mut self, now: Time, recent_deltas: &RecentDeltas) {
        self.history = History::default();
        let directory = self.directory.as_ref().filter(|_| self.cache.is_none());
        for delta in directory.into_iter().flat_map(|directory| recent_deltas.iter_deltas(directory)) {
            self.history.record_delta(now, delta.version - 1, &encode(delta));
        }
    }

    /// Releases the local copy if `other` is equal to it, so that a controller holds one directory instead of two.
    pub fn share_directory(&mut self, other: &Directory) {
        let is_duplicate = |own: &&mut Directory| *own == other && !own.shares_contents(other) && own.cache().is_none();
        if let Some(own) = self.directory.as_mut().filter(is_duplicate) {
            own.clone_from(other);
        }
    }

    /// Returns what has changed since the last call.
    pub fn take_update(&mut self) -> Option<DirectoryUpdate> {
        self.update.take()
    }

    fn apply_delta(&mut self, now: Time, delta: &Delta, statistics: &mut ClusterStatistics) {
        let Some(directory) = &mut self.directory else { return };
        if directory.lacks_tenancy_for(delta) {
            return tracing::warn!("the directory lacks tokens, namespaces or kicks, so a snapshot must replace it");
        }
        self.update.get_or_insert_default().record_delta(directory, delta);
        let base_version = directory.version();
        match directory.apply_delta(delta) {
            Ok(Some(encoding)) => {
                self.history.record_delta(now, base_version, &encoding);
                self.history.release_expired(now, directory.peer_count());
                statistics.delta_bytes_applied += encoding.len() as u64;
            }
            Ok(None) => {}
            Err(error) => return tracing::warn!(%error, "dropped an invalid directory delta"),
        }
        statistics.deltas_applied += 1;
    }

    fn apply_early_deltas(&mut self, now: Time, statistics: &mut ClusterStatistics) {
        while let Some(delta) = self.early_deltas.take_delta(self.version() + 1) {
            self.apply_delta(now, &delta, statistics);
        }
    }
}
