//! Schedules the fetches of groups that are behind, with a bound on the fetches in flight.

use listcast_group::{GroupName, Sequence};
use listcast_wire::{Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

const MAX_IN_FLIGHT_COUNT: usize = 32;
/// The answers in flight share this size.
const WINDOW_BYTES: usize = 1 << 20;
const MAX_ANSWER_BYTES: usize = 256 << 10;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The messages up to this sequence may still arrive by multicast, or a retry is backing off.
    Delayed(Sequence),
    Queued,
    InFlight,
}

#[derive(Default)]
pub(crate) struct FetchQueue {
    phases: FxHashMap<GroupName, Phase>,
    /// May hold groups that have left [`Phase::Queued`].
    queue: VecDeque<GroupName>,
    timers: Timers<GroupName>,
    in_flight_count: usize,
}

impl FetchQueue {
    /// Fetches after `deadline`, unless the group reaches `awaited` first or already has a fetch scheduled.
    pub fn delay_fetch(&mut self, group: &GroupName, awaited: Sequence, get_deadline: impl FnOnce() -> Time) {
        if !self.phases.contains_key(group) {
            self.phases.insert(group.clone(), Phase::Delayed(awaited));
            self.timers.set(group.clone(), get_deadline());
        }
    }

    /// Fetches as soon as the window allows.
    pub fn queue_fetch(&mut self, group: &GroupName) {
        if matches!(self.phases.get(group), None | Some(Phase::Delayed(_))) {
            self.timers.cancel(group);
            self.phases.insert(group.clone(), Phase::Queued);
            self.queue.push_back(group.clone());
        }
    }

    /// Forgets the fetch of `group`, and returns whether it was in flight.
    pub fn cancel_fetch(&mut self, group: &GroupName) -> bool {
        let Some(phase) = self.phases.remove(group) else { return false };
        self.timers.cancel(group);
        self.in_flight_count -= usize::from(phase == Phase::InFlight);
        phase == Phase::InFlight
    }

    /// Returns a group whose delay or fetch has timed out, with the sequence that it should have reached.
    pub fn pop_due(&mut self, now: Time) -> Option<(GroupName, Sequence)> {
        let group = self.timers.pop_due(now)?;
        let awaited =
            if let Some(&Phase::Delayed(awaited)) = self.phases.get(&group) { awaited } else { Sequence::MAX };
        self.cancel_fetch(&group);
        Some((group, awaited))
    }

    /// Returns the next group to fetch and the size limit of the answer.
    pub fn start_fetch(&mut self, now: Time) -> Option<(GroupName, u32)> {
        while self.in_flight_count < MAX_IN_FLIGHT_COUNT {
            let group = self.queue.pop_front()?;
            if let Some(phase @ Phase::Queued) = self.phases.get_mut(&group) {
                *phase = Phase::InFlight;
                self.in_flight_count += 1;
                self.timers.set(group.clone(), now + ANSWER_TIMEOUT);
                let share_count = (self.in_flight_count + self.queue.len()).min(MAX_IN_FLIGHT_COUNT);
                return Some((group, (WINDOW_BYTES / share_count).min(MAX_ANSWER_BYTES) as u32));
            }
        }
        None
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_earliest()
    }
}
