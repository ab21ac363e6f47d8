//! Appends entries, and decides when they are released to the followers. See `journal/replication.md`.

use super::Primary;
use super::confirmation::Checks;
use super::exports::Session;
use super::space::QuorumSpace;
use crate::StateMachine;
use crate::copy::{BatchWriter, ShardCopy};
use listcast_directory::{Assignment, ClusterSettings};
use listcast_storage::{Row, Space, Storage};
use listcast_wire::Time;
use listcast_wire::timing::{SampleId, Stage};
use std::time::Duration;

/// A batch waits this long at most for the commit of the previous one. So an idle shard adds no wait, and a busy one
/// shares each datagram and sync among the entries of one commit latency.
pub(super) const MAX_COMMIT_WAIT: Duration = Duration::from_millis(5);
/// The same for the shard of a home site. Its commits cross the WAN, so under load every batch waits this long, and the
/// wait is most of what a send adds to the round trip. See `journal/home-sites.md`.
const MAX_HOME_COMMIT_WAIT: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Batcher {
    /// The entries up to this index may be sent to followers.
    pub released_index: u64,
    pub release_time: Time,
    pub is_release_committed: bool,
    pub has_home_site: bool,
    /// The least time from the last release to the next.
    min_interval: Duration,
    /// When the later entries should be released.
    deadline: Option<Time>,
    /// The index and the last stage of each sampled send that is not committed.
    samples: Vec<(u64, SampleId, Stage)>,
}

impl Batcher {
    pub fn request_release(&mut self, deadline: Time) {
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    pub fn get_release_time(&self) -> Option<Time> {
        let max_wait = if self.has_home_site { MAX_HOME_COMMIT_WAIT } else { MAX_COMMIT_WAIT };
        let commit_wait = if self.is_release_committed { Duration::ZERO } else { max_wait };
        Some(self.deadline?.max(self.release_time + commit_wait.max(self.min_interval)))
    }

    pub fn record_release(&mut self, now: Time, released_index: u64, min_interval: Duration) {
        (self.released_index, self.release_time, self.min_interval) = (released_index, now, min_interval);
        (self.is_release_committed, self.deadline) = (false, None);
        self.record_stage(Stage::Released, released_index);
    }

    /// Logs `stage` for the sampled sends up to `last_index` that have not passed it.
    pub fn record_stage(&mut self, stage: Stage, last_index: u64) {
        self.samples.retain_mut(|(index, id, last_stage)| {
            if *index <= last_index && *last_stage < stage {
                *last_stage = stage;
                id.record_stage(stage);
            }
            *last_stage < Stage::Committed
        });
    }
}

/// A serving primary's access to its log. The caller applies each entry that it appends to the state.
pub struct LogHandle<'a> {
    writer: BatchWriter<'a>,
    batcher: &'a mut Batcher,
    checks: &'a mut Checks,
    space: &'a mut QuorumSpace,
    exports: &'a mut [Session],
    assignment: &'a Assignment,
    staged_index: u64,
}

impl Primary {
    pub(crate) fn open_log<'a, M: StateMachine>(
        &'a mut self,
        copy: &'a mut ShardCopy<M>,
    ) -> (LogHandle<'a>, &'a mut M) {
        let staged_index = copy.staged_index;
        let (writer, state) = copy.split_writer(self.assignment.epoch);
        (
            LogHandle {
                writer,
                batcher: &mut self.batcher,
                checks: &mut self.checks,
                space: &mut self.space,
                exports: &mut self.exports,
                staged_index,
                assignment: &self.assignment,
            },
            state,
        )
    }
}

