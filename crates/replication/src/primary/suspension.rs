//! Keeps a follower that is slow, stalls or fails to write out of the write quorum, until it has been healthy for a
//! while. See `journal/bugs/bug-335-slow-backup-delays-sends.md`.
//!
//! A suspended follower still receives the log, which measures it. An idle shard appends empty entries for that.

use super::Primary;
use super::follower::{Follower, STALL_TIMEOUT};
use super::latency::{SLOW_DURATION, is_much_slower};
use crate::StateMachine;
use crate::copy::ShardCopy;
use crate::environment::Environment;
use listcast_directory::{Context, Directory, PeerState};
use listcast_wire::{Backoff, DirectoryVersion, Endpoint, Time};
use smallvec::SmallVec;
use std::time::Duration;

/// A suspension ends after this long without a symptom. The time doubles with each suspension, within these limits.
const MIN_RECOVERY_DURATION: Duration = Duration::from_secs(1);
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(32);
/// The doubling starts over after this long without a suspension.
const BACKOFF_LIFETIME: Duration = Duration::from_secs(120);
/// The accumulated delay decays by this fraction of the elapsed time.
const DELAY_DECAY_DIVISOR: u32 = 4;
/// While symptoms last, the interval between empty entries is this fraction of the suspension's age, within the limits.
const SAMPLE_INTERVAL_DIVISOR: u32 = 8;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Suspension {
    /// Whether the follower's `last_latency` has yet to be evaluated.
    pub has_new_sample: bool,
    /// When the delay that its slow samples have accumulated will have decayed.
    decay_time: Time,
    /// Present while the follower is suspended.
    start_time: Option<Time>,
    /// When the latest suspension ends or has ended. It is absent while symptoms last.
    end_time: Option<Time>,
    recovery_duration: Duration,
    backoff: Backoff,
}

impl Suspension {
    pub fn is_active(&self) -> bool {
        self.start_time.is_some()
    }

    /// Returns whether the slow samples have accumulated `SLOW_DURATION`.
    fn add_delay(&mut self, now: Time, delay: Duration) -> bool {
        let max_duration = SLOW_DURATION * DELAY_DECAY_DIVISOR;
        let duration = (self.decay_time.max(now) - now) + delay * DELAY_DECAY_DIVISOR;
        self.decay_time = now + duration.min(max_duration);
        duration >= max_duration
    }

    /// `is_faulty` starts a suspension, and `is_slow` only prolongs one.
    fn update_state(&mut self, now: Time, is_faulty: bool, is_slow: bool) {
        if is_faulty && !self.is_active() {
            if self.end_time.is_some_and(|time| time + BACKOFF_LIFETIME <= now) {
                self.backoff.reset();
            }
            self.recovery_duration = self.backoff.next_delay(MIN_RECOVERY_DURATION, MAX_RECOVERY_DURATION);
            self.start_time = Some(now);
        }
        if !self.is_active() {
            return;
        }
        if is_faulty || is_slow {
            self.end_time = None;
        } else if *self.end_time.get_or_insert(now + self.recovery_duration) <= now {
            (self.start_time, self.decay_time) = (None, now);
        }
    }

    /// Returns the longest time between two samples, if the verdict on the follower is pending or negative.
    fn get_sample_interval(&self, now: Time) -> Option<Duration> {
        let age = self.start_time.filter(|_| self.end_time.is_none()).map_or(Duration::ZERO, |time| now - time);
        (self.is_active() || now < self.decay_time)
            .then(|| (age / SAMPLE_INTERVAL_DIVISOR).clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL))
    }
}

/// The peers whose drain may wait for the copy of a suspended follower. Each activation resets it.
#[derive(Default)]
pub(super) struct Drains {
    directory_version: Option<DirectoryVersion>,
    peers: Vec<Endpoint>,
}

impl Drains {
    /// A peer stops being a storage peer before its drain ends, so the first update counts every draining peer.
    fn update_peers(&mut self, directory: &Directory) {
        let previous_version = self.directory_version.replace(directory.version());
        if previous_version != self.directory_version {
            let draining_peers = directory.iter_peers().filter(|(_, record)| record.state == PeerState::Draining);
            self.peers = draining_peers
                .map(|(index, record)| (record.get_endpoint(index), record.is_storage))
                .filter(|(peer, is_storage)| *is_storage || previous_version.is_none() || self.peers.contains(peer))
                .map(|(peer, _)| peer)
                .collect();
        }
    }
}

