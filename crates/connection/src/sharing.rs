//! Divides a peer's groups among shared subscribers. The member sees them as one subscriber.
//!
//! A group gets its holder with its first event. It moves once its holder has released it or has gone, and then starts
//! again after its last ack. So a group keeps its order, and an orderly move repeats nothing.
//!
//! A worker drops the events of a group that it releases, so it gets none between the request and its answer.
//!
//! A worker that subscribes with an ID and without credit is asked for all its groups, and gets none until it grants some. A
//! library does that while the handlers of a closed subscription run.

use crate::subscription::Subscribers;
use crate::{ConnectionId, Dispatcher, Stream};
use listcast_frames::ServerItem;
use listcast_group::{EventRef, GroupName, SubscriberId};
use listcast_peer::Peer;
use listcast_wire::Time;
use rustc_hash::{FxHashMap, FxHashSet};
use std::{collections::VecDeque, time::Duration};

/// The subscriber that the member knows.
pub(crate) const SHARED_ID: ConnectionId = SubscriberId(0);
/// A group may move to another worker without its holder's answer after this time.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);
/// Each group that resumes may fetch messages, so a holder's groups resume at a limited rate.
const RESUMED_GROUP_COUNT: usize = 64;
const RESUME_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Sharing {
    workers: Vec<Worker>,
    assignments: FxHashMap<GroupName, Assignment>,
    /// The groups that had an event which no worker could take. They resume when a worker becomes active.
    unassigned_groups: FxHashSet<GroupName>,
    release_deadlines: VecDeque<(Time, GroupName)>,
    earliest_resume_time: Time,
}

struct Worker {
    id: ConnectionId,
    /// Whether it can get groups.
    is_active: bool,
    /// The groups that it holds and has not been asked to release.
    group_count: usize,
    /// The groups that had an event for which it had no room.
    paused_groups: VecDeque<GroupName>,
    /// The groups whose release it has yet to answer.
    releasing_groups: FxHashSet<GroupName>,
}

#[derive(Clone, Copy)]
struct Assignment {
    holder: ConnectionId,
    release_deadline: Option<Time>,
}

