//! Decides when the event loop passes work to other threads: while its inputs queue up, and other cores are idle.
//!
//! A hand-over costs a wake-up, so a node without such load keeps one thread. A loop far below its capacity also fills a
//! core, with many small batches, so the signal is the CPU time of a *round*: the iterations until no input is left.
//! See `journal/thread-start.md`.

use crate::scheduler_statistics::SchedulerStatistics;
use listcast_wire::Time;
use rustix::time::{ClockId, clock_gettime};
use std::str::FromStr;
use std::time::Duration;

const SAMPLE_DURATION: Duration = Duration::from_millis(50);
/// A sample with fewer inputs counts as idle, which saves its system calls.
const MIN_INPUT_COUNT: usize = 50;
/// The threads start after this many consecutive samples in which the loop has run for this share of the time, and its
/// mean round has taken this long. That is at about two thirds of one thread's capacity.
const START_SAMPLE_COUNT: u32 = 2;
const START_RUN_SHARE: f32 = 0.7;
const START_ROUND_TIME: Duration = Duration::from_micros(250);
/// They stop after this long below this share. The loop keeps about half of its work, so that is well below the start.
const STOP_DURATION: Duration = Duration::from_secs(1);
const STOP_RUN_SHARE: f32 = 0.2;
/// They also stop after an interval in which the mean round of the loop and of the core's thread was shorter than this.
const STOP_ROUND_TIME: Duration = Duration::from_micros(50);
/// The right value of [`STOP_ROUND_TIME`] depends on the machine. So that interval begins at [`STOP_DURATION`], and grows
/// by this factor, up to this many times, whenever the threads are needed again within `STOP_DURATION`.
const BACKOFF_FACTOR: u32 = 4;
const MAX_BACKOFF_COUNT: u32 = 4;
/// Cores are scarce while the loop waits in the run queue for this share of the time.
const SCARCE_WAIT_SHARE: f32 = 0.25;
/// The time after a stop for scarce cores in which the threads do not start.
const RESTART_DELAY: Duration = Duration::from_secs(30);
const TOGGLE_INTERVAL: Duration = Duration::from_millis(170);

/// When a node whose event loop has its own thread uses further ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ThreadMode {
    /// While the event loop nears its capacity, and other cores are idle.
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

/// What a thread has done in some time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Work {
    pub(crate) busy_time: Duration,
    pub(crate) input_count: usize,
    pub(crate) round_count: u32,
}

impl Work {
    fn add_work(&mut self, other: Self) {
        self.busy_time += other.busy_time;
        self.input_count = self.input_count.saturating_add(other.input_count);
        self.round_count = self.round_count.saturating_add(other.round_count);
    }

    fn get_round_time(&self) -> Duration {
        self.busy_time / self.round_count.max(1)
    }
}

/// The work of one sample, and its shares in which the loop's thread has run, and has waited for a core.
#[derive(Clone, Copy, Default)]
struct Sample {
    work: Work,
    run_share: f32,
    wait_share: f32,
}

/// Observes the thread that calls it.
#[derive(Default)]
pub(crate) struct LoopLoad {
    mode: ThreadMode,
    sample_time: Time,
    /// That of this sample. Until its end, the time is only that of the core's thread.
    work: Work,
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
    pub(crate) fn record_iteration(&mut self, now: Time, input_count: usize, has_more_work: bool) -> Option<bool> {
        self.work.input_count += input_count;
        self.work.round_count += u32::from(!has_more_work);
        (now - self.sample_time >= SAMPLE_DURATION).then(|| self.finish_sample(now))
    }

    /// Counts the work of the core's thread as the loop's, because either may have nearly all of it.
    pub(crate) fn record_delegated_work(&mut self, work: Work) {
        self.work.add_work(work);
    }

    fn finish_sample(&mut self, now: Time) -> bool {
        let duration = now - std::mem::replace(&mut self.sample_time, now);
        let work = std::mem::take(&mut self.work);
        match self.mode {
            ThreadMode::Auto => {
                let has_frequent_inputs = work.input_count >= MIN_INPUT_COUNT;
                self.counters.take_if(|_| !has_frequent_inputs);
                let (run_time, wait_time) =
                    if has_frequent_inputs { self.measure_thread() } else { Default::default() };
                let work = Work { busy_time: work.busy_time + run_time, ..work };
                let [run_share, wait_share] = [work.busy_time, wait_time].map(|time| time.div_duration_f32(duration));
                let has_several_cores = || std::thread::available_parallelism().is_ok_and(|count| count.get() > 1);
                self.policy.add_sample(now, Sample { work, run_share, wait_share }, has_several_cores)
            }
            ThreadMode::Always => true,
            ThreadMode::Never => false,
            ThreadMode::Toggle => !(now.0 / TOGGLE_INTERVAL.as_micros() as u64).is_multiple_of(2),
        }
    }

