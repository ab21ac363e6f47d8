//! Admission control: a window of calls per shard, and the refusal of calls while the queue behind it keeps growing.
//!
//! The window keeps a primary's queue short, so the excess waits here, where it costs nothing and can still be refused.
//! A long queue is no evidence of overload, because a failover or a pipelining client causes one too. The evidence is a
//! queue that grows again and again while the shard answers late, or late answers even to a tiny window. See
//! `journal/admission-control.md`.

use listcast_directory::ShardId;
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

/// The window aims at replies that take a target delay longer than the fastest one. The target grows with the cluster,
/// whose smallest window falls, so that jitter alone does not throttle a busy sender.
const TARGET_DELAY_PER_PEER: Duration = Duration::from_micros(250);
const MIN_TARGET_DELAY: Duration = Duration::from_millis(60);
const MAX_TARGET_DELAY: Duration = Duration::from_millis(500);
/// The fastest reply counts as at most this.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(300);
/// While replies are late by at most twice the target delay, the smallest windows of all peers add up to this.
const SHARD_CALL_BUDGET: usize = 512;
const MIN_WINDOW: usize = 2;
const INITIAL_WINDOW: usize = 16;
/// Overload is this many rises of the queue's length by a quarter, each at least `RISE_INTERVAL` after the previous one.
const OVERLOAD_RISE_COUNT: u32 = 4;
const RISE_INTERVAL: Duration = Duration::from_millis(150);
/// A queue of this length may be one client's pipeline, so it must have grown for `PIPELINE_DURATION`.
const PIPELINE_CALL_COUNT: usize = 512;
const PIPELINE_DURATION: Duration = Duration::from_secs(2);
/// No pipeline shrinks its own window to this. Such a queue need not grow, because callers limit their concurrency.
const STARVED_WINDOW: f32 = 6.0;
const STARVED_DURATION: Duration = Duration::from_millis(500);
/// Overload ends after this time without a refusal.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(1);

/// The rises of a queue since it was last empty.
struct Growth {
    start_time: Time,
    rise_count: u32,
    next_rise_time: Time,
    next_rise_length: usize,
}

/// The unresolved calls to one shard.
struct Gate {
    window: f32,
    min_window: f32,
    released_count: usize,
    /// The counters of the calls that wait for the window, in ascending order.
    waiting: VecDeque<u64>,
    base_latency: Duration,
    /// The time that the latest released call took to be answered or to time out.
    latest_latency: Duration,
    target_delay: Duration,
    growth: Option<Growth>,
    /// Since when every reply has been late while calls waited behind a starved window.
    starved_since: Option<Time>,
    overloaded_until: Time,
    /// Whether the shard has not answered since [`AdmissionControl::block_gate`].
    is_blocked: bool,
}

#[derive(Default)]
pub(crate) struct AdmissionControl {
    gates: FxHashMap<ShardId, Gate>,
    waiting_count: usize,
}

impl AdmissionControl {
    /// Returns the gate of new calls to `shard`. After a split, they must not overtake those at an ancestor's gate.
    pub fn find_gate(&self, shard: ShardId) -> ShardId {
        let ancestors = std::iter::successors(shard.get_parent(), |shard| shard.get_parent());
        let has_waiting_calls = |key: &ShardId| self.gates.get(key).is_some_and(|gate| !gate.waiting.is_empty());
        ancestors.take_while(|_| self.waiting_count > 0).find(has_waiting_calls).unwrap_or(shard)
    }

    /// Returns whether a new call must be refused.
    pub fn refuse_call(&mut self, now: Time, key: ShardId) -> bool {
        let is_full = |gate: &&mut Gate| {
            (gate.is_blocked && gate.released_count > 0)
                || (now < gate.overloaded_until && gate.waiting.len() >= gate.window as usize)
        };
        self.gates.get_mut(&key).filter(is_full).map(|gate| gate.overloaded_until = now + OVERLOAD_LIFETIME).is_some()
    }