impl Sharing {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.release_deadlines.front().map(|(deadline, _)| *deadline)
    }

    pub fn awaits_release(&self) -> bool {
        self.workers.iter().any(|worker| !worker.releasing_groups.is_empty())
    }

    pub fn find_holder(&self, group: &GroupName) -> Option<ConnectionId> {
        self.assignments.get(group).map(|assignment| assignment.holder)
    }

    pub fn has_active_worker(&self) -> bool {
        self.workers.iter().any(|worker| worker.is_active)
    }

    pub fn list_groups(&self, id: ConnectionId) -> Vec<GroupName> {
        let assignments = self.assignments.iter().filter(|(_, assignment)| assignment.holder == id);
        assignments.map(|(group, _)| group.clone()).collect()
    }

    /// Takes the answer of `id` to a release, however late it is.
    pub fn release_group(&mut self, peer: &mut Peer, id: ConnectionId, group: &GroupName) {
        let worker = self.workers.iter_mut().find(|worker| worker.id == id);
        if worker.is_some_and(|worker| worker.releasing_groups.remove(group))
            && self.assignments.get(group).is_none_or(|assignment| assignment.holder == id)
        {
            self.move_group(peer, group);
        }
    }

    /// Lets `group`, which no worker counts, resume after its last ack with any holder.
    fn move_group(&mut self, peer: &mut Peer, group: &GroupName) {
        self.assignments.remove(group);
        self.unassigned_groups.remove(group);
        peer.rewind_group(group);
    }

    pub fn remove_worker(&mut self, peer: &mut Peer, id: ConnectionId) {
        self.workers.retain(|worker| worker.id != id);
        self.assignments
            .extract_if(|_, assignment| assignment.holder == id)
            .for_each(|(group, _)| peer.rewind_group(&group));
    }

    /// Adds a worker that holds `groups`, and returns the groups that it should release.
    fn add_worker(
        &mut self,
        now: Time,
        id: ConnectionId,
        groups: Vec<GroupName>,
        takes_groups: bool,
    ) -> Vec<(ConnectionId, GroupName)> {
        let (group_count, assignment) = (groups.len(), Assignment { holder: id, release_deadline: None });
        self.assignments.extend(groups.into_iter().map(|group| (group, assignment)));
        if let Some(worker) = self.workers.iter_mut().find(|worker| worker.id == id) {
            // The handlers of the connection's previous subscription may still run, and its unread events are dropped.
            worker.group_count += group_count;
            worker.is_active &= takes_groups;
            let mut releases: Vec<_> = worker.releasing_groups.iter().map(|group| (id, group.clone())).collect();
            releases.extend(self.begin_releases(now, |_, worker| worker.id == id));
            return releases;
        }
        let (paused_groups, releasing_groups) = Default::default();
        self.workers.push(Worker { id, is_active: false, group_count, paused_groups, releasing_groups });
        if takes_groups { Vec::new() } else { self.begin_releases(now, |_, worker| worker.id == id) }
    }

    /// Lets the worker at `index` get groups, and returns the groups that the workers should release for that.
    fn activate_worker(&mut self, now: Time, index: usize) -> Vec<(ConnectionId, GroupName)> {
        self.workers[index].is_active = true;
        let worker_count = self.workers.iter().filter(|worker| worker.is_active).count();
        let max_group_count = self.assignments.len().div_ceil(worker_count);
        // Workers at that maximum release a group too, if the new one would otherwise be two below it.
        let full_worker_count = self.assignments.len() - max_group_count.saturating_sub(1) * worker_count;
        self.workers.sort_by_key(|worker| std::cmp::Reverse(worker.group_count));
        self.begin_releases(now, |index, worker| {
            worker.group_count + usize::from(index >= full_worker_count) > max_group_count
        })
    }

    /// Takes groups from each worker while `has_excess` holds for it and its index, and returns them with their holders.
    fn begin_releases(
        &mut self,
        now: Time,
        has_excess: impl Fn(usize, &Worker) -> bool,
    ) -> Vec<(ConnectionId, GroupName)> {
        let mut releases = Vec::new();
        for (group, assignment) in
            self.assignments.iter_mut().filter(|(_, assignment)| assignment.release_deadline.is_none())
        {
            let index = find_worker_index(&self.workers, assignment.holder);
            if has_excess(index, &self.workers[index]) {
                self.workers[index].group_count -= 1;
                self.workers[index].releasing_groups.insert(group.clone());
                assignment.release_deadline = Some(now + RELEASE_TIMEOUT);
                self.release_deadlines.push_back((now + RELEASE_TIMEOUT, group.clone()));
                releases.push((assignment.holder, group.clone()));
            }
        }
        releases
    }

    /// Returns `None` if every active worker has yet to answer a release of `group`.
    fn assign_group(&mut self, group: &GroupName) -> Option<Assignment> {
        if let Some(&assignment) = self.assignments.get(group) {
            return Some(assignment);
        }
        let candidates =
            self.workers.iter_mut().filter(|worker| worker.is_active && !worker.releasing_groups.contains(group));
        let Some(worker) = candidates.min_by_key(|worker| worker.group_count) else {
            self.unassigned_groups.insert(group.clone());
            return None;
        };
        worker.group_count += 1;
        let assignment = Assignment { holder: worker.id, release_deadline: None };
        self.assignments.insert(group.clone(), assignment);
        Some(assignment)
    }

    /// Forgets a group whose membership has ended, and returns its holder.
    fn remove_group(&mut self, group: &GroupName) -> Option<ConnectionId> {
        let Assignment { holder, release_deadline } = self.assignments.remove(group)?;
        let index = find_worker_index(&self.workers, holder);
        self.workers[index].group_count -= usize::from(release_deadline.is_none());
        Some(holder)
    }
}

fn find_worker_index(workers: &[Worker], id: ConnectionId) -> usize {
    workers.iter().position(|worker| worker.id == id).expect("a worker's assignments are removed with it")
}

