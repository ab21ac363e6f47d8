//! Wake-up moderation: while the machine is short of CPU, a thread wakes at an interval instead of for each input.
//!
//! A wake-up costs several times as much as a datagram. When many nodes share few cores, waking for each one fills the
//! run queues, and every step of every send then waits behind them. The interval follows the time that this thread waits
//! in the run queue, so it is zero on a machine with an idle core. See `journal/wake-up-moderation.md`.

use crate::scheduler_statistics::SchedulerStatistics;
use listcast_peer::{Peer, ShardActivity};
use listcast_wire::Time;
use std::time::Duration;

/// Waking an idle core of a virtual machine can take this long, so only the run-queue delay beyond it counts.
const IDLE_DELAY: Duration = Duration::from_micros(130);
/// The interval is this multiple of the mean run-queue delay.
const DELAY_MULTIPLE: u32 = 160;
/// A send waits for three intervals: at the sender for the request and for the reply, and at the receiver.
const MAX_INTERVAL: Duration = Duration::from_millis(10);
/// Other peers' sends wait for a replica twice, so it uses this fraction of the interval, or a primary of the batch interval.
const REPLICA_DIVISOR: u32 = 8;
/// A pause that collects nothing adds a wake-up, so an interval must be expected to collect this many inputs.
const MIN_INPUT_COUNT: u32 = 2;
/// The batch interval is the geometric mean of this time and the lasting run-queue delay, up to twice [`MAX_INTERVAL`].
const BATCH_DELAY_SCALE: Duration = Duration::from_secs(2);
/// The lasting delay is a mean over about this many samples.
const LASTING_SAMPLE_COUNT: u32 = 32;
/// A primary's batch waits for at most this many inputs. A larger one saves no measurable CPU: see `journal/dense-cluster.md`.
const MAX_BATCH_INPUT_COUNT: u32 = 64;
/// A sample spans at least this time and this many wake-ups.
const SAMPLE_DURATION: Duration = Duration::from_millis(40);
const SAMPLE_WAKE_UP_COUNT: u32 = 8;
/// Without an interval, a sample also ends at this many inputs, so that pauses begin before a burst has filled the run queues.
const BURST_INPUT_COUNT: u32 = 16;
/// Bounds the effect of one stall of the machine.
const MAX_DELAY_SAMPLE: Duration = Duration::from_micros(800);
/// A smaller cluster cannot fill the run queues with wake-ups. Other programs do, and a pause would only add latency.
pub const MIN_MODERATED_PEER_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct Moderator {
    scheduler: Option<SchedulerStatistics>,
    load: LoadEstimate,
    /// Whether the latest sample allows a pause, and whether it shows a shortage of CPU.
    may_pause: bool,
    is_busy: bool,
    is_cluster_small: bool,
    /// The start of the current sample, and the counts since then.
    sample_time: Time,
    wake_up_count: u32,
    input_count: u32,
}

impl Moderator {
    /// Creates the moderator of the calling thread.
    pub(crate) fn new() -> Self {
        Self { scheduler: SchedulerStatistics::open(), ..Self::default() }
    }

    /// Records an iteration that began at `now`. Returns the time from then before which the next should not begin.
    pub(crate) fn record_iteration(&mut self, now: Time, input_count: usize, peer: &mut Peer) -> Duration {
        self.wake_up_count += 1;
        self.input_count = self.input_count.saturating_add(input_count as u32);
        if self.is_sample_complete(now) {
            self.finish_sample(now, peer);
        }
        // A catch-up advances by only one window of fetches per wake-up.
        if self.may_pause && !peer.is_catching_up() {
            self.load.get_interval(peer.get_shard_activity(now))
        } else {
            Duration::ZERO
        }
    }

    fn is_sample_complete(&self, now: Time) -> bool {
        (self.wake_up_count >= SAMPLE_WAKE_UP_COUNT && now - self.sample_time >= SAMPLE_DURATION)
            || (self.input_count >= BURST_INPUT_COUNT && !self.is_cluster_small && !self.is_busy)
    }

    #[inline(never)]
    fn finish_sample(&mut self, now: Time, peer: &mut Peer) {
        let input_spacing = (now - self.sample_time) / self.input_count.max(1);
        self.is_cluster_small =
            peer.get_directory().is_some_and(|directory| directory.live_peer_count() < MIN_MODERATED_PEER_COUNT);
        // No delay could cause a pause between such rare inputs, so they are not worth the system call.
        let delay = match &mut self.scheduler {
            _ if self.is_cluster_small => None,
            Some(scheduler) if input_spacing * MIN_INPUT_COUNT <= MAX_INTERVAL => scheduler.read_mean_delay(),
            _ => Some(self.load.mean_delay),
        };
        self.load.add_sample(delay.unwrap_or_default(), input_spacing);
        (self.sample_time, self.wake_up_count, self.input_count) = (now, 0, 0);
        self.may_pause = !self.load.get_interval(ShardActivity::Idle).is_zero();
        self.is_busy = !self.load.get_full_interval().is_zero();
        if peer.get_shard_activity(now) == ShardActivity::Primary {
            peer.set_min_batch_interval(self.load.get_batch_interval());
        }
    }
}

