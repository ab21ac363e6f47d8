//! Which directories descend from which.
//!
//! Each delta names the hash of the history before it. A snapshot cannot show that chain, but a history can fork only
//! where the controllers start a generation, so a directory lists its generations. See `journal/directory-lineage.md`.

use crate::retention_history::RetentionHistory;
use crate::{ClusterSettings, Directory};
use listcast_wire::{DirectoryVersion, Endpoint, as_positional, impl_serde_as_tagged};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

/// A position from before the oldest retained generation is accepted unchecked.
const MAX_GENERATION_COUNT: usize = 1024;

/// The first version of the generation that stands for the time under release 0.1.0. Every conversion gives it the same ID.
const IMPORTED_VERSION: DirectoryVersion = 0;

/// The random ID that a cluster gets with its second voter. No image of the founder alone has it.
pub type FinalId = [u8; 16];

/// One version of one history of a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryPosition {
    /// The cluster.
    pub final_id: FinalId,
    /// The random ID of the last generation that started at or before `version`.
    pub generation_id: u64,
    /// The directory version.
    pub version: DirectoryVersion,
}

#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Lineage {
    #[cbor(n(0), with = "as_positional")]
    pub final_id: Option<FinalId>,
    /// The first version and the ID of each generation, in ascending order. The first generation is never dropped.
    #[n(1)]
    generations: VecDeque<(DirectoryVersion, u64)>,
    #[n(2)]
    pub restored_version: DirectoryVersion,
    #[n(3)]
    pub trusted_version: DirectoryVersion,
    #[n(4)]
    pub shard_loss_version: DirectoryVersion,
    #[cbor(n(5), with = "as_positional")]
    pub retention_history: RetentionHistory,
    #[cbor(n(6), default)]
    pub forgotten_removal_version: DirectoryVersion,
    #[cbor(n(7), default)]
    pub is_founder_unproven: bool,
}

impl_serde_as_tagged!(Lineage);

impl Lineage {
    pub fn start_generation(&mut self, version: DirectoryVersion, generation_id: u64, settings: &ClusterSettings) {
        // A founder that starts alone may be an old image. If shards need two replicas, it has served nothing yet.
        if self.final_id.is_none() && settings.get_min_replica_count() > 1 {
            self.generations.retain(|&(version, _)| version == IMPORTED_VERSION);
        }
        if self.generations.len() >= MAX_GENERATION_COUNT {
            self.generations.remove(1);
        }
        self.generations.push_back((version, generation_id));
    }

    fn find_generation_id(&self, version: DirectoryVersion) -> Option<u64> {
        // Once generations may have been dropped, the last version of the first one is unknown.
        let start_index = usize::from(self.generations.len() >= MAX_GENERATION_COUNT);
        let generation = self.generations.range(start_index..).rfind(|(first_version, _)| *first_version <= version);
        generation.map(|&(_, generation_id)| generation_id)
    }
}

impl Directory {
    /// Records that the cluster of this imported directory may have served under release 0.1.0.
    pub fn add_imported_generation(&mut self) {
        let generation = (IMPORTED_VERSION, xxhash_rust::xxh3::xxh3_64(&self.cluster_id()));
        Arc::make_mut(&mut Arc::make_mut(&mut self.contents).lineage).generations.push_front(generation);
    }

    /// The cluster's final ID, once it has had two voters.
    pub fn final_id(&self) -> Option<FinalId> {
        self.contents.lineage.final_id
    }

    /// The random ID of the founder's last start before its shards could serve. A cluster that starts from an image of
    /// that time has another.
    pub fn first_generation_id(&self) -> Option<u64> {
        self.contents.lineage.generations.front().map(|&(_, generation_id)| generation_id)
    }

    /// Returns whether the controllers of the forming cluster have started from what may be images, whose originals have
    /// served since.
    pub fn is_founder_unproven(&self) -> bool {
        self.contents.lineage.is_founder_unproven
    }

    /// The first version and the random ID of the controllers' current generation.
    pub fn last_generation(&self) -> Option<(DirectoryVersion, u64)> {
        self.contents.lineage.generations.back().copied()
    }

    /// The random ID of the controllers' current generation.
    pub fn last_generation_id(&self) -> Option<u64> {
        self.last_generation().map(|(_, generation_id)| generation_id)
    }

    /// Returns whether `generation_id` is among the retained generations.
    pub fn has_generation(&self, generation_id: u64) -> bool {
        self.contents.lineage.generations.iter().any(|&(_, id)| id == generation_id)
    }

    /// The version of the last [`crate::Change::Restore`], at which this cluster has succeeded another, or 0.
    pub fn restored_version(&self) -> DirectoryVersion {
        self.contents.lineage.restored_version
    }

    /// Returns the version at which an operator has last accepted a loss, of the cluster or of one shard, or 0.
    pub fn get_loss_version(&self) -> DirectoryVersion {
        self.restored_version().max(self.contents.lineage.shard_loss_version)
    }

