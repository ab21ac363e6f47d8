//! The groups that wait for the room of one worker. As in the member, live groups get half of the turns.

use listcast_group::GroupName;
use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct PausedGroups {
    backlog_groups: VecDeque<GroupName>,
    /// A group may also be in `backlog_groups`. Its second resumption has no effect, or pauses it again.
    live_groups: VecDeque<GroupName>,
    /// The first groups of a turn may take all the room, so the queues alternate.
    is_backlog_first: bool,
}

impl PausedGroups {
    pub fn is_empty(&self) -> bool {
        self.backlog_groups.is_empty() && self.live_groups.is_empty()
    }

    pub fn push_group(&mut self, group: GroupName) {
        self.backlog_groups.push_back(group);
    }

    /// Lets `group` resume ahead of the backlog.
    pub fn expedite_group(&mut self, group: &GroupName) {
        self.backlog_groups.pop_back_if(|last| last == group);
        self.live_groups.push_back(group.clone());
    }

    /// Removes up to `max_count` groups, in the order in which they resume.
    pub fn take_turn(&mut self, max_count: usize) -> impl Iterator<Item = GroupName> {
        let Self { backlog_groups, live_groups, is_backlog_first } = self;
        *is_backlog_first = !*is_backlog_first;
        let (first, second) =
            if *is_backlog_first { (backlog_groups, live_groups) } else { (live_groups, backlog_groups) };
        let first_count = first.len().min(max_count - second.len().min(max_count / 2));
        let second_count = second.len().min(max_count - first_count);
        first.drain(..first_count).chain(second.drain(..second_count))
    }
}
