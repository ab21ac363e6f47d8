//! Measures random loss from gaps in packet numbers. See `journal/loss-redundancy.md`.
//!
//! A late packet leaves no gap, so neither queueing nor distance counts as loss. Loss that comes in a burst, or beside a
//! packet that has waited in a queue, is congestion. It is not reported, because its repair must add no traffic.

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
/// A packet whose transit has taken this much longer than the fastest of its neighbor has waited in a queue.
pub(crate) const MIN_QUEUEING_DELAY: Duration = Duration::from_millis(15);
/// The reported rate is lowered by up to this, quadratically while the share of such packets crosses [`BUSY_SHARES`]. Slight
/// loss then causes no copies on busy machines. Heavy loss still does, because its repairs would cost the primaries more.
const MAX_RATE_DISCOUNT: f32 = 0.1;
const BUSY_SHARES: Range<f32> = 0.2..0.9;
/// It is lowered by at least this for [`OVERLOAD_LIFETIME`] after a report of overload.
const OVERLOAD_RATE_DISCOUNT: f32 = 0.015;
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(5);

/// Returns the position of `value` in `range`, from 0 at or below its start to 1 at or above its end.
pub(crate) fn normalize_value(value: f32, range: Range<f32>) -> f32 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

#[derive(Clone, Copy, Default)]
struct Counts {
    /// The packets that have not waited in a queue, and the gaps before them.
    packet_count: f32,
    gap_count: f32,
    queued_packet_count: f32,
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
    pub queued_packet_count: u64,
}

impl LossEstimator {
    /// Records a new packet. `is_copy` says that it arrived as the second copy, so that the first is missing.
    pub fn record_packet(&mut self, now: Time, order: PacketOrder, is_copy: bool, queueing_delay: Duration) {
        if order == PacketOrder::Late {
            self.fill_gap();
        }
        if now >= self.interval_end {
            self.finish_interval(now);
        }
        let interval = &mut self.intervals[1];
        if queueing_delay >= MIN_QUEUEING_DELAY {
            interval.queued_packet_count += 1.0;
            self.queued_packet_count += 1;
            return;
        }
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

    pub fn record_overload(&mut self, now: Time) {
        self.overloaded_until = now + OVERLOAD_LIFETIME;
    }

    fn finish_interval(&mut self, now: Time) {
        let ([finished, open], totals) = (self.intervals, self.totals);
        self.lost_packet_count += finished.gap_count as u64;
        let expected_gap_count = finished.packet_count * totals.gap_count / totals.packet_count.max(1.0);
        let age = (now - self.interval_end + REORDERING_INTERVAL).div_duration_f32(WINDOW_DURATION);
        let packet_count = finished.packet_count + finished.queued_packet_count;
        let weight = (1.0 - age).max(0.0) * WINDOW_PACKET_COUNT / (WINDOW_PACKET_COUNT + packet_count);
        self.totals = Counts {
            packet_count: weight * totals.packet_count + finished.packet_count,
            gap_count: weight * totals.gap_count
                + finished.gap_count.min(2.0 * expected_gap_count + INSIGNIFICANT_LOSS_COUNT),
            queued_packet_count: weight * totals.queued_packet_count + finished.queued_packet_count,
        };
        (self.intervals, self.interval_end) = ([open, Counts::default()], now + REORDERING_INTERVAL);
    }

    /// Returns a lower bound on the recent share of packets that were lost at random: the count of the gaps, less one and
    /// less its standard deviation.
    pub fn get_loss_rate(&self, now: Time) -> f32 {
        let Counts { packet_count, gap_count, .. } = self.totals;
        match gap_count > INSIGNIFICANT_LOSS_COUNT && now < self.interval_end + WINDOW_DURATION {
            true => (gap_count - gap_count.sqrt() - 1.0).max(0.0) / packet_count,
            false => 0.0,
        }
    }

    /// Returns whether half a window of recent packets is behind [`Self::get_loss_rate`], so that it would show a loss of 1%.
    pub fn has_enough_packets(&self, now: Time) -> bool {
        let Counts { packet_count, queued_packet_count, .. } = self.totals;
        packet_count + queued_packet_count >= WINDOW_PACKET_COUNT / 2.0 && now < self.interval_end + WINDOW_DURATION
    }

    /// Returns the part of a loss rate that must cause no copies at the present load.
    pub fn get_rate_discount(&self, now: Time) -> f32 {
        let Counts { packet_count, queued_packet_count, .. } = self.totals;
        let queued_share = queued_packet_count / (packet_count + queued_packet_count + 1.0);
        let min_discount = if now < self.overloaded_until { OVERLOAD_RATE_DISCOUNT } else { 0.0 };
        min_discount.max(MAX_RATE_DISCOUNT * normalize_value(queued_share, BUSY_SHARES).powi(2))
    }
}