#[derive(Default)]
struct LoadEstimate {
    mean_delay: Duration,
    /// A slower mean of the part of `mean_delay` that exceeds [`IDLE_DELAY`].
    lasting_delay: Duration,
    /// The mean time between inputs in the latest sample.
    input_spacing: Duration,
}

impl LoadEstimate {
    fn add_sample(&mut self, delay: Duration, input_spacing: Duration) {
        self.mean_delay = (self.mean_delay * 7 + delay.min(MAX_DELAY_SAMPLE)) / 8;
        let excess_delay = self.mean_delay.saturating_sub(IDLE_DELAY);
        self.lasting_delay = (self.lasting_delay * (LASTING_SAMPLE_COUNT - 1) + excess_delay) / LASTING_SAMPLE_COUNT;
        self.input_spacing = input_spacing;
    }

    fn get_full_interval(&self) -> Duration {
        (self.mean_delay.saturating_sub(IDLE_DELAY) * DELAY_MULTIPLE).min(MAX_INTERVAL)
    }

    /// A batch costs datagrams and a sync on every replica, so it may wait longer than a wake-up. The interval changes slowly,
    /// because equal intervals give the shortest mean wait for a number of batches. See `journal/send-stages.md`.
    fn get_batch_interval(&self) -> Duration {
        let interval =
            Duration::from_nanos((self.lasting_delay.as_nanos() * BATCH_DELAY_SCALE.as_nanos()).isqrt() as u64);
        let interval = interval.min(2 * MAX_INTERVAL).min(self.input_spacing * MAX_BATCH_INPUT_COUNT);
        // The delay between rarer inputs is not measured.
        if interval.min(MAX_INTERVAL) >= self.input_spacing * MIN_INPUT_COUNT { interval } else { Duration::ZERO }
    }

    fn get_interval(&self, activity: ShardActivity) -> Duration {
        let interval = match activity {
            ShardActivity::Idle => self.get_full_interval(),
            ShardActivity::Backup => self.get_full_interval() / REPLICA_DIVISOR,
            ShardActivity::Primary => self.get_batch_interval() / REPLICA_DIVISOR,
        };
        if interval >= self.input_spacing * MIN_INPUT_COUNT { interval } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_samples(load: &mut LoadEstimate, count: usize, delay_micros: u64, spacing_micros: u64) {
        for _ in 0..count {
            load.add_sample(Duration::from_micros(delay_micros), Duration::from_micros(spacing_micros));
        }
    }

    #[test]
    fn pauses_only_while_the_machine_is_busy_and_inputs_are_frequent() {
        let mut load = LoadEstimate::default();
        add_samples(&mut load, 50, 2000, 100);
        assert_eq!(load.get_interval(ShardActivity::Idle), MAX_INTERVAL);
        assert_eq!(load.get_interval(ShardActivity::Backup), MAX_INTERVAL / REPLICA_DIVISOR);
        add_samples(&mut load, 1, 2000, 20_000);
        assert_eq!(load.get_interval(ShardActivity::Idle), Duration::ZERO);
        add_samples(&mut load, 50, 50, 100);
        assert_eq!(load.get_interval(ShardActivity::Idle), Duration::ZERO);
    }

    #[test]
    fn batch_interval_shrinks_once_a_batch_has_many_inputs() {
        let mut load = LoadEstimate::default();
        add_samples(&mut load, 50, 2000, 500);
        assert_eq!(load.get_batch_interval(), 2 * MAX_INTERVAL);
        add_samples(&mut load, 1, 2000, 100);
        assert_eq!(load.get_batch_interval(), Duration::from_micros(6400));
        assert_eq!(load.get_interval(ShardActivity::Primary), Duration::from_micros(800));
    }

    #[test]
    fn delay_that_is_no_longer_measured_causes_no_batch_interval() {
        let mut load = LoadEstimate::default();
        add_samples(&mut load, 50, 2000, 8000);
        assert_eq!(load.get_batch_interval(), Duration::ZERO);
    }

    #[test]
    fn batch_interval_is_steady_while_the_delay_alternates_and_ends_with_the_load() {
        let mut load = LoadEstimate::default();
        for round in 0..30 {
            for delay_micros in [300, 30] {
                add_samples(&mut load, 8, delay_micros, 1000);
                let interval_millis = load.get_batch_interval().as_millis();
                assert!(
                    round < 10 || (7..12).contains(&interval_millis),
                    "{interval_millis} ms after {delay_micros} us"
                );
            }
        }
        add_samples(&mut load, 150, 30, 1000);
        assert_eq!(load.get_batch_interval(), Duration::ZERO);
    }

    #[test]
    fn burst_ends_a_sample_early_until_the_pauses_begin() {
        let mut moderator = Moderator { input_count: BURST_INPUT_COUNT, ..Moderator::new() };
        assert!(moderator.is_sample_complete(moderator.sample_time));
        moderator.is_busy = true;
        assert!(!moderator.is_sample_complete(moderator.sample_time));
    }

    #[test]
    fn one_stall_of_an_idle_machine_causes_no_pause() {
        let mut load = LoadEstimate::default();
        add_samples(&mut load, 50, 30, 100);
        add_samples(&mut load, 1, 1_000_000, 100);
        assert_eq!(load.get_interval(ShardActivity::Idle), Duration::ZERO);
    }
}
