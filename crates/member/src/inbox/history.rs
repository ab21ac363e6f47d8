//! Which history the application's positions belong to, and whether a restore has undone it.
//!
//! Restored nodes cannot tell a restore from a restart, so they give out the sequences of the lost history again. Both
//! start a generation of the controllers. So a position from one generation holds in the next only if it precedes the
//! *fork point* of its group, which is the group's end when its shard entered a later generation.

use listcast_directory::Directory;
use listcast_group::delivery::GenerationTag;
use listcast_group::{GroupName, HistoryId, Sequence};
use listcast_wire::DirectoryVersion;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const MAX_SAMPLE_COUNT: usize = 16;
/// The sequences from before this many restores are checked against the first one.
const MAX_LATER_HISTORY_COUNT: usize = 64;

/// The history from which the application last received events. The driver stores it for the next process. It need not be
/// durable or recent: its age matters only after a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryRecord {
    /// The last generations of that history.
    generation_ids: Vec<u64>,
    index_floor: u64,
    /// Whether a shard has shown that the history is undone.
    is_undone: bool,
    /// Recently delivered sequences, by which the next process finds that out.
    samples: VecDeque<(GroupName, Sequence)>,
    /// The groups of a peer that has restarted within its process, until the next one has checked them.
    pub(super) memberships: Vec<GroupName>,
    /// Whether the application has yet to acknowledge the `long_absence` of an undone membership.
    pub(super) owes_notice: bool,
    /// The last generations that the peer has followed since that history, if it has checked them and no shard has shown a loss.
    followed_ids: Vec<u64>,
    /// Their index floor, if they follow a restore of that history.
    followed_floor: Option<u64>,
    /// Each such floor in ascending order, and the last generations before the next restore. No earlier restore concerns
    /// the sequences from that floor on.
    later_histories: Vec<(u64, Vec<u64>)>,
    /// The version of the last accepted loss for which the memberships have been marked.
    pub(super) loss_version: DirectoryVersion,
}

#[derive(Default)]
pub(super) struct History {
    pub record: DeliveryRecord,
    pub has_record_changed: bool,
    /// The last generations of the directory, and the index floor of its last restore.
    generation_ids: Vec<u64>,
    pub id: Option<HistoryId>,
    pub generation_tag: GenerationTag,
    pub index_floor: u64,
    /// Whether `record` names an earlier history than the directory.
    pub is_record_outdated: bool,
    /// The first version of the generation that followed the application's history. It outlasts the update of `record`,
    /// because another client may yet return with a position.
    pub fork_version: Option<DirectoryVersion>,
    /// The floor and the fork version of each of the record's `later_histories`.
    later_forks: Vec<(u64, DirectoryVersion)>,
    is_restored: bool,
    is_undone: bool,
}

impl History {
    /// Also true after [`Self::locate_restore`] has found a fork.
    pub fn has_subscribed(&self) -> bool {
        !self.record.generation_ids.is_empty()
    }

    pub fn has_generation(&self) -> bool {
        !self.generation_ids.is_empty()
    }

    /// Returns whether `directory` has another generation or restore than the one that was last followed.
    pub fn is_changed_in(&self, directory: &Directory) -> bool {
        (directory.last_generation_id(), directory.get_index_floor())
            != (self.generation_ids.last().copied(), self.index_floor)
    }

    /// If `directory` lacks the generation that was last followed, the restore is known to have forked from that history.
    /// The earlier generations are then no longer suspected, unless they have had a loss of their own.
    pub fn locate_restore(&mut self, directory: &Directory) {
        if self.record.followed_ids.last().is_some_and(|&id| !directory.has_generation(id)) {
            let record = &mut self.record;
            let followed_ids = std::mem::take(&mut record.followed_ids);
            match record.followed_floor {
                None => record.generation_ids = followed_ids,
                Some(floor) if record.later_histories.last().is_some_and(|later| later.0 >= floor) => {}
                Some(floor) => {
                    record
                        .later_histories
                        .drain(..record.later_histories.len().saturating_sub(MAX_LATER_HISTORY_COUNT - 1));
                    record.later_histories.push((floor, followed_ids));
                }
            }
            self.has_record_changed = true;
        }
    }

