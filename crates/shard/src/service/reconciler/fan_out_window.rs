//! Limits the messages of a large group that its members have yet to receive. See `journal/fan-out-window.md`.
//!
//! The members' reports cover every queue on the way, also those behind relays, and whoever has started the multicast. The
//! window follows their median, so a minority of slow members slows no sender.

use crate::service::Server;
use listcast_directory::Context;
use listcast_group::credit::CALL_OVERHEAD_BYTES;
use listcast_group::delivery::{Report, SizeClass};
use listcast_group::{GroupName, Sequence};
use listcast_wire::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// While the members keep up, the window holds this many bytes of deliveries, and at least the second size of messages.
const MIN_DELIVERY_BYTES: usize = 256 << 20;
const MIN_WINDOW_BYTES: usize = 512 << 10;
/// Once their reports show that they do not, that minimum is divided by this, until the window has had room for the second time.
const LAGGING_DIVISOR: usize = 8;
const RECOVERY_DURATION: Duration = Duration::from_secs(4);
/// The median is taken of the reports of half the members, up to this number. One chance majority of fast members advances the
/// window for good, so with 31 reports it followed the fastest third.
const MAX_SAMPLE_COUNT: usize = 255;
/// A message leaves the window after this time even without reports, so no member can stop the sends.
const MAX_UNREPORTED_DURATION: Duration = Duration::from_secs(4);
/// A flood makes any primary late until the window has limited it, so that is no reason to replace the primary for this time.
const FLOOD_ONSET_DURATION: Duration = Duration::from_secs(8);

struct UnreportedMessage {
    sequence: Sequence,
    send_time: Time,
    byte_count: usize,
}

/// Holds what the median member has received within the report timeout. The reports arrive sooner than that, so it grows
/// unless the messages queue.
#[derive(Default)]
pub(super) struct FanOutWindow {
    unreported: VecDeque<UnreportedMessage>,
    unreported_bytes: usize,
    /// The time and the size of each recent advance of the median.
    reported: VecDeque<(Time, usize)>,
    reported_bytes: usize,
    min_bytes: usize,
    sample_count: usize,
    /// For each of the latest reports, the sequence up to which its member has every message.
    samples: VecDeque<Sequence>,
    /// The last message that has left the window without reports, until the median member has it.
    expired_sequence: Option<Sequence>,
    /// Until when the minimum is reduced, because the median member has lacked an overdue message.
    recovery_time: Time,
}

impl FanOutWindow {
    /// Records the multicast of a message with `payload_bytes` to `destination_count` members.
    pub fn record_message(&mut self, now: Time, sequence: Sequence, payload_bytes: usize, destination_count: usize) {
        if SizeClass::from_member_count(destination_count).is_large() {
            let byte_count = CALL_OVERHEAD_BYTES + payload_bytes;
            self.unreported.push_back(UnreportedMessage { sequence, send_time: now, byte_count });
            self.unreported_bytes += byte_count;
            self.min_bytes = MIN_WINDOW_BYTES.max(MIN_DELIVERY_BYTES / destination_count);
            self.sample_count = MAX_SAMPLE_COUNT.min(destination_count / 2);
        }
    }

    pub fn record_report(&mut self, context: &Context, report: &Report) {
        // A later message or a reminder can overtake those that queue, so the newest one that a member knows of is no progress.
        let known_sequence = report.received.unwrap_or(report.acknowledged).sequence;
        let complete_sequence = report.awaited_sequence.checked_sub(1).unwrap_or(known_sequence);
        self.record_sample(context.now, complete_sequence, get_median_report_timeout(context));
    }

    fn record_sample(&mut self, now: Time, complete_sequence: Sequence, report_timeout: Duration) {
        self.samples.push_front(complete_sequence);
        self.samples.truncate(self.sample_count);
        let has_majority =
            |sequence| self.samples.iter().filter(|&&sample| sample >= sequence).count() > self.sample_count / 2;
        let is_received =
            |message: &mut UnreportedMessage| message.sequence <= complete_sequence && has_majority(message.sequence);
        let received = std::iter::from_fn(|| self.unreported.pop_front_if(is_received));
        let byte_count: usize = received.map(|message| message.byte_count).sum();
        if byte_count > 0 {
            self.unreported_bytes -= byte_count;
            self.reported_bytes += byte_count;
            self.reported.push_back((now, byte_count));
        }
        self.expired_sequence.take_if(|sequence| has_majority(*sequence));
        // Missing reports prove nothing, so it takes one that lacks an overdue message which the median member lacks too.
        let index = self.unreported.partition_point(|message| message.sequence <= complete_sequence);
        if self.expired_sequence > Some(complete_sequence)
            || self.unreported.get(index).is_some_and(|message| now - message.send_time > report_timeout)
        {
            self.recovery_time = now + RECOVERY_DURATION;
        }
    }

    /// Returns whether the group has a high rate of sends, which has not reduced the window yet.
    fn is_flood_starting(&self, now: Time) -> bool {
        self.unreported_bytes > MIN_WINDOW_BYTES && now >= self.recovery_time
    }

