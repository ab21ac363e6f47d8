//! One backup watches the primary of a busy shard. See `journal/failover.md`.
//!
//! A sender needs five round trips to suspect a silent primary. A missing heartbeat takes none, at any distance.

use listcast_wire::Time;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(75);
/// Each log entry pays for one heartbeat, so a shard that is nearly idle sends none. They start at half of this credit.
const MAX_CREDIT: u64 = 8;
/// The longest recent gap between two heartbeats shrinks by this fraction of the time that passes.
const GAP_DECAY_DIVISOR: u32 = 128;

/// The primary's end.
#[derive(Default)]
pub(crate) struct HeartbeatSender {
    credit: u64,
    last_index: u64,
    tick_time: Time,
    is_running: bool,
}

impl HeartbeatSender {
    /// If a heartbeat is due, returns whether it is the last one. `last_index` is the end of the log.
    pub fn poll_heartbeat(&mut self, now: Time, last_index: u64) -> Option<bool> {
        if now < self.tick_time + INTERVAL {
            return None;
        }
        let elapsed = now - std::mem::replace(&mut self.tick_time, now);
        let entry_count = last_index.saturating_sub(std::mem::replace(&mut self.last_index, last_index));
        self.credit =
            (self.credit + entry_count).saturating_sub(elapsed.div_duration_f32(INTERVAL) as u64).min(MAX_CREDIT);
        let was_running = self.is_running;
        self.is_running = self.credit >= if was_running { 1 } else { MAX_CREDIT / 2 };
        (was_running || self.is_running).then_some(!self.is_running)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.is_running.then(|| self.tick_time + INTERVAL)
    }
}

/// The backup's end.
#[derive(Default)]
pub(crate) struct HeartbeatWatch {
    /// The arrival of the latest heartbeat, while another is expected.
    arrival_time: Option<Time>,
    is_reported: bool,
    /// Stalls of a busy host and lost heartbeats raise it, and with it the timeout.
    max_gap: Duration,
}

impl HeartbeatWatch {
    pub fn handle_heartbeat(&mut self, now: Time, is_last: bool) {
        let previous_time = std::mem::replace(&mut self.arrival_time, (!is_last).then_some(now));
        // One long pause must not hide the next failure for minutes.
        let gap = previous_time.map_or(Duration::ZERO, |time| now - time).min(self.get_timeout());
        (self.max_gap, self.is_reported) = (gap.max(self.max_gap.saturating_sub(gap / GAP_DECAY_DIVISOR)), false);
    }

    fn get_timeout(&self) -> Duration {
        self.max_gap.max(INTERVAL) + INTERVAL * 4 / 3
    }

    /// Once for each silence, returns how much later than planned recent heartbeats have arrived.
    pub fn poll_silence(&mut self, now: Time) -> Option<Duration> {
        self.poll_timeout().filter(|deadline| *deadline <= now)?;
        self.is_reported = true;
        Some(self.max_gap.saturating_sub(INTERVAL))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.arrival_time.filter(|_| !self.is_reported).map(|time| time + self.get_timeout())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(milliseconds: u64) -> Time {
        Time(1_000_000 + 1000 * milliseconds)
    }

    /// Returns the heartbeats of 3 s with `entry_rate` entries a second, and of the 3 s without any that follow.
    fn list_heartbeats(entry_rate: u64) -> Vec<bool> {
        let mut sender = HeartbeatSender::default();
        let poll_heartbeat = |time: u64| sender.poll_heartbeat(get_time(time), time.min(3000) * entry_rate / 1000);
        (0..6000).filter_map(poll_heartbeat).collect()
    }

    #[test]
    fn only_a_busy_shard_sends_heartbeats_and_it_announces_the_last() {
        assert!(list_heartbeats(10).is_empty());
        assert_eq!(list_heartbeats(1000), [vec![false; 47], vec![true]].concat());
    }

    #[test]
    fn silence_is_reported_once_and_a_stall_lengthens_the_next_timeout() {
        let mut watch = HeartbeatWatch::default();
        watch.handle_heartbeat(get_time(0), false);
        assert_eq!([174, 175, 176].map(|time| watch.poll_silence(get_time(time)).is_some()), [false, true, false]);
        watch.handle_heartbeat(get_time(1000), false);
        assert_eq!(watch.poll_timeout(), Some(get_time(1275)));
        watch.handle_heartbeat(get_time(1075), true);
        assert_eq!(watch.poll_timeout(), None);
    }
}
