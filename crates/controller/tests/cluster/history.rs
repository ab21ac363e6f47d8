//! Checks that the controllers publish one history of deltas and assignments.

use crate::harness::Cluster;
use listcast_directory::{Assignment, Delta};

impl Cluster {
    /// Returns whether `node` is the founder and leads alone, from an image from before the final ID.
    pub fn is_provisional_fork(&self, node: usize) -> bool {
        let directory = self.nodes[node].process.as_ref().and_then(|process| process.controller.get_directory());
        let directory = directory.filter(|directory| node == 0 && directory.final_id().is_none());
        self.directory.final_id().is_some()
            && directory.is_some_and(|directory| {
                self.history_hashes.get(&directory.version()) != Some(&directory.history_hash())
            })
    }

    /// Checks the `deltas` that `node` has just published, and its directory. Deltas are skipped after a restart.
    pub fn record_directory(&mut self, node: usize, deltas: Vec<Delta>) {
        let directory = self.get_process(node).controller.get_directory().cloned();
        if let Some(restored) =
            directory.as_ref().filter(|directory| directory.restored_version() > self.directory.restored_version())
        {
            assert!(self.is_data_loss_accepted, "the directory was restored without an operator");
            self.directory = restored.clone();
            self.assignments.clear();
            return;
        }
        for delta in deltas {
            assert_eq!(
                *self.deltas.entry(delta.version).or_insert_with(|| delta.clone()),
                delta,
                "the directory forked"
            );
            if delta.version == self.directory.version() + 1 {
                self.directory.apply_delta(&delta).expect("the directory forked");
                self.history_hashes.insert(delta.version, self.directory.history_hash());
            }
        }
        let Some(directory) = directory else { return };
        let history_hash = *self.history_hashes.entry(directory.version()).or_insert(directory.history_hash());
        assert_eq!(history_hash, directory.history_hash(), "the directory forked");
        if directory.version() > self.directory.version() {
            let position = self.directory.get_position();
            assert!(position.is_none_or(|position| directory.contains_position(&position)), "the directory forked");
            self.directory = directory;
        }
    }

    pub fn record_assignment(&mut self, assignment: &Assignment) {
        let known = self.revisions.entry((assignment.shard, assignment.revision)).or_insert_with(|| assignment.clone());
        assert_eq!(known, assignment, "an assignment forked");
        assert!(assignment.directory_version <= self.directory.version(), "an uncommitted assignment was sent");
        let latest = self.assignments.entry(assignment.shard).or_insert_with(|| assignment.clone());
        if latest.revision < assignment.revision {
            assert!(
                latest.epoch < assignment.epoch
                    || (latest.epoch, latest.primary) == (assignment.epoch, assignment.primary)
            );
            *latest = assignment.clone();
        }
    }
}
