//! Keeps a group from all shared subscribers while the handlers of its last worker may still run.

use crate::CallerId;
use listcast_group::{EventId, GroupName, Sequence};
use listcast_peer::Peer;
use listcast_wire::{Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

/// A worker has this time to answer a release, and again to acknowledge what it had read.
pub(crate) const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);
/// The groups of a worker that has crashed resume elsewhere after this time. It counts only while another
/// worker could take them, because an outage that disconnects all workers shows no crash.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
enum Hold {
    /// A connected worker has released the group, and has yet to acknowledge `ack`.
    Released { caller: CallerId, client_id: Option<u64>, ack: (Sequence, EventId) },
    /// The worker's connection has broken, so its last acks may be lost. `was_released` says that a deadline runs.
    Reserved { client_id: u64, was_released: bool },
}

/// A disconnected worker.
struct Absence {
    /// The names of the groups that were reserved for it.
    groups: BTreeSet<String>,
    remaining: Duration,
    /// When `remaining` was last updated, if it counts down.
    update_time: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Holds {
    groups: FxHashMap<GroupName, Hold>,
    /// The timeout of each release. It outlasts reconnects.
    deadlines: Timers<GroupName>,
    /// By `subscriber_id`.
    absences: FxHashMap<u64, Absence>,
}

/// Returns whether one of `groups` starts with `prefix`.
pub(crate) fn has_prefix(groups: &BTreeSet<String>, prefix: &str) -> bool {
    groups
        .range::<str, _>((Bound::Included(prefix), Bound::Unbounded))
        .next()
        .is_some_and(|next| next.starts_with(prefix))
}

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn is_held(&self, group: &GroupName) -> bool {
        self.groups.contains_key(group)
    }

    pub fn iter_groups(&self) -> impl Iterator<Item = &GroupName> {
        self.groups.keys()
    }

    /// Returns the connected caller of each group that waits for an ack.
    pub fn iter_callers(&self) -> impl Iterator<Item = CallerId> {
        self.groups
            .values()
            .filter_map(|hold| if let Hold::Released { caller, .. } = hold { Some(*caller) } else { None })
    }

    /// Holds `group` until `ack` is acknowledged, unless it is held for another client.
    pub fn await_ack(
        &mut self,
        now: Time,
        group: GroupName,
        caller: CallerId,
        client_id: Option<u64>,
        ack: (Sequence, EventId),
    ) {
        match self.groups.get(&group) {
            Some(&Hold::Reserved { client_id: owner, .. }) if Some(owner) != client_id => return,
            Some(&Hold::Released { client_id: owner, .. }) if owner != client_id => return,
            None | Some(Hold::Reserved { was_released: false, .. }) => {
                self.deadlines.set(group.clone(), now + RELEASE_TIMEOUT)
            }
            Some(_) => {}
        }
        self.groups.insert(group, Hold::Released { caller, client_id, ack });
    }

    #[inline]
    pub fn observe_ack(&mut self, peer: &mut Peer, group: &GroupName, sequence: Sequence, event_id: EventId) {
        if let Some(Hold::Released { ack, .. }) = self.groups.get_mut(group) {
            *ack = (ack.0 * u64::from(sequence < ack.0), ack.1 * u64::from(event_id < ack.1));
            if *ack == (0, 0) {
                self.remove_group(group);
                peer.rewind_group(group);
            }
        }
    }

    /// Keeps `group` for the return of `client_id`.
    pub fn reserve_group(&mut self, group: GroupName, client_id: u64) {
        let create_absence = || Absence { groups: BTreeSet::new(), remaining: RESERVATION_TIMEOUT, update_time: None };
        self.absences.entry(client_id).or_insert_with(create_absence).groups.insert(group.as_str().into());
        let was_released = matches!(self.groups.get(&group), Some(Hold::Released { .. }));
        self.groups.insert(group, Hold::Reserved { client_id, was_released });
    }

