//! Decides how long a member waits for a missing message before it fetches, so that a large group cannot swamp its primary.

use crate::position::Position;
use listcast_directory::Context;
use listcast_group::{GroupName, Sequence};
use listcast_wire::Time;
use rand::RngExt;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Longer than the skew between the fan-outs of two senders in different sites.
const HOLE_DELAY: Duration = Duration::from_millis(150);
/// In a large group the number of members that have fetched doubles with each step, so the primary sees a few fetches,
/// and answers by multicast, before most timers fire.
const STEP: Duration = Duration::from_millis(40);
/// The members whose timers fire at least this many steps early, one in 128, are the primary's sample.
const SAMPLE_STEP_COUNT: u32 = 7;
/// The spread of the first repeated fetch. It grows fourfold with each repetition.
const FIRST_RETRY_SPREAD: Duration = Duration::from_millis(250);
const MAX_REORDER_DELAY: Duration = Duration::from_secs(8);
const REORDER_HALF_LIFE: Duration = Duration::from_secs(10);

/// The oldest missing message of a large group.
struct Hole {
    /// The member's position before it.
    delivered: Sequence,
    start_time: Time,
    fetch_count: u32,
    is_sample: bool,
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
        let hole_delay = HOLE_DELAY.max(self.get_reorder_delay(context.now) * 3 / 2);
        let hole = self.open_hole(context.now, group, position);
        hole.is_sample = hole.fetch_count == 0 && early_step_count >= SAMPLE_STEP_COUNT.min(max_step_count);
        let max_spread = position.size_class.get_report_spread(context.directory.settings().retention) / 2;
        let get_spread = |count: u32| (FIRST_RETRY_SPREAD * 4u32.pow(count.min(8))).min(max_spread);
        let retry_delay = hole.fetch_count.checked_sub(1).map_or(Duration::ZERO, get_spread).mul_f32(rng.random());
        (
            position.delivered.saturating_add(1).min(Sequence::MAX - 1),
            context.now + hole_delay + step_delay + retry_delay,
        )
    }

    /// Counts a fetch, and returns whether it belongs to the primary's sample.
    pub fn record_fetch(&mut self, now: Time, group: &GroupName, position: &Position) -> bool {
        position.size_class.is_large() && {
            let hole = self.open_hole(now, group, position);
            hole.fetch_count += 1;
            std::mem::take(&mut hole.is_sample)
        }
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
        let create_hole = || Hole { delivered: position.delivered, start_time: now, fetch_count: 0, is_sample: false };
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
