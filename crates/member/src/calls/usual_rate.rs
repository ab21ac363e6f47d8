//! Tells the usual load, which a slow host only delays, from a load that has risen. See `journal/slow-hosts.md`.

use listcast_wire::Time;
use std::time::Duration;

/// The time constant of the mean. It is long against the onset of an overload, and against the replacement of a slow primary.
const AVERAGING_DURATION: Duration = Duration::from_secs(10);
/// A load of up to this multiple of the mean is usual.
const MAX_FACTOR: f32 = 2.0;

#[derive(Default)]
pub(super) struct UsualRate {
    bytes_per_second: f32,
    update_time: Time,
}

impl UsualRate {
    /// Records a call of `byte_count` bytes.
    pub fn add_bytes(&mut self, now: Time, byte_count: usize) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let decay = 1.0 + elapsed.div_duration_f32(AVERAGING_DURATION);
        self.bytes_per_second = self.bytes_per_second / decay + byte_count as f32 / AVERAGING_DURATION.as_secs_f32();
    }

    /// Returns the largest usual size of the calls within `duration`.
    pub fn get_max_bytes(&self, duration: Duration) -> usize {
        (MAX_FACTOR * self.bytes_per_second * duration.as_secs_f32()) as usize
    }

    pub fn is_obsolete(&self, now: Time) -> bool {
        now - self.update_time >= AVERAGING_DURATION
    }
}
