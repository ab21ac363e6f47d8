//! Measures loss from gaps in packet numbers, and decides how recoverable frames are protected. A late packet
//! leaves no gap, so neither queueing nor distance counts. See `journal/unacknowledged-frames.md`.
//!
//! Only a busy process, such as a primary, receives enough packets to measure. It puts a loss signal into its own, and
//! their receivers protect and signal what they send in response. Each hop lowers the signal by one, so it follows a
//! message to its members, but can neither sustain itself nor spread to other shards' traffic.

use crate::payload::PayloadHeader;
use crate::replay::PacketOrder;
use listcast_wire::Time;
use std::time::Duration;

/// A longer gap comes from an outage or a full queue, which acknowledgments do not help. Probes leave one on purpose.
pub(crate) const MAX_COUNTED_GAP: u64 = 2;
/// A gap counts only if the packet before it is this recent, because the loss may be as old as that packet.
pub(crate) const MAX_GAP_AGE: Duration = Duration::from_secs(2);
/// A gap is a loss if no late packet has filled it by the end of the next interval.
const REORDERING_INTERVAL: Duration = Duration::from_millis(100);
/// Loss is measured when two intervals with a loss are at most this many packets apart. It ends after as many without one,
/// or after [`MEASUREMENT_LIFETIME`].
const MAX_LOSS_DISTANCE: u32 = 6000;
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(10);
/// A batch of this many datagrams may have overflowed the socket's buffer.
const OVERFLOW_BATCH_LENGTH: u32 = 128;
/// Above this mean excess of round trips over their usual time, the machines have no CPU time left for acknowledgments.
const MAX_MEAN_EXCESS: Duration = Duration::from_millis(2);
/// A process prefers duplicates for this long after it has received one. Otherwise the machines would alternate between
/// acknowledgments and the queueing that they cause.
const DUPLICATION_LIFETIME: Duration = Duration::from_secs(1);
/// Bounds the effect of one paused neighbor.
const MAX_EXCESS_SAMPLE: Duration = Duration::from_millis(100);
/// The mean follows about this many samples.
const EXCESS_SAMPLE_COUNT: u32 = 256;
/// Covers a reply and the hops of the largest multicast.
const MAX_SIGNAL: u8 = 7;
/// A received signal applies to the frames that are sent within this time.
const SIGNAL_LIFETIME: Duration = Duration::from_millis(20);
/// The roles use their shorter timeouts for this long after a signal. A member may get only one signal a second.
pub(crate) const LOSSY_CONDITION_LIFETIME: Duration = Duration::from_secs(5);

/// How recoverable frames are protected against loss.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Protection {
    None,
    Acknowledgment,
    /// Each datagram is sent twice.
    Duplication,
}

#[derive(Default)]
pub(crate) struct LossDetector {
    /// The unfilled gaps of the previous and the current interval.
    gap_counts: [u32; 2],
    interval_end: Time,
    /// The packets for which the last loss is still remembered.
    remaining_distance: u32,
    measured_until: Time,
    mean_excess: Duration,
    cut_path_until: Time,
    batch_time: Time,
    batch_length: u32,
    ignored_until: Time,
    received_signal: u8,
    received_signal_until: Time,
    duplication_until: Time,
    pub lost_packet_count: u64,
}

impl LossDetector {
    /// Records an authentic packet. `order` is `None` if a gap before it would prove nothing.
    pub fn record_packet(&mut self, now: Time, order: Option<PacketOrder>, header: &PayloadHeader) {
        self.batch_length = if now == self.batch_time { self.batch_length.saturating_add(1) } else { 1 };
        self.batch_time = now;
        if self.batch_length >= OVERFLOW_BATCH_LENGTH {
            (self.ignored_until, self.gap_counts) = (now + MAX_GAP_AGE, [0; 2]);
        }
        if order == Some(PacketOrder::Late)
            && let Some(count) = self.gap_counts.iter_mut().find(|count| **count > 0)
        {
            *count -= 1;
        }
        if now >= self.interval_end {
            self.finish_interval(now);
        }
        if let Some(PacketOrder::Newest { gap: gap @ ..=MAX_COUNTED_GAP }) = order.filter(|_| now >= self.ignored_until)
        {
            self.gap_counts[1] += gap as u32;
            self.remaining_distance = self.remaining_distance.saturating_sub(1);
        }
        if header.is_sent_twice() {
            // Duplicates hide nearly all gaps in packet numbers, so a missing duplicate counts as one.
            self.gap_counts[1] += u32::from(now >= self.ignored_until);
            self.duplication_until = now + DUPLICATION_LIFETIME;
        }
        let signal = header.loss_signal;
        if signal > 0 && signal >= self.get_received_signal(now) {
            (self.received_signal, self.received_signal_until) = (signal.min(MAX_SIGNAL), now + SIGNAL_LIFETIME);
        }
    }

    /// Records the second arrival of a packet that was sent twice, which closely follows the first.
    pub fn record_duplicate(&mut self) {
        if let Some(count) = self.gap_counts.iter_mut().rfind(|count| **count > 0) {
            *count -= 1;
        }
    }

    fn finish_interval(&mut self, now: Time) {
        let [lost_count, open_count] = self.gap_counts;
        self.lost_packet_count += u64::from(lost_count);
        if lost_count > 0 && std::mem::replace(&mut self.remaining_distance, MAX_LOSS_DISTANCE) > 0 {
            self.measured_until = self.interval_end + MEASUREMENT_LIFETIME;
        }
        (self.gap_counts, self.interval_end) = ([open_count, 0], now + REORDERING_INTERVAL);
    }

    /// Records by how much a round trip has exceeded the usual time.
    pub fn record_round_trip_excess(&mut self, excess: Duration) {
        let sum = self.mean_excess * (EXCESS_SAMPLE_COUNT - 1) + excess.min(MAX_EXCESS_SAMPLE);
        self.mean_excess = sum / EXCESS_SAMPLE_COUNT;
    }

    /// Records that a neighbor is reachable only over a detour. Others may be too, which only acknowledgments show.
    pub fn record_cut_path(&mut self, now: Time) {
        self.cut_path_until = now + MEASUREMENT_LIFETIME;
    }

    fn is_loss_measured(&self, now: Time) -> bool {
        now < self.measured_until && self.remaining_distance > 0
    }

    fn get_received_signal(&self, now: Time) -> u8 {
        if now < self.received_signal_until { self.received_signal } else { 0 }
    }

    /// A process that measures loss ignores the signals of others.
    fn get_local_signal(&self, now: Time) -> u8 {
        match self.is_loss_measured(now) {
            true => MAX_SIGNAL + 1,
            false => self.get_received_signal(now),
        }
    }

    pub fn get_protection(&self, now: Time) -> Protection {
        if now < self.cut_path_until {
            Protection::Acknowledgment
        } else if self.get_local_signal(now) == 0 {
            Protection::None
        } else if now < self.duplication_until || self.mean_excess > MAX_MEAN_EXCESS {
            Protection::Duplication
        } else {
            Protection::Acknowledgment
        }
    }

    /// Returns whether recoverable frames need protection.
    pub fn is_lossy(&self, now: Time) -> bool {
        self.get_protection(now) != Protection::None
    }

    /// Returns the loss signal of outgoing packets. Zero means none.
    pub fn get_signal(&self, now: Time) -> u8 {
        self.get_local_signal(now).saturating_sub(1)
    }
}
