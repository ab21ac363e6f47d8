//! Runs the work that concerns all groups, callers or peers in short steps, between which the primary serves calls.
//!
//! A scan visits each entry that exists from its start to its end exactly once.

use super::Server;
use super::calls::Listing;
use super::decommissions::Removal;
use crate::state::group::Sizes;
use crate::state::hash_ordered_map::END_PREFIX;
use listcast_wire::{Threshold, ThresholdKind, Time};
use std::collections::VecDeque;
use std::mem::discriminant;
use std::time::Duration;

const STEP_INTERVAL: Threshold<Duration> =
    Threshold::new(ThresholdKind::Scan, Duration::from_micros(250), Duration::from_millis(10));
const BACKLOGGED_STEP_INTERVAL: Duration = Duration::from_millis(10);

pub(super) enum Scan {
    WatchGroups,
    /// With `keeps_clocks`, it only rebuilds the schedule.
    ScheduleReviews {
        keeps_clocks: bool,
    },
    RunReviews,
    RestoreLivePeers,
    ScheduleNotices,
    FoldNotices,
    ForgetCallers,
    ExpireKeys,
    /// Has the maximum of each size so far.
    FindLargestGroup(Sizes),
    RemovePeers(Removal),
    RemoveLeasedKeys,
    /// Has the sum so far.
    MeasureAbsentBacklog(u64),
    ListGroups(Box<Listing>),
}

#[derive(Default)]
pub(super) struct Scans {
    /// The unfinished scans with their cursors. They take turns.
    queue: VecDeque<(Scan, u32)>,
    next_step_time: Time,
}

impl Scans {
    pub fn iter(&self) -> impl Iterator<Item = &Scan> {
        self.queue.iter().map(|(scan, _)| scan)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.queue.front().map(|_| self.next_step_time)
    }
}

impl Server<'_> {
    /// Runs the first step of `scan`, which is all of it in a small shard, and queues the rest.
    pub(super) fn start_scan(&mut self, scan: Scan) {
        self.run_step(scan, 0);
    }

    /// Starts `scan` in place of an unfinished one of its kind.
    pub(super) fn restart_scan(&mut self, scan: Scan) {
        self.service.scans.queue.retain(|(other, _)| discriminant(other) != discriminant(&scan));
        self.start_scan(scan);
    }

    /// Like [`Self::restart_scan`], but leaves the first step to the timer.
    pub(super) fn requeue_scan(&mut self, scan: Scan) {
        self.service.scans.queue.retain(|(other, _)| discriminant(other) != discriminant(&scan));
        self.service.scans.queue.push_back((scan, 0));
    }

    /// Starts `scan` unless one of its kind is unfinished.
    pub(super) fn request_scan(&mut self, scan: Scan) {
        if self.service.scans.iter().all(|other| discriminant(other) != discriminant(&scan)) {
            self.start_scan(scan);
        }
    }

    pub(super) fn run_scans(&mut self) {
        if self.service.scans.poll_timeout().is_none_or(|time| self.context.now < time) {
            return;
        }
        let is_backlogged = self.is_backlogged();
        self.service.scans.next_step_time =
            self.context.now + if is_backlogged { BACKLOGGED_STEP_INTERVAL } else { STEP_INTERVAL.get() };
        if let Some((scan, cursor)) = self.service.scans.queue.pop_front_if(|_| !is_backlogged) {
            self.run_step(scan, cursor);
        }
    }

    fn run_step(&mut self, mut scan: Scan, cursor: u32) {
        let range = self.state.groups.get_step_range(cursor);
        let mut next_cursor = range.end;
        match &mut scan {
            Scan::WatchGroups => {
                self.drop_revived_groups(range.clone());
                self.watch_groups(range);
            }
            &mut Scan::ScheduleReviews { keeps_clocks } => self.schedule_reviews(range, keeps_clocks),
            Scan::RunReviews => next_cursor = if self.run_reviews() { 0 } else { END_PREFIX },
            Scan::RestoreLivePeers => next_cursor = self.restore_live_peers(cursor).unwrap_or(END_PREFIX),
            Scan::ScheduleNotices => next_cursor = self.schedule_notices(cursor).unwrap_or(END_PREFIX),
            Scan::FoldNotices => next_cursor = self.fold_notices(cursor).unwrap_or(END_PREFIX),
            Scan::ForgetCallers => next_cursor = self.forget_departed_callers(cursor),
            Scan::ExpireKeys => self.expire_keys(range),
            Scan::FindLargestGroup(largest) => self.find_largest_group(range, largest),
            Scan::RemovePeers(removal) => self.remove_peers(range, removal),
            Scan::RemoveLeasedKeys if !self.remove_leased_keys_in_range(range.clone()) => next_cursor = cursor,
            Scan::RemoveLeasedKeys => {}
            Scan::MeasureAbsentBacklog(byte_count) => self.measure_absent_backlog(range, byte_count),
            Scan::ListGroups(listing) => self.list_groups(range, listing),
        }
        if next_cursor < END_PREFIX {
            self.service.scans.queue.push_back((scan, next_cursor));
        }
    }
}