    /// Adds a call. Returns whether it is released at once. Otherwise [`Self::release_call`] returns it later.
    pub fn add_call(&mut self, key: ShardId, counter: u64, peer_count: usize) -> bool {
        let gate = self.gates.entry(key).or_insert_with(|| Gate::new(peer_count));
        let is_released = gate.waiting.is_empty() && gate.has_room();
        if is_released {
            gate.released_count += 1;
        } else {
            gate.waiting.push_back(counter);
            self.waiting_count += 1;
        }
        is_released
    }

    /// Adapts the window to a reply that came `latency` after the release of its call, which must not be removed yet.
    /// If the reply proves overload, returns the waiting calls that would have been refused, from the newest.
    pub fn record_reply(&mut self, now: Time, key: ShardId, latency: Duration) -> Vec<u64> {
        let Some(gate) = self.gates.get_mut(&key) else { return Vec::new() };
        gate.base_latency = gate.base_latency.min(latency);
        gate.is_blocked = false;
        gate.adapt_window(latency);
        let is_late = latency > gate.base_latency + gate.target_delay / 2;
        if gate.detect_starvation(now, is_late) || (is_late && gate.detect_growth(now)) {
            (gate.overloaded_until, gate.growth) = (now + OVERLOAD_LIFETIME, None);
            return gate.waiting.iter().skip(gate.window as usize).rev().copied().collect();
        }
        Vec::new()
    }

    /// Adapts the window to a call that timed out `latency` after its release.
    pub fn record_timeout(&mut self, key: ShardId, latency: Duration) {
        let Some(gate) = self.gates.get_mut(&key) else { return };
        if latency > gate.get_target_latency() {
            gate.adapt_window(latency);
        } else {
            // The call had too little time left, so the next ones must have more.
            gate.latest_latency = gate.latest_latency.max(latency);
        }
    }

    /// Refuses new calls while others are in flight, until the shard answers or its primary changes.
    pub fn block_gate(&mut self, key: ShardId) {
        self.gates.get_mut(&key).into_iter().for_each(|gate| gate.is_blocked = true);
    }

    /// Forgets what is known about the previous primary. The new one may be farther away.
    pub fn handle_primary_change(&mut self, key: ShardId) {
        self.gates
            .get_mut(&key)
            .into_iter()
            .for_each(|gate| (gate.base_latency, gate.is_blocked) = (MAX_BASE_LATENCY, false));
    }

    /// Returns whether a call with `timeout` has waited for so long that it would probably time out in flight. Its
    /// outcome would be unknown, and its timeout would release the next such call, so that the window limited nothing.
    pub fn is_too_late(&self, key: ShardId, timeout: Duration, remaining_time: Duration) -> bool {
        self.gates.get(&key).is_some_and(|gate| remaining_time < (timeout / 2).min(gate.latest_latency * 4))
    }

    /// Removes a resolved call, released or not.
    pub fn remove_call(&mut self, now: Time, key: ShardId, counter: u64) {
        let Some(gate) = self.gates.get_mut(&key) else { return };
        match gate.waiting.binary_search(&counter) {
            Ok(index) => self.waiting_count -= usize::from(gate.waiting.remove(index).is_some()),
            Err(_) => gate.released_count -= 1,
        }
        if gate.waiting.is_empty() {
            gate.growth = None;
            if gate.released_count == 0 && now >= gate.overloaded_until {
                self.gates.remove(&key);
            }
        }
    }

    /// Returns the next waiting call if the window has room for it.
    pub fn release_call(&mut self, key: ShardId) -> Option<u64> {
        let gate = self.gates.get_mut(&key).filter(|gate| gate.has_room())?;
        let counter = gate.waiting.pop_front()?;
        gate.released_count += 1;
        self.waiting_count -= 1;
        Some(counter)
    }
}

impl Gate {
    fn new(peer_count: usize) -> Self {
        let min_window = (SHARD_CALL_BUDGET / peer_count.max(1)).max(MIN_WINDOW);
        Self {
            window: min_window.max(INITIAL_WINDOW) as f32,
            min_window: min_window as f32,
            released_count: 0,
            waiting: VecDeque::new(),
            base_latency: MAX_BASE_LATENCY,
            latest_latency: Duration::ZERO,
            target_delay: (TARGET_DELAY_PER_PEER * peer_count as u32).clamp(MIN_TARGET_DELAY, MAX_TARGET_DELAY),
            growth: None,
            starved_since: None,
            overloaded_until: Time::default(),
            is_blocked: false,
        }
    }

