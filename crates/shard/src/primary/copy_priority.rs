//! Gives a copy that restores a replica priority over new calls, if the two compete. See `journal/copy-priority.md`.
//!
//! During a priority period the copy has a larger window, and its shard is throttled: batches are `THROTTLED_INTERVAL`
//! apart. The callers' admission control reacts to that latency with smaller windows, so the excess calls never reach
//! the primary. [`crate::contention`] asks the other shards that load the host to do the same.

use super::follower::Follower;
use super::{Leader, Primary};
use crate::contention::Traffic;
use listcast_wire::Time;
use std::time::Duration;

/// Below the 500 ms from which a caller also limits its calls to other shards.
pub(super) const THROTTLED_INTERVAL: Duration = Duration::from_millis(400);
/// A sample precedes each priority period, so a shorter copy never delays a call.
const SAMPLE_DURATION: Duration = Duration::from_millis(500);
const PRIORITY_DURATION: Duration = Duration::from_secs(5);
/// For how long one request of another host throttles this shard.
const YIELD_DURATION: Duration = Duration::from_secs(2);
/// A copy without an acknowledged part for this long waits for its learner, and fewer calls would not help it.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// If every backup acknowledges this much later than at its fastest, the primary's CPU or uplink is saturated.
const MIN_QUEUEING_DELAY: Duration = Duration::from_millis(30);
/// If the host's copies get more than this multiple of its calls' bytes, fewer calls would gain them little.
const MAX_COPY_TO_CALL_RATIO: u64 = 5;

#[derive(Clone, Copy, Default)]
enum Phase {
    /// No copy is restoring a replica.
    #[default]
    Idle,
    /// With the end of the sample, and the host's traffic at its start.
    Sampling(Time, Traffic),
    /// With the end of the priority period.
    Prioritized(Time),
}

#[derive(Default)]
pub(super) struct CopyPriority {
    phase: Phase,
    /// Until when this shard yields to the copy of another one.
    yield_deadline: Option<Time>,
}

impl CopyPriority {
    pub fn has_priority(&self) -> bool {
        matches!(self.phase, Phase::Prioritized(_))
    }
}

impl Primary {
    pub(super) fn is_throttled(&self) -> bool {
        (self.copy_priority.has_priority() || self.copy_priority.yield_deadline.is_some()) && self.is_serving()
    }

    /// Only a saturated shard starts to yield, so one slow host cannot delay the calls of a healthy shard.
    pub fn handle_yield_request(&mut self, now: Time) {
        if self.copy_priority.yield_deadline > Some(now) || self.get_queueing_delay() >= Some(MIN_QUEUEING_DELAY) {
            self.copy_priority.yield_deadline = Some(now + YIELD_DURATION);
        }
    }

    /// Returns the smallest queueing delay of the backups, if there is one.
    fn get_queueing_delay(&self) -> Option<Duration> {
        self.followers.iter().filter_map(Follower::get_queueing_delay).min()
    }
}

impl Leader<'_> {
    /// Advances the phase. It needs no timer, because a delayed batch has one.
    pub(super) fn update_copy_priority(&mut self) {
        let now = self.context.now;
        self.primary.copy_priority.yield_deadline.take_if(|deadline| *deadline <= now);
        self.primary.copy_priority.phase = match self.primary.copy_priority.phase {
            _ if !self.is_restoring_replica() => Phase::Idle,
            phase @ (Phase::Sampling(end_time, _) | Phase::Prioritized(end_time)) if now < end_time => phase,
            Phase::Sampling(_, initial_traffic) if self.is_copy_starved(initial_traffic) => {
                self.environment.statistics.copy_priority_count += 1;
                Phase::Prioritized(now + PRIORITY_DURATION)
            }
            _ => Phase::Sampling(now + SAMPLE_DURATION, self.environment.contention.traffic),
        };
        if self.primary.copy_priority.has_priority() {
            self.environment.contention.open_window(now);
        }
    }

    /// Returns whether the shard lacks a replica and a copy is making progress. A copy that only moves a replica can wait.
    fn is_restoring_replica(&self) -> bool {
        let (assignment, now) = (&self.primary.assignment, self.context.now);
        let mut progress_times = self.primary.followers.iter().filter_map(Follower::get_copy_progress_time);
        progress_times.any(|time| now - time < PROGRESS_TIMEOUT)
            && assignment.get_members().len() < assignment.get_replica_count(self.context.directory.settings())
    }

    fn is_copy_starved(&self, initial_traffic: Traffic) -> bool {
        let traffic = self.environment.contention.traffic;
        let call_bytes = traffic.call_bytes - initial_traffic.call_bytes;
        let copy_bytes = traffic.copy_bytes - initial_traffic.copy_bytes;
        (1..=MAX_COPY_TO_CALL_RATIO * call_bytes).contains(&copy_bytes)
            && self.primary.get_queueing_delay().is_none_or(|delay| delay >= MIN_QUEUEING_DELAY)
    }
}