    /// Returns whether the next message must wait. The reports of a member without a queue arrive within `report_timeout`.
    pub fn is_full(&mut self, now: Time, report_timeout: Duration) -> bool {
        while let Some(message) = self.unreported.pop_front_if(|first| now - first.send_time >= MAX_UNREPORTED_DURATION)
        {
            self.unreported_bytes -= message.byte_count;
            self.expired_sequence = Some(message.sequence);
        }
        while let Some((_, byte_count)) = self.reported.pop_front_if(|(time, _)| now - *time >= report_timeout) {
            self.reported_bytes -= byte_count;
        }
        let is_reduced = now < self.recovery_time;
        let min_bytes = if is_reduced { self.min_bytes / LAGGING_DIVISOR } else { self.min_bytes };
        let is_full = self.unreported_bytes > min_bytes.max(self.reported_bytes);
        if is_full && is_reduced {
            self.recovery_time = now + RECOVERY_DURATION;
        }
        is_full
    }
}

/// The first reports of any group arrive within one period. Queueing must not enlarge the window.
fn get_median_report_timeout(context: &Context) -> Duration {
    super::watch::get_report_timeout(context, SizeClass::default()) - 2 * context.network.queueing_delay
}

impl Server<'_> {
    /// Must follow [`Self::begin_fan_out`].
    pub(in crate::service) fn charge_fan_out(
        &mut self,
        name: &GroupName,
        message: (Sequence, usize),
        destination_count: usize,
    ) {
        let (context, now) = (self.context, self.context.now);
        if SizeClass::from_member_count(destination_count).is_large()
            && let Some(large_group) = self.find_large_group(name)
        {
            large_group.window.record_message(now, message.0, message.1, destination_count);
            let is_full = large_group.window.is_full(now, get_median_report_timeout(context));
            if large_group.window.is_flood_starting(now) {
                self.environment.own_load_deadline = now + FLOOD_ONSET_DURATION;
            }
            if is_full {
                self.service.reconciler.full_window_deadline = now + MAX_UNREPORTED_DURATION;
            }
        }
    }

    /// Returns whether a send to the group `name` must wait until its members have received more.
    pub(in crate::service) fn is_fan_out_behind(&mut self, name: &GroupName) -> bool {
        let context = self.context;
        context.now < self.service.reconciler.full_window_deadline
            && self
                .find_large_group(name)
                .is_some_and(|large_group| large_group.window.is_full(context.now, get_median_report_timeout(context)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 4 KB to 1,000 members whenever the window allows it, for 20 s. `slow_percentage` of them take 100 messages a
    /// second, and the others 1,000. Returns the number of sends, and the final lag of the slow ones.
    fn run_flood(slow_percentage: u64) -> (u64, u64) {
        let (mut window, mut sent, mut received) = (FanOutWindow::default(), 0, [0, 0]);
        for millis in 0..20_000 {
            let now = Time(millis * 1000);
            while !window.is_full(now, Duration::from_secs(1)) {
                sent += 1;
                window.record_message(now, sent, 4096, 1000);
            }
            received = [received[0] + 1, received[1] + u64::from(millis % 10 == 0)].map(|count| count.min(sent));
            window.record_sample(
                now,
                received[usize::from(millis * 37 % 100 < slow_percentage)],
                Duration::from_secs(1),
            );
        }
        (sent, sent - received[1])
    }

    #[test]
    fn sends_follow_the_median_member() {
        assert!(matches!(run_flood(100), (2000..2200, ..200)), "{:?}", run_flood(100));
        assert!(matches!(run_flood(20), (20_000..22_000, _)), "{:?}", run_flood(20));
    }

    #[test]
    fn lag_stays_near_the_report_timeout_if_the_members_take_little() {
        let (mut window, mut sent, mut received) = (FanOutWindow::default(), 0, 0);
        for millis in 0..20_000 {
            let now = Time(millis * 1000);
            while !window.is_full(now, Duration::from_secs(1)) {
                sent += 1;
                window.record_message(now, sent, 4096, 1000);
            }
            // The members take 20 messages a second.
            received = sent.min(received + u64::from(millis % 50 == 0));
            window.record_sample(now, received, Duration::from_secs(1));
            assert!(millis < 10_000 || sent - received <= 25, "{sent} sent and {received} received at {millis} ms");
        }
        assert_eq!(received, 400);
    }

    #[test]
    fn fast_third_of_the_members_does_not_advance_the_window() {
        let mut window = FanOutWindow::default();
        window.record_message(Time(0), 1, MIN_WINDOW_BYTES, 1000);
        for number in 0..5000 {
            let is_fast = format!("{number}").parse::<GroupName>().unwrap().get_hash().is_multiple_of(3);
            window.record_sample(Time(0), is_fast.into(), Duration::from_secs(1));
        }
        assert!(window.is_full(Time(0), Duration::from_secs(1)));
    }

    #[test]
    fn missing_reports_do_not_reduce_the_window() {
        let (mut window, now) = (FanOutWindow::default(), Time(0) + MAX_UNREPORTED_DURATION);
        window.record_message(Time(0), 1, 4096, 1000);
        assert!(!window.is_full(now, Duration::from_secs(1)));
        window.record_sample(now, 1, Duration::from_secs(1));
        window.record_message(now, 2, MIN_WINDOW_BYTES / 2, 1000);
        assert!(!window.is_full(now, Duration::from_secs(1)));
    }

    #[test]
    fn window_opens_without_reports() {
        let mut window = FanOutWindow::default();
        window.record_message(Time(0), 1, MIN_WINDOW_BYTES, 1000);
        let is_full =
            [Time(0), Time(0) + MAX_UNREPORTED_DURATION].map(|now| window.is_full(now, Duration::from_secs(1)));
        assert_eq!(is_full, [true, false]);
    }
}
