//! Pauses the sends to a group while its multicasts wait on congested links to all next hops, or for the sender's own subscriber.
//!
//! One next hop that keeps up ends the pause, and a single one never starts it, so no slow member slows another's sends.

use listcast_group::GroupName;
use listcast_wire::{Endpoint, Time};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The paused groups together keep this rate of deliveries. Members that take less catch up from the shard.
const MIN_DELIVERED_BYTES_PER_SECOND: f32 = 2e6;
/// With this many paused groups, the sender's fan-out as a whole may be behind. The sends to all groups then wait, except to those
/// whose multicasts have shown that they do not share the congested links.
const MAX_PAUSED_GROUP_COUNT: usize = 16;
/// Beyond this number, the unaffected groups are forgotten, and each waits for one turn again.
const MAX_UNAFFECTED_GROUP_COUNT: usize = 4096;

struct Pause {
    group: GroupName,
    /// Those of the group's last multicast that had a backlog.
    next_hops: Vec<Endpoint>,
    max_end_time: Time,
}

#[derive(Default)]
pub(crate) struct FanOutPauses {
    /// In the order of their `max_end_time`.
    pauses: Vec<Pause>,
    /// When each group had its first multicast beside these pauses that has not caused one.
    unaffected_groups: FxHashMap<GroupName, Time>,
}

impl FanOutPauses {
    pub fn is_paused(&self, now: Time, group: &GroupName) -> bool {
        self.is_paused_with_all(now, group) || self.pauses.iter().any(|pause| pause.group == *group)
    }

    /// Returns whether `group` waits because many others do. A multicast at `now` has yet to be routed, and proves nothing.
    pub fn is_paused_with_all(&self, now: Time, group: &GroupName) -> bool {
        self.are_all_paused() && self.unaffected_groups.get(group).is_none_or(|&time| time >= now)
    }

    /// Records a multicast of `group`, which [`Self::pause_group`] follows if it waits.
    pub fn record_multicast(&mut self, now: Time, group: &GroupName) {
        if !self.pauses.is_empty() && !self.unaffected_groups.contains_key(group) {
            if self.unaffected_groups.len() >= MAX_UNAFFECTED_GROUP_COUNT {
                self.unaffected_groups.clear();
            }
            self.unaffected_groups.insert(group.clone(), now);
        }
    }

    pub fn are_all_paused(&self) -> bool {
        self.pauses.len() >= MAX_PAUSED_GROUP_COUNT
    }

    /// Records that a multicast, which owes `delivered_bytes` in all, waits on the links to `next_hops`.
    pub fn pause_group(&mut self, now: Time, group: GroupName, next_hops: Vec<Endpoint>, delivered_bytes: usize) {
        let start_time = self.pauses.last().map_or(now, |pause| pause.max_end_time.max(now));
        let duration = Duration::from_secs_f32(delivered_bytes as f32 / MIN_DELIVERED_BYTES_PER_SECOND);
        self.unaffected_groups.remove(&group);
        self.pauses.retain(|pause| pause.group != group);
        self.pauses.push(Pause { group, next_hops, max_end_time: start_time + duration });
    }

    /// Returns the groups whose pause has ended.
    pub fn take_resumed_groups(
        &mut self,
        now: Time,
        has_backlog: impl Fn(&GroupName, Endpoint) -> bool,
    ) -> Vec<GroupName> {
        let has_ended = |pause: &mut Pause| {
            pause.max_end_time <= now || !pause.next_hops.iter().all(|&hop| has_backlog(&pause.group, hop))
        };
        let groups = self.pauses.extract_if(.., has_ended).map(|pause| pause.group).collect();
        if self.pauses.is_empty() {
            self.unaffected_groups = FxHashMap::default();
        }
        groups
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.pauses.first().map(|pause| pause.max_end_time)
    }
}
