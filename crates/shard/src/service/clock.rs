//! Advances the shard's clock: before an entry, and by a timer while something waits for it.

use super::Server;
use super::scans::Scan;
use crate::state::entry::{ClockMillis, Entry};
use crate::state::group::{CLOCK_PRECISION_MILLIS, get_tick_millis};
use crate::state::hash_ordered_map::HashPrefix;
use listcast_wire::Time;
use std::time::Duration;

/// A caller that has left the directory is remembered for twice the longest timeout of a client's retries.
const CALLER_LIFETIME_MILLIS: u64 = 2 * 3600 * 1000;
/// An outage shows as a commit that takes this much more than twice as long as the previous one, or as a timer that is
/// late by this or by a quarter of a step.
const MAX_DELAY_MILLIS: u64 = 1000;

#[derive(Default)]
pub(super) struct Clock {
    /// `None` while nothing waits for the clock, so an idle shard has no timer.
    pub deadline: Option<Time>,
    /// The time up to which the clock has been advanced.
    tick_time: Time,
    /// The tick whose commit shows that the shard is available, and how far the clock has advanced since that tick.
    tick_index: u64,
    uncommitted_millis: u64,
    /// Until that tick is committed, the time by which that is requested. Then how long it has taken since.
    request_time: Option<Time>,
    commit_duration: Duration,
    is_commit_late: bool,
    /// The step of that tick.
    tick_millis: u64,
    /// The part of the clock that has turned out to be an outage. Later steps are shorter by as much.
    excess_millis: u64,
    next_caller_scan: ClockMillis,
}

impl Clock {
    pub fn handle_commit(&mut self, now: Time, commit_index: u64) {
        if let Some(request_time) = self.request_time.take_if(|_| self.tick_index <= commit_index) {
            let previous_duration = std::mem::replace(&mut self.commit_duration, now - request_time);
            self.is_commit_late =
                self.commit_duration > 2 * previous_duration + Duration::from_millis(MAX_DELAY_MILLIS);
        }
    }

    /// Returns the time since the last tick that does not look like an outage. The ticks during a commit count two steps at most.
    fn measure_step(&mut self, now: Time, step_millis: u64) -> u64 {
        let elapsed_millis = (now - self.tick_time).as_millis() as u64;
        self.tick_time = self.tick_time + Duration::from_millis(elapsed_millis);
        let tolerance = Duration::from_millis((step_millis / 4).clamp(CLOCK_PRECISION_MILLIS, MAX_DELAY_MILLIS));
        if std::mem::take(&mut self.is_commit_late) {
            self.excess_millis += self.tick_millis + self.uncommitted_millis;
            return 0;
        }
        if self.deadline.is_some_and(|deadline| deadline + tolerance < now) {
            return 0;
        }
        let max_millis = CLOCK_PRECISION_MILLIS.max(2 * step_millis).saturating_sub(self.uncommitted_millis);
        elapsed_millis.min(max_millis)
    }
}

