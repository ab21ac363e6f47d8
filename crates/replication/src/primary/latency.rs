//! Finds the one replica, possibly the primary, whose appends take much longer than those of the others.

use super::Primary;
use super::follower::{Follower, STALL_TIMEOUT};
use crate::environment::Environment;
use listcast_directory::{Context, ShardReport};
use listcast_wire::{Endpoint, Time};
use std::time::Duration;

/// A peer is slow if it takes twice as long as the others, and this much more.
const SLOW_MARGIN: Duration = Duration::from_millis(100);
const COMPARISON_INTERVAL: Duration = Duration::from_millis(100);
const MAX_COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// A report needs comparisons that are slow for this long.
pub(super) const SLOW_DURATION: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct LatencyCheck {
    /// The duration of the latest local sync.
    pub sync_latency: Duration,
    comparison_time: Time,
    /// The replica that recent comparisons have found slow, and for how long, less a quarter of the time between.
    outlier: Option<(Endpoint, Duration)>,
    /// The reports about the local disk since its last fast sync.
    local_report_count: u32,
}

impl LatencyCheck {
    /// Returns whether the controllers have ignored a report about the local disk. They move the replicas of only one
    /// slow host at a time, but a handover needs no copy.
    pub fn must_resign(&self) -> bool {
        self.local_report_count > 1
    }

    pub fn is_outlier(&self, replica: Endpoint) -> bool {
        self.outlier.is_some_and(|(outlier, _)| outlier == replica)
    }
}

pub(super) fn is_much_slower(latency: Duration, other_latency: Duration) -> bool {
    latency > 2 * other_latency + SLOW_MARGIN
}

impl Primary {
    /// Compares the replicas if that is due. It sets no timer, so an idle shard measures nothing.
    pub(super) fn check_latency(&mut self, environment: &mut Environment) {
        if self.batcher.release_time >= self.latency_check.comparison_time + COMPARISON_INTERVAL {
            self.compare_replicas(environment);
        }
    }

    /// Returns the duration of the latest local sync, or of the running one if that is longer.
    pub(super) fn get_local_latency(&self, now: Time) -> Duration {
        self.latency_check.sync_latency.max(self.local_waiting_since.map_or(Duration::ZERO, |since| now - since))
    }

    /// Returns when the running local sync counts as stalled. A handover helps only if a follower's disk is much faster.
    pub(super) fn get_local_stall_deadline(&self, now: Time) -> Option<Time> {
        let since = self.local_waiting_since?;
        let latencies = self.followers.iter().filter(|next| next.is_measured()).map(|next| next.get_ack_latency(now));
        Some(since + STALL_TIMEOUT.max(2 * latencies.min().unwrap_or_default() + SLOW_MARGIN))
    }

    fn compare_replicas(&mut self, environment: &mut Environment) {
        let floor_latency = self.get_floor_latency(environment.context);
        let local_latency = self.get_local_latency(environment.context.now);
        let (context, check) = (environment.context, &mut self.latency_check);
        let followers = self.followers.iter().filter(|follower| follower.is_measured());
        let mut latencies: Vec<_> =
            followers.map(|follower| (follower.get_latency(context.now), follower.endpoint)).collect();
        latencies.push((local_latency, context.local));
        latencies.sort_unstable();
        // After an idle time, the latest samples may be those of the previous comparison.
        let interval = context.now - std::mem::replace(&mut check.comparison_time, context.now);
        let previous_outlier = check.outlier.take().filter(|_| interval < MAX_COMPARISON_INTERVAL);
        let [.., (other_latency, _), (latency, replica)] = latencies[..] else { return };
        // A slow follower is suspended, so it must not hide a slow primary.
        let is_local_slow = is_much_slower(local_latency, floor_latency);
        check.local_report_count *= u32::from(is_local_slow);
        let (other_latency, latency, replica) = match is_local_slow {
            true => (floor_latency, local_latency, context.local),
            false => (other_latency, latency, replica),
        };
        let distance =
            if replica == context.local { Duration::ZERO } else { context.get_round_trip(replica).smoothed_time() };
        let is_common = !is_local_slow && context.now < environment.host.round_trips.common_lateness_deadline;
        if !is_common && is_much_slower(latency.saturating_sub(distance), other_latency) {
            match previous_outlier.filter(|(previous, _)| *previous == replica) {
                Some((_, slow_time)) if slow_time + interval >= SLOW_DURATION => {
                    check.local_report_count += u32::from(is_local_slow);
                    if check.must_resign() {
                        environment.host.disk_watch.mark_slow(context.now);
                    }
                    self.report_slow(environment, replica, latency)
                }
                outlier => check.outlier = Some((replica, outlier.map_or(Duration::ZERO, |(_, time)| time + interval))),
            }
        } else {
            // A failing disk also has fast syncs, so one of them does not clear it.
            check.outlier =
                previous_outlier.and_then(|(outlier, time)| Some((outlier, time.checked_sub(interval / 4)?)));
        }
    }

    pub(super) fn report_slow(&self, environment: &mut Environment, replica: Endpoint, latency: Duration) {
        let (shard, epoch) = (self.assignment.shard, self.assignment.epoch);
        tracing::debug!(%shard, ?replica, ?latency, "a replica is much slower than the others");
        environment.send_report(ShardReport::Slow { shard, epoch, replica, latency });
    }

    /// Returns whether `follower` is much slower than all other followers, and so should not become the primary.
    /// That does not apply to one that would bring the shard to its home site, however distant that is.
    pub(super) fn is_slow(&self, context: &Context, follower: &Follower) -> bool {
        let home_site = context.directory.homes().find_site(self.assignment.shard);
        let is_at_home = |peer: Endpoint| {
            context.directory.get_peer(peer.index).is_some_and(|record| Some(record.site) == home_site)
        };
        if is_at_home(follower.endpoint) && !is_at_home(context.local) {
            return false;
        }
        let others = self.followers.iter().filter(|other| other.endpoint != follower.endpoint);
        let other_latency = others.map(|other| other.latency.smoothed_time()).max();
        other_latency.is_some_and(|latency| is_much_slower(follower.latency.smoothed_time(), latency))
    }
}