    /// Records that every position has been checked in the directory's generation.
    pub fn mark_checked(&mut self) {
        let is_intact = self.fork_version.is_some() && !self.is_undone;
        let followed_floor = self.is_restored.then_some(self.index_floor);
        let followed_ids = if is_intact { self.generation_ids.clone() } else { Vec::new() };
        self.has_record_changed |=
            followed_ids != self.record.followed_ids || followed_floor != self.record.followed_floor;
        (self.record.followed_ids, self.record.followed_floor) = (followed_ids, followed_floor);
    }

    /// Returns the version whose fork point a cursor or an ack of `sequence` must not exceed.
    pub fn get_claim_version(&self, sequence: Sequence) -> Option<DirectoryVersion> {
        self.later_forks
            .iter()
            .copied()
            .rfind(|&(floor, _)| floor <= sequence)
            .map(|(_, version)| version)
            .or(self.fork_version)
    }

    /// Returns the first version of the generations that this process has yet to follow.
    pub fn follow_directory(&mut self, directory: &Directory) -> Option<DirectoryVersion> {
        let previous_ids = std::mem::replace(&mut self.generation_ids, directory.list_recent_generation_ids());
        self.generation_tag = directory.last_generation_id().map(GenerationTag::from_id).unwrap_or_default();
        self.index_floor = directory.get_index_floor();
        self.id = directory.first_generation_id().map(|first_id| HistoryId::new(first_id, &self.generation_ids));
        let fork_version = directory.find_fork_version(&self.record.generation_ids);
        if fork_version.is_some() || !(self.is_undone || self.is_restored) {
            (self.fork_version, self.is_undone) = (fork_version, self.record.is_undone);
        }
        self.later_forks = self
            .record
            .later_histories
            .iter()
            .filter_map(|(floor, ids)| Some((*floor, directory.find_fork_version(ids)?)))
            .collect();
        self.is_restored = self.index_floor > self.record.index_floor;
        self.is_record_outdated = self.record.generation_ids.last() != self.generation_ids.last() || self.is_restored;
        directory.find_fork_version(&previous_ids)
    }

    /// Returns whether an operator or a shard has shown that a lost history can have given out `sequence`.
    #[inline]
    pub fn may_have_lost(&self, sequence: Sequence) -> bool {
        self.fork_version.is_some() && if self.is_restored { sequence < self.index_floor } else { self.is_undone }
    }

    pub fn mark_undone(&mut self) {
        self.is_undone = true;
        self.record.followed_ids.clear();
        self.record.is_undone |= self.is_record_outdated;
        self.has_record_changed = true;
    }

    /// Records that the application has no unchecked position of an earlier history.
    pub fn update_record(&mut self) {
        let (generation_ids, index_floor) = (self.generation_ids.clone(), self.index_floor);
        self.record = DeliveryRecord {
            generation_ids,
            index_floor,
            owes_notice: self.record.owes_notice,
            loss_version: self.record.loss_version,
            ..DeliveryRecord::default()
        };
        (self.is_record_outdated, self.has_record_changed) = (false, true);
    }

    pub fn list_samples(&self) -> Vec<(GroupName, Sequence)> {
        self.record.samples.iter().cloned().collect()
    }

    pub fn add_sample(&mut self, group: &GroupName, sequence: Sequence) {
        self.remove_sample(group);
        self.record.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.record.samples.push_front((group.clone(), sequence));
    }

    pub fn remove_sample(&mut self, group: &GroupName) {
        if let Some(index) = self.record.samples.iter().position(|(name, _)| name == group) {
            self.record.samples.remove(index);
            self.has_record_changed = true;
        }
    }
}
