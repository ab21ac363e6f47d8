//! Telling the controllers about this process: that it is alive, draining, out of disk space, or exiting.

use crate::retry::Retry;
use listcast_directory::Directory;
use listcast_directory::control::ToController;
use listcast_wire::{DirectoryVersion, Endpoint, Time};
use rand::rngs::SmallRng;
use std::time::Duration;

/// After this time without a confirmation the process exits anyway, and is detected as failed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

/// A process that is marked down again within this time of its return waits before it asks to be marked up, because
/// every peer has to apply both changes. The wait is per peer of the cluster, and doubles with each repetition.
const FLAP_WINDOW: Duration = Duration::from_secs(60);
const FLAP_DELAY_PER_PEER: Duration = Duration::from_micros(250);
const MAX_FLAP_DOUBLINGS: u32 = 5;
const MAX_FLAP_DELAY: Duration = Duration::from_secs(30);

/// After a change, a delayed request can restore the earlier condition, and its confirmation can be lost. So the
/// condition is repeated after this time, and whenever the time since the change has doubled.
const FIRST_REFRESH_DELAY: Duration = Duration::from_secs(180);

/// The fields of [`ToController::Alive`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Condition {
    pub is_draining: bool,
    pub is_storage_full: bool,
}

impl From<Condition> for ToController {
    fn from(Condition { is_draining, is_storage_full }: Condition) -> Self {
        Self::Alive { is_draining, is_storage_full }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Running,
    Exiting {
        deadline: Time,
    },
    Exited,
}

/// Repeats the local condition until the controllers have committed it.
#[derive(Default)]
pub(crate) struct ConditionReporter {
    condition: Condition,
    is_unconfirmed: bool,
    /// Whether an earlier condition was confirmed since the last request. Requests and answers can both be reordered, so
    /// it may be the one that the controllers applied last.
    is_contradicted: bool,
    /// The time of the next refresh, and the delay of the one after it.
    refresh: Option<(Time, Duration)>,
    has_changed: bool,
    /// A directory before this version may still show a `Down` state that has been reverted.
    confirmed_version: DirectoryVersion,
    phase: Phase,
    retry: Retry,
    was_marked_down: bool,
    /// While this is set, the process does not ask to be marked up.
    pub is_unreachable: bool,
    /// The number of times in a row that the process has been marked down, and when it last asked to be marked up.
    flaps: Option<(u32, Time)>,
}

impl ConditionReporter {
    pub fn condition(&self) -> Condition {
        self.condition
    }

    pub fn is_running(&self) -> bool {
        self.phase == Phase::Running
    }

    pub fn has_exited(&self) -> bool {
        self.phase == Phase::Exited
    }

    pub fn set_condition(&mut self, condition: Condition) {
        (self.condition, self.is_unconfirmed, self.retry) = (condition, true, Retry::default());
        self.has_changed = true;
    }

    pub fn begin_exit(&mut self, now: Time) {
        if self.is_running() {
            (self.phase, self.retry) = (Phase::Exiting { deadline: now + EXIT_TIMEOUT }, Retry::default());
        }
    }

    pub fn handle_alive_confirmed(&mut self, condition: Condition, version: DirectoryVersion) {
        self.is_contradicted |= condition != self.condition;
        self.is_unconfirmed = self.is_contradicted;
        self.confirmed_version = self.confirmed_version.max(version);
    }

    pub fn handle_exit_confirmed(&mut self) {
        if !self.is_running() {
            self.phase = Phase::Exited;
        }
    }

    pub fn repeat_request(&mut self) {
        self.retry = Retry::default();
    }

    /// Returns a request that is due, with its attempt number.
    pub fn poll_request(
        &mut self,
        now: Time,
        directory: &Directory,
        local: Endpoint,
        random: &mut SmallRng,
    ) -> Option<(u32, ToController)> {
        if matches!(self.phase, Phase::Exiting { deadline } if deadline <= now) {
            self.phase = Phase::Exited;
        }
        self.run_refresh(now);
        let is_marked_down = !directory.is_live(local) && directory.version() >= self.confirmed_version;
        if !std::mem::replace(&mut self.was_marked_down, is_marked_down) && is_marked_down && self.is_running() {
            self.retry = Retry::new(self.record_flap(now, directory.live_peer_count()));
        }
        let message = match self.phase {
            Phase::Running if !self.is_unreachable && (self.is_unconfirmed || is_marked_down) => self.condition.into(),
            Phase::Exiting { .. } => ToController::Exit,
            Phase::Running | Phase::Exited => {
                self.retry = Retry::default();
                return None;
            }
        };
        if self.retry.deadline().is_none() {
            self.retry = Retry::new(now);
        }
        let attempt = self.retry.poll_attempt(now, random)?;
        self.is_contradicted = false;
        Some((attempt, message))
    }