impl Primary {
    /// Returns the latency of a write quorum of the fastest replicas that the floor allows.
    pub(super) fn get_floor_latency(&self, context: &Context) -> Duration {
        let followers = self.followers.iter().filter(|follower| follower.is_measured());
        let mut latencies: SmallVec<[Duration; 8]> = followers.map(|next| next.get_latency(context.now)).collect();
        latencies.push(self.get_local_latency(context.now));
        latencies.sort_unstable();
        latencies[context.directory.get_replica_floor().clamp(1, latencies.len()) - 1]
    }

    /// Starts and ends the suspensions, and appends an empty entry if a replica must be measured again.
    pub(super) fn review_suspensions<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &mut ShardCopy<M>,
    ) {
        let (context, now) = (environment.context, environment.context.now);
        let floor_latency = self.get_floor_latency(context);
        // A handover waits while its successor is slow, and an idle shard would never learn that this has ended.
        let preferred = self.assignment.target.first().and_then(|&first| self.find_follower(first));
        let is_handover_deferred = preferred.is_some_and(|follower| {
            follower.is_streaming() && follower.waiting_since.is_none() && self.is_slow(context, follower)
        });
        let needs_samples = is_handover_deferred || self.latency_check.is_outlier(context.local);
        let mut sample_interval = needs_samples.then_some(MIN_SAMPLE_INTERVAL);
        let mut deadlines = SmallVec::<[Time; 8]>::new();
        for follower in &mut self.followers {
            let was_suspended = follower.suspension.is_active();
            review_follower(context, follower, floor_latency);
            self.is_settled &= was_suspended == follower.suspension.is_active();
            deadlines.extend(follower.suspension.end_time);
            deadlines.extend(follower.waiting_since.map(|since| since + STALL_TIMEOUT));
            if follower.is_streaming() && follower.waiting_since.is_none() {
                sample_interval = sample_interval.into_iter().chain(follower.suspension.get_sample_interval(now)).min();
            }
        }
        if let Some(interval) = sample_interval.filter(|_| self.is_activated() && self.is_serving()) {
            let sample_time = self.batcher.release_time + interval;
            deadlines.push(sample_time);
            if sample_time <= now {
                let (mut log, _) = self.open_log(copy);
                log.append_barrier(environment.storage, now);
                log.request_commit(now);
            }
        }
        deadlines.into_iter().filter(|deadline| now < *deadline).for_each(|deadline| self.schedule_review(deadline));
    }

    pub(super) fn is_suspended(&self, endpoint: Endpoint) -> bool {
        self.find_follower(endpoint).is_some_and(|follower| follower.suspension.is_active())
    }

    /// Returns whether commits of `members` would wait for a suspended follower, and no drain may wait for its copy.
    pub(super) fn must_exclude_suspended(
        &mut self,
        &Context { directory, .. }: &Context,
        members: &[Endpoint],
    ) -> bool {
        let healthy_count = members.iter().filter(|&&member| !self.is_suspended(member)).count();
        if directory.settings().get_write_quorum(members.len()) <= healthy_count {
            return false;
        }
        self.drains.update_peers(directory);
        self.drains.peers.iter().all(|&peer| self.is_suspended(peer))
    }
}

fn review_follower(context: &Context, follower: &mut Follower, floor_latency: Duration) {
    let (now, mut is_faulty, mut is_slow) = (context.now, follower.are_writes_failing(), false);
    let has_new_sample = std::mem::take(&mut follower.suspension.has_new_sample);
    if follower.is_streaming() && follower.durable_index > 0 {
        let is_late = |latency: Duration| {
            let distance = || context.get_round_trip(follower.endpoint).smoothed_time();
            is_much_slower(latency, floor_latency) && is_much_slower(latency.saturating_sub(distance()), floor_latency)
        };
        let waiting_time = follower.get_waiting_time(now);
        is_slow = is_late(follower.get_latency(now));
        // `is_stalled` needs retries, which earlier slow samples delay.
        is_faulty |= follower.is_stalled || (waiting_time >= STALL_TIMEOUT && is_late(waiting_time));
        if has_new_sample && is_late(follower.last_latency) {
            is_faulty |= follower.suspension.add_delay(now, follower.last_latency - floor_latency);
        }
    }
    follower.suspension.update_state(now, is_faulty, is_slow);
}
