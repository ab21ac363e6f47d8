//! Gives an [`AbsenceDetector`] the wall clock, and stores its mark in the data directory.

use crate::data_directory::DataDirectory;
use listcast_connection::{AbsenceDetector, CaughtUpMark};
use listcast_peer::Peer;
use listcast_wire::Time;
use std::sync::Arc;
use std::time::SystemTime;
use tokio::task::JoinHandle;

pub(crate) struct AbsenceTracker {
    pub(crate) check_time: Option<Time>,
    detector: AbsenceDetector,
    data_directory: Arc<DataDirectory>,
    write_task: Option<JoinHandle<()>>,
}

impl AbsenceTracker {
    pub(crate) fn new(data_directory: Arc<DataDirectory>) -> Self {
        let detector = AbsenceDetector::new(data_directory.read_caught_up_mark());
        Self { check_time: None, detector, data_directory, write_task: None }
    }

    /// If a check is due, returns since when the notice has been due.
    pub(crate) fn check_if_due(&mut self, peer: &Peer, now: Time) -> Option<Option<Time>> {
        let previous_mark = self.detector.get_mark();
        let notice_time = self.detector.check_if_due(peer, now, SystemTime::now)?;
        self.check_time = self.detector.poll_timeout();
        if let Some(mark) = self.detector.get_mark().filter(|&mark| Some(mark) != previous_mark) {
            self.save_mark(mark);
        }
        Some(notice_time)
    }

    /// Returns when no write is running.
    pub(crate) async fn finish(&mut self) {
        if let Some(task) = self.write_task.take() {
            drop(task.await);
        }
    }

    fn save_mark(&mut self, mark: CaughtUpMark) {
        if self.write_task.as_ref().is_none_or(JoinHandle::is_finished) {
            let data_directory = self.data_directory.clone();
            self.write_task = Some(tokio::task::spawn_blocking(move || {
                if let Err(error) = data_directory.write_caught_up_mark(mark) {
                    tracing::warn!(%error, "cannot save the mark at which the application was caught up");
                }
            }));
        }
    }
}
