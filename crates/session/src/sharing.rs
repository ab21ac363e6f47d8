//! Divides the groups of a shared subscription among its workers.
//!
//! A group gets its holder with its first event. It moves once its holder has released it or has gone, and then starts
//! again after its last ack. So a group keeps its order, and an orderly move repeats nothing.
//!
//! A worker drops the unread events of a group that it releases, so it gets none between the request and its answer.

use crate::holds::RELEASE_TIMEOUT;
use crate::{Adapter, CallerId, Output};
use listcast_group::GroupName;
use listcast_peer::Peer;
use listcast_wire::Time;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct Sharing {
    shares: Vec<Share>,
    assignments: FxHashMap<GroupName, Assignment>,
    /// The groups that had an event which no worker could take. They resume when a worker is added.
    unassigned_groups: FxHashSet<GroupName>,
    release_deadlines: VecDeque<(Time, GroupName)>,
}

/// One worker's part of the groups.
struct Share {
    id: CallerId,
    /// The number of its active assignments.
    group_count: usize,
    /// The groups whose release it has yet to answer, even if they have moved.
    releasing_groups: FxHashSet<GroupName>,
}

#[derive(Clone, Copy, PartialEq)]
enum Assignment {
    Active(CallerId),
    /// The holder has been asked to release the group, which moves without an answer at the given time.
    Releasing(CallerId, Time),
}

impl Assignment {
    fn get_holder(self) -> CallerId {
        let (Self::Active(holder) | Self::Releasing(holder, _)) = self;
        holder
    }
}

impl Sharing {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.release_deadlines.front().map(|(deadline, _)| *deadline)
    }

    pub fn awaits_release(&self) -> bool {
        self.shares.iter().any(|share| !share.releasing_groups.is_empty())
    }

    pub fn find_holder(&self, group: &GroupName) -> Option<CallerId> {
        self.assignments.get(group).map(|assignment| assignment.get_holder())
    }

    /// Takes the answer of `id` to a release, however late it is. Returns whether that was requested.
    pub fn take_release_request(&mut self, id: CallerId, group: &GroupName) -> bool {
        self.shares.iter_mut().any(|share| share.id == id && share.releasing_groups.remove(group))
    }

    /// Adds a worker that holds `groups`, and asks all workers to release their excess.
    pub fn add_worker(
        &mut self,
        peer: &mut Peer,
        now: Time,
        adapter: &mut impl Adapter,
        id: CallerId,
        groups: Vec<GroupName>,
    ) {
        self.shares.push(Share { id, group_count: groups.len(), releasing_groups: FxHashSet::default() });
        self.assignments.extend(groups.into_iter().map(|group| (group, Assignment::Active(id))));
        self.unassigned_groups.drain().for_each(|group| peer.resume_group(&group));
        let max_group_count = self.assignments.len().div_ceil(self.shares.len());
        // Workers at that maximum release a group too, if the new one would otherwise be two below it.
        let full_worker_count = self.assignments.len() - max_group_count.saturating_sub(1) * self.shares.len();
        self.shares.sort_by_key(|share| std::cmp::Reverse(share.group_count));
        self.request_releases(now, adapter, |index, group_count| {
            group_count + usize::from(index >= full_worker_count) > max_group_count
        });
    }

    /// Removes a worker, and returns its groups.
    pub fn remove_worker(&mut self, id: CallerId) -> impl Iterator<Item = GroupName> {
        self.shares.retain(|share| share.id != id);
        self.assignments.extract_if(move |_, assignment| assignment.get_holder() == id).map(|(group, _)| group)
    }

    /// Asks each worker for groups while `has_excess` holds for its index and its number of groups.
    pub fn request_releases(
        &mut self,
        now: Time,
        adapter: &mut impl Adapter,
        has_excess: impl Fn(usize, usize) -> bool,
    ) {
        for (group, assignment) in &mut self.assignments {
            let Assignment::Active(holder) = *assignment else { continue };
            let index = find_share_index(&self.shares, holder);
            if has_excess(index, self.shares[index].group_count) {
                self.shares[index].group_count -= 1;
                self.shares[index].releasing_groups.insert(group.clone());
                *assignment = Assignment::Releasing(holder, now + RELEASE_TIMEOUT);
                self.release_deadlines.push_back((now + RELEASE_TIMEOUT, group.clone()));
                adapter.write_output(holder, Output::Release(group.clone()));
            }
        }
    }

    /// Returns the worker for the next event of `group`, unless that has to wait for the answer to a release.
    pub fn assign_group(&mut self, group: &GroupName) -> Option<CallerId> {
        if let Some(&assignment) = self.assignments.get(group) {
            return matches!(assignment, Assignment::Active(_)).then(|| assignment.get_holder());
        }
        let candidates = self.shares.iter_mut().filter(|share| !share.releasing_groups.contains(group));
        let Some(share) = candidates.min_by_key(|share| share.group_count) else {
            self.unassigned_groups.insert(group.clone());
            return None;
        };
        share.group_count += 1;
        self.assignments.insert(group.clone(), Assignment::Active(share.id));
        Some(share.id)
    }

    /// Forgets a group, which resumes after its last ack.
    pub fn rewind_group(&mut self, peer: &mut Peer, group: &GroupName) {
        self.remove_group(group).into_iter().for_each(|holder| peer.keep_group_progress(holder, group));
        peer.rewind_group(group);
    }

    /// Forgets a group, and returns its holder.
    pub fn remove_group(&mut self, group: &GroupName) -> Option<CallerId> {
        self.unassigned_groups.remove(group);
        let assignment = self.assignments.remove(group)?;
        let index = find_share_index(&self.shares, assignment.get_holder());
        self.shares[index].group_count -= usize::from(matches!(assignment, Assignment::Active(_)));
        Some(assignment.get_holder())
    }

    /// Moves the groups whose release has not been answered in time.
    pub fn end_overdue_releases(&mut self, peer: &mut Peer, now: Time) {
        while let Some((deadline, group)) = self.release_deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            if matches!(self.assignments.get(&group), Some(&Assignment::Releasing(_, time)) if time == deadline) {
                self.rewind_group(peer, &group);
            }
        }
    }

    pub fn check_invariants(&self, worker_count: usize) {
        assert_eq!(self.shares.len(), worker_count, "each worker has one share");
        for Share { id, group_count, .. } in &self.shares {
            let active = self.assignments.values().filter(|assignment| **assignment == Assignment::Active(*id));
            assert_eq!(active.count(), *group_count, "the group count of {id:?} is wrong");
        }
        for (group, assignment) in &self.assignments {
            let share = &self.shares[find_share_index(&self.shares, assignment.get_holder())];
            let is_releasing = matches!(assignment, Assignment::Releasing(..));
            assert_eq!(
                share.releasing_groups.contains(group),
                is_releasing,
                "the release of {group:?} is inconsistent"
            );
        }
    }
}

fn find_share_index(shares: &[Share], id: CallerId) -> usize {
    shares.iter().position(|share| share.id == id).expect("a worker's assignments are removed with it")
}
