//! Finds out whether a backlog that live messages crowd out arrives faster without their multicasts.
//!
//! Keeping the live messages ends a backlog as soon as fetching them does, but delivers none of them until then. On a link that
//! they nearly fill, the lag would grow for minutes. If the link is the member's own, declining them lets the lag shrink from the
//! start. If it is shared, they cross it anyway. Only a trial shows which.

use listcast_group::Sequence;
use listcast_wire::Time;
use std::time::Duration;

/// The time in which the two rates are compared.
const SAMPLE_DURATION: Duration = Duration::from_secs(3);
/// It includes the time in which the primary learns of the trial, and the transport's window grows. Its rate does not count.
const TRIAL_DURATION: Duration = Duration::from_secs(3);
/// A trial starts if live messages are this many times as frequent as fetched ones.
const RATE_FACTOR: f32 = 4.0;
/// Multicasts stay declined only while the fetches have this part of the live rate. Other members may begin to need them.
const MIN_DECLINING_SHARE: f32 = 0.5;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Keeping,
    Trying,
    Declining,
    Failed,
}

/// The state of one long backlog.
pub(super) struct Trial {
    phase: Phase,
    start_time: Time,
    /// The group's head at `start_time`, and the sequences that were fetched since.
    head: Sequence,
    fetched_count: u64,
}

impl Trial {
    pub fn new(now: Time, head: Sequence) -> Self {
        Self { phase: Phase::Keeping, start_time: now, head, fetched_count: 0 }
    }

    pub fn declines_multicasts(&self) -> bool {
        matches!(self.phase, Phase::Trying | Phase::Declining)
    }

    /// Takes an answer that covers `sequence_count` sequences.
    pub fn record_answer(&mut self, now: Time, head: Sequence, sequence_count: u64) {
        self.fetched_count = self.fetched_count.saturating_add(sequence_count);
        let duration = now - self.start_time;
        let get_rate = |count: u64| count as f32 / duration.as_secs_f32();
        let (fetch_rate, live_rate) = (get_rate(self.fetched_count), get_rate(head.saturating_sub(self.head)));
        let phase = match self.phase {
            Phase::Trying if duration >= TRIAL_DURATION => Phase::Declining,
            Phase::Trying | Phase::Failed => return,
            // One loss halves a rate for seconds.
            Phase::Declining if duration < 2 * SAMPLE_DURATION => return,
            _ if duration < SAMPLE_DURATION => return,
            Phase::Keeping if live_rate > RATE_FACTOR * fetch_rate => Phase::Trying,
            Phase::Declining if fetch_rate < MIN_DECLINING_SHARE * live_rate => Phase::Failed,
            phase => phase,
        };
        *self = Self { phase, ..Self::new(now, head) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether multicasts are declined after 4 and 20 s of 100 live messages a second. `fetch_rates` apply while they
    /// are kept and while they are declined.
    fn run_trial(fetch_rates: [u64; 2]) -> [bool; 2] {
        let mut trial = Trial::new(Time(0), 0);
        let states = Vec::from_iter((1..=20).map(|second| {
            let sequence_count = fetch_rates[usize::from(trial.declines_multicasts())];
            trial.record_answer(Time(second * 1_000_000), 100 * second, sequence_count);
            trial.declines_multicasts()
        }));
        [states[3], states[19]]
    }

    #[test]
    fn multicasts_are_declined_only_if_they_crowd_out_the_backlog_and_that_helps() {
        let results = [[40, 140], [10, 110], [10, 12]].map(run_trial);
        assert_eq!(results, [[false, false], [true, true], [true, false]]);
    }
}
