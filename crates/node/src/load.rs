//! Decides when the event loop passes work to other threads: while it fills a core, and other cores are idle.
//!
//! A hand-over costs a wake-up, so a node without such load keeps one thread. See `journal/io-threads.md`.

use crate::scheduler_statistics::SchedulerStatistics;
use listcast_wire::Time;
use rustix::time::{ClockId, clock_gettime};
use std::str::FromStr;
use std::time::Duration;

const SAMPLE_DURATION: Duration = Duration::from_millis(50);
/// A sample with fewer inputs counts as idle, which saves its system calls.
const MIN_INPUT_COUNT: usize = 50;
/// The threads start after this many consecutive samples in which the loop has run for this share of the time.
const START_SAMPLE_COUNT: u32 = 2;
const START_RUN_SHARE: f32 = 0.7;
/// They stop after this long below this share. The loop keeps about half of its work, so that is well below the start.
const STOP_DURATION: Duration = Duration::from_secs(1);
const STOP_RUN_SHARE: f32 = 0.2;
/// Cores are scarce while the loop waits in the run queue for this share of the time.
const SCARCE_WAIT_SHARE: f32 = 0.25;
/// The time after a stop for scarce cores in which the threads do not start.
const RESTART_DELAY: Duration = Duration::from_secs(30);
const TOGGLE_INTERVAL: Duration = Duration::from_millis(170);

/// When a node whose event loop has its own thread uses further ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ThreadMode {
    /// While the event loop fills a core, and other cores are idle.
    #[default]
    Auto,
    /// At any load, for tests. It adds wake-ups to every send. See `journal/io-threads.md`.
    Always,
    /// At no load, for comparisons.
    Never,
    /// In every other interval of 170 ms, for tests of the transitions.
    Toggle,
}

impl FromStr for ThreadMode {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "auto" => Ok(Self::Auto),
            "always" => Ok(Self::Always),
            "never" => Ok(Self::Never),
            "toggle" => Ok(Self::Toggle),
            _ => Err(format!("expected auto, always, never or toggle, got {text:?}")),
        }
    }
}

/// The shares of one sample in which the loop's thread has run, and has waited for a core.
#[derive(Clone, Copy, Default)]
struct Sample {
    run_share: f32,
    wait_share: f32,
}

/// Observes the thread that calls it.
#[derive(Default)]
pub(crate) struct LoopLoad {
    mode: ThreadMode,
    sample_time: Time,
    input_count: usize,
    /// The time for which another thread has done the loop's work in this sample.
    delegated_time: Duration,
    /// The thread's CPU time at `sample_time`, and its statistics. Present while inputs are frequent.
    counters: Option<(Duration, Option<SchedulerStatistics>)>,
    policy: Policy,
}

impl LoopLoad {
    pub(crate) fn new(mode: ThreadMode) -> Self {
        Self { mode, ..Self::default() }
    }

    /// Records an iteration that began at `now`. At the end of each sample, returns whether the threads should run.
    #[inline]
    pub(crate) fn record_iteration(&mut self, now: Time, input_count: usize) -> Option<bool> {
        self.input_count += input_count;
        (now - self.sample_time >= SAMPLE_DURATION).then(|| self.finish_sample(now))
    }

    /// Counts the work of the core's thread as the loop's, because either may have nearly all of it.
    pub(crate) fn record_delegated_work(&mut self, (busy_time, input_count): (Duration, usize)) {
        self.delegated_time += busy_time;
        self.input_count += input_count;
    }

    fn finish_sample(&mut self, now: Time) -> bool {
        let duration = now - std::mem::replace(&mut self.sample_time, now);
        let has_frequent_inputs = std::mem::take(&mut self.input_count) >= MIN_INPUT_COUNT;
        let delegated_share = std::mem::take(&mut self.delegated_time).div_duration_f32(duration);
        match self.mode {
            ThreadMode::Auto => {
                self.counters.take_if(|_| !has_frequent_inputs);
                let sample = if has_frequent_inputs { self.measure_thread(duration) } else { Sample::default() };
                let sample = Sample { run_share: sample.run_share + delegated_share, ..sample };
                let has_several_cores = || std::thread::available_parallelism().is_ok_and(|count| count.get() > 1);
                self.policy.add_sample(now, sample, has_several_cores)
            }
            ThreadMode::Always => true,
            ThreadMode::Never => false,
            ThreadMode::Toggle => !(now.0 / TOGGLE_INTERVAL.as_micros() as u64).is_multiple_of(2),
        }
    }