    /// Returns for how long the thread has run, and has waited for a core, since the previous call.
    #[inline(never)]
    fn measure_thread(&mut self) -> (Duration, Duration) {
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (previous_time, scheduler) = self.counters.get_or_insert((cpu_time, None));
        let run_time = cpu_time - std::mem::replace(previous_time, cpu_time);
        if !self.policy.is_threaded {
            *scheduler = None;
        } else if scheduler.is_none() {
            *scheduler = SchedulerStatistics::open();
            // The first read covers the thread's whole life.
            scheduler.as_mut().and_then(SchedulerStatistics::read_waits);
        }
        let (wait_time, _) = scheduler.as_mut().and_then(SchedulerStatistics::read_waits).unwrap_or_default();
        (run_time, wait_time)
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
    /// The start of the interval after which short rounds stop the threads, and the work since then.
    interval_time: Time,
    interval_work: Work,
    /// When short rounds have last stopped the threads, and how many such stops in a row were wrong.
    short_round_stop_time: Option<Time>,
    backoff_count: u32,
}

impl Policy {
    /// Returns whether the threads should run.
    fn add_sample(&mut self, now: Time, sample: Sample, has_several_cores: impl FnOnce() -> bool) -> bool {
        let is_busy = sample.run_share >= START_RUN_SHARE && sample.work.get_round_time() >= START_ROUND_TIME;
        if self.is_threaded {
            self.is_threaded = self.has_load_and_cores(now, sample) && self.has_long_rounds(now, sample.work);
        } else if !is_busy || now < self.earliest_start_time {
            self.busy_sample_count = 0;
        } else if self.busy_sample_count + 1 < START_SAMPLE_COUNT {
            self.busy_sample_count += 1;
        } else if has_several_cores() {
            let was_stop_wrong = self.short_round_stop_time.is_some_and(|time| now - time < STOP_DURATION);
            *self = Self {
                is_threaded: true,
                loaded_time: now,
                spare_core_time: now,
                interval_time: now,
                backoff_count: if was_stop_wrong { MAX_BACKOFF_COUNT.min(self.backoff_count + 1) } else { 0 },
                ..Self::default()
            };
        } else {
            self.earliest_start_time = now + RESTART_DELAY;
        }
        self.is_threaded
    }

    fn has_load_and_cores(&mut self, now: Time, sample: Sample) -> bool {
        if sample.run_share + sample.wait_share >= STOP_RUN_SHARE {
            self.loaded_time = now;
        }
        if sample.wait_share < SCARCE_WAIT_SHARE {
            self.spare_core_time = now;
        } else if now - self.spare_core_time >= STOP_DURATION {
            self.earliest_start_time = now + RESTART_DELAY;
        }
        now - self.loaded_time < STOP_DURATION && now >= self.earliest_start_time
    }

    /// Returns false at the end of an interval of short rounds.
    fn has_long_rounds(&mut self, now: Time, work: Work) -> bool {
        self.interval_work.add_work(work);
        if now - self.interval_time >= STOP_DURATION * BACKOFF_FACTOR.pow(self.backoff_count) {
            let round_time = std::mem::take(&mut self.interval_work).get_round_time();
            (self.interval_time, self.short_round_stop_time) = (now, (round_time < STOP_ROUND_TIME).then_some(now));
        }
        self.short_round_stop_time.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(run_share: f32, wait_share: f32, round_micros: u64) -> Sample {
        let busy_time = SAMPLE_DURATION.mul_f32(run_share);
        let round_count = (busy_time.as_micros() as u64 / round_micros) as u32;
        Sample { work: Work { busy_time, input_count: MIN_INPUT_COUNT, round_count }, run_share, wait_share }
    }

    /// Adds `count` equal samples, and returns how many of them have left the threads running.
    fn add_equal_samples(policy: &mut Policy, now: &mut Time, count: usize, sample: Sample) -> usize {
        let add_sample = |_: &usize| {
            *now = *now + SAMPLE_DURATION;
            policy.add_sample(*now, sample, || true)
        };
        (0..count).filter(add_sample).count()
    }

    /// Like [`add_equal_samples`], with long rounds.
    fn add_samples(policy: &mut Policy, now: &mut Time, count: usize, (run_share, wait_share): (f32, f32)) -> usize {
        add_equal_samples(policy, now, count, create_sample(run_share, wait_share, 400))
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
    fn short_rounds_start_no_thread_and_stop_those_of_a_burst() {
        let (policy, now) = (&mut Policy::default(), &mut Time::default());
        for _ in 0..3 {
            assert_eq!(add_equal_samples(policy, now, 100, create_sample(0.95, 0.0, 130)), 0);
            assert_eq!(add_samples(policy, now, 2, (1.0, 0.0)), 1);
            assert_eq!(add_equal_samples(policy, now, 20, create_sample(0.7, 0.0, 36)), 19);
        }
    }

    #[test]
    fn wrong_stops_for_short_rounds_become_rare() {
        let (policy, now) = (&mut Policy::default(), &mut Time::default());
        for expected_seconds in [1, 4, 16, 64, 256, 256] {
            assert_eq!(add_samples(policy, now, 2, (1.0, 0.0)), 1);
            let count = expected_seconds * 20;
            assert_eq!(add_equal_samples(policy, now, count, create_sample(1.5, 0.0, 20)), count - 1);
        }
        assert_eq!(add_samples(policy, now, 2, (1.0, 0.0)), 1);
        assert_eq!(add_samples(policy, now, 100, (0.1, 0.0)), 19);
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
        let (mut policy, sample) = (Policy::default(), create_sample(1.0, 0.0, 400));
        assert!(!(1..1000).any(|index| policy.add_sample(Time(index * 50_000), sample, || false)));
    }
}