    fn has_room(&self) -> bool {
        self.released_count < self.window as usize
    }

    fn get_target_latency(&self) -> Duration {
        self.base_latency + self.target_delay
    }

    fn adapt_window(&mut self, latency: Duration) {
        self.latest_latency = latency;
        // Over one round trip, these steps scale the window by the target latency over the actual one, or by at most 2.
        let step = (self.get_target_latency().div_duration_f32(latency) - 1.0).min(1.0);
        // A slow shard cannot serve `SHARD_CALL_BUDGET` calls in time, so the lower bound yields to long latencies.
        let ratio = (2 * self.target_delay).div_duration_f32(latency.saturating_sub(self.base_latency));
        let min_window = (self.min_window * ratio.min(1.0).powi(2)).max(MIN_WINDOW as f32);
        if !self.waiting.is_empty() {
            self.window = (self.window + step).max(min_window);
        } else if step < 0.0 {
            self.window = (self.window.min(self.released_count as f32) + step).max(min_window);
        }
    }

    fn detect_starvation(&mut self, now: Time, is_late: bool) -> bool {
        let is_starved = is_late && self.window <= STARVED_WINDOW && self.waiting.len() as f32 > self.window;
        self.starved_since = is_starved.then(|| self.starved_since.unwrap_or(now));
        self.starved_since.is_some_and(|time| now - time >= STARVED_DURATION)
    }

