//! The rate at which a neighbor acknowledges a backlog. Without a backlog, acknowledgments show only the rate of the sends.

use listcast_wire::Time;
use std::time::Duration;

/// A shorter backlog may be a burst during slow start, or a short stall.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// Beyond this total, earlier samples lose half of their weight.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(1);
const RATE_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct DeliveryRate {
    byte_count: usize,
    duration: Duration,
    expiry_time: Time,
}

impl DeliveryRate {
    /// Records that `byte_count` bytes were acknowledged `duration` after the previous progress.
    pub fn add_sample(&mut self, now: Time, byte_count: usize, duration: Duration) {
        if now >= self.expiry_time {
            *self = Self::default();
        } else if self.duration >= MAX_SAMPLE_DURATION {
            (self.byte_count, self.duration) = (self.byte_count / 2, self.duration / 2);
        }
        self.byte_count += byte_count;
        // One outage must not establish a rate.
        self.duration +=
            if self.duration < MIN_SAMPLE_DURATION { duration.min(MIN_SAMPLE_DURATION / 2) } else { duration };
        self.expiry_time = now + RATE_LIFETIME;
    }

    /// Returns how many bytes the link delivers in `duration`, if that has recently been measured.
    pub fn estimate_bytes(&self, now: Time, duration: Duration) -> Option<usize> {
        (now < self.expiry_time && self.duration >= MIN_SAMPLE_DURATION)
            .then(|| (self.byte_count as f32 * duration.div_duration_f32(self.duration)) as usize)
    }
}
