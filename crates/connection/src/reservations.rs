//! Keeps the groups of a shared subscriber whose connection has broken for its return. It may still be processing their
//! messages, and its last acks may be lost.

use listcast_group::GroupName;
use listcast_peer::Peer;
use listcast_wire::{Time, Timers};
use rustc_hash::{FxHashMap, FxHashSet};
use std::time::Duration;

/// The groups of a subscriber that has crashed resume elsewhere after this time. It counts only while another
/// subscriber could take them, because an outage that disconnects all subscribers shows no crash.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);
/// A peer that starts after a crash knows no holders, so all groups wait this long for the acks that reconnecting subscribers
/// repeat. It is three times the longest backoff of a client library.
const STARTUP_DELAY: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(crate) struct Reservations {
    /// The `subscriber_id` that each group waits for.
    client_ids: FxHashMap<GroupName, u64>,
    /// In the time of [`Self::read_clock`].
    deadlines: Timers<u64>,
    /// The time for which the clock had run at its last update, and the time of that update if it still runs.
    clock: Time,
    clock_update_time: Option<Time>,
    startup_deadline: Option<Time>,
    is_startup_over: bool,
    /// The groups that had an event before `startup_deadline`.
    startup_groups: FxHashSet<GroupName>,
}

impl Reservations {
    pub fn reserve_groups(&mut self, now: Time, client_id: u64, groups: Vec<GroupName>) {
        if !groups.is_empty() {
            self.client_ids.extend(groups.into_iter().map(|group| (group, client_id)));
            self.deadlines.set(client_id, self.read_clock(now) + RESERVATION_TIMEOUT);
        }
    }

    /// Returns whether an event of `group` has to wait. The group then resumes when its reservation ends.
    pub fn hold_event(&mut self, group: &GroupName) -> bool {
        if !self.is_startup_over {
            self.startup_groups.insert(group.clone());
        }
        !self.is_startup_over || self.client_ids.contains_key(group)
    }

    /// Returns each group with the `subscriber_id` that it waits for.
    pub fn into_holders(self) -> Vec<(GroupName, u64)> {
        self.client_ids.into_iter().collect()
    }

    pub fn clear_groups(&mut self) {
        (self.client_ids, self.deadlines, self.startup_groups) = Default::default();
    }

    pub fn remove_group(&mut self, group: &GroupName) {
        self.client_ids.remove(group);
    }

    /// Ends the reservation of `client_id`, and returns its groups, which resume after their last acks.
    pub fn take_groups(&mut self, peer: &mut Peer, client_id: u64) -> Vec<GroupName> {
        self.deadlines.cancel(&client_id);
        let groups = self.client_ids.extract_if(|_, id| *id == client_id).map(|(group, _)| group);
        groups.inspect(|group| peer.rewind_group(group)).collect()
    }

    /// `has_successor` says whether a subscriber can take groups from `now` on.
    pub fn end_overdue(&mut self, peer: &mut Peer, now: Time, has_successor: bool) {
        (self.clock, self.clock_update_time) = (self.read_clock(now), has_successor.then_some(now));
        if !self.is_startup_over {
            self.startup_deadline = self.startup_deadline.or_else(|| peer.is_serving().then(|| now + STARTUP_DELAY));
            if self.startup_deadline.take_if(|deadline| *deadline <= now).is_some() {
                self.is_startup_over = true;
                std::mem::take(&mut self.startup_groups).iter().for_each(|group| peer.rewind_group(group));
            }
        }
        while let Some(client_id) = self.deadlines.pop_due(self.clock) {
            self.take_groups(peer, client_id);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let startup_deadline = self.startup_deadline.filter(|_| !self.startup_groups.is_empty());
        let deadline = self.clock_update_time.zip(self.deadlines.get_earliest());
        deadline.map(|(time, deadline)| time + (deadline - self.clock)).into_iter().chain(startup_deadline).min()
    }

    fn read_clock(&self, now: Time) -> Time {
        self.clock_update_time.map_or(self.clock, |time| self.clock + (now - time))
    }
}