impl LogHandle<'_> {
    /// Returns the index of the last entry.
    pub fn get_last_index(&self) -> u64 {
        self.writer.get_last_index()
    }

    /// Returns the index of the last committed entry.
    pub fn get_commit_index(&self) -> u64 {
        self.writer.commit_index
    }

    /// Returns the index up to which the storage has this log's live rows, apart from holes.
    pub fn get_staged_index(&self) -> u64 {
        self.staged_index
    }

    /// Returns whether this log has the entry at `position`, which was committed in some history.
    pub fn descends_from(&self, position: listcast_directory::LogPosition) -> bool {
        self.writer.descends_from(position)
    }

    /// Returns the size of the entries that are not committed.
    pub fn get_uncommitted_bytes(&self) -> u64 {
        self.writer.get_uncommitted_bytes()
    }

    /// Returns whether a write quorum may lack rows that an earlier release has logged, even once they are committed.
    /// A full follower acknowledges those entries with a hole. See `journal/bugs/bug-302-full-backups.md`.
    pub fn may_lack_legacy_rows(&self, settings: &ClusterSettings) -> bool {
        let has_complete_quorum = self.assignment.active.as_ref().is_some_and(|active| {
            settings.get_write_quorum(active.members.len()) + active.incomplete_members.len() <= active.members.len()
        });
        !(has_complete_quorum && self.assignment.is_activated()) && self.writer.has_legacy_entries()
    }

    /// Returns the controllers' record of the shard.
    pub fn get_assignment(&self) -> &Assignment {
        self.assignment
    }

    /// Returns the space of the fullest replica that a write quorum needs, which may be this one.
    pub fn get_quorum_space(&self, storage: &dyn Storage) -> Space {
        self.space.get_present(storage.get_space())
    }

    /// Records that the last entry adds data, which a full follower must not receive unless the quorum needs it.
    pub fn record_new_data(&mut self) {
        self.space.data_index = self.get_last_index();
    }

    /// Logs the stages of the last entry, which has a sampled send.
    pub fn record_sample(&mut self, id: SampleId) {
        id.record_stage(Stage::Appended);
        self.batcher.samples.push((self.writer.get_last_index(), id, Stage::Appended));
    }

    /// Records that a group was refused for its share of the space. The replicas whose space is scarce then count as full.
    pub fn record_refused_share(&mut self) {
        self.space.has_refused_share = true;
    }

    /// Must precede the entry that erases a live row. The backups that are reading an earlier state get it from memory.
    pub fn keep_exported_row(&mut self, encode_row: impl FnOnce() -> Row) {
        if !self.exports.is_empty() {
            let row = encode_row();
            self.exports.iter_mut().for_each(|session| session.keep_row(&row));
        }
    }

    /// Appends `entry`, whose replication should start by `deadline`, and returns its index.
    pub fn append_entry(&mut self, storage: &mut dyn Storage, entry: &[u8], deadline: Time) -> u64 {
        self.writer.append_entry(storage, entry);
        self.batcher.request_release(deadline);
        self.get_last_index()
    }

    /// Makes every later entry follow `index`. See [`crate::SkipCause::MovedNames`].
    pub fn skip_to_index(&mut self, storage: &mut dyn Storage, index: u64, now: Time) {
        if self.get_last_index() < index {
            self.writer.skip_to_index(storage, index);
            self.batcher.request_release(now);
        }
    }

    /// Ensures that the last entry commits only if this process is still the primary at `now`.
    pub fn append_barrier(&mut self, storage: &mut dyn Storage, now: Time) {
        // No follower can acknowledge an entry before it is released, so an unreleased one serves as well.
        if self.get_last_index() == self.batcher.released_index {
            self.append_entry(storage, &[], now);
        }
    }

    /// Returns the number at which [`crate::Event::Confirmed`] shows that this process is still the primary now. Unlike a
    /// barrier, it writes nothing.
    pub fn request_check(&mut self) -> u64 {
        self.checks.request_check()
    }

    /// Brings the deadline of all entries forward to `now`.
    pub fn request_commit(&mut self, now: Time) {
        if self.get_last_index() > self.batcher.released_index {
            self.batcher.request_release(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_waits_for_the_previous_commit_but_no_longer_than_the_interval() {
        let (mut batcher, now) = (Batcher::default(), Time::default() + Duration::from_secs(1));
        batcher.record_release(now, 1, Duration::ZERO);
        assert_eq!(batcher.get_release_time(), None);
        batcher.request_release(now + Duration::from_secs(1));
        batcher.request_release(now);
        assert_eq!(batcher.get_release_time(), Some(now + MAX_COMMIT_WAIT));
        batcher.is_release_committed = true;
        assert_eq!(batcher.get_release_time(), Some(now));
    }

    #[test]
    fn min_interval_delays_only_an_entry_that_closely_follows_a_batch() {
        let (mut batcher, now, interval) = (Batcher::default(), Time::default(), Duration::from_millis(20));
        for (request_time, expected_time) in [(now, now + interval), (now + 2 * interval, now + 2 * interval)] {
            batcher.record_release(now, 1, interval);
            batcher.is_release_committed = true;
            batcher.request_release(request_time);
            assert_eq!(batcher.get_release_time(), Some(expected_time));
        }
    }
}
