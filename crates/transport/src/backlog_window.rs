//! The congestion window of [`listcast_wire::Lane::Backlog`]. It shrinks as soon as a queue builds on the path, long before
//! the loss that the other lanes react to, so any number of backlogs leave a shared link to the live traffic.
//! See `journal/backlog-lane.md`.

use crate::congestion::PACING_BURST_DURATION;
use crate::packet::BASE_DATAGRAM_SIZE;
use listcast_wire::Time;
use std::time::Duration;

/// The window starts at this size or, once the round trip is known, at this rate if that is more.
const INITIAL_BYTES: f32 = (8 << 10) as f32;
const INITIAL_BYTES_PER_SECOND: f32 = (256 << 10) as f32;
/// Nearly all segments that a link may have in flight.
const MAX_BYTES: f32 = (2560 << 10) as f32;
/// The window keeps this rate, whatever the queue. Below one datagram, pacing spaces the datagrams.
const MIN_BYTES_PER_SECOND: f32 = (8 << 10) as f32;
/// A longer queue reduces the window. It is less than the queue of a loss-based sender varies, so that sender is noticed even by
/// a link that has never seen the path without it.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(8);
/// A queue delays datagrams that leave within this time about equally, and jitter does not. The limit on the queue is at least this
/// multiple of their larger recent differences.
const PAIR_DURATION: Duration = Duration::from_millis(1);
const JITTER_MULTIPLE: u32 = 4;
/// A delay that varies less at the smallest window is that of a longer route.
const MAX_ROUTE_VARIATION: Duration = Duration::from_millis(2);
/// The queue is the least delay among this many round trips and over this time, because jitter and the bursts of live traffic let
/// some packets pass sooner. Slow start, which doubles the queue meanwhile, takes the shorter time.
const MIN_SAMPLE_COUNT: u32 = 4;
const SAMPLE_DURATION: Duration = Duration::from_millis(50);
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(20);
/// A reduction leaves this part of the window that has no queue, so that the shortest round trip is measured again.
const DRAIN_FACTOR: f32 = 0.9;
const MIN_REDUCTION_FACTOR: f32 = 0.25;
const LOSS_FACTOR: f32 = 0.7;
/// A smaller window is one of many on its link. Each reduction also takes off this size, so that together they drain the queue.
const SMALL_WINDOW_BYTES: f32 = (8 << 10) as f32;
/// The growth per round trip after slow start. It rises from the first part of the window to the second while the path has no
/// queue, and reaches that after `RAMP_ROUND_TRIP_COUNT`.
const MIN_GROWTH: f32 = 1.0 / 16.0;
const MAX_GROWTH: f32 = 1.0 / 2.0;
const RAMP_ROUND_TRIP_COUNT: f32 = 16.0;
/// The round trip without a queue is the shortest one. It approaches the present one with this time constant, so neither a longer
/// route nor a queue that other traffic never drains stops a backlog for good.
const BASE_TIME_CONSTANT: Duration = Duration::from_secs(12);
/// A link that starts beside a queue takes it for the length of the path. So all small windows of a process pause together, for the
/// first eighth of each such period, and see the path without their queue.
const PAUSE_PERIOD_MICROS: u64 = 1_000_000;
/// Pacing spreads the window over this part of a round trip, or half of it in slow start. It lets the bytes of `PACING_BURST_DURATION` leave at once.
const PACING_SHARE: f32 = 0.8;

/// The limit on a link's unacknowledged bytes of backlogs, and their pacing.
pub(crate) struct BacklogWindow {
    size: f32,
    is_slow_start: bool,
    /// The round trip without a queue, as of `base_time`.
    base_round_trip: Duration,
    base_time: Time,
    /// The shortest round trip of the last complete sample.
    round_trip: Duration,
    sample: Sample,
    jitter: Duration,
    /// When the last acknowledged datagram was sent, and its round trip.
    last_ack: (Time, Duration),
    /// Whether the next datagram may leave at once, so that even the smallest window sends pairs.
    is_pair_open: bool,
    /// Acknowledgments before this time are of packets from before the last reduction.
    recovery_end_time: Time,
    /// The last time at which the path had a queue or a loss.
    queue_time: Time,
    /// When the bytes that have been transmitted are due at the pacing rate.
    paced_time: Time,
}

struct Sample {
    start_time: Time,
    count: u32,
    min_round_trip: Duration,
    max_round_trip: Duration,
}

impl Sample {
    fn new(start_time: Time) -> Self {
        Self { start_time, count: 0, min_round_trip: Duration::MAX, max_round_trip: Duration::ZERO }
    }
}

impl Default for BacklogWindow {
    fn default() -> Self {
        Self {
            size: INITIAL_BYTES,
            is_slow_start: true,
            base_round_trip: Duration::MAX,
            base_time: Time(0),
            round_trip: Duration::ZERO,
            sample: Sample::new(Time(0)),
            jitter: Duration::ZERO,
            last_ack: (Time(0), Duration::ZERO),
            is_pair_open: false,
            recovery_end_time: Time(0),
            queue_time: Time(0),
            paced_time: Time(0),
        }
    }
}

impl BacklogWindow {
    pub fn size(&self) -> usize {
        (self.size as usize).max(BASE_DATAGRAM_SIZE + 1)
    }

