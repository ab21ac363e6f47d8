//! The rate at which a shard has recently answered a sender.

use listcast_wire::Time;
use std::time::Duration;

/// The time constant of the mean. It is long against the onset of an overload, and against the replacement of a slow primary.
const AVERAGING_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct UsualRate {
    bytes_per_second: f32,
    update_time: Time,
}

impl UsualRate {
    /// Records an answered call of `byte_count` bytes, and returns the mean in bytes per second.
    pub fn add_bytes(&mut self, now: Time, byte_count: usize) -> f32 {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let decay = 1.0 + elapsed.div_duration_f32(AVERAGING_DURATION);
        self.bytes_per_second = self.bytes_per_second / decay + byte_count as f32 / AVERAGING_DURATION.as_secs_f32();
        self.bytes_per_second
    }
}
