//! Routes the member's events to the workers, and resumes the member when they have room again.
//!
//! While no worker has room, the member stops as a whole. Otherwise it pauses only the groups of the workers without room.

use crate::sessions::Lifecycle;
use crate::subscriptions::{SINK_ID, Worker};
use crate::{Adapter, CallerId, Sessions};
use listcast_frames::compute_event_cost;
use listcast_group::{EventRef, GroupName};
use listcast_peer::Peer;
use listcast_wire::Time;
use std::time::Duration;

/// Each group that resumes may fetch messages, so a worker's groups resume at a limited rate.
const RESUMED_GROUP_COUNT: usize = 64;
const RESUME_INTERVAL: Duration = Duration::from_millis(2);

impl Worker {
    fn has_room(&self, adapter: &impl Adapter) -> bool {
        self.credit > 0 && adapter.has_room(self.id)
    }
}

fn get_group<'a>(event: &EventRef<'a>) -> &'a str {
    let (EventRef::Message { group, .. }
    | EventRef::Gap { group, .. }
    | EventRef::Joined { group, .. }
    | EventRef::Left { group, .. }
    | EventRef::Transient { group, .. }
    | EventRef::LeftConfirmed { group, .. }) = event;
    group
}

/// The methods of `EventSink`. An adapter implements that trait by calling them.
impl Sessions {
    /// Writes `event` to the worker of its group. Returns false if that has no room, or the group has no worker now.
    #[inline]
    pub fn push_event(&mut self, adapter: &mut impl Adapter, event: EventRef<'_>) -> bool {
        match self.subscriptions.find_index(get_group(&event)) {
            index if matches!(event, EventRef::Transient { .. }) => {
                index.is_some_and(|index| self.push_transient(adapter, index, event))
            }
            Some(index) if self.subscriptions.0[index].sharing.is_some() => {
                self.push_shared_event(adapter, index, event)
            }
            Some(index) => self.write_event(adapter, (index, 0), event),
            None => self.refuse_event(adapter),
        }
    }

    /// Returns whether the last refusal holds only for that event's group.
    pub fn accepts_other_groups(&self) -> bool {
        self.accepts_other_groups
    }

    /// Returns whether a worker reads quickly, and events still wait for it.
    pub fn is_falling_behind(&self) -> bool {
        self.is_falling_behind
    }

    /// Returns whether that holds for the worker that gets the events of `group`.
    pub fn is_group_falling_behind(&self, group: &GroupName) -> bool {
        let holder = self.is_falling_behind.then(|| self.find_holder(group)).flatten();
        self.subscriptions.iter_workers().any(|worker| Some(worker.id) == holder && worker.lag.is_falling_behind())
    }

    /// Lets the paused `group` resume ahead of its worker's backlog.
    pub fn expedite_group(&mut self, group: &GroupName) {
        let holder = self.find_holder(group);
        let is_awaited = |worker: &&mut Worker| Some(worker.id) == holder && !worker.paused_groups.is_empty();
        if let Some(worker) = self.subscriptions.iter_workers_mut().find(is_awaited) {
            worker.paused_groups.expedite_group(group);
        }
    }

    /// Returns the worker that gets the events of `group`.
    pub fn find_holder(&self, group: &GroupName) -> Option<CallerId> {
        let subscription = &self.subscriptions.0[self.subscriptions.find_index(group.as_str())?];
        subscription.sharing.as_ref().map_or(Some(subscription.workers[0].id), |sharing| sharing.find_holder(group))
    }

    /// Returns whether `id` has a subscription.
    pub fn is_subscribed(&self, id: CallerId) -> bool {
        self.subscriptions.iter_workers().any(|worker| worker.id == id)
    }
}

impl Sessions {
    #[inline]
    fn write_event(
        &mut self,
        adapter: &mut impl Adapter,
        (index, worker_index): (usize, usize),
        event: EventRef<'_>,
    ) -> bool {
        let worker = &mut self.subscriptions.0[index].workers[worker_index];
        if worker.credit <= 0 || !adapter.write_event(worker.id, event) {
            worker.is_blocked = true;
            self.refuse_event(adapter);
            if self.accepts_other_groups
                && let Ok(group) = get_group(&event).parse()
            {
                self.subscriptions.0[index].workers[worker_index].paused_groups.push_group(group);
            }
            return false;
        }
        let payload = if let EventRef::Message { payload, .. } = event { Some(payload) } else { None };
        let cost = compute_event_cost(get_group(&event), payload.unwrap_or_default());
        worker.credit -= cost as i64;
        worker.lag.record_event(payload.map_or(0, |_| cost as usize));
        self.event_count += 1;
        // The handlers of a library end in any order, so its ack of a later event proves nothing.
        if let Some(notice) = self.absence_notice.as_mut().filter(|_| worker.client_id.is_none()) {
            notice.observe_event(event);
        }
        true
    }