    fn run_refresh(&mut self, now: Time) {
        if std::mem::take(&mut self.has_changed) {
            self.refresh = Some((now + FIRST_REFRESH_DELAY, FIRST_REFRESH_DELAY));
        } else if let Some((_, delay)) = self.refresh.filter(|(time, _)| *time <= now) {
            (self.refresh, self.is_unconfirmed) = (Some((now + delay, delay * 2)), true);
        }
    }

    /// Returns when the process may ask to be marked up.
    fn record_flap(&mut self, now: Time, peer_count: usize) -> Time {
        let flap_count = self.flaps.filter(|(_, time)| now - *time < FLAP_WINDOW).map_or(0, |(count, _)| count + 1);
        let delay = FLAP_DELAY_PER_PEER * peer_count as u32 * ((1 << flap_count.min(MAX_FLAP_DOUBLINGS)) - 1);
        self.flaps.insert((flap_count, now + delay.min(MAX_FLAP_DELAY))).1
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        match self.phase {
            Phase::Exiting { deadline } => self.retry.deadline().map(|retry_time| retry_time.min(deadline)),
            Phase::Running => self.retry.deadline().into_iter().chain(self.refresh.map(|(time, _)| time)).min(),
            Phase::Exited => self.retry.deadline(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::{ClusterSettings, testing::create_admission};
    use listcast_wire::PeerIndex;
    use rand::SeedableRng;

    fn is_request_due(reporter: &mut ConditionReporter, second: u64) -> bool {
        let mut directory = Directory::new([0; 16], ClusterSettings::default());
        directory.apply_changes(vec![create_admission(0, "main", 0)]).unwrap();
        let (local, mut random) = (Endpoint { index: PeerIndex(0), incarnation: 1 }, SmallRng::seed_from_u64(0));
        reporter.poll_request(Time(second * 1_000_000), &directory, local, &mut random).is_some()
    }

    #[test]
    fn only_a_changed_condition_is_refreshed_at_doubling_intervals() {
        let mut reporter = ConditionReporter::default();
        assert!(!is_request_due(&mut reporter, 0) && reporter.poll_timeout().is_none());
        reporter.set_condition(Condition::default());
        for (second, next_second) in [(0, 180), (180, 360), (360, 720), (720, 1440)] {
            assert!(is_request_due(&mut reporter, second));
            reporter.handle_alive_confirmed(Condition::default(), 1);
            assert!(!is_request_due(&mut reporter, second + 1));
            assert_eq!(reporter.poll_timeout(), Some(Time(next_second * 1_000_000)));
        }
    }

    #[test]
    fn condition_is_repeated_after_reordered_confirmations() {
        let (mut reporter, current) = (ConditionReporter::default(), Condition::default());
        reporter.set_condition(current);
        assert!(is_request_due(&mut reporter, 0));
        reporter.handle_alive_confirmed(Condition { is_storage_full: true, ..current }, 1);
        reporter.handle_alive_confirmed(current, 1);
        assert!(is_request_due(&mut reporter, 60));
        reporter.handle_alive_confirmed(current, 1);
        assert!(!is_request_due(&mut reporter, 120));
    }

    #[test]
    fn flapping_process_waits_longer_each_time() {
        let (mut reporter, mut now) = (ConditionReporter::default(), Time(0));
        let delays = [(); 6].map(|()| {
            let start = now;
            now = reporter.record_flap(now, 16_000);
            (now - start).as_secs()
        });
        assert_eq!(delays, [0, 4, 12, 28, 30, 30]);
        assert_eq!(reporter.record_flap(now + FLAP_WINDOW, 16_000), now + FLAP_WINDOW);
    }
}