    /// Reserves the groups that `id` has released. Those of a caller that cannot return resume at once.
    pub fn handle_disconnect(&mut self, peer: &mut Peer, id: CallerId) {
        let released = self.groups.iter().filter_map(|(group, hold)| match *hold {
            Hold::Released { caller, client_id, .. } if caller == id => Some((group.clone(), client_id)),
            _ => None,
        });
        for (group, client_id) in Vec::from_iter(released) {
            if let Some(client_id) = client_id {
                self.reserve_group(group, client_id);
            } else {
                self.remove_group(&group);
                peer.rewind_group(&group);
            }
        }
    }

    /// Ends the reservations of `client_id`, and returns their groups, which resume after their last acks.
    pub fn take_reserved_groups(&mut self, peer: &mut Peer, client_id: u64) -> Vec<GroupName> {
        if self.absences.remove(&client_id).is_none() {
            return Vec::new();
        }
        let is_reserved = |_: &GroupName, hold: &mut Hold| matches!(*hold, Hold::Reserved { client_id: owner, .. } if owner == client_id);
        let groups = Vec::from_iter(self.groups.extract_if(is_reserved).map(|(group, _)| group));
        for group in &groups {
            self.deadlines.cancel(group);
            peer.rewind_group(group);
        }
        groups
    }

    pub fn remove_group(&mut self, group: &GroupName) {
        self.groups.remove(group);
        self.deadlines.cancel(group);
    }

    /// Forgets the groups that an exclusive subscription to `prefix` takes.
    pub fn remove_prefix(&mut self, prefix: &str) {
        let groups = self.groups.extract_if(|group, _| group.as_str().starts_with(prefix));
        groups.for_each(|(group, _)| self.deadlines.cancel(&group));
        self.absences.retain(|_, absence| {
            absence.groups.retain(|group| !group.starts_with(prefix));
            !absence.groups.is_empty()
        });
    }

    /// Ends the holds that are overdue. `has_worker` returns whether a worker can take one of some groups from `now` on.
    pub fn end_overdue_holds(&mut self, peer: &mut Peer, now: Time, has_worker: impl Fn(&BTreeSet<String>) -> bool) {
        while let Some(group) = self.deadlines.pop_due(now) {
            self.groups.remove(&group);
            peer.rewind_group(&group);
        }
        for absence in self.absences.values_mut() {
            let elapsed = absence.update_time.map_or(Duration::ZERO, |time| now - time);
            absence.remaining = absence.remaining.saturating_sub(elapsed);
            absence.update_time = has_worker(&absence.groups).then_some(now);
        }
        while let Some((&client_id, _)) = self.absences.iter().find(|(_, absence)| absence.remaining.is_zero()) {
            self.take_reserved_groups(peer, client_id);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let absence_deadlines =
            self.absences.values().filter_map(|absence| Some(absence.update_time? + absence.remaining));
        absence_deadlines.chain(self.deadlines.get_earliest()).min()
    }

    /// Returns each group with the `subscriber_id` that it waits for.
    pub fn into_holders(self) -> Vec<(GroupName, u64)> {
        let get_holder = |(group, hold)| match hold {
            Hold::Released { client_id, .. } => Some((group, client_id?)),
            Hold::Reserved { client_id, .. } => Some((group, client_id)),
        };
        self.groups.into_iter().filter_map(get_holder).collect()
    }

    pub fn check_invariants(&self) {
        for (group, hold) in &self.groups {
            match hold {
                Hold::Released { ack, .. } => assert_ne!(*ack, (0, 0), "the group {group:?} waits for no ack"),
                Hold::Reserved { client_id, .. } => {
                    let is_listed =
                        self.absences.get(client_id).is_some_and(|next| next.groups.contains(group.as_str()));
                    assert!(is_listed, "the reservation of {group:?} cannot end")
                }
            }
        }
    }
}