    #[inline(never)]
    fn measure_thread(&mut self, duration: Duration) -> Sample {
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (previous_time, scheduler) = self.counters.get_or_insert((cpu_time, None));
        let run_share = (cpu_time - std::mem::replace(previous_time, cpu_time)).div_duration_f32(duration);
        if !self.policy.is_threaded {
            *scheduler = None;
        } else if scheduler.is_none() {
            *scheduler = SchedulerStatistics::open();
            // The first read covers the thread's whole life.
            scheduler.as_mut().and_then(SchedulerStatistics::read_waits);
        }
        let (wait_time, _) = scheduler.as_mut().and_then(SchedulerStatistics::read_waits).unwrap_or_default();
        Sample { run_share, wait_share: wait_time.div_duration_f32(duration) }
    }
}

#[derive(Default)]
struct Policy {
    is_threaded: bool,
    busy_sample_count: u32,
    /// The ends of the latest samples that have shown enough load for the threads, and enough cores.
    loaded_time: Time,
    spare_core_time: Time,
    earliest_start_time: Time,
}

impl Policy {
    /// Returns whether the threads should run.
    fn add_sample(&mut self, now: Time, sample: Sample, has_several_cores: impl FnOnce() -> bool) -> bool {
        if self.is_threaded {
            if sample.run_share + sample.wait_share >= STOP_RUN_SHARE {
                self.loaded_time = now;
            }
            if sample.wait_share < SCARCE_WAIT_SHARE {
                self.spare_core_time = now;
            } else if now - self.spare_core_time >= STOP_DURATION {
                self.earliest_start_time = now + RESTART_DELAY;
            }
            self.is_threaded = now - self.loaded_time < STOP_DURATION && now >= self.earliest_start_time;
        } else if sample.run_share < START_RUN_SHARE || now < self.earliest_start_time {
            self.busy_sample_count = 0;
        } else if self.busy_sample_count + 1 < START_SAMPLE_COUNT {
            self.busy_sample_count += 1;
        } else if has_several_cores() {
            *self = Self { is_threaded: true, loaded_time: now, spare_core_time: now, ..Self::default() };
        } else {
            self.earliest_start_time = now + RESTART_DELAY;
        }
        self.is_threaded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds `count` equal samples, and returns how many of them have left the threads running.
    fn add_samples(policy: &mut Policy, now: &mut Time, count: usize, (run_share, wait_share): (f32, f32)) -> usize {
        let add_sample = |_: &usize| {
            *now = *now + SAMPLE_DURATION;
            policy.add_sample(*now, Sample { run_share, wait_share }, || true)
        };
        (0..count).filter(add_sample).count()
    }

    #[test]
    fn threads_start_under_lasting_load_and_stop_a_second_after_it() {
        let (policy, now) = (&mut Policy::default(), &mut Time::default());
        for _ in 0..2 {
            assert_eq!(add_samples(policy, now, 1, (1.0, 0.0)) + add_samples(policy, now, 100, (0.6, 0.0)), 0);
            assert_eq!(add_samples(policy, now, 5, (0.9, 0.0)), 4);
            assert_eq!(add_samples(policy, now, 100, (0.3, 0.0)), 100);
            assert_eq!(add_samples(policy, now, 100, (0.1, 0.0)), 19);
        }
    }

    #[test]
    fn scarce_cores_stop_the_threads_for_thirty_seconds() {
        let (policy, now) = (&mut Policy::default(), &mut Time::default());
        assert_eq!(add_samples(policy, now, 2, (1.0, 0.0)), 1);
        assert_eq!(add_samples(policy, now, 20, (0.5, 0.5)), 19);
        assert_eq!(add_samples(policy, now, 600, (1.0, 0.0)), 0);
        assert_eq!(add_samples(policy, now, 1, (1.0, 0.0)), 1);
    }

    #[test]
    fn one_core_starts_no_thread() {
        let (mut policy, sample) = (Policy::default(), Sample { run_share: 1.0, wait_share: 0.0 });
        assert!(!(1..1000).any(|index| policy.add_sample(Time(index * 50_000), sample, || false)));
    }
}
