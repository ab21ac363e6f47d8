//! Wake-up moderation: while the machine is short of CPU, polls the socket instead of waking for each datagram.
//!
//! A wake-up costs several times as much as a datagram. When many nodes share few cores, waking for each one fills the
//! run queues, and every step of every send then waits behind them. A pause in proportion to the measured scheduling
//! delay frees that CPU, and is zero on a machine with an idle core. See `journal/wake-up-moderation.md`.

use listcast_wire::Time;
use std::time::Duration;

/// The pause is this multiple of the mean scheduling delay, within the limits.
const DELAY_MULTIPLE: u32 = 64;
const MIN_PAUSE: Duration = Duration::from_millis(8);
const MAX_PAUSE: Duration = Duration::from_millis(24);
/// A node that other peers' sends wait for pauses for this fraction of the time.
const WRITE_PATH_DIVISOR: u32 = 24;
/// A pause must be expected to collect this many datagrams.
const MIN_BATCH_COUNT: u32 = 3;
/// Bounds the effect of one stall of the process, or of a step of the wall clock.
const MAX_DELAY_SAMPLE: Duration = Duration::from_micros(1500);

#[derive(Default)]
pub(crate) struct Moderation {
    mean_delay: Duration,
    /// The mean interval between datagrams.
    mean_interval: Duration,
    last_arrival: Time,
    poll_deadline: Option<Time>,
}

impl Moderation {
    /// Records a pass of the event loop that received `datagram_count` datagrams, the first of which had been queued
    /// for `queue_time`. Returns the time of the next poll, or `None` to wake for the next datagram.
    pub(crate) fn choose_poll_deadline(
        &mut self,
        now: Time,
        (datagram_count, queue_time): (usize, Option<Duration>),
        is_on_write_path: bool,
    ) -> Option<Time> {
        let delay = match self.poll_deadline {
            Some(deadline) => (now >= deadline).then(|| now - deadline),
            None => queue_time,
        };
        if let Some(delay) = delay {
            self.mean_delay = (self.mean_delay * 15 + delay.min(MAX_DELAY_SAMPLE)) / 16;
        }
        if datagram_count > 0 {
            let interval = (now - std::mem::replace(&mut self.last_arrival, now)) / datagram_count as u32;
            self.mean_interval = (self.mean_interval * 7 + interval.min(2 * MAX_PAUSE)) / 8;
        }
        let pause = (self.mean_delay * DELAY_MULTIPLE).min(MAX_PAUSE);
        let divisor = if is_on_write_path { WRITE_PATH_DIVISOR } else { 1 };
        let is_worthwhile = pause >= MIN_PAUSE && pause / divisor >= self.mean_interval * MIN_BATCH_COUNT;
        let pause = pause / divisor;
        self.poll_deadline = match self.poll_deadline.filter(|&deadline| now < deadline) {
            _ if !is_worthwhile => None,
            Some(deadline) => Some(deadline.min(now + pause)),
            None => (datagram_count > 0).then_some(now + pause),
        };
        self.poll_deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds 100 datagrams, one per wake-up, and returns the first pause.
    fn find_pause(interval_micros: u64, delay_micros: u64, is_on_write_path: bool) -> Option<Duration> {
        let mut moderation = Moderation { mean_interval: Duration::from_micros(interval_micros), ..Default::default() };
        let arrival = (1, Some(Duration::from_micros(delay_micros)));
        (1..100).map(|index| Time(index * interval_micros)).find_map(|now| {
            moderation.choose_poll_deadline(now, arrival, is_on_write_path).map(|deadline| deadline - now)
        })
    }

    #[test]
    fn pauses_only_if_the_machine_is_busy_and_datagrams_are_frequent() {
        assert!(find_pause(1000, 1000, false).is_some_and(|pause| pause >= MIN_PAUSE));
        assert_eq!(find_pause(1000, 50, false), None);
        assert_eq!(find_pause(20_000, 1000, false), None);
    }

    #[test]
    fn write_path_pauses_briefly() {
        assert_eq!(find_pause(1000, 1000, true), None);
        assert!(find_pause(100, 1000, true).is_some_and(|pause| pause <= MAX_PAUSE / WRITE_PATH_DIVISOR));
    }

    #[test]
    fn empty_poll_restores_wake_ups() {
        let mut moderation = Moderation { mean_delay: MAX_DELAY_SAMPLE, ..Default::default() };
        let deadline = moderation.choose_poll_deadline(Time(1), (1, None), false).unwrap();
        assert_eq!(moderation.choose_poll_deadline(deadline, (0, None), false), None);
    }
}
