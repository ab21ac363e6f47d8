//! Decides whether a subscription starts with `long_absence`, from the stored time at which the application was last
//! caught up. Shards drop an ended membership after seven retention periods, and keep no record of whom they owed it.

use crate::data_directory::DataDirectory;
use listcast_peer::Peer;
use listcast_wire::Time;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::task::JoinHandle;

const ABSENCE_PERIOD_COUNT: u32 = 7;
/// The time is checked and stored this many times per retention period, and at least once per `MAX_CHECK_INTERVAL`.
const CHECKS_PER_PERIOD: u32 = 4;
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// While the notice is due, a subscriber has read it if it has sent an ack and is caught up at one of these checks.
const ABSENT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct AbsenceTracker {
    pub(crate) check_time: Option<Time>,
    caught_up_time: Option<SystemTime>,
    /// Since when the notice has been due.
    notice_time: Option<Time>,
    data_directory: Arc<DataDirectory>,
    write_task: Option<JoinHandle<()>>,
}

impl AbsenceTracker {
    pub(crate) fn new(data_directory: Arc<DataDirectory>) -> Self {
        Self {
            check_time: None,
            caught_up_time: data_directory.read_caught_up_time(),
            notice_time: None,
            data_directory,
            write_task: None,
        }
    }

    /// If a check is due, returns whether the notice is due until the next one.
    pub(crate) fn check_if_due(&mut self, peer: &Peer, now: Time) -> Option<bool> {
        if self.check_time.is_some_and(|time| now < time) {
            return None;
        }
        let retention = peer.get_directory()?.settings().retention;
        let (interval, wall_time) = (MAX_CHECK_INTERVAL.min(retention / CHECKS_PER_PERIOD), SystemTime::now());
        // After a pause, the peer does not know yet what it has missed.
        let is_punctual = self.check_time.is_some_and(|time| now - time < interval);
        if is_punctual && peer.is_caught_up(self.notice_time) {
            self.save_time(wall_time);
        }
        let absence = self.caught_up_time.and_then(|time| wall_time.duration_since(time).ok());
        let is_absent =
            absence.is_none_or(|absence| absence + interval >= retention.saturating_mul(ABSENCE_PERIOD_COUNT));
        self.check_time = Some(now + if is_absent { interval.min(ABSENT_CHECK_INTERVAL) } else { interval });
        self.notice_time = is_absent.then(|| self.notice_time.unwrap_or(now));
        Some(is_absent)
    }

    /// Returns when no write is running.
    pub(crate) async fn finish(&mut self) {
        if let Some(task) = self.write_task.take() {
            drop(task.await);
        }
    }

    fn save_time(&mut self, time: SystemTime) {
        self.caught_up_time = Some(time);
        if self.write_task.as_ref().is_none_or(JoinHandle::is_finished) {
            let data_directory = self.data_directory.clone();
            self.write_task = Some(tokio::task::spawn_blocking(move || {
                if let Err(error) = data_directory.write_caught_up_time(time) {
                    tracing::warn!(%error, "cannot save the time at which the application was caught up");
                }
            }));
        }
    }
}
