//! Finds out whether a primary's commits are slow because of its own link or CPU.
//!
//! Latency alone may be distance. So while even the fastest backup is slow, that backup measures its own round trips to
//! the other members, and the primary compares them with its round trip to that backup.

use super::Primary;
use super::follower::Follower;
use crate::environment::Environment;
use crate::message::ToBackup;
use listcast_directory::ShardReport;
use listcast_wire::{Lane, Time};
use std::time::Duration;

/// A peer is slow if it takes twice as long as the others, and this much more.
const SLOW_MARGIN: Duration = Duration::from_millis(100);
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
/// The consecutive measurements that a report needs.
const SLOW_MEASUREMENT_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct LatencyCheck {
    next_measurement_time: Time,
    slow_count: u32,
}

fn is_much_slower(latency: Duration, other_latency: Duration) -> bool {
    latency > 2 * other_latency + SLOW_MARGIN
}

impl Primary {
    /// Starts a measurement if one is due. It sets no timer, so an idle shard measures nothing.
    pub(super) fn check_latency(&mut self, environment: &mut Environment) {
        let (now, check) = (environment.context.now, &mut self.latency_check);
        let [fastest, others @ ..] = &self.followers[..] else { return };
        if fastest.latency.smoothed_time() <= SLOW_MARGIN {
            check.slow_count = 0;
        } else if self.is_settled && self.batcher.release_time >= check.next_measurement_time && !others.is_empty() {
            check.next_measurement_time = now + MEASUREMENT_INTERVAL;
            let members = others.iter().map(|follower| follower.endpoint).collect();
            fastest.send_message(environment, Lane::Data, ToBackup::MeasureRoundTrip { token: now.0, members });
        }
    }

    pub(super) fn handle_round_trip(&mut self, environment: &mut Environment, token: u64, microseconds: u32) {
        let backup_time = Duration::from_micros(microseconds.into());
        let own_time = (environment.context.now - Time(token)).saturating_sub(backup_time);
        let check = &mut self.latency_check;
        check.slow_count = if is_much_slower(own_time, backup_time) { check.slow_count + 1 } else { 0 };
        if check.slow_count >= SLOW_MEASUREMENT_COUNT {
            check.slow_count = 0;
            let (shard, epoch) = (self.assignment.shard, self.assignment.epoch);
            environment.send_report(ShardReport::Slow { shard, epoch, replica: environment.context.local });
        }
    }

    /// Returns whether `follower` is much slower than all other followers, and so should not become the primary.
    pub(super) fn is_slow(&self, follower: &Follower) -> bool {
        let others = self.followers.iter().filter(|other| other.endpoint != follower.endpoint);
        let other_latency = others.map(|other| other.latency.smoothed_time()).max();
        other_latency.is_some_and(|latency| is_much_slower(follower.latency.smoothed_time(), latency))
    }
}
