//! Stops the commits of a primary that neither all members nor the controllers have confirmed recently, so that a forced
//! recovery from one member has no rival. See `journal/bugs/bug-1412-partitioned-replicas-of-forced-shard.md`.

use super::{Primary, REPORT_INTERVAL};
use crate::environment::Environment;
use listcast_directory::{Assignment, Context, ShardReport};
use listcast_wire::Time;
use std::time::Duration;

/// It is below the time for which a command waits before it forces a shard.
const LEASE_DURATION: Duration = Duration::from_secs(10);

pub(super) struct Lease {
    /// When the last confirmation was requested.
    pub start_time: Time,
    /// An index whose arrival at all members renews the lease, and the time of its release.
    awaited_index: Option<(u64, Time)>,
    /// When the activation that renews it was requested.
    pub request_time: Option<Time>,
}

impl Lease {
    pub fn new(now: Time) -> Self {
        Self { start_time: now, awaited_index: None, request_time: None }
    }
}

impl Primary {
    /// Returns the highest index that may commit.
    pub(super) fn poll_commit_limit(&mut self, context: &Context) -> u64 {
        let members = self.assignment.get_members().iter();
        let shared_index = members.map(|&member| self.get_durable_index(context, member)).min().unwrap_or(0);
        if let Some((_, time)) = self.lease.awaited_index.take_if(|(index, _)| *index <= shared_index) {
            self.lease.start_time = self.lease.start_time.max(time);
        }
        if shared_index < self.batcher.released_index {
            self.lease.awaited_index.get_or_insert((self.batcher.released_index, self.batcher.release_time));
        }
        if context.now - self.lease.start_time < LEASE_DURATION { u64::MAX } else { shared_index }
    }

    /// Activates the present configuration again while a member is late, and the lease is half over.
    pub(super) fn renew_lease(&mut self, environment: &mut Environment) {
        let now = environment.context.now;
        let is_due = self.lease.awaited_index.is_some() && now - self.lease.start_time >= LEASE_DURATION / 2;
        if is_due
            && self.is_activated()
            && self.proposal.is_none()
            && let Some(configuration) = self.assignment.active.clone()
        {
            (self.proposal, self.is_settled, self.next_report_time) = (Some(configuration.clone()), false, now);
            let Assignment { shard, epoch, activation_count, .. } = self.assignment;
            let report = ShardReport::Activate { shard, epoch, activation_count, configuration };
            self.repeat_report(environment, REPORT_INTERVAL, report);
        }
        if self.proposal.is_some() {
            self.lease.request_time.get_or_insert(now);
        }
    }
}
