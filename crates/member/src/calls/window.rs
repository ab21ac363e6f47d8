//! The sender's use of one shard's credit.

use super::silence::Silence;
use listcast_group::GroupName;
use listcast_group::credit::Credit;
use listcast_wire::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// The longest that new load waits for the credit of an overloaded shard before it is refused.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(500);
/// More than this in flight is a pipeline, which needs the transport's order and congestion control.
pub(super) const MAX_BURST_BYTES: usize = 8 << 10;
/// A quarter of what a transport queues for a neighbor. More would be dropped, or be so late that its calls are repeated.
const MAX_PAGE_BYTES_IN_FLIGHT: usize = 4 << 20;

/// The unresolved calls to one shard. It exists while there are any, or until the end of a pause or a silence.
pub(super) struct ShardWindow {
    window_bytes: usize,
    /// The end of the pause, if the shard's last answer reported overload.
    resume_time: Option<Time>,
    last_answer_time: Time,
    /// Set from the first excess over [`MAX_BURST_BYTES`] on, so that no call overtakes another on a different lane.
    pub is_pipeline: bool,
    pub pending_bytes: usize,
    pub in_flight_bytes: usize,
    /// The groups with a call that waits for credit, in round-robin order.
    pub waiting_groups: VecDeque<GroupName>,
    /// The largest possible size of the pages that the calls in flight ask for.
    pub page_bytes: usize,
    /// The groups whose next call waits for `page_bytes` to fall. They do not delay `waiting_groups`.
    pub reading_groups: VecDeque<GroupName>,
    pub silence: Option<Silence>,
}

impl Default for ShardWindow {
    fn default() -> Self {
        Self {
            window_bytes: Credit::INITIAL.window_bytes as usize,
            resume_time: None,
            last_answer_time: Time::default(),
            is_pipeline: false,
            pending_bytes: 0,
            in_flight_bytes: 0,
            waiting_groups: VecDeque::new(),
            page_bytes: 0,
            reading_groups: VecDeque::new(),
            silence: None,
        }
    }
}

impl ShardWindow {
    pub fn set_credit(&mut self, now: Time, credit: Credit) {
        (self.window_bytes, self.last_answer_time) = (credit.window_bytes.max(1) as usize, now);
        self.resume_time = credit.overload_pause_millis.map(|pause| now + Duration::from_millis(pause.into()));
    }

    /// Allows one call at a time if the shard has answered nothing since a call that has now timed out was transmitted.
    /// Each timeout would otherwise release another call whose outcome is unknown.
    pub fn handle_timeout(&mut self, transmit_time: Time) {
        if self.last_answer_time <= transmit_time {
            (self.window_bytes, self.resume_time) = (1, None);
        }
    }

    pub fn is_full(&self) -> bool {
        self.in_flight_bytes >= self.window_bytes
    }

    pub fn has_room_for_page(&self) -> bool {
        self.page_bytes < MAX_PAGE_BYTES_IN_FLIGHT
    }

    pub fn pop_next_group(&mut self) -> Option<GroupName> {
        let has_room = self.has_room_for_page();
        self.reading_groups.pop_front_if(|_| has_room).or_else(|| self.waiting_groups.pop_front())
    }

    /// Returns the end of the present pause.
    pub fn get_pause_end(&self, now: Time) -> Option<Time> {
        self.resume_time.filter(|&time| now < time)
    }

    /// Returns whether a group's only call may bypass the waiting groups. Its reserve is a second window, or for
    /// a call that is not new load, one that overload does not shrink.
    pub fn has_reserve(&self, now: Time, is_new_load: bool) -> bool {
        match is_new_load {
            true => self.in_flight_bytes < 2 * self.window_bytes && self.get_pause_end(now).is_none(),
            false => self.in_flight_bytes < 2 * self.window_bytes + MAX_BURST_BYTES,
        }
    }

    /// Returns whether new load from `submission_time` must be refused.
    pub fn must_refuse(&self, now: Time, submission_time: Time) -> bool {
        self.resume_time.is_some_and(|time| time.max(now) - submission_time > MAX_OVERLOAD_WAIT)
    }
}