impl Server<'_> {
    pub(super) fn start_clock(&mut self) {
        self.service.clock.tick_time = self.context.now;
        self.refresh_clock();
        self.arm_tick();
    }

    /// Returns the `saved_at_ms` of a message that is saved now. Nothing in the shard depends on the wall clock.
    pub(super) fn read_save_time(&self) -> Option<u64> {
        let read_millis = || (self.environment.read_wall_clock)(self.context.now).as_millis() as u64;
        self.context.directory.is_version_5_active().then(read_millis)
    }

    pub(super) fn get_cluster_retention_millis(&self) -> u64 {
        self.context.directory.settings().retention.as_millis() as u64
    }

    /// Returns a lower bound of the time since an entry that was appended at `clock`.
    pub(super) fn get_age_millis(&self, clock: ClockMillis) -> u64 {
        let millis = (self.context.now - self.service.clock.tick_time).as_millis() as u64;
        (self.state.header.clock.saturating_sub(clock) + millis).saturating_sub(CLOCK_PRECISION_MILLIS)
    }

    fn get_step_millis(&self) -> u64 {
        let cluster_millis = get_tick_millis(self.get_cluster_retention_millis());
        self.service.reviews.get_step_millis().map_or(cluster_millis, |millis| millis.min(cluster_millis))
    }

    /// Sets the timer to the next step of the clock or, if that is sooner, to the next review.
    pub(super) fn arm_tick(&mut self) {
        let review_delay = self.service.reviews.get_next_clock().map(|due| due.saturating_sub(self.state.header.clock));
        let delay = self.get_step_millis().min(review_delay.unwrap_or(u64::MAX)).max(1);
        let (clock, delay) = (&mut self.service.clock, Duration::from_millis(delay));
        let time = self.context.now.max(clock.tick_time + delay);
        clock.deadline = Some(clock.deadline.map_or(time, |earlier| earlier.min(time)));
    }

    /// Must precede each entry, so that it gets the present time.
    pub(super) fn refresh_clock(&mut self) {
        let is_stale = self.context.now - self.service.clock.tick_time >= Duration::from_millis(CLOCK_PRECISION_MILLIS);
        if is_stale || self.state.header.retention_millis != self.get_cluster_retention_millis() {
            self.append_tick(self.get_lazy_delay());
        }
    }

    /// The clock stands still while the shard cannot commit, because no member can make progress then. So a step that
    /// ends with a late timer or a late commit does not count. The commit may be requested up to `lazy_delay` later.
    fn append_tick(&mut self, lazy_delay: Duration) {
        let (now, is_committed, max_step_millis) = (self.context.now, self.is_tick_committed(), self.get_step_millis());
        let state = &mut self.service.clock;
        state.handle_commit(now, self.log.get_commit_index());
        let step_millis = state.measure_step(now, max_step_millis);
        state.uncommitted_millis = if is_committed { 0 } else { state.uncommitted_millis + step_millis };
        if !is_committed && step_millis == 0 {
            return;
        }
        let repaid_millis = step_millis.min(state.excess_millis);
        state.excess_millis -= repaid_millis;
        let clock = self.state.header.clock + step_millis - repaid_millis;
        let retention_millis = self.get_cluster_retention_millis();
        let has_shrunk = retention_millis < self.state.header.retention_millis;
        let first_notice_index = self.state.header.generations.get_first_notice_index();
        self.append_untimed_entry(Entry::Tick { clock, retention_millis });
        if self.state.header.generations.get_first_notice_index() > first_notice_index {
            self.restore_outdated_recipients();
        }
        if is_committed {
            let state = &mut self.service.clock;
            (state.tick_index, state.tick_millis) = (self.log.get_last_index(), step_millis);
            state.request_time = Some(now + lazy_delay);
        }
        if has_shrunk {
            self.schedule_all_reviews();
        }
        self.arm_tick();
    }

    fn is_tick_committed(&self) -> bool {
        self.service.clock.tick_index <= self.log.get_commit_index()
    }

    pub(super) fn run_tick(&mut self) {
        if self.service.clock.deadline.is_none_or(|deadline| self.context.now < deadline) {
            return;
        }
        self.drop_old_rate_samples();
        self.measure_size();
        if self.service.reviews.get_next_clock().is_none()
            && !self.state.header.generations.has_expiring_rows()
            && self.state.sizes.key_bytes == 0
            && self.state.devices.len() == 0
        {
            self.service.clock.deadline = None;
            return;
        }
        if !self.is_backlogged() && self.is_tick_committed() {
            self.append_tick(Duration::ZERO);
            self.request_scan(Scan::RunReviews);
            self.request_key_scan();
            self.free_obsolete_entries();
            if self.state.header.clock >= self.service.clock.next_caller_scan {
                self.service.clock.next_caller_scan = self.state.header.clock + CALLER_LIFETIME_MILLIS / 8;
                self.request_scan(Scan::ForgetCallers);
            }
            self.service.clock.deadline = None;
            self.arm_tick();
        } else {
            let delay = self.get_step_millis().min(CLOCK_PRECISION_MILLIS);
            self.service.clock.deadline = Some(self.context.now + Duration::from_millis(delay));
        }
        self.log.request_commit(self.context.now);
    }

    /// Runs one step from `cursor`, and returns the next cursor.
    pub(super) fn forget_departed_callers(&mut self, cursor: HashPrefix) -> HashPrefix {
        let (history, clock) = (&self.state.history, self.state.header.clock.saturating_sub(CALLER_LIFETIME_MILLIS));
        let range = history.callers.get_step_range(cursor);
        let idle_callers = history.iter_idle_callers(range.clone(), clock);
        let peers: Vec<_> = idle_callers.filter(|peer| !self.context.directory.is_peer_known(peer)).collect();
        if !peers.is_empty() {
            self.append_lazy_entry(Entry::ForgetCallers(peers));
        }
        range.end
    }
}