    fn detect_growth(&mut self, now: Time) -> bool {
        let length = self.waiting.len();
        let (start_time, rise_count) = match &self.growth {
            None => (now, 0),
            Some(growth) if now < growth.next_rise_time || length < growth.next_rise_length => return false,
            Some(growth) => (growth.start_time, growth.rise_count + 1),
        };
        let (next_rise_time, next_rise_length) = (now + RISE_INTERVAL, length + length / 4 + 1);
        self.growth = Some(Growth { start_time, rise_count, next_rise_time, next_rise_length });
        rise_count >= OVERLOAD_RISE_COUNT && (length < PIPELINE_CALL_COUNT || now - start_time >= PIPELINE_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    const SHARD: ShardId = ShardId::ROOT;

    /// One peer of 256, and a shard that serves its queue at a fixed rate.
    struct Scenario {
        calls_per_second: u64,
        round_trip_ms: u64,
        stall_ms: Range<u64>,
    }

    impl Scenario {
        /// Submits `count_calls(time, unresolved count)` calls each millisecond. Returns the times of refusals and replies.
        fn run(&self, count_calls: impl Fn(u64, usize) -> usize) -> (Vec<u64>, Vec<u64>) {
            let (mut control, mut queue) = (AdmissionControl::default(), VecDeque::<(u64, Time, Time)>::new());
            let (mut refusals, mut replies, mut busy_until_us, mut counter) = (Vec::new(), Vec::new(), 0, 0);
            for time_ms in 0..30_000 {
                let (now, mut released) = (Time(time_ms * 1000), Vec::new());
                while let Some((counter, release_time, _)) = queue.pop_front_if(|call| call.2 <= now) {
                    for excess in control.record_reply(now, SHARD, now - release_time) {
                        control.remove_call(now, SHARD, excess);
                        refusals.push(time_ms);
                    }
                    control.remove_call(now, SHARD, counter);
                    released.extend(std::iter::from_fn(|| control.release_call(SHARD)));
                    replies.push(time_ms);
                }
                for _ in 0..count_calls(time_ms, counter as usize - replies.len()) {
                    if control.refuse_call(now, SHARD) {
                        refusals.push(time_ms);
                    } else {
                        counter += 1;
                        released.extend(control.add_call(SHARD, counter, 256).then_some(counter));
                    }
                }
                for counter in released {
                    let start_ms = if self.stall_ms.contains(&time_ms) { self.stall_ms.end } else { time_ms };
                    busy_until_us = busy_until_us.max(start_ms * 1000) + 1_000_000 / self.calls_per_second;
                    queue.push_back((counter, now, Time(busy_until_us + self.round_trip_ms * 1000)));
                }
            }
            (refusals, replies)
        }
    }

    #[test]
    fn twice_the_capacity_is_refused_with_full_goodput_and_recovers() {
        for (calls_per_second, period_ms, count, round_trip_ms) in [(50, 10, 1, 2), (50, 10, 1, 200), (5000, 1, 10, 2)]
        {
            let scenario = Scenario { calls_per_second, round_trip_ms, stall_ms: 0..0 };
            let get_period = |time_ms| if time_ms < 15_000 { period_ms } else { 4 * period_ms };
            let (refusals, replies) =
                scenario.run(|time_ms, _| count * usize::from(time_ms % get_period(time_ms) == 0));
            let reply_count = replies.iter().filter(|time_ms| (5000..15_000).contains(*time_ms)).count() as u64;
            assert!(reply_count >= 9 * calls_per_second, "{reply_count} replies in 10 s at {calls_per_second}/s");
            assert!(refusals.last().is_some_and(|time_ms| (14_000..15_500).contains(time_ms)), "{:?}", refusals.last());
        }
    }

    #[test]
    fn failover_and_distance_are_not_overload() {
        for (round_trip_ms, stall_ms) in [(2, 3000..3950), (250, 0..0), (250, 3000..3950)] {
            let scenario = Scenario { calls_per_second: 1250, round_trip_ms, stall_ms };
            let (refusals, replies) = scenario.run(|time_ms, _| usize::from(time_ms < 20_000));
            assert_eq!((refusals.len(), replies.len()), (0, 20_000));
        }
    }

    #[test]
    fn pipelines_are_not_overload() {
        let scenario = Scenario { calls_per_second: 1000, round_trip_ms: 2, stall_ms: 0..0 };
        assert!(scenario.run(|time_ms, _| if time_ms % 10_000 == 0 { 8000 } else { 0 }).0.is_empty());
        assert!(scenario.run(|time_ms, _| if time_ms < 1000 { 8 } else { 0 }).0.is_empty());
        assert!(scenario.run(|_, unresolved_count| 4096 - unresolved_count).0.is_empty());
    }

    #[test]
    fn pipeline_of_constant_length_is_refused_if_other_peers_keep_the_shard_late() {
        for (peer_count, length, latency_ms) in [(256, 4096, 200), (256, 50, 200), (20, 400, 500)] {
            let mut control = AdmissionControl::default();
            (1..=length).for_each(|counter| _ = control.add_call(SHARD, counter, peer_count));
            let refusal_step = (1..100).find(|&step| {
                let latency = Duration::from_millis(if step == 1 { 10 } else { latency_ms });
                let now = Time(step * 50_000);
                let excess = control.record_reply(now, SHARD, latency);
                control.remove_call(now, SHARD, step);
                while control.release_call(SHARD).is_some() {}
                control.add_call(SHARD, length + step, peer_count);
                !excess.is_empty()
            });
            assert!(refusal_step.is_some(), "{length} calls of one of {peer_count} peers");
        }
    }

    #[test]
    fn timeout_soon_after_the_release_raises_the_time_that_later_calls_need() {
        let (mut control, timeout, remaining_time) =
            (AdmissionControl::default(), Duration::from_secs(2), Duration::from_millis(50));
        control.add_call(SHARD, 1, 20);
        assert!(!control.is_too_late(SHARD, timeout, remaining_time));
        control.record_timeout(SHARD, remaining_time);
        assert!(control.is_too_late(SHARD, timeout, remaining_time));
    }

    #[test]
    fn calls_after_a_split_wait_behind_earlier_ones() {
        let (mut control, [child, _]) = (AdmissionControl::default(), SHARD.get_children().unwrap());
        let waiting_counter = (1..).find(|&counter| !control.add_call(SHARD, counter, 256)).unwrap();
        assert_eq!(control.find_gate(child), SHARD);
        control.remove_call(Time(0), SHARD, 1);
        assert_eq!(control.release_call(SHARD), Some(waiting_counter));
        assert_eq!(control.find_gate(child), child);
    }
}
