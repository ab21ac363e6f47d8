//! Join bursts, and the growth of a large group.

use super::{
    Driver, Machine,
    application::{Action, Application, Call},
};
use crate::phase::ScheduledPhase;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rustc_hash::FxHashSet;
use std::{collections::VecDeque, sync::Arc};

/// One change in this many is the leave of an earlier joiner. Initial members never leave, because they send.
const CHANGES_PER_LEAVE: usize = 4;

pub struct MembershipState {
    random: Xoshiro256PlusPlus,
    /// Each peer joins a group at most once.
    joined_pairs: FxHashSet<(u32, u32)>,
    /// The joiners that have not left, oldest first, with their groups.
    joiners: VecDeque<(Arc<Application>, u32)>,
}

impl MembershipState {
    pub fn new(seed: u64, machine: Machine) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32) ^ u64::from(machine.index));
        Self { random, joined_pairs: FxHashSet::default(), joiners: VecDeque::new() }
    }
}

impl Driver {
    /// Makes this machine's share of the phase's `join_count` changes. Change `n` is a join of group `n`, or a leave.
    pub(super) async fn run_join_burst(&self, phase: &ScheduledPhase) {
        for (local_index, change, scheduled_us) in self.schedule_changes(phase, phase.phase.join_count) {
            self.shared.clock.sleep_until(scheduled_us).await;
            let is_leave = local_index % CHANGES_PER_LEAVE == CHANGES_PER_LEAVE - 1;
            let leaver = is_leave.then(|| self.membership.lock().joiners.pop_front()).flatten();
            let group = change % self.shared.workload.regular_group_count();
            if let Some((application, group)) = leaver.filter(|(application, _)| application.is_online()) {
                application.queue_call(Call { action: Action::Leave(group), phase: phase.index, scheduled_us }).await;
            } else if let Some(application) = self.choose_joiner(group) {
                application.queue_call(Call { action: Action::Join(group), phase: phase.index, scheduled_us }).await;
                self.membership.lock().joiners.push_back((application, group));
            }
        }
    }

    /// Makes this machine's share of the phase's `growth_count` joins of the last large group.
    pub(super) async fn run_group_growth(&self, phase: &ScheduledPhase) {
        let Some(group) = self.shared.workload.large_groups().last() else { return };
        for (_, _, scheduled_us) in self.schedule_changes(phase, phase.phase.growth_count) {
            self.shared.clock.sleep_until(scheduled_us).await;
            if let Some(application) = self.choose_joiner(group) {
                application.queue_call(Call { action: Action::Join(group), phase: phase.index, scheduled_us }).await;
            }
        }
    }

    /// Spreads `count` changes over the phase, and returns this machine's with their local index, number and time.
    fn schedule_changes(&self, phase: &ScheduledPhase, count: u32) -> impl Iterator<Item = (usize, u32, u64)> {
        let changes = (self.machine.index..count).step_by(self.machine.count as usize).enumerate();
        changes.map(move |(index, change)| (index, change, phase.get_time_us(f64::from(change) / f64::from(count))))
    }

    /// Returns an online application that has never been in `group`, if there is one.
    fn choose_joiner(&self, group: u32) -> Option<Arc<Application>> {
        let (roster, node_count) = (self.shared.workload.get_roster(group), self.applications.len());
        let mut state = self.membership.lock();
        let start = state.random.random_range(0..node_count);
        (start..node_count).chain(0..start).map(|index| self.get_application(index)).find(|application| {
            application.is_online()
                && roster.can_join(application.peer)
                && state.joined_pairs.insert((application.peer, group))
        })
    }
}
