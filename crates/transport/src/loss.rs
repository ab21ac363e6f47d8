//! Measures random loss from gaps in packet numbers. See `journal/loss-redundancy.md`.
//!
//! A late packet leaves no gap, so neither queueing nor distance counts as loss. Loss that comes in a burst or with a
//! standing queue is congestion, and is not reported: its repair must add no traffic.

use crate::replay::PacketOrder;
use listcast_wire::Time;
use std::ops::Range;
use std::time::Duration;

/// A longer gap comes from an outage or a full queue. Probes leave one on purpose.
pub(crate) const MAX_COUNTED_GAP: u64 = 2;
/// A gap counts only if the packet before it is this recent, because the loss may be as old as that packet.
pub(crate) const MAX_GAP_AGE: Duration = Duration::from_secs(2);
/// A gap is a loss if no late packet has filled it by the end of the next interval.
const REORDERING_INTERVAL: Duration = Duration::from_millis(100);
/// The totals cover about this many packets, or this time if that is shorter.
const WINDOW_PACKET_COUNT: f32 = 2048.0;
const WINDOW_DURATION: Duration = Duration::from_secs(10);
/// This many losses in a window prove no rate. One interval adds at most as many beyond twice the expected number.
const INSIGNIFICANT_LOSS_COUNT: f32 = 2.0;
/// The headroom falls to zero while the mean of the intervals' longest queueing delays crosses this range.
const CONGESTED_DELAY_SECONDS: Range<f32> = 0.015..0.03;
/// Bounds the effect of one paused neighbor.
const MAX_DELAY_SAMPLE: Duration = Duration::from_millis(100);
/// There is no headroom for this long after a report of overload.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(5);

/// Returns the position of `value` in `range`, from 0 at or below its start to 1 at or above its end.
pub(crate) fn normalize_value(value: f32, range: Range<f32>) -> f32 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

#[derive(Clone, Copy, Default)]
struct Counts {
    packet_count: f32,
    gap_count: f32,
    /// The intervals that have a round trip, and the sum of the longest queueing delay of each.
    timed_interval_count: f32,
    delay_seconds: f32,
}

#[derive(Default)]
pub(crate) struct LossEstimator {
    /// The previous and the current interval.
    intervals: [Counts; 2],
    interval_end: Time,
    /// The decaying sum of the earlier intervals.
    totals: Counts,
    overloaded_until: Time,
    pub lost_packet_count: u64,
}

impl LossEstimator {
    /// Records a new packet. `is_copy` says that it arrived as the second copy, so that the first is missing.
    pub fn record_packet(&mut self, now: Time, order: PacketOrder, is_copy: bool) {
        if order == PacketOrder::Late {
            self.fill_gap();
        }
        let interval = self.get_current_interval(now);
        interval.packet_count += 1.0;
        interval.gap_count += f32::from(is_copy);
        if let PacketOrder::Newest { gap: gap @ ..=MAX_COUNTED_GAP } = order {
            interval.gap_count += gap as f32;
        }
    }

    /// Records the arrival of a packet that a later one, or its own copy, has overtaken.
    pub fn fill_gap(&mut self) {
        if let Some(interval) = self.intervals.iter_mut().find(|interval| interval.gap_count > 0.0) {
            interval.gap_count -= 1.0;
        }
    }

    /// Records by how much a round trip has exceeded the minimum of its neighbor.
    pub fn record_round_trip_excess(&mut self, now: Time, excess: Duration) {
        let interval = self.get_current_interval(now);
        interval.timed_interval_count = 1.0;
        interval.delay_seconds = interval.delay_seconds.max(excess.min(MAX_DELAY_SAMPLE).as_secs_f32());
    }

    pub fn record_overload(&mut self, now: Time) {
        self.overloaded_until = now + OVERLOAD_LIFETIME;
    }

    fn get_current_interval(&mut self, now: Time) -> &mut Counts {
        if now >= self.interval_end {
            self.finish_interval(now);
        }
        &mut self.intervals[1]
    }

    fn finish_interval(&mut self, now: Time) {
        let ([finished, open], totals) = (self.intervals, self.totals);
        self.lost_packet_count += finished.gap_count as u64;
        let expected_gap_count = finished.packet_count * totals.gap_count / totals.packet_count.max(1.0);
        let age = (now - self.interval_end + REORDERING_INTERVAL).div_duration_f32(WINDOW_DURATION);
        let weight = (1.0 - age).max(0.0) * WINDOW_PACKET_COUNT / (WINDOW_PACKET_COUNT + finished.packet_count);
        self.totals = Counts {
            packet_count: weight * totals.packet_count + finished.packet_count,
            gap_count: weight * totals.gap_count
                + finished.gap_count.min(2.0 * expected_gap_count + INSIGNIFICANT_LOSS_COUNT),
            timed_interval_count: weight * totals.timed_interval_count + finished.timed_interval_count,
            delay_seconds: weight * totals.delay_seconds + finished.delay_seconds,
        };
        (self.intervals, self.interval_end) = ([open, Counts::default()], now + REORDERING_INTERVAL);
    }

    /// Returns the recent share of lost packets, whatever their cause.
    pub fn get_loss_rate(&self, now: Time) -> f32 {
        match self.totals.gap_count > INSIGNIFICANT_LOSS_COUNT && now < self.interval_end + WINDOW_DURATION {
            true => (self.totals.gap_count - INSIGNIFICANT_LOSS_COUNT) / self.totals.packet_count,
            false => 0.0,
        }
    }

    /// Returns 1 without a standing queue or overload, and less down to 0 with them.
    pub fn get_headroom(&self, now: Time) -> f32 {
        let delay_seconds = self.totals.delay_seconds / (self.totals.timed_interval_count + 1.0);
        if now < self.overloaded_until { 0.0 } else { 1.0 - normalize_value(delay_seconds, CONGESTED_DELAY_SECONDS) }
    }
}
