//! The completeness rule: a primary keeps notifying each live member that has not reported the last event that it is
//! owed, and the member fetches what it lacks.
//!
//! Inputs only change state and deadlines. [`Server::run_reconciler`] does the work, in turns and within one budget.
//! All of this state is soft: a new primary rebuilds it from the replicated positions.

mod check_budget;
mod checks;
mod edges;
mod fan_out;
mod fan_out_window;
mod fetches;
mod lag_index;
mod readers;
mod reads;
mod repairs;
mod statuses;
mod turn_queue;
mod watch;

use super::Server;
use super::scans::Scan;
use crate::state::hash_ordered_map::HashPrefix;
pub(crate) use check_budget::CheckBudget;
pub(super) use fan_out::share_relays;
use lag_index::LagIndex;
use listcast_directory::DirectoryUpdate;
use listcast_group::GroupName;
use listcast_wire::{PeerIndex, RateBudget, Time, Timers};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use turn_queue::TurnQueue;

/// The budget refills at 125 MB/s, and holds 2 MB.
const TIME_PER_BYTE: Duration = Duration::from_nanos(8);
const BURST_DURATION: Duration = Duration::from_millis(16);
/// What a frame costs besides its size. It may need a key agreement, so at most 7,600 leave in a second.
const FRAME_COST_BYTES: usize = 16 << 10;
/// What it costs to look at a group, and at one of its recipients.
const GROUP_COST_BYTES: usize = 512;
const RECIPIENT_COST_BYTES: usize = 16;

#[derive(Default)]
pub(super) struct Reconciler {
    watches: watch::Watches,
    /// The groups whose check is due.
    due_groups: VecDeque<GroupName>,
    lag_index: LagIndex,
    routes: edges::Routes,
    /// The peers that have just arrived. They have really missed what they do not report, so overload defers no reminder.
    arrivals: Timers<PeerIndex>,
    statuses: TurnQueue<statuses::QueuedStatuses>,
    fetches: fetches::QueuedFetches,
    reads: reads::BatchReads,
    large_group_timers: Timers<(repairs::Task, GroupName)>,
    /// From this time on, no large group's window is full.
    full_window_deadline: Time,
    budget: RateBudget,
    overload_reminder_budget: RateBudget,
    /// Set while work waits for the budget or for commits.
    resume_time: Option<Time>,
}

impl Reconciler {
    pub fn poll_timeout(&self) -> Option<Time> {
        let deadlines = [self.watches.poll_timeout(), self.large_group_timers.get_earliest()];
        self.resume_time.or(deadlines.into_iter().flatten().min())
    }
}

impl Server<'_> {
    fn charge_budget(&mut self, byte_count: usize) {
        let cost = TIME_PER_BYTE * u32::try_from(byte_count).unwrap_or(u32::MAX);
        self.service.reconciler.budget.charge_cost(self.context.now, cost);
    }

    /// Checks every group of `range` in which somebody is behind, because an earlier primary's notifications or the directory's
    /// events may have been missed. Members repeat their recent reports to a new primary, so few need a reminder by then.
    pub(super) fn watch_groups(&mut self, range: Range<HashPrefix>) {
        for (name, group) in self.state.groups.iter_range(range) {
            if group.iter_recipients().any(|recipient| watch::is_behind(recipient, group.last_sequence)) {
                self.service.reconciler.watches.record_change(self.context, name, group, self.log.get_last_index());
            }
        }
    }

    /// Tells the peers that have arrived of the groups in which they are behind.
    pub(super) fn notify_arrivals(&mut self, update: &DirectoryUpdate) {
        if update.is_reset {
            self.restart_scan(Scan::WatchGroups);
        }
        let (now, arrivals) = (self.context.now, &mut self.service.reconciler.arrivals);
        while arrivals.pop_due(now).is_some() {}
        let end_time =
            now + watch::get_report_timeout(self.context, Default::default()) * checks::MAX_DEFERRAL_COUNT.into();
        update.arrived.iter().for_each(|&index| arrivals.set(index, end_time));
        for record in update.arrived.iter().filter_map(|&index| self.context.directory.get_peer(index)) {
            let prefixes = self.service.reconciler.lag_index.list_groups(record.peer_id);
            let groups = prefixes.into_iter().flat_map(|prefix| self.state.groups.iter_prefix(prefix));
            let groups = groups.filter(|(_, group)| watch::is_peer_behind(group, record.peer_id));
            for name in groups.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
                self.handle_recipient_change(&name, Some(record.peer_id));
            }
        }
    }

    pub(super) fn run_reconciler(&mut self) {
        let now = self.context.now;
        self.service.reconciler.resume_time = None;
        self.resume_edge_requests();
        loop {
            if self.service.reconciler.budget.is_exhausted(now, BURST_DURATION) || self.is_output_blocked() {
                self.service.reconciler.resume_time = Some(now + BURST_DURATION / 4);
                return;
            }
            let turns = [
                self.start_waiting_read(),
                self.serve_fetches(),
                self.send_answers(),
                self.send_statuses(),
                self.check_groups(),
                self.repair_large_group(),
            ];
            if !turns.contains(&true) {
                return;
            }
        }
    }
}
