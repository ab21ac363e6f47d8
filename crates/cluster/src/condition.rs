//! Telling the controllers about this process: that it is alive, draining, out of disk space, or exiting.

use crate::retry::Retry;
use listcast_directory::Directory;
use listcast_directory::control::ToController;
use listcast_wire::{DirectoryVersion, Endpoint, Time};
use rand::rngs::SmallRng;
use std::time::Duration;

/// After this time without a confirmation the process exits anyway, and is detected as failed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// A directory before this version may still show a `Down` state that has been reverted.
    confirmed_version: DirectoryVersion,
    phase: Phase,
    retry: Retry,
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
    }

    pub fn begin_exit(&mut self, now: Time) {
        if self.is_running() {
            (self.phase, self.retry) = (Phase::Exiting { deadline: now + EXIT_TIMEOUT }, Retry::default());
        }
    }

    pub fn handle_alive_confirmed(&mut self, condition: Condition, version: DirectoryVersion) {
        self.is_unconfirmed = condition != self.condition;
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
        let is_marked_down = !directory.is_live(local) && directory.version() >= self.confirmed_version;
        let message = match self.phase {
            Phase::Running if self.is_unconfirmed || is_marked_down => self.condition.into(),
            Phase::Exiting { .. } => ToController::Exit,
            Phase::Running | Phase::Exited => {
                self.retry = Retry::default();
                return None;
            }
        };
        if self.retry.deadline().is_none() {
            self.retry = Retry::new(now);
        }
        Some((self.retry.poll_attempt(now, random)?, message))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        match self.phase {
            Phase::Exiting { deadline } => self.retry.deadline().map(|retry_time| retry_time.min(deadline)),
            Phase::Running | Phase::Exited => self.retry.deadline(),
        }
    }
}
