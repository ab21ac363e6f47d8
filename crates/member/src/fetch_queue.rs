//! Schedules the fetches of groups that are behind, with a bound on the size of the answers in flight.

use listcast_directory::Context;
use listcast_group::protocol::Message;
use listcast_group::{GroupName, Sequence};
use listcast_wire::{Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

/// The answers in flight share this size.
const WINDOW_BYTES: usize = 1 << 20;
const MAX_ANSWER_BYTES: usize = 256 << 10;
/// However many groups wait, one with a long backlog gets this much of the window.
const MIN_SHARE_BYTES: usize = 32 << 10;
/// A group with a short backlog gets at least this much, so at most 256 fetches are in flight.
const MIN_ANSWER_BYTES: usize = 4 << 10;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout doubles while fetches time out, because a slow primary would otherwise queue each answer many times.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The messages up to this sequence may still arrive by multicast, or a retry is backing off.
    Delayed(Sequence),
    Queued,
    /// Holds the size limit of the answer.
    InFlight(u32),
}

#[derive(Default)]
pub(crate) struct FetchQueue {
    phases: FxHashMap<GroupName, Phase>,
    /// May hold groups that have left [`Phase::Queued`].
    queue: VecDeque<GroupName>,
    timers: Timers<GroupName>,
    in_flight_count: usize,
    in_flight_bytes: usize,
    /// The mean size of the messages of the latest answer that had any.
    message_bytes: Option<usize>,
    last_answer_bytes: usize,
    timeout_doubling_count: u32,
    timeout_change_time: Time,
}

impl FetchQueue {
    /// Fetches at the deadline that `get_schedule` returns, unless the group reaches the returned sequence first or
    /// already has a fetch scheduled.
    pub fn delay_fetch(&mut self, group: &GroupName, get_schedule: impl FnOnce() -> (Sequence, Time)) {
        if !self.phases.contains_key(group) {
            let (awaited, deadline) = get_schedule();
            self.phases.insert(group.clone(), Phase::Delayed(awaited));
            self.timers.set(group.clone(), deadline);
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
        let Phase::InFlight(max_bytes) = phase else { return false };
        self.in_flight_count -= 1;
        self.in_flight_bytes -= max_bytes as usize;
        true
    }

    /// Ends the fetch of `group`, which `messages` have answered.
    pub fn finish_fetch(&mut self, group: &GroupName, messages: &[Message]) {
        self.cancel_fetch(group);
        let total_bytes: usize = messages.iter().map(Message::get_size).sum();
        self.message_bytes = total_bytes.checked_div(messages.len()).or(self.message_bytes);
        self.last_answer_bytes = total_bytes;
    }

    /// Returns whether the window, and not the traffic of the groups, limits the fetches in flight.
    pub fn is_window_limited(&self) -> bool {
        (self.in_flight_bytes >= WINDOW_BYTES && !self.queue.is_empty())
            || (self.in_flight_count > 0 && self.last_answer_bytes >= MAX_ANSWER_BYTES)
    }

    /// Returns a group whose delay or fetch has timed out, with the sequence that it should have reached.
    pub fn pop_due(&mut self, now: Time) -> Option<(GroupName, Sequence)> {
        let group = self.timers.pop_due(now)?;
        let awaited =
            if let Some(&Phase::Delayed(awaited)) = self.phases.get(&group) { awaited } else { Sequence::MAX };
        // Fetches that started before the latest doubling are no evidence for another.
        if self.cancel_fetch(&group) && now - self.timeout_change_time >= self.get_answer_timeout() {
            self.timeout_doubling_count = (self.timeout_doubling_count + 1).min(MAX_TIMEOUT_DOUBLINGS);
            self.timeout_change_time = now;
        }
        Some((group, awaited))
    }

    fn get_answer_timeout(&self) -> Duration {
        ANSWER_TIMEOUT * (1 << self.timeout_doubling_count)
    }

    /// Halves the timeout for each period of twice its length in which no fetch has timed out.
    fn decay_answer_timeout(&mut self, now: Time) {
        while self.timeout_doubling_count > 0 && now - self.timeout_change_time >= 2 * self.get_answer_timeout() {
            self.timeout_change_time = self.timeout_change_time + 2 * self.get_answer_timeout();
            self.timeout_doubling_count -= 1;
        }
    }

    /// Returns the next group to fetch and the size limit of the answer. `count_missing` returns the number of messages
    /// that a group is known to lack.
    pub fn start_fetch(
        &mut self,
        context: &Context,
        count_missing: impl Fn(&GroupName) -> u64,
    ) -> Option<(GroupName, u32)> {
        while self.in_flight_bytes < WINDOW_BYTES {
            let group = self.queue.pop_front()?;
            if self.phases.get(&group) == Some(&Phase::Queued) {
                let max_payload_bytes = context.directory.settings().max_payload_bytes as usize;
                let max_bytes = self.choose_answer_bytes(count_missing(&group), max_payload_bytes);
                self.phases.insert(group.clone(), Phase::InFlight(max_bytes as u32));
                self.in_flight_count += 1;
                self.in_flight_bytes += max_bytes;
                self.decay_answer_timeout(context.now);
                self.timers.set(group.clone(), context.now + self.get_answer_timeout());
                return Some((group, max_bytes as u32));
            }
        }
        None
    }

    /// Returns an equal share of the window, or less if many groups wait and this one is expected to need less.
    /// An estimate that is too low costs another round trip.
    fn choose_answer_bytes(&self, missing_count: u64, max_payload_bytes: usize) -> usize {
        let share_bytes = WINDOW_BYTES / (self.in_flight_count + self.queue.len() + 1);
        let message_bytes = self.message_bytes.unwrap_or(MIN_SHARE_BYTES);
        let expected_bytes = (missing_count.min(MIN_SHARE_BYTES as u64) as usize).saturating_mul(message_bytes);
        // An answer has at least one message, whatever its limit.
        let needed_bytes = expected_bytes.max(max_payload_bytes).clamp(MIN_ANSWER_BYTES, MIN_SHARE_BYTES);
        share_bytes.clamp(needed_bytes, MAX_ANSWER_BYTES)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_earliest()
    }
}
