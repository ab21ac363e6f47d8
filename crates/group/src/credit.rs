//! Explicit flow control of calls: the credit that a primary grants, and the rule by which it does.
//!
//! Each sender keeps its own calls from queueing, but always has a few in flight. The credit limits the sum of those. A
//! primary grants every sender the same and keeps nothing per sender: it measures only the time that a call waits for its
//! commit. See `journal/admission-control.md` and `journal/flow-control.md`.

use listcast_wire::{Backoff, PeerIndex, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// What a call costs of a window, beyond its payload or member list.
pub const CALL_OVERHEAD_BYTES: usize = 256;
const INITIAL_WINDOW_BYTES: f32 = Credit::INITIAL.window_bytes as f32;
const MAX_WINDOW_BYTES: f32 = (1 << 20) as f32;
/// From this window on, the senders are few, and their pipelines just wait. The credit then reports no overload.
const MAX_OVERLOAD_WINDOW_BYTES: f32 = INITIAL_WINDOW_BYTES / 4.0;
/// A window under [`CALL_OVERHEAD_BYTES`] is one call and then a pause.
const MIN_WINDOW_BYTES: f32 = CALL_OVERHEAD_BYTES as f32 / 8.0;
/// A standing queue of this length is overload, and takes the window under the initial one.
const OVERLOAD_DELAY: Duration = Duration::from_millis(250);
/// Senders that offer more than the shard takes keep a queue of about twice this length.
const SATURATION_DELAY: Duration = Duration::from_millis(50);
const SHED_PAUSE_PER_PEER: Duration = Duration::from_micros(500);
const MAX_PAUSE_PER_SENDER: Duration = Duration::from_millis(8);
const MAX_PAUSE: Duration = Duration::from_secs(4);
/// With a pause of this length, a shard cannot take one call of each of its senders. They then refuse what would wait too long.
pub const MIN_REFUSING_PAUSE: Duration = Duration::from_millis(200);
/// A slow primary looks like an overloaded one, but is replaced within this time. See `journal/slow-hosts.md`.
pub const REPLACEMENT_DURATION: Duration = Duration::from_secs(4);
/// The queue that a stall leaves looks like an overload, but ends. So the pauses refuse nothing until it is this old or this long.
/// See `journal/slowed-tenth.md`.
const ONSET_DURATION: Duration = Duration::from_millis(1500);
const MAX_ONSET_PAUSE: Duration = Duration::from_millis(150);
const _: () = assert!(MAX_ONSET_PAUSE.as_millis() < MIN_REFUSING_PAUSE.as_millis());
/// The commit latency of a call behind at most this many others is distance or disk time, not queueing.
const SHORT_QUEUE_CALL_COUNT: usize = 8;

/// What one sender may have in flight to one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// The sender transmits a call while its unanswered ones cost less than this.
    pub window_bytes: u32,
    /// If the shard is overloaded, the time in milliseconds for which the sender transmits no new load. A sender refuses
    /// the calls that wait for such credit too long.
    pub overload_pause_millis: Option<u16>,
    /// Whether the primary has unrelated callers, for which a pipeline must leave its CPUs and disks mostly idle.
    pub is_shared: bool,
}

impl Credit {
    /// The credit of a sender that has no recent reply.
    pub const INITIAL: Self = Self { window_bytes: 32 << 10, overload_pause_millis: None, is_shared: false };

    /// Returns the credit of a sender whose call was shed. Its pause spreads the repetitions of `peer_count` senders.
    /// It grows with `backlog_duration`. `overload_duration` includes the backlogs that have closely preceded this one.
    pub fn for_shed_call(
        peer_count: usize,
        backlog_duration: Duration,
        overload_duration: Duration,
        random_value: u64,
    ) -> Self {
        let pause =
            (SHED_PAUSE_PER_PEER * peer_count as u32).min(backlog_duration).clamp(OVERLOAD_DELAY, MAX_PAUSE / 4);
        let pause_millis = Backoff::add_jitter(pause, random_value).as_millis() as u16;
        let window_bytes = CALL_OVERHEAD_BYTES as u32 - u32::from(overload_duration >= REPLACEMENT_DURATION);
        Self { window_bytes, overload_pause_millis: Some(pause_millis), is_shared: true }
    }

    /// Returns whether the credit of a shed call only delays new load, because the primary may yet be replaced.
    pub fn is_short_overload(&self) -> bool {
        self.window_bytes as usize >= CALL_OVERHEAD_BYTES
    }
}

#[derive(Debug)]
struct UncommittedCall {
    log_index: u64,
    time: Time,
    sender: PeerIndex,
    is_queue_short: bool,
}

/// Computes the credit of one primary.
#[derive(Debug)]
pub struct CreditController {
    window_bytes: f32,
    uncommitted: VecDeque<UncommittedCall>,
    /// The commit latency without a queue.
    idle_latency: Duration,
    latest_latency: Duration,
    late_since: Option<Time>,
    /// When the window was last at least the initial one.
    normal_time: Time,
    /// Proportional to the senders in the queue, so that a few are never paused beyond the end of their overload.
    max_pause: Duration,
    update_time: Time,
    usage_sample_time: Time,
}