impl<S: Stream> Dispatcher<S> {
    pub(crate) fn add_worker(
        &mut self,
        peer: &mut Peer,
        now: Time,
        id: ConnectionId,
        client_id: Option<u64>,
        takes_groups: bool,
    ) {
        let Subscribers { sharing, reservations, .. } = &mut self.subscribers;
        let groups = client_id.map(|client_id| reservations.take_groups(peer, client_id)).unwrap_or_default();
        let releases = sharing.get_or_insert_default().add_worker(now, id, groups, takes_groups);
        self.write_releases(releases);
        if self.subscribers.is_draining {
            self.request_all_releases(now);
        }
    }

    pub(crate) fn request_all_releases(&mut self, now: Time) {
        let releases = self.subscribers.sharing.as_mut().map(|sharing| sharing.begin_releases(now, |_, _| true));
        self.write_releases(releases.unwrap_or_default());
    }

    fn write_releases(&mut self, releases: Vec<(ConnectionId, GroupName)>) {
        for (holder, group) in releases {
            if let Some(connection) = self.modify_connection(holder) {
                connection.writer.push_item(ServerItem::Release { group });
            }
        }
    }

    /// Returns false if the group's holder takes no event now.
    #[cold]
    pub(crate) fn push_shared_event(&mut self, event: EventRef<'_>) -> bool {
        let (EventRef::Message { group, .. }
        | EventRef::Gap { group, .. }
        | EventRef::Joined { group, .. }
        | EventRef::Left { group, .. }
        | EventRef::LeftConfirmed { group, .. }) = event;
        let (Some(sharing), Ok(group)) = (&mut self.subscribers.sharing, group.parse()) else { return false };
        if let EventRef::LeftConfirmed { .. } = event {
            self.subscribers.reservations.remove_group(&group);
            // Without it, a client only remembers the group for longer.
            sharing.remove_group(&group).map(|holder| self.push_to_subscriber(holder, event));
            return true;
        }
        if self.subscribers.is_draining || self.subscribers.reservations.hold_event(&group) {
            return false;
        }
        let Some(Assignment { holder, release_deadline: None }) = sharing.assign_group(&group) else { return false };
        if self.push_to_subscriber(holder, event) {
            return true;
        }
        if self.has_subscriber_with_room()
            && let Some(sharing) = &mut self.subscribers.sharing
        {
            let index = find_worker_index(&sharing.workers, holder);
            sharing.workers[index].paused_groups.push_back(group);
        }
        false
    }

    /// Returns when a worker that has room can resume paused groups.
    pub(crate) fn get_group_resume_time(&self) -> Option<Time> {
        let sharing = self.subscribers.sharing.as_ref()?;
        let can_resume = |worker: &Worker| !worker.paused_groups.is_empty() && self.has_room_for(worker.id);
        sharing.workers.iter().any(can_resume).then_some(sharing.earliest_resume_time)
    }

    /// Activates the workers that have got credit, resumes paused groups, and moves those whose release is overdue.
    pub(crate) fn advance_sharing(&mut self, peer: &mut Peer, now: Time) {
        let Some(mut sharing) = self.subscribers.sharing.take() else { return };
        while let Some(index) =
            sharing.workers.iter().position(|worker| !worker.is_active && self.subscribers.takes_groups(worker.id))
        {
            sharing.unassigned_groups.drain().for_each(|group| peer.resume_group(&group));
            self.write_releases(sharing.activate_worker(now, index));
        }
        while let Some((deadline, group)) = sharing.release_deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            if sharing.assignments.get(&group).is_some_and(|assignment| assignment.release_deadline == Some(deadline)) {
                sharing.move_group(peer, &group);
            }
        }
        if now >= sharing.earliest_resume_time {
            for worker in sharing.workers.iter_mut().filter(|worker| self.has_room_for(worker.id)) {
                for group in worker.paused_groups.drain(..RESUMED_GROUP_COUNT.min(worker.paused_groups.len())) {
                    peer.resume_group(&group);
                    sharing.earliest_resume_time = now + RESUME_INTERVAL;
                }
            }
        }
        self.subscribers.sharing = Some(sharing);
    }
}
