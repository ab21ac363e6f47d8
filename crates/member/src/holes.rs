//! Decides how long a member waits for a missing message before it fetches, so that a large group cannot swamp its primary.

use crate::position::Position;
use listcast_directory::Context;
use listcast_group::{GroupName, Sequence};
use listcast_wire::{Lane, Time};
use rand::RngExt;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use std::mem::take;
use std::time::Duration;

/// Longer than the skew between the fan-outs of two senders in different sites.
const HOLE_DELAY: Duration = Duration::from_millis(150);
/// In a large group the number of members that have fetched doubles with each step, so the primary sees a few fetches,
/// and answers by multicast, before most timers fire.
const STEP: Duration = Duration::from_millis(40);
/// The members whose timers fire at least this many steps early, one in 128, are the primary's sample.
const SAMPLE_STEP_COUNT: u32 = 7;
/// From 2,048 members on, only every fourth fetch of a hole is reliable. That one finds a detour if it needs one.
const MIN_UNRELIABLE_BIT_COUNT: u32 = 11;
const RELIABLE_FETCH_INTERVAL: u32 = 4;
/// Longer than the reroute around a dead relay.
const OVERLOAD_REORDER_DELAY: Duration = Duration::from_millis(400);
const MAX_REORDER_DELAY: Duration = Duration::from_secs(8);
const REORDER_HALF_LIFE: Duration = Duration::from_secs(10);

/// The oldest missing message of a large group.
struct Hole {
    /// The member's position before it.
    delivered: Sequence,
    start_time: Time,
    fetch_count: u32,
    is_sample: bool,
    /// Whether the next fetch follows a wait, and not a status or an answer.
    is_scheduled: bool,
}

#[derive(Default)]
pub(crate) struct Holes {
    holes: FxHashMap<GroupName, Hole>,
    /// A decaying maximum of the times for which holes were open until the sender's own multicast filled them. Under
    /// overload, messages are late rather than lost, and a fetch would add to the load.
    reorder_delay: Duration,
    reorder_time: Time,
}

impl Holes {
    /// Returns the sequence at which the wait starts again, and the time of the fetch otherwise.
    pub fn schedule_fetch(
        &mut self,
        context: &Context,
        rng: &mut SmallRng,
        group: &GroupName,
        position: &Position,
    ) -> (Sequence, Time) {
        let max_step_count = position.size_class.get_bit_count().saturating_sub(4);
        let early_step_count = rng.random::<u32>().trailing_zeros().min(max_step_count);
        let step_delay = STEP * (max_step_count - early_step_count) + STEP.mul_f32(rng.random());
        if !position.size_class.is_large() {
            return (position.head, context.now + HOLE_DELAY + step_delay);
        }
        let reorder_delay = self.get_reorder_delay(context.now);
        let hole = self.open_hole(context.now, group, position);
        hole.is_sample = hole.fetch_count == 0 && early_step_count >= SAMPLE_STEP_COUNT.min(max_step_count);
        hole.is_scheduled = true;
        // If the primary's multicast is late, the steps alone would let half of the group fetch within 40 ms. The spread
        // allows about 8,000 fetches a second, and 2,000 once there are signs of overload.
        let is_overloaded = hole.fetch_count > 0 || reorder_delay > OVERLOAD_REORDER_DELAY;
        let report_spread = position.size_class.get_report_spread(context.directory.settings().retention);
        let spread = report_spread / if is_overloaded { 2 } else { 8 };
        let spread_delay = spread.mul_f32((1.0 + rng.random::<f32>()) / (2 << early_step_count) as f32);
        let delay = HOLE_DELAY.max(reorder_delay * 3 / 2) + step_delay.max(spread_delay);
        (position.delivered.saturating_add(1).min(Sequence::MAX - 1), context.now + delay)
    }

    /// Counts a fetch. Returns whether it belongs to the primary's sample, and its lane.
    pub fn record_fetch(&mut self, now: Time, group: &GroupName, position: &Position) -> (bool, Lane) {
        if !position.size_class.is_large() {
            return (false, Lane::Data);
        }
        let hole = self.open_hole(now, group, position);
        hole.fetch_count += 1;
        // Thousands of retransmissions, detour probes and suspicions would bring down a primary that is merely busy.
        let is_unreliable = take(&mut hole.is_scheduled)
            && position.size_class.get_bit_count() >= MIN_UNRELIABLE_BIT_COUNT
            && !hole.fetch_count.is_multiple_of(RELIABLE_FETCH_INTERVAL);
        (take(&mut hole.is_sample), if is_unreliable { Lane::Unreliable } else { Lane::Data })
    }

    /// Records that the sender's multicast of `sequence` has arrived.
    pub fn record_arrival(&mut self, now: Time, group: &GroupName, sequence: Sequence) {
        let hole = self.holes.get(group).filter(|hole| hole.delivered.checked_add(1) == Some(sequence));
        if let Some(delay) = hole.map(|hole| now - hole.start_time).filter(|&delay| delay > self.get_reorder_delay(now))
        {
            (self.reorder_delay, self.reorder_time) = (delay.min(MAX_REORDER_DELAY), now);
        }
    }

    /// Must be called when `group` is no longer behind.
    pub fn close_hole(&mut self, group: &GroupName) {
        if !self.holes.is_empty() {
            self.holes.remove(group);
        }
    }

    fn open_hole(&mut self, now: Time, group: &GroupName, position: &Position) -> &mut Hole {
        let create_hole = || Hole {
            delivered: position.delivered,
            start_time: now,
            fetch_count: 0,
            is_sample: false,
            is_scheduled: false,
        };
        let hole = self.holes.entry(group.clone()).or_insert_with(create_hole);
        if hole.delivered != position.delivered {
            *hole = create_hole();
        }
        hole
    }

    fn get_reorder_delay(&self, now: Time) -> Duration {
        self.reorder_delay / (1 << ((now - self.reorder_time).as_secs() / REORDER_HALF_LIFE.as_secs()).min(16))
    }
}