    /// Writes `event` unless its worker lacks room, or saved events wait for that worker. It costs no credit, because a
    /// client that ignores its type would return none.
    fn push_transient(&mut self, adapter: &mut impl Adapter, index: usize, event: EventRef<'_>) -> bool {
        let subscription = &mut self.subscriptions.0[index];
        let holder = match &mut subscription.sharing {
            None => Some(subscription.workers[0].id),
            Some(sharing) => (get_group(&event).parse().ok())
                .filter(|group| matches!(self.lifecycle, Lifecycle::Serving) && !self.holds.is_held(group))
                .and_then(|group| sharing.assign_group(&group)),
        };
        let worker = subscription.workers.iter().find(|worker| Some(worker.id) == holder);
        let is_written = worker.is_some_and(|worker| {
            worker.credit > 0
                && !worker.is_blocked
                && worker.paused_groups.is_empty()
                && adapter.write_event(worker.id, event)
        });
        self.event_count += u64::from(is_written);
        is_written
    }

    /// Decides what the member stops for a refused event, and returns false.
    #[cold]
    fn refuse_event(&mut self, adapter: &impl Adapter) -> bool {
        self.accepts_other_groups = self.subscriptions.iter_workers().any(|worker| worker.has_room(adapter));
        if !self.accepts_other_groups {
            self.subscriptions.iter_workers_mut().for_each(|worker| worker.is_blocked = true);
        }
        false
    }

    #[inline(never)]
    fn push_shared_event(&mut self, adapter: &mut impl Adapter, index: usize, event: EventRef<'_>) -> bool {
        let subscription = &mut self.subscriptions.0[index];
        let (Some(sharing), Ok(group)) = (&mut subscription.sharing, get_group(&event).parse()) else { return false };
        let is_confirmation = matches!(event, EventRef::LeftConfirmed { .. });
        let holder = match self.lifecycle {
            _ if is_confirmation => {
                self.holds.remove_group(&group);
                sharing.remove_group(&group)
            }
            Lifecycle::Serving if !self.holds.is_held(&group) => sharing.assign_group(&group),
            Lifecycle::Starting { .. } => {
                self.startup_groups.insert(group);
                None
            }
            Lifecycle::Serving | Lifecycle::Draining { .. } => None,
        };
        let worker_index = subscription.workers.iter().position(|worker| Some(worker.id) == holder);
        match worker_index {
            // Without a confirmation, a client only remembers the group for longer.
            Some(worker_index) => self.write_event(adapter, (index, worker_index), event) || is_confirmation,
            None => is_confirmation || self.refuse_event(adapter),
        }
    }

    /// Resumes what has waited for the workers that have room again.
    pub(crate) fn resume_workers(&mut self, peer: &mut Peer, now: Time, adapter: &impl Adapter) {
        let can_resume_groups = now >= self.group_resume_time;
        for worker in self.subscriptions.iter_workers_mut() {
            if (worker.is_blocked || !worker.paused_groups.is_empty()) && worker.has_room(adapter) {
                worker.is_blocked = false;
                peer.resume_subscriber(SINK_ID);
                if !can_resume_groups {
                    continue;
                }
                for group in worker.paused_groups.take_turn(RESUMED_GROUP_COUNT) {
                    peer.resume_group(&group);
                    self.group_resume_time = now + RESUME_INTERVAL;
                }
            }
        }
    }

    /// Returns whether an event waits for a worker that has room now, so that a flush is due.
    pub fn can_resume(&self, adapter: &impl Adapter) -> bool {
        self.subscriptions.iter_workers().any(|worker| worker.is_blocked && worker.has_room(adapter))
    }

    /// Returns when a worker that has room can resume paused groups.
    pub(crate) fn get_group_resume_time(&self, adapter: &impl Adapter) -> Option<Time> {
        let can_resume = |worker: &Worker| !worker.paused_groups.is_empty() && worker.has_room(adapter);
        self.subscriptions.iter_workers().any(can_resume).then_some(self.group_resume_time)
    }

    /// Must follow each flush of the peer.
    pub(crate) fn update_lag(&mut self, now: Time) {
        self.is_falling_behind = false;
        for worker in self.subscriptions.iter_workers_mut() {
            worker.lag.update_state(now, worker.is_blocked);
            self.is_falling_behind |= worker.lag.is_falling_behind();
        }
    }
}
