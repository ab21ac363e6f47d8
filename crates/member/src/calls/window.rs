//! The sender's use of one shard's credit.

use super::GroupQueue;
use super::backlogs::LATE_WAIT;
use super::base_latency::{BaseLatency, MIN_GROUP_BYTES_PER_SECOND};
use super::latency_window::LatencyWindow;
use super::silence::Silence;
use super::usual_rate::UsualRate;
use listcast_group::GroupName;
use listcast_group::credit::{Credit, MIN_REFUSING_PAUSE};
use listcast_wire::{Endpoint, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// The longest that any caller's new load waits during a pause of [`MIN_REFUSING_PAUSE`] or more.
const MAX_PAUSE_WAIT: Duration = Duration::from_millis(500);
/// The longest that a send of an overloading caller waits.
pub(super) const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(250);
/// Such a caller's sends are refused at once while more wait than the shard answers in this time.
const QUEUE_DURATION: Duration = Duration::from_millis(100);
/// What an unused window has measured applies for this long.
const IDLE_LIFETIME: Duration = Duration::from_secs(1);
/// More than this in flight is a pipeline, which needs the transport's order and congestion control.
pub(super) const MAX_BURST_BYTES: usize = 8 << 10;
/// A quarter of what a transport queues for a neighbor. More would be dropped, or be so late that its calls are repeated.
const MAX_PAGE_BYTES_IN_FLIGHT: usize = 4 << 20;

/// The unresolved calls to one shard.
pub(super) struct ShardWindow {
    credit_bytes: usize,
    latency_window: LatencyWindow,
    /// The primary that `base_latency` applies to.
    pub primary: Option<Endpoint>,
    base_latency: Option<BaseLatency>,
    latest_latency: Duration,
    usual_rate: UsualRate,
    is_shared: bool,
    /// The end of the pause, if the shard's last answer reported overload.
    resume_time: Option<Time>,
    /// See [`Credit::is_short_overload`].
    pub is_short_overload: bool,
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
    /// The groups whose next send waits for the sender's fan-out as a whole. They do not delay `waiting_groups` either.
    pub paused_groups: VecDeque<GroupName>,
    pub silence: Option<Silence>,
}

impl Default for ShardWindow {
    fn default() -> Self {
        Self {
            credit_bytes: usize::MAX,
            latency_window: LatencyWindow::default(),
            primary: None,
            base_latency: None,
            latest_latency: Duration::ZERO,
            usual_rate: UsualRate::default(),
            is_shared: false,
            resume_time: None,
            is_short_overload: false,
            last_answer_time: Time::default(),
            is_pipeline: false,
            pending_bytes: 0,
            in_flight_bytes: 0,
            waiting_groups: VecDeque::new(),
            page_bytes: 0,
            reading_groups: VecDeque::new(),
            paused_groups: VecDeque::new(),
            silence: None,
        }
    }
}

impl ShardWindow {
    /// Adapts this window and that of the call's group, if that has further calls, to an answer. `is_light` says that this
    /// peer has a small backlog, and that the caller is not overloading. `is_paused` says that the group waits for its fan-out.
    pub fn record_answer(
        &mut self,
        now: Time,
        (call_bytes, latency): (usize, Duration),
        queue: Option<&mut GroupQueue>,
        is_light: bool,
        is_paused: bool,
    ) {
        let latency = latency.max(Duration::from_micros(1));
        let queue = queue.filter(|queue| self.is_limiting_group(queue));
        let is_group_limited = queue.as_ref().is_some_and(|queue| {
            (self.get_min_group_bytes()..=queue.sent_bytes + call_bytes).contains(&queue.window.get_bytes())
        });
        let is_shard_limited = 2 * (self.in_flight_bytes + call_bytes) >= self.latency_window.get_bytes();
        let base = self.base_latency.get_or_insert_with(|| BaseLatency::new(now, latency));
        base.add_sample(now, latency, is_shard_limited, if is_group_limited { call_bytes } else { 0 });
        self.usual_rate.add_bytes(now, call_bytes);
        // The usual load has not made the latency rise. A slow host has, which takes large batches at less cost.
        let keeps_rate = is_light && self.latency_window.get_bytes() < self.usual_rate.get_max_bytes(latency);
        let target = base.get_shard_target().max(2 * latency * u32::from(keeps_rate));
        self.latency_window.record_answer(call_bytes, self.in_flight_bytes, latency, target);
        if let Some(queue) = queue {
            // Without other callers, the window only bounds the backlog of the fan-out, so it grows until the next pause.
            let target = base.get_group_target().max(latency * u32::from(!self.is_shared && !is_paused));
            queue.window.record_answer(call_bytes, queue.sent_bytes, latency, target);
        }
        self.latest_latency = latency;
    }

    /// Forgets the base latency of another primary, and one from before an idle time.
    pub fn prepare_transmission(&mut self, now: Time, primary: Option<Endpoint>) {
        let was_idle = self.in_flight_bytes == 0 && now - self.last_answer_time >= IDLE_LIFETIME;
        if std::mem::replace(&mut self.primary, primary) != primary || was_idle {
            self.base_latency = None;
        }
    }

    /// Ends the overload that a predecessor of `primary` has reported.
    pub fn forget_old_credit(&mut self, primary: Option<Endpoint>) {
        if primary.is_some() && primary != self.primary && self.resume_time.is_some() {
            (self.credit_bytes, self.resume_time) = (usize::MAX, None);
        }
    }

    /// Returns whether a new window would do as well.
    pub fn is_obsolete(&self, now: Time) -> bool {
        self.pending_bytes == 0
            && self.silence.is_none()
            && self.get_pause_end(now).is_none()
            && now - self.last_answer_time >= IDLE_LIFETIME
    }

    pub fn describe_state(&self) -> String {
        format!(
            "pending_bytes={} in_flight_bytes={} window_bytes={} latency_ms={} pause_ms={}",
            self.pending_bytes,
            self.in_flight_bytes,
            self.get_window_bytes(),
            self.latest_latency.as_millis(),
            self.resume_time.map_or(0, |time| (time - self.last_answer_time).as_millis()),
        )
    }

    fn get_window_bytes(&self) -> usize {
        self.credit_bytes.min(self.latency_window.get_bytes())
    }

    fn is_limiting_group(&self, queue: &GroupQueue) -> bool {
        self.is_shared || queue.has_been_paused
    }

    /// Returns whether the group of `queue` has as much in flight as it may. `first_call_bytes` is the size of one call of each
    /// group that has any. A quarter of the others' calls adds at most a quarter to the queues that they cause themselves.
    pub fn is_group_full(&self, queue: &GroupQueue, first_call_bytes: usize) -> bool {
        let min_bytes = self.get_min_group_bytes().max((first_call_bytes - queue.first_call_bytes) / 4);
        self.is_limiting_group(queue) && queue.sent_bytes >= queue.window.get_bytes().max(min_bytes)
    }

    fn get_min_group_bytes(&self) -> usize {
        (MIN_GROUP_BYTES_PER_SECOND * self.latest_latency.as_secs_f32()) as usize
    }

    pub fn set_credit(&mut self, now: Time, credit: Credit) {
        (self.credit_bytes, self.is_shared, self.last_answer_time) =
            (credit.window_bytes.max(1) as usize, credit.is_shared, now);
        self.is_short_overload = false;
        self.resume_time = credit.overload_pause_millis.map(|pause| now + Duration::from_millis(pause.into()));
    }

    /// Allows one call at a time if the shard has answered nothing since a call that has now timed out was transmitted.
    /// Each timeout would otherwise release another call whose outcome is unknown.
    pub fn handle_timeout(&mut self, transmit_time: Time) {
        if self.last_answer_time <= transmit_time {
            (self.credit_bytes, self.resume_time) = (1, None);
        }
    }

    /// Returns whether calls wait for a window that has found the capacity of their path.
    pub fn is_saturating(&self) -> bool {
        self.pending_bytes > self.in_flight_bytes && self.latency_window.is_saturated()
    }

    pub fn is_full(&self) -> bool {
        self.in_flight_bytes >= self.get_window_bytes()
    }

    pub fn has_room_for_page(&self) -> bool {
        self.page_bytes < MAX_PAGE_BYTES_IN_FLIGHT
    }

    pub fn pop_next_group(&mut self, are_all_paused: bool) -> Option<GroupName> {
        let has_room = self.has_room_for_page();
        (self.reading_groups.pop_front_if(|_| has_room))
            .or_else(|| self.paused_groups.pop_front_if(|_| !are_all_paused))
            .or_else(|| self.waiting_groups.pop_front())
    }

    /// Returns the end of the present pause.
    pub fn get_pause_end(&self, now: Time) -> Option<Time> {
        self.resume_time.filter(|&time| now < time)
    }

    /// Returns whether a group's only call may bypass the waiting groups. Its reserve is a second window unless calls
    /// already queue, or for a call that is not new load, one that overload does not shrink.
    pub fn has_reserve(&self, now: Time, is_new_load: bool) -> bool {
        let window_count = if self.latency_window.is_saturated() { 1 } else { 2 };
        match is_new_load {
            true => self.in_flight_bytes < window_count * self.get_window_bytes() && self.get_pause_end(now).is_none(),
            false => self.in_flight_bytes < 2 * self.get_window_bytes() + MAX_BURST_BYTES,
        }
    }

    /// Returns whether a send from `submission_time` waits for the shard's capacity, and not for the end of a stall.
    pub fn is_late(&self, now: Time, submission_time: Time, queue: &GroupQueue) -> bool {
        let is_saturated = self.latency_window.is_saturated()
            || self.credit_bytes <= self.latency_window.get_bytes()
            || (self.is_shared && queue.window.is_saturated())
            || queue.has_been_paused;
        let start_time = self.get_pause_end(now).or(Some(now).filter(|_| now - self.last_answer_time < QUEUE_DURATION));
        is_saturated && start_time.is_some_and(|time| time - submission_time >= LATE_WAIT)
    }

    /// Returns whether new load from `submission_time` must be refused for a pause.
    pub fn is_pause_too_long(&self, now: Time, submission_time: Time) -> bool {
        let is_too_long =
            |time| time - self.last_answer_time >= MIN_REFUSING_PAUSE && time - submission_time > MAX_PAUSE_WAIT;
        !self.is_short_overload && self.get_pause_end(now).is_some_and(is_too_long)
    }

    /// Returns whether a send from `submission_time` cannot leave within [`MAX_OVERLOAD_WAIT`].
    pub fn is_overdue(&self, now: Time, submission_time: Time) -> bool {
        self.get_pause_end(now).unwrap_or(now) - submission_time > MAX_OVERLOAD_WAIT
    }

    /// Returns whether a call of `call_bytes` to the group of `queue` would wait longer than [`QUEUE_DURATION`].
    pub fn is_queue_full(&self, queue: Option<&GroupQueue>, call_bytes: usize) -> bool {
        let (group_bytes, sent_bytes) =
            queue.map_or((0, 0), |queue| (queue.pending_bytes - queue.sent_bytes, queue.sent_bytes));
        let exceeds_duration = |waiting_bytes: usize, in_flight_bytes: usize| {
            waiting_bytes as f32 > in_flight_bytes as f32 * QUEUE_DURATION.div_duration_f32(self.latest_latency)
        };
        // The groups take turns, so each other one precedes the call with at most as much as its own.
        let turn_bytes = (group_bytes + call_bytes)
            * (self.waiting_groups.len()
                + queue.filter(|queue| queue.has_been_paused).map_or(0, |_| self.paused_groups.len()));
        (group_bytes > 0 && exceeds_duration(group_bytes, sent_bytes.max(call_bytes)))
            || exceeds_duration(turn_bytes.min(self.pending_bytes - self.in_flight_bytes), self.in_flight_bytes)
    }
}