    /// Returns the time before which pacing allows no transmission.
    pub fn get_pacing_time(&self) -> Time {
        if self.is_pair_open {
            return Time(0);
        }
        Time(self.paced_time.0.saturating_sub(PACING_BURST_DURATION.as_micros() as u64))
    }

    pub fn record_transmission(&mut self, now: Time, byte_count: usize) {
        self.is_pair_open = !self.is_pair_open;
        let share = if self.is_slow_start { PACING_SHARE / 2.0 } else { PACING_SHARE };
        let duration = self.round_trip.mul_f32(share * byte_count as f32 / self.size);
        self.paced_time = self.paced_time.max(now) + duration;
        let phase = self.paced_time.0 % PAUSE_PERIOD_MICROS;
        if self.size < SMALL_WINDOW_BYTES && !self.is_slow_start {
            self.paced_time.0 += (PAUSE_PERIOD_MICROS / 8).saturating_sub(phase);
        }
    }

    /// Takes an acknowledgment of any lane, which covers `acked_bytes` of backlog. The window grows only if `is_limiting`.
    pub fn handle_ack(&mut self, now: Time, round_trip: Duration, acked_bytes: usize, is_limiting: bool) {
        self.base_round_trip = self.base_round_trip.min(round_trip);
        if self.round_trip.is_zero() {
            (self.round_trip, self.base_time) = (round_trip, now);
            self.size = self.size.max(INITIAL_BYTES_PER_SECOND * round_trip.as_secs_f32().min(0.25));
        }
        let send_time = Time(now.0.saturating_sub(round_trip.as_micros() as u64));
        let (previous_send_time, previous_round_trip) = std::mem::replace(&mut self.last_ack, (send_time, round_trip));
        if acked_bytes > 0 && send_time - previous_send_time <= PAIR_DURATION {
            // One change of the route is no jitter.
            self.jitter += round_trip.abs_diff(previous_round_trip).saturating_sub(self.jitter) / 8;
        }
        if now < self.recovery_end_time || acked_bytes == 0 {
            return;
        }
        let ramp =
            (now - self.queue_time).div_duration_f32(self.round_trip.max(MIN_SAMPLE_DURATION)) / RAMP_ROUND_TRIP_COUNT;
        let growth = (MAX_GROWTH * ramp * ramp).clamp(MIN_GROWTH, MAX_GROWTH);
        if is_limiting {
            let increase = self.size.max(BASE_DATAGRAM_SIZE as f32).min(acked_bytes as f32)
                * if self.is_slow_start { 1.0 } else { growth };
            self.size = MAX_BYTES.min(self.size + increase);
        }
        self.sample.count += 1;
        self.sample.min_round_trip = self.sample.min_round_trip.min(round_trip);
        self.sample.max_round_trip = self.sample.max_round_trip.max(round_trip);
        let duration = if self.is_slow_start { MIN_SAMPLE_DURATION } else { SAMPLE_DURATION };
        if self.sample.count >= MIN_SAMPLE_COUNT && now - self.sample.start_time >= duration {
            self.finish_sample(now);
        }
    }

    fn finish_sample(&mut self, now: Time) {
        let Sample { min_round_trip, max_round_trip, .. } = std::mem::replace(&mut self.sample, Sample::new(now));
        let previous_round_trip = std::mem::replace(&mut self.round_trip, min_round_trip);
        let is_route = self.size < 2.0 * self.get_min_size()
            && max_round_trip.max(previous_round_trip) < min_round_trip.min(previous_round_trip) + MAX_ROUTE_VARIATION;
        let weight = (now - std::mem::replace(&mut self.base_time, now)).div_duration_f32(BASE_TIME_CONSTANT);
        let excess = min_round_trip.saturating_sub(self.base_round_trip);
        self.base_round_trip += if is_route { excess } else { excess.mul_f32(weight.min(0.25)) };
        self.jitter = self.jitter.mul_f32(1.0 - weight.min(0.25));
        let max_delay = MAX_QUEUEING_DELAY.max(self.jitter * JITTER_MULTIPLE);
        if min_round_trip > self.base_round_trip + max_delay / 2 {
            self.queue_time = now;
        }
        if min_round_trip > self.base_round_trip + max_delay {
            self.reduce_size(now, DRAIN_FACTOR * self.base_round_trip.div_duration_f32(min_round_trip));
        }
    }

    pub fn handle_loss(&mut self, now: Time) {
        if now >= self.recovery_end_time {
            self.reduce_size(now, LOSS_FACTOR);
        }
    }

    /// Starts again after consecutive timeouts.
    pub fn collapse(&mut self) {
        (self.size, self.is_slow_start) = (self.size.min(BASE_DATAGRAM_SIZE as f32), true);
    }

    fn get_min_size(&self) -> f32 {
        MIN_BYTES_PER_SECOND * self.round_trip.max(MIN_SAMPLE_DURATION).as_secs_f32()
    }

    fn reduce_size(&mut self, now: Time, factor: f32) {
        // In slow start, the window has doubled since the packets that show the queue.
        let factor = if std::mem::take(&mut self.is_slow_start) { factor.min(0.5) } else { factor };
        self.size =
            self.get_min_size().max(self.size * MIN_REDUCTION_FACTOR).max(self.size * factor - SMALL_WINDOW_BYTES);
        self.queue_time = now;
        self.recovery_end_time = now + self.round_trip;
        self.sample = Sample::new(self.recovery_end_time);
    }
}
