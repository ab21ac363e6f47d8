//! Moves the primary's work from a machine that is short of CPU to that of a backup which has more to spare.
//!
//! Every send of a shard waits twice in its primary's run queue. See `journal/slice-tail.md`.

use super::Primary;
use super::follower::Follower;
use crate::StateMachine;
use crate::copy::ShardCopy;
use crate::environment::Environment;
use listcast_wire::{Backoff, Endpoint};
use std::time::Duration;

/// A machine that is idle for less of the time is short of CPU.
const SHORTAGE_IDLE_PERCENT: u8 = 20;
/// A successor needs this much more idle time, so that it is still the less busy one with the primary's work.
const MARGIN_PERCENT: u8 = 12;
/// The shortage must last about this long. The jitter keeps several primaries from choosing one machine at once.
const SHORTAGE_DURATION: Duration = Duration::from_secs(6);

/// Returns whether the primary's work would make `follower` short of CPU, and busier than the present primary.
pub(super) fn lacks_cpu(environment: &Environment, follower: &Follower) -> bool {
    let percents = follower.idle_percent.zip(environment.host.cpu_load.idle_percent);
    percents.is_some_and(|(percent, local_percent)| percent < local_percent.min(SHORTAGE_IDLE_PERCENT) + MARGIN_PERCENT)
}

impl Primary {
    /// Hands the shard over if that is due. It sets no timer, so an idle shard never moves.
    pub(super) fn check_cpu_shortage<M: StateMachine>(
        &mut self,
        environment: &mut Environment,
        copy: &mut ShardCopy<M>,
    ) {
        let now = environment.context.now;
        let Some(successor) = self.find_idle_successor(environment) else { return self.shortage_deadline = None };
        let create_deadline =
            || now + Backoff::add_jitter(SHORTAGE_DURATION, now.0.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        if now >= *self.shortage_deadline.get_or_insert_with(create_deadline) {
            tracing::warn!(shard = %self.assignment.shard, "handing the shard over to a machine with more idle CPU");
            self.begin_resignation(environment, copy, successor);
        }
    }

    fn find_idle_successor(&self, environment: &Environment) -> Option<Endpoint> {
        environment
            .host
            .cpu_load
            .idle_percent
            .filter(|&percent| percent < SHORTAGE_IDLE_PERCENT && self.is_steady())?;
        let get_site =
            |endpoint: Endpoint| environment.context.directory.get_peer(endpoint.index).map(|peer| peer.site);
        let is_acceptable = |follower: &&Follower| {
            follower.idle_percent.is_some()
                && !self.is_slow(environment, follower)
                && environment.is_up(follower.endpoint)
                && get_site(follower.endpoint) == get_site(environment.context.local)
        };
        Some(self.followers.iter().filter(is_acceptable).max_by_key(|follower| follower.idle_percent)?.endpoint)
    }
}
