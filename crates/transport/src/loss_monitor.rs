//! Decides whether a recoverable frame needs an acknowledgment. See `journal/sparse-wake-ups.md`.
//!
//! An isolated frame's acknowledgment costs a datagram and a wake-up at both ends, more than the frame itself. It buys
//! nothing on a network that loses nothing, so it is left out while the reliable traffic shows no loss.

use listcast_wire::Time;
use std::time::Duration;

/// In a smaller cluster, neighbors talk often enough for acknowledgments to ride on other frames.
const MIN_PEER_COUNT: usize = 32;
/// The loss-free acknowledgments after which a new process, and one that has seen a loss, trusts the network. At any
/// loss rate, this leaves at most about 0.1% of the recoverable frames to the protocol's own repair.
const INITIAL_PROBATION_COUNT: u32 = 200;
const PROBATION_COUNT: u32 = 2000;
/// At least one in this many frames is acknowledged, so that losses keep being observed. Frames of the reliable lanes
/// count, and are usually enough: their acknowledgments ride on their answers.
const SAMPLE_INTERVAL: u32 = 16;
const MAX_SKIP_CREDIT: u32 = 256;
/// A link sends at most this much unacknowledged per window. The rest is under congestion control.
const LINK_BUDGET_BYTES: u16 = 4096;
const LINK_BUDGET_WINDOW: Duration = Duration::from_millis(25);

/// A link's recent unacknowledged traffic.
#[derive(Default)]
pub(crate) struct UnacknowledgedBudget {
    window_end: Time,
    used_bytes: u16,
}

pub(crate) struct LossMonitor {
    /// The loss-free acknowledgments that are still needed after the start, and after the latest repair.
    initial_probation_count: u32,
    probation_count: u32,
    /// The repairs since `probation_count` was last zero, without the retracted ones.
    repair_count: u32,
    /// The acknowledgments that may be skipped before another frame must be acknowledged.
    skip_credit: u32,
}

impl Default for LossMonitor {
    fn default() -> Self {
        Self { initial_probation_count: INITIAL_PROBATION_COUNT, probation_count: 0, repair_count: 0, skip_credit: 0 }
    }
}

impl LossMonitor {
    /// Records an acknowledgment. `is_repair` says that it covers a segment whose first transmission never arrived.
    pub fn record_ack(&mut self, is_repair: bool) {
        self.probation_count = if is_repair { PROBATION_COUNT } else { self.probation_count.saturating_sub(1) };
        self.repair_count =
            if self.probation_count == 0 { 0 } else { self.repair_count.saturating_add(is_repair.into()) };
        self.initial_probation_count = self.initial_probation_count.saturating_sub(1);
    }

    /// Withdraws a repair after the receiver has reported a duplicate: the first transmission had arrived.
    pub fn retract_repair(&mut self) {
        self.repair_count = self.repair_count.saturating_sub(1);
    }

    /// Records a frame that will be acknowledged.
    pub fn record_reliable_frame(&mut self) {
        self.skip_credit = MAX_SKIP_CREDIT.min(self.skip_credit + SAMPLE_INTERVAL - 1);
    }

    /// Returns whether a frame of `size` bytes may go unacknowledged, and charges it to `budget` if so.
    pub fn can_skip_ack(
        &mut self,
        now: Time,
        peer_count: usize,
        budget: &mut UnacknowledgedBudget,
        size: usize,
    ) -> bool {
        let is_on_probation = self.initial_probation_count > 0 || self.repair_count > 0;
        if is_on_probation || peer_count < MIN_PEER_COUNT || self.skip_credit == 0 {
            return false;
        }
        if now >= budget.window_end {
            *budget = UnacknowledgedBudget { window_end: now + LINK_BUDGET_WINDOW, used_bytes: 0 };
        }
        budget.used_bytes = budget.used_bytes.saturating_add(size.try_into().unwrap_or(u16::MAX));
        let is_within_budget = budget.used_bytes <= LINK_BUDGET_BYTES;
        self.skip_credit -= u32::from(is_within_budget);
        is_within_budget
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_skipped_acks(monitor: &mut LossMonitor, peer_count: usize) -> u32 {
        monitor.skip_credit = 0;
        monitor.record_reliable_frame();
        let mut can_skip_ack = || monitor.can_skip_ack(Time(0), peer_count, &mut UnacknowledgedBudget::default(), 300);
        (0..SAMPLE_INTERVAL).map(|_| u32::from(can_skip_ack())).sum()
    }

    fn create_trusting_monitor() -> LossMonitor {
        let mut monitor = LossMonitor::default();
        assert_eq!(count_skipped_acks(&mut monitor, 100), 0);
        (0..INITIAL_PROBATION_COUNT).for_each(|_| monitor.record_ack(false));
        monitor
    }

    #[test]
    fn one_loss_restores_acknowledgments() {
        let mut monitor = create_trusting_monitor();
        assert_eq!(count_skipped_acks(&mut monitor, 100), SAMPLE_INTERVAL - 1);
        assert_eq!(count_skipped_acks(&mut monitor, MIN_PEER_COUNT - 1), 0);
        monitor.record_ack(true);
        (1..PROBATION_COUNT).for_each(|_| monitor.record_ack(false));
        assert_eq!(count_skipped_acks(&mut monitor, 100), 0);
    }

    #[test]
    fn probation_ends_once_every_repair_is_retracted_or_old() {
        let mut monitor = create_trusting_monitor();
        (0..2).for_each(|_| monitor.record_ack(true));
        monitor.retract_repair();
        assert_eq!(count_skipped_acks(&mut monitor, 100), 0);
        (0..PROBATION_COUNT).for_each(|_| monitor.record_ack(false));
        assert_eq!(count_skipped_acks(&mut monitor, 100), SAMPLE_INTERVAL - 1);
        monitor.record_ack(true);
        monitor.retract_repair();
        assert_eq!(count_skipped_acks(&mut monitor, 100), SAMPLE_INTERVAL - 1);
    }

    #[test]
    fn reliable_frames_earn_a_bounded_number_of_skipped_acknowledgments() {
        let mut monitor = create_trusting_monitor();
        (0..1000).for_each(|_| monitor.record_reliable_frame());
        let can_skip_ack = |_: &u32| monitor.can_skip_ack(Time(0), 100, &mut UnacknowledgedBudget::default(), 300);
        assert_eq!((0..1000).filter(can_skip_ack).count(), MAX_SKIP_CREDIT as usize);
    }

    #[test]
    fn burst_on_one_link_is_acknowledged() {
        let (mut monitor, mut budget) = (create_trusting_monitor(), UnacknowledgedBudget::default());
        monitor.record_reliable_frame();
        assert_eq!((0..100).filter(|_| monitor.can_skip_ack(Time(0), 100, &mut budget, 1000)).count(), 4);
    }
}