    /// Returns the position of this directory, once the cluster has its final ID.
    pub fn get_position(&self) -> Option<DirectoryPosition> {
        self.get_position_at(self.version())
    }

    /// Returns the position that this history had at `version`, if its generation is retained.
    pub fn get_position_at(&self, version: DirectoryVersion) -> Option<DirectoryPosition> {
        let generation_id = self.contents.lineage.find_generation_id(version)?;
        Some(DirectoryPosition { final_id: self.final_id()?, generation_id, version })
    }

    /// Returns whether a peer at `position` may follow this directory: it is at that position or descends from it.
    pub fn contains_position(&self, position: &DirectoryPosition) -> bool {
        self.final_id() == Some(position.final_id) && self.has_ancestor(position.generation_id, position.version)
    }

    /// Returns whether this directory is at `version` of the generation `generation_id`, or descends from it.
    pub fn has_ancestor(&self, generation_id: u64, version: DirectoryVersion) -> bool {
        version <= self.version()
            && self.contents.lineage.find_generation_id(version).is_none_or(|id| id == generation_id)
    }

    /// Returns whether an operator has asserted that the disk of the process `endpoint` was not rolled back.
    pub fn is_log_trusted(&self, endpoint: Endpoint) -> bool {
        endpoint.incarnation <= self.contents.lineage.trusted_version
    }
}

#[cfg(test)]
mod tests {
    use crate::{Change, ClusterSettings, Delta, DeltaError, Directory};

    fn extend_directory(directory: &Directory, changes: &[Change]) -> Directory {
        let mut result = directory.clone();
        changes.iter().for_each(|change| drop(result.apply_changes(vec![change.clone()]).unwrap()));
        result
    }

    fn create_root(final_id: u8) -> Directory {
        let changes = [Change::StartGeneration { generation_id: 1 }, Change::SetFinalId { final_id: [final_id; 16] }];
        extend_directory(&Directory::new([0; 16], ClusterSettings::default()), &changes)
    }

    fn is_descendant(directory: &Directory, ancestor: &Directory) -> bool {
        directory.contains_position(&ancestor.get_position().unwrap())
    }

    #[test]
    fn first_generation_id_outlives_dropped_generations_whose_positions_stay_accepted() {
        let start_generation = |generation_id| Change::StartGeneration { generation_id };
        let ancestor = extend_directory(&create_root(1), &[start_generation(2)]);
        let changes = Vec::from_iter((3..).take(super::MAX_GENERATION_COUNT).map(start_generation));
        let directory = extend_directory(&ancestor, &changes);
        assert_eq!(directory.first_generation_id(), Some(1));
        assert!(is_descendant(&directory, &ancestor));
    }

    #[test]
    fn image_of_the_founder_alone_gets_another_first_generation_id_unless_it_can_serve_alone() {
        for (replica_count, expected_id) in [(1, 1), (2, 2), (5, 2)] {
            let directory = Directory::new([0; 16], ClusterSettings { replica_count, ..ClusterSettings::default() });
            let changes = [1, 2].map(|generation_id| Change::StartGeneration { generation_id });
            assert_eq!(extend_directory(&directory, &changes).first_generation_id(), Some(expected_id));
        }
    }

    #[test]
    fn snapshot_keeps_the_loss_of_a_shard() {
        let directory = extend_directory(&create_root(1), &[Change::AcceptShardLoss]);
        let decoded: Directory = listcast_wire::decode(&listcast_wire::encode(&directory)).unwrap();
        assert_eq!(decoded.get_loss_version(), directory.version());
    }

    #[test]
    fn imported_generation_differs_between_clusters() {
        let mut directory = create_root(1);
        directory.add_imported_generation();
        let first_id = directory.first_generation_id().unwrap();
        let mut other_directory = Directory::new([1; 16], ClusterSettings::default());
        other_directory.add_imported_generation();
        assert_ne!(other_directory.first_generation_id(), Some(first_id));
    }

    #[test]
    fn fork_is_refused_as_delta_and_as_snapshot_also_after_a_restore() {
        let (root, filler) = (create_root(1), Change::SetControllers { controllers: Vec::new() });
        let mut original = extend_directory(&root, std::slice::from_ref(&filler));
        let mut fork = extend_directory(&root, &[Change::StartGeneration { generation_id: 2 }]);
        let delta = fork.apply_changes(vec![filler]).unwrap();
        assert_eq!(original.apply_delta(&delta), Err(DeltaError::WrongParent(delta.version)));
        let mut fork: Directory = listcast_wire::decode(&listcast_wire::encode(&fork)).unwrap();
        assert!(is_descendant(&fork, &root) && is_descendant(&original, &root) && is_descendant(&fork, &fork));
        assert!(
            !is_descendant(&fork, &original) && !is_descendant(&original, &fork) && !is_descendant(&root, &original)
        );

        fork.apply_delta(&Delta { version: 1000, ..fork.create_delta(vec![Change::Restore]) }).unwrap();
        assert!(!is_descendant(&fork, &original) && !is_descendant(&fork, &create_root(2)));
    }
}