impl Default for CreditController {
    fn default() -> Self {
        Self {
            window_bytes: MAX_WINDOW_BYTES,
            uncommitted: VecDeque::new(),
            idle_latency: Duration::MAX,
            latest_latency: Duration::ZERO,
            late_since: None,
            normal_time: Time::default(),
            max_pause: Duration::ZERO,
            update_time: Time::default(),
            usage_sample_time: Time::default(),
        }
    }
}

impl CreditController {
    /// Records a call whose reply waits for the commit of `log_index`.
    pub fn record_call(&mut self, now: Time, sender: PeerIndex, log_index: u64) {
        let is_queue_short = self.uncommitted.len() < SHORT_QUEUE_CALL_COUNT;
        self.uncommitted.push_back(UncommittedCall { log_index, time: now, sender, is_queue_short });
    }

    /// Adapts the window to the latency of the newest committed call. After a stall, such as the replacement of a backup,
    /// that latency is short: only a standing queue lowers the credit.
    pub fn handle_commit(&mut self, now: Time, commit_index: u64) {
        let committed_count = self.uncommitted.iter().take_while(|call| call.log_index <= commit_index).count();
        let Some(newest) = committed_count.checked_sub(1).map(|index| &self.uncommitted[index]) else { return };
        let (latency, is_queue_short) = ((now - newest.time).max(Duration::from_micros(1)), newest.is_queue_short);
        self.idle_latency = self.idle_latency.min(latency);
        if is_queue_short {
            self.idle_latency += (latency - self.idle_latency) / 16;
        }
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let elapsed = elapsed.min(if is_queue_short { MAX_PAUSE } else { latency });
        let target = OVERLOAD_DELAY + if is_queue_short { 2 * latency } else { self.idle_latency };
        // One stall makes the commits late only for an instant, also if its senders have all stopped.
        let is_late = latency > target && committed_count < self.uncommitted.len();
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        let is_queue_standing = self.late_since.is_some_and(|time| now - time >= OVERLOAD_DELAY / 2);
        let min_bytes = if self.is_overloaded() || is_queue_standing { MIN_WINDOW_BYTES } else { INITIAL_WINDOW_BYTES };
        // A pause delays the effect of a change, unless the queue is so short that any growth is safe.
        let loop_delay = if is_queue_short { target } else { target.max(latency) + 2 * self.get_window_pause() };
        // Without a pause, senders that fill their window react within one latency. So an empty queue is refilled at that pace.
        let is_refilling = latency < self.idle_latency + SATURATION_DELAY
            && (CALL_OVERHEAD_BYTES as f32..MAX_OVERLOAD_WINDOW_BYTES).contains(&self.window_bytes);
        let loop_delay = if is_refilling { latency.max(SATURATION_DELAY) } else { loop_delay };
        let exponent = elapsed.div_duration_f32(2 * loop_delay);
        self.window_bytes *= target.div_duration_f32(latency).clamp(0.25, 4.0).powf(exponent);
        if is_queue_standing && now - self.usage_sample_time >= OVERLOAD_DELAY {
            // Most senders use little of their window, so it falls to their mean use at once.
            let senders: BTreeSet<PeerIndex> = self.uncommitted.iter().map(|call| call.sender).collect();
            self.max_pause = MAX_PAUSE.min(MAX_PAUSE_PER_SENDER * senders.len() as u32);
            let used_bytes = CALL_OVERHEAD_BYTES * self.uncommitted.len() / senders.len();
            (self.window_bytes, self.usage_sample_time) = (self.window_bytes.min(used_bytes as f32), now);
        }
        self.window_bytes = self.window_bytes.clamp(min_bytes, MAX_WINDOW_BYTES);
        self.latest_latency = latency;
        if !self.is_overloaded() {
            self.normal_time = now;
        }
        self.uncommitted.drain(..committed_count);
    }

    /// Returns whether calls have recently queued for their commit, so that the senders offer more than the shard takes.
    pub fn is_saturated(&self, now: Time) -> bool {
        now - self.update_time < OVERLOAD_DELAY
            && self.latest_latency.saturating_sub(self.idle_latency) >= SATURATION_DELAY
    }

    fn is_overloaded(&self) -> bool {
        self.window_bytes < INITIAL_WINDOW_BYTES
    }

    fn get_window_pause(&self) -> Duration {
        OVERLOAD_DELAY.mul_f32((CALL_OVERHEAD_BYTES as f32 / self.window_bytes - 1.0).max(0.0))
    }

    /// Returns the credit for the next reply.
    pub fn get_credit(&self) -> Credit {
        let overload_pause_millis = (self.window_bytes < MAX_OVERLOAD_WINDOW_BYTES).then(|| {
            let queueing_delay = self.latest_latency.saturating_sub(self.idle_latency);
            // The second term lets the excess of the queue drain, also if its senders have one call each.
            let pause = self.get_window_pause() + 2 * queueing_delay.saturating_sub(2 * OVERLOAD_DELAY);
            let is_onset = queueing_delay.max(self.update_time - self.normal_time) < ONSET_DURATION;
            pause.min(self.max_pause).min(if is_onset { MAX_ONSET_PAUSE } else { MAX_PAUSE }).as_millis() as u16
        });
        Credit { window_bytes: self.window_bytes as u32, overload_pause_millis, is_shared: false }
    }
}
