//! Pauses the sends to a group while its multicasts wait on congested links to all next hops, or for the sender's own subscriber.
//!
//! One next hop that keeps up ends the pause, and a single one never starts it, so no slow member slows another's sends.

use listcast_group::GroupName;
use listcast_wire::{Endpoint, Time};
use std::time::Duration;

/// The paused groups together keep this rate of deliveries. Members that take less catch up from the shard.
const MIN_DELIVERED_BYTES_PER_SECOND: f32 = 2e6;
/// With this many paused groups, the sender's fan-out as a whole is behind, and the sends to all groups wait.
const MAX_PAUSED_GROUP_COUNT: usize = 16;

struct Pause {
    group: GroupName,
    /// Those of the group's last multicast that had a backlog.
    next_hops: Vec<Endpoint>,
    max_end_time: Time,
}

/// In the order of their `max_end_time`.
#[derive(Default)]
pub(crate) struct FanOutPauses(Vec<Pause>);

impl FanOutPauses {
    pub fn is_paused(&self, group: &GroupName) -> bool {
        self.are_all_paused() || self.0.iter().any(|pause| pause.group == *group)
    }

    pub fn are_all_paused(&self) -> bool {
        self.0.len() >= MAX_PAUSED_GROUP_COUNT
    }

    /// Records that a multicast, which owes `delivered_bytes` in all, waits on the links to `next_hops`.
    pub fn pause_group(&mut self, now: Time, group: GroupName, next_hops: Vec<Endpoint>, delivered_bytes: usize) {
        let start_time = self.0.last().map_or(now, |pause| pause.max_end_time.max(now));
        let duration = Duration::from_secs_f32(delivered_bytes as f32 / MIN_DELIVERED_BYTES_PER_SECOND);
        self.0.retain(|pause| pause.group != group);
        self.0.push(Pause { group, next_hops, max_end_time: start_time + duration });
    }

    /// Returns the groups whose pause has ended.
    pub fn take_resumed_groups(&mut self, now: Time, has_backlog: impl Fn(Endpoint) -> bool) -> Vec<GroupName> {
        let has_ended =
            |pause: &mut Pause| pause.max_end_time <= now || !pause.next_hops.iter().copied().all(&has_backlog);
        self.0.extract_if(.., has_ended).map(|pause| pause.group).collect()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.0.first().map(|pause| pause.max_end_time)
    }
}
