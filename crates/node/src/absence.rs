//! Gives an [`AbsenceDetector`] the wall clock, and stores its mark in the data directory.

use crate::blocking::BlockingTask;
use crate::data_directory::DataDirectory;
use listcast_connection::{AbsenceDetector, CaughtUpMark};
use listcast_peer::Peer;
use listcast_wire::Time;
use std::sync::Arc;
use std::time::SystemTime;

pub(crate) struct AbsenceTracker {
    /// The mark that was read or last written.
    stored_mark: Option<CaughtUpMark>,
    detector: AbsenceDetector,
    data_directory: Arc<DataDirectory>,
    write_task: Option<BlockingTask<()>>,
}

impl AbsenceTracker {
    pub(crate) fn new(data_directory: Arc<DataDirectory>) -> Self {
        let detector = AbsenceDetector::new(data_directory.read_caught_up_mark());
        Self { stored_mark: detector.get_mark(), detector, data_directory, write_task: None }
    }

    #[inline]
    pub(crate) fn update_mark(&mut self, peer: &mut Peer, now: Time) {
        self.detector.update_mark(peer, now, SystemTime::now);
        if let Some(mark) = self.detector.get_mark().filter(|&mark| Some(mark) != self.stored_mark) {
            self.save_mark(mark);
        }
    }

    /// Returns when no write is running.
    pub(crate) async fn finish(&mut self) {
        if let Some(task) = self.write_task.take() {
            task.join().await;
        }
    }

    fn save_mark(&mut self, mark: CaughtUpMark) {
        if self.write_task.as_ref().is_none_or(BlockingTask::is_finished) {
            self.stored_mark = Some(mark);
            let data_directory = self.data_directory.clone();
            self.write_task = Some(BlockingTask::start(move || {
                if let Err(error) = data_directory.write_caught_up_mark(mark) {
                    tracing::warn!(%error, "cannot save that the node owes no long_absence");
                }
            }));
        }
    }
}
